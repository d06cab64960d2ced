//! Two running nodes that advertise one address. The one without the seat stops: behind a load balancer it
//! would get half of the other's calls, and make it look as if it were failing.

use std::sync::Arc;

use rootline_protocol::Error;

use super::{Membership, State};
use crate::cluster::Reply;
use crate::cluster::messages::Liveness;
use crate::cluster::timing::PROMPT;
use crate::format::roster::StoredRoster;

/// A node stops once another has served at its address through this many rosters. A dead one lasts three at most.
const TWIN_ROSTERS: u32 = 8;

impl Membership {
    /// The address's seat is usually this node's last life. If that answers, it is not.
    pub(super) fn call_twin(self: &Arc<Self>, stored: &StoredRoster) {
        let seated = stored.seats.iter().find(|seat| seat.member.url == self.me.url);
        let Some(twin) = seated.filter(|_| stored.seat(self.me.id).is_none()) else { return };
        let (membership, twin) = (self.clone(), twin.member.clone());
        self.runtime().spawn(async move {
            let reply = membership.messenger.ask_directly(&twin, Liveness::Probe, PROMPT).await;
            if matches!(reply, Ok(Reply::Member(found)) if found == twin) {
                membership.stop_for_twin();
            }
        });
    }

    /// For an address that leads each of them to itself, as a loopback address does.
    pub(super) fn count_twin(&self, state: &mut State, stored: &StoredRoster) {
        let has_twin = stored.serving().any(|other| other.url == self.me.url && other.id != self.me.id);
        state.twin_rosters += u32::from(has_twin);
        if state.twin_rosters > TWIN_ROSTERS {
            self.stop_for_twin();
        }
    }

    fn stop_for_twin(&self) {
        let cause = format!("another running node advertises {}; give each its own --advertise", self.me.url);
        // guard twins: `self.runtime().stop(Error::unavailable(cause))` -> `drop(Error::unavailable(cause))`
        self.runtime().stop(Error::unavailable(cause));
    }
}
