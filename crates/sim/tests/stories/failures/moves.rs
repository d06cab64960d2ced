//! A partition that moves to another owner starts no job, and no work is left behind. The settings are those of production.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rootline_engine::Settings;
use rootline_protocol::Role;
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, fall_silent};
use rootline_sim::world::{Mishap, Request, World};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;
use crate::standstills::light_trees;

const TREES: usize = 240;
/// A light log among many waits so many seconds for its merge.
const TURN: f64 = 120.0;

async fn cluster_of(world: &Arc<World>, nodes: [usize; 3]) -> Arc<Cluster> {
    let cluster = Cluster::start(world, Settings::for_memory(4 << 30), nodes).await;
    wait(2.0).await;
    cluster
}

#[derive(Debug)]
struct Cost {
    requests: usize,
    of_compact_nodes: usize,
    merges: usize,
    merges_by_compact_nodes: usize,
}

impl Cost {
    fn of<'a>(requests: impl IntoIterator<Item = &'a Request>) -> Cost {
        let requests = requests.into_iter().filter(|request| !request.concerns(Object::Roster)).collect_vec();
        let is_compact = |request: &Request| request.caller.starts_with("compact");
        let runs = requests.iter().filter(|request| request.writes(Object::Data));
        let runs = runs.unique_by(|request| &request.key).collect_vec();
        Cost {
            requests: requests.len(),
            of_compact_nodes: requests.iter().filter(|request| is_compact(request)).count(),
            merges: runs.len(),
            merges_by_compact_nodes: runs.iter().filter(|request| is_compact(request)).count(),
        }
    }
}

/// Three owners take an append to each tree every two seconds, and the trees' merges are spread over a turn.
/// The bounds are on the requests in the 30 s from the `fault` on, and in those and the next turn.
fn under_load(fault: impl AsyncFn(&Cluster) + Sync, most_soon: usize, most_in_all: usize) {
    let fault = &fault;
    stories(0..1, |world| async move {
        let (world, cluster) = (&world, &cluster_of(&world, [3, 1, 2]).await);
        let end = world.now() + Duration::from_secs_f64(2.0 * TURN + 40.0);
        let write = async |number| {
            wait(TURN * number as f64 / TREES as f64).await;
            let tree = Tree::create(cluster, format!("light-{number}").leak(), 1).await;
            let (mut pen, mut nodes) = (Pen::start(&tree, 1).await, 1);
            while world.now() < end {
                tokio::join!(biased; wait(2.0), pen.write(1));
                nodes += 1;
            }
            let described = tree.describe("query-0").await.unwrap();
            assert_eq!(described.nodes, nodes);
            assert!(described.merge_lag_s < TURN + 20.0, "a lag of {} s", described.merge_lag_s);
        };
        let watch = async {
            wait(TURN + 5.0).await;
            let strike = async { tokio::join!(biased; fault(cluster), wait(30.0)).0 };
            (world.store.requests_during(strike).await, world.store.requests_during(wait(TURN)).await)
        };
        let (_, (first, later)) = tokio::join!(biased; join_all((0..TREES).map(write)), watch);
        let (soon, in_all) = (Cost::of(&first), Cost::of(first.iter().chain(&later)));
        println!("soon: {soon:?}\nin all: {in_all:?}");
        assert!(soon.requests < most_soon && soon.of_compact_nodes < 4000, "{soon:?}");
        assert!(in_all.requests < most_in_all, "{in_all:?}");
        // With no fault there are 60 and 300.
        assert!(soon.merges < 85 && in_all.merges < 325, "{soon:?}, {in_all:?}");
        assert!(in_all.merges_by_compact_nodes < 15, "{in_all:?}");
    });
}

async fn pause_an_owner(cluster: &Cluster) {
    cluster.pause("ingest-0");
    wait(8.0).await;
    cluster.resume("ingest-0");
}

#[test]
fn calm_owners_merge_each_light_log_once_in_a_turn() {
    under_load(async |_| {}, 14_500, 82_000);
}

#[test]
fn the_death_of_an_owner_starts_no_job() {
    under_load(async |cluster| cluster.kill("ingest-0"), 23_000, 85_000);
}

#[test]
fn a_pause_of_an_owner_and_its_return_start_no_job() {
    under_load(pause_an_owner, 29_000, 103_000);
}

#[test]
fn a_new_owner_starts_no_job() {
    under_load(async |cluster| drop(cluster.add(Role::Ingest).await), 19_500, 97_000);
}

#[test]
fn an_heir_reads_each_slot_once_for_the_merges_of_all_its_partitions() {
    const PIECES: usize = 100 * 30;
    stories(0..1, |world| async move {
        let cluster = cluster_of(&world, [2, 1, 1]).await;
        let mut pens = light_trees(&cluster, 200).await;
        let mut write_for = async |seconds| {
            for _ in 0..seconds {
                tokio::join!(biased; wait(1.0), join_all(pens.iter_mut().map(|pen| pen.write(1))));
            }
        };
        write_for(30).await;
        let slots = world.commits();
        cluster.kill("ingest-0");
        write_for(20).await;
        let mut requests = world.store.requests_during(write_for(TURN as usize)).await;
        let cost = Cost::of(&requests);
        assert!(cost.merges >= 200 && cost.merges_by_compact_nodes == 0, "{cost:?}");
        requests.retain(|request| {
            request.is_from("ingest-1")
                && request.reads(Object::Slot)
                && slots.iter().any(|slot| request.key.as_ref() == slot)
        });
        println!("{} reads of {} slots", requests.len(), slots.len());
        assert!((1..PIECES / 10).contains(&requests.len()), "{} reads for {PIECES} pieces", requests.len());
    });
}

/// Their last appends come just before the `fault`, or just after it. So some have an heir, and some have none.
fn falling_idle_at(fault: impl AsyncFn(&Cluster) + Sync) {
    let fault = &fault;
    stories(0..2, |world| async move {
        let cluster = cluster_of(&world, [2, 1, 1]).await;
        let mut pens = light_trees(&cluster, 60).await;
        for _ in 0..10 {
            tokio::join!(biased; wait(1.0), join_all(pens.iter_mut().map(|pen| pen.write(1))));
        }
        tokio::join!(biased; fault(&cluster), join_all(pens[..20].iter_mut().map(|pen| pen.write(1))));
        wait(TURN).await;
        fall_silent(&cluster).await;
        for pen in &pens {
            let described = pen.tree.describe("query-0").await.unwrap();
            assert_eq!((described.merge_lag_s, described.pack_lag_s), (0.0, 0.0));
        }
        wait_until_slots_are_collected(&cluster).await;
        assert_no_garbage(&cluster, &pens.iter().map(|pen| &*pen.tree).collect_vec()).await;
    });
}

#[test]
fn trees_that_fall_idle_as_their_owner_dies_are_merged_and_collected() {
    falling_idle_at(async |cluster| cluster.kill("ingest-0"));
}

#[test]
fn trees_that_fall_idle_as_their_owner_pauses_are_merged_and_collected() {
    falling_idle_at(pause_an_owner);
}

#[test]
fn trees_that_fall_idle_as_an_owner_joins_are_merged_and_collected() {
    falling_idle_at(async |cluster| drop(cluster.add(Role::Ingest).await));
}

/// An owner of many logs tells nobody of the small runs that it makes.
#[test]
fn runs_of_which_a_dead_owner_has_not_told_reach_the_levels() {
    for owners in [1, 2] {
        stories(0..1, |world| async move {
            let cluster = cluster_of(&world, [owners, 1, 1]).await;
            let mut pens = light_trees(&cluster, 100 * owners).await;
            for _ in 0..15 {
                tokio::join!(biased; wait(1.0), join_all(pens.iter_mut().map(|pen| pen.write(13))));
            }
            let describe = async |pen: &Pen| pen.tree.describe("query-0").await.unwrap();
            let watched = &pens[50];
            while describe(watched).await.merge_lag_s > 0.0 {
                wait(0.2).await;
            }
            cluster.kill(&watched.owner);
            assert!(describe(watched).await.pack_lag_s > 0.0);
            wait(TURN).await;
            fall_silent(&cluster).await;
            for pen in &pens {
                assert_eq!(describe(pen).await.pack_lag_s, 0.0);
            }
        });
    }
}

#[test]
fn a_drop_is_finished_although_the_owner_that_began_it_dies_before_it_tells() {
    story(|world| async move {
        let cluster = cluster_of(&world, [2, 1, 1]).await;
        let tree = Tree::create(&cluster, "dropped", 1).await;
        Pen::start(&tree, 3).await;
        wait_until_slots_are_collected(&cluster).await;
        let unanswered = world.store.trap_all(Mishap::SlowReply, |request| {
            request.is_from("ingest-0") && request.writes(Object::Descriptor)
        });
        let drop = cluster.call("ingest-0", |node| async move { node.drop_tree("dropped", None).await });
        let die = async {
            unanswered.sprung().await;
            wait(0.5).await;
            cluster.kill("ingest-0");
        };
        assert!(tokio::join!(biased; drop, die).0.is_err());
        assert!(!world.stored(Object::Data).is_empty());
        wait(60.0).await;
        assert_eq!(world.stored(Object::Data), [""; 0]);
    });
}
