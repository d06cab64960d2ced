//! Checks that a log has the fence of each of its epochs. Tokens, backups and old views find their history by them.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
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
    let (storage, key, last) = (&partition.storage, partition.key, partition.known().manifest.epoch);
    let read = async |ObjectMeta { location, size, .. }| match key.folder().file_at(&location) {
        Some(file) if is_fence(storage, file, size).await? => {
            Ok(Some(storage.store.read_whole(file, epoch_of).await))
        }
        _ => Result::<Option<Outcome<Epoch>>>::Ok(None),
    };
    let mut fences = stream::iter(storage.store.list(&key.log()).await?).map(read).buffered(READS_IN_FLIGHT);
    let (mut stored, mut damaged) = (Vec::new(), Vec::new());
    while let Some(fence) = fences.try_next().await? {
        match fence {
            Some(Ok(epoch)) => stored.push(epoch),
            Some(Err(damage @ Fault::Damaged(_))) => damaged.push(damage.to_string()),
            Some(Err(Fault::Other(error))) => return Err(error),
            Some(Err(Fault::Missing(_))) | None => {}
        }
    }
    Ok(if damaged.is_empty() { Vec::from_iter(newest_lost(key, last, stored)) } else { damaged })
}

/// Names the newest epoch before the `last`, or that itself, whose fence is not among the `stored` ones.
pub fn newest_lost(key: PartitionKey, last: Epoch, stored: Vec<Epoch>) -> Option<String> {
    let mut stored: FxHashMap<_, _> = stored.into_iter().map(|epoch| (epoch.id, epoch)).collect();
    if last != Epoch::default() && stored.remove(&last.id).is_none() {
        return Some(Fault::Missing(key.slot(last.start).path().into()).to_string());
    }
    let mut epoch = last;
    while epoch.follows != Epoch::default().id {
        let Some(earlier) = stored.remove(&epoch.follows) else {
            return Some(format!(
                "the fence before {} is missing; put it back",
                key.slot(epoch.start).path()
            ));
        };
        epoch = earlier;
    }
    None
}

pub fn epoch_of(slot: Bytes) -> Option<Epoch> {
    Some(Index::decode(&if_sound(slot)?)?.slot?.epoch)
}

/// Writes the last merged fence again if it is lost or damaged, since the manifest has all that it says.
pub async fn repair(partition: &Partition) -> Result<Option<String>> {
    let (store, manifest) = (&partition.storage.store, partition.known().manifest.clone());
    if manifest.epoch == Epoch::default() {
        return Ok(None);
    }
    let file = partition.key.slot(manifest.epoch.start);
    let path = file.path();
    let found = store.examine(&path, epoch_of).await?;
    let done = match found.content {
        Ok(_) => return Ok(None),
        Err(Fault::Damaged(_)) => {
            let aside = partition.key.set_aside(store.runtime().random());
            store.upload(&aside, store.read_whole(file, Some).await?).await?;
            format!("the damaged fence {path} has moved to {aside}, and has been written again")
        }
        Err(_) => format!("the lost fence {path} has been written again"),
    };
    let fence = File::fence(manifest.epoch, SlotKind::Fence, manifest.floor_ms());
    Ok(store.replace(&path, found, fence.bytes).await?.then_some(done))
}
