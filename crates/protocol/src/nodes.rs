//! Nodes on their way in and on their way out.

use serde::{Deserialize, Serialize};

use crate::Payloads;

/// Opaque to clients, except that a stream's ids are consecutive.
pub type NodeId = u64;

/// One append: consecutive ids of one stream, saved whole or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub first_id: NodeId,
    /// `None` for a root.
    pub parents: Vec<Option<NodeId>>,
    pub payloads: Payloads,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.parents.len()
    }

    pub fn is_empty(&self) -> bool {
        self.parents.is_empty()
    }

    /// The id after the last one.
    pub fn end_id(&self) -> NodeId {
        self.first_id + self.len() as u64
    }
}

/// Nodes of a reply. The columns have one entry a node.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Rows {
    pub depths: Vec<u32>,
    pub ids: Vec<NodeId>,
    /// Empty in a path's reply. `None` is a root's.
    pub parents: Vec<Option<NodeId>>,
    pub payloads: Payloads,
    /// A client sets this where a pruning may have removed nodes that the whole answer would have.
    pub thinned: bool,
}

impl Rows {
    /// What a row takes in memory, besides its payload.
    pub const ROW_BYTES: usize = 16;

    pub fn memory_bytes(&self) -> usize {
        self.payloads.byte_len() + Self::ROW_BYTES * self.len() + size_of_val(&self.parents[..])
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    pub fn truncate(&mut self, rows: usize) {
        self.depths.truncate(rows);
        self.ids.truncate(rows);
        self.parents.truncate(rows);
        self.payloads.truncate(rows);
    }

    pub fn extend_from(&mut self, other: &Rows, rows: std::ops::Range<usize>) {
        self.depths.extend(&other.depths[rows.clone()]);
        self.ids.extend(&other.ids[rows.clone()]);
        self.parents.extend(other.parents.get(rows.clone()).unwrap_or_default());
        self.payloads.extend_from(&other.payloads, rows);
    }
}
