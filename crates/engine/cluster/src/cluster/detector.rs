//! The failure detector. It judges each member by its [`Pulse`] and its own [`Report`]. No I/O.
//!
//! Moving work helps only if a member's **peers**, the others of its role, do better at the same thing. When they do
//! not, the cause is shared, such as an overload or the store, and fewer nodes would make it worse. So each measure is
//! held against theirs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use rootline_protocol::Role;
use tokio::time::Instant;

use super::messages::{Plan, Progress, Report};
use super::pulse::Pulse;
use super::timing::{
    FORGOTTEN_AFTER, LATE_AFTER, PROMPT, RECONNECT, SILENT_AFTER, SLOW_WINDOW, STEADY_AFTER,
};
use crate::base::limits::percent;
use crate::format::roster::{Member, MemberId, Seat, StoredRoster};
use crate::store::{PROBE_KEYS, PROBE_TIME, Stall};

/// A member is slow if it is prompt less often than this percentage of how often its peers are.
pub const LEAST_PROMPTNESS: u32 = 60;
/// A silence must be this many times as long as its peers'.
const WORSE: u32 = 3;
/// A member is stuck if it has passed no probe of the store in this time, which is enough for three.
pub const STUCK_AFTER: Duration = percent(PROBE_TIME, 270);
/// Only a third of the owners is ever relieved. The others' commits must not keep their failing appends with them for good.
// guard commits-excuse-for-a-while: `(3)` -> `(3000)`
const COMMITS_EXCUSE_FOR: Duration = STEADY_AFTER.saturating_mul(3);
/// An append waits for two such writes, so with slower ones it is not prompt.
const SLOW_COPY: Duration = percent(PROMPT, 50);
/// An owner is strained if its appends take this long, and this percentage of its peers' time. Writers that fork from each
/// other's fresh nodes fall behind soon after that.
const SLOW_APPEND: Duration = percent(PROMPT, 80);
const SLOWER_PERCENT: u64 = 160;
/// A share of a node's cores.
const MUCH_TAKEN: f64 = 0.25;
/// Two owners' slots differ by up to this much on the same store.
const NOISE: Duration = percent(PROMPT, 10);
/// A node whose cores are this busy has no room: it needs the rest for bursts.
pub const FULL: f64 = 0.75;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Well,
    /// It does badly, but its peers may do no better with its work.
    Doubtful,
    /// Its slots take far longer than its peers'. With no work it shows nothing, so this never suspends it.
    Lagging,
    /// It answers late or fails its probes, but can still commit, and so can release its partitions.
    Late,
    Slow,
    /// It gets nothing done, so a few peers that reach the store do better.
    WithoutStore,
    Silent,
}

/// Watches every member with a seat, and those that ask for one.
#[derive(Default)]
pub struct Detector(BTreeMap<MemberId, Watch>);

pub struct Watch {
    pub member: Member,
    pub pulse: Pulse,
    pub report: Option<Report>,
    /// These are as last judged.
    pub health: Health,
    is_serving: bool,
    /// It is the coordinator, and has no peer. Any member could do that work, so its progress is held against theirs.
    leads_alone: bool,
    /// `None` until it has been watched for long enough.
    well_since: Option<Instant>,
    was_unseated: Option<Instant>,
}

pub fn peers<'a>(roster: &'a StoredRoster, member: &'a Member) -> impl Iterator<Item = &'a Seat> {
    roster.seats.iter().filter(|seat| seat.member.role == member.role && seat.member.url != member.url)
}

impl Detector {
    pub fn watch(&mut self, member: &Member) -> &mut Watch {
        self.0.entry(member.id).or_insert_with(|| Watch {
            member: member.clone(),
            pulse: Pulse::new(),
            report: None,
            health: Health::Well,
            is_serving: false,
            leads_alone: false,
            well_since: None,
            was_unseated: None,
        })
    }

    pub fn of(&self, member: &Member) -> &Watch {
        &self.0[&member.id]
    }

    pub fn all(&self) -> impl Iterator<Item = &Watch> {
        self.0.values()
    }

    pub fn excuse(&mut self, stall: Duration) {
        // An observer that stalls again and again, and hears the others in between, must still find a dead node.
        let serving = self.all().filter(|watch| watch.is_serving).collect_vec();
        let hears_others = most(&serving, |watch| watch.pulse.stalls_unheard <= 1);
        for Watch { pulse, .. } in self.0.values_mut() {
            // guard silence-across-stalls: `hears_others` -> `$ && false`
            let is_missed = hears_others && pulse.stalls_unheard >= WORSE;
            pulse.excuse(stall.saturating_sub(LATE_AFTER * is_missed.into()));
        }
    }

    pub fn is_anyone_late(&self) -> bool {
        let late = LATE_AFTER..3 * SILENT_AFTER;
        self.all().any(|watch| watch.is_serving && late.contains(&watch.pulse.silence()))
    }

    /// What the members of this role should try, since one of them is failing at it. They are seldom asked for the
    /// sake of one that has no work.
    pub fn wanted_probe(&self, role: Role) -> Option<Stall> {
        let wanted = |watch: &Watch| {
            let Progress { stall, wait, is_own, .. } = watch.progress()?;
            let is_due = watch.is_serving || wait.as_secs() % STEADY_AFTER.as_secs() < SLOW_WINDOW.as_secs();
            (is_own && wait > PROMPT && is_due).then_some((watch.is_serving, stall))
        };
        let watches =
            self.all().filter(|watch| (watch.member.role == role || watch.leads_alone) && watch.answers());
        let mut stalls = watches.filter_map(wanted).sorted().rev();
        let (is_serving, first) = stalls.next()?;
        let alike = stalls.filter(|other| (other.0, other.1.store) == (is_serving, first.store));
        Some(Stall {
            exchange: alike.fold(first.exchange, |all, (_, other)| all.with(other.exchange)),
            ..first
        })
    }

    pub fn judge(&mut self, roster: &StoredRoster) {
        roster.seats.iter().for_each(|seat| _ = self.watch(&seat.member));
        self.0.retain(|&id, watch| {
            let seat = roster.seat(id);
            watch.is_serving = seat.is_some_and(|seat| seat.is_serving);
            watch.was_unseated = seat.is_none().then(Instant::now).or(watch.was_unseated);
            seat.is_some() || watch.pulse.silence() < FORGOTTEN_AFTER
        });
        let is_alone =
            |member: &&Member| self.peers(roster, member).iter().all(|peer| peer.pulse.is_silent());
        // guard lone-coordinators: `.filter(is_alone)` -> `$.filter(|_| false)`
        let alone = roster.coordinator().filter(is_alone);
        self.0.values_mut().for_each(|watch| watch.leads_alone = Some(&watch.member) == alone);
        let judge =
            |watch: &Watch| watch.beside(&self.peers(roster, &watch.member)).max(self.as_coordinator(watch));
        let healths = self.all().map(judge).collect_vec();
        for (watch, health) in self.0.values_mut().zip(healths) {
            let is_well = health == Health::Well && watch.pulse.is_known();
            watch.health = health;
            watch.well_since = is_well.then(|| watch.well_since.unwrap_or_else(Instant::now));
        }
    }

    fn as_coordinator(&self, watch: &Watch) -> Health {
        let others = self.all().filter(|other| other.is_serving && other.member != watch.member);
        let others = others.filter(|other| !other.pulse.is_silent());
        match watch.leads_alone && watch.by_progress(&others.collect_vec()) >= Health::Slow {
            true => Health::WithoutStore,
            false => Health::Well,
        }
    }

    pub fn peers(&self, roster: &StoredRoster, member: &Member) -> Vec<&Watch> {
        peers(roster, member).map(|seat| self.of(&seat.member)).collect()
    }
}

impl Watch {
    pub fn plan(&self) -> Plan {
        self.report.as_ref().map_or(Plan::Stay, |report| report.plan)
    }

    pub fn answers(&self) -> bool {
        self.health != Health::Silent
    }

    pub fn has_been_well_for(&self, time: Duration) -> bool {
        self.well_since.is_some_and(|since| since.elapsed() >= time)
    }

    pub fn is_down_or_new(&self) -> bool {
        !self.pulse.is_prompt() || self.is_new()
    }

    fn is_new(&self) -> bool {
        self.was_unseated.is_some_and(|at| at.elapsed() < SLOW_WINDOW)
    }

    /// How many it has lately had commands for, if that is known.
    pub fn partitions(&self) -> Option<usize> {
        self.report.as_ref().map(|report| report.load.partitions).or(self.is_new().then_some(0))
    }

    pub fn fails_probes(&self) -> bool {
        self.progress().is_some_and(|progress| progress.wait > PROBE_TIME)
    }

    fn progress(&self) -> Option<Progress> {
        self.report.as_ref()?.progress
    }

    fn beside(&self, peers: &[&Watch]) -> Health {
        if self.pulse.silence() > self.patience(peers) {
            return Health::Silent;
        }
        let peers = &peers.iter().copied().filter(|peer| !peer.pulse.is_silent()).collect_vec();
        let measures = [Self::by_answers, Self::by_commits, Self::by_connections, Self::by_progress];
        measures.into_iter().map(|measure| measure(self, peers)).fold(Health::Well, Health::max)
    }

    fn patience(&self, peers: &[&Watch]) -> Duration {
        let peers = &peers.iter().copied().filter(|peer| peer.is_serving).collect_vec();
        // Here the better median, since one peer's hiccup must not keep a dead node's partitions waiting.
        let usual_gap = median(peers, |peer| Reverse(peer.pulse.longest_gap())).map(|Reverse(gap)| gap);
        let usual_gap = usual_gap.filter(|&gap| gap > LATE_AFTER);
        // Peers that are late now may have died with it, so they earn it only a little.
        let own = match most(peers, |peer| peer.pulse.is_prompt()) {
            false => 2 * SILENT_AFTER,
            // Its peers have found the new coordinator, so it has probably died with the last.
            true if self.pulse.is_unheard() => SILENT_AFTER,
            true => self.pulse.patience(),
        };
        // guard shared-stalls: `WORSE` -> `0`
        own.max(WORSE * usual_gap.unwrap_or_default())
    }

    fn by_answers(&self, peers: &[&Watch]) -> Health {
        let Reverse(usual) = median(peers, |peer| Reverse(peer.pulse.promptness())).unwrap_or_default();
        if usual < LEAST_PROMPTNESS || 100 * self.pulse.promptness() >= LEAST_PROMPTNESS * usual {
            return Health::Well;
        }
        self.late_unless_needed(peers)
    }

    /// The reports of the peers that its times can be held against, if they are enough. Those with less than half its work
    /// count neither for it nor against it, since that work may be the cause. After a return, a third of them have none.
    fn alike<'a>(&self, peers: &[&'a Watch], work: impl Fn(&Report) -> f64) -> Vec<&'a Report> {
        let Some(own) = self.report.as_ref().map(&work).filter(|&own| self.is_serving && own > 0.0) else {
            return Vec::new();
        };
        let serving = peers.iter().filter(|peer| peer.is_serving).collect_vec();
        let reports = serving.iter().filter_map(|peer| peer.report.as_ref());
        let alike = reports.filter(|theirs| 2.0 * work(theirs) >= own).collect_vec();
        if 3 * alike.len() >= serving.len() { alike } else { Vec::new() }
    }

    /// If its appends take longer than they may beside its peers': by what factor.
    pub fn strain(&self, peers: &[&Watch]) -> Option<f64> {
        let theirs = self
            .alike(peers, |it| it.recent.work)
            .into_iter()
            .filter_map(|theirs| theirs.append)
            .sorted()
            .collect_vec();
        // guard shared-strain: `theirs.get(theirs.len() / 2)?` -> `&theirs.first().map(|_| Duration::ZERO)?`
        let allowed = SLOW_APPEND.max(percent(*theirs.get(theirs.len() / 2)?, SLOWER_PERCENT));
        Some(self.report.as_ref()?.append?.div_duration_f64(allowed)).filter(|&strain| strain > 1.0)
    }

    pub fn is_overloaded(&self) -> bool {
        self.report.as_ref().is_some_and(|it| it.append > Some(SLOW_APPEND) && it.load.busy.all > FULL)
    }

    /// Whether others take much more of its cores than of its peers'. That shows even while it has no work.
    pub fn is_short_of_cores(&self, peers: &[&Watch]) -> bool {
        let taken =
            |watch: &Watch| watch.report.as_ref().map_or(0.0, |it| it.recent.busy.all - it.recent.busy.own);
        most(peers, |peer| taken(self) > taken(peer) + MUCH_TAKEN)
    }

    /// Heavy partitions are left to the balancer, which moves only as many as it must.
    fn by_commits(&self, peers: &[&Watch]) -> Health {
        let Some(Report { first_copy: Some(own), load, recent, .. }) = &self.report else {
            return Health::Well;
        };
        let does_better = |theirs: &&&Report| theirs.first_copy.is_some_and(|took| WORSE * took < *own);
        // guard heavy-partitions-move-singly: `load.is_mostly_heavy() || recent.is_mostly_heavy()` -> `($) && false`
        let is_heavy = load.is_mostly_heavy() || recent.is_mostly_heavy();
        let (alike, lags) = (self.alike(peers, |it| it.load.work), *own > SLOW_COPY && !is_heavy);
        // guard lagging-owners-release: if $ && false
        if lags && 2 * alike.iter().filter(does_better).count() > alike.len() {
            self.late_unless_needed(peers).min(Health::Lagging)
        } else {
            Health::Well
        }
    }

    fn late_unless_needed(&self, peers: &[&Watch]) -> Health {
        // Its own load may be what slows it. A little does not count.
        let reports = peers.iter().filter(|peer| peer.is_serving).filter_map(|peer| peer.report.as_ref());
        let room: f64 = reports.map(|report| (FULL - report.recent.busy.all).max(0.0)).sum();
        // guard room-for-the-work: `.max(FULL / 2.0)` -> `+ 100.0`
        let fits = self.report.as_ref().is_none_or(|report| report.recent.busy.own < room.max(FULL / 2.0));
        if fits && most(peers, |peer| peer.pulse.is_prompt()) { Health::Late } else { Health::Doubtful }
    }

    fn by_connections(&self, peers: &[&Watch]) -> Health {
        let is_shut = self.pulse.connected.is_some_and(|connected| connected.elapsed() > WORSE * RECONNECT);
        if is_shut && most(peers, |peer| peer.pulse.takes_connections()) {
            Health::Slow
        } else {
            Health::Well
        }
    }

    fn by_progress(&self, peers: &[&Watch]) -> Health {
        let Some(own) = self.progress().filter(|own| own.wait > STUCK_AFTER) else { return Health::Well };
        // An idle peer has all of its link, and would be slower with this member's uploads.
        let slowdown = 2.0 * (1.0 + own.uploads as f64 / PROBE_KEYS as f64).min(4.0);
        let does_better = |peer: &Watch| {
            let Some(Progress { stall, passed: Some((ago, took)), .. }) = peer.progress() else {
                return false;
            };
            let is_same_task =
                stall.store == own.stall.store && stall.exchange.with(own.stall.exchange) == stall.exchange;
            is_same_task && ago + PROMPT < own.wait && took.mul_f64(slowdown) < PROBE_TIME
        };
        // At an overloaded store a few peers are lucky, and each takeover adds to its load.
        let (better, is_lasting) =
            (peers.iter().filter(|peer| does_better(peer)).count(), own.wait > STEADY_AFTER);
        // guard lucky-peers: `peers.len() / 3` -> `0`
        let least_better = if is_lasting { 1 } else { (peers.len() / 3).max(1) };
        // Those that are suspended for the same fault do not excuse one another.
        // guard only-serving-peers-excuse: `peer.is_serving` -> `$ || true`
        let serving = &peers.iter().copied().filter(|peer| peer.is_serving).collect_vec();
        // guard committing-owners-stay: `own.gets_on` -> `false`
        if own.gets_on && !is_lasting {
            Health::Doubtful
        // guard slow-commits-are-no-failure: if $ && false
        } else if own.commits && own.wait < COMMITS_EXCUSE_FOR {
            // It can release its partitions, and a fence would stop them all at once.
            if better >= peers.len().div_ceil(2).max(1) { Health::Late } else { Health::Doubtful }
        } else if own.wait > 2 * STUCK_AFTER && better >= least_better {
            Health::WithoutStore
        } else if most(peers, does_better) {
            Health::Slow
        } else if most(serving, Watch::fails_probes) {
            Health::Well
        } else {
            Health::Doubtful
        }
    }
}

/// Those of the `owners` whose slots take at most half as long again as a typical one's, or no more than chance adds.
pub fn keeping_up(owners: &[&Watch]) -> BTreeSet<MemberId> {
    let times = owners.iter().filter_map(|owner| Some((owner.report.as_ref()?.first_copy?, owner.member.id)));
    let times = times.sorted().collect_vec();
    let typical = times.get(times.len().saturating_sub(1) / 2).map_or(Duration::ZERO, |&(took, _)| took);
    let is_prompt = |took| took <= typical + NOISE.max(typical / 2);
    times.iter().filter(|&&(took, _)| is_prompt(took)).map(|&(_, id)| id).collect()
}

/// The greater one, if there are two.
fn median<T: Ord>(peers: &[&Watch], measure: impl Fn(&Watch) -> T) -> Option<T> {
    // guard shared-slowness: `.sorted().nth(peers.len() / 2)` -> `.min()`
    peers.iter().map(|peer| measure(peer)).sorted().nth(peers.len() / 2)
}

pub fn most(peers: &[&Watch], holds: impl Fn(&Watch) -> bool) -> bool {
    // guard shared-slowness: `peers.len()` -> `0`
    2 * peers.iter().filter(|peer| holds(peer)).count() > peers.len()
}
