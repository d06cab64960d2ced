//! Ends a partition before a piece that is lost, or that descends from one. Only `rootline recover` does that.
//!
//! The writers are fenced first, and the pieces set aside. Then one swap of the manifest decides. So a write of this that
//! lands late either meets another manifest and fails, or does what was asked.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, RecoveryStatus, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::{Partition, Slot, View};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::unframe;
use crate::format::epoch::{Epoch, Recovery};
use crate::format::file::{Extent, File, Index, SlotHeader, SlotKind};
use crate::format::manifest::{Manifest, Work};
use crate::format::names::{LogId, Place};
use crate::format::slot::Entry;
use crate::format::soundness::{frames, if_sound};
use crate::log::KEYS;
use crate::store::{Examined, Fetched};

const SLOTS_IN_FLIGHT: usize = 32;

impl View {
    /// The record of giving up the pieces from this one on.
    pub fn recovery_from(&self, first_piece: u64, unix_ms: u64, readable_nodes: u64) -> Recovery {
        Recovery { unix_ms, first_piece, kept_until_ms: self.written_before(first_piece), readable_nodes }
    }

    /// When the piece before this one was written.
    pub fn written_before(&self, piece: u64) -> Option<u64> {
        Some(self.slot(piece.checked_sub(1)?).map_or(self.manifest.floor_ms(), |last| last.header.written_ms))
    }

    /// Whether no takeover, merge of the log or recovery lies between the view and this manifest.
    pub fn has_log_of(&self, manifest: &Manifest) -> bool {
        (&manifest.log, manifest.floor) == (&self.manifest.log, self.manifest.floor)
    }

    /// Ends such a manifest's log before the piece `end`.
    pub(super) fn cut(&self, manifest: &mut Manifest, end: u64, seal: u64) {
        manifest.log.cut_at(end, self.place_before(end));
        manifest.log.forget_merged(manifest.floor);
        manifest.log.seal = seal;
        // guard recovery-revokes-merges: drop
        manifest.jobs.revoke(|claim| matches!(&claim.work, Work::Merge(pieces) if pieces.end > end));
    }

    fn place_before(&self, piece: u64) -> Option<Place> {
        self.slot(piece.checked_sub(1)?)?.file.place()
    }

    pub fn last_recovery(&self) -> Option<RecoveryStatus> {
        let Recovery { unix_ms: at_ms, kept_until_ms, readable_nodes, .. } =
            self.manifest.log.last_recovery?;
        Some(RecoveryStatus { partition: self.key.number, at_ms, kept_until_ms, readable_nodes })
    }
}

fn header_if_sound(piece: Bytes) -> Option<SlotHeader> {
    Index::decode(&if_sound(piece)?)?.slot
}

impl Partition {
    /// The view's first piece with a part that no copy has whole, and the damage. A view needs only their indexes.
    #[boxed]
    pub async fn first_damaged_piece(self: &Arc<Self>, view: &View) -> Result<Option<(u64, String)>> {
        let check = async |piece: Arc<Slot>| (piece.header.number, self.check_piece(view, &piece).await);
        let stored = view.tail.iter().filter(|piece| piece.bytes > 0).cloned().collect_vec();
        let mut checks = stream::iter(stored).map(check).buffered(SLOTS_IN_FLIGHT);
        while let Some((number, checked)) = checks.next().await {
            match checked {
                Ok(()) => {}
                Err(Fault::Other(error)) => return Err(error),
                Err(fault) => {
                    // It may have been merged and collected.
                    self.reload_manifest(&Trace::default()).await?;
                    if self.known().manifest.floor <= number && !self.known().is_closed() {
                        return Ok(Some((number, fault.to_string())));
                    }
                }
            }
        }
        Ok(None)
    }

    async fn check_piece(&self, view: &View, piece: &Slot) -> Outcome<()> {
        let read = |frames| {
            self.storage.store.read_frames(view.file_of(piece), frames, |frame| unframe(&frame).map(drop))
        };
        let frames = frames(&piece.index).sorted_by_key(|frame| frame.start).collect_vec();
        match read(frames.clone()).await {
            Err(Fault::Missing(_) | Fault::Damaged(_)) => {}
            read => return read.map(drop),
        }
        // The copies may be damaged in different places.
        for frame in frames {
            read(vec![frame]).await?;
        }
        Ok(())
    }

    /// The nodes that can still be read in the pieces from `end` on, which is not below the view's floor.
    pub async fn count_from(&self, view: &View, end: u64) -> Result<u64> {
        self.visit_from(view, end, false).await
    }

    /// The same, but it first stops their writers. It copies them out of the logs, whose slots will be collected.
    pub async fn set_aside_from(&self, view: &View, end: u64) -> Result<u64> {
        self.visit_from(view, end, true).await
    }

    /// Gives up the pieces that were set aside. False if the manifest has changed since the view.
    #[boxed]
    pub async fn give_up_from(&self, view: &View, end: u64, readable_nodes: u64) -> Result<bool> {
        let runtime = &self.storage.runtime;
        let (seal, recovery) = (runtime.random(), view.recovery_from(end, runtime.unix_ms(), readable_nodes));
        let cut = |manifest: &mut Manifest| {
            if view.has_log_of(manifest) {
                view.cut(manifest, end, seal);
                manifest.log.last_recovery = Some(recovery);
            }
            Ok(())
        };
        Ok(self.storage.store.swap(&self.key.manifest(), cut).await?.log.last_recovery == Some(recovery))
    }

    /// No epoch that is open now gains another piece.
    pub async fn fence_open_log(&self) -> Result<()> {
        let manifest: Manifest = self.storage.store.load(&self.key.manifest(), &Trace::default()).await?;
        let Some(open) = manifest.log.open() else { return Ok(()) };
        self.fence_past_the_last_slot(open.log).await
    }

    #[boxed]
    async fn visit_from(&self, view: &View, end: u64, sets_aside: bool) -> Result<u64> {
        let (store, epochs) = (&self.storage.store, &view.manifest.log);
        let data = self.key.folder().path().join("data");
        if view.manifest.version == 0 && !store.list_page(&data, &data, 1).await?.is_empty() {
            let lost = Fault::Missing(self.key.manifest().into());
            return Err(
                Code::Corrupt.error(format!("{lost}, and its runs may have what the log lacks. Put it back"))
            );
        }
        let mut in_folder = Vec::new();
        for number in self.list_slots_from(end, usize::MAX, &Trace::default()).await? {
            in_folder.extend(self.examine_slot(number).await?.content.map(|(header, _)| header));
        }
        // The manifest may have gone back, and then only their receipts name the later epochs.
        let mut logs = BTreeSet::from_iter(in_folder.iter().filter_map(SlotHeader::log_of_receipt));
        logs.extend(epochs.open().map(|open| open.log));
        if sets_aside {
            try_join_all(logs.iter().map(|&log| self.fence_past_the_last_slot(log))).await?;
        }
        logs.extend(epochs.unmerged.iter().map(|logged| logged.log));

        // Any other was never committed, or has been given up before.
        let counts = |entry: &Entry| match epochs.find(entry.epoch.id) {
            Some(logged) => logged.end.is_none_or(|end| entry.number < end.piece),
            None => in_folder.iter().any(|receipt| receipt.epoch.id == entry.epoch.id),
        };
        let is_wanted = |entry: &Entry| entry.number >= end && entry.extent.len > 0 && counts(entry);
        let mut nodes = in_folder.iter().map(|piece| piece.tally.nodes()).sum();
        for log in logs {
            let anchor =
                epochs.unmerged.iter().find(|logged| logged.log == log).map_or(0, |logged| logged.anchor);
            let first =
                view.place_before(end).filter(|last| last.log == log).map_or(anchor, |last| last.slot + 1);
            let slots = self.storage.logs.keys.slots_of(log).await?.split_off(&first);
            let visit = |slot| self.visit_slot(log.at(slot), &is_wanted, sets_aside);
            let counts: Vec<_> =
                stream::iter(slots).map(visit).buffered(SLOTS_IN_FLIGHT).try_collect().await?;
            nodes += counts.iter().sum::<u64>();
        }
        Ok(nodes)
    }

    /// Counts the nodes of its sound pieces that are wanted. Damage is set aside as it is.
    #[boxed]
    async fn visit_slot(
        &self,
        place: Place,
        is_wanted: &(dyn Fn(&Entry) -> bool + Sync),
        sets_aside: bool,
    ) -> Result<u64> {
        let (store, logs, trace) = (&self.storage.store, &self.storage.logs, &Trace::default());
        let extents = match logs.reader(place.log).directory(place.slot, trace).await {
            Ok(directory) => {
                directory.entries.iter().filter(|entry| is_wanted(entry)).map(|entry| entry.extent).collect()
            }
            Err(Fault::Other(error)) => return Err(error),
            Err(Fault::Missing(_) | Fault::Damaged(_)) => vec![Extent::first(u32::MAX)],
        };
        let mut nodes = 0;
        for extent in extents {
            let sound =
                |read: Fetched| Some((header_if_sound(read.bytes.clone())?.tally.nodes(), read.bytes));
            let mut read = store.read(&place.path(0), extent, trace, sound).await;
            if let Err(Fault::Missing(_) | Fault::Damaged(_)) = read {
                read = store.read(&place.path(0), extent, trace, |read| Some((0, read.bytes))).await;
            }
            let (count, bytes) = match read {
                Err(Fault::Missing(_)) => continue,
                read => read?,
            };
            nodes += count;
            if sets_aside {
                store.upload(&self.key.set_aside(xxh3_64(&bytes)), bytes).await?;
            }
        }
        Ok(nodes)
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
            found.push((number, self.examine_slot(number).await?));
        }
        // An epoch is in the manifest before its receipt is written.
        let manifest: Manifest = store.load(&self.key.manifest(), trace).await?;
        let mut set_aside = Vec::new();
        for (number, found) in
            found.into_iter().filter(|(number, _)| first(&manifest).is_some_and(|first| *number >= first))
        {
            let (file, aside) = (self.key.slot(number), self.key.set_aside(runtime.random()));
            let is_receipt = manifest.log.unmerged.iter().any(|logged| logged.epoch.start == number);
            let bytes = match &found.content {
                Ok((header, _))
                    if header.kind == SlotKind::Void || manifest.log.find(header.epoch.id).is_some() =>
                {
                    continue;
                }
                Ok((_, bytes)) => bytes.clone(),
                // The merge of its epoch writes a damaged receipt again.
                Err(Fault::Damaged(_)) if !is_receipt => store.read_whole(file, Some).await?,
                Err(_) => continue,
            };
            let void = Epoch { id: runtime.random(), start: number, follows: runtime.random() };
            let void = File::fence(void, SlotKind::Void, runtime.unix_ms()).bytes;
            store.upload(&aside, bytes).await?;
            if store.replace_unless_changed(&file.path(), found, void).await? {
                set_aside.push(format!("{} has moved to {aside}", file.path()));
            }
        }
        Ok(set_aside)
    }

    async fn examine_slot(&self, number: u64) -> Result<Examined<(SlotHeader, Bytes)>> {
        let decode = |bytes: Bytes| Some((header_if_sound(bytes.clone())?, bytes));
        self.storage.store.examine(&self.key.slot(number).path(), decode).await
    }
}
