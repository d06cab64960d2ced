//! Writes the fences of epochs again. Tokens, backups and old views find their history by them.

use itertools::Itertools;
use rootline_protocol::Result;

use crate::base::fault::Fault;
use crate::format::epoch::Epoch;
use crate::format::file::{File, SlotKind};
use crate::lsm::Partition;
use crate::verify::fences::{epoch_of, read_all, successor_of_lost};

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
