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
    /// The rounds of its request before the shared work that it is part of.
    before: u32,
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
            before: self.0.before,
        }))
    }

    /// For work that other requests may join: its reads count here, and each waiter [`Self::join`]s it.
    pub fn shared(&self) -> Trace {
        Trace(Arc::new(Strand { totals: self.0.totals.clone(), before: self.end(), ..Strand::default() }))
    }

    /// After waiting for `shared` work. What this request began earlier has gone on beside its other rounds.
    pub fn join(&self, shared: &Trace) {
        let is_own = Arc::ptr_eq(&self.0.totals, &shared.0.totals);
        self.add_rounds(if is_own { shared.end().saturating_sub(self.end()) } else { shared.rounds() });
    }

    fn end(&self) -> u32 {
        self.0.before + self.rounds()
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
