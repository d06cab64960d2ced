//! Collects the payloads of many paths' nodes, reading and decompressing each block once.
//!
//! Payloads come in the order of their blocks, and are dealt into **buckets** of neighbouring spans. If they
//! would not fit in memory, they wait there compressed. If they still do not, the last buckets are given up.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Code, NodeId, Payloads, Result};

use super::Job;
use crate::format::contents::{decode_some, encode_body};
use crate::lsm::Visit;

/// Enough to compress well.
const CHUNK_BYTES: usize = 128 << 10;
/// What a node takes while its block is sought. Nodes are sought a range of ids at a time, in a bucket's memory.
const WANTED_BYTES: u64 = 32;
const SAMPLED_IDS: usize = 4096;

pub struct Order {
    pub ids: Arc<Vec<NodeId>>,
    /// For each bucket, the indexes of its nodes in `ids`. They rise throughout.
    pub buckets: Vec<Vec<Range<u32>>>,
    pub is_compressed: bool,
    /// It gives buckets up to stay within so many bytes of payloads...
    pub kept_bytes: u64,
    /// ...and with more than this, it ends with `too_large`.
    pub room: u64,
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
    /// Of each, the chunk that is being filled and those that are full.
    chunks: Vec<Mutex<(Chunk, Vec<Chunk>)>>,
    is_compressed: bool,
    room: Mutex<u64>,
}

/// One bucket's payloads, by index.
pub struct Bucket {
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
            chunks: order.buckets.iter().map(|_| Mutex::default()).collect(),
            is_compressed: order.is_compressed,
            room: order.room.into(),
        });
        // Only what is compressed comes near the limit.
        let compressed_bytes = if order.is_compressed { order.kept_bytes } else { 0 };
        let passes =
            (order.ids.len() as u64 * WANTED_BYTES).max(compressed_bytes) / self.bucket_bytes().max(1);
        let (held, mut kept) = (|| order.room - *buckets.room.lock(), order.buckets.len());
        for (done, range) in (0..).zip(even_ranges(&order.ids, passes as usize + 1)) {
            while done > 0 && kept > 1 && held() + held() / done > order.kept_bytes {
                kept -= 1;
                let (_, full) = std::mem::take(&mut *buckets.chunks[kept].lock());
                *buckets.room.lock() += full.iter().map(Chunk::bytes).sum::<u64>();
            }
            let (ids, indexes, buckets) =
                (order.ids.clone(), order.buckets[..kept].concat(), buckets.clone());
            let wanted = move || {
                let all = indexes.into_iter().flatten().map(|index| (ids[index as usize], index));
                all.filter(|(id, _)| range.contains(id)).collect()
            };
            let deal = move |visits: &[Visit<u32>]| visits.iter().try_for_each(|visit| buckets.deal(visit));
            self.visit_blocks(|entry| entry.body, wanted, deal).await?;
        }
        let all = buckets.chunks[..kept].iter().map(|chunks| std::mem::take(&mut *chunks.lock()));
        Ok(all.map(|(open, full)| full.into_iter().chain([open]).collect()).collect())
    }

    pub(super) async fn open_bucket(&self, chunks: Vec<Chunk>, indexes: Range<u32>) -> Bucket {
        let expand = |mut chunk: Chunk| {
            self.runtime().start_computing(4 * chunk.frame.len(), move || {
                let (frame, nodes) = (std::mem::take(&mut chunk.frame), chunk.indexes.len());
                if !frame.is_empty() {
                    chunk.payloads =
                        decode_some(&frame, nodes, std::iter::once(0..nodes)).expect("it was just encoded");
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
            Bucket { chunks, first: indexes.start, places }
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
    fn bytes(&self) -> u64 {
        (self.frame.len() + self.payloads.byte_len()) as u64
    }
}

impl Buckets {
    fn deal(&self, visit: &Visit<u32>) -> Result<()> {
        let bucket = |index: u32| self.starts.partition_point(|&start| start <= index) - 1;
        let mut wanted = visit.wanted.iter().map(|&(id, index)| (bucket(index), id, index)).collect_vec();
        wanted.sort_by_key(|(bucket, ..)| *bucket);
        let offsets = wanted.iter().map(|(_, id, _)| (id - visit.entry.first_id) as usize);
        let nodes = offsets.map(|offset| offset..offset + 1);
        let Some(payloads) = decode_some(visit.frame, visit.entry.nodes as usize, nodes) else {
            return Ok(());
        };
        let mut start = 0;
        for nodes in wanted.chunk_by(|a, b| a.0 == b.0) {
            let mut chunks = self.chunks[nodes[0].0].lock();
            let open = &mut chunks.0;
            if open.indexes.is_empty() {
                open.payloads = Payloads::with_capacity(0, CHUNK_BYTES + CHUNK_BYTES / 4);
            }
            open.indexes.extend(nodes.iter().map(|(.., index)| index));
            open.payloads.extend_from(&payloads, start..start + nodes.len());
            start += nodes.len();
            if open.payloads.byte_len() + size_of_val(&open.indexes[..]) >= CHUNK_BYTES {
                let full = std::mem::take(open);
                drop(chunks);
                let full = self.close(full)?;
                self.chunks[nodes[0].0].lock().1.push(full);
            }
        }
        Ok(())
    }

    fn close(&self, mut chunk: Chunk) -> Result<Chunk> {
        if self.is_compressed {
            chunk.frame = encode_body(&std::mem::take(&mut chunk.payloads), 0..chunk.indexes.len());
            chunk.frame.shrink_to_fit();
        }
        chunk.indexes.shrink_to_fit();
        let mut room = self.room.lock();
        *room = room
            .checked_sub(chunk.bytes())
            .ok_or_else(|| Code::TooLarge.error("more bytes than were guessed"))?;
        Ok(chunk)
    }
}

impl Bucket {
    /// `None` if one of them is missing.
    pub fn payloads(&self, indexes: &Range<u32>) -> Option<Payloads> {
        let places = &self.places[(indexes.start - self.first) as usize..(indexes.end - self.first) as usize];
        let get =
            |&(chunk, at): &(u32, u32)| Some(self.chunks.get(chunk as usize)?.payloads.get(at as usize));
        let found: Vec<_> = places.iter().map(get).collect::<Option<_>>()?;
        let mut payloads =
            Payloads::with_capacity(found.len(), found.iter().map(|node| node.as_bytes().len()).sum());
        found.into_iter().for_each(|payload| payloads.push_payload(payload));
        Some(payloads)
    }
}
