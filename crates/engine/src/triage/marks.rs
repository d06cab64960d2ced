//! Makes marks, and finds the bugs that they are on.
//!
//! A mark names a signature, and the rules by which that was made. Under other rules its crashes may have other
//! signatures, which are its **heirs**. In doubt a bug inherits `fixed`, and does not inherit `known`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Mark, MarkQuery, Result, Signature, Status, Trees};

use super::bugs::Comparison;
use super::{Grouping, Triage};
use crate::base::MOST_SKEW;
use crate::base::Trace;
use crate::catalog::{Catalog, Freshness, Tree};
use crate::format::bug_table::{Group, Summary};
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
        // The signature may come from a ticket that is older than the rules.
        let namings =
            earlier.iter().flat_map(|mark| &mark.namings).filter_map(|naming| project.namings.get(naming));
        let namings = namings.cloned().chain([project.naming()]).collect_vec();
        let (fixed_after_ms, text) = match query.status {
            Status::Fixed => {
                self.last_sight(&tree, &Grouping::by(&project, &query.kinds, runtime).await?, signature)
                    .await?
            }
            _ => (0, None),
        };
        let mark = StoredMark {
            signature,
            status: query.status,
            link: query.link.clone().or((query.status == Status::None).then(String::new)),
            tree: tree.name.clone(),
            scope: author.scope.clone(),
            marked_ms: runtime.unix_ms(),
            fixed_after_ms,
            namings: namings.iter().map(|naming| naming.fingerprint()).collect(),
            text,
            order: earlier.last().map_or(0, |last| last.order + 1).max(runtime.unix_ms()),
        };
        project::set_mark(&tree, author, &mark, &namings).await?;
        Ok(project::shown(&[&earlier[..], &[&mark]].concat()).expect("there is a mark"))
    }

    /// The time of the bug's last crash, and its text; or else the time of the tree's last commit. The next campaign may
    /// have run already, so the time of the mark would miss its crashes.
    async fn last_sight(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        grouping: &Grouping,
        bug: Signature,
    ) -> Result<(u64, Option<String>)> {
        let summary = self.findings(tree, grouping).await?.summary;
        if let Some(last_ms) = summary.heirs(bug).iter().map(|heir| summary.groups[heir].newest.ms).max() {
            return Ok((last_ms, summary.groups.get(&bug).map(|group| group.text.clone())));
        }
        let last_commit_ms = |view: &Arc<View>| {
            let last = view.tail.iter().rfind(|slot| slot.header.kind == SlotKind::Commit);
            last.map_or(view.manifest.floor_ms(), |slot| slot.header.written_ms)
        };
        Ok((
            tree.snapshot(&Trace::default()).await?.views.iter().map(last_commit_ms).max().unwrap_or(0),
            None,
        ))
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
            let mut heirs =
                BTreeSet::from_iter(compared.both().flat_map(|found| found.summary.heirs(mark.signature)));
            if mark.status == Status::Fixed {
                heirs.extend(heirs_by_text(mark, compared));
            } else if mark.status == Status::Known && heirs.iter().any(|&heir| heir != mark.signature) {
                // Finer rules may show a bug that the mark's author has never seen.
                if !marked_trees.contains_key(&mark.tree) {
                    marked_trees
                        .insert(&mark.tree, self.summary_of(catalog, &mark.tree, &compared.grouping).await?);
                }
                let seen = [
                    Some(&marked_trees[&mark.tree]),
                    compared
                        .earlier
                        .as_ref()
                        .map(|earlier| earlier.remaining.as_ref().unwrap_or(&earlier.summary)),
                ];
                let mut seen = seen.into_iter().flatten().map(|summary| summary.heirs(mark.signature));
                heirs = seen.find(|heirs| !heirs.is_empty()).unwrap_or(heirs);
            }
            heirs.insert(mark.signature);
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
    let standing = marks[on_the_whole..].iter().rev().unique_by(|mark| mark.signature).collect_vec();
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
