//! A source may itself be a copy. Its records then say which nodes of earlier trees it has, and the target inherits that.

use std::iter::once;

use rootline_protocol::NodeId;
use rootline_protocol::identity::Incarnation;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::DRAWN_IDS;
use super::records::{Run, SourceRuns, is_file, runs_of_pairs};
use super::translation::Translation;

/// The names of files' sources in other trees begin here, far above a tree's own turns.
const INHERITED_FILES: u64 = 1 << 31;

/// The records of a plan's source. In their runs, that source is the target.
#[derive(Default)]
pub struct Lineage(Vec<SourceRuns>);

impl Lineage {
    /// Only drawn ids mean the same in other trees, and a file's source needs a name that does too.
    pub fn new(tree: Incarnation, sources: impl Iterator<Item = SourceRuns>) -> Lineage {
        let portable = |(name, mut runs): SourceRuns| {
            runs.retain(|run| DRAWN_IDS.contains(&run.source));
            let hash = xxh3_64_with_seed(&name.0.to_be_bytes(), tree.0);
            let is_local = is_file(name) && name.0 < INHERITED_FILES;
            (if is_local { Incarnation(INHERITED_FILES | hash >> 34) } else { name }, runs)
        };
        Lineage(sources.map(portable).filter(|(_, runs)| !runs.is_empty()).collect())
    }

    /// From the source's ids to the target's, for nodes that came from the target, or from a tree that it has them from.
    pub fn infer(&self, target: &Translation<'_>) -> Vec<Run> {
        let mut inferred = Vec::new();
        for &Run { target: own, source: first, nodes } in self.0.iter().flat_map(|(_, runs)| runs) {
            let in_target =
                target.runs_of(first..first + nodes).chain([Run { target: first, source: first, nodes }]);
            inferred.extend(in_target.map(|run| Run { source: own + (run.source - first), ..run }));
        }
        inferred
    }

    /// What the source has from the tree that gave these runs to the target.
    pub fn in_common(&self, name: Incarnation, runs: &[Run]) -> Vec<&Run> {
        let ids = Translation::new(once(runs));
        let is_shared = |run: &Run| ids.runs_of(run.source..run.source + run.nodes).next().is_some();
        let common = self.0.iter().filter(|(other, runs)| *other == name || runs.iter().any(is_shared));
        common.flat_map(|(_, runs)| runs).collect()
    }

    /// The earlier trees' ids for these `pairs` of the target's id and the source's, unless the target `has` them.
    pub fn pass_on<'a>(
        &self,
        pairs: impl Iterator<Item = (NodeId, NodeId)>,
        has: impl Fn(Incarnation) -> &'a [Run],
    ) -> Vec<SourceRuns> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let mut pairs = Vec::from_iter(pairs);
        pairs.sort_unstable_by_key(|&(_, own)| own);
        let earlier_ids = |run: &Run| {
            let Run { target: first, source, nodes } = *run;
            let rest = &pairs[pairs.partition_point(|&(_, own)| own < first)..];
            let within = rest.iter().take_while(move |(_, own)| own - first < nodes);
            within.map(move |&(target, own)| (target, source + (own - first)))
        };
        let inherit = |(name, runs): &SourceRuns| {
            let known = Translation::new(once(has(*name)));
            let is_new = |&(target, id): &(NodeId, NodeId)| {
                target != id && known.in_source(target).chain(known.in_target(id)).next().is_none()
            };
            (*name, runs_of_pairs(runs.iter().flat_map(earlier_ids).filter(is_new)))
        };
        self.0.iter().map(inherit).filter(|(_, runs)| !runs.is_empty()).collect()
    }
}
