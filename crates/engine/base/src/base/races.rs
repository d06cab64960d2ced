//! Runs the engine's own code as if on many threads, under schedules that Shuttle draws.
//!
//! The simulation switches tasks only where they wait. Here a task may also be interrupted before each
//! [`super::sync::Mutex`] that it locks. Each folder's `races.rs` has the checks of its hand-offs.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{BoxFuture, join_all};
use object_store::memory::InMemory;
use shuttle::future::yield_now;
use shuttle::scheduler::RandomScheduler;
use tokio::time::{advance, sleep, timeout};

use super::{Environment, Host, testing};

const SCHEDULES: usize = 1000;
/// The clock is one more thread, which adds this at each of its turns.
const TICK: Duration = Duration::from_millis(20);
/// A check that takes this long on that clock has lost a wake-up.
const STUCK: Duration = Duration::from_secs(60);

thread_local! {
    /// All of Shuttle's threads are coroutines of one real thread.
    static IS_CHECKING: Cell<bool> = const { Cell::new(false) };
}

#[derive(Default)]
pub struct Mutex<T>(parking_lot::Mutex<T>);

impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Mutex(value.into())
    }

    pub fn lock(&self) -> parking_lot::MutexGuard<'_, T> {
        while IS_CHECKING.get() {
            shuttle::thread::yield_now();
            if let Some(guard) = self.0.try_lock() {
                return guard;
            }
        }
        self.0.lock()
    }
}

/// Tasks are started by a thread of their own, since the spawner may hold a lock that Shuttle does not know.
struct Threads(mpsc::UnboundedSender<BoxFuture<'static, ()>>);

impl Host for Threads {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let _check_over = self.0.unbounded_send(task);
    }

    fn compute(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn(Box::pin(async { job() }));
    }

    fn unix_ms(&self) -> u64 {
        0
    }
}

/// Runs `scenario` under many schedules, each time with an empty bucket.
pub fn check<F: Future<Output = ()>>(scenario: impl Fn(Environment) -> F + Send + Sync + 'static) {
    let timers = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let timers = Arc::new(timers.unwrap());
    let (_entered, clock) = (timers.enter(), timers.clone());
    let mut config = shuttle::Config::new();
    (config.stack_size, config.failure_persistence) = (1 << 20, shuttle::FailurePersistence::None);
    IS_CHECKING.set(true);
    shuttle::Runner::new(RandomScheduler::new_from_seed(1, SCHEDULES), config).run(move || {
        let (clock, (spawner, mut tasks)) = (clock.clone(), mpsc::unbounded());
        let host = Arc::new(Threads(spawner));
        host.spawn(Box::pin(async move {
            loop {
                clock.block_on(advance(TICK));
                yield_now().await;
            }
        }));
        drop(shuttle::future::spawn(async move {
            while let Some(task) = tasks.next().await {
                drop(shuttle::future::spawn(task));
            }
        }));
        let environment = Environment { host, ..testing::environment(Arc::new(InMemory::new()), 0) };
        shuttle::future::block_on(timeout(STUCK, scenario(environment))).expect("a hand-off was lost");
    });
    IS_CHECKING.set(false);
}

/// Runs `work` on two threads at once.
pub async fn on_two_threads<F: Future<Output = ()> + Send + 'static>(work: impl Fn() -> F) {
    join_all([work(), work()].map(shuttle::future::spawn)).await.into_iter().for_each(Result::unwrap);
}

pub async fn until(is_so: impl Fn() -> bool) {
    while !is_so() {
        sleep(TICK).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;
    use crate::base::{Flights, Refresher, Runtime, Trace};

    #[test]
    fn a_flight_that_has_landed_is_not_joined() {
        check(async |environment| {
            let (runtime, flights) = (Runtime::new(&environment), Arc::new(Flights::default()));
            let begun = Arc::new(AtomicU32::new(0));
            on_two_threads(|| {
                let (runtime, flights, begun) = (runtime.clone(), flights.clone(), begun.clone());
                async move {
                    let (trace, mut last) = (Trace::default(), 0);
                    for _ in 0..2 {
                        let begun = begun.clone();
                        let work = |_| async move { Ok(begun.fetch_add(1, SeqCst) + 1) };
                        let flight = flights.run(&runtime, (), &trace, work).await.unwrap();
                        assert!(std::mem::replace(&mut last, flight) < flight);
                    }
                }
            })
            .await;
        });
    }

    #[test]
    fn a_fresh_read_sees_what_was_written_before_it() {
        check(async |environment| {
            let (runtime, refresher) = (Runtime::new(&environment), Arc::new(Refresher::default()));
            let stored = Arc::new(AtomicU32::new(0));
            on_two_threads(|| {
                let (runtime, refresher, stored) = (runtime.clone(), refresher.clone(), stored.clone());
                async move {
                    for _ in 0..2 {
                        let (written, stored) = (stored.fetch_add(1, SeqCst) + 1, stored.clone());
                        let read = |_| async move { Ok(stored.load(SeqCst)) };
                        assert!(refresher.fresh(&runtime, &Trace::default(), read).await.unwrap() >= written);
                    }
                }
            })
            .await;
        });
    }
}
