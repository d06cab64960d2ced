//! Ends a partition before a piece that is lost, or that descends from one. Only `rootline recover` does that.
//!
//! The partition is frozen first, and the stranded pieces set aside. What survives of them is written to a new log. Then one
//! swap of the manifest decides. So a write of this that lands late either meets another manifest and fails, or does what was asked.

use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};

use super::freeze::new_recovery_seal;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::epoch::{Epoch, EpochEnd, Home, LoggedEpoch, Recovery};
use crate::format::file::{Extent, File, Index, SlotHeader, SlotKind};
use crate::format::manifest::{Manifest, THINNED, is_of_a_recovery};
use crate::format::names::{self, Folder, LogId};
use crate::format::slot::{Directory, Entry, EpochKey, Prelude};
use crate::format::soundness::if_sound;
use crate::partition::{PIECES_IN_FLIGHT, Partition, View};
use crate::repair::cuts::{cut, has_log_of};
use crate::store::Examined;

fn header_if_sound(piece: Bytes) -> Option<SlotHeader> {
    Index::decode(&if_sound(piece)?)?.slot
}

/// Like any other it has the id of the seal, so a collector of its log breaks that before it deletes.
pub fn epoch_after_cut(partition: &Partition, view: &View, end: u64) -> Epoch {
    let id = if view.manifest.is_frozen() { view.manifest.log.seal } else { new_recovery_seal(partition) };
    Epoch { id, start: end, follows: view.epoch_before(end).expect("a cut lies in its view") }
}

/// For the merged slots from `start` on. Its id follows from the seal, so ties can name it before it is published.
pub async fn epoch_of_thinning(partition: &Partition, view: &View, start: u64) -> Result<Epoch> {
    let follows = partition.epoch_before(view, start, &Trace::default()).await?;
    let id = THINNED << 32 | view.manifest.log.seal & u64::from(u32::MAX);
    Ok(Epoch { id, start, follows: follows.expect("a merged slot has an epoch") })
}

/// They may repeat merged nodes that are given up. Compact nodes build them afresh.
pub async fn discard_levels(partition: &Partition) -> Result<()> {
    let folders = [Folder::Levels, Folder::Runs].map(|folder| folder(partition.key.tree));
    partition.storage.store.delete(&folders.map(Folder::manifest)).await
}

/// The same for all the tree's derived data, once every node has had to notice a thinning.
#[boxed]
pub async fn discard_derived(partition: &Partition) -> Result<()> {
    let tables = partition.storage.store.list(&names::bug_tables(partition.key.tree)).await?;
    partition.storage.store.delete(&tables.into_iter().map(|table| table.location).collect_vec()).await?;
    discard_levels(partition).await
}

/// Writes a log that has only this epoch.
#[boxed]
pub async fn write_epoch(
    partition: &Partition,
    epoch: Epoch,
    opened_ms: u64,
    pieces: BoxStream<'_, Result<File>>,
) -> Result<LoggedEpoch> {
    let (store, log) =
        (&partition.storage.store, LogId { writer: partition.storage.runtime.random(), serial: 0 });
    let write = async |(slot, piece): (usize, Result<Option<File>>)| {
        let (slot, piece) = (slot as u64, piece?);
        let parts = piece.map(|piece| (piece.prelude.index_end, piece.heads_end(), piece.bytes));
        let (index_end, heads_end, bytes) = parts.unwrap_or_default();
        let (number, epoch) = (epoch.start + slot, EpochKey { partition: partition.key, id: epoch.id });
        let entry = Entry { epoch, number, extent: Extent::default(), index_end, heads_end };
        let directory = Directory { place: log.at(slot), saved: 0, reach: slot, entries: Vec::new() };
        let (_, body) = directory.assemble(vec![(entry, bytes)]);
        let offer = async |copy| store.offer(&log.at(slot).path(copy), Some(&body), || ready(Ok(()))).await;
        match try_join_all([0, 1].map(offer)).await?.contains(&Prelude::Fence) {
            true => Err(Error::unavailable("a compact node has fenced the recovery's log")),
            false => Ok(()),
        }
    };
    let slots = stream::iter([Ok(None)]).chain(pieces.map_ok(Some)).enumerate();
    let written: Vec<()> = slots.map(write).buffered(PIECES_IN_FLIGHT).boxed().try_collect().await?;
    let (slot, reader) = (written.len() as u64, partition.storage.logs.reader(log));
    let own = EpochKey { partition: partition.key, id: epoch.id };
    if reader.directory(0, &Trace::default()).await?.entries.iter().any(|entry| entry.epoch != own) {
        return Err(Error::unavailable(format!("another writer has the log {log}")));
    }
    reader.note_counted(slot);
    reader.fence().await?;
    Ok(LoggedEpoch {
        epoch,
        opened_ms,
        log,
        anchor: 0,
        end: Some(EpochEnd { piece: epoch.start + slot, slot }),
    })
}

/// Puts the `sequel` in the place of the pieces from `end` on, and leaves the partition frozen. Returns its new seal, unless
/// the manifest has changed since the view. There is no `recovery` if nothing is lost. `thin` changes the runs, or says that it cannot.
#[boxed]
pub async fn give_up_from(
    partition: &Partition,
    (view, end): (&View, u64),
    sequel: Option<LoggedEpoch>,
    recovery: Option<Recovery>,
    thin: impl Fn(&mut Manifest) -> bool + Send + Sync,
) -> Result<Option<u64>> {
    let seal = new_recovery_seal(partition);
    let cut = |manifest: &mut Manifest| {
        if has_log_of(view, manifest) && thin(manifest) {
            cut(view, manifest, end, seal);
            manifest.log.unmerged.extend(sequel);
            manifest.log.last_recovery = recovery.or(manifest.log.last_recovery);
            partition.tree_name.get().inspect(|name| manifest.log.tree.clone_from(name));
        }
        Ok(())
    };
    Ok(Some(partition.storage.store.swap(&partition.key.manifest(), cut).await?.log.seal)
        .filter(|&now| now == seal))
}

/// For the epochs that recoveries have written.
pub async fn write_receipts_of_sequels(partition: &Arc<Partition>) -> Result<()> {
    for logged in &partition.known().manifest.log.unmerged {
        if is_of_a_recovery(logged.epoch.id) {
            partition.ensure_receipt(logged).await?;
        }
    }
    Ok(())
}

/// Gives a thinned epoch its fence, and sets aside the receipts of those that a cut has replaced. That must precede the
/// next merge, after which only the folder tells the history.
#[boxed]
pub async fn tidy_after_cut(partition: &Partition) -> Result<Vec<String>> {
    let store = &partition.storage.store;
    let manifest @ Manifest { epoch, .. } = store.load(&partition.key.manifest(), &Trace::default()).await?;
    if manifest.is_thinned() {
        let (path, found) =
            (partition.key.slot(epoch.start).path(), examine_slot(partition, epoch.start).await?);
        let fence = File::fence(epoch, SlotKind::Fence, manifest.floor_ms());
        if !found.content.as_ref().is_ok_and(|(header, _)| header.epoch == epoch) {
            store.replace_unless_changed(&path, found, fence.bytes).await?;
        }
    }
    set_strays_aside(partition).await
}

/// Sets aside what the folder has of pieces that were given up, since their numbers are used again. A late delete
/// could destroy a later receipt, so a void replaces each. Returns their keys.
async fn set_strays_aside(partition: &Partition) -> Result<Vec<String>> {
    let (store, runtime, trace) = (&partition.storage.store, &partition.storage.runtime, &Trace::default());
    let first = |manifest: &Manifest| match manifest.is_thinned() {
        true => Some(manifest.epoch.start + 1),
        false => Some(manifest.log.folder_end?.max(manifest.floor)),
    };
    let Some(from) = first(&store.load(&partition.key.manifest(), trace).await?) else {
        return Ok(Vec::new());
    };
    let mut found: Vec<(u64, Examined<_>)> = Vec::new();
    for number in partition.list_slots_from(from, usize::MAX, trace).await? {
        found.push((number, examine_slot(partition, number).await?));
    }
    // An epoch is in the manifest before its receipt is written.
    let manifest: Manifest = store.load(&partition.key.manifest(), trace).await?;
    let mut set_aside = Vec::new();
    for (number, found) in
        found.into_iter().filter(|(number, _)| first(&manifest).is_some_and(|first| *number >= first))
    {
        let (file, aside) = (partition.key.slot(number), partition.key.set_aside(runtime.random()));
        let is_receipt = manifest.log.unmerged.iter().any(|logged| logged.epoch.start == number);
        let bytes = match &found.content {
            Ok((header, _))
                if header.kind == SlotKind::Void || manifest.log.find(header.epoch.id).is_some() =>
            {
                continue;
            }
            Ok((SlotHeader { kind: SlotKind::Commit, .. }, _)) if number < manifest.floor => continue,
            Ok((_, bytes)) => bytes.clone(),
            // The merge of its epoch writes a damaged receipt again.
            Err(Fault::Damaged(_)) if !is_receipt => store.read_whole(file, Some).await?,
            Err(_) => continue,
        };
        store.upload(&aside, bytes).await?;
        if store.replace_unless_changed(&file.path(), found, void(partition, number)).await? {
            set_aside.push(format!("{} has moved to {aside}", file.path()));
        }
    }
    Ok(set_aside)
}

/// Takes the key of the next receipt. One that is still on its way from before a failover would make the manifest look
/// too old. The next owner replaces the void.
#[boxed]
pub async fn shut_out_late_receipt(partition: &Partition, view: &View) -> Result<()> {
    if matches!(view.manifest.log.home_of(view.end()), Home::Folder { .. }) {
        return Ok(());
    }
    let found = examine_slot(partition, view.end()).await?;
    if matches!(found.content, Err(Fault::Missing(_)) | Ok((SlotHeader { kind: SlotKind::Void, .. }, _))) {
        let path = partition.key.slot(view.end()).path();
        partition.storage.store.replace_unless_changed(&path, found, void(partition, view.end())).await?;
    }
    Ok(())
}

fn void(partition: &Partition, number: u64) -> Bytes {
    let runtime = &partition.storage.runtime;
    let epoch = Epoch { id: runtime.random(), start: number, follows: runtime.random() };
    File::fence(epoch, SlotKind::Void, runtime.unix_ms()).bytes
}

async fn examine_slot(partition: &Partition, number: u64) -> Result<Examined<(SlotHeader, Bytes)>> {
    let decode = |bytes: Bytes| Some((header_if_sound(bytes.clone())?, bytes));
    partition.storage.store.examine(&partition.key.slot(number).path(), decode).await
}
