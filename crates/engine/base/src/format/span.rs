//! A span's nodes: a copy of a range of one path, in path order, as frames that are read separately.
//!
//! Keys that lie apart have two: one with them all, and one with those of the nodes that have an event in the
//! digest. So a query for rare kinds reads about as many keys as it finds events.
//!
//! A long copy is stored as the columns of an Arrow reply, which is then sent without decoding it. Its ids and the digest's
//! events lie with its keys. Its body has all the events, and then each common kind once more by itself.
//!
//! ```text
//! head  = frame(postcard(first depth, parent, nodes, last id, layout, least and greatest time), field(ids), contents, kinds)
//! kinds = (field(name), start of its frame in the body, length)*
//! ids   = compressed((signed distance from the end of the run before, length) for each run of consecutive ids)
//! ```
//!
//! A copy has one of four layouts. Each message is an Arrow IPC record batch with ZSTD buffers, and with some of the columns of a path's reply.
//!
//! | layout | used for | body | keys that lie apart |
//! |---|---|---|---|
//! | 0 | short copies | a block's `events` | a block's `keys` |
//! | 1 | long copies of formats 3 to 7 | frame(message with all columns) | frame(message whose other columns are blank) |
//! | 2 | level 14, and copies with 5,462 nodes or 100 times as many bytes | frame(frame(message with `events`), kind*) | frame(message with `depth`, `id` and `key`) |
//! | 3 | the same, if their keys lie apart | as in 2 | frame(message with all columns, whose `events` are the digest's) |
//!
//! A **kind** is a frame around a message with the events of one kind only. Up to eight of the largest kinds that the digest leaves out have one, unless the
//! copy has no other kind, its tree is pruned, or their events average over 4 KiB. Keys that do not lie apart are in the digest. The **digest's keys** repeat
//! those of the nodes with an event in the digest, if that is at most a quarter of their bytes. A row has the extents of both frames of keys, in the head's file.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use itertools::Itertools;
use rootline_protocol::reply::{Columns, Group};
use rootline_protocol::{EventFilter, Format, Keys, NodeId, Payload, Payloads, Rows};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::contents::{Contents, decode_body, encode_body, without_keys};
use super::file::Extent;
use super::keys::{self, KeyList};
use crate::base::wire::{Reader, Writer, compress, decompress, frame, unframe};
use crate::skiptree::IdRuns;

/// The digest's keys are repeated only if they are at most one part in this many of all.
const DIGEST_KEYS_SHARE: usize = 4;
/// So many of the largest kinds that the digest leaves out get a frame of their own...
const KIND_FRAMES: usize = 8;
/// ...unless their events are larger than this on average. Those are not worth storing twice.
const LARGE_EVENT_BYTES: u64 = 4 << 10;
const CHECKSUM_BYTES: u32 = 4;

/// How a copy's body and its keys are stored.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Layout {
    /// As in a block.
    Rows,
    /// Each as a whole part of an Arrow reply. Formats 3 to 7 wrote it.
    Parts,
    Columns,
    /// The same, with the digest's events beside the keys.
    ColumnsWithDigest,
}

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
    layout: Layout,
    /// The least and the greatest time of its events.
    times: Option<(i64, i64)>,
    ids: Box<[u8]>,
    pub contents: Contents,
    /// Where each kind that has a frame is in the body.
    kind_frames: Vec<(String, Extent)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Rows,
    Columns,
    /// With each common kind once more.
    ColumnsAndKinds,
}

/// The frames for these rows, which follow `parent`.
pub fn encode(parent: Option<NodeId>, rows: Rows, form: Form) -> Frames<Vec<u8>> {
    let is_arrow = form != Form::Rows;
    let (mut ids, mut previous_end) = (Vec::new(), 0u64);
    for run in rows.ids.chunk_by(|id, next| id.wrapping_add(1) == *next) {
        ids.number(run[0].wrapping_sub(previous_end) as i64);
        ids.number(run.len());
        previous_end = run[0] + run.len() as u64;
    }
    let events = rows.payloads.iter().flat_map(Payload::raw_events);
    let times = events.filter_map(|event| event.time).minmax().into_option();
    let (contents, mut keys) = (Contents::of(&rows.payloads, 0..rows.len()), KeyFrames::default());
    let layout = match (is_arrow, contents.has_keys_apart()) {
        (false, _) => Layout::Rows,
        (true, false) => Layout::Columns,
        (true, true) => Layout::ColumnsWithDigest,
    };
    let fields = (rows.depths[0], parent, rows.len() as u32, rows.ids[rows.len() - 1], layout, times);
    let mut head = postcard::to_stdvec(&fields).expect("numbers are plain data");
    head.field(&compress(&ids));
    contents.encode(&mut head);
    if contents.has_keys_apart() {
        keys = encode_keys(&rows, &contents, is_arrow);
    }
    let all = 0..rows.len();
    let body = match layout {
        Layout::Rows if contents.has_keys_apart() => {
            encode_body(&without_keys(&rows.payloads, all.clone()), all)
        }
        Layout::Rows => encode_body(&rows.payloads, all),
        _ => encode_columns(&rows, &contents, form, &mut head),
    };
    Frames { head: frame(head), keys, body }
}

/// The body. The places of its kinds' frames end the `head`.
fn encode_columns(rows: &Rows, contents: &Contents, form: Form, head: &mut Vec<u8>) -> Vec<u8> {
    let events =
        |rows: &Rows| frame(Columns::join(&[&Columns::encode(Format::Arrow, Group::Events, rows)]).concat());
    let mut body = events(rows);
    let repeats_kinds = form == Form::ColumnsAndKinds && contents.kinds().nth(1).is_some();
    for kind in contents.kinds().filter(|kind| !kind.in_digest && repeats_kinds).tail(KIND_FRAMES) {
        let mut own =
            Rows { payloads: Payloads::with_capacity(rows.len(), contents.bytes), ..Rows::default() };
        for payload in rows.payloads.iter() {
            own.payloads.push_narrowed(payload, Keys::None, |event| event.kind == kind.name.as_bytes());
        }
        if own.payloads.byte_len() as u64 <= LARGE_EVENT_BYTES * kind.events {
            let own = events(&own);
            head.field(kind.name.as_bytes());
            head.number(body.len());
            head.number(own.len());
            body.extend(own);
        }
    }
    frame(body)
}

fn encode_keys(rows: &Rows, contents: &Contents, is_arrow: bool) -> KeyFrames<Vec<u8>> {
    let payloads = &rows.payloads;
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
            keys::encode_arrow(rows, digest)
        } else {
            keys::encode(payloads.iter().map(Payload::raw_key))
        },
    }
}

fn keeps_whole_kinds(filter: &EventFilter) -> bool {
    matches!(
        filter,
        EventFilter {
            kinds: _,
            contains: None,
            not_contains: None,
            regex: None,
            from_time: None,
            to_time: None
        }
    )
}

impl SpanHead {
    pub fn decode(head: &[u8]) -> Option<Self> {
        let ((depth, parent, nodes, last_id, layout, times), rest) =
            postcard::take_from_bytes(unframe(head)?).ok()?;
        let mut reader = Reader(rest);
        let (ids, contents) = (reader.field()?.into(), Contents::decode(&mut reader)?);
        let mut kind_frames = Vec::new();
        while !reader.0.is_empty() {
            let kind = str::from_utf8(reader.field()?).ok()?.into();
            kind_frames.push((kind, Extent { start: reader.number()?, len: reader.number()? }));
        }
        Some(SpanHead { depth, parent, nodes, last_id, layout, times, ids, contents, kind_frames })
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

    /// Whether the events that the filter keeps can be cut out of the frame of all keys.
    pub fn stores_with_keys(&self, filter: &EventFilter) -> bool {
        let is_kept = |name| filter.kinds.as_ref().is_none_or(|kinds| kinds.contains(name));
        self.layout == Layout::ColumnsWithDigest
            && keeps_whole_kinds(filter)
            // guard digest-as-stored: `== is_kept(kind.name)` -> `>= is_kept(kind.name)`
            && self.contents.kinds().all(|kind| kind.in_digest == is_kept(kind.name))
    }

    /// Whether that group of a reply can be cut out of a frame: ids and keys out of that of all keys, and events out
    /// of [`Self::events_in`].
    pub fn stores(&self, group: Group, filter: &EventFilter) -> bool {
        let keeps_all =
            || self.contents.kinds_among(filter.kinds.as_ref()).count() == self.contents.kinds().count();
        match group {
            _ if self.layout == Layout::Rows => false,
            Group::Ids => self.layout != Layout::Parts && self.contents.has_keys_apart(),
            Group::Keys => self.contents.has_keys_apart(),
            Group::Events => {
                keeps_whole_kinds(filter)
                    && self.may_match(filter)
                    && (self.kind_frame(filter).is_some() || keeps_all())
            }
        }
    }

    /// The least frame with all the events that the filter keeps, in a body that lies here.
    pub fn events_in(&self, body: Extent, filter: &EventFilter) -> Extent {
        let all = || match (self.layout, self.kind_frames.first()) {
            (Layout::Rows | Layout::Parts, _) => Extent::first(body.len),
            (_, Some((_, first))) => Extent::first(first.start),
            (_, None) => Extent::first(body.len.saturating_sub(CHECKSUM_BYTES)),
        };
        let Extent { start, len } = self.kind_frame(filter).unwrap_or_else(all);
        Extent { start: body.start.saturating_add(start), len }
    }

    fn kind_frame(&self, filter: &EventFilter) -> Option<Extent> {
        let only = self.contents.kinds_among(filter.kinds.as_ref()).exactly_one().ok()?;
        self.kind_frames.iter().find(|(kind, _)| kind == only.name).map(|(_, extent)| *extent)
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

    /// Its nodes, from the frame that [`Self::events_in`] names, or without one from the digest. Events that the filter
    /// does not keep may be left out. Keys that lie apart come from `keys`.
    pub fn rows(&self, filter: &EventFilter, events: Option<&Bytes>, keys: Option<&Bytes>) -> Option<Rows> {
        let nodes = self.nodes as usize;
        let mut payloads = match events {
            None => self.contents.digest(nodes)?,
            Some(events) if self.layout == Layout::Rows => decode_body(events)?,
            Some(events) => self.payloads_of_columns(filter, events)?,
        };
        (payloads.len() == nodes).then_some(())?;
        if let Some(keys) = keys {
            payloads = KeyList::decode(keys, nodes)?.add_to(&payloads, 0..);
        }
        let mut ids = Vec::with_capacity(nodes);
        self.ids()?.0.into_iter().for_each(|run| ids.extend(run));
        Some(Rows { depths: self.depths().collect(), ids, payloads, ..Rows::default() })
    }

    /// The same with all events, from the whole body.
    pub fn all_rows(&self, body: &Bytes, keys: Option<&Bytes>) -> Option<Rows> {
        let all = &EventFilter::default();
        self.rows(all, Some(&self.events_in(Extent::first(body.len() as u32), all).within(body, 0)?), keys)
    }

    /// Keys that do not lie apart are in the digest.
    fn payloads_of_columns(&self, filter: &EventFilter, events: &Bytes) -> Option<Payloads> {
        let kinds =
            filter.kinds.as_ref().map(|kinds| FxHashSet::from_iter(kinds.iter().map(String::as_bytes)));
        let keeps = |kind: &[u8]| kinds.as_ref().is_none_or(|kinds| kinds.contains(kind));
        let events = self.columns(events, Group::Events)?.events(keeps)?;
        if self.contents.has_keys_apart() {
            return Some(events);
        }
        let digest = self.contents.digest(events.len())?;
        let mut keyed = Payloads::with_capacity(events.len(), events.byte_len() + digest.byte_len());
        digest.iter().zip(events.iter()).for_each(|(rare, events)| keyed.push_with_key(rare.key(), events));
        Some(keyed)
    }

    /// A group that it [`Self::stores`], out of its verified frame.
    pub fn columns(&self, frame: &Bytes, group: Group) -> Option<Columns> {
        let message = frame.slice(..frame.len().checked_sub(CHECKSUM_BYTES as usize)?);
        Columns::of(message, group).filter(|columns| columns.rows() == self.nodes as usize)
    }

    /// Whether what it stores twice agrees with [`Self::all_rows`]: its ids, its digest, and the kinds that have a frame.
    pub fn repeats(&self, all: &Rows, body: &Bytes, keys: Option<&Bytes>) -> bool {
        let repeats_kind = |(kind, extent): &(String, Extent)| {
            let mut own = Payloads::default();
            for payload in all.payloads.iter() {
                own.push_narrowed(payload, Keys::None, |event| event.kind == kind.as_bytes());
            }
            let frame = extent.within(body, 0).filter(|frame| unframe(frame).is_some());
            frame.and_then(|frame| self.columns(&frame, Group::Events)?.events(|_| true)) == Some(own)
        };
        let ids = || self.columns(keys?, Group::Ids)?.ids();
        let repeats_ids = || ids().is_some_and(|(depths, ids)| depths == all.depths && ids == all.ids);
        let digest = || self.columns(keys?, Group::Events)?.events(|_| true);
        self.kind_frames.iter().all(repeats_kind)
            && (self.layout != Layout::ColumnsWithDigest || digest() == self.contents.digest(all.len()))
            && (!self.stores(Group::Ids, &EventFilter::default()) || repeats_ids())
    }

    pub fn memory_bytes(&self) -> usize {
        let kind_frames = self.kind_frames.iter().map(|frame| size_of_val(frame) + frame.0.len());
        size_of::<Self>() + self.ids.len() + self.contents.byte_len() + kind_frames.sum::<usize>()
    }
}
