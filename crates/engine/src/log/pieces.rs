//! Reads pieces out of slots.

use bytes::Bytes;

use super::Logs;
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::format::file::Extent;
use crate::format::slot::Directory;
use crate::store::Fetched;

/// A slot with so many pieces, each of no more bytes on average, is read whole.
const MANY_PIECES: usize = 16;
const SMALL_PIECE_BYTES: usize = 2 << 10;

impl Logs {
    /// Reads an extent of the slot with this `directory` until `decode` accepts it. After a crash, one node may need the
    /// pieces of hundreds of light trees, which then share one read of each slot.
    pub async fn read_in_slot<T>(
        &self,
        directory: &Directory,
        extent: Extent,
        trace: &Trace,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Outcome<T> {
        let (store, place, pieces) = (&self.keys.store, directory.place, directory.entries.len());
        let whole = Extent::first(directory.entries.last().map_or(0, |last| last.extent.end()));
        if pieces >= MANY_PIECES && whole.len as usize <= pieces * SMALL_PIECE_BYTES {
            let store = store.clone();
            let load = |trace| async move {
                store.read(&place.path(0), whole, &trace, |read| Some(read.bytes)).await
            };
            let slot = self.small_slots.get_or_load(place, trace, load).await?;
            // A part of the slot would keep all of it in memory.
            match extent.within(&slot, 0).and_then(|part| decode(Bytes::copy_from_slice(&part))) {
                Some(decoded) => return Ok(decoded),
                None => self.small_slots.remove(&place),
            }
        }
        store.read(&place.path(0), extent, trace, |read: Fetched| decode(read.bytes)).await
    }
}
