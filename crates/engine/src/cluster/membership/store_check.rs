//! Tests this node's way to the store, when a request has stalled or the coordinator wants to compare.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::Membership;
use crate::cluster::messages::StoreCheck;
use crate::cluster::timing::{HEARTBEAT, PROMPT, SLOW_WINDOW, STORE_CHECK};

/// From the end of one test to the start of the next.
const PAUSE: Duration = Duration::from_millis(800);

#[derive(Default)]
pub struct StoreChecks {
    pub is_wanted: bool,
    running_since: Option<Instant>,
    /// What the last one took, for as long as that is news.
    last: Option<Duration>,
}

impl StoreChecks {
    pub fn has_passed_within(&self, time: Duration) -> bool {
        self.last.is_some() && self.report().wait < time
    }

    pub fn report(&self) -> StoreCheck {
        let running = self.running_since.map(|since| since.elapsed());
        StoreCheck {
            wait: running.max(self.last).unwrap_or_default(),
            is_final: running.is_none() && self.last.is_some(),
        }
    }
}

impl Membership {
    pub(super) async fn keep_checking_store(self: Arc<Self>) {
        let stalls = &self.store.metrics().store_stalls;
        let (mut seen, mut took) = (stalls.get(), Duration::ZERO);
        loop {
            let has_stalled = std::mem::replace(&mut seen, stalls.get()) != seen;
            let is_wanted = std::mem::take(&mut self.state.lock().store_checks.is_wanted);
            if !has_stalled && !is_wanted && took < STORE_CHECK {
                self.state.lock().store_checks.last = None;
                sleep(HEARTBEAT / 2).await;
                continue;
            }
            let began = Instant::now();
            self.state.lock().store_checks.running_since = Some(began);
            self.until_some_key_works().await;
            took = began.elapsed();
            self.state.lock().store_checks = StoreChecks { last: Some(took), ..StoreChecks::default() };
            sleep(PAUSE).await;
        }
    }

    /// Any one key may be on a busy part of the store, which says nothing of this node. So it fails only
    /// after some fifteen.
    async fn until_some_key_works(&self) {
        let (began, mut tries) = (Instant::now(), FuturesUnordered::new());
        loop {
            let store = self.store.clone();
            // Each goes on to delete its key.
            tries.push(
                self.runtime().spawn_detached(async move { store.works_within(SLOW_WINDOW / 2).await }),
            );
            let next_try = match began.elapsed() {
                waited if waited < HEARTBEAT => HEARTBEAT,
                waited if waited < STORE_CHECK => HEARTBEAT / 3,
                _ => PROMPT,
            };
            let mut outcomes = tries.by_ref().chain(futures::stream::pending());
            if timeout(next_try, outcomes.by_ref().any(async |works| works)).await.is_ok() {
                return;
            }
        }
    }
}
