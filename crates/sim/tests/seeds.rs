//! The random simulation: a quick fixed set of seeds, and every seed that ever failed.
//! `examples/sweep.rs` runs more.

use rootline_sim::workload::{Tally, run_seed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn run(seeds: impl IntoIterator<Item = u64>) -> Tally {
    let mut total = Tally::default();
    for seed in seeds {
        total += run_seed(seed).unwrap_or_else(|failure| panic!("{failure}")).value;
    }
    total
}

/// Seeds that did nothing would pass too.
fn run_hundred_from(first: u64) {
    let total = run(first..first + 100);
    assert!(total.saved_nodes > 2000 && total.answered_reads > 1000 && total.incidents > 300, "{total:?}");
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
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let total = run(lines.flat_map(str::split_whitespace).map(|seed| seed.parse().expect("a seed")));
    assert!(total.saved_nodes > 0);
}

#[test]
fn a_seed_replays_exactly_on_any_thread() {
    let hashes = || (0..25).map(|seed| run_seed(seed).unwrap().trace_hash).collect::<Vec<_>>();
    let elsewhere = std::thread::spawn(hashes);
    let here = hashes();
    assert_eq!(here, elsewhere.join().unwrap());
    assert!(here.windows(2).all(|pair| pair[0] != pair[1]));
}
