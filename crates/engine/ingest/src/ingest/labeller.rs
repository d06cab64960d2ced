//! Gives the entries of a batch their labels. The crate `cells` has the rules.

use std::sync::{OnceLock, Weak};

use rootline_protocol::{Batch, NodeId, Role};

use crate::catalog::Tree;
use crate::runs::cells::Rules;
use crate::runs::cells::label::{Crowds, Entry, Parent};
use crate::runs::labels::rules;
use crate::skiptree::{Ancestry, Tag};

/// A node's, for all its trees. They take no memory until it has an append.
pub type LazyCrowds = OnceLock<Crowds>;

pub struct Labeller<'a> {
    crowds: &'a Crowds,
    rules: Rules,
    second: u64,
    /// The batch's nodes for each of its entries.
    stay_nodes: u32,
    /// Of the last entry.
    parent: Option<Parent>,
    /// Of the block that is being built.
    pub tags: Vec<Tag>,
}

impl<'a> Labeller<'a> {
    pub fn new(tree: &Tree, batch: &Batch, crowds: &'a LazyCrowds) -> Self {
        let rules = rules(tree);
        let members = tree.storage.membership.get().and_then(Weak::upgrade);
        let owners = members.map_or(1, |members| members.roster().count(Role::Ingest));
        let owners = owners.clamp(1, tree.partition_count().max(1).into()) as u32;
        let is_entry = |parent: &&Option<NodeId>| {
            parent.is_none_or(|id| !(batch.first_id..batch.end_id()).contains(&id))
        };
        Labeller {
            crowds: crowds.get_or_init(Crowds::default),
            rules: Rules {
                crowd: rules.crowd / owners,
                narrow_width: rules.narrow_width.div_ceil(owners),
                ..rules
            },
            second: tree.storage.runtime.unix_ms() / 1000,
            stay_nodes: (batch.len() / batch.parents.iter().filter(is_entry).count().max(1))
                .min(tree.storage.settings.block_nodes) as u32,
            parent: None,
            tags: Vec::new(),
        }
    }

    /// The next entries are children of this node, or roots.
    pub fn set_parent(&mut self, parent: Option<(NodeId, &Ancestry)>) {
        self.parent = parent.map(|(id, ancestry)| Parent::of(id, ancestry, self.second, &self.rules));
    }

    pub fn enter(&mut self, id: NodeId, position: usize) {
        let entry = Entry { id, parent: self.parent, nodes: self.stay_nodes, second: self.second };
        let label = self.crowds.enter(entry, &self.rules).into();
        self.tags.push(Tag { at: position as u32, label, second: self.second as u32 });
    }
}
