//! A failover to an older copy overtakes a request on its way, and no request fails.

use std::sync::Arc;

use rootline_protocol::Role;
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::world::{Request, Verb, World};

use crate::kit::*;
use crate::restores::Backup;

/// Drops a tree whose log is not merged. The store goes back to before that, under the requests that `chooses` picks.
async fn overtake_a_drop(
    world: &Arc<World>,
    chooses: impl Fn(&Request) -> bool + Send + Sync + 'static,
) -> Arc<Tree> {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    Pen::start(&tree, 5).await;
    let (copy, held) = (Backup::of(&tree), hold(world, "query-0", chooses));
    let drop_it = cluster.call("query-0", |node| async move { node.drop_tree("main", None).await });
    let (dropped, ()) = tokio::join!(biased; drop_it, async {
        held.sprung().await;
        wait(0.1).await;
        copy.restore_unwitnessed(&tree);
        held.release();
    });
    dropped.expect_err("the tree is live");
    cluster.restart_all().await;
    tree
}

#[test]
fn a_closing_fence_that_a_restore_overtakes_closes_no_log_of_the_copy() {
    story(|world| async move {
        let tree = overtake_a_drop(&world, |request| request.writes(Object::Slot)).await;
        assert_eq!(fences(&world), 2, "the closing fence has landed");
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 5);
        Pen::start(&tree, 5).await;
        tree.cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_tree_whose_log_ends_in_an_overtaken_closing_fence_is_backed_up_dropped_and_restored() {
    story(|world| async move {
        let tree = overtake_a_drop(&world, |request| request.writes(Object::Slot)).await;
        let cluster = &tree.cluster;
        cluster.back_up("backup", "main").await.unwrap();
        cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
        assert_eq!(cluster.restore("main").await.unwrap().nodes, 5);
        cluster.restart_all().await;
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 5);
    });
}

/// The first closing fence is lost with the drop, and the listing shows a log that is still open.
#[test]
fn a_drop_looks_at_the_descriptor_again_before_it_closes_a_log_a_second_time() {
    story(|world| async move {
        let (seen, began) = (world.clone(), std::sync::OnceLock::new());
        let is_last_listing = move |request: &Request| {
            let before = *began.get_or_init(|| fences(&seen));
            request.verb == Verb::List && fences(&seen) > before
        };
        overtake_a_drop(&world, is_last_listing).await;
        assert_eq!(fences(&world), 1);
    });
}

/// Every log is closed, and only the swap that ends the drop is left to notice.
#[test]
fn a_drop_whose_last_swap_finds_the_tree_live_fails() {
    story(|world| async move {
        let (seen, began) = (world.clone(), std::sync::OnceLock::new());
        let is_last_swap = move |request: &Request| {
            let before = *began.get_or_init(|| fences(&seen));
            request.writes(Object::Descriptor) && fences(&seen) > before
        };
        let tree = overtake_a_drop(&world, is_last_swap).await;
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 5);
    });
}
