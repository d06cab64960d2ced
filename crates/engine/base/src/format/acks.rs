//! How far a log is acknowledged. It lies apart from the slots, so that it shows their loss.
//!
//! Each **section** of a log has a record of its own, since a store with versioning slows down on a name that is replaced for ever.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::record::{Record, Versioned};
use super::{after_header, old};
use crate::base::wire::unframe;

pub const SECTION_SLOTS: u64 = 128;

/// The first slot of the section that has this one.
pub fn section_of(slot: u64) -> u64 {
    slot - slot % SECTION_SLOTS
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Acks {
    pub version: u64,
    /// No epoch needs an earlier slot.
    pub start: u64,
    /// The slots before this one were saved. No piece of a later one is acknowledged until some key says so.
    /// It is 0 in a **blank**, which holds a key until its first use.
    pub end: u64,
    /// The writer has so many keys.
    pub keys: u8,
    /// Format 9 ends before it, and has only the first section's keys for the whole log.
    pub last_pieces: Option<LastPieces>,
    /// The end that the store had confirmed for each key when this write began. A record may end before it.
    pub follows: BTreeMap<u8, u64>,
}

impl Acks {
    /// `None` unless it may have landed in an older copy of the store, by all `keys` of its section as they were read after it.
    /// Such a copy lacks these slots: from the last whose record is undone, to the last that was recorded before this write.
    pub fn slots_if_late(&self, keys: &[Acks]) -> Option<Range<u64>> {
        let is_older = |&(&key, &end): &_| {
            keys.get(usize::from(key)).is_some_and(|now| now.version > 0 && now.end < end)
        };
        let undone = self.follows.iter().filter(is_older).map(|(_, end)| end).max()?;
        Some(undone - 1..*self.follows.values().max()?)
    }
}

/// For the epochs with pieces in a section, by the low bits of their ids: after how many of its slots they have no more.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastPieces(BTreeMap<u32, u8>);

impl LastPieces {
    /// In the order of the slots.
    pub fn note(&mut self, epoch: u64, slot: u64) {
        self.0.insert(epoch as u32, (slot % SECTION_SLOTS + 1) as u8);
    }

    /// Whether the epoch may have a piece in this slot, or later in the section.
    pub fn may_follow(&self, epoch: u64, slot: u64) -> bool {
        self.0.get(&(epoch as u32)).is_some_and(|&slots| u64::from(slots) > slot % SECTION_SLOTS)
    }
}

impl Record for Acks {
    const MAGIC: [u8; 4] = *b"RLAK";
    const VERSION: u16 = 10;

    fn decode(bytes: &[u8]) -> Option<Self> {
        old::extended(
            after_header(unframe(bytes)?, Self::MAGIC, Self::VERSION)?,
            (None::<LastPieces>, BTreeMap::<u8, u64>::new()),
        )
    }
}

impl Versioned for Acks {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}
