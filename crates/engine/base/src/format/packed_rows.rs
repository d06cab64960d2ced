//! A page of index rows whose terms are hashes, packed bit by bit.
//!
//! ```text
//! page = 1, count, first term's first number: u64, (width: u8, least: u32) for each column, the columns' bits, 8 zeros
//! ```
//!
//! The six columns are the halves of a row's numbers, with the first number as its step from the row before. Each holds
//! its values less the least. A compressor finds nothing else in hashes, and a tree rewrites every key's row several times.

use super::rows::Row;
use crate::base::wire::{Reader, Writer};

/// No ZSTD frame begins with it.
pub const PACKED: u8 = 1;
const COLUMNS: usize = 6;
/// Far more than any page is given.
const MOST_ROWS: usize = 1 << 20;

/// `rows` must not be empty.
pub fn pack(rows: &[Row]) -> Vec<u8> {
    let steps = rows.iter().zip(rows[..1].iter().chain(rows));
    let halves: Vec<_> =
        steps.map(|(row, before)| halves([row[0].wrapping_sub(before[0]), row[1], row[2]])).collect();
    let (mut least, mut most) = ([u32::MAX; COLUMNS], [0; COLUMNS]);
    for row in &halves {
        least = std::array::from_fn(|column| least[column].min(row[column]));
        most = std::array::from_fn(|column| most[column].max(row[column]));
    }
    let widths: [u32; COLUMNS] = std::array::from_fn(|at| u32::BITS - (most[at] - least[at]).leading_zeros());
    let bytes = (rows.len() * widths.iter().sum::<u32>() as usize).div_ceil(8) + size_of::<u64>();

    let mut page = Vec::with_capacity(bytes + 64);
    page.push(PACKED);
    page.number(rows.len());
    page.extend(rows[0][0].to_le_bytes());
    for (width, least) in widths.into_iter().zip(least) {
        page.push(width as u8);
        page.extend(least.to_le_bytes());
    }
    let (mut at, mut word, mut bits) = (page.len(), 0u64, 0);
    page.resize(at + bytes, 0);
    for column in 0..COLUMNS {
        for row in &halves {
            word |= u64::from(row[column] - least[column]) << bits;
            page[at..at + 8].copy_from_slice(&word.to_le_bytes());
            bits += widths[column];
            (at, word, bits) = (at + bits as usize / 8, word >> (bits & !7), bits % 8);
        }
    }
    page
}

pub fn unpack(page: &[u8]) -> Option<Vec<Row>> {
    let mut reader = Reader(page.strip_prefix(&[PACKED])?);
    let count = reader.number().filter(|&count: &usize| count <= MOST_ROWS)?;
    let mut term = u64::from_le_bytes(*reader.bytes(8)?.first_chunk()?);
    let (columns, bits) = (reader.bytes(5 * COLUMNS)?.as_chunks::<5>().0, reader.0);
    let (mut rows, mut at) = (vec![Row::default(); count], 0);
    for (column, &[width, least @ ..]) in columns.iter().enumerate() {
        let (mask, least) = ((1u64 << (width <= 32).then_some(width)?) - 1, u32::from_le_bytes(least));
        for row in &mut rows {
            let word = u64::from_le_bytes(*bits.get(at / 8..)?.first_chunk()?);
            let half = ((word >> (at % 8) & mask) as u32).wrapping_add(least);
            row[column / 2] |= u64::from(half) << (column % 2 * 32);
            at += usize::from(width);
        }
    }
    for row in &mut rows {
        term = term.wrapping_add(row[0]);
        row[0] = term;
    }
    (bits.len() == at.div_ceil(8) + size_of::<u64>()).then_some(rows)
}

fn halves(row: Row) -> [u32; COLUMNS] {
    std::array::from_fn(|column| (row[column / 2] >> (column % 2 * 32)) as u32)
}

#[test]
fn rows_of_any_width_come_back_and_a_cut_page_is_refused() {
    use crate::base::id::mix;
    for seed in 0..500u64 {
        let number = |row: u64, at: u64| mix(seed).wrapping_add(mix(row << 2 | at) >> (mix(seed ^ at) % 64));
        let rows: Vec<Row> = (0..=seed % 70).map(|row| [0, 1, 2].map(|at| number(row, at))).collect();
        let page = pack(&rows);
        assert_eq!(unpack(&page), Some(rows));
        assert!((0..page.len()).all(|end| unpack(&page[..end]).is_none()));
    }
}
