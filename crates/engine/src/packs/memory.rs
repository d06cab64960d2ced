//! What the packer remembers from job to job. All of it can be read again from the store.

use std::sync::Arc;

use rootline_protocol::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::plan::{Route, Step};
use crate::format::file::Index;
use crate::id;
use crate::tree::Tree;

/// What a remembered route costs: its entry and its own step.
const ROUTE_BYTES: u64 = 128;
/// A generation of routes may take this share of the packer's memory.
const ROUTES_SHARE: u64 = 12;
/// A generation of recent nodes ends once each partition has gained about this share of the packer's memory.
const RECENT_SHARE: u64 = 4;

/// Everything is kept in two generations, the newer first. Nodes stop being recent no later than routes are
/// forgotten, so **a recent anchor that has a pack has its route here**.
#[derive(Default)]
pub struct Memory {
    routes: [FxHashMap<NodeId, Arc<Step>>; 2],
    /// The first nodes of large stretches.
    large: [FxHashSet<NodeId>; 2],
    /// For each stream, its first recent id.
    recent: [FxHashMap<NodeId, NodeId>; 2],
    recent_bytes: u64,
}

impl Memory {
    pub fn route(&self, anchor: NodeId) -> Route {
        self.routes.iter().find_map(|routes| routes.get(&anchor)).cloned()
    }

    pub fn remember(&mut self, anchor: NodeId, step: Arc<Step>) {
        self.routes[0].insert(anchor, step);
    }

    /// Notes a large stretch, and says whether another began at the same node.
    pub fn has_large_sibling(&mut self, first_id: NodeId) -> bool {
        !self.large[0].insert(first_id) || self.large[1].contains(&first_id)
    }

    pub fn is_recent(&self, id: NodeId) -> bool {
        self.recent.iter().any(|streams| streams.get(&id::stream_start(id)).is_some_and(|&first| first <= id))
    }

    /// Takes in a file that no job has seen before.
    pub fn note_recent(&mut self, file: &Index) {
        for block in &file.blocks {
            self.recent[0].entry(id::stream_start(block.first_id)).or_insert(block.first_id);
            self.recent_bytes += u64::from(block.head.len + block.body.len);
        }
    }

    pub fn forget_old(&mut self, tree: &Tree) {
        let budget = tree.context.pack_budget.bytes();
        let is_full = |entries: usize| entries as u64 * ROUTE_BYTES > budget / ROUTES_SHARE;
        let has_many_routes = is_full(self.routes[0].len());
        if has_many_routes {
            self.routes[1] = std::mem::take(&mut self.routes[0]);
            self.large[1] = std::mem::take(&mut self.large[0]);
        }
        let recent_bytes = u64::from(tree.partition_count()) * budget / RECENT_SHARE;
        if has_many_routes || is_full(self.recent[0].len()) || self.recent_bytes > recent_bytes {
            (self.recent[1], self.recent_bytes) = (std::mem::take(&mut self.recent[0]), 0);
        }
    }
}
