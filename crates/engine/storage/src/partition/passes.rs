//! Reads a partition's pieces out of a log's slots.
//!
//! When an owner fails, a node needs hundreds of pieces of each of hundreds of partitions, which lie side by side in the
//! same slots. So the partitions that are behind in one log share a **pass** over it, and those that come meanwhile share
//! the next. Requests then grow with the slots and not with the pieces, and the slower a node is, the fewer passes it makes.
//! A long pass takes most slots from the log's checkpoints.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::Error;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

use super::follow::Cursor;
use super::{Partition, Slot, Storage};
use crate::base::fault::{Fault, Outcome};
use crate::base::{Rank, Refreshers, Settings, Stage, Trace};
use crate::format::checkpoint::Start;
use crate::format::epoch::LoggedEpoch;
use crate::format::file::Extent;
use crate::format::names::{LogId, Place};
use crate::format::slot::{Entry, EpochKey};
use crate::log::Reader;
use crate::store::SHARED_READ_PATIENCE;

/// Of one pass.
const SLOTS_AT_ONCE: u64 = 256;
/// Checkpoints are read for so many slots at once: over two minutes of the busiest log.
const COPIED_AT_ONCE: u64 = 16 * SLOTS_AT_ONCE;
/// A partition that is only so far behind waits for no other.
const FEW_SLOTS: u64 = 8;

pub struct Passes {
    waiting: Mutex<FxHashMap<Queue, Vec<Reading>>>,
    running: Refreshers<Queue, ()>,
    /// One for each slot that is being read. In the store's queue, reads would run out of time and be made again.
    turns: Semaphore,
}

/// No reading waits for one of a lower rank, and no short one for a long one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Queue {
    log: LogId,
    rank: Rank,
    is_long: bool,
}

/// The number of the next piece, and what has kept a reading from finding them all, after its slot.
pub(super) type Ending = (u64, Option<(u64, Fault)>);
/// With the start of its bytes.
type Piece = (Arc<Slot>, Bytes);

/// One partition's part in a pass.
struct Reading {
    partition: Arc<Partition>,
    logged: LoggedEpoch,
    /// Those that are left.
    slots: Range<u64>,
    next: u64,
    with_heads: bool,
    /// The first since its last piece.
    fault: Option<(u64, Fault)>,
    has_failed: bool,
    ending: oneshot::Sender<Ending>,
}

impl Passes {
    pub fn new(settings: &Settings) -> Self {
        Passes {
            waiting: Mutex::default(),
            running: Refreshers::with_patience(SHARED_READ_PATIENCE),
            turns: Semaphore::new(2 * settings.store_reads_in_flight.max(SLOTS_AT_ONCE as usize)),
        }
    }
}

impl Partition {
    /// From the slots before `until`, which count.
    #[boxed]
    pub(super) async fn read_pieces(
        self: &Arc<Self>,
        logged: &LoggedEpoch,
        until: u64,
        trace: &Trace,
    ) -> Ending {
        let (Cursor { reader, slot, .. }, view) = (self.cursor(logged, |_| {}), self.known());
        let last = view.tail.last().filter(|last| last.header.epoch == logged.epoch);
        let from =
            last.and_then(|last| last.file.place()).map_or(logged.anchor, |last| last.slot + 1).max(slot);
        let (next, (ending, ended), storage) = (view.end(), oneshot::channel(), self.storage.clone());
        drop(view);
        let reading = Reading {
            partition: self.clone(),
            logged: *logged,
            slots: from..until,
            next,
            with_heads: self.follows_heads(),
            fault: None,
            has_failed: false,
            ending,
        };
        if until <= from {
            return (next, None);
        // guard shared-passes: `FEW_SLOTS` -> `$ + (1 << 40)`
        } else if until <= from + FEW_SLOTS {
            storage.pass(&reader, vec![reading], trace).await;
        } else {
            let passes = &self.storage.passes;
            let queue = Queue {
                log: logged.log,
                rank: Stage::current().rank(),
                is_long: until > from + SLOTS_AT_ONCE,
            };
            passes.waiting.lock().entry(queue).or_default().push(reading);
            let pass = |trace| async move {
                let readings = storage.passes.waiting.lock().remove(&queue).unwrap_or_default();
                storage.pass(&reader, readings, &trace).map(Ok).await
            };
            let _or_an_earlier_one = passes.running.fresh(&self.storage.runtime, queue, trace, pass).await;
        }
        let abandoned = |_| (next, Some((from, Error::unavailable("a shared read was abandoned").into())));
        ended.unwrap_or_else(abandoned).await
    }
}

impl Storage {
    #[boxed]
    async fn pass(&self, reader: &Arc<Reader>, mut readings: Vec<Reading>, trace: &Trace) {
        readings.sort_by_key(Reading::epoch);
        let (mut copied, mut copied_end) = (BTreeMap::new(), 0);
        while let Some(first) = readings.iter().map(|reading| reading.slots.start).min() {
            let end = first + SLOTS_AT_ONCE;
            if end > copied_end {
                copied_end = first + COPIED_AT_ONCE;
                copied = self.copied_starts(reader.log, first..copied_end, &readings, trace).await;
            }
            let is_needed = |slot: &u64| readings.iter().any(|reading| reading.slots.contains(slot));
            let needed = (first..end).filter(is_needed).collect_vec();
            let decode = |&slot: &u64| copied_pieces(reader.log.at(slot), copied.remove(&slot)?, &readings);
            let at_hand = needed.iter().map(decode).collect_vec();
            let slots = needed.iter().zip(&at_hand).filter(|(_, pieces)| pieces.is_none());
            let slots = slots.map(|(&slot, _)| slot).collect_vec();
            // guard turns-at-slots: `> FEW_SLOTS` -> `$ && false`
            let needs_turns = slots.len() as u64 > FEW_SLOTS;
            let mut turns = if needs_turns {
                self.passes.turns.acquire_many(slots.len() as u32).await.ok()
            } else {
                None
            };
            let in_turn = |&slot: &u64| {
                let turn = turns.as_mut().and_then(|turns| turns.split(1));
                self.pieces_in(reader, slot, &readings, trace.fork()).inspect(|_| drop(turn))
            };
            let mut read = join_all(slots.iter().map(in_turn).collect_vec()).await.into_iter();
            for (slot, pieces) in needed.into_iter().zip(at_hand) {
                match pieces.map_or_else(|| read.next().expect("all others were read"), Ok) {
                    Ok(pieces) => {
                        for (position, piece) in pieces {
                            readings[position].take(slot, piece);
                            tokio::task::coop::consume_budget().await;
                        }
                    }
                    Err(fault) => readings.iter_mut().for_each(|each| each.take(slot, Err(fault.clone()))),
                }
            }
            readings = readings.into_iter().filter_map(|reading| reading.after(end)).collect();
        }
    }

    /// For the slots in this `span` that checkpoints stand for.
    async fn copied_starts(
        &self,
        log: LogId,
        span: Range<u64>,
        readings: &[Reading],
        trace: &Trace,
    ) -> BTreeMap<u64, Vec<Start>> {
        let end = readings.iter().map(|reading| reading.slots.end).fold(0, u64::max).min(span.end);
        if end <= span.start + FEW_SLOTS {
            return BTreeMap::new();
        }
        let epoch = |reading: &Reading| EpochKey { partition: reading.partition.key, id: reading.epoch() };
        self.logs.checkpoints.starts(log, span.start..end, &readings.iter().map(epoch).collect(), trace).await
    }

    /// Each with the position of the reading that wants it.
    #[boxed]
    async fn pieces_in(
        &self,
        reader: &Arc<Reader>,
        slot: u64,
        readings: &[Reading],
        trace: Trace,
    ) -> Outcome<Vec<(usize, Outcome<Piece>)>> {
        let (directory, place) = (reader.directory(slot, &trace).await?, reader.log.at(slot));
        let (mut positions, mut starts) = (Vec::new(), Vec::new());
        for entry in &directory.entries {
            for (position, reading) in wanting(readings, slot, entry) {
                let len = if reading.with_heads { entry.heads_end } else { entry.index_end };
                let decode = move |start: Bytes| {
                    Some((Arc::new(reading.partition.decode_piece(&start, place, entry.extent)?), start))
                };
                positions.push(position);
                starts.push((Extent { len, ..entry.extent }, decode));
            }
        }
        Ok(positions.into_iter().zip(self.logs.read_all_in_slot(&directory, &starts, &trace).await).collect())
    }
}

/// What [`Storage::pieces_in`] would read. `None` if one cannot be decoded, since only the slot shows damage.
fn copied_pieces(
    place: Place,
    starts: Vec<Start>,
    readings: &[Reading],
) -> Option<Vec<(usize, Outcome<Piece>)>> {
    let mut pieces = Vec::new();
    for Start { entry, bytes, .. } in starts {
        for (position, reading) in wanting(readings, place.slot, &entry) {
            let piece = reading.partition.decode_piece(&bytes, place, entry.extent)?;
            pieces.push((position, Ok((Arc::new(piece), bytes.clone()))));
        }
    }
    Some(pieces)
}

/// Those that want this `entry` of a `slot`, with their positions. The `readings` are in the order of their epochs.
fn wanting<'a>(
    readings: &'a [Reading],
    slot: u64,
    entry: &'a Entry,
) -> impl Iterator<Item = (usize, &'a Reading)> {
    let first = readings.partition_point(|reading| reading.epoch() < entry.epoch.id);
    let of_epoch = readings[first..].iter().take_while(|reading| reading.epoch() == entry.epoch.id);
    (first..).zip(of_epoch).filter(move |(_, each)| each.wants(slot, entry))
}

impl Reading {
    fn epoch(&self) -> u64 {
        self.logged.epoch.id
    }

    fn wants(&self, slot: u64, entry: &Entry) -> bool {
        let end = self.logged.end.map_or(u64::MAX, |end| end.piece);
        self.slots.contains(&slot) && entry.extent.len > 0 && (self.next..end).contains(&entry.number)
    }

    /// A lost slot held nothing of this partition if the next piece has the next number. The anchor's piece is merged.
    fn take(&mut self, slot: u64, piece: Outcome<Piece>) {
        match piece {
            _ if self.has_failed || !self.slots.contains(&slot) => {}
            Ok((piece, start)) if self.partition.take_slot(&piece, &start) => {
                // guard gaps-of-other-trees: `None` -> `self.fault.take()`
                (self.next, self.fault) = (self.next.max(piece.header.number + 1), None);
            }
            Ok(_) => {
                self.fault.get_or_insert((slot, Fault::Damaged(self.logged.log.at(slot).path(0).into())));
                self.has_failed = true;
            }
            Err(unknown @ Fault::Other(_)) => (self.fault, self.has_failed) = (Some((slot, unknown)), true),
            Err(_) if slot == self.logged.anchor && slot + 1 < self.slots.end => {}
            Err(loss) => _ = self.fault.get_or_insert((slot, loss)),
        }
    }

    /// What is left of it once the pass has come to the slot `end`.
    fn after(mut self, end: u64) -> Option<Self> {
        self.slots.start = end.clamp(self.slots.start, self.slots.end);
        if !self.has_failed {
            let read_to = self.fault.as_ref().map_or(self.slots.start, |(lost, _)| *lost);
            self.partition.cursor(&self.logged, |cursor| cursor.slot = cursor.slot.max(read_to));
            if !self.slots.is_empty() && !self.ending.is_canceled() {
                return Some(self);
            }
        }
        let _or_its_caller_has_left = self.ending.send((self.next, self.fault));
        None
    }
}
