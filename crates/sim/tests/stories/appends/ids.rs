//! An id means one node of one tree, and neither streams nor partitions run out.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::Settings;
use rootline_protocol::{Batch, Code, NodeId, limits};
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::Mishap;
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// Tiny, but with all of a bank's stream numbers.
fn whole_banks() -> Settings {
    Settings { bank_streams: Settings::for_memory(0).bank_streams, ..Settings::tiny() }
}

fn one_node(first_id: NodeId, parent: Option<NodeId>) -> Batch {
    let mut batch = Batch { first_id, parents: vec![parent], payloads: Default::default() };
    batch.payloads.push(None, []);
    batch
}

async fn assert_refused(tree: &Tree, batch: Batch, code: Code) {
    persist(|| tree.append_wrongly("query-0", batch.clone(), code)).await.unwrap();
}

async fn pens(tree: &Arc<Tree>, count: usize) -> Vec<Pen> {
    join_all((0..count).map(|_| Pen::start(tree, 3))).await
}

async fn partitions(tree: &Tree) -> u16 {
    tree.describe("query-0").await.unwrap().partitions
}

#[test]
fn an_id_of_another_tree_is_no_parent_no_leaf_and_no_stream() {
    story(|world| async move {
        let (cluster, monday) = scene_with(&world, [1, 1, 1], whole_banks()).await;
        // With every bank, so that the banks alone do not tell the trees apart.
        monday.grow_to(limits::PARTITIONS).await;
        let tuesday = Tree::create(&cluster, "tuesday", 2).await;
        let mut strangers = pens(&tuesday, 8).await;
        let banks: BTreeSet<_> = strangers.iter().map(|pen| world.partition_of("main", pen.stream)).collect();
        let mut own = Vec::new();
        while own.len() < 2 {
            let opened = join_all((0..limits::PARTITIONS).map(|_| Pen::open(&monday, "query-0"))).await;
            own.extend(
                opened.into_iter().filter(|pen| banks.contains(&world.partition_of("main", pen.stream))),
            );
        }
        join_all(own.iter_mut().map(|pen| pen.write(3))).await;
        tuesday.drop_tree().await;
        let next_tuesday = tuesday.create_again(2).await;
        let next = pens(&next_tuesday, 8).await;

        for (tree, pen) in [(&monday, &own[0]), (&next_tuesday, &next[0])] {
            for stranger in &mut strangers {
                assert!(stranger.stream >= 1 << 42, "{} could be a key", stranger.stream);
                let id = stranger.leaf();
                assert_refused(tree, one_node(pen.leaf() + 1, Some(id)), Code::UnknownParent).await;
                assert_refused(tree, one_node(id + 1, None), Code::BadRequest).await;
                assert_eq!(tree.path("query-0", id).await.unwrap_err().code, Code::UnknownNode);
            }
        }
    });
}

#[test]
fn a_names_next_tree_has_other_banks() {
    story(|world| async move {
        let (_, mut tree) = scene(&world, [1, 1, 1]).await;
        let mut banks = BTreeSet::new();
        for _ in 0..60 {
            assert!(banks.insert(Pen::open(&tree, "query-0").await.stream >> 54));
            tree.drop_tree().await;
            tree = tree.create_again(1).await;
        }
    });
}

/// The first owner cannot read the partition, so it misses the failover and stays a member. Its partition is moved.
#[test]
fn an_owner_that_lives_through_a_failover_gives_no_lost_id_out_again() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 0], Settings::for_memory(256 << 20)).await;
        let copy = Backup::of(&tree);
        let _notes = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Descriptor));
        let lost = Pen::start(&tree, 3).await;
        let owner = lost.owner.clone();
        let _failing = world.store.trap_all(Mishap::Error, move |request| {
            request.is_from(&owner)
                && ["trees/", "log-"].iter().any(|at| request.key.as_ref().starts_with(at))
        });
        copy.restore_unwitnessed(&tree);
        let next = Pen::start(&tree, 3).await;
        assert!(next.owner != lost.owner && !cluster.has_stopped(&lost.owner));
        assert_ne!(next.stream, lost.stream);
    });
}

/// The growth moves the partition in about half of the seeds.
#[test]
fn a_tree_that_grows_just_after_a_failover_gives_no_lost_id_out_again() {
    stories(0..24, |world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 0], Settings::for_memory(256 << 20)).await;
        tree.grow_to(2).await;
        let (copy, lost) = loop {
            wait(1.0).await;
            let (copy, pen) = (Backup::of(&tree), Pen::open(&tree, "query-0").await);
            if world.partition_of("main", pen.stream) == 1 {
                break (copy, pen.stream);
            }
        };
        wait(0.5).await;
        copy.restore_unwitnessed(&tree);
        let last_writer =
            world.store.history.lock().iter().rfind(|request| request.writes(Object::Slot)).cloned();
        let owner = last_writer.unwrap().caller;
        let _stalled = hold(&world, &owner, |request| request.key.as_ref().starts_with("trees/"));
        tree.grow_to(4).await;
        let open = || cluster.call("query-0", |node| async move { node.open_stream("main").await });
        let opened = join_all((0..8).map(|_| tokio::time::timeout(Duration::from_secs(2), open()))).await;
        let mut streams = opened.into_iter().flatten().flatten();
        assert!(streams.all(|stream| stream.value != lost), "a lost id is given out again");
    });
}

#[test]
fn a_stream_has_exactly_its_own_ids_for_its_first_owner_and_the_next() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], whole_banks()).await;
        let (written, mut empty) = (Pen::start(&tree, 3).await, Pen::open(&tree, "query-0").await);
        for _ in 0..2 {
            for first_id in [written.stream, empty.stream] {
                let last_id = first_id + limits::STREAM_IDS - 1;
                assert_refused(&tree, one_node(first_id - 1, None), Code::BadRequest).await;
                assert_refused(&tree, one_node(last_id, None), Code::SequenceGap).await;
                assert_refused(&tree, one_node(last_id + 1, None), Code::TooLarge).await;
                for id in [first_id >> 32 << 32, first_id + 1] {
                    let seal = || cluster.call("query-0", |node| async move { node.seal("main", id).await });
                    assert_eq!(persist(seal).await.err().unwrap().code, Code::BadRequest);
                }
            }
            assert_refused(&tree, one_node(empty.stream + (1 << 32), None), Code::BadRequest).await;
            fall_silent(&cluster).await;
            cluster.restart_all().await;
        }
        empty.write(3).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_partition_takes_bank_after_bank_across_takeovers() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        tree.grow_to(2).await;
        let (mut banks, mut tip) = (BTreeSet::new(), None);
        for _ in 0..8 {
            for mut pen in pens(&tree, 20).await {
                banks.insert(pen.stream >> 54);
                pen.tip = tip;
                tip = Some(pen.write(1).await);
            }
            cluster.restart("ingest-0").await;
        }
        // 160 streams, and 16 numbers to a bank.
        assert!((10..=14).contains(&banks.len()), "{banks:?}");
        assert_eq!(partitions(&tree).await, 2);
        assert_intact(&tree).await;
    });
}

#[test]
fn a_tree_refuses_streams_only_once_every_bank_is_used() {
    stories(0..1, |world| async move {
        let settings = Settings { bank_streams: 1, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        tree.grow_to(3).await;
        let mut last = Pen::open(&tree, "query-0").await;
        for _ in 1..512 {
            last = Pen::open(&tree, "query-0").await;
        }
        let open = cluster.call("query-0", |node| async move { node.open_stream("main").await.map(drop) });
        assert_eq!(open.await.unwrap_err().code, Code::TooLarge);
        let grow = cluster.call("query-0", |node| async move { node.create_tree("main", Some(4)).await });
        assert_eq!(grow.await.unwrap_err().code, Code::TooLarge);
        last.write(3).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_node_that_has_not_heard_of_a_bank_follows_a_path_through_it() {
    story(|world| async move {
        let settings = Settings { bank_streams: 1, ..Settings::tiny() };
        let (_, tree) = scene_with(&world, [1, 2, 1], settings).await;
        let mut first = Pen::start(&tree, 3).await;
        tree.path("query-1", first.leaf()).await.unwrap();

        let mut second = Pen::open(&tree, "query-0").await;
        second.tip = first.tip;
        first.tip = Some(second.write(3).await);
        tree.path("query-1", first.write(3).await).await.unwrap();
    });
}

#[test]
fn verify_follows_links_into_a_bank_that_is_newer_than_its_descriptor() {
    story(|world| async move {
        let settings = Settings { bank_streams: 1, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut first = Pen::start(&tree, 3).await;
        let manifest = hold(&world, "verify", |request| request.reads(Object::Manifest));
        let verify = world.spawn(async move { cluster.verify("main").await });
        manifest.sprung().await;

        first.tip = Pen::start(&tree, 3).await.tip;
        first.write(3).await;
        manifest.release();
        let found = verify.await.unwrap().unwrap();
        assert_eq!((found.nodes, found.problems), (9, vec![]));
    });
}

#[test]
fn a_busy_tree_gains_partitions_and_the_same_load_adds_no_more() {
    story(|world| async move {
        // A pen below does about 90 KB of work a second.
        let settings =
            Settings { partition_work: 150_000, growth_period: Duration::from_secs(3), ..Settings::tiny() };
        let (_, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let write = async |pens: &mut [Pen]| {
            for _ in 0..150 {
                tokio::join!(biased; join_all(pens.iter_mut().map(|pen| pen.write(1))), wait(0.1));
            }
        };
        let mut pens = pens(&tree, 4).await;
        write(&mut pens[..1]).await;
        assert_eq!(partitions(&tree).await, 1);

        write(&mut pens).await;
        let grown = partitions(&tree).await;
        assert!((3..=5).contains(&grown), "{grown}");
        // All the streams are still in the first partition.
        write(&mut pens).await;
        assert_eq!(partitions(&tree).await, grown);
        pen_in(&tree, u64::from(grown) - 1).await.write(3).await;
        assert_intact(&tree).await;
    });
}
