//! Answers other nodes' heartbeats, probes and polls, at once and from memory.

use std::sync::Arc;

use rootline_protocol::{Error, Result};
use tokio::time::Instant;

use super::Membership;
use crate::cluster::Reply;
use crate::cluster::messages::Liveness;
use crate::cluster::timing::{ABANDONED_AFTER, LATE_AFTER, SLOW_WINDOW};
use crate::format::roster::Member;

impl Membership {
    pub fn answer(self: &Arc<Self>, message: Liveness) -> Result<Reply> {
        self.runtime().unless_stopped()?;
        let mut state = self.state.lock();
        match message {
            Liveness::Heartbeat { coordinator, .. } if coordinator != self.me.id => {
                Err(Error::unavailable("another node has the coordinator's address now"))
            }
            Liveness::Heartbeat { from, version, report, .. } => {
                if let Some(coordinator) = &mut state.coordinator {
                    coordinator.note_report(&from, report);
                    self.runtime().spawn(self.clone().probe(from));
                }
                Ok(Reply::Roster {
                    newer: (state.stored.version > version).then(|| state.stored.clone()),
                    is_coordinator: state.coordinator.is_some(),
                    reaches_store: state.reaches_store && state.learned.elapsed() < ABANDONED_AFTER,
                })
            }
            Liveness::Probe => Ok(Reply::Member(self.me.clone())),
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
        let reply = self.messenger.ask_directly(&member.url, Liveness::Probe, SLOW_WINDOW).await;
        if matches!(reply, Ok(Reply::Member(found)) if found == member)
            && let Some(coordinator) = &mut self.state.lock().coordinator
        {
            coordinator.pulse(&member).note_answer(sent.elapsed());
        }
    }
}
