//! An append passes its owner's checks and waits for its parent. Meanwhile the owner loses the right to commit.

use std::sync::Arc;

use rootline_engine::{Node, Settings};
use rootline_protocol::Result;
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, World};

use crate::kit::*;

/// A pen whose next parent the owner has to read from a run, and a copy of the store from some seconds ago.
async fn pen_with_a_merged_parent(world: &Arc<World>) -> (Arc<Tree>, Pen, Backup) {
    let (cluster, tree) = scene_with(world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
    let parent = Pen::start(&tree, 5).await.tip;
    fall_silent(&cluster).await;
    cluster.kill("compact-0");
    cluster.restart("ingest-0").await;
    let mut pen = Pen::start(&tree, 1).await;
    let copy = Backup::of(&tree);
    pen.write_slowly(10).await;
    pen.write(1).await;
    pen.tip = parent;
    (tree, pen, copy)
}

/// Also says whether the owner writes a slot after the `mishap`.
async fn append_around(pen: &mut Pen, mishap: impl Future<Output = ()>) -> (Result<()>, bool) {
    let (ids, tree) = (pen.number(1), &pen.tree);
    let (store, batch) = (&tree.world().store, tree.model.lock().batch(ids));
    let lookup = store
        .trap_all(Mishap::SlowReply, |request| request.is_from("ingest-0") && request.reads(Object::Data));
    let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
    tokio::join!(biased; tree.cluster.call("ingest-0", append), async {
        lookup.sprung().await;
        mishap.await;
        lookup.release();
        store.requests_during(wait(1.0)).await.iter().any(|request| request.writes(Object::Slot))
    })
}

#[test]
fn an_append_joins_no_epoch_that_was_released_while_it_waited() {
    story(|world| async move {
        let (tree, mut pen, _) = pen_with_a_merged_parent(&world).await;
        let seal = world.store.trap_all(Mishap::SlowRequest, |request| request.writes(Object::Manifest));
        let close = |node: Node| async move { node.close_tree("main", None).await };
        let begin_to_close = async {
            let cluster = tree.cluster.clone();
            world.spawn(async move { cluster.call("query-0", close).await });
            seal.sprung().await;
        };
        let (appended, has_written) = append_around(&mut pen, begin_to_close).await;
        assert!(appended.is_err() && !has_written, "{appended:?}");
        seal.release();
        tree.close().await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_node_that_has_stopped_puts_no_slot_into_the_older_copy() {
    story(|world| async move {
        let (tree, mut pen, copy) = pen_with_a_merged_parent(&world).await;
        let fail_over = async {
            copy.restore(&tree);
            tree.describe("ingest-0").await.unwrap_err();
            assert!(tree.cluster.has_stopped("ingest-0"));
        };
        let (appended, has_written) = append_around(&mut pen, fail_over).await;
        assert!(appended.is_err() && !has_written, "{appended:?}");
    });
}
