//! Runs one idempotent store request to an end: retries it when it fails, and races it against a copy
//! when it is slow.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::base::metrics::Metrics;
use crate::base::runtime::Runtime;

pub type Attempt<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// The slowest transfer that is not yet suspicious: half of what one connection to S3 moves.
const BYTES_PER_SECOND: f64 = 45e6;
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LONGEST_BACKOFF: Duration = Duration::from_millis(500);
/// Keeps a fast store from being asked twice for every hiccup, and a slow one from never being.
const HEDGE_DELAYS: std::ops::Range<Duration> = Duration::from_millis(20)..Duration::from_secs(1);
/// Copies in flight in one lane. In a burst that fills the node's network every request is slow, and
/// copying them all, again and again, would keep it full.
const COPIES_IN_FLIGHT: usize = 96;

/// One class of requests, with its own cap and its own idea of "slow".
pub struct Lane {
    in_flight: Semaphore,
    copies: Arc<Semaphore>,
    /// The share of requests that should finish without a copy.
    quantile: f64,
    hedge_delay: Mutex<Duration>,
    least_delay: Duration,
}

impl Lane {
    pub fn new(in_flight: usize, quantile: f64) -> Self {
        Lane {
            in_flight: Semaphore::new(in_flight),
            copies: Arc::new(Semaphore::new(COPIES_IN_FLIGHT)),
            quantile,
            hedge_delay: Mutex::new(Duration::from_millis(80)),
            least_delay: HEDGE_DELAYS.start,
        }
    }

    /// For bursts that fill the node's own network, where a copy only makes the rest slower.
    pub fn patient(in_flight: usize) -> Self {
        let least_delay = HEDGE_DELAYS.end / 2;
        Lane { hedge_delay: Mutex::new(least_delay), least_delay, ..Lane::new(in_flight, 0.98) }
    }

    /// Nudges the delay towards the quantile, so a store that slows down gets no extra load.
    fn observe(&self, was_slow: bool) {
        let step = if was_slow { self.quantile } else { self.quantile - 1.0 };
        let mut delay = self.hedge_delay.lock();
        *delay = delay.mul_f64(1.0 + 0.03 * step).clamp(self.least_delay, HEDGE_DELAYS.end);
    }
}

pub struct Racer {
    runtime: Runtime,
    metrics: Metrics,
    pub deadline: Duration,
}

impl Racer {
    pub fn new(runtime: Runtime, metrics: Metrics, deadline: Duration) -> Self {
        Racer { runtime, metrics, deadline }
    }

    pub fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    /// The first answer from any `attempt`, each of which moves about `bytes`.
    pub async fn run<T, F>(&self, lane: &Lane, bytes: usize, attempt: impl Fn() -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Attempt<T>> + Send + 'static,
    {
        let _permit = timeout_at(Instant::now() + self.deadline, lane.in_flight.acquire())
            .await
            .map_err(|_| Error::overloaded("too many requests are waiting for the object store"))?;
        let transfer = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
        let mut patience = *lane.hedge_delay.lock() + transfer;
        let deadline = Instant::now() + self.deadline + 4 * transfer;
        let mut next_attempt = Instant::now() + patience;
        let start = |copy: Option<OwnedSemaphorePermit>| attempt().inspect(move |_| drop(copy));
        let mut attempts = FuturesUnordered::from_iter([start(None)]);
        let (mut backoff, mut cause, mut observed) = (FIRST_BACKOFF, "no reply".into(), false);
        loop {
            tokio::select! {
                biased;
                Some(result) = attempts.next() => match result {
                    Ok(value) => {
                        if !observed {
                            lane.observe(false);
                        }
                        if !attempts.is_empty() {
                            // Dropping the losers would close their connections.
                            self.runtime.spawn(timeout_at(deadline, attempts.count()));
                        }
                        return Ok(value);
                    }
                    Err(error) => {
                        self.metrics.store_errors.inc();
                        (cause, observed) = (error, true);
                        next_attempt = Instant::now() + self.runtime.jitter(backoff);
                        backoff = LONGEST_BACKOFF.min(2 * backoff);
                    }
                },
                () = sleep_until(next_attempt.min(deadline)) => {
                    if Instant::now() >= deadline {
                        return Err(Error::unavailable(format!("the object store does not answer: {cause}")));
                    }
                    if !std::mem::replace(&mut observed, true) {
                        lane.observe(true);
                    }
                    if attempts.is_empty() {
                        attempts.push(start(None));
                    } else if let Ok(copy) = lane.copies.clone().try_acquire_owned() {
                        self.metrics.store_hedges.inc();
                        attempts.push(start(Some(copy)));
                    }
                    next_attempt = Instant::now() + patience;
                    patience = (2 * patience).min(HEDGE_DELAYS.end + 2 * transfer);
                }
            }
        }
    }
}
