//! One partition's jobs: claims them in the manifest, runs them, and publishes their results.
//!
//! The races, and why each is harmless:
//! 1. Two nodes keep the same partition. Each revokes the other's claims, and a job publishes only by a
//!    swap that finds its claim, so no input is replaced twice.
//! 2. A swap's reply is lost. Claims carry a token and publishing removes the claim, so repeating either
//!    changes nothing.
//! 3. A revoked job goes on uploading. Its files are neither live nor claimed, so they are collected.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, RemoteHandle};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rootline_protocol::Result;
use tokio::time::{sleep, timeout};

use super::merge::{Merged, merge};
use super::policy;
use crate::format::manifest::{Claim, Manifest};
use crate::format::names::PACKS;
use crate::packs::Packed;
use crate::tree::{Partition, View};

/// After a failed job, so that a damaged input is not reread in a tight loop.
const FAILURE_DELAY: Duration = Duration::from_secs(1);

pub enum Output {
    Merged(Merged),
    Packed(Packed),
}

/// The job that takes in what is new, and so moves the floor: a merge of the log, or a pack job.
pub struct Intake {
    pub slots: Range<u64>,
    pub start: Box<Start>,
}

type Start = dyn FnOnce(Claim, &Manifest) -> BoxFuture<'static, Result<Output>> + Send;

pub struct Jobs {
    partition: Arc<Partition>,
    running: FuturesUnordered<RemoteHandle<(Claim, Result<Output>)>>,
    /// Of the jobs that are running or finished but not published.
    claims: Vec<Claim>,
    finished: Vec<(Claim, Output)>,
}

impl Jobs {
    pub fn new(partition: Arc<Partition>) -> Self {
        Jobs { partition, running: FuturesUnordered::new(), claims: Vec::new(), finished: Vec::new() }
    }

    pub fn is_idle(&self) -> bool {
        self.claims.is_empty()
    }

    pub fn has_results(&self) -> bool {
        !self.finished.is_empty()
    }

    /// Publishes what is finished, revokes what is not ours, and claims and starts what is due, in one swap.
    pub async fn update_manifest(
        &mut self,
        view: &Arc<View>,
        mut intake: Option<Intake>,
        packed_until: u64,
    ) -> Result<()> {
        let (context, is_pack_index) = (&self.partition.context, self.partition.key.number == PACKS);
        let (intake_slots, mut tokens) = (intake.as_ref().map(|intake| intake.slots.clone()), Vec::new());
        let (claims, finished) = (&self.claims, &self.finished);
        let mut change = |manifest: &mut Manifest| {
            let is_foreign = |claim: &mut Claim| !claims.contains(claim) && !tokens.contains(&claim.token);
            for revoked in manifest.claims.extract_if(.., is_foreign) {
                if is_pack_index && revoked.slots.start == manifest.floor {
                    manifest.packing.dead_jobs.push(revoked.job..revoked.job + 1);
                }
            }
            for (claim, output) in finished {
                match output {
                    _ if !manifest.release(claim) => {}
                    Output::Merged(merged) => merged.publish(manifest),
                    Output::Packed(packed) => packed.publish(claim, manifest),
                }
            }
            let is_open = |slots: &Range<u64>| {
                slots.start == manifest.floor && !manifest.closed && !manifest.is_claimed(slots)
            };
            let mut intake = intake_slots.clone().filter(is_open);
            while let Some(slots) =
                intake.take().or_else(|| policy::run_merge(manifest, packed_until, &context.settings))
            {
                tokens.push(context.runtime.random());
                manifest.claim(slots, tokens[tokens.len() - 1]);
            }
            Ok(())
        };
        let mut rehearsal = Manifest::clone(&view.manifest);
        change(&mut rehearsal)?;
        if rehearsal == *view.manifest && self.claims == rehearsal.claims {
            self.finished.clear();
            return Ok(());
        }
        let manifest = context.store.swap(&self.partition.key.manifest(), change).await?;

        for (_, output) in self.finished.drain(..) {
            if let Output::Merged(merged) = output {
                let heads = merged.published_heads(&manifest);
                heads.into_iter().for_each(|head| context.heads.insert(self.partition.key.tree, head));
            }
        }
        for claim in manifest.claims.iter().filter(|claim| !self.claims.contains(claim)).cloned() {
            let job = match intake
                .take_if(|intake| intake.slots == claim.slots && claim.slots.start == manifest.floor)
            {
                Some(intake) => (intake.start)(claim.clone(), &manifest),
                None => {
                    let runs = manifest.runs_in(&claim.slots).cloned().collect();
                    merge(context.clone(), view.clone(), runs, claim.clone())
                        .map(|merged| merged.map(Output::Merged))
                        .boxed()
                }
            };
            self.running.push(context.runtime.spawn_child(job.map(|output| (claim, output))));
        }
        self.claims.clone_from(&manifest.claims);
        self.partition.install_manifest(manifest);
        Ok(())
    }

    /// Waits until a job ends, or for `longest`.
    pub async fn wait(&mut self, longest: Duration) {
        if self.running.is_empty() {
            return sleep(longest).await;
        }
        let mut ended = timeout(longest, self.running.next()).await.ok().flatten();
        while let Some((claim, output)) = ended {
            match output {
                Ok(output) => self.finished.push((claim, output)),
                Err(error) => {
                    tracing::warn!(partition = %self.partition.key.folder(), %error, "a compaction job failed");
                    self.partition.context.metrics.job_failures.inc();
                    self.claims.retain(|held| *held != claim);
                    sleep(FAILURE_DELAY).await;
                }
            }
            ended = self.running.next().now_or_never().flatten();
        }
    }
}
