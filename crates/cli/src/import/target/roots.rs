//! A file may hold only some of its tree's roots, as that of `export --since` does. A saved root that looks like one of
//! them may then be that root under another id, as in a copy, or one that the file leaves out.

use rootline_protocol::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::origins::{DRAWN_IDS, Origins};
use super::pairing::{Doubt, Origin, Pairs};
use super::side::Side;

/// What speaks for taking such roots for one, from the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    /// The saved one has no record, and each may have nodes that the other lacks.
    Unrecorded,
    /// The saved one is recorded under another id.
    Renamed,
    /// So it is, but they have a key, which names a node unless its tree says otherwise.
    SameKey,
}

pub struct Roots<'a> {
    pub ours: &'a Side,
    pub theirs: &'a Side,
    pub our_id: &'a dyn Fn(u32) -> NodeId,
    pub their_ids: &'a [NodeId],
    /// What the records alone say of each of theirs.
    pub recorded: &'a [Origin],
    pub has_key: &'a [bool],
    /// Whether `theirs` shows each child that we lack.
    pub is_whole: bool,
}

impl Roots<'_> {
    /// The most doubtful roots that look alike, and that no id has paired.
    pub fn in_doubt(&self, pairs: &Pairs, origins: &Origins) -> Option<(Likeness, Doubt)> {
        let groups = self.alike(pairs);
        if groups.is_empty() {
            return None;
        }
        let (ids, differs) = (origins.translation(), self.differ(pairs));
        let is_renamed =
            |&other: &u32| ids.in_source(self.their_ids[other as usize]).any(|id| DRAWN_IDS.contains(&id));
        let judge = |Doubt { ours, theirs }: &Doubt| match theirs.iter().any(is_renamed) {
            true if self.has_key[self.ours.history(ours[0]) as usize] => Some(Likeness::SameKey),
            true => Some(Likeness::Renamed),
            false => ours.iter().any(|&node| differs(node)).then_some(Likeness::Unrecorded),
        };
        let judged = groups.into_iter().filter_map(|group| Some((judge(&group)?, group)));
        judged.min_by_key(|(likeness, group)| (*likeness, group.ours[0]))
    }

    fn alike(&self, pairs: &Pairs) -> Vec<Doubt> {
        let is_free = |other: u32| self.recorded[other as usize] != Origin::Taken;
        let their_id = |other: u32| self.their_ids[other as usize];
        // The target may be the source itself, or have been restored from it.
        let our_ids = FxHashSet::from_iter(self.ours.roots().map(self.our_id));
        let their_ids = FxHashSet::from_iter(self.theirs.roots().map(their_id));
        let mut groups = FxHashMap::<u32, Doubt>::default();
        for node in self.ours.roots().filter(|&node| pairs.partners[node as usize].is_none_or(is_free)) {
            let id = (self.our_id)(node);
            if DRAWN_IDS.contains(&id) && !their_ids.contains(&id) {
                groups.entry(self.ours.history(node)).or_default().ours.push(node);
            }
        }
        for other in
            self.theirs.roots().filter(|&other| is_free(other) && !our_ids.contains(&their_id(other)))
        {
            groups.entry(self.theirs.history(other)).and_modify(|group| group.theirs.push(other));
        }
        groups.into_values().filter(|group| !group.theirs.is_empty()).collect()
    }

    /// Says whether a node and its partner each have nodes below them that the other lacks, and share no key.
    fn differ(&self, pairs: &Pairs) -> impl Fn(u32) -> bool {
        let is_paired = |node: u32| pairs.partners[node as usize].is_some();
        let adds = self.ours.leading_to(|node| !is_paired(node));
        let shares_key =
            self.ours.leading_to(|node| is_paired(node) && self.has_key[self.ours.history(node) as usize]);
        let has_more =
            self.theirs.leading_to(|other| !self.is_whole || pairs.origins[other as usize] != Origin::Taken);
        move |node| {
            let at = node as usize;
            adds[at] && !shares_key[at] && pairs.partners[at].is_some_and(|other| has_more[other as usize])
        }
    }
}
