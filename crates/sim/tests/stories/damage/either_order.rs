//! `recover` mends all that `verify --repair` does, and a repair takes nothing from a later recovery.

use std::sync::Arc;
use std::time::Duration;

use rootline_engine::{Node, Settings};
use rootline_protocol::Role;
use rootline_sim::layout::{Object, partition_at};
use rootline_sim::world::{Mishap, World};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Accident {
    LostParent,
    LostRun,
    LostManifest,
    OlderManifest,
    LostCopy,
    Damaged(Object),
}

const ACCIDENTS: [Accident; 9] = [
    Accident::LostParent,
    Accident::LostRun,
    Accident::LostManifest,
    Accident::OlderManifest,
    Accident::LostCopy,
    Accident::Damaged(Object::Acks),
    Accident::Damaged(Object::LogEnd),
    Accident::Damaged(Object::StreamName),
    Accident::Damaged(Object::FolderSlot),
];

/// A stopped cluster. Partition 1 has merged a child of the node in `parent`, which partition 0 has not merged.
struct Scene {
    tree: Arc<Tree>,
    parent: String,
    /// Of partition 0, from before its last epoch.
    older_manifest: bytes::Bytes,
}

fn last_of(world: &World, sort: Object, partition: u64) -> String {
    world.stored(sort).into_iter().rfind(|key| partition_at(key) == Some(partition)).unwrap()
}

impl Scene {
    async fn new(world: &Arc<World>) -> Scene {
        let settings = Settings { replica_lag: Duration::from_secs(900), ..Settings::for_memory(256 << 20) };
        let (cluster, tree) = scene_with(world, [1, 1, 0], settings).await;
        tree.grow_to(2).await;
        let merges = world.store.trap_all(Mishap::Error, |request| {
            request.writes(Object::Data) && partition_at(request.key.as_ref()) == Some(0)
        });
        let name = |node: Node| async move { node.open_named_stream("main", "job").await.map(drop) };
        cluster.call("query-0", name).await.unwrap();
        let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        children.tip = Some(parents.write(2).await);
        children.write(2).await;
        children.tip = Some(parents.write(1).await);
        let parent = slot_of(world, 0);
        children.write(3).await;
        cluster.restart("ingest-0").await;
        cluster.add(Role::Compact).await;
        while world.stored(Object::Data).is_empty() {
            wait(10.0).await;
        }
        wait(10.0).await;
        cluster.kill("compact-0");
        let manifest = last_of(world, Object::Manifest, 0);
        let older_manifest = world.store.bucket.lock().get(&manifest).unwrap().1;
        pen_in(&tree, 0).await.write(4).await;
        cluster.kill_all();
        wait(1.0).await;
        merges.release();
        Scene { tree, parent, older_manifest }
    }

    fn suffer(&self, accidents: &[Accident]) {
        let world = self.tree.world();
        let (manifest, slot) = (last_of(world, Object::Manifest, 0), slot_of(world, 0));
        for accident in accidents {
            match *accident {
                Accident::LostParent => world.lose(&self.parent),
                Accident::LostRun => world.lose(&last_of(world, Object::Data, 1)),
                Accident::LostManifest => world.lose(&manifest),
                Accident::OlderManifest => {
                    let (key, bytes) = (manifest.as_str().into(), self.older_manifest.clone());
                    world.store.bucket.lock().put(&key, bytes, &Default::default(), 0).unwrap();
                }
                Accident::LostCopy => world.store.bucket.lock().delete(&slot),
                Accident::Damaged(sort) => {
                    let key = world.stored(sort).pop().unwrap();
                    world.store.bucket.lock().damage(&key, |bytes| *bytes.last_mut().unwrap() ^= 1);
                }
            }
        }
    }
}

/// The nodes, how many problems are left, and how many nodes each partition has given up.
async fn outcome_of(cluster: &Cluster, commands: &[&str]) -> (u64, usize, Vec<u64>) {
    for &command in commands {
        let _or_verify_shows_it = match command {
            "repair" => cluster.repair("main").await.map(drop),
            _ => cluster.recover("main").await.map(drop),
        };
    }
    let found = cluster.verify("main").await.unwrap();
    (found.nodes, found.problems.len(), found.recoveries.iter().map(|lost| lost.readable_nodes).collect())
}

#[test]
fn a_recovery_and_a_repair_give_one_tree_in_either_order() {
    for (at, &first) in ACCIDENTS.iter().enumerate() {
        stories(0..1, |world| async move {
            let scene = Scene::new(&world).await;
            let whole = world.store.bucket.lock().clone();
            for &second in &ACCIDENTS[at..] {
                let mut accidents = vec![first, second];
                accidents.dedup();
                let mut outcomes = Vec::new();
                for commands in [&["recover"][..], &["repair", "recover"], &["recover", "repair"]] {
                    *world.store.bucket.lock() = whole.clone();
                    scene.suffer(&accidents);
                    outcomes.push(outcome_of(&scene.tree.cluster, commands).await);
                    world.store.all_writes_landed().await;
                }
                assert!(
                    outcomes.iter().all(|outcome| *outcome == outcomes[0]),
                    "{accidents:?}: {outcomes:?}"
                );
                let nodes = if first == Accident::LostParent { 8 } else { 12 };
                assert_eq!((outcomes[0].0, outcomes[0].1), (nodes, 0), "{accidents:?}");
            }
        });
    }
}
