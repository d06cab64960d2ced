//! A partition loses its manifest while its logs still hold every piece.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use object_store::PutMode;
use rootline_engine::Settings;
use rootline_protocol::{Code, Role, SearchQuery};
use rootline_sim::Tree;
use rootline_sim::layout::{Object, SlotKey, partition_folder};
use rootline_sim::workload::{assert_verified, fall_silent, read_back};
use rootline_sim::world::{Mishap, Request, Verb, World};

use crate::kit::*;
use crate::shared_logs::lose;

fn lose_the_manifest(world: &World) -> String {
    world.stored(Object::Manifest).pop().inspect(|key| world.lose(key)).unwrap()
}

/// Its owner dies before it has written the receipt, or any piece.
async fn add_an_empty_epoch(tree: &Arc<Tree>) {
    let (world, cluster, tree) = (tree.world(), &tree.cluster, tree.clone());
    cluster.restart("ingest-0").await;
    let receipt = world.store.trap_all(Mishap::Error, |request| request.writes(Object::FolderSlot));
    world.spawn(async move { tree.open_stream("ingest-0").await });
    receipt.sprung().await;
    cluster.restart("ingest-0").await;
    receipt.release();
}

#[test]
fn a_manifest_that_is_lost_before_its_first_merge_costs_nothing_and_stops_nobody() {
    for (has_epochs, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            let mut pen = Pen::start(&tree, 5).await;
            if has_epochs {
                add_an_empty_epoch(&tree).await;
                pen.write(5).await;
                wait(15.0).await;
                pen.write(5).await;
            }
            tree.describe("query-0").await.unwrap();
            lose_the_manifest(&world);
            if is_restarted {
                cluster.restart_all().await;
            }
            read_back(&tree).await;
            pen.write_slowly(3).await;
            cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_manifest_that_is_lost_before_anything_is_collected_is_written_again_by_nodes_and_commands() {
    for mender in ["nodes", "repair", "recover"] {
        story(|world| async move {
            let settings = Settings { replica_lag: Duration::from_secs(900), ..Settings::tiny() };
            let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
            Pen::start(&tree, 5).await.write_slowly(4).await;
            assert!(!world.stored(Object::Data).is_empty());
            cluster.kill_all();
            wait(1.0).await;
            lose_the_manifest(&world);
            match mender {
                "repair" => assert_eq!(cluster.repair("main").await.unwrap().problems, [""; 0]),
                "recover" => assert!(cluster.recover("main").await.unwrap().given_up.is_empty()),
                _ => {}
            }
            *cluster.settings.lock() = Settings::tiny();
            assert_intact(&tree).await;
        });
    }
}

/// The pieces that it reads again have been merged and collected anew by then.
#[test]
fn a_node_that_is_slow_to_follow_a_manifest_that_was_written_again_does_not_stop() {
    story(|world| async move {
        let [collection_grace, store_deadline] = [5, 60].map(Duration::from_secs);
        let settings = Settings { collection_grace, store_deadline, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 2, 1], settings).await;
        let mut pen = Pen::start(&tree, 5).await;
        pen.write_slowly(4).await;
        tree.describe("query-1").await.unwrap();
        let first = world.stored(Object::Slot).remove(0);
        let reads = hold(&world, "query-1", |request| {
            SlotKey::parse(request.key.as_ref()).is_some_and(|slot| slot.number < 3)
        });
        // So that nobody merges yet, and no owner has the pieces in memory.
        ["ingest-0", "compact-0"].iter().for_each(|node| cluster.kill(node));
        lose_the_manifest(&world);
        tree.describe("query-0").await.unwrap();
        let asked = cluster.clone();
        world.spawn(async move {
            asked.call("query-1", |node| async move { node.describe_tree("main").await }).await
        });
        reads.sprung().await;
        for node in ["ingest-0", "compact-0"] {
            cluster.restart(node).await;
        }
        while !world.copies_of(&first).is_empty() {
            pen.write_slowly(1).await;
        }
        reads.release();
        wait(5.0).await;
        tree.describe("query-1").await.unwrap();
        tree.path("query-1", pen.leaf()).await.unwrap();
        assert_intact(&tree).await;
    });
}

/// A known issue: the manifest has then gone back to its first version, as in an older copy of the store.
#[test]
#[should_panic(expected = "has lost a write")]
fn a_late_first_write_in_a_lost_manifests_place_stops_nobody() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let late = world.store.trap_next(Mishap::LandsLate, |request| request.writes(Object::Manifest));
        Pen::start(&tree, 5).await;
        *cluster.excuses_corrupt.lock() = true;
        lose_the_manifest(&world);
        late.release();
        wait(0.1).await;
        let _right_or_corrupt = tree.describe("ingest-0").await;
        wait(5.0).await;
    });
}

/// A known issue: the manifest was made when the logs still had every piece, and its version is higher than any watermark.
#[test]
#[should_panic(expected = "a stale manifest has taken the place")]
fn a_late_rebuild_in_a_manifest_that_is_lost_again_is_not_taken_for_the_newest() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        cluster.kill("ingest-0");
        let late = hold(&world, "query-0", |request| request.writes(Object::Manifest));
        let (copy, key) = (copy_of(&world), lose_the_manifest(&world));
        let asker = tree.clone();
        world.spawn(async move { asker.describe("query-0").await });
        late.sprung().await;
        cluster.kill("query-0");
        let put = |bytes| {
            world.store.bucket.lock().put(&key.as_str().into(), bytes, &PutMode::Overwrite, world.unix_ms())
        };
        put(copy.get(&key).unwrap().1).unwrap();
        cluster.add(Role::Compact).await;
        cluster.restart("ingest-0").await;
        pen.via = "ingest-0".into();
        pen.write(5).await;
        wait_until_slots_are_collected(&cluster).await;
        cluster.kill_all();

        lose_the_manifest(&world);
        late.release();
        world.store.all_writes_landed().await;
        let problems = cluster.verify("main").await.unwrap().problems;
        let is_named = problems.iter().any(|problem| problem.contains(&key));
        assert!(is_named, "a stale manifest has taken the place of the lost one: {problems:?}");
    });
}

#[test]
fn no_child_is_missed_while_a_lost_manifest_is_written_again() {
    story(|world| async move {
        let settings = Settings { collection_grace: Duration::from_secs(600), ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::start(&tree, 1).await;
        let root = pen.leaf();
        for _ in 0..30 {
            pen.tip = Some(root);
            pen.write(1).await;
        }
        wait(3.0).await;
        ["ingest-0", "compact-0"].iter().for_each(|node| cluster.kill(node));
        tree.describe("query-0").await.unwrap();
        lose_the_manifest(&world);
        let filter = &Default::default();
        rootline_sim::persist(|| tree.children(root, filter, 100)).await.unwrap();
    });
}

/// It counts its garbage from the start again.
#[test]
fn the_garbage_of_a_manifest_that_was_written_again_is_collected() {
    for later_batches in [4, 6, 9] {
        story(|world| async move {
            let settings = Settings { collection_grace: Duration::from_secs(30), ..Settings::tiny() };
            let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
            let mut pen = Pen::start(&tree, 5).await;
            pen.write_slowly(30).await;
            wait(2.0).await;
            lose_the_manifest(&world);
            pen.write_slowly(later_batches).await;
            wait(200.0).await;
            fall_silent(&cluster).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_manifest_that_is_put_back_while_a_node_sets_out_to_write_it_again_stops_nobody() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await;
        tree.describe("query-0").await.unwrap();
        cluster.kill("ingest-0");
        let sound = world.store.bucket.lock().clone();
        let key = lose_the_manifest(&world);
        // The second listing of the manifest is the rebuilding's.
        let (folder, listings) = (partition_folder(&key), AtomicUsize::new(0));
        let listing = hold(&world, "query-0", move |request| {
            request.verb == Verb::List
                && request.key.as_ref() == folder
                && listings.fetch_add(1, Relaxed) == 1
        });
        let asked = tree.clone();
        let asked = world.spawn(async move { asked.describe("query-0").await.map(drop) });
        listing.sprung().await;
        let bytes = sound.get(&key).unwrap().1;
        world.store.bucket.lock().put(&key.into(), bytes, &PutMode::Create, world.unix_ms()).unwrap();
        listing.release();
        assert_eq!(asked.await.unwrap(), Ok(()));
    });
}

/// Nor is a dropped tree's written again.
#[test]
fn no_lost_manifest_ends_a_node() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 2, 1]).await;
        Pen::start(&tree, 5).await;
        tree.describe("query-1").await.unwrap();
        // It keeps the log from being collected.
        let _deletes = world.store.trap_all(Mishap::Error, |request| {
            request.concerns(Object::Slot) && request.is_write() && !request.writes(Object::Slot)
        });
        let read = hold(&world, "query-1", |request| request.reads(Object::Manifest));
        let asked = cluster.clone();
        world.spawn(async move {
            asked.call("query-1", |node| async move { node.describe_tree("main").await }).await
        });
        read.sprung().await;
        tree.drop_tree().await;
        wait(3.0).await;
        world.stored(Object::Watermark).iter().for_each(|key| world.lose(key));
        let key = lose_the_manifest(&world);
        read.release();
        wait(5.0).await;
        assert!(!exists(&world, &key) || world.inspect(&key).contains("closed: true"));
    });
}

#[test]
fn a_manifest_that_is_lost_before_its_dropped_tree_is_collected_stops_nobody() {
    for is_read_before_it_is_closed in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            Pen::start(&tree, 5).await;
            tree.describe("query-0").await.unwrap();
            let collector = hold(&world, "compact-0", |request| request.concerns(Object::Manifest));
            tree.drop_tree().await;
            let readers =
                ["ingest-0", "query-0"].map(|node| hold(&world, node, |it| it.reads(Object::Manifest)));
            let closing = hold(&world, "compact-0", move |request| {
                is_read_before_it_is_closed
                    && request.verb == Verb::Swap
                    && request.concerns(Object::Manifest)
            });
            world.stored(Object::Watermark).iter().for_each(|key| world.lose(key));
            let key = lose_the_manifest(&world);
            collector.release();
            while !exists(&world, &key) {
                wait(0.05).await;
            }
            wait(0.2).await;
            readers.iter().for_each(|reader| reader.release());
            wait(3.0).await;
            closing.release();
            fall_silent(&cluster).await;
            assert!(world.inspect(&key).contains("closed: true"));
        });
    }
}

#[test]
fn a_manifest_that_is_lost_at_any_step_of_a_drop_stops_nobody() {
    for step in 0..8 {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            Pen::start(&tree, 5).await;
            tree.describe("query-0").await.unwrap();
            *cluster.excuses_corrupt.lock() = true;
            let requests = AtomicUsize::new(0);
            let held = world.store.trap_all(Mishap::SlowRequest, move |request| {
                request.concerns(Object::Manifest) && requests.fetch_add(1, Relaxed) >= step
            });
            let lose = async {
                held.sprung().await;
                lose_the_manifest(&world);
                held.release();
            };
            tokio::join!(biased; tree.drop_tree(), lose);
            fall_silent(&cluster).await;
        });
    }
}

/// While it has slots to delete, it reads the manifests of all its epochs at each pass.
#[test]
fn nor_does_it_stop_the_collector_of_its_owners_log() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let _deletes = world.store.trap_all(Mishap::Error, |request| {
            request.concerns(Object::Slot) && request.is_write() && !request.writes(Object::Slot)
        });
        Pen::start(&tree, 5).await.write_slowly(8).await;
        let key = world.stored(Object::Manifest).remove(0);
        let is_it = {
            let key = key.clone();
            move |request: &Request| request.key.as_ref() == key
        };
        let mut other = Pen::start(&Tree::create(&cluster, "other", 1).await, 1).await;
        let collector = hold(&world, "compact-0", is_it.clone());
        tree.drop_tree().await;
        other.write_slowly(4).await;
        let look = hold(&world, "ingest-0", is_it);
        look.sprung().await;
        world.lose(&key);
        collector.release();
        while !exists(&world, &key) || !world.inspect(&key).contains("closed: true") {
            wait(0.05).await;
        }
        look.release();
        other.write_slowly(4).await;
    });
}

#[test]
fn a_manifest_that_goes_back_to_before_an_empty_epoch_hides_no_later_one() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let key = world.stored(Object::Manifest).remove(0);
        let stored = || world.store.bucket.lock().get(&key).unwrap().1;
        let put = |bytes| world.store.bucket.lock().put(&key.as_str().into(), bytes, &Default::default(), 0);
        let older = stored();
        add_an_empty_epoch(&tree).await;
        pen.write(5).await;
        cluster.kill_all();
        let newer = stored();
        put(older).unwrap();

        *cluster.excuses_corrupt.lock() = true;
        cluster.restart("query-0").await;
        assert_eq!(tree.describe("query-0").await.unwrap_err().code, Code::Corrupt);
        put(newer).unwrap();
        assert_verified(&tree).await;
    });
}

#[test]
fn a_receipt_that_lands_after_its_manifest_was_written_again_loses_no_append_and_is_no_damage() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        cluster.restart("ingest-0").await;
        let receipt = hold(&world, "ingest-0", |request| request.writes(Object::FolderSlot));
        let batch = pen.number(5);
        tokio::join!(biased; pen.send(batch), async {
            receipt.sprung().await;
            wait(0.1).await;
            let key = lose_the_manifest(&world);
            tree.describe("query-0").await.unwrap();
            assert!(exists(&world, key));
            receipt.release();
        });
        cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

/// Its owner dies before any write but the opening has landed. With `has_a_piece`, only the receipts are missing.
async fn add_an_epoch_with_no_receipt(tree: &Arc<Tree>, has_a_piece: bool) {
    let (world, cluster, opener) = (tree.world(), &tree.cluster, tree.clone());
    cluster.restart("ingest-0").await;
    let old_slots = world.slots();
    let receipts = world.store.trap_all(Mishap::Error, |request| request.writes(Object::FolderSlot));
    let piece = world.store.trap_all(Mishap::Error, move |request| {
        let is_of_a_new_log = old_slots.iter().all(|slot| !request.concerns_log_of(slot));
        let follows_the_opening = SlotKey::parse(request.key.as_ref()).is_some_and(|slot| slot.number > 0);
        !has_a_piece && request.is_write() && is_of_a_new_log && follows_the_opening
    });
    world.spawn(async move { opener.open_stream("ingest-0").await });
    receipts.sprung().await;
    wait(0.2).await;
    cluster.kill("ingest-0");
    [receipts, piece].iter().for_each(|trap| trap.release());
}

#[test]
fn a_lost_manifest_is_written_again_past_any_epochs_that_have_only_their_openings() {
    for have_pieces in [&[false, true][..], &[false, false, true], &[true, false, true, false]] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            let mut pen = Pen::start(&tree, 5).await;
            for &has_a_piece in have_pieces {
                add_an_epoch_with_no_receipt(&tree, has_a_piece).await;
            }
            assert_eq!(receipts(&world), 1);
            lose_the_manifest(&world);
            cluster.restart_all().await;
            pen.write(5).await;
            cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

/// The first owner may only be paused, and the repair ends its epoch in the manifest.
#[test]
fn a_repair_that_adds_lost_epochs_to_a_manifest_fences_the_owner_before_them() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (key, copy) = (world.stored(Object::Manifest).remove(0), copy_of(&world));
        add_an_epoch(&mut pen).await;
        cluster.kill_all();
        let fences =
            || Vec::from_iter(world.stored(Object::Slot).into_iter().filter(|key| world.is_fence(key)));
        fences().iter().for_each(|fence| world.lose(fence));
        let older = copy.get(&key).unwrap().1;
        world.store.bucket.lock().put(&key.into(), older, &PutMode::Overwrite, world.unix_ms()).unwrap();
        assert_eq!(cluster.repair("main").await.unwrap().problems, [""; 0]);
        assert!(!fences().is_empty(), "the first owner's log is open");
    });
}

#[test]
fn a_token_outlives_an_epoch_without_commits_that_a_rebuilt_manifest_lacks() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await;
        let old_log = world.commits().pop().unwrap();
        cluster.restart("ingest-0").await;
        // A new log's first slot has only the opening.
        let commit = world.store.trap_all(Mishap::Error, move |request| {
            request.writes(Object::FolderSlot)
                || request.is_write()
                    && !request.concerns_log_of(&old_log)
                    && SlotKey::parse(request.key.as_ref()).is_some_and(|slot| slot.number > 0)
        });
        let opener = tree.clone();
        world.spawn(async move { opener.open_stream("ingest-0").await });
        commit.sprung().await;
        cluster.kill("ingest-0");
        commit.release();

        let search = |since| {
            cluster.call("query-0", |node| async move {
                node.search("main", SearchQuery { since, ..SearchQuery::default() }).await
            })
        };
        let token = search(None).await.unwrap().since.unwrap();
        lose_the_manifest(&world);
        cluster.restart_all().await;
        Pen::start(&tree, 1).await;
        search(Some(token)).await.unwrap();
    });
}

/// Returns the keys of the slot with its opening.
async fn add_an_epoch(pen: &mut Pen) -> Vec<String> {
    let (tree, earlier) = (pen.tree.clone(), pen.tree.world().slots());
    tree.cluster.restart("ingest-0").await;
    pen.write(5).await;
    tree.describe("query-0").await.unwrap();
    let is_opening = |key: &String| !earlier.contains(key) && SlotKey::parse(key).unwrap().number == 0;
    tree.world().copies_of(&tree.world().slots().into_iter().find(is_opening).unwrap())
}

#[test]
fn a_manifest_that_is_lost_with_the_newest_receipts_is_written_again_with_their_epochs() {
    for (lost, is_restarted) in [(1, true), (1, false), (2, true), (2, false)] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            let mut pen = Pen::start(&tree, 5).await;
            add_an_epoch(&mut pen).await;
            add_an_epoch(&mut pen).await;
            world.stored(Object::FolderSlot).iter().rev().take(lost).for_each(|receipt| world.lose(receipt));
            lose_the_manifest(&world);
            if is_restarted {
                cluster.restart_all().await;
            }
            read_back(&tree).await;
            pen.write(5).await;
            cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_lost_manifest_whose_epochs_are_in_doubt_hides_none_and_ends_no_node() {
    for is_restarted in [true, false] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            let mut pen = Pen::start(&tree, 5).await;
            let opening = add_an_epoch(&mut pen).await;
            let put_back = lose(
                &world,
                [&world.stored(Object::FolderSlot)[1..], &world.stored(Object::Manifest), &opening].concat(),
            );
            *cluster.excuses_corrupt.lock() = true;
            if is_restarted {
                cluster.restart_all().await;
            }
            assert_eq!(tree.describe("query-0").await.unwrap_err().code, Code::Corrupt);
            wait(10.0).await;
            put_back();
            pen.write(5).await;
            cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

/// A known issue: only a closed manifest allows a delete, and the collector takes a refusal for an empty folder.
#[test]
#[should_panic(expected = "a dropped tree's files stay")]
fn a_dropped_tree_is_emptied_although_its_closed_manifest_is_lost() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        *cluster.excuses_corrupt.lock() = true;
        let folder = world.stored(Object::Manifest).remove(0).replace("/manifest", "");
        let listing = hold(&world, "compact-0", move |request| {
            request.verb == Verb::List && request.key.as_ref() == folder
        });
        tree.drop_tree().await;
        listing.sprung().await;
        lose_the_manifest(&world);
        listing.release();
        fall_silent(&cluster).await;
        assert_eq!(world.stored(Object::Data), [""; 0], "a dropped tree's files stay");
    });
}

/// A known issue: it takes the manifest for written, so its absence then looks like an older copy of the store.
#[test]
#[should_panic(expected = "has lost a write")]
fn a_manifest_that_is_lost_again_during_its_repair_stops_nobody() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await;
        tree.describe("query-0").await.unwrap();
        cluster.kill("ingest-0");
        *cluster.excuses_corrupt.lock() = true;
        let repair = world.store.trap_next(Mishap::SlowReply, |request| request.writes(Object::Manifest));
        lose_the_manifest(&world);
        let lose_again = async {
            repair.sprung().await;
            wait(0.015).await;
            lose_the_manifest(&world);
            repair.release();
        };
        let _right_or_corrupt = tokio::join!(biased; tree.describe("query-0"), lose_again);
        wait(5.0).await;
    });
}
