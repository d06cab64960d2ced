//! How far the runs have come.

use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::Result;

use super::history;
use super::schedule::merge_at_rest;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::cell_runs::RunsManifest;
use crate::format::manifest::Run;
use crate::labels;
use crate::lsm::View;

/// When the oldest append was written that no window has sorted. If there is none but other work is left, when the newest was.
pub async fn behind_since_ms(
    tree: &Tree,
    manifest: &RunsManifest,
    views: &[Arc<View>],
    trace: &Trace,
) -> Result<Option<u64>> {
    if needs_no_runs(tree, manifest, views) {
        return Ok(views.iter().filter_map(|view| view.unmerged_since_ms()).min());
    }
    let mut sorted = manifest.taken.clone();
    sorted.remove(&manifest.left_out);
    // Spans serve the history, so the work on that is not awaited.
    let history = if manifest.has_begun() { manifest.history.clone() } else { history::find(tree).await? };
    history.iter().for_each(|history| sorted.add(history));
    let oldest = async |view: &Arc<View>| {
        let (number, cursor) = (view.key.number, sorted.cursor(view.key.number));
        let runs = tree.partition(number).runs_from(cursor, 1, &trace.fork()).await?;
        Result::<_>::Ok(runs.first().map(|run| written_ms(run, cursor)).or(view.unmerged_since_ms()))
    };
    let oldest = try_join_all(views.iter().map(oldest).collect_vec()).await?.into_iter().flatten().min();
    let newest = views.iter().map(|view| view.manifest.floor_ms()).max();
    let is_done = manifest.merges.is_empty() && manifest.tops.is_empty() && manifest.put_off.tops.is_empty();
    let is_done = is_done && merge_at_rest(manifest, &tree.storage.settings).is_none();
    Ok(oldest.or(newest.filter(|_| !is_done && (history.is_none() || !manifest.sorts_history))))
}

/// A tree gets its first window once it could have one long chain. Until then its blocks serve as well, at no cost.
pub fn needs_no_runs(tree: &Tree, manifest: &RunsManifest, views: &[Arc<View>]) -> bool {
    let nodes = views.iter().map(|view| view.manifest.tally.nodes()).sum::<u64>();
    manifest.taken.0.is_empty() && nodes < labels::rules(tree).long_chain as u64
}

/// About when a slot was written. A run may have been merged from some that are taken and some that are not.
pub(super) fn written_ms(run: &Run, slot: u64) -> u64 {
    let (before, all) = (slot.saturating_sub(run.slots.start), run.slots.end - run.slots.start);
    run.first_ms + run.last_ms.saturating_sub(run.first_ms) * before / all.max(1)
}
