//! What triage said of a tree before it was pruned. Unlike a table of bugs, it cannot be found again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rootline_protocol::{NodeId, Rule, Signature};
use serde::{Deserialize, Serialize};

use super::after_header;
use super::bug_table::{Commit, Renamings};
use super::old::extended;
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
    /// When the last node that is no local copy was committed, and the last that is no copy at all. Formats 8 and 9 lack them.
    pub last_runs_ms: [Option<u64>; 2],
    /// By kind and bug: its newest crashes of those two sorts, unless they are its newest of all. They are unknown for a bug
    /// that is not listed.
    pub runs_before_copies: BTreeMap<String, BTreeMap<Signature, Vec<Commit>>>,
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
    const VERSION: u16 = 12;

    fn decode(bytes: &[u8]) -> Option<Self> {
        let record = unframe(bytes)?;
        if let Some(fields) = after_header(record, Self::MAGIC, 8) {
            return postcard::from_bytes::<OldFindings>(fields).ok().map(Into::into);
        }
        match after_header(record, Self::MAGIC, 9) {
            Some(fields) => extended(fields, ([None::<u64>; 2], BTreeMap::<(), ()>::new())),
            None => postcard::from_bytes(after_header(record, Self::MAGIC, Self::VERSION)?).ok(),
        }
    }
}

#[test]
fn the_bytes_of_formats_8_9_and_12_stay_readable() {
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
    assert_eq!(decode(before, b"\x01\x05crash\x01\x02{}\x01\x01\x01k\0").as_ref(), Some(&new));
    let runs_before_copies = [("c".into(), BTreeMap::new())].into();
    let newest = StoredFindings { last_runs_ms: [Some(7), None], runs_before_copies, ..new };
    let before = b"RLFI\x0c\0\x01\x01\x01\0\x01m\x01\x05crash\x01\x01x";
    assert_eq!(decode(before, b"\x01\x05crash\x01\x02{}\x01\x01\x01k\0\x01\x07\0\x01\x01c\0"), Some(newest));
}
