//! The union of many paths, and the check that it is whole.

use std::collections::BTreeMap;

use http::Method;
use rootline_protocol::{Format, Leaves, NodeId, PathQuery, PathsQuery, Result, Rows, headers};

use super::{not_whole, read_forest};
use crate::Client;
use crate::client::on_tree;
use crate::decoding::{Cores, join};
use crate::transport::{Reply, Request};

impl Client {
    /// The nodes of all these paths, each once and after its parent. A reply that is not whole is retried.
    /// Paths by key in a pruned tree are [`Rows::thinned`].
    pub async fn paths(&self, tree: &str, query: &PathsQuery) -> Result<Rows> {
        join(self.paths_into(tree, query, Vec::new).await?.iter())
    }

    /// As [`Client::paths`], but the rows go to a sink as they arrive. Every attempt makes a new sink.
    pub async fn paths_into<Sink: Extend<Rows>>(
        &self,
        tree: &str,
        query: &PathsQuery,
        new_sink: impl Fn() -> Sink,
    ) -> Result<Sink> {
        let request = on_tree(Method::POST, tree, "/paths")?.with_query(&query.path.to_query_string());
        let request = Request { body: query.to_body().into(), accepted: Format::Arrow, ..request };
        let read = |reply: Reply| async {
            let (mut sink, mut check) = (new_sink(), Check::new(&query.path));
            let thinned = reply.head.headers.contains_key(headers::THINNED);
            read_forest(reply, Cores::All, |rows| check.add(&rows).map(|()| sink.extend([rows]))).await?;
            sink.extend((thinned && check.runs.is_empty()).then(|| Rows { thinned, ..Rows::default() }));
            check.finish(&query.leaves).map(|()| sink)
        };
        self.transport.call(&request, read).await.result
    }
}

struct Check<'a> {
    query: &'a PathQuery,
    /// The ids so far, as runs from a first id to the one after the last.
    runs: BTreeMap<NodeId, NodeId>,
}

impl<'a> Check<'a> {
    fn new(query: &'a PathQuery) -> Self {
        Check { query, runs: BTreeMap::new() }
    }

    fn add(&mut self, rows: &Rows) -> Result<()> {
        let has_gaps = self.query.matching_only || self.query.last.is_some();
        let (top, mut row) = (self.query.from_depth.unwrap_or(0), 0);
        for run in rows.ids.chunk_by(|&a, &b| a.checked_add(1) == Some(b)) {
            let (first, end) = (run[0], run[0].saturating_add(run.len() as u64));
            if self.runs.range(..end).next_back().is_some_and(|(_, &other_end)| other_end > first) {
                return Err(not_whole(format!("a node from {first} on came twice")));
            }
            for &id in run {
                let has_come = |parent| (first..id).contains(&parent) || self.holds(parent);
                if !has_gaps && rows.depths[row] > top && !rows.parents[row].is_some_and(has_come) {
                    return Err(not_whole(format!("node {id} came without its parent")));
                }
                row += 1;
            }
            self.runs.insert(first, end);
        }
        Ok(())
    }

    fn finish(&self, leaves: &Leaves) -> Result<()> {
        let PathQuery { matching_only, from_depth, to_depth, last, .. } = *self.query;
        let keeps_leaves = !matching_only && from_depth.is_none() && to_depth.is_none() && last != Some(0);
        match leaves {
            Leaves::Ids(ids) if keeps_leaves && !ids.iter().all(|&id| self.holds(id)) => {
                Err(not_whole("a leaf is missing"))
            }
            _ => Ok(()),
        }
    }

    fn holds(&self, id: NodeId) -> bool {
        self.runs.range(..=id).next_back().is_some_and(|(_, &end)| id < end)
    }
}
