//! Lets a joined block keep the events and the keys of its **parts** as they were compressed.

use crate::base::wire::{Reader, Writer};

/// Neither compressed payloads nor keys begin with this byte.
const JOINED: u8 = 2;

/// A number of nodes, and their encoded events or keys.
pub type Part<'a> = (usize, &'a [u8]);

/// What was never joined is its own only part.
pub fn split(whole: Part<'_>) -> Option<Vec<Part<'_>>> {
    let [JOINED, parts @ ..] = whole.1 else { return Some(vec![whole]) };
    let (mut reader, mut parts) = (Reader(parts), Vec::with_capacity(16));
    while !reader.0.is_empty() {
        parts.push((reader.number::<u32>()? as usize, reader.field()?));
    }
    Some(parts)
}

pub fn join(wholes: &[Part]) -> Vec<u8> {
    let mut joined = Vec::with_capacity(wholes.iter().map(|(_, bytes)| bytes.len() + 8).sum());
    joined.push(JOINED);
    for &(nodes, bytes) in wholes {
        if let [JOINED, parts @ ..] = bytes {
            joined.extend_from_slice(parts);
        } else {
            joined.number(nodes);
            joined.field(bytes);
        }
    }
    joined
}
