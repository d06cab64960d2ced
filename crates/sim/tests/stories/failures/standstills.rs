//! Many trees, a wrong clock or a slow node must not bring a cluster to a standstill.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::{Settings, stripe_of};
use rootline_protocol::{Code, Role};
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, SlowKeys, World};
use rootline_sim::{Cluster, Tree};
use tokio::time::Instant;

use crate::kit::*;

const DAY_MS: u64 = 86_400_000;

#[test]
fn a_node_that_starts_after_a_leap_of_the_stores_clocks_ends_no_member() {
    stories(0..1, |world| async move {
        *world.store.stripes.lock() = Some(2);
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let witnesses = world.stored(Object::Witness);
        *world.store.clock_error_ms.lock() = 8 * DAY_MS;
        cluster.add(Role::Compact).await;
        wait(1.0).await;
        assert!(witnesses.iter().all(|key| exists(&world, key)));
        Pen::start(&tree, 1).await;
    });
}

#[test]
fn a_node_that_starts_compares_no_times_of_different_stores() {
    stories(0..1, |world| async move {
        *world.store.stripes.lock() = Some(2);
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        cluster.drain("ingest-0").await;
        let witnesses = world.stored(Object::Witness);
        for key in witnesses.iter().filter(|key| stripe_of(&key[..].into(), 2) == 1) {
            let (bucket, then) = (&mut *world.store.bucket.lock(), world.unix_ms() - 8 * DAY_MS);
            bucket.put(&key[..].into(), bucket.get(key).unwrap().1, &Default::default(), then).unwrap();
        }
        cluster.add(Role::Compact).await;
        wait(1.0).await;
        assert!(witnesses.iter().all(|key| exists(&world, key)));
        cluster.restart("ingest-0").await;
        Pen::start(&tree, 1).await;
    });
}

async fn seconds_of(work: impl Future) -> f64 {
    let began = Instant::now();
    work.await;
    began.elapsed().as_secs_f64()
}

/// A pen in each of so many trees.
pub async fn light_trees(cluster: &Arc<Cluster>, trees: usize) -> Vec<Pen> {
    let start =
        async |number| Pen::start(&Tree::create(cluster, format!("light-{number}").leak(), 1).await, 1).await;
    join_all((0..trees).map(start)).await
}

async fn write_all(pens: &mut [Pen]) {
    join_all(pens.iter_mut().map(|pen| pen.write(1))).await;
}

#[test]
fn an_owner_that_is_late_to_release_some_partitions_keeps_its_log() {
    story(|world| async move {
        let (cluster, _) = scene_with(&world, [1, 1, 0], Settings::for_memory(1 << 30)).await;
        let mut pens = light_trees(&cluster, 20).await;
        let slow = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
        let join = async {
            cluster.add(Role::Ingest).await;
            wait(5.0).await;
            slow.release();
        };
        tokio::join!(biased; write_all(&mut pens), join);
        assert!(pens.iter().any(|pen| pen.owner == "ingest-1"));
        assert!(!world.stored(Object::Slot).iter().any(|key| world.is_fence(key)));
    });
}

#[test]
fn a_log_that_is_slow_to_confirm_delays_only_the_appends_that_fork_from_it() {
    story(|world| async move {
        let cluster = Cluster::start(&world, Settings::for_memory(1 << 30), [3, 1, 0]).await;
        wait(3.0).await;
        let tree = Tree::create(&cluster, "wide", 9).await;
        let mut pens = join_all((0..9).map(|partition| pen_in(&tree, partition))).await;
        write_all(&mut pens).await;
        let mut slow_slots = world.store.requests_during(write_all(&mut pens)).await;
        slow_slots.retain(|request| request.is_from("ingest-1") && request.writes(Object::Slot));
        pens.sort_by(|a, b| a.owner.cmp(&b.owner));
        let [leader, of_slow, of_prompt, slow, _, _, prompt, ..] = &mut pens[..] else { unreachable!() };
        (of_slow.tip, of_prompt.tip) = (slow.tip, prompt.tip);
        let reads = hold(&world, "ingest-0", move |request| {
            request.reads(Object::Slot) && slow_slots.iter().any(|slot| slot.key == request.key)
        });
        // The forks share the slot after this one's.
        leader.attempt("ingest-0", 1);
        wait(0.002).await;
        let [held_up, free] = [of_slow, of_prompt].map(|pen| pen.attempt("ingest-0", 1));
        wait(1.0).await;
        assert!(free.is_finished() && !held_up.is_finished());
        reads.release();
        assert!(free.await.unwrap().is_ok() && held_up.await.unwrap().is_ok());
    });
}

#[test]
fn many_takeovers_take_turns() {
    stories(0..1, |world| async move {
        let (cluster, _) = scene_with(&world, [1, 1, 0], Settings::for_memory(4 << 30)).await;
        let mut pens = light_trees(&cluster, 300).await;
        cluster.kill("ingest-0");
        cluster.restart("ingest-0").await;
        let seals = hold(&world, "ingest-0", |request| request.writes(Object::Manifest));
        let watch = async {
            let mut requests = world.store.requests_during(wait(4.0)).await;
            seals.release();
            requests.retain(|request| request.is_from("ingest-0") && request.reads(Object::Manifest));
            BTreeSet::from_iter(requests.into_iter().map(|request| request.key)).len()
        };
        assert_eq!(tokio::join!(biased; watch, write_all(&mut pens)).0, 256);
    });
}

#[test]
fn a_takeover_ends_once_the_partition_has_moved_on() {
    story(|world| async move {
        let (cluster, _) = scene_with(&world, [1, 1, 0], Settings::for_memory(1 << 30)).await;
        let mut pens = light_trees(&cluster, 20).await;
        let slow = hold(&world, "ingest-1", |request| request.reads(Object::Manifest));
        cluster.add(Role::Ingest).await;
        wait(3.0).await;
        let leave = async {
            slow.sprung().await;
            world.network.listener("ingest-1").unwrap().1.offer_to_leave();
        };
        tokio::join!(biased; write_all(&mut pens), leave);
        wait(0.5).await;
        slow.release();
        let requests = world.store.requests_during(wait(3.0)).await;
        assert!(
            !requests.iter().any(|request| request.is_from("ingest-1") && request.writes(Object::Manifest))
        );
    });
}

#[test]
fn many_takeovers_on_a_slow_store_take_turns_and_none_runs_out_of_time() {
    stories(0..1, |world| async move {
        let settings = Settings { store_reads_in_flight: 64, ..Settings::for_memory(1 << 30) };
        let (cluster, _) = scene_with(&world, [1, 1, 0], settings).await;
        let mut pens = light_trees(&cluster, 60).await;
        let noise = Vec::from_iter((0..3000).map(|_| world.dice.roll(0..=u8::MAX)));
        for _ in 0..60 {
            join_all(pens.iter_mut().map(|pen| pen.write_alike(1, None, &noise))).await;
        }
        cluster.restart("ingest-0").await;
        world.store.faults.lock().slow_keys =
            Some(SlowKeys { one_in: 1, salt: 0, delay: Duration::from_millis(300) });
        // Each try at a takeover begins with a read of this.
        let tries = || reads_of(&world.store.history.lock(), Object::UsedName);
        let first_tries = async {
            wait(5.0).await;
            tries()
        };
        assert_eq!(tokio::join!(biased; write_all(&mut pens), first_tries).1, tries());
    });
}

/// The compact node is the coordinator.
async fn led_by_a_compact_node(world: &Arc<World>, owners: usize) -> (Arc<Cluster>, Pen) {
    let cluster = Cluster::start(world, Settings::for_memory(1 << 30), [0, 0, 1]).await;
    for role in [vec![Role::Query; 2], vec![Role::Ingest; owners]].concat() {
        cluster.add(role).await;
    }
    wait(6.0).await;
    let pen = Pen::start(&Tree::create(&cluster, "main", 1).await, 1).await;
    (cluster, pen)
}

#[test]
fn a_coordinator_that_stands_still_in_spells_soon_finds_a_dead_owner() {
    story(|world| async move {
        let (cluster, mut pen) = led_by_a_compact_node(&world, 2).await;
        let crawl = async {
            loop {
                cluster.pause("compact-0");
                wait(0.4).await;
                cluster.resume("compact-0");
                wait(0.01).await;
            }
        };
        let resume = async {
            wait(3.0).await;
            cluster.kill(&pen.owner);
            seconds_of(pen.write(1)).await
        };
        let took = tokio::select! { biased; () = crawl => unreachable!(), took = resume => took };
        assert!(took < 5.0, "{took}");
    });
}

#[test]
fn a_coordinator_with_no_peer_is_soon_replaced_if_its_writes_hang() {
    story(|world| async move {
        let (cluster, mut pen) = led_by_a_compact_node(&world, 1).await;
        let _hanging = hold(&world, "compact-0", |request| request.is_write());
        cluster.restart("ingest-0").await;
        let took = seconds_of(pen.write(1)).await;
        assert!(took < 8.0, "{took}");
    });
}

#[test]
fn appends_wait_for_no_slow_descriptor_nor_for_their_forwarders_witness() {
    for object in [Object::Descriptor, Object::Witness] {
        story(|world| async move {
            let (_, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(1 << 30)).await;
            let mut pen = Pen::start(&tree, 1).await;
            pen.write_slowly(4).await;
            let history = world.store.history.lock().clone();
            let key = &history
                .iter()
                .find(|request| request.is_from("query-0") && request.reads(object))
                .unwrap()
                .key;
            let mut keys =
                (0..).map(|salt| SlowKeys { one_in: 100_000, salt, delay: Duration::from_secs(4) });
            world.store.faults.lock().slow_keys = keys.find(|keys| keys.include(key.as_ref()));
            for _ in 0..100 {
                let took = seconds_of(pen.write(1)).await;
                assert!(took < 1.0, "{object:?}: {took}");
                wait(0.3).await;
            }
        });
    }
}

#[test]
fn an_owner_of_too_many_small_pieces_has_them_merged_and_meanwhile_refuses_more() {
    for (memory, compact_nodes) in [(256 << 20, 0), (256 << 20, 1), (4 << 30, 1)] {
        stories(0..1, |world| async move {
            let settings = Settings { backlog_pieces: 400, ..Settings::for_memory(memory) };
            let (cluster, _) = scene_with(&world, [1, 1, compact_nodes], settings).await;
            let mut pens = light_trees(&cluster, 20).await;
            let merges = world.store.trap_all(Mishap::SlowRequest, |request| request.writes(Object::Data));
            let fill = async |pen: &mut Pen| {
                for _ in 0..30 {
                    let ids = pen.number(1);
                    if let Err(error) = pen.tree.append("query-0", ids.clone()).await {
                        assert_eq!(error.code, Code::Overloaded);
                        return ids;
                    }
                    wait(0.2).await;
                }
                panic!("none was refused");
            };
            let refused = join_all(pens.iter_mut().map(fill)).await;
            merges.release();
            let took =
                seconds_of(join_all(pens.iter_mut().zip(refused).map(|(pen, ids)| pen.send(ids)))).await;
            assert!(took < 10.0, "{took}");
        });
    }
}

#[test]
fn a_tree_that_fills_its_owners_link_keeps_no_light_tree_waiting_for_long() {
    for (comes_late, longest) in [(false, 1.5), (true, 3.0)] {
        stories(0..8, |world| async move {
            let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(4 << 30)).await;
            let mut light = Pen::open(&Tree::create(&cluster, "light", 1).await, "ingest-0").await;
            let mut heavy = join_all([(); 60].map(|()| Pen::open(&tree, "ingest-0"))).await;
            world.network.links.limit_out_and_in("ingest-0", [Some(20_000_000), None]);
            let noise = Vec::from_iter((0..1 << 20).map(|_| world.dice.roll(0..=u8::MAX)));
            let flood = seconds_of(join_all(heavy.iter_mut().map(|pen| pen.write_alike(1, None, &noise))));
            let trickle = async {
                wait(if comes_late { 0.5 } else { 0.0 }).await;
                for _ in 0..10 {
                    let took = seconds_of(light.write(1)).await;
                    assert!(took < longest, "{took}");
                    wait(0.25).await;
                }
            };
            let took = tokio::join!(biased; trickle, flood).1;
            assert!(took < 12.0, "the link needs 6 to 9 s, and not {took}");
        });
    }
}

/// A known issue: a first standstill counts as silence.
#[test]
#[should_panic(expected = "its log is fenced")]
fn an_owner_that_stands_still_for_under_a_second_keeps_its_log() {
    stories(0..4, |world| async move {
        let (cluster, _) = scene_with(&world, [3, 1, 0], Settings::for_memory(1 << 30)).await;
        let mut pens = light_trees(&cluster, 20).await;
        wait(5.0).await;
        let stand_still = async {
            cluster.pause("ingest-1");
            wait(0.9).await;
            cluster.resume("ingest-1");
        };
        tokio::join!(biased; stand_still, write_all(&mut pens));
        write_all(&mut pens).await;
        let is_fenced = world.stored(Object::Slot).iter().any(|key| world.is_fence(key));
        assert!(!is_fenced, "its log is fenced");
    });
}
