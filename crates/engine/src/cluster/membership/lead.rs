//! The coordinator's beat: writes the roster when it should change, and to show that it is alive.

use std::sync::Arc;
use std::time::Duration;

use super::{Membership, State};
use crate::cluster::messages::Report;
use crate::cluster::timing::{LATEST_RENEWAL, RENEWAL, WRITE_GAP};
use crate::format::roster::StoredRoster;

impl Membership {
    pub(super) fn lead(self: &Arc<Self>, state: &mut State, report: Report) {
        let (is_sound, coordinator_has_clients) = (state.is_sound(), state.has_clients());
        let (Some(coordinator), age) = (&mut state.coordinator, state.learned.elapsed()) else { return };
        state.report = Some(report.clone());
        coordinator.note_report(&self.me, report);
        coordinator.pulse(&self.me).note_answer(Duration::ZERO);
        state.store_checks.is_wanted |= coordinator.wants_store_check(&state.stored, self.me.role);
        let silent = coordinator.judge(&state.stored);
        self.announce_silent(state, silent);
        let Some(coordinator) = state.coordinator.as_mut().filter(|_| !state.is_at_store && age >= WRITE_GAP)
        else {
            return;
        };
        let next = coordinator.revise(&state.stored, &Vec::from_iter(state.silent.keys().copied()), is_sound);
        let renewal = if coordinator.is_anyone_late(&next) { LATEST_RENEWAL } else { RENEWAL };
        if next == state.stored && age < renewal {
            return;
        }
        state.is_at_store = true;
        let membership = self.clone();
        self.runtime().spawn(async move {
            if let Err(error) =
                membership.write_roster(StoredRoster { coordinator_has_clients, ..next }).await
            {
                membership.store.metrics().failed_heartbeats.inc();
                tracing::warn!(%error, "cannot write the roster, which is the coordinator's heartbeat");
            }
            membership.state.lock().is_at_store = false;
        });
    }
}
