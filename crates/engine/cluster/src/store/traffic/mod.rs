//! Runs each idempotent store request to an end, in a way that never answers slowness with more load.
//!
//! 1. The request waits for its [`Class`]'s `quota`, and for room on the node's [`Link`].
//! 2. It is sent, and if it is slow it `race`s against a `hedge`.
//! 3. If it fails, it is sent again after a pause, until its `deadline`. Writes to one name keep their `pace`.

mod attempt;
mod deadline;
mod hedge;
mod pace;
mod quota;
mod race;
#[cfg(test)]
mod tests;
mod usual_time;

use std::any::Any;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

pub use attempt::{has_lost_its_race, is_hedge, is_urgent, note_empty_reply, watched};
use deadline::Deadline;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use hedge::{DELAYS, Hedging};
use object_store::path::Path;
use pace::Pacer;
pub use pace::REWRITE_INTERVAL;
use parking_lot::Mutex;
use quota::{LEAST_LIMIT, Permits, Quotas};
use race::{End, Race};
use rootline_macros::boxed;
use rootline_protocol::{Error, Result, Role};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::liveness::Exchange;
use super::replies::{NO_REPLY, Throttling, given_up, says_full};
use crate::base::limits::{COMMAND_DEADLINE, LARGE_BYTES, PROMPT, REFUSAL_DEADLINE, STORE_DEADLINE, percent};
use crate::base::{Backoff, Link, Load, QUEUED, Rank, Runtime, Settings, Stage, Transfer, transfer_time};
use crate::format::names::PROBES;
use crate::format::slot::PRELUDE_BYTES;
pub use usual_time::UsualTime;

pub type Failure = Box<dyn std::error::Error + Send + Sync>;
pub type Attempt<T> = Result<T, Failure>;
type Answer = Box<dyn Any + Send>;
type Sender<'a> = &'a (dyn Fn() -> BoxFuture<'static, Attempt<Answer>> + Sync);

const RETRIES: Backoff = Backoff::new(Duration::from_millis(10), PROMPT);
/// A quota that is used up does not come back within a round trip.
const THROTTLED_PAUSE: Duration = Duration::from_millis(100);
/// A slot's first copy usually takes 50 ms on S3. If it takes longer than this, the owner's cores, its link or the store are
/// full, and more bytes would only slow it further.
const QUICK_FIRST_COPY: Duration = Duration::from_millis(80);
/// What all nodes together have at a store in one lane, while stalls are usual there. Each is a connection, and a store
/// that slows down under them would gather more and more.
const MOST_AT_A_SLOW_STORE: usize = 4096;
/// For each class, how long what is in flight may need the link when another transfer starts.
static HORIZONS: [Duration; CLASSES] = {
    let commits = percent(REFUSAL_DEADLINE, 200);
    [commits, commits, commits, REFUSAL_DEADLINE, percent(QUEUED, 250), QUEUED, QUEUED]
};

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
            Rank::Serving | Rank::Matching | Rank::Scanning => self,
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
            (true, Stage::Serving | Stage::Scanning) => 4,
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
    pub is_listing: bool,
}

impl<'a> Request<'a> {
    pub fn read(class: Class, path: &'a Path, bytes: usize) -> Self {
        Request { class, path, bytes, is_write: false, is_listing: false }
    }

    pub fn write(class: Class, path: &'a Path, bytes: usize) -> Self {
        Request { class, path, bytes, is_write: true, is_listing: false }
    }

    fn is_large_upload(self) -> bool {
        self.is_write && self.bytes >= LARGE_BYTES
    }

    fn is_probe(self) -> bool {
        self.path.as_ref().starts_with(PROBES)
    }

    /// Records never wait for the link.
    fn load(self) -> Load {
        let is_record = matches!(self.class, Class::Liveness | Class::Record);
        Load { priority: self.class as usize, bytes: if is_record { 0 } else { self.bytes } }
    }
}

/// One class's reads or its writes, which a store has separate quotas for.
struct Lane {
    most_in_flight: usize,
    quotas: Quotas,
    hedging: Mutex<Hedging>,
}

pub struct Traffic {
    pub runtime: Runtime,
    pub pacer: Pacer,
    /// The requests that have stalled since this was taken, and the key of the largest.
    pub stalled: Mutex<Option<(Exchange, Path)>>,
    deadline: Duration,
    lookup_wait: Duration,
    /// Both of these are for reads, then for writes.
    lanes: [[Lane; 2]; CLASSES],
    pub links: [Link; 2],
    next_hedge_on_a_full_link: Mutex<Instant>,
    /// When a request last succeeded.
    pub answered: Mutex<Instant>,
    pub answers: AtomicUsize,
    /// The attempts to which the store has said that it is full.
    pub refusals_for_room: AtomicU64,
    /// When the newest slot was cut, until it is acknowledged.
    pub open_slot: Mutex<Option<Instant>>,
    pub last_commit: Mutex<Option<Instant>>,
    pub prompt_commit: Mutex<Option<Instant>>,
    /// A commit waits for two keys and for all earlier slots, so a few slow keys make most commits slow. A slot's first copy
    /// waits only for the faster key. If that is slow again and again, the cause is the node's cores, its link or its store.
    pub first_copies: Mutex<UsualTime>,
    pub failed_commit: Mutex<Option<Instant>>,
    /// When this node's log last cut a slot that writers await.
    pub awaited_slot: Mutex<Option<Instant>>,
    share_of_a_slow_store: AtomicUsize,
}

impl Traffic {
    pub fn new(runtime: Runtime, settings: &Settings, role: Role) -> Self {
        let lane = |most_in_flight, share, least_delay| {
            [(); 2].map(|()| Lane {
                most_in_flight,
                quotas: Quotas::new(most_in_flight),
                hedging: Hedging::new(share, least_delay).into(),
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
        Traffic {
            runtime,
            pacer: Pacer::new(settings.one_write_a_second),
            stalled: Mutex::default(),
            deadline: settings.store_deadline,
            lookup_wait: settings.lookup_wait,
            lanes,
            links: [(); 2].map(|()| Link::new(&HORIZONS, usize::MAX)),
            next_hedge_on_a_full_link: Instant::now().into(),
            answered: Instant::now().into(),
            answers: 0.into(),
            refusals_for_room: 0.into(),
            open_slot: Mutex::default(),
            last_commit: Mutex::default(),
            prompt_commit: Mutex::default(),
            first_copies: Mutex::default(),
            failed_commit: Mutex::default(),
            awaited_slot: Mutex::default(),
            share_of_a_slow_store: MOST_AT_A_SLOW_STORE.into(),
        }
    }

    /// So many `nodes` use so many `stores`.
    pub fn share(&self, stores: usize, nodes: usize) {
        let share = MOST_AT_A_SLOW_STORE * stores / nodes.max(1);
        self.share_of_a_slow_store.store(share.max(LEAST_LIMIT), Relaxed);
    }

    /// Waits until no read of the class is queueing.
    pub async fn until_it_has_room(&self, class: Class) {
        self.lanes[class as usize][0].quotas.until_it_has_room().await;
    }

    pub fn slow_read(&self, class: Class) -> Duration {
        self.lanes[class as usize][0].hedging.lock().delay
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
    async fn drive(&self, request: Request<'_>, send: Sender<'_>) -> Result<Answer> {
        let (Request { class, path, bytes, is_write, .. }, quotas) = (request, &self.lane(request).quotas);
        let (since, patience) =
            (Instant::now(), class.deadlines() * self.deadline + 4 * transfer_time(bytes));
        let (mut retries, mut cause) = (RETRIES, Failure::from(NO_REPLY));
        'queue: loop {
            let (mut permits, mut transfer) = self.enter(request, since).await?;
            let mut deadline = Deadline::new(patience, bytes * usize::from(is_write));
            let mut race = Race::new(self, request, send);
            loop {
                let sent = Instant::now();
                match race.run(transfer, &mut deadline).await {
                    End::Answered(answer) => {
                        *self.answered.lock() = Instant::now();
                        self.answers.fetch_add(1, Relaxed);
                        quotas.note_success(path, sent.elapsed().min(DELAYS.end));
                        if is_write {
                            self.pacer.note_answer(path);
                        }
                        return Ok(answer);
                    }
                    End::Yielded => continue 'queue,
                    End::TimedOut => break 'queue,
                    End::Failed(failure) => cause = failure,
                }
                deadline.note_failure();
                let mut pause = retries.pause(&self.runtime);
                if self.note_failure(&cause, request) {
                    quotas.note_refusal(path, &mut permits);
                    // Acknowledgements wait for the first classes, so those are the first to find the quota back.
                    pause = self.runtime.jitter(THROTTLED_PAUSE).max(pause * (class > Class::Record).into());
                }
                if deadline.sent.elapsed() + pause >= PROMPT {
                    self.note_stall(request, deadline.sent);
                }
                let again = async {
                    sleep(pause).await;
                    drop(permits);
                    if is_write {
                        self.pacer.wait_for_turn(path).await;
                    }
                    self.enter(request, since).await
                };
                let Ok(entered) = timeout_at(deadline.at(), again).await else { break 'queue };
                (permits, transfer) = entered?;
            }
        }
        self.runtime.metrics.store_timeouts.inc();
        if class == Class::Commit {
            *self.failed_commit.lock() = Some(Instant::now());
        }
        Err(given_up(&*cause))
    }

    /// Only a lookup is refused for a full link. Others wait for the transfers before them, each of which ends.
    async fn enter(&self, request: Request<'_>, since: Instant) -> Result<(Permits, Transfer)> {
        let (Lane { most_in_flight, quotas, hedging }, class) = (self.lane(request), request.class);
        let is_store_slow = class > Class::Commit && hedging.lock().delay > PROMPT;
        let share = if is_store_slow { self.share_of_a_slow_store.load(Relaxed) } else { usize::MAX };
        quotas.allow(share.min(*most_in_flight));
        let crowded = |_| Error::overloaded("too many requests are waiting for the object store");
        let permits =
            timeout(class.deadlines() * self.deadline, quotas.enter(request.path)).await.map_err(crowded)?;
        let transfer = self.link(request).enter(request.load(), since);
        let transfer = match class {
            Class::Lookup => timeout(self.lookup_wait, transfer).await.map_err(crowded)?,
            _ => transfer.await,
        };
        Ok((permits, transfer))
    }

    /// Whether the request gets its hedge at once, since an awaited slot's acknowledgement waits for it: a copy of the slot, a
    /// record of the log's end, or a look at a slot. The faster of two takes three fifths of the time. A slow store gets no more for it.
    fn is_sent_twice(&self, request @ Request { class, bytes, is_write, .. }: Request) -> bool {
        // guard slow-owners-send-slots-once (units): `took < QUICK_FIRST_COPY` -> `$ || true`
        let has_room = || self.first_copies.lock().usual().is_some_and(|took| took < QUICK_FIRST_COPY);
        let is_of_a_commit = || match class {
            Class::Commit => self.pacer.interval().is_zero() && (bytes < LARGE_BYTES || has_room()),
            _ => class == Class::Record && !is_write && bytes == PRELUDE_BYTES as usize,
        };
        self.awaited_slot.lock().is_some_and(|cut| cut.elapsed() < PROMPT)
            && is_of_a_commit()
            && self.lane(request).hedging.lock().delay < PROMPT
    }

    fn lane(&self, request: Request) -> &Lane {
        // guard commit-lane: add `if request.class == Class::Commit { return &self.lanes[Class::Lookup as usize][0]; }`
        &self.lanes[request.class as usize][usize::from(request.is_write)]
    }

    fn link(&self, request: Request) -> &Link {
        &self.links[usize::from(request.is_write)]
    }

    fn note_stall(
        &self,
        request @ Request { class, path, bytes, is_write, is_listing }: Request,
        sent: Instant,
    ) {
        self.runtime.metrics.store_stalls.inc();
        if class == Class::Commit && sent.elapsed() > COMMAND_DEADLINE - STORE_DEADLINE {
            *self.failed_commit.lock() = Some(Instant::now());
        }
        if !request.is_probe() {
            let bytes = bytes * usize::from(!class.can_wait() && !is_listing);
            let new = (Exchange { bytes, reads: bytes > 0 && !is_write, lists: is_listing }, path.clone());
            let stalled = &mut *self.stalled.lock();
            let all = stalled.iter().fold(new.0, |all, (earlier, _)| all.with(*earlier));
            *stalled = stalled.take().max(Some(new)).map(|(_, path)| (all, path));
        }
    }

    /// Counts a failed attempt, and says whether it was throttled.
    fn note_failure(&self, error: &Failure, request: Request) -> bool {
        let throttling = Throttling::of(&**error);
        self.runtime.metrics.store_errors.inc();
        self.refusals_for_room.fetch_add(says_full(&**error).into(), Relaxed);
        self.runtime.metrics.store_throttled.inc_by(throttling.is_some().into());
        if throttling == Some(Throttling::TooManyRequests) && request.is_write {
            self.pacer.learn_limit();
            self.pacer.note_write(request.path);
        }
        throttling.is_some()
    }
}
