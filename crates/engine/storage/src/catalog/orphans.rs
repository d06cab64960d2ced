//! Keeps the descendants of a lost node out of runs, which `rootline recover` would have to write again.
//!
//! A child whose write was on its way may outlive its parent when the store goes back. That **orphan** can get descendants
//! in any partition, whose own ties hold. So while any partition has an unmerged orphan, no piece with ties is merged.
//! An owner that knows of one also refuses appends, which the recovery might have to give up.
//!
//! The search asks every partition's owner. Only a rollback makes orphans, so it is repeated only if one cannot be ruled out.
//! While a partition cannot be read, those merges wait, and appends get a retryable refusal once their log is full.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};
use tokio::time::Instant;

use super::Tree;
use super::ties::LOOKUPS_IN_FLIGHT;
use crate::base::Trace;
use crate::cluster::AboutTies;
use crate::format::ties::Ties;
use crate::partition::{Partition, Slot};

#[derive(Default)]
pub(super) struct Orphans {
    /// When it began, and its outcome. The lock is held during a search.
    last_search: tokio::sync::Mutex<Option<(Instant, Result<()>)>>,
    /// The end of this node's view of each partition before the last search that found no orphan.
    searched_ends: Mutex<Vec<u64>>,
    /// The partitions whose logs this node has failed to merge.
    unmerged: Mutex<Vec<u16>>,
    /// Appends wait until a search that began after this has found no orphan.
    suspected: Mutex<Option<Instant>>,
    /// The start of the cluster's uptime when this node last took a partition over.
    up_since_ms: AtomicU64,
}

impl Orphans {
    pub fn suspect(&self) {
        *self.suspected.lock() = Some(Instant::now());
    }

    fn are_suspected(&self) -> bool {
        self.suspected.lock().is_some()
    }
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
        self.rule_out_damaged_pieces().await?;
        // Any other piece may have landed since the last search, long after its writer's end, and so may its parent.
        let acknowledged = partition.acknowledged_by_owner(&Trace::default()).await?;
        let others = pieces.iter().filter(|piece| !acknowledged.contains(&piece.header.number)).collect_vec();
        let tied = others.iter().rfind(|piece| !piece.header.ties.as_slice().is_empty());
        // guard orphans-in-other-partitions: drop
        self.confirm_no_orphans(tied.map(|last| (partition.key.number, last.header.number))).await?;
        self.find_parents(others.iter().flat_map(|piece| piece.header.ties.iter()).collect()).await
    }

    pub fn note_failed_merge(&self, number: u16) {
        let mut unmerged = self.orphans.unmerged.lock();
        if !unmerged.contains(&number) {
            unmerged.push(number);
        }
    }

    /// A view has the nodes of a piece that is damaged behind its index, and those after it. A recovery may give them up.
    #[boxed]
    async fn rule_out_damaged_pieces(&self) -> Result<()> {
        let unmerged = self.orphans.unmerged.lock().clone();
        for partition in unmerged.into_iter().map(|number| self.partition(number)).collect_vec() {
            if let Some((_, damage)) = partition.first_damaged_piece(&partition.known()).await? {
                self.storage.logs.note_loss(&self.name);
                return Err(Code::Corrupt.error(damage));
            }
            self.orphans.unmerged.lock().retain(|&number| number != partition.key.number);
        }
        Ok(())
    }

    /// For a new owner of this `partition`. Appends wait for a search if the tree is older than the cluster's uptime, which may
    /// have begun with a failover. A node that meets a lost write ends the uptime.
    pub fn seek_inherited_orphans(self: &Arc<Self>, partition: &Partition) {
        let Some(membership) = self.storage.membership.get().and_then(Weak::upgrade) else { return };
        let (view, up_since_ms) = (partition.known(), membership.up_since_ms());
        let is_older = self.life().created_ms < Some(up_since_ms) && self.partition_count() > 1;
        let is_first = self.orphans.up_since_ms.swap(up_since_ms, Relaxed) != up_since_ms;
        // guard restarted-owners-wait-for-the-search: if $ && false
        if is_older && is_first {
            self.orphans.suspect();
        }
        if have_ties(&view.tail) {
            let tree = self.clone();
            self.storage.runtime.spawn(async move {
                match tree.orphans.are_suspected() {
                    true => tree.refuse_if_orphaned().await,
                    false => tree.confirm_no_orphans(None).await,
                }
            });
        }
    }

    pub async fn refuse_if_orphaned(&self) -> Result<()> {
        // guard orphans-stop-appends: if $ && false
        if self.orphans.are_suspected() {
            Box::pin(self.search_unless(Instant::now(), |_| !self.orphans.are_suspected())).await?;
        }
        Ok(())
    }

    /// An earlier search serves only if it has seen this `piece` of its partition.
    #[boxed]
    async fn confirm_no_orphans(&self, piece: Option<(u16, u64)>) -> Result<()> {
        let (asked, steady_since) = (Instant::now(), self.storage.steady_since().await?);
        let is_seen = |(number, piece): (u16, u64)| {
            self.orphans.searched_ends.lock().get(usize::from(number)) > Some(&piece)
        };
        let still_holds =
            |began| steady_since.is_some_and(|since| began > since) && piece.is_none_or(is_seen);
        self.search_unless(asked, still_holds).await
    }

    /// Takes the outcome of a search that began after it was `asked` for, or of a clean one that `still_holds` by its start.
    async fn search_unless(&self, asked: Instant, still_holds: impl Fn(Instant) -> bool) -> Result<()> {
        let mut last = self.orphans.last_search.lock().await;
        if let Some((began, outcome)) = &*last
            && (*began > asked || outcome.is_ok() && still_holds(*began))
        {
            return outcome.clone();
        }
        // A piece that comes during the search may descend from an orphan that has come after its own partition's turn.
        let ends = (0..self.partition_count()).map(|number| self.partition(number).known().end()).collect();
        let search = self.unmerged_ties().and_then(|ties| self.find_parents(ties));
        let (began, outcome) = (Instant::now(), search.await);
        if outcome.is_ok() {
            *self.orphans.searched_ends.lock() = ends;
            self.orphans.suspected.lock().take_if(|suspected| *suspected <= began);
        }
        last.insert((began, outcome)).1.clone()
    }

    async fn unmerged_ties(&self) -> Result<Ties> {
        // The tree may have grown.
        self.is_still_live().await?;
        self.ask_about_ties(Vec::from_iter(0..self.partition_count()), Some, AboutTies::Unmerged).await
    }

    pub(super) async fn unmerged_ties_here(&self, numbers: Vec<u16>) -> Result<Ties> {
        let of_partition =
            async |number| match self.partition(number).prove_for_merge(&Trace::default()).await {
                // Its damage matters only if a tie leads there.
                Err(error) if error.code == Code::Corrupt => Ok(Vec::new()),
                view => {
                    view.map(|view| view.tail.iter().flat_map(|piece| piece.header.ties.iter()).collect_vec())
                }
            };
        let read = |number| self.read_as_owner(Some(number), of_partition(number));
        let all = stream::iter(numbers).map(read).buffered(LOOKUPS_IN_FLIGHT);
        Ok(Ties::from_iter(all.try_concat().await?))
    }
}
