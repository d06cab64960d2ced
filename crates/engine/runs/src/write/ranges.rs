//! Cuts a merge into jobs, by where the manifest says that its inputs' bytes are. Does no I/O.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use itertools::Itertools;

use crate::format::cell_runs::CellRun;

/// A merge has at most 4,096 jobs.
const NARROWEST: u32 = 1 << 20;
/// A node is as much work as so many bytes, however well it compresses.
const NODE_BYTES: u64 = 2;

/// Bytes that are spread evenly over some cells, which are hashes.
struct Spread {
    cells: RangeInclusive<u32>,
    bytes: u64,
}

pub struct Weights(Vec<Spread>);

impl Weights {
    pub fn of<'a>(inputs: impl IntoIterator<Item = &'a CellRun>) -> Weights {
        let mut all = Vec::new();
        for run in inputs {
            let (cell, nodes) = run.largest_cell;
            for file in &run.files {
                let mut bytes =
                    if run.passes_on(file) { 0 } else { file.bytes().max(NODE_BYTES * file.nodes) };
                if file.cells.contains(&cell) {
                    let own = bytes * nodes.min(file.nodes) / file.nodes.max(1);
                    all.push(Spread { cells: cell..=cell, bytes: own });
                    bytes -= own;
                }
                all.push(Spread { cells: file.cells.clone(), bytes });
            }
        }
        Weights(all)
    }

    /// About how many bytes these cells have.
    pub fn bytes_in(&self, cells: &RangeInclusive<u32>) -> u64 {
        self.0.iter().filter_map(|spread| spread.bytes_in(cells)).sum()
    }

    /// Ranges of about `job_bytes` besides their largest cell, which cannot be divided. Those that are larger come first,
    /// since they take longest. None lies between all the files.
    pub fn ranges(&self, job_bytes: u64) -> Vec<RangeInclusive<u32>> {
        let mut ranges = Vec::new();
        halve(0..=u32::MAX, &self.0.iter().collect_vec(), job_bytes, &mut ranges);
        ranges.sort_by_key(|(_, bytes)| Reverse(bytes / job_bytes));
        ranges.into_iter().map(|(cells, _)| cells).collect()
    }
}

impl Spread {
    /// `None` if it has none of these cells.
    fn bytes_in(&self, cells: &RangeInclusive<u32>) -> Option<u64> {
        let (first, last) = (*self.cells.start(), *self.cells.end());
        let shared = last.min(*cells.end()).checked_sub(first.max(*cells.start()))?;
        Some(self.bytes * (u64::from(shared) + 1) / (u64::from(last - first) + 1))
    }
}

/// Halves end where the inputs' files do.
fn halve(
    cells: RangeInclusive<u32>,
    spreads: &[&Spread],
    job_bytes: u64,
    ranges: &mut Vec<(RangeInclusive<u32>, u64)>,
) {
    let own = spreads.iter().filter_map(|&spread| Some((spread, spread.bytes_in(&cells)?)));
    let (spreads, bytes): (Vec<_>, Vec<_>) = own.unzip();
    let single = spreads.iter().filter(|spread| spread.cells.start() == spread.cells.end());
    let single = single.map(|spread| (spread.cells.start(), spread.bytes)).into_grouping_map().sum();
    let (bytes, (first, last)) = (bytes.into_iter().sum::<u64>(), (*cells.start(), *cells.end()));
    if bytes - single.into_values().max().unwrap_or(0) > job_bytes && last - first >= NARROWEST {
        let middle = first.midpoint(last);
        halve(first..=middle, &spreads, job_bytes, ranges);
        halve(middle + 1..=last, &spreads, job_bytes, ranges);
    } else if !spreads.is_empty() {
        ranges.push((cells, bytes));
    }
}

#[test]
fn a_merge_has_even_jobs_and_none_for_nothing() {
    let ranges = |spreads: &[(RangeInclusive<u32>, u64)]| {
        Weights(spreads.iter().cloned().map(|(cells, bytes)| Spread { cells, bytes }).collect()).ranges(100)
    };
    let (quarter, all) = (|at: u32| at << 30..=(at << 30) + ((1 << 30) - 1), 0..=u32::MAX);
    assert_eq!(ranges(&[(all.clone(), 300)]), [0, 1, 2, 3].map(quarter));
    assert_eq!(ranges(&[(7..=7, 5000), (7..=7, 5000), (all.clone(), 50)]), std::slice::from_ref(&all));
    assert_eq!(ranges(&[(7..=7, 200), (1 << 30..=1 << 30, 5000)]), [1, 0].map(quarter));
    assert_eq!(ranges(&[(all, u32::MAX.into())]).len(), 4096);
}
