//! The root-to-leaf query and its narrowings.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use rootline_protocol::{Format, NodeId, PathQuery, PathSummary, Result};

use super::Queries;
use super::allowance::Allowance;
use super::load::Loader;
use super::part::Part;
use super::reply;
use super::resolve::{Path, find};
use super::select::Selector;
use crate::base::Trace;
use crate::catalog::Tree;

/// The last N matching nodes are first sought among the last N times this many, then in ever longer
/// stretches above. Each stretch costs rounds, so the first is generous: it suits kinds of 1 in 100.
const FIRST_STRETCH: u32 = 128;
const STRETCH_GROWTH: u32 = 8;

pub struct PathReply {
    pub summary: PathSummary,
    /// Holds the reply's memory until it is dropped.
    pub body: BoxStream<'static, Result<Bytes>>,
}

pub async fn path(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    leaf: NodeId,
    query: &PathQuery,
    format: Format,
    trace: &Trace,
) -> Result<PathReply> {
    tree.renew_manifests(trace);
    let leaf = find(&tree, leaf, trace).await?;
    let allowance = Allowance::new(queries.clone());
    let selector = Arc::new(Selector::new(query.filter.clone(), query.matching_only));
    let path = Path { queries, tree: &tree, leaf: &leaf, allowance: &allowance };

    let first = query.from_depth.unwrap_or(0);
    let mut end = leaf.link.depth.min(query.to_depth.unwrap_or(u32::MAX)) + 1;
    let wanted = query.last.unwrap_or(u32::MAX);
    let mut stretch = wanted.saturating_mul(if query.matching_only { FIRST_STRETCH } else { 1 });
    let (mut parts, mut rows) = (Vec::new(), 0);
    while first < end && rows < wanted as usize {
        let start = first.max(end.saturating_sub(stretch));
        let pieces = path.resolve(start..end, trace).await?;
        parts.splice(..0, Loader { path, selector: &selector, format }.load(pieces, trace.clone()).await?);
        rows = parts.iter().map(Part::rows).sum();
        (end, stretch) = (start, stretch.saturating_mul(STRETCH_GROWTH));
    }
    let excess = rows.saturating_sub(wanted as usize);
    drop_first_rows(&mut parts, excess);

    // Every node that was read is committed and unchanging, so the newest view holds the same path.
    let view = tree.partition_of(leaf.link.id, trace).await?.known();
    let summary = PathSummary {
        nodes: u64::from(leaf.link.depth) + 1,
        rows: (rows - excess) as u64,
        snapshot: format!("{:016x}-{}-{}-{}", tree.id, view.key.number, view.manifest.version, view.end()),
        cost: trace.cost(),
    };
    Ok(PathReply { summary, body: reply::body(queries.clone(), parts, format, allowance) })
}

/// Only a search for matching nodes finds too many, and its parts are all rows.
fn drop_first_rows(parts: &mut Vec<Part>, mut count: usize) {
    parts.retain_mut(|part| {
        if let Part::Rows(rows) = part
            && count > 0
        {
            let (all, dropped) = (std::mem::take(rows), count);
            rows.extend_from(&all, dropped.min(all.len())..all.len());
            count = count.saturating_sub(all.len());
        }
        part.rows() > 0
    });
}
