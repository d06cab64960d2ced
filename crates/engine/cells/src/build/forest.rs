//! One cell's nodes in a job. It decides from their ids alone which of them are kept, and in what order.
//!
//! A merge keeps a node in any of these cases:
//! - It leads to a pinned node.
//! - Its branch may still be growing. That is judged by the cell's own **pace**: how many runs back its forks reach.
//! - Its branch goes on for several blocks more.
//! - It is on the heaviest path from one of the forest's roots. So a lineage that pauses for long stays whole.
//!
//! A chain follows the child whose subtree reaches the latest run, and among those the one with the most nodes. So a path
//! leaves a chain only for an earlier run or for half as many nodes, and its route has few entries.

use std::ops::Range;

use rootline_protocol::NodeId;
use rustc_hash::FxHashMap;

use crate::Rules;
use crate::format::{Fragment, Outline};
use crate::label::Cell;

const NONE: u32 = u32::MAX;
/// The pace covers all forks between runs but one in so many.
const LATE_FORKS: usize = 100;
/// The memory of a node and of a piece, with the room in which vectors grow. A piece may begin a chain, and a pin is like one.
pub const NODE_BYTES: usize = 48;
const PIECE_BYTES: usize = 160;

/// Nodes that lie together in an input, each the parent of the next.
#[derive(Clone, Copy)]
pub struct Piece {
    /// Of its first node.
    pub depth: u32,
    pub parent: Option<NodeId>,
    pub nodes: u32,
    /// Which of the job's runs it is from. The oldest is 0.
    pub run: u16,
    /// What holds its payloads, and where they start in that.
    pub holder: u32,
    pub position: u32,
}

/// Which runs a job has. A window has one.
#[derive(Clone, Copy)]
pub struct Runs {
    pub merged: u16,
    /// The rest only show which branches go on.
    pub all: u16,
}

impl Runs {
    /// Nothing is dropped.
    pub const ONE: Runs = Runs { merged: 1, all: 1 };
}

pub struct Chain {
    pub depth: u32,
    pub parent: Option<NodeId>,
    /// Its part of the order.
    pub order: Range<usize>,
    /// The chain that it forks from, and its parent's place in the order.
    pub above: Option<(u32, u32)>,
}

#[derive(Clone, Copy)]
pub struct Node {
    pub piece: u32,
    pub is_pinned: bool,
    /// The rest describes its subtree.
    leads_to_pin: bool,
    last_run: u16,
    blocks: u8,
    size: u32,
    first_child: u32,
    next_sibling: u32,
}

/// Keeps its buffers from one cell to the next.
#[derive(Default)]
pub struct Forest {
    /// Each with its first node.
    pub pieces: Vec<(Piece, u32)>,
    pub ids: Vec<NodeId>,
    pub nodes: Vec<Node>,
    /// The nodes to pin. Once it is arranged, those that it does not have.
    pub pins: Vec<NodeId>,
    /// The kept nodes, chain by chain.
    pub order: Vec<u32>,
    pub chains: Vec<Chain>,
    by_depth: Vec<u32>,
    /// For each piece, its parent's node.
    parents: Vec<u32>,
}

impl Forest {
    /// What it takes to arrange so many.
    pub fn bytes_for(nodes: usize, pieces: usize) -> usize {
        NODE_BYTES * nodes + PIECE_BYTES * pieces
    }

    pub fn memory_bytes(&self) -> usize {
        Forest::bytes_for(self.ids.len(), self.pieces.len() + self.pins.len())
    }

    pub fn clear(&mut self) {
        self.pieces.clear();
        self.ids.clear();
        self.nodes.clear();
        self.pins.clear();
    }

    /// Takes each node's id, and whether it is pinned.
    pub fn push(&mut self, piece: Piece, nodes: impl Iterator<Item = (NodeId, bool)>) {
        let number = self.pieces.len() as u32;
        self.pieces.push((piece, self.ids.len() as u32));
        for (id, is_pinned) in nodes {
            self.ids.push(id);
            self.nodes.push(Node {
                piece: number,
                is_pinned,
                leads_to_pin: false,
                last_run: piece.run,
                blocks: 0,
                size: 1,
                first_child: NONE,
                next_sibling: NONE,
            });
        }
    }

    /// Takes these first nodes of a page's fragment. Their payloads start at `position` in the `holder`.
    pub fn push_fragment(
        &mut self,
        (outline, fragment, nodes): (&Outline, &Fragment, usize),
        run: u16,
        (holder, position): (usize, usize),
    ) {
        let (&Fragment { depth, parent, .. }, first) = (fragment, fragment.nodes.start);
        let (holder, position) = (holder as u32, position as u32);
        let piece = Piece { depth, parent, nodes: nodes as u32, run, holder, position };
        self.push(piece, (first..first + nodes).map(|at| (outline.ids[at], outline.pinned[at])));
    }

    /// Fills `order` and `chains`.
    pub fn arrange(&mut self, cell: Cell, runs: Runs, rules: &Rules) {
        self.link(runs);
        self.weigh();
        let pace = self.pace(cell, runs);
        let Forest { pieces, ids, nodes, order, chains, by_depth, parents, .. } = self;
        let is_merged = |node: u32| pieces[nodes[node as usize].piece as usize].0.run < runs.merged;
        let lasts = |node: u32| {
            let Node { leads_to_pin, last_run, blocks, .. } = nodes[node as usize];
            leads_to_pin || last_run + pace >= runs.all || blocks >= rules.dead_end_blocks
        };
        let weight = |node: &u32| (nodes[*node as usize].last_run, nodes[*node as usize].size);
        let roots = by_depth.iter().filter(|&&piece| parents[piece as usize] == NONE);
        let roots = roots.map(|&piece| pieces[piece as usize]).filter(|root| is_merged(root.1));
        let mut stack: Vec<_> =
            roots.map(|(piece, first)| (first, piece.depth, piece.parent, None)).collect();
        stack.sort_unstable_by_key(|root| weight(&root.0));
        order.clear();
        chains.clear();
        while let Some((top, depth, parent, above)) = stack.pop() {
            let (start, mut next) = (order.len(), Some(top));
            while let Some(node) = next.filter(|&node| is_merged(node) && (above.is_none() || lasts(node))) {
                let some = |node: u32| (node != NONE).then_some(node);
                let first = some(nodes[node as usize].first_child);
                let children =
                    std::iter::successors(first, |&child| some(nodes[child as usize].next_sibling));
                next = children.clone().filter(|&child| above.is_none() || lasts(child)).max_by_key(weight);
                for child in children.filter(|&child| Some(child) != next && is_merged(child) && lasts(child))
                {
                    let (depth, above) =
                        (depth + (order.len() - start) as u32, (chains.len() as u32, order.len() as u32));
                    stack.push((child, depth + 1, Some(ids[node as usize]), Some(above)));
                }
                order.push(node);
            }
            chains.push(Chain { depth, parent, order: start..order.len(), above });
        }
    }

    /// Finds each piece's parent, and each pin's node.
    fn link(&mut self, runs: Runs) {
        let Forest { pieces, ids, nodes, pins, by_depth, parents, .. } = self;
        by_depth.clear();
        by_depth.extend(0..pieces.len() as u32);
        by_depth.sort_unstable_by_key(|&piece| pieces[piece as usize].0.depth);
        parents.clear();
        parents.resize(pieces.len(), NONE);
        // In a cell with one lineage, each piece continues the one before, and nothing has to be looked up.
        let mut sought: FxHashMap<NodeId, u32> = pins.iter().map(|&id| (id, NONE)).collect();
        for pair in by_depth.windows(2) {
            let ((before, first), parent) = (pieces[pair[0] as usize], pieces[pair[1] as usize].0.parent);
            let end = first + before.nodes - 1;
            if parent == Some(ids[end as usize]) {
                parents[pair[1] as usize] = end;
            } else {
                sought.extend(parent.map(|parent| (parent, NONE)));
            }
        }
        if !sought.is_empty() {
            for (node, id) in (0..).zip(&*ids) {
                if let Some(found) = sought.get_mut(id) {
                    *found = node;
                }
            }
            for ((piece, _), node) in pieces.iter().zip(&mut *parents).filter(|(_, node)| **node == NONE) {
                *node = piece.parent.and_then(|parent| sought.get(&parent)).map_or(NONE, |&node| node);
            }
            pins.retain(|id| nodes.get_mut(sought[id] as usize).map(|node| node.is_pinned = true).is_none());
        }
        // The logs are cut at slightly different times, so a parent may be in a later run than its child.
        for ((piece, _), parent) in pieces.iter().zip(parents).filter(|(piece, _)| piece.0.run < runs.merged)
        {
            let above =
                nodes.get(*parent as usize).map_or(piece.run, |node| pieces[node.piece as usize].0.run);
            if above >= runs.merged {
                *parent = NONE;
            }
        }
    }

    /// Describes each node's subtree, from the leaves up.
    fn weigh(&mut self) {
        let Forest { pieces, ids, nodes, by_depth, parents, .. } = self;
        for &piece in by_depth.iter().rev() {
            let (Piece { nodes: count, .. }, first) = pieces[piece as usize];
            for node in (first..first + count).rev() {
                let parent = if node == first { parents[piece as usize] } else { node - 1 } as usize;
                let child = &mut nodes[node as usize];
                child.leads_to_pin |= child.is_pinned;
                let child = *child;
                let Some(above) = nodes.get_mut(parent) else { continue };
                let crosses = ids[parent] + 1 != ids[node as usize];
                above.leads_to_pin |= child.leads_to_pin;
                above.last_run = above.last_run.max(child.last_run);
                above.blocks = above.blocks.max(child.blocks.saturating_add(crosses.into()));
                above.size += child.size;
                nodes[node as usize].next_sibling = std::mem::replace(&mut above.first_child, node);
            }
        }
    }

    /// At least 1.
    fn pace(&self, cell: Cell, runs: Runs) -> u16 {
        if runs.all == 1 {
            return 1;
        }
        let mut forks = vec![0; usize::from(runs.all) + 1];
        for (&(piece, _), &parent) in self.pieces.iter().zip(&self.parents) {
            let age = match self.nodes.get(parent as usize) {
                Some(parent) => piece.run.saturating_sub(self.pieces[parent.piece as usize].0.run),
                None if piece.parent.is_some_and(|parent| Cell::under(parent) != cell) => piece.run + 1,
                None => 0,
            };
            forks[usize::from(age)] += 1;
        }
        let later_than = |age: u16| forks[usize::from(age) + 1..].iter().sum::<usize>();
        (1..runs.all).find(|&age| LATE_FORKS * later_than(age) <= later_than(0)).unwrap_or(runs.all)
    }
}
