//! The store goes back to an older copy, and no wait or exit status may call what it has lost saved.

use super::restores::*;
use super::*;

/// The agent's last stream has no node, so its end shows no loss.
#[tokio::test]
async fn lines_that_an_earlier_stream_has_lost_are_no_repeats() {
    let (mut world, lines) = (world().await, chain("a", 4, 1));
    assert_eq!(pipe(&world, text_of(&lines[..2]), &[]).await.code, Some(0));
    let copy = copy_of_the_store(&mut world).await;
    for input in [&lines[2..], &[]] {
        assert_eq!(pipe(&world, text_of(input), &[]).await.code, Some(0));
    }
    fail_over_to(&mut world, copy).await;
    let ended = pipe(&world, "", &[]).await;
    assert!(ended.stderr.contains("lacks 2 saved nodes"), "{}", ended.stderr);
    assert_eq!(pipe(&world, text_of(&lines), &[]).await.code, Some(0));
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_wait_fails_if_the_agent_knows_that_its_lines_are_lost() {
    let mut world = world().await;
    let agent = Agent::start(&world, "spool", &[]).await;
    let (mut worker, mut other) = (agent.worker().await, agent.worker().await);
    let lines = ["kept", "lost", "later"].map(|key| line(key, None));
    other.send(&lines[..1], "saved").await;
    let copy = copy_of_the_store(&mut world).await;
    worker.send(&lines[1..2], "spooled").await;
    agent.until("saved_nodes_total", 2).await;
    fail_over_to(&mut world, copy).await;
    other.send(&lines[2..], "saved").await;
    assert_eq!(agent.metric("lost_nodes_total").await, 1);
    worker.fails(&[], "gone back").await;
    worker.send(&lines[1..2], "saved").await;
    assert_tree(&world, &lines).await;
}

/// An idle agent, whose first line the tree has, and whose other lines a failover has taken.
async fn after_a_loss(world: &mut World, lines: &[Value]) -> (Agent, Worker) {
    let agent = Agent::start(world, "spool", &[]).await;
    let mut worker = agent.worker().await;
    worker.send(&lines[..1], "saved").await;
    let copy = copy_of_the_store(world).await;
    worker.send(&lines[1..], "spooled").await;
    agent.until("backlog_nodes", 0).await;
    fail_over_to(world, copy).await;
    (agent, worker)
}

#[tokio::test]
async fn an_idle_agent_confirms_no_lost_line_and_its_exit_status_reports_the_loss_even_after_a_kill() {
    let (mut world, lines) = (world().await, chain("a", 3, 1));
    let (mut agent, mut worker) = after_a_loss(&mut world, &lines).await;
    worker.fails(&[], "gone back").await;
    agent.end(Signal::SIGKILL).await;
    for status in [1, 0] {
        agent.run().await;
        assert_eq!(agent.end(Signal::SIGTERM).await, Some(status), "{}", agent.log());
    }
}

#[tokio::test]
async fn a_loss_that_a_wait_for_spooled_has_reported_fails_saved_too_unless_it_is_made_good() {
    let (mut world, lines) = (world().await, chain("a", 3, 1));
    let agent = Agent::start(&world, "spool", &[]).await;
    agent.worker().await.send(&lines[..1], "saved").await;
    let copy = copy_of_the_store(&mut world).await;
    let mut workers = [agent.worker().await, agent.worker().await];
    for (worker, line) in workers.iter_mut().zip(lines[1..].chunks(1)) {
        worker.send(line, "spooled").await;
    }
    agent.worker().await.send(&lines, "saved").await;
    fail_over_to(&mut world, copy).await;
    agent.worker().await.send(&[], "saved").await;
    for worker in &mut workers {
        assert_eq!(worker.try_send(&[], "spooled").await.unwrap()["ok"], false);
    }
    workers[0].send(&lines[1..2], "saved").await;
    workers[1].fails(&[], "gone back").await;
    workers[1].send(&lines[2..], "saved").await;
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_lost_parent_that_another_machine_has_sent_again_gets_its_children() {
    let mut world = world().await;
    let mut agent = Agent::start(&world, "spool", &[]).await;
    let (mut worker, root) = (agent.worker().await, [line("root", None)]);
    worker.send(&root, "saved").await;
    let (copy, remote) = (copy_of_the_store(&mut world).await, [line("remote", None)]);
    assert_eq!(pipe(&world, text_of(&remote), &[]).await.code, Some(0));
    worker.send(&[line("lost", Some("remote"))], "saved").await;
    begin_outage(&mut world).await;
    let children = [line("child", Some("remote")), line("grandchild", Some("child"))];
    worker.send(&children, "spooled").await;
    agent.signal(Signal::SIGSTOP);
    end_outage(&mut world).await;
    fail_over_to(&mut world, copy).await;
    assert_eq!(pipe(&world, text_of(&remote), &[]).await.code, Some(0));
    agent.signal(Signal::SIGCONT);
    worker.send(&[], "saved").await;
    assert_tree(&world, &[&root[..], &remote, &children].concat()).await;
}

/// The agent learns of the loss only after it has spooled them, and has been restarted.
#[tokio::test]
async fn lost_lines_that_are_sent_again_are_saved_with_their_new_descendants() {
    let (mut world, mut lines) = (world().await, chain("a", 3, 1));
    let (mut agent, mut worker) = after_a_loss(&mut world, &lines).await;
    assert_eq!(agent.metric("lost_nodes_total").await, 0);
    begin_outage(&mut world).await;
    lines.extend([line("child", Some("a-2")), json!({"key": null, "parent_key": "child", "events": []})]);
    worker.send(&lines, "spooled").await;
    assert_eq!(agent.end(Signal::SIGTERM).await, Some(75));
    agent.run().await;
    end_outage(&mut world).await;
    agent.worker().await.send(&[], "saved").await;
    agent.until("backlog_nodes", 0).await;
    assert_eq!(
        (agent.end(Signal::SIGTERM).await, refused(&agent.spool)),
        (Some(0), vec![]),
        "{}",
        agent.log()
    );
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_lost_nodes_key_is_free_for_other_events_and_a_kill_does_not_revive_the_loss() {
    let (mut world, mut lines) = (world().await, chain("a", 2, 1));
    let (mut agent, mut worker) = after_a_loss(&mut world, &lines).await;
    lines[1] = line("a-1", Some("a-0"));
    eventually("the line is taken", async || {
        worker.try_send(&lines[1..], "spooled").await.unwrap()["ok"] == true
    })
    .await;
    worker.send(&[], "saved").await;
    agent.until("unreported_refusals", 0).await;
    worker.send(&[], "saved").await;
    agent.end(Signal::SIGKILL).await;
    assert_eq!(world.program().run(&["agent", "t", "--spool", "spool"]).await.code, Some(0));
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_stop_without_the_cluster_does_not_say_that_all_is_saved() {
    let mut world = world().await;
    let mut agent = Agent::start(&world, "spool", &[]).await;
    agent.worker().await.send(&[line("a", None)], "saved").await;
    begin_outage(&mut world).await;
    assert_eq!(agent.end(Signal::SIGTERM).await, Some(75), "{}", agent.log());
}

#[tokio::test]
async fn lines_that_a_second_restore_brings_back_are_repeats_again() {
    let (mut world, lines) = (world().await, chain("a", 4, 1));
    let mut agent = Agent::start(&world, "spool", &[]).await;
    let (mut worker, mut copies) = (agent.worker().await, Vec::new());
    for some in [&lines[..1], &lines[1..3]] {
        worker.send(some, "saved").await;
        copies.push(copy_of_the_store(&mut world).await);
    }
    for copy in copies {
        fail_over_to(&mut world, copy).await;
        worker.send(&[], "saved").await;
        worker.send(&lines[..2], "saved").await;
    }
    agent.end(Signal::SIGKILL).await;
    agent.run().await;
    agent.worker().await.send(&lines, "saved").await;
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn lines_that_were_sent_again_before_a_second_restore_brought_them_back_are_saved_once() {
    let (mut world, mut lines) = (world().await, chain("a", 5, 1));
    let mut agent = Agent::start(&world, "spool", &[]).await;
    let mut worker = agent.worker().await;
    worker.send(&lines[..1], "saved").await;
    let older = copy_of_the_store(&mut world).await;
    worker.send(&lines[1..], "saved").await;
    let newer = copy_of_the_store(&mut world).await;
    fail_over_to(&mut world, older).await;
    worker.send(&[], "saved").await;
    begin_outage(&mut world).await;
    // `a-4` and `c` wait for `a-3`, and the others get their numbers.
    let new = [line("b", Some("a-2")), line("c", Some("a-4")), line("d", Some("b"))];
    worker.send(&[&lines[1..3], &lines[4..], &new].concat(), "spooled").await;
    agent.signal(Signal::SIGSTOP);
    end_outage(&mut world).await;
    fail_over_to(&mut world, newer).await;
    agent.signal(Signal::SIGCONT);
    worker.send(&[], "saved").await;
    lines.extend(new);
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn no_parent_is_taken_from_another_tree_of_the_same_name() {
    let world = world().await;
    let agent = Agent::start(&world, "spool", &[]).await;
    let mut worker = agent.worker().await;
    worker.send(&[line("a", None)], "saved").await;
    world.program().ok(&["drop", "t", "--yes"]).await;
    assert_eq!(pipe(&world, text_of(&[line("foreign", None)]), &[]).await.code, Some(0));
    worker.fails(&[line("b", Some("foreign"))], "belongs to an earlier tree").await;
    assert_eq!(agent.metric("waiting_nodes").await, 1);
}
