//! One partition of a tree with a key on every node grows 30 and then 365 times as old as it is after a day.
//! The code is production's, and so are the tiers of its tables. A run here is 128 nodes, and a day 256 runs in
//! place of 35,000. So the tables have fewer tiers on that day, and each further one weighs more.
//!
//!     cargo test --release -p rootline-sim --test aged_tree -- --ignored --nocapture

mod costs;
mod writer;

use std::sync::{Arc, LazyLock};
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

/// In days.
const AGES: [(&str, u64); 4] = [("day", 1), ("week", 7), ("month", 30), ("year", 365)];
const RUNS_A_DAY: u64 = 256;

static YEAR: LazyLock<Vec<Costs>> = LazyLock::new(|| age_through(&AGES));

fn settings() -> Settings {
    let production = Settings::for_memory(256 << 20);
    Settings {
        // Each append fills the log, and becomes a full run.
        block_nodes: 16,
        file_bytes: 16 << 10,
        log_bytes: 4096,
        full_run_bytes: 4096,
        recent_run_bytes: 16 << 10,
        stored_levels: [4, 6, 8, 9],
        table: TableSettings {
            page_rows: 16,
            file_rows: 128,
            whole_file_bytes: 256,
            // A year then has one level of lists, as it does in production.
            list_entries: 256,
            // This store takes no time, so the garbage of all a merge's jobs must fit in the manifest at once.
            merge_bytes: 4 << 20,
            ..production.table
        },
        // So that a day fills them, as it does in production.
        most_cache_bytes: 128 << 10,
        orphan_search_objects: 200,
        ..production
    }
}

#[test]
fn aged_tree() {
    let costs = age_through(&AGES[..2]);
    costs[1].assert_appends_as_cheap_as(&costs[0]);
    costs[1].assert_paths_as_quick_as(&costs[0]);
}

#[test]
#[ignore = "takes 10 minutes"]
#[should_panic(expected = "an append's requests: ")] // A known issue.
fn appends_after_a_year() {
    YEAR.iter().for_each(|later| later.assert_appends_as_cheap_as(&YEAR[0]));
}

#[test]
#[ignore = "takes 10 minutes"]
#[should_panic(expected = "a path's rounds: ")] // A known issue.
fn paths_after_a_year() {
    YEAR.iter().for_each(|later| later.assert_paths_as_quick_as(&YEAR[0]));
}

fn age_through(ages: &[(&str, u64)]) -> Vec<Costs> {
    let costs = simulate_for(Duration::from_hours(24 * 30), 12, |world| grow(world, ages));
    let costs = costs.unwrap_or_else(|failure| panic!("{failure}")).value;
    costs.iter().for_each(|later| later.assert_close_to(&costs[0]));
    costs
}

async fn grow(world: Arc<World>, ages: &[(&str, u64)]) -> Vec<Costs> {
    let cluster = Cluster::start(&world, settings(), [1, 1, 1]).await;
    let (mut writer, mut costs) = (Writer::start(&cluster).await, Vec::new());
    for (name, days) in ages {
        costs.push(Costs::measure(&mut writer, days * RUNS_A_DAY).await);
        println!("after one {name}: {:.1?}", costs[costs.len() - 1]);
        writer.assert_no_garbage_was_forgotten();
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
