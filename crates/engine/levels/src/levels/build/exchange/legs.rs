//! Cuts a stretch into **legs**: pieces that each end at a node which the stretch is known to pass. Does no I/O.

use itertools::Itertools;
use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::Lot;
use crate::skiptree::Link;

/// So many `nodes` of a path, which end with `last`. A leg of none asks what the block says of a stretch's top.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leg {
    pub last: Link,
    pub nodes: u32,
    pub lot: Lot,
    /// Of its last node, among those of the lot.
    pub index: u32,
    /// A guess at each payload.
    pub node_bytes: u32,
}

/// Consecutive ids of a leg. The first goes with it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chain {
    pub lot: Lot,
    /// Of its first node.
    pub index: u32,
    pub nodes: u32,
}

#[derive(Default)]
pub struct Legs {
    /// Each lies in one block.
    pub short: Vec<Leg>,
    pub long: Vec<Leg>,
}

impl Legs {
    /// Adds a leg, cut at the `known` nodes. Below the start of a trail, those are all at which it leaves a block.
    pub fn add(&mut self, whole: Leg, known: &[Link], trail_start: Option<Link>) {
        let first_depth = whole.last.depth + 1 - whole.nodes;
        let inside =
            known.iter().copied().filter(|link| (first_depth..whole.last.depth).contains(&link.depth));
        let mut start = first_depth;
        for last in inside.sorted_unstable().dedup().chain([whole.last]) {
            let nodes = last.depth + 1 - std::mem::replace(&mut start, last.depth + 1);
            let leg = Leg { last, nodes, index: whole.index - (whole.last.depth - last.depth), ..whole };
            if nodes == 1 || Some(last) > trail_start { self.short.push(leg) } else { self.long.push(leg) }
        }
    }
}

impl Leg {
    /// Adds its chains in the block that begins at `first`, and has these `Topology::steps`.
    pub fn follow(self, first: NodeId, steps: &[u16], chains: &mut Vec<(NodeId, Chain)>) {
        let (mut id, mut nodes) = (self.last.id, 0);
        for above in 0..self.nodes {
            let step = steps[(id - first) as usize];
            nodes += 1;
            if step != 1 || above + 1 == self.nodes {
                let nodes = std::mem::take(&mut nodes);
                chains.push((id, Chain { lot: self.lot, index: self.index - above, nodes }));
            }
            if step == 0 {
                return;
            }
            id -= u64::from(step);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn link(depth: u32) -> Link {
        Link { depth, id: 1000 + u64::from(depth) }
    }

    fn leg(depth: u32, nodes: u32) -> Leg {
        Leg { last: link(depth), nodes, lot: Lot::default(), index: depth + 500, node_bytes: 1 }
    }

    #[test]
    fn legs_cover_their_stretch_once_and_are_long_only_above_the_trail() {
        let mut legs = Legs::default();
        legs.add(leg(40, 30), &[5, 10, 11, 20, 30, 34].map(link), Some(link(30)));
        assert_eq!(legs.short, [leg(11, 1), leg(34, 4), leg(40, 6)]);
        assert_eq!(legs.long, [leg(20, 9), leg(30, 10)]);
    }

    #[test]
    fn a_leg_is_followed_through_forks_and_no_further_than_its_block() {
        let follow = |nodes| {
            let mut chains = Vec::new();
            leg(6, nodes).follow(1000, &[0, 0, 1, 1, 3, 1, 1], &mut chains);
            chains.into_iter().map(|(id, chain)| (id, chain.index, chain.nodes)).collect_vec()
        };
        assert_eq!(follow(2), [(1005, 505, 2)]);
        assert_eq!(follow(6), [(1004, 504, 3), (1001, 503, 1)]);
    }
}
