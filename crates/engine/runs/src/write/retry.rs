//! The job that looks again at what could not be read. An object that is missing or garbled may come back.
//!
//! | what is put off | by whom | if it can be read now | if it is lost or damaged |
//! |---|---|---|---|
//! | slots | a window | they are taken again | it stays put off |
//! | a top | any job that makes rows, also for lack of memory | it gets its row | it stays put off |
//! | a file of a run | a query | nothing | the run is forgotten, and made again |
//!
//! All other work goes on meanwhile. A try that fails changes nothing, so damage that stays costs a few reads a minute.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::root::forget_run;
use super::window::read_again;
use super::{most_job_bytes, repair, strikes};
use crate::base::fault::{Fault, Outcome};
use crate::base::{Budget, Settings, Trace};
use crate::catalog::Tree;
use crate::cells::format::{Index, Page, Routes};
use crate::format::cell_runs::{CellFile, PutOff, RunsManifest, Slots, Work};
use crate::format::names::Folder;
use crate::lsm::Region;
use crate::lsm::table::{Run, Writer};
use crate::skiptree::Link;
use crate::spine;
use crate::store::Fetched;

/// The pause doubles with each try, up to one part in this many of the patience with damage.
const TRIES_IN_PATIENCE: u32 = 5;
/// A try reads so many of a partition's runs at most.
const MOST_RUNS: usize = 16;
/// Queries report the others again.
const MOST_FILES: usize = 16;
/// They take about 50 KB of the manifest. Any others get their rows from the next merge, or from a repair.
const MOST_TOPS: usize = 4096;
/// A read of a doubted file takes one part in so many of a job's memory.
const READS_IN_A_JOB: u64 = 16;

#[derive(Default)]
pub struct Tried {
    /// Ranges of slots that were left out, and of which some can be read.
    slots: Slots,
    rows: Run<u32>,
    /// Those that need no further try.
    tops: Vec<Link>,
    /// Each with whether it is sound.
    files: Vec<(u64, bool)>,
    ended_ms: u64,
}

/// `None` if nothing is put off.
pub fn until_due(manifest: &RunsManifest, now_ms: u64, settings: &Settings) -> Option<Duration> {
    let PutOff { tries, tried_ms, .. } = manifest.put_off;
    let pause = settings.window_interval.saturating_mul(1 << tries.min(16));
    let waited = Duration::from_millis(now_ms.abs_diff(tried_ms));
    (has_any(manifest) && !strikes::is_given_up(manifest, &Work::Retry))
        .then(|| pause.min(settings.damage_patience / TRIES_IN_PATIENCE).saturating_sub(waited))
}

/// For one who must not wait for what may never be readable.
pub fn as_if_done(manifest: &RunsManifest) -> RunsManifest {
    RunsManifest { left_out: Slots::default(), put_off: PutOff::default(), ..manifest.clone() }
}

fn has_any(RunsManifest { left_out, put_off, .. }: &RunsManifest) -> bool {
    !(left_out.0.iter().all(|slots| slots.is_empty()) && put_off.tops.is_empty() && put_off.files.is_empty())
}

/// A row's job makes those above it too, so the deepest tops are kept.
pub fn put_off_tops(root: &mut RunsManifest, more: &[Link]) {
    let tops = root.put_off.tops.iter().chain(more).copied();
    root.put_off.tops = tops.sorted().dedup().tail(MOST_TOPS).collect();
}

/// Notes files that a query could not read, unless they have been replaced.
pub fn doubt(root: &mut RunsManifest, files: &[u64]) {
    let named = root.files().map(|file| file.number).filter(|number| files.contains(number));
    root.put_off.files = root.put_off.files.iter().copied().chain(named).unique().take(MOST_FILES).collect();
}

/// A read that fails says nothing yet, and does not fail the job.
#[boxed]
pub async fn run(
    tree: &Arc<Tree>,
    manifest: &RunsManifest,
    memory: &Budget,
    writer: &Writer,
) -> Result<Tried> {
    let (mut tried, runtime) = (Tried::default(), &tree.storage.runtime);
    for (partition, ranges) in (0..).zip(&manifest.left_out.0) {
        // By chance, so that damage that stays hides no other.
        let Some(slots) = ranges.iter().nth(runtime.random() as usize % ranges.len().max(1)) else {
            continue;
        };
        if has_readable_run(tree, partition, slots, memory).await.unwrap_or(false) {
            tried.slots.insert(partition, slots.clone());
        }
    }
    let row_bytes = most_job_bytes(memory) / 4;
    let for_rows = memory.reserve(if manifest.put_off.tops.is_empty() { 0 } else { row_bytes }).await;
    if let Ok(made) = spine::rows_for(tree, manifest, &manifest.put_off.tops, row_bytes as usize).await {
        tried.tops =
            manifest.put_off.tops.iter().copied().filter(|top| !made.put_off.contains(top)).collect();
        tried.rows = writer.run(made.rows).await?;
    }
    drop(for_rows);
    for &number in &manifest.put_off.files {
        let checked = match manifest.files().find(|file| file.number == number) {
            Some(file) => check(tree, file, memory).await,
            None => Ok(()),
        };
        // guard runs-are-forgotten-on-proof: if true
        if !matches!(checked, Err(Fault::Other(_))) {
            tried.files.push((number, checked.is_ok()));
        }
        if let Err(fault) = checked {
            tracing::warn!(tree = tree.name, %fault, "a file of the levels cannot be read");
        }
    }
    Ok(Tried { ended_ms: runtime.unix_ms(), ..tried })
}

pub fn publish(root: &mut RunsManifest, Tried { slots, rows, tops, files, ended_ms }: &Tried) {
    repair::retake(root, slots);
    root.spine.add_run(rows.clone());
    root.put_off.tops.retain(|top| !tops.contains(top));
    for &(file, is_sound) in files {
        root.put_off.files.retain(|own| *own != file);
        if !is_sound {
            forget_run(root, file);
        }
    }
    let is_stuck = has_any(root) && slots.0.is_empty() && tops.is_empty() && files.is_empty();
    root.put_off.tries = if is_stuck { root.put_off.tries.saturating_add(1) } else { 0 };
    root.put_off.tried_ms = *ended_ms;
}

/// Whether a window would gain by taking these slots again.
async fn has_readable_run(tree: &Tree, partition: u16, slots: &Range<u64>, memory: &Budget) -> Result<bool> {
    let slot = slots.start + tree.storage.runtime.random() % (slots.end - slots.start);
    let runs = tree.partition(partition).runs_from(slot, MOST_RUNS, &Trace::default()).await?;
    for run in runs.iter().take_while(|run| run.slots.start < slots.end) {
        let own = run.slots.start.max(slots.start)..run.slots.end.min(slots.end);
        if run.bytes() > 0
            && read_again(tree, Region::new(tree.partition(partition), own), memory).await.is_ok()
        {
            return Ok(true);
        }
    }
    // The store has gone back to before them.
    Ok(runs.is_empty())
}

/// Reads all of a run's file, a little at a time, and checks its checksums.
async fn check(tree: &Tree, file: &CellFile, memory: &Budget) -> Outcome<()> {
    let (store, path, trace) =
        (&tree.storage.store, Folder::Runs(tree.id).data(file.number).path(), &Trace::default());
    let read_bytes = (most_job_bytes(memory) / READS_IN_A_JOB).max(1);
    let _memory = memory.reserve(read_bytes).await;
    let index = store.read(&path, file.index_at, trace, |read: Fetched| Index::decode(&read.bytes)).await?;
    let pages = index.pages.iter().map(|fence| (fence.whole(), Some(fence)));
    let parts = pages.chain(index.routes.iter().map(|fence| (fence.extent, None))).collect_vec();
    for parts in parts.chunk_by(|a, b| u64::from(a.0.start) / read_bytes == u64::from(b.0.start) / read_bytes)
    {
        let whole = parts[0].0.through(parts[parts.len() - 1].0);
        let open = |read: Fetched| {
            parts.iter().try_for_each(|(extent, page)| {
                let bytes = extent.within(&read.bytes, whole.start)?;
                match page {
                    Some(fence) => Page::open_whole(fence, &bytes).map(drop),
                    None => Routes::open(&bytes).map(drop),
                }
            })
        };
        store.read(&path, whole, trace, open).await?;
    }
    Ok(())
}
