//! The one file format, for log slots and runs alike.
//!
//! ```text
//! prelude | index | heads | bodies | row pages | excerpts
//! ```
//!
//! The index comes first and the heads next, so one read of a log slot's start gives all its topology.

use std::ops::Range;

use bytes::Bytes;
use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::block::Block;
use super::contents::{DIGEST_BYTES, frames_in, keys_len};
use super::epoch::Epoch;
use super::excerpt::{Excerpt, Excerpts, excerpts_of};
use super::rows::{Row, encode_page, sum_row};
use super::stamps::Stamp;
use super::tally::{Sum, Tally};
use super::ties::Ties;
use super::{LATEST, after_header};
use crate::base::id::{self, mix};
use crate::base::wire::{Reader, Writer, frame, unframe};
use crate::skiptree::Levels;

pub const MAGIC: [u8; 4] = *b"RLDF";
pub const PRELUDE_BYTES: u32 = 22;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prelude {
    /// Random in a log slot, so that a writer can tell its own slot from an equal one of another's.
    pub nonce: u64,
    /// Where the index ends.
    pub index_end: u32,
}

impl Prelude {
    fn encode(self) -> Vec<u8> {
        frame(
            [&MAGIC[..], &LATEST.to_le_bytes(), &self.nonce.to_le_bytes(), &self.index_end.to_le_bytes()]
                .concat(),
        )
    }

    pub fn decode(file: &[u8]) -> Option<Prelude> {
        let fields = after_header(unframe(file.get(..PRELUDE_BYTES as usize)?)?, MAGIC, LATEST)?;
        let (nonce, index_end) = fields.split_first_chunk()?;
        Some(Prelude {
            nonce: u64::from_le_bytes(*nonce),
            index_end: u32::from_le_bytes(index_end.try_into().ok()?),
        })
    }
}

/// A range of a file's bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub start: u32,
    pub len: u32,
}

impl Extent {
    pub fn first(len: u32) -> Extent {
        Extent { start: 0, len }
    }

    pub fn end(self) -> u32 {
        self.start.saturating_add(self.len)
    }

    /// From the start of this extent to the end of a later one.
    pub fn through(self, last: Extent) -> Extent {
        Extent { start: self.start, len: last.end().saturating_sub(self.start) }
    }

    /// This extent's part of `bytes`, which were read from `offset` on.
    pub fn within(self, bytes: &Bytes, offset: u32) -> Option<Bytes> {
        let start = self.start.checked_sub(offset)? as usize;
        let end = start + self.len as usize;
        (end <= bytes.len()).then(|| bytes.slice(start..end))
    }
}

/// A block's place. An entry with no nodes is a **seal**: its stream ends before `first_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockEntry {
    pub first_id: NodeId,
    pub nodes: u32,
    pub head: Extent,
    pub body: Extent,
    /// Of the frame of keys in the body, or 0. These are stored after the index, unless all are 0.
    #[serde(skip)]
    keys_len: u32,
}

impl BlockEntry {
    /// The frame of keys within the body, if they lie apart.
    pub fn keys(&self) -> Option<Extent> {
        frames_in(self.body, self.keys_len).0
    }

    /// The body, less the keys that lie apart.
    pub fn events(&self) -> Extent {
        frames_in(self.body, self.keys_len).1
    }

    /// False if it has too many events for its digest to hold them all.
    pub fn may_be_in_digest(&self) -> bool {
        self.events().len as usize <= 2 * DIGEST_BYTES.start
    }

    pub fn ids(&self) -> Range<NodeId> {
        self.first_id..self.first_id.saturating_add(self.nodes.into())
    }

    pub fn is_seal(&self) -> bool {
        self.nodes == 0
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageEntry {
    pub first: Row,
    pub last: Row,
    pub extent: Extent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotHeader {
    pub number: u64,
    pub kind: SlotKind,
    /// In formats 1 and 2, streams numbered below this have been opened. Since then it is 0.
    pub streams: u32,
    pub written_ms: u64,
    pub tally: Tally,
    /// These three are stored after the index.
    #[serde(skip)]
    pub epoch: Epoch,
    /// Of a commit. Release 0.4.0 gave none to those of a busy log.
    #[serde(skip)]
    pub voucher: Option<Voucher>,
    /// They come last, where releases that lack them pass them over.
    #[serde(skip)]
    pub ties: Ties,
}

/// A node's witness, and a count that the store had confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Voucher {
    pub witness: u64,
    pub count: u64,
}

impl SlotHeader {
    pub fn fence(epoch: Epoch, kind: SlotKind, written_ms: u64) -> SlotHeader {
        let (number, tally, ties) = (epoch.start, Tally::default(), Ties::default());
        SlotHeader { number, kind, streams: 0, written_ms, tally, epoch, voucher: None, ties }
    }

    /// The id of the epoch of the slot before it.
    pub fn follows(&self) -> u64 {
        if self.number == self.epoch.start { self.epoch.follows } else { self.epoch.id }
    }

    pub fn stamp(&self) -> Stamp {
        Stamp { slot: self.number, ms: self.written_ms }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotKind {
    Commit,
    /// A new owner took the log over. Never deleted.
    Fence,
    /// A fence after which nobody may write: the tree was dropped.
    Close,
    /// In the place of a stray, by a repair or by format 3. It holds nothing. A live tree's `Close` reads as one too.
    Void,
    /// Since format 8, a fence that only repeats what the manifest has said. Its voucher is the id of its epoch's log.
    Receipt,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Index {
    pub slot: Option<SlotHeader>,
    pub sum: Sum,
    pub blocks: Vec<BlockEntry>,
    pub pages: Vec<PageEntry>,
    /// Stored after the rest, if there is anything to say.
    #[serde(skip)]
    pub excerpts: Excerpts,
    /// Of a slot with blocks whose writer did not say whether it has ties.
    #[serde(skip)]
    pub lacks_ties: bool,
}

impl Index {
    /// From the start of a file. Stored extents count from the end of the index; these count from zero.
    pub fn decode(file: &[u8]) -> Option<Index> {
        let end = Prelude::decode(file)?.index_end;
        let encoded = unframe(file.get(PRELUDE_BYTES as usize..end as usize)?)?;
        let (mut index, mut rest): (Index, _) = postcard::take_from_bytes(encoded).ok()?;
        match (&mut index.slot, rest) {
            // Before format 4, a stray was made void.
            (Some(slot), []) => slot.voucher = (slot.kind != SlotKind::Void).then(Voucher::default),
            (Some(slot), _) => ((slot.epoch, slot.voucher), rest) = postcard::take_from_bytes(rest).ok()?,
            (None, []) => {}
            (None, _) => (index.excerpts, rest) = postcard::take_from_bytes(rest).ok()?,
        }
        index.lacks_ties = index.slot.is_some() && !index.blocks.is_empty();
        if !rest.is_empty() {
            let mut lengths = Reader(rest);
            for block in &mut index.blocks {
                block.keys_len = lengths.number()?;
            }
            if let Some(slot) = index.slot.as_mut().filter(|_| !lengths.0.is_empty()) {
                (slot.ties, index.lacks_ties) = (postcard::from_bytes(lengths.0).ok()?, false);
            }
        }
        index.shift(end, end, end);
        Some(index)
    }

    /// The entries of `id`'s stream that start at or before `id`, and after it, nearest first.
    pub fn around(&self, id: NodeId) -> (Option<&BlockEntry>, Option<&BlockEntry>) {
        let (before, after) = self.blocks.split_at(self.blocks.partition_point(|block| block.first_id <= id));
        let in_stream = |block: &&BlockEntry| id::same_stream(block.first_id, id);
        (before.last().filter(in_stream), after.first().filter(in_stream))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Index>()
            + size_of_val(&self.blocks[..])
            + size_of_val(&self.pages[..])
            + self.excerpts.memory_bytes()
    }

    /// For a file that starts so many bytes into its object.
    pub fn at(mut self, offset: u32) -> Index {
        self.shift(offset, offset, offset);
        self
    }

    fn shift(&mut self, heads: u32, bodies: u32, pages: u32) {
        for block in &mut self.blocks {
            block.head.start = block.head.start.saturating_add(heads);
            block.body.start = block.body.start.saturating_add(bodies);
        }
        let excerpts = self.excerpts.extents.iter_mut().map(|(_, extent)| extent);
        for extent in self.pages.iter_mut().map(|page| &mut page.extent).chain(excerpts) {
            extent.start = extent.start.saturating_add(pages);
        }
    }
}

/// What a file lists by id.
#[derive(Clone)]
pub enum Item {
    Block(Block),
    Seal(NodeId),
}

impl Item {
    pub fn first_id(&self) -> NodeId {
        match self {
            Item::Block(block) => block.head.ids().start,
            Item::Seal(end) => *end,
        }
    }

    pub fn into_block(self) -> Option<Block> {
        if let Item::Block(block) = self { Some(block) } else { None }
    }

    pub fn sum(&self) -> Sum {
        match self {
            Item::Block(block) => block.head.sum,
            Item::Seal(end) => Sum(mix(!*end)),
        }
    }
}

/// Builds a file in memory. Items and rows must each come in order.
#[derive(Default)]
pub struct FileWriter {
    index: Index,
    heads: Section,
    bodies: Section,
    pages: Section,
    /// The first pages, if [`Self::reserve`] has made room for them. The file is then put together in this buffer.
    buffer: Vec<u8>,
}

#[derive(Default)]
struct Section {
    parts: Vec<Bytes>,
    len: u32,
}

impl Section {
    fn push(&mut self, part: Bytes) -> Extent {
        let extent = Extent { start: self.len, len: part.len() as u32 };
        self.len += extent.len;
        self.parts.push(part);
        extent
    }
}

pub struct File {
    pub bytes: Bytes,
    pub prelude: Prelude,
    pub index: Index,
}

impl File {
    pub fn heads_end(&self) -> u32 {
        self.index.blocks.last().map_or(self.prelude.index_end, |last| last.head.end())
    }

    /// The slot that begins an epoch, whose id is also its nonce.
    pub fn fence(epoch: Epoch, kind: SlotKind, written_ms: u64) -> File {
        FileWriter::default().finish(Some(SlotHeader::fence(epoch, kind, written_ms)), epoch.id)
    }
}

impl FileWriter {
    /// Before the first page, for a file that is too large to exist twice.
    pub fn reserve(&mut self, file_bytes: usize) {
        self.buffer.reserve_exact(file_bytes);
    }

    pub fn byte_len(&self) -> usize {
        (self.heads.len + self.bodies.len + self.pages.len) as usize
    }

    pub fn entries(&self) -> usize {
        self.index.blocks.len() + self.index.pages.len()
    }

    pub fn push_item(&mut self, item: Item) {
        self.index.sum += item.sum();
        let first_id = item.first_id();
        let (nodes, head, body) = match item {
            Item::Block(block) => (block.head.topology.len() as u32, block.head_frame, block.body_frame),
            Item::Seal(_) => (0, Bytes::new(), Bytes::new()),
        };
        let (keys_len, head, body) = (keys_len(&body), self.heads.push(head), self.bodies.push(body));
        self.index.blocks.push(BlockEntry { first_id, nodes, head, body, keys_len });
    }

    pub fn push_page(&mut self, rows: &[Row]) {
        let (Some(&first), Some(&last)) = (rows.first(), rows.last()) else { return };
        self.index.sum += rows.iter().map(sum_row).sum();
        let extent = self.pages.push(encode_page(rows).into());
        if self.buffer.capacity() > 0 {
            self.pages.parts.drain(..).for_each(|page| self.buffer.extend_from_slice(&page));
        }
        self.index.pages.push(PageEntry { first, last, extent });
    }

    /// Last of all, given the blocks that were pushed. `share` is [`crate::base::Settings::rare_kinds_share`].
    pub fn push_excerpts(&mut self, blocks: &[Block], share: usize, most_bytes: usize, levels: Levels) {
        let Some((excerpts, other_kinds)) = excerpts_of(blocks, share, most_bytes, levels) else { return };
        let push = |(kind, excerpt): (_, Excerpt)| (kind, self.pages.push(excerpt.encode().into()));
        self.index.excerpts = Excerpts { extents: excerpts.into_iter().map(push).collect(), other_kinds };
    }

    pub fn finish(self, slot: Option<SlotHeader>, nonce: u64) -> File {
        let data_bytes = self.byte_len();
        let FileWriter { mut index, heads, bodies, pages, buffer: mut bytes } = self;
        index.slot = slot;
        index.shift(0, heads.len, heads.len + bodies.len);
        let has_keys = index.blocks.iter().any(|block| block.keys_len > 0);
        let encoded = match &index.slot {
            Some(slot) => postcard::to_stdvec(&(&index, slot.epoch, slot.voucher)),
            None if index.excerpts == Excerpts::default() && !has_keys => postcard::to_stdvec(&index),
            None => postcard::to_stdvec(&(&index, &index.excerpts)),
        };
        let mut encoded = encoded.expect("an index is plain data");
        let ties = index.slot.as_ref().map(|slot| &slot.ties).filter(|_| !index.blocks.is_empty());
        if has_keys || ties.is_some() {
            index.blocks.iter().for_each(|block| encoded.number(block.keys_len));
        }
        if let Some(ties) = ties {
            encoded = postcard::to_extend(ties, encoded).expect("ties are plain data");
        }
        let encoded = frame(encoded);
        // guard nonce: add `let nonce = xxhash_rust::xxh3::xxh3_64(&encoded);`
        let prelude = Prelude { nonce, index_end: PRELUDE_BYTES + encoded.len() as u32 };
        index.shift(prelude.index_end, prelude.index_end, prelude.index_end);

        let first_pages = bytes.len();
        bytes.reserve_exact(prelude.index_end as usize + data_bytes - first_pages);
        bytes.extend_from_slice(&prelude.encode());
        bytes.extend_from_slice(&encoded);
        heads.parts.into_iter().chain(bodies.parts).for_each(|part| bytes.extend_from_slice(&part));
        bytes.rotate_left(first_pages);
        pages.parts.iter().for_each(|part| bytes.extend_from_slice(part));
        File { bytes: bytes.into(), prelude, index }
    }
}
