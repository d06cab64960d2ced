//! A partition's jobs: what each does, and how the manifest takes its result in.

use std::cmp::Ordering;
use std::sync::Arc;

use itertools::Itertools;
use rootline_protocol::{Code, Result};

use super::archive::{self, Archived};
use super::merge::{self, Budgets, Merged};
use super::{log_merges, policy};
use crate::base::fault::Outcome;
use crate::base::{Settings, Stage, Trace};
use crate::catalog::Tree;
use crate::format::archive::{Archive, Pointer, Target};
use crate::format::epoch::Epoch;
use crate::format::jobs::Claim;
use crate::format::manifest::{Manifest, Work};
use crate::format::names::{self, FileName};
use crate::format::rows;
use crate::format::tally::KindCount;
use crate::jobs::{Root, collect};
use crate::lsm::table::{self, Files, Merge, MergeTable, ReadTable, Row, Table, Writer};
use crate::lsm::{Partition, View};

pub enum Output {
    Merged(Box<Merged>),
    Archived(Archived),
    Pointers(table::Merged<Pointer>),
    Rows(table::Merged<rows::Row>),
    Kinds(table::Merged<KindCount>),
}

/// The jobs that merge a partition.
pub struct PartitionJobs;

impl Root for PartitionJobs {
    type Record = Manifest;
    type Work = Work;
    type Output = Output;

    fn stage(work: &Work, manifest: &Manifest) -> Stage {
        match work {
            Work::Merge(slots) if slots.start >= manifest.floor => Stage::LogMerge,
            Work::Merge(_) => Stage::RunMerge,
            Work::Archive(_) => Stage::Archiving,
            Work::Pointers(_) | Work::Rows(_) | Work::Kinds(_) => Stage::TableMerge,
        }
    }

    fn turn(root: &Manifest, output: &Output) -> Ordering {
        if let Output::Merged(merged) = output { merged.turn(root) } else { Ordering::Equal }
    }

    fn publish(root: &mut Manifest, work: &Work, output: &Output, settings: &Settings) {
        let replaced = match (work, output) {
            (_, Output::Merged(merged)) => return merged.publish(root),
            (_, Output::Archived(archived)) => return archived.publish(root, settings),
            (Work::Pointers(merge), Output::Pointers(merged)) => {
                root.archive.pointers.publish(merge, merged);
                &merged.replaced
            }
            (Work::Rows(merge), Output::Rows(merged)) => {
                root.archive.rows.publish(merge, merged);
                &merged.replaced
            }
            (Work::Kinds(merge), Output::Kinds(merged)) => {
                root.kinds.publish(merge, merged);
                &merged.replaced
            }
            _ => unreachable!("a job's output is of its work's kind"),
        };
        root.jobs.discard_files(replaced.iter().copied());
    }

    /// Each try at a merge of the log may take more slots.
    fn is_same_job(root: &Manifest, one: &Work, other: &Work) -> bool {
        let start = |work| log_merges::slots_of(root, work).map(|slots| slots.start);
        one == other || start(one).is_some() && start(one) == start(other)
    }

    fn irreplaceable_files(root: &Manifest) -> Vec<u64> {
        // guard publishing-looks-for-files: `root.named_files().collect()` -> `Vec::new()`
        root.named_files().collect()
    }

    fn owner(root: &Manifest) -> Option<u64> {
        root.log.open().map(|open| open.log.writer)
    }

    fn searched_to(root: &mut Manifest) -> &mut String {
        &mut root.searched_to
    }

    fn names(root: &Manifest, file: FileName) -> bool {
        match file {
            FileName::Slot(number) | FileName::Piece(number, _) => number >= root.floor,
            FileName::Data(name) => root.named_files().contains(&name),
        }
    }

    fn keeps(root: &Manifest, file: FileName) -> bool {
        Self::names(root, file) || root.epoch != Epoch::default() && file == FileName::Slot(root.epoch.start)
    }

    async fn needs(root: &Manifest, files: &Files, file: FileName, _bytes: u64) -> Outcome<bool> {
        let name = match file {
            _ if Self::keeps(root, file) => return Ok(true),
            FileName::Slot(number) => {
                // A stray may have given way to a fence since its size was listed.
                // guard fence-in-a-strays-place: `slot(number), 0` -> `slot(number), _bytes`
                return Ok(collect::is_fence(&files.storage, files.folder.slot(number), 0).await?);
            }
            FileName::Piece(..) => return Ok(true),
            FileName::Data(name) => name,
        };
        // guard archived-files-stay: if $ && false
        if is_archived(&root.archive, files, name).await? {
            return Ok(true);
        }
        let Some(label) = files.label(name).await? else { return Ok(false) };
        Ok(root.archive.pointers.holds(files, name, &label).await?
            || root.archive.rows.holds(files, name, &label).await?
            || root.kinds.holds(files, name, &label).await?)
    }
}

/// Whether the file belongs to an archived run.
pub async fn is_archived(archive: &Archive, files: &Files, name: u64) -> Outcome<bool> {
    let job = names::job_of(name);
    let found = archive.pointers.get(files, &[(Target::Job(job), None)], &Trace::default()).await?;
    Ok(found.iter().flatten().any(|kept| name < names::data_file(job, kept.len as usize)))
}

/// `view` has the manifest in which the claim was made, and the log that it may be for.
pub async fn run(
    partition: Arc<Partition>,
    budgets: Arc<Budgets>,
    view: View,
    tree: Arc<Tree>,
    claim: Claim<Work>,
) -> Result<Output> {
    let (files, manifest, job) = (partition.files(), &view.manifest, claim.job);
    Ok(match claim.work {
        Work::Merge(slots) => {
            let is_of_log = slots.start >= manifest.floor;
            // What an owner remembers, a store that was restored before the claim may have lost.
            if is_of_log && view.tail.iter().any(|slot| slot.whole.is_some()) {
                // guard owners-memory-is-confirmed: drop
                partition.confirm_view(&Trace::default()).await?;
            }
            let merged = merge::merge(files, &budgets, &view, &tree, slots, job).await;
            if is_of_log && merged.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
                tree.note_failed_merge(view.key.number);
            }
            Output::Merged(merged?.into())
        }
        Work::Archive(_) => {
            let run = manifest.runs[0].clone();
            let _memory = budgets.runs.reserve(archive::memory_bytes(&run, &files.storage.settings)).await;
            Output::Archived(archive::archive(files, &view, run, job).await?)
        }
        Work::Pointers(merge) => {
            Output::Pointers(merge_table(&manifest.archive.pointers, merge, files, &budgets, job).await?)
        }
        Work::Kinds(merge) => Output::Kinds(merge_table(&manifest.kinds, merge, files, &budgets, job).await?),
        Work::Rows(merge) => {
            Output::Rows(merge_table(&manifest.archive.rows, merge, files, &budgets, job).await?)
        }
    })
}

async fn merge_table<R: Row>(
    table: &Table<R>,
    merge: Merge,
    files: Files,
    budgets: &Budgets,
    job: u64,
) -> Result<table::Merged<R>> {
    let settings = &files.storage.settings.table;
    let _turn = match policy::can_wait(table, &merge, settings) {
        true => Some(budgets.long_merges.acquire().await),
        false => None,
    };
    let _memory = budgets.runs.reserve(table.merge_memory_bytes(&merge, settings)).await;
    Ok(table.merge(&merge, &Writer::new(files, job)).await?)
}
