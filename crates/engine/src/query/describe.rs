//! A tree's totals, and the state of its partitions.

use std::sync::Arc;

use rootline_protocol::{PartitionStatus, Result, Role, TreeDescription, TreeStatus};

use crate::cluster::Roster;
use crate::format::names::PACKS;
use crate::format::tally::Tally;
use crate::packs::unpacked_since_ms;
use crate::store::Trace;
use crate::tree::{Tree, View};

pub async fn describe(tree: Arc<Tree>, trace: &Trace) -> Result<TreeDescription> {
    let (views, packs) = prove_with_packs(&tree, trace).await?;
    let (packing, all) = (&packs.manifest.packing, || views.iter().chain([&packs]));
    let tally = total(&views);
    let run_bytes = |view: &Arc<View>| view.manifest.runs.iter().map(|run| run.bytes()).sum::<u64>();
    Ok(TreeDescription {
        nodes: tally.nodes(),
        max_depth: tally.max_depth,
        nodes_by_level: (0..tally.levels.len()).map(|level| tally.levels[level..].iter().sum()).collect(),
        partitions: tree.partition_count(),
        files: packing.files + all().map(|view| view.sources().count() as u64).sum::<u64>(),
        bytes: packing.bytes + all().map(|view| run_bytes(view) + view.tail_bytes()).sum::<u64>(),
        merge_lag_s: views.iter().map(|view| merge_lag_s(&tree, view)).fold(0.0, f64::max),
        pack_lag_s: pack_lag_s(&tree, &views, &packs),
        kinds_truncated: tally.kinds_truncated,
        events_by_kind: tally.kinds,
    })
}

pub async fn status(tree: Arc<Tree>, roster: &Roster, trace: &Trace) -> Result<TreeStatus> {
    let status = |view: &Arc<View>| PartitionStatus {
        partition: view.key.number,
        owner: roster.keeper(Role::Ingest, &tree, view.key.number).map(String::from),
        compactor: roster.keeper(Role::Compact, &tree, view.key.number).map(String::from),
        nodes: view.tally().nodes(),
        runs: view.manifest.runs.len() as u64,
        log_slots: view.tail.len() as u64,
        merge_lag_s: merge_lag_s(&tree, view),
    };
    let (views, packs) = prove_with_packs(&tree, trace).await?;
    let partitions = views.iter().map(status).collect();
    Ok(TreeStatus {
        partitions,
        packer: roster.tree_keeper(&tree.name).map(String::from),
        pack_lag_s: pack_lag_s(&tree, &views, &packs),
    })
}

pub fn total(views: &[Arc<View>]) -> Tally {
    let mut total = Tally::default();
    views.iter().for_each(|view| total.add(&view.tally()));
    total
}

fn merge_lag_s(tree: &Tree, view: &View) -> f64 {
    view.unmerged_since_ms().map_or(0.0, |since| tree.context.runtime.age(since).as_secs_f64())
}

fn pack_lag_s(tree: &Tree, views: &[Arc<View>], packs: &View) -> f64 {
    let oldest = views.iter().filter_map(|view| unpacked_since_ms(view, &packs.manifest.packing)).min();
    oldest.map_or(0.0, |since| tree.context.runtime.age(since).as_secs_f64())
}

async fn prove_with_packs(tree: &Tree, trace: &Trace) -> Result<(Vec<Arc<View>>, Arc<View>)> {
    let (packs, views) = (tree.partition(PACKS), tree.prove_all(trace).await?);
    // Read last: an older cursor could lie inside a run merged since, and all of that would count as lag.
    packs.reload_manifest(trace).await?;
    Ok((views, packs.known()))
}
