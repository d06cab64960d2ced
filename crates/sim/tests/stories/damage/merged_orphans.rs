//! `rootline recover` gives up the descendants of lost nodes that other partitions have merged, and keeps the rest of those runs.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rootline_engine::{Node, recover};
use rootline_protocol::{Code, NodeId, Role};
use rootline_sim::layout::{Object, partition_at};
use rootline_sim::world::{Mishap, Trap};
use rootline_sim::{Tree, persist};

use crate::kit::*;
use crate::survivors::{append, assert_serves, children_around_a_slot, forget, readable, unmerged};

/// Adds a compact node, which cannot merge partition 0 until the trap is released.
async fn merge_the_others(tree: &Tree) -> Trap {
    let merges = tree.world().store.trap_all(Mishap::Error, |request| {
        request.writes(Object::Data) && partition_at(request.key.as_ref()) == Some(0)
    });
    tree.cluster.add(Role::Compact).await;
    merges
}

async fn until_merged(tree: &Tree) {
    let world = tree.world();
    while world.commits().iter().any(|slot| world.partitions_in(slot) != [0]) {
        wait(1.0).await;
    }
}

async fn lose_while_stopped(tree: &Tree, merges: Trap, slot: &str) {
    tree.cluster.kill_all();
    wait(1.0).await;
    merges.release();
    tree.world().lose(slot);
}

/// One merged batch has a child of a node behind a lost slot, and perhaps one of the node in it, which is returned.
async fn merged_children_around_a_loss(tree: &Arc<Tree>, has_orphan: bool) -> Range<NodeId> {
    let (lost, slot) = children_around_a_slot(tree, has_orphan).await;
    let merges = merge_the_others(tree).await;
    until_merged(tree).await;
    lose_while_stopped(tree, merges, &slot).await;
    lost..lost + 1
}

/// Writers in three partitions fork from one another while owners change. Returns the nodes of an early slot, which is lost.
async fn forks_around_a_loss(tree: &Arc<Tree>, turns: u64) -> Range<NodeId> {
    let (world, merges, mut pens, mut lost) = (tree.world(), merge_the_others(tree).await, Vec::new(), None);
    for turn in 0..turns {
        if turn % 4 == 0 {
            pens.push(pen_in(tree, turn / 4 % 3).await);
        }
        let at = match turn {
            10 | 11 => turn as usize - 10,
            _ => world.dice.pick(&Vec::from_iter(0..pens.len())),
        };
        let pen = &mut pens[at];
        if turn == 11 {
            pen.tip = lost.as_ref().map(|(ids, _): &(Range<NodeId>, _)| ids.end - 1);
        } else if turn > 0 && world.dice.chance(0.5) {
            pen.tip = Some(world.dice.pick(tree.model.lock().saved()));
        }
        let ids = pen.number(world.dice.pick(&[1, 3, 5, 90]));
        pen.send(ids.clone()).await;
        match turn {
            10 => {
                // If the batch was sent again, the partition's last piece may be empty.
                let has_batch = |slot: &String| world.inspect(slot).contains(&format!("ids {}..", ids.start));
                lost = Some((ids.clone(), world.commits().into_iter().rfind(has_batch).unwrap()));
            }
            16 => wait(3.0).await,
            _ if world.dice.chance(0.05) => tree.cluster.restart(&pen.owner).await,
            _ => wait(0.1).await,
        }
    }
    let (ids, slot) = lost.unwrap();
    lose_while_stopped(tree, merges, &slot).await;
    ids
}

/// How many nodes the tree's status says were given up.
async fn shown(tree: &Tree) -> u64 {
    let found = tree.cluster.verify("main").await.unwrap();
    assert_eq!([found.problems, found.level_problems].concat(), [""; 0]);
    found.recoveries.iter().map(|recovery| recovery.readable_nodes).sum()
}

async fn assert_recovers(tree: &Arc<Tree>, lost: Range<NodeId>) {
    let planned = tree.cluster.command("dry-run", |environment| recover(environment, "main", true)).await;
    let done = tree.cluster.recover("main").await.unwrap();
    assert_eq!(done.problems, [""; 0], "the tree stays damaged");
    assert_eq!([readable(&planned.unwrap()), readable(&done), shown(tree).await], [forget(tree, lost); 3]);
    assert!(tree.cluster.recover("main").await.unwrap().given_up.is_empty());
    assert_serves(tree).await;
}

#[test]
fn a_recovery_gives_up_merged_orphans() {
    story(|world| async move {
        let tree = unmerged(&world, 2).await;
        let lost = merged_children_around_a_loss(&tree, true).await;
        let contents = |sort| Vec::from_iter(world.stored(sort).iter().map(|key| world.inspect(key)));
        let merged = contents(Object::Data);
        assert_recovers(&tree, lost).await;
        assert!(contents(Object::SetAside).iter().any(|stray| merged.contains(stray)));
    });
}

#[test]
fn a_tree_with_a_merged_orphan_stays_corrupt_until_it_is_recovered() {
    story(|world| async move {
        let tree = unmerged(&world, 2).await;
        let (cluster, lost) = (&tree.cluster, merged_children_around_a_loss(&tree, true).await);
        *cluster.excuses_corrupt.lock() = true;
        for _lives in 0..2 {
            assert!(!cluster.repair("main").await.is_ok_and(|found| found.problems.is_empty()));
            cluster.restart_all().await;
            wait(45.0).await;
            assert_eq!(tree.describe("query-0").await.unwrap_err().code, Code::Corrupt);
        }
        cluster.kill_all();
        assert_recovers(&tree, lost).await;
    });
}

#[test]
fn merged_children_of_survivors_stay() {
    story(|world| async move {
        let tree = unmerged(&world, 2).await;
        assert_recovers(&tree, merged_children_around_a_loss(&tree, false).await).await;
    });
}

#[test]
fn merged_and_archived_forks_lose_only_what_depends_on_a_lost_slot() {
    stories(0..12, |world| async move {
        let tree = unmerged(&world, 3).await;
        assert_recovers(&tree, forks_around_a_loss(&tree, 60).await).await;
        tree.cluster.back_up("backup", "main").await.unwrap();
        lose_the_store(&tree).await;
        tree.cluster.restore("main").await.unwrap();
        assert_intact(&tree).await;
    });
}

#[test]
fn a_recovery_of_merged_orphans_that_ends_at_any_write_hides_none_and_can_be_run_again() {
    stories(0..24, |world| async move {
        let tree = unmerged(&world, 3).await;
        let (cluster, orphans) = (&tree.cluster, forget(&tree, forks_around_a_loss(&tree, 30).await));
        let (writes, last) = (AtomicUsize::new(0), world.dice.pick(&Vec::from_iter(3..24)));
        let outage = world.store.trap_all(Mishap::Error, move |request| {
            let is_step = [Object::Manifest, Object::FolderSlot].into_iter().any(|sort| request.writes(sort));
            request.is_write() && writes.fetch_add(is_step.into(), Relaxed) >= last
        });
        let _mostly_fails = cluster.recover("main").await;
        outage.release();
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart_all().await;
        wait(world.dice.pick(&[0.0, 45.0])).await;
        let _right_or_corrupt = persist(|| tree.describe("query-0")).await;
        assert_eq!(persist(|| cluster.recover("main")).await.unwrap().problems, [""; 0]);
        assert_eq!(shown(&tree).await, orphans);
        assert_serves(&tree).await;
    });
}

#[test]
fn tokens_and_backups_from_before_the_loss_outlive_merged_orphans_and_later_tokens_do_not() {
    story(|world| async move {
        let tree = unmerged(&world, 2).await;
        let (merges, mut pen) = (merge_the_others(&tree).await, pen_in(&tree, 1).await);
        let root = pen.write(1).await;
        for _ in 0..3 {
            pen.tip = Some(root);
            pen.write(60).await;
        }
        wait(5.0).await;
        let earlier = tokens(&tree, root).await;
        tree.cluster.back_up("backup", "main").await.unwrap();
        let (lost, slot) = children_around_a_slot(&tree, true).await;
        pen.write_slowly(30).await;
        let later = tokens(&tree, root).await;
        lose_while_stopped(&tree, merges, &slot).await;
        forget(&tree, lost..lost + 1);
        assert_eq!(tree.cluster.recover("main").await.unwrap().problems, [""; 0]);
        tree.cluster.back_up("backup", "main").await.unwrap();
        assert_serves(&tree).await;
        tree.cluster.back_up("backup", "main").await.unwrap();
        assert!(earlier().await.iter().all(Result::is_ok));
        assert!(
            later().await.into_iter().all(|reply| reply.is_err_and(|error| error.code == Code::BadRequest))
        );
    });
}

#[test]
fn running_nodes_do_not_go_on_with_a_merged_node_that_was_given_up() {
    story(|world| async move {
        let tree = unmerged(&world, 2).await;
        let (cluster, mut parents, mut children) =
            (&tree.cluster, pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        let (lost, slot) = (parents.write(1).await, slot_of(&world, 0));
        children.tip = Some(lost);
        let orphan = children.write(3).await;
        pen_in(&tree, 0).await.write_slowly(6).await;
        let merges = merge_the_others(&tree).await;
        until_merged(&tree).await;
        tree.path("query-0", orphan).await.unwrap();
        *cluster.excuses_corrupt.lock() = true;
        world.lose(&slot);
        assert_eq!(readable(&cluster.recover("main").await.unwrap()), forget(&tree, lost..lost + 1));
        merges.release();
        append(&tree, &children.owner, orphan + 1, orphan).await.expect_err("its parent was given up");
        let describe = |node: Node| async move { node.describe_tree("main").await };
        cluster.call("query-0", describe).await.expect_err("it has seen the old runs");
        assert_serves(&tree).await;
    });
}

#[test]
fn recoveries_that_overlap_or_are_automatic_give_up_the_same_merged_orphans() {
    stories(0..12, |world| async move {
        let tree = unmerged(&world, 3).await;
        let (cluster, orphans) = (&tree.cluster, forget(&tree, forks_around_a_loss(&tree, 30).await));
        *cluster.excuses_corrupt.lock() = true;
        if world.dice.chance(0.5) {
            cluster.settings.lock().auto_recover = true;
            for _lives in 0..2 {
                cluster.restart_all().await;
                let _right_or_refused = tree.describe("query-0").await;
                wait(30.0).await;
            }
        } else {
            let run = async |name| {
                tokio::time::sleep(world.dice.delay(3000)).await;
                persist(|| cluster.command(name, |environment| recover(environment, "main", false))).await
            };
            let (one, other) = tokio::join!(biased; run("one"), run("other"));
            assert_eq!([one.unwrap().problems, other.unwrap().problems].concat(), [""; 0]);
        }
        assert_eq!(shown(&tree).await, orphans);
        assert_serves(&tree).await;
    });
}

#[test]
fn a_thinned_partition_that_loses_its_manifest_gets_no_orphan_back() {
    story(|world| async move {
        let tree = unmerged(&world, 2).await;
        tree.cluster.settings.lock().collection_grace = std::time::Duration::from_secs(600);
        tree.cluster.restart_all().await;
        forget(&tree, merged_children_around_a_loss(&tree, true).await);
        tree.cluster.recover("main").await.unwrap();
        world.lose(&world.stored(Object::Manifest)[1]);
        assert_eq!(tree.cluster.recover("main").await.unwrap_err().code, Code::Corrupt);
    });
}
