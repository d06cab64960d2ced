//! Work is spread by what it costs, and a flood of small jobs ends.

use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use rootline_engine::{Settings, TableSettings};
use rootline_protocol::Role;
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_verified, fall_silent};
use rootline_sim::world::{Request, SlowKeys};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

#[test]
fn a_machine_half_as_fast_ends_up_with_half_the_partitions() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 1], Settings::for_memory(256 << 20)).await;
        tree.grow_to(6).await;
        tree.describe("query-0").await.unwrap();
        let mut pens = Vec::new();
        for _ in 0..6 {
            pens.push(Pen::open(&tree, "query-0").await);
        }
        let mut write_for = async |seconds: usize| {
            let (epochs_before, mut on_slow) = (receipts(&world), 0);
            for _ in 0..2 * seconds {
                tokio::join!(biased; wait(0.5), join_all(pens.iter_mut().map(|pen| pen.write(1))));
                on_slow = pens.iter().filter(|pen| pen.owner == "ingest-1").count();
                cluster.process("ingest-0").add_busy_time(Duration::from_millis(75) * (6 - on_slow) as u32);
                cluster.process("ingest-1").add_busy_time(Duration::from_millis(150) * on_slow as u32);
            }
            (on_slow, receipts(&world) - epochs_before)
        };
        assert_eq!(write_for(2).await, (3, 0));
        assert_eq!(write_for(30).await, (2, 1));
        assert_eq!(write_for(150).await, (2, 0));

        // A partition that was moved leaves a dead node like any other.
        cluster.kill("ingest-0");
        join_all(pens.iter_mut().map(|pen| pen.write(1))).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_busier_machine_that_has_room_keeps_its_partitions_until_its_commits_suffer() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 1], Settings::for_memory(256 << 20)).await;
        world.store.faults.lock().is_like_s3 = true;
        tree.grow_to(6).await;
        tree.describe("query-0").await.unwrap();
        let mut pens = join_all((0..6).map(|partition| pen_in(&tree, partition))).await;
        let mut on_busier_after = async |seconds: usize, delay: f64| {
            let mut on_busier = 0;
            for _ in 0..2 * seconds {
                let slots = hold(&world, "ingest-1", |request| request.writes(Object::Slot));
                let delay = wait(delay).map(|()| slots.release());
                tokio::join!(biased; wait(0.5), delay, join_all(pens.iter_mut().map(|pen| pen.write(1))));
                on_busier = pens.iter().filter(|pen| pen.owner == "ingest-1").count();
                cluster.process("ingest-0").add_busy_time(Duration::from_millis(50) * (6 - on_busier) as u32);
                cluster.process("ingest-1").add_busy_time(Duration::from_millis(100) * on_busier as u32);
            }
            on_busier
        };
        assert_eq!(on_busier_after(60, 0.0).await, 3);
        assert_eq!(on_busier_after(30, 0.15).await, 2);
    });
}

#[test]
fn many_small_trees_wait_for_a_compact_node_quietly_and_then_settle() {
    const TREES: usize = 1000;
    stories(0..1, |world| async move {
        let cluster = Cluster::start(&world, Settings::for_memory(256 << 20), [1, 1, 1]).await;
        wait(2.0).await;
        cluster.kill("compact-0");
        let write = async |number| {
            let tree = Tree::create(&cluster, format!("small-{number}").leak(), 1).await;
            Pen::start(&tree, 3).await;
        };
        stream::iter(0..TREES).map(write).buffer_unordered(100).count().await;

        wait(15.0).await;
        let calls_before = *world.network.calls.lock();
        let mut requests = world.store.requests_during(wait(30.0)).await;
        requests.retain(|request| !request.concerns(Object::Roster));
        let calls = *world.network.calls.lock() - calls_before;
        assert!(calls < 500 && requests.is_empty(), "{calls} calls and {} requests in 30 s", requests.len());

        // The store is slow enough for all of them at once to time out.
        world.store.faults.lock().latency_ms = 1000;
        cluster.settings.lock().store_deadline = Duration::from_secs(2);
        cluster.restart("compact-0").await;
        let settle = async {
            let is_work = |request: &Request| !request.concerns(Object::Roster);
            while world.store.requests_during(wait(10.0)).await.iter().any(is_work) {
                assert!(world.now() < Duration::from_secs(900), "{} slots are left", world.commits().len());
            }
        };
        let all = world.store.requests_during(settle).await;
        // What it costs that no delete trusts a manifest that has gone back.
        let watermarks = all.iter().filter(|request| request.key.filename() == Some("watermark")).count();
        assert!(watermarks < 8 * TREES, "{watermarks} requests for watermarks");
        let requests = all.len() - watermarks;
        println!("{requests} requests until {:?}", world.now());
        assert!(requests < 77 * TREES && world.commits().is_empty(), "{requests} requests");
        assert_eq!(world.uncollected_slots().len(), 0);
    });
}

#[test]
fn nudges_about_many_trees_end_on_a_store_that_takes_seconds_for_each_request() {
    stories(0..2, |world| async move {
        let cluster = Cluster::start(&world, Settings::for_memory(256 << 20), [1, 1, 0]).await;
        wait(2.0).await;
        let write = async |number| {
            Pen::start(&Tree::create(&cluster, format!("small-{number}").leak(), 1).await, 3).await;
        };
        stream::iter(0..300).map(write).buffer_unordered(100).count().await;
        wait(15.0).await;

        world.store.faults.lock().slow_keys =
            Some(SlowKeys { one_in: 1, salt: 0, delay: Duration::from_secs(2) });
        cluster.add(Role::Compact).await;
        wait(400.0).await;
        let requests = world.store.requests_during(wait(30.0)).await;
        assert_eq!((reads_of(&requests, Object::Descriptor), world.uncollected_slots().len()), (0, 0));
    });
}

/// A known issue: its 7,000 files take three minutes.
#[test]
#[should_panic(expected = "service resumed only after")]
fn many_tiny_files_on_a_slow_store_are_verified_in_time() {
    stories(0..1, |world| async move {
        let tiny = Settings::tiny();
        let settings = Settings {
            block_nodes: 2,
            file_bytes: 1024,
            full_run_bytes: 500,
            stored_levels: [0, 1, 2, 3],
            table: TableSettings { file_rows: 2, ..tiny.table },
            ..tiny
        };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        world.store.faults.lock().latency_ms = 0;
        Pen::start(&tree, 10).await.write_slowly(300).await;
        fall_silent(&cluster).await;
        world.store.faults.lock().latency_ms = 150;
        assert_verified(&tree).await;
    });
}
