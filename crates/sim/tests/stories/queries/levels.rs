//! Building the levels: on any node, in any shape, however late, and never in the way of appends.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use rootline_engine::{RunSettings, Settings, TableSettings};
use rootline_protocol::{Format, NodeId, PathQuery};
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_no_garbage, assert_verified, fall_silent};
use rootline_sim::world::{Mishap, Request, World};
use rootline_sim::{Cluster, Tree};

use crate::cell_jobs::{assert_sorted, key_of, manifest, stored_nodes};
use crate::kit::*;

const HOUR_MS: i64 = 3_600_000;

fn stored_bytes(world: &World, sort: Object) -> usize {
    world.stored(sort).iter().map(|key| world.store.bucket.lock().get(key).unwrap().1.len()).sum()
}

async fn lag(tree: &Tree) -> f64 {
    tree.describe("query-0").await.unwrap().pack_lag_s
}

/// A tree with a partition for each compact node, and a pen in each.
async fn spread(world: &Arc<World>, settings: Settings, builders: usize) -> (Arc<Tree>, Vec<Pen>) {
    let cluster = Cluster::start(world, settings, [1, 1, builders]).await;
    wait(2.0).await;
    let (tree, mut pens) = (Tree::create(&cluster, "main", builders as u16).await, Vec::new());
    for partition in 0..builders {
        pens.push(pen_in(&tree, partition as u64).await);
    }
    (tree, pens)
}

/// Lengthens a path that changes partition with every batch, by 80 nodes a second. Returns the worst lag.
async fn zigzag(tree: &Tree, pens: &mut [Pen], seconds: usize) -> f64 {
    let mut worst = 0.0f64;
    for _ in 0..5 * seconds {
        let (tip, pause) = (pens[0].tip, tokio::time::sleep(std::time::Duration::from_millis(200)));
        pens.rotate_left(1);
        pens[0].tip = tip;
        pens[0].write(16).await;
        worst = worst.max(lag(tree).await);
        pause.await;
    }
    worst
}

#[test]
fn a_deep_path_reads_few_pages_and_few_blocks() {
    stories(0..2, |world| async move {
        let settings = Settings { stored_levels: [3, 6, 9, 12], ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        for _ in 0..30 {
            pen.write_alike(200, None, b"step").await;
            wait(0.5).await;
        }
        fall_silent(&cluster).await;
        // The path has 750 blocks.
        let requests = cold_path(&tree, pen.leaf()).await;
        let [levels, blocks] = [Object::Cells, Object::Data].map(|sort| reads_of(&requests, sort));
        assert!((4..100).contains(&levels) && blocks <= 64, "{levels} {blocks}");
    });
}

#[test]
fn a_query_does_not_wait_for_the_levels_and_their_lag_shows() {
    stories(0..4, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Cells));
        let leaf = Pen::start(&tree, 400).await.leaf();
        stuck.sprung().await;
        wait(20.0).await;
        assert_eq!(reads_of(&cold_path(&tree, leaf).await, Object::Cells), 0);
        assert!(lag(&tree).await > 20.0);

        stuck.release();
        fall_silent(&cluster).await;
        assert_served_by_levels(&tree, leaf).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn clocks_that_are_hours_apart_change_neither_the_building_nor_its_lag() {
    for sign in [-1, 1] {
        stories(0..2, |world| async move {
            let (tree, mut pens) = spread(&world, Settings::tiny(), 2).await;
            let cluster = &tree.cluster;
            for (name, hours) in [("ingest-0", 3), ("query-0", -5), ("compact-0", 9), ("compact-1", -2)] {
                cluster.restart_with_clock_error(name, sign * hours * HOUR_MS).await;
            }
            assert!(zigzag(&tree, &mut pens, 10).await < 8.0);
            fall_silent(cluster).await;
            assert_served_by_levels(&tree, pens[0].leaf()).await;

            let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Cells));
            pens[0].write(200).await;
            // A clock that jumps later counts no more than one that was wrong from the start.
            cluster.process("query-0").set_clock_error(sign * 20 * HOUR_MS);
            wait(20.0).await;
            assert!((18.0..23.0).contains(&lag(&tree).await));
            stuck.release();
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_dead_builders_files_are_collected_and_its_work_is_done_again() {
    stories(0..4, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 2]).await;
        let upload = world.store.trap_next(Mishap::SlowReply, |request| request.writes(Object::Cells));
        let leaf = Pen::start(&tree, 400).await.leaf();
        let orphan = upload.sprung().await;
        cluster.kill(&orphan.caller);

        wait_until_presumed_dead().await;
        fall_silent(&cluster).await;
        assert!(!exists(&world, &orphan.key));
        assert_no_garbage(&cluster, &[&tree]).await;
        assert_served_by_levels(&tree, leaf).await;
    });
}

#[test]
fn a_dead_builders_file_is_collected_even_if_it_is_damaged() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 2]).await;
        let upload = world.store.trap_next(Mishap::SlowReply, |request| request.writes(Object::Cells));
        Pen::start(&tree, 400).await;
        let orphan = upload.sprung().await;
        cluster.kill(&orphan.caller);
        wait(0.1).await;
        world.store.bucket.lock().damage(orphan.key.as_ref(), |bytes| bytes.fill(7));

        wait_until_presumed_dead().await;
        fall_silent(&cluster).await;
        assert!(!exists(&world, &orphan.key));
        assert_intact(&tree).await;
    });
}

#[test]
fn a_job_that_was_published_keeps_its_files_when_its_swap_ends_in_garbled_reads() {
    stories(0..4, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let upload = world.store.trap_next(Mishap::SlowReply, |request| request.writes(Object::Cells));
        let leaf = Pen::start(&tree, 400).await.leaf();
        upload.sprung().await;
        upload.release();
        let publish =
            world.store.trap_next(Mishap::LostReply, |request| request.writes(Object::RunsManifest));
        publish.sprung().await;
        // Just enough to make the manifest seem damaged to that swap.
        let reads = AtomicUsize::new(0);
        let garbling = world.store.trap_all(Mishap::CorruptRead, move |request| {
            request.is_from("compact-0")
                && request.reads(Object::RunsManifest)
                && reads.fetch_add(1, Relaxed) < 10
        });
        fall_silent(&cluster).await;
        assert_eq!(garbling.catches(), 10);
        assert_intact(&tree).await;
        assert_served_by_levels(&tree, leaf).await;
    });
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Dies,
    Freezes,
    Restarts,
}

#[test]
fn a_builder_that_dies_freezes_or_restarts_delays_only_its_share_and_briefly() {
    for fate in [Fate::Dies, Fate::Freezes, Fate::Restarts] {
        stories(0..2, |world| async move {
            let (tree, mut pens) = spread(&world, Settings::tiny(), 3).await;
            let cluster = &tree.cluster;
            let upload = world.store.trap_next(Mishap::SlowReply, |request| request.writes(Object::Cells));
            let strike = async {
                let Request { caller: victim, key: unpublished, .. } = upload.sprung().await;
                match fate {
                    Fate::Dies => cluster.kill(&victim),
                    Fate::Freezes => cluster.pause(&victim),
                    Fate::Restarts => cluster.restart(&victim).await,
                }
                upload.release();
                let requests = world.store.requests_during(wait(3.0)).await;
                // One that has restarted is a new member, and may take the lost job as well as any other.
                let is_another =
                    |request: &Request| request.caller != victim || matches!(fate, Fate::Restarts);
                assert!(requests.iter().any(|request| request.writes(Object::Cells) && is_another(request)));
                assert!(!exists(&world, unpublished), "{fate:?}: the lost job is still claimed");
                victim
            };
            let (worst, victim) = futures::join!(zigzag(&tree, &mut pens, 20), strike);
            assert!(worst < 10.0, "{fate:?}: the levels lagged {worst} s");
            cluster.resume(&victim);
            fall_silent(cluster).await;
            assert_no_garbage(cluster, &[&tree]).await;
            assert_served_by_levels(&tree, pens[0].leaf()).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn every_compact_node_builds_and_none_needs_to_reach_another() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = spread(&world, Settings::tiny(), 3).await;
        let builders = ["compact-0", "compact-1", "compact-2"];
        for (from, to) in builders.iter().flat_map(|from| builders.map(|to| (*from, to))) {
            if from != to {
                world.network.cut(from, to);
            }
        }
        let write = async { assert!(zigzag(&tree, &mut pens, 20).await < 10.0) };
        let requests = world.store.requests_during(write).await;
        let writers =
            requests.iter().filter(|request| request.writes(Object::Cells)).map(|request| &*request.caller);
        assert_eq!(writers.collect::<BTreeSet<_>>(), builders.into());
        fall_silent(&tree.cluster).await;
        assert_served_by_levels(&tree, pens[0].leaf()).await;
    });
}

#[test]
fn a_builder_whose_uploads_hang_holds_up_no_job_for_long() {
    stories(0..3, |world| async move {
        let cluster = Cluster::start(&world, Settings::tiny(), [1, 1, 3]).await;
        wait(2.0).await;
        let tree = Tree::create(&cluster, "main", 1).await;
        let first = std::sync::OnceLock::new();
        let hanging = world.store.trap_all(Mishap::SlowRequest, move |request| {
            request.writes(Object::Cells) && *first.get_or_init(|| request.caller.clone()) == request.caller
        });
        let mut pens = [Pen::open(&tree, "query-0").await];
        let worst = zigzag(&tree, &mut pens, 90).await;
        // The others wait 21 s for a window, and then 14 s for a merge that holds up the next.
        assert!(worst < 50.0, "the levels lagged {worst} s");
        while lag(&tree).await > 0.0 {
            assert!(world.now().as_secs() < 300, "the levels never catch up");
            wait(1.0).await;
        }
        hanging.release();
        assert_intact(&tree).await;
        assert_served_by_levels(&tree, pens[0].leaf()).await;
    });
}

#[test]
fn appends_go_on_however_long_building_is_stuck() {
    let ways: [fn(&Request) -> bool; 3] = [
        |request| request.writes(Object::Cells),
        |request| request.writes(Object::RunsManifest),
        |request| request.reads(Object::RunsManifest),
    ];
    for is_stuck in ways {
        stories(0..2, |world| async move {
            let settings = Settings { backlog_runs: 24, backlog_slots: 24, ..Settings::tiny() };
            let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
            let stuck = world.store.trap_all(Mishap::Error, is_stuck);
            let mut pen = Pen::start(&tree, 200).await;
            stuck.sprung().await;
            for _ in 0..100 {
                pen.attempt("ingest-0", 10).await.unwrap().expect("no append is refused");
                wait(0.5).await;
            }

            stuck.release();
            fall_silent(&cluster).await;
            assert_served_by_levels(&tree, pen.leaf()).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_backlog_of_archived_runs_drains_while_appends_go_on() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = spread(&world, Settings { backlog_runs: 24, ..Settings::tiny() }, 2).await;
        let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Cells));
        assert!(zigzag(&tree, &mut pens, 40).await > 35.0);
        let is_archiving = |key: &String| !world.inspect(key).contains("end: 0,");
        assert!(world.stored(Object::Manifest).iter().all(is_archiving));
        cold_path(&tree, pens[0].leaf()).await;

        stuck.release();

        let early = async {
            for _ in 0..10 {
                let leaf = tree.model.lock().deepest_saved().unwrap();
                tree.path("query-0", leaf).await.unwrap();
                wait(1.0).await;
            }
        };
        futures::join!(zigzag(&tree, &mut pens, 20), early);
        let worst = zigzag(&tree, &mut pens, 3).await;
        assert!(worst < 8.0, "the levels still lag {worst} s");
        fall_silent(&tree.cluster).await;
        assert_served_by_levels(&tree, pens[0].leaf()).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_builder_with_little_memory_gets_through_a_large_backlog() {
    stories(0..2, |world| async move {
        let settings = Settings { stored_levels: [1, 2, 3, 5], block_nodes: 2, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::RunsManifest));
        let mut pen = Pen::open(&tree, "query-0").await;
        for _ in 0..3 {
            pen.write_alike(1500, None, b"").await;
            wait(3.0).await;
        }
        cluster.kill("compact-0");
        stuck.release();
        cluster.settings.lock().memory_bytes = 20 << 10;
        cluster.restart("compact-0").await;
        *cluster.settings.lock() = Settings { stored_levels: [1, 2, 3, 5], ..Settings::tiny() };
        while lag(&tree).await > 0.0 {
            assert!(world.now().as_secs() < 900, "the levels never catch up");
            wait(10.0).await;
        }
        assert!(reads_of(&cold_path(&tree, pen.leaf()).await, Object::Cells) > 0);
        assert_intact(&tree).await;
    });
}

#[test]
fn thin_branches_do_not_each_copy_the_trunk_above_their_forks() {
    stories(0..2, |world| async move {
        let stored_levels = [3, 20, 21, 22];
        let (block_nodes, block_bytes) = (100, 1 << 20);
        let settings = Settings { block_nodes, block_bytes, stored_levels, ..Settings::tiny() };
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

        let (levels, runs) = (stored_bytes(&world, Object::Cells), stored_bytes(&world, Object::Data));
        assert!(levels > runs / 8 && levels < 2 * runs, "{levels} bytes of levels for {runs} of runs");
        // Bytes depend on the encoding, so the nodes are counted too: the trunk is copied, and not for each branch.
        let nodes = copied_nodes(&world);
        assert!((1500..2 * (1600 + 40 * 18)).contains(&nodes), "{nodes} nodes were copied");
        assert_intact(&tree).await;
    });
}

#[test]
fn lineages_from_one_hot_snapshot_share_its_trunk() {
    stories(0..2, |world| async move {
        let (tree, mut pens) = spread(&world, Settings::tiny(), 2).await;
        let snapshot = pens[0].write(1000).await;
        fall_silent(&tree.cluster).await;
        let (trunk, mut leaves) = (stored_bytes(&world, Object::Cells), Vec::<NodeId>::new());

        // Each batch holds a step of every lineage, and goes to the other partition.
        for _campaign in 0..3 {
            let mut tips = [snapshot; 10];
            for step in 0..30 {
                let pen = &mut pens[step % 2];
                for tip in &mut tips {
                    pen.tip = Some(*tip);
                    *tip = pen.number(1).start;
                }
                pen.send(tips[0]..tips[9] + 1).await;
            }
            leaves.extend(tips);
            wait(1.0).await;
        }
        fall_silent(&tree.cluster).await;
        // They have added as many nodes as the trunk has. A copy of it for each would be 30 times as much.
        let added = stored_bytes(&world, Object::Cells) - trunk;
        assert!(added > 0 && added < 3 * trunk, "{added} bytes were added to {trunk}");
        for leaf in leaves.into_iter().step_by(7) {
            assert_served_by_levels(&tree, leaf).await;
        }
        assert_intact(&tree).await;
    });
}

#[test]
fn a_path_that_stays_long_in_its_blocks_is_copied_once_and_its_branches_use_that_copy() {
    stories(0..2, |world| async move {
        let stored_levels = [3, 5, 9, 12];
        let table = Settings::for_memory(0).table;
        let settings = Settings { table, stored_levels, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let (mut pen, body) =
            (Pen::open(&tree, "query-0").await, || world.dice.roll(0..u128::MAX).to_le_bytes());
        for _ in 0..30 {
            pen.write_alike(200, None, &body()).await;
        }
        fall_silent(&cluster).await;
        let trunk = copied_nodes(&world);
        assert!((5000..=6000).contains(&trunk), "{trunk} nodes were copied");
        assert!(reads_of(&cold_path(&tree, pen.leaf()).await, Object::Cells) <= 64);

        let (tip, mut branch) = (pen.leaf(), Pen::open(&tree, "query-0").await);
        for fork in [1000, 2345, 4321] {
            branch.tip = Some(tip - fork);
            for _ in 0..40 {
                branch.write(1).await;
            }
            fall_silent(&cluster).await;
            assert_served_by_levels(&tree, branch.leaf()).await;
        }
        let copied = copied_nodes(&world);
        assert!(copied < trunk + 200, "{copied} nodes were copied");
        assert_intact(&tree).await;
    });
}

#[test]
fn large_events_cost_a_query_for_rare_kinds_no_reads() {
    stories(0..2, |world| async move {
        let settings = Settings { stored_levels: [3, 5, 8, 12], ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let (mut pen, mut reads) = (Pen::open(&tree, "query-0").await, Vec::new());
        for bytes in [4, 5000] {
            pen.tip = None;
            for _ in 0..20 {
                pen.write_alike(50, None, &vec![7; bytes]).await;
            }
            fall_silent(&cluster).await;
            cluster.restart("query-0").await;
            let mut query = PathQuery::default();
            query.filter.kinds = Some(["fault".to_owned()].into());
            let ask = async {
                drop(tree.narrowed_path("query-0", pen.leaf(), &query, Format::Arrow).await.unwrap())
            };
            let requests = world.store.requests_during(ask).await;
            reads.push(reads_of(&requests, Object::Cells) + reads_of(&requests, Object::Data));
        }
        // A page holds only a few of the large nodes, so a read for each would make hundreds.
        assert!(reads[1] < 100, "{reads:?} reads");
        assert_intact(&tree).await;
    });
}

#[test]
fn huge_events_are_not_copied_and_the_rest_of_their_path_is() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let huge: Vec<u8> = (0..100_000).map(|_| world.dice.roll(0..=255)).collect();
        let mut pen = Pen::start(&tree, 300).await;
        pen.write_alike(1, None, &huge).await;
        pen.write(300).await;
        fall_silent(&cluster).await;
        let uploads =
            world.store.history.lock().clone().into_iter().filter(|write| write.writes(Object::Cells));
        assert!(uploads.map(|write| write.uploaded_bytes).max().unwrap() < huge.len() as _);
        assert!(stored_bytes(&world, Object::Cells) < huge.len());
        assert_eq!(stored_nodes(&tree).len(), 600);
        let requests = cold_path(&tree, pen.leaf()).await;
        assert!(reads_of(&requests, Object::Cells) > 0 && reads_of(&requests, Object::Data) < 100);
        assert_intact(&tree).await;
    });
}

#[test]
fn a_path_is_copied_through_a_log_whose_merge_is_not_published() {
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
        assert!(!world.stored(Object::Cells).is_empty());

        held.release();
        assert_intact(&tree).await;
    });
}

#[test]
fn a_dropped_tree_leaves_no_level_even_if_a_builder_was_at_work() {
    let moments: [fn(&Request) -> bool; 2] =
        [|request| request.writes(Object::Cells), |request| request.writes(Object::RunsManifest)];
    for is_moment in moments {
        stories(0..4, |world| async move {
            let (tree, mut pens) = spread(&world, Settings::tiny(), 2).await;
            zigzag(&tree, &mut pens, 4).await;
            let write = world.store.trap_next(Mishap::SlowRequest, is_moment);
            pens[0].write(200).await;
            let builder = write.sprung().await.caller;
            tree.cluster.pause(&builder);
            tree.drop_tree().await;
            wait(20.0).await;
            write.release();
            tree.cluster.resume(&builder);
            wait(20.0).await;
            fall_silent(&tree.cluster).await;
            for sort in [Object::Cells, Object::RunsManifest] {
                assert_eq!(world.stored(sort), [""; 0]);
            }
        });
    }
}

/// The bytes of the levels' manifest for each file that it names, their requests for one more path, and the reads of a new and of an old one.
async fn costs_at_age(tree: &Tree, pen: &mut Pen, leaves: &mut Vec<NodeId>, paths: usize) -> [usize; 4] {
    const MEASURED: usize = 24;
    let (world, mut manifest_bytes) = (tree.world(), 0);
    while leaves.len() < paths {
        if leaves.len() <= paths - MEASURED {
            world.store.history.lock().clear();
        }
        pen.tip = None;
        leaves.push(pen.write_alike(200, None, b"").await);
        wait(0.5).await;
        manifest_bytes = manifest_bytes.max(stored_bytes(world, Object::RunsManifest));
    }
    let requests =
        world.store.history.lock().iter().filter(|request| request.key.as_ref().contains("/runs")).count();
    fall_silent(&tree.cluster).await;
    let mut reads = [0; 2];
    for (reads, leaves) in reads.iter_mut().zip([&leaves[paths - 8..], &leaves[..8]]) {
        for &leaf in leaves {
            let requests = cold_path(tree, leaf).await;
            assert!(reads_of(&requests, Object::Cells) > 0);
            *reads += reads_of(&requests, Object::Cells);
        }
    }
    [manifest_bytes / manifest(tree).files().count(), requests / MEASURED, reads[0] / 8, reads[1] / 8]
}

/// The tables are so small that their files go into lists, as a month's do in production.
#[test]
fn what_the_levels_cost_grows_only_with_the_logarithm_of_a_trees_age() {
    stories(0..1, |world| async move {
        let table = TableSettings {
            page_rows: 16,
            file_rows: 64,
            list_entries: 32,
            root_segments: 4,
            ..Settings::tiny().table
        };
        let settings =
            Settings { table, file_bytes: 64 << 10, stored_levels: [3, 5, 7, 9], ..Settings::tiny() };
        let (_, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let (mut pen, mut leaves) = (Pen::open(&tree, "query-0").await, Vec::new());
        let young = costs_at_age(&tree, &mut pen, &mut leaves, 50).await;
        let old = costs_at_age(&tree, &mut pen, &mut leaves, 800).await;
        println!("{young:?} at first, and {old:?} at 16 times the age");
        assert!(young.iter().zip(old).all(|(young, old)| old <= 3 * young), "{young:?} have become {old:?}");
        // A known issue: the manifest names every file of every run.
        assert!(old[0] < 80, "{old:?}");
    });
}

fn assert_no_hole_after_garbled_reads(spell: std::time::Duration) {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let garbling = world.store.trap_all(Mishap::CorruptRead, |request| {
            let is_in_a_block = request.range.as_ref().is_some_and(|range| range.start > 0);
            request.caller.starts_with("compact") && request.reads(Object::Data) && is_in_a_block
        });
        let (mut pen, garble) = (Pen::open(&tree, "query-0").await, async {
            garbling.sprung().await;
            tokio::time::sleep(spell).await;
            garbling.release();
        });
        let (leaf, ()) = tokio::join!(biased; pen.write(600), garble);
        fall_silent(&cluster).await;
        assert_eq!(cluster.verify("main").await.unwrap().level_problems, [""; 0]);
        assert_served_by_levels(&tree, leaf).await;
    });
}

#[test]
fn a_spell_of_garbled_reads_leaves_no_hole_in_the_levels() {
    assert_no_hole_after_garbled_reads(Settings::tiny().damage_patience * 4 / 5);
}

#[test]
fn garbled_reads_that_outlast_a_builders_patience_leave_no_hole_in_the_levels() {
    assert_no_hole_after_garbled_reads(Settings::tiny().damage_patience * 6);
}

/// Takes an object out of the store, and returns what puts it back.
fn take_away(world: &Arc<World>, key: String) -> impl FnOnce() {
    let (world, (_, bytes)) = (world.clone(), world.store.bucket.lock().get(&key).unwrap());
    world.store.bucket.lock().delete(&key);
    move || {
        drop(world.store.bucket.lock().put(&key.into(), bytes, &Default::default(), world.unix_ms()).unwrap())
    }
}

/// A tree whose one path lies in runs that are merged no more, and for which nothing has been built.
async fn unbuilt_trunk(world: &Arc<World>) -> (Arc<Tree>, Pen) {
    let (cluster, tree) =
        scene_with(world, [1, 1, 1], Settings { full_run_bytes: 1, ..Settings::tiny() }).await;
    let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::RunsManifest));
    let mut pen = Pen::open(&tree, "query-0").await;
    for _ in 0..3 {
        pen.write_alike(200, None, b"step").await;
        wait(2.0).await;
    }
    wait(5.0).await;
    cluster.kill("compact-0");
    stuck.release();
    (tree, pen)
}

#[test]
fn the_levels_go_on_without_any_one_file_and_gain_its_nodes_when_it_comes_back() {
    stories(0..16, |world| async move {
        let (tree, pen) = unbuilt_trunk(&world).await;
        let is_runs = |key: &String| world.inspect(key).contains(" entries (");
        let files = Vec::from_iter(world.stored(Object::Data).into_iter().filter(is_runs));
        let put_back = take_away(&world, world.dice.pick(&files));
        tree.cluster.restart("compact-0").await;
        wait(10.0).await;

        let mut other = Pen::open(&tree, "query-0").await;
        other.write_alike(400, None, b"step").await;
        wait(10.0).await;
        assert!(reads_of(&cold_path(&tree, other.leaf()).await, Object::Cells) > 0);
        // What is put off outlives the node that has put it off.
        tree.cluster.restart("compact-0").await;
        wait(5.0).await;
        put_back();
        fall_silent(&tree.cluster).await;
        assert_eq!(lag(&tree).await, 0.0);
        assert_verified(&tree).await;
        assert_served_by_levels(&tree, pen.leaf()).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn merges_go_on_after_a_restart_beside_damage_that_stays() {
    stories(0..4, |world| async move {
        let (tree, _) = unbuilt_trunk(&world).await;
        let is_runs = |key: &String| world.inspect(key).contains(" entries (");
        let files = Vec::from_iter(world.stored(Object::Data).into_iter().filter(is_runs));
        world.store.bucket.lock().damage(&world.dice.pick(&files), |bytes| bytes.fill(0));
        tree.cluster.restart("compact-0").await;
        wait(30.0).await;
        let manifest = || crate::cell_jobs::manifest(&tree);
        assert!(manifest().left_out.0.iter().any(|slots| !slots.is_empty()), "nothing is put off");

        // The new life has not seen the damage, and doubts it for longer than the story lasts.
        tree.cluster.settings.lock().damage_patience = Settings::for_memory(0).damage_patience;
        tree.cluster.restart("compact-0").await;
        let merged =
            || manifest().runs.iter().filter(|run| run.tier > 0).map(|run| run.appended).sum::<u64>();
        let (before, mut other) = (merged(), Pen::open(&tree, "query-0").await);
        for _ in 0..30 {
            other.write_alike(20, None, b"step").await;
            wait(2.0).await;
        }
        assert!(merged() >= before + 300, "of 600 new nodes, merged runs went from {before} to {}", merged());
        tree.path("query-0", other.leaf()).await.unwrap();
    });
}

#[test]
fn branches_of_a_trunk_that_is_unreadable_for_long_keep_the_levels_manifest_small() {
    stories(0..2, |world| async move {
        let (tree, pen) = unbuilt_trunk(&world).await;
        let old: BTreeSet<_> = world
            .stored(Object::Data)
            .into_iter()
            .filter(|key| world.inspect(key).contains(" entries ("))
            .collect();
        let garbling = world.store.trap_all(Mishap::CorruptRead, move |request| {
            let is_in_a_block = request.range.as_ref().is_some_and(|range| range.start > 0);
            request.is_from("compact-0")
                && !request.is_write()
                && is_in_a_block
                && old.contains(request.key.as_ref())
        });
        tree.cluster.restart("compact-0").await;
        let mut branch = Pen::open(&tree, "query-0").await;
        for fork in 0..150 {
            branch.tip = Some(pen.leaf() - fork);
            branch.write_alike(150, None, b"step").await;
            wait(1.0).await;
        }
        branch.write_alike(600, None, b"step").await;
        wait(10.0).await;
        let manifest = world.inspect(&world.stored(Object::RunsManifest)[0]);
        assert!(manifest.matches("holder").count() < 40, "{manifest}");
        assert!(manifest.matches("CellRun {").count() < 40, "{manifest}");
        assert!(lag(&tree).await > 100.0, "{manifest}");
        assert!(reads_of(&cold_path(&tree, branch.leaf()).await, Object::Cells) > 0);
        garbling.release();
        assert_intact(&tree).await;
    });
}

#[test]
fn tries_of_what_is_put_off_do_not_keep_new_nodes_from_their_runs() {
    story(|world| async move {
        let (tree, pen) = unbuilt_trunk(&world).await;
        let is_runs = |key: &String| world.inspect(key).contains(" entries (");
        let old = BTreeSet::from_iter(world.stored(Object::Data).into_iter().filter(is_runs));
        world.store.trap_all(Mishap::CorruptRead, move |request| {
            let is_in_a_block = request.range.as_ref().is_some_and(|range| range.start > 0);
            request.is_from("compact-0") && is_in_a_block && old.contains(request.key.as_ref())
        });
        tree.cluster.restart("compact-0").await;
        let mut branch = Pen::open(&tree, "query-0").await;
        for fork in 0..40 {
            branch.tip = Some(pen.leaf() - fork);
            branch.write_alike(150, None, b"step").await;
            wait(1.0).await;
        }
        for _ in 0..10 {
            branch.tip = None;
            branch.write_alike(600, None, b"step").await;
            wait(8.0).await;
            assert!(reads_of(&cold_path(&tree, branch.leaf()).await, Object::Cells) > 0);
        }
    });
}

/// The levels are begun on a tree that lacks all of its first 600 runs, and then a sound path is written.
async fn beside_many_missing_runs(world: &Arc<World>) -> (Arc<Tree>, [NodeId; 2], Vec<impl FnOnce()>) {
    let (_, tree) = scene_with(world, [1, 1, 1], Settings { full_run_bytes: 1, ..Settings::tiny() }).await;
    let stuck = world.store.trap_all(Mishap::Error, |request| request.writes(Object::RunsManifest));
    let (mut old, mut new) = (Pen::open(&tree, "query-0").await, Pen::open(&tree, "query-0").await);
    for _ in 0..600 {
        old.write_alike(8, None, b"step").await;
        wait(1.0).await;
    }
    let runs = world.stored(Object::Data).into_iter().filter(|key| world.inspect(key).contains(" entries ("));
    let runs = Vec::from_iter(runs);
    new.write_alike(1, None, b"step").await;
    wait(5.0).await;
    let put_back = Vec::from_iter(runs.into_iter().map(|key| take_away(world, key)));
    stuck.release();
    tree.cluster.restart("compact-0").await;
    wait(120.0).await;
    new.write_alike(400, None, b"step").await;
    wait(60.0).await;
    (tree, [old.leaf(), new.leaf()], put_back)
}

#[test]
fn the_levels_go_on_however_much_is_put_off() {
    stories(0..1, |world| async move {
        let (tree, [_, sound], _) = beside_many_missing_runs(&world).await;
        assert!(reads_of(&cold_path(&tree, sound).await, Object::Cells) > 0, "the sound path is in no run");
    });
}

#[test]
fn levels_that_have_put_off_hundreds_of_files_take_them_in_when_they_come_back() {
    stories(0..1, |world| async move {
        let (tree, leaves, put_back) = beside_many_missing_runs(&world).await;
        assert_eq!(manifest(&tree).left_out.0[0].len(), 1);
        put_back.into_iter().for_each(|put_back| put_back());
        assert_intact(&tree).await;
        for leaf in leaves {
            assert_served_by_levels(&tree, leaf).await;
        }
    });
}

#[test]
fn runs_that_are_missing_while_they_are_merged_leave_no_hole_in_the_levels() {
    story(|world| async move {
        let (tree, pen) = unbuilt_trunk(&world).await;
        let reads = hold(&world, "compact-0", |request| request.reads(Object::Cells));
        let runs = RunSettings { window_bytes: 1024, ..Settings::tiny().runs };
        tree.cluster.settings.lock().runs = runs;
        tree.cluster.restart("compact-0").await;
        let mut pen = pen;
        while world.stored(Object::RunsManifest).is_empty() || manifest(&tree).merges.is_empty() {
            pen.write_slowly(1).await;
        }
        let files = manifest(&tree).files().map(|file| key_of(&tree, file.number)).collect::<Vec<_>>();
        let put_back = Vec::from_iter(files.into_iter().map(|key| take_away(&world, key)));
        reads.release();
        wait(10.0).await;
        put_back.into_iter().for_each(|put_back| put_back());
        assert_intact(&tree).await;
        assert_sorted(&tree, pen.leaf());
        assert_served_by_levels(&tree, pen.leaf()).await;
    });
}

#[test]
fn rows_whose_blocks_were_unreadable_are_made_once_those_are_back() {
    story(|world| async move {
        let (tree, mut pen) = unbuilt_trunk(&world).await;
        let is_runs = |key: &String| world.inspect(key).contains(" entries (");
        let old = BTreeSet::from_iter(world.stored(Object::Data).into_iter().filter(is_runs));
        let garbling = world.store.trap_all(Mishap::CorruptRead, move |request| {
            let is_in_a_block = request.range.as_ref().is_some_and(|range| range.start > 0);
            request.is_from("compact-0") && is_in_a_block && old.contains(request.key.as_ref())
        });
        tree.cluster.restart("compact-0").await;
        pen.write_slowly(100).await;
        // No later row makes those of this path on its way.
        pen.tip = None;
        pen.write_slowly(100).await;
        assert!(!manifest(&tree).put_off.tops.is_empty());
        garbling.release();
        assert_intact(&tree).await;
    });
}

#[test]
fn verify_ends_although_the_levels_have_taken_slots_that_a_restore_has_lost() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 10).await;
        fall_silent(&cluster).await;
        let mut copy = world.store.bucket.lock().clone();
        pen.write(10).await;
        fall_silent(&cluster).await;
        cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));

        let key = world.stored(Object::RunsManifest).remove(0);
        let (_, later) = world.store.bucket.lock().get(&key).unwrap();
        copy.damage(&key, |bytes| *bytes = later.to_vec());
        *world.store.bucket.lock() = copy;
        let found = cluster.verify("main").await.unwrap();
        assert_eq!((found.nodes, found.problems), (10, vec![]));
        // The later manifest names a run that the copy lacks.
        let lost = key_of(&tree, manifest(&tree).runs[1].id());
        assert!(
            matches!(&found.level_problems[..], [only] if only.contains(&lost)),
            "{:?}",
            found.level_problems
        );
    });
}
