//! Takes a tree's runs through the `marking`, newest first, while the crew outlines the next ones.
//!
//! Clocks only choose the order. Where they were wrong, a run leaves before a child of its nodes has come. That parent
//! goes to the `spill`, and the sweep begins again until a pass finds nothing new.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::{BoxFuture, try_join};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Code, Result};

use super::marking::{MarkedRun, Marking, Pending, RunFacts};
use super::outline::{Outline, OutlineTask};
use super::spill::Spill;
use super::tasks::{Tasks, Work};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::life::KeptKinds;
use crate::format::manifest::Run;

/// How far clocks are taken to be apart. Each further pass allows for more.
const FIRST_SKEW_MS: u64 = 100;
const SKEW_GROWTH: u64 = 16;
const RUNS_AT_ONCE: usize = 256;
/// The outlines in the marking may take one part in so many of the node's memory, and at least enough for a few runs.
const MARKING_SHARE: u64 = 4;
const LEAST_MARKING_BYTES: u64 = 64 << 20;
/// The same for those that wait for it.
const READ_AHEAD_SHARE: u64 = 16;

pub struct Sweep {
    tasks: Arc<Tasks>,
    tree: Arc<Tree>,
    task: OutlineTask,
    /// Newest first.
    runs: Arc<[RunFacts]>,
    spill: Spill,
    /// Of the outlines so far.
    largest_bytes: Option<u64>,
    skew_ms: u64,
    kept_by_last_pass: Option<u64>,
    pass: Pass,
}

struct Pass {
    /// The position of the next run to be marked.
    next: usize,
    /// From that run on, each with its spilled ids.
    outlines: FuturesOrdered<BoxFuture<'static, Result<(Outline, Pending)>>>,
    marking: Arc<Mutex<Marking>>,
    marked: VecDeque<MarkedRun>,
    counts: Counts,
    /// A parent was needed after its run had left.
    has_missed: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub nodes: u64,
    pub kept: u64,
}

pub enum Swept {
    Run(MarkedRun),
    /// The runs so far lack some kept nodes, and will all come again.
    Again,
    End(Counts),
}

impl Sweep {
    pub async fn new(
        tasks: &Arc<Tasks>,
        tree: &Arc<Tree>,
        keep: &KeptKinds,
        checks_files: bool,
    ) -> Result<Sweep> {
        let list = |number| runs_of(tree, number);
        let runs = futures::future::try_join_all((0..tree.partition_count()).map(list).collect_vec()).await?;
        let newest_first = runs.into_iter().map(|runs| runs.into_iter().rev());
        let runs: Arc<[_]> = newest_first.kmerge_by(|a, b| a.last_ms > b.last_ms).collect();
        Ok(Sweep {
            tasks: tasks.clone(),
            tree: tree.clone(),
            task: OutlineTask { slots: 0..0, keep: keep.clone(), checks_files },
            spill: Spill::new(tree.clone(), tasks.scratch, runs.clone()),
            runs,
            largest_bytes: None,
            skew_ms: FIRST_SKEW_MS,
            kept_by_last_pass: None,
            pass: Pass::new(tree),
        })
    }

    pub async fn count(mut self) -> Result<Counts> {
        loop {
            if let Swept::End(counts) = self.next().await? {
                return Ok(counts);
            }
        }
    }

    pub async fn next(&mut self) -> Result<Swept> {
        loop {
            if let Some(run) = self.pass.marked.pop_front() {
                self.pass.counts.nodes += run.nodes;
                self.pass.counts.kept += run.kept_nodes();
                return Ok(Swept::Run(run));
            }
            // A run that has been asked for would miss a spill, so that waits until none is.
            let pending = self.pass.marking.lock().pending.len();
            if pending <= self.tree.storage.settings.unspilled_parents {
                self.read_ahead();
            }
            match self.pass.outlines.try_next().await? {
                Some((outline, spilled)) => self.mark(outline, spilled).await?,
                None if pending == 0 => return self.end_pass(),
                None => {
                    let pending = std::mem::take(&mut self.pass.marking.lock().pending);
                    tracing::info!(tree = self.tree.name, nodes = pending.len(), "a pruning spills");
                    let first = self.spill.write(pending).await?;
                    self.pass.has_missed |= first.is_some_and(|first| first < self.pass.next);
                }
            }
        }
    }

    fn read_ahead(&mut self) {
        let (pass, room) = (&mut self.pass, self.tree.storage.settings.memory_bytes / READ_AHEAD_SHARE);
        for (at, run) in self.runs.iter().enumerate().skip(pass.next + pass.outlines.len()) {
            let fitting = room / self.largest_bytes.unwrap_or(run.bytes).max(1);
            if pass.outlines.len() >= self.tasks.width().min(fitting.max(1) as usize) {
                return;
            }
            let work = Work::Outline(OutlineTask { slots: run.slots.clone(), ..self.task.clone() });
            let outline = self.tasks.start(&self.tree, run.partition, work);
            pass.outlines.push_back(try_join(outline, self.spill.read(at)).boxed());
        }
    }

    async fn mark(&mut self, outline: Outline, spilled: Pending) -> Result<()> {
        let (storage, pass, skew_ms) = (&self.tree.storage, &mut self.pass, self.skew_ms);
        let (marking, facts) = (pass.marking.clone(), self.runs[pass.next].clone());
        pass.next += 1;
        self.largest_bytes = self.largest_bytes.max(Some(size_of_val(&outline.chains[..]) as u64));
        let next_ms = self.runs.get(pass.next).map(|next| next.last_ms);
        let room = LEAST_MARKING_BYTES.max(storage.settings.memory_bytes / MARKING_SHARE) as usize;
        let mark = move || {
            let mut marking = marking.lock();
            marking.add(facts, outline, spilled)?;
            let mut marked = marking.take_from(next_ms.map_or(0, |ms| ms.saturating_add(skew_ms)));
            if marking.memory_bytes() > room {
                marked.extend(marking.take_from(next_ms.unwrap_or(0)));
            }
            let too_large = || {
                Code::TooLarge
                    .error("too many of the tree's runs overlap; give the compact nodes more memory")
            };
            (marking.memory_bytes() <= room).then_some(marked).ok_or_else(too_large)
        };
        pass.marked = storage.runtime.compute(usize::MAX, mark).await?.into();
        Ok(())
    }

    fn end_pass(&mut self) -> Result<Swept> {
        let tree = &self.tree;
        let Pass { counts, has_missed, .. } = std::mem::replace(&mut self.pass, Pass::new(tree));
        let recorded: u64 = (0..tree.partition_count())
            .map(|number| tree.partition(number).known().manifest.tally.nodes())
            .sum();
        if counts.nodes != recorded {
            return Err(Code::Corrupt
                .error(format!("the runs hold {} nodes, and the manifests count {recorded}", counts.nodes)));
        }
        // This pass began with all that the last one missed. If it has kept no more, those were kept already.
        // guard marking-under-wrong-clocks: if true || $
        if !has_missed || self.kept_by_last_pass == Some(counts.kept) {
            return Ok(Swept::End(counts));
        }
        self.kept_by_last_pass = Some(counts.kept);
        self.skew_ms = self.skew_ms.saturating_mul(SKEW_GROWTH);
        Ok(Swept::Again)
    }
}

impl Pass {
    fn new(tree: &Tree) -> Pass {
        Pass {
            next: 0,
            outlines: FuturesOrdered::new(),
            marking: Arc::new(Marking::new(tree.descriptor().banks, tree.partition_count()).into()),
            marked: VecDeque::new(),
            counts: Counts::default(),
            has_missed: false,
        }
    }
}

/// Oldest first.
async fn runs_of(tree: &Tree, partition: u16) -> Result<Vec<RunFacts>> {
    let mut all = Vec::<RunFacts>::new();
    loop {
        let next = all.last().map_or(0, |last| last.slots.end);
        let runs = tree.partition(partition).runs_from(next, RUNS_AT_ONCE, &Trace::default()).await?;
        if runs.is_empty() {
            return Ok(all);
        }
        all.extend(runs.into_iter().map(|run| {
            let (bytes, Run { slots, first_ms, last_ms, .. }) = (run.bytes(), run);
            RunFacts { partition, slots, first_ms, last_ms, bytes }
        }));
    }
}
