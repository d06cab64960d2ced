//! Decides whether a member may replace a coordinator that it does not hear well. No I/O.
//!
//! The fault may be the member's own. So it asks the others, and wins if more of them have lost the coordinator
//! than can still be with it. If it is not answered, it cannot tell dead nodes from a cut, and only the store
//! can: a coordinator that lives keeps rewriting the roster. Of several winners the store's swap picks one.

use std::time::Duration;

use itertools::Itertools;

use super::coordinator::Coordinator;
use super::messages::Report;
use super::pulse::Pulse;
use super::timing::{HEARTBEAT, STORE_CHECK};
use crate::format::roster::{Member, StoredRoster};

/// Members ask in turn, so that a hundred do not each ask a hundred. All but the first few share the last turn.
const TURNS: usize = 5;

pub struct Candidate {
    pub me: Member,
    /// It has never had a seat.
    pub is_new: bool,
    pub has_clients: bool,
    /// The others that have lost the coordinator.
    pub supporters: Vec<Member>,
    /// The addresses that did not answer, if the roster is abandoned as well. A majority there would have taken it.
    pub gone: Vec<String>,
}

/// How long `me` leaves the election to others.
pub fn turn(roster: &StoredRoster, me: &Member) -> Duration {
    let others = roster.serving().filter(|member| Some(member.id) != roster.coordinator);
    HEARTBEAT * others.take_while(|member| member.url != me.url).count().min(TURNS) as u32
}

impl Candidate {
    pub fn wins(&self, roster: &StoredRoster) -> bool {
        let Some(coordinator) = roster.coordinator() else { return true };
        let ours = self.side().unique_by(|member| member.id).count();
        let theirs = roster.seats.iter().filter(|seat| seat.is_serving || seat.member == *coordinator);
        let theirs =
            theirs.filter(|seat| !self.side().any(|member| self.stands_for(member, &seat.member))).count();
        // Of two equal sides, the one that clients reach is the useful one. A newcomer gets one try: a
        // coordinator that nobody can reach would otherwise keep all newcomers apart.
        let wins_a_tie = !roster.coordinator_has_clients
            && (self.is_new || (self.has_clients && coordinator.url != self.me.url));
        // guard majority-in-elections: `ours > theirs` -> `ours > 0`
        ours > theirs || (ours == theirs && wins_a_tie)
    }

    /// The winner's first roster, which already judges the last coordinator by its `pulse` and its `report`.
    pub fn first_roster(
        &self,
        stored: &StoredRoster,
        (pulse, report): (Pulse, Option<Report>),
        is_sound: bool,
    ) -> StoredRoster {
        let (mut roster, mut coordinator) = (stored.clone(), Coordinator::new(stored));
        // Its supporters have been asked to test the store, and have found it well.
        let has_lost_store =
            is_sound && report.as_ref().is_some_and(|report| report.store.wait > STORE_CHECK);
        if let Some(last) = stored.coordinator() {
            *coordinator.pulse(last) = if has_lost_store { Pulse::gone() } else { pulse };
            report.into_iter().for_each(|report| coordinator.note_report(last, report));
        }
        for gone in stored.serving().filter(|member| is_sound && self.gone.contains(&member.url)) {
            *coordinator.pulse(gone) = Pulse::gone();
        }
        for member in self.side() {
            for replaced in stored.seats.iter().filter(|seat| seat.member.url == member.url) {
                *coordinator.pulse(&replaced.member) = Pulse::gone();
            }
            *coordinator.pulse(member) = Pulse::new();
            coordinator.pulse(member).note_answer(Duration::ZERO);
        }
        roster.coordinator = Some(self.me.id);
        let silent = coordinator.judge(&roster);
        StoredRoster {
            coordinator_has_clients: self.has_clients,
            ..coordinator.revise(&roster, &silent, is_sound)
        }
    }

    fn side(&self) -> impl Iterator<Item = &Member> {
        self.supporters.iter().filter(|member| member.url != self.me.url).chain([&self.me])
    }

    /// A life that answers at a seat's address has replaced it. But two nodes that advertise one address
    /// would each say so of the other for ever, so only a new one may say it of itself.
    fn stands_for(&self, member: &Member, seated: &Member) -> bool {
        member.id == seated.id || (member.url == seated.url && (self.is_new || member.id != self.me.id))
    }
}
