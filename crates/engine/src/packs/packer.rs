//! One pack job: from a window's marks to pack files and their index rows.

use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Code, Result, Rows};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::batch::Batch;
use super::errands::Crew;
use super::files::{Files, Ingredient, Plan};
use super::memory::Memory;
use super::plan::{Step, tier};
use super::stretches::Stretch;
use super::survey::Survey;
use super::window::Window;
use crate::compact::RunWriter;
use crate::fault::Outcome;
use crate::format::manifest::{Claim, Manifest, Packing, Run, Unfinished};
use crate::format::names::PACKS;
use crate::format::pack::TOP_TIER;
use crate::format::record::Record;
use crate::format::rows::Row;
use crate::tree::{Tree, View};

/// Stretches are found for one mark for each of these bytes of the packer's memory at a time.
const MEMORY_PER_MARK: u64 = 16 << 10;
/// But for no more than this, so that a large packer's job has several batches, which overlap.
const ROUND_MARKS: u64 = 100_000;
/// Each job decodes again most blocks of the job before. So the next starts only after this many times the
/// job's duration, or the merge interval if that is less.
const PACE: u32 = 3;

pub struct Packer {
    crew: Arc<Crew>,
    memory: Mutex<Memory>,
    /// The memory is right only if this job was the last one published.
    last_job: Option<u64>,
    rests_until: Instant,
}

/// A finished job.
pub struct Packed {
    rows: Run,
    ends: Vec<u64>,
    /// The last mark that was done, unless all were.
    stopped_after: Option<Row>,
    files: u64,
    bytes: u64,
}

impl Packed {
    pub fn publish(&self, claim: &Claim, manifest: &mut Manifest) {
        if !self.rows.files.is_empty() {
            manifest.replace_runs(self.rows.clone());
        }
        manifest.floor = claim.slots.end;
        let packing = &mut manifest.packing;
        (packing.files, packing.bytes) = (packing.files + self.files, packing.bytes + self.bytes);
        packing.last_job = Some(claim.job);
        packing.unfinished = self.stopped_after.map(|done| Unfinished { ends: self.ends.clone(), done });
        if packing.unfinished.is_none() {
            (packing.cursors, packing.rebuilding) = (self.ends.clone(), false);
        }
    }
}

/// Makes garbage of all of a tree's packs, so that they are built again from the runs.
pub async fn reset(tree: &Tree) -> Result<()> {
    let (context, path) = (&tree.context, tree.key(PACKS).manifest());
    let change = |manifest: &mut Manifest| {
        if !manifest.closed {
            let dead_jobs = std::iter::once(0..manifest.next_job).collect();
            manifest.packing = Packing { rebuilding: true, dead_jobs, ..Packing::default() };
            (manifest.runs, manifest.claims) = Default::default();
        }
        Ok(())
    };
    match context.store.swap(&path, change).await {
        Err(error) if error.code == Code::Corrupt => {
            // Its counters are lost, and must only rise. None can have outrun the milliseconds.
            let now = context.runtime.unix_ms();
            let mut manifest = Manifest { version: now, next_job: now, floor: now, ..Manifest::default() };
            change(&mut manifest)?;
            context.store.upload(&path, manifest.encode()).await
        }
        swapped => swapped.map(drop),
    }
}

impl Packer {
    pub fn new(crew: Arc<Crew>) -> Self {
        Packer { crew, memory: Mutex::default(), last_job: None, rests_until: Instant::now() }
    }

    pub fn is_rested(&self) -> bool {
        self.rests_until <= Instant::now()
    }

    /// `views` has one of each partition, and `packing` is from the manifest that holds the claim.
    pub async fn run(&mut self, views: &[Arc<View>], packing: &Packing, claim: &Claim) -> Result<Packed> {
        let tree = &self.crew.tree.clone();
        let (context, began) = (&tree.context, Instant::now());
        if self.last_job.take().is_none_or(|job| Some(job) != packing.last_job) {
            self.memory = Mutex::default();
        }
        self.memory.lock().forget_old(tree);
        let window = Window::choose(tree, views, packing);
        let done = packing.unfinished.as_ref().map(|unfinished| unfinished.done);

        let mut files = Files::new(tree.clone(), claim.job);
        let packed = async {
            let ((marks, is_all), new_files) =
                futures::try_join!(window.marks(tree, done), window.new_files(tree, packing))?;
            new_files.iter().for_each(|file| self.memory.lock().note_recent(file));
            self.pack(&marks, &mut files).await?;
            Outcome::Ok(marks.last().copied().filter(|_| !is_all))
        };
        let stopped_after = match packed.await {
            Err(fault) if fault.is_damage() && !window.is_outdated(tree).await? => {
                // Waiting would not mend it, and would leave every later path unpacked too.
                tracing::error!(tree = tree.name, %fault, "leaving some paths unpacked");
                context.metrics.job_failures.inc();
                self.memory = Mutex::default();
                None
            }
            packed => packed?,
        };

        let mut writer = RunWriter::new(context.clone(), tree.key(PACKS), claim.job);
        for row in std::mem::take(&mut files.rows).into_iter().sorted_unstable() {
            writer.push_row(row).await?;
        }
        let ((index_files, sum), ()) = futures::try_join!(writer.finish(), files.flush())?;
        self.last_job = Some(claim.job);
        if done.is_none() && stopped_after.is_none() {
            self.rests_until = began + PACE * began.elapsed().min(context.settings.merge_interval);
        }
        let now = context.runtime.unix_ms();
        let rows = Run { slots: claim.slots.clone(), first_ms: now, last_ms: now, sum, files: index_files };
        Ok(Packed { rows, ends: window.ends, stopped_after, files: files.count as u64, bytes: files.bytes })
    }

    /// Each batch is found and gathered while the one before is written.
    async fn pack(&self, marks: &[Row], files: &mut Files) -> Result<()> {
        let (sender, batches) = mpsc::channel(1);
        futures::try_join!(self.gather_batches(marks, sender), self.write_batches(batches, files)).map(drop)
    }

    async fn gather_batches(&self, marks: &[Row], batches: mpsc::Sender<Batch>) -> Result<()> {
        let (tree, budget) = (&self.crew.tree, self.crew.tree.context.pack_budget.bytes());
        let mut survey = Survey::new(&self.crew, &self.memory);
        let round_marks = budget.div_ceil(MEMORY_PER_MARK).min(ROUND_MARKS);
        let (mut rounds, mut found) = (marks.chunks(round_marks as usize), Vec::new());
        while let Some(marks) = rounds.next() {
            let began = Instant::now();
            found.extend(survey.unpacked_stretches(marks).await?);
            let mut due = Batch::divide(tree, &found);
            // A small batch decodes nearly as many blocks as a full one, so a remainder joins the next round.
            let remainder = if due.len() > 1 && rounds.len() > 0 { due.pop() } else { None };
            for stretches in due {
                let batch = Batch::gather(&self.crew, stretches).await?;
                tracing::debug!(tree = tree.name, stretches = stretches.len(), took = ?began.elapsed(), "gathered a batch");
                batches.send(batch).await.expect("the writer outlives this");
            }
            found = remainder.unwrap_or_default().to_vec();
        }
        Ok(())
    }

    /// Each slice is expanded while the one before is encoded.
    async fn write_batches(&self, mut batches: mpsc::Receiver<Batch>, files: &mut Files) -> Result<()> {
        let tree = &self.crew.tree;
        while let Some(mut batch) = batches.recv().await {
            let (began, mut plans) = (Instant::now(), Vec::new());
            while let (Some(slice), ()) = futures::try_join!(batch.next_slice(tree), files.write(plans))? {
                plans = self.plan(slice);
            }
            tracing::debug!(tree = tree.name, took = ?began.elapsed(), "wrote a batch");
        }
        Ok(())
    }

    /// A stretch without rows becomes a hole.
    fn plan(&self, stretches: Vec<(Arc<Stretch>, Option<Rows>)>) -> Vec<Plan> {
        let (tree, mut memory) = (&self.crew.tree, self.memory.lock());
        let mut plans = Vec::<Plan>::new();
        let mut planned = FxHashMap::<*const Step, usize>::default();
        for (stretch, rows) in stretches {
            let route =
                stretch.above.map(|above| memory.route(above.id).expect("the stretch above came first"));
            let weight = rows.as_ref().map_or(0, |rows| rows.memory_bytes() as u32);
            let tier = rows.as_ref().map_or(TOP_TIER, |_| {
                tier(&route, stretch.anchor.id, weight, tree.id, &tree.context.settings)
            });
            let (step, absorbed) = Step::after(&route, tier, stretch.nodes(), weight);
            let ingredients_of = |absorbed: &Arc<Step>| match planned.get(&Arc::as_ptr(absorbed)) {
                Some(&plan) => plans[plan].ingredients.clone(),
                None => vec![Ingredient::Stored(absorbed.placed())],
            };
            let own = rows.map(|rows| Ingredient::Fresh {
                parent: stretch.above.map(|above| above.id),
                rows: Arc::new(rows),
            });
            let ingredients =
                own.map(|own| absorbed.iter().rev().flat_map(ingredients_of).chain([own]).collect());
            let step = Arc::new(step);
            planned.insert(Arc::as_ptr(&step), plans.len());
            memory.remember(stretch.anchor.id, step.clone());
            plans.push(Plan { anchor: stretch.anchor, step, ingredients: ingredients.unwrap_or_default() });
        }
        plans
    }
}
