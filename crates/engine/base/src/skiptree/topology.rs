//! The parents of one block of consecutive ids.
//!
//! A block is a list of **chains**, in each of which every node's parent is the id before it. A chain
//! forks from a node of the same block, or is an **entry** and stores its first node's ancestry.
//! Siblings that enter one after another share it.
//!
//! In a pruned tree a block may have **gaps**, whose nodes were removed. Lists of all its ids show those as roots.

use std::ops::Range;

use itertools::Itertools;
use rootline_protocol::NodeId;
use smallvec::SmallVec;

use super::{Ancestry, Levels, Link};
use crate::base::wire::{Reader, Writer, compress, decompress};

/// Ancestries are compressed if they take more than this for each node, and enough in all to be worth a call.
const COMPRESS_OVER_BYTES: usize = 8;
const LEAST_COMPRESSED_BYTES: usize = 2048;
/// The encoded origin of a gap: a fork from further back than any block reaches.
const GAP: u32 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Topology {
    ids: Range<NodeId>,
    chains: Vec<Chain>,
    /// Encoded ancestries, decoded only when a path passes through them.
    entries: Vec<u8>,
    /// Where the last of them starts.
    last_entry: u32,
    /// The ids in its gaps.
    removed: u32,
}

#[derive(Clone, Debug)]
struct Chain {
    start: u32,
    origin: Origin,
}

#[derive(Clone, Debug)]
enum Origin {
    Fork { parent: u32 },
    Entry(Range<u32>),
    Gap,
}

/// A piece of a path, from the root's side down, as runs of consecutive ids.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IdRuns(pub SmallVec<[Range<NodeId>; 2]>);

impl IdRuns {
    pub fn len(&self) -> u32 {
        self.0.iter().map(|run| (run.end - run.start) as u32).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().flat_map(Range::clone)
    }

    pub fn nth(&self, position: u32) -> Option<NodeId> {
        self.slice(position..position + 1).iter().next()
    }

    pub fn slice(&self, positions: Range<u32>) -> IdRuns {
        let (mut skip, mut take) = (u64::from(positions.start), positions.len() as u64);
        let mut sliced = IdRuns::default();
        for run in &self.0 {
            let start = run.end.min(run.start + skip);
            let end = run.end.min(start + take);
            skip -= start - run.start;
            take -= end - start;
            if start < end {
                sliced.0.push(start..end);
            }
        }
        sliced
    }
}

impl Topology {
    pub fn starting_at(first_id: NodeId) -> Self {
        Topology::with_capacity(first_id, 0, 0)
    }

    /// With room for so many chains, and bytes of their ancestries.
    pub fn with_capacity(first_id: NodeId, chains: usize, bytes: usize) -> Self {
        let (chains, entries) = (Vec::with_capacity(chains), Vec::with_capacity(bytes));
        Topology { ids: first_id..first_id, chains, entries, last_entry: 0, removed: 0 }
    }

    pub fn ids(&self) -> Range<NodeId> {
        self.ids.clone()
    }

    pub fn len(&self) -> usize {
        (self.ids.end - self.ids.start) as usize
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Without its gaps.
    pub fn nodes(&self) -> usize {
        self.len() - self.removed as usize
    }

    /// About its encoded size.
    pub fn byte_len(&self) -> usize {
        self.entries.len() + 3 * self.chains.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.capacity() + size_of::<Chain>() * self.chains.capacity()
    }

    /// Adds a node whose parent is in this block.
    pub fn push_child(&mut self, parent: NodeId) {
        if parent + 1 != self.ids.end {
            let origin = Origin::Fork { parent: (parent - self.ids.start) as u32 };
            self.chains.push(Chain { start: self.len() as u32, origin });
        }
        self.ids.end += 1;
    }

    /// Adds a root, or a node whose parent is in another block.
    pub fn push_entry(&mut self, ancestry: &Ancestry) {
        let start = self.entries.len() as u32;
        ancestry.encode(self.ids.start, &mut self.entries);
        let (earlier, new) = self.entries.split_at(start as usize);
        if earlier[self.last_entry as usize..] == *new {
            self.entries.truncate(start as usize);
        } else {
            self.last_entry = start;
        }
        self.push_sibling();
    }

    /// Adds a node with the ancestry of the last entry.
    pub fn push_sibling(&mut self) {
        let origin = Origin::Entry(self.last_entry..self.entries.len() as u32);
        self.chains.push(Chain { start: self.len() as u32, origin });
        self.ids.end += 1;
    }

    pub fn push_gap(&mut self, ids: usize) {
        self.chains.extend((ids > 0).then_some(Chain { start: self.len() as u32, origin: Origin::Gap }));
        self.ids.end += ids as u64;
        self.removed += ids as u32;
    }

    pub fn holds(&self, id: NodeId) -> bool {
        let chain = || &self.chains[self.chains.partition_point(|chain| self.first_of(chain) <= id) - 1];
        self.ids.contains(&id) && (self.removed == 0 || !matches!(chain().origin, Origin::Gap))
    }

    /// The positions between its gaps.
    pub fn held(&self) -> impl Iterator<Item = Range<usize>> {
        let gaps = self.chains.iter().enumerate().filter(|(_, chain)| matches!(chain.origin, Origin::Gap));
        let bounds =
            gaps.flat_map(|(at, gap)| [gap.start as usize, (self.chain_end(at) - self.ids.start) as usize]);
        itertools::chain!([0], bounds, [self.len()]).tuples().map(|(start, end)| start..end)
    }

    /// Adds the block that follows this one. Entries whose parent is now inside become forks.
    pub fn extend(&mut self, next: &Topology) -> Option<()> {
        let mut entry = Ancestry::default();
        for (index, chain) in next.chains.iter().enumerate() {
            match chain.origin {
                Origin::Fork { parent } => self.push_child(next.ids.start + u64::from(parent)),
                Origin::Gap => self.push_gap((next.chain_end(index) - self.ids.end) as usize),
                Origin::Entry(ref bytes) => {
                    entry.decode_over(next.ids.start, next.entry(bytes))?;
                    match entry.parent().filter(|parent| self.ids.contains(parent)) {
                        // A node whose ancestry is whole may be a base, so it never goes under a thin entry.
                        Some(parent) if entry.is_thin || !self.climb(parent)?.0.is_thin => {
                            self.push_child(parent)
                        }
                        _ => self.push_entry(&entry),
                    }
                }
            }
            self.ids.end = next.chain_end(index);
        }
        Some(())
    }

    /// Where each chain starts and, unless it is an entry, where its parent is. Only for trees that are open.
    pub fn chains(&self) -> impl ExactSizeIterator<Item = (u32, Option<u32>)> {
        let parent =
            |chain: &Chain| if let Origin::Fork { parent } = chain.origin { Some(parent) } else { None };
        self.chains.iter().map(move |chain| (chain.start, parent(chain)))
    }

    pub fn is_entry(&self, id: NodeId) -> bool {
        let chain = self.chains.binary_search_by_key(&id, |chain| self.first_of(chain));
        chain.is_ok_and(|at| matches!(self.chains[at].origin, Origin::Entry(_)))
    }

    /// The first node of each entry.
    pub fn entry_ids(&self) -> impl Iterator<Item = NodeId> {
        let entries = self.chains.iter().filter(|chain| matches!(chain.origin, Origin::Entry(_)));
        entries.map(|chain| self.first_of(chain))
    }

    /// Every node's parent. Here and below, `None` means that an entry is malformed.
    pub fn parents(&self) -> Option<Vec<Option<NodeId>>> {
        Some(self.places()?.into_iter().map(|(_, parent)| parent).collect())
    }

    /// For every node, how many ids before it its parent is, or 0 for an entry. It decodes no ancestry.
    pub fn steps(&self) -> Vec<u16> {
        let mut steps = vec![1; self.len()];
        for chain in &self.chains {
            steps[chain.start as usize] = match chain.origin {
                Origin::Fork { parent } => u16::try_from(chain.start - parent).unwrap_or(0),
                Origin::Entry(_) | Origin::Gap => 0,
            };
        }
        steps
    }

    /// The first node of each entry, and its parent.
    pub fn entry_parents(&self) -> impl Iterator<Item = Option<(NodeId, Option<NodeId>)>> {
        let entries = self.chains.iter().filter_map(|chain| match &chain.origin {
            Origin::Entry(bytes) => Some((self.first_of(chain), self.entry(bytes))),
            Origin::Fork { .. } | Origin::Gap => None,
        });
        entries.map(|(id, entry)| Some((id, Ancestry::decode_place(self.ids.start, entry)?.1)))
    }

    /// Its nodes that have this parent, in order.
    pub fn children(&self, parent: NodeId) -> Option<Vec<NodeId>> {
        if self.ids.contains(&parent) {
            let nodes = self.ids().zip(self.places()?);
            return Some(nodes.filter(|(_, place)| place.1 == Some(parent)).map(|(id, _)| id).collect());
        }
        let entries = self.entry_parents().filter(|entry| entry.is_none_or(|entry| entry.1 == Some(parent)));
        entries.map(|entry| Some(entry?.0)).collect()
    }

    /// Every node's depth, and its parent.
    pub fn places(&self) -> Option<Vec<(u32, Option<NodeId>)>> {
        let mut places = Vec::<(u32, _)>::with_capacity(self.len());
        for (index, chain) in self.chains.iter().enumerate() {
            let (depth, parent) = match &chain.origin {
                Origin::Fork { parent } => {
                    (places[*parent as usize].0 + 1, Some(self.ids.start + u64::from(*parent)))
                }
                Origin::Entry(bytes) => Ancestry::decode_place(self.ids.start, self.entry(bytes))?,
                Origin::Gap => {
                    places.resize((self.chain_end(index) - self.ids.start) as usize, (0, None));
                    continue;
                }
            };
            places.push((depth, parent));
            places.extend((depth + 1..).zip((self.first_of(chain)..self.chain_end(index) - 1).map(Some)));
        }
        Some(places)
    }

    /// The path's stay in this block: the ancestry of its entry, and the ids from there down to `id`.
    pub fn climb(&self, id: NodeId) -> Option<(Ancestry, IdRuns)> {
        let (entry, runs) = self.stay(id)?;
        Some((Ancestry::decode(self.ids.start, entry)?, runs))
    }

    /// Climbs from a link's node, and checks that the node is as deep as the link says.
    pub fn follow(&self, link: Link) -> Option<(Ancestry, IdRuns)> {
        self.climb(link.id).filter(|(entry, ids)| entry.depth + ids.len() == link.depth + 1)
    }

    pub fn ancestry(&self, id: NodeId, levels: Levels) -> Option<Ancestry> {
        let ((entry, runs), mut ancestry) = (self.stay(id)?, Ancestry::default());
        ancestry.decode_over(self.ids.start, entry)?;
        runs.0.into_iter().for_each(|run| ancestry.descend(run.start..run.end.min(id), levels));
        Some(ancestry)
    }

    pub fn depth(&self, id: NodeId) -> Option<u32> {
        self.climb(id).map(|(entry, runs)| entry.depth + runs.len() - 1)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.number(self.ids.start);
        if self.entries.len() <= LEAST_COMPRESSED_BYTES.max(COMPRESS_OVER_BYTES * self.len()) {
            return self.encode_chains(out);
        }
        let mut plain = Vec::with_capacity(self.byte_len() + 8);
        self.encode_chains(&mut plain);
        // Where the number of chains would be, which is never 0.
        out.push(0);
        out.field(&compress(&plain));
    }

    pub fn decode(reader: &mut Reader) -> Option<Self> {
        let first_id = reader.number()?;
        let Some(rest) = reader.0.strip_prefix(&[0]) else { return Self::decode_chains(first_id, reader) };
        reader.0 = rest;
        Self::decode_chains(first_id, &mut Reader(&decompress(reader.field()?)?))
    }

    /// As [`Self::climb`], with the entry still encoded.
    fn stay(&self, id: NodeId) -> Option<(&[u8], IdRuns)> {
        let mut runs = IdRuns::default();
        let mut offset = self.ids.contains(&id).then(|| (id - self.ids.start) as u32)?;
        loop {
            // Where each node is a chain, the search would be over hundreds, and mostly miss the CPU's cache.
            let own = self.chains.get(offset as usize).filter(|chain| chain.start == offset);
            let search = || &self.chains[self.chains.partition_point(|chain| chain.start <= offset) - 1];
            let chain = own.unwrap_or_else(search);
            runs.0.push(self.first_of(chain)..self.ids.start + u64::from(offset) + 1);
            match &chain.origin {
                Origin::Fork { parent } => offset = *parent,
                Origin::Gap => return None,
                Origin::Entry(bytes) => {
                    runs.0.reverse();
                    return Some((self.entry(bytes), runs));
                }
            }
        }
    }

    fn encode_chains(&self, out: &mut Vec<u8>) {
        out.number(self.chains.len());
        let mut written = 0;
        for (index, chain) in self.chains.iter().enumerate() {
            out.number(self.chain_end(index) - self.first_of(chain) - 1);
            out.number(match &chain.origin {
                Origin::Fork { parent } => (chain.start - parent - 1) << 1,
                Origin::Entry(bytes) => (bytes.end - std::mem::replace(&mut written, bytes.end)) << 1 | 1,
                Origin::Gap => GAP,
            });
        }
        out.extend_from_slice(&self.entries);
    }

    fn decode_chains(first_id: NodeId, reader: &mut Reader) -> Option<Self> {
        let count = reader.count().filter(|&count| count > 0)?;
        let (mut chains, mut nodes, mut entry) = (Vec::with_capacity(count), 0u32, 0..0u32);
        let mut removed = 0u32;
        for _ in 0..count {
            let (more_nodes, tagged): (u16, u32) = (reader.number()?, reader.number()?);
            let origin = if tagged == GAP {
                removed = removed.checked_add(u32::from(more_nodes) + 1)?;
                Origin::Gap
            } else if tagged & 1 == 0 {
                Origin::Fork { parent: nodes.checked_sub((tagged >> 1) + 1)? }
            } else {
                if tagged > 1 {
                    entry = entry.end..entry.end.checked_add(tagged >> 1)?;
                }
                Origin::Entry(entry.clone())
            };
            chains.push(Chain { start: nodes, origin });
            nodes = nodes.checked_add(u32::from(more_nodes) + 1)?;
        }
        let entries = reader.bytes(entry.end as usize)?.to_vec();
        Some(Topology {
            ids: first_id..first_id.checked_add(nodes.into())?,
            chains,
            entries,
            last_entry: entry.start,
            removed,
        })
    }

    fn first_of(&self, chain: &Chain) -> NodeId {
        self.ids.start + u64::from(chain.start)
    }

    fn chain_end(&self, index: usize) -> NodeId {
        self.chains.get(index + 1).map_or(self.ids.end, |next| self.first_of(next))
    }

    fn entry(&self, bytes: &Range<u32>) -> &[u8] {
        &self.entries[bytes.start as usize..bytes.end as usize]
    }
}
