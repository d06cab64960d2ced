//! Both copies of a log's last slots are lost, and no fence or manifest vouches for them. The record of acknowledgements does.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rootline_protocol::{Code, Role};
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::world::World;
use rootline_sim::{Tree, persist};

use crate::kit::*;
use crate::restores::recover;

#[derive(Clone, Copy, PartialEq)]
enum Writer {
    IsKilled,
    IsKilledWhenIdle,
    Leaves,
    NoticesAndExits,
}

fn lose_the_last_slots(writer: Writer) {
    for (slots, are_put_back) in [(1, false), (1, true), (3, false), (3, true)] {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            let mut pen = Pen::start(&tree, 5).await;
            let kept = tree.model.lock().now();
            for _ in 0..slots {
                pen.write(2).await;
            }
            match writer {
                Writer::IsKilled => cluster.kill_all(),
                Writer::IsKilledWhenIdle => wait(4.5).await,
                Writer::Leaves => cluster.drain("ingest-0").await,
                Writer::NoticesAndExits => cluster.excuses_stops.store(true, Relaxed),
            }
            *cluster.excuses_corrupt.lock() = true;
            let (lost, sound) = (
                Vec::from_iter(world.commits().into_iter().rev().take(slots)),
                world.store.bucket.lock().clone(),
            );
            let keys = Vec::from_iter(lost.iter().flat_map(|slot| world.copies_of(slot)));
            lost.iter().for_each(|slot| world.lose(slot));
            if writer == Writer::NoticesAndExits {
                wait(1.0).await;
                tree.describe("ingest-0").await.unwrap_err();
                cluster.call("ingest-0", |node| async move { Ok(node.stopped().await) }).await.unwrap();
            }
            cluster.restart_all().await;

            let described = persist(|| tree.describe("query-0")).await.map(drop);
            for refusal in
                [described, persist(|| tree.open_stream("query-0")).await.map(drop)].map(Result::unwrap_err)
            {
                assert!(
                    refusal.code == Code::Corrupt && refusal.message.contains(&lost[slots - 1]),
                    "{refusal}"
                );
            }
            assert!(cluster.repair("main").await.unwrap().problems[0].contains(&lost[slots - 1]));
            if are_put_back {
                for key in keys {
                    let (_, bytes) = sound.get(&key).unwrap();
                    world
                        .store
                        .bucket
                        .lock()
                        .put(&key.into(), bytes, &Default::default(), world.unix_ms())
                        .unwrap();
                }
            } else {
                assert!(recover(&tree).await);
                tree.model.lock().go_back_to(kept);
            }
            *cluster.excuses_corrupt.lock() = false;
            cluster.add(Role::Compact).await;
            Pen::start(&tree, 3).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn the_loss_shows_if_the_writer_is_killed_at_once() {
    lose_the_last_slots(Writer::IsKilled);
}

#[test]
fn the_loss_shows_if_the_writer_has_been_idle_for_seconds() {
    lose_the_last_slots(Writer::IsKilledWhenIdle);
}

#[test]
fn the_loss_shows_if_the_writer_was_shut_down() {
    lose_the_last_slots(Writer::Leaves);
}

#[test]
fn the_loss_shows_if_the_writer_has_noticed_it_and_exited() {
    lose_the_last_slots(Writer::NoticesAndExits);
}

/// A tree of five nodes whose writer is dead. Of so many later `slots`, only the last is stored, and only in this key.
async fn tree_with_a_lone_copy(world: &Arc<World>, slots: usize, copy: usize) -> (Arc<Tree>, String) {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    let mut pen = Pen::start(&tree, 5).await;
    let (earlier, model) = (world.store.bucket.lock().clone(), tree.model.lock().clone());
    for _ in 0..slots {
        pen.write(1).await;
    }
    cluster.kill_all();
    world.store.all_writes_landed().await;
    let last = world.commits().pop().unwrap();
    let (key, (_, bytes)) =
        (SlotKey::parse(&last).unwrap().keys()[copy].clone(), world.store.bucket.lock().get(&last).unwrap());
    *world.store.bucket.lock() = earlier;
    *tree.model.lock() = model;
    world.store.bucket.lock().put(&key.as_str().into(), bytes, &Default::default(), 0).unwrap();
    (tree, key)
}

#[test]
fn a_half_slot_that_a_reader_has_shown_outlasts_the_loss_of_its_first_copy() {
    for copy in 0..2 {
        story(|world| async move {
            let (tree, key) = tree_with_a_lone_copy(&world, 1, copy).await;
            for _ in 0..2 {
                tree.cluster.restart("query-0").await;
                let found =
                    tree.cluster.call("query-0", |node| async move { node.describe_tree("main").await });
                assert_eq!(found.await.unwrap().nodes, 6);
                world.store.bucket.lock().delete(&key);
            }
        });
    }
}

#[test]
fn a_fence_that_replaces_a_half_slot_under_its_reader_is_no_damage() {
    story(|world| async move {
        let (tree, key) = tree_with_a_lone_copy(&world, 1, 1).await;
        let whole = format!("..{}", u32::MAX);
        let copying = hold(&world, "query-0", move |request| {
            request.reads(Object::Slot) && request.to_string().contains(&whole)
        });
        tree.cluster.restart("query-0").await;
        let (found, ()) = tokio::join!(biased; tree.describe("query-0"), async {
            copying.sprung().await;
            let fence = [&b"RLLS\x08"[..], &[0; 13]].concat();
            let fence = [&fence[..], &crc32c::crc32c(&fence).to_le_bytes()].concat();
            world.store.bucket.lock().put(&key.as_str().into(), fence.into(), &Default::default(), 0).unwrap();
            assert!(world.is_fence(&key));
            copying.release();
        });
        assert_eq!(found.unwrap().nodes, 5);
    });
}

#[test]
fn a_recovery_finds_a_late_slot_that_has_reached_only_the_third_key() {
    story(|world| async move {
        let (tree, _) = tree_with_a_lone_copy(&world, 20, 2).await;
        assert_eq!(tree.cluster.recover("main").await.unwrap().given_up.len(), 1);
        tree.cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

/// A known issue.
#[test]
#[should_panic(expected = "reports damage where there is none")]
fn a_late_slot_leaves_a_sound_copy_readable() {
    story(|world| async move {
        let (tree, _) = tree_with_a_lone_copy(&world, 20, 0).await;
        tree.cluster.restart("query-0").await;
        tree.describe("query-0").await.unwrap();
    });
}
