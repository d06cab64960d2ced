//! Turns the new nodes of a batch into blocks and index rows. This is where the skiptree grows.
//!
//! It takes two steps, because a stream's next batch has to wait only for the first: [`build`] links the nodes
//! to their ancestors, and [`Draft::encode`] compresses their events.

use itertools::Itertools;
use rootline_protocol::{Batch, Code, Error, NodeId, Received, Result, limits};

use super::ancestries::{Ancestries, block_of};
use super::labeller::{Labeller, LazyCrowds};
use super::pieces::Entry;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::block::Block;
use crate::format::file::Item;
use crate::format::rows::Term;
use crate::skiptree::{Ancestry, PackedBlock, Packer, Tag, Topology};

/// About how much smaller a topology that is full of entries gets when it is stored thin.
const THINNING: usize = 3;
/// A block is stored thin if it has more than an entry for this many nodes.
const NODES_PER_WHOLE_ENTRY: usize = 8;

/// The work of building a batch, as [`crate::base::runtime::Runtime::compute`] counts it.
pub fn work_bytes(batch: &Batch) -> usize {
    batch.payloads.byte_len() + 128 * batch.len()
}

/// About what a batch takes in memory, with the ancestries of its parents. Twice this also covers most of their bases.
pub fn memory_bytes(batch: &Batch) -> u64 {
    let is_outside = |parent: &&NodeId| !(batch.first_id..batch.end_id()).contains(parent);
    let ancestries = batch.parents.iter().flatten().filter(is_outside).dedup().count();
    (work_bytes(batch) + size_of::<Ancestry>() / 4 * 3 * ancestries) as u64
}

/// Builds the nodes from `first_id` on. `ancestries` has every parent before those that exists. A draft that
/// [lacks bases](Draft::lacking_bases) must be built again with them.
pub fn build(
    tree: &Tree,
    batch: &Batch,
    first_id: NodeId,
    ancestries: &Ancestries,
    crowds: &LazyCrowds,
) -> Result<Draft> {
    let (settings, levels) = (&tree.storage.settings, tree.levels());
    let mut labeller = Labeller::new(tree, batch, crowds);
    let (mut draft, mut blocks, mut packed) = (Draft::default(), Vec::new(), Vec::new());
    let begin = |id| {
        let (entries, nodes) = entries_ahead(batch, id, settings.block_nodes);
        (Topology::with_capacity(id, entries, 64 * entries), entries * NODES_PER_WHOLE_ENTRY > nodes)
    };
    let (mut topology, mut is_thin) = begin(first_id);
    let mut packer = Packer::with_capacity(batch.len().min(settings.block_nodes), 2 * ancestries.byte_len());
    // The last entry's in this block.
    let (mut ancestry, mut entered_from) = (Ancestry::default(), None);
    let mut depths: Vec<u32> = Vec::with_capacity(batch.len());
    for id in first_id..batch.end_id() {
        let position = (id - batch.first_id) as usize;
        let is_full = topology.len() >= settings.block_nodes
            || packer.byte_len() >= THINNING * settings.block_topology_bytes
            || batch.payloads.bytes_of(position - topology.len()..position + 1).len() > settings.block_bytes;
        if is_full && !topology.is_empty() {
            blocks.push(draft.add_block(topology, &mut packer, &mut labeller));
            ((topology, is_thin), entered_from) = (begin(id), None);
        }

        let depth = match batch.parents[position] {
            Some(parent) if topology.ids().contains(&parent) => {
                topology.push_child(parent);
                depths[(parent - first_id) as usize] + 1
            }
            Some(parent) if entered_from == Some(parent) => {
                topology.push_sibling();
                packer.push_sibling();
                ancestry.depth
            }
            Some(parent) => {
                let decoded = match ancestries.packed(parent) {
                    Some(packed) => ancestry.unpack_over(packed, levels),
                    None => {
                        let block = block_of(&blocks, parent).ok_or_else(|| unknown_parent(id, parent))?;
                        packed.clear();
                        block.copy_ancestry(parent, levels, &mut packed);
                        ancestry.unpack_over(&packed, levels)
                    }
                };
                entered_from = Some(decoded.map(|()| parent).ok_or_else(|| broken_links(parent))?);
                if let Some(base) = ancestry.base_to_cross() {
                    match ancestries.packed(base).filter(|base| !Ancestry::is_packed_thin(base)) {
                        Some(_) => ancestry.complete(&ancestries.get(base, levels)?, levels),
                        // A base among these nodes comes of one that is lacking already.
                        None if (first_id..batch.end_id()).contains(&base) => {}
                        None => draft.lacking_bases.push(base),
                    }
                }
                labeller.set_parent(Some((parent, &ancestry)));
                ancestry.tag = None;
                ancestry.cross(parent, levels);
                packer.push_entry(&ancestry);
                if is_thin || ancestry.is_thin {
                    ancestry.thin();
                }
                topology.push_entry(&ancestry);
                ancestry.depth
            }
            None => {
                topology.push_entry(&Ancestry::default());
                packer.push_entry(&Ancestry::default());
                labeller.set_parent(None);
                entered_from = None;
                0
            }
        };
        if batch.parents[position].is_none_or(|parent| !(topology.ids().start..id).contains(&parent)) {
            labeller.enter(id, topology.len() - 1);
        }
        if depth >= limits::PATH_NODES {
            return Err(Code::TooLarge
                .error(format!("node {id} would make a path of over {} nodes", limits::PATH_NODES)));
        }
        depths.push(depth);
        draft.entry.tally.count_nodes(levels.of(id) as usize, 1);
    }
    blocks.push(draft.add_block(topology, &mut packer, &mut labeller));
    draft.entry.blocks = blocks.into();
    draft.entry.tally.max_depth = depths.into_iter().max().unwrap_or(0);
    Ok(draft)
}

/// About how many entries a block that begins at `first_id` will have, and how many nodes. Siblings count as one.
fn entries_ahead(batch: &Batch, first_id: NodeId, block_nodes: usize) -> (usize, usize) {
    let parents = &batch.parents[(first_id - batch.first_id) as usize..];
    let parents = &parents[..parents.len().min(block_nodes)];
    let is_outside = |parent: &&NodeId| !(first_id..batch.end_id()).contains(parent);
    (parents.iter().flatten().filter(is_outside).dedup().count(), parents.len())
}

/// The blocks of a batch, still without their payloads.
#[derive(Default)]
pub struct Draft {
    topologies: Vec<(Topology, Vec<Tag>)>,
    pub entry: Entry,
    /// Of thin parents whose lineage has lasted for a whole trail, and so gets its tower back.
    pub lacking_bases: Vec<NodeId>,
}

impl Draft {
    fn add_block(&mut self, topology: Topology, packer: &mut Packer, labeller: &mut Labeller) -> PackedBlock {
        let tags = std::mem::take(&mut labeller.tags);
        let packed = packer.finish(&topology, &tags);
        self.topologies.push((topology, tags));
        packed
    }

    /// About its size in a log slot, if events shrink to half.
    pub fn stored_bytes(&self, batch: &Batch) -> usize {
        batch.payloads.byte_len() / 2
            + self.topologies.iter().map(|(topology, _)| topology.byte_len()).sum::<usize>()
    }

    pub fn encode(self, salt: u64, batch: &Received) -> Entry {
        let Draft { topologies, mut entry, lacking_bases } = self;
        assert!(lacking_bases.is_empty(), "an entry with a full trail is stored whole");
        for (topology, tags) in topologies {
            let ids = topology.ids();
            let nodes = (ids.start - batch.first_id) as usize..(ids.end - batch.first_id) as usize;
            for (id, node) in ids.clone().zip(nodes.clone()) {
                let term = batch.payloads.get(node).raw_key().map(|key| Term::key(salt, key));
                entry.rows.extend(term.map(|term| term.row(id)));
            }
            let (packed, parents) = (batch.packed_events(&nodes), &batch.parents[nodes.clone()]);
            let block = Block::encode_with(packed, topology, parents, &batch.payloads, nodes)
                .with_labels(tags.iter().map(|tag| (tag.at, tag.label)));
            for kind in block.head.contents.kinds() {
                entry.tally.count_events(kind.name, kind.events);
            }
            entry.rows.extend(block.head.contents.kinds().next().map(|_| Term::ANY_EVENT.row(ids.end - 1)));
            entry.items.push(Item::Block(block));
        }
        entry
    }
}

fn unknown_parent(id: NodeId, parent: NodeId) -> Error {
    let message =
        format!("the parent {parent} of node {id} is neither saved nor an earlier node of the same stream");
    Error { parent: Some(parent), ..Code::UnknownParent.error(message) }
}
