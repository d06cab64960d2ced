//! The union of many paths: each node once, after its parent.
//!
//! All the paths are resolved side by side, and their pieces are made `distinct`. The heads of copies can take more memory than
//! the pieces of blocks would, so a union that is too large with the levels starts again without them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Format, Leaves, NodeId, PathQuery, PathsQuery, Result, limits};

use super::distinct::{Distinct, disjoint};
use super::kept_parents::KeptParents;
use super::matches::Matches;
use super::reply::{Chunks, chunks};
use super::survey::Survey;
use super::union_parts::Encoder;
use super::unsent::{Planned, Unsent};
use crate::base::{Trace, chunks};
use crate::catalog::Tree;
use crate::query::piece::{Nodes, Piece};
use crate::query::recall::Recall;
use crate::query::resolve::{Found, find_for};
use crate::query::select::Selector;
use crate::query::{Queries, keys};
use crate::skiptree::Link;

/// A union of so few needs a place only if it proves heavy.
const FEW_PATHS: usize = 8;
/// For each path that is being resolved, so many have their leaves looked up. Each holds its leaf's head.
const LEAVES_PER_PATH: usize = 4;
/// A part is made of pieces that hold this much, where one in a block counts as at least the second.
const PART_BYTES: usize = 2 << 20;
const STAY_BYTES: usize = 16 << 10;
pub(super) const FEWER_PATHS: &str = "ask for fewer paths at once";

pub async fn union(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    query: &PathsQuery,
    format: Format,
) -> Result<Chunks> {
    let distinct = Arc::<Mutex<Distinct>>::default();
    match union_of(queries, tree.clone(), query, format, distinct.clone(), true).await {
        Err(error) if error.code == Code::TooLarge && distinct.lock().has_any_of_the_levels() => {
            drop(distinct);
            union_of(queries, tree, query, format, Arc::default(), false).await
        }
        union => union,
    }
}

#[boxed]
async fn union_of(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    query: &PathsQuery,
    format: Format,
    distinct: Arc<Mutex<Distinct>>,
    has_levels: bool,
) -> Result<Chunks> {
    let survey = match &query.leaves {
        Leaves::Ids(ids) if ids.len() <= FEW_PATHS => {
            Survey::small_stream(queries, tree.clone(), &query.path.filter)
        }
        _ => Survey::stream(queries, tree.clone(), &query.path.filter).await,
    };
    survey.has_levels.store(has_levels, Relaxed);
    tree.renew_manifests(&Trace::default());
    let leaves = match &query.leaves {
        Leaves::Ids(ids) => ids.iter().copied().collect(),
        Leaves::Keys(keys) => nodes_with(&tree, keys).await?,
    };
    let spare_bytes = survey.begin_to_recall().map_or(0, |_| Recall::SPARE_BYTES);
    let selector = Arc::new(Selector::of(&query.path));
    let kept_parents = (query.path.kept_parents && query.path.matching_only)
        .then(|| KeptParents::new(&survey, query.path.last.is_none()));
    let gathering = Arc::new(Gathering {
        kept_parents: kept_parents.clone(),
        matches: Matches::new(&survey, &selector, survey.admission.most_bytes() + spare_bytes),
        survey: survey.clone(),
        query: query.path.clone(),
        selector: selector.clone(),
        distinct,
        cut_short: Mutex::default(),
    });
    let in_flight = LEAVES_PER_PATH * survey.paths_at_once;
    let resolve = |leaf| queries.runtime.spawn_child(gathering.clone().add_path(leaf));
    let resolved = stream::iter(leaves).map(resolve).buffer_unordered(in_flight);
    let any_leaf = resolved.try_fold(None, async |_, leaf| Ok(Some(leaf))).await?;
    let cut_short = std::mem::take(&mut *gathering.cut_short.lock());
    let link = |(highest, leaf)| queries.runtime.spawn_child(gathering.clone().link_upwards(leaf, highest));
    stream::iter(cut_short).map(link).buffer_unordered(in_flight).try_collect::<()>().await?;
    let distinct = std::mem::take(&mut *gathering.distinct.lock());
    let (bytes, distinct) = (distinct.bytes, distinct.into_pieces());
    let work = distinct.iter().map(|piece| piece.depths.len()).sum();
    let pieces = queries.runtime.compute(work, move || disjoint(distinct)).await?;

    survey.begin_to_send(pieces.iter().map(|piece| weight(piece, &selector)).sum()).await;

    let parts = chunks::by_weight(&pieces, PART_BYTES, |piece| weight(piece, &selector))
        .into_iter()
        .map(<[_]>::to_vec)
        .collect_vec();
    let (runtime, ahead) = (queries.runtime.clone(), survey.parts_ahead(format));
    let parts = Unsent::new(&survey, parts, bytes);
    let encoder = Encoder::new(&survey, any_leaf, &query.path, kept_parents, format);
    let begin = move |part: Planned| {
        let (survey, selector, encoder) = (survey.clone(), selector.clone(), encoder.clone());
        runtime.spawn_child(async move {
            let pieces = Arc::new(part.pieces(&survey).await?);
            let bytes = pieces.iter().map(|piece| weight(piece, &selector)).sum();
            let make = move || encoder.clone().encode(pieces.clone());
            let now = async {
                let _memory = survey.room_to_decode(2 * bytes).await;
                make().await
            };
            survey.part((bytes, format), now, make.clone()).await
        })
    };
    Ok(chunks(stream::iter(parts).map(begin).buffered(ahead).boxed(), format))
}

fn weight(piece: &Piece, selector: &Selector) -> usize {
    match &piece.nodes {
        Nodes::Stay { node_bytes, .. } => STAY_BYTES.max(*node_bytes as usize * piece.depths.len()),
        Nodes::Page { page, .. } => page.place.bytes,
        Nodes::Chain(chain) => chain.page.bytes,
        Nodes::Span(span) => span.head.decoded_bytes(&selector.filter, selector.keys),
    }
}

async fn nodes_with(tree: &Arc<Tree>, keys: &[String]) -> Result<BTreeSet<NodeId>> {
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

/// Finds the pieces that the query wants.
struct Gathering {
    survey: Arc<Survey>,
    query: PathQuery,
    selector: Arc<Selector>,
    matches: Matches,
    kept_parents: Option<Arc<KeptParents>>,
    distinct: Arc<Mutex<Distinct>>,
    /// The highest kept node of each path that `last` has cut short, with its leaf.
    cut_short: Mutex<BTreeMap<Link, NodeId>>,
}

impl Gathering {
    async fn add_path(self: Arc<Self>, leaf: NodeId) -> Result<Found> {
        let Gathering { survey, query, selector, .. } = &*self;
        let leaf = find_for(&survey.tree, leaf, Some(selector), &Trace::default()).await?;
        survey.keep_head(&leaf.head);
        let mut depths: Range<u32> =
            query.from_depth.unwrap_or(0)..leaf.link.depth.min(query.to_depth.unwrap_or(u32::MAX)) + 1;
        let mut matches_left = query.last.filter(|_| query.matching_only);
        if let Some(last) = query.last.filter(|_| !query.matching_only) {
            depths.start = depths.start.max(depths.end.saturating_sub(last));
        }
        let mut highest_kept = None;
        while !depths.is_empty() && matches_left != Some(0) {
            for mut piece in survey.last_pieces(&leaf, &mut depths, Some(selector)).await?.into_iter().rev() {
                match &mut matches_left {
                    Some(0) => break,
                    Some(left) => {
                        let Some((first, found)) = self.matches.last(&piece, *left).await? else { continue };
                        (piece.depths.start, *left) = (first, *left - found);
                    }
                    None => {}
                }
                if let Some(kept_parents) = &self.kept_parents {
                    kept_parents.add(&self.matches, &piece, &mut highest_kept).await?;
                }
                let bytes = self.distinct.lock().add(piece, selector)?;
                survey.keep(bytes, FEWER_PATHS)?;
            }
        }
        let highest = highest_kept.filter(|_| matches_left == Some(0));
        self.cut_short.lock().extend(highest.map(|highest| (highest, leaf.link.id)));
        Ok(leaf)
    }

    async fn link_upwards(self: Arc<Self>, leaf: NodeId, highest: Link) -> Result<()> {
        let Some(kept_parents) = &self.kept_parents else { return Ok(()) };
        let leaf = find_for(&self.survey.tree, leaf, Some(&self.selector), &Trace::default()).await?;
        kept_parents.link_upwards(&leaf, highest, &self.selector).await
    }
}
