//! The runs that a pack job takes on.

use std::sync::Arc;

use futures::future::try_join_all;
use rootline_protocol::Result;

use crate::fault::Outcome;
use crate::format::file::Index;
use crate::format::manifest::{Packing, Run};
use crate::format::rows::{Row, marks_after};
use crate::store::Trace;
use crate::tree::{Source, Tree, View};

/// For each partition, a job takes on runs up to this share of the packer's memory.
const JOB_SHARE: u64 = 8;
/// A partition that has not merged for this many merge intervals is idle, and nothing waits for it.
const PATIENCE: u64 = 3;

/// The runs of one partition that the packer has not finished.
fn unpacked<'a>(view: &'a View, packing: &Packing) -> &'a [Run] {
    let cursor = packing.cursor(view.key.number);
    &view.manifest.runs[view.manifest.runs.partition_point(|run| run.slots.end <= cursor)..]
}

pub fn has_unpacked_runs(view: &View, packing: &Packing) -> bool {
    !unpacked(view, packing).is_empty()
}

/// When the oldest slot that the packer has not finished was written.
pub fn unpacked_since_ms(view: &View, packing: &Packing) -> Option<u64> {
    unpacked(view, packing).first().map(|run| run.first_ms).or(view.unmerged_since_ms())
}

/// What one job takes on: a few runs of each partition.
pub struct Window {
    runs: Vec<(Arc<View>, Run)>,
    /// For each partition, the slot where they end.
    pub ends: Vec<u64>,
}

impl Window {
    /// The oldest unpacked runs, or those of the job before if it did not finish them.
    pub fn choose(tree: &Tree, views: &[Arc<View>], packing: &Packing) -> Window {
        let context = &tree.context;
        // A run's paths pass through the other partitions' runs of the same time, so it waits for those.
        let is_busy = |&merged: &u64| {
            context.runtime.unix_ms().abs_diff(merged)
                < PATIENCE * context.settings.merge_interval.as_millis() as u64
        };
        let horizon =
            views.iter().map(|view| view.manifest.floor_ms()).filter(is_busy).min().unwrap_or(u64::MAX);
        let most_bytes = views.len() as u64 * context.pack_budget.bytes() / JOB_SHARE;
        let is_due = |number: usize, run: &Run, bytes: u64| match &packing.unfinished {
            Some(unfinished) => unfinished.ends.get(number).is_some_and(|&end| run.slots.start < end),
            None => packing.rebuilding || (run.last_ms <= horizon && bytes <= most_bytes),
        };

        let mut queues: Vec<_> = views.iter().map(|view| unpacked(view, packing)).collect();
        let ends = views.iter().map(|view| packing.cursor(view.key.number)).collect();
        let (mut window, mut bytes) = (Window { runs: Vec::new(), ends }, 0);
        while let Some((number, run)) = (queues.iter().enumerate())
            .filter_map(|(number, queue)| {
                Some((number, queue.first().filter(|run| is_due(number, run, bytes))?))
            })
            .min_by_key(|(_, run)| run.last_ms)
        {
            bytes += run.bytes();
            window.ends[number] = run.slots.end;
            window.runs.push((views[number].clone(), run.clone()));
            queues[number] = &queues[number][1..];
        }
        if let Some(unfinished) = &packing.unfinished {
            // A merge may have lengthened a run since. The first marks of its new slots are still to do.
            window.ends.clone_from(&unfinished.ends);
        }
        window
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether a merge has replaced one of the runs, which happens while packs are being rebuilt.
    pub async fn is_outdated(&self, tree: &Tree) -> Result<bool> {
        let views = tree.manifests().await?;
        Ok(self
            .runs
            .iter()
            .any(|(view, run)| !views[usize::from(view.key.number)].manifest.runs.contains(run)))
    }

    /// The marks after `done`, shallowest first, and whether those are all.
    pub async fn marks(&self, tree: &Tree, done: Option<Row>) -> Outcome<(Vec<Row>, bool)> {
        let (range, most) = (&marks_after(done), tree.context.settings.pack_job_marks);
        let read = self.runs.iter().map(|(view, run)| async move {
            let files = view.run_sources_with_rows(run, range);
            tree.partition(view.key.number).scan(files, range, most, Trace::default()).await
        });
        let mut marks = try_join_all(read).await?.concat();
        marks.sort_unstable();
        let is_all = marks.len() < most;
        marks.truncate(most);
        marks.dedup();
        Ok((marks, is_all))
    }

    /// The indexes of the files that no job has seen before, oldest first.
    pub async fn new_files(&self, tree: &Tree, packing: &Packing) -> Outcome<Vec<Arc<Index>>> {
        let is_new = |(view, run): &&(Arc<View>, Run)| {
            packing.unfinished.is_none()
                && !packing.rebuilding
                && run.slots.start >= packing.cursor(view.key.number)
        };
        let files = self.runs.iter().filter(is_new).flat_map(|(view, run)| view.run_sources(run));
        let read = |file: Source| async move { file.index(&tree.context, &Trace::default()).await };
        try_join_all(files.map(read)).await
    }
}
