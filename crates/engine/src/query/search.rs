//! Finds nodes anywhere in a tree, by their events, through the index rows.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, NodeId, Result, Rows, SearchPage, SearchQuery};
use tokio::time::Instant;

use super::Queries;
use super::admission::Admission;
use super::block::StoredBlock;
use super::kinds::unknown_in;
use super::read_ahead::{ReadAhead, Room};
use super::select::Selector;
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::format::rows::{Row, Term};

/// A page ends early, with a cursor, this long after its first candidates are known, or after this many
/// candidates, or when its memory is used. Were finding them counted, a slow index would leave each page one block.
const PAGE_TIME: Duration = Duration::from_secs(2);
const PAGE_CANDIDATES: usize = 16_384;
const PARTITIONS_IN_FLIGHT: usize = 8;
const BLOCKS_IN_FLIGHT: usize = 128;
/// A block exists as it is stored, decoded, and as its matches.
const COPIES: usize = 3;

/// Nodes come in the order of their ids, and the cursor is the first id that the page does not cover.
pub async fn search(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    query: &SearchQuery,
    trace: &Trace,
) -> Result<SearchPage> {
    let bad_cursor = |_| Code::BadRequest.error("cursor: not one that a search returned");
    let mut next_id: NodeId = query.cursor.as_deref().map_or(Ok(0), str::parse).map_err(bad_cursor)?;
    let admission = queries.scans.admission();
    let views = tree.prove_all(trace).await?;
    let kinds = query.filter.kinds.as_ref();
    let mut page = SearchPage::default();
    if let Some(kinds) = kinds {
        page.unknown_kinds = unknown_in(queries, &admission, &tree, &views, kinds, trace).await?;
    }
    let terms = match kinds {
        Some(kinds) => kinds
            .iter()
            .filter(|&kind| !page.unknown_kinds.contains_key(kind))
            .map(|kind| Term::kind(tree.id, kind))
            .collect(),
        None => vec![Term::ANY_EVENT],
    };

    let selector = Arc::new(Selector::new(query.filter.clone(), true));
    let scan = Scan { tree, selector, admission, read_ahead: ReadAhead::new(&queries.loading) };
    let page_bytes = scan.admission.most_bytes() / 2;
    let (mut examined, mut began) = (0, None);
    // One candidate more than the limit tells a last page from a full one.
    let candidate_bytes = PARTITIONS_IN_FLIGHT * terms.len().max(1) * size_of::<Row>();
    let largest_batch = (page_bytes / candidate_bytes).clamp(BLOCKS_IN_FLIGHT, PAGE_CANDIDATES);
    let mut batch = largest_batch.min(query.limit + 1);
    loop {
        scan.admission.hold(batch * candidate_bytes).await?;
        let candidates = candidates(&scan.tree, &terms, next_id, batch, trace).await?;
        let began = *began.get_or_insert_with(Instant::now);
        let is_last_batch = candidates.len() < batch;
        let mut blocks = scan.blocks(candidates, trace);
        while let Some(Matches { rows, end, _room }) = blocks.try_next().await? {
            for row in rows.ids.partition_point(|&id| id < next_id)..rows.len() {
                if page.rows.len() >= query.limit || page.rows.memory_bytes() > page_bytes {
                    return Ok(SearchPage { cursor: Some(rows.ids[row].to_string()), ..page });
                }
                page.rows.extend_from(&rows, row..row + 1);
            }
            next_id = next_id.max(end);
            examined += 1;
            // Small blocks are decoded on this thread.
            tokio::task::coop::consume_budget().await;
            if began.elapsed() > PAGE_TIME {
                return Ok(SearchPage { cursor: Some(next_id.to_string()), ..page });
            }
        }
        if is_last_batch || examined >= PAGE_CANDIDATES {
            return Ok(SearchPage { cursor: (!is_last_batch).then(|| next_id.to_string()), ..page });
        }
        batch = (8 * batch).min(largest_batch);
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

/// What the reads of one page share.
struct Scan {
    tree: Arc<Tree>,
    selector: Arc<Selector>,
    admission: Admission,
    read_ahead: Arc<ReadAhead>,
}

/// A block's matching nodes, and the id after its last one.
struct Matches {
    rows: Rows,
    end: NodeId,
    _room: Room,
}

impl Scan {
    /// The matches of the block around each id, in order.
    fn blocks<'a>(&'a self, ids: Vec<NodeId>, trace: &'a Trace) -> BoxStream<'a, Result<Matches>> {
        let find_head = move |id| {
            let trace = trace.fork();
            async move { Ok((id, self.tree.head(id, &trace).await?.ok_or_else(|| broken_links(id))?, trace)) }
        };
        let admit = move |(id, head, trace): (NodeId, Arc<Head>, Trace)| async move {
            let bytes = StoredBlock::decoded_bytes(&head, self.selector.filter.kinds.as_ref());
            self.admission.work(bytes).await?;
            let room = self.read_ahead.room(COPIES * bytes).await;
            Ok(self.matches(id, head, bytes, room, trace))
        };
        let heads = stream::iter(ids).map(find_head).buffered(BLOCKS_IN_FLIGHT);
        heads.and_then(admit).try_buffered(BLOCKS_IN_FLIGHT).boxed()
    }

    async fn matches(
        &self,
        id: NodeId,
        head: Arc<Head>,
        bytes: usize,
        mut room: Room,
        trace: Trace,
    ) -> Result<Matches> {
        let (selector, kinds) = (self.selector.clone(), self.selector.filter.kinds.as_ref());
        let block = StoredBlock::read(&self.tree, id, Some(head.clone()), kinds, &trace).await?;
        let select = move || {
            let (payloads, first, mut rows) = (block.decode()?, block.ids().start, Rows::default());
            // One of the two may be from before a merge joined the block to its neighbours.
            let ids = head.ids().start.max(first)..head.ids().end.min(block.ids().end);
            for id in ids.clone() {
                let payload = payloads.get((id - first) as usize);
                if selector.keeps(payload) {
                    selector.push(
                        &mut rows,
                        head.topology.depth(id).ok_or_else(|| broken_links(id))?,
                        id,
                        payload,
                    );
                }
            }
            room.shrink(rows.memory_bytes());
            Ok(Matches { rows, end: ids.end, _room: room })
        };
        self.tree.storage.runtime.compute(bytes, select).await
    }
}
