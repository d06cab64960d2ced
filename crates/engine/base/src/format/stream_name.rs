//! The stream that a name stands for, in one incarnation of a tree.

use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::record::{Record, Versioned};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamName {
    pub version: u64,
    /// Set once.
    pub first_id: Option<NodeId>,
}

impl Record for StreamName {
    const MAGIC: [u8; 4] = *b"RLSN";
}

impl Versioned for StreamName {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}
