//! A tree's totals lie between those of what must be saved and those of what may be.

use std::collections::{BTreeMap, BTreeSet};

use super::judge::Judge;
use super::model::{Node, READ_GRACE, Stream, Tree};
use super::promises::{Line, Promise};
use crate::content::{Id, KINDS};
use crate::history::{Micros, Totals};

const MOST_CHOICES: usize = 3000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Sums {
    nodes: u64,
    max_depth: u64,
    events: [u64; KINDS.len()],
}

impl Sums {
    fn of(node: &Node) -> Self {
        let count = |kind| node.content.events.iter().filter(|event| event.kind == kind).count() as u64;
        // Without proof a node has no depth yet, and may have any.
        let max_depth = if node.proof.is_some() { node.depth.into() } else { u64::MAX };
        Self { nodes: 1, max_depth, events: KINDS.map(count) }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            nodes: self.nodes + other.nodes,
            max_depth: self.max_depth.max(other.max_depth),
            events: std::array::from_fn(|kind| self.events[kind] + other.events[kind]),
        }
    }

    pub fn events(&self, kind: &str) -> u64 {
        KINDS.iter().position(|known| *known == kind).map_or(0, |kind| self.events[kind])
    }
}

/// For each stream, the sums of each prefix that may ever have been saved.
pub struct Growth<'a>(BTreeMap<Id, Vec<Prefix<'a>>>);

struct Prefix<'a> {
    last: &'a Node<'a>,
    /// When all of it had been sent.
    possible: Micros,
    sums: Sums,
}

impl<'a> Growth<'a> {
    pub fn new(tree: &'a Tree<'a>) -> Self {
        let prefixes = |(&first, stream): (&Id, &Stream)| {
            let end = stream.sealed.map_or(Id::MAX, |(_, next_id)| next_id);
            let nodes = (first..end).map_while(|id| tree.nodes.get(&id).filter(|node| node.stream == first));
            let grown = nodes.scan((0, Sums::default()), |(possible, sums), last| {
                (*possible, *sums) = (last.possible.max(*possible), sums.plus(Sums::of(last)));
                Some(Prefix { last, possible: *possible, sums: *sums })
            });
            (first, grown.collect())
        };
        Self(tree.streams.iter().map(prefixes).collect())
    }

    /// The least and the most that a read between these times may count.
    pub fn bounds(&self, tree: &Tree, start: Micros, end: Micros) -> (Sums, Sums) {
        let (mut least, mut most) = (Sums::default(), Sums::default());
        for (&stream, prefixes) in &self.0 {
            let longest = |holds: &dyn Fn(&Prefix) -> bool| {
                prefixes[..prefixes.partition_point(holds)]
                    .last()
                    .map_or_else(Sums::default, |prefix| prefix.sums)
            };
            if tree.stream_lasts_until(stream, end) && tree.pruning_by(end).is_none() {
                least = least.plus(longest(&|prefix| prefix.last.proven_before(start)));
            }
            if !tree.stream_is_dropped_by(stream, start.saturating_sub(READ_GRACE)) {
                most = most.plus(longest(&|prefix| prefix.possible < end));
            }
        }
        (least, most)
    }

    /// Whether the totals are those of whole batches, from the start of each stream. It gives up on too many choices.
    fn has_batches(&self, line: Line, totals: &Totals) -> bool {
        let counts = |sums: Sums| Vec::from_iter(sums.events.into_iter().chain([sums.nodes]));
        let events = KINDS.map(|kind| totals.events_by_kind.get(kind).copied().unwrap_or(0));
        let mut rests = BTreeSet::from([counts(Sums { nodes: totals.nodes, max_depth: 0, events })]);
        for prefixes in self.0.values() {
            let (sure, others) =
                prefixes.split_at(prefixes.partition_point(|it| it.last.proven_before(line.start)));
            let longer = others
                .iter()
                .take_while(|it| it.possible < line.end)
                .filter(|it| it.last.possibly_last < line.end);
            let choices =
                longer.map(|it| it.sums).chain([sure.last().map_or_else(Sums::default, |it| it.sums)]);
            let less = |rest: &Vec<u64>, sums| {
                rest.iter().zip(counts(sums)).map(|(all, part)| all.checked_sub(part)).collect()
            };
            rests = choices.flat_map(|sums| rests.iter().filter_map(move |rest| less(rest, sums))).collect();
            if rests.len() > MOST_CHOICES {
                return true;
            }
        }
        rests.contains(&counts(Sums::default()))
    }
}

impl Judge<'_> {
    pub fn describe(&mut self, line: Line, totals: &Totals) {
        let (least, most) = self.growth.bounds(self.tree, line.start, line.end);
        let events = |kind: &str| totals.events_by_kind.get(kind).copied().unwrap_or(0);
        let mut kinds = KINDS.into_iter().chain(totals.events_by_kind.keys().map(String::as_str));
        let is_steady = self.tree.pruning_by(line.end).is_none()
            && self.tree.streams.keys().all(|&stream| self.tree.stream_lasts_until(stream, line.end));
        let right = (least.nodes..=most.nodes).contains(&totals.nodes)
            && (least.max_depth..=most.max_depth).contains(&totals.max_depth.unwrap_or(0))
            && totals.nodes_by_level.first().unwrap_or(&0) == &totals.nodes
            && totals.nodes_by_level.is_sorted_by(|lower, upper| lower >= upper)
            && totals.partitions >= self.tree.least_partitions(line.start, line.end)
            && (!is_steady || self.growth.has_batches(line, totals))
            && kinds.all(|kind| (least.events(kind)..=most.events(kind)).contains(&events(kind)));
        self.findings.require(Promise::Describe, right, line, || {
            format!("{totals:?} is not of whole batches within {least:?} to {most:?}")
        });
    }
}
