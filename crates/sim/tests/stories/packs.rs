//! Packs are derived data: late, missing or damaged, they cost time and never an answer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rootline_engine::Settings;
use rootline_protocol::NodeId;
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, fall_silent, read_back};
use rootline_sim::world::{Mishap, Request, World};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

/// A path of 600 nodes, 75 blocks, that is merged and packed.
async fn packed_trunk(world: &Arc<World>) -> (Arc<Tree>, NodeId) {
    let (cluster, tree) = scene(world, [1, 1, 1]).await;
    let mut pen = Pen::start(&tree, 200).await;
    for _ in 0..2 {
        fall_silent(&cluster).await;
        pen.write(200).await;
    }
    fall_silent(&cluster).await;
    (tree, pen.leaf())
}

/// The pack files that a query reads on a node just started.
async fn packs_of_cold_path(tree: &Tree, leaf: NodeId) -> Vec<String> {
    tree.cluster.restart("query-0").await;
    let ask = async { assert!(tree.path("query-0", leaf).await.unwrap().rows > 0) };
    let requests = tree.world().store.requests_during(ask).await;
    let reads = requests.iter().filter(|request| request.is_from("query-0") && request.reads(Object::Pack));
    reads.map(|request| request.key.to_string()).collect()
}

#[test]
fn a_flipped_bit_anywhere_in_the_packs_changes_no_path() {
    stories(0..2, |world| async move {
        let (tree, leaf) = packed_trunk(&world).await;
        assert!(!packs_of_cold_path(&tree, leaf).await.is_empty());
        tree.cluster.kill("compact-0");
        for key in
            [Object::Pack, Object::PackIndex, Object::PackManifest].map(|sort| world.stored(sort)).concat()
        {
            let size = world.store.bucket.lock().get(&key).unwrap().1.len();
            for at in (0..size).step_by(size / 5) {
                let flip = || world.store.bucket.lock().damage(&key, |bytes| bytes[at] ^= 4);
                flip();
                packs_of_cold_path(&tree, leaf).await;
                flip();
            }
        }
    });
}

#[test]
fn verify_names_damaged_packs_and_has_them_rebuilt() {
    for (sort, is_lost) in [
        (Object::Pack, false),
        (Object::Pack, true),
        (Object::PackIndex, false),
        (Object::PackIndex, true),
        (Object::PackManifest, false),
    ] {
        story(|world| async move {
            let (tree, leaf) = packed_trunk(&world).await;
            let (old_packs, key) = (world.stored(Object::Pack), world.dice.pick(&world.stored(sort)));
            if is_lost {
                world.store.bucket.lock().delete(&key);
            } else {
                world.store.bucket.lock().damage(&key, |bytes| *bytes.last_mut().unwrap() ^= 1);
            }
            tree.cluster.restart("query-0").await;
            tree.path("query-0", leaf).await.unwrap();

            let found = tree.cluster.verify("main").await.unwrap();
            assert_eq!(found.problems, [""; 0]);
            assert!(found.repairs.iter().any(|repair| repair.contains(&key)), "{key}: {:?}", found.repairs);

            // Nodes that remember the old packs answer all the while.
            read_back(&tree).await;
            fall_silent(&tree.cluster).await;
            tree.path("query-0", leaf).await.unwrap();
            assert!(old_packs.iter().all(|key| !exists(&world, key)));
            assert!(!packs_of_cold_path(&tree, leaf).await.is_empty());
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_query_does_not_wait_for_packs_and_pack_lag_shows() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Pack));
        let leaf = Pen::start(&tree, 400).await.leaf();
        stuck.sprung().await;
        wait(20.0).await;
        assert_eq!(packs_of_cold_path(&tree, leaf).await, [""; 0]);
        assert!(tree.describe("query-0").await.unwrap().pack_lag_s > 20.0);

        stuck.release();
        fall_silent(&cluster).await;
        assert!(!packs_of_cold_path(&tree, leaf).await.is_empty());
        assert_intact(&tree).await;
    });
}

#[test]
fn a_dead_packers_files_are_collected_and_its_work_is_done_again() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 2]).await;
        let upload = world.store.trap_next(Mishap::SlowReply, |request| request.writes(Object::Pack));
        let leaf = Pen::start(&tree, 400).await.leaf();
        let orphan = upload.sprung().await;
        cluster.kill(&orphan.caller);

        wait_until_presumed_dead().await;
        fall_silent(&cluster).await;
        assert!(!exists(&world, &orphan.key));
        assert_no_garbage(&cluster, &[&tree]).await;
        assert!(!packs_of_cold_path(&tree, leaf).await.is_empty());
    });
}

/// Lengthens a path that changes partition with every block, and returns the requests until it is packed.
async fn zigzag(tree: &Tree, pens: &mut [Pen]) -> Vec<Request> {
    let write = async {
        for turn in 0..25 * pens.len() {
            pens[turn % pens.len()].tip = pens[(turn + pens.len() - 1) % pens.len()].tip;
            pens[turn % pens.len()].write(8).await;
        }
        fall_silent(&tree.cluster).await;
    };
    tree.world().store.requests_during(write).await
}

#[test]
fn a_packer_leaves_blocks_to_their_own_compact_nodes_until_it_is_cut_off_from_them() {
    story(|world| async move {
        // No run is merged again, so only packing reads runs.
        let settings = Settings { merge_fan_in: 1000, ..Settings::tiny() };
        let cluster = Cluster::start(&world, settings, [1, 1, 3]).await;
        wait(2.0).await;
        let (tree, mut pens) = (Tree::create(&cluster, "main", 3).await, Vec::new());
        for partition in 0..3 {
            pens.push(pen_in(&tree, partition).await);
        }
        let readers = |requests: &[Request]| {
            let reads = requests.iter().filter(|request| request.reads(Object::Data));
            reads.map(|request| request.caller.to_string()).collect::<BTreeSet<_>>()
        };
        let requests = zigzag(&tree, &mut pens).await;
        let packer = requests.iter().find(|request| request.writes(Object::Pack)).unwrap().caller.to_string();
        assert_eq!(readers(&requests).len(), 3);

        readers(&requests).iter().for_each(|other| world.network.cut(&packer, other));
        world.network.mend(&packer, &packer);
        let mend_once_it_has_packed = async {
            let stop = world.store.trap_next(Mishap::SlowReply, |request| request.writes(Object::Pack));
            let upload = stop.sprung().await;
            stop.release();
            readers(&requests).iter().for_each(|other| world.network.mend(&packer, other));
            upload
        };
        let (_, upload) = futures::join!(zigzag(&tree, &mut pens), mend_once_it_has_packed);
        assert!(upload.is_from(&packer));
        assert!(!packs_of_cold_path(&tree, pens[2].leaf()).await.is_empty());
        assert_intact(&tree).await;
    });
}

#[test]
fn appends_go_on_however_long_packing_is_stuck() {
    stories(0..2, |world| async move {
        let settings = Settings { backlog_runs: 24, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Pack));
        let mut pen = Pen::start(&tree, 200).await;
        stuck.sprung().await;
        for _ in 0..100 {
            pen.attempt("ingest-0", 10).await.unwrap().expect("no append is refused");
            wait(0.5).await;
        }

        stuck.release();
        fall_silent(&cluster).await;
        assert!(!packs_of_cold_path(&tree, pen.leaf()).await.is_empty());
        assert_intact(&tree).await;
    });
}

#[test]
fn thin_branches_do_not_each_copy_the_trunk_above_their_forks() {
    stories(0..2, |world| async move {
        let (pack_tier_bytes, largest_pack_bytes) = ([64 << 10, 4 << 20], 1 << 20);
        let (block_nodes, block_bytes) = (100, 1 << 20);
        let settings =
            Settings { block_nodes, block_bytes, pack_tier_bytes, largest_pack_bytes, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let tip = Pen::start(&tree, 1600).await.leaf();
        for fork in tip - 40..tip {
            let mut pen = Pen::open(&tree, "query-0").await;
            pen.tip = Some(fork);
            for _ in 0..18 {
                pen.write(1).await;
            }
        }
        fall_silent(&cluster).await;

        let bytes = |sort| -> usize {
            world.stored(sort).iter().map(|key| world.store.bucket.lock().get(key).unwrap().1.len()).sum()
        };
        let (packs, runs) = (bytes(Object::Pack), bytes(Object::Data));
        assert!(packs > runs / 4 && packs < 2 * runs, "{packs} bytes of packs for {runs} of runs");
        assert_intact(&tree).await;
    });
}

#[test]
fn a_path_is_packed_through_a_log_whose_merge_is_not_published() {
    story(|world| async move {
        let cluster = Cluster::start(&world, Settings::tiny(), [1, 1, 1]).await;
        wait(2.0).await;
        let tree = Tree::create(&cluster, "main", 2).await;
        let (mut first, mut second) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        fall_silent(&cluster).await;
        cluster.kill("compact-0");
        for _ in 0..12 {
            first.write(1).await;
        }
        second.tip = first.tip;
        second.write(200).await;

        // The first log's merge joins its blocks, and then cannot be published.
        let has_merged = AtomicBool::new(false);
        let held = hold(&world, "compact-0", move |request| {
            let is_first = request.key.as_ref().contains("/0/");
            has_merged.fetch_or(is_first && request.writes(Object::Data), Relaxed)
                && is_first
                && request.writes(Object::Manifest)
        });
        cluster.restart("compact-0").await;
        held.sprung().await;
        wait(5.0).await;
        assert!(!world.stored(Object::Pack).is_empty());

        held.release();
        assert_intact(&tree).await;
    });
}
