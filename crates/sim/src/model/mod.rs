//! What clients know of one tree: every node that a writer has numbered, and which of them are saved.
//!
//! A node is *saved* once an acknowledgement or any query's reply says so, and from then on every
//! query must see it. Until then it is in doubt: a reply may hold it or not, but only as it was sent.

mod across;
mod answers;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rootline_protocol::{Batch, NodeId, Payloads};

pub use answers::{matches, with_only};

/// How many nodes were known to be saved at some point in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment(pub usize);

#[derive(Clone, Debug)]
pub struct Node {
    pub parent: Option<NodeId>,
    pub depth: u32,
    /// Of this node alone.
    pub payload: Payloads,
    /// Its place in [`Model::saved`].
    saved_as: Option<usize>,
    /// For each filter that was asked for, the depth of the nearest match here or above.
    nearest_matches: RefCell<BTreeMap<String, Option<u32>>>,
}

#[derive(Clone, Debug, Default)]
pub struct Stream {
    nodes: Vec<Node>,
    /// Where the batches that were sent end. The saved part can end nowhere else.
    pub batch_ends: BTreeSet<NodeId>,
    pub seal_requested: bool,
    pub sealed_at: Option<NodeId>,
    /// A bare root is on its way to the id at which it is sealed, and is right to be saved if the store loses that seal.
    pub tests_its_seal: bool,
    /// The last node of each batch that a closed tree has refused.
    pub refused: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Default)]
pub struct Model {
    streams: BTreeMap<NodeId, Stream>,
    saved: Vec<NodeId>,
    deepest: Option<(u32, NodeId)>,
    pub close_requested: bool,
    pub removed: BTreeSet<NodeId>,
    /// By a pruning that may take effect at any moment.
    pub to_be_kept: Option<BTreeSet<NodeId>>,
    /// In a pruned tree, only these can be counted.
    pub whole_kinds: Option<BTreeSet<String>>,
    /// The first and the newest that an answer has named among exactly these crashes.
    pub ends_of_crashes: BTreeMap<Vec<(u32, NodeId)>, [Option<NodeId>; 2]>,
}

impl Model {
    pub fn now(&self) -> Moment {
        Moment(self.saved.len())
    }

    /// In the order in which clients learned of them.
    pub fn saved(&self) -> &[NodeId] {
        &self.saved
    }

    pub fn deepest_saved(&self) -> Option<NodeId> {
        self.deepest.map(|(_, id)| id)
    }

    pub fn was_saved(&self, id: NodeId, moment: Moment) -> bool {
        self.node(id).and_then(|node| node.saved_as).is_some_and(|place| place < moment.0)
    }

    pub fn node(&self, id: NodeId) -> Option<&Node> {
        let (first, stream) = self.streams.range(..=id).next_back()?;
        stream.nodes.get(usize::try_from(id - first).ok()?)
    }

    /// Saved or in doubt, in id order.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.streams.iter().flat_map(|(&first, stream)| (first..).zip(&stream.nodes))
    }

    /// The ids that each stream has numbered.
    pub fn streams(&self) -> Vec<Range<NodeId>> {
        self.streams.keys().map(|&first| first..self.next_id(first)).collect()
    }

    /// The stream that numbered `id`, or would.
    pub fn stream_of(&mut self, id: NodeId) -> &mut Stream {
        self.streams.range_mut(..=id).next_back().expect("an id of an open stream").1
    }

    pub fn share_a_stream(&self, a: NodeId, b: NodeId) -> bool {
        let stream = |id| self.streams.range(..=id).next_back().map(|(&first, _)| first);
        stream(a) == stream(b)
    }

    pub fn sealed_at(&self, stream: NodeId) -> Option<NodeId> {
        self.streams[&stream].sealed_at
    }

    pub fn next_id(&self, stream: NodeId) -> NodeId {
        stream + self.streams[&stream].nodes.len() as u64
    }

    pub fn open(&mut self, first_id: NodeId) {
        let earlier = self.streams.insert(first_id, Stream::default());
        assert!(earlier.is_none(), "stream {first_id} was handed out twice");
    }

    /// Forgets the nodes that were not saved by then, as a restore does.
    pub fn go_back_to(&mut self, moment: Moment) {
        for (first, stream) in &mut self.streams {
            stream.nodes.retain(|node| node.saved_as.is_some_and(|place| place < moment.0));
            stream.batch_ends.retain(|end| end - first <= stream.nodes.len() as u64);
        }
        self.saved.truncate(moment.0);
        self.deepest = self.saved.iter().map(|&id| (self[id].depth, id)).max();
    }

    /// Forgets nodes that are the last of their streams, as a recovery does.
    pub fn forget(&mut self, gone: &BTreeSet<NodeId>) {
        self.saved.retain(|id| !gone.contains(id));
        self.number_saved();
        self.go_back_to(self.now());
        for ids in self.streams() {
            self.stream_of(ids.start).batch_ends.insert(ids.end);
        }
    }

    /// Of the saved nodes, those with an event of these kinds and their ancestors.
    pub fn paths_to(&self, kinds: &BTreeSet<String>) -> BTreeSet<NodeId> {
        let mut kept = BTreeSet::new();
        for &id in self
            .saved
            .iter()
            .filter(|&&id| self[id].payload.get(0).events().any(|event| kinds.contains(event.kind)))
        {
            self.ancestors(id).take_while(|&id| kept.insert(id)).count();
        }
        kept
    }

    /// From now on only these nodes count as saved, and no reply may hold any other.
    pub fn prune_to(&mut self, kept: &BTreeSet<NodeId>, whole_kinds: BTreeSet<String>) {
        self.whole_kinds = Some(whole_kinds);
        self.removed.extend(self.saved.extract_if(.., |id| !kept.contains(id)));
        self.number_saved();
    }

    fn number_saved(&mut self) {
        let places = BTreeMap::from_iter(self.saved.iter().copied().zip(0..));
        for (&first, stream) in &mut self.streams {
            (first..).zip(&mut stream.nodes).for_each(|(id, node)| node.saved_as = places.get(&id).copied());
        }
        self.deepest = self.saved.iter().map(|&id| (self[id].depth, id)).max();
    }

    /// Puts in doubt all that was learned since it was the `earlier` one.
    pub fn doubt_since(&mut self, earlier: &Model) {
        for (first, stream) in &mut self.streams {
            stream.refused.clear();
            stream.sealed_at = earlier.streams.get(first).and_then(|stream| stream.sealed_at);
            stream
                .nodes
                .iter_mut()
                .for_each(|node| _ = node.saved_as.take_if(|place| *place >= earlier.saved.len()));
        }
        let unsealed =
            self.streams.iter().filter(|(_, stream)| stream.tests_its_seal && stream.sealed_at.is_none());
        for first in Vec::from_iter(unsealed.map(|(&first, _)| first)) {
            let mut bare = Payloads::default();
            bare.push(None, []);
            let id = self.add(first, None, bare);
            self.stream_of(first).batch_ends.insert(id + 1);
            self.stream_of(first).tests_its_seal = false;
        }
        (self.saved, self.deepest) = (earlier.saved.clone(), earlier.deepest);
    }

    /// Numbers a stream's next node.
    pub fn add(&mut self, stream: NodeId, parent: Option<NodeId>, payload: Payloads) -> NodeId {
        let depth = parent.map_or(0, |parent| self.node(parent).expect("a numbered parent").depth + 1);
        let id = self.next_id(stream);
        self.stream_of(stream).nodes.push(Node {
            parent,
            depth,
            payload,
            saved_as: None,
            nearest_matches: RefCell::default(),
        });
        id
    }

    pub fn batch(&self, ids: Range<NodeId>) -> Batch {
        let mut batch = Batch { first_id: ids.start, ..Batch::default() };
        for node in ids.map(|id| self.node(id).expect("a numbered node")) {
            batch.parents.push(node.parent);
            batch.payloads.push_payload(node.payload.get(0));
        }
        batch
    }

    /// A reply has shown that `id` is saved. Then so are its ancestors, the stream before it, and the
    /// rest of the shortest batch that held it.
    pub fn learn_saved(&mut self, id: NodeId) {
        assert!(!self.removed.contains(&id), "a reply holds node {id}, which was removed");
        let mut implied = Vec::from_iter((!self.was_saved(id, self.now())).then_some(id));
        while let Some(id) = implied.pop() {
            assert!(self.node(id).is_some(), "a reply holds node {id}, which nobody sent");
            let (&first, stream) = self.streams.range_mut(..=id).next_back().expect("the node's stream");
            let end = stream.batch_ends.range(id + 1..).next();
            let end = *end.unwrap_or_else(|| panic!("a reply holds node {id}, which is not sent yet"));
            assert!(stream.sealed_at.is_none_or(|seal| end <= seal), "node {id} is saved past the seal");
            assert!(
                stream.refused.range(..end).next().is_none(),
                "node {id} is saved, though it got `closed`"
            );
            let nodes = &mut stream.nodes[..(end - first) as usize];
            let known = nodes.partition_point(|node| node.saved_as.is_some());
            for (id, node) in (first..).zip(nodes).skip(known) {
                node.saved_as = Some(self.saved.len());
                self.saved.push(id);
                self.deepest = self.deepest.max(Some((node.depth, id)));
                implied.extend(node.parent.filter(|parent| !(first..id).contains(parent)));
            }
        }
    }
}
