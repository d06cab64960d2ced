//! Counts a snapshot's selected events in groups, each with its shallowest, first and newest node.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use futures::TryStreamExt;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Counts, CountsQuery, Group, GroupBy, Result};
use rustc_hash::FxHashMap;

use super::hits::Hits;
use super::sieve::Sieve;
use super::survey::Survey;
use crate::catalog::Tree;
use crate::format::bug_table::Commit;
use crate::query::Queries;
use crate::skiptree::Link;

/// What a group takes besides its kind and body, in the table and then in the reply.
const GROUP_BYTES: usize = 256;

/// A kind and a body.
type Key = (Box<[u8]>, Box<[u8]>);

#[derive(Clone, Copy)]
struct Members {
    count: u64,
    shallowest: Link,
    first: Commit,
    newest: Commit,
}

impl Members {
    fn add(&mut self, other: Members) {
        self.count += other.count;
        self.shallowest = self.shallowest.min(other.shallowest);
        self.first = self.first.min(other.first);
        self.newest = self.newest.max(other.newest);
    }
}

pub async fn counts(queries: &Arc<Queries>, tree: Arc<Tree>, query: &CountsQuery) -> Result<Counts> {
    let survey = Survey::new(queries, tree, &query.filter);
    let (snapshot, sieve) = Sieve::with_snapshot(&survey, &query.filter, &query.selection).await?;
    let unknown_kinds = survey.unknown_kinds(&snapshot.views, &query.filter, &query.selection).await?;

    let (all, group_by) = (Arc::new(Mutex::new(FxHashMap::default())), query.group_by);
    let (for_parts, groups) = (survey.clone(), all.clone());
    let count = move |found: Vec<Hits>| {
        let (survey, groups) = (for_parts.clone(), groups.clone());
        let bytes = found.iter().map(|hits| hits.rows.memory_bytes()).sum();
        for_parts.queries.runtime.start_computing(bytes, move || add(&survey, &groups, &found, group_by))
    };
    sieve.run(&snapshot, count).await?.try_collect::<()>().await?;

    let (groups, limit) = (std::mem::take(&mut *all.lock()), query.limit.unwrap_or(usize::MAX));
    let (total, total_groups) = (groups.values().map(|members| members.count).sum(), groups.len() as u64);
    let groups =
        queries.runtime.compute(GROUP_BYTES * groups.len(), move || largest(groups, limit, group_by)).await;
    Ok(Counts { total, total_groups, groups, unknown_kinds })
}

fn add(
    survey: &Survey,
    all: &Mutex<FxHashMap<Key, Members>>,
    found: &[Hits],
    group_by: GroupBy,
) -> Result<()> {
    let mut groups = FxHashMap::<_, Members>::default();
    for hits in found {
        for (row, payload) in hits.rows.payloads.iter().enumerate() {
            let (node, stamp) = (hits.link(row), hits.stamps[row]);
            let era = survey.tree.era(node.id, stamp.slot);
            let commit = Commit { era, ms: stamp.ms, slot: stamp.slot, id: node.id };
            let one = Members { count: 1, shallowest: node, first: commit, newest: commit };
            for event in payload.raw_events() {
                let body = if group_by == GroupBy::Body { event.body } else { &[] };
                groups.entry((event.kind, body)).and_modify(|members| members.add(one)).or_insert(one);
            }
        }
    }
    let (mut all, mut bytes) = (all.lock(), 0);
    for ((kind, body), members) in groups {
        match all.entry((kind.into(), body.into())) {
            Entry::Occupied(mut group) => group.get_mut().add(members),
            Entry::Vacant(group) => {
                bytes += GROUP_BYTES + kind.len() + body.len();
                group.insert(members);
            }
        }
    }
    survey.keep(bytes, "there are too many groups, so narrow the filter or group by kind")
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
