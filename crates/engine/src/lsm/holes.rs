//! Tells the end of a log from a **hole**, where something else has deleted slots.
//!
//! Slots are written in order, so a later one shows that the missing one was there. Only a **stray** does not:
//! a write that was on its way when the store went back to an older copy. A slot counts as one only on evidence:
//!
//! - the log has left its epoch behind,
//! - its writer's witness is there, with a lower count than the slot vouches for,
//! - or its writer's own [`LogEnd`] stops short of the missing slot. Then none from there on was acknowledged.
//!
//! Readers pass strays over, and writers replace them. Any other slot past the end makes the log `corrupt`, until
//! the missing ones are put back or an operator has it set aside.
//!
//! No slot follows the last ones, so there the [`LogEnd`] shows a hole, unless its writer's witness shows it to be a stray.
//!
//! A write that was on its way can also land *in* a hole: a contender's fence in an acknowledged slot's place, or a
//! replaced owner's commit in a fence's. The log then seems to have left the true slots' epoch, and only the record
//! says otherwise. So a log that departs from its record is `corrupt` too, and nothing is built on it.

use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};

use super::partition::unless_closed;
use super::slots::StoredSlot;
use super::{Partition, View};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::epoch::Epoch;
use crate::format::file::{File, Index, SlotHeader, SlotKind};
use crate::format::log_end::LogEnd;
use crate::format::manifest::Manifest;
use crate::store::Held;

/// The write that a restore overtakes, and the next, beside which its writer looks for the slots before.
pub const MOST_STRAYS: u64 = 2;
/// How many slots one listing names.
const LISTED_SLOTS: usize = 16;

impl Partition {
    /// A view that holds everything committed before the call.
    pub async fn prove(self: &Arc<Self>, trace: &Trace) -> Result<Arc<View>> {
        unless_closed(self.prove_even_if_closed(trace).await?)
    }

    #[boxed]
    pub async fn prove_even_if_closed(self: &Arc<Self>, trace: &Trace) -> Result<Arc<View>> {
        let (mut view, mut end, (reached, record)) =
            self.find_end(|beside| self.reached(beside), trace).await?;
        // Not the view's end: another reading may have passed a hole that was filled, and be short of the log's end.
        // guard filled-hole: if reached > view.end()
        if reached > end {
            // The slots between may have been written since the end was found.
            (view, end, _) = self.find_end(|_| ready(Ok(0)), trace).await?;
        }
        self.check_departure(&view, &record, trace).await?;
        // guard holes: `reached > end && !view.is_closed()` -> `false && reached > end`
        if reached > end && !view.is_closed() {
            return Err(self.hole_at(end));
        }
        Ok(view)
    }

    /// Fails if a slot of the view may have taken a lost one's place, by this `record` of the log's end.
    pub async fn confirm_by_record(self: &Arc<Self>, record: &LogEnd, trace: &Trace) -> Result<()> {
        if self.known().agrees_with(record) {
            return Ok(());
        }
        self.prove_even_if_closed(trace).await.map(drop)
    }

    /// The same by the stored one, which it returns. One that is damaged says nothing.
    #[boxed]
    pub async fn confirm_by_stored_record(self: &Arc<Self>) -> Result<Held<LogEnd>> {
        let held = self.storage.store.hold(&self.key.log_end()).await?;
        self.confirm_by_record(&held.record, &Trace::default()).await.map(|()| held)
    }

    #[boxed]
    async fn check_departure(self: &Arc<Self>, view: &View, record: &LogEnd, trace: &Trace) -> Result<()> {
        // guard departure-from-the-record: `view.departure_from(record).is_none()` -> `true`
        if view.is_closed()
            || view.departure_from(record).is_none()
            || self.is_stray_record(record, trace).await?
        {
            return Ok(());
        }
        // The view may be of a lost history, or end in a fence that has refilled a collected slot.
        self.confirm_end(trace).await?;
        let view = view.under(Manifest::clone(&self.known().manifest));
        match view.departure_from(record).filter(|_| !view.is_closed()) {
            Some(number) => Err(self.lost_slot(format!(
                "{} is missing, and another write has taken its place",
                self.key.slot(number).path()
            ))),
            None => Ok(()),
        }
    }

    /// For a merge, which loses nothing by stopping at a hole.
    pub async fn prove_for_merge(self: &Arc<Self>, trace: &Trace) -> Result<Arc<View>> {
        unless_closed(self.prove_up_to_a_hole(trace).await?)
    }

    /// Takes a hole for the end.
    pub async fn prove_up_to_a_hole(self: &Arc<Self>, trace: &Trace) -> Result<Arc<View>> {
        Ok(self.find_end(|_| ready(Ok(0)), trace).await?.0)
    }

    /// Ends the log at its hole, if a restore can have left what follows that. Those slots move out of the log's
    /// folder. Returns what it has done.
    ///
    /// The log uses their keys again, so a late delete could destroy a later slot. A void replaces each instead.
    pub async fn set_strays_aside(self: &Arc<Self>, trace: &Trace) -> Result<Vec<String>> {
        let (doubtful, recorded, _) = self.past_the_view(MOST_STRAYS as usize + 1, trace).await?;
        let store = &self.storage.store;
        // Before the end is found: another repair may have let the log go on into these keys.
        let examine = async |&number| store.examine(&self.key.slot(number).path(), Some).await;
        let examined = try_join_all(doubtful.iter().map(examine)).await?;
        let view = self.prove_up_to_a_hole(trace).await?;
        let end = view.end();
        // A stray record may have replaced one that showed the hole. It was sent after its slots had landed.
        let record: LogEnd = store.load(&self.key.log_end(), trace).await?;
        if recorded > end
            || doubtful.len() > MOST_STRAYS as usize
            || doubtful.iter().any(|&number| number < end.max(record.end))
        {
            return Ok(Vec::new());
        }
        if !view.merges_past_the_end().is_empty() {
            self.revoke_outlived_merges(&view, trace).await?;
            // One that was published first has filled the hole.
            if self.prove_up_to_a_hole(trace).await?.end() > end {
                return Ok(Vec::new());
            }
        }
        let mut done = Vec::new();
        for (number, found) in doubtful.into_iter().zip(examined) {
            let (path, bytes) = (self.key.slot(number).path(), found.content.clone()?);
            if Index::decode(&bytes)
                .and_then(|index| index.slot)
                .is_some_and(|slot| slot.kind == SlotKind::Void)
            {
                continue;
            }
            let aside = self.keep_aside(bytes).await?;
            // If it has changed, that was another repair, or an attempt of this one whose reply was lost.
            store.replace(&path, found, self.void(number).bytes).await?;
            done.push(format!(
                "the log ends before {}, and the appends from there on are lost: {path} has moved to {aside}",
                self.key.slot(end).path()
            ));
        }
        Ok(done)
    }

    /// Stores what a repair is about to replace, and says where.
    pub async fn keep_aside(&self, bytes: Bytes) -> Result<Path> {
        let aside = self.key.set_aside(self.storage.runtime.random());
        self.storage.store.upload(&aside, bytes).await.map(|()| aside)
    }

    /// It follows an epoch that no log has, so that no view takes it.
    fn void(&self, number: u64) -> File {
        let runtime = &self.storage.runtime;
        let epoch = Epoch { id: runtime.random(), start: number, follows: runtime.random() };
        File::fence(epoch, SlotKind::Void, runtime.unix_ms())
    }

    pub fn hole_at(&self, number: u64) -> Error {
        self.lost_slot(Fault::Missing(self.key.slot(number).path().into()).to_string())
    }

    fn lost_slot(&self, problem: String) -> Error {
        Code::Corrupt.error(format!(
            "{problem}. Put it back. To give up the appends from there on, as after a restore, delete {} and run \
             `rootline verify --repair`",
            self.key.log_end()
        ))
    }

    /// An end that the log has surely reached, if the store shows one past the view. Otherwise a lower number.
    /// Also the record of the end.
    async fn reached(self: &Arc<Self>, trace: Trace) -> Result<(u64, LogEnd)> {
        let list = |trace: Trace| {
            let partition = self.clone();
            async move {
                let (later, recorded, record) = partition.past_the_view(1, &trace).await?;
                // guard listing-for-holes: `.first()` -> `.get(1)`
                Ok((later.first().map_or(0, |first| first + 1).max(recorded), record))
            }
        };
        self.log_listings.fresh(&self.storage.runtime, &trace, list).await
    }

    /// The first slots past the view that are not shown to be strays and do not simply continue it; the recorded
    /// end, or 0; and its record.
    async fn past_the_view(&self, most: usize, trace: &Trace) -> Outcome<(Vec<u64>, u64, LogEnd)> {
        let (view, path, mut doubtful) = (self.known(), self.key.log_end(), Vec::new());
        let (own, beside) = (trace.fork(), trace.fork());
        let list = self.list_slots_from(view.end(), LISTED_SLOTS, &own);
        let (mut listed, record): (_, LogEnd) =
            try_join(list, self.storage.store.load(&path, &beside)).await?;
        drop((own, beside));
        let is_stray = record.end > view.end() && self.is_stray_record(&record, trace).await?;
        let recorded = if is_stray { 0 } else { record.end };
        let is_unacknowledged =
            |epoch| epoch == record.epoch && epoch != Epoch::default() && record.end <= view.end();
        loop {
            for &number in &listed {
                let is_doubtful = match self.read_slot(number, trace).await? {
                    Some(StoredSlot { slot, .. }) => {
                        let is_next = number == view.end() && slot.header.follows() == view.epoch().id;
                        // guard strays-are-no-holes: `&& !self.is_stray(&slot.header, trace).await?` -> ``
                        !is_next
                            && !is_unacknowledged(slot.header.epoch)
                            && !self.is_stray(&slot.header, trace).await?
                    }
                    // Unless it has been collected since, the store denies an object that it has.
                    None => true,
                };
                doubtful.extend(is_doubtful.then_some(number));
                if doubtful.len() == most {
                    return Ok((doubtful, recorded, record));
                }
            }
            let Some(last) = listed.get(LISTED_SLOTS - 1) else { return Ok((doubtful, recorded, record)) };
            listed = self.list_slots_from(last + 1, LISTED_SLOTS, trace).await?;
        }
    }

    /// That the log has left its epoch does not show this: what it has left that for may lie in a hole.
    #[boxed]
    pub async fn is_stray_record(&self, record: &LogEnd, trace: &Trace) -> Result<bool> {
        if record.epoch == self.known().epoch() && record.voucher.witness == self.storage.witness.id {
            return Ok(false);
        }
        self.storage.witness.refutes(record.voucher, trace).await
    }

    /// For a slot that does not follow the view.
    #[boxed]
    pub(super) async fn is_stray(&self, slot: &SlotHeader, trace: &Trace) -> Result<bool> {
        match slot.voucher {
            _ if slot.kind == SlotKind::Void || self.known().has_left(slot.epoch) => Ok(true),
            Some(voucher) => self.storage.witness.refutes(voucher, trace).await,
            None => Ok(false),
        }
    }
}
