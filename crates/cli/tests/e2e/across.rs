//! The questions across a tree, on the command line and in the Rust client.

use std::collections::BTreeSet;
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rootline_client::Client;
use rootline_local::Role;
use rootline_protocol::{ChildrenQuery, CountsQuery, Event, EventFilter, OutcomesQuery, PathQuery};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::timeout;

use crate::support::{PATIENCE, World, event, ids_of, node};

const TREE: &str = "key,parent_key,kind,time,body
root,,log,0,boot
calm,root,fault,10,slow disk
p1,calm,pass,20,
p2,calm,pass,21,
c1,calm,crash,22,timeout 5
kill,root,fault,-10,kill beta
step,kill,log,30,step
c2,step,crash,40,lost write
c3,kill,crash,41,lost write
";

fn keys(reply: &Value) -> BTreeSet<&str> {
    reply["nodes"].as_array().unwrap().iter().map(|node| node["key"].as_str().unwrap()).collect()
}

async fn imported() -> World {
    let world = World::start().await;
    world.write("tree.csv", TREE);
    world.program().ok(&["import", "t", "tree.csv"]).await;
    world
}

#[tokio::test]
async fn each_command_takes_its_filters_and_selections() {
    let world = imported().await;
    let program = world.program();
    for (command, expected) in [
        ("search t -k crash --under kill", "c2 c3"),
        ("search t -k crash --preceded-by fault --preceded-by-contains kill --within 1", "c3"),
        ("search t -k crash --not-preceded-by log --within 1", "c1 c3"),
        ("search t -k crash --also-preceded-by fault:kill --also-preceded-by log:step", "c2"),
        ("search t -k crash --also-preceded-by fault:kill --also-not-preceded-by log:step", "c3"),
        ("search t -k crash --not-contains lost", "c1"),
        (r"search t --regex \d$", "c1"),
        ("search t --from-time -10 --to-time 0", "kill root"),
        ("children t calm --kinds crash", "c1 p1 p2"),
        ("path t c2 --nodes matching --regex ^s|t$ --from-time 1", "step"),
        ("paths t c2 c3 p1", "c2 c3 calm kill p1 root step"),
        ("paths t --keys c2 c1 --kinds fault --nodes matching", "calm kill"),
    ] {
        let reply = program.json(&Vec::from_iter(command.split(' '))).await;
        assert_eq!(keys(&reply), expected.split(' ').collect(), "{command}");
    }
    let kept = program.json(&["paths", "t", "c2", "--kinds", "fault,crash", "--kept-parents"]).await;
    let [kill, crash] = &kept["nodes"].as_array().unwrap()[..] else { panic!("{kept}") };
    assert_eq!((&kill["parent"], &crash["parent"]), (&Value::Null, &kill["id"]));
    let faults = program.ok(&["export", "t", "--kinds", "fault", "-o", "-", "--format", "jsonl"]).await;
    assert_eq!((faults.lines().count(), faults.matches("\"kind\"").count()), (9, 2), "{faults}");
    program.fails(&["counts", "t", "--also-not-preceded-by", "fualt:kill"], 1, &["its kinds are"]).await;
    program.fails(&["search", "t", "--regex", "("], 2, &["not a regular expression"]).await;
    program.fails(&["counts", "t", "--within", "1"], 2, &["--preceded-by"]).await;
    for question in [&["search", "t"][..], &["counts", "t"], &["outcomes", "t", "c2"]] {
        for (kinds, named) in [("fualt", "\"fualt\""), ("", "\"\""), ("fault,", "\"\"")] {
            let command = [question, &["-k", "crash", "--not-preceded-by", kinds]].concat();
            program.fails(&command, 1, &[named, "its kinds are", "\"fault\"", "\"pass\""]).await;
        }
    }
    program.fails(&["outcomes", "t", "c2"], 2, &["--kinds"]).await;
    program.fails(&["counts", "t", "--under", "nowhere"], 1, &["nowhere"]).await;

    let c3 = program.ok(&["key", "t", "c3"]).await;
    let counts = program.ok(&["counts", "t", "--kinds", "crash", "--group-by", "body"]).await;
    let largest: Vec<_> = counts.lines().nth(1).unwrap().split_whitespace().collect();
    assert_eq!([&largest[..3], &largest[5..]].concat(), ["2", c3.trim(), "2", "crash", "lost", "write"]);
    assert_eq!(program.json(&["counts", "t", "--under", "calm"]).await["total"], 4);
}

#[tokio::test]
async fn outcomes_name_a_turning_point_only_where_the_data_shows_one() {
    let world = imported().await;
    let runs = |parent: &str, end: &str| -> String {
        (0..20).map(|run| format!("{parent}-{run},{parent},{end}\n")).collect()
    };
    let more =
        [runs("calm", "pass,,fine"), runs("root", "crash,,timeout"), runs("late", "crash,,lost write")];
    world.write("more.csv", [TREE, "late,step,fault,,cut link\n", &more.concat()].concat());
    let program = world.program();
    program.ok(&["import", "more", "more.csv"]).await;
    let ends = async |command: &str, verdict: &str| {
        let printed = program.ok(&Vec::from_iter(command.split(' '))).await;
        assert!(printed.contains(verdict), "{command}: {printed}");
    };
    let turn =
        "At depth 1, crash became likely: 22 of 22 outcomes below (100%), against 0 of 22 elsewhere (0%).\n";
    let lost = "outcomes more late-0 --kinds crash,pass --contains lost --show fault";
    let printed = program.ok(&Vec::from_iter(lost.split(' '))).await;
    assert!(printed.contains("1    fault: kill beta\n") && printed.ends_with(turn), "{printed}");
    ends("outcomes more late-0 --kinds pass,crash --of crash --regex l.st", turn).await;
    ends("outcomes more c1 --kinds crash,pass --contains 5", "no fork stands out by more than chance").await;
    ends("outcomes t c2 --kinds crash,pass", "no fork stands out by more than chance").await;
    ends("outcomes more late-0 --kinds crash", "no other outcome was counted").await;
    ends("outcomes more late-0 --kinds crash,pass --contains never", "no crash event was counted").await;
    program.fails(&["outcomes", "t", "c2", "--kinds", "crash", "--of", "pass"], 1, &["--of"]).await;

    // No run leaves from a or b, so the cause may lie at a, b or c.
    world.write(
        "gap.csv",
        [
            "key,parent_key,kind,time,body\nroot,,fault,,early\na,root,log,,\nb,a,warn,,late\nc,b,log,,\n",
            &runs("root", "pass,,"),
            &runs("c", "crash,,"),
        ]
        .concat(),
    );
    program.ok(&["import", "gap", "gap.csv"]).await;
    let gap = "outcomes gap c-0 --kinds crash,pass --show";
    ends(&format!("{gap} warn"), "Between depths 1 and 3, crash became likely").await;
    ends(&format!("{gap} warn"), "2    warn: late").await;
    ends(&format!("{gap} fault"), "0    fault: early").await;
}

#[tokio::test]
async fn in_rust_a_key_works_wherever_an_id_does() {
    let world = imported().await;
    let client = Client::new(world.cluster.url()).unwrap();
    let path = client.path("t", "c2", &PathQuery::default()).await.unwrap().rows.ids;
    assert_eq!(client.common_ancestor("t", &["c2", "c3"]).await.unwrap().unwrap().id, path[1]);
    assert_eq!(client.children("t", "step", &ChildrenQuery::default()).await.unwrap().rows.ids, path[3..]);
    let filter = EventFilter::of_kinds(["crash"]);
    let query = OutcomesQuery { filter: filter.clone(), ..OutcomesQuery::default() };
    assert_eq!(client.outcomes("t", "c2", &query).await.unwrap().forks.len(), 3);

    let writer = client.writer("t").await.unwrap();
    writer.append_below("step", Some("new"), &[]).await.unwrap();
    writer.append_below("new", None, &[Event { kind: "crash", time: None, body: b"" }]).await.unwrap();
    writer.close().await.unwrap();
    let query =
        CountsQuery { filter, selection: client.under("t", "step").await.unwrap(), ..CountsQuery::default() };
    assert_eq!(client.counts("t", &query).await.unwrap().total, 2);
}

#[tokio::test]
async fn copied_paths_outlive_their_tree_and_are_copied_once() {
    let world = imported().await;
    let program = world.program();
    let new_ids = program.ok(&["copy-paths", "t", "kept", "c2", "p1", "kill"]).await;
    let mut again = program.command(&["copy-paths", "t", "kept", "-"]).stdin(Stdio::piped()).spawn().unwrap();
    again.stdin.take().unwrap().write_all(b"c2\r\np1\r\nkill\r\n").await.unwrap();
    assert_eq!(again.wait_with_output().await.unwrap().stdout, new_ids.as_bytes());
    program.fails(&["copy-paths", "t", "other", "c2", "nowhere"], 1, &["nowhere"]).await;

    let more_ids = program.ok(&["copy-paths", "t", "kept", "c2", "p1", "kill", "c3"]).await;
    assert!(more_ids.starts_with(&new_ids));
    let new_ids = more_ids + &program.ok(&["copy-paths", "t", "kept", "p2"]).await;
    assert!(program.run(&["copy-paths", "t", "kept", "p2", "c3"]).await.stderr.contains("Nothing to add"));

    let mut originals = Vec::new();
    for key in ["c2", "p1", "kill", "c3", "p2"] {
        originals.push((key, program.content("t", key).await));
    }
    program.ok(&["drop", "t", "--yes"]).await;
    assert_eq!(new_ids.lines().count(), 5);
    for ((key, original), id) in originals.into_iter().zip(new_ids.lines()) {
        assert_eq!(program.content("kept", key).await, original);
        assert_eq!(program.ok(&["key", "kept", key]).await.trim(), id);
    }
    assert_eq!(world.http().get("kept").await["nodes"], 8);
}

#[tokio::test]
async fn a_follower_prints_each_crash_once_through_restarts() {
    let mut world = World::start().await;
    let (http, program) = (world.http(), world.program());
    let streams = [http.open("t").await, http.open("t").await, http.open("t").await];
    let client = Client::new(&world.cluster.urls(Role::Ingest).join(",")).unwrap();
    let crash_in_each = async |round: u64| {
        let ids = streams.map(|first| first + round);
        for id in ids {
            let body = json!({"nodes": [node(id, None, &[event("crash", None, "x")])]}).to_string();
            client.append_encoded("t", rootline_protocol::Format::Json, body.into()).await.unwrap();
        }
        ids
    };
    let args = ["search", "t", "--kinds", "crash", "--follow", "--format", "jsonl", "--retry-for", "0"];
    let mut follower = program.command(&args).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut warnings = BufReader::new(follower.stderr.take().unwrap()).lines();
    let (query, ingest) = (world.cluster.indexes(Role::Query)[0], world.cluster.indexes(Role::Ingest)[0]);
    for (round, victim) in (0..).zip([None, Some(query), Some(ingest)]) {
        if let Some(victim) = victim {
            world.cluster.kill(victim).await.unwrap();
        }
        let mut due = BTreeSet::from(crash_in_each(round).await);
        if victim == Some(query) {
            let mut next = async || timeout(PATIENCE, warnings.next_line()).await.unwrap().unwrap().unwrap();
            let mut warning = next().await;
            // The follower may have looked before the first crash was saved.
            if warning.contains("has no event of the kind") {
                warning = next().await;
            }
            assert!(warning.contains("still following"), "{warning}");
        }
        if let Some(victim) = victim {
            world.cluster.restart(victim).await.unwrap();
        }
        while !due.is_empty() {
            let line = timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
            let id = ids_of(&json!({"nodes": [serde_json::from_str::<Value>(&line).unwrap()]}))[0];
            assert!(due.remove(&id), "{id} came twice");
        }
    }
    kill(Pid::from_raw(follower.id().unwrap() as i32), Signal::SIGINT).unwrap();
    assert!(follower.wait().await.unwrap().success());
    assert_eq!(lines.next_line().await.unwrap(), None);

    let mut last = String::new();
    while let Some(line) = warnings.next_line().await.unwrap() {
        last = line;
    }
    let options = last.strip_prefix("Go on from here with ").unwrap().split(' ');
    let mut later = crash_in_each(3).await;
    later.sort();
    assert_eq!(
        ids_of(&program.json(&Vec::from_iter(["search", "t"].into_iter().chain(options))).await),
        later
    );
}

#[tokio::test]
async fn a_copy_keeps_nodes_apart_that_look_alike() {
    let world = World::start().await;
    let (http, program) = (world.http(), world.program());
    let root = http.open("t").await;
    let twins = (1..=150).map(|twin| node(root + twin, Some(root), &[event("corpus", None, "")]));
    http.append("t", &Vec::from_iter([node(root, None, &[])].into_iter().chain(twins))).await.assert_ok();
    let found = program.json(&["search", "t", "--kinds", "corpus", "--all"]).await;
    let leaves = Vec::from_iter(ids_of(&found).iter().map(u64::to_string));
    for count in [2, 149, 150] {
        let leaves = leaves[..count].iter().map(String::as_str);
        let ids =
            program.ok(&Vec::from_iter(["copy-paths", "t", "kept", "--ids"].into_iter().chain(leaves))).await;
        assert_eq!(BTreeSet::from_iter(ids.lines()).len(), count);
        assert_eq!(http.get("kept").await["nodes"], count + 1);
    }
}

#[tokio::test]
async fn a_follower_ends_with_its_reader_and_at_a_signal_whatever_the_reader_does() {
    let world = World::start().await;
    let (http, program) = (world.http(), world.program());
    let root = http.open("t").await;
    let logs = (1..5000).map(|log| node(root + log, Some(root), &[event("log", None, &"x".repeat(200))]));
    let nodes = [node(root, None, &[event("crash", None, "lost write")])].into_iter().chain(logs);
    http.append("t", &Vec::from_iter(nodes)).await.assert_ok();
    let after_one_line = async |kind| {
        let mut follower = program.command(&["search", "t", "--kinds", kind, "--follow"]).spawn().unwrap();
        let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
        timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
        (follower, lines)
    };

    let (mut left, reader) = after_one_line("crash").await;
    drop(reader);
    assert!(timeout(PATIENCE, left.wait()).await.expect("it outlives its reader").unwrap().success());

    let (stuck, _reader) = after_one_line("log").await;
    kill(Pid::from_raw(stuck.id().unwrap() as i32), Signal::SIGTERM).unwrap();
    let ended = timeout(PATIENCE, stuck.wait_with_output()).await.expect("it ignores the signal").unwrap();
    assert_eq!(ended.status.code(), Some(1));
    assert!(String::from_utf8(ended.stderr).unwrap().contains("prints it again"));
}
