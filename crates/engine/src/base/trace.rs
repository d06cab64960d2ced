//! Counts what one request costs at the store.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use rootline_protocol::StoreCost;

/// One strand of a request's work. Reads on one strand wait for one another; parallel work takes a
/// [`Trace::fork`] each, and a strand has waited for as many rounds as the longest of its forks.
#[derive(Clone, Default)]
pub struct Trace(Arc<Strand>);

#[derive(Default)]
struct Strand {
    totals: Arc<Totals>,
    rounds: AtomicU32,
    parent: Option<Trace>,
}

#[derive(Default)]
struct Totals {
    reads: AtomicU64,
    bytes: AtomicU64,
}

impl Trace {
    pub fn fork(&self) -> Trace {
        self.fork_at(self.rounds())
    }

    /// A fork for work that became possible after `rounds` rounds, whatever other forks have done since.
    pub fn fork_at(&self, rounds: u32) -> Trace {
        Trace(Arc::new(Strand {
            totals: self.0.totals.clone(),
            rounds: rounds.into(),
            parent: Some(self.clone()),
        }))
    }

    /// For work that other requests may join: its reads count here, and each waiter adds its rounds.
    pub fn shared(&self) -> Trace {
        Trace(Arc::new(Strand { totals: self.0.totals.clone(), ..Strand::default() }))
    }

    pub fn rounds(&self) -> u32 {
        self.0.rounds.load(Relaxed)
    }

    pub fn add_rounds(&self, rounds: u32) {
        let total = self.rounds() + rounds;
        for strand in std::iter::successors(Some(self), |trace| trace.0.parent.as_ref()) {
            strand.0.rounds.fetch_max(total, Relaxed);
        }
    }

    pub fn count_read(&self) {
        self.0.totals.reads.fetch_add(1, Relaxed);
    }

    pub fn count_bytes(&self, bytes: usize) {
        self.0.totals.bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn cost(&self) -> StoreCost {
        let totals = &self.0.totals;
        StoreCost {
            reads: totals.reads.load(Relaxed),
            bytes: totals.bytes.load(Relaxed),
            rounds: self.rounds(),
        }
    }
}
