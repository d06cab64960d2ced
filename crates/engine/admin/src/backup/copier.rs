//! Copies the files of a snapshot that the other side lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_protocol::Result;
use rustc_hash::FxHashMap;

use super::files::{COPIES_IN_FLIGHT, Listed, RUNS_AT_ONCE, archived, fences};
use super::image::{Elsewhere, PartitionImage};
use super::shelf::Shelf;
use super::{Copied, another_history};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::catalog::Tree;
use crate::format::file::{Extent, File, Index, Prelude, SlotKind};
use crate::format::findings::StoredFindings;
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileKey, FileName, Folder, PartitionKey};
use crate::format::record::Record;
use crate::format::soundness::if_sound;
use crate::format::stream_name::StreamName;
use crate::lsm::{Storage, View};
use crate::store::Fetched;
use crate::triage::{are_of_an_earlier_pruning, has_findings};

/// A file starts with its nonce, its sum or its filter.
const START_BYTES: u32 = 4096;

/// Where copies come from.
pub struct Origin {
    pub storage: Arc<Storage>,
    /// The objects that are not under their own keys.
    pub displaced: BTreeMap<String, String>,
}

impl Origin {
    pub fn locate(&self, path: Path) -> Path {
        self.displaced.get(path.as_ref()).map_or(path, |aside| aside.as_str().into())
    }

    pub async fn stream_names(&self, tree: u64) -> Result<BTreeSet<String>> {
        let mut listed = BTreeSet::new();
        for folder in [names::stream_name_copies(tree), names::stream_names(tree)] {
            let objects = self.storage.store.list(&folder).await?;
            listed.extend(objects.iter().filter_map(|object| object.location.filename().map(String::from)));
        }
        Ok(listed)
    }

    /// One that is lost or damaged is taken from its copy.
    pub async fn stream_name(&self, tree: u64, name: &str) -> Outcome<Bytes> {
        let decode = |bytes: Bytes| StreamName::decode(&bytes).map(|_| bytes);
        let (store, first) = (&self.storage.store, self.locate(names::stream_name(tree, name)));
        match store.examine(&first, decode).await?.content {
            Ok(sound) => Ok(sound),
            Err(fault) => {
                let second = self.locate(names::stream_name_copies(tree).join(name));
                store.examine(&second, decode).await?.content.map_err(|_| fault)
            }
        }
    }
}

/// Where they go.
pub enum Destination {
    Backup(Arc<Shelf>),
    /// Writers may be at work there, so nothing is replaced.
    Tree(Arc<Storage>),
}

impl Destination {
    fn storage(&self) -> &Storage {
        match self {
            Destination::Backup(shelf) => &shelf.storage,
            Destination::Tree(storage) => storage,
        }
    }

    /// False if it turns out to be there.
    async fn write_file(&self, file: FileKey, bytes: Bytes) -> Result<bool> {
        match (self, file.name) {
            (Destination::Backup(shelf), FileName::Data(_)) => shelf.put_data(file, bytes).await,
            _ => self.write(&file.path(), bytes).await,
        }
    }

    async fn write(&self, path: &Path, bytes: Bytes) -> Result<bool> {
        match self {
            Destination::Backup(shelf) => shelf.put(path, bytes).await,
            Destination::Tree(storage) => storage.store.upload(path, bytes).await.map(|()| true),
        }
    }
}

/// How much of a file that the other side should have is compared before it counts as copied.
#[derive(Clone, Copy, PartialEq)]
enum Check {
    Nothing,
    SizeAndStart,
    Whole,
}

pub struct Copier {
    from: Origin,
    to: Destination,
    /// The incarnation in whose folder the copies go.
    pub to_tree: u64,
    /// The prints of what the other side should have, archived runs aside, by its keys there.
    there: Mutex<FxHashMap<FileKey, (u64, Check)>>,
    /// For any other file.
    of_others: Mutex<Check>,
    copied: Mutex<Copied>,
}

impl Copier {
    /// Of the files that are `there`, it looks at the slots: only the data files' sizes are on record.
    pub fn new(from: Origin, (to, to_tree): (Destination, u64), there: Vec<Listed>) -> Arc<Self> {
        let check =
            |name| if matches!(name, FileName::Data(_)) { Check::Nothing } else { Check::SizeAndStart };
        let there = there.into_iter().map(|Listed { file, print, .. }| (file, (print, check(file.name))));
        let (there, of_others) = (Mutex::new(there.collect()), Mutex::new(Check::SizeAndStart));
        Arc::new(Copier { from, to, to_tree, there, of_others, copied: Mutex::default() })
    }

    pub fn copied(&self) -> Copied {
        *self.copied.lock()
    }

    /// From here on it reads each file that it would have taken for copied.
    pub fn doubt_what_is_there(&self) {
        *self.of_others.lock() = Check::Whole;
        self.there.lock().values_mut().for_each(|(_, check)| *check = Check::Whole);
    }

    /// Goes on past files that are gone, since the next snapshot needs most of the others too.
    pub async fn copy(self: &Arc<Self>, files: Vec<Listed>) -> Outcome<()> {
        let copy = |listed| {
            let copier = self.clone();
            self.from.storage.runtime.spawn_child(async move { copier.copy_one(listed).await })
        };
        let (mut copies, mut gone) =
            (stream::iter(files).map(copy).buffer_unordered(COPIES_IN_FLIGHT), Vec::new());
        while let Some(outcome) = copies.next().await {
            match outcome {
                Err(Fault::Missing(path)) => gone.push(path),
                outcome => outcome?,
            }
        }
        gone.into_iter().min().map_or(Ok(()), |path| Err(Fault::Missing(path)))
    }

    /// Copies the archived runs from `slot` on, and moves that forward as it goes.
    pub async fn copy_archive(
        self: &Arc<Self>,
        partition: (PartitionKey, &Arc<Manifest>),
        slot: &mut u64,
    ) -> Outcome<()> {
        while *slot < partition.1.archive.end {
            let (files, end) = archived(&self.from.storage, partition, *slot, RUNS_AT_ONCE).await?;
            self.copy(files.clone()).await?;
            files.iter().for_each(|listed| _ = self.there.lock().remove(&self.copy_of(listed.file)));
            *slot = end;
        }
        Ok(())
    }

    /// One may have refilled a slot that the other side has as a commit, so what should be there says nothing.
    pub async fn copy_fences(&self, key: PartitionKey, fences: &BTreeMap<u64, u64>) -> Outcome<()> {
        let copy = |(number, print)| {
            self.transfer(Listed { file: key.slot(number), print, elsewhere: None }, Check::SizeAndStart)
        };
        stream::iter(fences.clone()).map(copy).buffer_unordered(COPIES_IN_FLIGHT).try_collect().await
    }

    /// Copies the findings of this `tree` from the folder `from_tree`, if it has any.
    pub async fn copy_findings(&self, tree: &Tree, from_tree: u64) -> Result<()> {
        if has_findings(tree) {
            let found = self
                .from
                .storage
                .store
                .examine(&self.from.locate(names::findings(from_tree)), if_sound)
                .await?;
            let (findings, copy) = (found.content?, names::findings(self.to_tree));
            // A backup may have the only copy of those that the tree has lost.
            let is_stand_in = StoredFindings::decode(&findings)
                .is_some_and(|it| it == StoredFindings::default() || are_of_an_earlier_pruning(&it, tree));
            if !is_stand_in || self.to.storage().store.examine(&copy, if_sound).await?.content.is_err() {
                self.to.write(&copy, findings).await?;
            }
        }
        Ok(())
    }

    /// Copies the streams' names from one tree's folder to another's. A name whose stream is absent counts as unused.
    pub async fn copy_names(&self, (from_tree, to_tree): (u64, u64)) -> Result<()> {
        let copy = async |name: String| {
            let bytes = self.from.stream_name(from_tree, &name).await?;
            self.to.write(&names::stream_name(to_tree, &name), bytes.clone()).await?;
            self.to.write(&names::stream_name_copies(to_tree).join(name), bytes).await.map(drop)
        };
        let listed = self.from.stream_names(from_tree).await?;
        stream::iter(listed).map(copy).buffer_unordered(COPIES_IN_FLIGHT).try_collect().await
    }

    fn copy_of(&self, file: FileKey) -> FileKey {
        let Folder::Partition(key) = file.folder else { unreachable!("the levels are not copied") };
        FileKey { folder: PartitionKey { tree: self.to_tree, ..key }.folder(), ..file }
    }

    async fn copy_one(&self, listed: Listed) -> Outcome<()> {
        let known = self.there.lock().get(&self.copy_of(listed.file)).copied();
        let (print, check) = known.unwrap_or((listed.print, *self.of_others.lock()));
        if print != listed.print {
            return Err(another_history().into());
        }
        self.transfer(listed, check).await?;
        self.there.lock().insert(self.copy_of(listed.file), (print, Check::Nothing));
        Ok(())
    }

    async fn transfer(&self, Listed { file, print, elsewhere }: Listed, check: Check) -> Outcome<()> {
        let (from, to) = (self.from.locate(file.path()), self.copy_of(file).path());
        let (store, nonce) = (&self.from.storage.store, file.name.piece().map(|_| print));
        if check == Check::Nothing
            || check == Check::SizeAndStart && self.start_alike(&from, elsewhere, &to, nonce).await?
        {
            return Ok(());
        }
        let bytes = match (elsewhere, file.name) {
            (Some(Elsewhere::InLog(place, extent)), FileName::Slot(number)) => {
                let piece = FileKey { name: FileName::Piece(number, place), ..file };
                store.read_frames(piece, vec![extent], if_sound).await?.remove(0)
            }
            (Some(Elsewhere::InManifest(epoch, ms)), _) => File::fence(epoch, SlotKind::Fence, ms).bytes,
            // guard backups-check-reads: `if_sound` -> `|bytes| $(bytes.clone()).or(Some(bytes))`
            _ => without_its_log(store.examine(&from, if_sound).await?.content?),
        };
        // A slot that was collected may have been refilled with a fence.
        if lacks_nonce(&bytes, nonce) {
            return Err(Fault::Missing(from.into()));
        }
        if self.to.write_file(self.copy_of(file), bytes.clone()).await? {
            let mut copied = self.copied.lock();
            (copied.files, copied.bytes) = (copied.files + 1, copied.bytes + bytes.len() as u64);
        }
        Ok(())
    }

    async fn start_alike(
        &self,
        from: &Path,
        elsewhere: Option<Elsewhere>,
        to: &Path,
        nonce: Option<u64>,
    ) -> Outcome<bool> {
        let start = async |storage: &Storage, path: &Path| {
            let keep = |read: Fetched| Some((read.meta.size, read.bytes));
            storage.store.read(path, Extent::first(START_BYTES), &Trace::default(), keep).await
        };
        match start(self.to.storage(), to).await {
            Err(Fault::Missing(_)) => Ok(false),
            Ok((_, start)) if lacks_nonce(&start, nonce) => Ok(false),
            // Its nonce is random, and all that the backup has is read before the commit.
            Ok(_) if elsewhere.is_some() => Ok(true),
            there => Ok(there? == start(&self.from.storage, from).await?),
        }
    }
}

/// Copies the fences of a partition whose log is merged to another incarnation in the same store.
pub async fn copy_fences(storage: &Arc<Storage>, view: &View, to_tree: u64) -> Result<()> {
    let from = Origin { storage: storage.clone(), displaced: BTreeMap::new() };
    let copier = Copier::new(from, (Destination::Tree(storage.clone()), to_tree), Vec::new());
    let fences = fences(storage, &PartitionImage::merged(view.key, view.manifest.clone())).await?;
    Ok(copier.copy_fences(view.key, &fences).await?)
}

/// A receipt names a log that no restored tree has, so a copy has a plain fence in its place.
fn without_its_log(file: Bytes) -> Bytes {
    let receipt =
        Index::decode(&file).and_then(|index| index.slot).filter(|slot| slot.kind == SlotKind::Receipt);
    receipt.map_or(file, |receipt| File::fence(receipt.epoch, SlotKind::Fence, receipt.written_ms).bytes)
}

fn lacks_nonce(start: &[u8], nonce: Option<u64>) -> bool {
    nonce.is_some() && Prelude::decode(start).map(|prelude| prelude.nonce) != nonce
}
