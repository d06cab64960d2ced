//! How the buckets of format 8 were written, as a pattern for the next format's:
//! `cargo test --workspace --test formats write:: -- --ignored --nocapture`.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::prefix::PrefixStore;
use rootline_engine::{Node, Settings, back_up, recover, restore};
use rootline_protocol::{NodeId, Role, SearchQuery};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::model::TREE;
use crate::since_v4::{
    EARLIER_BACKUP, FIRST_PAGE, PAGED_AFTER, UNTIL_SETTLED, model, open_streams, settings,
};
use crate::v7_accidents::chain;

const RESTORED_AFTER: usize = 50;
const NEVER: Duration = Duration::from_secs(36_000);

fn without_merges() -> Settings {
    Settings {
        merge_interval: NEVER,
        light_merge_interval: NEVER,
        longest_merge_wait: NEVER,
        idle_after: NEVER,
        log_bytes: 1 << 30,
        ..settings()
    }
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
    let mut cluster = Cluster::with_seed(40_000);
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
    cluster.write_files("v8").await;
}

/// [`crate::v8_accidents`] says what each tree has been through.
#[tokio::test(start_paused = true)]
#[ignore = "writes a bucket, which only its own format may do"]
async fn the_accidents() {
    let cluster = Cluster::with_seed(40_000);
    let node = start(&cluster, without_merges()).await;
    create(&node, "dropped", 3).await;
    node.drop_tree("dropped", None).await.unwrap();
    create(&node, "closed", 3).await;
    node.close_tree("closed", None).await.unwrap();
    create(&node, "rebuilt", 3).await;
    let manifest = format!("trees/{:016x}/0/manifest", node.incarnation("rebuilt").await.unwrap());
    create(&node, "third-key", 3).await;
    let third = last_slot(&cluster).await;
    create(&node, "one-copy", 3).await;
    let single = last_slot(&cluster).await;

    let cluster = cluster.after_a_crash().await;
    let node = start(&cluster, without_merges()).await;
    let stream = create(&node, "recovered", 4).await;
    let lost = last_slot(&cluster).await;
    node.append("recovered", chain(stream, 5).batches[4].clone()).await.unwrap();

    let cluster = cluster.after_a_crash().await;
    let (store, key) = (cluster.environment().store, |copy, slot: &str| format!("log-{copy}/{slot}").into());
    store.rename(&key('a', &third), &key('c', &third)).await.unwrap();
    for key in [manifest.into(), key('b', &single), key('a', &lost), key('b', &lost)] {
        store.delete(&key).await.unwrap();
    }
    for tree in ["rebuilt", "recovered"] {
        println!("{:?}", recover(cluster.environment(), tree, false).await.unwrap());
    }
    cluster.write_files("v8-accidents").await;
}

async fn create(node: &Node, tree: &str, nodes: usize) -> NodeId {
    node.create_tree(tree, Some(1)).await.unwrap();
    let stream = node.open_named_stream(tree, "only").await.unwrap().value;
    for batch in chain(stream, nodes).batches {
        node.append(tree, batch).await.unwrap();
    }
    stream
}

/// The log and the number of the slot that was written last.
async fn last_slot(cluster: &Cluster) -> String {
    let listed: Vec<_> = cluster.environment().store.list(Some(&"log-a".into())).try_collect().await.unwrap();
    let last = listed.into_iter().max_by_key(|object| object.last_modified).unwrap();
    last.location.as_ref()["log-a/".len()..].to_owned()
}
