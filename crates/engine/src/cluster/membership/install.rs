//! Takes in each new version of the roster, from the store or from the coordinator.

use std::sync::Arc;

use itertools::Itertools;
use rootline_protocol::Result;
use tokio::time::Instant;

use super::{Membership, State};
use crate::cluster::Roster;
use crate::cluster::coordinator::Coordinator;
use crate::cluster::pulse::Pulse;
use crate::format::names::ROSTER;
use crate::format::roster::StoredRoster;

/// A node that can be called has a seat well before this many.
const UNSEATED_ROSTERS: u32 = 6;

impl Membership {
    pub(super) async fn read_roster(&self) -> Result<()> {
        let known = self.state.lock().stored.version;
        self.install_from_store(known, self.store.load_roster().await?)
    }

    /// Writes `next` unless the roster that it was made from has been replaced.
    pub(super) async fn write_roster(&self, next: StoredRoster) -> Result<()> {
        self.install_from_store(next.version, self.store.replace_roster(next).await?)
    }

    /// `found` was read after the store had had version `known`.
    fn install_from_store(&self, known: u64, found: StoredRoster) -> Result<()> {
        if found.version < known {
            return Err(self.store.has_lost(&ROSTER.into()));
        }
        self.install(&mut self.state.lock(), found);
        Ok(())
    }

    pub(super) fn install(&self, state: &mut State, stored: StoredRoster) {
        if stored.version <= state.stored.version {
            return;
        }
        if stored.coordinator != state.stored.coordinator {
            let coordinator = stored.coordinator();
            tracing::info!(url = coordinator.map(|member| &member.url), "the coordinator changed");
            state.coordinator = self.is_me(coordinator).then(|| Coordinator::new(&stored));
            let is_my_last_life =
                !state.has_had_seat && coordinator.is_some_and(|last| last.url == self.me.url);
            state.pulse = if coordinator.is_none() || is_my_last_life { Pulse::gone() } else { Pulse::new() };
        }
        state.has_had_seat |= stored.seat(self.me.id).is_some();
        state.rosters_without_seat =
            if stored.seat(self.me.id).is_some() { 0 } else { state.rosters_without_seat + 1 };
        if state.rosters_without_seat == UNSEATED_ROSTERS && !state.is_leaving {
            tracing::warn!(
                url = self.me.url,
                "this node gets no work, since the coordinator cannot call it; check --advertise"
            );
        }
        self.count_twin(state, &stored);
        let roster = Roster::new(&stored);
        if !roster.is_same(&self.roster()) {
            let is_serving = roster.serving().contains(&self.me);
            tracing::info!(members = roster.serving().len(), is_serving, suspended = ?stored.seats.iter().filter(|seat| !seat.is_serving).map(|seat| &seat.member.url).collect_vec(), "the roster changed");
            self.store.metrics().live_members.set(roster.serving().len() as i64);
            *self.roster.lock() = Arc::new(roster);
            self.roster_changed.notify_waiters();
        }
        (state.stored, state.learned) = (stored, Instant::now());
    }
}
