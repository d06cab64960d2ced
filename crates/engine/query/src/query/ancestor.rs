//! The deepest node that several paths share.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_protocol::{Code, CommonAncestor, NodeId, Result, limits};

use super::Queries;
use super::allowance::Allowance;
use super::piece::{Piece, id_at};
use super::resolve::{Found, Path, find};
use crate::admission::{Admission, Class};
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::skiptree::Link;

const PATHS_IN_FLIGHT: usize = 64;
/// About what is held of each node's block.
const HEAD_BYTES: usize = 8 << 10;

pub async fn common_ancestor(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    ids: &[NodeId],
    trace: &Trace,
) -> Result<Option<CommonAncestor>> {
    if ids.len() > limits::COMMON_ANCESTOR_IDS {
        return Err(Code::TooLarge.error(format!("ids: at most {} nodes", limits::COMMON_ANCESTOR_IDS)));
    }
    let (tree, admission) = (&tree, Arc::new(queries.limits.admission(Class::Path)));
    // guard heads-of-common-ancestors: drop
    admission.hold(ids.len() * HEAD_BYTES).await;
    ids.first().inspect(|&&first| queries.read_ahead(tree, first, trace));
    let leaves = try_join_all(
        ids.iter()
            .map(|&id| (id, trace.fork()))
            .map(|(id, trace)| async move { find(tree, id, &trace).await }),
    )
    .await?;
    let shallowest = leaves.iter().map(|leaf| leaf.link.depth).min();
    let end = 1 + shallowest.ok_or_else(|| Code::BadRequest.error("ids: name at least one node"))?;
    // The paths are the same down to a link that all the towers hold, so only the rest is looked up.
    let start = deepest_shared_link(tree, &leaves)?.map_or(0, |link| link.depth);

    let paths = Paths { queries, tree, leaves: &leaves, admission, trace };
    match paths.deepest_shared(start..end).await {
        Err(error) if error.code == Code::TooLarge => {}
        deepest => return deepest,
    }
    // The paths have too many pieces to hold, so first close in on where they part.
    paths.admission.outgrow().await;
    let (mut depths, safe) = (start..end, Allowance::safe_depths(&paths.admission, paths.in_flight()));
    loop {
        if depths.len() <= safe as usize {
            match paths.deepest_shared(depths.clone()).await {
                Err(error) if error.code == Code::TooLarge => {}
                deepest => return deepest,
            }
        }
        let middle = depths.start.midpoint(depths.end);
        match paths.deepest_shared(middle..middle + 1).await? {
            Some(_) => depths.start = middle,
            None => depths.end = middle,
        }
    }
}

struct Paths<'a> {
    queries: &'a Arc<Queries>,
    tree: &'a Arc<Tree>,
    leaves: &'a [Found],
    admission: Arc<Admission>,
    trace: &'a Trace,
}

impl Paths<'_> {
    fn in_flight(&self) -> usize {
        self.leaves.len().min(PATHS_IN_FLIGHT)
    }

    /// The deepest node at these depths that is on all the paths.
    async fn deepest_shared(&self, depths: Range<u32>) -> Result<Option<CommonAncestor>> {
        let (queries, tree, wanted) = (self.queries, self.tree, &depths);
        let allowance = &Allowance::new(&self.admission, self.in_flight(), depths.len());
        let resolve_one = |leaf: Found| {
            let trace = self.trace.fork();
            async move {
                Path {
                    queries,
                    tree,
                    leaf: &leaf,
                    allowance,
                    recall: None,
                    selector: None,
                    prefetch: None,
                    may_end_below: None,
                }
                .resolve(wanted.clone(), &trace)
                .await
            }
        };
        let mut paths = stream::iter(self.leaves.to_vec()).map(resolve_one).buffer_unordered(PATHS_IN_FLIGHT);
        let first = paths.try_next().await?.unwrap_or_default();
        let mut shared_end = depths.end;
        while let Some(path) = paths.try_next().await? {
            shared_end = first_difference(&first, &path)?.map_or(shared_end, |depth| depth.min(shared_end));
        }
        let depth = (depths.start..shared_end).next_back();
        Ok(depth.and_then(|depth| Some(CommonAncestor { id: id_at(&first, depth)?, depth })))
    }
}

/// The first depth at which two paths have different nodes. Their pieces cover the same depths.
fn first_difference(ours: &[Piece], theirs: &[Piece]) -> Result<Option<u32>> {
    // Paths that share a node share all above it. A piece knows its last id, but may have to decode the others.
    let parting_piece = |own: &[Piece], other: &[Piece]| {
        let is_shared =
            |piece: &Piece| piece.id_at(piece.depths.end - 1) == id_at(other, piece.depths.end - 1);
        own.get(own.partition_point(is_shared)).cloned()
    };
    let Some((a, b)) = parting_piece(ours, theirs).zip(parting_piece(theirs, ours)) else { return Ok(None) };
    let depths = a.depths.start.max(b.depths.start)..a.depths.end.min(b.depths.end);
    let [a, b] = [a, b].map(|piece| Piece { depths: depths.clone(), ..piece }.ids());
    Ok(Some(depths.start + a?.iter().zip(b?.iter()).take_while(|(a, b)| a == b).count() as u32))
}

fn deepest_shared_link(tree: &Tree, leaves: &[Found]) -> Result<Option<Link>> {
    let mut shared: Option<Vec<Link>> = None;
    for Found { link, head } in leaves {
        let ancestry = head.topology.ancestry(link.id, tree.levels()).ok_or_else(|| broken_links(link.id))?;
        let links = ancestry.links().chain([*link]);
        shared =
            Some(links.filter(|link| shared.as_ref().is_none_or(|shared| shared.contains(link))).collect());
    }
    Ok(shared.into_iter().flatten().max())
}
