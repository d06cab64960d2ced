//! Parents by key, repeats, and lines that are refused.

use std::os::unix::fs::PermissionsExt;

use super::*;

#[tokio::test]
async fn a_pipe_is_saved_in_any_order_and_only_once() {
    let world = world().await;
    let mut lines = chain("a", 500, 10);
    lines.reverse();
    lines.push(json!({"key": "é\n\"", "parent_key": "a-7", "events": [{"kind": "raw", "time": -5, "body_base64": "/wA="}]}));
    for _ in 0..2 {
        let input =
            format!("\u{feff}{}\r\n{{\"wait\": \"spooled\"}}\n{{\"wait\": \"saved\"}}", text_of(&lines));
        let ended = pipe(&world, input, &[]).await;
        assert_eq!(
            (ended.code, &*ended.stdout),
            (Some(0), &*"{\"ok\": true}\n".repeat(2)),
            "{}",
            ended.stderr
        );
        assert_tree(&world, &lines).await;
    }
    let ended = pipe(&world, "{\"key\": \"cut\", \"parent_k", &[]).await;
    assert!(ended.code == Some(1) && ended.stderr.contains("line 1 is cut off"), "{}", ended.stderr);
    assert_eq!(refused(&world.dir.path().join("piped"))[0]["line"], "{\"key\": \"cut\", \"parent_k");
}

#[tokio::test]
async fn parents_are_found_across_connections_restarts_and_machines() {
    let world = world().await;
    let mut here = Agent::start(&world, "here", &["--window", "4"]).await;
    let there = Agent::start(&world, "there", &[]).await;
    assert_eq!(fs::metadata(&here.socket).unwrap().permissions().mode() & 0o777, 0o600);
    let early = [line("grandchild", Some("child")), line("child", Some("a-3"))];
    let mut remote = there.worker().await;
    remote.send(&early, "spooled").await;
    assert_eq!(there.metric("taken_nodes_total").await, 2);
    there.until("waiting_nodes", 2).await;
    let trunk = chain("a", 20, 1);
    here.worker().await.send(&trunk, "spooled").await;
    assert_eq!(here.end(Signal::SIGTERM).await, Some(0));
    here.run().await;
    let late = [line("b", Some("a-19")), line("c", Some("a-0")), line("d", Some("grandchild"))];
    here.worker().await.send(&late, "saved").await;
    remote.send(&[], "saved").await;
    assert_tree(&world, &[&early[..], &trunk, &late].concat()).await;
}

/// After an outage, each hop between the machines takes a look-up, and all of them take longer than one parent may.
#[tokio::test]
async fn a_lineage_that_hops_between_machines_outlasts_the_wait_for_a_parent() {
    let world = world().await;
    let here = Agent::start(&world, "here", &["--parent-wait", "8s"]).await;
    let there = Agent::start(&world, "there", &[]).await;
    let (mut local, mut remote, lines) = (here.worker().await, there.worker().await, chain("a", 14, 1));
    let mut spooled = Vec::from_iter(lines.iter().skip(1).step_by(2).cloned());
    spooled.insert(1, line("stray", Some("nobody")));
    local.send(&spooled, "spooled").await;
    for hop in lines.chunks(2) {
        tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
        remote.send(&hop[..1], "saved").await;
    }
    local.fails(&[], "\"nobody\" has not come").await;
    here.until("backlog_nodes", 1).await;
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_key_that_names_too_many_nodes_fails_no_other_parent() {
    let world = world().await;
    let there = Agent::start(&world, "there", &[]).await;
    there.worker().await.send(&chain("remote", 2, 1), "saved").await;
    let writer = rootline_client::Client::new(world.cluster.url()).unwrap().writer("t").await.unwrap();
    for _ in 0..=rootline_protocol::limits::KEY_MATCHES {
        writer.append(None, Some("common"), &[]).await.unwrap();
    }
    writer.close().await.unwrap();
    // The first look-up may have only the first key, and the next then has the others.
    let lines = [line("a", Some("remote-0")), line("refused", Some("common")), line("b", Some("remote-1"))];
    let ended = pipe(&world, text_of(&lines), &["--parent-wait", "0s", "--refuse-overdue"]).await;
    let kept = refused(&world.dir.path().join("piped"));
    assert_eq!((ended.code, kept.len()), (Some(1), 1), "{kept:?}");
    assert!(kept[0]["error"].as_str().unwrap().contains("\"common\" cannot be looked up"), "{kept:?}");
    for key in ["a", "b"] {
        world.program().ok(&["path", "t", key]).await;
    }
}

#[tokio::test]
async fn a_refused_token_shows_no_lack_of_a_parent() {
    let mut world = world().await;
    let lines = [line("remote", None), line("local", None), line("child", Some("remote"))];
    assert_eq!(pipe(&world, text_of(&lines[..1]), &[]).await.code, Some(0));
    let agent = Agent::start(&world, "spool", &["--parent-wait", "0s", "--refuse-overdue"]).await;
    let mut worker = agent.worker().await;
    worker.send(&lines[1..2], "saved").await;

    begin_outage(&mut world).await;
    let (bucket, address) = (world.cluster.bucket(), world.cluster.url().trim_start_matches("http://"));
    let mut node = world.program().command(&["serve", "--role", "ingest", "--listen", address]);
    node.args(["--store", &bucket.store, "--endpoint", &bucket.endpoint]).envs(bucket.credentials());
    let mut node = node.env("ROOTLINE_ADMIN_TOKEN", "a".repeat(64)).stderr(Stdio::null()).spawn().unwrap();
    let answer = worker.try_send(&lines[2..], "saved").await.unwrap();
    assert!(answer["ok"] == false && answer["refused"] == 0, "{answer}");

    node.kill().await.unwrap();
    end_outage(&mut world).await;
    agent.until("backlog_nodes", 0).await;
    worker.send(&[], "saved").await;
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn each_refusal_fails_its_own_workers_next_wait_and_is_kept() {
    let world = world().await;
    let mut agent = Agent::start(&world, "spool", &["--parent-wait", "1s", "--refuse-overdue"]).await;
    let (mut worker, mut other) = (agent.worker().await, agent.worker().await);
    let mut saved = vec![line("root", None), line("twin", None), line("twin", None)];
    worker.send(&saved[..1], "saved").await;
    let first = world.http().open("t").await;
    let twin =
        |id: u64| json!({"id": id.to_string(), "parent": null, "key": "twin", "events": saved[1]["events"]});
    world.http().append("t", &[twin(first), twin(first + 1)]).await.assert_ok();

    let long_body =
        json!({"key": "k", "events": [{"kind": "log", "body": "x".repeat((4 << 20) + 1)}]}).to_string();
    let long_key = json!({"parent_key": "x".repeat(1025)}).to_string();
    let (deep, huge) = (format!("{{\"events\": {}", "[".repeat(100_000)), vec![b'x'; 33 << 20]);
    let cases: [(&[u8], &str); 18] = [
        (b"hello", "not a JSON object"),
        (b"\xff\0", "not UTF-8"),
        (b"{}", "needs \"key\""),
        (br#"{"key": "k", "parent": "root"}"#, "unknown field `parent`"),
        (br#"{"key": "k", "key": "l"}"#, "duplicate field"),
        (br#"{"key": "k", "wait": "saved"}"#, "a line of its own"),
        (br#"{"wait": "soon"}"#, "`spooled` or `saved`"),
        (br#"{"key": "k", "events": [{"kind": "a,b", "body": ""}]}"#, "has a comma"),
        (br#"{"key": "k", "events": [{"kind": "log"}]}"#, "needs either"),
        (br#"{"key": "k", "parent_key": "k"}"#, "its own parent"),
        (long_body.as_bytes(), "at most 4194304 bytes"),
        (long_key.as_bytes(), "at most 1024 bytes"),
        (deep.as_bytes(), "malformed"),
        (&huge, "over 32 MiB"),
        (br#"{"key": "root"}"#, "already names a node"),
        (br#"{"key": "k", "parent_key": "twin"}"#, "names 2 nodes"),
        (br#"{"key": "k", "parent_key": "nobody"}"#, "has not come within 1s"),
        (b"{\"key\": \"p\", \"parent_key\": \"q\"}\n{\"key\": \"q\", \"parent_key\": \"p\"}", "circle"),
    ];
    for (number, (bytes, cause)) in cases.into_iter().enumerate() {
        let good =
            [line(&format!("mine-{number}"), Some("root")), line(&format!("other-{number}"), Some("root"))];
        worker.write([bytes, b"\n"].concat()).await;
        other.send(&good[1..], "saved").await;
        worker.fails(&good[..1], cause).await;
        assert!(refused(&agent.spool)[number]["error"].as_str().unwrap().contains(cause));
        saved.extend(good);
    }
    let kept = refused(&agent.spool);
    assert_eq!(
        (kept.len(), &kept[0]["line"], &kept[1]["line_base64"]),
        (19, &json!("hello"), &json!("/wA="))
    );
    let largest = json!({"kind": "log", "time": 1, "body": "\u{1}".repeat(4 << 20)});
    saved.push(json!({"key": "k", "parent_key": "root", "events": [largest]}));
    worker.send(&saved[saved.len() - 1..], "saved").await;
    assert_tree(&world, &saved).await;
    assert_eq!(agent.end(Signal::SIGTERM).await, Some(0), "every refusal was reported");
}

#[tokio::test]
async fn a_worker_that_dies_in_mid_line_fails_the_exit_status_even_after_a_kill() {
    let world = world().await;
    let mut agent = Agent::start(&world, "spool", &[]).await;
    agent.worker().await.write(format!("{}\n{{\"key\": \"b", line("a", None))).await;
    agent.until("refused_lines_total", 1).await;
    agent.worker().await.send(&[line("c", Some("a"))], "saved").await;
    agent.end(Signal::SIGKILL).await;
    for status in [1, 0] {
        agent.run().await;
        assert_eq!(agent.end(Signal::SIGTERM).await, Some(status), "{}", agent.log());
    }
    assert_eq!(refused(&agent.spool)[0]["line"], "{\"key\": \"b");
    assert_tree(&world, &[line("a", None), line("c", Some("a"))]).await;
}

#[tokio::test]
async fn a_closed_tree_refuses_exactly_what_it_lacks() {
    let world = World::start().await;
    let mut agent = Agent::start(&world, "spool", &[]).await;
    let (mut worker, lines) = (agent.worker().await, chain("a", 9, 1));
    worker.send(&lines[..3], "saved").await;
    world.program().ok(&["close", "t"]).await;
    worker.fails(&lines[3..5], "closed").await;
    worker.fails(&lines[3..4], "closed").await;
    agent.end(Signal::SIGKILL).await;
    agent.run().await;
    agent.worker().await.send(&lines[..3], "saved").await;
    agent.worker().await.fails(&lines[4..6], "closed").await;
    let kept = refused(&agent.spool)
        .into_iter()
        .map(|kept| serde_json::from_str(kept["line"].as_str().unwrap()).unwrap());
    assert_eq!(kept.collect::<Vec<Value>>(), [3, 4, 3, 4, 5].map(|number| lines[number].clone()));
    assert_tree(&world, &lines[..3]).await;
    agent.end(Signal::SIGKILL).await;
    world.program().ok(&["prune", "t", "--keep", "log", "--yes"]).await;
    agent.run().await;
    agent.worker().await.fails(&lines[6..7], "closed").await;
    assert_eq!((refused(&agent.spool).len(), agent.metric("lost_nodes_total").await), (6, 0));
}

#[tokio::test]
async fn each_of_two_waits_in_flight_reports_its_own_refusals() {
    let world = world().await;
    let agent = Agent::start(&world, "spool", &[]).await;
    let mut worker = agent.worker().await;
    worker.send(&[line("root", None)], "saved").await;
    world.program().ok(&["close", "t"]).await;
    // The first line gets its number last.
    let (wait, root) = (json!({"wait": "saved"}), Some("root"));
    let lines =
        [line("child", Some("parent")), wait.clone(), line("other", root), line("parent", root), wait];
    worker.write(text_of(&lines)).await;
    for refusals in [1, 2] {
        assert_eq!(worker.answer().await.unwrap()["refused"], refusals);
    }
}

#[tokio::test]
async fn a_late_parent_fails_the_wait_and_only_the_user_gives_its_children_up() {
    let world = world().await;
    let mut agent = Agent::start(&world, "piped", &["--parent-wait", "0s"]).await;
    let mut worker = agent.worker().await;
    let lines = [line("child", Some("late")), line("late", None)];
    let answer = worker.try_send(&lines[..1], "saved").await.unwrap();
    assert!(
        answer["refused"] == 0 && answer["error"].as_str().unwrap().contains("\"late\" has not come"),
        "{answer}"
    );
    worker.send(&lines[1..], "saved").await;

    let zeros = json!({"kind": "memory", "time": 1, "body_base64": "A".repeat(4 << 20)});
    let stray = json!({"key": "stray", "parent_key": "typo", "events": [zeros, zeros]});
    worker.send(std::slice::from_ref(&stray), "spooled").await;
    agent.end(Signal::SIGKILL).await;
    let ended = pipe(&world, "", &["--parent-wait", "0s"]).await;
    assert!(ended.code == Some(75) && ended.stderr.contains("such as \"typo\""), "{}", ended.stderr);
    assert!(refused(&agent.spool).is_empty());
    for status in [1, 0] {
        assert_eq!(pipe(&world, "", &["--parent-wait", "0s", "--refuse-overdue"]).await.code, Some(status));
    }
    // As text it would be too long to be sent again.
    assert!(refused(&agent.spool)[0]["line"].as_str().unwrap().len() == stray.to_string().len());
    assert_tree(&world, &lines).await;
}
