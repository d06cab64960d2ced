//! A cell that is too large to hold. It is read twice: once to choose the nodes that are kept, and once to write them in parts.
//!
//! ```text
//! outlines --the ids do not fit--> sweep --too many long branches--> keep all
//!    '--> keep what the forest has    '--> keep the sampled paths
//! ```

use std::collections::VecDeque;

use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads};
use rustc_hash::FxHashSet;

use super::forest::{Forest, Runs};
use super::merge::Input;
use super::sweep::{Chosen, Giant, Sweep};
use super::writer::{FileWriter, Holder, Share};
use crate::Rules;
use crate::format::{Fragment, Page};
use crate::label::Cell;

pub struct Large {
    pub cell: Cell,
    rules: Rules,
    runs: Runs,
    /// All that may hold it, from the oldest run on.
    pages: Vec<Input>,
    pass: Pass,
    /// The pages that this pass has still to take.
    pub wanted: VecDeque<Input>,
    forest: Forest,
}

enum Pass {
    Outlines,
    Sweep(Giant, Sweep),
    Keep {
        /// As [`Chosen::ends`]. `None` keeps all.
        ends: Option<FxHashSet<NodeId>>,
        /// Of the nodes in the forest.
        payloads: Payloads,
        share: Share,
    },
}

impl Large {
    /// It `may_thin` the cell only if these are all of the cell's `pages` in the runs.
    pub fn new(cell: Cell, pages: Vec<Input>, may_thin: bool, runs: Runs, rules: Rules) -> Large {
        let (wanted, forest) = (pages.clone().into(), Forest::default());
        let mut large = Large { cell, rules, runs, pages, pass: Pass::Outlines, wanted, forest };
        let own = large.pages.iter().filter(|page| page.only_cell().is_some());
        if !may_thin {
            large.begin_keeping(None);
        } else if own.map(|page| page.fence.nodes as usize).sum::<usize>() > rules.giant_nodes {
            large.begin_sweep();
        }
        large
    }

    /// Takes the first page that it wants. `None` if that is malformed.
    pub fn take(&mut self, page: &Page, writer: &mut FileWriter) -> Option<()> {
        let (input, outline) = (self.wanted.pop_front().expect("it wanted one"), &page.outline);
        let Large { cell, rules, runs, forest, .. } = self;
        match &mut self.pass {
            Pass::Outlines => {
                let holder = self.pages.len() - self.wanted.len() - 1;
                for fragment in outline.fragments_of(*cell) {
                    forest.push_fragment((outline, fragment, fragment.nodes.len()), input.run, (holder, 0));
                }
                forest.pins.extend(outline.pins.iter().filter(|pin| pin.0 == *cell).map(|pin| pin.1));
                if forest.memory_bytes() > rules.part_bytes {
                    self.begin_sweep();
                } else if self.wanted.is_empty() {
                    let chosen = self.choose();
                    self.begin_keeping(Some(chosen));
                }
            }
            Pass::Sweep(giant, sweep) => {
                sweep.survey((input.address, outline), *giant, input.run, forest, rules);
                if self.wanted.front().is_none_or(|next| next.run != input.run) {
                    sweep.end_run((input.run, runs.merged), forest, rules);
                }
                if sweep.gives_up(rules) {
                    self.begin_keeping(None);
                } else if self.wanted.is_empty() {
                    let chosen = std::mem::take(&mut sweep.chosen);
                    self.begin_keeping(Some(chosen));
                }
            }
            Pass::Keep { ends, payloads, share } => {
                let kept = |fragment: &Fragment| match &*ends {
                    Some(ends) => {
                        outline.ids[fragment.nodes.clone()].iter().rposition(|id| ends.contains(id))
                    }
                    None => Some(fragment.nodes.len() - 1),
                };
                for fragment in outline.fragments_of(*cell) {
                    let Some(last) = kept(fragment) else { continue };
                    forest.push_fragment((outline, fragment, last + 1), 0, (0, payloads.len()));
                    payloads
                        .extend_from(page.payloads()?, fragment.nodes.start..fragment.nodes.start + last + 1);
                }
                // The payloads grow by doubling.
                let bytes =
                    FileWriter::bytes_for(forest.ids.len(), forest.pieces.len(), 3 * payloads.byte_len());
                if bytes > rules.part_bytes || self.wanted.is_empty() {
                    if !self.wanted.is_empty() {
                        *share = Share::Part;
                    }
                    forest.arrange(*cell, Runs::ONE, rules);
                    // Those that are left are for later parts, or for older runs.
                    let pins = std::mem::take(&mut forest.pins);
                    writer
                        .push((*cell, *share), forest, &[Holder::Decoded(payloads)])
                        .expect("they are decoded");
                    forest.clear();
                    forest.pins = pins;
                    payloads.truncate(0);
                }
            }
        }
        Some(())
    }

    /// As in a cell that is held whole. It leaves only the pins in the forest.
    fn choose(&mut self) -> Chosen {
        let (mut forest, mut chosen) = (std::mem::take(&mut self.forest), Chosen::default());
        self.forest.pins.clone_from(&forest.pins);
        forest.arrange(self.cell, self.runs, &self.rules);
        // A kept node's parent is kept too, so each piece keeps its first few.
        let mut kept = vec![0; forest.pieces.len()];
        forest.order.iter().for_each(|&node| kept[forest.nodes[node as usize].piece as usize] += 1);
        for ((piece, first), kept) in forest.pieces.iter().zip(kept).filter(|(_, kept)| *kept > 0) {
            chosen.ends.insert(forest.ids[*first as usize + kept - 1]);
            chosen.pages.insert(self.pages[piece.holder as usize].address);
        }
        chosen
    }

    fn begin_sweep(&mut self) {
        let newest_first = self.pages.iter().rev().copied().collect_vec();
        let giant =
            sample(self.cell, &newest_first.chunk_by(|a, b| a.run == b.run).collect_vec(), &self.rules);
        (self.pass, self.wanted) = (Pass::Sweep(giant, Sweep::default()), newest_first.into());
        self.forest = Forest::default();
    }

    fn begin_keeping(&mut self, chosen: Option<Chosen>) {
        let is_kept = |page: &&Input| match &chosen {
            Some(chosen) => chosen.pages.contains(&page.address),
            None => page.run < self.runs.merged,
        };
        self.wanted = self.pages.iter().filter(is_kept).copied().collect();
        let ends = chosen.map(|chosen| chosen.ends);
        self.pass = Pass::Keep { ends, payloads: Payloads::default(), share: Share::Whole };
    }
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
