//! Links each node that a filtered union keeps to the nearest kept node above it, so that the reply is a tree again.

use std::ops::Range;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result, Rows};
use rustc_hash::{FxHashMap, FxHashSet};

use super::matches::Matches;
use crate::base::fault::broken_links;
use crate::query::piece::Piece;

/// With the room that a hash table leaves free.
const ENTRY_BYTES: usize = 48;

#[derive(Default)]
pub struct KeptParents(Mutex<Links>);

#[derive(Default)]
struct Links {
    parents: FxHashMap<NodeId, NodeId>,
    /// Those whose nodes are linked among themselves, by their depths and their last kept node.
    pieces: FxHashSet<(Range<u32>, NodeId)>,
}

impl KeptParents {
    /// Takes a path's pieces from the leaf up. `below` is the highest kept node so far. Returns the memory that it took.
    pub async fn add(&self, matches: &Matches, piece: &Piece, below: &mut Option<NodeId>) -> Result<usize> {
        let (all, inside) = matches.in_piece(piece).await?;
        let (depths, id_at) =
            (&all[inside], |&depth: &u32| piece.id_at(depth).ok_or_else(|| broken_links(0)));
        let Some((first, last)) = depths.first().zip(depths.last()) else { return Ok(0) };
        let (first, last, mut links) = (id_at(first)?, id_at(last)?, self.0.lock());
        let before = links.parents.len() + links.pieces.len();
        links.parents.extend(below.replace(first).map(|below| (below, last)));
        if links.pieces.insert((piece.depths.clone(), last)) {
            let ids: Vec<_> = depths.iter().map(id_at).try_collect()?;
            links.parents.extend(ids.into_iter().tuple_windows().map(|(above, id)| (id, above)));
        }
        Ok(ENTRY_BYTES * (links.parents.len() + links.pieces.len() - before))
    }

    pub fn apply(&self, rows: &mut Rows) {
        let links = self.0.lock();
        rows.parents = rows.ids.iter().map(|id| links.parents.get(id).copied()).collect();
    }
}
