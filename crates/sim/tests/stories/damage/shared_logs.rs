//! Trees share a log, and the store loses or denies a part of one. Nothing that is needed is deleted, and the others go on.

use std::sync::Arc;
use std::time::Duration;

use object_store::PutMode;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, Role};
use rootline_sim::layout::Object;
use rootline_sim::workload::read_back;
use rootline_sim::world::{Mishap, Verb, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// Returns what puts them back.
pub fn lose(world: &Arc<World>, keys: Vec<String>) -> impl FnOnce() + use<> {
    let (world, sound) = (world.clone(), world.store.bucket.lock().clone());
    keys.iter().for_each(|key| world.store.bucket.lock().delete(key));
    move || {
        for key in keys {
            let (_, bytes) = sound.get(&key).unwrap();
            world.store.bucket.lock().put(&key.into(), bytes, &PutMode::Create, world.unix_ms()).unwrap();
        }
    }
}

/// The keys of the slots that `work` writes.
async fn written_by<T>(world: &World, work: impl Future<Output = T>) -> Vec<String> {
    let before = world.stored(Object::Slot);
    work.await;
    world.stored(Object::Slot).into_iter().filter(|key| !before.contains(key)).collect()
}

/// All of a short tree lies in these keys, among the slots of a long one. Nothing is merged, and their writer is dead.
async fn short_and_long_tree(
    world: &Arc<World>,
    is_short_first: bool,
) -> (Arc<Tree>, Vec<String>, Arc<Tree>) {
    let (cluster, long) = scene(world, [1, 1, 0]).await;
    let short = Tree::create(&cluster, "short", 1).await;
    let pen = if is_short_first { None } else { Some(Pen::start(&long, 2).await) };
    let keys = written_by(world, Pen::start(&short, 3)).await;
    let mut pen = match pen {
        Some(pen) => pen,
        None => Pen::start(&long, 2).await,
    };
    for _ in 0..world.dice.roll(1..6) {
        pen.write(1).await;
    }
    cluster.kill_all();
    *world.store.checks_deletes.lock() = true;
    (short, keys, long)
}

#[test]
fn slots_that_are_put_back_after_the_collector_has_read_their_log_are_merged() {
    for is_short_first in [false, true] {
        story(|world| async move {
            let (short, keys, long) = short_and_long_tree(&world, is_short_first).await;
            let put_back = lose(&world, keys);
            long.cluster.restart_all().await;
            long.cluster.add(Role::Compact).await;
            wait(20.0).await;
            put_back();
            wait_until_slots_are_collected(&long.cluster).await;
            read_back(&short).await;
            read_back(&long).await;
        });
    }
}

#[test]
fn slots_that_the_collector_cannot_read_stay() {
    story(|world| async move {
        let (short, keys, long) = short_and_long_tree(&world, false).await;
        let denial = world.store.trap_all(Mishap::Denial, move |request| {
            request.verb == Verb::Get && keys.contains(&request.key.to_string())
        });
        long.cluster.restart_all().await;
        long.cluster.add(Role::Compact).await;
        wait(20.0).await;
        denial.release();
        wait_until_slots_are_collected(&long.cluster).await;
        read_back(&short).await;
    });
}

#[test]
fn a_tree_with_nothing_in_the_lost_slots_goes_on() {
    story(|world| async move {
        let (_, keys, long) = short_and_long_tree(&world, false).await;
        drop(lose(&world, keys));
        long.cluster.restart_all().await;
        read_back(&long).await;
        assert!(long.cluster.recover("main").await.unwrap().given_up.is_empty());
        Pen::start(&long, 2).await;
    });
}

#[test]
fn a_damaged_tree_keeps_no_later_slots_from_being_collected() {
    story(|world| async move {
        let (cluster, damaged) = scene(&world, [1, 1, 1]).await;
        Pen::start(&damaged, 3).await;
        let manifest = world.stored(Object::Manifest).remove(0);
        world.store.bucket.lock().damage(&manifest, |bytes| bytes.fill(0));
        let mut pen = Pen::start(&Tree::create(&cluster, "sound", 1).await, 1).await;
        for _ in 0..60 {
            pen.write(1).await;
            wait(1.0).await;
        }
        assert!(world.slots().len() < 35, "{} slots stay", world.slots().len());
    });
}

/// The survivor has no piece of the lost slot, but the owner has told it how far the log had come.
#[test]
fn a_node_that_lives_through_a_failover_calls_no_sound_tree_corrupt() {
    story(|world| async move {
        let (cluster, shortened) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
        let (sound, asked) =
            (Tree::create(&cluster, "sound", 1).await, Tree::create(&cluster, "asked", 1).await);
        let mut pen = Pen::start(&shortened, 1).await;
        for tree in [&sound, &asked] {
            Pen::start(tree, 1).await;
        }
        wait(1.0).await;
        sound.describe("query-0").await.unwrap();
        let copy = Backup::of(&shortened);
        pen.via = "ingest-0".into();
        pen.write(1).await;
        asked.describe("query-0").await.unwrap();
        cluster.kill("ingest-0");
        copy.restore_unwitnessed(&shortened);
        let answer = sound.describe("query-0").await;
        assert!(
            answer.as_ref().map_or_else(|error| error.is_retryable(), |tree| tree.nodes == 1),
            "{answer:?}"
        );
        cluster.restart_all().await;
        for tree in [&sound, &asked, &shortened] {
            read_back(tree).await;
        }
    });
}

#[test]
fn a_lost_manifest_stops_no_node() {
    for is_collected in [false, true] {
        story(|world| async move {
            let settings = Settings { collection_grace: Duration::from_secs(12), ..Settings::tiny() };
            let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
            let mut pen = Pen::start(&tree, 3).await;
            pen.write_slowly(if is_collected { 40 } else { 3 }).await;
            wait(2.0).await;
            tree.describe("query-0").await.unwrap();
            *cluster.excuses_corrupt.lock() = is_collected;
            let put_back = lose(&world, world.stored(Object::Manifest));
            for _ in 0..5 {
                for node in ["query-0", "ingest-0"] {
                    assert_eq!(persist(|| tree.describe(node)).await.is_err(), is_collected);
                }
                wait(1.0).await;
            }
            is_collected.then(put_back);
            pen.write(2).await;
            read_back(&tree).await;
        });
    }
}

#[test]
fn a_manifest_that_is_lost_with_all_its_receipts_stops_no_node() {
    for is_merged in [false, true] {
        story(|world| async move {
            let settings = Settings { collection_grace: Duration::from_secs(600), ..Settings::tiny() };
            let settings = if is_merged { settings } else { Settings::for_memory(256 << 20) };
            let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
            let mut pen = Pen::start(&tree, 3).await;
            pen.write_slowly(3).await;
            tree.describe("query-0").await.unwrap();
            *cluster.excuses_corrupt.lock() = true;
            let folder = [world.stored(Object::Manifest), world.stored(Object::FolderSlot)].concat();
            folder.iter().for_each(|key| world.lose(key));
            for _ in 0..10 {
                for node in ["query-0", "ingest-0"] {
                    let _whole_or_corrupt = persist(|| tree.describe(node)).await;
                    assert!(!cluster.has_stopped(node));
                }
                wait(1.0).await;
            }
            cluster.excuses_stops.store(true, std::sync::atomic::Ordering::Relaxed);
            assert!(cluster.recover("main").await.unwrap().given_up.is_empty());
            cluster.restart_all().await;
            read_back(&tree).await;
        });
    }
}

#[test]
fn a_young_partition_that_has_lost_its_folder_is_not_empty() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 6).await;
        cluster.kill_all();
        let put_back =
            lose(&world, [world.stored(Object::Manifest), world.stored(Object::FolderSlot)].concat());
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart_all().await;
        cluster.add(Role::Compact).await;
        assert_eq!(persist(|| tree.describe("query-0")).await.unwrap_err().code, Code::Corrupt);
        assert!(!cluster.verify("main").await.unwrap().problems.is_empty());
        wait(20.0).await;
        put_back();
        assert_intact(&tree).await;
    });
}

#[test]
fn a_drop_stops_a_cut_off_owner_whose_manifest_is_lost() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::open(&tree, "ingest-0").await;
        for _ in 0..4 {
            pen.write(1).await;
        }
        let _dark = keep_in_the_dark(&world, "ingest-0");
        *cluster.excuses_corrupt.lock() = true;
        let deaf = hold(&world, "ingest-0", |request| {
            request.reads(Object::Manifest) || request.reads(Object::Descriptor)
        });
        drop(lose(&world, world.stored(Object::Manifest)));
        let dropping = cluster.clone();
        let dropped = world.spawn(async move {
            dropping
                .call("query-0", |node: Node| async move { node.drop_tree("main", None).await })
                .await
                .unwrap()
        });
        loop {
            let was_dropped = dropped.is_finished();
            if tree.append("ingest-0", pen.number(1)).await.is_err() {
                break;
            }
            assert!(!was_dropped, "a dropped tree has acknowledged an append");
        }
        dropped.await.unwrap();
        deaf.release();
    });
}

#[test]
fn a_tree_with_nothing_in_or_after_the_lost_slots_goes_on() {
    story(|world| async move {
        let (short, _, long) = short_and_long_tree(&world, true).await;
        world.lose(world.slots().last().unwrap());
        long.cluster.restart_all().await;
        read_back(&short).await;
        Pen::start(&short, 2).await;
        *long.cluster.excuses_corrupt.lock() = true;
        assert_eq!(persist(|| long.describe("query-0")).await.unwrap_err().code, Code::Corrupt);
    });
}

/// As when MinIO has too few of the drives that hold them.
#[test]
fn a_partition_that_has_lost_all_its_objects_is_not_empty() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 6).await;
        tree.grow_to(2).await;
        wait(1.0).await;
        cluster.kill_all();
        let kinds = [Object::Manifest, Object::FolderSlot, Object::LogEnd, Object::Slot, Object::Acks];
        let put_back = lose(&world, kinds.map(|kind| world.stored(kind)).concat());
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart_all().await;
        assert_eq!(persist(|| tree.describe("query-0")).await.unwrap_err().code, Code::Corrupt);
        assert!(!cluster.verify("main").await.unwrap().problems.is_empty());
        put_back();
        cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}
