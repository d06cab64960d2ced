//! The skiptree: an index in which every root-to-leaf path is a skip list.
//!
//! A node's **level** is the number of trailing zeros of a salted hash of its id. Level k holds the
//! nodes of level k or more, so each level is half of the one below, whatever the tree's shape. A node's
//! **link** at level k is its nearest ancestor of level k or more, and its **tower** is all its links.
//!
//! Take this path, which passes through four blocks (`|` marks where it leaves one for the next):
//!
//! ```text
//! level 3       b
//! level 2       b               f
//! level 1       b       d       f       h
//! level 0   a   b | c   d   e | f   g | h   i
//! depth     0   1   2   3   4   5   6   7   8
//! ```
//!
//! The tower of `h` is `g, f, b`: its parent, then each ancestor that is higher than all before it. A
//! child's tower is its parent's, less the links that the parent is as high as, plus the parent. So ingest
//! needs one lookup, of the parent, and a block stores a tower only where a path enters it.
//!
//! The **trail** of `h` is `g, e, b`: the nodes at which the path left its last few blocks. A tower
//! halves what is unknown; a trail names the nearest blocks outright, and those are the ones that a query
//! always has to read.
//!
//! A full trail **starts** again, and an entry also lists the last few starts. Where nearly every node is an
//! entry, only those with a full trail are stored whole. The others are **thin**: they keep their trail and
//! anchors, and whoever needs their tower gets it from the entry at the trail's start, one lookup further. A child of
//! an old node is thin too, with a trail of only its parent, if ingest has remembered no more than that parent's depth.
//!
//! To find the path to `i`, a [`Descent`] reads `i`'s block, which gives `h, i` and names `g, f, e, b`.
//! It reads their blocks in one batch, and has the whole path. On a long path each block names more
//! ancestors, at every scale, so the number of batches is logarithmic in the length.
//!
//! What always holds:
//! - Links name only true ancestors, with their depths. They never change, so any copy of one is right.
//! - A block's entry always links to its parent. The other links only make a descent parallel.
//! - Levels depend on ids and not on depths: a million siblings are promoted independently.

mod ancestry;
mod coverage;
mod descent;
mod packed;
mod stored;
mod tag;
mod topology;

pub use ancestry::{Ancestry, Link};
pub use coverage::Coverage;
pub use descent::{Descent, Lookup};
pub use packed::{PackedBlock, Packer};
use rootline_protocol::NodeId;
pub use stored::{STORED_LEVELS, SpanKey, StoredLevels};
pub use tag::{RawLabel, Tag};
pub use topology::{IdRuns, Topology};

/// A tree's level function.
#[derive(Clone, Copy, Debug)]
pub struct Levels {
    /// Random for each tree, so that no pattern of ids can flatten the index.
    pub salt: u64,
}

impl Levels {
    pub fn of(self, id: NodeId) -> u32 {
        crate::base::id::mix(id ^ self.salt).trailing_zeros()
    }
}
