//! A cluster that an earlier release has striped moves to one store by a backup. That must hold every acknowledged append,
//! although one of the stores may have gone back with a log's record.

use std::sync::Arc;

use itertools::iproduct;
use rootline_engine::{Settings, stripe_of};
use rootline_sim::layout::Object;
use rootline_sim::workload::read_back;
use rootline_sim::world::{Bucket, Mishap, World};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

/// Nothing is merged.
async fn scene_on(world: &Arc<World>, stores: usize) -> (Arc<Cluster>, Arc<Tree>) {
    *world.store.stripes.lock() = Some(stores);
    scene_with(world, [1, 1, 0], Settings::for_memory(256 << 20)).await
}

async fn copy_at_rest(world: &World) -> Bucket {
    wait(1.0).await;
    world.store.bucket.lock().clone()
}

/// Every node ends first.
async fn fail_over(cluster: &Cluster, store: usize, copy: &Bucket) {
    let world = &cluster.world;
    cluster.kill_all();
    wait(1.0).await;
    let (stores, mut bucket) = (world.store.stripes.lock().unwrap(), world.store.bucket.lock());
    let keys = Vec::from_iter(bucket.keys().map(String::from));
    for key in keys.into_iter().filter(|key| stripe_of(&key[..].into(), stores) == store) {
        match copy.get(&key) {
            Ok((_, bytes)) => _ = bucket.put(&key.into(), bytes, &Default::default(), world.unix_ms()),
            Err(_) => bucket.delete(&key),
        }
    }
}

#[test]
fn a_backup_holds_the_appends_whose_record_has_gone_back() {
    for ((stores, store), appends) in iproduct!([(2, 0), (2, 1), (3, 0)], [1, 8, 40]) {
        story(|world| async move {
            let (cluster, tree) = scene_on(&world, stores).await;
            let mut pen = Pen::start(&tree, 3).await;
            let copy = copy_at_rest(&world).await;
            for _ in 0..appends {
                pen.write(1).await;
            }
            fail_over(&cluster, store, &copy).await;
            assert_eq!(cluster.back_up("backup", "main").await.unwrap().nodes, 3 + appends);
            cluster.restart_all().await;
            read_back(&tree).await;
        });
    }
}

/// Such a slot looks like one whose other copy has gone back with its record.
#[test]
fn a_backup_makes_a_half_written_slot_last_if_it_may_write() {
    for may_write in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene_on(&world, 2).await;
            let mut pen = Pen::start(&tree, 3).await;
            let copy = copy_at_rest(&world).await;
            pen.write(1).await;
            cluster.kill_all();
            wait(1.0).await;
            let half = slot_of(&world, 0);
            let (_, bytes) = std::mem::replace(&mut *world.store.bucket.lock(), copy).get(&half).unwrap();
            world.store.bucket.lock().put(&half[..].into(), bytes, &Default::default(), 0).unwrap();
            let refusal = world
                .store
                .trap_all(Mishap::Error, move |request| !may_write && request.writes(Object::Slot));
            assert_eq!(cluster.back_up("backup", "main").await.unwrap().nodes, 4);
            refusal.release();
            if may_write {
                world.store.bucket.lock().delete(&half);
            }
            cluster.restart_all().await;
            Pen::start(&tree, 3).await;
            assert_eq!(cluster.back_up("backup", "main").await.unwrap().nodes, 7);
        });
    }
}
