//! What `rootline path` and `rootline export` write, `rootline import` reads back.

use std::collections::BTreeMap;

use serde_json::json;

use crate::support::{World, event, node};

#[tokio::test]
async fn an_exported_path_imports_to_the_same_nodes() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("t").await);
    let bodies = ["=1+1", "'=1+1", "''-x", "'a", "a;=2", "\t=3", "NULL", " a\r\n\"b\",\\n ", ""];
    let mut events = Vec::from_iter(bodies.map(|body| event("+kind", Some(i64::MIN), body)));
    events.push(json!({"kind": "NA", "body_base64": "+/8="}));
    let keys = [Some("@twin"), None, Some("1.5E+20"), Some("@twin"), Some("leaf")];
    let build = |(id, key): (u64, Option<&str>)| {
        let mut node = node(id, (id > first).then(|| id - 1), if id % 2 == 0 { &events } else { &[] });
        node["key"] = json!(key);
        node
    };
    world.http().append("t", &Vec::from_iter((first..).zip(keys).map(build))).await.assert_ok();
    let original = program.content("t", "leaf").await;

    for format in ["csv", "json", "jsonl", "parquet"] {
        let export = ["path", "t", "leaf", "--format", format, "--output", "file"];
        program.ok(&export).await;
        program.ok(&["import", format, "file"]).await;
        assert_eq!(program.content(format, "leaf").await, original, "{format}");

        for narrowing in [["--nodes", "matching"], ["--last", "2"]] {
            program.ok(&[&export[..], &narrowing].concat()).await;
            program.fails(&["import", "part", "file"], 1, &["a whole path"]).await;
        }
    }
    let csv = program.ok(&["path", "t", "leaf", "--format", "csv"]).await;
    assert!(csv.contains(",\"a;=2\",") && csv.contains(",\"'\t=3\","), "{csv}");
}

#[tokio::test]
async fn rows_that_carry_their_parent_need_not_be_one_path() {
    let world = World::start().await;
    world.write("file", "depth,id,parent,key\n0,5,,r\n1,6,5,a\n2,8,7,c\n1,7,5,\n");
    world.program().ok(&["import", "t", "file"]).await;
    assert_eq!(world.program().content("t", "c").await, json!([["r", []], [null, []], ["c", []]]));
}

#[tokio::test]
async fn what_a_search_found_is_not_taken_for_a_path() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("t").await);
    // The search finds one node at each depth from 0, but the last is not a child of the one before.
    let nodes = [(None, "hit"), (Some(0), "hit"), (Some(0), "log"), (Some(2), "hit")];
    let build = |(id, (parent, kind)): (u64, (Option<u64>, &str))| {
        node(id, parent.map(|parent| first + parent), &[event(kind, None, "")])
    };
    world.http().append("t", &Vec::from_iter((first..).zip(nodes).map(build))).await.assert_ok();
    for format in ["csv", "jsonl", "parquet"] {
        program.ok(&["search", "t", "--kinds", "hit", "--format", format, "--output", "file"]).await;
        program.fails(&["import", "found", "file"], 1, &[&format!("\"{}\"", first + 2), "is missing"]).await;
    }
}

/// For each node, in an order that does not depend on ids, a text that holds all of it and of its ancestors.
async fn lineages(world: &World, tree: &str) -> Vec<String> {
    let mut nodes = world.http().get(&format!("{tree}/export")).await["nodes"].as_array().unwrap().clone();
    nodes.sort_by_key(|node| node["depth"].as_u64());
    let mut by_id = BTreeMap::<String, String>::new();
    for node in nodes {
        let above = node["parent"].as_str().map_or("", |parent| &by_id[parent]);
        let lineage = format!("{above}/{}{}", node["key"], node["events"]);
        by_id.insert(node["id"].as_str().unwrap().into(), lineage);
    }
    let mut all: Vec<_> = by_id.into_values().collect();
    all.sort();
    all
}

#[tokio::test]
async fn an_exported_tree_imports_unchanged() {
    let world = World::start().await;
    let (program, http, mut ids) = (world.program(), world.http(), Vec::new());
    let events = [
        event("log", Some(i64::MAX), "=a,\"b\"\n"),
        json!({"kind": "raw", "body_base64": "/wA="}),
        event(" ", None, ""),
    ];
    for _ in 0..12 {
        let first = http.open("t").await;
        let mut nodes = Vec::new();
        for id in first..first + 20 {
            let number = ids.len();
            let mut node = node(id, (number % 100 > 0).then(|| ids[number * 7 / 10]), &events[number % 4..]);
            node["key"] = json!([None, Some("twin".into()), Some(format!("k{number}"))][number % 3]);
            ids.push(id);
            nodes.push(node);
        }
        http.append("t", &nodes).await.assert_ok();
    }
    let original = lineages(&world, "t").await;
    for format in ["parquet", "csv", "jsonl", "json"] {
        let file = format!("tree.{format}");
        program.ok(&["export", "t", "-o", &file]).await;
        program.ok(&["import", format, &file]).await;
        assert_eq!(lineages(&world, format).await, original, "{format}");
    }

    program.ok(&["export", "t", "--under", "k8", "-o", "subtree"]).await;
    program.ok(&["import", "subtree", "subtree"]).await;
    let mut below: Vec<_> = original.iter().filter_map(|path| Some(&path[path.find("/\"k8\"")?..])).collect();
    below.sort();
    assert!(below.len() > 10);
    assert_eq!(lineages(&world, "subtree").await, below);

    world.write("old", "kept");
    program.fails(&["export", "absent", "-o", "old"], 1, &["absent"]).await;
    program.fails(&["export", "t", "-o", "tree.csv.gz"], 1, &["compressor"]).await;
    program.fails(&["search", "t", "-o", "tree.csv.gz"], 1, &["compressor"]).await;
    for name in ["tree.csv.GZ", "tree.csv.bz2", "tree.jsonl.xz", "tree.Zip"] {
        program.fails(&["export", "t", "-o", name], 1, &["compressor"]).await;
        program.fails(&["search", "t", "-o", name], 1, &["compressor"]).await;
    }
    assert_eq!(std::fs::read(world.dir.path().join("old")).unwrap(), b"kept");
}

#[tokio::test]
async fn an_empty_key_is_not_a_missing_one() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("t").await);
    let mut nodes = [node(first, None, &[]), node(first + 1, Some(first), &[])];
    nodes[0]["key"] = json!("");
    world.http().append("t", &nodes).await.assert_ok();
    for format in ["parquet", "jsonl", "csv"] {
        program.ok(&["export", "t", "--format", format, "-o", "file"]).await;
        program.ok(&["import", format, "file"]).await;
        assert_eq!(lineages(&world, format).await, lineages(&world, "t").await, "{format}");
    }
    // A program that quotes every cell writes a missing key as an export writes an empty one.
    world.write("file", "depth,id,key,birth\n0,7,\"\",\"00000001000000aa-0000000000000000007\"\n");
    program.ok(&["import", "quoted", "file"]).await;
    assert_eq!(lineages(&world, "quoted").await, ["/null[]"]);
}

#[tokio::test]
async fn doubled_backslashes_are_text_only_in_an_export_that_no_other_program_has_rewritten() {
    let world = World::start().await;
    let (program, root, body) = (world.program(), world.http().open("t").await, r"C:\\src, 7");
    world.http().append("t", &[node(root, None, &[event("log", None, body)])]).await.assert_ok();
    let root = &root.to_string();
    for command in [&["export", "t"][..], &["path", "t", root], &["paths", "t", root], &["search", "t"]] {
        let csv = program.ok(&[command, &["-f", "csv", "-o", "-"]].concat()).await;
        let (header, row) = csv.split_once('\n').unwrap();
        let all_quoted = format!("{header}\n\"0\"{}", &row[1..]);
        for rewritten in [format!("{}\n{row}", header.replace('"', "")), all_quoted] {
            world.write("file", rewritten);
            program.fails(&["import", "again", "file"], 1, &["--quoting spark"]).await;
        }
        world.write("file", csv);
        program.ok(&["import", "again", "file"]).await;
        assert_eq!(lineages(&world, "again").await, lineages(&world, "t").await);
    }
}

#[tokio::test]
async fn an_empty_trees_export_is_imported_in_every_format_but_no_other_empty_input() {
    let world = World::start().await;
    let program = world.program();
    world.http().open("empty").await;
    for file in ["t.jsonl", "t.ndjson", "t.json", "t.csv", "t.parquet"] {
        program.ok(&["export", "empty", "--output", file]).await;
        assert!(program.ok(&["import", "copy", file]).await.contains("0 nodes"), "{file}");
    }
    world.write("failed.csv", "");
    for input in ["failed.csv", "-"] {
        program.fails(&["import", "copy", input], 1, &["it is empty"]).await;
    }
}

#[tokio::test]
async fn later_exports_hang_from_the_recorded_parents_among_twins() {
    let world = World::start().await;
    let (program, client) = (world.program(), rootline_client::Client::new(&world.http().url).unwrap());
    client.create_tree("source", None).await.unwrap();
    let (writer, mut ids, mut since) = (client.writer("source").await.unwrap(), Vec::new(), Vec::new());
    for file in ["0.parquet", "1.csv", "2.jsonl"] {
        for _ in 0..40 {
            let parent = ids.get((ids.len() * ids.len() / 3) % ids.len().max(1)).copied();
            ids.push(writer.append(parent, None, &[]).await.unwrap());
        }
        writer.flush().await.unwrap();
        let export = ["export", "source", "-o", file].into_iter().chain(since.iter().map(String::as_str));
        program.ok(&Vec::from_iter(export)).await;
        since = vec!["--since".to_owned(), client.export("source").await.unwrap().plan.since];
    }
    program.fails(&["import", "copy", "1.csv"], 1, &["exports that came before"]).await;
    program.ok(&["import", "copy", "0.parquet"]).await;
    program.fails(&["import", "copy", "2.jsonl"], 1, &["exports that came before"]).await;
    for file in ["1.csv", "2.jsonl"] {
        assert_eq!(
            program.ok(&["import", "copy", file]).await,
            "Imported 40 nodes and 0 events into copy.\n"
        );
        assert!(program.ok(&["import", "copy", file]).await.contains("already has these 40 nodes"));
    }
    let shape = async |tree| {
        let mut nodes = program.json(&["export", tree, "-o", "-"]).await["nodes"].as_array().unwrap().clone();
        nodes.sort_by_key(|node| std::cmp::Reverse(node["depth"].as_u64()));
        let mut below = std::collections::HashMap::<String, Vec<String>>::new();
        for node in nodes {
            let mut children = below.remove(&node["id"].to_string()).unwrap_or_default();
            children.sort();
            below.entry(node["parent"].to_string()).or_default().push(format!("({})", children.concat()));
        }
        below
    };
    assert_eq!(shape("copy").await, shape("source").await);
}
