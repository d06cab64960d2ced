//! Joins consecutive runs into one, for a range of cells. It holds the pages of one cell at a time.
//!
//! The caller does the reading and the writing: it calls [`Merge::advance`] until that is done, and does what it asks for.
//! A page states its sizes, so each is counted before its payloads are decoded. A cell that proves too large is [`Large`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use itertools::{Either, Itertools};

use super::forest::{self, Forest, Runs};
use super::large::Large;
use super::writer::{FileWriter, Holder, INDEX_WEIGHT, Share};
use crate::Rules;
use crate::format::{Address, File, Page, PageFence, Written};
use crate::label::Cell;
use crate::stored::span::Form;

/// A cell usually takes at most so many times its stored bytes, and so much for each node.
const USUAL_GROWTH: usize = 12;
const USUAL_NODE_BYTES: usize = 160;
/// A page of several cells takes at most about so much, even one of 0.10.0 that ends with a large node.
const SHARED_PAGE_BYTES: usize = 3 << 20;
/// Of a page that is still to come, in all the lists that may have it.
const INPUT_BYTES: usize = 5 * size_of::<Input>();
/// It stops for a moment after pages that take so much memory, so that its thread is free for more urgent work.
const TURN_BYTES: usize = 64 << 20;

pub struct Plan<'a> {
    /// Each run's files, in the order of their cells. The oldest run is first.
    pub runs: Vec<Vec<File<'a>>>,
    /// So many of the last runs are not merged. They only show which branches go on.
    pub ahead: usize,
    /// Any range is a job of its own.
    pub cells: RangeInclusive<Cell>,
    /// These cells have further files, which pass into the new run as they are. So none of their nodes is known to be a dead end.
    pub partly_seen: BTreeSet<Cell>,
    /// Of the chains that are long enough to be copies.
    pub copies: Form,
}

pub enum Progress {
    /// It has none of the pages that it [`Merge::wants`] first.
    Wants,
    Busy,
    /// The next may begin with the cell that this ends with.
    File(Written),
    /// With the last file, which may have no pages.
    Done(Written),
}

#[derive(Debug, PartialEq)]
pub enum Failure {
    /// What lies here is not what was written.
    Damaged(Address),
    /// Even one page of each run is too much for its memory.
    TooLarge,
}

#[derive(Clone, Copy)]
pub(super) struct Input {
    pub run: u16,
    pub fence: PageFence,
    pub address: Address,
}

/// A page that has cells which are still to come.
struct Held {
    input: Input,
    page: Page,
    /// The memory that it takes to merge.
    bytes: usize,
    /// So many of each are done with.
    fragments: usize,
    pins: usize,
}

pub struct Merge {
    rules: Rules,
    runs: Runs,
    copies: Form,
    /// The cells that are left, by their numbers.
    cells: std::ops::Range<u64>,
    /// In the order of their first cells.
    pages: VecDeque<Input>,
    /// The cells that are large by their fences alone, each with whether it may be thinned.
    known_large: BTreeMap<Cell, bool>,
    held: Vec<Held>,
    /// Of those that have several cells, and of the others.
    shared_bytes: usize,
    own_bytes: usize,
    large: Option<Large>,
    forest: Forest,
    writer: Option<FileWriter>,
    file_capacity: usize,
}

impl Input {
    pub fn only_cell(&self) -> Option<Cell> {
        (self.fence.first == self.fence.last).then_some(self.fence.first)
    }

    fn stored_bytes(&self) -> usize {
        self.address.extent.len as usize
    }
}

impl Plan<'_> {
    fn inputs(&self) -> impl Iterator<Item = Input> {
        (0..).zip(&self.runs).flat_map(move |(run, files)| {
            let input = move |file: &File, fence: PageFence| Input {
                run,
                fence,
                address: file.address(fence.whole()),
            };
            files.iter().flat_map(move |file| {
                file.index.pages_of(self.cells.clone()).iter().map(move |&fence| input(file, fence))
            })
        })
    }

    /// Each cell that has pages of its own, with their stored bytes and their nodes.
    fn sizes(&self) -> BTreeMap<Cell, (usize, usize)> {
        let mut sizes = BTreeMap::<_, (usize, usize)>::new();
        for (cell, page) in self.inputs().filter_map(|page| Some((page.only_cell()?, page))) {
            let (bytes, nodes) = sizes.entry(cell).or_default();
            (*bytes, *nodes) = (*bytes + page.stored_bytes(), *nodes + page.fence.nodes as usize);
        }
        sizes
    }

    /// A giant keeps only a sample of its newest paths. So if there is one, look as far ahead as is bearable.
    pub fn has_giant(&self, rules: &Rules) -> bool {
        self.sizes().values().any(|&(_, nodes)| nodes > rules.giant_nodes)
    }

    /// Rules for a job of about `most_bytes` at most, and the memory that they take with so many reads at once.
    ///
    /// The merge keeps to them whatever its pages hold. So a guess that is too low only makes more parts and files.
    pub fn fit(&self, usual: Rules, most_bytes: usize, reads_at_once: usize) -> (Rules, usize) {
        let (pages, stored) =
            self.inputs().fold((0, 0), |all, page| (all.0 + 1, all.1 + page.stored_bytes()));
        let (least, most_part, most_file) = (most_bytes / 16, most_bytes / 5 * 2, most_bytes / 5 * 2);
        let guess = |(bytes, nodes): (usize, usize)| USUAL_GROWTH * bytes + USUAL_NODE_BYTES * nodes;
        let largest = self.sizes().into_values().map(guess).max().unwrap_or(0);
        let part_bytes = largest.max(self.runs.len() * SHARED_PAGE_BYTES).clamp(least, most_part);
        let file_bytes = (stored + pages * INDEX_WEIGHT * size_of::<PageFence>()) / 4 * 5;
        let file_bytes = file_bytes.clamp(least, most_file).min(usual.file_bytes);
        let rules = Rules {
            giant_nodes: usual.giant_nodes.min(most_part / forest::NODE_BYTES),
            read_bytes: usual.read_bytes.min(most_bytes / 5 / reads_at_once),
            part_bytes,
            file_bytes: if largest > most_part { most_file } else { file_bytes },
            ..usual
        };
        let reads = stored.min(reads_at_once * rules.read_bytes);
        (rules, reads + rules.part_bytes + rules.file_bytes + pages * INPUT_BYTES)
    }
}

impl Merge {
    pub fn new(plan: &Plan, rules: Rules) -> Merge {
        assert!(plan.ahead < plan.runs.len(), "there is nothing to merge");
        let runs = Runs { merged: (plan.runs.len() - plan.ahead) as u16, all: plan.runs.len() as u16 };
        let is_large = |(bytes, nodes): (usize, usize)| {
            nodes > rules.giant_nodes || FileWriter::bytes_for(nodes, 0, 2 * bytes) > rules.part_bytes
        };
        let large = plan.sizes().into_iter().filter(|own| is_large(own.1)).map(|(cell, _)| (cell, true));
        let pages = VecDeque::from_iter(plan.inputs().sorted_by_key(|page| page.fence.first));
        // Room that is never written takes no memory, while growing would copy all of it.
        let stored = pages.iter().map(Input::stored_bytes).sum::<usize>();
        let file_capacity = (3 * stored).min(rules.file_bytes + rules.part_bytes / 2);
        Merge {
            rules,
            runs,
            copies: plan.copies,
            cells: plan.cells.start().0.into()..u64::from(plan.cells.end().0) + 1,
            pages,
            known_large: large
                .chain(plan.partly_seen.range(plan.cells.clone()).map(|&cell| (cell, false)))
                .collect(),
            held: Vec::new(),
            shared_bytes: 0,
            own_bytes: 0,
            large: None,
            forest: Forest::default(),
            writer: None,
            file_capacity,
        }
    }

    /// The pages that it expects to need, in order, as reads of about `read_bytes` with their gaps of up to `gap_bytes`.
    pub fn wants(&self, gap_bytes: u32) -> Vec<Vec<Address>> {
        let next_large = self.known_large.first_key_value().map(|(&cell, _)| cell);
        let pages = match &self.large {
            Some(large) => Either::Left(large.wanted.iter()),
            None => Either::Right(
                self.pages.iter().take_while(|page| next_large.is_none_or(|cell| page.fence.first < cell)),
            ),
        };
        let mut bytes = 0;
        let goes_on = |last: &Address, next: &Address| {
            let gap = next
                .extent
                .start
                .checked_sub(last.extent.end())
                .filter(|&gap| last.file == next.file && gap <= gap_bytes);
            bytes += (last.extent.len + gap.unwrap_or(0)) as usize;
            bytes *= usize::from(bytes < self.rules.read_bytes);
            bytes > 0
        };
        pages.map(|page| page.address).collect_vec().chunk_by(goes_on).map(<[_]>::to_vec).collect()
    }

    /// Takes pages from the front of `read`, while they are those that it needs. After a failure it is of no further use.
    pub fn advance(&mut self, read: &mut VecDeque<(Address, Bytes)>) -> Result<Progress, Failure> {
        let mut opened = 0;
        while opened < TURN_BYTES {
            if let Some(full) = self.writer.take_if(|writer| writer.weight() > self.rules.file_bytes) {
                return Ok(Progress::File(full.finish()));
            }
            self.large.take_if(|large| large.wanted.is_empty());
            let input = match &self.large {
                Some(large) => large.wanted[0],
                None => {
                    let next = self.pages.front().map(|page| page.fence.first);
                    let cell = self.held.iter().filter_map(Held::next_cell).chain(next).min();
                    let large = self.known_large.first_key_value().map(|(&cell, _)| cell);
                    if let Some(large) = large.filter(|&large| cell.is_none_or(|cell| large <= cell)) {
                        self.begin_large(large);
                        continue;
                    }
                    match cell {
                        None => return Ok(Progress::Done(self.take_writer().finish())),
                        Some(cell) if Some(cell) != next => {
                            self.merge_cell(cell)?;
                            continue;
                        }
                        Some(_) => self.pages[0],
                    }
                }
            };
            let Some((_, frame)) = read.pop_front_if(|(address, _)| *address == input.address) else {
                return Ok(Progress::Wants);
            };
            opened += self.take(input, &frame)?;
        }
        Ok(Progress::Busy)
    }

    /// Returns the memory that the page takes to merge.
    fn take(&mut self, input: Input, frame: &Bytes) -> Result<usize, Failure> {
        let damaged = || Failure::Damaged(input.address);
        let page = Page::open_whole(&input.fence, frame).ok_or_else(damaged)?;
        let (outline, decoded) = (&page.outline, page.whole_decoded_bytes().ok_or_else(damaged)?);
        let pieces = outline.fragments.len() + outline.pins.len();
        // Of a page with several cells, only one cell's share is written at a time. That is counted then.
        let writing =
            input.only_cell().map_or(0, |_| FileWriter::bytes_for(outline.ids.len(), pieces, decoded));
        let bytes = frame.len() + decoded + writing;
        if let Some(mut large) = self.large.take() {
            let mut writer = self.take_writer();
            large.take(&page, &mut writer).ok_or_else(damaged)?;
            (self.large, self.writer) = (Some(large), Some(writer));
            return Ok(bytes);
        }
        self.pages.pop_front();
        *(if input.only_cell().is_some() { &mut self.own_bytes } else { &mut self.shared_bytes }) += bytes;
        self.held.push(Held { input, page, bytes, fragments: 0, pins: 0 });
        if input.only_cell().is_none() {
            self.let_go(self.held.len() - 1);
        }
        let (most, cell) = (self.rules.part_bytes, input.fence.first);
        let is_full = self.shared_bytes > most || self.own_bytes > most - self.shared_bytes.min(most / 2);
        if is_full && self.cells.contains(&cell.0.into()) {
            self.begin_large(cell);
        }
        if self.shared_bytes > most { Err(Failure::TooLarge) } else { Ok(bytes) }
    }

    fn take_writer(&mut self) -> FileWriter {
        self.writer.take().unwrap_or_else(|| FileWriter::new(self.rules, self.copies, self.file_capacity))
    }

    /// All earlier cells are done. A page that it shares with later ones is read for both.
    fn begin_large(&mut self, cell: Cell) {
        let coming =
            self.pages.drain(..self.pages.partition_point(|page| page.fence.first <= cell)).collect_vec();
        let held = self.held.iter().map(|held| &held.input);
        let pages = held.chain(&coming).copied().sorted_by_key(|page| (page.run, page.address)).collect();
        coming
            .into_iter()
            .rev()
            .filter(|page| page.fence.last > cell)
            .for_each(|page| self.pages.push_front(page));
        let may_thin = self.known_large.remove(&cell).unwrap_or(true);
        self.large = Some(Large::new(cell, pages, may_thin, self.runs, self.rules));
        self.forest = Forest::default();
        self.cells.start = u64::from(cell.0) + 1;
        self.let_go(0);
    }

    fn merge_cell(&mut self, cell: Cell) -> Result<(), Failure> {
        let Merge { held, forest, .. } = self;
        for (holder, Held { input, page: Page { outline, .. }, fragments, pins, .. }) in
            held.iter().enumerate()
        {
            for fragment in outline.fragments[*fragments..].iter().take_while(|own| own.cell == cell) {
                let place = (holder, fragment.nodes.start);
                forest.push_fragment((outline, fragment, fragment.nodes.len()), input.run, place);
            }
            forest.pins.extend(outline.pins[*pins..].iter().take_while(|pin| pin.0 == cell).map(|pin| pin.1));
        }
        if FileWriter::bytes_for(forest.ids.len(), forest.pieces.len() + forest.pins.len(), 0)
            > self.rules.part_bytes
        {
            self.begin_large(cell);
            return Ok(());
        }
        let mut writer = self.take_writer();
        let Merge { held, forest, runs, rules, .. } = self;
        forest.arrange(cell, *runs, rules);
        // The pins that are left are for older runs, whose merge has looked ahead at them.
        forest.pins.clear();
        let holders = held.iter().map(|held| Holder::Page(&held.page)).collect_vec();
        let pushed = writer.push((cell, Share::Whole), forest, &holders);
        pushed.map_err(|holder| Failure::Damaged(held[holder as usize].input.address))?;
        forest.clear();
        (self.writer, self.cells.start) = (Some(writer), u64::from(cell.0) + 1);
        self.let_go(0);
        Ok(())
    }

    /// Passes over the cells that are not left in the held pages from this one on, and drops those that have no others.
    fn let_go(&mut self, first: usize) {
        let is_done = |cell: Cell| u64::from(cell.0) < self.cells.start;
        let is_spent = |held: &mut Held| {
            let outline = &held.page.outline;
            held.fragments +=
                outline.fragments[held.fragments..].iter().take_while(|own| is_done(own.cell)).count();
            held.pins += outline.pins[held.pins..].iter().take_while(|pin| is_done(pin.0)).count();
            held.next_cell().is_none_or(|cell| !self.cells.contains(&cell.0.into()))
        };
        for Held { input, bytes, .. } in self.held.extract_if(first.., is_spent) {
            *(if input.only_cell().is_some() { &mut self.own_bytes } else { &mut self.shared_bytes }) -=
                bytes;
        }
    }
}

impl Held {
    fn next_cell(&self) -> Option<Cell> {
        let outline = &self.page.outline;
        let fragment = outline.fragments.get(self.fragments).map(|fragment| fragment.cell);
        fragment.into_iter().chain(outline.pins.get(self.pins).map(|pin| pin.0)).min()
    }
}
