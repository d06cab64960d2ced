//! Runs each idempotent store request to an end, in a way that never answers slowness with more load.
//!
//! A request has a [`Class`], and goes through four steps:
//! 1. It takes a place in its class's `window`, which narrows while the store throttles its tree, or is slow in a large cluster.
//! 2. If its class can wait, or it is a large commit or lookup, it waits for room on the node's `link`, which earlier classes get first.
//! 3. It is sent. If it fails, it is sent again after a pause. Writes to one name keep their `pace`.
//! 4. If it is slow, it is raced against one of a few `copies`. Those wait longer under throttling, and on a
//!    full link.
//!
//! A request that someone waits for is given up after the store's deadline. A job's request has sixteen times
//! as long, since its failure would waste thousands that succeeded. A large commit that has met no failure goes
//! on while the store answers other requests: its bytes are probably moving, and would only be sent again.
//! It may be lost all the same, so it has one copy, which is begun afresh from time to time.
//! A read goes on during the `arrival` of its body. Its copies are `trials` of whether only its connection is slow.

mod arrival;
mod copies;
mod inflow;
mod link;
mod pace;
mod stalls;
#[cfg(test)]
mod tests;
mod trials;
mod window;

use std::any::Any;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use arrival::watched;
use arrival::{ARRIVAL, Arrival};
use copies::{Copies, DELAYS, HAS_LOST, IS_COPY};
pub use copies::{has_lost_its_race, is_copy_of_slow_request};
use futures::future::{AbortHandle, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use inflow::Inflow;
use link::{LARGE_WRITE_BYTES, Link, is_large_commit};
use object_store::path::Path;
use pace::Pacer;
pub use pace::REWRITE_INTERVAL;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result, Role};
use stalls::Stalls;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use trials::{Trial, Trials};
use window::{NARROWEST, Windows};

use super::replies::{Throttling, given_up};
use crate::base::{Rank, Runtime, Settings, Stage};

pub type Failure = Box<dyn std::error::Error + Send + Sync>;
pub type Attempt<T> = Result<T, Failure>;
type Answer = Box<dyn Any + Send>;

const BACKOFFS: std::ops::Range<Duration> = Duration::from_millis(10)..Duration::from_millis(500);
/// A quota that is used up does not come back within a round trip.
const THROTTLED_BACKOFF: Duration = Duration::from_millis(100);
/// A request that takes this long makes the node test its way to the store.
const STALL: Duration = Duration::from_millis(500);
/// What all nodes together have at a store in one lane, while stalls are usual there. Each is a connection, and a store
/// that slows down under them would gather more and more.
const CROWDED_PLACES: usize = 4096;
/// The loser of a race is left to finish, which keeps its connection, unless it has this many bytes or the link is slow.
const DROPPED_BYTES: usize = 1 << 20;

/// A large commit's share of the link is taken to be at least this, for less than the HTTP client's own limit.
const LEAST_BYTES_A_SECOND: f64 = 4e3;
const LONGEST_COMMIT: Duration = Duration::from_secs(280);
/// It may be lost all the same, so a copy follows at least this often.
const LONGEST_WITHOUT_COPY: Duration = Duration::from_secs(40);

/// In the order in which they get the link. Each has places of its own, so no backlog holds up another class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Liveness,
    Commit,
    /// Manifests, descriptors and listings.
    Record,
    /// Of a query or an append.
    Lookup,
    LogMerge,
    /// A partition's other jobs, and scans.
    Bulk,
    Derived,
}

const CLASSES: usize = Class::Derived as usize + 1;

impl Class {
    /// This one, unless the task works for a job.
    pub fn outside_jobs(self) -> Class {
        match Stage::current().rank() {
            Rank::Serving | Rank::Matching => self,
            Rank::LogMerge => Class::LogMerge,
            Rank::Upkeep => Class::Bulk,
            Rank::Derived => Class::Derived,
        }
    }

    fn can_wait(self) -> bool {
        self >= Class::LogMerge
    }

    /// How many times the store's deadline a request may take.
    fn deadlines(self) -> u32 {
        match (self.can_wait(), Stage::current()) {
            (false, _) => 1,
            (true, Stage::Serving) => 4,
            (true, _) => 16,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub class: Class,
    pub path: &'a Path,
    /// About how many it moves.
    pub bytes: usize,
    pub is_write: bool,
}

impl<'a> Request<'a> {
    pub fn read(class: Class, path: &'a Path, bytes: usize) -> Self {
        Request { class, path, bytes, is_write: false }
    }

    pub fn write(class: Class, path: &'a Path, bytes: usize) -> Self {
        Request { class, path, bytes, is_write: true }
    }
}

/// One class's reads or its writes, which a store has separate quotas for.
struct Lane {
    places: usize,
    window: Windows,
    copies: Copies,
}

pub struct Traffic {
    pub runtime: Runtime,
    pub pacer: Pacer,
    pub stalls: Stalls,
    deadline: Duration,
    /// Both of these are for reads, then for writes.
    lanes: [[Lane; 2]; CLASSES],
    links: [Link; 2],
    last_success: Mutex<Instant>,
    trials: Trials,
    pub inflow: Inflow,
    places_when_crowded: AtomicUsize,
}

/// At the slowest speed that is not yet suspicious: half of what one connection to S3 moves.
fn transfer_time(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / 45e6)
}

impl Traffic {
    pub fn new(runtime: Runtime, settings: &Settings, role: Role) -> Self {
        let lane = |places, share, least_delay| {
            [(); 2].map(|()| Lane {
                places,
                window: Windows::new(places),
                copies: Copies::new(share, least_delay),
            })
        };
        let (prompt, patient, reads) = (DELAYS.start, DELAYS.end / 2, settings.store_reads_in_flight);
        // A path waits for the slowest read of each of its rounds. An append's reads cost scarce CPU.
        let slow_lookups = if role == Role::Query { 0.25 } else { 0.1 };
        let lanes = [
            lane(16, 0.02, patient),
            lane(512, 0.1, prompt),
            lane(256, slow_lookups, prompt),
            lane(reads, slow_lookups, prompt),
            lane(256.min(reads), 0.02, patient),
            lane(512.min(reads), 0.02, patient),
            lane(256.min(reads), 0.02, patient),
        ];
        let (pacer, deadline) = (Pacer::new(settings.one_write_a_second), settings.store_deadline);
        Traffic {
            runtime,
            pacer,
            stalls: Stalls::default(),
            deadline,
            lanes,
            links: Default::default(),
            last_success: Instant::now().into(),
            trials: Trials::default(),
            inflow: Inflow::default(),
            places_when_crowded: CROWDED_PLACES.into(),
        }
    }

    /// So many `nodes` use so many `stores`.
    pub fn share(&self, stores: usize, nodes: usize) {
        self.places_when_crowded.store((CROWDED_PLACES * stores / nodes.max(1)).max(NARROWEST), Relaxed);
    }

    /// How many uploads may share the link now, with their copies.
    pub fn uploads_in_flight(&self) -> u32 {
        2 * self.links[1].shares()
    }

    /// Waits until no read of the class is queueing.
    pub async fn until_it_has_room(&self, class: Class) {
        self.lanes[class as usize][0].window.until_it_has_room().await;
    }

    /// The first answer from any `attempt`.
    pub async fn run<T, F>(&self, request: Request<'_>, attempt: impl Fn() -> F + Sync) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Attempt<T>> + Send + 'static,
    {
        if request.is_write {
            self.pacer.wait_for_turn(request.path).await;
        }
        self.run_in_turn(request, attempt).await
    }

    /// For a writer that has taken its turn at the name.
    pub async fn run_in_turn<T, F>(&self, request: Request<'_>, attempt: impl Fn() -> F + Sync) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Attempt<T>> + Send + 'static,
    {
        let erased = || attempt().map_ok(|value| Box::new(value) as Answer).boxed();
        let answer = self.drive(request, &erased).await?;
        Ok(*answer.downcast().expect("every attempt has the same type"))
    }

    /// The request loop. It is not generic, so that it is compiled only once.
    #[boxed]
    async fn drive(
        &self,
        request: Request<'_>,
        attempt: &(dyn Fn() -> BoxFuture<'static, Attempt<Answer>> + Sync),
    ) -> Result<Answer> {
        let (Request { class, path, bytes, is_write }, metrics) = (request, &self.runtime.metrics);
        let (direction, written) = (usize::from(is_write), is_write.then_some(path));
        let (Lane { places, window, copies }, link) =
            (&self.lanes[class as usize][direction], &self.links[direction]);
        let is_crowded = class > Class::Commit && copies.delay() > STALL;
        window.open_to(if is_crowded {
            self.places_when_crowded.load(Relaxed).min(*places)
        } else {
            *places
        });
        let (allowed, transfer) = (class.deadlines() * self.deadline, transfer_time(bytes));
        let crowded = |_| Error::overloaded("too many requests are waiting for the object store");
        let enter = || async { (window.enter(path).await, link.enter(class, bytes).await) };
        let is_large_commit = is_large_commit(class, bytes);
        let is_large_write = is_write && bytes >= LARGE_WRITE_BYTES;
        // It waits only for other commits, each of which ends.
        let mut place = match is_large_commit {
            true => enter().await,
            false => timeout(allowed, enter()).await.map_err(crowded)?,
        };

        // While the store or the link is short, only a request that seems lost is repeated.
        let least_patience = |sent: Instant, copied: Instant| {
            let is_short = window.is_throttled(path) || link.is_full();
            let spacing = written.map_or(Duration::ZERO, |_| self.pacer.interval());
            // A copy may be moving too, so each is given longer than the last.
            let age = copied.saturating_duration_since(sent);
            let moving = (2 * link.commit_time(bytes, sent)).max((4 * age).min(self.deadline)).max(age / 4);
            let moving = moving.min(LONGEST_WITHOUT_COPY) * is_large_commit.into();
            spacing.max((DELAYS.end + 4 * transfer) * is_short.into()).max(moving)
        };
        let (mut arrival, mut trial) = (Arrival::new(&self.inflow), None::<Trial>);
        let start = |is_copy, arrival: &Arrival| {
            metrics.store_hedges.inc_by(u64::from(is_copy));
            metrics.store_hedged_bytes.inc_by(bytes as u64 * u64::from(is_copy));
            written.inspect(|path| self.pacer.note_write(path));
            let began = Instant::now();
            let attempt = ARRIVAL.scope(arrival.clone(), IS_COPY.scope(is_copy, attempt()));
            abortable(attempt.map(move |result| (result, is_copy, began)))
        };
        let (mut attempts, mut sent) =
            (FuturesUnordered::from_iter([start(false, &arrival).0]), Instant::now());
        let mut only_copy = None::<AbortHandle>;
        let (mut deadline, stalled) = (sent + allowed + 4 * transfer, sent + STALL + 4 * transfer);
        let at_least_speed = Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_A_SECOND);
        let mut moves_until = is_large_commit.then(|| sent + LONGEST_COMMIT.min(allowed + at_least_speed));
        let (mut patience, mut backoff) = (copies.delay() + transfer, BACKOFFS.start);
        // guard hedging: `sent + patience` -> `deadline`
        let (mut next_attempt, mut copied) = (sent + patience, sent);
        let (mut cause, mut is_noted, mut needs_retry) = (Failure::from("no reply"), false, false);
        loop {
            tokio::select! {
                biased;
                Some(ended) = attempts.next() => match ended {
                    Err(_replaced) => {}
                    Ok((Ok(value), _, began)) => {
                        *self.last_success.lock() = Instant::now();
                        window.note_success(path, copied.elapsed());
                        place.1.note_success(sent.elapsed(), began.elapsed());
                        if !is_noted {
                            copies.note_request(bytes, false);
                        }
                        if let Some(trial) = trial {
                            trial.end_early(&arrival);
                        }
                        let on_the_link = if is_large_write { began.elapsed() } else { arrival.time() };
                        if !attempts.is_empty() && bytes < DROPPED_BYTES && on_the_link < STALL {
                            self.runtime.spawn(HAS_LOST.scope((), timeout(self.deadline, attempts.count())));
                        }
                        return Ok(value);
                    }
                    Ok((Err(error), is_copy, _)) => {
                        only_copy.take_if(|_| is_copy);
                        if self.note_failure(&error, written) {
                            window.note_refusal(path, &mut place.0);
                            // Acknowledgements wait for these, so they are the first to find the quota back.
                            let longest = if class <= Class::Record { THROTTLED_BACKOFF } else { BACKOFFS.end };
                            backoff = backoff.clamp(THROTTLED_BACKOFF, longest);
                        }
                        moves_until = None;
                        // A copy that is still open may never be sent.
                        (cause, is_noted, needs_retry) = (error, true, needs_retry || !is_copy);
                        next_attempt = Instant::now() + self.runtime.jitter(backoff);
                        backoff = BACKOFFS.end.min(2 * backoff);
                    }
                },
                () = sleep_until(trial.as_ref().map_or(deadline, |trial| trial.ends)), if trial.is_some() => {
                    trial.take().expect("the branch needs one").judge(&mut arrival);
                }
                () = sleep_until(next_attempt.min(deadline)) => {
                    if let Some(latest) = moves_until {
                        deadline = deadline.max(latest.min(*self.last_success.lock() + self.deadline));
                    }
                    let arrives_until = arrival.lasts_until();
                    deadline = arrives_until.map_or(deadline, |until| deadline.max(until.min(arrival.asked + LONGEST_COMMIT)));
                    if Instant::now() >= deadline {
                        place.1.note_end(sent.elapsed());
                        metrics.store_timeouts.inc();
                        return Err(given_up(&*cause));
                    }
                    if !std::mem::replace(&mut is_noted, true) {
                        copies.note_request(bytes, true);
                    }
                    if Instant::now() >= stalled {
                        metrics.store_stalls.inc();
                        self.stalls.note(class, bytes);
                    }
                    let copy_due = copied + least_patience(sent, copied);
                    if std::mem::take(&mut needs_retry) {
                        drop(place);
                        place = timeout_at(deadline, enter()).await.map_err(crowded)?;
                        if let Some(path) = written {
                            timeout_at(deadline, self.pacer.wait_for_turn(path)).await.map_err(crowded)?;
                        }
                        sent = Instant::now();
                        attempts.push(start(false, &arrival).0);
                    } else if Instant::now() < copy_due {
                        // Meanwhile its stalls have the node test the store.
                        next_attempt = if is_large_commit { copy_due.min(Instant::now() + DELAYS.end) } else { copy_due };
                        continue;
                    } else if arrives_until.is_some() {
                        let send = |beside: &Arrival| {
                            let may_copy = link.has_room_for_copy(class, bytes) && copies.try_spend(bytes);
                            let (copy, handle) = may_copy.then(|| start(true, beside))?;
                            attempts.push(copy);
                            Some(handle)
                        };
                        trial = trial.or_else(|| self.trials.begin(&arrival, send));
                    } else if link.has_room_for_copy(class, bytes)
                        && (is_large_commit && only_copy.is_some() && sent.elapsed() >= self.deadline / 2
                            || copies.try_spend(bytes))
                    {
                        let (copy, handle) = start(true, &arrival);
                        attempts.push(copy);
                        only_copy.inspect(AbortHandle::abort);
                        only_copy = is_large_write.then_some(handle);
                    }
                    copied = Instant::now();
                    next_attempt = copied + patience;
                    patience = (2 * patience).min(class.deadlines() * DELAYS.end + 2 * transfer);
                }
            }
        }
    }

    /// Counts a failed attempt, and says whether it was throttled.
    fn note_failure(&self, error: &Failure, written: Option<&Path>) -> bool {
        let throttling = Throttling::of(&**error);
        self.runtime.metrics.store_errors.inc();
        self.runtime.metrics.store_throttled.inc_by(throttling.is_some().into());
        if let (Some(Throttling::TooManyRequests), Some(path)) = (throttling, written) {
            self.pacer.learn_limit();
            self.pacer.note_write(path);
        }
        throttling.is_some()
    }
}
