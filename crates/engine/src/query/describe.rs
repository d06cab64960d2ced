//! A tree's totals, and the state of its partitions.

use std::sync::Arc;

use rootline_protocol::{PartitionStatus, Result, Role, TreeDescription, TreeStatus};

use crate::base::Trace;
use crate::catalog::Tree;
use crate::cluster::Roster;
use crate::format::tally::Tally;
use crate::lsm::View;

pub async fn describe(tree: Arc<Tree>, trace: &Trace) -> Result<TreeDescription> {
    let views = tree.prove_all(trace).await?;
    let merge_lag_s = views.iter().map(|view| merge_lag_s(&tree, view)).fold(0.0, f64::max);
    let tally = total(&views);
    Ok(TreeDescription {
        nodes: tally.nodes(),
        max_depth: tally.max_depth,
        nodes_by_level: (0..tally.levels.len()).map(|level| tally.levels[level..].iter().sum()).collect(),
        partitions: tree.partition_count(),
        files: views.iter().map(|view| view.manifest.stored().0 + view.tail.len() as u64).sum(),
        bytes: views.iter().map(|view| view.manifest.stored().1 + view.tail_bytes()).sum(),
        merge_lag_s,
        pack_lag_s: merge_lag_s,
        kinds_truncated: tally.kinds_truncated,
        events_by_kind: tally.kinds,
    })
}

pub async fn status(tree: Arc<Tree>, roster: &Roster, trace: &Trace) -> Result<TreeStatus> {
    let status = |view: &Arc<View>| PartitionStatus {
        partition: view.key.number,
        owner: tree.keeper(roster, Role::Ingest, view.key.number).map(String::from),
        compactor: tree.keeper(roster, Role::Compact, view.key.number).map(String::from),
        nodes: view.tally().nodes(),
        runs: view.manifest.runs.len() as u64,
        log_slots: view.tail.len() as u64,
        merge_lag_s: merge_lag_s(&tree, view),
    };
    let views = tree.prove_all(trace).await?;
    let partitions = views.iter().map(status).collect();
    Ok(TreeStatus {
        partitions,
        packer: roster.tree_keeper(&tree.name).map(String::from),
        pack_lag_s: views.iter().map(|view| merge_lag_s(&tree, view)).fold(0.0, f64::max),
    })
}

pub fn total(views: &[Arc<View>]) -> Tally {
    let mut total = Tally::default();
    views.iter().for_each(|view| total.add(&view.tally()));
    total
}

fn merge_lag_s(tree: &Tree, view: &View) -> f64 {
    view.unmerged_since_ms().map_or(0.0, |since| tree.storage.runtime.age(since).as_secs_f64())
}
