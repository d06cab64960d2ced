//! The store is put back to an older copy, or emptied, and not every node is stopped first.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, Format, NodeId, PathQuery, Result, Role};
use rootline_sim::layout::{Object, partition_folder};
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Bucket, Mishap, Verb, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// Appends with no check against the model, to which these nodes are only in doubt.
async fn append_unchecked(tree: &Tree, pen: &mut Pen) -> Result<()> {
    let ids = pen.number(2);
    let batch = tree.model.lock().batch(ids);
    tree.cluster.call("ingest-0", |node| async move { node.append("main", batch).await.map(drop) }).await
}

/// Asks with no check against the model, which has forgotten what was lost.
async fn path_unchecked(tree: &Tree, via: &str, leaf: NodeId) -> Result<()> {
    let path = |node: rootline_engine::Node| async move {
        node.path("main", leaf, PathQuery::default(), Format::Json).await.map(drop)
    };
    tree.cluster.call(via, path).await
}

/// A tree with one stream, and no compact node to merge its log.
async fn unmerged(world: &Arc<World>) -> (Arc<Tree>, Pen) {
    let (_, tree) = scene(world, [1, 2, 0]).await;
    let pen = Pen::start(&tree, 5).await;
    (tree, pen)
}

#[test]
fn an_owner_merges_nothing_from_memory_that_a_restore_has_lost() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 0], busy_logs()).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (backup, claim) =
            (Backup::of(&tree), hold(&world, "ingest-0", |request| request.writes(Object::Manifest)));
        while claim.catches() == 0 {
            keep_writing(&tree, &mut pen, 1).await;
        }
        backup.restore_unwitnessed(&tree);
        claim.release();
        wait(3.0).await;
        assert_eq!(world.stored(Object::Data), [""; 0]);
        assert!(!recover(&tree).await);
        cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_restored_tree_gives_out_no_id_again() {
    story(|world| async move {
        let settings = Settings { bank_streams: Settings::for_memory(0).bank_streams, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        let (backup, mut lost) = (Backup::of(&tree), Vec::<NodeId>::new());
        for _ in 0..4 {
            for _ in 0..10 {
                let pen = Pen::start(&tree, 5).await;
                assert!(!lost.iter().any(|id| id >> 32 == pen.stream >> 32), "{} again", pen.stream);
                lost.push(pen.leaf());
            }
            cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
            wait(1.0).await;
            backup.restore(&tree);
            cluster.restart_all().await;
        }
        for id in lost {
            tree.path("query-0", id).await.expect_err("a lost node");
        }
        assert_intact(&tree).await;
    });
}

#[test]
fn a_busy_owner_acknowledges_nothing_after_a_restore_and_a_recovery_keeps_the_copy() {
    story(|world| async move {
        let (tree, mut pen) = unmerged(&world).await;
        let backup = Backup::of(&tree);
        for _ in 0..4 {
            pen.write(5).await;
        }
        let model = tree.model.lock().clone();
        backup.restore_unwitnessed(&tree);

        *tree.model.lock() = model;
        pen.attempt("ingest-0", 5).await.unwrap().expect_err("no reader could find it");
        assert!(tree.cluster.has_stopped("ingest-0"));
        *tree.model.lock() = backup.1;
        recover(&tree).await;
        tree.cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
        Pen::start(&tree, 5).await.write_slowly(4).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn an_owner_whose_log_was_spared_takes_no_parent_that_was_lost() {
    story(|world| async move {
        let (tree, mut spared) = unmerged(&world).await;
        tree.grow_to(2).await;
        let mut other = pen_in(&tree, 1).await;
        let backup = Backup::of(&tree);
        other.write_slowly(10).await;
        let model = tree.model.lock().clone();
        backup.restore(&tree);

        *tree.model.lock() = model;
        spared.tip = other.tip;
        spared.attempt("ingest-0", 5).await.unwrap().expect_err("its parent is lost");
        assert!(tree.cluster.has_stopped("ingest-0"));
    });
}

#[test]
fn a_silent_owner_acknowledges_nothing_after_a_restore_that_has_spared_all_its_slots() {
    story(|world| async move {
        let (_, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
        let mut pen = Pen::start(&tree, 1).await;
        pen.write_slowly(6).await;
        let raise = hold(&world, "ingest-0", |request| request.writes(Object::Witness));
        while raise.catches() == 0 {
            pen.write(1).await;
        }
        let backup = Backup::of(&tree);
        raise.release();
        wait(1.0).await;
        backup.restore(&tree);
        append_unchecked(&tree, &mut pen).await.expect_err("the store has gone back");
    });
}

#[test]
fn a_node_that_sleeps_through_a_restore_stops_however_far_the_tree_has_come_since() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 2, 1]).await;
        Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        let backup = Backup::of(&tree);
        let lost = Pen::start(&tree, 20).await.leaf();
        fall_silent(&cluster).await;
        tree.path("query-1", lost).await.unwrap();
        wait(1.0).await;
        cluster.pause("query-1");

        backup.restore(&tree);
        for name in ["ingest-0", "query-0", "compact-0"] {
            cluster.restart(name).await;
        }
        let mut pen = Pen::start(&tree, 5).await;
        pen.write_slowly(30).await;
        cluster.resume("query-1");
        for leaf in [lost, pen.leaf()] {
            assert!(path_unchecked(&tree, "query-1", leaf).await.unwrap_err().is_retryable());
        }
        assert!(cluster.has_stopped("query-1"));
        assert_intact(&tree).await;
    });
}

#[test]
fn a_reader_does_not_join_a_new_log_to_the_slots_that_were_lost() {
    story(|world| async move {
        let (tree, mut pen) = unmerged(&world).await;
        let backup = Backup::of(&tree);
        pen.write_slowly(4).await;
        tree.describe("query-1").await.unwrap();

        backup.restore_unwitnessed(&tree);
        tree.cluster.restart("ingest-0").await;
        Pen::start(&tree, 5).await.write_slowly(6).await;
        tree.describe("query-1").await.expect_err("it would count the lost nodes");
        assert!(tree.cluster.has_stopped("query-1"));
    });
}

#[test]
fn a_node_stops_when_a_manifest_or_a_descriptor_goes_back() {
    for grows in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 2, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            fall_silent(&cluster).await;
            let backup = Backup::of(&tree);
            if grows {
                tree.grow_to(2).await
            } else {
                pen.write_slowly(2).await
            }
            fall_silent(&cluster).await;
            tree.describe("query-1").await.unwrap();

            backup.restore_unwitnessed(&tree);
            tree.describe("query-1").await.expect_err("it would describe what was lost");
            assert!(cluster.has_stopped("query-1"));
        });
    }
}

#[test]
fn every_node_in_use_stops_within_seconds_of_the_store_being_emptied() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        pen.write_slowly(4).await;
        let leaf = pen.leaf();
        tree.path("query-0", leaf).await.unwrap();
        cluster.excuses_stops.store(true, Ordering::Relaxed);
        *world.store.bucket.lock() = Bucket::default();

        tree.open_stream("ingest-0").await.expect_err("the tree is gone");
        wait(5.0).await;
        path_unchecked(&tree, "query-0", leaf).await.expect_err("the tree is gone");
        assert!(cluster.named(|_| true).iter().all(|name| cluster.has_stopped(name)));
    });
}

#[test]
fn a_takeover_leaves_no_trace_of_a_name_in_a_copy_from_before_the_tree() {
    story(|world| async move {
        let cluster = rootline_sim::Cluster::start(&world, Settings::tiny(), [1, 1, 0]).await;
        wait(2.0).await;
        let copy = world.store.bucket.lock().clone();
        let tree = Tree::create(&cluster, "main", 1).await;
        wait(6.0).await;
        tree.describe("ingest-0").await.unwrap();
        cluster.excuses_stops.store(true, Ordering::Relaxed);
        *world.store.bucket.lock() = copy;

        let open = |node: Node| async move { node.open_stream("main").await.map(drop) };
        cluster.call("ingest-0", open).await.expect_err("the tree is gone");
        wait(1.0).await;
        assert_eq!(world.stored(Object::UsedName), [""; 0]);
    });
}

#[test]
fn the_witness_of_a_node_that_has_ended_is_deleted_after_a_week() {
    stories(0..1, |world| async move {
        let (cluster, _) = scene(&world, [1, 1, 0]).await;
        let mut bucket = world.store.bucket.lock().clone();
        let bytes = bucket.get(&world.stored(Object::Witness)[0]).unwrap().1;
        for days in [6, 8] {
            let (key, then) = (format!("witnesses/{days}"), world.unix_ms() - days * 86_400_000);
            bucket.put(&key.into(), bytes.clone(), &Default::default(), then).unwrap();
        }
        *world.store.bucket.lock() = bucket;
        cluster.restart("query-0").await;
        wait(1.0).await;
        assert!(exists(&world, "witnesses/6") && !exists(&world, "witnesses/8"));
    });
}

#[test]
fn a_new_reader_takes_no_lost_slot_from_an_owner_that_has_not_noticed_the_restore() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        cluster.kill("compact-0");
        let backup = Backup::of(&tree);
        let lost = pen.write(5).await;
        backup.restore_unwitnessed(&tree);
        cluster.restart("query-0").await;
        wait(0.5).await;
        let ask =
            |node: rootline_engine::Node| async move { node.common_ancestor("main", &[lost, lost]).await };
        let refusal = cluster.call("query-0", ask).await.expect_err("a lost node");
        assert_eq!(refusal.code, rootline_protocol::Code::UnknownNode);
    });
}

#[test]
fn a_running_reader_takes_no_lost_piece_of_an_open_epoch_from_its_owner() {
    story(|world| async move {
        let (tree, mut pen) = unmerged(&world).await;
        tree.describe("query-1").await.unwrap();
        wait(1.5).await;
        let (backup, lost) = (Backup::of(&tree), pen.write(5).await);
        backup.restore_unwitnessed(&tree);
        *tree.cluster.excuses_corrupt.lock() = true;
        let refusal = path_unchecked(&tree, "query-1", lost).await.expect_err("a lost node");
        assert!(matches!(refusal.code, Code::UnknownNode | Code::Corrupt), "{refusal}");
    });
}

#[test]
fn a_node_that_starts_after_a_restore_is_not_stopped_by_the_roster_of_one_that_has_not_noticed() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let backup = Backup::of(&tree);
        wait(10.0).await;
        let unaware = hold(&world, "ingest-0", |request| request.concerns(Object::Roster));
        wait(0.1).await;
        backup.restore(&tree);
        cluster.restart("query-0").await;
        wait(10.0).await;
        assert!(unaware.catches() > 0 && !cluster.has_stopped("query-0"));
        cluster.kill("ingest-0");
        unaware.release();
        cluster.restart("ingest-0").await;
        Pen::start(&tree, 5).await;
    });
}

/// What follows every restore: the tree is what the copy held, and it grows past all that the lost one left.
async fn assert_recovers(tree: &Arc<Tree>, backup: Backup) {
    tree.cluster.kill_all();
    *tree.model.lock() = backup.1;
    recover(tree).await;
    // A delete may have taken one copy of a slot.
    assert_eq!(tree.cluster.repair("main").await.unwrap().problems, [""; 0]);

    let number = |key: &String| u64::from_str_radix(key.rsplit('/').next().unwrap(), 16).unwrap();
    let last = |object| tree.world().stored(object).iter().map(number).max().unwrap_or(0);
    let (last_slot, last_file) = (last(Object::Slot), last(Object::Data));
    let mut pen = Pen::start(tree, 1).await;
    let takeovers = receipts(tree.world());
    for _ in 0..last_slot {
        pen.write(1).await;
    }
    assert_eq!(receipts(tree.world()), takeovers, "a stray has cost the owner its partition");
    // A file that a lost job had on its way is collected once the jobs have passed its number.
    while last(Object::Data) >> 20 <= last_file >> 20 {
        pen.write_slowly(1).await;
    }
    assert_intact(tree).await;
}

/// The owner is killed as soon as it notices, and the store changes under its requests with no error.
#[test]
fn a_restore_under_a_busy_owner_leaves_the_copy_and_no_late_acknowledgement() {
    for (age, is_witnessed) in [(1.3, false), (1.3, true), (6.0, true)] {
        let left_strays = &std::sync::atomic::AtomicBool::new(false);
        stories(0..12, |world| async move {
            let (_, tree) = scene(&world, [1, 1, 1]).await;
            let mut pens = [Pen::start(&tree, 5).await, Pen::start(&tree, 5).await];
            let (backup, restored) =
                (Backup::of(&tree), world.now().as_secs_f64() + age + world.dice.roll(0.0..0.1));
            let write = pens.iter_mut().map(async |pen| {
                loop {
                    let began = world.now().as_secs_f64();
                    if append_unchecked(&tree, pen).await.is_err() {
                        return tree.cluster.kill("ingest-0");
                    }
                    assert!(
                        began <= restored + 0.002,
                        "an append that came after the restore is acknowledged"
                    );
                }
            });
            let restore = async {
                wait(restored - world.now().as_secs_f64()).await;
                let model = tree.model.lock().clone();
                if is_witnessed {
                    backup.restore(&tree)
                } else {
                    backup.restore_unwitnessed(&tree)
                }
                *tree.model.lock() = model;
                world.commits().len()
            };
            let (_, in_copy) = futures::join!(join_all(write), restore);
            left_strays.fetch_or(world.commits().len() > in_copy, Ordering::Relaxed);
            assert_recovers(&tree, backup).await;
        });
        assert!(left_strays.load(Ordering::Relaxed), "no write landed past the restored log's end");
    }
}

/// The write lands after its owner has found the slots before it, so the next commit finds it in the store.
#[test]
fn a_write_that_a_restore_overtakes_carries_no_later_acknowledgement() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        fall_silent(&tree.cluster).await;
        let (backup, began) = (Backup::of(&tree), world.now());
        // A manifest that went back would tell.
        tree.cluster.pause("compact-0");
        while (world.now() - began).as_secs_f64() < 1.2 {
            append_unchecked(&tree, &mut pen).await.unwrap();
        }
        let write = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
        let overtake = async {
            write.sprung().await;
            wait(0.1).await;
            let model = tree.model.lock().clone();
            backup.restore_unwitnessed(&tree);
            *tree.model.lock() = model;
            write.release();
        };
        let (_lost_with_the_rest, ()) = futures::join!(append_unchecked(&tree, &mut pen), overtake);
        append_unchecked(&tree, &mut pen).await.expect_err("no reader could find it");
        assert_recovers(&tree, backup).await;
    });
}

/// Its slot vouches for lost ones, unless the write is not repeated.
#[test]
fn a_restore_under_the_write_of_a_quiet_owner_costs_no_node_of_the_copy() {
    for (batches, mishap) in [(2, Mishap::Error), (12, Mishap::SlowRequest), (1, Mishap::SlowRequest)] {
        story(|world| async move {
            let (_, tree) = scene(&world, [1, 1, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            let backup = Backup::of(&tree);
            pen.write_slowly(batches).await;
            let write = world.store.trap_all(mishap, |request| request.writes(Object::Slot));
            let overtake = async {
                write.sprung().await;
                // With the error, the store is down between the two.
                world.store.faults.lock().outage = mishap == Mishap::Error;
                wait(0.1).await;
                match mishap {
                    Mishap::Error => backup.restore_unwitnessed(&tree),
                    _ => backup.restore(&tree),
                }
                world.store.faults.lock().outage = false;
                write.release();
            };
            let _lost_or_refused = futures::join!(append_unchecked(&tree, &mut pen), overtake);
            assert_recovers(&tree, backup).await;
        });
    }
}

#[test]
fn a_delete_that_an_outage_has_held_up_spares_the_copy() {
    story(|world| async move {
        let settings = Settings { collection_grace: std::time::Duration::from_secs(12), ..Settings::tiny() };
        let (_, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::start(&tree, 5).await;
        let backup = Backup::of(&tree);
        let deletes = world.store.trap_all(Mishap::Error, |request| {
            request.verb == Verb::Delete && request.concerns(Object::Slot)
        });
        while deletes.catches() == 0 {
            pen.write_slowly(1).await;
        }
        world.store.faults.lock().outage = true;
        wait(1.0).await;
        backup.restore(&tree);
        deletes.release();
        world.store.faults.lock().outage = false;
        wait(1.0).await;
        assert_recovers(&tree, backup).await;
    });
}

/// A node that slept through the restore writes to a slot that the new log has filled, or is about to.
#[test]
fn a_lost_owners_write_neither_joins_the_new_log_nor_replaces_its_slots() {
    for new_batches in 0..6 {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            let mut lost = Pen::start(&tree, 5).await;
            fall_silent(&cluster).await;
            cluster.pause("compact-0");
            let backup = Backup::of(&tree);
            for _ in 0..5 {
                lost.write(2).await;
            }
            let write = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
            let go_on = async {
                write.sprung().await;
                cluster.pause("ingest-0");
                backup.restore_unwitnessed(&tree);
                cluster.restart("query-0").await;
                cluster.restart("compact-0").await;
                cluster.add(Role::Ingest).await;
                wait_until_presumed_dead().await;
                cluster.pause("compact-0");
                let mut pen = Pen::start(&tree, 2).await;
                for _ in 0..new_batches {
                    pen.write(2).await;
                }
                write.release();
                wait(0.1).await;
                cluster.resume("ingest-0");
                wait(0.5).await;
                cluster.kill("ingest-0");
                tree.describe("query-0").await.unwrap();
                cluster.resume("compact-0");
                pen.write_slowly(5).await;
            };
            let _lost_or_refused = futures::join!(append_unchecked(&tree, &mut lost), go_on);
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_hole_in_a_busy_log_gives_corrupt() {
    story(|world| async move {
        let (tree, mut pen) = unmerged(&world).await;
        for _ in 0..80 {
            pen.write(1).await;
        }
        let commits = world.commits();
        let hole = &commits[commits.len() - 4];
        world.lose(hole);
        *tree.cluster.excuses_corrupt.lock() = true;
        tree.cluster.restart_all().await;
        let refusal = tree.describe("query-0").await.unwrap_err();
        assert!(refusal.code == Code::Corrupt && refusal.message.contains(hole), "{refusal}");
    });
}

#[test]
fn a_node_whose_cache_holds_a_lost_node_stops_within_seconds_although_it_reads_nothing() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 2, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        cluster.pause("compact-0");
        let backup = Backup::of(&tree);
        let lost = pen.write(5).await;
        tree.path("query-1", lost).await.unwrap();
        backup.restore_unwitnessed(&tree);
        wait(7.0).await;
        path_unchecked(&tree, "query-1", lost).await.expect_err("a lost node");
    });
}

/// Its manifest's version and floor have passed those that the node knows.
#[test]
fn a_node_takes_no_manifest_of_another_history() {
    for takeovers in [1, 3] {
        story(|world| async move {
            let settings = Settings { idle_after: std::time::Duration::from_secs(600), ..Settings::tiny() };
            let (cluster, tree) = scene_with(&world, [1, 2, 1], settings).await;
            let mut pen = Pen::start(&tree, 5).await;
            fall_silent(&cluster).await;
            let backup = Backup::of(&tree);
            pen.write_slowly(3).await;
            fall_silent(&cluster).await;
            tree.describe("query-1").await.unwrap();
            fall_silent(&cluster).await;

            backup.restore_unwitnessed(&tree);
            for name in ["query-0", "compact-0"] {
                cluster.restart(name).await;
            }
            for _ in 0..takeovers {
                cluster.restart("ingest-0").await;
                Pen::start(&tree, 5).await.write_slowly(6).await;
            }
            fall_silent(&cluster).await;
            tree.describe("query-1").await.expect_err("it has the lost files' names in its caches");
            assert!(cluster.has_stopped("query-1"));
        });
    }
}

#[test]
fn a_token_holds_for_ever_if_its_appends_were_kept_and_never_again_if_they_were_lost() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 1).await;
        let root = pen.leaf();
        for _ in 0..3 {
            pen.tip = Some(root);
            pen.write_alike(2, None, b"step").await;
        }
        let kept = tokens(&tree, root).await;
        fall_silent(&cluster).await;
        let backup = Backup::of(&tree);
        pen.write_slowly(4).await;
        let lost = tokens(&tree, root).await;

        cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
        wait(1.0).await;
        backup.restore(&tree);
        for _ in 0..4 {
            cluster.restart_all().await;
            for has_grown in [false, true] {
                assert!(kept().await.iter().all(Result::is_ok));
                for reply in lost().await {
                    assert_eq!(reply.unwrap_err().code, Code::BadRequest);
                }
                if !has_grown {
                    Pen::start(&tree, 5).await.write_slowly(4).await;
                }
            }
        }
    });
}

/// The witnesses show nothing, and the child's own log is spared.
#[test]
fn no_cache_gives_a_parent_that_a_restore_has_lost() {
    for owners in [1, 2] {
        story(|world| async move {
            let (_, tree) = scene(&world, [owners, 1, 0]).await;
            tree.grow_to(2).await;
            wait(2.0).await;
            let (mut spared, mut other) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
            spared.write(5).await;
            other.write(5).await;
            assert_eq!(spared.owner == other.owner, owners == 1);
            wait(6.0).await;
            let backup = Backup::of(&tree);
            spared.tip = Some(other.write(5).await);
            let model = tree.model.lock().clone();
            backup.restore_unwitnessed(&tree);

            // The child's slot is written beside the look for its parent.
            *tree.cluster.excuses_corrupt.lock() = true;
            *tree.model.lock() = model;
            let ids = spared.number(2);
            let batch = tree.model.lock().batch(ids);
            let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
            tree.cluster.call(&spared.owner, append).await.expect_err("its parent is lost");
        });
    }
}

#[test]
fn a_node_forgets_what_it_has_cached_of_a_tree_with_the_tree() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 2, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        let backup = Backup::of(&tree);
        let lost = pen.write(5).await;
        fall_silent(&cluster).await;
        tree.path("query-1", lost).await.unwrap();
        wait(3.0 * Settings::tiny().idle_after.as_secs_f64()).await;

        backup.restore_unwitnessed(&tree);
        for name in ["ingest-0", "query-0", "compact-0"] {
            cluster.restart(name).await;
        }
        assert_eq!(path_unchecked(&tree, "query-1", lost).await.unwrap_err().code, Code::UnknownNode);
    });
}

#[test]
fn nothing_is_acknowledged_in_a_partition_or_a_tree_that_a_short_restore_has_lost() {
    for name in ["main", "new"] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            let (copy, partitions) = (Backup::of(&tree), tree.describe("query-0").await.unwrap().partitions);
            let grow = |node: Node| async move {
                node.create_tree(name, Some(8)).await?;
                node.describe_tree(name).await
            };
            assert!(partitions < 8);
            cluster.call("ingest-0", grow).await.unwrap();
            copy.restore_unwitnessed(&tree);
            let open = |_| cluster.call("ingest-0", |node| async move { node.open_stream(name).await });
            let opened = join_all((0..8).map(open)).await.into_iter().flatten().count();
            assert!(
                opened <= usize::from(partitions) * usize::from(name == "main"),
                "{opened} streams were opened"
            );
        });
    }
}

#[test]
fn a_name_that_was_written_into_a_restored_copy_gives_a_stream_that_takes_appends() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let open = |node: Node| async move { Ok(node.open_named_stream("main", "job").await?.value) };
        let (copy, offer) =
            (Backup::of(&tree), hold(&world, "ingest-0", |request| request.writes(Object::StreamName)));
        let _either_way = tokio::join!(biased; cluster.call("ingest-0", open), async {
            offer.sprung().await;
            copy.restore_unwitnessed(&tree);
            offer.release();
        });
        assert_eq!(world.stored(Object::StreamName).len(), 1);
        cluster.restart("ingest-0").await;
        let first_id = persist(|| cluster.call("ingest-0", open)).await.unwrap();
        assert_eq!(cluster.call("query-0", open).await, Ok(first_id));
        let seal = |node: Node| async move { node.seal("main", first_id).await.map(drop) };
        cluster.call("ingest-0", seal).await.expect("the stream was never opened");
    });
}

#[test]
fn a_drop_that_an_outage_has_held_up_closes_no_log_of_the_copy() {
    story(|world| async move {
        let (tree, _) = unmerged(&world).await;
        let copy = Backup::of(&tree);
        let outage = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Manifest));
        let drop_it = tree.cluster.call("query-0", |node| async move { node.drop_tree("main", None).await });
        let (dropped, ()) = tokio::join!(biased; drop_it, async {
            outage.sprung().await;
            copy.restore_unwitnessed(&tree);
            wait(0.3).await;
            outage.release();
        });
        dropped.expect_err("the tree is live");
        tree.cluster.add(Role::Compact).await;
        tree.cluster.restart_all().await;
        Pen::start(&tree, 5).await;
        assert_intact(&tree).await;
    });
}

/// The listing shows what a recovery has left in a lost receipt's place, and the manifest that is read after it has merged
/// the receipt that has replaced that. It is listed as large as a stray commit of an earlier format.
#[test]
fn a_search_for_orphans_spares_the_receipt_that_has_replaced_a_stray() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (backup, tip) = (Backup::of(&tree), pen.tip);
        cluster.restart("ingest-0").await;
        pen.write(5).await;
        let stray = world.stored(Object::FolderSlot).pop().unwrap();
        let bytes = world.store.bucket.lock().get(&stray).unwrap().1;
        cluster.kill_all();
        backup.restore(&tree);
        world.store.bucket.lock().put(&stray.as_str().into(), bytes, &Default::default(), 0).unwrap();
        assert!(recover(&tree).await);
        pen.tip = tip;

        let folder = partition_folder(&stray);
        let listing = world.store.trap_all(Mishap::SlowReply, move |request| {
            request.verb == Verb::List && request.key.as_ref() == folder
        });
        world.store.bucket.lock().damage(&stray, |bytes| bytes.extend([0; 1000]));
        cluster.add(Role::Compact).await;
        listing.sprung().await;
        wait(0.1).await;
        world.store.bucket.lock().damage(&stray, |bytes| bytes.truncate(bytes.len() - 1000));
        pen.reopen().await;
        pen.write(5).await;
        assert!(world.inspect(&stray).contains("kind: Receipt"));
        cluster.restart("ingest-0").await;
        pen.write(5).await;
        while !world.commits().is_empty() {
            wait(0.1).await;
        }
        listing.release();
        fall_silent(&cluster).await;
        assert!(exists(&world, &stray), "the receipt was collected");
        assert_intact(&tree).await;
    });
}
