//! Where the slots in a partition's folder end. Formats 5 to 7 wrote it for each commit, and a restore or a partition's
//! first commit still writes it once.

use serde::{Deserialize, Serialize};

use crate::format::epoch::Epoch;
use crate::format::file::Voucher;
use crate::format::record::{Record, Versioned};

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
