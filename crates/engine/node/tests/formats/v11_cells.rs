//! The tree of [`crate::since_v4`] with levels that are sorted by cell: labels, runs of several tiers, and a spine.

use std::time::Duration;

use rootline_engine::{VerifyOptions, inspect, verify};
use rootline_protocol::{NodeId, Role};
use tokio::time::sleep;

use crate::answers::check_answers;
use crate::cluster::Cluster;
use crate::model::{Model, TREE};
use crate::since_v4::{UNTIL_SETTLED, model, open_streams, settings};

const BUCKET: &str = "v11-cells";

/// Runs that cannot be read change no answer, so only this shows that their format has changed.
async fn assert_sound(cluster: &Cluster, model: &Model) {
    let options = VerifyOptions { settings: settings(), ..VerifyOptions::default() };
    let found = verify(cluster.environment(), TREE, options).await.unwrap();
    assert_eq!(
        (found.nodes, found.problems, found.level_problems),
        (model.nodes.len() as u64, vec![], vec![])
    );
    assert!(found.spans > 0);
}

#[tokio::test(start_paused = true)]
async fn a_tree_with_labels_and_runs_is_whole_and_its_writers_go_on() {
    let cluster = Cluster::from_files(BUCKET).await;
    let objects = cluster.objects().await.into_iter().filter(|(key, _)| key.contains("/runs/"));
    let described: String = objects.map(|(_, bytes)| inspect(bytes).unwrap()).collect();
    for part in ["tier: 0", "tier: 2", "page of cells", "file of rows"] {
        assert!(described.contains(part) && !described.contains("DAMAGED"), "{part}");
    }
    let node = cluster.start_with(Role::Ingest, settings()).await;
    let streams: [NodeId; 3] = open_streams(&node).await;
    let (mut model, query) = (model(streams), cluster.start_with(Role::Query, settings()).await);
    check_answers(&query, &model).await;
    assert_sound(&cluster, &model).await;

    cluster.start_with(Role::Compact, settings()).await;
    for turn in 0..60 {
        node.append(TREE, model.add(streams[turn % 3], &[Some(model.leaves()[0])])).await.unwrap();
        sleep(Duration::from_millis(400)).await;
    }
    sleep(UNTIL_SETTLED).await;
    check_answers(&query, &model).await;
    assert_sound(&cluster, &model).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "writes a bucket, which only its own format may do"]
async fn write() {
    let cluster = Cluster::with_seed(100_000);
    cluster.start_with(Role::Compact, settings()).await;
    let node = cluster.start_with(Role::Ingest, settings()).await;
    sleep(UNTIL_SETTLED).await;
    node.create_tree(TREE, Some(4)).await.unwrap();
    for batch in model(open_streams(&node).await).batches {
        node.append(TREE, batch).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    sleep(UNTIL_SETTLED).await;
    cluster.write_files(BUCKET).await;
}
