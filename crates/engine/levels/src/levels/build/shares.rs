//! Cuts a job's work into **shares** that the compact nodes build side by side.
//!
//! A mark stands for 64 nodes or for 16,384, so a sample of the marks says how much work they are. It also says
//! whether cutting costs anything: paths that wander through one another's blocks would have each share read them all.
//! Those take an exchange, which copies their nodes once more, and so pays only for a large window or a small memory.

use std::cmp::Reverse;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{Code, Result};
use serde::{Deserialize, Serialize};

use super::exchange::Delivery;
use super::stretches::Stretch;
use super::tasks::Part;
use super::{Job, MARK_BYTES, USUAL_NODE_BYTES, even_parts};
use crate::base::id;
use crate::format::names::files_of_attempt;
use crate::format::span_row::SpanRow;
use crate::jobs::{Crew, Round};
use crate::skiptree::{Link, STORED_LEVELS};

const SAMPLED_MARKS: usize = 64;
/// A node takes about as long to copy as so many bytes of its events.
const NODE_BYTES: usize = 100;
/// In the smallest shares. A task that takes much longer would outlast its call.
const LARGEST_SHARE: usize = 8;
/// One node does so many shares' work in about the time that an exchange takes.
const SHARES_WORTH_AN_EXCHANGE: u64 = 12;

#[derive(Clone, Serialize, Deserialize)]
pub enum Share {
    /// With what an exchange has gathered for them.
    Lowest {
        marks: Vec<Link>,
        delivery: Option<Delivery>,
    },
    Upper {
        level: usize,
        ends: Vec<SpanRow>,
    },
}

struct Division {
    shares: usize,
    /// About the bytes of their nodes, if they need an exchange.
    exchanged_bytes: Option<u64>,
}

impl Job {
    /// Builds the spans of these marks, which stem from runs of so many bytes.
    pub(super) async fn share_marks(&self, marks: Vec<Link>, run_bytes: u64, crew: &Crew) -> Result<()> {
        let sort = || marks.into_iter().sorted_unstable_by_key(|mark| mark.id).dedup().collect_vec();
        let mut marks = self.runtime().compute(usize::MAX, sort).await;
        let Division { shares, exchanged_bytes } = self.divide(&marks, run_bytes, crew).await?;
        let (top, bottom) =
            marks.iter().map(|mark| mark.depth as usize).minmax().into_option().unwrap_or_default();
        if self.tree.is_pruned_copy() && self.is_long_enough(STORED_LEVELS - 1, (bottom - top) / shares) {
            // Each share is then a range of depths, and copies each path through it once for all levels.
            marks =
                self.runtime().compute(usize::MAX, || marks.into_iter().sorted_unstable().collect()).await;
        } else if let Some(bytes) = exchanged_bytes {
            return self.build_shares(self.exchange(&marks, shares, bytes, crew).await?, crew).await;
        }
        let most = self.memory.held.bytes() / MARK_BYTES;
        let each = marks.len().div_ceil(shares.max(1)) as u64;
        let parts = even_parts(marks, each.min(most), |_| 1);
        self.build_shares(
            parts.into_iter().map(|marks| Share::Lowest { marks, delivery: None }).collect(),
            crew,
        )
        .await
    }

    /// The same for a level above. Spans of one cell share what they read and write, so they stay together.
    pub(super) async fn share_ends(&self, level: usize, mut ends: Vec<SpanRow>, crew: &Crew) -> Result<()> {
        let stored = self.stored;
        let top = move |end: &SpanRow| stored.nearest(level, &end.links);
        let bytes = move |end: &SpanRow| {
            u64::from(end.key.node.depth + 1 - top(end).map_or(0, |top| top.depth)) * USUAL_NODE_BYTES
        };
        let sort = move || {
            ends.sort_by_cached_key(|end| (top(end).map(|top| top.id), end.key.node.id, Reverse(end.job)));
            ends.dedup_by_key(|end| end.key);
            (ends.iter().map(bytes).sum::<u64>(), ends)
        };
        let (all, ends) = self.runtime().compute(usize::MAX, sort).await;
        let parts = even_parts(ends, all.div_ceil(self.shares_for(all, crew) as u64), bytes);
        self.build_shares(parts.into_iter().map(|ends| Share::Upper { level, ends }).collect(), crew).await
    }

    /// Two for each seat let a fast node take more.
    fn shares_for(&self, bytes: u64, crew: &Crew) -> usize {
        let smallest = bytes.div_ceil(self.tree.storage.settings.share_bytes).max(1) as usize;
        smallest.min(2 * crew.seats()).max(smallest / LARGEST_SHARE)
    }

    async fn build_shares(&self, mut shares: Vec<Share>, crew: &Crew) -> Result<()> {
        let (round, attempts, began) = (&Round::default(), &AtomicUsize::new(0), tokio::time::Instant::now());
        let count = shares.len();
        if count > 1 {
            let handed_out = shares.into_iter().map(|share| self.hand_out(share, attempts, round, crew));
            shares = try_join_all(handed_out.collect_vec()).await?.into_iter().flatten().collect();
        }
        for share in shares {
            self.build_share(share).await?;
        }
        tracing::debug!(job = self.writer.job, count, took = ?began.elapsed(), "built shares");
        Ok(())
    }

    /// Returns the share if no task has names enough for its files.
    async fn hand_out(
        &self,
        share: Share,
        attempts: &AtomicUsize,
        round: &Round,
        crew: &Crew,
    ) -> Result<Option<Share>> {
        let attempt = |member| async {
            let Some(files) = files_of_attempt(self.writer.job, attempts.fetch_add(1, Relaxed)) else {
                return Ok(None);
            };
            self.built.lock().lost_attempts.push(files.start);
            match self.delegate(Part::Share(share.clone()), files.clone(), crew, member).await {
                Err(error) if error.code == Code::TooLarge => Ok(None),
                done => Ok(Some((files.start, done?.made))),
            }
        };
        let Some((used, made)) = crew.run(round, attempt).await? else { return Ok(Some(share)) };
        self.built.lock().lost_attempts.retain(|&first| first != used);
        self.take_in(made).await.map(|()| None)
    }

    pub(super) async fn build_share(&self, share: Share) -> Result<()> {
        match share {
            Share::Lowest { marks, delivery: None } => self.build(0, marks).await,
            Share::Lowest { marks, delivery: Some(parcels) } => {
                self.build(0, self.receive(parcels, marks).await?).await
            }
            Share::Upper { level, ends } => self.build_upper(level, ends).await,
        }
    }

    /// How to cut these `anchors` by id.
    async fn divide(&self, anchors: &[Link], run_bytes: u64, crew: &Crew) -> Result<Division> {
        let members = crew.nodes();
        let by_id = |shares| Division { shares, exchanged_bytes: None };
        // The sample is looked up again by the job that builds it, so it must be a small part.
        if anchors.len() <= 4 * SAMPLED_MARKS {
            return Ok(by_id(1));
        }
        let (settings, step) = (&self.tree.storage.settings, anchors.len().div_ceil(SAMPLED_MARKS));
        let marks = anchors.iter().step_by(step).copied().collect_vec();
        let mut sample = self.stretches(marks.clone()).await?;
        sample.retain(|stretch| marks.contains(&stretch.end));
        let passers = sample.iter().flat_map(|stretch| &stretch.known).counts();
        let (mut apart, mut all) = (0, 0);
        // Blocks compress to a quarter or so, and paths reach back past the window's start.
        let blocks: usize = sample.iter().map(|stretch| step * stretch.known.len()).sum();
        let read = ((blocks * settings.block_bytes / 4) as u64).min(2 * run_bytes);
        for stretch @ Stretch { end, known, node_bytes, .. } in &sample {
            // What lies above a fork is copied once for all its branches.
            let fork = known.iter().filter(|link| passers[link] > 1).max();
            let nodes = fork.map_or(stretch.depths().len(), |fork| (end.depth - fork.depth) as usize);
            let bytes = (step * nodes * (*node_bytes as usize + NODE_BYTES)) as u64;
            // It is dense, or its blocks are those of the marks that are next to it by id.
            let keeps_to_itself = nodes > 4 * settings.dense_trail as usize
                || known.iter().all(|link| Some(link) <= fork || id::same_stream(link.id, end.id));
            (apart, all) = (apart + bytes * u64::from(keeps_to_itself), all + bytes);
        }
        let shares = self.shares_for(all, crew);
        Ok(if 4 * apart >= 3 * all {
            by_id(shares)
        } else if all > self.room()
            || members > 1 && all + read > SHARES_WORTH_AN_EXCHANGE * settings.share_bytes
        {
            Division { shares: shares.next_multiple_of(members), exchanged_bytes: Some(all) }
        } else {
            by_id(1)
        })
    }
}
