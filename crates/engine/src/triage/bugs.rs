//! Lists a tree's bugs, with their trends against another tree and their marks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{OptionFuture, try_join};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Bug, Bugs, BugsQuery, MarkQuery, NodeId, Result, Signature, Status, Trees, Trend};

use super::{Findings, Grouping, Triage};
use crate::catalog::Tree;
use crate::format::bug_table::Group;
use crate::format::project::StoredMark;
use crate::project::{self, Project};

/// With so many crashes expected, a bug that is still there shows none in one tree of twenty.
const GONE_FROM_CRASHES: u128 = 3;

impl Triage {
    /// The other tree is counted by this one's rules. Its marks count too, since it may be of another project.
    #[boxed]
    pub async fn bugs(
        self: &Arc<Self>,
        tree: Arc<Tree>,
        against: Option<Arc<Tree>>,
        query: &BugsQuery,
        readable: &Trees,
    ) -> Result<Bugs> {
        let projects =
            futures::future::try_join_all(against.iter().chain([&tree]).map(|tree| Project::of(tree)))
                .await?;
        let (runtime, own) = (&tree.storage.runtime, &projects[projects.len() - 1]);
        let grouping =
            Grouping { kinds: query.kinds.clone(), rules: project::compile(runtime, &own.rules).await? };
        let earlier = OptionFuture::from(against.as_ref().map(|against| self.findings(against, &grouping)));
        let (found, earlier) =
            try_join(self.findings(&tree, &grouping), async { earlier.await.transpose() }).await?;

        let marks = projects.iter().flat_map(|project| project.marks(readable));
        let marks = BTreeMap::from_iter(marks.sorted_by_key(|(_, mark)| mark.marked_ms));
        let (bytes, query) = (found.summary.memory_bytes(), query.clone());
        Ok(runtime.compute(bytes, move || list(found, earlier, &marks, &query)).await)
    }

    /// `scope` is where the caller may mark, and `readable` where it may read.
    #[boxed]
    pub async fn mark(
        self: &Arc<Self>,
        tree: Arc<Tree>,
        signature: Signature,
        query: &MarkQuery,
        scope: &Trees,
        readable: &Trees,
    ) -> Result<StoredMark> {
        query.validate()?;
        let (runtime, project) = (&tree.storage.runtime, Project::of(&tree).await?);
        let link = match &query.link {
            None if query.status != Status::None => {
                project.marks(readable).remove(&signature).and_then(|mark| mark.link)
            }
            link => link.clone().filter(|link| !link.is_empty()),
        };
        // The next campaign may have run before the mark was made, so the time of the mark would miss its crashes.
        let mut last_crash_ms = None;
        if query.status == Status::Fixed {
            let rules = project::compile(runtime, &project.rules).await?;
            let found = self.findings(&tree, &Grouping { kinds: query.kinds.clone(), rules }).await?;
            last_crash_ms = found.summary.groups.get(&signature).map(|group| group.newest.ms);
        }
        let (status, marked_ms) = (query.status, runtime.unix_ms());
        let (name, scope, fixed_after_ms) =
            (tree.name.clone(), scope.clone(), last_crash_ms.unwrap_or(marked_ms));
        let mark = StoredMark { signature, status, link, tree: name, scope, marked_ms, fixed_after_ms };
        project::set_mark(&tree, &mark).await.map(|()| mark)
    }
}

fn list(
    found: Findings,
    earlier: Option<Findings>,
    marks: &BTreeMap<Signature, StoredMark>,
    query: &BugsQuery,
) -> Bugs {
    let (groups, earlier) = (&found.summary.groups, earlier.as_ref());
    let all = groups.iter().chain(earlier.into_iter().flat_map(|earlier| &earlier.summary.groups));
    let bug = |(signature, text): (Signature, &String)| {
        let (group, mark) = (groups.get(&signature), marks.get(&signature));
        let count_against =
            earlier.map(|earlier| earlier.summary.groups.get(&signature).map_or(0, |group| group.count));
        let returned = group.zip(mark).is_some_and(|(group, mark)| {
            mark.status == Status::Fixed && group.newest.ms > mark.fixed_after_ms
        });
        let trend = earlier.zip(count_against).map(|(earlier, count)| {
            let [count, nodes, earlier_nodes] = [count, found.nodes, earlier.nodes].map(u128::from);
            match group {
                Some(_) if count == 0 => Trend::New,
                Some(_) => Trend::Ongoing,
                None if count * nodes >= GONE_FROM_CRASHES * earlier_nodes => Trend::Gone,
                None => Trend::Unseen,
            }
        });
        let remaining = found.remaining.as_ref().map_or(group, |remaining| remaining.groups.get(&signature));
        let if_it_remains =
            |commit: fn(&Group) -> NodeId| group.map(commit).filter(|&id| Some(id) == remaining.map(commit));
        Bug {
            signature,
            text: text.clone(),
            count: group.map_or(0, |group| group.count),
            first: if_it_remains(|group| group.first.id),
            first_ms: group.map(|group| group.first.ms),
            newest: if_it_remains(|group| group.newest.id),
            newest_ms: group.map(|group| group.newest.ms),
            shallowest: remaining.map(|group| group.shallowest.1),
            shallowest_depth: remaining.map(|group| group.shallowest.0),
            trend: if returned { Some(Trend::New) } else { trend },
            count_against,
            status: mark.map_or(Status::None, |mark| mark.status),
            link: mark.and_then(|mark| mark.link.clone()),
            returned,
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
    Bugs { total, total_bugs, new_bugs, bugs, unknown_kinds: found.unknown_kinds }
}
