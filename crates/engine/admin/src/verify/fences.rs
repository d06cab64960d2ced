//! Checks that a log has the fence of each of its epochs. Tokens, backups and old views find their history by them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectMeta;
use rootline_protocol::Result;
use rustc_hash::FxHashMap;

use crate::base::fault::{Fault, Outcome};
use crate::format::epoch::Epoch;
use crate::format::file::{File, Index, SlotKind};
use crate::format::names::PartitionKey;
use crate::format::soundness::if_sound;
use crate::jobs::collect::is_fence;
use crate::lsm::Partition;

const READS_IN_FLIGHT: usize = 64;

/// Those that are damaged, or else the newest that is lost.
pub async fn problems(partition: &Arc<Partition>) -> Result<Vec<String>> {
    let (last, (stored, damaged)) = (partition.known().manifest.epoch, read_all(partition).await?);
    Ok(if damaged.is_empty() {
        Vec::from_iter(newest_lost(partition.key, last, stored.into_values().collect()))
    } else {
        damaged
    })
}

/// The epoch of each sound fence by its number, and the damage of the others.
pub async fn read_all(partition: &Partition) -> Result<(BTreeMap<u64, Epoch>, Vec<String>)> {
    let (storage, key) = (&partition.storage, partition.key);
    let read = async |ObjectMeta { location, size, .. }| match key.folder().file_at(&location) {
        Some(file) if is_fence(storage, file, size).await? => {
            Ok(file.name.piece().zip(Some(storage.store.read_whole(file, epoch_of).await)))
        }
        _ => Result::<Option<(u64, Outcome<Epoch>)>>::Ok(None),
    };
    let mut fences = stream::iter(storage.store.list(&key.log()).await?).map(read).buffered(READS_IN_FLIGHT);
    let (mut stored, mut damaged) = (BTreeMap::new(), Vec::new());
    while let Some(fence) = fences.try_next().await? {
        match fence {
            Some((number, Ok(epoch))) => _ = stored.insert(number, epoch),
            Some((_, Err(damage @ Fault::Damaged(_)))) => damaged.push(damage.to_string()),
            Some((_, Err(Fault::Other(error)))) => return Err(error),
            Some((_, Err(Fault::Missing(_)))) | None => {}
        }
    }
    Ok((stored, damaged))
}

/// Names the newest epoch before the `last`, or that itself, whose fence is not among the `stored` ones.
pub fn newest_lost(key: PartitionKey, last: Epoch, stored: Vec<Epoch>) -> Option<String> {
    if last != Epoch::default() && stored.iter().all(|epoch| epoch.id != last.id) {
        return Some(Fault::Missing(key.slot(last.start).path().into()).to_string());
    }
    let next = key.slot(successor_of_lost(last, &stored)?.start).path();
    Some(format!("the fence before {next} is missing; put it back, or run `rootline recover`"))
}

/// The newest of this epoch and its predecessors that follows one which is not `stored`.
fn successor_of_lost<'a>(mut epoch: Epoch, stored: impl IntoIterator<Item = &'a Epoch>) -> Option<Epoch> {
    let mut stored: FxHashMap<_, _> = stored.into_iter().map(|&epoch| (epoch.id, epoch)).collect();
    while epoch.follows != Epoch::default().id {
        let Some(earlier) = stored.remove(&epoch.follows) else { return Some(epoch) };
        epoch = earlier;
    }
    None
}

/// Writes a fence for the newest earlier epoch that has lost its own. Only its id is known, so it begins as early as it can.
/// Tokens of the epoch before are then refused, and none of another history is accepted.
pub async fn replace_lost(partition: &Partition) -> Result<Option<String>> {
    let (last, (stored, damaged)) = (partition.known().manifest.epoch, read_all(partition).await?);
    let Some(next) = successor_of_lost(last, stored.values()).filter(|_| damaged.is_empty()) else {
        return Ok(None);
    };
    let mut earlier = stored.range(..next.start).rev().map(|(_, &epoch)| epoch);
    let before =
        earlier.find(|&epoch| successor_of_lost(epoch, stored.values()).is_none()).unwrap_or_default();
    let Some(start) = (before.start..next.start).find(|number| !stored.contains_key(number)) else {
        return Ok(None);
    };
    let (store, path) = (&partition.storage.store, partition.key.slot(start).path());
    let fence = File::fence(
        Epoch { id: next.follows, start, follows: before.id },
        SlotKind::Fence,
        store.runtime().unix_ms(),
    );
    let done = format!(
        "{path} stands in for a lost fence. Tokens and backups from just before that one are refused"
    );
    Ok(store.create(&path, fence.bytes).await?.then_some(done))
}

pub fn epoch_of(slot: Bytes) -> Option<Epoch> {
    Some(Index::decode(&if_sound(slot)?)?.slot?.epoch)
}

/// Writes the fences again of which the manifest has all that they say: the last merged one, and damaged later ones.
pub async fn repair(partition: &Partition) -> Result<Vec<String>> {
    let (store, manifest) = (&partition.storage.store, partition.known().manifest.clone());
    let merged = (manifest.epoch, File::fence(manifest.epoch, SlotKind::Fence, manifest.floor_ms()));
    let later = manifest.log.unmerged.iter().map(|logged| (logged.epoch, logged.receipt()));
    let known = later.chain([merged]).filter(|(epoch, _)| *epoch != Epoch::default());
    let mut done = Vec::new();
    for (epoch, fence) in known.unique_by(|(epoch, _)| epoch.id).collect_vec() {
        let file = partition.key.slot(epoch.start);
        let (path, is_merged) = (file.path(), epoch == manifest.epoch);
        let found = store.examine(&path, epoch_of).await?;
        let what = match found.content {
            Ok(found) if found.id == epoch.id => continue,
            // Its owner or its merge is still to write it.
            Ok(_) | Err(Fault::Missing(_)) if !is_merged => continue,
            Ok(_) | Err(Fault::Damaged(_)) => {
                let aside = partition.key.set_aside(store.runtime().random());
                store.upload(&aside, store.read_whole(file, Some).await?).await?;
                format!("the damaged fence {path} has moved to {aside}, and has been written again")
            }
            Err(_) => format!("the lost fence {path} has been written again"),
        };
        done.extend(store.replace_unless_changed(&path, found, fence.bytes).await?.then_some(what));
    }
    Ok(done)
}
