//! Keeps a backup's files out of the way of earlier runs' deletes, which may land at any time.
//!
//! A run deletes what its manifests have left behind. A tree and its restored copy with the same appends merge them
//! each in its own way, so one may still need what the other has left. Its backup then goes to a new folder, whose
//! **generation** is the version of the first record that names it. A folder that was left is never used again.
//! So does a run that meets a clash on its `shelf`.

use std::sync::Arc;

use itertools::Itertools;
use object_store::path::Path;
use rootline_protocol::Result;
use rustc_hash::FxHashSet;

use super::files::{self, Listed, RUNS_AT_ONCE};
use super::image::{Image, PartitionImage};
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::catalog::Tree;
use crate::format::names::{self, FileKey, FileName};
use crate::lsm::{Partition, Storage};
use crate::store::PAGE_OBJECTS;

pub fn folder(salt: u64, generation: u64) -> u64 {
    salt.wrapping_add(generation)
}

/// Whether the `previous` image, whose recent files are `there`, has spared all that the tree has or will have.
pub async fn can_share_folder(tree: &Tree, previous: &Image, there: &[Listed]) -> Result<bool> {
    let there = FxHashSet::from_iter(there.iter().map(|listed| listed.file));
    for part in &previous.partitions {
        if part.key.number >= tree.partition_count() {
            return Ok(false);
        }
        let partition = tree.partition(part.key.number);
        if !partition.despite_compaction(&Trace::default(), || was_spared(&partition, part, &there)).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn was_spared(
    partition: &Partition,
    previous: &PartitionImage,
    there: &FxHashSet<FileKey>,
) -> Outcome<bool> {
    let (storage, key, manifest) = (&partition.storage, partition.key, partition.known().manifest.clone());
    let (now, before) = (&*manifest, &*previous.manifest);
    let is_open = |job| before.jobs.accounts_for(FileName::Data(names::data_file(job, 0)));
    let is_spared = |listed: &Listed| {
        before.jobs.accounts_for(listed.file.name)
            || there.contains(&FileKey { folder: previous.key.folder(), ..listed.file })
    };
    let mut jobs = now.jobs.claims.iter().map(|claim| claim.job).chain([now.jobs.next]);
    if now.floor < before.floor || !jobs.all(is_open) {
        return Ok(false);
    }
    // If the backup has lost one of its tables' files, nothing is known to be `there`.
    if (&now.runs, &now.archive, &now.kinds) == (&before.runs, &before.archive, &before.kinds) {
        return Ok(true);
    }
    let mut slot = before.archive.end;
    while slot < now.archive.end {
        let (archived, end) = files::archived(storage, (key, &manifest), slot, RUNS_AT_ONCE).await?;
        if !archived.iter().all(is_spared) {
            return Ok(false);
        }
        slot = end;
    }
    let merged = PartitionImage::merged(key, manifest);
    Ok(files::recent(storage, &[merged]).await?.iter().all(is_spared))
}

/// Empties the folders that no record from this `version` on can name. The streams' names stay under the salt.
pub async fn delete_left_folders(backup: &Arc<Storage>, image: &Image, version: u64) -> Result<()> {
    let (store, trees) = (&backup.store, Path::from(names::TREES));
    let mut after = trees.clone();
    while let Some(first) = store.list_page(&trees, &after, 1).await?.pop() {
        let id = first.location.parts().nth(1).and_then(|id| u64::from_str_radix(id.as_ref(), 16).ok());
        after = first.location;
        let Some(id) = id else { continue };
        let generation = id.wrapping_sub(image.descriptor.salt);
        let is_kept = image.before_prunings.iter().any(|kept| kept.generation == generation);
        if generation <= version && generation != image.generation && !is_kept {
            empty(backup, id).await?;
        }
        after = after.max(names::tree_folder(id).join("z"));
    }
    Ok(())
}

async fn empty(backup: &Storage, id: u64) -> Result<()> {
    // The partitions sort before the names' copies, and those before the names.
    let (folder, kept) = (names::tree_folder(id), names::stream_name_copies(id));
    let mut after = folder.clone();
    loop {
        let page = backup.store.list_page(&folder, &after, PAGE_OBJECTS).await?;
        let files = page.into_iter().map(|object| object.location).filter(|path| *path < kept).collect_vec();
        backup.store.delete(&files).await?;
        let Some(last) = files.get(PAGE_OBJECTS - 1) else { return Ok(()) };
        after = last.clone();
    }
}
