//! A tree's bugs up to a cut. It is derived, and names no file, so no merge or collection concerns it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rootline_protocol::{Naming, NodeId, Signature};
use serde::{Deserialize, Serialize};

use super::record::Record;
use super::{after_header, old};
use crate::base::id::mix;
use crate::base::wire::unframe;

pub const SAMPLED_NODES: usize = 1500;
/// Of each bug.
pub const SAMPLED_CRASHES: usize = 300;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct BugTable {
    /// For each partition, the first slot that is not counted.
    pub ends: Vec<u64>,
    /// Of those slots. In a store that has gone back, the same numbers may be of other appends.
    pub history: u64,
    /// What a scan of them would cost, in nodes.
    pub weight: u64,
    pub summary: Arc<Summary>,
}

impl Record for BugTable {
    const MAGIC: [u8; 4] = *b"RLBT";

    /// Those of format 8 end before the renamings.
    fn decode(bytes: &[u8]) -> Option<Self> {
        old::extended(after_header(unframe(bytes)?, Self::MAGIC, Self::VERSION)?, Renamings::new())
    }
}

impl BugTable {
    pub fn describe(&self) -> String {
        let bugs = self.summary.groups.iter();
        let bugs =
            bugs.map(|(signature, group)| format!("{signature}: {} x {:?}\n", group.count, group.text));
        format!("the bugs before the slots {:?}\n{}", self.ends, String::from_iter(bugs))
    }
}

/// Of some nodes. Those of two sets of nodes add up to that of their union, in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub groups: BTreeMap<Signature, Group>,
    /// Of all the nodes, whatever their events.
    pub controls: Sample<SAMPLED_NODES>,
    pub renamings: Renamings,
}

/// A signature that some crashes had under other rules, and the one that they have now.
pub type Renamings = BTreeSet<(Signature, Signature)>;

/// Stands for a signature under one naming. Under another, the same signature may mean more crashes or fewer.
pub fn under(naming: u64, signature: Signature) -> Signature {
    Signature(mix(naming) ^ signature.0)
}

/// Under a naming, stands for any signature but the one that the crashes have now.
pub const ANOTHER: Signature = Signature(0);

/// Its heirs are the pruned bugs whose lost crashes may have other texts by now. A further pruning stores that with the renamings.
pub const UNSURE: Signature = Signature(1);

/// Under a naming, stands for the crashes whose present text says more than that naming's did.
pub const FINER: Signature = Signature(2);

/// The crashes of one bug.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Group {
    pub text: String,
    pub count: u64,
    pub first: Commit,
    pub newest: Commit,
    /// A depth and a node.
    pub shallowest: (u32, NodeId),
    pub sample: Sample<SAMPLED_CRASHES>,
}

/// A node and when it was committed, in the order of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Commit {
    pub era: usize,
    pub ms: u64,
    pub slot: u64,
    pub id: NodeId,
}

impl Summary {
    /// Returns how much more memory it takes.
    pub fn add(&mut self, signature: Signature, more: Group) -> usize {
        match self.groups.entry(signature) {
            Entry::Vacant(place) => place.insert(more).memory_bytes(),
            Entry::Occupied(place) => {
                let group = place.into_mut();
                let before = group.memory_bytes();
                group.count += more.count;
                group.first = group.first.min(more.first);
                group.newest = group.newest.max(more.newest);
                group.shallowest = group.shallowest.min(more.shallowest);
                group.sample.extend(more.sample.0);
                group.memory_bytes() - before
            }
        }
    }

    /// Whether that naming may have given the bug's crashes one text with others, which today's keeps apart.
    pub fn is_finer(&self, bug: Signature, than: &Naming) -> bool {
        self.renamings.contains(&(under(than.fingerprint(), FINER), bug))
    }

    pub fn texts(&self) -> BTreeSet<&str> {
        self.groups.values().map(|bug| &*bug.text).collect()
    }

    /// The bugs that hold the crashes which have or had this signature.
    pub fn heirs(&self, signature: Signature) -> BTreeSet<Signature> {
        let renamed = self.renamings.range((signature, Signature(0))..=(signature, Signature(u64::MAX)));
        renamed
            .map(|&(_, now)| now)
            .chain([signature])
            .filter(|heir| self.groups.contains_key(heir))
            .collect()
    }

    pub fn memory_bytes(&self) -> usize {
        self.groups.values().map(Group::memory_bytes).sum()
    }
}

impl Group {
    /// Here and then in a reply.
    fn memory_bytes(&self) -> usize {
        3 * size_of::<Group>() + 2 * self.text.len() + size_of_val(self.sample.ids())
    }
}

/// A uniform sample of nodes: the `N` with the lowest hashes. So it does not depend on the order in which they are
/// added, nor on how often.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample<const N: usize>(Vec<NodeId>);

impl<const N: usize> Sample<N> {
    pub fn of(id: NodeId) -> Self {
        Sample(vec![id])
    }

    /// Lowest hash first, so any prefix is a uniform sample too.
    pub fn ids(&self) -> &[NodeId] {
        &self.0
    }

    pub fn extend(&mut self, ids: impl IntoIterator<Item = NodeId>) {
        let mut highest = self.highest_hash();
        ids.into_iter().for_each(|id| {
            if mix(id) <= highest
                && let Err(at) = self.0.binary_search_by_key(&mix(id), |&id| mix(id))
            {
                self.0.truncate(N - 1);
                self.0.insert(at, id);
                highest = self.highest_hash();
            }
        });
    }

    fn highest_hash(&self) -> u64 {
        self.0.get(N - 1).map_or(u64::MAX, |&id| mix(id))
    }
}

#[test]
fn a_sample_has_the_lowest_hashes_however_it_was_made() {
    let mut expected = Vec::from_iter(0..1000);
    expected.sort_by_key(|&id| mix(id));
    let (mut early, mut late) = (Sample::<20>::default(), Sample::<20>::default());
    early.extend(0..600);
    late.extend((400..1000).rev());
    late.extend(early.0);
    assert_eq!(late.ids(), &expected[..20]);
}
