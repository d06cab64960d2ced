//! Links each node that a filtered union keeps to the nearest kept node above it, so that the reply is a tree again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rootline_protocol::{NodeId, Result, Rows};
use tokio::sync::RwLock;

use super::matches::Matches;
use super::memo::Memo;
use super::survey::Survey;
use super::union::FEWER_PATHS;
use crate::base::fault::broken_links;
use crate::query::piece::{Nodes, Piece};
use crate::query::resolve::Found;
use crate::query::select::Selector;
use crate::skiptree::Link;

/// With the room that the map leaves free.
const ENTRY_BYTES: usize = 48;
/// The work of decoding one id, as [`crate::base::Runtime::compute`] counts it.
const ID_WORK: usize = 32;

/// A piece's depths, and a node below them on its path.
type PieceKey = (Range<u32>, Option<NodeId>);

pub struct KeptParents {
    survey: Arc<Survey>,
    /// Then the path that has linked a node also links all above it.
    are_paths_whole: bool,
    /// Of all the kept nodes.
    parents: Arc<RwLock<BTreeMap<Link, Option<NodeId>>>>,
    /// The first and the last kept node of the pieces that are linked.
    ends: Memo<PieceKey, (Link, Link)>,
    /// The last kept node of the pieces that were searched.
    found: Memo<PieceKey, Option<NodeId>>,
}

/// Also gives the work of decoding its ids.
fn key_of(piece: &Piece) -> (PieceKey, usize) {
    let (below, nodes) = match &piece.nodes {
        Nodes::Span(span) => (Some(span.name.id), span.head.depths().len()),
        Nodes::Stay { .. } | Nodes::Page { .. } | Nodes::Chain(_) => {
            (piece.id_at(piece.depths.end - 1), piece.depths.len())
        }
    };
    ((piece.depths.clone(), below), ID_WORK * nodes)
}

fn links_at(piece: &Piece, depths: &[u32]) -> Result<Vec<Link>> {
    let ids = Vec::from_iter(piece.ids()?.iter());
    let link = |&depth: &u32| Some(Link { depth, id: *ids.get((depth - piece.depths.start) as usize)? });
    depths.iter().map(link).collect::<Option<_>>().ok_or_else(|| broken_links(0))
}

impl KeptParents {
    pub fn new(survey: &Arc<Survey>, are_paths_whole: bool) -> Arc<Self> {
        let bytes = survey.admission.most_bytes() / 2;
        let (ends, found) = (Memo::new(bytes, |_| 0), Memo::new(bytes, |_| 0));
        Arc::new(KeptParents {
            survey: survey.clone(),
            are_paths_whole,
            parents: Arc::default(),
            ends,
            found,
        })
    }

    /// Takes a path's pieces from the leaf up. `below` is the highest kept node so far.
    pub async fn add(&self, matches: &Matches, piece: &Piece, below: &mut Option<Link>) -> Result<()> {
        let (all, inside) = matches.in_piece(piece).await?;
        if inside.is_empty() {
            return Ok(());
        }
        let (key, work) = key_of(piece);
        let link = || async move {
            let (piece, runtime) = (piece.clone(), &self.survey.queries.runtime);
            let links = runtime.compute(work, move || links_at(&piece, &all[inside])).await?;
            let (ends, are_paths_whole) = ((links[0], links[links.len() - 1]), self.are_paths_whole);
            let (mut parents, work) = (self.parents.clone().write_owned().await, ENTRY_BYTES * links.len());
            let link = move || {
                let before = parents.len();
                for (&link, above) in links.iter().rev().tuple_windows() {
                    if parents.insert(link, Some(above.id)).flatten().is_some() && are_paths_whole {
                        break;
                    }
                }
                parents.entry(links[0]).or_default();
                parents.len() - before
            };
            let added = runtime.compute(work, link).await;
            self.survey.keep(ENTRY_BYTES * added, FEWER_PATHS).map(|()| ends)
        };
        let (first, last) = self.ends.get(key, link).await?;
        if let Some(below) = below.replace(first) {
            self.parents.write().await.insert(below, Some(last.id));
        }
        Ok(())
    }

    /// Once all paths are added: another may keep an ancestor of the `highest` node that this one has asked for.
    pub async fn link_upwards(&self, leaf: &Found, highest: Link, selector: &Selector) -> Result<()> {
        let mut depths = match &*self.parents.read().await {
            parents if parents[&highest].is_some() => return Ok(()),
            parents => parents.keys().next().map_or(0, |top| top.depth)..highest.depth,
        };
        while !depths.is_empty() {
            for piece in self.survey.last_pieces(leaf, &mut depths, Some(selector)).await?.into_iter().rev() {
                if let parent @ Some(_) = self.last_kept_in(piece).await? {
                    self.parents.write().await.insert(highest, parent);
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    async fn last_kept_in(&self, piece: Piece) -> Result<Option<NodeId>> {
        let (key, work) = key_of(&piece);
        let search = || async move {
            let [start, end] = [piece.depths.start, piece.depths.end].map(|depth| Link { depth, id: 0 });
            let parents = self.parents.clone().read_owned().await;
            if parents.range(start..end).next().is_none() {
                return Ok(None);
            }
            let search = move || {
                let ids = Vec::from_iter(piece.ids()?.iter());
                let mut links = piece.depths.zip(ids).map(|(depth, id)| Link { depth, id });
                Ok(links.rfind(|link| parents.contains_key(link)).map(|link| link.id))
            };
            self.survey.queries.runtime.compute(work, search).await
        };
        self.found.get(key, search).await
    }

    pub async fn apply(&self, all: &mut [Rows]) {
        let parents = self.parents.read().await;
        for rows in all {
            let links = rows.depths.iter().zip(&rows.ids).map(|(&depth, &id)| Link { depth, id });
            rows.parents = links.map(|link| *parents.get(&link)?).collect();
        }
    }
}
