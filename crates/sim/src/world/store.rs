//! A store request's trip to the bucket and back, and all that can go wrong on the way.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use object_store::path::Path;
use object_store::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Bucket, Dice, Mishap, Network, Trap, World};

/// The longest random hold: longer than any of the engine's timeouts and leases.
const HOLD_MS: u64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Get,
    List,
    Put,
    /// A put with If-None-Match.
    Create,
    /// A put with If-Match.
    Swap,
    Delete,
}

#[derive(Clone, Debug)]
pub struct Request {
    pub caller: Arc<str>,
    pub verb: Verb,
    pub key: Path,
    pub range: Option<Range<u64>>,
    pub uploaded_bytes: usize,
}

impl Request {
    pub fn is_write(&self) -> bool {
        !matches!(self.verb, Verb::Get | Verb::List)
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:?} {}", self.caller, self.verb, self.key)?;
        self.range.iter().try_for_each(|range| write!(f, " {range:?}"))
    }
}

#[derive(Clone, Debug, Default)]
pub struct StoreFaults {
    /// The longest ordinary trip, one way.
    pub latency_ms: u64,
    /// Adds the delays of the stand-in store's `s3` profile.
    pub is_like_s3: bool,
    pub rates: Vec<(Mishap, f64)>,
    pub outage: bool,
    /// The most keys in a page of a listing, if not S3's 1,000.
    pub short_pages: Option<usize>,
    pub slow_keys: Option<SlowKeys>,
    /// Added to each request of a node.
    pub slow_callers: BTreeMap<String, Duration>,
}

/// As when one of the store's shards is busy: every request for one key in so many takes longer.
#[derive(Clone, Copy, Debug)]
pub struct SlowKeys {
    pub one_in: u64,
    /// Decides which keys.
    pub salt: u64,
    pub delay: Duration,
}

impl SlowKeys {
    pub fn include(&self, key: &str) -> bool {
        xxh3_64_with_seed(key.as_bytes(), self.salt).is_multiple_of(self.one_in)
    }
}

#[derive(Default)]
pub struct Store {
    pub bucket: Mutex<Bucket>,
    /// Processes take the bucket for so many stores, if it is not one.
    pub stripes: Mutex<Option<usize>>,
    pub faults: Mutex<StoreFaults>,
    /// How far its clock is ahead.
    pub clock_error_ms: Mutex<u64>,
    /// Whether a delete of anything that is needed fails the story.
    pub checks_deletes: Mutex<bool>,
    /// With this, each name takes one write a second, even one whose condition fails.
    pub last_writes: Mutex<Option<std::collections::BTreeMap<Path, Duration>>>,
    traps: Mutex<Vec<Trap>>,
    /// The keys of writes that were held back. One may land after all work on its tree has ended.
    pub stragglers: Mutex<BTreeSet<String>>,
    /// When each key was last created.
    creations: Mutex<BTreeMap<Path, Instant>>,
    /// Each ends when a held write has.
    writes: Mutex<Vec<oneshot::Receiver<()>>>,
    /// Every request so far.
    pub history: Mutex<Vec<Request>>,
}

impl Store {
    /// Catches the next request that `chooses` accepts.
    pub fn trap_next(
        &self,
        mishap: Mishap,
        chooses: impl Fn(&Request) -> bool + Send + Sync + 'static,
    ) -> Trap {
        self.set(Trap::new(mishap, 1, chooses))
    }

    /// Catches every request that `chooses` accepts, until released.
    pub fn trap_all(
        &self,
        mishap: Mishap,
        chooses: impl Fn(&Request) -> bool + Send + Sync + 'static,
    ) -> Trap {
        self.set(Trap::new(mishap, usize::MAX, chooses))
    }

    /// The requests that any process makes while `period` runs.
    pub async fn requests_during(&self, period: impl Future<Output = ()>) -> Vec<Request> {
        let before = self.history.lock().len();
        period.await;
        self.history.lock()[before..].to_vec()
    }

    /// Waits for the writes that are being held back.
    pub async fn all_writes_landed(&self) {
        let writes = std::mem::take(&mut *self.writes.lock());
        futures::future::join_all(writes).await;
    }

    /// The time that a write of so many bytes, or a read, takes besides its trips.
    pub(super) async fn imitate_s3(&self, written: Option<usize>, dice: &Dice) {
        if self.faults.lock().is_like_s3 {
            // Log-normal, with a p99 of five times the median.
            let normal = (0..12).map(|_| dice.roll(0.0..1.0)).sum::<f64>() - 6.0;
            let wait = if written.is_some() { 0.040 } else { 0.020 } * 5f64.powf(normal / 2.326);
            sleep(Duration::from_secs_f64(wait + written.unwrap_or(0) as f64 / 90e6)).await;
        }
    }

    fn is_too_soon(&self, request: &Request, now: Duration) -> bool {
        let mut last_writes = self.last_writes.lock();
        let Some(last_writes) = last_writes.as_mut().filter(|_| request.is_write()) else { return false };
        let is_too_soon = last_writes.get(&request.key).is_some_and(|&last| (now - last).as_secs() == 0);
        last_writes.extend((!is_too_soon).then(|| (request.key.clone(), now)));
        is_too_soon
    }

    fn set(&self, trap: Trap) -> Trap {
        self.traps.lock().push(trap.clone());
        trap
    }

    fn fate(&self, request: &Request, dice: &Dice) -> (Option<Mishap>, Option<Trap>) {
        let traps = self.traps.lock();
        if let Some((mishap, trap)) = traps.iter().find_map(|trap| Some((trap.try_catch(request)?, trap))) {
            return (Some(mishap), Some(trap.clone()));
        }
        let faults = self.faults.lock();
        let rolled = faults.rates.iter().find(|(_, rate)| dice.chance(*rate)).map(|(mishap, _)| *mishap);
        (if faults.outage { Some(Mishap::Error) } else { rolled }, None)
    }
}

/// Carries out `effect` on the bucket, or not, as fate has it. `effect` is told whether to corrupt a read.
pub(super) async fn send<T: Send + 'static>(
    world: Arc<World>,
    request: Request,
    effect: impl FnOnce(&World, bool) -> Result<T> + Send + 'static,
) -> Result<T> {
    world.store.history.lock().push(request.clone());
    let (mishap, trap) = world.store.fate(&request, &world.dice);
    let waiting = Arc::new(());
    let (caller, sent) = (Arc::downgrade(&waiting), Instant::now());
    let trip = Trip { world: world.clone(), request, mishap, trap, caller, sent };
    if mishap == Some(Mishap::LandsLate) {
        world.spawn(trip.run(effect));
        sleep(world.dice.delay(100)).await;
        Err(failure("timed out"))
    } else if trip.request.is_write() {
        // A write that has left goes on without its caller.
        world.spawn(trip.run(effect)).await.expect("nothing aborts a write")
    } else {
        trip.run(effect).await
    }
}

struct Trip {
    world: Arc<World>,
    request: Request,
    mishap: Option<Mishap>,
    trap: Option<Trap>,
    /// Gone once the caller has given up.
    caller: Weak<()>,
    sent: Instant,
}

impl Trip {
    async fn run<T>(self, effect: impl FnOnce(&World, bool) -> Result<T>) -> Result<T> {
        let Trip { world, request, mishap, .. } = &self;
        if let Some(mishap) = mishap {
            world.note(format_args!("{request} will meet {mishap:?}"));
        }
        let held = matches!(mishap, Some(Mishap::SlowRequest | Mishap::LandsLate));
        let (on_its_way, arrived) = oneshot::channel();
        let straggles = request.is_write() && (held || self.slowness().is_some());
        if straggles {
            world.store.writes.lock().push(arrived);
        }
        self.travel(&request.caller, Network::STORE, held).await?;
        drop(on_its_way);
        let corruption =
            if request.verb == Verb::List { Mishap::CorruptListing } else { Mishap::CorruptRead };
        let outcome = match mishap {
            Some(Mishap::Error) => Err(failure("500 Internal Server Error")),
            Some(Mishap::OutOfVersions) => Err(failure("400 Bad Request: <Code>MaxVersionsExceeded</Code>")),
            Some(Mishap::Throttle) => Err(failure("503 Service Unavailable: SlowDown")),
            None if world.store.is_too_soon(request, world.now()) => Err(failure("429 Too Many Requests")),
            Some(Mishap::Denial) => {
                Err(Error::NotFound { path: request.key.to_string(), source: "404".into() })
            }
            // `object_store` reports every 409 this way, although nothing need exist.
            Some(Mishap::Clash) if matches!(request.verb, Verb::Create | Verb::Swap) => {
                Err(Error::AlreadyExists { path: request.key.to_string(), source: "409 Conflict".into() })
            }
            _ => effect(world, *mishap == Some(corruption)),
        };
        let is_overtaken = request.verb == Verb::Create && outcome.is_ok() && self.lands_after_its_twin();
        if straggles && outcome.is_ok() && (held || self.caller.strong_count() == 0 || is_overtaken) {
            world.store.stragglers.lock().insert(request.key.to_string());
        }
        let status = match &outcome {
            Ok(_) => "ok",
            Err(Error::NotFound { .. }) => "absent",
            Err(Error::Generic { .. }) => "failed",
            Err(_) => "refused",
        };
        world.note(format_args!("{request}: {status}"));
        self.travel(Network::STORE, &request.caller, *mishap == Some(Mishap::SlowReply)).await?;
        if *mishap == Some(Mishap::LostReply) { Err(failure("connection closed")) } else { outcome }
    }

    /// A hedged upload goes on after its twin has won.
    fn lands_after_its_twin(&self) -> bool {
        let earlier = self.world.store.creations.lock().insert(self.request.key.clone(), Instant::now());
        earlier.is_some_and(|landed| landed >= self.sent)
    }

    fn slowness(&self) -> Option<Duration> {
        let faults = self.world.store.faults.lock();
        let of_key = faults.slow_keys.filter(|slow| slow.include(self.request.key.as_ref()));
        of_key.map(|slow| slow.delay).or(faults.slow_callers.get(&*self.request.caller).copied())
    }

    async fn travel(&self, from: &str, to: &str, held: bool) -> Result<()> {
        let dice = &self.world.dice;
        match &self.trap {
            Some(trap) if held => trap.released().await,
            None if held => sleep(dice.delay(HOLD_MS).max(dice.delay(HOLD_MS))).await,
            _ => {}
        }
        let latency_ms = self.world.store.faults.lock().latency_ms;
        sleep(dice.delay(latency_ms) + self.slowness().unwrap_or_default() / 2).await;
        if self.world.network.is_cut(from, to) {
            sleep(dice.delay(HOLD_MS)).await;
            return Err(failure("unreachable"));
        }
        Ok(())
    }
}

pub(super) fn failure(cause: &str) -> Error {
    Error::Generic { store: "simulated S3", source: cause.into() }
}
