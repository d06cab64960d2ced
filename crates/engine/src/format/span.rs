//! A span's nodes: a copy of a range of one path, in path order, as frames that are read separately.
//!
//! Keys that lie apart have two: one with them all, and one with those of the nodes that have an event in the
//! digest. So a query for rare kinds reads about as many keys as it finds events.

use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

use bytes::Bytes;
use itertools::Itertools;
use rootline_protocol::{EventFilter, Format, Keys, NodeId, Payload, Payloads, Rows, reply};
use serde::{Deserialize, Serialize};

use super::contents::{Contents, decode_body, encode_body, without_keys};
use super::file::Extent;
use super::keys::{self, KeyList};
use crate::base::wire::{Reader, Writer, compress, decompress, frame, unframe};
use crate::skiptree::IdRuns;

/// The digest's keys are repeated only if they are at most one part in this many of all.
const DIGEST_KEYS_SHARE: usize = 4;

/// A span's frames, or their places. Those of keys are empty where there is no such frame.
#[derive(Clone, Copy, Default)]
pub struct Frames<T> {
    pub head: T,
    pub keys: KeyFrames<T>,
    pub body: T,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyFrames<T> {
    pub of_digest: T,
    pub all: T,
}

impl KeyFrames<Extent> {
    /// The least frame that has these keys, where a node matches by an event in the digest.
    pub fn holding(self, keys: Keys) -> Option<Extent> {
        let choices = match keys {
            Keys::All => &[self.all][..],
            Keys::Matching => &[self.of_digest, self.all],
            Keys::None => &[],
        };
        choices.iter().copied().find(|extent| extent.len > 0)
    }
}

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
    has_keys_within: OnceLock<bool>,
}

/// The frames for these rows, which follow `parent`.
pub fn encode(parent: Option<NodeId>, mut rows: Rows, is_arrow: bool) -> Frames<Vec<u8>> {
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
    let (contents, mut keys) = (Contents::of(&rows.payloads, 0..rows.len()), KeyFrames::default());
    contents.encode(&mut head);
    if contents.has_keys_apart() {
        keys = encode_keys(&rows.payloads, &contents, is_arrow);
        rows.payloads = without_keys(&rows.payloads, 0..rows.len());
    }
    let body = match is_arrow {
        true => frame(reply::encode_part(Format::Arrow, &rows).into()),
        false => encode_body(&rows.payloads, 0..rows.len()),
    };
    Frames { head: frame(head), keys, body }
}

fn encode_keys(payloads: &Payloads, contents: &Contents, is_arrow: bool) -> KeyFrames<Vec<u8>> {
    let digest = contents.digest(payloads.len()).expect("it was just encoded");
    let of_digest = || {
        let key =
            |(payload, rare): (_, Payload)| Payload::raw_key(payload).filter(|_| !rare.as_bytes().is_empty());
        payloads.iter().zip(digest.iter()).map(key)
    };
    let are_few =
        of_digest().flatten().map(<[u8]>::len).sum::<usize>() <= contents.key_bytes / DIGEST_KEYS_SHARE;
    KeyFrames {
        of_digest: if are_few { keys::encode(of_digest()) } else { Vec::new() },
        all: if is_arrow {
            keys::encode_arrow(payloads)
        } else {
            keys::encode(payloads.iter().map(Payload::raw_key))
        },
    }
}

impl SpanHead {
    pub fn decode(head: &[u8]) -> Option<Self> {
        let ((depth, parent, nodes, last_id, is_arrow, times), rest) =
            postcard::take_from_bytes(unframe(head)?).ok()?;
        let mut reader = Reader(rest);
        let (ids, contents) = (reader.field()?.into(), Contents::decode(&mut reader)?);
        Some(SpanHead {
            depth,
            parent,
            nodes,
            last_id,
            is_arrow,
            times,
            ids,
            contents,
            has_keys_within: OnceLock::new(),
        })
    }

    pub fn depths(&self) -> Range<u32> {
        self.depth..self.depth.saturating_add(self.nodes)
    }

    /// False if its kinds or its times rule out every event.
    pub fn may_match(&self, filter: &EventFilter) -> bool {
        let overlaps = |wanted: RangeInclusive<i64>| {
            self.times.is_some_and(|(first, last)| first <= *wanted.end() && *wanted.start() <= last)
        };
        filter.times().is_none_or(overlaps) && self.contents.has_any(filter.kinds.as_ref())
    }

    /// Whether the digest may lack an event that the filter keeps.
    pub fn needs_body(&self, filter: &EventFilter) -> bool {
        self.may_match(filter) && !self.contents.digest_has(filter.kinds.as_ref())
    }

    /// Whether the body has keys, which the digest then has too.
    pub fn has_keys_within(&self) -> bool {
        let has_none = |digest: Payloads| digest.iter().all(|payload| payload.key().is_none());
        let look = || !self.contents.digest(self.nodes as usize).is_some_and(has_none);
        !self.contents.has_keys_apart() && *self.has_keys_within.get_or_init(look)
    }

    /// What to ask of [`KeyFrames::holding`] for a reply that has this filter and these keys.
    pub fn needs_keys(&self, filter: &EventFilter, keys: Keys) -> Keys {
        match keys {
            _ if !self.contents.has_keys_apart() => Keys::None,
            Keys::Matching if !self.may_match(filter) => Keys::None,
            Keys::Matching if self.needs_body(filter) => Keys::All,
            keys => keys,
        }
    }

    /// About the memory of the payloads that are decoded for this filter and these keys.
    pub fn payload_bytes(&self, filter: &EventFilter, keys: Keys) -> usize {
        let contents = &self.contents;
        match self.needs_keys(filter, keys) {
            _ if self.needs_body(filter) => contents.bytes,
            Keys::None => contents.most_digest_bytes(),
            Keys::Matching | Keys::All => contents.most_digest_bytes() + contents.key_bytes,
        }
    }

    /// The same with the rest of the rows.
    pub fn decoded_bytes(&self, filter: &EventFilter, keys: Keys) -> usize {
        self.payload_bytes(filter, keys) + Rows::ROW_BYTES * self.nodes as usize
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

    /// Its nodes, from the body's frame, or without one from the digest. Keys that lie apart come from `keys`.
    pub fn rows(&self, body: Option<&Bytes>, keys: Option<&Bytes>) -> Option<Rows> {
        let mut rows = self.rows_as_stored(body)?;
        if let Some(keys) = keys {
            rows.payloads = KeyList::decode(keys, rows.len())?.add_to(&rows.payloads, 0..);
        }
        Some(rows)
    }

    fn rows_as_stored(&self, body: Option<&Bytes>) -> Option<Rows> {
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

    /// The verified frame of the body, or of all keys, as a part of an Arrow reply.
    pub fn arrow_part(&self, body: &Bytes) -> Option<Bytes> {
        let checksum = body.len().checked_sub(size_of::<u32>())?;
        self.is_arrow.then(|| body.slice(..checksum))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.ids.len() + self.contents.byte_len()
    }
}
