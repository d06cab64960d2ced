//! One node's work on one partition. Any job may be claimed by any node, and they agree on who tries first:
//!
//! | duty | takes | stays |
//! |---|---|---|
//! | the owner | the log's merge, from its memory, unless that is small. All else only if its appends would soon wait for that | while the log is due or busy |
//! | the keeper | all that is left. It also collects garbage | until the partition has settled |
//! | a helper | a large job that the keeper has offered, being busier or slower | until that is published |
//!
//! A log may have [several merges at once](super::log_merges). Whoever has ended one and waits for its turn has room, and
//! has just shown its speed. So it fills a gap before that merge, and races the first merge if that is late.
//!
//! A node may serve, and yet be unable to finish: the store may refuse it, or only its uploads. So the owner takes over
//! any job that is overdue and holds up appends, and the keeper any such job of an owner's. With a merge of the log it takes
//! all the slots that wait, and claims each next merge in the swap that publishes the last. Otherwise the other would slip in.
//!
//! The keeper reads the log only when its owner asks for a merge, or may have died. Otherwise the owner tells it of new runs.

mod claims;
mod progress;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use claims::LogMerge;
use rootline_protocol::{Code, Result, Role};
use tokio::time::{Instant, sleep};

use super::jobs::PartitionJobs;
use super::{Chore, Compactor, log_merges, policy};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::jobs::Claim;
use crate::format::manifest::{Manifest, Work};
use crate::jobs::{Driver, Pause, Planner, is_light};
use crate::lsm::{Partition, View};

/// A partition that wakes up has this many merges before a light log has to wait longer.
const PROMPT_MERGES: u32 = 3;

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
    /// How many merges of the log this node has claimed, and when the last.
    log_merges: u32,
    last_claimed: Option<Instant>,
    /// The first slots of those that are not published, and when each was claimed.
    own_merges: Vec<(u64, Instant)>,
    /// The first slot and the holder of the merge that all others wait for, and since when that has been so.
    first_merge: Option<((u64, u64), Instant)>,
    /// The first slot of the last merge of the log that a keeper has offered, or has seen with a compact node.
    shared_from: Option<u64>,
    /// Whether that merge, and not one of the owner's, is the latest.
    is_with_compact_nodes: bool,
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
    /// Whether it is a helper that has an offer, and has not looked for that job yet.
    has_offer: bool,
    /// The jobs that it is offering, and since when.
    offers: Vec<(Work, Instant)>,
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
        let is_merged_elsewhere = !self.is_with_compact_nodes
            && policy::is_on_time(&known.manifest, &storage.runtime, settings)
            && !known.manifest.jobs.claims.iter().any(is_overdue);
        if duty == Duty::Owner || duty == Duty::Helper && !self.is_nudged {
            // An owner has the log in memory, so a request only ends its rest. A helper's is an offer or a reminder.
            driver.take_requests();
        }
        self.has_offer |= compactor.offered.lock().remove(&partition.key);
        if !self.is_nudged {
            (self.has_news, self.is_asked) = (duty != Duty::Owner, true);
        } else if driver.take_requests() {
            (self.has_news, self.is_asked, self.asked_ms) = (true, true, storage.runtime.unix_ms());
        }
        let is_left_to_owner = compactor.left_to_owners.lock().contains(&partition.key);
        let follows_log = match duty {
            Duty::Owner => false,
            Duty::Keeper => !is_merged_elsewhere && !is_left_to_owner,
            Duty::Helper => self.has_offer,
        };
        let me = compactor.membership.me.id;
        let view = if duty == Duty::Owner {
            // It reminds others of their claims, which may stand only in an old manifest.
            if driver.awaits_turn()
                || partition.manifest_age() > settings.merge_interval
                    && driver.has_long_holders(&known.manifest)
            {
                partition.renew_manifest_now(trace);
            }
            partition.view(trace).await?
        } else if follows_log && (self.has_news || duty == Duty::Helper) {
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
            let is_raced = view.manifest.jobs.claims.iter().any(|claim| self.has_fresh_rival(&view, claim));
            let is_awaited = policy::is_filling(&view, settings) && !is_raced;
            driver.standing.note_progress(view.manifest.floor, is_merging, is_awaited);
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
        // Where a name takes one write a second, more merges would only get in each other's way.
        let least_ahead = if storage.store.limits_writes() { room } else { settings.log_bytes };
        let (taken_over_to, is_waiting) = (self.taken_over_to, driver.awaits_turn());
        let (was_free, late) = (log_merges::claims(&view.manifest).next().is_none(), self.late_merge(&view));
        let log_merge = |manifest: &Manifest| {
            // A recovery may have given up pieces of the view.
            let now = view.under(manifest.clone());
            let drains = manifest.floor < taken_over_to;
            let has_waited = drains || has_waited && was_free && manifest.floor == view.manifest.floor;
            let race = log_merges::first(manifest).filter(|(slots, claim)| {
                late == Some(((*slots).clone(), claim.holder)) && slots.end <= now.end()
            });
            let needed = race.map(|(slots, _)| slots.clone()).or_else(|| log_merges::gap(&now, room));
            let due = log_merges::due(&now, has_waited, room, least_ahead, settings);
            match needed.filter(|_| is_waiting) {
                _ if manifest.closed => None,
                Some(slots) => Some(LogMerge { slots, is_urgent: true }),
                None => {
                    due.filter(|_| takes_log || drains).map(|slots| LogMerge { slots, is_urgent: drains })
                }
            }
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
        let is_next_soon = |(_, since): &(_, Instant)| since.elapsed() < settings.store_deadline;
        let longest = match duty {
            _ if driver.awaits_turn() && self.first_merge.as_ref().is_some_and(is_next_soon) => {
                settings.merge_interval / 8
            }
            Duty::Keeper if !self.offers.is_empty() => settings.merge_interval / 4,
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
            last_claimed: None,
            own_merges: Vec::new(),
            first_merge: None,
            shared_from: None,
            is_with_compact_nodes: false,
            is_nudged: is_keeper,
            has_news: true,
            is_asked: true,
            asked_ms: tree.storage.runtime.unix_ms(),
            owes_levels: false,
            has_merged: false,
            has_offer: false,
            offers: Vec::new(),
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

    fn last_merged(&self) -> Instant {
        self.last_claimed.map_or(self.floor.1, |claimed| claimed.max(self.floor.1))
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
