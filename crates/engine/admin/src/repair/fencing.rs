//! Fences a log that may have gaps, at which an ordinary reader stops.

use std::sync::Arc;

use futures::future::try_join_all;
use rootline_protocol::Result;

use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::manifest::Manifest;
use crate::format::names::LogId;
use crate::log::{KEYS, Reader};
use crate::partition::Partition;

/// No epoch that is open now gains another piece.
pub async fn fence_open_log(partition: &Partition) -> Result<()> {
    let manifest: Manifest =
        partition.storage.store.load(&partition.key.manifest(), &Trace::default()).await?;
    let Some(open) = manifest.log.open() else { return Ok(()) };
    fence_log(partition, open.log).await
}

pub async fn fence_log(partition: &Partition, log: LogId) -> Result<()> {
    reader_past_gaps(partition, log).await?.fence().await
}

/// A fence in a gap would not stop a writer that has gone past it, and would take the place of a slot that other
/// trees may get back.
pub async fn reader_past_gaps(partition: &Partition, log: LogId) -> Result<Arc<Reader>> {
    let (logs, trace) = (&partition.storage.logs, &Trace::default());
    let listed = try_join_all((0..KEYS).map(|copy| logs.keys.list(log, copy, 0, usize::MAX, trace))).await?;
    let reader = logs.reader(log);
    reader.note_counted(match listed.iter().flatten().map(|listed| (!listed.is_fence, listed.slot)).max() {
        None => 0,
        Some((false, first_fence)) => first_fence,
        Some((true, slot)) => match reader.directory(slot, trace).await {
            Ok(directory) => directory.saved,
            Err(Fault::Other(error)) => return Err(error),
            Err(_) => slot + 1,
        },
    });
    Ok(reader)
}
