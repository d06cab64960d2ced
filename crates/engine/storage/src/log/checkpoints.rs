//! Checkpoints, which spare an heir one or two reads for each slot of its log.
//!
//! ```text
//! slots        0 … 31 | 32 … 63 | 64 65 66
//! checkpoints  [  0  ] [   32  ]              an heir reads two checkpoints and three slots
//! ```
//!
//! A writer copies the starts of the pieces that it has acknowledged, and stores each run of slots under the number of its
//! first. Nothing waits for that write, and one that fails is given up.
//!
//! A place only ever has one slot, so a checkpoint says what a read of its slots would. But it may outlive them, or land in
//! an older copy of the store. So it stands only for slots that a listing has just shown, and never for a log's end. Where it
//! is missing, damaged or late, the slots are read. Commands such as `verify` and `backup` always read those.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::Result;
use tokio::time::timeout;

use super::Keys;
use crate::base::fault::Fault;
use crate::base::{Settings, Trace};
use crate::format::checkpoint::{self, Contents, Copied, Start};
use crate::format::file::Extent;
use crate::format::names::{LogId, Place};
use crate::format::slot::EpochKey;
use crate::store::{Cache, Cached, Fetched, PAGE_OBJECTS};

/// Their cache gets one part in this many of the memory. An heir's takeovers come over seconds, and all need the same pages.
const MEMORY_SHARE: u64 = 64;
const CHECKPOINTS_IN_FLIGHT: usize = 64;
/// Slots are read instead once no checkpoint has come for this long, and for some of this node's slow lookups.
const PATIENCE: Duration = Duration::from_secs(1);
const SLOW_LOOKUPS: u32 = 4;

pub struct Checkpoints {
    keys: Keys,
    slots: u64,
    page_bytes: u32,
    /// By a checkpoint's first place, and the offset in it.
    cache: Cache<(Place, u32)>,
}

struct CachedContents(Contents);

impl Cached for CachedContents {
    fn weight(&self) -> usize {
        size_of::<Contents>() + size_of_val(&self.0.epochs[..]) + size_of_val(&self.0.pages[..])
    }
}

struct Page(Vec<Start>);

impl Cached for Page {
    fn weight(&self) -> usize {
        self.0.iter().map(|start| size_of::<Start>() + start.bytes.len()).sum()
    }
}

impl Checkpoints {
    pub(super) fn new(keys: Keys, settings: &Settings) -> Arc<Self> {
        let bytes = (settings.memory_bytes / MEMORY_SHARE).min(settings.most_cache_bytes);
        Arc::new(Checkpoints {
            cache: Cache::new(bytes, keys.store.runtime().clone()),
            keys,
            slots: settings.checkpoint_slots,
            page_bytes: settings.checkpoint_page_bytes,
        })
    }

    /// For each slot of this node's log in turn, once the `gathered` starts include its own. Stores them if that is due.
    pub(super) fn note_acknowledged(&self, Place { log, slot }: Place, gathered: &mut Vec<Start>) {
        // guard checkpoints-are-written: if $ || true
        if !(slot + 1).is_multiple_of(self.slots) {
            return;
        }
        let (store, starts) = (self.keys.store.clone(), std::mem::take(gathered));
        let (first, page_bytes) = (log.at(slot + 1 - self.slots), self.page_bytes as usize);
        self.keys.store.runtime().spawn(async move {
            // Mostly copying, which is far cheaper by the byte than the work that `compute` expects.
            let work = starts.iter().map(|start| start.bytes.len()).sum::<usize>() / 16;
            let encode = move || checkpoint::encode(first, slot + 1, starts, page_bytes);
            let bytes = store.runtime().compute(work, encode).await;
            if let Err(error) = store.upload(&first.checkpoint(), bytes).await {
                tracing::debug!(%log, %error, "a checkpoint is left out");
            }
        });
    }

    /// For those of these `slots` that checkpoints stand for: the starts of all their entries of these `epochs`.
    #[boxed]
    pub(crate) async fn starts(
        self: &Arc<Self>,
        log: LogId,
        slots: Range<u64>,
        epochs: &BTreeSet<EpochKey>,
        trace: &Trace,
    ) -> BTreeMap<u64, Vec<Start>> {
        // No checkpoint is sought for the last slots, which mostly have none yet.
        let slots = slots.start..slots.end - slots.end % self.slots;
        if slots.is_empty() || !self.keys.witness.is_of_a_node() {
            return BTreeMap::new();
        }
        let firsts = (slots.start - slots.start % self.slots..slots.end).step_by(self.slots as usize);
        let read = async |first| Some((first, self.starts_in(log.at(first), epochs, &trace.fork()).await?));
        let (found, stored) =
            join(self.while_prompt(firsts.map(read).collect()), self.stored(log, slots.clone(), trace)).await;
        let mut by_slot = BTreeMap::new();
        for (first, starts) in found {
            // guard checkpoints-stand-for-stored-slots: `stored.contains(slot)` -> `($ || true)`
            let covered = (first..first + self.slots).filter(|slot| stored.contains(slot));
            by_slot.extend(covered.map(|slot| (slot, Vec::new())));
            for start in starts {
                by_slot.entry(start.slot).and_modify(|of_slot| of_slot.push(start));
            }
        }
        by_slot
    }

    /// For the checkpoints whose slots are all among these `listed` ones, which are in order: those slots, and their epochs.
    #[boxed]
    pub async fn epochs(self: &Arc<Self>, log: LogId, listed: &[u64]) -> Vec<(Range<u64>, Vec<Copied>)> {
        let runs = listed.chunk_by(|a, b| a / self.slots == b / self.slots);
        let firsts = runs.filter(|run| run.len() as u64 == self.slots).map(|run| run[0]);
        let read = async |first| {
            let contents = self.contents(log.at(first), &Trace::default()).await?;
            Some((first..contents.0.end, contents.0.epochs.clone()))
        };
        self.while_prompt(firsts.map(read).collect()).await
    }

    /// For a log whose slots before this one are collected.
    #[boxed]
    pub async fn delete_before(&self, Place { log, slot }: Place) -> Result<()> {
        let keys = self.keys.store.list(&log.checkpoints()).await?.into_iter().map(|object| object.location);
        let is_due = |first: Place| first.slot.saturating_add(self.slots) <= slot;
        self.keys
            .store
            .delete(&keys.filter(|key| Place::of_checkpoint(key).is_some_and(is_due)).collect_vec())
            .await
    }

    /// What these `reads` find, in any order.
    async fn while_prompt<T>(&self, reads: Vec<impl Future<Output = Option<T>>>) -> Vec<T> {
        let (mut reads, mut found) =
            (stream::iter(reads).buffer_unordered(CHECKPOINTS_IN_FLIGHT), Vec::new());
        let patience = || PATIENCE.max(SLOW_LOOKUPS * self.keys.store.slow_lookup());
        while let Ok(Some(read)) = timeout(patience(), reads.next()).await {
            found.extend(read);
        }
        found
    }

    /// Those of these slots that are listed in their first keys.
    async fn stored(&self, log: LogId, slots: Range<u64>, trace: &Trace) -> BTreeSet<u64> {
        let list = async |from: u64| {
            let most = PAGE_OBJECTS.min((slots.end - from) as usize);
            self.keys.list(log, 0, from, most, &trace.fork()).await.unwrap_or_default()
        };
        let listed = join_all(slots.clone().step_by(PAGE_OBJECTS).map(list).collect_vec()).await;
        listed.iter().flatten().filter(|key| !key.is_fence).map(|key| key.slot).collect()
    }

    /// All or none.
    async fn starts_in(
        self: &Arc<Self>,
        first: Place,
        epochs: &BTreeSet<EpochKey>,
        trace: &Trace,
    ) -> Option<Vec<Start>> {
        let contents = self.contents(first, trace).await?;
        let extents = epochs.iter().filter_map(|&epoch| contents.0.page_of(epoch)).dedup();
        let read = |extent| self.page(contents.clone(), extent, trace.fork());
        let pages: Vec<_> =
            join_all(extents.map(read).collect_vec()).await.into_iter().collect::<Option<_>>()?;
        let starts = pages.iter().flat_map(|page| &page.0);
        Some(starts.filter(|start| epochs.contains(&start.entry.epoch)).cloned().collect())
    }

    /// A small checkpoint comes whole with its contents.
    #[boxed]
    async fn contents(self: &Arc<Self>, first: Place, trace: &Trace) -> Option<Arc<CachedContents>> {
        let own = self.clone();
        let load = |trace| async move {
            let (path, mut len) = (first.checkpoint(), own.page_bytes);
            loop {
                let decode = |Fetched { bytes, .. }| match checkpoint::contents_end(&bytes)? {
                    end if end > len => Some(Err(end)),
                    _ => Some(Ok((Contents::decode(&bytes)?, bytes))),
                };
                match own.keys.store.read_start(&path, len, &trace, decode).await? {
                    Some(Err(end)) => len = end,
                    Some(Ok((contents, bytes)))
                        if (contents.first, contents.end) == (first, first.slot + own.slots) =>
                    {
                        for &extent in &contents.pages {
                            let page =
                                extent.within(&bytes, 0).and_then(|page| contents.decode_page(extent, &page));
                            page.map(|starts| own.cache.insert((first, extent.start), Page(starts)));
                        }
                        return Ok(CachedContents(contents));
                    }
                    _ => return Err(Fault::Missing(path.into())),
                }
            }
        };
        self.cache.get_or_load((first, 0), trace, load).await.ok()
    }

    #[boxed]
    async fn page(&self, contents: Arc<CachedContents>, extent: Extent, trace: Trace) -> Option<Arc<Page>> {
        let (store, first) = (self.keys.store.clone(), contents.0.first);
        let load = |trace| async move {
            let decode = |read: Fetched| contents.0.decode_page(extent, &read.bytes).map(Page);
            store.read(&first.checkpoint(), extent, &trace, decode).await
        };
        self.cache.get_or_load((first, extent.start), &trace, load).await.ok()
    }
}
