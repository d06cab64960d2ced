//! Measures what an ingest node's partitions ask of it, and how busy that makes it.

use std::cmp::Reverse;
use std::time::Duration;

use itertools::Itertools;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::stuck::Outcome;
use super::timing::PROMPT;
use crate::base::{CpuTimes, CpuUse};
use crate::format::names::PartitionKey;

pub const WINDOW: Duration = Duration::from_secs(5);
/// For what cannot wait.
pub const SHORT_WINDOW: Duration = Duration::from_secs(1);
/// Heirs lag while they take over and their writers catch up. Only after this long does each report a whole window since.
pub const INHERITING: Duration = WINDOW.saturating_mul(2);
/// In a node that is less busy, what it does anyway hides the cost of its work.
const MEASURABLE: f64 = 0.15;
/// Smaller partitions than these are not worth moving.
const REPORTED_PARTITIONS: usize = 32;
/// A partition is heavy if it takes this share of its owner's cores.
const HEAVY: f64 = 0.02;
/// What is left of a count of commands after a heartbeat.
const FADING: f32 = 0.7;
/// A few slow keys make up to this share of commands late.
const MOST_LATE: f32 = 0.05;

/// One node's last window. Work is in any unit that all nodes share, for each second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub busy: CpuUse,
    pub work: f64,
    pub largest: Vec<(PartitionKey, f64)>,
    /// All that had any work.
    pub partitions: usize,
}

impl Load {
    /// How busy one unit of work makes the node.
    pub fn cost(&self) -> Option<f64> {
        (self.busy.own > MEASURABLE && self.work > 0.0).then(|| self.busy.all / self.work)
    }

    /// The mean of the two, without their partitions.
    pub fn blended_with(&self, other: &Load) -> Load {
        let busy = CpuUse {
            own: self.busy.own.midpoint(other.busy.own),
            all: self.busy.all.midpoint(other.busy.all),
        };
        Load { busy, work: self.work.midpoint(other.work), ..Load::default() }
    }

    /// The partitions that are large enough to be moved one by one.
    pub fn heavy(&self) -> impl Iterator<Item = (PartitionKey, f64)> {
        self.largest.iter().copied().filter(|(_, work)| self.busy.own * work > HEAVY * self.work)
    }

    pub fn is_mostly_heavy(&self) -> bool {
        2.0 * self.heavy().map(|(_, work)| work).sum::<f64>() > self.work
    }
}

/// Of the commands that a node has taken to their owners in the last second or so.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    done: f32,
    late: f32,
}

impl Pace {
    pub fn note(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::Succeeded => self.done += 1.0,
            Outcome::Unanswered { began } if began.elapsed() < 2 * PROMPT => {}
            Outcome::Unanswered { .. } | Outcome::Failed { .. } => self.late += 1.0,
        }
    }

    /// At each beat.
    pub fn read(&mut self) -> Pace {
        std::mem::replace(self, Pace { done: FADING * self.done, late: FADING * self.late })
    }

    pub fn is_prompt(of_all_nodes: impl Iterator<Item = Pace>) -> bool {
        let (done, late) = of_all_nodes.fold((0.0, 0.0), |sum, pace| (sum.0 + pace.done, sum.1 + pace.late));
        late < MOST_LATE * done + 0.5
    }
}

pub struct Meter {
    window: Duration,
    began: CpuTimes,
    work: FxHashMap<PartitionKey, u64>,
    last: Load,
}

impl Meter {
    pub fn new(window: Duration, began: CpuTimes) -> Self {
        Meter { window, began, work: FxHashMap::default(), last: Load::default() }
    }

    pub fn add(&mut self, partition: PartitionKey, work: u64) {
        *self.work.entry(partition).or_default() += work;
    }

    /// The last whole window.
    pub fn read(&mut self, times: CpuTimes) -> Load {
        let elapsed = times.at - self.began.at;
        if elapsed >= self.window {
            let Meter { began, work, .. } = std::mem::replace(self, Meter::new(self.window, times));
            let rate = |work: u64| work as f64 / elapsed.as_secs_f64();
            let largest =
                work.iter().k_smallest_by_key(REPORTED_PARTITIONS, |&(key, work)| (Reverse(work), key));
            self.last = Load {
                busy: times.since(&began),
                work: rate(work.values().sum()),
                largest: largest.map(|(&key, &work)| (key, rate(work))).collect(),
                partitions: work.len(),
            };
        }
        self.last.clone()
    }
}
