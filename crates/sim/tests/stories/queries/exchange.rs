//! How compact nodes share a window whose lineages pass through one another's blocks.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rootline_engine::Settings;
use rootline_protocol::{Event, NodeId, Payloads, Role};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Trap, World};

use crate::kit::*;

const PENS: usize = 16;
const LINEAGES_IN_A_BATCH: usize = 16;

fn settings() -> Settings {
    Settings { share_bytes: 256 << 10, ..crate::lowest_level::settings() }
}

/// Lineages of 200 nodes, which part ways after every batch. The levels are stuck until the trap is released.
async fn braid(
    world: &Arc<World>,
    compact_nodes: usize,
    settings: Settings,
    bytes: fn(usize) -> usize,
) -> (Arc<Tree>, Vec<NodeId>, Trap) {
    let (_, tree) = scene_with(world, [1, 1, compact_nodes], settings).await;
    let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::LevelsManifest));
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

async fn assert_built(tree: &Tree, tips: &[NodeId]) {
    fall_silent(&tree.cluster).await;
    for &tip in tips.iter().step_by(50) {
        assert!(reads_of(&cold_path(tree, tip).await, Object::Spans) > 0);
    }
    assert_intact(tree).await;
}

/// The time that the levels take, and the bytes of blocks that were read.
fn catch_up_on_slow_links(compact_nodes: usize) -> (Duration, u64) {
    let found = std::sync::OnceLock::new();
    let note = &found;
    stories(0..1, |world| async move {
        let (tree, tips, stuck) = braid(&world, compact_nodes, settings(), |_| 256).await;
        let builders = tree.cluster.named(|role| role == Role::Compact);
        builders.iter().for_each(|builder| world.network.links.limit(builder, Some(500_000)));
        let began = world.now();
        stuck.release();
        let build = async {
            while tree.describe("query-0").await.unwrap().pack_lag_s > 0.0 {
                wait(0.5).await;
            }
        };
        let requests = world.store.requests_during(build).await;
        let reads = requests.iter().filter(|request| request.reads(Object::Data));
        let bytes = reads.filter_map(|request| request.range.clone()).map(|range| range.end - range.start);
        note.set((world.now() - began, bytes.sum())).unwrap();
        builders.iter().for_each(|builder| world.network.links.limit(builder, None));
        assert_built(&tree, &tips).await;
    });
    found.into_inner().unwrap()
}

#[test]
fn more_compact_nodes_build_one_window_sooner_and_read_its_blocks_no_more_often() {
    let runs = [1, 2, 4, 8].map(catch_up_on_slow_links);
    println!("{runs:?}");
    let [(_, read_alone), (by_two, _), _, (by_eight, _)] = runs;
    assert!(runs.iter().all(|&(_, read)| read < read_alone * 3 / 2), "{runs:?}");
    assert!(by_eight < by_two / 2, "{runs:?}");
}

#[test]
fn a_node_that_dies_freezes_or_slows_down_in_an_exchange_delays_it_briefly_and_leaves_no_garbage() {
    for (fate, victim) in
        ["dies", "freezes", "slows down"].into_iter().cartesian_product(["compact-0", "compact-1"])
    {
        stories(0..1, |world| async move {
            let (tree, tips, stuck) = braid(&world, 3, settings(), |_| 64).await;
            let parcel = hold(&world, victim, |request| request.writes(Object::Rows));
            stuck.release();
            parcel.sprung().await;
            match fate {
                "dies" => tree.cluster.kill(victim),
                "freezes" => tree.cluster.pause(victim),
                _ => {}
            }
            let requests = world.store.requests_during(wait(10.0)).await;
            assert!(requests.iter().any(|request| request.writes(Object::Spans)), "{victim} {fate}");
            parcel.release();
            tree.cluster.resume(victim);
            assert_built(&tree, &tips).await;
        });
    }
}

#[test]
fn shares_take_what_their_parcels_lack_from_the_blocks() {
    stories(0..3, |world| async move {
        // Some nodes are too large for a parcel.
        let (tree, tips, stuck) =
            braid(&world, 2, settings(), |node| if node % 5003 == 0 { 100_000 } else { 64 }).await;
        let mut parcels = 0..;
        let mut is_lost =
            |key: &String| !world.inspect(key).contains("wait for spans") && parcels.next().unwrap() % 5 == 0;
        let mut seen = std::collections::BTreeSet::new();
        stuck.release();
        while world.stored(Object::Spans).is_empty() {
            let new = world.stored(Object::Rows).into_iter().filter(|key| seen.insert(key.clone()));
            new.filter(&mut is_lost)
                .collect_vec()
                .iter()
                .for_each(|key| world.store.bucket.lock().delete(key));
            wait(0.001).await;
        }
        assert!(seen.iter().any(|key| !exists(&world, key)), "no parcel was lost");
        assert_built(&tree, &tips).await;
    });
}

#[test]
fn all_compact_nodes_share_the_jobs_of_each_level_and_swap_its_manifest_seldom() {
    stories(0..2, |world| async move {
        let settings = Settings { stored_levels: [6, 8, 14, 17], share_bytes: 64 << 10, ..settings() };
        let (tree, tips, stuck) = braid(&world, 6, settings, |_| 16).await;
        stuck.release();
        let requests = world.store.requests_during(wait(15.0)).await;
        for level in ["spans of level 6,", "spans of level 8,"] {
            let files = requests
                .iter()
                .filter(|request| request.writes(Object::Spans) && exists(&world, &request.key));
            let files = files.filter(|file| world.inspect(file.key.as_ref()).contains(level));
            assert_eq!(files.unique_by(|file| &file.caller).count(), 6, "{level}");
        }
        let swaps = requests.iter().filter(|request| request.writes(Object::LevelsManifest)).count();
        assert!(swaps < 48, "{swaps} swaps for 48 shares of the lowest level alone");
        assert_built(&tree, &tips).await;
    });
}

#[test]
fn a_share_that_another_node_has_built_meanwhile_leaves_no_files() {
    for victim in ["compact-0", "compact-1"] {
        stories(0..2, |world| async move {
            let (tree, tips, stuck) = braid(&world, 3, settings(), |_| 64).await;
            let upload = hold(&world, victim, |request| request.writes(Object::Spans));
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
