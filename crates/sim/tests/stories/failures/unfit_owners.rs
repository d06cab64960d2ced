//! An owner answers its probes and can write a few bytes, and yet its peers would do its work better. Each story
//! strikes the coordinator, which is `ingest-0`, and in another telling an ordinary member.

use std::sync::Arc;

use futures::future::join_all;
use itertools::Itertools;
use rootline_engine::{Settings, stripe_of};
use rootline_protocol::Role;
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, Request, Trap, Verb, World};
use tokio::time::Instant;

use crate::kit::*;
use crate::stalls::fenced_logs;

/// One of three ingest nodes is its `owner`.
async fn pen_at(world: &Arc<World>, owner: &str) -> Pen {
    let (_, tree) = scene_with(world, [3, 1, 1], Settings::for_memory(1 << 30)).await;
    tree.grow_to(3).await;
    tree.describe("query-0").await.unwrap();
    wait(5.0).await;
    loop {
        let mut pen = Pen::open(&tree, "query-0").await;
        pen.write(1).await;
        if pen.owner == owner {
            return pen;
        }
    }
}

fn for_each_victim<F: Future<Output = ()>>(
    stores: usize,
    tell: impl Fn(Arc<World>, Pen, &'static str) -> F + Sync,
) {
    for victim in ["ingest-0", "ingest-1"] {
        let tell = &tell;
        story(|world| async move {
            *world.store.stripes.lock() = Some(stores);
            tell(world.clone(), pen_at(&world, victim).await, victim).await
        });
    }
}

/// Appends so many bytes, which do not compress, and returns the seconds that it took.
async fn write_noise(pen: &mut Pen, bytes: usize) -> f64 {
    let noise = Vec::from_iter((0..bytes).map(|_| pen.tree.world().dice.roll(0..=u8::MAX)));
    let began = Instant::now();
    pen.write_alike(1, None, &noise).await;
    began.elapsed().as_secs_f64()
}

async fn assert_stays_away(pen: &mut Pen, victim: &str) {
    for second in 0..30 {
        assert_ne!(pen.owner, victim, "after {second} s");
        wait(1.0).await;
        pen.write(1).await;
    }
}

async fn assert_given_back(pen: &mut Pen, victim: &str) {
    wait(10.0).await;
    pen.write(1).await;
    assert_eq!(pen.owner, victim);
    assert_intact(&pen.tree).await;
}

#[test]
fn an_owner_on_a_slow_link_loses_its_partitions() {
    for_each_victim(1, |world, mut pen, victim| async move {
        world.network.links.limit(victim, Some(40_000));
        // A node's link is for its calls too, so the batch comes straight from its client.
        pen.via = victim.into();
        let batch = async { write_noise(&mut pen, 1 << 20).await };
        let watch = async {
            wait(5.0).await;
            let members = world.network.listener("query-0").unwrap().1.cluster_status().members;
            assert!(members.iter().all(|member| member.url != victim));
            world.network.links.limit(victim, Some(400_000));
        };
        tokio::join!(biased; batch, watch);
        pen.via = "query-0".into();
        assert_stays_away(&mut pen, victim).await;
        world.network.links.limit(victim, None);
        assert_given_back(&mut pen, victim).await;
    });
}

#[test]
fn an_owner_that_has_lost_one_of_several_stores_loses_its_partitions() {
    for_each_victim(3, |world, mut pen, victim| async move {
        // One of the two that hold its log.
        let store = stripe_of(&world.commits().pop().unwrap().into(), 3);
        let cut = world.store.trap_all(Mishap::Error, move |request| {
            request.is_from(victim) && stripe_of(&request.key, 3) == store
        });
        wait(1.0).await;
        let took = write_noise(&mut pen, 10).await;
        assert!(took < 6.0, "{took}");
        assert_stays_away(&mut pen, victim).await;
        cut.release();
        assert_given_back(&mut pen, victim).await;
    });
}

/// Fails these nodes' probes, and other requests that no commit waits for.
pub fn fail_probes_of(world: &World, nodes: Vec<String>) -> Trap {
    world.store.trap_all(Mishap::Error, move |request| {
        matches!(Object::at(request.key.as_ref()), Some(Object::Probe | Object::Witness))
            && request.is_write()
            && nodes.iter().any(|node| request.is_from(node))
    })
}

#[test]
fn an_owner_that_commits_promptly_keeps_its_partitions_while_other_requests_stall_briefly() {
    for_each_victim(1, |world, mut pen, victim| async move {
        let _failing = fail_probes_of(&world, vec![victim.into()]);
        let began = Instant::now();
        while pen.owner == victim && began.elapsed().as_secs() < 60 {
            wait(0.1).await;
            pen.write(1).await;
        }
        assert!((20..40).contains(&began.elapsed().as_secs()), "it kept them for {:?}", began.elapsed());
    });
}

#[test]
fn an_owner_whose_probes_fail_is_not_suspended_as_soon_as_its_writers_stop() {
    for_each_victim(1, |world, mut pen, victim| async move {
        let _failing = fail_probes_of(&world, vec![victim.into()]);
        let began = Instant::now();
        while began.elapsed().as_secs() < 18 {
            wait(0.1).await;
            if began.elapsed().as_secs() < 10 {
                pen.write(1).await;
            }
            assert!(serves(&world, victim), "after {:?}", began.elapsed());
        }
    });
}

#[test]
fn an_owner_whose_probes_fail_and_whose_commits_are_slow_releases_its_partitions() {
    for_each_victim(1, |world, mut pen, victim| async move {
        let _failing = fail_probes_of(&world, vec![victim.into()]);
        let began = Instant::now();
        while pen.owner == victim {
            // Its first copies are quick, so it does not lag.
            let records = hold(&world, victim, |request| request.writes(Object::Acks));
            tokio::join!(biased; pen.write(1), async {
                wait(0.7).await;
                records.release();
            });
            assert!(serves(&world, victim) && began.elapsed().as_secs() < 10, "after {:?}", began.elapsed());
        }
        assert_eq!(fenced_logs(&world), 0);
    });
}

/// Only a third of the owners is ever relieved, however the others fail.
#[test]
fn two_of_three_owners_that_have_lost_a_store_without_their_logs_lose_their_partitions() {
    lose_a_store_without_logs(80);
}

/// A known issue.
#[test]
#[should_panic(expected = "an append fails after")]
fn appends_resume_within_30_s_if_two_of_three_owners_have_lost_a_store() {
    lose_a_store_without_logs(30);
}

fn lose_a_store_without_logs(seconds: u64) {
    const STORES: usize = 10;
    story(|world| async move {
        *world.store.stripes.lock() = Some(STORES);
        let (cluster, tree) = scene_with(&world, [3, 1, 1], Settings::for_memory(1 << 30)).await;
        tree.grow_to(12).await;
        tree.describe("query-0").await.unwrap();
        wait(5.0).await;
        let mut pens = join_all([(); 12].map(|()| Pen::start(&tree, 1))).await;
        let create = |number| Tree::create(&cluster, format!("new-{number}").leak(), 1);
        let new_trees = join_all((0..40).map(create)).await;
        let new_pens = join_all(new_trees.iter().map(|tree| Pen::open(tree, "query-0"))).await;

        let firsts = world.commits().into_iter().map(|slot| stripe_of(&slot.into(), STORES));
        let of_logs = firsts.flat_map(|first| (0..3).map(move |copy| (first + copy) % STORES)).collect_vec();
        let store = (0..STORES).find(|store| !of_logs.contains(store)).unwrap();
        let cut = world.store.trap_all(Mishap::Error, move |request| {
            (request.is_from("ingest-1") || request.is_from("ingest-2"))
                && stripe_of(&request.key, STORES) == store
        });
        let began = Instant::now();
        let keep_writing = async |pen: &mut Pen| {
            loop {
                pen.write(1).await;
                wait(0.5).await;
            }
        };
        let write_once = async |mut pen: Pen| {
            let ids = pen.number(1);
            while pen.tree.append("query-0", ids.clone()).await.is_err() {
                assert!(began.elapsed().as_secs() < seconds, "an append fails after {:?}", began.elapsed());
                wait(1.0).await;
            }
        };
        tokio::select! {
            biased;
            _ = join_all(new_pens.into_iter().map(write_once)) => {}
            _ = join_all(pens.iter_mut().map(keep_writing)) => {}
        }
        assert!(cut.catches() > 0);
    });
}

fn serves(world: &World, node: &str) -> bool {
    world.network.listener("query-0").unwrap().1.cluster_status().members.iter().any(|it| it.url == node)
}

#[test]
fn a_lone_peer_that_does_better_gets_others_suspended_only_if_that_lasts() {
    story(|world| async move { assert!(members_beside_a_lone_peer(&world).await < 11) });
}

#[test]
fn owners_stay_suspended_while_only_a_lone_peer_does_better() {
    stories(0..12, |world| async move {
        assert_eq!(members_beside_a_lone_peer(&world).await, 3, "some are back")
    });
}

/// Eight of nine ingest nodes fail, and all eight are suspended. Returns how many members there are after 48 s.
async fn members_beside_a_lone_peer(world: &Arc<World>) -> usize {
    let (cluster, tree) = scene_with(world, [9, 1, 1], Settings::for_memory(1 << 30)).await;
    wait(6.0).await;
    let failing = cluster.named(|role| role == Role::Ingest).split_off(1);
    let _trap = fail_probes_of(world, failing.clone());
    // An idle node writes nothing, and would never meet the fault.
    futures::future::try_join_all(failing.iter().map(|node| tree.describe(node))).await.unwrap();
    let members = || world.network.listener("query-0").unwrap().1.cluster_status().members.len();
    wait(18.0).await;
    assert_eq!(members(), 11);
    let mut fewest = 11;
    for _ in 0..30 {
        wait(1.0).await;
        fewest = fewest.min(members());
    }
    assert_eq!(fewest, 3);
    members()
}

/// A known issue: among so few peers one lucky node is enough, although all owners fail their probes too.
#[test]
#[should_panic(expected = "suspended for a store that fails nearly all")]
fn query_and_compact_nodes_are_not_suspended_for_one_lucky_peer() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [3, 6, 6], Settings::for_memory(1 << 30)).await;
        wait(6.0).await;
        let mut failing = cluster.named(|_| true);
        failing.retain(|node| node != "query-0" && node != "compact-0");
        let _trap = fail_probes_of(&world, failing.clone());
        // An idle node writes nothing, and would never meet the fault.
        futures::future::try_join_all(failing.iter().map(|node| tree.describe(node))).await.unwrap();
        for second in 1..=18 {
            wait(1.0).await;
            let gone = failing.iter().filter(|node| !serves(&world, node)).collect_vec();
            assert!(gone.iter().all(|node| !node.starts_with("ingest")), "owners are among {gone:?}");
            assert!(
                gone.is_empty(),
                "suspended for a store that fails nearly all, after {second} s: {gone:?}"
            );
        }
    });
}

#[test]
fn a_store_that_all_have_lost_moves_nothing() {
    for_each_victim(3, |world, mut pen, victim| async move {
        let cut = world.store.trap_all(Mishap::Error, |request| stripe_of(&request.key, 3) == 1);
        let mend = async {
            wait(30.0).await;
            cut.release();
        };
        wait(1.0).await;
        tokio::join!(biased; pen.write(1), mend);
        assert_eq!(pen.owner, victim);
    });
}

#[test]
fn stores_that_stall_some_requests_of_all_nodes_move_nothing() {
    for_each_victim(3, |world, mut pen, victim| async move {
        world.store.faults.lock().rates = vec![(Mishap::SlowRequest, 0.2)];
        let epochs_before = receipts(&world);
        for _ in 0..200 {
            wait(1.0).await;
            pen.write(1).await;
            assert_eq!((&pen.owner[..], receipts(&world)), (victim, epochs_before));
        }
    });
}

#[test]
fn a_busy_owner_keeps_its_partitions_beside_idle_peers_whose_links_are_as_slow() {
    for bytes_per_s in [300_000, 1_500_000] {
        for_each_victim(1, |world, mut pen, victim| async move {
            for node in pen.tree.cluster.named(|role| role == Role::Ingest) {
                world.network.links.limit(&node, Some(bytes_per_s));
            }
            let epochs_before = receipts(&world);
            pen.via = victim.into();
            for _ in 0..8 {
                write_noise(&mut pen, 2 << 20).await;
                assert_eq!((&pen.owner[..], receipts(&world)), (victim, epochs_before));
            }
        });
    }
}

#[test]
fn an_owner_that_takes_no_new_connection_loses_its_partitions() {
    for_each_victim(1, |world, mut pen, victim| async move {
        world.network.shut.lock().insert(victim.into());
        wait(5.0).await;
        pen.write(1).await;
        assert_stays_away(&mut pen, victim).await;
        world.network.shut.lock().clear();
        assert_given_back(&mut pen, victim).await;
    });
}

#[test]
fn new_connections_that_fail_everywhere_or_on_one_link_move_nothing() {
    for is_everywhere in [true, false] {
        story(|world| async move {
            let mut pen = pen_at(&world, "ingest-1").await;
            if is_everywhere {
                world.network.shut.lock().extend(pen.tree.cluster.named(|_| true));
            } else {
                world.network.cut("ingest-2", "ingest-1");
            }
            for _ in 0..30 {
                wait(1.0).await;
                pen.write(1).await;
                assert_eq!(pen.owner, "ingest-1");
            }
        });
    }
}

#[test]
fn an_owner_that_gets_no_full_packets_loses_its_partitions() {
    for_each_victim(1, |world, mut pen, victim| async move {
        world.network.losing_full_packets.lock().insert(victim.into());
        let took = write_noise(&mut pen, 2000).await;
        assert!(took < 5.0, "{took}");
        assert_stays_away(&mut pen, victim).await;
        world.network.losing_full_packets.lock().clear();
        assert_given_back(&mut pen, victim).await;
    });
}

#[test]
fn an_owner_whose_commits_fail_loses_their_partition_although_its_probes_pass() {
    for mishap in [Mishap::Error, Mishap::CorruptRead] {
        for_each_victim(1, |world, mut pen, victim| async move {
            let fault = world.store.trap_all(mishap, move |request| {
                request.is_from(victim)
                    && (mishap == Mishap::CorruptRead || request.uploaded_bytes > 32 << 10)
            });
            let took = write_noise(&mut pen, 48 << 10).await;
            assert!(took < 20.0, "{mishap:?}: {took}");
            assert_stays_away(&mut pen, victim).await;
            fault.release();
            assert_intact(&pen.tree).await;
        });
    }
}

#[test]
fn a_successor_whose_takeovers_fail_loses_those_partitions_and_no_others() {
    for mishap in [Mishap::Error, Mishap::SlowRequest] {
        story(|world| async move {
            let (cluster, tree) = scene_with(&world, [3, 1, 0], Settings::for_memory(1 << 30)).await;
            tree.grow_to(24).await;
            tree.describe("query-0").await.unwrap();
            let mut pens = Vec::new();
            for _ in 0..24 {
                pens.push(Pen::start(&tree, 1).await);
            }
            wait(5.0).await;
            let fault = world.store.trap_all(mishap, move |request @ Request { verb, range, .. }| {
                let is_large = range.as_ref().is_some_and(|range| range.end - range.start > 1400);
                request.is_from("ingest-2")
                    && if mishap == Mishap::Error { *verb == Verb::List } else { is_large }
            });
            cluster.kill("ingest-1");
            let waits = futures::future::join_all(pens.iter_mut().map(|pen| write_noise(pen, 10))).await;
            assert!(fault.catches() > 0 && waits.iter().all(|&wait| wait < 20.0), "{mishap:?}: {waits:?}");
            assert!(pens.iter().any(|pen| pen.owner == "ingest-2"));
        });
    }
}

fn trap_uploads(world: &World, node: &'static str, mishap: Mishap, over: usize) -> Trap {
    world.store.trap_all(mishap, move |request| request.is_from(node) && request.uploaded_bytes > over)
}

#[test]
fn appends_resume_within_5_s_if_an_owners_large_uploads_hang_or_fail() {
    for mishap in [Mishap::SlowRequest, Mishap::Error] {
        for_each_victim(1, |world, mut pen, victim| async move {
            let fault = trap_uploads(&world, victim, mishap, 32 << 10);
            let took = write_noise(&mut pen, 48 << 10).await;
            assert!(took < 5.0, "{mishap:?}: {took}");
            assert_stays_away(&mut pen, victim).await;
            fault.release();
            assert_given_back(&mut pen, victim).await;
        });
    }
}

#[test]
fn appends_resume_within_5_s_if_a_successors_listings_or_large_downloads_hang_or_fail() {
    for (mishap, strikes_listings) in
        [Mishap::SlowRequest, Mishap::Error].into_iter().cartesian_product([true, false])
    {
        story(|world| async move {
            let (cluster, tree) = scene_with(&world, [3, 1, 0], Settings::for_memory(1 << 30)).await;
            tree.grow_to(24).await;
            tree.describe("query-0").await.unwrap();
            let mut pens = futures::future::join_all([(); 24].map(|()| Pen::start(&tree, 1))).await;
            wait(5.0).await;
            let fault = world.store.trap_all(mishap, move |request @ Request { verb, range, .. }| {
                let is_large = range.as_ref().is_some_and(|range| range.end - range.start > 1400);
                request.is_from("ingest-2") && if strikes_listings { *verb == Verb::List } else { is_large }
            });
            cluster.kill("ingest-1");
            let waits = futures::future::join_all(pens.iter_mut().map(|pen| write_noise(pen, 10))).await;
            assert!(fault.catches() > 0 && waits.iter().all(|&wait| wait < 5.0), "{mishap:?}: {waits:?}");
        });
    }
}

/// Larger than the first repeat of a stalled request.
const VERY_LARGE: usize = 300 << 10;

/// Probes pass, so only the append itself shows the fault.
fn trap_slots(world: &World, node: &'static str, mishap: Mishap, over: usize) -> Trap {
    world
        .store
        .trap_all(mishap, move |it| it.is_from(node) && it.writes(Object::Slot) && it.uploaded_bytes > over)
}

#[test]
fn a_partition_leaves_an_owner_at_which_its_appends_never_end() {
    hang_very_large(trap_slots, 35.0);
}

/// A known issue.
#[test]
#[should_panic(expected = "the append took")]
fn appends_resume_within_5_s_if_only_an_owners_slots_hang() {
    hang_very_large(trap_slots, 5.0);
}

/// For its first seconds, no node can tell this from a fault of the owner's own.
#[test]
fn slots_that_are_slow_for_every_node_suspend_nobody() {
    for_each_victim(1, |world, mut pen, victim| async move {
        let slow = world.store.trap_all(Mishap::SlowRequest, |request| request.writes(Object::Slot));
        let watch = async {
            let mut fewest = 5;
            for _ in 0..100 {
                wait(0.2).await;
                fewest =
                    fewest.min(world.network.listener("query-0").unwrap().1.cluster_status().members.len());
            }
            slow.release();
            fewest
        };
        let fewest = tokio::join!(biased; pen.write(1), watch).1;
        assert_eq!((fewest, &pen.owner[..]), (5, victim));
    });
}

#[test]
fn appends_resume_within_5_s_if_only_very_large_uploads_hang() {
    hang_very_large(trap_uploads, 5.0);
}

fn hang_very_large(trap: fn(&World, &'static str, Mishap, usize) -> Trap, seconds: f64) {
    for_each_victim(1, |world, mut pen, victim| async move {
        let _hanging = trap(&world, victim, Mishap::SlowRequest, VERY_LARGE);
        pen.via = victim.into();
        let took = write_noise(&mut pen, 2 * VERY_LARGE).await;
        assert!(took < seconds, "the append took {took} s");
        assert_stays_away(&mut pen, victim).await;
    });
}

#[test]
fn a_partition_that_has_returned_to_its_broken_owner_leaves_it_again() {
    for trap in [trap_uploads, trap_slots] {
        for_each_victim(1, |world, mut pen, victim| async move {
            let _failing = trap(&world, victim, Mishap::Error, VERY_LARGE);
            write_noise(&mut pen, 2 * VERY_LARGE).await;
            pen.tree.cluster.drain(&pen.owner).await;
            let took = write_noise(&mut pen, 2 * VERY_LARGE).await;
            assert!(took < 20.0, "{took}");
        });
    }
}

#[test]
fn an_owner_whose_real_requests_succeed_in_great_numbers_is_not_suspended_for_its_probes() {
    stories(0..2, |world| async move {
        let mut pen = pen_at(&world, "ingest-1").await;
        let create = |number| Tree::create(&pen.tree.cluster, format!("read-{number}").leak(), 1);
        let trees = futures::future::join_all((0..8).map(create)).await;
        let _failing = world.store.trap_all(Mishap::Error, |request| {
            request.is_from("ingest-1") && (request.writes(Object::Probe) || request.writes(Object::Slot))
        });
        let _stalled = pen.attempt("ingest-1", 1);
        let began = Instant::now();
        let read = async |tree: &Arc<Tree>| {
            while began.elapsed().as_secs() < 6 {
                tree.describe("ingest-1").await.unwrap();
            }
        };
        futures::future::join_all(trees.iter().map(read)).await;
        assert_eq!(world.network.listener("query-0").unwrap().1.cluster_status().members.len(), 5);
    });
}
