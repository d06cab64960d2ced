//! One partition's committed files at one moment, as an immutable value.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, RecoveryStatus};

use crate::base::Reservation;
use crate::format::epoch::{Epoch, Home, LoggedEpoch, Recovery};
use crate::format::file::{BlockEntry, Extent, Index, Prelude, SlotHeader, SlotKind};
use crate::format::manifest::Manifest;
use crate::format::names::{FileKey, FileName, PartitionKey};
use crate::format::tally::Tally;
use crate::format::ties::{Tie, extended_to};

#[derive(Clone)]
pub struct View {
    pub key: PartitionKey,
    pub manifest: Arc<Manifest>,
    /// The log from the manifest's floor on, without gaps. Each slot follows the epoch of the one before.
    pub tail: Vec<Arc<Slot>>,
}

/// One of a partition's numbered pieces.
pub struct Slot {
    pub header: SlotHeader,
    pub nonce: u64,
    pub index: Arc<Index>,
    pub file: FileName,
    /// Where it starts in its object.
    pub offset: u32,
    pub bytes: u64,
    pub was_committed_here: bool,
    /// Its owner keeps it for its merge, if it has the memory.
    pub whole: Option<(Bytes, Reservation)>,
    /// An heir has read it for its merge. It may be garbled, so it serves only one attempt.
    pub read_ahead: Mutex<Option<(Bytes, Reservation)>>,
    /// An ingest node keeps this to pass it on, so that no other need read the log.
    pub(super) stored_index: Option<Bytes>,
}

impl Slot {
    /// From the `start` of a piece that has this `extent` in its object, and the index that is in that.
    pub(super) fn new(mut index: Index, start: &[u8], file: FileName, extent: Extent) -> Option<Slot> {
        let (header, nonce) = (index.slot.take()?, Prelude::decode(start)?.nonce);
        let (index, offset, bytes) = (Arc::new(index.at(extent.start)), extent.start, extent.len.into());
        Some(Slot {
            header,
            nonce,
            index,
            file,
            offset,
            bytes,
            was_committed_here: false,
            whole: None,
            read_ahead: Mutex::default(),
            stored_index: None,
        })
    }

    /// The manifest says all that it does, so its receipt is not read.
    fn first_of(&LoggedEpoch { epoch, opened_ms, .. }: &LoggedEpoch) -> Slot {
        let (header, file) =
            (SlotHeader::fence(epoch, SlotKind::Fence, opened_ms), FileName::Slot(epoch.start));
        Slot {
            header,
            nonce: epoch.id,
            index: Arc::default(),
            file,
            offset: 0,
            bytes: 0,
            was_committed_here: false,
            whole: None,
            read_ahead: Mutex::default(),
            stored_index: None,
        }
    }

    /// Whether a merge would have to read it.
    pub fn is_unread(&self) -> bool {
        self.whole.is_none() && !self.index.blocks.is_empty() && self.read_ahead.lock().is_none()
    }

    pub fn extent(&self) -> Extent {
        Extent { start: self.offset, len: self.bytes as u32 }
    }
}

impl View {
    pub fn last_recovery(&self) -> Option<RecoveryStatus> {
        let Recovery { unix_ms: at_ms, kept_until_ms, readable_nodes, .. } =
            self.manifest.log.last_recovery?;
        Some(RecoveryStatus { partition: self.key.number, at_ms, kept_until_ms, readable_nodes })
    }

    /// The first slot that this view does not hold.
    pub fn end(&self) -> u64 {
        self.manifest.floor + self.tail.len() as u64
    }

    pub fn slot(&self, number: u64) -> Option<&Arc<Slot>> {
        self.tail.get(number.checked_sub(self.manifest.floor)? as usize)
    }

    /// Of the last slot.
    pub fn epoch(&self) -> Epoch {
        self.tail.last().map_or(self.manifest.epoch, |slot| slot.header.epoch)
    }

    /// The id of the epoch of the slot before `end`, for any from the floor to the view's end.
    pub fn epoch_before(&self, end: u64) -> Option<u64> {
        self.slot(end).map(|slot| slot.header.follows()).or((end == self.end()).then(|| self.epoch().id))
    }

    /// Only fences follow it.
    pub fn end_of_commits(&self) -> u64 {
        let last = self.tail.iter().rfind(|slot| slot.header.kind == SlotKind::Commit);
        last.map_or(self.manifest.floor, |slot| slot.header.number + 1)
    }

    /// Only the starts of epochs follow it, which the view has from the manifest.
    pub fn end_of_stored(&self) -> u64 {
        self.tail
            .iter()
            .rfind(|slot| slot.bytes > 0)
            .map_or(self.manifest.floor, |slot| slot.header.number + 1)
    }

    /// With a later manifest, and the slots that follow that.
    pub fn under(&self, manifest: Manifest) -> View {
        let mut view = View { key: self.key, manifest: Arc::new(manifest), tail: Vec::new() };
        view.enter_epochs();
        self.tail.iter().for_each(|slot| _ = view.extend(slot));
        view
    }

    /// Adds a piece if it is the next by the manifest, and says whether the view has passed its number.
    pub(super) fn extend(&mut self, slot: &Arc<Slot>) -> bool {
        let header = &slot.header;
        let is_at_home = match (self.manifest.log.home_of(header.number), slot.file) {
            (Home::Folder { .. }, FileName::Slot(_)) => header.kind != SlotKind::Receipt,
            (Home::Log(logged), FileName::Piece(..)) => logged.epoch == header.epoch,
            _ => false,
        };
        // guard slots-follow-their-epoch (formats): `&& header.follows() == self.epoch().id` -> ``
        if is_at_home && header.number == self.end() && header.follows() == self.epoch().id {
            self.tail.push(slot.clone());
            self.enter_epochs();
        }
        header.number < self.end()
    }

    fn enter_epochs(&mut self) {
        while let Home::Log(logged) = self.manifest.log.home_of(self.end())
            && (logged.epoch.start, logged.epoch.follows) == (self.end(), self.epoch().id)
        {
            self.tail.push(Arc::new(Slot::first_of(&logged)));
        }
    }

    /// Streams numbered below this have been opened.
    pub fn streams(&self) -> u32 {
        self.tail.iter().map(|slot| slot.header.streams).fold(self.manifest.streams, u32::max)
    }

    pub fn is_closed(&self) -> bool {
        self.manifest.closed || self.tail.last().is_some_and(|slot| slot.header.kind == SlotKind::Close)
    }

    pub fn tail_bytes(&self) -> u64 {
        self.tail.iter().map(|slot| slot.bytes).sum()
    }

    /// When the oldest unmerged commit was written. A fence holds nothing, and may land after all work has ended.
    pub fn unmerged_since_ms(&self) -> Option<u64> {
        // guard fences-are-no-lag: `.iter().find(|slot| slot.header.kind == SlotKind::Commit)` -> `.first()`
        self.tail.iter().find(|slot| slot.header.kind == SlotKind::Commit).map(|slot| slot.header.written_ms)
    }

    /// The manifest's, and those of the slots before `end`.
    pub fn ties_before(&self, end: u64) -> impl Iterator<Item = Tie> {
        let slots = self.tail.iter().take_while(move |slot| slot.header.number < end);
        slots.flat_map(|slot| slot.header.ties.iter()).chain(self.manifest.ties.iter())
    }

    /// A range with all the slots before `end` whose ties are not known.
    pub fn untied_before(&self, end: u64) -> Range<u64> {
        let (mut slots, in_log) = (self.manifest.untied.clone(), self.tail.iter());
        for slot in in_log.filter(|slot| slot.header.number < end && slot.index.lacks_ties) {
            slots = extended_to(slots, slot.header.number);
        }
        slots.start..slots.end.min(end)
    }

    pub fn tallies(&self) -> impl Iterator<Item = &Tally> {
        self.tail.iter().map(|slot| &slot.header.tally).chain([&self.manifest.tally])
    }

    /// Without the kinds, which [`super::Partition::count_kinds`] counts.
    pub fn tally(&self) -> Tally {
        let mut total = Tally::default();
        self.tallies().for_each(|tally| total.add_nodes(tally));
        total
    }

    pub fn file_of(&self, slot: &Slot) -> FileKey {
        FileKey { folder: self.key.folder(), name: slot.file }
    }
}

/// The last entry of `id`'s stream that starts at or before `id`, in consecutive `pieces`. It searches from both ends,
/// since an old node would otherwise be sought in every piece.
pub fn last_entry_up_to<T>(pieces: &[T], index: fn(&T) -> &Index, id: NodeId) -> Option<(&T, &BlockEntry)> {
    let (mut pieces, mut best) = (pieces.iter(), None);
    while let Some(newest) = pieces.next_back() {
        if let Some(entry) = index(newest).around(id).0 {
            return Some((newest, entry));
        }
        let Some(oldest) = pieces.next() else { break };
        let (before, after) = index(oldest).around(id);
        best = before.map(|entry| (oldest, entry)).or(best);
        if after.is_some() {
            break;
        }
    }
    best
}
