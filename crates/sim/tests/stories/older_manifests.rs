//! A manifest is lost or goes back, and its nodes are still stored. No recovery gives them up.

use std::sync::Arc;

use bytes::Bytes;
use rootline_protocol::{Code, Role};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::World;

use crate::kit::*;

fn get(world: &World, key: &str) -> Bytes {
    world.store.bucket.lock().get(key).unwrap().1
}

fn put(world: &World, key: &str, bytes: Bytes) {
    world.store.bucket.lock().put(&key.into(), bytes, &Default::default(), 0).unwrap();
}

/// A stopped cluster whose slots are collected, its manifest's key, and that from before its only merge.
async fn merged_once(world: &Arc<World>) -> (Arc<Tree>, String, Bytes) {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    Pen::start(&tree, 5).await;
    let key = world.stored(Object::Manifest).remove(0);
    let older = get(world, &key);
    cluster.add(Role::Compact).await;
    wait_until_slots_are_collected(&cluster).await;
    fall_silent(&cluster).await;
    cluster.kill_all();
    wait(1.0).await;
    (tree, key, older)
}

async fn assert_refuses_for(tree: &Tree, manifest: &str) {
    let mut refusal = None;
    let recover = async { refusal = tree.cluster.recover("main").await.err() };
    let requests = tree.world().store.requests_during(recover).await;
    let refusal = refusal.expect("merged nodes are given up");
    assert!(refusal.code == Code::Corrupt && refusal.message.contains(manifest), "{refusal}");
    assert!(!requests.iter().any(|request| request.is_from("recover") && request.is_write()));
}

#[test]
fn a_manifest_that_needs_collected_slots_is_named_by_calls() {
    story(|world| async move {
        let (tree, key, older) = merged_once(&world).await;
        put(&world, &key, older);
        *tree.cluster.excuses_corrupt.lock() = true;
        tree.cluster.restart("query-0").await;
        let refusal = tree.describe("query-0").await.unwrap_err();
        assert!(refusal.message.contains(&key), "{refusal}");
    });
}

#[test]
fn no_merged_node_is_given_up_for_its_manifest_with_or_without_the_watermark() {
    for (is_lost, has_watermark) in [(false, true), (false, false), (true, true), (true, false)] {
        stories(0..2, |world| async move {
            let (tree, key, older) = merged_once(&world).await;
            let newest = get(&world, &key);
            if is_lost {
                world.lose(&key)
            } else {
                put(&world, &key, older)
            }
            if !has_watermark {
                world.lose(&world.stored(Object::Watermark)[0]);
            }
            assert_refuses_for(&tree, &key).await;
            put(&world, &key, newest);
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_young_manifest_that_is_lost_with_an_empty_slot_or_a_receipt_costs_no_node() {
    for (loses_opening, loses_receipt) in [(true, false), (false, true), (true, true)] {
        for epoch in 0..2 {
            stories(0..2, |world| async move {
                let (cluster, tree) = scene(&world, [1, 1, 0]).await;
                let (mut pen, mut openings) = (Pen::start(&tree, 5).await, vec![world.slots().remove(0)]);
                let earlier = world.slots();
                cluster.restart("ingest-0").await;
                pen.write(5).await;
                openings.extend(world.slots().into_iter().find(|slot| !earlier.contains(slot)));
                cluster.kill_all();
                wait(1.0).await;
                world.lose(&world.stored(Object::Manifest)[0]);
                if loses_opening {
                    world.lose(&openings[epoch]);
                }
                if loses_receipt {
                    world.lose(&world.stored(Object::FolderSlot)[epoch]);
                }
                let done = cluster.recover("main").await.unwrap();
                assert!(done.given_up.is_empty() && done.problems.is_empty(), "{done:?}");
                cluster.restart_all().await;
                cluster.add(Role::Compact).await;
                assert_intact(&tree).await;
            });
        }
    }
}
