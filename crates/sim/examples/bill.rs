//! Prints the store requests of steady appends by role, verb and object, with their price.
//!
//! ```text
//! cargo run --release -p rootline-sim --example bill                                  # 1.5M nodes/s; takes minutes
//! cargo run --release -p rootline-sim --example bill -- --writers 100 --batch-nodes 1 # 400 nodes/s
//! ```

use std::time::Duration;

use clap::Parser;
use rootline_engine::Settings;
use rootline_sim::Cluster;
use rootline_sim::bill::{Bill, Load};
use rootline_sim::world::simulate;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// The writers are spread over them very unevenly.
    #[arg(long, default_value_t = 1)]
    trees: usize,
    /// Ingest nodes, and as many compact nodes.
    #[arg(long, default_value_t = 2)]
    nodes: usize,
    #[arg(long, default_value_t = 4000)]
    writers: usize,
    /// The time between two batches of one writer.
    #[arg(long, value_name = "MS", default_value_t = 250)]
    batch_interval: u64,
    #[arg(long, default_value_t = 94)]
    batch_nodes: u64,
    /// The share of batches that fork from another writer's.
    #[arg(long, default_value_t = 0.2)]
    forks: f64,
    #[arg(long)]
    partitions: Option<u16>,
    /// As in `rootline serve`.
    #[arg(long, value_name = "MS")]
    commit_interval: Option<u64>,
    /// As in `rootline serve`. Collection is counted only if the warm-up is longer.
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    replica_lag: u64,
    #[arg(long, default_value_t = 20)]
    warmup: u64,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() {
    let args = Args::parse();
    let load = Load {
        trees: args.trees,
        partitions: args.partitions,
        writers: args.writers,
        batch_nodes: args.batch_nodes,
        batch_interval: Duration::from_millis(args.batch_interval),
        forks: args.forks,
        warmup: Duration::from_secs(args.warmup),
        measured: Duration::from_secs(args.seconds),
    };
    let mut settings = Settings::for_memory(4 << 30);
    settings.commit_interval = args.commit_interval.map_or(settings.commit_interval, Duration::from_millis);
    settings.replica_lag = Duration::from_secs(args.replica_lag);
    let run = simulate(args.seed, |world| async move {
        world.network.faults.lock().latency_ms = 1;
        Bill::of(&Cluster::start(&world, settings, [args.nodes, 2, args.nodes]).await, load).await
    });
    println!("{}", run.unwrap_or_else(|failure| panic!("{failure}")).value);
}
