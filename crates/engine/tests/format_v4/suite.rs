//! The tests of formats 4 to 6, whose buckets hold the same tree.

use std::time::Duration;

use rootline_engine::{Node, Settings, VerifyOptions, back_up, inspect, restore, verify};
use rootline_protocol::{NodeId, Role, SearchQuery};
use tokio::time::sleep;

use crate::answers::check_answers;
use crate::cluster::Cluster;
use crate::model::{Model, TREE, UNMERGED_BATCHES};
use crate::{SINCE, STREAMS, WRITERS_SEED};

const UNTIL_SETTLED: Duration = Duration::from_secs(60);
const NAMES: [&str; 3] = ["first", "second", "third"];
const FIRST_OWNERS_BATCHES: usize = 100;

fn settings() -> Settings {
    let tiny = Settings::tiny();
    let table = rootline_engine::TableSettings { page_rows: 8, file_rows: 24, ..tiny.table };
    Settings { file_bytes: 16 << 10, full_run_files: 2, table, ..tiny }
}

/// A trunk that mostly changes stream with each batch, with twigs, long keys and a second root.
fn model(streams: [NodeId; 3]) -> Model {
    let (mut model, mut tip) = (Model::default(), None);
    for turn in 0..200 {
        let stream = streams[(turn - turn / 10) % 2];
        let first = model.next_id(stream);
        let parents = [tip, Some(first), Some(if turn % 40 == 7 { first } else { first + 1 })];
        match turn % 25 {
            3 => model.add_with_long_keys(stream, &parents),
            _ => model.add(stream, &parents),
        };
        tip = Some(first + 2);
        if turn == 120 {
            model.add(streams[2], &[tip, tip, tip, None]);
        }
    }
    model
}

async fn open_streams(node: &Node) -> [NodeId; 3] {
    let mut streams = [0; 3];
    for (stream, name) in streams.iter_mut().zip(NAMES) {
        *stream = node.open_named_stream(TREE, name).await.unwrap().value;
    }
    streams
}

async fn assert_sound(cluster: &Cluster, model: &Model) {
    let options = VerifyOptions { settings: settings(), ..VerifyOptions::default() };
    let found = verify(cluster.environment(), TREE, options).await.unwrap();
    assert_eq!((found.nodes, found.problems, found.repairs), (model.nodes.len() as u64, vec![], vec![]));
    // Levels that cannot be read change no answer, so only this shows that their format has changed.
    assert_eq!(found.level_problems, [""; 0]);
    assert!(found.spans > 0);
}

/// Resends what is saved, and goes on with the trunk.
async fn append_more(cluster: &Cluster, model: &mut Model) {
    let node = cluster.start_with(Role::Ingest, settings()).await;
    cluster.start_with(Role::Compact, settings()).await;
    assert_eq!(open_streams(&node).await, STREAMS);
    node.append(TREE, model.batches[0].clone()).await.unwrap();
    for turn in 0..60 {
        node.append(TREE, model.add(STREAMS[turn % 3], &[Some(model.leaves()[0])])).await.unwrap();
        sleep(Duration::from_millis(400)).await;
    }
    sleep(UNTIL_SETTLED).await;
}

async fn assert_token_holds(node: &Node, model: &Model) {
    let query = SearchQuery { since: Some(SINCE.to_owned()), limit: 10_000, ..SearchQuery::default() };
    let mut expected = model.with_events(None);
    let earlier = &model.batches[..FIRST_OWNERS_BATCHES];
    expected.retain(|id| !earlier.iter().any(|batch| (batch.first_id..batch.first_id + 3).contains(id)));
    assert_eq!(node.search(TREE, query).await.unwrap().rows.ids, expected);
}

#[tokio::test(start_paused = true)]
async fn every_query_gives_the_answer_that_was_appended() {
    let (node, model) =
        (Cluster::from_files().await.start_with(Role::Query, settings()).await, model(STREAMS));
    check_answers(&node, &model).await;
    assert_token_holds(&node, &model).await;
}

#[tokio::test(start_paused = true)]
async fn verify_finds_nothing() {
    assert_sound(&Cluster::from_files().await, &model(STREAMS)).await;
}

#[tokio::test]
async fn every_kind_of_object_is_there_and_can_be_inspected() {
    let objects = Cluster::from_files().await.objects().await.into_iter();
    let texts: Vec<_> = objects.map(|(key, bytes)| (inspect(bytes).expect(&key), key)).collect();
    for (in_key, in_text) in [
        ("/data/", "Run {"),
        ("/data/", "file of rows"),
        ("/data/", " of keys)"),
        ("/data/", "excerpt of"),
        ("/log/", "Fence"),
        ("/log/", "Commit"),
        ("/levels/data/", ""),
        ("/streams/", ""),
        ("/snapshot", "a backup of"),
    ] {
        let is_there = texts.iter().any(|(text, key)| key.contains(in_key) && text.contains(in_text));
        assert!(is_there, "no {in_key} with {in_text:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn writing_compaction_and_backups_go_on_where_they_stopped() {
    let (cluster, mut model) = (Cluster::from_files().await, model(STREAMS));
    append_more(&cluster, &mut model).await;
    let node = cluster.start(Role::Query).await;
    check_answers(&node, &model).await;
    assert_token_holds(&node, &model).await;
    assert_sound(&cluster, &model).await;

    back_up(cluster.environment(), cluster.environment().store, TREE).await.unwrap();
    let copy = Cluster::with_seed(WRITERS_SEED + 2000);
    restore(copy.environment(), cluster.environment().store, TREE).await.unwrap();
    check_answers(&copy.start(Role::Query).await, &model).await;
}

#[tokio::test(start_paused = true)]
async fn the_backup_is_restored_with_its_tokens_and_names() {
    let (backups, mut model) = (Cluster::from_files().await.environment().store, model(STREAMS));
    let copy = Cluster::with_seed(WRITERS_SEED + 2000);
    restore(copy.environment(), backups, TREE).await.unwrap();
    let node = copy.start(Role::Query).await;
    check_answers(&node, &model).await;
    assert_token_holds(&node, &model).await;

    append_more(&copy, &mut model).await;
    check_answers(&node, &model).await;
    assert_sound(&copy, &model).await;
}

/// How `bucket/` was written: `cargo test -p rootline-engine --test format_vN -- --ignored --nocapture`.
#[tokio::test(start_paused = true)]
#[ignore = "writes the bucket, which only its own format may do"]
async fn write_the_bucket() {
    let cluster = Cluster::with_seed(WRITERS_SEED);
    let compactor = cluster.start_with(Role::Compact, settings()).await;
    let mut node = cluster.start_with(Role::Ingest, settings()).await;
    node.create_tree(TREE, None).await.unwrap();
    let streams = open_streams(&node).await;
    let batches = model(streams).batches;
    for (number, batch) in batches.iter().enumerate() {
        if number == FIRST_OWNERS_BATCHES {
            println!("{streams:?} {}", node.export_plan(TREE, None).await.unwrap().since);
            node.drain().await;
            node = cluster.start_with(Role::Ingest, settings()).await;
            sleep(UNTIL_SETTLED).await;
        }
        if number == batches.len() - UNMERGED_BATCHES {
            sleep(UNTIL_SETTLED).await;
            compactor.drain().await;
            sleep(UNTIL_SETTLED).await;
        }
        node.append(TREE, batch.clone()).await.unwrap();
        if number < batches.len() - UNMERGED_BATCHES {
            sleep(Duration::from_millis(100)).await;
        }
    }
    back_up(cluster.environment(), cluster.environment().store, TREE).await.unwrap();
    cluster.write_files().await;
}
