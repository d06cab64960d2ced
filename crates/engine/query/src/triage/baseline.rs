//! What the earlier tree of a comparison, the **baseline**, shows about a bug's age.
//!
//! A pruning stores the texts of bugs, but not the bodies that it removes. Other rules, or another release, might give
//! those bodies other texts. Such a stored bug is **unsure**, and proves nothing:
//!
//! | the baseline has | the bug is |
//! |---|---|
//! | a crash of it, or a stored bug of its name that is sure | old |
//! | neither, but an unsure bug that may be this one | of unknown age |
//! | otherwise | new |

use std::collections::BTreeSet;

use itertools::Itertools;
use rootline_protocol::{Bug, Code, Error, Naming, Signature, Trend};

use super::Findings;
use crate::format::bug_table::{Group, UNSURE};

/// With so many crashes expected, a bug that is still there shows none in one tree of twenty.
const GONE_FROM_CRASHES: u128 = 3;
const NAMED_IN_A_REFUSAL: usize = 5;

pub struct Baseline<'a> {
    earlier: &'a Findings,
    found: &'a Findings,
    naming: &'a Naming,
    /// The bugs that are unsure in each of the two.
    unsure: [BTreeSet<Signature>; 2],
}

impl<'a> Baseline<'a> {
    /// Both were `found` by this `naming`.
    pub fn new(earlier: &'a Findings, found: &'a Findings, naming: &'a Naming) -> Self {
        Baseline { earlier, found, naming, unsure: [earlier, found].map(|of| of.summary.heirs(UNSURE)) }
    }

    /// `None` if the later tree has the bug, and its age is unknown.
    pub fn trend(&self, bug: Signature) -> Option<Trend> {
        let [unsure_earlier, unsure_now] = &self.unsure;
        let Some(Group { text, .. }) = self.found.summary.groups.get(&bug) else {
            let count = self.earlier.summary.groups.get(&bug)?.count;
            let [count, nodes, earlier] = [count, self.found.nodes, self.earlier.nodes].map(u128::from);
            let is_gone = count * nodes >= GONE_FROM_CRASHES * earlier && !unsure_earlier.contains(&bug);
            return Some(if is_gone { Trend::Gone } else { Trend::Unseen });
        };
        let has_it = |tree: &Findings, unsure: &BTreeSet<Signature>| {
            tree.remaining.as_ref().is_some_and(|left| left.groups.contains_key(&bug))
                || tree.summary.groups.contains_key(&bug) && !unsure.contains(&bug)
        };
        let is_ruled_out = unsure_earlier.is_empty()
            || self.earlier.stored_by.as_ref().is_some_and(|then| then.agrees_on(text, self.naming));
        match (has_it(self.found, unsure_now), has_it(self.earlier, unsure_earlier)) {
            (true, true) => Some(Trend::Ongoing),
            (true, false) if is_ruled_out => Some(Trend::New),
            _ => None,
        }
    }

    /// `None` if a pruning has lost it.
    pub fn count(&self, bug: Signature) -> Option<u64> {
        let listed = self.earlier.summary.groups.get(&bug).map(|group| group.count);
        listed.or((self.trend(bug) == Some(Trend::New)).then_some(0))
    }

    /// Its bugs, but for the unsure ones that the later tree has under their present names.
    pub fn bugs(&self) -> impl Iterator<Item = (&'a Signature, &'a Group)> {
        let is_renamed = |bug| self.unsure[0].contains(bug) && !self.found.summary.heirs(*bug).is_empty();
        self.earlier.summary.groups.iter().filter(move |(bug, _)| !is_renamed(bug))
    }

    /// For these bugs of unknown age, which no mark settles.
    pub fn refusal(&self, tree: &str, against: &str, bugs: &[&Bug]) -> Error {
        let is_in_the_later = bugs.iter().all(|bug| self.unsure[1].contains(&bug.signature));
        let (pruned, other) =
            if is_in_the_later { (tree, "") } else { (against, "compare with another tree, or ") };
        let mut named = bugs.iter().take(NAMED_IN_A_REFUSAL).map(|bug| bug.signature).join(", ");
        if bugs.len() > NAMED_IN_A_REFUSAL {
            named += &format!(" and {} more", bugs.len() - NAMED_IN_A_REFUSAL);
        }
        Code::Removed.error(format!(
            "{against} cannot show whether these bugs of {tree} are old: {named}. The crashes of {pruned} were pruned \
             under other rules or by an earlier release, so {other}mark these bugs"
        ))
    }
}
