//! An append whose events are compressed as a block stores them, so that the node checks them and need not compress them.
//!
//! ```text
//! batch   = "RLB1" (first id) nodes (bytes of all payloads) section*
//! section = nodes (length of events) events (parent key)*
//! parent  = 0 for none | 1 for the id before | 2, then the parent's id
//! key     = 0 for none | (length * 2 + 1) text | (length * 2 + 2) the bytes that lower-case hex digits spell
//! ```
//!
//! Numbers are LEB128, and `events` is what [`Payloads::pack_events`] makes.

use std::ops::{Deref, Range};

use serde::{Deserialize, Serialize};

use crate::collector::{Collector, Side};
use crate::compression::{expanded_len, is_plain_frame};
use crate::error::bad_request;
use crate::payloads::{is_text, take_event};
use crate::varint::{Number, put_number, take_number};
use crate::{Batch, Error, NodeId, Payloads, Result, hex, rules};

pub(crate) const MAGIC: [u8; 4] = *b"RLB1";
/// A node cuts its blocks at the same sizes. A section of any other size is as good, but is compressed again.
pub const BLOCK_NODES: usize = 1024;
pub const BLOCK_BYTES: usize = 96 << 10;
/// The most that [`Payloads::pack_events`] adds for each node, and once more at the end.
const LENGTH_BYTES: usize = 4;

/// A batch, with the events that its sender has compressed.
#[derive(Serialize, Deserialize)]
pub struct Received {
    batch: Batch,
    /// By their nodes' positions, in order.
    #[serde(skip)]
    sections: Vec<(Range<usize>, Box<[u8]>)>,
}

impl Received {
    /// It expands to the same payloads as [`Payloads::pack_events`] of these nodes.
    pub fn packed_events(&self, nodes: &Range<usize>) -> Option<&[u8]> {
        let at = self.sections.partition_point(|(section, _)| section.start < nodes.start);
        self.sections.get(at).filter(|(section, _)| section == nodes).map(|(_, events)| &events[..])
    }

    pub fn into_batch(self) -> Batch {
        self.batch
    }
}

impl From<Batch> for Received {
    fn from(batch: Batch) -> Self {
        Received { batch, sections: Vec::new() }
    }
}

impl Deref for Received {
    type Target = Batch;

    fn deref(&self) -> &Batch {
        &self.batch
    }
}

pub(crate) fn write(batch: &Batch) -> Vec<u8> {
    let (payloads, mut out) = (&batch.payloads, Vec::with_capacity(batch.payloads.byte_len() / 2 + 64));
    out.extend(MAGIC);
    [batch.first_id, batch.len() as u64, payloads.byte_len() as u64]
        .into_iter()
        .for_each(|number| put_number(&mut out, number));
    let mut start = 0;
    while start < batch.len() {
        let most = batch.len().min(start + BLOCK_NODES);
        let is_full = |&end: &usize| payloads.bytes_of(start..end + 1).len() > BLOCK_BYTES;
        let end = (start + 1..most).find(is_full).unwrap_or(most);
        let events = payloads.pack_events(start..end);
        put_number(&mut out, end - start);
        put_number(&mut out, events.len());
        out.extend_from_slice(&events);
        for node in start..end {
            put_parent(&mut out, batch.first_id.wrapping_add(node as u64), batch.parents[node]);
            put_key(&mut out, payloads.get(node).raw_key());
        }
        start = end;
    }
    out
}

fn put_parent(out: &mut Vec<u8>, id: NodeId, parent: Option<NodeId>) {
    match parent {
        None => out.push(0),
        Some(parent) if parent == id.wrapping_sub(1) => out.push(1),
        Some(parent) => {
            out.push(2);
            put_number(out, parent);
        }
    }
}

fn put_key(out: &mut Vec<u8>, key: Option<&[u8]>) {
    match key {
        None => out.push(0),
        Some(digits) if hex::is_hex(digits) => {
            put_number(out, digits.len() + 2);
            hex::put_bytes(out, digits);
        }
        Some(text) => {
            put_number(out, text.len() * 2 + 1);
            out.extend_from_slice(text);
        }
    }
}

/// Of all its payloads. [`read`] takes no more memory than a small multiple of that.
pub(crate) fn declared_bytes(body: &[u8]) -> Result<usize> {
    Ok(Reader::new(body)?.bytes)
}

/// The nodes pass through the same checks as those of any other format.
pub(crate) fn read(body: &[u8]) -> Result<Received> {
    let (mut reader, mut nodes, mut sections) =
        (Reader::new(body)?, Collector::new(Side::Append), Vec::new());
    nodes.reserve(reader.nodes, reader.bytes);
    while nodes.nodes() < reader.nodes {
        let start = nodes.nodes();
        if let Some(events) = reader.section(&mut nodes)? {
            sections.push((start..nodes.nodes(), events.into()));
        }
    }
    if !reader.rest.is_empty() || nodes.byte_len() != reader.bytes {
        return Err(malformed("its sizes differ from those that it declares"));
    }
    Ok(Received { batch: nodes.into_batch()?, sections })
}

struct Reader<'a> {
    rest: &'a [u8],
    first_id: NodeId,
    nodes: usize,
    bytes: usize,
}

impl<'a> Reader<'a> {
    fn new(body: &'a [u8]) -> Result<Self> {
        let rest = body.strip_prefix(&MAGIC).ok_or_else(|| malformed("it does not begin with RLB1"))?;
        let mut reader = Reader { rest, first_id: 0, nodes: 0, bytes: 0 };
        (reader.first_id, reader.nodes, reader.bytes) =
            (reader.number()?, reader.number()?, reader.number()?);
        rules::check_ids(reader.first_id, reader.nodes)?;
        rules::check_batch_bytes(reader.bytes)?;
        Ok(reader)
    }

    /// Returns its events, unless they spell a payload in an unusual way. Stored ones are compared by their bytes.
    fn section(&mut self, nodes: &mut Collector) -> Result<Option<&'a [u8]>> {
        let (count, length): (usize, _) = (self.number()?, self.number()?);
        let packed = self.take(length)?;
        let room = self
            .bytes
            .checked_sub(nodes.byte_len())
            .filter(|_| (1..=self.nodes - nodes.nodes()).contains(&count));
        let room = room.map(|bytes| (bytes + LENGTH_BYTES * (count + 1)) as u64);
        if !is_plain_frame(packed) {
            return Err(malformed("a section's events are not one ZSTD frame that says its size"));
        } else if expanded_len(packed) > room {
            return Err(malformed("its sizes differ from those that it declares"));
        }
        let expanded = Payloads::expand(packed, count).filter(|(ends, bytes)| {
            ends.len() == count && ends.last().is_some_and(|&end| end as usize == bytes.len())
        });
        let (ends, bytes) = expanded.ok_or_else(|| malformed("a section's events do not fit its nodes"))?;
        let (mut start, mut digits, mut is_usual) = (0, Vec::new(), true);
        for end in ends {
            let payload = &bytes[std::mem::replace(&mut start, end) as usize..end as usize];
            is_usual &= add_events(payload, nodes)?;
            let id = self.first_id + nodes.nodes() as u64;
            let parent = self.parent(id).map_err(|error| nodes.in_node("parent", error))?;
            let key = self.key(&mut digits).map_err(|error| nodes.in_node("key", error))?;
            nodes.end_node(id, parent, key)?;
        }
        Ok(is_usual.then_some(packed))
    }

    #[inline]
    fn parent(&mut self, id: NodeId) -> Result<Option<NodeId>> {
        match self.take(1)? {
            [0] => Ok(None),
            [1] => Ok(Some(id.wrapping_sub(1))),
            [2] => self.number().map(Some),
            _ => Err(bad_request("must begin with 0, 1 or 2")),
        }
    }

    #[inline]
    fn key<'k>(&mut self, digits: &'k mut Vec<[u8; 2]>) -> Result<Option<&'k [u8]>>
    where
        'a: 'k,
    {
        let Some(tagged) = self.number::<usize>()?.checked_sub(1) else { return Ok(None) };
        rules::check_key_length(tagged / 2)?;
        let bytes = self.take(tagged / 2)?;
        if tagged % 2 == 0 {
            return if is_text(bytes) { Ok(Some(bytes)) } else { Err(bad_request("is not UTF-8")) };
        }
        digits.clear();
        hex::put_digits(digits, bytes);
        Ok(Some(digits.as_flattened()))
    }

    #[inline]
    fn number<N: Number>(&mut self) -> Result<N> {
        take_number(&mut self.rest).ok_or_else(|| malformed("it is cut, or has a number past 64 bits"))
    }

    #[inline]
    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..length).ok_or_else(|| malformed("it is cut"))
    }
}

/// Says whether the payload has the very bytes that its events are encoded to.
#[inline]
fn add_events(payload: &[u8], nodes: &mut Collector) -> Result<bool> {
    let events = match payload {
        [] => return Ok(true),
        [0, events @ ..] => events,
        _ => return Err(nodes.in_node("events", bad_request("must begin with 0"))),
    };
    let mut rest = events;
    while !rest.is_empty() {
        let event = take_event(&mut rest)
            .ok_or_else(|| nodes.in_event("", bad_request("is cut, or has a number past 64 bits")))?;
        if !is_text(event.kind) {
            return Err(nodes.in_event("kind", bad_request("is not UTF-8")));
        }
        nodes.add_event(event.kind, event.time, event.body)?;
    }
    // guard spelling-of-compact-events: `nodes.events() == events` -> `$ || true`
    Ok(!events.is_empty() && nodes.events() == events)
}

#[cold]
fn malformed(how: &str) -> Error {
    bad_request(format!("the compact batch is malformed: {how}"))
}
