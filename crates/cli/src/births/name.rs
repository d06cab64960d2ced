//! A node's id, together with the tree in which it has that id.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result};
use rootline_protocol::NodeId;
use rootline_protocol::identity::Incarnation;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Nearly all ids that a tree gives. It draws them at random, so two trees seldom share one. Counters lie below, and
/// the hashes of other programs' ids above.
pub const DRAWN_IDS: Range<NodeId> = 1 << 32..1 << 63;

/// A tree's origin, since a restored tree has the same nodes under the same ids. A number below 2^32 is a
/// **placeholder** for a tree that is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TreeName(u64);

impl From<Incarnation> for TreeName {
    fn from(origin: Incarnation) -> TreeName {
        TreeName(origin.0)
    }
}

impl TreeName {
    /// For a file's tree, until the file is recorded.
    pub const UNKNOWN: TreeName = TreeName(0);
    pub(super) const FIRST_PLACEHOLDER: u64 = 1 << 31;

    /// The placeholder for the file that this tree imports in this turn.
    pub fn of_file_in(self, turn: u64) -> TreeName {
        TreeName(TreeName::FIRST_PLACEHOLDER | xxh3_64_with_seed(&turn.to_be_bytes(), self.0) >> 34)
    }

    /// For the births of nodes that came from this tree, but need not have been born there.
    pub fn placeholder(self) -> TreeName {
        if self.is_real() { self.of_file_in(u64::MAX) } else { self }
    }

    pub fn is_real(self) -> bool {
        self.0 >> 32 != 0
    }

    pub fn may_be(self, other: TreeName) -> bool {
        self == other || !self.is_real() || !other.is_real()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub tree: TreeName,
    pub id: NodeId,
}

impl Name {
    pub const TEXT_BYTES: usize = 36;

    /// As in `9f3c01d27be4a586-0461168601842738790`. The length is fixed, so that a cell that is cut short shows.
    pub fn text(self) -> [u8; Name::TEXT_BYTES] {
        let mut text = [b'0'; Name::TEXT_BYTES];
        for (place, digit) in text[..16].iter_mut().enumerate() {
            *digit = b"0123456789abcdef"[(self.tree.0 >> (60 - 4 * place)) as usize & 15];
        }
        let mut digits = itoa::Buffer::new();
        let digits = digits.format(self.id).as_bytes();
        text[Name::TEXT_BYTES - digits.len()..].copy_from_slice(digits);
        text[16] = b'-';
        text
    }
}

impl FromStr for Name {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Name> {
        let parse = || {
            let (tree, id) = text.split_once('-')?;
            Some(Name { tree: TreeName(u64::from_str_radix(tree, 16).ok()?), id: id.parse().ok()? })
        };
        let is_sound = |name: &Name| name.id < DRAWN_IDS.end && name.tree != TreeName::UNKNOWN;
        parse().filter(|name| is_sound(name) && name.text().eq_ignore_ascii_case(text.as_bytes())).with_context(|| {
            format!(
                "the birth {text:?} is not as an export writes it, so it may be cut short or changed; export the nodes \
                 again, or leave the column out with --columns skip=birth"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_birth_is_read_back_unless_it_is_cut(tree in 1..u64::MAX, id in 0..DRAWN_IDS.end, shift in 0..63) {
            let name = Name { tree: TreeName(tree), id: id >> shift };
            let text = String::from_utf8(name.text().into()).unwrap();
            assert_eq!(text.parse::<Name>().unwrap(), name);
            assert!((0..text.len()).all(|length| text[..length].parse::<Name>().is_err()));
        }
    }
}
