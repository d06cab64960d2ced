//! Whether a cause also predicts the same bug's crashes in an earlier tree.
//!
//! It is not enough that those often have its faults. If each had a kill and a slow disk, many also had a kill and any
//! other fault, by chance. So the crashes of other causes are set aside, and each fault must matter to the rest.

use itertools::Itertools;

use super::history::Trail;
use super::pattern::{Combination, Pattern, SPANS, Spans};
use super::ranking::CONFIRMATION_COST;
use super::scoring::Study;

/// Crashes that are too few for evidence still show a cause, if all of them have it and they are this share of the bug's.
const LEAST_SHARE: f64 = 0.25;

pub struct Earlier<'a> {
    pub crashes: &'a [Trail],
    pub controls: &'a [Trail],
    /// The patterns that were found in either tree.
    pub rivals: &'a [Pattern],
    pub spans: Spans,
}

impl<'a> Earlier<'a> {
    /// The `cause`'s patterns all have the same faults.
    pub fn is_predicted_by(&self, cause: &[&Pattern]) -> bool {
        let own = &cause[0].combination;
        let others = self.rivals.iter().filter(|Pattern { combination, .. }| {
            !own.has_names_of(combination) && !own.includes(combination)
        });
        let others = others.map(|pattern| pattern.finder(self.spans)).collect_vec();
        let is_left = |trail: &&Trail| others.iter().all(|find| find(trail).is_none());
        let crashes = self.crashes.iter().filter(is_left).collect_vec();

        let finders = cause.iter().map(|pattern| pattern.finder(self.spans)).collect_vec();
        let have_all = crashes.iter().all(|trail| finders.iter().any(|find| find(trail).is_some()));
        if have_all && crashes.len() as f64 >= LEAST_SHARE * self.crashes.len() as f64 {
            return true;
        }
        let study = Study::new(crashes, self.controls.iter().filter(is_left), self.spans);
        cause.iter().any(|pattern| needs_each_fault(&study, pattern))
    }
}

/// Whether the pattern sets the crashes apart, also among the nodes that have all but any one of its faults.
fn needs_each_fault(study: &Study, pattern: &Pattern) -> bool {
    let Pattern { combination, span, window } = pattern;
    let holds = |study: &Study| study.evidence(combination)[*span][*window] >= CONFIRMATION_COST;
    let parts = combination.names.iter().copied().combinations(combination.names.len() - 1);
    let part =
        |names| Pattern { combination: Combination::of(names, false), span: SPANS - 1, window: *window };
    holds(study) && parts.filter(|names| !names.is_empty()).all(|names| holds(&study.given(&part(names))))
}
