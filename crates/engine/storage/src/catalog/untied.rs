//! Rebuilds the ties of **untied** slots: those that an earlier release wrote without ties, or whose ties it dropped.
//!
//! Only the blocks' heads name all parents. A job reads them once, a few runs at a time, and adds the ties to the
//! manifest. Until then a question reads them itself if they are few, and otherwise goes by the ties that there are.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, NodeId, Result};

use super::snapshot::commits_in;
use super::ties::LOOKUPS_IN_FLIGHT;
use super::{Cut, Tree};
use crate::base::{Trace, id};
use crate::format::manifest::Manifest;
use crate::format::ties::{Tie, Ties};
use crate::lsm::{Region, View};

/// A step looks up one parent in each stream, so longer steps make fewer lookups.
const RUNS_IN_A_STEP: usize = 16;
const FILES_IN_FLIGHT: usize = 4;
/// No log is in this epoch, so such a tie is always looked up, and no other takes its place.
const NO_EPOCH: u64 = u64::MAX;

impl Tree {
    /// Ties all merged slots of a partition. It stops at a lost parent, whose tie then fails every question.
    pub async fn rebuild_ties(&self, number: u16) -> Result<()> {
        let (partition, trace) = (self.partition(number), &Trace::default());
        loop {
            partition.reload_manifest(trace).await?;
            let manifest = partition.known().manifest.clone();
            if manifest.untied.is_empty() || manifest.closed {
                return Ok(());
            }
            self.confirm_ties(manifest.ties.clone(), trace).await?;
            let runs = partition.runs_from(manifest.untied.start, RUNS_IN_A_STEP, trace).await?;
            let end = runs.last().map_or(u64::MAX, |run| run.slots.end).min(manifest.untied.end);
            let ties = self.ties_of(number, manifest.untied.start..end, trace).await?;
            let publish = |stored: &mut Manifest| {
                if stored.untied == manifest.untied && !stored.closed {
                    stored.ties = stored.ties.iter().chain(ties.iter()).collect();
                    if ties.iter().all(|tie| tie.epoch != NO_EPOCH) {
                        stored.untied.start = end;
                    }
                }
                Ok(())
            };
            self.storage.store.swap(&partition.key.manifest(), publish).await?;
        }
    }

    /// Those of the untied slots in the `cut`, unless their partitions are too large for a question to read.
    pub(super) async fn missing_ties(
        &self,
        views: &[Arc<View>],
        cut: &Cut,
        trace: &Trace,
    ) -> Result<Vec<Tie>> {
        let untied = views.iter().map(|view| (view, view.untied_before(cut.end(view.key.number))));
        let untied = untied.filter(|(_, slots)| !slots.is_empty()).collect_vec();
        let bytes: u64 = untied.iter().map(|(view, _)| view.manifest.stored().1 + view.tail_bytes()).sum();
        if bytes > self.storage.settings.full_run_bytes {
            return Ok(Vec::new());
        }
        let rebuild = async |number, slots, trace: Trace| match self.ties_of(number, slots, &trace).await {
            // A damaged file fails only the questions that need it.
            Err(error) if error.code == Code::Corrupt => Ok(Ties::default()),
            ties => ties,
        };
        let all = untied.into_iter().map(|(view, slots)| rebuild(view.key.number, slots, trace.fork()));
        Ok(try_join_all(all.collect_vec()).await?.iter().flat_map(Ties::iter).collect())
    }

    pub(super) async fn ties_of(&self, number: u16, slots: Range<u64>, trace: &Trace) -> Result<Ties> {
        // A stream is committed in order, so its last parent stands for the others.
        let mut last_parents = BTreeMap::<NodeId, NodeId>::new();
        let read = |file| self.storage.runtime.spawn_child(commits_in(file, true));
        let files = Region::new(self.partition(number), slots).files();
        let mut files = files.map_ok(read).try_buffered(FILES_IN_FLIGHT);
        while let Some(commits) = files.try_next().await? {
            for parent in commits.into_iter().flat_map(|commit| commit.parents) {
                let last = last_parents.entry(id::stream_start(parent)).or_insert(parent);
                *last = parent.max(*last);
            }
        }
        let tie = async |parent: NodeId, trace: Trace| {
            Result::<_>::Ok(match self.head(parent, &trace).await? {
                Some(head) => Tie { parent, slot: head.slot_of(parent), epoch: self.known_epoch_of(parent) },
                None => Tie { parent, slot: 0, epoch: NO_EPOCH },
            })
        };
        let parents = last_parents.into_values().filter(|&id| self.known_partition_of(id) != Some(number));
        let ties = stream::iter(parents.map(|parent| tie(parent, trace.fork())).collect_vec());
        Ok(Ties::from_iter(ties.buffered(LOOKUPS_IN_FLIGHT).try_collect::<Vec<_>>().await?))
    }
}
