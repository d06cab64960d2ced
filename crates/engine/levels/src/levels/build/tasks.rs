//! The parts of a job that any compact node can do: the rounds of an exchange, and shares.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use itertools::Itertools;
use rootline_protocol::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::exchange::{Parcel, Step};
use super::shares::Share;
use super::{Job, Made, Memory};
use crate::base::{Runtime, Stage, Trace};
use crate::catalog::Tree;
use crate::cluster::{Reply, Request};
use crate::format::exchange::{pack, unpack};
use crate::format::roster::Member;
use crate::jobs::Crew;
use crate::levels::files;
use crate::lsm::table::{Files, Writer};
use crate::skiptree::STORED_LEVELS;

#[derive(Serialize, Deserialize)]
pub struct Task {
    pub tree: String,
    pub incarnation: u64,
    /// Of the manifests that the job has seen: the levels', and each partition's.
    levels_version: u64,
    floors: Vec<u64>,
    /// The names of the files that it may write, in the levels' folder.
    files: Range<u64>,
    part: Part,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Part {
    Exchange(Step),
    Share(Share),
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Done {
    pub parcels: Vec<Parcel>,
    pub made: [Made; STORED_LEVELS],
}

impl Job {
    /// One attempt.
    pub(super) async fn delegate(
        &self,
        part: Part,
        files: Range<u64>,
        crew: &Crew,
        to: Member,
    ) -> Result<Done> {
        let (tree, runtime) = (&self.tree, self.runtime());
        let floor = |number| tree.partition(number).known().manifest.floor;
        let task = Task {
            tree: tree.name.clone(),
            incarnation: tree.id,
            levels_version: tree.levels_manifest.known().version,
            floors: (0..tree.partition_count()).map(floor).collect(),
            files,
            part,
        };
        if crew.is_me(&to) {
            return task.run(tree.clone(), self.memory.clone()).await;
        }
        match crew.ask(&to, Request::Task(encode(task, &runtime).await)).await? {
            Reply::Task(done) => decode(done, &runtime).await,
            _ => Err(Error::unavailable(format!("{} sent an unexpected reply", to.url))),
        }
    }
}

impl Task {
    pub async fn decode(request: Bytes, runtime: &Runtime) -> Result<Task> {
        decode(request, runtime).await
    }

    /// For another member's job.
    pub async fn answer(self, tree: Arc<Tree>, memory: Memory) -> Result<Bytes> {
        let (runtime, stage) = (tree.storage.runtime.clone(), self.stage());
        let answer = async { Ok(encode(self.run(tree, memory).await?, &runtime).await) };
        runtime.in_stage(stage, answer).await
    }

    fn stage(&self) -> Stage {
        if matches!(self.part, Part::Share(Share::Upper { .. })) { Stage::HighLevel } else { Stage::LowLevel }
    }

    fn run(self, tree: Arc<Tree>, memory: Memory) -> BoxFuture<'static, Result<Done>> {
        let runtime = tree.storage.runtime.clone();
        let run = runtime.clone().contain(async move {
            self.catch_up(&tree).await?;
            let writer = Writer::within(Files { is_lossy: true, ..files(&tree) }, self.files.clone());
            let (job, mut parcels) = (Job::new(tree, writer, memory), Vec::new());
            match self.part {
                Part::Exchange(step) => parcels = job.take_step(step, self.files.count()).await?,
                Part::Share(share) => job.build_share(share).await?,
            }
            Ok(Done { parcels, made: job.made.map(|made| made.into_inner()) })
        });
        async move { runtime.spawn_child(run).await }.boxed()
    }

    /// With older manifests it would seek blocks in the log, and build again what earlier jobs have published.
    async fn catch_up(&self, tree: &Tree) -> Result<()> {
        let levels = async {
            if tree.levels_manifest.known().version < self.levels_version {
                tree.levels_manifest.reload(&Trace::default()).await?;
            }
            Ok(())
        };
        let partitions = (0..tree.partition_count()).map(|number| tree.partition(number)).zip(&self.floors);
        let old = partitions.filter(|(partition, floor)| partition.known().manifest.floor < **floor);
        let reloads = old
            .map(|(partition, _)| async move { partition.reload_manifest(&Trace::default()).await })
            .collect_vec();
        tokio::try_join!(levels, try_join_all(reloads)).map(drop)
    }
}

async fn encode(value: impl Serialize + Send + 'static, runtime: &Runtime) -> Bytes {
    runtime.compute(usize::MAX, move || pack(&value).into()).await
}

async fn decode<T: DeserializeOwned + Send + 'static>(message: Bytes, runtime: &Runtime) -> Result<T> {
    let value = runtime.compute(4 * message.len(), move || unpack(&message)).await;
    value.ok_or_else(|| Error::unavailable("a node of another version has a part in a job"))
}
