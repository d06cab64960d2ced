//! Reads the tree's nodes that may be nodes of a plan: by their keys, or else by going through the whole tree.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use futures::{Stream, TryStreamExt};
use rootline_protocol::{Code, NodeId, Payload, Rows};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::lookup::Matches;
use super::{Lookup, overlap};
use crate::exit::has_code;
use crate::import::plan::Parent;
use crate::import::spill::{Records, Sorter};
use crate::import::{Memory, Plan, Progress};

/// For a node's depth and its entry among the wanted.
const MEMORY_PER_NODE: u64 = 32;

#[derive(Serialize, Deserialize)]
pub struct Candidate {
    pub id: NodeId,
    pub parent: Option<NodeId>,
    pub key: Option<u64>,
    pub content: u64,
}

pub fn key_hash(payload: Payload<'_>) -> Option<u64> {
    payload.raw_key().map(xxh3_64)
}

pub fn content_hash(payload: Payload<'_>) -> u64 {
    xxh3_64(payload.as_bytes())
}

pub struct Candidates {
    /// By position: false if the tree surely lacks that node.
    pub may_be_saved: Vec<bool>,
    /// Each a [`Candidate`], parents first.
    pub nodes: Records,
    /// They are all of the tree's nodes.
    pub is_whole: bool,
}

pub async fn find(tree: &Lookup, plan: &Plan, progress: &Progress) -> Result<Candidates> {
    // A tree of about the plan's size, as after an earlier import of its file, is read sooner than its keys are looked up.
    let ours = u64::from(plan.nodes);
    let has_room = || Memory::of_machine().check(overlap::MEMORY_PER_NODE * (ours + tree.nodes), "").is_ok();
    if (ours / 2..=ours * 2).contains(&tree.nodes) && has_room() {
        return read_all(tree, plan, None, true, progress).await;
    }
    let mut keys = tree.new_keys();
    block_in_place(|| plan.for_each(|node| node.payload.key().map_or(Ok(()), |key| keys.push(key))))?;
    let matches = match tree.find(keys, progress).await {
        Err(error) if has_code(&error, Code::TooLarge) => return scan(tree, plan, false, progress).await,
        matches => matches?,
    };
    let Some(may_be_saved) = block_in_place(|| known_by_key(plan, &matches))? else {
        return scan(tree, plan, false, progress).await;
    };
    let ids = matches.into_ids();
    progress.begin("Comparing", ids.len() as u64);
    let parts = tree.read(&ids, || Part { wanted: None, is_whole: false, rows: 0, nodes: Vec::new() });
    Ok(Candidates { may_be_saved, nodes: sort(parts, progress).await?, is_whole: false })
}

/// `None` if a node without a key may be saved, which no lookup shows.
fn known_by_key(plan: &Plan, matches: &Matches) -> Result<Option<Vec<bool>>> {
    let (mut cursor, mut may_be_saved) = (plan.read()?, Vec::<bool>::with_capacity(plan.nodes as usize));
    while let Some(node) = cursor.take()? {
        let is_below_new = matches!(node.parent, Parent::Planned(parent) if !may_be_saved[parent as usize]);
        may_be_saved.push(match node.payload.key() {
            _ if is_below_new => false,
            Some(key) => matches.of(key).len() > 0,
            None => return Ok(None),
        });
    }
    Ok(Some(may_be_saved))
}

/// Goes through the tree. Unless the result `is_whole`, it keeps only the nodes that are like one of the plan's.
pub async fn scan(tree: &Lookup, plan: &Plan, is_whole: bool, progress: &Progress) -> Result<Candidates> {
    Memory::of_machine()
        .check(MEMORY_PER_NODE * u64::from(plan.nodes), "comparing these nodes with the tree")?;
    let (mut wanted, mut depths) = (HashSet::new(), Vec::with_capacity(plan.nodes as usize));
    block_in_place(|| {
        plan.for_each(|node| {
            // Only an edge list has saved parents, and all its nodes have keys, for which the depth plays no part.
            let depth =
                if let Parent::Planned(parent) = node.parent { depths[parent as usize] + 1 } else { 0 };
            depths.push(depth);
            wanted.insert(trait_of(depth, node.payload));
            Ok(())
        })
    })?;
    read_all(tree, plan, Some(wanted.into()), is_whole, progress).await
}

async fn read_all(
    tree: &Lookup,
    plan: &Plan,
    wanted: Option<Arc<HashSet<u64>>>,
    is_whole: bool,
    progress: &Progress,
) -> Result<Candidates> {
    let export = tree.client.export(&tree.tree).await?;
    progress.begin("Comparing", export.plan.nodes.unwrap_or(0));
    let parts =
        export.parts_into(move || Part { wanted: wanted.clone(), is_whole, rows: 0, nodes: Vec::new() });
    Ok(Candidates {
        may_be_saved: vec![true; plan.nodes as usize],
        nodes: sort(parts.err_into(), progress).await?,
        is_whole,
    })
}

/// What a scan knows a node by.
fn trait_of(depth: u32, payload: Payload<'_>) -> u64 {
    key_hash(payload).unwrap_or_else(|| xxh3_64_with_seed(payload.as_bytes(), depth.into()))
}

async fn sort(parts: impl Stream<Item = Result<Part>>, progress: &Progress) -> Result<Records> {
    let (mut parts, mut sorter, mut encoded) = (pin!(parts), Sorter::new(), Vec::new());
    while let Some(Part { nodes, rows, .. }) = parts.try_next().await? {
        block_in_place(|| {
            nodes.into_iter().try_for_each(|(depth, node)| {
                encoded.clear();
                let order = u128::from(depth) << 64 | u128::from(node.id);
                sorter.push(&order.to_be_bytes(), postcard::to_io(&node, &mut encoded)?)
            })
        })?;
        progress.bar.inc(rows);
    }
    block_in_place(|| sorter.finish())
}

/// The candidates of one reply, with their depths.
struct Part {
    /// All, unless given.
    wanted: Option<Arc<HashSet<u64>>>,
    /// The others are kept too, but without their keys.
    is_whole: bool,
    rows: u64,
    nodes: Vec<(u32, Candidate)>,
}

impl Extend<Rows> for Part {
    fn extend<All: IntoIterator<Item = Rows>>(&mut self, all: All) {
        for rows in all {
            self.rows += rows.len() as u64;
            for (row, payload) in rows.payloads.iter().enumerate() {
                let (depth, id, parent) = (rows.depths[row], rows.ids[row], rows.parents[row]);
                let is_wanted =
                    self.wanted.as_ref().is_none_or(|wanted| wanted.contains(&trait_of(depth, payload)));
                if is_wanted || self.is_whole {
                    let (key, content) = (key_hash(payload).filter(|_| is_wanted), content_hash(payload));
                    self.nodes.push((depth, Candidate { id, parent, key, content }));
                }
            }
        }
    }
}
