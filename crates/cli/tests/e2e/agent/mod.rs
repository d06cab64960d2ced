//! `rootline agent`, as its workers and its operator see it.

mod answers;
mod examples;
mod faults;
mod limits;
mod lines;
mod losses;
mod restores;
mod spools;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::{fs, io};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rootline_local::Role;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::support::{Ended, Http, PATIENCE, World, eventually};

const CRATES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/..");

/// `ROOTLINE_AGENT_SEED` picks another.
fn seed() -> u64 {
    std::env::var("ROOTLINE_AGENT_SEED").map_or(1, |seed| seed.parse().unwrap())
}

async fn world() -> World {
    World::with(|config| (config.ingest, config.query, config.compact) = (1, 0, 0)).await
}

async fn begin_outage(world: &mut World) {
    world.cluster.kill(world.cluster.indexes(Role::Ingest)[0]).await.unwrap();
}

async fn end_outage(world: &mut World) {
    world.cluster.restart(world.cluster.indexes(Role::Ingest)[0]).await.unwrap();
}

fn line(key: &str, parent: Option<&str>) -> Value {
    json!({"key": key, "parent_key": parent, "events": [{"kind": "log", "time": 12, "body": format!("at {key}")}]})
}

/// The nodes `name-0` and so on, with bodies of this size.
fn chain(name: &str, nodes: usize, bytes: usize) -> Vec<Value> {
    let key = |number| format!("{name}-{number}");
    let events = json!([{"kind": "log", "time": 1, "body": "x".repeat(bytes)}]);
    Vec::from_iter(
        (0..nodes).map(|n| json!({"key": key(n), "parent_key": n.checked_sub(1).map(key), "events": events})),
    )
}

fn text_of(lines: &[Value]) -> String {
    lines.iter().map(|line| format!("{line}\n")).collect()
}

/// The nodes of the tree `t`, as lines.
async fn saved_lines(world: &World) -> Vec<Value> {
    let export = world.http().get("t/export").await;
    let nodes = export["nodes"].as_array().unwrap();
    let keys = BTreeMap::from_iter(nodes.iter().map(|node| (node["id"].as_str(), &node["key"])));
    let line = |node: &Value| json!({"key": node["key"], "parent_key": keys.get(&node["parent"].as_str()), "events": node["events"]});
    nodes.iter().map(line).collect()
}

/// The tree has these nodes, each once, and no other.
async fn assert_tree(world: &World, lines: &[Value]) {
    let mut surplus = BTreeMap::<String, i32>::new();
    saved_lines(world).await.iter().for_each(|line| *surplus.entry(line.to_string()).or_default() += 1);
    lines.iter().for_each(|line| *surplus.entry(line.to_string()).or_default() -= 1);
    surplus.retain(|_, count| *count != 0);
    assert!(surplus.is_empty(), "{} differ: {:.2000}", surplus.len(), format!("{surplus:?}"));
}

/// Runs an agent with the spool `piped` on this input.
async fn pipe(world: &World, input: impl AsRef<[u8]>, options: &[&str]) -> Ended {
    world.write("input", input);
    let mut command = world.program().command(&["agent", "t", "--spool", "piped"]);
    Ended::of(command.args(options).stdin(fs::File::open(world.dir.path().join("input")).unwrap())).await
}

fn refused(spool: &Path) -> Vec<Value> {
    let text = fs::read_to_string(spool.join("refused.jsonl")).unwrap_or_default();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

async fn succeed(command: &mut Command) -> String {
    let ended = Ended::of(command).await;
    assert_eq!(ended.code, Some(0), "{command:?}: {}", ended.stderr);
    ended.stdout
}

struct Agent {
    command: Command,
    child: Option<Child>,
    spool: PathBuf,
    socket: PathBuf,
}

impl Agent {
    fn new(world: &World, name: &str, options: &[&str]) -> Agent {
        let spool = world.dir.path().canonicalize().unwrap().join(name);
        let socket = spool.with_extension("sock");
        let mut command = world.program().command(&["agent", "t", "--metrics", "127.0.0.1:0"]);
        command.arg("--spool").arg(&spool).arg("--socket").arg(&socket).args(options).stdout(Stdio::null());
        Agent { command, child: None, spool, socket }
    }

    async fn start(world: &World, name: &str, options: &[&str]) -> Agent {
        let mut agent = Agent::new(world, name, options);
        agent.run().await;
        agent
    }

    /// Puts its spool on the disk of `faulty_disk.c`.
    async fn on_faulty_disk(mut self) -> Agent {
        let (library, source) = (self.spool.with_extension("so"), "cli/tests/e2e/agent/faulty_disk.c");
        succeed(
            Command::new("cc").current_dir(CRATES).args(["-shared", "-fPIC", source, "-o"]).arg(&library),
        )
        .await;
        fs::create_dir(self.spool.with_extension("synced")).unwrap();
        self.command.env("LD_PRELOAD", library).env("DISK", &self.spool);
        self.run().await;
        self
    }

    fn set_disk_size(&self, bytes: u64) {
        fs::write(self.spool.with_extension("size"), bytes.to_string()).unwrap();
    }

    async fn run(&mut self) {
        let log = fs::File::create(self.spool.with_extension("log")).unwrap();
        self.child = Some(self.command.stderr(log).spawn().unwrap());
        eventually("the agent listens", async || {
            assert!(self.child.as_mut().unwrap().try_wait().unwrap().is_none(), "{}", self.log());
            self.log().contains("listening on")
        })
        .await;
    }

    fn log(&self) -> String {
        fs::read_to_string(self.spool.with_extension("log")).unwrap()
    }

    fn signal(&mut self, signal: Signal) {
        let child = self.child.as_mut().unwrap();
        match (child.try_wait().unwrap(), child.id()) {
            (None, Some(id)) => kill(Pid::from_raw(id as i32), signal).unwrap(),
            _ => panic!("it has ended: {}", self.log()),
        }
    }

    async fn end(&mut self, signal: Signal) -> Option<i32> {
        self.signal(signal);
        timeout(PATIENCE, self.child.take().unwrap().wait()).await.unwrap().unwrap().code()
    }

    async fn metric(&self, name: &str) -> u64 {
        let log = self.log();
        let url = log.split_whitespace().find_map(|word| word.strip_suffix("/metrics")).unwrap();
        let http = Http::new(url);
        let page = http.send(http.request("GET", "/metrics")).await.text();
        page.lines()
            .find_map(|line| line.strip_prefix(&format!("rootline_agent_{name} ")))
            .unwrap()
            .parse()
            .unwrap()
    }

    async fn until(&self, metric: &str, value: u64) {
        eventually(&format!("{metric} is {value}"), async || self.metric(metric).await == value).await;
    }

    async fn worker(&self) -> Worker {
        Worker::connect(&self.socket).await.unwrap()
    }
}

struct Worker(BufReader<UnixStream>);

impl Worker {
    async fn connect(socket: &Path) -> io::Result<Worker> {
        Ok(Worker(BufReader::new(UnixStream::connect(socket).await?)))
    }

    async fn write(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.write_all(bytes.as_ref()).await.unwrap();
    }

    async fn try_send(&mut self, lines: &[Value], until: &str) -> io::Result<Value> {
        let exchange = async {
            self.0.write_all(format!("{}{{\"wait\": \"{until}\"}}\n", text_of(lines)).as_bytes()).await?;
            self.answer().await
        };
        timeout(PATIENCE, exchange).await.expect("the wait hangs")
    }

    async fn answer(&mut self) -> io::Result<Value> {
        let mut answer = String::new();
        timeout(PATIENCE, self.0.read_line(&mut answer)).await.expect("the wait hangs")?;
        Ok(serde_json::from_str(&answer)?)
    }

    async fn send(&mut self, lines: &[Value], until: &str) {
        assert_eq!(self.try_send(lines, until).await.unwrap(), json!({"ok": true}));
    }

    async fn fails(&mut self, lines: &[Value], cause: &str) {
        let answer = self.try_send(lines, "saved").await.unwrap();
        assert!(
            answer["ok"] == false && answer["error"].as_str().unwrap().contains(cause),
            "{cause}: {answer}"
        );
    }
}
