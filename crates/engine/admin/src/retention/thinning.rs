//! Reduces blocks to their kept nodes. Does no I/O.
//!
//! The removed nodes between them become gaps, so that the kept ones are still compressed together. Links name only
//! ancestors, which are all kept, so no link changes.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads};

use crate::base::{Settings, id};
use crate::format::block::{Block, Head, sum_nodes};
use crate::format::contents::decode_body;
use crate::format::stamps::{Stamp, Stamps};
use crate::lsm::StampedHead;
use crate::skiptree::Topology;

/// A block with gaps may span the ids of so many full ones.
const SPANNED_BLOCKS: usize = 16;
/// A block compresses well enough once it has one part in so many of a full one's bytes.
const SMALL_BLOCK_SHARE: usize = 8;

/// A node's depth and its parent.
type Place = (u32, Option<NodeId>);

/// The parts of `ranges` that lie among these `ids`.
pub fn within(ranges: &[Range<NodeId>], ids: &Range<NodeId>) -> impl Iterator<Item = Range<NodeId>> {
    let later = &ranges[ranges.partition_point(|range| range.end <= ids.start)..];
    later
        .iter()
        .take_while(|range| range.start < ids.end)
        .map(|range| range.start.max(ids.start)..range.end.min(ids.end))
}

/// `None` if the block is not sound, or has none of the `kept` ids.
pub fn thin(old: &StampedHead, body: &Bytes, kept: &[Range<NodeId>]) -> Option<Block> {
    let (first, mut new) = (old.head.ids().start, keep(&old.head, body, kept)?);
    old.nodes.iter().for_each(|(nodes, stamp)| new.stamp_up_to(first + nodes.end as u64, *stamp));
    new.finish()
}

/// The same for a block of a piece.
pub fn thin_unstamped(old: &Block, kept: &[Range<NodeId>]) -> Option<Block> {
    keep(&old.head, &old.body_frame, kept)?.finish()
}

/// The nodes before `end`, of a block in a run with this stamp.
pub fn truncate(old: &Block, end: NodeId, of_run: Stamp) -> Option<Block> {
    let (Block { head, body_frame, .. }, kept) = (old, old.head.ids().start..end);
    let mut new = keep(head, body_frame, std::slice::from_ref(&kept))?;
    for (nodes, stamp) in head.stamps.iter(head.topology.len(), of_run) {
        new.stamp_up_to(kept.start + nodes.end as u64, stamp);
    }
    new.finish()
}

fn keep(head: &Head, body: &Bytes, kept: &[Range<NodeId>]) -> Option<Draft> {
    let (decoded, kept) = (Decoded::new(head, body)?, within(kept, &head.ids()).collect_vec());
    let (first, mut new) = (head.ids().start, Draft::starting_at(kept.first()?.start));
    for ids in kept {
        new.skip_to(ids.start);
        for id in ids.clone() {
            if head.topology.is_entry(id) {
                new.topology.push_entry(&head.topology.climb(id)?.0);
            } else {
                let parent = decoded.places[(id - first) as usize].1;
                new.topology.push_child(parent.filter(|&parent| new.topology.holds(parent))?);
            }
        }
        new.copy(&decoded, (ids.start - first) as usize..(ids.end - first) as usize);
    }
    Some(new)
}

/// Joins small neighbours among these blocks, which are in order. An error names one that is not sound.
pub fn join_small(blocks: Vec<Block>, settings: &Settings) -> Result<Vec<Block>, NodeId> {
    let is_small = |block: &Block| block.head.contents.bytes < settings.block_bytes / SMALL_BLOCK_SHARE;
    let (mut blocks, mut joined) = (blocks.into_iter().peekable(), Vec::new());
    while let Some(first) = blocks.next() {
        let (start, mut group) = (first.head.ids().start, vec![first]);
        let fits = |group: &[Block], next: &Block| {
            let sum = |size: fn(&Block) -> usize| group.iter().chain([next]).map(size).sum::<usize>();
            // Readers need some memory for each id, so a block spans no more ids than it has bytes.
            let most_ids = sum(Block::byte_len).min(SPANNED_BLOCKS * settings.block_nodes);
            is_small(&group[0])
                && is_small(next)
                && next.head.ids().end - start <= most_ids as u64
                && id::same_stream(start, next.head.ids().start)
                && sum(|block| block.head.contents.bytes) <= settings.block_bytes
                && sum(|block| block.head.topology.byte_len()) <= settings.block_topology_bytes
        };
        while let Some(next) = blocks.next_if(|next| fits(&group, next)) {
            group.push(next);
        }
        joined.push(if group.len() == 1 { group.remove(0) } else { join(&group).ok_or(start)? });
    }
    Ok(joined)
}

fn join(blocks: &[Block]) -> Option<Block> {
    let mut new = Draft::starting_at(blocks.first()?.head.ids().start);
    for Block { head, body_frame, .. } in blocks {
        new.skip_to(head.ids().start);
        new.topology.extend(&head.topology)?;
        new.copy(&Decoded::new(head, body_frame)?, 0..head.topology.len());
        for (nodes, stamp) in head.stamps.iter(head.topology.len(), Stamp::default()) {
            new.stamp_up_to(head.ids().start + nodes.end as u64, stamp);
        }
    }
    new.finish()
}

#[derive(Default)]
struct Decoded {
    places: Vec<Place>,
    payloads: Payloads,
}

impl Decoded {
    /// `None` unless the block's nodes have its sum.
    fn new(head: &Head, body: &[u8]) -> Option<Decoded> {
        let decoded = Decoded { places: head.topology.places()?, payloads: decode_body(body)? };
        let is_sound = decoded.payloads.len() == decoded.places.len()
            && sum_nodes(head.ids(), &decoded.parents(), &decoded.payloads, 0) == head.sum;
        is_sound.then_some(decoded)
    }

    fn parents(&self) -> Vec<Option<NodeId>> {
        self.places.iter().map(|&(_, parent)| parent).collect()
    }
}

struct Draft {
    topology: Topology,
    /// As they were in their old blocks.
    nodes: Decoded,
    /// Each with the id before which it ends.
    stamps: Vec<(NodeId, Stamp)>,
}

impl Draft {
    fn starting_at(first_id: NodeId) -> Draft {
        Draft { topology: Topology::starting_at(first_id), nodes: Decoded::default(), stamps: Vec::new() }
    }

    fn skip_to(&mut self, id: NodeId) {
        let gap = (id - self.topology.ids().end) as usize;
        self.topology.push_gap(gap);
        self.nodes.payloads.push_empty(gap);
        self.nodes.places.resize(self.topology.len(), Place::default());
    }

    fn copy(&mut self, from: &Decoded, nodes: Range<usize>) {
        self.nodes.places.extend(&from.places[nodes.clone()]);
        self.nodes.payloads.extend_from(&from.payloads, nodes);
    }

    fn stamp_up_to(&mut self, end: NodeId, stamp: Stamp) {
        let ids = self.topology.ids();
        self.stamps.pop_if(|(_, last)| *last == stamp);
        self.stamps.push((end.clamp(ids.start, ids.end), stamp));
    }

    /// `None` unless its bytes decode to the same nodes.
    fn finish(self) -> Option<Block> {
        let Draft { topology, nodes, stamps } = self;
        let starts = [topology.ids().start].into_iter().chain(stamps.iter().map(|&(end, _)| end));
        let stamps = stamps.iter().zip(starts).map(|(&(end, stamp), start)| ((end - start) as usize, stamp));
        let block = Block::encode(topology, &nodes.parents(), &nodes.payloads, 0..nodes.places.len())
            .with_stamps(Stamps::new(stamps.filter(|&(nodes, _)| nodes > 0)));
        let is_same = Head::decode(&block.head_frame)?.topology.places()? == nodes.places
            && decode_body(&block.body_frame)? == nodes.payloads;
        is_same.then_some(block)
    }
}
