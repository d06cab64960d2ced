//! A log's newest slots come from its owner, and its end only from the store.

use std::sync::Arc;
use std::time::Duration;

use rootline_engine::Settings;
use rootline_sim::Tree;
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, World};

use crate::kit::*;

/// A log of 50 slots that is not merged, after some that are.
async fn long_tail(world: &Arc<World>, ingest_nodes: usize) -> (Arc<Tree>, Pen) {
    let (cluster, tree) = scene_with(world, [ingest_nodes, 1, 1], Settings::for_memory(256 << 20)).await;
    let mut pen = Pen::start(&tree, 5).await;
    fall_silent(&cluster).await;
    cluster.kill("compact-0");
    for _ in 0..50 {
        pen.write(5).await;
    }
    (tree, pen)
}

#[test]
fn a_fresh_leaf_takes_one_read_of_the_log_or_all_of_them_if_its_owner_is_frozen() {
    story(|world| async move {
        let (tree, pen) = long_tail(&world, 1).await;
        let restart = || async {
            tree.cluster.restart("query-0").await;
            wait(0.5).await;
        };
        let ids = [pen.leaf(), pen.leaf() - 200];
        let ask = || async { tree.common_ancestor("query-0", &ids).await.unwrap() };
        restart().await;
        let reads = reads_of(&world.store.requests_during(ask()).await, Object::Slot);
        assert!(reads <= 2, "{reads} reads");

        restart().await;
        tree.cluster.pause("ingest-0");
        let began = world.now();
        assert!(reads_of(&world.store.requests_during(ask()).await, Object::Slot) >= 50);
        assert!(world.now() - began < Duration::from_millis(300), "it took {:?}", world.now() - began);
    });
}

#[test]
fn a_slow_owner_is_waited_for_and_its_log_is_not_read() {
    story(|world| async move {
        let (tree, mut pen) = long_tail(&world, 1).await;
        pen.via.clone_from(&pen.owner);
        world.network.delays.lock().insert("query-0".into(), Duration::from_millis(75));
        let mut reads = Vec::new();
        for _ in 0..4 {
            for _ in 0..10 {
                pen.write(5).await;
            }
            let ask = async { tree.common_ancestor("query-0", &[pen.leaf(), pen.leaf() - 1]).await.unwrap() };
            let mut requests = world.store.requests_during(ask).await;
            requests.retain(|request| request.is_from("query-0"));
            reads.push(reads_of(&requests, Object::Slot));
            wait(0.3).await;
        }
        // At first it cannot be told from a frozen one.
        assert!(reads[0] >= 50 && reads[1..].iter().all(|&reads| reads < 10), "{reads:?}");
    });
}

#[test]
fn a_fresh_leaf_does_not_wait_for_the_half_slot_that_its_killed_owner_has_left() {
    story(|world| async move {
        let (tree, mut pen) = long_tail(&world, 1).await;
        tree.path("query-0", pen.leaf()).await.unwrap();
        let leaf = pen.write(5).await;
        let [_, others @ ..] = SlotKey::parse(world.commits().last().unwrap()).unwrap().next().keys();
        let _lost = world.store.trap_all(Mishap::Error, move |request| {
            request.is_from("ingest-0")
                && request.is_write()
                && others.iter().any(|key| key == request.key.as_ref())
        });
        let (slots, _unsaved) = (world.stored(Object::Slot).len(), pen.attempt("ingest-0", 5));
        wait(0.3).await;
        tree.cluster.kill("ingest-0");
        assert_eq!(world.stored(Object::Slot).len(), slots + 1);

        let began = world.now();
        tree.path("query-0", leaf).await.unwrap();
        assert!(world.now() - began < Duration::from_millis(200), "it took {:?}", world.now() - began);
    });
}

#[test]
fn a_replaced_owners_tail_hides_nothing_that_its_successor_saved() {
    story(|world| async move {
        let (tree, mut pen) = long_tail(&world, 2).await;
        tree.describe("query-0").await.unwrap();

        // The reader goes on asking the old owner: neither hears that it is replaced.
        let (deposed, successor) = (pen.owner.clone(), rival_of(&pen.owner));
        let _darkness = [&deposed, "query-0"].map(|node| {
            world.network.cut(node, &successor);
            world.network.cut(&successor, node);
            let node = node.to_owned();
            world.store.trap_all(Mishap::Error, move |request| {
                request.is_from(&node) && request.concerns(Object::Roster)
            })
        });
        pen.via.clone_from(&successor);
        let leaf = pen.write(5).await;
        assert_eq!(pen.owner, successor);
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 260);
        assert_eq!(tree.path("query-0", leaf).await.unwrap().nodes, 260);
    });
}

#[test]
fn a_slot_that_one_reader_has_shown_is_not_hidden_by_an_owner_that_awaits_its_reply() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 2, 0], Settings::for_memory(256 << 20)).await;
        let mut pen = Pen::start(&tree, 5).await;
        let reply = world.store.trap_all(Mishap::SlowReply, |request| request.writes(Object::Slot));
        let _unacknowledged = pen.attempt("ingest-0", 1);
        reply.sprung().await;
        wait(0.1).await;
        cluster.pause("ingest-0");
        assert_eq!(tree.describe("query-1").await.unwrap().nodes, 6);
        cluster.resume("ingest-0");
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 6);
    });
}
