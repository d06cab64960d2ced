//! Checks that a log has the fence of each of its epochs. Tokens, backups and old views find their history by them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use rootline_protocol::Result;
use rustc_hash::FxHashMap;

use crate::base::fault::{Fault, Outcome};
use crate::format::epoch::Epoch;
use crate::format::file::Index;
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
pub fn successor_of_lost<'a>(mut epoch: Epoch, stored: impl IntoIterator<Item = &'a Epoch>) -> Option<Epoch> {
    let mut stored: FxHashMap<_, _> = stored.into_iter().map(|&epoch| (epoch.id, epoch)).collect();
    while epoch.follows != Epoch::default().id {
        let Some(earlier) = stored.remove(&epoch.follows) else { return Some(epoch) };
        epoch = earlier;
    }
    None
}

pub fn epoch_of(slot: Bytes) -> Option<Epoch> {
    Some(Index::decode(&if_sound(slot)?)?.slot?.epoch)
}
