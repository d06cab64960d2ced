//! Ends a partition before a piece that is lost, or that descends from one. Only `rootline recover` does that.
//!
//! The writers are fenced first, and then one swap of the manifest decides. So a write of this that lands late either
//! meets another manifest and fails, or does what was asked.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use rootline_protocol::{Error, RecoveryStatus, Result};

use super::{Partition, View};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::epoch::{Epoch, Recovery};
use crate::format::file::{File, Index, SlotKind};
use crate::format::manifest::{Manifest, Work};
use crate::format::names::LogId;
use crate::format::slot::{Directory, Entry};
use crate::format::soundness::if_sound;
use crate::log::KEYS;
use crate::store::Examined;

const COPIES_IN_FLIGHT: usize = 16;

impl View {
    /// The record of giving up the pieces from this one on.
    pub fn recovery_from(&self, first_piece: u64, unix_ms: u64) -> Recovery {
        let (kept, gone) = self.tail.split_at((first_piece - self.manifest.floor) as usize);
        let last_ms = kept.last().map_or(self.manifest.floor_ms(), |last| last.header.written_ms);
        let readable_nodes = gone.iter().map(|piece| piece.header.tally.nodes()).sum();
        Recovery { unix_ms, first_piece, kept_until_ms: (first_piece > 0).then_some(last_ms), readable_nodes }
    }

    pub fn last_recovery(&self) -> Option<RecoveryStatus> {
        let Recovery { unix_ms: at_ms, kept_until_ms, readable_nodes, .. } =
            self.manifest.log.last_recovery?;
        Some(RecoveryStatus { partition: self.key.number, at_ms, kept_until_ms, readable_nodes })
    }
}

impl Partition {
    /// Gives up the pieces from `end` on, which is not below the view's floor.
    pub async fn give_up_from(self: &Arc<Self>, view: &View, end: u64) -> Result<()> {
        let mut logs = BTreeSet::from_iter(view.manifest.log.open().map(|open| open.log));
        // The manifest may have gone back, and then only their receipts name the later epochs.
        for number in self.list_slots_from(end, usize::MAX, &Trace::default()).await? {
            let path = self.key.slot(number).path();
            let found = self.storage.store.examine(&path, |bytes| Index::decode(&bytes)?.slot).await?;
            logs.extend(found.content.ok().and_then(|header| header.log_of_receipt()));
        }
        try_join_all(logs.iter().map(|&log| self.fence_past_the_last_slot(log))).await?;
        logs.extend(view.manifest.log.unmerged.iter().map(|logged| logged.log));
        try_join_all(logs.into_iter().map(|log| self.set_pieces_aside(view, log, end))).await?;

        let runtime = &self.storage.runtime;
        let (seal, last) = (runtime.random(), end.checked_sub(1).and_then(|last| view.slot(last)));
        let recovery = view.recovery_from(end, runtime.unix_ms());
        let cut = |manifest: &mut Manifest| {
            if manifest.log.seal == seal {
                return Ok(());
            } else if manifest.log != view.manifest.log || manifest.floor != view.manifest.floor {
                return Err(Error::unavailable(format!("{} has changed meanwhile", self.key.manifest())));
            }
            manifest.log.cut_at(end, last.and_then(|last| last.file.place()));
            manifest.log.forget_merged(manifest.floor);
            (manifest.log.seal, manifest.log.last_recovery) = (seal, Some(recovery));
            // guard recovery-revokes-merges: drop
            manifest.jobs.revoke(|claim| matches!(&claim.work, Work::Merge(pieces) if pieces.end > end));
            Ok(())
        };
        self.storage.store.swap(&self.key.manifest(), cut).await.map(drop)
    }

    /// Copies what the log still has of the pieces from `end` on, since its slots will be collected.
    async fn set_pieces_aside(&self, view: &View, log: LogId, end: u64) -> Result<()> {
        let logs = &self.storage.logs;
        let first = view
            .manifest
            .log
            .unmerged
            .iter()
            .find(|logged| logged.log == log)
            .map_or(0, |logged| logged.anchor);
        let slots = logs.keys.slots_of(log).await?.range(first..).copied().collect();
        let copy = async |directory: Arc<Directory>| {
            for &Entry { epoch, number, extent, .. } in &directory.entries {
                if epoch.partition == self.key && number >= end && extent.len > 0 {
                    match logs.read_in_slot(&directory, extent, &Trace::default(), if_sound).await {
                        Ok(piece) => {
                            self.storage.store.upload(&self.key.set_aside(epoch.id ^ number), piece).await?
                        }
                        Err(Fault::Other(error)) => return Err(error),
                        Err(Fault::Missing(_) | Fault::Damaged(_)) => {}
                    }
                }
            }
            Ok(())
        };
        logs.reader(log).directories(slots).try_for_each_concurrent(COPIES_IN_FLIGHT, copy).await
    }

    /// A fence in a gap would not stop a writer that has gone past it, and would take the place of a slot that other
    /// trees may get back.
    async fn fence_past_the_last_slot(&self, log: LogId) -> Result<()> {
        let (logs, trace) = (&self.storage.logs, &Trace::default());
        let listed =
            try_join_all((0..KEYS).map(|copy| logs.keys.list(log, copy, 0, usize::MAX, trace))).await?;
        let Some(last) = listed.iter().flatten().map(|listed| (!listed.is_fence, listed.slot)).max() else {
            return logs.reader(log).fence().await;
        };
        let reader = logs.reader(log);
        reader.note_counted(match last {
            (false, first_fence) => first_fence,
            (true, slot) => match reader.directory(slot, trace).await {
                Ok(directory) => directory.saved,
                Err(Fault::Other(error)) => return Err(error),
                Err(_) => slot + 1,
            },
        });
        reader.fence().await
    }

    /// Sets aside what the folder has of pieces that were given up, since their numbers are used again. A late delete
    /// could destroy a later receipt, so a void replaces each. Returns their keys.
    pub async fn set_strays_aside(&self) -> Result<Vec<String>> {
        let (store, runtime, trace) = (&self.storage.store, &self.storage.runtime, &Trace::default());
        let first = |manifest: &Manifest| Some(manifest.log.folder_end?.max(manifest.floor));
        let Some(from) = first(&store.load(&self.key.manifest(), trace).await?) else {
            return Ok(Vec::new());
        };
        let mut found: Vec<(u64, Examined<_>)> = Vec::new();
        for number in self.list_slots_from(from, usize::MAX, trace).await? {
            found.push((number, store.examine(&self.key.slot(number).path(), Some).await?));
        }
        // An epoch is in the manifest before its receipt is written.
        let manifest: Manifest = store.load(&self.key.manifest(), trace).await?;
        let mut set_aside = Vec::new();
        for (number, found) in
            found.into_iter().filter(|(number, _)| first(&manifest).is_some_and(|first| *number >= first))
        {
            let Ok(bytes) = found.content.clone() else { continue };
            let header = Index::decode(&bytes).and_then(|index| index.slot);
            if header.is_some_and(|header| {
                header.kind == SlotKind::Void || manifest.log.find(header.epoch.id).is_some()
            }) {
                continue;
            }
            let (path, aside) = (self.key.slot(number).path(), self.key.set_aside(runtime.random()));
            let void = Epoch { id: runtime.random(), start: number, follows: runtime.random() };
            store.upload(&aside, bytes).await?;
            store.replace(&path, found, File::fence(void, SlotKind::Void, runtime.unix_ms()).bytes).await?;
            set_aside.push(format!("{path} has moved to {aside}"));
        }
        Ok(set_aside)
    }
}
