//! Asks for whole paths, times each to its last byte, and has it checked off the clock.

use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rootline_client::{Client, DiskCache};
use rootline_protocol::{Format, StoreCost};
use tempfile::TempDir;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::python::Readers;
use super::{Leaf, LeafClass, Leaves, Python, run_all};
use crate::check::{Checker, wrong_path};
use crate::report::QueryTally;
use crate::tree::Kinds;

/// One answer, which the checker has.
#[derive(Clone, Copy)]
pub struct Answer {
    pub class: LeafClass,
    pub kinds: Kinds,
    /// From the start of the phase.
    pub start_s: f64,
    pub latency_ms: f64,
    /// The part of that before the reply began. Through Python it is all of it.
    pub first_byte_ms: f64,
    /// How long its querier then stood still, because too many answers were not checked yet.
    pub held_s: f64,
    pub retries: u32,
    pub depth: u64,
    pub reply_bytes: u64,
    pub cost: StoreCost,
}

impl Answer {
    pub fn end_s(&self) -> f64 {
        self.start_s + self.latency_ms / 1e3
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ClientCache {
    /// Every path is fetched whole
    Off,
    /// The queriers of one process share its memory
    Memory,
    /// Each query has a new client, as a new process has, and all share a folder that each phase starts empty
    Disk,
}

/// Where the queriers hold paths.
pub enum Holding {
    Nowhere,
    InMemory,
    OnDisk(TempDir),
}

pub struct Queriers {
    name: String,
    /// Each with its share of the queries.
    mix: Vec<(Kinds, u32)>,
    format: Format,
    checker: Arc<Checker>,
    /// Reads in the Rust clients' place.
    python: Option<Python>,
    holding: Holding,
}

impl Queriers {
    pub fn new(
        name: &str,
        checker: &Arc<Checker>,
        mix: Vec<(Kinds, u32)>,
        format: Format,
        python: Option<Python>,
        holding: Holding,
    ) -> Arc<Self> {
        Arc::new(Queriers { name: name.into(), mix, format, checker: checker.clone(), python, holding })
    }

    /// Each client asks again as soon as it has an answer, until `stop`.
    pub async fn run(
        self: &Arc<Self>,
        clients: Vec<Client>,
        leaves: &Arc<Leaves>,
        tally: &Arc<Mutex<QueryTally>>,
        start: Instant,
        stop: &CancellationToken,
    ) -> Result<()> {
        let readers = self.readers(clients.len()).await?;
        let queriers = clients.into_iter().map(|client| {
            let readers = readers.clone();
            let (this, leaves, tally, stop) = (self.clone(), leaves.clone(), tally.clone(), stop.clone());
            async move {
                while !stop.is_cancelled() {
                    let answer = this.ask_once(&client, readers.as_deref(), &leaves, start).await?;
                    tally.lock().add(&answer);
                }
                Ok(())
            }
        });
        run_all(queriers).await.map(drop)
    }

    /// Asks for one of the `leaves`, and waits until the checker has room for the next answer.
    pub async fn ask_once(
        &self,
        client: &Client,
        readers: Option<&Readers>,
        leaves: &Leaves,
        start: Instant,
    ) -> Result<Answer> {
        let (class, leaf) = leaves.pick();
        let answer = self.ask(client, readers, leaf, start).await?;
        let waiting = Instant::now();
        self.checker.backlog.room().await?;
        Ok(Answer { class, held_s: waiting.elapsed().as_secs_f64(), ..answer })
    }

    /// Each client asks for its leaf at the same moment.
    pub async fn burst(
        self: &Arc<Self>,
        asks: impl IntoIterator<Item = (Client, Leaf)>,
    ) -> Result<Vec<Answer>> {
        let asks = Vec::from_iter(asks);
        let readers = self.readers(asks.len()).await?;
        let start = Instant::now();
        let asks = asks.into_iter().map(|(client, leaf)| {
            let (this, readers) = (self.clone(), readers.clone());
            async move {
                let answer = this.ask(&client, readers.as_deref(), leaf, start).await?;
                Ok(Answer { start_s: 0.0, latency_ms: answer.end_s() * 1e3, ..answer })
            }
        });
        run_all(asks).await
    }

    async fn readers(&self, queriers: usize) -> Result<Option<Arc<Readers>>> {
        let Some(python) = &self.python else { return Ok(None) };
        Ok(Some(Arc::new(python.start(&self.name, queriers, &self.holding).await?)))
    }

    async fn ask(
        &self,
        client: &Client,
        readers: Option<&Readers>,
        Leaf { tree, node }: Leaf,
        start: Instant,
    ) -> Result<Answer> {
        let &(kinds, _) = self.mix.choose_weighted(&mut rand::rng(), |&(_, share)| share)?;
        let (id, query) = (tree.id(node), kinds.path_query());
        let intake = || self.checker.pieces.intake(kinds, self.format);
        let no_path = || format!("no path to node {id}, which is acknowledged");
        let asked = Instant::now();
        let ((answered, summary, body), began, retries, reply_bytes) = match readers {
            Some(readers) => (readers.path(id, kinds).await.with_context(no_path)?, None, 0, 0),
            None if !matches!(self.holding, Holding::Nowhere) => {
                let client = match &self.holding {
                    Holding::OnDisk(folder) => {
                        let disk =
                            DiskCache { folder: folder.path().into(), most_bytes: DiskCache::DEFAULT_BYTES };
                        client.fork().with_cache_bytes(0).with_disk_cache(Some(disk))
                    }
                    _ => client.clone(),
                };
                let (summary, parts) =
                    client.path_in_parts(&self.name, id, &query).await.with_context(no_path)?;
                ((Instant::now(), summary, self.checker.pieces.of_rows(kinds, parts)), None, 0, 0)
            }
            None => {
                let reply = client.path_raw_into(&self.name, id, &query, self.format, intake).await;
                let (answered, reply) = (Instant::now(), reply.with_context(no_path)?);
                let (began, reply_bytes) = (reply.chunks.began, reply.chunks.received_bytes);
                let body = reply.chunks.finish().with_context(|| wrong_path(&tree, node))?;
                ((answered, reply.summary, body), Some(began), reply.retries, reply_bytes)
            }
        };
        self.checker.submit(&tree, node, &summary, body).with_context(|| wrong_path(&tree, node))?;
        Ok(Answer {
            class: LeafClass::Unseen,
            kinds,
            start_s: (asked - start).as_secs_f64(),
            latency_ms: (answered - asked).as_secs_f64() * 1e3,
            first_byte_ms: (began.unwrap_or(answered) - asked).as_secs_f64() * 1e3,
            held_s: 0.0,
            retries,
            depth: summary.nodes.saturating_sub(1),
            reply_bytes,
            cost: summary.cost,
        })
    }
}
