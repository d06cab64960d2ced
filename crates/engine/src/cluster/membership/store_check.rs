//! Tests this node's way to the store, when a request has stalled or the coordinator wants to compare.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::{FuturesUnordered, pending};
use tokio::time::{Instant, sleep, timeout};

use super::Membership;
use crate::cluster::messages::StoreCheck;
use crate::cluster::timing::{HEARTBEAT, PROMPT, SLOW_WINDOW, STEADY_AFTER, STORE_CHECK};

/// From the end of one test to the start of the next.
const PAUSE: Duration = Duration::from_millis(800);

#[derive(Default)]
pub struct StoreChecks {
    pub is_wanted: bool,
    running_since: Option<Instant>,
    /// What the last one took, for as long as that is news.
    last: Option<Duration>,
    /// When one last ended that took over `STORE_CHECK`, or a try of one key that did.
    was_slow: Option<Instant>,
}

impl StoreChecks {
    /// Whether this node reaches the store so much better than one that has this `wait`.
    ///
    /// A store that is slow for all is quick now and then, so a node that has lately waited itself needs a wider lead.
    pub fn beats(&self, wait: Duration) -> bool {
        let has_waited = self.was_slow.is_some_and(|ended| ended.elapsed() < STEADY_AFTER);
        self.last.is_some()
            && self.report().wait < PROMPT
            && wait > STORE_CHECK + SLOW_WINDOW * has_waited.into()
    }

    fn note_end(&mut self, took: Duration) {
        let was_slow = (took > STORE_CHECK).then(Instant::now).or(self.was_slow);
        *self = StoreChecks { last: Some(took), was_slow, ..StoreChecks::default() };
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
        let (mut seen, mut took, mut one_key) = (stalls.get(), Duration::ZERO, Duration::ZERO);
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
            one_key = self.until_some_key_works(one_key).await;
            took = began.elapsed();
            self.state.lock().store_checks.note_end(took);
            sleep(PAUSE).await;
        }
    }

    /// Any one key may be on a busy part of the store, which says nothing of this node. So where a key `usually`
    /// takes little time, some fifteen are tried in `STORE_CHECK`. A store that is slow for all gets one.
    ///
    /// Returns the time of the key that worked.
    async fn until_some_key_works(self: &Arc<Self>, usually: Duration) -> Duration {
        let (began, mut tries) = (Instant::now(), FuturesUnordered::new());
        loop {
            let (membership, tried) = (self.clone(), Instant::now());
            // Each goes on to delete its key.
            let one = async move {
                let took = membership.store.works_within(SLOW_WINDOW).await.then(|| tried.elapsed());
                if took > Some(STORE_CHECK) {
                    membership.state.lock().store_checks.was_slow = Some(Instant::now());
                }
                took
            };
            tries.push(self.runtime().spawn_detached(one));
            let next_try = match began.elapsed() {
                // guard several-keys: `HEARTBEAT.max(2 * usually)` -> `SLOW_WINDOW`
                waited if waited < HEARTBEAT => HEARTBEAT.max(2 * usually),
                waited if waited < STORE_CHECK => usually.max(HEARTBEAT / 3),
                _ => PAUSE,
            };
            let mut successes = tries.by_ref().filter_map(ready).chain(pending());
            if let Ok(Some(took)) = timeout(next_try, successes.next()).await {
                return took;
            }
        }
    }
}
