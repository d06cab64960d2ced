//! Writes to a backup's folder, which other backups may be writing to at the same time.
//!
//! They may be of other histories, which have other slots and streams under the same keys. Only the commit decides
//! between them. So until then none is replaced, not even one that reads as damaged, for only the reads may be. A copy
//! whose key is taken is **displaced** to a key of its own, which the record names. After the commit no other history
//! can follow, and the copy takes its place.
//!
//! A data file cannot be displaced. One that reads as damaged is replaced only if the last snapshot has that very file.
//! Otherwise the folder has a **clash**, and the run must go to another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_128;

use super::files::COPIES_IN_FLIGHT;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::backup::BackupRecord;
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileKey, Folder};
use crate::format::soundness::if_sound;
use crate::lsm::Storage;

const MOST_CLASHES: usize = 16;

pub struct Shelf {
    pub storage: Arc<Storage>,
    /// Of the record that is to name the copies.
    version: u64,
    displaced: Mutex<BTreeMap<String, String>>,
    /// Those of the last snapshot, if it has this folder. The tree has been compared with them.
    manifests: Vec<Arc<Manifest>>,
    has_clash: AtomicBool,
    /// For files that are read back, each of which is held in memory.
    pub reads: Semaphore,
}

#[derive(PartialEq)]
enum Placed {
    Already,
    Now,
    KeyIsTaken,
}

/// What becomes of an object that reads as damaged.
#[derive(PartialEq)]
enum Damage {
    Spare,
    Replace,
}

impl Shelf {
    pub fn new(storage: Arc<Storage>, version: u64, manifests: Vec<Arc<Manifest>>) -> Arc<Self> {
        let reads = Semaphore::new(COPIES_IN_FLIGHT);
        Arc::new(Shelf {
            storage,
            version,
            displaced: Mutex::default(),
            manifests,
            has_clash: false.into(),
            reads,
        })
    }

    pub fn has_clash(&self) -> bool {
        self.has_clash.load(Relaxed)
    }

    pub fn displaced(&self) -> BTreeMap<String, String> {
        self.displaced.lock().clone()
    }

    /// Where this backup's copy is.
    pub fn locate(&self, path: Path) -> Path {
        self.displaced.lock().get(path.as_ref()).map_or(path, |aside| aside.as_str().into())
    }

    /// For a slot or a stream's name. Says whether it had to be written.
    pub async fn put(&self, path: &Path, bytes: Bytes) -> Result<bool> {
        match self.place(path, &bytes, Damage::Spare).await? {
            Placed::KeyIsTaken => {
                let aside = names::displaced(self.version, xxh3_128(&bytes));
                self.displaced.lock().insert(path.to_string(), aside.to_string());
                self.put_in_place(&aside, bytes, Damage::Replace).await
            }
            placed => Ok(placed == Placed::Now),
        }
    }

    /// The same for a data file.
    pub async fn put_data(&self, file: FileKey, bytes: Bytes) -> Result<bool> {
        let Folder::Partition(key) = file.folder else { unreachable!("the levels are not copied") };
        let manifest = self.manifests.get(usize::from(key.number));
        let is_in_snapshot = manifest.is_some_and(|manifest| !manifest.jobs.accounts_for(file.name));
        self.put_in_place(&file.path(), bytes, if is_in_snapshot { Damage::Replace } else { Damage::Spare })
            .await
    }

    async fn put_in_place(&self, path: &Path, bytes: Bytes, damage: Damage) -> Result<bool> {
        match self.place(path, &bytes, damage).await? {
            Placed::KeyIsTaken => {
                self.has_clash.store(true, Relaxed);
                Err(Error::unavailable(format!("the backup's {path} is damaged, or of another history")))
            }
            placed => Ok(placed == Placed::Now),
        }
    }

    #[boxed]
    async fn place(&self, path: &Path, bytes: &Bytes, damage: Damage) -> Result<Placed> {
        let store = &self.storage.store;
        for clashes in 0..MOST_CLASHES {
            let found = store.examine(path, if_sound).await?;
            if damage == Damage::Spare && matches!(found.content, Err(Fault::Damaged(_))) {
                return Ok(Placed::KeyIsTaken);
            }
            match found.content.as_ref().ok().map(|there| there == bytes) {
                Some(true) => return Ok(if clashes == 0 { Placed::Already } else { Placed::Now }),
                // guard backups-replace-nothing-sound: `Some(false) => return Ok(Placed::KeyIsTaken), None`
                //   -> `Some(false) if clashes > 8 => return Ok(Placed::KeyIsTaken), _`
                Some(false) => return Ok(Placed::KeyIsTaken),
                None if store.replace(path, found, bytes.clone()).await? => return Ok(Placed::Now),
                // guard backups-replace-nothing-sound: `None` -> `_`
                None => {}
            }
        }
        Err(Error::unavailable(format!("{path} keeps changing in the backup")))
    }

    /// For after the commit. Also deletes what was displaced for records that can no longer be the current one,
    /// unless they are `kept`.
    pub async fn settle(&self, committed: u64, kept: &[BackupRecord]) -> Result<()> {
        let store = &self.storage.store;
        let copies =
            stream::iter(self.displaced()).map(|(path, aside)| self.take_place(path, aside, committed));
        copies.buffer_unordered(COPIES_IN_FLIGHT).try_collect::<()>().await?;
        let listed = store.list(&names::DISPLACED.into()).await?.into_iter().map(|object| object.location);
        let first_kept = names::displaced(self.version, 0);
        let is_named = |path: &Path| {
            kept.iter().flat_map(|record| record.displaced.values()).any(|aside| aside == path.as_ref())
        };
        store.delete(&Vec::from_iter(listed.filter(|path| *path < first_kept && !is_named(path)))).await
    }

    async fn take_place(&self, path: String, aside: String, committed: u64) -> Result<()> {
        let (store, path) = (&self.storage.store, Path::from(path));
        let (copy, found) =
            (store.examine(&aside.into(), if_sound).await?, store.examine(&path, Some).await?);
        // What was found may be a later backup's.
        let record: BackupRecord = store.load(&names::BACKUP_RECORD.into(), &Trace::default()).await?;
        if record.version == committed {
            store.replace_unless_changed(&path, found, copy.content?).await?;
        }
        Ok(())
    }
}
