//! Fits a merge of the spine into a node's memory. Its rows are lists, and so far larger than those of other tables. Does no I/O.

use itertools::Itertools;

use crate::base::TableSettings;
use crate::format::spine::{LARGER, SpineRow};
use crate::format::table::{Merge, Run, Table, rows_of};

/// An exit takes about twice its bytes once it is decoded. The rows of a page are of unrelated cells, and so compress little.
const GROWTH: u64 = 8;
/// A file, and all that is read ahead, each take one part in so many of a job's memory.
const SHARES: u64 = 8;

pub struct Fit {
    pub settings: TableSettings,
    /// The memory that the merge takes with those.
    pub bytes: u64,
}

pub fn fit(spine: &Table<SpineRow>, merge: &Merge, usual: &TableSettings, most_bytes: u64) -> Fit {
    let runs = spine.all_runs().filter(|run| merge.takes(run)).collect_vec();
    let whole = |run: &Run<u32>| GROWTH * run.iter().map(|segment| segment.bytes).sum::<u64>();
    let row_bytes = runs.iter().map(|run| whole(run) / rows_of(*run).max(1)).max().unwrap_or(0);
    let rows = most_bytes / SHARES / row_bytes.max(1);
    let at_hand = |run: &&Run<u32>| {
        let largest_file =
            run.iter().map(|segment| GROWTH * segment.bytes / segment.files).max().unwrap_or(0);
        whole(run).min(largest_file + most_bytes / SHARES / runs.len() as u64)
    };
    let file_rows = usual.file_rows.min(LARGER * rows as usize);
    // It writes the rows that it has while it reads the next.
    Fit {
        settings: TableSettings { file_rows, ahead_rows: rows, ..*usual },
        bytes: 2 * runs.iter().map(at_hand).sum::<u64>(),
    }
}

/// The merge of as many of its smallest runs as fit. `None` leaves it to a larger node.
pub fn fitting(spine: &Table<SpineRow>, due: Merge, usual: &TableSettings, most_bytes: u64) -> Option<Merge> {
    let bytes = |merge: &Merge| fit(spine, merge, usual, most_bytes).bytes;
    let runs =
        spine.runs.iter().filter(|run| due.takes(run)).sorted_by_key(|run| rows_of(*run)).collect_vec();
    let of_first = |count: usize| Merge::Runs {
        segments: runs[..count].iter().flat_map(|run| run.iter().map(|segment| segment.name)).collect(),
    };
    let smaller = (2..=runs.len()).rev().map(of_first).find(|merge| bytes(merge) <= most_bytes);
    // One that has begun cannot shrink, and may have all of the node's memory for its jobs.
    smaller.or_else(|| {
        Some(if runs.len() < 2 { due } else { of_first(2) }).filter(|merge| bytes(merge) <= 2 * most_bytes)
    })
}

#[test]
fn a_merge_of_long_rows_shrinks_to_its_nodes_memory() {
    use crate::format::table::{Body, Segment};

    let usual = &crate::base::Settings::for_memory(0).table;
    let file = |name| Segment {
        name,
        first: 0,
        last: 9,
        rows: 2000,
        bytes: 4 << 20,
        files: 1,
        body: Body::Rows { index_end: 0 },
    };
    let spine =
        Table::<SpineRow> { runs: (0..8).map(|name| vec![file(name)]).collect(), merging: Vec::new() };
    for (mebibytes, inputs) in [(600, Some(8)), (200, Some(3)), (70, Some(2)), (20, None)] {
        let merge = fitting(&spine, spine.next_merge([], usual).unwrap(), usual, mebibytes << 20);
        assert_eq!(
            merge.as_ref().map(|merge| spine.runs.iter().filter(|run| merge.takes(run)).count()),
            inputs
        );
        let row_bytes = GROWTH * (4 << 20) / 2000;
        let settings = merge.map(|merge| fit(&spine, &merge, usual, mebibytes << 20).settings);
        assert!(
            settings
                .is_none_or(|own| (own.file_rows / LARGER) as u64 * row_bytes <= (mebibytes << 20) / SHARES)
        );
    }
}
