//! Thins a giant cell, of which not even the ids can be held.
//!
//! A cell often gets giant where paths fan out more often than they can pay for promotions. Then nearly all of them soon
//! end, since the tree's writers can keep only so many going.
//!
//! The sweep first **surveys** the cell's ids, from the newest run back. It follows the paths to the pinned nodes, and to a
//! sample of the newest nodes. Those include every path that many nodes share. The merge then reads the pages with
//! these paths again, and keeps them.
//!
//! But a cell also gets giant where many long branches start close together. If those are too many for the sample or for
//! the memory, the sweep gives up, and the merge keeps the whole cell.

use std::collections::{BTreeSet, VecDeque};

use rootline_protocol::NodeId;
use rustc_hash::FxHashSet;

use super::forest::Forest;
use crate::Rules;
use crate::base::id::mix;
use crate::format::{Address, Outline};
use crate::label::Cell;

/// With so many samples for each long branch, one such branch in 3,000 is missed.
const SAMPLES_FOR_A_BRANCH: usize = 8;
/// Of an id in a hash table.
const END_BYTES: usize = 16;

/// A giant cell.
#[derive(Clone, Copy)]
pub struct Giant {
    pub cell: Cell,
    pub first_sampled_run: u16,
    /// From that run on, one node in so many is sampled.
    pub stride: u64,
}

/// Consecutive ids, each the parent of the next.
struct Stay {
    first: NodeId,
    /// A root's is itself.
    parent: NodeId,
    /// Its place among the surveyed pages.
    page: u32,
    nodes: u16,
    /// So many of its first nodes are on a path.
    kept: u16,
}

struct Surveyed {
    is_merged: bool,
    /// In the order of their ids.
    stays: Vec<Stay>,
}

/// Goes up a path until it meets another.
struct Walk {
    next: NodeId,
    is_from_sample: bool,
    /// That it has passed in the merged runs.
    stays: usize,
}

#[derive(Default)]
pub struct Sweep {
    pages: Vec<Address>,
    /// Of the run that is being surveyed.
    stays: Vec<Stay>,
    starts: Vec<Walk>,
    pinned: Vec<NodeId>,
    /// The last few runs, oldest first. The logs are cut at different times, so a parent may be in a later run than its child.
    passed: VecDeque<Surveyed>,
    /// They go on in older runs.
    waiting: Vec<Walk>,
    kept_nodes: usize,
    long_branches: usize,
    pub chosen: Chosen,
}

/// The nodes that are to be kept.
#[derive(Default)]
pub struct Chosen {
    /// The last of them in each fragment, among others of them.
    pub ends: FxHashSet<NodeId>,
    pub pages: BTreeSet<Address>,
}

impl Sweep {
    pub fn survey(
        &mut self,
        (address, outline): (Address, &Outline),
        Giant { cell, first_sampled_run, stride }: Giant,
        run: u16,
        forest: &mut Forest,
        rules: &Rules,
    ) {
        let pins = outline.pins.iter().filter(|pin| pin.0 == cell && self.has_room(forest, rules));
        let pins = Vec::from_iter(pins.map(|pin| pin.1));
        forest.pins.extend(&pins);
        self.pinned.extend(pins);
        let page = self.pages.len() as u32;
        self.pages.push(address);
        for fragment in outline.fragments_of(cell) {
            let (ids, mut above) = (&outline.ids[fragment.nodes.clone()], fragment.parent);
            for ids in ids.chunk_by(|id, next| id + 1 == *next).flat_map(|ids| ids.chunks(u16::MAX.into())) {
                let parent = above.replace(ids[ids.len() - 1]).unwrap_or(ids[0]);
                self.stays.push(Stay { first: ids[0], parent, page, nodes: ids.len() as u16, kept: 0 });
            }
            for (&next, &is_pinned) in ids.iter().zip(&outline.pinned[fragment.nodes.clone()]) {
                // Whole cells hang from a high node, so it needs no room.
                let is_from_sample = run >= first_sampled_run && mix(next).is_multiple_of(stride);
                if is_from_sample || is_pinned && rules.is_high(next) {
                    self.starts.push(Walk { next, is_from_sample, stays: 0 });
                } else if is_pinned {
                    self.pinned.push(next);
                }
            }
        }
    }

    /// Follows the paths through the run that has been surveyed. Once it has half of a giant, it begins none for a pin.
    pub fn end_run(&mut self, (run, merged_runs): (u16, u16), forest: &Forest, rules: &Rules) {
        let mut stays = std::mem::take(&mut self.stays);
        stays.shrink_to_fit();
        stays.sort_unstable_by_key(|stay| stay.first);
        self.passed.push_front(Surveyed { is_merged: run < merged_runs, stays });
        // A path with one block in each run takes as many reads from those runs as from its blocks.
        let long = usize::from(rules.dead_end_blocks) + usize::from(merged_runs);
        let is_here = |walk: &mut Walk| self.passed[0].find(walk.next).is_some();
        let going_on = Vec::from_iter(self.waiting.extract_if(.., is_here));
        for walk in going_on.into_iter().chain(std::mem::take(&mut self.starts)) {
            self.follow(walk, long);
        }
        for next in std::mem::take(&mut self.pinned) {
            if self.has_room(forest, rules) {
                self.follow(Walk { next, is_from_sample: false, stays: 0 }, long);
            }
        }
        while self.passed.len() > 1 && self.memory_bytes() > rules.part_bytes / 2 {
            self.passed.pop_back();
        }
    }

    fn has_room(&self, forest: &Forest, rules: &Rules) -> bool {
        self.kept_nodes + self.waiting.len().max(forest.pins.len()) < rules.giant_nodes / 2
    }

    fn follow(&mut self, mut walk: Walk, long: usize) {
        while let Some((at, run)) = self.passed.iter_mut().find_map(|run| Some((run.find(walk.next)?, run))) {
            let stay = &mut run.stays[at];
            let before = stay.kept;
            stay.kept = before.max((walk.next - stay.first) as u16 + 1);
            if run.is_merged && stay.kept > before {
                self.kept_nodes += usize::from(stay.kept - before);
                self.chosen.ends.insert(walk.next);
                self.chosen.pages.insert(self.pages[stay.page as usize]);
                walk.stays += 1;
                self.long_branches += usize::from(walk.is_from_sample && walk.stays == long);
            }
            if before > 0 {
                return;
            }
            walk.next = stay.parent;
        }
        self.waiting.push(walk);
    }

    /// Whether the cell has more long branches than the sweep can find or hold.
    pub fn gives_up(&self, rules: &Rules) -> bool {
        self.long_branches > rules.giant_tips / SAMPLES_FOR_A_BRANCH || self.memory_bytes() > rules.part_bytes
    }

    /// Each stay of the run that is being surveyed may yet leave a walk waiting, or an end.
    fn memory_bytes(&self) -> usize {
        let passed = self.passed.iter().map(|run| run.stays.len()).sum::<usize>();
        size_of::<Stay>() * (passed + 2 * self.stays.len())
            + size_of::<Walk>() * (self.starts.len() + self.pinned.len() + self.waiting.len())
            + END_BYTES * self.chosen.ends.len()
    }
}

impl Surveyed {
    /// The place of the stay that has this node.
    fn find(&self, id: NodeId) -> Option<usize> {
        let at = self.stays.partition_point(|stay| stay.first <= id).checked_sub(1)?;
        (id - self.stays[at].first < u64::from(self.stays[at].nodes)).then_some(at)
    }
}
