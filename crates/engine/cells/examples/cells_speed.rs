//! What the jobs and the queries cost, on real blocks in the benchmark's live shapes, with keys.
//!
//!     cargo run --release --example cells_speed -- search --writers 42 --windows 300
//!
//! It has one thread and no network, and reads its own CPU time as Linux gives it. Each writer appends 94 nodes four
//! times a second, so 4,000 writers are 1.5M nodes/s, and fewer give fewer lineages of the same speed. The history
//! is as 0.9.0 wrote it, and is left out of the paths. Every path is checked against the tree's definition.

#[path = "../tests/cells/kit/mod.rs"]
mod kit;

use clap::Parser;
use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rootline_bench::tree::{BLOCK_NODES, Kinds, Node, Shape, Slice, Spec, Tree, live_grid};
use rootline_engine_base::format::span::Form;
use rootline_engine_base::skiptree::Levels;
use rootline_engine_cells::Rules;
use rootline_protocol::{Event, NodeId, Payloads};

use crate::kit::{Cache, Log, Runs};

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_NODES: u64 = 94;
const BATCHES_A_SECOND: u64 = 4;
const WINDOW_BATCHES: u64 = 16;
/// A fresh leaf is this far past the last window: 6 s.
const LAG_BATCHES: u64 = 24;
/// The second at which the writers start. The history is from second 0.
const START: u64 = 1000;
const QUERIES: usize = 40;

#[derive(Parser)]
struct Args {
    shape: Shape,
    #[arg(long, default_value_t = 42)]
    writers: u64,
    /// Each is 4 s.
    #[arg(long, default_value_t = 40)]
    windows: u64,
    #[arg(long, default_value_t = 16)]
    fan_in: usize,
    /// The windows that a first merge looks ahead. A second one looks at one run.
    #[arg(long, default_value_t = 1)]
    ahead: usize,
    /// The second merge makes no copies.
    #[arg(long)]
    no_copies: bool,
    /// Its copies do not repeat the common kinds.
    #[arg(long)]
    no_kinds: bool,
    #[arg(long)]
    crowd: Option<u32>,
    #[arg(long)]
    stale_seconds: Option<u64>,
    /// As if every path had spent its budget.
    #[arg(long)]
    no_promotions: bool,
    #[arg(long)]
    giant_nodes: Option<usize>,
    /// One node in so many has a crash, whose path is kept.
    #[arg(long, default_value_t = 100_003)]
    crash_every: u64,
}

#[derive(Clone, Copy, Default)]
struct Total {
    /// The windows that its jobs have covered.
    windows: usize,
    nanoseconds: u64,
    read: usize,
    written: usize,
    kept: u64,
    most_held: usize,
}

fn main() {
    let args = Args::parse();
    let usual = Rules::new(Levels { salt: 7 });
    let rules = Rules {
        crowd: args.crowd.unwrap_or(usual.crowd),
        stale_seconds: args.stale_seconds.unwrap_or(usual.stale_seconds),
        saved_promotions: if args.no_promotions { 0 } else { usual.saved_promotions },
        reserved_promotions: if args.no_promotions { 0 } else { usual.reserved_promotions },
        giant_nodes: args.giant_nodes.unwrap_or(usual.giant_nodes),
        ..usual
    };
    let (mut log, mut runs, mut totals) = (Log::new(rules), Runs::default(), [Total::default(); 3]);
    let tree = load_history(&args, &mut log);
    let (live, batches) = (tree.segments.len() - 1, args.windows * WINDOW_BATCHES);
    let mut ids = Vec::new();
    for number in 0..batches + LAG_BATCHES {
        for stream in 0..args.writers as usize {
            let sequences = number * BATCH_NODES..(number + 1) * BATCH_NODES;
            let mut batch = tree.batch(&Slice { segment: live, stream, sequences }).0;
            batch.payloads = with_crashes(batch.first_id.., &batch.payloads, args.crash_every);
            log.append(&batch, START + number / BATCHES_A_SECOND, true);
            ids.push(batch.first_id..batch.end_id());
        }
        if number < batches && (number + 1) % WINDOW_BATCHES == 0 {
            run_jobs(&args, &log, &std::mem::take(&mut ids), &mut runs, &mut totals);
        }
    }

    let window_nodes = (WINDOW_BATCHES * BATCH_NODES * args.writers) as f64;
    let nodes = ((batches + LAG_BATCHES) * BATCH_NODES * args.writers) as f64;
    let logged = log.blocks.values().filter(|logged| logged.second >= START);
    let log_bytes = logged.map(|logged| logged.block.byte_len()).sum::<usize>() as f64 / nodes;
    let labels = log.label_bytes as f64 / nodes;
    println!(
        "{:?}, {} writers, {} windows: log {log_bytes:.1} B, labels {labels:.2} B",
        args.shape, args.writers, args.windows
    );
    for (name, total) in ["window", "merge 1", "merge 2"].iter().zip(totals).filter(|job| job.1.windows > 0) {
        let [time, read, written, kept] = [
            total.nanoseconds as f64 / 1e3,
            total.read as f64,
            total.written as f64,
            100.0 * total.kept as f64,
        ]
        .map(|all| all / total.windows as f64 / window_nodes);
        let held = total.most_held >> 20;
        println!(
            "  {name}: {time:.2} us, {read:.1} B read, {written:.1} B written, {kept:.1}% kept, {held} MiB held"
        );
    }

    let (mut rng, end) = (SmallRng::seed_from_u64(1), (batches + LAG_BATCHES) * BATCH_NODES);
    let node =
        |stream, sequence| Node { segment: live, place: tree.segments[live].grid.place(stream, sequence) };
    let mut leaves = |sequences: std::ops::Range<u64>| {
        let leaf = |_| node(rng.random_range(0..args.writers as usize), rng.random_range(sequences.clone()));
        (0..QUERIES).map(leaf).collect_vec()
    };
    let (fresh, older) = (leaves(end - 240..end), leaves(end * 3 / 5..end * 4 / 5));
    let is_crash = |&node: &Node| tree.id(node).is_multiple_of(args.crash_every);
    let nodes = (end * 3 / 5..end * 4 / 5).cartesian_product(0..args.writers as usize);
    let crashes =
        nodes.map(|(sequence, stream)| node(stream, sequence)).filter(is_crash).take(QUERIES).collect_vec();
    for (name, leaves) in [("fresh", fresh), ("older", older), ("crash", crashes)] {
        ask(name, &leaves, &tree, &log, &runs);
    }
}

/// The benchmark has crashes only in its history.
fn with_crashes(ids: impl Iterator<Item = NodeId>, payloads: &Payloads, every: u64) -> Payloads {
    let mut all = Payloads::with_capacity(payloads.len(), payloads.byte_len());
    for (payload, id) in payloads.iter().zip(ids) {
        if id.is_multiple_of(every) {
            all.push(
                payload.key(),
                payload.events().chain([Event { kind: "crash", time: None, body: b"lost an entry" }]),
            );
        } else {
            all.push_payload(payload);
        }
    }
    all
}

fn load_history(args: &Args, log: &mut Log) -> Tree {
    let Args { shape, crash_every, .. } = *args;
    let depth =
        if matches!(shape, Shape::Scatter | Shape::Relay | Shape::Beam | Shape::Late) { 200 } else { 2000 };
    let spec = Spec {
        shape,
        seed: 7,
        nodes: 300_000,
        depth,
        writer_changes: 20,
        crash_every,
        keys: true,
        large_nodes: false,
    };
    let (mut tree, mut first_ids) = (Tree::plan(spec), (1..).map(|stream: u64| stream << 32));
    for segment in &mut tree.segments {
        segment.first_ids = first_ids.by_ref().take(segment.grid.streams as usize).collect();
    }
    for (segment, grid) in tree.segments.iter().map(|segment| segment.grid).enumerate() {
        for (epoch, lane) in (0..grid.epochs()).cartesian_product(0..grid.lanes) {
            let (stream, all) = grid.turn_of(epoch, lane);
            for start in all.clone().step_by(BLOCK_NODES as usize) {
                let sequences = start..all.end.min(start + BLOCK_NODES);
                log.append(&tree.batch(&Slice { segment, stream, sequences }).0, 0, false);
            }
        }
    }
    let grid = live_grid(shape, args.writers, BATCH_NODES as f64);
    tree.with_live(grid, first_ids.take(args.writers as usize).collect())
}

/// A window, and the merges that are then due.
fn run_jobs(args: &Args, log: &Log, ids: &[std::ops::Range<u64>], runs: &mut Runs, totals: &mut [Total; 3]) {
    let copies = if args.no_copies {
        Form::Rows
    } else if args.no_kinds {
        Form::Columns
    } else {
        Form::ColumnsAndKinds
    };
    for (job, total) in totals.iter_mut().enumerate() {
        let start = cpu_nanoseconds();
        let work = match job {
            0 => runs.window(log, ids),
            1 if runs.tiers[0].len() == args.fan_in + args.ahead => {
                runs.merge(0, args.ahead, &[], Form::Rows, log.rules)
            }
            2 if runs.tiers[1].len() == args.fan_in + 1 => runs.merge(1, 1, &[], copies, log.rules),
            _ => continue,
        };
        total.nanoseconds += cpu_nanoseconds() - start;
        total.windows += args.fan_in.pow(job as u32);
        (total.read, total.written) = (total.read + work.read, total.written + work.written);
        (total.kept, total.most_held) = (total.kept + work.kept, total.most_held.max(work.most_held));
    }
}

/// Each leaf with nothing cached but the indexes, and then with what the leaves before it have read.
fn ask(name: &str, leaves: &[Node], tree: &Tree, log: &Log, runs: &Runs) {
    let mut warm = Cache::default();
    let costs = leaves.iter().map(|&leaf| {
        let cold = kit::path(log, runs, tree.id(leaf), START, &mut Cache::default());
        let path = tree.ancestry(leaf).take_while(|node| node.segment == leaf.segment).collect_vec();
        assert!(path.iter().map(|&node| tree.id(node)).eq(cold.ids.iter().copied()));
        let payloads = tree.payloads(&path, Kinds::All);
        assert!(with_crashes(cold.ids.iter().copied(), &payloads, tree.spec.crash_every) == cold.payloads);
        let warm = kit::path(log, runs, tree.id(leaf), START, &mut warm);
        [
            path.len(),
            cold.copied,
            cold.reads,
            cold.blocks,
            cold.bytes / 1000,
            cold.rounds,
            warm.reads + warm.blocks,
        ]
    });
    let costs = costs.collect_vec();
    let columns = ["depth", "copied", "reads", "blocks", "kB", "rounds", "warm reads"].iter().enumerate();
    let columns = columns.filter_map(|(at, name)| {
        let all = costs.iter().map(|cost| cost[at]).sorted().collect_vec();
        Some(format!("{name} {} ({})", all.get(all.len() / 2)?, all.last()?))
    });
    println!("  {name}, median (most) of {}: {}", costs.len(), columns.format(", "));
}

fn cpu_nanoseconds() -> u64 {
    // This brings the count up to date.
    std::thread::yield_now();
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this runs on Linux");
    stat.split(' ').next().and_then(|time| time.parse().ok()).expect("it begins with the CPU time")
}
