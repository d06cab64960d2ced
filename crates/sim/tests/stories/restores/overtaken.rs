//! A failover to an older copy overtakes a request on its way, and no request fails.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, NodeId, Result, Role};
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::workload::{assert_no_garbage, assert_verified, read_back};
use rootline_sim::world::{Mishap, Request, Verb, World};
use rootline_sim::{Tree, persist};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::kit::*;

/// Drops a tree whose log is not merged. The store goes back to before that, under the requests that `chooses` picks.
async fn overtake_a_drop(
    world: &Arc<World>,
    chooses: impl Fn(&Request) -> bool + Send + Sync + 'static,
) -> Arc<Tree> {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    Pen::start(&tree, 5).await;
    // A dead owner cannot release its epoch, so the drop fences its log.
    cluster.kill("ingest-0");
    let (copy, held) = (Backup::of(&tree), hold(world, "query-0", chooses));
    let drop_it = cluster.call("query-0", |node| async move { node.drop_tree("main", None).await });
    let (dropped, ()) = tokio::join!(biased; drop_it, async {
        held.sprung().await;
        wait(0.1).await;
        copy.restore_unwitnessed(&tree);
        held.release();
    });
    dropped.expect_err("the tree is live");
    cluster.restart_all().await;
    tree
}

#[test]
fn a_closing_fence_that_a_restore_overtakes_closes_no_log_of_the_copy() {
    story(|world| async move {
        let tree = overtake_a_drop(&world, |request| request.writes(Object::Slot)).await;
        assert!(world.stored(Object::Slot).iter().any(|key| world.is_fence(key)), "the fence has landed");
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 5);
        Pen::start(&tree, 5).await;
        tree.cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_tree_whose_log_ends_in_an_overtaken_closing_fence_is_backed_up_dropped_and_restored() {
    story(|world| async move {
        let tree = overtake_a_drop(&world, |request| request.writes(Object::Slot)).await;
        let cluster = &tree.cluster;
        cluster.back_up("backup", "main").await.unwrap();
        cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
        assert_eq!(cluster.restore("main").await.unwrap().nodes, 5);
        cluster.restart_all().await;
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 5);
    });
}

/// The first swap announces the drop, and the second closes the manifest.
#[test]
fn no_swap_of_a_drop_that_a_restore_overtakes_closes_a_manifest_of_the_copy() {
    for earlier in 0..2 {
        story(|world| async move {
            let swaps = AtomicUsize::new(0);
            let is_chosen = move |request: &Request| {
                request.writes(Object::Manifest) && swaps.fetch_add(1, Relaxed) >= earlier
            };
            let tree = overtake_a_drop(&world, is_chosen).await;
            assert_eq!(tree.describe("query-0").await.unwrap().nodes, 5);
            Pen::start(&tree, 5).await;
            tree.cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

/// Every log is closed, and only the swap that ends the drop is left to notice.
#[test]
fn a_drop_whose_last_swap_finds_the_tree_live_fails() {
    story(|world| async move {
        let swaps = AtomicUsize::new(0);
        let is_last_swap =
            move |request: &Request| request.writes(Object::Descriptor) && swaps.fetch_add(1, Relaxed) >= 1;
        let tree = overtake_a_drop(&world, is_last_swap).await;
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 5);
    });
}

fn deletes(object: Object) -> impl Fn(&Request) -> bool {
    move |request| request.verb == Verb::Delete && request.concerns(object)
}

/// Each write and delete that empties a dropped tree is overtaken in turn, with all that are on their way by then.
#[test]
fn a_tree_whose_drop_a_copy_lacks_answers_rightly_or_corrupt_and_can_be_dropped_again() {
    use Object::{Data, Descriptor, LevelsManifest, Manifest, Slot, Spans, StreamName, Watermark};
    let writes = [(Manifest, 0), (Manifest, 2), (Manifest, 4), (Descriptor, 2)]
        .map(|(object, earlier)| (object, false, earlier));
    let deletes = [Slot, Data, Watermark, StreamName, Spans, LevelsManifest].map(|object| (object, true, 0));
    for (object, is_deleted, earlier) in writes.into_iter().chain(deletes) {
        stories(0..2, |world| async move {
            let (tree, mut pen) = built_trunk(&world, Settings::tiny()).await;
            let cluster = &tree.cluster;
            tree.grow_to(2).await;
            let open = |node: Node| async move { node.open_named_stream("main", "a").await.map(drop) };
            persist(|| cluster.call("query-0", open)).await.unwrap();
            let mut other = pen_in(&tree, 1).await;
            cluster.kill("compact-0");
            other.tip = Some(pen.write(5).await);
            other.write(5).await;
            let (copy, seen) = (Backup::of(&tree), Arc::new(AtomicUsize::new(0)));
            let held = world.store.trap_all(Mishap::SlowRequest, move |request| {
                let is_chosen = request.concerns(object)
                    && if is_deleted { request.verb == Verb::Delete } else { request.writes(object) };
                is_chosen && seen.fetch_add(1, Relaxed) >= earlier
            });
            let drop_it = |node: Node| async move { node.drop_tree("main", None).await };
            let dropper = cluster.clone();
            world.spawn(async move {
                if dropper.call("query-0", drop_it).await.is_ok() {
                    dropper.restart("compact-0").await;
                }
            });
            held.sprung().await;
            wait(0.1).await;
            cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
            copy.restore(&tree);
            held.release();
            wait(1.0).await;
            *cluster.excuses_corrupt.lock() = true;
            cluster.restart_all().await;

            let described = persist(|| tree.describe("query-0")).await.map(drop);
            let path = persist(|| tree.path("query-0", other.leaf())).await.map(drop);
            for error in [described, path].into_iter().filter_map(Result::err) {
                assert_eq!(error.code, Code::Corrupt, "{object:?}: {error}");
            }
            tree.drop_tree().await;
            *cluster.excuses_corrupt.lock() = false;
            wait(30.0).await;
            let next = tree.create_again(1).await;
            Pen::start(&next, 5).await;
            assert_intact(&next).await;
        });
    }
}

fn with_replica() -> Settings {
    Settings { replica_lag: Duration::from_secs(Settings::DEFAULT_REPLICA_LAG_S), ..Settings::tiny() }
}

/// A slot has a second copy. The collector has a run's file in memory, and its node ends as soon as it says that it has stopped.
#[test]
fn overtaken_deletes_cost_a_copy_no_node_while_their_collector_lives() {
    for (object, is_witnessed) in [(Object::Slot, false), (Object::Slot, true), (Object::Data, true)] {
        story(|world| async move {
            let settings = Settings { replica_lag: Duration::from_secs(12), ..Settings::tiny() };
            let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
            let mut pen = Pen::open(&tree, "query-0").await;
            pen.write_alike(2, None, b"kept").await;
            if object == Object::Data {
                wait(30.0).await;
            }
            let (copy, before) = (Backup::of(&tree), world.stored(object));
            for _ in 0..4 {
                pen.write_alike(2, None, b"lost").await;
                wait(1.0).await;
            }
            let held = world.store.trap_all(Mishap::SlowRequest, move |request| {
                request.verb == Verb::Delete && before.contains(&request.key.to_string())
            });
            let collector = held.sprung().await.caller.to_string();
            cluster
                .named(|_| true)
                .iter()
                .filter(|name| **name != collector)
                .for_each(|name| cluster.kill(name));
            wait(0.1).await;
            if is_witnessed {
                copy.restore(&tree)
            } else {
                copy.restore_unwitnessed(&tree)
            }
            held.release();
            let ended = cluster.call(&collector, |node| async move { Ok(node.stopped().await) });
            let _or_it_has_not_noticed = timeout(Duration::from_secs(2), ended).await;
            cluster.kill(&collector);
            cluster.settings.lock().replica_lag = Duration::ZERO;
            assert_intact(&tree).await;
        });
    }
}

/// A log may have two collectors, and the other's deletes may be on their way to the slots' other key.
#[test]
fn a_collector_spares_the_slots_that_its_listing_finds_in_an_older_copy() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 2).await;
        let (copy, needed) = (Backup::of(&tree), world.copies_of(&slot_of(&world, 0)));
        let listing = hold(&world, "ingest-0", |request| request.verb == Verb::List);
        pen.write_slowly(8).await;
        cluster.pause("ingest-0");
        listing.release();
        let listing = hold(&world, "ingest-0", |request| request.verb == Verb::List);
        cluster.resume("ingest-0");
        listing.sprung().await;
        ["query-0", "compact-0"].iter().for_each(|name| cluster.kill(name));
        copy.restore_unwitnessed(&tree);
        listing.release();
        wait(0.3).await;
        assert!(needed.iter().all(|key| exists(&world, key)));
    });
}

/// Nobody is left to put anything back.
#[test]
fn no_delete_harms_a_replica_whose_lag_is_allowed() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], with_replica()).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (copy, lag) = (Backup::of(&tree), with_replica().replica_lag);
        let held = world.store.trap_all(Mishap::SlowRequest, |request| {
            deletes(Object::Slot)(request) || deletes(Object::Data)(request)
        });
        let began = Instant::now();
        pen.write_slowly(4).await;
        sleep_until(began + lag).await;
        cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
        copy.restore(&tree);
        held.release();
        wait(1.0).await;
        cluster.restart_all().await;
        read_back(&tree).await;
        assert_verified(&tree).await;
    });
}

#[test]
fn garbage_waits_for_a_replica_at_no_cost_in_requests_and_is_then_collected() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], with_replica()).await;
        let (mut pen, lag) = (Pen::start(&tree, 5).await, with_replica().replica_lag.as_secs_f64());
        for _ in 0..2 {
            pen.write_slowly(4).await;
            wait(30.0).await;
            assert_eq!(tree.describe("query-0").await.unwrap().merge_lag_s, 0.0);
            wait(30.0).await;
            let idle = world.store.requests_during(wait(60.0)).await;
            assert_eq!(idle.iter().filter(|request| !request.concerns(Object::Roster)).count(), 0);
        }
        wait(lag).await;
        assert_no_garbage(&cluster, &[&tree]).await;
        cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
        wait(30.0).await;
        assert_no_garbage(&cluster, &[]).await;
    });
}

/// The copy has the child's log, but not its parent. One copy of its slot is overtaken, or both. Its owner is killed
/// either before it hears of that or only later. The parent comes from its cache, from a peer's, or from the store.
#[test]
fn no_commit_that_a_very_short_rollback_overtakes_is_acknowledged() {
    for (owners, is_cached) in [(1, true), (2, true), (1, false)] {
        for (lands_early, is_killed) in [(false, false), (false, true), (true, false), (true, true)] {
            story(|world| async move {
                let most_cache_bytes = if is_cached { u64::MAX } else { 0 };
                let settings = Settings { most_cache_bytes, ..Settings::for_memory(256 << 20) };
                let (cluster, tree) = scene_with(&world, [owners, 1, 0], settings).await;
                tree.grow_to(2).await;
                wait(2.0).await;
                let (mut spared, mut other) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
                spared.write(5).await;
                other.write(5).await;
                let copy = Backup::of(&tree);
                spared.tip = Some(other.write(5).await);

                *cluster.excuses_corrupt.lock() = true;
                let is_first = AtomicBool::new(lands_early);
                let held = hold(&world, &spared.owner, move |request| {
                    request.writes(Object::Slot) && !is_first.swap(false, Relaxed)
                });
                let ids = spared.number(2);
                let batch = tree.model.lock().batch(ids);
                let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
                let (appended, ()) = tokio::join!(biased; cluster.call(&spared.owner, append), async {
                    held.sprung().await;
                    wait(0.1).await;
                    if is_killed {
                        cluster.kill(&spared.owner);
                    }
                    copy.restore_unwitnessed(&tree);
                    held.release();
                });
                *cluster.excuses_corrupt.lock() = false;
                assert!(appended.is_err(), "an append is acknowledged on a lost parent");
                wait(0.5).await;
                recover(&tree).await;
                assert_eq!(persist(|| tree.describe("query-0")).await.unwrap().nodes, 10);
                cluster.add(Role::Compact).await;
                pen_in(&tree, 0).await.write_slowly(3).await;
                assert_intact(&tree).await;
            });
        }
    }
}

/// The slot before the child's is repeated. Its first attempt is still on its way at the restore.
#[test]
fn a_slot_that_lands_a_second_time_before_a_child_hides_no_lost_parent() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
        tree.grow_to(2).await;
        let (mut spared, mut other) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        spared.write(5).await;
        other.write(5).await;
        let copy = Backup::of(&tree);
        spared.tip = Some(other.write(5).await);

        let late = world.store.trap_next(Mishap::LandsLate, |request| request.writes(Object::Slot));
        other.write(1).await;
        let held = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
        let ids = spared.number(2);
        let batch = tree.model.lock().batch(ids);
        let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
        let _lost = tokio::join!(biased; cluster.call("ingest-0", append), async {
            held.sprung().await;
            wait(0.1).await;
            cluster.kill("ingest-0");
            copy.restore_unwitnessed(&tree);
            [late, held].iter().for_each(|trap| trap.release());
        });
        wait(0.5).await;
        assert!(!recover(&tree).await);
        assert_eq!(persist(|| tree.describe("query-0")).await.unwrap().nodes, 10);
    });
}

#[test]
fn no_parent_in_another_partition_costs_a_slot() {
    for owners in [1, 2] {
        story(|world| async move {
            let (_, tree) = scene_with(&world, [owners, 1, 0], Settings::for_memory(256 << 20)).await;
            tree.grow_to(2).await;
            wait(2.0).await;
            let (mut pen, mut other) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
            let parent = other.write(5).await;
            for _young_and_then_old in 0..2 {
                wait(1.0).await;
                let before = world.commits().len();
                pen.tip = Some(parent);
                pen.write(1).await;
                assert_eq!(world.commits().len() - before, 1);
            }
        });
    }
}

/// One copy lands in the store, and the other in a copy of the store from just before. The owner may die at that moment.
#[test]
fn a_slot_of_which_a_restore_overtakes_one_copy_is_completed_with_no_recovery() {
    for (held_copy, is_killed) in [(0, false), (1, false), (0, true), (1, true)] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            let mut pen = Pen::start(&tree, 5).await;
            let key = SlotKey::parse(&slot_of(&world, 0)).unwrap().next().keys()[held_copy].clone();
            let (copy, held) = (
                Backup::of(&tree),
                hold(&world, "ingest-0", move |request| request.is_write() && request.key.as_ref() == key),
            );
            let ids = pen.number(2);
            let _either_way = tokio::join!(biased; tree.append("ingest-0", ids), async {
                held.sprung().await;
                wait(0.1).await;
                let model = tree.model.lock().clone();
                if is_killed {
                    cluster.kill("ingest-0");
                }
                copy.restore_unwitnessed(&tree);
                *tree.model.lock() = model;
                held.release();
            });
            assert!(!recover(&tree).await);
            tree.path("query-0", pen.leaf()).await.unwrap();
            assert_eq!(tree.describe("query-0").await.unwrap().nodes, 7);
            Pen::start(&tree, 5).await;
            cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

/// With no check against the model, which a restore leaves in doubt.
fn send_unchecked(tree: &Arc<Tree>, via: &str, ids: Range<NodeId>) -> JoinHandle<Result<()>> {
    let (cluster, via, batch) = (tree.cluster.clone(), via.to_owned(), tree.model.lock().batch(ids));
    let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
    tree.world().spawn(async move { cluster.call(&via, append).await })
}

/// The copy is from before the takeover. It may also lack the last slot of the owner before.
#[test]
fn a_receipt_that_a_restore_overtakes_takes_a_recovery_that_keeps_the_copy() {
    for (compact_nodes, lacks_more) in [(0, false), (1, false), (0, true)] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, compact_nodes]).await;
            let mut pen = Pen::start(&tree, 5).await;
            wait(10.0).await;
            let copy = Backup::of(&tree);
            if lacks_more {
                pen.write(1).await;
            }
            cluster.kill("ingest-0");
            let owner = cluster.add(Role::Ingest).await;
            let receipt = hold(&world, &owner, |request| request.writes(Object::FolderSlot));
            wait_until_presumed_dead().await;
            let ids = pen.number(2);
            let (sent, append) = (format!("ids {ids:?}"), send_unchecked(&tree, &owner, ids));
            let model = tree.model.lock().clone();
            receipt.sprung().await;
            copy.restore_unwitnessed(&tree);
            *cluster.excuses_corrupt.lock() = true;
            receipt.release();
            // A receipt past the end is of another history, and proves no loss.
            assert!(
                append.await.unwrap().is_err() || !lacks_more,
                "an acknowledged append is lost unreported"
            );
            let is_stored = world.commits().iter().any(|slot| world.inspect(slot).contains(&sent));
            assert_eq!(recover(&tree).await, !lacks_more);
            if is_stored && !lacks_more {
                *tree.model.lock() = model;
                tree.model.lock().stream_of(pen.stream).batch_ends.insert(pen.leaf() + 1);
                tree.model.lock().learn_saved(pen.leaf());
            }
            assert_eq!(
                tree.describe("query-0").await.unwrap().nodes,
                if is_stored && !lacks_more { 7 } else { 5 }
            );
            *cluster.excuses_corrupt.lock() = false;
            Pen::start(&tree, 5).await.write_slowly(3).await;
            cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

/// Two slots are on their way, and both land in the copy. The second has a child of a node in another log.
#[test]
fn slots_that_a_restore_overtakes_stay_unless_they_have_lost_a_parent() {
    for is_parent_lost in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene_with(&world, [2, 1, 0], Settings::for_memory(256 << 20)).await;
            tree.grow_to(2).await;
            wait(2.0).await;
            let (mut pen, mut other) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
            pen.write(1).await;
            let (kept, copy) = (other.write(1).await, Backup::of(&tree));
            let (lost, owner) = (other.write(1).await, pen.owner.clone());
            let slots = hold(&world, &owner, |request| request.writes(Object::Slot));
            send_unchecked(&tree, &owner, pen.number(1));
            wait(0.2).await;
            pen.tip = Some(if is_parent_lost { lost } else { kept });
            send_unchecked(&tree, &owner, pen.number(1));
            wait(0.2).await;
            cluster.kill(&other.owner);
            copy.restore_unwitnessed(&tree);
            *cluster.excuses_corrupt.lock() = true;
            slots.release();
            wait(2.0).await;

            assert_eq!(recover(&tree).await, is_parent_lost);
            let found = cluster.verify("main").await.unwrap();
            assert_eq!((found.nodes, found.problems), (if is_parent_lost { 3 } else { 4 }, vec![]));
        });
    }
}

/// Another attempt has landed, and the append is acknowledged. The owner may write on, and may notice the failover
/// before the first attempt arrives.
#[test]
fn a_copy_of_a_slot_that_lands_a_second_time_in_an_older_store_is_kept() {
    for mishap in [Mishap::SlowRequest, Mishap::LandsLate] {
        for (later_appends, delay) in [(0, 0.0), (3, 0.0), (0, 5.5), (3, 5.0)] {
            story(|world| async move {
                let (cluster, tree) = scene(&world, [1, 1, 0]).await;
                let mut pen = Pen::start(&tree, 5).await;
                let copy = Backup::of(&tree);
                let first = world.store.trap_next(mishap, |request| request.writes(Object::Slot));
                let (leaf, model) = (pen.write(2).await, tree.model.lock().clone());
                for _ in 0..later_appends {
                    pen.write(1).await;
                }
                wait(0.2).await;
                copy.restore_unwitnessed(&tree);
                *tree.model.lock() = model;
                wait(delay).await;
                first.release();
                wait(8.0).await;
                assert!(later_appends == 0 || cluster.has_stopped("ingest-0"));

                assert!(!recover(&tree).await);
                tree.path("query-0", leaf).await.unwrap();
                assert_eq!(tree.describe("query-0").await.unwrap().nodes, 7);
                Pen::start(&tree, 5).await;
                cluster.add(Role::Compact).await;
                assert_intact(&tree).await;
            });
        }
    }
}

/// Some slots of a busy log land a second time, in a copy that lacks the one before them, and so does the next. That is
/// one copy of each, or both.
#[test]
fn slots_that_land_twice_hide_no_failover_from_their_owner() {
    for (twins, copies) in [(1, 1), (8, 1), (1, 2), (3, 2), (8, 2)] {
        story(|world| async move {
            let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
            let mut pen = Pen::start(&tree, 1).await;
            let mut send = || {
                let ids = pen.number(1);
                let (cluster, batch) = (cluster.clone(), tree.model.lock().batch(ids));
                let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
                world.spawn(async move { cluster.call("ingest-0", append).await })
            };
            for _ in 0..8 {
                send();
                wait(0.2).await;
            }
            let (copy, mut held) = (Backup::of(&tree), Vec::new());
            send();
            for _ in 0..twins {
                wait(0.2).await;
                let place = SlotKey::parse(&slot_of(&world, 0)).unwrap().next();
                for key in place.keys().into_iter().take(copies) {
                    held.push(world.store.trap_next(Mishap::LandsLate, move |request| {
                        request.is_write() && request.key.as_ref() == key
                    }));
                }
                send();
            }
            wait(0.2).await;
            let next = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
            send();
            wait(0.1).await;
            let model = tree.model.lock().clone();
            copy.restore_unwitnessed(&tree);
            *tree.model.lock() = model;
            assert!(held.iter().all(|trap| trap.catches() == 1));
            held.iter().for_each(|trap| trap.release());
            wait(0.05).await;
            next.release();
            send().await.unwrap().expect_err("an append that came after the failover is acknowledged");
        });
    }
}

/// The copy lacks the last slot before the fence. Each of the takeover's writes lands there a second time, and so does
/// the first commit.
#[test]
fn a_takeover_that_lands_twice_hides_no_failover_from_the_new_owner() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
        let mut pen = Pen::start(&tree, 1).await;
        let copy = Backup::of(&tree);
        pen.write(1).await;
        cluster.restart("ingest-0").await;
        let struck = Mutex::new(BTreeSet::new());
        let twins = world.store.trap_all(Mishap::LandsLate, move |request| {
            let is_of_log = [Object::Slot, Object::FolderSlot, Object::Manifest]
                .iter()
                .any(|&object| request.writes(object));
            is_of_log && struck.lock().unwrap().insert(request.key.clone())
        });
        pen.write(1).await;
        assert!(twins.catches() >= 9);
        let ids = pen.number(1);
        let batch = tree.model.lock().batch(ids);
        copy.restore_unwitnessed(&tree);
        *cluster.excuses_corrupt.lock() = true;
        twins.release();
        wait(0.03).await;
        let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
        cluster
            .call("ingest-0", append)
            .await
            .expect_err("a commit that came after the failover is acknowledged");
        recover(&tree).await;
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 1);
    });
}

/// Half of the nodes fork from the last that any writer has had acknowledged.
async fn keep_forking(tree: &Tree, mut pen: Pen, last: &Cell<Option<NodeId>>) -> Result<()> {
    loop {
        if tree.dice().chance(0.5) {
            pen.tip = last.get();
        }
        let ids = pen.number(1);
        let batch = tree.model.lock().batch(ids);
        tree.cluster
            .call("query-0", |node| async move { node.append("main", batch).await.map(drop) })
            .await?;
        last.set(pen.tip);
    }
}

/// Whatever is on its way, a recovery mends the tree, and leaves no child without its parent.
#[test]
fn a_failover_by_a_moment_under_forking_writers_can_always_be_mended() {
    stories(0..8, |world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 0], Settings::for_memory(256 << 20)).await;
        world.store.faults.lock().latency_ms = 60;
        tree.grow_to(4).await;
        wait(2.0).await;
        let (last, mut writers) = (Cell::new(None), Vec::new());
        for partition in [0, 1, 2, 3, 0, 1, 2, 3] {
            writers.push(keep_forking(&tree, pen_in(&tree, partition).await, &last));
        }
        cluster.excuses_stops.store(true, Relaxed);
        *cluster.excuses_corrupt.lock() = true;
        let _refused = tokio::join!(biased; timeout(Duration::from_secs(12), join_all(writers)), async {
            wait(3.0).await;
            let copy = world.store.bucket.lock().clone();
            sleep(world.dice.delay(300)).await;
            world.note(format_args!("== the store goes back"));
            *world.store.bucket.lock() = copy;
            wait(5.0).await;
        });
        cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
        world.store.all_writes_landed().await;

        recover(&tree).await;
        assert_eq!(cluster.repair("main").await.unwrap().problems, [""; 0]);
    });
}

/// The copy has a merge's claim, and lacks its files.
#[test]
fn a_swap_that_a_restore_overtakes_publishes_no_file_that_the_copy_lacks() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], with_replica()).await;
        let upload = hold(&world, "compact-0", |request| request.writes(Object::Data));
        Pen::start(&tree, 5).await;
        upload.sprung().await;
        let (copy, seen) = (Backup::of(&tree), world.clone());
        let swap = hold(&world, "compact-0", move |request| {
            request.writes(Object::Manifest) && !seen.stored(Object::Data).is_empty()
        });
        upload.release();
        swap.sprung().await;
        cluster.kill("compact-0");
        copy.restore_unwitnessed(&tree);
        swap.release();
        wait(1.0).await;
        cluster.restart_all().await;
        read_back(&tree).await;
        assert_verified(&tree).await;
    });
}
