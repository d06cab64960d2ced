//! The one way in which a tree's objects are deleted.
//!
//! A verdict ages: by the time of the delete, the store may have gone back to a copy that needs the object. So each
//! request is sent only after a fresh look has found the node's witness whole, and a root that still allows it.
//! Requests that wait together share a look.
//!
//! Before a live partition loses a file, its [`Watermark`] says which manifests can do without it.
//!
//! A request that was sent cannot be recalled, and may land in such a copy. So where the store has a replica, a live
//! partition's file is kept in memory until a look after its delete, and is put back if the store needs it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::time::Instant;

use super::Root;
use crate::base::fault::Fault;
use crate::base::{Budget, Refresher, Reservation, Trace};
use crate::format::file::Extent;
use crate::format::manifest::Manifest;
use crate::format::names::{FileKey, FileName, Folder, PartitionKey};
use crate::format::record::Versioned;
use crate::format::watermark::Watermark;
use crate::lsm::Storage;
use crate::lsm::table::Files;
use crate::store::DELETES_IN_FLIGHT;

/// A larger one takes a second read.
const USUAL_FILE_BYTES: u32 = 256 << 10;
/// How long a root that has been read may wait for the witness: about as long as the delete is then on its way.
const FRESH_FOR: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Gate<T> {
    storage: Arc<Storage>,
    folder: Folder,
    /// Of the root that gave the verdict.
    version: u64,
    looks: Arc<Refresher<Arc<T>>>,
    looks_back: Arc<Refresher<Arc<T>>>,
}

impl<T: Versioned + Send + Sync + 'static> Gate<T> {
    pub fn new(storage: Arc<Storage>, folder: Folder, version: u64) -> Self {
        Gate { storage, folder, version, looks: Arc::default(), looks_back: Arc::default() }
    }

    /// The root as of now, in a store that has not gone back.
    #[boxed]
    pub async fn look(&self) -> Result<Arc<T>> {
        let (storage, folder, version) = (self.storage.clone(), self.folder, self.version);
        let read = |trace: Trace| async move {
            let (path, beside, failures) =
                (folder.manifest(), trace.fork(), storage.metrics.store_errors.get());
            let confirm = storage.witness.confirm(Duration::ZERO, &beside);
            let load = storage.store.load::<T>(&path, &trace).map_ok(|root| (root, Instant::now()));
            let ((mut root, loaded), ()) = try_join(load, confirm).await?;
            // The confirmation may have waited out an outage or a stall, and the root be of the store from before.
            if storage.metrics.store_errors.get() != failures || loaded.elapsed() > FRESH_FOR {
                root = storage.store.load(&path, &trace).await?;
            }
            if *root.version() < version { Err(gone_back(&path).into()) } else { Ok(Arc::new(root)) }
        };
        self.looks.fresh(&self.storage.runtime, &Trace::default(), read).await
    }

    /// Deletes those of the folder's `files` that its root then shows to be dead.
    pub async fn delete_files<R: Root<Record = T>>(
        &self,
        files: Vec<FileKey>,
        is_dead: impl Fn(&T, FileName) -> bool + Clone + Send + Sync + 'static,
    ) -> Result<()> {
        let (folder, paths) = (self.folder, files.iter().copied().map(FileKey::path).collect());
        let allows =
            move |root: &T, path: &Path| folder.file_at(path).is_some_and(|file| is_dead(root, file.name));
        // Levels that lack files are built again.
        let Folder::Partition(key) = folder else {
            return self.delete(paths, allows).await.map(drop);
        };
        if !files.is_empty() {
            self.raise_watermark(key).await?;
        }
        if self.storage.settings.replica_lag.is_zero() {
            return self.delete(paths, allows).await.map(drop);
        }
        let delete = |file: FileKey| {
            let (gate, allows) = (self.clone(), allows.clone());
            // Nothing may end it between the delete and the look.
            self.storage
                .runtime
                .spawn_detached(async move { gate.delete_with_spare::<R>(file, allows).await })
        };
        stream::iter(files).map(delete).buffer_unordered(DELETES_IN_FLIGHT).try_collect().await
    }

    async fn delete_with_spare<R: Root<Record = T>>(
        &self,
        file: FileKey,
        allows: impl Fn(&T, &Path) -> bool + Clone + Send + Sync + 'static,
    ) -> Result<()> {
        let spare = self.read_spare(file).await?;
        let deleted = self.delete(vec![file.path()], allows).await;
        if let Some((bytes, _memory)) = spare
            && deleted != Ok(0)
            && self.is_missed::<R>(file, bytes.len() as u64).await?
        {
            // guard files-of-overtaken-deletes: drop
            self.storage.store.upload(&file.path(), bytes).await?;
            tracing::warn!(path = %file.path(), "put a file back that an older copy of the store needs");
        }
        deleted.map(drop)
    }

    async fn read_spare(&self, file: FileKey) -> Result<Option<(Bytes, Reservation)>> {
        let (storage, mut size) = (&self.storage, USUAL_FILE_BYTES);
        loop {
            let mut memory = storage.spares.reserve(size.into()).await;
            match storage.store.read(&file.path(), Extent::first(size), &Trace::default(), Some).await {
                Ok(read) if read.meta.size > size.into() => {
                    size = read.meta.size.try_into().unwrap_or(u32::MAX)
                }
                Ok(read) => {
                    Budget::shrink(&mut memory, read.meta.size);
                    return Ok(Some((read.bytes, memory)));
                }
                Err(Fault::Other(error)) => return Err(error),
                Err(Fault::Missing(_) | Fault::Damaged(_)) => return Ok(None),
            }
        }
    }

    /// Whether the store needs a file that was deleted. This works in a node that has been stopped.
    async fn is_missed<R: Root<Record = T>>(&self, file: FileKey, bytes: u64) -> Result<bool> {
        let (storage, folder, trace) = (self.storage.clone(), self.folder, &Trace::default());
        let read = |trace| async move { Ok(Arc::new(storage.store.load(&folder.manifest(), &trace).await?)) };
        let root: Arc<T> = self.looks_back.fresh(&self.storage.runtime, trace, read).await?;
        match file.name {
            FileName::Slot(_) | FileName::Piece(..) => Ok(R::names(&root, file.name)),
            FileName::Data(_) if *T::clone(&root).version() >= self.version => Ok(R::names(&root, file.name)),
            FileName::Data(_) => {
                let files = Files { storage: self.storage.clone(), folder, is_lossy: false };
                // What would say so may have been deleted too.
                Ok(R::needs(&root, &files, file.name, bytes).await.unwrap_or(true))
            }
        }
    }

    /// The same for objects that no live manifest is read with. Counts those that it has deleted.
    pub async fn delete(
        &self,
        paths: Vec<Path>,
        allows: impl Fn(&T, &Path) -> bool + Clone + Send + Sync + 'static,
    ) -> Result<u64> {
        let is_due = |path: &Path| {
            let (gate, path, allows) = (self.clone(), path.clone(), allows.clone());
            // guard deletes-after-an-outage: `allows(&*gate.look().await?, &path)` -> `true || $`
            async move { Ok(allows(&*gate.look().await?, &path)) }
        };
        let deleted = self.storage.store.delete_if(&paths, is_due).await?;
        self.storage.metrics.collected_objects.inc_by(deleted);
        Ok(deleted)
    }

    /// A write may be on its way when the store goes back, and must not make the copy's manifest look too old. So
    /// `least` rises only by a swap of a watermark that is itself younger than that version of the manifest.
    #[boxed]
    async fn raise_watermark(&self, key: PartitionKey) -> Result<()> {
        let (store, path) = (&self.storage.store, key.watermark());
        let announce = |mark: &mut Watermark| {
            // guard late-watermarks: `mark.reached = mark.reached.max(self.version)`
            //   -> `(mark.reached, mark.least) = (mark.reached.max(self.version), self.version)`
            mark.reached = mark.reached.max(self.version);
            Ok(())
        };
        if store.swap(&path, announce).await?.least >= self.version {
            return Ok(());
        }
        let newest = *T::clone(&*self.look().await?).version();
        let raise = |mark: &mut Watermark| {
            if mark.reached < self.version {
                return Err(gone_back(&path));
            }
            // This spares the next collection its first write.
            (mark.least, mark.reached) = (mark.least.max(self.version), mark.reached.max(newest));
            Ok(())
        };
        store.swap(&path, raise).await.map(drop)
    }
}

/// Before slots are deleted that a partition needed until this `version` of its manifest.
pub async fn note_manifest(storage: &Arc<Storage>, key: PartitionKey, version: u64) -> Result<()> {
    Gate::<Manifest>::new(storage.clone(), key.folder(), version).raise_watermark(key).await
}

pub(super) fn gone_back(path: &Path) -> Error {
    Error::unavailable(format!("{path} has been lost, or has gone back"))
}
