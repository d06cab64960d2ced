//! Lets a batch wait for parents that other writers have numbered, and that are not saved yet.
//!
//! The batch waits in the memory of the node that received it, and asks the parents' owners. Then it is appended like any
//! other, so this decides only when that happens, and never what is saved.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{Batch, NodeId, Result, limits};

use super::Ingest;
use crate::base::{Trace, id};
use crate::catalog::Tree;
use crate::cluster::Command;

impl Ingest {
    /// Succeeds once no parent in another stream is still to come. Otherwise it gives `parent_pending` after `wait`,
    /// or `unknown_parent` if the parent's stream has ended.
    pub async fn await_parents(
        self: &Arc<Self>,
        tree: Arc<Tree>,
        batch: &Batch,
        wait: Duration,
    ) -> Result<()> {
        let others = batch.parents.iter().flatten().filter(|&&id| !id::same_stream(id, batch.first_id));
        // A stream is saved in order.
        let last_of_each = others.sorted_unstable().rev().dedup_by(|a, b| id::same_stream(**a, **b));
        let mut by_partition = BTreeMap::<u16, Vec<NodeId>>::new();
        for &parent in
            last_of_each.filter(|&&id| self.storage.cached_parent(tree.id, id).is_none()).collect_vec()
        {
            if let Some(partition) = tree.find_partition(parent, &Trace::default()).await? {
                by_partition.entry(partition.key.number).or_default().push(parent);
            }
        }
        if by_partition.is_empty() {
            return Ok(());
        }
        let memory = self.room.try_reserve_for_hand_over(batch);
        let wait = if memory.is_some() { wait.min(limits::PARENT_WAIT) } else { Duration::ZERO };
        let ask = |ids| self.route(tree.clone(), Command::AwaitSaved { ids, wait });
        try_join_all(by_partition.into_values().map(ask)).await.map(drop)
    }
}
