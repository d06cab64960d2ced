//! Lets a batch wait for parents that other writers have numbered, and that are not saved yet.
//!
//! The batch waits in the memory of the node that received it, and asks the parents' owners. Then it is appended like any
//! other, so this decides only when that happens, and never what is saved. A parent in the batch's own partition need only be
//! queued, so a chain of hand-overs there can share one commit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{Batch, Code, NodeId, Received, Result, limits};
use tokio::time::Instant;

use super::stream::epoch_has_ended;
use super::{Ingest, Routed};
use crate::base::{Trace, id};
use crate::catalog::Tree;
use crate::cluster::Command;

impl Ingest {
    /// Appends once no parent in another stream is still to come. Otherwise it gives `parent_pending` after `wait`,
    /// or `unknown_parent` if the parent's stream has ended.
    pub async fn append_after_parents(
        self: &Arc<Self>,
        tree: Arc<Tree>,
        batch: &Arc<Received>,
        wait: Duration,
    ) -> Result<Routed<NodeId>> {
        let deadline = Instant::now() + wait.min(limits::PARENT_WAIT);
        self.await_parents(&tree, batch, deadline, tree.known_partition_of(batch.first_id)).await?;
        match self.route(tree.clone(), Command::HandOver(batch.clone())).boxed().await {
            // A parent that was only queued may have gone with its owner, and will be sent again.
            // guard queued-parents-that-are-lost: `error.code == Code::UnknownParent` -> `$ && false`
            Err(error) if error.code == Code::UnknownParent => {}
            outcome => return outcome,
        }
        self.await_parents(&tree, batch, deadline, None).await?;
        self.route(tree, Command::Append(batch.clone())).boxed().await
    }

    /// In the partition `queued_in`, they need not be saved.
    async fn await_parents(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        batch: &Batch,
        deadline: Instant,
        queued_in: Option<u16>,
    ) -> Result<()> {
        let others = batch.parents.iter().flatten().filter(|&&id| !id::same_stream(id, batch.first_id));
        // A stream is saved in order.
        let last_of_each = others.sorted_unstable().rev().dedup_by(|a, b| id::same_stream(**a, **b));
        let unsaved = last_of_each
            .copied()
            .filter(|&id| self.storage.cached_parent(tree.id, id).is_none())
            .collect_vec();
        // One read of the descriptor shows every bank.
        if let Some(&stray) = unsaved.iter().find(|&&id| tree.known_partition_of(id).is_none()) {
            tree.find_partition(stray, &Trace::default()).await?;
        }
        let mut by_partition = BTreeMap::<u16, Vec<NodeId>>::new();
        for parent in unsaved {
            if let Some(partition) = tree.known_partition_of(parent) {
                by_partition.entry(partition).or_default().push(parent);
            }
        }
        if by_partition.is_empty() {
            return Ok(());
        }
        let memory = self.room.try_reserve_for_hand_over(batch);
        let ask = |(partition, ids)| {
            let deadline = if memory.is_some() { deadline } else { Instant::now() };
            self.await_saved(tree, (partition, ids), deadline, Some(partition) == queued_in)
        };
        try_join_all(by_partition.into_iter().map(ask)).await.map(drop)
    }

    async fn await_saved(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        (partition, ids): (u16, Vec<NodeId>),
        deadline: Instant,
        or_queued: bool,
    ) -> Result<()> {
        let call = (!self.keeps(tree, partition)).then(|| self.waiting_calls.try_acquire());
        let ask = || {
            let wait = if let Some(Err(_)) = call {
                Duration::ZERO
            } else {
                deadline.saturating_duration_since(Instant::now())
            };
            self.route(tree.clone(), Command::AwaitSaved { ids: ids.clone(), wait, or_queued }).boxed()
        };
        match ask().await {
            // The epoch has ended during the wait, too late for the route to look for what has followed it.
            Err(error) if error == epoch_has_ended() => ask().await.map(drop),
            outcome => outcome.map(drop),
        }
    }
}
