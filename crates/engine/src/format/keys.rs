//! The keys of a block or a span, as a frame of their own. A query that returns no keys never reads it.

use std::ops::Range;

use bytes::Bytes;
use rootline_protocol::{Format, Payload, Payloads, Rows, reply};

use crate::base::wire::{Reader, Writer, compress, decompress, frame, unframe};

/// The first byte of a frame.
const TEXT: u8 = 0;
/// Every key is an even number of lower-case hex digits, and is stored as the bytes that they spell.
const HEX: u8 = 1;
/// As every Arrow message begins.
const ARROW: u8 = 0xff;

pub fn encode<'a>(keys: impl Iterator<Item = Option<&'a str>>) -> Vec<u8> {
    let (mut lengths, mut bytes, mut are_even) = (Vec::new(), Vec::new(), true);
    for key in keys {
        lengths.number(key.map_or(0, |key| key.len() + 1));
        bytes.extend_from_slice(key.unwrap_or_default().as_bytes());
        are_even &= bytes.len() % 2 == 0;
    }
    // Neither loop branches on a digit, which would be mispredicted every other time.
    let is_digit = |byte: u8| (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(b'a') < 6);
    let is_hex = are_even && bytes.iter().fold(true, |all, &byte| all & is_digit(byte));
    if is_hex {
        let value = |digit: u8| (digit & 15) + 9 * (digit >> 6);
        bytes = bytes.as_chunks().0.iter().map(|&[high, low]| value(high) << 4 | value(low)).collect();
    }
    let mut encoded = vec![if is_hex { HEX } else { TEXT }];
    encoded.field(&compress(&lengths));
    encoded.extend(compress(&bytes));
    frame(encoded)
}

/// As a part of an Arrow reply whose other columns are blank, for [`reply::with_keys`].
pub fn encode_arrow(payloads: &Payloads) -> Vec<u8> {
    let mut rows = Rows { depths: vec![0; payloads.len()], ids: vec![0; payloads.len()], ..Rows::default() };
    payloads.iter().for_each(|payload| rows.payloads.push(payload.key(), []));
    frame(reply::encode_part(Format::Arrow, &rows).into())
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
        let encoded = unframe(frame)?;
        let (&form, fields) = encoded.split_first()?;
        if form == ARROW {
            let rows = reply::decode_arrow_part(Bytes::copy_from_slice(encoded)).ok()?;
            for key in rows.payloads.iter().map(Payload::key) {
                let start = keys.text.len() as u32;
                keys.text.extend(key);
                keys.places.push(key.map(|_| start..keys.text.len() as u32));
            }
            return Some(keys).filter(|keys| keys.places.len() == nodes);
        }
        let mut fields = Reader(fields);
        let (lengths, bytes) = (decompress(fields.field()?)?, decompress(fields.0)?);
        let text = match form {
            TEXT => bytes,
            HEX => {
                let mut digits = vec![0; 2 * bytes.len()];
                hex::encode_to_slice(bytes, &mut digits).ok().map(|()| digits)?
            }
            _ => return None,
        };
        keys.text = String::from_utf8(text).ok()?;
        let (mut lengths, mut end) = (Reader(&lengths), 0u32);
        while !lengths.0.is_empty() {
            let (start, length) = (end, lengths.number::<u32>()?.checked_sub(1));
            end = end
                .checked_add(length.unwrap_or(0))
                .filter(|&end| keys.text.is_char_boundary(end as usize))?;
            keys.places.push(length.map(|_| start..end));
        }
        (keys.places.len() == nodes && end as usize == keys.text.len()).then_some(keys)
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
            let arrow = (!list.is_empty()).then(|| encode_arrow(&payloads));
            for frame in arrow.into_iter().chain([encode(list.iter().copied())]) {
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
            let bytes = encode(keys[..nodes].iter().map(|key| Some(&key[..]))).len();
            assert!(bytes as f64 <= most * nodes as f64, "{bytes} bytes for {nodes} keys");
        }
    }
}
