//! Finds the pieces of a path in a tree whose history still has the spans of an earlier release.
//!
//! Every entry below an old node inherits that node's marked anchor. So the leaf's block says how deep the spans reach, and
//! both parts of the path are found side by side.

use std::ops::Range;

use futures::future::try_join;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::by_cell;
use super::piece::{Piece, check_gap_free};
use super::resolve::Path;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::levels::usable;

#[boxed]
pub async fn resolve(path: Path<'_>, depths: Range<u32>, trace: &Trace) -> Result<Vec<Piece>> {
    let Path { tree, leaf, .. } = path;
    let anchor = leaf.head.topology.climb(leaf.link.id).and_then(|(entry, _)| entry.marked_anchor());
    let is_old = leaf.head.labels.is_none();
    let end = if is_old { depths.end } else { anchor.map_or(0, |anchor| anchor.depth + 1).min(depths.end) };
    let has_spans = async || {
        let manifest = usable(tree, tree.levels_manifest.recent(trace).await.map_err(Fault::from))?;
        Result::<_>::Ok(manifest.is_some_and(|manifest| manifest.has_begun()))
    };
    if end <= depths.start || !has_spans().await? {
        return by_cell::resolve(path, depths, trace).await;
    } else if end == depths.end {
        return path.descend(depths, anchor, trace.clone()).await;
    }
    let (old, of_new) = (path.descend(depths.start..end, anchor, trace.fork()), trace.fork());
    let (mut pieces, new) = try_join(old, by_cell::resolve(path, end..depths.end, &of_new)).await?;
    pieces.extend(new);
    check_gap_free(&pieces, &(pieces[0].depths.start..depths.end), leaf.link).map(|()| pieces)
}
