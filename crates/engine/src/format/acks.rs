//! How far a log is acknowledged. It lies apart from the slots, so that it shows their loss.

use serde::{Deserialize, Serialize};

use super::record::{Record, Versioned};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Acks {
    pub version: u64,
    /// No epoch needs an earlier slot.
    pub start: u64,
    /// The slots before this one were saved. No piece of a later one is acknowledged until some key says so.
    pub end: u64,
    /// The writer takes turns at so many keys.
    pub keys: u8,
}

impl Record for Acks {
    const MAGIC: [u8; 4] = *b"RLAK";
    const VERSION: u16 = 9;
}

impl Versioned for Acks {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}
