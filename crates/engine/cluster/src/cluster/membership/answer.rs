//! Answers other nodes' heartbeats, probes and polls, at once and from memory.

use std::sync::Arc;

use rootline_protocol::Result;
use tokio::time::Instant;

use super::Membership;
use crate::cluster::messages::Liveness;
use crate::cluster::timing::SLOW_WINDOW;
use crate::cluster::{Reply, Request};
use crate::format::roster::Member;

impl Membership {
    pub fn answer(self: &Arc<Self>, message: Liveness) -> Result<Reply> {
        self.runtime().unless_stopped()?;
        let mut state = self.state.lock();
        match message {
            Liveness::Heartbeat { from, version, report, time } => {
                let (state, mut probe) = (&mut *state, None);
                if let Some(coordinator) = &mut state.coordinator {
                    probe = coordinator.detector.wanted_probe(from.role);
                    let watch = coordinator.detector.watch(&from);
                    watch.report = Some(*report);
                    watch.pulse.note_call();
                    if watch.pulse.is_silent() && state.stored.serving().all(|other| other.role != from.role)
                    {
                        self.runtime().spawn(self.clone().probe_by_a_third(from.clone()));
                    }
                    self.runtime().spawn(self.clone().probe(from));
                }
                Ok(Reply::Roster {
                    newer: (state.stored.version > version).then(|| Box::new((&state.stored).into())),
                    report: state
                        .coordinator
                        .as_ref()
                        .map(|_| state.report.clone().unwrap_or_default().into()),
                    probe,
                    time: state.coordinator.as_ref().map(|_| self.runtime().clock.lead(time)),
                })
            }
            Liveness::Failed { members, placement, version } => {
                if state.coordinator.is_none() {
                    self.expect_suspension(&mut state, &members, placement, version);
                }
                Ok(Reply::Done)
            }
            Liveness::Roster(roster) => {
                self.install(&mut state, roster.into());
                Ok(Reply::Done)
            }
            Liveness::Stopped { up_since_ms } => {
                state.ended_uptime = state.ended_uptime.max(Some(up_since_ms));
                Ok(Reply::Done)
            }
            Liveness::Followed => Ok(Reply::Followed {
                version: state.followed_roster(),
                is_in_doubt: state.contact.doubt().is_some(),
            }),
            Liveness::Probe => Ok(Reply::Member(self.me.clone())),
            Liveness::Turn(sender) => Ok(self.messenger.give_turn(sender)),
            Liveness::Time => Ok(Reply::Time(self.runtime().clock.kept_time())),
            Liveness::Poll { coordinator } => {
                let agrees = state.stored.coordinator == Some(coordinator) && state.has_doubts();
                Ok(Reply::Vote { member: self.me.clone(), agrees })
            }
            Liveness::Connect(_) => {
                if let Some(coordinator) = &mut state.coordinator {
                    coordinator.detector.watch(&self.me).pulse.note_connection();
                }
                Ok(Reply::Done)
            }
        }
    }

    pub(super) async fn connect(self: Arc<Self>, member: Member) {
        if self.messenger.connect(&member, SLOW_WINDOW / 2).await.is_ok()
            && let Some(coordinator) = &mut self.state.lock().coordinator
        {
            coordinator.detector.watch(&member).pulse.note_connection();
        }
    }

    /// A member counts as heard only when its heartbeat has arrived *and* this has reached that same life. So a cut in
    /// either direction silences it, and so does an address that leads elsewhere.
    pub(super) async fn probe(self: Arc<Self>, member: Member) {
        let sent = Instant::now();
        let reply = self.messenger.ask_directly(&member, Liveness::Probe, SLOW_WINDOW).await;
        // guard probe-of-the-address: `if matches!(reply, Ok(Reply::Member(found)) if found == member)`
        //   -> `let (sent, _) = (sent.max(Instant::now()), reply); if true`
        if matches!(reply, Ok(Reply::Member(found)) if found == member)
            && let Some(coordinator) = &mut self.state.lock().coordinator
        {
            coordinator.detector.watch(&member).pulse.note_answer(sent.elapsed());
        }
    }

    /// Tells a cut between this node and the member from an address that leads nowhere.
    async fn probe_by_a_third(self: Arc<Self>, member: Member) {
        let Some(third) = self.some_others(1, |other| other.url != member.url).pop() else { return };
        let reply = self.messenger.ask(&third, Request::Reach(member.clone()), SLOW_WINDOW).await;
        if matches!(reply, Ok(Reply::Reached(true)))
            && let Some(coordinator) = &mut self.state.lock().coordinator
        {
            coordinator.detector.watch(&member).pulse.note_reached();
        }
    }

    /// Answers [`Request::Reach`]. As for a heartbeat, only a node on this store is probed, since the call carries the token.
    pub async fn reach(&self, member: &Member) -> Result<Reply> {
        let probe = self.messenger.ask_directly(member, Liveness::Probe, SLOW_WINDOW / 2);
        Ok(Reply::Reached(self.shares_store_with(member.id).await? && probe.await.is_ok()))
    }
}
