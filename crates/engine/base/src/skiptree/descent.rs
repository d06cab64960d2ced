//! Decides which ancestors to look up next in order to cover a range of a path's depths. Does no I/O.
//!
//! An ancestor that should have a span is sought in the stored levels, and any other in its block. A block
//! waits while a span that may hold it is being sought, so a path whose levels are built reads only its
//! last few blocks, and one with no levels at all still takes a logarithmic number of rounds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rootline_protocol::NodeId;
use smallvec::SmallVec;

use super::{Coverage, Link, SpanKey};

#[derive(Debug, PartialEq, Eq)]
pub enum Lookup {
    Span(SpanKey),
    Block(Link),
}

impl Lookup {
    pub fn depth(&self) -> u32 {
        let (Lookup::Span(SpanKey { node, .. }) | Lookup::Block(node)) = self;
        node.depth
    }
}

/// Each collection is by depth.
pub struct Descent {
    coverage: Coverage,
    /// Ancestors that are known and not looked up yet.
    blocks: BTreeMap<u32, NodeId>,
    spans: BTreeMap<u32, SpanKey>,
    asked_blocks: BTreeSet<u32>,
    /// With whether the answer is still to come.
    asked_spans: BTreeMap<u32, bool>,
}

impl Descent {
    pub fn new(wanted: Range<u32>) -> Self {
        Descent {
            coverage: Coverage::new(wanted),
            blocks: BTreeMap::new(),
            spans: BTreeMap::new(),
            asked_blocks: BTreeSet::new(),
            asked_spans: BTreeMap::new(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.coverage.is_whole()
    }

    /// Notes that the ids at `depths` are known, and says whether any is wanted and new.
    pub fn cover(&mut self, depths: Range<u32>) -> bool {
        !self.coverage.add(depths).is_empty()
    }

    /// Notes ancestors whose blocks could be looked up.
    pub fn learn_blocks(&mut self, links: impl Iterator<Item = Link>) {
        let first = self.coverage.wanted.start;
        let mut links: SmallVec<[Link; 32]> = links.filter(|link| link.depth >= first).collect();
        links.sort_unstable_by_key(|&link| Reverse(link));
        links.dedup_by(|upper, lower| upper.is_likely_in_block_of(*lower));
        for link in links {
            if !self.coverage.contains(link.depth) && !self.asked_blocks.contains(&link.depth) {
                self.blocks.insert(link.depth, link.id);
            }
        }
    }

    /// Notes ancestors that should have spans.
    pub fn learn_spans(&mut self, keys: impl Iterator<Item = SpanKey>) {
        for key in keys.filter(|key| key.node.depth >= self.coverage.wanted.start) {
            if !self.asked_spans.contains_key(&key.node.depth) {
                self.spans.insert(key.node.depth, key);
            }
        }
    }

    /// Takes the answer to a [`Lookup::Span`]: the depths of the node's span, if it has one.
    pub fn answer_span(&mut self, node: Link, depths: Option<Range<u32>>) {
        self.asked_spans.insert(node.depth, false);
        match depths {
            Some(depths) => drop(self.cover(depths)),
            None => self.learn_blocks([node].into_iter()),
        }
    }

    pub fn next_lookup(&mut self) -> Option<Lookup> {
        let last = self.coverage.wanted.end.checked_sub(1).filter(|_| !self.is_done())?;
        if let Some((&depth, _)) = self.spans.range(..=last).next_back() {
            return self.ask_span(depth);
        }
        match self.next_block(last) {
            Some(depth) => self.ask_block(depth),
            None => self.close_in(last),
        }
    }

    /// The deepest that no pending span may hold.
    fn next_block(&mut self, mut last: u32) -> Option<u32> {
        loop {
            let (&depth, _) = self.blocks.range(..=last).next_back()?;
            if self.coverage.contains(depth) {
                self.blocks.remove(&depth);
            } else if self.asked_spans.range(depth..).next().is_some_and(|(_, &is_pending)| is_pending) {
                last = *self.asked_spans.range(..depth).rfind(|(_, is_pending)| !**is_pending)?.0;
            } else {
                return Some(depth);
            }
        }
    }

    /// The range may end above the leaf. Then its end is approached from below, one lookup at a time.
    fn close_in(&mut self, last: u32) -> Option<Lookup> {
        let nearest = |depth: Option<&u32>| depth.copied().unwrap_or(u32::MAX);
        let span = nearest(self.spans.range(last..).next().map(|(depth, _)| depth));
        let block = nearest(self.blocks.range(last..).next().map(|(depth, _)| depth));
        let asked_block = nearest(self.asked_blocks.range(last..).next());
        let (asked_span, is_pending) = self
            .asked_spans
            .range(last..)
            .next()
            .map_or((u32::MAX, false), |(&depth, &state)| (depth, state));
        if self.coverage.contains(last) {
            None
        } else if span <= block && span < asked_span && span <= asked_block {
            self.ask_span(span)
        } else if block < asked_block && (block < asked_span || block == asked_span && !is_pending) {
            self.ask_block(block)
        } else {
            None
        }
    }

    fn ask_span(&mut self, depth: u32) -> Option<Lookup> {
        self.asked_spans.insert(depth, true);
        self.spans.remove(&depth).map(Lookup::Span)
    }

    fn ask_block(&mut self, depth: u32) -> Option<Lookup> {
        self.asked_blocks.insert(depth);
        self.blocks.remove(&depth).map(|id| Lookup::Block(Link { depth, id }))
    }
}

#[cfg(test)]
mod tests;
