//! The coordinator's beat: writes the roster when it should change, and to show that it is alive.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use tokio::time::{Instant, timeout};

use super::{Membership, State};
use crate::cluster::messages::{Report, Request};
use crate::cluster::timing::{LATEST_RENEWAL, RENEWAL, STORE_CHECK, WRITE_GAP};
use crate::format::record::Record;
use crate::format::roster::{Member, StoredRoster};

const READERS_ASKED: usize = 2;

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
            let next = StoredRoster { coordinator_has_clients, ..next };
            if let Err(error) = membership.write_roster(next.clone()).await {
                membership.store.metrics().failed_heartbeats.inc();
                tracing::warn!(%error, "cannot write the roster, which is the coordinator's heartbeat");
                membership.compare_reads(next).await;
            }
            membership.state.lock().is_at_store = false;
        });
    }

    /// If it fails to read the roster just after another has read it, it reports a wait for the store, and is replaced.
    async fn compare_reads(self: &Arc<Self>, unwritten: StoredRoster) {
        let others = self.some_others(READERS_ASKED, |_| true);
        let ask = async |other: &Member| {
            // It cannot read of its successor either.
            let (version, report) = {
                let state = self.state.lock();
                (state.stored.version, state.report.clone().unwrap_or_default())
            };
            self.runtime().spawn(self.clone().send_heartbeat(other.clone(), version, report));
            self.messenger.ask(other, Request::ReadRoster, STORE_CHECK).await
        };
        if others.is_empty() || select_ok(others.iter().map(|other| ask(other).boxed())).await.is_err() {
            return;
        }
        if timeout(2 * STORE_CHECK, self.read_roster()).await == Ok(Ok(())) {
            // The next write does not wait for this.
            self.runtime().spawn(self.clone().compare_uploads(unwritten));
        } else {
            self.give_way(unwritten.version);
        }
    }

    /// The same if another passes a `trial` of the roster's size, which this node fails.
    async fn compare_uploads(self: Arc<Self>, unwritten: StoredRoster) {
        let stamped = StoredRoster { written_ms: Some(self.runtime().unix_ms()), ..unwritten };
        if self.is_outdone(stamped.encode().len(), |_| true).await {
            self.give_way(stamped.version);
        }
    }

    /// Unless a roster has been written since this `version`.
    fn give_way(&self, version: u64) {
        let mut state = self.state.lock();
        if state.coordinator.is_some() && state.stored.version == version {
            state.without_roster.get_or_insert_with(Instant::now);
        }
    }
}
