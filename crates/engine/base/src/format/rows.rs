//! Index rows: sorted triples of numbers that ride in the same files as the blocks.
//!
//! The first two numbers are a **term**, and the third is a node id:
//!
//! | term | node |
//! |---|---|
//! | a kind, or "any event" | the last node of an appended block that has such an event |
//! | a key | a node with that key |
//! | "stream" | the first id of a stream that was opened |
//! | "series", and its number | the first id of a stream that was opened in that series, unless it is 0 |
//! | "mark", and a depth | an anchor at that depth that is on a trunk |
//!
//! The exceptions are [`Children`], [`saved`] and [`cut_epoch`] rows.
//!
//! A term is a salted 126-bit hash under a 2-bit tag, so equal terms mean equal text. Only a key's **short** row, which
//! has the first number alone, says no more than that the node is worth a look.

use std::ops::{Range, RangeInclusive};

use rootline_protocol::NodeId;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::packed_rows::{self, PACKED};
use super::tally::Sum;
use crate::base::id::mix;
use crate::base::wire::{compress_repeats, decompress, frame, unframe};
use crate::skiptree::Topology;

pub type Row = [u64; 3];
const ROW_BYTES: usize = size_of::<Row>();
const KEY_TAG: u64 = 2;
/// With more repeated keys than one in so many rows, a page is smaller if it is compressed.
const ROWS_FOR_A_REPEAT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term([u64; 2]);

impl Term {
    pub const ANY_EVENT: Term = Term([0, 0]);
    /// The last of all, so that the bounds of a file in which no stream was opened rule it out.
    pub const STREAM: Term = Term([u64::MAX, u64::MAX]);

    pub fn series(series: u64) -> Term {
        Term([SERIES, series])
    }

    pub fn kind(salt: u64, kind: &str) -> Term {
        Term::hashed(1, salt, kind.as_bytes())
    }

    #[inline]
    pub fn key(salt: u64, key: impl AsRef<[u8]>) -> Term {
        Term::hashed(KEY_TAG, salt, key.as_ref())
    }

    /// What 0.4.0 wrote for a key. Other keys may have it too.
    #[inline]
    pub fn short(self) -> Term {
        Term([self.0[0], 0])
    }

    fn hashed(tag: u64, salt: u64, text: &[u8]) -> Term {
        let hash = xxh3_128_with_seed(text, salt);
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

const SERIES: u64 = 4;

const MARK: u64 = 1;

/// Up to format 10, such a row asked for the span of an anchor.
pub fn is_mark(row: &Row) -> bool {
    row[0] == MARK
}

const SAVED_TERM: u64 = 2;
pub const SAVED: RangeInclusive<Row> = saved_rows_ending_in(0..=NodeId::MAX);

/// In a pruned tree: all these ids were saved, so any that no block holds was removed.
pub fn saved(ids: Range<NodeId>) -> Row {
    [SAVED_TERM, ids.end - 1, ids.end - ids.start]
}

pub fn saved_ids(&[_, last, count]: &Row) -> Range<NodeId> {
    last + 1 - count..last + 1
}

pub const fn saved_rows_ending_in(ids: RangeInclusive<NodeId>) -> RangeInclusive<Row> {
    [SAVED_TERM, *ids.start(), 0]..=[SAVED_TERM, *ids.end(), u64::MAX]
}

const CUT_EPOCH: u64 = 3;

/// A recovery has given up some of this epoch's nodes from this piece on, and moved the others.
pub fn cut_epoch(id: u64, first_piece: u64) -> Row {
    [CUT_EPOCH, id, first_piece]
}

pub fn is_cut_epoch(row: &Row) -> bool {
    row[0] == CUT_EPOCH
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

/// The node of a key's row, or the one that stands for a block in a row of its kinds or its children.
pub fn indexed_node(row: &Row) -> Option<NodeId> {
    let is_of_contents = Term::of(row) == Term::ANY_EVENT || matches!(row[0] >> 62, 1 | 2);
    Children::of(row).map(|children| children.block).or(is_of_contents.then_some(row[2]))
}

pub fn sum_row(row: &Row) -> Sum {
    Sum(row.iter().fold(0, |hash, &number| mix(hash ^ number)))
}

pub fn encode_page(rows: &[Row]) -> Vec<u8> {
    frame(pack_keys(rows).unwrap_or_else(|| {
        let mut plain = Vec::new();
        encode_rows(rows, &mut plain);
        compress_repeats(&plain)
    }))
}

pub fn decode_page(page: &[u8]) -> Option<Vec<Row>> {
    expand(unframe(page)?)
}

/// `None` unless these are the rows of keys that seldom repeat.
pub fn pack_keys(rows: &[Row]) -> Option<Vec<u8>> {
    let repeats = || rows.windows(2).filter(|pair| pair[0][0] == pair[1][0]).count();
    let are_keys = [rows.first()?, rows.last()?].iter().all(|row| row[0] >> 62 == KEY_TAG);
    (are_keys && repeats() <= rows.len() / ROWS_FOR_A_REPEAT).then(|| packed_rows::pack(rows))
}

/// A page that is packed or compressed.
pub fn expand(page: &[u8]) -> Option<Vec<Row>> {
    match page.first()? {
        &PACKED => packed_rows::unpack(page),
        _ => Some(decode_rows(&decompress(page)?)),
    }
}

/// A row's first number that differs from the row before's is stored as the difference, those before it as 0, and
/// the rest as they are. Then come the rows' first bytes, their second bytes and so on, so that the bytes that
/// never change compress to nothing. One more byte tells the page from an earlier format's.
pub fn encode_rows(rows: &[Row], plain: &mut Vec<u8>) {
    let step = |(row, before): (&Row, &Row)| {
        std::array::from_fn(|at| {
            if row[..at] == before[..at] { row[at].wrapping_sub(before[at]) } else { row[at] }
        })
    };
    let steps: Vec<Row> = rows.iter().zip([Row::default()].iter().chain(rows)).map(step).collect();
    plain.reserve(size_of_val(rows) + 1);
    for byte in 0..ROW_BYTES {
        plain.extend(steps.iter().map(|step| (step[byte / 8] >> (byte % 8 * 8)) as u8));
    }
    plain.push(0);
}

pub fn decode_rows(plain: &[u8]) -> Vec<Row> {
    let count = plain.len() / ROW_BYTES;
    if plain.len() % ROW_BYTES != 1 {
        return decode_differences(plain);
    }
    let mut rows = vec![Row::default(); count];
    for byte in 0..ROW_BYTES {
        let of_rows = rows.iter_mut().zip(&plain[byte * count..]);
        of_rows.for_each(|(row, &value)| row[byte / 8] |= u64::from(value) << (byte % 8 * 8));
    }
    let mut before = Row::default();
    for row in &mut rows {
        let [a, b, _] = *row;
        let add = |at: usize, is_step: bool| if is_step { before[at] } else { 0 }.wrapping_add(row[at]);
        before = [add(0, true), add(1, a == 0), add(2, a == 0 && b == 0)];
        *row = before;
    }
    rows
}

/// Formats 1 to 3 stored each number as its difference from the one in the row before.
fn decode_differences(plain: &[u8]) -> Vec<Row> {
    let mut row = Row::default();
    let rows = plain.as_chunks::<8>().0.as_chunks::<3>().0.iter().map(|steps| {
        row = std::array::from_fn(|column| row[column].wrapping_add(u64::from_le_bytes(steps[column])));
        row
    });
    rows.collect()
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::base::id;

    /// A page of a run of 450,000 nodes of 500 streams.
    #[test]
    fn a_page_comes_back_whole_and_its_rows_are_small() {
        let id = |node: u64| {
            id::new(3, 70_000 + (node % 500) as u32, (mix(node % 500) % 1_000_000 + node / 500) as u32)
        };
        let others = [[0, 0, 0], [0, 0, 9], [1, 5, 8], [1, 5, 8], [1, 6, 2], [2, 0, u64::MAX], [u64::MAX; 3]];
        for (is_short, most_bytes) in [(false, 18), (true, 10)] {
            let row = |node: u64| {
                let term = Term::key(7, node.to_string());
                if is_short { term.short() } else { term }.row(id(node))
            };
            let keys = (0..450_000).map(row).sorted().collect_vec();
            for rows in [&keys[5000..6024], &others, &[]] {
                assert_eq!(decode_page(&encode_page(rows)).unwrap(), rows);
            }
            let bytes = encode_page(&keys[5000..6024]).len();
            assert!(bytes < most_bytes * 1024, "{bytes}");
        }
    }
}
