//! Builds the lowest level from blocks, for as many stretches at a time as fit in memory.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, NodeId, Result, Rows};
use rustc_hash::FxHashSet;

use super::climb::{Climbed, UNKNOWN};
use super::copy::Draft;
use super::forks::{Part, shared_steps, split};
use super::gather::{Chunk, Order};
use super::stretches::{Above, Stretch};
use super::{Job, even_parts};
use crate::format::levels::SpanRow;
use crate::skiptree::Link;

/// What a stretch takes for its plan and its rows, and a node for its id and its index.
const STRETCH_BYTES: u64 = 400;
const NODE_BYTES: u64 = 12;
/// One is encoded while the next is opened.
const BUCKETS_IN_FLIGHT: usize = 2;

/// A span, with where its ids are among those of all the stretches.
#[derive(Clone)]
struct Cut {
    part: Part,
    row: SpanRow,
    ids: Range<u32>,
    guessed_bytes: u64,
    is_old: bool,
}

impl Job {
    pub(super) async fn build_lowest(&self, nodes: Vec<Link>) -> Result<()> {
        let stretches = self.stretches(nodes).await?;
        let room = self.memory.bytes() - (BUCKETS_IN_FLIGHT as u64 + 1) * self.bucket_bytes();
        let mut pending = even_parts(stretches, room, |stretch| self.bytes(stretch, true));
        pending.reverse();
        while let Some(mut stretches) = pending.pop() {
            // Neighbours in a file must be in one bucket.
            stretches.sort_unstable_by_key(|stretch| (stretch.cell, stretch.end));
            let stretches = Arc::new(stretches);
            match self.copy_stretches(&stretches, room).await {
                // Payloads were larger than those of the stretches' last blocks.
                Err(error) if error.code == Code::TooLarge => {
                    pending.extend(stretches.chunks(stretches.len().div_ceil(2)).map(<[_]>::to_vec));
                }
                copied => copied?,
            }
        }
        Ok(())
    }

    /// A guess at the memory that copying it takes.
    fn bytes(&self, stretch: &Stretch, is_compressed: bool) -> u64 {
        let nodes = stretch.depths().len() as u64;
        let each = if is_compressed { stretch.sizes.compressed } else { stretch.sizes.plain };
        let payloads = self.tree.storage.settings.largest_span_bytes.min(nodes * u64::from(each));
        STRETCH_BYTES + nodes * NODE_BYTES + payloads + payloads / 8
    }

    async fn copy_stretches(&self, stretches: &Arc<Vec<Stretch>>, room: u64) -> Result<()> {
        let total =
            |is_compressed| stretches.iter().map(|stretch| self.bytes(stretch, is_compressed)).sum::<u64>();
        let (plain, largest) = (total(false), self.tree.storage.settings.largest_span_bytes);
        let is_compressed = plain > room;
        let guess = if is_compressed { total(true) } else { plain };
        let _memory = self.memory.reserve(guess + plain.min(self.memory.bytes() - room)).await;

        let (ids, cuts) = self.cut(stretches).await?;
        let cuts = self.unbuilt(0, cuts, |cut| (cut.row.key, cut.is_old)).await?;
        let alone = (stretches.len() == 1).then(|| cuts.clone());
        let parts = self.share_trunks(&ids, cuts).await;
        let cuts = match (self.copy_cuts(&ids, parts, is_compressed, guess + 2 * largest).await, alone) {
            (Err(error), Some(cuts)) if error.code == Code::TooLarge => cuts,
            (copied, _) => return copied,
        };
        // Only a span's own size makes it a hole, so that every job that builds it agrees.
        for cut in cuts {
            let hole = cut.row.clone();
            match self.copy_cuts(&ids, vec![cut], false, 2 * largest).await {
                Err(error) if error.code == Code::TooLarge => self.keep_rows(0, [hole].into_iter()),
                copied => copied?,
            }
        }
        Ok(())
    }

    async fn copy_cuts(
        &self,
        ids: &Arc<Vec<NodeId>>,
        cuts: Vec<Cut>,
        is_compressed: bool,
        room: u64,
    ) -> Result<()> {
        let weight = |cut: &Cut| cut.guessed_bytes + 2 * NODE_BYTES * cut.ids.len() as u64;
        let buckets = even_parts(cuts, self.bucket_bytes(), weight);
        let indexes = buckets.iter().map(|cuts| cuts.iter().map(|cut| cut.ids.clone()).collect()).collect();
        let chunks = self.gather(Order { ids: ids.clone(), buckets: indexes, is_compressed, room }).await?;
        let copies =
            buckets.into_iter().zip(chunks).map(|(cuts, chunks)| self.copy_bucket(ids, cuts, chunks));
        let copies =
            stream::iter(copies.collect_vec()).buffer_unordered(BUCKETS_IN_FLIGHT).try_concat().await?;
        self.keep_copies(0, copies);
        Ok(())
    }

    async fn share_trunks(&self, ids: &Arc<Vec<NodeId>>, cuts: Vec<Cut>) -> Vec<Cut> {
        let (all, ranges) = (ids.clone(), cuts.iter().map(|cut| cut.ids.clone()).collect_vec());
        let compare = move || {
            shared_steps(&ranges.iter().map(|at| &all[at.start as usize..at.end as usize]).collect_vec())
        };
        let shared = self.runtime().compute(size_of_val(&cuts[..]), compare).await;
        let (mut parts, mut seen) = (Vec::with_capacity(cuts.len()), FxHashSet::default());
        for (cut, nodes) in cuts.into_iter().zip(shared.into_iter().map(|nodes| nodes as u32)) {
            if !self.is_worth_sharing(0, nodes) {
                parts.push(cut);
                continue;
            }
            let (at, first) = (cut.ids.start + nodes, cut.row.depths().start);
            let fork = Link { depth: first + nodes - 1, id: ids[at as usize - 1] };
            let [above, below] = split(cut.row, fork);
            let part = |part, row, ids: Range<u32>| {
                let guessed_bytes = cut.guessed_bytes * ids.len() as u64 / cut.ids.len() as u64;
                Cut { part, row, ids, guessed_bytes, is_old: cut.is_old }
            };
            parts.extend(
                seen.insert((fork.id, first)).then(|| part(Part::AboveFork, above, cut.ids.start..at)),
            );
            parts.push(part(Part::BelowFork, below, at..cut.ids.end));
        }
        parts
    }

    /// The ids of the stretches, and their spans, each once.
    async fn cut(&self, stretches: &Arc<Vec<Stretch>>) -> Result<(Arc<Vec<NodeId>>, Vec<Cut>)> {
        let (Climbed { ids, tops }, stretches, stored) =
            (self.climb(stretches).await?, stretches.clone(), self.stored);
        let (work, largest) = (size_of_val(&ids[..]), self.tree.storage.settings.largest_span_bytes);
        let cut = move || {
            let (mut cuts, mut seen, mut end, root) = (Vec::new(), FxHashSet::default(), 0, Above::default());
            for stretch in stretches.iter() {
                let (start, depths) = (end, stretch.depths());
                end += depths.len();
                let above = stretch.top.map_or(Some(&root), |top| tops.get(&top.id));
                let Some(above) = above.filter(|_| !ids[start..end].contains(&UNKNOWN)) else { continue };
                for row in stretch.cut(&ids[start..end], above, stored) {
                    let (first, nodes) =
                        (start as u32 + row.depths().start - depths.start, row.depths().len() as u32);
                    let guessed_bytes = largest.min(u64::from(nodes) * u64::from(stretch.sizes.plain));
                    let is_old = above.is_old && row.key.node != stretch.end;
                    if seen.insert(row.key.node.id) {
                        cuts.push(Cut {
                            part: Part::Whole,
                            row,
                            ids: first..first + nodes,
                            guessed_bytes,
                            is_old,
                        });
                    }
                }
            }
            (Arc::new(ids), cuts)
        };
        Ok(self.runtime().compute(work, cut).await)
    }

    async fn copy_bucket(
        &self,
        ids: &Arc<Vec<NodeId>>,
        cuts: Vec<Cut>,
        chunks: Vec<Chunk>,
    ) -> Result<Vec<(Part, SpanRow)>> {
        let (ids, bucket) =
            (ids.clone(), self.open_bucket(chunks, cuts[0].ids.start..cuts[cuts.len() - 1].ids.end).await);
        let draft = |cut: Cut| {
            let weight = cut.guessed_bytes + (cut.ids.len() * Rows::ROW_BYTES) as u64;
            Draft { part: cut.part, row: cut.row, weight, source: cut.ids }
        };
        let nodes = move |at: &Range<u32>| {
            Some((ids[at.start as usize..at.end as usize].to_vec(), bucket.payloads(at)?))
        };
        self.copy(0, cuts.into_iter().map(draft).collect(), nodes).await
    }
}
