//! Jobs of the levels that end whichever node takes them.

use std::sync::Arc;

use prometheus_client::encoding::text;
use prometheus_client::registry::Registry;
use rootline_engine::Settings;
use rootline_engine_base::format::cell_runs::{CellRun, RunsManifest, Work};
use rootline_sim::Tree;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::World;

use crate::cell_jobs::{assert_sorted, manifest, spread, stored_nodes, zigzag};
use crate::kit::*;

/// Its pens begin a new path, since the levels would leave out a fork from an old node.
async fn tree_at_rest(world: &Arc<World>) -> (Arc<Tree>, [Pen; 2]) {
    let (tree, mut pens) = spread(world, Settings::tiny(), [1, 1, 1]).await;
    zigzag(&tree, &mut pens, 5).await;
    fall_silent(&tree.cluster).await;
    (tree, pens.map(|pen| Pen { tip: None, ..pen }))
}

/// Restarts the compact node for so long whenever it claims such a job. Returns the seconds from the first restart to the last.
async fn kill_at(tree: &Tree, seconds: u64, mut is_deadly: impl FnMut(&Work) -> bool) -> u64 {
    let (world, mut first_job, mut last_job) = (tree.world(), None, 0);
    let began = world.now();
    while (world.now() - began).as_secs() < seconds {
        let claims = manifest(tree).jobs.claims;
        if let Some(claim) = claims.iter().find(|claim| claim.job > last_job && is_deadly(&claim.work)) {
            (first_job, last_job) = (first_job.or(Some(claim.job)), claim.job);
            tree.cluster.restart("compact-0").await;
        }
        wait(0.002).await;
    }
    (last_job - first_job.expect("such a job is claimed")) / 1000
}

async fn has_alert(tree: &Tree) -> bool {
    let look = |node: rootline_engine::Node| async move {
        let (mut registry, mut text) = (Registry::default(), String::new());
        node.register_metrics(&mut registry);
        text::encode(&mut text, &registry).unwrap();
        Ok(text.contains("tree_job_given_up_timestamp_seconds{tree=\"main\"}"))
    };
    tree.cluster.call("compact-0", look).await.unwrap()
}

/// Writes on while `choose` says which jobs are deadly. It gets the manifest from before.
async fn is_given_up_until_a_repair<F: FnMut(&Work) -> bool>(
    world: &Arc<World>,
    choose: impl FnOnce(&RunsManifest) -> F,
) -> RunsManifest {
    let (tree, mut pens) = tree_at_rest(world).await;
    let write = async {
        for _ in 0..100 {
            zigzag(&tree, &mut pens, 1).await;
            wait(1.0).await;
        }
    };
    let (seconds, ()) = tokio::join!(biased; kill_at(&tree, 200, choose(&manifest(&tree))), write);
    assert!((50..70).contains(&seconds), "the node was killed for {seconds} s");
    fall_silent(&tree.cluster).await;
    let given_up = manifest(&tree);
    assert!(stored_nodes(&tree).contains_key(&pens[0].leaf()), "the other jobs have not gone on");
    assert_eq!(tree.describe("query-0").await.unwrap().pack_lag_s, 0.0);
    assert!(has_alert(&tree).await);
    tree.path("query-0", pens[0].leaf()).await.unwrap();
    let problems = tree.cluster.verify("main").await.unwrap().level_problems;
    assert!(problems.iter().any(|problem| problem.contains("has given up jobs")), "{problems:?}");

    tree.cluster.repair("main").await.unwrap();
    fall_silent(&tree.cluster).await;
    assert!(!has_alert(&tree).await && !manifest(&tree).runs.iter().any(CellRun::is_final));
    assert_sorted(&tree, pens[0].leaf());
    assert_intact(&tree).await;
    given_up
}

#[test]
fn a_window_that_ends_its_nodes_is_given_up_until_a_repair() {
    stories(0..2, |world| async move {
        let choose = |before: &RunsManifest| {
            let slot = before.cursor(0);
            move |work: &Work| matches!(work, Work::Window(slots) if slots[0].contains(&slot))
        };
        assert!(!is_given_up_until_a_repair(&world, choose).await.failing.slots.0[0].is_empty());
    });
}

#[test]
fn a_merge_that_ends_its_nodes_is_given_up_until_a_repair() {
    stories(0..2, |world| async move {
        let mut first = None;
        let is_deadly = move |work: &Work| {
            matches!(work, Work::Merge { .. }) && first.get_or_insert(work.clone()) == work
        };
        let given_up = is_given_up_until_a_repair(&world, |_| is_deadly).await;
        assert_eq!(given_up.runs.iter().filter(|run| run.is_final()).count(), 3);
        assert!(given_up.failing.slots.0.is_empty(), "a window has got the blame");
    });
}

#[test]
fn rows_that_end_their_nodes_are_given_up_until_a_repair() {
    stories(0..2, |world| async move {
        let given_up = is_given_up_until_a_repair(&world, |_| |work: &Work| *work == Work::Rows).await;
        assert!(given_up.failing.jobs.iter().any(|strikes| strikes.is_given_up));
    });
}

#[test]
fn a_node_that_restarts_again_and_again_for_half_a_minute_costs_no_job() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = tree_at_rest(&world).await;
        tokio::join!(biased; kill_at(&tree, 30, |_| true), zigzag(&tree, &mut pens, 30));
        fall_silent(&tree.cluster).await;
        assert_eq!(manifest(&tree).failing, Default::default());
        assert_sorted(&tree, pens[0].leaf());
        assert_intact(&tree).await;
    });
}
