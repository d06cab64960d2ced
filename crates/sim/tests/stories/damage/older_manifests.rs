//! A manifest is lost or goes back, and its nodes are still stored. No recovery gives them up.

use std::sync::Arc;

use bytes::Bytes;
use rootline_protocol::{Code, Role};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::{fall_silent, read_back};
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

/// A stopped cluster in which a second owner's slots are merged and collected, while the first owner's are still there.
/// With its descriptor from before the first append.
async fn merged_past_the_first_log(world: &Arc<World>) -> (Arc<Tree>, Bytes) {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    let descriptor = get(world, &world.stored(Object::Descriptor)[0]);
    let mut pen = Pen::start(&tree, 5).await;
    let first_log = [world.stored(Object::Slot), world.stored(Object::FolderSlot)].concat();
    let first_log = Vec::from_iter(first_log.into_iter().map(|key| (get(world, &key), key)));
    cluster.restart("ingest-0").await;
    pen.write(5).await;
    cluster.add(Role::Compact).await;
    wait_until_slots_are_collected(&cluster).await;
    fall_silent(&cluster).await;
    cluster.kill_all();
    wait(1.0).await;
    world.stored(Object::FolderSlot).iter().for_each(|receipt| world.lose(receipt));
    first_log.into_iter().for_each(|(bytes, key)| put(world, &key, bytes));
    world.lose(&world.stored(Object::Watermark)[0]);
    (tree, descriptor)
}

#[test]
fn no_manifest_is_written_again_from_logs_that_lack_merged_nodes() {
    for (has_receipt, is_dropped) in [(true, false), (false, false), (true, true)] {
        stories(0..2, |world| async move {
            let (tree, _) = merged_past_the_first_log(&world).await;
            let key = world.stored(Object::Manifest).remove(0);
            let newest = get(&world, &key);
            world.lose(&key);
            if !has_receipt {
                world.lose(&world.stored(Object::FolderSlot)[0]);
            }
            assert_refuses_for(&tree, &key).await;
            *tree.cluster.excuses_corrupt.lock() = true;
            tree.cluster.restart_all().await;
            assert_eq!(tree.describe("query-0").await.unwrap_err().code, Code::Corrupt);
            if is_dropped {
                tree.drop_tree().await;
                fall_silent(&tree.cluster).await;
                assert_eq!(world.stored(Object::Data), [""; 0]);
            } else {
                put(&world, &key, newest);
                read_back(&tree).await;
            }
        });
    }
}

#[test]
fn late_uploads_in_a_copy_from_before_the_first_append_hold_no_recovery_up() {
    story(|world| async move {
        let (tree, descriptor) = merged_past_the_first_log(&world).await;
        put(&world, &world.stored(Object::Descriptor)[0], descriptor);
        world.lose(&world.stored(Object::Manifest)[0]);
        world.lose(&world.stored(Object::LogEnd)[0]);
        assert_eq!(tree.cluster.recover("main").await.unwrap().problems, [""; 0]);
    });
}
