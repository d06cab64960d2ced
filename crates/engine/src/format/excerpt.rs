//! An **excerpt** repeats all the nodes of one run file that have an event of one rare kind, with their ancestries.
//!
//! Such nodes are spread over most of the file's blocks, so without it a question about them would read most
//! heads. Every merge makes excerpts anew, and a reader that finds none, or a damaged one, reads the blocks.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rootline_protocol::{Event, NodeId, Payloads};
use serde::{Deserialize, Serialize};

use super::block::Block;
use super::contents::{decode_body, pack, split, unpack};
use super::file::Extent;
use super::keys::KeyList;
use super::stamps::Stamp;
use crate::base::wire::{Reader, Writer, compress, decompress, frame, unframe};
use crate::skiptree::Levels;

/// These keep a file's index small.
const MOST_EXCERPTS: usize = 32;
const MOST_NAME_BYTES: usize = 1024;
/// A kind may be this many times as large a share of the events' bytes as rare kinds may be of the nodes.
const SIZE_SLACK: usize = 4;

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
        bytes.extend(pack(&self.payloads, 0..self.ids.len()));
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

/// The rarest kinds of a file's blocks, up to one event for every `share` nodes, and the others unless they are many.
pub fn rare_kinds(blocks: &[Block], share: usize) -> (BTreeSet<String>, Option<Vec<String>>) {
    // The events of each kind, and the bytes of the bodies that must be decoded to get them.
    let mut kinds = BTreeMap::<&str, (u64, usize)>::new();
    let (mut nodes, mut bytes) = (0, 0);
    for head in blocks.iter().map(|block| &block.head) {
        (nodes, bytes) = (nodes + head.topology.len(), bytes + head.contents.bytes);
        for kind in head.contents.kinds() {
            let (events, bodies) = kinds.entry(kind.name).or_default();
            *events += kind.events;
            *bodies += if kind.in_digest { 0 } else { head.contents.bytes };
        }
    }
    let (mut events_left, mut bytes_left) = ((nodes / share) as u64, bytes / share * SIZE_SLACK);
    let (mut rare, mut others) = (BTreeSet::new(), Vec::new());
    for (kind, (events, bodies)) in kinds.into_iter().sorted_by_key(|&(_, (events, _))| events) {
        if rare.len() < MOST_EXCERPTS && events <= events_left && bodies <= bytes_left {
            (events_left, bytes_left) = (events_left - events, bytes_left - bodies);
            rare.insert(kind.to_owned());
        } else {
            others.push(kind);
        }
    }
    let are_few = others.iter().map(|kind| kind.len() + 1).sum::<usize>() <= MOST_NAME_BYTES;
    (rare, are_few.then(|| others.into_iter().map(str::to_owned).collect()))
}

/// Adds blocks to the excerpts, of which there is one for each of `kinds`. `None` if a block is malformed.
pub fn extend_excerpts(
    mut excerpts: Vec<Excerpt>,
    blocks: &[Block],
    kinds: &BTreeSet<String>,
    levels: Levels,
) -> Option<Vec<Excerpt>> {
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
                    let excerpt = &mut excerpts[kind];
                    if excerpt.ids.last() != Some(&id) {
                        excerpt.ids.push(id);
                        excerpt.stamps.push(stamp);
                        let key = keys.as_ref().map_or(payload.key(), |keys| keys.get(node));
                        let is_rare = |event: &Event| position(event.kind.as_bytes()).is_some();
                        excerpt.payloads.push(key, payload.events().filter(is_rare));
                        excerpt.starts.push(excerpt.ancestries.len() as u32);
                        head.topology.ancestry(id, levels)?.encode(id, &mut excerpt.ancestries);
                    }
                }
            }
        }
    }
    Some(excerpts)
}
