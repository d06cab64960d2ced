//! `rootline import` saves every row as it was written, once, or refuses the file.

use rootline_client::Client;
use rootline_protocol::Batch;
use serde_json::json;

use crate::support::World;

const CSV: &str = "key,parent_key,kind,body\n";

async fn assert_refused(world: &World, file: impl AsRef<[u8]>, options: &[&str], words: &[&str]) {
    world.write("file", file);
    world.program().fails(&[&["import", "refused", "file"], options].concat(), 1, words).await;
}

/// The path to the node `z`.
async fn imported(world: &World, file: impl AsRef<[u8]>, options: &[&str]) -> serde_json::Value {
    let (program, tree) = (world.program(), &format!("t{}", rand::random::<u64>()));
    world.write("file", file);
    program.ok(&[&["import", tree, "file"], options].concat()).await;
    program.content(tree, "z").await
}

#[tokio::test]
async fn no_row_is_taken_for_a_title() {
    let world = World::start().await;
    for above in [
        "a,,log,x\n",
        "a,\n",
        "#1,,log,x\n",
        "key,parent_key,kind,body,score\na,,log,x,1\n",
        "key;parent_key;score\na;;1\n",
        "key, parent_key, score\na, , 1\n",
    ] {
        assert_refused(&world, format!("{above}{CSV}z,\n"), &[], &["line 1", "--titles"]).await;
    }
    let reordered = "key,parent_key\na,r\nparent_key,key\nr,b\n";
    assert_refused(&world, reordered, &["--roots", "unlisted"], &["line 3", "header"]).await;
    let titles = "Run 7, Tuesday\n# seed=1,nodes=2\n,,,\n\n";
    assert_eq!(imported(&world, format!("{titles}{CSV}z,\n"), &[]).await, json!([["z", []]]));
    assert_eq!(
        imported(&world, format!("Run 7,,,\n{CSV}z,\n"), &["--titles", "1"]).await,
        json!([["z", []]])
    );
}

#[tokio::test]
async fn a_trunk_that_joined_edge_lists_share_is_not_doubled() {
    let world = World::start().await;
    let trunk = "a,,log,boot\na,,log,ready\n";
    let joined = format!("{CSV}{trunk}b,a,pass,\n{CSV}{trunk}z,a,crash,\n");
    assert_refused(&world, joined, &[], &["\"a\" comes again with the same events"]).await;
    let line = "{\"key\": \"z\", \"events\": [{\"kind\": \"log\", \"body\": \"x\"}]}\n";
    assert_refused(&world, line.repeat(2), &[], &["\"z\" comes again with the same events"]).await;

    for file in [format!("{CSV}z,,log,x\nz,,log,x\n"), format!("{CSV}z,,log,x\n{CSV}z,,log,y\n")] {
        assert_eq!(imported(&world, file, &[]).await[0][1].as_array().unwrap().len(), 2);
    }
}

#[tokio::test]
async fn doubled_signs_are_text_only_if_the_file_or_the_user_says_so() {
    let world = World::start().await;
    let (spark, readr) =
        (format!("{CSV}z,,log,\"a\\\\b, c\"\n"), CSV.replace(',', "\t") + "z\t\tlog\ta\"\"b\n");
    assert_refused(&world, &spark, &[], &["line 2", "--quoting spark"]).await;
    assert_refused(&world, &readr, &[], &["line 2", "--quoting none"]).await;
    for (file, options, body) in [
        (spark.clone(), &["--quoting", "spark"][..], "a\\b, c"),
        (spark.clone(), &["--quoting", "double"], "a\\\\b, c"),
        (spark.clone() + "y,z,log,\"\"\"\"\n", &[], "a\\\\b, c"),
        (spark + "y,z,log,\"C:\\x\"\n", &[], "a\\\\b, c"),
        (readr.clone(), &["--quoting", "none"], "a\"\"b"),
        (readr + "y\tz\tlog\t5\" disk\n", &[], "a\"\"b"),
    ] {
        let saved = imported(&world, &file, options).await.to_string();
        assert!(saved.contains(&json!(body).to_string()), "{file}: {saved}");
    }
}

#[tokio::test]
async fn keys_that_were_rounded_are_refused() {
    let world = World::start().await;
    for key in ["9007199254740992.0", "1.2676506002282294e+30", "1.0E16", "\"1,23457E+14\""] {
        assert_refused(&world, format!("{CSV}{key},\n"), &[], &["line 2", "lost digits"]).await;
    }
    for key in ["1e16", "1.2676506002282294e30", "1e999", "Infinity"] {
        assert_refused(&world, format!("{{\"key\": {key}}}"), &[], &["line 1", "lost digits"]).await;
    }
    let names = format!("{CSV}123e4567,\n17723600000000000000.1,123e4567\nz,17723600000000000000.1\n");
    assert_eq!(imported(&world, names, &[]).await[0][0], "123e4567");
    let tiny = r#"[{"key": 1.5e-20}, {"key": 2.5e-20}, {"key": "z", "parent_key": 2.5e-20}]"#;
    assert_eq!(imported(&world, tiny, &[]).await[0][0], "2.5e-20");
}

#[tokio::test]
async fn the_word_for_an_empty_cell_is_no_key() {
    let file = format!("{CSV}NULL,,pass,1\nNULL,,crash,2\n");
    assert_refused(&World::start().await, file, &["--null", "NULL"], &["line 2", "key is empty"]).await;
}

#[tokio::test]
async fn text_is_neither_trimmed_nor_mended() {
    let world = World::start().await;
    let padded = "key, parent_key, kind, body\n";
    let rows = format!("{padded}z, , log,\"  at main() \"\nz, , log, plain\n");
    let events = json!([["log", null, "  at main() "], ["log", null, "plain"]]);
    assert_eq!(imported(&world, rows, &[]).await, json!([["z", events]]));
    assert_refused(&world, format!("{padded}z, , log,   at main()\n"), &[], &["line 2", "spaces"]).await;

    let body = "😀".repeat(50_000);
    let whole =
        Vec::from_iter(format!("\u{feff}{CSV}z,,log,{body}").encode_utf16().flat_map(u16::to_be_bytes));
    assert_eq!(imported(&world, &whole, &[]).await[0][1][0][2], body);
    for cut in [1, 2] {
        assert_refused(&world, &whole[..whole.len() - cut], &[], &["UTF-16"]).await;
    }
}

#[tokio::test]
async fn json_keeps_nan_and_drops_no_field() {
    let world = World::start().await;
    let file =
        r#"[{"key": "}\"", "parent_key": NaN}, {"key": "z", "parent_key": "}\"", "kind": "k", "body": NaN}]"#;
    assert_eq!(imported(&world, file, &[]).await, json!([["}\"", []], ["z", [["k", null, "NaN"]]]]));
    assert_eq!(imported(&world, r#"{"key": "z", "key": "z"}"#, &[]).await, json!([["z", []]]));
    for file in [r#"{"key": "a", "key": "z"}"#, r#"{"key": "z", "events": [{"kind": "a", "kind": "b"}]}"#] {
        assert_refused(&world, file, &[], &["line 1", "two \"k"]).await;
    }
}

#[tokio::test]
async fn an_object_may_be_a_whole_node_with_every_byte_escaped() {
    let event = json!({"kind": "dump", "body": "\0".repeat(3 << 20)});
    let (world, node) = (World::start().await, json!({"key": "z", "events": [event, event]}));
    for file in [node.to_string(), format!("[{node}]")] {
        assert_eq!(imported(&world, file, &[]).await[0][1].as_array().unwrap().len(), 2);
    }
}

#[tokio::test]
async fn a_node_that_joined_exports_share_is_saved_once() {
    const HEADER: &str = "depth,id,key,kind,body,parent\n";
    let world = World::start().await;
    let (root, a, z) = ("0,1,r,k,x,\n0,1,r,k,x,\n", "1,2,a,,,1\n", "1,3,z,,,1\n");
    let path = json!([["r", [["k", null, "x"], ["k", null, "x"]]], ["z", []]]);
    assert_eq!(imported(&world, [HEADER, root, a, HEADER, root, z].concat(), &[]).await, path);
    assert_refused(&world, [HEADER, root, a, root, z].concat(), &[], &["two places"]).await;
    for other in ["0,1,r,k,x,\n", "0,1,r,,,\n", "0,1,r,k,x,\n0,1,r,k,y,\n", &root.replace('r', "s")] {
        assert_refused(&world, [HEADER, root, HEADER, other].concat(), &[], &["comes again"]).await;
    }
    let line =
        r#"{"depth": 0, "id": "1", "parent": null, "key": "z", "events": [{"kind": "k", "body": "x"}]}"#;
    assert_eq!(imported(&world, format!("{line}\n{line}\n"), &[]).await, json!([["z", [["k", null, "x"]]]]));
}

#[tokio::test]
async fn the_same_nodes_are_saved_once_whatever_a_file_calls_them() {
    let world = World::start().await;
    let files = [
        "depth,id,parent,key\n0,1,,r\n1,2,1,b\n1,3,1,a\n0,4,,s\n",
        "depth,id,parent,key\n0,9,,r\n1,8,9,b\n1,7,9,a\n0,6,,s\n",
        "key,parent_key\nr,\na,r\nb,r\ns,\n",
        "key,parent_key\na,r\nb,r\ns,\n",
    ];
    for file in files {
        world.write("file", file);
        world.program().ok(&["import", "t", "file", "--roots", "unlisted"]).await;
        assert_eq!(world.http().get("t").await["nodes"], 4, "{file}");
    }
}

#[tokio::test]
async fn a_table_may_be_aligned_with_spaces() {
    let world = World::start().await;
    let path = json!([["root", [["log", null, "a  b"]]], ["z", [["crash", null, "x"]]]]);
    for file in [
        "key,  parent_key, kind,  body\nroot, ,           log,   a  b\nz,    root,       crash, x\n",
        "key, parent_key, kind, body\nroot, ,          log,  a  b\nz,   root,       crash, x\n",
        " key | parent_key |  kind | body\nroot |            |   log | a  b\n   z |       root | crash |    x\n",
    ] {
        assert_eq!(imported(&world, file, &[]).await, path, "{file}");
    }
}

#[tokio::test]
async fn events_that_come_again_for_each_parent_are_saved_once() {
    let (world, options) = (World::start().await, &["--first-parent"]);
    let file = |rows| format!("{CSV}a,\nb,\nc,\n{rows}");
    let [x, y] = ["x", "y"].map(|body| json!(["k", null, body]));
    for (rows, events) in [
        ("z,a,k,x\nz,b,k,x\nz,c,k,x\n", json!([x])),
        ("z,a,k,x\nz,b,k,x\nz,a,k,x\nz,b,k,x\nz,a,k,y\nz,b,k,y\n", json!([x, x, y])),
        ("z,a\nz,b,k,x\nz,c,k,x\n", json!([x])),
        ("z,a,k,x\nz,b,k,y\n", json!([x, y])),
    ] {
        assert_eq!(imported(&world, file(rows), options).await, json!([["a", []], ["z", events]]), "{rows}");
    }
    assert_refused(&world, file("z,a,k,x\nz,a,k,y\nz,b,k,x\n"), options, &["once or twice"]).await;
}

#[tokio::test]
async fn an_unlisted_root_has_its_key_as_written() {
    let world = World::start().await;
    let file = "key,parent_key\na,2.00\nb,1.0\nc,3\n7,1.0\nz,7.0\n";
    let path = imported(&world, file, &["--roots", "unlisted"]).await;
    assert_eq!(path, json!([["1.0", []], ["7", []], ["z", []]]));
    assert!(world.program().ok(&["import", "t", "file", "--roots", "unlisted"]).await.contains("8 nodes"));
}

#[tokio::test]
async fn an_unlisted_root_with_several_spellings_is_one_root() {
    let world = World::start().await;
    let file = "key,parent_key\na,1.00\nb,1.0\nc,1\n7,1.0\nz,7.0\n";
    let path = imported(&world, file, &["--roots", "unlisted"]).await;
    assert_eq!(path, json!([["1", []], ["7", []], ["z", []]]));
    assert!(world.program().ok(&["import", "t", "file", "--roots", "unlisted"]).await.contains("6 nodes"));
}

#[tokio::test]
async fn quotes_between_bars_are_not_dropped_unasked() {
    let world = World::start().await;
    let file = |rows: &str| format!("key|parent_key|kind|body\n{rows}\n");
    let path = |body: &str| json!([["z", [["k", null, body]]]]);
    for (rows, as_text) in
        [("z||k|\"a\"", "\"a\""), ("z||k|\"a, b\"", "\"a, b\""), ("y||k|\"a\nz||k|5\"", "5\"")]
    {
        assert_refused(&world, file(rows), &[], &["line 2", "--quoting none"]).await;
        assert_eq!(imported(&world, file(rows), &["--quoting", "none"]).await, path(as_text));
    }
    assert_eq!(imported(&world, file("z||k|\"a\""), &["--quoting", "double"]).await, path("a"));
    for (cell, body) in
        [("\"a|b\"", "a|b"), ("\"a\nb\"", "a\nb"), ("\"a\"\"\"", "a\""), (r"C:\tmp", r"C:\tmp")]
    {
        assert_eq!(imported(&world, file(&format!("z||k|{cell}")), &[]).await, path(body));
    }
    let all_quoted = "\"key\"|\"parent_key\"|\"kind\"|\"body\"\n\"z\"||\"k\"|\"a\"\n";
    assert_eq!(imported(&world, all_quoted, &[]).await, path("a"));
}

#[tokio::test]
async fn an_index_that_does_more_than_count_is_not_left_out() {
    let world = World::start().await;
    let file = |index: &str| format!(",{CSV}{index},z,,k,x\n");
    for index in ["20", "999999999", "1799331600", "1799331600000000000", "1799331600.0", "-1799331600"] {
        assert_refused(&world, file(index), &[], &["would be lost"]).await;
    }
    assert_refused(&world, r#"{"Unnamed: 0": 1799331600, "key": "z"}"#, &[], &["would be lost"]).await;
    let path = |time: Option<i64>| json!([["z", [["k", time, "x"]]]]);
    assert_eq!(imported(&world, file("1"), &[]).await, path(None));
    assert_eq!(imported(&world, file("1799331600"), &["--columns", "skip="]).await, path(None));
    assert_eq!(
        imported(&world, file("1799331600"), &["--columns", "time="]).await,
        path(Some(1_799_331_600))
    );
}

#[tokio::test]
async fn roots_that_may_have_been_rounded_to_one_id_are_refused() {
    const HEADER: &str = "depth,id,parent,key,kind,body\n";
    let world = World::start().await;
    let row = |id: &str| format!("0,{id},,z,k,x\n");
    for id in ["2253278781595470000", "22532787815954700"] {
        assert_refused(&world, format!("{HEADER}{}", row(id).repeat(2)), &[], &["lost digits"]).await;
        imported(&world, format!("{HEADER}{}", row(id)), &[]).await;
        let as_exported = format!("\"{}\"\n", HEADER.trim().replace(',', "\",\""));
        imported(&world, as_exported + &row(id).repeat(2), &[]).await;
    }
    for id in ["2253278781595470001", "100000"] {
        imported(&world, format!("{HEADER}{}", row(id).repeat(2)), &[]).await;
    }
}

#[tokio::test]
async fn a_cell_is_several_parents_beside_unlisted_roots_only_if_each_is_a_node() {
    let (world, options) = (World::start().await, &["--roots", "unlisted", "--first-parent"]);
    for rows in ["seed,\nz,seed 1\n", "seed,\nz,seed x 1\nx,\n"] {
        assert_refused(&world, format!("{CSV}{rows}"), options, &["line 3", "\"1\" is no node"]).await;
    }
    for rows in ["seed,\nx,\nz,seed x\n", "seed,\nx,root\ny,other\nz,seed root x other\n"] {
        let path = imported(&world, format!("{CSV}{rows}"), options).await;
        assert_eq!(path, json!([["seed", []], ["z", []]]));
    }
    let file = format!("{CSV}seed,\nseed 1,\nz,seed 1\n");
    assert_eq!(imported(&world, file, options).await, json!([["seed 1", []], ["z", []]]));
    let shallow = format!("{CSV}0c1f,\nz,0c1f 77ab\n");
    assert_eq!(imported(&world, shallow, options).await, json!([["0c1f", []], ["z", []]]));
}

/// As 0.4.0 left an export: all in one stream, with siblings and roots in any order.
#[tokio::test]
async fn nodes_that_a_stream_has_in_another_order_are_not_saved_again() {
    const MANY: u64 = 10_500;
    let world = World::start().await;
    let (client, program) = (Client::new(world.cluster.url()).unwrap(), world.program());
    // Each node's parent and key. The twins 1 and 2 differ only in their children.
    let few = |parent_of_b| {
        vec![(None, ""), (Some(0), ""), (Some(0), ""), (Some(1), "a"), (Some(parent_of_b), "b"), (None, "s")]
    };
    let keys = Vec::from_iter((0..MANY).map(|key| key.to_string()));
    let many = |last| {
        let child = |node: u64| (Some(node / 3), keys[node as usize].as_str());
        Vec::from_iter([(None, "r")].into_iter().chain((0..MANY).map(child)).chain([(None, last)]))
    };
    let cases = [(few(2), few(1), None), (many("s"), many("t"), Some("Imported 1 node "))];
    for (number, (saved, other, of_other)) in cases.into_iter().enumerate() {
        let tree = &format!("t{number}");
        client.create_tree(tree, None).await.unwrap();
        let first_id = client.open_stream(tree).await.unwrap();
        let mut batch = Batch { first_id, ..Batch::default() };
        for &(parent, key) in &saved {
            batch.parents.push(parent.map(|parent| first_id + parent));
            batch.payloads.push(Some(key).filter(|key| !key.is_empty()), []);
        }
        client.append(tree, &batch).await.unwrap();
        for (nodes, says) in [(saved, Some("Nothing to add")), (other, of_other)] {
            let row = |(id, (parent, key)): (usize, (Option<u64>, &str))| {
                format!("0,{id},{},{key}\n", parent.map(|parent| parent.to_string()).unwrap_or_default())
            };
            let rows = String::from_iter(nodes.into_iter().enumerate().map(row));
            world.write("file", format!("depth,id,parent,key\n{rows}"));
            let Some(says) = says else {
                program.fails(&["import", tree, "file"], 1, &["another parent"]).await;
                continue;
            };
            let said = program.ok(&["import", tree, "file"]).await;
            assert!(said.starts_with(says), "{tree}: {said}");
        }
    }
}

#[tokio::test]
async fn a_cell_is_not_cut_inside_a_key() {
    let (world, options) = (World::start().await, &["--first-parent"]);
    let file = |key: &str, cell: &str| format!("{CSV}main,\nside,\n\"{key}\",\nz,\"{cell}\"\n");
    for (key, cell) in [
        ("main retry", "main retry|side"),
        ("main retry", "main retry side"),
        ("None left", "None left, side"),
        ("main,2", "main,2 side"),
    ] {
        assert_refused(&world, file(key, cell), options, &["line 5", key, "is a node too"]).await;
    }
    for cell in ["main|main retry", "main, side, gone"] {
        assert_eq!(imported(&world, file("main retry", cell), options).await[0][0], "main");
    }
}

#[tokio::test]
async fn quoting_drops_no_quote_and_no_backslash_that_may_be_text() {
    let (world, spark) = (World::start().await, &["--quoting", "spark"]);
    let tabs = "key\tparent_key\tkind\tbody\nz\t\tk\t\"a, b\"\n";
    assert_refused(&world, tabs, &[], &["line 2", "--quoting none"]).await;
    assert_eq!(imported(&world, tabs, &["--quoting", "double"]).await[0][1][0][2], "a, b");
    for cell in [r#""C:\temp""#, r#""\"\\\n""#] {
        assert_refused(&world, format!("{CSV}z,,k,{cell}\n"), spark, &["line 2", "backslash"]).await;
    }
    for (cell, body) in [(r#""C:\\temp\\""#, r"C:\temp\"), (r"C:\temp", r"C:\temp"), ("\"a\\\nb\"", "a\nb")] {
        assert_eq!(imported(&world, format!("{CSV}z,,k,{cell}\n"), spark).await[0][1][0][2], body);
    }
}

#[tokio::test]
async fn keys_with_just_a_spreadsheets_digits_are_refused() {
    let world = World::start().await;
    let file = |keys: &[&str]| {
        format!("{CSV}z,\n{}", String::from_iter(keys.iter().map(|key| format!("{key},z\n"))))
    };
    for keys in
        [&["1772360123456780000"][..], &["-17723601234567800", "17723601234567900", "17723601234567000"]]
    {
        assert_refused(&world, file(keys), &[], &["lost digits"]).await;
    }
    for keys in [
        &["1772360123456780000", "1772360123456781000"][..],
        &["1772360123456000000", "1772360123457000000"],
        &["1772360123456780", "1772360123456780", "1772360123456780", "1772360123456780"],
        &["0000000000000010000"],
    ] {
        imported(&world, file(keys), &[]).await;
    }
}

#[tokio::test]
async fn a_time_beside_events_is_theirs_or_is_refused() {
    let world = World::start().await;
    let file = |own: &str, of_event: &str| {
        format!(r#"{{"key": "z", "time": {own}, "events": [{{"kind": "k"{of_event}}}]}}"#)
    };
    for of_event in [r#", "time": 7"#, r#", "time": null"#] {
        assert_refused(&world, file("100", of_event), &[], &["line 1", "a time of its own"]).await;
    }
    assert_eq!(imported(&world, file("100", ""), &[]).await[0][1][0][1], 100);
    assert_eq!(imported(&world, file("null", r#", "time": 7"#), &[]).await[0][1][0][1], 7);
}
