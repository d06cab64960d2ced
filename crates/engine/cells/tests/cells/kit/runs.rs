//! Runs the jobs, and keeps their files.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use itertools::Itertools;
use rootline_engine_base::format::span::Form;
use rootline_engine_base::skiptree::Link;
use rootline_engine_cells::Rules;
use rootline_engine_cells::build::{Merge, Plan, Progress, Window};
use rootline_engine_cells::format::{Address, File, Index, Written};
use rootline_engine_cells::label::Cell;
use rootline_protocol::{NodeId, Payload};
use rustc_hash::FxHashMap;

use super::Log;

pub struct Run {
    pub seconds: RangeInclusive<u64>,
    pub files: Vec<u64>,
}

/// What a job has done.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub read: usize,
    pub written: usize,
    pub kept: u64,
    /// The bytes that a window held, or that a merge read at once.
    pub most_held: usize,
}

#[derive(Default)]
pub struct Runs {
    /// The windows, and then those that were merged once, and twice. The oldest of each is first.
    pub tiers: [Vec<Run>; 3],
    pub files: FxHashMap<u64, (Index, Bytes)>,
    /// All that the jobs have named.
    pub tops: BTreeSet<Link>,
    made: u64,
}

impl Runs {
    /// Of these ids, each range of which is in one block. Crashes are what people ask for.
    pub fn window(&mut self, log: &Log, ids: &[Range<NodeId>]) -> Work {
        let (mut window, mut work) = (Window::new(log.rules), Work::default());
        for ids in ids {
            let (block, labels) = (&log.block(ids.start).block, &log.block(ids.start).labels);
            let body = if labels.are_all_loose() { &[][..] } else { &block.body_frame };
            let positions = [ids.start, ids.end].map(|id| (id - block.head.ids().start) as usize);
            let has_crash = block.head.contents.kinds().any(|kind| kind.name == "crash");
            let is_crash = |node: Payload| has_crash && node.raw_events().any(|event| event.kind == b"crash");
            window.add((&block.head.topology, labels, body), positions[0]..positions[1], is_crash).unwrap();
            work.read += block.head_frame.len() + body.len();
        }
        work.most_held = window.memory_bytes();
        let (first, last) =
            ids.iter().map(|ids| log.block(ids.start).second).minmax().into_option().unwrap_or((0, 0));
        let (mut part, mut files) = (Window::divide(vec![window], 1).remove(0), Vec::new());
        while !part.is_written() {
            files.push(self.store(part.next_file(log.rules.part_bytes), &mut work));
        }
        self.tiers[0].push(Run { seconds: first..=last, files });
        work
    }

    /// Merges all but the last `ahead` runs of a tier, with a job for each range of cells between these `cuts`.
    pub fn merge(&mut self, tier: usize, ahead: usize, cuts: &[Cell], copies: Form, rules: Rules) -> Work {
        let (mut work, mut files) = (Work::default(), Vec::new());
        let starts = itertools::chain!([0], cuts.iter().map(|cut| u64::from(cut.0)), [1 << 32]).dedup();
        for (start, end) in starts.tuple_windows() {
            let runs = self.tiers[tier].iter().map(|run| self.files_of(run).collect()).collect();
            let cells = Cell(start as u32)..=Cell((end - 1) as u32);
            let plan = Plan { runs, ahead, cells, partly_seen: BTreeSet::new(), copies };
            let (mut merge, mut pages, mut written) = (Merge::new(&plan, rules), VecDeque::new(), Vec::new());
            loop {
                match merge.advance(&mut pages).unwrap() {
                    Progress::Busy => {}
                    Progress::Wants => {
                        pages =
                            merge.wants(0)[0].iter().map(|&address| (address, self.read(address))).collect();
                        let bytes = pages.iter().map(|(_, frame)| frame.len()).sum();
                        (work.read, work.most_held) = (work.read + bytes, work.most_held.max(bytes));
                    }
                    Progress::File(file) => written.push(file),
                    Progress::Done(file) => break written.push(file),
                }
            }
            files.extend(written.into_iter().map(|file| self.store(file, &mut work)));
        }
        let merged = self.tiers[tier].len() - ahead;
        let merged = self.tiers[tier].drain(..merged).collect_vec();
        merged.iter().flat_map(|run| &run.files).for_each(|file| _ = self.files.remove(file));
        let seconds = merged.iter().flat_map(|run| [*run.seconds.start(), *run.seconds.end()]);
        let (first, last) = seconds.minmax().into_option().unwrap();
        self.tiers[tier + 1].push(Run { seconds: first..=last, files });
        work
    }

    pub fn files_of<'a>(&'a self, run: &Run) -> impl Iterator<Item = File<'a>> {
        run.files.iter().map(|&number| File { number, index: &self.files[&number].0 })
    }

    pub fn read(&self, address: Address) -> Bytes {
        address.extent.within(&self.files[&address.file].1, 0).unwrap()
    }

    fn store(&mut self, Written { bytes, index, index_at, tops }: Written, work: &mut Work) -> u64 {
        assert_eq!(Index::decode(&index_at.within(&bytes, 0).unwrap()).as_ref(), Some(&index));
        (work.written, work.kept) = (work.written + bytes.len(), work.kept + index.nodes());
        self.tops.extend(tops);
        self.made += 1;
        self.files.insert(self.made, (index, bytes));
        self.made
    }
}
