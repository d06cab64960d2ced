//! Both copies of a log's last slots are lost, and no fence or manifest vouches for them. The record of acknowledgements does.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use rootline_engine::Settings;
use rootline_protocol::{Code, Role};
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::workload::{assert_verified, read_back};
use rootline_sim::world::{Request, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;
use crate::shared_logs::lose;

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

/// In its prelude, its directory or its events.
#[test]
fn a_half_slot_that_is_damaged_costs_nothing() {
    for (copy, byte) in (0..2).cartesian_product([7, 30, -9]) {
        stories(0..2, |world| async move {
            let (tree, key) = tree_with_a_lone_copy(&world, 1, copy).await;
            world.store.bucket.lock().damage(&key, |bytes| {
                let at = i64::rem_euclid(byte, bytes.len() as i64);
                bytes[at as usize] ^= 1;
            });
            tree.cluster.restart("query-0").await;
            assert_eq!(tree.describe("query-0").await.unwrap().nodes, 5);
            tree.cluster.add(Role::Compact).await;
            tree.cluster.restart_all().await;
            Pen::start(&tree, 3).await;
            wait(30.0).await;
            tree.cluster.restart_all().await;
            read_back(&tree).await;
            assert_verified(&tree).await;
        });
    }
}

/// Its writer has only stalled, and its second copy races the fences.
#[test]
fn a_half_slot_that_is_damaged_under_its_writer_is_kept_if_it_is_acknowledged() {
    for (fences, byte) in (0..3).cartesian_product([30, -9]) {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [2, 1, 0]).await;
            let mut pen = Pen::start(&tree, 5).await;
            let (owner, rival) = (pen.owner.clone(), rival_of(&pen.owner));
            let [first, others @ ..] = SlotKey::parse(&slot_of(&world, 0)).unwrap().next().keys();
            let is_for = |keys: &[String]| {
                let keys = keys.to_vec();
                move |request: &Request| {
                    request.is_write() && keys.iter().any(|key| key == request.key.as_ref())
                }
            };
            let copies = hold(&world, &owner, is_for(&others));
            let late_fences = hold(&world, &rival, is_for(&others[fences..]));
            let ids = pen.number(2);
            let (appending, via, batch) = (tree.clone(), owner.clone(), ids.clone());
            let append = world.spawn(async move { appending.append(&via, batch).await });
            copies.sprung().await;
            wait(0.2).await;
            world.store.bucket.lock().damage(&first, |bytes| {
                let at = i64::rem_euclid(byte, bytes.len() as i64);
                bytes[at as usize] ^= 1;
            });
            cluster.pause(&owner);
            wait_until_presumed_dead().await;
            let opening = tree.clone();
            world.spawn(async move { opening.open_stream("query-0").await });
            wait(2.0).await;
            copies.release();
            wait(0.5).await;
            late_fences.release();
            cluster.resume(&owner);
            let _either_way = append.await;
            pen.send(ids).await;
            cluster.restart_all().await;
            read_back(&tree).await;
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
        // Otherwise the record would show that the slot is late.
        world.lose(&world.stored(Object::Acks)[0]);
        assert_eq!(tree.cluster.recover("main").await.unwrap().given_up.len(), 1);
        tree.cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_late_slot_leaves_a_sound_copy_readable() {
    for (slots, copy) in [(2, 0), (20, 0), (20, 2), (300, 1)] {
        for is_collected_first in [false, true] {
            stories(0..2, |world| async move {
                let (tree, _) = tree_with_a_lone_copy(&world, slots, copy).await;
                tree.cluster.restart("query-0").await;
                assert_eq!(tree.describe("query-0").await.unwrap().nodes, 5);
                assert_verified(&tree).await;
                assert!(tree.cluster.recover("main").await.unwrap().given_up.is_empty());
                tree.cluster.add(Role::Compact).await;
                wait(if is_collected_first { 20.0 } else { 0.0 }).await;
                tree.cluster.restart("ingest-0").await;
                Pen::start(&tree, 3).await;
                assert_intact(&tree).await;
            });
        }
    }
}

/// Each section of 128 slots has a record of its own.
#[test]
fn the_loss_shows_wherever_it_begins_and_ends() {
    lose_the_end_of_a_long_log(|_, _| {});
}

#[test]
fn the_loss_shows_by_the_one_record_of_format_9() {
    lose_the_end_of_a_long_log(|world, end| {
        let keys = world.stored(Object::Acks);
        keys.iter().for_each(|key| world.lose(key));
        put_record(world, &keys[0], [b"RLAK\x09\0", &[1, 0, end as u8 | 0x80, (end >> 7) as u8, 3]]);
    });
}

#[test]
fn the_loss_shows_by_the_witness_of_format_8() {
    lose_the_end_of_a_long_log(|world, end| {
        world.stored(Object::Acks).iter().for_each(|key| world.lose(key));
        let witness = format!("witnesses/{:.16}", SlotKey::parse(&world.slots()[0]).unwrap().log);
        put_record(world, &witness, [b"RLWI\x01\0", &[1, 1, 1, 0, end as u8 | 0x80, (end >> 7) as u8]]);
    });
}

fn put_record(world: &World, key: &str, parts: [&[u8]; 2]) {
    let record = [parts.concat(), crc32c::crc32c(&parts.concat()).to_le_bytes().into()].concat();
    world.store.bucket.lock().put(&key.into(), record.into(), &Default::default(), 0).unwrap();
}

fn lose_the_end_of_a_long_log(change_record: fn(&World, usize)) {
    for (kept, written) in [(127, 128), (128, 129), (126, 131), (100, 300), (290, 300)] {
        stories(0..1, |world| async move {
            let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
            let mut pen = Pen::start(&tree, 1).await;
            while world.slots().len() < written {
                pen.write(1).await;
            }
            cluster.kill_all();
            world.store.all_writes_landed().await;
            world.stored(Object::Witness).iter().for_each(|witness| world.lose(witness));
            change_record(&world, written);
            let put_back =
                lose(&world, world.slots()[kept..].iter().flat_map(|slot| world.copies_of(slot)).collect());
            *cluster.excuses_corrupt.lock() = true;
            cluster.restart_all().await;
            assert_eq!(persist(|| tree.open_stream("query-0")).await.unwrap_err().code, Code::Corrupt);
            assert_eq!(persist(|| tree.describe("query-0")).await.unwrap_err().code, Code::Corrupt);
            put_back();
            read_back(&tree).await;
        });
    }
}

/// A store with versioning slows down on a name with many versions.
#[test]
fn no_key_of_a_record_is_written_often_or_outlasts_its_slots() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 1).await;
        for _ in 0..700 {
            pen.write_alike(1, None, b"").await;
        }
        let writes =
            world.store.history.lock().clone().into_iter().filter(|request| request.writes(Object::Acks));
        assert!(writes.counts_by(|write| write.key).into_values().max() < Some(160));
        let (keys, bucket) = (world.stored(Object::Acks), world.store.bucket.lock().clone());
        assert!(keys.len() <= 12, "{keys:?}");
        let are_collected = async || {
            wait_until_slots_are_collected(&cluster).await;
            wait(20.0).await;
            assert_eq!(world.stored(Object::Acks), [""; 0]);
        };
        are_collected().await;

        let late = keys[1].as_str();
        world
            .store
            .bucket
            .lock()
            .put(&late.into(), bucket.get(late).unwrap().1, &Default::default(), 0)
            .unwrap();
        cluster.restart("compact-0").await;
        are_collected().await;
    });
}

#[test]
fn the_loss_of_17_slots_shows_without_the_newest_key_of_the_record() {
    for written in [20, 47, 64, 120, 150] {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
            let mut pen = Pen::start(&tree, 1).await;
            while world.slots().len() < written {
                pen.write(1).await;
            }
            world.store.all_writes_landed().await;
            cluster.kill_all();
            let is_newest = |key: &String| world.inspect(key).contains(&format!("end: {written},"));
            world.lose(&world.stored(Object::Acks).into_iter().find(is_newest).unwrap());
            world.slots()[written - 17..].iter().for_each(|slot| world.lose(slot));
            *cluster.excuses_corrupt.lock() = true;
            cluster.restart_all().await;
            assert_eq!(persist(|| tree.describe("query-0")).await.unwrap_err().code, Code::Corrupt);
        });
    }
}

#[test]
fn a_record_that_lands_in_a_copy_from_commits_ago_acknowledges_nothing_and_leaves_it_sound() {
    for (commits, seconds) in (1..12).cartesian_product([0.02, 0.5]) {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
            let mut pen = Pen::start(&tree, 5).await;
            wait(1.0).await;
            let (copy, model) = (world.store.bucket.lock().clone(), tree.model.lock().clone());
            for _ in 0..commits {
                pen.write(1).await;
            }
            let record = hold(&world, "ingest-0", |request| request.writes(Object::Acks));
            let append = pen.attempt("ingest-0", 1);
            record.sprung().await;
            wait(seconds).await;
            cluster.excuses_stops.store(true, Relaxed);
            *world.store.bucket.lock() = copy;
            record.release();
            append.await.unwrap().unwrap_err();
            cluster.kill_all();
            world.store.all_writes_landed().await;
            *tree.model.lock() = model;
            cluster.restart_all().await;
            read_back(&tree).await;
            assert_verified(&tree).await;
        });
    }
}
