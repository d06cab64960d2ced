//! Finds the nodes of the paths that the target has already.
//!
//! A node that a copy from this source has recorded stands for the node that it came from, and for no other. Any other
//! node of the target, be it imported or from another source, is [paired](super::pairing) by its look.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use rootline_client::Client;
use rootline_protocol::{NodeId, Rows};
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::Paths;
use super::pairing::{Pairs, Side, pair};
use super::records::Origins;
use crate::import::spill::{DAMAGED, Records, Sorter};
use crate::import::{Memory, Progress};

/// For a node of the paths, or one of the target that has a history of theirs, in all the tables here.
const MEMORY_PER_NODE: u64 = 200;

/// What the target has for a node of the paths.
#[derive(Clone, Copy)]
pub enum Saved {
    Nothing,
    Copied(NodeId),
    Alike(NodeId),
}

impl Saved {
    pub fn id(&self) -> Option<NodeId> {
        match *self {
            Saved::Nothing => None,
            Saved::Copied(id) | Saved::Alike(id) => Some(id),
        }
    }
}

/// By position.
pub async fn find_saved(
    client: &Client,
    tree: &str,
    paths: &Paths,
    origins: &Origins,
    progress: &Progress,
) -> Result<Vec<Saved>> {
    let (export, memory) = (client.export(tree).await?, Memory::of_machine());
    if export.plan.nodes == Some(0) {
        return Ok(vec![Saved::Nothing; paths.ids.len()]);
    }
    let check = |nodes: usize| {
        memory
            .check(MEMORY_PER_NODE * (paths.ids.len() + nodes) as u64, "comparing these paths with the tree")
    };
    check(0)?;
    let (mut histories, mut ours, mut depths) = (Histories::new(), Side::default(), Vec::new());
    block_in_place(|| {
        paths.plan.for_each(|parent, payload| {
            let depth = parent.map_or(0, |parent| depths[parent as usize] + 1);
            let (above, next) = (ours.history_of(parent), histories.len() as u32);
            ours.push(parent, *histories.entry((above, content(depth, payload))).or_insert(next));
            depths.push(depth);
            Ok(())
        })
    })?;

    progress.begin("Comparing", export.plan.parts.len() as u64);
    let wanted = Arc::new(HashSet::from_iter(histories.keys().map(|&(_, content)| content)));
    let mut parts = pin!(export.parts_into(move || Candidates { wanted: wanted.clone(), nodes: Vec::new() }));
    let mut candidates = Sorter::new();
    while let Some(Candidates { nodes, .. }) = parts.try_next().await? {
        block_in_place(|| {
            nodes.into_iter().try_for_each(|(depth, id, parent, content)| {
                candidates.push(
                    &[&depth.to_be_bytes()[..], &id.to_be_bytes()].concat(),
                    &postcard::to_stdvec(&(id, parent, content))?,
                )
            })
        })?;
        progress.bar.inc(1);
    }
    drop(depths);
    block_in_place(|| {
        let (theirs, ids) = with_histories(candidates.finish()?, histories, check)?;
        Ok(choose(&ours, &paths.ids, &theirs, &ids, origins))
    })
}

/// Numbers each history, by the parent's and the node's own content.
type Histories = HashMap<(Option<u32>, Content), u32>;
type Content = [u8; 16];

fn content(depth: u32, payload: &[u8]) -> Content {
    xxh3_128_with_seed(payload, depth.into()).to_be_bytes()
}

/// The nodes of one part of the tree whose content the paths have too.
struct Candidates {
    wanted: Arc<HashSet<Content>>,
    /// Depth, id, parent and content.
    nodes: Vec<(u32, NodeId, Option<NodeId>, Content)>,
}

impl Extend<Rows> for Candidates {
    fn extend<All: IntoIterator<Item = Rows>>(&mut self, all: All) {
        for rows in all {
            let nodes = rows.payloads.iter().enumerate().map(|(row, payload)| {
                (
                    rows.depths[row],
                    rows.ids[row],
                    rows.parents[row],
                    content(rows.depths[row], payload.as_bytes()),
                )
            });
            self.nodes.extend(nodes.filter(|(.., content)| self.wanted.contains(content)));
        }
    }
}

/// Those that have a history of the paths, and their ids. `candidates` are in order of depth and id.
fn with_histories(
    candidates: Records,
    histories: Histories,
    check_memory: impl Fn(usize) -> Result<()>,
) -> Result<(Side, Vec<NodeId>)> {
    let (mut candidates, mut theirs) = (candidates.read()?, Side::default());
    let (mut ids, mut numbers) = (Vec::new(), HashMap::new());
    while let Some((_, node)) = candidates.take()? {
        let (id, parent_id, content): (NodeId, Option<NodeId>, Content) =
            postcard::from_bytes(node).context(DAMAGED)?;
        let parent = parent_id.and_then(|parent| numbers.get(&parent).copied());
        // Only a root's content is hashed with the depth 0, so a node whose parent was left out finds nothing.
        if let Some(&history) = histories.get(&(theirs.history_of(parent), content)) {
            if ids.len().is_power_of_two() {
                check_memory(ids.len())?;
            }
            numbers.insert(id, theirs.push(parent, history));
            ids.push(id);
        }
    }
    Ok((theirs, ids))
}

/// A record says what a copy meant to add, so it counts only for a node that is there, and has that history.
fn choose(
    ours: &Side,
    our_ids: &[NodeId],
    theirs: &Side,
    their_ids: &[NodeId],
    origins: &Origins,
) -> Vec<Saved> {
    let positions: HashMap<NodeId, u32> = our_ids.iter().copied().zip(0..).collect();
    let mut recorded = Pairs::none(ours, theirs);
    for (other, origin) in (0..).zip(their_ids).filter_map(|(other, &id)| Some((other, origins.get(id)?))) {
        recorded.is_taken[other as usize] = true;
        if let Some(&node) = positions.get(&origin)
            && ours.history_of(Some(node)) == theirs.history_of(Some(other))
        {
            recorded.partners[node as usize] = Some(other);
        }
    }
    drop(positions);
    let saved = |pair: (Option<u32>, &Option<u32>)| match pair {
        (None, _) => Saved::Nothing,
        (Some(other), Some(_)) => Saved::Copied(their_ids[other as usize]),
        (Some(other), None) => Saved::Alike(their_ids[other as usize]),
    };
    pair(ours, theirs, &recorded).into_iter().zip(&recorded.partners).map(saved).collect()
}
