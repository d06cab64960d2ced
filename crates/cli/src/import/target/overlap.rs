//! Finds the nodes of a plan that the tree has already.
//!
//! Two nodes can be the same only if they have the same **history**: the same key and events, below a parent with the
//! same history. Those are paired by their [recorded ids](super::origins), and the rest [by their look](super::pairing).

use std::cell::LazyCell;

use anyhow::{Context, Result};
use rootline_protocol::NodeId;
use rootline_protocol::identity::Incarnation;
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::appended::Appended;
use super::candidates::{Candidate, Candidates, content_hash, key_hash};
use super::origins::{Named, Origins};
use super::pairing::{Doubt, Origin, Pairs, pair};
use super::roots::{Likeness, Roots};
use super::side::{STRANGE, Side};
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
    /// Those of these positions whose ids are not to be recorded.
    pub skip_record: Vec<u32>,
    /// Those of these again that were guessed among twins, if only other sources' nodes could be chosen.
    pub foreign_guesses: Vec<u32>,
    /// The saved nodes that look like the plan's are known not to have come from its source.
    pub is_unrelated: bool,
    /// Under which the others are recorded, unless it is a new file's.
    pub source: Option<Incarnation>,
    /// For a copy.
    pub by_look: Vec<ByLook>,
    /// If so, the pairs are not to be used.
    pub twins: Option<Twins>,
    /// For a file: roots that are paired rightly only if its source has no others like them.
    pub roots: Option<(Likeness, Twins)>,
    /// For a file: a writer or another source has given the tree nodes that may only look like some of the plan's.
    pub has_look_alikes: bool,
    /// The first node that the tree lacks, although it has a node with that key which the plan does not have.
    pub clash: Option<Clash>,
}

impl Overlap {
    /// Whether a file's source may know better.
    pub fn is_in_doubt(&self) -> bool {
        self.roots.is_some() || self.twins.is_some() || self.clash.is_some() || self.has_look_alikes
    }

    /// Where no twin is the right one, later turns must keep to the one that was chosen.
    pub fn record_foreign_guesses(&mut self) {
        self.skip_record.retain(|position| self.foreign_guesses.binary_search(position).is_err());
    }
}

/// A pair for which neither a record nor a key speaks.
pub struct ByLook {
    pub position: u32,
    pub parents_position: u32,
    /// In the tree.
    pub id: NodeId,
}

/// Siblings that cannot be told apart.
pub struct Twins {
    pub positions: Vec<u32>,
    /// In the tree.
    pub ids: Vec<NodeId>,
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

/// `copied` is the tree that the plan's nodes are from, if that is known.
pub fn find(
    plan: &Plan,
    candidates: Candidates,
    origins: &Origins,
    copied: Option<Incarnation>,
) -> Result<Overlap> {
    let Candidates { may_be_saved, nodes, is_whole } = candidates;
    let (memory, our_count) = (Memory::of_machine(), may_be_saved.iter().filter(|&&may_be| may_be).count());
    let check_memory = |their_count: usize| {
        memory
            .check(MEMORY_PER_NODE * (our_count + their_count) as u64, "comparing these nodes with the tree")
    };
    check_memory(0)?;
    let Ours { side: ours, positions, histories, has_key } = our_side(plan, &may_be_saved, our_count)?;

    let (mut candidates, mut theirs, mut ids) = (nodes.read()?, Side::default(), Vec::new());
    let (mut numbers, mut strangers) = (FxHashMap::default(), FxHashMap::default());
    let mut with_strange_child = FxHashSet::default();
    let of_same_tree = LazyCell::new(|| (origins.shared_with(&plan.ids), FxHashSet::from_iter(&plan.ids)));
    // A tree's nodes may share a key, and a file may hold only some of them.
    let is_left_out = |id| {
        let (ids, in_plan) = &*of_same_tree;
        ids.in_source(id).next().is_some() && !ids.in_source(id).any(|id| in_plan.contains(&id))
    };
    while let Some((_, node)) = candidates.take()? {
        let node: Candidate = postcard::from_bytes(node).context(DAMAGED)?;
        let parent = node.parent.and_then(|parent| numbers.get(&parent).copied());
        let name =
            parent.map_or(at_top(node.parent, node.content), |parent| (theirs.history(parent), node.content));
        if let Some(&history) = histories.get(&name) {
            numbers.insert(node.id, theirs.push(parent, history));
        } else {
            if let Some(key) = node.key.filter(|_| copied.is_some() || !is_left_out(node.id)) {
                strangers.entry(key).or_insert((node.id, node.content));
            }
            if !with_strange_child.insert(parent) {
                continue;
            }
            theirs.push(parent, STRANGE);
        }
        ids.push(node.id);
        if ids.len().is_power_of_two() {
            check_memory(ids.len())?;
        }
    }
    drop((histories, numbers, with_strange_child));

    let (mut pairs, mut our_numbers) = (Pairs::none(&ours, &theirs), 0..);
    let our_numbers = may_be_saved.iter().map(|&may_be| if may_be { our_numbers.next() } else { None });
    let source = origins.pair(
        &Named::new(&ours, plan.ids.iter().copied().zip(our_numbers)),
        &Named::new(&theirs, ids.iter().copied().zip((0..).map(Some))),
        &has_key,
        copied,
        &mut pairs,
    );
    let our_id = &|node: u32| plan.ids[positions[node as usize] as usize];
    let appended = Appended { ours: &ours, theirs: &theirs, our_id, their_ids: &ids, has_key: &has_key };
    let look_alikes =
        if plan.ids.is_empty() { Vec::new() } else { appended.look_alikes(&origins.received, &pairs) };
    if let Some(received) = origins.all_received_by_source() {
        appended.keep_apart(&look_alikes, received, &mut pairs);
    }
    let recorded = pairs.origins.clone();
    let is_from_elsewhere = |&other: &u32| recorded[other as usize] == Origin::Elsewhere;
    let name = |doubt: Doubt| Twins {
        positions: doubt.ours.iter().map(|&node| positions[node as usize]).collect(),
        ids: doubt.theirs.iter().map(|&other| ids[other as usize]).collect(),
    };
    if let Err(doubt) = pair(&ours, &theirs, is_whole, &has_key, &mut pairs) {
        let their_histories = FxHashSet::from_iter((0..theirs.count()).map(|other| theirs.history(other)));
        let alike = (0..).zip(&positions).filter(|&(node, _)| their_histories.contains(&ours.history(node)));
        let clash = first_clash(plan, alike.map(|(_, &position)| position), &strangers, None)?;
        return Ok(Overlap { twins: Some(name(doubt)), clash, ..Overlap::default() });
    }
    let is_free = |other: usize| recorded[other] != Origin::Taken;
    let free = || (0..ids.len()).filter(|&other| is_free(other) && theirs.history(other as u32) != STRANGE);
    let mut foreign_guesses = Vec::new();
    if free().all(|other| recorded[other] == Origin::Elsewhere) {
        let is_guess = |&node: &usize| {
            pairs.skips_record[node] && pairs.partners[node].is_some_and(|other| is_free(other as usize))
        };
        foreign_guesses.extend((0..positions.len()).filter(is_guess).map(|node| positions[node]));
    }
    let is_unrelated =
        origins.source_is_original() && free().all(|other| origins.received.has_from_original(ids[other]));
    let roots = (copied.is_none() && !plan.ids.is_empty()).then(|| {
        let (ours, theirs, recorded, has_key) = (&ours, &theirs, &recorded, &has_key);
        Roots { ours, theirs, our_id, their_ids: &ids, recorded, has_key, is_whole }.in_doubt(&pairs, origins)
    });

    let paired = positions.iter().zip(&pairs.partners);
    let saved =
        Vec::from_iter(paired.filter_map(|(&position, &other)| Some((position, ids[other? as usize]))));
    let skipped = positions.iter().zip(&pairs.skips_record).filter(|(_, skips)| **skips);
    let misplaced = first_misplaced(&ours, &theirs, &has_key, &pairs)
        .map(|(node, other)| (positions[node as usize], ids[other as usize]));
    let (mut by_look, mut leads_to_key) = (Vec::new(), vec![false; positions.len()]);
    for node in (0..ours.count()).rev().filter(|_| copied.is_some()) {
        let at = node as usize;
        let Some((other, parent)) = pairs.partners[at].zip(ours.parent(node)) else { continue };
        if leads_to_key[at] || has_key[ours.history(node) as usize] {
            leads_to_key[parent as usize] = true;
        } else if recorded[other as usize] == Origin::Unknown && !pairs.skips_record[at] {
            let (position, parents_position) = (positions[at], positions[parent as usize]);
            by_look.push(ByLook { position, parents_position, id: ids[other as usize] });
        }
    }
    Ok(Overlap {
        by_look,
        clash: first_clash(plan, saved.iter().map(|&(position, _)| position), &strangers, misplaced)?,
        saved,
        skip_record: skipped.map(|(&position, _)| position).collect(),
        foreign_guesses,
        is_unrelated,
        source,
        twins: None,
        has_look_alikes: !look_alikes.is_empty() || pairs.partners.iter().flatten().any(is_from_elsewhere),
        roots: roots.flatten().map(|(likeness, doubt)| (likeness, name(doubt))),
    })
}

struct Ours {
    side: Side,
    /// Of each node.
    positions: Vec<u32>,
    histories: Histories,
    /// Of each history.
    has_key: Vec<bool>,
}

/// The `count` nodes that may be saved.
fn our_side(plan: &Plan, may_be_saved: &[bool], count: usize) -> Result<Ours> {
    let (mut ours, mut positions) = (Side::default(), Vec::with_capacity(count));
    let (mut cursor, mut histories) =
        (plan.read()?, Histories::with_capacity_and_hasher(count, Default::default()));
    let (mut numbers, mut has_key) = (Vec::new(), Vec::new());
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
                let parent = numbers[position as usize];
                (Some(parent), (ours.history(parent), content))
            }
        };
        let next = histories.len() as u32;
        ours.push(parent, *histories.entry(name).or_insert(next));
        has_key.resize(histories.len(), node.payload.raw_key().is_some());
        positions.push(node.position);
    }
    Ok(Ours { side: ours, positions, histories, has_key })
}

/// A new node with a key, and one like it that hangs from a twin of its parent and is not known to be another node.
fn first_misplaced(ours: &Side, theirs: &Side, has_key: &[bool], pairs: &Pairs) -> Option<(u32, u32)> {
    let left = (0..theirs.count()).filter(|&other| {
        pairs.origins[other as usize] != Origin::Taken
            && has_key.get(theirs.history(other) as usize) == Some(&true)
    });
    let left = FxHashMap::from_iter(left.map(|other| (theirs.history(other), other)));
    let mut new = (0..ours.count()).filter(|&node| pairs.partners[node as usize].is_none());
    new.find_map(|node| Some((node, *left.get(&ours.history(node))?)))
}

/// `strangers` leads from a key's hash to the id and the content of a node whose history the plan does not have.
fn first_clash(
    plan: &Plan,
    saved: impl Iterator<Item = u32>,
    strangers: &FxHashMap<u64, (NodeId, u64)>,
    misplaced: Option<(u32, NodeId)>,
) -> Result<Option<Clash>> {
    if strangers.is_empty() && misplaced.is_none() {
        return Ok(None);
    }
    let (mut cursor, mut saved) = (plan.read()?, saved.peekable());
    while let Some(node) = cursor.take()? {
        let twin = misplaced
            .filter(|&(position, _)| position == node.position)
            .map(|(_, id)| (id, content_hash(node.payload)));
        if saved.next_if_eq(&node.position).is_none()
            && let Some((id, content)) = twin.or_else(|| strangers.get(&key_hash(node.payload)?).copied())
        {
            let key = node.payload.key().context(DAMAGED)?.into();
            return Ok(Some(Clash { key, id, has_same_events: content == content_hash(node.payload) }));
        }
    }
    Ok(None)
}
