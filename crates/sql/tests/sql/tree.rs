//! A snapshot in memory.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::{fmt, io, iter};

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt};
use rootline_sql::arrow::array::{
    ArrayRef, BinaryArray, Int64Array, RecordBatch, RecordBatchOptions, StringArray,
    TimestampMillisecondArray, UInt64Array,
};
use rootline_sql::{Column, NodeId, Part, Scan, Snapshot, SnapshotError, Table, Within};

/// A parent comes before its children in `nodes`, whatever their ids.
#[derive(Default)]
pub struct Tree {
    pub nodes: Vec<Node>,
    by_id: HashMap<NodeId, usize>,
    pub nodes_per_part: usize,
    pub scans: Mutex<Vec<Scan>>,
    pub reads: AtomicUsize,
    /// The part that holds this node cannot be read.
    pub lost: Option<usize>,
}

pub struct Node {
    pub id: NodeId,
    pub parent: Option<usize>,
    pub depth: i64,
    pub events: Vec<Event>,
}

pub struct Event {
    pub kind: &'static str,
    pub time: Option<i64>,
    pub body: Vec<u8>,
}

pub fn event(kind: &'static str, time: Option<i64>, body: impl Into<Vec<u8>>) -> Event {
    Event { kind, time, body: body.into() }
}

impl Tree {
    pub fn new(nodes_per_part: usize) -> Tree {
        Tree { nodes_per_part, ..Tree::default() }
    }

    pub fn add(&mut self, id: NodeId, parent: Option<usize>, events: Vec<Event>) -> usize {
        let depth = parent.map_or(0, |parent| self.nodes[parent].depth + 1);
        assert!(self.by_id.insert(id, self.nodes.len()).is_none());
        self.nodes.push(Node { id, parent, depth, events });
        self.nodes.len() - 1
    }

    /// The node, its parent, and so on.
    pub fn upwards(&self, node: usize) -> impl Iterator<Item = usize> {
        iter::successors(Some(node), |&node| self.nodes[node].parent)
    }

    fn find(&self, id: NodeId) -> Result<usize, SnapshotError> {
        self.by_id.get(&id).copied().ok_or_else(|| failure(format!("there is no node {id}")))
    }

    fn batch(&self, scan: &Scan, part: &Part) -> Result<RecordBatch, SnapshotError> {
        self.reads.fetch_add(1, Relaxed);
        let mut rows: Vec<(&Node, usize)> = Vec::new();
        for at in part.0.as_chunks().0.iter().map(|bytes| u32::from_le_bytes(*bytes) as usize) {
            if self.lost == Some(at) {
                return Err(failure("a part is lost".into()));
            }
            let node = &self.nodes[at];
            let is_wanted =
                |&seq: &usize| scan.kinds.as_ref().is_none_or(|kinds| kinds.contains(node.events[seq].kind));
            match scan.table {
                Table::Nodes => rows.push((node, 0)),
                // Backwards, since a snapshot promises no order.
                Table::Events => {
                    rows.extend((0..node.events.len()).rev().filter(is_wanted).map(|seq| (node, seq)))
                }
            }
        }
        let nodes = || rows.iter().map(|(node, _)| node);
        let events = || rows.iter().map(|(node, seq)| &node.events[*seq]);
        let column = |column: &Column| -> ArrayRef {
            match column {
                Column::Id => Arc::new(UInt64Array::from_iter_values(nodes().map(|node| node.id))),
                Column::Parent => {
                    Arc::new(UInt64Array::from_iter(nodes().map(|node| Some(self.nodes[node.parent?].id))))
                }
                Column::Depth => Arc::new(Int64Array::from_iter_values(nodes().map(|node| node.depth))),
                Column::Key => Arc::new(StringArray::from_iter(
                    nodes().map(|node| node.parent.is_none().then_some("root")),
                )),
                Column::Committed => Arc::new(
                    TimestampMillisecondArray::from_iter_values(nodes().map(|node| node.depth * 1000))
                        .with_timezone("UTC"),
                ),
                Column::Seq => {
                    Arc::new(Int64Array::from_iter_values(rows.iter().map(|&(_, seq)| seq as i64)))
                }
                Column::Kind => Arc::new(StringArray::from_iter_values(events().map(|event| event.kind))),
                Column::Time => Arc::new(Int64Array::from_iter(events().map(|event| event.time))),
                Column::Body => {
                    Arc::new(StringArray::from_iter(events().map(|event| str::from_utf8(&event.body).ok())))
                }
                Column::Bytes => Arc::new(BinaryArray::from_iter_values(events().map(|event| &event.body))),
            }
        };
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        Ok(RecordBatch::try_new_with_options(
            scan.schema(),
            scan.columns.iter().map(column).collect(),
            &options,
        )
        .unwrap())
    }
}

#[async_trait]
impl Snapshot for Tree {
    async fn parts(&self, scan: &Scan) -> Result<Vec<Part>, SnapshotError> {
        self.scans.lock().unwrap().push(scan.clone());
        let nodes: Vec<usize> = match scan.within {
            Within::Tree => (0..self.nodes.len()).collect(),
            Within::PathTo(id) => self.upwards(self.find(id)?).collect(),
            Within::Under(id) => {
                let (top, mut is_under) = (self.find(id)?, vec![false; self.nodes.len()]);
                for (at, node) in self.nodes.iter().enumerate() {
                    is_under[at] = at == top || node.parent.is_some_and(|parent| is_under[parent]);
                }
                (0..self.nodes.len()).filter(|&at| is_under[at]).collect()
            }
        };
        let part = |nodes: &[usize]| Part(nodes.iter().flat_map(|&at| (at as u32).to_le_bytes()).collect());
        Ok(nodes.chunks(self.nodes_per_part).map(part).collect())
    }

    fn read(
        self: Arc<Self>,
        scan: Arc<Scan>,
        part: Part,
    ) -> BoxStream<'static, Result<RecordBatch, SnapshotError>> {
        stream::once(async move { self.batch(&scan, &part) }).boxed()
    }

    async fn ancestors(&self, ids: &[NodeId]) -> Result<Vec<Option<u32>>, SnapshotError> {
        assert!(ids.is_sorted_by(|a, b| a < b));
        // For each node, the nearest selected one at or above it.
        let (mut nearest, mut ancestors) = (vec![None; self.nodes.len()], vec![None; ids.len()]);
        for (&id, index) in ids.iter().zip(0u32..) {
            nearest[self.find(id)?] = Some(index);
        }
        for (at, node) in self.nodes.iter().enumerate() {
            let above = node.parent.and_then(|parent| nearest[parent]);
            match nearest[at] {
                Some(index) => ancestors[index as usize] = above,
                None => nearest[at] = above,
            }
        }
        Ok(ancestors)
    }
}

fn failure(message: String) -> SnapshotError {
    Arc::new(io::Error::other(message))
}

impl fmt::Debug for Tree {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "a tree of {} nodes", self.nodes.len())
    }
}
