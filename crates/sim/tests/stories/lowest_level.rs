//! What the lowest level reads and writes where lineages are slow, interleaved, or far ahead of it.

use std::sync::Arc;

use itertools::Itertools;
use rootline_engine::Settings;
use rootline_protocol::NodeId;
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Request, World};

use crate::kit::*;

/// Blocks that hold a whole batch and are never joined, and stretches of three trails.
fn settings() -> Settings {
    Settings {
        block_nodes: 32,
        block_bytes: 1 << 20,
        block_topology_bytes: 1 << 20,
        file_bytes: 1 << 20,
        log_bytes: 1 << 20,
        merge_fan_in: 64,
        anchor_spacing: 44,
        stored_levels: [8, 10, 14, 17],
        largest_span_bytes: 1 << 20,
        ..Settings::tiny()
    }
}

/// Each batch has two nodes of each of 16 lineages, and goes to the next pen. Returns their tips.
async fn interleave(tree: &Tree, pens: &mut [Pen], batches: usize) -> [Option<NodeId>; 16] {
    let mut tips = [None; 16];
    for batch in 0..batches {
        let pen = &mut pens[batch % pens.len()];
        let first = tree.model.lock().next_id(pen.stream);
        for lineage in (0..2 * tips.len()).map(|node| node % 16) {
            // They begin one after another, so that every block has anchors.
            pen.tip = tips[lineage].filter(|_| batch > lineage);
            tips[lineage] = Some(pen.number(1).start);
        }
        pen.send(first..pen.leaf() + 1).await;
    }
    tips
}

/// Writes 16 lineages of 400 nodes while nothing is built. Returns the requests by which the levels then catch up.
async fn catch_up(world: &Arc<World>) -> Vec<Request> {
    let (cluster, tree) = scene_with(world, [1, 1, 1], settings()).await;
    let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::LevelsManifest));
    let mut pens = Vec::new();
    for _ in 0..5 {
        pens.push(Pen::open(&tree, "query-0").await);
    }
    let tips = interleave(&tree, &mut pens, 200).await;
    wait(20.0).await;
    cluster.kill("compact-0");
    stuck.release();
    let build = async {
        cluster.restart("compact-0").await;
        fall_silent(&cluster).await;
    };
    let mut requests = world.store.requests_during(build).await;
    requests.retain(|request| request.is_from("compact-0"));
    for tip in tips.into_iter().flatten().step_by(5) {
        assert!(reads_of(&cold_path(&tree, tip).await, Object::Spans) > 0);
    }
    assert_intact(&tree).await;
    requests
}

#[test]
fn the_stretches_of_a_path_that_one_job_takes_share_a_copy() {
    stories(0..2, |world| async move {
        catch_up(&world).await;
        let files = world.stored(Object::Spans).iter().map(|key| world.inspect(key)).collect_vec();
        let lowest = files.iter().filter(|file| file.contains("spans of level 8,"));
        let copies = lowest.flat_map(|file| file.lines()).filter(|line| line.starts_with("depths ")).count();
        // Each lineage has 8 stretches.
        assert!((16..32).contains(&copies), "{copies} copies");
    });
}

#[test]
fn a_job_reads_the_heads_of_shared_blocks_for_their_marks_and_once_more() {
    stories(0..2, |world| async move {
        let requests = catch_up(&world).await;
        let reads = requests.iter().filter(|request| request.reads(Object::Data));
        let ranges = reads.filter_map(|request| Some((&request.key, request.range.clone()?))).collect_vec();
        let times = |(key, range): &(_, std::ops::Range<u64>)| {
            ranges.iter().filter(|(other, read)| other == key && read.contains(&range.start)).count()
        };
        let most = ranges.iter().map(times).max();
        assert_eq!(most, Some(2));
    });
}
