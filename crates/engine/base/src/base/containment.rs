//! Keeps a bug in a claimed job or in a client's request from ending its node.
//!
//! Stored data leads a job into the same bug on every node that takes it over, and a client that retries does the same
//! with its request. Neither shares state that it could leave half changed, and a job publishes nothing unless it
//! succeeds. So a panic in such **contained** work, in its child tasks, its shared reads or its compute jobs is only its failure.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use futures::future::Either;
use rootline_protocol::{Error, Result};

use super::Runtime;

tokio::task_local! {
    static CONTAINED: ();
}

/// For a panic hook: whether a panic here fails only one job or request.
pub fn is_contained() -> bool {
    CONTAINED.try_with(|()| ()).is_ok()
}

/// For a task whose early end does no harm to others.
pub fn contained<F: Future>(task: F) -> impl Future<Output = F::Output> {
    CONTAINED.scope((), task)
}

pub fn run_contained<T>(job: impl FnOnce() -> T) -> T {
    CONTAINED.sync_scope((), job)
}

/// For a task whose failure the current one will notice.
pub(super) fn inherited<F: Future>(task: F) -> impl Future<Output = F::Output> {
    if is_contained() { Either::Left(contained(task)) } else { Either::Right(task) }
}

/// The same for a compute job.
pub(super) fn inherited_by(job: impl FnOnce()) -> impl FnOnce() {
    let is_contained = is_contained();
    move || if is_contained { run_contained(job) } else { job() }
}

impl Runtime {
    pub async fn contain<T>(self, job: impl Future<Output = Result<T>>) -> Result<T> {
        AssertUnwindSafe(contained(job)).catch_unwind().await.unwrap_or_else(|panic| {
            self.host.survive(panic);
            Err(Error::unavailable("a bug ended the job"))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::any::Any;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures::future::BoxFuture;
    use object_store::memory::InMemory;

    use super::*;
    use crate::base::{Environment, Flights, Host, Trace, testing};

    /// Counts the panics that it survives.
    struct Survivor(AtomicUsize);

    impl Host for Survivor {
        fn spawn(&self, task: BoxFuture<'static, ()>) {
            tokio::spawn(task);
        }

        fn compute(&self, job: Box<dyn FnOnce() + Send>) {
            tokio::spawn(async move { job() });
        }

        fn survive(&self, _: Box<dyn Any + Send>) {
            self.0.fetch_add(1, SeqCst);
        }

        fn unix_ms(&self) -> u64 {
            0
        }
    }

    #[tokio::test]
    async fn a_panic_in_a_compute_job_of_a_child_task_fails_only_the_job() {
        let host = Arc::new(Survivor(0.into()));
        let environment = testing::environment(Arc::new(InMemory::new()), 0);
        let runtime = &Runtime::new(&Environment { host: host.clone(), ..environment });
        let job = async |work: fn() -> bool| {
            let inner = runtime.clone();
            Ok(runtime.spawn_child(async move { inner.compute(usize::MAX, work).await }).await)
        };
        assert!(runtime.clone().contain(job(|| panic!("the bug"))).await.is_err());
        assert_eq!(host.0.load(SeqCst), 1);
        assert!(runtime.clone().contain(job(is_contained)).await.unwrap());
        assert!(!job(is_contained).await.unwrap());
        let shared = async { Ok(runtime.spawn_detached(async { is_contained() }).await) };
        assert!(!runtime.clone().contain(shared).await.unwrap(), "nothing would notice its end");
    }

    #[tokio::test]
    async fn a_requests_compute_jobs_and_shared_reads_are_contained_as_it_is() {
        let runtime = &Runtime::new(&testing::environment(Arc::new(InMemory::new()), 0));
        let request = async || {
            let inner = runtime.clone();
            let read = |_| async move { Ok(inner.compute(usize::MAX, is_contained).await) };
            Flights::default().run(runtime, (), &Trace::default(), read).await.unwrap()
        };
        assert!(contained(request()).await && !request().await);
    }
}
