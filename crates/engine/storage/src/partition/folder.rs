//! Reads the slots in a partition's own folder: receipts, restored pieces, and the logs of formats 1 to 7.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};

use super::{Partition, Slot};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::descriptor::{Descriptor, State};
use crate::format::epoch::Epoch;
use crate::format::file::{Extent, Index, Prelude, SlotKind};
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileName};
use crate::store::{Fetched, denied};

/// Enough for most slots' indexes.
const PREFIX_BYTES: u32 = 16 << 10;
/// How many slots are probed at once.
const PROBE_WINDOW: std::ops::Range<u64> = 1..256;

/// What is stored under a number. It need not be one of the partition's pieces.
pub struct StoredSlot {
    pub slot: Arc<Slot>,
    start: Bytes,
}

impl StoredSlot {
    /// No log has such a slot, and a late one may lie below the floor. Format 3's voids and a live tree's closing
    /// fence are part of their logs.
    pub fn is_a_repairs_void(&self) -> bool {
        let stored = || Index::decode(&self.start).and_then(|index| index.slot);
        self.slot.header.epoch != Epoch::default() && stored().is_some_and(|slot| slot.kind == SlotKind::Void)
    }
}

impl Partition {
    /// As [`Self::read_slot`], but `None` is a confirmed absence.
    #[boxed]
    pub async fn find_slot(&self, number: u64, trace: &Trace) -> Outcome<Option<StoredSlot>> {
        let (found, path) = (self.read_slot(number, trace).await?, self.key.slot(number).path());
        if found.is_some() || !self.storage.store.lists(&path).await? {
            return Ok(found);
        }
        Ok(Some(self.read_slot(number, trace).await?.ok_or_else(|| denied(&path))?))
    }

    /// Reads a slot's index. `None` is only the store's word.
    #[boxed]
    pub async fn read_slot(&self, number: u64, trace: &Trace) -> Outcome<Option<StoredSlot>> {
        let (path, mut bytes) = (self.key.slot(number).path(), PREFIX_BYTES);
        let (mut index, Fetched { bytes: start, meta }) = loop {
            let decode = |read: Fetched| match Prelude::decode(&read.bytes)?.index_end {
                end if end > bytes => Some(Err(end)),
                _ => Index::decode(&read.bytes)
                    .filter(|index| index.slot.as_ref().is_some_and(|slot| slot.number == number))
                    .map(|index| Ok((index, read))),
            };
            match self.storage.store.read_start(&path, bytes, trace, decode).await? {
                Some(Ok(found)) => break found,
                Some(Err(index_end)) => bytes = index_end,
                None => return Ok(None),
            }
        };
        // guard closing-fence-of-a-live-tree (formats): if $ && false
        if let Some(header) = index.slot.as_mut().filter(|header| header.kind == SlotKind::Close)
            && self.is_live(trace).await?
        {
            header.kind = SlotKind::Void;
        }
        let slot = Slot::new(index, &start, FileName::Slot(number), Extent::first(meta.size as u32));
        Ok(slot.map(|slot| StoredSlot { slot: slot.into(), start }))
    }

    pub async fn has_void(&self, number: u64) -> Outcome<bool> {
        Ok(self.read_slot(number, &Trace::default()).await?.is_some_and(|slot| slot.is_a_repairs_void()))
    }

    /// Takes the slots from this one on, up to an `end` or to one that is missing or does not follow. Returns that one's number.
    #[boxed]
    pub(super) async fn read_folder(
        self: &Arc<Self>,
        mut next: u64,
        end: u64,
        trace: &Trace,
    ) -> (u64, Outcome<()>) {
        let mut window = PROBE_WINDOW.start;
        while next < end {
            let probe = |number| {
                let (partition, trace) = (self.clone(), trace.fork());
                self.storage.runtime.spawn_detached(async move { partition.read_slot(number, &trace).await })
            };
            let mut probes: FuturesOrdered<_> = (next..end.min(next + window)).map(probe).collect();
            while let Some(found) = probes.next().await {
                match found {
                    Ok(Some(StoredSlot { slot, start })) if self.take_slot(&slot, &start) => next += 1,
                    found => return (next, found.map(drop)),
                }
            }
            window = PROBE_WINDOW.end.min(8 * window);
        }
        (next, Ok(()))
    }

    /// For a loss at this slot that is about to be reported: whether the store has only denied it, or the manifest.
    #[boxed]
    pub(super) async fn was_denied(self: &Arc<Self>, number: u64, trace: &Trace) -> Result<bool> {
        let seen = self.known();
        let manifest: Manifest = self.storage.store.load(&self.key.manifest(), trace).await?;
        if seen.manifest.version == 0 && manifest.version > 0 {
            self.adopt_manifest(manifest, &seen, trace).await?;
            return Ok(true);
        }
        match self.find_slot(number, trace).await {
            Ok(Some(StoredSlot { slot, start })) => Ok(self.take_slot(&slot, &start)),
            Err(Fault::Other(unknown)) => Err(unknown),
            _ => Ok(false),
        }
    }

    pub(super) fn lost(&self, problem: impl ToString) -> Error {
        Code::Corrupt.error(format!(
            "{}. Put it back. To give up the appends from there on, as after a restore, run `rootline recover`",
            problem.to_string()
        ))
    }

    /// A closing fence is written after its descriptor. So one in a tree that is *then* live has reached a copy from
    /// before the drop, and closes nothing.
    async fn is_live(&self, trace: &Trace) -> Result<bool> {
        let Some(name) = self.tree_name.get() else { return Ok(false) };
        self.is_live_as(name, trace).await
    }

    pub async fn is_live_as(&self, name: &str, trace: &Trace) -> Result<bool> {
        let descriptor: Descriptor = self.storage.store.load(&names::descriptor(name), trace).await?;
        Ok(descriptor.state == State::Live && descriptor.current.id == self.key.tree)
    }
}
