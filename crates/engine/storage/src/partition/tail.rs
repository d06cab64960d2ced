//! What an owner keeps of its newest pieces, for other nodes to ask for: their indexes, and their blocks' heads and keys.
//!
//! It keeps them until about when the levels have them. So the end of a fresh path needs no index of a run that was just merged.
//! It has the blocks' events too, for as long as it holds whole pieces for their merge.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::Result;
use tokio::time::Instant;

use super::view::last_entry_up_to;
use super::{Partition, Slot, Tenure, View};
use crate::base::{Reservation, Trace};
use crate::cluster::{RecentHead, SlotStart, Tail, WantedHead};
use crate::format::file::{BlockEntry, Extent, File, Index, Prelude};
use crate::format::names::FileName;
use crate::format::slot::Mark;
use crate::format::ties::Tie;

/// A busy log commits so many pieces of a partition in about a tenth of a second.
const AWAITED_PIECES: u64 = 3;

/// A piece is at hand for longer than it waits for its merge.
const KEPT_FOR: Duration = Duration::from_secs(120);
/// For one that is merged, depending on free memory. Readers go by manifests that are as old as the least, and a
/// slow writer's path may take the most to reach the levels.
const KEPT_IF_MERGED: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(60)];
/// Of a reply's indexes, and of its heads.
const REPLY_BYTES: usize = 4 << 20;
/// Bounds the work and the reply of one call.
const MOST_HEADS: usize = 256;

/// An owner's epoch, and the pieces that it has committed lately.
pub struct OwnEpoch {
    pub tenure: Tenure,
    partition: Weak<Partition>,
    /// A slot that came after the epoch has been saved, so the log's mark stands for the epoch too.
    is_covered: AtomicBool,
    state: Mutex<Recent>,
}

struct Recent {
    /// The last is the piece before `end`.
    slots: VecDeque<(Arc<Kept>, Instant, Reservation)>,
    end: u64,
    /// The slots of the pieces from there on.
    seats: VecDeque<u64>,
}

struct Kept {
    number: u64,
    start: SlotStart,
    index: Arc<Index>,
    /// The piece up to the end of its heads.
    heads: Bytes,
    /// For each block, if any has its keys apart.
    keys: Vec<Option<Bytes>>,
    until_merged: Weak<Slot>,
}

impl OwnEpoch {
    pub fn new(partition: &Arc<Partition>, tenure: Tenure) -> Arc<Self> {
        let recent =
            Recent { slots: VecDeque::new(), end: tenure.logged.epoch.start + 1, seats: VecDeque::new() };
        let own = Arc::new(OwnEpoch {
            tenure,
            partition: Arc::downgrade(partition),
            is_covered: false.into(),
            state: Mutex::new(recent),
        });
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
        let (storage, heads_end) = (&partition.storage, file.heads_end() as usize);
        let number = file.index.slot.as_ref().expect("a piece has a header").number;
        let name = FileName::Piece(number, self.tenure.logged.log.at(slot));
        let memory = storage.whole_slots.as_ref().and_then(|budget| budget.try_reserve(extent.len.into()));
        let piece = Slot::new(file.index, &file.bytes, name, extent).expect("it was just made");
        let stored_index = Some(Bytes::copy_from_slice(&file.bytes[..file.prelude.index_end as usize]));
        let whole = memory.map(|memory| (file.bytes.clone(), memory));
        let piece = Arc::new(Slot { was_committed_here: true, whole, stored_index, ..piece });
        let kept = Arc::new(Kept::of(&piece, slot, &file.bytes, heads_end));
        if !partition.install_slot(&piece) {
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
            if let Some(memory) = storage.recent_slots.try_reserve(kept.memory_bytes() as u64) {
                state.slots.push_back((kept, Instant::now(), memory));
                return true;
            } else if state.slots.pop_front().is_none() {
                return true;
            }
        }
    }

    /// Forgets old pieces, and says whether it is still worth asking. Even an idle epoch is, or readers would seek its end in
    /// every later slot.
    pub fn is_of_use(&self) -> bool {
        match self.partition.upgrade() {
            Some(partition) => self.forget_old(&partition),
            None => self.state.lock().slots.clear(),
        }
        let Tenure { writer, key, .. } = &self.tenure;
        // guard tails-of-idle-epochs: `writer.holds(*key)` -> `writer.is_open(*key)`
        writer.holds(*key) || !self.is_empty() && !writer.has_ended()
    }

    fn forget_old(&self, partition: &Partition) {
        let (floor, budget) = (partition.known().manifest.floor, &partition.storage.recent_slots);
        let [least, most] = KEPT_IF_MERGED;
        let kept_if_merged =
            || KEPT_FOR.mul_f64(budget.free_bytes() as f64 / budget.bytes().max(1) as f64).clamp(least, most);
        let Recent { slots, end, .. } = &mut *self.state.lock();
        while let Some((_, committed, _)) = slots.front() {
            let is_merged = *end - (slots.len() as u64) < floor;
            if committed.elapsed() < if is_merged { kept_if_merged() } else { KEPT_FOR } {
                break;
            }
            slots.pop_front();
        }
        slots.shrink_to(2 * slots.len());
    }

    fn is_empty(&self) -> bool {
        self.state.lock().slots.is_empty()
    }

    /// Answers [`crate::cluster::Request::Tail`], if this is that `epoch` and its log goes on.
    pub fn tail(&self, epoch: u64, from: u64, wanted: &[WantedHead]) -> Option<Tail> {
        // guard tails-of-released-epochs: `self.tenure.writer.has_ended()` -> `!self.tenure.is_held()`
        if self.tenure.key.id != epoch || self.tenure.writer.has_ended() {
            return None;
        }
        let (saved, uncut) = (self.tenure.writer.saved(), self.tenure.writer.next());
        let state = self.state.lock();
        let (end, sent_end) =
            (state.end, state.end + state.seats.partition_point(|&seat| seat < uncut) as u64);
        let cursor = state.seats.front().map_or(saved, |&seat| seat.min(saved));
        let of_use = state
            .slots
            .iter()
            .map(|(kept, ..)| kept)
            .filter(|kept| kept.number >= from || !wanted.is_empty());
        let pieces = of_use.cloned().collect_vec();
        drop(state);

        // A busy partition keeps hundreds of pieces, and to search them all took 4% of its owner's CPU.
        let partition = self.partition.upgrade();
        let may_hold = |id| {
            let number = partition.as_ref().and_then(|it| it.storage.cached_piece_of(it.key.tree, id));
            let position = |number| pieces.partition_point(|piece| piece.number < number);
            number.map_or(&pieces[..], |number| &pieces[position(number)..position(number + 1)])
        };
        let found = wanted.iter().take(MOST_HEADS).filter_map(|wanted| {
            let (piece, block) = last_entry_up_to(may_hold(wanted.id), |piece| &piece.index, wanted.id)?;
            block.ids().contains(&wanted.id).then_some((piece, block, wanted))
        });
        let found =
            found.unique_by(|(_, block, wanted)| (block.first_id, wanted.with_keys, wanted.with_events));
        let heads = found.filter_map(|(piece, block, wanted)| piece.head(block, wanted));
        let heads = up_to_reply_bytes(heads, |RecentHead { head, keys, events, .. }| {
            head.len() + keys.iter().chain(events).map(Bytes::len).sum::<usize>()
        });

        let are_needed = wanted.is_empty() || heads.iter().any(|head| head.piece >= from);
        let view = partition.as_ref().map(|partition| partition.known());
        let start = |number: u64| {
            let kept =
                pieces.first().and_then(|first| pieces.get(number.checked_sub(first.number)? as usize));
            // guard tails-of-old-pieces: `.start_of(epoch, number)` -> `$.filter(|_| false)`
            kept.map(|kept| kept.start.clone()).or_else(|| view.as_ref()?.start_of(epoch, number))
        };
        let starts = (from..end).take_while(|_| are_needed).map_while(start);
        let slots = up_to_reply_bytes(starts, |start| start.index.len());
        Some(Tail { slots, heads, end, cursor, sent_end })
    }
}

fn up_to_reply_bytes<T>(all: impl Iterator<Item = T>, size: impl Fn(&T) -> usize) -> Vec<T> {
    let mut bytes = 0;
    let fits = |one: &T| {
        bytes += size(one);
        bytes <= REPLY_BYTES
    };
    all.take_while(fits).collect()
}

impl Kept {
    /// Copies what it keeps, so that the rest of the piece's `bytes` is freed.
    fn of(piece: &Arc<Slot>, slot: u64, bytes: &Bytes, heads_end: usize) -> Kept {
        let heads = Bytes::copy_from_slice(&bytes[..heads_end]);
        let index_end = Prelude::decode(&heads).expect("it was just made").index_end as usize;
        let keys =
            |block: &BlockEntry| Some(Bytes::copy_from_slice(&block.keys()?.within(bytes, piece.offset)?));
        let has_keys = piece.index.blocks.iter().any(|block| block.keys().is_some());
        Kept {
            number: piece.header.number,
            start: SlotStart { index: heads.slice(..index_end), slot, extent: piece.extent() },
            index: piece.index.clone(),
            heads,
            keys: piece.index.blocks.iter().filter(|_| has_keys).map(keys).collect(),
            until_merged: Arc::downgrade(piece),
        }
    }

    fn memory_bytes(&self) -> usize {
        let keys = self.keys.iter().flatten().map(Bytes::len).sum::<usize>() + size_of_val(&self.keys[..]);
        size_of::<Kept>() + self.heads.len() + self.index.memory_bytes() + keys
    }

    fn head(&self, block: &BlockEntry, wanted: &WantedHead) -> Option<RecentHead> {
        let whole = self.until_merged.upgrade().filter(|_| wanted.with_events);
        let events = |piece: Arc<Slot>| block.events().within(&piece.whole.as_ref()?.0, piece.offset);
        let position = self.index.blocks.partition_point(|other| other.first_id < block.first_id);
        Some(RecentHead {
            piece: self.number,
            head: block.head.within(&self.heads, self.start.extent.start)?,
            keys: self.keys.get(position).filter(|_| wanted.with_keys).cloned().flatten(),
            events: whole.and_then(events),
        })
    }
}

impl View {
    fn start_of(&self, epoch: u64, number: u64) -> Option<SlotStart> {
        let piece = self.slot(number).filter(|piece| piece.header.epoch.id == epoch)?;
        Some(SlotStart {
            index: piece.stored_index.clone()?,
            slot: piece.file.place()?.slot,
            extent: piece.extent(),
        })
    }
}

impl Partition {
    /// Answers [`crate::cluster::Request::Tail`] for an `epoch` that has ended.
    pub fn inherited_tail(&self, epoch: u64, from: u64) -> Option<Tail> {
        let view = self.known();
        let end = view.manifest.log.find(epoch)?.end?;
        let start = |number| view.start_of(epoch, number);
        let slots = up_to_reply_bytes((from..end.piece).map_while(start), |start| start.index.len());
        Some(Tail { slots, heads: Vec::new(), end: end.piece, cursor: end.slot, sent_end: end.piece })
    }

    /// If this node writes the partition: what stands for all that it has acknowledged.
    pub fn mark(&self) -> Option<Mark> {
        self.covered_epoch().map(|own| own.tenure.writer.mark())
    }

    /// Whether the mark falls short of this `piece`. A lookup can find one in the log before this node has committed it.
    pub fn is_past_mark(&self, piece: u64) -> bool {
        // guard parents-past-the-mark: `piece >= own.state.lock().end` -> `$ && false`
        self.covered_epoch().is_some_and(|own| piece >= own.state.lock().end)
    }

    /// Another partition gains a child of a node in this `piece`. If that is one of the last, its writer had probably waited for it.
    pub fn note_child_of(&self, piece: u64) {
        if let Some(own) = self.covered_epoch().filter(|own| piece + AWAITED_PIECES >= own.state.lock().end) {
            own.tenure.writer.note_awaited();
        }
    }

    /// Whether the look of this node's next commit covers the partition.
    pub fn is_written_here(&self) -> bool {
        self.covered_epoch().is_some()
    }

    /// Whether this node has an epoch of the partition open, as far as it knows.
    pub fn is_held_here(&self) -> bool {
        self.own_pieces().is_some()
    }

    /// That epoch's opening, and the pieces that this node has committed in it.
    pub fn own_pieces(&self) -> Option<Range<u64>> {
        let own = self.follower.own.lock().upgrade().filter(|own| own.tenure.is_held())?;
        Some(own.tenure.logged.epoch.start..own.state.lock().end)
    }

    /// Succeeds if the store has kept the view as far as a `tie` that it has. One look at this node's log serves all the
    /// partitions that are written there.
    pub async fn confirm_up_to(self: &Arc<Self>, tie: Tie, trace: &Trace) -> Result<()> {
        // Of several stores, one with an earlier owner's slots can go back alone.
        let stands_for_it = |own: &Arc<OwnEpoch>| {
            (self.storage.witness.stores() == 1 || tie.slot > own.tenure.logged.epoch.start)
                && !self.is_past_mark(tie.slot)
        };
        match self.covered_epoch().filter(stands_for_it) {
            // guard owners-look-at-their-logs: `own.tenure.writer.confirm().await.is_ok()` -> `($ || true)`
            Some(own) if own.tenure.writer.confirm().await.is_ok() => {
                self.replace_stale_manifest(trace).await
            }
            _ => self.confirm_view(trace).await,
        }
    }

    fn covered_epoch(&self) -> Option<Arc<OwnEpoch>> {
        self.follower.own.lock().upgrade().filter(|own| own.is_covered.load(SeqCst) && own.tenure.is_held())
    }
}
