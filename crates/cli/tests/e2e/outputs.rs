//! Where a command's request and its output go, and what other programs make of that output.

use std::io::Write;

use arrow_array::cast::AsArray;
use arrow_schema::DataType;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use serde_json::{Value, json};

use crate::support::{Ended, World, chain, event, node};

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
