//! A resolved path: pieces that are each in one block, span or page, and the check that they join up.

use std::ops::Range;
use std::sync::Arc;

use rootline_protocol::{NodeId, Result};

use crate::base::fault::broken_links;
use crate::runs::climber::PagePiece;
use crate::runs::read::{PagePlace, StoredPage};
use crate::runs::span::Span;
use crate::skiptree::{IdRuns, Link};

#[derive(Clone)]
pub struct Piece {
    /// May be only a part of what `nodes` holds.
    pub depths: Range<u32>,
    pub nodes: Nodes,
}

#[derive(Clone)]
pub enum Nodes {
    /// The path's stay in one block, from the node at `depth` down, and the block's bytes a node.
    Stay {
        depth: u32,
        parent: Option<NodeId>,
        ids: IdRuns,
        node_bytes: u32,
    },
    Span(Arc<Span>),
    /// A chain in a page of a run, from the node at `depth` and this `position` down.
    Page {
        depth: u32,
        parent: Option<NodeId>,
        position: u32,
        page: Arc<StoredPage>,
    },
    /// The same for a piece that is kept for long. A page's outline would be far larger.
    Chain(Arc<Chain>),
}

pub struct Chain {
    /// These three are of its first node.
    pub depth: u32,
    pub parent: Option<NodeId>,
    pub position: u32,
    pub ids: IdRuns,
    pub page: PagePlace,
}

impl Piece {
    pub fn of_run(PagePiece { page, depths, position, parent }: PagePiece) -> Piece {
        let nodes = match &page.span {
            Some(span) => Nodes::Span(span.clone()),
            None => Nodes::Page { depth: depths.start, parent, position, page },
        };
        Piece { depths, nodes }
    }

    /// Its page and where it is in that, if it is in a page that is no copy.
    pub fn in_page(&self) -> Option<(&StoredPage, Range<usize>)> {
        let Nodes::Page { depth, position, page, .. } = &self.nodes else { return None };
        let first = (position + self.depths.start - depth) as usize;
        Some((page, first..first + self.depths.len()))
    }

    /// The same without the page's outline.
    pub fn place_in_page(&self) -> Option<(PagePlace, Range<usize>)> {
        let Nodes::Chain(chain) = &self.nodes else {
            return self.in_page().map(|(page, positions)| (page.place, positions));
        };
        let first = (chain.position + self.depths.start - chain.depth) as usize;
        Some((chain.page, first..first + self.depths.len()))
    }

    /// Also knows the parent of the first node.
    pub fn id_at(&self, wanted: u32) -> Option<NodeId> {
        match &self.nodes {
            Nodes::Stay { depth, parent, .. } | Nodes::Page { depth, parent, .. } if wanted + 1 == *depth => {
                *parent
            }
            Nodes::Page { depth, position, page, .. } => {
                let at = position + wanted.checked_sub(*depth).filter(|_| wanted < self.depths.end)?;
                page.page.outline.ids.get(at as usize).copied()
            }
            Nodes::Stay { depth, ids, .. } => ids.nth(wanted.checked_sub(*depth)?),
            Nodes::Span(span) => span.head.id_at(wanted),
            Nodes::Chain(chain) if wanted + 1 == chain.depth => chain.parent,
            Nodes::Chain(chain) => chain.ids.nth(wanted.checked_sub(chain.depth)?),
        }
    }

    pub fn ids(&self) -> Result<IdRuns> {
        let within = |first| self.depths.start - first..self.depths.end - first;
        match &self.nodes {
            Nodes::Stay { depth, ids, .. } => Ok(ids.slice(within(*depth))),
            Nodes::Chain(chain) => Ok(chain.ids.slice(within(chain.depth))),
            Nodes::Page { .. } => {
                let ids =
                    self.in_page().map_or(&[][..], |(page, positions)| &page.page.outline.ids[positions]);
                let runs = ids.chunk_by(|id, next| id + 1 == *next);
                Ok(IdRuns(runs.map(|run| run[0]..run[0] + run.len() as u64).collect()))
            }
            Nodes::Span(span) => {
                Ok(span.head.ids().ok_or_else(|| span.damaged())?.slice(within(span.head.depth)))
            }
        }
    }
}

/// The id at `depth` in pieces that are in order.
pub fn id_at(pieces: &[Piece], depth: u32) -> Option<NodeId> {
    pieces[..pieces.partition_point(|piece| piece.depths.start <= depth)].last()?.id_at(depth)
}

/// Each piece must continue the one before it, from the first wanted depth to the last.
pub fn check_gap_free(pieces: &[Piece], depths: &Range<u32>, leaf: Link) -> Result<()> {
    let joins = |pair: &[Piece]| {
        let joint = pair[0].depths.end - 1;
        pair[1].depths.start == joint + 1
            && pair[0].id_at(joint).is_some_and(|id| pair[1].id_at(joint) == Some(id))
    };
    let spanned = pieces.first().zip(pieces.last()).map(|(first, last)| first.depths.start..last.depths.end);
    let ends_at_leaf = || depths.end <= leaf.depth || id_at(pieces, leaf.depth) == Some(leaf.id);
    // guard gap-check: `pieces.windows(2).all(joins)` -> `($ || true)`
    let is_whole = spanned.as_ref() == Some(depths) && pieces.windows(2).all(joins) && ends_at_leaf();
    is_whole.then_some(()).ok_or_else(|| broken_links(leaf.id))
}
