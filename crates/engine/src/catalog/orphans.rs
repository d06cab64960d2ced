//! Keeps the descendants of a lost node out of runs, since `rootline recover` can give up only unmerged pieces.
//!
//! A child whose write was on its way may outlive its parent when the store goes back. That **orphan** can get descendants
//! in any partition, whose own ties hold. So while any partition has an unmerged orphan, no piece with ties is merged.
//! An owner that knows of one also refuses appends, which the recovery might have to give up.
//!
//! The search reads every partition. Only a rollback makes orphans, so it is repeated only if one cannot be ruled out.
//! While it cannot read a partition, those merges wait, and appends get a retryable refusal once their log is full.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use tokio::time::Instant;

use super::Tree;
use super::ties::LOOKUPS_IN_FLIGHT;
use crate::base::Trace;
use crate::format::ties::{Tie, Ties};
use crate::log::{Partition, Slot};

#[derive(Default)]
pub(super) struct Orphans {
    /// When it began, and its outcome. The lock is held during a search.
    last_search: tokio::sync::Mutex<Option<(Instant, Result<()>)>>,
    /// Appends then wait for a search.
    pub are_suspected: AtomicBool,
    were_suspected: AtomicBool,
}

fn have_ties(pieces: &[Arc<Slot>]) -> bool {
    pieces.iter().any(|piece| !piece.header.ties.as_slice().is_empty())
}

impl Tree {
    /// Succeeds if these `pieces`, whose merge is claimed, descend from no lost node.
    #[boxed]
    pub async fn rule_out_orphans(&self, partition: &Arc<Partition>, pieces: &[Arc<Slot>]) -> Result<()> {
        if !have_ties(pieces) {
            return Ok(());
        }
        // guard orphans-in-other-partitions: drop
        self.confirm_no_orphans().await?;
        // Any other piece may have landed since the last search, long after its writer's end.
        let acknowledged = partition.acknowledged_by_owner(&Trace::default()).await?;
        let others = pieces.iter().filter(|piece| !acknowledged.contains(&piece.header.number));
        self.find_parents(others.flat_map(|piece| piece.header.ties.iter()).collect()).await
    }

    /// For a new owner of this `partition`. Appends do not wait for the search, except for a node's first in a tree that is
    /// older than the cluster's uptime, which may have begun with a failover.
    pub fn seek_inherited_orphans(self: &Arc<Self>, partition: &Partition) {
        let membership = self.storage.membership.get().and_then(Weak::upgrade);
        let is_older = self.life().created_ms < membership.map(|membership| membership.up_since_ms());
        // guard restarted-owners-wait-for-the-search: if $ && false
        if is_older && self.partition_count() > 1 && !self.orphans.were_suspected.swap(true, Relaxed) {
            self.orphans.are_suspected.store(true, Relaxed);
        }
        if have_ties(&partition.known().tail) {
            let tree = self.clone();
            self.storage.runtime.spawn(async move { tree.confirm_no_orphans().await });
        }
    }

    pub async fn refuse_if_orphaned(&self) -> Result<()> {
        // guard orphans-stop-appends: if $ && false
        if self.orphans.are_suspected.load(Relaxed) { self.confirm_no_orphans().await } else { Ok(()) }
    }

    #[boxed]
    async fn confirm_no_orphans(&self) -> Result<()> {
        let (asked, steady_since) = (Instant::now(), self.storage.steady_since().await?);
        let mut last = self.orphans.last_search.lock().await;
        if let Some((began, outcome)) = &*last
            && (*began > asked || outcome.is_ok() && steady_since.is_some_and(|since| *began > since))
        {
            return outcome.clone();
        }
        let (began, outcome) =
            (Instant::now(), self.unmerged_ties().and_then(|ties| self.find_parents(ties)).await);
        self.orphans
            .are_suspected
            .store(outcome.as_ref().is_err_and(|error| error.code == Code::Corrupt), Relaxed);
        last.insert((began, outcome)).1.clone()
    }

    async fn unmerged_ties(&self) -> Result<Ties> {
        // The tree may have grown.
        self.is_still_live().await?;
        let of_partition =
            async |number| match self.partition(number).prove_for_merge(&Trace::default()).await {
                // Its damage matters only if a tie leads there.
                Err(error) if error.code == Code::Corrupt => Ok(Vec::new()),
                view => {
                    view.map(|view| view.tail.iter().flat_map(|piece| piece.header.ties.iter()).collect_vec())
                }
            };
        let all = stream::iter(0..self.partition_count()).map(of_partition).buffered(LOOKUPS_IN_FLIGHT);
        Ok(Ties::from_iter(all.try_concat().await?))
    }

    async fn find_parents(&self, ties: Ties) -> Result<()> {
        let trace = &Trace::default();
        let find = async |tie: Tie| match self.has_parent(tie, trace).await {
            // This node or the owner may remember what the store has lost.
            Ok(true) => self.partition_of(tie.parent, trace).await?.confirm_view(trace).await,
            Ok(false) => Err(self.broken(tie)),
            // A damaged file is no absence, but a gap in the parent's log may be.
            Err(error) if error.code == Code::Corrupt => {
                let partition = self.partition_of(tie.parent, trace).await?;
                partition
                    .reload_manifest(trace)
                    .await
                    .map_err(|damage| Error::unavailable(damage.message))?;
                partition.prove(trace).await.map(drop)
            }
            Err(error) => Err(error),
        };
        stream::iter(ties.iter().map(find).collect_vec())
            .buffer_unordered(LOOKUPS_IN_FLIGHT)
            .try_collect()
            .await
    }
}
