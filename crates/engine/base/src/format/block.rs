//! A block: consecutive nodes of one stream, as a small head and a body that are read separately.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads};
use xxhash_rust::xxh3::xxh3_64;

use super::contents::{Contents, decode_body, encode_block_body, join_bodies};
use super::labels;
use super::names::FileName;
use super::stamps::{Stamp, Stamps};
use super::tally::Sum;
use crate::base::id::mix;
use crate::base::wire::{Reader, Writer, frame, unframe};
use crate::skiptree::{Ancestry, Levels, RawLabel, Tag, Topology};

#[derive(Clone, Debug)]
pub struct Head {
    pub topology: Topology,
    pub contents: Contents,
    pub sum: Sum,
    /// The cells of its entries, as [`labels`] encodes them. Only a tree whose levels are sorted by cell has any.
    pub labels: Option<Box<[u8]>>,
    pub stamps: Stamps,
    /// The log slot that it was read from, where it has no stamps. Otherwise 0.
    pub slot: u64,
    /// The frame of the keys that lie apart, where a node caches that with the head. No merge then takes it away.
    pub keys: Option<Bytes>,
}

impl Head {
    pub fn decode(bytes: &[u8]) -> Option<Head> {
        let (sum, rest) = unframe(bytes)?.split_first_chunk()?;
        let mut reader = Reader(rest);
        let (topology, contents) = (Topology::decode(&mut reader)?, Contents::decode(&mut reader)?);
        // Stamps begin with a count of nodes, which is never 0.
        let labels = if reader.0.first() == Some(&0) {
            Some(reader.bytes(1).and(reader.field())?.into())
        } else {
            None
        };
        Some(Head {
            topology,
            contents,
            labels,
            sum: Sum(u64::from_le_bytes(*sum)),
            stamps: Stamps(reader.0.into()),
            slot: 0,
            keys: None,
        })
    }

    /// For one that may be cached.
    pub fn decode_from(file: FileName, bytes: &[u8]) -> Option<Head> {
        let slot = file.piece().unwrap_or(0);
        Some(Head { slot, ..Head::decode(bytes)? })
    }

    /// Where one of its nodes was committed, or 0 if that is not known.
    pub fn slot_of(&self, id: NodeId) -> u64 {
        self.stamps.slot_at(id - self.ids().start).unwrap_or(self.slot)
    }

    /// Its labels, each with the time of its node. There are none if it has no labels.
    pub fn tags(&self) -> Vec<Tag> {
        let mut stamps = self.stamps.iter(self.topology.len(), Stamp::default()).peekable();
        let tag = |(at, label)| {
            while stamps.next_if(|(nodes, _)| nodes.end <= at as usize).is_some() {}
            Tag { at, label, second: stamps.peek().map_or(0, |(_, stamp)| (stamp.ms / 1000) as u32) }
        };
        self.raw_labels().into_iter().flatten().map(tag).collect()
    }

    /// What a child of this node needs: its ancestry, and the tag that it inherits from.
    pub fn tagged_ancestry(&self, id: NodeId, levels: Levels) -> Option<Ancestry> {
        let (ancestry, tags) = (self.topology.ancestry(id, levels)?, self.tags());
        if tags.is_empty() {
            return Some(ancestry);
        }
        let stay = self.topology.climb(id)?.1;
        let own = |(id, steps): (NodeId, u32)| {
            let at = tags.binary_search_by_key(&(id - self.ids().start), |tag| tag.at.into()).ok()?;
            Some(Tag { at: steps, ..tags[at] })
        };
        Some(Ancestry { tag: stay.iter().zip((0..stay.len()).rev()).filter_map(own).last(), ..ancestry })
    }

    fn raw_labels(&self) -> Option<Vec<(u32, RawLabel)>> {
        labels::decode(&mut Reader(self.labels.as_deref()?))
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
            + self.labels.as_ref().map_or(0, |labels| labels.len())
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
        Block::encode_with(None, topology, parents, payloads, nodes)
    }

    /// The same, where the nodes' events may be `packed` already.
    pub fn encode_with(
        packed: Option<&[u8]>,
        topology: Topology,
        parents: &[Option<NodeId>],
        payloads: &Payloads,
        nodes: Range<usize>,
    ) -> Block {
        let sum = sum_nodes(topology.ids(), parents, payloads, nodes.start);
        let contents = Contents::with_gaps(payloads, nodes.clone(), topology.len() - topology.nodes());
        let body = encode_block_body(&contents, payloads, nodes, packed);
        Block::of(topology, contents, sum, body)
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

    /// For a block that has none.
    pub fn with_labels(mut self, raw: impl ExactSizeIterator<Item = (u32, RawLabel)>) -> Block {
        assert!(self.head.labels.is_none(), "a block is labelled once");
        let mut labels = Vec::with_capacity(8 * raw.len());
        labels::encode(raw, &mut labels);
        let stamps = &self.head.stamps.0;
        let mut head = Vec::with_capacity(self.head_frame.len() + labels.len() + 8);
        head.extend_from_slice(&self.head_frame[..self.head_frame.len() - size_of::<u32>() - stamps.len()]);
        head.push(0);
        head.field(&labels);
        head.extend_from_slice(stamps);
        self.head_frame = frame(head).into();
        Arc::make_mut(&mut self.head).labels = Some(labels.into());
        self
    }

    pub fn with_stamps(mut self, stamps: Stamps) -> Block {
        let unframed = &self.head_frame[..self.head_frame.len() - size_of::<u32>()];
        let mut head = Vec::with_capacity(self.head_frame.len() + stamps.0.len());
        head.extend_from_slice(unframed);
        head.extend_from_slice(&stamps.0);
        self.head_frame = frame(head).into();
        Arc::make_mut(&mut self.head).stamps = stamps;
        self
    }

    /// Joins stamped blocks of consecutive ids into one. If they have `part_bytes` of payloads on average, their
    /// bodies become its parts. Otherwise they are compressed anew, as one. Either way its sum is made from its own
    /// nodes, so that a merge balances only if those are the ones that it was given. It has labels if they all have.
    pub fn join(blocks: &[Block], part_bytes: usize) -> Option<Block> {
        let heads = blocks.iter().map(|block| &block.head);
        let mut topology = Topology::starting_at(blocks.first()?.head.ids().start);
        heads.clone().try_for_each(|head| topology.extend(&head.topology))?;
        let stamps = heads.clone().flat_map(|head| head.stamps.iter(head.topology.len(), Stamp::default()));
        let stamps = stamps
            .map(|(nodes, stamp)| (nodes.len(), stamp))
            .coalesce(|a, b| if a.1 == b.1 { Ok((a.0 + b.0, a.1)) } else { Err((a, b)) });
        let bytes = heads.clone().map(|head| head.contents.bytes).sum();
        let are_alike = heads.clone().map(|head| head.contents.has_keys_apart()).all_equal();
        let parents = topology.parents()?;
        let joined = if are_alike && bytes / blocks.len() >= part_bytes {
            let bodies = blocks.iter().map(|block| (block.head.topology.len(), &block.body_frame[..]));
            let body = join_bodies(&bodies.collect_vec())?;
            let payloads = decode_body(&body).filter(|payloads| payloads.len() == parents.len())?;
            let sum = sum_nodes(topology.ids(), &parents, &payloads, 0);
            let contents = heads.map(|head| (head.topology.len(), &head.contents)).collect_vec();
            Block::of(topology, Contents::join(&contents, &body)?, sum, body)
        } else {
            let mut payloads = Payloads::with_capacity(topology.len(), bytes);
            for block in blocks {
                let more = decode_body(&block.body_frame)?;
                payloads.extend_from(&more, 0..more.len());
            }
            (parents.len() == payloads.len()).then_some(())?;
            Block::encode(topology, &parents, &payloads, 0..parents.len())
        };
        // An entry that has become a fork keeps its label.
        let moved = |block: &Block| {
            let position = (block.head.ids().start - joined.head.ids().start) as u32;
            Some(block.head.raw_labels()?.into_iter().map(|(at, label)| (position + at, label)).collect_vec())
        };
        let joined = match Option::<Vec<_>>::from_iter(blocks.iter().map(moved)) {
            Some(labels) => joined.with_labels(labels.concat().into_iter()),
            None => joined,
        };
        Some(joined.with_stamps(Stamps::new(stamps)))
    }

    fn of(topology: Topology, contents: Contents, sum: Sum, body: Vec<u8>) -> Block {
        let mut encoded = Vec::with_capacity(topology.byte_len() + contents.byte_len() + 64);
        encoded.extend(sum.0.to_le_bytes());
        topology.encode(&mut encoded);
        contents.encode(&mut encoded);
        let head = Arc::new(Head {
            topology,
            contents,
            sum,
            labels: None,
            stamps: Stamps::default(),
            slot: 0,
            keys: None,
        });
        Block { head, head_frame: frame(encoded).into(), body_frame: body.into() }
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
    use crate::format::contents::decode_some;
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

    /// Stamped blocks of 100 nodes each, and all their payloads. `faults` of a block's nodes have one.
    fn blocks(faults: &[u64], is_keyed: impl Fn(u64) -> bool) -> (Vec<Block>, Payloads) {
        let (mut blocks, mut payloads) = (Vec::new(), Payloads::default());
        for (slot, &faults) in (0..).zip(faults) {
            let mut topology = Topology::starting_at(100 * slot);
            for id in 100 * slot..100 * slot + 100 {
                topology.push_entry(&Default::default());
                let (key, kind) =
                    (format!("{:016x}", mix(id)), if id % 100 < faults { "fault" } else { "log" });
                payloads.push(
                    is_keyed(id).then_some(&key),
                    [Event { kind, time: None, body: &key.as_bytes()[..9] }],
                );
            }
            let block =
                Block::encode(topology, &[None; 100], &payloads, payloads.len() - 100..payloads.len());
            blocks.push(block.stamped(Stamp { slot, ms: 0 }));
        }
        (blocks, payloads)
    }

    #[test]
    fn a_block_that_keeps_its_parts_reads_as_one_that_was_compressed_anew() {
        let keys: [fn(u64) -> bool; 4] = [|_| false, |_| true, |id| id == 150, |id| id < 100];
        // A burst of faults fits the joined block's digest, and not its own.
        for (faults, is_keyed) in [[1, 0, 2, 1], [1, 30, 0, 0]].into_iter().cartesian_product(keys) {
            let (blocks, payloads) = blocks(&faults, is_keyed);
            let halves = blocks.chunks(2).map(|half| Block::join(half, 0).unwrap()).collect_vec();
            let anew = Block::join(&blocks, usize::MAX).unwrap();
            let kinds = |head: &Head| {
                let kinds =
                    head.contents.kinds().map(|kind| (kind.name.to_owned(), kind.events, kind.in_digest));
                (kinds.sorted().collect_vec(), head.contents.digest(400), head.contents.key_bytes, head.sum)
            };
            for kept in [&blocks, &halves].map(|parts| Block::join(parts, 0).unwrap()) {
                let Block { head, body_frame, .. } = Block::open(kept.head_frame, kept.body_frame).unwrap();
                assert_eq!((kinds(&head), &head.stamps.0), (kinds(&anew.head), &anew.head.stamps.0));
                assert_eq!(decode_body(&body_frame).as_ref(), Some(&payloads));
                let (wanted, mut some) = ([399..400, 98..102], Payloads::default());
                wanted.iter().for_each(|nodes| some.extend_from(&payloads, nodes.clone()));
                assert_eq!(decode_some(&body_frame, 400, wanted.iter().cloned()), Some(some));
                assert_eq!(decode_some(&body_frame, 401, wanted.iter().cloned()), None);
            }
        }
    }

    #[test]
    fn a_joined_block_balances_only_if_it_has_the_nodes_that_its_parts_summed() {
        for part_bytes in [0, usize::MAX] {
            let (mut blocks, _) = blocks(&[1; 4], |_| false);
            let before: Sum = blocks.iter().map(|block| block.head.sum).sum();
            assert_eq!(Block::join(&blocks, part_bytes).unwrap().head.sum, before);
            // Every checksum of a frame still holds.
            blocks[1].body_frame = blocks[2].body_frame.clone();
            assert_ne!(Block::join(&blocks, part_bytes).unwrap().head.sum, before);
        }
    }

    #[test]
    fn labels_and_stamps_are_told_apart_in_whichever_order_they_were_given() {
        let (bare, stamp) = (block(1).0, Stamp { slot: 0, ms: 0 });
        let labels = || [(0, RawLabel { cell: 7, state: 0 })].into_iter();
        let (labelled, stamped) = (bare.clone().with_labels(labels()), bare.clone().stamped(stamp));
        let both = labelled.clone().stamped(stamp);
        assert_eq!(both.head_frame, stamped.clone().with_labels(labels()).head_frame);
        for Block { head, head_frame, .. } in [bare, labelled, stamped, both] {
            let read = Head::decode(&head_frame).unwrap();
            assert_eq!((&read.labels, &read.stamps.0), (&head.labels, &head.stamps.0));
        }
    }

    #[test]
    fn a_joined_block_has_the_labels_of_all_its_parts_or_none() {
        let label = |cell| RawLabel { cell, state: 1 };
        let labelled =
            |(block, cell): (Block, u32)| block.with_labels([(0, label(cell)), (9, label(0))].into_iter());
        let mut parts = blocks(&[1; 2], |_| false).0.into_iter().zip(1..).map(labelled).collect_vec();
        let tags = |parts: &[Block]| Head::decode(&Block::join(parts, 0).unwrap().head_frame).unwrap().tags();
        let found = tags(&parts).iter().map(|tag| (tag.at, tag.label.cell)).collect_vec();
        assert_eq!(found, [(0, 1), (9, 0), (100, 2), (109, 0)]);
        parts[1] = blocks(&[1; 2], |_| false).0.remove(1);
        assert_eq!(tags(&parts), []);
    }

    #[test]
    fn only_small_blocks_are_compressed_again_when_they_are_joined() {
        let (blocks, _) = blocks(&[1; 4], |_| false);
        let part = unframe(&blocks[2].body_frame).unwrap();
        let is_kept =
            |bytes| memchr::memmem::find(&Block::join(&blocks, bytes).unwrap().body_frame, part).is_some();
        assert_eq!([1000, 2000].map(is_kept), [true, false]);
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
