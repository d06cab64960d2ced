//! Lets a command finish on a link that is too slow for all the transfers that it begins.
//!
//! Those share the link, and may all be given up together although each was moving. A node refuses the work, or
//! tries the job again. A command has nothing else to do, so it sends such a request again **solo**: once the others
//! have ended, and before any more begin. It fails only if that fails too.

use std::sync::Arc;
use std::time::Duration;

use futures::never::Never;
use futures::{FutureExt, TryFutureExt};
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep};

use super::Store;
use super::traffic::{Attempt, Class, Request};
use crate::base::Trace;
use crate::format::file::Extent;

/// A request that has met a failure this shortly before its end was refused, and not slow.
const RECENT: Duration = Duration::from_secs(5);
const TEST_INTERVAL: Duration = Duration::from_secs(1);

/// Shared by the usual requests, and held alone for a solo. It has the last solo that failed, and when.
pub(super) type Floor = Arc<RwLock<Option<(Instant, Error)>>>;

impl Store {
    /// For a command. The bytes of a node's jobs must not hold up its other requests.
    pub fn repeat_slow_transfers_solo(&self) {
        self.0.floor.get_or_init(Floor::default);
    }

    /// For a read or a write. Its attempts must wait for no other request.
    pub(super) async fn transfer<T, F>(
        &self,
        request: Request<'_>,
        attempt: impl Fn(Store, Path) -> F + Send + Sync + 'static,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Attempt<T>> + Send + 'static,
    {
        let path = request.path;
        let Some(floor) = self.0.floor.get().cloned() else {
            return self.0.traffic.run(request, || attempt(self.clone(), path.clone())).await;
        };
        let (store, path) = (self.clone(), path.clone());
        let Request { class, bytes, is_write, .. } = request;
        let run = async move {
            let (began, failed) = (Instant::now(), Arc::new(Mutex::new(None)));
            let attempt = || {
                let failed = failed.clone();
                attempt(store.clone(), path.clone())
                    .inspect_err(move |_| *failed.lock() = Some(Instant::now()))
            };
            let request = Request { class, path: &path, bytes, is_write };
            let shared = floor.read().await;
            match store.0.traffic.run(request, attempt).await {
                Err(_) if failed.lock().is_none_or(|at| at.elapsed() > RECENT) => drop(shared),
                outcome => return outcome,
            }
            let mut last_failure = floor.write().await;
            // In an outage, those that have queued do not each wait for it in turn.
            if let Some((_, error)) = last_failure.as_ref().filter(|(at, _)| *at > began) {
                return Err(error.clone());
            }
            // A read goes on while its body arrives, and a commit while the store answers other requests.
            let request = Request { class: if is_write { Class::Commit } else { Class::Record }, ..request };
            let outcome = tokio::select! {
                biased;
                outcome = store.0.traffic.run(request, attempt) => outcome,
                never = store.keep_testing(&path), if is_write => match never {},
            };
            outcome.inspect_err(|error| *last_failure = Some((Instant::now(), error.clone())))
        };
        // A caller that is not polled for a while must not keep the floor from the request that it waits for.
        self.runtime().spawn_child(run.boxed()).await
    }

    async fn keep_testing(&self, path: &Path) -> Never {
        let request = Request::read(Class::Liveness, path, 0);
        loop {
            sleep(TEST_INTERVAL).await;
            let read = || self.clone().get(path.clone(), Some(Extent::first(1)), Trace::default());
            let _may_fail = self.0.traffic.run(request, read).await;
        }
    }
}
