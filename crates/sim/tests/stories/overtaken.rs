//! A failover to an older copy overtakes a request on its way, and no request fails.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, NodeId, Result, Role};
use rootline_sim::layout::{Object, partition_at};
use rootline_sim::workload::{assert_no_garbage, assert_verified, read_back};
use rootline_sim::world::{Mishap, Request, Verb, World};
use rootline_sim::{Tree, persist};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::kit::*;
use crate::restores::Backup;

/// Drops a tree whose log is not merged. The store goes back to before that, under the requests that `chooses` picks.
async fn overtake_a_drop(
    world: &Arc<World>,
    chooses: impl Fn(&Request) -> bool + Send + Sync + 'static,
) -> Arc<Tree> {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    Pen::start(&tree, 5).await;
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
        assert_eq!(receipts(&world), 2, "the closing fence has landed");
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

/// The first closing fence is lost with the drop, and the listing shows a log that is still open.
#[test]
fn a_drop_looks_at_the_descriptor_again_before_it_closes_a_log_a_second_time() {
    story(|world| async move {
        let (seen, began) = (world.clone(), std::sync::OnceLock::new());
        let is_last_listing = move |request: &Request| {
            let before = *began.get_or_init(|| receipts(&seen));
            request.verb == Verb::List && receipts(&seen) > before
        };
        overtake_a_drop(&world, is_last_listing).await;
        assert_eq!(receipts(&world), 1);
    });
}

/// Every log is closed, and only the swap that ends the drop is left to notice.
#[test]
fn a_drop_whose_last_swap_finds_the_tree_live_fails() {
    story(|world| async move {
        let (seen, began) = (world.clone(), std::sync::OnceLock::new());
        let is_last_swap = move |request: &Request| {
            let before = *began.get_or_init(|| receipts(&seen));
            request.writes(Object::Descriptor) && receipts(&seen) > before
        };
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
    use Object::{Data, Descriptor, LevelsManifest, LogEnd, Manifest, Slot, Spans, StreamName, Watermark};
    let writes =
        [(Manifest, 0), (Manifest, 2), (Descriptor, 2)].map(|(object, earlier)| (object, false, earlier));
    let deletes =
        [Slot, Data, Watermark, LogEnd, StreamName, Spans, LevelsManifest].map(|object| (object, true, 0));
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
            cluster.call("query-0", drop_it).await.unwrap();
            cluster.restart("compact-0").await;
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

/// The collector has the files in memory, and its node ends as soon as it says that it has stopped.
#[test]
fn files_that_overtaken_deletes_take_from_a_copy_are_put_back() {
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
            let held = hold(&world, "compact-0", move |request| {
                request.verb == Verb::Delete && before.contains(&request.key.to_string())
            });
            held.sprung().await;
            ["ingest-0", "query-0"].iter().for_each(|name| cluster.kill(name));
            wait(0.1).await;
            if is_witnessed {
                copy.restore(&tree)
            } else {
                copy.restore_unwitnessed(&tree)
            }
            held.release();
            let ended = cluster.call("compact-0", |node| async move { Ok(node.stopped().await) });
            let _or_it_has_not_noticed = timeout(Duration::from_secs(2), ended).await;
            cluster.kill("compact-0");
            cluster.settings.lock().replica_lag = Duration::ZERO;
            assert_intact(&tree).await;
        });
    }
}

/// Nobody is left to put anything back.
#[test]
fn no_delete_harms_a_replica_whose_lag_is_allowed() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], with_replica()).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (copy, lag) = (Backup::of(&tree), with_replica().replica_lag);
        let held = hold(&world, "compact-0", |request| {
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

/// The copy has the child's log, but not its parent. Each of the owner's writes is overtaken in turn, and it is killed
/// either before it hears of that or only later. The parent comes from its cache, from a peer's, or from the store.
#[test]
fn no_commit_that_a_restore_overtakes_outlives_its_parent() {
    for (owners, is_cached) in [(1, true), (2, true), (1, false)] {
        for (earlier_writes, is_killed) in [(0, false), (0, true), (1, false), (1, true)] {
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

                let (seen, before) = (world.clone(), world.commits().len());
                let held = hold(&world, &spared.owner, move |request| {
                    request.writes(Object::Slot) && seen.commits().len() >= before + earlier_writes
                });
                let ids = spared.number(2);
                let batch = tree.model.lock().batch(ids);
                let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
                let _lost_or_refused = tokio::join!(biased; cluster.call(&spared.owner, append), async {
                    held.sprung().await;
                    wait(0.1).await;
                    if is_killed {
                        cluster.kill(&spared.owner);
                    }
                    copy.restore_unwitnessed(&tree);
                    held.release();
                });
                wait(0.5).await;
                cluster.restart_all().await;
                assert_eq!(persist(|| tree.describe("query-0")).await.unwrap().nodes, 10);
                cluster.add(Role::Compact).await;
                // The log passes the slot that the old owner has left.
                pen_in(&tree, 0).await.write_slowly(3).await;
                assert_intact(&tree).await;
            });
        }
    }
}

/// The slot before the child's is repeated. Its first attempt is still on its way at the restore.
#[test]
fn a_slot_that_may_land_a_second_time_gives_a_child_no_footing() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
        tree.grow_to(2).await;
        let (mut spared, mut other) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        spared.write(5).await;
        other.write(5).await;
        let copy = Backup::of(&tree);
        spared.tip = Some(other.write(5).await);

        let (seen, before) = (world.clone(), world.commits().len());
        let late = world.store.trap_next(Mishap::LandsLate, |request| request.writes(Object::Slot));
        let held = hold(&world, "ingest-0", move |request| {
            request.writes(Object::Slot) && seen.commits().len() > before
        });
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
        cluster.restart_all().await;
        assert_eq!(persist(|| tree.describe("query-0")).await.unwrap().nodes, 10);
    });
}

#[test]
fn only_a_parent_that_is_younger_than_the_logs_last_slot_costs_a_slot() {
    for owners in [1, 2] {
        story(|world| async move {
            let (_, tree) = scene_with(&world, [owners, 1, 0], Settings::for_memory(256 << 20)).await;
            tree.grow_to(2).await;
            wait(2.0).await;
            let (mut pen, mut other) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
            let parent = other.write(5).await;
            for slots in [2, 1] {
                wait(1.0).await;
                let before = world.commits().len();
                pen.tip = Some(parent);
                pen.write(1).await;
                assert_eq!(world.commits().len() - before, slots);
            }
        });
    }
}

/// Leaves a tree of five nodes, whose next append's record has reached a copy from just before that append.
async fn overtake_a_record(world: &Arc<World>, is_killed: bool) -> (Arc<Tree>, NodeId) {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    let mut pen = Pen::start(&tree, 5).await;
    let (copy, held) = (Backup::of(&tree), hold(world, "ingest-0", |request| request.writes(Object::LogEnd)));
    let ids = pen.number(2);
    let _either_way = tokio::join!(biased; tree.append("ingest-0", ids), async {
        held.sprung().await;
        let model = tree.model.lock().clone();
        if is_killed {
            cluster.kill("ingest-0");
        }
        copy.restore_unwitnessed(&tree);
        if !is_killed {
            *tree.model.lock() = model;
        }
        held.release();
    });
    wait(0.5).await;
    assert!(is_killed || cluster.has_stopped("ingest-0"));
    cluster.restart_all().await;
    (tree, pen.leaf())
}

#[test]
fn an_owner_whose_record_a_restore_overtakes_puts_its_slot_back() {
    story(|world| async move {
        let (tree, leaf) = overtake_a_record(&world, false).await;
        tree.path("query-0", leaf).await.unwrap();
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 7);
        Pen::start(&tree, 5).await;
        tree.cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

/// The copy is from before the takeover. It may also lack the last slot of the owner before.
#[test]
fn an_owner_puts_its_fence_back_too_unless_the_copy_lacks_the_slot_before() {
    for (compact_nodes, lacks_more) in [(0, false), (1, false), (0, true)] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, compact_nodes]).await;
            let mut pen = Pen::start(&tree, 5).await;
            wait(10.0).await;
            let mut copy = Backup::of(&tree);
            if lacks_more {
                // The record stays as it is in the copy.
                let record = hold(&world, "ingest-0", |request| request.writes(Object::LogEnd));
                pen.attempt("ingest-0", 1);
                record.sprung().await;
            }
            cluster.kill("ingest-0");
            let owner = cluster.add(Role::Ingest).await;
            wait_until_presumed_dead().await;
            if !lacks_more {
                copy = Backup::of(&tree);
            }
            let record = hold(&world, &owner, |request| request.writes(Object::LogEnd));
            let batch = {
                let ids = pen.number(2);
                tree.model.lock().batch(ids)
            };
            let (caller, via) = (cluster.clone(), owner.clone());
            let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
            world.spawn(async move { caller.call(&via, append).await });
            record.sprung().await;
            copy.restore_unwitnessed(&tree);
            let slots = world.stored(Object::Slot);
            record.release();
            wait(1.0).await;
            assert!(cluster.has_stopped(&owner));
            if lacks_more {
                assert_eq!(world.stored(Object::Slot), slots);
            } else {
                let found = cluster.verify("main").await.unwrap();
                assert_eq!((found.nodes, found.problems), (7, vec![]));
            }
        });
    }
}

/// The next slot is on its way too, and lands behind the gap. It has a child of a node in another partition.
#[test]
fn an_owner_that_has_written_on_puts_its_slot_back_unless_the_next_has_lost_a_parent() {
    for (owners, is_parent_lost) in [(1, false), (2, false), (1, true), (2, true)] {
        story(|world| async move {
            let (cluster, tree) = scene_with(&world, [owners, 1, 0], Settings::for_memory(256 << 20)).await;
            tree.grow_to(2).await;
            wait(2.0).await;
            let (mut pen, mut other) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
            pen.write(1).await;
            let (kept, copy) = (other.write(1).await, Backup::of(&tree));
            let (lost, owner) = (other.write(1).await, pen.owner.clone());

            let send = |ids| {
                let (cluster, owner, batch) = (cluster.clone(), owner.clone(), tree.model.lock().batch(ids));
                let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
                world.spawn(async move { cluster.call(&owner, append).await })
            };
            let record = hold(&world, &owner, |request| request.writes(Object::LogEnd));
            send(pen.number(1));
            record.sprung().await;
            wait(0.1).await;
            let slot = hold(&world, &owner, |request| request.writes(Object::Slot));
            pen.tip = Some(if is_parent_lost { lost } else { kept });
            send(pen.number(1));
            slot.sprung().await;
            wait(0.1).await;
            copy.restore_unwitnessed(&tree);
            [record, slot].iter().for_each(|trap| trap.release());
            wait(2.0).await;
            assert!(cluster.has_stopped(&owner));
            cluster.restart_all().await;

            if is_parent_lost {
                let record = world.stored(Object::LogEnd).remove(0);
                assert_eq!(partition_at(&record), Some(0));
                assert!(cluster.repair("main").await.unwrap().problems[0].contains(&record));
                world.store.bucket.lock().delete(&record);
                cluster.repair("main").await.unwrap();
            }
            let found = cluster.verify("main").await.unwrap();
            assert_eq!((found.nodes, found.problems), (if is_parent_lost { 2 } else { 4 }, vec![]));
        });
    }
}

/// Another attempt has landed, and the append is acknowledged. The owner may write on, and may notice the failover
/// before the first attempt arrives.
#[test]
fn an_owner_puts_its_slot_back_for_a_record_that_lands_a_second_time() {
    for mishap in [Mishap::SlowRequest, Mishap::LandsLate] {
        for (later_appends, delay) in [(0, 0.0), (3, 0.0), (0, 5.5), (3, 5.0)] {
            story(|world| async move {
                let (cluster, tree) = scene(&world, [1, 1, 0]).await;
                let mut pen = Pen::start(&tree, 5).await;
                let copy = Backup::of(&tree);
                let first = world.store.trap_next(mishap, |request| request.writes(Object::LogEnd));
                let (leaf, model) = (pen.write(2).await, tree.model.lock().clone());
                for _ in 0..later_appends {
                    pen.write(1).await;
                }
                wait(0.2).await;
                copy.restore_unwitnessed(&tree);
                *tree.model.lock() = model;
                wait(delay).await;
                first.release();
                let ended = cluster.call("ingest-0", |node| async move { Ok(node.stopped().await) });
                _ = timeout(Duration::from_secs(10), ended).await.expect("the owner stops");
                cluster.restart_all().await;
                tree.path("query-0", leaf).await.unwrap();
                assert_eq!(tree.describe("query-0").await.unwrap().nodes, 7);
                Pen::start(&tree, 5).await;
                cluster.add(Role::Compact).await;
                assert_intact(&tree).await;
            });
        }
    }
}

/// Some slots of a busy log land a second time, in a copy that lacks the one before them, and so does the next. The
/// record of the log's end is either refused there, or on its way too.
#[test]
fn slots_that_land_twice_hide_no_failover_from_their_owner() {
    for (twins, is_record_held) in [(1, false), (8, false), (1, true), (3, true)] {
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
            held.extend(
                is_record_held.then(|| hold(&world, "ingest-0", |request| request.writes(Object::LogEnd))),
            );
            send();
            for _ in 0..twins {
                wait(0.2).await;
                held.push(world.store.trap_next(Mishap::LandsLate, |request| request.writes(Object::Slot)));
                send();
            }
            wait(0.2).await;
            let next = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
            send();
            wait(0.1).await;
            let model = tree.model.lock().clone();
            copy.restore_unwitnessed(&tree);
            *tree.model.lock() = model;
            held.iter().for_each(|trap| trap.release());
            wait(0.05).await;
            next.release();
            send().await.unwrap().expect_err("an append that came after the failover is acknowledged");
        });
    }
}

/// The copy lacks the last slot before the fence. The fence lands there a second time, and the first commit with it. If
/// the old owner has not recorded that slot, the copy has the same record of the log's end, and takes the next.
#[test]
fn a_fence_that_lands_twice_hides_no_failover_from_the_new_owner() {
    for is_recorded in [true, false] {
        story(|world| async move {
            let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
            let mut pen = Pen::start(&tree, 1).await;
            let key = world.stored(Object::LogEnd).remove(0);
            let records = || world.store.bucket.lock().get(&key).unwrap().1;
            let (copy, recorded) = (Backup::of(&tree), records());
            if !is_recorded {
                let record = world.store.trap_all(Mishap::Error, |request| request.writes(Object::LogEnd));
                pen.attempt("ingest-0", 1);
                record.sprung().await;
                cluster.kill("ingest-0");
                record.release();
            } else {
                pen.write(1).await;
                cluster.kill("ingest-0");
            }
            let twin = world.store.trap_next(Mishap::LandsLate, |request| request.writes(Object::Slot));
            let (seen, before) = (world.clone(), receipts(&world));
            let held = hold(&world, "ingest-0", move |request| {
                let object = if is_recorded { Object::Slot } else { Object::LogEnd };
                request.writes(object) && receipts(&seen) > before
            });
            let late_commit = (!is_recorded).then(|| {
                let seen = world.clone();
                world.store.trap_next(Mishap::LandsLate, move |request| {
                    request.writes(Object::Slot) && receipts(&seen) > before
                })
            });
            cluster.restart("ingest-0").await;
            let open = |node: Node| async move { node.open_stream("main").await.map(drop) };
            let first = async {
                while held.catches() == 0 {
                    let _either_way = cluster.call("ingest-0", open).await;
                    wait(0.1).await;
                }
            };
            tokio::join!(biased; first, async {
                held.sprung().await;
                copy.restore_unwitnessed(&tree);
                late_commit.iter().chain([&twin]).for_each(|trap| trap.release());
                wait(0.03).await;
                held.release();
            });
            cluster
                .call("ingest-0", open)
                .await
                .expect_err("a commit that came after the failover is acknowledged");
            assert!(!is_recorded || records() == recorded, "the record covers the hole");
        });
    }
}

/// One record covers two slots. The copy lacks both, and a successor's fence takes the place of the first.
#[test]
fn no_slot_is_put_back_behind_another_writers() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (owner, is_record) = (pen.owner.clone(), |request: &Request| request.writes(Object::LogEnd));
        let send = |ids| {
            let (cluster, owner, batch) = (cluster.clone(), owner.clone(), tree.model.lock().batch(ids));
            let append = |node: Node| async move { node.append("main", batch).await.map(drop) };
            world.spawn(async move { cluster.call(&owner, append).await })
        };
        let earlier = hold(&world, &owner, is_record);
        for _ in 0..3 {
            send(pen.number(1));
            wait(0.3).await;
        }
        let seen = world.clone();
        let before = world.inspect(&world.stored(Object::LogEnd)[0]);
        let record = hold(&world, &owner, move |request| {
            is_record(request) && seen.inspect(request.key.as_ref()) != before
        });
        earlier.release();
        record.sprung().await;
        keep_in_the_dark(&world, &owner);
        cluster.excuses_stops.store(true, Relaxed);
        let lost = world.commits().split_off(world.commits().len() - 2);
        lost.iter().for_each(|slot| world.store.bucket.lock().delete(slot));
        let (rival, first) = (rival_of(&owner), lost[0].clone());
        let seen = world.clone();
        hold(&world, &rival, move |request| {
            is_record(request) || request.writes(Object::Slot) && exists(&seen, &first)
        });
        while !exists(&world, &lost[0]) {
            let open = |node: Node| async move { node.open_stream("main").await.map(drop) };
            let _held = timeout(Duration::from_millis(200), cluster.call(&rival, open)).await;
            wait(0.1).await;
        }
        record.release();
        wait(8.0).await;
        assert!(world.store.stragglers.lock().contains(&world.stored(Object::LogEnd)[0]));
        assert!(!exists(&world, &lost[1]));
    });
}

#[test]
fn an_overtaken_record_whose_writer_has_ended_stays_until_it_is_deleted() {
    story(|world| async move {
        let (tree, _) = overtake_a_record(&world, true).await;
        *tree.cluster.excuses_corrupt.lock() = true;
        assert_eq!(tree.describe("query-0").await.unwrap_err().code, Code::Corrupt);
        let found = tree.cluster.repair("main").await.unwrap();
        let names_a_record =
            world.stored(Object::LogEnd).iter().any(|record| found.problems[0].contains(record));
        assert!(names_a_record && found.repairs.is_empty(), "{found:?}");
        world.stored(Object::LogEnd).iter().for_each(|record| world.store.bucket.lock().delete(record));
        *tree.cluster.excuses_corrupt.lock() = false;
        Pen::start(&tree, 5).await;
        tree.cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_repair_leaves_the_record_of_a_lost_last_slot() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await;
        cluster.kill("ingest-0");
        let last = world.commits().pop().unwrap();
        world.store.bucket.lock().delete(&last);
        assert!(cluster.repair("main").await.unwrap().problems[0].contains(&last));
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

/// Most need no repair. Whatever is on its way, the manual's remedy mends the others, and leaves no child without its parent.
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

        let problems = cluster.repair("main").await.unwrap().problems;
        for record in world.stored(Object::LogEnd) {
            if problems.iter().any(|problem| problem.contains(&record)) {
                world.store.bucket.lock().delete(&record);
            }
        }
        assert_eq!(cluster.repair("main").await.unwrap().problems, [""; 0]);
    });
}

/// The owner wins the slot and acknowledges it. Something deletes it, and then the contender's fence arrives.
#[test]
fn a_fence_that_lands_in_a_lost_slots_place_hides_no_loss() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (owner, rival) = (pen.owner.clone(), rival_of(&pen.owner));
        let fence = hold(&world, &rival, |request| request.writes(Object::Slot));
        keep_in_the_dark(&world, &owner);
        while fence.catches() == 0 {
            let open = |node: Node| async move { node.open_stream("main").await.map(drop) };
            let _held = timeout(Duration::from_millis(200), cluster.call(&rival, open)).await;
            wait(0.1).await;
        }
        pen.via = owner.clone();
        pen.write(1).await;
        cluster.kill(&owner);
        let last = world.commits().pop().unwrap();
        world.store.bucket.lock().delete(&last);
        fence.release();
        wait(3.0).await;
        let found = cluster.verify("main").await.unwrap();
        assert!(found.nodes == 6 || !found.problems.is_empty(), "the loss does not show");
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
