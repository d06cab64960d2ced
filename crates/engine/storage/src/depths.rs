//! What an owner keeps of a stream's old blocks once their ancestries no longer fit in memory: a few bytes for each chain.
//!
//! That is enough to vouch for a parent. Its child is stored thin, with the parent as its base, and so needs no read.

use std::ops::Range;
use std::sync::Arc;

use rootline_protocol::NodeId;

use crate::base::wire::{Reader, Writer};
use crate::block_cache::{OfBlock, ParentBlock};
use crate::skiptree::Topology;

/// A lookup decodes half of an entry on average, and the cache spends as much on one as on a thousand nodes.
const NODES_IN_AN_ENTRY: u64 = 4096;
/// Blocks with shorter chains would take over a byte a node, and their children are too many to lack towers.
const LEAST_CHAIN_NODES: usize = 3;
/// A debt is rounded up to so many binary digits.
const DEBT_DIGITS: u32 = 6;

/// Of consecutive committed ids.
#[derive(Clone)]
pub struct Depths {
    first_id: NodeId,
    nodes: u32,
    /// When the last of them was appended, as a Unix time.
    pub second: u32,
    /// For each chain: its nodes * 2 + whether a slot follows, then its steps in [slot,] depth and coded debt.
    chains: Arc<[u8]>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Place {
    pub depth: u32,
    /// As in [`ParentBlock::slot_of`].
    pub slot: u64,
    /// No less than its label's.
    pub debt: u32,
}

impl Depths {
    /// Of the first few of these consecutive `blocks`. `None` if the first has no labels, or short chains.
    pub fn of(blocks: impl Iterator<Item = ParentBlock>) -> Option<Depths> {
        let (mut blocks, mut encoded) = (blocks.peekable(), Vec::new());
        let first_id = blocks.peek()?.ids().start;
        let (mut end, mut second, mut before) = (first_id, 0, Place::default());
        for block in blocks {
            let Some(chains) = block.packed.tagged_chains(LEAST_CHAIN_NODES) else { break };
            for (ids, depth, tag) in chains {
                let (slot, nodes) = (block.slot_of(ids.start), (ids.end - ids.start) as u32);
                let debt = code_of(tag.label.debt());
                encoded.number(nodes << 1 | u32::from(slot != before.slot));
                if slot != before.slot {
                    encoded.number(slot.wrapping_sub(before.slot).cast_signed());
                }
                encoded.number(i64::from(depth) - i64::from(before.depth));
                encoded.number(i64::from(debt) - i64::from(before.debt));
                (end, before) = (ids.end, Place { depth: depth + nodes, slot, debt });
                second = second.max(if tag.second == 0 { u32::MAX } else { tag.second });
            }
            if end - first_id >= NODES_IN_AN_ENTRY {
                break;
            }
        }
        (end > first_id).then(|| Depths {
            first_id,
            nodes: (end - first_id) as u32,
            second,
            chains: encoded.into(),
        })
    }

    pub fn has_long_chains(topology: &Topology) -> bool {
        topology.chains().len() <= topology.len().div_ceil(LEAST_CHAIN_NODES)
    }

    /// `None` unless `id` is one of its own.
    pub fn place_of(&self, id: NodeId) -> Option<Place> {
        let (mut reader, mut place) = (Reader(&self.chains), Place::default());
        let mut position = u32::try_from(id.checked_sub(self.first_id)?).ok()?;
        loop {
            let tagged: u32 = reader.number()?;
            if tagged & 1 == 1 {
                place.slot = place.slot.wrapping_add_signed(reader.number()?);
            }
            let mut step = |from: u32| Some((i64::from(from) + reader.number::<i64>()?) as u32);
            (place.depth, place.debt) = (step(place.depth)? + position.min(tagged >> 1), step(place.debt)?);
            match position.checked_sub(tagged >> 1) {
                Some(rest) => position = rest,
                None => return Some(Place { debt: debt_of(place.debt), ..place }),
            }
        }
    }
}

/// Like a small floating-point number, so that the codes of neighbours differ by little.
fn code_of(debt: u32) -> u32 {
    let shift = (u32::BITS - debt.leading_zeros()).saturating_sub(DEBT_DIGITS);
    (shift << (DEBT_DIGITS - 1)) + debt.div_ceil(1 << shift)
}

fn debt_of(code: u32) -> u32 {
    let shift = (code >> (DEBT_DIGITS - 1)).saturating_sub(1);
    (code - (shift << (DEBT_DIGITS - 1))) << shift
}

impl OfBlock for Depths {
    fn ids(&self) -> Range<NodeId> {
        self.first_id..self.first_id + u64::from(self.nodes)
    }

    fn bytes(&self) -> u64 {
        (self.chains.len() * 17 / 16 + size_of::<Self>()) as u64
    }

    fn stays_after(uses: u8) -> bool {
        uses > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::id::mix;
    use crate::skiptree::{Ancestry, Levels, Link, PackedBlock, RawLabel, Tag};

    #[test]
    fn a_debt_is_rounded_up_by_little() {
        for debt in (0..5000).chain((0..5000).map(|n| mix(n) as u32 >> (2 + n % 30))) {
            assert!((debt..=debt + debt / 32).contains(&debt_of(code_of(debt))), "{debt}");
        }
    }

    #[test]
    fn every_node_has_the_depth_and_slot_of_its_block_in_a_fraction_of_a_byte() {
        let block = |slot: u64| {
            let (mut topology, mut tags) = (Topology::starting_at(100 * slot), Vec::new());
            for id in 100 * slot..100 * slot + 100 {
                let (random, at) = (mix(id), topology.len() as u32);
                match if at == 0 { 0 } else { random % 60 } {
                    0 => {
                        let depth = 400_000 + (random >> 55) as u32;
                        let tower = [Link { depth: depth - 1, id: 1 << 40 }].into_iter().collect();
                        topology.push_entry(&Ancestry { depth, tower, ..Ancestry::default() });
                    }
                    1 => topology.push_child(id - 1 - (random >> 9) % u64::from(at)),
                    _ => topology.push_child(id - 1),
                }
                // A join leaves tags on nodes that are no longer entries.
                if topology.is_entry(id) || random.is_multiple_of(199) {
                    tags.push(Tag { at, label: RawLabel::owing(4096 * (9 + at % 7)), second: 7 });
                }
            }
            ParentBlock::in_slot(PackedBlock::of(&topology, &tags).unwrap(), 5 * slot)
        };
        let (depths, levels) = (Depths::of((3..).map(block)).unwrap(), Levels { salt: 7 });
        assert_eq!((depths.ids(), depths.second), (300..4400, 7));
        assert!(depths.bytes() < 4100 / 4, "{}", depths.bytes());
        for (id, block) in depths.ids().map(|id| (id, block(id / 100))) {
            let (mut packed, mut ancestry) = (Vec::new(), Ancestry::default());
            block.packed.copy_ancestry(id, levels, &mut packed);
            ancestry.unpack_over(&packed, levels).unwrap();
            let (depth, debt) = (ancestry.depth, ancestry.tag.unwrap().label.debt());
            assert_eq!(depths.place_of(id), Some(Place { depth, slot: block.slot_of(id), debt }));
        }
        assert_eq!([299, 4400].map(|id| depths.place_of(id)), [None; 2]);
    }
}
