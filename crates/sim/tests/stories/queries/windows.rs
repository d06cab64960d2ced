//! What windows read and write where lineages are slow, interleaved, or far ahead of them.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rootline_engine::{RunSettings, Settings};
use rootline_protocol::{Event, NodeId, Payloads};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Request, World};

use crate::kit::*;

/// Blocks that hold a whole batch and are never joined.
pub fn settings() -> Settings {
    Settings {
        block_nodes: 32,
        block_bytes: 1 << 20,
        block_topology_bytes: 1 << 20,
        file_bytes: 1 << 20,
        log_bytes: 1 << 20,
        merge_fan_in: 64,
        stored_levels: [8, 10, 14, 17],
        runs: RunSettings {
            has_tiny_cells: false,
            window_bytes: 64 << 20,
            merge_bytes: 1 << 20,
            ..Settings::tiny().runs
        },
        ..Settings::tiny()
    }
}

/// Each batch has two nodes of each of 16 lineages, and goes to the next pen. Returns their tips.
/// A node's event has so many bytes, which do not compress.
async fn interleave(tree: &Tree, pens: &mut [Pen], bytes: usize) -> [Option<NodeId>; 16] {
    let mut tips = [None; 16];
    for batch in 0..200 {
        let pen = &mut pens[batch % pens.len()];
        let first = tree.model.lock().next_id(pen.stream);
        for lineage in (0..2 * tips.len()).map(|node| node % 16) {
            let (mut payload, dice) = (Payloads::default(), tree.dice());
            let body = (0..bytes / 16).flat_map(|_| dice.roll(0..u128::MAX).to_le_bytes()).collect_vec();
            payload.push(None, [Event { kind: "log", time: None, body: &body }]);
            // They begin one after another.
            let parent = tips[lineage].filter(|_| batch > lineage);
            tips[lineage] = Some(tree.model.lock().add(pen.stream, parent, payload));
        }
        pen.send(first..first + 2 * tips.len() as u64).await;
        // So that they fill many runs.
        wait(0.06).await;
    }
    tips
}

/// Writes 16 lineages of 400 nodes while nothing is built. Returns the requests by which the levels then catch up.
async fn catch_up(world: &Arc<World>, event_bytes: usize) -> Vec<Request> {
    let (cluster, tree) = scene_with(world, [1, 1, 1], settings()).await;
    let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::RunsManifest));
    let mut pens = Vec::new();
    for _ in 0..5 {
        pens.push(Pen::open(&tree, "query-0").await);
    }
    let tips = interleave(&tree, &mut pens, event_bytes).await;
    wait(20.0).await;
    cluster.kill("compact-0");
    stuck.release();
    let build = async {
        cluster.settings.lock().memory_bytes = 40 << 20;
        cluster.restart("compact-0").await;
        *cluster.settings.lock() = settings();
        fall_silent(&cluster).await;
    };
    let mut requests = world.store.requests_during(build).await;
    requests.retain(|request| request.is_from("compact-0"));
    for tip in tips.into_iter().flatten().step_by(5) {
        assert!(reads_of(&cold_path(&tree, tip).await, Object::Cells) > 0);
    }
    assert_intact(&tree).await;
    requests
}

#[test]
fn the_nodes_of_a_lineage_that_one_job_takes_lie_together() {
    stories(0..2, |world| async move {
        catch_up(&world, 16).await;
        let files = world.stored(Object::Cells).iter().map(|key| world.inspect(key)).collect_vec();
        let long =
            files.iter().flat_map(|file| file.lines()).filter(|line| line.ends_with(" in 1 chains")).count();
        // Each lineage is in 200 blocks.
        assert!((16..32).contains(&long), "{long} pages in {files:#?}");
    });
}

/// For each read of a run, how many of them had its first byte.
fn rereads(requests: &[Request]) -> Vec<usize> {
    let reads = requests.iter().filter(|request| request.reads(Object::Data));
    let ranges = reads.filter_map(|request| Some((&request.key, request.range.clone()?))).collect_vec();
    let times = |(key, range): &(_, Range<u64>)| {
        ranges.iter().filter(|(other, read)| other == key && read.contains(&range.start)).count()
    };
    ranges.iter().map(times).collect()
}

#[test]
fn a_window_reads_shared_blocks_at_most_twice() {
    stories(0..2, |world| async move {
        assert!(matches!(rereads(&catch_up(&world, 16).await).into_iter().max(), Some(1 | 2)));
    });
}

#[test]
fn a_backlog_that_outgrows_the_memory_is_sorted_in_parts() {
    stories(0..1, |world| async move {
        catch_up(&world, 8192).await;
    });
}
