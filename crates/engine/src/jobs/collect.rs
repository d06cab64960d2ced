//! Deletes the files that no manifest needs. Nothing else deletes a tree's files.
//!
//! The collector lists first, then reads the manifest. A listed file that this manifest shows neither live
//! nor claimed can never become live: a job claims before it writes, and job numbers are not reused.
//! The grace period only spares running queries the detour; one that finds a file gone looks up its nodes
//! again by id.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, try_join_all};
use object_store::ObjectMeta;
use rootline_protocol::Result;
use tokio::time::{Instant, sleep};

use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::file::{Extent, Index, SlotKind};
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileKey, FileName, PartitionKey};
use crate::lsm::Storage;
use crate::store::{Fetched, PAGE_OBJECTS};

/// No fence is this big, so larger slots are deleted unread.
const FENCE_BYTES: u32 = 96;
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);

/// Collects one partition in the background, for as long as its manifest keeps changing.
pub struct Collector {
    storage: Arc<Storage>,
    key: PartitionKey,
    files: Sweeps,
}

#[derive(Default)]
struct Sweeps {
    /// With the state that it set out to clean.
    running: Option<(RemoteHandle<Result<()>>, u64)>,
    cleaned: Option<u64>,
}

impl Collector {
    pub fn new(storage: Arc<Storage>, key: PartitionKey) -> Self {
        Collector { storage, key, files: Sweeps::default() }
    }

    /// Whether all the garbage that this manifest shows is gone. If not, it will be.
    pub fn is_clean_after(&mut self, manifest: &Manifest) -> bool {
        let (storage, key) = (&self.storage, self.key);
        let sweep = || storage.runtime.spawn_child(collect_until_clean(storage.clone(), key));
        self.files.has_cleaned(manifest.version, sweep)
    }
}

impl Sweeps {
    fn has_cleaned(&mut self, state: u64, start: impl FnOnce() -> RemoteHandle<Result<()>>) -> bool {
        if let Some((running, began_at)) = &mut self.running
            && let Some(ended) = running.now_or_never()
        {
            self.cleaned = ended
                .inspect_err(|error| tracing::warn!(%error, "collection failed"))
                .ok()
                .map(|()| *began_at);
            self.running = None;
        }
        if self.cleaned != Some(state) && self.running.is_none() {
            self.running = Some((start(), state));
        }
        self.cleaned == Some(state)
    }
}

/// Empties a partition of a dropped tree. Its fences and its closed manifest stay, to stop stalled writers.
pub async fn collect_dropped(storage: &Arc<Storage>, key: PartitionKey) -> Result<()> {
    let close = |manifest: &mut Manifest| {
        *manifest = Manifest { version: manifest.version, closed: true, ..Manifest::default() };
        Ok(())
    };
    storage.store.swap(&key.manifest(), close).await?;
    collect_until_clean(storage.clone(), key).await
}

/// Deletes all of a dropped tree that is not in a partition: its levels, or the packs of earlier formats.
pub async fn collect_derived(storage: &Storage, tree: u64) -> Result<()> {
    let folder = names::tree_folder(tree);
    // A partition's folder is a number, and every other sorts after this.
    let mut after = folder.clone().join("A");
    loop {
        let listed = storage.store.list_page(&folder, &after, PAGE_OBJECTS).await?;
        let doomed: Vec<_> = listed.into_iter().map(|object| object.location).collect();
        let Some(last) = doomed.last() else { return Ok(()) };
        storage.store.delete(&doomed).await?;
        storage.metrics.collected_objects.inc_by(doomed.len() as u64);
        after = last.clone();
    }
}

/// Deletes what a stalled job or owner wrote to a dropped tree after it was emptied.
pub async fn collect_stragglers(storage: Arc<Storage>, key: PartitionKey) -> Result<()> {
    sleep(storage.settings.store_deadline).await;
    collect_until_clean(storage, key).await
}

async fn collect_until_clean(storage: Arc<Storage>, key: PartitionKey) -> Result<()> {
    let (store, grace) = (&storage.store, storage.settings.collection_grace);
    // When each file was first seen to be garbage; `None` for a fence, which stays.
    let mut garbage_since = BTreeMap::<FileName, Option<Instant>>::new();
    loop {
        let listed = store.list(&key.folder().path()).await?;
        let manifest: Manifest = store.load(&key.manifest(), &Trace::default()).await?;
        let (storage, known) = (&storage, &garbage_since);
        let classify = |(file, bytes): (FileKey, u64)| async move {
            let since = match known.get(&file.name) {
                Some(&since) => since,
                None => (!is_fence(storage, file, bytes).await?).then(Instant::now),
            };
            Result::<_>::Ok((file.name, since))
        };
        garbage_since =
            try_join_all(unneeded(key, &listed, &manifest).map(classify)).await?.into_iter().collect();
        if garbage_since.values().all(Option::is_none) {
            return Ok(());
        }

        let due =
            garbage_since.extract_if(.., |_, since| since.is_some_and(|since| since.elapsed() >= grace));
        let doomed: Vec<_> = due.map(|(name, _)| FileKey { folder: key.folder(), name }.path()).collect();
        store.delete(&doomed).await?;
        storage.metrics.collected_objects.inc_by(doomed.len() as u64);
        sleep(SHORTEST_PAUSE.max(grace / 4)).await;
    }
}

/// The listed files that `manifest` has no use for, with their sizes. Fences are among them.
fn unneeded(
    key: PartitionKey,
    listed: &[ObjectMeta],
    manifest: &Manifest,
) -> impl Iterator<Item = (FileKey, u64)> {
    let live: BTreeSet<u64> = manifest.runs.iter().flat_map(|run| &run.files).map(|file| file.name).collect();
    let files =
        listed.iter().filter_map(move |object| Some((key.folder().file_at(&object.location)?, object.size)));
    files.filter(move |(file, _)| match file.name {
        FileName::Slot(number) => manifest.closed || number < manifest.floor,
        FileName::Data(name) => {
            !live.contains(&name) && !manifest.claims.iter().any(|claim| claim.job == names::job_of(name))
        }
    })
}

/// Whether a file must stay as a fence. In doubt it does.
async fn is_fence(storage: &Storage, file: FileKey, bytes: u64) -> Result<bool> {
    if !matches!(file.name, FileName::Slot(_)) || bytes > FENCE_BYTES.into() {
        return Ok(false);
    }
    let kind = |read: Fetched| Some(Index::decode(&read.bytes)?.slot?.kind);
    match storage.store.read(&file.path(), Extent::first(FENCE_BYTES), &Trace::default(), kind).await {
        Ok(kind) => Ok(kind != SlotKind::Commit),
        Err(Fault::Missing(_) | Fault::Damaged(_)) => Ok(true),
        Err(Fault::Other(error)) => Err(error),
    }
}
