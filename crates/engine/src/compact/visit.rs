//! One node's work on one partition. Any job may be claimed by any node, and they agree on who tries first:
//!
//! | duty | takes | stays |
//! |---|---|---|
//! | the owner | a busy log's merge, from its memory, unless that is small. All else only if its appends would soon wait for that | while the log is busy |
//! | the keeper | all that is left. It also collects garbage | until the partition has settled |
//! | a helper | a large job that the keeper has offered, being busier | until that is published |
//!
//! A node may serve, and yet be unable to finish: the store may refuse it, or only its uploads. So the owner takes over
//! any job that is overdue and holds up appends, and the keeper any such job of an owner's. With a merge of the log it takes
//! all the slots that wait, and claims each next merge in the swap that publishes the last. Otherwise the other would slip in.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::{Code, Result, Role};
use tokio::time::{Instant, sleep};

use super::stamina::Stamina;
use super::standing::Standing;
use super::{Chore, Compactor, jobs, policy};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::jobs::Claim;
use crate::format::manifest::{Manifest, Work};
use crate::jobs::{Search, Sightings, Worker};
use crate::levels;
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

struct Visit<'a> {
    compactor: &'a Arc<Compactor>,
    tree: &'a Arc<Tree>,
    partition: Arc<Partition>,
    worker: Worker<Manifest>,
    search: Search,
    /// The log's floor, and when another node last moved it. Its end, and since when that has been so.
    floor: (u64, Instant),
    end: (u64, Instant),
    /// The floor, and since when an owner has left it to others.
    waiting: (u64, Instant),
    /// The end of the slots that it has taken over.
    taken_over_to: u64,
    /// How many merges of the log this node has claimed, and the floor and the time of the last.
    log_merges: u32,
    log_merge: Option<(u64, Instant)>,
    /// Whether the keeper began it. Then its chore's requests say that the log has grown.
    is_nudged: bool,
    /// Whether the log may have slots that it has not seen.
    has_news: bool,
    /// Whether a request has woken it since it last asked for the levels. Some are meant only for those.
    owes_levels: bool,
    /// Whether it has made the last run itself.
    has_merged: bool,
    /// It has offered a job to others, or is a helper that has not looked for one yet.
    may_take_large_job: bool,
    stamina: Stamina,
    standing: Standing,
}

/// What a visit that has failed leaves to the next try, so that garbage need not wait anew.
pub struct Interrupted {
    sightings: Sightings,
    /// It stays open, since its views notice a manifest that has gone back.
    _tree: Arc<Tree>,
}

pub async fn visit(
    compactor: &Arc<Compactor>,
    tree: &Arc<Tree>,
    number: u16,
    interrupted: &Mutex<Option<Interrupted>>,
) -> Result<()> {
    let is_keeper =
        compactor.membership.is_me(tree.keeper(&compactor.membership.roster(), Role::Compact, number));
    let (storage, partition, now) = (&tree.storage, tree.partition(number), Instant::now());
    let mut visit = Visit {
        compactor,
        tree,
        worker: Worker::new(storage.clone(), partition.key.folder(), compactor.membership.me.id),
        search: Search::new(storage.clone(), partition.key.folder()),
        partition,
        floor: (0, now),
        end: (0, now),
        waiting: (0, now),
        taken_over_to: 0,
        log_merges: 0,
        log_merge: None,
        is_nudged: is_keeper,
        has_news: true,
        owes_levels: false,
        has_merged: false,
        may_take_large_job: !is_keeper,
        stamina: Stamina::new(storage),
        standing: Standing::new(compactor.membership.me.id),
    };
    if let Some(Interrupted { sightings, .. }) = interrupted.lock().take() {
        visit.worker.resume_collection(sightings);
    }
    loop {
        let began = Instant::now();
        let pause = match visit.take_turn().await {
            Ok(None) => return Ok(()),
            Ok(Some(pause)) => pause,
            // Jobs outlive an outage.
            Err(error) if error.is_retryable() && !visit.worker.is_idle() => {
                storage.settings.merge_interval / 4
            }
            Err(error) if error.is_retryable() => {
                let sightings = visit.worker.into_sightings(began);
                *interrupted.lock() = Some(Interrupted { sightings, _tree: tree.clone() });
                return Err(error);
            }
            Err(error) => return Err(error),
        };
        visit.worker.wait(pause).await;
        visit.rest().await;
    }
}

impl Visit<'_> {
    /// Says how long to wait for the next, unless the visit is over.
    async fn take_turn(&mut self) -> Result<Option<Duration>> {
        let (compactor, tree, partition) = (self.compactor, self.tree, self.partition.clone());
        let (storage, number, trace) = (&tree.storage, partition.key.number, &Trace::default());
        let (settings, known) = (&storage.settings, partition.known());
        let duty = match compactor.membership.me.role {
            Role::Compact if compactor.keeps(tree, number).await? => Duty::Keeper,
            Role::Compact => Duty::Helper,
            _ => Duty::Owner,
        };
        let is_overdue = |claim| self.standing.is_overdue(&known.manifest, claim, settings);
        let is_merged_elsewhere = !self.has_merged
            && policy::is_on_time(&known.manifest, &storage.runtime, settings)
            && !known.manifest.jobs.claims.iter().any(is_overdue);
        let follows_log = match duty {
            Duty::Owner => false,
            Duty::Keeper => !is_merged_elsewhere,
            Duty::Helper => self.may_take_large_job,
        };
        match self.is_nudged {
            true => self.take_requests(),
            false => self.has_news = duty != Duty::Owner,
        }
        let me = compactor.membership.me.id;
        let view = if duty == Duty::Owner {
            // It reminds others of their claims, which may stand only in an old manifest.
            if partition.manifest_age() > settings.merge_interval
                && !self.worker.long_holders(&known.manifest).is_empty()
            {
                partition.renew_manifest_now(trace);
            }
            partition.view(trace).await?
        } else if follows_log && self.has_news {
            let view = tokio::select! {
                biased;
                view = partition.prove_for_merge(trace) => view?,
                never = self.keep_offering(duty) => match never {},
            };
            // A log that has grown may go on growing, whether or not its owner's nudges get here.
            let seen_end = if self.end.0 == 0 { view.manifest.floor } else { self.end.0 };
            self.has_news = view.end() != seen_end;
            view
        } else if self.has_news || known.manifest.jobs.claims.iter().any(|claim| claim.holder != me) {
            partition.reload_manifest(trace).await?;
            partition.view(trace).await?
        } else {
            known
        };
        self.note_progress(&view);
        if duty == Duty::Keeper {
            let since_ms =
                if follows_log { view.unmerged_since_ms() } else { Some(view.manifest.floor_ms()) };
            compactor.note_waiting(tree, view.key, since_ms);
            // No merge will come to ask for them.
            if self.owes_levels && follows_log && view.tail.is_empty() {
                self.request_levels();
            }
        }

        let interval = self.log_interval(&view);
        if duty == Duty::Owner && self.is_left_waiting(&view) {
            self.stamina.stand_in();
        }
        let is_alone = compactor.membership.roster().count(Role::Compact) == 0 || self.stamina.stands_in();
        let is_small_owner = duty == Duty::Owner && storage.whole_slots.is_none();
        let takes_log = follows_log
            || duty == Duty::Owner
                && (!self.stamina.watch_cpu(storage).is_resting() && !is_small_owner || is_alone);
        let room = if is_small_owner { compactor.budgets.log_input_bytes() } else { u64::MAX };
        let is_stuck = |claim: &Claim<Work>| {
            policy::is_log_merge(&view.manifest, &claim.work) && self.is_stuck(duty, &view, claim)
        };
        if view.manifest.jobs.claims.iter().any(is_stuck) {
            // guard draining-after-a-takeover: `.end()` -> `.manifest.floor + 1`
            self.taken_over_to = view.end();
        }
        let due = policy::log_merge(&view, self.last_merged().elapsed() >= interval, room, settings);
        let (due, taken_over_to) = (due.filter(|_| takes_log).map(Work::Merge), self.taken_over_to);
        let log_merge = |manifest: &Manifest| {
            let work = match manifest.floor < taken_over_to {
                true => Some(Work::Merge(policy::first_slots(&view.under(manifest.clone()), room, settings))),
                false => due.clone(),
            };
            work.filter(|work| policy::is_open(manifest, work))
        };
        self.update(duty, &view, log_merge).await?;

        let known = partition.known();
        let (manifest, is_idle) = (&*known.manifest, self.worker.is_idle());
        self.note_progress(&known);
        let is_over = match duty {
            Duty::Helper => is_idle,
            Duty::Owner => {
                let has_collected = !is_alone || self.worker.collect(manifest);
                is_idle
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
                self.worker.collect(manifest);
                let is_settled = is_idle && !self.has_news && policy::is_settled(&known, settings);
                self.search.is_over(manifest, is_settled)
            }
        };
        if is_over && duty == Duty::Keeper && self.may_lack_slots(known.end()).await? {
            self.has_news = true;
            return Ok(Some(settings.light_merge_interval));
        }
        let longest = match duty {
            Duty::Keeper if follows_log && policy::is_light(&known, settings) => settings.merge_interval,
            Duty::Owner => settings.merge_interval / 8,
            _ => settings.merge_interval / 2,
        };
        let until_due = interval.saturating_sub(self.last_merged().elapsed());
        Ok((!is_over).then_some(if until_due.is_zero() { longest } else { until_due.min(longest) }))
    }

    /// A merge takes a hole for the log's `end`, and no nudge tells of a slot that is put back.
    async fn may_lack_slots(&self, end: u64) -> Result<bool> {
        match self.partition.prove(&Trace::default()).await {
            Err(error) if error.code == Code::Corrupt => Ok(true),
            view => Ok(view?.end() > end),
        }
    }

    fn take_requests(&mut self) {
        if self.compactor.chores.take_requests(&Chore::partition(self.tree, self.partition.key.number)) {
            self.has_news = true;
            // guard news-after-a-search: `self.search.outdate();` -> `if false { $ }`
            self.search.outdate();
        }
    }

    fn request_levels(&mut self) {
        self.owes_levels = false;
        self.compactor.request(Chore::Levels { tree: self.tree.name.clone(), id: self.tree.id });
    }

    /// Waits out a replica's lag with no request to the store, if only garbage is left and no news comes.
    async fn rest(&mut self) {
        let settings = &self.tree.storage.settings;
        let Some(due) = self.worker.rests_until() else { return };
        while !self.has_news
            && Instant::now() + settings.collection_grace < due
            && policy::has_only_garbage(&self.partition.known(), settings)
        {
            self.compactor.note_waiting(self.tree, self.partition.key, None);
            self.take_requests();
            self.owes_levels |= self.has_news;
            sleep(settings.merge_interval / 2 * u32::from(!self.has_news)).await;
        }
    }

    /// For a keeper that is slow even to read the log. It may never get to see that a merge is due.
    async fn keep_offering(&self, duty: Duty) -> Infallible {
        loop {
            sleep(self.tree.storage.settings.store_deadline / 2).await;
            if duty == Duty::Keeper {
                self.compactor.outbox.offer(self.tree, Some(self.partition.key.number), usize::MAX);
            }
        }
    }

    /// Whether this node should take the claim's job over.
    fn is_stuck(&self, duty: Duty, view: &View, claim: &Claim<Work>) -> bool {
        let (membership, settings) = (&self.compactor.membership, &self.tree.storage.settings);
        let roster = membership.roster();
        let is_an_owners =
            roster.serving().iter().any(|member| member.id == claim.holder && member.role != Role::Compact);
        (duty == Duty::Owner || duty == Duty::Keeper && is_an_owners)
            && roster.serves(membership.me.id)
            && self.standing.is_overdue(&view.manifest, claim, settings)
            && policy::holds_up_appends(view, &claim.work, settings)
    }

    /// Publishes, revokes and claims.
    async fn update(
        &mut self,
        duty: Duty,
        view: &View,
        log_merge: impl Fn(&Manifest) -> Option<Work>,
    ) -> Result<()> {
        let (compactor, tree, partition) = (self.compactor, self.tree, self.partition.clone());
        let (settings, me, roster) =
            (&tree.storage.settings, compactor.membership.me.id, compactor.membership.roster());
        let is_serving = |id| roster.serving().iter().any(|member| member.id == id);
        let held_from = match duty {
            Duty::Owner => u64::MAX,
            _ if policy::run_merge(&view.manifest, u64::MAX, settings).is_none() => 0,
            _ => levels::cursor(tree, view.key.number).await,
        };
        let stuck =
            Vec::from_iter(view.manifest.jobs.claims.iter().filter(|claim| self.is_stuck(duty, view, claim)));
        let (may_take, has_offered) = (self.may_take_large_job || !stuck.is_empty(), AtomicBool::new(false));
        let compact_nodes = roster.count(Role::Compact);
        // One that was slower than the log counts as twice as busy, whatever the cause.
        let load_percent = compactor.load.percent_with_another() << usize::from(self.stamina.is_resting());
        let is_large = |manifest: &Manifest, work: &Work| policy::is_large(manifest, view, work, settings);
        let next = |manifest: &Manifest| {
            let does_upkeep =
                duty != Duty::Owner || compact_nodes == 0 || policy::is_behind(manifest, settings);
            let upkeep = || policy::upkeep(manifest, held_from, settings).filter(|_| does_upkeep);
            let work = log_merge(manifest).or_else(upkeep)?;
            let is_new = |claim: &&Claim<Work>| claim.holder == me && claim.job >= view.manifest.jobs.next;
            let has_taken =
                manifest.jobs.claims.iter().filter(is_new).any(|claim| is_large(manifest, &claim.work));
            let takes = match duty {
                // The others would revoke the claims of one that they do not see.
                Duty::Owner => is_serving(me),
                Duty::Helper => is_serving(me) && may_take && !has_taken,
                Duty::Keeper => {
                    may_take
                        || compact_nodes < 2
                        || !is_large(manifest, &work)
                        || load_percent <= HAS_ROOM_PERCENT && !has_taken
                }
            };
            has_offered.store(!takes, Relaxed);
            takes.then_some(work)
        };
        let start = |manifest: &Manifest, claim: Claim<Work>| {
            let counted = is_large(manifest, &claim.work).then(|| compactor.load.add_job());
            let view = View { manifest: Arc::new(manifest.clone()), ..view.clone() };
            let job = jobs::run(partition.clone(), compactor.budgets.clone(), view, tree.clone(), claim);
            async move { (job.await, counted).0 }
        };
        let is_lost = |claim: &Claim<Work>, seen| {
            // Its holder may have claimed it anew since the view.
            let is_stuck =
                stuck.iter().any(|stuck| (stuck.holder, &stuck.work) == (claim.holder, &claim.work));
            // A new member may be in the manifest before it is in the roster.
            // guard lost-mergers: `!is_serving(claim.holder)` -> `$ && false`
            // guard stuck-mergers: `is_stuck` -> `$ && false`
            is_stuck || seen >= settings.housekeeping_interval && !is_serving(claim.holder)
        };
        if let Some(manifest) = self.worker.update(&*view.manifest, is_lost, next, start).await? {
            let is_log_merge = |claim: &Claim<Work>| {
                claim.holder == me
                    && claim.job >= view.manifest.jobs.next
                    && policy::is_log_merge(&manifest, &claim.work)
            };
            if manifest.jobs.claims.iter().any(is_log_merge) {
                // The same swap may have published its last one.
                self.note_floor(&manifest);
                (self.log_merges, self.log_merge) =
                    (self.log_merges + 1, Some((manifest.floor, Instant::now())));
            }
            partition.adopt_manifest(manifest, view, &Trace::default()).await?;
        }
        if duty != Duty::Helper {
            let holders = self.worker.long_holders(&partition.known().manifest);
            compactor.outbox.remind(tree, Some(view.key.number), holders);
        }
        self.may_take_large_job = duty == Duty::Keeper && has_offered.into_inner();
        if self.may_take_large_job {
            compactor.outbox.offer(tree, Some(view.key.number), load_percent.max(HAS_ROOM_PERCENT + 1));
        }
        Ok(())
    }

    fn note_progress(&mut self, view: &View) {
        if self.standing.note(&view.manifest) {
            self.stamina.step_back();
            self.taken_over_to = 0;
        }
        if self.end.0 != view.end() {
            self.end = (view.end(), Instant::now());
        }
        self.note_floor(&view.manifest);
    }

    fn note_floor(&mut self, manifest: &Manifest) {
        let before = std::mem::replace(&mut self.floor.0, manifest.floor);
        if before == self.floor.0 {
            return;
        }
        let own = self.log_merge.filter(|&(floor, _)| floor == before).map(|(_, claimed)| claimed);
        self.has_merged = own.is_some();
        match own {
            Some(claimed) => self.stamina.note_merge(claimed.elapsed() > policy::last_fill(manifest)),
            None if before > 0 => self.floor.1 = Instant::now(),
            None => {}
        }
        if self.compactor.membership.me.role == Role::Compact {
            self.request_levels();
        }
    }

    /// Whether a log that is full enough has waited too long for others to merge it.
    fn is_left_waiting(&mut self, view: &View) -> bool {
        let (settings, floor) = (&self.tree.storage.settings, view.manifest.floor);
        let is_own = |claim: &Claim<Work>| {
            claim.holder == self.compactor.membership.me.id
                && policy::is_log_merge(&view.manifest, &claim.work)
        };
        if self.waiting.0 != floor || view.manifest.jobs.claims.iter().any(is_own) {
            self.waiting = (floor, Instant::now());
        }
        policy::is_filling(view, settings) && self.waiting.1.elapsed() >= policy::patience(settings)
    }

    fn last_merged(&self) -> Instant {
        self.log_merge.map_or(self.floor.1, |(_, claimed)| claimed.max(self.floor.1))
    }

    /// How long the log waits for its merge. One that grows fast waits to be full, and a light one since each
    /// merge takes three writes.
    fn log_interval(&self, view: &View) -> Duration {
        let settings = &self.tree.storage.settings;
        let waits = match policy::is_light(view, settings) {
            true => self.log_merges >= PROMPT_MERGES,
            false => {
                !policy::is_small(view.tail_bytes(), settings)
                    && self.end.1.elapsed() < settings.merge_interval
            }
        };
        settings.merge_interval.max(settings.light_merge_interval * u32::from(waits))
    }
}
