//! Gives each node of a tree a random **label** that depends on its place in the tree, and not on any id.
//!
//! From the leaves up, each subtree gets a hash of its events and its form. That orders siblings, and from the roots down a
//! node's label is a hash of its parent's and of its rank. Siblings with the same hash can be exchanged, so their order
//! does not matter.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rootline_protocol::NodeId;

use crate::base::id::mix;

/// A tree as **runs**: consecutive ids, each the child of the one before.
#[derive(Default)]
pub struct Shape {
    starts: Vec<Start>,
    /// Where the ranges of ids begin and end.
    bounds: BTreeSet<NodeId>,
    /// With a hash of their events.
    eventful: Vec<(NodeId, u64)>,
}

struct Start {
    depth: u32,
    id: NodeId,
    parent: Option<NodeId>,
}

pub struct Labelled {
    pub id: NodeId,
    pub label: u64,
    pub depth: u32,
    pub parent: Option<NodeId>,
    pub is_leaf: bool,
}

/// A parent, the hash of a child's subtree, and that child. Only roots and the children of forks have one.
type Branches = BTreeSet<(Option<NodeId>, u64, NodeId)>;

impl Shape {
    /// Nodes come in any order.
    pub fn add(&mut self, id: NodeId, parent: Option<NodeId>, depth: u32, events: Option<u64>) {
        if parent.is_none_or(|parent| parent + 1 != id) {
            self.starts.push(Start { depth, id, parent });
        }
        self.eventful.extend(events.map(|events| (id, events)));
    }

    /// Each node must be in one such range.
    pub fn add_ids(&mut self, ids: Range<NodeId>) {
        for bound in [ids.start, ids.end] {
            if !self.bounds.remove(&bound) {
                self.bounds.insert(bound);
            }
        }
    }

    /// With what labelling takes.
    pub fn memory_bytes(&self) -> usize {
        5 * size_of_val(&self.starts[..]) + size_of_val(&self.eventful[..])
    }

    pub fn label(mut self, mut take: impl FnMut(Labelled)) {
        self.bounds.extend(self.starts.iter().map(|start| start.id));
        self.starts.sort_unstable_by_key(|start| start.depth);
        self.eventful.sort_unstable();
        let (branches, mut labels) = (self.branches(), BTreeMap::new());
        let label_children = |parent, label: u64| {
            children(&branches, parent).zip(0..).map(move |((_, child), rank)| (child, next(label, rank)))
        };
        labels.extend(label_children(None, 0));
        for start in &self.starts {
            let (ids, mut parent, mut label) = (self.run(start), start.parent, 0);
            for (id, depth) in ids.clone().zip(start.depth..) {
                label = labels.remove(&id).unwrap_or(next(label, 0));
                let waiting = labels.len();
                labels.extend(label_children(Some(id), label));
                let is_leaf = id + 1 == ids.end && labels.len() == waiting;
                take(Labelled { id, label, depth, parent: parent.replace(id), is_leaf });
            }
        }
    }

    fn branches(&self) -> Branches {
        let mut branches = Branches::new();
        for start in self.starts.iter().rev() {
            let (ids, mut below) = (self.run(start), None);
            let eventful = &self.eventful[..self.eventful.partition_point(|&(id, _)| id < ids.end)];
            let mut eventful = eventful.iter().rev().peekable();
            for id in ids.rev() {
                let forks = children(&branches, Some(id)).map(|(hash, _)| hash).reduce(u64::wrapping_add);
                branches.extend(forks.and(below).map(|below| (Some(id), below, id + 1)));
                let own = eventful.next_if(|node| node.0 == id).map_or(0, |node| node.1);
                below = Some(next(below.unwrap_or(0).wrapping_add(forks.unwrap_or(0)), own));
            }
            branches.extend(below.map(|hash| (start.parent, hash, start.id)));
        }
        branches
    }

    fn run(&self, start: &Start) -> Range<NodeId> {
        start.id..*self.bounds.range(start.id + 1..).next().expect("its range of ids has an end")
    }
}

fn children(branches: &Branches, parent: Option<NodeId>) -> impl Iterator<Item = (u64, NodeId)> {
    branches.range((parent, 0, 0)..=(parent, u64::MAX, NodeId::MAX)).map(|&(_, hash, child)| (hash, child))
}

fn next(hash: u64, more: u64) -> u64 {
    mix(mix(!hash) ^ more)
}
