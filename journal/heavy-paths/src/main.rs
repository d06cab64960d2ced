//! Heavy-path order in merged runs: the layout that packs were measured against.
//!
//! A **run** holds the nodes of one time window, of all partitions, in preorder with each node's heaviest
//! child first. A path then crosses a run in a few ranges of positions, and nothing is copied:
//!
//! ```text
//! a ─ b ─ c ─ d ─ e        position  0 1 2 3 4 5 6 7
//!     │   └─ f             node      a b c d e f g h
//!     └─ g ─ h             the path to h is 0..2 and 6..8
//! ```
//!
//! `format` has the bytes, `compact` orders and merges runs, `query` serves paths over HTTP, and `trial`
//! feeds it the benchmark's trees and measures it. `./measure` runs a whole trial.
//!
//! This is a record, and is not kept up. It borrows files of the benchmark and the engine, and builds at the
//! commit `ee6335c`, where it also passes clippy. Later commits check only its formatting.

mod compact;
mod format;
mod query;
mod store;
mod trial;

#[rustfmt::skip]
#[allow(dead_code)]
#[path = "../../../crates/bench/src/check/mod.rs"]
mod check;
#[rustfmt::skip]
#[allow(dead_code, unused_imports)]
#[path = "../../../crates/bench/src/tree/mod.rs"]
mod tree;
#[rustfmt::skip]
#[allow(dead_code)]
#[path = "../../../crates/engine/src/format/wire.rs"]
mod wire;

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::store::Store;
use crate::tree::Shape;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// The URL of a stand-in store
    #[arg(long)]
    store: String,
    #[arg(long, default_value = "search")]
    shape: Shape,
    #[arg(long, default_value_t = 20_000_000)]
    nodes: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Write the tree as runs of the lowest tier
    Load {
        #[arg(long, default_value_t = 1_000_000)]
        window: usize,
        #[arg(long, default_value = "exits")]
        links: trial::Links,
    },
    /// Merge runs, eight of a tier at a time
    Compact {
        #[arg(long, default_value_t = usize::MAX)]
        merges: usize,
    },
    /// Warm a query node, do the next merge, and count what the same queries read again
    Churn,
    /// Answer path queries on a free port
    Serve,
    /// Time cold queries, alone and in bursts
    Ask {
        #[arg(long, default_value_t = 10)]
        samples: usize,
    },
}

fn main() -> Result<()> {
    let args = Args::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let store = Store::connect(&args.store, runtime.handle().clone())?;
    let tree = || trial::plan(args.shape, args.nodes, 400_000);
    match args.command {
        Command::Load { window, links } => trial::load(&store, &tree(), window, links),
        Command::Compact { merges } => trial::compact(&store, merges),
        Command::Churn => trial::churn(&store, &tree()),
        Command::Serve => runtime.block_on(query::serve(store)),
        Command::Ask { samples } => runtime.block_on(trial::ask(&args.store, &tree(), samples)),
    }
}
