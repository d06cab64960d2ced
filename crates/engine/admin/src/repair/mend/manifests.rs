//! Writes a lost manifest again, or its last versions, as long as nothing that it needs has been collected.
//!
//! Until then the logs hold every piece, and the receipts say which logs. A watermark is written before the first delete.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};

use super::lost_receipts::{epochs_by_logs, has_no_epoch_from, with_later_epochs};
use super::merged_files::{list_data_files, rule_out_merges_from};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::base::wire::unframe;
use crate::format::epoch::{Epoch, EpochEnd, Epochs, LoggedEpoch};
use crate::format::file::{SlotHeader, SlotKind};
use crate::format::manifest::Manifest;
use crate::format::names::{FileName, LogId, is_numbered_by_clock};
use crate::format::record::Record;
use crate::partition::{Partition, View};
use crate::repair::cuts::{cut, has_log_of, recovery_from};
use crate::repair::fencing::fence_open_log;

/// For a partition of the live tree with this `name`. Says whether it has a manifest again.
#[boxed]
pub async fn rebuild_manifest(partition: &Partition, name: &str) -> Result<bool> {
    if partition.storage.store.lists(&partition.key.manifest()).await? {
        return Ok(false);
    }
    let Some(manifest) = manifest_by_receipts(partition, name).await? else { return Ok(false) };
    partition.storage.store.create(&partition.key.manifest(), manifest.encode()).await?;
    tracing::warn!("something has deleted {}; it is written again", partition.key.manifest());
    Ok(true)
}

/// For a command, which also replaces one that is damaged. A `dry_run` keeps it in memory.
#[boxed]
pub async fn rebuild_or_assume_manifest(
    partition: &Arc<Partition>,
    name: &str,
    dry_run: bool,
) -> Result<bool> {
    let (store, path) = (&partition.storage.store, partition.key.manifest());
    let found = store.examine(&path, |bytes| unframe(&bytes).map(drop)).await?;
    if found.content.is_ok() {
        return Ok(false);
    }
    let Some(manifest) = manifest_by_receipts(partition, name).await? else { return Ok(false) };
    match found.content {
        Err(Fault::Missing(_)) => create_manifest(partition, manifest, dry_run).await,
        _ if dry_run => partition.assume(manifest).map(|()| true),
        _ => {
            let aside = partition.key.set_aside(partition.storage.runtime.random());
            store.upload(&aside, store.examine(&path, Some).await?.content?).await?;
            store.replace_unless_changed(&path, found, manifest.encode()).await
        }
    }
}

/// False if another has come first.
pub async fn create_manifest(partition: &Arc<Partition>, manifest: Manifest, dry_run: bool) -> Result<bool> {
    let (store, path) = (&partition.storage.store, partition.key.manifest());
    if !dry_run && store.create(&path, manifest.encode()).await? {
        return Ok(true);
    }
    let stored: Manifest = store.load(&path, &Trace::default()).await?;
    if dry_run && stored.version == 0 {
        partition.assume(manifest).map(|()| true)
    } else {
        Ok(stored == manifest)
    }
}

#[boxed]
async fn manifest_by_receipts(partition: &Partition, name: &str) -> Result<Option<Manifest>> {
    let (store, key) = (&partition.storage.store, partition.key);
    if name.is_empty() || store.lists(&key.watermark()).await? {
        return Ok(None);
    }
    let mut listed = store.list(&key.folder().path()).await?;
    listed.retain(|object| object.location != key.manifest());
    let files = listed.iter().map(|object| Some(key.folder().file_at(&object.location)?.name));
    let Some(files) = Option::<Vec<_>>::from_iter(files) else { return Ok(None) };
    let numbers = Vec::from_iter(files.iter().filter_map(|file| file.piece()));
    let merged = Vec::from_iter(files.iter().filter_map(|file| file.data()));
    if merged.is_empty() && is_as_restored(partition, &numbers).await? {
        let is_live = partition.is_live_as(name, &Trace::default()).await?;
        return Ok(is_live.then(|| manifest_with(partition, name, Vec::new())));
    }
    let unmerged = match epochs_by_receipts(partition, 0, &numbers).await? {
        // With no data files, a recovery takes the pieces from the logs.
        None if numbers.len() < files.len() => epochs_by_logs(partition, &numbers).await?.unwrap_or_default(),
        epochs => epochs.unwrap_or_default(),
    };
    let Some(end) = unmerged.first().map(|first| first.epoch.start) else { return Ok(None) };
    // Jobs that are numbered by the clock came with the watermark. Earlier ones collected the folder's slots with none.
    let is_old = |file: &FileName| matches!(*file, FileName::Data(name) if !is_numbered_by_clock(name));
    let is_whole = (0..end).all(|number| numbers.binary_search(&number).is_ok()) && !files.iter().any(is_old);
    let needs_runs = end > 0 && numbers.len() < files.len() && !is_whole;
    // guard dropped-trees-get-no-manifest: `!partition.is_live_as(name, &Trace::default()).await?` -> `false`
    if needs_runs || !partition.is_live_as(name, &Trace::default()).await? {
        return Ok(None);
    }
    // guard epochs-without-receipts: `with_later_epochs(partition, unmerged, &numbers).await?` -> `Some(unmerged)`
    let Some(unmerged) = with_later_epochs(partition, unmerged, &numbers).await? else { return Ok(None) };
    rule_out_collected_epochs(partition, &unmerged, merged).await?;
    Ok(Some(manifest_with(partition, name, unmerged)))
}

/// Whether the folder's slots, which have these `numbers`, are just those of a restore, and no log has a later piece.
async fn is_as_restored(partition: &Partition, numbers: &[u64]) -> Result<bool> {
    let Some(&end) = partition.restored_end.get().filter(|&&end| end > 0) else { return Ok(false) };
    // guard restored-manifests-are-rebuilt: `numbers.iter()` -> `false && $`
    Ok(numbers.iter().copied().eq(0..end) && has_no_epoch_from(partition, end).await?)
}

/// The watermark may be lost too. Fails if a file has pieces past those of the `epochs`.
///
/// The `merged` files were listed before the logs were read, since appends and merges may go on.
async fn rule_out_collected_epochs(
    partition: &Partition,
    epochs: &[LoggedEpoch],
    merged: Vec<u64>,
) -> Result<()> {
    let Some(last) = epochs.last().filter(|_| !merged.is_empty()) else { return Ok(()) };
    // With no record of a commit, they are uploads that have landed in a copy of the store from before the first.
    if !partition.storage.store.lists(&partition.key.log_end()).await?
        && !partition.lacks_manifest(&partition.known(), &Trace::default()).await?
    {
        return Ok(());
    }
    let last_piece = slots_of(partition, last.epoch, last.log).await?.into_keys().max();
    // guard rebuilds-ask-merged-files: `merged` -> `Vec::new()`
    rule_out_merges_from(partition, last_piece.unwrap_or(last.epoch.start) + 1, merged).await
}

fn manifest_with(partition: &Partition, name: &str, unmerged: Vec<LoggedEpoch>) -> Manifest {
    let folder_end = unmerged.first().map(|first| first.epoch.start);
    let rebuilt_in = unmerged.last().map(|last| last.epoch.id);
    let log = Epochs { folder_end, unmerged, rebuilt_in, tree: name.to_owned(), ..Epochs::default() };
    // Versions rise more slowly than the clock, so nodes that have seen the lost one take this one.
    Manifest { version: partition.storage.runtime.unix_ms(), log, ..Manifest::default() }
}

/// For a manifest that has gone back: adds the later epochs, as far as their receipts and logs show them, if they have
/// commits. Says whether it has.
#[boxed]
pub async fn add_lost_epochs(partition: &Arc<Partition>, name: &str, dry_run: bool) -> Result<bool> {
    if !partition.has_a_loss().await? {
        return Ok(false);
    }
    let view = partition.prove_up_to_a_hole(&Trace::default()).await?;
    let later = epochs_with_commits(partition, view.end()).await?;
    if view.manifest.version == 0 || later.first().is_none_or(|first| first.epoch.follows != view.epoch().id)
    {
        return Ok(false);
    }
    add_epochs(partition, name, &view, later, dry_run).await
}

/// For a manifest that is lost together with its receipts, so that only the logs show its epochs. A later epoch may have
/// been merged and collected, and then nothing is left of it. So this manifest records a recovery at its end.
#[boxed]
pub async fn manifest_by_logs(partition: &Arc<Partition>, name: &str) -> Result<Option<Manifest>> {
    let trace = &Trace::default();
    let is_lost = partition.known().manifest.version == 0 && partition.has_a_loss().await?;
    if !is_lost || partition.prove_up_to_a_hole(trace).await?.manifest.version > 0 {
        return Ok(None);
    }
    let numbers = partition.list_slots_from(0, usize::MAX, trace).await?;
    let merged = list_data_files(partition).await?;
    let Some(epochs) = epochs_by_logs(partition, &numbers).await? else { return Ok(None) };
    rule_out_collected_epochs(partition, &epochs, merged).await?;
    let (mut manifest, trial) =
        (manifest_with(partition, name, epochs), Partition::new(partition.storage.clone(), partition.key));
    trial.assume(manifest.clone())?;
    let view = trial.prove_up_to_a_hole(trace).await?;
    manifest.log.last_recovery =
        Some(recovery_from(&view, view.end(), partition.storage.runtime.unix_ms(), 0));
    Ok(partition.is_live_as(name, trace).await?.then_some(manifest))
}

#[boxed]
async fn add_epochs(
    partition: &Arc<Partition>,
    name: &str,
    view: &View,
    later: Vec<LoggedEpoch>,
    dry_run: bool,
) -> Result<bool> {
    let (end, seal, trace) = (view.end(), partition.storage.runtime.random(), &Trace::default());
    let add = |manifest: &mut Manifest| {
        if has_log_of(view, manifest) {
            cut(view, manifest, end, seal);
            manifest.log.unmerged.extend(&later);
            manifest.log.tree = name.to_owned();
        }
        Ok(())
    };
    if dry_run {
        let mut manifest = Manifest { version: view.manifest.version + 1, ..Manifest::clone(&view.manifest) };
        return add(&mut manifest).and_then(|()| partition.assume(manifest)).map(|()| true);
    }
    // The store may also have lost what stopped the epoch's writer.
    // guard fences-before-lost-epochs: drop
    fence_open_log(partition).await?;
    if partition.prove_up_to_a_hole(trace).await?.end() == end
        && partition
            .storage
            .store
            .swap(&partition.key.manifest(), add)
            .await?
            .log
            .find(later[0].epoch.id)
            .is_some()
    {
        return partition.reload_manifest(trace).await.map(|()| true);
    }
    Err(Error::unavailable(format!("{} has changed meanwhile", partition.key.manifest())))
}

/// Those that follow one another from the piece `start` on, up to the last with a commit.
async fn epochs_with_commits(partition: &Partition, start: u64) -> Result<Vec<LoggedEpoch>> {
    let numbers = partition.list_slots_from(start, usize::MAX, &Trace::default()).await?;
    if numbers.first() == Some(&start) {
        for count in (1..=numbers.len()).rev() {
            if let Some(epochs) = epochs_by_receipts(partition, start, &numbers[..count]).await?
                && let Some(last) = epochs.last().filter(|_| epochs[0].epoch.start == start)
                && slots_of(partition, last.epoch, last.log).await?.contains_key(&(last.epoch.start + 1))
            {
                return Ok(with_later_epochs(partition, epochs, &numbers).await?.unwrap_or_default());
            }
        }
    }
    Ok(Vec::new())
}

/// By the slots in the folder that have these `numbers`, from `start` on. The last is left open. `None` unless the receipts
/// follow one another, and the logs have each epoch's start and end.
async fn epochs_by_receipts(
    partition: &Partition,
    start: u64,
    numbers: &[u64],
) -> Result<Option<Vec<LoggedEpoch>>> {
    let (mut epochs, mut next) = (Vec::new(), None::<Epoch>);
    for &number in numbers.iter().rev() {
        let stored = match partition.read_slot(number, &Trace::default()).await {
            Ok(Some(stored)) => stored,
            Err(Fault::Other(unknown)) => return Err(unknown),
            Ok(None) | Err(_) => return Ok(None),
        };
        let header @ &SlotHeader { kind, epoch, written_ms: opened_ms, .. } = &stored.slot.header;
        if kind == SlotKind::Void && stored.is_a_repairs_void() {
            continue;
        } else if next.is_some_and(|next| next.follows != epoch.id) {
            return Ok(None);
        }
        let Some(log) = header.log_of_receipt() else {
            return Ok(next.is_some_and(|next| next.start == number + 1).then_some(epochs));
        };
        let slots = slots_of(partition, epoch, log).await?;
        let end =
            next.map(|next| Some(EpochEnd { piece: next.start, slot: slots.get(&(next.start - 1))? + 1 }));
        // Only the first piece may say where a lost opening was, at the latest.
        let anchor =
            slots.get(&epoch.start).copied().or_else(|| slots.get(&(epoch.start + 1))?.checked_sub(1));
        let (Some(anchor), None | Some(Some(_))) = (anchor, end) else {
            return Ok(None);
        };
        epochs.insert(0, LoggedEpoch { epoch, opened_ms, log, anchor, end: end.flatten() });
        next = Some(epoch);
    }
    Ok(next.is_some_and(|first| first.start == start).then_some(epochs))
}

/// The slot of each of an epoch's pieces, and of its opening.
pub async fn slots_of(partition: &Partition, epoch: Epoch, log: LogId) -> Result<BTreeMap<u64, u64>> {
    let (logs, mut slots) = (&partition.storage.logs, BTreeMap::new());
    let newest_first = logs.keys.slots_of(log).await?.into_iter().rev().collect();
    let mut directories = logs.reader(log).directories(newest_first);
    while !slots.contains_key(&epoch.start)
        && let Some(directory) = directories.try_next().await?
    {
        let entries = directory.entries.iter().filter(|entry| entry.epoch.id == epoch.id);
        slots.extend(entries.map(|entry| (entry.number, directory.place.slot)));
    }
    Ok(slots)
}

/// Says that the partition has its manifest again.
pub fn report(partition: &Partition, dry_run: bool) -> String {
    let verb = if dry_run { "would be" } else { "has been" };
    format!("{} {verb} written again from the logs", partition.key.manifest())
}
