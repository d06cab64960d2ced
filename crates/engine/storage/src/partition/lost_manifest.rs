//! Tells a manifest that was lost, or has gone back, from one that still has all its files.
//!
//! Nothing is deleted until the partition's [`Watermark`] shows the version of the manifest that can do without it.
//! So a watermark, and *then* an earlier manifest or none, makes the partition `corrupt` until the newest is put back.
//! Any later version is whole, and what it does not name is of no use.
//!
//! A job is claimed in the manifest before it writes, so a data file and *then* no manifest says the same, also where the
//! watermark is lost or format 4 kept none. Unless nothing was collected: then the log alone holds every node.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use futures::future::try_join;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};
use tokio::time::Instant;

use super::{Partition, Storage, View};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::descriptor::Descriptor;
use crate::format::epoch::Epochs;
use crate::format::file::SlotKind;
use crate::format::manifest::Manifest;
use crate::format::names::{self};
use crate::format::watermark::Watermark;

/// The manifest as of now.
pub(super) async fn load(partition: &Partition, trace: &Trace) -> Outcome<Manifest> {
    let seen = partition.known();
    let manifest = load_stored(partition, trace).await?;
    let was_written = seen.manifest.version > 0 || partition.unwritten.has_receipt.load(SeqCst);
    if manifest.version > 0 || !was_written {
        return Ok(manifest);
    } else if seen.manifest.closed {
        return Ok(Manifest::clone(&seen.manifest));
    }
    // It may also have been put back meanwhile, or written by another node.
    let is_lost_alone = !rebuild(partition).await? && is_lost_alone(partition, &seen, trace).await?;
    match load_stored(partition, trace).await? {
        // guard manifests-lost-alone: `if is_lost_alone` -> `$ && false`
        Manifest { version: 0, .. } if is_lost_alone => Err(Fault::Missing(partition.key.manifest().into())),
        manifest => Ok(manifest),
    }
}

/// As by a drop or its collector, which count the versions of a lost one from the start.
pub(super) fn is_begun_afresh(manifest: &Manifest, seen: &Manifest) -> bool {
    let no_log = Epochs { seal: manifest.log.seal, ..Epochs::default() };
    (1..=seen.version).contains(&manifest.version) && manifest.log == no_log && manifest != seen
}

/// Only under a live tree does such a manifest show that the store has gone back.
#[boxed]
pub(super) async fn after_a_collector(
    partition: &Partition,
    manifest: Manifest,
    seen: &Manifest,
    trace: &Trace,
) -> Outcome<Manifest> {
    let name = partition.tree_name.get().unwrap_or(&seen.log.tree);
    if !name.is_empty() && partition.is_live_as(name, trace).await? {
        Ok(manifest)
    } else if seen.closed {
        Ok(seen.clone())
    } else if manifest.closed {
        Ok(Manifest { version: seen.version + 1, ..manifest })
    } else if name.is_empty() {
        Ok(manifest)
    } else {
        Err(Fault::Missing(partition.key.manifest().into()))
    }
}

/// Whether nothing else shows that the store has gone back to before a manifest that was `seen`. Such a copy has no receipt
/// and no record of a first commit, or only late ones, and lacks the last piece. The node answers for no tree that is not live.
async fn is_lost_alone(partition: &Partition, seen: &View, trace: &Trace) -> Result<bool> {
    let name = partition.tree_name.get().unwrap_or(&seen.manifest.log.tree);
    if seen.manifest.version == 0
        || partition.list_slots_from(0, 1, trace).await?.is_empty()
            // guard first-commits-stand-in-for-receipts: `!partition.storage.store.lists(&partition.key.log_end()).await?` -> `true`
            && !partition.storage.store.lists(&partition.key.log_end()).await?
    {
        return Ok(false);
    }
    let Some(last) = seen.tail.iter().rev().find_map(|piece| piece.file.place()) else { return Ok(true) };
    Ok(partition.storage.logs.keys.has(last, trace).await? || !partition.is_live_as(name, trace).await?)
}

/// A node has it written again if that is possible. A command only reports the loss.
async fn rebuild(partition: &Partition) -> Result<bool> {
    let seen = partition.known();
    // guard rebuilding-a-manifest: `.repairs.get()` -> `$.filter(|_| false)`
    let Some(repairs) = partition.storage.repairs.get() else { return Ok(false) };
    repairs.rebuild_manifest(partition, partition.tree_name.get().unwrap_or(&seen.manifest.log.tree)).await
}

async fn load_stored(partition: &Partition, trace: &Trace) -> Outcome<Manifest> {
    let (storage, key) = (&partition.storage, partition.key);
    let (path, watermark) = (key.manifest(), key.watermark());
    // A watermark lags the manifest by the grace period, so it is not above a version that was seen since.
    if partition.manifest_age() < storage.settings.collection_grace / 2 {
        let manifest: Manifest = storage.store.glance(&path, trace).await?;
        // guard lost-manifests-are-no-rollback: if $ || true
        if manifest.version > 0 || partition.known().manifest.version == 0 {
            return Ok(manifest);
        }
    }
    let [one, other] = [trace.fork(), trace.fork()];
    let (mut manifest, Watermark { least, .. }): (Manifest, _) =
        try_join(storage.store.glance(&path, &one), storage.store.glance(&watermark, &other)).await?;
    partition.unwritten.has_watermark.store(least > 0, SeqCst);
    if manifest.version < least.max(partition.known().manifest.version.min(1)) {
        manifest = storage.store.load(&path, trace).await?;
    }
    match manifest.version {
        // guard watermarks: `version >= least` -> `true`
        version if version >= least || manifest.closed => Ok(manifest),
        0 => Err(Fault::Missing(path.into())),
        version => Err(Fault::Other(Code::Corrupt.error(format!(
            "the stored object {path} has gone back to version {version}, and files that it needs were collected \
             under version {least}; put its newest version back"
        )))),
    }
}

/// Whether it was lost and written again, without the merges that the view has `seen`.
pub(super) fn is_rebuilt_since(manifest: &Manifest, seen: &View) -> bool {
    let is_later = manifest.version > seen.manifest.version && !manifest.closed;
    is_later && manifest.log.rebuilt_in.is_some() && manifest.floor < seen.manifest.floor
}

impl Partition {
    /// Reads the merged pieces again. The store has gone back only if its logs lack some that were `seen`.
    #[boxed]
    pub(super) async fn adopt_rebuilt(
        self: &Arc<Self>,
        manifest: Manifest,
        seen: &View,
        trace: &Trace,
    ) -> Outcome<()> {
        let (afresh, end) = (Partition::new(self.storage.clone(), self.key), seen.end_of_commits());
        afresh.install_manifest(manifest)?;
        // The pieces may be merged and collected anew meanwhile, which only a later manifest shows.
        let mut view = View::clone(&*afresh.prove_up_to_a_hole(trace).await?);
        if !view.is_closed() && afresh.epoch_before(&view, end, trace).await? != seen.epoch_before(end) {
            return Err(self.storage.store.has_lost(&self.key.manifest()).into());
        }
        let mut state = self.state.lock();
        if view.manifest.version > state.view.manifest.version {
            state.view.tail.iter().for_each(|piece| _ = view.extend(piece));
            (state.view, state.manifest_read) = (Arc::new(view), Some(Instant::now()));
        }
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Unwritten {
    /// When a listing began that found no data file. For the grace period from then on no slot is collected, and
    /// so the log alone holds every node.
    listed: Mutex<Option<Instant>>,
    /// A reading has found a receipt that the manifest does not account for.
    has_receipt: AtomicBool,
    has_watermark: AtomicBool,
}

impl Unwritten {
    pub fn may_be_rebuilt(&self) -> bool {
        !self.has_watermark.load(SeqCst)
    }

    pub fn note_receipt(&self) {
        self.has_receipt.store(true, SeqCst);
    }

    /// For a manifest that was just found absent. Gives the empty one, or one that has been written since.
    #[boxed]
    pub async fn confirm(&self, partition: &Partition, trace: &Trace) -> Outcome<Manifest> {
        let (storage, key, began) = (&partition.storage, partition.key, Instant::now());
        if self.listed.lock().is_some_and(|listed| listed.elapsed() < storage.settings.collection_grace) {
            return Ok(Manifest::default());
        }
        // Data files come first.
        let first = listed(storage, key.folder().path(), 1, trace).await?.pop();
        if first.is_some() {
            // guard denied-manifests: `.load(` -> `.glance(`
            let manifest: Manifest = storage.store.load(&key.manifest(), trace).await?;
            if manifest.version > 0 {
                return Ok(manifest);
            }
        }
        if first.is_none_or(|first| !first.prefix_matches(&key.folder().path().join("data"))) {
            *self.listed.lock() = Some(began);
            return Ok(Manifest::default());
        }
        let is_whole = !rebuild(partition).await? && partition.has_first_commit(trace).await?;
        let manifest: Manifest = storage.store.load(&key.manifest(), trace).await?;
        // guard lost-manifests: `manifest.version > 0` -> `true`
        if manifest.version > 0 || is_whole {
            Ok(manifest)
        } else {
            Err(Fault::Missing(key.manifest().into()))
        }
    }
}

impl Partition {
    pub async fn has_first_commit(&self, trace: &Trace) -> Outcome<bool> {
        let mut number = 0;
        while let Some(read) = self.find_slot(number, trace).await? {
            if read.slot.header.kind == SlotKind::Commit {
                return Ok(true);
            }
            number += 1;
        }
        Ok(false)
    }

    /// Whether the view has no manifest, although the descriptor says that the partition has been written.
    #[boxed]
    pub async fn lacks_manifest(&self, view: &View, trace: &Trace) -> Result<bool> {
        let Some(name) = self.tree_name.get().filter(|_| view.manifest.version == 0) else {
            return Ok(false);
        };
        match self.storage.store.glance::<Descriptor>(&names::descriptor(name), trace).await {
            Err(damage) if damage.code == Code::Corrupt => Ok(false),
            descriptor => Ok(descriptor?.is_written(self.key)),
        }
    }
}

async fn listed(storage: &Storage, folder: Path, most: usize, trace: &Trace) -> Result<Vec<Path>> {
    trace.count_read();
    let listed = storage.store.list_page(&folder, &folder, most).await?;
    trace.add_rounds(1);
    Ok(listed.into_iter().map(|object| object.location).collect())
}
