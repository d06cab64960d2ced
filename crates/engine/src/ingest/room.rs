//! The memory of a node's appends in flight.

use rootline_protocol::{Batch, Error, Result};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::build::memory_bytes;
use crate::base::{Budget, Reservation};

/// One early batch may wait for each of these bytes of the budget past its first 24 MiB, and one stream's
/// always may. So at the default `--memory` each of 4,000 writers can have one.
const BYTES_PER_EARLY_BATCH: u64 = 160 << 10;

pub struct Room {
    budget: Budget,
    /// A refused batch strands those sent behind it. Were all to wait, they would fill the node, and keep out
    /// the retries that they wait for.
    early: Semaphore,
}

impl Room {
    pub fn new(budget: Budget) -> Self {
        let early = (budget.bytes().saturating_sub(24 << 20) / BYTES_PER_EARLY_BATCH) as usize;
        Room { budget, early: Semaphore::new(early.max(rootline_protocol::limits::STREAM_BATCHES_IN_FLIGHT)) }
    }

    /// For the batch, and for what is made of it: its blocks, or the message that forwards it.
    pub fn reserve(&self, batch: &Batch) -> Result<Reservation> {
        self.budget.try_reserve(2 * memory_bytes(batch)).ok_or_else(too_many_appends)
    }

    pub fn place_to_wait(&self) -> Result<SemaphorePermit<'_>> {
        self.early.try_acquire().map_err(|_| too_many_appends())
    }
}

fn too_many_appends() -> Error {
    Error::overloaded("this node has too many appends in flight")
}
