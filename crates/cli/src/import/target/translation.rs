//! Leads from a source's ids to the target's and back, by the records.

use std::ops::Range;

use rootline_protocol::NodeId;

use super::records::Run;

/// Each source's runs, in the order of its own ids and in that of the target's.
pub struct Translation<'a>(Vec<[Vec<&'a Run>; 2]>);

/// A run's first id on the side that is given, and on the other.
type Starts = fn(&Run) -> (NodeId, NodeId);
const TO_TARGET: Starts = |run| (run.source, run.target);
const TO_SOURCE: Starts = |run| (run.target, run.source);

impl<'a> Translation<'a> {
    pub fn new(sources: impl Iterator<Item = &'a [Run]>) -> Self {
        let sorted = |runs: &'a [Run], starts: Starts| {
            let mut runs = Vec::from_iter(runs);
            runs.sort_unstable_by_key(|run| starts(run));
            runs
        };
        Translation(sources.map(|runs| [sorted(runs, TO_TARGET), sorted(runs, TO_SOURCE)]).collect())
    }

    /// Keeps the sources that have one of these ids, and those for which `are_known` says so.
    pub fn keep_sources_of(
        &mut self,
        ids: impl Iterator<Item = NodeId> + Clone,
        mut are_known: impl Iterator<Item = bool>,
    ) {
        self.0.retain(|[runs, _]| {
            are_known.next() == Some(true) || ids.clone().any(|id| translate(runs, TO_TARGET, id).is_some())
        });
    }

    /// The parts of runs that translate some of these ids of a source.
    pub fn runs_of(&self, ids: Range<NodeId>) -> impl Iterator<Item = Run> {
        let Range { start, end } = ids;
        self.0.iter().flat_map(move |[runs, _]| {
            let first = runs.partition_point(|run| run.source <= start).saturating_sub(1);
            runs[first..].iter().take_while(move |run| run.source < end).filter_map(move |run| {
                let source = start.max(run.source);
                let nodes = run.nodes.saturating_sub(source - run.source).min(end - source);
                (nodes > 0).then(|| Run { target: run.target + (source - run.source), source, nodes })
            })
        })
    }

    /// One id for each source that has this one.
    pub fn in_target(&self, id: NodeId) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter_map(move |[runs, _]| translate(runs, TO_TARGET, id))
    }

    pub fn in_source(&self, id: NodeId) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter_map(move |[_, runs]| translate(runs, TO_SOURCE, id))
    }
}

fn translate(runs: &[&Run], starts: Starts, id: NodeId) -> Option<NodeId> {
    let run = runs[..runs.partition_point(|run| starts(run).0 <= id)].last()?;
    let (from, to) = starts(run);
    (id - from < run.nodes).then(|| to + (id - from))
}
