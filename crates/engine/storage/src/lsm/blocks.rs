//! Finds the block that holds an id, and reads its head or its payloads.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Payloads, Result};
use tokio::time::Instant;

use super::{Body, BodyPart, Partition, Source, Storage, View};
use crate::base::fault::{Outcome, broken_links};
use crate::base::{Trace, id};
use crate::cluster::WantedHead;
use crate::format::block::Head;
use crate::format::file::{BlockEntry, Extent, Index};
use crate::format::names::FileKey;
use crate::partition::last_entry_up_to;
use crate::store::{Fetched, Stored};

/// Of heads that are read because a neighbour is wanted. They add about a millisecond to a read.
pub(super) const NEAR_HEADS_BYTES: u32 = 96 << 10;

/// What is read in the same round as a head, if that must be read.
#[derive(Clone, Copy)]
pub struct WithHead<'a> {
    pub keys: &'a (dyn Fn(&BlockEntry) -> bool + Sync),
    /// Up to so many of its stream's heads before it.
    pub earlier_heads: usize,
    /// If it is known: a time by which the node had been appended. A wrong one costs only rounds.
    pub appended_by_ms: Option<u64>,
}

impl<'a> WithHead<'a> {
    pub const NOTHING: Self = WithHead::keys(&|_| false);

    pub const fn keys(keys: &'a (dyn Fn(&BlockEntry) -> bool + Sync)) -> Self {
        WithHead { keys, earlier_heads: 0, appended_by_ms: None }
    }
}

#[derive(Clone, Copy, Default)]
struct Hints {
    wants_head: bool,
    appended_by_ms: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Location {
    pub file: FileKey,
    pub entry: BlockEntry,
}

/// The payloads of a block, and whose they are.
pub struct BlockPayloads {
    pub ids: Range<NodeId>,
    pub payloads: Payloads,
}

impl BlockPayloads {
    /// Where `ids` are in `payloads`, as far as this block goes.
    pub fn positions(&self, ids: Range<NodeId>) -> Range<usize> {
        (ids.start - self.ids.start) as usize..(ids.end.min(self.ids.end) - self.ids.start) as usize
    }
}

impl Partition {
    /// The head of the block that holds `id`. `None` proves that no such node was committed when the call began.
    pub async fn head(self: &Arc<Self>, id: NodeId, trace: &Trace) -> Result<Option<Arc<Head>>> {
        self.head_with(id, WithHead::NOTHING, trace).await
    }

    pub async fn head_with(
        self: &Arc<Self>,
        id: NodeId,
        with: WithHead<'_>,
        trace: &Trace,
    ) -> Result<Option<Arc<Head>>> {
        let read = || async {
            let cached = || self.storage.heads.get(self.key.tree, id);
            if let Some(head) = cached() {
                return Ok(Some(head));
            }
            let hints = Hints { wants_head: true, appended_by_ms: with.appended_by_ms };
            let Some(at) = self.locate_for(id, hints, trace).await? else { return Ok(None) };
            let keys = at.entry.keys().filter(|_| (with.keys)(&at.entry));
            let wanted = WantedHead { id, with_keys: keys.is_some(), with_events: false };
            match cached() {
                Some(head) => Ok(Some(head)),
                None if at.file.name.place().is_some()
                    && let Some(head) = self.head_from_owner(wanted, trace).await? =>
                {
                    Ok(Some(head))
                }
                None => {
                    self.read_head(at, self.with_earlier(at, with.earlier_heads), keys, trace).await.map(Some)
                }
            }
        };
        self.despite_compaction(trace, read).await
    }

    /// The whole payloads around `id`, whose block has this `head`.
    pub async fn payloads(self: &Arc<Self>, id: NodeId, head: &Head, trace: &Trace) -> Result<BlockPayloads> {
        // guard keys-of-a-resent-node: `&& !head.contents.has_keys_apart()` -> ``
        if head.contents.digest_has(None) && !head.contents.has_keys_apart() {
            let payloads = head.contents.digest(head.topology.len()).ok_or_else(|| broken_links(id))?;
            return Ok(BlockPayloads { ids: head.ids(), payloads });
        }
        let body = self.stored_body(id, BodyPart::Whole, trace).await?;
        let decode = |body: Body| Ok(BlockPayloads { payloads: body.decode()?, ids: body.ids });
        self.storage.runtime.compute(body.byte_len(), move || decode(body)).await
    }

    /// The last entry of `id`'s stream that starts at or before `id`.
    pub async fn entry_up_to(&self, view: &View, id: NodeId, trace: &Trace) -> Outcome<Option<Location>> {
        self.entry_for(view, id, Hints::default(), trace).await
    }

    /// A stream's ids rise from older files to newer ones, so each index at hand rules out the files on
    /// one side of it. The indexes that remain are read in one batch, and the archive is asked beside them.
    /// For a node that is older than all recent runs, they wait for the archive's answer.
    #[boxed]
    async fn entry_for(
        &self,
        view: &View,
        id: NodeId,
        Hints { wants_head, appended_by_ms }: Hints,
        trace: &Trace,
    ) -> Outcome<Option<Location>> {
        let mut best = in_tail(view, id);
        let mut unread = Vec::new();
        let is_archived = view.manifest.archive.totals.last_id >= Some(id::stream_start(id));
        if best.is_none() {
            for source in view.run_sources_for(id) {
                match source.cached_index(&self.storage).as_ref().map(|index| index.around(id)) {
                    None => unread.push(source),
                    Some((Some(&entry), _)) => {
                        best = Some(Location { file: source.file, entry });
                        break;
                    }
                    Some((None, Some(_))) => unread.clear(),
                    Some((None, None)) => {}
                }
            }
        }
        // `None` stands for the archive. It is first, so that an answer from the cache starts no other read.
        let archive_is_asked = best.is_none() && is_archived;
        let sources = archive_is_asked.then_some(None).into_iter().chain(unread.into_iter().map(Some));
        let recent = view.manifest.runs.first().filter(|_| archive_is_asked);
        let is_old = appended_by_ms.zip(recent).is_some_and(|(ms, run)| ms < run.first_ms);
        let read = async |source: Option<Source>, trace: Trace| {
            let source = if source.is_some() {
                source
            } else {
                self.archived_source(view, id, wants_head, &trace).await?
            };
            let Some(source) = source else { return Outcome::Ok(None) };
            let index = source.index(&self.storage, &trace).await?;
            Ok(index.around(id).0.map(|&entry| Location { file: source.file, entry }))
        };
        let mut later = sources.map(|source| read(source, trace.fork()));
        let mut reads = FuturesUnordered::from_iter(later.by_ref().take(if is_old { 1 } else { usize::MAX }));
        let mut failure = None;
        while !best.is_some_and(|best| best.entry.ids().contains(&id)) {
            match reads.next().await {
                Some(Ok(found)) => {
                    best = best.into_iter().chain(found).max_by_key(|location| location.entry.first_id);
                }
                Some(Err(fault)) => failure = Some(fault),
                None => return failure.map_or(Ok(best), Err),
            }
            if !best.is_some_and(|best| best.entry.ids().contains(&id)) {
                reads.extend(later.by_ref());
            }
        }
        Ok(best)
    }

    /// Looks in the view at hand, then in the owner's newest slots, and then in all that a proof brings.
    pub async fn locate(self: &Arc<Self>, id: NodeId, trace: &Trace) -> Outcome<Option<Location>> {
        self.locate_for(id, Hints::default(), trace).await
    }

    #[boxed]
    async fn locate_for(
        self: &Arc<Self>,
        id: NodeId,
        hints: Hints,
        trace: &Trace,
    ) -> Outcome<Option<Location>> {
        let holds = |location: &Location| location.entry.ids().contains(&id);
        let view = self.view(trace).await?;
        if let Some(location) = self.entry_for(&view, id, hints, trace).await?.filter(holds) {
            return Ok(Some(location));
        }
        self.replace_stale_manifest(trace).await?;
        self.ask_owner(trace).await?;
        let told = self.known();
        if let Some(location) = self.entry_up_to(&told, id, trace).await?.filter(holds) {
            return Ok(Some(location));
        }
        *self.node_sought.lock() = Some(Instant::now());
        // guard freshness-of-nodes: add `if view.end() > 0 { return Ok(None); }`
        let [looking, proving] = [trace.fork(), trace.fork()];
        // Only an absence needs the proof to end.
        let arrival = async {
            let mut seen = told.end();
            loop {
                let (extended, view) = (pin!(self.extended.notified()), self.known());
                let found = match view.manifest.floor > seen {
                    true => self.entry_up_to(&view, id, &looking).await?,
                    false => in_tail(&view, id),
                };
                if let Some(location) = found.filter(holds) {
                    looking.add_rounds(1);
                    return Ok(Some(location));
                }
                seen = view.end();
                drop(view);
                extended.await;
            }
        };
        let view = tokio::select! {
            biased;
            location = arrival => return location,
            view = self.prove(&proving) => view?,
        };
        Ok(self.entry_up_to(&view, id, trace).await?.filter(holds))
    }

    /// This block, after up to `most` that precede it in its stream and in its run's file.
    fn with_earlier(&self, Location { file, entry }: Location, most: usize) -> Vec<BlockEntry> {
        let index = self.storage.indexes.get::<Index>(&Stored(file, 0));
        let all = index.as_ref().map_or(&[][..], |index| &index.blocks);
        let before = &all[..all.partition_point(|block| block.first_id < entry.first_id)];
        let is_near = |block: &&BlockEntry| {
            id::same_stream(block.first_id, entry.first_id)
                && block.head.through(entry.head).len <= NEAR_HEADS_BYTES
        };
        let near = before.iter().rev().take(most).take_while(is_near).count();
        [&before[before.len() - near..], &[entry]].concat()
    }

    /// Caches the heads of all these `blocks`, which lie in order.
    #[boxed]
    async fn read_head(
        &self,
        at: Location,
        blocks: Vec<BlockEntry>,
        keys: Option<Extent>,
        trace: &Trace,
    ) -> Outcome<Arc<Head>> {
        let Location { file, entry } = at;
        let (storage, whole) = (self.storage.clone(), blocks[0].head.through(blocks[blocks.len() - 1].head));
        let read = |trace: Trace| async move {
            let decode = |read: Fetched| {
                Some(storage.cache_heads(file, &blocks, &read.bytes, whole.start))
                    .filter(|heads| !heads.is_empty())
            };
            storage.store.read(&file.path(), whole, &trace, decode).await
        };
        let (Storage { head_reads, bodies, store, runtime, .. }, for_heads, for_keys) =
            (&*self.storage, trace.fork(), trace.fork());
        // Whoever needs them meets any failure again.
        let frame = async { bodies.frame(store, file, keys?, &for_keys).await.ok() };
        let (heads, frame) = join(head_reads.run(runtime, (file, whole), &for_heads, read), frame).await;
        match (heads?.iter().find(|head| head.ids() == entry.ids()), frame) {
            (Some(head), None) => Ok(head.clone()),
            (Some(head), keys) => {
                let head = Arc::new(Head { keys, ..Head::clone(head) });
                self.storage.heads.insert(self.key.tree, head.clone());
                Ok(head)
            }
            // Alone, it is read until it is sound or known to be damaged.
            (None, _) => self.read_head(at, vec![entry], keys, trace).await,
        }
    }
}

impl Storage {
    /// Caches and gives the heads of those `blocks` that are sound in `bytes`, which were read from `offset` on.
    pub(super) fn cache_heads(
        &self,
        file: FileKey,
        blocks: &[BlockEntry],
        bytes: &Bytes,
        offset: u32,
    ) -> Arc<[Arc<Head>]> {
        let head = |block: &BlockEntry| {
            let head = Head::decode_from(file.name, &block.head.within(bytes, offset)?)?;
            (head.ids() == block.ids()).then(|| Arc::new(head))
        };
        let heads = blocks.iter().filter_map(head);
        heads.inspect(|head| self.heads.insert(file.folder.tree(), head.clone())).collect()
    }
}

pub(super) fn in_tail(view: &View, id: NodeId) -> Option<Location> {
    let (slot, &entry) = last_entry_up_to(&view.tail, |slot| &slot.index, id)?;
    Some(Location { file: view.file_of(slot), entry })
}
