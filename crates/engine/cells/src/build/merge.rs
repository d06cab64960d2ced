//! Joins consecutive runs into one, for a range of cells. It holds few pages at a time.
//!
//! The caller does the reading:
//!
//! ```text
//! while let Some(addresses) = merge.wants() { merge.take(read(addresses))? }
//! merge.finish()
//! ```

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use itertools::Itertools;

use super::forest::{Forest, Piece, Runs};
use super::sweep::{Giant, Sweep};
use super::writer::{Decoded, FileWriter, Holder};
use crate::Rules;
use crate::format::{Address, File, Page, PageFence, Written};
use crate::label::Cell;
use crate::stored::span::Form;

/// Of the file, that is set aside at the start.
const MOST_ROOM: usize = 512 << 20;
/// It keeps pages decoded up to so many times their stored bytes.
const DECODED_GROWTH: usize = 6;

pub struct Plan<'a> {
    /// Each run's files, in the order of their cells. The oldest run is first.
    pub runs: Vec<Vec<File<'a>>>,
    /// So many of the last runs are not merged. They only show which branches go on.
    pub ahead: usize,
    /// Any range is a job of its own. What it keeps must be under 4 GiB.
    pub cells: RangeInclusive<Cell>,
    /// Of the chains that are long enough to be copies.
    pub copies: Form,
}

/// What lies here is not what was written.
#[derive(Debug, PartialEq)]
pub struct Damaged(pub Address);

#[derive(Clone, Copy)]
struct Input {
    run: u16,
    fence: PageFence,
    address: Address,
}

/// A read, and what is done with it.
struct Step {
    pages: Vec<Input>,
    work: Work,
}

enum Work {
    /// The cells with these numbers are whole once the pages are held. There may be none, next to a giant.
    Cells(Range<u64>),
    /// Some of a giant's pages in one run.
    Survey { giant: Giant, ends_run: bool, is_last: bool },
    /// Some of those that its survey has chosen.
    Keep { cell: Cell, is_last: bool },
}

pub struct Merge {
    rules: Rules,
    runs: Runs,
    /// The next is last.
    steps: Vec<Step>,
    /// The pages that have cells which are still to come.
    held: Vec<(Input, Page)>,
    forest: Forest,
    sweep: Sweep,
    /// The pages of the giant that is being surveyed.
    surveyed: Vec<Input>,
    has_given_up: bool,
    writer: FileWriter,
}

impl Merge {
    pub fn new(plan: &Plan, rules: Rules) -> Merge {
        assert!(plan.ahead < plan.runs.len(), "there is nothing to merge");
        let runs = Runs { merged: (plan.runs.len() - plan.ahead) as u16, all: plan.runs.len() as u16 };
        let mut pages = Vec::new();
        for (run, file) in
            (0..).zip(&plan.runs).flat_map(|(run, files)| files.iter().map(move |file| (run, file)))
        {
            let fences = file.index.pages_of(plan.cells.clone()).iter();
            pages.extend(fences.map(|&fence| Input { run, fence, address: file.address(fence.whole()) }));
        }
        // Room that is never written takes no memory, while growing would copy all of it.
        let bytes = pages.iter().map(|page| page.address.extent.len as usize).sum::<usize>().min(MOST_ROOM);
        let mut steps = steps(pages, plan.cells.clone(), &rules);
        steps.reverse();
        let (held, forest, sweep, surveyed, has_given_up) = Default::default();
        let writer = FileWriter::new(rules, plan.copies, bytes);
        Merge { rules, runs, steps, held, forest, sweep, surveyed, has_given_up, writer }
    }

    /// A giant keeps only a sample of its newest paths. So if there is one, look as far ahead as is bearable.
    pub fn has_giant(&self) -> bool {
        self.steps.iter().any(|step| matches!(step.work, Work::Survey { .. }))
    }

    /// What to read next, or `None` once it has read all. Those of one file mostly lie side by side.
    pub fn wants(&self) -> Option<Vec<Address>> {
        Some(self.steps.last()?.pages.iter().map(|page| page.address).collect())
    }

    /// What it will want, step by step, as far as it knows. That is to the end of the next giant's survey.
    pub fn next_wants(&self) -> Vec<Vec<Address>> {
        let is_known = |step: &&Step| !matches!(step.work, Work::Survey { is_last: true, .. });
        let steps = self.steps.iter().rev().take_while_inclusive(is_known);
        steps.map(|step| step.pages.iter().map(|page| page.address).collect()).collect()
    }

    pub fn largest_step_bytes(&self) -> u64 {
        let bytes = |step: &Step| step.pages.iter().map(|page| u64::from(page.address.extent.len)).sum();
        self.steps.iter().map(bytes).max().unwrap_or(0)
    }

    /// Takes the bytes of all that it [`Self::wants`], in that order. After an error it is of no further use.
    pub fn take(&mut self, frames: &[Bytes]) -> Result<(), Damaged> {
        let Step { pages, work } = self.steps.pop().expect("it wanted something");
        let open = |(input, frame): (Input, _)| {
            Ok((input, Page::open_whole(&input.fence, frame).ok_or(Damaged(input.address))?))
        };
        let pages = pages.into_iter().zip_eq(frames).map(open);
        match work {
            Work::Cells(cells) => {
                pages.process_results(|pages| self.held.extend(pages))?;
                self.merge_cells(&cells)?;
                self.held.retain(|(input, _)| u64::from(input.fence.last.0) >= cells.end);
            }
            Work::Survey { giant, ends_run, is_last } => {
                let Merge { sweep, surveyed, forest, runs, rules, .. } = self;
                for page in pages {
                    let (input, page) = page?;
                    sweep.survey((input.address, &page.outline), giant, input.run, forest, rules);
                    surveyed.push(input);
                }
                if let Some(last) = surveyed.last().filter(|_| ends_run) {
                    sweep.end_run((last.run, runs.merged), forest, rules);
                }
                if !self.give_up_with_sweep() && is_last {
                    self.plan_keeping(giant.cell);
                }
            }
            Work::Keep { cell, is_last } => {
                for page in pages {
                    let (input, page) = page?;
                    self.sweep.keep(&page, cell, &mut self.forest).ok_or(Damaged(input.address))?;
                    if self.give_up_with_sweep() {
                        return Ok(());
                    }
                }
                if is_last {
                    let payloads = std::mem::take(&mut self.sweep).payloads;
                    let Merge { forest, writer, rules, .. } = self;
                    // As in a window, all that the forest has is kept.
                    write(
                        cell,
                        forest,
                        &[Holder::Decoded(&payloads)],
                        writer,
                        Runs { merged: 1, all: 1 },
                        rules,
                    )
                    .expect("they are decoded");
                }
            }
        }
        Ok(())
    }

    /// `None` if a giant cell has too many long branches. Then the runs must stay as they are.
    pub fn finish(self) -> Option<Written> {
        assert!(self.steps.is_empty(), "it wants more");
        (!self.has_given_up).then(|| self.writer.finish())
    }

    fn give_up_with_sweep(&mut self) -> bool {
        self.has_given_up = self.sweep.gives_up(&self.rules);
        if self.has_given_up {
            self.steps.clear();
        }
        self.has_given_up
    }

    fn plan_keeping(&mut self, cell: Cell) {
        let (chosen, mut pages) = (self.sweep.end_survey(), std::mem::take(&mut self.surveyed));
        pages.retain(|page| chosen.contains(&page.address));
        let mut reads = reads(&pages, self.rules.step_bytes, |_, _| false).collect_vec();
        reads.extend(reads.is_empty().then_some(&[][..]));
        let step = |(later, pages): (usize, &[Input])| Step {
            pages: pages.to_vec(),
            work: Work::Keep { cell, is_last: later == 0 },
        };
        self.steps.extend(reads.into_iter().rev().enumerate().map(step));
    }

    fn merge_cells(&mut self, cells: &Range<u64>) -> Result<(), Damaged> {
        let Merge { held, forest, writer, runs, rules, .. } = self;
        // Each fragment by its cell, its page and its number. The pins of a page count on from its fragments.
        let mut items = Vec::new();
        for (holder, (_, Page { outline, .. })) in (0u32..).zip(&*held) {
            let own = outline
                .fragments
                .iter()
                .map(|fragment| fragment.cell)
                .chain(outline.pins.iter().map(|pin| pin.0));
            items.extend(
                own.zip(0u32..)
                    .filter(|(cell, _)| cells.contains(&cell.0.into()))
                    .map(|(cell, at)| (cell, holder, at)),
            );
        }
        items.sort_unstable();
        let holders = held.iter().map(|(_, page)| Holder::Page(page)).collect_vec();
        let stored: usize = held.iter().map(|(input, _)| input.address.extent.len as usize).sum();
        writer.decoded = Decoded::new(held.len(), (DECODED_GROWTH * stored).max(rules.step_bytes / 8));
        for items in items.chunk_by(|a, b| a.0 == b.0) {
            for &(_, holder, at) in items {
                let (Input { run, .. }, Page { outline, .. }) = &held[holder as usize];
                let Some(fragment) = outline.fragments.get(at as usize) else {
                    forest.pins.push(outline.pins[at as usize - outline.fragments.len()].1);
                    continue;
                };
                let (nodes, position) = (fragment.nodes.len() as u32, fragment.nodes.start as u32);
                let piece = Piece {
                    depth: fragment.depth,
                    parent: fragment.parent,
                    nodes,
                    run: *run,
                    holder,
                    position,
                };
                forest.push(piece, fragment.nodes.clone().map(|at| (outline.ids[at], outline.pinned[at])));
            }
            write(items[0].0, forest, &holders, writer, *runs, rules)
                .map_err(|holder| Damaged(held[holder as usize].0.address))?;
        }
        writer.decoded = Decoded::default();
        Ok(())
    }
}

/// Leaves the forest empty.
fn write(
    cell: Cell,
    forest: &mut Forest,
    holders: &[Holder],
    writer: &mut FileWriter,
    runs: Runs,
    rules: &Rules,
) -> Result<(), u32> {
    forest.arrange(cell, runs, rules);
    // The pins that are left are for older runs, whose merge has looked ahead at them.
    forest.pins.clear();
    writer.push(cell, forest, holders)?;
    forest.clear();
    Ok(())
}

/// Plans the reads, from the `pages` of each run in turn. A page that a giant shares with other cells is read for both.
fn steps(mut pages: Vec<Input>, cells: RangeInclusive<Cell>, rules: &Rules) -> Vec<Step> {
    let only_cell = |page: &Input| (page.fence.first == page.fence.last).then_some(page.fence.first);
    let mut giants = BTreeMap::new();
    for (cell, nodes) in pages.iter().filter_map(|page| Some((only_cell(page)?, page.fence.nodes as usize))) {
        *giants.entry(cell).or_insert(0) += nodes;
    }
    giants.retain(|_, nodes| *nodes > rules.giant_nodes);

    let mut steps = Vec::new();
    for &cell in giants.keys() {
        let own = pages.iter().rev().filter(|page| (page.fence.first..=page.fence.last).contains(&cell));
        let own = own.copied().collect_vec();
        let runs = own.chunk_by(|a, b| a.run == b.run);
        let giant = sample(cell, &runs.clone().collect_vec(), rules);
        let mut reads = runs.flat_map(|run| reads(run, rules.step_bytes, |_, _| false)).peekable();
        while let Some(pages) = reads.next() {
            let next_run = reads.peek().map(|next| next[0].run);
            let (ends_run, is_last) = (next_run != Some(pages[0].run), next_run.is_none());
            steps.push(Step { pages: pages.to_vec(), work: Work::Survey { giant, ends_run, is_last } });
        }
    }

    pages.retain(|page| only_cell(page).is_none_or(|cell| !giants.contains_key(&cell)));
    pages.sort_by_key(|page| page.fence.first);
    let (mut rest, mut from) = (&pages[..], u64::from(cells.start().0));
    for end in giants.keys().map(|cell| u64::from(cell.0)).chain([u64::from(cells.end().0) + 1]) {
        let before = rest.split_off(..rest.partition_point(|page| u64::from(page.fence.first.0) < end));
        let first_cell = |page: &Input| from.max(page.fence.first.0.into());
        let before = before.unwrap_or_default();
        let mut reads = reads(before, rules.step_bytes, |a, b| first_cell(a) == first_cell(b)).collect_vec();
        // Pages that are held already may have more cells.
        reads.extend(reads.is_empty().then_some(&[][..]));
        let starts = reads.iter().skip(1).map(|pages| first_cell(&pages[0]));
        let bounds = itertools::chain!([from], starts, [end]).tuple_windows().collect_vec();
        for (pages, (start, end)) in reads.into_iter().zip(bounds) {
            steps.push(Step { pages: pages.to_vec(), work: Work::Cells(start..end) });
        }
        from = end + 1;
    }
    steps.sort_by_key(|step| match &step.work {
        Work::Cells(cells) => (cells.start, cells.end),
        Work::Survey { giant: Giant { cell, .. }, .. } | Work::Keep { cell, .. } => (cell.0.into(), u64::MAX),
    });
    steps
}

/// From a giant's pages in each run, newest first. The newest may be only the ragged end of the one before, and lack most
/// branches. So the sample goes back to a run of about the usual size.
fn sample(cell: Cell, runs: &[&[Input]], rules: &Rules) -> Giant {
    let nodes = runs.iter().map(|run| run.iter().map(|page| page.fence.nodes as usize).sum()).collect_vec();
    let mean = nodes.iter().sum::<usize>() / runs.len();
    let last = nodes.iter().position(|&own| 2 * own >= mean).expect("some run has the mean");
    let stride = (nodes[..=last].iter().sum::<usize>() / rules.giant_tips).max(1) as u64;
    Giant { cell, first_sampled_run: runs[last][0].run, stride }
}

/// Cuts pages into reads of about so many bytes, but never between two that `belong_together`.
fn reads(
    pages: &[Input],
    most_bytes: usize,
    belong_together: impl Fn(&Input, &Input) -> bool,
) -> impl Iterator<Item = &[Input]> {
    let mut bytes = 0;
    pages.chunk_by(move |last, next| {
        bytes += last.address.extent.len as usize;
        let goes_on = bytes < most_bytes || belong_together(last, next);
        bytes *= usize::from(goes_on);
        goes_on
    })
}
