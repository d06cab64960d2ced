//! Lists the files of a snapshot, and copies those that the other side lacks.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectMeta;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_protocol::{Code, Error, Result};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::Copied;
use super::image::PartitionImage;
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::unframe;
use crate::format::archive::Target;
use crate::format::file::{Extent, Index, Prelude};
use crate::format::manifest::{Manifest, Run};
use crate::format::names::{self, FileKey, FileName, Folder, PartitionKey};
use crate::format::record::Record;
use crate::format::stream_name::StreamName;
use crate::format::table::{self, Row, Table};
use crate::jobs::collect::is_fence;
use crate::lsm::table::Files;
use crate::lsm::{Partition, Storage, View};
use crate::store::Fetched;

/// Each holds a file in memory, of about 16 MiB.
const COPIES_IN_FLIGHT: usize = 32;
const RUNS_AT_ONCE: usize = 64;
/// A file starts with its nonce, its sum or its filter.
const START_BYTES: u32 = 4096;

#[derive(Clone, Copy, PartialEq)]
pub struct Listed {
    pub file: FileKey,
    /// A slot's nonce, or a hash of what the manifest says of a file. It differs if another history wrote it.
    pub print: u64,
}

impl Listed {
    fn data(key: PartitionKey, name: u64, facts: &impl Serialize) -> Listed {
        Listed { file: key.data(name), print: xxh3_64(&postcard::to_stdvec(facts).expect("plain data")) }
    }
}

fn of_run(key: PartitionKey, run: &Run) -> impl Iterator<Item = Listed> {
    run.files.iter().map(move |file| Listed::data(key, file.name, &(run.sum, file)))
}

/// All but the archived runs, in the order in which compaction is likely to collect them.
pub async fn recent(storage: &Arc<Storage>, partitions: &[PartitionImage]) -> Outcome<Vec<Listed>> {
    let mut ranked = Vec::new();
    for PartitionImage { key, manifest, nonces } in partitions {
        let slots =
            (manifest.floor..).zip(nonces).map(|(number, &print)| Listed { file: key.slot(number), print });
        ranked.extend(slots.map(|slot| (0, slot)));
        let files = &Partition::new(storage.clone(), *key).files();
        let mut data = manifest.runs.iter().flat_map(|run| of_run(*key, run)).collect_vec();
        data.extend(of_table(files, *key, &manifest.archive.pointers).await?);
        data.extend(of_table(files, *key, &manifest.archive.rows).await?);
        data.extend(of_table(files, *key, &manifest.kinds).await?);
        ranked.extend((1..).zip(data.into_iter().sorted_unstable_by_key(|listed| listed.file.name).rev()));
    }
    Ok(ranked.into_iter().sorted_by_key(|(rank, _)| *rank).map(|(_, listed)| listed).collect())
}

async fn of_table<R: Row>(files: &Files, key: PartitionKey, table: &Table<R>) -> Outcome<Vec<Listed>> {
    Ok(table
        .all_segments(files)
        .await?
        .iter()
        .map(|segment| Listed::data(key, segment.name, segment))
        .collect())
}

/// The files and records of the next archived runs from the one with `slot` on, and the slot after them.
pub async fn archived(
    storage: &Arc<Storage>,
    (key, manifest): (PartitionKey, &Arc<Manifest>),
    slot: u64,
    most: usize,
) -> Outcome<(Vec<Listed>, u64)> {
    let (partition, trace) = (Partition::new(storage.clone(), key), &Trace::default());
    let runs = partition
        .archived_runs(&View { key, manifest: manifest.clone(), tail: Vec::new() }, slot, most, trace)
        .await?;
    let targets = Target::Run(slot)..=Target::Run(u64::MAX);
    let records = manifest.archive.pointers.first(&partition.files(), targets, None, most, trace).await?;
    let end = runs.last().ok_or_else(|| Fault::Damaged(key.manifest().into()))?.slots.end;
    let listed = runs
        .iter()
        .zip(records)
        .flat_map(|(run, record)| of_run(key, run).chain([Listed::data(key, record.file, run)]));
    Ok((listed.collect(), end))
}

/// Where copies go.
pub enum Side {
    /// A copy there that differs is damaged, or was left by a backup that failed.
    Backup(Arc<Storage>),
    /// Writers may be at work there, so nothing is replaced.
    Tree(Arc<Storage>),
}

impl Side {
    fn storage(&self) -> &Storage {
        let (Side::Backup(storage) | Side::Tree(storage)) = self;
        storage
    }

    async fn write(&self, path: &Path, bytes: Bytes) -> Result<()> {
        match self {
            Side::Backup(backup) => backup.store.overwrite(path, bytes).await,
            Side::Tree(storage) => storage.store.upload(path, bytes).await,
        }
    }
}

pub struct Copier {
    from: Arc<Storage>,
    to: Side,
    /// The incarnation in whose folder the copies go.
    to_tree: u64,
    /// What the other side is known to have, archived runs aside, by its keys there.
    there: Mutex<FxHashMap<FileKey, u64>>,
    copied: Mutex<Copied>,
}

impl Copier {
    pub fn new(from: Arc<Storage>, (to, to_tree): (Side, u64), there: Vec<Listed>) -> Arc<Self> {
        let there = there.into_iter().map(|listed| (listed.file, listed.print)).collect::<FxHashMap<_, _>>();
        Arc::new(Copier { from, to, to_tree, there: there.into(), copied: Mutex::default() })
    }

    pub fn copied(&self) -> Copied {
        *self.copied.lock()
    }

    /// From here on it looks for each file before it takes that for copied.
    pub fn forget_what_is_there(&self) {
        self.there.lock().clear();
    }

    /// Goes on past files that are gone, since the next snapshot needs most of the others too.
    pub async fn copy(self: &Arc<Self>, files: Vec<Listed>) -> Outcome<()> {
        let copy = |listed| {
            let copier = self.clone();
            self.from.runtime.spawn_child(async move { copier.copy_one(listed).await })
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
            let (files, end) = archived(&self.from, partition, *slot, RUNS_AT_ONCE).await?;
            self.copy(files.clone()).await?;
            files.iter().for_each(|listed| _ = self.there.lock().remove(&self.copy_of(listed.file)));
            *slot = end;
        }
        Ok(())
    }

    /// Copies those below the floor, which say whether a token or a backup from before is of this history.
    pub async fn copy_fences(self: &Arc<Self>, part: &PartitionImage) -> Result<()> {
        let there = self.to.storage().store.list(&part.under(self.to_tree).key.log()).await?;
        let there: FxHashSet<_> = there.into_iter().map(|object| object.location).collect();
        let copy = async |object: ObjectMeta| {
            if let Some(file @ FileKey { name: FileName::Slot(number), .. }) =
                part.key.folder().file_at(&object.location)
                && number < part.manifest.floor
                && !there.contains(&self.copy_of(file).path())
                && is_fence(&self.from, file, object.size).await?
            {
                match self.transfer(file, None).await {
                    // It was a commit, and has just been collected.
                    Err(Fault::Missing(_)) => {}
                    copied => copied?,
                }
            }
            Ok(())
        };
        for_each_object(&self.from, &part.key.log(), copy).await
    }

    fn copy_of(&self, file: FileKey) -> FileKey {
        let Folder::Partition(key) = file.folder else { unreachable!("the levels are not copied") };
        FileKey { folder: PartitionKey { tree: self.to_tree, ..key }.folder(), ..file }
    }

    async fn copy_one(&self, Listed { file, print }: Listed) -> Outcome<()> {
        let known = self.there.lock().get(&self.copy_of(file)).copied();
        if let Some(known) = known {
            return if known == print { Ok(()) } else { Err(another_history().into()) };
        }
        let nonce = matches!(file.name, FileName::Slot(_)).then_some(print);
        if !self.was_copied_before(file, nonce).await? {
            self.transfer(file, nonce).await?;
        }
        self.there.lock().insert(self.copy_of(file), print);
        Ok(())
    }

    async fn transfer(&self, file: FileKey, nonce: Option<u64>) -> Outcome<()> {
        let bytes = self.from.store.read_whole(file, |bytes| is_sound(&bytes).then_some(bytes)).await?;
        // A slot that was collected may have been refilled with a fence.
        if lacks_nonce(&bytes, nonce) {
            return Err(Fault::Missing(file.path().into()));
        }
        self.to.write(&self.copy_of(file).path(), bytes.clone()).await?;
        let mut copied = self.copied.lock();
        (copied.files, copied.bytes) = (copied.files + 1, copied.bytes + bytes.len() as u64);
        Ok(())
    }

    /// By a run of this program that did not finish.
    async fn was_copied_before(&self, file: FileKey, nonce: Option<u64>) -> Outcome<bool> {
        let start = async |storage: &Storage, file: FileKey| {
            let keep = |read: Fetched| Some((read.meta.size, read.bytes));
            storage.store.read(&file.path(), Extent::first(START_BYTES), &Trace::default(), keep).await
        };

        match start(self.to.storage(), self.copy_of(file)).await {
            Err(Fault::Missing(_)) => Ok(false),
            Ok((_, start)) if lacks_nonce(&start, nonce) => Ok(false),
            there => Ok(there? == start(&self.from, file).await?),
        }
    }
}

fn lacks_nonce(start: &[u8], nonce: Option<u64>) -> bool {
    nonce.is_some() && Prelude::decode(start).map(|prelude| prelude.nonce) != nonce
}

/// Whether every checksum of a partition's file matches, so that a bad read is never copied.
fn is_sound(file: &Bytes) -> bool {
    let Some(index) = Index::decode(file) else {
        return table::describe(file).is_some() || Run::decode(file).is_some();
    };
    let blocks =
        index.blocks.iter().filter(|block| !block.is_seal()).flat_map(|block| [block.head, block.body]);
    let pages = index.pages.iter().map(|page| page.extent);
    let frames =
        blocks.chain(pages).chain(index.excerpts.extents.iter().map(|(_, extent)| *extent)).collect_vec();
    // Otherwise a section that a later format adds would go unchecked.
    let checked = |prelude: Prelude| {
        frames.iter().fold(prelude.index_end as usize, |sum, frame| sum + frame.len as usize)
    };
    Prelude::decode(file).map(checked) == Some(file.len())
        && frames.iter().all(|frame| frame.within(file, 0).is_some_and(|frame| unframe(&frame).is_some()))
}

pub fn another_history() -> Error {
    Code::Conflict.error(
        "the backup there holds another tree of this name, or appends that this tree has lost; \
         it is left as it is, so back up to another prefix",
    )
}

/// Calls `visit` for each object of a small folder, a few at a time.
async fn for_each_object<F: Future<Output = Result<()>>>(
    storage: &Storage,
    folder: &Path,
    visit: impl Fn(ObjectMeta) -> F,
) -> Result<()> {
    let listed = storage.store.list(folder).await?;
    stream::iter(listed).map(visit).buffer_unordered(COPIES_IN_FLIGHT).try_collect().await
}

/// Copies the names of a tree's streams that `is_wanted` accepts.
pub async fn copy_names<F: Future<Output = Result<bool>>>(
    (from, from_tree): (&Storage, u64),
    (to, to_tree): (&Side, u64),
    is_wanted: impl Fn(StreamName) -> F,
) -> Result<()> {
    let copy = async |ObjectMeta { location, .. }| {
        let name: StreamName = from.store.load(&location, &Trace::default()).await?;
        let (bytes, path) =
            (name.encode(), names::stream_name(to_tree, location.filename().unwrap_or_default()));
        if is_wanted(name).await? { to.write(&path, bytes).await } else { Ok(()) }
    };
    for_each_object(from, &names::stream_names(from_tree), copy).await
}
