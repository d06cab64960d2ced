//! When each tree's batches were last at this node, whether or not they were saved. A tree whose writer is refused is not idle.
//!
//! The opening or sealing of a stream counts as a batch. It goes by name, since a batch may be refused before its tree is open.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cluster::RecentBatches;

/// Callers choose the names. Past so many, the older half is forgotten.
const MOST_TREES: usize = 1 << 16;

pub struct LastBatches {
    began: Instant,
    trees: Mutex<BTreeMap<String, Arc<Mutex<Instant>>>>,
}

/// Held for as long as the node has the batch.
pub struct BatchAtHand(Arc<Mutex<Instant>>);

impl Drop for BatchAtHand {
    fn drop(&mut self) {
        *self.0.lock() = Instant::now();
    }
}

fn age(last: &Arc<Mutex<Instant>>) -> Duration {
    if Arc::strong_count(last) > 1 { Duration::ZERO } else { last.lock().elapsed() }
}

impl LastBatches {
    pub(super) fn new() -> Self {
        LastBatches { began: Instant::now(), trees: Mutex::default() }
    }

    pub fn note(&self, tree: &str) -> BatchAtHand {
        BatchAtHand(self.entry(tree, Instant::now))
    }

    pub(super) fn since_last(&self, tree: &str) -> Option<Duration> {
        self.trees.lock().get(tree).map(age)
    }

    /// Those after the `until` of an earlier report.
    pub fn report(&self, after: Duration) -> RecentBatches {
        let (until, trees) = (self.began.elapsed(), self.trees.lock());
        let ages = trees.iter().map(|(tree, last)| (tree, age(last)));
        let ages = ages.filter(|&(_, age)| age <= self.began.elapsed().saturating_sub(after));
        RecentBatches { until, ages: ages.map(|(tree, age)| (tree.clone(), age)).collect() }
    }

    pub(super) fn add(&self, reported: &RecentBatches) {
        for (tree, age) in &reported.ages {
            let moment = Instant::now().checked_sub(*age).unwrap_or(self.began);
            let entry = self.entry(tree, || moment);
            let mut last = entry.lock();
            *last = moment.max(*last);
        }
    }

    fn entry(&self, tree: &str, first: impl FnOnce() -> Instant) -> Arc<Mutex<Instant>> {
        let mut trees = self.trees.lock();
        if let Some(last) = trees.get(tree) {
            return last.clone();
        } else if trees.len() >= MOST_TREES {
            let mut ages = Vec::from_iter(trees.values().map(age));
            let median = *ages.select_nth_unstable(MOST_TREES / 2).1;
            trees.retain(|_, last| age(last) <= median);
        }
        trees.entry(tree.to_owned()).or_insert(Arc::new(first().into())).clone()
    }
}
