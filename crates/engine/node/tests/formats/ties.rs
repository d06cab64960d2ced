//! Formats 1 to 5 have no ties, and their releases dropped those of later ones. In each of these trees the trunk
//! keeps changing partition, so no partition can go back without leaving children in another.

use std::collections::BTreeMap;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use rootline_engine::{Settings, back_up, inspect};
use rootline_protocol::{Code, CountsQuery, Role};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::model::TREE;
use crate::since_v4::{UNTIL_SETTLED, settings};

type Objects = BTreeMap<String, Bytes>;

/// With these, every tree is too large for a question to rebuild its ties.
fn as_if_large() -> Settings {
    Settings { full_run_bytes: 1, ..settings() }
}

async fn second_partition(cluster: &Cluster) -> Objects {
    let is_its = |key: &str| key.starts_with("trees/") && (key.contains("/1/") || key.ends_with("/ends/1"));
    cluster.objects().await.into_iter().filter(|(key, _)| is_its(key)).collect()
}

/// The same store with other objects in the second partition, and no nodes.
async fn with_second_partition(cluster: &Cluster, objects: &Objects) -> Cluster {
    let copy = cluster.after_a_crash().await;
    let store = copy.environment().store;
    for key in second_partition(&copy).await.into_keys() {
        store.delete(&key.into()).await.unwrap();
    }
    for (key, bytes) in objects {
        store.put(&key.as_str().into(), bytes.clone().into()).await.unwrap();
    }
    copy
}

async fn compact(cluster: &Cluster) {
    cluster.start_with(Role::Compact, settings()).await;
    sleep(UNTIL_SETTLED).await;
}

async fn assert_a_parent_is_missed(cluster: &Cluster, settings: Settings) {
    assert_corrupt(cluster, settings, "is lost").await;
}

async fn assert_corrupt(cluster: &Cluster, settings: Settings, cause: &str) {
    let node = cluster.start_with(Role::Query, settings).await;
    let errors = [
        node.counts(TREE, CountsQuery::default()).await.err(),
        node.describe_tree(TREE).await.err(),
        node.export_plan(TREE, None).await.err(),
        back_up(cluster.environment(), Cluster::default().environment().store, TREE).await.err(),
    ];
    for error in errors {
        let error = error.expect("a child counts without its parent");
        assert!(error.code == Code::Corrupt && error.message.contains(cause), "{error}");
    }
}

async fn assert_all_is_tied(cluster: &Cluster) {
    for (key, bytes) in cluster.objects().await.into_iter().filter(|(key, _)| key.ends_with("/0/manifest")) {
        let text = inspect(bytes).unwrap();
        let untied = text.split_once("untied: ").unwrap().1.split_once(',').unwrap().0;
        let (start, end) = untied.split_once("..").unwrap();
        assert!(start == end || text.contains("closed: true"), "{key}: {untied}");
    }
    let node = cluster.start_with(Role::Query, as_if_large()).await;
    node.counts(TREE, CountsQuery::default()).await.unwrap();
}

/// Each with an older copy of its second partition, and of the descriptor, which would show that loss too. Format 3 went on from
/// the bucket of format 1.
async fn cases() -> Vec<(Cluster, Objects)> {
    let mut cases =
        vec![(Cluster::from_files("v3").await, second_partition(&Cluster::from_files("v1").await).await)];
    for bucket in ["v1", "v2", "v4", "v5"] {
        cases.push((Cluster::from_files(bucket).await, Objects::new()));
    }
    for (cluster, older) in &mut cases {
        older.extend(cluster.objects().await.into_iter().filter(|(key, _)| key.starts_with("catalog/")));
    }
    cases
}

#[tokio::test(start_paused = true)]
async fn a_job_rebuilds_the_ties_that_show_a_later_loss() {
    for (cluster, older) in cases().await {
        compact(&cluster).await;
        assert_all_is_tied(&cluster).await;
        assert_a_parent_is_missed(&with_second_partition(&cluster, &older).await, as_if_large()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_loss_also_shows_if_the_descriptor_stays() {
    for (cluster, mut older) in cases().await {
        older.retain(|key, _| !key.starts_with("catalog/"));
        compact(&cluster).await;
        assert_corrupt(&with_second_partition(&cluster, &older).await, as_if_large(), "").await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_job_finds_an_earlier_loss_and_goes_on_once_that_is_put_back() {
    for (cluster, older) in cases().await {
        let damaged = with_second_partition(&cluster, &older).await;
        compact(&damaged).await;
        assert_a_parent_is_missed(&damaged, as_if_large()).await;

        let mended = with_second_partition(&damaged, &second_partition(&cluster).await).await;
        compact(&mended).await;
        assert_all_is_tied(&mended).await;
        assert_a_parent_is_missed(&with_second_partition(&mended, &older).await, as_if_large()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_question_about_a_small_tree_does_not_wait_for_the_job() {
    for (cluster, older) in cases().await {
        assert_a_parent_is_missed(&with_second_partition(&cluster, &older).await, settings()).await;
    }
}
