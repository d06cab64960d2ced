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
//! A [`Children`] row is the one exception.
//!
//! A term is a salted 126-bit hash under a 2-bit tag, so equal terms mean equal text.

use std::ops::{Range, RangeInclusive};

use rootline_protocol::NodeId;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::tally::Sum;
use crate::base::id::mix;
use crate::base::wire::{compress, decompress, frame, unframe};
use crate::skiptree::{Link, Topology};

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
        Term([row[0], if Children::of(row).is_some() { 0 } else { row[1] }])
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

/// Says that a block has children of some of 64 consecutive ids. Lineages that move on together so share a row.
///
/// A merge of the log makes these, for the nodes whose parent is neither in their block nor the id before theirs.
pub struct Children {
    /// The first of the 64, and a bit for each that is a parent.
    first_parent: NodeId,
    parents: u64,
    /// The block's last node.
    pub block: NodeId,
}

const CHILDREN: u64 = 1 << 61;

impl Children {
    /// `None` if the block is malformed.
    pub fn rows(topology: &Topology) -> Option<Vec<Row>> {
        let mut parents = Vec::new();
        for entry in topology.entry_parents() {
            let (id, parent) = entry?;
            parents.extend(parent.filter(|parent| parent + 1 != id));
        }
        parents.sort_unstable();
        let row = |parents: &[NodeId]| {
            let bits = parents.iter().fold(0, |bits, parent| bits | 1 << (parent % 64));
            [CHILDREN | (parents[0] / 64), topology.ids().end - 1, bits]
        };
        Some(parents.chunk_by(|a, b| a / 64 == b / 64).map(row).collect())
    }

    pub fn of(&[term, block, parents]: &Row) -> Option<Self> {
        (term >> 61 == 1).then(|| Children { first_parent: (term - CHILDREN) * 64, parents, block })
    }

    /// The rows that may name `parent`, for the blocks that end at these ids.
    pub fn range(parent: NodeId, blocks: RangeInclusive<NodeId>) -> RangeInclusive<Row> {
        let term = CHILDREN | (parent / 64);
        [term, *blocks.start(), 0]..=[term, *blocks.end(), u64::MAX]
    }

    /// One id of each 64 that these ids fall among.
    pub fn groups(ids: &Range<NodeId>) -> impl Iterator<Item = NodeId> {
        (ids.start / 64..ids.end.div_ceil(64)).map(|group| group * 64)
    }

    pub fn parents(&self) -> impl Iterator<Item = NodeId> {
        (0..64).filter(|bit| self.parents >> bit & 1 == 1).map(|bit| self.first_parent + bit)
    }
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
