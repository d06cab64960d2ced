//! Reads some nodes of one file in bulk, with their stamps. If the file is replaced, they are found again by id.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};

use super::Partition;
use super::blocks::Location;
use super::region::overlap;
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome, broken_links};
use crate::base::wire::unframe;
use crate::format::block::Head;
use crate::format::file::{BlockEntry, Extent, Index};
use crate::format::names::FileKey;
use crate::format::stamps::Stamp;
use crate::store::{self, BULK_GAP_BYTES, Fetched, Stored};

const LOOKUPS_IN_FLIGHT: usize = 256;
/// A slow read of up to this size is raced against a copy.
const RACED_BYTES: u32 = 512 << 10;

/// The nodes that have one of the `wanted` ids and were committed in one of the `slots`.
#[derive(Clone)]
pub struct FileBlocks {
    pub partition: Arc<Partition>,
    pub file: FileKey,
    /// If it is at hand.
    pub index: Option<Arc<Index>>,
    pub slots: Range<u64>,
    /// For blocks that have none.
    pub(super) stamp: Stamp,
    /// In order.
    pub wanted: Vec<(BlockEntry, Range<NodeId>)>,
}

pub struct StampedHead {
    pub head: Arc<Head>,
    pub file: FileKey,
    pub entry: BlockEntry,
    /// The positions of its wanted nodes, of which it has some.
    pub nodes: Vec<(Range<usize>, Stamp)>,
}

impl StampedHead {
    /// Narrows it to these ids, which are in order. `None` if it has none of them.
    pub fn only(mut self, ids: &[NodeId]) -> Option<Self> {
        let first = self.head.ids().start;
        let runs = ids.chunk_by(|id, next| id + 1 == *next);
        let runs =
            runs.map(|run| (run[0] - first) as usize..(run[0] - first) as usize + run.len()).collect_vec();
        let narrow = |(nodes, stamp): &(Range<usize>, Stamp)| {
            let later = &runs[runs.partition_point(|run| run.end <= nodes.start)..];
            later.iter().map_while(|run| Some((overlap(run, nodes)?, *stamp))).collect_vec()
        };
        self.nodes = self.nodes.iter().flat_map(narrow).collect();
        (!self.nodes.is_empty()).then_some(self)
    }
}

impl Partition {
    /// Whether the view at hand holds the node.
    pub async fn has_at_hand(self: &Arc<Self>, id: NodeId) -> Result<bool> {
        let trace = &Trace::default();
        let look = || async { self.entry_up_to(&self.known(), id, trace).await };
        Ok(self.despite_compaction(trace, look).await?.is_some_and(|at| at.entry.ids().contains(&id)))
    }

    /// The blocks that hold these committed `ids`, which are in order, from the id `from` on. Returns the id at
    /// which the last one ends too.
    pub async fn blocks_around(
        self: &Arc<Self>,
        ids: &[NodeId],
        mut from: NodeId,
        slots: &Range<u64>,
    ) -> Result<(Vec<FileBlocks>, NodeId)> {
        let mut wanted = Vec::new();
        for location in self.locate_all(ids.to_vec()).await? {
            // One may be from before a merge joined it to the next.
            let ids = overlap(&location.entry.ids(), &(from..NodeId::MAX));
            from = from.max(location.entry.ids().end);
            wanted.extend(ids.map(|ids| (location, ids)));
        }
        Ok((self.by_file(wanted, slots), from))
    }

    /// Exactly these committed ids, which are in order. No range may pass the end of a block.
    async fn blocks_of(
        self: &Arc<Self>,
        ids: Vec<Range<NodeId>>,
        slots: &Range<u64>,
    ) -> Result<Vec<FileBlocks>> {
        let locations = self.locate_all(ids.iter().map(|ids| ids.start).collect()).await?;
        let holds = |(at, ids): &(Location, Range<NodeId>)| ids.end <= at.entry.ids().end;
        let wanted = locations.into_iter().zip(ids).collect_vec();
        match wanted.iter().find(|wanted| !holds(wanted)) {
            Some((_, ids)) => Err(broken_links(ids.start)),
            None => Ok(self.by_file(wanted, slots)),
        }
    }

    async fn locate_all(self: &Arc<Self>, ids: Vec<NodeId>) -> Result<Vec<Location>> {
        let locate = |id| async move {
            let trace = &Trace::default();
            tokio::task::coop::consume_budget().await;
            self.despite_compaction(trace, || self.locate(id, trace)).await?.ok_or_else(|| broken_links(id))
        };
        stream::iter(ids).map(locate).buffered(LOOKUPS_IN_FLIGHT).try_collect().await
    }

    fn by_file(
        self: &Arc<Self>,
        wanted: Vec<(Location, Range<NodeId>)>,
        slots: &Range<u64>,
    ) -> Vec<FileBlocks> {
        let mut files = BTreeMap::new();
        for (Location { file, entry }, ids) in wanted {
            let new = || {
                let slot = file.name.piece().unwrap_or(0);
                let (index, stamp) = (self.storage.indexes.get(&Stored(file, 0)), Stamp { slot, ms: 0 });
                FileBlocks {
                    partition: self.clone(),
                    file,
                    index,
                    slots: slots.clone(),
                    stamp,
                    wanted: Vec::new(),
                }
            };
            files.entry(file.name).or_insert_with(new).wanted.push((entry, ids));
        }
        files.into_values().collect()
    }
}

impl FileBlocks {
    pub fn chunks(&self, most_blocks: usize) -> Vec<FileBlocks> {
        let FileBlocks { partition, file, slots, stamp, .. } = self;
        let chunk = |wanted: &[_]| {
            let (partition, slots, wanted) = (partition.clone(), slots.clone(), wanted.to_vec());
            FileBlocks { partition, file: *file, index: None, slots, stamp: *stamp, wanted }
        };
        self.wanted.chunks(most_blocks).map(chunk).collect()
    }

    pub fn head_bytes(&self) -> usize {
        self.wanted.iter().map(|(entry, _)| entry.head.len as usize).sum()
    }

    pub fn holds(&self, id: NodeId, stamp: Stamp) -> bool {
        let ids = self.wanted.get(self.wanted.partition_point(|(_, ids)| ids.end <= id));
        // guard stamps-in-excerpts: `self.slots.contains(&stamp.slot)` -> `stamp.slot < u64::MAX`
        self.slots.contains(&stamp.slot) && ids.is_some_and(|(_, ids)| ids.contains(&id))
    }

    /// Applies `read` to these blocks or, if their file is gone, to those that now hold the nodes.
    async fn despite_compaction<T, F>(self, read: impl Fn(FileBlocks) -> F) -> Result<Vec<T>>
    where
        F: Future<Output = Outcome<Vec<T>>>,
    {
        let first_try = Mutex::new(Some(self.clone()));
        let read_all = || async {
            let located = first_try.lock().take();
            let files = match located {
                Some(blocks) => vec![blocks],
                None => self.locate_again().await?,
            };
            let mut all = Vec::new();
            for blocks in files {
                all.extend(read(blocks).await?);
            }
            Ok(all)
        };
        self.partition.despite_compaction(&Trace::default(), read_all).await
    }

    async fn locate_again(&self) -> Result<Vec<FileBlocks>> {
        let ids = self.wanted.iter().map(|(_, ids)| ids.clone()).collect();
        let mut files = self.partition.blocks_of(ids, &self.slots).await?;
        files.iter_mut().filter(|again| again.file == self.file).for_each(|again| again.stamp = self.stamp);
        Ok(files)
    }

    fn decode_heads(&self, frames: &[Bytes]) -> Outcome<Vec<StampedHead>> {
        let (mut heads, mut last) = (Vec::new(), None::<Arc<Head>>);
        for ((entry, ids), frame) in self.wanted.iter().zip(frames) {
            let is_it = |head: &Arc<Head>| head.ids() == entry.ids();
            last = last
                .filter(is_it)
                .or_else(|| Head::decode_from(self.file.name, frame).map(Arc::new).filter(is_it));
            let head = last.clone().ok_or_else(|| self.damaged())?;
            let positions = (ids.start - entry.first_id) as usize..(ids.end - entry.first_id) as usize;
            let stamps = head.stamps.iter(head.topology.len(), self.stamp);
            // guard stamps: `self.slots.contains(&stamp.slot)` -> `stamp.slot < u64::MAX`
            let stamps = stamps.filter(|(_, stamp)| self.slots.contains(&stamp.slot));
            // guard gaps-in-scans: `head.topology.held()` -> `$.take(1).map(|_| 0..usize::MAX)`
            let held = head.topology.held().filter_map(|held| overlap(&held, &positions)).collect_vec();
            let nodes = stamps.cartesian_product(&held);
            let nodes = nodes
                .filter_map(|((nodes, stamp), held)| Some((overlap(&nodes, held)?, stamp)))
                .collect_vec();
            heads.extend((!nodes.is_empty()).then_some(StampedHead {
                head,
                file: self.file,
                entry: *entry,
                nodes,
            }));
        }
        Ok(heads)
    }

    /// The heads that have wanted nodes.
    pub async fn heads(self) -> Result<Vec<StampedHead>> {
        let read = |blocks: FileBlocks| async move {
            let frames = blocks.frames(blocks.wanted.iter().map(|(entry, _)| entry.head).collect()).await?;
            let runtime = blocks.partition.storage.runtime.clone();
            runtime.compute(blocks.head_bytes(), move || blocks.decode_heads(&frames)).await
        };
        self.despite_compaction(read).await
    }

    /// The verified frames at these extents, which are in order and may repeat.
    pub async fn frames(&self, extents: Vec<Extent>) -> Outcome<Vec<Bytes>> {
        let (store, path) = (&self.partition.storage.store, &self.file.path());
        let verify = |frame: Bytes| unframe(&frame).is_some().then_some(frame);
        let read = |near: Vec<Extent>| async move {
            let whole = near[0].through(near[near.len() - 1]);
            if whole.len > RACED_BYTES {
                return store.read_frames(self.file, near, verify).await;
            }
            let cut =
                |read: Fetched| near.iter().map(|at| verify(at.within(&read.bytes, whole.start)?)).collect();
            store.read(path, whole, &Trace::default(), cut).await
        };
        let distinct = extents.iter().copied().dedup().collect_vec();
        let requests = store::neighbours(&distinct, BULK_GAP_BYTES, |&extent| ((), extent));
        let frames = try_join_all(requests.map(|near| read(near.to_vec())).collect_vec()).await?.concat();
        let repeats = extents.iter().dedup_with_count().map(|(count, _)| count);
        Ok(frames.into_iter().zip(repeats).flat_map(|(frame, count)| vec![frame; count]).collect())
    }

    pub fn damaged(&self) -> Fault {
        Fault::Damaged(self.file.path().into())
    }
}
