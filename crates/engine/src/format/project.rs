//! What users have said about a project's bugs. It is not derived, and outlives the project's trees.

use std::collections::BTreeMap;

use itertools::Itertools;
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

impl ProjectRecord {
    pub fn catch_up(&mut self, other: &ProjectRecord) {
        if self.version < other.version {
            self.clone_from(other);
        }
    }

    /// The same for the copy, so that the swap which writes it gives it the original's version.
    pub fn follow(&mut self, original: &ProjectRecord) {
        if self.version < original.version {
            *self = ProjectRecord { version: original.version - 1, ..original.clone() };
        }
    }

    /// Puts it last, in the place of those that nobody can see any more.
    pub fn add_mark(&mut self, mark: &StoredMark) {
        // An attempt whose reply was lost has added it, and another mark may have followed.
        if !self.marks.contains(mark) {
            self.marks.retain(|earlier| !mark.hides(earlier));
            self.marks.push(mark.clone());
        }
    }

    /// Adds those of another copy of this record, each at its time.
    pub fn add_marks(&mut self, others: &[StoredMark]) {
        let mut by_bug = BTreeMap::<_, Vec<_>>::new();
        for mark in std::mem::take(&mut self.marks)
            .iter()
            .merge_by(others, |own, other| own.marked_ms <= other.marked_ms)
        {
            let earlier = by_bug.entry(mark.signature).or_default();
            earlier.retain(|earlier| !mark.hides(earlier));
            earlier.push(mark.clone());
        }
        self.marks = by_bug.into_values().kmerge_by(|a, b| a.marked_ms < b.marked_ms).collect();
    }
}

impl StoredMark {
    fn hides(&self, earlier: &StoredMark) -> bool {
        (self.signature, &self.tree) == (earlier.signature, &earlier.tree)
            && (self.scope.is_all() || self.scope == earlier.scope)
    }
}

impl Record for ProjectRecord {
    const MAGIC: [u8; 4] = *b"RLPJ";
}

impl Versioned for ProjectRecord {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

#[test]
fn a_stored_project_stays_readable() {
    let mark = StoredMark {
        signature: Signature(0xab),
        status: Status::Fixed,
        link: Some("http://t/7".into()),
        tree: "raft-1".into(),
        scope: Trees::All,
        marked_ms: 9,
        fixed_after_ms: 8,
    };
    let rules = vec![Rule::Mask("m".into()), Rule::Keep("k".into()), Rule::Only("o".into())];
    let known = StoredMark { status: Status::Known, link: None, ..mark.clone() };
    let record = ProjectRecord {
        version: 3,
        rules: vec![(Trees::Only(vec!["raft-*".into()]), rules)],
        marks: vec![mark, known],
    };
    let stored = b"RLPJ\x01\x00\x03\x01\x01\x01\x06raft-*\x03\x00\x01m\x01\x01k\x02\x01o\x02\
        \x1000000000000000ab\x02\x01\x0ahttp://t/7\x06raft-1\x00\x09\x08\
        \x1000000000000000ab\x01\x00\x06raft-1\x00\x09\x08";
    assert_eq!(ProjectRecord::decode(&crate::base::wire::frame(stored.to_vec())), Some(record));
}
