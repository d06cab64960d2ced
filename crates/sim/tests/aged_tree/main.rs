//! One partition gets the runs and files that it has after an hour, a day, a month and a year of 1.5M
//! nodes/s over eight partitions. A file here is one node in place of 16 MiB, and the code is production's.
//!
//!     cargo test --release -p rootline-sim --test aged_tree -- --ignored --nocapture

mod costs;
mod writer;

use std::sync::Arc;
use std::time::Duration;

use cap::Cap;
use costs::Costs;
use mimalloc::MiMalloc;
use rootline_engine::{Settings, TableSettings};
use rootline_sim::Cluster;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{World, simulate_for};
use writer::{TREE, Writer};

#[global_allocator]
static ALLOCATOR: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);

/// In hours.
const AGES: [(&str, u64); 4] = [("hour", 1), ("day", 24), ("month", 720), ("year", 8760)];
/// 5.6 MB/s, in files of 16 MiB.
const FILES_AN_HOUR: u64 = 1210;

fn settings() -> Settings {
    let production = Settings::for_memory(256 << 20);
    Settings {
        block_nodes: 1,
        file_bytes: 1,
        smallest_tier_bytes: 40,
        // In production a run has nine times the pointers: one for each of 500 streams besides each file's.
        table: TableSettings {
            file_rows: production.table.file_rows / 9,
            whole_file_bytes: production.table.whole_file_bytes / 9,
            ..production.table
        },
        // So that an hour fills them, as it does in production.
        most_cache_bytes: 128 << 10,
        ..production
    }
}

#[test]
fn aged_tree() {
    age_through(&AGES[..2]);
}

#[test]
#[ignore = "takes 8 minutes and 7 GB"]
fn aged_tree_for_a_year() {
    age_through(&AGES);
}

fn age_through(ages: &[(&str, u64)]) {
    let costs = simulate_for(Duration::from_hours(24 * 30), 12, |world| grow(world, ages));
    let costs = costs.unwrap_or_else(|failure| panic!("{failure}")).value;
    costs.iter().for_each(|later| later.assert_close_to(&costs[0]));
}

async fn grow(world: Arc<World>, ages: &[(&str, u64)]) -> Vec<Costs> {
    let cluster = Cluster::start(&world, settings(), [1, 1, 1]).await;
    let (mut writer, mut costs) = (Writer::start(&cluster).await, Vec::new());
    for (name, hours) in ages {
        writer.add_full_runs(hours * FILES_AN_HOUR).await;
        costs.push(Costs::measure(&mut writer).await);
        println!("after one {name}: {:.1?}", costs[costs.len() - 1]);
    }
    fall_silent(&cluster).await;
    let described =
        cluster.call("query-0", |node| async move { node.describe_tree(TREE).await }).await.unwrap();
    let is_file = |key: &&str| key.contains("/data/");
    let stored = world.store.bucket.lock().keys().filter(is_file).count() as u64;
    assert_eq!(
        (described.nodes, described.files),
        (writer.nodes(), stored),
        "no node is lost and no file is left"
    );
    costs
}
