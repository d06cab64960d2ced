//! A node's own object in each store.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::record::{Record, Versioned};
use super::{after_header, old};
use crate::base::wire::unframe;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredWitness {
    version: u64,
    pub count: u64,
    /// For each of the node's logs, by its serial number: the slots before this one were saved. Only formats 8 and 9
    /// filled it, and formats 4 to 7 end before it.
    pub log_ends: BTreeMap<u32, u64>,
}

impl StoredWitness {
    /// The version that 0.9.0 gave to the witnesses of earlier nodes, so that those could not read them.
    const OF_AN_EARLIER_RELEASE: u16 = 9;
}

impl Record for StoredWitness {
    const MAGIC: [u8; 4] = *b"RLWI";

    fn decode(bytes: &[u8]) -> Option<Self> {
        old::extended(
            after_header(unframe(bytes)?, Self::MAGIC, Self::OF_AN_EARLIER_RELEASE)?,
            BTreeMap::<u32, u64>::new(),
        )
    }
}

impl Versioned for StoredWitness {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}
