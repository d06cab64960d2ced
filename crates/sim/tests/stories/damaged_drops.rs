//! Whatever is damaged, `verify` names it, a drop stops the writers, and the backup comes back.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rootline_engine::Node;
use rootline_protocol::Code;
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, fall_silent, read_back};
use rootline_sim::world::World;
use rootline_sim::{Tree, persist};

use crate::backups::back_up;
use crate::kit::*;

type Damage = fn(&World);

fn flip(world: &World, key: &str) {
    world.store.bucket.lock().damage(key, |bytes| bytes[9] ^= 1);
}

async fn merged(world: &Arc<World>) -> (Arc<Tree>, Pen) {
    let (cluster, tree) = scene(world, [1, 1, 1]).await;
    let mut pen = Pen::start(&tree, 5).await;
    pen.write_slowly(4).await;
    fall_silent(&cluster).await;
    *cluster.excuses_corrupt.lock() = true;
    (tree, pen)
}

#[test]
fn a_damaged_tree_is_dropped_under_its_writer_and_restored() {
    let damages: [(usize, Damage); 8] = [
        (0, |world| flip(world, &world.stored(Object::Manifest)[0])),
        (8, |world| flip(world, &world.stored(Object::Manifest)[0])),
        (8, |world| flip(world, &world.stored(Object::Watermark)[0])),
        (8, |world| flip(world, &world.stored(Object::Descriptor)[0])),
        (8, |world| flip(world, world.commits().iter().nth_back(4).unwrap())),
        (8, |world| flip(world, world.commits().last().unwrap())),
        (8, |world| {
            let key = world.commits().into_iter().nth_back(4).unwrap();
            world.store.bucket.lock().delete(&key);
        }),
        (8, |world| {
            let key = world.stored(Object::Manifest).remove(0);
            world.store.bucket.lock().delete(&key);
        }),
    ];
    for (case, (unmerged, damage)) in damages.into_iter().enumerate() {
        stories(0..2, |world| async move {
            let (tree, mut pen) = merged(&world).await;
            let cluster = &tree.cluster;
            cluster.excuses_stops.store(true, Relaxed);
            let (_, acknowledged) = back_up(&tree).await.unwrap();
            cluster.restart("query-0").await;
            // Otherwise the owner knows no tree by now, and would read everything afresh.
            pen.write(1).await;
            wait(1.0).await;
            cluster.kill("compact-0");
            for _ in 0..unmerged {
                pen.write(1).await;
            }
            damage(&world);

            cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
            let commit = |node: Node| async move { node.open_stream("main").await.map(drop) };
            assert!(cluster.call("ingest-0", commit).await.is_err(), "case {case}");
            cluster.restore("main").await.unwrap();
            tree.model.lock().go_back_to(acknowledged);
            cluster.restart_all().await;
            fall_silent(cluster).await;
            read_back(&tree).await;
            assert_eq!(cluster.verify("main").await.unwrap().problems, [""; 0], "case {case}");
        });
    }
}

#[test]
fn verify_names_the_fence_or_the_name_that_stops_a_backup() {
    for object in [Object::Slot, Object::StreamName] {
        stories(0..2, |world| async move {
            let (tree, _) = merged(&world).await;
            let open = |node: Node| async move { node.open_named_stream("main", "job").await };
            persist(|| tree.cluster.call("query-0", open)).await.unwrap();
            fall_silent(&tree.cluster).await;
            let key = world.stored(object).remove(0);
            flip(&world, &key);
            assert_eq!(back_up(&tree).await.unwrap_err().code, Code::Corrupt);
            let problems = tree.cluster.verify("main").await.unwrap().problems;
            assert!(problems.iter().any(|problem| problem.contains(&key)), "{key}: {problems:?}");
        });
    }
}

#[test]
fn the_files_of_a_tree_with_a_damaged_descriptor_go_with_its_drop() {
    stories(0..2, |world| async move {
        let (tree, _) = merged(&world).await;
        tree.grow_to(12).await;
        for partition in [2, 11] {
            pen_in(&tree, partition).await.write_slowly(2).await;
        }
        flip(&world, &world.stored(Object::Descriptor)[0]);
        tree.drop_tree().await;
        fall_silent(&tree.cluster).await;
        assert_no_garbage(&tree.cluster, &[]).await;
    });
}
