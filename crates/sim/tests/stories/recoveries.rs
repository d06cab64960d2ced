//! The store has lost appends for good, and the nodes are running again before any operator has looked.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rootline_engine::Node;
use rootline_protocol::{Code, Role};
use rootline_sim::world::World;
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
