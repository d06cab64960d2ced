//! Lets the spans of many branches share one copy of the trunk above their fork.

use itertools::Itertools;
use rootline_protocol::NodeId;
use rustc_hash::FxHashMap;

use super::Job;
use crate::format::levels::{Place, Shared, SpanRow};
use crate::skiptree::Link;

/// Sharing costs each of their queries another read, so a few siblings rather copy.
const SHARERS: usize = 8;
/// Nor is it worth less than one part in this many of a usual span.
const LEAST_SHARE: u32 = 8;

/// What a copy holds of its span. Until [`Job::keep_copies`], each part has a row as if it were a span.
#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    Whole,
    AboveFork,
    BelowFork,
}

/// For each path, how many of its first steps it shares with enough others. It keeps at least its last.
pub fn shared_steps(paths: &[&[NodeId]]) -> Vec<usize> {
    let mut shared = vec![0; paths.len()];
    let by_start = (0..paths.len()).sorted_unstable_by_key(|&at| paths[at].first()).collect_vec();
    for group in by_start.chunk_by(|&a, &b| paths[a].first() == paths[b].first()) {
        if group.len() >= SHARERS {
            let group = group.iter().copied().sorted_unstable_by_key(|&at| paths[at]).collect_vec();
            for near in group.windows(SHARERS) {
                let (first, last) = (paths[near[0]], paths[near[SHARERS - 1]]);
                let common = first.iter().zip(last).take_while(|(a, b)| a == b).count();
                near.iter().for_each(|&at| shared[at] = shared[at].max(common.min(paths[at].len() - 1)));
            }
        }
    }
    shared
}

impl Job {
    pub(super) fn is_worth_sharing(&self, level: usize, nodes: u32) -> bool {
        nodes > 0 && nodes >= (1 << self.stored.numbers[level]) / LEAST_SHARE
    }

    /// Puts the parts of each span back into one row. A span that lacks its upper part gets none.
    pub(super) fn keep_copies(&self, level: usize, copies: Vec<(Part, SpanRow)>) {
        let (above, rows): (Vec<_>, Vec<_>) =
            copies.into_iter().partition(|(part, _)| *part == Part::AboveFork);
        let above: FxHashMap<_, _> =
            above.iter().map(|(_, row)| ((row.key.node, row.links.last().copied()), row.place)).collect();
        let largest = self.tree.storage.settings.largest_span_bytes;
        let join = |(part, mut row): (Part, SpanRow)| {
            if part == Part::BelowFork {
                let fork = row.links.pop()?;
                let place = *above.get(&(fork, row.links.last().copied()))?;
                // Both parts count, or a job that does not share would find the same span too large.
                let fits = |above: &Place| {
                    row.place.is_some_and(|own| u64::from(own.weight + above.weight) <= largest)
                };
                row.shared = place.filter(fits).map(|place| Box::new(Shared { fork, place }));
                row.place = row.place.filter(|_| row.shared.is_some());
            }
            Some(row)
        };
        self.keep_rows(level, rows.into_iter().filter_map(join));
    }
}

/// The rows of a span's parts above and below `fork`.
pub fn split(mut row: SpanRow, fork: Link) -> [SpanRow; 2] {
    let mut above = row.clone();
    above.key.node = fork;
    row.links.push(fork);
    [above, row]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_share_what_enough_of_them_have_in_common() {
        let branch = |trunk: u64, own: u64| (0..trunk).chain([own]).collect_vec();
        let mut paths = (100..108).map(|own| branch(5, own)).collect_vec();
        paths.extend([branch(2, 200), branch(9, 300), vec![0, 1], vec![50, 51]]);
        let shared = shared_steps(&paths.iter().map(Vec::as_slice).collect_vec());
        assert_eq!(shared, [5, 5, 5, 5, 5, 5, 5, 5, 2, 5, 1, 0]);
        assert_eq!(shared_steps(&paths[..7].iter().map(Vec::as_slice).collect_vec()), [0; 7]);
    }
}
