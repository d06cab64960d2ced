//! How compact nodes share a backlog whose lineages pass through one another's blocks.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rootline_engine::{RunSettings, Settings};
use rootline_engine_base::format::cell_runs::Work;
use rootline_protocol::{Event, NodeId, Payloads, Role};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Request, Trap, World};

use crate::cell_jobs::{manifest, watch_publishing};
use crate::kit::*;

const PENS: usize = 16;
const LINEAGES_IN_A_BATCH: usize = 16;

fn settings() -> Settings {
    let usual = crate::windows::settings();
    let runs = RunSettings { window_bytes: 256 << 10, merge_bytes: 256 << 10, fan_in: 16, ..usual.runs };
    Settings { runs, ..usual }
}

/// Lineages of 200 nodes, which part ways after every batch. The levels are stuck until the trap is released.
async fn braid(
    world: &Arc<World>,
    compact_nodes: usize,
    settings: Settings,
    bytes: fn(usize) -> usize,
) -> (Arc<Tree>, Vec<NodeId>, Trap) {
    let (_, tree) = scene_with(world, [1, 1, compact_nodes], settings).await;
    let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::RunsManifest));
    let mut pens = join_all((0..PENS).map(|_| Pen::open(&tree, "query-0"))).await;
    let (mut tips, mut numbers) = (vec![None; PENS * LINEAGES_IN_A_BATCH], 0..);
    for step in 0..100 {
        let batches = pens.iter_mut().enumerate().map(|(number, pen)| {
            let first = tree.model.lock().next_id(pen.stream);
            for (lane, node) in
                (0..2 * LINEAGES_IN_A_BATCH).map(|at| at % LINEAGES_IN_A_BATCH).zip(&mut numbers)
            {
                let (mut payload, dice) = (Payloads::default(), tree.dice());
                let body = (0..bytes(node) / 16).flat_map(|_| dice.roll(0..u128::MAX).to_le_bytes());
                payload.push(None, [Event { kind: "log", time: None, body: &body.collect_vec() }]);
                let tip = &mut tips[(number + step * lane) % PENS * LINEAGES_IN_A_BATCH + lane];
                *tip = Some(tree.model.lock().add(pen.stream, *tip, payload));
            }
            pen.send(first..first + 2 * LINEAGES_IN_A_BATCH as u64)
        });
        join_all(batches.collect_vec()).await;
    }
    wait(10.0).await;
    (tree, tips.into_iter().flatten().collect(), stuck)
}

async fn until_built(tree: &Tree) {
    while tree.describe("query-0").await.unwrap().pack_lag_s > 0.0 {
        wait(0.5).await;
    }
}

async fn assert_built(tree: &Tree, tips: &[NodeId]) {
    fall_silent(&tree.cluster).await;
    for &tip in tips.iter().step_by(50) {
        assert!(reads_of(&cold_path(tree, tip).await, Object::Cells) > 0);
    }
    assert_intact(tree).await;
}

/// The time that the levels take, and the bytes of blocks that were read.
fn catch_up_on_slow_links(compact_nodes: usize, further_lag_s: f64) -> (Duration, u64) {
    let found = std::sync::OnceLock::new();
    let note = &found;
    stories(0..1, |world| async move {
        let (tree, tips, stuck) = braid(&world, compact_nodes, settings(), |_| 256).await;
        wait(further_lag_s).await;
        let builders = tree.cluster.named(|role| role == Role::Compact);
        builders.iter().for_each(|builder| world.network.links.limit(builder, Some(500_000)));
        let began = world.now();
        stuck.release();
        let requests = world.store.requests_during(until_built(&tree)).await;
        let reads = requests.iter().filter(|request| request.reads(Object::Data));
        let bytes = reads.filter_map(|request| request.range.clone()).map(|range| range.end - range.start);
        note.set((world.now() - began, bytes.sum())).unwrap();
        builders.iter().for_each(|builder| world.network.links.limit(builder, None));
        assert_built(&tree, &tips).await;
    });
    found.into_inner().unwrap()
}

#[test]
fn more_compact_nodes_build_a_backlog_sooner_and_read_its_blocks_no_more_often() {
    let runs = [1, 2, 4, 8].map(|nodes| catch_up_on_slow_links(nodes, 0.0));
    println!("{runs:?}");
    let [(_, read_alone), (by_two, _), _, (by_eight, _)] = runs;
    assert!(runs.iter().all(|&(_, read)| read < read_alone * 3 / 2), "{runs:?}");
    assert!(by_eight < by_two / 2, "{runs:?}");
}

#[test]
fn windows_that_lag_by_minutes_read_no_more_than_others() {
    let [(_, soon), (_, late)] = [0.0, 120.0].map(|seconds| catch_up_on_slow_links(2, seconds));
    println!("{soon} {late}");
    assert!(late < soon * 11 / 10, "{late} bytes against {soon}");
}

#[test]
fn a_node_that_dies_freezes_or_slows_down_in_a_backlog_delays_it_briefly_and_leaves_no_garbage() {
    for (fate, victim) in
        ["dies", "freezes", "slows down"].into_iter().cartesian_product(["compact-0", "compact-1"])
    {
        stories(0..1, |world| async move {
            let (tree, tips, stuck) = braid(&world, 3, settings(), |_| 64).await;
            let upload = hold(&world, victim, |request| request.writes(Object::Cells));
            stuck.release();
            upload.sprung().await;
            match fate {
                "dies" => tree.cluster.kill(victim),
                "freezes" => tree.cluster.pause(victim),
                _ => {}
            }
            let requests = world.store.requests_during(wait(10.0)).await;
            assert!(requests.iter().any(|request| request.writes(Object::Cells)), "{victim} {fate}");
            upload.release();
            tree.cluster.resume(victim);
            assert_built(&tree, &tips).await;
        });
    }
}

#[test]
fn a_backlog_is_shared_among_the_builders_and_a_slow_one_does_less() {
    stories(0..2, |world| async move {
        // Some nodes are too large for a run.
        let bytes = |node| if node % 5003 == 0 { 100_000 } else { 256 };
        // About 16 windows are due. Their merge would be one job, as large as all of them.
        let settings = Settings { runs: RunSettings { fan_in: 32, ..settings().runs }, ..settings() };
        let (tree, tips, stuck) = braid(&world, 4, settings, bytes).await;
        let builders = tree.cluster.named(|role| role == Role::Compact);
        for (builder, speed) in builders.iter().zip([100_000, 1_000_000, 1_000_000, 1_000_000]) {
            world.network.links.limit(builder, Some(speed));
        }
        let was_published = watch_publishing(&tree);
        stuck.release();
        let requests = world.store.requests_during(until_built(&tree)).await;
        builders.iter().for_each(|builder| world.network.links.limit(builder, None));
        let uploads = requests.iter().filter(|request| request.writes(Object::Cells));
        let by = |builder: &String| {
            uploads
                .clone()
                .filter(|upload| upload.is_from(builder))
                .map(|upload| upload.uploaded_bytes as u64)
                .sum()
        };
        let written: Vec<u64> = builders.iter().map(by).collect();
        let all: u64 = written.iter().sum();
        assert!(written[1..].iter().all(|&own| own > written[0] && own < all / 2), "{written:?}");
        assert_built(&tree, &tips).await;

        let files = uploads.unique_by(|file| &file.key);
        let bytes = files.map(|file| (was_published(file), file.uploaded_bytes)).into_grouping_map().sum();
        let (kept, wasted) = (bytes[&true], bytes.get(&false).copied().unwrap_or(0));
        assert!(wasted <= kept / 4, "{kept} bytes were published, and {wasted} were not");
    });
}

#[test]
fn the_merge_of_one_large_cell_is_one_job_and_does_not_begin_again() {
    stories(0..1, |world| async move {
        let settings = Settings { runs: RunSettings { fan_in: 12, ..settings().runs }, ..settings() };
        let (tree, tips, stuck) = braid(&world, 3, settings, |_| 256).await;
        let builders = tree.cluster.named(|role| role == Role::Compact);
        builders.iter().for_each(|builder| world.network.links.limit(builder, Some(400_000)));
        stuck.release();
        let mut seen = Vec::new();
        while tree.describe("query-0").await.unwrap().pack_lag_s > 0.0 {
            wait(1.0).await;
            for claim in manifest(&tree).jobs.claims {
                if let Work::Merge { inputs, .. } = claim.work {
                    seen.push((inputs, claim.job));
                }
            }
        }
        let merges = seen.into_iter().into_group_map().into_values().collect_vec();
        assert!(merges.iter().all(|jobs| jobs.iter().all_equal()), "{merges:?}");
        assert!(merges.iter().any(|seconds| seconds.len() > 22), "no merge has outlasted the patience");
        builders.iter().for_each(|builder| world.network.links.limit(builder, None));
        assert_built(&tree, &tips).await;
    });
}

#[test]
fn a_giant_cell_of_long_branches_is_merged_whole_and_its_paths_stay_in_the_levels() {
    stories(0..2, |world| async move {
        let settings = Settings { stored_levels: [2, 4, 24, 27], ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let (mut pen, mut tips) = (Pen::open(&tree, "query-0").await, [None; 20]);
        for _ in 0..120 {
            let first = tree.model.lock().next_id(pen.stream);
            for (lineage, _) in (0..tips.len()).cartesian_product(0..4) {
                let mut payload = Payloads::default();
                payload.push(None, [Event { kind: "log", time: None, body: b"step" }]);
                tips[lineage] = Some(tree.model.lock().add(pen.stream, tips[lineage], payload));
            }
            pen.send(first..first + 4 * tips.len() as u64).await;
            wait(0.2).await;
        }
        fall_silent(&cluster).await;
        let runs = manifest(&tree).runs;
        assert!(runs.iter().all(|run| !run.is_final()) && runs.iter().any(|run| run.largest_cell.1 > 2000));
        for tip in tips.into_iter().flatten() {
            // How many files' indexes are read to find the leaf depends on when the log's last merges came.
            let is_index = |read: &Request| read.range.as_ref().is_some_and(|range| range.start == 0);
            let requests = cold_path(&tree, tip).await;
            let blocks = requests.iter().filter(|read| read.reads(Object::Data) && !is_index(read)).count();
            let indexes = requests.iter().filter(|read| read.reads(Object::Data) && is_index(read)).count();
            assert!(
                blocks <= 6 && blocks + indexes <= 10,
                "{blocks} reads of blocks, and {indexes} of indexes"
            );
        }
        assert_intact(&tree).await;
    });
}

#[test]
fn all_compact_nodes_share_the_jobs_and_swap_the_manifest_seldom() {
    stories(0..2, |world| async move {
        // Cells are so small that every job has some.
        let runs = RunSettings { fan_in: 4, ..settings().runs };
        let settings = Settings { runs, stored_levels: [2, 4, 6, 9], ..settings() };
        let (tree, tips, stuck) = braid(&world, 6, settings, |_| 256).await;
        let builders = tree.cluster.named(|role| role == Role::Compact);
        builders.iter().for_each(|builder| world.network.links.limit(builder, Some(1_000_000)));
        stuck.release();
        let requests = world.store.requests_during(until_built(&tree)).await;
        builders.iter().for_each(|builder| world.network.links.limit(builder, None));
        let uploads = requests.iter().filter(|request| request.writes(Object::Cells));
        let merging = requests.iter().filter(|read| read.reads(Object::Cells)).map(|read| &read.caller);
        assert_eq!(
            [uploads.clone().unique_by(|file| &file.caller).count(), merging.unique().count()],
            [6, 6]
        );
        let swaps = requests.iter().filter(|request| request.writes(Object::RunsManifest)).count();
        let files = uploads.unique_by(|file| &file.key).count();
        assert!(swaps < 2 * files, "{swaps} swaps for {files} files");
        assert_built(&tree, &tips).await;
    });
}

#[test]
fn a_job_that_another_node_has_done_meanwhile_leaves_no_files() {
    for victim in ["compact-0", "compact-1"] {
        stories(0..2, |world| async move {
            let (tree, tips, stuck) = braid(&world, 3, settings(), |_| 64).await;
            let upload = hold(&world, victim, |request| request.writes(Object::Cells));
            stuck.release();
            upload.sprung().await;
            tree.cluster.pause(victim);
            wait(30.0).await;
            assert_eq!(tree.describe("query-0").await.unwrap().pack_lag_s, 0.0);
            upload.release();
            wait(1.0).await;
            tree.cluster.resume(victim);
            assert_built(&tree, &tips).await;
        });
    }
}
