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
use super::messages::Report;
use super::pulse::Pulse;
use super::timing::{
    FORGIVEN_AFTER, FORGOTTEN_AFTER, LATE_AFTER, MINORITY_PATIENCE, SILENT_AFTER, probation,
};
use crate::format::roster::{Member, MemberId, Seat, StoredRoster};

pub struct Coordinator {
    /// Every member with a seat, and those that ask for one.
    watches: BTreeMap<MemberId, Watch>,
    balancer: Balancer,
}

struct Watch {
    member: Member,
    pulse: Pulse,
    report: Report,
    well_since: Instant,
}

impl Coordinator {
    pub fn new(roster: &StoredRoster) -> Self {
        let mut coordinator = Coordinator { watches: BTreeMap::new(), balancer: Balancer::new() };
        coordinator.update_watches(roster);
        coordinator
    }

    pub fn pulse(&mut self, member: &Member) -> &mut Pulse {
        &mut self.watch(member).pulse
    }

    pub fn note_report(&mut self, member: &Member, report: Report) {
        let watch = self.watch(member);
        watch.pulse.reaches_store = report.reaches_store;
        watch.report = report;
    }

    pub fn excuse(&mut self, stall: Duration) {
        self.watches.values_mut().for_each(|watch| watch.pulse.excuse(stall));
    }

    /// Whether a suspension may be coming.
    pub fn is_anyone_late(&self, roster: &StoredRoster) -> bool {
        let mut watches = roster.serving().filter_map(|member| self.watches.get(&member.id));
        watches.any(|watch| watch.pulse.silence() > LATE_AFTER)
    }

    /// The roster as it should be. Slowness counts only if `is_sound`: this node has not been slow itself.
    pub fn revise(&mut self, stored: &StoredRoster, is_sound: bool) -> StoredRoster {
        let mut roster = stored.clone();
        self.update_watches(&roster);
        roster.seats.retain(|seat| !self.of(&seat.member).report.is_leaving);
        self.suspend_silent(&mut roster);
        if is_sound {
            self.suspend_slow(&mut roster);
        }
        self.admit(&mut roster);
        self.forget(&mut roster);
        if roster.coordinator().is_none() {
            let successor = roster.serving().min_by_key(|member| self.of(member).pulse.silence());
            roster.coordinator = successor.map(|member| member.id);
        }
        roster.epoch += u64::from(!roster.serving().eq(stored.serving()));
        let ingest = roster.serving().filter(|member| member.role == Role::Ingest);
        let loads = ingest.map(|member| (member.id, &self.watches[&member.id].report.load)).collect_vec();
        self.balancer.revise(&mut roster, &loads);
        roster
    }

    fn watch(&mut self, member: &Member) -> &mut Watch {
        self.watches.entry(member.id).or_insert_with(|| Watch {
            member: member.clone(),
            pulse: Pulse::new(),
            report: Report::default(),
            well_since: Instant::now(),
        })
    }

    fn of(&self, member: &Member) -> &Watch {
        &self.watches[&member.id]
    }

    fn update_watches(&mut self, roster: &StoredRoster) {
        self.watches
            .retain(|&id, watch| roster.seat(id).is_some() || watch.pulse.silence() < FORGOTTEN_AFTER);
        for seat in &roster.seats {
            let watch = self.watch(&seat.member);
            if !(watch.pulse.is_known() && watch.pulse.is_well()) {
                watch.well_since = Instant::now();
            }
        }
    }

    fn suspend_silent(&self, roster: &mut StoredRoster) {
        let is_heard = |watch: &&Watch| watch.pulse.is_prompt();
        let heard: BTreeSet<_> =
            self.watches.values().filter(is_heard).map(|watch| &watch.member.url).collect();
        let unheard = roster.serving().filter(|member| !heard.contains(&member.url)).count();
        let patience = if heard.len() < unheard { MINORITY_PATIENCE } else { SILENT_AFTER };
        let silent = roster.serving().filter(|member| self.of(member).pulse.silence() > patience);
        silent.map(|member| member.id).collect_vec().into_iter().for_each(|id| suspend(roster, id));
    }

    /// Only while at least half of its role is well. Otherwise the cause is shared, such as an overload or the
    /// store, and fewer nodes would make it worse.
    fn suspend_slow(&self, roster: &mut StoredRoster) {
        let is_among_well = |role| {
            let peers = roster.seats.iter().filter(|seat| seat.member.role == role);
            let (mut well, mut others) = (0, 0);
            for (seat, pulse) in peers.map(|seat| (seat, &self.of(&seat.member).pulse)) {
                let is_well = seat.is_serving && pulse.is_prompt() && pulse.is_well();
                well += usize::from(is_well);
                others += usize::from(!pulse.is_silent() && !is_well);
            }
            well >= others.max(1)
        };
        // It only misses the probes that reach another node at its address, and that one is about to stop.
        let has_twin = |member: &Member| {
            self.watches
                .values()
                .any(|at| at.member.url == member.url && at.member != *member && !at.pulse.is_silent())
        };
        let slow = roster.serving().filter(|member| {
            let pulse = &self.of(member).pulse;
            pulse.is_slow() && !pulse.is_silent() && !has_twin(member) && is_among_well(member.role)
        });
        slow.map(|member| member.id).collect_vec().into_iter().for_each(|id| suspend(roster, id));
    }

    fn admit(&self, roster: &mut StoredRoster) {
        for Watch { member, pulse, report, well_since } in self.watches.values() {
            let seat = roster.seat(member.id);
            if !pulse.has_answered
                || pulse.is_silent()
                || report.is_leaving
                || seat.is_some_and(|seat| seat.is_serving)
            {
                continue;
            }
            let strikes = seat.map_or(0, |seat| seat.strikes);
            let is_needed = roster.serving().all(|other| other.role != member.role);
            let is_proven = strikes == 0 || well_since.elapsed() > probation(strikes);
            let is_address_taken =
                roster.serving().any(|other| other.url == member.url && !self.of(other).pulse.is_silent());
            if (is_needed || is_proven) && !is_address_taken {
                roster.seats.retain(|seat| seat.member.url != member.url);
                roster.seats.push(Seat { member: member.clone(), is_serving: true, strikes });
            }
        }
    }

    /// The last of a role keeps its seat: clients may still reach it.
    fn forget(&self, roster: &mut StoredRoster) {
        let last_seats = roster.seats.iter().rev().unique_by(|seat| seat.member.role);
        let last_resorts = last_seats
            .filter(|seat| roster.serving().all(|member| member.role != seat.member.role))
            .map(|seat| seat.member.id)
            .collect_vec();
        roster.seats.retain_mut(|seat| {
            let watch = self.of(&seat.member);
            if watch.well_since.elapsed() > FORGIVEN_AFTER {
                seat.strikes = 0;
            }
            watch.pulse.silence() < FORGOTTEN_AFTER || last_resorts.contains(&seat.member.id)
        });
    }
}

fn suspend(roster: &mut StoredRoster, id: MemberId) {
    let seats = roster.seats.extract_if(.., |seat| seat.member.id == id).collect_vec();
    let suspended = |seat: Seat| Seat { is_serving: false, strikes: seat.strikes.saturating_add(1), ..seat };
    roster.seats.extend(seats.into_iter().map(suspended));
}
