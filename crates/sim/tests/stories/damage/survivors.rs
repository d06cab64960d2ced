//! `rootline recover` keeps the nodes behind a lost slot that depend on nothing in it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootline_engine::{Node, Recovered, Settings, recover};
use rootline_protocol::{Batch, Code, NodeId, Result, Role};
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// Two owners whose epochs stay open, and nothing that merges.
pub async fn unmerged(world: &Arc<World>, partitions: u16) -> Arc<Tree> {
    let settings = Settings { idle_after: Duration::from_secs(600), backlog_slots: 2048, ..Settings::tiny() };
    let (cluster, tree) = scene_with(world, [2, 1, 0], settings).await;
    tree.grow_to(partitions).await;
    wait(2.0).await;
    cluster.excuses_stops.store(true, Relaxed);
    tree
}

/// The model forgets these nodes, and all that follow one in its stream or descend from one. Counts the latter.
pub fn forget(tree: &Tree, lost: Range<NodeId>) -> u64 {
    let (mut model, mut gone) = (tree.model.lock(), BTreeSet::from_iter(lost.clone()));
    for &id in model.saved() {
        if gone.contains(&(id - 1)) || model[id].parent.is_some_and(|parent| gone.contains(&parent)) {
            gone.insert(id);
        }
    }
    model.forget(&gone);
    (gone.len() - lost.count()) as u64
}

pub fn readable(done: &Recovered) -> u64 {
    done.given_up.iter().map(|end| end.readable_nodes).sum()
}

pub async fn assert_serves(tree: &Arc<Tree>) {
    *tree.cluster.settings.lock() = Settings::tiny();
    *tree.cluster.excuses_corrupt.lock() = false;
    tree.cluster.restart_all().await;
    let nodes = persist(|| tree.describe("query-0")).await.unwrap().nodes;
    assert_eq!(nodes, tree.model.lock().saved().len() as u64);
    tree.cluster.add(Role::Compact).await;
    Pen::start(tree, 5).await;
    assert_intact(tree).await;
}

#[test]
fn forking_writers_lose_only_what_depends_on_a_lost_slot() {
    stories(0..12, |world| async move {
        let (tree, mut pens, mut lost) = (unmerged(&world, 3).await, Vec::new(), None);
        for turn in 0..40 {
            if turn % 4 == 0 {
                pens.push(pen_in(&tree, turn / 4 % 3).await);
            }
            let at = world.dice.pick(&Vec::from_iter(0..pens.len()));
            let pen = &mut pens[at];
            if turn > 0 && world.dice.chance(0.5) {
                pen.tip = Some(world.dice.pick(tree.model.lock().saved()));
            }
            let ids = pen.number(world.dice.pick(&[1, 5, 90]));
            pen.send(ids.clone()).await;
            if turn == 12 {
                lost = Some((ids, slot_of(&world, world.partition_of("main", pen.stream))));
            }
        }
        let (cluster, (ids, slot)) = (&tree.cluster, lost.unwrap());
        cluster.kill_all();
        wait(1.0).await;
        world.lose(&slot);
        let planned = cluster.command("dry-run", |environment| recover(environment, "main", true)).await;
        let done = cluster.recover("main").await.unwrap();
        let found = cluster.verify("main").await.unwrap();
        let shown = found.recoveries.iter().map(|recovery| recovery.readable_nodes).sum();
        assert_eq!([readable(&planned.unwrap()), readable(&done), shown], [forget(&tree, ids); 3]);
        assert_eq!([done.problems, found.problems].concat(), [""; 0]);
        assert_serves(&tree).await;
    });
}

#[test]
fn a_seal_behind_a_gap_holds_and_a_batch_stays_up_to_its_first_orphan() {
    story(|world| async move {
        let tree = unmerged(&world, 1).await;
        let [mut loser, mut sealed, mut forker] =
            [Pen::start(&tree, 2).await, Pen::start(&tree, 2).await, Pen::start(&tree, 2).await];
        let (lost, slot) = (loser.write(1).await, slot_of(&world, 0));
        sealed.write(3).await;
        tree.seal("query-0", sealed.stream).await.unwrap();
        let sound = forker.number(11);
        forker.tip = Some(lost);
        let orphans = forker.number(2);
        forker.send(sound.start..orphans.end).await;
        tree.cluster.kill_all();
        world.lose(&slot);
        assert_eq!(readable(&tree.cluster.recover("main").await.unwrap()), 2);
        forget(&tree, lost..lost + 1);
        assert_serves(&tree).await;
        let refusal = persist(|| append(&tree, "query-0", sealed.leaf() + 1, sealed.leaf())).await;
        assert_eq!(refusal.unwrap_err().code, Code::Conflict);
    });
}

#[test]
fn a_restored_log_keeps_other_streams_behind_a_lost_piece() {
    story(|world| async move {
        let tree = unmerged(&world, 1).await;
        let (cluster, mut loser) = (&tree.cluster, Pen::start(&tree, 2).await);
        let lost = loser.write(1).await;
        Pen::start(&tree, 5).await;
        cluster.back_up("backup", "main").await.unwrap();
        lose_the_store(&tree).await;
        cluster.restore("main").await.unwrap();
        world.lose(&world.commits().into_iter().nth_back(2).unwrap());
        assert_eq!(readable(&cluster.recover("main").await.unwrap()), forget(&tree, lost..lost + 1));
        assert_serves(&tree).await;
    });
}

/// With no check against the model.
pub async fn append(tree: &Tree, via: &str, id: NodeId, parent: NodeId) -> Result<()> {
    let mut batch = Batch { first_id: id, parents: vec![Some(parent)], ..Batch::default() };
    batch.payloads.push(None, []);
    tree.cluster.call(via, |node: Node| async move { node.append("main", batch).await.map(drop) }).await
}

/// One batch of partition 1 has a child of a node behind the returned slot, and perhaps one of the node in it.
pub async fn children_around_a_slot(tree: &Arc<Tree>, has_orphan: bool) -> (NodeId, String) {
    let [mut loser, mut other, mut children] =
        [pen_in(tree, 0).await, pen_in(tree, 0).await, pen_in(tree, 1).await];
    let (lost, slot) = (loser.write(1).await, slot_of(tree.world(), 0));
    children.tip = Some(other.write(2).await);
    let first = children.number(2).start;
    children.tip = has_orphan.then_some(lost);
    let end = children.number(1).end;
    children.send(first..end).await;
    (lost, slot)
}

#[test]
fn a_recovery_that_ends_at_any_write_hides_no_orphan_and_can_be_run_again() {
    stories(0..48, |world| async move {
        let tree = unmerged(&world, 2).await;
        let (cluster, (lost, slot)) = (&tree.cluster, children_around_a_slot(&tree, true).await);
        cluster.kill_all();
        wait(1.0).await;
        world.lose(&slot);
        forget(&tree, lost..lost + 1);
        let (writes, last) = (AtomicUsize::new(0), world.dice.pick(&Vec::from_iter(0..32)));
        let outage = world.store.trap_all(Mishap::Error, move |request| {
            request.is_write() && writes.fetch_add(1, Relaxed) >= last
        });
        let _mostly_fails = cluster.recover("main").await;
        outage.release();
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart("query-0").await;
        let _right_or_corrupt = persist(|| tree.describe("query-0")).await;
        assert_eq!(cluster.recover("main").await.unwrap().problems, [""; 0]);
        assert_serves(&tree).await;
    });
}

#[test]
fn no_child_of_a_lost_node_is_acknowledged_while_a_recovery_stalls_after_its_cut() {
    story(|world| async move {
        let tree = unmerged(&world, 2).await;
        let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        children.write(1).await;
        let (lost, slot) = (parents.write(1).await, slot_of(&world, 0));
        parents.write_slowly(6).await;
        wait(15.0).await;
        world.lose(&slot);
        forget(&tree, lost..lost + 1);
        let (seen, manifest) = (world.clone(), world.stored(Object::Manifest).remove(0));
        let stall = hold(&world, "recover", move |_| seen.inspect(&manifest).contains("first_piece"));
        let write = hold(&world, &children.owner, |request| request.writes(Object::Slot));
        let child = async {
            let appended = append(&tree, &children.owner, children.leaf() + 1, lost).await;
            stall.sprung().await;
            stall.release();
            appended
        };
        let recovery = async {
            write.sprung().await;
            tree.cluster.recover("main").await.unwrap()
        };
        let (appended, ..) = tokio::join!(biased; child, recovery, async {
            stall.sprung().await;
            write.release();
        });
        appended.expect_err("its parent was given up");
        assert_serves(&tree).await;
    });
}

/// The child's owner has read the parent from the store, since it could not reach that one's owner.
#[test]
fn a_parent_that_is_cached_from_before_a_recovery_gets_no_stored_child() {
    story(|world| async move {
        let tree = unmerged(&world, 2).await;
        let (cluster, mut parents, mut children) =
            (&tree.cluster, pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        children.write(1).await;
        let (lost, slot) = (parents.write(1).await, slot_of(&world, 0));
        parents.write_slowly(6).await;
        cluster.kill(&parents.owner);
        wait_until_presumed_dead().await;
        let early = append(&tree, &children.owner, children.leaf() + 2, lost).await;
        assert_eq!(early.unwrap_err().code, Code::SequenceGap);
        wait(15.0).await;
        world.lose(&slot);
        forget(&tree, lost..lost + 1);
        cluster.recover("main").await.unwrap();
        for _first_meets_a_fence in 0..3 {
            append(&tree, &children.owner, children.leaf() + 1, lost).await.expect_err("its parent is lost");
            wait(1.0).await;
        }
        assert_serves(&tree).await;
    });
}

#[test]
fn appends_resume_by_themselves_if_a_recovery_has_failed_and_the_slot_is_put_back() {
    story(|world| async move {
        let tree = unmerged(&world, 2).await;
        let (cluster, (_, slot)) = (&tree.cluster, children_around_a_slot(&tree, true).await);
        cluster.kill_all();
        wait(1.0).await;
        let (copies, whole) = (world.copies_of(&slot), world.store.bucket.lock().clone());
        world.lose(&slot);
        let outage = world.store.trap_all(Mishap::Error, |request| request.writes(Object::SetAside));
        cluster.recover("main").await.unwrap_err();
        outage.release();
        for key in copies {
            let bytes = whole.get(&key).unwrap().1;
            world.store.bucket.lock().put(&key.into(), bytes, &Default::default(), 0).unwrap();
        }
        assert_serves(&tree).await;
        fall_silent(cluster).await;
    });
}

#[test]
fn a_long_recovery_ends_beside_a_writer() {
    story(|world| async move {
        let tree = unmerged(&world, 2).await;
        let (cluster, (lost, slot)) = (&tree.cluster, children_around_a_slot(&tree, true).await);
        let mut writer = pen_in(&tree, 1).await;
        writer.write(1).await;
        cluster.kill_all();
        wait(1.0).await;
        world.lose(&slot);
        let orphans = forget(&tree, lost..lost + 1);
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart_all().await;
        let slowly = async {
            loop {
                let write = hold(&world, "recover", |request| request.writes(Object::SetAside));
                write.sprung().await;
                wait(5.0).await;
                write.release();
                for _ in 0..24 {
                    let all = hold(&world, "recover", |request| request.concerns(Object::Slot));
                    wait(5.0).await;
                    all.release();
                }
            }
        };
        let write = async {
            loop {
                let _is_refused = tree.append("query-0", writer.leaf()..writer.leaf() + 1).await;
                wait(1.0).await;
            }
        };
        let logs =
            || BTreeSet::from_iter(world.slots().iter().map(|slot| slot.split('/').nth(1).map(String::from)));
        let (began, earlier_logs) = (world.now(), logs());
        let done = tokio::select! {
            biased;
            done = cluster.recover("main") => done.unwrap(),
            never = slowly => never,
            never = write => never,
        };
        assert!(world.now() - began > Duration::from_secs(40), "{:?}", world.now() - began);
        assert!((&logs() - &earlier_logs).len() <= 4, "it has started again");
        assert_eq!((readable(&done), done.problems), (orphans, Vec::new()));
        assert_serves(&tree).await;
    });
}

#[test]
fn a_close_leaves_the_seals_of_a_living_recovery() {
    story(|world| async move {
        let tree = unmerged(&world, 3).await;
        let (cluster, (lost, slot)) = (&tree.cluster, children_around_a_slot(&tree, true).await);
        cluster.kill_all();
        wait(1.0).await;
        world.lose(&slot);
        let orphans = forget(&tree, lost..lost + 1);
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart_all().await;
        let close = |node: rootline_engine::Node| async move { node.close_tree("main", None).await };
        let manifests =
            || Vec::from_iter(world.stored(Object::Manifest).iter().map(|key| world.inspect(key)));
        let write = hold(&world, "recover", |request| request.writes(Object::SetAside));
        let meanwhile = async {
            write.sprung().await;
            let frozen = manifests();
            let closing = cluster.call("query-0", close);
            let closed = tokio::time::timeout(Duration::from_secs(2), closing).await;
            assert!(!matches!(closed, Ok(Ok(_))));
            assert_eq!(manifests(), frozen);
            write.release();
        };
        let (done, ()) = tokio::join!(biased; cluster.recover("main"), meanwhile);
        assert_eq!(readable(&done.unwrap()), orphans);
        persist(|| cluster.call("query-0", close)).await.unwrap();
    });
}
