//! Lets the spans of many branches share one copy of the trunk above their fork.
//!
//! ```text
//! trunk   [..............]      the longest that is shared is copied first,
//! a       [..............][a]
//! b       [.......][b]          and a branch that leaves it earlier uses the start of that copy
//! ```

use std::cmp::Reverse;
use std::hash::Hash;
use std::ops::Range;

use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::copy::Copies;
use super::{Job, USUAL_NODE_BYTES};
use crate::format::span_row::SpanCopy;

/// Sharing costs each of their queries another read, so a few siblings rather copy, unless the trunk is heavy.
pub const SHARERS: usize = 8;
/// Nor is it worth less than one part in this many of a usual span.
const LEAST_SHARE: u64 = 8;

/// The least that is worth sharing: among many paths, in nodes or in bytes, and between two.
#[derive(Clone, Copy)]
pub struct Worth {
    nodes: u64,
    bytes: u64,
    heavy_bytes: u64,
}

impl Job {
    pub(super) fn worth_sharing(&self, level: usize) -> Worth {
        let nodes = (1u64 << self.stored.numbers[level]).div_ceil(LEAST_SHARE);
        Worth { nodes, bytes: nodes * USUAL_NODE_BYTES, heavy_bytes: self.heavy_bytes() }
    }
}

/// Paths, cut at their forks into parts that are each copied once.
pub struct Forks {
    /// A path and some of its steps. Both rise.
    pub parts: Vec<(usize, Range<usize>)>,
    /// For each path its parts from the top down, each with the depth at which the path leaves it.
    of_paths: Vec<Vec<(usize, u32)>>,
}

impl Forks {
    /// `depth` says where a path is after so many steps, and `bytes` what those hold.
    pub fn of<S: Copy + Ord + Hash>(
        paths: &[&[S]],
        worth: Worth,
        depth: impl Fn(usize, usize) -> u32,
        bytes: impl Fn(usize, usize) -> u64,
    ) -> Self {
        let [by_many, by_two] = shared_steps(paths, [SHARERS, 2]);
        let fork = |at: usize| {
            let (many, two) = (by_many[at], by_two[at]);
            let is_far = u64::from(depth(at, many) - depth(at, 0)) >= worth.nodes;
            let fork = if is_far || bytes(at, many) >= worth.bytes { many } else { 0 };
            if bytes(at, two) - bytes(at, fork) >= worth.heavy_bytes { two } else { fork }
        };
        let forks = (0..paths.len()).map(fork).collect_vec();

        let (mut parts, mut of_paths) = (Vec::new(), vec![Vec::new(); paths.len()]);
        let mut trunks = FxHashMap::default();
        for at in (0..paths.len()).sorted_by_key(|&at| Reverse(forks[at])) {
            let (path, fork, mut done) = (paths[at], forks[at], 0);
            let mut use_part = |(owner, steps): (usize, Range<usize>), end: usize| {
                of_paths[at].push(((owner, steps.start), depth(at, end)));
            };
            while done < fork {
                let (owner, steps) = trunks.entry(path[done]).or_insert_with(|| {
                    parts.push((at, done..fork));
                    (at, done..fork)
                });
                done += common_steps(&paths[*owner][steps.clone()], &path[done..fork]);
                use_part((*owner, steps.clone()), done);
            }
            parts.push((at, fork..path.len()));
            use_part((at, fork..path.len()), path.len());
        }
        parts.sort_unstable_by_key(|(path, steps)| (*path, steps.start));
        let number = |(part, end)| (parts.partition_point(|(path, steps)| (*path, steps.start) < part), end);
        let of_paths = of_paths.into_iter().map(|used| used.into_iter().map(number).collect()).collect();
        Forks { parts, of_paths }
    }

    /// A path's copies, given those of the parts, unless a part could not be read.
    pub fn copies(&self, path: usize, copies: &Copies) -> Option<Vec<SpanCopy>> {
        let mut used = Vec::new();
        for &(part, end) in &self.of_paths[path] {
            let above = copies.get(&part)?.iter().filter(|copy| copy.used.start < end);
            used.extend(
                above.map(|copy| SpanCopy { used: copy.used.start..copy.used.end.min(end), ..copy.clone() }),
            );
        }
        Some(used)
    }
}

/// For each path, how many of its first steps are those of so many `sharers`, itself included. It keeps its last.
fn shared_steps<S: Ord, const N: usize>(paths: &[&[S]], sharers: [usize; N]) -> [Vec<usize>; N] {
    let order = (0..paths.len()).sorted_unstable_by_key(|&at| paths[at]).collect_vec();
    sharers.map(|sharers| {
        let mut shared = vec![0; paths.len()];
        for near in order.windows(sharers) {
            let common = common_steps(paths[near[0]], paths[near[sharers - 1]]);
            near.iter().for_each(|&at| shared[at] = shared[at].max(common.min(paths[at].len() - 1)));
        }
        shared
    })
}

fn common_steps<S: Eq>(a: &[S], b: &[S]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_share_what_enough_of_them_have_in_common() {
        let branch = |trunk: u64, own: u64| (0..trunk).chain([own]).collect_vec();
        let mut paths = (100..108).map(|own| branch(5, own)).collect_vec();
        paths.extend([branch(2, 200), branch(9, 300), vec![0, 1], vec![50, 51]]);
        let [shared] = shared_steps(&paths.iter().map(Vec::as_slice).collect_vec(), [SHARERS]);
        assert_eq!(shared, [5, 5, 5, 5, 5, 5, 5, 5, 2, 5, 1, 0]);
        assert_eq!(shared_steps(&paths[..7].iter().map(Vec::as_slice).collect_vec(), [SHARERS]), [[0; 7]]);
    }

    /// The steps that are copied, if step 0 has `first_bytes` and the others have one each.
    fn copied(paths: &[Vec<u64>], first_bytes: u64) -> Vec<u64> {
        let worth = Worth { nodes: 4, bytes: 400, heavy_bytes: 10_000 };
        let bytes = |_, steps: usize| if steps == 0 { 0 } else { first_bytes + steps as u64 - 1 };
        let slices = paths.iter().map(Vec::as_slice).collect_vec();
        let forks = Forks::of(&slices, worth, |_, steps| steps as u32, bytes);
        let steps = |part: usize| &paths[forks.parts[part].0][forks.parts[part].1.clone()];
        for (path, used) in paths.iter().zip(&forks.of_paths) {
            let mut joined = Vec::<u64>::new();
            used.iter().for_each(|&(part, end)| joined.extend(&steps(part)[..end as usize - joined.len()]));
            assert_eq!(&joined, path);
        }
        (0..forks.parts.len()).flat_map(steps).copied().collect()
    }

    #[test]
    fn a_large_node_is_copied_once_for_two_branches_and_for_branches_at_every_depth() {
        let branch = |fork: u64| (0..fork).chain([1000 + fork]).collect_vec();
        let times =
            |paths: &[Vec<u64>], bytes| copied(paths, bytes).into_iter().filter(|&step| step == 0).count();
        let (two, comb) = ([1, 2].map(branch), (1..100).map(branch).collect_vec());
        assert_eq!([times(&two, 1), times(&two, 10_000)], [2, 1]);
        assert_eq!([times(&comb, 1), times(&comb, 400), times(&comb, 10_000)], [4, 1, 1]);
    }
}
