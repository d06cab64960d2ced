//! Plans an import of paths that another tree holds.
//!
//! The nodes are sorted on disk by their old ids. That drops those that came twice, in a retry or for two groups of
//! leaves, and numbers them the same way whatever order they came in.

use std::cell::RefCell;

use anyhow::{Context, Result, anyhow};
use rootline_client::Client;
use rootline_protocol::{Code, Leaves, NodeId, PathQuery, PathsQuery, Rows, limits};
use tokio::task::block_in_place;

use super::forest::{Links, Nodes};
use super::order::{self, NONE};
use super::sorter::Sorter;
use super::spill::{DAMAGED, Spool};
use super::{Memory, Plan, Progress};
use crate::births::{Births, Pinned};

pub struct Paths {
    pub plan: Plan,
    pub(super) tree: String,
    /// Their positions, in the order given.
    pub leaves: Vec<u32>,
}

impl Paths {
    pub async fn read(client: &Client, tree: &str, leaves: &[NodeId], progress: &Progress) -> Result<Paths> {
        progress.begin("Reading", leaves.len() as u64);
        let (pinned, fetched) = (Pinned::new(client, tree).await?, RefCell::new(Ok(Sorter::new())));
        let (mut unread, mut at_once) = (leaves, limits::UNION_PATHS);
        while !unread.is_empty() {
            let (group, rest) = unread.split_at(at_once.min(unread.len()));
            let query = PathsQuery { leaves: Leaves::Ids(group.into()), path: PathQuery::default() };
            match client.paths_into(tree, &query, || Fetched(&fetched)).await {
                Err(error) if error.code == Code::TooLarge && group.len() > 1 => at_once = group.len() / 2,
                read => {
                    read?;
                    progress.bar.inc(group.len() as u64);
                    unread = rest;
                }
            }
        }
        let births = Births::read(client, &pinned, leaves).await?;
        let mut paths = block_in_place(|| plan(tree, fetched.into_inner()?, leaves, progress))?;
        paths.plan.tree = pinned.origin.into();
        paths.plan.births = paths.plan.ids.iter().map(|&id| Some(births.of(id))).collect();
        Ok(paths)
    }
}

/// From id to parent and payload. A root is its own parent.
struct Fetched<'a>(&'a RefCell<Result<Sorter>>);

impl Extend<Rows> for Fetched<'_> {
    fn extend<All: IntoIterator<Item = Rows>>(&mut self, all: All) {
        let mut sorter = self.0.borrow_mut();
        for rows in all {
            for ((id, parent), payload) in rows.ids.iter().zip(&rows.parents).zip(rows.payloads.iter()) {
                let value = [&parent.unwrap_or(*id).to_be_bytes(), payload.as_bytes()].concat();
                if let Ok(Err(error)) = sorter.as_mut().map(|sorter| sorter.push(&id.to_be_bytes(), &value)) {
                    *sorter = Err(error);
                }
            }
        }
    }
}

fn plan(tree: &str, fetched: Sorter, leaves: &[NodeId], progress: &Progress) -> Result<Paths> {
    let (mut fetched, mut payloads) = (fetched.finish()?.read()?, Spool::new()?);
    let (mut ids, mut old_parents, mut largest, memory) = (Vec::new(), Vec::new(), 0, Memory::of_machine());
    while let Some((id, value)) = fetched.take()? {
        let (id, (parent, payload)) =
            (NodeId::from_be_bytes(id.try_into()?), value.split_first_chunk().context(DAMAGED)?);
        if ids.last() != Some(&id) {
            if ids.len().is_power_of_two() {
                memory.check_nodes(ids.len() as u64, true)?;
            }
            ids.push(id);
            old_parents.push(NodeId::from_be_bytes(*parent));
            largest = largest.max(payload.len());
            payloads.push(&[], payload)?;
        }
    }
    memory.check_nodes(ids.len() as u64, true)?;
    u32::try_from(ids.len()).context("the paths have more nodes than a stream")?;
    let number =
        |id: NodeId| ids.binary_search(&id).map_err(|_| anyhow!("node {id} is missing from the paths"));
    let parent = |(parent, &id)| Ok(if parent == id { NONE } else { number(parent)? as u32 });
    let parents: Vec<u32> = old_parents.into_iter().zip(&ids).map(parent).collect::<Result<_>>()?;
    let positions = order::positions(&parents, limits::PATH_NODES)
        .map_err(|fault| anyhow!("the paths do not form a tree: {fault:?}"))?;
    let leaves = leaves.iter().map(|&leaf| Ok(positions[number(leaf)?])).collect::<Result<_>>()?;
    let nodes = Nodes::numbered(ids, largest, payloads.finish()?);
    Ok(Paths {
        plan: Plan::of_nodes(&nodes, Links { parents, ..Links::default() }, &positions, progress)?,
        tree: tree.into(),
        leaves,
    })
}
