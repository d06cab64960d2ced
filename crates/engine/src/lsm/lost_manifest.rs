//! Tells a manifest that was lost, or has gone back, from one that still has all its files.
//!
//! Nothing is deleted until the partition's [`Watermark`] shows the version of the manifest that can do without it.
//! So a watermark, and *then* an earlier manifest or none, makes the partition `corrupt` until the newest is put back.
//! Any later version is whole, and what it does not name is of no use.
//!
//! Format 4 kept no watermark. But a job is claimed in the manifest before it writes, so there a data file and
//! *then* no manifest says the same. Unless nothing was collected: a store that has gone back to before the
//! first merge may get a file that was on its way.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use futures::future::try_join;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};
use tokio::time::Instant;

use super::{Partition, Storage};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::file::SlotKind;
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileName};
use crate::format::watermark::Watermark;
use crate::store::PAGE_OBJECTS;

/// The manifest as of now. A node writes a lost one again if it can.
pub(super) async fn load(partition: &Partition, trace: &Trace) -> Outcome<Manifest> {
    let seen = partition.known().manifest.clone();
    let manifest = load_stored(partition, trace).await?;
    let is_lost = manifest.version == 0 && (seen.version > 0 || partition.unwritten.has_receipt.load(SeqCst));
    let name = partition.tree_name.get().unwrap_or(&seen.log.tree);
    // guard rebuilding-a-manifest: `is_lost` -> `false && $`
    if is_lost && partition.storage.membership.get().is_some() && partition.rebuild_manifest(name).await? {
        return load_stored(partition, trace).await;
    }
    Ok(manifest)
}

async fn load_stored(partition: &Partition, trace: &Trace) -> Outcome<Manifest> {
    let (storage, key) = (&partition.storage, partition.key);
    let (path, watermark) = (key.manifest(), key.watermark());
    // A watermark lags the manifest by the grace period, so it is not above a version that was seen since.
    if partition.manifest_age() < storage.settings.collection_grace / 2 {
        return Ok(storage.store.load(&path, trace).await?);
    }
    let [one, other] = [trace.fork(), trace.fork()];
    let (mut manifest, Watermark { least, .. }): (Manifest, _) =
        try_join(storage.store.load(&path, &one), storage.store.load(&watermark, &other)).await?;
    if manifest.version < least {
        manifest = storage.store.load(&path, trace).await?;
    }
    match manifest.version {
        // guard watermarks: if true || $
        version if version >= least || manifest.closed => Ok(manifest),
        0 => Err(Fault::Missing(path.into())),
        version => Err(Fault::Other(Code::Corrupt.error(format!(
            "the stored object {path} has gone back to version {version}, and files that it needs were collected \
             under version {least}; put its newest version back"
        )))),
    }
}

#[derive(Default)]
pub(super) struct Unwritten {
    /// When a listing began that found no data file. For the grace period from then on no slot is collected, and
    /// so the log alone holds every node.
    listed: Mutex<Option<Instant>>,
    /// A reading has found a receipt that the manifest does not account for.
    has_receipt: AtomicBool,
}

impl Unwritten {
    pub fn note_receipt(&self) {
        self.has_receipt.store(true, SeqCst);
    }

    /// For a manifest that was just found absent. Gives the empty one, or one that has been written since.
    #[boxed]
    pub async fn confirm(&self, partition: &Partition, trace: &Trace) -> Outcome<Manifest> {
        let (storage, key, began) = (&partition.storage, partition.key, Instant::now());
        if self.listed.lock().is_some_and(|listed| listed.elapsed() < storage.settings.collection_grace) {
            return Ok(Manifest::default());
        } else if listed(storage, key.folder().path().join("data"), 1, trace).await?.is_empty() {
            *self.listed.lock() = Some(began);
            return Ok(Manifest::default());
        }
        let is_whole =
            has_first_commit(partition, trace).await? || has_only_late_files(partition, trace).await?;
        let manifest: Manifest = storage.store.load(&key.manifest(), trace).await?;
        // guard lost-manifests: `manifest.version > 0` -> `true`
        if manifest.version > 0 || is_whole {
            Ok(manifest)
        } else {
            Err(Fault::Missing(key.manifest().into()))
        }
    }
}

async fn has_first_commit(partition: &Partition, trace: &Trace) -> Outcome<bool> {
    let mut number = 0;
    while let Some(read) = partition.read_slot(number, trace).await? {
        if read.slot.header.kind == SlotKind::Commit {
            return Ok(true);
        }
        number += 1;
    }
    Ok(false)
}

/// Jobs that are numbered by the clock came with the watermark. So if there are only theirs, with no watermark, nothing
/// was collected. A listing says so, since a store that denies an object may still list it. A watermark that was on its way
/// too allows no delete yet.
#[boxed]
async fn has_only_late_files(partition: &Partition, trace: &Trace) -> Result<bool> {
    let key = partition.key;
    let paths = listed(&partition.storage, key.folder().path(), PAGE_OBJECTS, trace).await?;
    let mark: Watermark = partition.storage.store.load(&key.watermark(), trace).await?;
    let is_late_or_slot = |path| match key.folder().file_at(path).map(|file| file.name) {
        Some(FileName::Data(name)) => names::is_numbered_by_clock(name),
        Some(FileName::Slot(_) | FileName::Piece(..)) => true,
        None => *path == key.watermark() && mark.reached > 0 && mark.least == 0,
    };
    Ok(paths.len() < PAGE_OBJECTS && paths.iter().all(is_late_or_slot))
}

async fn listed(storage: &Storage, folder: Path, most: usize, trace: &Trace) -> Result<Vec<Path>> {
    trace.count_read();
    let listed = storage.store.list_page(&folder, &folder, most).await?;
    trace.add_rounds(1);
    Ok(listed.into_iter().map(|object| object.location).collect())
}
