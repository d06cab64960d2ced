//! Paths are larger than a node's memory, their reads are slow, or their clients are.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use rootline_engine::{Node, Settings};
use rootline_protocol::{EventFilter, Format, NodeId, PathQuery, reply};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::{fall_silent, inputs};
use rootline_sim::world::{Mishap, Request};

use crate::kit::*;

const FORMATS: [Format; 3] = [Format::Json, Format::Arrow, Format::Compact];

async fn restart_with(tree: &Tree, memory_bytes: u64) {
    tree.cluster.settings.lock().memory_bytes = memory_bytes;
    tree.cluster.restart("query-0").await;
}

/// A path of 12 nodes of 300 KB, which is only in the log, and a cold node with 1 MB for its replies.
async fn large_path(tree: &Arc<Tree>) -> NodeId {
    let mut pen = Pen::start(tree, 1).await;
    for fill in b'a'..b'm' {
        pen.write_alike(1, None, &vec![fill; 300_000]).await;
    }
    restart_with(tree, 4 << 20).await;
    pen.leaf()
}

#[test]
fn a_path_far_larger_than_memory_comes_whole_however_it_is_narrowed_or_stored() {
    stories(0..2, |world| async move {
        let (cluster, tree) =
            scene_with(&world, [1, 1, 1], Settings { block_nodes: 2, ..Settings::tiny() }).await;
        cluster.pause("compact-0");
        let mut pen = Pen::start(&tree, 1700).await;
        let mut branch = Pen::open(&tree, "query-0").await;
        branch.tip = pen.tip;
        let leaves = [pen.write(1300).await, branch.write(1300).await];
        for _before_and_after_compaction in 0..2 {
            restart_with(&tree, 200_000).await;
            let logs = EventFilter { kinds: Some(["log".into()].into()), ..EventFilter::default() };
            let matching = PathQuery { filter: logs, matching_only: true, ..PathQuery::default() };
            let last = PathQuery { last: Some(1000), ..matching.clone() };
            let others = (0..6).map(|_| inputs::path_query(tree.dice(), 2999));
            let queries = [PathQuery::default(), matching, last].into_iter().chain(others);
            for (query, format) in queries.zip(FORMATS.into_iter().cycle()) {
                tree.narrowed_path("query-0", leaves[0], &query, format).await.unwrap();
            }
            tree.common_ancestor("query-0", &leaves).await.unwrap();
            cluster.resume("compact-0");
            fall_silent(&cluster).await;
        }
    });
}

#[test]
fn the_first_parts_are_sent_before_the_last_are_read_and_the_cost_is_told_at_the_end() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let leaf = large_path(&tree).await;
        let ask = move |node: Node| async move {
            let mut reply = node.path("main", leaf, PathQuery::default(), Format::Json).await?;
            let cost = reply.later_cost.expect("the headers say that they do not count all reads");
            let first = reply.body.try_next().await?;
            let early = cost();
            assert!(first.is_some() && early.reads >= reply.summary.cost.reads);
            reply.body.try_collect::<Vec<_>>().await?;
            Ok((early, cost()))
        };
        let (early, all) = cluster.call("query-0", ask).await.unwrap();
        assert!(all.reads >= early.reads + 6 && all.rounds > early.rounds, "{early:?}, then {all:?}");
    });
}

#[test]
fn a_reply_that_fits_is_read_before_its_headers_which_count_every_read() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let leaf = large_path(&tree).await;
        restart_with(&tree, 1 << 30).await;
        let ask = move |node: Node| async move {
            let reply = node.path("main", leaf, PathQuery::default(), Format::Json).await?;
            assert!(reply.later_cost.is_none());
            let outage = world.store.trap_all(Mishap::Error, |request| request.is_from("query-0"));
            let body = reply.body.try_collect::<Vec<_>>().await;
            outage.release();
            body
        };
        cluster.call("query-0", ask).await.unwrap();
    });
}

#[test]
fn a_read_that_fails_after_the_headers_ends_the_body_in_an_error() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let leaf = large_path(&tree).await;
        let ask = move |node: Node| async move {
            let reply = node.path("main", leaf, PathQuery::default(), Format::Json).await?;
            let _outage =
                world.store.trap_all(Mishap::Error, |request: &Request| request.reads(Object::Slot));
            Ok(reply.body.collect::<Vec<_>>().await)
        };
        let mut chunks = cluster.call("query-0", ask).await.unwrap();
        assert!(chunks.pop().unwrap().unwrap_err().is_retryable());
        assert!(reply::decode_chunks(Format::Json, chunks.into_iter().map(Result::unwrap)).is_err());
    });
}

#[test]
fn clients_that_stop_reading_hold_up_nobody_and_still_get_their_answers() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let leaf = large_path(&tree).await;
        let stall = |number: u32| {
            let cluster = &cluster;
            async move {
                wait(number.into()).await;
                let ask = move |node: Node| async move {
                    node.path("main", leaf, PathQuery::default(), Format::Json).await.map(|reply| reply.body)
                };
                cluster.call("query-0", ask).await.unwrap()
            }
        };
        let stalled = join_all((0..10).map(stall)).await;
        wait(1.0).await;

        let began = world.now();
        let read = |node: Node| async move {
            node.path("main", leaf, PathQuery::default(), Format::Json)
                .await?
                .body
                .try_collect::<Vec<_>>()
                .await
        };
        let expected = tree.model.lock().path(leaf, &PathQuery::default());
        let is_right = |chunks: Vec<_>| reply::decode_chunks(Format::Json, chunks).unwrap() == expected;
        assert!(is_right(cluster.call("query-0", read).await.unwrap()));
        assert!(world.now() - began < Duration::from_secs(2), "on the simulated clock");
        for body in stalled {
            assert!(is_right(body.try_collect().await.unwrap()));
        }
    });
}

#[test]
fn two_hundred_large_replies_share_the_memory_and_none_is_refused() {
    stories(0..1, |world| async move {
        let settings = Settings { block_nodes: 16, block_bytes: 16 << 10, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 0], settings).await;
        let leaf = Pen::start(&tree, 1).await.write_alike(1000, None, &[b'x'; 1000]).await;
        restart_with(&tree, 64 << 20).await;
        let read = |node: Node| async move {
            let reply = node.path("main", leaf, PathQuery::default(), Format::Json).await?;
            reply.body.try_fold(0, async |bytes, chunk| Ok(bytes + chunk.len())).await
        };
        let replies = join_all((0..200).map(|_| cluster.call("query-0", read))).await;
        assert!(replies.into_iter().all(|bytes| bytes.unwrap() > 1_000_000));
    });
}

#[test]
fn a_part_that_cannot_be_made_again_as_it_was_breaks_the_reply() {
    let broken = &parking_lot::Mutex::new(0);
    story(|world| async move {
        let settings = Settings { most_cache_bytes: 0, ..with_long_copies(Settings::tiny()) };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let windows = world.store.trap_all(Mishap::Error, |request| request.writes(Object::RunsManifest));
        let mut pen = Pen::start(&tree, 1).await;
        for fill in b'a'..=b'z' {
            pen.write_alike(100, None, &vec![fill; 6000]).await;
        }
        wait(5.0).await;
        windows.release();
        fall_silent(&cluster).await;
        cluster.kill("compact-0");
        restart_with(&tree, 4 << 20).await;

        // The client stops inside a copy, which is then lost, so that blocks take its place in smaller parts.
        let (leaf, query) = (pen.leaf(), PathQuery { from_depth: Some(1), ..PathQuery::default() });
        let expected = tree.model.lock().path(leaf, &query);
        let ask = move |node: Node| async move { node.path("main", leaf, query, Format::Json).await };
        let body = cluster.call("query-0", ask).await.unwrap().body;
        wait(2.0).await;
        let _lost = world.store.trap_all(Mishap::CorruptRead, |request| request.reads(Object::Cells));
        match body.try_collect::<Vec<_>>().await {
            Ok(chunks) => assert!(reply::decode_chunks(Format::Json, chunks).unwrap() == expected),
            Err(error) if error.is_retryable() && error.message.contains("changed") => *broken.lock() += 1,
            Err(error) => panic!("{error}"),
        }
    });
    assert!(*broken.lock() > 0, "no client stopped inside a copy");
}
