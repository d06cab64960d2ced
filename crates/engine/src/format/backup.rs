//! The record of a tree's backup. Replacing it is the backup's commit.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::record::{Record, Versioned};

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
}

impl Record for BackupRecord {
    const MAGIC: [u8; 4] = *b"RLBK";
}

impl Versioned for BackupRecord {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}
