//! The keys of a block or a span, as a frame of their own. A query that returns no keys never reads it.

use std::ops::Range;

use bytes::Bytes;
use rootline_protocol::reply::{Columns, Group};
use rootline_protocol::{Format, Payloads, Rows, hex};

use super::parts;
use crate::base::wire::{
    Reader, Writer, compress, compress_repeats, decompress, expanded_len, frame, unframe,
};

/// The first byte of a frame.
const TEXT: u8 = 0;
/// Every key is an even number of lower-case hex digits, and is stored as the bytes that they spell.
const HEX: u8 = 1;
/// As every Arrow message begins.
const ARROW: u8 = 0xff;

pub fn encode<'a>(keys: impl Iterator<Item = Option<&'a [u8]>>) -> Vec<u8> {
    let nodes = keys.size_hint().0;
    let (mut lengths, mut bytes) = (Vec::with_capacity(nodes), Vec::with_capacity(32 * nodes));
    let mut are_even = true;
    for key in keys {
        lengths.number(key.map_or(0, |key| key.len() + 1));
        bytes.extend_from_slice(key.unwrap_or_default());
        are_even &= bytes.len() % 2 == 0;
    }
    let is_hex = are_even && hex::is_hex(&bytes);
    let bytes = if is_hex {
        let mut spelled = Vec::new();
        hex::put_bytes(&mut spelled, &bytes);
        compress_repeats(&spelled)
    } else {
        compress(&bytes)
    };
    let lengths = compress(&lengths);
    let mut encoded = Vec::with_capacity(lengths.len() + bytes.len() + 16);
    encoded.push(if is_hex { HEX } else { TEXT });
    encoded.field(&lengths);
    encoded.extend_from_slice(&bytes);
    frame(encoded)
}

/// The length of all the keys in a frame that [`encode`] has made.
pub fn decoded_bytes(frame: &[u8]) -> Option<usize> {
    let (&form, fields) = frame.split_last_chunk::<4>()?.0.split_first()?;
    let mut fields = Reader(fields);
    fields.field()?;
    Some(expanded_len(fields.0)? as usize * if form == HEX { 2 } else { 1 })
}

/// With their depths and ids and these `events`, as an Arrow reply has them.
pub fn encode_arrow(rows: &Rows, events: Payloads) -> Vec<u8> {
    let [ids, keys] = [Group::Ids, Group::Keys].map(|group| Columns::encode(Format::Arrow, group, rows));
    let events = Columns::encode(Format::Arrow, Group::Events, &Rows { payloads: events, ..Rows::default() });
    frame(Columns::join(&[&ids, &keys, &events]).concat())
}

/// A frame's keys, by position.
#[derive(Default)]
pub struct KeyList {
    text: String,
    places: Vec<Option<Range<u32>>>,
}

impl KeyList {
    /// `None` unless the frame is sound, and of this many nodes.
    pub fn decode(frame: &[u8], nodes: usize) -> Option<Self> {
        let mut keys = KeyList { text: String::new(), places: Vec::with_capacity(nodes) };
        for (nodes, encoded) in parts::split((nodes, unframe(frame)?))? {
            let end = keys.places.len() + nodes;
            keys.add_part(encoded).filter(|()| keys.places.len() == end)?;
        }
        (keys.places.len() == nodes).then_some(keys)
    }

    fn add_part(&mut self, encoded: &[u8]) -> Option<()> {
        let (&form, fields) = encoded.split_first()?;
        if form == ARROW {
            return Columns::of(Bytes::copy_from_slice(encoded), Group::Keys)?.keys(|key| {
                let start = self.text.len() as u32;
                self.text.extend(key);
                self.places.push(key.map(|_| start..self.text.len() as u32));
            });
        }
        let mut fields = Reader(fields);
        let (lengths, bytes) = (decompress(fields.field()?)?, decompress(fields.0)?);
        let text = match form {
            TEXT => bytes,
            HEX => {
                let mut digits = Vec::new();
                hex::put_digits(&mut digits, &bytes);
                digits.into_flattened()
            }
            _ => return None,
        };
        let (mut lengths, mut end) = (Reader(&lengths), u32::try_from(self.text.len()).ok()?);
        self.text.push_str(str::from_utf8(&text).ok()?);
        while !lengths.0.is_empty() {
            let (start, length) = (end, lengths.number::<u32>()?.checked_sub(1));
            end = end
                .checked_add(length.unwrap_or(0))
                .filter(|&end| self.text.is_char_boundary(end as usize))?;
            self.places.push(length.map(|_| start..end));
        }
        (end as usize == self.text.len()).then_some(())
    }

    pub fn get(&self, node: usize) -> Option<&str> {
        self.places[node].as_ref().map(|place| &self.text[place.start as usize..place.end as usize])
    }

    /// These payloads with their keys. `nodes` has the position of each.
    pub fn add_to(&self, payloads: &Payloads, nodes: impl Iterator<Item = usize>) -> Payloads {
        let key_bytes = (self.text.len() / self.places.len().max(1) + 2) * payloads.len();
        let mut keyed = Payloads::with_capacity(payloads.len(), payloads.byte_len() + key_bytes);
        payloads.iter().zip(nodes).for_each(|(payload, node)| keyed.push_with_key(self.get(node), payload));
        keyed
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rootline_protocol::Payload;

    use super::*;
    use crate::base::id::mix;

    #[test]
    fn keys_come_back_as_they_were_spelled() {
        let lists: [&[Option<&str>]; 7] = [
            &[Some("00ff"), None, Some(""), Some("0123456789abcdef")],
            &[Some("00ff"), Some("00FF")],
            &[Some("abc"), Some("d")],
            &[Some("0g"), Some("/:"), Some("`a")],
            &[Some("é"), None, Some("状態")],
            &[None, None],
            &[],
        ];
        for list in lists {
            let mut payloads = Payloads::default();
            list.iter().for_each(|&key| payloads.push(key, []));
            let (depths, ids) = (vec![0; list.len()], vec![0; list.len()]);
            let rows = Rows { depths, ids, payloads: payloads.clone(), ..Rows::default() };
            let arrow = (!list.is_empty()).then(|| encode_arrow(&rows, payloads.clone()));
            for frame in arrow.into_iter().chain([encode(payloads.iter().map(Payload::raw_key))]) {
                let keys = KeyList::decode(&frame, list.len()).unwrap();
                assert_eq!((0..list.len()).map(|node| keys.get(node)).collect_vec(), list);
                assert!(KeyList::decode(&frame, list.len() + 1).is_none());
            }
        }
    }

    #[test]
    fn a_key_of_32_hex_digits_takes_about_16_bytes() {
        let keys = (0..1024).map(|node| format!("{:016x}{:016x}", mix(node), mix(!node))).collect_vec();
        for (nodes, most) in [(94, 16.5), (1024, 16.05)] {
            let bytes = encode(keys[..nodes].iter().map(|key| Some(key.as_bytes()))).len();
            assert!(bytes as f64 <= most * nodes as f64, "{bytes} bytes for {nodes} keys");
        }
    }
}
