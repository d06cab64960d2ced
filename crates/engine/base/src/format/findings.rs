//! What triage said of a tree before it was pruned. Unlike a table of bugs, it cannot be found again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rootline_protocol::{NodeId, Rule};
use serde::{Deserialize, Serialize};

use super::after_header;
use super::bug_table::Renamings;
use super::old::findings::OldFindings;
use super::record::Record;
use crate::base::wire::unframe;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredFindings {
    /// The fingerprint of the rules that have made the texts, and those rules. Format 8 did not record them.
    pub rules: u64,
    pub rule_list: Option<Vec<Rule>>,
    /// By the kind of their crashes, and only if some of those were removed.
    pub bugs: BTreeMap<String, Vec<StoredBug>>,
    /// By kind too: the API's replies for the largest bugs, in JSON, to which later versions only add.
    pub causes: BTreeMap<String, Vec<String>>,
    /// All that the tree had before any pruning. `None` if they were too many to list, and in format 8.
    pub kinds: Option<BTreeSet<String>>,
    /// Of the signatures that were marked under other rules.
    pub renamings: Renamings,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredBug {
    pub text: String,
    pub count: u64,
    /// The era, time, slot and id of the first crash, and of the newest.
    pub commits: [[u64; 4]; 2],
    pub shallowest: (u32, NodeId),
}

impl StoredFindings {
    /// What stands in for lost ones.
    pub fn given_up() -> Bytes {
        StoredFindings::default().encode()
    }
}

impl Record for StoredFindings {
    const MAGIC: [u8; 4] = *b"RLFI";
    const VERSION: u16 = 9;

    fn decode(bytes: &[u8]) -> Option<Self> {
        let record = unframe(bytes)?;
        match after_header(record, Self::MAGIC, 8) {
            Some(fields) => postcard::from_bytes::<OldFindings>(fields).ok().map(Into::into),
            None => postcard::from_bytes(after_header(record, Self::MAGIC, Self::VERSION)?).ok(),
        }
    }
}

#[test]
fn the_bytes_of_formats_8_and_9_stay_readable() {
    let bug = StoredBug {
        text: "x".into(),
        count: 2,
        commits: [[3, 4, 5, 6], [7, 8, 9, 10]],
        shallowest: (11, 12),
    };
    let decode = |before: &[u8], after: &[u8]| {
        StoredFindings::decode(&crate::base::wire::frame([before, &Vec::from_iter(2..=12), after].concat()))
    };
    let (bugs, causes) = ([("crash".into(), vec![bug])].into(), [("crash".into(), vec!["{}".into()])].into());
    let old = StoredFindings { rules: 1, bugs, causes, ..StoredFindings::default() };
    assert_eq!(decode(b"RLFI\x08\0\x01\x01\x01x", b"\x01\x02{}").as_ref(), Some(&old));
    let new = StoredFindings {
        rule_list: Some(vec![Rule::Mask("m".into())]),
        kinds: Some(["k".into()].into()),
        ..old
    };
    let before = b"RLFI\x09\0\x01\x01\x01\0\x01m\x01\x05crash\x01\x01x";
    assert_eq!(decode(before, b"\x01\x05crash\x01\x02{}\x01\x01\x01k\0"), Some(new));
}
