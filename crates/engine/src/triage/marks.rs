//! Makes marks, and finds the bugs that they are on.
//!
//! A mark names a signature, and the rules by which that was made. Under other rules its crashes may have other
//! signatures, which are its **heirs**. In doubt a bug inherits `fixed`, and does not inherit `known`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::OptionFuture;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Mark, MarkQuery, Result, Rule, Signature, Status, Trees};

use super::bugs::Comparison;
use super::{Grouping, Triage};
use crate::base::MOST_SKEW;
use crate::base::Trace;
use crate::catalog::{Catalog, Freshness, Tree};
use crate::format::bug_table::{Group, Summary, under};
use crate::format::file::SlotKind;
use crate::format::project::StoredMark;
use crate::lsm::View;
use crate::project::{self, Author, Project};

/// For each bug, latest last.
pub type MarksByBug = BTreeMap<Signature, Vec<StoredMark>>;

impl Triage {
    /// `readable` is where the author may read.
    #[boxed]
    pub async fn mark(
        self: &Arc<Self>,
        tree: Arc<Tree>,
        signature: Signature,
        query: &MarkQuery,
        author: &Author,
        readable: &Trees,
    ) -> Result<Mark> {
        query.validate()?;
        let (runtime, project) = (&tree.storage.runtime, Project::of(&tree).await?);
        let earlier = project.marks_for(readable).filter(|mark| mark.signature == signature).collect_vec();
        let grouping = Grouping::by(&project, &query.kinds, runtime).await?;
        let is_fixed = query.status == Status::Fixed;
        let found = OptionFuture::from(
            (is_fixed || !grouping.followed.is_empty()).then(|| self.findings(&tree, &grouping)),
        );
        let summary = match found.await {
            Some(Err(error)) if !is_fixed && matches!(error.code, Code::Removed | Code::TooLarge) => {
                Summary::default()
            }
            found => found.transpose()?.map(|found| found.summary).unwrap_or_default(),
        };
        // The signature may come from a ticket that is older than the rules.
        let is_outdated = |mark: &&&StoredMark| {
            !summary.groups.contains_key(&signature) && !heirs_in(&summary, mark).is_empty()
        };
        let namings = earlier
            .iter()
            .filter(is_outdated)
            .flat_map(|mark| &mark.namings)
            .filter_map(|naming| project.namings.get(naming));
        let namings = namings.cloned().chain([project.naming()]).collect_vec();
        let inherited =
            project.marks_for(readable).filter(|mark| heirs_in(&summary, mark).contains(&signature));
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
            text: summary.groups.get(&signature).filter(|_| is_fixed).map(|bug| bug.text.clone()),
            replaces,
            order: earlier.last().map_or(0, |last| last.order + 1).max(runtime.unix_ms()),
        };
        // The next campaign may have run already, so the time of the mark would miss its crashes.
        mark.fixed_after_ms =
            match heirs_in(&summary, &mark).iter().map(|heir| summary.groups[heir].newest.ms).max() {
                None if is_fixed => last_commit_ms(&tree).await?,
                last_crash_ms => last_crash_ms.unwrap_or(0),
            };
        project::set_mark(&tree, author, &mark, &namings).await?;
        Ok(project::shown(&[&earlier[..], &[&mark]].concat()).expect("there is a mark"))
    }

    #[boxed]
    pub(super) async fn marks_by_bug(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        project: &Project,
        readable: &Trees,
        compared: &Comparison,
    ) -> Result<MarksByBug> {
        let (mut by_bug, mut marked_trees) = (MarksByBug::new(), BTreeMap::new());
        for mark in project.marks_for(readable).collect_vec() {
            let mut heirs = BTreeSet::from_iter(
                compared.both().flat_map(|found| heirs_in(&found.summary, mark)).chain([mark.signature]),
            );
            let may_be_split =
                mark.status == Status::Known && (heirs.len() > 1 || may_mean_another_bug(mark, compared));
            if may_be_split || may_be_joined(mark, &compared.grouping) {
                if !marked_trees.contains_key(&mark.tree) {
                    marked_trees
                        .insert(&mark.tree, self.summary_of(catalog, &mark.tree, &compared.grouping).await?);
                }
                heirs.extend(heirs_in(&marked_trees[&mark.tree], mark));
            }
            if mark.status == Status::Fixed {
                heirs.extend(heirs_by_text(mark, compared));
            } else if may_be_split {
                // Finer rules may show a bug that the mark's author has never seen.
                let earlier = compared
                    .earlier
                    .iter()
                    .map(|earlier| earlier.remaining.as_ref().unwrap_or(&earlier.summary));
                let mut seen = [&marked_trees[&mark.tree]]
                    .into_iter()
                    .chain(earlier)
                    .map(|summary| heirs_in(summary, mark));
                heirs = seen.find(|heirs| !heirs.is_empty()).unwrap_or(heirs);
            }
            heirs.into_iter().for_each(|heir| by_bug.entry(heir).or_default().push(mark.clone()));
        }
        Ok(by_bug)
    }

    /// Of the crashes that the tree still has, if it exists.
    async fn summary_of(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        tree: &str,
        grouping: &Grouping,
    ) -> Result<Summary> {
        let find = |tree| async move { self.findings(&tree, grouping).await };
        match catalog.with_tree(tree, Freshness::All, &Trace::default(), find).await {
            Err(error) if matches!(error.code, Code::UnknownTree | Code::Removed) => Ok(Summary::default()),
            found => found.map(|found| found.remaining.unwrap_or(found.summary)),
        }
    }
}

fn heirs_in(summary: &Summary, mark: &StoredMark) -> BTreeSet<Signature> {
    let renamed = mark.namings.iter().flat_map(|&naming| summary.heirs(under(naming, mark.signature)));
    renamed.chain(summary.groups.contains_key(&mark.signature).then_some(mark.signature)).collect()
}

/// Later rules may have joined the marked crashes with others, which only the marked tree shows.
fn may_be_joined(mark: &StoredMark, grouping: &Grouping) -> bool {
    let now = &grouping.rules.naming().rules;
    mark.namings.iter().filter_map(|naming| grouping.followed.get(naming)).any(|(rules, _)| {
        let (then, splits) = (&rules.naming().rules, |rule: &Rule| matches!(rule, Rule::Keep(_)));
        now.iter().any(|rule| !splits(rule) && !then.contains(rule))
            || then.iter().any(|rule| splits(rule) && !now.contains(rule))
    })
}

/// A later `keep` rule may have renamed the marked crashes, and left their signature to others.
fn may_mean_another_bug(mark: &StoredMark, compared: &Comparison) -> bool {
    let Comparison { grouping, found, earlier } = compared;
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

async fn last_commit_ms(tree: &Tree) -> Result<u64> {
    let of_partition = |view: &Arc<View>| {
        let last = view.tail.iter().rfind(|slot| slot.header.kind == SlotKind::Commit);
        last.map_or(view.manifest.floor_ms(), |slot| slot.header.written_ms)
    };
    Ok(tree.snapshot(&Trace::default()).await?.views.iter().map(of_partition).max().unwrap_or(0))
}

/// Where no crash is at hand: the bug that later rules make of the mark's text, and pruned bugs whose texts differ from
/// that only by what `keep` rules add.
fn heirs_by_text(mark: &StoredMark, compared: &Comparison) -> Vec<Signature> {
    let (Some(text), Comparison { grouping, found, .. }) = (&mark.text, compared) else { return Vec::new() };
    let made_by = mark.namings.iter().filter_map(|naming| grouping.followed.get(naming));
    let regrouped =
        made_by.map(|(rules, _)| Signature::of(&grouping.rules.regroup(text, &rules.naming().rules)));
    let extends =
        |long: &str, short: &str| long.strip_prefix(short).is_some_and(|kept| kept.starts_with(" ["));
    let is_alike = |bug: &Signature| {
        let other = &found.summary.groups[bug].text;
        extends(other, text) || extends(text, other)
    };
    regrouped.chain(found.of_other_rules.iter().copied().filter(is_alike)).collect()
}

/// A bug's status and link by one project's marks, and whether it has returned.
pub fn verdict(bug: Signature, crashes: Option<&Group>, marks: &[StoredMark]) -> Option<(Mark, bool)> {
    // Where rules have joined several bugs, only a mark on the whole replaces those on the others.
    let on_the_whole = marks.iter().rposition(|mark| mark.signature == bug).unwrap_or(0);
    let mut replaced = BTreeSet::new();
    let stands = |mark: &&StoredMark| {
        let stands = replaced.insert(mark.signature);
        replaced.extend(&mark.replaces);
        stands
    };
    let standing = marks[on_the_whole..].iter().rev().filter(stands).collect_vec();
    let broken = standing.iter().find(|mark| crashes.is_some_and(|crashes| has_returned(crashes, mark)));
    let deciding = broken.or(standing.iter().find(|mark| mark.status != Status::None)).or(standing.first())?;
    let until_then = marks.iter().take_while_inclusive(|mark| mark != deciding).collect_vec();
    Some((project::shown(&until_then)?, broken.is_some()))
}

fn has_returned(crashes: &Group, mark: &StoredMark) -> bool {
    // The marked tree ran by a clock that was ahead, so any crash but its own may have come later.
    let is_uncertain = mark.fixed_after_ms > mark.marked_ms + MOST_SKEW.as_millis() as u64;
    let newest_ms = crashes.newest.ms;
    mark.status == Status::Fixed
        && (newest_ms > mark.fixed_after_ms || is_uncertain && newest_ms < mark.fixed_after_ms)
}
