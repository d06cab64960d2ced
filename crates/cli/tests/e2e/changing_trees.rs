//! A tree is dropped and made again while a command is held up at any one of its requests.

use futures::future::join_all;
use serde_json::json;

use crate::support::{Ended, World, chain, pausing_gateway};

/// More than any of these commands makes.
const REQUESTS: usize = 24;
const NIGHT: &str = "key,parent_key,kind,body\nboot,,log,started\nrun-1,boot,crash,x\nrun-2,boot,pass,\n";

/// Runs the command, and `meanwhile` before its request with this number or else after its end.
async fn held_up(world: &World, request: usize, args: &[&str], meanwhile: impl Future<Output = ()>) -> Ended {
    let (url, paused) = pausing_gateway(world.http(), request).await;
    let mut command = world.program().command(args);
    let mut ended = std::pin::pin!(Ended::of(command.env("ROOTLINE_URL", url)));
    tokio::select! {
        ended = &mut ended => {
            meanwhile.await;
            ended
        }
        _until_dropped = paused => {
            assert!(request + 1 < REQUESTS, "{args:?} makes more requests than are tried");
            meanwhile.await;
            drop(_until_dropped);
            ended.await
        }
    }
}

#[tokio::test]
async fn an_import_adds_nothing_twice_to_a_tree_that_was_made_again() {
    let world = &World::start().await;
    world.write("night.csv", NIGHT);
    join_all((0..REQUESTS).map(async |request| {
        let (program, tree) = (world.program(), &format!("t{request}"));
        let import = ["import", tree, "night.csv"];
        world.http().call("PUT", tree).await.assert_ok();
        let anew = async {
            program.ok(&["drop", tree]).await;
            program.ok(&import).await;
        };
        held_up(world, request, &import, anew).await;
        assert_eq!(world.http().get(tree).await["nodes"], 3, "held up at request {request}");
    }))
    .await;
}

/// `mine` has copies from `night`. Whatever comes out of it must have the births of `night`.
async fn births_are_true_or_the_command_fails(way: &str) {
    let world = &World::start().await;
    let first = world.http().open("night").await;
    world.http().append("night", &chain(first..first + 3, None)).await.assert_ok();
    let in_night = &(first + 2).to_string();
    join_all((0..REQUESTS).map(async |request| {
        let [mine, archive, file] = &["mine", "archive", "file"].map(|name| format!("{name}{request}"));
        let program = world.program();
        let leaf = program.ok(&["copy-paths", "night", mine, in_night]).await;
        let args = match way {
            "copy-paths" => vec![way, mine, archive, leaf.trim()],
            "export" => vec![way, mine, "-o", file],
            _ => vec![way, mine, leaf.trim(), "-o", file, "--format", "csv"],
        };
        let anew = async {
            program.ok(&["drop", mine]).await;
            world.http().call("PUT", mine).await.assert_ok();
        };
        if held_up(world, request, &args, anew).await.code == Some(0) && way != "copy-paths" {
            program.ok(&["import", archive, file]).await;
        }
        program.ok(&["copy-paths", "night", archive, in_night]).await;
        assert_eq!(world.http().get(archive).await["nodes"], 3, "held up at request {request}");
    }))
    .await;
}

#[tokio::test]
async fn a_copy_from_a_tree_that_is_made_again_has_no_false_births() {
    births_are_true_or_the_command_fails("copy-paths").await;
}

#[tokio::test]
async fn a_path_of_a_tree_that_is_made_again_has_no_false_births() {
    births_are_true_or_the_command_fails("path").await;
}

#[tokio::test]
async fn an_export_of_a_tree_that_is_made_again_has_no_false_births() {
    births_are_true_or_the_command_fails("export").await;
}

#[tokio::test]
async fn records_of_copies_are_removed_only_with_their_tree() {
    let world = World::start().await;
    let (program, http, records) = (world.program(), world.http(), "t--rootline-copies");
    world.write("night.csv", NIGHT);
    program.ok(&["import", "t", "night.csv"]).await;
    program.fails(&["drop", records], 1, &["only with that tree"]).await;
    program.fails(&["close", records], 1, &["only with that tree"]).await;
    for (method, call) in [("POST", "prune"), ("PUT", "policy")] {
        let request = http.request(method, &format!("/v1/trees/{records}/{call}")).json(&json!({}));
        http.send(request).await.refused(409, "conflict");
    }
    program.ok(&["drop", "t"]).await;
    assert_eq!(program.ok(&["trees"]).await, "");
}
