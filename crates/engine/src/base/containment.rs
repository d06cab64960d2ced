//! Keeps a bug in a claimed job from ending its node.
//!
//! Stored data leads a job into the same bug on every node that takes it over, and those nodes work for other trees
//! too. A job shares no state that it could leave half changed, and publishes nothing unless it succeeds. So a panic
//! in it, in its child tasks or in its compute jobs is only its failure.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use futures::future::Either;
use rootline_protocol::{Error, Result};

use super::Runtime;

tokio::task_local! {
    static IN_JOB: ();
}

/// For a panic hook: whether the engine will catch a panic here, and ask [`super::Host::survive`].
pub fn is_in_job() -> bool {
    IN_JOB.try_with(|()| ()).is_ok()
}

/// For a task that passes its panic on to the current one.
pub(super) fn inherited<F: Future>(task: F) -> impl Future<Output = F::Output> {
    if is_in_job() { Either::Left(IN_JOB.scope((), task)) } else { Either::Right(task) }
}

/// The same for a compute job.
pub(super) fn inherited_by(job: impl FnOnce()) -> impl FnOnce() {
    let is_in_job = is_in_job();
    move || if is_in_job { IN_JOB.sync_scope((), job) } else { job() }
}

impl Runtime {
    pub async fn contain<T>(self, job: impl Future<Output = Result<T>>) -> Result<T> {
        AssertUnwindSafe(IN_JOB.scope((), job)).catch_unwind().await.unwrap_or_else(|panic| {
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
    use crate::base::{Environment, Host, testing};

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
        assert!(runtime.clone().contain(job(is_in_job)).await.unwrap());
        assert!(!job(is_in_job).await.unwrap());
        let shared = async { Ok(runtime.spawn_detached(async { is_in_job() }).await) };
        assert!(!runtime.clone().contain(shared).await.unwrap(), "nothing would notice its end");
    }
}
