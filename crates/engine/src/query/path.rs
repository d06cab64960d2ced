//! The root-to-leaf query and its narrowings.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use rootline_protocol::{Format, NodeId, PathQuery, PathSummary, Result, StoreCost};

use super::admission::Admission;
use super::allowance::Allowance;
use super::pipeline::Pipeline;
use super::plan::plan;
use super::resolve::{Found, Path, find};
use super::select::Selector;
use super::{Queries, reply};
use crate::base::Trace;
use crate::catalog::Tree;

/// The headers wait this long at most for the reads that have begun, so that they can count them all, and
/// so that a failure still gets its own status.
const PRELOAD: Duration = Duration::from_secs(1);

pub struct PathReply {
    pub summary: PathSummary,
    pub body: BoxStream<'static, Result<Bytes>>,
    /// Present if the body may need reads that the summary does not count. Gives the cost so far.
    pub later_cost: Option<Box<dyn Fn() -> StoreCost + Send>>,
}

/// What all the work for one reply shares.
pub(super) struct Question {
    pub queries: Arc<Queries>,
    pub tree: Arc<Tree>,
    pub leaf: Found,
    pub selector: Selector,
    pub format: Format,
    pub admission: Arc<Admission>,
    pub trace: Trace,
}

impl Question {
    pub fn path<'a>(&'a self, allowance: &'a Allowance) -> Path<'a> {
        Path { queries: &self.queries, tree: &self.tree, leaf: &self.leaf, allowance }
    }

    /// How much of the forgotten steps is resolved again at once.
    pub fn recalled_bytes(&self) -> usize {
        self.admission.most_bytes() / 8
    }
}

pub async fn path(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    leaf: NodeId,
    query: &PathQuery,
    format: Format,
    trace: &Trace,
) -> Result<PathReply> {
    let admission = Arc::new(queries.long_paths.admission());
    tree.renew_manifests(trace);
    let leaf = find(&tree, leaf, trace).await?;
    let (link, selector) = (leaf.link, Selector::new(query.filter.clone(), query.matching_only));
    let (queries, trace) = (queries.clone(), trace.clone());
    let question = Arc::new(Question { queries, tree, leaf, selector, format, admission, trace });

    let depths = query.from_depth.unwrap_or(0)..link.depth.min(query.to_depth.unwrap_or(u32::MAX)) + 1;
    let plan = plan(&question, depths, query.last.unwrap_or(u32::MAX)).await?;
    let mut pipeline = Pipeline::new(&question, plan.steps);
    let is_loaded = pipeline.preload(PRELOAD).await?;

    // Every node that was read is committed and unchanging, so the newest view holds the same path.
    let (tree, trace) = (&question.tree, question.trace.clone());
    let view = tree.partition_of(link.id, &trace).await?.known();
    let summary = PathSummary {
        nodes: u64::from(link.depth) + 1,
        rows: plan.rows as u64,
        snapshot: format!("{:016x}-{}-{}-{}", tree.id, view.key.number, view.manifest.version, view.end()),
        cost: trace.cost(),
    };
    let later_cost = (!is_loaded).then(|| Box::new(move || trace.cost()) as _);
    Ok(PathReply { summary, body: reply::body(question, pipeline), later_cost })
}
