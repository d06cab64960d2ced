//! A restore or a recovery ends every stream of a tree that may have lost appends, so that no id is given out twice.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootline_engine::{Environment, Node, Settings, are_nodes_running, end_streams, forget_rollbacks};
use rootline_protocol::{Batch, Code, Error, NodeId, Result, copies_tree};
use rootline_sim::layout::{Object, partition_at};
use rootline_sim::workload::{assert_verified, fall_silent, read_back};
use rootline_sim::world::{Mishap, SlowKeys};
use rootline_sim::{Cluster, Tree, persist};

use crate::kit::*;

fn one_node(first_id: NodeId, parent: Option<NodeId>) -> Batch {
    let mut batch = Batch { first_id, parents: vec![parent], ..Batch::default() };
    batch.payloads.push(None, []);
    batch
}

async fn refusal(tree: &Tree, batch: Batch, code: Code) -> Error {
    persist(|| tree.append_wrongly("query-0", batch.clone(), code)).await.unwrap()
}

/// Each stream takes no node at its end or further on, and none is a parent. Its saved nodes can be sent again.
async fn assert_ended(tree: &Arc<Tree>, pens: &[&Pen]) {
    let mut child = Pen::open(tree, "query-0").await;
    for pen in pens {
        let next_id = tree.model.lock().next_id(pen.stream);
        for id in [next_id, next_id + 50] {
            let error = refusal(tree, one_node(id, None), Code::Conflict).await;
            assert!(error.message.contains("has ended its stream"), "{error}");
        }
        let orphan = one_node(tree.model.lock().next_id(child.stream), Some(next_id));
        refusal(tree, orphan, Code::UnknownParent).await;
        if next_id > pen.stream {
            persist(|| tree.append("query-0", pen.stream..next_id)).await.unwrap();
            child.tip = Some(next_id - 1);
            child.write(1).await;
        }
    }
}

async fn open_named(cluster: &Cluster, tree: &str) -> NodeId {
    let open =
        |tree: String| move |node: Node| async move { Ok(node.open_named_stream(&tree, "job").await?.value) };
    persist(|| cluster.call("query-0", open(tree.to_owned()))).await.unwrap()
}

async fn append(cluster: &Cluster, tree: &str, id: NodeId) -> Result<()> {
    let send = |tree: String| {
        move |node: Node| async move { node.append(&tree, one_node(id, None)).await.map(drop) }
    };
    persist(|| cluster.call("query-0", send(tree.to_owned()))).await
}

async fn undo_a_drop(tree: &Tree) {
    let drop = |node: Node| async move { node.drop_tree("main", None).await };
    tree.cluster.call("query-0", drop).await.unwrap();
    tree.cluster.restore("main").await.unwrap();
}

#[test]
fn a_restore_ends_every_stream_and_later_ones_outlive_merges_and_owners() {
    for is_elsewhere in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [2, 1, 1]).await;
            tree.grow_to(2).await;
            let (mut merged, mut recent) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
            merged.write(3).await;
            let (empty, named) = (Pen::open(&tree, "query-0").await, open_named(&cluster, "main").await);
            fall_silent(&cluster).await;
            recent.write(3).await;
            let (_, kept) = back_up(&tree).await.unwrap();
            merged.write(2).await;
            if is_elsewhere {
                lose_the_store(&tree).await;
                cluster.restore("main").await.unwrap();
                cluster.restart_all().await;
            } else {
                undo_a_drop(&tree).await;
            }
            tree.model.lock().go_back_to(kept);

            let mut later = [pen_in(&tree, 0).await, pen_in(&tree, 1).await];
            for _ in 0..2 {
                assert_ended(&tree, &[&merged, &recent, &empty]).await;
                assert_eq!(open_named(&cluster, "main").await, named);
                assert_eq!(append(&cluster, "main", named).await.unwrap_err().code, Code::Conflict);
                later[0].write_slowly(8).await;
                fall_silent(&cluster).await;
                cluster.restart_all().await;
            }
            later[1].write(1).await;
            assert_eq!(persist(|| tree.seal("query-0", merged.stream)).await, Ok(merged.stream + 3));
            assert_intact(&tree).await;
        });
    }
}

/// A bank has so few numbers here that chance alone would keep none apart.
#[test]
fn no_restore_gives_out_the_number_of_a_stream_that_was_opened_after_its_backup() {
    story(|world| async move {
        let (_, tree) = scene_with(&world, [1, 1, 1], Settings { bank_streams: 2, ..Settings::tiny() }).await;
        let mut numbers = vec![Pen::start(&tree, 3).await.stream >> 32];
        back_up(&tree).await.unwrap();
        for _ in 0..3 {
            for _ in 0..5 {
                let number = Pen::open(&tree, "query-0").await.stream >> 32;
                assert!(!numbers.contains(&number), "the stream {number} is given out again");
                numbers.push(number);
            }
            undo_a_drop(&tree).await;
        }
    });
}

#[test]
fn a_restore_ends_the_streams_of_a_tree_that_has_no_bank_left() {
    story(|world| async move {
        let (_, tree) = scene_with(&world, [1, 1, 1], Settings { bank_streams: 8, ..Settings::tiny() }).await;
        let pen = Pen::start(&tree, 3).await;
        let all_banks = |environment| async move {
            for _ in 0..300 {
                end_streams(rootline_engine::Environment::clone(&environment), &["main".into()], false)
                    .await?;
            }
            Ok(())
        };
        tree.cluster.command("recover", all_banks).await.unwrap();
        let later = Pen::start(&tree, 3).await;
        back_up(&tree).await.unwrap();
        undo_a_drop(&tree).await;
        assert_eq!(Pen::start(&tree, 1).await.stream >> 54, later.stream >> 54);
        assert_ended(&tree, &[&pen, &later]).await;
    });
}

#[test]
fn the_records_of_copies_go_on_after_a_restore() {
    story(|world| async move {
        let (cluster, _tree) = scene(&world, [1, 1, 1]).await;
        let records: &'static str = copies_tree("main").unwrap().leak();
        cluster
            .call("query-0", move |node| async move { node.create_tree(records, None).await })
            .await
            .unwrap();
        let turn = open_named(&cluster, records).await;
        append(&cluster, records, turn).await.unwrap();
        cluster.back_up("backup", records).await.unwrap();
        cluster
            .call("query-0", move |node| async move { node.drop_tree(records, None).await })
            .await
            .unwrap();
        cluster.restore(records).await.unwrap();
        append(&cluster, records, open_named(&cluster, records).await + 1).await.unwrap();
    });
}

/// The first attempt is killed at one of its writes of a manifest.
#[test]
fn a_recovery_ends_the_streams_of_the_tree_that_has_lost_appends_and_of_no_other() {
    stories(0..8, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        tree.grow_to(2).await;
        let healthy = Tree::create(&cluster, "healthy", 1).await;
        let (mut cut, mut beside) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        cut.write(2).await;
        beside.write(2).await;
        let (mut writer, kept) = (Pen::start(&healthy, 2).await, tree.model.lock().now());
        cut.write(1).await;
        let lost = world.commits().pop().unwrap();
        writer.write(1).await;
        cluster.kill_all();
        wait(1.0).await;
        world.lose(&lost);
        tree.model.lock().go_back_to(kept);
        *cluster.excuses_corrupt.lock() = true;
        cluster.excuses_stops.store(true, Relaxed);
        cluster.restart_all().await;
        writer.write(1).await;

        let left = std::sync::atomic::AtomicI64::new(world.dice.pick(&[0, 1, 2, 3]));
        let dies = world.store.trap_all(Mishap::Error, move |request| {
            request.is_from("recover") && request.writes(Object::Manifest) && left.fetch_sub(1, Relaxed) <= 0
        });
        cluster.recover("main").await.unwrap_err();
        dies.release();
        cluster.recover("main").await.unwrap();
        assert!(!cluster.recover("healthy").await.unwrap().has_ended_streams);
        cluster.restart_all().await;
        assert_ended(&tree, &[&cut, &beside]).await;
        writer.write(1).await;

        let mut later = Pen::start(&tree, 2).await;
        assert!(!cluster.recover("main").await.unwrap().has_ended_streams);
        later.write(1).await;
    });
}

#[test]
fn a_rebuild_with_no_receipt_says_that_later_appends_may_be_lost_and_ends_the_streams() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let pen = Pen::start(&tree, 3).await;
        cluster.kill_all();
        wait(1.0).await;
        let keys = Vec::from_iter(world.store.bucket.lock().keys().map(String::from));
        keys.iter()
            .filter(|key| partition_at(key) == Some(0) && !key.contains("/ends/"))
            .for_each(|key| world.lose(key));
        let done = cluster.recover("main").await.unwrap();
        assert!(done.in_doubt == [0] && done.has_ended_streams && done.given_up.is_empty(), "{done:?}");
        assert_eq!(cluster.verify("main").await.unwrap().recoveries.len(), 1);
        cluster.restart_all().await;
        assert_ended(&tree, &[&pen]).await;
    });
}

#[test]
fn a_restored_partition_that_has_all_its_slots_loses_nothing_with_its_manifest() {
    for is_recovered in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            Pen::start(&tree, 3).await;
            back_up(&tree).await.unwrap();
            lose_the_store(&tree).await;
            cluster.restore("main").await.unwrap();
            world.stored(Object::Manifest).iter().for_each(|key| world.lose(key));
            if is_recovered {
                let done = cluster.recover("main").await.unwrap();
                assert!(done.given_up.is_empty() && done.in_doubt.is_empty(), "{done:?}");
            }
            let found = cluster.repair("main").await.unwrap();
            assert_eq!((found.nodes, found.problems, found.recoveries), (3, vec![], vec![]));
            cluster.restart_all().await;
            Pen::start(&tree, 3).await;
            cluster.add(rootline_protocol::Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn running_owners_learn_at_once_that_a_failover_has_ended_their_streams() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 1], Settings::for_memory(256 << 20)).await;
        tree.grow_to(2).await;
        let (mut one, other) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        one.write(3).await;
        let end = |environment| async move { end_streams(environment, &["main".into()], false).await };
        assert_eq!(cluster.command("recover", end).await.unwrap(), ["main"]);
        refusal(&tree, one_node(one.leaf() + 1, None), Code::Conflict).await;
        assert_ended(&tree, &[&one, &other]).await;

        assert!(cluster.command("recover", are_nodes_running).await.unwrap());
        cluster.kill_all();
        wait(1.0).await;
        assert!(!cluster.command("recover", are_nodes_running).await.unwrap());
    });
}

/// The owner always has several slots in flight, so it takes each place before a fence can. Only another tree keeps it busy.
#[test]
fn a_failover_stops_an_owner_that_wins_every_race_for_its_logs_next_place() {
    for (delay_ms, commands_link) in [(200, None), (1500, None), (60, Some(10_000))] {
        let delay = Duration::from_millis(delay_ms);
        story(|world| async move {
            let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
            let (pen, busy) = (Pen::start(&tree, 3).await, Tree::create(&cluster, "busy", 1).await);
            let (is_over, mut writers) = (Arc::new(AtomicBool::new(false)), Vec::new());
            for _ in 0..40 {
                let (mut pen, is_over) = (Pen::start(&busy, 1).await, is_over.clone());
                writers.push(world.spawn(async move {
                    while !is_over.load(Relaxed) {
                        tokio::time::sleep(delay.mul_f64(pen.tree.dice().roll(0.0..4.0))).await;
                        pen.write(1).await;
                    }
                }));
            }
            world.store.faults.lock().slow_keys = Some(SlowKeys { one_in: 1, salt: 0, delay });
            world.network.links.limit("recover", commands_link);
            wait(10.0).await;

            let end = |environment| async move { end_streams(environment, &["main".into()], false).await };
            assert_eq!(cluster.command("recover", end).await.unwrap(), ["main"]);
            refusal(&tree, one_node(pen.leaf() + 1, None), Code::Conflict).await;
            is_over.store(true, Relaxed);
            world.store.faults.lock().slow_keys = None;
            futures::future::try_join_all(writers).await.unwrap();
            cluster.restart_all().await;
            read_back(&busy).await;
            assert_verified(&busy).await;
        });
    }
}

#[test]
fn an_owner_that_is_not_replaced_ends_the_streams_that_it_knows() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
        let pen = Pen::start(&tree, 3).await;
        let _no_fence = world
            .store
            .trap_all(Mishap::Error, |request| request.is_from("recover") && request.reads(Object::Manifest));
        let end = |environment| async move { end_streams(environment, &["main".into()], false).await };
        cluster.command("recover", end).await.unwrap_err();
        wait(7.0).await;
        assert_ended(&tree, &[&pen]).await;
        assert_eq!(receipts(&world), 1);
    });
}

async fn open_stream_named(cluster: &Cluster, name: &'static str) -> NodeId {
    let open = move |node: Node| async move { Ok(node.open_named_stream("main", name).await?.value) };
    persist(|| cluster.call("query-0", open)).await.unwrap()
}

/// The nodes exit by themselves, and are started again before any recovery. The copy is seconds old, or only a moment.
#[test]
fn nodes_that_start_after_a_noticed_rollback_give_no_id_of_a_named_stream_again() {
    for is_witnessed in [true, false] {
        story(|world| async move {
            let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
            let (mut unnamed, named) = (Pen::start(&tree, 1).await, open_named(&cluster, "main").await);
            append(&cluster, "main", named).await.unwrap();
            let copy = Backup::of(&tree);
            append(&cluster, "main", named + 1).await.unwrap();
            if is_witnessed {
                wait(10.0).await;
                copy.restore(&tree);
            } else {
                copy.restore_unwitnessed(&tree);
            }
            wait(15.0).await;
            assert!(cluster.has_stopped("ingest-0"));
            cluster.restart_all().await;

            let later = open_stream_named(&cluster, "later").await;
            for id in later..later + 2 {
                assert_eq!(open_named(&cluster, "main").await, named);
                append(&cluster, "main", named).await.expect("it is saved");
                let error = append(&cluster, "main", named + 1).await.expect_err("that id is lost");
                assert!(error.message.contains("has ended its stream"), "{error}");
                append(&cluster, "main", id).await.expect("its name is newer than the rollback");
                unnamed.write(1).await;
                cluster.restart_all().await;
            }

            let recover = |environment: Environment| async move {
                end_streams(environment.clone(), &["main".into()], false).await?;
                forget_rollbacks(environment).await
            };
            cluster.command("recover", recover).await.unwrap();
            assert_eq!(world.stored(Object::Rollback), [""; 0]);
            assert_eq!(append(&cluster, "main", named + 1).await.unwrap_err().code, Code::Conflict);
        });
    }
}

/// Only the owner has seen the lost write, so the others go on, and one inherits the partition at once.
#[test]
fn nor_does_the_heir_of_an_owner_that_has_noticed_a_short_rollback() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 0], Settings::for_memory(256 << 20)).await;
        let (mut other, named) = (Pen::start(&tree, 1).await, open_named(&cluster, "main").await);
        append(&cluster, "main", named).await.unwrap();
        let (copy, owner) = (Backup::of(&tree), other.owner.clone());
        append(&cluster, "main", named + 1).await.unwrap();
        copy.restore_unwitnessed(&tree);
        while !cluster.has_stopped(&owner) {
            wait(0.1).await;
        }
        other.write(1).await;
        wait(2.0).await;
        assert_eq!(append(&cluster, "main", named + 1).await.unwrap_err().code, Code::Conflict);
    });
}

#[test]
fn nor_does_a_job_that_opens_its_name_after_a_late_note() {
    a_late_note_ends_the_stream(true);
}

#[test]
#[should_panic(expected = "the node has not noticed")]
fn an_idle_node_notices_that_its_last_change_of_a_tree_is_lost() {
    a_late_note_ends_the_stream(false);
}

/// The one node that can tell is paused until the stream has a new owner. It has seen only another tree's lost descriptor.
fn a_late_note_ends_the_stream(is_asked: bool) {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 2, 0], Settings::for_memory(256 << 20)).await;
        Tree::create(&cluster, "other", 1).await;
        let named = open_named(&cluster, "main").await;
        append(&cluster, "main", named).await.unwrap();
        let copy = Backup::of(&tree);
        append(&cluster, "main", named + 1).await.unwrap();
        let close = |node: Node| async move { node.close_tree("other", None).await };
        cluster.call("query-1", close).await.unwrap();
        let describe = || cluster.call("query-1", |node| async move { node.describe_tree("other").await });
        if is_asked {
            describe().await.unwrap();
        }
        cluster.pause("query-1");
        ["ingest-0", "query-0"].iter().for_each(|node| cluster.kill(node));
        copy.restore_unwitnessed(&tree);
        for node in ["ingest-0", "query-0"] {
            cluster.restart(node).await;
        }
        append(&cluster, "main", named).await.unwrap();

        cluster.resume("query-1");
        wait(8.0).await;
        if is_asked {
            describe().await.expect_err("the descriptor has gone back");
            wait(2.0).await;
        }
        assert!(cluster.has_stopped("query-1"), "the node has not noticed");
        assert_eq!(open_named(&cluster, "main").await, named);
        assert_eq!(append(&cluster, "main", named + 1).await.unwrap_err().code, Code::Conflict);
    });
}

/// The loss shows in the store, so it needs no note, which would end the named streams of all trees.
#[test]
fn nodes_that_stop_for_a_lost_slot_or_a_recovery_note_no_rollback() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
        let leaf = Pen::start(&tree, 1).await.write(1).await;
        tree.path("query-0", leaf).await.unwrap();
        cluster.excuses_stops.store(true, Relaxed);
        *cluster.excuses_corrupt.lock() = true;
        world.lose(&slot_of(&world, 0));
        wait(15.0).await;
        assert!(cluster.has_stopped("ingest-0"));
        assert!(!cluster.recover("main").await.unwrap().given_up.is_empty());
        wait(15.0).await;
        assert_eq!(world.stored(Object::Rollback), [""; 0]);
    });
}

#[test]
fn a_closed_tree_that_is_restored_leaves_the_banks_of_later_namesakes_used() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let first = Pen::start(&tree, 3).await.stream;
        tree.close().await;
        cluster.back_up("backup", "main").await.unwrap();
        let namesake = async || {
            drop_tree(&tree).await;
            wait(10.0).await;
            Pen::start(&Tree::create(&cluster, "main", 1).await, 3).await.stream
        };
        let second = namesake().await;
        drop_tree(&tree).await;
        cluster.restore("main").await.unwrap();
        let banks = [first, second, namesake().await].map(|id| id >> 54);
        assert!(banks[2] != banks[0] && banks[2] != banks[1], "{banks:?}");
    });
}
