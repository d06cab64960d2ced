//! Makes a young run's files again if one of several stores has lost them.
//!
//! Such a store can go back to before an upload while the manifest, in another store, keeps the merge. No witness shows a loss of
//! so few seconds. So the node that has merged looks for the files until its witness is younger than they are. The inputs are
//! stored for longer than that, and give the same bytes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{Code, Result};
use tokio::time::{Instant, sleep};

use super::merge::write_run;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::catalog::Tree;
use crate::format::file::Extent;
use crate::format::manifest::{Manifest, Run, RunFile};
use crate::format::names::job_of;
use crate::lsm::{Slot, View};
use crate::store::WITNESSED_AFTER;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

struct YoungRun {
    tree: Arc<Tree>,
    /// It has the inputs.
    view: View,
    run: Run,
}

/// For a `run` that was merged from this `view`, and is about to be published.
pub fn watch(tree: &Arc<Tree>, view: &View, run: &Run) {
    // guard young-runs-are-watched: if $ && false
    if tree.storage.witness.stores() > 1 {
        let merged = view.tail.iter().filter(|piece| run.slots.contains(&piece.header.number));
        let view = View { tail: merged.map(|piece| piece.unread().into()).collect(), ..view.clone() };
        tree.storage.runtime.spawn(YoungRun { tree: tree.clone(), view, run: run.clone() }.watch());
    }
}

impl YoungRun {
    async fn watch(self) {
        let (began, storage) = (Instant::now(), &self.tree.storage);
        let inputs_stay = storage.grace(self.view.key.folder()).max(WITNESSED_AFTER);
        storage.witness.note_use();
        while began.elapsed() < inputs_stay {
            sleep(LOOK_INTERVAL).await;
            let is_last = began.elapsed() >= WITNESSED_AFTER;
            match self.look().await {
                Ok(()) if is_last => return,
                Err(error) if !error.is_retryable() => {
                    return tracing::warn!(%error, "a lost file could not be made again");
                }
                _ => {}
            }
        }
    }

    async fn look(&self) -> Result<()> {
        let (YoungRun { tree, view, run }, trace) = (self, &Trace::default());
        let is_lost = async |file: &RunFile| {
            let path = view.key.data(file.name).path();
            match tree.storage.store.read(&path, Extent::first(1), trace, |_| Some(())).await {
                Err(Fault::Missing(_)) => Ok(true),
                read => read.map(|()| false),
            }
        };
        if !try_join_all(run.files.iter().map(is_lost).collect_vec()).await?.contains(&true) {
            return Ok(());
        }
        let manifest: Manifest = tree.storage.store.load(&view.key.manifest(), trace).await?;
        if manifest.closed || !manifest.runs.contains(run) {
            return Ok(());
        }
        let runs = view.manifest.runs_in(&run.slots).collect_vec();
        if !write_again(tree, view, &runs, &view.tail, run).await? {
            return Err(Code::Corrupt.error(format!("a merge in {} gives other files", view.key.folder())));
        }
        tracing::warn!(folder = %view.key.folder(), "a store has lost a new file, which is made again");
        Ok(())
    }
}

/// Merges these `runs` or `pieces` once with no upload. Only if that gives the `run` does it write the files, and say so.
pub async fn write_again(
    tree: &Tree,
    view: &View,
    runs: &[&Run],
    pieces: &[Arc<Slot>],
    run: &Run,
) -> Result<bool> {
    let read = try_join_all(pieces.iter().map(|piece| view.whole_slot_source(&tree.storage, piece))).await?;
    let merge =
        |is_dry_run| write_run(tree, view, runs, (pieces, &read), job_of(run.files[0].name), is_dry_run);
    // guard lost-runs-are-compared: if $ && false
    if merge(true).await? != (run.files.clone(), run.sum) {
        return Ok(false);
    }
    merge(false).await.map(|_| true)
}
