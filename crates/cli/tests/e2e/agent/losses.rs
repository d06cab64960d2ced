//! The store goes back to an older copy, and no wait or exit status may call what it has lost saved.

use bytes::Bytes;

use super::*;

/// The store's objects, by their paths at the stand-in.
async fn objects(world: &World) -> BTreeMap<String, Bytes> {
    let (store, url) = (world.store(), world.cluster.bucket().store);
    let bucket = url.split('/').nth(2).unwrap();
    let listing = store.send(store.request("GET", &format!("/{bucket}?list-type=2"))).await.text();
    let mut objects = BTreeMap::new();
    for rest in listing.split("<Key>").skip(1) {
        let path = format!("/{bucket}/{}", rest.split_once('<').unwrap().0);
        objects.insert(path.clone(), store.send(store.request("GET", &path)).await.body);
    }
    assert!(!objects.is_empty(), "{listing}");
    objects
}

async fn copy_of_the_store(world: &mut World) -> BTreeMap<String, Bytes> {
    begin_outage(world).await;
    let copy = objects(world).await;
    end_outage(world).await;
    copy
}

async fn fail_over_to(world: &mut World, copy: BTreeMap<String, Bytes>) {
    begin_outage(world).await;
    let (store, bucket) = (world.store(), world.cluster.bucket());
    for path in objects(world).await.keys() {
        store.send(store.request("DELETE", path)).await;
    }
    for (path, bytes) in copy {
        store.send(store.request("PUT", &path).body(bytes)).await.assert_ok();
    }
    let recover = ["recover", "--failover", "--store", &bucket.store, "--endpoint", &bucket.endpoint];
    succeed(world.program().command(&recover).envs(bucket.credentials())).await;
    end_outage(world).await;
}

/// The agent's last stream has no node, so its end shows no loss.
#[tokio::test]
async fn lines_that_an_earlier_stream_has_lost_are_no_repeats() {
    let (mut world, lines) = (world().await, chain("a", 4, 1));
    assert_eq!(pipe(&world, text_of(&lines[..2]), &[]).await.code, Some(0));
    let copy = copy_of_the_store(&mut world).await;
    for input in [&lines[2..], &[]] {
        assert_eq!(pipe(&world, text_of(input), &[]).await.code, Some(0));
    }
    fail_over_to(&mut world, copy).await;
    let ended = pipe(&world, "", &[]).await;
    assert!(ended.stderr.contains("lacks 2 saved nodes"), "{}", ended.stderr);
    assert_eq!(pipe(&world, text_of(&lines), &[]).await.code, Some(0));
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_wait_fails_if_the_agent_knows_that_its_lines_are_lost() {
    let mut world = world().await;
    let agent = Agent::start(&world, "spool", &[]).await;
    let (mut worker, mut other) = (agent.worker().await, agent.worker().await);
    let lines = ["kept", "lost", "later"].map(|key| line(key, None));
    other.send(&lines[..1], "saved").await;
    let copy = copy_of_the_store(&mut world).await;
    worker.send(&lines[1..2], "spooled").await;
    agent.until("saved_nodes_total", 2).await;
    fail_over_to(&mut world, copy).await;
    other.send(&lines[2..], "saved").await;
    assert_eq!(agent.metric("lost_nodes_total").await, 1);
    worker.fails(&[], "gone back").await;
    worker.send(&lines[1..2], "saved").await;
    assert_tree(&world, &lines).await;
}
