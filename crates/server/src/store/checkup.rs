//! Finds out whether this node can use its stores, by making each kind of request on a scratch object.
//!
//! It runs only after the engine has met a failure, and costs a healthy node nothing.

use std::iter::from_fn;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::path::Path;
use object_store::{Error as StoreError, ObjectStore, ObjectStoreExt};
use rootline_engine::REWRITE_INTERVAL;
use rootline_protocol::{Code, Error, Result};
use tokio::time::{Instant, sleep, timeout};

use super::diagnosis::diagnose;
use super::{Striped, retry};

/// A store that fails one kind of request for this long is down. Shorter spells pass unnoticed.
const PATIENCE: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const FOLDER: &str = "probes";

pub struct Checkup {
    stores: Striped,
    /// One for each process, so that a store that refuses deletes does not fill up.
    scratch: Path,
}

impl Checkup {
    pub fn new(stores: Striped) -> Self {
        Checkup { stores, scratch: format!("{FOLDER}/{:016x}", rand::random::<u64>()).into() }
    }

    /// The error is retryable if a store is down, and not if it refuses this node.
    pub async fn run(&self) -> Result<()> {
        try_join_all(self.stores.stores.iter().map(|store| self.examine(&**store))).await.map(drop)
    }

    async fn examine(&self, store: &dyn ObjectStore) -> Result<()> {
        let (scratch, folder) = (&self.scratch, &Path::from(FOLDER));
        persist("writing", REWRITE_INTERVAL, || store.put(scratch, "checkup".into())).await?;
        persist("reading", RETRY_PAUSE, || async { or_absent(store.get(scratch).await) }).await?;
        persist("listing", RETRY_PAUSE, || async { store.list(Some(folder)).try_next().await }).await?;
        sleep(REWRITE_INTERVAL).await;
        persist("deleting", REWRITE_INTERVAL, || async { or_absent(store.delete(scratch).await) }).await
    }
}

async fn persist<T, F>(action: &str, pause: Duration, request: impl Fn() -> F) -> Result<()>
where
    F: Future<Output = object_store::Result<T>>,
{
    let deadline = Instant::now() + PATIENCE;
    let pauses = from_fn(move || (Instant::now() < deadline).then_some(pause));
    let attempt = || async {
        let reply = timeout(REQUEST_TIMEOUT, request()).await.map_err(|_| Error::unavailable("no reply"))?;
        reply.map(drop).map_err(diagnose)
    };
    match retry(pauses, attempt).await {
        // A store that throttles is up.
        Err(error) if error.code != Code::Overloaded => {
            Err(error.at(format!("{action} in the object store fails")))
        }
        _ => Ok(()),
    }
}

fn or_absent<T>(outcome: object_store::Result<T>) -> object_store::Result<()> {
    match outcome {
        Err(StoreError::NotFound { .. }) => Ok(()),
        outcome => outcome.map(drop),
    }
}
