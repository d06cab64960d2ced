//! Decides who serves. No I/O.
//!
//! A member counts as heard only when its heartbeat has arrived *and* a probe of its address has reached
//! that same life. So a cut in either direction silences it, and so does an address that leads elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use rootline_protocol::Role;
use tokio::time::Instant;

use super::balance::Balancer;
use super::health::{Health, Signs};
use super::messages::{Plan, Report};
use super::pulse::Pulse;
use super::roster::last_resorts;
use super::timing::{FORGIVEN_AFTER, FORGOTTEN_AFTER, LATE_AFTER, MINORITY_PATIENCE, PROMPT, probation};
use crate::format::roster::{Member, MemberId, Seat, StoredRoster};

/// Of a role's members that answer, at most one in this many is kept from work.
// guard a-third-at-most: `3` -> `1`
const ONE_SUSPENDED_IN: usize = 3;
/// After an outage, members find the store back at different times, but within this of each other.
const WITHOUT_STORE_FOR: Duration = Duration::from_secs(2);
/// Beyond those of its peers. They make a probation of 8 s.
const MOST_SHARED_STRIKES: u8 = 2;

pub struct Coordinator {
    /// Every member with a seat, and those that ask for one.
    watches: BTreeMap<MemberId, Watch>,
    balancer: Balancer,
}

struct Watch {
    member: Member,
    pulse: Pulse,
    report: Option<Report>,
    /// As last judged.
    health: Health,
    health_since: Instant,
    /// `None` until it has been watched for long enough.
    well_since: Option<Instant>,
}

impl Watch {
    fn plan(&self) -> Plan {
        self.report.as_ref().map_or(Plan::Stay, |report| report.plan)
    }

    fn has_been_well_for(&self, time: Duration) -> bool {
        self.well_since.is_some_and(|since| since.elapsed() >= time)
    }
}

impl Coordinator {
    pub fn new(roster: &StoredRoster) -> Self {
        let mut coordinator = Coordinator { watches: BTreeMap::new(), balancer: Balancer::new() };
        coordinator.judge(roster);
        coordinator
    }

    pub fn pulse(&mut self, member: &Member) -> &mut Pulse {
        &mut self.watch(member).pulse
    }

    pub fn note_report(&mut self, member: &Member, report: Report) {
        self.watch(member).report = Some(report);
    }

    pub fn excuse(&mut self, stall: Duration) {
        self.watches.values_mut().for_each(|watch| watch.pulse.excuse(stall));
    }

    /// Whether a suspension may be coming.
    pub fn is_anyone_late(&self, roster: &StoredRoster) -> bool {
        self.serving(roster).any(|watch| watch.pulse.silence() > LATE_AFTER)
    }

    /// Whether a member waits for the store, so that this one should test it too.
    pub fn wants_store_check(&self, roster: &StoredRoster, role: Role) -> bool {
        self.serving(roster).any(|watch| {
            (watch.member.role == role || roster.coordinator == Some(watch.member.id))
                && watch.report.as_ref().is_some_and(|report| report.store.wait > PROMPT)
        })
    }

    /// Judges every member anew, and returns the serving ones that are to be suspended for silence.
    pub fn judge(&mut self, roster: &StoredRoster) -> Vec<MemberId> {
        self.watches
            .retain(|&id, watch| roster.seat(id).is_some() || watch.pulse.silence() < FORGOTTEN_AFTER);
        roster.seats.iter().for_each(|seat| _ = self.watch(&seat.member));
        let health = |watch: &Watch| {
            let peers = peers(roster, &watch.member).map(|seat| self.signs(&seat.member, seat.is_serving));
            self.signs(&watch.member, false).beside(&peers.collect_vec())
        };
        let healths = self.watches.values().map(health).collect_vec();
        for (watch, health) in self.watches.values_mut().zip(healths) {
            let is_well = health == Health::Well && watch.pulse.is_known();
            if health != watch.health {
                watch.health_since = Instant::now();
            }
            (watch.health, watch.well_since) =
                (health, is_well.then(|| watch.well_since.unwrap_or_else(Instant::now)));
        }

        let heard = self.watches.values().filter(|watch| watch.pulse.is_prompt());
        let heard: BTreeSet<_> = heard.map(|watch| &watch.member.url).collect();
        let is_minority =
            heard.len() < roster.serving().filter(|member| !heard.contains(&member.url)).count();
        let is_silent = |watch: &&Watch| {
            // guard patience-of-a-minority: `!is_minority` -> `is_minority || $`
            watch.health == Health::Silent && (!is_minority || watch.pulse.silence() > MINORITY_PATIENCE)
        };
        self.serving(roster).filter(is_silent).map(|watch| watch.member.id).collect()
    }

    /// The roster as it should be, once the `silent` are suspended. Slowness counts only if `is_sound`: this node
    /// has not been slow itself.
    pub fn revise(&mut self, stored: &StoredRoster, silent: &[MemberId], is_sound: bool) -> StoredRoster {
        let mut roster = stored.clone();
        roster.seats.retain(|seat| !self.is_leaving(stored, &seat.member));
        silent.iter().for_each(|&id| suspend(&mut roster, id));
        // guard slow-members: if $ && false
        if is_sound {
            // A slow member and the one that takes its place change in one write, as the next is a second away.
            self.reinstate(&mut roster);
            self.suspend_slow(&mut roster);
            self.suspend_those_without_store(&mut roster);
        }
        self.excuse_shared_stalls(stored, &mut roster);
        self.seat_newcomers(&mut roster);
        self.reinstate(&mut roster);
        self.forget(&mut roster);
        if roster.coordinator().is_none() {
            let successor = roster.serving().min_by_key(|member| self.of(member).pulse.silence());
            roster.coordinator = successor.map(|member| member.id);
        }
        roster.epoch += u64::from(!roster.serving().eq(stored.serving()));
        let ingest = roster.serving().filter(|member| member.role == Role::Ingest);
        let loads =
            ingest.filter_map(|member| Some((member.id, &self.watches[&member.id].report.as_ref()?.load)));
        let loads = loads.collect_vec();
        if loads.len() == roster.serving().filter(|member| member.role == Role::Ingest).count() {
            self.balancer.revise(&mut roster, &loads);
        }
        roster
    }

    fn watch(&mut self, member: &Member) -> &mut Watch {
        self.watches.entry(member.id).or_insert_with(|| Watch {
            member: member.clone(),
            pulse: Pulse::new(),
            report: None,
            health: Health::Well,
            health_since: Instant::now(),
            well_since: None,
        })
    }

    fn of(&self, member: &Member) -> &Watch {
        &self.watches[&member.id]
    }

    fn signs(&self, member: &Member, is_serving: bool) -> Signs<'_> {
        let Watch { pulse, report, .. } = self.of(member);
        Signs { pulse, report: report.as_ref(), is_serving }
    }

    fn serving<'a>(&'a self, roster: &'a StoredRoster) -> impl Iterator<Item = &'a Watch> {
        roster.serving().filter_map(|member| self.watches.get(&member.id))
    }

    /// An ingest node that drains keeps its partitions while there is nobody to hand them to.
    fn is_leaving(&self, roster: &StoredRoster, member: &Member) -> bool {
        let stays = |seat: &Seat| seat.is_serving && self.of(&seat.member).plan() == Plan::Stay;
        match self.of(member).plan() {
            Plan::Stay => false,
            Plan::Drain => member.role != Role::Ingest || peers(roster, member).any(stays),
            Plan::Leave => true,
        }
    }

    fn answers(&self, member: &Member) -> bool {
        self.of(member).health != Health::Silent
    }

    /// Whether the peers that serve are enough without this member.
    fn can_spare(&self, roster: &StoredRoster, member: &Member) -> bool {
        let peers = peers(roster, member).filter(|seat| self.answers(&seat.member)).collect_vec();
        let suspended = peers.iter().filter(|seat| !seat.is_serving).count();
        !peers.is_empty() && suspended < (peers.len() + 1).div_ceil(ONE_SUSPENDED_IN)
    }

    fn suspend_slow(&self, roster: &mut StoredRoster) {
        // It only misses the probes that reach another node at its address, and that one is about to stop.
        let has_twin = |member: &Member| {
            self.watches
                .values()
                .any(|at| at.member.url == member.url && at.member != *member && self.answers(&at.member))
        };
        let slow = roster
            .serving()
            .find(|&member| self.is_slow(member) && !has_twin(member) && self.can_spare(roster, member));
        // The room that the others had for its work is not there for a second.
        if let Some(id) = slow.map(|member| member.id) {
            suspend(roster, id);
        }
    }

    /// However many they are: the peer that showed them up is given work, if no other has any.
    fn suspend_those_without_store(&self, roster: &mut StoredRoster) {
        let is_lost = |watch: &&Watch| {
            watch.health == Health::WithoutStore && watch.health_since.elapsed() > WITHOUT_STORE_FOR
        };
        let lost = self.serving(roster).filter(is_lost).map(|watch| watch.member.id).collect_vec();
        lost.into_iter().for_each(|id| suspend(roster, id));
    }

    /// Where most keep stalling, chance decides who is suspended most often. That earns no long probation.
    fn excuse_shared_stalls(&self, stored: &StoredRoster, roster: &mut StoredRoster) {
        for seat in &mut roster.seats {
            let (before, usual) = (stored.seat(seat.member.id), usual_strikes(stored, &seat.member));
            let late = peers(stored, &seat.member).map(|peer| self.of(&peer.member).pulse.was_lately_late());
            let (late, steady): (Vec<_>, Vec<_>) = late.partition(|&is_late| is_late);
            if let Some(before) = before.filter(|_| late.len() > steady.len().max(1)) {
                let most = before.strikes.max(usual.saturating_add(MOST_SHARED_STRIKES));
                seat.strikes = seat.strikes.min(most);
            }
        }
    }

    /// Whether a slow peer keeps its work only because too many are suspended.
    fn is_awaited(&self, roster: &StoredRoster, member: &Member) -> bool {
        peers(roster, member)
            .filter(|seat| seat.is_serving)
            .any(|Seat { member, .. }| self.is_slow(member) && !self.can_spare(roster, member))
    }

    fn is_slow(&self, member: &Member) -> bool {
        matches!(self.of(member).health, Health::Slow | Health::WithoutStore)
    }

    /// A new life takes over the strikes of its address, and serves at once if it is well and has not restarted before.
    fn seat_newcomers(&self, roster: &mut StoredRoster) {
        for Watch { member, pulse, health, .. } in self.watches.values() {
            let earlier = roster.seats.iter().find(|seat| seat.member.url == member.url);
            let is_taken = earlier.is_some_and(|seat| seat.member == *member || self.answers(&seat.member));
            let is_heard = pulse.has_answered && self.answers(member);
            if ((is_heard && !is_taken) || self.is_last_hope(roster, member))
                && !self.is_leaving(roster, member)
            {
                let strikes = earlier.map_or(0, |seat| seat.strikes.saturating_add(seat.is_serving.into()));
                // guard strikes-of-an-address: `<= 1` -> `<= 250`
                let is_serving = is_heard
                    && *health == Health::Well
                    && strikes.saturating_sub(usual_strikes(roster, member)) <= 1;
                roster.seats.retain(|seat| seat.member.url != member.url);
                roster.seats.push(Seat { member: member.clone(), is_serving, strikes });
            }
        }
    }

    /// Where none of a role serves or answers, the last seat has the work. One that the coordinator cannot call takes that
    /// seat from one that shows less promise, whether or not it has a seat already.
    fn is_last_hope(&self, roster: &StoredRoster, member: &Member) -> bool {
        let pulse = &self.of(member).pulse;
        let is_rival = |seat: &&Seat| seat.member.role == member.role || seat.member.url == member.url;
        let is_heard = |seat: &Seat| seat.is_serving || self.answers(&seat.member);
        let holder = last_resorts(roster).filter(|last| last.role == member.role);
        let twin =
            roster.seats.iter().map(|seat| &seat.member).filter(|&at| at.url == member.url && at != member);
        pulse.is_calling()
            && !self.answers(member)
            && !roster.seats.iter().filter(is_rival).any(is_heard)
            && holder.chain(twin).all(|ousted| self.of(ousted).pulse.promise() < pulse.promise())
    }

    /// Ends the suspension of those that have proven themselves, or are needed.
    fn reinstate(&self, roster: &mut StoredRoster) {
        for index in (0..roster.seats.len()).sorted_by_key(|&index| roster.seats[index].strikes) {
            let Seat { member, strikes, .. } = &roster.seats[index];
            let watch = self.of(member);
            let probation = match self.can_spare(roster, member) && !self.is_awaited(roster, member) {
                // guard probation: `probation(strikes.saturating_sub(usual_strikes(roster, member)))`
                //   -> `probation(strikes / 255) / 4`
                true => probation(strikes.saturating_sub(usual_strikes(roster, member))),
                false => Duration::ZERO,
            };
            let has_better_peer = watch.health == Health::WithoutStore;
            let is_last = !has_better_peer && roster.serving().all(|other| other.role != member.role);
            // Slow peers excuse a silence, but do not end one.
            let is_heard = watch.pulse.has_answered && !watch.pulse.is_silent();
            roster.seats[index].is_serving |= is_heard && (is_last || watch.has_been_well_for(probation));
        }
    }

    /// The last of a role keeps its seat: clients may still reach it.
    fn forget(&self, roster: &mut StoredRoster) {
        let last_resorts = last_resorts(roster).map(|member| member.id).collect_vec();
        roster.seats.retain_mut(|seat| {
            let watch = self.of(&seat.member);
            if watch.has_been_well_for(FORGIVEN_AFTER) {
                seat.strikes = 0;
            }
            watch.pulse.silence() < FORGOTTEN_AFTER || last_resorts.contains(&seat.member.id)
        });
    }
}

fn peers<'a>(roster: &'a StoredRoster, member: &'a Member) -> impl Iterator<Item = &'a Seat> {
    roster.seats.iter().filter(|seat| seat.member.role == member.role && seat.member.url != member.url)
}

/// Those that all its peers have too, as after a restart of the whole cluster, do not count against a member.
fn usual_strikes(roster: &StoredRoster, member: &Member) -> u8 {
    peers(roster, member).map(|seat| seat.strikes).min().unwrap_or(u8::MAX)
}

/// Does nothing to a member that does not serve.
pub fn suspend(roster: &mut StoredRoster, id: MemberId) {
    let seats = roster.seats.extract_if(.., |seat| seat.member.id == id && seat.is_serving).collect_vec();
    let suspended = |seat: Seat| Seat { is_serving: false, strikes: seat.strikes.saturating_add(1), ..seat };
    roster.seats.extend(seats.into_iter().map(suspended));
}
