//! Finds a partition's epochs in the logs, if their receipts were lost with the manifest or are still on their way.
//!
//! An owner writes a piece only once the manifest has its epoch, and the piece names the epoch before. An owner that dies
//! before its first piece leaves an **empty** epoch, of which the logs have only the opening.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::manifests::slots_of;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::epoch::{Epoch, EpochEnd, LoggedEpoch};
use crate::format::file::SlotHeader;
use crate::format::manifest::is_of_a_recovery;
use crate::format::names::{FileKey, FileName, Place};
use crate::format::slot::Entry;
use crate::partition::Partition;

/// What a log has of an epoch's beginning.
#[derive(Default)]
struct Beginning {
    opening: Option<(Place, Entry)>,
    first_piece: Option<(Place, Entry)>,
}

/// By the epochs' ids.
type Beginnings = BTreeMap<u64, Beginning>;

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
    let beginnings = beginnings(partition).await?;
    let epochs = epochs_among(partition, &beginnings, 0, &[]).await?.into_iter().flatten();
    let first = epochs.map(|logged| with_empty_before(logged, &beginnings, None)[0]);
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
    let beginnings = beginnings(partition).await?;
    let Some(later) = epochs_among(partition, &beginnings, last.epoch.start + 1, numbers).await? else {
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
        // guard empty-epochs-are-passed: `&beginnings` -> `&Beginnings::new()`
        for next in with_empty_before(next, &beginnings, Some(last.epoch)) {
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
    }
    Ok(Some(epochs))
}

/// The empty epochs that lead up to `next` from the `last` known one, and then `next`.
///
/// An opening does not name the epoch before. But each takes one number, so a row of them leaves no room for a piece. Where
/// two nodes have raced for a number, either opening will do.
fn with_empty_before(next: LoggedEpoch, beginnings: &Beginnings, last: Option<Epoch>) -> Vec<LoggedEpoch> {
    let empty = beginnings.values().filter(|it| it.first_piece.is_none()).filter_map(|it| it.opening);
    let empty = empty.filter(|(_, opening)| last.is_none_or(|last| opening.number > last.start));
    let (mut row, follows) = (vec![next], last.map_or(0, |last| last.id));
    while let Some((place, opening)) = empty.clone().find(|(_, opening)| {
        opening.number + 1 == row[0].epoch.start && (row.len() > 1 || opening.epoch.id == next.epoch.follows)
    }) {
        row[0].epoch.follows = opening.epoch.id;
        let epoch = Epoch { id: opening.epoch.id, start: opening.number, follows };
        row.insert(0, LoggedEpoch { epoch, log: place.log, anchor: place.slot, ..next });
    }
    row
}

/// Whether the logs show that no epoch from this piece on has a piece.
pub async fn has_no_epoch_from(partition: &Partition, start: u64) -> Result<bool> {
    let later = epochs_among(partition, &beginnings(partition).await?, start, &[]).await?;
    Ok(later.is_some_and(|later| later.is_empty()))
}

/// Those with a piece, in order, and each as if it were open. `None` if one has lost its opening, or its first piece is damaged.
async fn epochs_among(
    partition: &Partition,
    beginnings: &Beginnings,
    start: u64,
    numbers: &[u64],
) -> Result<Option<Vec<LoggedEpoch>>> {
    let mut epochs = Vec::new();
    for &Beginning { opening, first_piece } in beginnings.values() {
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
            (
                Some(SlotHeader { epoch, written_ms: opened_ms, .. }),
                Some((Place { slot: anchor, .. }, _)),
            ) => epochs.push(LoggedEpoch { epoch, opened_ms, log: place.log, anchor, end: None }),
            _ => return Ok(None),
        }
    }
    Ok(Some(epochs.into_iter().sorted_by_key(|logged| logged.epoch.start).collect()))
}

/// It reads the directory of every slot in the store.
async fn beginnings(partition: &Partition) -> Result<Beginnings> {
    let (logs, mut found) = (&partition.storage.logs, Beginnings::new());
    for log in logs.keys.logs_with_slots(None).await? {
        let mut directories =
            logs.reader(log).directories(logs.keys.slots_of(log).await?.into_iter().collect());
        while let Some(directory) = directories.try_next().await? {
            for &entry in directory.entries.iter().filter(|entry| entry.epoch.partition == partition.key) {
                let beginning = found.entry(entry.epoch.id).or_default();
                match entry.extent.len {
                    0 => beginning.opening = Some((directory.place, entry)),
                    _ => _ = beginning.first_piece.get_or_insert((directory.place, entry)),
                }
            }
        }
    }
    Ok(found)
}
