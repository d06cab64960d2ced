//! The safety net under collection: finds files that no record of garbage names, such as a write that landed
//! after its file was collected.
//!
//! A search lists a few pages of the partition's folder, from where the last one stopped, and *then* reads
//! the manifest. A listed file that this manifest shows neither live nor claimed can never become live: a job
//! claims before it writes, and job numbers are not reused.

use std::sync::Arc;

use futures::future::RemoteHandle;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectMeta;
use object_store::path::Path;
use rootline_protocol::Result;
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep};

use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::format::archive::Target;
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileKey, FileName};
use crate::jobs::collect;
use crate::lsm::Partition;

/// A listing is stalled once it has failed this often while the manifest could be read.
const ATTEMPTS: usize = 3;
const CHECKS_IN_FLIGHT: usize = 32;

/// Searches now and then while a partition is busy, and once more when it has settled.
pub struct Search {
    partition: Arc<Partition>,
    began: Instant,
    running: Option<RemoteHandle<Result<()>>>,
    /// The next job's number when the last search began, if the partition had settled by then.
    covers: Option<u64>,
}

impl Search {
    pub fn new(partition: Arc<Partition>) -> Self {
        Search { partition, began: Instant::now(), running: None, covers: None }
    }

    /// Whether the partition has settled and been searched since. Starts a search if one is due.
    pub fn is_over(&mut self, manifest: &Manifest, is_settled: bool) -> bool {
        if let Some(running) = &mut self.running {
            let Some(ended) = running.now_or_never() else { return false };
            self.running = None;
            if let Err(error) = ended {
                tracing::warn!(folder = %self.partition.key.folder(), %error, "the search for orphans failed");
                self.covers = None;
            }
        }
        let (storage, state) = (&self.partition.storage, is_settled.then_some(manifest.jobs.next));
        if is_settled && self.covers == state {
            return true;
        }
        if is_settled || self.began.elapsed() >= storage.settings.orphan_search_interval {
            (self.began, self.covers) = (Instant::now(), state);
            self.running = Some(storage.runtime.spawn_child(search(self.partition.clone())));
        }
        false
    }
}

async fn search(partition: Arc<Partition>) -> Result<()> {
    let (storage, trace) = (&partition.storage, Trace::default());
    let before = partition.known().manifest.clone();
    let (listed, searched_to) = list(&partition, &before.searched_to).await?;
    partition.reload_manifest(&trace).await?;
    let find = || async { orphans_among(&partition, &listed, &partition.known().manifest).await };
    let orphans = partition.despite_compaction(&trace, find).await?;
    if !orphans.is_empty() {
        sleep(storage.settings.collection_grace).await;
        collect::delete(storage, orphans.iter().map(|file| file.path())).await?;
    }
    if before.may_have_packs && partition.key.number == 0 {
        collect::collect_packs(storage, partition.key.tree).await?;
    }
    if searched_to != before.searched_to || before.may_have_packs {
        let note = |manifest: &mut Manifest| {
            if !manifest.closed {
                manifest.searched_to.clone_from(&searched_to);
                manifest.may_have_packs = false;
            }
            Ok(())
        };
        partition.install_manifest(storage.store.swap(&partition.key.manifest(), note).await?);
    }
    Ok(())
}

/// The next objects after the key `after`, and where to go on. Both are empty at the folder's ends.
async fn list(partition: &Arc<Partition>, after: &str) -> Result<(Vec<ObjectMeta>, String)> {
    let (storage, folder) = (&partition.storage, partition.key.folder());
    let (start, most) = (Path::from(format!("{folder}/{after}")), storage.settings.orphan_search_objects);
    for _ in 0..ATTEMPTS {
        match storage.store.list_page(&folder.path(), &start, most).await {
            Ok(listed) => {
                let last = listed.get(most - 1).map(|object| object.location.as_ref());
                let next =
                    last.and_then(|last| last.strip_prefix(&format!("{folder}/"))).unwrap_or("").to_owned();
                return Ok((listed, next));
            }
            Err(_) => partition.reload_manifest(&Trace::default()).await?,
        }
    }
    storage.metrics.stalled_listings.inc();
    tracing::warn!(%start, "a listing does not end; if the bucket has versions, expire its delete markers");
    Ok((Vec::new(), names::next_directory(after)))
}

async fn orphans_among(
    partition: &Partition,
    listed: &[ObjectMeta],
    manifest: &Manifest,
) -> Outcome<Vec<FileKey>> {
    let (files, archive, trace) = (&partition.files(), &manifest.archive, &Trace::default());
    let named: FxHashSet<u64> = manifest.named_files().collect();
    let is_known = |file: &FileKey| {
        manifest.jobs.accounts_for(file.name)
            || match file.name {
                FileName::Slot(number) => number >= manifest.floor && !manifest.closed,
                FileName::Data(name) => named.contains(&name),
            }
    };
    let listed =
        listed.iter().filter_map(|object| Some((files.folder.file_at(&object.location)?, object.size)));
    let unknown = listed.filter(|(file, _)| !is_known(file)).collect_vec();

    let job = |(file, _): &(FileKey, u64)| match file.name {
        FileName::Data(name) => Some((Target::Job(names::job_of(name)), None)),
        FileName::Slot(_) => None,
    };
    let jobs = archive.pointers.get(files, &unknown.iter().filter_map(job).collect_vec(), trace).await?;
    let kept = |job: u64, count: u32| (0..count as usize).map(move |number| names::data_file(job, number));
    let archived = jobs.iter().flatten().dedup().filter_map(|pointer| match pointer.target {
        Target::Job(job) => Some(kept(job, pointer.len)),
        _ => None,
    });
    let archived: FxHashSet<u64> = archived.flatten().collect();

    let check = async |(file, bytes): (FileKey, u64)| {
        let is_live = match file.name {
            FileName::Slot(_) => collect::is_fence(&files.storage, file, bytes).await?,
            FileName::Data(name) if archived.contains(&name) => true,
            FileName::Data(name) => match files.label(name).await? {
                Some(label) => {
                    archive.pointers.holds(files, name, &label).await?
                        || archive.rows.holds(files, name, &label).await?
                }
                None => false,
            },
        };
        Outcome::Ok((!is_live).then_some(file))
    };
    let checks = stream::iter(unknown.into_iter().map(check).collect_vec()).buffered(CHECKS_IN_FLIGHT);
    Ok(checks.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}
