//! Reads blocks in two steps: their heads, which say which nodes are wanted, and then those nodes' events. Where a
//! file's excerpts are the shorter way, they stand in for both.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rootline_protocol::{NodeId, Result, Rows};

use super::counts::Counter;
use super::hits::Hits;
use super::line::Line;
use super::survey::Survey;
use crate::admission::Room;
use crate::base::fault::{Fault, broken_links};
use crate::base::{Runtime, Trace, chunks};
use crate::format::excerpt::Excerpt;
use crate::format::file::Extent;
use crate::lsm::{Body, FileBlocks, StampedHead};
use crate::query::block::StoredBlock;
use crate::query::select::Selector;

/// The heads that one request reads: about 1 MiB.
const HEADS_AT_ONCE: usize = 256;
/// They are fewer where they list very many kinds.
const HEAD_BYTES_AT_ONCE: usize = 2 << 20;
/// A group of blocks decodes to about this many times the largest usual one.
const GROUP_BLOCKS: usize = 24;
/// Events exist as they are stored, decoded, and as hits.
const COPIES: usize = 3;
/// Hits are dense with one in this many blocks.
const DENSE_BLOCKS: usize = 16;
/// Excerpts are read unless they are this many times as large as the heads.
const EXPANSION: usize = 4;

/// Which of a block's nodes a scan wants, before it looks at their events.
pub enum Wanted {
    All,
    /// In order.
    Among(Vec<NodeId>),
    /// Those of the blocks that have one of these kinds.
    Near(BTreeSet<String>),
    ChildrenOf(NodeId),
    Under(Arc<Line>),
    NotCountedBy(Arc<Counter>),
}

pub struct Scan {
    pub survey: Arc<Survey>,
    pub selector: Selector,
    wanted: Wanted,
    /// Blocks from this id on are passed over. It may fall while the scan runs.
    pub end: AtomicU64,
    /// The blocks around each hit are about to be needed.
    pub caches_heads: AtomicBool,
}

/// Blocks, with the kinds and places of the excerpts that stand in for them, if any do.
type Read = (FileBlocks, Option<Vec<(String, Extent)>>);

/// What is decoded in one go.
pub struct Group {
    events: Events,
    /// It names the file.
    blocks: Arc<FileBlocks>,
    room: Arc<Room>,
}

enum Events {
    /// With what they decode to.
    Excerpts(Vec<(String, Bytes)>, usize),
    Blocks(Vec<StampedHead>),
}

impl Group {
    /// None if excerpts stand in for them.
    pub fn heads(&self) -> &[StampedHead] {
        if let Events::Blocks(heads) = &self.events { heads } else { &[] }
    }
}

impl Scan {
    pub fn new(survey: &Arc<Survey>, selector: Selector, wanted: Wanted) -> Arc<Self> {
        Arc::new(Scan {
            survey: survey.clone(),
            selector,
            wanted,
            end: NodeId::MAX.into(),
            caches_heads: false.into(),
        })
    }

    /// Hands the hits to `take`, group by group and in no order, on up to `in_flight` tasks.
    ///
    /// The stream is not polled while those are all busy, so whatever takes a turn that they need runs in a task.
    pub fn run<T, F>(
        self: &Arc<Self>,
        files: BoxStream<'static, Result<FileBlocks>>,
        in_flight: usize,
        take: impl Fn(Vec<Hits>) -> F + Clone + Send + Sync + 'static,
    ) -> BoxStream<'static, Result<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let scan = self.clone();
        let finish = move |mut group: Group| {
            if let Events::Blocks(heads) = &mut group.events {
                heads.retain(|block| block.head.ids().start < scan.end.load(Relaxed));
            }
            scan.runtime().spawn_child(scan.clone().finish(Arc::new(group), take.clone()))
        };
        self.groups(files, in_flight).map_ok(finish).try_buffer_unordered(in_flight).boxed()
    }

    /// The first step alone.
    pub fn groups(
        self: &Arc<Self>,
        files: BoxStream<'static, Result<FileBlocks>>,
        in_flight: usize,
    ) -> BoxStream<'static, Result<Group>> {
        let (for_files, for_heads) = (self.clone(), self.clone());
        let reads =
            files.map_ok(move |blocks| stream::iter(for_files.reads(blocks)).map(Result::Ok)).try_flatten();
        let start = move |(blocks, excerpts): Read| {
            let scan = for_heads.clone();
            async move {
                let bytes = excerpts.as_deref().map_or(blocks.head_bytes(), excerpt_bytes);
                let (room, runtime) = (scan.survey.room_to_read(2 * bytes).await, scan.runtime());
                Ok(runtime.spawn_child(scan.groups_of(blocks, excerpts, room)))
            }
        };
        let groups = reads.and_then(start).try_buffer_unordered(in_flight);
        groups.map_ok(|groups| stream::iter(groups).map(Result::Ok)).try_flatten().boxed()
    }

    fn runtime(&self) -> Runtime {
        self.survey.queries.runtime.clone()
    }

    fn reads(&self, mut blocks: FileBlocks) -> Vec<Read> {
        let kinds = self.selector.filter.kinds.as_ref().filter(|_| self.selector.matching_only);
        match blocks.index.take().zip(kinds).and_then(|(index, kinds)| index.excerpts.holding(kinds)) {
            Some(excerpts) if excerpts.is_empty() => Vec::new(),
            Some(excerpts) if excerpt_bytes(&excerpts) <= EXPANSION * blocks.head_bytes() => {
                vec![(blocks, Some(excerpts))]
            }
            _ => {
                let fit = HEAD_BYTES_AT_ONCE * blocks.wanted.len() / blocks.head_bytes().max(1);
                blocks.chunks(fit.clamp(1, HEADS_AT_ONCE)).into_iter().map(|chunk| (chunk, None)).collect()
            }
        }
    }

    async fn groups_of(
        self: Arc<Self>,
        blocks: FileBlocks,
        excerpts: Option<Vec<(String, Extent)>>,
        room: Room,
    ) -> Result<Vec<Group>> {
        let (blocks, room) = (Arc::new(blocks), Arc::new(room));
        let group = |events| Group { events, blocks: blocks.clone(), room: room.clone() };
        if blocks.wanted.first().is_none_or(|(_, ids)| ids.start >= self.end.load(Relaxed)) {
            return Ok(Vec::new());
        }
        let bytes = excerpts.as_deref().map_or(blocks.head_bytes(), excerpt_bytes);
        self.survey.admission.work(bytes).await;
        self.survey.admission.standing.use_link(bytes)?;
        if let Some(excerpts) = excerpts {
            let (kinds, extents): (Vec<_>, _) = excerpts.into_iter().unzip();
            match blocks.frames(extents).await {
                Ok(frames) => {
                    let bytes =
                        frames.iter().map(|frame| Excerpt::decoded_bytes(frame)).sum::<Option<usize>>();
                    let most = self.survey.tree.storage.settings.excerpt_bytes;
                    if let Some(bytes) = bytes.filter(|&bytes| bytes <= most) {
                        return Ok(vec![group(Events::Excerpts(
                            kinds.into_iter().zip(frames).collect(),
                            bytes,
                        ))]);
                    }
                }
                Err(Fault::Other(error)) => return Err(error),
                Err(Fault::Missing(_) | Fault::Damaged(_)) => {}
            }
        }
        let mut heads = self.narrow(FileBlocks::clone(&blocks).heads().await?).await?;
        if let Wanted::NotCountedBy(counter) = &self.wanted {
            let [likeliest, others] = counter.clone().count_heads(heads).await;
            for heads in self.in_groups(likeliest) {
                Box::pin(self.clone().finish(Arc::new(group(heads)), |found| counter.clone().count(found)))
                    .await?;
            }
            heads = counter.clone().count_heads(others).await.into_iter().flatten().collect();
        }
        Ok(self.in_groups(heads).into_iter().map(group).collect())
    }

    fn in_groups(&self, heads: Vec<StampedHead>) -> Vec<Events> {
        let most = GROUP_BLOCKS * self.survey.tree.storage.settings.block_bytes;
        let sizes =
            chunks::by_weight(&heads, most, |head| self.decoded_bytes(head)).into_iter().map(<[_]>::len);
        let (sizes, mut heads) = (sizes.collect_vec(), heads.into_iter());
        sizes.into_iter().map(|size| Events::Blocks(heads.by_ref().take(size).collect())).collect()
    }

    async fn narrow(self: &Arc<Self>, mut heads: Vec<StampedHead>) -> Result<Vec<StampedHead>> {
        let kinds = self.selector.filter.kinds.as_ref();
        heads.retain(|block| !self.selector.matching_only || block.head.contents.has_any(kinds));
        match &self.wanted {
            Wanted::All | Wanted::NotCountedBy(_) => Ok(heads),
            Wanted::Near(kinds) => {
                Ok(heads.into_iter().filter(|block| block.head.contents.has_any(Some(kinds))).collect())
            }
            Wanted::Among(ids) => {
                let among = |block: StampedHead| {
                    let [start, end] = [block.head.ids().start, block.head.ids().end]
                        .map(|bound| ids.partition_point(|&id| id < bound));
                    block.only(&ids[start..end])
                };
                Ok(heads.into_iter().filter_map(among).collect())
            }
            &Wanted::ChildrenOf(parent) => {
                let bytes = heads.iter().map(|block| block.head.topology.memory_bytes()).sum();
                let of_parent = move |block: StampedHead| {
                    let children = block.head.topology.children(parent);
                    let children = children.ok_or_else(|| broken_links(block.head.ids().start))?;
                    Ok(block.only(&children))
                };
                let narrow = move || heads.into_iter().map(of_parent).flatten_ok().collect();
                self.runtime().compute(bytes, narrow).await
            }
            Wanted::Under(line) => {
                let under = |block: StampedHead| async move {
                    let hits = Hits::of_block(&block, None, &self.selector)?;
                    let are_under = line.are_under(&hits).await?;
                    let ids = hits.rows.ids.iter().zip(are_under).filter_map(|(&id, is)| is.then_some(id));
                    Result::<_>::Ok(block.only(&ids.collect_vec()))
                };
                let narrowed: Vec<_> = stream::iter(heads).map(under).buffered(16).try_collect().await?;
                Ok(narrowed.into_iter().flatten().collect())
            }
        }
    }

    fn decoded_bytes(&self, block: &StampedHead) -> usize {
        let bare_rows = if self.selector.matching_only { 0 } else { block.head.topology.len() };
        StoredBlock::decoded_bytes(&block.head, self.selector.wants()) + Rows::ROW_BYTES * bare_rows
    }

    /// About what it decodes to.
    pub fn bytes_of(&self, group: &Group) -> usize {
        match &group.events {
            Events::Excerpts(_, bytes) => *bytes,
            Events::Blocks(heads) => heads.iter().map(|block| self.decoded_bytes(block)).sum(),
        }
    }

    /// The second step, in the memory for decoding.
    pub async fn finish<T, F>(self: Arc<Self>, group: Arc<Group>, take: impl Fn(Vec<Hits>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        // A stream's few reads fit in its place, so it holds no shared memory while it waits for the store.
        let read_first = if self.survey.is_stream { Some(self.read(&group).await?) } else { None };
        let mut memory = self.survey.room_to_decode(COPIES * self.bytes_of(&group)).await;
        let (blocks, _room) = (group.blocks.clone(), group.room.clone());
        let hits = self.hits(group, read_first).await?;
        let held = hits.iter().map(|hits| 2 * hits.rows.memory_bytes() as u64).sum();
        memory.iter_mut().for_each(|memory| memory.shrink(held));
        if self.caches_heads.load(Relaxed) {
            self.cache_heads(&blocks, &hits).await?;
        }
        take(hits).await
    }

    /// The same in the caller's memory. Its blocks' events are read unless they are given.
    pub async fn hits(
        self: &Arc<Self>,
        group: Arc<Group>,
        stored: Option<Vec<StoredBlock>>,
    ) -> Result<Vec<Hits>> {
        let (scan, bytes) = (self.clone(), self.bytes_of(&group));
        let stored = match stored {
            Some(stored) => stored,
            None => self.read(&group).await?,
        };
        let decode = move || match &group.events {
            Events::Excerpts(frames, _) => scan.hits_of_excerpts(&group.blocks, frames),
            Events::Blocks(heads) => {
                heads.iter().zip(stored).map(|both| scan.hits_of_block(both)).try_collect()
            }
        };
        let mut hits = self.selector.compute(&self.runtime(), bytes, decode).await?;
        hits.retain(|hits| !hits.rows.is_empty());
        Ok(hits)
    }

    /// Where hits are dense, a few requests for all of a file's heads cost less than some for each hit.
    async fn cache_heads(&self, blocks: &FileBlocks, hits: &[Hits]) -> Result<()> {
        let (tree, rows) = (&self.survey.tree, hits.iter().map(|hits| hits.rows.len()).sum::<usize>());
        let heads = match hits.iter().filter_map(Hits::head).cloned().collect_vec() {
            heads if !heads.is_empty() || rows * DENSE_BLOCKS < blocks.wanted.len() => heads,
            _ => blocks.clone().heads().await?.into_iter().map(|block| block.head).collect(),
        };
        heads.into_iter().for_each(|head| tree.storage.cache_head(tree.id, head));
        Ok(())
    }

    async fn read(&self, Group { events, blocks, .. }: &Group) -> Result<Vec<StoredBlock>> {
        let Events::Blocks(heads) = events else { return Ok(Vec::new()) };
        let wants = self.selector.wants();
        let frames_of = |block: &StampedHead| match wants.beside(Some(&block.head)) {
            Some(part) if block.file == blocks.file => part.frames(&block.entry),
            _ => [None, None],
        };
        let extents = heads.iter().flat_map(frames_of).flatten().sorted().dedup().collect_vec();
        self.survey.admission.standing.use_link(extents.iter().map(|extent| extent.len as usize).sum())?;
        let frames = match blocks.frames(extents.clone()).await {
            Err(Fault::Other(error)) => return Err(error),
            frames => frames.unwrap_or_default(),
        };
        let read = async |block: &StampedHead| {
            let (head, file) = (block.head.clone(), block.file);
            let frame = |extent: Option<Extent>| frames.get(extents.binary_search(&extent?).ok()?).cloned();
            let [keys, events] = frames_of(block).map(frame);
            match (Body { ids: head.ids(), file, keys, events }) {
                body if body.events.is_some() => Ok(StoredBlock::Body(body)),
                body if body.keys.is_some() => Ok(StoredBlock::Digest(head, Some(body))),
                // Nothing is needed, or a merge has moved it.
                body => {
                    StoredBlock::read(&self.survey.tree, body.ids.start, Some(head), wants, &Trace::default())
                        .await
                }
            }
        };
        try_join_all(heads.iter().map(read).collect_vec()).await
    }

    fn hits_of_block(&self, (block, stored): (&StampedHead, StoredBlock)) -> Result<Hits> {
        if stored.ids().end < block.head.ids().end {
            return Err(broken_links(block.head.ids().start));
        }
        if self.selector.wants_no_payloads() {
            return Hits::of_block(block, None, &self.selector);
        }
        let payloads = stored.decode_with(self.selector.needed_text())?;
        Hits::of_block(block, Some((stored.ids().start, &payloads)), &self.selector)
    }

    /// A node with several of the kinds is taken from the first one's excerpt.
    fn hits_of_excerpts(&self, blocks: &FileBlocks, frames: &[(String, Bytes)]) -> Result<Vec<Hits>> {
        let of_excerpt = |(at, (_, frame)): (usize, &(String, Bytes))| {
            let excerpt = Excerpt::decode(frame)?;
            let is_earlier = |kind: &[u8]| frames[..at].iter().any(|(earlier, _)| earlier.as_bytes() == kind);
            Hits::of_excerpt(&excerpt, &self.selector, |node| {
                blocks.holds(excerpt.ids[node], excerpt.stamps[node])
                    && !excerpt.payloads.get(node).raw_events().any(|event| is_earlier(event.kind))
            })
        };
        frames
            .iter()
            .enumerate()
            .map(of_excerpt)
            .collect::<Option<_>>()
            .ok_or_else(|| blocks.damaged().into())
    }
}

fn excerpt_bytes(excerpts: &[(String, Extent)]) -> usize {
    excerpts.iter().map(|(_, extent)| extent.len as usize).sum()
}
