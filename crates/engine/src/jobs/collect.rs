//! Empties dropped trees, a page of their listing at a time.
//!
//! Only a descriptor that lists an incarnation as retired gets its manifests closed, and only a closed manifest
//! gets anything deleted. That a descriptor does not show it live proves nothing, since one can be lost.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use object_store::ObjectMeta;
use object_store::path::Path;
use rootline_protocol::Result;
use tokio::time::sleep;

use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::file::{Extent, Index, SlotKind};
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileKey, FileName, PartitionKey};
use crate::lsm::Storage;
use crate::store::{Fetched, PAGE_OBJECTS};

/// No fence is this big, so larger slots are deleted unread.
const FENCE_BYTES: u32 = 96;

/// Empties a partition of a dropped tree. Its fences and its closed manifest stay, to stop stalled writers.
pub async fn collect_dropped(storage: &Arc<Storage>, key: PartitionKey) -> Result<()> {
    let close = |manifest: &mut Manifest| {
        *manifest = Manifest { version: manifest.version, closed: true, ..Manifest::default() };
        Ok(())
    };
    storage.store.swap(&key.manifest(), close).await?;
    empty(storage, key).await
}

/// Deletes what a stalled job or owner wrote to a dropped tree after it was emptied.
pub async fn collect_stragglers(storage: Arc<Storage>, key: PartitionKey) -> Result<()> {
    sleep(storage.settings.store_deadline).await;
    if is_closed(&storage, key).await? { empty(&storage, key).await } else { Ok(()) }
}

pub async fn is_closed(storage: &Storage, key: PartitionKey) -> Result<bool> {
    Ok(storage.store.load::<Manifest>(&key.manifest(), &Trace::default()).await?.closed)
}

/// Deletes all of a dropped tree that is not in a partition: its levels, or the packs of earlier formats.
pub async fn collect_derived(storage: &Storage, tree: u64) -> Result<()> {
    if !is_closed(storage, PartitionKey { tree, number: 0 }).await? {
        return Ok(());
    }
    let folder = names::tree_folder(tree);
    // A partition's folder is a number, and every other sorts after this.
    delete_listed(storage, &folder, folder.clone().join("A"), |_| async { Ok(true) }).await.map(drop)
}

/// Deletes the derived data of formats 1 and 2, which nothing reads.
pub async fn collect_packs(storage: &Storage, key: PartitionKey) -> Result<()> {
    if key.number == 0 {
        for folder in ["pack-index", "packs"].map(|name| names::tree_folder(key.tree).join(name)) {
            delete_listed(storage, &folder, folder.clone(), |_| async { Ok(true) }).await?;
        }
    }
    let note = |manifest: &mut Manifest| {
        manifest.may_have_packs = false;
        Ok(())
    };
    storage.store.swap(&key.manifest(), note).await.map(drop)
}

pub async fn delete(storage: &Storage, paths: impl Iterator<Item = Path>) -> Result<()> {
    let paths = paths.collect_vec();
    // An older copy of the store may need them.
    let has_lost_nothing = || {
        let witness = storage.witness.clone();
        async move { witness.confirm(Duration::ZERO, &Trace::default()).await }
    };
    storage.store.delete_if_still(&paths, has_lost_nothing).await?;
    storage.metrics.collected_objects.inc_by(paths.len() as u64);
    Ok(())
}

/// Goes on until a listing finds nothing to delete: jobs may still be uploading.
async fn empty(storage: &Storage, key: PartitionKey) -> Result<()> {
    let folder = key.folder();
    let is_doomed = |object: ObjectMeta| async move {
        match folder.file_at(&object.location) {
            Some(file) => Ok(!is_fence(storage, file, object.size).await?),
            None => Ok(false),
        }
    };
    sleep(storage.settings.collection_grace).await;
    while delete_listed(storage, &folder.path(), folder.path(), is_doomed).await? {}
    Ok(())
}

/// Says whether it has deleted anything.
async fn delete_listed<F: Future<Output = Result<bool>>>(
    storage: &Storage,
    folder: &Path,
    mut after: Path,
    is_doomed: impl Fn(ObjectMeta) -> F,
) -> Result<bool> {
    let mut has_deleted = false;
    loop {
        let page = storage.store.list_page(folder, &after, PAGE_OBJECTS).await?;
        let verdicts = try_join_all(page.iter().cloned().map(&is_doomed).collect_vec()).await?;
        has_deleted |= verdicts.contains(&true);
        let doomed = page.iter().zip(verdicts).filter(|(_, is_doomed)| *is_doomed);
        let doomed = doomed.map(|(object, _)| object.location.clone()).collect_vec();
        delete(storage, doomed.into_iter()).await?;
        let Some(last) = page.get(PAGE_OBJECTS - 1) else { return Ok(has_deleted) };
        after = last.location.clone();
    }
}

/// Whether a file must stay as a fence. In doubt it does.
pub async fn is_fence(storage: &Storage, file: FileKey, bytes: u64) -> Result<bool> {
    if !matches!(file.name, FileName::Slot(_)) || bytes > FENCE_BYTES.into() {
        return Ok(false);
    }
    let kind = |read: Fetched| Some(Index::decode(&read.bytes)?.slot?.kind);
    match storage.store.read(&file.path(), Extent::first(FENCE_BYTES), &Trace::default(), kind).await {
        Ok(kind) => Ok(kind != SlotKind::Commit),
        Err(Fault::Missing(_) | Fault::Damaged(_)) => Ok(true),
        Err(Fault::Other(error)) => Err(error),
    }
}
