//! The union of many paths: each node once, after its parent.
//!
//! All the paths are resolved side by side. Their pieces overlap, and not only where they are equal. But two pieces
//! that share nodes share them from the start of the one that starts deeper. So the pieces are taken by their first
//! depth, and each cuts what it shares off those that start in it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, Format, Leaves, NodeId, PathQuery, PathsQuery, Result, Rows, limits};

use super::pieces::ids_of;
use super::reply::{Chunks, chunks};
use super::survey::Survey;
use crate::base::fault::broken_links;
use crate::base::{Trace, chunks};
use crate::catalog::Tree;
use crate::query::piece::{Nodes, Piece};
use crate::query::resolve::find_for;
use crate::query::select::Selector;
use crate::query::{Queries, keys};
use crate::skiptree::Link;

const PATHS_IN_FLIGHT: usize = 512;
/// A part is made of pieces that hold this much, where one in a block counts as at least the second.
const PART_BYTES: usize = 2 << 20;
const STAY_BYTES: usize = 16 << 10;

pub async fn union(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    query: &PathsQuery,
    format: Format,
) -> Result<Chunks> {
    let survey = Survey::stream(queries, tree.clone(), &query.path.filter).await?;
    tree.renew_manifests(&Trace::default());
    let leaves = match &query.leaves {
        Leaves::Ids(ids) => ids.iter().copied().collect(),
        Leaves::Keys(keys) => nodes_with(&tree, keys).await?,
    };
    survey.begin_to_recall();
    let selector = Arc::new(Selector::of(&query.path));
    let resolve = |leaf| {
        queries.runtime.spawn_child(pieces(survey.clone(), leaf, query.path.clone(), selector.clone()))
    };
    let (mut paths, mut distinct) =
        (stream::iter(leaves).map(resolve).buffer_unordered(PATHS_IN_FLIGHT), BTreeMap::new());
    while let Some(pieces) = paths.try_next().await? {
        for piece in pieces {
            let (last, bytes) = match &piece.nodes {
                Nodes::Span(span) => (Some(span.name.id), span.head.memory_bytes()),
                Nodes::Stay { .. } => (piece.id_at(piece.depths.end - 1), 0),
            };
            if let Entry::Vacant(new) = distinct.entry((piece.depths.start, piece.depths.end, last)) {
                survey.keep(bytes + 2 * size_of::<Piece>(), "ask for fewer paths at once")?;
                new.insert(piece);
            }
        }
    }
    drop(paths);
    let work = distinct.values().map(|piece| piece.depths.len()).sum();
    let pieces = queries.runtime.compute(work, move || disjoint(distinct.into_values())).await?;

    let parts = chunks::by_weight(&pieces, PART_BYTES, |piece| weight(piece, &selector))
        .into_iter()
        .map(<[_]>::to_vec)
        .collect_vec();
    let (runtime, ahead) = (queries.runtime.clone(), survey.parts_ahead(format));
    let encode = move |pieces: Vec<Piece>| {
        let (survey, selector) = (survey.clone(), selector.clone());
        runtime.spawn_child(async move {
            let _memory = survey
                .room_to_decode(2 * pieces.iter().map(|piece| weight(piece, &selector)).sum::<usize>())
                .await?;
            let rows: Vec<Rows> =
                try_join_all(pieces.iter().map(|piece| survey.rows_of(piece, &selector))).await?;
            Ok(survey.encode(rows, format).await)
        })
    };
    Ok(chunks(stream::iter(parts).map(encode).buffered(ahead).boxed(), format))
}

fn weight(piece: &Piece, selector: &Selector) -> usize {
    match &piece.nodes {
        Nodes::Stay { node_bytes, .. } => STAY_BYTES.max(*node_bytes as usize * piece.depths.len()),
        Nodes::Span(span) => span.head.decoded_bytes(&selector.filter, selector.keys),
    }
}

async fn nodes_with(tree: &Arc<Tree>, keys: &[String]) -> Result<BTreeSet<NodeId>> {
    tree.prove_all(&Trace::default()).await?;
    let keys = &keys.iter().unique().cloned().collect_vec();
    let too_many = || Code::TooLarge.error(format!("over {} nodes have these keys", limits::UNION_PATHS));
    let found = keys::nodes_with_each(tree, keys, limits::UNION_PATHS).await?.ok_or_else(too_many)?;
    if let Some((key, _)) = keys.iter().zip(&found).find(|(_, nodes)| nodes.is_empty()) {
        return Err(
            Code::UnknownNode.error(format!("the tree {} has no node with the key {key:?}", tree.name))
        );
    }
    Ok(found.into_iter().flatten().collect())
}

/// Those of one path that the query wants, in no order.
async fn pieces(
    survey: Arc<Survey>,
    leaf: NodeId,
    query: PathQuery,
    selector: Arc<Selector>,
) -> Result<Vec<Piece>> {
    let leaf = find_for(&survey.tree, leaf, Some(&selector), &Trace::default()).await?;
    survey.keep_head(&leaf.head);
    let mut depths: Range<u32> =
        query.from_depth.unwrap_or(0)..leaf.link.depth.min(query.to_depth.unwrap_or(u32::MAX)) + 1;
    let (mut all, mut matches_left) = (Vec::new(), query.last.filter(|_| query.matching_only));
    if let Some(last) = query.last.filter(|_| !query.matching_only) {
        depths.start = depths.start.max(depths.end.saturating_sub(last));
    }
    while !depths.is_empty() && matches_left != Some(0) {
        for mut piece in survey.last_pieces(&leaf, &mut depths, Some(&selector)).await?.into_iter().rev() {
            match &mut matches_left {
                Some(0) => break,
                Some(left) => {
                    let matches = survey.rows_of(&piece, &selector).await?.depths;
                    let wanted = &matches[matches.len().saturating_sub(*left as usize)..];
                    let Some(&first) = wanted.first() else { continue };
                    (piece.depths.start, *left) = (first, *left - wanted.len() as u32);
                }
                None => {}
            }
            all.push(piece);
        }
    }
    Ok(all)
}

/// The same nodes, each in one piece, by the pieces' first depths.
fn disjoint(pieces: impl Iterator<Item = Piece>) -> Result<Vec<Piece>> {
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
        let ids = ids_of(&piece)?;
        let inside = ids
            .0
            .iter()
            .flat_map(|run| waiting.by_first_id.extract_if(run.clone(), |_, _| true).collect_vec());
        for mut other in inside.flat_map(|(_, pieces)| pieces).collect_vec() {
            let (theirs, ours) =
                (ids_of(&other)?, ids.slice(other.depths.start - piece.depths.start..ids.len()));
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
