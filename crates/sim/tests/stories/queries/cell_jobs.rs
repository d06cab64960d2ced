//! Making the levels that are sorted by cell: labels, windows and merges. These stories read the stored runs themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_engine::{RunSettings, Settings};
use rootline_engine_base::format::cell_runs::{RunsManifest, Work};
use rootline_engine_base::format::descriptor::Descriptor;
use rootline_engine_base::format::names::Folder;
use rootline_engine_base::format::record::Record;
use rootline_engine_base::skiptree::Levels;
use rootline_engine_cells::format::{Index, Page};
use rootline_engine_cells::label::Cell;
use rootline_protocol::NodeId;
use rootline_sim::layout::{Object, partition_at};
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Request, SlowKeys, Verb, World};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

fn record<T: Record>(world: &World, key: &str) -> T {
    T::decode(&world.store.bucket.lock().get(key).unwrap().1).unwrap()
}

fn descriptor(tree: &Tree) -> Descriptor {
    record(tree.world(), &format!("catalog/{}", tree.name))
}

pub fn folder(tree: &Tree) -> Folder {
    Folder::Runs(descriptor(tree).current.id)
}

pub fn key_of(tree: &Tree, file: u64) -> String {
    folder(tree).data(file).path().to_string()
}

pub fn manifest(tree: &Tree) -> RunsManifest {
    record(tree.world(), folder(tree).manifest().as_ref())
}

/// Says whether an upload's file is stored, or else was in the manifest at some time from now on. A merge may have replaced it.
pub fn watch_publishing(tree: &Arc<Tree>) -> impl Fn(&Request) -> bool + use<> {
    let (tree, named) = (tree.clone(), Arc::new(Mutex::new(BTreeSet::new())));
    let (watched, noted) = (Arc::downgrade(&tree), named.clone());
    // It catches nothing, and sees each manifest that is about to be replaced.
    tree.world().store.trap_all(Mishap::Error, move |request| {
        if let Some(tree) =
            watched.upgrade().filter(|_| request.verb == Verb::Swap && request.writes(Object::RunsManifest))
        {
            let manifest = manifest(&tree);
            let of_spine = manifest.spine.segments().map(|file| file.name);
            let files = manifest.files().map(|file| file.number).chain(of_spine);
            noted.lock().extend(files.map(|file| key_of(&tree, file)));
        }
        false
    });
    move |upload| exists(tree.world(), &upload.key) || named.lock().contains(upload.key.as_ref())
}

/// The cell and the parent of each node in the runs. None may be there twice.
pub fn stored_nodes(tree: &Tree) -> BTreeMap<NodeId, (Cell, Option<NodeId>)> {
    let (mut nodes, folder) = (BTreeMap::new(), folder(tree));
    for file in manifest(tree).runs.iter().flat_map(|run| &run.files) {
        let bytes = tree.world().store.bucket.lock().get(folder.data(file.number).path().as_ref()).unwrap().1;
        for fence in Index::decode(&file.index_at.within(&bytes, 0).unwrap()).unwrap().pages {
            let outline =
                Page::open_whole(&fence, &fence.whole().within(&bytes, 0).unwrap()).unwrap().outline;
            for fragment in &outline.fragments {
                assert!(file.cells.contains(&fragment.cell.0));
                let ids = &outline.ids[fragment.nodes.clone()];
                for (&id, parent) in
                    ids.iter().zip([fragment.parent].into_iter().chain(ids.iter().copied().map(Some)))
                {
                    assert_eq!(nodes.insert(id, (fragment.cell, parent)), None, "{id} is stored twice");
                }
            }
        }
    }
    nodes
}

/// The runs have the whole path, and each of its nodes is in the cell that follows from its parent's.
pub fn assert_sorted(tree: &Tree, leaf: NodeId) {
    let (nodes, levels) = (stored_nodes(tree), Levels { salt: descriptor(tree).salt });
    let top_level = tree.cluster.settings.lock().stored_levels[2];
    let get = |id| *nodes.get(&id).unwrap_or_else(|| panic!("no run has {id}"));
    let mut id = leaf;
    while let (cell, Some(parent)) = get(id) {
        assert_eq!(cell, if levels.of(parent) >= top_level { Cell::under(parent) } else { get(parent).0 });
        id = parent;
    }
}

async fn lag(tree: &Tree) -> f64 {
    tree.describe("query-0").await.unwrap().pack_lag_s
}

/// A tree of two partitions, and a pen in each.
pub async fn spread(world: &Arc<World>, settings: Settings, nodes: [usize; 3]) -> (Arc<Tree>, [Pen; 2]) {
    let cluster = Cluster::start(world, settings, nodes).await;
    wait(2.0).await;
    let tree = Tree::create(&cluster, "main", 2).await;
    let pens = [pen_in(&tree, 0).await, pen_in(&tree, 1).await];
    (tree, pens)
}

/// Lengthens a path that changes partition with every batch, and returns the worst lag.
pub async fn zigzag(tree: &Tree, pens: &mut [Pen; 2], batches: usize) -> f64 {
    let mut worst = 0.0f64;
    for _ in 0..batches {
        pens.swap(0, 1);
        pens[0].tip = pens[1].tip;
        pens[0].write(16).await;
        worst = worst.max(lag(tree).await);
        wait(0.1).await;
    }
    worst
}

#[test]
fn a_path_ends_up_whole_in_merged_runs_and_no_spans_are_built() {
    stories(0..4, |world| async move {
        let (tree, mut pens) = spread(&world, Settings::tiny(), [2, 1, 2]).await;
        assert!(zigzag(&tree, &mut pens, 80).await < 8.0);
        fall_silent(&tree.cluster).await;
        assert_sorted(&tree, pens[0].leaf());
        let tiers = manifest(&tree).runs.iter().map(|run| run.tier).counts();
        assert!(tiers.keys().max() >= Some(&2) && tiers.values().all(|&runs| runs <= 6), "{tiers:?}");
        assert!(world.store.bucket.lock().keys().all(|key| !key.contains("/levels/")));
        assert_intact(&tree).await;
    });
}

#[test]
fn the_last_windows_of_a_tree_at_rest_are_merged_before_its_lag_ends_unless_they_are_small() {
    for (merge_bytes, are_merged) in [(4 << 10, true), (1 << 30, false)] {
        stories(0..3, |world| async move {
            let runs =
                RunSettings { fan_in: 1000, least_window_bytes: 1, merge_bytes, ..Settings::tiny().runs };
            let (tree, mut pens) = spread(&world, Settings { runs, ..Settings::tiny() }, [2, 1, 2]).await;
            zigzag(&tree, &mut pens, 80).await;
            while lag(&tree).await > 0.0 {
                wait(0.01).await;
            }
            let windows = manifest(&tree).runs.into_iter().filter(|run| run.tier == 0).collect_vec();
            let bytes = windows.iter().map(|run| run.bytes()).sum::<u64>();
            assert_eq!(windows.len() <= 1 || bytes <= 4 << 10, are_merged, "{windows:?}");
            assert_sorted(&tree, pens[0].leaf());
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn appends_go_on_while_the_jobs_are_stuck_and_the_backlog_makes_more_windows_on_more_nodes() {
    let ways: [fn(&Request) -> bool; 3] = [
        |request| request.writes(Object::Cells),
        |request| request.writes(Object::RunsManifest),
        |request| request.reads(Object::RunsManifest) && !request.is_from("query-0"),
    ];
    for is_stuck in ways {
        stories(0..2, |world| async move {
            let runs = RunSettings { window_bytes: 4096, ..Settings::tiny().runs };
            let settings = Settings { backlog_runs: 24, backlog_slots: 24, runs, ..Settings::tiny() };
            let (cluster, tree) = scene_with(&world, [1, 1, 3], settings).await;
            let stuck = world.store.trap_all(Mishap::Error, is_stuck);
            let mut pen = Pen::start(&tree, 20).await;
            for _ in 0..100 {
                pen.attempt("ingest-0", 10).await.unwrap().expect("no append is refused");
                wait(0.5).await;
            }
            assert!(lag(&tree).await > 45.0);

            // Otherwise one node would be done before the others have tried again.
            world.store.faults.lock().slow_keys =
                Some(SlowKeys { one_in: 1, salt: 0, delay: Duration::from_millis(100) });
            stuck.release();
            let mut windows = BTreeSet::new();
            let watch = async {
                while lag(&tree).await > 0.0 {
                    let claims = world
                        .stored(Object::RunsManifest)
                        .into_iter()
                        .flat_map(|_| manifest(&tree).jobs.claims);
                    windows.extend(
                        claims.filter(|claim| matches!(claim.work, Work::Window(_))).map(|claim| claim.job),
                    );
                    wait(0.01).await;
                }
            };
            let requests = world.store.requests_during(watch).await;
            let writers =
                requests.iter().filter(|request| request.writes(Object::Cells)).map(|write| &write.caller);
            assert!(windows.len() >= 4 && writers.unique().count() >= 2, "{windows:?}");
            world.store.faults.lock().slow_keys = None;
            fall_silent(&cluster).await;
            assert_sorted(&tree, pen.leaf());
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_run_that_a_merge_finds_lost_or_damaged_is_made_again() {
    for is_lost in [true, false] {
        stories(0..3, |world| async move {
            let (tree, mut pens) = spread(&world, Settings::tiny(), [1, 1, 2]).await;
            zigzag(&tree, &mut pens, 12).await;
            // The last windows may be merged at rest, and the next merge must meet one.
            let victim = loop {
                while lag(&tree).await > 0.0 {
                    wait(0.1).await;
                }
                match manifest(&tree).runs.into_iter().find(|run| run.tier == 0) {
                    Some(mut window) => break window.files.remove(0),
                    None => zigzag(&tree, &mut pens, 1).await,
                };
            };
            let key = folder(&tree).data(victim.number).path();
            let mut bytes = world.store.bucket.lock().get(key.as_ref()).unwrap().1.to_vec();
            world.lose(key.as_ref());
            if !is_lost {
                bytes[3] ^= 1;
                world
                    .store
                    .bucket
                    .lock()
                    .put(&key, bytes.into(), &Default::default(), world.unix_ms())
                    .unwrap();
            }
            zigzag(&tree, &mut pens, 60).await;
            fall_silent(&tree.cluster).await;
            assert!(manifest(&tree).files().all(|file| file.number != victim.number));
            assert_sorted(&tree, pens[0].leaf());
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn jobs_outlive_their_nodes_and_a_lost_manifest() {
    stories(0..4, |world| async move {
        let (tree, mut pens) = spread(&world, Settings::tiny(), [1, 1, 2]).await;
        for round in 0..4 {
            let held = hold(&world, "compact-0", |request| request.writes(Object::Cells));
            zigzag(&tree, &mut pens, 15).await;
            tree.cluster.restart("compact-0").await;
            held.release();
            if round == 2 {
                world.lose(folder(&tree).manifest().as_ref());
            }
        }
        zigzag(&tree, &mut pens, 5).await;
        fall_silent(&tree.cluster).await;
        assert_sorted(&tree, pens[0].leaf());
        assert_intact(&tree).await;
    });
}

/// The stored bytes say nothing of the memory that these nodes take.
#[test]
fn a_window_takes_only_the_slots_that_fit_its_memory() {
    stories(0..2, |world| async move {
        let runs = RunSettings { fan_in: 1000, ..Settings::tiny().runs };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings { runs, ..Settings::tiny() }).await;
        cluster.kill("compact-0");
        let mut pen = Pen::open(&tree, "query-0").await;
        for _ in 0..60 {
            pen.write_alike(4, None, &[b'a'; 4000]).await;
            wait(0.1).await;
        }
        let usual = std::mem::replace(&mut cluster.settings.lock().memory_bytes, 400 << 10);
        cluster.restart("compact-0").await;
        cluster.settings.lock().memory_bytes = usual;
        fall_silent(&cluster).await;
        let largest = manifest(&tree).runs.iter().map(|run| run.appended).max();
        assert!(largest <= Some(20), "{largest:?} nodes of 4 KB");
        assert_sorted(&tree, pen.leaf());
    });
}

#[test]
fn many_light_trees_make_no_more_windows_than_a_few() {
    stories(0..1, |world| async move {
        let runs = RunSettings {
            least_window_bytes: 1 << 20,
            window_bytes: 1 << 20,
            ..Settings::for_memory(0).runs
        };
        let cluster = Cluster::start(&world, Settings { runs, ..Settings::tiny() }, [1, 1, 1]).await;
        wait(2.0).await;
        let mut pens = Vec::new();
        for number in 0..20 {
            pens.push(
                Pen::start(&Tree::create(&cluster, format!("light-{number}").leak(), 1).await, 200).await,
            );
        }
        let write = async {
            for _ in 0..30 {
                futures::join!(futures::future::join_all(pens.iter_mut().map(|pen| pen.write(1))), wait(1.0));
            }
        };
        let requests = world.store.requests_during(write).await;
        let files = requests.iter().filter(|request| request.writes(Object::Cells)).count();
        assert!((20..120).contains(&files), "{files} files for 600 appends");
        wait(30.0).await;
        fall_silent(&cluster).await;
        pens.iter().for_each(|pen| assert_sorted(&pen.tree, pen.leaf()));
    });
}

#[test]
fn a_tree_gets_no_window_until_it_has_a_few_nodes_and_then_misses_none() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 7).await;
        fall_silent(&cluster).await;
        assert_eq!((world.stored(Object::Cells), lag(&tree).await), (vec![], 0.0));
        let first = pen.tip.take().unwrap();
        pen.write(1).await;
        fall_silent(&cluster).await;
        assert_sorted(&tree, first);
    });
}

#[test]
fn the_status_of_a_tree_shows_every_file_of_its_levels_and_who_builds_them() {
    stories(0..2, |world| async move {
        // So its last windows are too small to be merged at rest.
        let runs = RunSettings { merge_bytes: 1 << 20, ..Settings::tiny().runs };
        let (tree, mut pens) = spread(&world, Settings { runs, ..Settings::tiny() }, [1, 1, 1]).await;
        zigzag(&tree, &mut pens, 60).await;
        fall_silent(&tree.cluster).await;
        let status =
            async || tree.cluster.call("query-0", |node| async move { node.tree_status("main").await }).await;
        let (levels, stored) = (status().await.unwrap().levels, world.stored(Object::Cells));
        assert_eq!(levels.iter().map(|level| level.files).sum::<u64>(), stored.len() as u64);
        assert_eq!(levels.iter().map(|level| level.bytes).sum::<u64>(), manifest(&tree).bytes());
        assert!(levels.len() >= 3 && levels.iter().all(|level| level.spans > 0), "{levels:?}");

        let upload = hold(&world, "compact-0", |request| request.writes(Object::Cells));
        pens[0].write(10).await;
        upload.sprung().await;
        assert_eq!(status().await.unwrap().levels[0].builders.len(), 1);
    });
}

/// The cell of a promoted lineage does not follow from its towers, so a new owner must find it in the stored labels.
#[test]
fn a_fork_from_an_old_node_is_left_out_and_what_goes_on_from_it_keeps_a_cell_of_its_own() {
    stories(0..3, |world| async move {
        let settings = Settings { stored_levels: [2, 4, 30, 31], ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let trunk = Pen::start(&tree, 40).await;
        wait(20.0).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        pen.tip = trunk.tip;
        let top = pen.write_alike(4, None, b"fork").await;
        let mut pen = Pen { tip: pen.tip, ..Pen::open(&tree, "query-0").await };
        for _ in 0..3 {
            pen.write_alike(2, None, b"on").await;
            pen.write_alike(2, None, b"on").await;
            wait(1.0).await;
            cluster.restart("ingest-0").await;
        }
        fall_silent(&cluster).await;
        let nodes = stored_nodes(&tree);
        assert!(nodes.contains_key(&trunk.leaf()) && !nodes.contains_key(&top));
        let cells = nodes.range(pen.stream..=pen.leaf()).map(|(_, (cell, _))| *cell).collect_vec();
        assert_eq!(cells, [Cell::under(top); 12]);
        assert_intact(&tree).await;
    });
}

/// Their ids may be given out again.
#[test]
fn no_run_keeps_a_node_that_a_recovery_has_given_up() {
    stories(0..3, |world| async move {
        let (tree, [mut lost, mut orphan]) = spread(&world, Settings::tiny(), [1, 1, 1]).await;
        let kept = orphan.write(10).await;
        fall_silent(&tree.cluster).await;
        let unmerged = world.store.trap_all(Mishap::Error, |request| {
            request.writes(Object::Data) && partition_at(request.key.as_ref()) == Some(0)
        });
        orphan.tip = Some(lost.write(10).await);
        let slot = slot_of(&world, 0);
        orphan.write(10).await;
        while !stored_nodes(&tree).contains_key(&orphan.leaf()) {
            wait(0.5).await;
        }

        tree.cluster.kill_all();
        wait(1.0).await;
        unmerged.release();
        world.lose(&slot);
        assert!(!tree.cluster.recover("main").await.unwrap().given_up.is_empty());
        assert_eq!(world.stored(Object::RunsManifest), [""; 0]);
        tree.cluster.restart_all().await;
        fall_silent(&tree.cluster).await;
        assert_eq!(stored_nodes(&tree).into_keys().collect_vec(), Vec::from_iter(kept - 9..=kept));
    });
}
