//! Turns the new nodes of a batch into blocks and index rows. This is where the skiptree grows.

use std::sync::Arc;

use rootline_protocol::{Batch, Code, Error, NodeId, Result, limits};

use super::log::Entry;
use super::parents::Ancestries;
use crate::format::block::{Block, Head};
use crate::format::file::Item;
use crate::format::rows::{Term, mark};
use crate::skiptree::{Ancestry, Topology};
use crate::tree::Tree;

/// About how much smaller a topology that is full of entries gets when it is stored thin.
const THINNING: usize = 3;

/// About what a batch takes in memory, with the ancestries of its nodes.
pub fn memory_bytes(batch: &Batch) -> u64 {
    (batch.payloads.byte_len() + 128 * batch.len()) as u64
}

/// Builds the nodes from `first_id` on. `ancestries` has every parent before those that exists.
pub fn build(
    tree: &Tree,
    batch: &Batch,
    first_id: NodeId,
    ancestries: &Ancestries,
) -> Result<(Entry, Vec<Arc<Head>>)> {
    let (settings, levels) = (&tree.context.settings, tree.levels());
    let mut builder = Builder { tree, batch, entry: Entry::default(), heads: Vec::new() };
    let mut topology = Topology::starting_at(first_id);
    let mut depths: Vec<u32> = Vec::with_capacity(batch.len());
    for id in first_id..batch.end_id() {
        let position = (id - batch.first_id) as usize;
        let is_full = topology.len() >= settings.block_nodes
            || topology.byte_len() >= THINNING * settings.block_topology_bytes
            || batch.payloads.bytes_of(position - topology.len()..position + 1).len() > settings.block_bytes;
        if is_full && topology.len() > 0 {
            builder.finish_block(std::mem::replace(&mut topology, Topology::starting_at(id)));
        }

        let depth = match batch.parents[position] {
            Some(parent) if topology.ids().contains(&parent) => {
                topology.push_child(parent);
                depths[(parent - first_id) as usize] + 1
            }
            Some(parent) => {
                let known = ancestries.get(&parent).cloned().or_else(|| builder.ancestry_in_batch(parent));
                let mut ancestry = known.ok_or_else(|| unknown_parent(id, parent))?;
                let marked = ancestry.cross(parent, levels, settings.anchor_spacing);
                builder.entry.rows.extend(marked.map(mark));
                topology.push_entry(&ancestry);
                ancestry.depth
            }
            None => {
                topology.push_entry(&Ancestry::default());
                0
            }
        };
        if depth >= limits::PATH_NODES {
            return Err(Code::TooLarge
                .error(format!("node {id} would make a path of over {} nodes", limits::PATH_NODES)));
        }
        depths.push(depth);
        builder.entry.tally.count_nodes(levels.of(id) as usize, 1);
        builder
            .entry
            .rows
            .extend(batch.payloads.get(position).key().map(|key| Term::key(tree.id, key).row(id)));
    }
    builder.finish_block(topology);
    builder.entry.tally.max_depth = depths.into_iter().max().unwrap_or(0);
    Ok((builder.entry, builder.heads))
}

struct Builder<'a> {
    tree: &'a Tree,
    batch: &'a Batch,
    entry: Entry,
    heads: Vec<Arc<Head>>,
}

impl Builder<'_> {
    fn ancestry_in_batch(&self, id: NodeId) -> Option<Ancestry> {
        let head = self.heads.get(self.heads.partition_point(|head| head.ids().end <= id))?;
        head.topology.ancestry(id, self.tree.levels())
    }

    fn finish_block(&mut self, topology: Topology) {
        let ids = topology.ids();
        let nodes = (ids.start - self.batch.first_id) as usize..(ids.end - self.batch.first_id) as usize;
        let block = Block::encode(topology, &self.batch.parents[nodes.clone()], &self.batch.payloads, nodes);
        for kind in block.head.contents.kinds() {
            self.entry.tally.count_events(kind.name, kind.events);
            self.entry.rows.push(Term::kind(self.tree.id, kind.name).row(ids.end - 1));
        }
        self.entry.rows.extend(block.head.contents.kinds().next().map(|_| Term::ANY_EVENT.row(ids.end - 1)));
        self.heads.push(block.head.clone());
        self.entry.items.push(Item::Block(block));
    }
}

fn unknown_parent(id: NodeId, parent: NodeId) -> Error {
    let message =
        format!("the parent {parent} of node {id} is neither saved nor an earlier node of the same stream");
    Error { parent: Some(parent), ..Code::UnknownParent.error(message) }
}
