//! Tells work that needs longer than its deadline from work that others have held up, which a retry may cure.
//!
//! It counts the time that the work, its child tasks and its compute jobs spend on threads. Alone, the work would
//! have needed less of the deadline as far as it waited, as other programs took its cores, and as the node did other work.
//!
//! Work can also be long for its reads. A second counts for those if the work was alone, and the store kept answering promptly.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::Either;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Host, Runtime};

/// Until then only compute jobs are timed, which spares quick work the cost.
const QUICK: Duration = Duration::from_secs(1);
/// The part of the deadline that work must have needed by itself.
const OWN_PART: f64 = 2.0 / 3.0;
/// Jobs that were abandoned say what they used when they end, which is mostly within a tenth of this.
const LAST_JOBS: Duration = Duration::from_secs(1);
/// Work that reads less in a second may be waiting for something else. One read after another gives about 30.
const BUSY_READS: u64 = 20;
/// A healthy store fails or stalls fewer than one read in so many.
const READS_FOR_A_MISHAP: u64 = 20;

#[derive(Debug, PartialEq)]
pub enum Overdue {
    ByItself,
    HeldUp,
}

tokio::task_local! {
    static EFFORT: Arc<Effort>;
}

struct Effort {
    host: Arc<dyn Host>,
    began: Instant,
    /// Its time on threads, and the CPU time that they got in it.
    spent: Mutex<(Duration, Duration)>,
}

impl Effort {
    fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, used_before) = (Instant::now(), self.host.thread_time());
        let result = work();
        let (used, spent) = (self.host.thread_time() - used_before, &mut *self.spent.lock());
        *spent = (spent.0 + began.elapsed(), spent.1 + used);
        result
    }

    async fn follow<F: Future>(self: Arc<Self>, task: F) -> F::Output {
        let mut task = pin!(EFFORT.scope(self.clone(), task));
        let poll = std::future::poll_fn(|context| match self.began.elapsed() < QUICK {
            true => task.as_mut().poll(context),
            false => self.time(|| task.as_mut().poll(context)),
        });
        poll.await
    }
}

pub(super) fn inherited<F: Future>(task: F) -> impl Future<Output = F::Output> {
    match EFFORT.try_get() {
        Ok(effort) => Either::Left(Box::pin(effort.follow(task))),
        Err(_) => Either::Right(task),
    }
}

pub(super) fn inherited_by<T>(job: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let effort = EFFORT.try_get();
    move || if let Ok(effort) = effort { effort.time(job) } else { job() }
}

impl Runtime {
    pub async fn within<F: Future>(
        &self,
        deadline: Duration,
        is_alone: impl Fn() -> bool,
        work: F,
    ) -> Result<F::Output, Overdue> {
        let began = Instant::now();
        let effort = Arc::new(Effort { host: self.host.clone(), began, spent: Mutex::default() });
        let mut work = Box::pin(effort.clone().follow(work));
        if let Ok(output) = timeout_at(began + QUICK.min(deadline), &mut work).await {
            return Ok(output);
        }
        let busy_before = self.busy_time();
        let (mut reading, mut before) = (Duration::ZERO, self.reads_and_mishaps());
        while began.elapsed() < deadline {
            if let Ok(output) = timeout_at((Instant::now() + QUICK).min(began + deadline), &mut work).await {
                return Ok(output);
            }
            let now = self.reads_and_mishaps();
            let (reads, mishaps) = (now.0 - before.0, now.1 - before.1);
            if is_alone() && reads >= BUSY_READS.max(mishaps * READS_FOR_A_MISHAP) {
                reading += QUICK;
            }
            before = now;
        }
        drop(work);
        let used_by_all = self.busy_time().saturating_sub(busy_before) * self.cores() as u32;
        while Arc::strong_count(&effort) > 1 && began.elapsed() < deadline + LAST_JOBS {
            sleep(LAST_JOBS / 100).await;
        }
        let (on_threads, used) = *effort.spent.lock();
        let part =
            |part: Duration, whole| if part.is_zero() { 0.0 } else { part.div_duration_f64(whole).min(1.0) };
        let computing = part(on_threads, deadline) * part(used, on_threads) * part(used, used_by_all);
        let reading = part(reading.saturating_sub(on_threads.saturating_sub(used)), deadline);
        Err(if computing.max(reading) >= OWN_PART { Overdue::ByItself } else { Overdue::HeldUp })
    }

    fn reads_and_mishaps(&self) -> (u64, u64) {
        let metrics = &self.metrics;
        (metrics.store_reads.get(), metrics.store_errors.get() + metrics.store_stalls.get())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    use std::sync::mpsc;

    use futures::future::BoxFuture;
    use object_store::memory::InMemory;
    use tokio::runtime::Handle;
    use tokio::task::yield_now;
    use tokio::time::advance;

    use super::*;
    use crate::base::{Environment, testing};

    /// Its clocks for the CPU show what the test has spent: for the job's thread, and for the process.
    #[derive(Default)]
    struct Machine(Mutex<[Duration; 2]>);

    impl Host for Machine {
        fn spawn(&self, task: BoxFuture<'static, ()>) {
            tokio::spawn(task);
        }

        fn compute(&self, job: Box<dyn FnOnce() + Send>) {
            let paused_time = Handle::current();
            let run = move || {
                let _entered = paused_time.enter();
                job();
            };
            std::thread::Builder::new().name("job".into()).spawn(run).unwrap();
        }

        fn thread_time(&self) -> Duration {
            if std::thread::current().name() == Some("job") { self.0.lock()[0] } else { Duration::ZERO }
        }

        fn busy_time(&self) -> Duration {
            self.0.lock()[1]
        }

        fn unix_ms(&self) -> u64 {
            0
        }
    }

    /// One job of a child task takes the first `seconds` of 120, in which it and the node use so much CPU.
    async fn overdue(seconds: u32, [own, all]: [f64; 2]) -> Overdue {
        let (host, environment) =
            (Arc::new(Machine::default()), testing::environment(Arc::new(InMemory::new()), 0));
        let runtime = Runtime::new(&Environment { host: host.clone(), ..environment });
        let ((start, started), (end, ended)) = (mpsc::channel(), mpsc::channel::<()>());
        let (inner, is_done) = (runtime.clone(), AtomicBool::new(false));
        let work = async {
            let job = move || start.send(()).map(|()| ended.recv());
            _ = runtime.spawn_child(async move { inner.compute(usize::MAX, job).await }).await;
            is_done.store(true, SeqCst);
            std::future::pending::<()>().await;
        };
        // It yields and does not wait, or the paused time would run on without the job's thread.
        let pass_time = async {
            while started.try_recv().is_err() {
                yield_now().await;
            }
            for _ in 0..seconds {
                advance(Duration::from_secs(1)).await;
                let used = &mut *host.0.lock();
                *used = [used[0] + Duration::from_secs_f64(own), used[1] + Duration::from_secs_f64(all)];
            }
            drop(end);
            while !is_done.load(SeqCst) {
                yield_now().await;
            }
        };
        tokio::join!(runtime.within(Duration::from_secs(120), || true, work), pass_time).0.unwrap_err()
    }

    #[tokio::test(start_paused = true)]
    async fn only_work_that_had_the_node_to_itself_is_overdue_by_itself() {
        assert_eq!(overdue(115, [1.0, 1.1]).await, Overdue::ByItself);
        assert_eq!(overdue(115, [1.0, 2.0]).await, Overdue::HeldUp, "the node had other work");
        assert_eq!(overdue(115, [0.5, 0.5]).await, Overdue::HeldUp, "the machine had other work");
        assert_eq!(overdue(40, [1.0, 1.0]).await, Overdue::HeldUp, "it has mostly waited");
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_a_healthy_store_has_served_all_along_is_overdue_by_itself() {
        let overdue = async |is_alone, seconds, [reads, errors, stalls]: [u64; 3]| {
            let environment = testing::environment(Arc::new(InMemory::new()), 0);
            let runtime = Runtime::new(&Environment { host: Arc::new(Machine::default()), ..environment });
            let work = async {
                for _ in 0..seconds {
                    runtime.metrics.store_reads.inc_by(reads);
                    runtime.metrics.store_errors.inc_by(errors);
                    runtime.metrics.store_stalls.inc_by(stalls);
                    sleep(Duration::from_secs(1)).await;
                }
                std::future::pending::<()>().await
            };
            runtime.within(Duration::from_secs(120), || is_alone, work).await.unwrap_err()
        };
        assert_eq!(overdue(true, 120, [5000, 5, 50]).await, Overdue::ByItself);
        assert_eq!(overdue(false, 120, [5000, 5, 50]).await, Overdue::HeldUp, "the node had other queries");
        assert_eq!(overdue(true, 120, [5000, 500, 0]).await, Overdue::HeldUp, "the store throttled");
        assert_eq!(overdue(true, 120, [5000, 0, 500]).await, Overdue::HeldUp, "the store was slow");
        assert_eq!(overdue(true, 60, [5000, 0, 0]).await, Overdue::HeldUp, "the store fell silent");
    }
}
