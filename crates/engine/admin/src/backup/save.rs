//! Brings a backup up to date.

use std::collections::btree_map::Entry;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectStore;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};

use super::checks::{Checks, Rereading};
use super::copier::{Copier, Destination, Origin};
use super::files::{self, COPIES_IN_FLIGHT, Listed, PARTITIONS_IN_FLIGHT};
use super::generations::{can_share_folder, delete_left_folders, folder};
use super::image::{Image, PartitionImage};
use super::inventory::Inventory;
use super::shelf::Shelf;
use super::{Copied, MOST_SNAPSHOTS, another_history, outrun, storages, unfinished, unpruned};
use crate::base::fault::{Fault, Outcome};
use crate::base::{Environment, Trace};
use crate::catalog::{Catalog, Tree, unknown_tree};
use crate::format::backup::BackupRecord;
use crate::format::file::Prelude;
use crate::format::life::{Appends, Pruned};
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileKey, PartitionKey};
use crate::format::soundness::if_sound;
use crate::lsm::Storage;
use crate::verify::fences::{epoch_of, newest_lost};

/// The backup then holds every append that was acknowledged before the call.
#[boxed]
pub async fn back_up(environment: Environment, backups: Arc<dyn ObjectStore>, tree: &str) -> Result<Copied> {
    stage(&environment, backups, tree, Rereading::ALL).await?.commit().await
}

pub async fn stage(
    environment: &Environment,
    backups: Arc<dyn ObjectStore>,
    tree: &str,
    rereading: Rereading,
) -> Result<Staged> {
    let [source, backup] = storages(environment, backups, tree)?;
    source.logs.keys.omit_unsaved_slots();
    let (catalog, trace) = (Catalog::new(source), &Trace::default());
    let mut tree = catalog.open(tree, trace).await?;
    loop {
        match stage_incarnation(tree.clone(), backup.clone(), rereading).await {
            Err(error) if error.code == Code::UnknownTree => {
                // It may have been pruned meanwhile.
                let newest = catalog.reopen(&tree.name, trace).await?;
                tree = Some(newest)
                    .filter(|newest| newest.id != tree.id && newest.descriptor().is_or_was(tree.id))
                    .ok_or(error)?;
            }
            staged => return staged,
        }
    }
}

async fn stage_incarnation(tree: Arc<Tree>, backup: Arc<Storage>, rereading: Rereading) -> Result<Staged> {
    backup.store.check_fitness().await?;
    let (version, previous) = unfinished::load_unless_lost(&backup, &tree.name).await?;
    if previous.is_none() {
        unfinished::mark(&backup).await?;
    }
    let run = Run { tree, backup, version, previous, rereading };
    if let Some(place) = run.usual_place().await? {
        if let Ok(staged) = run.copy_to(place).await? {
            return Ok(staged);
        }
        tracing::warn!("a file that is left in the backup is in the way; copying all to a new folder");
    }
    match run.copy_to(Place { generation: version + 1, ..Place::default() }).await? {
        Ok(staged) => Ok(staged),
        // This gives the next run another folder.
        Err(clash) => raise_version(&run.backup, version).await.and(Err(clash)),
    }
}

struct Run {
    tree: Arc<Tree>,
    backup: Arc<Storage>,
    version: u64,
    previous: Option<Image>,
    rereading: Rereading,
}

/// A folder to copy to, and what the last snapshot has there.
#[derive(Default)]
struct Place {
    generation: u64,
    manifests: Vec<Arc<Manifest>>,
    recent: Vec<Listed>,
}

impl Run {
    /// The last snapshot's, if the tree can share it.
    async fn usual_place(&self) -> Result<Option<Place>> {
        let (Run { tree, backup, .. }, Some(previous)) = (self, &self.previous) else {
            return Ok(Some(Place::default()));
        };
        let has_its_archive = check_history(tree, backup, previous).await?;
        let recent = unless_damaged(files::recent(backup, &previous.partitions).await)?.unwrap_or_default();
        if !has_its_archive || !can_share_folder(tree, previous, &recent).await? {
            tracing::info!(
                "the last backup may be of a copy that has merged its files otherwise; copying all of them"
            );
            return Ok(None);
        }
        let manifests = previous.partitions.iter().map(|part| part.manifest.clone()).collect();
        Ok(Some(Place { generation: previous.generation, manifests, recent }))
    }

    /// The inner error is a clash in that folder.
    async fn copy_to(&self, Place { generation, manifests, recent }: Place) -> Result<Result<Staged>> {
        let (tree, version, previous) = (self.tree.clone(), self.version, &self.previous);
        let archived_to = manifests.iter().map(|manifest| manifest.archive.end).collect();
        let shelf = Shelf::new(self.backup.clone(), version + 1, manifests);
        let from = Origin { storage: tree.storage.clone(), displaced: Default::default() };
        let copier =
            Copier::new(from, (Destination::Backup(shelf.clone()), folder(tree.salt, generation)), recent);
        let copy = async {
            let whole = match self.copy_all(&shelf, &copier, archived_to).await? {
                Some(whole) => whole,
                None => {
                    tracing::warn!(
                        "files of the backup are lost or damaged; comparing each, and copying those again"
                    );
                    copier.doubt_what_is_there();
                    let whole = self.copy_all(&shelf, &copier, Vec::new()).await?;
                    whole.ok_or_else(|| {
                        Error::unavailable(
                            "something deletes or damages the backup's files as they are copied",
                        )
                    })?
                }
            };
            copier.copy_findings(&tree, tree.id).await?;
            // A stream is named before it gets nodes, so these are all that the image needs, and perhaps more.
            copier.copy_names((tree.id, tree.salt)).await.map(|()| whole)
        };
        let copied = copy.await;
        // A dropped tree's objects vanish, also from listings.
        if !copied.as_ref().is_err_and(Error::is_retryable) && !tree.is_still_live().await? {
            return Err(unknown_tree(&tree.name));
        }
        let (mut image, Inventory { replaced, oldest_check_ms, unread_bytes }) = match copied {
            Err(clash) if shelf.has_clash() => return Ok(Err(clash)),
            copied => copied?,
        };
        (image.displaced, image.generation) = (shelf.displaced(), generation);
        image.before_prunings = previous.as_ref().map_or(Vec::new(), |previous| previous.kept_beside(&image));
        let copied = Copied { oldest_check_ms: Some(oldest_check_ms), unread_bytes, ..copier.copied() };
        Ok(Ok(Staged { tree, shelf, version, image, replaced, copied }))
    }

    /// An image that the backup has every file of. `None` if it lacks some.
    async fn copy_all(
        &self,
        shelf: &Shelf,
        copier: &Arc<Copier>,
        archived_to: Vec<u64>,
    ) -> Result<Option<(Image, Inventory)>> {
        let mut image = copy_a_snapshot(&self.tree, copier, archived_to).await?;
        let total = image.partitions.iter().map(|part| part.manifest.stored().1).sum();
        let parts = image.partitions.iter_mut().map(|part| {
            complete(self, shelf, copier, self.rereading.share(part.manifest.stored().1, total), part)
        });
        let parts: Vec<_> =
            stream::iter(parts.collect_vec()).buffered(PARTITIONS_IN_FLIGHT).try_collect().await?;
        Ok(Option::from_iter(parts).map(|parts| (image, Inventory::join(parts))))
    }
}

/// A snapshot of which the backup has every file.
pub struct Staged {
    pub tree: Arc<Tree>,
    shelf: Arc<Shelf>,
    /// Of the record that it is to replace.
    version: u64,
    image: Image,
    replaced: Vec<FileKey>,
    copied: Copied,
}

impl Staged {
    /// No other run that has begun can commit after this. Two that do so at the same moment may both go on.
    pub async fn shut_others_out(&mut self) -> Result<()> {
        self.version = raise_version(&self.shelf.storage, self.version).await?;
        Ok(())
    }

    pub async fn commit(self) -> Result<Copied> {
        let Staged { tree, shelf, version, image, replaced, copied } = self;
        let record_of = |version| BackupRecord {
            before_prunings: image.before_prunings.clone(),
            ..image.record(version)
        };
        let (backup, record, committed) = (&shelf.storage, record_of(version), record_of(version + 1));
        let commit = |stored: &mut BackupRecord| {
            // guard one-backup-commits: `stored.version == version` -> `*stored != committed`
            if stored.version == version {
                stored.clone_from(&record);
            } else if *stored != committed {
                return Err(overtaken());
            }
            Ok(())
        };
        backup.store.swap(&names::BACKUP_RECORD.into(), commit).await?;
        unfinished::mark_as_finished(backup).await?;
        shelf.settle(version + 1, &image.before_prunings).await?;
        backup.store.delete(&replaced.into_iter().map(FileKey::path).collect_vec()).await?;
        delete_left_folders(backup, &image, version + 1).await?;
        // guard unpruned-snapshots-are-read: drop
        unpruned::check(backup, &tree.name, &image.before_prunings).await?;
        Ok(Copied { nodes: image.nodes, unix_ms: image.unix_ms, ..copied })
    }
}

/// Writes the last snapshot, or that there is none, again under a later version.
async fn raise_version(backup: &Storage, version: u64) -> Result<u64> {
    let mut written = None;
    let raise = |stored: &mut BackupRecord| {
        if version == stored.version {
            // A swap writes only what has changed, and adds one itself.
            stored.version += 1;
            written = Some(BackupRecord { version: stored.version + 1, ..stored.clone() });
        } else if written.as_ref() != Some(stored) {
            return Err(overtaken());
        }
        Ok(())
    };
    Ok(backup.store.swap(&names::BACKUP_RECORD.into(), raise).await?.version)
}

pub fn overtaken() -> Error {
    Error::unavailable("another backup of this tree has finished meanwhile, or is about to")
}

/// The tree must go on from the backup: one that was dropped, or put back to an older copy, does not replace it.
/// Says whether the tree is known to have the backup's archived runs.
async fn check_history(tree: &Tree, backup: &Arc<Storage>, previous: &Image) -> Result<bool> {
    let trace = &Trace::default();
    tree.prove_all(trace).await?;
    let ends = previous.partitions.iter().map(|part| (part.key.number, part.end())).collect();
    // guard backups-go-forward: `!tree.has_history(ends, previous.history, trace).await?`
    //   -> `tree.history(ends, trace).await?.is_none()`
    if previous.descriptor.salt != tree.salt || !tree.has_history(ends, previous.history, trace).await? {
        return Err(another_history());
    }
    // A pruned tree has other files, and so gets a folder of its own. So does one whose pruning was undone, or made again.
    let (pruned, pruned_before) = (&tree.life().pruned, &previous.descriptor.life.pruned);
    if pruned != pruned_before {
        let keep_the_same = |(one, other): (&Pruned, &Pruned)| {
            (one.replaced, &one.keep, one.sizes.nodes_kept)
                == (other.replaced, &other.keep, other.sizes.nodes_kept)
        };
        return pruned
            .iter()
            .zip(pruned_before)
            .all(keep_the_same)
            .then_some(false)
            .ok_or_else(another_history);
    }
    let mut is_known = true;
    // The same slots may have been merged in another way, into other files of the same names.
    for part in previous.partitions.iter().filter(|part| part.manifest.archive.end > 0) {
        let partition = tree.partition(part.key.number);
        let manifest = partition.known().manifest.clone();
        if manifest.archive.end < part.manifest.archive.end {
            // A recovery may have emptied the archive.
            return manifest.log.last_recovery.map(|_| false).ok_or_else(another_history);
        }
        let last_run = async |storage: &Arc<Storage>, key, manifest: Arc<Manifest>| {
            let (files, _) =
                files::archived(storage, (key, &manifest), part.manifest.archive.end - 1, 1).await?;
            Outcome::Ok(files.iter().map(|listed| listed.print).collect_vec())
        };
        let in_tree = || last_run(&tree.storage, partition.key, partition.known().manifest.clone());
        let in_tree = partition.despite_compaction(trace, in_tree).await?;
        let saved = unless_damaged(last_run(backup, part.key, part.manifest.clone()).await)?;
        match saved {
            Some(saved) if saved != in_tree => return Err(another_history()),
            Some(_) => {}
            None => is_known &= partition.known().manifest.archive == part.manifest.archive,
        }
    }
    Ok(is_known)
}

/// What the backup has lost is copied again.
fn unless_damaged<T>(outcome: Outcome<T>) -> Result<Option<T>> {
    match outcome {
        Err(fault) if fault.is_damage() => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}

/// Adds a partition's fences, and reads it back.
#[boxed]
async fn complete(
    run: &Run,
    shelf: &Shelf,
    copier: &Arc<Copier>,
    rereading: Rereading,
    part: &mut PartitionImage,
) -> Result<Option<Inventory>> {
    let (tree, previous) = (&run.tree, run.previous.as_ref());
    // guard backups-keep-fences: drop
    part.fences = files::fences(&tree.storage, part).await?;
    copier.copy_fences(part.key, &part.merged_fences()).await?;
    if let Some(earlier) = previous.and_then(|previous| previous.partitions.get(usize::from(part.key.number)))
    {
        keep_lost_fences(shelf, earlier, part, copier.to_tree).await?;
    }
    // guard backups-need-every-fence: if false
    if !has_every_fence(shelf, part, copier.to_tree).await? {
        return Ok(None);
    }
    let is_closed = tree.life().appends != Appends::Open;
    let checks = Checks::load(&run.backup, part.key.number, rereading, is_closed).await?;
    Inventory::take(shelf, &part.under(copier.to_tree), checks).await
}

/// False if the backup has lost one that was copied. If the tree has, that is an error: a copy would be damaged too.
async fn has_every_fence(shelf: &Shelf, part: &PartitionImage, folder: u64) -> Result<bool> {
    let copy = PartitionKey { tree: folder, ..part.key };
    let read = async |number| {
        let found = shelf.storage.store.examine(&shelf.locate(copy.slot(number).path()), epoch_of).await?;
        Result::<_>::Ok(found.content.ok())
    };
    let epochs = stream::iter(part.merged_fences().into_keys()).map(read).buffered(COPIES_IN_FLIGHT);
    let Some(epochs) = epochs.try_collect::<Vec<_>>().await?.into_iter().collect() else { return Ok(false) };
    match newest_lost(part.key, part.manifest.epoch, epochs) {
        Some(problem) => Err(Code::Corrupt.error(problem)),
        None => Ok(true),
    }
}

/// The backup may have the only copy of one that the tree has lost.
async fn keep_lost_fences(
    shelf: &Shelf,
    earlier: &PartitionImage,
    part: &mut PartitionImage,
    folder: u64,
) -> Result<()> {
    for (&number, &nonce) in &earlier.fences {
        if let Entry::Vacant(lost) = part.fences.entry(number) {
            let kept = shelf.storage.store.examine(&earlier.key.slot(number).path(), if_sound).await?.content;
            if let Ok(kept) = kept
                && Prelude::decode(&kept).is_some_and(|prelude| prelude.nonce == nonce)
            {
                shelf.put(&PartitionKey { tree: folder, ..earlier.key }.slot(number).path(), kept).await?;
                lost.insert(nonce);
            }
        }
    }
    Ok(())
}

/// `archived_to` is the slot of each partition below which the backup has the archived runs.
async fn copy_a_snapshot(tree: &Tree, copier: &Arc<Copier>, mut archived_to: Vec<u64>) -> Result<Image> {
    let mut failed = Vec::new();
    for _ in 0..MOST_SNAPSHOTS {
        let outcome = try_a_snapshot(tree, copier, &mut archived_to).await;
        match outcome {
            Ok(Some(image)) => return Ok(image),
            Ok(None) => {}
            // A file that a later snapshot names again is live, and so really damaged.
            Err(Fault::Missing(ref path) | Fault::Damaged(ref path)) if !failed.contains(path) => {
                failed.push(path.clone())
            }
            Err(fault) => return Err(fault.into()),
        }
    }
    Err(outrun())
}

async fn try_a_snapshot(
    tree: &Tree,
    copier: &Arc<Copier>,
    archived_to: &mut Vec<u64>,
) -> Outcome<Option<Image>> {
    // The archive may take hours and its runs stay, so it goes before the snapshot is taken.
    let with_archive = tree.manifests().await?.into_iter().filter(|view| view.manifest.archive.end > 0);
    for number in with_archive.map(|view| view.key.number).collect_vec() {
        archived_to.resize(archived_to.len().max(usize::from(number) + 1), 0);
        let (partition, slot) = (tree.partition(number), &mut archived_to[usize::from(number)]);
        loop {
            partition.reload_manifest(&Trace::default()).await?;
            let before = *slot;
            match copier.copy_archive((partition.key, &partition.known().manifest), slot).await {
                // A merge has replaced a file of the table that lists the runs.
                Err(Fault::Missing(_)) if *slot > before => {}
                copied => break copied?,
            }
        }
    }
    let Some(image) = Image::take(tree).await? else { return Ok(None) };
    copier.copy(files::recent(&tree.storage, &image.partitions).await?).await?;
    archived_to.resize(image.partitions.len(), 0);
    for (part, slot) in image.partitions.iter().zip(archived_to) {
        copier.copy_archive((part.key, &part.manifest), slot).await?;
    }
    Ok(Some(image))
}
