//! What one node knows of the cluster, and of its own fitness to judge it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::store_check::StoreChecks;
use crate::cluster::coordinator::{Coordinator, suspend};
use crate::cluster::health::LEAST_PROMPTNESS;
use crate::cluster::messages::{Plan, Report, StoreCheck};
use crate::cluster::pulse::Pulse;
use crate::cluster::timing::{SILENT_AFTER, SLOW_WINDOW};
use crate::format::roster::{MemberId, StoredRoster};

pub struct State {
    pub stored: StoredRoster,
    /// When this node learned of `stored`, which is after it was written.
    pub learned: Instant,
    /// Members whose suspension is announced, each with the version that must have it.
    pub silent: BTreeMap<MemberId, u64>,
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
    pub store_checks: StoreChecks,
    /// Since when its peers have passed the `trial`s that it fails.
    pub outdone: Option<Instant>,
    /// Since when others have failed to `call_back`.
    pub shut: Option<Instant>,
    /// Since when it has led without the roster, which others can read or write.
    pub without_roster: Option<Instant>,
    /// When this node last stood still, or did not reach the store.
    pub troubled: Option<Instant>,
    pub last_client: Option<Instant>,
    pub twin_rosters: u32,
    pub rosters_without_seat: u32,
}

impl State {
    pub fn new() -> Self {
        State {
            stored: StoredRoster::default(),
            learned: Instant::now(),
            silent: BTreeMap::new(),
            coordinator: None,
            pulse: Pulse::gone(),
            report: None,
            is_at_store: false,
            has_had_seat: false,
            plan: Plan::Stay,
            store_checks: StoreChecks::default(),
            outdone: None,
            shut: None,
            without_roster: None,
            troubled: None,
            last_client: None,
            twin_rosters: 0,
            rosters_without_seat: 0,
        }
    }

    /// The roster with the announced suspensions.
    pub fn expected(&self) -> StoredRoster {
        let mut roster = self.stored.clone();
        self.silent.keys().for_each(|&id| suspend(&mut roster, id));
        roster
    }

    /// Whether this node is fit to call another slow.
    pub fn is_sound(&self) -> bool {
        self.troubled.is_none_or(|troubled| troubled.elapsed() > SLOW_WINDOW)
    }

    /// A node that has found itself unfit for its work says that it has waited since then.
    pub fn store_report(&self) -> StoreCheck {
        let check = self.store_checks.report();
        StoreCheck {
            wait: check.wait.max(self.unfit_since().map_or(Duration::ZERO, |since| since.elapsed())),
            ..check
        }
    }

    fn unfit_since(&self) -> Option<Instant> {
        [self.outdone, self.shut, self.without_roster].into_iter().flatten().min()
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

    pub fn doubts_coordinator(&self, patience: Duration) -> bool {
        let waits_alone = self.unfit_since().is_none()
            && self.report.as_ref().is_some_and(|report| self.store_checks.beats(report.store.wait));
        let is_slow = waits_alone || self.pulse.promptness() < LEAST_PROMPTNESS;
        self.pulse.silence() > patience || (self.is_sound() && is_slow)
    }

    pub fn note_stall(&mut self, stall: Duration) {
        self.troubled = Some(Instant::now());
        self.pulse.excuse(stall);
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.excuse(stall);
        }
    }
}
