//! Builds a level from the one below: each span joins the spans of one path through one cell.
//!
//! A row lists the copies of the spans that it joins. Only if those are many and short are they copied into
//! one. If that would be too large or repeat large events, their heads and keys alone are, so that a query for rare kinds still makes one read.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Keys, NodeId, Payloads, Result};
use rustc_hash::{FxHashMap, FxHashSet};

use super::copy::{Copies, Draft, Nodes};
use super::forks::Forks;
use super::{Job, USUAL_NODE_BYTES, even_parts};
use crate::base::wire::unframe;
use crate::format::file::Extent;
use crate::format::span::{self, KeyFrames, SpanHead};
use crate::format::span_file;
use crate::format::span_row::{Place, SpanCopy, SpanRow};
use crate::levels::usable;
use crate::skiptree::{Link, SpanKey};
use crate::store::{self, JOB_GAP_BYTES};

/// Spans are built in the order of their cells, as files hold them, so small parts read no byte twice.
const PARTS_IN_FLIGHT: usize = 2;
/// Nodes of up to this many times the usual size make no copy heavy, however many they are.
const LIGHT_NODES: u64 = 4;
const READS_IN_FLIGHT: usize = 128;
/// A row that would list more is a hole.
pub const MOST_COPIES: usize = 1024;

type Frames = FxHashMap<Place, Bytes>;

impl Job {
    /// The rows of these nodes in the level below.
    pub(super) async fn ends(&self, level: usize, nodes: Vec<Link>) -> Result<Vec<SpanRow>> {
        let keys = nodes.into_iter().map(|node| SpanKey { cell: node.id, node }).sorted_unstable().dedup();
        let keys = keys.collect_vec();
        let ends = self.find_or_build(level - 1, &keys).await?;
        let found: FxHashSet<_> = ends.iter().map(|end| end.key.node).collect();
        self.put_off(level, keys.iter().map(|key| key.node).filter(|node| !found.contains(node)));
        Ok(ends)
    }

    /// Builds the spans that end with these of the level below.
    pub(super) async fn build_upper(&self, level: usize, ends: Vec<SpanRow>) -> Result<()> {
        let stored = self.stored;
        let lift = |end: SpanRow| {
            let (key, links) =
                (stored.key(level, end.key.node, &end.links), stored.links(level, &end.links, &[]));
            (SpanRow::hole(key, links), end)
        };
        let ends = ends.into_iter().map(lift).collect();
        let mut spans = self.unbuilt(level, ends, |(row, _)| (row.key, false)).await?;
        // The lineages of a hot cell keep to their streams, and not to their depths.
        spans.sort_unstable_by_key(|(row, _)| (row.links.last().map(|top| top.id), row.key.node.id));

        let room = self.memory.bucket_bytes();
        let parts = even_parts(spans, room, |(row, _)| row.depths().len() as u64 * USUAL_NODE_BYTES);
        let joins = parts.into_iter().map(|part| self.join(level, part, room)).collect_vec();
        stream::iter(joins).buffer_unordered(PARTS_IN_FLIGHT).try_collect().await
    }

    /// Each span comes with the last of those that it joins.
    async fn join(&self, level: usize, spans: Vec<(SpanRow, SpanRow)>, room: u64) -> Result<()> {
        let (mut rows, ends): (Vec<_>, Vec<_>) = spans.into_iter().unzip();
        let below = self.rows_up_to_cells(level - 1, ends).await?;
        rows.retain_mut(|row| {
            let Some(parts) = parts_of(row, &below) else { return !self.put_off(level, [row.key.node]) };
            row.use_copies(parts.into_iter().flat_map(|part| &part.copies));
            if row.copies.len() > MOST_COPIES {
                row.copies.clear();
            }
            true
        });
        drop(below);
        // In a pruned tree, a short span may list as many copies as a usual one.
        let least_nodes = usize::from(self.tree.is_pruned_copy()) << self.stored.numbers[level];
        // The first and the last are cut short by the span's own ends.
        let is_scattered = |row: &&mut SpanRow| match &row.copies[..] {
            [first, inner @ .., last] if !inner.is_empty() => {
                let nodes = least_nodes.max((last.used.start - first.used.end) as usize);
                !self.is_long_enough(level, nodes / inner.len())
            }
            _ => false,
        };
        // Other branches may list a heavy copy too, so it stays where it is.
        let is_light = |copy: &SpanCopy| {
            u64::from(copy.weight)
                <= self.heavy_bytes() + LIGHT_NODES * USUAL_NODE_BYTES * copy.held.len() as u64
        };
        let largest = self.tree.storage.settings.largest_span_bytes;
        let is_small = |row: &&mut SpanRow| {
            row.copies.iter().all(is_light)
                && weight(&row.copies) <= largest
                && held_weight(&row.copies) <= largest.max(2 * room)
        };
        let (small, large) = rows.iter_mut().filter(is_scattered).partition(is_small);
        self.copy_together(level, small, room).await?;
        self.copy_heads_together(level, large).await?;
        self.keep_rows(level, rows);
        Ok(())
    }

    /// A row whose parts cannot be read goes on listing them.
    async fn copy_together(&self, level: usize, mut rows: Vec<&mut SpanRow>, room: u64) -> Result<()> {
        let step = |copy: &SpanCopy| (copy.last_id, copy.used.start, copy.used.end);
        let steps = rows.iter().map(|row| row.copies.iter().map(step).collect_vec()).collect_vec();
        let depth = |path: usize, steps: usize| {
            rows[path].copies.get(steps).map_or(rows[path].depths().end, |copy| copy.used.start)
        };
        let bytes = |path: usize, steps: usize| weight(&rows[path].copies[..steps]);
        let steps = steps.iter().map(Vec::as_slice).collect_vec();
        let forks = Forks::of(&steps, self.worth_sharing(level), depth, bytes);
        let draft = |(number, (path, steps)): (usize, &(usize, Range<usize>))| {
            let source = rows[*path].copies[steps.clone()].to_vec();
            let cell = self.stored.nearest(level + 1, &rows[*path].links).map(|root| root.id);
            let depths = source[0].used.start..source[source.len() - 1].used.end;
            Draft { number, cell, depths, weight: held_weight(&source), source }
        };
        let held = |draft: &Draft<Vec<SpanCopy>>| draft.weight;
        let mut copies = Copies::default();
        for drafts in even_parts(forks.parts.iter().enumerate().map(draft).collect(), 2 * room, held) {
            let _memory = self.memory.held.reserve(drafts.iter().map(held).sum()).await;
            let places = drafts.iter().flat_map(|draft| &draft.source).flat_map(SpanCopy::places);
            let frames = self.read(places.collect()).await?;
            copies.extend(self.copy(level, drafts, move |parts| concatenate(parts, &frames)).await?);
        }
        for (at, row) in rows.iter_mut().enumerate() {
            forks.copies(at, &copies).into_iter().for_each(|copies| row.use_copies(&copies));
        }
        Ok(())
    }

    async fn copy_heads_together(&self, level: usize, mut rows: Vec<&mut SpanRow>) -> Result<()> {
        let front = |copy: &SpanCopy| copy.places().filter(|&place| place != copy.body).collect_vec();
        let bytes =
            |(_, copy): &(usize, SpanCopy)| front(copy).iter().map(|at| u64::from(at.extent.len)).sum();
        let (mut seen, mut moved, number) =
            (FxHashSet::default(), FxHashMap::default(), self.stored.numbers[level]);
        let copies = rows
            .iter()
            .enumerate()
            .flat_map(|(at, row)| row.copies.iter().map(move |copy| (at, copy.clone())));
        let copies = copies.filter(|(_, copy)| seen.insert(copy.head)).collect();
        for copies in even_parts(copies, self.tree.storage.settings.file_bytes as u64, bytes) {
            let _memory = self.memory.held.reserve(2 * copies.iter().map(bytes).sum::<u64>()).await;
            let read = self.read(copies.iter().flat_map(|(_, copy)| front(copy)).collect()).await?;
            let encode = move |file| {
                let found = copies.into_iter().filter_map(|(row, SpanCopy { head, keys, .. })| {
                    let frame = |extent: Extent| match extent.len {
                        0 => Some(Bytes::new()),
                        _ => read.get(&Place { extent, ..head }).cloned(),
                    };
                    let keys = KeyFrames { of_digest: frame(keys.of_digest)?, all: frame(keys.all)? };
                    Some((head, (row, span::Frames { head: frame(head.extent)?, keys, body: Bytes::new() })))
                });
                let (heads, frames): (Vec<_>, Vec<_>) = found.unzip();
                let (extents, bytes) = span_file::encode(number, &frames);
                let places = extents.into_iter().map(|at| (Place { file, extent: at.head }, at.keys));
                (heads.into_iter().zip(places).collect_vec(), bytes)
            };
            moved.extend(self.write_spans(level, 0, encode).await?);
        }
        for copy in rows.iter_mut().flat_map(|row| &mut row.copies) {
            (copy.head, copy.keys) = moved.get(&copy.head).copied().unwrap_or((copy.head, copy.keys));
        }
        Ok(())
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

    /// Damaged frames are left out.
    pub(super) async fn read(&self, mut places: Vec<Place>) -> Result<Frames> {
        places.sort_unstable();
        places.dedup();
        let read = async |places: &[Place]| {
            let (file, extents) = (places[0].file, places.iter().map(|place| place.extent).collect_vec());
            let _buffer =
                self.memory.buffers.reserve(extents[0].through(extents[extents.len() - 1]).len.into()).await;
            // Copied, so that the gaps between them are freed.
            let verify = |frame: Bytes| unframe(&frame).is_some().then(|| Bytes::copy_from_slice(&frame));
            let read =
                self.tree.storage.store.read_frames(self.writer.files.folder.data(file), extents, verify);
            let frames = usable(&self.tree, read.await)?.unwrap_or_default();
            Ok(places.iter().copied().zip(frames).collect::<Frames>())
        };
        let requests = store::neighbours(&places, JOB_GAP_BYTES, |place| (place.file, place.extent));
        stream::iter(requests.map(read).collect_vec()).buffer_unordered(READS_IN_FLIGHT).try_concat().await
    }
}

/// The rows `below` that make up `span`, in order, if they are all there.
pub fn parts_of<'a>(span: &SpanRow, below: &'a FxHashMap<NodeId, SpanRow>) -> Option<Vec<&'a SpanRow>> {
    let (mut parts, mut next) = (Vec::new(), Some(span.key.node));
    while next > span.links.last().copied() {
        let part = below.get(&next?.id).filter(|part| part.links.last().copied() < next)?;
        next = part.links.last().copied();
        parts.push(part);
    }
    parts.reverse();
    Some(parts)
}

/// A guess, since the nodes of a copy may differ in size.
fn weight(copies: &[SpanCopy]) -> u64 {
    copies.iter().map(SpanCopy::used_weight).sum()
}

/// Of all that is decoded to get their nodes.
fn held_weight(copies: &[SpanCopy]) -> u64 {
    copies.iter().map(|copy| u64::from(copy.weight)).sum()
}

fn concatenate(parts: &[SpanCopy], frames: &Frames) -> Option<Nodes> {
    let payloads = Payloads::with_capacity(0, weight(parts) as usize);
    let mut nodes = Nodes { parent: None, ids: Vec::new(), payloads };
    for copy @ SpanCopy { used, held, head, body, .. } in parts {
        let head = SpanHead::decode(frames.get(head)?).filter(|head| head.depths() == *held)?;
        let keys = copy.keys(Keys::All).map_or(Some(None), |keys| frames.get(&keys).map(Some))?;
        let rows = head.all_rows(frames.get(body)?, keys)?;
        let used = (used.start - held.start) as usize..(used.end - held.start) as usize;
        if nodes.ids.is_empty() {
            nodes.parent = used.start.checked_sub(1).map_or(head.parent, |above| Some(rows.ids[above]));
        }
        nodes.ids.extend_from_slice(&rows.ids[used.clone()]);
        nodes.payloads.extend_from(&rows.payloads, used);
    }
    Some(nodes)
}
