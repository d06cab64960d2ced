//! Lets the spans of many branches share one copy of the trunk above their fork.

use std::hash::Hash;
use std::ops::Range;

use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::copy::Copies;
use crate::format::span_row::SpanCopy;
use crate::skiptree::StoredLevels;

/// Sharing costs each of their queries another read, so a few siblings rather copy.
const SHARERS: usize = 8;
/// Nor is it worth less than one part in this many of a usual span.
const LEAST_SHARE: usize = 8;

/// Paths, cut at their forks into parts that are each copied once.
pub struct Forks {
    /// A path and some of its steps. Both rise.
    pub parts: Vec<(usize, Range<usize>)>,
    /// For each path, the part above its fork if it has one, and its own.
    of_paths: Vec<(Option<usize>, usize)>,
}

impl Forks {
    /// `nodes` says how many nodes a path's first so many steps have.
    pub fn of<S: Copy + Ord + Hash>(
        paths: &[&[S]],
        (stored, level): (StoredLevels, usize),
        nodes: impl Fn(usize, usize) -> usize,
    ) -> Self {
        let (mut parts, mut of_paths, mut trunks) = (Vec::new(), Vec::new(), FxHashMap::default());
        let mut add = |path, steps| {
            parts.push((path, steps));
            parts.len() - 1
        };
        for (at, (path, shared)) in paths.iter().zip(shared_steps(paths)).enumerate() {
            let is_far = shared > 0 && LEAST_SHARE * nodes(at, shared) >= 1 << stored.numbers[level];
            let fork = if is_far { shared } else { 0 };
            let trunk =
                is_far.then(|| *trunks.entry((path[0], path[fork - 1])).or_insert_with(|| add(at, 0..fork)));
            of_paths.push((trunk, add(at, fork..path.len())));
        }
        Forks { parts, of_paths }
    }

    /// A path's copies, given those of the parts, unless a part could not be read.
    pub fn copies<'a>(&self, path: usize, copies: &'a Copies) -> Option<Vec<&'a SpanCopy>> {
        let (trunk, own) = self.of_paths[path];
        trunk.iter().chain([&own]).map(|part| copies.get(part).ok_or(())).flatten_ok().try_collect().ok()
    }
}

/// For each path, how many of its first steps it shares with enough others. It keeps at least its last.
fn shared_steps<S: Ord>(paths: &[&[S]]) -> Vec<usize> {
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
