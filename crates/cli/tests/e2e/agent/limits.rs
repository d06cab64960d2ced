//! Many workers, and workers that are blocked.

use super::*;

/// An agent whose limit on open files cannot be raised.
async fn with_open_files(world: &World, files: u32, options: &[&str]) -> Agent {
    let mut agent = Agent::new(world, "spool", options);
    let (own, mut shell) = (agent.command.as_std(), Command::new("/bin/sh"));
    shell
        .args(["-c", &format!("ulimit -n {files} && exec \"$@\""), "sh"])
        .arg(own.get_program())
        .args(own.get_args());
    shell.env_clear().env("ROOTLINE_URL", world.cluster.url()).kill_on_drop(true);
    agent.command = shell;
    agent.run().await;
    agent
}

#[tokio::test]
async fn a_low_limit_on_open_files_is_named_and_only_makes_the_next_worker_wait() {
    let world = world().await;
    let (agent, mut workers) = (with_open_files(&world, 192, &[]).await, Vec::new());
    assert!(agent.log().contains("only 64 workers can be connected"), "{}", agent.log());
    for _ in 0..120 {
        workers.push(agent.worker().await);
    }
    agent.until("connections", 64).await;
    let lines = chain("a", workers.len(), 1);
    for (mut worker, line) in workers.into_iter().zip(lines.chunks(1)) {
        worker.send(line, "saved").await;
    }
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_worker_whose_parent_never_comes_holds_up_no_other() {
    let world = world().await;
    let agent = Agent::start(&world, "spool", &["--spool-size", "16MiB", "--parent-wait", "1h"]).await;
    let (mut stuck, mut other) = (agent.worker().await, agent.worker().await);
    let (orphans, others) = (chain("a", 3000, 10_000), chain("b", 4000, 10_000));
    let early = [line("c", Some("d")), line("d", None), line("e", Some("c"))];
    tokio::join!(stuck.send(&orphans[1..], "saved"), async {
        agent.until("blocked_connections", 1).await;
        other.send(&others, "saved").await;
        // Its own nodes may wait for a while too.
        other.send(&early[..1], "spooled").await;
        agent.worker().await.send(&early[1..2], "saved").await;
        other.send(&early[2..], "saved").await;
        other.send(&orphans[..1], "saved").await;
    });
    assert_tree(&world, &[orphans, others, early.into()].concat()).await;
}

#[tokio::test]
async fn workers_that_leave_small_waiting_nodes_behind_do_not_keep_the_parent_from_connecting() {
    let world = world().await;
    let agent = with_open_files(&world, 192, &["--spool-size", "1MiB"]).await;
    let mut lines = chain("a", 2, 600_000);
    lines.extend((0..100).map(|number| line(&number.to_string(), Some("a-0"))));
    for (count, line) in (1..).zip(lines[1..].chunks(1)) {
        agent.worker().await.write(text_of(line)).await;
        agent.until("waiting_nodes", count).await;
    }
    agent.worker().await.send(&lines[..1], "saved").await;
    agent.until("backlog_nodes", 0).await;
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn nodes_that_wait_never_keep_their_parent_out_of_the_spool() {
    let (world, lines) = (world().await, chain("a", 2, 1_500_000));
    let agent = Agent::start(&world, "spool", &["--spool-size", "1MiB"]).await;
    let mut early = agent.worker().await;
    early.write(text_of(&lines[1..])).await;
    agent.until("waiting_nodes", 1).await;
    agent.worker().await.send(&lines[..1], "saved").await;
    early.send(&[], "saved").await;
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn workers_that_are_blocked_for_their_refusals_hold_up_no_other() {
    let world = world().await;
    let mut lines = vec![line("remote", None), line("a", Some("remote")), line("b", Some("a"))];
    assert_eq!(pipe(&world, text_of(&lines[..1]), &[]).await.code, Some(0));
    let agent = Agent::start(&world, "spool", &["--spool-size", "1MiB"]).await;
    let mut faulty = Vec::new();
    // Each is blocked with a long line still to come, and only eight such are read at once.
    for blocked in 1..=9 {
        let mut worker = agent.worker().await;
        worker.write(format!("{}\n", "x".repeat(if blocked == 1 { 2 << 20 } else { 1 }))).await;
        agent.until("blocked_connections", blocked).await;
        faulty.push(tokio::spawn(async move {
            worker.0.write_all(text_of(&chain("never", 2, 300_000)).as_bytes()).await
        }));
    }
    lines.extend(chain("long", 1, 300_000));
    let mut sound = agent.worker().await;
    for line in lines[1..].chunks(1) {
        sound.send(line, "saved").await;
    }
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_pipe_that_is_blocked_by_a_parent_which_never_comes_ends_and_keeps_its_nodes() {
    let (world, lines) = (world().await, chain("a", 3000, 5000));
    let ended = pipe(&world, text_of(&lines[1..]), &["--spool-size", "4MiB", "--parent-wait", "0s"]).await;
    assert!(ended.code == Some(1) && ended.stderr.contains("such as \"a-0\""), "{}", ended.stderr);
    assert_eq!(pipe(&world, text_of(&lines), &[]).await.code, Some(0));
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn every_wait_is_answered_on_an_output_that_does_not_block() {
    const WAITS: usize = 800;
    let world = world().await;
    world.write("input", "{\"key\": \"a\"}\n{\"wait\": \"spooled\"}\n".repeat(WAITS));
    // A socket has room for only a few hundred writes.
    let (ours, theirs) = UnixStream::pair().unwrap();
    let mut command = world.program().command(&["agent", "t", "--spool", "piped"]);
    command.stdin(fs::File::open(world.dir.path().join("input")).unwrap());
    let mut child = command.stdout(std::os::fd::OwnedFd::from(theirs.into_std().unwrap())).spawn().unwrap();
    drop(command);
    eventually("the node is saved", async || world.program().run(&["path", "t", "a"]).await.code == Some(0))
        .await;
    let mut worker = Worker(BufReader::new(ours));
    for _ in 0..WAITS {
        assert_eq!(worker.answer().await.unwrap(), json!({"ok": true}));
    }
    assert!(timeout(PATIENCE, child.wait()).await.unwrap().unwrap().success());
}
