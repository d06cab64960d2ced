//! The changes that a repair makes to the manifest, from outside the cluster. Compact nodes build again what it forgets.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rootline_protocol::Result;

use super::root::{Output, Rows, RunJobs, forget_run};
pub use super::strikes::forgive;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::cell_runs::{RunsManifest, Slots, Trunks, Work};
use crate::format::jobs::Claim;
use crate::format::names::Folder;
use crate::jobs::Worker;
use crate::lsm::table::Writer;
use crate::skiptree::Link;
use crate::spine;

/// Of every repair's claims. No roster says whether one is alive, so builders revoke them by their age.
pub(super) const HOLDER: u64 = 0;
pub(super) const LONGEST_JOB: Duration = Duration::from_secs(60);
const TURN: Duration = Duration::from_secs(1);

/// Has the history sorted. Its spans serve until that is done, as far as they are sound.
pub fn replace_spans(root: &mut RunsManifest) -> Result<()> {
    root.sorts_history = true;
    Ok(())
}

/// Forgets the runs that have these files, so that their slots are taken again.
pub fn forget_runs(root: &mut RunsManifest, files: impl IntoIterator<Item = u64>) {
    files.into_iter().for_each(|file| forget_run(root, file));
}

/// Has these slots taken again, as far as windows have left them out. The runs around them go too, since their merges have
/// taken the branches that lead into those slots for dead ends.
pub fn retake(root: &mut RunsManifest, slots: &Slots) {
    let slots = Slots(root.left_out.0.iter().zip(&slots.0).map(|(own, slots)| own & slots).collect());
    let around = root.runs.iter().filter(|run| run.slots.overlaps(&slots));
    let around = around.map(|run| run.id()).collect_vec();
    forget_runs(root, around);
    root.taken.remove(&slots);
    root.left_out.remove(&slots);
}

/// `files` are those that the spine is known to have had, with its trunks. The search for orphans finds any others.
pub fn forget_spine(root: &mut RunsManifest, files: impl IntoIterator<Item = u64>) {
    let spine = std::mem::take(&mut root.spine);
    root.jobs.discard_files(spine.segments().map(|segment| segment.name).chain(files).sorted().dedup());
    root.trunks = Trunks { first_job: root.jobs.next, ..Trunks::default() };
    // The others build on the old rows, which name the old trunks.
    root.jobs.revoke(|claim| !matches!(claim.work, Work::Window(_)));
}

/// Adds the rows that these tops lack. The job may fail or lose its claim, so the caller looks afterwards.
pub async fn add_rows(tree: &Arc<Tree>, tops: &[Link]) -> Result<()> {
    let read = tree.runs_manifest.reload(&Trace::default()).await?;
    let rows = spine::rows_for(tree, &read, tops, usize::MAX).await?.rows;
    let mut worker = Worker::<RunJobs>::sharing(tree.storage.clone(), Folder::Runs(tree.id), HOLDER);
    let start = |_: &RunsManifest, claim: Claim<Work>| {
        let (writer, rows) = (Writer::new(spine::files(tree), claim.job), rows.clone());
        async move { Ok(Output::Rows(Rows { run: writer.run(rows).await?, ..Rows::default() })) }
    };
    let mut is_due = !rows.is_empty();
    while is_due || !worker.is_idle() {
        let known = tree.runs_manifest.reload(&Trace::default()).await?;
        // A recovery deletes the manifest when it gives up nodes, which these rows may name.
        let next = |root: &RunsManifest| {
            let is_same = (root.first_job, root.trunks.first_job) == (read.first_job, read.trunks.first_job);
            (is_due && root.has_begun() && is_same).then_some(Work::Rows)
        };
        worker.update(&known, |_, _| None, next, start).await?;
        is_due = false;
        if !worker.is_idle() {
            worker.wait(TURN).await;
        }
    }
    Ok(())
}
