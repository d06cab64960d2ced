//! A pruning changes neither when a tree last ran, nor when one of its bugs did.
//!
//! Only a node that is no [copy](super::copies) gives such a time, and a pruning may remove that very node. So it stores
//! each time twice: without the local copies, and without any.

use std::collections::BTreeMap;
use std::sync::Arc;

use rangemap::RangeSet;
use rootline_protocol::{NodeId, Result, Signature};

use super::copies::Copies;
use super::{Findings, Grouping, Triage};
use crate::catalog::Tree;
use crate::format::bug_table::{Commit, Summary};

/// For each bug that a pruning has stored, the crashes that may be its last run. `None` if an earlier release has left
/// those unknown.
#[derive(Default)]
pub struct PrunedRuns(BTreeMap<Signature, Option<Vec<Commit>>>);

impl PrunedRuns {
    /// Rules may have joined several stored bugs.
    pub fn add(&mut self, bug: Signature, newest: Commit, before_copies: Option<&Vec<Commit>>) {
        let all = self.0.entry(bug).or_insert(Some(Vec::new()));
        *all = all.take().zip(before_copies).map(|(all, more)| [&all[..], more, &[newest]].concat());
    }

    pub fn has(&self, bug: &Signature) -> bool {
        matches!(self.0.get(bug), Some(Some(_)))
    }

    /// The bug's newest crash that is not `skipped`. `left` has those that the tree still has.
    pub fn newest(&self, bug: &Signature, left: &Summary, skipped: &RangeSet<NodeId>) -> Option<Commit> {
        let stored = self.0.get(bug).into_iter().flatten().flatten().filter(|it| !skipped.contains(&it.id));
        stored.copied().chain(left.groups.get(bug).map(|bug| bug.newest)).max()
    }
}

impl Triage {
    /// For a pruning to store: each bug's last runs, where its newest crash is a copy.
    pub(super) async fn runs_before_copies(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        grouping: &Grouping,
        Findings { summary, pruned_runs, .. }: &Findings,
        copies: &Copies,
    ) -> Result<BTreeMap<Signature, Vec<Commit>>> {
        let known = summary.groups.keys().filter(|bug| pruned_runs.0.get(bug).is_none_or(Option::is_some));
        let mut runs = BTreeMap::from_iter(known.map(|&bug| (bug, Vec::new())));
        for skipped in [copies.local.clone(), copies.all()] {
            let ends_in_a_copy = |bug: &Signature| skipped.contains(&summary.groups[bug].newest.id);
            if runs.keys().any(ends_in_a_copy) {
                let left =
                    self.count(tree, &Grouping { skipped: skipped.clone(), ..grouping.clone() }).await?;
                for (bug, runs) in runs.iter_mut().filter(|(bug, _)| ends_in_a_copy(bug)) {
                    runs.extend(pruned_runs.newest(bug, &left.summary, &skipped));
                }
            }
        }
        Ok(runs)
    }
}
