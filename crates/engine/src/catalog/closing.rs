//! Stops every writer of a dropped tree's partition, however damaged that is.
//!
//! A reader takes a hole for the log's end and cannot pass a damaged slot, while the owner writes on from memory. So
//! the closing fence that counts is the one after the last slot that the store lists. If there is none, the owner's
//! last slots are merged, and it reads the manifest for each commit.

use std::sync::Arc;

use object_store::PutMode;
use rootline_protocol::{Code, Result};

use super::{Tree, fence};
use crate::base::Trace;
use crate::format::epoch::Epoch;
use crate::format::file::{File, SlotKind};
use crate::format::manifest::Manifest;
use crate::format::names::FileName;
use crate::format::record::Record;
use crate::lsm::Partition;
use crate::store::{Attempts, PAGE_OBJECTS};

/// Returns how many streams formats 1 and 2 have counted in it.
pub async fn close(tree: &Arc<Tree>, number: u16) -> Result<u32> {
    let partition = tree.partition(number);
    let streams = match fence(tree, number, SlotKind::Close).await {
        Ok((view, _)) => view.streams(),
        Err(error) if error.code == Code::Corrupt => {
            match partition.reload_manifest(&Trace::default()).await {
                Err(error) if error.code == Code::Corrupt => close_manifest(tree, &partition).await?,
                reloaded => reloaded?,
            }
            partition.known().streams()
        }
        Err(error) => return Err(error),
    };
    // guard drops-close-the-last-slot: `close_after_the_last_slot(tree, &partition).await?`
    //   -> `let _ = close_after_the_last_slot`
    close_after_the_last_slot(tree, &partition).await?;
    Ok(streams)
}

/// For one that is damaged, lost or has gone back. Versions rise more slowly than the clock, so nodes that have
/// seen any other take this one.
async fn close_manifest(tree: &Arc<Tree>, partition: &Partition) -> Result<()> {
    let (storage, path) = (&partition.storage, partition.key.manifest());
    loop {
        let found = storage.store.examine(&path, |bytes| Manifest::decode(&bytes)).await?;
        let manifest = found.content.clone().unwrap_or_default();
        let closed = Manifest { version: storage.runtime.unix_ms(), closed: true, ..manifest };
        tree.clone().confirm_dropped().await?;
        if manifest.closed || storage.store.replace(&path, found, closed.encode()).await? {
            return Ok(());
        }
    }
}

async fn close_after_the_last_slot(tree: &Arc<Tree>, partition: &Arc<Partition>) -> Result<()> {
    let (storage, key, trace) = (&partition.storage, partition.key, &Trace::default());
    let mut from = partition.known().end().saturating_sub(1);
    loop {
        let last = last_slot(partition, from).await?;
        // A slot below the floor may have been free only because it was collected.
        let manifest: Manifest = storage.store.load(&key.manifest(), trace).await?;
        let (end, follows) = match last.filter(|&last| last >= manifest.floor) {
            Some(last) => match partition.read_slot(last, trace).await {
                Ok(Some(read)) if read.slot.header.kind == SlotKind::Close => return Ok(()),
                Err(fault) if !fault.is_damage() => return Err(fault.into()),
                read => (last + 1, read.ok().flatten().map_or(0, |read| read.slot.header.epoch.id)),
            },
            None => (manifest.floor, manifest.epoch.id),
        };
        let epoch = Epoch { id: storage.runtime.random(), start: end, follows };
        let (path, file) =
            (key.slot(end).path(), File::fence(epoch, SlotKind::Close, storage.runtime.unix_ms()));
        let is_wanted = || tree.clone().confirm_dropped();
        // guard second-look-of-a-drop: drop
        is_wanted().await?;
        storage.store.offer_slot(&path, &file, PutMode::Create, &Attempts::default(), is_wanted).await?;
        from = end;
    }
}

/// The last one that is stored, unless that is before `from`.
async fn last_slot(partition: &Partition, from: u64) -> Result<Option<u64>> {
    let key = partition.key;
    let (mut after, mut last) = (from.checked_sub(1).map_or(key.log(), |slot| key.slot(slot).path()), None);
    loop {
        let page = partition.storage.store.list_page(&key.log(), &after, PAGE_OBJECTS).await?;
        let files = page.iter().filter_map(|object| key.folder().file_at(&object.location));
        if let Some(FileName::Slot(number)) = files.map(|file| file.name).max() {
            last = Some(number);
        }
        let Some(more) = page.get(PAGE_OBJECTS - 1) else { return Ok(last) };
        after = more.location.clone();
    }
}
