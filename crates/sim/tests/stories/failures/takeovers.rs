//! What it costs to take the partitions of a dead node over, and that the nodes which this makes late add nothing to it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::Settings;
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::world::{Mishap, Request, SlowKeys, Verb, World};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;
use crate::standstills::light_trees;

#[test]
fn many_light_trees_share_the_reads_of_their_dead_owners_log() {
    const TREES: usize = 100;
    const APPENDS: usize = 30;
    stories(0..1, |world| async move {
        let cluster = Cluster::start(&world, Settings::for_memory(4 << 30), [1, 1, 0]).await;
        wait(2.0).await;
        let write = async |number| {
            let mut pen =
                Pen::start(&Tree::create(&cluster, format!("light-{number}").leak(), 1).await, 1).await;
            for _ in 0..APPENDS {
                pen.write(1).await;
            }
            pen
        };
        let mut pens = join_all((0..TREES).map(write)).await;
        let slot = world.commits().remove(0);
        cluster.restart("ingest-0").await;

        let resume = async { drop(join_all(pens.iter_mut().map(|pen| pen.write(1))).await) };
        let requests = world.store.requests_during(resume).await;
        let reads = requests
            .iter()
            .filter(|request| request.reads(Object::Slot) && request.concerns_log_of(&slot))
            .count();
        assert!(reads < TREES * APPENDS / 2, "{reads} reads");
        for pen in pens {
            assert_eq!(pen.tree.describe("query-0").await.unwrap().nodes, APPENDS as u64 + 2);
        }
    });
}

#[test]
fn the_takeovers_of_many_trees_read_each_slot_a_few_times_whatever_the_caches_hold() {
    stories(0..1, |world| async move {
        let settings = Settings { most_cache_bytes: 64 << 10, ..Settings::for_memory(4 << 30) };
        let (cluster, _) = scene_with(&world, [1, 1, 0], settings).await;
        let mut pens = light_trees(&cluster, 100).await;
        let noise = Vec::from_iter((0..3000).map(|_| world.dice.roll(0..=u8::MAX)));
        for _ in 0..40 {
            join_all(pens.iter_mut().map(|pen| pen.write_alike(1, None, &noise))).await;
        }
        let slot = world.commits().remove(0);
        cluster.restart("ingest-0").await;

        let resume = async { drop(join_all(pens.iter_mut().map(|pen| pen.write(1))).await) };
        let mut requests = world.store.requests_during(resume).await;
        requests.retain(|request| request.reads(Object::Slot) && request.concerns_log_of(&slot));
        assert!(requests.len() < 2000, "{} reads for 4,000 pieces", requests.len());
        for pen in pens {
            assert_eq!(pen.tree.path("query-0", pen.leaf()).await.unwrap().nodes, 42);
        }
    });
}

/// Directories and looks read from a slot's start.
fn reads_of_pieces(requests: &[Request]) -> usize {
    let is_inside = |request: &&Request| request.range.as_ref().is_some_and(|range| range.start > 0);
    requests.iter().filter(|request| request.reads(Object::Slot)).filter(is_inside).count()
}

/// Those during a `period`, but for reads of a slot that began to be written at most a `trip` earlier. Its owner's answer
/// was on its way then, so the proof of the log's end rightly reads it.
async fn requests_for_told_slots(
    world: &World,
    trip: Duration,
    period: impl Future<Output = ()>,
) -> Vec<Request> {
    let timed = Arc::new(std::sync::Mutex::new(Vec::new()));
    let _watch = world.store.trap_all(Mishap::Error, {
        let timed = timed.clone();
        move |request| {
            timed.lock().unwrap().push((tokio::time::Instant::now(), request.clone()));
            false
        }
    });
    period.await;
    let mut written = std::collections::BTreeMap::new();
    let mut timed = std::mem::take(&mut *timed.lock().unwrap());
    timed.retain(|(at, request)| {
        let Some(SlotKey { log, number, .. }) = SlotKey::parse(request.key.as_ref()) else { return true };
        if request.writes(Object::Slot) {
            written.entry((log.clone(), number)).or_insert(*at);
        }
        written.get(&(log, number)).is_none_or(|&began| *at > began + trip)
    });
    timed.into_iter().map(|(_, request)| request).collect()
}

/// A merge of pieces that have parents elsewhere needs the pieces of every other partition.
#[test]
fn owners_that_are_all_late_read_none_of_one_anothers_logs_for_their_merges() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [3, 1, 1], Settings::for_memory(4 << 30)).await;
        tree.grow_to(3).await;
        tree.describe("query-0").await.unwrap();
        let mut pens = join_all([(); 3].map(|()| Pen::start(&tree, 1))).await;
        let mut fork_for = async |seconds| {
            let end = world.now() + Duration::from_secs(seconds);
            while world.now() < end {
                let tips = Vec::from_iter(pens.iter().map(|pen| pen.tip));
                pens.iter_mut().zip(tips.iter().cycle().skip(1)).for_each(|(pen, &tip)| pen.tip = tip);
                join_all(pens.iter_mut().map(|pen| pen.write(1))).await;
                wait(0.5).await;
            }
        };
        fork_for(30).await;
        let owners = cluster.named(|role| role == rootline_protocol::Role::Ingest);
        let delays = owners.iter().map(|owner| (owner.clone(), Duration::from_millis(60)));
        world.network.delays.lock().extend(delays);
        let requests = requests_for_told_slots(&world, Duration::from_millis(200), fork_for(60)).await;
        let has_merged =
            |owner: &String| requests.iter().any(|it| it.is_from(owner) && it.writes(Object::Data));
        assert!(owners.iter().all(has_merged));
        assert_eq!(reads_of_pieces(&requests), 0);
    });
}

async fn unmerged_log(world: &Arc<World>) -> (Arc<Tree>, Pen) {
    let (_, tree) = scene_with(world, [1, 1, 0], Settings::for_memory(1 << 30)).await;
    let mut pen = Pen::open(&tree, "ingest-0").await;
    pen.write_slowly(20).await;
    (tree, pen)
}

async fn pieces_read_to_describe(tree: &Tree) -> usize {
    let describe = async { drop(tree.describe("query-0").await.unwrap()) };
    let mut requests = tree.world().store.requests_during(describe).await;
    requests.retain(|request| request.is_from("query-0"));
    reads_of_pieces(&requests)
}

#[test]
fn an_owner_whose_merges_are_late_still_gives_all_its_pieces() {
    story(|world| async move {
        let _late = world.store.trap_all(Mishap::SlowRequest, |request| request.writes(Object::Data));
        let (tree, mut pen) = unmerged_log(&world).await;
        for _ in 0..15 {
            wait(10.0).await;
            pen.write(1).await;
        }
        assert_eq!(pieces_read_to_describe(&tree).await, 0);
    });
}

#[test]
fn a_query_node_to_which_every_answer_comes_late_reads_no_live_owners_log() {
    story(|world| async move {
        let (tree, mut pen) = unmerged_log(&world).await;
        world.network.delays.lock().insert("query-0".into(), Duration::from_millis(300));
        tree.describe("query-0").await.unwrap();
        for _ in 0..4 {
            pen.write_slowly(10).await;
            assert_eq!(pieces_read_to_describe(&tree).await, 0);
        }
    });
}

#[test]
fn no_reader_seeks_the_end_of_an_idle_epoch_in_all_its_live_owners_slots() {
    stories(0..2, |world| async move {
        let (cluster, idle) = scene_with(&world, [1, 1, 0], Settings::for_memory(1 << 30)).await;
        Pen::start(&idle, 1).await;
        let _collector_is_late = hold(&world, "ingest-0", {
            let manifest = world.stored(Object::Manifest).remove(0);
            move |request| request.is_write() && request.key.as_ref() == manifest
        });
        let mut busy = Pen::open(&Tree::create(&cluster, "busy", 1).await, "ingest-0").await;
        busy.write_slowly(250).await;
        let describe = async { drop(idle.describe("query-0").await.unwrap()) };
        let reads = reads_of(&world.store.requests_during(describe).await, Object::Slot);
        assert!(reads < 20, "{reads} reads");
    });
}

#[test]
fn light_logs_that_began_together_are_not_all_merged_at_once() {
    stories(0..1, |world| async move {
        let (cluster, _) = scene_with(&world, [1, 1, 1], Settings::for_memory(4 << 30)).await;
        let write = async |number| {
            let tree = Tree::create(&cluster, format!("light-{number}").leak(), 1).await;
            let mut pen = Pen::open(&tree, "ingest-0").await;
            while world.now() < Duration::from_secs(135) {
                pen.write(1).await;
                wait(1.0).await;
            }
        };
        let watch = async {
            wait(115.0).await;
            let mut merges = Vec::new();
            for _ in 0..15 {
                let requests = world.store.requests_during(wait(1.0)).await;
                merges.push(
                    requests.iter().filter(|it| it.is_from("ingest-0") && it.writes(Object::Data)).count(),
                );
            }
            merges
        };
        let merges = tokio::join!(biased; join_all((0..60).map(write)), watch).1;
        assert!(merges.iter().sum::<usize>() >= 50 && merges.iter().all(|&count| count <= 24), "{merges:?}");
    });
}

/// A name takes one write a second, and a job has just claimed the pen's partition. Its next two writes of the manifest follow.
async fn pen_beside_a_claim(world: &Arc<World>) -> Pen {
    *world.store.last_writes.lock() = Some(Default::default());
    let settings = Settings { one_write_a_second: true, ..Settings::for_memory(512 << 20) };
    let (_, tree) = scene_with(world, [3, 1, 1], settings).await;
    wait(25.0).await;
    let pen = Pen::start(&tree, 1).await;
    let claim = hold(world, "compact-0", |request| request.writes(Object::Manifest));
    claim.sprung().await;
    claim.release();
    pen
}

#[test]
fn appends_resume_within_3_s_of_a_kill_where_a_name_takes_one_write_a_second() {
    stories(0..8, |world| async move {
        let mut pen = pen_beside_a_claim(&world).await;
        pen.tree.cluster.kill(&pen.owner);
        let began = world.now();
        pen.write(1).await;
        assert!(world.now() - began < Duration::from_secs(3), "{:?}", world.now() - began);
    });
}

/// At the log of this `slot`. One listing stands for many reads of a slot's start.
fn is_look(request: &Request, slot: &str) -> bool {
    match request.verb {
        Verb::List => request.key.as_ref().contains(&SlotKey::parse(slot).unwrap().log),
        _ => request.concerns_log_of(slot) && request.range.as_ref().is_some_and(|range| range.end < 64),
    }
}

#[test]
fn the_takeovers_of_many_trees_share_their_looks_at_the_last_slots_of_a_slow_store() {
    stories(0..1, |world| async move {
        let (cluster, _) = scene_with(&world, [1, 1, 0], Settings::for_memory(4 << 30)).await;
        let mut pens = light_trees(&cluster, 100).await;
        join_all(pens.iter_mut().map(|pen| pen.write(1))).await;
        let slot = world.commits().remove(0);
        cluster.restart("ingest-0").await;
        world.store.faults.lock().slow_keys =
            Some(SlowKeys { one_in: 1, salt: 0, delay: Duration::from_millis(300) });

        let resume = async { drop(join_all(pens.iter_mut().map(|pen| pen.write(1))).await) };
        let mut looks = world.store.requests_during(resume).await;
        looks.retain(|request| is_look(request, &slot));
        assert!(looks.len() < 150, "{} looks, where each tree needs two or more", looks.len());
    });
}

/// The owner may have died a moment before the job's turn comes, or while the job waits for that.
#[test]
fn no_job_takes_a_dead_owners_manifest_from_its_successor_where_a_name_takes_one_write_a_second() {
    for delay in [0.1, 0.5, 0.9] {
        stories(0..4, |world| async move {
            let mut pen = pen_beside_a_claim(&world).await;
            wait(delay).await;
            pen.tree.cluster.kill(&pen.owner);
            let requests = world.store.requests_during(async { _ = pen.write(1).await }).await;
            assert!(!requests.iter().any(|it| it.is_from("compact-0") && it.writes(Object::Manifest)));
        });
    }
}

/// Each pen writes once, 10 ms after the one before has begun to.
async fn write_in_a_row(pens: &mut [Pen]) {
    let write = async |(turn, pen): (u32, &mut Pen)| {
        wait(0.01 * f64::from(turn)).await;
        pen.write(1).await;
    };
    join_all((0..).zip(pens).map(write)).await;
}

/// Those that the last so many of a hundred `trees` make, whose slots were all in flight together.
async fn looks_behind_a_slow_log(world: &Arc<World>, trees: usize) -> usize {
    let settings = Settings { slot_bytes: 2, ..Settings::for_memory(4 << 30) };
    let (cluster, _) = scene_with(world, [1, 1, 0], settings).await;
    let mut pens = light_trees(&cluster, 100).await;
    world.store.faults.lock().slow_keys =
        Some(SlowKeys { one_in: 1, salt: 0, delay: Duration::from_millis(200) });
    write_in_a_row(&mut pens).await;
    let slot = world.commits().remove(0);
    cluster.restart("ingest-0").await;

    let mut looks = world.store.requests_during(write_in_a_row(&mut pens[100 - trees..])).await;
    looks.retain(|request| is_look(request, &slot));
    looks.len()
}

#[test]
fn a_takeover_makes_few_looks_however_many_slots_its_log_had_in_flight() {
    stories(0..1, |world| async move {
        let looks = looks_behind_a_slow_log(&world, 1).await;
        assert!(looks < 15, "{looks} looks");
    });
}

/// A known issue: only partitions that end in the same slot share one.
#[test]
#[should_panic(expected = "looks, where")]
fn the_takeovers_of_many_trees_share_their_listings_of_a_log_that_had_many_slots_in_flight() {
    stories(0..1, |world| async move {
        let looks = looks_behind_a_slow_log(&world, 100).await;
        assert!(looks < 150, "{looks} looks, where each tree needs two or more");
    });
}

#[test]
fn takeovers_that_end_one_after_another_share_their_slots() {
    stories(0..1, |world| async move {
        let (cluster, _) = scene_with(&world, [2, 1, 0], Settings::for_memory(4 << 30)).await;
        cluster.kill("ingest-1");
        let mut pens = light_trees(&cluster, 400).await;
        cluster.restart("ingest-1").await;
        wait(10.0).await;
        world.store.faults.lock().slow_keys =
            Some(SlowKeys { one_in: 1, salt: 0, delay: Duration::from_millis(200) });
        let mut writes = world.store.requests_during(write_in_a_row(&mut pens)).await;
        writes.retain(|it| it.is_from("ingest-1") && it.writes(Object::Slot));
        let slots = writes.iter().map(|it| SlotKey::parse(it.key.as_ref()).unwrap().number).max().unwrap();
        assert!(slots < 150, "{slots} slots for about 200 takeovers");
    });
}

#[test]
fn a_logs_collector_leaves_many_partitions_that_have_just_moved_to_their_successor() {
    stories(0..1, |world| async move {
        let (cluster, _) = scene_with(&world, [2, 1, 0], Settings::for_memory(4 << 30)).await;
        cluster.kill("ingest-1");
        light_trees(&cluster, 100).await;
        wait(35.0).await;
        cluster.restart("ingest-1").await;
        for (seconds, ends_epochs) in [(25.0, false), (20.0, true)] {
            let requests = world.store.requests_during(wait(seconds)).await;
            let swaps = |it: &Request| it.is_from("ingest-0") && it.writes(Object::Manifest);
            assert_eq!(requests.iter().any(swaps), ends_epochs);
        }
    });
}

#[test]
fn a_logs_collector_leaves_moved_partitions_to_their_successor_while_their_writers_may_come() {
    stories(0..1, |world| async move {
        let (cluster, _) = scene_with(&world, [2, 1, 0], Settings::for_memory(4 << 30)).await;
        cluster.kill("ingest-1");
        let mut pens = light_trees(&cluster, 100).await;
        // By this pace, they seem to have stopped after 30 s.
        for _ in 0..2 {
            wait(15.0).await;
            join_all(pens.iter_mut().map(|pen| pen.write(1))).await;
        }
        cluster.restart("ingest-1").await;
        for (seconds, ends_epochs) in [(25.0, false), (20.0, true)] {
            let requests = world.store.requests_during(wait(seconds)).await;
            let swaps = |it: &Request| it.is_from("ingest-0") && it.writes(Object::Manifest);
            assert_eq!(requests.iter().any(swaps), ends_epochs);
        }
    });
}
