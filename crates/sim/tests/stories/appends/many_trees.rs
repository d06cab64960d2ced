//! What a tree costs follows the nodes appended to it. The settings are those of production.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use rootline_engine::{Node, Settings};
use rootline_protocol::Role;
use rootline_sim::bill::{Bill, Load};
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, fall_silent};
use rootline_sim::world::{Mishap, World, simulate};
use rootline_sim::{Cluster, Tree, persist};

use crate::kit::*;

async fn cluster_of(world: &Arc<World>, nodes: [usize; 3]) -> Arc<Cluster> {
    let cluster = Cluster::start(world, Settings::for_memory(4 << 30), nodes).await;
    wait(2.0).await;
    cluster
}

async fn merge_lag(tree: &Tree) -> f64 {
    tree.describe("query-0").await.unwrap().merge_lag_s
}

#[test]
fn an_append_to_a_light_tree_costs_compact_nodes_few_requests() {
    stories(0..1, |world| async move {
        let load = Load {
            trees: 20,
            partitions: None,
            writers: 20,
            batch_nodes: 1,
            batch_interval: Duration::from_secs(2),
            forks: 0.0,
            warmup: Duration::from_secs(30),
            measured: Duration::from_secs(300),
        };
        let bill = Bill::of(&cluster_of(&world, [3, 1, 2]).await, load).await;
        println!(
            "{bill}\n{} {}",
            bill.requests_for_each_append("compact"),
            bill.requests_for_each_append("")
        );
        assert!(bill.requests_for_each_append("compact") < 3.0, "{bill}");
    });
}

#[test]
fn a_light_tree_among_many_adds_a_few_dollars_a_month() {
    bill_of_light_trees(370);
}

/// A known issue.
#[test]
#[should_panic(expected = "over its bound")]
fn one_round_trip_bound_of_bill_of_light_trees() {
    bill_of_light_trees(300);
}

fn bill_of_light_trees(most_ms: u64) {
    let dollars = |trees| {
        let load = Load {
            trees,
            partitions: None,
            writers: 80,
            batch_nodes: 5,
            batch_interval: Duration::from_secs(1),
            forks: 0.2,
            warmup: Duration::from_secs(30),
            measured: Duration::from_secs(1000),
        };
        let bill =
            simulate(0, |world| async move { Bill::of(&cluster_of(&world, [1, 1, 2]).await, load).await });
        let bill = bill.unwrap_or_else(|failure| panic!("{failure}")).value;
        println!("{bill}");
        assert!(bill.acknowledgement(0.99) < Duration::from_millis(most_ms), "over its bound");
        bill.dollars_a_month()
    };
    let each = (dollars(40) - dollars(1)) / 40.0;
    assert!(each < 3.0, "${each} for each tree");
}

#[test]
fn a_light_log_is_merged_once_a_minute_and_soon_after_its_writer_stops() {
    story(|world| async move {
        let tree = Tree::create(&cluster_of(&world, [1, 1, 1]).await, "light", 1).await;
        let (mut pen, mut longest_lag) = (Pen::start(&tree, 1).await, 0f64);
        let trickle = async {
            for _ in 0..300 {
                tokio::join!(biased; wait(1.0), pen.write(1));
                longest_lag = longest_lag.max(merge_lag(&tree).await);
            }
        };
        let requests = world.store.requests_during(trickle).await;
        let merges =
            requests.iter().filter(|request| request.writes(Object::Data)).map(|request| &request.key);
        let merges = merges.unique().count();
        assert!(
            (4..=8).contains(&merges) && longest_lag < 66.0,
            "{merges} merges, and a lag of {longest_lag} s"
        );
        wait(10.0).await;
        assert_eq!(merge_lag(&tree).await, 0.0);
    });
}

/// Writes a node a second beside a running compact node. Returns the longest lag of the merges, and the longest that it showed.
async fn true_and_shown_lag(world: &Arc<World>, seconds: u64) -> [f64; 2] {
    let tree = Tree::create(&cluster_of(world, [1, 1, 1]).await, "light", 1).await;
    let mut registry = Registry::default();
    world.network.listener("compact-0").unwrap().1.register_metrics(&mut registry);
    let mut pen = Pen::open(&tree, "query-0").await;
    wait(5.0).await;
    let mut lags = [0f64; 2];
    for _ in 0..seconds {
        tokio::join!(biased; wait(1.0), pen.write(1));
        let mut text = String::new();
        encode(&mut text, &registry).unwrap();
        let shown =
            text.lines().find_map(|line| line.split_once(r#"tree_merge_lag_milliseconds{tree="light"} "#));
        let shown = shown.map_or(0.0, |(_, ms)| ms.parse::<f64>().unwrap() / 1000.0);
        lags = [lags[0].max(merge_lag(&tree).await), lags[1].max(shown)];
    }
    lags
}

#[test]
fn a_running_compact_node_shows_the_lag_of_a_stuck_merge() {
    story(|world| async move {
        let _stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Data));
        let [lag, shown] = true_and_shown_lag(&world, 120).await;
        assert!(lag > 110.0 && shown > lag - 5.0, "it shows a lag of {shown} s for one of {lag} s");
    });
}

/// A known issue: it hears of a light log only when that is due.
#[test]
#[should_panic(expected = "it shows a lag of")]
fn a_running_compact_node_shows_a_light_trees_lag() {
    story(|world| async move {
        let [lag, shown] = true_and_shown_lag(&world, 40).await;
        assert!(shown > lag / 2.0, "it shows a lag of {shown} s for one of {lag} s");
    });
}

#[test]
fn a_light_log_is_merged_although_its_owner_dies_before_it_tells() {
    story(|world| async move {
        let cluster = cluster_of(&world, [2, 1, 1]).await;
        let tree = Tree::create(&cluster, "light", 1).await;
        let mut pen = Pen::start(&tree, 1).await;
        for _ in 0..10 {
            wait(3.0).await;
            pen.write(1).await;
        }
        assert!(merge_lag(&tree).await > 10.0);
        cluster.kill(&pen.owner);
        fall_silent(&cluster).await;
        cluster.restart(&pen.owner).await;
        assert_no_garbage(&cluster, &[&tree]).await;
    });
}

#[test]
fn what_a_restart_costs_does_not_grow_with_the_idle_trees() {
    restart_beside_idle_trees(0..1, false);
}

/// A known issue: the other owners end their idle epochs at about this time, restart or not.
#[test]
#[should_panic(expected = " requests")]
fn trees_that_have_just_fallen_idle_cost_no_node_much() {
    // With some seeds, the count stays just under the bound.
    restart_beside_idle_trees(0..4, true);
}

fn restart_beside_idle_trees(seeds: Range<u64>, counts_all_owners: bool) {
    for node in ["compact-0", "ingest-0"] {
        stories(seeds.clone(), |world| async move {
            let cluster = cluster_of(&world, [2, 1, 2]).await;
            let write = async |number| {
                Pen::start(&Tree::create(&cluster, format!("idle-{number}").leak(), 1).await, 3).await;
            };
            stream::iter(0..500).map(write).buffer_unordered(100).count().await;
            fall_silent(&cluster).await;

            cluster.restart(node).await;
            let mut requests = world.store.requests_during(wait(45.0)).await;
            requests.retain(|request| {
                request.key.as_ref().contains("trees/") || request.concerns(Object::Descriptor)
            });
            requests.retain(|request| {
                counts_all_owners || request.is_from(node) || !request.caller.starts_with("ingest")
            });
            println!("{} requests", requests.len());
            assert!(requests.len() < 1500, "{} requests", requests.len());
        });
    }
}

#[test]
fn a_trees_first_streams_get_a_partition_each_through_any_nodes() {
    for interval in [0.0, 1.0] {
        story(|world| async move {
            let cluster = cluster_of(&world, [4, 4, 0]).await;
            cluster
                .call("query-0", |node: Node| async move { node.create_tree("new", None).await })
                .await
                .unwrap();
            let open = async |(number, via): (u8, String)| {
                wait(interval * f64::from(number)).await;
                cluster
                    .call(&via, |node: Node| async move { node.open_stream("new").await })
                    .await
                    .unwrap()
                    .value
            };
            let streams = join_all((0..).zip(cluster.named(|_| true)).map(open)).await;
            let partitions =
                streams.iter().map(|&first_id| world.partition_of("new", first_id)).collect_vec();
            assert!(partitions.iter().all_unique(), "{partitions:?}");
        });
    }
}

#[test]
fn streams_are_spread_evenly_and_few_share_a_partition_only_in_a_crowded_cluster() {
    stories(0..2, |world| async move {
        let cluster = cluster_of(&world, [3, 1, 1]).await;
        world.store.faults.lock().is_like_s3 = true;
        let start_fleet = async |name: &'static str, workers: u32| {
            let start = async |number: u32| {
                wait(f64::from(number) / f64::from(workers)).await;
                let open = move |node: Node| async move {
                    node.create_tree(name, None).await?;
                    node.open_stream(name).await
                };
                let via = format!("ingest-{}", number % 3);
                persist(|| cluster.call(&via, open)).await.unwrap().value
            };
            let streams = join_all((0..workers).map(start)).await;
            streams.into_iter().counts_by(|first_id| world.partition_of(name, first_id))
        };
        assert_eq!(start_fleet("lone", 1).await.len(), 1);
        // They may be heavy, and cannot be moved later.
        let few = start_fleet("few", 16).await;
        assert!(few.values().all(|&count| count <= 3), "{few:?}");

        let crowd = Tree::create(&cluster, "crowd", 32).await;
        join_all(["ingest-0", "ingest-1", "ingest-2"].map(|via| Pen::open(&crowd, via))).await;
        assert_eq!(start_fleet("small", 60).await.len(), 1);
        assert_eq!(start_fleet("medium", 120).await.len(), 2);

        let began = world.now();
        let streams = start_fleet("large", 4000).await;
        assert!(world.now() - began < Duration::from_secs(4), "{:?}", world.now() - began);
        assert!(
            streams.len() == 9 && streams.values().all(|count| (400..490).contains(count)),
            "{streams:?}"
        );
    });
}

async fn beside_newer_trees(world: &Arc<World>) -> (Arc<Cluster>, Arc<Tree>) {
    let cluster = cluster_of(world, [1, 1, 1]).await;
    let tree = Tree::create(&cluster, "oldest", 1).await;
    wait(2.0).await;
    join_all((0..100).map(|number| Tree::create(&cluster, format!("idle-{number}").leak(), 1))).await;
    let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::LevelsManifest));
    Pen::start(&tree, 200).await;
    wait(10.0).await;
    assert!(tree.describe("query-0").await.unwrap().pack_lag_s > 0.0);
    cluster.kill("compact-0");
    stuck.release();
    (cluster, tree)
}

#[test]
fn a_dead_nodes_work_does_not_wait_for_the_sweep_of_idle_trees() {
    stories(0..2, |world| async move {
        let (cluster, tree) = beside_newer_trees(&world).await;
        cluster.restart("compact-0").await;
        wait(20.0).await;
        assert_eq!(tree.describe("query-0").await.unwrap().pack_lag_s, 0.0);
    });
}

#[test]
fn a_sweep_comes_to_every_tree_although_members_keep_changing() {
    stories(0..1, |world| async move {
        let (cluster, tree) = beside_newer_trees(&world).await;
        cluster.restart_all().await;
        for _ in 0..8 {
            wait(20.0).await;
            cluster.add(Role::Query).await;
        }
        assert_eq!(tree.describe("query-0").await.unwrap().pack_lag_s, 0.0);
    });
}

#[test]
fn a_tree_that_was_closed_just_before_all_nodes_died_is_swept_before_long() {
    stories(0..2, |world| async move {
        let (cluster, tree) = beside_newer_trees(&world).await;
        tree.close().await;
        wait(2.0).await;
        let close = |number| {
            cluster.call("query-0", move |node| async move {
                node.close_tree(&format!("idle-{number}"), None).await
            })
        };
        assert!(join_all((0..100).map(close)).await.iter().all(Result::is_ok));
        cluster.kill_all();
        cluster.restart_all().await;
        wait(30.0).await;
        assert_eq!(tree.describe("query-0").await.unwrap().pack_lag_s, 0.0);
    });
}

#[test]
fn idle_trees_cost_nothing_when_a_query_node_is_suspended_and_returns() {
    beside_idle_trees(async |cluster| {
        cluster.pause("query-1");
        wait_until_presumed_dead().await;
        cluster.resume("query-1");
    });
}

/// A known issue: only a sweep finds what the node may have left.
#[test]
#[should_panic(expected = "requests for idle trees")]
fn idle_trees_cost_nothing_when_a_compact_node_restarts() {
    beside_idle_trees(async |cluster| cluster.restart("compact-0").await);
}

fn beside_idle_trees(change_members: impl AsyncFn(&Cluster) + Sync) {
    let change_members = &change_members;
    stories(0..1, |world| async move {
        let cluster = cluster_of(&world, [1, 2, 1]).await;
        join_all((0..10).map(|number| Tree::create(&cluster, format!("idle-{number}").leak(), 1))).await;
        wait(200.0).await;
        let change = async { tokio::join!(biased; change_members(&cluster), wait(30.0)).0 };
        let mut requests = world.store.requests_during(change).await;
        requests.retain(|request| request.concerns(Object::Manifest) || request.reads(Object::Descriptor));
        assert!(requests.is_empty(), "{} requests for idle trees", requests.len());
    });
}

#[test]
fn the_logs_of_many_light_trees_that_end_are_merged_from_memory() {
    stories(0..1, |world| async move {
        let cluster = cluster_of(&world, [1, 1, 1]).await;
        let start = async |number| {
            let tree = Tree::create(&cluster, format!("light-{number}").leak(), 1).await;
            let mut pen = Pen::start(&tree, 1).await;
            for _ in 0..if number < 10 { 50 } else { 80 } {
                tokio::join!(biased; wait(1.0), pen.write(1));
            }
            tree
        };
        let watch = async {
            wait(40.0).await;
            world.store.requests_during(wait(35.0)).await
        };
        let (trees, requests) = tokio::join!(biased; join_all((0..100).map(start)), watch);
        let reads =
            requests.iter().filter(|request| request.is_from("compact-0") && request.reads(Object::Slot));
        assert_eq!((reads.count(), merge_lag(&trees[0]).await), (0, 0.0));
    });
}
