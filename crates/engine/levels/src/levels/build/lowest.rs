//! Builds the lowest level from blocks, for as many stretches at a time as fit in memory.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rootline_protocol::{Code, NodeId, Result, Rows};
use rustc_hash::FxHashSet;

use super::climb::{Climbed, UNKNOWN};
use super::copy::{Copies, Draft, Nodes};
use super::exchange::{Expected, Received};
use super::forks::Forks;
use super::gather::{Gathered, too_large};
use super::stretches::{Above, Stretch, join};
use super::weights::Weights;
use super::{Job, even_parts};
use crate::format::span_row::SpanRow;
use crate::skiptree::{Link, STORED_LEVELS};

/// What a stretch takes for its plan and its rows, and a node for its id and its place.
const STRETCH_BYTES: u64 = 400;
const NODE_BYTES: u64 = 16;
/// However little memory there is, a copy may be one part in this many of the largest.
const LEAST_COPY_SHARE: u64 = 4;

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

#[derive(Clone, Copy, PartialEq)]
enum Sizing {
    /// From the stretches' last blocks. If that is far too low, the attempt ends with `too_large`.
    Guessed,
    Measured,
}

impl Job {
    pub(super) async fn build_lowest(&self, nodes: Vec<Link>) -> Result<()> {
        for stretches in even_parts(self.stretches(nodes).await?, self.room(), Stretch::plain_bytes) {
            let (stored, work) = (self.stored, size_of_val(&stretches[..]));
            let is_pruned = self.tree.is_pruned_copy();
            let arrange = move || Arc::new(join(stretches, stored, is_pruned));
            self.copy_arranged(&self.runtime().compute(work, arrange).await, None).await?;
        }
        Ok(())
    }

    pub(super) async fn copy_arranged(
        &self,
        stretches: &Arc<Vec<Stretch>>,
        delivery: Option<Expected>,
    ) -> Result<()> {
        match self.copy_stretches(stretches, delivery, Sizing::Guessed).await {
            Err(error) if error.code == Code::TooLarge => {
                self.copy_stretches(stretches, None, Sizing::Measured).await
            }
            copied => copied,
        }
    }

    /// For the nodes that are gathered together. The rest is for [`Self::allowed`].
    pub(super) fn room(&self) -> u64 {
        self.memory.held.bytes() / 4 * 3
    }

    /// What nodes may weigh that were guessed to weigh so much.
    fn allowed(&self, guess: u64) -> u64 {
        guess + guess.min(self.memory.bucket_bytes() / 2).max(guess / 4) + self.heavy_bytes()
    }

    /// The most that is encoded in one piece, unless it is one node.
    fn draft_bytes(&self) -> u64 {
        self.memory.bucket_bytes().max(self.tree.storage.settings.largest_span_bytes / LEAST_COPY_SHARE)
    }

    async fn copy_stretches(
        &self,
        stretches: &Arc<Vec<Stretch>>,
        delivery: Option<Expected>,
        sizing: Sizing,
    ) -> Result<()> {
        let is_long = |stretch: &Stretch| stretch.plain_bytes() > self.draft_bytes();
        let sizing = if stretches.iter().any(is_long) { Sizing::Measured } else { sizing };
        let delivery = delivery.filter(|_| sizing == Sizing::Guessed);
        let delivered = delivery.as_ref().map_or(0, |expected| expected.delivery.bytes);
        let mut room = stretches.iter().map(Stretch::plain_bytes).sum::<u64>().max(delivered);
        if sizing == Sizing::Measured {
            room = self.room().min(room + 2 * self.draft_bytes());
        }
        let _memory = self.memory.held.reserve(self.allowed(room)).await;
        let Received { climbed, payloads } = match delivery {
            Some(delivery) => self.open_delivery(delivery).await?,
            None => Received::default(),
        };

        // The payloads' memory is free until then.
        let climbed = self.climb(stretches, climbed, (room - delivered) / 2).await?;
        let (ids, spans) = self.cut(stretches, climbed).await;
        let spans = self.unbuilt(0, spans, |span| (span.rows[0].key, span.is_old)).await?;
        let weights = match sizing {
            Sizing::Guessed => None,
            Sizing::Measured => {
                Some(Arc::new(self.weigh(&ids, spans.iter().map(|span| span.ids.clone()).collect()).await?))
            }
        };
        let (paths, forks, drafts) = self.draft(&ids, stretches, spans, weights.clone()).await;
        let copies = match weights {
            None => self.copy_drafts(&ids, drafts, payloads).await?,
            Some(weights) => self.copy_in_pieces(&ids, drafts, weights, room).await?,
        };
        // What could not be read gets no row, by which `verify` tells it from a hole.
        for (at, Path { mut rows, .. }) in paths.into_iter().enumerate() {
            // guard unreadable-is-no-hole: `.copies(at, &copies)` -> `$.or(Some(Vec::new()))`
            if let Some(copies) = forks.copies(at, &copies) {
                rows.iter_mut().for_each(|row| row.use_copies(&copies));
                self.keep_rows(0, rows);
            } else {
                self.put_off(0, rows.iter().map(|row| row.key.node));
            }
        }
        Ok(())
    }

    /// The ids of the stretches, and their spans, each once and as a path of its own.
    async fn cut(&self, stretches: &Arc<Vec<Stretch>>, climbed: Climbed) -> (Arc<Vec<NodeId>>, Vec<Path>) {
        let (Climbed { ids, tops }, stretches, stored) = (climbed, stretches.clone(), self.stored);
        let work = size_of_val(&ids[..]);
        let cut = move || {
            let (mut spans, mut seen, root) = (Vec::new(), FxHashSet::default(), Above::default());
            let mut hidden = Vec::new();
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
                let Some(above) = above.filter(|_| !ids[start..end].contains(&UNKNOWN)) else {
                    hidden.extend(stretch.ends().copied());
                    continue;
                };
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
            (Arc::new(ids), spans, hidden)
        };
        let (ids, spans, hidden) = self.runtime().compute(work, cut).await;
        self.put_off(0, hidden);
        (ids, spans)
    }

    /// Joins the spans into paths, and cuts those at their forks. A path ends with a span of the highest
    /// level, so that this can use its copy whole.
    async fn draft(
        &self,
        ids: &Arc<Vec<NodeId>>,
        stretches: &Arc<Vec<Stretch>>,
        spans: Vec<Path>,
        weights: Option<Arc<Weights>>,
    ) -> (Vec<Path>, Forks, Vec<Draft<Source>>) {
        let (ids, stretches, stored, work) =
            (ids.clone(), stretches.clone(), self.stored, size_of_val(&spans[..]));
        let worth = self.worth_sharing(0);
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
            let weight = |path: usize, steps: Range<usize>| {
                let Path { ids, stretch, .. } = &paths[path];
                let guess = steps.len() * (stretches[*stretch].node_bytes as usize + Rows::ROW_BYTES);
                let indexes = ids.start + steps.start as u32..ids.start + steps.end as u32;
                weights.as_ref().map_or(guess as u64, |weights| weights.of(indexes))
            };
            let depth = |path: usize, steps: usize| paths[path].rows[0].depths().start + steps as u32;
            let forks = Forks::of(&steps.collect_vec(), worth, depth, |path, steps| weight(path, 0..steps));
            let draft = |(number, (path, steps)): (usize, &(usize, Range<usize>))| {
                let Path { rows, ids: at, .. } = &paths[*path];
                let whole = Draft {
                    number,
                    cell: stored.nearest(1, &rows[0].links).map(|root| root.id),
                    depths: depth(*path, 0)..depth(*path, at.len()),
                    weight: 0,
                    source: (rows[0].links.last().map(|top| top.id), at.clone()),
                };
                let indexes = at.start + steps.start as u32..at.start + steps.end as u32;
                part_of(&whole, indexes, weight(*path, steps.clone()), &ids)
            };
            let drafts = forks.parts.iter().enumerate().map(draft).collect();
            (paths, forks, drafts)
        };
        self.runtime().compute(work, draft).await
    }

    /// For drafts that may be of any size.
    async fn copy_in_pieces(
        &self,
        ids: &Arc<Vec<NodeId>>,
        drafts: Vec<Draft<Source>>,
        weights: Arc<Weights>,
        room: u64,
    ) -> Result<Copies> {
        let (largest, all) = (self.tree.storage.settings.largest_span_bytes, ids.clone());
        let most = largest.min(self.draft_bytes());
        let cut = move || {
            let (mut pieces, mut of_drafts) = (Vec::new(), Vec::new());
            for draft in drafts {
                let first = pieces.len();
                for at in weights.cut(draft.source.1.clone(), most, largest) {
                    let piece = part_of(&draft, at.clone(), weights.of(at), &all);
                    pieces.push(Draft { number: pieces.len(), ..piece });
                }
                of_drafts.push((draft.number, first..pieces.len()));
            }
            (pieces, of_drafts)
        };
        let (pieces, of_drafts) = self.runtime().compute(size_of_val(&ids[..]), cut).await;
        let mut copies = Copies::default();
        for pieces in even_parts(pieces, room, |piece| piece.weight) {
            copies.extend(self.copy_drafts(ids, pieces, Gathered::default()).await?);
        }
        let join = |(draft, pieces): (usize, Range<usize>)| {
            Some((draft, pieces.map(|piece| copies.remove(&piece)).collect::<Option<Vec<_>>>()?.concat()))
        };
        Ok(of_drafts.into_iter().filter_map(join).collect())
    }

    /// Ends with `too_large` if they weigh much more than they say.
    async fn copy_drafts(
        &self,
        ids: &Arc<Vec<NodeId>>,
        mut drafts: Vec<Draft<Source>>,
        received: Gathered,
    ) -> Result<Copies> {
        let indexes = drafts.iter().map(|draft| draft.source.1.clone()).collect();
        let said = drafts.iter().map(|draft| draft.weight);
        let heaviest = self.allowed(said.clone().fold(self.draft_bytes(), u64::max));
        let gathered = self.gather(ids, indexes, self.allowed(said.sum()), received).await?;
        let weigh = move || {
            drafts.iter_mut().for_each(|draft| draft.weight = gathered.weight(&draft.source.1));
            (drafts, gathered)
        };
        let (ids, (drafts, gathered)) = (ids.clone(), self.runtime().compute(ids.len(), weigh).await);
        if drafts.iter().any(|draft| draft.weight > heaviest) {
            return Err(too_large());
        }
        let nodes = move |(parent, at): &Source| {
            let ids = ids[at.start as usize..at.end as usize].to_vec();
            Some(Nodes { parent: *parent, ids, payloads: gathered.payloads(at)? })
        };
        self.copy(0, drafts, nodes).await
    }
}

impl Stretch {
    /// A guess at the memory that copying it takes.
    pub fn plain_bytes(&self) -> u64 {
        let nodes = self.depths().len() as u64 * (NODE_BYTES + u64::from(self.node_bytes));
        STRETCH_BYTES * self.ends().count() as u64 + nodes
    }
}

/// Its nodes at these indexes.
fn part_of(whole: &Draft<Source>, at: Range<u32>, weight: u64, ids: &[NodeId]) -> Draft<Source> {
    let (above, depth) = (at.start - whole.source.1.start, whole.depths.start);
    let parent = if above == 0 { whole.source.0 } else { Some(ids[at.start as usize - 1]) };
    let depths = depth + above..depth + above + at.len() as u32;
    Draft { depths, weight, source: (parent, at), ..*whole }
}
