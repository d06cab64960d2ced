//! A write's reply is lost, late or misleading.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, Role};
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, fall_silent};
use rootline_sim::world::{Mishap, Process, Request, World};

use crate::kit::*;

#[test]
fn a_writer_whose_replies_are_lost_does_not_lose_to_itself() {
    story(|world| a_life_in_which_every_other_write_meets(Mishap::LostReply, world));
}

#[test]
fn a_409_on_an_absent_key_is_tried_again() {
    story(|world| a_life_in_which_every_other_write_meets(Mishap::Clash, world));
}

/// At every commit site: creating, fencing, committing, claiming, publishing and dropping.
async fn a_life_in_which_every_other_write_meets(mishap: Mishap, world: Arc<World>) {
    let struck = Mutex::new(BTreeSet::new());
    let every_other = move |request: &Request| {
        let mut struck = struck.lock();
        request.is_write() && !struck.remove(&request.key) && struck.insert(request.key.clone())
    };
    let trap = world.store.trap_all(mishap, every_other);
    let (cluster, tree) = scene(&world, [1, 1, 1]).await;
    let mut pen = Pen::start(&tree, 5).await;
    for _ in 0..8 {
        pen.attempt("ingest-0", 5).await.unwrap().expect("the first attempt succeeds");
        wait(0.4).await;
    }
    assert_eq!(receipts(&world), 1, "the owner never gave up");
    assert_intact(&tree).await;

    tree.drop_tree().await;
    fall_silent(&cluster).await;
    assert_no_garbage(&cluster, &[]).await;
    assert!(trap.catches() > 30);
}

#[test]
fn a_commit_that_was_given_up_may_land_late_and_is_saved_once() {
    for lands_before_the_retry in [true, false] {
        story(|world| async move {
            let (_, tree) = scene(&world, [1, 1, 1]).await;
            let (mut pen, mut other_pen) = (Pen::start(&tree, 5).await, Pen::start(&tree, 5).await);

            // Every attempt at the commit times out, and is still on its way.
            let is_slow = Arc::new(AtomicBool::new(true));
            let slow = is_slow.clone();
            let late = world.store.trap_all(Mishap::LandsLate, move |request| {
                slow.load(Relaxed) && request.writes(Object::Slot)
            });
            let batch = pen.number(5);
            assert_eq!(tree.append("ingest-0", batch.clone()).await.unwrap_err().code, Code::Unavailable);
            is_slow.store(false, Relaxed);

            if lands_before_the_retry {
                late.release();
                wait(0.1).await;
            }
            other_pen.write(5).await;
            pen.send(batch).await;
            pen.write(5).await;
            late.release();
            wait(0.1).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn an_owner_whose_commit_is_slow_is_not_idle() {
    story(|world| async move {
        let settings = Settings { idle_after: Duration::from_millis(100), ..Settings::tiny() };
        let (_, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let (mut pen, mut other_pen) = (Pen::start(&tree, 5).await, Pen::start(&tree, 5).await);
        let before = receipts(&world);
        let commit = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
        let slow = pen.attempt("ingest-0", 5);
        wait(2.0).await;
        let later = other_pen.attempt("ingest-0", 5);
        wait(0.5).await;
        commit.release();
        slow.await.unwrap().unwrap();
        later.await.unwrap().unwrap();
        assert_eq!(receipts(&world), before, "the owner took the partition over from itself");
    });
}

#[test]
fn a_stalled_swap_fails_although_the_tree_is_back_as_it_was() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let descriptor = || world.store.bucket.lock().get("catalog/main").unwrap().0.e_tag;

        // A drop times out with its swap on the way. The tree is then dropped and created again.
        let late = world.store.trap_all(Mishap::LandsLate, |request| {
            request.is_from("compact-0") && request.writes(Object::Descriptor)
        });
        cluster
            .call("compact-0", |node| async move { node.drop_tree("main", None).await })
            .await
            .unwrap_err();
        cluster.kill("compact-0");
        tree.drop_tree().await;
        let tree = tree.create_again(1).await;
        assert!(world.inspect("catalog/main").contains("version: 4"), "each swap raised the version");
        Pen::start(&tree, 5).await;
        // Until the descriptor says that the partition is written.
        wait(1.0).await;

        let before = descriptor();
        late.release();
        wait(0.1).await;
        assert_eq!(descriptor(), before);
        assert_intact(&tree).await;
    });
}

#[test]
fn a_store_that_ignores_conditions_is_refused() {
    story(|world| async move {
        world.store.bucket.lock().ignores_conditions = true;
        let environment = Process::new(&world, "ingest-0").environment();
        let started = Node::start(Role::Ingest, "ingest-0".into(), environment, Settings::tiny()).await;
        let refusal = started.err().expect("the node does not start");
        assert!(!refusal.is_retryable() && refusal.message.contains("conditional writes"), "{refusal}");
    });
}

#[test]
fn an_outage_gives_retryable_errors_and_no_answers() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 30).await;
        let (leaf, via) = (pen.leaf(), "query-0");
        cluster.restart(via).await;

        world.store.faults.lock().outage = true;
        let batch = pen.number(5);
        let errors = [
            tree.append(via, batch.clone()).await.err(),
            tree.open_stream(via).await.err(),
            tree.path(via, leaf).await.err(),
            tree.path(via, leaf + 100).await.err(),
            tree.find_key(via, "k1").await.err(),
            tree.common_ancestor(via, &[leaf]).await.err(),
            tree.describe(via).await.err(),
            tree.list_trees(via).await.err(),
        ];
        assert!(
            errors.iter().all(|error| error.as_ref().is_some_and(|error| error.is_retryable())),
            "{errors:?}"
        );

        world.store.faults.lock().outage = false;
        pen.send(batch).await;
        assert_intact(&tree).await;
    });
}

/// Batches this large are encoded on other threads, after their turns, and may finish in any order.
#[test]
fn large_batches_in_flight_together_are_saved_in_order_even_across_a_crash() {
    stories(0..16, |world| async move {
        let (cluster, tree) =
            scene_with(&world, [1, 1, 1], Settings { block_nodes: 128, ..Settings::for_memory(256 << 20) })
                .await;
        let mut pen = Pen::start(&tree, 5).await;
        let batches: Vec<_> = (0..8).map(|_| pen.number(400)).collect();
        let send = |ids| {
            let tree = tree.clone();
            world.spawn(async move { tree.append("ingest-0", ids).await })
        };
        let attempts: Vec<_> = batches.iter().rev().cloned().map(send).collect();
        let crashes = world.dice.chance(0.5);
        if crashes {
            tokio::time::sleep(world.dice.delay(20)).await;
            cluster.restart_all().await;
        }
        for attempt in attempts {
            assert!(attempt.await.unwrap().is_ok() || crashes);
        }
        for ids in batches {
            pen.send(ids).await;
        }
        assert_intact(&tree).await;
    });
}
