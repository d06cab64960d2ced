//! A node's children, in id order.
//!
//! A child is in its parent's block, or has the next id, or is in a block that an index row names. Those rows come
//! from merges, so the log's newest slots are read instead, and so are runs that an earlier format merged.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{ChildrenQuery, Code, NodeId, Result, SearchPage};

use super::page::{Least, fill};
use super::scan::{Scan, Wanted};
use super::sources::{Candidates, all_blocks};
use super::survey::Survey;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::rows::Children;
use crate::lsm::{Region, View};
use crate::query::Queries;
use crate::query::resolve::find;
use crate::query::select::Selector;

const ROWS_AT_ONCE: usize = 1024;
const FIRST_BATCH: usize = 128;
const BANKS_IN_FLIGHT: usize = 32;
const FILES_IN_FLIGHT: usize = 128;

/// The cursor is the first id that the page does not cover.
pub async fn children(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    parent: NodeId,
    query: &ChildrenQuery,
) -> Result<SearchPage> {
    let bad_cursor = |_| Code::BadRequest.error("parameter cursor: is not one that this call returned");
    let from: NodeId = query.cursor.as_deref().map_or(Ok(0), str::parse).map_err(bad_cursor)?;
    let (survey, trace) = (Survey::new(queries, tree.clone(), &queries.scans), &Trace::default());
    let scan = Scan::new(&survey, Selector::new(query.filter.clone(), false), Wanted::ChildrenOf(parent));
    let least = Least::new(&scan, query.limit);

    let partitions = (0..tree.partition_count()).map(|number| tree.partition(number)).collect_vec();
    let views = try_join_all(partitions.iter().map(|partition| partition.view(trace))).await?;
    let region = |view: &View, slots| Region {
        ids: from..NodeId::MAX,
        ..Region::new(tree.partition(view.key.number), slots)
    };
    let exists = async {
        find(&tree, parent, trace).await?;
        let mut neighbours = vec![parent];
        let partition = tree.partition_of(parent, trace).await?;
        neighbours.extend(partition.has_at_hand(parent + 1).await?.then_some(parent + 1));
        let (blocks, _) = partition.blocks_around(&neighbours, from, &(0..u64::MAX)).await?;
        least.read(stream::iter(blocks).map(Ok).boxed()).await
    };
    let in_logs = async {
        let proven = tree.prove_all(trace).await?;
        let tails = views.iter().zip(&proven).map(|(view, now)| region(view, view.manifest.floor..now.end()));
        least.read(all_blocks(tails.collect(), None, FILES_IN_FLIGHT)).await
    };
    let unindexed = views.iter().map(|view| region(view, 0..view.manifest.unindexed_below)).collect();
    let in_runs = async {
        // The first block's children may all come before `from`, and one more tells a last page from a full one.
        let ids = named_blocks(&tree, parent, from, query.limit + 2).await?;
        let everywhere = views.iter().map(|view| region(view, 0..u64::MAX)).collect();
        let (candidates, mut rest, mut from) = (Candidates::new(&tree, everywhere, None), &ids[..], from);
        while from < least.end()
            && let Some(batch) = rest.split_off(..rest.len().min(FIRST_BATCH.max(ids.len() - rest.len())))
            && !batch.is_empty()
        {
            let (blocks, end) = candidates.blocks(batch, from).await?;
            least.read(stream::iter(blocks).map(Ok).boxed()).await?;
            from = end;
        }
        Ok(())
    };
    tokio::try_join!(biased; exists, in_logs, in_runs, least.read(all_blocks(unindexed, None, FILES_IN_FLIGHT)))?;

    let (end, mut page) = (least.end(), SearchPage::default());
    fill(&mut page.rows, query.limit, &least.take());
    Ok(SearchPage { cursor: (end < NodeId::MAX).then(|| end.to_string()), ..page })
}

/// The last ids of the first `limit` blocks, from the id `from` on, that rows name for this parent.
async fn named_blocks(tree: &Tree, parent: NodeId, from: NodeId, limit: usize) -> Result<Vec<NodeId>> {
    let in_bank = |(ids, number): (RangeInclusive<NodeId>, u16)| async move {
        let (mut next, mut blocks) = (from.max(*ids.start()), Vec::new());
        while blocks.len() < limit && next <= *ids.end() {
            let range = Children::range(parent, next..=*ids.end());
            let rows = tree.partition(number).rows(&range, ROWS_AT_ONCE, &Trace::default()).await?;
            let named = rows.iter().filter_map(Children::of).filter(|row| row.parents().contains(&parent));
            blocks.extend(named.map(|row| row.block));
            next =
                rows.get(ROWS_AT_ONCE - 1).and_then(Children::of).map_or(NodeId::MAX, |last| last.block + 1);
        }
        Result::<_>::Ok(blocks)
    };
    let (mut banks, mut blocks) =
        (stream::iter(tree.banks()).map(in_bank).buffered(BANKS_IN_FLIGHT), Vec::new());
    while blocks.len() < limit
        && let Some(more) = banks.try_next().await?
    {
        blocks.extend(more.into_iter().take(limit - blocks.len()));
    }
    Ok(blocks)
}
