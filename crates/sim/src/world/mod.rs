//! Everything outside the engine, simulated: time, chance, processes, the network and the store.
//!
//! One thread runs it all on a paused clock, which jumps ahead whenever every task waits. Every choice
//! comes from one seeded generator, so a seed names one exact history.

mod bucket;
mod deletes;
mod dice;
mod links;
mod network;
mod process;
mod store;
mod store_client;
mod trap;

use std::fmt::{self, Write};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tracing_subscriber::EnvFilter;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use bucket::Bucket;
pub use dice::Dice;
pub use links::Links;
pub use network::{Network, NetworkFaults};
pub use process::Process;
pub use store::{Request, SlowKeys, Store, StoreFaults, Verb};
pub use trap::{Mishap, Trap};

/// A story that runs longer than this on the simulated clock is stuck.
const LONGEST_STORY: Duration = Duration::from_secs(3600);

pub struct World {
    pub dice: Dice,
    pub store: Store,
    pub network: Network,
    began: Instant,
    trace_hash: Mutex<u64>,
    panics: mpsc::UnboundedSender<String>,
}

/// A finished story. Equal hashes mean that the same things happened at the same times.
#[derive(Debug)]
pub struct Ending<T> {
    pub value: T,
    pub trace_hash: u64,
}

#[derive(Debug)]
pub struct Failure {
    pub seed: u64,
    pub at: Duration,
    pub message: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {} failed at {:.3?}: {}", self.seed, self.at, self.message)
    }
}

/// Runs a story in a new world. A panic in any task, the engine's or a check's, fails it.
/// `RUST_LOG=debug` prints the trace.
pub fn simulate<T, F>(seed: u64, story: impl FnOnce(Arc<World>) -> F) -> Result<Ending<T>, Failure>
where
    F: Future<Output = T>,
{
    simulate_for(LONGEST_STORY, seed, story)
}

/// For a story that may take up to `longest` on the simulated clock.
pub fn simulate_for<T, F>(
    longest: Duration,
    seed: u64,
    story: impl FnOnce(Arc<World>) -> F,
) -> Result<Ending<T>, Failure>
where
    F: Future<Output = T>,
{
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        let _already_set =
            tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().without_time().try_init();
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime without I/O").block_on(async {
        let (panics, mut panicked) = mpsc::unbounded_channel();
        let world = Arc::new(World {
            dice: Dice::new(seed),
            store: Store::default(),
            network: Network::default(),
            began: Instant::now(),
            trace_hash: Mutex::default(),
            panics,
        });
        let outcome = tokio::select! {
            biased;
            Some(message) = panicked.recv() => Err(message),
            Some(value) = world.catching_panics(story(world.clone())) => Ok(value),
            () = tokio::time::sleep(longest) => Err("the story never ended".to_owned()),
        };
        // Nodes hold the world, so the world must let go of them.
        world.network.unplug_all();
        match outcome {
            Ok(value) => Ok(Ending { value, trace_hash: *world.trace_hash.lock() }),
            Err(message) => Err(Failure { seed, at: world.now(), message }),
        }
    })
}

impl World {
    /// Another site, with a sound store that holds `bucket`.
    pub fn elsewhere(&self, bucket: Bucket) -> Arc<World> {
        let store = Store::default();
        (*store.bucket.lock(), store.faults.lock().latency_ms) = (bucket, 10);
        Arc::new(World {
            dice: Dice::new(self.dice.roll(0..=u64::MAX)),
            store,
            network: Network::default(),
            began: self.began,
            trace_hash: Mutex::default(),
            panics: self.panics.clone(),
        })
    }

    /// The time since the story began.
    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    /// What a correct wall clock shows.
    pub fn unix_ms(&self) -> u64 {
        1_800_000_000_000 + self.now().as_millis() as u64
    }

    /// Adds a line to the trace.
    pub fn note(&self, event: fmt::Arguments<'_>) {
        let mut line = String::with_capacity(160);
        write!(line, "{:>7} {event}", self.now().as_millis()).expect("writing to a string");
        tracing::debug!(target: "sim", "{line}");
        let mut hash = self.trace_hash.lock();
        *hash = xxh3_64_with_seed(line.as_bytes(), *hash);
    }

    /// Starts a task that belongs to no process. If it panics, the story fails and the task never ends.
    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        let world = self.clone();
        tokio::spawn(async move {
            match world.catching_panics(task).await {
                Some(value) => value,
                None => std::future::pending().await,
            }
        })
    }

    async fn catching_panics<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        let outcome = AssertUnwindSafe(task).catch_unwind().await;
        outcome
            .map_err(|panic| {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
                let _story_over = self.panics.send(text.to_owned());
            })
            .ok()
    }
}
