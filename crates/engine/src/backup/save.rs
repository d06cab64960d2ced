//! Brings a backup up to date.

use std::sync::Arc;

use itertools::Itertools;
use object_store::ObjectStore;
use rootline_protocol::{Code, Error, Result};

use super::files::{self, Copier, another_history};
use super::snapshot::{Cut, Snapshot};
use super::{Copied, storages};
use crate::base::fault::{Fault, Outcome};
use crate::base::{Environment, Trace};
use crate::catalog::{Catalog, Tree};
use crate::format::backup::BackupRecord;
use crate::format::names::{self, FileKey};
use crate::format::record::Record;
use crate::format::stream_name::StreamName;
use crate::jobs::orphans_among;
use crate::lsm::{Partition, Storage};
use crate::store::PAGE_OBJECTS;

/// Each needs only what was written during the one before, so they get shorter if copying is the faster.
const MOST_SNAPSHOTS: usize = 64;

/// The backup then holds every append that was acknowledged before the call.
pub async fn back_up(environment: Environment, backups: Arc<dyn ObjectStore>, tree: &str) -> Result<Copied> {
    let [source, backup] = storages(&environment, backups, tree)?;
    let tree = Catalog::new(source.clone()).open(tree, &Trace::default()).await?;
    let (version, previous) = Snapshot::load(&backup).await?;
    let previous = previous.map_or(Vec::new(), |snapshot| snapshot.partitions);
    for cut in &previous {
        check_history(&tree, &backup, cut).await?;
    }
    let copier = Copier::new(source.clone(), backup.clone(), files::recent(&backup, &previous).await?);
    let snapshot =
        copy_a_snapshot(&tree, &copier, previous.iter().map(|cut| cut.manifest.archive.end).collect())
            .await?;

    // A stream is named before it gets nodes, so these are all that the snapshot needs, and perhaps more.
    let copy_name = async |path| {
        let name: StreamName = source.store.load(&path, &Trace::default()).await?;
        backup.store.upload(&path, name.encode()).await
    };
    files::for_each_name(&source, tree.id, copy_name).await?;

    let (record, committed) = (snapshot.record(version), snapshot.record(version + 1));
    let commit = |stored: &mut BackupRecord| {
        if stored.version == version {
            stored.clone_from(&record);
        } else if *stored != committed {
            return Err(Error::unavailable("another backup of this tree has finished meanwhile"));
        }
        Ok(())
    };
    backup.store.swap(&names::BACKUP_RECORD.into(), commit).await?;
    for cut in &snapshot.partitions {
        delete_replaced(&backup, cut).await?;
    }
    Ok(Copied { nodes: snapshot.nodes, unix_ms: snapshot.unix_ms, ..copier.copied() })
}

/// The tree must go on from the backup: one that was dropped, or put back to an older copy, does not replace it.
async fn check_history(tree: &Tree, backup: &Arc<Storage>, cut: &Cut) -> Result<()> {
    if cut.key.tree != tree.id || cut.key.number >= tree.partition_count() {
        return Err(another_history());
    }
    let (partition, trace) = (tree.partition(cut.key.number), &Trace::default());
    let view = partition.prove_for_absence(trace).await?;
    if view.end() < cut.end() || view.manifest.archive.end < cut.manifest.archive.end {
        return Err(another_history());
    }
    if let Some(slot) = cut.manifest.archive.end.checked_sub(1) {
        let last = || async {
            files::archived(&tree.storage, (cut.key, &partition.known().manifest), slot, 1).await
        };
        if partition.despite_compaction(trace, last).await?
            != files::archived(backup, (cut.key, &cut.manifest), slot, 1).await?
        {
            return Err(another_history());
        }
    }
    Ok(())
}

/// `archived_to` is the slot of each partition below which the backup has the archived runs.
async fn copy_a_snapshot(tree: &Tree, copier: &Arc<Copier>, mut archived_to: Vec<u64>) -> Result<Snapshot> {
    let mut failed = Vec::new();
    for _ in 0..MOST_SNAPSHOTS {
        let outcome = try_a_snapshot(tree, copier, &mut archived_to).await;
        match outcome {
            Ok(Some(snapshot)) => return Ok(snapshot),
            Ok(None) => {}
            // A file that a later snapshot names again is live, and so really damaged.
            Err(Fault::Missing(ref path) | Fault::Damaged(ref path)) if !failed.contains(path) => {
                failed.push(path.clone())
            }
            Err(fault) => return Err(fault.into()),
        }
    }
    Err(Code::Overloaded
        .error("files are replaced faster than they are copied; what was copied is kept for the next run"))
}

async fn try_a_snapshot(
    tree: &Tree,
    copier: &Arc<Copier>,
    archived_to: &mut Vec<u64>,
) -> Outcome<Option<Snapshot>> {
    // The archive may take hours and its runs stay, so it goes before the snapshot is taken.
    for number in 0..tree.partition_count() {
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
    let Some(snapshot) = Snapshot::take(tree).await? else { return Ok(None) };
    copier.copy(files::recent(&tree.storage, &snapshot.partitions).await?).await?;
    archived_to.resize(snapshot.partitions.len(), 0);
    for (cut, slot) in snapshot.partitions.iter().zip(archived_to) {
        copier.copy_archive((cut.key, &cut.manifest), slot).await?;
    }
    Ok(Some(snapshot))
}

/// Deletes only what no later snapshot can need either, so another backup may be at work meanwhile.
async fn delete_replaced(backup: &Arc<Storage>, Cut { key, manifest, .. }: &Cut) -> Result<()> {
    let (partition, folder) = (Partition::new(backup.clone(), *key), key.folder().path());
    let mut after = folder.clone();
    loop {
        let page = backup.store.list_page(&folder, &after, PAGE_OBJECTS).await?;
        let replaced = orphans_among(&partition.files(), &page, &**manifest).await?;
        backup.store.delete(&replaced.into_iter().map(FileKey::path).collect_vec()).await?;
        let Some(last) = page.get(PAGE_OBJECTS - 1) else { return Ok(()) };
        after = last.location.clone();
    }
}
