//! The spool: full, torn, damaged, shared, or of a tree that has changed.

use super::*;

fn last_segment(spool: &Path) -> PathBuf {
    let paths = fs::read_dir(spool).unwrap().map(|file| file.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "spool")).max().unwrap()
}

const INDEX: [&str; 2] = ["index.0", "index.1"];

async fn assert_stops(world: &World, cause: &str) {
    let ended = pipe(world, "", &[]).await;
    assert!(ended.code == Some(1) && ended.stderr.contains(cause), "{cause}: {}", ended.stderr);
}

#[tokio::test]
async fn a_full_spool_blocks_its_writers_until_the_outage_ends() {
    let mut world = world().await;
    begin_outage(&mut world).await;
    let mut agent = Agent::start(&world, "spool", &["--spool-size", "1MiB"]).await;
    let (mut worker, lines) = (agent.worker().await, chain("a", 8000, 1000));
    tokio::join!(worker.send(&lines, "saved"), async {
        agent.until("spool_full", 1).await;
        eventually("it says so", async || agent.log().contains("the spool is full")).await;
        assert!(agent.metric("spool_bytes").await < 3 << 19 && agent.metric("backlog_nodes").await > 900);
        assert_eq!(agent.metric("cluster_failing").await, 1);
        end_outage(&mut world).await;
    });
    // Their segments are gone, but their keys are not.
    agent.end(Signal::SIGKILL).await;
    agent.run().await;
    agent.worker().await.send(&lines, "saved").await;
    assert_eq!(agent.metric("repeated_lines_total").await, 8000);
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_disk_that_has_filled_in_an_outage_empties_by_itself() {
    let mut world = world().await;
    let mut agent = Agent::new(&world, "spool", &["--window", "10000"]).on_faulty_disk().await;
    agent.set_disk_size(6 << 20);
    begin_outage(&mut world).await;
    let lines = [vec![line("waits", Some("a-0"))], chain("a", 3000, 5000)].concat();
    let mut worker = agent.worker().await;
    tokio::select! {
        () = worker.send(&lines, "spooled") => panic!("they do not fit"),
        () = agent.until("spool_full", 1) => {}
    }
    eventually("it says so", async || agent.log().contains("No space left")).await;
    agent.end(Signal::SIGKILL).await;
    agent.set_disk_size(
        fs::read_dir(&agent.spool).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum(),
    );
    agent.run().await;
    end_outage(&mut world).await;
    agent.worker().await.send(&lines, "saved").await;
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_torn_last_record_is_dropped_and_other_damage_stops_the_agent() {
    let mut world = world().await;
    begin_outage(&mut world).await;
    let mut agent = Agent::start(&world, "piped", &[]).await;
    let (mut worker, lines) = (agent.worker().await, chain("a", 3, 1));
    worker.send(&lines[..1], "spooled").await;
    let first_record = fs::metadata(last_segment(&agent.spool)).unwrap().len() as usize;
    // A record can be torn only before the index has it.
    let index = INDEX.map(|name| agent.spool.join(name)).map(|path| (fs::read(&path).unwrap(), path));
    worker.send(&lines[1..2], "spooled").await;
    assert_eq!(agent.end(Signal::SIGTERM).await, Some(75), "{}", agent.log());
    end_outage(&mut world).await;
    let path = last_segment(&agent.spool);
    let whole = fs::read(&path).unwrap();
    for place in 0..first_record {
        let mut damaged = whole.clone();
        damaged[place] ^= 1;
        fs::write(&path, &damaged).unwrap();
        let ended = pipe(&world, "", &[]).await;
        assert!(ended.code == Some(1) && ended.stderr.contains("is damaged at byte 0"), "{}", ended.stderr);
        assert_eq!(fs::read(&path).unwrap(), damaged);
    }
    for length in first_record..whole.len() {
        index.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        fs::write(&path, [&whole[..length], &vec![0; length % 2 * 100]].concat()).unwrap();
        assert_eq!(pipe(&world, "", &[]).await.code, Some(0));
    }
    assert_tree(&world, &lines[..1]).await;
    assert_eq!(pipe(&world, text_of(&lines), &[]).await.code, Some(0));
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_spool_that_lacks_unsaved_records_before_its_last_file_stops_the_agent() {
    let mut world = world().await;
    begin_outage(&mut world).await;
    let mut agent = Agent::start(&world, "piped", &["--spool-size", "1MiB"]).await;
    let (mut worker, mut files) = (agent.worker().await, Vec::new());
    // Each fills a file.
    let lines = ["a", "b", "c"].map(|name| chain(name, 1, 140_000));
    for root in &lines {
        worker.send(root, "spooled").await;
        files.push(last_segment(&agent.spool));
    }
    agent.end(Signal::SIGKILL).await;
    end_outage(&mut world).await;
    for (path, is_removed) in [(&files[1], false), (&files[1], true), (&files[0], true)] {
        let whole = fs::read(path).unwrap();
        if is_removed { fs::remove_file(path) } else { fs::write(path, "") }.unwrap();
        let ended = pipe(&world, "", &[]).await;
        assert!(ended.code == Some(1) && ended.stderr.contains("nothing was changed"), "{}", ended.stderr);
        fs::write(path, whole).unwrap();
    }
    assert_eq!(pipe(&world, "", &[]).await.code, Some(0));
    assert_tree(&world, &lines.concat()).await;
}

#[tokio::test]
async fn any_lost_file_stops_an_agent_that_has_had_a_stream() {
    let mut world = world().await;
    let mut agent = Agent::start(&world, "piped", &["--spool-size", "1MiB"]).await;
    let (mut worker, mut files) = (agent.worker().await, Vec::new());
    // Each fills a file. The first is removed in its turn, and the third has only a node that waits.
    let mut lines = ["saved", "a", "waits", "b", "c"].map(|name| chain(name, 1, 140_000).remove(0));
    lines[2]["parent_key"] = "late".into();
    worker.send(&lines[..1], "saved").await;
    begin_outage(&mut world).await;
    for line in lines[1..].chunks(1) {
        worker.send(line, "spooled").await;
        files.push(last_segment(&agent.spool));
    }
    agent.end(Signal::SIGKILL).await;
    end_outage(&mut world).await;
    let (late, aside) = ([line("late", None)], world.dir.path().join("aside"));
    for path in files.iter().rev() {
        fs::rename(path, &aside).unwrap();
        let ended = pipe(&world, text_of(&late), &[]).await;
        assert!(ended.code == Some(1) && ended.stderr.contains("is missing"), "{}", ended.stderr);
        fs::rename(&aside, path).unwrap();
    }
    // No number shows that this record is gone.
    let whole = fs::read(&files[1]).unwrap();
    fs::write(&files[1], "").unwrap();
    assert_stops(&world, "before its last is cut off").await;
    fs::write(&files[1], whole).unwrap();
    // The manual's way to give up a file and those after it.
    fs::remove_file(&files[3]).unwrap();
    assert_eq!(pipe(&world, text_of(&late), &["--accept-loss"]).await.code, Some(0));
    assert_tree(&world, &[&lines[..4], &late].concat()).await;
}

/// A spool of two confirmed records in one file. Returns that file, its bytes, and where its first record ends.
async fn two_unsaved_records(world: &mut World, lines: &[Value]) -> (PathBuf, Vec<u8>, usize) {
    begin_outage(world).await;
    let mut agent = Agent::start(world, "piped", &[]).await;
    let (mut worker, path) = (agent.worker().await, last_segment(&agent.spool));
    worker.send(&lines[..1], "spooled").await;
    let first_record = fs::read(&path).unwrap().len();
    worker.send(&lines[1..], "spooled").await;
    agent.end(Signal::SIGKILL).await;
    end_outage(world).await;
    (path.clone(), fs::read(path).unwrap(), first_record)
}

#[tokio::test]
async fn a_confirmed_last_record_that_is_cut_off_or_damaged_stops_the_agent() {
    let (mut world, lines) = (world().await, chain("a", 2, 1));
    let (path, whole, first_record) = two_unsaved_records(&mut world, &lines).await;
    let mut damaged = whole.clone();
    *damaged.last_mut().unwrap() ^= 1;
    for bytes in [&[][..], &whole[..first_record], &whole[..whole.len() - 1], &damaged] {
        fs::write(&path, bytes).unwrap();
        assert_stops(&world, "is cut off or damaged").await;
        assert_eq!(fs::read(&path).unwrap(), bytes);
    }
    assert_eq!(pipe(&world, "", &["--accept-loss"]).await.code, Some(0));
    assert_tree(&world, &lines[..1]).await;
    assert_eq!(pipe(&world, text_of(&lines), &[]).await.code, Some(0));
    assert_tree(&world, &lines).await;
}

/// New nodes get the numbers of the lost ones, which the old stream has saved.
#[tokio::test]
async fn lines_that_follow_an_accepted_loss_are_not_taken_for_the_lost_ones() {
    let (mut world, old, new) = (world().await, chain("a", 2, 1), chain("b", 2, 1));
    let (path, whole, first_record) = two_unsaved_records(&mut world, &old).await;
    assert_eq!(pipe(&world, "", &[]).await.code, Some(0));
    fs::write(&path, &whole[..first_record]).unwrap();

    begin_outage(&mut world).await;
    let mut agent = Agent::start(&world, "piped", &["--accept-loss"]).await;
    agent.worker().await.send(&new[..1], "spooled").await;
    agent.end(Signal::SIGKILL).await;
    end_outage(&mut world).await;
    assert_eq!(pipe(&world, text_of(&new[1..]), &[]).await.code, Some(0));
    assert_tree(&world, &[old, new].concat()).await;
}

#[tokio::test]
async fn a_file_that_is_lost_together_with_others_stops_the_agent() {
    let (mut world, lines) = (world().await, chain("a", 2, 1));
    let (path, ..) = two_unsaved_records(&mut world, &lines).await;
    let (spool, segment) = (path.parent().unwrap(), path.file_name().unwrap().to_str().unwrap());
    let files = fs::read_dir(spool).unwrap().map(|file| file.unwrap().path());
    let files = Vec::from_iter(files.map(|path| (fs::read(&path).unwrap(), path)));
    for lost in ["index", "index.0", "index.1", "streams"] {
        for (_, path) in &files {
            let name = path.file_name().unwrap().to_str().unwrap();
            if name == segment || name.starts_with(lost) {
                fs::remove_file(path).unwrap();
            }
        }
        for _ in 0..2 {
            assert_stops(&world, lost).await;
        }
        files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    }
    // A crash may tear either file of the index.
    for torn in INDEX {
        fs::write(spool.join(torn), [0; 4096]).unwrap();
        assert_eq!(pipe(&world, "", &[]).await.code, Some(0));
    }
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_stop_that_leaves_a_connection_unaccepted_does_not_say_that_the_spool_has_its_lines() {
    const CONNECTIONS: usize = 4096;
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let mut world = world().await;
    begin_outage(&mut world).await;
    let (mut agent, mut workers) = (Agent::start(&world, "spool", &[]).await, Vec::new());
    for number in 0..=CONNECTIONS {
        // The queue of waiting connections may be short.
        if number % 64 == 0 {
            agent.until("connections", number as u64).await;
        }
        let mut worker = agent.worker().await;
        worker.write(format!("{}\n{{\"wait\": \"saved\"}}\n", line(&number.to_string(), None))).await;
        workers.push(worker);
    }
    agent.until("taken_nodes_total", CONNECTIONS as u64).await;
    assert_eq!(agent.end(Signal::SIGTERM).await, Some(1), "{}", agent.log());
    assert!(agent.log().contains("must send their unconfirmed lines again"), "{}", agent.log());
}

/// The connection is blocked by its unanswered waits, so its last lines are still in the socket.
#[tokio::test]
async fn a_stop_that_leaves_lines_unread_does_not_say_that_the_spool_has_them() {
    let mut world = world().await;
    begin_outage(&mut world).await;
    let mut agent = Agent::start(&world, "spool", &[]).await;
    let mut worker = agent.worker().await;
    let with_wait = |line: &Value| format!("{line}\n{{\"wait\": \"saved\"}}\n");
    worker.write(String::from_iter(chain("a", 1100, 1).iter().map(with_wait))).await;
    assert_eq!(agent.end(Signal::SIGTERM).await, Some(1), "{}", agent.log());
    assert!(agent.log().contains("must send their unconfirmed lines again"), "{}", agent.log());
}

#[tokio::test]
async fn a_spool_and_a_socket_belong_to_one_agent_and_one_tree() {
    let world = world().await;
    let (mut agent, program) = (Agent::start(&world, "spool", &[]).await, world.program());
    world.write("file", "mine");
    program.fails(&["agent", "t", "--spool", "spool"], 1, &["another agent"]).await;
    program.fails(&["agent", "t", "--spool", "other", "--socket", "spool.sock"], 1, &["listens on it"]).await;
    program
        .fails(&["agent", "t", "--spool", "other", "--socket", "file"], 1, &["a file is in its place"])
        .await;
    let mut worker = agent.worker().await;
    worker.send(&[line("a", None)], "saved").await;
    program.ok(&["drop", "t", "--yes"]).await;
    world.http().open("t").await;
    worker.fails(&[line("b", Some("a"))], "belongs to an earlier tree").await;
    agent.end(Signal::SIGKILL).await;
    program.fails(&["agent", "u", "--spool", "spool"], 1, &["belongs to the tree t"]).await;
    program.fails(&["agent", "t", "--spool", "spool", "--window", "9"], 1, &["--window 2000000"]).await;
    program.fails(&["agent", "t", "--spool", "spool"], 1, &["belongs to an earlier tree"]).await;
    assert_tree(&world, &[]).await;
}

#[tokio::test]
async fn after_a_restore_only_the_children_of_lost_nodes_are_refused() {
    let mut world = world().await;
    let (bucket, program) = (world.cluster.bucket(), world.program());
    let administer = async |verb, store: &str| {
        let mut command = program.command(&[verb, "t", "--store", store, "--endpoint", &bucket.endpoint]);
        let backups = format!("{}/kept", bucket.store);
        command.args(["--backups", &backups, "--backups-endpoint", &bucket.endpoint]);
        succeed(command.envs(bucket.credentials())).await
    };
    let mut agent = Agent::start(&world, "spool", &[]).await;
    let (mut worker, mut lines) = (agent.worker().await, chain("a", 6, 1));
    worker.send(&lines[..2], "saved").await;
    administer("backup", &bucket.store).await;
    worker.send(&lines[2..4], "saved").await;
    // The restored tree will not know this stream at all.
    agent.end(Signal::SIGTERM).await;
    agent.run().await;
    let mut worker = agent.worker().await;
    assert_eq!(pipe(&world, text_of(&[line("remote", None)]), &[]).await.code, Some(0));
    worker.send(&[lines[4].clone(), line("x", Some("remote"))], "saved").await;

    begin_outage(&mut world).await;
    let spooled = [
        lines[5].clone(),
        line("b", Some("a-1")),
        line("y", Some("remote")),
        line("z", Some("y")),
        line("c", Some("b")),
    ];
    worker.send(&spooled, "spooled").await;
    let restored = rootline_local::Bucket { store: format!("{}/restored", bucket.store), ..bucket.clone() };
    administer("restore", &restored.store).await;
    let address = world.cluster.url().trim_start_matches("http://");
    let mut node = program.command(&["serve", "--role", "ingest", "--listen", address]);
    node.args(["--store", &restored.store, "--endpoint", &bucket.endpoint]).envs(bucket.credentials());
    let _node = node.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();

    worker.fails(&[], "the tree has lost it").await;
    let survivors = [spooled[1].clone(), spooled[4].clone()];
    assert_tree(&world, &[&lines[..2], &survivors].concat()).await;
    assert_eq!((refused(&agent.spool).len(), agent.metric("lost_nodes_total").await), (3, 4));
    // Lost and refused lines are no repeats.
    lines.extend(survivors);
    worker.send(&lines, "saved").await;
    assert_tree(&world, &lines).await;
}

fn copy_spool(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[tokio::test]
async fn a_spool_that_has_gone_back_behind_its_stream_stops_the_agent() {
    let (world, lines) = (world().await, chain("a", 3, 1));
    let (mut agent, copy) = (Agent::start(&world, "piped", &[]).await, world.dir.path().join("copy"));
    agent.worker().await.send(&lines[..1], "saved").await;
    copy_spool(&agent.spool, &copy);
    agent.worker().await.send(&lines[1..2], "saved").await;
    agent.end(Signal::SIGKILL).await;
    copy_spool(&copy, &agent.spool);
    for _ in 0..2 {
        assert_stops(&world, "has gone back").await;
    }
    assert_eq!(pipe(&world, text_of(&lines[2..]), &["--accept-loss"]).await.code, Some(0));
    assert_eq!(pipe(&world, "", &[]).await.code, Some(0));
    assert_tree(&world, &lines).await;
}

/// The copy's stream has ended just where the copy says.
#[tokio::test]
async fn a_spool_that_has_gone_back_past_a_start_stops_the_agent() {
    let (world, lines) = (world().await, chain("a", 3, 1));
    let (spool, copy) = (world.dir.path().join("piped"), world.dir.path().join("copy"));
    assert_eq!(pipe(&world, text_of(&lines[..1]), &[]).await.code, Some(0));
    copy_spool(&spool, &copy);
    assert_eq!(pipe(&world, text_of(&lines[1..2]), &[]).await.code, Some(0));
    copy_spool(&copy, &spool);
    for _ in 0..2 {
        assert_stops(&world, "has run on a later copy").await;
    }
    assert_eq!(pipe(&world, text_of(&lines[2..]), &["--accept-loss"]).await.code, Some(0));
    assert_eq!(pipe(&world, "", &[]).await.code, Some(0));
    assert_tree(&world, &lines).await;
}

#[tokio::test]
async fn a_window_that_lacks_keys_stops_the_agent() {
    let (world, lines) = (world().await, chain("a", 3, 140_000));
    // Each fills a file, which is removed in its turn.
    for line in lines.chunks(1) {
        assert_eq!(pipe(&world, text_of(line), &["--spool-size", "1MiB"]).await.code, Some(0));
    }
    let path = world.dir.path().join("piped/window");
    let whole = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    for _ in 0..2 {
        assert_stops(&world, "window is missing").await;
    }
    for bytes in [whole[..32].to_vec(), [&[!whole[0]], &whole[1..]].concat(), vec![0; whole.len()]] {
        fs::write(&path, bytes).unwrap();
        assert_stops(&world, "window is cut off or damaged").await;
    }
    for options in [&["--accept-loss"][..], &[]] {
        assert_eq!(pipe(&world, "", options).await.code, Some(0));
    }
}

#[tokio::test]
async fn a_damaged_last_record_shows_although_either_index_is_damaged_too() {
    let (mut world, lines) = (world().await, chain("a", 2, 1));
    let (path, whole, _) = two_unsaved_records(&mut world, &lines).await;
    fs::write(&path, &whole[..whole.len() - 1]).unwrap();
    for index in INDEX.map(|name| path.with_file_name(name)) {
        let sound = fs::read(&index).unwrap();
        fs::write(&index, [0; 4096]).unwrap();
        assert_stops(&world, "is cut off or damaged").await;
        fs::write(&index, sound).unwrap();
    }
}

#[tokio::test]
async fn a_spool_that_has_reached_its_tree_starts_behind_a_gateway_without_nodes() {
    let (world, lines) = (world().await, chain("a", 2, 1));
    assert_eq!(pipe(&world, text_of(&lines[..1]), &[]).await.code, Some(0));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new()).into_future());
    let mut agent = Agent::start(&world, "piped", &["--url", &url]).await;
    agent.worker().await.send(&lines[1..], "spooled").await;
    agent.end(Signal::SIGKILL).await;
    world.program().fails(&["agent", "t", "--spool", "new", "--url", &url], 1, &["404"]).await;
}

/// `unsent` has never reached a cluster, and has struck a circle. `in-use` has had two streams, and has removed a file
/// with the node `old` and one without a key.
#[tokio::test]
async fn spools_of_0_10_0_open_whole() {
    let mut world = world().await;
    for name in ["unsent", "in-use"] {
        let fixtures = Path::new(CRATES).join("cli/tests/e2e/agent/spools-0.10.0");
        copy_spool(&fixtures.join(name), &world.dir.path().join(name));
    }
    let mut agent = Agent::start(&world, "unsent", &["--window", "16"]).await;
    let late = line("late", None);
    agent.worker().await.send(&[line("root", None), late.clone()], "saved").await;
    assert_eq!(agent.end(Signal::SIGTERM).await, Some(0), "{}", agent.log());
    let below = [("parent", "root"), ("child", "parent"), ("waits", "late")]
        .map(|(key, parent)| line(key, Some(parent)));
    assert_tree(&world, &[&[line("root", None), late][..], &below].concat()).await;

    begin_outage(&mut world).await;
    let mut agent = Agent::new(&world, "in-use", &["--window", "16"]);
    for _ in 0..2 {
        agent.run().await;
        let others = ["old", "saved", "unsaved", "waits"].map(|key| json!({"key": key}));
        assert_eq!(agent.worker().await.try_send(&others, "spooled").await.unwrap()["refused"], 4);
        agent.until("backlog_nodes", 2).await;
        agent.end(Signal::SIGKILL).await;
    }
}
