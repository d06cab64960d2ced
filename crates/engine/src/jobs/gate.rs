//! The one way in which a tree's objects are deleted.
//!
//! A verdict ages: by the time of the delete, the store may have gone back to a copy that needs the object. So each
//! request is sent only after a fresh look has found the node's witness whole, and a root that still allows it.
//! Requests that wait together share a look.
//!
//! Before a live partition loses a file, its [`Watermark`] says which manifests can do without it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use object_store::path::Path;
use rootline_protocol::{Error, Result};

use crate::base::{Refresher, Trace};
use crate::format::names::{FileKey, FileName, Folder};
use crate::format::record::Versioned;
use crate::format::watermark::Watermark;
use crate::lsm::Storage;

#[derive(Clone)]
pub struct Gate<T> {
    storage: Arc<Storage>,
    folder: Folder,
    /// Of the root that gave the verdict.
    version: u64,
    looks: Arc<Refresher<Arc<T>>>,
}

impl<T: Versioned + Send + Sync + 'static> Gate<T> {
    pub fn new(storage: Arc<Storage>, folder: Folder, version: u64) -> Self {
        Gate { storage, folder, version, looks: Arc::default() }
    }

    /// The root as of now, in a store that has not gone back.
    pub async fn look(&self) -> Result<Arc<T>> {
        let (storage, folder, version) = (self.storage.clone(), self.folder, self.version);
        let read = |trace: Trace| async move {
            let (path, beside) = (folder.manifest(), trace.fork());
            let confirm = storage.witness.confirm(Duration::ZERO, &beside);
            let (mut root, ()) = try_join(storage.store.load::<T>(&path, &trace), confirm).await?;
            if *root.version() < version { Err(gone_back(&path).into()) } else { Ok(Arc::new(root)) }
        };
        self.looks.fresh(&self.storage.runtime, &Trace::default(), read).await
    }

    /// Deletes those of the folder's `files` that its root then shows to be dead.
    pub async fn delete_files(
        &self,
        files: Vec<FileKey>,
        is_dead: impl Fn(&T, FileName) -> bool + Clone + Send + Sync + 'static,
    ) -> Result<()> {
        if !files.is_empty() {
            self.raise_watermark().await?;
        }
        let (folder, paths) = (self.folder, files.into_iter().map(FileKey::path).collect());
        let allows =
            move |root: &T, path: &Path| folder.file_at(path).is_some_and(|file| is_dead(root, file.name));
        self.delete(paths, allows).await.map(drop)
    }

    /// The same for objects that no live manifest is read with. Counts those that it has deleted.
    pub async fn delete(
        &self,
        paths: Vec<Path>,
        allows: impl Fn(&T, &Path) -> bool + Clone + Send + Sync + 'static,
    ) -> Result<u64> {
        let is_due = |path: &Path| {
            let (gate, path, allows) = (self.clone(), path.clone(), allows.clone());
            async move { Ok(allows(&*gate.look().await?, &path)) }
        };
        let deleted = self.storage.store.delete_if(&paths, is_due).await?;
        self.storage.metrics.collected_objects.inc_by(deleted);
        Ok(deleted)
    }

    /// A write may be on its way when the store goes back, and must not make the copy's manifest look too old. So
    /// `least` rises only by a swap of a watermark that is itself younger than that version of the manifest.
    async fn raise_watermark(&self) -> Result<()> {
        // Levels that lack files are built again.
        let Folder::Partition(key) = self.folder else { return Ok(()) };
        let (store, path) = (&self.storage.store, key.watermark());
        let found: Watermark = store.load(&path, &Trace::default()).await?;
        if found.least >= self.version {
            return Ok(());
        } else if found.reached < self.version {
            let announce = |mark: &mut Watermark| {
                mark.reached = mark.reached.max(self.version);
                Ok(())
            };
            store.swap(&path, announce).await?;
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

pub(super) fn gone_back(path: &Path) -> Error {
    Error::unavailable(format!("{path} has been lost, or has gone back"))
}
