//! Who merges a log: its owner while it is busy, and any compact node otherwise.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rootline_engine::Settings;
use rootline_protocol::Role;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Request, World};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

fn writers_of(requests: &[Request], sort: Object) -> BTreeSet<&str> {
    requests.iter().filter(|request| request.writes(sort)).map(|request| &*request.caller).collect()
}

fn reads_whole_slot(request: &Request) -> bool {
    // A piece, and not the start of its slot or its index.
    let is_piece = |range: &Range<u64>| range.start > 0 && range.end - range.start > 1000;
    request.reads(Object::Slot) && request.range.as_ref().is_some_and(is_piece)
}

fn whole_slot_readers(requests: &[Request]) -> BTreeSet<&str> {
    requests.iter().filter(|request| reads_whole_slot(request)).map(|request| &*request.caller).collect()
}

async fn busy_scene(world: &Arc<World>, nodes: [usize; 3]) -> (Arc<Cluster>, Arc<Tree>, Pen) {
    let (cluster, tree) = scene_with(world, nodes, busy_logs()).await;
    let mut pen = Pen::open(&tree, "query-0").await;
    keep_writing(&tree, &mut pen, 10).await;
    (cluster, tree, pen)
}

#[test]
fn a_busy_log_is_merged_once_by_its_owner_and_never_read_for_that() {
    story(|world| async move {
        let (cluster, tree, mut pen) = busy_scene(&world, [1, 1, 1]).await;
        let no_levels = world.store.trap_all(Mishap::Error, |request| {
            request.concerns(Object::LevelsManifest) && request.is_write()
        });
        let write = async { assert!(keep_writing(&tree, &mut pen, 60).await < 4.0) };
        let requests = world.store.requests_during(write).await;
        assert_eq!(whole_slot_readers(&requests), BTreeSet::new());
        assert!(writers_of(&requests, Object::Data).contains("ingest-0"));
        // The archive's small tables and the manifests are all that the compact node moves.
        let reads_blocks = |request: &&Request| {
            request.is_from("compact-0")
                && request.reads(Object::Data)
                && request.range.as_ref().is_some_and(|range| range.end - range.start > 3000)
        };
        assert_eq!(requests.iter().filter(reads_blocks).count(), 0);
        no_levels.release();
        fall_silent(&cluster).await;
        assert_eq!(tree.describe("query-0").await.unwrap().merge_lag_s, 0.0);
        assert_intact(&tree).await;
    });
}

#[test]
fn appends_go_on_through_a_quarter_of_an_hour_with_no_compact_node() {
    stories(0..2, |world| async move {
        let (cluster, tree, mut pen) = busy_scene(&world, [1, 1, 1]).await;
        cluster.kill("compact-0");
        assert!(keep_writing(&tree, &mut pen, 900).await < 5.0);
        assert!(world.slots().len() < 100, "merged slots are not collected");
        tree.path("query-0", pen.leaf()).await.unwrap();

        cluster.add(Role::Compact).await;
        keep_writing(&tree, &mut pen, 60).await;
        assert!(tree.describe("query-0").await.unwrap().pack_lag_s < 15.0);
        assert_intact(&tree).await;
    });
}

#[test]
fn a_small_owner_merges_its_log_only_while_no_compact_node_does() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
        let mut pen = Pen::start(&tree, 1).await;
        let requests =
            world.store.requests_during(async { _ = keep_writing(&tree, &mut pen, 60).await }).await;
        assert_eq!(writers_of(&requests, Object::Data), ["compact-0"].into());
        cluster.kill("compact-0");
        let requests =
            world.store.requests_during(async { _ = keep_writing(&tree, &mut pen, 900).await }).await;
        assert!(writers_of(&requests, Object::Data).contains("ingest-0"));
        assert!(world.slots().len() < 1024, "{} slots", world.slots().len());
        cluster.restart("compact-0").await;
        tree.path("query-0", pen.leaf()).await.unwrap();
    });
}

#[test]
fn a_job_whose_files_are_slow_to_read_is_published_beside_a_busy_owner() {
    stories(0..2, |world| async move {
        let (_, tree, mut pen) = busy_scene(&world, [1, 1, 1]).await;
        let is_look = |request: &Request| request.reads(Object::Data) && request.range == Some(0..1);
        let delay = async {
            for _ in 0..20 {
                let looks = hold(&world, "compact-0", is_look);
                wait(3.0).await;
                looks.release();
            }
        };
        let write = async { _ = tokio::join!(biased; delay, keep_writing(&tree, &mut pen, 60)) };
        let requests = world.store.requests_during(write).await;
        let is_upload = |request: &&Request| request.is_from("compact-0") && request.writes(Object::Data);
        let uploads = requests.iter().filter(is_upload).count();
        assert!(uploads >= 15, "the keeper has written {uploads} files");
        assert_intact(&tree).await;
    });
}

#[test]
fn the_log_of_an_owner_that_dies_in_its_merge_is_merged_with_no_further_append() {
    story(|world| async move {
        let (cluster, tree, mut pen) = busy_scene(&world, [1, 1, 1]).await;
        let upload = hold(&world, "ingest-0", |request| request.writes(Object::Data));
        while upload.catches() == 0 {
            keep_writing(&tree, &mut pen, 1).await;
        }
        cluster.kill("ingest-0");
        upload.release();
        wait(15.0).await;
        assert_eq!(tree.describe("query-0").await.unwrap().merge_lag_s, 0.0);
        assert_intact(&tree).await;
    });
}

#[test]
fn an_owner_whose_cpu_is_full_leaves_its_log_to_the_compact_nodes() {
    story(|world| async move {
        let (cluster, tree, mut pen) = busy_scene(&world, [1, 1, 1]).await;
        let mut write_busily = async |seconds| {
            let mut worst = 0.0f64;
            for _ in 0..seconds {
                cluster.process("ingest-0").add_busy_time(Duration::from_millis(900));
                worst = worst.max(keep_writing(&tree, &mut pen, 1).await);
            }
            assert!(worst < 8.0, "the log waited {worst} s");
        };
        write_busily(15).await;
        let requests = world.store.requests_during(write_busily(40)).await;
        assert_eq!(writers_of(&requests, Object::Data), ["compact-0"].into());

        keep_writing(&tree, &mut pen, 40).await;
        let requests = world
            .store
            .requests_during(async { assert!(keep_writing(&tree, &mut pen, 20).await < 4.0) })
            .await;
        assert_eq!(whole_slot_readers(&requests), BTreeSet::new());
        assert_intact(&tree).await;
    });
}

/// The owner's swaps are a little slow, and its CPU is full for a while.
#[test]
fn a_keeper_gives_a_busy_log_back_to_its_owner() {
    stories(0..2, |world| async move {
        let (cluster, tree, mut pen) = busy_scene(&world, [1, 1, 1]).await;
        let mut slots_read = async |seconds, busy_ms| {
            let delay = async {
                for _ in 0..2 * seconds {
                    cluster.process("ingest-0").add_busy_time(Duration::from_millis(busy_ms));
                    let swaps = hold(&world, "ingest-0", |request| request.writes(Object::Manifest));
                    wait(0.5).await;
                    swaps.release();
                }
            };
            let write = async { _ = tokio::join!(biased; delay, keep_writing(&tree, &mut pen, seconds)) };
            world.store.requests_during(write).await.into_iter().filter(reads_whole_slot).count()
        };
        let before = slots_read(30, 0).await;
        slots_read(15, 450).await;
        slots_read(45, 0).await;
        let after = slots_read(30, 0).await;
        assert!(
            after <= before,
            "the keeper still has the log: {after} slots were read, and {before} before"
        );
    });
}

#[test]
fn a_slow_keeper_offers_its_merges_to_the_other_compact_nodes() {
    stories(0..2, |world| async move {
        // Too little memory for the owner to merge.
        let cluster =
            Cluster::start(&world, Settings { memory_bytes: 1 << 20, ..busy_logs() }, [1, 1, 0]).await;
        *cluster.settings.lock() = busy_logs();
        for _ in 0..2 {
            cluster.add(Role::Compact).await;
        }
        wait(2.0).await;
        let (tree, mut pens) = (Tree::create(&cluster, "main", 4).await, Vec::new());
        for partition in 0..4 {
            pens.push(pen_in(&tree, partition).await);
        }
        // Its two partitions would take 60 KB/s for their merges alone.
        world.network.links.limit("compact-0", Some(25_000));
        let write = async {
            let writing = pens.iter_mut().map(|pen| keep_writing(&tree, pen, 120));
            let lags = futures::future::join_all(writing).await;
            assert!(lags.iter().all(|&lag| lag < 30.0), "{lags:?}");
        };
        let requests = world.store.requests_during(write).await;
        let slots_read = |node| {
            requests.iter().filter(|request| request.is_from(node) && reads_whole_slot(request)).count()
        };
        assert!(slots_read("compact-1") > 3 * slots_read("compact-0") / 2);
        world.network.links.limit("compact-0", None);
        assert_intact(&tree).await;
    });
}

#[test]
fn the_levels_keep_up_although_each_job_outlasts_a_window() {
    stories(0..2, |world| async move {
        let (_, tree, mut pen) = busy_scene(&world, [1, 1, 3]).await;
        // Each job now outlasts a window.
        world.store.faults.lock().latency_ms = 150;
        assert!(keep_writing(&tree, &mut pen, 60).await < 10.0);
        assert_intact(&tree).await;
    });
}

#[test]
fn all_compact_nodes_build_the_levels_of_one_partition() {
    stories(0..2, |world| async move {
        let (_, tree, mut pen) = busy_scene(&world, [1, 1, 3]).await;
        world.store.faults.lock().latency_ms = 150;
        let write = async { _ = keep_writing(&tree, &mut pen, 60).await };
        let requests = world.store.requests_during(write).await;
        assert_eq!(writers_of(&requests, Object::Spans).len(), 3, "too few builders");
    });
}

#[test]
fn an_owner_stops_reminding_the_keeper_of_a_merge_that_has_ended() {
    story(|world| async move {
        let settings = Settings { manifest_refresh: Duration::from_secs(600), ..busy_logs() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let upload = hold(&world, "compact-0", |request| request.writes(Object::Data));
        let mut pen = Pen::start(&tree, 1).await;
        upload.sprung().await;
        // The log fills, and its owner finds the keeper's claim in the way.
        keep_writing(&tree, &mut pen, 4).await;
        upload.release();
        wait(15.0).await;
        fall_silent(&cluster).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn merges_that_a_slow_store_delays_do_not_make_the_keeper_read_the_log() {
    stories(0..2, |world| async move {
        let (_, tree, mut pen) = busy_scene(&world, [1, 1, 1]).await;
        let delay = async {
            for _ in 0..16 {
                let uploads = hold(&world, "ingest-0", |request| request.writes(Object::Data));
                wait(2.5).await;
                uploads.release();
            }
        };
        let write = async { _ = tokio::join!(biased; delay, keep_writing(&tree, &mut pen, 40)) };
        assert_eq!(whole_slot_readers(&world.store.requests_during(write).await), BTreeSet::new());
        assert_intact(&tree).await;
    });
}

#[test]
fn a_log_that_falls_silent_during_its_owners_merge_is_merged_to_its_end() {
    stories(0..4, |world| async move {
        let settings = Settings {
            longest_merge_wait: Duration::from_secs(60),
            idle_after: Duration::from_secs(120),
            ..busy_logs()
        };
        let (_, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        keep_writing(&tree, &mut pen, 10).await;
        let upload = hold(&world, "ingest-0", |request| request.writes(Object::Data));
        while upload.catches() == 0 {
            pen.write_alike(1, None, &noise(&tree, 3000)).await;
            wait(0.3).await;
        }
        pen.write(1).await;
        wait(3.0).await;
        upload.release();
        wait(15.0).await;
        let found = tree.describe("query-0").await.unwrap();
        assert_eq!((found.merge_lag_s, found.pack_lag_s), (0.0, 0.0));
    });
}
