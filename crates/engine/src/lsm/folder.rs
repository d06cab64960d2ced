//! Reads the slots in a partition's own folder: receipts, restored pieces, and the logs of formats 1 to 7.
//!
//! Such an old log ends at its first missing slot, unless a later slot or the [`LogEnd`] shows that one to be lost. Neither
//! shows that if it is a **stray**, which was on its way when the store went back to an older copy:
//!
//! - the log has left its epoch behind,
//! - its writer's witness is there, with a lower count than it vouches for,
//! - or its writer's own record stops short of the missing slot. Then none from there on was acknowledged.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{try_join, try_join_all};
use futures::stream::FuturesOrdered;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};

use super::{Partition, Slot, View};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::descriptor::{Descriptor, State};
use crate::format::epoch::{Epoch, LoggedEpoch};
use crate::format::file::{Extent, File, Index, Prelude, SlotHeader, SlotKind};
use crate::format::log_end::LogEnd;
use crate::format::names::{self, FileName};
use crate::store::Fetched;

/// Enough for most slots' indexes.
const PREFIX_BYTES: u32 = 16 << 10;
/// How many slots are probed at once.
const PROBE_WINDOW: std::ops::Range<u64> = 1..256;
/// How many slots one listing names.
const LISTED_SLOTS: usize = 16;

/// What is stored under a number. It need not be one of the partition's pieces.
pub struct StoredSlot {
    pub slot: Arc<Slot>,
    start: Bytes,
}

impl StoredSlot {
    /// No log has such a slot, and a late one may lie below the floor. Format 3's voids and a live tree's closing
    /// fence are part of their logs.
    pub(super) fn is_a_repairs_void(&self) -> bool {
        let stored = || Index::decode(&self.start).and_then(|index| index.slot);
        self.slot.header.epoch != Epoch::default() && stored().is_some_and(|slot| slot.kind == SlotKind::Void)
    }
}

impl Partition {
    /// Reads a slot's index.
    #[boxed]
    pub async fn read_slot(&self, number: u64, trace: &Trace) -> Outcome<Option<StoredSlot>> {
        let (path, mut bytes) = (self.key.slot(number).path(), PREFIX_BYTES);
        let (mut index, Fetched { bytes: start, meta }) = loop {
            let decode = |read: Fetched| match Prelude::decode(&read.bytes)?.index_end {
                end if end > bytes => Some(Err(end)),
                _ => Index::decode(&read.bytes)
                    .filter(|index| index.slot.as_ref().is_some_and(|slot| slot.number == number))
                    .map(|index| Ok((index, read))),
            };
            match self.storage.store.read_start(&path, bytes, trace, decode).await? {
                Some(Ok(found)) => break found,
                Some(Err(index_end)) => bytes = index_end,
                None => return Ok(None),
            }
        };
        // guard closing-fence-of-a-live-tree: if $ && false
        if let Some(header) = index.slot.as_mut().filter(|header| header.kind == SlotKind::Close)
            && self.is_live(trace).await?
        {
            header.kind = SlotKind::Void;
        }
        let slot = Slot::new(index, &start, FileName::Slot(number), Extent::first(meta.size as u32));
        Ok(slot.map(|slot| StoredSlot { slot: slot.into(), start }))
    }

    /// Takes the slots from this one on, up to an `end` or to one that is missing or does not follow. Returns that one's number.
    #[boxed]
    pub(super) async fn read_folder(
        self: &Arc<Self>,
        mut next: u64,
        end: u64,
        trace: &Trace,
    ) -> (u64, Outcome<()>) {
        let mut window = PROBE_WINDOW.start;
        while next < end {
            let probe = |number| {
                let (partition, trace) = (self.clone(), trace.fork());
                self.storage.runtime.spawn_detached(async move { partition.read_slot(number, &trace).await })
            };
            let mut probes: FuturesOrdered<_> = (next..end.min(next + window)).map(probe).collect();
            while let Some(found) = probes.next().await {
                match found {
                    Ok(Some(StoredSlot { slot, start })) if self.take_slot(&slot, &start) => next += 1,
                    found => return (next, found.map(drop)),
                }
            }
            window = PROBE_WINDOW.end.min(8 * window);
        }
        (next, Ok(()))
    }

    /// What shows that an old log goes on past the view's end, or has gone another way.
    #[boxed]
    pub(super) async fn loss_in_old_log(&self, view: &View, trace: &Trace) -> Result<Option<Error>> {
        let (path, [own, beside]) = (self.key.log_end(), [trace.fork(), trace.fork()]);
        let list = self.list_slots_from(view.end(), LISTED_SLOTS, &own);
        let (mut listed, record): (_, LogEnd) =
            try_join(list, self.storage.store.load(&path, &beside)).await?;
        let lost = |number| Ok(Some(self.lost(Fault::Missing(self.key.slot(number).path().into()))));
        let has_departed =
            view.epoch_before(record.end).is_some_and(|id| record.end > 0 && id != record.epoch.id);
        if (record.end > view.end() || has_departed)
            && !self.storage.witness.refutes(record.voucher, trace).await?
        {
            return lost(view.end().min(record.end - 1));
        }
        let is_unacknowledged =
            |epoch| epoch == record.epoch && epoch != Epoch::default() && record.end <= view.end();
        loop {
            for &number in &listed {
                // Unless it has been collected since, the store denies an object that it has.
                let Some(StoredSlot { slot, .. }) = self.read_slot(number, trace).await? else {
                    return lost(number);
                };
                let is_next = number == view.end() && slot.header.follows() == view.epoch().id;
                if slot.header.kind == SlotKind::Receipt {
                    self.unwritten.note_receipt();
                    return Ok(Some(self.lacks_epoch(number)));
                // guard strays-are-no-holes: `&& !self.is_stray(view, &slot.header, trace).await?` -> ``
                } else if !is_next
                    && !is_unacknowledged(slot.header.epoch)
                    && !self.is_stray(view, &slot.header, trace).await?
                {
                    return lost(view.end());
                }
            }
            let Some(last) = listed.get(LISTED_SLOTS - 1) else { return Ok(None) };
            listed = self.list_slots_from(last + 1, LISTED_SLOTS, trace).await?;
        }
    }

    /// Offers a fence to the end of an old log, where a paused owner of an earlier release would write next. Returns the
    /// id of its epoch.
    pub(super) async fn fence_old_log(&self, view: &View) -> Result<u64> {
        let (store, runtime, path) =
            (&self.storage.store, &self.storage.runtime, self.key.slot(view.end()).path());
        let epoch = Epoch { id: runtime.random(), start: view.end(), follows: view.epoch().id };
        let found = store.examine(&path, |bytes| Index::decode(&bytes)?.slot).await?;
        let gives_way = match &found.content {
            Ok(header) if header.follows() == epoch.follows => false,
            Ok(header) => self.is_stray(view, header, &Trace::default()).await?,
            Err(fault) => matches!(fault, Fault::Missing(_)),
        };
        if gives_way {
            store.replace(&path, found, File::fence(epoch, SlotKind::Fence, runtime.unix_ms()).bytes).await?;
        }
        Ok(epoch.id)
    }

    /// For an epoch that the manifest has. A reader looks for a receipt only where its manifest ends, so earlier epochs
    /// that never came to a commit get theirs too.
    #[boxed]
    pub async fn write_receipt(self: &Arc<Self>, logged: &LoggedEpoch) -> Result<()> {
        let manifest = self.known().manifest.clone();
        // guard earlier-receipts: `earlier.epoch.start < logged.epoch.start` -> `$ && false`
        let earlier = manifest.log.unmerged.iter().filter(|earlier| earlier.epoch.start < logged.epoch.start);
        let earlier = try_join_all(earlier.map(|earlier| self.ensure_receipt(earlier)));
        try_join(self.store_receipt(logged), earlier).await?;
        // The manifest may have been lost meanwhile, and written again from the other receipts.
        // guard manifest-after-a-receipt: `self.confirm_epoch(logged).await` -> `if false { $ } else { Ok(()) }`
        if self.unwritten.may_be_rebuilt() { self.confirm_epoch(logged).await } else { Ok(()) }
    }

    async fn confirm_epoch(self: &Arc<Self>, logged: &LoggedEpoch) -> Result<()> {
        self.reload_manifest(&Trace::default()).await?;
        let gone = || Error::unavailable("the partition has gone on without this epoch");
        self.known().manifest.log.find(logged.epoch.id).map(drop).ok_or_else(gone)
    }

    /// Whatever else has the key is of a history that was lost.
    #[boxed]
    async fn store_receipt(self: &Arc<Self>, logged: &LoggedEpoch) -> Result<()> {
        let (store, path, receipt) =
            (&self.storage.store, self.key.slot(logged.epoch.start).path(), logged.receipt().bytes);
        let mut is_written = store.create(&path, receipt.clone()).await?;
        while !is_written {
            let found = store.examine(&path, |bytes| Index::decode(&bytes).map(|_| bytes)).await?;
            if found.content.as_ref().is_ok_and(|bytes| *bytes == receipt) {
                break;
            }
            self.confirm_epoch(logged).await?;
            is_written = store.replace(&path, found, receipt.clone()).await?;
        }
        Ok(())
    }

    /// The same, where it is likely to be there. Once an epoch is merged, only its receipt says where it began.
    pub async fn ensure_receipt(self: &Arc<Self>, logged: &LoggedEpoch) -> Result<()> {
        try_join(self.find_or_store_receipt(logged), self.ensure_merged_receipt(logged)).await.map(drop)
    }

    /// A store that has gone back may have the merge of an epoch, and lack the receipt that the merge wrote. The manifest
    /// says all that matters of it, until the `next` epoch is merged.
    #[boxed]
    async fn ensure_merged_receipt(&self, next: &LoggedEpoch) -> Result<()> {
        let (store, manifest) = (&self.storage.store, self.known().manifest.clone());
        let path = self.key.slot(manifest.epoch.start).path();
        // Any other has had a commit, whose owner wrote the receipt.
        let was_empty = manifest.epoch.id != 0
            && (manifest.epoch.id, manifest.epoch.start + 1) == (next.epoch.follows, next.epoch.start);
        if was_empty && store.slot_nonce(&path, &Trace::default()).await == Ok(None) {
            store
                .create(&path, File::fence(manifest.epoch, SlotKind::Fence, manifest.floor_ms()).bytes)
                .await?;
        }
        Ok(())
    }

    async fn find_or_store_receipt(self: &Arc<Self>, logged: &LoggedEpoch) -> Result<()> {
        match self
            .storage
            .store
            .slot_nonce(&self.key.slot(logged.epoch.start).path(), &Trace::default())
            .await
        {
            Ok(Some(nonce)) if nonce == logged.epoch.id => Ok(()),
            Err(error) if error.code != Code::Corrupt => Err(error),
            _ => self.store_receipt(logged).await,
        }
    }

    pub(super) fn lacks_epoch(&self, start: u64) -> Error {
        let (manifest, receipt) = (self.key.manifest(), self.key.slot(start).path());
        self.lost(format!("{manifest} is missing or has gone back, since it lacks the epoch of {receipt}"))
    }

    pub(super) fn lost(&self, problem: impl ToString) -> Error {
        Code::Corrupt.error(format!(
            "{}. Put it back. To give up the appends from there on, as after a restore, run `rootline recover`",
            problem.to_string()
        ))
    }

    /// For a slot that does not follow the view.
    async fn is_stray(&self, view: &View, slot: &SlotHeader, trace: &Trace) -> Result<bool> {
        let (own, epoch) = (view.epoch(), slot.epoch);
        let is_rival = own != Epoch::default() && epoch.follows == own.follows;
        // The fence of the view's own successor may have been lost, and a replaced owner may have taken that slot.
        let succeeds_own = epoch.follows == own.id && epoch.start >= own.start && epoch != Epoch::default();
        let has_left = epoch != own && !succeeds_own && (epoch.start <= view.end() || is_rival);
        match slot.voucher {
            _ if slot.kind == SlotKind::Receipt => Ok(false),
            _ if slot.kind == SlotKind::Void || has_left => Ok(true),
            Some(voucher) => self.storage.witness.refutes(voucher, trace).await,
            None => Ok(false),
        }
    }

    /// A closing fence is written after its descriptor. So one in a tree that is *then* live has reached a copy from
    /// before the drop, and closes nothing.
    async fn is_live(&self, trace: &Trace) -> Result<bool> {
        let Some(name) = self.tree_name.get() else { return Ok(false) };
        self.is_live_as(name, trace).await
    }

    pub(super) async fn is_live_as(&self, name: &str, trace: &Trace) -> Result<bool> {
        let descriptor: Descriptor = self.storage.store.load(&names::descriptor(name), trace).await?;
        Ok(descriptor.state == State::Live && descriptor.current.id == self.key.tree)
    }
}
