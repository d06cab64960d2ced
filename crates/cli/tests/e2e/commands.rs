//! The client commands.

use std::path::{Path, PathBuf};

use arrow_array::cast::AsArray;
use arrow_array::types::UInt64Type;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use rootline_local::Role;
use serde_json::{Value, json};

use crate::support::{Ended, PROGRAM, Program, World, chain, event, eventually, ids_of, node};

/// ```text
/// root ── quiet ── fork ─┬─ slow ── crashed
///                        └─ passed
/// ```
async fn story() -> (World, Program, u64) {
    let world = World::start().await;
    let first = world.http().open("t").await;
    let dump = json!({"kind": "dump", "body_base64": "/wA="});
    let rows = [
        ("root", None, vec![event("log", Some(1), "boot")]),
        ("quiet", Some(0), vec![]),
        ("fork", Some(1), vec![event("fault", Some(20), "=1+1"), event("log", None, "a\n\x1b[2J\"b\",c")]),
        ("slow", Some(2), vec![event("fault", Some(-300), "slow disk")]),
        ("crashed", Some(3), vec![event("crash", Some(400), "lost write"), dump]),
        ("passed", Some(2), vec![event("log", Some(30), "all well")]),
        ("twin", Some(0), vec![]),
        ("twin", None, vec![]),
    ];
    let build = |(id, (key, parent, events)): (u64, (&str, Option<u64>, Vec<Value>))| {
        let mut node = node(id, parent.map(|parent| first + parent), &events);
        node["key"] = key.into();
        node
    };
    world.http().append("t", &Vec::from_iter((first..).zip(rows).map(build))).await.assert_ok();
    let program = world.program();
    (world, program, first)
}

#[tokio::test]
async fn path_prints_matching_events_readably() {
    let (_world, program, first) = story().await;
    let expected = r#"    0     1  log    boot
    2    20  fault  =1+1
    2     -  log    a\n\x1b[2J"b",c
    3  -300  fault  slow disk
    4   400  crash  lost write
    4     -  dump   \xff\x00
"#;
    let leaf = (first + 4).to_string();
    assert_eq!(program.ok(&["path", "t", &leaf]).await, expected);
    assert_eq!(program.ok(&["path", "t", "--key", "crashed"]).await, expected);
    assert_eq!(
        program.ok(&["path", "t", &leaf, "--kinds", "fault", "--last", "1"]).await,
        "    3  -300  fault  slow disk\n"
    );
    assert!(
        program
            .ok(&["path", "t", &leaf, "--nodes", "all"])
            .await
            .contains(&format!("{}  quiet\n", first + 1))
    );

    let keyed = program.ok(&["path", "t", &leaf, "--nodes", "all", "--with-keys", "matching"]).await;
    assert!(keyed.contains("crashed") && !keyed.contains("quiet"), "{keyed}");

    let mut forced = program.command(&["path", "t", &leaf]);
    assert!(Ended::of(forced.env("CLICOLOR_FORCE", "1")).await.stdout.contains("\x1b[31mcrash"));
    assert_eq!(Ended::of(forced.env("NO_COLOR", "1")).await.stdout, expected);

    let typo = program.run(&["path", "t", &leaf, "--kinds", "crash,fualt"]).await;
    assert!(
        typo.stdout.contains("lost write") && typo.stderr.contains(r#"did you mean "fault""#),
        "{}",
        typo.stderr
    );
}

#[tokio::test]
async fn path_exports_hold_every_node_of_the_reply() {
    let (world, program, first) = story().await;
    let (leaf, http) = ((first + 4).to_string(), world.http());
    let cases: [(&[&str], &str); 6] = [
        (&[], ""),
        (&["--with-keys", "none"], "keys=none"),
        (&["--kinds", "fault", "--with-keys", "matching"], "kinds=fault&keys=matching"),
        (&["--kinds", ""], "kinds="),
        (&["--contains", "o", "--nodes", "matching", "--last", "2"], "contains=o&nodes=matching&last=2"),
        (&["--from-depth", "1", "--to-depth", "2", "--kinds", "log"], "from_depth=1&to_depth=2&kinds=log"),
    ];
    for (options, query) in cases {
        let args = [&["path", "t", &leaf], options].concat();
        let reply = http.with_births("t", http.path("t", first + 4, query).await.ok()).await;
        assert_eq!(program.json(&args).await, reply);
        let lines = program.ok(&[&args[..], &["--format", "jsonl"]].concat()).await;
        assert_eq!(
            Value::from_iter(lines.lines().map(|line| line.parse::<Value>().unwrap())),
            reply["nodes"]
        );
    }

    let [root, quiet, fork, slow, crashed] =
        [0, 1, 2, 3, 4].map(|depth| format!("{depth},{}", first + depth));
    let origin = http.get("t/incarnation").await["origin"].take();
    let [a, b, c, d, e] =
        [0, 1, 2, 3, 4].map(|depth| format!("{}-{:019}", origin.as_str().unwrap(), first + depth));
    let expected = format!(
        "depth,id,key,kind,time,body,body_base64,birth\n{root},root,log,1,boot,,{a}\n{quiet},quiet,,,,,{b}\n\
         {fork},fork,fault,20,'=1+1,,{c}\n{fork},fork,log,,\"a\n\x1b[2J\"\"b\"\",c\",,{c}\n\
         {slow},slow,fault,-300,slow disk,,{d}\n\
         {crashed},crashed,crash,400,lost write,,{e}\n{crashed},crashed,dump,,,/wA=,{e}\n"
    );
    assert_eq!(program.ok(&["path", "t", &leaf, "--format", "csv"]).await, expected);

    program.ok(&["path", "t", &leaf, "--output", "path.parquet"]).await;
    let file = std::fs::File::open(world.dir.path().join("path.parquet")).unwrap();
    let batch = ParquetRecordBatchReader::try_new(file, 100).unwrap().next().unwrap().unwrap();
    assert_eq!(batch["id"].as_primitive::<UInt64Type>().values(), &Vec::from_iter(first..first + 5));
    assert_eq!(batch["events"].as_list::<i32>().value_offsets(), [0, 1, 1, 3, 4, 6]);
}

#[tokio::test]
async fn a_closed_pipe_is_quiet_and_a_failure_leaves_no_partial_file() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("t").await);
    world.http().append("t", &chain(first..first + 40_000, None)).await.assert_ok();
    let leaf = (first + 39_999).to_string();
    assert_eq!(
        program.json(&["path", "t", &leaf]).await,
        world.http().with_births("t", world.http().path("t", first + 39_999, "").await.ok()).await
    );
    for format in ["text", "json", "jsonl", "csv", "parquet"] {
        let mut child = program.command(&["path", "t", &leaf, "--format", format]).spawn().unwrap();
        drop(child.stdout.take());
        let output = child.wait_with_output().await.unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{format}: {output:?}");
    }

    world.write("path.csv", "kept");
    program
        .fails(&["path", "t", &(first + 40_000).to_string(), "-o", "path.csv"], 1, &["rootline search"])
        .await;
    // A limit on the size of files stands in for a full disk.
    let mut limited = tokio::process::Command::new("sh");
    limited.args(["-c", "trap '' XFSZ; ulimit -f 8; exec \"$@\"", "sh", PROGRAM]);
    limited
        .args(["path", "t", &leaf, "-o", "path.csv", "--url", world.cluster.url()])
        .current_dir(&world.dir);
    let ended = Ended::of(&mut limited).await;
    assert!(ended.code == Some(1) && ended.stderr.contains("cannot write path.csv"), "{}", ended.stderr);
    assert_eq!(std::fs::read_to_string(world.dir.path().join("path.csv")).unwrap(), "kept");
    assert_eq!(world.dir.path().read_dir().unwrap().count(), 2);
}

#[tokio::test]
async fn errors_say_what_to_do_and_whether_to_retry() {
    let (mut world, program, first) = story().await;
    let twins = [first + 6, first + 7].map(|id| id.to_string());
    program.fails(&["path", "t", "--key", "twin"], 1, &[&twins[0], &twins[1]]).await;
    program.fails(&["path", "t", "--key", "nobody"], 1, &["nobody"]).await;
    program.fails(&["path", "absent", "7"], 1, &["rootline trees"]).await;
    program.fails(&["path", "t"], 2, &["Usage"]).await;
    program.fails(&["trees", "--url", "ftp://x"], 1, &["ftp://x"]).await;
    world.cluster.kill(world.cluster.indexes(Role::Query)[0]).await.unwrap();
    program.fails(&["trees", "--retry-for", "0"], 75, &[world.cluster.url(), "rootline up"]).await;
    let urls = format!("{},{}", world.cluster.url(), world.cluster.urls(Role::Ingest)[0]);
    assert_eq!(program.ok(&["--url", &urls, "trees"]).await, "t\n");
}

#[tokio::test]
async fn a_crash_is_found_and_compared_with_a_passing_run() {
    let (_world, program, first) = story().await;
    let id = |offset: u64| (first + offset).to_string();
    assert_eq!(
        program.ok(&["search", "t", "--kinds", "crash"]).await,
        format!("    4  {:>2}  crashed   400  crash  lost write\n", id(4))
    );
    let page = program.json(&["search", "t", "--kinds", "fault", "--limit", "1"]).await;
    let rest = program
        .json(&["search", "t", "--kinds", "fault", "--cursor", page["cursor"].as_str().unwrap()])
        .await;
    assert_eq!([ids_of(&page), ids_of(&rest)], [[first + 2], [first + 3]]);
    assert!(
        program.run(&["search", "t", "--kinds", "crsh"]).await.stderr.contains(r#"did you mean "crash""#)
    );
    assert_eq!(program.ok(&["key", "t", "twin"]).await, format!("{}\n{}\n", id(6), id(7)));

    assert_eq!(
        program.ok(&["ancestor", "t", "crashed", &id(5)]).await,
        format!("{} at depth 2, key fork\n", id(2))
    );
    assert_eq!(program.json(&["ancestor", "t", "crashed", &id(7)]).await, json!({"id": null, "depth": null}));
    let expected = format!(
        "The paths part after {} at depth 2, key fork\n\n\
         Only in A (crashed): 2 nodes\n    3  -300  fault  slow disk\n    4   400  crash  lost write\n\n\
         Only in B (passed): 1 node, with no matching event\n",
        id(2)
    );
    assert_eq!(program.ok(&["diff", "t", "crashed", "passed", "--kinds", "fault,crash"]).await, expected);
    let diff = program.json(&["diff", "t", "fork", "crashed"]).await;
    assert_eq!(diff["ancestor"], json!({"id": id(2), "depth": 2}));
    assert_eq!([&diff["a"], &diff["b"]].map(ids_of), [vec![], vec![first + 3, first + 4]]);
    assert!(program.ok(&["diff", "t", "passed", &id(7)]).await.contains("share no root"));
}

#[tokio::test]
async fn a_number_that_is_a_key_never_silently_means_another_node() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("t").await);
    let [own, clash, absent] = [first, first + 1, first + 9].map(|id| id.to_string());
    let mut nodes = chain(first..first + 4, None);
    (nodes[0]["key"], nodes[2]["key"], nodes[3]["key"]) = (json!(own), json!(clash), json!(absent));
    world.http().append("t", &nodes).await.assert_ok();

    program.fails(&["path", "t", &clash], 1, &[&(first + 2).to_string(), "--id or --key"]).await;
    program.fails(&["path", "t", &absent], 1, &["it is a key", "--key"]).await;
    for command in ["ancestor", "diff"] {
        program.fails(&[command, "t", &own, &clash], 1, &["--ids or --keys"]).await;
    }
    assert_eq!(ids_of(&program.json(&["path", "t", &own]).await).len(), 1);
    for (one, many, depth) in [("--id", "--ids", 1), ("--key", "--keys", 2)] {
        assert_eq!(ids_of(&program.json(&["path", "t", one, &clash]).await).len(), depth + 1);
        assert_eq!(program.json(&["ancestor", "t", many, &clash]).await["depth"], depth);
    }
}

#[tokio::test]
async fn ancestor_takes_more_ids_than_fit_a_request() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("t").await);
    let (branch, root) = (first + 5000, first + 5001);
    let others = vec![node(branch, Some(first + 7), &[]), node(root, None, &[])];
    world.http().append("t", &[chain(first..branch, None), others].concat()).await.assert_ok();
    let run = async |extra: &[u64]| {
        let ids = Vec::from_iter((first + 100..branch).chain(extra.iter().copied()).map(|id| id.to_string()));
        let args = ["ancestor", "t", "--ids"].into_iter().chain(ids.iter().map(String::as_str));
        let ended = program.run(&Vec::from_iter(args)).await;
        ended.stdout + &ended.stderr
    };
    assert_eq!(run(&[]).await, format!("{} at depth 100\n", first + 100));
    assert_eq!(run(&[branch]).await, format!("{} at depth 7\n", first + 7));
    assert_eq!(run(&[root]).await, "The nodes share no root.\n");
    assert!(run(&[&[root; 400][..], &[root + 1]].concat()).await.contains(&(root + 1).to_string()));
}

#[tokio::test]
async fn an_operator_lists_describes_and_drops_trees() {
    let (world, program, _) = story().await;
    assert_eq!(program.json(&["trees"]).await, json!({"trees": ["t"]}));
    assert_eq!(
        program.json(&["describe", "t"]).await["events_by_kind"],
        json!({"crash": 1, "dump": 1, "fault": 2, "log": 3})
    );
    let words = |text: String| text.split_whitespace().collect::<Vec<_>>().join(" ");
    let description = words(program.ok(&["describe", "t"]).await);
    assert!(
        description.starts_with("nodes 8 max depth 4") && description.contains("log 3 fault 2"),
        "{description}"
    );
    let status = words(program.ok(&["status"]).await);
    for process in &world.cluster.processes()[1..] {
        assert!(status.contains(&format!("{} {}", process.role.name(), process.url)), "{status}");
    }
    assert!(status.contains("pack lag t 8 8"), "{status}");
    assert!(words(program.ok(&["status", "t"]).await).contains("partition owner compactor"));
    assert_eq!(program.ok(&["drop", "t"]).await, "Dropped t.\n");
    assert_eq!(program.ok(&["trees"]).await, "");
}

#[tokio::test]
async fn completions_know_every_command() {
    let dir = tempfile::tempdir().unwrap();
    for shell in ["bash", "zsh", "fish"] {
        let script = Program::new("", dir.path()).ok(&["completions", shell]).await;
        assert!(["import", "serve", "from-depth"].iter().all(|word| script.contains(word)), "{shell}");
    }
}

#[tokio::test]
async fn stored_data_is_inspected_and_verified() {
    let (mut world, program, first) = story().await;
    eventually("the log is merged", async || world.http().get("t").await["merge_lag_s"] == 0.0).await;
    for index in 1..world.cluster.processes().len() {
        world.cluster.stop(index).await.unwrap();
    }
    let mut holders = Vec::new();
    for file in files_below(&world.dir.path().join("cluster/store")) {
        let name = file.to_str().unwrap();
        if name.contains(",rootline+")
            && program.ok(&["inspect", name]).await.contains("\"crash\"")
            && name.contains("+data+")
        {
            holders.push(file);
        }
    }
    program.fails(&["inspect", "cluster/cluster.json"], 1, &["not a Rootline object"]).await;

    let bucket = world.cluster.bucket();
    let mut verify =
        program.command(&["verify", "t", "--store", &bucket.store, "--endpoint", &bucket.endpoint]);
    verify.envs(&world.cluster.processes()[1].env);
    let sound = Ended::of(&mut verify).await;
    assert!(sound.code == Some(0) && sound.stdout.contains("8 nodes"), "{}{}", sound.stdout, sound.stderr);

    world.cluster.kill(0).await.unwrap();
    for file in &holders {
        std::fs::write(file, vec![0; file.metadata().unwrap().len() as usize]).unwrap();
    }
    world.cluster.restart_all().await.unwrap();
    let damaged = Ended::of(&mut verify).await;
    assert!(
        damaged.code == Some(1) && damaged.stdout.contains("/data/"),
        "{}{}",
        damaged.stdout,
        damaged.stderr
    );
    let error = world.http().path("t", first + 4, "").await.refused(500, "corrupt");
    assert!(error["message"].as_str().unwrap().contains("/data/"), "{error}");
}

fn files_below(path: &Path) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flat_map(|entry| files_below(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}
