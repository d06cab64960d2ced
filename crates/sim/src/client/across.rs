//! Checked questions across a tree. An answer lies between that of the nodes saved before it was asked and that of
//! all nodes sent, so on a tree at rest it is exact.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::time::Duration;

use futures::TryStreamExt;
use rootline_engine::{Chunks, Node};
use rootline_protocol::{
    ChildrenQuery, Code, Counts, CountsQuery, EventFilter, ExportPlan, ExportQuery, Format,
};
use rootline_protocol::{
    Leaves, NodeId, Outcomes, OutcomesQuery, PathsQuery, Result, Rows, SearchQuery, Selection, reply,
};
use tokio::time::sleep;

use super::reads::{assert_found_all, assert_same_rows, assert_truly_unknown, is_saved_kind};
use super::{Began, Tree, persist};
use crate::model::{Model, with_only};

/// Repeats one search, each time since the last.
#[derive(Default)]
pub struct Follower {
    pub query: SearchQuery,
    pub seen: BTreeSet<NodeId>,
}

impl Tree {
    /// Reads every page, each through any node, and persists.
    pub async fn search(&self, filter: &EventFilter, limit: usize) -> Result<()> {
        let query = SearchQuery { filter: filter.clone(), limit, ..SearchQuery::default() };
        self.follow(&mut Follower { query, ..Follower::default() }).await
    }

    /// After this the follower has seen each selected node that was saved before, once, and none before an ancestor.
    pub async fn follow(&self, follower: &mut Follower) -> Result<()> {
        let (name, mut query) = (self.name, follower.query.clone());
        let (mut first_began, mut found) = (None, Vec::new());
        let (began, since) = loop {
            let (what, sent) = (("search", &query), query.clone());
            let ask = move |node: Node| {
                let query = sent.clone();
                async move { node.search(name, query).await }
            };
            let Some((began, page)) = self.ask(what, query.selection.under.as_slice(), ask).await? else {
                return Ok(());
            };
            let (began, model) = (*first_began.get_or_insert(began), self.model.lock());
            assert!(page.rows.len() <= query.limit, "a page of {what:?} has {} nodes", page.rows.len());
            assert_same_rows(
                &page.rows,
                &model.forest(&page.rows.ids, &query.filter, &query.selection),
                what,
            );
            assert_truly_unknown(&model, began, page.unknown_kinds.keys());
            assert_ne!(page.cursor.is_some(), page.since.is_some(), "{what:?} has a cursor or a token");
            found.extend(page.rows.ids);
            query.cursor = page.cursor;
            if page.since.is_some() {
                break (began, page.since);
            }
        };
        let (what, mut model) = (("search", &query), self.model.lock());
        let is_selected = |model: &Model, id| !model.selected(id, &query.filter, &query.selection).is_empty();
        assert_found_all(
            &mut model,
            began,
            &found,
            |model, id| !follower.seen.contains(&id) && is_selected(model, id),
            what,
        );
        follower.seen.extend(&found);
        let mut checked = BTreeSet::new();
        for above in found
            .iter()
            .flat_map(|&id| Vec::from_iter(model.ancestors(id).take_while(|&id| checked.insert(id))))
        {
            assert!(
                follower.seen.contains(&above) || !is_selected(&model, above),
                "{what:?} lacks the ancestor {above}"
            );
        }
        follower.query.since = since;
        Ok(())
    }

    pub async fn children(&self, parent: NodeId, filter: &EventFilter, limit: usize) -> Result<Vec<NodeId>> {
        let (name, what) = (self.name, ("children", parent, filter, limit));
        let (mut first_began, mut found, mut cursor) = (None, Vec::new(), None);
        loop {
            let query = ChildrenQuery { filter: filter.clone(), limit, cursor };
            let ask = move |node: Node| {
                let query = query.clone();
                async move { node.children(name, parent, query).await }
            };
            let Some((began, page)) = self.ask(what, &[parent], ask).await? else { return Ok(found) };
            let (began, mut model) = (*first_began.get_or_insert(began), self.model.lock());
            assert!(page.rows.len() <= limit, "a page of {what:?} has {} nodes", page.rows.len());
            assert_same_rows(&page.rows, &model.forest(&page.rows.ids, filter, &Selection::default()), what);
            found.extend(page.rows.ids);
            cursor = page.cursor;
            if cursor.is_none() {
                assert_found_all(
                    &mut model,
                    began,
                    &found,
                    |model, id| model[id].parent == Some(parent),
                    what,
                );
                return Ok(found);
            }
        }
    }

    pub async fn counts(&self, query: &CountsQuery) -> Result<Counts> {
        let (name, what, sent) = (self.name, ("counts", query), query.clone());
        let ask = move |node: Node| {
            let query = sent.clone();
            async move {
                match node.counts(name, query).await {
                    Err(refusal) if refusal.code == Code::TooLarge => Ok(Err(refusal)),
                    reply => reply.map(Ok),
                }
            }
        };
        let Some((began, reply)) = self.ask(what, query.selection.under.as_slice(), ask).await? else {
            return Ok(Counts::default());
        };
        let mut model = self.model.lock();
        let [least, most] = bounds(&model, began).map(|ids| model.groups(&ids, query));
        let counts = match reply {
            Ok(counts) => counts,
            Err(refusal) => {
                assert_too_many_groups(
                    &refusal.message,
                    most.keys().map(|(kind, body)| kind.len() + body.as_ref().map_or(0, Vec::len)),
                );
                return Ok(Counts::default());
            }
        };
        let [least_total, most_total] =
            [&least, &most].map(|groups| groups.values().flatten().count() as u64);
        assert!((least_total..=most_total).contains(&counts.total), "the total of {what:?}: {counts:?}");
        assert!((least.len()..=most.len()).contains(&(counts.total_groups as usize)), "{what:?}: {counts:?}");
        assert_eq!(counts.groups.len(), query.limit.unwrap_or(usize::MAX).min(counts.total_groups as usize));
        assert_truly_unknown(&model, began, counts.unknown_kinds.keys());

        let names =
            Vec::from_iter(counts.groups.iter().map(|group| (group.kind.clone(), group.body_bytes())));
        let order = counts.groups.iter().map(|group| u64::MAX - group.count).zip(&names);
        assert!(order.is_sorted_by(|a, b| a < b), "the order of {what:?}: {counts:?}");
        for (group, name) in counts.groups.iter().zip(&names) {
            let [least, most] = [&least, &most].map(|groups| groups.get(name).map_or(&[][..], Vec::as_slice));
            let shallowest = (group.shallowest_depth, group.shallowest);
            let is_right = (least.len()..=most.len()).contains(&(group.count as usize))
                && most.contains(&shallowest)
                && least.first().is_none_or(|&first| shallowest <= first)
                && most.iter().any(|member| member.1 == group.newest);
            assert!(is_right, "{what:?} has {group:?}, which is not from {least:?} to {most:?}");
            [group.shallowest, group.newest].into_iter().for_each(|id| model.learn_saved(id));
        }
        let smallest = counts.groups.last().filter(|_| counts.groups.len() < counts.total_groups as usize);
        for (name, members) in least.iter().filter(|(name, _)| !names.contains(name)) {
            assert!(
                smallest.is_some_and(|last| members.len() as u64 <= last.count),
                "{what:?} lacks {name:?}"
            );
        }
        Ok(counts)
    }

    pub async fn outcomes(&self, leaf: NodeId, query: &OutcomesQuery) -> Result<Outcomes> {
        let (name, what, sent) = (self.name, ("outcomes", leaf, query), query.clone());
        let ask = move |node: Node| {
            let query = sent.clone();
            async move { node.outcomes(name, leaf, query).await }
        };
        let named = Vec::from_iter(query.selection.under.into_iter().chain([leaf]));
        let Some((began, found)) = self.ask(what, &named, ask).await? else { return Ok(Outcomes::default()) };
        let model = self.model.lock();
        let ([least, most], path) =
            (bounds(&model, began).map(|ids| model.outcomes(&ids, leaf, query)), model.lineage(leaf));
        let is_well_formed = found.forks.first().is_some_and(|root| root.depth == 0)
            && found.forks.is_sorted_by(|a, b| a.depth < b.depth && a.counts != b.counts)
            && found.forks.iter().all(|fork| path.get(fork.depth as usize) == Some(&fork.id));
        assert!(is_well_formed, "{what:?}: {found:?}");
        for (depth, (least, most)) in (0..).zip(least.iter().zip(&most)) {
            let counts = &found.forks.iter().rfind(|fork| fork.depth <= depth).expect("the root").counts;
            let is_between = |(kind, count)| (&least[kind]..=&most[kind]).contains(&count);
            let is_right = counts.keys().eq(least.keys()) && counts.iter().all(is_between);
            assert!(is_right, "{what:?} has {counts:?} at depth {depth}, not from {least:?} to {most:?}");
        }
        Ok(found)
    }

    pub async fn paths(&self, query: &PathsQuery, format: Format) -> Result<()> {
        let (name, what, sent, dawdle) = (self.name, ("paths", query, format), query.clone(), self.dawdle());
        let ask = move |node: Node| {
            let query = sent.clone();
            async move { read(node.paths(name, query, format).await?, format, dawdle).await }
        };
        let with_key = |model: &Model, ids: &[NodeId], key: &String| {
            Vec::from_iter(ids.iter().copied().filter(|&id| model[id].payload.get(0).key() == Some(key)))
        };
        let named = match &query.leaves {
            Leaves::Ids(ids) => ids.clone(),
            Leaves::Keys(keys) => {
                let model = self.model.lock();
                let is_saved = |key| !with_key(&model, model.saved(), key).is_empty();
                assert!(keys.iter().all(is_saved), "this check needs keys that are saved");
                Vec::new()
            }
        };
        let Some((began, rows)) = self.ask(what, &named, ask).await? else { return Ok(()) };
        let mut model = self.model.lock();
        let [least, most] = bounds(&model, began).map(|ids| {
            let leaves = match &query.leaves {
                Leaves::Ids(leaves) => leaves.clone(),
                Leaves::Keys(keys) => keys.iter().flat_map(|key| with_key(&model, &ids, key)).collect(),
            };
            BTreeSet::from_iter(leaves.into_iter().flat_map(|leaf| model.path(leaf, &query.path).ids))
        });
        let (all, mut sent) = (BTreeSet::from_iter(rows.ids.iter().copied()), BTreeSet::new());
        let mut expected = model.forest(&rows.ids, &query.path.filter, &Selection::default());
        if query.path.kept_parents {
            let nearest = |&id: &NodeId| model.ancestors(id).skip(1).find(|above| all.contains(above));
            expected.parents = rows.ids.iter().map(nearest).collect();
        }
        assert_same_rows(&rows, &with_only(query.path.keys, expected), what);
        assert!(
            least.is_subset(&all) && all.is_subset(&most),
            "{what:?} has {all:?}, not from {least:?} to {most:?}"
        );
        for (&id, parent) in rows.ids.iter().zip(&rows.parents) {
            let parent_is_due = parent.is_some_and(|parent| all.contains(&parent) && !sent.contains(&parent));
            assert!(sent.insert(id) && !parent_is_due, "{what:?} has node {id} twice, or before its parent");
            model.learn_saved(id);
        }
        Ok(())
    }

    /// In one reply, or by a plan with a pause before each part. Returns the nodes.
    pub async fn export(
        &self,
        under: Option<NodeId>,
        in_parts: Option<Duration>,
        format: Format,
    ) -> Result<Vec<NodeId>> {
        let (name, what) = (self.name, ("export", under, in_parts, format));
        let (mut first_began, mut plan, mut queries) =
            (None, ExportPlan::default(), vec![ExportQuery::Whole { under }]);
        if in_parts.is_some() {
            let ask = move |node: Node| async move { node.export_plan(name, under).await };
            let Some((began, found)) = self.ask(what, under.as_slice(), ask).await? else {
                return Ok(Vec::new());
            };
            queries = found.parts.iter().cloned().map(ExportQuery::Part).collect();
            (first_began, plan) = (Some(began), found);
        }
        let mut ids = Vec::new();
        for query in queries {
            sleep(in_parts.unwrap_or_default()).await;
            let dawdle = self.dawdle();
            let ask = move |node: Node| {
                let query = query.clone();
                async move { read(node.export(name, query, format).await?, format, dawdle).await }
            };
            let Some((began, rows)) = self.ask(what, under.as_slice(), ask).await? else { return Ok(ids) };
            first_began.get_or_insert(began);
            assert_same_rows(
                &rows,
                &self.model.lock().forest(&rows.ids, &Default::default(), &Default::default()),
                what,
            );
            ids.extend(rows.ids);
        }
        ids.sort_unstable();
        let (began, mut model) = (first_began.expect("something was asked"), self.model.lock());
        let is_wanted =
            |model: &Model, id| under.is_none_or(|top| model.ancestors(id).any(|above| above == top));
        assert_found_all(&mut model, began, &ids, is_wanted, what);
        assert_eq!(
            plan.nodes,
            (in_parts.is_some() && under.is_none()).then_some(ids.len() as u64),
            "{what:?}"
        );
        for &id in ids.iter().filter(|&&id| Some(id) != under) {
            let has_parent = model[id].parent.is_none_or(|parent| ids.binary_search(&parent).is_ok());
            assert!(has_parent, "{what:?} has node {id} without its parent");
        }
        Ok(ids)
    }

    /// Persists through any node with a request that names these nodes. `None` if another tree of this name may
    /// have answered.
    pub(super) async fn ask<T, F>(
        &self,
        what: impl Debug + Copy,
        named: &[NodeId],
        ask: impl Fn(Node) -> F,
    ) -> Result<Option<(Began, T)>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (began, reply) = persist(|| async {
            let (began, reply) = self.request(&self.cluster.any(), what, &ask).await;
            let excuse = |error: rootline_protocol::Error| {
                let are_saved = named.iter().all(|&id| self.model.lock().was_saved(id, began.moment));
                let lacks_kind = |kind: String| !is_saved_kind(&self.model.lock(), began, &kind);
                let deserved = match error.code {
                    Code::UnknownNode => !are_saved,
                    Code::BadRequest => refused_kind(&error.message).is_some_and(lacks_kind),
                    _ => false,
                };
                self.excuse(error, deserved, what)
            };
            match reply.map_err(excuse) {
                Err(error) if refused_kind(&error.message).is_some() => Ok((began, None)),
                reply => Ok((began, Some(reply?))),
            }
        })
        .await?;
        let Some(reply) = reply else { return Ok(None) };
        let is_certain = self.is_certain_to_answer(began);
        named.iter().filter(|_| is_certain).for_each(|&id| self.model.lock().learn_saved(id));
        Ok(is_certain.then_some((began, reply)))
    }
}

/// The kind that a refusal of `not_preceded_by` calls unknown.
fn refused_kind(message: &str) -> Option<String> {
    let quoted =
        message.strip_prefix("parameter not_preceded_by: ")?.split_once("kind ")?.1.split_once(';')?.0;
    Some(quoted[1..quoted.len() - 1].replace('\\', ""))
}

/// The refusal must name a limit that any node has, and groups with names of these lengths must pass it.
fn assert_too_many_groups(message: &str, names: impl Iterator<Item = usize>) {
    const LEAST_MIB: usize = 4;
    const GROUP_BYTES: usize = 256;
    let bytes: usize = names.map(|name| GROUP_BYTES + name).sum();
    let mib = message.split_once(" MiB").and_then(|(before, _)| before.rsplit(' ').next()?.parse().ok());
    assert!(
        mib.is_some_and(|mib: usize| mib >= LEAST_MIB && bytes > mib << 20),
        "{message:?} for {bytes} bytes"
    );
}

/// The nodes that an answer must count, and those that it may.
pub(super) fn bounds(model: &Model, began: Began) -> [Vec<NodeId>; 2] {
    let may_be_saved =
        |ids: std::ops::Range<NodeId>| ids.start..ids.end.min(model.sealed_at(ids.start).unwrap_or(ids.end));
    [
        model.saved()[..began.moment.0].to_vec(),
        model.streams().into_iter().flat_map(may_be_saved).filter(|id| !model.removed.contains(id)).collect(),
    ]
}

pub(super) async fn read(mut chunks: Chunks, format: Format, dawdle: Duration) -> Result<Rows> {
    let mut body = Vec::new();
    while let Some(chunk) = chunks.try_next().await? {
        body.push(chunk);
        sleep(if body.len() == 2 { dawdle } else { Duration::ZERO }).await;
    }
    Ok(reply::decode_chunks(format, body).expect("a whole reply"))
}
