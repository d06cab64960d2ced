//! Which of the jobs that are due a node claims, which it offers to others, and which it takes from them.

use std::ops::Range;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use rootline_protocol::{Result, Role};
use tokio::time::Instant;

use super::{Duty, Visit};
use crate::base::Trace;
use crate::compact::jobs::PartitionJobs;
use crate::compact::{jobs, log_merges, policy};
use crate::format::jobs::Claim;
use crate::format::manifest::{Manifest, Work};
use crate::jobs::{Driver, Root};
use crate::lsm::View;

/// A keeper that a large job would make busier than this offers it to others first.
const HAS_ROOM_PERCENT: usize = 50;
/// The first merge is late once it has taken so many times as long as a node that waits for it would need.
const LATE: f64 = 1.5;

pub(super) struct LogMerge {
    pub slots: Range<u64>,
    /// Whether this node takes it without offering it first.
    pub is_urgent: bool,
}

impl Visit<'_> {
    pub(super) fn is_an_owners(&self, claim: &Claim<Work>) -> bool {
        let roster = self.compactor.membership.roster();
        roster.serving().iter().any(|member| member.id == claim.holder && member.role != Role::Compact)
    }

    /// Whether appends wait for another's job, and it is for this node to take it over.
    pub(super) fn is_awaited(&self, duty: Duty, view: &View, claim: &Claim<Work>) -> bool {
        (duty == Duty::Owner || duty == Duty::Keeper && self.is_an_owners(claim))
            && !log_merges::is_ahead(&view.manifest, &claim.work)
            && !self.has_fresh_rival(view, claim)
            && policy::holds_up_appends(view, &claim.work, &self.tree.storage.settings)
    }

    /// Whether the job has been raced for too short a time to say that the race is stuck too.
    pub(super) fn has_fresh_rival(&self, view: &View, claim: &Claim<Work>) -> bool {
        let storage = &self.tree.storage;
        view.manifest.jobs.claims.iter().any(|rival| {
            let age = storage.runtime.unix_ms().abs_diff(rival.job);
            rival.work == claim.work
                && rival.job > claim.job
                && u128::from(age) < storage.settings.store_deadline.as_millis()
        })
    }

    /// The slots and the holder of the log's first merge, if that is another's and late.
    pub(super) fn late_merge(&self, view: &View) -> Option<(Range<u64>, u64)> {
        let (storage, (slots, claim)) = (&self.tree.storage, log_merges::first(&view.manifest)?);
        let first_for = self.first_merge?.1.elapsed();
        // A job's number is the time of its claim.
        let taken = storage.runtime.age(claim.job).max(first_for);
        let full_logs = log_merges::bytes(view, slots) as f64 / storage.settings.log_bytes as f64;
        let is_late = taken >= self.compactor.load.merge_time().mul_f64(LATE * full_logs.max(1.0))
            // It may have ended long ago, and its holder needs time to see that its turn has come.
            && first_for >= storage.settings.merge_interval;
        (is_late && claim.holder != self.compactor.membership.me.id).then(|| (slots.clone(), claim.holder))
    }

    /// Publishes, revokes and claims.
    pub(super) async fn update(
        &mut self,
        driver: &mut Driver<PartitionJobs>,
        duty: Duty,
        view: &View,
        log_merge: impl Fn(&Manifest) -> Option<LogMerge>,
    ) -> Result<()> {
        let (compactor, tree, partition) = (self.compactor, self.tree, self.partition.clone());
        let (settings, me, roster) =
            (&tree.storage.settings, compactor.membership.me.id, compactor.membership.roster());
        let is_awaited = |claim: &Claim<Work>| self.is_awaited(duty, view, claim);
        let is_stuck = |claim| is_awaited(claim) && driver.is_overdue(&view.manifest, claim);
        let takes_over = view.manifest.jobs.claims.iter().any(is_stuck);
        let (compact_nodes, load, is_resting) =
            (roster.count(Role::Compact), &compactor.load, driver.standing.is_resting());
        // One that has lost a job counts as twice as busy, whatever the cause.
        let load_percent = load.percent_with_another() << usize::from(is_resting);
        let patience = if is_resting { settings.store_deadline } else { settings.merge_interval / 2 };
        let offered_since = |manifest: &Manifest, work: &Work| {
            let offer =
                self.offers.iter().find(|(offered, _)| PartitionJobs::is_same_job(manifest, offered, work));
            offer.map(|(_, since)| *since)
        };
        let is_large = |manifest: &Manifest, work: &Work| policy::is_large(manifest, view, work, settings);
        // A helper has not seen the log wait.
        let is_due_only_here = |manifest: &Manifest, work: &Work| {
            *work == Work::Merge(manifest.floor..view.end()) && !policy::is_full(view, settings)
        };
        let takes = |manifest: &Manifest, work: &Work, is_urgent: bool| {
            let is_new = |claim: &&Claim<Work>| claim.holder == me && claim.job >= view.manifest.jobs.next;
            let has_taken =
                manifest.jobs.claims.iter().filter(is_new).any(|claim| is_large(manifest, &claim.work));
            // Another node may have room before its turn comes.
            let is_ahead = log_merges::is_ahead(manifest, work);
            if is_ahead && (has_taken || load.jobs() >= load.cores || is_resting && !is_urgent) {
                return false;
            }
            match duty {
                // The last ingest node keeps its partitions while it is suspended, but not its claims.
                Duty::Owner => roster.serving().contains(&compactor.membership.me),
                Duty::Helper => is_urgent || self.has_offer && !has_taken,
                Duty::Keeper => {
                    is_urgent
                        || takes_over
                        || compact_nodes < 2
                        || !is_large(manifest, work)
                        || is_due_only_here(manifest, work)
                        || load_percent <= HAS_ROOM_PERCENT && !has_taken
                        || offered_since(manifest, work).is_some_and(|since| since.elapsed() >= patience)
                }
            }
        };
        let left = Mutex::new(Vec::new());
        let next = |manifest: &Manifest| {
            let does_upkeep =
                duty != Duty::Owner || compact_nodes == 0 || policy::is_behind(manifest, settings);
            let of_log = log_merge(manifest).map(|merge| (Work::Merge(merge.slots), merge.is_urgent));
            let upkeep = policy::upkeep(manifest, settings).filter(|_| does_upkeep).map(|work| (work, false));
            let mut left = left.lock();
            left.clear();
            for (work, is_urgent) in of_log.into_iter().chain(upkeep).filter(|_| !manifest.is_frozen()) {
                if takes(manifest, &work, is_urgent) {
                    return Some(work);
                }
                let since = offered_since(manifest, &work).unwrap_or_else(Instant::now);
                left.push((work, since));
            }
            None
        };
        let start = |manifest: &Manifest, claim: Claim<Work>| {
            let counted = is_large(manifest, &claim.work).then(|| compactor.load.add_job());
            let (view, of_log) = (view.under(manifest.clone()), log_merges::slots_of(manifest, &claim.work));
            let full_logs = |slots| log_merges::bytes(&view, slots) as f64 / settings.log_bytes as f64;
            let timed = of_log.filter(|_| counted.is_some()).map(|slots| load.time_merge(full_logs(slots)));
            let read = of_log.map(|_| compactor.inherited.read_for(&view));
            let job = jobs::run(partition.clone(), compactor.budgets.clone(), view, tree.clone(), claim);
            async move {
                OptionFuture::from(read).await;
                (job.await, counted, timed).0
            }
        };
        if let Some(manifest) = driver.update(&*view.manifest, is_awaited, next, start).await? {
            let is_new = |claim: &Claim<Work>| claim.holder == me && claim.job >= view.manifest.jobs.next;
            for (slots, _) in log_merges::claims(&manifest).filter(|(_, claim)| is_new(claim)) {
                // The same swap may have published its last one.
                self.note_floor(driver, &manifest);
                self.own_merges.push((slots.start, Instant::now()));
                (self.is_asked, self.log_merges, self.last_claimed) =
                    (false, self.log_merges + 1, Some(Instant::now()));
            }
            partition.adopt_manifest(manifest, view, &Trace::default()).await?;
        }
        (self.has_offer, self.offers) = (false, left.into_inner());
        let of_log = self.offers.iter().find_map(|(work, _)| log_merges::slots_of(&view.manifest, work));
        match duty {
            Duty::Keeper if !self.offers.is_empty() => {
                self.shared_from = of_log.map(|slots| slots.start).or(self.shared_from);
                compactor.outbox.offer(tree, view.key.number, load_percent.max(HAS_ROOM_PERCENT + 1));
            }
            Duty::Owner if of_log.is_some() => compactor.outbox.nudge(tree, Some(view.key.number)),
            _ => {}
        }
        Ok(())
    }
}
