//! The pieces of many paths, with what they share kept once.
//!
//! The pieces overlap, and not only where they are equal. But two pieces that share nodes share them from the start of the
//! one that starts deeper. So the pieces are taken by their first depth, and each cuts what it shares off those that start in it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rangemap::RangeSet;
use rootline_protocol::{NodeId, Result};

use crate::base::fault::broken_links;
use crate::query::piece::{Chain, Nodes, Piece};
use crate::query::select::Selector;
use crate::runs::cells::format::Address;
use crate::runs::span::Span;
use crate::skiptree::Link;

const PIECE_BYTES: usize = 2 * size_of::<Piece>();

#[derive(Default)]
pub struct Distinct {
    /// By their depths and last node.
    stays: BTreeMap<(u32, u32, Option<NodeId>), Piece>,
    /// By their first depth and last node, each with the depths that are wanted.
    spans: BTreeMap<(u32, NodeId), (Arc<Span>, RangeSet<u32>)>,
    /// By their page and where they begin in it: the depths that are wanted, and their parts in any order.
    chains: BTreeMap<(Address, u32), (RangeSet<u32>, Vec<Chain>)>,
    pub bytes: usize,
}

impl Distinct {
    /// Returns how much more memory it takes.
    pub fn add(&mut self, piece: Piece, selector: &Selector) -> Result<usize> {
        let bytes = match &piece.nodes {
            Nodes::Span(span) => self.add_span(span, piece.depths.clone(), selector),
            Nodes::Page { page, position, .. } => self.add_chain((page.place.address, *position), &piece)?,
            Nodes::Stay { .. } | Nodes::Chain(_) => {
                let key = (piece.depths.start, piece.depths.end, piece.id_at(piece.depths.end - 1));
                if self.stays.insert(key, piece).is_none() { PIECE_BYTES } else { 0 }
            }
        };
        self.bytes += bytes;
        Ok(bytes)
    }

    pub fn has_any_of_the_levels(&self) -> bool {
        !self.spans.is_empty() || !self.chains.is_empty()
    }

    fn add_span(&mut self, span: &Span, wanted: Range<u32>, selector: &Selector) -> usize {
        let mut bytes = 0;
        let (_, depths) = self.spans.entry((span.name.depth, span.name.id)).or_insert_with(|| {
            let mut span = span.clone();
            span.head.contents.narrow_kinds(selector.filter.kinds.as_ref());
            bytes = span.head.memory_bytes();
            (Arc::new(span), RangeSet::new())
        });
        let before = depths.len();
        depths.insert(wanted);
        bytes + PIECE_BYTES * depths.len().saturating_sub(before)
    }

    fn add_chain(&mut self, key: (Address, u32), piece: &Piece) -> Result<usize> {
        let ((depths, parts), mut bytes) = (self.chains.entry(key).or_default(), 0);
        for new in depths.gaps(&piece.depths) {
            let new = Piece { depths: new, nodes: piece.nodes.clone() };
            let (page, positions) = new.place_in_page().expect("it is in a page");
            let (depth, ids) = (new.depths.start, new.ids()?);
            let parent = depth.checked_sub(1).and_then(|above| new.id_at(above));
            bytes += PIECE_BYTES + 2 * size_of::<Chain>() + size_of_val(&ids.0[1..]);
            parts.reserve_exact(usize::from(parts.is_empty()));
            parts.push(Chain { depth, parent, position: positions.start as u32, ids, page });
        }
        depths.insert(piece.depths.clone());
        Ok(bytes)
    }

    pub fn into_pieces(self) -> Vec<Piece> {
        let of_spans = self.spans.into_values().flat_map(|(span, depths)| {
            depths.into_iter().map(move |depths| Piece { depths, nodes: Nodes::Span(span.clone()) })
        });
        let of_chains = self.chains.into_values().flat_map(|(_, parts)| joined(parts));
        of_spans.chain(of_chains).chain(self.stays.into_values()).collect()
    }
}

/// A chain's parts, with neighbours in one piece.
fn joined(parts: Vec<Chain>) -> impl Iterator<Item = Piece> {
    let mut chains = Vec::<(u32, Chain)>::new();
    for part in parts.into_iter().sorted_unstable_by_key(|part| part.depth) {
        match chains.last_mut().filter(|(end, _)| *end == part.depth) {
            Some((end, upper)) => {
                *end += part.ids.len();
                upper.ids.0.extend(part.ids.0);
            }
            None => chains.push((part.depth + part.ids.len(), part)),
        }
    }
    chains
        .into_iter()
        .map(|(end, chain)| Piece { depths: chain.depth..end, nodes: Nodes::Chain(chain.into()) })
}

/// The same nodes, each in one piece, by the pieces' first depths.
pub fn disjoint(pieces: Vec<Piece>) -> Result<Vec<Piece>> {
    let mut waiting = Waiting::default();
    for piece in pieces {
        let first = piece.id_at(piece.depths.start).ok_or_else(|| broken_links(0))?;
        waiting.add(first, piece);
    }
    let mut taken = Vec::new();
    while let Some(Link { id, .. }) = waiting.order.pop_first() {
        let Some(starting_here) = waiting.by_first_id.get_mut(&id) else { continue };
        let longest =
            starting_here.iter().position_max_by_key(|piece| piece.depths.end).expect("no list is empty");
        let piece = starting_here.swap_remove(longest);
        let ids = piece.ids()?;
        let inside = ids
            .0
            .iter()
            .flat_map(|run| waiting.by_first_id.extract_if(run.clone(), |_, _| true).collect_vec());
        for mut other in inside.flat_map(|(_, pieces)| pieces).collect_vec() {
            let (theirs, ours) =
                (other.ids()?, ids.slice(other.depths.start - piece.depths.start..ids.len()));
            let shared = theirs.iter().zip(ours.iter()).take_while(|(a, b)| a == b).count() as u32;
            other.depths.start += shared;
            theirs.nth(shared).into_iter().for_each(|first| waiting.add(first, other.clone()));
        }
        taken.push(piece);
    }
    Ok(taken)
}

#[derive(Default)]
struct Waiting {
    by_first_id: BTreeMap<NodeId, Vec<Piece>>,
    /// May name nodes at which no piece starts any more.
    order: BTreeSet<Link>,
}

impl Waiting {
    fn add(&mut self, first: NodeId, piece: Piece) {
        self.order.insert(Link { depth: piece.depths.start, id: first });
        self.by_first_id.entry(first).or_default().push(piece);
    }
}
