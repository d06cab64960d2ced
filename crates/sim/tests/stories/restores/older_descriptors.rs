//! An older version of a tree's descriptor is put back, and the store keeps all else.

use rootline_protocol::Code;
use rootline_sim::layout::Object;
use rootline_sim::workload::read_back;
use rootline_sim::world::Bucket;
use rootline_sim::{Cluster, persist};

use crate::kit::*;

/// Every node ends first.
async fn put_descriptor_back(cluster: &Cluster, copy: &Bucket) {
    cluster.kill_all();
    wait(1.0).await;
    let (world, key) = (&cluster.world, cluster.world.stored(Object::Descriptor).remove(0));
    let (_, bytes) = copy.get(&key).unwrap();
    world.store.bucket.lock().put(&key.into(), bytes, &Default::default(), world.unix_ms()).unwrap();
}

#[test]
fn a_recovery_gives_a_tree_the_partitions_that_its_descriptor_has_lost() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 3).await;
        let copy = copy_of(&world);
        tree.grow_to(3).await;
        pen_in(&tree, 2).await.write(4).await;
        put_descriptor_back(&cluster, &copy).await;
        let done = cluster.recover("main").await.unwrap();
        assert!(done.given_up.is_empty() && done.replaced[0].contains("its 3 partitions"), "{done:?}");
        cluster.restart_all().await;
        read_back(&tree).await;
    });
}

#[test]
fn a_tree_whose_descriptor_has_lost_its_drop_is_corrupt_until_it_is_dropped_again() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 3).await;
        let copy = copy_of(&world);
        tree.drop_tree().await;
        wait(30.0).await;
        put_descriptor_back(&cluster, &copy).await;
        assert!(cluster.recover("main").await.unwrap_err().message.contains("drop it again"));
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart_all().await;
        let describe = || cluster.call("query-0", |node| async move { node.describe_tree("main").await });
        assert_eq!(persist(describe).await.unwrap_err().code, Code::Corrupt);
        tree.drop_tree().await;
        assert_eq!(persist(describe).await.unwrap_err().code, Code::UnknownTree);
    });
}
