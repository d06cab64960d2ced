//! A partition's newest pieces from its owner, in one call where the store would take a read for each slot of the log.
//!
//! They are committed, so they are as good as if they had been read. The owner also knows where in its log the next may lie, and whether
//! any is on its way. It may have been replaced, which the manifest then shows.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use parking_lot::Mutex;
use rootline_protocol::Result;
use tokio::time::Instant;

use super::continuity::TRUSTED_FOR;
use super::partition::BUSY_FOR;
use super::{Partition, Slot, Tenure};
use crate::base::fault::Outcome;
use crate::base::{Refresher, Reservation, Trace};
use crate::cluster::{Reply, Request, SlotStart, Tail};
use crate::format::epoch::{Home, LoggedEpoch};
use crate::format::file::{BlockEntry, Extent, File, Prelude};
use crate::format::names::FileName;
use crate::format::slot::Mark;

/// About what the store would take.
const OWNER_PATIENCE: Duration = Duration::from_millis(80);
/// An owner that did not answer is left alone for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(3);
/// A slot is at hand for longer than it waits for its merge.
const KEPT_FOR: Duration = Duration::from_secs(120);
/// Readers go by manifests that are up to this old, so a slot outlasts its merge.
const KEPT_AFTER_MERGE: Duration = Duration::from_secs(4);
const REPLY_BYTES: usize = 8 << 20;
/// Only the newest slots come with their heads, so that a reader that has just come waits for few bytes.
const HEADS_BYTES: usize = 1 << 20;

/// The owner's side: its epoch, and the starts of the pieces that it has committed lately.
pub struct OwnEpoch {
    pub tenure: Tenure,
    /// A slot that came after the epoch has been saved, so the log's mark stands for the epoch too.
    is_covered: AtomicBool,
    state: Mutex<Recent>,
}

struct Recent {
    /// The last is the piece before `end`.
    slots: VecDeque<(SlotStart, Instant, Reservation)>,
    end: u64,
    /// The slots of the pieces from there on.
    seats: VecDeque<u64>,
}

impl OwnEpoch {
    pub fn new(partition: &Partition, tenure: Tenure) -> Arc<Self> {
        let recent =
            Recent { slots: VecDeque::new(), end: tenure.logged.epoch.start + 1, seats: VecDeque::new() };
        let own = Arc::new(OwnEpoch { tenure, is_covered: false.into(), state: Mutex::new(recent) });
        *partition.follower.own.lock() = Arc::downgrade(&own);
        own
    }

    /// Before the next piece is written to this slot.
    pub fn note_seat(&self, slot: u64) {
        self.state.lock().seats.push_back(slot);
    }

    pub fn note_covered(&self) {
        self.is_covered.store(true, SeqCst);
    }

    /// Adds the next piece, once it is committed with this `extent` of its `slot`. False if the partition does not take it.
    pub fn add(&self, partition: &Arc<Partition>, file: File, slot: u64, extent: Extent) -> bool {
        let (storage, start) = (&partition.storage, start_of(&file, slot, extent));
        let number = file.index.slot.as_ref().expect("a piece has a header").number;
        let name = FileName::Piece(number, self.tenure.logged.log.at(slot));
        let memory = storage.whole_slots.as_ref().and_then(|budget| budget.try_reserve(extent.len.into()));
        let piece = Slot::new(file.index, &file.bytes, name, extent).expect("it was just made");
        if !partition
            .install_slot(&Arc::new(Slot { whole: memory.map(|memory| (file.bytes, memory)), ..piece }))
        {
            return false;
        }
        let mut state = self.state.lock();
        assert_eq!(
            (state.end, state.seats.pop_front()),
            (number, Some(slot)),
            "pieces are committed in order"
        );
        state.end += 1;
        // Older ones make room for it.
        loop {
            if let Some(memory) = storage.recent_slots.try_reserve(start.byte_len() as u64) {
                state.slots.push_back((start, Instant::now(), memory));
                return true;
            } else if state.slots.pop_front().is_none() {
                return true;
            }
        }
    }

    pub fn forget_old(&self, floor: u64) {
        let Recent { slots, end, .. } = &mut *self.state.lock();
        while let Some((_, committed, _)) = slots.front() {
            let is_merged = *end - (slots.len() as u64) < floor;
            if committed.elapsed() < if is_merged { KEPT_AFTER_MERGE } else { KEPT_FOR } {
                break;
            }
            slots.pop_front();
        }
        slots.shrink_to(2 * slots.len());
    }

    /// The starts of the pieces from this `number` on.
    pub fn tail(&self, number: u64, with_keys: bool) -> Tail {
        let saved = self.tenure.writer.saved();
        let (Recent { slots, end, seats }, mut bytes) = (&*self.state.lock(), 0);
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
        let (slots, cursor) =
            (wanted.take_while(fits).collect(), seats.front().map_or(saved, |&seat| seat.min(saved)));
        Tail { slots, end: *end, cursor, is_complete: seats.is_empty() }
    }
}

fn start_of(file: &File, slot: u64, extent: Extent) -> SlotStart {
    let keys =
        |block: &BlockEntry| block.keys()?.within(&file.bytes, 0).map(|frame| Bytes::copy_from_slice(&frame));
    let (blocks, has_keys) =
        (file.index.blocks.iter(), file.index.blocks.iter().any(|block| block.keys().is_some()));
    SlotStart {
        bytes: Bytes::copy_from_slice(&file.bytes[..file.heads_end() as usize]),
        keys: blocks.filter(|_| has_keys).map(|block| keys(block).unwrap_or_default()).collect(),
        slot,
        extent,
    }
}

/// An owner has committed the pieces of this epoch before `end`.
#[derive(Clone, Copy)]
pub(super) struct OwnersWord {
    pub epoch: u64,
    pub end: u64,
    /// No other is on its way.
    pub is_complete: bool,
}

/// The reader's side.
#[derive(Default)]
pub(super) struct Follower {
    own: Mutex<Weak<OwnEpoch>>,
    calls: Refresher<Option<OwnersWord>>,
    failed: Mutex<Option<Instant>>,
    /// When the store last turned out to have a slot that the owner gave.
    checked: Mutex<Option<Instant>>,
}

impl Partition {
    /// If this node writes the partition: what stands for all that it has acknowledged.
    pub fn mark(&self) -> Option<Mark> {
        self.covered_epoch().map(|own| own.tenure.writer.mark())
    }

    /// Whether the look of this node's next commit covers the partition.
    pub fn is_written_here(&self) -> bool {
        self.covered_epoch().is_some()
    }

    fn covered_epoch(&self) -> Option<Arc<OwnEpoch>> {
        self.follower.own.lock().upgrade().filter(|own| own.is_covered.load(SeqCst) && own.tenure.is_held())
    }

    /// Extends the view by what the owner has at hand. `None` unless the view then has all that it has committed.
    pub(super) async fn ask_owner(self: &Arc<Self>, trace: &Trace) -> Result<Option<OwnersWord>> {
        self.follower.calls.fresh(&self.storage.runtime, trace, |trace| self.clone().take_tail(trace)).await
    }

    async fn take_tail(self: Arc<Self>, trace: Trace) -> Outcome<Option<OwnersWord>> {
        let view = self.known();
        let Home::Log(open @ LoggedEpoch { end: None, .. }) = view.manifest.log.home_of(view.end()) else {
            return Ok(None);
        };
        if self.cursor(&open, |_| {}).is_being_ended {
            return Ok(None);
        }
        let Some(Tail { slots, end, cursor, is_complete }) = self.call_owner(&open, view.end()).await else {
            return Ok(None);
        };
        drop(view);
        if !self.take_starts(&open, slots, &trace).await? || self.known().end() < end {
            self.cursor(&open, |_| {}).reader.note_counted(cursor);
            return Ok(None);
        }
        self.cursor(&open, |known| known.slot = known.slot.max(cursor));
        // guard tail-is-no-proof: `is_complete` -> `$: true`
        Ok(Some(OwnersWord { epoch: open.epoch.id, end, is_complete }))
    }

    async fn take_starts(
        self: &Arc<Self>,
        open: &LoggedEpoch,
        slots: Vec<SlotStart>,
        trace: &Trace,
    ) -> Result<bool> {
        let decode = |start: &SlotStart| Slot::in_log(&start.bytes, open.log.at(start.slot), start.extent);
        let decoded: Vec<_> = slots.iter().map_while(decode).collect();
        let Some(last) = decoded.last() else { return Ok(true) };

        // The owner may not have noticed yet that the store was restored.
        let (began, beside) = (Instant::now(), trace.fork());
        let is_stored = async {
            if self.follower.checked.lock().is_some_and(|checked| checked.elapsed() < TRUSTED_FOR) {
                return Ok(true);
            }
            let is_stored = self.still_has(last, false, &beside).await?;
            *self.follower.checked.lock() = is_stored.then_some(began);
            Result::<_>::Ok(is_stored)
        };
        // guard tail-is-stored: add `let is_stored = async { is_stored.await.map(|_: bool| true) };`
        let (true, ()) = try_join(is_stored, self.check_last_slot(&trace.fork())).await? else {
            return Ok(false);
        };
        Ok(decoded
            .into_iter()
            .zip(slots)
            .all(|(slot, start)| self.take_slot(&Arc::new(slot), &start.bytes, &start.keys)))
    }

    async fn call_owner(&self, open: &LoggedEpoch, from: u64) -> Option<Tail> {
        let (Follower { own, failed, .. }, epoch) = (&self.follower, open.epoch.id);
        if open.log.writer == self.storage.witness.id {
            let own =
                own.lock().upgrade().filter(|own| own.tenure.key.id == epoch && own.tenure.is_held())?;
            return Some(own.tail(from, false));
        } else if failed.lock().is_some_and(|failed| failed.elapsed() < SHUNNED_FOR) {
            return None;
        }
        let membership = self.storage.membership.get()?.upgrade()?;
        let roster = membership.roster();
        let owner = roster.member(open.log.writer)?;
        let with_keys = self.storage.keys_sought.lock().is_some_and(|at| at.elapsed() < BUSY_FOR);
        let request = Request::Tail { partition: self.key, epoch, from, with_keys };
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
