//! Finds the nodes of a plan that the tree has already. The tree's node is then called the plan's node's **partner**.
//!
//! 1. [By name](super::by_name): it has the same birth, or a recorded id.
//! 2. [By key](super::by_key), in a file whose nodes have no ids from a tree.
//! 3. The others are new, unless that is [in doubt](super::doubts).
//!
//! How a node looks never pairs it. That only confirms a pair, or leads to a refusal.

use anyhow::{Context, Result, bail};
use rootline_protocol::{Code, NodeId};
use rustc_hash::FxHashSet;
use tokio::task::block_in_place;

use super::Lookup;
use super::refusals::{Refusal, Why};
use super::saved::Content;
use crate::births::{Provenance, TreeName};
use crate::exit::has_code;
use crate::import::plan::Parent;
use crate::import::spill::DAMAGED;
use crate::import::{Memory, Plan, Progress};

const MEMORY_PER_NODE: u64 = 100;

pub struct Comparison<'a> {
    pub tree: &'a Lookup,
    pub provenance: &'a Provenance,
    pub plan: &'a Plan,
    pub progress: &'a Progress,
    /// These three go by position.
    pub parents: Vec<Parent>,
    pub contents: Vec<Content>,
    pub partners: Vec<Option<NodeId>>,
    /// The partners.
    pub taken: FxHashSet<NodeId>,
    /// A name that the plan has for a tree, and one that the records have for the same tree.
    pub synonyms: FxHashSet<(TreeName, TreeName)>,
    /// What the records call the tree of the plan's ids, if they have any of those.
    pub source: Option<TreeName>,
}

impl<'a> Comparison<'a> {
    pub fn new(
        tree: &'a Lookup,
        provenance: &'a Provenance,
        plan: &'a Plan,
        progress: &'a Progress,
    ) -> Result<Self> {
        let count = plan.nodes as usize;
        Memory::of_machine().check(MEMORY_PER_NODE * count as u64, "comparing these nodes with the tree")?;
        let (mut parents, mut contents) = (Vec::with_capacity(count), Vec::with_capacity(count));
        block_in_place(|| {
            plan.for_each(|node| {
                parents.push(node.parent);
                contents.push(Content::of(node.payload));
                Ok(())
            })
        })?;
        let (taken, synonyms) = Default::default();
        let partners = vec![None; count];
        Ok(Comparison {
            tree,
            provenance,
            plan,
            progress,
            parents,
            contents,
            partners,
            taken,
            synonyms,
            source: None,
        })
    }

    pub fn pair(&mut self, position: usize, id: NodeId) {
        self.partners[position] = Some(id);
        self.taken.insert(id);
    }

    /// The parent that its partner must have, which is none for a root. `None` if its own parent has no partner.
    pub fn saved_parent(&self, position: usize) -> Option<Option<NodeId>> {
        match self.parents[position] {
            Parent::None => Some(None),
            Parent::Saved(id) => Some(Some(id)),
            Parent::Planned(parent) => self.partners[parent as usize].map(Some),
        }
    }

    /// Slow; for messages.
    pub fn key_at(&self, position: usize) -> Result<Option<String>> {
        let mut cursor = self.plan.read()?;
        (0..position).try_for_each(|_| cursor.take().map(drop))?;
        Ok(cursor.take()?.context(DAMAGED)?.payload.key().map(String::from))
    }

    pub fn refuse<T>(&self, position: usize, saved: NodeId, why: Why) -> Result<T> {
        let (key, id) = (self.key_at(position)?, self.plan.ids.get(position).copied());
        bail!(Refusal::new(&self.tree.tree, saved, key, id, why))
    }

    /// A new node's key that the tree has on a node outside the plan.
    pub async fn shared_key(&self) -> Result<Option<String>> {
        let for_each_new_key = |visit: &mut dyn FnMut(&str) -> Result<()>| {
            block_in_place(|| {
                self.plan.for_each(|node| {
                    let is_new = self.partners[node.position as usize].is_none();
                    node.payload.key().filter(|_| is_new).map_or(Ok(()), &mut *visit)
                })
            })
        };
        let (mut keys, mut shared) = (self.tree.new_keys(), None);
        for_each_new_key(&mut |key| keys.push(key))?;
        let matches = match self.tree.find(keys, self.progress).await {
            // Keys that name so many nodes are shared on purpose.
            Err(error) if has_code(&error, Code::TooLarge) => return Ok(None),
            matches => matches?,
        };
        let mut seen = FxHashSet::default();
        for_each_new_key(&mut |key| {
            let mut ids = matches.of(key).peekable();
            if shared.is_none() && ids.peek().is_some_and(|&id| seen.insert(id)) {
                shared = ids.any(|id| !self.taken.contains(&id)).then(|| key.to_owned());
            }
            Ok(())
        })?;
        Ok(shared)
    }
}
