//! The depths of a path whose nodes are known.

use std::collections::BTreeMap;
use std::ops::Range;

use smallvec::SmallVec;

pub struct Coverage {
    pub wanted: Range<u32>,
    /// Disjoint ranges, as start and end.
    covered: BTreeMap<u32, u32>,
    missing: u32,
}

impl Coverage {
    pub fn new(wanted: Range<u32>) -> Self {
        Coverage { missing: wanted.len() as u32, wanted, covered: BTreeMap::new() }
    }

    pub fn is_whole(&self) -> bool {
        self.missing == 0
    }

    pub fn contains(&self, depth: u32) -> bool {
        self.covered.range(..=depth).next_back().is_some_and(|(_, &end)| depth < end)
    }

    /// Returns the parts of `depths` that are wanted and new.
    pub fn add(&mut self, depths: Range<u32>) -> SmallVec<[Range<u32>; 2]> {
        let (start, mut end) = (depths.start.max(self.wanted.start), depths.end.min(self.wanted.end));
        let mut fresh = SmallVec::<[Range<u32>; 2]>::new();
        for (&known_start, &known_end) in self.covered.range(..end).rev().take_while(|known| *known.1 > start)
        {
            fresh.push(known_end..end);
            end = known_start;
        }
        fresh.push(start..end);
        fresh.retain(|range| range.start < range.end);
        for range in &fresh {
            self.covered.insert(range.start, range.end);
            self.missing -= range.len() as u32;
        }
        fresh
    }
}
