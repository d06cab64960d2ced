//! Says which earlier faults predict a bug.
//!
//! ```text
//! samples of crashes and controls ──► histories ──► statistics ──► the reply
//! ```
//!
//! The samples have a fixed size, so the cost is bounded. They depend only on the tree's nodes, so every
//! server gives the same answer, before and after compaction.

mod bodies;
mod histories;
mod samples;
mod shape;
mod statistics;

use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Cause, CauseEvent, Causes, CausesQuery, NodeId, Result, Signature, Trend};
use tokio::sync::OnceCell;

use self::histories::Histories;
pub use self::histories::HistoryCache;
use self::samples::{SAMPLED_ENDS, Samples};
use self::statistics::{Association, Evidence, History, rank};
use super::baseline::Baseline;
use super::{Findings, Grouping, Triage, has_findings};
use crate::catalog::Tree;

/// The statistics take about as long for one fault as decoding so many bytes does.
const FAULT_WORK_BYTES: usize = 1024;

/// What questions for several bugs of a closed tree can share.
#[derive(Default)]
pub struct Shared {
    bugs: OnceCell<(Grouping, Findings)>,
    samples: OnceCell<Arc<Samples>>,
    /// The histories of the sampled nodes, and of the ends of runs.
    controls: OnceCell<(Vec<History>, Vec<History>)>,
    /// With all that it has looked up, since the bugs' paths share their ancestors.
    histories: Mutex<Arc<OnceCell<Histories>>>,
}

impl Shared {
    /// Frees the memory that earlier bugs have taken.
    pub fn forget_paths(&self) {
        *self.histories.lock() = Arc::default();
    }
}

impl Triage {
    /// The other tree is read by this one's rules.
    #[boxed]
    pub async fn causes(
        self: &Arc<Self>,
        tree: Arc<Tree>,
        against: Option<Arc<Tree>>,
        signature: Signature,
        query: &CausesQuery,
    ) -> Result<Causes> {
        if has_findings(&tree) {
            return self.stored_causes(&tree, signature, query).await;
        }
        self.find_causes(tree, against, signature, query, &Shared::default()).await
    }

    #[boxed]
    pub(super) async fn find_causes(
        self: &Arc<Self>,
        tree: Arc<Tree>,
        against: Option<Arc<Tree>>,
        signature: Signature,
        query: &CausesQuery,
        shared: &Shared,
    ) -> Result<Causes> {
        // Of the other tree only crashes are read.
        if let Some(against) = &against {
            against.refuse_if_thinned(Some(&query.kinds)).await?;
        }
        let count = async || {
            let grouping = Grouping::of(&tree, &query.kinds).await?;
            self.findings(&tree, &grouping).await.map(|found| (grouping, found))
        };
        let (grouping, found) = shared.bugs.get_or_try_init(count).await?;
        // One tree after the other, so that a question never holds a place while it waits for a second.
        let mut earlier_crashes = Vec::new();
        if let Some(against) = &against {
            let earlier = self.findings(against, grouping).await?;
            let samples = self.samples(against, &earlier, grouping, &query.of).await?;
            let histories = Histories::new(self, against, &query.of, &grouping.rules).await?;
            let moved = Baseline::new(&earlier, found, grouping.rules.naming()).moved;
            earlier_crashes =
                histories.of(samples.crashes(*moved.get(&signature).unwrap_or(&signature))).await?;
        }
        let samples =
            shared.samples.get_or_try_init(|| self.samples(&tree, found, grouping, &query.of)).await?;
        let (known, begin) =
            (shared.histories.lock().clone(), || Histories::new(self, &tree, &query.of, &grouping.rules));
        let histories = known.get_or_try_init(begin).await?.clone();
        let (group, crashes) = (found.summary.groups.get(&signature), samples.crashes(signature));
        let mut reply = Causes {
            text: group.map(|group| group.text.clone()),
            total: group.map_or(0, |group| group.count),
            sampled: crashes.len() as u64,
            unexplained: crashes.len() as u64,
            causes: Vec::new(),
            unknown_kinds: found
                .unknown_kinds
                .iter()
                .chain(&*histories.unknown_kinds)
                .map(|(kind, near)| (kind.clone(), near.clone()))
                .collect(),
        };
        if crashes.is_empty() || histories.unknown_kinds.len() == query.of.len() {
            return Ok(reply);
        }

        let controls = &samples.nodes;
        if let Some((known, _)) = shared.controls.get() {
            histories.learn(controls, known);
        }
        let ends = async {
            match &samples.ends {
                Some(ends) => histories.of(ends).await,
                None => histories.of_ends(&controls[..controls.len().min(SAMPLED_ENDS)], &query.kinds).await,
            }
        };
        let of_controls = shared.controls.get_or_try_init(|| try_join(histories.of(controls), ends));
        let (of_crashes, of_controls) = try_join(histories.of(crashes), of_controls).await?;
        let (nodes, ends) = of_controls.clone();
        let evidence = Evidence { crashes: of_crashes, nodes, ends, earlier_crashes };
        let faults: usize = evidence.nodes.iter().map(|history| history.faults.len()).sum();
        let ranked = tree.storage.runtime.compute(faults * FAULT_WORK_BYTES, move || rank(&evidence)).await;

        let causes = ranked.iter().map(|found| describe(found, crashes, &histories, against.is_some()));
        reply.causes = try_join_all(causes.collect_vec()).await?;
        reply.unexplained -= reply.causes.iter().map(|cause| cause.crashes).sum::<u64>();
        Ok(reply)
    }
}

async fn describe(
    found: &Association,
    crashes: &[NodeId],
    histories: &Histories,
    has_trend: bool,
) -> Result<Cause> {
    let examples = found.crashes.iter().map(|crash| (crash.depth, crashes[crash.position], &crash.faults));
    let (example_depth, example, faults) = examples.min().expect("a cause explains some crashes");
    let example_events = histories.events(example, faults).await?;
    let mut names = found.names.clone();
    let text = |event: &CauseEvent| match names.iter().position(|&name| name == bodies::fault(event).name) {
        Some(at) => {
            names.remove(at);
            event.text.clone()
        }
        None => bodies::family(&event.text),
    };
    let mut events = example_events.iter().map(text).collect_vec();
    if !found.is_ordered {
        events.sort();
    }
    Ok(Cause {
        events,
        ordered: found.is_ordered,
        same_target: found.has_one_target,
        span: found.span,
        within: found.within,
        crashes: found.crashes.len() as u64,
        unrelated: found.unrelated as u64,
        // With no more digits, it comes back unchanged from the JSON that a pruning stores.
        base_rate: (found.base_rate * 1e15).round() / 1e15,
        example: Some(example),
        example_depth,
        example_events,
        trend: has_trend.then_some(if found.is_in_earlier { Trend::Ongoing } else { Trend::New }),
    })
}
