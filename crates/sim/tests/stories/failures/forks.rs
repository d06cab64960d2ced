//! A child's owner needs its parent's owner, which is unfit, cut off, dying or out of date. The settings are those of production.

use std::sync::Arc;

use futures::future::join_all;
use rootline_engine::{Node, Settings};
use rootline_protocol::Role;
use rootline_sim::layout::{Object, partition_at};
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Request, World};
use rootline_sim::{Cluster, Tree};
use tokio::time::Instant;

use crate::kit::*;

/// The writers of partitions 0 and 1, which have two of three owners. The second has forked from the first.
async fn parents_and_children(world: &Arc<World>) -> (Arc<Cluster>, Pen, Pen) {
    let cluster = Cluster::start(world, Settings::for_memory(256 << 20), [3, 1, 1]).await;
    wait(3.0).await;
    let tree = Tree::create(&cluster, "main", 2).await;
    let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
    children.tip = Some(parents.write(5).await);
    children.write(1).await;
    parents.write(5).await;
    assert_ne!(parents.owner, children.owner);
    (cluster, parents, children)
}

/// Its next answer has no mark, since it has not taken its partition over.
async fn restart_owner_of(pen: &Pen) {
    pen.tree.cluster.restart(&pen.owner).await;
    wait(10.0).await;
}

async fn seconds_to_write(pen: &mut Pen) -> f64 {
    let began = Instant::now();
    pen.write(1).await;
    began.elapsed().as_secs_f64()
}

/// Every other node can read the partition, which has no appends of its own.
fn keep_from_reading(pen: &Pen) -> rootline_sim::world::Trap {
    let owner = pen.owner.clone();
    let is_its = move |it: &Request| it.is_from(&owner) && partition_at(it.key.as_ref()) == Some(0);
    pen.tree.world().store.trap_all(Mishap::Error, is_its)
}

#[test]
fn an_owner_that_cannot_read_an_idle_partition_keeps_no_child_waiting_for_good() {
    story(|world| async move {
        let (cluster, parents, mut children) = parents_and_children(&world).await;
        fall_silent(&cluster).await;
        let _unread = keep_from_reading(&parents);
        restart_owner_of(&parents).await;
        children.tip = parents.tip;
        assert!(seconds_to_write(&mut children).await < 30.0);
    });
}

/// After a stop of all nodes, appends wait for a search for orphans, which asks every owner.
#[test]
fn an_owner_that_cannot_read_an_idle_partition_stops_no_other_after_a_cold_start() {
    story(|world| async move {
        let (cluster, parents, mut children) = parents_and_children(&world).await;
        fall_silent(&cluster).await;
        let _unread = keep_from_reading(&parents);
        cluster.restart_all().await;
        assert!(seconds_to_write(&mut children).await < 30.0);
    });
}

#[test]
fn owners_that_cannot_call_each_other_go_on_forking_from_each_other() {
    for (is_both_ways, has_marks) in [(false, false), (true, false), (true, true)] {
        story(|world| async move {
            let (cluster, mut one, mut other) = parents_and_children(&world).await;
            if !has_marks {
                cluster.restart_all().await;
            }
            world.network.cut(&one.owner, &other.owner);
            if is_both_ways {
                world.network.cut(&other.owner, &one.owner);
            }
            for _ in 0..20 {
                (one.tip, other.tip) = (other.tip, one.tip);
                let took = join_all([&mut one, &mut other].map(seconds_to_write)).await;
                assert!(took.iter().all(|&took| took < 10.0), "{took:?}");
            }
            world.network.mend(&one.owner, &other.owner);
            world.network.mend(&other.owner, &one.owner);
            assert_intact(&one.tree).await;
        });
    }
}

/// Each inherits pieces with ties to the other's, and asks about them while it is asked itself.
#[test]
fn heirs_that_need_each_other_do_not_wait_for_each_other() {
    story(|world| async move {
        let (cluster, mut one, mut other) = parents_and_children(&world).await;
        for _ in 0..6 {
            (one.tip, other.tip) = (other.tip, one.tip);
            let took = join_all([&mut one, &mut other].map(seconds_to_write)).await;
            assert!(took.iter().all(|&took| took < 5.0), "{took:?}");
            cluster.restart_all().await;
        }
        assert_intact(&one.tree).await;
    });
}

#[test]
fn a_child_is_saved_although_its_parents_owner_fails_between_its_two_answers() {
    for is_killed in [false, true] {
        story(|world| async move {
            let (cluster, parents, mut children) = parents_and_children(&world).await;
            restart_owner_of(&parents).await;
            children.tip = parents.tip;
            let held = hold(&world, &children.owner, |request| request.writes(Object::Slot));
            let fail = async {
                held.sprung().await;
                if is_killed {
                    cluster.kill(&parents.owner)
                } else {
                    cluster.pause(&parents.owner)
                }
                held.release();
            };
            let took = tokio::join!(biased; seconds_to_write(&mut children), fail).0;
            assert!(took < 4.0, "{took}");
            assert_intact(&children.tree).await;
        });
    }
}

/// The child's owner has an old roster too, so it asks the former owner.
#[test]
fn a_former_owner_denies_no_parent_that_its_heir_has_acknowledged() {
    story(|world| async move {
        let (cluster, mut parents, mut children) = parents_and_children(&world).await;
        let former = parents.owner.clone();
        cluster.pause(&former);
        parents.write(1).await;
        let unread = world.store.trap_all(Mishap::Error, |request| request.concerns(Object::Roster));
        children.tip = Some(parents.write(1).await);
        let attempts = [former.clone(), children.owner.clone()].map(|via| {
            let (tree, ids) = (children.tree.clone(), children.number(1));
            (
                world.spawn({
                    let ids = ids.clone();
                    async move { tree.append(&via, ids).await }
                }),
                ids,
            )
        });
        cluster.resume(&former);
        wait(3.0).await;
        unread.release();
        for (attempt, ids) in attempts {
            let _judged_by_the_model = attempt.await;
            children.send(ids).await;
        }
        assert_intact(&children.tree).await;
    });
}

#[derive(Clone, Copy, Debug)]
enum Voucher {
    /// Its heir has the parent from its cache.
    HasBeenReplaced,
    DiesAfterItsAnswer,
    PausesAfterItsAnswer,
    RestartsAfterItsAnswer,
}

#[test]
fn no_child_is_acknowledged_on_a_parent_that_the_store_loses_whatever_becomes_of_its_owner() {
    use Voucher::*;
    for voucher in [HasBeenReplaced, DiesAfterItsAnswer, PausesAfterItsAnswer, RestartsAfterItsAnswer] {
        for has_mark in [false, true] {
            story(|world| async move {
                let (cluster, mut parents, mut children) = parents_and_children(&world).await;
                let copy = Backup::of(&parents.tree);
                children.tip = Some(parents.write(1).await);
                let owner = &parents.owner;
                if !has_mark {
                    restart_owner_of(&parents).await;
                    parents.tree.path(owner, parents.leaf()).await.unwrap();
                }
                if let HasBeenReplaced = voucher {
                    join_all([Role::Ingest; 4].map(|role| cluster.add(role))).await;
                    wait(10.0).await;
                }

                let held = world.store.trap_all(Mishap::SlowRequest, |request| request.writes(Object::Slot));
                *cluster.excuses_corrupt.lock() = true;
                let ids = children.number(1);
                let batch = children.tree.model.lock().batch(ids);
                let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
                let (appended, ()) = tokio::join!(biased; cluster.call("query-0", append), async {
                    held.sprung().await;
                    wait(0.1).await;
                    copy.restore_unwitnessed(&children.tree);
                    match voucher {
                        HasBeenReplaced => {}
                        DiesAfterItsAnswer => cluster.kill(owner),
                        PausesAfterItsAnswer => cluster.pause(owner),
                        RestartsAfterItsAnswer => cluster.restart(owner).await,
                    }
                    held.release();
                });
                assert!(appended.is_err(), "{voucher:?}, {has_mark}: a child of a lost node is acknowledged");
            });
        }
    }
}

#[test]
fn a_store_that_stalls_moves_no_partition_whose_parents_have_no_mark() {
    story(|world| async move {
        let (_, parents, mut children) = parents_and_children(&world).await;
        restart_owner_of(&parents).await;
        children.write(1).await;
        children.tip = parents.tip;
        let epochs = receipts(&world);
        let written = world.store.trap_next(Mishap::SlowReply, |request| request.writes(Object::Slot));
        let stall = async {
            written.sprung().await;
            let stall = world.store.trap_all(Mishap::SlowRequest, |_| true);
            written.release();
            wait(10.0).await;
            stall.release();
        };
        tokio::join!(biased; children.write(1), stall);
        assert_eq!((receipts(&world), crate::stalls::fenced_logs(&world)), (epochs, 0));
    });
}

/// The parent is in its owner's log, but past the mark, which ends at the last slot that was acknowledged.
#[test]
fn no_child_is_acknowledged_on_a_lost_parent_that_was_written_and_not_yet_acknowledged() {
    let steps: [fn(&Request) -> bool; 2] =
        [|request| request.writes(Object::Acks), |request| request.reads(Object::Witness)];
    for (nth, step) in steps.into_iter().enumerate() {
        story(|world| async move {
            let (cluster, mut parents, mut children) = parents_and_children(&world).await;
            for _ in 0..4 {
                join_all([parents.write(1), children.write(1)]).await;
            }
            wait(0.5).await;
            let copy = Backup::of(&parents.tree);
            *cluster.excuses_corrupt.lock() = true;
            let append = |pen: &mut Pen| {
                let ids = pen.number(1);
                let (batch, cluster, via) =
                    (pen.tree.model.lock().batch(ids), cluster.clone(), pen.owner.clone());
                let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
                world.spawn(async move { cluster.call(&via, append).await })
            };
            let (late, _parent) = (hold(&world, &parents.owner, step), append(&mut parents));
            late.sprung().await;
            wait(0.2).await;
            children.tip = parents.tip;
            let held = hold(&world, &children.owner, |request| request.writes(Object::Slot));
            let child = append(&mut children);
            wait(0.3).await;
            copy.restore_unwitnessed(&children.tree);
            held.release();
            wait(0.3).await;
            late.release();
            assert!(child.await.unwrap().is_err(), "step {nth}: a child of a lost node is acknowledged");
        });
    }
}
