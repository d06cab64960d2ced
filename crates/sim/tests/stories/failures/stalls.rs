//! The store stalls for longer than a request may take. That ends no log, unless the stall is one owner's or one log's, or the
//! store comes back as an older copy.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, Role};
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::workload::read_back;
use rootline_sim::world::{Mishap, Network, Request, SlowKeys, Trap, World};
use rootline_sim::{Cluster, Tree, persist};
use tokio::time::{Instant, timeout};

use crate::kit::*;

const PARTITIONS: u16 = 6;

/// Of the nodes that are running.
fn takeovers(cluster: &Cluster) -> usize {
    let count = |name: &String| {
        let (mut registry, mut text) = (Registry::default(), String::new());
        cluster.world.network.listener(name).unwrap().1.register_metrics(&mut registry);
        encode(&mut text, &registry).unwrap();
        text.lines().find_map(|line| line.split_once("takeovers_total ")?.1.parse::<usize>().ok()).unwrap()
    };
    cluster.named(|role| role == Role::Ingest).iter().map(count).sum()
}

pub fn fenced_logs(world: &World) -> usize {
    let fences = world.stored(Object::Slot).into_iter().filter(|key| world.is_fence(key));
    fences.map(|key| SlotKey::parse(&key).unwrap().keys()).sorted().dedup().count()
}

/// Three owners, and a pen for each partition.
async fn pens(world: &Arc<World>) -> (Arc<Tree>, Vec<Pen>) {
    let (_, tree) = scene_with(world, [3, 1, 1], Settings::for_memory(256 << 20)).await;
    tree.grow_to(PARTITIONS).await;
    tree.describe("query-0").await.unwrap();
    wait(5.0).await;
    let mut pens = Vec::new();
    for partition in 0..PARTITIONS {
        pens.push(pen_in(&tree, partition.into()).await);
    }
    write_for(&mut pens, 3.0).await;
    (tree, pens)
}

/// Each batch forks from the last that any pen has saved. Returns once all are saved.
async fn write_for(pens: &mut [Pen], seconds: f64) {
    let (end, last) = (Instant::now() + Duration::from_secs_f64(seconds), Mutex::new(None));
    let write = async |pen: &mut Pen| {
        while Instant::now() < end {
            pen.tip = last.lock().or(pen.tip);
            let ids = pen.number(1);
            pen.owner = loop {
                match pen.tree.append(&pen.via, ids.clone()).await {
                    Ok(owner) => break owner,
                    Err(error) => assert!(error.is_retryable(), "{error}"),
                }
                wait(0.5).await;
            };
            *last.lock() = pen.tip;
            wait(pen.tree.dice().roll(0.0..0.2)).await;
        }
    };
    join_all(pens.iter_mut().map(write)).await;
}

/// `begin` starts a stall, and returns what ends it.
fn assert_outlasted<E: FnOnce()>(begin: impl Fn(Arc<World>) -> E + Sync) {
    for seconds in [8.0, 13.5, 40.0, 200.0] {
        let begin = &begin;
        stories(0..2, |world| async move {
            let (tree, mut pens) = pens(&world).await;
            let (before, began) = (takeovers(&tree.cluster), Instant::now());
            let stall = async {
                wait(world.dice.roll(1.0..2.0)).await;
                let end = begin(world.clone());
                wait(seconds).await;
                end();
            };
            tokio::join!(biased; write_for(&mut pens, seconds + 3.0), stall);
            let took = began.elapsed().as_secs_f64() - seconds;
            write_for(&mut pens, 20.0).await;
            let moves = (takeovers(&tree.cluster) - before, fenced_logs(&world));
            assert_eq!(moves, (0, 0), "takeovers and fences for a stall of {seconds} s");
            assert!(took < 12.0, "appends resumed {took} s after a stall of {seconds} s");
            assert_intact(&tree).await;
        });
    }
}

fn assert_trap_outlasted(mishap: Mishap, chooses: fn(&Request) -> bool) {
    assert_outlasted(|world| {
        let trap = world.store.trap_all(mishap, chooses);
        move || trap.release()
    });
}

#[test]
fn a_store_that_refuses_all_requests_causes_no_takeover() {
    assert_trap_outlasted(Mishap::Error, |_| true);
}

#[test]
fn a_store_that_throttles_all_requests_causes_no_takeover() {
    assert_trap_outlasted(Mishap::Throttle, |_| true);
}

#[test]
fn a_store_that_holds_all_requests_causes_no_takeover() {
    assert_trap_outlasted(Mishap::SlowRequest, |_| true);
}

#[test]
fn a_store_whose_replies_are_lost_causes_no_takeover() {
    assert_trap_outlasted(Mishap::LostReply, |_| true);
}

#[test]
fn a_store_that_takes_no_write_causes_no_takeover() {
    assert_trap_outlasted(Mishap::Error, Request::is_write);
}

#[test]
fn a_store_that_answers_no_read_causes_no_takeover() {
    assert_trap_outlasted(Mishap::SlowRequest, |request| !request.is_write());
}

#[test]
fn a_store_whose_answers_all_come_too_late_causes_no_takeover() {
    assert_outlasted(|world| {
        world.store.faults.lock().slow_keys =
            Some(SlowKeys { one_in: 1, salt: 0, delay: Duration::from_secs(8) });
        move || world.store.faults.lock().slow_keys = None
    });
}

/// One owner, and no merges.
async fn quiet_pen(world: &Arc<World>) -> Pen {
    Pen::start(&scene_with(world, [1, 1, 0], Settings::for_memory(256 << 20)).await.1, 5).await
}

#[test]
fn a_stalled_owner_refuses_appends_with_the_stores_error_and_queues_none() {
    story(|world| async move {
        let mut pen = quiet_pen(&world).await;
        let (tree, mut other) = (pen.tree.clone(), Pen::start(&pen.tree, 5).await);
        let stall = world.store.trap_all(Mishap::Error, Request::is_write);
        let _waiting = pen.attempt("ingest-0", 1);
        wait(8.0).await;
        for _ in 0..30 {
            let refused = timeout(Duration::from_secs(6), other.attempt("ingest-0", 1)).await;
            let error = refused.expect("it waits").unwrap().unwrap_err();
            assert!(error.code == Code::Unavailable && error.message.contains("500"), "{error}");
        }
        stall.release();
        wait(5.0).await;
        assert_eq!(tree.describe("query-0").await.unwrap().nodes, 11);
        pen.write(1).await;
        assert_eq!(takeovers(&tree.cluster), 1);
    });
}

#[test]
fn an_owner_that_alone_has_lost_the_store_is_fenced_and_nobody_else() {
    for victim in ["ingest-0", "ingest-1"] {
        story(|world| async move {
            let (tree, mut pens) = pens(&world).await;
            let before = takeovers(&tree.cluster);
            let moves = || takeovers(&tree.cluster) - before;
            world.network.cut(victim, Network::STORE);
            timeout(Duration::from_secs(10), write_for(&mut pens, 2.0)).await.expect("appends still wait");
            write_for(&mut pens, 40.0).await;
            assert!(moves() <= PARTITIONS.into() && fenced_logs(&world) == 1, "{}", moves());
            let away = moves();
            world.network.mend(victim, Network::STORE);
            write_for(&mut pens, 30.0).await;
            assert!(pens.iter().any(|pen| pen.owner == victim));
            assert_eq!((moves(), fenced_logs(&world)), (2 * away, 1));
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_log_whose_own_keys_fail_is_given_up_but_not_before_a_stall_is_over() {
    for (mishap, stall_s, most_s) in
        [(Mishap::Error, 0.0, 9), (Mishap::SlowRequest, 0.0, 25), (Mishap::Error, 60.0, 25)]
    {
        story(|world| async move {
            let mut pen = quiet_pen(&world).await;
            let keys = SlotKey::parse(&slot_of(&world, 0)).unwrap().next().keys();
            let _faulty = world.store.trap_all(mishap, move |request| {
                request.is_write() && request.uploaded_bytes > 100 && keys.contains(&request.key.to_string())
            });
            let stall = world.store.trap_all(Mishap::Error, |_| true);
            let end = async {
                wait(stall_s).await;
                stall.release();
                Instant::now()
            };
            let ((), ended) = tokio::join!(biased; async { _ = pen.write(5).await }, end);
            assert!(ended.elapsed().as_secs() < most_s, "{mishap:?}: {:?}", ended.elapsed());
            assert_eq!((takeovers(&pen.tree.cluster), fenced_logs(&world)), (2, 1));
        });
    }
}

/// Sends a batch to `owner`. At its first request that the `stall` catches, the store is failed over to the `copy`, which
/// takes a minute. Witnesses show nothing. The batch must not be acknowledged, nor leave anything for a recovery to do.
async fn assert_kept_out(pen: &mut Pen, stall: Trap, copy: Backup) {
    let (tree, owner, ids) = (pen.tree.clone(), pen.owner.clone(), pen.number(2));
    let (cluster, batch) = (&tree.cluster, tree.model.lock().batch(ids));
    let append = || {
        let batch = batch.clone();
        cluster.call(&owner, |node: Node| async move { node.append("main", batch).await.map(drop) })
    };
    *cluster.excuses_corrupt.lock() = true;
    let (appended, ()) = tokio::join!(biased; append(), async {
        stall.sprung().await;
        wait(0.2).await;
        let outage = tree.world().store.trap_all(Mishap::Error, Request::is_write);
        wait(tree.dice().roll(60.0..67.0)).await;
        copy.restore_unwitnessed(&tree);
        [stall, outage].iter().for_each(Trap::release);
    });
    wait(15.0).await;
    assert!(appended.is_err() && cluster.has_stopped(&owner));
    *cluster.excuses_corrupt.lock() = false;
    cluster.restart_all().await;
    assert_eq!(persist(|| tree.describe("query-0")).await.unwrap().nodes % 5, 0);
    assert!(!recover(&tree).await, "the copy was harmed");
}

#[test]
fn a_slot_is_not_repeated_into_a_copy_that_lacks_the_one_before() {
    story(|world| async move {
        let mut pen = quiet_pen(&world).await;
        let copy = Backup::of(&pen.tree);
        pen.write(5).await;
        let slots = world.stored(Object::Slot).len();
        let stall = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Slot));
        assert_kept_out(&mut pen, stall, copy).await;
        assert!(world.stored(Object::Slot).iter().filter(|key| !world.is_fence(key)).count() < slots);
    });
}

#[test]
fn a_record_is_not_repeated_into_a_copy_that_lacks_its_slot() {
    story(|world| async move {
        let mut pen = quiet_pen(&world).await;
        let stall = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Acks));
        let copy = Backup::of(&pen.tree);
        assert_kept_out(&mut pen, stall, copy).await;
    });
}

#[test]
fn a_slot_is_not_repeated_into_a_copy_that_lacks_its_parents() {
    story(|world| async move {
        let (_, tree) = scene_with(&world, [2, 1, 0], Settings::for_memory(256 << 20)).await;
        tree.grow_to(2).await;
        wait(2.0).await;
        let (mut child, mut parent) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        child.write(5).await;
        parent.write(5).await;
        assert_ne!(child.owner, parent.owner);
        let copy = Backup::of(&tree);
        child.tip = Some(parent.write(5).await);
        let stall = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Slot));
        assert_kept_out(&mut child, stall, copy).await;
    });
}

#[test]
fn a_receipt_is_not_repeated_into_a_copy_that_lacks_its_epoch() {
    story(|world| async move {
        let mut pen = quiet_pen(&world).await;
        pen.tree.cluster.restart("ingest-0").await;
        wait(3.0).await;
        let stall = world.store.trap_all(Mishap::Error, |request| request.writes(Object::FolderSlot));
        let copy = Backup::of(&pen.tree);
        assert_kept_out(&mut pen, stall, copy).await;
    });
}

/// A call whose outcome does not matter.
fn send_off<T: Send + 'static, F>(cluster: &Cluster, via: &str, request: impl FnOnce(Node) -> F)
where
    F: Future<Output = rootline_protocol::Result<T>> + Send + 'static,
{
    let (process, node) = cluster.world.network.listener(via).unwrap();
    let request = request(node);
    cluster.world.spawn(async move { process.call(request).await.map(drop) });
}

/// The tree `other` is dropped while a check of its first piece waits. The store passes a new probe before
/// it lets the slot of `main` go.
#[test]
fn a_stalled_owner_gives_no_tree_the_final_error_of_another() {
    // About one seed in four meets the moment.
    stories(0..32, |world| async move {
        let mut pen = quiet_pen(&world).await;
        let (cluster, mut bystander) = (pen.tree.cluster.clone(), Pen::start(&pen.tree, 5).await);
        Tree::create(&cluster, "other", 1).await;
        let receipt = world.store.trap_all(Mishap::Error, |request| request.writes(Object::FolderSlot));
        send_off(&cluster, "ingest-0", |node| async move { node.open_stream("other").await });
        receipt.sprung().await;
        let closing = hold(&world, "query-0", |request| request.concerns(Object::Manifest));
        send_off(&cluster, "query-0", |node| async move { node.drop_tree("other", None).await });
        closing.sprung().await;

        let slot = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
        let (end, doomed) = (world.now() + Duration::from_secs(20), Mutex::new(BTreeSet::new()));
        let clock = Arc::downgrade(&world);
        // A probe that began in the stall fails, however often it is repeated.
        let _stall = world.store.trap_all(Mishap::Error, move |request| {
            let is_stalled = clock.upgrade().is_some_and(|world| world.now() < end);
            let mut doomed = doomed.lock();
            doomed.extend((is_stalled && request.writes(Object::Probe)).then(|| request.key.clone()));
            request.is_write() && (is_stalled || doomed.contains(&request.key))
        });
        let _waiting = pen.attempt("ingest-0", 1);
        wait(20.0).await;
        receipt.release();
        let (ids, mut appends) = (bystander.number(1), Vec::new());
        for _ in 0..1000 {
            let (tree, ids) = (pen.tree.clone(), ids.clone());
            appends.push(world.spawn(async move { tree.append("ingest-0", ids).await }));
            wait(0.01).await;
        }
        slot.release();
        join_all(appends).await;
        bystander.send(ids).await;
    });
}

/// A failed check of one tree may end the log, but the other trees' appends go on in the next.
#[test]
fn a_descriptor_that_is_damaged_in_a_stall_costs_other_trees_no_append() {
    story(|world| async move {
        let mut pen = quiet_pen(&world).await;
        let cluster = pen.tree.cluster.clone();
        let mut other = Pen::open(&Tree::create(&cluster, "other", 1).await, "query-0").await;
        other.tree.grow_to(2).await;
        other.tree.describe("ingest-0").await.unwrap();
        let stall = world.store.trap_all(Mishap::Error, Request::is_write);
        let ids = other.number(1);
        let batch = other.tree.model.lock().batch(ids);
        send_off(&cluster, "ingest-0", |node| async move { node.append("other", batch).await });
        let end = async {
            wait(3.0).await;
            world.store.bucket.lock().damage("catalog/other", |bytes| bytes[9] ^= 1);
            wait(17.0).await;
            stall.release();
            Instant::now()
        };
        let (_, ended) = tokio::join!(biased; pen.write(5), end);
        assert!(ended.elapsed() < Duration::from_secs(12), "{:?}", ended.elapsed());
        read_back(&pen.tree).await;
    });
}

#[test]
fn a_check_that_has_met_a_stall_passes_on_a_store_that_stays_slow() {
    story(|world| async move {
        let mut pen = quiet_pen(&world).await;
        wait(3.0).await;
        let stall = world.store.trap_all(Mishap::Error, |request| {
            request.concerns(Object::Manifest) || request.concerns(Object::Probe)
        });
        let (tree, ids) = (pen.tree.clone(), pen.number(1));
        let slow_down = async {
            wait(9.0).await;
            world.store.faults.lock().slow_keys =
                Some(SlowKeys { one_in: 1, salt: 0, delay: Duration::from_millis(5500) });
            stall.release();
        };
        tokio::join!(biased; persist(|| tree.append("ingest-0", ids.clone())), slow_down).0.unwrap();
    });
}
