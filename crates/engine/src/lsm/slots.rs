//! Reads and writes single slots of a partition's log.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join;
use object_store::{PutMode, UpdateVersion};
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::holes::MOST_STRAYS;
use super::{Partition, Slot};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::descriptor::{Descriptor, State};
use crate::format::epoch::Epoch;
use crate::format::file::{Extent, File, Index, Prelude, SlotKind};
use crate::format::names;
use crate::store::{Attempts, Fetched};

/// How much of a slot's start one read takes.
const PREFIX_BYTES: std::ops::Range<u32> = (16 << 10)..(1 << 20);

/// How much to read of the next slot: for its index, and for its heads too.
pub(super) struct Prefixes([AtomicU32; 2]);

impl Default for Prefixes {
    fn default() -> Self {
        Prefixes([1, 4].map(|times| AtomicU32::new(times * PREFIX_BYTES.start)))
    }
}

/// What is stored under a slot's number. It need not be part of the log.
pub struct StoredSlot {
    pub slot: Arc<Slot>,
    pub(super) start: Bytes,
    version: UpdateVersion,
}

impl StoredSlot {
    /// No log has such a slot, and a late one may lie below the floor. Format 3's voids and a live tree's closing
    /// fence are part of their logs.
    pub(super) fn is_a_repairs_void(&self) -> bool {
        let stored = || Index::decode(&self.start).and_then(|index| index.slot);
        self.slot.header.epoch != Epoch::default() && stored().is_some_and(|slot| slot.kind == SlotKind::Void)
    }
}

impl Partition {
    /// Reads a slot's index.
    #[boxed]
    pub async fn read_slot(&self, number: u64, trace: &Trace) -> Outcome<Option<StoredSlot>> {
        let path = self.key.slot(number).path();
        let follows_heads = self.follows_heads();
        let prefix_bytes = &self.slot_prefixes.0[usize::from(follows_heads)];
        let mut extent = Extent::first(prefix_bytes.load(SeqCst));
        let (mut index, Fetched { bytes: start, meta }) = loop {
            let decode = |read: Fetched| match Prelude::decode(&read.bytes)?.index_end {
                end if end > extent.len => Some(Err(end)),
                _ => Index::decode(&read.bytes)
                    .filter(|index| index.slot.as_ref().is_some_and(|slot| slot.number == number))
                    .map(|index| Ok((index, read))),
            };
            match self.storage.store.read(&path, extent, trace, decode).await {
                Ok(Ok(found)) => break found,
                Ok(Err(index_end)) => extent = Extent::first(index_end),
                Err(Fault::Missing(_)) => return Ok(None),
                Err(fault) => return Err(fault),
            }
        };
        if let Some((first, last)) = index.blocks.first().zip(index.blocks.last()) {
            let needed = if follows_heads { last.head.end() } else { first.head.start };
            // Slots vary in size, so aim well above this one and come down slowly.
            let prefix = needed.saturating_mul(2).max(prefix_bytes.load(SeqCst) / 16 * 15);
            prefix_bytes.store(prefix.clamp(PREFIX_BYTES.start, PREFIX_BYTES.end), SeqCst);
        }
        // guard closing-fence-of-a-live-tree: if $ && false
        if let Some(header) = index.slot.as_mut().filter(|header| header.kind == SlotKind::Close)
            && self.is_live(trace).await?
        {
            header.kind = SlotKind::Void;
        }
        let version = UpdateVersion { e_tag: meta.e_tag, version: meta.version };
        Ok(Slot::new(index, &start, meta.size).map(|slot| StoredSlot { slot: slot.into(), start, version }))
    }

    /// A closing fence is written after its descriptor. So one in a tree that is *then* live has reached a copy from
    /// before the drop, and closes nothing.
    #[boxed]
    async fn is_live(&self, trace: &Trace) -> Result<bool> {
        let Some(name) = self.tree_name.get() else { return Ok(false) };
        let descriptor: Descriptor = self.storage.store.load(&names::descriptor(name), trace).await?;
        Ok(descriptor.state == State::Live && descriptor.current.id == self.key.tree)
    }

    /// Offers a file to the slot that its header names, and says whether the slot took it. A stray gives way.
    /// After a failure, an attempt also waits for `before_repeat`.
    pub async fn write_slot<F>(
        self: &Arc<Self>,
        mut file: File,
        attempts: &Attempts,
        before_repeat: impl Fn() -> F + Sync,
    ) -> Result<bool>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (header, trace) = (file.index.slot.take().expect("a slot has a header"), &Trace::default());
        let (number, is_commit) = (header.number, header.kind == SlotKind::Commit);
        // A failure may be a restore under way, after which a commit would be a stray.
        let look_again = || {
            let (partition, before_repeat) = (self.clone(), before_repeat());
            async move {
                partition.storage.witness.confirm_store_of(&partition.key.slot(number).path()).await?;
                before_repeat.await?;
                // guard vouchers-are-renewed: if false && $
                if is_commit { partition.confirm_slots_before(number).await } else { Ok(()) }
            }
        };
        let (store, path, mut mode) = (&self.storage.store, self.key.slot(number).path(), PutMode::Create);
        let offer = |mode| {
            join(
                store.offer_slot(&path, &file, mode, attempts, look_again),
                self.storage.witness.confirm_store_of(&path),
            )
            .map(|(won, confirmed)| confirmed.and(won))
        };
        while !offer(mode).await? {
            let found = self.read_slot(number, trace).await?;
            let Some(other) = found.filter(|found| found.slot.header.follows() != header.follows()) else {
                return Ok(false);
            };
            // The two follow different histories, and the store says whose has lasted.
            // guard only-strays-give-way: drop
            self.confirm_end(trace).await?;
            let view = self.known();
            // guard only-strays-give-way: if view.is_closed()
            // guard strays-give-way: `view.is_closed()` -> `true`
            if view.is_closed() || view.end() != number || view.epoch().id != header.follows() {
                return Ok(false);
            }
            // A drop deletes all that is there anyway.
            // guard only-strays-give-way: `header.kind != SlotKind::Close` -> `false`
            if header.kind != SlotKind::Close && !self.is_stray(&other.slot.header, trace).await? {
                return Ok(false);
            }
            if header.kind != SlotKind::Close {
                // It may only look like a stray, behind a write that has taken a lost slot's place.
                self.confirm_by_stored_record().await?;
            }
            mode = PutMode::Update(other.version);
        }
        let (nonce, bytes) = (file.prelude.nonce, file.bytes.len() as u64);
        self.note_attempts(number, attempts);
        let memory = self.storage.whole_slots.as_ref().and_then(|budget| budget.try_reserve(bytes));
        let whole = memory.map(|memory| (file.bytes, memory));
        self.install_slot(&Arc::new(Slot { header, nonce, index: Arc::new(file.index), bytes, whole }));
        Ok(true)
    }

    /// Succeeds if a slot of this number would follow the store's log. The one before may be a stray itself.
    pub async fn confirm_slots_before(self: &Arc<Self>, number: u64) -> Result<()> {
        // guard second-slot-before-a-commit: `MOST_STRAYS` -> `$ - 1`
        self.confirm_slots(number.saturating_sub(MOST_STRAYS)..number, &Trace::default()).await
    }
}
