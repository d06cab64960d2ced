//! The record of a tree's backup. Replacing it is the backup's commit.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::record::{Record, Versioned};
use super::{after_header, upgrade};
use crate::base::wire::unframe;

/// It holds other records encoded, so that each is read as in a store, whichever version wrote it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BackupRecord {
    pub version: u64,
    /// When the snapshot was taken, by the clock of the program that took it.
    pub unix_ms: u64,
    pub nodes: u64,
    pub descriptor: Bytes,
    /// Of each partition: its manifest, and the nonces of the slots from its floor on.
    pub partitions: Vec<(Bytes, Vec<u64>)>,
    /// The sum of the ids of the epochs in which the logs end.
    pub history: u64,
}

impl Record for BackupRecord {
    const MAGIC: [u8; 4] = *b"RLBK";
    const VERSION: u16 = 4;

    fn decode(bytes: &[u8]) -> Option<Self> {
        upgrade::extended(after_header(unframe(bytes)?, Self::MAGIC, Self::VERSION)?, 0u64)
    }
}

impl Versioned for BackupRecord {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

/// Gives an incarnation to the restores of one snapshot, which all write the same bytes there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RestoreClaim {
    pub version: u64,
    /// A hash of the backup's record. Set once.
    pub snapshot: Option<u64>,
}

impl Record for RestoreClaim {
    const MAGIC: [u8; 4] = *b"RLRC";
    const VERSION: u16 = 5;
}

impl Versioned for RestoreClaim {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}
