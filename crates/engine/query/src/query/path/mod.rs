//! The root-to-leaf query and its narrowings.
//!
//! It has two halves. First `plan` proves the path whole and cuts it into `step`s. Then the `pipeline` has each step
//! `load`ed and made into a `part` by its `recipe`, while `reply` sends the earlier ones. No size of path is too large
//! for either half. What `segments` has cached of earlier replies skips both.

pub(super) mod forks;
pub mod held;
pub mod homes;
pub mod light_trees;
pub(super) mod load;
pub(super) mod part;
mod pipeline;
mod plan;
pub(super) mod prefetch;
mod recipe;
pub(super) mod reply;
pub(super) mod segments;
pub(super) mod step;

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::pending;
use futures::stream::BoxStream;
use rootline_protocol::held::Tags;
use rootline_protocol::reply::decode_arrow_part;
use rootline_protocol::{Format, NodeId, PathQuery, PathSummary, Result, Rows, StoreCost};

use self::homes::Visit;
use self::part::Shape;
use self::pipeline::Pipeline;
use self::plan::{Plan, plan};
use self::segments::Recorder;
use self::step::Step;
use super::Queries;
use super::allowance::Allowance;
use super::resolve::{Found, Path, find_for};
use super::select::Selector;
use crate::admission::{Admission, Class};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::skiptree::Link;

/// The headers wait this long at most for the reads that have begun, so that they can count them all, and
/// so that a failure still gets its own status.
const PRELOAD: Duration = Duration::from_secs(1);

pub struct PathReply {
    pub summary: PathSummary,
    pub tags: Tags,
    pub body: BoxStream<'static, Result<Bytes>>,
    /// Present if the body may need reads that the summary does not count. Gives the cost so far.
    pub later_cost: Option<Box<dyn Fn() -> StoreCost + Send>>,
    /// Whoever sends the body sets this while it keeps the body waiting, so that the client does not seem slow.
    pub is_queued: Arc<AtomicBool>,
}

/// What all the work for one reply shares.
pub(super) struct Question {
    pub queries: Arc<Queries>,
    pub tree: Arc<Tree>,
    pub leaf: Found,
    pub selector: Selector,
    pub format: Format,
    pub may_have_segments: bool,
    pub segment_ends: Vec<Link>,
    pub admission: Arc<Admission>,
    pub trace: Trace,
}

impl Question {
    pub fn shape(&self) -> Shape {
        let Selector { matching_only, keys, .. } = self.selector;
        Shape { format: self.format, filter: self.selector.fingerprint(), matching_only, keys }
    }

    pub fn path<'a>(&'a self, allowance: &'a Allowance) -> Path<'a> {
        let Question { queries, tree, leaf, selector, .. } = self;
        // guard keys-beside-heads: `Some(selector)` -> `$.filter(|_| false)`
        let selector = Some(selector);
        Path { queries, tree, leaf, allowance, selector, recall: None, prefetch: None, may_end_below: None }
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
    let (question, plan) = prove(queries, Class::Path, tree, leaf, query, format, trace).await?;
    let (link, visit) = (question.leaf.link, Visit::of(&question, query, &plan.steps));
    let recorder = Recorder::new(&question, &plan.steps);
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
    let tags = Tags { own: held::tag(tree, &question.leaf, &view), continued: None };
    let later_cost = (!is_loaded).then(|| Box::new(move || trace.cost()) as _);
    let is_queued = Arc::<AtomicBool>::default();
    Ok(PathReply {
        summary,
        tags,
        body: reply::body(question, pipeline, recorder, visit, is_queued.clone()),
        later_cost,
        is_queued,
    })
}

/// Takes a path's rows in order, a part at a time.
pub trait Fold: Any + Send {
    fn add(&mut self, rows: &Rows);
}

/// Makes a [`Fold`] for a path of so many nodes.
pub type StartFold<'a> = &'a (dyn Fn(u32) -> Box<dyn Fold> + Sync);

/// Folds a path's rows on the compute threads.
pub async fn fold(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    leaf: NodeId,
    query: &PathQuery,
    start: StartFold<'_>,
    trace: &Trace,
) -> Result<Box<dyn Fold>> {
    let (question, plan) = prove(queries, Class::Scan, tree, leaf, query, Format::Arrow, trace).await?;
    question.admission.work(plan.steps.iter().map(Step::decoded_bytes).sum()).await;
    let (mut pipeline, mut folded) =
        (Pipeline::new(&question, plan.steps), start(question.leaf.link.depth + 1));
    while let Some(part) = pipeline.first_part().await? {
        let bytes = pipeline.pop().decoded_bytes();
        let work = move || {
            folded.add(&decode_arrow_part(part.encoded.chunks.concat().into())?);
            drop(part);
            Result::<_>::Ok(folded)
        };
        folded = queries.runtime.compute(bytes, work).await?;
    }
    Ok(folded)
}

async fn prove(
    queries: &Arc<Queries>,
    class: Class,
    tree: Arc<Tree>,
    leaf: NodeId,
    query: &PathQuery,
    format: Format,
    trace: &Trace,
) -> Result<(Arc<Question>, Plan)> {
    let admission = Arc::new(queries.admission(class, &query.filter));
    let is_cold = tree.is_cold();
    queries.read_ahead(&tree, leaf, trace);
    let (selector, beside) = (Selector::of(query), trace.shared());
    let leaf = tokio::select! {
        biased;
        never = tree.read_if_small(&beside).then(|()| pending()), if is_cold => never,
        leaf = find_for(&tree, leaf, Some(&selector), trace) => leaf?,
    };
    let depths = query.from_depth.unwrap_or(0)..leaf.link.depth.min(query.to_depth.unwrap_or(u32::MAX)) + 1;
    let segment_ends = segments::ends(&tree, &leaf, &selector, format, trace).await?;
    // JSON's parts are packed one by one, and those of matching nodes must be counted. A fold would decode a whole segment at once.
    let may_have_segments = format != Format::Json && !selector.matching_only && matches!(class, Class::Path);
    let (queries, trace) = (queries.clone(), trace.clone());
    let question = Arc::new(Question {
        queries,
        tree,
        leaf,
        selector,
        format,
        may_have_segments,
        segment_ends,
        admission,
        trace,
    });
    let plan = plan(&question, depths, query.last.unwrap_or(u32::MAX)).await?;
    Ok((question, plan))
}
