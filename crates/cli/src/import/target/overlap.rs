//! Finds the nodes of a plan that the tree has already.
//!
//! The tree has a node if it has one with the same **history**: the same key and events, below a parent with the same
//! history. Where keys are unique, that is the node with its key. Several with one history are [paired](super::pairing).
//! A node that a copy from this source has recorded stands for the node that it came from, and for no other.

use anyhow::{Context, Result};
use rootline_protocol::NodeId;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::candidates::{Candidate, Candidates, content_hash, key_hash};
use super::pairing::{Pairs, Side, pair};
use super::records::Origins;
use crate::import::order::NONE;
use crate::import::plan::Parent;
use crate::import::spill::DAMAGED;
use crate::import::{Memory, Plan};

/// For a node of the plan that may be saved, or one of the tree that has its history, in all the tables here.
pub const MEMORY_PER_NODE: u64 = 100;

#[derive(Default)]
pub struct Overlap {
    /// Positions in order, with their ids in the tree.
    pub saved: Vec<(u32, NodeId)>,
    /// The first node that the tree lacks, although it has a node with that key which the plan does not have.
    pub clash: Option<Clash>,
}

pub struct Clash {
    pub key: String,
    /// The tree's node.
    pub id: NodeId,
    /// If so, they differ in their parents.
    pub has_same_events: bool,
}

/// Numbers each history. It is known by the parent's history, or by none at the top of a plan, and by a hash.
type Histories = FxHashMap<(u32, u64), u32>;

/// At the top of a plan, the hash also covers a saved parent.
fn at_top(parent: Option<NodeId>, content: u64) -> (u32, u64) {
    (NONE, parent.map_or(content, |parent| xxh3_64_with_seed(&content.to_be_bytes(), parent)))
}

/// `copied` has the source's id for each position, and what earlier copies have recorded.
pub fn find(plan: &Plan, candidates: Candidates, copied: Option<(&[NodeId], &Origins)>) -> Result<Overlap> {
    let Candidates { may_be_saved, nodes } = candidates;
    let (memory, our_count) = (Memory::of_machine(), may_be_saved.iter().filter(|&&may_be| may_be).count());
    let check_memory = |their_count: usize| {
        memory
            .check(MEMORY_PER_NODE * (our_count + their_count) as u64, "comparing these nodes with the tree")
    };
    check_memory(0)?;
    let (ours, positions, histories) = our_side(plan, &may_be_saved, our_count)?;

    let (mut candidates, mut theirs, mut ids) = (nodes.read()?, Side::default(), Vec::new());
    let (mut numbers, mut strangers) = (FxHashMap::default(), FxHashMap::default());
    while let Some((_, node)) = candidates.take()? {
        let node: Candidate = postcard::from_bytes(node).context(DAMAGED)?;
        let parent = node.parent.and_then(|parent| numbers.get(&parent).copied());
        let name = theirs
            .history_of(parent)
            .map_or(at_top(node.parent, node.content), |above| (above, node.content));
        match (histories.get(&name), node.key) {
            (Some(&history), _) => {
                numbers.insert(node.id, theirs.push(parent, history));
                ids.push(node.id);
                if ids.len().is_power_of_two() {
                    check_memory(ids.len())?;
                }
            }
            (None, Some(key)) => _ = strangers.entry(key).or_insert((node.id, node.content)),
            (None, None) => {}
        }
    }
    drop((histories, numbers));

    let mut given = Pairs::none(&ours, &theirs);
    if let Some((source_ids, origins)) = copied {
        let our_ids = positions.iter().map(|&position| source_ids[position as usize]);
        pair_recorded(&mut given, (&ours, our_ids), (&theirs, &ids), origins);
    }
    let partners = positions.into_iter().zip(pair(&ours, &theirs, &given));
    let saved =
        Vec::from_iter(partners.filter_map(|(position, other)| Some((position, ids[other? as usize]))));
    Ok(Overlap { clash: first_clash(plan, &saved, &strangers)?, saved })
}

/// The `count` nodes that may be saved, and their positions.
fn our_side(plan: &Plan, may_be_saved: &[bool], count: usize) -> Result<(Side, Vec<u32>, Histories)> {
    let (mut ours, mut positions) = (Side::default(), Vec::with_capacity(count));
    let (mut cursor, mut histories) =
        (plan.read()?, Histories::with_capacity_and_hasher(count, Default::default()));
    let mut numbers = Vec::new();
    while positions.len() < count {
        let node = cursor.take()?.context(DAMAGED)?;
        numbers.push(positions.len() as u32);
        if !may_be_saved[node.position as usize] {
            continue;
        }
        let content = content_hash(node.payload);
        let (parent, name) = match node.parent {
            Parent::None => (None, at_top(None, content)),
            Parent::Saved(id) => (None, at_top(Some(id), content)),
            Parent::Planned(position) => {
                let parent = Some(numbers[position as usize]);
                (parent, (ours.history_of(parent).context(DAMAGED)?, content))
            }
        };
        let next = histories.len() as u32;
        ours.push(parent, *histories.entry(name).or_insert(next));
        positions.push(node.position);
    }
    Ok((ours, positions, histories))
}

/// A record says what a copy meant to add, so it counts only for a node that is there, and has that history.
fn pair_recorded(
    pairs: &mut Pairs,
    (ours, our_ids): (&Side, impl Iterator<Item = NodeId>),
    (theirs, their_ids): (&Side, &[NodeId]),
    origins: &Origins,
) {
    let numbers: FxHashMap<NodeId, u32> = our_ids.zip(0..).collect();
    for (other, origin) in (0..).zip(their_ids).filter_map(|(other, &id)| Some((other, origins.get(id)?))) {
        pairs.is_taken[other as usize] = true;
        if let Some(&node) = numbers.get(&origin)
            && ours.history_of(Some(node)) == theirs.history_of(Some(other))
        {
            pairs.partners[node as usize] = Some(other);
        }
    }
}

/// `strangers` leads from a key's hash to the id and the content of a node whose history the plan does not have.
fn first_clash(
    plan: &Plan,
    saved: &[(u32, NodeId)],
    strangers: &FxHashMap<u64, (NodeId, u64)>,
) -> Result<Option<Clash>> {
    if strangers.is_empty() {
        return Ok(None);
    }
    let (mut cursor, mut saved) = (plan.read()?, saved.iter().peekable());
    while let Some(node) = cursor.take()? {
        if saved.next_if(|(position, _)| *position == node.position).is_none()
            && let Some(&(id, content)) = key_hash(node.payload).and_then(|key| strangers.get(&key))
        {
            let key = node.payload.key().context(DAMAGED)?.into();
            return Ok(Some(Clash { key, id, has_same_events: content == content_hash(node.payload) }));
        }
    }
    Ok(None)
}
