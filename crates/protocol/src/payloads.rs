//! The keys and events of many nodes in one buffer, so that moving, hashing or comparing a node is
//! one operation on a slice and nothing is allocated for each node.
//!
//! A payload is empty for a node with no key and no events. Otherwise, with LEB128 numbers:
//!
//! ```text
//! payload = (key length + 1, or 0 for no key) key event*
//! event   = (kind length: 1 byte) kind (body length * 2 + has time) [zigzag time] body
//! ```
//!
//! Stored blocks hold these bytes, so the encoding is part of the stored format.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Keys;
use crate::compression::{compress, decompress};
use crate::varint::{number_bytes, put_number, take_number};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event<'a> {
    pub kind: &'a str,
    pub time: Option<i64>,
    pub body: &'a [u8],
}

/// An event that is only being sorted or moved, so its kind is not checked for being text.
#[derive(Clone, Copy, Debug)]
pub struct RawEvent<'a> {
    pub kind: &'a [u8],
    pub time: Option<i64>,
    pub body: &'a [u8],
    encoded: &'a [u8],
}

/// One node's key and events. Two payloads are equal exactly when their bytes are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Payload<'a>(&'a [u8]);

impl<'a> Payload<'a> {
    /// `None` if the bytes are malformed.
    pub fn from_bytes(bytes: &'a [u8]) -> Option<Self> {
        Some(Payload(bytes)).filter(|payload| payload.is_well_formed())
    }

    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn key(self) -> Option<&'a str> {
        str::from_utf8(self.raw_key()?).ok()
    }

    /// For a key that is only being hashed or moved, and so is not checked for being text.
    #[inline]
    pub fn raw_key(self) -> Option<&'a [u8]> {
        take_key(&mut { self.0 })?
    }

    #[inline]
    pub fn events(self) -> impl Iterator<Item = Event<'a>> + Clone {
        self.raw_events().map_while(|RawEvent { kind, time, body, .. }| {
            Some(Event { kind: str::from_utf8(kind).ok()?, time, body })
        })
    }

    #[inline]
    pub fn raw_events(self) -> impl Iterator<Item = RawEvent<'a>> + Clone {
        let mut rest = self.0;
        take_key(&mut rest);
        std::iter::from_fn(move || take_event(&mut rest))
    }

    fn is_well_formed(self) -> bool {
        let mut rest = self.0;
        let mut valid = rest.is_empty() || take_key(&mut rest).is_some_and(|key| key.is_none_or(is_text));
        while valid && !rest.is_empty() {
            valid = take_event(&mut rest).is_some_and(|event| is_text(event.kind));
        }
        valid
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payloads {
    ends: Vec<u32>,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl Payloads {
    pub fn with_capacity(nodes: usize, bytes: usize) -> Self {
        Payloads { ends: Vec::with_capacity(nodes), bytes: Vec::with_capacity(bytes) }
    }

    pub(crate) fn reserve(&mut self, nodes: usize, bytes: usize) {
        self.ends.reserve(nodes);
        self.bytes.reserve(bytes);
    }

    /// Adopts payloads that end at `ends` in `bytes`; `None` if any is malformed.
    pub fn from_encoded(ends: Vec<u32>, bytes: Vec<u8>) -> Option<Self> {
        let covers = ends.is_sorted() && ends.last().map_or(0, |&end| end as usize) == bytes.len();
        let payloads = Payloads { ends, bytes };
        (covers && payloads.iter().all(Payload::is_well_formed)).then_some(payloads)
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// The encoded bytes of these nodes.
    #[inline]
    pub fn bytes_of(&self, nodes: Range<usize>) -> &[u8] {
        &self.bytes[self.start(nodes.start)..self.start(nodes.end)]
    }

    pub fn byte_len(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn get(&self, node: usize) -> Payload<'_> {
        Payload(self.bytes_of(node..node + 1))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Payload<'_>> + Clone {
        (0..self.len()).map(|node| self.get(node))
    }

    /// Adds a node.
    ///
    /// # Panics
    /// If a kind is longer than [`crate::limits::KIND_BYTES`], or the buffer passes 4 GiB.
    pub fn push<'a>(&mut self, key: Option<&str>, events: impl IntoIterator<Item = Event<'a>>) {
        let events = events.into_iter().map(|event| (event.kind.as_bytes(), event.time, event.body));
        self.push_raw(key.map(str::as_bytes), events);
    }

    /// The same from each event's kind, time and body. The key and the kinds must be text.
    #[inline]
    pub(crate) fn push_raw<'a>(
        &mut self,
        key: Option<&[u8]>,
        events: impl Iterator<Item = (&'a [u8], Option<i64>, &'a [u8])>,
    ) {
        let start = self.bytes.len();
        put_key(&mut self.bytes, key);
        events.for_each(|(kind, time, body)| put_event(&mut self.bytes, kind, time, body));
        if key.is_none() && self.bytes.len() == start + 1 {
            self.bytes.pop();
        }
        self.end_node();
    }

    /// Makes each node the last of a run of that length, whose other nodes have no key and no events.
    pub(crate) fn at_ends_of_runs(self, lengths: &[u32]) -> Payloads {
        let nodes = lengths.iter().map(|&length| length as usize).sum();
        if nodes == self.len() {
            return self;
        }
        let mut ends = Vec::with_capacity(nodes);
        for (node, &length) in lengths.iter().enumerate() {
            ends.extend(std::iter::repeat_n(self.start(node) as u32, length as usize - 1));
            ends.push(self.ends[node]);
        }
        Payloads { ends, ..self }
    }

    /// Adds a node whose events were written by [`put_event`].
    #[inline]
    pub(crate) fn push_encoded(&mut self, key: Option<&[u8]>, events: &[u8]) {
        if key.is_some() || !events.is_empty() {
            put_key(&mut self.bytes, key);
        }
        self.bytes.extend_from_slice(events);
        self.end_node();
    }

    /// Adds nodes with no key and no events.
    pub fn push_empty(&mut self, nodes: usize) {
        self.ends.resize(self.ends.len() + nodes, self.ends.last().copied().unwrap_or(0));
    }

    /// Adds a copy of another node.
    #[inline]
    pub fn push_payload(&mut self, payload: Payload<'_>) {
        self.bytes.extend_from_slice(payload.0);
        self.end_node();
    }

    /// Adds a copy of another node's events, under this key.
    #[inline]
    pub fn push_with_key(&mut self, key: Option<&str>, payload: Payload<'_>) {
        let mut events = payload.0;
        take_key(&mut events);
        self.push_encoded(key.map(str::as_bytes), events);
    }

    /// Adds a copy of another node with its key, and only the events that `keep` accepts.
    #[inline]
    pub fn push_filtered(&mut self, payload: Payload<'_>, keep: impl FnMut(&RawEvent) -> bool) {
        self.push_narrowed(payload, Keys::All, keep);
    }

    /// The same, with its key only if `keys` says so.
    #[inline]
    pub fn push_narrowed(
        &mut self,
        payload: Payload<'_>,
        keys: Keys,
        mut keep: impl FnMut(&RawEvent) -> bool,
    ) {
        let (mut events, start) = (payload.0, self.bytes.len());
        let has_key = take_key(&mut events).flatten().is_some();
        match keys {
            Keys::None => put_key(&mut self.bytes, None),
            _ => self.bytes.extend_from_slice(&payload.0[..payload.0.len() - events.len()]),
        }
        let key_end = self.bytes.len();
        while let Some(event) = take_event(&mut events) {
            if keep(&event) {
                self.bytes.extend_from_slice(event.encoded);
            }
        }
        if !(has_key && keys == Keys::All) && self.bytes.len() == key_end {
            self.bytes.truncate(start);
        }
        self.end_node();
    }

    pub fn truncate(&mut self, nodes: usize) {
        self.ends.truncate(nodes);
        self.bytes.truncate(self.start(self.len()));
    }

    pub fn extend_from(&mut self, other: &Payloads, nodes: Range<usize>) {
        let (theirs, ours) = (other.start(nodes.start) as u32, self.bytes.len() as u32);
        self.bytes.extend_from_slice(other.bytes_of(nodes.clone()));
        assert!(u32::try_from(self.bytes.len()).is_ok(), "payloads pass 4 GiB");
        self.ends.extend(other.ends[nodes].iter().map(|end| end - theirs + ours));
    }

    /// Compresses these nodes' payloads, then each one's length, then the payloads' total length in four bytes.
    pub fn pack(&self, nodes: Range<usize>) -> Vec<u8> {
        self.pack_each(nodes, |payload, plain| plain.extend_from_slice(payload.0))
    }

    /// The same without their keys.
    pub fn pack_events(&self, nodes: Range<usize>) -> Vec<u8> {
        self.pack_each(nodes, |Payload(mut events), plain| {
            take_key(&mut events);
            if !events.is_empty() {
                put_key(plain, None);
                plain.extend_from_slice(events);
            }
        })
    }

    fn pack_each(&self, nodes: Range<usize>, put: impl Fn(Payload, &mut Vec<u8>)) -> Vec<u8> {
        let mut plain = Vec::with_capacity(self.bytes_of(nodes.clone()).len() + 2 * nodes.len() + 4);
        let mut lengths = Vec::with_capacity(2 * nodes.len() + 8);
        for node in nodes {
            let start = plain.len();
            put(self.get(node), &mut plain);
            put_number(&mut lengths, plain.len() - start);
        }
        lengths.extend((plain.len() as u32).to_le_bytes());
        plain.extend_from_slice(&lengths);
        compress(&plain)
    }

    /// Where each packed payload ends, and their bytes. Neither is checked.
    pub fn expand(packed: &[u8], most_nodes: usize) -> Option<(Vec<u32>, Vec<u8>)> {
        let mut plain = decompress(packed)?;
        let (rest, total) = plain.split_last_chunk()?;
        let total = u32::from_le_bytes(*total) as usize;
        let mut lengths = rest.get(total..)?;
        let (mut ends, mut end) = (Vec::with_capacity(lengths.len().min(most_nodes)), 0u32);
        while !lengths.is_empty() {
            end = end.checked_add(take_number(&mut lengths)?).filter(|_| ends.len() < most_nodes)?;
            ends.push(end);
        }
        plain.truncate(total);
        Some((ends, plain))
    }

    /// Joins the parts. `None` if they pass 4 GiB.
    ///
    /// Most of a large copy's time goes into faulting its pages in, which up to `most_threads` do side by side.
    pub fn concat(parts: &[&Payloads], most_threads: usize) -> Option<Payloads> {
        const BYTES_A_THREAD: usize = 4 << 20;
        let length_of = |parts: &[&Payloads]| parts.iter().map(|part| part.byte_len()).sum::<usize>();
        let length = u32::try_from(length_of(parts)).ok()? as usize;
        let copy = |parts: &[&Payloads], mut room: &mut [u8]| {
            for part in parts {
                room.split_off_mut(..part.byte_len()).expect("it was measured").copy_from_slice(&part.bytes);
            }
        };
        let (mut bytes, threads) = (vec![0; length], (length / BYTES_A_THREAD).min(most_threads).max(1));
        std::thread::scope(|scope| {
            let (mut groups, mut rest) = (parts.chunks(parts.len().div_ceil(threads).max(1)), &mut bytes[..]);
            let own = groups.next_back().unwrap_or_default();
            for group in groups {
                let room = rest.split_off_mut(..length_of(group)).expect("it was measured");
                scope.spawn(move || copy(group, room));
            }
            copy(own, rest);
        });
        let mut ends = Vec::with_capacity(parts.iter().map(|part| part.len()).sum());
        for part in parts {
            let start = ends.last().copied().unwrap_or(0);
            ends.extend(part.ends.iter().map(|end| start + end));
        }
        Some(Payloads { ends, bytes })
    }

    #[inline]
    fn start(&self, node: usize) -> usize {
        node.checked_sub(1).map_or(0, |previous| self.ends[previous] as usize)
    }

    #[inline]
    fn end_node(&mut self) {
        self.ends.push(u32::try_from(self.bytes.len()).expect("payloads pass 4 GiB"));
    }
}

/// For short texts the first test is several times as fast as the second.
#[inline]
pub(crate) fn is_text(bytes: &[u8]) -> bool {
    bytes.is_ascii() || str::from_utf8(bytes).is_ok()
}

#[inline]
fn put_key(bytes: &mut Vec<u8>, key: Option<&[u8]>) {
    put_number(bytes, key.map_or(0, |key| key.len() + 1));
    if let Some(key) = key {
        bytes.extend_from_slice(key);
    }
}

#[inline]
pub(crate) fn put_event(bytes: &mut Vec<u8>, kind: &[u8], time: Option<i64>, body: &[u8]) {
    bytes.push(u8::try_from(kind.len()).expect("a kind has at most 255 bytes"));
    bytes.extend_from_slice(kind);
    put_number(bytes, body.len() * 2 + usize::from(time.is_some()));
    if let Some(time) = time {
        put_number(bytes, time);
    }
    bytes.extend_from_slice(body);
}

/// What [`put_event`] writes.
pub(crate) fn event_bytes(kind: &[u8], time: Option<i64>, body: &[u8]) -> usize {
    1 + kind.len() + number_bytes(body.len() * 2) + time.map_or(0, number_bytes) + body.len()
}

/// What [`Payloads::push_encoded`] writes.
pub(crate) fn payload_bytes(key: Option<&[u8]>, events: usize) -> usize {
    events + key.map_or(usize::from(events > 0), |key| number_bytes(key.len() + 1) + key.len())
}

#[inline]
fn take_key<'a>(rest: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match take_number::<usize>(rest)? {
        0 => Some(None),
        length => rest.split_off(..length - 1).map(Some),
    }
}

#[inline(always)]
pub(crate) fn take_event<'a>(rest: &mut &'a [u8]) -> Option<RawEvent<'a>> {
    let start = *rest;
    let kind_length = *rest.split_off_first()?;
    let kind = rest.split_off(..usize::from(kind_length))?;
    let tagged_length: usize = take_number(rest)?;
    let time = if tagged_length % 2 == 1 { Some(take_number(rest)?) } else { None };
    let body = rest.split_off(..tagged_length / 2)?;
    Some(RawEvent { kind, time, body, encoded: &start[..start.len() - rest.len()] })
}
