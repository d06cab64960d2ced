//! `rootline import` reads the marks that Rootline's own files carry, and says when it has guessed.

use serde_json::{Value, json};

use crate::support::{World, chain, event, node};

const OURS: &str = "depth,id,key,kind,time,body,body_base64";

/// The events of the node `z`, and what the import has said on standard error.
async fn imported(world: &World, file: &str, options: &[&str]) -> (Value, String) {
    let (program, tree) = (world.program(), &format!("t{}", rand::random::<u64>()));
    world.write("file", file);
    let ended = program.run(&[&["import", tree, "file"], options].concat()).await;
    assert_eq!(ended.code, Some(0), "{file}: {}", ended.stderr);
    (program.content(tree, "z").await[0][1].take(), ended.stderr)
}

async fn assert_refused(world: &World, file: &str, words: &[&str]) {
    world.write("file", file);
    world.program().fails(&["import", "refused", "file"], 1, words).await;
}

#[tokio::test]
async fn an_apostrophe_is_taken_off_or_kept_only_if_the_file_or_the_user_says_so() {
    let world = World::start().await;
    let body = async |file: &str, options: &[&str]| imported(&world, file, options).await.0[0][2].take();
    for file in [
        "\"key\",\"parent_key\",\"kind\",\"body\"\nz,,k,'- up\n",
        "depth,id,parent,key,kind,body\n0,1,1,z,k,'- up\n",
        r#"{"depth": 0, "id": 1, "parent": 1, "key": "z", "kind": "k", "body": "'- up"}"#,
        &format!("{OURS},parent\n0,1,z,k,,'- up,,1\n0,2,y,k,,- down,,2\n"),
    ] {
        assert_refused(&world, file, &["--apostrophes"]).await;
        assert_eq!(body(file, &["--apostrophes", "strip"]).await, "- up");
        assert_eq!(body(file, &["--apostrophes", "keep"]).await, "'- up");
    }
    for (file, text) in [
        (&format!("{OURS}\n0,1,z,k,,'- up,\n")[..], "- up"),
        ("key,parent_key,kind,body\nz,,k,'- up\n", "'- up"),
        ("depth,id,parent,key,kind,body\n0,1,1,z,k,'- up\n0,2,2,y,k,- down\n", "'- up"),
        (r#"{"depth": 0, "id": 1, "key": "z", "events": [{"kind": "k", "body": "'- up"}]}"#, "'- up"),
    ] {
        assert_eq!(body(file, &[]).await, text, "{file}");
    }
}

#[tokio::test]
async fn each_guess_gets_a_warning() {
    let world = World::start().await;
    for (file, says, options) in [
        (",key,parent_key\n0,z,\n", "counts the rows", &["--columns", "skip="][..]),
        ("key,parent_key,kind,time\nz,,k,2e+09\n", "lost digits", &["--exact-numbers"]),
        ("key,parent_key,kind,body\nz,,k,disk is fu", "no line end", &[]),
    ] {
        let said = imported(&world, file, &[]).await.1;
        assert!(said.starts_with("warning: ") && said.contains(says), "{file}: {said}");
        assert_eq!(imported(&world, &format!("{file}\n"), options).await.1, "");
    }
}

#[tokio::test]
async fn our_csv_is_refused_if_its_last_cell_may_be_cut() {
    let (world, birth) = (World::start().await, "9f3c01d27be4a586-0461168601842738790");
    assert_refused(&world, &format!("{OURS}\n0,1,z,k,,,/+8A"), &["cut short"]).await;
    assert_refused(
        &world,
        &format!("birth,depth,id,key,kind,body\n{birth},0,1,z,k,disk is fu"),
        &["cut short"],
    )
    .await;
    let whole = format!("{OURS},birth\n0,1,z,k,,x,,{birth}");
    assert_eq!(imported(&world, &whole, &[]).await, (json!([["k", null, "x"]]), String::new()));
}

#[tokio::test]
async fn an_empty_key_survives_the_csv_of_a_search() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("t").await);
    let mut nodes = [None, Some(first)]
        .map(|parent| node(parent.map_or(first, |parent| parent + 1), parent, &[event("crash", None, "x")]));
    nodes[1]["key"] = json!("");
    world.http().append("t", &nodes).await.assert_ok();
    program.ok(&["search", "t", "-o", "found.csv"]).await;
    program.ok(&["import", "again", "found.csv"]).await;
    let events = json!([["crash", null, "x"]]);
    assert_eq!(program.content("again", "").await, json!([[null, events], ["", events]]));
}

#[tokio::test]
async fn an_export_that_leaves_nodes_out_of_a_path_is_refused() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("t").await);
    let mut nodes = chain(first..first + 3, None);
    nodes[1]["events"] = json!([]);
    world.http().append("t", &nodes).await.assert_ok();
    program.ok(&["paths", "t", &(first + 2).to_string(), "--kept-parents", "-o", "kept.csv"]).await;
    program.fails(&["import", "archive", "kept.csv"], 1, &["depth 2", "--kept-parents"]).await;
}

#[tokio::test]
async fn the_top_of_a_subtree_without_a_birth_may_be_any_node_that_looks_like_it() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("night").await);
    world.http().append("night", &chain(first..first + 3, None)).await.assert_ok();
    for tree in ["mine", "archive"] {
        program.ok(&["copy-paths", "night", tree, &(first + 2).to_string()]).await;
    }
    let mut nodes = world.http().get("mine/export").await["nodes"].take();
    let subtree = nodes.as_array_mut().unwrap();
    subtree.retain(|node| node["depth"] != 0);
    subtree.iter_mut().find(|node| node["depth"] == 1).unwrap()["parent"].take();
    world.write("file", nodes.to_string());
    program.fails(&["import", "archive", "file"], 1, &["cannot be told apart"]).await;
    assert!(program.ok(&["import", "mine", "file"]).await.starts_with("Nothing to add"));
    program.ok(&["import", "archive", "file", "--source", "unrelated"]).await;

    // The other way round, whichever file lacks the births.
    program.ok(&["import", "first", "file"]).await;
    program
        .fails(&["copy-paths", "night", "first", &(first + 2).to_string()], 1, &["cannot be told apart"])
        .await;
    program.ok(&["export", "night", "--under", &(first + 1).to_string(), "-o", "subtree.csv"]).await;
    program.ok(&["import", "second", "subtree.csv"]).await;
    world.write("whole", world.http().get("mine/export").await.to_string());
    program.fails(&["import", "second", "whole"], 1, &["cannot be told apart"]).await;
}

#[tokio::test]
async fn a_root_without_a_birth_is_a_top_if_its_tree_got_it_as_one() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("night").await);
    let leaf = (first + 2).to_string();
    world.http().append("night", &chain(first..first + 3, None)).await.assert_ok();
    program.ok(&["copy-paths", "night", "archive", &leaf]).await;
    program.ok(&["export", "night", "--under", &(first + 1).to_string(), "-o", "subtree.csv"]).await;
    program.ok(&["import", "part", "subtree.csv"]).await;
    world.write("file", world.http().get("part/export").await.to_string());
    program.fails(&["import", "archive", "file"], 1, &["cannot be told apart"]).await;
    assert!(program.ok(&["import", "part", "file"]).await.starts_with("Nothing to add"));

    program.ok(&["import", "first", "file"]).await;
    program.fails(&["copy-paths", "night", "first", &leaf], 1, &["cannot be told apart"]).await;
}

#[tokio::test]
async fn our_csv_read_as_an_edge_list_keeps_no_apostrophe_unasked() {
    let world = World::start().await;
    let file = format!("{OURS},parent\n0,z,,k,,'- up,,z\n");
    let options = ["--columns", "key=id,parent_key=parent,skip=depth,skip=key", "--roots", "self"];
    world.write("file", &file);
    world.program().fails(&[&["import", "t", "file"], &options[..]].concat(), 1, &["--apostrophes"]).await;
    let options = [&options[..], &["--apostrophes", "strip"]].concat();
    assert_eq!(imported(&world, &file, &options).await.0[0][2], "- up");
}
