//! A link carries a few kB a second. What it carries should be of use.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Event, EventFilter, NodeId, Payloads, SearchQuery};
use rootline_sim::layout::is_copy_of_slot;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::World;
use rootline_sim::{Tree, persist};
use tokio::time::sleep;

use crate::kit::*;

/// Numbers a root that does not compress.
fn large_root(tree: &Tree, pen: &Pen, bytes: usize) -> Range<NodeId> {
    let body = Vec::from_iter((0..bytes).map(|_| tree.dice().roll(0..=u8::MAX)));
    let mut payload = Payloads::default();
    payload.push(None, [Event { kind: "log", time: None, body: &body }]);
    let id = tree.model.lock().add(pen.stream, None, payload);
    id..id + 1
}

#[test]
fn a_commit_that_needs_the_link_for_longer_than_the_stores_deadline_is_saved() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let pen = Pen::start(&tree, 5).await;
        world.network.links.limit("ingest-0", Some(10_000));
        // Its slot is written twice.
        tree.append("ingest-0", large_root(&tree, &pen, 60_000)).await.unwrap();
        let [sent, _] = world.network.links.carried("ingest-0");
        assert!(sent < 2 * 150_000, "{sent} bytes");
    });
}

#[test]
fn reads_that_need_the_link_for_longer_than_the_stores_deadline_are_answered_and_waste_little() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let (mut pen, mut roots) = (Pen::start(&tree, 5).await, Vec::new());
        for _ in 0..20 {
            let root = large_root(&tree, &pen, 30_000);
            roots.push(root.start);
            pen.send(root).await;
        }
        fall_silent(&cluster).await;
        world.network.links.limit("query-0", Some(50_000));
        for path in join_all(roots.into_iter().map(|root| tree.path("query-0", root))).await {
            path.unwrap();
        }
        let [_, received] = world.network.links.carried("query-0");
        assert!(received < 900_000, "{received} bytes");
    });
}

/// They need the link for a minute. Sent at once, all would be given up at the same deadline.
/// Counts the tellings in which they take over 90 s.
fn late_forwards(tellings: u64) -> usize {
    let late = &parking_lot::Mutex::new(0);
    stories(0..tellings, |world| async move {
        rootline_sim::RESUMES_WITHIN.set(Duration::from_secs(120));
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let mut batches = Vec::new();
        for _ in 0..12 {
            batches.push(large_root(&tree, &Pen::open(&tree, "query-0").await, 100_000));
        }
        world.network.links.limit("query-0", Some(20_000));
        let send = |ids: &Range<NodeId>| {
            let (tree, ids) = (&tree, ids.clone());
            persist(move || tree.append("query-0", ids.clone()))
        };
        let began = world.now();
        join_all(batches.iter().map(send)).await.into_iter().for_each(|saved| drop(saved.unwrap()));
        *late.lock() += usize::from(world.now() - began >= Duration::from_secs(90));
    });
    *late.lock()
}

#[test]
fn forwarded_batches_that_need_the_link_for_longer_than_an_append_may_take_are_saved() {
    assert!(late_forwards(16) <= 4);
}

/// A known issue, in about one telling of 25.
#[test]
#[should_panic(expected = "tellings were late")]
fn forwarded_batches_never_take_half_as_long_again_as_their_link_needs() {
    assert_eq!(late_forwards(200), 0, "tellings were late");
}

#[test]
fn forwarded_batches_share_a_wide_link_whose_connections_are_slow() {
    for seconds_each in [3, 5, 9] {
        story(|world| async move {
            let (_, tree) = scene(&world, [1, 1, 1]).await;
            let mut batches = Vec::new();
            for _ in 0..16 {
                batches.push(large_root(&tree, &Pen::open(&tree, "query-0").await, 100_000));
            }
            *world.network.connection_rate.lock() = Some(100_000 / seconds_each);
            for saved in join_all(batches.into_iter().map(|ids| tree.append("query-0", ids))).await {
                saved.unwrap();
            }
        });
    }
}

/// The owner keeps the later ones until the first has come.
#[test]
fn a_batch_is_not_held_back_by_those_that_overtook_it_on_the_way_to_an_old_owner() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let pen = Pen::start(&tree, 5).await;
        *world.network.tells_no_arrival.lock() = true;
        let batches = Vec::from_iter((0..8).map(|_| large_root(&tree, &pen, 100_000)));
        let send = async |(ids, turn)| {
            wait(0.01 * f64::from(turn)).await;
            tree.append("query-0", ids).await
        };
        join_all(batches.into_iter().rev().zip(0..).map(send))
            .await
            .into_iter()
            .for_each(|saved| drop(saved.unwrap()));
    });
}

/// Each needs the link for 10 s.
#[test]
fn an_early_batch_is_refused_before_it_takes_a_link_that_is_known_to_be_slow() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let pen = Pen::start(&tree, 5).await;
        let [first, second, third] = [(); 3].map(|()| large_root(&tree, &pen, 200_000));
        world.network.links.limit("query-0", Some(20_000));
        tree.append("query-0", first).await.unwrap();
        let began = tokio::time::Instant::now();
        let refusal = tree.append("query-0", third.clone()).await.unwrap_err();
        assert_eq!(refusal.code, rootline_protocol::Code::SequenceGap);
        assert!(began.elapsed().as_secs() < 4, "{:?}", began.elapsed());
        for ids in [second, third] {
            tree.append("query-0", ids).await.unwrap();
        }
    });
}

/// Six nodes send one batch each, and none knows of the others'.
async fn share_the_owners_link(world: &Arc<World>, bytes: usize, out_and_in: [u64; 2]) {
    let (_, tree) = scene(world, [1, 6, 1]).await;
    let mut batches = Vec::new();
    for via in (0..6).map(|number| format!("query-{number}")) {
        batches.push((large_root(&tree, &Pen::open(&tree, "query-0").await, bytes), via));
    }
    world.network.links.limit_out_and_in("ingest-0", out_and_in.map(Some));
    let send = async |(ids, via): &(Range<NodeId>, String)| persist(|| tree.append(via, ids.clone())).await;
    join_all(batches.iter().map(send)).await.into_iter().for_each(|saved| drop(saved.unwrap()));
}

/// They need the link for a minute. Each batch that comes in goes out twice.
#[test]
fn batches_of_many_nodes_that_share_their_owners_slow_link_are_saved() {
    story(|world| async move {
        *world.network.resets_abandoned_calls.lock() = true;
        share_the_owners_link(&world, 1_200_000, [240_000, 120_000]).await;
    });
}

/// A known issue: they take 150 to 340 s.
#[test]
#[should_panic(expected = ": service ")]
fn batches_of_many_nodes_are_saved_although_their_abandoned_calls_go_on() {
    story(|world| async move { share_the_owners_link(&world, 1_200_000, [240_000, 120_000]).await });
}

/// A known issue: their two copies need the link for two minutes, and they take seven.
#[test]
#[should_panic(expected = ": service ")]
fn batches_of_many_nodes_that_reach_their_owner_in_a_minute_are_saved_in_time() {
    story(|world| async move { share_the_owners_link(&world, 200_000, [20_000; 2]).await });
}

/// A known issue. Four writers each send four batches at once, whose copies need one link for 48 s.
/// They take 120 to 350 s.
#[test]
#[should_panic(expected = ": service ")]
fn a_surge_on_a_very_slow_link_is_served_in_time() {
    stories(0..8, |world| async move {
        let store_deadline = Duration::from_secs(1);
        let settings = Settings { memory_bytes: 8 << 20, store_deadline, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [3, 1, 3], settings).await;
        let mut batches = Vec::new();
        for _ in 0..4 {
            let pen = Pen::start(&tree, 1).await;
            batches.extend([(); 4].map(|()| large_root(&tree, &pen, 30_000)));
        }
        world.store.faults.lock().latency_ms = 150;
        cluster.named(|_| true).iter().for_each(|node| world.network.links.limit(node, Some(20_000)));
        let send = async |ids: &Range<NodeId>| {
            persist(|| async { tree.append(&cluster.any(), ids.clone()).await }).await
        };
        join_all(batches.iter().map(send)).await.into_iter().for_each(|saved| drop(saved.unwrap()));
    });
}

#[test]
fn a_forwarded_batch_that_outlasts_its_append_crosses_the_link_once() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let ids = large_root(&tree, &Pen::open(&tree, "query-0").await, 800_000);
        world.network.links.limit("query-0", Some(20_000));
        persist(|| tree.append("query-0", ids.clone())).await.unwrap();
        let [sent, _] = world.network.links.carried("query-0");
        assert!(sent < 1_000_000, "{sent} bytes");
    });
}

/// Each needs the link for 15 s, and together they would all outlast their clients' 30 s.
#[test]
fn searches_that_share_a_slow_link_are_answered_in_turn() {
    story(|world| async move {
        let settings = Settings { most_cache_bytes: 0, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::start(&tree, 5).await;
        for _ in 0..10 {
            pen.send(large_root(&tree, &pen, 30_000)).await;
        }
        fall_silent(&cluster).await;
        world.network.links.limit("query-0", Some(20_000));
        let search = |node: Node| async move {
            let filter = EventFilter { contains: Some(b"nothing has this".into()), ..EventFilter::default() };
            node.search("main", SearchQuery { filter, ..SearchQuery::default() }).await.map(drop)
        };
        assert!(cluster.call("query-0", search).await.is_ok(), "not even one is answered");
        // The second time, the node has forgotten that its link is slow.
        for _ in 0..2 {
            let searches = join_all((0..3).map(|_| persist(|| cluster.call("query-0", search))));
            searches.await.into_iter().for_each(Result::unwrap);
            sleep(Duration::from_secs(60)).await;
        }
    });
}

/// The files need the link for two minutes, and each for three seconds.
#[test]
fn a_backup_and_a_restore_finish_on_a_link_that_cannot_carry_their_files_at_once() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 5).await;
        for _ in 0..40 {
            let root = large_root(&tree, &pen, 60_000);
            pen.send(root).await;
        }
        ["backup", "restore"].iter().for_each(|name| world.network.links.limit(name, Some(20_000)));
        let (backup, acknowledged) = back_up(&tree).await.unwrap();
        assert_eq!(backup.nodes, acknowledged.0 as u64);
        lose_the_store(&tree).await;
        assert_eq!(tree.cluster.restore("main").await.unwrap().nodes, backup.nodes);
        tree.cluster.add(rootline_protocol::Role::Compact).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_backup_whose_uploads_are_all_lost_does_not_wait_for_each_in_turn() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 5).await.write_slowly(20).await;
        let _uploads =
            hold(&world, "backup", |request| request.is_write() && is_copy_of_slot(request.key.as_ref()));
        let outcome = tokio::time::timeout(Duration::from_secs(50), back_up(&tree)).await;
        assert!(outcome.expect("it is still waiting").unwrap_err().is_retryable());
    });
}
