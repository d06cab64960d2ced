//! The part of a path that many queries share is cached as it is sent.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::join_all;
use rootline_engine::{Node, Settings};
use rootline_protocol::{EventFilter, Format, Keys, NodeId, PathQuery, reply};
use rootline_sim::Tree;
use rootline_sim::workload::{fall_silent, inputs};
use rootline_sim::world::World;
use xxhash_rust::xxh3::xxh3_128;

use crate::kit::*;

/// So many paths make a node popular.
const OFTEN: usize = 8;

/// Two long branches under one trunk, whose bodies do not compress. Gives the last node of each batch.
async fn fork(world: &Arc<World>, memory_bytes: u64, most_cache_bytes: u64) -> (Arc<Tree>, Vec<NodeId>) {
    let settings = Settings {
        block_nodes: 64,
        block_bytes: 64 << 10,
        file_bytes: 256 << 10,
        slot_bytes: 64 << 10,
        stored_levels: [4, 5, 7, 9],
        ..Settings::tiny()
    };
    let (cluster, tree) = scene_with(world, [1, 1, 1], settings).await;
    let (mut pens, mut ends) =
        ([Pen::open(&tree, "query-0").await, Pen::open(&tree, "query-0").await], Vec::new());
    for batch in 0..60u128 {
        if batch == 30 {
            pens[1].tip = pens[0].tip;
        }
        let body =
            Vec::from_iter((0..600).flat_map(|at| xxh3_128(&(batch << 32 | at).to_le_bytes()).to_le_bytes()));
        let pen = &mut pens[usize::from(batch >= 30 && batch % 2 == 0)];
        pen.write_alike(1, None, &body).await;
        ends.push(pen.write(60).await);
    }
    fall_silent(&cluster).await;
    let settings = cluster.settings.lock().clone();
    *cluster.settings.lock() = Settings { memory_bytes, most_cache_bytes, ..settings };
    cluster.restart("query-0").await;
    (tree, ends)
}

/// Those of the reply's bytes that come in its largest chunk.
async fn largest_chunk(tree: &Tree, leaf: NodeId) -> usize {
    let read = move |node: Node| async move {
        let body = node.path("main", leaf, PathQuery::default(), Format::Arrow).await?.body;
        body.try_fold(0, async |most, chunk| Ok(chunk.len().max(most))).await
    };
    tree.cluster.call("query-0", read).await.unwrap()
}

#[test]
fn a_popular_path_is_sent_in_large_chunks_and_an_unpopular_one_is_not_copied() {
    stories(0..3, |world| async move {
        let (tree, ends) = fork(&world, 4 << 30, u64::MAX).await;
        let usual = largest_chunk(&tree, ends[59]).await;
        for _ in 1..OFTEN {
            assert_eq!(largest_chunk(&tree, ends[59]).await, usual);
        }
        for relative in [ends[59], ends[58]] {
            assert!(largest_chunk(&tree, relative).await > usual);
        }
    });
}

#[test]
fn segments_change_no_answer_however_small_the_cache_is() {
    for (memory_bytes, most_cache_bytes) in [(4 << 30, u64::MAX), (4 << 30, 1 << 20), (64 << 20, 2 << 20)] {
        stories(0..2, |world| async move {
            let ((tree, ends), dice) = (fork(&world, memory_bytes, most_cache_bytes).await, &world.dice);
            let logs = PathQuery { filter: EventFilter::of_kinds(["log"]), ..PathQuery::default() };
            let usual = [PathQuery { keys: Keys::None, ..logs.clone() }, logs, PathQuery::default()];
            let ask = async || {
                let leaf = dice.pick(&ends);
                let depth = tree.model.lock().node(leaf).unwrap().depth;
                let query = match dice.roll(0..8) {
                    0 => inputs::path_query(dice, depth),
                    1 => PathQuery { to_depth: Some(dice.roll(0..depth)), ..dice.pick(&usual) },
                    _ => dice.pick(&usual),
                };
                let format = dice.pick(&[Format::Arrow, Format::Compact]);
                tree.narrowed_path("query-0", leaf, &query, format).await.unwrap();
            };
            for _ in 0..30 {
                join_all((0..OFTEN).map(|_| ask())).await;
            }
        });
    }
}

#[test]
fn clients_that_stall_while_their_segments_are_evicted_still_get_their_answers() {
    stories(0..3, |world| async move {
        let (tree, ends) = fork(&world, 256 << 20, 2 << 20).await;
        let leaf = ends[59];
        for _ in 0..OFTEN {
            largest_chunk(&tree, leaf).await;
        }
        let begin = move |node: Node| async move {
            Ok(node.path("main", leaf, PathQuery::default(), Format::Arrow).await?.body)
        };
        let stalled = join_all((0..200).map(|_| tree.cluster.call("query-0", begin))).await;
        wait(2.0).await;
        for time in 0..40 {
            let filter = EventFilter { to_time: Some(i64::MAX - time / 4), ..EventFilter::default() };
            let other = PathQuery { filter, ..PathQuery::default() };
            tree.narrowed_path("query-0", leaf, &other, Format::Arrow).await.unwrap();
        }
        let expected = tree.model.lock().path(leaf, &PathQuery::default());
        for body in stalled {
            let chunks: Vec<_> = body.unwrap().try_collect().await.unwrap();
            assert!(reply::decode_chunks(Format::Arrow, chunks).unwrap() == expected);
        }
    });
}
