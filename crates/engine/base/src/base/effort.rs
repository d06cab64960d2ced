//! Tells work that needs longer than its deadline from work that others have held up, which a retry may cure.
//!
//! It counts the time that the work, its child tasks and its compute jobs spend on threads. Alone, the work would
//! have needed less of the deadline as far as it waited, as other programs took its cores, and as the node did other work.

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
    pub async fn within<F: Future>(&self, deadline: Duration, work: F) -> Result<F::Output, Overdue> {
        let began = Instant::now();
        let effort = Arc::new(Effort { host: self.host.clone(), began, spent: Mutex::default() });
        let mut work = Box::pin(effort.clone().follow(work));
        if let Ok(output) = timeout_at(began + QUICK.min(deadline), &mut work).await {
            return Ok(output);
        }
        let busy_before = self.busy_time();
        if let Ok(output) = timeout_at(began + deadline, work).await {
            return Ok(output);
        }
        let used_by_all = self.busy_time().saturating_sub(busy_before) * self.cores() as u32;
        while Arc::strong_count(&effort) > 1 && began.elapsed() < deadline + LAST_JOBS {
            sleep(LAST_JOBS / 100).await;
        }
        let (on_threads, used) = *effort.spent.lock();
        let part =
            |part: Duration, whole| if part.is_zero() { 0.0 } else { part.div_duration_f64(whole).min(1.0) };
        let own_part = part(on_threads, deadline) * part(used, on_threads) * part(used, used_by_all);
        Err(if own_part >= OWN_PART { Overdue::ByItself } else { Overdue::HeldUp })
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
        tokio::join!(runtime.within(Duration::from_secs(120), work), pass_time).0.unwrap_err()
    }

    #[tokio::test(start_paused = true)]
    async fn only_work_that_had_the_node_to_itself_is_overdue_by_itself() {
        assert_eq!(overdue(115, [1.0, 1.1]).await, Overdue::ByItself);
        assert_eq!(overdue(115, [1.0, 2.0]).await, Overdue::HeldUp, "the node had other work");
        assert_eq!(overdue(115, [0.5, 0.5]).await, Overdue::HeldUp, "the machine had other work");
        assert_eq!(overdue(40, [1.0, 1.0]).await, Overdue::HeldUp, "it has mostly waited");
    }
}
