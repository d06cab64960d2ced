//! Pairs nodes that no record speaks of by their look.
//!
//! A node's **history** is its content and its parent's history. Several nodes may have one, as two children without
//! events do. Each of ours is then paired with one of theirs while they last, and only below its parent's partner.

use std::cmp::Reverse;
use std::collections::HashMap;

/// The nodes of the paths or of the target, numbered from 0. A parent has the lower number and the lower history.
#[derive(Default)]
pub struct Side {
    parents: Vec<Option<u32>>,
    pub histories: Vec<u32>,
}

impl Side {
    /// Returns the node's number.
    pub fn push(&mut self, parent: Option<u32>, history: u32) -> u32 {
        self.parents.push(parent);
        self.histories.push(history);
        self.histories.len() as u32 - 1
    }

    /// Children before their parents, and those of one history together.
    fn upwards(&self) -> Vec<u32> {
        let mut nodes = Vec::from_iter(0..self.histories.len() as u32);
        nodes.sort_by_key(|&node| Reverse(self.histories[node as usize]));
        nodes
    }
}

/// For each of our nodes, one of theirs with the same history, whose parent is its parent's partner.
pub fn pair(ours: &Side, theirs: &Side) -> Vec<Option<u32>> {
    let (mut partners, mut is_taken) = (propose(ours, theirs), vec![false; theirs.parents.len()]);
    let mut twins = HashMap::<_, Vec<u32>>::new();
    let history_of = |side: &Side, node: u32| side.histories[node as usize];
    let mut others = theirs.upwards();
    for nodes in ours.upwards().chunk_by(|&a, &b| history_of(ours, a) == history_of(ours, b)).rev() {
        twins.clear();
        while let Some(other) =
            others.pop_if(|other| history_of(theirs, *other) <= history_of(ours, nodes[0]))
        {
            twins.entry((history_of(theirs, other), theirs.parents[other as usize])).or_default().push(other);
        }
        // `None` if the parent has no partner.
        let above = |partners: &[Option<u32>], node: u32| match ours.parents[node as usize] {
            Some(parent) => partners[parent as usize].map(Some),
            None => Some(None),
        };
        for &node in nodes {
            let fits = |other: &u32| above(&partners, node) == Some(theirs.parents[*other as usize]);
            partners[node as usize] =
                partners[node as usize].filter(fits).inspect(|&other| is_taken[other as usize] = true);
        }
        for &node in nodes {
            let free =
                above(&partners, node).and_then(|above| twins.get_mut(&(history_of(ours, node), above)));
            if let (None, Some(free)) = (partners[node as usize], free) {
                partners[node as usize] =
                    std::iter::from_fn(|| free.pop()).find(|&other| !is_taken[other as usize]);
            }
        }
    }
    partners
}

/// Pairs from below. Parents follow their children where they can, which tells twins apart by what lies below them.
fn propose(ours: &Side, theirs: &Side) -> Vec<Option<u32>> {
    let (mut partners, mut is_taken) = (vec![None; ours.parents.len()], vec![false; theirs.parents.len()]);
    let mut others = theirs.upwards().into_iter().peekable();
    for node in ours.upwards() {
        let history = ours.histories[node as usize];
        let history_of = |other: &u32| theirs.histories[*other as usize];
        if partners[node as usize].is_some() {
            continue;
        }
        while others.next_if(|other| history_of(other) > history || is_taken[*other as usize]).is_some() {}
        let mut next = Some(node).zip(others.next_if(|other| history_of(other) == history));
        while let Some((node, other)) =
            next.filter(|&(node, other)| partners[node as usize].is_none() && !is_taken[other as usize])
        {
            (partners[node as usize], is_taken[other as usize]) = (Some(other), true);
            next = ours.parents[node as usize].zip(theirs.parents[other as usize]);
        }
    }
    partners
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proptest::prelude::*;

    use super::*;

    type Histories = HashMap<(Option<u32>, u8), u32>;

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
        fn pairs_are_one_to_one_keep_parents_and_leave_no_twin_unused(ours in forest(), theirs in forest()) {
            let histories = &mut Histories::new();
            let (ours, theirs) = (side(&ours, histories), side(&theirs, histories));
            let partners = pair(&ours, &theirs);
            let taken = HashSet::<u32>::from_iter(partners.iter().flatten().copied());
            prop_assert_eq!(taken.len(), partners.iter().flatten().count());
            for (node, partner) in partners.iter().enumerate() {
                let above = ours.parents[node].map_or(Some(None), |parent| partners[parent as usize].map(Some));
                let fits = |other: u32| {
                    (Some(theirs.parents[other as usize]), theirs.histories[other as usize]) == (above, ours.histories[node])
                };
                let mut unused = (0..theirs.parents.len() as u32).filter(|other| !taken.contains(other));
                prop_assert!(partner.map_or_else(|| !unused.any(fits), fits));
            }
        }

        #[test]
        fn a_forest_pairs_wholly_with_itself(nodes in forest()) {
            let both = side(&nodes, &mut Histories::new());
            prop_assert!(pair(&both, &both).iter().all(Option::is_some));
        }
    }
}
