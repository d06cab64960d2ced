//! Ends the previous owner's log with a fence.
//!
//! An owner writes one slot at a time, so its next write is to exactly the slot that holds the fence, and
//! fails. Fences are never deleted, so that holds however long it was stalled.

use std::sync::Arc;
use std::time::Duration;

use rootline_protocol::{Error, Result};
use tokio::time::Instant;

use crate::base::Trace;
use crate::format::file::{FileWriter, SlotHeader, SlotKind};
use crate::format::tally::Tally;
use crate::lsm::{Partition, View};

/// A busy owner wins every race for the next slot, until it learns that it should stop.
const PATIENCE: Duration = Duration::from_secs(10);

/// Appends a fence of this `kind`, and returns a view that holds everything up to it, and its slot.
/// A log that is closed already is left as it is.
pub async fn fence(partition: &Arc<Partition>, kind: SlotKind) -> Result<(Arc<View>, u64)> {
    let (trace, began) = (Trace::default(), Instant::now());
    let mut view = partition.prove_even_if_closed(&trace).await?;
    loop {
        let number = view.end();
        if view.is_closed() {
            return Ok((view, number));
        }
        if began.elapsed() > PATIENCE {
            return Err(Error::unavailable("another node keeps writing to the partition's log"));
        }
        let written_ms = partition.storage.runtime.unix_ms();
        let header = SlotHeader { number, kind, streams: 0, written_ms, tally: Tally::default() };
        let won = partition
            .write_slot(FileWriter::default().finish(Some(header), partition.storage.runtime.random()))
            .await?;
        // The slot may have been free only because it was collected. Then the floor has passed it.
        view = partition.prove_even_if_closed(&trace).await?;
        if won && view.manifest.floor <= number {
            return Ok((view, number));
        }
    }
}
