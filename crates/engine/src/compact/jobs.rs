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

use futures::future::RemoteHandle;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rootline_protocol::Result;
use tokio::time::{sleep, timeout};

use super::merge::{Budgets, Merged, merge};
use super::policy;
use crate::format::manifest::{Claim, Manifest};
use crate::lsm::{Partition, View};

/// After a failed job, so that a damaged input is not reread in a tight loop.
const FAILURE_DELAY: Duration = Duration::from_secs(1);

pub struct Jobs {
    partition: Arc<Partition>,
    budgets: Arc<Budgets>,
    running: FuturesUnordered<RemoteHandle<(Claim, Result<Merged>)>>,
    /// Of the jobs that are running or finished but not published.
    claims: Vec<Claim>,
    finished: Vec<(Claim, Merged)>,
}

impl Jobs {
    pub fn new(partition: Arc<Partition>, budgets: Arc<Budgets>) -> Self {
        Jobs {
            partition,
            budgets,
            running: FuturesUnordered::new(),
            claims: Vec::new(),
            finished: Vec::new(),
        }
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
        log_merge: Option<Range<u64>>,
        held_from: u64,
    ) -> Result<()> {
        let (storage, mut tokens) = (&self.partition.storage, Vec::new());
        let (claims, finished) = (&self.claims, &self.finished);
        let mut change = |manifest: &mut Manifest| {
            manifest.claims.retain(|claim| claims.contains(claim) || tokens.contains(&claim.token));
            for (claim, merged) in finished {
                if manifest.release(claim) {
                    merged.publish(manifest);
                }
            }
            let is_open = |slots: &Range<u64>| {
                slots.start == manifest.floor && !manifest.closed && !manifest.is_claimed(slots)
            };
            let mut log_merge = log_merge.clone().filter(is_open);
            while let Some(slots) =
                log_merge.take().or_else(|| policy::run_merge(manifest, held_from, &storage.settings))
            {
                tokens.push(storage.runtime.random());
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
        let manifest = storage.store.swap(&self.partition.key.manifest(), change).await?;

        self.finished.clear();
        for claim in manifest.claims.iter().filter(|claim| !self.claims.contains(claim)).cloned() {
            let runs = manifest.runs_in(&claim.slots).cloned().collect();
            let job = merge(storage.clone(), self.budgets.clone(), view.clone(), runs, claim.clone());
            self.running.push(storage.runtime.spawn_child(job.map(|output| (claim, output))));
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
                    self.partition.storage.metrics.job_failures.inc();
                    self.claims.retain(|held| *held != claim);
                    sleep(FAILURE_DELAY).await;
                }
            }
            ended = self.running.next().now_or_never().flatten();
        }
    }
}
