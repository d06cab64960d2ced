//! Bounds the slots that all of a node's partitions read at once.
//!
//! A thousand partitions may each need hundreds of pieces at the same moment. In the store's queue those reads would fill
//! the memory, run out of time and be made again. Here they cost nothing while they wait, and none is given up.

use std::ops::Range;

use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::Semaphore;

use crate::base::Settings;

/// Of one partition.
pub const SLOTS_AT_ONCE: usize = 256;
/// A reader that is only so far behind does not wait for those that are far behind.
const FEW_SLOTS: u32 = 8;

pub struct SlotTurns(Semaphore);

impl SlotTurns {
    pub fn new(settings: &Settings) -> Self {
        SlotTurns(Semaphore::new(2 * settings.store_reads_in_flight.max(SLOTS_AT_ONCE)))
    }

    /// Reads up to [`SLOTS_AT_ONCE`] side by side, once it is their turn.
    pub async fn read<F: Future>(&self, slots: Range<u64>, read: impl Fn(u64) -> F) -> Vec<F::Output> {
        let count = (slots.end - slots.start) as u32;
        // guard turns-at-slots: `count > FEW_SLOTS` -> `$ && false`
        let mut turns = if count > FEW_SLOTS { self.0.acquire_many(count).await.ok() } else { None };
        let in_turn = |slot| {
            let turn = turns.as_mut().and_then(|turns| turns.split(1));
            read(slot).inspect(|_| drop(turn))
        };
        join_all(Vec::from_iter(slots.map(in_turn))).await
    }
}
