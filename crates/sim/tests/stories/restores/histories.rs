//! The store, or one manifest, goes back under the jobs and the collector. What they have in hand harms no copy.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use rootline_engine::Settings;
use rootline_protocol::{Code, Role};
use rootline_sim::Tree;
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::workload::{assert_no_garbage, fall_silent, read_back};
use rootline_sim::world::{Mishap, Request, Trap, Verb, World};

use crate::kit::*;

/// Garbage waits as long as it does in production.
async fn with_grace(world: &Arc<World>) -> (Arc<Tree>, Pen) {
    let settings = Settings { collection_grace: Duration::from_secs(12), ..Settings::tiny() };
    let (_, tree) = scene_with(world, [1, 1, 1], settings).await;
    let pen = Pen::start(&tree, 5).await;
    (tree, pen)
}

fn bytes_at(world: &World, key: &str) -> Bytes {
    world.store.bucket.lock().get(key).unwrap().1
}

fn put(world: &World, key: &str, bytes: Bytes) {
    world.store.bucket.lock().put(&key.into(), bytes, &Default::default(), world.unix_ms()).unwrap();
}

/// Holds the compact node's writes of this object, after so many.
fn hold_write(world: &World, object: Object, earlier: usize) -> Trap {
    let writes = AtomicUsize::new(0);
    hold(world, "compact-0", move |request| request.writes(object) && writes.fetch_add(1, Relaxed) >= earlier)
}

/// The collectors get no warning from their witnesses, and are left alone with the copy until its deletes are due.
async fn assert_spares(tree: &Tree, copy: Backup) {
    tree.cluster.kill("query-0");
    copy.restore_unwitnessed(tree);
    wait(20.0).await;
    assert_intact(tree).await;
}

#[test]
fn no_garbage_is_deleted_from_a_copy_that_needs_it() {
    story(|world| async move {
        let (tree, _) = with_grace(&world).await;
        let (copy, slots) = (Backup::of(&tree), world.commits());
        wait(11.0).await;
        assert!(
            !world.stored(Object::Data).is_empty()
                && world.commits().is_empty()
                && slots.iter().all(|slot| exists(&world, slot))
        );
        assert_spares(&tree, copy).await;
    });
}

#[test]
fn no_orphan_is_deleted_from_a_copy_that_needs_it() {
    story(|world| async move {
        let (tree, _) = with_grace(&world).await;
        let (copy, slot) = (Backup::of(&tree), world.commits().pop().unwrap());
        let late_write = bytes_at(&world, &slot);
        wait(60.0).await;
        assert!(!exists(&world, &slot));
        put(&world, &slot, late_write);
        let search = hold(&world, "compact-0", |request| {
            request.verb == Verb::List && request.key.filename() == Some("0")
        });
        tree.cluster.restart("compact-0").await;
        search.sprung().await;
        search.release();
        wait(11.8).await;
        assert!(exists(&world, &slot));
        assert_spares(&tree, copy).await;
    });
}

#[test]
fn a_copy_from_before_a_drop_is_not_emptied() {
    story(|world| async move {
        let (tree, _) = with_grace(&world).await;
        wait(60.0).await;
        let copy = Backup::of(&tree);
        drop_unchecked(&tree).await;
        wait(11.0).await;
        assert!(world.inspect(&world.stored(Object::Manifest)[0]).contains("closed: true"));
        assert_spares(&tree, copy).await;
    });
}

#[test]
fn a_copy_from_before_a_drop_is_not_closed_by_a_write_that_was_on_its_way() {
    for earlier in 0..2 {
        story(|world| async move {
            let (tree, _) = with_grace(&world).await;
            wait(60.0).await;
            let (copy, writes) = (Backup::of(&tree), AtomicUsize::new(0));
            let write = world.store.trap_all(Mishap::SlowRequest, move |request| {
                request.writes(Object::Manifest) && writes.fetch_add(1, Relaxed) >= earlier
            });
            let drop_it =
                tree.cluster.call("ingest-0", |node| async move { node.drop_tree("main", None).await });
            let _failed = tokio::join!(biased; drop_it, async {
                write.sprung().await;
                write.release();
                assert_spares(&tree, copy).await;
            });
        });
    }
}

/// The store goes back before each of the collector's reads in turn, while none of its writes is on the way.
#[test]
fn a_copy_from_before_a_drop_loses_nothing_at_any_step_of_the_collection() {
    for earlier in 0..16 {
        stories(0..1, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            let open = |node: rootline_engine::Node| async move { node.open_named_stream("main", "a").await };
            cluster.call("query-0", open).await.unwrap();
            Pen::start(&tree, 5).await;
            wait_until_slots_are_collected(&cluster).await;
            fall_silent(&cluster).await;
            let stored = || [Object::Data, Object::StreamName].map(|object| world.stored(object));
            let (copy, kept, reads) = (Backup::of(&tree), stored(), AtomicUsize::new(0));
            let read = hold(&world, "compact-0", move |request| {
                matches!(request.verb, Verb::Get | Verb::List)
                    && request.key.as_ref().starts_with("trees/")
                    && reads.fetch_add(1, Relaxed) >= earlier
            });
            cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
            wait(3.0).await;
            assert!(earlier > 0 || read.catches() > 0);
            copy.restore_unwitnessed(&tree);
            read.release();
            wait(20.0).await;
            assert_eq!(stored(), kept, "after {earlier} reads");
            assert_intact(&tree).await;
        });
    }
}

/// The model is to go on holding the tree.
async fn drop_unchecked(tree: &Tree) {
    tree.cluster.call("ingest-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
}

#[test]
fn a_watermark_that_was_on_its_way_does_not_make_a_copy_corrupt() {
    for earlier in 0..2 {
        story(|world| async move {
            let (tree, _) = with_grace(&world).await;
            let (copy, write) = (Backup::of(&tree), hold_write(&world, Object::Watermark, earlier));
            tree.cluster.restart("ingest-0").await;
            write.sprung().await;
            write.release();
            assert_spares(&tree, copy).await;
        });
    }
}

/// The compact node sleeps in its first merge while the store loses the claim, and the others go on with a new one.
async fn outlive_a_job(world: &Arc<World>, upload: Mishap) -> Arc<Tree> {
    let (cluster, tree) = scene(world, [1, 1, 1]).await;
    let claim = hold_write(world, Object::Manifest, 0);
    let mut pen = Pen::start(&tree, 5).await;
    claim.sprung().await;
    let copy = Backup::of(&tree);
    let is_upload = |request: &Request| request.is_from("compact-0") && request.writes(Object::Data);
    let upload = world.store.trap_all(upload, is_upload);
    claim.release();
    upload.sprung().await;
    cluster.pause("compact-0");
    copy.restore_unwitnessed(&tree);
    for name in ["ingest-0", "query-0"] {
        cluster.restart(name).await;
    }
    pen.write(5).await;
    cluster.add(Role::Compact).await;
    wait(30.0).await;
    assert!(world.commits().is_empty());
    wait_until_slots_are_collected(&cluster).await;
    upload.release();
    tree
}

#[test]
fn an_upload_of_a_lost_job_replaces_no_file() {
    story(|world| async move {
        let tree = outlive_a_job(&world, Mishap::SlowRequest).await;
        wait(1.0).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn the_garbage_of_a_lost_job_holds_no_live_file() {
    story(|world| async move {
        let tree = outlive_a_job(&world, Mishap::Error).await;
        let files = world.stored(Object::Data);
        tree.cluster.resume("compact-0");
        wait(30.0).await;
        files.iter().for_each(|file| assert!(exists(&world, file), "{file} was deleted"));
        assert_intact(&tree).await;
    });
}

/// Returns the manifest's key and its newest version.
async fn put_back_an_older_manifest(world: &Arc<World>) -> (Arc<Tree>, Pen, String, Bytes) {
    let (cluster, tree) = scene(world, [1, 1, 1]).await;
    let mut pen = Pen::start(&tree, 5).await;
    fall_silent(&cluster).await;
    let key = world.stored(Object::Manifest).remove(0);
    let older = bytes_at(world, &key);
    pen.write(5).await;
    fall_silent(&cluster).await;
    let newest = bytes_at(world, &key);
    *cluster.excuses_corrupt.lock() = true;
    put(world, &key, older);
    cluster.restart_all().await;
    (tree, pen, key, newest)
}

#[test]
fn a_manifest_that_has_gone_back_gives_corrupt_and_takes_no_append() {
    story(|world| async move {
        let (tree, mut pen, key, newest) = put_back_an_older_manifest(&world).await;
        let (leaf, batch) = (pen.leaf(), pen.number(5));
        let refusals = [
            tree.describe("query-0").await.unwrap_err(),
            tree.path("query-0", leaf).await.unwrap_err(),
            tree.append("ingest-0", batch.clone()).await.unwrap_err(),
        ];
        for error in refusals {
            assert!(error.code == Code::Corrupt && error.message.contains(&key), "{error:?}");
        }
        assert!(tree.cluster.verify(tree.name).await.unwrap().problems[0].contains(&key));
        wait(30.0).await;
        put(&world, &key, newest);
        pen.send(batch).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_tree_whose_manifest_has_gone_back_can_be_dropped() {
    story(|world| async move {
        let (tree, ..) = put_back_an_older_manifest(&world).await;
        tree.drop_tree().await;
        fall_silent(&tree.cluster).await;
        assert_no_garbage(&tree.cluster, &[]).await;
        assert_eq!(world.stored(Object::Watermark), [""; 0]);
    });
}

#[test]
fn a_manifest_that_is_begun_again_gives_no_files_name_again() {
    story(|world| async move {
        let (tree, _) = with_grace(&world).await;
        wait(3.0).await;
        let (cluster, file) = (&tree.cluster, world.stored(Object::Data).remove(0));
        let bytes = bytes_at(&world, &file);
        ["ingest-0", "compact-0"].iter().for_each(|name| cluster.kill(name));
        let manifest = world.stored(Object::Manifest).remove(0);
        world.store.bucket.lock().delete(&manifest);
        cluster.restart("query-0").await;
        cluster.restart("ingest-0").await;
        Pen::start(&tree, 5).await;
        cluster.restart("compact-0").await;
        wait(8.0).await;
        assert_eq!(bytes_at(&world, &file), bytes);
        assert!(world.stored(Object::Data).len() > 1, "the new log was not merged");
        read_back(&tree).await;
    });
}

/// A backup of format 3 has left no old fence, and no watermark.
#[test]
fn a_lost_manifest_gives_corrupt_although_only_its_files_are_left() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        wait(20.0).await;
        *cluster.excuses_corrupt.lock() = true;
        cluster.excuses_stops.store(true, Relaxed);
        let lost = [Object::Manifest, Object::Watermark, Object::Slot, Object::FolderSlot]
            .map(|object| world.stored(object));
        lost.concat().iter().for_each(|key| world.store.bucket.lock().delete(key));
        cluster.restart_all().await;
        assert_eq!(tree.describe("query-0").await.unwrap_err().code, Code::Corrupt);
    });
}

#[test]
fn a_job_whose_upload_a_restore_has_lost_is_not_published() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let upload = hold_write(&world, Object::Data, 0);
        Pen::start(&tree, 5).await;
        upload.sprung().await;
        let copy = Backup::of(&tree);
        let publish = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Manifest));
        upload.release();
        publish.sprung().await;
        wait(0.005).await;
        copy.restore_unwitnessed(&tree);
        wait(0.5).await;
        publish.release();
        wait(20.0).await;
        assert_intact(&tree).await;
    });
}

/// The store then has the same bytes as one that has lost all but a run's file.
/// All nodes are down.
async fn empty_copy_with_a_late_upload(world: &Arc<World>) -> Arc<Tree> {
    let (cluster, tree) = scene(world, [1, 1, 1]).await;
    let (copy, upload) = (Backup::of(&tree), hold_write(world, Object::Data, 0));
    Pen::start(&tree, 5).await;
    let file = upload.sprung().await.key;
    cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
    wait(1.0).await;
    copy.restore_unwitnessed(&tree);
    upload.release();
    wait(1.0).await;
    assert!(exists(world, &file));
    tree
}

/// A known issue: the file may as well be all that is left of a partition, and a repair gives nothing up.
#[test]
#[should_panic(expected = "the repair has left")]
fn a_repair_mends_a_copy_from_before_the_first_append_in_which_an_upload_has_landed() {
    story(|world| async move {
        let cluster = &empty_copy_with_a_late_upload(&world).await.cluster;
        *cluster.excuses_corrupt.lock() = true;
        let problems = cluster.repair("main").await.map(|found| found.problems);
        assert!(problems.as_ref().is_ok_and(Vec::is_empty), "the repair has left {problems:?}");
    });
}

#[test]
fn an_upload_that_lands_in_a_copy_from_before_the_first_append_takes_a_recovery() {
    story(|world| async move {
        let tree = empty_copy_with_a_late_upload(&world).await;
        assert!(recover(&tree).await);
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 0);
        Pen::start(&tree, 5).await.write_slowly(4).await;
        assert_intact(&tree).await;
    });
}

/// The first copies are deleted a pass before the second.
#[test]
fn a_delete_of_slots_that_a_restore_overtakes_costs_no_node() {
    for copy_number in 0..2 {
        story(|world| async move {
            let (tree, mut pen) = with_grace(&world).await;
            let (cluster, copy) = (&tree.cluster, Backup::of(&tree));
            let deletes = world.store.trap_all(Mishap::SlowRequest, move |request| {
                request.verb == Verb::Delete
                    && SlotKey::parse(request.key.as_ref())
                        .is_some_and(|slot| slot.keys()[copy_number] == request.key.as_ref())
            });
            pen.write_slowly(8).await;
            deletes.sprung().await;
            wait(0.1).await;
            cluster.kill_all();
            copy.restore_unwitnessed(&tree);
            deletes.release();
            wait(1.0).await;
            cluster.restart_all().await;
            assert_eq!(tree.describe("query-0").await.unwrap().nodes, 5);
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_delete_of_a_runs_file_that_a_restore_overtakes_gives_corrupt_and_no_smaller_tree() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        let leaf = pen.write_alike(2, None, b"first").await;
        fall_silent(&cluster).await;
        let (copy, files) = (Backup::of(&tree), world.stored(Object::Data));
        let deletes = hold(&world, "compact-0", move |request| {
            request.verb == Verb::Delete && files.contains(&request.key.to_string())
        });
        pen.write_alike(2, None, b"merged with the first").await;
        let file = deletes.sprung().await.key;
        cluster.kill_all();
        copy.restore_unwitnessed(&tree);
        deletes.release();
        wait(1.0).await;
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart_all().await;

        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 2);
        let problems = cluster.verify("main").await.unwrap().problems;
        assert!(problems.iter().any(|problem| problem.contains(file.as_ref())), "{problems:?}");
        assert_eq!(tree.path("query-0", leaf).await.unwrap_err().code, Code::Corrupt);
    });
}

/// The store goes back just after the collector has deleted one of the keys of a dead node's last slots.
#[test]
fn a_collector_that_has_emptied_a_log_spares_a_copy_that_needs_it() {
    for passes in 0..4 {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            Pen::start(&tree, 5).await;
            let (copy, slot) = (Backup::of(&tree), world.commits().pop().unwrap());
            cluster.restart("ingest-0").await;
            cluster.add(Role::Compact).await;
            while exists(&world, &slot) {
                wait(0.01).await;
            }
            wait(0.2 + 0.5 * f64::from(passes)).await;
            cluster.kill("query-0");
            copy.restore_unwitnessed(&tree);
            wait(20.0).await;
            cluster.restart_all().await;
            assert_eq!(tree.describe("query-0").await.unwrap().nodes, 5);
        });
    }
}
