//! The job that merges one range of cells. It streams: it reads a few steps ahead, and holds only those and its output.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};

use super::root::{Merged, Output};
use super::{Stored, most_job_bytes};
use crate::base::fault::{Fault, Outcome};
use crate::base::{Budget, Trace};
use crate::catalog::Tree;
use crate::cells::Rules;
use crate::cells::build::{Damaged, Merge, Plan};
use crate::cells::format::{Address, File, Index, Written};
use crate::cells::label::Cell;
use crate::format::cell_runs::{CellFile, CellRun, RunsManifest};
use crate::format::names::{FileKey, Folder};
use crate::format::span::Form;
use crate::labels::rules_of_jobs;
use crate::lsm::table::Writer;
use crate::skiptree::Link;
use crate::spine;
use crate::store::{BULK_GAP_BYTES, Fetched, neighbours};

/// So many steps share their requests, which are then about as large as is useful.
const STEPS_IN_A_READ: usize = 4;
const READS_IN_FLIGHT: usize = 2;
/// Pages take about so many times their bytes while they are decoded and arranged.
const GROWTH: u64 = 8;
/// Beside such a node's bytes, those of its place in a forest hardly count.
const LARGE_NODE_BYTES: usize = 1024;
/// A crowd leaves thousands of promoted cells in a job, and nearly all are dead ends. Each row takes a dozen reads.
const MOST_PROMOTED_TOPS: usize = 32;

enum Failure {
    /// The number of a file that is lost or damaged.
    Unreadable(u64),
    /// A giant cell has too many long branches.
    TooLarge,
    Other(Error),
}

/// A run's files that have some of the job's cells, each by its number.
type Indexes = Vec<(u64, Index)>;

#[boxed]
pub async fn run(
    tree: &Arc<Tree>,
    manifest: &RunsManifest,
    (inputs, cells): (&[u64], RangeInclusive<u32>),
    memory: &Budget,
    writer: &Writer,
) -> Result<Output> {
    let cells = Cell(*cells.start())..=Cell(*cells.end());
    let merged = async {
        let (merge, bytes) = plan(tree, manifest, inputs, &cells, memory).await?;
        let memory = memory.reserve(bytes).await;
        let mut written = take_steps(tree, merge).await?;
        let tops = worth_rows(std::mem::take(&mut written.tops), &rules_of_jobs(tree));
        let stored = Stored::upload(writer, written).map(|stored| (stored, memory).0);
        let rows = async {
            let made = spine::rows_for(tree, manifest, &tops).await?;
            Ok((writer.run(made.rows).await?, made.put_off))
        };
        let (stored, (rows, put_off)) = try_join(stored, rows).await.map_err(Failure::Other)?;
        Ok(Merged { stored, rows, put_off })
    };
    match merged.await {
        Ok(merged) => Ok(Output::Merged(merged)),
        Err(Failure::Unreadable(file)) => {
            // A store that hides every new file must not have runs made and forgotten at full speed.
            tokio::time::sleep(tree.storage.settings.window_interval).await;
            Ok(Output::Unreadable(file))
        }
        Err(Failure::TooLarge) => Ok(Output::TooLarge),
        Err(Failure::Other(error)) => Err(error),
    }
}

/// The high tops, and the deepest few of the others. A promoted cell that lasts gets its row with the next high top below it.
fn worth_rows(tops: Vec<Link>, rules: &Rules) -> Vec<Link> {
    let (high, promoted): (Vec<_>, Vec<_>) = tops.into_iter().partition(|top| rules.is_high(top.id));
    high.into_iter().chain(promoted.into_iter().k_largest(MOST_PROMOTED_TOPS)).collect()
}

/// Also returns the memory that the merge needs.
async fn plan(
    tree: &Tree,
    manifest: &RunsManifest,
    inputs: &[u64],
    cells: &RangeInclusive<Cell>,
    memory: &Budget,
) -> Result<(Merge, u64), Failure> {
    let merged = manifest.runs.iter().filter(|run| inputs.contains(&run.id())).collect_vec();
    let tier = merged.iter().map(|run| run.tier).max().unwrap_or(0);
    let later = manifest.runs.rsplit(|run| inputs.contains(&run.id())).next().unwrap_or_default();
    let ahead = later.iter().position(|run| run.tier >= tier).map_or(later.len(), |last| last + 1);
    let mut indexes = read_indexes(tree, merged.iter().copied().chain(&later[..ahead]), cells).await?;

    let pages = indexes.iter().flatten().flat_map(|(_, index)| index.pages_of(cells.clone()));
    let (nodes, bytes) = pages.fold((0, 0), |(nodes, bytes), page| {
        (nodes + u64::from(page.nodes), bytes + u64::from(page.whole().len))
    });
    // A cell is held whole unless it is giant, and nodes may be large.
    let (usual, most_bytes) = (rules_of_jobs(tree), most_job_bytes(memory));
    let fitting_nodes = (most_bytes / GROWTH * nodes / bytes.max(1)).max(usual.giant_tips as u64);
    let giant_bytes = most_bytes as usize / 2;
    let rules = Rules {
        giant_nodes: usual.giant_nodes.min(fitting_nodes as usize),
        giant_bytes,
        kept_nodes: usual.giant_nodes.min(giant_bytes / LARGE_NODE_BYTES),
        ..usual
    };
    let new = |indexes: &[Indexes]| {
        let runs = indexes
            .iter()
            .map(|run| run.iter().map(|(number, index)| File { number: *number, index }).collect());
        let ahead = indexes.len() - merged.len();
        Merge::new(
            &Plan { runs: runs.collect(), ahead, cells: cells.clone(), copies: Form::ColumnsAndKinds },
            rules,
        )
    };
    let mut merge = new(&indexes);
    if merge.has_giant() && tier == 0 {
        let further = later.iter().take(tree.storage.settings.runs.fan_in).skip(ahead);
        indexes.extend(read_indexes(tree, further, cells).await?);
        merge = new(&indexes);
    }
    let largest_step = merge.largest_step_bytes();
    let in_flight = bytes.min((rules.step_bytes * STEPS_IN_A_READ * (READS_IN_FLIGHT + 1)) as u64);
    Ok((merge, (bytes + in_flight + GROWTH * largest_step).min(most_bytes)))
}

/// They are read once, so they are not cached.
async fn read_indexes<'a>(
    tree: &Tree,
    runs: impl Iterator<Item = &'a CellRun>,
    cells: &RangeInclusive<Cell>,
) -> Result<Vec<Indexes>, Failure> {
    let read = async |&CellFile { number, index_at, .. }: &CellFile| {
        let decode = |read: Fetched| Index::decode(&read.bytes);
        let index =
            tree.storage.store.read(&key(tree, number).path(), index_at, &Trace::default(), decode).await;
        Ok((number, of_file(number, index)?))
    };
    let mut reads = Vec::new();
    for run in runs {
        let has_some =
            |file: &&CellFile| *file.cells.start() <= cells.end().0 && cells.start().0 <= *file.cells.end();
        reads.push(try_join_all(run.files.iter().filter(has_some).map(&read).collect_vec()));
    }
    try_join_all(reads).await
}

async fn take_steps(tree: &Arc<Tree>, mut merge: Merge) -> Result<Written, Failure> {
    let runtime = &tree.storage.runtime;
    while merge.wants().is_some() {
        let reads = merge.next_wants().chunks(STEPS_IN_A_READ).map(<[_]>::to_vec).collect_vec();
        let start = |steps| runtime.spawn_child(read_steps(tree.clone(), steps));
        let mut reads = stream::iter(reads).map(start).buffered(READS_IN_FLIGHT);
        'reads: while let Some(steps) = reads.next().await {
            for (addresses, frames) in steps? {
                let (bytes, taken) = (frames.iter().map(Bytes::len).sum::<usize>(), frames.clone());
                let outcome;
                (outcome, merge) =
                    runtime.compute(GROWTH as usize * bytes, move || (merge.take(&taken), merge)).await;
                if let Err(Damaged(address)) = outcome {
                    let read = addresses.iter().position(|own| *own == address).map(|at| &frames[at]);
                    return Err(judge(tree, address, read).await);
                } else if merge.wants().is_none() {
                    break 'reads;
                }
            }
        }
    }
    runtime.compute(usize::MAX, || merge.finish()).await.ok_or(Failure::TooLarge)
}

/// Each step's addresses with their bytes, which are not verified yet.
async fn read_steps(
    tree: Arc<Tree>,
    steps: Vec<Vec<Address>>,
) -> Result<Vec<(Vec<Address>, Vec<Bytes>)>, Failure> {
    let addresses = BTreeSet::from_iter(steps.iter().flatten().copied()).into_iter().collect_vec();
    let mut reads = Vec::new();
    for near in neighbours(&addresses, BULK_GAP_BYTES, |address| (address.file, address.extent)) {
        let (number, extents) = (near[0].file, near.iter().map(|address| address.extent).collect());
        let read = tree.storage.store.read_frames(key(&tree, number), extents, Some);
        reads.push(async move { of_file(number, read.await) });
    }
    let frames = BTreeMap::from_iter(addresses.iter().zip(try_join_all(reads).await?.concat()));
    let with_frames = |step: Vec<Address>| {
        let frames = step.iter().map(|address| frames[address].clone()).collect();
        (step, frames)
    };
    Ok(steps.into_iter().map(with_frames).collect())
}

/// A garbled read proves nothing, so the store is asked until it gives other bytes or calls the file damaged. A page that
/// an earlier step has `read` had a sound checksum.
async fn judge(tree: &Tree, Address { file, extent }: Address, read: Option<&Bytes>) -> Failure {
    let Some(bad) = read else { return Failure::Unreadable(file) };
    let (path, differs) = (key(tree, file).path(), |again: Fetched| (again.bytes != *bad).then_some(()));
    match of_file(file, tree.storage.store.read(&path, extent, &Trace::default(), differs).await) {
        Ok(()) => Failure::Other(Error::unavailable(format!("a read of {path} was garbled"))),
        Err(failure) => failure,
    }
}

fn key(tree: &Tree, number: u64) -> FileKey {
    Folder::Runs(tree.id).data(number)
}

fn of_file<T>(number: u64, read: Outcome<T>) -> Result<T, Failure> {
    read.map_err(|fault| match fault {
        Fault::Missing(_) | Fault::Damaged(_) => Failure::Unreadable(number),
        Fault::Other(error) => Failure::Other(error),
    })
}

#[test]
fn a_merge_makes_rows_for_every_high_top_and_for_few_others() {
    let rules = Rules { top_level: 4, ..Rules::new(crate::skiptree::Levels { salt: 7 }) };
    let tops = (0..5000).map(|depth| Link { depth, id: depth.into() }).collect_vec();
    let [all, chosen] = [tops.clone(), worth_rows(tops, &rules)]
        .map(|tops| tops.into_iter().partition::<Vec<_>, _>(|top| rules.is_high(top.id)));
    assert_eq!(chosen.0, all.0);
    assert!(chosen.1.iter().eq(all.1.iter().rev().take(MOST_PROMOTED_TOPS)));
}
