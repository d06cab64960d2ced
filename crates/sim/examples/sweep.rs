//! Runs a range of seeds, or prints the trace of one. Each seed has a process of its own, so one that never ends or
//! that aborts is named like any other failure.
//!
//! ```text
//! cargo run --profile sweep -p rootline-sim --example sweep -- --mixed --first 400000000 --seeds 100000
//! cargo run --profile sweep -p rootline-sim --example sweep -- --trace 4711
//! ```

use std::iter::{repeat_n, zip};
use std::process::{Command, ExitCode};
use std::time::Instant;

use clap::Parser;
use parking_lot::Mutex;
use rlimit::Resource;
use rootline_sim::workload::{
    FIRST_SEED_THAT_GOES_BACK, FIRST_SEED_WITH_BAD_READS, FIRST_SEED_WITH_LARGE_EVENTS,
    FIRST_SEED_WITH_LOSSES, SEEDS_WITH_BUGS, SEEDS_WITH_PRUNING, Tally, run_seed,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEEDS_BETWEEN_COUNTS: usize = 1000;

const EXTRAS: [u64; 4] = [0, SEEDS_WITH_BUGS, SEEDS_WITH_PRUNING, SEEDS_WITH_BUGS + SEEDS_WITH_PRUNING];
/// Of 240 mixed seeds, how many have each of those extras. The dearest families get the fewest.
const MIX: [(u64, [usize; 4]); 5] = [
    (0, [28, 12, 6, 3]),
    (FIRST_SEED_WITH_LARGE_EVENTS, [12, 4, 2, 1]),
    (FIRST_SEED_WITH_LOSSES, [60, 20, 7, 3]),
    (FIRST_SEED_THAT_GOES_BACK, [32, 8, 1, 1]),
    (FIRST_SEED_WITH_BAD_READS, [28, 6, 4, 2]),
];

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: usize,
    /// Spread the range over all families, by adding a family's first seed to each number.
    #[arg(long)]
    mixed: bool,
    /// How many seeds run at once. [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Stop once this many seeds have failed.
    #[arg(long, default_value_t = 20)]
    most_failures: usize,
    /// A seed that takes more CPU time than this is killed, and has failed.
    #[arg(long, default_value_t = 120)]
    cpu_seconds: u64,
    /// Print every event of this one seed, with the engine's log.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["first", "seeds", "mixed"])]
    trace: Option<u64>,
    /// Run this one seed, and print its tally or its failure.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["first", "seeds", "mixed", "trace"])]
    only: Option<u64>,
}

#[derive(Default)]
struct Results {
    passed: usize,
    failed: Vec<u64>,
    total: Tally,
}

fn main() -> ExitCode {
    let args = Args::parse();
    if args.trace.is_some() {
        tracing_subscriber::fmt().with_env_filter("debug").without_time().with_ansi(false).init();
    } else if args.only.is_some() {
        // The failure is printed with its seed.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let has_passed = match args.trace.or(args.only) {
        Some(seed) => run_here(seed, args.cpu_seconds),
        None => sweep(&args),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_here(seed: u64, cpu_seconds: u64) -> bool {
    Resource::CPU.set(cpu_seconds, cpu_seconds).expect("limiting the CPU time");
    let outcome = run_seed(seed);
    match &outcome {
        Ok(ending) => println!("{}", serde_json::to_string(&ending.value).expect("plain numbers")),
        Err(failure) => println!("{failure}"),
    }
    outcome.is_ok()
}

fn run_in_a_process(seed: u64, cpu_seconds: u64) -> Result<Tally, String> {
    let output = Command::new(std::env::current_exe().expect("this program's path"))
        .args(["--only", &seed.to_string(), "--cpu-seconds", &cpu_seconds.to_string()])
        .output()
        .expect("starting a seed's process");
    let printed = String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).trim().to_owned();
    match output.status.code() {
        Some(0) => Ok(serde_json::from_slice(&output.stdout).expect("a tally")),
        Some(1) => Err(printed),
        _ => Err(format!("seed {seed} used up its CPU time or crashed, with {}. {printed}", output.status)),
    }
}

fn mixed_families() -> Vec<u64> {
    let with_extras = |(first, counts): (u64, [usize; 4])| {
        zip(EXTRAS, counts).flat_map(move |(extra, count)| repeat_n(first + extra, count))
    };
    MIX.into_iter().flat_map(with_extras).collect()
}

fn sweep(args: &Args) -> bool {
    let families = if args.mixed { mixed_families() } else { vec![0] };
    let seeds = (args.first..).zip(families.iter().cycle()).map(|(number, family)| family + number);
    let (seeds, results) = (Mutex::new(seeds.take(args.seeds)), Mutex::new(Results::default()));
    let next_seed = || seeds.lock().next().filter(|_| results.lock().failed.len() < args.most_failures);
    let began = Instant::now();
    let work = || {
        while let Some(seed) = next_seed() {
            let outcome = run_in_a_process(seed, args.cpu_seconds);
            let Results { passed, failed, total } = &mut *results.lock();
            match outcome {
                Ok(tally) => {
                    *passed += 1;
                    *total += tally;
                }
                Err(failure) => {
                    println!("{failure}");
                    failed.push(seed);
                }
            }
            if (*passed + failed.len()).is_multiple_of(SEEDS_BETWEEN_COUNTS) {
                println!("{passed} passed and {} failed after {:.0?}", failed.len(), began.elapsed());
            }
        }
    };
    let threads = args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    let Results { passed, mut failed, total } = results.into_inner();
    failed.sort_unstable();
    println!("{passed} seeds passed in {:.1?}: {total:?}", began.elapsed());
    if !failed.is_empty() {
        println!("{} failed: {failed:?}", failed.len());
    }
    failed.is_empty()
}
