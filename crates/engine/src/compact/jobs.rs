//! A partition's jobs: what each does, and how the manifest takes its result in.

use std::sync::Arc;

use rootline_protocol::Result;

use super::archive::{self, Archived};
use super::merge::{self, Budgets, Merged};
use crate::base::Settings;
use crate::format::archive::Pointer;
use crate::format::jobs::{Claim, Jobs};
use crate::format::manifest::{Manifest, Work};
use crate::format::rows;
use crate::format::tally::KindCount;
use crate::jobs::Root;
use crate::lsm::View;
use crate::lsm::table::{self, Files, Merge, Row, Table, Writer};

pub enum Output {
    Merged(Merged),
    Archived(Archived),
    Pointers(table::Merged<Pointer>),
    Rows(table::Merged<rows::Row>),
    Kinds(table::Merged<KindCount>),
}

impl Root for Manifest {
    type Work = Work;
    type Output = Output;

    fn jobs(&self) -> &Jobs<Work> {
        &self.jobs
    }

    fn jobs_mut(&mut self) -> &mut Jobs<Work> {
        &mut self.jobs
    }

    fn publish(&mut self, work: &Work, output: &Output, settings: &Settings) {
        let replaced = match (work, output) {
            (_, Output::Merged(merged)) => return merged.publish(self, settings),
            (_, Output::Archived(archived)) => return archived.publish(self, settings),
            (Work::Pointers(merge), Output::Pointers(merged)) => {
                self.archive.pointers.publish(merge, merged, &settings.table);
                &merged.replaced
            }
            (Work::Rows(merge), Output::Rows(merged)) => {
                self.archive.rows.publish(merge, merged, &settings.table);
                &merged.replaced
            }
            (Work::Kinds(merge), Output::Kinds(merged)) => {
                self.kinds.publish(merge, merged, &settings.table);
                &merged.replaced
            }
            _ => unreachable!("a job's output is of its work's kind"),
        };
        self.jobs.discard_files(replaced.iter().copied());
    }
}

/// `view` has the manifest in which the claim was made, and the log that it may be for.
pub async fn run(files: Files, budgets: Arc<Budgets>, view: View, claim: Claim<Work>) -> Result<Output> {
    let (manifest, job) = (&view.manifest, claim.job);
    Ok(match claim.work {
        Work::Merge(slots) => Output::Merged(merge::merge(files, &budgets, &view, slots, job).await?),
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
    let _memory = budgets.runs.reserve(table.merge_memory_bytes(&merge, &files.storage.settings.table)).await;
    Ok(table.merge(&merge, &Writer::new(files, job)).await?)
}
