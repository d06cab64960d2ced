//! Finds the merged nodes that do not survive. Only their heads name all their parents, so those are read once a tie has failed.
//!
//! A partition that has any is cut at its floor, and its runs get a `thinning`. The slots from the first such node's on become one
//! new epoch, so that no token, backup or running node takes them for what they were.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, NodeId, Result};

use super::give_up::epoch_of_thinning;
use super::lost_growth::stored_partitions;
use super::plan::{Ending, cut_before_orphans, keeps_parent, kept_entry_up_to, stranded_behind};
use super::survivors::{LOOKUPS_IN_FLIGHT, Survivors};
use crate::base::fault::broken_links;
use crate::base::limits::COMMAND_DEADLINE;
use crate::base::{Trace, id};
use crate::catalog::Tree;
use crate::format::epoch::Epoch;
use crate::format::stamps::Stamp;
use crate::lsm::{Region, RegionFile, StampedHead};

const FILES_IN_FLIGHT: usize = 16;

/// What a partition's runs lose.
pub struct MergedLoss {
    /// It lasts until the floor.
    pub epoch: Epoch,
    /// When its first slot was written.
    pub since_ms: u64,
    pub ends: StreamEnds,
    pub given_up_nodes: u64,
    /// Of that epoch.
    pub kept_nodes: u64,
}

/// By [`id::stream_start`], a stream's first id that does not stay.
#[derive(Clone, Default)]
pub struct StreamEnds(BTreeMap<NodeId, NodeId>);

impl StreamEnds {
    pub fn keep(&self, id: NodeId) -> bool {
        id < self.of(id)
    }

    pub fn of(&self, id: NodeId) -> NodeId {
        self.0.get(&id::stream_start(id)).copied().unwrap_or(NodeId::MAX)
    }
}

/// Without the `parent`, a stream ends before this `id`.
struct Need {
    id: NodeId,
    parent: NodeId,
    stamp: Stamp,
}

/// Adds to the `endings` what merged nodes they lose, and the cuts that follow from that.
#[boxed]
pub async fn add_to(tree: &Tree, endings: &mut [Ending]) -> Result<()> {
    let losses = match find(tree, endings).await {
        // A damaged file proves no node lost. The tie stays broken, and both are reported. But a gap must wait for that
        // file, since only the gap shows that no failover has happened.
        Err(damage) if damage.code == Code::Corrupt && endings.iter().all(|ending| ending.lost.is_none()) => {
            return tree.storage.runtime.unless_stopped();
        }
        losses => losses?,
    };
    if losses.is_empty() {
        return Ok(());
    }
    for (number, parent, loss) in losses {
        let ending = &mut endings[usize::from(number)];
        (ending.end, ending.merged) = (ending.view.manifest.floor, Some(loss));
        if ending.lost.is_none() {
            ending.cause = Some(format!("it has merged a child of node {parent}, which is lost or given up"));
        }
    }
    cut_before_orphans(tree, endings).await
}

/// Each with its partition, and the parent of its first orphan.
#[boxed]
async fn find(tree: &Tree, endings: &[Ending]) -> Result<Vec<(u16, NodeId, MergedLoss)>> {
    let doubted = with_failed_ties(tree, endings).await?;
    if doubted.is_empty() {
        return Ok(Vec::new());
    }
    let survivors = Survivors::find(tree, endings, &stranded_behind(tree, endings, false).await?).await?;
    // A view may be older than another's children.
    for uncut in endings.iter().filter(|ending| ending.cause.is_none()).collect_vec() {
        tree.partition(uncut.view.key.number).prove(&Trace::default()).await?;
    }
    let mut search = Search { tree, endings, survivors, ends: StreamEnds::default() };
    let Some(since_ms) = search.time_of_first_orphan(&doubted).await? else { return Ok(Vec::new()) };
    // Clocks differ. A descendant that is missed all the same breaks a tie, and the next round finds it.
    let needs = search.needs_since(since_ms.saturating_sub(COMMAND_DEADLINE.as_millis() as u64)).await?;
    let (orphans, mut losses) = (search.drop_orphans(&needs), Vec::new());
    for ending @ Ending { view, .. } in endings {
        let is_merged = |orphan: &&&Need| {
            tree.known_partition_of(orphan.id) == Some(view.key.number)
                && orphan.stamp.slot < view.manifest.floor
        };
        if let Some(first) = orphans.iter().filter(is_merged).min_by_key(|orphan| orphan.stamp.slot) {
            losses.push((view.key.number, first.parent, search.loss_from(ending, first.stamp).await?));
        }
    }
    Ok(losses)
}

async fn with_failed_ties<'a>(tree: &Tree, endings: &'a [Ending]) -> Result<Vec<&'a Ending>> {
    let mut found = Vec::new();
    for ending in endings {
        for &tie in tree.partition(ending.view.key.number).known().manifest.ties.as_slice() {
            // guard merged-orphans: if false && $
            if !keeps_parent(tree, endings, tie).await? {
                found.push(ending);
                break;
            }
        }
    }
    Ok(found)
}

struct Search<'a> {
    tree: &'a Tree,
    endings: &'a [Ending],
    survivors: Survivors,
    /// It has the stream of each parent that has been met.
    ends: StreamEnds,
}

impl Search<'_> {
    /// Reads all merged heads of the `doubted` partitions, and keeps none.
    async fn time_of_first_orphan(&mut self, doubted: &[&Ending]) -> Result<Option<u64>> {
        let mut first = None;
        for Ending { view, .. } in doubted {
            let mut files = self.needs_in(view.key.number, 0..view.manifest.floor);
            while let Some(needs) = files.try_next().await? {
                self.look_up_parents(&needs).await?;
                let orphans = needs.iter().filter(|need| !self.stays(need.parent));
                first = orphans.map(|orphan| orphan.stamp.ms).chain(first).min();
            }
        }
        Ok(first)
    }

    /// Of all that lies before the cuts, in the order of time.
    async fn needs_since(&mut self, unix_ms: u64) -> Result<Vec<Need>> {
        let mut needs = Vec::new();
        for Ending { view, end, .. } in self.endings {
            let runs =
                self.tree.partition(view.key.number).runs_from(0, usize::MAX, &Trace::default()).await?;
            let first = runs.iter().find(|run| run.last_ms >= unix_ms).map(|run| run.slots.start);
            let slots = first.unwrap_or(u64::MAX).min(view.manifest.floor)..*end;
            needs.extend(self.needs_in(view.key.number, slots).try_concat().await?);
        }
        self.look_up_parents(&needs).await?;
        needs.sort_by_key(|need| need.stamp.ms);
        Ok(needs)
    }

    /// File by file.
    fn needs_in(&self, number: u16, slots: Range<u64>) -> BoxStream<'static, Result<Vec<Need>>> {
        // Of each stream, its last slot so far and its first id in that.
        let (is_divisible, mut parts) = (self.survivors.divides_merged, BTreeMap::new());
        let needs_of = move |heads: Result<Vec<StampedHead>>| {
            let mut needs = Vec::new();
            for StampedHead { head, nodes, .. } in heads? {
                let first = head.ids().start;
                let entries: Option<Vec<_>> = head.topology.entry_parents().collect();
                let entries = entries.ok_or_else(|| broken_links(first))?;
                for (nodes, stamp) in nodes {
                    let ids = first + nodes.start as u64..first + nodes.end as u64;
                    let part = parts.entry(id::stream_start(first)).or_insert((stamp.slot, ids.start));
                    if part.0 != stamp.slot {
                        *part = (stamp.slot, ids.start);
                    }
                    for &(id, parent) in entries.iter().filter(|(id, _)| ids.contains(id)) {
                        let id = if is_divisible { id } else { part.1 };
                        let parent = parent.filter(|&parent| !id::same_stream(parent, id));
                        needs.extend(parent.map(|parent| Need { id, parent, stamp }));
                    }
                }
            }
            Ok(needs)
        };
        heads_in(self.tree, number, slots).map(needs_of).boxed()
    }

    #[boxed]
    async fn look_up_parents(&mut self, needs: &[Need]) -> Result<()> {
        let streams = needs.iter().map(|need| id::stream_start(need.parent));
        let new = BTreeSet::from_iter(streams.filter(|stream| !self.ends.0.contains_key(stream)));
        let lookups = new.iter().map(|&stream| self.end_of(stream)).collect_vec();
        let ends: Vec<_> = stream::iter(lookups).buffered(LOOKUPS_IN_FLIGHT).try_collect().await?;
        self.ends.0.extend(new.into_iter().zip(ends));
        Ok(())
    }

    async fn end_of(&self, stream: NodeId) -> Result<NodeId> {
        let Some(partition) = self.tree.find_partition(stream, &Trace::default()).await? else {
            return Ok(if self.may_be_stored(stream).await? { NodeId::MAX } else { stream });
        };
        let Some(ending) = self.endings.get(usize::from(partition.key.number)) else {
            return Ok(NodeId::MAX);
        };
        let kept = kept_entry_up_to(self.tree, ending, id::stream_end(stream)).await?;
        Ok(self.survivors.end_of(stream).or(kept.map(|last| last.ids().end)).unwrap_or(stream))
    }

    /// For a stream whose bank the descriptor has lost. Putting that back would then bring its nodes back too.
    #[boxed]
    async fn may_be_stored(&self, stream: NodeId) -> Result<bool> {
        for ending in self.endings {
            if kept_entry_up_to(self.tree, ending, id::stream_end(stream)).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(usize::from(stored_partitions(self.tree).await?) > self.endings.len())
    }

    /// Returns the needs at which a stream has ended.
    fn drop_orphans<'a>(&mut self, needs: &'a [Need]) -> Vec<&'a Need> {
        let (mut orphans, mut has_dropped) = (Vec::new(), true);
        while std::mem::take(&mut has_dropped) {
            let stranded = self.survivors.needs.iter().map(|&(id, parent)| (id, parent, None));
            for (id, parent, need) in
                needs.iter().map(|need| (need.id, need.parent, Some(need))).chain(stranded)
            {
                if self.ends.keep(id) && !self.stays(parent) {
                    self.ends.0.insert(id::stream_start(id), id);
                    orphans.extend(need);
                    has_dropped = true;
                }
            }
        }
        orphans
    }

    fn stays(&self, id: NodeId) -> bool {
        self.ends.keep(id) && !self.survivors.begins_after(id)
    }

    async fn loss_from(&self, Ending { view, .. }: &Ending, first: Stamp) -> Result<MergedLoss> {
        let epoch = epoch_of_thinning(&self.tree.partition(view.key.number), view, first.slot).await?;
        let (mut given_up_nodes, mut kept_nodes) = (0, 0);
        let mut files = heads_in(self.tree, view.key.number, first.slot..view.manifest.floor);
        while let Some(heads) = files.try_next().await? {
            for StampedHead { head, nodes, .. } in heads {
                let kept = self.ends.of(head.ids().start).saturating_sub(head.ids().start);
                for (start, end) in nodes.iter().map(|(nodes, _)| (nodes.start as u64, nodes.end as u64)) {
                    kept_nodes += kept.clamp(start, end) - start;
                    given_up_nodes += end - kept.clamp(start, end);
                }
            }
        }
        Ok(MergedLoss { epoch, since_ms: first.ms, ends: self.ends.clone(), given_up_nodes, kept_nodes })
    }
}

fn heads_in(tree: &Tree, number: u16, slots: Range<u64>) -> BoxStream<'static, Result<Vec<StampedHead>>> {
    let read = async |file: RegionFile| {
        let mut heads = Vec::new();
        for blocks in file.open().await? {
            heads.extend(blocks.heads().await?);
        }
        Ok(heads)
    };
    let (runtime, files) = (tree.storage.runtime.clone(), Region::new(tree.partition(number), slots).files());
    files.map_ok(move |file| runtime.spawn_child(read(file))).try_buffered(FILES_IN_FLIGHT).boxed()
}
