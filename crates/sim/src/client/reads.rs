//! Checked reads: promises 3, 4 and 5.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use rootline_protocol::{Code, Format, NodeId, PathQuery, PathSummary, Result, Rows};
use rootline_protocol::{TreeDescription, reply};
use tokio::time::sleep;

use super::{Began, Tree};
use crate::model::Model;

impl Tree {
    /// The whole path with all its events.
    pub async fn path(&self, via: &str, leaf: NodeId) -> Result<PathSummary> {
        self.narrowed_path(via, leaf, &PathQuery::default(), Format::Arrow).await
    }

    pub async fn narrowed_path(
        &self,
        via: &str,
        leaf: NodeId,
        query: &PathQuery,
        format: Format,
    ) -> Result<PathSummary> {
        let (name, what, sent) = (self.name, ("path", leaf, query, format), query.clone());
        let dawdle = self.dawdle();
        let request = |node: rootline_engine::Node| async move {
            let reply = node.path(name, leaf, sent, format).await?;
            sleep(dawdle).await;
            Ok((reply.summary, reply.body.try_collect::<Vec<_>>().await?.concat()))
        };
        let (began, reply) = self.request(via, what, request).await;
        let mut model = self.model.lock();
        let (summary, body) = reply.map_err(|error| {
            let deserved = error.code == Code::UnknownNode && !model.was_saved(leaf, began.moment);
            self.excuse(error, deserved, what)
        })?;
        assert!(!began.long_after_drop_of(began.life), "{what:?} was answered long after the drop");
        model.learn_saved(leaf);
        let rows = reply::decode(format, body.into()).unwrap_or_else(|error| panic!("{what:?}: {error}"));
        assert_same_rows(&rows, &model.path(leaf, query), what);
        let lengths = (u64::from(model[leaf].depth) + 1, rows.len() as u64);
        assert_eq!((summary.nodes, summary.rows), lengths, "the headers of {what:?}");
        Ok(summary)
    }

    pub async fn find_key(&self, via: &str, key: &str) -> Result<()> {
        let (name, what, sent) = (self.name, ("key", key), key.to_owned());
        let (began, reply) =
            self.request(via, what, |node| async move { node.find_key(name, &sent).await }).await;
        let mut ids = reply.map_err(|error| self.excuse(error, false, what))?;
        if self.is_certain_to_answer(began) {
            ids.sort_unstable();
            let has_key = |model: &Model, id| model[id].payload.get(0).key() == Some(key);
            assert_found_all(&mut self.model.lock(), began, &ids, has_key, what);
        }
        Ok(())
    }

    pub async fn common_ancestor(&self, via: &str, ids: &[NodeId]) -> Result<()> {
        let (name, what, sent) = (self.name, ("common ancestor", ids), ids.to_vec());
        let request = |node: rootline_engine::Node| async move { node.common_ancestor(name, &sent).await };
        let (began, reply) = self.request(via, what, request).await;
        let mut model = self.model.lock();
        let ancestor = reply.map_err(|error| {
            let all_saved = ids.iter().all(|&id| model.was_saved(id, began.moment));
            let deserved = error.code == Code::UnknownNode && !all_saved;
            self.excuse(error, deserved, what)
        })?;
        ids.iter().for_each(|&id| model.learn_saved(id));
        assert_eq!(ancestor, model.common_ancestor(ids), "{what:?}");
        Ok(())
    }

    /// Each count lies between that of the nodes saved before the request and that of all nodes sent.
    pub async fn describe(&self, via: &str) -> Result<TreeDescription> {
        let name = self.name;
        let (began, reply) =
            self.request(via, "describe", |node| async move { node.describe_tree(name).await }).await;
        let found = reply.map_err(|error| self.excuse(error, false, "describe"))?;
        if self.is_certain_to_answer(began) {
            let model = self.model.lock();
            let least = model.describe(model.saved()[..began.moment.0].iter().copied());
            let most = model.describe(model.nodes().map(|(id, _)| id));
            let within = |small: &TreeDescription, large: &TreeDescription| {
                let kind_within =
                    |(kind, count)| large.kinds_truncated || Some(count) <= large.events_by_kind.get(kind);
                small.nodes <= large.nodes
                    && small.max_depth <= large.max_depth
                    && small.events_by_kind.iter().all(kind_within)
            };
            assert!(
                within(&least, &found) && within(&found, &most),
                "{found:?} is not from {least:?} to {most:?}"
            );
            assert_eq!(
                found.nodes_by_level.first().copied().unwrap_or(0),
                found.nodes,
                "level 0 holds every node"
            );
        }
        Ok(found)
    }

    /// Returns those of `kinds` that the tree has never seen.
    pub async fn unknown_kinds(&self, via: &str, kinds: &BTreeSet<String>) -> Result<Vec<String>> {
        let (name, what, sent) = (self.name, ("kinds", kinds), kinds.clone());
        let request = |node: rootline_engine::Node| async move { node.unknown_kinds(name, &sent).await };
        let (began, reply) = self.request(via, what, request).await;
        let unknown = reply.map_err(|error| self.excuse(error, false, what))?;
        if self.is_certain_to_answer(began) {
            assert_truly_unknown(&self.model.lock(), began, unknown.keys());
        }
        Ok(unknown.into_keys().collect())
    }

    pub async fn list_trees(&self, via: &str) -> Result<Vec<String>> {
        let (_, reply) = self.request(via, "list", |node| async move { node.list_trees().await }).await;
        let names = reply.map_err(|error| self.excuse(error, false, "list"))?;
        assert!(!self.is_live() || names.iter().any(|name| name == self.name), "{} is not listed", self.name);
        Ok(names)
    }

    /// A client that is slow to read a body lets the files behind it be collected.
    pub(super) fn dawdle(&self) -> std::time::Duration {
        let stall_rate = self.world().network.faults.lock().stall_rate;
        self.dice().maybe(stall_rate, || self.dice().delay(10_000)).unwrap_or_default()
    }

    /// Whether a request by name alone was for this tree, and not for one before or after it. For 10 s
    /// a dropped tree may answer in place of its successor, as long as that has nothing saved.
    pub(super) fn is_certain_to_answer(&self, began: Began) -> bool {
        let predecessor_gone =
            self.predecessor.as_ref().is_none_or(|tree| began.long_after_drop_of(*tree.life.lock()));
        self.is_live() && (predecessor_gone || began.moment.0 > 0)
    }
}

/// Names the first difference, since a whole path is too long to read.
pub(super) fn assert_same_rows(found: &Rows, expected: &Rows, what: impl std::fmt::Debug) {
    let row = |rows: &Rows, at: usize| {
        let payload = (at < rows.len()).then(|| rows.payloads.get(at))?;
        Some(format!(
            "{:?}",
            (
                rows.depths[at],
                rows.ids[at],
                rows.parents.get(at),
                payload.key(),
                Vec::from_iter(payload.events())
            )
        ))
    };
    if found != expected {
        let at = (0..found.len()).find(|&at| row(found, at) != row(expected, at)).unwrap_or(found.len());
        panic!("wrong answer to {what:?}: row {at} is {:?}, not {:?}", row(found, at), row(expected, at));
    }
}

/// `found` holds every wanted node that was saved before the request, once, and no unwanted node.
pub(super) fn assert_found_all(
    model: &mut Model,
    began: Began,
    found: &[NodeId],
    wanted: impl Fn(&Model, NodeId) -> bool,
    what: impl std::fmt::Debug,
) {
    assert!(found.is_sorted_by(|a, b| a < b), "{what:?} repeats a node or is out of order: {found:?}");
    for &id in found {
        assert!(wanted(model, id), "{what:?} found node {id}, which does not match");
        model.learn_saved(id);
    }
    for &id in &model.saved()[..began.moment.0] {
        assert!(found.binary_search(&id).is_ok() || !wanted(model, id), "{what:?} missed saved node {id}");
    }
}

pub(super) fn assert_truly_unknown<'a>(model: &Model, began: Began, kinds: impl Iterator<Item = &'a String>) {
    for kind in kinds {
        assert!(!is_saved_kind(model, began, kind), "the saved kind {kind} is called unknown");
    }
}

pub(super) fn is_saved_kind(model: &Model, began: Began, kind: &str) -> bool {
    let saved = model.saved()[..began.moment.0].iter();
    saved.flat_map(|&id| model[id].payload.get(0).events()).any(|event| event.kind == kind)
}
