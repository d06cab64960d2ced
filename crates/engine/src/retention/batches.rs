//! When each tree's batches were last at this node, whether or not they were saved. A tree whose writer is refused is not idle.
//!
//! The opening or sealing of a stream counts as a batch. It goes by name, since a batch may be refused before its tree is open.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Callers choose the names. Past so many, the older half is forgotten.
const MOST_TREES: usize = 1 << 16;

#[derive(Default)]
pub struct LastBatches(Mutex<BTreeMap<String, Arc<Mutex<Instant>>>>);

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
    pub fn note(&self, tree: &str) -> BatchAtHand {
        let mut trees = self.0.lock();
        if let Some(last) = trees.get(tree) {
            return BatchAtHand(last.clone());
        } else if trees.len() >= MOST_TREES {
            let mut ages = Vec::from_iter(trees.values().map(age));
            let median = *ages.select_nth_unstable(MOST_TREES / 2).1;
            trees.retain(|_, last| age(last) <= median);
        }
        BatchAtHand(trees.entry(tree.to_owned()).or_insert(Arc::new(Instant::now().into())).clone())
    }

    pub(super) fn since_last(&self, tree: &str) -> Option<Duration> {
        self.0.lock().get(tree).map(age)
    }
}
