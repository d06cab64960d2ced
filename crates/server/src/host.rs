//! The threads, the clock and the randomness of a real machine.

use std::any::Any;
use std::num::NonZero;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rootline_engine::{Environment, Host, Peers, Rank};
use rootline_protocol::Role;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::core_times::CoreTimes;
use crate::scan_priority;
use crate::store::Striped;

/// Only this runtime's blocking pool is used: one queue, at most a thread a core, and none while idle.
pub static COMPUTE: LazyLock<Runtime> = LazyLock::new(|| pool("compute", 4));
static MATCHING: LazyLock<Runtime> = LazyLock::new(|| pool("matching", 4));
static SCANNING: LazyLock<Runtime> = LazyLock::new(|| pool("scanning", scan_priority::LEVEL));
static MERGES: LazyLock<Runtime> = LazyLock::new(|| pool("merges", 6));
static UPKEEP: LazyLock<Runtime> = LazyLock::new(|| pool("upkeep", 8));
static DERIVED: LazyLock<Runtime> = LazyLock::new(|| pool("derived", 11));

/// A burst of compression must not keep a commit's thread waiting for a core. Five steps of `niceness` leave
/// a thread a third as much of a busy one. Only Linux gives each thread its own.
fn pool(name: &str, niceness: i32) -> Runtime {
    let mut builder = Builder::new_current_thread();
    builder.max_blocking_threads(cores()).thread_name(name).on_thread_start(move || {
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(niceness);
        }
    });
    builder.build().expect("a runtime without drivers needs no resources")
}

/// How `rootline chaos` gives one process a wrong clock.
static CLOCK_ERROR_SECONDS: LazyLock<i64> = LazyLock::new(|| {
    std::env::var("ROOTLINE_TEST_CLOCK_ERROR").ok().and_then(|seconds| seconds.parse().ok()).unwrap_or(0)
});

/// Each thread has a heap and a compressor of its own, which hold several MB whatever its work.
const MEMORY_PER_CORE: u64 = 64 << 20;
/// Below this, the unused parts of huge pages would be much of the budget.
const LEAST_FOR_HUGE_PAGES: u64 = 2 << 30;

static MOST_CORES: OnceLock<usize> = OnceLock::new();

/// Keeps the allocator's overhead in proportion to the budget. Call it before any thread starts.
///
/// A query node fills its caches while clients wait, and with huge pages it would touch far more new memory than they need.
pub fn fit_into(memory: u64, role: Role) {
    MOST_CORES.get_or_init(|| (memory / MEMORY_PER_CORE).max(2) as usize);
    if memory < LEAST_FOR_HUGE_PAGES || role == Role::Query {
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
}

/// Those that this process uses.
pub fn cores() -> usize {
    let machine = std::thread::available_parallelism().map_or(1, NonZero::get);
    machine.min(most_cores())
}

/// Those that its memory allows.
pub fn most_cores() -> usize {
    MOST_CORES.get().copied().unwrap_or(usize::MAX)
}

pub fn environment(store: Striped, peers: impl Peers + 'static) -> Environment {
    let host = Arc::new(Machine { io: Handle::current(), cores: cores() as u32, stolen: Mutex::default() });
    Environment {
        stripes: store.count(),
        store: Arc::new(store),
        peers: Arc::new(peers),
        host,
        seed: rand::random(),
    }
}

struct Machine {
    io: Handle,
    cores: u32,
    /// From each core. It never goes back, although a node with no files left reads nothing.
    stolen: Mutex<Duration>,
}

impl Host for Machine {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.io.spawn(task);
    }

    fn compute(&self, job: Box<dyn FnOnce() + Send>) {
        COMPUTE.spawn_blocking(job);
    }

    fn compute_behind(&self, rank: Rank, job: Box<dyn FnOnce() + Send>) {
        let pool = match rank {
            Rank::Serving => &COMPUTE,
            Rank::Matching => &MATCHING,
            Rank::Scanning => &SCANNING,
            Rank::LogMerge => &MERGES,
            Rank::Upkeep => &UPKEEP,
            Rank::Derived => &DERIVED,
        };
        pool.spawn_blocking(move || {
            if matches!(rank, Rank::Scanning) {
                scan_priority::yield_thread_if_due();
            }
            job()
        });
    }

    /// The hook has logged and counted it.
    fn survive(&self, _: Box<dyn Any + Send>) {}

    fn thread_time(&self) -> Duration {
        Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
    }

    fn cores(&self) -> usize {
        self.cores as usize
    }

    fn busy_time(&self) -> Duration {
        let used = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let read = CoreTimes::read().map(|times| times.stolen / times.cores);
        let mut stolen = self.stolen.lock();
        *stolen = read.unwrap_or_default().max(*stolen);
        used / self.cores + *stolen
    }

    fn idle_time(&self) -> Option<Duration> {
        Some(CoreTimes::read()?.idle)
    }

    fn time_asleep(&self) -> Duration {
        static BEGAN: LazyLock<(Duration, Instant)> = LazyLock::new(|| (time_since_boot(), Instant::now()));
        let (since_boot, instant) = *BEGAN;
        time_since_boot().saturating_sub(since_boot + instant.elapsed())
    }

    fn unix_ms(&self) -> u64 {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64);
        now.saturating_add_signed(CLOCK_ERROR_SECONDS.saturating_mul(1000))
    }
}

/// With the time in suspension.
fn time_since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock = ClockId::Monotonic;
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}
