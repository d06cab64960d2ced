//! A partition grows old: its runs leave the manifest, and listings cover only a little of it at a time.

use std::time::Duration;

use object_store::PutMode;
use rootline_engine::Settings;
use rootline_protocol::Role;
use rootline_sim::layout::{Object, partition_folder};
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Verb, World};

use crate::kit::*;

/// Copies a run's file to a name that no job has reached, and returns that key.
fn plant_orphan(world: &World, folder: &str) -> String {
    let is_of_run = |key: &&String| key.starts_with(folder) && world.inspect(key).starts_with("file of");
    let stored = world.stored(Object::Data);
    let original = stored.iter().find(is_of_run).unwrap();
    let (_, bytes) = world.store.bucket.lock().get(original).unwrap();
    // The directory is the one that this name's hash picks.
    let key = format!("{folder}/data/05/00000000000fffff");
    world.store.bucket.lock().put(&key.as_str().into(), bytes, &PutMode::Create, 0).unwrap();
    key
}

fn folder(world: &World) -> String {
    partition_folder(&world.stored(Object::Manifest)[0])
}

#[test]
fn runs_that_cannot_be_merged_never_stop_the_appends_for_good() {
    // Every run is full at once; or none ever is, and none ever has enough neighbours.
    for (full_run_files, merge_fan_in) in [(1, 2), (usize::MAX, 100)] {
        stories(0..2, |world| async move {
            let settings = Settings { backlog_runs: 6, full_run_files, merge_fan_in, ..Settings::tiny() };
            let (_cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
            Pen::start(&tree, 10).await.write_slowly(40).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn short_listings_find_an_orphan_in_turn_and_spare_the_archive() {
    stories(0..2, |world| async move {
        let (orphan_search_interval, orphan_search_objects) = (Duration::from_millis(500), 10);
        let settings = Settings { orphan_search_interval, orphan_search_objects, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::start(&tree, 10).await;
        pen.write_slowly(60).await;
        fall_silent(&cluster).await;
        assert!(world.stored(Object::Data).len() > 5 * orphan_search_objects);

        let orphan = plant_orphan(&world, &folder(&world));
        for _ in 0..100 {
            pen.write_slowly(usize::from(exists(&world, &orphan))).await;
        }
        assert!(!exists(&world, &orphan));
        assert_intact(&tree).await;
    });
}

/// As a long stretch of delete markers does to a listing of a bucket with versions.
#[test]
fn a_listing_that_never_ends_stops_no_collection_and_is_passed_over() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 10).await;
        fall_silent(&cluster).await;
        let (folder, manifest) = (folder(&world), format!("{}/manifest", folder(&world)));
        let stall = world.store.trap_all(Mishap::Error, move |request| {
            request.verb == Verb::List && request.key.as_ref().trim_end_matches('/') == folder
        });
        pen.write_slowly(10).await;
        fall_silent(&cluster).await;
        wait_until_slots_are_collected(&cluster).await;
        assert!(world.inspect(&manifest).contains("searched_to: \"data/0"), "{}", world.inspect(&manifest));

        stall.release();
        cluster.add(Role::Query).await;
        assert_intact(&tree).await;
    });
}

/// The rows of every run go all over the archive's table, so its merges go one after another.
#[test]
fn an_archive_that_has_fallen_behind_catches_up_with_larger_merges() {
    stories(0..2, |world| async move {
        let settings = Settings { block_nodes: 2, file_bytes: 4096, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        world.store.faults.lock().latency_ms = 150;
        let write = async |_| {
            let mut pen = Pen::start(&tree, 10).await;
            for _ in 0..12 {
                pen.write(24).await;
            }
        };
        futures::future::join_all((0..8).map(write)).await;
        fall_silent(&cluster).await;
        assert_intact(&tree).await;
    });
}
