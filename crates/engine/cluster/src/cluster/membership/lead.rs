//! The coordinator's part: it announces failures, and writes the roster when that should change or is due for renewal.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;

use super::{Membership, State};
use crate::cluster::timing::{MINORITY_PATIENCE, RENEWAL, WRITE_GAP};
use crate::format::roster::StoredRoster;

impl Membership {
    pub(super) fn lead(self: &Arc<Self>, state: &mut State) {
        let (heeds_slowness, coordinator_has_clients) = (state.heeds_slowness(), state.has_clients());
        let (Some(coordinator), age) = (&mut state.coordinator, state.learned.elapsed()) else { return };
        let own = coordinator.detector.watch(&self.me);
        own.report = state.report.clone();
        own.pulse.note_answer(Duration::ZERO);
        own.pulse.expect_connections();
        state.wanted_probe = coordinator.detector.wanted_probe(self.me.role);

        // What a minority finds counts only once the store has taken it.
        let is_minority = coordinator.hears_a_minority(&state.stored);
        let mut failed =
            coordinator.find_failed(&state.stored, state.failed.keys().copied().collect(), heeds_slowness);
        failed.retain(|watch| !is_minority || watch.pulse.silence() > MINORITY_PATIENCE);
        let failed = failed.iter().map(|watch| (watch.member.id, watch.health)).collect_vec();
        let all_failed = failed.iter().map(|&(id, _)| id).chain(state.failed.keys().copied()).collect_vec();
        if !is_minority {
            self.announce(state, failed);
        }
        if state.is_at_store || age < WRITE_GAP {
            return;
        }
        let known = state.with_heirs();
        let next = state.coordinator.as_mut().expect("it leads").revise(&known, all_failed.into_iter());
        if next == state.stored && age < RENEWAL {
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
