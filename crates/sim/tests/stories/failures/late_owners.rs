//! Writers fork from each other's nodes while an owner is late, paused or dead. The settings are those of production.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rootline_engine::Settings;
use rootline_protocol::NodeId;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Request, World};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

const LATE: &str = "ingest-1";
const WATCHED_S: f64 = 20.0;
/// A look at a slot reads only so many bytes.
const PRELUDE: u64 = 22;

#[derive(Debug)]
struct Cost {
    requests: usize,
    /// Of more than a look, by ingest nodes.
    reads_of_logs: usize,
    takeovers: usize,
    longest_wait: Duration,
}

impl Cost {
    fn of(mut requests: Vec<Request>, longest_wait: Duration) -> Cost {
        requests.retain(|request| !request.concerns(Object::Roster));
        let receipts = requests.iter().filter(|request| request.writes(Object::FolderSlot));
        let reads = requests.iter().filter(|request| {
            let is_a_look = request.range.as_ref().is_some_and(|range| range.end <= PRELUDE);
            request.caller.starts_with("ingest") && request.reads(Object::Slot) && !is_a_look
        });
        Cost {
            requests: requests.len(),
            reads_of_logs: reads.count(),
            takeovers: receipts.unique_by(|request| &request.key).count(),
            longest_wait,
        }
    }
}

async fn cluster_of(world: &Arc<World>, nodes: [usize; 3]) -> Arc<Cluster> {
    world.store.faults.lock().is_like_s3 = true;
    let cluster = Cluster::start(world, Settings::for_memory(4 << 30), nodes).await;
    wait(5.0).await;
    cluster
}

/// One for each partition, with a first node.
async fn pens_of(tree: &Arc<Tree>, partitions: u16) -> Vec<Pen> {
    let mut pens = Vec::<Pen>::new();
    let partition_of = |pen: &Pen| tree.world().partition_of(tree.name, pen.stream);
    while pens.len() < partitions.into() {
        let opened = join_all((0..partitions).map(|_| Pen::open(tree, "query-0"))).await;
        pens = pens.into_iter().chain(opened).unique_by(partition_of).collect();
    }
    join_all(pens.iter_mut().map(|pen| pen.write(1))).await;
    pens
}

/// The costs of a calm time and of as long from the `fault` on. Each batch forks from the last of another partition.
async fn calm_and_struck(
    world: &Arc<World>,
    (trees, partitions, pause_s): (usize, u16, f64),
    fault: impl AsyncFn(&Cluster),
) -> [Cost; 2] {
    let cluster = &cluster_of(world, [9, 1, 1]).await;
    let create = async |nth| {
        pens_of(&Tree::create(cluster, format!("tree-{nth}").leak(), partitions).await, partitions).await
    };
    let trees = join_all((0..trees).map(create)).await;
    let (longest_wait, is_over) = (&Cell::new(Duration::ZERO), &Cell::new(false));
    let keep_forking = async |pens: Vec<Pen>| {
        let leaves: &RefCell<Vec<NodeId>> = &RefCell::new(pens.iter().map(Pen::leaf).collect());
        let write = async |(nth, mut pen): (usize, Pen)| {
            while !is_over.get() {
                wait(pause_s * world.dice.roll(0.5..1.5)).await;
                pen.tip = Some(world.dice.pick(&leaves.borrow()));
                let began = world.now();
                let leaf = pen.write(1).await;
                leaves.borrow_mut()[nth] = leaf;
                longest_wait.set(longest_wait.get().max(world.now() - began));
            }
            pen.tree.path("query-0", pen.leaf()).await.unwrap();
        };
        join_all(pens.into_iter().enumerate().map(write)).await
    };
    let watch = async {
        wait(15.0).await;
        longest_wait.take();
        let calm = Cost::of(world.store.requests_during(wait(WATCHED_S)).await, longest_wait.take());
        let strike = async { tokio::join!(biased; fault(cluster), wait(WATCHED_S)).0 };
        let struck = Cost::of(world.store.requests_during(strike).await, longest_wait.take());
        is_over.set(true);
        println!("calm: {calm:?}\nstruck: {struck:?}");
        [calm, struck]
    };
    tokio::join!(biased; join_all(trees.into_iter().map(keep_forking)), watch).1
}

const WIDE: (usize, u16, f64) = (2, 36, 0.2);
const LIGHT: (usize, u16, f64) = (60, 4, 1.0);

async fn stop(cluster: &Cluster, names: &[&str], seconds: f64) {
    names.iter().for_each(|name| cluster.pause(name));
    wait(seconds).await;
    names.iter().for_each(|name| cluster.resume(name));
}

/// It is not suspended, since two shorter stops come first, and the others are far enough apart.
async fn hiccups(cluster: &Cluster) {
    for (stopped, running) in [(0.4, 1.0), (0.52, 4.5), (1.1, 4.5), (1.1, 4.5), (1.1, 1.0)] {
        stop(cluster, &[LATE], stopped).await;
        wait(running).await;
    }
}

#[test]
fn an_owner_that_is_often_late_adds_no_requests() {
    stories(0..1, |world| async move {
        let [calm, late] = calm_and_struck(&world, WIDE, hiccups).await;
        assert!(late.requests < calm.requests * 11 / 10 && late.takeovers == 0, "{calm:?}, {late:?}");
        assert!(late.reads_of_logs == 0 && late.longest_wait.as_secs_f64() < 2.0, "{late:?}");
    });
}

#[test]
fn a_parent_that_its_owner_cannot_read_gives_a_retryable_error_and_no_other_owner_reads_it() {
    unread_parent(true);
}

#[test]
fn a_parent_that_its_owner_never_reads_moves_and_its_child_stays() {
    unread_parent(false);
}

/// The owner serves, and no read of a run ends for it. The roster is held meanwhile, since an heir would rightly answer.
fn unread_parent(recovers: bool) {
    story(|world| async move {
        let settings = Settings { most_cache_bytes: 0, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [2, 1, 1], settings).await;
        tree.grow_to(2).await;
        wait(2.0).await;
        let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        children.write(1).await;
        children.tip = Some(parents.write(5).await);
        assert_ne!(parents.owner, children.owner);
        fall_silent(&cluster).await;

        let owner = parents.owner.clone();
        let unread =
            world.store.trap_all(Mishap::Error, move |it| it.is_from(&owner) && it.reads(Object::Data));
        let moves = world.store.trap_all(Mishap::SlowRequest, |it| it.writes(Object::Roster));
        let ids = children.number(1);
        let (owner, append) = (children.owner.clone(), async {
            for _ in 0..3 {
                let error = tree.append(&children.owner, ids.clone()).await.unwrap_err();
                assert!(error.is_retryable() && error.parent == parents.tip, "{error}");
            }
        });
        let requests = world.store.requests_during(append).await;
        let reads_parent = |it: &Request| it.reads(Object::Data) && it.key.as_ref().contains("/0/");
        assert!(!requests.iter().any(|request| request.is_from(&children.owner) && reads_parent(request)));
        let ended = if recovers { &unread } else { &moves };
        ended.release();
        children.send(ids).await;
        assert_eq!(children.owner, owner, "the child's partition has moved");
        moves.release();
        wait(5.0).await;
        children.write(1).await;
        assert_eq!(children.owner, owner, "the child's partition has moved later");
        tree.path("query-0", children.leaf()).await.unwrap();
    });
}

const THIRD: [&str; 3] = [LATE, "ingest-4", "ingest-7"];

/// The bounds are on the further requests for each partition that moves, and on how often one does.
fn a_third_fails(
    load: (usize, u16, f64),
    fault: impl AsyncFn(&Cluster) + Sync,
    requests: usize,
    moves: usize,
) {
    let fault = &fault;
    stories(0..1, |world| async move {
        let [calm, struck] = calm_and_struck(&world, load, fault).await;
        let lost = load.0 * usize::from(load.1) / 3;
        assert!((lost / 2..moves * lost * 3 / 2).contains(&struck.takeovers), "{struck:?}");
        assert!(struck.requests < calm.requests + requests * lost, "{calm:?}, {struck:?}");
        assert!(struck.longest_wait.as_secs_f64() < 3.0, "{struck:?}");
    });
}

async fn kill_a_third(cluster: &Cluster) {
    THIRD.iter().for_each(|name| cluster.kill(name));
}

async fn pause_a_third(cluster: &Cluster) {
    stop(cluster, &THIRD, 8.0).await
}

#[test]
fn the_death_of_a_third_costs_wide_trees_little() {
    a_third_fails(WIDE, kill_a_third, 300, 1);
}

#[test]
fn the_death_of_a_third_costs_light_trees_little() {
    a_third_fails(LIGHT, kill_a_third, 130, 1);
}

#[test]
fn a_pause_of_a_third_costs_wide_trees_little() {
    a_third_fails(WIDE, pause_a_third, 600, 2);
}

#[test]
fn a_pause_of_a_third_costs_light_trees_little() {
    a_third_fails(LIGHT, pause_a_third, 300, 2);
}

/// Each partition has one writer that forks from any other, and a bystander that forks from any but the late owner's. They
/// share slots and bundles, and 24 owners form a ring.
#[test]
fn a_late_owner_delays_only_the_appends_that_fork_from_its_nodes() {
    const OWNERS: u16 = 24;
    stories(0..1, |world| async move {
        let cluster = &cluster_of(&world, [OWNERS.into(), 1, 0]).await;
        let tree = &Tree::create(cluster, "main", OWNERS).await;
        let (first, second) = (pens_of(tree, OWNERS).await, pens_of(tree, OWNERS).await);
        let (waits, is_over) = (&RefCell::new(Vec::new()), &Cell::new(false));
        let all = first.iter().map(Pen::leaf).collect_vec();
        let is_sound = |pen: &&Pen| pen.owner != LATE;
        let others = first.iter().filter(is_sound).map(Pen::leaf).collect_vec();
        let write = async |(beside, parents, is_timed): (&Pen, &[NodeId], bool)| {
            let mut pen =
                Pen { tree: tree.clone(), via: beside.owner.clone(), owner: String::new(), ..*beside };
            while !is_over.get() {
                let (began, start) = (world.now(), tree.model.lock().next_id(pen.stream));
                for _ in 0..12 {
                    pen.tip = Some(world.dice.pick(parents));
                    pen.number(1);
                }
                pen.send(start..start + 12).await;
                waits.borrow_mut().extend(is_timed.then(|| world.now() - began));
                wait(0.05).await;
            }
        };
        let watch = async {
            wait(15.0).await;
            waits.take();
            wait(5.0).await;
            let calm = waits.take();
            hiccups(cluster).await;
            is_over.set(true);
            [calm, waits.take()].map(|waits| waits.into_iter().sorted().collect_vec())
        };
        let bystanders = second.iter().filter(is_sound).map(|pen| (pen, &others[..], true));
        let writers = first.iter().map(|pen| (pen, &all[..], false)).chain(bystanders);
        let waits = tokio::join!(biased; join_all(writers.map(write)), watch).1;
        let [calm, late] = waits.map(|waits| [waits[waits.len() * 99 / 100], waits[waits.len() - 1]]);
        println!("p99 and longest: calm {calm:?}, late {late:?}");
        assert!(late[1] < calm[1] + Duration::from_millis(450), "{calm:?}, {late:?}");
    });
}
