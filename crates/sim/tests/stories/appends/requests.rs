//! What appends cost in requests, and what that costs in time. The clock is simulated, so both are exact.

use std::time::Duration;

use rootline_engine::Settings;
use rootline_sim::bill::{Bill, Load};
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

/// 400 nodes a second, each a batch of its own.
const TRICKLE: Load = Load {
    trees: 1,
    partitions: Some(2),
    writers: 100,
    batch_nodes: 1,
    batch_interval: Duration::from_millis(250),
    forks: 0.2,
    warmup: Duration::from_secs(15),
    measured: Duration::from_secs(30),
};

#[test]
fn a_trickle_in_two_partitions_is_cheap_and_prompt() {
    trickle([(1570.0, 325), (880.0, 400)]);
}

/// A known issue.
#[test]
#[should_panic(expected = "over its bound")]
fn one_round_trip_bound_of_trickle() {
    trickle([(1150.0, 250), (700.0, 330)]);
}

fn trickle(bounds: [(f64, u128); 2]) {
    for (interval_ms, (most_dollars, most_ms)) in
        [70, Settings::DEFAULT_COMMIT_INTERVAL_MS].into_iter().zip(bounds)
    {
        stories(0..1, |world| async move {
            let settings = Settings {
                commit_interval: Duration::from_millis(interval_ms),
                ..Settings::for_memory(4 << 30)
            };
            let bill = Bill::of(&Cluster::start(&world, settings, [2, 2, 2]).await, TRICKLE).await;
            println!("{bill}");
            assert!(
                bill.dollars_a_month() < most_dollars && bill.acknowledgement(0.99).as_millis() < most_ms,
                "over its bound: {bill}"
            );
        });
    }
}

#[test]
fn a_writer_that_waits_for_each_acknowledgement_is_not_paced() {
    waiting_writer(150);
}

/// A known issue.
#[test]
#[should_panic(expected = "over its bound")]
fn one_round_trip_bound_of_waiting_writer() {
    waiting_writer(95);
}

fn waiting_writer(most_ms: u64) {
    story(|world| async move {
        let (_, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
        world.store.faults.lock().is_like_s3 = true;
        let (mut pen, began) = (Pen::start(&tree, 1).await, world.now());
        for _ in 0..200 {
            pen.write(1).await;
        }
        let each = (world.now() - began) / 200;
        // The slowest of two writes and a look, and then the record.
        assert!(each < Duration::from_millis(most_ms), "over its bound: {each:?} each");
    });
}

#[test]
fn a_tiny_tree_only_begins_its_levels_and_a_small_one_costs_few_requests_more() {
    small_tree(150, 2);
    small_tree(500, 4);
}

fn small_tree(nodes: usize, most_swaps: usize) {
    story(|world| async move {
        let cluster = Cluster::start(&world, Settings::for_memory(256 << 20), [1, 1, 1]).await;
        wait(2.0).await;
        let tree = Tree::create(&cluster, "small", 8).await;
        let life = async {
            Pen::start(&tree, nodes).await;
            fall_silent(&cluster).await;
        };
        let mut requests = world.store.requests_during(life).await;
        requests.retain(|request| !request.concerns(Object::Roster) && !request.concerns(Object::Witness));
        let swaps = requests.iter().filter(|request| request.writes(Object::LevelsManifest)).count();
        println!("{} requests", requests.len());
        assert!(
            (1..=most_swaps).contains(&swaps) && requests.len() < 250,
            "{swaps} swaps among {} requests",
            requests.len()
        );
        assert_intact(&tree).await;
    });
}
