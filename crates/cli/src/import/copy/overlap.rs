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
use super::pairing::{Side, pair};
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
    let mut saved = vec![Saved::Nothing; paths.ids.len()];
    if export.plan.nodes == Some(0) {
        return Ok(saved);
    }
    let check = |nodes: usize| {
        memory
            .check(MEMORY_PER_NODE * (paths.ids.len() + nodes) as u64, "comparing these paths with the tree")
    };
    check(0)?;
    let (mut ours, mut depths) = (Vec::new(), Vec::new());
    block_in_place(|| {
        paths.plan.for_each(|parent, payload| {
            let depth = parent.map_or(0, |parent| depths[parent as usize] + 1);
            ours.push((parent, content(depth, payload)));
            depths.push(depth);
            Ok(())
        })
    })?;

    progress.begin("Comparing", export.plan.parts.len() as u64);
    let wanted = Arc::new(HashSet::from_iter(ours.iter().map(|&(_, content)| content)));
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
        let candidates = candidates.finish()?;
        find_copied(&mut saved, &ours, &paths.ids, &candidates, origins)?;
        find_alike(&mut saved, &ours, &candidates, origins, check)
    })?;
    Ok(saved)
}

type Content = [u8; 16];
/// A node of the paths: its parent's position, and its content.
type Ours = (Option<u32>, Content);
/// A node of the target: its id, its parent's, and its content.
type Theirs = (NodeId, Option<NodeId>, Content);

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

/// Parents come first.
fn for_each(candidates: &Records, mut visit: impl FnMut(Theirs) -> Result<()>) -> Result<()> {
    let mut candidates = candidates.read()?;
    while let Some((_, node)) = candidates.take()? {
        visit(postcard::from_bytes(node).context(DAMAGED)?)?;
    }
    Ok(())
}

/// A record says what a copy meant to add, so it counts only for a node that is there, and is as it says.
fn find_copied(
    saved: &mut [Saved],
    ours: &[Ours],
    source_ids: &[NodeId],
    candidates: &Records,
    origins: &Origins,
) -> Result<()> {
    let positions: HashMap<NodeId, u32> = source_ids.iter().copied().zip(0..).collect();
    for_each(candidates, |(id, parent_id, content)| {
        if let Some(&position) = origins.get(id).and_then(|origin| positions.get(&origin)) {
            let (parent, our_content) = ours[position as usize];
            if content == our_content && parent_id == parent.and_then(|parent| saved[parent as usize].id()) {
                saved[position as usize] = Saved::Copied(id);
            }
        }
        Ok(())
    })
}

/// What a node hangs from, on either side.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Above {
    /// This very node of the target, or none.
    Node(Option<NodeId>),
    History(u32),
}

fn find_alike(
    saved: &mut [Saved],
    nodes: &[Ours],
    candidates: &Records,
    origins: &Origins,
    check_memory: impl Fn(usize) -> Result<()>,
) -> Result<()> {
    let above = |side: &Side, parent: Option<u32>, parent_id| {
        parent.map_or(Above::Node(parent_id), |parent| Above::History(side.histories[parent as usize]))
    };
    let (mut histories, mut ours, mut our_numbers) = (HashMap::new(), Side::default(), Vec::new());
    for (&(parent, content), node) in nodes.iter().zip(&*saved) {
        let parent_id = parent.and_then(|parent| saved[parent as usize].id());
        let parent = parent.and_then(|parent| our_numbers[parent as usize]);
        our_numbers.push(node.id().is_none().then(|| {
            let next = histories.len() as u32;
            ours.push(parent, *histories.entry((above(&ours, parent, parent_id), content)).or_insert(next))
        }));
    }

    let (mut theirs, mut their_numbers, mut ids) = (Side::default(), HashMap::new(), Vec::new());
    for_each(candidates, |(id, parent_id, content)| {
        let parent = parent_id.and_then(|parent| their_numbers.get(&parent).copied());
        let history = histories.get(&(above(&theirs, parent, parent_id), content));
        if let (Some(&history), None) = (history, origins.get(id)) {
            if ids.len().is_power_of_two() {
                check_memory(ids.len())?;
            }
            their_numbers.insert(id, theirs.push(parent, history));
            ids.push(id);
        }
        Ok(())
    })?;

    let partners = pair(&ours, &theirs);
    for (node, number) in saved.iter_mut().zip(our_numbers) {
        if let Some(partner) = number.and_then(|number| partners[number as usize]) {
            *node = Saved::Alike(ids[partner as usize]);
        }
    }
    Ok(())
}
