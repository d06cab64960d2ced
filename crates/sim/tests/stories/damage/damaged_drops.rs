//! Whatever is damaged, `verify` names it, a drop stops the writers, and the backup comes back.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rootline_engine::Node;
use rootline_protocol::Code;
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, fall_silent, read_back};
use rootline_sim::world::{Mishap, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

type Damage = fn(&World);

fn flip(world: &World, key: &str) {
    world.copies_of(key).iter().for_each(|key| world.store.bucket.lock().damage(key, |bytes| bytes[9] ^= 1));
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
    let damages: [(usize, Damage); 9] = [
        (0, |world| flip(world, &world.stored(Object::Manifest)[0])),
        (8, |world| flip(world, &world.stored(Object::Manifest)[0])),
        (8, |world| flip(world, &world.stored(Object::Watermark)[0])),
        (8, |world| flip(world, &world.stored(Object::Descriptor)[0])),
        (8, |world| flip(world, world.commits().iter().nth_back(4).unwrap())),
        (8, |world| flip(world, world.commits().last().unwrap())),
        (8, |world| {
            let key = world.commits().into_iter().nth_back(4).unwrap();
            world.lose(&key);
        }),
        (8, |world| {
            let key = world.stored(Object::Manifest).remove(0);
            world.store.bucket.lock().delete(&key);
        }),
        (8, |world| {
            let key = world.stored(Object::Descriptor).remove(0);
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
fn a_paused_writer_that_no_manifest_names_acknowledges_nothing_after_the_drop() {
    story(|world| async move {
        let (tree, mut pen) = merged(&world).await;
        let cluster = &tree.cluster;
        pen.write(1).await;
        cluster.kill("compact-0");
        cluster.restart("query-0").await;
        pen.write(1).await;
        let commit = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
        let append = pen.attempt("ingest-0", 1);
        commit.sprung().await;
        cluster.pause("ingest-0");
        flip(&world, &world.stored(Object::Manifest)[0]);
        tree.expect_drop();
        persist(|| drop_only(&tree, None)).await.unwrap();
        commit.release();
        cluster.resume("ingest-0");
        append.await.unwrap().expect_err("the tree was dropped before the commit");
    });
}

#[test]
fn verify_names_the_fence_or_the_name_that_stops_a_backup() {
    for object in [Object::FolderSlot, Object::StreamName] {
        stories(0..2, |world| async move {
            let (tree, _) = merged(&world).await;
            let open = |node: Node| async move { node.open_named_stream("main", "job").await };
            persist(|| tree.cluster.call("query-0", open)).await.unwrap();
            fall_silent(&tree.cluster).await;
            let key = world.stored(object).remove(0);
            flip(&world, &key);
            if object == Object::StreamName {
                flip(&world, &world.stored(Object::StreamNameCopy)[0]);
            }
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

async fn drop_only(tree: &Tree, only: Option<u64>) -> rootline_protocol::Result<()> {
    let seen = only.map(|id| rootline_protocol::identity::Incarnation(id).into());
    tree.cluster.call("query-0", move |node| async move { node.drop_tree("main", seen).await }).await
}

async fn incarnation(tree: &Tree, via: &str) -> u64 {
    tree.cluster.call(via, |node| async move { node.incarnation("main").await }).await.unwrap()
}

#[test]
fn a_drop_takes_no_garbled_read_for_damage() {
    stories(0..2, |world| async move {
        let (tree, mut pen) = merged(&world).await;
        let garbling = world.store.trap_all(Mishap::CorruptRead, |request| {
            request.is_from("query-0")
                && (request.reads(Object::Descriptor) || request.reads(Object::UsedName))
        });
        assert!(drop_only(&tree, None).await.unwrap_err().is_retryable());
        garbling.release();
        pen.write(1).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_descriptor_that_is_sound_again_is_dropped_as_any_other() {
    stories(0..2, |world| async move {
        let (tree, _) = merged(&world).await;
        tree.grow_to(8).await;
        let damage = || ["catalog/main", "used-names/main"].map(|key| flip(&world, key));
        let open = |node: Node| async move { node.open_stream("main").await.map(drop) };
        let mend = async {
            wait(0.5).await;
            damage();
        };
        damage();
        futures::join!(drop_only(&tree, None), mend).0.unwrap();
        assert!(tree.cluster.call("ingest-0", open).await.is_err());
        fall_silent(&tree.cluster).await;
        assert_no_garbage(&tree.cluster, &[]).await;
    });
}

#[test]
fn a_tree_with_a_damaged_descriptor_is_listed_and_dropped_by_its_incarnation() {
    for is_noted in [true, false] {
        stories(0..2, |world| async move {
            let (tree, _) = merged(&world).await;
            Tree::create(&tree.cluster, "sound", 1).await;
            let list = || tree.cluster.call("query-0", |node| async move { node.list_trees().await });
            let id = incarnation(&tree, "query-0").await;
            flip(&world, "catalog/main");
            if !is_noted {
                world.store.bucket.lock().delete("used-names/main");
            }
            assert_eq!(list().await.unwrap(), ["main", "sound"]);
            let ask = |node: Node| async move { node.incarnation_if_damaged("main").await };
            let named = tree.cluster.call("query-0", ask).await.unwrap();
            assert_eq!(named, Some(if is_noted { id } else { 0 }));
            assert_eq!(drop_only(&tree, Some(id + 1)).await.unwrap_err().code, Code::UnknownTree);
            drop_only(&tree, named).await.unwrap();
            assert_eq!(list().await.unwrap(), ["sound"]);

            Tree::create(&tree.cluster, "main", 1).await;
            assert_eq!(drop_only(&tree, named).await.unwrap_err().code, Code::UnknownTree);
        });
    }
}

#[test]
fn an_incarnation_that_has_grown_is_never_published_again_and_no_node_ends() {
    let damages: [Damage; 3] = [
        |world| world.store.bucket.lock().delete("catalog/main"),
        |world| flip(world, "catalog/main"),
        |world| ["catalog/main", "used-names/main"].into_iter().for_each(|key| flip(world, key)),
    ];
    for (has_appends, damages) in [(true, &damages[..]), (false, &damages[..1])] {
        for damage in damages {
            stories(0..2, |world| async move {
                let (cluster, tree) = scene(&world, [1, 1, 1]).await;
                if has_appends {
                    Pen::start(&tree, 5).await;
                }
                fall_silent(&cluster).await;
                back_up(&tree).await.unwrap();
                let mut earlier = Vec::new();
                for _ in 0..3 {
                    tree.grow_to(8).await;
                    let id = incarnation(&tree, "ingest-0").await;
                    assert!(!earlier.contains(&id));
                    earlier.push(id);
                    damage(&world);
                    if exists(&world, "catalog/main") {
                        drop_only(&tree, None).await.unwrap();
                    }
                    cluster.restore("main").await.unwrap();
                }
                for _ in 0..8 {
                    Pen::start(&tree, 1).await;
                }
                assert!(!cluster.named(|_| true).iter().any(|name| cluster.has_stopped(name)));
                cluster.restart_all().await;
                read_back(&tree).await;
            });
        }
    }
}
