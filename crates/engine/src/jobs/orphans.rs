//! The safety net under collection: finds files that no record of garbage names, such as a write that landed
//! after its file was collected.
//!
//! A search lists a few pages of a folder, from where the last one stopped, and *then* reads the folder's
//! root. A listed file that this root shows neither live nor claimed can never become live: a job claims
//! before it writes, and job numbers are not reused.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::RemoteHandle;
use object_store::ObjectMeta;
use object_store::path::Path;
use rootline_protocol::{Code, Result};
use tokio::time::Instant;

use super::Root;
use crate::base::Trace;
use crate::format::names::{self, Folder};
use crate::lsm::Storage;

/// A listing is stalled once it has failed this often while the root could be read.
const ATTEMPTS: usize = 3;

/// Searches now and then while a root is busy, and once more when it has settled.
pub struct Search {
    storage: Arc<Storage>,
    began: Instant,
    running: Option<RemoteHandle<Result<()>>>,
    /// The next job's number when the last search began, if the root had settled by then.
    covers: Option<u64>,
}

impl Search {
    pub fn new(storage: Arc<Storage>) -> Self {
        Search { storage, began: Instant::now(), running: None, covers: None }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Whether the root has settled and been searched since. Starts a search if one is due.
    pub fn is_over<F>(&mut self, next_job: u64, is_settled: bool, search: impl FnOnce() -> F) -> bool
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        if let Some(running) = &mut self.running {
            let Some(ended) = running.now_or_never() else { return false };
            self.running = None;
            if let Err(error) = ended {
                tracing::warn!(%error, "a search for orphans failed");
                // Damage does not pass, and must not keep an idle root busy.
                self.covers.take_if(|_| error.code != Code::Corrupt);
            }
        }
        let state = is_settled.then_some(next_job);
        if is_settled && self.covers == state {
            return true;
        }
        if is_settled || self.began.elapsed() >= self.storage.settings.orphan_search_interval {
            (self.began, self.covers) = (Instant::now(), state);
            self.running = Some(self.storage.runtime.spawn_child(search()));
        }
        false
    }
}

/// The next objects after the key `after`, and where to go on. Both are empty at the folder's ends.
pub async fn list_for_orphans<T: Root>(
    storage: &Storage,
    folder: Folder,
    after: &str,
) -> Result<(Vec<ObjectMeta>, String)> {
    let (start, most) = (Path::from(format!("{folder}/{after}")), storage.settings.orphan_search_objects);
    for _ in 0..ATTEMPTS {
        match storage.store.list_page(&folder.path(), &start, most).await {
            Ok(listed) => {
                let last = listed.get(most - 1).map(|object| object.location.as_ref());
                let next =
                    last.and_then(|last| last.strip_prefix(&format!("{folder}/"))).unwrap_or("").to_owned();
                return Ok((listed, next));
            }
            Err(_) => drop(storage.store.load::<T>(&folder.manifest(), &Trace::default()).await?),
        }
    }
    storage.metrics.stalled_listings.inc();
    tracing::warn!(%start, "a listing does not end; if the bucket has versions, expire its delete markers");
    Ok((Vec::new(), names::next_directory(after)))
}
