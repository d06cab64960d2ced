//! Keeps one member at work on one root, a partition's manifest or a tree's levels, until that has settled.
//!
//! A [`Planner`] reads the root and says what is due. The driver claims, publishes and collects, and waits between
//! turns. While only garbage or a light log is left it **rests**, and makes no request.
//!
//! One rule says when a member takes over another's job. Either the holder is not in the roster and its
//! [lease](Root::lease) has run out, or something waits for the job and the holder has had it for [too long](Standing).

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::Result;
use tokio::time::{Instant, timeout_at};

use super::garbage::Sightings;
use super::orphans::Search;
use super::standing::Standing;
use super::{Loss, Outbox, Requests, Root, Worker};
use crate::catalog::Tree;
use crate::format::jobs::Claim;
use crate::format::jobs::HasJobs;
use crate::format::names::Folder;

pub trait Planner<T: Root> {
    /// Looks at the root and [updates](Driver::update) it. Says how to wait for the next turn, unless this was the last.
    fn take_turn(&mut self, driver: &mut Driver<T>) -> impl Future<Output = Result<Option<Pause>>> + Send;
}

pub struct Pause {
    /// It ends sooner if a job does.
    pub length: Duration,
    /// Whether the root needs no further look before it is requested, or garbage is due, or it is `wake_at`.
    pub may_rest: bool,
    pub wake_at: Option<Instant>,
}

impl Pause {
    pub fn of(length: Duration) -> Self {
        Pause { length, may_rest: false, wake_at: None }
    }
}

/// What a driver that has failed leaves to the next try, so that garbage need not wait anew.
pub struct Interrupted {
    sightings: Sightings,
    /// It stays open, since its views notice a manifest that has gone back.
    _tree: Arc<Tree>,
}

pub struct Driver<T: Root> {
    tree: Arc<Tree>,
    /// `None` for the levels.
    partition: Option<u16>,
    outbox: Arc<Outbox>,
    requests: Arc<Requests>,
    worker: Worker<T>,
    search: Search,
    pub standing: Standing<T>,
}

impl<T: Root> Driver<T> {
    pub fn new(
        tree: Arc<Tree>,
        partition: Option<u16>,
        outbox: Arc<Outbox>,
        requests: Arc<Requests>,
    ) -> Self {
        let folder = partition.map_or(Folder::Runs(tree.id), |number| tree.key(number).folder());
        let (storage, me) = (&tree.storage, outbox.membership.me.id);
        Driver {
            worker: Worker::new(storage.clone(), folder, me),
            search: Search::new(storage.clone(), folder),
            standing: Standing::new(me, &storage.settings),
            tree,
            partition,
            outbox,
            requests,
        }
    }

    pub async fn run(
        mut self,
        planner: &mut impl Planner<T>,
        interrupted: &Mutex<Option<Interrupted>>,
    ) -> Result<()> {
        if let Some(Interrupted { sightings, .. }) = interrupted.lock().take() {
            self.worker.resume_collection(sightings);
        }
        loop {
            let began = Instant::now();
            match planner.take_turn(&mut self).await {
                Ok(None) => return Ok(()),
                Ok(Some(pause)) => self.wait(pause).await,
                // Jobs outlive an outage.
                Err(error) if error.is_retryable() && !self.is_idle() => {
                    self.wait(Pause::of(self.tree.storage.settings.merge_interval / 4)).await
                }
                Err(error) if error.is_retryable() => {
                    let sightings = self.worker.into_sightings(began);
                    *interrupted.lock() = Some(Interrupted { sightings, _tree: self.tree });
                    return Err(error);
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether this member has no job.
    pub fn is_idle(&self) -> bool {
        self.worker.is_idle()
    }

    /// Whether a job of this member's has ended, and waits for its [turn](Root::turn).
    pub fn awaits_turn(&self) -> bool {
        self.worker.has_finished()
    }

    /// For a planner that is about to look afresh: whether it has been requested since it last did.
    pub fn take_requests(&mut self) -> bool {
        let is_requested = self.requests.take();
        if is_requested {
            // guard news-after-a-search: `self.search.outdate();` -> `if false { $ }`
            self.search.outdate();
        }
        is_requested
    }

    /// Whether this member takes a job over from a holder that serves, if something waits for it.
    pub fn is_overdue(&self, root: &T::Record, claim: &Claim<T::Work>) -> bool {
        let membership = &self.outbox.membership;
        let size = T::size(root, &claim.work, &self.tree.storage.settings);
        membership.roster().serves(membership.me.id) && self.standing.is_overdue_at_size(root, claim, size)
    }

    /// Whether another member has held a claim for long. The claim may stand only in an old version of the root.
    pub fn has_long_holders(&self, root: &T::Record) -> bool {
        !self.worker.long_holders(root).is_empty()
    }

    /// As [`Worker::update`]. `is_awaited` says whether something waits for another member's job.
    pub async fn update<F>(
        &mut self,
        known: &T::Record,
        is_awaited: impl Fn(&Claim<T::Work>) -> bool,
        next: impl Fn(&T::Record) -> Option<T::Work>,
        start: impl Fn(&T::Record, Claim<T::Work>) -> F,
    ) -> Result<Option<T::Record>>
    where
        F: Future<Output = Result<T::Output>> + Send + 'static,
    {
        let (membership, settings) = (&self.outbox.membership, &self.tree.storage.settings);
        let (roster, claims) = (membership.roster(), known.jobs().claims.iter());
        let stuck = claims.filter(|claim| is_awaited(claim) && self.is_overdue(known, claim)).collect_vec();
        let loss_of = |claim: &Claim<T::Work>, seen| {
            // Its holder may have claimed it anew since.
            let is_stuck =
                stuck.iter().any(|stuck| (stuck.holder, &stuck.work) == (claim.holder, &claim.work));
            let has_left = roster.serving().iter().all(|member| member.id != claim.holder);
            // guard lost-holders: `has_left` -> `$ && false`
            let has_vanished = has_left && seen >= T::lease(claim.holder, settings);
            // guard stuck-mergers: `is_stuck` -> `($ && false)`
            has_vanished.then_some(Loss::Vanished).or(is_stuck.then_some(Loss::Stuck))
        };
        // The others would revoke the claims of one that they do not see.
        let next = |root: &T::Record| roster.serves(membership.me.id).then(|| next(root))?;
        let updated = self.worker.update(known, loss_of, next, start).await?;
        let holders = self.worker.long_holders(updated.as_ref().unwrap_or(known));
        self.outbox.remind(&self.tree, self.partition, holders);
        Ok(updated)
    }

    /// Deletes the garbage that is due, and says whether there is none.
    pub fn collect(&mut self, root: &T::Record) -> bool {
        self.worker.collect(root)
    }

    /// Collects, and searches for orphans. True once that is over, if the root `has_no_work` besides.
    pub fn settle(&mut self, root: &T::Record, has_no_work: bool) -> bool {
        let is_settled = self.collect(root) && self.is_idle() && has_no_work;
        self.search.is_over::<T>(root, is_settled)
    }

    pub fn is_searching(&self) -> bool {
        // guard searches-rest: `self.search.rests_until().is_none()` -> `true`
        self.search.is_running() && self.search.rests_until().is_none()
    }

    async fn wait(&mut self, Pause { length, may_rest, wake_at }: Pause) {
        let may_rest = may_rest && self.is_idle() && !self.is_searching();
        let due = [self.worker.next_collection(), self.search.rests_until(), wake_at];
        let rest_ends = due.into_iter().flatten().min().filter(|_| may_rest);
        self.worker.wait(length).await;
        if let Some(end) = rest_ends {
            let _either_way = timeout_at(end, self.requests.until_made()).await;
        }
    }
}
