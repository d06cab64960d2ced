//! Decides where each partition of a tree is to end.

use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, NodeId, Result};

use super::merged_orphans::MergedLoss;
use super::stranded::{Stranded, stranded_from};
use crate::base::Trace;
use crate::catalog::{Tree, is_outdated};
use crate::format::epoch::{Epoch, Recovery};
use crate::format::file::BlockEntry;
use crate::format::ties::Tie;
use crate::lsm::{Partition, View};
use crate::repair::cuts::{has_log_of, recovery_from};

/// A partition as far as it can be read, and the first piece that it is not to keep.
pub struct Ending {
    pub view: Arc<View>,
    pub end: u64,
    /// `None` if it keeps all.
    pub cause: Option<String>,
    /// Its own first piece that is lost.
    pub lost: Option<u64>,
    /// With this, it ends at its floor.
    pub merged: Option<MergedLoss>,
}

impl Ending {
    /// Whether the id lies in or after merged nodes of its stream that are given up.
    pub fn thins_out(&self, id: NodeId) -> bool {
        self.merged.as_ref().is_some_and(|loss| !loss.ends.keep(id))
    }

    pub fn record(&self, unix_ms: u64, readable_nodes: u64) -> Recovery {
        let of_log = recovery_from(&self.view, self.end, unix_ms, readable_nodes);
        let Some(loss) = &self.merged else { return of_log };
        Recovery { first_piece: loss.epoch.start, kept_until_ms: Some(loss.since_ms), ..of_log }
    }
}

/// The greatest cut in which no piece is lost, and no unmerged node lacks its parent.
pub async fn plan(tree: &Tree) -> Result<Vec<Ending>> {
    let read = |number| up_to_a_loss(tree.partition(number));
    let mut endings = try_join_all((0..tree.partition_count()).map(read)).await?;
    cut_before_orphans(tree, &mut endings).await?;
    Ok(endings)
}

pub async fn cut_before_orphans(tree: &Tree, endings: &mut [Ending]) -> Result<()> {
    while let Some((number, end, parent)) = first_orphan(tree, endings).await? {
        endings[number].end = end;
        endings[number].cause =
            Some(format!("it has a child of node {parent}, which is lost or came after a loss"));
    }
    Ok(())
}

/// What lies behind each cut.
pub async fn stranded_behind<'a>(
    tree: &Tree,
    endings: &'a [Ending],
    sets_aside: bool,
) -> Result<Vec<(&'a Ending, Stranded)>> {
    let read = async |cut: &'a Ending| {
        let partition = tree.partition(cut.view.key.number);
        Ok((cut, stranded_from(&partition, &cut.view, cut.end, sets_aside).await?))
    };
    try_join_all(endings.iter().filter(|ending| ending.cause.is_some()).map(read).collect_vec()).await
}

/// Whether the losses on which these `cuts` rest are still there.
///
/// The partitions were read at different times. In between, another recovery may have ended one and new nodes followed, or an
/// object may have been put back. The children of such nodes only look like orphans.
pub async fn still_holds(tree: &Tree, cuts: &[&Ending]) -> Result<bool> {
    for Ending { view, lost, .. } in cuts {
        let now = up_to_a_loss(tree.partition(view.key.number)).await?;
        // guard stale-recoveries: if false && ($)
        if now.lost != *lost || !has_log_of(view, &now.view.manifest) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A read gives `corrupt` only for a loss that the store has confirmed. Any other failure ends the recovery.
async fn up_to_a_loss(partition: Arc<Partition>) -> Result<Ending> {
    let trace = &Trace::default();
    let (view, gap) = match partition.prove(trace).await {
        Err(loss) if loss.code == Code::Corrupt => {
            (partition.prove_for_merge(trace).await?, Some(loss.message))
        }
        view => (view?, None),
    };
    let loss = partition.first_damaged_piece(&view).await?.or(gap.map(|cause| (view.end(), cause)));
    let (lost, cause) = loss.unzip();
    Ok(Ending { end: lost.unwrap_or(view.end()), view, cause, lost, merged: None })
}

/// A partition, its first piece with a parent that the `endings` do not keep, and that parent.
async fn first_orphan(tree: &Tree, endings: &[Ending]) -> Result<Option<(usize, u64, u64)>> {
    for (number, ending) in endings.iter().enumerate() {
        for piece in ending.view.tail.iter().filter(|piece| piece.header.number < ending.end) {
            for tie in piece.header.ties.iter() {
                // guard recovery-follows-ties: if false && $
                if !keeps_parent(tree, endings, tie).await? {
                    return Ok(Some((number, piece.header.number, tie.parent)));
                }
            }
        }
    }
    Ok(None)
}

pub async fn keeps_parent(tree: &Tree, endings: &[Ending], tie: Tie) -> Result<bool> {
    let Some(kept) = keeper_of(tree, endings, tie.parent).await? else { return Ok(false) };
    let is_thinned = thinned_epoch(endings, &kept).is_some_and(|epoch| tie.slot >= epoch.start);
    Ok(!is_thinned && !is_outdated(&kept, tie, &Trace::default()).await?)
}

fn thinned_epoch(endings: &[Ending], partition: &Partition) -> Option<Epoch> {
    Some(endings.get(usize::from(partition.key.number))?.merged.as_ref()?.epoch)
}

/// What the `endings` keep of the node's partition, if that has the node.
#[boxed]
async fn keeper_of(tree: &Tree, endings: &[Ending], id: NodeId) -> Result<Option<Arc<Partition>>> {
    let Some(partition) = tree.find_partition(id, &Trace::default()).await? else { return Ok(None) };
    match endings.get(usize::from(partition.key.number)).filter(|ending| ending.cause.is_some()) {
        Some(cut) if cut.thins_out(id) => Ok(None),
        Some(cut) => {
            let entry = kept_entry_up_to(tree, cut, id).await?.filter(|entry| entry.ids().contains(&id));
            Ok(entry.map(|_| partition.up_to(cut.end)))
        }
        // It may be younger than the view.
        None => {
            let trace = &Trace::default();
            Ok(partition.despite_compaction(trace, || partition.locate(id, trace)).await?.map(|_| partition))
        }
    }
}

/// The last entry of `id`'s stream that starts at or before `id`, and lies before the `cut` if it is one.
#[boxed]
pub async fn kept_entry_up_to(tree: &Tree, cut: &Ending, id: NodeId) -> Result<Option<BlockEntry>> {
    let (partition, trace) = (tree.partition(cut.view.key.number), &Trace::default());
    let end = if cut.cause.is_some() { cut.end } else { u64::MAX };
    let look = || async { partition.entry_up_to(&partition.up_to(end).known(), id, trace).await };
    Ok(partition.despite_compaction(trace, look).await?.map(|location| location.entry))
}

/// `None` unless the `endings` keep the node where it is.
#[boxed]
pub async fn tie_to_kept(tree: &Tree, endings: &[Ending], parent: NodeId) -> Result<Option<Tie>> {
    let Some(kept) = keeper_of(tree, endings, parent).await? else { return Ok(None) };
    let head = tree.head(parent, &Trace::default()).await?;
    let epoch = thinned_epoch(endings, &kept).unwrap_or(kept.known().epoch()).id;
    Ok(head.map(|head| Tie { parent, slot: head.slot_of(parent), epoch }))
}
