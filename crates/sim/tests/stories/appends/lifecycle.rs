//! Nodes come and go, and trees grow and are dropped.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootline_engine::{Node, Settings};
use rootline_protocol::Code;
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, fall_silent};
use rootline_sim::world::Mishap;

use crate::kit::*;

#[test]
fn appends_resume_within_five_seconds_of_the_owners_death() {
    for is_frozen in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [2, 1, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            if is_frozen {
                cluster.pause(&pen.owner)
            } else {
                cluster.kill(&pen.owner)
            }
            let began = world.now();

            // Its newest node needs no owner to be read.
            tree.path("query-0", pen.leaf()).await.unwrap();
            pen.write(5).await;
            assert!(world.now() - began < Duration::from_secs(5), "on the simulated clock");
        });
    }
}

#[test]
fn a_draining_owner_fails_no_append() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let leaving = pen.owner.clone();
        let write = async {
            for _ in 0..60 {
                pen.attempt("query-0", 2).await.unwrap().expect("the first attempt succeeds");
                wait(0.03).await;
            }
        };
        tokio::join!(biased; write, cluster.drain(&leaving));
        assert_intact(&tree).await;
    });
}

#[test]
fn a_machine_that_wakes_from_suspension_reads_no_dropped_tree() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 2, 1], Settings::for_memory(256 << 20)).await;
        let leaf = Pen::start(&tree, 5).await.leaf();
        tree.path("query-1", leaf).await.unwrap();
        cluster.pause("query-1");
        tree.expect_drop();
        cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
        cluster.process("query-1").add_time_asleep(Duration::from_secs(20));
        cluster.resume("query-1");
        assert_eq!(tree.path("query-1", leaf).await.unwrap_err().code, Code::UnknownTree);
    });
}

#[test]
fn a_stalled_writer_cannot_revive_a_dropped_tree() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 30).await;
        let saved = pen.leaf();
        let commit = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
        let append = pen.attempt("ingest-0", 5);
        commit.sprung().await;
        cluster.pause("ingest-0");

        cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
        fall_silent(&cluster).await;
        commit.release();
        wait(0.1).await;
        cluster.resume("ingest-0");
        tree.drop_tree().await;
        assert!(append.await.unwrap().is_err());

        wait(10.1).await;
        assert_eq!(tree.path("ingest-0", saved).await.unwrap_err().code, Code::UnknownTree);
        assert_eq!(tree.list_trees("query-0").await.unwrap(), [""; 0]);
        assert_no_garbage(&cluster, &[]).await;

        // The client checks that the name's next tree uses other ids.
        let tree = tree.create_again(1).await;
        Pen::start(&tree, 5).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_seal_names_its_own_tree_although_the_name_has_gone_to_another() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let pen = Pen::start(&tree, 5).await;
        let open = |node: rootline_engine::Node| async move { node.open_stream("main").await };
        let (stream, old) = (pen.stream, cluster.call("query-0", open).await.unwrap().tree);

        let commit = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
        let seal = cluster.call("query-0", |node| async move { node.seal("main", stream).await });
        let replace_the_tree = async {
            commit.sprung().await;
            cluster.pause("query-0");
            commit.release();
            wait(0.5).await;
            let replace = |node: rootline_engine::Node| async move {
                node.drop_tree("main", None).await?;
                node.create_tree("main", None).await?;
                node.open_stream("main").await
            };
            assert_ne!(cluster.call("ingest-0", replace).await.unwrap().tree, old);
            cluster.resume("query-0");
        };
        let sealed = tokio::join!(biased; seal, replace_the_tree).0.unwrap();
        assert_eq!((sealed.tree, sealed.value), (old, stream + 5));
    });
}

#[test]
fn a_new_tree_is_compacted_although_its_dropped_namesake_is_still_in_work() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let merge = hold(&world, "compact-0", |request| request.writes(Object::Data));
        Pen::start(&tree, 5).await;
        merge.sprung().await;

        tree.drop_tree().await;
        let tree = tree.create_again(1).await;
        Pen::start(&tree, 5).await;
        wait(4.0).await;
        merge.release();
        fall_silent(&cluster).await;
        let described = tree.describe("query-0").await.unwrap();
        assert_eq!((described.merge_lag_s, described.pack_lag_s), (0.0, 0.0));
    });
}

#[test]
fn an_owner_that_was_idle_accepts_parents_from_new_partitions() {
    story(|world| async move {
        let settings =
            Settings { idle_after: Duration::from_secs(3), most_cache_bytes: 0, ..Settings::tiny() };
        let (_, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::start(&tree, 5).await;
        wait(5.0).await;

        tree.grow_to(2).await;
        let parent = pen_in(&tree, 1).await.write(5).await;
        pen.tip = Some(parent);
        pen.write(5).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn growth_that_moves_a_partition_between_compactors_leaves_no_log_unmerged() {
    stories(0..12, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 3]).await;
        for partitions in 2..7 {
            pen_in(&tree, u64::from(partitions) - 2).await.write(5).await;
            tree.grow_to(partitions).await;
            fall_silent(&cluster).await;
            assert_no_garbage(&cluster, &[&tree]).await;
        }
    });
}

#[test]
fn a_compactor_that_only_the_owner_took_for_dead_still_hears_of_its_work() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;

        // The compactor never sees the members change, so it makes no sweep.
        let _blind =
            hold(&world, "compact-0", |request| !request.is_write() && request.concerns(Object::Roster));
        cluster.pause("compact-0");
        wait_until_presumed_dead().await;
        pen.write(5).await;
        wait(3.0).await;
        cluster.resume("compact-0");
        fall_silent(&cluster).await;
        assert_no_garbage(&cluster, &[&tree]).await;
    });
}

#[test]
fn a_stalled_owners_slot_that_lands_after_its_trees_drop_is_collected() {
    for compactor_crashes in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            cluster.settings.lock().store_deadline = Duration::from_secs(60);
            cluster.restart("ingest-0").await;
            let mut pen = Pen::start(&tree, 5).await;
            let commit = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
            let append = pen.attempt("ingest-0", 5);
            commit.sprung().await;
            // A fence will take the first slot's place, but not this one's.
            pen.attempt("ingest-0", 5);
            wait(0.3).await;
            cluster.pause("ingest-0");
            cluster.add(rootline_protocol::Role::Ingest).await;
            wait_until_presumed_dead().await;
            cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
            wait(20.0).await;
            assert_eq!(world.uncollected_slots(), [""; 0]);

            commit.release();
            wait(0.1).await;
            assert!(!world.uncollected_slots().is_empty(), "no slot has landed");
            cluster.resume("ingest-0");
            if compactor_crashes {
                wait(0.5).await;
                cluster.restart("compact-0").await;
            }
            append.await.unwrap().expect_err("a dropped tree takes no append");
            wait(70.0).await;
            assert_no_garbage(&cluster, &[]).await;
        });
    }
}

#[test]
fn a_stalled_owner_does_not_write_a_dropped_trees_slot_again() {
    for compactor_crashes in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            // Only the owner is this patient, so it still retries once the compactor is done with the tree.
            cluster.settings.lock().store_deadline = Duration::from_secs(60);
            cluster.restart("ingest-0").await;
            let mut pen = Pen::start(&tree, 5).await;

            // The commit lands, and the owner freezes before it can try again for the lost reply.
            let lost = world.store.trap_next(Mishap::LostReply, |request| request.writes(Object::Slot));
            let _append = pen.attempt("ingest-0", 5);
            let slot = lost.sprung().await.key;
            cluster.pause("ingest-0");
            // The last of its role would keep its log.
            cluster.add(rootline_protocol::Role::Ingest).await;
            wait_until_presumed_dead().await;
            cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
            wait(20.0).await;
            assert!(!exists(&world, &slot));

            // It looks before it repeats a write, and finds that its log was collected.
            cluster.resume("ingest-0");
            if compactor_crashes {
                cluster.restart("compact-0").await;
            }
            wait(70.0).await;
            assert!(!exists(&world, &slot));
            assert_no_garbage(&cluster, &[]).await;
        });
    }
}

#[test]
fn a_dead_nodes_takeover_that_lands_after_its_log_was_collected_is_no_lag_and_no_damage() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        cluster.restart("ingest-0").await;
        // The first swap is the seal, and the second opens the epoch.
        let sealed = world.store.trap_next(Mishap::SlowReply, |request| {
            request.is_from("ingest-0") && request.writes(Object::Manifest)
        });
        let _append = pen.attempt("ingest-0", 5);
        sealed.sprung().await;
        sealed.release();
        let fence = hold(&world, "ingest-0", |request| request.writes(Object::Manifest));
        fence.sprung().await;
        cluster.kill("ingest-0");
        wait_until_presumed_dead().await;
        fall_silent(&cluster).await;

        // Nobody is left to tell the compactor.
        fence.release();
        wait(30.0).await;
        assert_eq!(tree.describe("query-0").await.unwrap().merge_lag_s, 0.0);
        pen.via = "query-0".into();
        cluster.restart("ingest-0").await;
        pen.send(pen.leaf() - 4..pen.leaf() + 1).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn an_epoch_without_a_commit_is_no_lag() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let swaps = AtomicUsize::new(0);
        // The first swap is the seal, and the second opens the epoch.
        let opened = world.store.trap_all(Mishap::SlowReply, move |request| {
            request.writes(Object::Manifest) && swaps.fetch_add(1, Relaxed) > 0
        });
        let _unanswered = tokio::join!(biased; tree.open_stream("ingest-0"), async {
            opened.sprung().await;
            cluster.kill("ingest-0");
        });
        wait(30.0).await;
        assert_eq!(tree.describe("query-0").await.unwrap().merge_lag_s, 0.0);
    });
}

/// The node that drops the tree dies before it has stopped the owner.
#[test]
fn an_owner_that_has_read_a_closed_manifest_acknowledges_nothing() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
        let (mut pen, swaps) = (Pen::start(&tree, 1).await, AtomicUsize::new(0));
        pen.write_slowly(6).await;
        wait(2.0).await;
        // The owner goes on trusting the descriptor that this makes it read.
        tree.describe("ingest-0").await.unwrap();
        let closed = world.store.trap_all(Mishap::SlowReply, move |request| {
            request.writes(Object::Manifest) && swaps.fetch_add(1, Relaxed) > 0
        });
        tree.expect_drop();
        let drop_it = cluster.call("query-0", |node| async move { node.drop_tree("main", None).await });
        let _unanswered = tokio::join!(biased; drop_it, async {
            closed.sprung().await;
            wait(0.1).await;
            cluster.kill("query-0");
        });
        pen.attempt("ingest-0", 1).await.unwrap().expect_err("no reader could find it");
    });
}

/// Who owns a partition depends on the tree's incarnation and size, so nodes that disagree send commands astray.
#[test]
fn a_node_that_remembers_an_earlier_tree_or_size_stalls_no_writer() {
    for remembers in [&["query-0"][..], &["ingest-0", "ingest-1", "ingest-2"]] {
        story(|world| async move {
            let (cluster, _) = scene(&world, [3, 1, 1]).await;
            let learn = |node: Node| async move { node.incarnation("main").await };
            let all = ["query-0", "ingest-0", "ingest-1", "ingest-2"];
            for step in 0..8 {
                // The descriptor is then too young to be renewed by its use.
                wait(7.0).await;
                for node in all {
                    cluster.call(node, learn).await.unwrap();
                }
                let partitions = 1 + step % 2 * 4;
                if partitions == 1 {
                    let drop = |node: Node| async move { node.drop_tree("main", None).await };
                    cluster.call("compact-0", drop).await.unwrap();
                }
                let create =
                    move |node: Node| async move { node.create_tree("main", Some(partitions)).await };
                cluster.call("compact-0", create).await.unwrap();
                for node in all.iter().filter(|node| !remembers.contains(node)) {
                    cluster.call(node, learn).await.unwrap();
                }
                let began = world.now();
                cluster.call("query-0", |node| async move { node.open_stream("main").await }).await.unwrap();
                assert!(world.now() - began < Duration::from_secs(1), "it took {:?}", world.now() - began);
            }
        });
    }
}
