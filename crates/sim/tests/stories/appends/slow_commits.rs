//! Some of a commit's requests are slow or never answered, while the store answers the others.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use rootline_engine::Settings;
use rootline_sim::Cluster;
use rootline_sim::bill::{Bill, Load};
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::world::{Mishap, Request, SlowKeys, World};
use tokio::time::timeout;

use crate::acknowledgements::RECORD_MS;
use crate::kit::*;

/// A pen that has written, and the last slot of its log. Nothing is merged meanwhile.
async fn quiet_log(world: &Arc<World>) -> (Pen, SlotKey) {
    let never = Duration::from_secs(600);
    let settings = Settings {
        merge_interval: never,
        light_merge_interval: never,
        longest_merge_wait: never,
        ..Settings::for_memory(256 << 20)
    };
    let pen = Pen::start(&scene_with(world, [1, 1, 0], settings).await.1, 5).await;
    (pen, SlotKey::parse(&slot_of(world, 0)).unwrap())
}

#[test]
fn the_third_key_stands_in_for_one_that_does_not_answer_and_is_enough_to_read_the_slot() {
    for loses_acks in [false, true] {
        for (silent, written) in [(0, 1), (1, 0)] {
            story(|world| async move {
                let (mut pen, last) = quiet_log(&world).await;
                let keys = last.next().keys();
                let silent = keys[silent].clone();
                let _never = hold(&world, "ingest-0", move |request| request.key.as_ref() == silent);
                timeout(Duration::from_millis(500), pen.attempt("ingest-0", 5))
                    .await
                    .unwrap()
                    .unwrap()
                    .unwrap();
                pen.tree.cluster.kill("ingest-0");
                world.store.bucket.lock().delete(&keys[written]);
                if loses_acks {
                    lose_acks(&world);
                }
                pen.tree.path("query-0", pen.leaf()).await.unwrap();
            });
        }
    }
}

#[test]
fn no_key_of_an_owners_own_holds_an_append_up() {
    for (object, nth) in [(Object::Witness, 0), (Object::Birth, 0), (Object::Acks, 0), (Object::Acks, 2)] {
        story(|world| async move {
            let (mut pen, _) = quiet_log(&world).await;
            let history = world.store.history.lock().clone();
            let mut own =
                history.into_iter().filter(|request| request.is_from("ingest-0") && request.writes(object));
            let silent = own.nth(nth).unwrap().key;
            let _never = hold(&world, "ingest-0", move |request| request.key == silent);
            for pause in [0.0, 0.5, 0.5, 5.0, 0.0, 20.0, 0.5] {
                wait(pause).await;
                timeout(Duration::from_millis(500), pen.attempt("ingest-0", 1))
                    .await
                    .unwrap()
                    .unwrap()
                    .unwrap();
            }
        });
    }
}

#[test]
fn requests_that_miss_their_deadline_do_not_end_the_log() {
    for is_the_look in [true, false] {
        story(|world| async move {
            let (mut pen, last) = quiet_log(&world).await;
            let (keys, epochs) =
                (if is_the_look { last.keys() } else { last.next().keys() }, receipts(&world));
            let until = world.now() + Settings::tiny().store_deadline + Duration::from_secs(1);
            let clock = Arc::downgrade(&world);
            let _never = hold(&world, "ingest-0", move |request| {
                keys.contains(&request.key.to_string()) && clock.upgrade().unwrap().now() < until
            });
            pen.attempt("ingest-0", 5).await.unwrap().unwrap();
            pen.write(5).await;
            assert_eq!(receipts(&world), epochs);
            pen.tree.path("query-0", pen.leaf()).await.unwrap();
        });
    }
}

/// As on a slow link, where a new log would have to send all batches again.
#[test]
fn a_log_outlasts_several_deadlines_while_the_store_answers() {
    story(|world| async move {
        let settings = Settings { store_deadline: Duration::from_secs(2), ..Settings::tiny() };
        let mut pen = Pen::start(&scene_with(&world, [1, 1, 0], settings).await.1, 5).await;
        let (epochs, slow) =
            (receipts(&world), hold(&world, "ingest-0", |request| request.writes(Object::Slot)));
        let append = pen.attempt("ingest-0", 5);
        wait(9.0).await;
        slow.release();
        append.await.unwrap().unwrap();
        assert_eq!(receipts(&world), epochs);
    });
}

#[test]
fn a_takeover_does_not_wait_long_for_an_unanswered_read_of_a_half_written_slot() {
    story(|world| async move {
        let (mut pen, last) = quiet_log(&world).await;
        pen.tree.cluster.kill("ingest-0");
        last.keys()[1..].iter().for_each(|key| world.store.bucket.lock().delete(key));
        world.stored(Object::Acks).iter().for_each(|record| world.lose(record));
        let is_whole = |request: &Request| request.range.as_ref().is_some_and(|range| range.end > 1 << 30);
        let _never = world.store.trap_next(Mishap::SlowRequest, is_whole);
        pen.tree.cluster.restart("ingest-0").await;
        timeout(Duration::from_secs(15), pen.write(5)).await.expect("it still waits");
        assert!(world.store.history.lock().iter().any(is_whole));
    });
}

/// The median and the p90 of a busy log's acknowledgements, in milliseconds.
async fn waits_with(world: &Arc<World>, slow_keys: SlowKeys) -> [u128; 2] {
    let load = Load {
        trees: 1,
        partitions: Some(2),
        writers: 100,
        batch_nodes: 20,
        batch_interval: Duration::from_millis(250),
        forks: 0.2,
        warmup: Duration::from_secs(15),
        measured: Duration::from_secs(20),
    };
    // Each node fills about 15 slots a second.
    let settings = Settings { slot_bytes: 20_000, ..Settings::for_memory(4 << 30) };
    let cluster = Cluster::start(world, settings, [2, 1, 1]).await;
    let slow_down = async {
        wait(7.0).await;
        world.store.faults.lock().slow_keys = Some(slow_keys);
    };
    let (bill, ()) = join(Bill::of(&cluster, load), slow_down).await;
    println!("{bill}");
    [0.5, 0.9].map(|quantile| bill.acknowledgement(quantile).as_millis())
}

const A_FEW: SlowKeys = SlowKeys { one_in: 50, salt: 0, delay: Duration::from_secs(2) };

#[test]
fn a_few_slow_keys_leave_most_appends_fast() {
    median_beside_slow_keys(200);
}

/// A known issue.
#[test]
#[should_panic(expected = "over its bound")]
fn one_round_trip_bound_of_median_beside_slow_keys() {
    median_beside_slow_keys(150);
}

fn median_beside_slow_keys(most_ms: u128) {
    stories(0..2, |world| async move {
        let [median, _] = waits_with(&world, A_FEW).await;
        assert!(median < most_ms, "over its bound: {median}");
    });
}

/// A known issue: a log waits for a slot that has drawn two slow keys, which happens with some seeds.
#[test]
#[should_panic(expected = "slow keys held appends up")]
fn a_few_slow_keys_hold_few_appends_up() {
    stories(0..24, |world| async move {
        let waits = waits_with(&world, A_FEW).await;
        assert!(waits[1] < 300 + RECORD_MS, "slow keys held appends up: {waits:?}");
    });
}

#[test]
fn a_store_that_is_slow_for_all_keys_takes_the_whole_load_in_three_requests_time() {
    slow_store(3500);
}

/// A known issue.
#[test]
#[should_panic(expected = "over its bound")]
fn one_round_trip_bound_of_slow_store() {
    slow_store(2500);
}

fn slow_store(most_ms: u128) {
    stories(0..2, |world| async move {
        let waits = waits_with(&world, SlowKeys { one_in: 1, salt: 0, delay: Duration::from_secs(1) }).await;
        // A write, a read and the record. If slots queued, the waits would keep growing.
        assert!(waits[1] < most_ms.min(waits[0] * 5 / 4), "over its bound: {waits:?}");
    });
}
