//! The oldest version of a partition's manifest that still has all its files.

use serde::{Deserialize, Serialize};

use super::record::{Record, Versioned};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Watermark {
    pub version: u64,
    /// Earlier versions of the manifest may need what has been deleted.
    pub least: u64,
    /// The manifest had reached this version before this was written.
    pub reached: u64,
}

impl Record for Watermark {
    const MAGIC: [u8; 4] = *b"RLWM";
    const VERSION: u16 = 5;
}

impl Versioned for Watermark {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}
