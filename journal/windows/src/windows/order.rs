//! Prunes a forest to its trunks, and orders it by heavy paths. Does no I/O.

use rootline_protocol::NodeId;

use super::NONE;
use crate::skiptree::Link;

/// A chain through this many windows of a group is a trunk, even if it has paused since.
const TRUNK_WINDOWS: u8 = 4;
/// A parent whose id is this near is taken to be in the same block.
const BLOCK_NODES: u64 = 64;

/// Nodes are numbered in the order of the input, in which a parent may follow its child.
#[derive(Default)]
pub struct Forest {
    pub ids: Vec<NodeId>,
    pub parents: Vec<u32>,
    /// In order, each with its parent outside.
    pub roots: Vec<(u32, Option<Link>)>,
}

pub struct Sizes {
    /// Children before parents.
    upwards: Vec<u32>,
    /// Of each node: its subtree's size, its heaviest child, that child's size, and its children not yet counted.
    nodes: Vec<[u32; 4]>,
}

/// All but `positions` are indexed by position.
pub struct Ordered {
    pub positions: Vec<u32>,
    pub places: Vec<Placed>,
}

#[derive(Clone, Copy, Default)]
pub struct Placed {
    pub node: u32,
    pub parent: u32,
    pub depth: u32,
    /// The first position of its heavy path.
    pub head: u32,
}

impl Forest {
    pub fn sizes(&self) -> Sizes {
        let mut nodes = vec![[1, NONE, 0, 0]; self.ids.len()];
        self.parents
            .iter()
            .filter(|&&parent| parent != NONE)
            .for_each(|&parent| nodes[parent as usize][3] += 1);
        let mut upwards = Vec::with_capacity(nodes.len());
        for start in (0..nodes.len()).rev() {
            // A node that the scan has not reached waits for it, which keeps the accesses mostly in order.
            let mut node = start;
            while node >= start && nodes[node][3] == 0 {
                upwards.push(node as u32);
                let (size, parent) = (nodes[node][0], self.parents[node] as usize);
                let Some([total, heavy, heaviest, waiting]) = nodes.get_mut(parent) else { break };
                (*total, *waiting) = (*total + size, *waiting - 1);
                if size > *heaviest {
                    (*heavy, *heaviest) = (node as u32, size);
                }
                node = parent;
            }
        }
        Sizes { upwards, nodes }
    }

    /// The ancestors of `seeds`, and the chains that are long in blocks or in windows.
    pub fn trunks(&self, sizes: &Sizes, seeds: &[u32], windows: &[u8], long: u32) -> Vec<bool> {
        let (mut is_kept, mut is_long) = (vec![false; windows.len()], vec![false; windows.len()]);
        let mut reaches: Vec<_> = windows.iter().map(|&window| (window, 1)).collect();
        seeds.iter().for_each(|&seed| is_kept[seed as usize] = true);
        for node in sizes.upwards.iter().map(|&node| node as usize) {
            let ((window, height), parent) = (reaches[node], self.parents[node] as usize);
            is_long[node] = window + 1 >= windows[node] + TRUNK_WINDOWS || height >= long;
            is_kept[node] |= is_long[node];
            if let Some(reach) = reaches.get_mut(parent) {
                let hop = u32::from(self.ids[node].wrapping_sub(self.ids[parent]) >= BLOCK_NODES);
                *reach = (reach.0.max(window), reach.1.max(height + hop));
                is_kept[parent] |= is_kept[node];
            }
        }
        for node in sizes.upwards.iter().rev().map(|&node| node as usize) {
            let heavy = sizes.nodes[node][1];
            if is_long[node] && heavy != NONE {
                (is_long[heavy as usize], is_kept[heavy as usize]) = (true, true);
            }
        }
        is_kept
    }

    pub fn retain(self, is_kept: &[bool]) -> Forest {
        let mut count = 0;
        let number = |&kept: &bool| {
            count += u32::from(kept);
            count.wrapping_sub(1)
        };
        let numbers: Vec<_> = is_kept.iter().map(number).collect();
        let kept = || (0..is_kept.len()).filter(|&node| is_kept[node]);
        let roots = self.roots.into_iter().filter(|root| is_kept[root.0 as usize]);
        Forest {
            ids: kept().map(|node| self.ids[node]).collect(),
            parents: kept().map(|node| *numbers.get(self.parents[node] as usize).unwrap_or(&NONE)).collect(),
            roots: roots.map(|(node, parent)| (numbers[node as usize], parent)).collect(),
        }
    }

    pub fn order(&self, Sizes { upwards, mut nodes }: Sizes) -> Ordered {
        let (mut places, mut next) = (vec![Placed::default(); nodes.len()], 0);
        // From here on a node's last two numbers are its position, and the end of its unassigned positions.
        for &(node, parent) in &self.roots {
            let [size, _, position, end] = &mut nodes[node as usize];
            (*position, *end) = (next, next + *size);
            let depth = parent.map_or(0, |parent| parent.depth + 1);
            places[next as usize] = Placed { node, parent: NONE, depth, head: next };
            next = *end;
        }
        for &node in upwards.iter().rev().filter(|&&node| self.parents[node as usize] != NONE) {
            let size = nodes[node as usize][0];
            let [_, heavy, parent, end] = &mut nodes[self.parents[node as usize] as usize];
            let above = places[*parent as usize];
            let (position, head) = if *heavy == node {
                (*parent + 1, above.head)
            } else {
                *end -= size;
                (*end, *end)
            };
            places[position as usize] = Placed { node, parent: *parent, depth: above.depth + 1, head };
            nodes[node as usize][2..].copy_from_slice(&[position, position + size]);
        }
        Ordered { positions: nodes.iter().map(|node| node[2]).collect(), places }
    }
}
