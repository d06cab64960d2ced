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
use rootline_protocol::{Error, RecoveryStatus, Result};

use super::stranded::PIECES_IN_FLIGHT;
use super::{Partition, Slot, View};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::epoch::{Epoch, EpochEnd, Home, LoggedEpoch, Recovery};
use crate::format::file::{Extent, File, Index, SlotHeader, SlotKind};
use crate::format::manifest::{Manifest, Work};
use crate::format::manifest::{THINNED, is_of_a_recovery};
use crate::format::names::{self, Folder, LogId, Place};
use crate::format::slot::{Directory, Entry, EpochKey, Prelude};
use crate::format::soundness::if_sound;
use crate::store::Examined;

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

    pub(super) fn place_before(&self, piece: u64) -> Option<Place> {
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
        let check = async |piece: Arc<Slot>| {
            (piece.header.number, self.read_whole_piece(view.file_of(&piece), piece.extent()).await.map(drop))
        };
        let stored =
            view.tail.iter().filter(|piece| piece.header.kind == SlotKind::Commit).cloned().collect_vec();
        let mut checks = stream::iter(stored).map(check).buffered(PIECES_IN_FLIGHT);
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

    /// The partition as it is known, without the pieces from `end` on. It reads no later manifest.
    pub fn up_to(&self, end: u64) -> Arc<Partition> {
        let mut view = View::clone(&self.known());
        view.tail.retain(|piece| piece.header.number < end);
        let kept = Partition::with_view(self.storage.clone(), view.into());
        kept.state.lock().is_assumed = true;
        kept
    }

    /// Like any other it has the id of the seal, so a collector of its log breaks that before it deletes.
    pub fn epoch_after_cut(&self, view: &View, end: u64) -> Epoch {
        let id = if view.manifest.is_frozen() { view.manifest.log.seal } else { self.new_recovery_seal() };
        Epoch { id, start: end, follows: view.epoch_before(end).expect("a cut lies in its view") }
    }

    /// For the merged slots from `start` on. Its id follows from the seal, so ties can name it before it is published.
    pub async fn epoch_of_thinning(&self, view: &View, start: u64) -> Result<Epoch> {
        let follows = self.epoch_before(view, start, &Trace::default()).await?;
        let id = THINNED << 32 | view.manifest.log.seal & u64::from(u32::MAX);
        Ok(Epoch { id, start, follows: follows.expect("a merged slot has an epoch") })
    }

    /// They may repeat merged nodes that are given up, whose ids can be given out again. Compact nodes build them afresh.
    pub async fn discard_levels(&self) -> Result<()> {
        self.storage.store.delete(&[Folder::Levels(self.key.tree).manifest()]).await
    }

    /// The same for all the tree's derived data, once every node has had to notice a thinning.
    #[boxed]
    pub(super) async fn discard_derived(&self) -> Result<()> {
        let tables = self.storage.store.list(&names::bug_tables(self.key.tree)).await?;
        self.storage.store.delete(&tables.into_iter().map(|table| table.location).collect_vec()).await?;
        self.discard_levels().await
    }

    /// Writes a log that has only this epoch.
    #[boxed]
    pub async fn write_epoch(
        &self,
        epoch: Epoch,
        opened_ms: u64,
        pieces: BoxStream<'_, Result<File>>,
    ) -> Result<LoggedEpoch> {
        let (store, log) = (&self.storage.store, LogId { writer: self.storage.runtime.random(), serial: 0 });
        let write = async |(slot, piece): (usize, Result<Option<File>>)| {
            let (slot, piece) = (slot as u64, piece?);
            let parts = piece.map(|piece| (piece.prelude.index_end, piece.heads_end(), piece.bytes));
            let (index_end, heads_end, bytes) = parts.unwrap_or_default();
            let (number, epoch) = (epoch.start + slot, EpochKey { partition: self.key, id: epoch.id });
            let entry = Entry { epoch, number, extent: Extent::default(), index_end, heads_end };
            let directory = Directory { place: log.at(slot), saved: 0, reach: slot, entries: Vec::new() };
            let (_, body) = directory.assemble(vec![(entry, bytes)]);
            let offer =
                async |copy| store.offer(&log.at(slot).path(copy), Some(&body), || ready(Ok(()))).await;
            match try_join_all([0, 1].map(offer)).await?.contains(&Prelude::Fence) {
                true => Err(Error::unavailable("a compact node has fenced the recovery's log")),
                false => Ok(()),
            }
        };
        let slots = stream::iter([Ok(None)]).chain(pieces.map_ok(Some)).enumerate();
        let written: Vec<()> = slots.map(write).buffered(PIECES_IN_FLIGHT).boxed().try_collect().await?;
        let (slot, reader) = (written.len() as u64, self.storage.logs.reader(log));
        let own = EpochKey { partition: self.key, id: epoch.id };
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
        &self,
        (view, end): (&View, u64),
        sequel: Option<LoggedEpoch>,
        recovery: Option<Recovery>,
        thin: impl Fn(&mut Manifest) -> bool + Send + Sync,
    ) -> Result<Option<u64>> {
        let seal = self.new_recovery_seal();
        let cut = |manifest: &mut Manifest| {
            if view.has_log_of(manifest) && thin(manifest) {
                view.cut(manifest, end, seal);
                manifest.log.unmerged.extend(sequel);
                manifest.log.last_recovery = recovery.or(manifest.log.last_recovery);
                self.tree_name.get().inspect(|name| manifest.log.tree.clone_from(name));
            }
            Ok(())
        };
        Ok(Some(self.storage.store.swap(&self.key.manifest(), cut).await?.log.seal)
            .filter(|&now| now == seal))
    }

    /// For the epochs that recoveries have written.
    pub async fn write_receipts_of_sequels(self: &Arc<Self>) -> Result<()> {
        for logged in &self.known().manifest.log.unmerged {
            if is_of_a_recovery(logged.epoch.id) {
                self.ensure_receipt(logged).await?;
            }
        }
        Ok(())
    }

    /// Gives a thinned epoch its fence, and sets aside the receipts of those that a cut has replaced. That must precede the
    /// next merge, after which only the folder tells the history.
    #[boxed]
    pub async fn tidy_after_cut(&self) -> Result<Vec<String>> {
        let store = &self.storage.store;
        let manifest @ Manifest { epoch, .. } = store.load(&self.key.manifest(), &Trace::default()).await?;
        if manifest.is_thinned() {
            let (path, found) = (self.key.slot(epoch.start).path(), self.examine_slot(epoch.start).await?);
            let fence = File::fence(epoch, SlotKind::Fence, manifest.floor_ms());
            if !found.content.as_ref().is_ok_and(|(header, _)| header.epoch == epoch) {
                store.replace_unless_changed(&path, found, fence.bytes).await?;
            }
        }
        self.set_strays_aside().await
    }

    /// Sets aside what the folder has of pieces that were given up, since their numbers are used again. A late delete
    /// could destroy a later receipt, so a void replaces each. Returns their keys.
    pub async fn set_strays_aside(&self) -> Result<Vec<String>> {
        let (store, runtime, trace) = (&self.storage.store, &self.storage.runtime, &Trace::default());
        let first = |manifest: &Manifest| match manifest.is_thinned() {
            true => Some(manifest.epoch.start + 1),
            false => Some(manifest.log.folder_end?.max(manifest.floor)),
        };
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
                Ok((SlotHeader { kind: SlotKind::Commit, .. }, _)) if number < manifest.floor => continue,
                Ok((_, bytes)) => bytes.clone(),
                // The merge of its epoch writes a damaged receipt again.
                Err(Fault::Damaged(_)) if !is_receipt => store.read_whole(file, Some).await?,
                Err(_) => continue,
            };
            store.upload(&aside, bytes).await?;
            if store.replace_unless_changed(&file.path(), found, self.void(number)).await? {
                set_aside.push(format!("{} has moved to {aside}", file.path()));
            }
        }
        Ok(set_aside)
    }

    /// Takes the key of the next receipt. One that is still on its way from before a failover would make the manifest look
    /// too old. The next owner replaces the void.
    #[boxed]
    pub async fn shut_out_late_receipt(&self, view: &View) -> Result<()> {
        if matches!(view.manifest.log.home_of(view.end()), Home::Folder { .. }) {
            return Ok(());
        }
        let found = self.examine_slot(view.end()).await?;
        if matches!(found.content, Err(Fault::Missing(_)) | Ok((SlotHeader { kind: SlotKind::Void, .. }, _)))
        {
            let path = self.key.slot(view.end()).path();
            self.storage.store.replace_unless_changed(&path, found, self.void(view.end())).await?;
        }
        Ok(())
    }

    fn void(&self, number: u64) -> Bytes {
        let runtime = &self.storage.runtime;
        let epoch = Epoch { id: runtime.random(), start: number, follows: runtime.random() };
        File::fence(epoch, SlotKind::Void, runtime.unix_ms()).bytes
    }

    async fn examine_slot(&self, number: u64) -> Result<Examined<(SlotHeader, Bytes)>> {
        let decode = |bytes: Bytes| Some((header_if_sound(bytes.clone())?, bytes));
        self.storage.store.examine(&self.key.slot(number).path(), decode).await
    }
}
