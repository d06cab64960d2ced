//! Proves and ends the log of a partition from formats 1 to 7, or from a restore. Its first takeover does that once.
//!
//! Such a log ends at its first missing slot, unless a later slot or the [`LogEnd`] shows that one to be lost. Neither
//! shows that if it is a **stray**, which was on its way when the store went back to an older copy:
//!
//! - the log has left its epoch behind,
//! - its writer's witness is there, with a lower count than it vouches for,
//! - or its writer's own record stops short of the missing slot. Then none from there on was acknowledged.

use futures::future::try_join3;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};

use super::folder::StoredSlot;
use super::{Partition, View};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::epoch::Epoch;
use crate::format::file::{File, Index, SlotHeader, SlotKind};
use crate::format::old::log_end::LogEnd;

/// How many slots one listing names.
const LISTED_SLOTS: usize = 16;

impl Partition {
    /// What shows that an old log goes on past the view's end, or has gone another way.
    #[boxed]
    pub(super) async fn loss_in_old_log(&self, view: &View, trace: &Trace) -> Result<Option<Error>> {
        let (path, [own, beside]) = (self.key.log_end(), [trace.fork(), trace.fork()]);
        let list = self.list_slots_from(view.end(), LISTED_SLOTS, &own);
        let record = match view.end() {
            0 => self.storage.store.glance(&path, &beside),
            _ => self.storage.store.load(&path, &beside),
        };
        let (mut listed, record, lacks_manifest): (_, LogEnd, _) =
            try_join3(list, record, self.lacks_manifest(view, &trace.fork())).await?;
        let lost = |number| Ok(Some(self.lost(Fault::Missing(self.key.slot(number).path().into()))));
        if listed.first() == Some(&view.end())
            && let Some(StoredSlot { slot, .. }) = self.read_slot(view.end(), trace).await?
            && slot.header.kind != SlotKind::Receipt
            && slot.header.follows() == view.epoch().id
        {
            // Or it has been written since, and the next reading takes it.
            let path = self.key.slot(view.end()).path();
            return Ok(Some(Error::unavailable(format!("the object store denies {path} now and then"))));
        }
        let has_departed =
            view.epoch_before(record.end).is_some_and(|id| record.end > 0 && id != record.epoch.id);
        if (record.end > view.end() || has_departed)
            && !self.storage.witness.refutes(record.voucher, trace).await?
        {
            if record.end == 1 && view.end() == 0 {
                self.unwritten.note_receipt();
                return Ok(Some(self.lacks_epoch(0)));
            }
            return lost(view.end().min(record.end - 1));
        }
        let is_unacknowledged =
            |epoch| epoch == record.epoch && epoch != Epoch::default() && record.end <= view.end();
        loop {
            for &number in &listed {
                let Some(StoredSlot { slot, .. }) = self.find_slot(number, trace).await? else {
                    return lost(number);
                };
                // The reading has missed it, and is made again.
                let is_next = number == view.end() && slot.header.follows() == view.epoch().id;
                if slot.header.kind == SlotKind::Receipt {
                    self.unwritten.note_receipt();
                    return Ok(Some(self.lacks_epoch(number)));
                // guard strays-are-no-holes (formats): `&& !self.is_stray(view, &slot.header, trace).await?` -> ``
                } else if is_next
                    || !is_unacknowledged(slot.header.epoch)
                        && !self.is_stray(view, &slot.header, trace).await?
                {
                    return lost(view.end());
                }
            }
            let Some(last) = listed.get(LISTED_SLOTS - 1) else {
                let manifest = || self.lost(Fault::Missing(self.key.manifest().into()));
                let is_short = self.restored_end.get().is_some_and(|&end| view.end() < end);
                return if is_short && !lacks_manifest {
                    lost(view.end())
                } else {
                    Ok(lacks_manifest.then(manifest))
                };
            };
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
}
