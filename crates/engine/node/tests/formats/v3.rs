//! The bucket of format 1 after format 3 has worked on it. It holds an archive, tables, the count of many kinds
//! and the levels.

use std::time::Duration;

use rootline_engine::{Settings, VerifyOptions, inspect, verify};
use rootline_protocol::{Batch, Code, Format, Leaves, PathQuery, PathsQuery, Payloads, Role, SearchQuery};
use tokio::time::sleep;

use crate::answers::check_answers;
use crate::cluster::Cluster;
use crate::model::{Model, TREE, TRUNK};

const UNTIL_SETTLED: Duration = Duration::from_secs(60);
const EDGES: usize = 200;

fn settings() -> Settings {
    let tiny = Settings::tiny();
    let table = rootline_engine::TableSettings { page_rows: 8, file_rows: 24, ..tiny.table };
    Settings { file_bytes: 16 << 10, full_run_files: 2, table, ..tiny }
}

/// Format 1's tree with a longer trunk.
pub fn model() -> Model {
    let mut model = Model::new();
    let mut tip = model.leaves()[0];
    for turn in 0..60 {
        let has_many_kinds = turn % 20 == 19;
        tip =
            model.add_with_edges(TRUNK[turn % 2], &[Some(tip)], EDGES * usize::from(has_many_kinds)).first_id;
    }
    model
}

#[tokio::test(start_paused = true)]
async fn every_query_gives_the_answer_that_was_appended() {
    let node = Cluster::from_files("v3").await.start_with(Role::Query, settings()).await;
    check_answers(&node, &model()).await;
    let kinds = node.describe_tree(TREE).await.unwrap().events_by_kind;
    assert!((0..EDGES).all(|edge| kinds[&format!("edge{edge}")] == 3));
}

#[tokio::test(start_paused = true)]
async fn verify_finds_nothing() {
    let options = VerifyOptions { settings: settings(), ..VerifyOptions::default() };
    let found = verify(Cluster::from_files("v3").await.environment(), TREE, options).await.unwrap();
    assert_eq!((found.nodes, found.problems, found.repairs), (model().nodes.len() as u64, vec![], vec![]));
    // Levels that cannot be read change no answer, so only this shows that their format has changed.
    assert_eq!(found.level_problems, [""; 0]);
    assert!(found.spans > 0);
}

#[tokio::test]
async fn every_new_kind_of_object_is_there_and_can_be_inspected() {
    let objects = Cluster::from_files("v3").await.objects().await.into_iter();
    let texts: Vec<_> = objects.map(|(key, bytes)| (inspect(bytes).expect(&key), key)).collect();
    for (in_key, in_text) in [
        ("/0/data/", "Run {"),
        ("/0/data/", "file of rows"),
        ("/data/", "list of files"),
        ("/manifest", "first: \"edge"),
        ("/log/", "kinds_truncated: true"),
        ("/levels/data/", ""),
    ] {
        let is_there = texts.iter().any(|(text, key)| key.contains(in_key) && text.contains(in_text));
        assert!(is_there, "no {in_key} with {in_text:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn writing_and_compaction_go_on_where_they_stopped() {
    let (cluster, mut model) = (Cluster::from_files("v3").await, model());
    let node = cluster.start(Role::Ingest).await;
    cluster.start_with(Role::Compact, settings()).await;
    node.append(TREE, model.batches[0].clone()).await.unwrap();
    node.append(TREE, model.add(TRUNK[0], &[Some(30), Some(model.leaves()[0])])).await.unwrap();
    // Enough for new rows to meet the old in every table, and for new nodes to have old keys.
    for _ in 0..60 {
        node.append(TREE, model.add(TRUNK[0], &[Some(model.leaves()[0])])).await.unwrap();
        sleep(Duration::from_millis(400)).await;
    }
    sleep(UNTIL_SETTLED).await;
    check_answers(&cluster.start(Role::Query).await, &model).await;
    assert_eq!(
        verify(cluster.environment(), TREE, VerifyOptions::default()).await.unwrap().problems,
        [""; 0]
    );
}

/// With this tree's salt, their hashes have the same first 62 bits. That is all of a key that 0.4.0 put in its rows.
const TWINS: [&str; 2] = ["05143b1d844ec5d4", "093850d3795ea623"];

/// Roots with the first twin's key, and then with both in turn.
async fn append_twins(cluster: &Cluster, pairs: usize) {
    let node = cluster.start_with(Role::Ingest, settings()).await;
    let (first_id, mut payloads) = (node.open_stream(TREE).await.unwrap().value, Payloads::default());
    let keys = [&TWINS[..1], &TWINS.repeat(pairs)].concat();
    keys.iter().for_each(|key| payloads.push(Some(key), []));
    node.append(TREE, Batch { first_id, parents: vec![None; keys.len()], payloads }).await.unwrap();
}

/// A bucket `short-keys-N` has what [`append_twins`] changed in `v3`, when this program could still write 0.4.0's rows.
#[tokio::test(start_paused = true)]
async fn keys_with_one_hash_are_told_apart() {
    for pairs in [0, 10, 300] {
        let cluster = Cluster::from_files("v3").await;
        append_twins(&cluster, pairs).await;
        tell_twins_apart(&cluster, pairs).await;

        let cluster = Cluster::from_files("v3").await.after_a_crash().await;
        cluster.add_files(&format!("short-keys-{pairs}")).await;
        tell_twins_apart(&cluster, pairs).await;
    }
}

async fn tell_twins_apart(cluster: &Cluster, pairs: usize) {
    let node = cluster.start_with(Role::Query, settings()).await;
    cluster.start_with(Role::Compact, settings()).await;
    for _in_the_log_and_then_merged in 0..2 {
        let found =
            [node.find_key(TREE, TWINS[0]).await.unwrap(), node.find_key(TREE, TWINS[1]).await.unwrap()];
        let (first_id, last_id) = (found[0][0], found[0][0] + 2 * pairs as u64);
        assert_eq!(found[0][1..], Vec::from_iter((first_id + 1..=last_id).step_by(2)));
        assert_eq!(found[1], Vec::from_iter((first_id + 2..=last_id).step_by(2)));
        assert_eq!(node.find_keys(TREE, TWINS.map(String::from).into()).await.unwrap(), found);
        if pairs == 0 {
            let union =
                PathsQuery { leaves: Leaves::Keys(vec![TWINS[1].into()]), path: PathQuery::default() };
            let refusal = node.paths(TREE, union, Format::Json).await.err();
            assert_eq!(refusal.map(|error| error.code), Some(Code::UnknownNode));
        }
        sleep(UNTIL_SETTLED).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_that_format_3_gave_goes_on_where_it_ended() {
    const SINCE: &str = "s3Inbytas4vcPAp4BnQHiLdNC";
    let (cluster, mut model) = (Cluster::from_files("v3").await, model());
    cluster.start_with(Role::Compact, settings()).await;
    let node = cluster.start(Role::Ingest).await;
    let query = SearchQuery { since: Some(SINCE.to_owned()), ..SearchQuery::default() };
    assert_eq!(node.search(TREE, query.clone()).await.unwrap().rows.len(), 0);
    let batch = model.add(TRUNK[0], &[Some(30); 8]);
    let with_events = (0..8).filter(|&at| batch.payloads.get(at).events().next().is_some()).count();
    node.append(TREE, batch).await.unwrap();
    sleep(UNTIL_SETTLED).await;
    assert_eq!(node.search(TREE, query).await.unwrap().rows.len(), with_events);
}

/// The limits here stand for a tree with more runs and files than a manifest of format 3 may have.
#[tokio::test(start_paused = true)]
async fn an_older_tree_of_any_size_takes_appends_at_once_and_is_archived_later() {
    for (bucket, is_model) in [("v1", true), ("v2", false)] {
        let (cluster, mut model) = (Cluster::from_files(bucket).await, Model::new());
        let node = cluster.start_with(Role::Ingest, Settings { backlog_files: 1, ..settings() }).await;
        let before = node.describe_tree(TREE).await.unwrap();
        let first_id = node.open_stream(TREE).await.unwrap().value;
        node.append(TREE, model.add(first_id, &[None])).await.unwrap();

        cluster.start_with(Role::Compact, Settings { full_run_files: 1, ..settings() }).await;
        sleep(UNTIL_SETTLED).await;
        let status = node.tree_status(TREE).await.unwrap();
        assert!(status.partitions.iter().all(|partition| partition.runs == 0), "{status:?}");
        let packs = format!("{:016x}/pack", node.incarnation(TREE).await.unwrap());
        assert!(!cluster.keys().await.iter().any(|key| key.contains(&packs)), "packs are left");
        let found = verify(cluster.environment(), TREE, VerifyOptions::default()).await.unwrap();
        assert_eq!((found.nodes, found.problems), (before.nodes + 1, vec![]));
        if is_model {
            check_answers(&cluster.start(Role::Query).await, &model).await;
        }
    }
}
