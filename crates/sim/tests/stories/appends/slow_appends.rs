//! An append gets done however much it has to read, and however soon its client gives an attempt up.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rootline_engine::Settings;
use rootline_protocol::{Code, NodeId, Result};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::{fall_silent, inputs};
use rootline_sim::world::{SlowKeys, World};
use tokio::time::timeout;

use crate::kit::*;

/// A chain in blocks of two nodes, which no node has in memory or can keep there.
async fn uncached_chain(world: &Arc<World>, nodes: usize) -> (Arc<Tree>, Range<NodeId>) {
    let settings = Settings { block_nodes: 2, most_cache_bytes: 0, ..Settings::for_memory(256 << 20) };
    let (cluster, tree) = scene_with(world, [1, 1, 1], settings).await;
    let pen = Pen::start(&tree, nodes).await;
    fall_silent(&cluster).await;
    (tree, pen.stream..pen.leaf() + 1)
}

/// Gives each attempt ten seconds.
async fn retry_impatiently<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> T {
    for _ in 0..30 {
        if let Ok(Ok(value)) = timeout(Duration::from_secs(10), attempt()).await {
            return value;
        }
        wait(2.0).await;
    }
    panic!("no attempt gets any further than the last");
}

#[test]
fn a_resend_is_compared_with_many_blocks_at_once() {
    story(|world| async move {
        let (tree, ids) = uncached_chain(&world, 201).await;
        world.store.faults.lock().latency_ms = 150;
        let began = world.now();
        tree.append("ingest-0", ids.clone()).await.unwrap();
        assert!(world.now() - began < Duration::from_secs(8), "it took {:?}", world.now() - began);

        for wrong in [1, 77, 200] {
            let mut batch = tree.model.lock().batch(ids.clone());
            batch.parents[wrong] = None;
            let refusal = tree.append_wrongly("ingest-0", batch, Code::Conflict).await.unwrap();
            assert!(refusal.message.contains(&(ids.start + wrong as u64).to_string()), "{refusal}");
        }
    });
}

#[test]
fn a_resend_that_outlasts_every_attempt_is_acknowledged_and_its_likeness_is_not() {
    stories(0..2, |world| async move {
        let (tree, ids) = uncached_chain(&world, 2000).await;
        world.store.faults.lock().latency_ms = 1000;
        let _given_up = timeout(Duration::from_secs(10), tree.append("ingest-0", ids.clone())).await;
        let mut other = tree.model.lock().batch(ids.clone());
        other.parents[1999] = None;
        retry_impatiently(|| tree.append_wrongly("ingest-0", other.clone(), Code::Conflict)).await;
        retry_impatiently(|| tree.append("ingest-0", ids.clone())).await;
    });
}

#[test]
fn a_batch_whose_parents_outlast_every_attempt_is_saved_or_refused() {
    stories(0..2, |world| async move {
        let (tree, parents) = uncached_chain(&world, 4000).await;
        let stream = Pen::open(&tree, "ingest-0").await.stream;
        for parent in parents.clone() {
            tree.model.lock().add(stream, Some(parent), inputs::payload(tree.dice()));
        }
        let ids = stream..stream + 4000;
        world.store.faults.lock().latency_ms = 2500;
        let mut orphaned = tree.model.lock().batch(ids.clone());
        orphaned.parents[3999] = Some(parents.end);
        retry_impatiently(|| tree.append_wrongly("ingest-0", orphaned.clone(), Code::UnknownParent)).await;
        retry_impatiently(|| tree.append("ingest-0", ids.clone())).await;
        world.store.faults.lock().latency_ms = 10;
        tree.path("query-0", ids.end - 1).await.unwrap();
    });
}

#[test]
fn a_slow_attempts_success_is_not_passed_on_once_the_tree_is_dropped() {
    stories(0..2, |world| async move {
        let (tree, ids) = uncached_chain(&world, 2000).await;
        world.store.faults.lock().latency_ms = 400;
        assert!(timeout(Duration::from_secs(4), tree.append("ingest-0", ids.clone())).await.is_err());
        world.store.faults.lock().latency_ms = 10;
        wait(5.0).await;
        // The owner goes on trusting the descriptor that this makes it read.
        tree.describe("ingest-0").await.unwrap();
        tree.drop_tree().await;
        tree.append("ingest-0", ids).await.unwrap_err();
    });
}

#[test]
fn a_partition_is_taken_over_on_a_store_that_takes_seconds_for_each_request() {
    story(|world| async move {
        let (_, tree) = scene_with(&world, [1, 1, 1], rootline_engine::Settings::for_memory(256 << 20)).await;
        let delay = std::time::Duration::from_millis(3500);
        world.store.faults.lock().slow_keys =
            Some(rootline_sim::world::SlowKeys { one_in: 1, salt: 0, delay });
        Pen::open(&tree, "ingest-0").await.write(1).await;
    });
}

#[test]
fn each_append_or_its_resend_is_acknowledged_on_a_store_that_takes_nearly_its_deadline() {
    for delay_ms in [5500, 6500] {
        stories(0..2, |world| async move {
            let (_, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
            let mut pen = Pen::start(&tree, 1).await;
            let delay = Duration::from_millis(delay_ms);
            world.store.faults.lock().slow_keys =
                Some(rootline_sim::world::SlowKeys { one_in: 1, salt: 0, delay });
            wait(10.0).await;
            for _ in 0..5 {
                let ids = pen.number(1);
                if tree.append("ingest-0", ids.clone()).await.is_err() {
                    tree.append("ingest-0", ids).await.unwrap();
                }
            }
        });
    }
}

/// With a client's 30 s for each try. Only the first partition has an owner at the start, and the first takeover and
/// commit of another take 20 rounds.
#[test]
fn streams_are_opened_and_sealed_on_a_store_that_takes_nearly_its_deadline() {
    for (partitions, delay_ms, tries) in [(1, 5500, 2), (1, 6500, 3), (8, 5500, 5)] {
        stories(0..2, |world| async move {
            let (_, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
            let pen = Pen::start(&tree, 1).await;
            tree.grow_to(partitions).await;
            let delay = Duration::from_millis(delay_ms);
            world.store.faults.lock().slow_keys = Some(SlowKeys { one_in: 1, salt: 0, delay });
            wait(10.0).await;
            let in_few_tries = async |attempt: &dyn Fn() -> BoxFuture<'static, Result<NodeId>>| {
                for _ in 0..tries {
                    if let Ok(Ok(id)) = timeout(Duration::from_secs(30), attempt()).await {
                        return id;
                    }
                }
                panic!("no try gets any further than the last");
            };
            let seal = || {
                let tree = tree.clone();
                async move { tree.seal("ingest-0", pen.stream).await }.boxed()
            };
            assert_eq!(in_few_tries(&seal).await, pen.stream + 1);
            let open = || {
                let tree = tree.clone();
                async move { tree.open_stream("ingest-0").await }.boxed()
            };
            let (first, second) = tokio::join!(biased; in_few_tries(&open), in_few_tries(&open));
            assert_ne!(first, second);
        });
    }
}

/// Leaves an opening that takes 4 s, and returns once that has ended.
async fn abandon_opening(tree: &Tree) {
    let write = hold(tree.world(), "ingest-0", |request| request.writes(Object::Slot));
    assert!(timeout(Duration::from_secs(4), tree.open_stream("ingest-0")).await.is_err());
    write.release();
    wait(1.0).await;
}

#[test]
fn an_abandoned_opening_goes_to_one_caller_and_to_none_after_a_restore() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
        let first = Pen::start(&tree, 1).await.stream;
        // An owner numbers its streams in the order of their openings.
        let opening = |pen: &Pen| (pen.stream - first) >> 32;
        abandon_opening(&tree).await;
        let commits = world.commits().len();
        let (mut one, mut other) =
            tokio::join!(biased; Pen::open(&tree, "ingest-0"), Pen::open(&tree, "ingest-0"));
        // Either of two callers at once may be served first.
        assert!(matches!([&one, &other].map(opening), [1, 2] | [2, 1]));
        assert_eq!(world.commits().len(), commits + 1);
        one.write(1).await;
        other.write(1).await;

        // Of two in turn, the first gets it.
        abandon_opening(&tree).await;
        let commits = world.commits().len();
        for (number, new_commits) in [(3, 0), (4, 1)] {
            let pen = Pen::open(&tree, "ingest-0").await;
            assert_eq!((opening(&pen), world.commits().len()), (number, commits + new_commits));
        }

        let backup = Backup::of(&tree);
        abandon_opening(&tree).await;
        backup.restore_unwitnessed(&tree);
        tree.open_stream("ingest-0").await.expect_err("the store has lost the stream");
        assert!(cluster.has_stopped("ingest-0"));
    });
}

#[test]
fn appends_get_429_while_full_slots_queue_for_the_link_and_all_are_saved_in_the_end() {
    story(|world| async move {
        let settings = Settings { slot_bytes: 1, ..Settings::for_memory(256 << 20) };
        let (_, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pens = Vec::new();
        for _ in 0..30 {
            pens.push(Pen::open(&tree, "ingest-0").await);
        }
        world.network.links.limit("ingest-0", Some(10_000));
        let mut attempts = Vec::new();
        for pen in &mut pens {
            attempts.push(pen.attempt("ingest-0", 400));
            wait(0.4).await;
        }
        let outcomes = futures::future::join_all(attempts).await;
        let codes = Vec::from_iter(
            outcomes.into_iter().map(|outcome| outcome.unwrap().err().map(|error| error.code)),
        );
        assert!(codes.contains(&None) && codes.contains(&Some(Code::Overloaded)), "{codes:?}");
        world.network.links.limit("ingest-0", None);
        for pen in &mut pens {
            pen.send(pen.stream..pen.leaf() + 1).await;
        }
        assert_intact(&tree).await;
    });
}
