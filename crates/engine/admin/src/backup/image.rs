//! What a backup holds: a [`Snapshot`] of a tree, as the manifests and the slots that make it up.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use itertools::{Itertools, izip};
use rootline_protocol::{Code, Error, Result, copies_target};

use super::generations::folder;
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::catalog::{History, Snapshot, Tree, unknown_tree};
use crate::format::backup::BackupRecord;
use crate::format::descriptor::Descriptor;
use crate::format::epoch::{Epoch, Epochs};
use crate::format::file::Extent;
use crate::format::life::Appends;
use crate::format::manifest::Manifest;
use crate::format::names::{self, PartitionKey, Place};
use crate::format::record::Record;
use crate::lsm::{Storage, View};

pub struct Image {
    pub unix_ms: u64,
    pub nodes: u64,
    pub descriptor: Descriptor,
    pub history: History,
    pub partitions: Vec<PartitionImage>,
    /// Format 4 did not, and any fence in its folder counts.
    pub lists_fences: bool,
    /// As in [`BackupRecord`].
    pub displaced: BTreeMap<String, String>,
    pub generation: u64,
    pub before_prunings: Vec<BackupRecord>,
}

#[derive(Clone)]
pub struct PartitionImage {
    /// Where its files are read from.
    pub key: PartitionKey,
    pub manifest: Arc<Manifest>,
    /// Of the slots from the floor on.
    pub nonces: Vec<u64>,
    /// The nonce of each by its number. They say whether a token or a backup from before is of this history.
    pub fences: BTreeMap<u64, u64>,
    /// The pieces that a live tree does not have in the partition's folder. A backup has them all there.
    pub elsewhere: BTreeMap<u64, Elsewhere>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Elsewhere {
    InLog(Place, Extent),
    /// An epoch's first piece, with its time. Its receipt may not be written yet.
    InManifest(Epoch, u64),
}

impl PartitionImage {
    pub fn merged(key: PartitionKey, manifest: Arc<Manifest>) -> Self {
        PartitionImage {
            key,
            manifest,
            nonces: Vec::new(),
            fences: BTreeMap::new(),
            elsewhere: BTreeMap::new(),
        }
    }

    pub fn end(&self) -> u64 {
        self.manifest.floor + self.nonces.len() as u64
    }

    /// Of a slot from the floor on.
    pub fn nonce(&self, number: u64) -> Option<u64> {
        self.nonces.get(number.checked_sub(self.manifest.floor)? as usize).copied()
    }

    pub fn merged_fences(&self) -> BTreeMap<u64, u64> {
        self.fences.range(..self.manifest.floor).map(|(&number, &nonce)| (number, nonce)).collect()
    }

    /// Two histories of a log part at a fence.
    fn has_log_of(&self, earlier: &PartitionImage) -> bool {
        self.end() >= earlier.end() && self.fences.range(..earlier.end()).eq(&earlier.fences)
    }

    fn has_later_manifest(&self, earlier: &PartitionImage) -> bool {
        self.manifest.version > earlier.manifest.version || self.manifest == earlier.manifest
    }

    /// The same, in another incarnation's folder.
    pub fn under(&self, tree: u64) -> PartitionImage {
        PartitionImage { key: PartitionKey { tree, ..self.key }, elsewhere: BTreeMap::new(), ..self.clone() }
    }

    /// The `earlier` view's manifest, and the slots from its floor to `end`.
    fn up_to(name: &str, earlier: &View, later: &View, end: u64) -> Outcome<PartitionImage> {
        // One that neither has was merged between the two.
        let nonce = |number| {
            let piece = earlier.slot(number).or(later.slot(number));
            piece
                .map(|piece| piece.nonce)
                .ok_or_else(|| Fault::Missing(earlier.key.slot(number).path().into()))
        };
        let nonces = (earlier.manifest.floor..end).map(nonce).try_collect()?;
        let mut manifest = Manifest::clone(&earlier.manifest);
        manifest.jobs.forget_garbage_before(u64::MAX);
        // An import must know that records of copies were given up, or it adds their nodes again.
        let last_recovery = manifest.log.last_recovery.filter(|_| copies_target(name).is_some());
        manifest.log = Epochs { last_recovery, ..Epochs::default() };
        let elsewhere = |number| {
            let piece = earlier.slot(number).or(later.slot(number))?;
            match piece.file.place() {
                Some(place) => Some((number, Elsewhere::InLog(place, piece.extent()))),
                None => (piece.bytes == 0)
                    .then_some((number, Elsewhere::InManifest(piece.header.epoch, piece.header.written_ms))),
            }
        };
        let elsewhere = (manifest.floor..end).filter_map(elsewhere).collect();
        Ok(PartitionImage {
            key: earlier.key,
            manifest: manifest.into(),
            nonces,
            fences: BTreeMap::new(),
            elsewhere,
        })
    }
}

impl Image {
    /// `None` if the tree grew meanwhile. The fences are still to be listed.
    pub async fn take(tree: &Tree) -> Outcome<Option<Image>> {
        let (storage, trace) = (&tree.storage, &Trace::default());
        let (unix_ms, banks) = (storage.runtime.unix_ms(), tree.bank_count());
        let was_closed = tree.life().appends == Appends::Closed;
        // The snapshot holds all of these, whereas its own manifests may have merged slots that it leaves out.
        let whole = async |number| tree.partition(number).prove(trace).await;
        let earlier = try_join_all((0..tree.partition_count()).map(whole).collect_vec()).await?;
        let Snapshot { cut, nodes, views } = tree.snapshot(trace).await?;
        let mut descriptor: Descriptor = storage.store.load(&names::descriptor(&tree.name), trace).await?;
        // Otherwise it may have taken appends that the snapshot lacks.
        if !was_closed {
            descriptor.life.appends = Appends::Open;
        }
        if !tree.is_still_live().await? {
            return Err(unknown_tree(&tree.name).into());
        }
        let history = tree.history(cut.ends(), trace).await?;
        let Some(history) = history.filter(|_| tree.bank_count() == banks) else { return Ok(None) };
        let partitions = izip!(&earlier, &views)
            // guard closed-snapshots: `cut.end(earlier.key.number)` -> `later.end()`
            .map(|(earlier, later)| {
                PartitionImage::up_to(&tree.name, earlier, later, cut.end(earlier.key.number))
            });
        let partitions = partitions.try_collect()?;
        let (lists_fences, displaced) = (true, BTreeMap::new());
        Ok(Some(Image {
            unix_ms,
            nodes,
            descriptor,
            history,
            partitions,
            lists_fences,
            displaced,
            generation: 0,
            before_prunings: Vec::new(),
        }))
    }

    /// Whether this is the `earlier` one, or has grown out of it.
    pub fn continues(&self, earlier: &Image) -> bool {
        self.has_appends_of(earlier)
            && izip!(&self.partitions, &earlier.partitions)
                .all(|(part, earlier)| part.has_later_manifest(earlier))
    }

    /// However each has merged them.
    pub fn has_appends_of(&self, earlier: &Image) -> bool {
        self.descriptor.salt == earlier.descriptor.salt
            && self.partitions.len() >= earlier.partitions.len()
            && izip!(&self.partitions, &earlier.partitions).all(|(part, earlier)| part.has_log_of(earlier))
    }

    /// The committed one, and the version of its record. A first backup may have left a record with no snapshot.
    pub async fn load(backup: &Storage) -> Result<(u64, Option<Image>)> {
        let record: BackupRecord =
            backup
                .store
                .load(&names::BACKUP_RECORD.into(), &Trace::default())
                .await
                .map_err(|error| if error.code == Code::Corrupt { unreadable_record() } else { error })?;
        if record.descriptor.is_empty() {
            return Ok((record.version, None));
        }
        let image = Image::decode(&record).ok_or_else(unreadable_record)?;
        Ok((record.version, Some(image)))
    }

    /// What the backup keeps beside the snapshot that replaces this one. After a pruning, that includes this one.
    pub fn kept_beside(&self, next: &Image) -> Vec<BackupRecord> {
        let was_pruned = next.prunings() > self.prunings();
        self.before_prunings.iter().cloned().chain(was_pruned.then(|| self.record(0))).collect()
    }

    /// The last snapshot from before the tree's pruning with this number, which counts from 1.
    pub fn before_pruning(self, number: usize) -> Option<Image> {
        let earlier = self.before_prunings.iter().filter_map(Image::decode).collect_vec();
        earlier.into_iter().chain([self]).rfind(|image| image.prunings() < number)
    }

    pub fn prunings(&self) -> usize {
        self.descriptor.life.pruned.len()
    }

    /// Of this snapshot alone.
    pub fn record(&self, version: u64) -> BackupRecord {
        let encode = |partition: &PartitionImage| (partition.manifest.encode(), partition.nonces.clone());
        BackupRecord {
            version,
            unix_ms: self.unix_ms,
            nodes: self.nodes,
            descriptor: self.descriptor.encode(),
            partitions: self.partitions.iter().map(encode).collect(),
            history: self.history.0,
            fences: self.partitions.iter().map(|partition| partition.fences.clone()).collect(),
            displaced: self.displaced.clone(),
            generation: self.generation,
            before_prunings: Vec::new(),
        }
    }

    pub fn decode(record: &BackupRecord) -> Option<Image> {
        let (descriptor, mut partitions) = (Descriptor::decode(&record.descriptor)?, Vec::new());
        for (number, (manifest, nonces)) in (0..).zip(&record.partitions) {
            let (key, manifest) = (
                PartitionKey { tree: folder(descriptor.salt, record.generation), number },
                Manifest::decode(manifest)?,
            );
            let fences = record.fences.get(usize::from(number)).cloned().unwrap_or_default();
            partitions.push(PartitionImage {
                key,
                manifest: manifest.into(),
                nonces: nonces.clone(),
                fences,
                elsewhere: BTreeMap::new(),
            });
        }
        let BackupRecord { unix_ms, nodes, history, generation, .. } = *record;
        let (lists_fences, displaced) = (!record.fences.is_empty(), record.displaced.clone());
        Some(Image {
            unix_ms,
            nodes,
            descriptor,
            history: History(history),
            partitions,
            lists_fences,
            displaced,
            generation,
            before_prunings: record.before_prunings.clone(),
        })
    }
}

/// Only the record could tell whether the files there hold appends that the tree has lost.
fn unreadable_record() -> Error {
    Code::Corrupt.error(format!(
        "the backup's object `{}` is damaged, or in a newer format than this version reads, so the backup is left \
         as it is. Put back the bucket's newest sound version of that object, or use another prefix",
        names::BACKUP_RECORD
    ))
}
