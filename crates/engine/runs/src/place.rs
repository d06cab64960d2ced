//! Where a node's block says that the node is among the runs: in which cell, and at what time.

use std::ops::RangeInclusive;

use rootline_protocol::{NodeId, Result};

use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::cells::label::{Label, Labels};
use crate::format::block::Head;
use crate::format::cell_runs::RunsManifest;
use crate::format::stamps::Stamp;
use crate::labels;

/// The logs' stamps are by clocks that differ a little, so a child may seem so much older than its parent.
pub const SKEW_SECONDS: u64 = 1;

/// The label of each node of the stay that ends at `id`, from its entry down.
pub async fn labels_along(tree: &Tree, head: &Head, id: NodeId, trace: &Trace) -> Result<Vec<Label>> {
    let along = |labels: Labels| labels.along(id, &head.topology, &labels::rules(tree));
    let labels = match labels::stored(head) {
        Some(stored) => stored,
        None => Box::pin(labels::of_stay(tree, head, id, trace)).await?,
    };
    along(labels).ok_or_else(|| broken_links(id))
}

/// Whether no window has got to the node yet.
pub fn is_fresh(tree: &Tree, manifest: &RunsManifest, head: &Head, id: NodeId) -> bool {
    tree.known_partition_of(id).is_none_or(|partition| !manifest.taken.contains(partition, head.slot_of(id)))
}

/// A time by which the block's nodes and all their ancestors had been appended, if it has stamps.
pub fn latest_ms(head: &Head) -> Option<u64> {
    let stamps = (!head.stamps.0.is_empty()).then(|| head.stamps.iter(head.topology.len(), Stamp::default()));
    Some(stamps?.map(|(_, stamp)| stamp.ms).max()? + 1000 * SKEW_SECONDS)
}

/// When the node was appended. A block has no stamps until it is merged, so then this is the time of the run that has it.
pub fn seconds(tree: &Tree, manifest: &RunsManifest, head: &Head, id: NodeId) -> Option<RangeInclusive<u64>> {
    if head.stamps.0.is_empty() {
        let partition = tree.known_partition_of(id)?;
        let run = manifest.runs.iter().rfind(|run| run.slots.contains(partition, head.slot))?;
        return Some(run.seconds.clone());
    }
    let position = (id - head.ids().start) as usize;
    let mut stamps = head.stamps.iter(head.topology.len(), Stamp::default());
    stamps.find(|(nodes, _)| nodes.contains(&position)).map(|(_, stamp)| stamp.ms / 1000..=stamp.ms / 1000)
}
