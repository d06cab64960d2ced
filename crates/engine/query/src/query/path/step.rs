//! A step of a reply: the depths that are read together and become one part. Its size is bounded, unless it
//! is one span or one node.

use std::ops::Range;
use std::sync::Arc;

use rootline_protocol::{NodeId, Rows};
use smallvec::SmallVec;

use super::Question;
use crate::catalog::Tree;
use crate::query::block::StoredBlock;
use crate::query::piece::{Nodes, Piece};
use crate::runs::read::PagePlace;
use crate::runs::span::Span;
use crate::skiptree::{IdRuns, Link, STORED_LEVELS};

/// A step's blocks decode to about this many times the usual block...
const STEP_BLOCKS: usize = 16;
/// ...and are no more than this many, since each may take a read.
const STEP_STAYS: usize = 256;
/// The shortest steps that relatives share are an eighth of the shortest spans.
const LEVELS_BELOW_SPANS: u32 = 3;

#[derive(Clone)]
pub struct Step {
    pub depths: Range<u32>,
    pub source: Source,
}

#[derive(Clone)]
pub enum Source {
    /// It was in the cache when the step was made.
    Segment {
        last: NodeId,
        bytes: usize,
    },
    Span(Arc<Span>),
    Stays {
        stays: Arc<[Stay]>,
        /// About the size of their blocks, decoded.
        bytes: usize,
    },
    Pages {
        chains: Arc<[Chain]>,
        /// About the size of their pages, decoded.
        bytes: usize,
    },
    /// Proven, but forgotten to save memory. It stands for steps that took `bytes`.
    Forgotten {
        bytes: usize,
    },
}

/// The path's nodes in one block.
pub struct Stay {
    pub depth: u32,
    pub ids: IdRuns,
}

impl Stay {
    pub fn last_id(&self) -> NodeId {
        self.ids.0[self.ids.0.len() - 1].end - 1
    }
}

/// The path's nodes in one page of a run. It has no ids, since those would be most of a plan's memory.
pub struct Chain {
    pub depths: Range<u32>,
    pub page: PagePlace,
    /// Of its first node.
    pub position: usize,
    pub last_id: NodeId,
}

/// The lowest level whose nodes end a step.
pub fn lowest_cut(tree: &Tree) -> u32 {
    tree.stored_levels().numbers[0].saturating_sub(LEVELS_BELOW_SPANS)
}

/// From the end up, the depth after each node of a stay or a page that is higher than all of those below it but the last.
/// In pages, also after each node that is high enough to end a cell.
fn cuts(tree: &Tree, pieces: &[Piece]) -> Vec<u32> {
    let (mut cuts, mut lowest, end) =
        (Vec::new(), lowest_cut(tree), pieces.last().map(|last| last.depths.end));
    let top_level = tree.stored_levels().numbers[STORED_LEVELS - 1];
    for piece in pieces.iter().rev() {
        let (depths, is_past_a_top) = (&piece.depths, lowest > top_level);
        let mut cut = |(id, depth): (NodeId, u32), at_most: u32| {
            let level = tree.levels().of(id);
            if level >= lowest.min(at_most) && Some(depth + 1) != end {
                cuts.push(depth + 1);
                lowest = lowest.max(level + 1);
            }
        };
        if let Nodes::Stay { depth, ids, .. } = &piece.nodes {
            let ids = ids.slice(depths.start - depth..depths.end - depth);
            ids.0
                .iter()
                .cloned()
                .flatten()
                .rev()
                .zip(depths.clone().rev())
                .for_each(|node| cut(node, u32::MAX));
        } else if let Some((page, positions)) = piece.in_page() {
            // A top is always the last of its chain.
            let nodes = page.page.outline.ids[positions].iter().copied().rev().zip(depths.clone().rev());
            nodes.take(if is_past_a_top { 1 } else { usize::MAX }).for_each(|node| cut(node, top_level));
        }
    }
    cuts
}

impl Step {
    /// Cuts pieces that are in order into steps. Stays are cut at the links of the last node's tower, so that its
    /// relatives have the same steps.
    pub fn of_pieces(question: &Question, pieces: Vec<Piece>) -> Vec<Step> {
        let (tree, wants) = (&question.tree, question.selector.wants());
        let block_bytes = tree.storage.settings.block_bytes;
        let (mut steps, mut stays, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut chains = Vec::<Chain>::new();
        let cuts = cuts(tree, &pieces);
        let cuts = cuts.iter().rev().copied();
        let cut = |mut piece: Piece| {
            let mut pieces = SmallVec::<[Piece; 1]>::new();
            for cut in cuts.clone().filter(|_| !matches!(piece.nodes, Nodes::Span(_))) {
                if piece.depths.start < cut && cut < piece.depths.end {
                    pieces.push(Piece { depths: piece.depths.start..cut, nodes: piece.nodes.clone() });
                    piece.depths.start = cut;
                }
            }
            pieces.push(piece);
            pieces
        };
        let mut pieces = pieces.into_iter().flat_map(cut).peekable();
        while let Some(piece) = pieces.next() {
            let is_cut = cuts.clone().any(|cut| cut == piece.depths.end);
            if let Some((page, positions)) = piece.in_page() {
                let is_new = chains.last().is_none_or(|last| last.page.address != page.place.address);
                bytes += if is_new { page.place.bytes } else { 0 };
                let (position, last_id) = (positions.start, page.page.outline.ids[positions.end - 1]);
                chains.push(Chain { depths: piece.depths.clone(), page: page.place, position, last_id });
                let page_follows = matches!(pieces.peek(), Some(Piece { nodes: Nodes::Page { .. }, .. }));
                if !page_follows || is_cut || bytes >= STEP_BLOCKS * block_bytes {
                    let depths = chains[0].depths.start..piece.depths.end;
                    let source = Source::Pages {
                        chains: chains.drain(..).collect(),
                        bytes: std::mem::take(&mut bytes),
                    };
                    steps.push(Step { depths, source });
                }
                continue;
            }
            let Piece { depths, nodes } = piece;
            let (depth, ids, node_bytes) = match nodes {
                Nodes::Stay { depth, ids, node_bytes, .. } => (depth, ids, node_bytes as usize),
                Nodes::Span(span) => {
                    let cut = question.queries.forks.cut(question, &span, depths).into_iter();
                    steps.extend(cut.map(|depths| Step { depths, source: Source::Span(span.clone()) }));
                    continue;
                }
                Nodes::Page { .. } => unreachable!("it is in a page"),
                Nodes::Chain(_) => unreachable!("only a union keeps those"),
            };
            let ids = ids.slice(depths.start - depth..depths.end - depth);
            let head = ids.iter().next().and_then(|id| tree.storage.cached_head(tree.id, id));
            // Only a block of one node is larger than `block_bytes`.
            bytes += head.map_or(block_bytes.max(node_bytes), |head| {
                StoredBlock::decoded_bytes(&head, wants).max(head.contents.byte_len())
            });
            stays.push(Stay { depth: depths.start, ids });
            let stay_follows = matches!(pieces.peek(), Some(Piece { nodes: Nodes::Stay { .. }, .. }));
            if !stay_follows || is_cut || bytes >= STEP_BLOCKS * block_bytes || stays.len() >= STEP_STAYS {
                let depths = stays[0].depth..depths.end;
                let source =
                    Source::Stays { stays: stays.drain(..).collect(), bytes: std::mem::take(&mut bytes) };
                steps.push(Step { depths, source });
            }
        }
        steps
    }

    /// Its last node, if that takes no decoding.
    pub fn last(&self) -> Option<Link> {
        let id = match &self.source {
            Source::Segment { last, .. } => *last,
            Source::Span(span) if span.head.depths().end == self.depths.end => span.name.id,
            Source::Stays { stays, .. } => stays.last()?.last_id(),
            Source::Pages { chains, .. } => chains.last()?.last_id,
            Source::Span(_) | Source::Forgotten { .. } => return None,
        };
        Some(Link { depth: self.depths.end - 1, id })
    }

    /// About the most that its rows take.
    pub fn decoded_bytes(&self) -> usize {
        let rows = Rows::ROW_BYTES * self.depths.len();
        match &self.source {
            Source::Span(span) => span.head.contents.bytes + Rows::ROW_BYTES * span.head.depths().len(),
            Source::Segment { bytes, .. }
            | Source::Stays { bytes, .. }
            | Source::Pages { bytes, .. }
            | Source::Forgotten { bytes } => rows + bytes,
        }
    }

    /// What keeping it keeps in memory.
    pub fn memory_bytes(&self) -> usize {
        let stay_bytes = |stay: &Stay| size_of::<Stay>() + size_of_val(&stay.ids.0[..]);
        size_of::<Step>()
            + match &self.source {
                Source::Span(span) => span.head.memory_bytes(),
                Source::Stays { stays, .. } => stays.iter().map(stay_bytes).sum(),
                Source::Pages { chains, .. } => size_of_val(&chains[..]),
                Source::Segment { .. } | Source::Forgotten { .. } => 0,
            }
    }

    /// Adds only this step's depths to `steps`. Neighbours are joined until they stand for `most_bytes`.
    pub fn forget_into(self, steps: &mut Vec<Step>, most_bytes: usize) {
        let more = match self.source {
            Source::Segment { bytes, .. } | Source::Forgotten { bytes } => bytes,
            _ => self.memory_bytes(),
        };
        match steps.last_mut() {
            Some(Step { depths, source: Source::Forgotten { bytes } })
                if *bytes + more <= most_bytes
                    && (depths.start == self.depths.end || depths.end == self.depths.start) =>
            {
                *depths = depths.start.min(self.depths.start)..depths.end.max(self.depths.end);
                *bytes += more;
            }
            _ => steps.push(Step { depths: self.depths, source: Source::Forgotten { bytes: more } }),
        }
    }
}
