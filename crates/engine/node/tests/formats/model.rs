//! What was appended to the stored tree, and the answers that follow by a walk along parents.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use rootline_protocol::{Batch, Event, NodeId, Payloads, Rows};

pub const TREE: &str = "kept";
pub const CRASH: &[u8] = b"lost write 7";
pub const KEYS: [&str; 3] = ["boot", "", "étape"];

/// The first ids of the streams, two in each partition.
pub const TRUNK: [NodeId; 2] = [0, 1 << 54];
pub const SEALED_IN_A_RUN: NodeId = 1 << 32;
pub const SEALED_IN_THE_LOG: NodeId = 1 << 54 | 1 << 32;

#[derive(Default)]
pub struct Model {
    pub nodes: BTreeMap<NodeId, Appended>,
    pub batches: Vec<Batch>,
    pub is_pruned: bool,
}

#[derive(Clone)]
pub struct Appended {
    pub depth: u32,
    pub parent: Option<NodeId>,
    key: Option<&'static str>,
    events: Vec<(&'static str, Option<i64>, Vec<u8>)>,
}

impl Model {
    pub fn new() -> Self {
        let (mut model, mut tip) = (Model::default(), None);
        for turn in 0..240 {
            // The trunk mostly changes stream with each batch, and now and then leaves a twig in its block.
            let stream = TRUNK[(turn - turn / 10) % 2];
            let first = model.next_id(stream);
            let last_parent = if turn % 40 == 7 { first } else { first + 1 };
            model.add(stream, &[tip, Some(first), Some(last_parent)]);
            tip = Some(first + 2);
            if turn == 100 {
                // Siblings that share an entry, and a second root.
                model.add(SEALED_IN_A_RUN, &[tip, tip, tip, None]);
            }
        }
        model.add(SEALED_IN_THE_LOG, &[Some(30), Some(30), Some(SEALED_IN_A_RUN + 3)]);
        model
    }

    /// Continues a stream with one node for each of `parents`.
    pub fn add(&mut self, stream: NodeId, parents: &[Option<NodeId>]) -> Batch {
        self.add_with_edges(stream, parents, 0)
    }

    /// Each node also has an event of each of so many kinds.
    pub fn add_with_edges(&mut self, stream: NodeId, parents: &[Option<NodeId>], edges: usize) -> Batch {
        self.add_with(stream, parents, |_, node| {
            node.events.extend((0..edges).map(|edge| (&*format!("edge{edge}").leak(), None, Vec::new())));
        })
    }

    /// The keys are long enough to lie apart from the events.
    pub fn add_with_long_keys(&mut self, stream: NodeId, parents: &[Option<NodeId>]) -> Batch {
        self.add_with(stream, parents, |number, node| {
            node.key = Some(format!("{number:04x}").repeat(30).leak())
        })
    }

    pub fn add_crashes(&mut self, stream: NodeId, parents: &[Option<NodeId>]) -> Batch {
        self.add_with(stream, parents, |_, node| node.events = vec![("crash", None, CRASH.into())])
    }

    fn add_with(
        &mut self,
        stream: NodeId,
        parents: &[Option<NodeId>],
        change: impl Fn(usize, &mut Appended),
    ) -> Batch {
        let first_id = self.next_id(stream);
        let mut payloads = Payloads::default();
        for (id, &parent) in (first_id..).zip(parents) {
            let number = self.nodes.len();
            let depth = parent.map_or(0, |parent| self.nodes[&parent].depth + 1);
            let mut node =
                Appended { depth, parent, key: KEYS.get(number % 50).copied(), events: events(number) };
            change(number, &mut node);
            node.push_to(&mut payloads, None);
            self.nodes.insert(id, node);
        }
        self.batches.push(Batch { first_id, parents: parents.to_vec(), payloads });
        self.batches.last().unwrap().clone()
    }

    /// The tree after its first batches.
    pub fn up_to(&self, batches: usize) -> Model {
        let batches = self.batches[..batches].to_vec();
        let ids = batches.iter().flat_map(|batch| (batch.first_id..).take(batch.parents.len()));
        Model { nodes: ids.map(|id| (id, self.nodes[&id].clone())).collect(), batches, is_pruned: false }
    }

    pub fn pruned_to(&self, kinds: &[&str]) -> Model {
        let ids = kinds.iter().flat_map(|kind| self.with_events(Some(kind))).flat_map(|id| self.path(id));
        Model {
            nodes: ids.map(|id| (id, self.nodes[&id].clone())).collect(),
            batches: Vec::new(),
            is_pruned: true,
        }
    }

    pub fn next_id(&self, stream: NodeId) -> NodeId {
        stream + self.nodes.range(stream..stream + (1 << 32)).count() as u64
    }

    /// Deepest first.
    pub fn leaves(&self) -> Vec<NodeId> {
        let parents: BTreeSet<_> = self.nodes.values().filter_map(|node| node.parent).collect();
        let mut leaves = self.ids_where(|_| true);
        leaves.retain(|id| !parents.contains(id));
        leaves.sort_by_key(|id| std::cmp::Reverse(self.nodes[id].depth));
        leaves
    }

    pub fn path(&self, leaf: NodeId) -> Vec<NodeId> {
        let mut path: Vec<_> = successors(Some(leaf), |id| self.nodes[id].parent).collect();
        path.reverse();
        path
    }

    pub fn with_key(&self, key: &str) -> Vec<NodeId> {
        self.ids_where(|node| node.key == Some(key))
    }

    pub fn with_events(&self, kind: Option<&str>) -> Vec<NodeId> {
        self.ids_where(|node| node.events_of(kind).next().is_some())
    }

    pub fn rows(&self, ids: Vec<NodeId>, kind: Option<&str>) -> Rows {
        let mut payloads = Payloads::default();
        ids.iter().for_each(|id| self.nodes[id].push_to(&mut payloads, kind));
        Rows { depths: ids.iter().map(|id| self.nodes[id].depth).collect(), ids, payloads, ..Rows::default() }
    }

    pub fn forest(&self, ids: Vec<NodeId>, kind: Option<&str>) -> Rows {
        Rows { parents: ids.iter().map(|id| self.nodes[id].parent).collect(), ..self.rows(ids, kind) }
    }

    fn ids_where(&self, keep: impl Fn(&Appended) -> bool) -> Vec<NodeId> {
        self.nodes.iter().filter(|(_, node)| keep(node)).map(|(&id, _)| id).collect()
    }
}

impl Appended {
    fn events_of(&self, wanted: Option<&str>) -> impl Iterator<Item = Event<'_>> {
        let events = self.events.iter().map(|(kind, time, body)| Event { kind, time: *time, body });
        events.filter(move |event| wanted.is_none_or(|wanted| event.kind == wanted))
    }

    fn push_to(&self, payloads: &mut Payloads, kind: Option<&str>) {
        payloads.push(self.key, self.events_of(kind));
    }
}

/// At most one event of each kind.
fn events(number: usize) -> Vec<(&'static str, Option<i64>, Vec<u8>)> {
    let time = number as i64 - 300;
    match number {
        // Too large for a pack, so its stretch is a hole.
        400 => vec![("log", None, b"core dump ".repeat(2000))],
        _ if number.is_multiple_of(5) => Vec::new(),
        _ if number % 37 == 1 => {
            vec![("fault", Some(time), vec![0xff, 0, number as u8]), ("log", None, Vec::new())]
        }
        _ => vec![("log", Some(time), format!("step {number}; ").repeat(1 + number % 14).into())],
    }
}
