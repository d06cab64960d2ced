//! What triage said of a tree before it was pruned. Unlike a table of bugs, it cannot be found again.

use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::record::Record;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredFindings {
    /// The fingerprint of the rules that have made the texts.
    pub rules: u64,
    /// Only if crashes were removed.
    pub bugs: Vec<StoredBug>,
    /// The API's replies for the largest bugs, in JSON, to which later versions only add.
    pub causes: Vec<String>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredBug {
    pub text: String,
    pub count: u64,
    /// The era, time, slot and id of the first crash, and of the newest.
    pub commits: [[u64; 4]; 2],
    pub shallowest: (u32, NodeId),
}

impl Record for StoredFindings {
    const MAGIC: [u8; 4] = *b"RLFI";
    const VERSION: u16 = 8;
}

#[test]
fn the_bytes_of_format_8_stay_as_they_are() {
    let bug = StoredBug {
        text: "x".into(),
        count: 2,
        commits: [[3, 4, 5, 6], [7, 8, 9, 10]],
        shallowest: (11, 12),
    };
    let stored = crate::base::wire::frame(
        [&b"RLFI\x08\0\x01\x01\x01x"[..], &Vec::from_iter(2..=12), b"\x01\x02{}"].concat(),
    );
    assert_eq!(
        StoredFindings::decode(&stored),
        Some(StoredFindings { rules: 1, bugs: vec![bug], causes: vec!["{}".into()] })
    );
}
