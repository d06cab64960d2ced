//! A log's newest slots from its owner, in one call where the store would take a read for each.
//!
//! They are committed, so they are as good as if they had been read. But an owner may have been replaced, so only
//! the store can say where the log ends.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use parking_lot::Mutex;
use rootline_protocol::{Result, Role};
use tokio::time::Instant;

use super::continuity::TRUSTED_FOR;
use super::partition::BUSY_FOR;
use super::{Partition, Slot};
use crate::base::fault::Outcome;
use crate::base::{Refresher, Reservation, Trace};
use crate::cluster::{Membership, Reply, Request, SlotStart, Tail};
use crate::format::file::{BlockEntry, File, Index, Prelude};

/// About what the store would take.
const OWNER_PATIENCE: Duration = Duration::from_millis(80);
/// An owner that did not answer is left alone for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(3);
/// A slot is at hand for longer than it waits for its merge.
const KEPT_FOR: Duration = Duration::from_secs(15);
/// Readers go by manifests that are up to this old, so a slot outlasts its merge.
const KEPT_AFTER_MERGE: Duration = Duration::from_secs(4);
const REPLY_BYTES: usize = 8 << 20;
/// Only the newest slots come with their heads, so that a reader that has just come waits for few bytes.
const HEADS_BYTES: usize = 1 << 20;

/// The owner's side: the starts of the slots that it has committed lately.
pub struct RecentSlots {
    partition: Arc<Partition>,
    state: Mutex<Recent>,
}

struct Recent {
    /// The last is the slot before `end`.
    slots: VecDeque<(SlotStart, Instant, Reservation)>,
    end: u64,
}

impl RecentSlots {
    pub fn after(partition: Arc<Partition>, fence: u64) -> Self {
        RecentSlots { partition, state: Mutex::new(Recent { slots: VecDeque::new(), end: fence + 1 }) }
    }

    pub fn start_of(file: &File) -> SlotStart {
        let end = file.index.blocks.last().map_or(file.prelude.index_end, |last| last.head.end());
        let keys = |block: &BlockEntry| {
            block.keys()?.within(&file.bytes, 0).map(|frame| Bytes::copy_from_slice(&frame))
        };
        let (blocks, has_keys) =
            (file.index.blocks.iter(), file.index.blocks.iter().any(|block| block.keys().is_some()));
        SlotStart {
            bytes: Bytes::copy_from_slice(&file.bytes[..end as usize]),
            keys: blocks.filter(|_| has_keys).map(|block| keys(block).unwrap_or_default()).collect(),
            slot_bytes: file.bytes.len() as u64,
        }
    }

    /// Adds the next slot, once it is committed. Older ones make room for it.
    pub fn push(&self, start: SlotStart) {
        let (budget, mut state) = (&self.partition.storage.recent_slots, self.state.lock());
        state.end += 1;
        loop {
            if let Some(memory) = budget.try_reserve(start.byte_len() as u64) {
                return state.slots.push_back((start, Instant::now(), memory));
            }
            if state.slots.pop_front().is_none() {
                return;
            }
        }
    }

    pub fn forget_old(&self) {
        let floor = self.partition.known().manifest.floor;
        let Recent { slots, end } = &mut *self.state.lock();
        while let Some((_, committed, _)) = slots.front() {
            let is_merged = *end - (slots.len() as u64) < floor;
            if committed.elapsed() < if is_merged { KEPT_AFTER_MERGE } else { KEPT_FOR } {
                break;
            }
            slots.pop_front();
        }
        slots.shrink_to(2 * slots.len());
    }

    pub fn from(&self, number: u64, with_keys: bool) -> Tail {
        let (Recent { slots, end }, mut bytes) = (&*self.state.lock(), 0);
        let older = number.checked_sub(end - slots.len() as u64).map_or(slots.len(), |older| older as usize);
        let fits = |start: &SlotStart| {
            bytes += start.byte_len();
            bytes <= REPLY_BYTES
        };
        let size = |start: &SlotStart| if with_keys { start.byte_len() } else { start.bytes.len() };
        let mut newer: usize = slots.iter().skip(older).map(|(start, ..)| size(start)).sum();
        let wanted = slots.iter().skip(older).map(|(start, ..)| {
            newer -= size(start);
            let without_heads = Prelude::decode(&start.bytes).filter(|_| newer > HEADS_BYTES);
            let end = without_heads.map_or(start.bytes.len(), |prelude| prelude.index_end as usize);
            let keys = if with_keys && without_heads.is_none() { start.keys.clone() } else { Vec::new() };
            SlotStart { bytes: start.bytes.slice(..end), keys, ..*start }
        });
        Tail { slots: wanted.take_while(fits).collect(), end: *end }
    }
}

/// The reader's side.
#[derive(Default)]
pub(super) struct Follower {
    /// Of the tree, which decides who owns this one.
    pub partitions: AtomicU16,
    calls: Refresher<Option<u64>>,
    failed: Mutex<Option<Instant>>,
    /// When the store last turned out to have a slot that the owner gave.
    checked: Mutex<Option<Instant>>,
}

impl Partition {
    /// Tells it how many partitions its tree has.
    pub fn set_partition_count(&self, count: u16) {
        self.follower.partitions.store(count, Relaxed);
    }

    /// Extends the view by what the owner has at hand, and returns where it says that the log ends.
    pub(super) async fn ask_owner(self: &Arc<Self>, trace: &Trace) -> Result<Option<u64>> {
        self.follower.calls.fresh(&self.storage.runtime, trace, |trace| self.clone().take_tail(trace)).await
    }

    async fn take_tail(self: Arc<Self>, trace: Trace) -> Outcome<Option<u64>> {
        let from = self.known().end();
        let Some(Tail { slots, end }) = self.call_owner(from).await else { return Ok(None) };
        let decode = |(number, start): (u64, &SlotStart)| {
            let index = Index::decode(&start.bytes)?;
            Slot::new(index, &start.bytes, start.slot_bytes).filter(|slot| slot.header.number == number)
        };
        let decoded: Vec<_> = (from..).zip(&slots).map_while(decode).collect();
        let Some(last) = decoded.last() else { return Ok(Some(end)) };

        // The owner may not have noticed yet that the store was restored.
        let (began, beside) = (Instant::now(), trace.fork());
        let is_stored = async {
            if self.follower.checked.lock().is_some_and(|checked| checked.elapsed() < TRUSTED_FOR) {
                return Ok(true);
            }
            let is_stored = self.still_has(last.header.number, last.nonce, &beside).await?;
            *self.follower.checked.lock() = is_stored.then_some(began);
            Result::<_>::Ok(is_stored)
        };
        // guard tail-is-stored: add `let is_stored = async { is_stored.await.map(|_: bool| true) };`
        let (true, ()) = try_join(is_stored, self.check_last_slot(&trace.fork())).await? else {
            return Ok(None);
        };
        for (slot, start) in decoded.into_iter().zip(slots) {
            if !self.take_slot(&Arc::new(slot), &start.bytes, &start.keys) {
                return Ok(None);
            }
        }
        Ok(Some(end))
    }

    async fn call_owner(&self, from: u64) -> Option<Tail> {
        let Follower { partitions, failed, .. } = &self.follower;
        if failed.lock().is_some_and(|failed| failed.elapsed() < SHUNNED_FOR) {
            return None;
        }
        let membership: Arc<Membership> = self.storage.membership.get().and_then(Weak::upgrade)?;
        let roster = membership.roster();
        let owner = roster.keeper(Role::Ingest, self.key, partitions.load(Relaxed));
        let owner = owner.filter(|&owner| *owner != membership.me)?;
        let with_keys = self.storage.keys_sought.lock().is_some_and(|at| at.elapsed() < BUSY_FOR);
        let request = Request::Tail { tree: self.key.tree, partition: self.key.number, from, with_keys };
        match membership.messenger.ask(owner, request, OWNER_PATIENCE).await {
            Ok(Reply::Tail(tail)) => Some(tail),
            Ok(_) => None,
            Err(_) => {
                *failed.lock() = Some(Instant::now());
                None
            }
        }
    }
}
