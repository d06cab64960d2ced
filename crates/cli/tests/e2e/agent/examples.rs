//! The C header and the programs in the manual.

use super::*;

async fn compile(world: &World, compiler: &[&str], source: &str) -> PathBuf {
    let program = world.dir.path().join("program");
    let mut command = Command::new(compiler[0]);
    command.current_dir(CRATES).args(&compiler[1..]).args([
        "-O2",
        "-Wall",
        "-Wextra",
        "-Werror",
        "-Iagent/include",
    ]);
    succeed(command.args([source, "-o"]).arg(&program)).await;
    program
}

#[tokio::test]
async fn a_fork_server_in_c_and_a_worker_in_go_record_one_tree() {
    let guide = include_str!("../../../../../docs/start/simulators.md");
    assert!(guide.contains(include_str!("../../../../agent/examples/fork_server.c")));
    let world = world().await;
    let mut agent = Agent::start(&world, "spool", &[]).await;
    let fork_server = compile(&world, &["cc"], "agent/examples/fork_server.c").await;
    succeed(Command::new(fork_server).arg(&agent.socket)).await;
    let mut go = Command::new("go");
    go.current_dir(CRATES).env("GOCACHE", world.dir.path().join("go")).env("CGO_ENABLED", "0");
    succeed(go.args(["run", "agent/examples/worker.go"]).arg(&agent.socket).args(["go", "trunk-50"])).await;
    assert_eq!(agent.end(Signal::SIGTERM).await, Some(0));

    let kinds = world.http().get("t").await["events_by_kind"].clone();
    let count = |kind: &str| kinds[kind].as_u64().unwrap();
    assert_eq!(count("crash") + count("pass"), 200);
    let path = world.program().content("t", "go-100").await;
    assert_eq!(
        (path.as_array().unwrap().len(), &path[150]),
        (151, &json!(["go-100", [["log", 100, "wrote 1 block"]]]))
    );
    let speed = compile(&world, &["cc"], "agent/examples/speed.c").await;
    agent.run().await;
    succeed(Command::new(speed).arg(&agent.socket).args(["speed", "10", "2"])).await;
}

#[tokio::test]
async fn the_header_keeps_any_bytes_and_outlives_forks_and_restarts() {
    let world = world().await;
    let mut agent = Agent::start(&world, "spool", &[]).await;
    let source = "cli/tests/e2e/agent/header.c";
    compile(&world, &["c++", "-x", "c++"], source).await;
    let program = compile(&world, &["cc", "-std=c99", "-pedantic"], source).await;
    let mut command = Command::new(program);
    let mut child = command
        .arg(&agent.socket)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut said = String::new();
    BufReader::new(child.stdout.take().unwrap()).read_line(&mut said).await.unwrap();
    assert_eq!(said, "restart the agent\n");
    agent.end(Signal::SIGKILL).await;
    agent.run().await;
    drop(child.stdin.take());
    assert!(timeout(PATIENCE, child.wait()).await.unwrap().unwrap().success());

    let text =
        String::from_iter((0..10_000).map(|place| if place < 128 { char::from(place as u8) } else { 'x' }));
    let bytes = |body| json!({"kind": "bytes", "time": i64::MAX, "body_base64": body});
    let events = json!([{"kind": "text", "time": -12, "body": text}, bytes("/w=="), bytes("/wA="), bytes("/wD+"), {"kind": "é", "time": null, "body": ""}]);
    let empty = |key: &str| json!({"key": key, "parent_key": "\"\\\n", "events": []});
    let root = json!({"key": "\"\\\n", "parent_key": null, "events": events});
    assert_tree(&world, &[root, empty("child"), empty("own"), empty("in doubt"), empty("later")]).await;
}

#[tokio::test]
async fn the_fork_server_fails_if_a_node_of_a_child_that_passes_is_refused() {
    let world = world().await;
    let agent = Agent::start(&world, "spool", &[]).await;
    // The key of the last node of the first branch.
    agent.worker().await.send(&[line("seed1-11", None)], "saved").await;
    let fork_server = compile(&world, &["cc"], "agent/examples/fork_server.c").await;
    let ended = Ended::of(Command::new(fork_server).arg(&agent.socket)).await;
    assert!(ended.code == Some(1) && ended.stderr.contains("seed1-11"), "{}", ended.stderr);
}
