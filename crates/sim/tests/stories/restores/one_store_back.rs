//! One of several stores goes back. The others keep a copy of each slot, but a log's record or a partition's folder may have
//! lain in that one alone.

use std::sync::Arc;

use futures::future::join_all;
use itertools::{Itertools, iproduct};
use rootline_engine::{LogSearch, Settings, recover_logs, stripe_of};
use rootline_protocol::{Code, Role};
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::workload::{assert_verified, read_back};
use rootline_sim::world::{Bucket, Mishap, Verb, World};
use rootline_sim::{Cluster, Tree, persist};

use crate::kit::*;

/// Nothing is merged.
async fn scene_on(world: &Arc<World>, stores: usize) -> (Arc<Cluster>, Arc<Tree>) {
    *world.store.stripes.lock() = Some(stores);
    scene_with(world, [1, 1, 0], Settings::for_memory(256 << 20)).await
}

async fn copy_at_rest(world: &World) -> Bucket {
    wait(1.0).await;
    world.store.bucket.lock().clone()
}

/// Every node ends first.
async fn fail_over(cluster: &Cluster, store: usize, copy: &Bucket) {
    let world = &cluster.world;
    cluster.kill_all();
    wait(1.0).await;
    let (stores, mut bucket) = (world.store.stripes.lock().unwrap(), world.store.bucket.lock());
    let keys = Vec::from_iter(bucket.keys().map(String::from));
    for key in keys.into_iter().filter(|key| stripe_of(&key[..].into(), stores) == store) {
        match copy.get(&key) {
            Ok((_, bytes)) => _ = bucket.put(&key.into(), bytes, &Default::default(), world.unix_ms()),
            Err(_) => bucket.delete(&key),
        }
    }
}

#[test]
fn a_backup_holds_the_appends_whose_record_has_gone_back() {
    for ((stores, store), appends) in iproduct!([(2, 0), (2, 1), (3, 0)], [1, 8, 40]) {
        story(|world| async move {
            let (cluster, tree) = scene_on(&world, stores).await;
            let mut pen = Pen::start(&tree, 3).await;
            let copy = copy_at_rest(&world).await;
            for _ in 0..appends {
                pen.write(1).await;
            }
            fail_over(&cluster, store, &copy).await;
            assert_eq!(cluster.back_up("backup", "main").await.unwrap().nodes, 3 + appends);
            cluster.restart_all().await;
            read_back(&tree).await;
        });
    }
}

/// Such a slot looks like one whose other copy has gone back with its record.
#[test]
fn a_backup_makes_a_half_written_slot_last_if_it_may_write() {
    for may_write in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene_on(&world, 2).await;
            let mut pen = Pen::start(&tree, 3).await;
            let copy = copy_at_rest(&world).await;
            pen.write(1).await;
            cluster.kill_all();
            wait(1.0).await;
            let half = slot_of(&world, 0);
            let (_, bytes) = std::mem::replace(&mut *world.store.bucket.lock(), copy).get(&half).unwrap();
            world.store.bucket.lock().put(&half[..].into(), bytes, &Default::default(), 0).unwrap();
            let refusal = world
                .store
                .trap_all(Mishap::Error, move |request| !may_write && request.writes(Object::Slot));
            assert_eq!(cluster.back_up("backup", "main").await.unwrap().nodes, 4);
            refusal.release();
            if may_write {
                world.store.bucket.lock().delete(&half);
            }
            cluster.restart_all().await;
            Pen::start(&tree, 3).await;
            assert_eq!(cluster.back_up("backup", "main").await.unwrap().nodes, 7);
        });
    }
}

/// Of two stores, one has both a slot's first key and its third.
#[test]
fn a_slot_that_lay_in_that_store_alone_does_not_hide_the_later_ones() {
    stories(0..8, |world| async move {
        let (cluster, tree) = scene_on(&world, 2).await;
        let mut pen = Pen::start(&tree, 3).await;
        let (copy, kept) = (copy_at_rest(&world).await, tree.model.lock().now());
        pen.write(1).await;
        let [first, second, _] = SlotKey::parse(&slot_of(&world, 0)).unwrap().keys();
        for _ in 0..5 {
            pen.write(1).await;
        }
        fail_over(&cluster, stripe_of(&first.into(), 2), &copy).await;
        world.store.bucket.lock().delete(&second);
        *cluster.excuses_corrupt.lock() = true;
        cluster.restart("query-0").await;
        let describe = || cluster.call("query-0", |node| async move { node.describe_tree("main").await });
        assert_eq!(persist(describe).await.unwrap_err().code, Code::Corrupt);
        cluster.kill_all();
        assert_eq!(cluster.recover("main").await.unwrap().given_up[0].readable_nodes, 5);
        tree.model.lock().go_back_to(kept);
        cluster.add(Role::Compact).await;
        cluster.restart_all().await;
        read_back(&tree).await;
        assert_verified(&tree).await;
    });
}

#[derive(Clone, Copy, PartialEq)]
enum Lost {
    FirstEpoch,
    Takeover,
    /// Its slots have two copies again before the recovery.
    TakeoverBeforeARepair,
}

/// Among so many trees, some have all their small objects in one store.
async fn recover_the_last_epoch_of_many_trees(
    world: Arc<World>,
    (stores, store): (usize, usize),
    lost: Lost,
) {
    let (cluster, _) = scene_on(&world, stores).await;
    let is_their_first = lost == Lost::FirstEpoch;
    let create = |number| Tree::create(&cluster, format!("t{number}").leak(), 1);
    let trees = join_all((0..24).map(create)).await;
    let write = async || _ = join_all(trees.iter().map(|tree| Pen::start(tree, 3))).await;
    if !is_their_first {
        write().await;
        wait(1.0).await;
        cluster.kill("ingest-0");
    }
    let copy = copy_at_rest(&world).await;
    cluster.restart("ingest-0").await;
    write().await;
    fail_over(&cluster, store, &copy).await;
    for tree in trees.iter().filter(|_| lost == Lost::TakeoverBeforeARepair) {
        let _may_be_damaged = cluster.repair(tree.name).await;
    }
    for tree in &trees {
        let name = tree.name;
        let dry_run = cluster.command("recover", |on| rootline_engine::recover(on, name, true));
        let (planned, done) = (dry_run.await.unwrap(), cluster.recover(name).await.unwrap());
        assert!(done.given_up.is_empty() && done.problems.is_empty(), "{done:?}");
        let is_mended = |what: &String| what.ends_with("written again from the logs");
        assert_eq!(planned.replaced.iter().any(is_mended), done.replaced.iter().any(is_mended));
        assert_eq!(cluster.verify(name).await.unwrap().nodes, if is_their_first { 3 } else { 6 });
        assert_eq!(cluster.recover(name).await.unwrap().replaced, [""; 0]);
    }
    cluster.add(Role::Compact).await;
    cluster.restart_all().await;
    write().await;
    for tree in &trees {
        cluster.repair(tree.name).await.unwrap();
        read_back(tree).await;
        assert_verified(tree).await;
    }
}

#[test]
fn a_recovery_finds_a_young_tree_that_only_the_logs_still_show() {
    for store in 0..2 {
        stories(0..2, |world| recover_the_last_epoch_of_many_trees(world, (2, store), Lost::FirstEpoch));
    }
}

#[test]
fn a_recovery_finds_a_takeover_that_only_the_logs_still_show() {
    for store in 0..2 {
        stories(0..2, |world| recover_the_last_epoch_of_many_trees(world, (2, store), Lost::Takeover));
    }
}

/// One of the three has held no copy of the log.
#[test]
fn a_recovery_finds_a_lost_epoch_whose_log_is_whole() {
    for (store, lost) in iproduct!(0..3, [Lost::FirstEpoch, Lost::Takeover]) {
        stories(0..2, |world| recover_the_last_epoch_of_many_trees(world, (3, store), lost));
    }
}

#[test]
fn a_repair_hides_no_lost_takeover_from_a_recovery() {
    for store in 0..2 {
        stories(0..2, |world| {
            recover_the_last_epoch_of_many_trees(world, (2, store), Lost::TakeoverBeforeARepair)
        });
    }
}

#[test]
fn the_trees_of_one_recovery_share_their_search_of_the_logs() {
    story(|world| async move {
        let (cluster, tree) = scene_on(&world, 2).await;
        let create = |number| Tree::create(&cluster, format!("t{number}").leak(), 1);
        let trees = join_all((0..24).map(create)).await;
        let copy = copy_at_rest(&world).await;
        let mut pen = Pen::start(&tree, 3).await;
        pen.write_slowly(5).await;
        let slot_of_another_tree = slot_of(&world, 0);
        // More than a tree reads ahead when it goes back through its own slots.
        for _ in 0..100 {
            pen.write(1).await;
        }
        join_all(trees.iter().map(|tree| Pen::start(tree, 3))).await;
        fail_over(&cluster, 0, &copy).await;
        let search = LogSearch::default();
        let recoveries = trees.iter().map(|tree| {
            let (name, search) = (tree.name, search.clone());
            cluster.command(name, move |on| async move { recover_logs(on, &search, name, false).await })
        });
        let recover = async { join_all(recoveries).await.into_iter().for_each(|done| _ = done.unwrap()) };
        let requests = world.store.requests_during(recover).await;
        let keys = SlotKey::parse(&slot_of_another_tree).unwrap().keys();
        let reads = requests.iter().filter(|it| it.verb == Verb::Get && keys.contains(&it.key.to_string()));
        assert_eq!(reads.map(|read| &read.caller).dedup().count(), 1);
        for tree in &trees {
            assert_eq!(cluster.verify(tree.name).await.unwrap().nodes, 3);
        }
    });
}

/// The slot that is lost lies before the takeover, or is the first with a piece after it.
#[test]
fn the_search_revives_no_takeover_that_a_recovery_has_given_up() {
    for lost in 0..2 {
        story(|world| async move {
            let (cluster, tree) = scene_on(&world, 3).await;
            let (mut pen, mut losses) = (Pen::start(&tree, 3).await, Vec::new());
            for _ in 0..2 {
                let kept = tree.model.lock().now();
                pen.write(1).await;
                losses.push((kept, slot_of(&world, 0)));
                pen.write_slowly(2).await;
                cluster.kill("ingest-0");
                cluster.restart("ingest-0").await;
            }
            cluster.kill_all();
            wait(1.0).await;
            let (kept, slot) = losses.swap_remove(lost);
            SlotKey::parse(&slot)
                .unwrap()
                .keys()
                .iter()
                .for_each(|key| world.store.bucket.lock().delete(key));
            assert_eq!(cluster.recover("main").await.unwrap().given_up.len(), 1);
            tree.model.lock().go_back_to(kept);
            let again = cluster.recover("main").await.unwrap();
            assert!(again.given_up.is_empty() && again.replaced.is_empty(), "{again:?}");
            assert_eq!(cluster.verify("main").await.unwrap().nodes, kept.0 as u64);
        });
    }
}

#[test]
fn the_search_adds_no_later_takeover_to_a_restored_tree() {
    story(|world| async move {
        let (cluster, tree) = scene_on(&world, 3).await;
        let mut pen = Pen::start(&tree, 3).await;
        cluster.back_up("backup", "main").await.unwrap();
        cluster.kill("ingest-0");
        cluster.restart("ingest-0").await;
        pen.write(3).await;
        tree.drop_tree().await;
        cluster.restore("main").await.unwrap();
        assert_eq!(cluster.recover("main").await.unwrap().replaced, [""; 0]);
        assert_eq!(cluster.verify("main").await.unwrap().nodes, 3);
    });
}

#[test]
fn the_search_changes_nothing_beside_writers_and_takeovers() {
    story(|world| async move {
        let (cluster, tree) = scene_on(&world, 3).await;
        let mut pen = Pen::start(&tree, 3).await;
        let write = async {
            for _ in 0..6 {
                pen.write_slowly(3).await;
                cluster.kill("ingest-0");
                cluster.restart("ingest-0").await;
            }
        };
        let recover = async {
            loop {
                let done = persist(|| cluster.recover("main")).await.unwrap();
                assert!(done.given_up.is_empty() && done.replaced.is_empty(), "{done:?}");
            }
        };
        futures::future::select(Box::pin(write), Box::pin(recover)).await;
        read_back(&tree).await;
    });
}
