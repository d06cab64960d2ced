//! Says where on a path an outcome became likely, or that the counts do not show it.
//!
//! The place is the deepest fork below which the outcome leads the others by most: going down, the lead grows while the
//! branches that leave mostly end otherwise, and shrinks once they mostly end so. Chance also gives every path such a
//! fork, so it is named only if the share below it differs from the share elsewhere by more than chance would have it.

use std::collections::{BTreeMap, BTreeSet};

use rootline_protocol::{Fork, TurningPoint};

/// Where an outcome has nothing to do with the path, at most this share of paths get a turning point.
const FALSE_ALARMS: f64 = 0.05;

/// The events of the outcome in question, and of the others.
type Runs = [u64; 2];

/// The kinds in `of` count as one outcome, and each other kind as its own.
pub fn turning_points(
    forks: &[Fork],
    of: &BTreeSet<String>,
    leaf_depth: u32,
) -> BTreeMap<String, TurningPoint> {
    let totals: Vec<u64> = forks.iter().map(|fork| fork.counts.values().sum()).collect();
    let point_of = |kinds: &BTreeSet<String>| {
        let runs = forks.iter().zip(&totals).map(|(fork, total)| {
            let events = kinds.iter().filter_map(|kind| fork.counts.get(kind)).sum();
            [events, total - events]
        });
        let fork = turning_fork(&Vec::from_iter(runs))?;
        let to_depth = forks.get(fork + 1).map_or(leaf_depth, |next| next.depth - 1);
        Some(TurningPoint { fork, from_depth: forks[fork].depth, to_depth })
    };
    let shared = point_of(of);
    let kinds = forks.iter().take(1).flat_map(|root| root.counts.keys());
    let point = |kind: &String| if of.contains(kind) { shared } else { point_of(&[kind.clone()].into()) };
    kinds.filter_map(|kind| Some((kind.clone(), point(kind)?))).collect()
}

/// `below` has the runs below each fork, from the root down.
fn turning_fork(below: &[Runs]) -> Option<usize> {
    let lead = |[ours, others]: Runs| i128::from(ours) - i128::from(others);
    let (fork, &[ours, others]) = below.iter().enumerate().max_by_key(|(_, runs)| lead(**runs))?;
    if ours <= others {
        return None;
    }
    // The path was picked for one run's outcome, so that run is no evidence.
    let (inside, elsewhere) = ([ours - 1, others], [below[0][0] - ours, below[0][1] - others]);
    // Chance gains x at one fork with a probability of about e^-x at most, and it had every fork to try.
    let gain =
        log_likelihood(inside) + log_likelihood(elsewhere) - log_likelihood([below[0][0] - 1, below[0][1]]);
    (gain >= (below.len() as f64 / FALSE_ALARMS).ln()).then_some(fork)
}

/// Of these runs, if they all had the one share that fits them best.
fn log_likelihood(runs: Runs) -> f64 {
    let all = (runs[0] + runs[1]) as f64;
    runs.into_iter().filter(|&runs| runs > 0).map(|runs| runs as f64 * (runs as f64 / all).ln()).sum()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_turn_is_where_the_lead_is_largest() {
        assert_eq!(turning_fork(&[[20, 80], [20, 9], [19, 1], [5, 0], [1, 0]]), Some(2));
    }

    #[test]
    fn counts_that_show_nothing_name_no_fork() {
        let cases: [(&str, &[Runs]); 5] = [
            ("one run of one", &[[1, 1_000_000], [1, 0]]),
            ("nothing to compare with", &[[40, 0], [7, 0], [1, 0]]),
            ("likely from the root on", &[[80, 20], [40, 10], [1, 0]]),
            ("too few runs", &[[3, 2], [2, 0], [1, 0]]),
            ("no runs", &[[0, 0]]),
        ];
        for (name, below) in cases {
            assert_eq!(turning_fork(below), None, "{name}");
        }
    }

    #[test]
    fn kinds_in_question_count_together_and_the_turn_reaches_to_the_next_fork() {
        let fork = |(depth, counts): (u32, [u64; 3])| Fork {
            depth,
            counts: ["crash", "panic", "pass"].map(String::from).into_iter().zip(counts).collect(),
            ..Fork::default()
        };
        let forks = [(0, [10, 10, 90]), (5, [10, 10, 2]), (9, [0, 1, 0])].map(fork);
        assert_eq!(turning_points(&forks, &[].into(), 12), [].into());
        let (of, point) =
            (["crash", "panic"].map(String::from), TurningPoint { fork: 1, from_depth: 5, to_depth: 8 });
        assert_eq!(turning_points(&forks, &of.clone().into(), 12), of.map(|kind| (kind, point)).into());
    }

    /// Of 1,000 paths to a crash, from whose every fork one run leaves, those that get a turning point.
    fn turns(forks: usize, share_at: impl Fn(usize) -> f64) -> Vec<usize> {
        let mut random = SmallRng::seed_from_u64(1);
        let path = |_| {
            let mut below = vec![[1, 0]; forks + 1];
            for fork in (0..forks).rev() {
                below[fork] = below[fork + 1];
                below[fork][usize::from(!random.random_bool(share_at(fork)))] += 1;
            }
            turning_fork(&below)
        };
        (0..1000).filter_map(path).collect()
    }

    #[test]
    fn chance_seldom_makes_a_turn() {
        for (forks, share) in itertools::iproduct!([5, 20, 100, 1000], [0.01, 0.1, 0.3, 0.5, 0.7]) {
            let named = turns(forks, |_| share).len();
            assert!(named as f64 <= 1000.0 * FALSE_ALARMS, "{named} at {forks} forks and a share of {share}");
        }
    }

    #[test]
    fn a_real_turn_is_found() {
        let named = turns(100, |fork| if fork < 80 { 0.1 } else { 0.9 });
        assert!(named.iter().filter(|fork| fork.abs_diff(80) <= 3).count() >= 950);
    }
}
