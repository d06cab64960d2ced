//! Pairs by their look the nodes that no [record](super::origins) has paired.
//!
//! A node is paired only with a child of its parent's partner that has its history. If either side has several such
//! **twins**, they are told apart by a key below them, or by one side's subtrees all [fitting](super::fitting) into the
//! other's. Nothing is ever hung from a twin that was guessed.

use std::cell::OnceCell;

use super::fitting::{Fitting, Sorted, Subtrees, TooMany};
use super::side::{Families, Side};

/// What the records say of a node of the target.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Unknown,
    /// It came from another source, which may yet have had the same nodes.
    Elsewhere,
    /// It stands for one node of this source, which need not be in the plan.
    Taken,
}

pub struct Pairs {
    /// For each of our nodes.
    pub partners: Vec<Option<u32>>,
    /// For each of ours. A pair needs no record if it has one, and gets none if a different twin would have done too.
    pub skips_record: Vec<bool>,
    /// For each of theirs.
    pub origins: Vec<Origin>,
}

impl Pairs {
    pub fn none(ours: &Side, theirs: &Side) -> Pairs {
        let (partners, skips_record) =
            (vec![None; ours.count() as usize], vec![false; ours.count() as usize]);
        Pairs { partners, skips_record, origins: vec![Origin::Unknown; theirs.count() as usize] }
    }

    fn join(&mut self, (node, other): (u32, u32), is_guess: bool) {
        (self.partners[node as usize], self.origins[other as usize]) = (Some(other), Origin::Taken);
        self.skips_record[node as usize] = is_guess;
    }

    fn free(&self, nodes: &[u32], others: &[u32]) -> (Vec<u32>, Vec<u32>) {
        (
            nodes.iter().copied().filter(|&node| self.partners[node as usize].is_none()).collect(),
            others.iter().copied().filter(|&other| self.origins[other as usize] != Origin::Taken).collect(),
        )
    }
}

/// Twins that cannot be told apart.
#[derive(Debug, Default, PartialEq)]
pub struct Doubt {
    pub ours: Vec<u32>,
    pub theirs: Vec<u32>,
}

/// `has_key` goes by history. Subtrees are compared only if `theirs` `is_whole`, and so shows each child that we lack.
pub fn pair(
    ours: &Side,
    theirs: &Side,
    is_whole: bool,
    has_key: &[bool],
    pairs: &mut Pairs,
) -> Result<(), Doubt> {
    let families = [ours, theirs].map(Families::of);
    let (pins, subtrees, mut looks) = (OnceCell::new(), OnceCell::new(), None);
    let mut is_guessed = vec![false; ours.count() as usize];
    for parent in [None].into_iter().chain((0..ours.count()).map(Some)) {
        let partner = parent.and_then(|parent| pairs.partners[parent as usize]);
        if partner.is_some() != parent.is_some() {
            continue;
        }
        let is_below_guess = parent.is_some_and(|parent| is_guessed[parent as usize]);
        for (nodes, others) in families[0].twins(parent, &families[1], partner) {
            let (nodes, others) = pairs.free(nodes, others);
            if let ([node], [other]) = (&nodes[..], &others[..]) {
                pairs.join((*node, *other), is_below_guess);
            } else if !others.is_empty() {
                for &node in &nodes {
                    let pinned = pins.get_or_init(|| Pins::of(ours, theirs, has_key)).partner(node);
                    if let Some(other) = pinned.filter(|other| others.binary_search(other).is_ok()) {
                        pairs.join((node, other), is_below_guess);
                    }
                }
                let (ours, theirs) = pairs.free(&nodes, &others);
                if !ours.is_empty() && !theirs.is_empty() {
                    if !is_whole {
                        return Err(Doubt { ours, theirs });
                    }
                    let subtrees = subtrees.get_or_init(|| families.each_ref().map(Subtrees::of));
                    looks.get_or_insert_with(|| Looks::new(subtrees)).pair(
                        &ours,
                        &theirs,
                        is_below_guess,
                        pairs,
                    )?;
                }
            }
            nodes.iter().for_each(|&node| is_guessed[node as usize] = pairs.skips_record[node as usize]);
        }
    }
    Ok(())
}

/// Tells twins apart by their subtrees.
struct Looks<'a> {
    subtrees: &'a [Subtrees<'a>; 2],
    theirs_in_ours: Fitting<'a>,
    ours_in_theirs: Fitting<'a>,
}

impl<'a> Looks<'a> {
    fn new(subtrees @ [ours, theirs]: &'a [Subtrees<'a>; 2]) -> Looks<'a> {
        Looks {
            subtrees,
            theirs_in_ours: Fitting::new(theirs, ours),
            ours_in_theirs: Fitting::new(ours, theirs),
        }
    }

    fn pair(
        &mut self,
        ours: &[u32],
        theirs: &[u32],
        mut is_guess: bool,
        pairs: &mut Pairs,
    ) -> Result<(), Doubt> {
        let [our_subtrees, their_subtrees] = self.subtrees;
        let Sorted { mut equal, nodes, others } = our_subtrees.pair_equal(ours, (their_subtrees, theirs));
        let doubt = |TooMany| Doubt { ours: nodes.clone(), theirs: others.clone() };
        if let Some(grown) = self.theirs_in_ours.place(&others, &nodes).map_err(doubt)? {
            equal.extend(grown.into_iter().map(|(other, node)| (node, other)));
        } else if let Some(saved) = self.ours_in_theirs.place(&nodes, &others).map_err(doubt)? {
            equal.extend(saved);
            is_guess |=
                theirs.iter().any(|&other| their_subtrees.hash(other) != their_subtrees.hash(theirs[0]));
        } else if others.iter().any(|&other| pairs.origins[other as usize] == Origin::Unknown) {
            return Err(Doubt { ours: nodes, theirs: others });
        }
        equal.into_iter().for_each(|pair| pairs.join(pair, is_guess));
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Seen {
    Never,
    Only(u32),
    Several,
}

impl Seen {
    /// Says whether that is news.
    fn note(&mut self, node: u32) -> bool {
        let seen =
            if [Seen::Never, Seen::Only(node)].contains(self) { Seen::Only(node) } else { Seen::Several };
        std::mem::replace(self, seen) != seen
    }
}

/// For the nodes of each side, those of the other that lie above the same key, where each side has that key once.
struct Pins([Vec<Seen>; 2]);

impl Pins {
    fn of(ours: &Side, theirs: &Side, has_key: &[bool]) -> Pins {
        let [our_keys, their_keys] = [ours, theirs].map(|side| {
            let mut by_history = vec![Seen::Never; has_key.len()];
            for node in
                (0..side.count()).filter(|&node| has_key.get(side.history(node) as usize) == Some(&true))
            {
                by_history[side.history(node) as usize].note(node);
            }
            by_history
        });
        let mut pins = [ours, theirs].map(|side| vec![Seen::Never; side.count() as usize]);
        for keys in our_keys.into_iter().zip(their_keys) {
            let mut next =
                if let (Seen::Only(node), Seen::Only(other)) = keys { Some((node, other)) } else { None };
            while let Some((node, other)) = next
                && pins[0][node as usize].note(other) | pins[1][other as usize].note(node)
            {
                next = ours.parent(node).zip(theirs.parent(other));
            }
        }
        Pins(pins)
    }

    fn partner(&self, node: u32) -> Option<u32> {
        let Seen::Only(other) = self.0[0][node as usize] else { return None };
        (self.0[1][other as usize] == Seen::Only(node)).then_some(other)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use proptest::prelude::*;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// Each node's parent and content.
    type Forest = [(Option<u32>, u8)];

    fn sides(forests: [&Forest; 2]) -> [Side; 2] {
        let mut histories = HashMap::new();
        forests.map(|nodes| {
            let mut side = Side::default();
            for &(parent, content) in nodes {
                let (above, next) = (parent.map(|parent| side.history(parent)), histories.len() as u32);
                side.push(parent, *histories.entry((above, content)).or_insert(next));
            }
            side
        })
    }

    /// Checks that the pairs are one to one, and keep histories and parents.
    fn paired(ours: &Forest, theirs: &Forest) -> Result<Pairs, Doubt> {
        let [ours, theirs] = &sides([ours, theirs]);
        let (mut pairs, mut taken) = (Pairs::none(ours, theirs), HashSet::new());
        pair(ours, theirs, true, &[], &mut pairs)?;
        for (node, other) in (0..).zip(&pairs.partners).filter_map(|(node, other)| Some((node, (*other)?))) {
            let above = ours.parent(node).map(|parent| pairs.partners[parent as usize].unwrap());
            assert_eq!((above, ours.history(node)), (theirs.parent(other), theirs.history(other)));
            assert!(taken.insert(other));
        }
        Ok(pairs)
    }

    #[test]
    fn twins_are_told_apart_by_their_children() {
        let ours = [(None, 0), (Some(0), 1), (Some(1), 2), (Some(0), 1), (Some(3), 3)];
        let pairs = paired(&ours, &[(None, 0), (Some(0), 1), (Some(1), 3)]).unwrap();
        assert_eq!(pairs.partners, [Some(0), None, None, Some(1), Some(2)]);
    }

    #[test]
    fn a_twin_that_is_guessed_gets_neither_a_child_nor_a_record() {
        let theirs = [(None, 0), (None, 0), (Some(0), 1), (Some(1), 1), (Some(1), 2)];
        let doubt = paired(&[(None, 0), (Some(0), 3)], &theirs).err();
        assert_eq!(doubt, Some(Doubt { ours: vec![0], theirs: vec![1, 0] }));
        assert_eq!(paired(&[(None, 0), (Some(0), 1)], &theirs).unwrap().skips_record, [true, true]);
    }

    #[test]
    fn twins_may_be_deep_or_many() {
        let chains = |nodes: u32| Vec::from_iter((0..nodes).map(|node| (node.checked_sub(2), 0)));
        let stars = |nodes: u32| Vec::from_iter((0..nodes).map(|node| (node.checked_sub(100_000), 0)));
        for (ours, theirs) in [(chains(100_002), chains(100_000)), (stars(200_000), stars(100_000))] {
            assert_eq!(paired(&ours, &theirs).unwrap().partners.iter().flatten().count(), theirs.len());
        }
    }

    #[test]
    fn many_twins_that_differ_further_down_are_not_compared_each_with_each() {
        const RUNS: u32 = 100_000;
        let runs = |steps: u32, seed: fn(u32) -> u32| {
            let mut side = Side::default();
            for run in 0..RUNS {
                let start = side.push(None, 0);
                (1..=steps).fold(start, |parent, step| side.push(Some(parent), step * RUNS + seed(run)));
            }
            side
        };
        let (ours, theirs) = (runs(2, |run| run), runs(1, |run| RUNS - 1 - run));
        let mut pairs = Pairs::none(&ours, &theirs);
        assert!(pair(&ours, &theirs, true, &[], &mut pairs).is_ok());
        assert!(pairs.origins.iter().all(|&origin| origin == Origin::Taken));
    }

    fn forest() -> impl Strategy<Value = Vec<(Option<u32>, u8)>> {
        prop::collection::vec((any::<u32>(), 0..2u8), 0..200).prop_map(|picks| {
            (0..)
                .zip(picks)
                .map(|(node, (pick, content))| ((pick % (node + 1)).checked_sub(1), content))
                .collect()
        })
    }

    fn reordered(nodes: &Forest, seed: u64) -> Vec<(Option<u32>, u8)> {
        let mut depths = Vec::new();
        nodes
            .iter()
            .for_each(|(parent, _)| depths.push(parent.map_or(0, |parent| depths[parent as usize] + 1)));
        let mut order = Vec::from_iter(0..nodes.len());
        order.sort_by_key(|&node| (depths[node], xxh3_64(&(seed ^ node as u64).to_be_bytes())));
        let place = |node: u32| order.iter().position(|&other| other == node as usize).unwrap() as u32;
        order.iter().map(|&node| (nodes[node].0.map(place), nodes[node].1)).collect()
    }

    proptest! {
        #[test]
        fn nothing_is_added_below_a_guess(ours in forest(), theirs in forest(), most in 0..20usize) {
            let ours = &ours[..most.min(ours.len())];
            if let Ok(Pairs { partners, skips_record, .. }) = paired(ours, &theirs) {
                for ((parent, _), partner) in ours.iter().zip(partners) {
                    prop_assert!(partner.is_some() || parent.is_none_or(|parent| !skips_record[parent as usize]));
                }
            }
        }

        #[test]
        fn a_forest_pairs_wholly_with_what_it_has_grown_into(grown in forest(), pick: usize, seed: u64) {
            for size in [pick % (grown.len() + 1), grown.len()] {
                let young = reordered(&grown[..size], seed);
                for (ours, theirs) in [(&grown, &young), (&young, &grown)] {
                    prop_assert_eq!(paired(ours, theirs).unwrap().partners.iter().flatten().count(), size);
                }
            }
        }
    }
}
