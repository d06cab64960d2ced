//! Descends made-up paths as a query does, with any spans missing and the answers in any order.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::base::id;
use crate::skiptree::{Ancestry, Levels, StoredLevels};

/// Each list is by depth.
struct Path {
    stored: StoredLevels,
    ids: Vec<NodeId>,
    ancestries: Vec<Ancestry>,
    /// The depth at which the node's stay in its block began.
    entries: Vec<usize>,
    anchors: BTreeSet<Link>,
}

#[derive(Default)]
struct Cost {
    blocks: usize,
    spans: usize,
    rounds: usize,
}

impl Path {
    fn new(length: usize, mean_stay: u32, numbers: [u32; 4], dice: &mut StdRng) -> Path {
        let stored = StoredLevels { levels: Levels { salt: dice.random() }, numbers };
        let mut path = Path {
            stored,
            ids: vec![id::new(0, 1, 0)],
            ancestries: vec![Ancestry::default()],
            entries: vec![0],
            anchors: BTreeSet::new(),
        };
        for depth in 1..length {
            let (parent, mut ancestry) = (path.ids[depth - 1], path.ancestries[depth - 1].clone());
            let crosses = dice.random_ratio(1, mean_stay);
            if crosses {
                ancestry.cross(parent, stored.levels);
                if depth > 1 && ancestry.trail.len() == 1 {
                    let nearest = ancestry.anchors.last().copied();
                    path.anchors.extend(nearest);
                    let distance = ancestry.trail[0].depth - nearest.map_or(0, |anchor| anchor.depth);
                    match distance >= 1 << numbers[0].saturating_sub(2) {
                        true => ancestry.choose_anchor(),
                        false => ancestry.anchors = nearest.into_iter().chain(nearest).collect(),
                    }
                }
            } else {
                ancestry.descend(parent..parent + 1, stored.levels);
            }
            // The next block may also be the same stream's.
            path.ids.push(if crosses && dice.random() {
                id::new(0, 1 + depth as u32, 0)
            } else {
                parent + 1
            });
            path.entries.push(if crosses { depth } else { path.entries[depth - 1] });
            path.ancestries.push(ancestry);
        }
        path
    }

    /// The links of a node's row in a level.
    fn links(&self, level: usize, node: Link) -> Vec<Link> {
        let anchors: Vec<_> = self.anchors.range(..node).rev().take(3).copied().collect();
        self.stored.links(level, &self.ancestries[node.depth as usize].tower, &anchors)
    }

    /// Answers `in_flight` lookups in each round, and checks that exactly the wanted depths get covered.
    fn descend(&self, wanted: Range<u32>, built_rate: f64, in_flight: usize, dice: &mut StdRng) -> Cost {
        let leaf = Link { depth: self.ids.len() as u32 - 1, id: self.ids[self.ids.len() - 1] };
        let trunk_end = self.ancestries[leaf.depth as usize].marked_anchor();
        let (mut descent, mut cost, mut known) =
            (Descent::new(wanted.clone()), Cost::default(), vec![false; self.ids.len()]);
        let (mut pending, mut asked, mut anchors) =
            (vec![(Lookup::Block(leaf), 0)], BTreeSet::new(), BTreeSet::new());
        while !descent.is_done() {
            assert!(!pending.is_empty(), "the descent to {wanted:?} of {} nodes is stuck", self.ids.len());
            // Mostly the oldest, as from a store whose reads all take about as long.
            let (lookup, round) =
                pending.remove(if dice.random_ratio(1, 8) { dice.random_range(0..pending.len()) } else { 0 });
            cost.rounds = cost.rounds.max(round);
            let depths = match lookup {
                Lookup::Block(link) => {
                    cost.blocks += 1;
                    let entry = &self.ancestries[self.entries[link.depth as usize]];
                    descent.cover(entry.depth..link.depth + 1);
                    descent.learn_blocks(entry.links());
                    let links = self.stored.links(0, &entry.tower, &entry.anchors);
                    descent.learn_spans(self.stored.keys(&links).filter(|key| Some(key.node) <= trunk_end));
                    let own = self.stored.key(
                        self.stored.highest(link.id),
                        link,
                        &self.ancestries[link.depth as usize].tower,
                    );
                    descent.learn_spans(anchors.remove(&link).then_some(own).into_iter());
                    anchors.extend(entry.anchors.iter().copied().filter(|&anchor| Some(anchor) <= trunk_end));
                    entry.depth..link.depth + 1
                }
                Lookup::Span(SpanKey { node, .. }) => {
                    cost.spans += 1;
                    let level = (0..=self.stored.highest(node.id)).rfind(|_| dice.random_bool(built_rate));
                    let links = level.map(|level| self.links(level, node));
                    let depths = links
                        .as_ref()
                        .map(|links| links.last().map_or(0, |top| top.depth + 1)..node.depth + 1);
                    descent.answer_span(node, depths.clone());
                    descent.learn_spans(self.stored.keys(&links.unwrap_or_default()));
                    depths.unwrap_or_default()
                }
            };
            known[depths.start as usize..depths.end as usize].fill(true);
            while pending.len() < in_flight
                && let Some(lookup) = descent.next_lookup()
            {
                let (is_span, node) = match lookup {
                    Lookup::Span(key) => (true, key.node),
                    Lookup::Block(link) => (false, link),
                };
                assert_eq!(self.ids[node.depth as usize], node.id);
                assert!(asked.insert((is_span, node)), "{lookup:?} is asked twice");
                pending.push((lookup, round + 1));
            }
        }
        assert!(!known[wanted.start as usize..wanted.end as usize].contains(&false));
        cost
    }
}

#[test]
fn any_range_is_covered_whichever_spans_are_missing() {
    for seed in 0..300 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let numbers = [[0, 1, 2, 3], [2, 4, 6, 7], [5, 7, 9, 11]][dice.random_range(0..3)];
        let (length, mean_stay) = (dice.random_range(1..1500), [1, 3, 30][dice.random_range(0..3)]);
        let path = Path::new(length, mean_stay, numbers, dice);
        for built_rate in [0.0, 0.1, 0.5, 0.9, 1.0] {
            let ends = [(); 2].map(|()| dice.random_range(0..length as u32));
            let (start, last) = (ends[0].min(ends[1]), ends[0].max(ends[1]));
            for wanted in
                [0..length as u32, start..last + 1, start..start + 1, 0..last + 1, start..length as u32]
            {
                path.descend(wanted, built_rate, [1, 2, 256][dice.random_range(0..3)], dice);
            }
        }
    }
}

#[test]
fn a_deep_path_takes_few_lookups_with_its_levels_and_few_rounds_without() {
    for seed in 0..4 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let path = Path::new(100_000, 10, [8, 10, 14, 17], dice);
        let built = path.descend(0..100_000, 1.0, usize::MAX, dice);
        assert!(built.blocks < 40 && built.spans < 120, "{} blocks, {} spans", built.blocks, built.spans);
        let narrow = path.descend(50_000..50_010, 1.0, usize::MAX, dice);
        assert!(narrow.blocks + narrow.spans < 40, "{} blocks, {} spans", narrow.blocks, narrow.spans);
        let unbuilt = path.descend(0..100_000, 0.0, usize::MAX, dice);
        assert!(
            unbuilt.blocks > 9000 && unbuilt.rounds < 100,
            "{} blocks in {} rounds",
            unbuilt.blocks,
            unbuilt.rounds
        );
    }
}
