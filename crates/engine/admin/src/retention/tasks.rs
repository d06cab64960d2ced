//! Runs a pruning's tasks on a [`Crew`] of all compact nodes.
//!
//! Each attempt at a rewrite has a job number of its own, so the files of one that fails or loses are orphans.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::RemoteHandle;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Retention;
use super::blocks::FILES_IN_MEMORY;
use super::outline::OutlineTask;
use super::rewrite::RewriteTask;
use crate::base::{Backoff, Stage, Trace};
use crate::catalog::{Tree, unknown_tree};
use crate::cluster::{Reply, Request};
use crate::format::names::PartitionKey;
use crate::format::roster::Member;
use crate::jobs::{Crew, Round};

const TASKS_FOR_EACH_NODE: usize = 8;
/// Their results wait in the leader's memory.
const MOST_TASKS: usize = 64;
const RETRIES: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(3));

#[derive(Serialize, Deserialize)]
struct Task {
    tree: String,
    partition: PartitionKey,
    /// Of the partition's manifest, as the leader has it.
    version: u64,
    work: Work,
}

#[derive(Serialize, Deserialize)]
pub enum Work {
    Outline(OutlineTask),
    Rewrite(RewriteTask),
}

pub struct Tasks {
    retention: Arc<Retention>,
    /// The incarnation that is being pruned, which has the scratch files.
    pub scratch: u64,
    crew: Crew,
    outlines: Round,
    rewrites: Round,
    next_job: AtomicU64,
}

impl Tasks {
    pub fn new(retention: &Arc<Retention>, scratch: u64) -> Arc<Tasks> {
        let next_job = retention.storage.runtime.unix_ms().into();
        let crew = Crew::new(retention.storage.clone(), retention.membership.clone(), TASKS_FOR_EACH_NODE);
        let (outlines, rewrites) = Default::default();
        Arc::new(Tasks { retention: retention.clone(), scratch, crew, outlines, rewrites, next_job })
    }

    /// How many tasks of one sort to have in flight.
    pub fn width(&self) -> usize {
        self.crew.seats().min(MOST_TASKS)
    }

    pub fn next_job(&self) -> u64 {
        self.next_job.fetch_add(1, Relaxed)
    }

    /// It tries until the work is done, or has failed for good.
    pub fn start<T>(self: &Arc<Self>, tree: &Tree, partition: u16, work: Work) -> RemoteHandle<Result<T>>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let (tasks, version) = (self.clone(), tree.partition(partition).known().manifest.version);
        let task = Task { tree: tree.name.clone(), partition: tree.key(partition), version, work };
        tree.storage.runtime.spawn_child(async move {
            let output = tasks.persist(task).await?;
            tasks.retention.storage.runtime.compute(output.len(), move || decode(&output)).await
        })
    }

    #[boxed]
    async fn persist(&self, task: Task) -> Result<Bytes> {
        let (runtime, mut retries) = (&self.retention.storage.runtime, RETRIES);
        let round = if let Work::Outline(_) = task.work { &self.outlines } else { &self.rewrites };
        loop {
            runtime.unless_stopped()?;
            match self.crew.run(round, |member| self.attempt(member, &task)).await {
                // Two leaders may have given out the same job number.
                Err(error) if error.is_retryable() || error.code == Code::Conflict => {
                    tracing::info!(%error, "a task of a pruning is tried again")
                }
                outcome => return outcome,
            }
            sleep(retries.pause(runtime)).await;
        }
    }

    async fn attempt(&self, member: Member, task: &Task) -> Result<Bytes> {
        let attempt = encode(&(self.next_job(), task));
        if self.crew.is_me(&member) {
            return self.retention.run_task(attempt).await;
        }
        match self.crew.ask(&member, Request::PruningTask(attempt)).await? {
            Reply::PruningTask(output) => Ok(output),
            _ => Err(Error::unavailable(format!("{} sent an unexpected reply", member.url))),
        }
    }
}

impl Retention {
    /// Answers [`Request::PruningTask`]. It goes on if the leader leaves, so that what it has written gets collected.
    #[boxed]
    pub async fn run_task(self: &Arc<Self>, task: Bytes) -> Result<Bytes> {
        let (retention, runtime) = (self.clone(), &self.storage.runtime);
        let run = async move { retention.run(decode(&task)?).await };
        runtime.spawn_detached(runtime.in_stage(Stage::Pruning, run)).await
    }

    #[boxed]
    async fn run(
        &self,
        (job, Task { tree: name, partition: key, version, work }): (u64, Task),
    ) -> Result<Bytes> {
        let output_bytes = if let Work::Rewrite(task) = &work { task.memory_bytes() } else { 0 };
        let _memory = self
            .memory
            .reserve((FILES_IN_MEMORY * self.storage.settings.file_bytes) as u64 + output_bytes)
            .await;
        let trace = &Trace::default();
        let tree = match self.catalog.opened(key.tree) {
            Some(tree) => tree,
            None => self
                .catalog
                .reopen(&name, trace)
                .await?
                .incarnation(key.tree)
                .ok_or_else(|| unknown_tree(&name))?,
        };
        let partition = &tree.partition(key.number);
        if partition.known().manifest.version < version {
            partition.reload_manifest(trace).await?;
        }
        match &work {
            Work::Outline(task) => {
                let outline = partition.despite_compaction(trace, || task.run(partition, tree.salt)).await?;
                Ok(self
                    .storage
                    .runtime
                    .compute(size_of_val(&outline.chains[..]), move || encode(&outline))
                    .await)
            }
            Work::Rewrite(task) => {
                let rewritten = task.run_once(&tree, partition, job).await;
                if tree.is_still_live().await != Ok(true) || !tree.life().is_copying_to(task.staged) {
                    // That incarnation may have been collected, or searched for orphans, already.
                    self.outbox.nudge(&tree.with_id(task.staged), Some(key.number));
                }
                Ok(encode(&rewritten?))
            }
        }
    }
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("tasks and their outputs are plain data").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|_| Error::unavailable("a node of another version has a part in the pruning"))
}
