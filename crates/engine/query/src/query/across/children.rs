//! A node's children, in id order.
//!
//! A child is in its parent's block, or has the next id, or is in a block that an index row names. Those rows come
//! from merges, so the log's newest slots are read instead, and so are runs that an earlier format merged.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{ChildrenQuery, Error, NodeId, Result, SearchPage};
use serde::{Deserialize, Serialize};

use super::page::{Least, fill};
use super::scan::{Scan, Wanted};
use super::sources::{Candidates, all_blocks};
use super::survey::Survey;
use super::token::{CHILDREN, Token};
use crate::base::Trace;
use crate::catalog::{Cut, Tree};
use crate::format::rows::Children;
use crate::lsm::{FileBlocks, Region, View};
use crate::query::Queries;
use crate::query::resolve::{find, unknown_node};
use crate::query::select::Selector;

const ROWS_AT_ONCE: usize = 1024;
const FIRST_BATCH: usize = 128;
const BANKS_IN_FLIGHT: usize = 32;
const FILES_IN_FLIGHT: usize = 128;

#[derive(Serialize, Deserialize)]
struct Cursor {
    /// The first page's snapshot.
    up_to: Cut,
    /// The first id that earlier pages do not cover.
    next_id: NodeId,
}

impl Token for Cursor {
    fn ends(&self) -> Vec<(u16, u64)> {
        self.up_to.ends()
    }
}

pub async fn children(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    parent: NodeId,
    query: &ChildrenQuery,
) -> Result<SearchPage> {
    let cursor: Option<Cursor> = match &query.cursor {
        Some(text) => Some(CHILDREN.read(&tree, text).await?),
        None => None,
    };
    let from = cursor.as_ref().map_or(0, |cursor| cursor.next_id);
    let (survey, trace) = (Survey::new(queries, tree.clone(), &query.filter), &Trace::default());
    let scan = Scan::new(&survey, Selector::new(query.filter.clone(), false), Wanted::ChildrenOf(parent));
    let least = Least::new(&scan, query.limit);

    let partitions = (0..tree.partition_count()).map(|number| tree.partition(number)).collect_vec();
    let views = try_join_all(partitions.iter().map(|partition| partition.view(trace))).await?;
    // Shared, so that the parent and the rows are looked up meanwhile.
    let up_to = async {
        match cursor {
            // guard children-of-one-snapshot: `Some(Cursor { up_to, .. }) => Result::<_>::Ok(up_to)`
            //   -> `Some(_) => Result::<_>::Ok(tree.snapshot(trace).await?.cut)`
            Some(Cursor { up_to, .. }) => Result::<_>::Ok(up_to),
            None => Ok(tree.snapshot(trace).await?.cut),
        }
    }
    .shared();
    let regions = |up_to: &Cut, slots: fn(&View) -> Range<u64>| {
        let region = |view: &Arc<View>| {
            let slots = slots(view).start..slots(view).end.min(up_to.end(view.key.number));
            Region { ids: from..NodeId::MAX, ..Region::new(tree.partition(view.key.number), slots) }
        };
        views.iter().map(region).filter(|region| !region.slots.is_empty()).collect_vec()
    };
    let exists = async {
        find(&tree, parent, trace).await?;
        let partition = tree.partition_of(parent, trace).await?;
        let slots = 0..up_to.clone().await?.end(partition.key.number);
        let mut neighbours = vec![parent];
        neighbours.extend(partition.has_at_hand(parent + 1).await?.then_some(parent + 1));
        let (blocks, _) = partition.blocks_around(&neighbours, from, &slots).await?;
        // It was sought beside the snapshot, and may have come later.
        let is_in_snapshot = async {
            let (own, _) = partition.blocks_around(&[parent], parent, &slots).await?;
            let mut heads = try_join_all(own.into_iter().map(FileBlocks::heads)).await?.into_iter().flatten();
            // guard parent-in-the-snapshot: `query.cursor.is_some()` -> `true`
            let is_known = query.cursor.is_some() || heads.any(|block| block.only(&[parent]).is_some());
            is_known.then_some(()).ok_or_else(|| unknown_node(&tree, parent))
        };
        tokio::try_join!(biased; is_in_snapshot, least.read(stream::iter(blocks).map(Ok).boxed()))
    };
    let without_rows = async {
        let up_to = up_to.clone().await?;
        let tails = regions(&up_to, |view| view.manifest.floor..u64::MAX);
        let unindexed = regions(&up_to, |view| 0..view.manifest.unindexed_below);
        least.read(all_blocks([tails, unindexed].concat(), None, FILES_IN_FLIGHT)).await
    };
    let in_runs = async {
        // The first block's children may all come before `from`, and one more tells a last page from a full one.
        // Blocks that came after the first page take places too.
        let (mut from, wanted) = (from, query.limit + 2);
        while from < least.end() {
            let ids = named_blocks(&tree, parent, from, wanted).await?;
            let everywhere = regions(&up_to.clone().await?, |_| 0..u64::MAX);
            let (candidates, mut rest) = (Candidates::new(&survey, everywhere, None), &ids[..]);
            while from < least.end()
                && let Some(batch) = rest.split_off(..rest.len().min(FIRST_BATCH.max(ids.len() - rest.len())))
                && !batch.is_empty()
            {
                let (blocks, end) = candidates.blocks(batch, from).await?;
                least.read(stream::iter(blocks).map(Ok).boxed()).await?;
                from = end;
            }
            if ids.len() < wanted {
                break;
            }
        }
        Ok(())
    };
    let (.., up_to) = tokio::try_join!(biased; exists, without_rows, in_runs, up_to.clone())?;
    // A lost manifest is written again without its runs, and only those have rows and joined blocks.
    let is_rebuilt = |seen: &Arc<View>| {
        let now = &tree.partition(seen.key.number).known().manifest;
        now.floor < seen.manifest.floor || now.log.rebuilt_in != seen.manifest.log.rebuilt_in
    };
    // guard children-across-a-rebuild: if $ && false
    if views.iter().any(is_rebuilt) {
        return Err(Error::unavailable("a manifest of the tree has just been written again"));
    }

    let (next_id, mut page) = (least.end(), SearchPage::default());
    page.thinned = tree.is_thinned(None).await?;
    fill(&mut page.rows, query.limit, &least.take());
    if next_id < NodeId::MAX {
        page.cursor = Some(CHILDREN.write(&tree, &Cursor { up_to, next_id }).await?);
    }
    Ok(page)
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
