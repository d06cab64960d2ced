//! Finds the pieces of a path in a tree whose history still has the spans of formats 3 to 10. Nothing builds those any more.
//!
//! A node's **span** in a level is its path up to the next ancestor in that level. Each level is a table with a row for each
//! span, which lists the copies that hold it and links to the spans above it. `read` finds rows and copies.
//!
//! ```text
//! level 14   [root ........................ c]
//! level 10   [root ..... a][....... b][.... c][....... d]
//! level 8    [..][..][.. a][..][... b][..][ c][...][.. d][.. e][.. f]
//! blocks     ||||||||||||||||||||||||||||||||||||||||||||||||||||||||||||||||||||| leaf
//! ```
//!
//! The leaf's block names `f`, its **marked anchor**, even if the leaf was appended long after. So the path above `f` is found in
//! the spans, and meanwhile the rest in the runs.

mod read;

use std::ops::Range;

use futures::future::try_join;
pub use read::{Spans, is_long, read_ahead};
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::by_cell;
use super::piece::{Piece, check_gap_free};
use super::resolve::Path;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::runs::span::usable;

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
