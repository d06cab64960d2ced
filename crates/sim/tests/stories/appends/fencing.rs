//! Several nodes believe that they own one log.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::Settings;
use rootline_protocol::{Result, Role};
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Request, Trap};
use rootline_sim::{Cluster, Tree};
use tokio::task::JoinHandle;

use crate::kit::*;

#[test]
fn a_frozen_owner_cannot_commit_after_takeover_and_collection() {
    // After a long sleep the commit is past its deadline, so only a short one leaves it all to the fence.
    for sleeps_long in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [2, 1, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            let old_owner = pen.owner.clone();

            // The owner freezes with a commit on its way.
            let commit = hold(&world, &old_owner, |request| request.writes(Object::Slot));
            let append = pen.attempt(&old_owner, 5);
            commit.sprung().await;
            wait(0.1).await;
            cluster.pause(&old_owner);

            // Its rival takes over, and the whole log is merged and collected.
            assert_eq!(Pen::start(&tree, 5).await.owner, rival_of(&old_owner));
            let began = world.now();
            let log = SlotKey::parse(commit.sprung().await.key.as_ref()).unwrap().log;
            let left = || Vec::from_iter(world.slots().into_iter().filter(|key| key.contains(&log)));
            while !left().is_empty() && world.now() - began < Duration::from_secs(4) {
                wait(0.01).await;
            }
            if sleeps_long {
                fall_silent(&cluster).await;
            }
            assert_eq!(left(), [""; 0]);

            // The commit arrives. Whatever the old owner now acknowledges must survive.
            commit.release();
            wait(0.1).await;
            cluster.resume(&old_owner);
            let _judged_by_the_client = append.await;
            assert_intact(&tree).await;
        });
    }
}

/// The owner falls silent, and its rival freezes with its fence on the way, for the sake of the append returned.
async fn stall_a_takeover(tree: &Arc<Tree>, owner: &str) -> (Trap, JoinHandle<Result<String>>) {
    let (mut pen, contender) = (Pen::start(tree, 5).await, rival_of(owner));
    // The log's collector would fence it too.
    tree.cluster.pause("compact-0");
    freeze_between_reads_of_the_roster(&tree.cluster, owner).await;
    wait_until_presumed_dead().await;
    let fence = hold(tree.world(), &contender, |request| request.writes(Object::Slot));
    let append = pen.attempt(&contender, 5);
    fence.sprung().await;
    tree.cluster.pause(&contender);
    (fence, append)
}

/// A read that was on its way would pass any later trap, and tell the node that it was suspended.
async fn freeze_between_reads_of_the_roster(cluster: &Cluster, node: &str) {
    let name = node.to_owned();
    let reads_it = move |request: &Request| request.is_from(&name) && request.reads(Object::Roster);
    let refusals = cluster.world.store.trap_all(Mishap::Error, reads_it);
    wait(0.1).await;
    cluster.pause(node);
    refusals.release();
}

/// The pen's frozen owner wakes, and takes its appends without learning that it was suspended.
fn wake_in_the_dark(cluster: &Cluster, pen: &mut Pen) -> Trap {
    let darkness = keep_in_the_dark(&cluster.world, &pen.owner);
    cluster.resume(&pen.owner);
    pen.via = pen.owner.clone();
    darkness
}

#[test]
fn a_stalled_contender_that_refills_a_collected_slot_owns_nothing() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (owner, contender) = (pen.owner.clone(), rival_of(&pen.owner));
        let (fence, append) = stall_a_takeover(&tree, &owner).await;
        let slot = fence.sprung().await.key;

        // The owner wakes and commits to that slot and beyond, all of which is then collected.
        let darkness = wake_in_the_dark(&cluster, &mut pen);
        pen.write_slowly(4).await;
        darkness.release();
        wait_until_presumed_dead().await;
        cluster.resume("compact-0");
        pen.via = "query-0".to_owned();
        fall_silent(&cluster).await;
        cluster.kill(&owner);
        assert!(!exists(&world, &slot));

        // The fence wins its slot, far below the floor.
        fence.release();
        wait(0.1).await;
        assert!(exists(&world, &slot));
        cluster.resume(&contender);
        let _judged_by_the_client = append.await;
        pen.write(5).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_replaced_owner_does_not_judge_a_stream_by_an_opening_that_it_never_committed() {
    let began_below = &AtomicBool::new(false);
    stories(0..12, |world| async move {
        // Both owners are left with the same number, and start it at different ids.
        let settings = Settings { bank_streams: 2, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [2, 1, 1], settings).await;
        let mut first = Pen::start(&tree, 5).await;
        let owner = first.owner.clone();
        let commit = hold(&world, &owner, |request| request.writes(Object::Slot));
        let (opener, via) = (tree.clone(), owner.clone());
        let opening = world.spawn(async move { opener.open_stream(&via).await });
        commit.sprung().await;
        cluster.pause(&owner);
        let second = Pen::start(&tree, 5).await;
        began_below.fetch_or((first.stream as u32) < second.stream as u32, Ordering::Relaxed);

        let darkness = wake_in_the_dark(&cluster, &mut first);
        let land = async {
            wait(0.1).await;
            commit.release();
        };
        let (_judged_by_the_client, ()) = tokio::join!(biased; tree.seal(&owner, second.stream), land);
        let _tried_again_or_refused = opening.await;
        darkness.release();
        assert_intact(&tree).await;
    });
    assert!(began_below.load(Ordering::Relaxed), "the lost opening never began below the real one");
}

#[test]
fn a_reader_does_not_take_a_refilled_slot_for_a_damaged_one() {
    story(|world| async move {
        // One block, too large for its digest, so that the reader's first read is of its body.
        let (collection_grace, light_merge_interval) = (Duration::ZERO, Duration::from_secs(1));
        let settings = Settings { collection_grace, light_merge_interval, ..Settings::for_memory(256 << 20) };
        let (cluster, tree) = scene_with(&world, [2, 1, 1], settings).await;
        let mut pen = Pen::start(&tree, 5).await;
        let owner = pen.owner.clone();
        let (fence, _append) = stall_a_takeover(&tree, &owner).await;
        let slot = fence.sprung().await.key;

        // The reader learns of the owner's commit to that slot, and of nothing after.
        let darkness = wake_in_the_dark(&cluster, &mut pen);
        wait_until_presumed_dead().await;
        pen.tip = None;
        let leaf = pen.write(200).await;
        darkness.release();
        tree.describe("query-0").await.unwrap();
        cluster.restart(&owner).await;
        cluster.resume("compact-0");
        fall_silent(&cluster).await;
        assert!(!exists(&world, &slot));

        fence.release();
        wait(0.1).await;
        let reads = world
            .store
            .requests_during(async {
                tree.path("query-0", leaf).await.unwrap();
            })
            .await;
        assert!(reads.iter().any(|request| request.key == slot), "the reader never met the fence");
    });
}

#[test]
fn three_owners_at_once_lose_nothing() {
    // Without a pause every fence races a commit. With one, the log changes hands more often.
    three_owners_write(0.0, 3);
    three_owners_write(0.2, 4);
}

fn three_owners_write(pause: f64, least_fences: usize) {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [3, 1, 1]).await;
        let deceptions = split_brains(&cluster).await;
        world.store.faults.lock().rates = vec![(Mishap::SlowRequest, 0.05), (Mishap::LandsLate, 0.05)];

        let write = async |node: String| {
            let mut pen = Pen::open(&tree, &node).await;
            for _ in 0..10 {
                pen.write(3).await;
                assert_eq!(pen.owner, node);
                if pause > 0.0 {
                    wait(pause).await;
                }
            }
        };
        join_all(cluster.named(|role| role == Role::Ingest).into_iter().map(write)).await;
        assert!(receipts(&world) >= least_fences, "the log changed hands again and again");

        world.store.faults.lock().rates.clear();
        world.store.all_writes_landed().await;
        deceptions.iter().for_each(Trap::release);
        assert_intact(&tree).await;
    });
}

#[test]
fn rivals_whose_writes_are_alike_do_not_both_win() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 1]).await;
        let _deceptions = split_brains(&cluster).await;

        // In lockstep and with stopped clocks, only the tokens tell their seals apart.
        world.store.faults.lock().latency_ms = 0;
        let rivals = ["ingest-0", "ingest-1"];
        rivals.iter().for_each(|rival| cluster.process(rival).set_clock_error(i64::MIN));
        let gate = world.store.trap_all(Mishap::SlowRequest, |request| request.writes(Object::Manifest));
        let start_both = async {
            wait(0.02).await;
            assert_eq!(gate.catches(), 2);
            gate.release();
        };
        let (pens, ()) =
            tokio::join!(biased; join_all(rivals.map(|rival| Pen::open(&tree, rival))), start_both);
        assert_ne!(pens[0].stream, pens[1].stream);
    });
}

/// Makes each ingest node believe that it is the only one.
async fn split_brains(cluster: &Arc<Cluster>) -> Vec<Trap> {
    let (nodes, mut traps) = (cluster.named(|role| role == Role::Ingest), Vec::new());
    nodes.iter().for_each(|node| cluster.pause(node));
    for node in nodes {
        cluster.resume(&node);
        wait_until_presumed_dead().await;
        traps.push(keep_in_the_dark(&cluster.world, &node));
    }
    traps
}

#[test]
fn a_fence_counts_as_no_file_before_it_is_merged_either() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await;
        assert_eq!((tree.describe("query-0").await.unwrap().files, receipts(&world)), (2, 1));
        assert_eq!(world.commits().len(), 2);
    });
}
