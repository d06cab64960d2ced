//! What one node knows of the cluster, and of its own fitness to judge it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::progress::Probing;
use super::uptime::Contact;
use crate::cluster::coordinator::{Coordinator, suspend};
use crate::cluster::detector::LEAST_PROMPTNESS;
use crate::cluster::election::Candidate;
use crate::cluster::messages::{Plan, Report};
use crate::cluster::placement::bequeath;
use crate::cluster::pulse::Pulse;
use crate::cluster::timing::{
    ABANDONED_AFTER, HEARTBEAT, LATE_AFTER, MISSED_AFTER, SILENT_AFTER, SLOW_WINDOW, STALE_AFTER,
};
use crate::format::placement::Placement;
use crate::format::roster::{MemberId, StoredRoster};
use crate::store::Stall;

pub struct State {
    pub stored: StoredRoster,
    /// When this node learned of `stored`, which is after it was written.
    pub learned: Instant,
    /// Whether that came soon after the one before.
    pub was_in_touch: bool,
    pub contact: Contact,
    /// The last in which a member has stopped.
    pub ended_uptime: Option<u64>,
    /// Members whose suspension is announced, each with the version that must have it.
    pub failed: BTreeMap<MemberId, u64>,
    /// Where the last announcement has put their partitions.
    pub heirs: Placement,
    /// Present while `stored` names this node.
    pub coordinator: Option<Coordinator>,
    /// The coordinator's, while that is another node.
    pub pulse: Pulse,
    /// The coordinator's own, whichever node that is.
    pub report: Option<Report>,
    /// A task is writing the roster, or campaigning.
    pub is_at_store: bool,
    pub has_had_seat: bool,
    pub plan: Plan,
    pub probing: Probing,
    /// What the coordinator wants it to try.
    pub wanted_probe: Option<Stall>,
    /// Since when it has missed or doubted the coordinator, and when it last read the roster for that.
    pub doubting: Option<Instant>,
    pub read: Instant,
    /// Present while it polls the others.
    pub candidate: Option<Candidate>,
    /// When this node should next run, and when it last stood still.
    pub due: Option<Instant>,
    pub stalled: Option<Instant>,
    pub last_client: Option<Instant>,
    pub twin_rosters: u32,
    pub rosters_without_seat: u32,
}

impl State {
    pub fn new() -> Self {
        State {
            stored: StoredRoster::default(),
            learned: Instant::now(),
            was_in_touch: true,
            contact: Contact::new(),
            ended_uptime: None,
            failed: BTreeMap::new(),
            heirs: Placement::default(),
            coordinator: None,
            pulse: Pulse::gone(),
            report: None,
            is_at_store: false,
            has_had_seat: false,
            plan: Plan::Stay,
            probing: Probing::default(),
            wanted_probe: None,
            doubting: None,
            read: Instant::now(),
            candidate: None,
            due: None,
            stalled: None,
            last_client: None,
            twin_rosters: 0,
            rosters_without_seat: 0,
        }
    }

    /// The roster with the announced suspensions.
    pub fn expected(&self) -> StoredRoster {
        let mut roster = self.with_heirs();
        if !self.failed.is_empty() {
            self.failed.keys().for_each(|&id| suspend(&mut roster, id, |seat| seat.strikes));
            let judge = self.coordinator.as_ref().or(self.candidate.as_ref().map(|it| &it.coordinator));
            bequeath(&mut roster, &judge.map(Coordinator::doubtful).unwrap_or_default());
        }
        roster
    }

    /// The roster with the announced placement. The next is made from this, so that nothing moves twice.
    pub fn with_heirs(&self) -> StoredRoster {
        let placement = if self.failed.is_empty() { &self.stored.placement } else { &self.heirs };
        StoredRoster { placement: placement.clone(), ..self.stored.clone() }
    }

    /// Whether this node is fit to call another slow.
    pub fn is_sound(&self) -> bool {
        self.stalled.is_none_or(|stalled| stalled.elapsed() > SLOW_WINDOW)
    }

    pub fn heeds_slowness(&self) -> bool {
        self.is_sound() && self.failed.is_empty()
    }

    pub fn has_left(&self, me: MemberId) -> bool {
        self.plan != Plan::Stay && self.stored.seat(me).is_none()
    }

    pub fn has_clients(&self) -> bool {
        self.last_client.is_some_and(|called| called.elapsed() < 2 * SILENT_AFTER)
    }

    pub fn has_lost_coordinator(&self) -> bool {
        self.doubts_coordinator(if self.is_sound() { self.pulse.patience() } else { SLOW_WINDOW / 2 })
    }

    pub fn has_doubts(&self) -> bool {
        self.doubts_coordinator(LATE_AFTER)
    }

    /// Enough to poll, so that those who have failed with it are found sooner. Not enough to vote or to stand.
    pub fn misses_coordinator(&self) -> bool {
        self.doubts_coordinator(MISSED_AFTER)
    }

    fn doubts_coordinator(&self, patience: Duration) -> bool {
        // One that has lost the store announces its own failure, which it cannot write.
        let has_failed = self.stored.coordinator.is_some_and(|id| self.failed.contains_key(&id));
        let is_slow = self.pulse.promptness() < LEAST_PROMPTNESS || self.learned.elapsed() > STALE_AFTER;
        self.coordinator.is_none()
            && (self.pulse.silence() > patience || has_failed || (self.is_sound() && is_slow))
    }

    /// A majority that had lost the coordinator would have taken an abandoned roster over.
    pub fn may_stand(&self) -> bool {
        let is_abandoned = self.learned.elapsed() > ABANDONED_AFTER;
        let wins = |candidate: &Candidate| {
            (candidate.wins(&self.stored) && candidate.has_heard_enough(&self.stored))
                || (is_abandoned && candidate.began.elapsed() > LATE_AFTER)
        };
        let may_found = self.stored.coordinator.is_none() && self.plan == Plan::Stay;
        may_found || (self.has_lost_coordinator() && self.candidate.as_ref().is_some_and(wins))
    }

    /// Whether a failure may be found before the next heartbeat.
    pub fn is_anyone_late(&self) -> bool {
        match &self.coordinator {
            Some(coordinator) => coordinator.detector.is_anyone_late(),
            None => (MISSED_AFTER..ABANDONED_AFTER).contains(&self.pulse.silence()),
        }
    }

    /// Comes before any judgement, so that this node's own pause is not taken for the others' silence.
    pub fn excuse_own_stall(&mut self) {
        let Some(stall) = self.due.take_if(|due| due.elapsed() > HEARTBEAT).map(|due| due.elapsed()) else {
            return;
        };
        self.stalled = Some(Instant::now());
        self.pulse.excuse(stall);
        let as_candidate = self.candidate.iter_mut().map(|candidate| &mut candidate.coordinator);
        as_candidate.chain(&mut self.coordinator).for_each(|coordinator| coordinator.detector.excuse(stall));
    }
}
