//! Something else deletes one small object. Whatever Rootline then doubts, it deletes nothing more.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, Role};
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::workload::{assert_no_garbage, assert_verified, fall_silent, read_back};
use rootline_sim::world::{Mishap, Request, Trap, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// A tree whose log is merged and collected, so that its data files are the only copy.
async fn merged(world: &Arc<World>) -> (Arc<Tree>, Pen) {
    let (cluster, tree) = scene(world, [1, 1, 1]).await;
    let mut pen = Pen::start(&tree, 100).await;
    pen.write_slowly(8).await;
    fall_silent(&cluster).await;
    wait_until_slots_are_collected(&cluster).await;
    (tree, pen)
}

struct Lost {
    key: String,
    bytes: Bytes,
}

impl Lost {
    fn first(world: &World, object: Object) -> Lost {
        Lost::at(world, world.stored(object).remove(0))
    }

    fn at(world: &World, key: String) -> Lost {
        let mut bucket = world.store.bucket.lock();
        let bytes = bucket.get(&key).unwrap().1;
        bucket.delete(&key);
        Lost { key, bytes }
    }

    fn put_back(self, world: &World) {
        world.store.bucket.lock().delete(&self.key);
        world.store.bucket.lock().put(&self.key.into(), self.bytes, &Default::default(), 0).unwrap();
    }
}

fn assert_all_exist(world: &World, keys: &[String]) {
    assert!(!keys.is_empty());
    keys.iter().for_each(|key| assert!(exists(world, key), "{key} was deleted"));
}

#[test]
fn a_lost_manifest_gives_corrupt_and_costs_no_file() {
    story(|world| async move {
        let (tree, mut pen) = merged(&world).await;
        let (cluster, data) = (&tree.cluster, world.stored(Object::Data));
        *cluster.excuses_corrupt.lock() = true;
        let lost = Lost::first(&world, Object::Manifest);
        cluster.restart_all().await;
        wait(90.0).await;

        let batch = pen.number(5);
        let refusals = [
            tree.describe("query-0").await.unwrap_err(),
            tree.path("query-0", batch.start - 1).await.unwrap_err(),
            tree.append("ingest-0", batch.clone()).await.unwrap_err(),
        ];
        for error in refusals {
            assert!(error.code == Code::Corrupt && error.message.contains(&lost.key), "{error:?}");
        }
        assert!(cluster.verify(tree.name).await.unwrap().problems[0].contains(&lost.key));
        assert_eq!(world.stored(Object::Data), data);
        assert!(!exists(&world, &lost.key), "an empty manifest hides the loss");

        lost.put_back(&world);
        pen.send(batch).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_manifest_that_is_lost_just_before_a_swap_is_not_begun_again() {
    let all_reads = &AtomicUsize::new(0);
    stories(0..1, |world| async move {
        let (_, mut pen) = merged(&world).await;
        let merge = async {
            pen.write(5).await;
            wait(60.0).await;
        };
        let is_read = |request: &&Request| request.is_from("compact-0") && request.reads(Object::Manifest);
        all_reads.store(world.store.requests_during(merge).await.iter().filter(is_read).count(), Relaxed);
    });
    assert!(all_reads.load(Relaxed) >= 10);
    // Some of a merge's reads are those of its swaps.
    for reads_before in 0..all_reads.load(Relaxed) {
        stories(0..1, |world| async move {
            let (tree, mut pen) = merged(&world).await;
            tree.cluster.excuses_stops.store(true, Relaxed);
            let reads = AtomicUsize::new(0);
            let read = hold(&world, "compact-0", move |request| {
                request.reads(Object::Manifest) && reads.fetch_add(1, Relaxed) >= reads_before
            });
            pen.write(5).await;
            read.sprung().await;
            let lost = Lost::first(&world, Object::Manifest);
            read.release();
            wait(30.0).await;
            assert!(!exists(&world, &lost.key), "an empty manifest hides the loss");
            lost.put_back(&world);
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_manifest_that_has_gone_back_costs_no_later_file() {
    story(|world| async move {
        let (tree, mut pen) = merged(&world).await;
        let key = world.stored(Object::Manifest).remove(0);
        let older = Lost { bytes: world.store.bucket.lock().get(&key).unwrap().1, key };
        pen.write_slowly(8).await;
        fall_silent(&tree.cluster).await;

        *tree.cluster.excuses_corrupt.lock() = true;
        let (newer, data) = (Lost::first(&world, Object::Manifest), world.stored(Object::Data));
        older.put_back(&world);
        tree.cluster.restart_all().await;
        wait(30.0).await;
        assert_all_exist(&world, &data);
        newer.put_back(&world);
        assert_intact(&tree).await;
    });
}

/// No request can be recalled, and the store takes this one as soon as its name is free.
#[test]
fn a_first_manifest_that_lands_in_a_lost_ones_place_gives_corrupt_and_costs_no_file() {
    story(|world| async move {
        let first = world.store.trap_next(Mishap::SlowRequest, |request| request.writes(Object::Manifest));
        let (tree, pen) = merged(&world).await;
        let (cluster, data) = (&tree.cluster, world.stored(Object::Data));
        *cluster.excuses_corrupt.lock() = true;
        let lost = Lost::first(&world, Object::Manifest);
        first.release();
        world.store.all_writes_landed().await;
        assert!(exists(&world, &lost.key));

        cluster.restart_all().await;
        let requests = world.store.requests_during(wait(30.0)).await;
        assert!(!requests.iter().any(|request| request.writes(Object::Manifest)));
        let error = tree.path("query-0", pen.leaf()).await.unwrap_err();
        assert!(error.code == Code::Corrupt && error.message.contains(&lost.key), "{error:?}");
        assert_all_exist(&world, &data);
        lost.put_back(&world);
        assert_intact(&tree).await;
    });
}

/// Its owner has died with both copies on their way. The successors' epochs are merged, or not yet.
#[test]
fn a_commit_that_lands_in_a_lost_fences_place_adds_no_node_and_hides_none() {
    for (compact_nodes, successors) in [(0, 1), (0, 2), (1, 1), (1, 2)] {
        for lost_key in 0..3 {
            stories(0..2, |world| async move {
                let (cluster, tree) = scene(&world, [1, 1, compact_nodes]).await;
                let mut pen = Pen::start(&tree, 5).await;
                let commit = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
                pen.attempt("ingest-0", 5);
                let slot = SlotKey::parse(commit.sprung().await.key.as_ref()).unwrap();
                cluster.kill("ingest-0");
                for _ in 0..successors {
                    let owner = cluster.add(Role::Ingest).await;
                    Pen::start(&tree, 5).await;
                    fall_silent(&cluster).await;
                    cluster.kill(&owner);
                }
                let fence = &slot.keys()[lost_key];
                assert!(world.is_fence(fence));
                world.store.bucket.lock().delete(fence);
                commit.release();
                world.store.all_writes_landed().await;
                assert!(lost_key == 2 || !world.is_fence(fence));

                cluster.restart_all().await;
                cluster.add(Role::Compact).await;
                fall_silent(&cluster).await;
                assert_eq!(tree.path("query-0", pen.leaf()).await.unwrap_err().code, Code::UnknownNode);
                read_back(&tree).await;
                assert_verified(&tree).await;
            });
        }
    }
}

#[test]
fn a_tree_whose_manifest_is_lost_can_be_dropped() {
    story(|world| async move {
        let (tree, _) = merged(&world).await;
        Lost::first(&world, Object::Manifest);
        tree.cluster.restart_all().await;
        tree.drop_tree().await;
        fall_silent(&tree.cluster).await;
        assert_no_garbage(&tree.cluster, &[]).await;
        Pen::start(&tree.create_again(1).await, 5).await;
    });
}

/// The owner goes on for a moment, and tells a compact node that has never seen the descriptor.
#[test]
fn a_lost_descriptor_is_no_drop() {
    story(|world| async move {
        let (tree, mut pen) = merged(&world).await;
        let (cluster, data) = (&tree.cluster, world.stored(Object::Data));
        cluster.excuses_stops.store(true, Relaxed);
        cluster.kill("compact-0");
        pen.write(5).await;
        let lost = Lost::first(&world, Object::Descriptor);
        cluster.restart("compact-0").await;
        wait(90.0).await;
        assert_all_exist(&world, &data);
        lost.put_back(&world);
        assert_intact(&tree).await;
    });
}

#[test]
fn work_on_a_dropped_tree_writes_no_descriptor_in_the_place_of_its_successors() {
    story(|world| async move {
        let (cluster, dropped) = scene(&world, [1, 1, 1]).await;
        cluster.excuses_stops.store(true, Relaxed);
        Pen::start(&dropped, 5).await.write_slowly(4).await;
        let retiring = hold(&world, "compact-0", |request| request.writes(Object::Descriptor));
        dropped.drop_tree().await;
        let tree = dropped.create_again(1).await;
        Pen::start(&tree, 5).await.write_slowly(6).await;
        let lost = Lost::first(&world, Object::Descriptor);
        retiring.release();
        wait(10.0).await;
        assert!(!exists(&world, &lost.key), "it has been written afresh");
        lost.put_back(&world);
        assert_intact(&tree).await;
    });
}

/// Then nothing shows that the name was in use.
#[test]
fn a_descriptor_that_is_lost_with_the_record_of_its_name_is_no_drop() {
    story(|world| async move {
        let (tree, mut pen) = merged(&world).await;
        let (cluster, data) = (&tree.cluster, world.stored(Object::Data));
        cluster.excuses_stops.store(true, Relaxed);
        cluster.kill("compact-0");
        pen.write(5).await;
        let unaware = hold(&world, "ingest-0", |request| request.reads(Object::Descriptor));
        let lost = [Object::Descriptor, Object::UsedName].map(|object| Lost::first(&world, object));
        cluster.restart("compact-0").await;
        wait(90.0).await;
        assert_all_exist(&world, &data);
        lost.into_iter().for_each(|lost| lost.put_back(&world));
        unaware.release();
        assert_intact(&tree).await;
    });
}

#[test]
fn a_descriptor_that_is_lost_under_a_builder_costs_no_streams_name() {
    story(|world| async move {
        let (tree, mut pen) = merged(&world).await;
        let cluster = &tree.cluster;
        cluster.excuses_stops.store(true, Relaxed);
        let open = |node: Node| async move { node.open_named_stream("main", "a").await };
        persist(|| cluster.call("query-0", open)).await.unwrap();
        fall_silent(cluster).await;

        let building = hold(&world, "compact-0", |request| request.writes(Object::LevelsManifest));
        pen.write(100).await;
        building.sprung().await;
        let (lost, names) = (Lost::first(&world, Object::Descriptor), world.stored(Object::StreamName));
        building.release();
        wait(90.0).await;
        assert_all_exist(&world, &names);
        lost.put_back(&world);
        assert_intact(&tree).await;
    });
}

/// A known issue: once its epoch has ended and its log is collected, only a recovery writes another.
#[test]
#[should_panic(expected = "the repair has left")]
fn a_repair_mends_a_lost_old_fence() {
    stories(0..2, |world| async move {
        let (tree, mut pen) = merged(&world).await;
        Lost::first(&world, Object::FolderSlot);
        wait(6.0).await;
        pen.write_slowly(12).await;
        tree.cluster.restart_all().await;
        fall_silent(&tree.cluster).await;
        tree.cluster.repair("main").await.unwrap();
        let problems = tree.cluster.verify("main").await.unwrap().problems;
        assert!(problems.is_empty(), "the repair has left {problems:?}");
    });
}

#[test]
fn a_lost_roster_witness_levels_manifest_or_old_fence_costs_no_node() {
    for object in [Object::Roster, Object::Witness, Object::LevelsManifest, Object::FolderSlot] {
        stories(0..2, |world| async move {
            let (tree, mut pen) = merged(&world).await;
            let cluster = &tree.cluster;
            let lost = Lost::first(&world, object);
            for name in cluster.named(|_| true) {
                let describe = |node: Node| async move { node.describe_tree("main").await };
                wait(2.0).await;
                cluster.call(&name, describe).await.unwrap();
            }
            pen.write_slowly(12).await;
            if object == Object::FolderSlot {
                cluster.restart_all().await;
                fall_silent(cluster).await;
                read_back(&tree).await;
                let problem = cluster.verify("main").await.unwrap().problems.remove(0);
                if problem.contains(&lost.key) {
                    assert!(cluster.repair("main").await.unwrap().repairs[0].contains(&lost.key));
                } else {
                    // Its epoch was idle and has ended. The manifest has only the newest.
                    assert!(problem.starts_with("the fence before"), "{problem}");
                    assert_eq!(cluster.recover("main").await.unwrap().replaced.len(), 1);
                }
            }
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_recovery_replaces_the_lost_receipts_of_two_epochs_in_a_row() {
    for spared in 0..3 {
        stories(0..2, |world| async move {
            let (tree, mut pen) = merged(&world).await;
            for _ in 0..4 {
                tree.cluster.restart_all().await;
                pen.write(1).await;
            }
            fall_silent(&tree.cluster).await;
            for receipt in world.stored(Object::FolderSlot).iter().rev().skip(spared).take(2) {
                world.store.bucket.lock().delete(receipt);
            }
            assert!(!tree.cluster.verify("main").await.unwrap().problems.is_empty());
            assert!(tree.cluster.recover("main").await.unwrap().given_up.is_empty());
            assert_intact(&tree).await;
            tree.cluster.back_up("backup", "main").await.unwrap();
        });
    }
}

#[test]
fn a_repair_makes_a_lost_run_again_only_from_all_its_slots() {
    for has_all in [true, false] {
        story(|world| async move {
            let settings = Settings {
                replica_lag: std::time::Duration::from_secs(60),
                ..Settings::for_memory(256 << 20)
            };
            let (cluster, tree) = scene_with(&world, [1, 1, 0], settings).await;
            let mut pen = Pen::start(&tree, 50).await;
            cluster.restart("ingest-0").await;
            pen.write(50).await;
            let slot = rootline_sim::layout::SlotKey::parse(&slot_of(&world, 0)).unwrap();
            pen.write(50).await;
            cluster.add(rootline_protocol::Role::Compact).await;
            wait(40.0).await;
            cluster.kill_all();
            let key = world.stored(Object::Data).remove(0);
            let read = || world.store.bucket.lock().get(&key).ok().map(|(_, bytes)| bytes);
            let bytes = read();
            let lost = slot.keys().into_iter().filter(|_| !has_all).chain([key.clone()]);
            lost.for_each(|key| world.store.bucket.lock().delete(&key));
            assert_eq!(cluster.repair("main").await.unwrap().problems.is_empty(), has_all);
            assert_eq!(read(), bytes.filter(|_| has_all));
        });
    }
}

#[test]
fn a_repair_makes_a_restored_trees_first_run_again() {
    story(|world| async move {
        let replica_lag = std::time::Duration::from_secs(60);
        let (cluster, tree) =
            scene_with(&world, [1, 1, 0], Settings { replica_lag, ..Settings::for_memory(256 << 20) }).await;
        let mut pen = Pen::start(&tree, 50).await;
        back_up(&tree).await.unwrap();
        drop_tree(&tree).await;
        cluster.restore("main").await.unwrap();
        pen.reopen().await;
        pen.write(50).await;
        cluster.add(rootline_protocol::Role::Compact).await;
        wait(40.0).await;
        cluster.kill_all();
        world.lose(&world.stored(Object::Data)[0]);
        assert_eq!(cluster.repair("main").await.unwrap().problems, [""; 0]);
        cluster.restart_all().await;
        read_back(&tree).await;
    });
}

/// A known issue: the runs that it was merged from are still stored, but nothing records their slots.
#[test]
#[should_panic(expected = "a merge of runs is not made again")]
fn a_repair_makes_a_lost_merge_of_runs_again() {
    // With some seeds, the slots happen to give the same file.
    stories(0..8, |world| async move {
        let settings = Settings { collection_grace: std::time::Duration::from_secs(900), ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::start(&tree, 1).await;
        wait(10.0).await;
        pen.write(1).await;
        wait(10.0).await;
        cluster.kill_all();
        let mut files = world.stored(Object::Data);
        files.sort_by_key(|key| key.rsplit('/').next().map(str::to_owned));
        let [_, _, merged] = &files[..] else {
            panic!("two runs and their merge");
        };
        world.lose(merged);
        let found = cluster.repair("main").await.unwrap();
        assert!(found.problems.is_empty(), "a merge of runs is not made again: {found:?}");
    });
}

#[test]
fn an_idle_tree_gets_its_deleted_levels_back_once_it_has_reported_their_lag() {
    story(|world| async move {
        let (tree, pen) = built_trunk(&world, Settings::tiny()).await;
        Lost::first(&world, Object::LevelsManifest);
        let describe =
            || tree.cluster.call("query-0", |node| async move { node.describe_tree("main").await });
        assert!(describe().await.unwrap().pack_lag_s > 0.0);
        wait(60.0).await;
        assert_eq!(describe().await.unwrap().pack_lag_s, 0.0);
        assert_served_by_levels(&tree, pen.leaf()).await;
    });
}

/// A known issue: nothing reads an idle tree's manifests.
#[test]
#[should_panic(expected = "main lags")]
fn an_idle_tree_gets_its_deleted_levels_back_unasked() {
    story(|world| async move {
        let (tree, _) = built_trunk(&world, Settings::tiny()).await;
        wait_until_slots_are_collected(&tree.cluster).await;
        fall_silent(&tree.cluster).await;
        Lost::first(&world, Object::LevelsManifest);
        wait(90.0).await;
        assert_no_garbage(&tree.cluster, &[&tree]).await;
    });
}

/// Its node may have merged it from memory, and collected its log, before it is back.
#[test]
fn a_slot_that_is_put_back_late_leaves_no_garbage_after_a_sweep() {
    stories(0..32, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        pen.write_slowly(world.dice.roll(0..4)).await;
        pen.write(5).await;
        let lost = Lost::at(&world, world.dice.pick(&world.stored(Object::Slot)));
        pen.write_slowly(world.dice.roll(0..4)).await;
        wait(world.dice.pick(&[1.0, 5.0, 15.0, 60.0, 300.0])).await;
        lost.put_back(&world);
        fall_silent(&cluster).await;
        cluster.add(Role::Query).await;
        fall_silent(&cluster).await;
        assert_no_garbage(&cluster, &[&tree]).await;
        assert_intact(&tree).await;
    });
}

/// A known issue: nothing lists a collected log until a member comes or goes.
#[test]
#[should_panic(expected = "files are live")]
fn a_slot_that_is_put_back_into_a_collected_log_goes_without_a_sweep() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 5).await;
        let lost = Lost::at(&world, world.commits().remove(0));
        cluster.restart("ingest-0").await;
        wait_until_slots_are_collected(&cluster).await;
        wait(60.0).await;
        lost.put_back(&world);
        fall_silent(&cluster).await;
        assert_no_garbage(&cluster, &[&tree]).await;
    });
}

#[test]
fn a_descriptor_that_is_lost_just_as_a_bank_is_added_is_no_unknown_tree() {
    story(|world| async move {
        let settings = Settings { bank_streams: 2, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 0], settings).await;
        *cluster.excuses_corrupt.lock() = true;
        // The first commits look at the descriptor themselves.
        Pen::start(&tree, 1).await.write_slowly(2).await;
        let lost = Lost::first(&world, Object::Descriptor);
        // The second look at the descriptor, which follows a refusal, finds it again.
        let look = hold(&world, "ingest-0", |request| request.reads(Object::UsedName));
        let open = async {
            loop {
                if let Err(refusal) = tree.open_stream("ingest-0").await {
                    break refusal;
                }
            }
        };
        let put_back = async {
            look.sprung().await;
            lost.put_back(&world);
            look.release();
        };
        assert_eq!(futures::join!(open, put_back).0.code, Code::Corrupt);
    });
}

/// No append follows, and no member comes or goes.
#[test]
fn a_log_is_merged_when_its_lost_slot_is_put_back() {
    for from_the_end in [2, 3] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            Pen::start(&tree, 5).await.write_slowly(3).await;
            wait(10.0).await;
            let slot = world.commits().into_iter().nth_back(from_the_end - 1).unwrap();
            let lost = Vec::from_iter(world.copies_of(&slot).into_iter().map(|key| Lost::at(&world, key)));
            cluster.add(Role::Compact).await;
            wait(60.0).await;
            lost.into_iter().for_each(|copy| copy.put_back(&world));
            wait(15.0).await;
            fall_silent(&cluster).await;
            assert_no_garbage(&cluster, &[&tree]).await;
        });
    }
}

/// Its owner has died before it could tell a compact node, so only the sweep finds the work.
#[test]
fn a_tree_is_swept_when_its_lost_or_damaged_descriptor_is_put_back() {
    for is_damaged in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            Pen::start(&tree, 5).await;
            wait(30.0).await;
            cluster.restart_all().await;
            let lost = Lost::first(&world, Object::Descriptor);
            if is_damaged {
                Lost { key: lost.key.clone(), bytes: "nonsense".into() }.put_back(&world);
            }
            cluster.add(Role::Compact).await;
            wait(60.0).await;
            lost.put_back(&world);
            fall_silent(&cluster).await;
            assert_no_garbage(&cluster, &[&tree]).await;
        });
    }
}

/// The pen goes on writing to its owner, whose rival's fence is held on its way to the next slot.
async fn contend(world: &Arc<World>) -> (Arc<Tree>, Pen, [Trap; 2]) {
    let (_, tree) = scene(world, [2, 1, 0]).await;
    let mut pen = Pen::start(&tree, 5).await;
    let rival = rival_of(&pen.owner);
    let fence = hold(world, &rival, |request| request.writes(Object::Slot));
    let dark = keep_in_the_dark(world, &pen.owner);
    let contender = tree.clone();
    world.spawn(async move {
        while contender.open_stream(&rival).await.is_err() {
            wait(0.1).await;
        }
    });
    fence.sprung().await;
    pen.via = pen.owner.clone();
    (tree, pen, [fence, dark])
}

/// The owner has won the place and acknowledged it, and perhaps later ones. Then one copy is lost, and the fences arrive.
#[test]
fn a_fence_in_the_place_of_a_lost_copy_costs_no_node() {
    for (later_slots, lost_copy) in [(0, 0), (0, 1), (2, 0), (2, 1)] {
        story(|world| async move {
            let (tree, mut pen, [fence, dark]) = contend(&world).await;
            let cluster = &tree.cluster;
            for _ in 0..=later_slots {
                pen.write(1).await;
            }
            cluster.kill(&pen.owner);
            dark.release();
            let lost = SlotKey::parse(fence.sprung().await.key.as_ref()).unwrap().keys()[lost_copy].clone();
            assert!(!world.is_fence(&lost));
            world.store.bucket.lock().delete(&lost);
            fence.release();
            wait(3.0).await;
            assert!(world.is_fence(&lost));
            tree.path("query-0", pen.leaf()).await.unwrap();
            cluster.add(Role::Compact).await;
            Pen::start(&tree, 5).await;
            assert_intact(&tree).await;
        });
    }
}
