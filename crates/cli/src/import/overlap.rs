//! Finds the nodes of a plan that a tree has already, and sends only the others.
//!
//! Nothing records where a node was copied from. So a node is known by its **history**: the keys and events of its whole
//! path. Several nodes may have one history, as two children without events do. Each of the plan's is then paired with
//! one of the tree's while they last, so none is merged with another and none is added twice.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use rootline_client::Client;
use rootline_protocol::{NodeId, Rows};
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::spill::{DAMAGED, Records, Sorter};
use super::upload::{stream_of, upload};
use super::{Memory, Plan, Progress};
use crate::nodes::exists;

/// For a node of the plan, or one of the tree that has a history of the plan, in all the tables here.
const MEMORY_PER_NODE: u64 = 160;

pub struct Added {
    /// In the tree, the ids of the positions that were asked for.
    pub ids: Vec<NodeId>,
    pub nodes: u32,
    /// The first key that was added also names other nodes.
    pub shares_keys: bool,
}

pub async fn upload_missing(
    client: &Client,
    tree: &str,
    plan: &Plan,
    positions: &[u32],
    progress: &Progress,
) -> Result<Added> {
    // A whole copy that has begun may still be running, or have batches on their way. Its stream takes each node once.
    let has_begun = exists(client, tree, stream_of(client, tree, plan).await?).await?;
    let saved = if has_begun { Vec::new() } else { find_saved(client, tree, plan, progress).await? };
    let rest =
        saved.iter().any(Option::is_some).then(|| block_in_place(|| plan.without(&saved))).transpose()?;
    let rest = rest.as_ref().unwrap_or(plan);
    let (mut first_id, mut nodes, mut shares_keys) = (0, 0, false);
    if rest.nodes > 0 {
        let sent = upload(client, tree, rest, progress).await?;
        (first_id, nodes, shares_keys) = (sent.first_id, rest.nodes - sent.saved_before, sent.shares_keys);
    }
    let saved: Vec<_> = saved.into_iter().enumerate().filter_map(|(at, id)| Some((at as u32, id?))).collect();
    let id_at = |&position: &u32| match saved.binary_search_by_key(&position, |(at, _)| *at) {
        Ok(index) => saved[index].1,
        Err(saved_before) => first_id + u64::from(position) - saved_before as u64,
    };
    Ok(Added { ids: positions.iter().map(id_at).collect(), nodes, shares_keys })
}

/// For each position, the id of the node that stands for it in the tree. Empty if the tree is.
async fn find_saved(
    client: &Client,
    tree: &str,
    plan: &Plan,
    progress: &Progress,
) -> Result<Vec<Option<NodeId>>> {
    let (export, memory) = (client.export(tree).await?, Memory::of_machine());
    if export.plan.nodes == Some(0) {
        return Ok(Vec::new());
    }
    let check = |nodes: usize| {
        memory.check(
            MEMORY_PER_NODE * (u64::from(plan.nodes) + nodes as u64),
            "comparing these paths with the tree",
        )
    };
    check(0)?;
    let (mut histories, mut ours, mut depths) = (Histories::default(), Side::default(), Vec::new());
    block_in_place(|| {
        plan.for_each(|parent, payload| {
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
    block_in_place(|| {
        let (theirs, ids) = with_histories(candidates.finish()?, &histories, check)?;
        Ok(pair(&ours, &theirs).into_iter().map(|node| Some(ids[node? as usize])).collect())
    })
}

/// Numbers each history, by the parent's and the node's own content. A parent's number is the lower.
type Histories = HashMap<(Option<u32>, Content), u32>;
type Content = [u8; 16];

fn content(depth: u32, payload: &[u8]) -> Content {
    xxh3_128_with_seed(payload, depth.into()).to_be_bytes()
}

/// The nodes of one part of the tree that may have a history of the plan.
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

/// Those that do have one, and their ids. `candidates` are in order of depth and id.
fn with_histories(
    candidates: Records,
    histories: &Histories,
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
            numbers.insert(id, ids.len() as u32);
            ids.push(id);
            theirs.push(parent, history);
        }
    }
    Ok((theirs, ids))
}

/// The nodes of the plan or of the tree, numbered from 0.
#[derive(Default)]
struct Side {
    parents: Vec<Option<u32>>,
    histories: Vec<u32>,
}

impl Side {
    fn push(&mut self, parent: Option<u32>, history: u32) {
        self.parents.push(parent);
        self.histories.push(history);
    }

    fn history_of(&self, node: Option<u32>) -> Option<u32> {
        node.map(|node| self.histories[node as usize])
    }

    /// Children before their parents, and those of one history together.
    fn upwards(&self) -> Vec<u32> {
        let mut nodes = Vec::from_iter(0..self.histories.len() as u32);
        nodes.sort_by_key(|&node| std::cmp::Reverse(self.histories[node as usize]));
        nodes
    }
}

/// For each of our nodes, one of theirs with the same history. Parents follow their children where they can, which
/// tells twins apart by what lies below them.
fn pair(ours: &Side, theirs: &Side) -> Vec<Option<u32>> {
    let (mut partners, mut is_taken) = (vec![None; ours.parents.len()], vec![false; theirs.parents.len()]);
    let mut others = theirs.upwards().into_iter().peekable();
    for node in ours.upwards() {
        let history = ours.histories[node as usize];
        let history_of = |other: &u32| theirs.histories[*other as usize];
        if partners[node as usize].is_some() {
            continue;
        }
        while others.next_if(|other| history_of(other) > history || is_taken[*other as usize]).is_some() {}
        let mut next = Some(node).zip(others.next_if(|other| history_of(other) == history));
        while let Some((node, other)) =
            next.filter(|&(node, other)| partners[node as usize].is_none() && !is_taken[other as usize])
        {
            (partners[node as usize], is_taken[other as usize]) = (Some(other), true);
            next = ours.parents[node as usize].zip(theirs.parents[other as usize]);
        }
    }
    partners
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// From each node's parent and content.
    fn side(nodes: &[(Option<u32>, u8)], histories: &mut Histories) -> Side {
        let mut side = Side::default();
        for &(parent, content) in nodes {
            let next = histories.len() as u32;
            side.push(parent, *histories.entry((side.history_of(parent), [content; 16])).or_insert(next));
        }
        side
    }

    #[test]
    fn twins_are_told_apart_by_their_children() {
        let histories = &mut Histories::new();
        let ours = side(&[(None, 0), (Some(0), 1), (Some(1), 2), (Some(0), 1), (Some(3), 3)], histories);
        let theirs = side(&[(None, 0), (Some(0), 1), (Some(1), 3)], histories);
        assert_eq!(pair(&ours, &theirs), [Some(0), None, None, Some(1), Some(2)]);
    }

    fn forest() -> impl Strategy<Value = Vec<(Option<u32>, u8)>> {
        prop::collection::vec((any::<u32>(), 0..2u8), 0..60).prop_map(|picks| {
            (0..)
                .zip(picks)
                .map(|(node, (pick, content))| ((pick % (node + 1)).checked_sub(1), content))
                .collect()
        })
    }

    proptest! {
        #[test]
        fn each_history_is_paired_one_to_one_as_often_as_both_have_it(ours in forest(), theirs in forest()) {
            let histories = &mut Histories::new();
            let (ours, theirs) = (side(&ours, histories), side(&theirs, histories));
            let partners = pair(&ours, &theirs);
            for history in 0..histories.len() as u32 {
                let having = |side: &Side| -> HashSet<u32> {
                    (0..side.histories.len() as u32).filter(|&node| side.history_of(Some(node)) == Some(history)).collect()
                };
                let paired = Vec::from_iter(having(&ours).into_iter().filter_map(|node| partners[node as usize]));
                prop_assert_eq!(paired.len(), having(&ours).len().min(having(&theirs).len()));
                prop_assert_eq!(paired.len(), (&HashSet::from_iter(paired.clone()) & &having(&theirs)).len());
            }
        }
    }
}
