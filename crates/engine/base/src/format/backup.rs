//! The record of a tree's backup. Replacing it is the backup's commit.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::record::{Record, Versioned, framed};
use super::{after_header, old};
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
    /// Of each partition: the nonce of each fence by its number. The folder may also have other histories' fences.
    pub fences: Vec<BTreeMap<u64, u64>>,
    /// For an object whose key another history had taken, the key under which it is.
    pub displaced: BTreeMap<String, String>,
    /// The partitions' files are in the folder of the tree's salt plus this.
    pub generation: u64,
    /// The last snapshot from before each pruning that has had one, oldest first. They follow the other fields.
    #[serde(skip)]
    pub before_prunings: Vec<BackupRecord>,
}

impl Record for BackupRecord {
    const MAGIC: [u8; 4] = *b"RLBK";
    const VERSION: u16 = 9;

    fn encode(&self) -> Bytes {
        framed(Self::MAGIC, Self::VERSION, &(self, &self.before_prunings))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let record = unframe(bytes)?;
        if let Some(fields) = after_header(record, Self::MAGIC, 5) {
            return old::extended(fields, [0u8; 4]);
        }
        let (last, before_prunings) =
            postcard::from_bytes(after_header(record, Self::MAGIC, Self::VERSION)?).ok()?;
        Some(BackupRecord { before_prunings, ..last })
    }
}

impl Versioned for BackupRecord {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

/// The data files of one partition of a backup that were read back sound.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileChecks {
    /// All were read after the tree was closed.
    pub is_closed: bool,
    /// The one that was read the longest ago is first.
    pub files: Vec<FileCheck>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileCheck {
    /// A hash of the object's key, size, time and version, as a listing gave them.
    pub print: u64,
    pub bytes: u64,
    pub unix_ms: u64,
}

impl Record for FileChecks {
    const MAGIC: [u8; 4] = *b"RLFC";
    const VERSION: u16 = 11;
}

/// Gives an incarnation to the restores of one history, which write the same bytes under the same keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RestoreClaim {
    pub version: u64,
    /// The latest, which alone may be published. `None` once the incarnation has been a tree.
    pub snapshot: Option<BackupRecord>,
}

impl RestoreClaim {
    pub const ENDED: RestoreClaim = RestoreClaim { version: 1, snapshot: None };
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
