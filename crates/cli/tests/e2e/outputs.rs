//! Where a command's request and its output go, and what other programs make of that output.

use std::io::Write;

use arrow_array::cast::AsArray;
use arrow_schema::DataType;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use serde_json::{Value, json};

use crate::support::{Ended, World, chain, event, ids_of, node};

#[tokio::test]
async fn an_option_both_before_and_after_the_command_is_bad_usage() {
    let world = World::start().await;
    let (program, url) = (world.program(), world.cluster.url());
    world.http().open("t").await;
    for option in ["--url", "--token"] {
        program.fails(&[option, url, "drop", "t", option, url], 2, &[option]).await;
    }
    assert_eq!(program.ok(&["--url", url, "trees", "--token", "any"]).await, "t\n");
}

#[tokio::test]
async fn a_descriptor_is_written_to_and_its_file_is_not_replaced() {
    let world = World::start().await;
    let root = world.http().open("t").await;
    world.http().append("t", &[node(root, None, &[event("crash", None, "x")])]).await.assert_ok();
    let (log_name, root) = (world.dir.path().join("log"), root.to_string());
    let path = world.program().ok(&["path", "t", &root]).await;
    std::os::unix::fs::symlink("/dev/fd/1", world.dir.path().join("link")).unwrap();
    for name in ["/dev/fd/1", "link"] {
        let mut log = std::fs::File::create(&log_name).unwrap();
        writeln!(log, "earlier").unwrap();
        let mut command = world.program().command(&["path", "t", &root, "-o", name]);
        assert!(command.stdout(log.try_clone().unwrap()).spawn().unwrap().wait().await.unwrap().success());
        writeln!(log, "later").unwrap();
        assert_eq!(std::fs::read_to_string(&log_name).unwrap(), format!("earlier\n{path}later\n"));
    }
    let piped = Ended::of(&mut world.program().command(&["path", "t", &root, "-o", "link"])).await;
    assert_eq!(piped.stdout, path);
}

#[tokio::test]
async fn times_are_decimals_only_where_pandas_would_round_them() {
    let world = World::start().await;
    let program = world.program();
    let cases =
        [([None, Some(i64::MIN)], true), ([Some(0), Some(i64::MAX)], false), ([None, Some(1 << 53)], false)];
    for (number, (times, is_decimal)) in cases.into_iter().enumerate() {
        let (tree, again) = (&format!("t{number}"), &format!("again{number}"));
        let mut root = node(world.http().open(tree).await, None, &times.map(|time| event("k", time, "")));
        root["key"] = json!("z");
        world.http().append(tree, &[root]).await.assert_ok();
        for command in [&["export", tree][..], &["path", tree, "z"]] {
            program.ok(&[command, &["-o", "file.parquet"]].concat()).await;
            let file = std::fs::File::open(world.dir.path().join("file.parquet")).unwrap();
            let batch = ParquetRecordBatchReader::try_new(file, 1).unwrap().next().unwrap().unwrap();
            let time = &batch["events"].as_list::<i32>().values().as_struct()["time"];
            assert_eq!(
                *time.data_type(),
                if is_decimal { DataType::Decimal128(19, 0) } else { DataType::Int64 }
            );
            program.ok(&["import", again, "file.parquet"]).await;
            assert_eq!(program.content(again, "z").await, program.content(tree, "z").await);
        }
    }
}

#[tokio::test]
async fn a_text_export_shows_its_shape_in_its_first_lines() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("t").await);
    let mut nodes = chain(first..first + 2000, None);
    nodes[1000]["key"] = json!("rare");
    nodes[1000]["events"] = json!([{"kind": "dump", "body_base64": "+//+"}]);
    world.http().append("t", &nodes).await.assert_ok();
    let exported = async |name| {
        program.ok(&["export", "t", "-o", name]).await;
        std::fs::read_to_string(world.dir.path().join(name)).unwrap()
    };
    let lines = exported("t.jsonl").await;
    assert!(lines.lines().take(5).any(|line| line.contains("body_base64")));
    let sorted = |text: &str| {
        let mut nodes = Vec::from_iter(text.lines().map(|line| line.parse::<Value>().unwrap().to_string()));
        nodes.sort();
        nodes
    };
    let piped = program.ok(&["export", "t", "-o", "-", "-f", "jsonl"]).await;
    assert!(piped.lines().take(5).any(|line| line.contains("body_base64")));
    assert_eq!((sorted(&lines), piped.lines().count()), (sorted(&piped), 2000));
    let csv = exported("t.csv").await;
    assert!(csv.starts_with("\"depth\",") && csv.contains(",+//+,"));
}

#[tokio::test]
async fn parquet_needs_no_temporary_folder() {
    let world = World::start().await;
    let (program, file) = (world.program(), world.dir.path().join("file"));
    for (tree, time) in [("small", 1), ("large", i64::MAX)] {
        let mut root =
            node(world.http().open(tree).await, None, &[event("k", None, ""), event("k", Some(time), "")]);
        root["key"] = json!("z");
        world.http().append(tree, &[root]).await.assert_ok();
        for (command, to) in
            [&["export", tree][..], &["path", tree, "z"]].into_iter().flat_map(|c| [(c, "file"), (c, "-")])
        {
            let mut command = program.command(&[command, &["-f", "parquet", "-o", to]].concat());
            command.env("TMPDIR", "/nowhere").stdout(std::fs::File::create(&file).unwrap());
            assert!(command.spawn().unwrap().wait().await.unwrap().success(), "{command:?}");
            let batch = ParquetRecordBatchReader::try_new(std::fs::File::open(&file).unwrap(), 9)
                .unwrap()
                .next()
                .unwrap()
                .unwrap();
            let times = &batch["events"].as_list::<i32>().values().as_struct()["time"];
            assert_eq!((times.len(), *times.data_type() == DataType::Int64), (2, time == 1), "{command:?}");
        }
    }
}

#[tokio::test]
async fn a_file_or_a_pipe_gets_every_node_unless_a_limit_is_given() {
    const NODES: usize = 12_345;
    let world = World::start().await;
    let (program, root) = (world.program(), world.http().open("t").await);
    let child = |number| node(root + number as u64, Some(root), &[event("crash", None, "")]);
    let nodes = Vec::from_iter([node(root, None, &[])].into_iter().chain((1..=NODES).map(child)));
    world.http().append("t", &nodes).await.assert_ok();
    for command in [&["search", "t"][..], &["children", "t", &root.to_string()]] {
        for (limit, expected) in [(&[][..], NODES), (&["--limit", "150"], 150)] {
            for format in ["text", "json", "jsonl", "csv", "parquet"] {
                program.ok(&[command, limit, &["-f", format, "-o", "file"]].concat()).await;
                let file = world.dir.path().join("file");
                let found = if format == "parquet" {
                    let batches = ParquetRecordBatchReader::try_new(std::fs::File::open(file).unwrap(), 999);
                    batches.unwrap().map(|batch| batch.unwrap().num_rows()).sum()
                } else {
                    let text = std::fs::read_to_string(file).unwrap();
                    assert!(format != "json" || ids_of(&text.parse().unwrap()).len() == expected);
                    text.matches("crash").count()
                };
                assert_eq!(found, expected, "{command:?} {format}");
            }
            assert_eq!(program.ok(&[command, limit].concat()).await.lines().count(), expected);
        }
    }
}

#[tokio::test]
async fn the_last_nodes_are_the_same_in_every_format() {
    let world = World::start().await;
    let program = world.program();
    let rows = "r,,log,<r>\na,r,log,<a1>\na,r,log,<a2>\nb,a,fault,<b>\nc,b,log,<c>\nd,c,,\nz,d,crash,<z>\n";
    world.write("file", format!("key,parent_key,kind,body\n{rows}"));
    program.ok(&["import", "t", "file"]).await;
    let commands: [(&[&str], &[&str]); 3] = [
        (&["path", "t", "z"], &["text", "json", "jsonl", "csv"]),
        (&["paths", "t", "z"], &["text", "json", "jsonl", "csv"]),
        (&["diff", "t", "z", "r"], &["text", "json"]),
    ];
    for (filter, expected) in
        [(&["--kinds", "log"][..], "a1 a2 c"), (&["--contains", "a"], "a1 a2"), (&[], "z")]
    {
        for (command, formats) in commands {
            for format in formats {
                let printed = program.ok(&[command, filter, &["--last", "2", "-f", format]].concat()).await;
                let bodies = printed.split('<').skip(1).map(|rest| rest.split('>').next().unwrap());
                assert_eq!(Vec::from_iter(bodies).join(" "), expected, "{command:?} {filter:?} {format}");
            }
        }
    }
}

#[tokio::test]
async fn a_long_path_is_written_in_order_with_aligned_text() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("t").await);
    let noisy = |id: u64| {
        let events = [event("log", Some((id - first) as i64), &format!("{:016x}", rand::random::<u64>()))];
        node(id, (id > first).then(|| id - 1), &events)
    };
    for start in (first..first + 60_000).step_by(20_000) {
        world.http().append("t", &Vec::from_iter((start..start + 20_000).map(noisy))).await.assert_ok();
    }
    let (leaf, reply) = (first + 59_999, world.http().path("t", first + 59_999, "").await.ok());
    let reply = world.http().with_births("t", reply).await;
    let (path, nodes) = (["path", "t", &leaf.to_string(), "-f"], reply["nodes"].as_array().unwrap());
    let printed = async |format| program.ok(&[&path[..], &[format]].concat()).await;
    assert!(printed("json").await.parse::<Value>().unwrap() == reply);
    assert!(printed("jsonl").await.lines().map(|line| line.parse::<Value>().unwrap()).eq(nodes.clone()));
    let bodies = || nodes.iter().map(|node| node["events"][0]["body"].as_str().unwrap()).enumerate();
    assert!(
        printed("text").await.lines().eq(bodies().map(|(at, body)| format!("{at:5}  {at:5}  log   {body}")))
    );
    let birth = |at: usize| nodes[at]["birth"].as_str().unwrap();
    let rows =
        bodies().map(|(at, body)| format!("{at},{},,log,{at},{body},,{}", first + at as u64, birth(at)));
    assert!(printed("csv").await.lines().skip(1).eq(rows));
    program.ok(&[&path[..], &["parquet", "-o", "file"]].concat()).await;
    program.ok(&["import", "again", "file"]).await;
    assert_eq!(world.http().get("again").await["max_depth"], 59_999);
}

#[tokio::test]
async fn in_lines_of_text_a_root_is_its_own_parent() {
    let world = World::start().await;
    let (program, root) = (world.program(), world.http().open("t").await);
    world.http().append("t", &chain(root..root + 2, None)).await.assert_ok();
    for command in [&["export", "t", "-o", "-"][..], &["paths", "t", &(root + 1).to_string()]] {
        let csv = program.ok(&[command, &["-f", "csv"]].concat()).await;
        assert!(csv.lines().skip(1).all(|row| row.rsplit(',').nth(1) == Some(&root.to_string())), "{csv}");
        let lines = program.ok(&[command, &["-f", "jsonl"]].concat()).await;
        assert_eq!(lines.matches(&format!(r#""parent":"{root}""#)).count(), 2, "{lines}");
        assert!(program.ok(&[command, &["-f", "json"]].concat()).await.contains(r#""parent":null"#));
    }
}
