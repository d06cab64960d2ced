//! Finds out whether an owner still takes new connections. Heartbeats and probes do not: they keep theirs.
//!
//! The owner asks others to call it back, and both calls are made afresh. So a fault that all share, as of the name
//! service, fails the first call and shows nothing. An owner that several fail to call back is **shut**, and reports a
//! wait for the store, which is how a member says that its peers would do better.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use rootline_protocol::{Error, Result};
use tokio::time::{Instant, sleep, timeout};

use super::Membership;
use crate::cluster::messages::Liveness;
use crate::cluster::timing::PROMPT;
use crate::cluster::{Reply, Request};
use crate::format::roster::{Member, MemberId};

const PAUSE: Duration = Duration::from_secs(1);
/// TCP repeats a lost opening after a second.
const CALL_BACK_TIME: Duration = Duration::from_millis(1250);
const SECOND_OPINIONS: usize = 2;

impl Membership {
    pub(super) async fn keep_asking_for_call_backs(self: Arc<Self>) {
        loop {
            sleep(PAUSE).await;
            let began = Instant::now();
            if self.peers.keeps_connections()
                && let Some(is_open) = self.takes_connections().await
            {
                let shut = &mut self.state.lock().shut;
                if is_open {
                    *shut = None;
                } else if *shut.get_or_insert(began) == began {
                    tracing::warn!(url = self.me.url, "other nodes can make no new connection to this one");
                }
            }
        }
    }

    /// Answers [`Request::CallBack`]. Only members are called, since the call carries this node's token.
    pub async fn call_back(&self, caller: MemberId) -> Result<Reply> {
        let caller = self.state.lock().stored.seat(caller).map(|seat| seat.member.clone());
        let caller = caller.ok_or_else(|| Error::unavailable("the caller has no seat"))?;
        let probe = Request::Liveness(Liveness::Probe);
        Ok(Reply::Reached(self.messenger.ask_afresh(&caller, probe, CALL_BACK_TIME).await.is_ok()))
    }

    /// `None` if nobody could tell. Without a peer, it makes no difference.
    async fn takes_connections(&self) -> Option<bool> {
        let Some(peer) = self.some_others(1, |other| other.role == self.me.role).pop() else {
            return Some(true);
        };
        let first = self.is_called_back_by(&peer).shared();
        if let Ok(prompt @ (None | Some(true))) = timeout(PROMPT, first.clone()).await {
            return prompt;
        }
        let mut others = self.some_others(SECOND_OPINIONS, |other| *other != peer);
        if others.is_empty() {
            others.push(peer.clone());
        }
        let (first, second) =
            join(first, join_all(others.iter().map(|other| self.is_called_back_by(other)))).await;
        Some(first? || second.into_iter().flatten().max()?)
    }

    async fn is_called_back_by(&self, member: &Member) -> Option<bool> {
        match self.messenger.ask_afresh(member, Request::CallBack, CALL_BACK_TIME + PROMPT).await {
            Ok(Reply::Reached(is_reached)) => Some(is_reached),
            _ => None,
        }
    }
}
