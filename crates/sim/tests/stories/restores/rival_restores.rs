//! A restore meets another, or what another has left.

use rootline_protocol::Code;
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_verified, fall_silent, read_back};
use rootline_sim::world::{Bucket, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// Empties the store, but for the backups that `bucket` has.
async fn keep_only_backups(tree: &Tree, bucket: &Bucket) {
    tree.cluster.named(|_| true).iter().for_each(|name| tree.cluster.kill(name));
    wait(1.0).await;
    *tree.world().store.bucket.lock() = Bucket::default();
    put_backups(tree.world(), bucket);
}

fn put_backups(world: &World, from: &Bucket) {
    let mut bucket = world.store.bucket.lock();
    for key in from.keys().filter(|key| key.starts_with("backups/")) {
        bucket.put(&key.into(), from.get(key).unwrap().1, &Default::default(), 0).unwrap();
    }
}

async fn back_up(tree: &Tree) -> Bucket {
    tree.cluster.back_up("backup", "main").await.unwrap();
    tree.world().store.bucket.lock().clone()
}

async fn assert_holds_what_was_saved(tree: &Tree) {
    tree.cluster.restart_all().await;
    read_back(tree).await;
    assert_verified(tree).await;
}

#[test]
fn a_slow_restore_replaces_nothing_in_the_tree_of_another() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (older, model) = (back_up(&tree).await, tree.model.lock().clone());
        pen.write_slowly(4).await;
        keep_only_backups(&tree, &back_up(&tree).await).await;
        *tree.model.lock() = model;

        let writes = hold(&world, "slow", |request| request.writes(Object::FolderSlot));
        let overtake = async {
            writes.sprung().await;
            wait(0.2).await;
            put_backups(&world, &older);
            cluster.restore("main").await.unwrap();
            cluster.restart_all().await;
            Pen::start(&tree, 5).await.write(5).await;
            writes.release();
        };
        let (slow, ()) = tokio::join!(biased; cluster.restore_as("slow", "main"), overtake);
        assert_eq!(slow.unwrap_err().code, Code::Conflict);
        assert_holds_what_was_saved(&tree).await;
    });
}

#[test]
fn a_slow_restore_does_not_publish_what_was_restored_and_dropped_meanwhile() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 5).await;
        fall_silent(&cluster).await;
        keep_only_backups(&tree, &back_up(&tree).await).await;
        cluster.restart_all().await;

        let write = hold(&world, "slow", |request| request.writes(Object::Descriptor));
        let overtake = async {
            write.sprung().await;
            cluster.restore("main").await.unwrap();
            cluster.call("ingest-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
            wait(3.0).await;
            assert_eq!(world.stored(Object::Data), [""; 0]);
            write.release();
        };
        let (slow, ()) = tokio::join!(biased; cluster.restore_as("slow", "main"), overtake);
        assert!(slow.unwrap_err().is_retryable());
        cluster.restore("main").await.unwrap();
        assert_holds_what_was_saved(&tree).await;
    });
}

#[test]
fn a_restore_that_has_failed_leaves_nothing_in_the_partitions_that_the_next_ones_tree_gains() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 5).await;
        let (older, model) = (back_up(&tree).await, tree.model.lock().clone());
        tree.grow_to(2).await;
        pen_in(&tree, 1).await.write(5).await;
        fall_silent(&cluster).await;
        let mut newer = back_up(&tree).await;
        let is_first = |key: &&str| key.starts_with("backups/") && key.contains("/0/data/");
        let damaged = newer.keys().find(is_first).unwrap().to_owned();
        newer.damage(&damaged, |bytes| *bytes.last_mut().unwrap() ^= 1);
        keep_only_backups(&tree, &newer).await;
        *tree.model.lock() = model;

        assert_eq!(cluster.restore("main").await.unwrap_err().code, Code::Corrupt);
        assert!(world.stored(Object::Data).iter().any(|key| key.contains("/1/data/")));
        put_backups(&world, &older);
        cluster.restore("main").await.unwrap();
        cluster.restart_all().await;
        tree.grow_to(2).await;
        persist(|| tree.describe("query-0")).await.unwrap();
        assert_holds_what_was_saved(&tree).await;
    });
}
