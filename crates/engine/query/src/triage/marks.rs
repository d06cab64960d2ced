//! Makes marks, and finds the bugs that they are on.
//!
//! A mark names a signature, and the rules by which that was made. Under other rules its crashes may have other
//! signatures, which are its **heirs**. In doubt a bug inherits `fixed`, and does not inherit `known`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{
    Code, Mark, MarkQuery, Naming, Result, Rule, Signature, Status, Steps, Trees, lines,
};

use super::bugs::Comparison;
use super::fix_time::{Fix, FixTime};
use super::moves::{may_have_moved, moved_heirs};
use super::old_marks::{heirs_by_time, is_old, is_unexplained, lacks_a_keep_rule, may_have_lost_its_rules};
use super::regrouping::is_part_of;
use super::verdict::{Inherited, has_returned, standing_fix_ms};
use super::{Findings, Grouping, Triage, has_findings};
use crate::base::Trace;
use crate::catalog::{Catalog, Freshness, Tree};
use crate::format::bug_table::{ANOTHER, Group, Summary, under};
use crate::format::project::{FOREIGN_TIME, StoredMark};
use crate::project::{self, Author, Project};

/// Those of one project.
pub struct Marks {
    /// Latest last.
    pub by_bug: BTreeMap<Signature, Vec<Inherited>>,
    /// The `fixed` ones whose bug is unknown.
    pub unfollowed: Vec<StoredMark>,
    /// For a bug that has its marks since an edit has moved it, its signature before.
    pub moved: BTreeMap<Signature, Signature>,
}

impl Marks {
    /// Whether these crashes came after any fix that may be their bug's.
    pub fn are_broken_by(&self, bug: &Signature, crashes: &Group) -> bool {
        let inherited = self.by_bug.get(bug).into_iter().flatten().map(|inherited| &inherited.mark);
        inherited.chain(&self.unfollowed).any(|mark| has_returned(crashes, mark))
    }
}

impl Triage {
    /// `readable` is where the author may read.
    #[boxed]
    pub async fn mark(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        tree: Arc<Tree>,
        signature: Signature,
        query: &MarkQuery,
        author: &Author,
        readable: &Trees,
    ) -> Result<Mark> {
        query.validate()?;
        let (runtime, project) = (&tree.storage.runtime, Project::of(&tree).await?);
        let earlier = project.marks_for(readable).filter(|mark| mark.signature == signature).collect_vec();
        let is_fixed = query.status == Status::Fixed;
        let (summary, namings) = self.meaning_of(&tree, &project, signature, query).await?;
        let texts = summary.texts();
        let inherited = project.marks_for(readable).filter(|mark| {
            heirs_in(&summary, mark).contains(&signature)
                || may_have_moved(mark, &texts)
                    && moved_heirs(mark, &[mark.signature].into(), &project, None, &BTreeSet::new(), &texts)
                        .contains_key(&signature)
        });
        let text = summary.groups.get(&signature).map(|bug| &bug.text);
        let text =
            text.or(earlier.iter().find_map(|mark| mark.text.as_ref().filter(|text| lines::has_lines(text))));
        let replaces =
            inherited.map(|mark| mark.signature).chain(earlier.iter().flat_map(|mark| mark.replaces.clone()));
        let replaces = replaces.filter(|&other| other != signature).collect();
        let mut mark = StoredMark {
            signature,
            status: query.status,
            link: query.link.clone().or((query.status == Status::None).then(String::new)),
            tree: tree.name.clone(),
            scope: author.scope.clone(),
            marked_ms: runtime.unix_ms(),
            fixed_after_ms: 0,
            namings: namings.iter().map(|naming| naming.fingerprint()).collect(),
            text: text.filter(|text| is_fixed || lines::has_lines(text)).cloned(),
            replaces,
            order: earlier.last().map_or(0, |last| last.order + 1).max(runtime.unix_ms()),
        };
        if query.status == Status::None {
            let own = heirs_in(&summary, &mark);
            let known = project.marks_for(readable).filter(|other| other.status == Status::Known);
            mark.replaces.extend(
                known.map(|other| other.signature).filter(|other| *other != signature && own.contains(other)),
            );
            mark.replaces
                .extend(self.joined_with(catalog, &tree, &project, signature, query, readable).await?);
        }
        // The next campaign may have run already, so the time of the mark would miss its crashes.
        let heirs = heirs_in(&summary, &mark);
        mark.fixed_after_ms = if is_fixed {
            let so_far = time_so_far(&mark, &project, readable, &summary);
            let fix = Fix { summary: &summary, heirs, so_far };
            match self.time_of_fix(catalog, &tree, &query.kinds, fix).await? {
                FixTime::Kept(ms) => ms,
                FixTime::OfImport(ms) => {
                    mark.replaces.extend([signature, FOREIGN_TIME]);
                    ms
                }
                FixTime::OfRun(ms) => {
                    mark.replaces.remove(&FOREIGN_TIME);
                    mark.replaces.insert(signature);
                    ms
                }
            }
        } else {
            heirs.iter().map(|heir| summary.groups[heir].newest.ms).max().unwrap_or(0)
        };
        project::set_mark(&tree, author, &mark, &namings).await?;
        Ok(project::shown(&[&earlier[..], &[&mark]].concat()).expect("there is a mark"))
    }

    /// The marked signatures that later rules have joined with this bug. The tree need not have their crashes.
    async fn joined_with(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        tree: &Tree,
        project: &Project,
        bug: Signature,
        query: &MarkQuery,
        readable: &Trees,
    ) -> Result<Vec<Signature>> {
        let grouping = Grouping::by(project, &query.kinds, &tree.storage.runtime).await?;
        let (mut by_tree, mut joined) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for mark in project.marks_for(readable) {
            if mark.signature != bug && mark.status == Status::Known && may_be_joined(mark, &grouping) {
                by_tree.entry(&mark.tree).or_default().push(mark);
            }
        }
        for (tree, marks) in by_tree {
            let marked = self.summary_of(catalog, tree, &grouping).await?;
            joined.extend(
                marks.iter().filter(|mark| heirs_in(&marked, mark).contains(&bug)).map(|mark| mark.signature),
            );
        }
        Ok(joined)
    }

    /// The tree's bugs, and the namings by which the signature may have been made. It may be from a ticket that is older
    /// than the rules.
    async fn meaning_of(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        project: &Project,
        signature: Signature,
        query: &MarkQuery,
    ) -> Result<(Summary, Vec<Naming>)> {
        let (runtime, is_fixed) = (&tree.storage.runtime, query.status == Status::Fixed);
        let or_empty = |found: Result<Findings>| match found {
            Err(error) if !is_fixed && matches!(error.code, Code::Removed | Code::TooLarge) => {
                Ok(Summary::default())
            }
            found => found.map(|found| found.summary),
        };
        let mut grouping = Grouping::by(project, &query.kinds, runtime).await?;
        let summary = or_empty(self.findings(tree, &grouping).await)?;
        if summary.groups.contains_key(&signature) && !has_findings(tree) {
            return Ok((summary, vec![project.naming()]));
        }
        let mut former = project.former_namings();
        for naming in &former {
            grouping.follow(naming, [signature].into(), runtime).await?;
        }
        let found = self.findings(tree, &grouping).await;
        // A pruned tree may list a bug by its former name.
        let is_present = |found: &Findings| {
            found.summary.groups.contains_key(&signature) && !found.of_other_rules.contains(&signature)
        };
        if found.as_ref().is_ok_and(is_present) {
            former.clear();
        }
        let summary = or_empty(found)?;
        let fits = |naming: &Naming| !summary.heirs(under(naming.fingerprint(), signature)).is_empty();
        let is_withdrawn = |naming: &Naming| {
            let is_under_it = |mark: &StoredMark| {
                mark.signature == signature && mark.namings.contains(&naming.fingerprint())
            };
            query.status == Status::None && project.marks.iter().any(is_under_it)
        };
        former.retain(|then| query.status != Status::Known || !may_be_split_by(then, &project.naming()));
        if former.iter().any(fits) {
            former.retain(fits);
        } else if !is_fixed {
            former.retain(is_withdrawn);
        }
        Ok((summary, former.into_iter().chain([project.naming()]).collect()))
    }

    #[boxed]
    pub(super) async fn marks_by_bug(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        project: &Project,
        readable: &Trees,
        compared: &Comparison,
    ) -> Result<Marks> {
        let (mut by_bug, mut marked_trees) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let (mut unfollowed, mut moved, texts) =
            (Vec::new(), BTreeMap::new(), compared.found.summary.texts());
        let unpruned = compared.found.remaining.is_none().then_some(&compared.found.summary);
        let now = compared.grouping.rules.naming();
        let baseline = compared.earlier.as_ref().map(|earlier| earlier.summary.texts()).unwrap_or_default();
        for mark in project.marks_for(readable).collect_vec() {
            let mut heirs = BTreeSet::from_iter(
                compared.both().flat_map(|found| heirs_in(&found.summary, mark)).chain([mark.signature]),
            );
            let namings = namings_of(mark, project);
            // Later steps may have joined the marked crashes with others, or have left their signature to others.
            let is_of_earlier_steps = namings.iter().all(|then| then.steps != Steps::Latest);
            let may_be_split = mark.status == Status::Known
                && (heirs.len() > 1 || is_of_earlier_steps || may_mean_another_bug(mark, compared));
            let may_be_lost = is_old(&namings) && may_have_lost_its_rules(mark, project);
            let may_have_moved = may_have_moved(mark, &texts);
            let needs_tree = may_be_split || may_be_joined(mark, &compared.grouping);
            if needs_tree || may_be_lost || is_of_earlier_steps || may_have_moved {
                if !marked_trees.contains_key(&mark.tree) {
                    match self.summary_of(catalog, &mark.tree, &compared.grouping).await {
                        // An upgrade or an edit is no reason for one damaged tree to stop other trees' gates.
                        Err(error) if error.code == Code::Corrupt && (is_of_earlier_steps || !needs_tree) => {
                        }
                        summary => _ = marked_trees.insert(&mark.tree, summary?),
                    }
                }
                heirs.extend(
                    marked_trees.get(&mark.tree).into_iter().flat_map(|marked| heirs_in(marked, mark)),
                );
            }
            let marked = marked_trees.get(&mark.tree);
            if mark.status == Status::Fixed {
                heirs.extend(heirs_by_text(mark, compared));
            } else if may_be_split {
                // Finer rules may show a bug that the mark's author has never seen.
                let earlier = compared
                    .earlier
                    .iter()
                    .map(|earlier| earlier.remaining.as_ref().unwrap_or(&earlier.summary));
                let when_marked = marked.map(|marked| heirs_when_marked(marked, mark));
                let mut seen = when_marked.into_iter().chain(earlier.map(|summary| heirs_in(summary, mark)));
                heirs = seen
                    .find(|heirs| !heirs.is_empty())
                    .unwrap_or_else(|| only_renamed(mark, &namings, compared));
            }
            if may_have_moved || marked.is_some_and(|marked| !heirs.is_disjoint(&heirs_in(marked, mark))) {
                let moves = moved_heirs(mark, &heirs, project, marked, &baseline, &texts);
                heirs.extend(moves.keys());
                moved.extend(moves);
            }
            let summaries = compared.both().map(|found| &found.summary).chain(marked);
            let mut in_doubt = heirs_in_doubt(mark, &namings, summaries);
            let timely =
                marked.filter(|_| may_be_lost).map(|marked| heirs_by_time(mark, marked)).unwrap_or_default();
            if (!timely.is_empty() || is_old(&namings) && is_unexplained(mark, project, compared))
                && !self.is_followed(catalog, mark, marked, &compared.grouping).await?
            {
                unfollowed.extend(timely.is_empty().then(|| mark.clone()));
                in_doubt.extend(&timely - &heirs);
                heirs.extend(timely);
            }
            for heir in heirs {
                let is_in_doubt = mark.status == Status::Fixed && in_doubt.contains(&heir);
                by_bug.entry(heir).or_default().push(Inherited {
                    mark: mark.clone(),
                    namings: namings.clone(),
                    is_on_the_whole: is_on_the_whole(mark.signature, &namings, heir, unpruned, now),
                    is_in_doubt: is_in_doubt || is_on_a_part_of_pruned(mark, heir, &compared.found),
                    is_guess: is_in_doubt && is_old(&namings),
                });
            }
        }
        // A bug that had a mark of its own before the upgrade keeps that.
        for marks in by_bug.values_mut() {
            if marks.iter().any(|own| is_old(&own.namings) && !own.is_guess) {
                marks.retain(|other| !other.is_guess);
            }
        }
        Ok(Marks { by_bug, unfollowed, moved })
    }

    /// Of the crashes that the tree still has, if it exists.
    async fn summary_of(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        tree: &str,
        grouping: &Grouping,
    ) -> Result<Summary> {
        let find = |tree: Arc<Tree>| async move {
            let mut left = grouping.clone();
            for kind in &grouping.kinds {
                if tree.has_thinned(kind).await? && !tree.stored_findings().await?.bugs.contains_key(kind) {
                    left.kinds.remove(kind);
                }
            }
            self.findings(&tree, &left).await
        };
        match catalog.with_tree(tree, Freshness::All, &Trace::default(), find).await {
            Err(error) if matches!(error.code, Code::UnknownTree | Code::Removed) => Ok(Summary::default()),
            found => found.map(|found| found.remaining.unwrap_or(found.summary)),
        }
    }
}

fn namings_of(mark: &StoredMark, project: &Project) -> Vec<Naming> {
    mark.namings.iter().filter_map(|naming| project.namings.get(naming)).cloned().collect()
}

/// That of the fixes whose place the `new` mark takes. Its tree has the `marked` bugs.
fn time_so_far(new: &StoredMark, project: &Project, readable: &Trees, marked: &Summary) -> Option<u64> {
    let (bug, now) = (new.signature, project.naming());
    let is_replaced = |mark: &&StoredMark| {
        mark.status == Status::Fixed && (mark.signature == bug || new.replaces.contains(&mark.signature))
    };
    let inherit = |mark: &StoredMark| {
        let namings = namings_of(mark, project);
        Inherited {
            is_on_the_whole: is_on_the_whole(mark.signature, &namings, bug, Some(marked), &now),
            is_in_doubt: heirs_in_doubt(mark, &namings, [marked].into_iter()).contains(&bug),
            is_guess: false,
            mark: mark.clone(),
            namings,
        }
    };
    standing_fix_ms(bug, &project.marks_for(readable).filter(is_replaced).map(inherit).collect_vec())
}

pub(super) fn heirs_in(summary: &Summary, mark: &StoredMark) -> BTreeSet<Signature> {
    let renamed = mark.namings.iter().flat_map(|&naming| summary.heirs(under(naming, mark.signature)));
    renamed.chain(summary.groups.contains_key(&mark.signature).then_some(mark.signature)).collect()
}

/// Under finer rules the mark's signature may have been a present one, and meant only one part. These are the others.
fn heirs_in_doubt<'a>(
    mark: &StoredMark,
    namings: &[Naming],
    summaries: impl Iterator<Item = &'a Summary>,
) -> BTreeSet<Signature> {
    let is_coarser = if is_old(namings) { lacks_a_keep_rule } else { may_be_split_by };
    let sure = namings.iter().filter(|then| !namings.iter().any(|other| is_coarser(then, other)));
    let sure = StoredMark { namings: sure.map(Naming::fingerprint).collect(), ..mark.clone() };
    summaries.flat_map(|summary| &heirs_in(summary, mark) - &heirs_in(summary, &sure)).collect()
}

/// A pruned bug stays whole under a later `keep` rule, and so may have other crashes than the marked ones.
fn is_on_a_part_of_pruned(mark: &StoredMark, bug: Signature, found: &Findings) -> bool {
    let remaining = found.remaining.as_ref().and_then(|left| left.groups.get(&mark.signature));
    let text = mark.text.as_ref().or(remaining.map(|part| &part.text));
    mark.status != Status::None
        && found.of_other_rules.contains(&bug)
        && text.is_some_and(|text| is_part_of(text, &found.summary.groups[&bug].text))
}

fn may_be_split_by(then: &Naming, later: &Naming) -> bool {
    then.steps < later.steps || then.steps == later.steps && later.may_be_joined_by(then)
}

/// The tree may have grown since, or be another of the same name.
fn heirs_when_marked(marked: &Summary, mark: &StoredMark) -> BTreeSet<Signature> {
    let until_ms = if mark.fixed_after_ms > 0 { mark.fixed_after_ms } else { mark.marked_ms };
    heirs_in(marked, mark).into_iter().filter(|heir| marked.groups[heir].first.ms <= until_ms).collect()
}

/// Whether all of the bug's crashes had the `marked` signature under one of these namings.
fn is_on_the_whole(
    marked: Signature,
    namings: &[Naming],
    bug: Signature,
    found: Option<&Summary>,
    now: &Naming,
) -> bool {
    match found.filter(|_| marked == bug) {
        Some(found) => {
            namings.iter().any(|then| !found.renamings.contains(&(under(then.fingerprint(), ANOTHER), bug)))
        }
        None => namings.iter().all(|then| !then.may_be_joined_by(now)),
    }
}

/// Later rules may have joined the marked crashes with others, which only the marked tree shows.
fn may_be_joined(mark: &StoredMark, grouping: &Grouping) -> bool {
    let mut made_by = mark.namings.iter().filter_map(|naming| grouping.followed.get(naming));
    made_by.any(|(rules, _)| rules.naming().may_be_joined_by(grouping.rules.naming()))
}

/// Where no tree shows which crashes were marked: the bugs that cannot be just a part of those with the mark's signature.
fn only_renamed(mark: &StoredMark, namings: &[Naming], compared: &Comparison) -> BTreeSet<Signature> {
    let (found, now) = (&compared.found.summary, compared.grouping.rules.naming());
    let heirs = heirs_in(found, mark);
    let is_whole = |heir: &Signature| {
        !namings.iter().any(|then| {
            now.may_be_joined_by(then)
                || then.steps != now.steps && (heirs.len() > 1 || found.is_finer(*heir, then))
        })
    };
    heirs.iter().copied().filter(is_whole).chain([mark.signature]).collect()
}

/// A later `keep` rule may have renamed the marked crashes, and left their signature to others.
fn may_mean_another_bug(mark: &StoredMark, compared: &Comparison) -> bool {
    let Comparison { grouping, found, earlier, .. } = compared;
    let is_later = |rule: &Rule| {
        let lacks_it = |naming| {
            grouping.followed.get(naming).is_some_and(|(rules, _)| !rules.naming().rules.contains(rule))
        };
        matches!(rule, Rule::Keep(_)) && mark.namings.iter().all(lacks_it)
    };
    found.summary.groups.contains_key(&mark.signature)
        && earlier.as_ref().is_none_or(|earlier| !earlier.summary.groups.contains_key(&mark.signature))
        && grouping.rules.naming().rules.iter().any(is_later)
}

/// Where no crash is at hand: the bug that later rules make of the mark's text, and pruned bugs whose texts differ from
/// that only by what `keep` rules add.
fn heirs_by_text(mark: &StoredMark, compared: &Comparison) -> Vec<Signature> {
    let (Some(text), Comparison { grouping, found, .. }) = (&mark.text, compared) else { return Vec::new() };
    let made_by = mark.namings.iter().filter_map(|naming| grouping.followed.get(naming));
    let regrouped = made_by.map(|(rules, _)| Signature::of(&grouping.regroup(text, rules.naming())));
    let is_alike = |bug: &Signature| {
        let other = &found.summary.groups[bug].text;
        is_part_of(other, text) || is_part_of(text, other)
    };
    regrouped.chain(found.of_other_rules.iter().copied().filter(is_alike)).collect()
}
