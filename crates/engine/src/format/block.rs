//! A block: consecutive nodes of one stream, as a small head and a body that are read separately.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads};
use xxhash_rust::xxh3::xxh3_64;

use super::contents::{Contents, decode_body, encode_body, encode_body_with_keys_apart};
use super::stamps::{Stamp, Stamps};
use super::tally::Sum;
use crate::base::id::mix;
use crate::base::wire::{Reader, frame, unframe};
use crate::skiptree::Topology;

#[derive(Clone, Debug)]
pub struct Head {
    pub topology: Topology,
    pub contents: Contents,
    pub sum: Sum,
    pub stamps: Stamps,
    /// The frame of the keys that lie apart, where a node caches that with the head. No merge then takes it away.
    pub keys: Option<Bytes>,
}

impl Head {
    pub fn decode(bytes: &[u8]) -> Option<Head> {
        let (sum, rest) = unframe(bytes)?.split_first_chunk()?;
        let mut reader = Reader(rest);
        let (topology, contents) = (Topology::decode(&mut reader)?, Contents::decode(&mut reader)?);
        Some(Head {
            topology,
            contents,
            sum: Sum(u64::from_le_bytes(*sum)),
            stamps: Stamps(reader.0.into()),
            keys: None,
        })
    }

    /// Keeps a copy of the frame, if that is sound. What was read may be a slice of a much larger buffer.
    pub fn with_keys(self, frame: Option<&Bytes>) -> Head {
        let sound = frame.filter(|frame| unframe(frame).is_some());
        Head { keys: sound.map(|frame| Bytes::copy_from_slice(frame)), ..self }
    }

    pub fn ids(&self) -> Range<NodeId> {
        self.topology.ids()
    }

    pub fn memory_bytes(&self) -> usize {
        let keys = self.keys.as_ref().map_or(0, Bytes::len);
        size_of::<Head>()
            + self.topology.memory_bytes()
            + self.contents.byte_len()
            + self.stamps.0.len()
            + keys
    }
}

#[derive(Clone)]
pub struct Block {
    pub head: Arc<Head>,
    pub head_frame: Bytes,
    pub body_frame: Bytes,
}

impl Block {
    /// A new block. `parents` and the `nodes` of `payloads` describe the same nodes as `topology`.
    pub fn encode(
        topology: Topology,
        parents: &[Option<NodeId>],
        payloads: &Payloads,
        nodes: Range<usize>,
    ) -> Block {
        let sum = sum_nodes(topology.ids(), parents, payloads, nodes.start);
        let contents = Contents::of(payloads, nodes.clone());
        let mut head = Vec::with_capacity(topology.byte_len() + contents.byte_len() + 64);
        head.extend(sum.0.to_le_bytes());
        topology.encode(&mut head);
        contents.encode(&mut head);
        let encode_body = if contents.has_keys_apart() { encode_body_with_keys_apart } else { encode_body };
        Block {
            head: Arc::new(Head { topology, contents, sum, stamps: Stamps::default(), keys: None }),
            head_frame: frame(head).into(),
            body_frame: encode_body(payloads, nodes).into(),
        }
    }

    /// Checks both checksums, and leaves the body compressed.
    pub fn open(head_frame: Bytes, body_frame: Bytes) -> Option<Block> {
        unframe(&body_frame)?;
        Some(Block { head: Arc::new(Head::decode(&head_frame)?), head_frame, body_frame })
    }

    /// Gives all its nodes this stamp, unless they have theirs.
    pub fn stamped(self, stamp: Stamp) -> Block {
        let nodes = self.head.topology.len();
        if self.head.stamps.0.is_empty() { self.with_stamps(Stamps::new([(nodes, stamp)])) } else { self }
    }

    fn with_stamps(mut self, stamps: Stamps) -> Block {
        let unframed = &self.head_frame[..self.head_frame.len() - size_of::<u32>()];
        let mut head = Vec::with_capacity(self.head_frame.len() + stamps.0.len());
        head.extend_from_slice(unframed);
        head.extend_from_slice(&stamps.0);
        self.head_frame = frame(head).into();
        Arc::make_mut(&mut self.head).stamps = stamps;
        self
    }

    /// Joins stamped blocks of consecutive ids into one. Its sum is computed afresh from the nodes.
    pub fn join(blocks: &[Block]) -> Option<Block> {
        let mut topology = Topology::starting_at(blocks.first()?.head.ids().start);
        let bytes = blocks.iter().map(|block| block.head.contents.bytes).sum();
        let mut payloads = Payloads::with_capacity(0, bytes);
        for block in blocks {
            topology.extend(&block.head.topology)?;
            let more = decode_body(&block.body_frame)?;
            payloads.extend_from(&more, 0..more.len());
        }
        let parents = topology.parents().filter(|parents| parents.len() == payloads.len())?;
        let heads = blocks.iter().map(|block| &block.head);
        let stamps = heads.flat_map(|head| head.stamps.iter(head.topology.len(), Stamp::default()));
        let stamps = stamps
            .map(|(nodes, stamp)| (nodes.len(), stamp))
            .coalesce(|a, b| if a.1 == b.1 { Ok((a.0 + b.0, a.1)) } else { Err((a, b)) });
        let joined = Block::encode(topology, &parents, &payloads, 0..parents.len());
        Some(joined.with_stamps(Stamps::new(stamps)))
    }

    pub fn byte_len(&self) -> usize {
        self.head_frame.len() + self.body_frame.len()
    }
}

/// Depends on each node's id, parent and payload, and not on how nodes are cut into blocks.
pub fn sum_nodes(ids: Range<NodeId>, parents: &[Option<NodeId>], payloads: &Payloads, first: usize) -> Sum {
    let nodes = ids.zip(parents).zip(first..);
    nodes
        .map(|((id, parent), node)| {
            Sum(mix(mix(mix(id) ^ parent.unwrap_or(id)) ^ xxh3_64(payloads.get(node).as_bytes())))
        })
        .sum()
}

#[cfg(test)]
mod tests {
    use rootline_protocol::Event;

    use super::*;
    use crate::format::file::{FileWriter, Index, Item};

    /// A block of 1,000 nodes, its entry in a file, and their payloads.
    fn block(key_every: u64) -> (Block, Index, Payloads) {
        let (mut topology, mut payloads) = (Topology::starting_at(0), Payloads::default());
        for id in 0..1000 {
            topology.push_entry(&Default::default());
            let key = ((id + 1) % key_every == 0).then(|| format!("{:016x}{:016x}", mix(id), mix(!id)));
            let kind = if id % 100 == 0 { "fault" } else { "log" };
            payloads.push(key.as_deref(), [Event { kind, time: None, body: b"step" }]);
        }
        let (block, mut file) =
            (Block::encode(topology, &[None; 1000], &payloads, 0..1000), FileWriter::default());
        file.push_item(Item::Block(block.clone()));
        (block, Index::decode(&file.finish(None, 0).bytes).unwrap(), payloads)
    }

    #[test]
    fn many_keys_lie_outside_the_head_and_the_events_and_few_take_no_frame() {
        let [(bare, bare_index, _), (_, few_index, _), (keyed, index, payloads)] =
            [u64::MAX, 100, 1].map(block);
        assert_eq!([bare_index.blocks[0].keys(), few_index.blocks[0].keys()], [None; 2]);
        assert!(keyed.head_frame.len() <= bare.head_frame.len() + 8);
        assert_eq!(index.blocks[0].events().len, bare_index.blocks[0].body.len);
        assert!((16_000..16_100).contains(&index.blocks[0].keys().unwrap().len));
        assert_eq!(decode_body(&keyed.body_frame), Some(payloads));
        assert_eq!(Head::decode(&keyed.head_frame).unwrap().contents.key_bytes, 32_000);
    }
}
