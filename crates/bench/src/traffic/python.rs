//! Reads paths through the Python client, in processes that run `reader.py`.

use std::collections::HashMap;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rootline_protocol::{Keys, NodeId, PathSummary, StoreCost};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::time::Instant;

use super::Holding;
use crate::check::{Body, KnownBatch};
use crate::tree::Kinds;

/// How to start the readers.
pub struct Python {
    pub program: PathBuf,
    pub processes: usize,
    pub urls: Vec<String>,
    pub token: Option<String>,
    pub ca_file: Option<PathBuf>,
}

/// They take the questions in turn, and end when this is dropped.
pub struct Readers {
    all: Vec<Reader>,
    turn: AtomicUsize,
    _sockets: TempDir,
}

struct Reader {
    socket: PathBuf,
    idle: Mutex<Vec<BufReader<UnixStream>>>,
    batches: tokio::sync::Mutex<HashMap<u64, KnownBatch>>,
    _process: Child,
}

#[derive(Deserialize)]
struct Summary {
    nodes: u64,
    snapshot: String,
    store_reads: u64,
    store_bytes: u64,
    store_rounds: u32,
}

impl Python {
    /// New processes, whose clients hold nothing yet. Each prefers another query node.
    pub async fn start(&self, tree: &str, queriers: usize, holding: &Holding) -> Result<Readers> {
        let sockets = tempfile::tempdir()?;
        let readers = (0..self.processes.min(queriers))
            .map(|number| self.start_one(tree, number, sockets.path().join(number.to_string()), holding));
        Ok(Readers { all: try_join_all(readers).await?, turn: AtomicUsize::new(0), _sockets: sockets })
    }

    async fn start_one(
        &self,
        tree: &str,
        number: usize,
        socket: PathBuf,
        holding: &Holding,
    ) -> Result<Reader> {
        let mut urls = self.urls.clone();
        urls.rotate_left(number % self.urls.len());
        let mut command = Command::new(&self.program);
        command.args(["-c", include_str!("reader.py")]).arg(&socket).args([&urls.join(","), tree]);
        match holding {
            Holding::Nowhere => command.arg("off"),
            Holding::InMemory => command.arg("memory").env("ROOTLINE_PATH_CACHE", "off"),
            Holding::OnDisk(folder) => command.arg("disk").env("ROOTLINE_PATH_CACHE", folder.path()),
        };
        command.envs(self.token.iter().map(|token| ("ROOTLINE_TOKEN", token)));
        command.envs(self.ca_file.iter().map(|file| ("ROOTLINE_CA_FILE", file)));
        let process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn();
        let mut process = process.with_context(|| format!("cannot run {}", self.program.display()))?;
        let said = process.stdout.as_mut().expect("it is piped").read_u8().await;
        ensure!(said.is_ok(), "{} cannot read paths; is the client installed in it?", self.program.display());
        Ok(Reader { socket, idle: Mutex::default(), batches: Default::default(), _process: process })
    }
}

impl Readers {
    /// Also gives the moment at which Python had the whole table.
    pub async fn path(&self, leaf: NodeId, kinds: Kinds) -> Result<(Instant, PathSummary, Body)> {
        let reader = &self.all[self.turn.fetch_add(1, Relaxed) % self.all.len()];
        let idle = reader.idle.lock().pop();
        let mut line = match idle {
            Some(line) => line,
            None => BufReader::new(UnixStream::connect(&reader.socket).await?),
        };
        let query = kinds.path_query();
        let keys = if query.keys == Keys::Matching { "matching" } else { "all" };
        send(&mut line, json!({"leaf": leaf, "kinds": query.filter.kinds, "keys": keys})).await?;
        let Summary { nodes, snapshot, store_reads, store_bytes, store_rounds } = receive(&mut line).await?;
        let answered = Instant::now();

        let numbers: Vec<u64> = receive(&mut line).await?;
        let (mut batches, mut new_bytes) = (reader.batches.lock().await, 0);
        let unknown: Vec<_> =
            numbers.iter().copied().filter(|number| !batches.contains_key(number)).collect();
        send(&mut line, json!(unknown)).await?;
        for number in unknown {
            let mut message = vec![0; receive(&mut line).await?];
            new_bytes += line.read_exact(&mut message).await?;
            batches.insert(number, KnownBatch::new(message.into()));
        }
        let body = Body::of_batches(kinds, numbers.iter().map(|number| &batches[number]), new_bytes);
        reader.idle.lock().push(line);
        let cost = StoreCost { reads: store_reads, bytes: store_bytes, rounds: store_rounds };
        Ok((answered, PathSummary { nodes, rows: nodes, snapshot, cost }, body))
    }
}

async fn send(line: &mut BufReader<UnixStream>, value: Value) -> Result<()> {
    Ok(line.write_all(format!("{value}\n").as_bytes()).await?)
}

async fn receive<T: DeserializeOwned>(line: &mut BufReader<UnixStream>) -> Result<T> {
    let mut text = String::new();
    ensure!(line.read_line(&mut text).await? > 0, "the Python client has failed; its error is above");
    Ok(serde_json::from_str(&text)?)
}
