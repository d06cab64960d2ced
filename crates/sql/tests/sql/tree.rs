//! A snapshot in memory. Every other part of a scan is reduced as another node would, if the scan has steps.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::{fmt, io, iter};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use rootline_protocol::sql::{Finding, FoundNode, FoundWriter};
use rootline_sql::{Findings, NodeId, Scan, Snapshot, SnapshotError, Table, Within, steps_of};
use tokio::sync::OnceCell;

use crate::kit::LIMITS;

/// A parent comes before its children in `nodes`, whatever their ids.
#[derive(Default)]
pub struct Tree {
    pub nodes: Vec<Node>,
    by_id: HashMap<NodeId, usize>,
    pub nodes_per_part: usize,
    pub scans: Mutex<Vec<Scan>>,
    pub reads: AtomicUsize,
    /// The parts that were reduced.
    pub reduced: AtomicUsize,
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

    fn within(&self, scan: &Scan) -> Result<Vec<usize>, SnapshotError> {
        Ok(match scan.within {
            Within::Tree => (0..self.nodes.len()).collect(),
            Within::PathTo(id) => self.upwards(self.find(id)?).collect(),
            Within::Under(id) => {
                let (top, mut is_under) = (self.find(id)?, vec![false; self.nodes.len()]);
                for (at, node) in self.nodes.iter().enumerate() {
                    is_under[at] = at == top || node.parent.is_some_and(|parent| is_under[parent]);
                }
                (0..self.nodes.len()).filter(|&at| is_under[at]).collect()
            }
        })
    }

    /// It leaves out all that the hints allow.
    fn rows(&self, scan: &Scan, part: &[usize]) -> Result<Bytes, SnapshotError> {
        self.reads.fetch_add(1, Relaxed);
        let mut found = FoundWriter::new(scan);
        for &at in part {
            if self.lost == Some(at) {
                return Err(failure("a part is lost".into()));
            }
            let node = &self.nodes[at];
            let is_wanted = |(_, event): &(usize, &Event)| {
                scan.kinds.as_ref().is_none_or(|kinds| kinds.contains(event.kind))
                    && scan
                        .hints
                        .times
                        .is_none_or(|(from, to)| event.time.is_some_and(|time| from <= time && time <= to))
            };
            match scan.table {
                Table::Nodes => found.add_row(0, &[], None, &[]),
                // Backwards, since a snapshot promises no order.
                Table::Events => {
                    node.events.iter().enumerate().rev().filter(is_wanted).for_each(|(seq, event)| {
                        found.add_row(seq as u32, event.kind.as_bytes(), event.time, &event.body)
                    })
                }
            }
            found.end_node(|| FoundNode {
                id: node.id,
                parent: node.parent.map(|parent| self.nodes[parent].id),
                depth: node.depth as u32,
                key: node.parent.is_none().then_some(b"root"),
                committed: (node.depth as u64 + 1) * 1000,
            });
        }
        Ok(found.encode())
    }

    fn totals(&self, scan: &Scan) -> Finding {
        let mut totals = HashMap::<String, u64>::new();
        let kinds: Vec<_> = match scan.table {
            Table::Nodes => self.nodes.iter().map(|_| "").collect(),
            Table::Events => {
                self.nodes.iter().flat_map(|node| &node.events).map(|event| event.kind).collect()
            }
        };
        for kind in
            kinds.into_iter().filter(|kind| scan.kinds.as_ref().is_none_or(|kinds| kinds.contains(*kind)))
        {
            *totals.entry(kind.into()).or_default() += 1;
        }
        Finding::Totals(totals.into_iter().collect())
    }
}

#[async_trait]
impl Snapshot for Tree {
    fn read(self: Arc<Self>, scan: &Scan) -> Findings {
        self.scans.lock().unwrap().push(scan.clone());
        if scan.hints.only_counts && scan.within == Within::Tree {
            return stream::iter([Ok(self.totals(scan))]).boxed();
        }
        let parts = match self.within(scan) {
            Ok(nodes) => Vec::from_iter(nodes.chunks(self.nodes_per_part).map(<[_]>::to_vec)),
            Err(error) => return stream::iter([Err(error)]).boxed(),
        };
        let (scan, steps) = (Arc::new(scan.clone()), Arc::new(OnceCell::new()));
        let read = move |(number, part): (usize, Vec<usize>)| {
            let (tree, scan, steps) = (self.clone(), scan.clone(), steps.clone());
            async move {
                let rows = Some(tree.rows(&scan, &part)?).filter(|rows| !rows.is_empty());
                if number % 2 == 0 || scan.steps.is_none() {
                    return Ok(rows.map(Finding::Rows));
                }
                let steps =
                    steps.get_or_init(async || steps_of(tree.clone(), &scan, LIMITS).await.unwrap()).await;
                tree.reduced.fetch_add(1, Relaxed);
                Ok(match steps.take(stream::iter(rows.clone()).boxed()).await {
                    Ok(reduced) => (!reduced.is_empty()).then_some(Finding::Reduced(reduced)),
                    // The part goes back to the node that was asked.
                    Err(_) => rows.map(Finding::Rows),
                })
            }
        };
        stream::iter(parts).enumerate().then(read).try_filter_map(async |finding| Ok(finding)).boxed()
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
