//! Decides whether a member may replace a coordinator that it has lost. No I/O.
//!
//! The fault may be the member's own. So it polls the others, and wins if more of them have lost the coordinator
//! than can still be with it. If it is not answered, it cannot tell dead nodes from a cut, and only the store
//! can: a coordinator that lives keeps rewriting the roster. Of several winners the store's swap picks one.
//!
//! The answers also feed the candidate's detector, so a winner already knows who has failed with the coordinator.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::coordinator::Coordinator;
use super::pulse::Pulse;
use super::timing::{HEARTBEAT, LATE_AFTER};
use crate::format::roster::{Member, StoredRoster};

/// Members poll in turns, so that a hundred do not each ask a hundred. So many begin with each heartbeat, and go on for
/// so many heartbeats.
const NEW_IN_EACH_TURN: usize = 3;
const TURN_BEATS: usize = 8;

pub struct Candidate {
    me: Member,
    /// It has never had a seat.
    is_new: bool,
    pub has_clients: bool,
    pub began: Instant,
    /// When each of the others last said that it has lost the coordinator.
    votes: BTreeMap<Member, Instant>,
    pub coordinator: Coordinator,
}

/// For a member that has `doubted` the coordinator for so long. The order is by hash, since neighbours fail together.
pub fn is_turn_of(me: &Member, roster: &StoredRoster, doubted: Duration) -> bool {
    let rank = |member: &Member| xxh3_64(member.url.as_bytes());
    let others = roster.serving().filter(|member| Some(member.id) != roster.coordinator);
    let is_suspended = roster.seat(me.id).is_some_and(|seat| !seat.is_serving);
    let first =
        others.filter(|other| rank(other) < rank(me)).count() / NEW_IN_EACH_TURN + usize::from(is_suspended);
    let (beats, round) =
        (doubted.div_duration_f64(HEARTBEAT) as usize, roster.seats.len() / NEW_IN_EACH_TURN);
    beats.checked_sub(first).is_some_and(|beats| beats % round.max(1) < TURN_BEATS)
}

impl Candidate {
    pub fn new(me: &Member, is_new: bool, roster: &StoredRoster) -> Self {
        let mut coordinator = Coordinator::new();
        for member in roster.seats.iter().map(|seat| &seat.member).filter(|&member| member != me) {
            coordinator.detector.watch(member).pulse =
                if member.url == me.url { Pulse::gone() } else { Pulse::due() };
        }
        coordinator.detector.watch(me).pulse.note_answer(Duration::ZERO);
        let (me, votes) = (me.clone(), BTreeMap::new());
        Candidate { me, is_new, has_clients: false, began: Instant::now(), votes, coordinator }
    }

    /// A life that answers at a seat's address has replaced it.
    pub fn note_answer(&mut self, roster: &StoredRoster, member: Member, agrees: bool, took: Duration) {
        let detector = &mut self.coordinator.detector;
        for seat in roster.seats.iter().filter(|seat| seat.member.url == member.url && seat.member != member)
        {
            detector.watch(&seat.member).pulse = Pulse::gone();
        }
        detector.watch(&member).pulse.note_answer(took);
        self.votes.remove(&member);
        self.votes.extend(agrees.then(|| (member, Instant::now())));
    }

    /// Whether all have answered, or have had the time to.
    pub fn has_heard_enough(&self, roster: &StoredRoster) -> bool {
        let mut others =
            self.coordinator.detector.all().filter(|watch| Some(watch.member.id) != roster.coordinator);
        self.began.elapsed() > LATE_AFTER - HEARTBEAT
            || others.all(|watch| watch.pulse.has_answered || watch.pulse.is_gone())
    }

    pub fn wins(&self, roster: &StoredRoster) -> bool {
        let Some(coordinator) = roster.coordinator() else { return true };
        let ours = self.side().count();
        let theirs = roster.seats.iter().filter(|seat| seat.is_serving || seat.member == *coordinator);
        let theirs =
            theirs.filter(|seat| !self.side().any(|member| self.stands_for(member, &seat.member))).count();
        // Of two equal sides, the one that clients reach is the useful one. If they reach both, the first to suspend the
        // other stays. A newcomer gets one try: a coordinator that nobody can reach would keep all newcomers apart.
        let is_useful = self.has_clients && coordinator.url != self.me.url;
        let wins_a_tie = match roster.coordinator_has_clients {
            true => is_useful && roster.serving().any(|member| *member == self.me),
            false => is_useful || self.is_new,
        };
        // guard majority-in-elections: `ours > theirs` -> `ours > 0`
        ours > theirs || (ours == theirs && wins_a_tie)
    }

    fn side(&self) -> impl Iterator<Item = &Member> {
        let votes = self.votes.iter().filter(|(_, voted)| voted.elapsed() < LATE_AFTER);
        votes.map(|(member, _)| member).chain([&self.me])
    }

    /// Two nodes that advertise one address would each replace the other for ever, so only a new one may say that it has.
    fn stands_for(&self, member: &Member, seated: &Member) -> bool {
        member.id == seated.id || (member.url == seated.url && (self.is_new || member.id != self.me.id))
    }
}
