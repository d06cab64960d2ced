//! How far the levels have come.

use std::sync::Arc;

use futures::future::try_join_all;
use rootline_protocol::Result;
use tokio::time::timeout;

use super::{put_off, usable};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::levels::LevelsManifest;
use crate::lsm::View;

/// The slot from which a partition's runs wait for the levels. None waits for a manifest that is damaged,
/// or for work that is put off.
///
/// Appends depend on the merges that ask, so a manifest that is slow to read is not waited for.
pub async fn cursor(tree: &Tree, partition: u16) -> u64 {
    // guard merges-do-not-wait-for-levels: `.merge_interval / 4` -> `.query_deadline`
    let patience = tree.storage.settings.merge_interval / 4;
    let _or_as_last_read = timeout(patience, tree.levels_manifest.recent(&Trace::default())).await;
    match tree.levels_manifest.is_damaged() {
        true => u64::MAX,
        false => put_off::as_if_done(&tree.levels_manifest.known()).cursor(partition),
    }
}

/// When the oldest append was written that the lowest level has not taken in. If there is none but the other
/// levels have work left, when the newest was.
///
/// A tree whose levels are sorted by cell has no such `manifest`, and its own is read.
pub async fn behind_since_ms(
    tree: &Tree,
    manifest: &LevelsManifest,
    views: &[Arc<View>],
    trace: &Trace,
) -> Result<Option<u64>> {
    if tree.has_cells() {
        let runs = usable(tree, tree.runs_manifest.reload(trace).await.map_err(Into::into))?;
        return rootline_engine_runs::write::behind_since_ms(tree, &runs.unwrap_or_default(), views, trace)
            .await;
    }
    let oldest = async |view: &Arc<View>| {
        let number = view.key.number;
        let runs = tree.partition(number).runs_from(manifest.cursor(number), 1, &trace.fork()).await?;
        Result::<_>::Ok(runs.first().map(|run| run.first_ms).or(view.unmerged_since_ms()))
    };
    let runs = try_join_all(views.iter().map(oldest).collect::<Vec<_>>()).await?.into_iter().flatten();
    let lists = manifest.levels[0].waiting.iter().filter_map(|list| list.since_ms);
    let has_lists = manifest.levels.iter().any(|level| !level.waiting.is_empty());
    let newest = views.iter().map(|view| view.manifest.floor_ms()).max().filter(|_| has_lists);
    Ok(runs.chain(lists).min().or(newest))
}
