//! Finds out whether an owner's commits stall for a cause of its own, although its small test of the store passes:
//! its link is slow, or loses large uploads, or leads to only some of the stores.
//!
//! A **trial** uploads as much as the stalled commit to every store. The owner is **outdone** if it fails one just
//! before and one just after a peer has passed the same. Then it reports a wait for the store, and goes on
//! with trials until it passes one or its peers no longer do.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use rootline_protocol::{Error, Result};
use tokio::time::{Instant, sleep};

use super::Membership;
use crate::cluster::health::WORSE;
use crate::cluster::timing::{SLOW_WINDOW, STORE_CHECK};
use crate::cluster::{Reply, Request};
use crate::format::roster::Member;

/// For all the stores together.
const MOST_BYTES: usize = 2 << 20;
const PEERS_ASKED: usize = 2;
/// A peer that takes longer is no better place for the work.
const PEERS_LIMIT: Duration = Duration::from_secs(2);
/// The trial that decides sends each upload up to so many times, as a commit would: a store may stall some requests of
/// all nodes. The others send no copies, which would add load where all is slow, and lengthen the peer's time.
const DECIDING_TRIES: u32 = 8;
/// Of the link: the trial's own, and an allowance for what this node sends to other nodes.
const OTHER_SHARES: u32 = 4;
const PAUSE: Duration = Duration::from_secs(2);
/// Trials that show nothing are followed by a rest so many times as long, since they add load where all is slow.
const REST: u32 = 8;

impl Membership {
    pub(super) async fn keep_holding_trials(self: Arc<Self>) {
        loop {
            let bytes = self.store.next_stall().await;
            let is_left_to_small_test = self.state.lock().store_checks.report().wait > STORE_CHECK;
            if is_left_to_small_test || (bytes == 0 && self.witness.stores() == 1) {
                continue;
            }
            let mut began = Instant::now();
            while self.is_outdone(bytes, |other| other.role == self.me.role).await {
                if *self.state.lock().outdone.get_or_insert(began) == began {
                    tracing::warn!(bytes, "this node's uploads fail, or are far slower than its peers'");
                }
                sleep(PAUSE).await;
                began = Instant::now();
            }
            let was_outdone = self.state.lock().outdone.take().is_some();
            sleep(PAUSE.max(began.elapsed() * REST * (!was_outdone).into())).await;
        }
    }

    /// Answers [`Request::Trial`].
    pub async fn stand_trial(&self, bytes: usize) -> Result<Reply> {
        let took = self.trial(bytes, PEERS_LIMIT, 1).await;
        took.map(Reply::Took).ok_or_else(|| Error::unavailable("the object store is slow here too"))
    }

    pub(super) async fn is_outdone(&self, bytes: usize, is_peer: impl Fn(&Member) -> bool) -> bool {
        let peers = self.some_others(PEERS_ASKED, is_peer);
        if peers.is_empty() || self.trial(bytes, STORE_CHECK, 1).await.is_some() {
            return false;
        }
        let ask = async |peer: &Member| self.messenger.ask(peer, Request::Trial { bytes }, SLOW_WINDOW).await;
        let Ok((Reply::Took(theirs), _)) = select_ok(peers.iter().map(|peer| ask(peer).boxed())).await else {
            return false;
        };
        // An idle peer has all of its link, and would be as slow with this node's work.
        let shares = OTHER_SHARES + self.store.uploads_in_flight();
        self.trial(bytes, STORE_CHECK.max(WORSE * shares * theirs), DECIDING_TRIES).await.is_none()
    }

    async fn trial(&self, bytes: usize, limit: Duration, tries: u32) -> Option<Duration> {
        let stores = self.witness.stores();
        // It goes on to delete its keys.
        let trial = self.store.clone().time_trial(stores, bytes.min(MOST_BYTES / stores), limit, tries);
        self.runtime().spawn_detached(trial).await
    }
}
