//! The store is put back to an older copy, or emptied, and not every node is stopped first.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rootline_engine::Settings;
use rootline_protocol::{Format, NodeId, PathQuery, Result, Role};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::model::Model;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Bucket, World};

use crate::kit::*;

/// The store at one moment, and what clients had saved by then.
struct Backup(Bucket, Model);

impl Backup {
    fn of(tree: &Tree) -> Backup {
        Backup(tree.world().store.bucket.lock().clone(), tree.model.lock().clone())
    }

    fn restore(&self, tree: &Tree) {
        tree.cluster.excuses_stops.store(true, Ordering::Relaxed);
        *tree.world().store.bucket.lock() = self.0.clone();
        *tree.model.lock() = self.1.clone();
    }

    /// Leaves the witnesses and the roster as they are, as a copy of one tree's objects would, or a copy made a moment ago.
    fn restore_unwitnessed(&self, tree: &Tree) {
        let (world, now) = (tree.world(), Backup::of(tree).0);
        let witnesses = [Object::Witness, Object::Roster].map(|object| world.stored(object)).concat();
        self.restore(tree);
        for key in witnesses {
            let bytes = now.get(&key).unwrap().1;
            world.store.bucket.lock().put(&key.into(), bytes, &Default::default(), world.unix_ms()).unwrap();
        }
    }
}

/// Asks with no check against the model, which has forgotten what was lost.
async fn path_unchecked(tree: &Tree, via: &str, leaf: NodeId) -> Result<()> {
    let path = |node: rootline_engine::Node| async move {
        node.path("main", leaf, PathQuery::default(), Format::Json).await.map(drop)
    };
    tree.cluster.call(via, path).await
}

/// A tree with one stream, and no compact node to merge its log.
async fn unmerged(world: &Arc<World>) -> (Arc<Tree>, Pen) {
    let (_, tree) = scene(world, [1, 2, 0]).await;
    let pen = Pen::start(&tree, 5).await;
    (tree, pen)
}

#[test]
fn a_restored_tree_gives_out_no_id_again() {
    story(|world| async move {
        let settings = Settings { bank_streams: Settings::for_memory(0).bank_streams, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        let (backup, mut lost) = (Backup::of(&tree), Vec::<NodeId>::new());
        for _ in 0..4 {
            for _ in 0..10 {
                let pen = Pen::start(&tree, 5).await;
                assert!(!lost.iter().any(|id| id >> 32 == pen.stream >> 32), "{} again", pen.stream);
                lost.push(pen.leaf());
            }
            cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
            wait(1.0).await;
            backup.restore(&tree);
            cluster.restart_all().await;
        }
        for id in lost {
            tree.path("query-0", id).await.expect_err("a lost node");
        }
        assert_intact(&tree).await;
    });
}

#[test]
fn a_busy_owner_acknowledges_nothing_after_a_restore_and_leaves_no_hole() {
    story(|world| async move {
        let (tree, mut pen) = unmerged(&world).await;
        let backup = Backup::of(&tree);
        for _ in 0..4 {
            pen.write(5).await;
        }
        let model = tree.model.lock().clone();
        backup.restore_unwitnessed(&tree);

        *tree.model.lock() = model;
        pen.attempt("ingest-0", 5).await.unwrap().expect_err("no reader could find it");
        assert!(tree.cluster.has_stopped("ingest-0"));
        *tree.model.lock() = backup.1;
        tree.cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
        // The new log passes the slot that the old owner wrote.
        Pen::start(&tree, 5).await.write_slowly(4).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn an_owner_whose_log_was_spared_takes_no_parent_that_was_lost() {
    story(|world| async move {
        let (tree, mut spared) = unmerged(&world).await;
        tree.grow_to(2).await;
        let mut other = pen_in(&tree, 1).await;
        let backup = Backup::of(&tree);
        other.write_slowly(10).await;
        let model = tree.model.lock().clone();
        backup.restore(&tree);

        *tree.model.lock() = model;
        spared.tip = other.tip;
        spared.attempt("ingest-0", 5).await.unwrap().expect_err("its parent is lost");
        assert!(tree.cluster.has_stopped("ingest-0"));
    });
}

#[test]
fn a_node_that_sleeps_through_a_restore_stops_however_far_the_tree_has_come_since() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 2, 1]).await;
        Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        let backup = Backup::of(&tree);
        let lost = Pen::start(&tree, 20).await.leaf();
        fall_silent(&cluster).await;
        tree.path("query-1", lost).await.unwrap();
        wait(1.0).await;
        cluster.pause("query-1");

        backup.restore(&tree);
        for name in ["ingest-0", "query-0", "compact-0"] {
            cluster.restart(name).await;
        }
        let mut pen = Pen::start(&tree, 5).await;
        pen.write_slowly(30).await;
        cluster.resume("query-1");
        for leaf in [lost, pen.leaf()] {
            assert!(path_unchecked(&tree, "query-1", leaf).await.unwrap_err().is_retryable());
        }
        assert!(cluster.has_stopped("query-1"));
        assert_intact(&tree).await;
    });
}

#[test]
fn a_reader_does_not_join_a_new_log_to_the_slots_that_were_lost() {
    story(|world| async move {
        let (tree, mut pen) = unmerged(&world).await;
        let backup = Backup::of(&tree);
        pen.write_slowly(4).await;
        tree.describe("query-1").await.unwrap();

        backup.restore_unwitnessed(&tree);
        tree.cluster.restart("ingest-0").await;
        Pen::start(&tree, 5).await.write_slowly(6).await;
        tree.describe("query-1").await.expect_err("it would count the lost nodes");
        assert!(tree.cluster.has_stopped("query-1"));
    });
}

#[test]
fn a_node_stops_when_a_manifest_or_a_descriptor_goes_back() {
    for grows in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 2, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            fall_silent(&cluster).await;
            let backup = Backup::of(&tree);
            if grows {
                tree.grow_to(2).await
            } else {
                pen.write_slowly(2).await
            }
            fall_silent(&cluster).await;
            tree.describe("query-1").await.unwrap();

            backup.restore_unwitnessed(&tree);
            tree.describe("query-1").await.expect_err("it would describe what was lost");
            assert!(cluster.has_stopped("query-1"));
        });
    }
}

#[test]
fn every_node_in_use_stops_within_seconds_of_the_store_being_emptied() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        pen.write_slowly(4).await;
        let leaf = pen.leaf();
        tree.path("query-0", leaf).await.unwrap();
        cluster.excuses_stops.store(true, Ordering::Relaxed);
        *world.store.bucket.lock() = Bucket::default();

        tree.open_stream("ingest-0").await.expect_err("the tree is gone");
        wait(5.0).await;
        path_unchecked(&tree, "query-0", leaf).await.expect_err("the tree is gone");
        assert!(cluster.named(|_| true).iter().all(|name| cluster.has_stopped(name)));
    });
}

#[test]
fn the_witness_of_a_node_that_has_ended_is_deleted_after_a_week() {
    stories(0..1, |world| async move {
        let (cluster, _) = scene(&world, [1, 1, 0]).await;
        let mut bucket = world.store.bucket.lock().clone();
        let bytes = bucket.get(&world.stored(Object::Witness)[0]).unwrap().1;
        for days in [6, 8] {
            let (key, then) = (format!("witnesses/{days}"), world.unix_ms() - days * 86_400_000);
            bucket.put(&key.into(), bytes.clone(), &Default::default(), then).unwrap();
        }
        *world.store.bucket.lock() = bucket;
        cluster.restart("query-0").await;
        wait(1.0).await;
        assert!(exists(&world, "witnesses/6") && !exists(&world, "witnesses/8"));
    });
}

#[test]
fn a_new_reader_takes_no_lost_slot_from_an_owner_that_has_not_noticed_the_restore() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        cluster.kill("compact-0");
        let backup = Backup::of(&tree);
        let lost = pen.write(5).await;
        backup.restore_unwitnessed(&tree);
        cluster.restart("query-0").await;
        wait(0.5).await;
        let ask =
            |node: rootline_engine::Node| async move { node.common_ancestor("main", &[lost, lost]).await };
        let refusal = cluster.call("query-0", ask).await.expect_err("a lost node");
        assert_eq!(refusal.code, rootline_protocol::Code::UnknownNode);
    });
}
