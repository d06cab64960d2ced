//! The safety net under collection: finds files that no record of garbage names, such as a write that landed
//! after its file was collected.
//!
//! A search lists a few pages of a folder, from where the last one stopped, and *then* reads the folder's
//! root. A listed file that this root shows neither live nor claimed can never become live: a job claims
//! before it writes, and job numbers are not reused.
//!
//! Doubt deletes nothing. A file stays if what would show it live cannot be read, and if the root has not yet
//! numbered its job. A manifest that has gone back so far that it needs a later job's file is `corrupt`, and is
//! not searched.

use std::sync::Arc;

use futures::future::RemoteHandle;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectMeta;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};
use tokio::time::{Instant, sleep};

use super::gate::Gate;
use super::{Root, worker};
use crate::base::Trace;
use crate::format::jobs::HasJobs;
use crate::format::names::{self, FileKey, Folder};
use crate::format::record::Versioned;
use crate::lsm::Storage;
use crate::lsm::table::Files;

const CHECKS_IN_FLIGHT: usize = 128;
/// A search that has found orphans goes on until so many pages in a row have none.
const CLEAN_PAGES: usize = 3;
/// A listing is stalled once it has failed this often while the root could be read.
const ATTEMPTS: usize = 3;

/// Searches now and then while a root is busy, and once more when it has settled.
pub struct Search {
    files: Files,
    began: Instant,
    running: Option<RemoteHandle<Result<()>>>,
    /// The end of the grace period of the orphans that it has found last.
    due: Arc<Mutex<Instant>>,
    /// The next job's number when the last search began, if the root had settled by then.
    covers: Option<u64>,
}

impl Search {
    pub fn new(storage: Arc<Storage>, folder: Folder) -> Self {
        let files = Files { storage, folder, is_lossy: false };
        Search {
            files,
            began: Instant::now(),
            running: None,
            due: Arc::new(Instant::now().into()),
            covers: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// When it goes on, if it only waits for a grace period.
    pub fn rests_until(&self) -> Option<Instant> {
        Some(*self.due.lock()).filter(|&due| Instant::now() < due)
    }

    /// A file may have come since the last search began.
    pub fn outdate(&mut self) {
        self.covers = None;
    }

    /// Whether the `root` has settled and been searched since. Starts a search if one is due.
    pub fn is_over<T: Root>(&mut self, root: &T::Record, is_settled: bool) -> bool {
        if let Some(running) = &mut self.running {
            let Some(ended) = running.now_or_never() else { return false };
            self.running = None;
            if let Err(error) = ended {
                tracing::warn!(%error, "a search for orphans failed");
                // Damage does not pass, and must not keep an idle root busy.
                self.covers.take_if(|_| error.code != Code::Corrupt);
            }
        }
        let (storage, state) = (&self.files.storage, is_settled.then_some(root.jobs().next));
        if is_settled && self.covers == state {
            return true;
        }
        if is_settled || self.began.elapsed() >= storage.settings.orphan_search_interval {
            (self.began, self.covers) = (Instant::now(), state);
            self.running = Some(storage.runtime.spawn_child(search::<T>(
                self.files.clone(),
                root.clone(),
                self.due.clone(),
            )));
        }
        false
    }
}

/// Goes on from page to page while it finds any, since lost levels leave every file an orphan.
#[boxed]
async fn search<T: Root>(files: Files, mut root: T::Record, due: Arc<Mutex<Instant>>) -> Result<()> {
    let (Files { storage, folder, .. }, mut pages_left) = (&files, 1);
    while pages_left > 0 {
        let after = T::searched_to(&mut root).clone();
        let (listed, searched_to) = list_page::<T>(storage, *folder, &after).await?;
        // Only a deletion needs a root that is younger than the listing.
        if searched_to == after && sized(*folder, &listed).all(|(file, _)| T::keeps(&root, file.name)) {
            return Ok(());
        }
        root = storage.store.load(&folder.manifest(), &Trace::default()).await?;
        if *root.version() == 0 {
            return Ok(());
        }
        let orphans = orphans_among::<T>(&files, &listed, &root).await?;
        if !orphans.is_empty() {
            *due.lock() = Instant::now() + storage.grace(*folder);
            sleep(storage.grace(*folder)).await;
            let gate = Gate::<T::Record>::new(storage.clone(), *folder, *root.version());
            let listed = sized(*folder, &listed).filter(|(file, _)| orphans.contains(file)).collect();
            let still = unneeded::<T>(&files, listed, &*gate.look().await?).await?;
            gate.delete_files::<T>(still, |root, file| !T::names(root, file)).await?;
        }
        if searched_to == after {
            return Ok(());
        }
        let note = |root: &mut T::Record| T::searched_to(root).clone_from(&searched_to);
        root = worker::swap::<T>(storage, *folder, *root.version(), note).await?;
        pages_left = if orphans.is_empty() { pages_left - 1 } else { CLEAN_PAGES };
    }
    Ok(())
}

/// The `listed` files that `root`, which was read after the listing, shows to be of no use.
async fn orphans_among<T: Root>(
    files: &Files,
    listed: &[ObjectMeta],
    root: &T::Record,
) -> Result<Vec<FileKey>> {
    unneeded::<T>(files, sized(files.folder, listed).collect(), root).await
}

fn sized(folder: Folder, listed: &[ObjectMeta]) -> impl Iterator<Item = (FileKey, u64)> {
    listed.iter().filter_map(move |object| Some((folder.file_at(&object.location)?, object.size)))
}

/// The same for files, with their sizes, that were `found` in any way.
pub(super) async fn unneeded<T: Root>(
    files: &Files,
    found: Vec<(FileKey, u64)>,
    root: &T::Record,
) -> Result<Vec<FileKey>> {
    let check = async |(file, bytes): (FileKey, u64)| {
        match T::needs(root, files, file.name, bytes).await {
            // A file that was replaced meanwhile is such damage too. Then another search follows.
            Err(fault) if fault.is_damage() => Ok(None),
            is_needed => Result::<_>::Ok((!is_needed?).then_some(file)),
        }
    };
    let checks =
        found.into_iter().filter(|(file, _)| !root.jobs().accounts_for(file.name)).map(check).collect_vec();
    let orphans: Vec<_> = stream::iter(checks).buffer_unordered(CHECKS_IN_FLIGHT).try_collect().await?;
    Ok(orphans.into_iter().flatten().collect())
}

/// The next objects after the key `after`, and where to go on. Both are empty at the folder's ends.
#[boxed]
async fn list_page<T: Root>(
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
            Err(_) => drop(storage.store.load::<T::Record>(&folder.manifest(), &Trace::default()).await?),
        }
    }
    storage.metrics.stalled_listings.inc();
    tracing::warn!(%start, "a listing does not end; if the bucket has versions, expire its delete markers");
    Ok((Vec::new(), names::next_directory(after)))
}
