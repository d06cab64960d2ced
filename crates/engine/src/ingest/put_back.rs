//! Puts slots back whose record has reached a copy of the store that lacks them.
//!
//! That copy looks like a store that has lost acknowledged slots, and it may be one, so the record cannot be taken back
//! instead. An owner keeps each slot until a look after its record has found it: that of a later commit, or this one.
//! If the record was sent twice, that look comes after both attempts, since the slower can land again in the copy.
//!
//! Slots that were sent after a lost one may have landed in the copy too, and join the log once the gap is closed. Their
//! [footing](super::footing) then proves nothing, so their parents are looked for first.
//!
//! A copy from before the takeover lacks the fence too. That is put back first, if the copy's log ends where it began.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use rootline_protocol::Result;
use tokio::time::Instant;

use crate::base::{Reservation, Trace};
use crate::format::epoch::Epoch;
use crate::format::log_end::LogEnd;
use crate::format::manifest::Manifest;
use crate::format::ties::Ties;
use crate::lsm::{MOST_STRAYS, Partition};

/// The slots that a log has sent, from the first that may still have to be put back.
#[derive(Default)]
pub struct Kept(VecDeque<Sent>);

struct Sent {
    number: u64,
    ties: Ties,
    /// If there was the memory.
    spare: Option<(Bytes, Reservation)>,
    /// It waits for a look that begins no sooner.
    look_from: Option<Instant>,
    /// An attempt at its record may be on its way.
    is_in_doubt: bool,
}

impl Sent {
    fn is_needed(&self) -> bool {
        self.is_in_doubt || self.look_from.is_some()
    }
}

impl Kept {
    pub fn push(&mut self, number: u64, ties: Ties, spare: Option<(Bytes, Reservation)>) {
        self.0.push_back(Sent { number, ties, spare, look_from: Some(Instant::now()), is_in_doubt: false });
    }

    /// The slots that wait for a look, with their bytes if those were kept.
    pub fn unconfirmed(&self) -> Vec<(u64, Option<Bytes>)> {
        let waiting = self.0.iter().filter(|slot| slot.look_from.is_some());
        waiting.map(|slot| (slot.number, slot.spare.as_ref().map(|spare| spare.0.clone()))).collect()
    }

    /// After a look for the slots before `end`.
    pub fn note_look(&mut self, began: Instant, end: u64) {
        self.change(&(0..end), |slot| _ = slot.look_from.take_if(|from| *from <= began));
    }

    pub fn begin_doubt(&mut self, slots: &Range<u64>) {
        self.change(slots, |slot| slot.is_in_doubt = true);
    }

    pub fn end_doubt(&mut self, slots: &Range<u64>, needs_look: bool) {
        self.change(slots, |slot| {
            slot.is_in_doubt = false;
            slot.look_from = needs_look.then(Instant::now).or(slot.look_from);
        });
    }

    /// Of all that were sent after this slot. `None` if it was let go.
    pub fn ties_after(&self, number: u64) -> Option<Ties> {
        let later = self.0.iter().skip(number.checked_sub(self.0.front()?.number)? as usize + 1);
        Some(later.flat_map(|slot| slot.ties.iter()).collect())
    }

    fn change(&mut self, slots: &Range<u64>, change: impl Fn(&mut Sent)) {
        for slot in self.0.iter_mut().filter(|slot| slots.contains(&slot.number)) {
            change(slot);
            if !slot.is_needed() {
                slot.spare = None;
            }
        }
        self.0.drain(..self.0.iter().take_while(|slot| !slot.is_needed()).count());
    }
}

/// Those of the spare slots that the store lacks, although it has their writer's record of them.
pub async fn lost_among(
    partition: &Partition,
    epoch: Epoch,
    sent: Vec<(u64, Option<Bytes>)>,
) -> Result<Vec<(u64, Bytes)>> {
    let (store, key, trace) = (&partition.storage.store, partition.key, &Trace::default());
    let spares = sent.into_iter().filter_map(|(number, spare)| Some((number, spare?)));
    let if_absent = async |(number, bytes): (u64, Bytes)| {
        let nonce = store.slot_nonce(&key.slot(number).path(), trace).await?;
        Result::<_>::Ok(nonce.is_none().then_some((number, bytes)))
    };
    let mut absent =
        try_join_all(spares.map(if_absent).collect_vec()).await?.into_iter().flatten().collect_vec();
    if !absent.is_empty() {
        let (record, manifest): (LogEnd, Manifest) =
            try_join(store.load(&key.log_end(), trace), store.load(&key.manifest(), trace)).await?;
        let is_recorded = |number| record.epoch == epoch && (manifest.floor..record.end).contains(&number);
        absent.retain(|(number, _)| is_recorded(*number) && !manifest.closed);
    }
    Ok(absent)
}

/// Whether the store lacks the fence of this `epoch`, and has the slot that it follows.
pub async fn lacks_only_fence(partition: &Partition, epoch: Epoch) -> Result<bool> {
    let (store, key, trace) = (&partition.storage.store, partition.key, &Trace::default());
    if store.slot_nonce(&key.slot(epoch.start).path(), trace).await?.is_some() {
        return Ok(false);
    }
    let manifest: Manifest = store.load(&key.manifest(), trace).await?;
    if manifest.floor >= epoch.start {
        return Ok(manifest.floor == epoch.start && manifest.epoch.id == epoch.follows);
    }
    let before = partition.read_slot(epoch.start - 1, trace).await?;
    Ok(before.is_some_and(|before| before.slot.header.epoch.id == epoch.follows))
}

/// Those of the `lost` slots that would follow the store's log. Behind a gap they would hide it, since only a few strays
/// are looked past. Another writer's slot in the place of one of this `epoch` is a gap too.
pub async fn without_a_gap(
    partition: &Partition,
    epoch: Epoch,
    mut lost: Vec<(u64, Bytes)>,
) -> Result<Vec<(u64, Bytes)>> {
    let (store, key, trace) = (&partition.storage.store, partition.key, &Trace::default());
    let Some((&(first, _), &(last, _))) = lost.first().zip(lost.last()) else { return Ok(lost) };
    let manifest: Manifest = store.load(&key.manifest(), trace).await?;
    let around = first.saturating_sub(MOST_STRAYS + 1).max(manifest.floor)..last;
    for number in around.filter(|number| lost.iter().all(|lost| lost.0 != *number)).collect_vec() {
        let stored = partition.read_slot(number, trace).await?;
        if !stored.is_some_and(|stored| number < epoch.start || stored.slot.header.epoch == epoch) {
            lost.retain(|&(earlier, _)| earlier < number);
            break;
        }
    }
    Ok(lost)
}
