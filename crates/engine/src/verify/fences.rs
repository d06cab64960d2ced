//! Checks that a log has the fence of each of its epochs. Tokens, backups and old views find their history by them.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use rootline_protocol::Result;
use rustc_hash::FxHashMap;

use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::epoch::Epoch;
use crate::format::file::{File, Index, SlotKind};
use crate::format::soundness::if_sound;
use crate::jobs::collect::is_fence;
use crate::lsm::Partition;

const READS_IN_FLIGHT: usize = 64;

/// Those that are damaged, or else the newest that is lost.
pub async fn problems(partition: &Arc<Partition>) -> Result<Vec<String>> {
    let (storage, key, last) = (&partition.storage, partition.key, partition.known().manifest.epoch);
    let read = async |ObjectMeta { location, size, .. }| match key.folder().file_at(&location) {
        Some(file) if is_fence(storage, file, size).await? => {
            let epoch = |bytes| Some(Index::decode(&if_sound(bytes)?)?.slot?.epoch);
            Ok(Some(storage.store.read_whole(file, epoch).await))
        }
        _ => Result::<Option<Outcome<Epoch>>>::Ok(None),
    };
    let mut fences = stream::iter(storage.store.list(&key.log()).await?).map(read).buffered(READS_IN_FLIGHT);
    let (mut stored, mut damaged) = (FxHashMap::default(), Vec::new());
    while let Some(fence) = fences.try_next().await? {
        match fence {
            Some(Ok(epoch)) => drop(stored.insert(epoch.id, epoch)),
            Some(Err(damage @ Fault::Damaged(_))) => damaged.push(damage.to_string()),
            Some(Err(Fault::Other(error))) => return Err(error),
            Some(Err(Fault::Missing(_))) | None => {}
        }
    }
    if !damaged.is_empty() || last == Epoch::default() {
        return Ok(damaged);
    }
    let Some(mut epoch) = stored.remove(&last.id) else {
        return Ok(vec![Fault::Missing(key.slot(last.start).path().into()).to_string()]);
    };
    while epoch.follows != Epoch::default().id {
        let Some(earlier) = stored.remove(&epoch.follows) else {
            return Ok(vec![format!(
                "the fence before {} is missing; put it back",
                key.slot(epoch.start).path()
            )]);
        };
        epoch = earlier;
    }
    Ok(Vec::new())
}

/// Writes the last merged fence again if it is lost, since the manifest has all that it says.
pub async fn repair(partition: &Partition) -> Result<Option<String>> {
    let (storage, manifest) = (&partition.storage, partition.known().manifest.clone());
    let (epoch, path) = (manifest.epoch, partition.key.slot(manifest.epoch.start).path());
    if epoch == Epoch::default() || partition.read_slot(epoch.start, &Trace::default()).await?.is_some() {
        return Ok(None);
    }
    storage.store.upload(&path, File::fence(epoch, SlotKind::Fence, manifest.floor_ms()).bytes).await?;
    Ok(Some(format!("the lost fence {path} has been written again")))
}
