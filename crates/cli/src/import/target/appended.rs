//! A tree and its copy may both have writers. What those append is two nodes, however alike they look.
//!
//! Each turn records its stream, so a node outside those streams came by no turn. But imports before 0.8.0 took no
//! turns. So that proves something only if one of the two trees was still empty at its first turn.

use std::cell::LazyCell;
use std::ops::Range;

use rootline_protocol::NodeId;
use rustc_hash::FxHashSet;

use super::pairing::{Origin, Pairs};
use super::records::Record;
use super::side::Side;

/// The nodes that turns have sent to a tree.
#[derive(Default)]
pub struct Received {
    /// In order, each with whether it [copied an original](super::records::Sequel::copies_original).
    streams: Vec<(Range<NodeId>, bool)>,
    /// In order, those that [writers of copies appended](super::records::Sequel::appended).
    appended: Vec<Range<NodeId>>,
    pub began_as_copy: bool,
}

impl Received {
    pub fn of(records: &[Record]) -> Received {
        let mut streams = Vec::from_iter(records.iter().filter_map(|record| {
            let (first, nodes) = record.stream?;
            Some((first..first + u64::from(nodes), record.sequel.copies_original))
        }));
        streams.sort_unstable_by_key(|(ids, _)| ids.start);
        let appended = records.iter().flat_map(|record| &record.sequel.appended);
        let mut appended = Vec::from_iter(appended.map(|run| run.target..run.target + run.nodes));
        appended.sort_unstable_by_key(|ids| ids.start);
        Received {
            streams,
            appended,
            began_as_copy: records.first().is_some_and(|record| record.sequel.begins_copy),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    /// To this tree, or to the copy that it came from.
    fn was_appended(&self, id: NodeId) -> bool {
        let run = self.appended.get(self.appended.partition_point(|ids| ids.end <= id));
        !self.has(id) || run.is_some_and(|ids| ids.contains(&id))
    }

    pub fn has(&self, id: NodeId) -> bool {
        self.stream_of(id).is_some()
    }

    pub fn has_from_original(&self, id: NodeId) -> bool {
        self.stream_of(id).is_some_and(|&(_, copies_original)| copies_original)
    }

    fn stream_of(&self, id: NodeId) -> Option<&(Range<NodeId>, bool)> {
        let stream = self.streams.get(self.streams.partition_point(|(ids, _)| ids.end <= id));
        stream.filter(|(ids, _)| ids.contains(&id))
    }
}

pub struct Appended<'a> {
    pub ours: &'a Side,
    pub theirs: &'a Side,
    pub our_id: &'a dyn Fn(u32) -> NodeId,
    pub their_ids: &'a [NodeId],
    pub has_key: &'a [bool],
}

impl Appended<'_> {
    /// Those of theirs that a writer has appended, and that only their look could pair with one of ours.
    pub fn look_alikes(&self, target: &Received, pairs: &Pairs) -> Vec<u32> {
        let Appended { ours, theirs, our_id, their_ids, has_key } = *self;
        let leads_to_key = LazyCell::new(|| {
            theirs.leading_to(|other| has_key.get(theirs.history(other) as usize) == Some(&true))
        });
        let unpaired = LazyCell::new(|| self.unpaired_histories(pairs, |_| true));
        // The target may be the source itself, or have been restored from it.
        let our_ids = LazyCell::new(|| FxHashSet::from_iter((0..ours.count()).map(our_id)));
        Vec::from_iter((0..theirs.count()).filter(|&other| {
            let at = other as usize;
            pairs.origins[at] != Origin::Taken
                && target.was_appended(their_ids[at])
                && unpaired.contains(&theirs.history(other))
                && !leads_to_key[at]
                && !our_ids.contains(&their_ids[at])
        }))
    }

    /// Keeps the `look_alikes` from being paired, except where the source may have received them.
    pub fn keep_apart(&self, look_alikes: &[u32], source: &Received, pairs: &mut Pairs) {
        let received = self.unpaired_histories(pairs, |id| source.has(id));
        for &other in look_alikes.iter().filter(|&&other| !received.contains(&self.theirs.history(other))) {
            pairs.origins[other as usize] = Origin::Taken;
        }
    }

    fn unpaired_histories(&self, pairs: &Pairs, counts: impl Fn(NodeId) -> bool) -> FxHashSet<u32> {
        let nodes = (0..self.ours.count()).filter(|&node| pairs.partners[node as usize].is_none());
        nodes.filter(|&node| counts((self.our_id)(node))).map(|node| self.ours.history(node)).collect()
    }
}
