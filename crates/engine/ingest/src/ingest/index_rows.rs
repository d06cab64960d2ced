//! Writes a piece's index rows.
//!
//! A block has a row for each of its kinds, which takes four times as much as a small event. So those rows are made
//! only here, and if they are many, for one range of hashes at a time.

use crate::format::file::{FileWriter, Item};
use crate::format::rows::{Row, Term};

const ROWS_AT_ONCE: usize = 1 << 19;

/// `rows` are all those that the blocks do not give.
pub fn write(writer: &mut FileWriter, items: &[Item], mut rows: Vec<Row>, salt: u64, page_rows: usize) {
    let blocks =
        || items.iter().filter_map(|item| if let Item::Block(block) = item { Some(block) } else { None });
    let of_kinds = || {
        blocks().flat_map(|block| {
            let last = block.head.topology.ids().end - 1;
            block.head.contents.kinds().map(move |kind| Term::kind(salt, kind.name).row(last))
        })
    };
    let kinds: usize = blocks().map(|block| block.head.contents.kinds().count()).sum();
    let ranges = kinds.div_ceil(ROWS_AT_ONCE).max(1);
    if ranges > 1 {
        let frames: usize = blocks().map(|block| block.head_frame.len() + block.body_frame.len()).sum();
        writer.reserve(frames + (kinds + rows.len()) * size_of::<Row>());
    }
    rows.reserve(kinds / ranges / 16 * 17 + page_rows.min(kinds));
    // The hashes of kinds fill the second quarter of the first numbers.
    let range_of = |row: &Row| ((u128::from(row[0].saturating_sub(1 << 62)) * ranges as u128) >> 62) as usize;
    for range in 0..ranges {
        rows.extend(of_kinds().filter(|row| range_of(row) == range));
        rows.sort_unstable();
        let settled = match range + 1 == ranges {
            true => rows.len(),
            false => rows.partition_point(|row| range_of(row) <= range) / page_rows * page_rows,
        };
        rows[..settled].chunks(page_rows).for_each(|page| writer.push_page(page));
        rows.drain(..settled);
    }
}
