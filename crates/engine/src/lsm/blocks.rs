//! Finds the block that holds an id, and reads its head or its payloads.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Payloads, Result};
use tokio::time::Instant;

use super::{Body, BodyPart, Partition, Source, View};
use crate::base::fault::{Outcome, broken_links};
use crate::base::{Trace, id};
use crate::format::block::Head;
use crate::format::file::{BlockEntry, Extent, Index};
use crate::format::names::FileKey;
use crate::store::Fetched;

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
        self.head_beside_keys(id, |_| false, trace).await
    }

    /// The same. If the head must be read, so are the block's keys in the same round, where they are wanted.
    pub async fn head_beside_keys(
        self: &Arc<Self>,
        id: NodeId,
        wants_keys: impl Fn(&BlockEntry) -> bool,
        trace: &Trace,
    ) -> Result<Option<Arc<Head>>> {
        let read = || async {
            let cached = || self.storage.heads.get(self.key.tree, id);
            if let Some(head) = cached() {
                return Ok(Some(head));
            }
            let Some(at) = self.locate(id, trace).await? else { return Ok(None) };
            let keys = at.entry.keys().filter(|_| wants_keys(&at.entry));
            match cached() {
                Some(head) => Ok(Some(head)),
                None if at.file.name.place().is_some()
                    && let Some(head) = self.head_from_owner(id, keys.is_some(), trace).await? =>
                {
                    Ok(Some(head))
                }
                None => self.read_head(at, keys, trace).await.map(Some),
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
        let body = self.body(id, BodyPart::Whole, trace).await?;
        let decode = |body: Body| Ok(BlockPayloads { payloads: body.decode()?, ids: body.ids });
        self.storage.runtime.compute(body.byte_len(), move || decode(body)).await
    }

    /// The last entry of `id`'s stream that starts at or before `id`.
    ///
    /// A stream's ids rise from older files to newer ones, so each index at hand rules out the files on
    /// one side of it. The indexes that remain are read in one batch, and the archive is asked beside them.
    #[boxed]
    pub async fn entry_up_to(&self, view: &View, id: NodeId, trace: &Trace) -> Outcome<Option<Location>> {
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
        // `None` stands for the archive.
        let unread = unread.into_iter().map(Some).chain((best.is_none() && is_archived).then_some(None));
        let read = async |source: Option<Source>, trace: Trace| {
            let source =
                if source.is_some() { source } else { self.archived_source(view, id, &trace).await? };
            let Some(source) = source else { return Outcome::Ok(None) };
            let index = source.index(&self.storage, &trace).await?;
            Ok(index.around(id).0.map(|&entry| Location { file: source.file, entry }))
        };
        let mut reads: FuturesUnordered<_> = unread.map(|source| read(source, trace.fork())).collect();
        let mut failure = None;
        while !best.is_some_and(|best| best.entry.ids().contains(&id)) {
            match reads.next().await {
                Some(Ok(found)) => {
                    best = best.into_iter().chain(found).max_by_key(|location| location.entry.first_id);
                }
                Some(Err(fault)) => failure = Some(fault),
                None => return failure.map_or(Ok(best), Err),
            }
        }
        Ok(best)
    }

    /// Looks in the view at hand, then in the newest slots from the owner and from the store, then in a proven view.
    #[boxed]
    pub async fn locate(self: &Arc<Self>, id: NodeId, trace: &Trace) -> Outcome<Option<Location>> {
        let holds = |location: &Location| location.entry.ids().contains(&id);
        let view = self.view(trace).await?;
        if let Some(location) = self.entry_up_to(&view, id, trace).await?.filter(holds) {
            return Ok(Some(location));
        }
        self.replace_stale_manifest(trace).await?;
        self.ask_owner(trace).await?;
        if let Some(location) = self.entry_up_to(&self.known(), id, trace).await?.filter(holds) {
            return Ok(Some(location));
        }
        *self.node_sought.lock() = Some(Instant::now());
        // guard freshness-of-nodes: add `if view.end() > 0 { return Ok(None); }`
        let arrival = async {
            loop {
                let extended = pin!(self.extended.notified());
                match in_tail(&self.known(), id).filter(holds) {
                    Some(location) => return location,
                    None => extended.await,
                }
            }
        };
        tokio::select! {
            biased;
            location = arrival => {
                trace.add_rounds(1);
                return Ok(Some(location));
            }
            followed = self.follow_log(trace) => drop(followed?),
        };
        let view = self.prove(trace).await?;
        Ok(self.entry_up_to(&view, id, trace).await?.filter(holds))
    }

    async fn read_head(&self, at: Location, keys: Option<Extent>, trace: &Trace) -> Outcome<Arc<Head>> {
        let Location { file, entry } = at;
        let read = |trace: Trace| {
            let storage = self.storage.clone();
            async move {
                let (store, path, for_head, for_keys) =
                    (&storage.store, &file.path(), trace.fork(), trace.fork());
                let decode = |read: Fetched| {
                    Head::decode_from(file.name, &read.bytes).filter(|head| head.ids() == entry.ids())
                };
                // Whoever needs them meets any failure again.
                let keys = async {
                    Box::pin(store.read(path, keys?, &for_keys, |read| Some(read.bytes))).await.ok()
                };
                let (head, keys) = join(store.read(path, entry.head, &for_head, decode), keys).await;
                let head = Arc::new(head?.with_keys(keys.as_ref()));
                storage.heads.insert(file.folder.tree(), head.clone());
                Ok(head)
            }
        };
        self.storage.head_reads.run(&self.storage.runtime, (file, entry.first_id), trace, read).await
    }
}

fn in_tail(view: &View, id: NodeId) -> Option<Location> {
    let (slot, &entry) = last_entry_up_to(&view.tail, |slot| &slot.index, id)?;
    Some(Location { file: view.file_of(slot), entry })
}

/// The last entry of `id`'s stream that starts at or before `id`, in consecutive `pieces`. It searches from both ends,
/// since an old node would otherwise be sought in every piece.
pub(super) fn last_entry_up_to<T>(
    pieces: &[T],
    index: fn(&T) -> &Index,
    id: NodeId,
) -> Option<(&T, &BlockEntry)> {
    let (mut pieces, mut best) = (pieces.iter(), None);
    while let Some(newest) = pieces.next_back() {
        if let Some(entry) = index(newest).around(id).0 {
            return Some((newest, entry));
        }
        let Some(oldest) = pieces.next() else { break };
        let (before, after) = index(oldest).around(id);
        best = before.map(|entry| (oldest, entry)).or(best);
        if after.is_some() {
            break;
        }
    }
    best
}
