//! What users have said about a project's bugs. It is not derived, and outlives the project's trees.

use rootline_protocol::{Rule, Signature, Status, Trees};
use serde::{Deserialize, Serialize};

use super::record::{Record, Versioned};

/// In both lists, later entries win.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProjectRecord {
    version: u64,
    /// Each with the trees on which its author had the right to set it.
    pub rules: Vec<(Trees, Vec<Rule>)>,
    pub marks: Vec<StoredMark>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredMark {
    pub signature: Signature,
    pub status: Status,
    pub link: Option<String>,
    /// Only those who may read this tree see it.
    pub tree: String,
    /// The trees on which its author had the right to make it.
    pub scope: Trees,
    pub marked_ms: u64,
    /// A fixed bug has returned if it has a crash that was committed later than this.
    pub fixed_after_ms: u64,
}

impl Record for ProjectRecord {
    const MAGIC: [u8; 4] = *b"RLPJ";
}

impl Versioned for ProjectRecord {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}
