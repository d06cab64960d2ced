//! `rootline copy-paths`: copies may overlap, race and resume, and each node of the source is copied once.

use std::collections::BTreeSet;

use futures::future::join_all;
use serde_json::{Value, json};

use crate::support::{World, event, eventually, ids_of, node};

/// Makes the tree `t` of nodes that all look alike, from their parents' numbers. Returns the first one's id.
async fn alike(world: &World, parents: &[Option<u64>]) -> u64 {
    let first = world.http().open("t").await;
    let build = |(id, parent): (u64, &Option<u64>)| node(id, parent.map(|parent| first + parent), &[]);
    world.http().append("t", &Vec::from_iter((first..).zip(parents).map(build))).await.assert_ok();
    first
}

async fn copy(world: &World, from: &str, to: &str, leaves: &[u64]) -> Vec<u64> {
    let leaves = Vec::from_iter(leaves.iter().map(u64::to_string));
    let args = ["copy-paths", from, to, "--ids"].into_iter().chain(leaves.iter().map(String::as_str));
    world.program().ok(&Vec::from_iter(args)).await.lines().map(|id| id.parse().unwrap()).collect()
}

async fn path(world: &World, tree: &str, leaf: u64) -> Vec<u64> {
    ids_of(&world.http().get(&format!("{tree}/nodes/{leaf}/path")).await)
}

async fn size(world: &World, tree: &str) -> Value {
    world.http().get(tree).await["nodes"].clone()
}

/// Two runs, each with twins that have two leaves.
const TWINS: [Option<u64>; 14] = {
    let (mut parents, mut at) = ([None; 14], 2);
    while at < 14 {
        parents[at] = Some(at as u64 / 2 - 1);
        at += 1;
    }
    parents
};

/// Checks that the leaves' paths share in the target just what they share in the source.
async fn assert_same_shape(world: &World, tree: &str, leaves: &[u64], copies: &[u64]) {
    let mut pairs = BTreeSet::new();
    for (&leaf, &copy) in leaves.iter().zip(copies) {
        pairs.extend(path(world, "t", leaf).await.into_iter().zip(path(world, tree, copy).await));
    }
    assert_eq!((pairs.len(), size(world, tree).await), (TWINS.len(), json!(TWINS.len())));
}

#[tokio::test]
async fn nodes_that_look_alike_are_told_apart_by_later_copies() {
    let world = World::start().await;
    let first = alike(&world, &TWINS).await;
    let (leaves, mut copies) = ([6, 12, 8, 13, 7, 10, 9, 11].map(|leaf| first + leaf), Vec::new());
    for leaf in leaves {
        copies.extend(copy(&world, "t", "kept", &[leaf]).await);
    }
    assert_eq!(copy(&world, "t", "kept", &leaves).await, copies);
    assert_same_shape(&world, "kept", &leaves, &copies).await;
}

#[tokio::test]
async fn copies_that_race_add_each_node_once() {
    let world = World::start().await;
    let first = alike(&world, &TWINS).await;
    let leaves = [6, 7, 8, 9, 10, 11, 12, 13, 6, 13].map(|leaf| first + leaf);
    let copies = join_all(leaves.chunks(1).map(|leaf| copy(&world, "t", "kept", leaf))).await.concat();
    assert_same_shape(&world, "kept", &leaves, &copies).await;
}

#[tokio::test]
async fn what_came_another_way_is_known_by_its_birth() {
    let world = World::start().await;
    let (program, first) = (world.program(), alike(&world, &TWINS).await);
    program.ok(&["export", "t", "-o", "file"]).await;
    program.ok(&["import", "kept", "file"]).await;
    let (leaves, mut copies) = ([6, 12, 8, 13, 7, 10, 9, 11].map(|leaf| first + leaf), Vec::new());
    for group in leaves.chunks(3) {
        copies.extend(copy(&world, "t", "kept", group).await);
    }
    let second_hand = copy(&world, "t", "other", &leaves).await;
    copy(&world, "other", "kept", &second_hand).await;
    assert_same_shape(&world, "kept", &leaves, &copies).await;
}

#[tokio::test]
async fn a_killed_copy_is_continued_by_any_other_while_its_batches_land() {
    const TRUNK: u64 = 40;
    let world = World::start().await;
    let (http, program) = (world.http(), world.program());
    let first = http.open("t").await;
    for id in first..first + TRUNK + 2 {
        let noise = String::from_iter((0..500_000).map(|_| rand::random_range('a'..='z')));
        let parent = (id > first).then(|| (id - 1).min(first + TRUNK - 1));
        http.append("t", &[node(id, parent, &[event("log", None, &noise)])]).await.assert_ok();
    }
    copy(&world, "t", "kept", &[first]).await;

    world.set_faults(json!({"links": {"ingest": 3e6}})).await;
    let leaves = [first + TRUNK, first + TRUNK + 1];
    let mut killed = program.command(&["copy-paths", "t", "kept", &leaves[0].to_string()]).spawn().unwrap();
    eventually("the copy has begun", async || size(&world, "kept").await != 1).await;
    killed.kill().await.unwrap();
    copy(&world, "t", "kept", &leaves[1..]).await;
    world.set_faults(json!({})).await;
    copy(&world, "t", "kept", &leaves[..1]).await;
    assert_eq!(size(&world, "kept").await, TRUNK + 2);
}

#[tokio::test]
async fn a_key_that_comes_to_name_two_nodes_gets_a_warning() {
    let world = World::start().await;
    let program = world.program();
    world.write("file", "key,parent_key\nr,\na,r\n");
    for (night, nodes) in [("monday", 2), ("tuesday", 4)] {
        program.ok(&["import", night, "file"]).await;
        let ended = program.run(&["copy-paths", night, "kept", "a"]).await;
        assert_eq!((ended.code, ended.stderr.contains(r#"such as "r""#)), (Some(0), night == "tuesday"));
        assert_eq!(size(&world, "kept").await, nodes);
    }
    // An edge list may have been written from any tree.
    program.fails(&["copy-paths", "monday", "tuesday", "a"], 1, &["--source unrelated"]).await;
    program.ok(&["copy-paths", "monday", "tuesday", "a", "--source", "unrelated"]).await;
    assert_eq!(size(&world, "tuesday").await, 4);
}

#[tokio::test]
async fn turns_go_on_after_the_stream_of_their_records_is_sealed() {
    let world = World::start().await;
    let (http, first, records) = (world.http(), alike(&world, &TWINS).await, "kept--rootline-copies");
    let (leaves, mut copies) = ([6, 12, 8, 13, 7, 10, 9, 11].map(|leaf| first + leaf), Vec::new());
    for group in leaves.chunks(3) {
        copies.extend(join_all(group.chunks(1).map(|leaf| copy(&world, "t", "kept", leaf))).await.concat());
        let mut ids = ids_of(&http.get(&format!("{records}/export")).await);
        ids.sort_unstable();
        for stream in ids.chunk_by(|a, b| a + 1 == *b) {
            http.seal(records, stream[0]).await;
        }
    }
    assert_same_shape(&world, "kept", &leaves, &copies).await;
}

#[tokio::test]
async fn an_import_finds_what_a_copy_of_the_same_nodes_has_saved() {
    let world = World::start().await;
    let (program, first) = (world.program(), alike(&world, &TWINS).await);
    program.ok(&["export", "t", "-o", "file"]).await;
    let leaves = Vec::from_iter(first + 6..first + 14);
    copy(&world, "t", "in-steps", &leaves[..3]).await;
    for tree in ["at-once", "in-steps"] {
        let copies = copy(&world, "t", tree, &leaves).await;
        for _ in 0..2 {
            assert!(program.ok(&["import", tree, "file"]).await.contains("Nothing to add"));
        }
        assert_same_shape(&world, tree, &leaves, &copies).await;
    }
}

#[tokio::test]
async fn an_import_and_copies_of_the_same_nodes_may_race() {
    let world = World::start().await;
    let (program, first) = (world.program(), alike(&world, &TWINS).await);
    program.ok(&["export", "t", "-o", "file"]).await;
    let leaves = Vec::from_iter(first + 6..first + 14);
    for tree in ["a", "b", "c", "d"] {
        let args = ["import", tree, "file"];
        let (_, copies, _) =
            tokio::join!(program.ok(&args), copy(&world, "t", tree, &leaves), program.ok(&args));
        assert_same_shape(&world, tree, &leaves, &copies).await;
    }
}

#[tokio::test]
async fn the_records_go_with_their_target_for_a_token_a_listing_and_a_drop() {
    let (long, other_long) = ("k".repeat(63), "k".repeat(62));
    let tokens = format!("root\nteam trees=t,kept,{long}\nother trees=kept-*,{other_long},{other_long}x*");
    let world = World::with(|config| _ = config.node_env.insert("ROOTLINE_ADMIN_TOKEN".into(), tokens)).await;
    let program = world.program();
    let as_team = async |args: &[&str]| program.ok(&[&["--token", "team"], args].concat()).await;
    world.write("file", "key,parent_key\nz,\n");
    as_team(&["import", "t", "file"]).await;
    for target in ["kept", &long] {
        let records = &format!("{target}--rootline-copies");
        as_team(&["copy-paths", "t", target, "z"]).await;
        as_team(&["describe", records]).await;
        for command in ["describe", "drop"] {
            program.fails(&["--token", "other", command, records], 1, &["token"]).await;
        }
        assert_eq!(as_team(&["trees"]).await, format!("{target}\nt\n"));
        as_team(&["drop", target]).await;
        assert_eq!(as_team(&["trees"]).await, "t\n");
    }
}
