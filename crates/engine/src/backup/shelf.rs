//! Writes to a backup's folder, which other backups may be writing to at the same time.
//!
//! They may be of other histories, which have other slots and streams under the same keys. Only the commit decides
//! between them. So until then none is replaced, not even one that reads as damaged, for only the reads may be. A copy
//! whose key is taken is **displaced** to a key of its own, which the record names. After the commit no other history
//! can follow, and the copy takes its place.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_protocol::{Code, Error, Result};
use xxhash_rust::xxh3::xxh3_128;

use super::files::COPIES_IN_FLIGHT;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::backup::BackupRecord;
use crate::format::names;
use crate::format::soundness::if_sound;
use crate::lsm::Storage;

const MOST_CLASHES: usize = 16;

pub struct Shelf {
    pub storage: Arc<Storage>,
    /// Of the record that is to name the copies.
    version: u64,
    displaced: Mutex<BTreeMap<String, String>>,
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
    pub fn new(storage: Arc<Storage>, version: u64) -> Arc<Self> {
        Arc::new(Shelf { storage, version, displaced: Mutex::default() })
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
                self.put_in_place(&aside, bytes).await
            }
            placed => Ok(placed == Placed::Now),
        }
    }

    /// The same for a data file, whose name no two histories should share.
    pub async fn put_in_place(&self, path: &Path, bytes: Bytes) -> Result<bool> {
        match self.place(path, &bytes, Damage::Replace).await? {
            Placed::KeyIsTaken => Err(Code::Conflict.error(format!(
                "the backup there has {path} from another history of this tree; it is left as it is, so back up to \
                 another prefix"
            ))),
            placed => Ok(placed == Placed::Now),
        }
    }

    async fn place(&self, path: &Path, bytes: &Bytes, damage: Damage) -> Result<Placed> {
        let store = &self.storage.store;
        for clashes in 0..MOST_CLASHES {
            let found = store.examine(path, if_sound).await?;
            if damage == Damage::Spare && matches!(found.content, Err(Fault::Damaged(_))) {
                return Ok(Placed::KeyIsTaken);
            }
            match found.content.as_ref().ok().map(|there| there == bytes) {
                Some(true) => return Ok(if clashes == 0 { Placed::Already } else { Placed::Now }),
                Some(false) => return Ok(Placed::KeyIsTaken),
                None if store.replace(path, found, bytes.clone()).await? => return Ok(Placed::Now),
                None => {}
            }
        }
        Err(Error::unavailable(format!("{path} keeps changing in the backup")))
    }

    /// For after the commit. Also deletes what was displaced for records that can no longer be the current one.
    pub async fn settle(&self, committed: u64) -> Result<()> {
        let store = &self.storage.store;
        let copies =
            stream::iter(self.displaced()).map(|(path, aside)| self.take_place(path, aside, committed));
        copies.buffer_unordered(COPIES_IN_FLIGHT).try_collect::<()>().await?;
        let listed = store.list(&names::DISPLACED.into()).await?.into_iter().map(|object| object.location);
        let first_kept = names::displaced(self.version, 0);
        store.delete(&Vec::from_iter(listed.filter(|path| *path < first_kept))).await
    }

    async fn take_place(&self, path: String, aside: String, committed: u64) -> Result<()> {
        let (store, path) = (&self.storage.store, Path::from(path));
        let (copy, found) =
            (store.examine(&aside.into(), if_sound).await?, store.examine(&path, Some).await?);
        // What was found may be a later backup's.
        let record: BackupRecord = store.load(&names::BACKUP_RECORD.into(), &Trace::default()).await?;
        if record.version == committed {
            store.replace(&path, found, copy.content?).await?;
        }
        Ok(())
    }
}
