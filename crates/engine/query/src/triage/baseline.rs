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
//!
//! A bug that an edit has [moved](lines::moves) is old too. So is one that a later release has only renamed.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rootline_protocol::{Bug, Code, Error, Naming, Signature, Steps, Trend, lines};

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
    /// For a bug that an edit has moved, its signature in the baseline.
    pub moved: BTreeMap<Signature, Signature>,
    /// The same, and for one that a release has renamed.
    former: BTreeMap<Signature, Signature>,
    /// The later tree's bugs with crashes that had the name of an unsure bug.
    heirs_of_unsure: BTreeSet<Signature>,
}

impl<'a> Baseline<'a> {
    /// Both were `found` by this `naming`.
    pub fn new(earlier: &'a Findings, found: &'a Findings, naming: &'a Naming) -> Self {
        let unsure = [earlier, found].map(|of| of.summary.heirs(UNSURE));
        let moves = lines::moves(&earlier.summary.texts(), &found.summary.texts()).into_iter();
        let sure = moves.filter(|moved| moved.is_sure);
        let moved =
            BTreeMap::from_iter(sure.map(|moved| (Signature::of(moved.to), Signature::of(moved.from))));
        let (mut former, mut heirs_of_unsure) = (moved.clone(), BTreeSet::new());
        for &stored in &unsure[0] {
            let heirs = found.summary.heirs(stored);
            if let Some((then, &heir)) =
                only_other_steps(earlier, naming).zip(heirs.iter().exactly_one().ok())
                && !found.summary.is_finer(heir, then)
            {
                former.insert(heir, stored);
            }
            heirs_of_unsure.extend(heirs);
        }
        Baseline { earlier, found, naming, unsure, moved, former, heirs_of_unsure }
    }

    /// `None` if the later tree has the bug, and its age is unknown.
    pub fn trend(&self, bug: Signature) -> Option<Trend> {
        let [unsure_earlier, unsure_now] = &self.unsure;
        if !self.found.summary.groups.contains_key(&bug) {
            let count = self.earlier.summary.groups.get(&bug)?.count;
            let [count, nodes, earlier] = [count, self.found.nodes, self.earlier.nodes].map(u128::from);
            let is_gone = count * nodes >= GONE_FROM_CRASHES * earlier && !unsure_earlier.contains(&bug);
            return Some(if is_gone { Trend::Gone } else { Trend::Unseen });
        }
        let has = |tree: &Findings, unsure: &BTreeSet<Signature>, bug: Signature| {
            tree.remaining.as_ref().is_some_and(|left| left.groups.contains_key(&bug))
                || tree.summary.groups.contains_key(&bug) && !unsure.contains(&bug)
        };
        let has_same_rules = only_other_steps(self.earlier, self.naming).is_some();
        let is_old = has(self.earlier, unsure_earlier, bug)
            || self
                .former
                .get(&bug)
                .is_some_and(|&then| has_same_rules || has(self.earlier, unsure_earlier, then));
        let is_ruled_out =
            unsure_earlier.is_empty() || has_same_rules && !self.heirs_of_unsure.contains(&bug);
        // The same steps have pruned both, so their names compare as they did then.
        let were_pruned_alike = has_same_rules && self.found.stored_by == self.earlier.stored_by;
        match (has(self.found, unsure_now, bug) || were_pruned_alike, is_old) {
            (true, true) => Some(Trend::Ongoing),
            (true, false) if is_ruled_out => Some(Trend::New),
            _ => None,
        }
    }

    /// `None` if a pruning has lost it.
    pub fn count(&self, bug: Signature) -> Option<u64> {
        let groups = &self.earlier.summary.groups;
        let listed = groups.get(&bug).or_else(|| groups.get(self.former.get(&bug)?)).map(|group| group.count);
        listed.or((self.trend(bug) == Some(Trend::New)).then_some(0))
    }

    /// Its bugs, but for those that the later tree has under their present names.
    pub fn bugs(&self) -> impl Iterator<Item = (&'a Signature, &'a Group)> {
        let moved = BTreeSet::from_iter(self.former.values());
        let is_renamed = move |bug| {
            moved.contains(bug) || self.unsure[0].contains(bug) && !self.found.summary.heirs(*bug).is_empty()
        };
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

/// What the tree's stored bugs were named by, if that had today's rules, and readers that today's steps still use.
fn only_other_steps<'a>(tree: &'a Findings, now: &Naming) -> Option<&'a Naming> {
    tree.stored_by.as_ref().filter(|then| then.rules == now.rules && then.steps >= Steps::Format10)
}
