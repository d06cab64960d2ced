//! Ways to take the tree `t` back.

use bytes::Bytes;

use super::*;

/// The store's objects, by their paths at the stand-in.
pub type Copy = BTreeMap<String, Bytes>;

async fn objects(world: &World) -> Copy {
    let (store, url) = (world.store(), world.cluster.bucket().store);
    let bucket = url.split('/').nth(2).unwrap();
    let listing = store.send(store.request("GET", &format!("/{bucket}?list-type=2"))).await.text();
    let mut objects = BTreeMap::new();
    for rest in listing.split("<Key>").skip(1) {
        let path = format!("/{bucket}/{}", rest.split_once('<').unwrap().0);
        objects.insert(path.clone(), store.send(store.request("GET", &path)).await.body);
    }
    assert!(!objects.is_empty() && !listing.contains("<IsTruncated>true"), "{listing}");
    objects
}

fn nodes(world: &World) -> Vec<usize> {
    [Role::Ingest, Role::Query].iter().flat_map(|&role| world.cluster.indexes(role)).collect()
}

async fn stop_nodes(world: &mut World) {
    for node in nodes(world) {
        world.cluster.kill(node).await.unwrap();
    }
}

async fn start_nodes(world: &mut World) {
    for node in nodes(world) {
        world.cluster.restart(node).await.unwrap();
    }
}

pub async fn copy_of_the_store(world: &mut World) -> Copy {
    stop_nodes(world).await;
    let copy = objects(world).await;
    start_nodes(world).await;
    copy
}

async fn administer(world: &World, words: &[&str]) {
    let (bucket, mut command) = (world.cluster.bucket(), world.program().command(words));
    command.args(["--store", &bucket.store, "--endpoint", &bucket.endpoint]);
    succeed(command.envs(bucket.credentials())).await;
}

/// The tree keeps its incarnation.
pub async fn fail_over_to(world: &mut World, copy: Copy) {
    stop_nodes(world).await;
    let store = world.store();
    for path in objects(world).await.keys() {
        store.send(store.request("DELETE", path)).await;
    }
    for (path, bytes) in copy {
        store.send(store.request("PUT", &path).body(bytes)).await.assert_ok();
    }
    administer(world, &["recover", "--failover"]).await;
    start_nodes(world).await;
}

pub async fn back_up(world: &World, name: &str) {
    administer(world, &["backup", "t", "--backups", &format!("s3://backups/{name}")]).await;
}

/// The tree gets a new incarnation.
pub async fn drop_and_restore(world: &World, name: &str) {
    world.program().ok(&["drop", "t", "--yes"]).await;
    administer(world, &["restore", "t", "--backups", &format!("s3://backups/{name}")]).await;
}
