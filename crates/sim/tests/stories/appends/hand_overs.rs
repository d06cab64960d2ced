//! A batch waits for a parent that another writer has not had acknowledged yet.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, NodeId, Result, limits};
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// A pen for the parents and one for their children, in one partition or in two with different owners.
async fn two_pens(world: &Arc<World>, are_apart: bool) -> (Arc<Tree>, Pen, Pen) {
    let (_, tree) = scene_with(world, [2, 1, 1], Settings::for_memory(256 << 20)).await;
    tree.grow_to(2).await;
    wait(2.0).await;
    let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, are_apart.into()).await);
    parents.write(1).await;
    children.write(1).await;
    assert_eq!(parents.owner != children.owner, are_apart);
    (tree, parents, children)
}

/// Numbers a parent and its child.
fn hand_over(from: &mut Pen, to: &mut Pen) -> (Range<NodeId>, Range<NodeId>) {
    let parent = from.number(2);
    to.tip = from.tip;
    (parent, to.number(2))
}

async fn append_waiting(tree: &Tree, ids: Range<NodeId>, seconds: f64) -> Result<String> {
    tree.append_waiting("query-0", ids, Some(Duration::from_secs_f64(seconds))).await
}

#[test]
fn a_child_that_comes_first_is_saved_after_its_parent() {
    for are_apart in [false, true] {
        story(|world| async move {
            let (tree, mut parents, mut children) = two_pens(&world, are_apart).await;
            let (parent, child) = hand_over(&mut parents, &mut children);
            let send_parent = async {
                wait(3.0).await;
                assert_eq!(tree.describe("query-0").await.unwrap().nodes, 2);
                parents.send(parent).await;
                world.now()
            };
            let (saved, parent_saved) = tokio::join!(biased; append_waiting(&tree, child, 10.0), send_parent);
            saved.unwrap();
            assert!(world.now() - parent_saved < Duration::from_millis(500));
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_parent_is_pending_while_its_stream_is_open_and_unknown_once_that_is_sealed() {
    for are_apart in [false, true] {
        story(|world| async move {
            let (tree, mut parents, mut children) = two_pens(&world, are_apart).await;
            let (_, child) = hand_over(&mut parents, &mut children);
            for (asked, waited) in [(0.0, 0.0), (2.0, 2.0), (3600.0, limits::PARENT_WAIT.as_secs_f64())] {
                let began = world.now();
                let refusal = append_waiting(&tree, child.clone(), asked).await.unwrap_err();
                assert_eq!((refusal.code, refusal.parent), (Code::ParentPending, parents.tip));
                assert!((waited..waited + 1.0).contains(&(world.now() - began).as_secs_f64()));
            }
            let (began, seal) = (world.now(), async {
                wait(1.0).await;
                tree.seal("query-0", parents.stream).await.unwrap();
            });
            let refusal = tokio::join!(biased; append_waiting(&tree, child, 10.0), seal).0.unwrap_err();
            assert_eq!((refusal.code, refusal.parent), (Code::UnknownParent, parents.tip));
            assert!(world.now() - began < Duration::from_secs(2));
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_parent_outside_every_opened_stream_is_unknown_at_once() {
    story(|world| async move {
        let (tree, parents, mut children) = two_pens(&world, true).await;
        let ids = children.number(1);
        // In another stream number, in a bank that the tree lacks, and before the stream's first id.
        for parent in [parents.stream ^ 1 << 50, parents.stream ^ 1 << 61, parents.stream - 1] {
            let (began, mut batch) = (world.now(), tree.model.lock().batch(ids.clone()));
            batch.parents[0] = Some(parent);
            let append = |node: Node| async move {
                node.append_after_parents("main", batch.into(), Duration::from_secs(10)).await.map(drop)
            };
            let refusal = tree.cluster.call("query-0", append).await.unwrap_err();
            assert_eq!((refusal.code, refusal.parent), (Code::UnknownParent, Some(parent)));
            assert!(world.now() - began < Duration::from_secs(2));
        }
    });
}

/// Its writer will send it again, so the child must get no final refusal.
#[test]
fn a_parent_whose_commit_fails_or_whose_owner_dies_is_still_waited_for() {
    for (is_killed, are_apart) in [(false, true), (true, true), (false, false), (true, false)] {
        story(|world| async move {
            let (tree, mut parents, mut children) = two_pens(&world, are_apart).await;
            let ((parent, child), owner) = (hand_over(&mut parents, &mut children), parents.owner.clone());
            let name = owner.clone();
            let outage = world.store.trap_all(Mishap::Error, move |request| {
                request.is_from(&name) && request.writes(Object::Slot)
            });
            let mishap = async {
                outage.sprung().await;
                if is_killed {
                    tree.cluster.kill(&owner);
                }
                wait(10.0).await;
                outage.release();
            };
            let child = persist(|| append_waiting(&tree, child.clone(), 5.0));
            tokio::join!(biased; child, parents.send(parent), mishap).0.unwrap();
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_queued_parent_that_goes_with_its_owner_is_pending_until_it_is_sent_again() {
    story(|world| async move {
        let (tree, mut parents, mut children) = two_pens(&world, false).await;
        let ((parent, child), owner) = (hand_over(&mut parents, &mut children), parents.owner.clone());
        let outage = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Slot));
        let lose_the_parent = async {
            let (lost, ()) = tokio::join!(biased; tree.append(&owner, parent.clone()), async {
                outage.sprung().await;
                wait(0.5).await;
                tree.cluster.kill(&owner);
                outage.release();
            });
            lost.unwrap_err();
            wait(10.0).await;
            parents.send(parent.clone()).await;
        };
        let child = persist(|| append_waiting(&tree, child.clone(), 5.0));
        tokio::join!(biased; child, lose_the_parent).0.unwrap();
        assert_intact(&tree).await;
    });
}

#[test]
fn a_batch_that_does_not_ask_to_wait_is_not_queued_behind_its_parent() {
    story(|world| async move {
        let (tree, mut parents, mut children) = two_pens(&world, false).await;
        let (parent, child) = hand_over(&mut parents, &mut children);
        let commit = world.store.trap_all(Mishap::SlowRequest, |request| request.writes(Object::Slot));
        let early_child = async {
            commit.sprung().await;
            let release = async {
                wait(0.2).await;
                commit.release();
            };
            tokio::join!(biased; tree.append(&children.owner, child.clone()), release).0
        };
        let refusal = tokio::join!(biased; early_child, parents.send(parent)).0.unwrap_err();
        assert_eq!(refusal.code, Code::UnknownParent);
        children.send(child).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_chain_of_hand_overs_that_is_sent_at_once_is_saved_in_order() {
    story(|world| async move {
        let (tree, mut first, _) = two_pens(&world, true).await;
        let (mut batches, mut tip) = (vec![first.number(1)], first.tip);
        for _ in 0..40 {
            let mut pen = Pen::open(&tree, "query-0").await;
            pen.tip = tip;
            batches.push(pen.number(2));
            tip = pen.tip;
        }
        let sent = join_all(batches.into_iter().rev().map(|ids| append_waiting(&tree, ids, 20.0))).await;
        assert!(sent.iter().all(Result::is_ok), "{sent:?}");
        assert_eq!(tree.path("query-0", tip.unwrap()).await.unwrap().nodes, 82);
    });
}

#[test]
fn hand_overs_within_one_partition_share_their_commits() {
    story(|world| async move {
        let (tree, first, second) = two_pens(&world, false).await;
        let mut pens = [first, second];
        let mut batches = Vec::new();
        for _ in 0..100 {
            batches.push(pens[0].number(2));
            pens[1].tip = pens[0].tip;
            pens.reverse();
        }
        world.store.faults.lock().is_like_s3 = true;
        let (began, send) = (world.now(), |ids| append_waiting(&tree, ids, 20.0));
        let sent = stream::iter(batches).map(send).buffered(2 * limits::STREAM_BATCHES_IN_FLIGHT);
        sent.try_collect::<Vec<_>>().await.unwrap();
        let took = world.now() - began;
        assert!(took < Duration::from_secs(2), "{took:?}");
        assert_eq!(tree.path("query-0", pens[0].leaf()).await.unwrap().nodes, 201);
        assert_intact(&tree).await;
    });
}

#[test]
fn a_close_or_a_drop_answers_the_hand_overs_that_wait() {
    for (code, after_s) in
        [(Code::Closed, 1.0), (Code::Closed, 12.0), (Code::UnknownTree, 1.0), (Code::UnknownTree, 12.0)]
    {
        story(|world| async move {
            let (tree, mut parents, mut children) = two_pens(&world, world.dice.chance(0.5)).await;
            let (_, child) = hand_over(&mut parents, &mut children);
            let end = async {
                wait(after_s).await;
                if code == Code::Closed {
                    tree.close().await
                } else {
                    tree.drop_tree().await
                }
                world.now()
            };
            let (refusal, ended) = tokio::join!(biased; append_waiting(&tree, child, 20.0), end);
            assert_eq!(refusal.unwrap_err().code, code);
            assert!(world.now() - ended < Duration::from_secs(2));
        });
    }
}

#[test]
fn a_pruned_tree_refuses_a_hand_over_below_a_kept_node() {
    stories(0..2, |world| async move {
        let (tree, mut parents, mut children) = two_pens(&world, false).await;
        parents.write(200).await;
        parents.write_alike(5, None, b"").await;
        tree.close().await;
        tree.prune("crash").await;
        children.tip = tree.model.lock().deepest_saved();
        tree.path("query-0", children.leaf()).await.unwrap();
        assert_eq!(append_waiting(&tree, children.number(1), 1.0).await.unwrap_err().code, Code::Closed);
    });
}

#[test]
fn many_parents_of_another_tree_are_unknown_at_once_too() {
    story(|world| async move {
        let (tree, parents, mut children) = two_pens(&world, true).await;
        let ids = children.number(1000);
        let (began, mut batch) = (world.now(), tree.model.lock().batch(ids));
        for (parent, stream) in batch.parents.iter_mut().zip(0..) {
            *parent = Some(parents.stream ^ 1 << 61 ^ stream << 32);
        }
        let append = |node: Node| async move {
            node.append_after_parents("main", batch.into(), Duration::from_secs(1)).await.map(drop)
        };
        assert_eq!(tree.cluster.call("query-0", append).await.unwrap_err().code, Code::UnknownParent);
        assert!(world.now() - began < Duration::from_secs(2));
    });
}
