//! Counts a snapshot's selected events in groups, each with its shallowest, first and newest node.
//!
//! A block's head counts its events by kind. So where only kinds matter, events are read only to find those three nodes.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Counts, CountsQuery, EventFilter, Group, GroupBy, Keys, NodeId, Result, Selection};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::hits::Hits;
use super::scan::Wanted;
use super::sieve::Sieve;
use super::spread::{Job, Work, decode, encode, spread};
use super::survey::Survey;
use crate::catalog::Tree;
use crate::format::bug_table::Commit;
use crate::format::stamps::Stamp;
use crate::lsm::StampedHead;
use crate::query::Queries;
use crate::skiptree::Link;

/// What a group takes besides its kind and body, in the table and then in the reply.
const GROUP_BYTES: usize = 256;
/// A job gathers so many groups before it asks for their memory.
const UNCOUNTED_GROUPS: usize = 1024;

/// A kind and a body.
type Key = (Box<[u8]>, Box<[u8]>);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Members {
    count: u64,
    shallowest: Link,
    first: Commit,
    newest: Commit,
}

impl Members {
    fn join(self, other: Members) -> Members {
        Members {
            count: self.count + other.count,
            shallowest: self.shallowest.min(other.shallowest),
            first: self.first.min(other.first),
            newest: self.newest.max(other.newest),
        }
    }
}

pub async fn counts(queries: &Arc<Queries>, tree: Arc<Tree>, query: &CountsQuery) -> Result<Counts> {
    tree.refuse_if_thinned(query.filter.kinds.as_ref()).await?;
    let survey = Survey::new(queries, tree, &query.filter);
    let (snapshot, sieve) = Sieve::with_snapshot(&survey, &query.filter, &query.selection).await?;
    let unknown_kinds = survey.unknown_kinds(&snapshot.views, &query.filter, &query.selection).await?;

    let ((sieve, named), group_by) = (sieve.ready_for(&snapshot).await?, query.group_by);
    let (counter, work) = Counter::behind(&sieve, group_by);
    let for_helpers = counter.clone();
    let receive = move |sent: Bytes| {
        let groups: Vec<(Key, Members)> = decode(&sent)?;
        for_helpers.add_groups(groups.iter().map(|((kind, body), members)| ((&**kind, &**body), *members)))
    };
    let (blocks, job) = ((query.filter.kinds.as_ref(), named), || Job::Counts(sieve.sifting(), group_by));
    spread(&survey, &snapshot, blocks, job, work, receive).await?.try_collect::<()>().await?;

    let (groups, limit) = (std::mem::take(&mut *counter.groups.lock()), query.limit.unwrap_or(usize::MAX));
    let (total, total_groups) = (groups.values().map(|members| members.count).sum(), groups.len() as u64);
    let groups =
        queries.runtime.compute(GROUP_BYTES * groups.len(), move || largest(groups, limit, group_by)).await;
    Ok(Counts { total, total_groups, groups, unknown_kinds })
}

/// Gives a part's groups.
pub fn for_leader(sieve: Arc<Sieve>, group_by: GroupBy) -> Work<Bytes> {
    Arc::new(move |sources, scans| {
        let (counter, work) = Counter::behind(&sieve, group_by);
        let result = async move {
            work(sources, scans).try_collect::<()>().await?;
            let groups = Vec::from_iter(std::mem::take(&mut *counter.groups.lock()));
            let bytes = groups.iter().map(|((kind, body), _)| group_bytes(kind, body)).sum();
            let encoded = counter.survey.queries.runtime.compute(bytes, move || encode(&groups)).await;
            counter.survey.release(bytes);
            Ok(encoded)
        };
        stream::once(result).boxed()
    })
}

fn group_bytes(kind: &[u8], body: &[u8]) -> usize {
    GROUP_BYTES + kind.len() + body.len()
}

pub struct Counter {
    survey: Arc<Survey>,
    group_by: GroupBy,
    kinds: Option<BTreeSet<String>>,
    groups: Mutex<FxHashMap<Key, Members>>,
}

impl Counter {
    /// With the work that adds to it.
    fn behind(sieve: &Arc<Sieve>, group_by: GroupBy) -> (Arc<Counter>, Work<()>) {
        let (survey, kinds) = (sieve.survey.clone(), sieve.filter.kinds.clone());
        let only_kinds_matter = group_by == GroupBy::Kind
            && sieve.selection == Selection::default()
            && sieve.filter == EventFilter { kinds: kinds.clone(), ..EventFilter::default() };
        let counter = Arc::new(Counter { survey, group_by, kinds, groups: Mutex::default() });
        let wanted = if only_kinds_matter { Wanted::NotCountedBy(counter.clone()) } else { Wanted::All };
        (
            counter.clone(),
            sieve.work(sieve.scan(Keys::None, wanted), move |found| counter.clone().count(found)),
        )
    }

    pub async fn count(self: Arc<Self>, found: Vec<Hits>) -> Result<()> {
        let bytes = found.iter().map(|hits| hits.rows.memory_bytes()).sum();
        self.survey.queries.runtime.clone().compute(bytes, move || self.add_hits(&found)).await
    }

    /// Counts the blocks whose heads are enough. Of the others, it gives first those that probably have the groups'
    /// shallowest, first and newest nodes.
    pub async fn count_heads(self: Arc<Self>, blocks: Vec<StampedHead>) -> [Vec<StampedHead>; 2] {
        let bytes = blocks.iter().map(|block| block.head.memory_bytes()).sum();
        let runtime = self.survey.queries.runtime.clone();
        let count = move || {
            let bounded = blocks.into_iter().map(|block| (self.bounds(&block), block));
            let is_counted =
                |(bounds, block): &(Option<_>, _)| bounds.is_some_and(|bounds| self.add_head(block, bounds));
            let left = bounded.filter(|both| !is_counted(both)).collect_vec();
            let extremes = self.extremes(&left).unwrap_or_default();
            let has_one = |block: &StampedHead| extremes.iter().any(|id| block.head.ids().contains(id));
            left.into_iter().map(|(_, block)| block).partition(has_one).into()
        };
        runtime.compute(bytes, count).await
    }

    /// For each kind, the nodes at the bounds of all the blocks that have it. `None` if the kinds are many.
    fn extremes(&self, blocks: &[(Option<Members>, StampedHead)]) -> Option<Vec<NodeId>> {
        let mut by_kind = FxHashMap::<&str, Members>::default();
        for (bounds, block) in blocks.iter().filter_map(|(bounds, block)| Some(((*bounds)?, block))) {
            for kind in block.head.contents.kinds_among(self.kinds.as_ref()) {
                by_kind.entry(kind.name).and_modify(|all| *all = all.join(bounds)).or_insert(bounds);
                (by_kind.len() <= blocks.len()).then_some(())?;
            }
        }
        Some(by_kind.values().flat_map(|all| [all.shallowest.id, all.first.id, all.newest.id]).collect())
    }

    /// As if each of its nodes had an event. `None` if only some of them count.
    fn bounds(&self, StampedHead { head, nodes, .. }: &StampedHead) -> Option<Members> {
        (nodes.iter().map(|(nodes, _)| nodes.len()).sum::<usize>() == head.topology.len()).then_some(())?;
        let links =
            head.topology.places()?.into_iter().zip(head.ids()).map(|((depth, _), id)| Link { depth, id });
        let shallowest = links.min()?;
        let ends = nodes.iter().flat_map(|(nodes, stamp)| [(nodes.start, *stamp), (nodes.end - 1, *stamp)]);
        let commits = ends.map(|(node, stamp)| self.commit(head.ids().start + node as u64, stamp));
        let (first, newest) = commits.minmax().into_option()?;
        Some(Members { count: 0, shallowest, first, newest })
    }

    /// Unless a node within these `bounds` could be a group's shallowest, first or newest.
    fn add_head(&self, block: &StampedHead, bounds: Members) -> bool {
        let kinds = || block.head.contents.kinds_among(self.kinds.as_ref());
        let (mut groups, key) = (self.groups.lock(), |kind: &str| (kind.as_bytes().into(), Box::default()));
        // guard counts-from-heads: `group.join(bounds) == *group` -> `$ || true`
        let is_enough =
            kinds().all(|kind| groups.get(&key(kind.name)).is_some_and(|group| group.join(bounds) == *group));
        for kind in kinds().filter(|_| is_enough) {
            groups.entry(key(kind.name)).and_modify(|group| group.count += kind.events);
        }
        is_enough
    }

    fn add_hits(&self, found: &[Hits]) -> Result<()> {
        let mut groups = FxHashMap::<_, Members>::default();
        for hits in found {
            for (row, payload) in hits.rows.payloads.iter().enumerate() {
                let (node, commit) = (hits.link(row), self.commit(hits.rows.ids[row], hits.stamps[row]));
                let one = Members { count: 1, shallowest: node, first: commit, newest: commit };
                for event in payload.raw_events() {
                    // Comparing `&[]`, whose address is not mapped, is very slow with AVX-512.
                    let body = if self.group_by == GroupBy::Body { event.body } else { &event.kind[..0] };
                    groups
                        .entry((event.kind, body))
                        .and_modify(|group| *group = group.join(one))
                        .or_insert(one);
                    if groups.len() >= UNCOUNTED_GROUPS {
                        self.add_groups(groups.drain())?;
                    }
                }
            }
        }
        self.add_groups(groups.drain())
    }

    fn add_groups<'a>(&self, groups: impl Iterator<Item = ((&'a [u8], &'a [u8]), Members)>) -> Result<()> {
        let (mut all, mut bytes) = (self.groups.lock(), 0);
        for ((kind, body), members) in groups {
            let group =
                all.entry((kind.into(), body.into())).and_modify(|group| *group = group.join(members));
            group.or_insert_with(|| {
                bytes += group_bytes(kind, body);
                members
            });
        }
        self.survey.keep(bytes, "there are too many groups, so narrow the filter or group by kind")
    }

    fn commit(&self, id: NodeId, Stamp { slot, ms }: Stamp) -> Commit {
        Commit { era: self.survey.tree.era(id, slot), ms, slot, id }
    }
}

fn largest(groups: FxHashMap<Key, Members>, limit: usize, group_by: GroupBy) -> Vec<Group> {
    let sorted = groups
        .into_iter()
        .sorted_unstable_by(|a, b| (Reverse(a.1.count), &a.0).cmp(&(Reverse(b.1.count), &b.0)));
    let group = |((kind, body), Members { count, shallowest, first, newest }): (Key, Members)| {
        let mut group = Group {
            kind: String::from_utf8_lossy(&kind).into_owned(),
            count,
            shallowest: shallowest.id,
            shallowest_depth: shallowest.depth,
            first: first.id,
            first_ms: first.ms,
            newest: newest.id,
            newest_ms: newest.ms,
            ..Group::default()
        };
        if group_by == GroupBy::Body {
            group.set_body(body.into());
        }
        group
    };
    sorted.take(limit).map(group).collect()
}
