//! All that a child needs of its parent's block, in the form that owners keep and send. It is never stored.
//!
//! A packed ancestry is about as small as a stored one and several times faster, since an id is one word and not three
//! numbers. It does not depend on its block, so passing it on is a copy.
//!
//! ```text
//! block    = first id: u64, nodes: u32, chains: u32, (start: u32, origin: u32) for each chain, field(ancestry)*, [tag*, tags: u32]
//! origin   = its parent's position * 2    or    where its ancestry starts * 2 + 1
//! ancestry = [1, tag], depth * 2 + is thin, tower, trail, anchors, starts, [nodes, tower]      each list: count, link*
//! link     = m * 16 + n, m bytes of its distance in depth, n bytes of its signed distance in ids
//! ```
//!
//! Each list runs towards the root. A tower's first id counts from 0, and the other lists' from the parent. The last part
//! is for a node below an entry: the nodes between the two, as if they were a path from a root. A block has tags if the highest bit
//! of its nodes is set. Its own ancestries then have none, and get theirs as they are copied.

use std::ops::Range;
use std::sync::Arc;

use rootline_protocol::NodeId;
use rootline_protocol::varint::Number;
use smallvec::SmallVec;

use super::tag::TAG_BYTES;
use super::{Ancestry, Levels, Link, Tag, Topology};
use crate::base::wire::{Reader, Writer};

const HEADER_BYTES: usize = 16;
const HAS_TAGS: u32 = 1 << 31;
/// No ancestry starts with it otherwise, since a root's is not thin.
const TAGGED: u8 = 1;

/// It is one allocation, since following a pointer into a large cache takes as long as the rest of a lookup.
#[derive(Clone)]
pub struct PackedBlock(Arc<[u8]>);

/// The ancestries of a block that is being built.
#[derive(Default)]
pub struct Packer {
    fields: Vec<u8>,
    /// Where each entry's is.
    starts: Vec<u32>,
    spare: Vec<u8>,
}

impl Packer {
    pub fn with_capacity(entries: usize, bytes: usize) -> Self {
        Packer {
            fields: Vec::with_capacity(bytes),
            starts: Vec::with_capacity(entries),
            spare: Vec::with_capacity(512),
        }
    }

    pub fn byte_len(&self) -> usize {
        self.fields.len()
    }

    /// These two go with the same calls of [`Topology`].
    pub fn push_entry(&mut self, ancestry: &Ancestry) {
        self.spare.clear();
        ancestry.pack(&mut self.spare);
        self.starts.push(self.fields.len() as u32);
        self.fields.field(&self.spare);
    }

    pub fn push_sibling(&mut self) {
        self.starts.extend(self.starts.last().copied());
    }

    /// Leaves it empty. If there are any `tags`, they are in order, and every entry has one.
    pub fn finish(&mut self, topology: &Topology, tags: &[Tag]) -> PackedBlock {
        let (block, mut starts) = (&mut self.spare, self.starts.drain(..));
        block.clear();
        block.reserve(HEADER_BYTES + 8 * topology.chains().len() + self.fields.len());
        block.extend(topology.ids().start.to_le_bytes());
        block.extend(pair(
            topology.len() as u32 | if tags.is_empty() { 0 } else { HAS_TAGS },
            topology.chains().len() as u32,
        ));
        for (start, parent) in topology.chains() {
            let entry = || starts.next().expect("each entry was pushed") << 1 | 1;
            block.extend(pair(start, parent.map_or_else(entry, |parent| parent << 1)));
        }
        block.append(&mut self.fields);
        if !tags.is_empty() {
            tags.iter().for_each(|tag| block.extend(tag.pack()));
            block.extend((tags.len() as u32).to_le_bytes());
        }
        PackedBlock(block[..].into())
    }
}

impl PackedBlock {
    /// `None` if an entry is malformed, or if a pruning has left gaps. Nothing is appended to such a tree.
    pub fn of(topology: &Topology, tags: &[Tag]) -> Option<Self> {
        if topology.nodes() < topology.len() {
            return None;
        }
        let (mut packer, mut last) = (Packer::default(), None);
        for id in topology.entry_ids() {
            let entry = topology.climb(id)?.0;
            if last.as_ref() == Some(&entry) {
                packer.push_sibling();
            } else {
                packer.push_entry(last.insert(entry));
            }
        }
        Some(packer.finish(topology, tags))
    }

    pub fn ids(&self) -> Range<NodeId> {
        let words = self.0.as_chunks().0;
        let first_id = NodeId::from_le_bytes(words[0]);
        first_id..first_id + u64::from(halves(words[1]).0 & !HAS_TAGS)
    }

    pub fn byte_len(&self) -> usize {
        self.0.len()
    }

    fn tags(&self) -> &[[u8; TAG_BYTES]] {
        let has_tags = halves(self.0.as_chunks().0[1]).0 & HAS_TAGS != 0;
        let Some((before, count)) = self.0.split_last_chunk().filter(|_| has_tags) else { return &[] };
        before[before.len() - TAG_BYTES * u32::from_le_bytes(*count) as usize..].as_chunks().0
    }

    /// Its chains, cut wherever a tag is, each with its first node's depth and the tag that it inherits from. `None` if it has
    /// no tags, or if its chains have fewer than `least_nodes` on average.
    pub fn tagged_chains(&self, least_nodes: usize) -> Option<Vec<(Range<NodeId>, u32, Tag)>> {
        let (ids, words) = (self.ids(), self.0.as_chunks().0);
        let (chains, nodes) = (&words[2..][..halves(words[1]).1 as usize], (ids.end - ids.start) as u32);
        (chains.len() <= (nodes as usize).div_ceil(least_nodes)).then_some(())?;
        let (mut tags, mut cut) =
            (self.tags().iter().map(Tag::unpack).peekable(), Vec::<(Range<NodeId>, u32, Tag)>::new());
        let ends = chains.iter().skip(1).map(|&chain| halves(chain).0).chain([nodes]);
        for ((mut start, origin), end) in chains.iter().map(|&chain| halves(chain)).zip(ends) {
            let (mut depth, mut tag) = if origin & 1 == 1 {
                let entry =
                    Reader(&self.0[HEADER_BYTES + size_of_val(chains) + (origin >> 1) as usize..]).field()?;
                ((Reader(entry).number::<u64>()? >> 1) as u32, None)
            } else {
                let parent = ids.start + u64::from(origin >> 1);
                let (above, depth, tag) = &cut[cut.partition_point(|(above, ..)| above.end <= parent)];
                (depth + (parent - above.start) as u32 + 1, Some(*tag))
            };
            while start < end {
                tag = tags.next_if(|tag| tag.at == start).or(tag);
                let next = tags.peek().map_or(end, |tag| tag.at.clamp(start + 1, end));
                cut.push((ids.start + u64::from(start)..ids.start + u64::from(next), depth, tag?));
                (depth, start) = (depth + next - start, next);
            }
        }
        Some(cut)
    }

    /// Appends the ancestry of `id`, which is one of its nodes.
    pub fn copy_ancestry(&self, id: NodeId, levels: Levels, out: &mut Vec<u8>) {
        let (first_id, words) = (self.ids().start, self.0.as_chunks().0);
        let chains = &words[2..][..halves(words[1]).1 as usize];
        let (mut position, mut runs) = ((id - first_id) as u32, SmallVec::<[Range<NodeId>; 8]>::new());
        let (mut tags, mut steps) = (self.tags(), 0);
        let entry = loop {
            // Where each node is a chain, there is nothing to search.
            let own = chains.get(position as usize).filter(|&&chain| halves(chain).0 == position);
            let search = || &chains[chains.partition_point(|&chain| halves(chain).0 <= position) - 1];
            let (start, origin) = halves(*own.unwrap_or_else(search));
            if let Some(tag) = last_tag_up_to(tags, position).filter(|tag| tag.at >= start) {
                Tag { at: steps + position - tag.at, ..tag }.prefix(out);
                tags = &[];
            }
            steps += position + 1 - start;
            runs.push(first_id + u64::from(start)..id.min(first_id + u64::from(position) + 1));
            if origin & 1 == 1 {
                break HEADER_BYTES + size_of_val(chains) + (origin >> 1) as usize;
            }
            position = origin >> 1;
        };
        out.extend_from_slice(Reader(&self.0[entry..]).field().expect("it was packed here"));
        if runs[runs.len() - 1].start < id {
            let mut between = Ancestry::default();
            runs.into_iter().rev().for_each(|run| between.descend(run, levels));
            out.number(between.depth);
            pack_links(&between.tower, Link { depth: between.depth, id: 0 }, out);
        }
    }
}

fn last_tag_up_to(tags: &[[u8; TAG_BYTES]], position: u32) -> Option<Tag> {
    let own = tags.get(position as usize).map(Tag::unpack).filter(|tag| tag.at == position);
    own.or_else(|| {
        tags[..tags.partition_point(|tag| Tag::unpack(tag).at <= position)].last().map(Tag::unpack)
    })
}

impl Tag {
    fn prefix(self, out: &mut Vec<u8>) {
        out.push(TAGGED);
        out.extend(self.pack());
    }

    /// Takes it from the front of a packed ancestry.
    fn split_off(bytes: &[u8]) -> (Option<Tag>, &[u8]) {
        let tagged = bytes.strip_prefix(&[TAGGED]).and_then(<[u8]>::split_first_chunk);
        tagged.map_or((None, bytes), |(tag, rest)| (Some(Tag::unpack(tag)), rest))
    }
}

impl Ancestry {
    pub fn pack(&self, out: &mut Vec<u8>) {
        self.tag.inspect(|tag| tag.prefix(out));
        out.number(u64::from(self.depth) << 1 | u64::from(self.is_thin));
        pack_links(&self.tower, Link { depth: self.depth, id: 0 }, out);
        for links in [&self.trail[..], &self.anchors, &self.starts] {
            pack_links(links, self.before_lists(), out);
        }
    }

    /// In place, as [`Self::decode_over`].
    pub fn unpack_over(&mut self, bytes: &[u8], levels: Levels) -> Option<()> {
        let (tag, bytes) = Tag::split_off(bytes);
        let mut reader = Reader(bytes);
        self.tag = tag;
        let tagged: u64 = reader.number()?;
        (self.depth, self.is_thin) = (u32::try_from(tagged >> 1).ok()?, tagged & 1 == 1);
        unpack_links(&mut self.tower, Link { depth: self.depth, id: 0 }, &mut reader)?;
        let before = self.before_lists();
        unpack_links(&mut self.trail, before, &mut reader)?;
        unpack_links(&mut self.anchors, before, &mut reader)?;
        unpack_links(&mut self.starts, before, &mut reader)?;
        if !reader.0.is_empty() {
            let mut between = SmallVec::<[Link; 20]>::new();
            self.depth = self.depth.checked_add(reader.number()?)?;
            unpack_links(&mut between, Link { depth: self.depth, id: 0 }, &mut reader)?;
            self.push_on_tower(*between.first()?, levels);
            self.tower.extend_from_slice(&between[1..]);
        }
        Some(())
    }

    pub fn is_packed_thin(bytes: &[u8]) -> bool {
        Tag::split_off(bytes).1.first().is_some_and(|first| first & 1 == 1)
    }

    pub fn is_packed_with_tag(bytes: &[u8]) -> bool {
        Tag::split_off(bytes).0.is_some()
    }

    fn before_lists(&self) -> Link {
        Link { depth: self.depth, id: self.parent().unwrap_or(0) }
    }
}

fn pair(low: u32, high: u32) -> [u8; 8] {
    (u64::from(high) << 32 | u64::from(low)).to_le_bytes()
}

fn halves(word: [u8; 8]) -> (u32, u32) {
    let word = u64::from_le_bytes(word);
    (word as u32, (word >> 32) as u32)
}

/// Here and below, whole words are copied whatever their length, so that no branch depends on that.
fn pack_links(links: &[Link], mut below: Link, out: &mut Vec<u8>) {
    out.number(links.len());
    let length = |number: u64| 8 - number.leading_zeros() as usize / 8;
    for &link in links.iter().rev() {
        let (depths, ids) =
            (u64::from(below.depth - link.depth), below.id.wrapping_sub(link.id).cast_signed().to_wire());
        let (m, n) = (length(depths), length(ids));
        let start = out.len();
        out.extend_from_slice(&(depths << 8 | (m << 4 | n) as u64).to_le_bytes());
        out.truncate(start + 1 + m);
        out.extend_from_slice(&ids.to_le_bytes());
        out.truncate(start + 1 + m + n);
        below = link;
    }
}

fn unpack_links<const N: usize>(
    links: &mut SmallVec<[Link; N]>,
    mut below: Link,
    reader: &mut Reader,
) -> Option<()> {
    links.resize(reader.count()?, below);
    let mut rest = reader.0;
    for link in links.iter_mut().rev() {
        let lengths = usize::from(*rest.split_off_first()?);
        let (depths, ids) = (take_word(&mut rest, lengths >> 4)?, take_word(&mut rest, lengths & 15)?);
        below.depth = below.depth.checked_sub(depths.try_into().ok()?)?;
        below.id = below.id.wrapping_sub(i64::from_wire(ids)?.cast_unsigned());
        *link = below;
    }
    reader.0 = rest;
    Some(())
}

#[inline(always)]
fn take_word(rest: &mut &[u8], length: usize) -> Option<u64> {
    let (word, used) = (rest.first_chunk().copied(), rest.split_off(..length)?);
    Some(match word {
        Some(word) => u64::from_le_bytes(word) & !u64::MAX.unbounded_shl(8 * length as u32),
        None => used.iter().rfold(0, |high, &byte| high << 8 | u64::from(byte)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::id::mix;

    #[test]
    fn a_packed_block_gives_every_node_the_ancestry_that_its_topology_does() {
        let (levels, mut outside) = (Levels { salt: 7 }, Ancestry::default());
        let (mut packed, mut unpacked) = (Vec::new(), Ancestry::default());
        for seed in 0..200 {
            let mut topology = Topology::starting_at(mix(seed) >> 2);
            topology.push_entry(&outside);
            for random in (0..seed).map(|node| mix(seed << 32 | node)) {
                match random % (3 + seed % 20) {
                    0 => topology.push_child(topology.ids().start + mix(random) % topology.len() as u64),
                    1 => topology.push_sibling(),
                    2 => {
                        outside.cross(mix(random) >> (1 + random % 63), levels);
                        if outside.trail.len() == 1 && seed % 3 == 0 {
                            outside.choose_anchor();
                        }
                        let mut entry = outside.clone();
                        if seed % 2 == 1 {
                            entry.thin();
                        }
                        topology.push_entry(&entry);
                    }
                    _ => topology.push_child(topology.ids().end - 1),
                }
            }
            let block = PackedBlock::of(&topology, &[]).unwrap();
            assert_eq!(block.ids(), topology.ids());
            for id in block.ids() {
                packed.clear();
                block.copy_ancestry(id, levels, &mut packed);
                assert_eq!(unpacked.unpack_over(&packed[..packed.len() - 1], levels), None);
                unpacked.unpack_over(&packed, levels).unwrap();
                assert_eq!(Some(&unpacked), topology.ancestry(id, levels).as_ref());
                assert_eq!(Ancestry::is_packed_thin(&packed), unpacked.is_thin);
            }

            // A join leaves tags on nodes that are no longer entries.
            let position = |id: NodeId| (id - topology.ids().start) as u32;
            let is_tagged = |id: &NodeId| topology.is_entry(*id) || mix(*id).is_multiple_of(5);
            let tag = |id| Tag { at: position(id), label: Default::default(), second: id as u32 };
            let tags: Vec<_> = topology.ids().filter(is_tagged).map(tag).collect();
            let block = PackedBlock::of(&topology, &tags).unwrap();
            for id in block.ids() {
                packed.clear();
                block.copy_ancestry(id, levels, &mut packed);
                unpacked.unpack_over(&packed, levels).unwrap();
                let stay: Vec<_> = topology.climb(id).unwrap().1.iter().collect();
                let (steps, &above) = (0..).zip(stay.iter().rev()).find(|(_, id)| is_tagged(id)).unwrap();
                let tag = Some(Tag { at: steps, ..tag(above) });
                assert_eq!(unpacked, Ancestry { tag, ..topology.ancestry(id, levels).unwrap() });
                assert_eq!(Ancestry::is_packed_thin(&packed), unpacked.is_thin);
            }
        }
    }
}
