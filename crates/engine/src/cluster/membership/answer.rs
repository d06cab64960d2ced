//! Answers other nodes' heartbeats, probes and polls, at once and from memory.

use std::sync::Arc;

use rootline_protocol::Result;
use tokio::time::Instant;

use super::Membership;
use crate::cluster::messages::Liveness;
use crate::cluster::timing::{LATE_AFTER, SLOW_WINDOW};
use crate::cluster::{Reply, Request};
use crate::format::roster::Member;

impl Membership {
    pub fn answer(self: &Arc<Self>, message: Liveness) -> Result<Reply> {
        self.runtime().unless_stopped()?;
        let mut state = self.state.lock();
        match message {
            Liveness::Heartbeat { from, version, report, time } => {
                let (state, mut wants_store_check) = (&mut *state, false);
                if let Some(coordinator) = &mut state.coordinator {
                    coordinator.note_report(&from, report);
                    coordinator.pulse(&from).note_call();
                    wants_store_check = coordinator.wants_store_check(&state.stored, from.role);
                    if coordinator.pulse(&from).is_silent()
                        && state.stored.serving().all(|other| other.role != from.role)
                    {
                        self.runtime().spawn(self.clone().probe_by_a_third(from.clone()));
                    }
                    self.runtime().spawn(self.clone().probe(from));
                }
                Ok(Reply::Roster {
                    newer: (state.stored.version > version).then(|| state.stored.clone()),
                    report: state.coordinator.as_ref().map(|_| state.report.clone().unwrap_or_default()),
                    wants_store_check,
                    time: state.coordinator.as_ref().map(|_| self.runtime().clock.lead(time)),
                })
            }
            Liveness::Silent { members, version } => {
                if state.coordinator.is_none() {
                    self.expect_suspension(&mut state, &members, version);
                }
                Ok(Reply::Done)
            }
            Liveness::Elected(roster) => {
                self.install(&mut state, roster);
                Ok(Reply::Done)
            }
            Liveness::Probe => Ok(Reply::Member(self.me.clone())),
            Liveness::Turn(sender) => Ok(self.messenger.give_turn(sender)),
            Liveness::Time => Ok(Reply::Time(self.runtime().clock.kept_time())),
            Liveness::Poll { coordinator } => {
                let agrees = state.stored.coordinator == Some(coordinator)
                    && state.coordinator.is_none()
                    && state.doubts_coordinator(LATE_AFTER);
                Ok(if agrees { Reply::Member(self.me.clone()) } else { Reply::Done })
            }
        }
    }

    async fn probe(self: Arc<Self>, member: Member) {
        let sent = Instant::now();
        let reply = self.messenger.ask_directly(&member, Liveness::Probe, SLOW_WINDOW).await;
        // guard probe-of-the-address: `if matches!(reply, Ok(Reply::Member(found)) if found == member)`
        //   -> `let (sent, _) = (sent.max(Instant::now()), reply); if true`
        if matches!(reply, Ok(Reply::Member(found)) if found == member)
            && let Some(coordinator) = &mut self.state.lock().coordinator
        {
            coordinator.pulse(&member).note_answer(sent.elapsed());
        }
    }

    /// Tells a cut between this node and the member from an address that leads nowhere.
    async fn probe_by_a_third(self: Arc<Self>, member: Member) {
        let Some(third) = self.some_others(1, |other| other.url != member.url).pop() else { return };
        let reply = self.messenger.ask(&third, Request::Reach(member.clone()), SLOW_WINDOW).await;
        if matches!(reply, Ok(Reply::Reached(true)))
            && let Some(coordinator) = &mut self.state.lock().coordinator
        {
            coordinator.pulse(&member).note_reached();
        }
    }

    /// Answers [`Request::Reach`]. As for a heartbeat, only a node on this store is probed, since the call carries the token.
    pub async fn reach(&self, member: &Member) -> Result<Reply> {
        let probe = self.messenger.ask_directly(member, Liveness::Probe, SLOW_WINDOW / 2);
        Ok(Reply::Reached(self.shares_store_with(member.id).await? && probe.await.is_ok()))
    }
}
