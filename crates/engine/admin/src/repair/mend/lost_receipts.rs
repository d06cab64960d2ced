//! Finds a partition's epochs in the logs, if their receipts were lost with the manifest or are still on their way.
//!
//! An owner writes a piece only once the manifest has its epoch, and the piece names the epoch before.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::manifests::slots_of;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::epoch::{EpochEnd, LoggedEpoch};
use crate::format::file::SlotHeader;
use crate::format::manifest::is_of_a_recovery;
use crate::format::names::{FileKey, FileName, Place};
use crate::format::slot::Entry;
use crate::partition::Partition;

/// What a log has of an epoch's beginning.
#[derive(Default)]
struct Beginning {
    opening: Option<u64>,
    first_piece: Option<(Place, Entry)>,
}

/// From the first on. `None` unless the folder's slots, which have these `numbers`, are all their receipts.
#[boxed]
pub async fn epochs_by_logs(partition: &Partition, numbers: &[u64]) -> Result<Option<Vec<LoggedEpoch>>> {
    let epochs = epochs_from_the_first(partition).await?;
    for &number in numbers {
        let id =
            partition.storage.store.slot_nonce(&partition.key.slot(number).path(), &Trace::default()).await?;
        if !epochs.iter().flatten().any(|logged| (logged.epoch.start, Some(logged.epoch.id)) == (number, id))
        {
            return Ok(None);
        }
    }
    Ok(epochs)
}

/// `None` if several claim to be the first.
#[boxed]
async fn epochs_from_the_first(partition: &Partition) -> Result<Option<Vec<LoggedEpoch>>> {
    let first = epochs_in_logs_from(partition, 0, &[]).await?.into_iter().flatten();
    let first = first.filter(|logged| (logged.epoch.follows, logged.epoch.start) == (0, 0));
    match first.exactly_one().ok().filter(|first| !is_of_a_recovery(first.epoch.id)) {
        Some(first) => with_later_epochs(partition, vec![first], &[]).await,
        None => Ok(None),
    }
}

/// Adds to the `epochs` all later ones that have a piece, and begin at none of the folder's `numbers`. `None` if such a
/// one cannot be placed, since it may have been acknowledged.
#[boxed]
pub async fn with_later_epochs(
    partition: &Partition,
    mut epochs: Vec<LoggedEpoch>,
    numbers: &[u64],
) -> Result<Option<Vec<LoggedEpoch>>> {
    let Some(&(mut last)) = epochs.last() else { return Ok(Some(epochs)) };
    let Some(later) = epochs_in_logs_from(partition, last.epoch.start + 1, numbers).await? else {
        return Ok(None);
    };
    for next in later {
        // The history has gone another way there.
        if epochs
            .iter()
            .any(|known| known.epoch.follows == next.epoch.follows && numbers.contains(&known.epoch.start))
        {
            continue;
        }
        // A recovery writes its pieces before it decides.
        if next.epoch.follows != last.epoch.id || is_of_a_recovery(next.epoch.id) {
            return Ok(None);
        }
        let (piece, slots) = (next.epoch.start, slots_of(partition, last.epoch, last.log).await?);
        let Some(slot) = slots.get(&(piece - 1)) else { return Ok(None) };
        epochs.pop();
        epochs.extend([LoggedEpoch { end: Some(EpochEnd { piece, slot: slot + 1 }), ..last }, next]);
        last = next;
    }
    Ok(Some(epochs))
}

/// In order, and each as if it were open. `None` if one has lost its opening, or its first piece is damaged.
pub async fn epochs_in_logs_from(
    partition: &Partition,
    start: u64,
    numbers: &[u64],
) -> Result<Option<Vec<LoggedEpoch>>> {
    let mut epochs = Vec::new();
    for Beginning { opening, first_piece } in beginnings(partition).await?.into_values() {
        let Some((place, entry)) = first_piece.filter(|(_, entry)| entry.number > start) else {
            continue;
        };
        let file = FileKey { folder: partition.key.folder(), name: FileName::Piece(entry.number, place) };
        let header = match partition.read_whole_piece(file, entry.extent).await {
            Err(Fault::Other(unknown)) => return Err(unknown),
            read => read.ok().and_then(|(index, _)| index.slot),
        };
        match (header, opening) {
            (Some(SlotHeader { epoch, .. }), _) if epoch.start < start || numbers.contains(&epoch.start) => {}
            (Some(SlotHeader { epoch, written_ms: opened_ms, .. }), Some(anchor)) => {
                epochs.push(LoggedEpoch { epoch, opened_ms, log: place.log, anchor, end: None })
            }
            _ => return Ok(None),
        }
    }
    Ok(Some(epochs.into_iter().sorted_by_key(|logged| logged.epoch.start).collect()))
}

/// By the epochs' ids. It reads the directory of every slot in the store.
async fn beginnings(partition: &Partition) -> Result<BTreeMap<u64, Beginning>> {
    let (logs, mut found) = (&partition.storage.logs, BTreeMap::<_, Beginning>::new());
    for log in logs.keys.logs_with_slots(None).await? {
        let mut directories =
            logs.reader(log).directories(logs.keys.slots_of(log).await?.into_iter().collect());
        while let Some(directory) = directories.try_next().await? {
            for &entry in directory.entries.iter().filter(|entry| entry.epoch.partition == partition.key) {
                let beginning = found.entry(entry.epoch.id).or_default();
                match entry.extent.len {
                    0 => beginning.opening = Some(directory.place.slot),
                    _ => _ = beginning.first_piece.get_or_insert((directory.place, entry)),
                }
            }
        }
    }
    Ok(found)
}
