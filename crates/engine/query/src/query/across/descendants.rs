//! Walks down from a node to find the blocks of its subtree, for questions that would otherwise scan much more.
//!
//! Each round reads the blocks that the last one named, takes their nodes whose parents are found, and asks where
//! those have children. The rounds grow with the subtree's depth, so a large one is left to the scan.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rangemap::RangeSet;
use rootline_protocol::{NodeId, Result};

use super::sources::{Candidates, Sources, all_blocks};
use super::survey::Survey;
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::format::rows::Children;
use crate::lsm::{FileBlocks, Region, View};

/// Of a whole walk. Either takes about a second.
const MOST_BLOCKS: usize = 4096;
const MOST_LOOKUPS: usize = 16_384;
const READS_IN_FLIGHT: usize = 128;

/// What some views have of a subtree.
pub struct Walked {
    pub nodes: RangeSet<NodeId>,
    /// In order, ids that name each of their blocks, the last of those nodes among them.
    pub blocks: Vec<NodeId>,
}

/// Only [`Walked::blocks`].
pub async fn blocks_under(
    survey: &Survey,
    views: &[Arc<View>],
    top: Option<NodeId>,
    work: u64,
) -> Result<Option<Vec<NodeId>>> {
    Ok(walk(survey, views, top, work).await?.map(|walked| walked.blocks))
}

/// `None` if a scan of `work` events or nodes is the better way.
pub async fn walk(
    survey: &Survey,
    views: &[Arc<View>],
    top: Option<NodeId>,
    work: u64,
) -> Result<Option<Walked>> {
    let (tree, settings) = (&survey.tree, &survey.tree.storage.settings);
    let is_indexed = views.iter().all(|view| view.manifest.unindexed_below == 0);
    let Some(top) = top.filter(|_| is_indexed && work >= settings.subtree_scan_events) else {
        return Ok(None);
    };
    let Some(in_logs) = forks_in_logs(survey, views).await? else { return Ok(None) };
    let everywhere =
        (0..tree.partition_count()).map(|number| Region::new(tree.partition(number), 0..u64::MAX));
    let candidates = Candidates::new(survey, everywhere.collect(), None);

    let (mut found, mut lasts, mut named) = (RangeSet::new(), BTreeSet::new(), vec![top]);
    let (mut blocks_read, mut lookups) = (0, 0);
    for _ in 0..settings.subtree_rounds {
        let (blocks, _) = candidates.blocks(&named, 0).await?;
        let (mut heads, mut new) = (heads(survey, stream::iter(blocks).map(Ok).boxed()), Vec::new());
        while let Some(head) = heads.try_next().await? {
            let ranges = take_in(&head, top, &mut found)?;
            lasts.extend(ranges.last().map(|ids| ids.end - 1));
            new.extend(ranges.into_iter().map(|ids| (ids.end == head.ids().end, ids)));
        }
        let groups =
            new.iter().flat_map(|(_, ids)| Children::groups(ids)).sorted_unstable().dedup().collect_vec();
        (blocks_read, lookups) = (blocks_read + named.len(), lookups + groups.len() * views.len());
        if lookups > MOST_LOOKUPS {
            break;
        }
        let block_ends = new.iter().filter(|(ends_its_block, _)| *ends_its_block).map(|(_, ids)| ids.clone());
        let (forks, followers) =
            try_join(in_runs(survey, views, groups, &found), followers(tree, block_ends.collect())).await?;
        let forks_in_logs = new.iter().flat_map(|(_, ids)| {
            let forks = &in_logs[in_logs.partition_point(|fork| fork.0 < ids.start)..];
            forks.iter().take_while(|fork| fork.0 < ids.end).map(|fork| fork.1)
        });
        named = forks_in_logs.chain(forks).chain(followers).sorted_unstable().dedup().collect();
        if named.is_empty() {
            return Ok(Some(Walked { nodes: found, blocks: lasts.into_iter().collect() }));
        } else if blocks_read + named.len() > MOST_BLOCKS {
            break;
        }
    }
    Ok(None)
}

fn heads(survey: &Survey, sources: Sources) -> impl futures::Stream<Item = Result<Arc<Head>>> + Unpin {
    let chunks = sources.map_ok(|blocks| stream::iter(blocks.chunks(256)).map(Result::Ok)).try_flatten();
    let read = move |blocks: FileBlocks| {
        let admission = survey.admission.clone();
        survey.queries.runtime.spawn_child(async move {
            admission.work(blocks.head_bytes()).await;
            Result::<_>::Ok(stream::iter(blocks.heads().await?).map(|block| Ok(block.head)))
        })
    };
    chunks.map_ok(read).try_buffered(READS_IN_FLIGHT).try_flatten().boxed()
}

/// Adds the block's nodes that are under `top`, as far as `found` shows, and returns those that are new.
fn take_in(head: &Head, top: NodeId, found: &mut RangeSet<NodeId>) -> Result<Vec<Range<NodeId>>> {
    let (places, mut new) = (head.topology.places().ok_or_else(|| broken_links(top))?, RangeSet::new());
    for (id, (_, parent)) in head.ids().zip(places) {
        if (id == top || parent.is_some_and(|parent| found.contains(&parent))) && !found.contains(&id) {
            found.insert(id..id + 1);
            new.insert(id..id + 1);
        }
    }
    Ok(new.into_iter().collect())
}

/// The nodes that come next after these `ids` in their streams, where there are any.
async fn followers(tree: &Tree, ids: Vec<Range<NodeId>>) -> Result<Vec<NodeId>> {
    let look_up = |ids: Range<NodeId>| async move {
        let is_there = tree.partition_of(ids.start, &Trace::default()).await?.has_at_hand(ids.end).await?;
        Ok(Vec::from_iter(is_there.then_some(ids.end)))
    };
    // guard side-by-side-walks: `READS_IN_FLIGHT` -> `1`
    stream::iter(ids).map(look_up).buffered(READS_IN_FLIGHT).try_concat().await
}

/// The blocks that rows name as having children of found nodes in these groups.
async fn in_runs(
    survey: &Survey,
    views: &[Arc<View>],
    groups: Vec<NodeId>,
    found: &RangeSet<NodeId>,
) -> Result<Vec<NodeId>> {
    let look_up = |group| async move {
        let (range, trace) = (Children::range(group, 0..=NodeId::MAX), Trace::default());
        let partitions = views.iter().map(|view| survey.tree.partition(view.key.number)).collect_vec();
        let rows =
            try_join_all(partitions.iter().map(|partition| partition.rows(&range, MOST_BLOCKS + 1, &trace)))
                .await?;
        // Rows that may be cut short are all taken, which ends the walk.
        let named = rows.iter().flat_map(|rows| {
            let has_found = |row: &Children| {
                rows.len() > MOST_BLOCKS || row.parents().any(|parent| found.contains(&parent))
            };
            rows.iter().filter_map(Children::of).filter(has_found).map(|row| row.block)
        });
        Result::<_>::Ok(named.collect_vec())
    };
    stream::iter(groups).map(look_up).buffered(READS_IN_FLIGHT / 4).try_concat().await
}

/// The parent and id of each node in the logs, in order, but for those that follow their parent. `None` if too many.
async fn forks_in_logs(survey: &Survey, views: &[Arc<View>]) -> Result<Option<Vec<(NodeId, NodeId)>>> {
    let tail = |view: &Arc<View>| {
        Region::new(survey.tree.partition(view.key.number), view.manifest.floor..view.end())
    };
    let (mut heads, mut forks) =
        (heads(survey, all_blocks(views.iter().map(tail).collect(), None, READS_IN_FLIGHT)), Vec::new());
    while let Some(head) = heads.try_next().await? {
        let places = head.topology.places().ok_or_else(|| broken_links(head.ids().start))?;
        let parents = head.ids().zip(places).filter_map(|(id, (_, parent))| Some((parent?, id)));
        forks.extend(parents.filter(|&(parent, id)| parent + 1 != id));
        survey.admission.hold(size_of_val(&forks[..])).await;
        if size_of_val(&forks[..]) > survey.admission.most_bytes() {
            return Ok(None);
        }
    }
    forks.sort_unstable();
    Ok(Some(forks))
}
