//! The store has lost appends for good, and the nodes are running again before any operator has looked.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use itertools::Itertools;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, Role, SearchQuery};
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// Partition 1 has an unmerged child of a node that partition 0 has lost, in a gap of its log or at its end.
async fn tree_with_an_orphan(world: &Arc<World>, is_gap: bool) -> Arc<Tree> {
    let (cluster, tree) = scene(world, [2, 1, 0]).await;
    tree.grow_to(2).await;
    wait(2.0).await;
    let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
    children.tip = Some(parents.write(2).await);
    children.write(2).await;
    let kept = tree.model.lock().now();
    children.tip = Some(parents.write(1).await);
    let lost = slot_of(world, 0);
    if is_gap {
        parents.write(1).await;
    }
    children.write(3).await;
    cluster.kill_all();
    wait(1.0).await;
    world.lose(&lost);
    tree.model.lock().go_back_to(kept);
    *cluster.excuses_corrupt.lock() = true;
    cluster.excuses_stops.store(true, Relaxed);
    tree
}

async fn assert_recovered(tree: &Arc<Tree>) {
    let cluster = &tree.cluster;
    *cluster.excuses_corrupt.lock() = false;
    assert_intact(tree).await;
    let status = |node: Node| async move { node.tree_status("main").await };
    let shown = persist(|| cluster.call("query-0", status)).await.unwrap().recoveries;
    let given_up = Vec::from_iter(shown.iter().map(|recovery| (recovery.partition, recovery.readable_nodes)));
    assert!(given_up.ends_with(&[(1, 3)]), "{shown:?}");
    assert!(shown.iter().all(|recovery| recovery.kept_until_ms.is_some_and(|ms| ms < recovery.at_ms)));
    assert_eq!(cluster.verify("main").await.unwrap().recoveries, shown);
}

#[test]
fn an_orphan_is_not_merged_however_long_the_recovery_takes_to_come() {
    for is_gap in [false, true] {
        story(|world| async move {
            let tree = tree_with_an_orphan(&world, is_gap).await;
            let cluster = &tree.cluster;
            cluster.restart_all().await;
            cluster.add(Role::Compact).await;
            wait(120.0).await;
            assert_eq!(tree.describe("query-0").await.unwrap_err().code, Code::Corrupt);
            assert_eq!(cluster.recover("main").await.unwrap().problems, [""; 0]);
            assert_recovered(&tree).await;
        });
    }
}

#[test]
fn restarted_nodes_acknowledge_no_append_behind_an_orphan() {
    refuses_appends_behind_an_orphan(4.0);
}

#[test]
fn no_append_is_acknowledged_behind_an_orphan_whose_parents_cannot_be_read() {
    refuses_appends_behind_an_orphan(30.0);
}

fn refuses_appends_behind_an_orphan(unreadable_s: f64) {
    stories(0..8, |world| async move {
        let tree = tree_with_an_orphan(&world, true).await;
        tree.cluster.restart_all().await;
        let streams = tree.model.lock().streams();
        let children = streams.iter().filter(|ids| world.partition_of("main", ids.start) == 1);
        let stream = children.max_by_key(|ids| ids.end - ids.start).unwrap().start;
        let mut batch =
            rootline_protocol::Batch { first_id: stream + 5, parents: vec![None], ..Default::default() };
        batch.payloads.push(None, []);
        let slow = world.store.trap_all(Mishap::SlowRequest, |request| request.key.as_ref().contains("/0/"));
        let append = || {
            let batch = batch.clone();
            tree.cluster.call("query-0", |node| async move { node.append("main", batch).await.map(drop) })
        };
        let (appended, ()) = tokio::join!(biased; persist(append), async {
            slow.sprung().await;
            wait(unreadable_s).await;
            slow.release();
        });
        assert_eq!(appended.expect_err("an append was acknowledged behind an orphan").code, Code::Corrupt);
    });
}

#[test]
fn nodes_that_are_told_to_recover_do_so_with_no_request() {
    for is_gap in [false, true] {
        story(|world| async move {
            let tree = tree_with_an_orphan(&world, is_gap).await;
            let cluster = &tree.cluster;
            cluster.settings.lock().auto_recover = true;
            cluster.restart_all().await;
            cluster.add(Role::Compact).await;
            wait(20.0).await;
            cluster.settings.lock().auto_recover = false;
            assert_recovered(&tree).await;
        });
    }
}

/// The compact node has looked for orphans before, and only the parent's writer can tell it that the store has gone back since.
#[test]
fn a_child_that_lands_during_a_failover_is_not_merged_without_its_parent() {
    for earlier_children in [1, 16] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [2, 1, 1]).await;
            tree.grow_to(2).await;
            wait(2.0).await;
            let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
            for _ in 0..earlier_children {
                children.tip = Some(parents.write(1).await);
                children.write_slowly(1).await;
            }
            assert_ne!(parents.owner, children.owner);
            wait(1.0).await;
            let (copy, nodes) = (Backup::of(&tree), tree.model.lock().saved().len());
            cluster.pause("compact-0");
            children.tip = Some(parents.write(1).await);
            let held = hold(&world, &children.owner, |request| request.writes(Object::Slot));
            *cluster.excuses_corrupt.lock() = true;
            let ids = children.number(1);
            let batch = tree.model.lock().batch(ids);
            let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
            let (appended, ()) = tokio::join!(biased; cluster.call(&children.owner, append), async {
                held.sprung().await;
                wait(0.1).await;
                copy.restore_unwitnessed(&tree);
                held.release();
            });
            *cluster.excuses_corrupt.lock() = false;
            let refusal = appended.expect_err("its parent is checked after its write");
            assert!(refusal.is_retryable() || refusal.message.contains("rootline recover"), "{refusal}");
            cluster.resume("compact-0");
            wait(3.0).await;

            assert!(recover(&tree).await);
            assert_eq!(persist(|| tree.describe("query-0")).await.unwrap().nodes, nodes as u64);
        });
    }
}

/// The parent's owner has not taken its partition over, and so has no mark to give.
#[test]
fn no_child_is_acknowledged_on_a_lost_parent_that_came_without_a_mark() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 0], Settings::for_memory(256 << 20)).await;
        tree.grow_to(2).await;
        wait(2.0).await;
        let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        parents.write(1).await;
        children.write(1).await;
        assert_ne!(parents.owner, children.owner);
        let copy = Backup::of(&tree);
        children.tip = Some(parents.write(1).await);
        cluster.restart(&parents.owner).await;
        wait(10.0).await;
        // It has the parent cached from here on.
        tree.path(&parents.owner, parents.leaf()).await.unwrap();

        let held = hold(&world, &children.owner, |request| request.writes(Object::Slot));
        *cluster.excuses_corrupt.lock() = true;
        let ids = children.number(1);
        let batch = tree.model.lock().batch(ids);
        let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
        let (appended, ()) = tokio::join!(biased; cluster.call(&children.owner, append), async {
            held.sprung().await;
            wait(0.1).await;
            copy.restore_unwitnessed(&tree);
            held.release();
        });
        appended.expect_err("its parent's owner is asked again after its write");
    });
}

/// Both epochs have ended, so the parent's owner has no mark, and confirms its view before it answers.
#[test]
fn a_parent_is_confirmed_beside_its_childs_takeover_and_again_if_that_is_slow() {
    story(|world| async move {
        let settings = Settings { idle_after: Duration::from_secs(10), ..Settings::for_memory(256 << 20) };
        let (_, tree) = scene_with(&world, [2, 1, 0], settings).await;
        tree.grow_to(2).await;
        wait(2.0).await;
        let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        children.write(1).await;
        children.tip = Some(parents.write(1).await);
        assert_ne!(parents.owner, children.owner);
        wait(40.0).await;

        let opening = hold(&world, &children.owner, |request| request.writes(Object::Slot));
        let meanwhile = async {
            opening.sprung().await;
            let requests = world.store.requests_during(wait(1.0)).await;
            let mut of_owner = requests.iter().filter(|request| *request.caller == parents.owner);
            assert!(of_owner.any(|request| request.concerns(Object::Slot)), "it waits for the takeover");
            let check = hold(&world, &parents.owner, |request| request.concerns(Object::Slot));
            opening.release();
            wait(1.0).await;
            assert_eq!(tree.describe("query-0").await.unwrap().nodes, 2, "an old answer has served");
            check.release();
        };
        tokio::join!(biased; children.write(1), meanwhile);
    });
}

/// The lost slots hold only another tree's pieces, and the parent lands behind them, past the log's end.
#[test]
fn a_child_of_a_parent_that_lands_behind_a_failovers_gap_is_refused_or_lasts() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 0], Settings::for_memory(1 << 30)).await;
        tree.grow_to(2).await;
        wait(7.0).await;
        let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        children.write(1).await;
        parents.write(1).await;
        let mut other = None;
        for number in 0.. {
            let pen = Pen::start(&Tree::create(&cluster, format!("other-{number}").leak(), 1).await, 1).await;
            if other.insert(pen).owner == parents.owner {
                break;
            }
        }
        parents.write(1).await;
        let (copy, mut other) = (Backup::of(&tree), other.unwrap());
        other.write(1).await;
        *cluster.excuses_corrupt.lock() = true;
        let unaware = hold(&world, &parents.owner, |it| it.reads(Object::Slot) || it.concerns(Object::Acks));
        copy.restore_unwitnessed(&tree);
        let append = |pen: &mut Pen| {
            let ids = pen.number(1);
            let (batch, cluster, via) = (tree.model.lock().batch(ids), cluster.clone(), pen.owner.clone());
            let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
            world.spawn(async move { cluster.call(&via, append).await })
        };
        append(&mut parents);
        wait(0.3).await;
        children.tip = parents.tip;
        let is_acknowledged = append(&mut children).await.unwrap().is_ok();
        cluster.kill_all();
        unaware.release();
        wait(1.0).await;
        let given_up = cluster.recover("main").await.unwrap().given_up;
        let is_lost = given_up.iter().any(|end| end.partition == 1 && end.readable_nodes > 0);
        assert!(!(is_acknowledged && is_lost), "the acknowledged child is given up");
    });
}

/// No node is left that has seen the loss. The append goes to an owner that has kept its partition, or to the orphan's next one.
#[test]
fn no_owner_that_lives_through_a_rollback_acknowledges_the_child_of_an_orphan() {
    for is_in_its_partition in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [3, 1, 0]).await;
            tree.grow_to(3).await;
            wait(2.0).await;
            let [mut parents, mut children, others] =
                [pen_in(&tree, 0).await, pen_in(&tree, 1).await, pen_in(&tree, 2).await];
            let mut grandchildren = if is_in_its_partition { pen_in(&tree, 1).await } else { others };
            for pen in [&mut parents, &mut children, &mut grandchildren] {
                pen.write(1).await;
            }
            wait(1.0).await;
            let copy = Backup::of(&tree);
            children.tip = Some(parents.write(1).await);
            let held = hold(&world, &children.owner, |request| request.writes(Object::Slot));
            let _never_answered = children.attempt(&children.owner.clone(), 1);
            grandchildren.tip = children.tip;
            let ids = grandchildren.number(1);
            let batch = tree.model.lock().batch(ids);
            held.sprung().await;
            [&parents.owner, &children.owner].iter().for_each(|owner| cluster.kill(owner));
            wait(0.1).await;
            copy.restore_unwitnessed(&tree);
            held.release();
            wait(0.1).await;

            *cluster.excuses_corrupt.lock() = true;
            let append = || {
                let batch = batch.clone();
                cluster.call("query-0", |node| async move { node.append("main", batch).await.map(drop) })
            };
            assert_eq!(persist(append).await.expect_err("its grandparent is lost").code, Code::Corrupt);
            assert!(recover(&tree).await);
        });
    }
}

/// Its own parent is there, and it comes after the nodes have been started again.
#[test]
fn no_descendant_of_an_orphan_is_merged_in_another_partition() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [3, 1, 0]).await;
        tree.grow_to(3).await;
        wait(2.0).await;
        let [mut parents, mut children, mut grandchildren] =
            [pen_in(&tree, 0).await, pen_in(&tree, 1).await, pen_in(&tree, 2).await];
        parents.write(2).await;
        let kept = tree.model.lock().now();
        children.tip = Some(parents.write(1).await);
        grandchildren.tip = Some(children.write(1).await);
        cluster.kill_all();
        world.lose(&slot_of(&world, 0));
        world.stored(Object::Witness).iter().for_each(|witness| world.lose(witness));
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart_all().await;
        cluster.add(Role::Compact).await;
        let ids = grandchildren.number(1);
        let _perhaps_before_the_search = persist(|| tree.append("query-0", ids.clone())).await;
        wait(30.0).await;
        let _the_same_for_a_new_owner = tree.append("query-0", ids.clone()).await;
        wait(1.0).await;
        let refusal = grandchildren.attempt("query-0", 1).await.unwrap().unwrap_err();
        assert_eq!(refusal.code, Code::Corrupt, "it takes appends that it will give up");

        assert!(recover(&tree).await);
        tree.model.lock().go_back_to(kept);
        assert_intact(&tree).await;
    });
}

/// An orphan and its child land while a search waits for the child's log, and has already read the orphan's.
#[test]
fn a_search_for_orphans_does_not_vouch_for_a_piece_that_has_landed_during_it() {
    story(|world| async move {
        let (cluster, tree) = scene_with(
            &world,
            [4, 1, 0],
            Settings { idle_after: Duration::from_secs(600), ..Settings::for_memory(4 << 30) },
        )
        .await;
        tree.grow_to(4).await;
        wait(2.0).await;
        let mut pens = Vec::new();
        for partition in 0..4 {
            pens.push(pen_in(&tree, partition).await);
            pens[partition as usize].write(1).await;
        }
        assert!(pens.iter().map(|pen| &pen.owner).all_unique());
        // The merge of each of these makes the compact node search. Only a later search is relied on.
        for partition in [0, 1] {
            pens[partition].tip = pens[1 - partition].tip;
            pens[partition].write(1).await;
        }
        wait(0.2).await;
        let (copy, first) = (Backup::of(&tree), slot_of(&world, 0));
        pens[2].tip = Some(pens[0].write(1).await);
        pens[3].tip = Some(pens[2].write(1).await);
        pens[3].write(1).await;
        cluster.kill_all();
        wait(1.0).await;
        let (later, [orphan, child]) = (copy_of(&world), [2, 3].map(|number| slot_of(&world, number)));
        let late_keys = [world.copies_of(&orphan), world.copies_of(&child)].concat();
        copy.restore(&tree);
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart_all().await;
        wait(10.0).await;

        let [second_merge, _orphans_merge, childs_merge] = [1, 2, 3].map(|number| {
            let is_claim = move |key: &str| key.ends_with(&format!("/{number}/manifest"));
            hold(&world, "compact-0", move |it| it.writes(Object::Manifest) && is_claim(it.key.as_ref()))
        });
        let fences = hold(&world, "compact-0", |request| request.writes(Object::Slot));
        *cluster.settings.lock() = Settings::tiny();
        cluster.add(Role::Compact).await;
        wait(12.0).await;
        assert!(!world.commits().contains(&first));
        let slot = child.clone();
        let slow_log =
            hold(&world, "compact-0", move |it| it.reads(Object::Slot) && it.concerns_log_of(&slot));
        second_merge.release();
        slow_log.sprung().await;
        wait(1.0).await;
        for key in late_keys {
            let bytes = later.get(&key).unwrap().1;
            world.store.bucket.lock().put(&key.into(), bytes, &Default::default(), world.unix_ms()).unwrap();
        }
        slow_log.release();
        wait(2.0).await;
        [childs_merge, fences].iter().for_each(|trap| trap.release());
        wait(30.0).await;
        assert!(world.commits().contains(&child), "the child of an orphan is merged");
    });
}

#[test]
fn a_recovery_replaces_a_lost_receipt_and_voids_only_the_tokens_of_the_epoch_before() {
    for lost in 0..3 {
        stories(0..2, |world| async move {
            let settings = Settings { idle_after: Duration::from_secs(600), ..Settings::tiny() };
            let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
            let search = |since| {
                cluster.call("query-0", |node| async move {
                    node.search("main", SearchQuery { since, ..SearchQuery::default() }).await
                })
            };
            let mut tokens = Vec::new();
            for _ in 0..4 {
                cluster.restart("ingest-0").await;
                Pen::start(&tree, 5).await;
                tokens.push(search(None).await.unwrap().since);
            }
            fall_silent(&cluster).await;
            world.lose(&world.stored(Object::FolderSlot)[lost]);
            assert_eq!(back_up(&tree).await.unwrap_err().code, Code::Corrupt);

            let done = cluster.recover("main").await.unwrap();
            assert!(done.replaced.len() == 1 && done.given_up.is_empty(), "{done:?}");
            for (epoch, token) in tokens.into_iter().enumerate() {
                let refusal = search(token).await.err().map(|error| error.code);
                assert_eq!(refusal, (epoch + 1 == lost).then_some(Code::BadRequest));
            }
            assert_intact(&tree).await;
            back_up(&tree).await.unwrap();
        });
    }
}

#[test]
fn the_next_run_tells_what_a_killed_recovery_has_given_up() {
    story(|world| async move {
        let tree = tree_with_an_orphan(&world, true).await;
        let has_cut = || {
            world
                .stored(Object::Manifest)
                .iter()
                .all(|key| world.inspect(key).contains("last_recovery: Some"))
        };
        let process = rootline_sim::world::Process::new(&world, "killed");
        let until_cut = async {
            while !has_cut() {
                wait(0.01).await;
            }
        };
        tokio::select! {
            biased;
            () = until_cut => process.kill(),
            _ = process.call(rootline_engine::recover(process.environment(), "main", false)) => panic!("it has ended"),
        }
        let done = tree.cluster.recover("main").await.unwrap();
        let told =
            Vec::from_iter(done.given_up_before.iter().map(|loss| (loss.partition, loss.readable_nodes)));
        assert!(told.ends_with(&[(1, 3)]), "{done:?}");
        assert!(tree.cluster.recover("main").await.unwrap().given_up_before.is_empty());
    });
}
