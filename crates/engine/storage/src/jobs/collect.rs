//! Empties dropped trees, a page of their listing at a time.
//!
//! Only a descriptor that lists an incarnation as retired gets its manifests closed, and only a closed manifest
//! gets anything deleted. That a descriptor does not show it live proves nothing, since one can be lost.

use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use object_store::ObjectMeta;
use object_store::path::Path;
use rootline_protocol::{Error, Result};
use tokio::time::sleep;

use super::gate::Gate;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::descriptor::Descriptor;
use crate::format::file::{Extent, Index, SlotKind};
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileKey, FileName, PartitionKey};
use crate::lsm::Storage;
use crate::store::{Fetched, PAGE_OBJECTS};

/// No fence is this big, so larger slots are deleted unread.
const FENCE_BYTES: u32 = 96;

/// Where the search for orphans stands in a manifest that is about to be closed. A live one only searches on from there.
const CLOSING: &str = "closing";

/// Empties a partition of a tree that was dropped under this `name`. Its fences and its closed manifest stay, to stop
/// stalled writers.
///
/// Closing forgets the runs, and the write may reach a store that has gone back to before the drop. So it replaces
/// only a version of the manifest that is younger than the drop.
///
/// Says whether a job had a claim, and so may have an upload on its way.
pub async fn collect_dropped(storage: &Arc<Storage>, name: &str, key: PartitionKey) -> Result<bool> {
    let (store, path) = (&storage.store, key.manifest());
    let announce = |manifest: &mut Manifest| {
        if !manifest.closed {
            // guard late-closing: `.searched_to = CLOSING.to_owned()` -> `.closed = true`
            manifest.searched_to = CLOSING.to_owned();
        }
        Ok(())
    };
    let had_claims = !store.swap(&path, announce).await?.jobs.claims.is_empty();
    let descriptor: Descriptor = store.load(&names::descriptor(name), &Trace::default()).await?;
    let is_retired = descriptor.retired.iter().any(|old| old.id == key.tree);
    let close = |manifest: &mut Manifest| {
        if !(manifest.closed || is_retired && manifest.searched_to == CLOSING) {
            return Err(Error::unavailable(format!("{path} has changed while it was being closed")));
        }
        *manifest = Manifest { version: manifest.version, closed: true, ..Manifest::default() };
        Ok(())
    };
    store.swap(&path, close).await?;
    empty(storage, key).await.map(|()| had_claims)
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
pub async fn collect_derived(storage: &Arc<Storage>, tree: u64) -> Result<()> {
    let (first, folder) = (PartitionKey { tree, number: 0 }, names::tree_folder(tree));
    // guard names-of-lost-descriptors: if false
    if !is_closed(storage, first).await? {
        return Ok(());
    }
    // A partition's folder is a number, and every other sorts after this.
    let after = folder.clone().join("A");
    // guard names-of-lost-descriptors: `Needs::Drop` -> `Needs::Nothing`
    delete_listed(storage, (first, Needs::Drop), &folder, after, |_| async { Ok(true) }).await.map(drop)
}

/// Deletes the derived data of formats 1 and 2, which nothing reads.
pub async fn collect_packs(storage: &Arc<Storage>, key: PartitionKey) -> Result<()> {
    if key.number == 0 {
        for folder in ["pack-index", "packs"].map(|name| names::tree_folder(key.tree).join(name)) {
            delete_listed(storage, (key, Needs::Nothing), &folder, folder.clone(), |_| async { Ok(true) })
                .await?;
        }
    }
    let note = |manifest: &mut Manifest| {
        manifest.may_have_packs = false;
        Ok(())
    };
    storage.store.swap(&key.manifest(), note).await.map(drop)
}

/// Goes on until a listing finds nothing to delete: jobs may still be uploading.
async fn empty(storage: &Arc<Storage>, key: PartitionKey) -> Result<()> {
    let folder = key.folder();
    let is_doomed = |object: ObjectMeta| async move {
        match folder.file_at(&object.location) {
            Some(file) => Ok(!is_fence(storage, file, object.size).await?),
            None => Ok(object.location == key.watermark()),
        }
    };
    sleep(storage.settings.collection_grace).await;
    while delete_listed(storage, (key, Needs::Drop), &folder.path(), folder.path(), is_doomed).await? {}
    Ok(())
}

/// What a partition's manifest must show at each delete.
#[derive(Clone, Copy, PartialEq)]
enum Needs {
    Drop,
    Nothing,
}

/// Says whether it has deleted anything.
async fn delete_listed<F: Future<Output = Result<bool>>>(
    storage: &Arc<Storage>,
    (key, needs): (PartitionKey, Needs),
    folder: &Path,
    mut after: Path,
    is_doomed: impl Fn(ObjectMeta) -> F,
) -> Result<bool> {
    let (gate, mut has_deleted) = (Gate::<Manifest>::new(storage.clone(), key.folder(), 0), false);
    loop {
        let page = storage.store.list_page(folder, &after, PAGE_OBJECTS).await?;
        let verdicts = try_join_all(page.iter().cloned().map(&is_doomed).collect_vec()).await?;
        let doomed = page.iter().zip(verdicts).filter(|(_, is_doomed)| *is_doomed);
        let doomed = doomed.map(|(object, _)| object.location.clone()).collect_vec();
        has_deleted |=
            gate.delete(doomed, move |manifest, _| manifest.closed || needs == Needs::Nothing).await? > 0;
        let Some(last) = page.get(PAGE_OBJECTS - 1) else { return Ok(has_deleted) };
        after = last.location.clone();
    }
}

/// Whether a file must stay as a fence. In doubt it does.
pub async fn is_fence(storage: &Storage, file: FileKey, bytes: u64) -> Result<bool> {
    if !matches!(file.name, FileName::Slot(_)) || bytes > FENCE_BYTES.into() {
        return Ok(false);
    }
    let kind = |read: Fetched| match read.meta.size > FENCE_BYTES.into() {
        true => Some(SlotKind::Commit),
        false => Some(Index::decode(&read.bytes)?.slot?.kind),
    };
    match storage.store.read(&file.path(), Extent::first(FENCE_BYTES), &Trace::default(), kind).await {
        // guard fences-stay: `!= SlotKind::Commit` -> `== SlotKind::Close`
        Ok(kind) => Ok(kind != SlotKind::Commit),
        Err(Fault::Missing(_) | Fault::Damaged(_)) => Ok(true),
        Err(Fault::Other(error)) => Err(error),
    }
}
