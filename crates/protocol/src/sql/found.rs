//! The rows that a scan finds, on their way to the process that evaluates the query.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Column, Scan};
use crate::NodeId;

/// Some of what a scan gives.
#[derive(Debug, Serialize, Deserialize)]
pub enum Finding {
    /// An encoded [`Found`].
    Rows(Bytes),
    /// What the scan's steps have made of some rows on another node.
    Reduced(Bytes),
    /// In place of all rows, for a scan that only counts them: their number for each kind. Nodes have the empty kind.
    Totals(Vec<(String, u64)>),
}

/// Some rows, by column. A column that the scan does not have is empty.
///
/// A node's columns have one value for all its rows, so that a long key is not repeated for each event.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Found {
    pub rows: usize,
    /// Empty too if no column is a node's.
    pub rows_of_nodes: Vec<u32>,

    pub ids: Vec<NodeId>,
    pub parents: Vec<Option<NodeId>>,
    pub depths: Vec<u32>,
    pub has_keys: Vec<bool>,
    pub keys: Texts,
    /// In milliseconds since 1970, or 0 if that is not known.
    pub committed: Vec<u64>,

    pub seqs: Vec<u32>,
    pub kinds: Texts,
    pub times: Vec<Option<i64>>,
    pub bodies: Texts,
}

/// One after another.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Texts {
    pub lengths: Vec<u32>,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

pub struct FoundNode<'a> {
    pub id: NodeId,
    pub parent: Option<NodeId>,
    pub depth: u32,
    pub key: Option<&'a [u8]>,
    pub committed: u64,
}

/// Keeps only a scan's columns. A node's rows come first, and then the node.
pub struct FoundWriter {
    found: Found,
    /// By [`Column`].
    has: [bool; 10],
    has_node_column: bool,
    rows_of_node: u32,
}

impl Finding {
    /// What a scan's findings may weigh while the process has not taken them.
    pub const AHEAD: u32 = 4 << 20;

    /// Two always fit.
    pub fn weight(&self) -> u32 {
        let bytes = if let Finding::Rows(bytes) | Finding::Reduced(bytes) = self { bytes.len() } else { 0 };
        (bytes + 4096).min(Self::AHEAD as usize / 2) as u32
    }
}

impl Texts {
    #[inline]
    fn push(&mut self, text: &[u8]) {
        self.lengths.push(text.len() as u32);
        self.bytes.extend_from_slice(text);
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[..];
        self.lengths.iter().map_while(move |&length| rest.split_off(..length as usize))
    }
}

impl FoundWriter {
    pub fn new(scan: &Scan) -> Self {
        let mut has = [false; _];
        scan.columns.iter().for_each(|&column| has[column as usize] = true);
        has[Column::Body as usize] |= has[Column::Bytes as usize];
        let has_node_column =
            scan.columns.iter().any(|column| super::Table::Nodes.columns().contains(column));
        FoundWriter { found: Found::default(), has, has_node_column, rows_of_node: 0 }
    }

    #[inline]
    pub fn has(&self, column: Column) -> bool {
        self.has[column as usize]
    }

    /// A row of the table `nodes` has none of these columns.
    #[inline]
    pub fn add_row(&mut self, seq: u32, kind: &[u8], time: Option<i64>, body: &[u8]) {
        self.rows_of_node += 1;
        if self.has(Column::Seq) {
            self.found.seqs.push(seq);
        }
        if self.has(Column::Kind) {
            self.found.kinds.push(kind);
        }
        if self.has(Column::Time) {
            self.found.times.push(time);
        }
        if self.has(Column::Body) {
            self.found.bodies.push(body);
        }
    }

    /// `node` is called only if it has rows, and the scan has one of its columns.
    #[inline]
    pub fn end_node<'a>(&mut self, node: impl FnOnce() -> FoundNode<'a>) {
        let rows = std::mem::take(&mut self.rows_of_node);
        self.found.rows += rows as usize;
        if rows == 0 || !self.has_node_column {
            return;
        }
        let (FoundNode { id, parent, depth, key, committed }, has, found) =
            (node(), self.has, &mut self.found);
        found.rows_of_nodes.push(rows);
        if has[Column::Id as usize] {
            found.ids.push(id);
        }
        if has[Column::Parent as usize] {
            found.parents.push(parent);
        }
        if has[Column::Depth as usize] {
            found.depths.push(depth);
        }
        if has[Column::Key as usize] {
            found.has_keys.push(key.is_some());
            found.keys.push(key.unwrap_or_default());
        }
        if has[Column::Committed as usize] {
            found.committed.push(committed);
        }
    }

    /// Empty if there are no rows.
    pub fn encode(self) -> Bytes {
        let Found { rows, rows_of_nodes, keys, kinds, bodies, .. } = &self.found;
        let about =
            16 * rows_of_nodes.len() + 4 * rows + keys.bytes.len() + kinds.bytes.len() + bodies.bytes.len();
        let encode =
            || postcard::to_extend(&self.found, Vec::with_capacity(about)).expect("writing to memory");
        if *rows == 0 { Bytes::new() } else { encode().into() }
    }
}
