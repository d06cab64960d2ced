//! A model of levels that are cut by time and sorted by cell. `journal/levels-by-cell.md` says what became of it.
//!
//!     levels-model SHAPE WRITERS WINDOWS [FAN_IN [TIERS [ASKED]]]   4,000 writers are 1.5M nodes/s; a window is 4 s
//!     levels-model parts [FILE]                                     codecs, index rows and the table of depths
//!
//! In each of the last `ASKED` windows, one query node with a cache gets 130 fresh leaves a second for 4,000 writers.
//!
//! It has real events, ZSTD, checksums and sorting, on one thread. The store is memory, so there is no HTTP.
//! Windows are exact cuts, which the engine's would only nearly be.

mod build;
mod parts;
mod query;
mod run;
mod tree;
mod wire;

use run::Run;
use tree::{Shape, Tree, WINDOW};
use wire::{below, cpu, mix};

/// A fresh leaf is 6 s past the last window.
const LAG: u64 = WINDOW * 3 / 2;

#[derive(Default, Clone)]
struct Tier {
    /// The appended nodes that its jobs have covered.
    appended: f64,
    seconds: f64,
    read: f64,
    written: f64,
    kept: f64,
    moved: f64,
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let shape = match args[0].as_str() {
        "search" => Shape::Search,
        "islands" => Shape::Islands,
        "relay" => Shape::Relay,
        "scatter" => Shape::Scatter,
        "shuffle" => Shape::Shuffle,
        "rerun" => Shape::Rerun,
        "late" => Shape::Late,
        "slow" => Shape::Slow,
        "best" => Shape::Best,
        "beam" => Shape::Beam,
        _ => return parts::all(args.get(1)),
    };
    let number = |at: usize, default| args.get(at).map_or(default, |text| text.parse::<u64>().unwrap());
    let (tree, windows) = (Tree { shape, writers: number(1, 4000) }, number(2, 16));
    let (fan_in, tiers) = (number(3, 16) as usize, number(4, 3) as usize);
    let (mut ingest, mut builder) = (tree::Ingest::new(tree), build::Builder::new());
    let (mut runs, mut costs) =
        ((0..tiers).map(|_| Vec::new()).collect::<Vec<Vec<Run>>>(), vec![Tier::default(); tiers]);
    let (asked, mut cache, mut answers) = (number(5, 0), query::Cache::default(), Vec::new());

    for window in 0..windows {
        let blocks = ingest.window(window);
        for tier in 0..tiers {
            if tier > 0 && runs[tier - 1].len() <= fan_in {
                break;
            }
            let (start, moved) = (cpu(), builder.moved);
            let (mut run, read) = if tier == 0 {
                (builder.window(window as u32, &blocks), blocks.iter().map(Vec::len).sum::<usize>())
            } else {
                (builder.merge(&runs[tier - 1]), runs[tier - 1].iter().map(|run| run.bytes.len()).sum())
            };
            let cost = &mut costs[tier];
            cost.seconds += cpu() - start;
            cost.appended += (run.windows.len() as u64 * WINDOW * tree.writers) as f64;
            (cost.read, cost.written) = (cost.read + read as f64, cost.written + run.size() as f64);
            (cost.kept, cost.moved) =
                (cost.kept + run.nodes as f64, cost.moved + (builder.moved - moved) as f64);
            run.bytes.shrink_to_fit();
            runs[tier].push(run);
            if tier > 0 {
                runs[tier - 1].drain(..fan_in);
            }
        }
        let live: Vec<&Run> = runs.iter().rev().flatten().collect();
        for at in (0..tree.writers * 13 / 100).filter(|_| window + asked >= windows) {
            let leaf = below(mix(window, at), tree.writers) << 32
                | ((window + 2) * WINDOW + below(mix(!window, at), WINDOW));
            answers.push(query::path(tree, &ingest.promoted, &live, leaf, &mut cache));
        }
    }

    let nodes = windows * WINDOW * tree.writers;
    println!(
        "{shape:?}: {} writers, {windows} windows, {}M nodes, fan-in {fan_in}",
        tree.writers,
        nodes / 1_000_000
    );
    for (tier, cost) in costs.iter().enumerate().filter(|(_, cost)| cost.appended > 0.0) {
        let [time, read, written, kept, moved] =
            [cost.seconds * 1e6, cost.read, cost.written, cost.kept * 100.0, cost.moved * 100.0]
                .map(|all| all / cost.appended);
        let count = runs[tier].len();
        println!(
            "  tier {tier}: {time:.3} us, {read:.1} B read, {written:.1} B written, {kept:.0}% kept, {moved:.0}% moved; {count} runs"
        );
    }
    let live: Vec<&Run> = runs.iter().rev().flatten().collect();
    let fences =
        live.iter().map(|run| run.pages.len() + run.row_pages.len()).sum::<usize>() * run::FENCE_BYTES;
    println!(
        "  fences: {:.4} B a node; largest cell: {} nodes, {} MB kept; {} promoted",
        fences as f64 / nodes as f64,
        builder.cell.largest,
        builder.largest_arena >> 20,
        ingest.promoted.len()
    );
    if asked > 0 {
        let warm = &answers[answers.len() / 5..];
        let mean =
            |of: fn(&query::Cost) -> usize| warm.iter().map(of).sum::<usize>() as f64 / warm.len() as f64;
        let [reads, blocks, bytes] =
            [mean(|cost| cost.reads), mean(|cost| cost.blocks), mean(|cost| cost.bytes)];
        println!(
            "  warm, mean of {}: reads {reads:.1}, blocks {blocks:.1}, KB {:.0}",
            warm.len(),
            bytes / 1e3
        );
    }
    let end = windows * WINDOW;
    for (name, first, count) in [("fresh", end + LAG - 240, 240), ("older", end * 4 / 5, end / 5)] {
        let leaf = |at| below(mix(20, at), tree.writers) << 32 | (first + below(mix(21, at), count));
        let costs: Vec<_> = (0..40)
            .map(|at| query::path(tree, &ingest.promoted, &live, leaf(at), &mut query::Cache::default()))
            .collect();
        let spread = |of: fn(&query::Cost) -> usize| {
            let mut all: Vec<_> = costs.iter().map(of).collect();
            all.sort_unstable();
            format!("{} ({})", all[all.len() / 2], all[all.len() - 1])
        };
        println!(
            "  {name} leaf, median (most) of 40: depth {}, reads {}, blocks {}, KB {}, rounds {}",
            spread(|cost| cost.depth),
            spread(|cost| cost.reads),
            spread(|cost| cost.blocks),
            spread(|cost| cost.bytes / 1000),
            spread(|cost| cost.rounds)
        );
    }
}
