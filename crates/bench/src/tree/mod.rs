//! The benchmark's trees, as pure functions: a node's parent and events follow from the seed and its
//! place, so nothing here grows with the number of nodes.
//!
//! A tree is a list of segments, each a [`Grid`] with streams of its own: a trunk if the shape is shallow,
//! the history, and during a phase with writers, a live segment that continues the history.

mod events;
mod grid;
mod irregular;
mod plan;
mod shapes;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::ops::Range;

use rand::Rng;
use rootline_protocol::{Batch, NodeId, Payloads};
use serde::{Deserialize, Serialize};

pub use events::{Kinds, LARGE_DUMP};
pub use grid::{BLOCK_NODES, Grid, Place};
pub use plan::{Spec, live_grid};
pub use shapes::Shape;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tree {
    pub spec: Spec,
    pub segments: Vec<Segment>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    pub grid: Grid,
    pub stage: Stage,
    /// Makes the segment's random draws its own.
    pub salt: u64,
    /// The first id of each stream, once they are open.
    pub first_ids: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Trunk,
    History,
    Live,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub segment: usize,
    pub place: Place,
}

/// Consecutive nodes of one stream: the contents of one batch.
#[derive(Clone, Debug)]
pub struct Slice {
    pub segment: usize,
    pub stream: usize,
    pub sequences: Range<u64>,
}

/// How a path lies in the streams.
pub struct PathSpread {
    pub depth: u64,
    pub writer_changes: u64,
    pub blocks: u64,
}

impl Tree {
    /// This tree and a live segment written to these streams.
    pub fn with_live(&self, grid: Grid, first_ids: Vec<NodeId>) -> Tree {
        // Ids are never reused, so no two live segments of a tree have the same events or keys.
        let salt = mix(self.spec.seed, first_ids[0]);
        let mut tree = self.clone();
        tree.segments.push(Segment { grid, stage: Stage::Live, salt, first_ids });
        tree
    }

    /// The index of the history among the segments.
    pub fn history(&self) -> usize {
        usize::from(self.spec.shape.has_trunk())
    }

    /// The nodes that are loaded before anything is measured.
    pub fn loaded_nodes(&self) -> u64 {
        self.segments[..=self.history()].iter().map(|segment| segment.grid.nodes()).sum()
    }

    pub fn id(&self, node: Node) -> NodeId {
        let segment = &self.segments[node.segment];
        let (stream, sequence) = segment.grid.address(node.place);
        segment.first_ids[stream] + sequence
    }

    /// The node, its parent, and so on up to its root.
    pub fn ancestry(&self, node: Node) -> impl Iterator<Item = Node> {
        std::iter::successors(Some(node), |&node| self.parent(node))
    }

    /// The batch, and for each other stream of the segment that holds a parent of it, how many of that
    /// stream's nodes must be acknowledged before the batch is sent.
    pub fn batch(&self, slice: &Slice) -> (Batch, Vec<(usize, u64)>) {
        let segment = &self.segments[slice.segment];
        let count = (slice.sequences.end - slice.sequences.start) as usize;
        let mut batch = Batch {
            first_id: segment.first_ids[slice.stream] + slice.sequences.start,
            parents: Vec::with_capacity(count),
            payloads: Payloads::with_capacity(count, count * 96),
        };
        let (mut needs, mut scratch) = (Vec::new(), events::Scratch::default());
        for place in segment.grid.places(slice.stream, slice.sequences.clone()) {
            let node = Node { segment: slice.segment, place };
            let parent = self.parent(node).map(|parent| {
                let home = &self.segments[parent.segment];
                let (stream, sequence) = home.grid.address(parent.place);
                if parent.segment == slice.segment && stream != slice.stream {
                    needs.push((stream, sequence + 1));
                }
                home.first_ids[stream] + sequence
            });
            batch.parents.push(parent);
            self.push_payload(node, Kinds::All, &mut scratch, &mut batch.payloads);
        }
        needs.sort_unstable_by(|a, b| b.cmp(a));
        needs.dedup_by_key(|(stream, _)| *stream);
        (batch, needs)
    }

    /// The keys and events of these nodes.
    pub fn payloads(&self, nodes: &[Node], kinds: Kinds) -> Payloads {
        let (mut payloads, mut scratch) = (Payloads::default(), events::Scratch::default());
        nodes.iter().for_each(|&node| self.push_payload(node, kinds, &mut scratch, &mut payloads));
        payloads
    }

    /// A random end of a rollout in the deepest fifth of the history.
    pub fn deep_leaf(&self, rng: &mut impl Rng) -> Node {
        let grid = &self.segments[self.history()].grid;
        let first = if self.spec.shape.has_trunk() { 0 } else { grid.generations * 4 / 5 };
        loop {
            let place = Place {
                generation: rng.random_range(first..grid.generations),
                lane: rng.random_range(0..grid.lanes),
                offset: rng.random_range(0..grid.width),
            };
            let node = Node { segment: self.history(), place };
            if self.is_deep_leaf(node) {
                return node;
            }
        }
    }

    pub fn spread(&self, leaf: Node) -> PathSpread {
        let (mut nodes, mut writers, mut writer, mut blocks) = (0, 0, None, HashSet::new());
        for node in self.ancestry(leaf) {
            let (stream, sequence) = self.segments[node.segment].grid.address(node.place);
            nodes += 1;
            writers += u64::from(writer.replace((node.segment, stream)) != writer);
            blocks.insert((node.segment, stream, sequence / BLOCK_NODES));
        }
        PathSpread { depth: nodes - 1, writer_changes: writers - 1, blocks: blocks.len() as u64 }
    }
}

/// A random number that depends only on `seed` and `value` (SplitMix64).
fn mix(seed: u64, value: u64) -> u64 {
    let mut x = seed.wrapping_add(value.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// Scales a random number to `0..bound`.
fn below(random: u64, bound: u64) -> u64 {
    ((u128::from(random) * u128::from(bound)) >> 64) as u64
}
