//! Plans an import of paths that another tree holds.
//!
//! The nodes are sorted on disk by their old ids. That drops those that came twice, in a retry or for two groups of
//! leaves, and numbers them the same way whatever order they came in, so a second copy finds the first.

use std::cell::RefCell;

use anyhow::{Context, Result, anyhow};
use rootline_client::Client;
use rootline_protocol::{Leaves, NodeId, PathQuery, PathsQuery, Rows, limits};
use tokio::task::block_in_place;

use super::forest::Nodes;
use super::order::{self, NONE};
use super::spill::{DAMAGED, Sorter, Spool};
use super::{Memory, Plan, Progress};

/// Ordering's five numbers, and the old ids of a node and its parent.
const MEMORY_PER_NODE: u64 = 36;

/// The plan, and each leaf's position in it.
pub async fn plan_copy(
    client: &Client,
    tree: &str,
    leaves: &[NodeId],
    progress: &Progress,
) -> Result<(Plan, Vec<u32>)> {
    progress.begin("Reading", leaves.len() as u64);
    let fetched = RefCell::new(Ok(Sorter::new()));
    for group in leaves.chunks(limits::UNION_PATHS) {
        let query = PathsQuery { leaves: Leaves::Ids(group.into()), path: PathQuery::default() };
        client.paths_into(tree, &query, || Fetched(&fetched)).await?;
        progress.bar.inc(group.len() as u64);
    }
    block_in_place(|| plan(fetched.into_inner()?, leaves, progress))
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

fn plan(fetched: Sorter, leaves: &[NodeId], progress: &Progress) -> Result<(Plan, Vec<u32>)> {
    let (mut fetched, mut payloads) = (fetched.finish()?.read()?, Spool::new()?);
    let (mut ids, mut old_parents, mut largest, memory) = (Vec::new(), Vec::new(), 0, Memory::of_machine());
    while let Some((id, value)) = fetched.take()? {
        let (id, (parent, payload)) =
            (NodeId::from_be_bytes(id.try_into()?), value.split_first_chunk().context(DAMAGED)?);
        if ids.last() != Some(&id) {
            if ids.len().is_power_of_two() {
                memory.check(MEMORY_PER_NODE * ids.len() as u64, "ordering these paths")?;
            }
            ids.push(id);
            old_parents.push(NodeId::from_be_bytes(*parent));
            largest = largest.max(payload.len());
            payloads.push(&[], payload)?;
        }
    }
    let count = u32::try_from(ids.len()).context("the paths have more nodes than a stream")?;
    let number =
        |id: NodeId| ids.binary_search(&id).map_err(|_| anyhow!("node {id} is missing from the paths"));
    let parent = |(parent, &id)| Ok(if parent == id { NONE } else { number(parent)? as u32 });
    let parents: Vec<u32> = old_parents.into_iter().zip(&ids).map(parent).collect::<Result<_>>()?;
    let positions = order::positions(&parents, limits::PATH_NODES)
        .map_err(|fault| anyhow!("the paths do not form a tree: {fault:?}"))?;
    let nodes = Nodes::numbered(count, largest, payloads.finish()?);
    let leaves = leaves.iter().map(|&leaf| Ok(positions[number(leaf)?])).collect::<Result<_>>()?;
    Ok((Plan::of_nodes(&nodes, &parents, &positions, progress)?, leaves))
}
