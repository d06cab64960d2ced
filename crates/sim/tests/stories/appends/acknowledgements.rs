//! What an acknowledgement waits for. The clock is simulated, so the times are exact.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Batch, NodeId, Payloads};
use rootline_sim::layout::Object;
use rootline_sim::world::{SlowKeys, World};
use rootline_sim::{Cluster, Tree, persist};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::kit::*;
use crate::parents::fork;

const PARTITIONS: usize = 8;
const BATCH_INTERVAL: Duration = Duration::from_millis(250);
/// What a write takes on average, and so the record before an acknowledgement.
pub const RECORD_MS: u128 = 50;

/// Writers that each have a batch due every 250 ms, on a store with S3's latencies. Its parents are the batches of the
/// next so many `others`, from `before` turns earlier. Returns the mean time from sending one to its acknowledgement.
async fn ring(world: &Arc<World>, others: usize, before: usize) -> Duration {
    const WRITERS: usize = 400;
    const TURNS: usize = 80;
    world.store.faults.lock().latency_ms = 0;
    world.store.faults.lock().is_like_s3 = true;
    let cluster = &Cluster::start(world, Settings::for_memory(4 << 30), [2, 1, 1]).await;
    wait(2.0).await;
    let create = |node: Node| async move { node.create_tree("ring", Some(PARTITIONS as u16)).await };
    cluster.call("ingest-0", create).await.unwrap();
    let open = || cluster.call("ingest-0", |node| async move { node.open_stream("ring").await });
    let mut streams = join_all((0..WRITERS).map(async |_| persist(open).await.unwrap())).await;
    streams.sort_by_cached_key(|_| world.dice.roll(0..u64::MAX));
    let (streams, saved) = (&streams, &Vec::from_iter((0..WRITERS).map(|_| watch::Sender::new(0))));

    let began = Instant::now();
    let send = async |(writer, turn): (usize, usize)| {
        let due = began + BATCH_INTERVAL.mul_f64(turn as f64 + writer as f64 / WRITERS as f64);
        sleep_until(due).await;
        let mut parents = vec![None; others.max(1)];
        for (nth, parent) in parents.iter_mut().enumerate().filter(|_| turn >= before && others > 0) {
            let other = (writer + 1 + nth) % WRITERS;
            saved[other].subscribe().wait_for(|&turns| turns > turn - before).await.unwrap();
            *parent = Some(streams[other].value + ((turn - before) * others) as NodeId);
        }
        let mut payloads = Payloads::default();
        parents.iter().for_each(|_| payloads.push(None, []));
        let first_id = streams[writer].value + (turn * parents.len()) as NodeId;
        let (batch, sent) = (Batch { first_id, parents, payloads }, Instant::now());
        let append = |node: Node| async move { node.append("ring", batch).await };
        cluster.call(&streams[writer].owner, append).await.unwrap();
        saved[writer].send_modify(|turns| *turns = (turn + 1).max(*turns));
        sent.elapsed()
    };
    let batches = (0..TURNS).flat_map(|turn| (0..WRITERS).map(move |writer| (writer, turn)));
    let times = join_all(batches.map(send)).await.split_off(WRITERS * TURNS / 2);
    times.iter().sum::<Duration>() / times.len() as u32
}

fn assert_ring_within(others: usize, before: usize, most_ms: u128) {
    stories(0..1, |world| async move {
        let mean = ring(&world, others, before).await;
        println!("with {others} parents: {mean:?}");
        assert!(mean.as_millis() < most_ms, "over its bound: {mean:?} with {others} parents");
    });
}

#[test]
fn parents_in_other_partitions_add_little_to_an_acknowledgement() {
    rings_with_old_parents(RECORD_MS);
}

/// A known issue.
#[test]
#[should_panic(expected = "over its bound")]
fn one_round_trip_bound_of_rings_with_old_parents() {
    rings_with_old_parents(0);
}

fn rings_with_old_parents(more_ms: u128) {
    assert_ring_within(0, 1, 120 + more_ms);
    assert_ring_within(8, 2, 130 + more_ms);
}

/// Where each batch waits for the last one of another writer, a mean of 250 ms is too slow.
#[test]
fn a_parent_that_was_just_acknowledged_adds_little_to_an_acknowledgement() {
    ring_with_new_parents(RECORD_MS);
}

/// A known issue.
#[test]
#[should_panic(expected = "over its bound")]
fn one_round_trip_bound_of_ring_with_new_parents() {
    ring_with_new_parents(0);
}

fn ring_with_new_parents(more_ms: u128) {
    assert_ring_within(1, 1, 130 + more_ms);
}

/// A pen in each of four partitions, which has written. The first two have one owner, and the last two the other.
async fn two_owners(world: &Arc<World>) -> (Arc<Tree>, Vec<Pen>) {
    let cluster = Cluster::start(world, Settings::for_memory(256 << 20), [2, 1, 0]).await;
    wait(2.0).await;
    let (tree, mut pens) = (Tree::create(&cluster, "main", 4).await, Vec::new());
    for partition in 0..4 {
        pens.push(pen_in(&tree, partition).await);
        pens[partition as usize].write(1).await;
    }
    pens.sort_by_key(|pen| pen.owner.clone());
    assert_ne!(pens[1].owner, pens[2].owner);
    (tree, pens)
}

/// How long `pen`'s owner takes to acknowledge a child of each of the `parents`' leaves.
async fn time_of_fork(tree: &Tree, pen: &Pen, parents: &[&Pen]) -> Duration {
    let (ids, began) = (fork(tree, pen.stream, parents.iter().map(|parent| parent.leaf())), Instant::now());
    tree.append(&pen.owner, ids).await.unwrap();
    began.elapsed()
}

#[test]
fn a_commit_takes_two_rounds_wherever_its_parents_are() {
    commit_rounds(2.0);
}

/// A known issue.
#[test]
#[should_panic(expected = "over its bound")]
fn one_round_trip_bound_of_commit_rounds() {
    commit_rounds(1.0);
}

fn commit_rounds(rounds: f64) {
    const ROUND: Duration = Duration::from_millis(200);
    story(|world| async move {
        let (tree, pens) = two_owners(&world).await;
        world.store.faults.lock().latency_ms = 0;
        world.store.faults.lock().slow_keys = Some(SlowKeys { one_in: 1, salt: 0, delay: ROUND });
        // Now and then another request delays a round.
        let least_rounds = async |parents: &[&Pen]| {
            let mut least = Duration::MAX;
            for _ in 0..5 {
                wait(1.0).await;
                least = least.min(time_of_fork(&tree, &pens[0], parents).await);
            }
            least.div_duration_f64(ROUND).round()
        };
        assert_eq!(least_rounds(&[&pens[0]]).await, rounds, "over its bound");
        assert_eq!(least_rounds(&Vec::from_iter(&pens)).await, rounds, "over its bound");
    });
}

#[test]
fn a_commit_makes_as_many_requests_for_many_trees_and_stores_as_for_one() {
    for (trees, stores) in [(1, 1), (50, 1), (50, 8)] {
        story(|world| async move {
            *world.store.stripes.lock() = Some(stores);
            let cluster = Cluster::start(&world, Settings::for_memory(256 << 20), [1, 1, 0]).await;
            wait(2.0).await;
            let start = async |number| {
                Pen::start(&Tree::create(&cluster, format!("t{number}").leak(), 1).await, 1).await
            };
            let mut pens = join_all((0..trees).map(start)).await;
            let mut write = async || _ = join_all(pens.iter_mut().map(|pen| pen.write(1))).await;
            for _ in 0..3 {
                write().await;
            }
            let requests = world.store.requests_during(write()).await;
            let of_log = Vec::from_iter(requests.iter().filter(|request| !request.concerns(Object::Roster)));
            let slots = of_log
                .iter()
                .filter(|request| request.writes(Object::Slot))
                .map(|request| &request.key)
                .unique()
                .count()
                / 2;
            assert!(
                (1..=3).contains(&slots) && of_log.len() <= 8 * slots,
                "{} requests for {slots} slots",
                of_log.len()
            );
        });
    }
}
