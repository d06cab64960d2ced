//! A third of each role's nodes fail together and return, while writers extend one another's paths and read them back.
//! Zone 0 has the coordinator.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_engine::{Settings, stripe_of};
use rootline_sim::layout::Object;
use rootline_sim::persist;
use rootline_sim::world::{Network, Request, World};
use tokio::time::Instant;

use crate::kit::*;

const VIA: &str = "query-2";

/// A look reads less of a slot than this.
const LOOK_BYTES: u64 = 100;

/// The longest waits, in seconds.
#[derive(Debug, Default)]
struct Waits {
    append: f64,
    query: f64,
    /// Of directories and pieces, by ingest and query nodes.
    reads_of_logs: usize,
}

/// Each node is a child of the `forks`th newest.
async fn work_for(pens: &mut [Pen], seconds: f64, forks: usize) -> Waits {
    let (end, waits) = (Instant::now() + Duration::from_secs_f64(seconds), Mutex::new(Waits::default()));
    let (tree, saved) = (pens[0].tree.clone(), Mutex::new(vec![pens[0].leaf()]));
    let back = |nodes: usize| saved.lock().iter().rev().take(nodes).next_back().copied();
    let note = |longest: &mut f64, began: Instant| *longest = began.elapsed().as_secs_f64().max(*longest);
    let write = async |pen: &mut Pen| {
        while Instant::now() < end {
            let began = Instant::now();
            pen.tip = back(forks);
            let leaf = pen.write(1).await;
            saved.lock().push(leaf);
            note(&mut waits.lock().append, began);
            wait(0.1).await;
        }
    };
    let read = async |_| {
        while Instant::now() < end {
            let (began, leaf) = (Instant::now(), back(1).unwrap());
            persist(|| tree.path(VIA, leaf)).await.unwrap();
            note(&mut waits.lock().query, began);
            wait(0.2).await;
        }
    };
    let work = async {
        tokio::join!(biased; join_all(pens.iter_mut().map(write)), join_all((0..2).map(read)));
    };
    let requests = tree.world().store.requests_during(work).await;
    let reads_a_log = |Request { caller, key, range, .. }: &&Request| {
        Object::at(key.as_ref()) == Some(Object::Slot)
            && !caller.starts_with("compact")
            && range.as_ref().is_some_and(|range| range.end > LOOK_BYTES)
    };
    Waits { reads_of_logs: requests.iter().filter(reads_a_log).count(), ..waits.into_inner() }
}

/// Returns what the loss and the return took.
async fn lose_a_zone(
    world: Arc<World>,
    each_role: usize,
    zone: usize,
    is_killed: bool,
    forks: usize,
) -> [Waits; 2] {
    world.store.faults.lock().latency_ms = 1;
    world.store.faults.lock().is_like_s3 = true;
    let (cluster, tree) = scene_with(&world, [each_role; 3], Settings::for_memory(1 << 30)).await;
    tree.grow_to(2 * each_role as u16).await;
    tree.describe(VIA).await.unwrap();
    let mut pens = Vec::new();
    for _ in 0..2 * each_role {
        pens.push(Pen::open(&tree, VIA).await);
    }
    pens[0].write(1).await;
    let calm = work_for(&mut pens, world.dice.roll(6.0..7.5), forks).await;

    let is_in_zone = |node: &String| node.rsplit_once('-').unwrap().1.parse::<usize>().unwrap() % 3 == zone;
    let (lost, others): (Vec<_>, Vec<_>) = cluster.named(|_| true).into_iter().partition(is_in_zone);
    let links = lost.iter().cartesian_product(others.iter().map(String::as_str).chain([Network::STORE]));
    let cuts = links.flat_map(|(node, other)| [(&node[..], other), (other, node)]).collect_vec();
    match is_killed {
        true => lost.iter().for_each(|node| cluster.kill(node)),
        false => cuts.iter().for_each(|(from, to)| world.network.cut(from, to)),
    }
    let loss = work_for(&mut pens, 10.0, forks).await;

    cuts.iter().for_each(|(from, to)| world.network.mend(from, to));
    let restarts = join_all(lost.iter().filter(|_| is_killed).map(|node| cluster.restart(node)));
    let back = tokio::join!(biased; restarts, work_for(&mut pens, 12.0, forks)).1;
    println!("WAITS {each_role} {zone} {is_killed} {calm:.2?} {loss:.2?} {back:.2?}");
    assert_eq!(pens.iter().map(|pen| &pen.owner).unique().count(), each_role, "all have work again");
    assert!(loss.append < 2.0 && loss.query < 3.0, "{loss:?}");
    assert!(back.append < 2.0 && back.query < 3.0, "{back:?}");
    [loss, back]
}

#[test]
fn a_third_of_the_nodes_are_killed() {
    for (each_role, zone) in [3, 6].into_iter().cartesian_product(0..2) {
        story(|world| lose_a_zone(world, each_role, zone, true, 1).map(drop));
    }
}

#[test]
fn a_third_of_the_nodes_are_cut_off() {
    for (each_role, zone) in [3, 6].into_iter().cartesian_product(0..2) {
        story(|world| lose_a_zone(world, each_role, zone, false, 1).map(drop));
    }
}

/// If every node read the log of every partition that moves, the store would throttle them all.
#[test]
fn few_nodes_read_the_log_of_a_partition_that_moves() {
    stories(0..1, |world| async move {
        let [loss, back] = lose_a_zone(world, 12, 1, false, 50).await;
        assert!(loss.reads_of_logs < 3000 && back.reads_of_logs < 2500, "{loss:?} {back:?}");
    });
}

/// A heartbeat and its probe make ten calls a second.
#[test]
fn each_node_makes_few_calls_for_an_election_however_large_the_cluster() {
    for each_role in [3, 24] {
        stories(0..2, |world| async move {
            let (cluster, _) = scene(&world, [each_role; 3]).await;
            wait(6.0).await;
            cluster.named(|_| true).iter().step_by(3).for_each(|node| cluster.kill(node));
            let before = *world.network.calls.lock();
            wait(5.0).await;
            let calls = (*world.network.calls.lock() - before) as usize / (2 * each_role);
            assert_eq!(
                world.network.listener("query-1").unwrap().1.cluster_status().members.len(),
                2 * each_role
            );
            assert!(calls < 150, "{calls} calls for each node");
        });
    }
}

#[test]
fn the_owners_logs_are_spread_evenly_over_the_stores() {
    story(|world| async move {
        *world.store.stripes.lock() = Some(12);
        let (_, tree) = scene_with(&world, [6, 3, 0], Settings::for_memory(1 << 30)).await;
        tree.grow_to(6).await;
        tree.describe(VIA).await.unwrap();
        for _ in 0..6 {
            Pen::open(&tree, VIA).await.write(1).await;
        }
        let stores = world.commits().into_iter().map(|slot| stripe_of(&slot.into(), 12) / 2);
        assert_eq!(stores.unique().count(), 6, "two logs share a pair of stores");
    });
}
