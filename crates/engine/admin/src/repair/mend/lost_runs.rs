//! Makes a run's lost files again from the slots that it was merged from, which stay for the replica's lag.
//!
//! A merge of the same pieces gives the same bytes. It is first repeated with no upload, and must then give the files and
//! the sum that the manifest records. A run that was merged from other runs mostly does not.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::Result;

use crate::base::Trace;
use crate::base::fault::Fault;
use crate::catalog::Tree;
use crate::compact::write_run;
use crate::format::file::{Extent, SlotKind};
use crate::format::manifest::{Run, RunFile};
use crate::format::names::job_of;
use crate::lsm::{Partition, Slot, View};
use crate::verify::{as_problem, fences};

/// For the files that these `problems` call missing. Returns what it has done.
#[boxed]
pub async fn repair(tree: &Tree, problems: &[String]) -> Result<Vec<String>> {
    let mut done = Vec::new();
    for partition in (0..tree.partition_count()).map(|number| tree.partition(number)) {
        let folder = format!("{}/", partition.key.folder().path());
        if problems.iter().any(|problem| problem.contains(&folder)) {
            let repaired = repair_partition(tree, &partition, problems).await;
            done.extend(repaired.or_else(|error| as_problem(error).map(|_| Vec::new()))?);
        }
    }
    Ok(done)
}

async fn repair_partition(
    tree: &Tree,
    partition: &Arc<Partition>,
    problems: &[String],
) -> Result<Vec<String>> {
    let loss = |file: &RunFile| Fault::Missing(partition.key.data(file.name).path().into()).to_string();
    let losses = |run: &Run| run.files.iter().map(loss).filter(|loss| problems.contains(loss)).collect_vec();
    let mut runs = partition.runs_from(0, usize::MAX, &Trace::default()).await?;
    runs.retain(|run| !losses(run).is_empty());
    if runs.is_empty() {
        return Ok(Vec::new());
    }
    let (pieces, view, mut done) = (pieces_of(partition, &runs).await?, partition.known(), Vec::new());
    for run in &runs {
        let pieces = pieces.range(run.slots.clone()).map(|(_, piece)| piece.clone()).collect_vec();
        if write_again(tree, &view, &pieces, run).await? {
            done.extend(
                losses(run).iter().map(|loss| format!("{loss}; it has been made again from the log")),
            );
        }
    }
    Ok(done)
}

/// By their numbers. The manifest no longer names their logs, so all are searched.
async fn pieces_of(partition: &Partition, runs: &[Run]) -> Result<BTreeMap<u64, Arc<Slot>>> {
    let (logs, (mut epochs, _), mut pieces) =
        (&partition.storage.logs, fences::read_all(partition).await?, BTreeMap::new());
    for number in Vec::from_iter(epochs.keys().copied()) {
        if partition.has_void(number).await? {
            epochs.remove(&number);
        }
    }
    // A restore puts its unmerged pieces into the partition's folder.
    for number in partition.list_slots_from(0, usize::MAX, &Trace::default()).await? {
        if runs.iter().any(|run| run.slots.contains(&number))
            && let Some(stored) = partition.read_slot(number, &Trace::default()).await?
            && stored.slot.header.kind == SlotKind::Commit
        {
            pieces.insert(number, stored.slot);
        }
    }
    for log in logs.keys.logs_with_slots(None).await? {
        let mut directories =
            logs.reader(log).directories(logs.keys.slots_of(log).await?.into_iter().collect());
        while let Some(directory) = directories.try_next().await? {
            for entry in directory.entries.iter().filter(|entry| entry.epoch.partition == partition.key) {
                // A replaced owner may have written other pieces with these numbers.
                let epoch = epochs.range(..=entry.number).next_back().map(|(_, epoch)| epoch.id);
                let is_wanted =
                    entry.extent.len > 0 && runs.iter().any(|run| run.slots.contains(&entry.number));
                if is_wanted && epoch == Some(entry.epoch.id) {
                    let decode =
                        |start: bytes::Bytes| partition.decode_piece(&start, directory.place, entry.extent);
                    let index = Extent { len: entry.index_end, ..entry.extent };
                    let piece = logs.read_in_slot(&directory, index, &Trace::default(), decode).await?;
                    pieces.insert(entry.number, Arc::new(piece));
                }
            }
        }
    }
    Ok(pieces)
}

/// Merges the `pieces` once with no upload. Only if that gives the `run` does it write the files, and say so.
async fn write_again(tree: &Tree, view: &View, pieces: &[Arc<Slot>], run: &Run) -> Result<bool> {
    let read = try_join_all(pieces.iter().map(|piece| view.whole_slot_source(&tree.storage, piece))).await?;
    let merge =
        |is_dry_run| write_run(tree, view, &[], (pieces, &read), job_of(run.files[0].name), is_dry_run);
    // guard lost-runs-are-compared: if $ && false
    if merge(true).await? != (run.files.clone(), run.sum) {
        return Ok(false);
    }
    merge(false).await.map(|_| true)
}
