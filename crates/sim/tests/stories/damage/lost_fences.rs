//! The store loses every copy of the fence that has ended an owner's log, and that owner has not heard of its successor.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rootline_engine::Settings;
use rootline_protocol::{NodeId, Result};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::world::{Verb, World};

use crate::kit::*;

/// A pen that writes through its owner, which has stopped reading the manifest, and one that writes through the other node.
async fn rivals(world: &Arc<World>) -> (Arc<Tree>, Pen, Pen) {
    let (_, tree) = scene_with(world, [2, 1, 1], Settings::for_memory(256 << 20)).await;
    let (mut old, mut new) = (Pen::start(&tree, 1).await, Pen::start(&tree, 1).await);
    (old.via, new.via) = (old.owner.clone(), rival_of(&old.owner));
    old.write_slowly(4).await;
    (tree, old, new)
}

fn lose_the_fence(world: &World) {
    let fence = world.stored(Object::Slot).into_iter().find(|key| world.is_fence(key));
    world.lose(&fence.expect("the log was fenced"));
}

/// The old owner may acknowledge a batch once it has taken the partition back.
async fn assert_kept(mut pen: Pen, ids: Range<NodeId>, appended: Result<String>) {
    if appended.is_err() {
        pen.send(ids).await;
    }
    assert_intact(&pen.tree).await;
}

#[test]
fn a_takeover_whose_fence_is_lost_before_its_seal_fences_the_log_again() {
    story(|world| async move {
        let (tree, mut old, mut new) = rivals(&world).await;
        let fence = hold(&world, &new.via, |request| request.writes(Object::Slot));
        let seal = hold(&world, &new.via, |request| request.writes(Object::Manifest));
        tree.cluster.kill("compact-0");
        let darkness = keep_in_the_dark(&world, &old.via);
        tokio::join!(biased; new.write(1), async {
            while fence.catches() == 0 {
                old.write(1).await;
            }
            fence.release();
            seal.sprung().await;
            lose_the_fence(&world);
            seal.release();
        });
        let late = old.number(1);
        let appended = tree.append(&old.via, late.clone()).await;
        darkness.release();
        assert_kept(old, late, appended).await;
    });
}

#[test]
fn a_write_that_outlasts_a_takeover_is_not_acknowledged_in_the_fences_place() {
    story(|world| async move {
        let (tree, mut old, mut new) = rivals(&world).await;
        let write = hold(&world, &old.via, |request| request.writes(Object::Slot));
        tree.cluster.kill("compact-0");
        let darkness = keep_in_the_dark(&world, &old.via);
        let late = old.number(1);
        let (appended, ()) = tokio::join!(biased; tree.append(&old.via, late.clone()), async {
            write.sprung().await;
            wait(2.0).await;
            new.write(1).await;
            lose_the_fence(&world);
            write.release();
        });
        darkness.release();
        assert_kept(old, late, appended).await;
    });
}

#[test]
fn an_owner_that_was_idle_during_a_takeover_acknowledges_nothing_in_the_fences_place() {
    story(|world| async move {
        let (tree, mut old, mut new) = rivals(&world).await;
        tree.cluster.kill("compact-0");
        let darkness = keep_in_the_dark(&world, &old.via);
        wait(2.0).await;
        new.write(1).await;
        lose_the_fence(&world);
        let late = old.number(1);
        let appended = tree.append(&old.via, late.clone()).await;
        darkness.release();
        assert_kept(old, late, appended).await;
    });
}

#[test]
fn an_owner_that_wakes_to_a_collected_log_outlives_the_loss_of_any_key_of_its_fence() {
    for copy in 0..3 {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [2, 1, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            let owner = pen.owner.clone();
            let look = hold(&world, &owner, |request| request.reads(Object::Slot));
            let append = pen.attempt(&owner, 5);
            look.sprung().await;
            cluster.pause(&owner);
            wait_until_presumed_dead().await;
            Pen::start(&tree, 5).await;
            wait_until_slots_are_collected(&cluster).await;
            let fences =
                Vec::from_iter(world.stored(Object::Slot).into_iter().filter(|key| world.is_fence(key)));
            assert_eq!(fences.len(), 3);
            world.store.bucket.lock().delete(&fences[copy]);
            look.release();
            cluster.resume(&owner);
            let _either_way = append.await;
            wait(10.0).await;
            rootline_sim::workload::read_back(&tree).await;
        });
    }
}

#[test]
fn a_receipt_that_comes_back_while_it_is_missed_stops_no_node() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
        let mut pen = Pen::start(&tree, 3).await;
        pen.via = "ingest-0".into();
        tree.path("query-0", pen.leaf()).await.unwrap();
        wait(10.0).await;
        for _epoch in 0..3 {
            pen.write(3).await;
            cluster.restart("ingest-0").await;
        }
        pen.write(3).await;
        wait(70.0).await;

        // The query node's view ends in the first epoch, and the second one's receipt says so.
        let (receipt, sound) =
            (world.stored(Object::FolderSlot).remove(1), world.store.bucket.lock().clone());
        world.lose(&receipt);
        let listings = AtomicUsize::new(0);
        let check = hold(&world, "query-0", move |request| {
            request.verb == Verb::List
                && request.key.as_ref().ends_with("/0/log")
                && listings.fetch_add(1, Relaxed) == 1
        });
        let (path, ()) = tokio::join!(biased; tree.path("query-0", pen.leaf()), async {
            check.sprung().await;
            let (key, bytes) = (receipt.as_str().into(), sound.get(&receipt).unwrap().1);
            world.store.bucket.lock().put(&key, bytes, &Default::default(), 0).unwrap();
            check.release();
        });
        assert!(path.is_ok() && !cluster.has_stopped("query-0"));
        assert_intact(&tree).await;
    });
}
