//! Builds a level from the one below: each span joins the spans of one path through one cell.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads, Result};
use rustc_hash::{FxHashMap, FxHashSet};

use super::copy::Draft;
use super::forks::{Part, shared_steps, split};
use super::{Job, even_parts};
use crate::base::wire::unframe;
use crate::format::file::Extent;
use crate::format::levels::{Place, SpanCopy, SpanRow};
use crate::format::span::SpanHead;
use crate::levels::usable;
use crate::skiptree::{Link, SpanKey};
use crate::store::{self, JOB_GAP_BYTES};

/// Spans are built in the order of their cells, as files hold them, so small parts read no byte twice.
const PARTS_IN_FLIGHT: usize = 2;
/// For cutting parts before their weight is known.
const USUAL_NODE_BYTES: u64 = 100;
const READS_IN_FLIGHT: usize = 64;

/// Heads or bodies, by file and offset.
type Frames = FxHashMap<(u64, u32), Bytes>;

impl Job {
    pub(super) async fn build_upper(&self, level: usize, nodes: Vec<Link>) -> Result<()> {
        let stored = self.stored;
        let keys = nodes.into_iter().map(|node| SpanKey { cell: node.id, node }).sorted_unstable().dedup();
        let lift = |end: SpanRow| {
            let (key, links) =
                (stored.key(level, end.key.node, &end.links), stored.links(level, &end.links, &[]));
            (SpanRow::without_copy(key, links), end)
        };
        let ends = self.find_or_build(level - 1, &keys.collect_vec()).await?.into_iter().map(lift).collect();
        let mut spans = self.unbuilt(level, ends, |(row, _)| (row.key, false)).await?;
        spans.sort_unstable_by_key(|(row, _)| (row.links.last().map(|top| top.id), row.key.node));

        let room = self.bucket_bytes();
        let parts = even_parts(spans, room, |(row, _)| row.depths().len() as u64 * USUAL_NODE_BYTES);
        let joins = parts.into_iter().map(|part| self.join(level, part, room)).collect_vec();
        stream::iter(joins).buffer_unordered(PARTS_IN_FLIGHT).try_collect().await
    }

    /// Each span comes with the last of those that it joins.
    async fn join(&self, level: usize, spans: Vec<(SpanRow, SpanRow)>, room: u64) -> Result<()> {
        let (rows, ends): (Vec<_>, Vec<_>) = spans.into_iter().unzip();
        let below = self.rows_up_to_cells(level - 1, ends).await?;
        let (mut joined, mut holes) = (Vec::new(), Vec::new());
        for row in rows {
            let is_small =
                |copies: &Vec<SpanCopy>| weight(copies) <= self.tree.storage.settings.largest_span_bytes;
            match copies_in(&row, &below).filter(is_small) {
                Some(copies) => joined.push((row, copies)),
                None => holes.push(row),
            }
        }
        drop(below);
        self.keep_rows(level, holes.into_iter());
        let (drafts, mut copies) = (self.drafts(level, joined), Vec::new());
        for drafts in even_parts(drafts, 2 * room, |draft| draft.weight) {
            let _memory = self.memory.reserve(drafts.iter().map(|draft| draft.weight).sum()).await;
            let places = drafts.iter().flat_map(|draft| draft.source.iter().copied());
            let places =
                places.sorted_unstable_by_key(|place| (place.file, place.head.start)).dedup().collect_vec();
            let (heads, bodies) = tokio::try_join!(
                self.read(&places, |place| place.head),
                self.read(&places, |place| place.body)
            )?;
            let frames = Arc::new([heads, bodies]);
            copies.extend(self.copy(level, drafts, move |places| concatenate(places, &frames)).await?);
        }
        self.keep_copies(level, copies);
        Ok(())
    }

    fn drafts(&self, level: usize, spans: Vec<(SpanRow, Vec<SpanCopy>)>) -> Vec<Draft<Vec<Place>>> {
        let steps =
            spans.iter().map(|(_, copies)| copies.iter().map(|copy| copy.end.id).collect_vec()).collect_vec();
        let shared = shared_steps(&steps.iter().map(Vec::as_slice).collect_vec());
        let draft = |part, row, copies: &[SpanCopy]| Draft {
            part,
            row,
            weight: weight(copies),
            source: copies.iter().map(|copy| copy.place).collect(),
        };
        let (mut drafts, mut seen) = (Vec::new(), FxHashSet::default());
        for ((row, copies), steps) in spans.into_iter().zip(shared) {
            let (upper, lower) = copies.split_at(steps);
            let is_far = |fork: &Link| self.is_worth_sharing(level, fork.depth + 1 - row.depths().start);
            let Some(fork) = upper.last().map(|copy| copy.end).filter(is_far) else {
                drafts.push(draft(Part::Whole, row, &copies));
                continue;
            };
            let [above, below] = split(row, fork);
            drafts.extend(seen.insert(fork.id).then(|| draft(Part::AboveFork, above, upper)));
            drafts.push(draft(Part::BelowFork, below, lower));
        }
        drafts
    }

    /// These rows, and all that are above them in their cells.
    async fn rows_up_to_cells(
        &self,
        level: usize,
        mut rows: Vec<SpanRow>,
    ) -> Result<FxHashMap<NodeId, SpanRow>> {
        let (mut known, mut asked) = (FxHashMap::default(), FxHashSet::default());
        while !rows.is_empty() {
            let mut keys = Vec::new();
            for row in rows {
                let root = self.stored.nearest(level + 1, &row.links);
                let in_cell = row.links.iter().filter(|&&link| Some(link) > root && asked.insert(link.id));
                keys.extend(in_cell.map(|&node| SpanKey { cell: root.map_or(0, |root| root.id), node }));
                known.insert(row.key.node.id, row);
            }
            rows = self.find_or_build(level, &keys).await?;
        }
        Ok(known)
    }

    /// `places` are in order. Damaged frames are left out.
    async fn read(&self, places: &[Place], section: fn(&Place) -> Extent) -> Result<Frames> {
        let read = async |places: &[Place]| {
            let (file, extents) = (places[0].file, places.iter().map(section).collect_vec());
            let _buffer =
                self.buffers.reserve(extents[0].through(extents[extents.len() - 1]).len.into()).await;
            // Copied, so that the gaps between them are freed.
            let verify = |frame: Bytes| unframe(&frame).is_some().then(|| Bytes::copy_from_slice(&frame));
            let read =
                self.tree.storage.store.read_frames(self.writer.files.folder.data(file), extents, verify);
            let frames = usable(&self.tree, read.await)?.unwrap_or_default();
            Ok(places.iter().map(|place| (file, section(place).start)).zip(frames).collect::<Frames>())
        };
        let requests = store::neighbours(places, JOB_GAP_BYTES, |place| (place.file, section(place)));
        stream::iter(requests.map(read).collect_vec()).buffer_unordered(READS_IN_FLIGHT).try_concat().await
    }
}

/// What `row` joins, in order, unless it meets a hole.
fn copies_in(row: &SpanRow, below: &FxHashMap<NodeId, SpanRow>) -> Option<Vec<SpanCopy>> {
    let (mut copies, mut next) = (Vec::new(), Some(&row.key.node));
    while next > row.links.last() {
        let part = below.get(&next?.id).filter(|part| part.place.is_some())?;
        copies.extend(part.copies().rev());
        next = part.links.last();
    }
    copies.reverse();
    Some(copies)
}

fn weight(copies: &[SpanCopy]) -> u64 {
    copies.iter().map(|copy| u64::from(copy.place.weight)).sum()
}

fn concatenate(places: &[Place], [heads, bodies]: &[Frames; 2]) -> Option<(Vec<NodeId>, Payloads)> {
    let bytes = places.iter().map(|place| place.weight as usize).sum();
    let (mut ids, mut payloads) = (Vec::new(), Payloads::with_capacity(0, bytes));
    for place in places {
        let head = SpanHead::decode(heads.get(&(place.file, place.head.start))?)?;
        let rows = head.rows(Some(bodies.get(&(place.file, place.body.start))?))?;
        ids.extend_from_slice(&rows.ids);
        payloads.extend_from(&rows.payloads, 0..rows.len());
    }
    Some((ids, payloads))
}
