//! Tells the histories of a log apart.
//!
//! A store that goes back to an older copy gives the lost slots' numbers to other slots. But each fence begins
//! an **epoch** with a random id, in which one owner writes each number once, and it names the epoch before:
//!
//! ```text
//! slot    7   8   9   10   11   12
//! kept    a   a   c←a  c    c    c
//! lost            a    a    b←a  b
//! ```
//!
//! So a slot's number and its epoch's id stand for the whole log up to it.

use serde::{Deserialize, Serialize};

use super::file::{File, FileWriter, SlotHeader, SlotKind, Voucher};
use super::names::{LogId, Place};

/// All that formats 1 to 3 wrote is in the default one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub id: u64,
    /// Its fence's slot.
    pub start: u64,
    /// The id of the epoch before.
    pub follows: u64,
}

impl Epoch {
    /// The id of the epoch of the slot before `end`, in a log that is in this epoch up to there or further.
    /// `None` if that slot is too early to tell.
    pub fn before(self, end: u64) -> Option<u64> {
        (end >= self.start).then_some(if end == self.start { self.follows } else { self.id })
    }
}

/// Where a partition's unmerged pieces lie: first any in its own folder, and then those of each epoch in that one's log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Epochs {
    /// Formats 1 to 7 wrote slots into the folder, and a restore does. `None` until a takeover has found their end.
    pub folder_end: Option<u64>,
    /// Oldest first. Only the last can be open.
    pub unmerged: Vec<LoggedEpoch>,
    /// An epoch ends, and one with this id opens, only by a swap that finds this still here.
    pub seal: u64,
    /// The tree's name, by which a log's collector asks for a merge.
    pub tree: String,
    pub last_recovery: Option<Recovery>,
    /// The last epoch that had a receipt when the manifest was lost and written again. A receipt that follows it, and that
    /// the manifest lacks, came too late for anything to be acknowledged.
    pub rebuilt_in: Option<u64>,
}

/// An operator has given up the partition's pieces from one on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    pub unix_ms: u64,
    pub first_piece: u64,
    /// When the piece before that was written.
    pub kept_until_ms: Option<u64>,
    /// How many of the nodes could still be read.
    pub readable_nodes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoggedEpoch {
    pub epoch: Epoch,
    pub opened_ms: u64,
    pub log: LogId,
    /// The slot of its last merged piece, or of its opening. That and all later slots stay.
    pub anchor: u64,
    pub end: Option<EpochEnd>,
}

/// Its pieces have lower numbers, and lie in earlier slots.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochEnd {
    pub piece: u64,
    pub slot: u64,
}

/// Where the piece with some number lies, if there is one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Home {
    Folder { end: Option<u64> },
    Log(LoggedEpoch),
    Nowhere,
}

impl Epochs {
    /// For a piece that is not merged.
    pub fn home_of(&self, piece: u64) -> Home {
        if self.folder_end.is_none_or(|end| piece < end) {
            return Home::Folder { end: self.folder_end };
        }
        let holds = |logged: &&LoggedEpoch| logged.end.is_none_or(|end| piece < end.piece);
        self.unmerged.iter().find(holds).map_or(Home::Nowhere, |&logged| Home::Log(logged))
    }

    pub fn find(&self, id: u64) -> Option<&LoggedEpoch> {
        self.unmerged.iter().find(|logged| logged.epoch.id == id)
    }

    pub fn open(&self) -> Option<&LoggedEpoch> {
        self.unmerged.last().filter(|last| last.end.is_none())
    }

    pub fn is_open(&self, id: u64) -> bool {
        self.open().is_some_and(|open| open.epoch.id == id)
    }

    /// Ends the folder's slots or the open epoch before this `piece`. The one before that lies in the `last` place.
    pub fn end_at(&mut self, piece: u64, last: Option<Place>) {
        self.folder_end.get_or_insert(piece);
        if let Some(open) = self.unmerged.last_mut().filter(|last| last.end.is_none()) {
            assert!(open.epoch.start < piece, "an epoch has at least its fence");
            let last = last.filter(|_| open.epoch.start + 1 < piece).map_or(0, |place| place.slot);
            open.end = Some(EpochEnd { piece, slot: last.max(open.anchor) + 1 });
        }
    }

    /// The same for any unmerged `piece`. Later epochs are forgotten.
    pub fn cut_at(&mut self, piece: u64, last: Option<Place>) {
        self.folder_end = self.folder_end.filter(|&end| end < piece);
        self.unmerged.retain(|logged| logged.epoch.start < piece);
        if let Some(logged) = self.unmerged.last_mut() {
            logged.end.take_if(|end| end.piece > piece);
        }
        self.end_at(piece, last);
    }

    /// For a merge that raises the floor over a piece of this `epoch` in this `place`.
    pub fn move_anchor(&mut self, epoch: u64, place: Place) {
        self.unmerged
            .iter_mut()
            .filter(|logged| logged.epoch.id == epoch)
            .for_each(|logged| logged.anchor = place.slot);
    }

    pub fn forget_merged(&mut self, floor: u64) {
        self.unmerged.retain(|logged| logged.end.is_none_or(|end| floor < end.piece));
    }
}

impl LoggedEpoch {
    /// Its first piece, which holds nothing. Stored in the partition's folder, it is the epoch's **receipt**: it shows a
    /// manifest from before the epoch to be too old, and says for good where the epoch began.
    pub fn receipt(&self) -> File {
        let LogId { writer, serial } = self.log;
        let voucher = Some(Voucher { witness: writer, count: serial.into() });
        let header =
            SlotHeader { voucher, ..SlotHeader::fence(self.epoch, SlotKind::Receipt, self.opened_ms) };
        FileWriter::default().finish(Some(header), self.epoch.id)
    }
}

impl SlotHeader {
    pub fn log_of_receipt(&self) -> Option<LogId> {
        let Voucher { witness, count } = self.voucher.filter(|_| self.kind == SlotKind::Receipt)?;
        Some(LogId { writer: witness, serial: count.try_into().ok()? })
    }
}
