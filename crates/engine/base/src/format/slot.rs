//! A slot of a node's log: one piece for each partition that had work.
//!
//! ```text
//! prelude | directory | piece | piece | ...
//! ```
//!
//! A piece is a whole [`super::file`]. A **fence** is a prelude alone.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::after_header;
use super::file::Extent;
pub use super::file::PRELUDE_BYTES;
use super::names::{LogId, PartitionKey, Place};
use super::soundness::if_sound;
use crate::base::wire::{frame, unframe};

const MAGIC: [u8; 4] = *b"RLLS";
const VERSION: u16 = 8;

/// What one of a place's keys holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prelude {
    Fence,
    /// No two requests have the same nonce, so it tells a copy that has lasted from one that has landed again.
    Slot {
        nonce: u64,
        directory_end: u32,
    },
}

impl Prelude {
    pub fn encode(self) -> Bytes {
        let (nonce, end) = match self {
            Prelude::Fence => (0, 0),
            Prelude::Slot { nonce, directory_end } => (nonce, directory_end),
        };
        frame([&MAGIC[..], &VERSION.to_le_bytes(), &nonce.to_le_bytes(), &end.to_le_bytes()].concat()).into()
    }

    pub fn decode(object: &[u8]) -> Option<Prelude> {
        let fields = after_header(unframe(object.get(..PRELUDE_BYTES as usize)?)?, MAGIC, VERSION)?;
        let (nonce, end) = fields.split_first_chunk()?;
        Some(match u32::from_le_bytes(end.try_into().ok()?) {
            0 => Prelude::Fence,
            directory_end => Prelude::Slot { nonce: u64::from_le_bytes(*nonce), directory_end },
        })
    }

    pub fn nonce(self) -> Option<u64> {
        if let Prelude::Slot { nonce, .. } = self { Some(nonce) } else { None }
    }
}

/// Whether a listed key of a log holds a fence.
pub fn is_fence(bytes: u64) -> bool {
    bytes == u64::from(PRELUDE_BYTES)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    pub place: Place,
    /// It **vouches** for the slots before this one, which were saved when it was cut.
    pub saved: u64,
    /// A store that has the slots from here to this one has not gone back to before an earlier one.
    pub reach: u64,
    pub entries: Vec<Entry>,
}

/// A piece. One with no bytes is its epoch's opening.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub epoch: EpochKey,
    pub number: u64,
    /// Stored extents count from the end of the directory. These count from the start of the slot.
    pub extent: Extent,
    /// Both count from the start of the piece.
    pub index_end: u32,
    pub heads_end: u32,
}

/// Names an epoch in its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EpochKey {
    pub partition: PartitionKey,
    pub id: u64,
}

/// A slot but for its prelude, which each request makes anew.
#[derive(Clone)]
pub struct Body {
    pub directory_end: u32,
    pub parts: Vec<Bytes>,
}

impl Body {
    pub fn of(object: &Bytes) -> Option<Body> {
        Directory::decode(object)?;
        let Prelude::Slot { directory_end, .. } = Prelude::decode(object)? else { return None };
        Some(Body { directory_end, parts: vec![object.slice(PRELUDE_BYTES as usize..)] })
    }

    pub fn byte_len(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }
}

impl Directory {
    /// Lays the pieces out, and gives each an entry with its extent.
    pub fn assemble(self, pieces: Vec<(Entry, Bytes)>) -> (Directory, Body) {
        let (mut entries, mut parts): (Vec<Entry>, Vec<Bytes>) = pieces.into_iter().unzip();
        let mut start = 0;
        for (entry, bytes) in entries.iter_mut().zip(&parts) {
            entry.extent = Extent { start, len: bytes.len() as u32 };
            start = entry.extent.end();
        }
        let directory = Directory { entries, ..self };
        let encoded = frame(postcard::to_stdvec(&directory).expect("a directory is plain data"));
        let directory_end = PRELUDE_BYTES + encoded.len() as u32;
        parts.insert(0, encoded.into());
        parts.retain(|part| !part.is_empty());
        (directory.shifted(directory_end), Body { directory_end, parts })
    }

    /// From the start of a slot.
    pub fn decode(slot: &[u8]) -> Option<Directory> {
        let Prelude::Slot { directory_end, .. } = Prelude::decode(slot)? else { return None };
        let encoded = unframe(slot.get(PRELUDE_BYTES as usize..directory_end as usize)?)?;
        Some(postcard::from_bytes::<Directory>(encoded).ok()?.shifted(directory_end))
    }

    fn shifted(mut self, bytes: u32) -> Directory {
        self.entries
            .iter_mut()
            .for_each(|entry| entry.extent.start = entry.extent.start.saturating_add(bytes));
        self
    }
}

/// The last few acknowledged slots of a log, with their copies. A store that has one of these copies of each has
/// not gone back to before any earlier slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub log: LogId,
    pub first: u64,
    pub replicas: Vec<[Replica; 2]>,
}

/// One copy of a slot, as its writer has seen it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replica {
    /// Which of its place's keys holds it.
    pub key: u8,
    pub nonce: u64,
}

impl Mark {
    pub fn end(&self) -> u64 {
        self.first + self.replicas.len() as u64
    }
}

/// Whether this is a whole slot, with every checksum right.
pub fn is_sound(slot: &Bytes) -> bool {
    let Some(Directory { entries, .. }) = Directory::decode(slot) else { return false };
    let is_sound = |extent: Extent| extent.len == 0 || extent.within(slot, 0).and_then(if_sound).is_some();
    entries.last().is_none_or(|last| last.extent.end() as usize == slot.len())
        && entries.iter().all(|entry| is_sound(entry.extent))
}
