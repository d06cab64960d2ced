//! A second record of how long a log is. It covers every commit that was acknowledged.

use serde::{Deserialize, Serialize};

use super::epoch::Epoch;
use super::file::Voucher;
use super::record::{Record, Versioned};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogEnd {
    pub version: u64,
    /// The slots before this one were committed.
    pub end: u64,
    /// These two tell a stray record, as they do a stray slot.
    pub epoch: Epoch,
    pub voucher: Voucher,
}

impl Record for LogEnd {
    const MAGIC: [u8; 4] = *b"RLLE";
}

impl Versioned for LogEnd {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}
