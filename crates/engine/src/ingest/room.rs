//! The memory of a node's appends in flight.

use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::{Batch, Error, Result};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use super::build::memory_bytes;
use crate::base::{Budget, Reservation};

/// One early batch may wait for each of these bytes of the budget past its first 24 MiB, and one stream's
/// always may. So at the default `--memory` each of 4,000 writers can have one.
const BYTES_PER_EARLY_BATCH: u64 = 160 << 10;

/// Long enough for batches that were sent in order. While appends are being refused, one that is earlier still is
/// probably behind a refused one.
pub const REORDERING: Duration = Duration::from_millis(250);

pub struct Room {
    budget: Budget,
    /// A refused batch strands those sent behind it. Were all to wait, they would fill the node, and keep out
    /// the retries that they wait for.
    early: Semaphore,
    last_refusal: Mutex<Option<Instant>>,
}

impl Room {
    pub fn new(budget: Budget) -> Self {
        let early = (budget.bytes().saturating_sub(24 << 20) / BYTES_PER_EARLY_BATCH) as usize;
        Room {
            budget,
            early: Semaphore::new(early.max(rootline_protocol::limits::STREAM_BATCHES_IN_FLIGHT)),
            last_refusal: Mutex::default(),
        }
    }

    /// For the batch, and for what is made of it: its blocks, or the message that forwards it.
    pub fn reserve(&self, batch: &Batch) -> Result<Reservation> {
        self.budget.try_reserve(2 * memory_bytes(batch)).ok_or_else(too_many_appends)
    }

    pub fn note_refusal(&self) {
        *self.last_refusal.lock() = Some(Instant::now());
    }

    /// For a batch that has `waited` so long for earlier ones.
    pub fn place_to_wait(&self, waited: Duration) -> Result<SemaphorePermit<'_>> {
        if waited >= REORDERING
            && self.last_refusal.lock().is_some_and(|at| at.elapsed() < waited + 4 * REORDERING)
        {
            return Err(too_many_appends());
        }
        self.early.try_acquire().map_err(|_| too_many_appends())
    }
}

fn too_many_appends() -> Error {
    Error::overloaded("this node has too many appends in flight")
}
