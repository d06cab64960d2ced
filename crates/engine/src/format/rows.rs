//! Index rows: sorted triples of numbers that ride in the same files as the blocks.
//!
//! The first two numbers are a **term**, and the third is a node id:
//!
//! | term | node |
//! |---|---|
//! | a kind, or "any event" | the last node of an appended block that has such an event |
//! | a key | a node with that key |
//! | "stream" | the first id of a stream that was opened |
//! | "mark", and a depth | an anchor at that depth that is on a trunk |
//!
//! A term is a salted 126-bit hash under a 2-bit tag, so equal terms mean equal text.

use std::ops::RangeInclusive;

use rootline_protocol::NodeId;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::tally::Sum;
use crate::base::id::mix;
use crate::base::wire::{compress, decompress, frame, unframe};
use crate::skiptree::Link;

pub type Row = [u64; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term([u64; 2]);

impl Term {
    pub const ANY_EVENT: Term = Term([0, 0]);
    /// The last of all, so that the bounds of a file in which no stream was opened rule it out.
    pub const STREAM: Term = Term([u64::MAX, u64::MAX]);

    pub fn kind(salt: u64, kind: &str) -> Term {
        Term::hashed(1, salt, kind)
    }

    pub fn key(salt: u64, key: &str) -> Term {
        Term::hashed(2, salt, key)
    }

    fn hashed(tag: u64, salt: u64, text: &str) -> Term {
        let hash = xxh3_128_with_seed(text.as_bytes(), salt);
        Term([tag << 62 | (hash >> 66) as u64, hash as u64])
    }

    pub fn of(row: &Row) -> Term {
        Term([row[0], row[1]])
    }

    /// For a filter.
    pub fn hash(self) -> u64 {
        self.0[0] ^ self.0[1]
    }

    pub fn row(self, id: NodeId) -> Row {
        [self.0[0], self.0[1], id]
    }

    /// This term's rows for `id` and all later ids.
    pub fn rows_from(self, id: NodeId) -> RangeInclusive<Row> {
        self.row(id)..=self.row(NodeId::MAX)
    }
}

const MARK: u64 = 1;
pub const MARKS: RangeInclusive<Row> = [MARK, 0, 0]..=[MARK, u64::MAX, u64::MAX];

pub fn mark(anchor: Link) -> Row {
    [MARK, anchor.depth.into(), anchor.id]
}

pub fn is_mark(row: &Row) -> bool {
    row[0] == MARK
}

pub fn marked_anchor(&[_, depth, id]: &Row) -> Link {
    Link { depth: depth as u32, id }
}

pub fn sum_row(row: &Row) -> Sum {
    Sum(row.iter().fold(0, |hash, &number| mix(hash ^ number)))
}

pub fn encode_page(rows: &[Row]) -> Vec<u8> {
    let mut plain = Vec::with_capacity(size_of_val(rows));
    encode_steps(rows, &mut plain);
    frame(compress(&plain))
}

pub fn decode_page(page: &[u8]) -> Option<Vec<Row>> {
    Some(decode_steps(&decompress(unframe(page)?)?))
}

/// Stores each number as its difference from the one in the row before.
pub fn encode_steps(rows: &[Row], plain: &mut Vec<u8>) {
    let mut previous = Row::default();
    for row in rows {
        plain.extend(
            row.iter().zip(previous).flat_map(|(now, before)| now.wrapping_sub(before).to_le_bytes()),
        );
        previous = *row;
    }
}

pub fn decode_steps(plain: &[u8]) -> Vec<Row> {
    let mut row = Row::default();
    let rows = plain.as_chunks::<8>().0.as_chunks::<3>().0.iter().map(|steps| {
        row = std::array::from_fn(|column| row[column].wrapping_add(u64::from_le_bytes(steps[column])));
        row
    });
    rows.collect()
}
