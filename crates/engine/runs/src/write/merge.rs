//! The job that merges one range of cells. It streams: it holds a few reads, one cell or a part of it, and one file.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};

use super::pace::Steps;
use super::root::{Merged, Output, Setback};
use super::{Stored, most_job_bytes, most_merge_bytes, rules_within};
use crate::base::fault::{Fault, Outcome};
use crate::base::{Budget, Reservation, Trace};
use crate::catalog::Tree;
use crate::cells::Rules;
use crate::cells::build::{self, Merge, Plan, Progress};
use crate::cells::format::{Address, File, Index, Written};
use crate::cells::label::Cell;
use crate::format::cell_runs::{CellFile, CellRun, RunsManifest};
use crate::format::names::{FileKey, Folder};
use crate::format::span::Form;
use crate::lsm::table::Writer;
use crate::skiptree::Link;
use crate::spine;
use crate::store::{BULK_GAP_BYTES, Fetched, neighbours};

const READS_IN_FLIGHT: usize = 2;
/// A merge of windows ends a file at this size, and uploads it while it makes the next.
const FIRST_FILE_BYTES: usize = 32 << 20;
/// A crowd leaves thousands of promoted cells in a job, and nearly all are dead ends. Each row takes a dozen reads.
const MOST_PROMOTED_TOPS: usize = 32;
/// These have the time of so many steps. The rows take many rounds, and a large cell is merged at one go.
const STEPS_FOR_ROWS: u32 = 4;
const STEPS_FOR_A_CELL: u32 = 4;

enum Failure {
    /// The number of a file that is lost or damaged.
    Unreadable(u64),
    TooLarge,
    Other(Error),
}

/// A run's files that have some of the job's cells, each by its number. Only the fences of those cells' pages are kept.
type Indexes = Vec<(u64, Index)>;
type Pages = VecDeque<(Address, Bytes)>;

#[boxed]
pub async fn run(
    tree: &Arc<Tree>,
    manifest: &RunsManifest,
    (inputs, cells): (&[u64], RangeInclusive<u32>),
    memory: &Budget,
    writer: &Writer,
    steps: &Steps,
) -> Result<Output> {
    let (cells, rules) = (Cell(*cells.start())..=Cell(*cells.end()), rules_within(tree, memory));
    let merged = async {
        let (merge, mut reservation, upload_bytes) =
            plan(tree, manifest, (inputs, &cells), rules, memory, steps).await?;
        let (mut stored, mut last) = write_files(tree, merge, upload_bytes, writer, steps).await?;
        let tops = worth_rows(std::mem::take(&mut last.tops), &rules);
        // The rows get the memory of the reads and of the cells.
        let row_bytes = most_job_bytes(memory) / 16;
        Budget::shrink(&mut reservation, last.bytes.len() as u64 + row_bytes);
        let rows = async {
            match spine::rows_for(tree, manifest, &tops, row_bytes as usize).await {
                Ok(made) => Ok((writer.run(made.rows).await?, made.put_off)),
                // A retry makes them, so the merge need not begin again.
                Err(error) if error.is_retryable() => Ok((Default::default(), tops.clone())),
                Err(error) => Err(error),
            }
        };
        let (last, (rows, put_off)) =
            try_join(Stored::upload(writer, steps, last), steps.take(STEPS_FOR_ROWS, rows))
                .await
                .map_err(Failure::Other)?;
        stored.add(&last);
        Ok(Merged { stored, rows, put_off })
    };
    let setback = match merged.await {
        Ok(merged) => return Ok(Output::Merged(merged)),
        Err(Failure::Unreadable(file)) => {
            // A store that hides every new file must not have runs made and forgotten at full speed.
            tokio::time::sleep(tree.storage.settings.window_interval).await;
            Setback::Unreadable(file)
        }
        Err(Failure::TooLarge) => {
            tracing::warn!(
                tree = tree.name,
                "some runs of the levels stay unmerged, since --memory is too small"
            );
            Setback::TooLarge
        }
        Err(Failure::Other(error)) => return Err(error),
    };
    Ok(Output::Failed { job: writer.job, setback })
}

/// The high tops, and the deepest few of the others. A promoted cell that lasts gets its row with the next high top below it.
fn worth_rows(tops: Vec<Link>, rules: &Rules) -> Vec<Link> {
    let (high, promoted): (Vec<_>, Vec<_>) = tops.into_iter().partition(|top| rules.is_high(top.id));
    high.into_iter().chain(promoted.into_iter().k_largest(MOST_PROMOTED_TOPS)).collect()
}

/// Also reserves the memory that the merge keeps to. That may have room for a file of so many bytes that is on its way.
async fn plan(
    tree: &Tree,
    manifest: &RunsManifest,
    (inputs, cells): (&[u64], &RangeInclusive<Cell>),
    usual: Rules,
    memory: &Budget,
    steps: &Steps,
) -> Result<(Merge, Reservation, usize), Failure> {
    let merged = manifest.runs.iter().filter(|run| inputs.contains(&run.id())).collect_vec();
    let tier = merged.iter().map(|run| run.tier).max().unwrap_or(0);
    let later = manifest.runs.rsplit(|run| inputs.contains(&run.id())).next().unwrap_or_default();
    let ahead = later.iter().position(|run| run.tier >= tier).map_or(later.len(), |last| last + 1);
    let seen = merged.iter().copied().chain(&later[..ahead]);
    let passed_on = seen.clone().flat_map(|run| run.files.iter().filter(|file| run.passes_on(file)));
    let partly_seen = BTreeSet::from_iter(passed_on.map(|file| Cell(*file.cells.start())));
    let mut indexes = steps.take(1, read_indexes(tree, seen, cells)).await?;

    let most_bytes = most_merge_bytes(memory) as usize;
    // Runs of higher tiers stay, and the manifest names each of their files.
    let usual = if tier == 0 { Rules { file_bytes: FIRST_FILE_BYTES, ..usual } } else { usual };
    let fit = |plan: &Plan| plan.fit(usual, most_bytes, READS_IN_FLIGHT + 1);
    let first_plan = plan_of(&indexes, merged.len(), cells, &partly_seen);
    if tier == 0 && first_plan.has_giant(&fit(&first_plan).0) {
        let further = later.iter().take(tree.storage.settings.runs.fan_in).skip(ahead);
        indexes.extend(steps.take(1, read_indexes(tree, further, cells)).await?);
    }
    let plan = plan_of(&indexes, merged.len(), cells, &partly_seen);
    let (rules, bytes) = fit(&plan);
    // The list of its pages comes on top of a usual job.
    if bytes > 2 * most_bytes {
        return Err(Failure::TooLarge);
    }
    let upload_bytes = if rules.file_bytes == FIRST_FILE_BYTES { FIRST_FILE_BYTES * 3 / 2 } else { 0 };
    let upload_bytes = upload_bytes.min(most_bytes.saturating_sub(bytes));
    let reservation = memory.reserve(memory.bytes().min((bytes + upload_bytes) as u64)).await;
    Ok((Merge::new(&plan, rules), reservation, upload_bytes))
}

fn plan_of<'a>(
    indexes: &'a [Indexes],
    merged: usize,
    cells: &RangeInclusive<Cell>,
    partly_seen: &BTreeSet<Cell>,
) -> Plan<'a> {
    let files =
        |run: &'a Indexes| run.iter().map(|(number, index)| File { number: *number, index }).collect();
    Plan {
        runs: indexes.iter().map(files).collect(),
        ahead: indexes.len() - merged,
        cells: cells.clone(),
        partly_seen: partly_seen.clone(),
        copies: Form::ColumnsAndKinds,
    }
}

/// They are read once, so they are not cached.
async fn read_indexes<'a>(
    tree: &Tree,
    runs: impl Iterator<Item = &'a CellRun>,
    cells: &RangeInclusive<Cell>,
) -> Result<Vec<Indexes>, Failure> {
    let read = async |&CellFile { number, index_at, .. }: &CellFile| {
        let decode = |read: Fetched| {
            Some(Index {
                pages: Index::decode(&read.bytes)?.pages_of(cells.clone()).to_vec(),
                routes: Vec::new(),
            })
        };
        let index =
            tree.storage.store.read(&key(tree, number).path(), index_at, &Trace::default(), decode).await;
        Ok((number, of_file(number, index)?))
    };
    let mut reads = Vec::new();
    for run in runs {
        let is_read = |file: &&CellFile| {
            *file.cells.start() <= cells.end().0
                && cells.start().0 <= *file.cells.end()
                && !run.passes_on(file)
        };
        reads.push(try_join_all(run.files.iter().filter(is_read).map(&read).collect_vec()));
    }
    try_join_all(reads).await
}

/// Uploads all its files but the last, which gets the tops of them all. It goes on during an upload of up to `upload_bytes`.
async fn write_files(
    tree: &Arc<Tree>,
    merge: Merge,
    upload_bytes: usize,
    writer: &Writer,
    steps: &Steps,
) -> Result<(Stored, Written), Failure> {
    let ((sender, mut files), turn) = (mpsc::unbounded_channel(), &Semaphore::new(1));
    let uploads = Uploads { sender, turn, upload_bytes };
    let upload = async {
        let mut stored = Stored::default();
        while let Some((written, _turn)) = files.recv().await {
            stored.add(&Stored::upload(writer, steps, written).await.map_err(Failure::Other)?);
        }
        Ok(stored)
    };
    try_join(upload, make_files(tree, merge, uploads, steps)).await
}

/// One file is on its way at a time.
struct Uploads<'a> {
    sender: mpsc::UnboundedSender<(Written, SemaphorePermit<'a>)>,
    turn: &'a Semaphore,
    upload_bytes: usize,
}

impl Uploads<'_> {
    async fn begin(&self, written: Written) {
        let is_awaited = written.bytes.len() > self.upload_bytes;
        let turn = self.turn.acquire().await.expect("it is never closed");
        let _closed_on_failure = self.sender.send((written, turn)).is_err();
        if is_awaited {
            drop(self.turn.acquire().await);
        }
    }
}

/// Returns the last.
async fn make_files(
    tree: &Arc<Tree>,
    mut merge: Merge,
    uploads: Uploads<'_>,
    steps: &Steps,
) -> Result<Written, Failure> {
    let runtime = &tree.storage.runtime;
    let read_ahead = |reads: Vec<Vec<Address>>| {
        let start = |addresses| runtime.spawn_child(read_pages(tree.clone(), addresses));
        stream::iter(reads).map(start).buffered(READS_IN_FLIGHT)
    };
    let (mut tops, mut pages, mut reads) = (Vec::new(), Pages::new(), None);
    loop {
        let at_hand = pages.clone();
        let progress;
        let advance = runtime.compute(usize::MAX, move || (merge.advance(&mut pages), merge, pages));
        (progress, merge, pages) = steps.take(STEPS_FOR_A_CELL, advance).await;
        match progress {
            Ok(Progress::Busy) => {}
            Ok(Progress::Wants) => {
                // If it has left some pages, it has found a cell too large, and needs others than it had expected.
                reads.take_if(|_| !pages.is_empty());
                drop((at_hand, pages));
                let expected = match &mut reads {
                    Some(reads) => steps.take(1, StreamExt::next(reads)).await,
                    None => None,
                };
                pages = match expected {
                    Some(expected) => expected?,
                    None => {
                        let reads = reads.insert(read_ahead(merge.wants(BULK_GAP_BYTES)));
                        steps.take(1, StreamExt::next(reads)).await.expect("it wants some")?
                    }
                };
            }
            Ok(Progress::File(mut written)) => {
                tops.append(&mut written.tops);
                uploads.begin(written).await;
            }
            Ok(Progress::Done(mut last)) => {
                last.tops = tops.into_iter().chain(last.tops).unique().collect();
                return Ok(last);
            }
            Err(build::Failure::Damaged(address)) => {
                return Err(judge(
                    tree,
                    address,
                    at_hand.iter().find(|page| page.0 == address).map(|page| &page.1),
                )
                .await);
            }
            Err(build::Failure::TooLarge) => return Err(Failure::TooLarge),
        }
    }
}

/// In the same order. They are not verified yet.
async fn read_pages(tree: Arc<Tree>, addresses: Vec<Address>) -> Result<Pages, Failure> {
    let (sorted, mut reads) = (addresses.iter().copied().sorted().collect_vec(), Vec::new());
    for near in neighbours(&sorted, BULK_GAP_BYTES, |address| (address.file, address.extent)) {
        let (number, extents) = (near[0].file, near.iter().map(|address| address.extent).collect());
        let read = tree.storage.store.read_frames(key(&tree, number), extents, Some);
        reads.push(async move { of_file(number, read.await) });
    }
    let frames = try_join_all(reads).await?.concat();
    let with_frame = |address| (address, frames[sorted.partition_point(|other| *other < address)].clone());
    Ok(addresses.into_iter().map(with_frame).collect())
}

/// A garbled read proves nothing, so the store is asked until it gives other bytes or calls the file damaged. A page that
/// was `read` earlier had a sound checksum.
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
