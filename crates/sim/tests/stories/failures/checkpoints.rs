//! An heir takes most of a log from its checkpoints. They prove nothing, so any harm to them costs only requests.

use std::sync::Arc;
use std::time::Duration;

use rootline_engine::Settings;
use rootline_protocol::Code;
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::workload::read_back;
use rootline_sim::world::{Mishap, Request, World};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

const SLOTS: usize = 200;

/// Two owners, of which one has a log of so many unmerged slots.
async fn long_log(world: &Arc<World>) -> (Arc<Cluster>, Arc<Tree>, Pen) {
    let late = Duration::from_secs(60);
    let settings = Settings {
        merge_interval: late,
        light_merge_interval: late,
        longest_merge_wait: late,
        checkpoint_page_bytes: 512,
        ..Settings::for_memory(4 << 30)
    };
    let (cluster, tree) = scene_with(world, [2, 1, 1], settings).await;
    let mut pen = Pen::start(&tree, 1).await;
    extend(&mut pen, SLOTS).await;
    (cluster, tree, pen)
}

async fn extend(pen: &mut Pen, slots: usize) {
    for _ in 0..slots {
        pen.write(1).await;
    }
}

/// Kills the owner, and returns how often its heir reads slots until the next append is acknowledged.
async fn reads_of_heir(pen: &mut Pen) -> usize {
    let (cluster, heir) = (pen.tree.cluster.clone(), rival_of(&pen.owner));
    cluster.kill(&pen.owner);
    let requests = cluster.world.store.requests_during(async { _ = pen.write(1).await }).await;
    requests.iter().filter(|request| request.is_from(&heir) && request.reads(Object::Slot)).count()
}

/// One that the first checkpoint covers.
fn early_slot(world: &World) -> String {
    world.slots().into_iter().find(|key| SlotKey::parse(key).unwrap().number == 20).unwrap()
}

#[test]
fn an_heir_and_a_collector_read_only_the_last_slots_and_checkpoints_go_with_their_log() {
    story(|world| async move {
        let (cluster, tree, mut pen) = long_log(&world).await;
        wait(1.0).await;
        assert_eq!(world.stored(Object::Checkpoint).len(), SLOTS / 32);
        let idle = world.store.requests_during(wait(5.0)).await;
        assert!(!idle.iter().any(|request| request.concerns(Object::Checkpoint)));

        let reads = reads_of_heir(&mut pen).await;
        assert!(reads < 50, "{reads}");
        let later = world.store.requests_during(wait_until_slots_are_collected_after(&cluster, 300.0)).await;
        let is_survey = |request: &&Request| {
            let is_start = request.range.as_ref().is_some_and(|range| range.start == 0);
            request.is_from("compact-0") && request.reads(Object::Slot) && is_start
        };
        let reads = later.iter().filter(is_survey).count();
        assert!(reads < 50, "{reads}");
        assert_eq!(world.stored(Object::Checkpoint), [""; 0]);
        read_back(&tree).await;
    });
}

/// A collector's passes are a minute apart here.
async fn wait_until_slots_are_collected_after(cluster: &Cluster, seconds: f64) {
    wait(seconds).await;
    wait_until_slots_are_collected(cluster).await;
    wait(180.0).await;
}

#[test]
fn checkpoints_that_are_lost_damaged_or_misplaced_cost_only_reads() {
    let harms: [fn(&World, &[String], usize); 5] = [
        |world, keys, at| world.lose(&keys[at]),
        |world, keys, at| world.store.bucket.lock().damage(&keys[at], |bytes| bytes[20] ^= 1),
        |world, keys, at| {
            world.store.bucket.lock().damage(&keys[at], |bytes| *bytes.last_mut().unwrap() ^= 1)
        },
        |world, keys, at| world.store.bucket.lock().damage(&keys[at], |bytes| bytes.truncate(600)),
        |world, keys, at| {
            let other = world.store.bucket.lock().get(&keys[at + 1]).unwrap().1;
            world.store.bucket.lock().damage(&keys[at], |bytes| *bytes = other.to_vec());
        },
    ];
    for harm in harms {
        stories(0..1, |world| async move {
            let (_, tree, mut pen) = long_log(&world).await;
            [1, 3].into_iter().for_each(|at| harm(&world, &world.stored(Object::Checkpoint), at));
            let reads = reads_of_heir(&mut pen).await;
            assert!((4 * 32..4 * 32 + 50).contains(&reads), "{reads}");
            read_back(&tree).await;
            assert_eq!(tree.cluster.verify("main").await.unwrap().problems, [""; 0]);
        });
    }
}

#[test]
fn a_store_that_refuses_checkpoints_holds_up_no_append_and_no_takeover() {
    stories(0..1, |world| async move {
        let _refusals = world.store.trap_all(Mishap::Error, |request| request.concerns(Object::Checkpoint));
        let (_, tree, mut pen) = long_log(&world).await;
        assert!(world.now() < Duration::from_secs(45), "{:?}", world.now());
        let began = world.now();
        assert!(reads_of_heir(&mut pen).await > SLOTS);
        assert!(world.now() - began < Duration::from_secs(4), "{:?}", world.now() - began);
        read_back(&tree).await;
    });
}

#[test]
fn a_checkpoint_hides_no_lost_slot_from_an_heir() {
    story(|world| async move {
        let (cluster, _, mut pen) = long_log(&world).await;
        *cluster.excuses_corrupt.lock() = true;
        cluster.kill(&pen.owner);
        world.lose(&early_slot(&world));
        wait_until_presumed_dead().await;
        assert_eq!(pen.attempt("query-0", 1).await.unwrap().unwrap_err().code, Code::Corrupt);
    });
}

#[test]
fn a_checkpoint_hides_no_damaged_slot_from_verify() {
    stories(0..1, |world| async move {
        let (cluster, ..) = long_log(&world).await;
        let slot = early_slot(&world);
        for key in world.copies_of(&slot) {
            world.store.bucket.lock().damage(&key, |bytes| bytes[30] ^= 1);
        }
        *cluster.excuses_corrupt.lock() = true;
        let problems = cluster.verify("main").await.unwrap().problems;
        assert!(problems.iter().any(|problem| problem.contains(&slot[6..])), "{problems:?}");
    });
}

#[test]
fn checkpoints_that_land_in_an_older_copy_of_the_store_bring_nothing_back_and_are_collected() {
    story(|world| async move {
        let (cluster, tree, mut pen) = long_log(&world).await;
        wait(0.5).await;
        let (mut copy, tip) = (Backup::of(&tree), pen.tip);
        extend(&mut pen, 70).await;
        cluster.kill_all();
        wait(1.0).await;
        for key in world.stored(Object::Checkpoint) {
            let bytes = world.store.bucket.lock().get(&key).unwrap().1;
            copy.0.put(&key.into(), bytes, &Default::default(), world.unix_ms()).unwrap();
        }
        copy.restore(&tree);
        cluster.restart_all().await;
        read_back(&tree).await;
        let mut pen = Pen { tip, ..Pen::open(&tree, "query-0").await };
        pen.write(1).await;
        wait_until_slots_are_collected_after(&cluster, 300.0).await;
        assert_eq!(world.stored(Object::Checkpoint), [""; 0]);
        read_back(&tree).await;
    });
}
