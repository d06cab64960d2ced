//! SQL through the route, the command and the Rust client, and the process that evaluates it.

use std::fs;
use std::path::{Path, PathBuf};

use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rootline_client::Client;
use rootline_client::arrow_array::cast::AsArray;
use rootline_client::arrow_array::types::UInt64Type;
use rootline_local::Role;
use serde_json::json;

use crate::support::{Http, Reply, World, chain, event, eventually, node};

const ENDLESS: &str =
    "SELECT sum(a.depth * b.depth + c.depth * d.depth) FROM nodes a, nodes b, nodes c, nodes d";

async fn sql(http: &Http, text: &str) -> Reply {
    http.send(http.request("POST", "/v1/trees/t/sql").body(text.to_owned())).await
}

/// A fault, with a crash and a pass below it. Gives the first id.
async fn small_tree(http: &Http) -> u64 {
    let first = http.open("t").await;
    let mut nodes = [
        node(first, None, &[event("log", None, "boot"), event("fault", Some(1), r#"{"type": "cut"}"#)]),
        node(first + 1, Some(first), &[event("crash", Some(i64::MAX), "=1+1, \x1b[2J")]),
        node(first + 2, Some(first), &[json!({"kind": "pass", "body_base64": "/w=="})]),
    ];
    nodes[1]["key"] = "run-1".into();
    http.append("t", &nodes).await.assert_ok();
    first
}

#[tokio::test]
async fn every_node_answers_in_json_with_what_was_just_acknowledged() {
    let world = World::start().await;
    let first = small_tree(&world.http()).await;
    let [root, crash, pass] = [0, 1, 2].map(|at| (first + at).to_string());
    let text =
        "SELECT id, parent, key, seq, time, body, bytes, array_agg(id) OVER path AS ids, id + 1 AS next,
                committed > now() - interval '1 hour' AS is_new
                FROM events WHERE kind IN ('fault', 'crash', 'pass', 'crsah') ORDER BY id";
    for http in world.every_node() {
        let answer = sql(&http, text).await.ok();
        assert_eq!(answer["columns"][0], json!({"name": "id", "type": "UInt64"}));
        assert_eq!(
            (&answer["thinned"], &answer["unknown_kinds"]),
            (&json!(false), &json!({"crsah": ["crash"]}))
        );
        let expected = json!([
            [root, null, null, 1, 1, r#"{"type": "cut"}"#, "eyJ0eXBlIjogImN1dCJ9", [root], crash, true],
            [
                crash,
                root,
                "run-1",
                0,
                i64::MAX,
                "=1+1, \x1b[2J",
                "PTErMSwgG1sySg==",
                [root, crash],
                pass,
                true
            ],
            [pass, root, null, 0, null, null, "/w==", [root, pass], (first + 3).to_string(), true],
        ]);
        assert_eq!(answer["rows"], expected);
    }
    for (more, http) in (1..).zip(world.every_node()) {
        world.http().append("t", &chain(first + 2 + more..first + 3 + more, Some(first))).await.assert_ok();
        assert_eq!(sql(&http, "SELECT count(*) FROM nodes").await.ok()["rows"], json!([[3 + more]]));
    }

    let http = world.http();
    for (text, status, code, words) in [
        ("SELECT *\nFROM evnts", 400, "bad_request", "line 2, column 6: there is no table evnts"),
        ("SELECT * FROM '/etc/hostname'", 400, "bad_request", "there is no table"),
        ("COPY nodes TO 'out.csv'", 400, "bad_request", "one SELECT"),
        (" ", 400, "bad_request", "the query's text"),
        ("SELECT * FROM under(5)", 404, "unknown_node", "no node 5"),
        ("SELECT count(*) OVER path FROM (SELECT id + 99 AS id FROM nodes)", 404, "unknown_node", "no node"),
        (&" ".repeat((256 << 10) + 1), 413, "too_large", "shorter query"),
    ] {
        let reply = sql(&http, text).await;
        reply.refused(status, code);
        assert!(reply.text().contains(words), "{}", reply.text());
    }
}

#[tokio::test]
async fn the_command_writes_each_format_and_the_client_gives_arrow() {
    let world = World::start().await;
    let (crash, program) = (small_tree(&world.http()).await + 1, world.program());
    let text = "-- The crash\nSELECT id, body, parent - parent AS n, NULL AS nothing FROM events WHERE kind = 'crash'";
    let print = async |format| program.ok(&["sql", "t", text, "--format", format]).await;
    let words = print("text").await;
    assert_eq!(
        words.split_whitespace().collect::<Vec<_>>().join(" "),
        format!(r"id body n nothing {crash} =1+1, \x1b[2J 0")
    );
    assert_eq!(
        print("csv").await,
        format!("\"id\",\"body\",\"n\",\"nothing\"\n{crash},\"'=1+1, \x1b[2J\",0,\n")
    );
    assert_eq!(
        print("jsonl").await,
        format!(r#"{{"id":"{crash}","body":"=1+1, \u001b[2J","n":"0","nothing":null}}"#) + "\n"
    );
    assert_eq!(program.json(&["sql", "t", text]).await, sql(&world.http(), text).await.ok());

    program.ok(&["sql", "t", text, "-o", "out.parquet"]).await;
    let file = fs::File::open(world.dir.path().join("out.parquet")).unwrap();
    let stored =
        ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap().next().unwrap().unwrap();
    let answer = Client::new(world.cluster.url()).unwrap().sql("t", text).await.unwrap();
    assert_eq!(stored.columns(), answer.batches[0].columns());
    assert_eq!(stored.column(0).as_primitive::<UInt64Type>().values(), &[crash]);

    assert!(
        program
            .run(&["sql", "t", "SELECT 1 FROM events WHERE kind = 'crsh'"])
            .await
            .stderr
            .contains("did you mean")
    );
    let ended = program.run(&["sql", "t", "SELECT nope FROM nodes", "-o", "none.csv"]).await;
    assert!(ended.code != Some(0) && ended.stderr.contains("line 1, column 8"), "{}", ended.stderr);
    assert!(!world.dir.path().join("none.csv").exists());
}

/// The folders in /proc of the query node's children.
fn children(world: &World) -> Vec<PathBuf> {
    let node = world.cluster.processes().iter().find(|process| process.role == Role::Query).unwrap().pid;
    let is_child = |folder: &PathBuf| {
        fs::read_to_string(folder.join("status"))
            .is_ok_and(|status| status.contains(&format!("\nPPid:\t{node}\n")))
    };
    fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().path()).filter(is_child).collect()
}

/// Its limits, once it has set them.
async fn confined_child(world: &World) -> (PathBuf, String) {
    let find = || {
        let folder = children(world).pop()?;
        let limits = fs::read_to_string(folder.join("limits")).ok()?;
        let limits = limits.split_whitespace().collect::<Vec<_>>().join(" ");
        limits.contains("Max open files 0 0").then_some((folder, limits))
    };
    eventually("the query has a process", async || find().is_some()).await;
    find().unwrap()
}

#[tokio::test]
async fn a_query_runs_in_a_confined_process_that_ends_with_its_caller_or_its_node() {
    let mut world = World::start().await;
    let http = world.http();
    let first = http.open("t").await;
    http.append("t", &chain(first..first + 2000, None)).await.assert_ok();
    let ask = || {
        let http = world.http();
        tokio::spawn(
            async move { http.try_send(http.request("POST", "/v1/trees/t/sql").body(ENDLESS)).await },
        )
    };

    let caller = ask();
    let (folder, limits) = confined_child(&world).await;
    assert!(!limits.contains("Max data size unlimited"), "{limits}");
    // Only root may look into a process that is not dumpable.
    if let Ok(environment) = fs::read_to_string(folder.join("environ")) {
        assert_eq!(environment, "MIMALLOC_ARENA_EAGER_COMMIT=0\0");
        assert_eq!(fs::read_dir(folder.join("fd")).unwrap().count(), 3);
    }
    http.assert_path("t", first..first + 2000).await;
    caller.abort();
    eventually("the process has ended", async || children(&world).is_empty()).await;

    let caller = ask();
    let pid = confined_child(&world).await.0.file_name().unwrap().to_str().unwrap().parse().unwrap();
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(pid), nix::sys::signal::SIGKILL).unwrap();
    caller.await.unwrap().unwrap().refused(503, "unavailable");

    let _caller = ask();
    let (folder, _) = confined_child(&world).await;
    let node = world.cluster.processes().iter().position(|process| process.role == Role::Query).unwrap();
    world.cluster.kill(node).await.unwrap();
    let has_ended = async || {
        fs::read_to_string(folder.join("status")).ok().is_none_or(|status| status.contains("zombie"))
    };
    eventually("the process has ended with its node", has_ended).await;
}

/// Of the least favoured thread.
fn niceness(process: &Path) -> i32 {
    let of_thread = |thread: fs::DirEntry| {
        let stat = fs::read_to_string(thread.path().join("stat")).ok()?;
        stat.rsplit_once(") ")?.1.split(' ').nth(16)?.parse().ok()
    };
    fs::read_dir(process.join("task")).unwrap().flatten().filter_map(of_thread).max().unwrap()
}

#[tokio::test]
async fn a_query_gets_the_lowest_priority_only_once_a_path_is_asked_for() {
    let world = World::start().await;
    let (http, asker) = (world.http(), world.http());
    let first = http.open("t").await;
    http.append("t", &chain(first..first + 2000, None)).await.assert_ok();
    let _caller =
        tokio::spawn(
            async move { asker.try_send(asker.request("POST", "/v1/trees/t/sql").body(ENDLESS)).await },
        );
    let (process, _) = confined_child(&world).await;
    assert_eq!(niceness(&process), (niceness(Path::new("/proc/self")) + 12).min(19));
    http.assert_path("t", first..first + 2000).await;
    assert_eq!(niceness(&process), 19);
}

#[tokio::test]
async fn a_query_past_its_memory_is_refused_whatever_takes_it_and_the_node_goes_on() {
    let world = World::with(|config| config.memory = Some("512MiB".into())).await;
    let http = world.http();
    let first = http.open("t").await;
    http.append("t", &chain(first..first + 3000, None)).await.assert_ok();
    // DataFusion counts the first, and would stop the others only with the machine's memory.
    let nested = |start: &str, times, wrap: fn(String) -> String| {
        (0..times).fold(start.to_owned(), |inner, _| wrap(inner))
    };
    for text in [
        "SELECT a.id, b.id AS other FROM nodes a, nodes b ORDER BY a.depth * b.depth".to_owned(),
        format!(
            "SELECT length({})",
            nested("'x'", 9, |inner| format!("replace({inner}, 'x', 'xxxxxxxxxx')"))
        ),
        format!(
            "SELECT {} FROM nodes",
            nested("depth", 20, |inner| format!("nullif(coalesce({inner}, 1), 2)"))
        ),
        // Arrow asks for these 300 MB at once, and panics where other code aborts.
        format!("SELECT concat('{}', depth) FROM nodes", "x".repeat(100_000)),
    ] {
        let reply = sql(&http, &text).await;
        reply.refused(413, "too_large");
        assert!(reply.text().contains("--memory leaves it. Narrow it"), "{text}: {}", reply.text());
    }
    let wide = sql(&http, "SELECT a.id, b.id AS other FROM nodes a, nodes b WHERE b.depth < 200").await;
    wide.refused(413, "too_large");
    assert!(wide.text().contains("the answer is over"), "{}", wide.text());
    let deepest = sql(&http, "SELECT max(n) FROM (SELECT count(*) OVER path AS n FROM nodes)").await.ok();
    assert_eq!(deepest["rows"], json!([[3000]]));
}
