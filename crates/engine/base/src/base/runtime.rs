//! What the engine takes from its surroundings.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle, ready};
use object_store::ObjectStore;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rootline_protocol::{Error, Result};
use tokio::sync::{SetOnce, oneshot};
use tokio::time::Instant;

use super::clock::Clock;
use super::metrics::Metrics;
use super::{Rank, Stage, containment, effort};

#[derive(Clone)]
pub struct Environment {
    /// Must not retry by itself: the engine has to see every failed write. Must list keys in order.
    pub store: Arc<dyn ObjectStore>,
    /// How many stores that one spreads its objects over, by [`crate::format::names::stripe_of`].
    pub stripes: usize,
    pub peers: Arc<dyn Peers>,
    pub host: Arc<dyn Host>,
    /// Must differ between any two starts of any node: nonces come from it.
    pub seed: u64,
}

#[async_trait]
pub trait Peers: Send + Sync {
    /// Delivers `request` to `Node::answer_peer` at `url`. A transport failure is `unavailable`.
    async fn call(&self, url: &str, request: Bytes) -> Result<Bytes>;
    /// The same for a client's command, of which there may be too many. They must not keep out the others.
    /// `on_its_way` is dropped once the request is known to have arrived.
    async fn forward(&self, url: &str, request: Bytes, on_its_way: oneshot::Sender<()>) -> Result<Bytes> {
        drop(on_its_way);
        self.call(url, request).await
    }
    /// How many of those may be on their way to one node.
    fn most_forwards(&self) -> usize {
        u16::MAX.into()
    }
    /// The same for the small calls that show who is alive, which must not wait behind the others.
    async fn call_urgently(&self, url: &str, request: Bytes) -> Result<Bytes> {
        self.call(url, request).await
    }
    /// A call on a new connection.
    async fn call_afresh(&self, url: &str, request: Bytes) -> Result<Bytes> {
        self.call(url, request).await
    }
}

pub trait Host: Send + Sync {
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs heavy CPU work away from the I/O threads.
    fn compute(&self, job: Box<dyn FnOnce() + Send>);
    /// The same for work of a lower `rank`, which gets the CPU that is left.
    fn compute_behind(&self, _rank: Rank, job: Box<dyn FnOnce() + Send>) {
        self.compute(job);
    }
    /// A claimed job has panicked. If this returns, only that job fails.
    fn survive(&self, panic: Box<dyn Any + Send>) {
        std::panic::resume_unwind(panic)
    }
    /// The CPU time that the calling thread has used.
    fn thread_time(&self) -> Duration {
        Duration::ZERO
    }
    /// How many jobs can compute at once.
    fn cores(&self) -> usize {
        1
    }
    /// A first guess at the store's time. All waiting uses `tokio::time`.
    fn unix_ms(&self) -> u64;
    /// How long the machine has been suspended in all. `tokio::time` stands still meanwhile.
    fn time_asleep(&self) -> Duration {
        Duration::ZERO
    }
    /// The time that this process has used of each core, and that its machine's host has taken from them. Without
    /// it, no partition moves for load.
    fn busy_time(&self) -> Duration {
        Duration::ZERO
    }
    /// The idle time of all the cores that this process may run on, if that is known.
    fn idle_time(&self) -> Option<Duration> {
        None
    }
}

/// Work on fewer bytes than this costs less than handing it to another thread.
const INLINE_BYTES: usize = 48 << 10;

/// The host, the seeded randomness and the counters.
#[derive(Clone)]
pub struct Runtime {
    pub(super) host: Arc<dyn Host>,
    pub clock: Arc<Clock>,
    random: Arc<Mutex<StdRng>>,
    stopped: Arc<SetOnce<Error>>,
    pub metrics: Arc<Metrics>,
}

impl Runtime {
    pub fn new(environment: &Environment) -> Self {
        let random = Arc::new(Mutex::new(StdRng::seed_from_u64(environment.seed)));
        let clock = Arc::new(Clock::new(environment.host.unix_ms()));
        let runtime = Runtime {
            host: environment.host.clone(),
            clock,
            random,
            stopped: Arc::default(),
            metrics: Arc::default(),
        };
        // A metric is listed only once it has a series.
        runtime.meter(Stage::LogMerge);
        runtime
    }

    /// Says that this node must not go on. The first cause stands.
    pub fn stop(&self, cause: Error) {
        let _stopped_before = self.stopped.set(cause);
    }

    pub fn unless_stopped(&self) -> Result<()> {
        self.stopped.get().cloned().map_or(Ok(()), Err)
    }

    pub async fn stopped(&self) -> Error {
        self.stopped.wait().await.clone()
    }

    pub fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        self.host.spawn(match Stage::current() {
            Stage::Serving => task.map(drop).boxed(),
            stage => self.in_stage(stage, task).map(drop).boxed(),
        });
    }

    /// Makes `task` and those that it spawns work for `stage`. Spawn it from one that serves.
    pub fn in_stage<F: Future>(&self, stage: Stage, task: F) -> impl Future<Output = F::Output> + use<F> {
        let (meter, mut task) = (self.meter(stage), Box::pin(task));
        stage.scope(std::future::poll_fn(move |context| meter.time(|| task.as_mut().poll(context))))
    }

    fn meter(&self, stage: Stage) -> Meter {
        let microseconds = self.metrics.stage_cpu_microseconds.get_or_create(&stage.label()).clone();
        Meter { host: self.host.clone(), microseconds }
    }

    /// Starts a task that ends when its handle is dropped.
    pub fn spawn_child<T: Send>(&self, task: impl Future<Output = T> + Send + 'static) -> RemoteHandle<T> {
        let (task, handle) = containment::inherited(effort::inherited(task)).remote_handle();
        self.spawn(task);
        handle
    }

    /// Starts a task that runs to its end even if nobody waits for it any more.
    pub fn spawn_detached<T, F>(&self, task: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.spawn(task.map(|result| sender.send(result).is_ok()));
        receiver.map(|result| result.expect("a task panicked"))
    }

    /// Runs `job`, which works on about `bytes` bytes. It is skipped if the caller has gone by then.
    pub async fn compute<T: Send + 'static>(
        &self,
        bytes: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.start_computing(bytes, job).await
    }

    /// Like [`Self::compute`], but the job starts now and not when its result is awaited.
    pub fn start_computing<T, F>(&self, bytes: usize, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        if bytes < INLINE_BYTES {
            return ready(job()).left_future();
        }
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let job = effort::inherited_by(job);
        let job = containment::inherited_by(move || {
            if !sender.is_closed() {
                drop(sender.send(job()));
            }
        });
        match Stage::current() {
            Stage::Serving => self.host.compute(Box::new(job)),
            stage => {
                let meter = self.meter(stage);
                self.host.compute_behind(stage.rank(), Box::new(move || meter.time(job)));
            }
        }
        receiver.map(|result| result.expect("a compute job panicked")).right_future()
    }

    /// The cluster's time, which never steps back, and is otherwise near the store's. No saved node depends on it.
    pub fn unix_ms(&self) -> u64 {
        self.clock.unix_ms()
    }

    /// A clock that goes on while the machine is suspended, for the age of what others may have changed meanwhile.
    pub fn now_counting_sleep(&self) -> Instant {
        Instant::now() + self.host.time_asleep()
    }

    pub fn cores(&self) -> usize {
        self.host.cores()
    }

    pub fn busy_time(&self) -> Duration {
        self.host.busy_time()
    }

    pub fn age(&self, unix_ms: u64) -> Duration {
        Duration::from_millis(self.unix_ms().saturating_sub(unix_ms))
    }

    pub fn random(&self) -> u64 {
        self.random.lock().random()
    }

    /// Between half of `delay` and one and a half times it.
    pub fn jitter(&self, delay: Duration) -> Duration {
        delay.mul_f64(self.random.lock().random_range(0.5..1.5))
    }
}

/// Counts a stage's CPU time.
struct Meter {
    host: Arc<dyn Host>,
    microseconds: Counter,
}

impl Meter {
    fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, result) = (self.host.thread_time(), work());
        self.microseconds.inc_by((self.host.thread_time().as_micros() - began.as_micros()) as u64);
        result
    }
}
