//! Runs one idempotent store request to an end: retries it when it fails, and races it against a copy
//! when it is slow. While the store throttles, requests wait their turn and are not copied.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::pace::Pacer;
use super::throttling::Throttling;
use super::window::Window;
use crate::base::metrics::Metrics;
use crate::base::runtime::Runtime;

pub type Failure = Box<dyn std::error::Error + Send + Sync>;
pub type Attempt<T> = Result<T, Failure>;

/// The slowest transfer that is not yet suspicious: half of what one connection to S3 moves.
const BYTES_PER_SECOND: f64 = 45e6;
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
/// A quota that is used up does not come back within a round trip.
const THROTTLED_BACKOFF: Duration = Duration::from_millis(100);
const LONGEST_BACKOFF: Duration = Duration::from_millis(500);
/// Keeps a fast store from being asked twice for every hiccup, and a slow one from never being.
const HEDGE_DELAYS: std::ops::Range<Duration> = Duration::from_millis(20)..Duration::from_secs(1);
/// A request that takes this long makes the node test its way to the store.
const STALL: Duration = Duration::from_millis(500);
/// Copies in flight in one lane. In a burst that fills the node's network every request is slow, and
/// copying them all, again and again, would keep it full.
const COPIES_IN_FLIGHT: usize = 96;

/// One class of requests, with its own cap and its own idea of "slow".
pub struct Lane {
    in_flight: Semaphore,
    window: Window,
    copies: Arc<Semaphore>,
    /// The share of requests that should finish without a copy.
    quantile: f64,
    hedge_delay: Mutex<Duration>,
    least_delay: Duration,
    longest_throttled_backoff: Duration,
    /// How many times the store's deadline a request may take.
    deadlines: u32,
}

impl Lane {
    pub fn new(in_flight: usize, quantile: f64) -> Self {
        Lane {
            in_flight: Semaphore::new(in_flight),
            window: Window::new(in_flight),
            copies: Arc::new(Semaphore::new(COPIES_IN_FLIGHT)),
            quantile,
            hedge_delay: Mutex::new(Duration::from_millis(80)),
            least_delay: HEDGE_DELAYS.start,
            longest_throttled_backoff: LONGEST_BACKOFF,
            deadlines: 1,
        }
    }

    /// For the reads of long jobs, in which one request that fails wastes thousands that did not.
    pub fn bulk(in_flight: usize) -> Self {
        Lane { deadlines: 4, ..Lane::patient(in_flight) }
    }

    /// For bursts that fill the node's own network, where a copy only makes the rest slower.
    pub fn patient(in_flight: usize) -> Self {
        let least_delay = HEDGE_DELAYS.end / 2;
        Lane { hedge_delay: Mutex::new(least_delay), least_delay, ..Lane::new(in_flight, 0.98) }
    }

    pub async fn until_it_has_room(&self) {
        drop((self.in_flight.acquire().await, self.window.enter().await));
    }

    /// For the few requests that acknowledgements wait on, which must be first to find the quota back.
    pub fn urgent(self) -> Self {
        Lane { longest_throttled_backoff: THROTTLED_BACKOFF, ..self }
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
    pub pacer: Pacer,
}

impl Racer {
    pub fn new(runtime: Runtime, metrics: Metrics, deadline: Duration, pacer: Pacer) -> Self {
        Racer { runtime, metrics, deadline, pacer }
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
        self.race(lane, None, bytes, attempt).await
    }

    /// Like [`Self::run`], for attempts that write to `path`.
    pub async fn write<T, F>(
        &self,
        lane: &Lane,
        path: &Path,
        bytes: usize,
        attempt: impl Fn() -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Attempt<T>> + Send + 'static,
    {
        self.pacer.wait_for_turn(path).await;
        self.race(lane, Some(path), bytes, attempt).await
    }

    /// Counts a failed attempt, and learns from it.
    pub fn note_failure(&self, error: &Failure, written: Option<&Path>) -> Option<Throttling> {
        self.metrics.store_errors.inc();
        let throttling = Throttling::of(&**error)?;
        self.metrics.store_throttled.inc();
        if let (Throttling::TooManyRequests, Some(path)) = (throttling, written) {
            self.pacer.learn_limit();
            self.pacer.note_write(path);
        }
        Some(throttling)
    }

    /// With `written`, the caller has taken its turn at that name.
    pub async fn race<T, F>(
        &self,
        lane: &Lane,
        written: Option<&Path>,
        bytes: usize,
        attempt: impl Fn() -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Attempt<T>> + Send + 'static,
    {
        let crowded = |_| Error::overloaded("too many requests are waiting for the object store");
        let admission = async { (lane.in_flight.acquire().await, lane.window.enter().await) };
        let (_permit, mut place) = timeout(self.deadline, admission).await.map_err(crowded)?;
        let transfer = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
        let spacing = || written.map_or(Duration::ZERO, |_| self.pacer.interval());
        // A throttled lane repeats only a request that seems lost.
        let least_patience = || spacing().max(HEDGE_DELAYS.end * lane.window.is_throttled().into());
        let mut patience = *lane.hedge_delay.lock() + transfer;
        let deadline = Instant::now() + lane.deadlines * self.deadline + 4 * transfer;
        let mut next_attempt = Instant::now() + patience;
        let stalled = Instant::now() + STALL + 4 * transfer;
        let start = |copy: Option<OwnedSemaphorePermit>| {
            written.inspect(|path| self.pacer.note_write(path));
            attempt().inspect(move |_| drop(copy))
        };
        let (mut attempts, mut started) = (FuturesUnordered::from_iter([start(None)]), Instant::now());
        let (mut backoff, mut cause, mut observed) = (FIRST_BACKOFF, "no reply".into(), false);
        loop {
            tokio::select! {
                biased;
                Some(result) = attempts.next() => match result {
                    Ok(value) => {
                        lane.window.note_success(started.elapsed());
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
                        if self.note_failure(&error, written).is_some() {
                            lane.window.note_refusal();
                            backoff = backoff.clamp(THROTTLED_BACKOFF, lane.longest_throttled_backoff);
                        }
                        (cause, observed) = (error, true);
                        next_attempt = Instant::now() + self.runtime.jitter(backoff);
                        backoff = LONGEST_BACKOFF.min(2 * backoff);
                    }
                },
                () = sleep_until(next_attempt.min(deadline)) => {
                    if Instant::now() >= deadline {
                        self.metrics.store_timeouts.inc();
                        return Err(Error::unavailable(format!("the object store does not answer: {cause}")));
                    }
                    if !std::mem::replace(&mut observed, true) {
                        lane.observe(true);
                    }
                    self.metrics.store_stalls.inc_by((Instant::now() >= stalled).into());
                    if attempts.is_empty() {
                        drop(place);
                        place = timeout_at(deadline, lane.window.enter()).await.map_err(crowded)?;
                        if let Some(path) = written {
                            timeout_at(deadline, self.pacer.wait_for_turn(path)).await.map_err(crowded)?;
                        }
                        attempts.push(start(None));
                    } else if started.elapsed() < least_patience() {
                        next_attempt = started + least_patience();
                        continue;
                    } else if let Ok(copy) = lane.copies.clone().try_acquire_owned() {
                        self.metrics.store_hedges.inc();
                        attempts.push(start(Some(copy)));
                    }
                    started = Instant::now();
                    next_attempt = started + patience;
                    patience = (2 * patience).min(HEDGE_DELAYS.end + 2 * transfer);
                }
            }
        }
    }
}
