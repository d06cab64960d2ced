//! Writes a lost manifest again, as long as nothing of its partition has been collected.
//!
//! Until then the logs hold every piece, and the receipts say which logs. A watermark is written before the first delete.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::Partition;
use crate::base::Trace;
use crate::format::epoch::{Epoch, EpochEnd, Epochs, LoggedEpoch};
use crate::format::file::{SlotHeader, SlotKind};
use crate::format::manifest::Manifest;
use crate::format::names::{FileName, LogId};
use crate::format::record::Record;

impl Partition {
    /// For a partition of the live tree with this `name`. Says whether it has a manifest again.
    #[boxed]
    pub async fn rebuild_manifest(&self, name: &str) -> Result<bool> {
        let (storage, path) = (&self.storage, self.key.manifest());
        if name.is_empty()
            || storage.store.lists(&path).await?
            || storage.store.lists(&self.key.watermark()).await?
        {
            return Ok(false);
        }
        let listed = storage.store.list(&self.key.folder().path()).await?;
        let files = listed.iter().map(|object| Some(self.key.folder().file_at(&object.location)?.name));
        let Some(files) = Option::<Vec<_>>::from_iter(files) else { return Ok(false) };
        let Some(unmerged) = self.epochs_by_receipts(&files).await? else { return Ok(false) };
        let folder_end = unmerged.first().map(|first| first.epoch.start);
        // Earlier formats collected the folder's slots with no watermark.
        let is_whole =
            folder_end.is_some_and(|end| end == 0 || files.iter().all(|file| file.piece().is_some()));
        // guard dropped-trees-get-no-manifest: `!self.is_live_as(name, &Trace::default()).await?` -> `false`
        if !is_whole || !self.is_live_as(name, &Trace::default()).await? {
            return Ok(false);
        }
        let rebuilt_in = unmerged.last().map(|last| last.epoch.id);
        let log = Epochs { folder_end, unmerged, rebuilt_in, tree: name.to_owned(), ..Epochs::default() };
        // Versions rise more slowly than the clock, so nodes that have seen the lost one take this one.
        let manifest = Manifest { version: storage.runtime.unix_ms(), log, ..Manifest::default() };
        storage.store.create(&path, manifest.encode()).await?;
        tracing::warn!("something has deleted {path}; it is written again");
        Ok(true)
    }

    /// The last is left open. `None` unless the receipts follow one another, and the logs have each epoch's start and end.
    async fn epochs_by_receipts(&self, files: &[FileName]) -> Result<Option<Vec<LoggedEpoch>>> {
        let (mut epochs, mut next) = (Vec::new(), None::<Epoch>);
        for number in files.iter().rev().filter_map(|file| file.piece()) {
            let Some(stored) = self.read_slot(number, &Trace::default()).await? else { return Ok(None) };
            let header @ &SlotHeader { kind, epoch, written_ms: opened_ms, .. } = &stored.slot.header;
            if kind == SlotKind::Void && stored.is_a_repairs_void() {
                continue;
            } else if next.is_some_and(|next| next.follows != epoch.id) {
                return Ok(None);
            }
            let Some(log) = header.log_of_receipt() else {
                return Ok(next.is_some_and(|next| next.start == number + 1).then_some(epochs));
            };
            let slots = self.slots_of(epoch, log).await?;
            let end = next
                .map(|next| Some(EpochEnd { piece: next.start, slot: slots.get(&(next.start - 1))? + 1 }));
            let (Some(&anchor), None | Some(Some(_))) = (slots.get(&epoch.start), end) else {
                return Ok(None);
            };
            epochs.insert(0, LoggedEpoch { epoch, opened_ms, log, anchor, end: end.flatten() });
            next = Some(epoch);
        }
        Ok(next.is_some_and(|first| first.start == 0).then_some(epochs))
    }

    /// The slot of each of an epoch's pieces, and of its opening.
    async fn slots_of(&self, epoch: Epoch, log: LogId) -> Result<BTreeMap<u64, u64>> {
        let (logs, mut slots) = (&self.storage.logs, BTreeMap::new());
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
}
