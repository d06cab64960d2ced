//! The calls that lead to a path or narrow it, each timed cold and checked against the tree's definition.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use rand::seq::IteratorRandom;
use rootline_client::Client;
use rootline_protocol::{CommonAncestor, PathQuery, SearchQuery};
use tokio::time::Instant;

use super::Bench;
use super::cold::Coldness;
use crate::check::check_rows;
use crate::report::PhaseReport;
use crate::tree::{Kinds, Node};

const CRASHES: usize = 100;
const LAST_MATCHING: usize = 200;

#[derive(Clone, Copy)]
enum Feature {
    Search,
    Key,
    LastMatching,
    CommonAncestor,
}

impl Bench<'_> {
    pub(super) async fn features(&self) -> Result<PhaseReport> {
        let mut crashes: Vec<_> = self.tree.crashes().collect();
        crashes.sort_by_cached_key(|&node| self.tree.id(node));
        crashes.truncate(CRASHES);
        let crashes: Vec<_> = crashes.into_iter().map(|node| (node, self.depth(node))).collect();
        let features = [
            (Feature::Search, "search"),
            (Feature::Key, "key"),
            (Feature::LastMatching, "last_matching"),
            (Feature::CommonAncestor, "common_ancestor"),
        ];
        let mut report = self.cold_report();
        for (coldness, state) in Coldness::NAMED {
            for (feature, name) in features {
                let mut times = Vec::new();
                for _ in 0..self.args.samples {
                    let client = self.cold_client(coldness).await?;
                    let time = match feature {
                        Feature::Search => self.search(&client, &crashes).await,
                        Feature::Key => self.key(&client).await,
                        Feature::LastMatching => self.last_matching(&client).await,
                        Feature::CommonAncestor => self.common_ancestor(&client).await,
                    };
                    times.push(time.context(name)?);
                }
                report.spread(format!("{state}_{name}_ms"), times);
            }
        }
        Ok(report)
    }

    /// The first crashes, in as many pages as it takes.
    async fn search(&self, client: &Client, crashes: &[(Node, u64)]) -> Result<f64> {
        let mut query = SearchQuery {
            filter: Kinds::Crashes.filter(),
            limit: CRASHES,
            cursor: None,
            ..SearchQuery::default()
        };
        let (mut rest, mut total_ms) = (crashes, 0.0);
        loop {
            let (page, ms) = timed(client.search(&self.target.tree, &query)).await?;
            total_ms += ms;
            let (expected, later) = rest.split_at(page.rows.len().min(rest.len()));
            let (nodes, depths): (Vec<_>, Vec<_>) = expected.iter().copied().unzip();
            check_rows(&self.tree, &page.rows, &nodes, depths, Kinds::Crashes).context("WRONG ANSWER")?;
            (rest, query.limit, query.cursor) = (later, query.limit - nodes.len(), page.cursor);
            if query.limit == 0 || query.cursor.is_none() {
                ensure!(rest.is_empty(), "WRONG ANSWER: {} crashes are missing", rest.len());
                return Ok(total_ms);
            }
        }
    }

    async fn key(&self, client: &Client) -> Result<f64> {
        let node = self.tree.keyed().choose(&mut rand::rng()).context("no node has a key")?;
        let (key, id) = (self.tree.key(node).context("the node has no key")?, self.tree.id(node));
        let (ids, ms) = timed(client.find_key(&self.target.tree, &key)).await?;
        ensure!(ids == [id], "WRONG ANSWER: {key} gives {ids:?} in place of {id}");
        Ok(ms)
    }

    async fn last_matching(&self, client: &Client) -> Result<f64> {
        let leaf = self.tree.deep_leaf(&mut rand::rng());
        let (filter, last) = (Kinds::Rare.filter(), Some(LAST_MATCHING as u32));
        let query = PathQuery { filter, matching_only: true, last, ..PathQuery::default() };
        let (path, ms) = timed(client.path(&self.target.tree, self.tree.id(leaf), &query)).await?;
        let matches = |node| self.tree.payloads(&[node], Kinds::Rare).get(0).events().next().is_some();
        let ancestry = self.tree.ancestry(leaf).zip((0..=self.depth(leaf)).rev());
        let expected: Vec<_> = ancestry.filter(|&(node, _)| matches(node)).take(LAST_MATCHING).collect();
        let (nodes, depths): (Vec<_>, Vec<_>) = expected.into_iter().rev().unzip();
        check_rows(&self.tree, &path.rows, &nodes, depths, Kinds::Rare).context("WRONG ANSWER")?;
        Ok(ms)
    }

    async fn common_ancestor(&self, client: &Client) -> Result<f64> {
        let leaves = [(); 2].map(|()| self.tree.deep_leaf(&mut rand::rng()));
        let ids = leaves.map(|leaf| self.tree.id(leaf));
        let (got, ms) = timed(client.common_ancestor(&self.target.tree, &ids)).await?;
        let first: HashSet<_> = self.tree.ancestry(leaves[0]).collect();
        let shared = self.tree.ancestry(leaves[1]).find(|node| first.contains(node));
        let expected =
            shared.map(|node| CommonAncestor { id: self.tree.id(node), depth: self.depth(node) as u32 });
        ensure!(got == expected, "WRONG ANSWER: {ids:?} give {got:?} in place of {expected:?}");
        Ok(ms)
    }

    fn depth(&self, node: Node) -> u64 {
        self.tree.ancestry(node).count() as u64 - 1
    }
}

/// A call's reply and its milliseconds.
async fn timed<T>(call: impl Future<Output = rootline_protocol::Result<T>>) -> Result<(T, f64)> {
    let start = Instant::now();
    Ok((call.await?, start.elapsed().as_secs_f64() * 1e3))
}
