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
