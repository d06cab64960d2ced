//! The store denies or garbles objects that it has. Calls get a retryable error, and nothing is given up or deleted.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rootline_engine::Settings;
use rootline_sim::layout::{Object, is_log};
use rootline_sim::world::{Mishap, Request, Verb, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// A tree with runs, unmerged slots and no running owner.
async fn abandoned_tree(world: &Arc<World>, is_merged: bool) -> (Arc<Tree>, Pen) {
    let (cluster, tree) = scene(world, [1, 1, 1]).await;
    if !is_merged {
        cluster.drain("compact-0").await;
    }
    let mut pen = Pen::start(&tree, 5).await;
    if is_merged {
        pen.write_slowly(6).await;
        cluster.drain("compact-0").await;
    }
    wait(2.0).await;
    for _ in 0..4 {
        pen.write(2).await;
    }
    cluster.kill_all();
    cluster.restart("query-0").await;
    (tree, pen)
}

/// The checked client refuses a wrong answer or a `corrupt`, and the cluster a node that stops.
async fn assert_nothing_is_final(tree: &Tree, pen: &Pen) {
    let cluster = &tree.cluster;
    let outcomes = [
        tree.describe("query-0").await.map(drop),
        tree.path("query-0", pen.leaf()).await.map(drop),
        cluster.verify("main").await.map(|found| assert_eq!(found.problems, [""; 0])),
        cluster.recover("main").await.map(|done| assert!(done.given_up.is_empty(), "{done:?}")),
    ];
    assert!(outcomes.iter().any(Result::is_err), "nothing has met the fault");
    for error in outcomes.into_iter().filter_map(Result::err) {
        assert!(error.is_retryable(), "{error}");
    }
}

const CASES: [(Object, bool); 5] = [
    (Object::Slot, false),
    (Object::Slot, true),
    (Object::Manifest, false),
    (Object::Manifest, true),
    (Object::Data, true),
];

#[test]
fn a_denied_object_is_not_lost() {
    for (sort, is_merged) in CASES {
        stories(0..2, |world| async move {
            let (tree, pen) = abandoned_tree(&world, is_merged).await;
            let denied = world.stored(sort);
            world.store.bucket.lock().denied = denied;
            assert_nothing_is_final(&tree, &pen).await;
            world.store.bucket.lock().denied.clear();
            persist(|| tree.path("query-0", pen.leaf())).await.unwrap();
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_garbled_object_is_not_damaged() {
    for (sort, is_merged) in CASES {
        stories(0..2, |world| async move {
            let (tree, pen) = abandoned_tree(&world, is_merged).await;
            let garbling = world.store.trap_all(Mishap::CorruptRead, move |request| request.reads(sort));
            assert_nothing_is_final(&tree, &pen).await;
            garbling.release();
            persist(|| tree.path("query-0", pen.leaf())).await.unwrap();
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn an_owner_whose_objects_are_denied_does_not_stop() {
    for sort in [Object::Slot, Object::Manifest, Object::Witness] {
        stories(0..2, |world| async move {
            let (_, tree) = scene(&world, [1, 1, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            tree.describe("query-0").await.unwrap();
            let denied = world.stored(sort);
            world.store.bucket.lock().denied = denied;
            let ids = pen.number(2);
            for _ in 0..8 {
                let _may_be_refused =
                    (tree.append("query-0", ids.clone()).await, tree.describe("query-0").await);
                wait(1.0).await;
            }
            world.store.bucket.lock().denied.clear();
            pen.send(ids).await;
            assert_intact(&tree).await;
        });
    }
}

/// The slots are denied, and so many listings of each of their folders are garbled for each node.
fn deny_slots_and_garble_listings(listings: usize) {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
        let mut pen = Pen::start(&tree, 5).await;
        tree.describe("query-0").await.unwrap();
        let denied = world.stored(Object::Slot);
        world.store.bucket.lock().denied = denied;
        let counts = Mutex::new(BTreeMap::new());
        let is_garbled = move |request: &Request| {
            let mut counts = counts.lock();
            let count = counts.entry((request.caller.clone(), request.key.clone())).or_insert(0);
            *count += 1;
            request.verb == Verb::List && is_log(request.key.as_ref()) && *count <= listings
        };
        let garbling = world.store.trap_all(Mishap::CorruptListing, is_garbled);
        cluster.excuses_stops.store(true, std::sync::atomic::Ordering::Relaxed);
        garbling.sprung().await;
        wait(10.0).await;
        assert!(!cluster.has_stopped("query-0") && !cluster.has_stopped("ingest-0"), "a node has stopped");
        garbling.release();
        world.store.bucket.lock().denied.clear();
        pen.write(2).await;
        rootline_sim::workload::read_back(&tree).await;
    });
}

#[test]
fn no_node_stops_for_a_denied_slot_that_a_few_garbled_listings_lack() {
    deny_slots_and_garble_listings(2);
}

/// A known issue: listings have no checksum, so these are the replies of a store that has lost the slot.
#[test]
#[should_panic(expected = "a node has stopped")]
fn no_node_stops_for_a_denied_slot_that_every_listing_garbles() {
    deny_slots_and_garble_listings(usize::MAX);
}

#[test]
fn commands_count_a_slot_with_one_copy_and_write_no_second() {
    stories(0..2, |world| async move {
        let (tree, _) = abandoned_tree(&world, false).await;
        tree.cluster.kill_all();
        let last = slot_of(&world, 0);
        world.store.bucket.lock().delete(&last);
        lose_acks(&world);
        let verify = async { assert_eq!(tree.cluster.verify("main").await.unwrap().nodes, 13) };
        let requests = world.store.requests_during(verify).await;
        let write = requests.iter().find(|request| request.is_from("verify") && request.is_write());
        assert!(write.is_none(), "{write:?}");
    });
}
