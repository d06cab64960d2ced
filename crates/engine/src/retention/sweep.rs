//! Takes a tree's runs through the `marking`, newest first, while the crew outlines the next ones.
//!
//! Clocks only choose the order. Where they were wrong, a run leaves before a child of its nodes has come. That parent
//! is still needed at the end, and the sweep begins again with it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rootline_protocol::{Code, NodeId, Result};

use super::crew::{Crew, Work};
use super::marking::{MarkedRun, Marking, RunFacts};
use super::outline::{Outline, OutlineTask};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::life::KeptKinds;
use crate::format::manifest::Run;

/// How far clocks are taken to be apart. Each further pass allows for more.
const FIRST_SKEW_MS: u64 = 100;
const SKEW_GROWTH: u64 = 16;
const RUNS_AT_ONCE: usize = 256;
/// The marking may take one part in so many of the node's memory, and at least enough for a few runs.
const MEMORY_SHARE: u64 = 4;
const LEAST_MEMORY_BYTES: u64 = 64 << 20;

pub struct Sweep {
    crew: Arc<Crew>,
    tree: Arc<Tree>,
    task: OutlineTask,
    /// Newest first.
    runs: Arc<[RunFacts]>,
    /// The parents that earlier passes have missed.
    missed: BTreeSet<NodeId>,
    skew_ms: u64,
    pass: Option<Pass>,
}

struct Pass {
    outlines: BoxStream<'static, Result<(usize, Outline)>>,
    marking: Arc<parking_lot::Mutex<Marking>>,
    marked: VecDeque<MarkedRun>,
    counts: Counts,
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
        crew: &Arc<Crew>,
        tree: &Arc<Tree>,
        keep: &KeptKinds,
        checks_files: bool,
    ) -> Result<Sweep> {
        let list = |number| runs_of(tree, number);
        let runs = futures::future::try_join_all((0..tree.partition_count()).map(list).collect_vec()).await?;
        let newest_first = runs.into_iter().map(|runs| runs.into_iter().rev());
        Ok(Sweep {
            crew: crew.clone(),
            tree: tree.clone(),
            task: OutlineTask { slots: 0..0, keep: keep.clone(), checks_files },
            runs: newest_first.kmerge_by(|a, b| a.last_ms > b.last_ms).collect(),
            missed: BTreeSet::new(),
            skew_ms: FIRST_SKEW_MS,
            pass: None,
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
        let mut pass = self.pass.take().unwrap_or_else(|| self.begin_pass());
        loop {
            if let Some(run) = pass.marked.pop_front() {
                pass.counts = Counts {
                    nodes: pass.counts.nodes + run.nodes,
                    kept: pass.counts.kept + run.kept_nodes(),
                };
                self.pass = Some(pass);
                return Ok(Swept::Run(run));
            }
            let Some((at, outline)) = pass.outlines.try_next().await? else { return self.end_pass(pass) };
            let (storage, marking, facts) = (&self.tree.storage, pass.marking.clone(), self.runs[at].clone());
            let complete_from =
                self.runs.get(at + 1).map_or(0, |next| next.last_ms.saturating_add(self.skew_ms));
            let mark = move || {
                let mut marking = marking.lock();
                marking.add(facts, outline);
                (marking.take_from(complete_from), marking.memory_bytes() as u64)
            };
            let (marked, bytes) = storage.runtime.compute(usize::MAX, mark).await;
            if bytes > LEAST_MEMORY_BYTES.max(storage.settings.memory_bytes / MEMORY_SHARE) {
                return Err(Code::TooLarge.error(
                    "too many kept paths run side by side; give the compact nodes more memory, or keep less",
                ));
            }
            pass.marked = marked.into();
        }
    }

    fn begin_pass(&self) -> Pass {
        let (crew, tree, runs, task) =
            (self.crew.clone(), self.tree.clone(), self.runs.clone(), self.task.clone());
        let outline = move |at: usize| {
            let RunFacts { partition, slots, .. } = runs[at].clone();
            let outline = crew.start(&tree, partition, Work::Outline(OutlineTask { slots, ..task.clone() }));
            async move { Ok((at, outline.await?)) }
        };
        let marking =
            Marking::new(self.tree.descriptor().banks, self.tree.partition_count(), self.missed.clone());
        Pass {
            outlines: stream::iter(0..self.runs.len()).map(outline).buffered(self.crew.width()).boxed(),
            marking: Arc::new(marking.into()),
            marked: VecDeque::new(),
            counts: Counts::default(),
        }
    }

    fn end_pass(&mut self, Pass { marking, counts, .. }: Pass) -> Result<Swept> {
        let (tree, needed) = (&self.tree, std::mem::take(&mut marking.lock().needed));
        let recorded: u64 = (0..tree.partition_count())
            .map(|number| tree.partition(number).known().manifest.tally.nodes())
            .sum();
        if counts.nodes != recorded {
            return Err(Code::Corrupt
                .error(format!("the runs hold {} nodes, and the manifests count {recorded}", counts.nodes)));
        } else if let Some(lost) = needed.intersection(&self.missed).next() {
            return Err(Code::Corrupt.error(format!("node {lost} is lost, and its child is saved")));
        }
        // guard marking-under-wrong-clocks: if true || $
        if needed.is_empty() {
            return Ok(Swept::End(counts));
        }
        self.missed.extend(needed);
        self.skew_ms = self.skew_ms.saturating_mul(SKEW_GROWTH);
        Ok(Swept::Again)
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
