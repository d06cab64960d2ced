//! An **excerpt** repeats all the nodes of one run file that have an event of one rare kind, with their ancestries.
//!
//! Such nodes are spread over most of the file's blocks, so without it a question about them would read most
//! heads. Every merge makes excerpts anew, and a reader that finds none, or a damaged one, reads the blocks.
//!
//! An excerpt is decoded in one piece, so a file's excerpts are bounded by their decoded bytes. Earlier versions
//! wrote them of any size, and readers pass over those that are too large.
//!
//! ```text
//! excerpt = frame(field(compressed((id, stamp, start of its ancestry)*)), field(compressed(ancestry*)), payloads)
//! ```
//!
//! Each number is stored less the one before. A node has its key, its events of all the rare kinds, and an ancestry relative to its id.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rootline_protocol::{Event, NodeId, Payloads};
use serde::{Deserialize, Serialize};

use super::block::Block;
use super::contents::{decode_body, split, unpack};
use super::file::Extent;
use super::keys::KeyList;
use super::stamps::Stamp;
use crate::base::wire::{Reader, Writer, compress, decompress, expanded_len, frame, unframe};
use crate::skiptree::Levels;

/// These keep a file's index small.
const MOST_EXCERPTS: usize = 32;
const MOST_NAME_BYTES: usize = 1024;
/// A kind may be this many times as large a share of the events' bytes as rare kinds may be of the nodes.
const SIZE_SLACK: usize = 4;
/// The most that a node takes beside its payload and its ancestry.
const NODE_BYTES: usize = 48;

/// A file's kinds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Excerpts {
    pub extents: Vec<(String, Extent)>,
    /// Those without an excerpt. `None` if they are many or not known.
    pub other_kinds: Option<Vec<String>>,
}

impl Excerpts {
    /// The excerpts that hold all the file's events of these kinds, if there are such.
    pub fn holding(&self, kinds: &BTreeSet<String>) -> Option<Vec<(String, Extent)>> {
        let held = self.extents.iter().filter(|(kind, _)| kinds.contains(kind)).cloned().collect_vec();
        let lacks_the_rest = |others: &Vec<String>| !others.iter().any(|kind| kinds.contains(kind));
        (held.len() == kinds.len() || self.other_kinds.as_ref().is_some_and(lacks_the_rest)).then_some(held)
    }

    pub fn memory_bytes(&self) -> usize {
        let names = self.extents.iter().map(|(kind, _)| kind).chain(self.other_kinds.iter().flatten());
        names.map(|kind| size_of::<(String, Extent)>() + kind.len()).sum()
    }
}

/// Nodes in id order. Each has its key, and its events of all the kinds that have an excerpt in the file.
#[derive(Debug, Default, PartialEq)]
pub struct Excerpt {
    pub ids: Vec<NodeId>,
    pub stamps: Vec<Stamp>,
    pub payloads: Payloads,
    /// Encoded, and where each starts.
    ancestries: Vec<u8>,
    starts: Vec<u32>,
}

impl Excerpt {
    /// Encoded near the node's id.
    pub fn ancestry(&self, node: usize) -> Option<&[u8]> {
        let end = self.starts.get(node + 1).map_or(self.ancestries.len(), |&end| end as usize);
        self.ancestries.get(self.starts[node] as usize..end)
    }

    /// No less than [`Self::decoded_bytes`] of its frame.
    fn memory_bytes(&self) -> usize {
        self.payloads.byte_len() + self.ancestries.len() + NODE_BYTES * self.ids.len()
    }

    /// What a verified frame expands to, without expanding it.
    pub fn decoded_bytes(frame: &[u8]) -> Option<usize> {
        let mut fields = Reader(frame.split_last_chunk::<{ size_of::<u32>() }>()?.0);
        let parts = [fields.field()?, fields.field()?, fields.0];
        parts.into_iter().map(expanded_len).sum::<Option<u64>>()?.try_into().ok()
    }

    pub fn encode(&self) -> Vec<u8> {
        let (mut numbers, mut before) = (Vec::new(), (0, Stamp::default(), 0));
        for ((&id, &stamp), &start) in self.ids.iter().zip(&self.stamps).zip(&self.starts) {
            numbers.number(id - before.0);
            stamp.encode(before.1, &mut numbers);
            numbers.number(start - before.2);
            before = (id, stamp, start);
        }
        let mut bytes = Vec::new();
        bytes.field(&compress(&numbers));
        bytes.field(&compress(&self.ancestries));
        bytes.extend(self.payloads.pack(0..self.ids.len()));
        frame(bytes)
    }

    pub fn decode(frame: &[u8]) -> Option<Self> {
        let mut fields = Reader(unframe(frame)?);
        let (numbers, ancestries) = (decompress(fields.field()?)?, decompress(fields.field()?)?);
        let mut excerpt = Excerpt { ancestries, payloads: unpack(fields.0)?, ..Excerpt::default() };
        let (mut numbers, mut id, mut stamp, mut start) = (Reader(&numbers), 0u64, Stamp::default(), 0u32);
        for _ in 0..excerpt.payloads.len() {
            id = id.checked_add(numbers.number()?)?;
            stamp = Stamp::decode(stamp, &mut numbers)?;
            start = start.checked_add(numbers.number()?)?;
            excerpt.ids.push(id);
            excerpt.stamps.push(stamp);
            excerpt.starts.push(start);
        }
        Some(excerpt)
    }
}

type ByKind = BTreeMap<String, Excerpt>;

/// The excerpts of a file's blocks, of at most `most_bytes` together, and the other kinds unless they are
/// many. `None` if a block is malformed.
pub fn excerpts_of(
    blocks: &[Block],
    share: usize,
    most_bytes: usize,
    levels: Levels,
) -> Option<(ByKind, Option<Vec<String>>)> {
    let (mut rare, mut others) = rare_kinds(blocks, share, most_bytes);
    loop {
        let mut excerpts = rare.iter().map(|_| Some(Excerpt::default())).collect_vec();
        extend_excerpts(&mut excerpts, blocks, &rare, most_bytes, levels)?;
        if excerpts.iter().all(Option::is_some) {
            let are_few = others.iter().map(|kind| kind.len() + 1).sum::<usize>() <= MOST_NAME_BYTES;
            let excerpts = rare.into_iter().zip(excerpts.into_iter().flatten()).collect();
            return Some((excerpts, are_few.then_some(others)));
        }
        // The rest hold events of the kinds that were given up, so they are made again.
        let mut excerpts = excerpts.into_iter();
        others.extend(rare.extract_if(.., |_| excerpts.next().flatten().is_none()));
    }
}

/// The rarest kinds, up to one event for every `share` nodes, and the others. No kind is rare that would have a
/// body of over `most_bytes` decoded.
fn rare_kinds(blocks: &[Block], share: usize, most_bytes: usize) -> (BTreeSet<String>, Vec<String>) {
    // The events of each kind, and the bytes of the bodies that must be decoded to get them.
    let mut kinds = BTreeMap::<&str, (u64, usize)>::new();
    let (mut nodes, mut bytes) = (0, 0);
    for head in blocks.iter().map(|block| &block.head) {
        (nodes, bytes) = (nodes + head.topology.len(), bytes + head.contents.bytes);
        for kind in head.contents.kinds() {
            let (events, bodies) = kinds.entry(kind.name).or_default();
            *events += kind.events;
            let body = if head.contents.bytes > most_bytes { usize::MAX } else { head.contents.bytes };
            *bodies = bodies.saturating_add(if kind.in_digest { 0 } else { body });
        }
    }
    let (mut events_left, mut bytes_left) = ((nodes / share) as u64, bytes / share * SIZE_SLACK);
    let (mut rare, mut others) = (BTreeSet::new(), Vec::new());
    for (kind, (events, bodies)) in kinds.into_iter().sorted_by_key(|&(_, (events, _))| events) {
        if rare.len() < MOST_EXCERPTS && events <= events_left && bodies <= bytes_left {
            (events_left, bytes_left) = (events_left - events, bytes_left - bodies);
            rare.insert(kind.to_owned());
        } else {
            others.push(kind.to_owned());
        }
    }
    (rare, others)
}

/// Adds blocks to the excerpts, of which there is one for each of `kinds`. While they pass `most_bytes` together,
/// it gives the largest up. `None` if a block is malformed.
pub fn extend_excerpts(
    excerpts: &mut [Option<Excerpt>],
    blocks: &[Block],
    kinds: &BTreeSet<String>,
    most_bytes: usize,
    levels: Levels,
) -> Option<()> {
    let names = kinds.iter().map(String::as_bytes).collect_vec();
    let position = |kind: &[u8]| names.iter().position(|name| *name == kind);
    for Block { head, body_frame, .. } in blocks {
        if !head.contents.kinds().any(|kind| kinds.contains(kind.name)) {
            continue;
        }
        let nodes = head.topology.len();
        let (keys, events) = split(body_frame)?;
        let keys = if let Some(keys) = keys { Some(KeyList::decode(keys, nodes)?) } else { None };
        let payloads = match head.contents.digest_has(Some(kinds)) {
            true => head.contents.digest(nodes)?,
            false => decode_body(events).filter(|payloads| payloads.len() == nodes)?,
        };
        for (positions, stamp) in head.stamps.iter(nodes, Stamp::default()) {
            for node in positions.filter(|&node| !payloads.get(node).as_bytes().is_empty()) {
                let (id, payload) = (head.ids().start + node as u64, payloads.get(node));
                for kind in payload.raw_events().filter_map(|event| position(event.kind)) {
                    if let Some(excerpt) = &mut excerpts[kind]
                        && excerpt.ids.last() != Some(&id)
                    {
                        excerpt.ids.push(id);
                        excerpt.stamps.push(stamp);
                        let key = keys.as_ref().map_or(payload.key(), |keys| keys.get(node));
                        let is_rare = |event: &Event| position(event.kind.as_bytes()).is_some();
                        excerpt.payloads.push(key, payload.events().filter(is_rare));
                        excerpt.starts.push(excerpt.ancestries.len() as u32);
                        head.topology.ancestry(id, levels)?.encode(id, &mut excerpt.ancestries);
                        give_up_largest(excerpts, most_bytes);
                    }
                }
            }
        }
    }
    Some(())
}

fn give_up_largest(excerpts: &mut [Option<Excerpt>], most_bytes: usize) {
    let bytes = |excerpt: &Option<Excerpt>| excerpt.as_ref().map_or(0, Excerpt::memory_bytes);
    while excerpts.iter().map(bytes).sum::<usize>() > most_bytes {
        excerpts.iter_mut().max_by_key(|excerpt| bytes(excerpt)).and_then(Option::take);
    }
}
