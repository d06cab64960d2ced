//! Checks an entry's ancestry against those above it. If every entry passes, all are right.

use std::collections::BTreeSet;

use itertools::Itertools;
use rootline_protocol::NodeId;

use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::catalog::Tree;
use crate::skiptree::{Ancestry, Link, Topology};

/// Whether the entry at `id` has the depth and the tower that follow from its parent's, and only true links.
pub async fn is_right(tree: &Tree, topology: &Topology, id: NodeId) -> Outcome<bool> {
    let Some((entry, _)) = topology.climb(id) else { return Ok(false) };
    let Some(parent) = entry.parent() else { return Ok(entry == Ancestry::default()) };
    if !are_on_path(tree, entry.tower.last().copied(), entry.links().collect()).await? {
        return Ok(false);
    }
    let of_parent = whole_ancestry(tree, parent).await?;
    Ok(of_parent.zip(completed(tree, Some(entry)).await?).is_some_and(|(mut expected, entry)| {
        expected.descend(parent..parent + 1, tree.levels());
        (expected.depth, expected.tower) == (entry.depth, entry.tower)
    }))
}

/// An ancestor that an entry names and the tree lacks. Then the block itself may be sound.
pub async fn first_lost(tree: &Tree, topology: &Topology) -> Outcome<Option<NodeId>> {
    let entries = topology.entry_ids().filter_map(|id| topology.climb(id));
    let linked: BTreeSet<_> =
        entries.flat_map(|(entry, _)| entry.links().map(|link| link.id).collect_vec()).collect();
    for id in linked {
        if tree.head(id, &Trace::default()).await?.is_none() {
            return Ok(Some(id));
        }
    }
    Ok(None)
}

pub async fn whole_ancestry(tree: &Tree, id: NodeId) -> Outcome<Option<Ancestry>> {
    completed(tree, stored(tree, id).await?).await
}

async fn stored(tree: &Tree, id: NodeId) -> Outcome<Option<Ancestry>> {
    Ok(tree.head(id, &Trace::default()).await?.and_then(|head| head.topology.ancestry(id, tree.levels())))
}

async fn completed(tree: &Tree, mut ancestry: Option<Ancestry>) -> Outcome<Option<Ancestry>> {
    if let Some(thin) = &mut ancestry
        && let Some(base) = thin.base()
    {
        // A base that is cached from before a merge may be thin itself.
        let base = stored(tree, base).await?.filter(|base| base.depth < thin.depth);
        let Some(base) = Box::pin(completed(tree, base)).await? else { return Ok(None) };
        thin.complete(&base, tree.levels());
    }
    Ok(ancestry)
}

/// Trails and anchors depend on how blocks were cut when the entry was appended, so they cannot be computed
/// again. Instead this climbs from `next` until it has met each link, mostly in the first block.
pub async fn are_on_path(tree: &Tree, mut next: Option<Link>, mut unmet: Vec<Link>) -> Outcome<bool> {
    while let Some(link) = next {
        let head = tree.head(link.id, &Trace::default()).await?;
        let Some((above, ids)) = head.and_then(|head| head.topology.follow(link)) else { break };
        unmet.retain(|link| match link.depth.checked_sub(above.depth) {
            Some(position) => ids.nth(position) != Some(link.id),
            None => above.links().all(|known| known != *link),
        });
        let Some(deepest) = unmet.iter().max() else { return Ok(true) };
        next = above.links().filter(|link| (deepest.depth..above.depth).contains(&link.depth)).min();
    }
    Ok(false)
}
