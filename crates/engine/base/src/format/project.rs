//! What users have said about a project's bugs. It is not derived, and outlives the project's trees.
//!
//! Rules and marks are lists of **entries**, of which later ones win. Each holds only for the trees on which its author
//! had the right to make it. A removal is an entry too, so that an older copy of the record cannot bring anything back.
//! The entries of the last few changes of rules stay even when others have replaced them, since tickets hold their signatures.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rootline_protocol::{Naming, Rule, Signature, Status, Trees};
use serde::{Deserialize, Serialize};

use super::after_header;
use super::changes::Changes;
use super::old::project::OldProject;
use super::record::{Record, Versioned};
use crate::base::wire::unframe;

const REMEMBERED_CHANGES_OF_RULES: usize = 64;
/// Among the `old_scopes`, it stands for lists that later ones may have replaced.
pub const SCOPE_OF_LOST_RULES: Trees = Trees::Only(Vec::new());

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProjectRecord {
    pub(super) version: u64,
    pub rules: Vec<StoredRule>,
    /// Those for which format 8 had a list of rules, even an empty one.
    pub old_scopes: Vec<Trees>,
    pub marks: Vec<StoredMark>,
    /// Those of the marks, by their fingerprints.
    pub namings: BTreeMap<u64, Naming>,
    pub changes: Changes<Subject>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    Rules,
    Mark(Signature),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredRule {
    pub rule: Rule,
    pub is_removed: bool,
    pub scope: Trees,
    /// When it was made, but later than every entry before it. Format 8 did not record that, and its rules have 0.
    pub order: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredMark {
    pub signature: Signature,
    pub status: Status,
    /// `None` leaves the link as each reader saw it before. An empty one removes it.
    pub link: Option<String>,
    /// Only those who may read this tree see it.
    pub tree: String,
    pub scope: Trees,
    pub marked_ms: u64,
    /// A fixed bug has returned if it has a crash that was committed later than this.
    pub fixed_after_ms: u64,
    /// The mark means the crashes that have its signature under one of these.
    pub namings: BTreeSet<u64>,
    /// Of a bug that is fixed or that an edit may move, if its tree had it.
    pub text: Option<String>,
    /// The signatures of the marks that the bug had inherited. For its crashes, this one takes their place.
    ///
    /// A fix whose time is that of a run has its own here too, since it undoes what marks through copies have settled.
    /// One whose time comes from a foreign node has [`FOREIGN_TIME`].
    pub replaces: BTreeSet<Signature>,
    pub order: u64,
}

/// It is no bug's signature.
pub const FOREIGN_TIME: Signature = Signature(3);

impl ProjectRecord {
    pub fn catch_up(&mut self, other: &ProjectRecord) {
        if self.version < other.version {
            self.clone_from(other);
        }
    }

    /// The same for the copy, so that the swap which writes it gives it the original's version.
    pub fn follow(&mut self, original: &ProjectRecord) {
        if self.version < original.version {
            *self = ProjectRecord { version: original.version - 1, ..original.clone() };
        }
    }

    pub fn next_order(&self, now_ms: u64) -> u64 {
        let orders = self.rules.iter().map(|rule| rule.order).chain(self.marks.iter().map(|mark| mark.order));
        now_ms.max(orders.max().unwrap_or(0) + 1)
    }

    /// Those that hold for the tree, in the order in which they were added.
    pub fn rules_of(&self, tree: &str) -> Vec<&StoredRule> {
        in_force(&self.rules, tree)
    }

    /// Each list of rules that the tree may have had, with the order of its last entry. The last is the present one.
    pub fn rule_history_of(&self, tree: &str) -> Vec<(u64, Vec<Rule>)> {
        // Format 8 kept only the last list. Most often, its rules were added one by one.
        let changes = self.rules.chunk_by(|a, b| a.order == b.order && a.order > 0);
        let lists = changes.scan(0, |end, change| {
            *end += change.len();
            let rules = in_force(&self.rules[..*end], tree).into_iter().map(|entry| entry.rule.clone());
            Some((change[0].order, rules.collect()))
        });
        [(0, Vec::new())].into_iter().chain(lists).collect()
    }

    /// The entries that give the tree these rules. They hold only the difference, so no rule spreads to further trees.
    pub fn entries_for(&self, tree: &str, rules: &[Rule], author: &Trees, order: u64) -> Vec<StoredRule> {
        let present = self.rules_of(tree);
        let entry =
            |rule: &Rule, is_removed, scope| StoredRule { rule: rule.clone(), is_removed, scope, order };
        let removed = present.iter().filter(|old| !rules.contains(&old.rule));
        let mut in_place = present.iter();
        let added =
            rules.iter().unique().skip_while(|&rule| in_place.any(|old| old.rule == *rule)).map(|rule| {
                let moved = present.iter().find(|old| old.rule == *rule);
                entry(rule, false, author.narrow(moved.map_or(&Trees::All, |old| &old.scope)))
            });
        removed.map(|old| entry(&old.rule, true, author.clone())).chain(added).collect()
    }

    pub fn add_rules(&mut self, entries: impl IntoIterator<Item = StoredRule>) {
        self.rules.extend(entries);
        let changes = self.rules.iter().map(|entry| entry.order).unique();
        let forgotten = changes.k_largest(REMEMBERED_CHANGES_OF_RULES + 1).nth(REMEMBERED_CHANGES_OF_RULES);
        for entry in std::mem::take(&mut self.rules) {
            self.rules.retain(|earlier| {
                let is_replaced = earlier.rule == entry.rule && entry.scope.covers(&earlier.scope);
                !is_replaced || earlier.order != entry.order && Some(entry.order) > forgotten
            });
            self.rules.push(entry);
        }
    }

    /// Adds each at its place in time, and leaves out those that nobody can see any more.
    pub fn add_marks(&mut self, others: &[StoredMark], namings: impl IntoIterator<Item = Naming>) {
        let mut by_bug = BTreeMap::<_, Vec<_>>::new();
        for mark in
            std::mem::take(&mut self.marks).iter().merge_by(others, |own, other| own.order <= other.order)
        {
            let earlier = by_bug.entry(mark.signature).or_default();
            earlier.retain(|earlier: &StoredMark| {
                !mark.hides(earlier) || !mark.namings.is_superset(&earlier.namings)
            });
            // One that was made under other rules may mean further crashes, so a withdrawal frees only its link.
            for kept in earlier.iter_mut().filter(|kept| mark.status == Status::None && mark.hides(kept)) {
                kept.link = None;
            }
            earlier.push(mark.clone());
        }
        self.marks =
            by_bug.into_values().kmerge_by(|a, b| (a.order, a.signature) < (b.order, b.signature)).collect();
        self.namings.extend(namings.into_iter().map(|naming| (naming.fingerprint(), naming)));
        let used = BTreeSet::from_iter(self.marks.iter().flat_map(|mark| &mark.namings));
        self.namings.retain(|fingerprint, _| used.contains(fingerprint));
    }

    /// Adds the entries of another copy of this record. Format 8's lists have no time, so of two for one scope this one's stays.
    pub fn merge(&mut self, other: &ProjectRecord) {
        let own = std::mem::take(&mut self.rules);
        let is_taken = |entry: &&StoredRule| entry.order > 0 || !self.old_scopes.contains(&entry.scope);
        let others = other.rules.iter().filter(is_taken).cloned().collect_vec();
        let scopes = other.old_scopes.iter().filter(|scope| !self.old_scopes.contains(scope));
        self.old_scopes.extend(scopes.cloned().collect_vec());
        self.add_rules(
            others.into_iter().merge_by(own.iter().cloned(), |other, own| other.order <= own.order),
        );
        self.add_marks(&other.marks, other.namings.values().cloned());
    }
}

fn in_force<'a>(entries: &'a [StoredRule], tree: &str) -> Vec<&'a StoredRule> {
    let entries = entries.iter().rev().filter(|entry| entry.scope.includes(tree));
    let latest_first = entries.unique_by(|entry| &entry.rule).filter(|entry| !entry.is_removed).collect_vec();
    latest_first.into_iter().rev().collect()
}

impl StoredMark {
    /// A mark that was made through another tree may have other readers, so only a withdrawal takes its place. A
    /// withdrawal stands for all that it has hidden, which a backup may bring back, so only another takes its place too.
    fn hides(&self, earlier: &StoredMark) -> bool {
        let is_successor = self.tree == earlier.tree
            && earlier.status != Status::None
            && (self.link.is_some() || earlier.link.is_none());
        self.scope.covers(&earlier.scope) && (self.status == Status::None || is_successor)
    }
}

impl Record for ProjectRecord {
    const MAGIC: [u8; 4] = OldProject::MAGIC;
    const VERSION: u16 = 9;

    fn decode(bytes: &[u8]) -> Option<Self> {
        match after_header(unframe(bytes)?, Self::MAGIC, OldProject::VERSION) {
            Some(_) => OldProject::decode(bytes).map(Self::from),
            None => postcard::from_bytes(after_header(unframe(bytes)?, Self::MAGIC, Self::VERSION)?).ok(),
        }
    }
}

impl Versioned for ProjectRecord {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(record: &mut ProjectRecord, author: &str, tree: &str, masks: &str) {
        let author = if author == "all" { Trees::All } else { Trees::Only(vec![author.into()]) };
        let rules = masks.chars().map(|mask| Rule::Mask(mask.into())).collect_vec();
        record.add_rules(record.entries_for(tree, &rules, &author, record.next_order(5)));
    }

    fn masks<const N: usize>(record: &ProjectRecord, trees: [&str; N]) -> [String; N] {
        let mask =
            |entry: &StoredRule| if let Rule::Mask(mask) = &entry.rule { mask.clone() } else { panic!() };
        trees.map(|tree| record.rules_of(tree).into_iter().map(mask).collect())
    }

    #[test]
    fn a_teams_rule_stays_in_its_trees_whatever_an_operator_adds_or_moves() {
        let record = &mut ProjectRecord::default();
        set(record, "a", "a", "1");
        set(record, "b", "b", "2");
        set(record, "all", "a", "13");
        assert_eq!(masks(record, ["a", "b", "c"]), ["13", "23", "3"]);
        set(record, "all", "a", "431");
        assert_eq!(masks(record, ["a", "b", "c"]), ["431", "243", "43"]);
        set(record, "b", "b", "32");
        assert_eq!(masks(record, ["a", "b", "c"]), ["431", "32", "43"]);
    }

    #[test]
    fn the_last_changes_of_rules_are_remembered_and_no_more() {
        let record = &mut ProjectRecord::default();
        for masks in ["1", "2", "21"].iter().cycle().take(300) {
            set(record, "all", "a", masks);
        }
        record.merge(&record.clone());
        let lengths = record.rule_history_of("a").iter().rev().map(|(_, rules)| rules.len()).collect_vec();
        assert_eq!(lengths[..63], [2, 1, 1].repeat(21));
        assert!(lengths.len() <= REMEMBERED_CHANGES_OF_RULES + 3);
    }

    #[test]
    fn no_older_copy_changes_the_marks() {
        let statuses = [Status::Known, Status::Fixed, Status::None];
        let choices = itertools::iproduct!(statuses, ["a", "b"], [None, Some("ticket")]);
        for history in std::iter::repeat_n(choices, 4).multi_cartesian_product() {
            let (mut live, mut copies) = (ProjectRecord::default(), Vec::new());
            for (&(status, tree, link), order) in history.iter().zip(1..) {
                let mark = StoredMark {
                    signature: Signature(7),
                    status,
                    link: link.or((status == Status::None).then_some("")).map(String::from),
                    tree: tree.into(),
                    scope: Trees::All,
                    marked_ms: order,
                    fixed_after_ms: 0,
                    namings: [1].into(),
                    text: None,
                    replaces: BTreeSet::new(),
                    order,
                };
                live.add_marks(&[mark], []);
                copies.push(live.clone());
            }
            for copy in copies {
                let mut restored = live.clone();
                restored.merge(&copy);
                assert_eq!(restored.marks, live.marks, "{history:?}");
            }
        }
    }

    #[test]
    fn copies_of_any_age_merge_to_the_latest_rules() {
        let mut live = ProjectRecord::default();
        let copies = [("all", "12"), ("a", "123"), ("all", "342")].map(|(author, rules)| {
            set(&mut live, author, "a", rules);
            live.clone()
        });
        for order in copies.iter().permutations(3) {
            let mut restored = ProjectRecord::default();
            order.into_iter().for_each(|copy| restored.merge(copy));
            assert_eq!(masks(&restored, ["a", "b"]), ["342", "42"]);
        }
    }
}
