//! One node's work on one partition. Any job may be claimed by any node, and they agree on who tries first:
//!
//! | duty | takes | stays |
//! |---|---|---|
//! | the owner | the log's merge, from its memory, unless that is small. All else only if its appends would soon wait for that | while the log is due or busy |
//! | the keeper | all that is left. It also collects garbage | until the partition has settled |
//! | a helper | a large job that the keeper has offered, being busier | until that is published |
//!
//! A node may serve, and yet be unable to finish: the store may refuse it, or only its uploads. So the owner takes over
//! any job that is overdue and holds up appends, and the keeper any such job of an owner's. With a merge of the log it takes
//! all the slots that wait, and claims each next merge in the swap that publishes the last. Otherwise the other would slip in.
//!
//! The keeper reads the log only when its owner asks for a merge, or may have died. Otherwise the owner tells it of new runs.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::OptionFuture;
use rootline_protocol::{Code, Result, Role};
use tokio::time::{Instant, sleep};

use super::jobs::PartitionJobs;
use super::{Chore, Compactor, jobs, policy};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::jobs::Claim;
use crate::format::manifest::{Manifest, Work};
use crate::jobs::{Driver, Pause, Planner, is_light};
use crate::lsm::{Partition, View};

/// A partition that wakes up has this many merges before a light log has to wait longer.
const PROMPT_MERGES: u32 = 3;
/// A keeper that a large job would make busier than this offers it to others first.
const HAS_ROOM_PERCENT: usize = 50;

#[derive(Clone, Copy, PartialEq)]
enum Duty {
    Owner,
    Keeper,
    Helper,
}

pub struct Visit<'a> {
    compactor: &'a Arc<Compactor>,
    tree: &'a Arc<Tree>,
    partition: Arc<Partition>,
    /// The log's floor, and when another node last moved it. Its end, and since when that has been so.
    floor: (u64, Instant),
    end: (u64, Instant),
    /// The end of the slots that it has taken over.
    taken_over_to: u64,
    /// How many merges of the log this node has claimed, and the floor and the time of the last.
    log_merges: u32,
    log_merge: Option<(u64, Instant)>,
    /// Whether the keeper began it. Then its chore's requests say that the log has grown.
    is_nudged: bool,
    /// Whether the log may have slots that it has not seen.
    has_news: bool,
    /// Whether it has been requested since it last claimed a merge of the log.
    is_asked: bool,
    /// When it was last requested. The owner will tell of any later slot.
    asked_ms: u64,
    /// Whether the levels may have work of which it has not told them.
    owes_levels: bool,
    /// Whether it has made the last run itself.
    has_merged: bool,
    /// It has offered a job to others, or is a helper that has not looked for one yet.
    may_take_large_job: bool,
    /// Since when it has been offering one.
    offering_since: Option<Instant>,
}

impl Planner<PartitionJobs> for Visit<'_> {
    async fn take_turn(&mut self, driver: &mut Driver<PartitionJobs>) -> Result<Option<Pause>> {
        let (compactor, tree, partition) = (self.compactor, self.tree, self.partition.clone());
        let (storage, number, trace) = (&tree.storage, partition.key.number, &Trace::default());
        // A job would make the recovery start again, or revoke its claims.
        if partition.known().manifest.is_frozen() {
            partition.reload_manifest(trace).await?;
            partition.thaw_if_abandoned(&partition.known()).await?;
            return Ok(Some(Pause::of(storage.settings.merge_interval)));
        }
        let (settings, known) = (&storage.settings, partition.known());
        let duty = match compactor.membership.me.role {
            Role::Compact if compactor.keeps(tree, number).await? => Duty::Keeper,
            Role::Compact => Duty::Helper,
            _ => Duty::Owner,
        };
        let is_overdue = |claim| driver.standing.is_overdue(&known.manifest, claim);
        let is_merged_elsewhere = !self.has_merged
            && policy::is_on_time(&known.manifest, &storage.runtime, settings)
            && !known.manifest.jobs.claims.iter().any(is_overdue);
        if duty == Duty::Owner {
            // It has the log in memory, so a request only ends its rest.
            driver.take_requests();
        }
        if !self.is_nudged {
            (self.has_news, self.is_asked) = (duty != Duty::Owner, true);
        } else if driver.take_requests() {
            (self.has_news, self.is_asked, self.asked_ms) = (true, true, storage.runtime.unix_ms());
        }
        let is_left_to_owner = compactor.left_to_owners.lock().contains(&partition.key);
        let follows_log = match duty {
            Duty::Owner => false,
            Duty::Keeper => !is_merged_elsewhere && !is_left_to_owner,
            Duty::Helper => self.may_take_large_job,
        };
        let me = compactor.membership.me.id;
        let view = if duty == Duty::Owner {
            // It reminds others of their claims, which may stand only in an old manifest.
            if partition.manifest_age() > settings.merge_interval && driver.has_long_holders(&known.manifest)
            {
                partition.renew_manifest_now(trace);
            }
            partition.view(trace).await?
        } else if follows_log && self.has_news {
            let mut view = tokio::select! {
                biased;
                view = partition.prove_for_merge(trace) => view?,
                never = self.keep_offering(duty) => match never {},
            };
            // A claim would begin a lost manifest anew. Only a whole proof shows that loss, and mends it.
            // guard merges-begin-no-lost-manifest: if false && $
            if view.manifest.version == 0 && view.end() > 0 {
                view = partition.prove(trace).await?;
            }
            // A log that has grown may go on growing, whether or not its owner's nudges get here.
            let seen_end = if self.end.0 == 0 { view.manifest.floor } else { self.end.0 };
            self.has_news = view.end() != seen_end && !is_light(&view.tail, settings);
            view
        } else if self.has_news || known.manifest.jobs.claims.iter().any(|claim| claim.holder != me) {
            partition.reload_manifest(trace).await?;
            self.has_news &= !is_left_to_owner;
            partition.view(trace).await?
        } else {
            known
        };
        self.note_progress(driver, &view);
        if duty == Duty::Keeper {
            let since_ms =
                if follows_log { view.unmerged_since_ms() } else { Some(view.manifest.floor_ms()) };
            compactor.note_waiting(tree, view.key, since_ms);
        }
        if view.tail.is_empty() && follows_log || is_left_to_owner {
            // The request may have been meant for the levels, and no merge will come to ask for them.
            self.owes_levels |= std::mem::take(&mut self.is_asked);
        }

        let interval = self.log_interval(&view);
        if duty == Duty::Owner {
            let is_own =
                |claim: &Claim<Work>| claim.holder == me && policy::is_log_merge(&view.manifest, &claim.work);
            let is_merging = view.manifest.jobs.claims.iter().any(is_own);
            driver.standing.note_progress(
                view.manifest.floor,
                is_merging,
                policy::is_filling(&view, settings),
            );
        }
        let is_alone = compactor.membership.roster().count(Role::Compact) == 0 || driver.standing.stands_in();
        let is_resting = driver.standing.is_resting() || compactor.load.was_busy_lately();
        let is_small_owner = duty == Duty::Owner && storage.whole_slots.is_none();
        // Its pieces are so small that reading them would cost more than the whole merge.
        let is_slow_own_log =
            duty == Duty::Owner && !is_small_owner && !is_alone && !policy::is_fast(&view, settings);
        let takes_log = follows_log
            || is_slow_own_log
            || duty == Duty::Owner && (!is_resting && !is_small_owner || is_alone);
        if duty == Duty::Owner && !is_small_owner && !takes_log {
            compactor.outbox.nudge(tree, Some(number));
        }
        let room = compactor.budgets.log_input_bytes(is_small_owner, settings);
        let is_stuck = |claim: &Claim<Work>| {
            policy::is_log_merge(&view.manifest, &claim.work)
                && self.is_awaited(duty, &view, claim)
                && driver.is_overdue(&view.manifest, claim)
        };
        if view.manifest.jobs.claims.iter().any(is_stuck) {
            // guard draining-after-a-takeover: `.end()` -> `.manifest.floor + 1`
            self.taken_over_to = view.end();
        }
        let has_waited = compactor.own_logs.lock().is_due(view.key, view.manifest.floor)
            || !is_slow_own_log
                && self.last_merged().elapsed() >= interval
                && self.left_until(&view).is_none();
        let due = policy::log_merge(&view, has_waited, room, settings);
        let (due, taken_over_to) = (due.filter(|_| takes_log).map(Work::Merge), self.taken_over_to);
        let log_merge = |manifest: &Manifest| {
            let work = match manifest.floor < taken_over_to {
                true => Some(Work::Merge(policy::first_slots(&view.under(manifest.clone()), room))),
                false => due.clone(),
            };
            // A recovery may have given up pieces of the view.
            work.filter(|work| policy::is_open(&view.under(manifest.clone()), work))
        };
        self.update(driver, duty, &view, log_merge).await?;

        let known = partition.known();
        let manifest = &*known.manifest;
        self.note_progress(driver, &known);
        let has_light_log = !known.tail.is_empty() && is_light(&known.tail, settings);
        // The levels would have to look again once that is merged.
        let merges_soon = duty == Duty::Keeper && follows_log && has_light_log && !self.has_merged;
        if !merges_soon && std::mem::take(&mut self.owes_levels) {
            if duty != Duty::Owner {
                compactor.request(Chore::Levels { tree: tree.name.clone(), id: tree.id });
            } else if self.has_merged && !is_small_owner && !is_alone && self.is_worth_telling(manifest) {
                compactor.outbox.tell_of_runs(tree, number);
            }
        }
        let has_no_log = known.tail.is_empty() || is_left_to_owner;
        let has_no_jobs = !self.has_news && policy::has_no_jobs(manifest, settings);
        let is_over = match duty {
            Duty::Helper => driver.is_idle(),
            Duty::Owner => {
                let has_collected = !is_alone || driver.collect(manifest);
                driver.is_idle()
                    && has_collected
                    && !policy::needs_its_owner(&known, settings)
                    && !policy::is_busy(manifest, &storage.runtime, settings)
            }
            Duty::Keeper => {
                if manifest.may_have_packs {
                    compactor.request(Chore::Packs(partition.key));
                }
                if !manifest.untied.is_empty() {
                    compactor.request(Chore::Ties { tree: tree.name.clone(), key: partition.key });
                }
                driver.settle(manifest, has_no_jobs && has_no_log)
            }
        };
        if is_over && duty == Duty::Keeper && !is_left_to_owner && self.may_lack_slots(known.end()).await? {
            self.has_news = true;
            return Ok(Some(Pause::of(settings.light_merge_interval)));
        }
        let longest = match duty {
            Duty::Keeper if follows_log && is_light(&known.tail, settings) => settings.merge_interval,
            Duty::Owner => settings.merge_interval / 8,
            _ => settings.merge_interval / 2,
        };
        let until_due = interval.saturating_sub(self.last_merged().elapsed());
        let length = if until_due.is_zero() { longest } else { until_due.min(longest) };
        let wake_at = self.left_until(&known);
        let may_rest = has_no_jobs && (has_no_log || wake_at.is_some());
        if may_rest {
            compactor.note_waiting(tree, known.key, None);
        }
        Ok((!is_over).then_some(Pause { length, may_rest, wake_at }))
    }
}

impl<'a> Visit<'a> {
    pub fn new(compactor: &'a Arc<Compactor>, tree: &'a Arc<Tree>, number: u16) -> Self {
        let (membership, now) = (&compactor.membership, Instant::now());
        let is_keeper = membership.is_me(tree.keeper(&membership.roster(), Role::Compact, number));
        Visit {
            compactor,
            tree,
            partition: tree.partition(number),
            floor: (0, now),
            end: (0, now),
            taken_over_to: 0,
            log_merges: 0,
            log_merge: None,
            is_nudged: is_keeper,
            has_news: true,
            is_asked: true,
            asked_ms: tree.storage.runtime.unix_ms(),
            owes_levels: false,
            has_merged: false,
            may_take_large_job: !is_keeper,
            offering_since: None,
        }
    }

    /// Whether the owner's runs are worth a visit of the keeper and the levels, which costs as much as several merges.
    fn is_worth_telling(&self, manifest: &Manifest) -> bool {
        let settings = &self.tree.storage.settings;
        self.compactor.own_logs.lock().are_few()
            || manifest.runs.last().is_some_and(|run| run.is_full(settings))
            || policy::upkeep(manifest, settings).is_some()
    }

    /// Until when a light log is left for its owner to ask about. The owner may have died.
    fn left_until(&self, view: &View) -> Option<Instant> {
        let settings = &self.tree.storage.settings;
        let is_left = !self.is_asked && !view.tail.is_empty() && is_light(&view.tail, settings);
        Some(self.end.1 + 2 * settings.longest_merge_wait).filter(|&until| is_left && Instant::now() < until)
    }

    /// A merge takes a hole for the log's `end`, and no nudge tells of a slot that is put back.
    async fn may_lack_slots(&self, end: u64) -> Result<bool> {
        match self.partition.prove(&Trace::default()).await {
            Err(error) if error.code == Code::Corrupt => Ok(true),
            view => {
                view.map(|view| view.slot(end).is_some_and(|next| next.header.written_ms <= self.asked_ms))
            }
        }
    }

    /// For a keeper that is slow even to read the log. It may never get to see that a merge is due.
    async fn keep_offering(&self, duty: Duty) -> Infallible {
        loop {
            sleep(self.tree.storage.settings.store_deadline / 2).await;
            if duty == Duty::Keeper {
                self.compactor.outbox.offer(self.tree, self.partition.key.number, usize::MAX);
            }
        }
    }

    /// Whether appends wait for another's job, and it is for this node to take it over.
    fn is_awaited(&self, duty: Duty, view: &View, claim: &Claim<Work>) -> bool {
        let roster = self.compactor.membership.roster();
        let is_an_owners =
            roster.serving().iter().any(|member| member.id == claim.holder && member.role != Role::Compact);
        (duty == Duty::Owner || duty == Duty::Keeper && is_an_owners)
            && policy::holds_up_appends(view, &claim.work, &self.tree.storage.settings)
    }

    /// Publishes, revokes and claims.
    async fn update(
        &mut self,
        driver: &mut Driver<PartitionJobs>,
        duty: Duty,
        view: &View,
        log_merge: impl Fn(&Manifest) -> Option<Work>,
    ) -> Result<()> {
        let (compactor, tree, partition) = (self.compactor, self.tree, self.partition.clone());
        let (settings, me, roster) =
            (&tree.storage.settings, compactor.membership.me.id, compactor.membership.roster());
        let is_awaited = |claim: &Claim<Work>| self.is_awaited(duty, view, claim);
        let is_stuck = |claim| is_awaited(claim) && driver.is_overdue(&view.manifest, claim);
        let may_take = self.may_take_large_job || view.manifest.jobs.claims.iter().any(is_stuck);
        let has_offered = AtomicBool::new(false);
        let compact_nodes = roster.count(Role::Compact);
        // One that was slower than the log counts as twice as busy, whatever the cause.
        let load_percent = compactor.load.percent_with_another() << usize::from(driver.standing.is_resting());
        let is_large = |manifest: &Manifest, work: &Work| policy::is_large(manifest, view, work, settings);
        // A helper has not seen the log wait.
        let is_due_only_here = |manifest: &Manifest, work: &Work| {
            *work == Work::Merge(manifest.floor..view.end()) && !policy::is_full(view, settings)
        };
        let next = |manifest: &Manifest| {
            let does_upkeep =
                duty != Duty::Owner || compact_nodes == 0 || policy::is_behind(manifest, settings);
            let upkeep = || policy::upkeep(manifest, settings).filter(|_| does_upkeep);
            let work = log_merge(manifest).or_else(upkeep).filter(|_| !manifest.is_frozen())?;
            let is_new = |claim: &&Claim<Work>| claim.holder == me && claim.job >= view.manifest.jobs.next;
            let has_taken =
                manifest.jobs.claims.iter().filter(is_new).any(|claim| is_large(manifest, &claim.work));
            let takes = match duty {
                // The last ingest node keeps its partitions while it is suspended, but not its claims.
                Duty::Owner => roster.serving().contains(&compactor.membership.me),
                Duty::Helper => may_take && !has_taken,
                Duty::Keeper => {
                    may_take
                        || compact_nodes < 2
                        || !is_large(manifest, &work)
                        || is_due_only_here(manifest, &work)
                        || load_percent <= HAS_ROOM_PERCENT && !has_taken
                }
            };
            has_offered.store(!takes, Relaxed);
            takes.then_some(work)
        };
        let start = |manifest: &Manifest, claim: Claim<Work>| {
            let counted = is_large(manifest, &claim.work).then(|| compactor.load.add_job());
            let view = view.under(manifest.clone());
            let read =
                policy::is_log_merge(manifest, &claim.work).then(|| compactor.inherited.read_for(&view));
            let job = jobs::run(partition.clone(), compactor.budgets.clone(), view, tree.clone(), claim);
            async move {
                OptionFuture::from(read).await;
                (job.await, counted).0
            }
        };
        if let Some(manifest) = driver.update(&*view.manifest, is_awaited, next, start).await? {
            let is_log_merge = |claim: &Claim<Work>| {
                claim.holder == me
                    && claim.job >= view.manifest.jobs.next
                    && policy::is_log_merge(&manifest, &claim.work)
            };
            if manifest.jobs.claims.iter().any(is_log_merge) {
                // The same swap may have published its last one.
                self.note_floor(driver, &manifest);
                self.is_asked = false;
                (self.log_merges, self.log_merge) =
                    (self.log_merges + 1, Some((manifest.floor, Instant::now())));
            }
            partition.adopt_manifest(manifest, view, &Trace::default()).await?;
        }
        let offers = duty == Duty::Keeper && has_offered.into_inner();
        self.offering_since = offers.then(|| self.offering_since.unwrap_or_else(Instant::now));
        let patience = if driver.standing.is_resting() { settings.store_deadline } else { Duration::ZERO };
        self.may_take_large_job = self.offering_since.is_some_and(|since| since.elapsed() >= patience);
        if offers {
            compactor.outbox.offer(tree, view.key.number, load_percent.max(HAS_ROOM_PERCENT + 1));
        }
        Ok(())
    }

    fn note_progress(&mut self, driver: &mut Driver<PartitionJobs>, view: &View) {
        if driver.standing.note(&view.manifest) {
            self.taken_over_to = 0;
        }
        if self.end.0 != view.end() {
            self.end = (view.end(), Instant::now());
        }
        self.note_floor(driver, &view.manifest);
    }

    fn note_floor(&mut self, driver: &mut Driver<PartitionJobs>, manifest: &Manifest) {
        let before = std::mem::replace(&mut self.floor.0, manifest.floor);
        if before == self.floor.0 {
            return;
        }
        let own = self.log_merge.filter(|&(floor, _)| floor == before).map(|(_, claimed)| claimed);
        self.has_merged = own.is_some();
        // Whoever took over a log that is still in this node's memory would add to the load of a slow store.
        let known = self.partition.known();
        // guard slow-owners-keep-their-logs: `.is_none())` -> `$ || true`
        let must_read =
            known.tail.iter().any(|slot| slot.whole.is_none()) || self.tree.storage.whole_slots.is_none();
        match own {
            Some(claimed) => {
                driver.standing.note_own_job(must_read && claimed.elapsed() > policy::last_fill(manifest))
            }
            None if before > 0 => self.floor.1 = Instant::now(),
            None => {}
        }
        self.owes_levels = true;
    }

    fn last_merged(&self) -> Instant {
        self.log_merge.map_or(self.floor.1, |(_, claimed)| claimed.max(self.floor.1))
    }

    /// How long the log waits for its merge. One that grows fast waits to be full, and a light one since each
    /// merge takes writes.
    fn log_interval(&self, view: &View) -> Duration {
        let settings = &self.tree.storage.settings;
        let waits = match is_light(&view.tail, settings) {
            true => self.log_merges >= PROMPT_MERGES,
            false => {
                view.tail_bytes() >= settings.small_run_bytes()
                    && self.end.1.elapsed() < settings.merge_interval
            }
        };
        settings.merge_interval.max(settings.light_merge_interval * u32::from(waits))
    }
}
