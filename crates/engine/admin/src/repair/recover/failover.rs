//! Ends the streams of trees that look whole, since the store may have gone back to an older copy.
//!
//! Such a copy has no trace of the appends that it lacks. So either the operator says that there was a failover, or one is
//! assumed because nothing else explains a recovery: no node is running, and the store has lost no object.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result, Role};
use tokio::time::{Instant, sleep};

use super::{MEMORY_BYTES, RECOVERIES_AT_ONCE};
use crate::base::limits::PROMPT;
use crate::base::{Environment, Settings, Trace};
use crate::catalog::{Catalog, has_streams_to_end};
use crate::cluster::ABANDONED_AFTER;
use crate::format::names::ROLLBACK;
use crate::lsm::Storage;
use crate::repair::fencing::fence_log;

/// Whether nodes that were running before the call go on renewing the roster. They would have stopped if it had gone back.
#[boxed]
pub async fn are_nodes_running(environment: Environment) -> Result<bool> {
    let storage = Storage::new(&environment, Settings::for_memory(MEMORY_BYTES), Role::Ingest);
    let (first, began) = (storage.store.load_roster().await?, Instant::now());
    while first.coordinator.is_some() && began.elapsed() < 2 * ABANDONED_AFTER {
        sleep(PROMPT).await;
        let now = storage.store.load_roster().await?;
        if now.version != first.version {
            return Ok(now.version > first.version && now.up_since_ms == first.up_since_ms);
        }
    }
    Ok(false)
}

/// Deletes the nodes' note of a rollback, once the streams of all trees have been ended.
#[boxed]
pub async fn forget_rollbacks(environment: Environment) -> Result<()> {
    let storage = Storage::new(&environment, Settings::for_memory(MEMORY_BYTES), Role::Ingest);
    storage.store.delete(&[ROLLBACK.into()]).await
}

/// Returns the names of the trees whose streams it has ended. It passes over those that are closed or gone.
#[boxed]
pub async fn end_streams(environment: Environment, trees: &[String], dry_run: bool) -> Result<Vec<String>> {
    let catalog = Catalog::new(Storage::new(&environment, Settings::for_memory(MEMORY_BYTES), Role::Ingest));
    let end = async |name: &String| {
        let tree = match catalog.open(name, &Trace::default()).await {
            Err(error) if error.code == Code::UnknownTree => return Ok(None),
            tree => tree?,
        };
        if !has_streams_to_end(name, &tree.descriptor()) {
            return Ok(None);
        } else if dry_run {
            return Ok(Some((name.clone(), Vec::new())));
        }
        tree.end_series(tree.series()).await?;
        let views = tree.manifests().await?;
        let logs = views.iter().filter_map(|view| Some((view.manifest.log.open()?.log, tree.partition(0))));
        Result::<_>::Ok(Some((name.clone(), logs.collect())))
    };
    let ends = stream::iter(trees.iter().map(end).collect_vec()).buffered(RECOVERIES_AT_ONCE);
    let (ended, logs): (_, Vec<Vec<_>>) = ends.try_collect::<Vec<_>>().await?.into_iter().flatten().unzip();
    // Running owners then take their partitions over again, and so learn of it. One log serves many trees.
    let logs = BTreeMap::from_iter(logs.into_iter().flatten());
    try_join_all(logs.iter().map(|(&log, partition)| fence_log(partition, log)).collect_vec()).await?;
    Ok(ended)
}
