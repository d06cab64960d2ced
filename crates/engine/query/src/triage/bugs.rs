//! Lists a tree's bugs, with their trends against another tree and their marks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{OptionFuture, try_join};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Bug, Bugs, BugsQuery, Code, NodeId, Result, Signature, Status, Trees, Trend};

use super::baseline::Baseline;
use super::marks::Marks;
use super::old_marks::doubt_by_mark;
use super::regrouping::follow_stored;
use super::verdict::{has_returned, verdict};
use super::{Findings, Grouping, Triage, has_findings};
use crate::catalog::{Catalog, Tree};
use crate::format::bug_table::{Group, Summary};
use crate::project::Project;

/// A tree and an earlier one, both grouped in the same way.
pub struct Comparison {
    pub grouping: Grouping,
    pub found: Findings,
    pub earlier: Option<Findings>,
}

impl Comparison {
    pub fn both(&self) -> impl Iterator<Item = &Findings> {
        self.earlier.iter().chain([&self.found])
    }

    pub fn baseline(&self) -> Option<Baseline<'_>> {
        Some(Baseline::new(self.earlier.as_ref()?, &self.found, self.grouping.rules.naming()))
    }
}

impl Triage {
    /// The other tree is counted by this one's rules. Its marks count too, since it may be of another project.
    #[boxed]
    pub async fn bugs(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        tree: Arc<Tree>,
        against: Option<Arc<Tree>>,
        query: &BugsQuery,
        readable: &Trees,
    ) -> Result<Bugs> {
        if query.against.as_ref() == Some(&tree.name) {
            return Err(Code::BadRequest
                .error("parameter against: names the tree itself, against which no bug is new"));
        }
        let projects =
            futures::future::try_join_all(against.iter().chain([&tree]).map(|tree| Project::of(tree)))
                .await?;
        let runtime = &tree.storage.runtime;
        let mut grouping = Grouping::by(&projects[projects.len() - 1], &query.kinds, runtime).await?;
        if let Some(against) = &against {
            grouping.follow_marks(&projects[0], runtime).await?;
            if has_findings(against) {
                follow_stored(&mut grouping, against, &against.stored_findings().await?).await?;
            }
        }
        let earlier = OptionFuture::from(against.as_ref().map(|against| self.findings(against, &grouping)));
        let (found, earlier) =
            try_join(self.findings(&tree, &grouping), async { earlier.await.transpose() }).await?;

        let (compared, mut marks) = (Comparison { grouping, found, earlier }, Vec::new());
        for project in &projects {
            marks.push(self.marks_by_bug(catalog, project, readable, &compared).await?);
        }
        let own = self.own_crashes(catalog, &tree, &compared, &marks).await?;
        let (bytes, name, query) = (compared.found.summary.memory_bytes(), tree.name.clone(), query.clone());
        runtime.compute(bytes, move || list(&name, &compared, own.as_ref(), &marks, &query)).await
    }
}

/// `own` has the crashes that are no copies, where that matters.
fn list(
    tree: &str,
    compared: &Comparison,
    own: Option<&Summary>,
    marks: &[Marks],
    query: &BugsQuery,
) -> Result<Bugs> {
    let (found, baseline) = (&compared.found, compared.baseline());
    let (groups, baseline) = (&found.summary.groups, baseline.as_ref());
    let all = groups.iter().chain(baseline.into_iter().flat_map(Baseline::bugs));
    let bug = |(signature, text): (Signature, &String)| {
        let group = groups.get(&signature);
        let ran = own.map_or(group, |own| group.and(own.groups.get(&signature)));
        // No project's mark hides a return in the other, and no withdrawal reaches into it.
        let verdicts =
            marks.iter().filter_map(|marks| verdict(signature, ran, marks.by_bug.get(&signature)?));
        let (mark, returned) = verdicts
            .max_by_key(|(mark, returned)| (*returned, mark.status != Status::None, mark.marked_ms))
            .unwrap_or_default();
        let trend = baseline.and_then(|baseline| baseline.trend(signature));
        let doubt =
            ran.filter(|_| trend == Some(Trend::Ongoing) && mark.status == Status::None).and_then(|ran| {
                let mut unfollowed = marks.iter().flat_map(|marks| &marks.unfollowed);
                unfollowed.find(|mark| has_returned(ran, mark)).map(doubt_by_mark)
            });
        let remaining = match &found.remaining {
            None => Vec::from_iter(group),
            Some(left) if found.of_other_rules.contains(&signature) => {
                left.heirs(signature).iter().map(|part| &left.groups[part]).collect()
            }
            Some(left) => Vec::from_iter(left.groups.get(&signature)),
        };
        let shallowest = remaining.iter().map(|part| part.shallowest).min();
        let if_it_remains = |commit: fn(&Group) -> NodeId| {
            group.map(commit).filter(|&id| remaining.iter().any(|part| commit(part) == id))
        };
        Bug {
            signature,
            text: text.clone(),
            count: group.map_or(0, |group| group.count),
            first: if_it_remains(|group| group.first.id),
            first_ms: group.map(|group| group.first.ms),
            newest: if_it_remains(|group| group.newest.id),
            newest_ms: group.map(|group| group.newest.ms),
            shallowest: shallowest.map(|(_, id)| id),
            shallowest_depth: shallowest.map(|(depth, _)| depth),
            trend: if returned { Some(Trend::New) } else { trend },
            count_against: baseline.and_then(|baseline| baseline.count(signature)),
            status: mark.status,
            link: mark.link,
            returned,
            doubt,
            moved_from: (baseline
                .map(|baseline| &baseline.moved)
                .into_iter()
                .chain(marks.iter().map(|marks| &marks.moved)))
            .find_map(|moved| moved.get(&signature).copied()),
        }
    };
    let texts = BTreeMap::from_iter(all.map(|(signature, group)| (*signature, &group.text)));
    let mut bugs = texts.into_iter().map(bug).collect_vec();
    bugs.sort_unstable_by(|a, b| (Reverse(a.count), &a.text).cmp(&(Reverse(b.count), &b.text)));
    if let Some((baseline, against)) = baseline.zip(query.against.as_ref()) {
        let unknown =
            bugs.iter().filter(|bug| bug.trend.is_none() && bug.status == Status::None).collect_vec();
        if !unknown.is_empty() {
            return Err(baseline.refusal(tree, against, &unknown));
        }
    }
    let (total, new_bugs) =
        (bugs.iter().map(|bug| bug.count).sum(), bugs.iter().filter(|bug| bug.is_new()).count());
    bugs.retain(|bug| bug.returned || !query.hide.contains(&bug.status));
    bugs.truncate(query.limit.unwrap_or(usize::MAX));
    let (total_bugs, new_bugs) = (groups.len() as u64, new_bugs as u64);
    Ok(Bugs {
        total,
        total_bugs,
        new_bugs,
        bugs,
        unknown_kinds: found.unknown_kinds.clone(),
        ..Bugs::default()
    })
}
