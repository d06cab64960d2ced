//! Finds the ids of a path, by descending the skiptree from the leaf.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rootline_protocol::{Code, NodeId, Result};

use super::Queries;
use super::allowance::Allowance;
use super::piece::{Nodes, Piece, check_gap_free};
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::skiptree::{Descent, Link};

/// A node that is known to exist.
#[derive(Clone)]
pub struct Found {
    pub link: Link,
    pub head: Arc<Head>,
}

pub async fn find(tree: &Tree, id: NodeId, trace: &Trace) -> Result<Found> {
    let head = tree.head(id, trace).await?;
    let head =
        head.ok_or_else(|| Code::UnknownNode.error(format!("the tree {} has no node {id}", tree.name)))?;
    let depth = head.topology.depth(id).ok_or_else(|| broken_links(id))?;
    Ok(Found { link: Link { depth, id }, head })
}

/// The path to one leaf.
#[derive(Clone, Copy)]
pub struct Path<'a> {
    pub queries: &'a Arc<Queries>,
    pub tree: &'a Arc<Tree>,
    pub leaf: &'a Found,
    pub allowance: &'a Allowance,
}

impl<'a> Path<'a> {
    /// The pieces at these depths, of which there must be some, in order and verified to have no gap.
    pub async fn resolve(self, depths: Range<u32>, trace: &Trace) -> Result<Vec<Piece>> {
        self.resolve_without_spans(depths, trace.clone()).await
    }

    /// The same from blocks alone, for depths whose span cannot be used.
    pub fn resolve_without_spans(
        self,
        depths: Range<u32>,
        trace: Trace,
    ) -> BoxFuture<'a, Result<Vec<Piece>>> {
        self.descend(depths, trace).boxed()
    }

    async fn descend(self, depths: Range<u32>, trace: Trace) -> Result<Vec<Piece>> {
        let (mut descent, mut pieces) = (Descent::new(depths.clone()), Vec::new());
        let mut lookups = FuturesUnordered::new();
        let (mut found, mut rounds) = (self.leaf.clone(), trace.rounds());
        loop {
            let Found { link, head } = found;
            let (entry, ids) = head.topology.follow(link).ok_or_else(|| broken_links(link.id))?;
            let node_bytes = (head.contents.bytes / head.topology.len()) as u32;
            let nodes = Nodes::Stay { depth: entry.depth, parent: entry.parent(), ids, node_bytes };
            let fresh = descent.cover(entry.depth..link.depth + 1);
            pieces.extend(fresh.into_iter().map(|depths| Piece { depths, nodes: nodes.clone() }));
            descent.learn(entry.links());
            self.allowance.expect(2 * size_of_val(&pieces[..])).await?;
            if descent.is_done() {
                pieces.sort_unstable_by_key(|piece| piece.depths.start);
                return check_gap_free(&pieces, &depths, self.leaf.link).map(|()| pieces);
            }

            while lookups.len() < self.tree.storage.settings.lookups_in_flight
                && let Some(link) = descent.next(0)
            {
                let trace = trace.fork_at(rounds);
                lookups.push(async move { (link, self.tree.head(link.id, &trace).await, trace.rounds()) });
            }
            tokio::task::coop::consume_budget().await;
            let (link, head, after) = lookups.next().await.ok_or_else(|| broken_links(self.leaf.link.id))?;
            (found, rounds) = (Found { link, head: head?.ok_or_else(|| broken_links(link.id))? }, after);
        }
    }
}
