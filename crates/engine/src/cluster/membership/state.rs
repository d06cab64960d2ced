//! What one node knows of the cluster, and of its own fitness to judge it.

use std::time::Duration;

use tokio::time::Instant;

use crate::cluster::coordinator::Coordinator;
use crate::cluster::pulse::Pulse;
use crate::cluster::timing::{SILENT_AFTER, SLOW_WINDOW};
use crate::format::roster::StoredRoster;

pub struct State {
    pub stored: StoredRoster,
    /// When this node learned of `stored`, which is after it was written.
    pub learned: Instant,
    /// Present while `stored` names this node.
    pub coordinator: Option<Coordinator>,
    /// The coordinator's, while that is another node.
    pub pulse: Pulse,
    /// A task is writing the roster, or campaigning.
    pub is_at_store: bool,
    pub has_had_seat: bool,
    pub is_leaving: bool,
    pub reaches_store: bool,
    /// When this node last stood still, or did not reach the store.
    troubled: Option<Instant>,
    pub last_client: Option<Instant>,
    pub twin_rosters: u32,
    pub rosters_without_seat: u32,
}

impl State {
    pub fn new() -> Self {
        State {
            stored: StoredRoster::default(),
            learned: Instant::now(),
            coordinator: None,
            pulse: Pulse::gone(),
            is_at_store: false,
            has_had_seat: false,
            is_leaving: false,
            reaches_store: true,
            troubled: None,
            last_client: None,
            twin_rosters: 0,
            rosters_without_seat: 0,
        }
    }

    /// Whether this node is fit to call another slow.
    pub fn is_sound(&self) -> bool {
        self.reaches_store && self.troubled.is_none_or(|troubled| troubled.elapsed() > SLOW_WINDOW)
    }

    pub fn has_clients(&self) -> bool {
        self.last_client.is_some_and(|called| called.elapsed() < SILENT_AFTER)
    }

    pub fn doubts_coordinator(&self, patience: Duration) -> bool {
        self.pulse.silence() > patience || (self.is_sound() && self.pulse.is_slow())
    }

    pub fn note_stall(&mut self, stall: Duration) {
        self.troubled = Some(Instant::now());
        self.pulse.excuse(stall);
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.excuse(stall);
        }
    }

    pub fn note_store_check(&mut self, reaches_store: bool) {
        if !std::mem::replace(&mut self.reaches_store, reaches_store) {
            self.troubled = Some(Instant::now());
        }
    }
}
