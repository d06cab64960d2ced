//! A span's nodes: a copy of a range of one path, in path order, as a head and a body that are read separately.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use itertools::Itertools;
use rootline_protocol::{EventFilter, Format, NodeId, Payload, Rows, reply};

use super::contents::{Contents, decode_body, encode_body};
use crate::base::wire::{Reader, Writer, compress, decompress, frame, unframe};
use crate::skiptree::IdRuns;

#[derive(Clone, Debug)]
pub struct SpanHead {
    /// Of its first node.
    pub depth: u32,
    pub parent: Option<NodeId>,
    nodes: u32,
    last_id: NodeId,
    /// The body is an Arrow message, so a reply with all events sends it as it is stored.
    pub is_arrow: bool,
    /// The least and the greatest time of its events.
    times: Option<(i64, i64)>,
    ids: Box<[u8]>,
    pub contents: Contents,
}

/// The frames of the head and the body for these rows, which follow `parent`.
pub fn encode(parent: Option<NodeId>, rows: &Rows, is_arrow: bool) -> [Vec<u8>; 2] {
    let (mut ids, mut previous_end) = (Vec::new(), 0u64);
    for run in rows.ids.chunk_by(|id, next| id.wrapping_add(1) == *next) {
        ids.number(run[0].wrapping_sub(previous_end) as i64);
        ids.number(run.len());
        previous_end = run[0] + run.len() as u64;
    }
    let events = rows.payloads.iter().flat_map(Payload::raw_events);
    let times = events.filter_map(|event| event.time).minmax().into_option();
    let fields = (rows.depths[0], parent, rows.len() as u32, rows.ids[rows.len() - 1], is_arrow, times);
    let mut head = postcard::to_stdvec(&fields).expect("numbers are plain data");
    head.field(&compress(&ids));
    Contents::of(&rows.payloads, 0..rows.len()).encode(&mut head);
    let body = match is_arrow {
        true => frame(reply::encode_part(Format::Arrow, rows).into()),
        false => encode_body(&rows.payloads, 0..rows.len()),
    };
    [frame(head), body]
}

impl SpanHead {
    pub fn decode(head: &[u8]) -> Option<Self> {
        let ((depth, parent, nodes, last_id, is_arrow, times), rest) =
            postcard::take_from_bytes(unframe(head)?).ok()?;
        let mut reader = Reader(rest);
        let (ids, contents) = (reader.field()?.into(), Contents::decode(&mut reader)?);
        Some(SpanHead { depth, parent, nodes, last_id, is_arrow, times, ids, contents })
    }

    pub fn depths(&self) -> Range<u32> {
        self.depth..self.depth.saturating_add(self.nodes)
    }

    /// False if its kinds or its times rule out every event.
    pub fn may_match(&self, filter: &EventFilter) -> bool {
        let is_wanted = |kind: &str| filter.kinds.as_ref().is_none_or(|kinds| kinds.contains(kind));
        let overlaps = |wanted: RangeInclusive<i64>| {
            self.times.is_some_and(|(first, last)| first <= *wanted.end() && *wanted.start() <= last)
        };
        filter.times().is_none_or(overlaps) && self.contents.kinds().any(|kind| is_wanted(kind.name))
    }

    /// Whether the digest may lack an event that the filter keeps.
    pub fn needs_body(&self, filter: &EventFilter) -> bool {
        self.may_match(filter) && !self.contents.digest_has(filter.kinds.as_ref())
    }

    /// About the memory of the rows that are decoded for this filter.
    pub fn decoded_bytes(&self, filter: &EventFilter) -> usize {
        let events =
            if self.needs_body(filter) { self.contents.bytes } else { self.contents.most_digest_bytes() };
        events + Rows::ROW_BYTES * self.nodes as usize
    }

    /// Also knows the parent of the first node.
    pub fn id_at(&self, depth: u32) -> Option<NodeId> {
        match (depth + 1).checked_sub(self.depth)? {
            0 => self.parent,
            nodes if nodes == self.nodes => Some(self.last_id),
            nodes => self.ids()?.nth(nodes - 1),
        }
    }

    pub fn ids(&self) -> Option<IdRuns> {
        let plain = decompress(&self.ids)?;
        let (mut reader, mut ids, mut previous_end) = (Reader(&plain), IdRuns::default(), 0u64);
        while !reader.0.is_empty() {
            let start = previous_end.wrapping_add_signed(reader.number()?);
            previous_end = start.checked_add(reader.number::<u32>()?.into())?;
            ids.0.push(start..previous_end);
        }
        (ids.len() == self.nodes).then_some(ids)
    }

    /// Its nodes, from the body's frame, or without one from the digest.
    pub fn rows(&self, body: Option<&Bytes>) -> Option<Rows> {
        let nodes = self.nodes as usize;
        let payloads = match body {
            Some(body) if self.is_arrow => {
                return reply::decode_arrow_part(self.arrow_part(body)?)
                    .ok()
                    .filter(|rows| rows.len() == nodes);
            }
            Some(body) => decode_body(body).filter(|payloads| payloads.len() == nodes)?,
            None => self.contents.digest(nodes)?,
        };
        let mut ids = Vec::with_capacity(nodes);
        self.ids()?.0.into_iter().for_each(|run| ids.extend(run));
        Some(Rows { depths: self.depths().collect(), ids, payloads, ..Rows::default() })
    }

    /// The verified frame of the body as a part of an Arrow reply.
    pub fn arrow_part(&self, body: &Bytes) -> Option<Bytes> {
        let checksum = body.len().checked_sub(size_of::<u32>())?;
        self.is_arrow.then(|| body.slice(..checksum))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.ids.len() + self.contents.byte_len()
    }
}
