//! Checks that each slot which a tree's readers need is stored twice. No reader misses one copy, so only this shows its loss.
//!
//! They need its unmerged pieces, and the directory of every slot from an epoch's anchor to its end.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_protocol::{Code, Result};

use super::as_problem;
use super::records::Flaw;
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::unframe;
use crate::catalog::Tree;
use crate::format::descriptor::{Descriptor, State};
use crate::format::epoch::LoggedEpoch;
use crate::format::file::{Extent, Index};
use crate::format::manifest::Manifest;
use crate::format::names::{self, PartitionKey, Place};
use crate::format::slot::{Directory, Prelude, is_sound};
use crate::format::soundness::frames;
use crate::log::KEYS;
use crate::store::{Examined, Fetched};

/// Each holds its copies in memory.
const SLOTS_IN_FLIGHT: usize = 16;

pub async fn flaws(tree: &Tree) -> Result<Vec<Flaw>> {
    let (mut needed, mut with_pieces, trace) =
        (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new(), &Trace::default());
    for number in 0..tree.partition_count() {
        let view = match tree.partition(number).prove_for_merge(trace).await {
            // The check of the partition names it.
            Err(error) if error.code == Code::Corrupt => continue,
            view => view?,
        };
        with_pieces.extend(view.tail.iter().filter_map(|piece| piece.file.place()));
        for logged in &view.manifest.log.unmerged {
            let end = match logged.end {
                Some(end) => end.slot,
                None => {
                    let reader = tree.storage.logs.reader(logged.log);
                    reader.note_counted(logged.anchor + 1);
                    let end = reader.find_end(trace).await.map(|end| end.slot);
                    end.or_else(|error| as_problem(error).map(|_| 0))?
                }
            };
            for slot in logged.anchor..end {
                needed.entry(logged.log.at(slot)).or_default().push((number, logged.epoch.id));
            }
        }
    }
    let check = async |(place, epochs): (Place, Vec<(u16, u64)>)| {
        let has_piece = with_pieces.contains(&place);
        if !has_piece && !has_lone_directory(tree, place).await? {
            return Ok(Vec::new());
        }
        let examine = async || -> Result<Vec<Flaw>> {
            let flaws = of_place(tree, place).await?;
            Ok(flaws.into_iter().filter(|flaw| has_piece || flaw.is_mendable()).collect())
        };
        // A writer that was killed between the copies has acknowledged nothing of the slot.
        if examine().await?.is_empty() || !tree.storage.logs.reader(place.log).was_saved(place.slot).await? {
            return Ok(Vec::new());
        }
        if !has_piece && holds_only_dropped_trees(tree, place).await? {
            return Ok(Vec::new());
        }
        // A slow one may have saved it only since the first look.
        let flaws = examine().await?;
        // The copies of a slot that is no longer needed are collected one after the other.
        Result::<_>::Ok(if is_needed(tree, place, epochs).await? { flaws } else { Vec::new() })
    };
    stream::iter(needed).map(check).buffered(SLOTS_IN_FLIGHT).try_concat().await
}

/// By any of these `epochs`, each after its partition.
async fn is_needed(tree: &Tree, place: Place, epochs: Vec<(u16, u64)>) -> Result<bool> {
    for (number, epoch) in epochs {
        let partition = tree.partition(number);
        partition.reload_manifest(&Trace::default()).await?;
        let view = partition.known();
        let needs = |logged: &LoggedEpoch| {
            (logged.anchor..logged.end.map_or(u64::MAX, |end| end.slot)).contains(&place.slot)
        };
        if !view.is_closed() && view.manifest.log.find(epoch).is_some_and(needs) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A drop on a full store leaves one copy of such a slot.
async fn holds_only_dropped_trees(tree: &Tree, place: Place) -> Result<bool> {
    let directory = match tree.storage.logs.reader(place.log).directory(place.slot, &Trace::default()).await {
        Ok(directory) => directory,
        Err(fault) => return as_problem(fault.into()).map(|_| false),
    };
    for partition in Vec::from_iter(directory.entries.iter().map(|entry| entry.epoch.partition)) {
        if partition.tree == tree.id
            || !is_dropped(tree, partition).await.or_else(|error| as_problem(error).map(|_| false))?
        {
            return Ok(false);
        }
    }
    Ok(!directory.entries.is_empty())
}

async fn is_dropped(Tree { storage, .. }: &Tree, partition: PartitionKey) -> Result<bool> {
    let (store, trace) = (&storage.store, &Trace::default());
    let manifest: Manifest = store.load(&partition.manifest(), trace).await?;
    if manifest.closed || manifest.log.tree.is_empty() {
        return Ok(manifest.closed);
    }
    let found: Descriptor = store.load(&names::descriptor(&manifest.log.tree), trace).await?;
    Ok(found.current.id == partition.tree && found.state != State::Live)
}

/// Whether just one key has it. If none has, the check of a partition says whether that matters.
async fn has_lone_directory(tree: &Tree, place: Place) -> Result<bool> {
    let (storage, trace) = (&tree.storage, &Trace::default());
    let bytes = match storage.logs.reader(place.log).directory(place.slot, trace).await {
        Ok(directory) => end_of(&directory),
        Err(Fault::Other(error)) => return Err(error),
        Err(_) => return Ok(false),
    };
    let has = async |copy| match storage
        .store
        .read_start(&place.path(copy), bytes, trace, |read| Directory::decode(&read.bytes))
        .await
    {
        Err(Fault::Other(error)) => Err(error),
        read => Ok(matches!(read, Ok(Some(_)))),
    };
    Ok(try_join_all((0..KEYS).map(has)).await?.into_iter().filter(|&has| has).count() == 1)
}

fn end_of(directory: &Directory) -> u32 {
    directory.entries.first().map_or(u32::MAX, |first| first.extent.start)
}

/// Puts a slot together from copies that are damaged in different frames. Each read takes any copy that will do.
async fn piece_together(tree: &Tree, place: Place) -> Outcome<Option<Bytes>> {
    let (store, path, trace) = (&tree.storage.store, &place.path(0), &Trace::default());
    let directory = tree.storage.logs.reader(place.log).directory(place.slot, trace).await?;
    let decode = |read: Fetched| Directory::decode(&read.bytes).map(|_| read.bytes);
    let mut parts =
        BTreeMap::from([(0, store.read(path, Extent::first(end_of(&directory)), trace, decode).await?)]);
    for entry in Vec::from_iter(directory.entries.iter().filter(|entry| entry.extent.len > 0)) {
        let decode = |read: Fetched| Some((Index::decode(&read.bytes)?.at(entry.extent.start), read.bytes));
        let (index, bytes) =
            store.read(path, Extent { len: entry.index_end, ..entry.extent }, trace, decode).await?;
        parts.insert(entry.extent.start, bytes);
        for frame in Vec::from_iter(frames(&index)) {
            let decode = |read: Fetched| unframe(&read.bytes).is_some().then_some(read.bytes);
            parts.insert(frame.start, store.read(path, frame, trace, decode).await?);
        }
    }
    Ok(Some(parts.into_values().flatten().collect()).filter(is_sound))
}

async fn of_place(tree: &Tree, place: Place) -> Result<Vec<Flaw>> {
    let is_fence = |bytes: &Bytes| Prelude::decode(bytes) == Some(Prelude::Fence);
    let examine = async |copy| {
        let decode = |bytes: Bytes| (is_fence(&bytes) || is_sound(&bytes)).then_some(bytes);
        tree.storage.store.examine(&place.path(copy), decode).await
    };
    let keys = try_join_all((0..KEYS).map(examine)).await?;
    // Any two keys may have the slot. Where a fence has taken one, those are the other two.
    let is_missing = |key: &Examined<Bytes>| matches!(key.content, Err(Fault::Missing(_)));
    let has_fence = keys.iter().any(|key| key.content.as_ref().is_ok_and(is_fence));
    let spare = keys.iter().rposition(is_missing).filter(|_| !has_fence);
    let sound = keys.iter().filter_map(|key| key.content.clone().ok()).find(|bytes| !is_fence(bytes));
    let sound = match sound {
        None => piece_together(tree, place).await.or_else(|fault| as_problem(fault.into()).map(|_| None))?,
        sound => sound,
    };
    let flaw = |(copy, key): (usize, _)| Flaw::of(place.path(copy), key, sound.clone());
    Ok(keys.into_iter().enumerate().filter(|&(copy, _)| Some(copy) != spare).filter_map(flaw).collect())
}
