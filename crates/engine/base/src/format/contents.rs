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

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use rootline_protocol::{Keys, Payload, Payloads};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::file::Extent;
use super::keys::{self, KeyList};
use super::parts::{self, Part};
use crate::base::wire::{Reader, Writer, checksum, expanded_len, frame, unframe};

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

impl Kind<'_> {
    fn encode(name: &[u8], events: u64, in_digest: bool, out: &mut Vec<u8>) {
        out.field(name);
        out.number(events << 1 | u64::from(in_digest));
    }
}

impl Contents {
    pub fn of(payloads: &Payloads, nodes: Range<usize>) -> Self {
        Contents::with_gaps(payloads, nodes, 0)
    }

    /// So many of the `nodes` are `removed`.
    pub fn with_gaps(payloads: &Payloads, nodes: Range<usize>, removed: usize) -> Self {
        let keys = nodes.clone().filter_map(|node| payloads.get(node).raw_key());
        let key_bytes: usize = keys.map(<[u8]>::len).sum();
        if key_bytes > DIGEST_BYTES.start.max(nodes.len() - removed) {
            Contents { key_bytes, ..Contents::digesting(payloads, nodes, Keys::None) }
        } else {
            Contents::digesting(payloads, nodes, Keys::All)
        }
    }

    /// `keys` are those that go into the digest.
    fn digesting(payloads: &Payloads, nodes: Range<usize>, keys: Keys) -> Self {
        // Each kind's bytes, name, events and number; and each event's node and that number.
        let mut numbers = FxHashMap::<&[u8], usize>::with_capacity_and_hasher(14, FxBuildHasher);
        let (mut sizes, mut events) = (Vec::with_capacity(14), Vec::with_capacity(2 * nodes.len()));
        for node in nodes.clone() {
            for event in payloads.get(node).raw_events() {
                let number = *numbers.entry(event.kind).or_insert_with(|| {
                    sizes.push((0, event.kind, 0u64, sizes.len()));
                    sizes.len() - 1
                });
                sizes[number].0 += event.kind.len() + event.body.len() + 4;
                sizes[number].2 += 1;
                events.push((node as u32, number as u32));
            }
        }
        sizes.sort_unstable();

        let room = digest_room(sizes.iter().map(|kind| kind.0).sum());
        let (mut kinds, mut is_rare, mut used) = (Vec::with_capacity(256), vec![false; sizes.len()], 0);
        for (bytes, name, events, number) in sizes {
            used += bytes;
            is_rare[number] = used <= room;
            Kind::encode(name, events, is_rare[number], &mut kinds);
        }

        let mut digest = Payloads::with_capacity(nodes.len(), room);
        let rare = events.iter().filter(|event| is_rare[event.1 as usize]).map(|event| event.0 as usize);
        let keyed = nodes.clone().filter(|&node| keys == Keys::All && payloads.get(node).raw_key().is_some());
        for node in rare.merge(keyed).dedup() {
            digest.push_empty(node - nodes.start - digest.len());
            digest.push_narrowed(payloads.get(node), keys, |event| is_rare[numbers[event.kind]]);
        }
        digest.push_empty(nodes.len() - digest.len());
        let bytes = payloads.bytes_of(nodes).len();
        Contents { bytes, key_bytes: 0, kinds: kinds.into(), digest: pack_digest(&digest) }
    }

    /// Of the `body` that [`join_bodies`] has made of blocks with so many nodes and such contents. That is decoded
    /// only if they differ on which kinds are rare.
    pub fn join(blocks: &[(usize, &Contents)], body: &[u8]) -> Option<Self> {
        let bytes = blocks.iter().map(|(_, contents)| contents.bytes).sum();
        let key_bytes = blocks.iter().map(|(_, contents)| contents.key_bytes).sum();
        // Each kind's events, and the number of blocks that leave it out of their digest.
        let mut kinds = BTreeMap::<&str, (u64, usize)>::new();
        for kind in blocks.iter().flat_map(|(_, contents)| contents.kinds()) {
            let (events, left_out) = kinds.entry(kind.name).or_default();
            (*events, *left_out) = (*events + kind.events, *left_out + usize::from(!kind.in_digest));
        }
        let mut digest = Payloads::with_capacity(blocks.iter().map(|(nodes, _)| nodes).sum(), 0);
        for &(nodes, contents) in blocks {
            digest.extend_from(&contents.digest(nodes)?, 0..nodes);
        }
        let agree = kinds.values().all(|&(_, left_out)| left_out == 0 || left_out == blocks.len());
        if !agree || digest.byte_len() > digest_room(bytes) {
            let events = decode_body(split(body)?.1).filter(|events| events.len() == digest.len())?;
            return Some(Contents {
                bytes,
                key_bytes,
                ..Contents::digesting(&events, 0..events.len(), Keys::All)
            });
        }
        let mut encoded = Vec::new();
        for (name, (events, left_out)) in kinds {
            Kind::encode(name.as_bytes(), events, left_out == 0, &mut encoded);
        }
        Some(Contents { bytes, key_bytes, kinds: encoded.into(), digest: pack_digest(&digest) })
    }

    pub fn has_keys_apart(&self) -> bool {
        self.key_bytes > 0
    }

    /// Whether it has an event of one of these kinds (`None`: of any).
    pub fn has_any(&self, wanted: Option<&BTreeSet<String>>) -> bool {
        self.kinds_among(wanted).next().is_some()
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
        self.kinds_among(wanted).all(|kind| kind.in_digest)
    }

    /// Its kinds among these (`None`: all).
    pub fn kinds_among(&self, wanted: Option<&BTreeSet<String>>) -> impl Iterator<Item = Kind<'_>> {
        self.kinds().filter(move |kind| wanted.is_none_or(|wanted| wanted.contains(kind.name)))
    }

    /// Forgets all kinds but a few. They still say whether it has none, one or several of those that are `wanted`,
    /// whether the digest has them all, and whether it has others.
    pub fn narrow_kinds(&mut self, wanted: Option<&BTreeSet<String>>) {
        let two =
            |in_digest| self.kinds_among(wanted).filter(move |kind| kind.in_digest == in_digest).take(2);
        let other = wanted.and_then(|wanted| self.kinds().find(|kind| !wanted.contains(kind.name)));
        let mut encoded = Vec::new();
        for kind in two(true).chain(two(false)).chain(other) {
            Kind::encode(kind.name.as_bytes(), kind.events, kind.in_digest, &mut encoded);
        }
        self.kinds = encoded.into();
    }

    pub fn digest(&self, nodes: usize) -> Option<Payloads> {
        if self.digest.is_empty() {
            return Payloads::from_encoded(vec![0; nodes], Vec::new());
        }
        unpack(&self.digest).filter(|digest| digest.len() == nodes)
    }

    /// About the most that the digest holds, uncompressed and without keys.
    pub fn most_digest_bytes(&self) -> usize {
        digest_room(self.bytes).min(self.bytes)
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

fn digest_room(bytes: usize) -> usize {
    (bytes / DIGEST_SHARE).clamp(DIGEST_BYTES.start, DIGEST_BYTES.end)
}

fn pack_digest(digest: &Payloads) -> Box<[u8]> {
    if digest.byte_len() == 0 { Box::default() } else { digest.pack(0..digest.len()).into() }
}

/// One frame, with whatever keys the payloads have.
pub fn encode_body(payloads: &Payloads, nodes: Range<usize>) -> Vec<u8> {
    frame(payloads.pack(nodes))
}

/// For nodes with these `contents`. It takes their `packed` events, if those are given and the keys need not lie among them.
pub fn encode_block_body(
    contents: &Contents,
    payloads: &Payloads,
    nodes: Range<usize>,
    packed: Option<&[u8]>,
) -> Vec<u8> {
    let keys = nodes.clone().map(|node| payloads.get(node)).map(Payload::raw_key);
    if !contents.has_keys_apart() && keys.clone().any(|key| key.is_some()) {
        return encode_body(payloads, nodes);
    }
    let events = packed.map_or_else(|| Cow::Owned(payloads.pack_events(nodes)), Cow::Borrowed);
    body_of(contents.has_keys_apart().then(|| keys::encode(keys)).as_deref(), &events)
}

/// Joins the bodies of blocks of so many nodes without decompressing them. All or none must have their keys apart.
pub fn join_bodies(bodies: &[Part]) -> Option<Vec<u8>> {
    let (mut keys, mut events) = (Vec::new(), Vec::new());
    for &(nodes, body) in bodies {
        let (of_keys, of_events) = split(body)?;
        events.push((nodes, unframe(of_events)?));
        if let Some(of_keys) = of_keys {
            keys.push((nodes, unframe(of_keys)?));
        }
    }
    (keys.is_empty() || keys.len() == bodies.len()).then_some(())?;
    let keys = (!keys.is_empty()).then(|| frame(parts::join(&keys)));
    Some(body_of(keys.as_deref(), &parts::join(&events)))
}

/// From a frame of keys, and events that are not framed yet.
fn body_of(keys: Option<&[u8]>, events: &[u8]) -> Vec<u8> {
    let bytes = (KEYS_START + 2 * CHECKSUM_BYTES) as usize + keys.map_or(0, <[u8]>::len) + events.len();
    let mut body = Vec::with_capacity(bytes);
    if let Some(keys) = keys {
        body.push(HAS_KEYS_APART);
        body.extend((keys.len() as u32).to_le_bytes());
        body.extend_from_slice(keys);
    }
    body.extend_from_slice(events);
    body.extend(checksum(events));
    if keys.is_some() { frame(body) } else { body }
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

/// About the bytes of a body's events once they are decoded, which this does not do.
pub fn event_bytes(body: &[u8]) -> Option<u64> {
    let events = split(body)?.1;
    let parts = parts::split((0, events.get(..events.len().checked_sub(CHECKSUM_BYTES as usize)?)?))?;
    parts.into_iter().map(|(_, packed)| expanded_len(packed)).sum()
}

/// Also takes a body's frame of events alone.
pub fn decode_body(body: &[u8]) -> Option<Payloads> {
    let (keys, events) = split(body)?;
    let payloads = unpack(unframe(events)?)?;
    let Some(keys) = keys else { return Some(payloads) };
    Some(KeyList::decode(keys, payloads.len())?.add_to(&payloads, 0..))
}

/// A frame of events, in which the nodes in whose bytes `find` finds nothing come empty. One search passes over many of them, and none
/// is parsed.
pub fn decode_where(events: &[u8], find: impl Fn(&[u8]) -> Option<usize>) -> Option<Payloads> {
    let (mut kept_ends, mut kept) = (Vec::new(), Vec::new());
    for (_, packed) in parts::split((0, unframe(events).filter(|_| keys_len(events) == 0)?))? {
        let ((ends, bytes), first, mut from) = (Payloads::expand(packed, usize::MAX)?, kept_ends.len(), 0);
        (ends.last().map_or(0, |&end| end as usize) == bytes.len()).then_some(())?;
        while let Some(at) = find(&bytes[from..]).map(|at| from + at).filter(|&at| at < bytes.len()) {
            let next = kept_ends.len() - first;
            let node = next + ends[next..].iter().position(|&end| at < end as usize)?;
            kept_ends.resize(first + node, u32::try_from(kept.len()).ok()?);
            from = ends[node] as usize;
            kept.extend_from_slice(
                &bytes[node.checked_sub(1).map_or(0, |before| ends[before] as usize)..from],
            );
            kept_ends.push(u32::try_from(kept.len()).ok()?);
        }
        kept_ends.resize(first + ends.len(), u32::try_from(kept.len()).ok()?);
    }
    Payloads::from_encoded(kept_ends, kept)
}

/// Only the `wanted` nodes of a body that holds `nodes`, which saves checking the others' events, and
/// decompressing the parts that have none of them.
pub fn decode_some(
    body: &[u8],
    nodes: usize,
    wanted: impl Iterator<Item = Range<usize>> + Clone,
) -> Option<Payloads> {
    let (keys, events) = split(body)?;
    let parts = parts::split((nodes, unframe(events)?))?;
    let mut firsts = vec![0];
    parts.iter().for_each(|(nodes, _)| firsts.push(firsts[firsts.len() - 1] + nodes));
    (firsts[parts.len()] == nodes).then_some(())?;
    let (mut expanded, mut kept_ends, mut kept) = (vec![None; parts.len()], Vec::new(), Vec::new());
    for node in wanted.clone().flatten() {
        let at = firsts.partition_point(|&first| first <= node) - 1;
        let (&(nodes, packed), node) = (parts.get(at)?, node - firsts[at]);
        let (ends, bytes) = match &mut expanded[at] {
            Some(part) => part,
            unread => unread.insert(Payloads::expand(packed, nodes).filter(|(ends, _)| ends.len() == nodes)?),
        };
        let start = node.checked_sub(1).map_or(Some(&0), |before| ends.get(before))?;
        kept.extend_from_slice(bytes.get(*start as usize..*ends.get(node)? as usize)?);
        kept_ends.push(u32::try_from(kept.len()).ok()?);
    }
    let payloads = Payloads::from_encoded(kept_ends, kept)?;
    let Some(keys) = keys else { return Some(payloads) };
    Some(KeyList::decode(keys, nodes)?.add_to(&payloads, wanted.flatten()))
}

pub(super) fn unpack(packed: &[u8]) -> Option<Payloads> {
    let unpack = |(_, packed)| {
        Payloads::expand(packed, usize::MAX).and_then(|(ends, bytes)| Payloads::from_encoded(ends, bytes))
    };
    let mut parts = parts::split((0, packed))?.into_iter().map(unpack);
    let mut payloads = parts.next()??;
    for part in parts {
        let part = part.filter(|part| u32::try_from(payloads.byte_len() + part.byte_len()).is_ok())?;
        payloads.extend_from(&part, 0..part.len());
    }
    Some(payloads)
}
