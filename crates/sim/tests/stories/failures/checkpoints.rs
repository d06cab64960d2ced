//! An heir takes most of a log from its checkpoints. They prove nothing, so any harm to them costs only requests.

use std::sync::Arc;
use std::time::Duration;

use rootline_engine::{Node, Settings};
use rootline_protocol::Code;
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::model::Moment;
use rootline_sim::workload::read_back;
use rootline_sim::world::{Mishap, Request, World};
use rootline_sim::{Cluster, Tree, persist};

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

/// The heir knows of these only from checkpoints: a stream's end, its seal, and the nodes that a resent batch must equal.
#[test]
fn an_heir_keeps_the_seals_and_batches_that_checkpoints_stand_for() {
    story(|world| async move {
        let (cluster, tree, mut pen) = long_log(&world).await;
        let [mut sealed, mut resent] = [Pen::start(&tree, 3).await, Pen::start(&tree, 3).await];
        // Its heads do not fit into a checkpoint.
        let batches = [2, 3000].map(|nodes| resent.number(nodes));
        for ids in batches.clone() {
            resent.send(ids).await;
        }
        let stream = sealed.stream;
        let seal = || cluster.call("query-0", move |node| async move { node.seal("main", stream).await });
        let end = persist(seal).await.unwrap().value;
        extend(&mut pen, 70).await;
        let reads = reads_of_heir(&mut pen).await;
        assert!(reads < SLOTS, "{reads}");

        for ids in batches {
            resent.send(ids.clone()).await;
            let mut other = tree.model.lock().batch(ids);
            other.parents[1] = None;
            let append = |node: Node| async move { node.append("main", other).await.map(drop) };
            assert_eq!(cluster.call("query-0", append).await.unwrap_err().code, Code::Conflict);
        }
        let ids = sealed.number(1);
        let batch = tree.model.lock().batch(ids);
        let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
        assert_eq!(cluster.call("query-0", append).await.unwrap_err().code, Code::Conflict);
        assert_eq!(persist(seal).await.unwrap().value, end);
        resent.write(1).await;
        read_back(&tree).await;
    });
}

#[test]
fn a_checkpoint_hides_no_orphan_from_a_new_owner() {
    story(|world| async move {
        let (cluster, tree, mut parents) = long_log(&world).await;
        tree.grow_to(2).await;
        wait(2.0).await;
        let mut children = pen_in(&tree, 1).await;
        children.write(1).await;
        assert_ne!(parents.owner, children.owner);
        wait(0.5).await;
        let (before, parents_log) = (copy_of(&world), SlotKey::parse(&slot_of(&world, 0)).unwrap().log);
        children.tip = Some(parents.write(1).await);
        extend(&mut children, 70).await;
        cluster.kill_all();
        wait(1.0).await;
        // Only the parent's log goes back, and nothing but the child's tie shows it.
        for key in copy_of(&world).keys().filter(|key| key.contains(&parents_log) && before.get(key).is_err())
        {
            world.lose(key);
        }
        lose_acks(&world);
        world.stored(Object::Witness).iter().for_each(|witness| world.lose(witness));
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart_all().await;
        let ids = children.number(1);
        let refusal = persist(|| tree.append("query-0", ids.clone())).await.unwrap_err();
        assert!(refusal.message.contains("still have its children"), "{refusal}");
    });
}

/// A listing shows such a slot, so the heir takes its piece from the checkpoint and acknowledges children.
#[test]
fn a_slot_that_is_damaged_behind_a_checkpoint_is_kept_until_it_is_mended_or_given_up() {
    for (is_mended, is_wiped) in [(true, false), (true, true), (false, false), (false, true)] {
        stories(0..1, |world| async move {
            let (cluster, tree, mut pen) = long_log(&world).await;
            let (sound, keys) = (copy_of(&world), world.copies_of(&early_slot(&world)));
            let rewrite = |change: &dyn Fn(&str, &mut Vec<u8>)| {
                keys.iter().for_each(|key| world.store.bucket.lock().damage(key, |bytes| change(key, bytes)));
            };
            rewrite(&|_, bytes| if is_wiped { bytes.fill(0) } else { bytes[30] ^= 1 });
            *cluster.excuses_corrupt.lock() = true;
            reads_of_heir(&mut pen).await;
            wait(400.0).await;
            if is_mended {
                if keys.iter().all(|key| exists(&world, key)) {
                    rewrite(&|key, bytes| *bytes = sound.get(key).unwrap().1.to_vec());
                }
                *cluster.excuses_corrupt.lock() = false;
                read_back(&tree).await;
            } else {
                let done = cluster.recover("main").await.unwrap();
                assert_eq!(done.problems, [""; 0]);
                *cluster.excuses_corrupt.lock() = false;
                cluster.restart_all().await;
                let describe = |node: Node| async move { node.describe_tree("main").await };
                let nodes = persist(|| cluster.call("query-0", describe)).await.unwrap().nodes;
                assert!(
                    nodes == SLOTS as u64 + 2 || !done.given_up.is_empty(),
                    "{nodes} nodes after {done:?}"
                );
                tree.model.lock().go_back_to(Moment(nodes as usize));
                read_back(&tree).await;
            }
        });
    }
}
