//! `rootline recover` gives up only what follows a confirmed loss, and says truly what that is.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootline_engine::{Node, Recovered, Settings, recover};
use rootline_protocol::{Batch, Result, Role};
use rootline_sim::Tree;
use rootline_sim::layout::{Object, SlotKey, partition_at};
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Request, World};

use crate::kit::*;

fn counts(done: &Recovered) -> Vec<(u16, u64)> {
    done.given_up.iter().map(|end| (end.partition, end.readable_nodes)).collect()
}

/// A dry run, the recovery and the tree's record all give these counts, and the tree then has what the model has.
async fn assert_gives_up(tree: &Tree, expected: &[(u16, u64)]) {
    let cluster = &tree.cluster;
    let planned = cluster.command("dry-run", |environment| recover(environment, "main", true)).await.unwrap();
    let is_its_write = |request: &Request| request.is_from("dry-run") && request.is_write();
    assert!(!tree.world().store.history.lock().iter().any(is_its_write));
    let done = cluster.recover("main").await.unwrap();
    let shown = cluster.verify("main").await.unwrap().recoveries;
    let shown = shown.iter().map(|recovery| (recovery.partition, recovery.readable_nodes)).collect();
    assert_eq!([counts(&planned), counts(&done), shown], [expected; 3]);
    assert_eq!(done.problems, [""; 0]);
    assert_serves(tree).await;
}

async fn assert_serves(tree: &Tree) {
    *tree.cluster.settings.lock() = Settings::tiny();
    tree.cluster.restart_all().await;
    tree.cluster.add(Role::Compact).await;
    assert_intact(tree).await;
}

/// A stopped cluster's log, and a slot that two more with five nodes each follow.
async fn stopped_log(world: &Arc<World>, will_be_lost: bool) -> (Arc<Tree>, String) {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    let mut pen = Pen::start(&tree, 5).await;
    let kept = tree.model.lock().now();
    pen.write_alike(5, Some("key"), b"the events").await;
    let slot = world.commits().pop().unwrap();
    for _ in 0..2 {
        pen.write(5).await;
    }
    cluster.kill_all();
    wait(1.0).await;
    if will_be_lost {
        tree.model.lock().go_back_to(kept);
    }
    (tree, slot)
}

fn in_directory(slot: &mut [u8]) {
    slot[30] ^= 1;
}

fn in_last_frame(slot: &mut [u8]) {
    *slot.last_mut().unwrap() ^= 1;
}

fn damage(world: &World, key: &str, harm: fn(&mut [u8])) {
    world.store.bucket.lock().damage(key, |bytes| harm(bytes));
}

#[test]
fn the_nodes_behind_a_lost_or_damaged_slot_are_counted_and_set_aside() {
    for harm in [None, Some(in_last_frame as fn(&mut [u8])), Some(in_directory)] {
        stories(0..2, |world| async move {
            let (tree, slot) = stopped_log(&world, true).await;
            match harm {
                Some(harm) => world.copies_of(&slot).iter().for_each(|key| damage(&world, key, harm)),
                None => world.lose(&slot),
            }
            assert_gives_up(&tree, &[(0, 10)]).await;
            assert_eq!(world.stored(Object::SetAside).len(), 2 + usize::from(harm.is_some()));
        });
    }
}

#[test]
fn copies_that_are_damaged_in_different_places_cost_nothing() {
    stories(0..2, |world| async move {
        let (tree, slot) = stopped_log(&world, false).await;
        let copies = world.copies_of(&slot);
        damage(&world, &copies[0], in_last_frame);
        damage(&world, &copies[1], in_directory);
        assert_eq!(counts(&tree.cluster.recover("main").await.unwrap()), []);
        assert_eq!(tree.cluster.repair("main").await.unwrap().problems, [""; 0]);
        assert_serves(&tree).await;
    });
}

#[test]
fn a_slot_whose_reads_are_garbled_or_denied_is_not_given_up() {
    for is_denied in [false, true] {
        stories(0..2, |world| async move {
            let (tree, slot) = stopped_log(&world, false).await;
            let place = SlotKey::parse(&slot);
            let garbled = world.store.trap_all(Mishap::CorruptRead, move |request| {
                !is_denied && SlotKey::parse(request.key.as_ref()) == place
            });
            let denied = if is_denied { world.copies_of(&slot) } else { Vec::new() };
            world.store.bucket.lock().denied = denied;
            assert!(tree.cluster.recover("main").await.unwrap_err().is_retryable());
            garbled.release();
            world.store.bucket.lock().denied.clear();
            assert_gives_up(&tree, &[]).await;
        });
    }
}

#[test]
fn a_live_receipt_that_reads_badly_is_no_stray() {
    for is_damaged in [false, true] {
        stories(0..2, |world| async move {
            let (tree, _) = stopped_log(&world, false).await;
            let receipt = world.stored(Object::FolderSlot).remove(0);
            world.store.trap_next(Mishap::CorruptRead, |request| {
                request.reads(Object::FolderSlot) && request.range.is_none()
            });
            if is_damaged {
                damage(&world, &receipt, in_last_frame);
            }
            let done = tree.cluster.recover("main").await.unwrap();
            assert!(done.set_aside.is_empty() && done.problems.is_empty(), "{done:?}");
            assert!(world.inspect(&receipt).contains("kind: Receipt"));
        });
    }
}

#[test]
fn a_stray_is_moved_although_the_write_clashes() {
    stories(0..2, |world| async move {
        let (tree, slot) = stopped_log(&world, false).await;
        tree.cluster.restart_all().await;
        Pen::start(&tree, 5).await;
        tree.cluster.kill_all();
        world.lose(&slot);
        for _ in 0..2 {
            world.store.trap_next(Mishap::Clash, |request| request.writes(Object::FolderSlot));
        }
        assert_eq!(tree.cluster.recover("main").await.unwrap().set_aside.len(), 1);
        assert!(world.inspect(&world.stored(Object::FolderSlot).pop().unwrap()).contains("kind: Void"));
    });
}

#[test]
fn a_manifest_that_is_lost_or_has_gone_back_costs_no_append() {
    for is_lost in [true, false] {
        stories(0..2, |world| async move {
            let (tree, _) = stopped_log(&world, false).await;
            let key = world.stored(Object::Manifest).remove(0);
            let older = world.store.bucket.lock().get(&key).unwrap().1;
            for _ in 0..2 {
                tree.cluster.restart_all().await;
                Pen::start(&tree, 5).await;
            }
            tree.cluster.kill_all();
            wait(1.0).await;
            match is_lost {
                true => world.lose(&key),
                false => _ = world.store.bucket.lock().put(&key.into(), older, &Default::default(), 0),
            }
            assert_gives_up(&tree, &[]).await;
        });
    }
}

#[test]
fn a_restored_tree_that_has_been_merged_once_gets_its_lost_manifest_back() {
    stories(0..2, |world| async move {
        let (tree, _) = stopped_log(&world, false).await;
        let cluster = &tree.cluster;
        cluster.back_up("backup", "main").await.unwrap();
        lose_the_store(&tree).await;
        cluster.restore("main").await.unwrap();
        cluster.settings.lock().replica_lag = Duration::from_secs(900);
        cluster.restart_all().await;
        cluster.add(Role::Compact).await;
        Pen::start(&tree, 5).await.write_slowly(6).await;
        cluster.kill_all();
        wait(1.0).await;
        assert!(!world.stored(Object::Data).is_empty());
        world.lose(&world.stored(Object::Manifest)[0]);
        assert_eq!(cluster.repair("main").await.unwrap().problems, [""; 0]);
        assert_gives_up(&tree, &[]).await;
    });
}

#[test]
fn a_recovery_names_a_file_that_is_lost_or_damaged() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        cluster.kill_all();
        let file = world.stored(Object::Data).remove(0);
        damage(&world, &file, in_last_frame);
        for _ in 0..2 {
            let done = cluster.recover("main").await.unwrap();
            assert!(done.given_up.is_empty() && done.problems.concat().contains(&file), "{done:?}");
            world.lose(&file);
        }
    });
}

#[test]
fn a_repair_writes_the_lost_copy_of_an_opening_and_of_another_trees_slot() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await;
        Pen::start(&Tree::create(&cluster, "other", 1).await, 5).await;
        Pen::start(&tree, 5).await;
        cluster.kill_all();
        wait(1.0).await;
        let slots = world.slots();
        slots.iter().for_each(|key| world.store.bucket.lock().delete(key));
        assert_eq!(cluster.repair("main").await.unwrap().problems, [""; 0]);
        slots.iter().for_each(|slot| assert!(world.copies_of(slot).len() >= 2, "{slot}"));
    });
}

/// Pens in two partitions, which have different owners. Their epochs stay open.
async fn two_owners(world: &Arc<World>) -> (Arc<Tree>, Pen, Pen) {
    let settings = Settings { idle_after: Duration::from_secs(600), ..Settings::tiny() };
    let (cluster, tree) = scene_with(world, [2, 1, 0], settings).await;
    tree.grow_to(2).await;
    wait(2.0).await;
    let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
    parents.write(2).await;
    children.write(2).await;
    assert_ne!(parents.owner, children.owner);
    cluster.excuses_stops.store(true, Relaxed);
    (tree, parents, children)
}

/// Leaves a gap, and returns the last node behind it. The model and the pen forget those nodes.
async fn lose_a_slot_of(pen: &mut Pen) -> u64 {
    let (tree, tip) = (pen.tree.clone(), pen.tip);
    let model = tree.model.lock().clone();
    pen.write(1).await;
    let lost = slot_of(tree.world(), 0);
    pen.write_slowly(6).await;
    // Its owner has then stopped looking.
    wait(15.0).await;
    tree.world().lose(&lost);
    *tree.model.lock() = model;
    std::mem::replace(&mut pen.tip, tip).unwrap()
}

#[test]
fn a_slow_recovery_spares_the_children_of_nodes_that_came_after_another() {
    story(|world| async move {
        let (tree, mut parents, mut children) = two_owners(&world).await;
        let cluster = &tree.cluster;
        lose_a_slot_of(&mut parents).await;
        cluster.restart_all().await;
        let held = hold(&world, "slow", |request| {
            request.reads(Object::FolderSlot) && partition_at(request.key.as_ref()) == Some(1)
        });
        let process = rootline_sim::world::Process::new(&world, "slow");
        let slow = process.call(recover(process.environment(), "main", false));
        let _or_it_has_timed_out = tokio::join!(biased; slow, async {
            held.sprung().await;
            wait(1.0).await;
            assert_eq!(cluster.recover("main").await.unwrap().given_up.len(), 1);
            parents.reopen().await;
            children.reopen().await;
            children.tip = Some(parents.write(1).await);
            children.write(3).await;
            held.release();
        });
        assert_serves(&tree).await;
    });
}

#[test]
fn no_child_of_a_node_that_was_given_up_is_acknowledged() {
    for is_on_its_way in [false, true] {
        story(|world| async move {
            let (tree, mut parents, children) = two_owners(&world).await;
            let (cluster, given_up) = (&tree.cluster, lose_a_slot_of(&mut parents).await);
            let mut batch =
                Batch { first_id: children.leaf() + 1, parents: vec![Some(given_up)], ..Batch::default() };
            batch.payloads.push(None, []);
            let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
            let append = cluster.call(&children.owner, append);
            let recover = async { assert_eq!(counts(&cluster.recover("main").await.unwrap()), [(0, 60)]) };
            let appended: Result<()> = if is_on_its_way {
                let held = hold(&world, &children.owner, |request| request.writes(Object::Slot));
                let recover = async {
                    held.sprung().await;
                    recover.await;
                    held.release();
                };
                tokio::join!(biased; append, recover).0
            } else {
                recover.await;
                // The first attempt only meets a fence.
                pen_in(&tree, 1).await;
                append.await
            };
            appended.expect_err("its parent was given up");
            assert_serves(&tree).await;
        });
    }
}

#[test]
fn no_lost_fence_of_a_restored_log_costs_an_append() {
    for lost in 0..3 {
        stories(0..1, |world| async move {
            let (tree, _) = stopped_log(&world, false).await;
            let cluster = &tree.cluster;
            for is_restored in [false, true] {
                if is_restored {
                    cluster.back_up("backup", "main").await.unwrap();
                    lose_the_store(&tree).await;
                    cluster.restore("main").await.unwrap();
                }
                cluster.restart_all().await;
                Pen::start(&tree, 5).await;
            }
            cluster.kill_all();
            wait(1.0).await;
            let mut fences = world.stored(Object::FolderSlot);
            fences.retain(|key| world.inspect(key).contains("kind: Fence"));
            world.lose(&fences[lost]);
            assert_gives_up(&tree, &[]).await;
        });
    }
}
