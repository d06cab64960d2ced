//! How `bucket/` was written: `cargo test -p rootline-engine --test format_v1 -- --ignored`.

use std::time::Duration;

use rootline_engine::Node;
use rootline_protocol::Role;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::model::{Model, SEALED_IN_A_RUN, SEALED_IN_THE_LOG, TREE, UNMERGED_BATCHES};

const UNTIL_SETTLED: Duration = Duration::from_secs(20);

#[tokio::test(start_paused = true)]
#[ignore = "writes the bucket, which only format version 1 may do"]
async fn write_the_bucket() {
    let (cluster, model) = (Cluster::default(), Model::new());
    let (compactor, node) = (cluster.start(Role::Compact).await, cluster.start(Role::Ingest).await);
    node.create_tree(TREE, Some(2)).await.unwrap();
    for _ in 0..4 {
        node.open_stream(TREE).await.unwrap();
    }
    let (merged, unmerged) = model.batches.split_at(model.batches.len() - UNMERGED_BATCHES);
    for batch in merged {
        node.append(TREE, batch.clone()).await.unwrap();
        sleep(Duration::from_millis(20)).await;
    }
    node.seal(TREE, SEALED_IN_A_RUN).await.unwrap();
    create_and_drop(&node, "collected").await;
    sleep(UNTIL_SETTLED).await;

    compactor.drain().await;
    sleep(UNTIL_SETTLED).await;
    for batch in unmerged {
        node.append(TREE, batch.clone()).await.unwrap();
    }
    node.seal(TREE, SEALED_IN_THE_LOG).await.unwrap();
    create_and_drop(&node, "dropped").await;
    cluster.write_files().await;
}

async fn create_and_drop(node: &Node, name: &str) {
    node.create_tree(name, Some(1)).await.unwrap();
    let stream = node.open_stream(name).await.unwrap().value;
    node.append(name, Model::default().add(stream, &[None])).await.unwrap();
    node.drop_tree(name, None).await.unwrap();
}
