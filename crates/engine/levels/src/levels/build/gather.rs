//! Collects the payloads of many paths' nodes, reading and decompressing each block once.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Code, Error, NodeId, Payload, Payloads, Result, Rows};

use super::Job;
use crate::format::contents::{decode_some, event_bytes};
use crate::lsm::{Section, Visit};

/// Small blocks are kept together in chunks of this size.
const CHUNK_BYTES: usize = 128 << 10;
/// What a node takes while its block is sought. Nodes are sought a range of ids at a time, in a bucket's memory.
const WANTED_BYTES: u64 = 32;
const SAMPLED_IDS: usize = 4096;

/// Payloads in the order in which they came, found by their nodes' indexes.
#[derive(Default)]
pub struct Gathered {
    chunks: Vec<Payloads>,
    /// A chunk, and a position in it.
    places: Vec<(u32, u32)>,
}

impl Job {
    /// Adds those of the `ids` at `indexes` that are not `known`, unless their blocks are damaged. It ends with
    /// `too_large` if they weigh more than is `allowed`.
    pub(super) async fn gather(
        &self,
        ids: &Arc<Vec<NodeId>>,
        indexes: Vec<Range<u32>>,
        allowed: u64,
        known: Gathered,
    ) -> Result<Gathered> {
        let lacking = move || (known.lacking(indexes), Arc::new(Mutex::new(known)));
        let (lacking, gathered) = self.runtime().compute(ids.len(), lacking).await;
        let (all, allowed) = (gathered.clone(), AtomicU64::new(allowed));
        let largest = self.tree.storage.settings.largest_span_bytes;
        let keep = move |visits: &[Visit<u32>]| {
            let (mut chunk, mut positions) = (Payloads::default(), Vec::new());
            for visit in visits {
                if is_too_large(visit, largest) {
                    return Err(too_large());
                }
                let Some((payloads, wanted)) = decode_wanted(visit) else { continue };
                let weight = wanted.iter().map(|&(_, at)| weight_of(payloads.get(at))).sum();
                allowed
                    .fetch_update(Relaxed, Relaxed, |left| left.checked_sub(weight))
                    .map_err(|_| too_large())?;
                positions.extend(wanted.into_iter().map(|(index, at)| (index, chunk.len() + at)));
                chunk.extend_from(&payloads, 0..payloads.len());
                if chunk.byte_len() >= CHUNK_BYTES {
                    // A clone has no spare capacity.
                    let full = std::mem::take(&mut chunk).clone();
                    all.lock().add(full, positions.drain(..));
                }
            }
            all.lock().add(chunk.clone(), positions);
            Ok(())
        };
        self.visit_bodies(ids, lacking, keep).await?;
        Ok(std::mem::take(&mut gathered.lock()))
    }

    /// Visits the blocks of the `ids` at `indexes`. Each node comes with its index.
    pub(super) async fn visit_bodies(
        &self,
        ids: &Arc<Vec<NodeId>>,
        indexes: Vec<Range<u32>>,
        visit: impl Fn(&[Visit<u32>]) -> Result<()> + Send + Sync + 'static,
    ) -> Result<()> {
        let (nodes, visit) = (indexes.iter().map(|range| range.len() as u64).sum::<u64>(), Arc::new(visit));
        let passes = (nodes * WANTED_BYTES).div_ceil(self.memory.bucket_bytes().max(1)) as usize;
        for range in even_ranges(ids, passes).into_iter().take(passes) {
            let (ids, indexes, visit) = (ids.clone(), indexes.clone(), visit.clone());
            let wanted = move || {
                let all = indexes.into_iter().flatten().map(|index| (ids[index as usize], index));
                all.filter(|(id, _)| range.contains(id)).collect()
            };
            self.visit_blocks(Section::Body, wanted, move |visits| visit(visits)).await?;
        }
        Ok(())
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

pub fn too_large() -> Error {
    Code::TooLarge.error("more bytes than were guessed")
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

impl Gathered {
    /// With the index of each node, and its position in the chunk.
    pub fn add(&mut self, chunk: Payloads, positions: impl IntoIterator<Item = (u32, usize)>) {
        for (index, position) in positions {
            self.places.resize(self.places.len().max(index as usize + 1), (u32::MAX, 0));
            self.places[index as usize] = (self.chunks.len() as u32, position as u32);
        }
        self.chunks.push(chunk);
    }

    fn place(&self, index: u32) -> Option<(&Payloads, usize)> {
        let &(chunk, at) = self.places.get(index as usize)?;
        Some((self.chunks.get(chunk as usize)?, at as usize))
    }

    fn nodes(&self, indexes: &Range<u32>) -> impl Iterator<Item = Option<Payload<'_>>> {
        indexes.clone().map(|index| self.place(index).map(|(chunk, at)| chunk.get(at)))
    }

    fn lacking(&self, indexes: Vec<Range<u32>>) -> Vec<Range<u32>> {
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
