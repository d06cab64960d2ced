//! `rootline up` and `rootline demo`.

use std::collections::BTreeSet;
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::path::Path;
use std::process::Stdio;

use nix::sys::signal::{kill, killpg};
use nix::unistd::{Pid, getsid};
use rootline_local::{ClusterFile, Port, Process, Role, Signal};
use tokio::process::Child;

use crate::support::{Http, Program, chain, eventually};

/// A running `rootline up`, which takes its processes along even if a test fails.
struct Up {
    child: Child,
    processes: Vec<Process>,
}

impl Up {
    /// `data` is relative to `dir`.
    async fn start(dir: &Path, options: &[&str]) -> Up {
        let args = [&["up", "--dir", "data", "--store-profile", "instant"], options].concat();
        let (data, stale) = (dir.join("data"), ClusterFile::read(&dir.join("data")).ok());
        let mut child = Program::new("", dir).command(&args).process_group(0).spawn().unwrap();
        let is_new = |file: &ClusterFile| {
            stale.as_ref().is_none_or(|old| old.processes[0].pid != file.processes[0].pid)
        };
        eventually("cluster.json is written", async || {
            assert!(child.try_wait().unwrap().is_none(), "up ended");
            ClusterFile::read(&data).is_ok_and(|file| is_new(&file))
        })
        .await;
        Up { child, processes: ClusterFile::read(&data).unwrap().processes }
    }

    fn with_role(&self, role: Role) -> Vec<Process> {
        self.processes.iter().filter(|process| process.role == role).cloned().collect()
    }

    fn http(&self) -> Http {
        Http::new(&self.with_role(Role::Query)[0].url)
    }

    fn pid(&self) -> Pid {
        Pid::from_raw(self.child.id().unwrap() as i32)
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        for process in self.processes.iter().filter(|process| is_listening(process)) {
            process.signal(Signal::SIGKILL).ok();
        }
    }
}

fn is_listening(process: &Process) -> bool {
    TcpStream::connect(process.url.trim_start_matches("http://")).is_ok()
}

#[tokio::test]
async fn up_serves_until_interrupted_and_the_folder_keeps_the_data() {
    let dir = tempfile::tempdir().unwrap();
    let mut up = Up::start(dir.path(), &["--port", "0"]).await;
    let counts = [Role::Store, Role::Ingest, Role::Query, Role::Compact].map(|role| up.with_role(role).len());
    assert_eq!(counts, [1, 2, 2, 2]);
    for process in &up.processes {
        assert!(process.is_serving().await);
    }
    assert_eq!(dir.path().join("data/logs").read_dir().unwrap().count(), 7);
    let first = up.http().open("t").await;
    up.http().append("t", &chain(first..first + 9, None)).await.assert_ok();
    Program::new("", dir.path())
        .fails(&["up", "--dir", "data", "--port", "0"], 1, &["is running in data"])
        .await;
    assert!(dir.path().join("data/cluster.json").exists());

    // As a terminal sends Ctrl-C: to the whole group.
    killpg(up.pid(), Signal::SIGINT).unwrap();
    assert!(up.child.wait().await.unwrap().success());
    assert!(!up.processes.iter().any(is_listening));

    let mut up = Up::start(dir.path(), &["--port", "0", "--ingest", "1", "--compact", "0"]).await;
    assert_eq!(up.processes.len(), 4);
    up.http().assert_path("t", first..first + 9).await;
    kill(up.pid(), Signal::SIGTERM).unwrap();
    assert!(up.child.wait().await.unwrap().success());
    assert!(!up.processes.iter().any(is_listening));
}

#[tokio::test]
async fn a_dead_process_stays_dead_until_its_recorded_command_is_run() {
    let dir = tempfile::tempdir().unwrap();
    let mut up =
        Up::start(dir.path(), &["--port", "0", "--ingest", "1", "--query", "1", "--compact", "0"]).await;
    let first = up.http().open("t").await;
    up.http().append("t", &chain(first..first + 9, None)).await.assert_ok();
    for process in &up.processes {
        process.signal(Signal::SIGKILL).unwrap();
        eventually("up has reaped the process", async || process.signal(Signal::SIGKILL).is_err()).await;
    }
    assert!(up.child.try_wait().unwrap().is_none());
    assert!(!up.processes.iter().any(is_listening));

    let mut restarted = Vec::new();
    for process in &up.processes {
        let mut command = tokio::process::Command::new(&process.command[0]);
        command.args(&process.command[1..]).env_clear().envs(&process.env).current_dir("/");
        restarted
            .push(command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap());
        eventually("the process serves again", async || process.is_serving().await).await;
    }
    up.http().append("t", &chain(first + 9..first + 10, Some(first + 8))).await.assert_ok();
    up.http().assert_path("t", first..first + 10).await;
}

#[tokio::test]
async fn processes_outlive_a_killed_up_and_the_folder_opens_once_they_are_gone() {
    let dir = tempfile::tempdir().unwrap();
    let options = ["--port", "0", "--ingest", "1", "--query", "1", "--compact", "1"];
    let mut up = Up::start(dir.path(), &options).await;
    let group = up.pid();
    up.child.kill().await.unwrap();
    let first = up.http().open("t").await;
    up.http().append("t", &chain(first..first + 9, None)).await.assert_ok();
    let advice = format!("kill {}", up.processes[0].pid);
    Program::new("", dir.path()).fails(&["up", "--dir", "data", "--port", "0"], 1, &[&advice]).await;

    killpg(group, Signal::SIGKILL).unwrap();
    Up::start(dir.path(), &options).await.http().assert_path("t", first..first + 9).await;
}

#[tokio::test]
async fn the_store_and_ingest_nodes_have_their_own_sessions_and_still_end_with_the_group() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path(), &["--port", "0", "--query", "1", "--compact", "1"]).await;
    for process in &up.processes {
        let pid = Pid::from_raw(process.pid as i32);
        assert_eq!(getsid(Some(pid)) == Ok(pid), matches!(process.role, Role::Store | Role::Ingest));
    }
    killpg(up.pid(), Signal::SIGKILL).unwrap();
    eventually("every process has ended", async || !up.processes.iter().any(is_listening)).await;
}

#[tokio::test]
async fn the_given_port_serves_clients_and_a_taken_one_is_named() {
    let dir = tempfile::tempdir().unwrap();
    // Claimed as `Port::any` does, so that the other tests' clusters keep off them.
    let (port, _claims) = loop {
        let first = Port::any().unwrap();
        let next = [1, 2].map(|offset| UdpSocket::bind(("127.0.0.1", first.number + offset)));
        if next.iter().all(Result::is_ok) && Port::several(first.number, 3).is_ok() {
            break (first.number, (first, next));
        }
    };
    let options =
        ["--port", &port.to_string(), "--ingest", "1", "--query", "1", "--compact", "0", "--memory", "1GiB"];
    let taken = TcpListener::bind(("127.0.0.1", port + 1)).unwrap();
    let args = [&["up", "--dir", "data"], &options[..]].concat();
    Program::new("", dir.path()).fails(&args, 1, &[&format!("port {}", port + 1), "--port"]).await;
    drop(taken);
    eventually("the port is free", async || Port::several(port, 3).is_ok()).await;

    let up = Up::start(dir.path(), &options).await;
    assert_eq!(up.http().url, format!("http://127.0.0.1:{port}"));
    assert!(up.with_role(Role::Ingest)[0].command.ends_with(&["--memory".into(), "1GiB".into()]));
}

#[tokio::test]
async fn the_demo_finds_its_planted_bugs_and_cleans_up() {
    let dir = tempfile::tempdir().unwrap();
    let child = Program::new("", dir.path()).command(&["demo"]).process_group(0).spawn().unwrap();
    let group = Pid::from_raw(child.id().unwrap() as i32);
    let output = child.wait_with_output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let text = String::from_utf8(output.stdout).unwrap();
    let [_, bugs, lost, torn, path] = Vec::from_iter(text.split("\n$ rootline "))[..] else {
        panic!("{text}")
    };
    assert!(bugs.contains("lost writes: N of N") && bugs.contains("torn snapshot at entry N"), "{text}");
    let causes = |report: &str| {
        let numbered = report.lines().filter_map(|line| line.split_once(". ")).filter(|(n, _)| n.len() == 1);
        let events =
            |line: &str| BTreeSet::from_iter(line.replace(", then ", " + ").split(" + ").map(String::from));
        BTreeSet::from_iter(numbered.map(|(_, line)| Vec::from_iter(events(line)).join(" + ")))
    };
    let planted = ["election_timeout + partition node=N", "power_loss node=N + slow_disk node=N"];
    assert_eq!(Vec::from_iter(causes(lost)), planted, "{text}");
    assert_eq!(Vec::from_iter(causes(torn)), ["disk_full node=N"], "{text}");
    let rows = path.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    let events: Vec<(u32, &str)> =
        rows.filter_map(|row| Some((row.first()?.parse().ok()?, row[2]))).collect();
    assert!(events.is_sorted_by_key(|(depth, _)| depth), "{text}");
    let [(_, "fault"), .., (depth, "crash")] = events[..] else { panic!("{text}") };
    assert!(bugs.lines().any(|bug| bug.split_whitespace().nth(5) == Some(&depth.to_string())), "{text}");
    assert!(lost.contains("on the same target") && path.contains("lost writes"), "{text}");
    assert!(killpg(group, None).is_err(), "a process is left");
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}
