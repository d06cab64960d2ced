//! Pairs nodes that have the same history.
//!
//! Several nodes may have one history, as two children without keys or events do. Each of ours is then paired with one
//! of theirs while they last, so none is added that the target has. Among those twins, the choice keeps the forest's
//! shape where it can.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::Hash;

use xxhash_rust::xxh3::xxh3_64;

/// The nodes of the plan or of the target, numbered from 0. A parent has the lower number and the lower history.
#[derive(Default)]
pub struct Side {
    parents: Vec<Option<u32>>,
    histories: Vec<u32>,
}

impl Side {
    /// Returns the node's number.
    pub fn push(&mut self, parent: Option<u32>, history: u32) -> u32 {
        self.parents.push(parent);
        self.histories.push(history);
        self.histories.len() as u32 - 1
    }

    pub fn history_of(&self, node: Option<u32>) -> Option<u32> {
        node.map(|node| self.histories[node as usize])
    }

    /// The node of each of the histories from 0 to `histories`. `None` if it has twins.
    fn by_history(&self, histories: usize) -> Option<Vec<Option<u32>>> {
        let mut nodes = vec![None; histories];
        let is_first = |(node, &history): (u32, &u32)| nodes[history as usize].replace(node).is_none();
        (0..).zip(&self.histories).all(is_first).then_some(nodes)
    }

    /// Children before their parents, and those of one history together.
    fn upwards(&self) -> Vec<u32> {
        let mut nodes = Vec::from_iter(0..self.histories.len() as u32);
        nodes.sort_by_key(|&node| Reverse(self.histories[node as usize]));
        nodes
    }

    /// A hash of each node's subtree.
    fn subtrees(&self) -> Vec<u64> {
        let mut hashes = vec![0u64; self.parents.len()];
        for (node, parent) in self.parents.iter().enumerate().rev() {
            hashes[node] = xxh3_64(&hashes[node].wrapping_add(self.histories[node].into()).to_be_bytes());
            if let Some(parent) = *parent {
                hashes[parent as usize] = hashes[parent as usize].wrapping_add(hashes[node]);
            }
        }
        hashes
    }
}

#[derive(Clone)]
pub struct Pairs {
    /// For each of our nodes.
    pub partners: Vec<Option<u32>>,
    /// For each of theirs. It may stand for a node that is not on our side.
    pub is_taken: Vec<bool>,
}

impl Pairs {
    pub fn none(ours: &Side, theirs: &Side) -> Pairs {
        Pairs { partners: vec![None; ours.parents.len()], is_taken: vec![false; theirs.parents.len()] }
    }

    fn are_free(&self, node: u32, other: u32) -> bool {
        self.partners[node as usize].is_none() && !self.is_taken[other as usize]
    }

    fn join(&mut self, node: u32, other: u32) {
        (self.partners[node as usize], self.is_taken[other as usize]) = (Some(other), true);
    }

    /// Pairs the free `nodes` with free `others` that have the same key.
    fn join_by<Key: Hash + Eq>(
        &mut self,
        (nodes, our_key): (&[u32], impl Fn(&Pairs, usize) -> Option<Key>),
        (others, their_key): (&[u32], impl Fn(u32) -> Key),
    ) {
        let mut free = HashMap::<Key, Vec<u32>>::new();
        for &other in others.iter().rev().filter(|&&other| !self.is_taken[other as usize]) {
            free.entry(their_key(other)).or_default().push(other);
        }
        for &node in nodes {
            if self.partners[node as usize].is_none()
                && let Some(other) = our_key(self, node as usize).and_then(|key| free.get_mut(&key)?.pop())
            {
                self.join(node, other);
            }
        }
    }
}

/// For each of our nodes, one of theirs with the same history. The `given` pairs stay.
pub fn pair(ours: &Side, theirs: &Side, given: &Pairs) -> Vec<Option<u32>> {
    let histories = ours.histories.iter().chain(&theirs.histories).max().map_or(0, |&last| last as usize + 1);
    if let Some(others) = ours.by_history(histories).and(theirs.by_history(histories)) {
        let free = |history: u32| others[history as usize].filter(|&other| !given.is_taken[other as usize]);
        return ours
            .histories
            .iter()
            .zip(&given.partners)
            .map(|(&history, given)| given.or(free(history)))
            .collect();
    }
    let (mut pairs, proposed) = (given.clone(), propose(ours, theirs, given.clone()));
    let (our_subtrees, their_subtrees, mut all_others) =
        (ours.subtrees(), theirs.subtrees(), theirs.upwards());
    // `None` if the parent has no partner.
    let above = |pairs: &Pairs, node: usize| match ours.parents[node] {
        Some(parent) => pairs.partners[parent as usize].map(Some),
        None => Some(None),
    };
    let parent = |other: u32| theirs.parents[other as usize];
    for nodes in ours.upwards().chunk_by(|&a, &b| ours.history_of(Some(a)) == ours.history_of(Some(b))).rev()
    {
        let has_history =
            |other: &mut u32| theirs.history_of(Some(*other)) == ours.history_of(Some(nodes[0]));
        let others = &Vec::from_iter(std::iter::from_fn(|| all_others.pop_if(has_history)))[..];
        // Below the parent's partner: the same subtree, else the one proposed, else any. Then anywhere.
        pairs.join_by(
            (nodes, |pairs, node| above(pairs, node).zip(Some(our_subtrees[node]))),
            (others, |other| (parent(other), their_subtrees[other as usize])),
        );
        pairs.join_by(
            (nodes, |pairs, node| above(pairs, node).zip(proposed[node])),
            (others, |other| (parent(other), other)),
        );
        pairs.join_by((nodes, above), (others, parent));
        pairs.join_by((nodes, |_, node| proposed[node]), (others, |other| other));
        pairs.join_by((nodes, |_, _| Some(())), (others, |_| ()));
    }
    pairs.partners
}

/// Pairs from below. Parents follow their children where they can, which tells twins apart by what lies below them.
fn propose(ours: &Side, theirs: &Side, mut pairs: Pairs) -> Vec<Option<u32>> {
    let mut others = theirs.upwards().into_iter().peekable();
    for node in ours.upwards() {
        let history = ours.histories[node as usize];
        let history_of = |other: &u32| theirs.histories[*other as usize];
        if pairs.partners[node as usize].is_some() {
            continue;
        }
        while others.next_if(|other| history_of(other) > history || pairs.is_taken[*other as usize]).is_some()
        {
        }
        let mut next = Some(node).zip(others.next_if(|other| history_of(other) == history));
        while let Some((node, other)) = next.filter(|&(node, other)| pairs.are_free(node, other)) {
            pairs.join(node, other);
            next = ours.parents[node as usize].zip(theirs.parents[other as usize]);
        }
    }
    pairs.partners
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proptest::prelude::*;

    use super::*;

    type Histories = HashMap<(Option<u32>, u8), u32>;

    fn pair(ours: &Side, theirs: &Side) -> Vec<Option<u32>> {
        super::pair(ours, theirs, &Pairs::none(ours, theirs))
    }

    /// From each node's parent and content.
    fn side(nodes: &[(Option<u32>, u8)], histories: &mut Histories) -> Side {
        let mut side = Side::default();
        for &(parent, content) in nodes {
            let (above, next) =
                (parent.map(|parent| side.histories[parent as usize]), histories.len() as u32);
            side.push(parent, *histories.entry((above, content)).or_insert(next));
        }
        side
    }

    #[test]
    fn twins_are_told_apart_by_their_children() {
        let histories = &mut Histories::new();
        let ours = side(&[(None, 0), (Some(0), 1), (Some(1), 2), (Some(0), 1), (Some(3), 3)], histories);
        let theirs = side(&[(None, 0), (Some(0), 1), (Some(1), 3)], histories);
        assert_eq!(pair(&ours, &theirs), [Some(0), None, None, Some(1), Some(2)]);
    }

    fn forest() -> impl Strategy<Value = Vec<(Option<u32>, u8)>> {
        prop::collection::vec((any::<u32>(), 0..2u8), 0..60).prop_map(|picks| {
            (0..)
                .zip(picks)
                .map(|(node, (pick, content))| ((pick % (node + 1)).checked_sub(1), content))
                .collect()
        })
    }

    proptest! {
        #[test]
        fn each_history_is_paired_one_to_one_as_often_as_both_have_it(ours in forest(), theirs in forest()) {
            let histories = &mut Histories::new();
            let (ours, theirs) = (side(&ours, histories), side(&theirs, histories));
            let partners = pair(&ours, &theirs);
            for history in 0..histories.len() as u32 {
                let having = |side: &Side| -> HashSet<u32> {
                    (0..side.histories.len() as u32).filter(|&node| side.history_of(Some(node)) == Some(history)).collect()
                };
                let paired = Vec::from_iter(having(&ours).into_iter().filter_map(|node| partners[node as usize]));
                prop_assert_eq!(paired.len(), having(&ours).len().min(having(&theirs).len()));
                prop_assert_eq!(paired.len(), (&HashSet::from_iter(paired.clone()) & &having(&theirs)).len());
            }
        }

        #[test]
        fn a_node_leaves_its_parents_partner_only_if_no_twin_is_left_there(ours in forest(), theirs in forest()) {
            let histories = &mut Histories::new();
            let (ours, theirs) = (side(&ours, histories), side(&theirs, histories));
            let partners = pair(&ours, &theirs);
            let fits = |node: usize, other: u32| {
                let above = ours.parents[node].map_or(Some(None), |parent| partners[parent as usize].map(Some));
                (Some(theirs.parents[other as usize]), theirs.histories[other as usize]) == (above, ours.histories[node])
            };
            let in_place = |node: usize| partners[node].filter(|&other| fits(node, other));
            let kept = HashSet::<u32>::from_iter((0..partners.len()).filter_map(in_place));
            for node in (0..partners.len()).filter(|&node| in_place(node).is_none()) {
                prop_assert!((0..theirs.parents.len() as u32).all(|other| kept.contains(&other) || !fits(node, other)));
            }
        }

        #[test]
        fn a_forest_pairs_wholly_with_itself_and_keeps_its_parents_in_any_order(nodes in forest(), seed: u64) {
            let mut depths = Vec::new();
            nodes.iter().for_each(|(parent, _)| depths.push(parent.map_or(0, |parent| depths[parent as usize] + 1)));
            let mut order = Vec::from_iter(0..nodes.len());
            order.sort_by_key(|&node| (depths[node], xxh3_64(&(seed ^ node as u64).to_be_bytes())));
            let place = |node: u32| order.iter().position(|&other| other == node as usize).unwrap() as u32;
            let reordered = Vec::from_iter(order.iter().map(|&node| (nodes[node].0.map(place), nodes[node].1)));
            let histories = &mut Histories::new();
            let (ours, theirs) = (side(&nodes, histories), side(&reordered, histories));
            let partners = Vec::from_iter(pair(&ours, &theirs).into_iter().map(Option::unwrap));
            for (parent, &other) in ours.parents.iter().zip(&partners) {
                prop_assert_eq!(parent.map(|parent| partners[parent as usize]), theirs.parents[other as usize]);
            }
        }
    }
}
