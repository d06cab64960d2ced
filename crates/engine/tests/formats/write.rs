//! How release 0.7.0 wrote the buckets of format 7, as a pattern for the next format's:
//! `cargo test --workspace --test formats write:: -- --ignored --nocapture`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::prefix::PrefixStore;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rootline_engine::{Node, Settings, VerifyOptions, back_up, inspect, restore, verify};
use rootline_protocol::{NodeId, Role, SearchQuery};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::model::TREE;
use crate::v4_to_v7::{
    EARLIER_BACKUP, FIRST_PAGE, PAGED_AFTER, UNTIL_SETTLED, model, open_streams, settings,
};
use crate::v7_accidents::chain;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
const RESTORED_AFTER: usize = 50;
const NEVER: Duration = Duration::from_secs(36_000);

fn without_merges() -> Settings {
    Settings { merge_interval: NEVER, light_merge_interval: NEVER, log_bytes: 1 << 30, ..settings() }
}

async fn start(cluster: &Cluster, settings: Settings) -> Node {
    if settings.merge_interval != NEVER {
        cluster.start_with(Role::Compact, settings.clone()).await;
    }
    let node = cluster.start_with(Role::Ingest, settings).await;
    sleep(UNTIL_SETTLED).await;
    node
}

/// The tree is dropped and restored, and then all nodes die four times. The fourth owner's slots are merged but not
/// collected, and those of the last two are not merged. One of its partitions has no log.
#[tokio::test(start_paused = true)]
#[ignore = "writes a bucket, which only its own format may do"]
async fn the_tree() {
    let mut cluster = Cluster::with_seed(20_000);
    let mut node = start(&cluster, settings()).await;
    node.create_tree(TREE, Some(4)).await.unwrap();
    let streams = open_streams(&node).await;
    println!("streams: {streams:?}");
    for (saved, batch) in (1..).zip(model(streams).batches) {
        node.append(TREE, batch).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        if [75, 100, 125, 160, 180, 185, 201].contains(&saved) {
            println!("({saved}, {:?}),", node.export_plan(TREE, None).await.unwrap().since);
        }
        if saved == PAGED_AFTER {
            let page = node.search(TREE, SearchQuery { limit: FIRST_PAGE, ..SearchQuery::default() }).await;
            println!("cursor: {:?}", page.unwrap().cursor.unwrap());
            println!("parts: {:?}", node.export_plan(TREE, None).await.unwrap().parts);
        }
        let backups = Arc::new(PrefixStore::new(cluster.environment().store, EARLIER_BACKUP.0));
        if [RESTORED_AFTER, EARLIER_BACKUP.1].contains(&saved) {
            back_up(cluster.environment(), backups.clone(), TREE).await.unwrap();
        }
        if saved == RESTORED_AFTER {
            node.drop_tree(TREE, None).await.unwrap();
            restore(cluster.environment(), backups, TREE).await.unwrap();
        }
        let next_owners = match saved {
            100 => Settings { full_run_files: 1, ..settings() },
            150 => Settings { replica_lag: NEVER, ..settings() },
            170 | 185 => without_merges(),
            _ => continue,
        };
        sleep(UNTIL_SETTLED).await;
        cluster = cluster.after_a_crash().await;
        node = start(&cluster, next_owners).await;
    }
    back_up(cluster.environment(), cluster.environment().store, TREE).await.unwrap();
    cluster.write_files("v7").await;
}

/// [`crate::v7_accidents`] says what each tree has been through.
#[tokio::test(start_paused = true)]
#[ignore = "writes a bucket, which only its own format may do"]
async fn the_accidents() {
    let cluster = Cluster::with_seed(20_000);
    let node = start(&cluster, without_merges()).await;
    node.create_tree("empty", Some(2)).await.unwrap();
    for tree in ["dropped", "half-dropped"] {
        create(&node, tree, 3).await;
    }
    node.drop_tree("dropped", None).await.unwrap();
    let stream = create(&node, "sealed", 3).await;
    node.seal("sealed", stream).await.unwrap();

    let stream = create(&node, "unrecorded", 2).await;
    let (record, earlier) = last(&cluster, &node, "unrecorded", "ends/").await;
    node.append("unrecorded", chain(stream, 3).batches[2].clone()).await.unwrap();

    create(&node, "voided", 4).await;
    let (void, _) = last(&cluster, &node, "voided", "0/log/").await;
    let (void_record, _) = last(&cluster, &node, "voided", "ends/").await;

    let stream = create(&node, "stray", 3).await;
    sleep(UNTIL_SETTLED).await;
    let (mut slow, wait_put_per_call) = (cluster.environment(), 2 * LOOK_INTERVAL);
    slow.store =
        Arc::new(ThrottledStore::new(slow.store, ThrottleConfig { wait_put_per_call, ..Default::default() }));
    let slow = Node::start(Role::Query, "http://slow".into(), slow, settings()).await.unwrap();
    let dropping = tokio::spawn(async move { slow.drop_tree("half-dropped", None).await });
    let copy = crash_once(&cluster, "catalog/half-dropped", "Dropping").await;
    dropping.await.unwrap().unwrap();
    for batch in &chain(stream, 5).batches[3..] {
        sleep(UNTIL_SETTLED).await;
        node.append("stray", batch.clone()).await.unwrap();
    }
    let (stray, bytes) = last(&cluster, &node, "stray", "0/log/").await;

    let store = copy.environment().store;
    store.put(&stray.into(), bytes.into()).await.unwrap();
    store.put(&record.into(), earlier.into()).await.unwrap();
    let lost = copy.keys().await.into_iter().take_while(|key| *key < void).last().unwrap();
    for key in [lost, void_record] {
        store.delete(&key.into()).await.unwrap();
    }
    let repair = VerifyOptions { repair: true, ..VerifyOptions::default() };
    println!("{:?}", verify(copy.environment(), "voided", repair).await.unwrap().repairs);
    copy.write_files("v7-accidents").await;
}

async fn create(node: &Node, tree: &str, nodes: usize) -> NodeId {
    node.create_tree(tree, Some(1)).await.unwrap();
    let stream = node.open_named_stream(tree, "only").await.unwrap().value;
    for batch in chain(stream, nodes).batches {
        node.append(tree, batch).await.unwrap();
    }
    stream
}

/// The last object in a folder of the tree's.
async fn last(cluster: &Cluster, node: &Node, tree: &str, folder: &str) -> (String, Bytes) {
    let folder = format!("trees/{:016x}/{folder}", node.incarnation(tree).await.unwrap());
    cluster.objects().await.into_iter().rfind(|(key, _)| key.starts_with(&folder)).unwrap()
}

async fn crash_once(cluster: &Cluster, key: &str, shows: &str) -> Cluster {
    for _ in 0..1000 {
        let copy = cluster.after_a_crash().await;
        let object = copy.environment().store.get(&key.into()).await.unwrap().bytes().await.unwrap();
        if inspect(object).unwrap().contains(shows) {
            return copy;
        }
        sleep(LOOK_INTERVAL).await;
    }
    panic!("{key} never shows {shows}");
}
