//! A write lands in a dropped tree after that was emptied, or in a live one after its file was collected.

use std::time::Duration;

use rootline_engine::Settings;
use rootline_protocol::Role;
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, fall_silent};
use rootline_sim::world::{Mishap, Verb};

use crate::kit::*;

/// Its nodes wait for a write until the tree is empty.
fn patient() -> Settings {
    Settings { store_deadline: Duration::from_secs(30), ..Settings::tiny() }
}

/// Any two small runs are merged, whatever their sizes, so a log's first file is sure to become garbage.
fn merging_all() -> Settings {
    Settings { smallest_tier_bytes: 1 << 20, ..patient() }
}

#[test]
fn a_merges_late_file_is_collected_although_its_node_is_killed() {
    for is_still_retired in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene_with(&world, [1, 1, 1], patient()).await;
            let upload = hold(&world, "compact-0", |request| request.writes(Object::Data));
            Pen::start(&tree, 5).await;
            let file = upload.sprung().await.key;
            // The collector's last step before it forgets the incarnation.
            let listing = hold(&world, "compact-0", move |request| {
                is_still_retired && request.verb == Verb::List && is_tree(&request.key)
            });
            tree.drop_tree().await;
            wait(10.0).await;
            assert!(world.commits().is_empty() && (listing.catches() > 0) == is_still_retired);

            upload.release();
            wait(2.0).await;
            listing.release();
            wait(0.5).await;
            cluster.restart("compact-0").await;
            wait(70.0).await;
            assert!(!exists(&world, &file));
            assert_no_garbage(&cluster, &[]).await;
        });
    }
}

fn is_tree(folder: impl AsRef<str>) -> bool {
    matches!(Vec::from_iter(folder.as_ref().split_terminator('/'))[..], ["trees", _])
}

#[test]
fn a_late_receipt_is_all_that_a_dropped_tree_keeps_of_its_commit() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 0], patient()).await;
        *cluster.settings.lock() = Settings::tiny();
        let write = hold(&world, "ingest-0", |request| request.writes(Object::FolderSlot));
        let opener = tree.clone();
        world.spawn(async move { opener.open_stream("query-0").await });
        let record = write.sprung().await.key;
        tree.drop_tree().await;
        cluster.add(Role::Compact).await;
        // By then all earlier nudges have had their effect.
        wait(25.0).await;
        write.release();
        wait(0.5).await;
        assert!(exists(&world, &record));
        wait(100.0).await;
        assert_eq!(world.slots(), [""; 0]);
        assert_no_garbage(&cluster, &[]).await;
    });
}

#[test]
fn a_write_that_its_copy_has_overtaken_is_collected_again() {
    for object in [Object::Slot, Object::Data] {
        story(|world| async move {
            // As by default, a tree stays open for longer than a request.
            let settings = Settings { idle_after: Duration::from_secs(120), ..merging_all() };
            let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
            let mut pen = Pen::open(&tree, "query-0").await;
            pen.write_alike(5, None, b"first").await;
            fall_silent(&cluster).await;
            let first = world.store.trap_next(Mishap::SlowRequest, move |request| request.writes(object));
            pen.write_alike(5, None, b"merged with the first").await;
            first.sprung().await;
            pen.write_slowly(12).await;
            fall_silent(&cluster).await;
            let file = first.sprung().await.key;
            assert!(!exists(&world, &file));

            first.release();
            world.store.all_writes_landed().await;
            wait(0.001).await;
            assert!(exists(&world, &file));
            // A slot goes with the rest of its log.
            wait(if object == Object::Slot { 125.0 } else { 0.0 }).await;
            fall_silent(&cluster).await;
            assert!(!exists(&world, &file));
            assert_no_garbage(&cluster, &[&tree]).await;
        });
    }
}

#[test]
fn a_write_that_lands_just_after_the_last_listing_for_orphans_is_collected() {
    land_after_the_last_listing(false);
}

#[test]
fn a_late_write_is_collected_although_every_listing_was_held() {
    land_after_the_last_listing(true);
}

fn land_after_the_last_listing(holds_every_listing: bool) {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], patient()).await;
        // The first two runs are of one size, so they are merged.
        let mut pen = Pen::open(&tree, "query-0").await;
        pen.write_alike(5, None, b"first").await;
        fall_silent(&cluster).await;
        let first = world.store.trap_next(Mishap::SlowRequest, |request| request.writes(Object::Data));
        let hold_listings = || {
            // A watermark is created only after a listing of its own.
            let site = world.clone();
            world.store.trap_all(Mishap::SlowReply, move |request| {
                request.verb == Verb::List
                    && request.key.filename() == Some("0")
                    && (holds_every_listing || !site.stored(Object::Watermark).is_empty())
            })
        };
        let earlier = hold_listings();
        pen.write_alike(5, None, b"second").await;
        let file = first.sprung().await.key;
        pen.write_slowly(12).await;
        wait(5.0).await;
        let listing = hold_listings();
        earlier.release();
        listing.sprung().await;
        wait(2.0).await;
        assert!(!exists(&world, &file));

        first.release();
        wait(3.0).await;
        listing.release();
        wait(10.0).await;
        assert!(!exists(&world, &file), "it waits for other work in the partition");
        fall_silent(&cluster).await;
        assert_no_garbage(&cluster, &[&tree]).await;
    });
}
