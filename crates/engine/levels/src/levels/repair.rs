//! Replaces damaged parts of the levels from outside the cluster, by claimed jobs like any builder's.
//!
//! A job may fail or lose its claim, so the caller checks afterwards what has been mended.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use itertools::Itertools;
use rootline_protocol::{Result, Role};
use tokio::time::sleep;

use super::build::{Job, Memory};
use super::read::files;
use super::root::LevelJobs;
use super::root::Output;
use crate::base::{Peers, Trace};
use crate::catalog::Tree;
use crate::format::jobs::Claim;
use crate::format::levels::{LevelsManifest, Work};
use crate::format::names::Folder;
use crate::format::table::Merge;
use crate::jobs::{Worker, nudge_from_outside};
use crate::lsm::table::{Files, MergeTable, Writer};
use crate::skiptree::Link;

/// Of every repairer's claims. No roster says whether one is alive, so builders revoke them by their age.
pub const HOLDER: u64 = 0;
pub const LONGEST_JOB: Duration = Duration::from_secs(60);
/// After this, another repairer that is taking a file out is given up for dead.
const LONGEST_PRUNING: Duration = Duration::from_secs(10);
const TURN: Duration = Duration::from_secs(1);

pub struct Repairer {
    tree: Arc<Tree>,
    peers: Arc<dyn Peers>,
    worker: Worker<LevelJobs>,
}

impl Repairer {
    pub fn new(tree: Arc<Tree>, peers: Arc<dyn Peers>) -> Self {
        Repairer {
            worker: Worker::sharing(tree.storage.clone(), Folder::Levels(tree.id), HOLDER),
            tree,
            peers,
        }
    }

    /// Builds these nodes' spans afresh. If files are gone, `count_lost` gives the count and the bytes that the manifest still
    /// includes. Repairers take turns at those, and ask it in their turn.
    pub async fn rebuild(
        &mut self,
        level: usize,
        nodes: &[Link],
        count_lost: Option<&(dyn Fn() -> BoxFuture<'static, Result<[u64; 2]>> + Sync)>,
    ) -> Result<()> {
        let (tree, work) = (self.tree.clone(), Work::Lists { level, files: Vec::new() });
        let start = |_: &LevelsManifest, writer| {
            let memory = Memory::new(tree.storage.settings.shares(Role::Compact).levels / 2);
            let built = Job::new(tree.clone(), writer, memory).rebuild(level, nodes.to_vec());
            let lost = OptionFuture::from(count_lost.map(|count| count()));
            async move {
                let lost = lost.await.transpose()?.unwrap_or_default();
                Ok(Output::Repaired(Box::new(built.await?), lost))
            }
        };
        let is_rival = |claim: &Claim<Work>| count_lost.is_some() && claim.work == work;
        let must_wait = AtomicBool::new(false);
        let is_free = |manifest: &LevelsManifest| {
            must_wait.store(manifest.jobs.claims.iter().any(is_rival), Relaxed);
            !must_wait.load(Relaxed)
        };
        loop {
            self.run(work.clone(), |claim, seen| is_rival(claim) && seen >= LONGEST_JOB, is_free, start)
                .await?;
            if !must_wait.swap(false, Relaxed) {
                return Ok(());
            }
            sleep(TURN).await;
        }
    }

    /// Takes a damaged file or list out of the root's `segment`, unless another repairer is at that.
    ///
    /// A builder's merge of it is revoked: it fails on the damage for minutes, and is claimed anew each time.
    pub async fn prune(&mut self, level: usize, segment: u64, damaged: u64) -> Result<()> {
        let merge = Merge::Prune { segment, damaged: vec![damaged] };
        let is_claim = |claim: &Claim<Work>| matches!(&claim.work, Work::Merge { merge, .. } if merge.inputs().contains(&segment));
        let gives_way = |claim: &Claim<Work>, seen| {
            is_claim(claim) && (claim.holder != HOLDER || seen >= LONGEST_PRUNING)
        };
        let is_free = |manifest: &LevelsManifest| {
            manifest.levels[level].table.segments().any(|held| held.name == segment)
                && !manifest.jobs.claims.iter().any(is_claim)
        };
        let start = |manifest: &LevelsManifest, writer| {
            let (table, merge) = (manifest.levels[level].table.clone(), merge.clone());
            async move { Ok(Output::Merged(table.merge(&merge, &writer).await?)) }
        };
        self.run(Work::Merge { level, merge: merge.clone() }, gives_way, is_free, start).await
    }

    /// Gives up a damaged list. Its nodes then show as spans that are missing.
    pub async fn drop_list(&mut self, level: usize, file: u64) -> Result<()> {
        let waits =
            |manifest: &LevelsManifest| manifest.levels[level].waiting.iter().any(|list| list.file == file);
        let start = |_: &LevelsManifest, _| async { Ok(Output::Built(Box::default())) };
        self.run(Work::Lists { level, files: vec![file] }, |_, _| false, waits, start).await
    }

    /// The builders then begin another, and build everything afresh.
    pub async fn delete_manifest(&self) -> Result<()> {
        self.tree.storage.store.delete(&[Folder::Levels(self.tree.id).manifest()]).await
    }

    /// Has the compact nodes take up what repairs leave: lists, merges and garbage. Says whether they will.
    pub async fn wake_builders(&self) -> Result<bool> {
        nudge_from_outside(&self.tree, &*self.peers).await
    }

    async fn run<F: Future<Output = Result<Output>> + Send + 'static>(
        &mut self,
        work: Work,
        gives_way: impl Fn(&Claim<Work>, Duration) -> bool,
        may_claim: impl Fn(&LevelsManifest) -> bool,
        start: impl Fn(&LevelsManifest, Writer) -> F,
    ) -> Result<()> {
        let (tree, mut work) = (&self.tree, Some(work));
        let start = |manifest: &LevelsManifest, claim: Claim<Work>| {
            tree.levels_manifest.install(manifest.clone());
            start(manifest, Writer::new(Files { is_lossy: true, ..files(tree) }, claim.job))
        };
        while work.is_some() || !self.worker.is_idle() {
            let (known, work) = (tree.levels_manifest.reload(&Trace::default()).await?, work.take());
            let next = |manifest: &LevelsManifest| {
                work.clone().filter(|_| manifest.has_begun() && may_claim(manifest))
            };
            // guard merges-give-way-to-repairs: `gives_way(claim, seen)` -> `$ && false`
            let is_lost = |claim: &Claim<Work>, seen| work.is_some() && gives_way(claim, seen);
            if let Some(manifest) = self.worker.update(&known, is_lost, next, start).await? {
                tree.levels_manifest.install(manifest);
            }
            if !self.worker.is_idle() {
                self.worker.wait(TURN).await;
            }
        }
        Ok(())
    }
}
