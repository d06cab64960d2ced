//! When a block's nodes were committed.
//!
//! A merge loses the borders between log slots, so it first **stamps** each block with its slot. A stream's
//! nodes are committed in order, and so the nodes of any range of slots are one range of a block.

use std::ops::Range;

use crate::base::wire::{Reader, Writer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    pub slot: u64,
    /// By the cluster's clock. It orders nothing but `newest` in counts.
    pub ms: u64,
}

/// For each stamp: the nodes that have it, then its differences from the one before. Empty in a log slot, and in a run
/// of format 1 or 2.
#[derive(Clone, Debug, Default)]
pub struct Stamps(pub Box<[u8]>);

impl Stamp {
    pub fn encode(self, before: Stamp, out: &mut Vec<u8>) {
        out.number(self.slot.wrapping_sub(before.slot) as i64);
        out.number(self.ms.wrapping_sub(before.ms) as i64);
    }

    pub fn decode(before: Stamp, reader: &mut Reader) -> Option<Stamp> {
        let (slot, ms) = (reader.number()?, reader.number()?);
        Some(Stamp { slot: before.slot.wrapping_add_signed(slot), ms: before.ms.wrapping_add_signed(ms) })
    }
}

impl Stamps {
    /// From the number of nodes that have each stamp.
    pub fn new(stamps: impl IntoIterator<Item = (usize, Stamp)>) -> Self {
        let (mut bytes, mut before) = (Vec::new(), Stamp::default());
        for (nodes, stamp) in stamps {
            bytes.number(nodes);
            stamp.encode(std::mem::replace(&mut before, stamp), &mut bytes);
        }
        Stamps(bytes.into())
    }

    /// The slot of the node at this `position` in the block.
    pub fn slot_at(&self, position: u64) -> Option<u64> {
        let mut stamps = self.iter(usize::MAX, Stamp::default()).filter(|_| !self.0.is_empty());
        stamps.find(|(nodes, _)| position < nodes.end as u64).map(|(_, stamp)| stamp.slot)
    }

    /// Each stamp with its nodes' positions in a block of `nodes`. If there are none, all have `otherwise`.
    pub fn iter(&self, nodes: usize, otherwise: Stamp) -> impl Iterator<Item = (Range<usize>, Stamp)> {
        let (mut reader, mut end, mut stamp) = (Reader(&self.0), 0usize, Stamp::default());
        let stored = std::iter::from_fn(move || {
            let start = end;
            end = nodes.min(start.saturating_add(reader.number()?));
            stamp = Stamp::decode(stamp, &mut reader)?;
            Some((start..end, stamp))
        });
        stored.chain(self.0.is_empty().then_some((0..nodes, otherwise)))
    }
}
