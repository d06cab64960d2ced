//! Mends the levels that are sorted by cell. They are derived, so this mostly forgets what is wrong.
//!
//! | what `verify` has found | remedy |
//! |---|---|
//! | a damaged manifest | it is deleted, and compact nodes build everything afresh |
//! | a file of a run that is lost, damaged or not as the blocks are | the run is forgotten, and they sort its slots again |
//! | slots that a window has left out | likewise, with the run around them |
//! | jobs that were given up | they are tried afresh |
//! | such a file of the spine, or such a trunk | the spine is forgotten, and its rows are made here |
//! | missing rows | they are made here |
//! | damage to the spans of an earlier release | compact nodes sort their slots into runs, and then delete them |

use std::sync::Arc;

use rootline_protocol::Result;

use crate::base::Peers;
use crate::catalog::Tree;
use crate::format::cell_runs::RunsManifest;
use crate::format::names::Folder;
use crate::jobs::nudge_from_outside;
use crate::runs::write::repair::{add_rows, forget_runs, forget_spine, forgive, replace_spans, retake};
use crate::verify::runs::{Checked, Flaws, check, check_spine};
use crate::verify::{Verification, as_problem, old_spans};

/// Their rows take about 20 MB.
const TOPS_IN_A_JOB: usize = 1 << 14;

/// Checks them, and mends them if it has `peers` to tell.
pub async fn verify(tree: &Arc<Tree>, peers: Option<&dyn Peers>, found: &mut Verification) -> Result<()> {
    // guard repair-only-when-asked: `peers.is_some()` -> `true`
    if let Err(error) = check_and_mend(tree, peers.is_some(), found).await {
        let problem = as_problem(error)?;
        let is_derived = problem.contains(&Folder::Runs(tree.id).to_string());
        if is_derived { &mut found.level_problems } else { &mut found.problems }.push(problem);
    }
    match old_spans::check(tree, found).await? {
        Some(problem) if peers.is_some() && !tree.runs_manifest.is_damaged() => {
            tree.storage.store.swap(&Folder::Runs(tree.id).manifest(), replace_spans).await?;
            found.repairs.push(format!("{problem} (runs replace all the spans)"));
        }
        problem => found.level_problems.extend(problem),
    }
    if let Some(peers) = peers {
        found.waits_for_cluster = !nudge_from_outside(tree, peers).await? && !found.repairs.is_empty();
    }
    Ok(())
}

async fn check_and_mend(tree: &Arc<Tree>, may_mend: bool, found: &mut Verification) -> Result<()> {
    let (store, path) = (&tree.storage.store, Folder::Runs(tree.id).manifest());
    let flaws = match check(tree).await? {
        Checked::Read(flaws) => flaws,
        Checked::UnreadableManifest { problem, has_sound_checksum: false } if may_mend => {
            store.delete(&[path]).await?;
            found.repairs.push(format!("{problem} (all levels are built afresh)"));
            return Ok(());
        }
        Checked::UnreadableManifest { problem, .. } => {
            found.level_problems.push(problem);
            return Ok(());
        }
    };
    let Flaws { files, pages, first_job, of_runs, left_out, given_up, spine, tops } = *flaws;
    (found.files, found.spans) = (found.files + files, found.spans + pages);
    let of_spine = Vec::from_iter(spine.problems());
    let forgotten = Vec::from_iter(of_runs.values().chain(&left_out).chain(&given_up).cloned());
    if !may_mend {
        found.level_problems.extend([forgotten, of_spine].concat());
        return Ok(());
    }

    if !forgotten.is_empty() || !spine.damage.is_empty() {
        let forget = |root: &mut RunsManifest| {
            if root.first_job == first_job {
                forget_runs(root, of_runs.keys().copied());
                left_out.iter().for_each(|_| retake(root, &root.left_out.clone()));
                given_up.iter().for_each(|_| forgive(root));
                if !spine.damage.is_empty() {
                    forget_spine(root, spine.files.iter().copied());
                }
            }
            Ok(())
        };
        store.swap(&path, forget).await?;
        found.repairs.extend(forgotten);
    }
    if !of_spine.is_empty() {
        // From the root down, so that each job builds on the rows of the last.
        for tops in tops.chunks(TOPS_IN_A_JOB) {
            add_rows(tree, tops).await?;
        }
        let left = Vec::from_iter(check_spine(tree, first_job, &tops).await?.problems());
        found.repairs.extend(of_spine.into_iter().filter(|problem| !left.contains(problem)));
        found.level_problems.extend(left);
    }
    Ok(())
}
