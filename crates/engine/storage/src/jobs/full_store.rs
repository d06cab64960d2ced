//! Frees the room of dropped trees in a full store, which takes none of the writes that collecting needs.
//!
//! The record of the drop is enough for that, be it in the descriptor or on the punch card.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};

use crate::base::Trace;
use crate::format::descriptor::{Descriptor, Incarnation, State};
use crate::format::manifest::Manifest;
use crate::format::names::{self, Folder, LogId, PartitionKey};
use crate::format::slot::{Entry, EpochKey};
use crate::log::KEYS;
use crate::lsm::Storage;
use crate::store::PAGE_OBJECTS;

/// Deletes the files of this name's dropped trees, or else their slots. Says whether any were left.
#[boxed]
pub async fn make_room(storage: &Storage, name: &str) -> Result<bool> {
    let mut has_deleted = false;
    let dropped = dropped_trees(storage, name).await?;
    for &Incarnation { id: tree, partitions } in &dropped {
        let partitions = (0..partitions).map(|number| PartitionKey { tree, number }.folder());
        for folder in [Folder::Levels(tree), Folder::Runs(tree)].into_iter().chain(partitions) {
            let data = folder.path().join("data");
            while let page @ [_, ..] = &storage.store.list_page(&data, &data, PAGE_OBJECTS).await?[..] {
                let files = page.iter().map(|object| object.location.clone()).collect_vec();
                has_deleted |= delete(storage, name, &dropped, &files).await?;
                if page.len() < PAGE_OBJECTS {
                    break;
                }
            }
        }
    }
    if has_deleted || dropped.is_empty() {
        return Ok(has_deleted);
    }
    for log in storage.logs.keys.logs_with_slots(None).await? {
        match spare_keys(storage, log, &dropped).await {
            // A manifest is damaged, so nothing shows which slots are needed.
            Err(error) if error.code == Code::Corrupt => {
                tracing::warn!(%log, %error, "a log is left as it is")
            }
            spare => has_deleted |= delete(storage, name, &dropped, &spare?).await?,
        }
    }
    Ok(has_deleted)
}

/// As of now, in a store that has not gone back.
async fn dropped_trees(storage: &Storage, name: &str) -> Result<Vec<Incarnation>> {
    let (store, trace) = (&storage.store, &Trace::default());
    storage.witness.confirm(Duration::ZERO, trace).await?;
    let card = store.read_card().await?;
    let found: Descriptor = store.load(&names::descriptor(name), trace).await?;
    let current = (found.state == State::Dropping || card.drops(&found)).then_some(found.current);
    Ok(found.retired.into_iter().chain(current).collect())
}

/// Each page goes only after a fresh look. Says whether there were any `keys`.
async fn delete(storage: &Storage, name: &str, dropped: &[Incarnation], keys: &[Path]) -> Result<bool> {
    for page in keys.chunks(PAGE_OBJECTS) {
        let now = dropped_trees(storage, name).await?;
        if !dropped.iter().all(|tree| now.contains(tree)) {
            return Err(Code::Unavailable.error(format!("{name} has changed while room was being made")));
        }
        tracing::warn!(
            name,
            objects = page.len(),
            "the object store is full, so a dropped tree's data goes at once"
        );
        storage.store.delete(page).await?;
    }
    Ok(!keys.is_empty())
}

/// Of the slots that hold only `dropped` trees. One copy stays of each that a reader of the log may still pass.
#[boxed]
async fn spare_keys(storage: &Storage, log: LogId, dropped: &[Incarnation]) -> Result<Vec<Path>> {
    let (logs, trace) = (&storage.logs, &Trace::default());
    let mut copies = BTreeMap::<u64, Vec<Path>>::new();
    let list = |copy| logs.keys.list(log, copy, 0, usize::MAX, trace);
    for (copy, listed) in try_join_all((0..KEYS).map(list)).await?.into_iter().enumerate() {
        for key in listed.iter().filter(|key| !key.is_fence) {
            copies.entry(key.slot).or_default().push(log.at(key.slot).path(copy));
        }
    }
    let is_dropped = |entry: &Entry| dropped.iter().any(|tree| tree.id == entry.epoch.partition.tree);
    let (mut first_slots, mut of_dropped) = (BTreeMap::new(), Vec::new());
    let mut unread = BTreeSet::from_iter(copies.keys().copied());
    let mut directories = logs.reader(log).directories(copies.keys().copied().collect());
    while let Some(directory) = directories.try_next().await? {
        unread.remove(&directory.place.slot);
        for entry in &directory.entries {
            let first = first_slots.entry(entry.epoch).or_insert(u64::MAX);
            *first = directory.place.slot.min(*first);
        }
        of_dropped.extend(directory.entries.iter().all(is_dropped).then_some(directory.place.slot));
    }
    // One that cannot be read may begin any epoch, and the writer looks at the last.
    let mut needed = unread.first().or(copies.keys().next_back()).copied().unwrap_or(0);
    for (epoch, first) in first_slots.into_iter().filter(|_| !of_dropped.is_empty()) {
        needed = needed.min(first_needed(storage, epoch, first).await?);
    }
    let spare = |slot: &u64| copies[slot].iter().skip((*slot >= needed).into()).cloned();
    Ok(of_dropped.iter().flat_map(spare).collect())
}

/// By an epoch that has no slot before the `first`.
async fn first_needed(storage: &Storage, epoch: EpochKey, first: u64) -> Result<u64> {
    let manifest: Manifest = storage.store.load(&epoch.partition.manifest(), &Trace::default()).await?;
    Ok(match manifest.log.find(epoch.id) {
        _ if manifest.closed => u64::MAX,
        Some(logged) => logged.anchor,
        None if manifest.version == 0 || manifest.log.seal == epoch.id => first,
        None => u64::MAX,
    })
}
