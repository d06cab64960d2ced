//! Collects the payloads of many paths' nodes, reading and decompressing each block once.
//!
//! Payloads come in the order of their blocks, and are dealt into **buckets** of neighbouring spans. If they
//! would not fit in memory, they wait there compressed. If they still do not, the last buckets are given up.
//! No bucket takes more decoded bytes than it was ordered for, so opening one holds no surprise.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};
use rootline_protocol::{Code, NodeId, Payload, Payloads, Result, Rows};

use super::Job;
use crate::format::contents::{decode_body, decode_some, encode_body, event_bytes};
use crate::lsm::{Section, Visit};

/// Enough to compress well.
const CHUNK_BYTES: usize = 128 << 10;
/// What a node takes while its block is sought. Nodes are sought a range of ids at a time, in a bucket's memory.
const WANTED_BYTES: u64 = 32;
const SAMPLED_IDS: usize = 4096;

pub struct Order {
    pub ids: Arc<Vec<NodeId>>,
    /// For each bucket, the indexes of its nodes in `ids`. They rise throughout.
    pub buckets: Vec<Vec<Range<u32>>>,
    /// For each bucket, the most that its nodes may weigh. With more, it ends with `too_large`.
    pub weights: Vec<u64>,
    pub is_compressed: bool,
    /// It gives buckets up to stay within so many bytes of payloads.
    pub room: u64,
    /// These are at hand already.
    pub received: Arc<Bucket>,
}

/// Some payloads of one bucket, with the index of each.
#[derive(Default)]
pub struct Chunk {
    indexes: Vec<u32>,
    payloads: Payloads,
    /// If there is one, it stands for `payloads`.
    frame: Vec<u8>,
}

struct Buckets {
    /// The first index of each.
    starts: Vec<u32>,
    /// Of each, the chunk that is being filled and the weight that it may still take.
    open: Vec<Mutex<(Chunk, u64)>>,
    kept: Mutex<Kept>,
    is_compressed: bool,
    room: u64,
    largest_node: u64,
}

/// The full chunks of the buckets that are not given up.
struct Kept {
    chunks: Vec<Vec<Chunk>>,
    bytes: u64,
}

/// One bucket's payloads, by index.
#[derive(Default)]
pub struct Bucket {
    /// It has what the chunks lack.
    received: Option<Arc<Bucket>>,
    chunks: Vec<Chunk>,
    first: u32,
    /// A chunk, and a position in it.
    places: Vec<(u32, u32)>,
}

impl Job {
    /// The chunks of the first buckets, and of one at least. The nodes of damaged blocks are left out.
    pub(super) async fn gather(&self, order: Order) -> Result<Vec<Vec<Chunk>>> {
        let buckets = Arc::new(Buckets {
            starts: order.buckets.iter().map(|indexes| indexes[0].start).collect(),
            open: order.weights.iter().map(|&weight| Mutex::new((Chunk::default(), weight))).collect(),
            kept: Mutex::new(Kept { chunks: order.buckets.iter().map(|_| Vec::new()).collect(), bytes: 0 }),
            is_compressed: order.is_compressed,
            room: order.room,
            largest_node: self.tree.storage.settings.largest_span_bytes,
        });
        // Only what is compressed comes near the limit.
        let compressed_bytes = if order.is_compressed { order.room } else { 0 };
        for (done, range) in (0..).zip(self.passes(&order.ids, compressed_bytes)) {
            if done > 0 {
                buckets.kept.lock().shrink_to(order.room / (done + 1) * done);
            }
            let (indexes, buckets) = (order.buckets[..buckets.kept()].concat(), buckets.clone());
            let indexes = order.received.lacking(indexes);
            if indexes.is_empty() {
                break;
            }
            self.visit_bodies(&order.ids, indexes, range, move |visit| buckets.deal(visit)).await?;
        }
        let full = std::mem::take(&mut buckets.kept.lock().chunks);
        let open = buckets.open.iter().map(|open| std::mem::take(&mut open.lock().0));
        Ok(full.into_iter().zip(open).map(|(full, open)| full.into_iter().chain([open]).collect()).collect())
    }

    /// Ranges of ids that each have about a bucket's worth of these, and of so many `bytes`.
    pub(super) fn passes(&self, ids: &[NodeId], bytes: u64) -> Vec<Range<NodeId>> {
        let passes = (ids.len() as u64 * WANTED_BYTES).max(bytes) / self.memory.bucket_bytes().max(1);
        even_ranges(ids, passes as usize + 1)
    }

    /// Visits the blocks of those `ids` at `indexes` that are in `range`. Each node comes with its index.
    pub(super) async fn visit_bodies(
        &self,
        ids: &Arc<Vec<NodeId>>,
        indexes: Vec<Range<u32>>,
        range: Range<NodeId>,
        visit: impl Fn(&Visit<u32>) -> Result<()> + Send + Sync + 'static,
    ) -> Result<()> {
        let ids = ids.clone();
        let wanted = move || {
            let all = indexes.into_iter().flatten().map(|index| (ids[index as usize], index));
            all.filter(|(id, _)| range.contains(id)).collect()
        };
        self.visit_blocks(Section::Body, wanted, move |visits| visits.iter().try_for_each(&visit)).await
    }

    pub(super) async fn open_bucket(
        &self,
        chunks: Vec<Chunk>,
        indexes: Range<u32>,
        received: Option<Arc<Bucket>>,
    ) -> Bucket {
        let expand = |mut chunk: Chunk| {
            self.runtime().start_computing(event_bytes(&chunk.frame).unwrap_or(0) as usize, move || {
                let frame = std::mem::take(&mut chunk.frame);
                if !frame.is_empty() {
                    chunk.payloads = decode_body(&frame).expect("it was just encoded");
                }
                chunk
            })
        };
        let chunks = futures::future::join_all(chunks.into_iter().map(expand).collect_vec()).await;
        let index = move || {
            let mut places = vec![(u32::MAX, 0); indexes.len()];
            for (number, chunk) in (0..).zip(&chunks) {
                for (position, index) in (0..).zip(&chunk.indexes) {
                    places[(index - indexes.start) as usize] = (number, position);
                }
            }
            Bucket { received, chunks, first: indexes.start, places }
        };
        self.runtime().compute(usize::MAX, index).await
    }
}

/// Cuts all ids into ranges that each hold about as many of these.
fn even_ranges(ids: &[NodeId], count: usize) -> Vec<Range<NodeId>> {
    let sample = ids.iter().step_by(ids.len() / SAMPLED_IDS + 1).sorted_unstable().collect_vec();
    let cuts = (1..count).map(|part| *sample[sample.len() * part / count]);
    [0].into_iter()
        .chain(cuts)
        .chain([NodeId::MAX])
        .dedup()
        .tuple_windows()
        .map(|(start, end)| start..end)
        .collect()
}

impl Chunk {
    pub fn of(indexes: Vec<u32>, payloads: Payloads) -> Self {
        Chunk { indexes, payloads, frame: Vec::new() }
    }

    fn bytes(&self) -> u64 {
        (self.frame.len() + self.payloads.byte_len()) as u64
    }
}

/// Whether the block is one node that no copy could hold. That needs no decoding.
pub fn is_too_large(visit: &Visit<u32>, largest: u64) -> bool {
    visit.entry.nodes == 1 && event_bytes(visit.frame).is_some_and(|bytes| bytes > largest)
}

/// The wanted nodes of a block, each once however often it is wanted, and each index with its position in those.
pub fn decode_wanted(visit: &Visit<u32>) -> Option<(Payloads, Vec<(u32, usize)>)> {
    let nodes = visit.wanted.chunk_by(|a, b| a.0 == b.0);
    let offsets = nodes.clone().map(|same| (same[0].0 - visit.entry.first_id) as usize);
    let payloads = decode_some(visit.frame, visit.entry.nodes as usize, offsets.map(|at| at..at + 1))?;
    let positions = nodes.enumerate().flat_map(|(at, same)| same.iter().map(move |&(_, index)| (index, at)));
    Some((payloads, positions.collect()))
}

pub fn weight_of(payload: Payload) -> u64 {
    (payload.as_bytes().len() + Rows::ROW_BYTES) as u64
}

impl Kept {
    fn shrink_to(&mut self, room: u64) {
        while self.bytes > room && self.chunks.len() > 1 {
            self.bytes -= self.chunks.pop().iter().flatten().map(Chunk::bytes).sum::<u64>();
        }
    }
}

impl Buckets {
    fn kept(&self) -> usize {
        self.kept.lock().chunks.len()
    }

    fn deal(&self, visit: &Visit<u32>) -> Result<()> {
        let too_large = || Code::TooLarge.error("more bytes than were guessed");
        let (bucket, kept) =
            (|index: u32| self.starts.partition_point(|&start| start <= index) - 1, self.kept());
        if visit.wanted.iter().all(|&(_, index)| bucket(index) >= kept) {
            return Ok(());
        } else if is_too_large(visit, self.largest_node) {
            return Err(too_large());
        }
        let Some((payloads, positions)) = decode_wanted(visit) else { return Ok(()) };
        let mut wanted = positions.into_iter().map(|(index, at)| (bucket(index), index, at)).collect_vec();
        wanted.retain(|&(bucket, ..)| bucket < kept);
        wanted.sort_by_key(|(bucket, ..)| *bucket);
        for nodes in wanted.chunk_by(|a, b| a.0 == b.0) {
            let bucket = nodes[0].0;
            let mut open = self.open[bucket].lock();
            for &(_, index, at) in nodes {
                let (chunk, allowed) = &mut *open;
                *allowed = allowed.checked_sub(weight_of(payloads.get(at))).ok_or_else(too_large)?;
                if chunk.indexes.is_empty() {
                    chunk.payloads = Payloads::with_capacity(0, CHUNK_BYTES + CHUNK_BYTES / 4);
                }
                chunk.indexes.push(index);
                chunk.payloads.push_payload(payloads.get(at));
                if chunk.payloads.byte_len() + size_of_val(&chunk.indexes[..]) >= CHUNK_BYTES {
                    let full = std::mem::take(chunk);
                    MutexGuard::unlocked(&mut open, || self.keep(bucket, full));
                }
            }
        }
        Ok(())
    }

    fn keep(&self, bucket: usize, mut chunk: Chunk) {
        if self.is_compressed {
            chunk.frame = encode_body(&std::mem::take(&mut chunk.payloads), 0..chunk.indexes.len());
            chunk.frame.shrink_to_fit();
        }
        chunk.indexes.shrink_to_fit();
        let mut kept = self.kept.lock();
        if bucket < kept.chunks.len() {
            kept.bytes += chunk.bytes();
            kept.chunks[bucket].push(chunk);
            kept.shrink_to(self.room);
        }
    }
}

impl Bucket {
    fn place(&self, index: u32) -> Option<(&Chunk, usize)> {
        let &(chunk, at) = self.places.get(index.checked_sub(self.first)? as usize)?;
        Some((self.chunks.get(chunk as usize)?, at as usize))
    }

    fn nodes(&self, indexes: &Range<u32>) -> impl Iterator<Item = Option<Payload<'_>>> {
        indexes.clone().map(|index| {
            let (chunk, at) = self.place(index).or_else(|| self.received.as_ref()?.place(index))?;
            Some(chunk.payloads.get(at))
        })
    }

    fn lacking(&self, indexes: Vec<Range<u32>>) -> Vec<Range<u32>> {
        if self.chunks.is_empty() {
            return indexes;
        }
        let lacking = indexes.into_iter().flatten().filter(|&index| self.place(index).is_none());
        let join =
            |a: Range<u32>, b: Range<u32>| if a.end == b.start { Ok(a.start..b.end) } else { Err((a, b)) };
        lacking.map(|index| index..index + 1).coalesce(join).collect()
    }

    pub fn weight(&self, indexes: &Range<u32>) -> u64 {
        self.nodes(indexes).flatten().map(weight_of).sum()
    }

    /// `None` if one of them is missing.
    pub fn payloads(&self, indexes: &Range<u32>) -> Option<Payloads> {
        let found: Vec<_> = self.nodes(indexes).collect::<Option<_>>()?;
        let mut payloads =
            Payloads::with_capacity(found.len(), found.iter().map(|node| node.as_bytes().len()).sum());
        found.into_iter().for_each(|payload| payloads.push_payload(payload));
        Some(payloads)
    }
}
