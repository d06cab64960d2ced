//! Lists a tree's bugs, with their trends against another tree and their marks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{OptionFuture, try_join};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{
    Bug, Bugs, BugsQuery, Code, Naming, NodeId, Result, Signature, Status, Trees, Trend,
};

use super::marks::Marks;
use super::old_marks::doubt_by_mark;
use super::regrouping::{
    DOUBT_BY_RULES, doubt_of, follow_stored, may_be_a_part, may_be_kept_apart, was_misread,
};
use super::verdict::{has_returned, verdict};
use super::{Findings, Grouping, Triage, has_findings};
use crate::catalog::{Catalog, Tree};
use crate::format::bug_table::{Group, UNSPLIT};
use crate::project::Project;

/// With so many crashes expected, a bug that is still there shows none in one tree of twenty.
const GONE_FROM_CRASHES: u128 = 3;

/// A tree and an earlier one, both grouped in the same way.
pub struct Comparison {
    pub grouping: Grouping,
    pub found: Findings,
    pub earlier: Option<Findings>,
    /// Why the earlier tree may not have had a bug, although it lists that.
    doubts: BTreeMap<Signature, &'static str>,
}

impl Comparison {
    pub fn both(&self) -> impl Iterator<Item = &Findings> {
        self.earlier.iter().chain([&self.found])
    }

    /// Where the earlier tree has only a bug's former name, this tree's crashes may show the present one. In doubt
    /// they are new.
    fn match_names(&mut self, made_by: Option<&Naming>, projects: &[Project]) {
        let (rules, marks) = (&self.grouping.rules, projects.iter().flat_map(|project| &project.marks));
        let marked = BTreeMap::from_iter(marks.map(|mark| (mark.signature, mark.status != Status::None)));
        let Some(Findings { summary, remaining: Some(remaining), of_other_rules, .. }) = &mut self.earlier
        else {
            return;
        };
        let unsplit = summary.heirs(UNSPLIT).into_iter().filter(|bug| !remaining.groups.contains_key(bug));
        self.doubts.extend(unsplit.map(|bug| (bug, DOUBT_BY_RULES)));
        for &former in of_other_rules.iter() {
            let (heirs, proven) = (self.found.summary.heirs(former), remaining.heirs(former));
            if !proven.is_empty() {
                summary.groups.remove(&former);
                summary.renamings.extend(&remaining.renamings);
                proven.into_iter().for_each(|heir| _ = summary.add(heir, remaining.groups[&heir].clone()));
                continue;
            }
            let Some(Group { text, .. }) = summary.groups.get(&former) else { continue };
            for &heir in heirs.iter().filter(|heir| !remaining.groups.contains_key(heir)) {
                self.doubts.extend(doubt_of(heir != former, made_by, rules).map(|doubt| (heir, doubt)));
            }
            let is_renamed = |&heir: &Signature| {
                let heir = &self.found.summary.groups[&heir].text;
                !may_be_a_part(heir, text, made_by, rules)
                    && (marked.get(&former) == Some(&true)
                        || made_by.is_none_or(|then| !was_misread(heir, text, then, rules)))
            };
            if !heirs.is_empty()
                && !self.found.of_other_rules.contains(&former)
                && made_by.is_some_and(|then| may_be_kept_apart(text, then, rules, &self.found.summary))
            {
                if heirs.contains(&former) {
                    summary.groups.remove(&former);
                }
            } else if let Some(heir) = heirs.into_iter().exactly_one().ok().filter(is_renamed)
                && let Some(group) = summary.groups.remove(&former)
            {
                summary.add(heir, Group { text: self.found.summary.groups[&heir].text.clone(), ..group });
            }
        }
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
        let mut made_by = None;
        if let Some(against) = &against {
            grouping.follow_marks(&projects[0], runtime).await?;
            if has_findings(against) {
                made_by = follow_stored(&mut grouping, against, &against.stored_findings().await?).await?;
            }
        }
        let earlier = OptionFuture::from(against.as_ref().map(|against| self.findings(against, &grouping)));
        let (found, earlier) =
            try_join(self.findings(&tree, &grouping), async { earlier.await.transpose() }).await?;

        let (mut compared, mut marks) =
            (Comparison { grouping, found, earlier, doubts: BTreeMap::new() }, Vec::new());
        compared.match_names(made_by.as_ref(), &projects);
        for project in &projects {
            marks.push(self.marks_by_bug(catalog, project, readable, &compared).await?);
        }
        let (bytes, query) = (compared.found.summary.memory_bytes(), query.clone());
        Ok(runtime.compute(bytes, move || list(compared, &marks, &query)).await)
    }
}

fn list(Comparison { found, earlier, doubts, .. }: Comparison, marks: &[Marks], query: &BugsQuery) -> Bugs {
    let (groups, earlier) = (&found.summary.groups, earlier.as_ref());
    let all = groups.iter().chain(earlier.into_iter().flat_map(|earlier| &earlier.summary.groups));
    let bug = |(signature, text): (Signature, &String)| {
        let group = groups.get(&signature);
        let count_against =
            earlier.map(|earlier| earlier.summary.groups.get(&signature).map_or(0, |group| group.count));
        // No project's mark hides a return in the other, and no withdrawal reaches into it.
        let verdicts =
            marks.iter().filter_map(|marks| verdict(signature, group, marks.by_bug.get(&signature)?));
        let (mark, returned) = verdicts
            .max_by_key(|(mark, returned)| (*returned, mark.status != Status::None, mark.marked_ms))
            .unwrap_or_default();
        let trend = earlier.zip(count_against).map(|(earlier, count)| {
            let [count, nodes, earlier_nodes] = [count, found.nodes, earlier.nodes].map(u128::from);
            match group {
                Some(_) if count == 0 => Trend::New,
                Some(_) => Trend::Ongoing,
                None if count * nodes >= GONE_FROM_CRASHES * earlier_nodes => Trend::Gone,
                None => Trend::Unseen,
            }
        });
        let doubt = group.filter(|_| trend == Some(Trend::Ongoing) && mark.status == Status::None).and_then(
            |group| {
                let mut unfollowed = marks.iter().flat_map(|marks| &marks.unfollowed);
                let by_mark = unfollowed.find(|mark| has_returned(group, mark)).map(doubt_by_mark);
                by_mark.or(doubts.get(&signature).map(ToString::to_string))
            },
        );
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
            count_against,
            status: mark.status,
            link: mark.link,
            returned,
            doubt,
        }
    };
    let texts = BTreeMap::from_iter(all.map(|(signature, group)| (*signature, &group.text)));
    let mut bugs = texts.into_iter().map(bug).collect_vec();
    let (total, new_bugs) =
        (bugs.iter().map(|bug| bug.count).sum(), bugs.iter().filter(|bug| bug.is_new()).count());
    bugs.retain(|bug| bug.returned || !query.hide.contains(&bug.status));
    bugs.sort_unstable_by(|a, b| (Reverse(a.count), &a.text).cmp(&(Reverse(b.count), &b.text)));
    bugs.truncate(query.limit.unwrap_or(usize::MAX));
    let (total_bugs, new_bugs) = (groups.len() as u64, new_bugs as u64);
    Bugs { total, total_bugs, new_bugs, bugs, unknown_kinds: found.unknown_kinds, ..Bugs::default() }
}
