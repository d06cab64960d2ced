//! How the payloads of a block are stored.
//!
//! The **body** holds them all. The head holds their [`Contents`]: the kinds that occur, and a **digest**
//! that repeats the events of the rarest kinds. A query for rare kinds reads no body.
//!
//! Keys lie **apart**, in a frame that is read alone or in one request with the events. Only if they are too few to
//! be worth a request do they stay in the payloads, and so in the digest too.
//!
//! ```text
//! body = events    or    frame(0, length of the keys: u32, keys, events)
//! ```

use std::collections::BTreeSet;
use std::ops::Range;

use rootline_protocol::{Keys, Payload, Payloads};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::file::Extent;
use super::keys::{self, KeyList};
use crate::base::wire::{Reader, Writer, compress, decompress, frame, unframe};

/// The digest takes kinds, rarest first, up to this share of all event bytes...
const DIGEST_SHARE: usize = 8;
/// ...within these bounds.
pub(super) const DIGEST_BYTES: Range<usize> = 256..(256 << 10);
/// No compressed payloads begin with this byte.
const HAS_KEYS_APART: u8 = 0;
const KEYS_START: u32 = 5;
const CHECKSUM_BYTES: u32 = 4;

#[derive(Clone, Debug)]
pub struct Contents {
    /// Of all the payloads, uncompressed.
    pub bytes: usize,
    /// Of the keys that lie apart, as text.
    pub key_bytes: usize,
    /// For each kind: its name, then its number of events * 2 + whether the digest holds them.
    kinds: Box<[u8]>,
    /// Empty if it would hold nothing.
    digest: Box<[u8]>,
}

pub struct Kind<'a> {
    pub name: &'a str,
    pub events: u64,
    pub in_digest: bool,
}

impl Contents {
    pub fn of(payloads: &Payloads, nodes: Range<usize>) -> Self {
        let mut sizes = FxHashMap::<&[u8], (usize, u64)>::with_capacity_and_hasher(14, FxBuildHasher);
        for event in nodes.clone().flat_map(|node| payloads.get(node).raw_events()) {
            let (bytes, events) = sizes.entry(event.kind).or_default();
            *bytes += event.kind.len() + event.body.len() + 4;
            *events += 1;
        }
        let mut by_size: Vec<_> =
            sizes.iter().map(|(&kind, &(bytes, events))| (bytes, kind, events)).collect();
        by_size.sort_unstable();

        let total: usize = by_size.iter().map(|kind| kind.0).sum();
        let room = (total / DIGEST_SHARE).clamp(DIGEST_BYTES.start, DIGEST_BYTES.end);
        let (mut kinds, mut rare, mut used) =
            (Vec::with_capacity(256), FxHashSet::with_capacity_and_hasher(sizes.len(), FxBuildHasher), 0);
        for (bytes, kind, events) in by_size {
            used += bytes;
            if used <= room {
                rare.insert(kind);
            }
            kinds.field(kind);
            kinds.number(events << 1 | u64::from(used <= room));
        }

        let key_bytes = nodes.clone().filter_map(|node| payloads.get(node).key()).map(str::len).sum();
        let (key_bytes, keys) = if key_bytes > DIGEST_BYTES.start.max(nodes.len()) {
            (key_bytes, Keys::None)
        } else {
            (0, Keys::All)
        };
        let mut digest = Payloads::with_capacity(nodes.len(), room);
        for payload in nodes.clone().map(|node| payloads.get(node)) {
            digest.push_narrowed(payload, keys, |event| rare.contains(event.kind));
        }
        let digest = if digest.byte_len() == 0 { Vec::new() } else { pack(&digest, 0..nodes.len()) };
        Contents {
            bytes: payloads.bytes_of(nodes).len(),
            key_bytes,
            kinds: kinds.into(),
            digest: digest.into(),
        }
    }

    pub fn has_keys_apart(&self) -> bool {
        self.key_bytes > 0
    }

    /// Whether it has an event of one of these kinds (`None`: of any).
    pub fn has_any(&self, wanted: Option<&BTreeSet<String>>) -> bool {
        self.kinds().any(|kind| wanted.is_none_or(|wanted| wanted.contains(kind.name)))
    }

    pub fn kinds(&self) -> impl Iterator<Item = Kind<'_>> {
        let mut reader = Reader(&self.kinds);
        std::iter::from_fn(move || {
            let (name, tagged) = (str::from_utf8(reader.field()?).ok()?, reader.number::<u64>()?);
            Some(Kind { name, events: tagged >> 1, in_digest: tagged & 1 == 1 })
        })
    }

    /// Whether the digest holds every event of these kinds (`None`: of all kinds).
    pub fn digest_has(&self, wanted: Option<&BTreeSet<String>>) -> bool {
        self.kinds().all(|kind| kind.in_digest || wanted.is_some_and(|wanted| !wanted.contains(kind.name)))
    }

    pub fn digest(&self, nodes: usize) -> Option<Payloads> {
        if self.digest.is_empty() {
            return Payloads::from_encoded(vec![0; nodes], Vec::new());
        }
        unpack(&self.digest).filter(|digest| digest.len() == nodes)
    }

    /// About the most that the digest holds, uncompressed and without keys.
    pub fn most_digest_bytes(&self) -> usize {
        (self.bytes / DIGEST_SHARE).clamp(DIGEST_BYTES.start, DIGEST_BYTES.end).min(self.bytes)
    }

    pub fn byte_len(&self) -> usize {
        self.kinds.len() + self.digest.len()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        if self.has_keys_apart() {
            out.push(0);
            out.number(self.key_bytes);
        }
        out.number(self.bytes);
        out.field(&self.kinds);
        out.field(&self.digest);
    }

    pub fn decode(reader: &mut Reader) -> Option<Self> {
        // Contents of no bytes have no kinds either, so there a second zero follows.
        let key_bytes =
            if let [0, 1..=u8::MAX, ..] = reader.0 { reader.bytes(1).and(reader.number())? } else { 0 };
        Some(Contents {
            key_bytes,
            bytes: reader.number()?,
            kinds: reader.field()?.into(),
            digest: reader.field()?.into(),
        })
    }
}

/// One frame, with whatever keys the payloads have.
pub fn encode_body(payloads: &Payloads, nodes: Range<usize>) -> Vec<u8> {
    frame(pack(payloads, nodes))
}

pub fn encode_body_with_keys_apart(payloads: &Payloads, nodes: Range<usize>) -> Vec<u8> {
    let keys = keys::encode(nodes.clone().map(|node| payloads.get(node)).map(Payload::key));
    let events = encode_body(&without_keys(payloads, nodes.clone()), 0..nodes.len());
    let mut body = Vec::with_capacity((KEYS_START + CHECKSUM_BYTES) as usize + keys.len() + events.len());
    body.push(HAS_KEYS_APART);
    body.extend((keys.len() as u32).to_le_bytes());
    [keys, events].iter().for_each(|frame| body.extend_from_slice(frame));
    frame(body)
}

pub(super) fn without_keys(payloads: &Payloads, nodes: Range<usize>) -> Payloads {
    let mut events = Payloads::with_capacity(nodes.len(), payloads.bytes_of(nodes.clone()).len());
    nodes.for_each(|node| events.push_with_key(None, payloads.get(node)));
    events
}

/// The length of the frame of keys in a body, or 0.
pub(super) fn keys_len(body: &[u8]) -> u32 {
    if let [HAS_KEYS_APART, a, b, c, d, ..] = *body { u32::from_le_bytes([a, b, c, d]) } else { 0 }
}

/// Where the keys and the events are in a body that lies here.
pub(super) fn frames_in(body: Extent, keys_len: u32) -> (Option<Extent>, Extent) {
    if keys_len == 0 {
        return (None, body);
    }
    let keys = Extent { start: body.start.saturating_add(KEYS_START), len: keys_len };
    let len = body.end().saturating_sub(CHECKSUM_BYTES).saturating_sub(keys.end());
    (Some(keys), Extent { start: keys.end(), len })
}

/// A body's frames of keys and of events.
pub(super) fn split(body: &[u8]) -> Option<(Option<&[u8]>, &[u8])> {
    let cut = |extent: Extent| body.get(extent.start as usize..extent.end() as usize);
    match frames_in(Extent::first(body.len() as u32), keys_len(body)) {
        (None, _) => Some((None, body)),
        (Some(keys), events) => Some((Some(cut(keys)?), cut(events)?)),
    }
}

/// Also takes a body's frame of events alone.
pub fn decode_body(body: &[u8]) -> Option<Payloads> {
    let (keys, events) = split(body)?;
    let payloads = unpack(unframe(events)?)?;
    let Some(keys) = keys else { return Some(payloads) };
    Some(KeyList::decode(keys, payloads.len())?.add_to(&payloads, 0..))
}

/// Only the `wanted` nodes of a body that holds `nodes`, which saves checking the others' events.
pub fn decode_some(
    body: &[u8],
    nodes: usize,
    wanted: impl Iterator<Item = Range<usize>> + Clone,
) -> Option<Payloads> {
    let (keys, events) = split(body)?;
    let (ends, bytes) = expand(unframe(events)?).filter(|(ends, _)| ends.len() == nodes)?;
    let (mut kept_ends, mut kept) = (Vec::new(), Vec::new());
    for node in wanted.clone().flatten() {
        let start = node.checked_sub(1).map_or(Some(&0), |before| ends.get(before))?;
        kept.extend_from_slice(bytes.get(*start as usize..*ends.get(node)? as usize)?);
        kept_ends.push(u32::try_from(kept.len()).ok()?);
    }
    let payloads = Payloads::from_encoded(kept_ends, kept)?;
    let Some(keys) = keys else { return Some(payloads) };
    Some(KeyList::decode(keys, nodes)?.add_to(&payloads, wanted.flatten()))
}

/// Compresses the payloads, then each one's length, then the payloads' total length.
pub(super) fn pack(payloads: &Payloads, nodes: Range<usize>) -> Vec<u8> {
    let bytes = payloads.bytes_of(nodes.clone());
    let mut plain = Vec::with_capacity(bytes.len() + 2 * nodes.len() + 4);
    plain.extend_from_slice(bytes);
    nodes.for_each(|node| plain.number(payloads.get(node).as_bytes().len()));
    plain.extend((bytes.len() as u32).to_le_bytes());
    compress(&plain)
}

pub(super) fn unpack(packed: &[u8]) -> Option<Payloads> {
    let (ends, bytes) = expand(packed)?;
    Payloads::from_encoded(ends, bytes)
}

/// Where each payload ends, and their bytes.
fn expand(packed: &[u8]) -> Option<(Vec<u32>, Vec<u8>)> {
    let mut plain = decompress(packed)?;
    let (rest, total) = plain.split_last_chunk()?;
    let total = u32::from_le_bytes(*total) as usize;
    let mut lengths = Reader(rest.get(total..)?);
    let (mut ends, mut end) = (Vec::with_capacity(lengths.0.len()), 0u32);
    while !lengths.0.is_empty() {
        end = end.checked_add(lengths.number()?)?;
        ends.push(end);
    }
    plain.truncate(total);
    Some((ends, plain))
}
