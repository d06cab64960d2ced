//! The buckets of formats 4 to 8 hold the same tree, with named streams, several epochs in each log, keys that lie
//! apart, an archive, the levels and a backup.

use std::sync::Arc;
use std::time::Duration;

use object_store::prefix::PrefixStore;
use rootline_engine::{Node, Settings, VerifyOptions, back_up, inspect, restore, verify};
use rootline_protocol::{Code, ExportQuery, Format, NodeId, Role, SearchQuery};
use tokio::time::sleep;

use crate::answers::{check_answers, decode};
use crate::cluster::Cluster;
use crate::model::{Model, TREE};

pub struct Fixture {
    bucket: &'static str,
    /// Later than the seeds of the nodes that wrote it.
    copys_seed: u64,
    /// The first ids of the streams that have names.
    pub streams: [NodeId; 3],
    /// Each was taken after so many batches.
    tokens: &'static [(usize, &'static str)],
}

pub const V4: Fixture = Fixture {
    bucket: "v4",
    copys_seed: 7000,
    streams: [5962765876675017680, 5944751478165535696, 5962765880969984976],
    tokens: &[(100, "s2bDcsIOlg_LOAQI0Ncuwr8-T6aGjbhbb3kM")],
};

/// It adds the second records that show a loss.
pub const V5: Fixture = Fixture {
    bucket: "v5",
    copys_seed: 12300,
    streams: [8052436082333778272, 8034421683824296288, 8052436086628745568],
    tokens: &[(100, "sw9rciM-Oj9oWAjQ1op2C7dDD5qhUfAtCmA")],
};

/// It adds the ties between partitions.
pub const V6: Fixture = Fixture {
    bucket: "v6",
    copys_seed: 16020,
    streams: [3350678071422874143, 3332663672913392159, 3350678075717841439],
    tokens: &[(100, "s7O66-eLlyNrBAQJhYsyzw67dweCqRIjwkGo")],
};

/// It was restored once, and has had six owners.
pub const V7: Fixture = Fixture {
    bucket: "v7",
    copys_seed: 32000,
    streams: [1116892681969196806, 1062849486440750854, 1080863884950232838],
    tokens: &[
        (75, "sjbfA3oTCn4GUAQRLAgBJpvLDh7Wyrf3SASHn9L0"),
        (100, "sjbfA3oTCn4GUAQRiAgBipvLDh7Wyrf3SAbN2IU0"),
        (125, "sjbfA3oTCn4GUAQR6BQB59ZCr4ezh-NvoATAC7a0"),
        (160, "sjbfA3oTCn4GUAQSdAQUAmwGj8aff66m_sKcBfo7I1w"),
        (180, "sjbfA3oTCn4GUAQSxAQUArwG3396_tOTwv-IBcI7-4g"),
        (185, "sjbfA3oTCn4GUAQS1AQUAtAG3396_tOTwv-IBqVEj4A"),
        (201, "sjbfA3oTCn4GUAQTFAQUAxQHmoebHo-iR-8EBJDXDzA"),
    ],
};

/// The same history, which [`crate::write`] tells, in the nodes' logs.
pub const V8: Fixture = Fixture {
    bucket: "v8",
    copys_seed: 52000,
    streams: [7638104959544704797, 7656119358054186781, 7602076162525740829],
    tokens: &[
        (75, "soeSvlfW5yOAlBAIAKSqik-KQkICr3DjF-m0q"),
        (100, "soeSvlfW5yOAlBAIANjaik-KQkICr3DihNqDZ"),
        (125, "soeSvlfW5yOAlBAUAQ0Pn9LiasYHMrlWTmhFm"),
        (160, "soeSvlfW5yOAlBAUAVVaLuoyKqrXxrRAMIJTE"),
        (180, "soeSvlfW5yOAlBAUAYGGk-Z3G3vyJ7aEBxhExtg"),
        (185, "soeSvlfW5yOAlBAUAY2Ok-Z3G3vyJ7aEB5fSszg"),
        (201, "soeSvlfW5yOAlBAUAbGzRzuLN65Stk3iGYQqj"),
    ],
};

/// Format 7 gave these after [`PAGED_AFTER`] batches, in the middle of an unmerged log.
const V7_CURSOR: &str = "cjbfA3oTCn4GUAQAEsQEFAK8Bxb6HyKD__98Ot9_ev7Tk8L_iAaMKc6o";
const V7_PARTS: &[&str] = &[
    "pjbfA3oTCn4GUAQAAALEBAP___________wEAsQHcwq7yj8ayzkpdWBUk",
    "pjbfA3oTCn4GUAQABAgUA____________AQAF34SJ_9jwiiYRObhI",
    "pjbfA3oTCn4GUAQADAK8BAP___________wEArwH8l6fOy62zy5cB65MTGA",
];
pub const PAGED_AFTER: usize = 180;
pub const FIRST_PAGE: usize = 50;
/// Format 7's bucket has a second backup under this prefix, of so many batches.
pub const EARLIER_BACKUP: (&str, usize) = ("earlier", 115);

pub const UNTIL_SETTLED: Duration = Duration::from_secs(60);
const NAMES: [&str; 3] = ["first", "second", "third"];

pub fn settings() -> Settings {
    let tiny = Settings::tiny();
    let table = rootline_engine::TableSettings { page_rows: 8, file_rows: 24, ..tiny.table };
    Settings { file_bytes: 16 << 10, full_run_files: 2, table, ..tiny }
}

/// A trunk that mostly changes stream with each batch, with twigs, long keys and a second root.
pub fn model(streams: [NodeId; 3]) -> Model {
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

pub async fn open_streams(node: &Node) -> [NodeId; 3] {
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
async fn append_more(cluster: &Cluster, fixture: &Fixture, model: &mut Model) {
    let node = resend(cluster, fixture, model).await;
    extend_trunk(&node, &fixture.streams[..3], model).await;
}

/// The same in new streams, since the restore has ended the others.
async fn append_after_a_restore(cluster: &Cluster, fixture: &Fixture, model: &mut Model) {
    let (node, mut streams) = (resend(cluster, fixture, model).await, Vec::new());
    for &ended in &fixture.streams[..3] {
        let batch = model.up_to(model.batches.len()).add(ended, &[None]);
        assert_eq!(node.append(TREE, batch).await.err().map(|error| error.code), Some(Code::Conflict));
        streams.push(node.open_stream(TREE).await.unwrap().value);
    }
    extend_trunk(&node, &streams, model).await;
}

async fn resend(cluster: &Cluster, fixture: &Fixture, model: &Model) -> Node {
    let node = cluster.start_with(Role::Ingest, settings()).await;
    cluster.start_with(Role::Compact, settings()).await;
    assert_eq!(open_streams(&node).await, fixture.streams);
    node.append(TREE, model.batches[0].clone()).await.unwrap();
    node
}

async fn extend_trunk(node: &Node, streams: &[NodeId], model: &mut Model) {
    for turn in 0..60 {
        node.append(TREE, model.add(streams[turn % 3], &[Some(model.leaves()[0])])).await.unwrap();
        sleep(Duration::from_millis(400)).await;
    }
    sleep(UNTIL_SETTLED).await;
}

async fn assert_tokens_hold(node: &Node, fixture: &Fixture, model: &Model) {
    for &(batches, token) in fixture.tokens {
        let (earlier, mut expected) = (model.up_to(batches), model.with_events(None));
        expected.retain(|id| !earlier.nodes.contains_key(id));
        assert_eq!(node.search(TREE, since(token)).await.unwrap().rows.ids, expected, "after {batches}");
    }
}

fn since(token: &str) -> SearchQuery {
    SearchQuery { since: Some(token.to_owned()), limit: 10_000, ..SearchQuery::default() }
}

macro_rules! test_each_format {
    ($($test:ident),*) => {$(
        mod $test {
            test_each_format!($test: v4 V4, v5 V5, v6 V6, v7 V7, v8 V8);
        }
    )*};
    ($test:ident: $($name:ident $fixture:ident),*) => {$(
        #[tokio::test(start_paused = true)]
        async fn $name() {
            super::$test(&super::$fixture).await;
        }
    )*};
}

test_each_format!(
    every_query_gives_the_answer_that_was_appended,
    verify_finds_nothing,
    every_kind_of_object_is_there_and_can_be_inspected,
    writing_compaction_and_backups_go_on_where_they_stopped,
    the_backup_is_restored_with_its_tokens_and_names
);

async fn every_query_gives_the_answer_that_was_appended(fixture: &Fixture) {
    let (node, model) = (
        Cluster::from_files(fixture.bucket).await.start_with(Role::Query, settings()).await,
        model(fixture.streams),
    );
    check_answers(&node, &model).await;
    assert_tokens_hold(&node, fixture, &model).await;
}

async fn verify_finds_nothing(fixture: &Fixture) {
    assert_sound(&Cluster::from_files(fixture.bucket).await, &model(fixture.streams)).await;
}

async fn every_kind_of_object_is_there_and_can_be_inspected(fixture: &Fixture) {
    let objects = Cluster::from_files(fixture.bucket).await.objects().await.into_iter();
    let texts: Vec<_> = objects.map(|(key, bytes)| (inspect(bytes).expect(&key), key)).collect();
    for (in_key, in_text) in [
        ("/data/", "Run {"),
        ("/data/", "file of rows"),
        ("/data/", " of keys)"),
        ("/data/", "excerpt of"),
        ("/log/", if fixture.bucket < "v8" { "Fence" } else { "Receipt" }),
        (if fixture.bucket < "v8" { "/log/" } else { "log-a/" }, "Commit"),
        ("/levels/data/", ""),
        ("/streams/", ""),
        ("/snapshot", "a backup of"),
    ] {
        let is_there = texts.iter().any(|(text, key)| key.contains(in_key) && text.contains(in_text));
        assert!(is_there, "no {in_key} with {in_text:?}");
    }
}

async fn writing_compaction_and_backups_go_on_where_they_stopped(fixture: &Fixture) {
    let (cluster, mut model) = (Cluster::from_files(fixture.bucket).await, model(fixture.streams));
    append_more(&cluster, fixture, &mut model).await;
    let node = cluster.start(Role::Query).await;
    check_answers(&node, &model).await;
    assert_tokens_hold(&node, fixture, &model).await;
    assert_sound(&cluster, &model).await;

    back_up(cluster.environment(), cluster.environment().store, TREE).await.unwrap();
    let copy = Cluster::with_seed(fixture.copys_seed);
    restore(copy.environment(), cluster.environment().store, TREE).await.unwrap();
    check_answers(&copy.start(Role::Query).await, &model).await;
}

async fn the_backup_is_restored_with_its_tokens_and_names(fixture: &Fixture) {
    let (backups, mut model) =
        (Cluster::from_files(fixture.bucket).await.environment().store, model(fixture.streams));
    let copy = Cluster::with_seed(fixture.copys_seed);
    restore(copy.environment(), backups, TREE).await.unwrap();
    let node = copy.start(Role::Query).await;
    check_answers(&node, &model).await;
    assert_tokens_hold(&node, fixture, &model).await;

    append_after_a_restore(&copy, fixture, &mut model).await;
    check_answers(&node, &model).await;
    assert_sound(&copy, &model).await;
}

#[tokio::test]
async fn slots_and_manifests_have_ties() {
    for bucket in ["v6", "v7"] {
        let objects = Cluster::from_files(bucket).await.objects().await;
        for in_key in ["/log/", "/manifest"] {
            let mut of_sort = objects.iter().filter(|(key, _)| key.contains(in_key));
            assert!(of_sort.any(|(_, bytes)| inspect(bytes.clone()).unwrap().contains("Tie {")), "{in_key}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_and_an_export_that_format_7_began_go_on_in_their_snapshot() {
    let (cluster, mut model) = (Cluster::from_files("v7").await, model(V7.streams));
    let snapshot = model.up_to(PAGED_AFTER);
    for _before_and_after_the_log_is_merged in 0..2 {
        let node = cluster.start(Role::Query).await;
        let query = SearchQuery { cursor: Some(V7_CURSOR.into()), limit: 10_000, ..SearchQuery::default() };
        let rest = node.search(TREE, query).await.unwrap().rows.ids;
        assert_eq!(rest, snapshot.with_events(None)[FIRST_PAGE..]);

        let mut exported = Vec::new();
        for &part in V7_PARTS {
            let chunks = node.export(TREE, ExportQuery::Part(part.into()), Format::Arrow).await.unwrap();
            exported.extend(decode(chunks, Format::Arrow).await.ids);
        }
        exported.sort_unstable();
        assert!(exported.iter().eq(snapshot.nodes.keys()));
        append_more(&cluster, &V7, &mut model).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_format_7s_earlier_backup_refuses_the_tokens_of_later_appends() {
    let (prefix, batches) = EARLIER_BACKUP;
    let backups = PrefixStore::new(Cluster::from_files("v7").await.environment().store, prefix);
    let (copy, mut model) = (Cluster::with_seed(V7.copys_seed), model(V7.streams).up_to(batches));
    restore(copy.environment(), Arc::new(backups), TREE).await.unwrap();
    // Its logs grow longer than those that the later tokens name.
    for _ in 0..4 {
        append_after_a_restore(&copy, &V7, &mut model).await;
    }
    let node = copy.start(Role::Query).await;
    check_answers(&node, &model).await;
    let (kept, lost) = V7.tokens.split_at(V7.tokens.partition_point(|token| token.0 <= batches));
    assert_tokens_hold(&node, &Fixture { tokens: kept, ..V7 }, &model).await;
    for (after, token) in lost {
        let refusal = node.search(TREE, since(token)).await.err().map(|error| error.code);
        assert_eq!(refusal, Some(Code::BadRequest), "after {after}");
    }
}
