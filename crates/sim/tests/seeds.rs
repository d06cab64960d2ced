//! The random simulation: a quick fixed set of seeds, and every seed that ever failed.
//! `examples/sweep.rs` runs more.

use rootline_sim::workload::{
    FIRST_SEED_THAT_GOES_BACK, FIRST_SEED_WITH_BAD_READS, FIRST_SEED_WITH_LOSSES, SEEDS_WITH_BUGS,
    SEEDS_WITH_PRUNING,
};
use rootline_sim::workload::{
    FIRST_SEED_WITH_LARGE_EVENTS, FIRST_SEED_WITH_STRANGERS, Tally, retell_seed, run_seed,
};
use rootline_sim::world::Ending;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEEDS_PER_THREAD: usize = 7;

fn endings(seeds: impl IntoIterator<Item = u64>) -> Vec<Ending<Tally>> {
    let start = |seeds: &[u64]| {
        let seeds = seeds.to_vec();
        std::thread::spawn(|| Vec::from_iter(seeds.into_iter().map(run_seed)))
    };
    let threads = Vec::from_iter(Vec::from_iter(seeds).chunks(SEEDS_PER_THREAD).map(start));
    let endings = threads.into_iter().flat_map(|thread| thread.join().unwrap());
    endings.map(|ending| ending.unwrap_or_else(|failure| panic!("{failure}"))).collect()
}

fn run(seeds: impl IntoIterator<Item = u64>) -> Tally {
    let mut total = Tally::default();
    for ending in endings(seeds) {
        total += ending.value;
    }
    total
}

/// Seeds that did nothing would pass too.
fn run_hundred_from(first: u64) {
    let total = run(first..first + 100);
    assert!(total.saved_nodes > 2000 && total.answered_reads > 1000 && total.incidents > 300, "{total:?}");
    assert!(total.span_files > 300 && total.span_reads > 300, "{total:?}");
}

#[test]
fn the_first_hundred_seeds_keep_every_promise() {
    run_hundred_from(0);
}

#[test]
fn the_second_hundred_seeds_keep_every_promise() {
    run_hundred_from(100);
}

#[test]
fn a_hundred_seeds_with_nodes_of_other_clusters_keep_every_promise() {
    run_hundred_from(FIRST_SEED_WITH_STRANGERS);
}

#[test]
fn a_hundred_seeds_with_large_events_keep_every_promise() {
    run_hundred_from(FIRST_SEED_WITH_LARGE_EVENTS);
}

#[test]
fn seeds_that_lose_objects_of_every_kind_keep_every_promise() {
    let total = run(FIRST_SEED_WITH_LOSSES..FIRST_SEED_WITH_LOSSES + 42);
    assert!(total.saved_nodes > 800 && total.incidents > 120, "{total:?}");
}

#[test]
fn seeds_whose_store_goes_back_keep_every_promise() {
    let total = run(FIRST_SEED_THAT_GOES_BACK..FIRST_SEED_THAT_GOES_BACK + 42);
    assert!(total.saved_nodes > 800 && total.answered_reads > 400, "{total:?}");
}

#[test]
fn seeds_whose_store_denies_and_garbles_objects_keep_every_promise() {
    let total = run(FIRST_SEED_WITH_BAD_READS..FIRST_SEED_WITH_BAD_READS + 42);
    assert!(total.saved_nodes > 800 && total.incidents > 120, "{total:?}");
}

#[test]
fn seeds_of_every_sort_count_their_bugs_exactly() {
    let firsts = [0, FIRST_SEED_WITH_LARGE_EVENTS, FIRST_SEED_WITH_LOSSES, FIRST_SEED_THAT_GOES_BACK];
    let total = run(firsts.into_iter().flat_map(|first| (first + SEEDS_WITH_BUGS..).take(21)));
    assert!(total.bug_tables > 200, "{total:?}");
}

#[test]
fn seeds_that_prune_a_tree_keep_exactly_its_kept_paths() {
    run([0, FIRST_SEED_WITH_LARGE_EVENTS]
        .into_iter()
        .flat_map(|first| (first + SEEDS_WITH_PRUNING..).take(40)));
}

#[test]
fn seeds_that_prune_a_tree_while_the_store_loses_objects_or_goes_back_keep_its_kept_paths() {
    let firsts = [FIRST_SEED_WITH_LOSSES, FIRST_SEED_THAT_GOES_BACK];
    run(firsts.into_iter().flat_map(|first| (first + SEEDS_WITH_PRUNING..).take(21)));
}

#[test]
fn seeds_that_prune_a_tree_while_the_store_denies_and_garbles_objects_keep_its_kept_paths() {
    run((FIRST_SEED_WITH_BAD_READS + SEEDS_WITH_PRUNING..).take(7));
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let total = run(lines.flat_map(str::split_whitespace).map(|seed| seed.parse().expect("a seed")));
    assert!(total.saved_nodes > 0);
}

/// A surge or a short deadline on a link of 20 kB/s makes each outlast a client's 90 s in about half of its timings.
const ON_VERY_SLOW_LINKS: [u64; 4] = [1000000811691, 1000000811520, 1000000810447, 1500400002318];

const TIMINGS: u64 = 40;

/// Any other broken promise is a panic.
fn ends_in_time(seed: u64, added_ms: u64) -> bool {
    let Err(failure) = retell_seed(seed, added_ms) else { return true };
    let failure = format!("with {added_ms} ms more, {failure}");
    println!("{failure}");
    assert!(failure.contains(": service ") || failure.contains("never answers"), "{failure}");
    false
}

/// `known_issues` holds them to their time. Here they get longer, so that their other promises are checked to the end.
#[test]
fn seeds_that_overload_a_very_slow_link_only_make_calls_wait() {
    rootline_sim::RESUMES_WITHIN.set(2 * rootline_sim::RESUMES_WITHIN.get());
    for seed in ON_VERY_SLOW_LINKS {
        assert!((0..TIMINGS).any(|added_ms| ends_in_time(seed, added_ms)), "{seed} never ends");
    }
}

#[test]
fn a_seed_replays_exactly_on_any_thread() {
    // Backwards, each seed follows others on its thread.
    let hashes = Vec::from_iter(endings((0..25).chain((0..25).rev())).iter().map(|ending| ending.trace_hash));
    assert!(hashes.iter().eq(hashes.iter().rev()), "{hashes:?}");
    assert!(hashes[..25].windows(2).all(|pair| pair[0] != pair[1]));
}

/// Any change to the engine leads a seed elsewhere, so these try many timings, and end at the first that fails.
mod known_issues {
    use super::{ON_VERY_SLOW_LINKS, TIMINGS, ends_in_time};

    fn run_every_timing(seed: u64) {
        assert!((0..TIMINGS).all(|added_ms| ends_in_time(seed, added_ms)), "a call was late");
    }

    #[test]
    #[should_panic(expected = "a call was late")]
    fn a_small_node_on_a_very_slow_link_takes_each_batch_in_time() {
        run_every_timing(ON_VERY_SLOW_LINKS[0]);
    }

    #[test]
    #[should_panic(expected = "a call was late")]
    fn commits_that_fill_a_very_slow_link_end_in_time() {
        run_every_timing(ON_VERY_SLOW_LINKS[1]);
    }

    #[test]
    #[should_panic(expected = "a call was late")]
    fn a_log_on_a_very_slow_link_is_not_given_up_again_and_again() {
        run_every_timing(ON_VERY_SLOW_LINKS[2]);
    }

    #[test]
    #[should_panic(expected = "a call was late")]
    fn a_surge_amid_faults_on_a_very_slow_link_is_served_in_time() {
        run_every_timing(ON_VERY_SLOW_LINKS[3]);
    }
}
