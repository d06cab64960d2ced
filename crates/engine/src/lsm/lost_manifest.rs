//! Tells a manifest that was lost from one that was never written.
//!
//! A job is claimed in the manifest before it writes, and a manifest is never deleted. So a data file, and *then*
//! no manifest, means that something else has deleted it. The partition is `corrupt` until it is put back.
//!
//! Unless the log still holds every node: a store that has gone back to before the first merge may get a file that
//! was on its way.

use parking_lot::Mutex;
use rootline_protocol::Result;
use tokio::time::Instant;

use super::{Partition, Storage};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::file::SlotKind;
use crate::format::manifest::Manifest;
use crate::format::names::PartitionKey;

#[derive(Default)]
pub(super) struct Unwritten {
    /// When a listing began that found no data file. For the grace period from then on no slot is collected, and
    /// so the log alone holds every node.
    listed: Mutex<Option<Instant>>,
}

impl Unwritten {
    /// For a manifest that was just found absent. Gives the empty one, or one that has been written since.
    pub async fn confirm(&self, partition: &Partition, trace: &Trace) -> Outcome<Manifest> {
        let (storage, key, began) = (&partition.storage, partition.key, Instant::now());
        if self.listed.lock().is_some_and(|listed| listed.elapsed() < storage.settings.collection_grace) {
            return Ok(Manifest::default());
        } else if !has_data_files(storage, key, trace).await? {
            *self.listed.lock() = Some(began);
            return Ok(Manifest::default());
        }
        let is_whole = is_uncollected(partition, trace).await?;
        let manifest: Manifest = storage.store.load(&key.manifest(), trace).await?;
        if manifest.version > 0 || is_whole {
            Ok(manifest)
        } else {
            Err(Fault::Missing(key.manifest().into()))
        }
    }
}

/// Puts a closed manifest in the place of a lost one, so that its tree can be dropped.
pub async fn close_if_lost(storage: &Storage, key: PartitionKey) -> Result<()> {
    let has_data_files = has_data_files(storage, key, &Trace::default()).await?;
    let close = |manifest: &mut Manifest| {
        manifest.closed |= has_data_files && manifest.version == 0;
        Ok(())
    };
    storage.store.swap(&key.manifest(), close).await.map(drop)
}

/// Whether the log has its first commit still, or has never begun: its first slot is a fence, which stays.
async fn is_uncollected(partition: &Partition, trace: &Trace) -> Outcome<bool> {
    let mut number = 0;
    while let Some(read) = partition.read_slot(number, trace).await? {
        if read.slot.header.kind == SlotKind::Commit {
            return Ok(true);
        }
        number += 1;
    }
    Ok(number == 0)
}

async fn has_data_files(storage: &Storage, key: PartitionKey, trace: &Trace) -> Result<bool> {
    let folder = key.folder().path().join("data");
    trace.count_read();
    let listed = storage.store.list_page(&folder, &folder, 1).await?;
    trace.add_rounds(1);
    Ok(!listed.is_empty())
}
