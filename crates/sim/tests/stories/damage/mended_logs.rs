//! `rootline recover` and `verify --repair` write to a tree that has lost objects. However late a write is, it harms nothing since.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rootline_engine::{Node, recover};
use rootline_protocol::{Role, SearchQuery};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Process, Request, World};
use std::time::Duration;
use tokio::time::timeout;

use crate::kit::*;

/// A stopped cluster's log with a gap and two slots after it, and a later epoch whose receipt is returned.
async fn log_with_a_gap(world: &Arc<World>) -> (Arc<Tree>, Pen, String) {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    let mut pen = Pen::start(&tree, 5).await;
    let (model, tip, kept) = (tree.model.lock().clone(), pen.tip, world.commits().len());
    for _ in 0..3 {
        pen.write(5).await;
    }
    cluster.restart("ingest-0").await;
    pen.write(5).await;
    cluster.kill_all();
    wait(1.0).await;
    world.lose(&world.commits()[kept]);
    (*tree.model.lock(), pen.tip) = (model, tip);
    (tree, pen, world.stored(Object::FolderSlot).pop().unwrap())
}

/// Far enough to use the number of the lost epoch's receipt for another's.
async fn go_on(tree: &Tree, pen: &mut Pen, receipt: &str) {
    tree.cluster.restart_all().await;
    pen.reopen().await;
    pen.write(5).await;
    tree.cluster.restart("ingest-0").await;
    pen.write(5).await;
    assert!(tree.world().inspect(receipt).contains("kind: Receipt"));
}

/// Each sort of write that a recovery makes.
const WRITES: [Object; 3] = [Object::Slot, Object::Manifest, Object::FolderSlot];

#[test]
fn a_late_recovery_spares_the_slots_that_were_acknowledged_after_another() {
    for object in WRITES {
        story(|world| async move {
            let (tree, mut pen, receipt) = log_with_a_gap(&world).await;
            let step = hold(&world, "slow", move |request| request.writes(object));
            let process = Process::new(&world, "slow");
            let slow =
                world.spawn(async move { process.call(recover(process.environment(), "main", false)).await });
            step.sprung().await;
            assert_eq!(tree.cluster.recover("main").await.unwrap().set_aside.len(), 1);
            go_on(&tree, &mut pen, &receipt).await;
            step.release();
            let _or_it_has_timed_out = slow.await.unwrap();
            world.store.all_writes_landed().await;
            tree.cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_recoverys_request_that_lands_again_spares_the_slots_that_were_acknowledged_since() {
    for object in WRITES {
        story(|world| async move {
            let (tree, mut pen, receipt) = log_with_a_gap(&world).await;
            let late = world.store.trap_next(Mishap::LandsLate, move |request| request.writes(object));
            assert_eq!(tree.cluster.recover("main").await.unwrap().given_up.len(), 1);
            late.sprung().await;
            go_on(&tree, &mut pen, &receipt).await;
            late.release();
            world.store.all_writes_landed().await;
            tree.cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

/// The operator finds the lost slot after the recovery has failed, and appends resume before its write lands.
#[test]
fn a_failed_recoverys_write_spares_a_log_that_was_put_back() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        pen.write_slowly(3).await;
        cluster.kill_all();
        let whole = world.store.bucket.lock().clone();
        let lost = world.commits().into_iter().nth_back(2).unwrap();
        let copies = world.copies_of(&lost);
        world.lose(&lost);
        let late = world.store.trap_all(Mishap::LandsLate, |request| {
            request.is_from("recover") && request.writes(Object::Manifest)
        });
        let _failed = timeout(Duration::from_secs(20), cluster.recover("main")).await;
        late.sprung().await;
        for key in copies {
            world
                .store
                .bucket
                .lock()
                .put(&key.as_str().into(), whole.get(&key).unwrap().1, &Default::default(), 0)
                .unwrap();
        }
        cluster.restart_all().await;
        pen.write(5).await;
        late.release();
        world.store.all_writes_landed().await;
        cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_recovery_gives_up_the_descendants_in_other_logs_and_nothing_before_them() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 0]).await;
        tree.grow_to(2).await;
        wait(2.0).await;
        let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        children.tip = Some(parents.write(2).await);
        children.write(2).await;
        let kept = tree.model.lock().now();
        children.tip = Some(parents.write(1).await);
        let lost = slot_of(&world, 0);
        parents.write(1).await;
        children.write(3).await;
        cluster.kill_all();
        world.lose(&lost);

        let dry_run = Process::new(&world, "dry-run");
        let mut planned = None;
        let requests = world
            .store
            .requests_during(async {
                planned = dry_run.call(recover(dry_run.environment(), "main", true)).await.ok()
            })
            .await;
        assert!(!requests.iter().any(Request::is_write));
        for done in [planned.unwrap(), cluster.recover("main").await.unwrap()] {
            let given_up =
                Vec::from_iter(done.given_up.iter().map(|end| (end.partition, end.readable_nodes)));
            assert_eq!((given_up, done.problems), (vec![(0, 1), (1, 3)], vec![]));
        }
        tree.model.lock().go_back_to(kept);
        cluster.restart_all().await;
        cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_repair_writes_a_damaged_newest_fence_again_and_keeps_its_bytes() {
    let harms: [fn(&mut Vec<u8>); 4] =
        [|bytes| bytes[0] ^= 1, |bytes| *bytes.last_mut().unwrap() ^= 1, |bytes| bytes.push(0), Vec::clear];
    for harm in harms {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            Pen::start(&tree, 5).await;
            fall_silent(&cluster).await;
            let fence = world.stored(Object::FolderSlot).pop().unwrap();
            let bytes = |key: &String| world.store.bucket.lock().get(key).unwrap().1;
            world.store.bucket.lock().damage(&fence, harm);
            let damaged = bytes(&fence);

            let found = cluster.repair("main").await.unwrap();
            assert!(found.problems.is_empty() && found.repairs[0].contains(&fence), "{found:?}");
            assert_eq!(Vec::from_iter(world.stored(Object::SetAside).iter().map(bytes)), [damaged]);
            assert_intact(&tree).await;
        });
    }
}

/// A gap takes a recovery. The last slots are lost with no trace.
#[test]
fn a_merge_of_slots_that_were_given_up_is_not_published() {
    for is_gap in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            let mut pen = Pen::start(&tree, 5).await;
            let (model, tip) = (tree.model.lock().clone(), pen.tip);
            for _ in 0..3 {
                pen.write(5).await;
            }
            // The claim and its seal pass.
            let swaps = AtomicUsize::new(0);
            let publish = hold(&world, "compact-0", move |request| {
                request.writes(Object::Manifest) && swaps.fetch_add(1, Relaxed) >= 2
            });
            cluster.add(Role::Compact).await;
            publish.sprung().await;
            cluster.kill_all();

            let commits = world.commits();
            commits[commits.len() - 3..][..if is_gap { 1 } else { 3 }]
                .iter()
                .for_each(|slot| world.lose(slot));
            (*tree.model.lock(), pen.tip) = (model, tip);
            if is_gap {
                assert_eq!(cluster.recover("main").await.unwrap().given_up.len(), 1);
                assert!(!world.inspect(&world.stored(Object::Manifest)[0]).contains("Merge("));
            } else {
                world.stored(Object::Acks).iter().for_each(|record| world.lose(record));
            }
            for name in ["ingest-0", "query-0"] {
                cluster.restart(name).await;
            }
            if is_gap {
                pen.reopen().await;
            }
            pen.write(5).await;
            publish.release();
            world.store.all_writes_landed().await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_void_that_lies_below_the_floor_spares_a_token() {
    story(|world| async move {
        let (tree, mut pen, void) = log_with_a_gap(&world).await;
        let cluster = &tree.cluster;
        cluster.recover("main").await.unwrap();
        cluster.restart_all().await;
        pen.reopen().await;
        let plan = |node: Node| async move { node.export_plan("main", None).await };
        let since = Some(cluster.call("query-0", plan).await.unwrap().since);
        for _ in 0..2 {
            pen.write_slowly(4).await;
            cluster.restart("ingest-0").await;
        }
        pen.write(5).await;
        cluster.add(Role::Compact).await;
        fall_silent(cluster).await;
        assert!(world.inspect(&void).contains("kind: Void") && world.commits().is_empty());

        let query = SearchQuery { since, ..Default::default() };
        cluster.call("query-0", |node: Node| async move { node.search("main", query).await }).await.unwrap();
        assert_intact(&tree).await;
    });
}

#[test]
fn verify_names_a_file_with_bytes_after_its_last_frame() {
    for compact_nodes in [0, 1] {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, compact_nodes]).await;
            Pen::start(&tree, 5).await;
            wait(20.0).await;
            let key = if compact_nodes == 0 { world.commits() } else { world.stored(Object::Data) }.remove(0);
            world.store.bucket.lock().damage(&key, |bytes| bytes.push(0));
            let problems = cluster.verify("main").await.unwrap().problems;
            assert!(problems.iter().any(|problem| problem.contains(&key)), "{problems:?}");
        });
    }
}

#[test]
fn verify_covers_what_vouches_for_an_open_log_and_a_repair_puts_a_fence_in_its_place() {
    for object in [Object::Acks, Object::Witness, Object::Birth] {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            Pen::start(&tree, 5).await;
            cluster.kill_all();
            wait(1.0).await;
            let (slot, whole) = (slot_of(&world, 0), Backup::of(&tree));
            let mut keys = world.stored(object);
            keys.retain(|key| slot.contains(key.split('/').nth(1).unwrap()));
            world.lose(&keys[0]);
            assert!(cluster.verify("main").await.unwrap().notes.concat().contains(&keys[0]));

            whole.restore(&tree);
            keys.iter().for_each(|key| world.store.bucket.lock().damage(key, |bytes| bytes[7] ^= 1));
            let found = cluster.verify("main").await.unwrap();
            assert!(keys.iter().all(|key| found.mendable.concat().contains(key)), "{found:?}");
            assert_eq!(cluster.repair("main").await.unwrap().problems, [""; 0]);
            world.lose(&slot);
            assert!(cluster.verify("main").await.unwrap().problems.concat().contains(&slot));
        });
    }
}
