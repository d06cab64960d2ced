//! Tags a path, and later confirms that a caller who shows the tag holds a path of this very tree.
//!
//! An id does not name a node for good. A store that has gone back, a restored copy or another cluster may have
//! another node under it, and even in the same incarnation. But a slot's number and its epoch's id stand for the whole
//! log up to it. So a tag names the leaf's commit, and a place in its log at or after that commit. A node's ancestors
//! were committed before it and never change, so the leaf stands for the whole path.

use std::cmp::Reverse;
use std::sync::Arc;

use futures::future::try_join_all;
use rootline_protocol::held::{Continued, Held, PathTag};
use rootline_protocol::{Code, NodeId, Result};

use crate::base::Trace;
use crate::base::id::mix;
use crate::catalog::Tree;
use crate::lsm::View;
use crate::query::Queries;
use crate::query::ancestor::common_ancestor;
use crate::query::resolve::{Found, find};

/// The deepest node that a path shares with those that the caller holds.
pub struct Shared {
    pub depth: u32,
    /// Unless the caller named only a leaf.
    pub continued: Option<Continued>,
}

/// Reads nothing. `None` if this view of the leaf's partition has not reached the leaf.
pub(super) fn tag(tree: &Tree, leaf: &Found, view: &View) -> Option<PathTag> {
    let after_leaf = match leaf.head.slot_of(leaf.link.id) {
        0 => view.end_of_stored(),
        slot => slot + 1,
    };
    // Only the store knows the epochs before the manifest's.
    let merged = view.manifest.epoch;
    let end = after_leaf.max(merged.start);
    let epoch = if end < view.manifest.floor { merged.before(end) } else { view.epoch_before(end) };
    Some(PathTag {
        leaf: leaf.link.id,
        commit: commit_of(tree, leaf),
        end,
        epoch: epoch.filter(|_| end > 0)?,
    })
}

fn commit_of(tree: &Tree, leaf: &Found) -> u64 {
    mix(mix(tree.id) ^ leaf.head.slot_of(leaf.link.id))
}

pub async fn deepest_held(
    queries: &Arc<Queries>,
    tree: &Arc<Tree>,
    leaf: NodeId,
    held: &[Held],
    trace: &Trace,
) -> Result<Option<Shared>> {
    let depths = held.iter().map(|&held| (held, trace.fork())).map(|(held, trace)| async move {
        let ancestor = common_ancestor(queries, tree.clone(), &[leaf, held.leaf()], &trace).await;
        Result::<_>::Ok(unless_gone(ancestor)?.map(|ancestor| (ancestor.depth, held)))
    });
    let mut related = Vec::from_iter(try_join_all(depths).await?.into_iter().flatten());
    related.sort_by_key(|&(depth, _)| Reverse(depth));
    for (depth, held) in related {
        let Held::Tagged(tag) = held else { return Ok(Some(Shared { depth, continued: None })) };
        if let Some(renewed) = unless_gone(confirm(tree, tag, trace).await)? {
            return Ok(Some(Shared { depth, continued: Some(Continued { tag, depth, renewed }) }));
        }
    }
    Ok(None)
}

/// If the tag is of this tree's history, gives one for the same path that can be confirmed without a read.
async fn confirm(tree: &Tree, shown: PathTag, trace: &Trace) -> Result<Option<PathTag>> {
    let leaf = find(tree, shown.leaf, trace).await?;
    if shown.commit != commit_of(tree, &leaf) {
        return Ok(None);
    }
    let partition = tree.partition_of(shown.leaf, trace).await?;
    let view = partition.view(trace).await?;
    let is_confirmed = partition.epoch_before(&view, shown.end, trace).await? == Some(shown.epoch);
    Ok(is_confirmed.then(|| tag(tree, &leaf, &view).unwrap_or(shown)))
}

/// A node that is held may be gone or unreadable. If the fault is the new leaf's, its path meets it again. Only an
/// overload is passed on, since the whole path would add to that.
fn unless_gone<T>(found: Result<Option<T>>) -> Result<Option<T>> {
    found.or_else(|error| if error.code == Code::Overloaded { Err(error) } else { Ok(None) })
}
