//! The cluster's **uptime** is a span in which its store cannot have gone back unnoticed.
//!
//! Members that follow the roster stop when they find an older one. But to nodes that have all just started, a failover
//! looks like any restart. So the roster says when the uptime began, and its writer begins another unless some member has
//! followed it without a break. A member that stops ends the uptime too, since one of several stores may go back alone.

use futures::FutureExt;
use futures::future::{join_all, select_ok};
use rootline_protocol::Result;
use tokio::time::{sleep, timeout};

use super::{Membership, State};
use crate::base::Trace;
use crate::cluster::Reply;
use crate::cluster::messages::Liveness;
use crate::cluster::timing::{FORGOTTEN_AFTER, HEARTBEAT, PROMPT, SLOW_WINDOW};
use crate::format::roster::{Member, StoredRoster};

impl State {
    /// The version up to which this node has followed the roster, if it can vouch for the uptime.
    pub(super) fn followed_roster(&self) -> Option<u64> {
        let is_in_touch = self.was_in_touch && self.learned.elapsed() < FORGOTTEN_AFTER;
        let has_ended = self.ended_uptime >= Some(self.stored.up_since_ms);
        (self.has_had_seat && is_in_touch && !has_ended).then_some(self.stored.version)
    }
}

impl Membership {
    /// As far as this node knows. It only names the uptime, and is compared with no clock.
    pub fn up_since_ms(&self) -> u64 {
        self.state.lock().stored.up_since_ms
    }

    /// The same, but a node that has just started first waits to hear whether another uptime begins.
    pub async fn settled_up_since_ms(&self) -> u64 {
        let settled = async {
            while self.state.lock().followed_roster().is_none() {
                sleep(HEARTBEAT / 4).await;
            }
        };
        let _may_never_get_a_seat = timeout(2 * SLOW_WINDOW, settled).await;
        self.up_since_ms()
    }

    /// The same, as of a moment after the call began.
    pub async fn confirmed_up_since_ms(&self) -> Result<u64> {
        self.witness.confirm(Default::default(), &Trace::default()).await?;
        self.read_roster().await.map(|()| self.up_since_ms())
    }

    /// For the roster that is to follow `last`.
    pub(super) async fn next_up_since_ms(&self, last: &StoredRoster) -> u64 {
        let (has_followed, has_ended) = {
            let state = self.state.lock();
            (state.followed_roster().is_some(), state.ended_uptime >= Some(last.up_since_ms))
        };
        // guard restarts-end-the-uptime: `has_followed ||` -> `true || $`
        if !has_ended && (has_followed || self.has_another_followed(last.version).await) {
            return last.up_since_ms;
        }
        self.runtime().unix_ms().max(last.up_since_ms + 1)
    }

    /// One that knows a later version than the store's has yet to notice a loss.
    async fn has_another_followed(&self, version: u64) -> bool {
        let ask = async |member| match self.messenger.ask_directly(member, Liveness::Followed, PROMPT).await {
            Ok(Reply::Followed(Some(known))) if known <= version => Ok(()),
            _ => Err(()),
        };
        let others = self.seated_others();
        !others.is_empty() && select_ok(others.iter().map(|member| ask(member).boxed())).await.is_ok()
    }

    /// For a node that has stopped. It tells all, since any of them may write the next roster.
    pub async fn end_uptime(&self) {
        if self.state.lock().has_had_seat {
            let message = || Liveness::Stopped { up_since_ms: self.up_since_ms() };
            let others = self.seated_others();
            join_all(others.iter().map(|member| self.messenger.ask_directly(member, message(), PROMPT)))
                .await;
        }
    }

    fn seated_others(&self) -> Vec<Member> {
        let state = self.state.lock();
        state
            .stored
            .seats
            .iter()
            .map(|seat| seat.member.clone())
            .filter(|other| other.url != self.me.url)
            .collect()
    }
}
