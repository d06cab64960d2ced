//! Format 1: a tree with seals, packs, an unmerged log and two dropped trees.

use std::time::Duration;

use rootline_engine::{Settings, VerifyOptions, back_up, inspect, restore, verify};
use rootline_protocol::{Code, Format, PathQuery, Role};

use crate::answers::{assert_levels_were_usable, check_answers};
use crate::cluster::Cluster;
use crate::model::{Model, SEALED_IN_A_RUN, SEALED_IN_THE_LOG, TREE, TRUNK};

#[tokio::test(start_paused = true)]
async fn every_query_gives_the_answer_that_was_appended() {
    let cluster = Cluster::from_files("v1").await;
    check_answers(&cluster.start(Role::Query).await, &Model::new()).await;
}

#[tokio::test(start_paused = true)]
async fn verify_finds_nothing() {
    let found =
        verify(Cluster::from_files("v1").await.environment(), TREE, VerifyOptions::default()).await.unwrap();
    assert_eq!(
        (found.nodes, found.problems, found.level_problems),
        (Model::new().nodes.len() as u64, vec![], vec![])
    );
}

/// Queries fall back on blocks when they cannot read a span, so right answers alone do not show this.
#[tokio::test(start_paused = true)]
async fn the_levels_are_built_in_the_background_and_then_used() {
    let (cluster, model) = (Cluster::from_files("v1").await, Model::new());
    let cold_reads = async || {
        let node = cluster.start(Role::Query).await;
        let reply = node.path(TREE, model.leaves()[0], PathQuery::default(), Format::Arrow).await.unwrap();
        assert_levels_were_usable(&node);
        (node, reply.summary.cost.reads)
    };
    let (node, without) = cold_reads().await;
    cluster.start(Role::Compact).await;
    let mut rounds = 0;
    while node.describe_tree(TREE).await.unwrap().pack_lag_s > 0.0 {
        check_answers(&node, &model).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        rounds += 1;
        assert!(rounds < 100, "the levels never catch up");
    }
    let (_, with_levels) = cold_reads().await;
    assert!(rounds > 0 && with_levels < without, "{with_levels} reads with levels, and {without} without");
    let options = VerifyOptions { settings: Settings::tiny(), ..VerifyOptions::default() };
    let found = verify(cluster.environment(), TREE, options).await.unwrap();
    assert!(found.spans > 0 && found.problems.is_empty() && found.level_problems.is_empty(), "{found:?}");
}

#[tokio::test(start_paused = true)]
async fn its_backup_is_restored_with_the_same_answers() {
    let (backups, restored) = (Cluster::default().environment().store, Cluster::default());
    back_up(Cluster::from_files("v1").await.environment(), backups.clone(), TREE).await.unwrap();
    restore(restored.environment(), backups, TREE).await.unwrap();
    check_answers(&restored.start(Role::Query).await, &Model::new()).await;
}

#[tokio::test]
async fn every_kind_of_object_is_there_and_can_be_inspected() {
    let describe = |(key, bytes): (String, _)| {
        let text = inspect(bytes).unwrap_or_else(|error| panic!("{key}: {error}"));
        assert!(!text.contains("DAMAGED"), "{key}: {text}");
        (key, text)
    };
    let objects: Vec<_> = Cluster::from_files("v1").await.objects().await.into_iter().map(describe).collect();
    for (in_key, in_text) in [
        ("catalog/kept", "state: Live"),
        ("catalog/collected", "retired: []"),
        ("catalog/dropped", "retired: [\n"),
        ("members/", "Beat("),
        ("/0/manifest", "RunFile"),
        ("/0/manifest", "closed: true"),
        ("/log/", "kind: Commit"),
        ("/log/", "kind: Fence"),
        ("/log/", "kind: Close"),
        ("/log/", "sealed here"),
        ("/data/", "sealed here"),
        ("/0/data/", "\"fault\" x1"),
        ("/0/data/", " rows"),
    ] {
        let is_there = objects.iter().any(|(key, text)| key.contains(in_key) && text.contains(in_text));
        assert!(is_there, "no {in_key} with {in_text:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn writing_and_compaction_go_on_where_they_stopped() {
    let (cluster, mut model) = (Cluster::from_files("v1").await, Model::new());
    let node = cluster.start(Role::Ingest).await;
    cluster.start(Role::Compact).await;

    for resent in [model.batches.first().unwrap(), model.batches.last().unwrap()] {
        node.append(TREE, resent.clone()).await.unwrap();
    }
    for sealed in [SEALED_IN_A_RUN, SEALED_IN_THE_LOG] {
        let refusal = node.append(TREE, Model::new().add(sealed, &[None])).await.err().unwrap();
        assert_eq!(refusal.code, Code::Conflict);
    }
    let mut tip = model.leaves()[0];
    for turn in 0..40 {
        let batch = model.add(TRUNK[turn % 2], &[Some(tip)]);
        tip = batch.first_id;
        node.append(TREE, batch).await.unwrap();
    }
    // Its new streams get ids that are as hard to hit as a new tree's, and the old ones stay as they were.
    let first_id = node.open_stream(TREE).await.unwrap().value;
    assert!(first_id >> 32 & 0x3f_ffff >= 1024 && first_id as u32 != 0, "{first_id:x}");
    let batch = model.add(first_id, &[Some(tip)]);
    node.append(TREE, batch).await.unwrap();
    let refusal = node.append(TREE, Model::new().add(9 << 32, &[None])).await.err().unwrap();
    assert_eq!(refusal.code, Code::BadRequest);
    for dropped in ["collected", "dropped"] {
        node.create_tree(dropped, Some(1)).await.unwrap();
        assert_eq!(node.open_stream(dropped).await.unwrap().value >> 54, 1, "bank 0 is not used again");
        node.drop_tree(dropped, None).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(10)).await;

    let description = node.describe_tree(TREE).await.unwrap();
    assert_eq!((description.merge_lag_s, description.pack_lag_s), (0.0, 0.0));
    check_answers(&cluster.start(Role::Query).await, &model).await;
    assert_eq!(
        verify(cluster.environment(), TREE, VerifyOptions::default()).await.unwrap().problems,
        [""; 0]
    );
}
