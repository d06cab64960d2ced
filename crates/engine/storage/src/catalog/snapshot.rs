//! A whole tree at one moment: for each partition, the slot before which its nodes count.
//!
//! The logs' ends are read one by one, so they may hold a child without its parent:
//!
//! ```text
//! partition 0   ... 7 | 8: parent           read first: it ends at 8
//! partition 1   ... 3   4: child |          read later: it ends at 5
//! ```
//!
//! A parent is committed before its child. So what was committed when the reading began lacks no ancestor, and it
//! lies within the ends. The snapshot is the greatest such part of them: a slot goes, with those after it, while
//! one of its nodes has a parent in a slot that is out. Here partition 1 is cut back to 4.
//!
//! That is rare, and each slot's ties show it, so one reading mostly suffices. Otherwise the logs are read twice more. Only slots that
//! the first reading lacked can go. Their parents are all within the third, so the check needs only the few slots around the ends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Result};
use serde::{Deserialize, Serialize};

use super::Tree;
use crate::base::fault::broken_links;
use crate::base::{Trace, id};
use crate::format::file::BlockEntry;
use crate::format::tally::Tally;
use crate::format::ties::Tie;
use crate::lsm::{Region, RegionFile, StampedHead, View};

const FILES_IN_FLIGHT: usize = 128;

/// For each partition, the first slot that is not held. Partitions that came later hold nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cut(Vec<u64>);

impl Cut {
    /// Epochs that have no commit yet are left out. Only the manifest has them, and one that is rebuilt does not.
    pub fn of(views: &[Arc<View>]) -> Cut {
        // guard cuts-end-at-stored-pieces: `end_of_stored` -> `end`
        Cut(views.iter().map(|view| view.end_of_stored()).collect())
    }

    /// What has been merged into runs. It may hold a child without its parent.
    pub fn of_merged(views: &[Arc<View>]) -> Cut {
        Cut(views.iter().map(|view| view.manifest.floor).collect())
    }

    pub fn from_ends(ends: Vec<u64>) -> Cut {
        Cut(ends)
    }

    pub fn end(&self, partition: u16) -> u64 {
        self.0.get(usize::from(partition)).copied().unwrap_or(0)
    }

    /// Each partition with its end.
    pub fn ends(&self) -> Vec<(u16, u64)> {
        (0..).zip(self.0.iter().copied()).collect()
    }

    /// A partition's slots that this cut holds and `earlier` does not.
    fn slots_since(&self, earlier: &Cut, partition: u16) -> Range<u64> {
        earlier.end(partition)..self.end(partition)
    }

    pub fn regions_since(&self, earlier: &Cut, tree: &Tree) -> Vec<Region> {
        let region = |number| Region::new(tree.partition(number), self.slots_since(earlier, number));
        (0..self.0.len() as u16).map(region).filter(|region| !region.slots.is_empty()).collect()
    }
}

/// Tells a place in some of a tree's logs from the same place in any other history: the sum of their epochs' ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History(pub u64);

/// Holds every append that was acknowledged before it was taken, and every ancestor of what it holds. The tree
/// knows the banks of all those nodes.
pub struct Snapshot {
    pub cut: Cut,
    pub nodes: u64,
    /// They hold a little more than the cut.
    pub views: Vec<Arc<View>>,
}

/// Nodes that were committed after a snapshot: the start and the end of each range.
pub struct Later(BTreeMap<NodeId, NodeId>);

impl Later {
    pub fn leave_out(&self, ids: &mut Vec<NodeId>) {
        ids.retain(|id| self.0.range(..=id).next_back().is_none_or(|(_, end)| id >= end));
    }
}

/// Consecutive nodes of one slot.
pub(super) struct Commit {
    partition: usize,
    slot: u64,
    ids: Range<NodeId>,
    /// Their last parent in each other stream. Nothing is known of those in a slot that is out anyway.
    pub parents: Vec<NodeId>,
}

impl Tree {
    #[boxed]
    pub async fn snapshot(&self, trace: &Trace) -> Result<Snapshot> {
        let snapshot = self.snapshot_despite_losses(trace).await?;
        self.check_ties(&snapshot.views, &snapshot.cut, trace).await?;
        Ok(snapshot)
    }

    /// For a look-up in the views at hand, which go on growing. Gives its result, and the ids that are in them but not
    /// in a snapshot that was taken before it.
    pub async fn look_up<T>(
        &self,
        find: impl Future<Output = Result<T>>,
        trace: &Trace,
    ) -> Result<(T, Later)> {
        let cut = self.snapshot_despite_losses(trace).await?.cut;
        let found = find.await?;
        let views = (0..self.partition_count()).map(|number| self.partition(number).known()).collect_vec();
        let later = self.commits(Cut::of(&views).regions_since(&cut, self), false).await?;
        Ok((found, Later(later.into_iter().map(|commit| (commit.ids.start, commit.ids.end)).collect())))
    }

    /// It may hold a child of a node that the store has lost.
    #[boxed]
    async fn snapshot_despite_losses(&self, trace: &Trace) -> Result<Snapshot> {
        let mut earlier = None;
        let (known, views) = loop {
            let partitions = (0..self.partition_count()).map(|number| self.partition(number));
            let known = Cut::of(&partitions.map(|partition| partition.known()).collect_vec());
            // A parent may be in a partition that this node has not heard of.
            let (views, _) = try_join(self.prove_all(trace), self.is_still_live()).await?;
            // The newest slots may have nodes of a bank that is newer than that look at the descriptor.
            // guard banks-of-a-snapshot: if $ && false
            if self.may_have_new_banks(&views, &known) {
                self.is_still_live().await?;
            }
            if usize::from(self.partition_count()) == views.len() {
                let whole = self.has_all_parents(&views).then(|| Cut::of(&views));
                if let Some(known) = whole.or(earlier) {
                    break (known, views);
                }
            }
            earlier = Some(Cut::of(&views));
        };
        let (mut cut, mut nodes) =
            (Cut::of(&views), views.iter().map(|view| view.tallies().map(Tally::nodes).sum::<u64>()).sum());
        // guard snapshot-without-orphans: if $ && nodes == 0
        if cut != known {
            let later = async {
                let later = self.prove_all(trace).await?;
                self.commits(Cut::of(&later).regions_since(&cut, self), false).await
            };
            let (doubtful, out) =
                try_join(self.commits(cut.regions_since(&known, self), true), later).await?;
            let has_partition =
                |id| self.known_partition_of(id).is_some_and(|at| usize::from(at) < views.len());
            nodes -= cut_back(&mut cut, doubtful, &out, has_partition);
        }
        Ok(Snapshot { cut, nodes, views })
    }

    fn may_have_new_banks(&self, views: &[Arc<View>], known: &Cut) -> bool {
        let is_new = |block: &BlockEntry| self.known_partition_of(block.first_id).is_none();
        views.iter().any(|view| {
            let mut slots = known.end(view.key.number)..view.end();
            slots.any(|number| view.slot(number).is_none_or(|slot| slot.index.blocks.iter().any(is_new)))
        })
    }

    /// Whether the ties show that no parent lies past the end of its partition's view.
    fn has_all_parents(&self, views: &[Arc<View>]) -> bool {
        let cut = Cut::of(views);
        let is_within =
            |tie: Tie| self.known_partition_of(tie.parent).is_some_and(|at| tie.slot < cut.end(at));
        let is_tied = |view: &View| view.tail.iter().all(|slot| !slot.index.lacks_ties);
        views.iter().all(|view| is_tied(view) && view.ties_before(view.end()).all(is_within))
    }

    /// Of the slots before these `ends` of partitions. `None` if the views at hand do not hold them all.
    pub async fn history(&self, ends: Vec<(u16, u64)>, trace: &Trace) -> Result<Option<History>> {
        let epoch = async |(number, end): (u16, u64), trace: Trace| {
            if number >= self.partition_count() {
                return Ok(None);
            }
            let partition = self.partition(number);
            partition.epoch_before(&partition.known(), end, &trace).await
        };
        let ids = try_join_all(ends.into_iter().map(|end| epoch(end, trace.fork())).collect_vec()).await?;
        Ok(ids.into_iter().fold_options(0, u64::wrapping_add).map(History))
    }

    /// Whether the logs have this `history` up to these `ends`. A lost fence that leaves it in doubt is an error.
    #[boxed]
    pub async fn has_history(&self, ends: Vec<(u16, u64)>, history: History, trace: &Trace) -> Result<bool> {
        if self.history(ends.clone(), trace).await? == Some(history) {
            return Ok(true);
        }
        for (number, end) in ends.into_iter().filter(|&(number, _)| number < self.partition_count()) {
            let partition = self.partition(number);
            partition.check_fences_around(&partition.known().manifest, end, trace).await?;
        }
        Ok(false)
    }

    async fn commits(&self, regions: Vec<Region>, with_parents: bool) -> Result<Vec<Commit>> {
        let files = try_join_all(regions.iter().map(|region| region.files().try_collect::<Vec<_>>())).await?;
        let read = |file| self.storage.runtime.spawn_child(commits_in(file, with_parents));
        stream::iter(files.concat()).map(read).buffered(FILES_IN_FLIGHT).try_concat().await
    }
}

pub(super) async fn commits_in(file: RegionFile, with_parents: bool) -> Result<Vec<Commit>> {
    let (partition, mut commits) = (usize::from(file.region.partition.key.number), Vec::new());
    for blocks in file.open().await? {
        if let (Some(slot), false) = (blocks.file.name.piece(), with_parents) {
            let commit = |(_, ids)| Commit { partition, slot, ids, parents: Vec::new() };
            commits.extend(blocks.wanted.into_iter().map(commit));
            continue;
        }
        for StampedHead { head, nodes, .. } in blocks.heads().await? {
            let first_id = head.ids().start;
            let entries: Option<Vec<_>> = head.topology.entry_parents().collect();
            let entries = entries.ok_or_else(|| broken_links(first_id))?;
            for (nodes, stamp) in nodes {
                let ids = first_id + nodes.start as u64..first_id + nodes.end as u64;
                let parents = entries.iter().filter(|(id, _)| ids.contains(id)).filter_map(|entry| entry.1);
                let parents = parents.filter(|&parent| !id::same_stream(parent, first_id));
                let parents =
                    parents.sorted_unstable().rev().dedup_by(|a, b| id::same_stream(*a, *b)).collect();
                commits.push(Commit { partition, slot: stamp.slot, ids, parents });
            }
        }
    }
    Ok(commits)
}

/// Takes out of `cut` the `doubtful` slots that lack a parent, and returns how many nodes they hold.
fn cut_back(
    cut: &mut Cut,
    mut doubtful: Vec<Commit>,
    out: &[Commit],
    has_partition: impl Fn(NodeId) -> bool,
) -> u64 {
    // For each stream, its first id that is out.
    let (mut first_out, mut removed) = (BTreeMap::<NodeId, NodeId>::new(), 0);
    let mut newly_out = out.iter().map(|commit| commit.ids.clone()).collect_vec();
    loop {
        for ids in newly_out {
            let first = first_out.entry(id::stream_start(ids.start)).or_insert(ids.start);
            *first = ids.start.min(*first);
        }
        let is_out = |&parent: &NodeId| {
            !has_partition(parent)
                || first_out.get(&id::stream_start(parent)).is_some_and(|&first| first <= parent)
        };
        for commit in doubtful.iter().filter(|commit| commit.parents.iter().any(is_out)) {
            cut.0[commit.partition] = cut.0[commit.partition].min(commit.slot);
        }
        let gone = doubtful.extract_if(.., |commit| commit.slot >= cut.0[commit.partition]);
        newly_out = gone.map(|commit| commit.ids).collect();
        if newly_out.is_empty() {
            return removed;
        }
        removed += newly_out.iter().map(|ids| ids.end - ids.start).sum::<u64>();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_parent_takes_out_its_descendants_slots_and_no_others() {
        let node = |partition, sequence| id::new(partition, 1, sequence);
        let commit = |partition: u16, slot: u32, parents: &[NodeId]| Commit {
            partition: partition.into(),
            slot: slot.into(),
            ids: node(partition, 10 * slot)..node(partition, 10 * slot + 10),
            parents: parents.to_vec(),
        };
        let doubtful = vec![
            commit(1, 3, &[node(0, 79)]),
            commit(1, 4, &[node(0, 80)]),
            commit(1, 5, &[]),
            commit(2, 0, &[node(1, 39)]),
            commit(2, 1, &[node(1, 50)]),
            commit(3, 2, &[node(4, 0)]),
        ];
        let mut cut = Cut(vec![8, 6, 2, 3]);
        let removed = cut_back(&mut cut, doubtful, &[commit(0, 8, &[])], |id| id::bank(id) < 4);
        assert_eq!((cut, removed), (Cut(vec![8, 4, 1, 2]), 40));
    }
}
