//! Builds the lowest level from blocks, for as many stretches at a time as fit in memory.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, NodeId, Result, Rows};
use rustc_hash::FxHashSet;

use super::climb::{Climbed, UNKNOWN};
use super::copy::{Copies, Draft, Nodes};
use super::forks::Forks;
use super::gather::{Chunk, Order};
use super::stretches::{Above, Sizes, Stretch, join};
use super::{Job, even_parts};
use crate::format::span_row::SpanRow;
use crate::skiptree::{Link, STORED_LEVELS};

/// What a stretch takes for its plan and its rows, and a node for its id and its index.
const STRETCH_BYTES: u64 = 400;
const NODE_BYTES: u64 = 12;
/// One is encoded while the next is opened.
const BUCKETS_IN_FLIGHT: usize = 2;

/// Spans that follow one another in a stretch, and so can share a copy.
struct Path {
    rows: Vec<SpanRow>,
    /// Where its ids are among those of all the stretches.
    ids: Range<u32>,
    stretch: usize,
    is_old: bool,
}

/// The parent of a draft's first node, and where its ids are.
type Source = (Option<NodeId>, Range<u32>);

impl Job {
    pub(super) async fn build_lowest(&self, nodes: Vec<Link>) -> Result<()> {
        let stretches = self.stretches(nodes).await?;
        let room = self.memory.bytes() - (BUCKETS_IN_FLIGHT as u64 + 1) * self.bucket_bytes();
        // Where paths move, another part would read nearly all the blocks again. Payloads often compress better in
        // their buckets than in their blocks, and if they do not, a second pass over the bodies costs no more.
        let hope = |stretch: &Stretch| {
            bytes(stretch, stretch.sizes.compressed / if stretch.moved_ms.is_some() { 2 } else { 1 })
        };
        let mut pending = even_parts(stretches, room, hope);
        pending.reverse();
        while let Some(stretches) = pending.pop() {
            let (stored, work) = (self.stored, size_of_val(&stretches[..]));
            let arrange = move || {
                let mut stretches = join(stretches, stored);
                // Neighbours in a file must be in one bucket.
                stretches.sort_unstable_by_key(|stretch| (stretch.cell, stretch.end.id));
                Arc::new(stretches)
            };
            let stretches = self.runtime().compute(work, arrange).await;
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

    async fn copy_stretches(&self, stretches: &Arc<Vec<Stretch>>, room: u64) -> Result<()> {
        let total = |each: fn(Sizes) -> u32| {
            stretches.iter().map(|stretch| bytes(stretch, each(stretch.sizes))).sum::<u64>()
        };
        let (plain, largest) = (total(|sizes| sizes.plain), self.tree.storage.settings.largest_span_bytes);
        let is_compressed = plain > room;
        let guess = if is_compressed { total(|sizes| sizes.compressed).min(room) } else { plain };
        let _memory = self.memory.reserve(guess + plain.min(self.memory.bytes() - room)).await;

        // The payloads' memory is free until then.
        let (ids, spans) = self.cut(stretches, guess / 2).await?;
        let spans = self.unbuilt(0, spans, |span| (span.rows[0].key, span.is_old)).await?;
        let (paths, forks, drafts) = self.draft(&ids, stretches, spans).await;
        let alone = (stretches.len() == 1).then(|| drafts.clone());
        let limits = [room.saturating_sub(total(|_| 0)), guess + 2 * largest];
        let copies = match (self.copy_drafts(&ids, drafts, is_compressed, limits).await, alone) {
            (Err(error), Some(drafts)) if error.code == Code::TooLarge => {
                self.copy_by_halves(&ids, drafts).await?
            }
            (copies, _) => copies?,
        };
        // What could not be read gets no row, by which `verify` tells it from a hole.
        for (at, Path { mut rows, .. }) in paths.into_iter().enumerate() {
            if let Some(copies) = forks.copies(at, &copies) {
                rows.iter_mut().for_each(|row| row.use_copies(copies.iter().copied()));
                self.keep_rows(0, rows);
            }
        }
        Ok(())
    }

    /// The ids of the stretches, and their spans, each once and as a path of its own.
    async fn cut(&self, stretches: &Arc<Vec<Stretch>>, room: u64) -> Result<(Arc<Vec<NodeId>>, Vec<Path>)> {
        let (Climbed { ids, tops }, stretches, stored) =
            (self.climb(stretches, room).await?, stretches.clone(), self.stored);
        let work = size_of_val(&ids[..]);
        let cut = move || {
            let (mut spans, mut seen, root) = (Vec::new(), FxHashSet::default(), Above::default());
            let ends = stretches.iter().scan(0, |end, stretch| {
                *end += stretch.depths().len();
                Some((*end, stretch))
            });
            // Of stretches that overlap, the deepest comes first, so that its spans stay together.
            for (number, (end, stretch)) in
                ends.enumerate().sorted_by_key(|(_, (_, stretch))| !stretch.end.depth)
            {
                let (start, depths) = (end - stretch.depths().len(), stretch.depths());
                let above = stretch.top.map_or(Some(&root), |top| tops.get(&top.id));
                let Some(above) = above.filter(|_| !ids[start..end].contains(&UNKNOWN)) else { continue };
                for row in stretch.cut(&ids[start..end], above, stored) {
                    let index = |depth| start as u32 + depth - depths.start;
                    let ids = index(row.depths().start)..index(row.depths().end);
                    let is_old = above.is_old && !stretch.ends().contains(&row.key.node);
                    if seen.insert(row.key.node.id) {
                        spans.push(Path { rows: vec![row], ids, stretch: number, is_old });
                    }
                }
            }
            spans.sort_unstable_by_key(|span| span.ids.start);
            (Arc::new(ids), spans)
        };
        Ok(self.runtime().compute(work, cut).await)
    }

    /// Joins the spans into paths, and cuts those at their forks. A path ends with a span of the highest
    /// level, so that this can use its copy whole.
    async fn draft(
        &self,
        ids: &Arc<Vec<NodeId>>,
        stretches: &Arc<Vec<Stretch>>,
        spans: Vec<Path>,
    ) -> (Vec<Path>, Forks, Vec<Draft<Source>>) {
        let (ids, stretches, stored, work) =
            (ids.clone(), stretches.clone(), self.stored, size_of_val(&spans[..]));
        let draft = move || {
            let join = |mut path: Path, next: Path| {
                let is_open = !stored.reaches(STORED_LEVELS - 1, ids[path.ids.end as usize - 1]);
                if is_open && (path.stretch, path.ids.end) == (next.stretch, next.ids.start) {
                    path.rows.extend(next.rows);
                    return Ok(Path { ids: path.ids.start..next.ids.end, ..path });
                }
                Err((path, next))
            };
            let paths = spans.into_iter().coalesce(join).collect_vec();
            let steps = paths.iter().map(|path| &ids[path.ids.start as usize..path.ids.end as usize]);
            let forks = Forks::of(&steps.collect_vec(), (stored, 0), |_, steps| steps);
            let draft = |(number, (path, steps)): (usize, &(usize, Range<usize>))| {
                let Path { rows, ids: at, stretch, .. } = &paths[*path];
                let (links, node_bytes) = (&rows[0].links, stretches[*stretch].sizes.plain as usize);
                let whole = Draft {
                    number,
                    cell: stored.nearest(1, links).map(|root| root.id),
                    depths: rows[0].depths().start..rows[rows.len() - 1].depths().end,
                    weight: (at.len() * (node_bytes + Rows::ROW_BYTES)) as u64,
                    source: (links.last().map(|top| top.id), at.clone()),
                };
                part_of(&whole, steps.clone(), &ids)
            };
            let drafts = forks.parts.iter().enumerate().map(draft).collect();
            (paths, forks, drafts)
        };
        self.runtime().compute(work, draft).await
    }

    /// For a stretch whose payloads do not fit in memory together.
    async fn copy_by_halves(&self, ids: &Arc<Vec<NodeId>>, mut drafts: Vec<Draft<Source>>) -> Result<Copies> {
        let room = 2 * self.tree.storage.settings.largest_span_bytes;
        let mut copies: Copies = drafts.iter().map(|draft| (draft.number, Vec::new())).collect();
        while let Some(draft) = drafts.pop() {
            let nodes = draft.depths.len();
            match self.copy_drafts(ids, vec![draft.clone()], false, [room; 2]).await {
                Err(error) if error.code == Code::TooLarge => {
                    let halves = [nodes / 2..nodes, 0..nodes / 2].into_iter().filter(|_| nodes > 1);
                    drafts.extend(halves.map(|half| part_of(&draft, half, ids)));
                }
                copied => match copied?.remove(&draft.number) {
                    Some(more) => drop(copies.entry(draft.number).and_modify(|all| all.extend(more))),
                    None => drop(copies.remove(&draft.number)),
                },
            }
        }
        Ok(copies)
    }

    async fn copy_drafts(
        &self,
        ids: &Arc<Vec<NodeId>>,
        drafts: Vec<Draft<Source>>,
        is_compressed: bool,
        [kept_bytes, room]: [u64; 2],
    ) -> Result<Copies> {
        let weight = |draft: &Draft<_>| draft.weight + NODE_BYTES * draft.depths.len() as u64;
        let (mut buckets, mut copies) = (even_parts(drafts, self.bucket_bytes(), weight), Copies::default());
        let copy = async |(drafts, chunks): (Vec<Draft<Source>>, Vec<Chunk>)| {
            let indexes = drafts[0].source.1.start..drafts[drafts.len() - 1].source.1.end;
            let (ids, bucket) = (ids.clone(), self.open_bucket(chunks, indexes).await);
            let nodes = move |(parent, at): &Source| {
                let ids = ids[at.start as usize..at.end as usize].to_vec();
                Some(Nodes { parent: *parent, ids, payloads: bucket.payloads(at)? })
            };
            self.copy(0, drafts, nodes).await
        };
        while !buckets.is_empty() {
            let indexes =
                buckets.iter().map(|drafts| drafts.iter().map(|draft| draft.source.1.clone()).collect());
            let order =
                Order { ids: ids.clone(), buckets: indexes.collect(), is_compressed, kept_bytes, room };
            let gathered = self.gather(order).await?;
            let made = buckets.drain(..gathered.len()).zip(gathered).map(&copy).collect_vec();
            copies.extend(stream::iter(made).buffer_unordered(BUCKETS_IN_FLIGHT).try_concat().await?);
        }
        Ok(copies)
    }
}

/// A guess at the memory that copying it takes, if a node's payload takes `each`.
fn bytes(stretch: &Stretch, each: u32) -> u64 {
    let nodes = stretch.depths().len() as u64;
    let payloads = nodes * u64::from(each);
    STRETCH_BYTES * stretch.ends().count() as u64 + nodes * NODE_BYTES + payloads + payloads / 8
}

fn part_of(whole: &Draft<Source>, nodes: Range<usize>, ids: &[NodeId]) -> Draft<Source> {
    let from = |start: u32| start + nodes.start as u32..start + nodes.end as u32;
    let at = from(whole.source.1.start);
    let parent = if nodes.start == 0 { whole.source.0 } else { Some(ids[at.start as usize - 1]) };
    let weight = whole.weight * nodes.len() as u64 / whole.depths.len() as u64;
    Draft { depths: from(whole.depths.start), weight, source: (parent, at), ..*whole }
}
