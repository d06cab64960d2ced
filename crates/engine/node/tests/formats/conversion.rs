//! A tree whose levels are spans goes on with runs, which may also replace those. A **step** is its bucket after one write or
//! delete of that conversion, and so what a crash may leave.

use std::time::Duration;

use object_store::ObjectStoreExt;
use rootline_engine::{Node, RunSettings, Settings, VerifyOptions, inspect};
use rootline_engine::{RestoreOptions, back_up, recover, restore_with_records, verify};
use rootline_engine_base::base::wire::frame;
use rootline_engine_base::format::contents::decode_body;
use rootline_engine_base::format::levels::LevelsManifest;
use rootline_engine_base::format::record::Record;
use rootline_engine_base::format::span_row::SpanRow;
use rootline_engine_base::format::table::{Body, decode_file, decode_list};
use rootline_protocol::{Format, Keep, NodeId, PathQuery, PruneRequest, Role};
use tokio::time::sleep;

use crate::answers::{assert_levels_were_usable, check_answers, decode};
use crate::cluster::Cluster;
use crate::model::{Model, TREE};
use crate::since_v4::{self, UNTIL_SETTLED, V4, V5, V6, V7, V8};
use crate::{v3, v10_release};

/// Windows are so small that the history takes many, and merges.
fn settings() -> Settings {
    let usual = since_v4::settings();
    Settings { replaces_spans: true, runs: RunSettings { window_bytes: 4 << 10, ..usual.runs }, ..usual }
}

fn model() -> Model {
    since_v4::model(V8.streams)
}

async fn keys_with(cluster: &Cluster, part: &str) -> Vec<String> {
    cluster.keys().await.into_iter().filter(|key| key.contains(part)).collect()
}

async fn convert(cluster: &Cluster, settings: Settings) {
    cluster.start_with(Role::Compact, settings).await;
    sleep(2 * UNTIL_SETTLED).await;
    assert_eq!(keys_with(cluster, "/levels/").await, [""; 0]);
}

async fn steps_of(bucket: &str, settings: Settings) -> Vec<Cluster> {
    let cluster = Cluster::from_files(bucket).await;
    let mut steps = vec![cluster.after_a_crash().await];
    steps.extend(cluster.steps_of(convert(&cluster, settings)).await);
    steps
}

/// The step at which about half of the history is in runs.
async fn halfway(bucket: &str, settings: Settings) -> Cluster {
    let mut sorting = Vec::new();
    for step in steps_of(bucket, settings).await {
        if manifests(&step).await.contains("History(") {
            sorting.push(step);
        }
    }
    sorting.swap_remove(sorting.len() / 2)
}

async fn manifests(cluster: &Cluster) -> String {
    let objects = cluster.objects().await.into_iter().filter(|(key, _)| key.ends_with("/runs/manifest"));
    objects.map(|(_, bytes)| inspect(bytes).unwrap()).collect()
}

async fn assert_sound(cluster: &Cluster, tree: &str, settings: Settings) {
    let found = verify(cluster.environment(), tree, VerifyOptions { settings, ..VerifyOptions::default() })
        .await
        .unwrap();
    assert_eq!((found.problems, found.level_problems), (vec![], vec![]));
}

/// The reads of spans, of runs and of blocks that a leaf's path takes on a new node.
async fn reads_for(cluster: &Cluster, model: &Model, leaf: NodeId) -> [usize; 3] {
    let cluster = cluster.after_a_crash().await;
    let node = cluster.start_with(Role::Query, settings()).await;
    node.describe_tree(TREE).await.unwrap();
    cluster.take_reads();
    let reply = node.path(TREE, leaf, PathQuery::default(), Format::Arrow).await.unwrap();
    assert!(decode(reply.body, Format::Arrow).await == model.rows(model.path(leaf), None));
    let reads = cluster.take_reads();
    let count = |part| reads.iter().filter(|key| key.contains(part)).count();
    let (spans, runs) = (count("/levels/data/"), count("/runs/data/"));
    [spans, runs, count("/data/") - spans - runs]
}

async fn assert_each_step_answers(bucket: &str, model: Model) {
    let (steps, leaf) = (steps_of(bucket, settings()).await, model.leaves()[0]);
    let [spans, _, blocks] = reads_for(&steps[0], &model, leaf).await;
    assert!(spans > 0 && steps.len() > 30);
    for (at, step) in steps.iter().enumerate() {
        let reads = reads_for(step, &model, leaf).await;
        let has_spans = !keys_with(step, "/levels/manifest").await.is_empty();
        assert_eq!((reads[0] > 0, reads[1] > 0), (has_spans, !has_spans), "step {at}");
        assert!(reads[2] <= 2 * blocks + 20, "step {at}: {reads:?} against {blocks}");
    }
    let last = &steps[steps.len() - 1];
    assert!(manifests(last).await.contains("tier: 1") || manifests(last).await.contains("tier: 2"));
    assert!(manifests(last).await.contains("history: None"));
    for step in [&steps[0], &steps[steps.len() / 2], last] {
        let node = step.start_with(Role::Query, settings()).await;
        check_answers(&node, &model).await;
        assert_levels_were_usable(&node);
    }
}

macro_rules! test_each_step {
    ($($bucket:ident: $model:expr;)*) => {$(
        #[tokio::test(start_paused = true)]
        async fn $bucket() {
            assert_each_step_answers(stringify!($bucket), $model).await;
        }
    )*};
}

test_each_step! {
    v3: v3::model();
    v4: since_v4::model(V4.streams);
    v5: since_v4::model(V5.streams);
    v6: since_v4::model(V6.streams);
    v7: since_v4::model(V7.streams);
    v8: model();
}

#[tokio::test(start_paused = true)]
async fn it_is_sound_at_any_step_and_goes_on_from_there() {
    for step in steps_of("v8", settings()).await.iter().step_by(3) {
        assert_sound(step, TREE, settings()).await;
        convert(step, settings()).await;
        assert_sound(step, TREE, settings()).await;
        assert!(reads_for(step, &model(), model().leaves()[0]).await[1] > 0);
    }
}

async fn grow(node: &Node, model: &mut Model, stream: NodeId, mut tip: Option<NodeId>) -> NodeId {
    for _ in 0..60 {
        let first = model.next_id(stream);
        node.append(TREE, model.add(stream, &[tip, Some(first), Some(first + 1)])).await.unwrap();
        tip = Some(first + 2);
        sleep(Duration::from_millis(400)).await;
    }
    tip.unwrap()
}

/// Of those that have blocks.
async fn oldest_file(cluster: &Cluster) -> String {
    let files = cluster
        .objects()
        .await
        .into_iter()
        .filter(|(key, _)| key.starts_with("trees/") && key.contains("/data/"));
    let files = files.filter(|(_, bytes)| inspect(bytes.clone()).unwrap().contains(" entries ("));
    files.map(|(key, _)| key).min_by_key(|key| key.rsplit('/').next().map(str::to_owned)).unwrap()
}

#[tokio::test(start_paused = true)]
async fn new_appends_are_sorted_before_the_history_and_their_paths_use_both() {
    let (cluster, mut model) = (Cluster::from_files("v8").await, model());
    let [_, _, blocks] = reads_for(&cluster, &model, model.leaves()[0]).await;
    cluster.stick(vec![oldest_file(&cluster).await]);
    let node = cluster.start_with(Role::Ingest, settings()).await;
    cluster
        .start_with(
            Role::Compact,
            Settings { runs: RunSettings { fan_in: 100, ..settings().runs }, ..settings() },
        )
        .await;
    let tip = model.leaves()[0];
    let leaf = grow(&node, &mut model, V8.streams[0], Some(tip)).await;
    sleep(UNTIL_SETTLED).await;
    assert_eq!(node.describe_tree(TREE).await.unwrap().pack_lag_s, 0.0);
    let reads = reads_for(&cluster, &model, leaf).await;
    assert!(reads[0] > 0 && reads[1] > 0 && reads[2] <= 2 * blocks + 20, "{reads:?} against {blocks}");

    cluster.stick(Vec::new());
    sleep(2 * UNTIL_SETTLED).await;
    assert_eq!(keys_with(&cluster, "/levels/").await, [""; 0]);
    check_answers(&node, &model).await;
    assert_sound(&cluster, TREE, settings()).await;
}

#[tokio::test(start_paused = true)]
async fn the_spans_stay_while_they_may_have_the_only_copy_of_a_block() {
    let cluster = Cluster::from_files("v8").await;
    let spans = keys_with(&cluster, "/levels/").await;
    let key = oldest_file(&cluster).await;
    cluster.environment().store.delete(&key.into()).await.unwrap();
    cluster.start_with(Role::Compact, settings()).await;
    sleep(10 * UNTIL_SETTLED).await;
    assert!(manifests(&cluster).await.contains("CellRun"));
    assert_eq!(keys_with(&cluster, "/levels/").await, spans);
}

fn keeping_spans() -> Settings {
    Settings { replaces_spans: false, ..settings() }
}

#[tokio::test(start_paused = true)]
async fn sound_spans_stay_and_a_new_path_reads_them_and_the_runs() {
    let (cluster, mut model) = (Cluster::from_files("v8").await, model());
    let (spans, tip) = (keys_with(&cluster, "/levels/").await, model.leaves()[0]);
    let before = reads_for(&cluster, &model, tip).await;
    let node = cluster.start_with(Role::Ingest, keeping_spans()).await;
    cluster.start_with(Role::Compact, keeping_spans()).await;
    let leaf = grow(&node, &mut model, V8.streams[0], Some(tip)).await;
    sleep(2 * UNTIL_SETTLED).await;
    assert_eq!(keys_with(&cluster, "/levels/").await, spans);
    assert_eq!(node.describe_tree(TREE).await.unwrap().pack_lag_s, 0.0);
    assert_eq!(reads_for(&cluster, &model, tip).await[..2], [before[0], 0]);
    let reads = reads_for(&cluster, &model, leaf).await;
    assert!(reads[0] > 0 && reads[1] > 0 && reads[2] <= 2 * before[2] + 20, "{reads:?} against {before:?}");
    check_answers(&node, &model).await;
    assert_levels_were_usable(&node);
    assert_sound(&cluster, TREE, keeping_spans()).await;
}

#[tokio::test(start_paused = true)]
async fn spans_whose_manifest_is_lost_or_damaged_are_replaced_unasked() {
    for is_lost in [true, false] {
        let cluster = Cluster::from_files("v8").await;
        cluster.start_with(Role::Compact, keeping_spans()).await;
        sleep(UNTIL_SETTLED).await;
        let cluster = cluster.after_a_crash().await;
        let (store, key) =
            (cluster.environment().store, keys_with(&cluster, "/levels/manifest").await.remove(0));
        match is_lost {
            true => store.delete(&key.into()).await.unwrap(),
            false => drop(store.put(&key.into(), "damaged".into()).await.unwrap()),
        }
        let node = cluster.start_with(Role::Query, settings()).await;
        check_answers(&node, &model()).await;
        convert(&cluster, keeping_spans()).await;
        check_answers(&node, &model()).await;
        assert!(reads_for(&cluster, &model(), model().leaves()[0]).await[1] > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn verify_names_a_lost_file_of_the_spans_and_its_repair_has_them_replaced() {
    for key in keys_with(&Cluster::from_files("v8").await, "/levels/data/").await.into_iter().step_by(5) {
        let cluster = Cluster::from_files("v8").await;
        cluster.environment().store.delete(&key.as_str().into()).await.unwrap();
        let node = cluster.start_with(Role::Query, settings()).await;
        check_answers(&node, &model()).await;
        let options =
            |repair| VerifyOptions { repair, settings: keeping_spans(), ..VerifyOptions::default() };
        let found = verify(cluster.environment(), TREE, options(false)).await.unwrap();
        assert!(found.level_problems.iter().any(|problem| problem.contains(&key)), "{key}: {found:?}");
        assert_eq!(verify(cluster.environment(), TREE, options(true)).await.unwrap().repairs.len(), 1);
        convert(&cluster, keeping_spans()).await;
        assert_sound(&cluster, TREE, keeping_spans()).await;
        assert!(reads_for(&cluster, &model(), model().leaves()[0]).await[1] > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn verify_finds_a_span_that_has_other_events_and_a_fitting_checksum() {
    let cluster = Cluster::from_files("v8").await;
    let (objects, manifest) =
        (cluster.objects().await, keys_with(&cluster, "/levels/manifest").await.remove(0));
    let ending_in = |end: &str| {
        objects.iter().find(|(key, _)| key.contains("/levels/") && key.ends_with(end)).unwrap().clone()
    };
    let file = |number: u64| ending_in(&format!("{number:016x}"));
    let manifest = LevelsManifest::decode(&ending_in(&manifest).1).unwrap();
    let mut segments = Vec::from_iter(manifest.levels[0].table.segments().cloned());
    let rows = std::iter::from_fn(|| {
        let segment = segments.pop()?;
        let Body::Rows { index_end } = segment.body else {
            segments.extend(decode_list(&file(segment.name).1).unwrap());
            return Some(Vec::new());
        };
        decode_file::<SpanRow>(&file(segment.name).1, index_end)
    });
    let mut copies = rows.flatten().flat_map(|row| row.copies).filter(|copy| copy.used == copy.held);
    let (key, forged) = copies
        .find_map(|copy| {
            let ((key, bytes), extent) = (file(copy.body.file), copy.body.extent);
            let body = extent.within(&bytes, 0)?;
            let right = decode_body(&body)?;
            let flip = |at: usize| {
                let mut contents = body[..body.len() - 4].to_vec();
                contents[at] ^= 1;
                frame(contents)
            };
            let is_other = |body: &Vec<u8>| decode_body(body).is_some_and(|other| other != right);
            let other = (0..body.len() - 4).map(flip).find(is_other)?;
            Some((key, [&bytes[..extent.start as usize], &other, &bytes[extent.end() as usize..]].concat()))
        })
        .unwrap();
    cluster.environment().store.put(&key.as_str().into(), forged.into()).await.unwrap();

    let options = |repair| VerifyOptions { repair, settings: keeping_spans(), ..VerifyOptions::default() };
    let found = verify(cluster.environment(), TREE, options(false)).await.unwrap();
    assert!(found.level_problems.iter().any(|problem| problem.contains(&key)), "{key}: {found:?}");
    assert_eq!(verify(cluster.environment(), TREE, options(true)).await.unwrap().repairs.len(), 1);
    convert(&cluster, keeping_spans()).await;
    check_answers(&cluster.start_with(Role::Query, settings()).await, &model()).await;
}

#[tokio::test(start_paused = true)]
async fn halfway_it_is_pruned() {
    let cluster = halfway("v8", settings()).await;
    let node = cluster.start_with(Role::Ingest, settings()).await;
    node.close_tree(TREE, None).await.unwrap();
    let keep = Keep { kinds: ["fault".to_owned()].into(), ..Keep::default() };
    node.begin_pruning(TREE, None, &PruneRequest { keep, dry_run: false }).await.unwrap();
    convert(&cluster, settings()).await;
    assert!(node.pruning(TREE, None).await.unwrap().unwrap().result.is_some());
    check_answers(&node, &model().pruned_to(&["fault"])).await;
    assert_sound(&cluster, TREE, settings()).await;
}

/// Those of 0.9.0, but for the windows.
fn released() -> Settings {
    let usual = Settings::for_memory(1 << 30);
    Settings { replaces_spans: true, runs: RunSettings { window_bytes: 32 << 10, ..usual.runs }, ..usual }
}

#[tokio::test(start_paused = true)]
async fn all_trees_of_0_9_0_are_converted_and_then_take_no_request() {
    let cluster = Cluster::from_files("v10-release").await;
    let query = cluster.start_with(Role::Query, released()).await;
    v10_release::assert_whole(&query).await;
    assert_levels_were_usable(&query);
    assert_eq!(query.describe_tree("raft-closed").await.unwrap().pack_lag_s, 0.0);
    assert!(cluster.take_reads().iter().any(|key| key.contains("/levels/data/")));
    for step in cluster.steps_of(convert(&cluster, released())).await.iter().step_by(4) {
        v10_release::assert_whole(&step.start_with(Role::Query, released()).await).await;
    }
    // This node still has the rows and the heads of spans that are gone.
    v10_release::assert_whole(&query).await;
    assert_sound(&cluster, "deep", released()).await;
    sleep(30 * UNTIL_SETTLED).await;
    cluster.take_reads();
    sleep(UNTIL_SETTLED).await;
    assert!(!cluster.take_reads().iter().any(|key| key.starts_with("trees/")));
}

#[tokio::test(start_paused = true)]
async fn halfway_a_tree_of_0_9_0_is_backed_up_and_restored() {
    let (cluster, copy) = (halfway("v10-release", released()).await, Cluster::with_seed(190_000));
    back_up(cluster.environment(), cluster.environment().store, "deep").await.unwrap();
    let options = RestoreOptions::default();
    restore_with_records(copy.environment(), cluster.environment().store, "deep", options).await.unwrap();
    convert(&copy, released()).await;
    assert!(manifests(&copy).await.contains("CellRun"));
    v10_release::assert_whole(&copy.start_with(Role::Query, released()).await).await;
    assert_sound(&copy, "deep", released()).await;
}

/// As a recovery that gives up merged nodes does, which deletes both manifests.
#[tokio::test(start_paused = true)]
async fn halfway_it_is_recovered_or_loses_either_manifest() {
    for lost in [&[][..], &["/runs/manifest"], &["/levels/manifest"], &["/runs/manifest", "/levels/manifest"]]
    {
        let cluster = halfway("v8", settings()).await;
        let recovered = recover(cluster.environment(), TREE, false).await.unwrap();
        assert!(recovered.given_up.is_empty() && recovered.problems.is_empty(), "{recovered:?}");
        for key in cluster.keys().await.into_iter().filter(|key| lost.iter().any(|end| key.ends_with(end))) {
            cluster.environment().store.delete(&key.into()).await.unwrap();
        }
        convert(&cluster, settings()).await;
        check_answers(&cluster.start_with(Role::Query, settings()).await, &model()).await;
        assert_sound(&cluster, TREE, settings()).await;
    }
}
