//! Finds nodes anywhere in a tree, by their events, through the index rows.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, NodeId, Result, Rows, SearchPage, SearchQuery};
use tokio::time::Instant;

use super::Queries;
use super::allowance::Allowance;
use super::describe::total;
use super::kinds::unknown_in;
use super::select::Selector;
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::rows::Term;

/// A page ends early, with a cursor, this long after its first candidates are known, or after this many
/// candidates or bytes. Were finding them counted, a slow index would leave each page one block.
const PAGE_TIME: Duration = Duration::from_secs(2);
const PAGE_CANDIDATES: usize = 16_384;
const PAGE_BYTES: usize = 32 << 20;
const PARTITIONS_IN_FLIGHT: usize = 8;
const BLOCKS_IN_FLIGHT: usize = 128;

/// Nodes come in the order of their ids, and the cursor is the first id that the page does not cover.
pub async fn search(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    query: &SearchQuery,
    trace: &Trace,
) -> Result<SearchPage> {
    let bad_cursor = |_| Code::BadRequest.error("cursor: not one that a search returned");
    let mut next_id: NodeId = query.cursor.as_deref().map_or(Ok(0), str::parse).map_err(bad_cursor)?;
    let tally = total(&tree.prove_all(trace).await?);
    let kinds = query.filter.kinds.as_ref();
    let mut page = SearchPage {
        unknown_kinds: kinds.map(|kinds| unknown_in(&tally, kinds)).unwrap_or_default(),
        ..SearchPage::default()
    };
    let terms = match kinds {
        Some(kinds) => kinds
            .iter()
            .filter(|&kind| !page.unknown_kinds.contains_key(kind))
            .map(|kind| Term::kind(tree.id, kind))
            .collect(),
        None => vec![Term::ANY_EVENT],
    };

    let (selector, allowance) = (Selector::new(query.filter.clone(), true), Allowance::new(queries.clone()));
    allowance.expect(BLOCKS_IN_FLIGHT * tree.storage.settings.block_bytes).await?;
    let (mut examined, mut began) = (0, None);
    // One candidate more than the limit tells a last page from a full one.
    let mut batch = query.limit + 1;
    loop {
        let candidates = candidates(&tree, &terms, next_id, batch, trace).await?;
        let began = *began.get_or_insert_with(Instant::now);
        let is_last_batch = candidates.len() < batch;
        let read = |id| matches_around(&tree, id, &selector, &allowance, trace.fork());
        let mut blocks = stream::iter(candidates).map(read).buffered(BLOCKS_IN_FLIGHT);
        while let Some((rows, block_end)) = blocks.try_next().await? {
            for row in rows.ids.partition_point(|&id| id < next_id)..rows.len() {
                if page.rows.len() >= query.limit || page.rows.memory_bytes() >= PAGE_BYTES {
                    return Ok(SearchPage { cursor: Some(rows.ids[row].to_string()), ..page });
                }
                selector.push(&mut page.rows, rows.depths[row], rows.ids[row], rows.payloads.get(row));
            }
            next_id = next_id.max(block_end);
            examined += 1;
            if began.elapsed() > PAGE_TIME {
                return Ok(SearchPage { cursor: Some(next_id.to_string()), ..page });
            }
        }
        if is_last_batch || examined >= PAGE_CANDIDATES {
            return Ok(SearchPage { cursor: (!is_last_batch).then(|| next_id.to_string()), ..page });
        }
        batch = (8 * batch).min(PAGE_CANDIDATES);
    }
}

/// The first `limit` ids from `first_id` on whose blocks have one of the terms.
async fn candidates(
    tree: &Tree,
    terms: &[Term],
    first_id: NodeId,
    limit: usize,
    trace: &Trace,
) -> Result<Vec<NodeId>> {
    let in_bank = |(ids, number): (RangeInclusive<NodeId>, u16)| {
        let scan = move |term: &Term| {
            let range = term.row(first_id.max(*ids.start()))..=term.row(*ids.end());
            let (partition, trace) = (tree.partition(number), trace.fork());
            async move { partition.rows(&range, limit, &trace).await }
        };
        try_join_all(terms.iter().map(scan))
    };
    let mut banks = tree.banks();
    banks.retain(|(ids, _)| *ids.end() >= first_id);
    let mut partitions = stream::iter(banks).map(in_bank).buffered(PARTITIONS_IN_FLIGHT);
    let mut ids = Vec::new();
    while ids.len() < limit
        && let Some(rows) = partitions.try_next().await?
    {
        ids.extend(
            rows.into_iter()
                .kmerge_by(|a, b| a[2] < b[2])
                .map(|[_, _, id]| id)
                .dedup()
                .take(limit - ids.len()),
        );
    }
    Ok(ids)
}

/// The matching nodes of the block that holds `id`, and where that block ends.
async fn matches_around(
    tree: &Tree,
    id: NodeId,
    selector: &Selector,
    allowance: &Allowance,
    trace: Trace,
) -> Result<(Rows, NodeId)> {
    let head = tree.head(id, &trace).await?.ok_or_else(|| broken_links(id))?;
    let _decoding = allowance.borrow_for_block(&head, selector.filter.kinds.as_ref()).await;
    let block = tree
        .partition_of(id, &trace)
        .await?
        .payloads(id, &head, selector.filter.kinds.as_ref(), &trace)
        .await?;
    // One of the two may be from before a merge joined the block to its neighbours.
    let ids = head.ids().start.max(block.ids.start)..head.ids().end.min(block.ids.end);
    let mut rows = Rows::default();
    for (id, position) in ids.clone().zip(block.positions(ids.clone())) {
        let payload = block.payloads.get(position);
        if selector.keeps(payload) {
            selector.push(&mut rows, head.topology.depth(id).ok_or_else(|| broken_links(id))?, id, payload);
        }
    }
    allowance.take(rows.memory_bytes().saturating_sub(tree.storage.settings.block_bytes)).await?;
    Ok((rows, ids.end))
}
