//! Whether the subtrees of some twins fit into those of others, as they do if the others have only grown.
//!
//! One subtree fits into another if each of its children fits into a child of its own. That is a bipartite matching
//! for each pair of nodes.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::side::{Families, STRANGE};

/// Twins are compared each with each, so these bound the memory and the time.
const MOST_PAIRS: usize = 1 << 23;
const MOST_STEPS: u64 = 1 << 30;

/// Twins that would take more than that.
pub struct TooMany;

pub struct Subtrees<'a> {
    families: &'a Families<'a>,
    hashes: Vec<u64>,
    sizes: Vec<u32>,
}

impl<'a> Subtrees<'a> {
    pub fn of(families: &'a Families<'a>) -> Subtrees<'a> {
        let side = families.side;
        let (mut hashes, mut sizes) = (vec![0u64; side.count() as usize], vec![1; side.count() as usize]);
        for node in (0..side.count()).rev() {
            let (at, history) = (node as usize, side.history(node));
            let below = if history == STRANGE { node.into() } else { hashes[at] };
            hashes[at] = xxh3_64_with_seed(&below.to_be_bytes(), history.into());
            if let Some(parent) = side.parent(node) {
                hashes[parent as usize] = hashes[parent as usize].wrapping_add(hashes[at]);
                sizes[parent as usize] += sizes[at];
            }
        }
        Subtrees { families, hashes, sizes }
    }

    pub fn hash(&self, node: u32) -> u64 {
        self.hashes[node as usize]
    }

    /// Pairs those of `nodes` and `others` whose subtrees are equal. That spoils no matching of the rest.
    pub fn pair_equal(&self, nodes: &[u32], others: (&Subtrees<'_>, &[u32])) -> Sorted {
        let (mut sorted, mut free) = (Sorted::default(), FxHashMap::<u64, Vec<u32>>::default());
        for &other in others.1.iter().rev() {
            free.entry(others.0.hash(other)).or_default().push(other);
        }
        for &node in nodes {
            match free.get_mut(&self.hash(node)).and_then(Vec::pop) {
                Some(other) => sorted.equal.push((node, other)),
                None => sorted.nodes.push(node),
            }
        }
        sorted.others.extend(free.into_values().flatten());
        sorted.nodes.sort_unstable_by_key(|&node| (Reverse(self.sizes[node as usize]), node));
        sorted.others.sort_unstable_by_key(|&other| (Reverse(others.0.sizes[other as usize]), other));
        sorted
    }
}

#[derive(Default)]
pub struct Sorted {
    pub equal: Vec<(u32, u32)>,
    /// The rest of each side, largest first.
    pub nodes: Vec<u32>,
    pub others: Vec<u32>,
}

pub struct Fitting<'a> {
    small: &'a Subtrees<'a>,
    large: &'a Subtrees<'a>,
    /// For a small node, the only one that it can fit into, if below it lies a history that the large side has once.
    only_rooms: Vec<Option<u32>>,
    known: FxHashMap<(u32, u32), bool>,
    steps: u64,
}

impl<'a> Fitting<'a> {
    pub fn new(small: &'a Subtrees<'a>, large: &'a Subtrees<'a>) -> Fitting<'a> {
        let (ours, theirs, mut by_history) = (small.families.side, large.families.side, FxHashMap::default());
        for node in 0..theirs.count() {
            by_history.entry(theirs.history(node)).and_modify(|only| *only = None).or_insert(Some(node));
        }
        let mut only_rooms = vec![None; ours.count() as usize];
        for node in (0..ours.count()).rev() {
            let room = only_rooms[node as usize].or_else(|| *by_history.get(&ours.history(node))?);
            only_rooms[node as usize] = room;
            if let Some((parent, room)) = ours.parent(node).zip(room) {
                only_rooms[parent as usize] = theirs.parent(room);
            }
        }
        Fitting { small, large, only_rooms, known: FxHashMap::default(), steps: 0 }
    }

    /// Each of the `small` twins with a `large` one of its own into which it fits, if that can be.
    pub fn place(&mut self, small: &[u32], large: &[u32]) -> Result<Option<Vec<(u32, u32)>>, TooMany> {
        let (mut placed, mut free) = (Vec::<(u32, u32)>::new(), BTreeSet::from_iter(large.iter().copied()));
        for &newcomer in small {
            // A search for twins that make room. Each has its place in `placed`, and which of them wants that place.
            let (mut movers, mut next) = (vec![(newcomer, None::<(usize, usize)>)], 0);
            let mut unasked = None;
            let room = loop {
                let Some(&(mover, _)) = movers.get(next) else { return Ok(None) };
                if let Some(room) = self.take_room(mover, &mut free)? {
                    break room;
                }
                let unasked = unasked.get_or_insert_with(|| Vec::from_iter(0..placed.len()));
                for place in std::mem::take(unasked) {
                    if self.fits(mover, placed[place].1)? {
                        movers.push((placed[place].0, Some((place, next))));
                    } else {
                        unasked.push(place);
                    }
                }
                next += 1;
            };
            placed.push((movers[next].0, room));
            while let Some((place, taker)) = movers[next].1 {
                (placed[place].0, next) = (movers[taker].0, taker);
            }
        }
        Ok(Some(placed))
    }

    fn take_room(&mut self, small: u32, free: &mut BTreeSet<u32>) -> Result<Option<u32>, TooMany> {
        for &room in free.range(self.only_rooms[small as usize].map_or(0..=u32::MAX, |only| only..=only)) {
            if self.fits(small, room)? {
                return Ok(free.take(&room));
            }
        }
        Ok(None)
    }

    /// Paths are too deep for recursion, so a pair waits on a stack until those of its children are known.
    fn fits(&mut self, small: u32, large: u32) -> Result<bool, TooMany> {
        if let Some(fits) = self.recall((small, large))? {
            return Ok(fits);
        }
        let mut waiting = vec![(small, large)];
        while let Some(&pair) = waiting.last() {
            let (groups, height) = (self.children(pair), waiting.len());
            let mut fits = groups.iter().all(|group| group.nodes.len() <= group.others.len());
            for group in groups.iter().filter(|_| fits) {
                for &node in &group.nodes {
                    let only = self.only_rooms[node as usize];
                    for &other in if only.is_some() { only.as_slice() } else { &group.others } {
                        waiting.extend(self.recall((node, other))?.is_none().then_some((node, other)));
                    }
                    if waiting.len() + self.known.len() > MOST_PAIRS {
                        return Err(TooMany);
                    }
                }
            }
            if waiting.len() == height {
                for group in &groups {
                    fits = fits && self.place(&group.nodes, &group.others)?.is_some();
                }
                self.known.insert(pair, fits);
                waiting.pop();
            }
        }
        Ok(self.known[&(small, large)])
    }

    fn children(&self, (small, large): (u32, u32)) -> Vec<Sorted> {
        let groups = self.small.families.twins(Some(small), self.large.families, Some(large));
        groups.map(|(nodes, others)| self.small.pair_equal(nodes, (self.large, others))).collect()
    }

    /// `None` if it takes a look at the children.
    fn recall(&mut self, (small, large): (u32, u32)) -> Result<Option<bool>, TooMany> {
        self.steps += 1;
        match self.small.sizes[small as usize] {
            _ if self.steps > MOST_STEPS => Err(TooMany),
            _ if self.only_rooms[small as usize].is_some_and(|only| only != large) => Ok(Some(false)),
            1 => Ok(Some(true)),
            size if size < self.large.sizes[large as usize] => Ok(self.known.get(&(small, large)).copied()),
            _ => Ok(Some(self.small.hash(small) == self.large.hash(large))),
        }
    }
}
