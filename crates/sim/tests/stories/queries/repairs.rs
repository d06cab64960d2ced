//! The levels are derived data: missing or damaged, they cost time and never an answer, and can be repaired.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootline_engine::{Settings, TableSettings};
use rootline_protocol::NodeId;
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_verified, fall_silent, read_back};
use rootline_sim::world::{Mishap, Request, World};

use crate::cell_jobs::{key_of, manifest, watch_publishing};
use crate::kit::*;

const SORTS: [Object; 2] = [Object::Cells, Object::RunsManifest];

fn size(world: &World, key: &str) -> usize {
    world.store.bucket.lock().get(key).unwrap().1.len()
}

pub fn spoil(world: &World, key: &str, is_lost: bool) {
    let mut bucket = world.store.bucket.lock();
    if is_lost { bucket.delete(key) } else { bucket.damage(key, |bytes| *bytes.last_mut().unwrap() ^= 1) }
}

/// The files of a sort that a cold path needs.
async fn in_use(tree: &Tree, leaf: NodeId, sort: Object) -> Vec<String> {
    let reads = cold_path(tree, leaf).await.into_iter().filter(|request| request.reads(sort));
    reads.map(|request| request.key.to_string()).collect()
}

/// Its first runs are merged, so their rows are due. No later merge makes any of those again.
async fn merged_trunk(world: &Arc<World>) -> (Arc<Tree>, Pen) {
    // The spine's files are then all small, and so soon merged.
    let settings = Settings { table: Settings::for_memory(0).table, ..Settings::tiny() };
    let (tree, mut pen) = built_trunk(world, settings).await;
    while manifest(&tree).runs[0].tier == 0 {
        pen.write_slowly(1).await;
    }
    fall_silent(&tree.cluster).await;
    tree.cluster.settings.lock().runs.fan_in = 1000;
    tree.cluster.restart("compact-0").await;
    fall_silent(&tree.cluster).await;
    (tree, pen)
}

/// The newest, which is merged soonest.
fn file_of_spine(tree: &Tree) -> String {
    key_of(tree, manifest(tree).spine.segments().map(|segment| segment.name).max().expect("there are rows"))
}

/// `verify` names the damage and writes nothing, and `--repair` mends it.
pub async fn assert_found_and_repaired(tree: &Tree, name: &str) {
    let (cluster, names_it) =
        (&tree.cluster, |found: &[String]| found.iter().any(|line| line.contains(name)));
    let look = async {
        let found = cluster.verify("main").await.unwrap();
        assert!(found.problems.is_empty() && found.repairs.is_empty(), "{found:?}");
        assert!(names_it(&found.level_problems), "{name}: {found:?}");
    };
    let requests = tree.world().store.requests_during(look).await;
    assert!(!requests.iter().any(|request| request.is_from("verify") && request.is_write()));

    let found = cluster.repair("main").await.unwrap();
    assert!(found.problems.is_empty() && found.level_problems.is_empty(), "{found:?}");
    assert!(names_it(&found.repairs) && !found.waits_for_cluster, "{name}: {found:?}");
}

#[test]
fn a_flipped_bit_anywhere_in_the_levels_changes_no_path() {
    stories(0..2, |world| async move {
        let (tree, pen) = built_trunk(&world, Settings::tiny()).await;
        assert_served_by_levels(&tree, pen.leaf()).await;
        tree.cluster.kill("compact-0");
        for key in SORTS.map(|sort| world.stored(sort)).concat() {
            for at in (0..size(&world, &key)).step_by(size(&world, &key) / 5) {
                let flip = || world.store.bucket.lock().damage(&key, |bytes| bytes[at] ^= 4);
                flip();
                cold_path(&tree, pen.leaf()).await;
                flip();
            }
        }
    });
}

#[test]
fn no_query_waits_for_a_manifest_of_the_levels_that_was_just_found_damaged() {
    stories(0..4, |world| async move {
        let (tree, pen) = built_trunk(&world, Settings::tiny()).await;
        let key = &world.stored(Object::RunsManifest)[0];
        spoil(&world, key, false);
        cold_path(&tree, pen.leaf()).await;
        tree.describe("query-0").await.unwrap();

        let stall = world.store.trap_all(Mishap::SlowRequest, |request| request.reads(Object::RunsManifest));
        tree.path("query-0", pen.leaf()).await.unwrap();
        stall.release();
        assert_found_and_repaired(&tree, key).await;
        fall_silent(&tree.cluster).await;
        assert_served_by_levels(&tree, pen.leaf()).await;
    });
}

#[test]
fn verify_repairs_any_damaged_or_lost_file_and_leaves_the_other_runs() {
    for is_lost in [false, true] {
        stories(0..8, |world| async move {
            let (tree, pen) = built_trunk(&world, Settings::tiny()).await;
            let (mut others, key) = (manifest(&tree).runs, world.dice.pick(&world.stored(Object::Cells)));
            others.retain(|run| run.files.iter().all(|file| key_of(&tree, file.number) != key));
            let healing = hold(&world, "compact-0", |request| request.writes(Object::RunsManifest));
            spoil(&world, &key, is_lost);
            cold_path(&tree, pen.leaf()).await;
            assert_found_and_repaired(&tree, &key).await;
            assert_eq!(manifest(&tree).runs, others);
            healing.release();

            // Nodes that remember the old files answer all the while.
            read_back(&tree).await;
            fall_silent(&tree.cluster).await;
            assert_served_by_levels(&tree, pen.leaf()).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn verify_takes_damaged_files_and_lists_out_of_a_deep_table() {
    stories(0..6, |world| async move {
        let table = TableSettings { page_rows: 2, file_rows: 4, list_entries: 4, ..Settings::tiny().table };
        let settings = Settings { table, full_run_files: usize::MAX, ..Settings::tiny() };
        let (tree, mut pen) = built_trunk(&world, Settings { stored_levels: [2, 3, 4, 7], ..settings }).await;
        pen.write(1200).await;
        fall_silent(&tree.cluster).await;
        for kind in ["list of files", "file of rows"] {
            let mut keys = world.stored(Object::Cells);
            keys.retain(|key| world.inspect(key).contains(kind));
            let key = world.dice.pick(&keys);
            spoil(&world, &key, world.dice.chance(0.5));
            assert_found_and_repaired(&tree, &key).await;
            fall_silent(&tree.cluster).await;
        }
        assert_served_by_levels(&tree, pen.leaf()).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_node_that_has_met_a_damaged_file_reads_the_repaired_one() {
    stories(0..4, |world| async move {
        let (tree, pen) = built_trunk(&world, Settings::tiny()).await;
        let healing = hold(&world, "compact-0", |request| request.writes(Object::RunsManifest));
        let spoiled = world.stored(Object::Cells);
        spoiled.iter().for_each(|key| spoil(&world, key, false));
        let damaged = in_use(&tree, pen.leaf(), Object::Cells).await;
        assert_found_and_repaired(&tree, &damaged[0]).await;
        healing.release();
        fall_silent(&tree.cluster).await;
        let ask = || world.store.requests_during(async { drop(tree.path("query-0", pen.leaf()).await) });
        let (first, second) = (ask().await, ask().await);
        let is_spoiled = |request: &Request| spoiled.iter().any(|key| key == request.key.as_ref());
        assert!(first.iter().any(|request| request.reads(Object::Cells) && !is_spoiled(request)));
        // It may read a sound file that the first did without, since a trunk and a run can have the same nodes.
        assert!(!second.iter().any(|request| request.reads(Object::Cells) && is_spoiled(request)));
        assert!(
            !ask().await.iter().any(|request| request.reads(Object::Cells)),
            "it caches what it has read"
        );
    });
}

pub fn mend_checksum(frame: &mut [u8]) {
    let (content, checksum) = frame.split_last_chunk_mut().unwrap();
    *checksum = crc32c::crc32c(content).to_le_bytes();
}

#[test]
fn rows_that_a_merge_has_dropped_with_their_file_are_found_missing() {
    story(|world| async move {
        let (tree, mut pen) = merged_trunk(&world).await;
        let (leaf, spine) = (pen.leaf(), manifest(&tree).spine);
        let damaged = Vec::from_iter(spine.segments().map(|segment| key_of(&tree, segment.name)));
        // A row's job would make those above it again.
        pen.tip = None;
        damaged.iter().for_each(|key| world.store.bucket.lock().damage(key, |bytes| bytes.fill(7)));
        tree.cluster.restart("compact-0").await;
        while damaged.iter().any(|key| exists(&world, key)) {
            assert!(world.now().as_secs() < 3000, "the spine is not merged");
            pen.write(200).await;
            fall_silent(&tree.cluster).await;
        }
        assert_found_and_repaired(&tree, "rows are missing").await;
        fall_silent(&tree.cluster).await;
        assert_served_by_levels(&tree, leaf).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_damaged_manifest_stops_no_append_and_is_begun_again_by_a_repair() {
    story(|world| async move {
        let (tree, mut pen) = built_trunk(&world, Settings::tiny()).await;
        let (old, key) = (world.stored(Object::Cells), world.stored(Object::RunsManifest).remove(0));
        spoil(&world, &key, false);
        pen.write_slowly(20).await;
        assert!(tree.describe("query-0").await.unwrap().pack_lag_s > 10.0);
        assert_found_and_repaired(&tree, &key).await;
        read_back(&tree).await;
        fall_silent(&tree.cluster).await;
        assert!(old.iter().all(|key| !exists(&world, key)));
        assert_served_by_levels(&tree, pen.leaf()).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn levels_that_are_deleted_come_back_by_themselves_under_new_names() {
    for sorts in [&SORTS[..], &[Object::RunsManifest]] {
        stories(0..4, |world| async move {
            let settings = Settings { orphan_search_objects: 8, ..Settings::tiny() };
            let (tree, mut pen) = built_trunk(&world, settings).await;
            // Every node has the manifest in its memory when it goes.
            pen.write_slowly(2).await;
            tree.path("query-0", pen.leaf()).await.unwrap();
            let is_file = |request: &&Request| request.writes(Object::Cells);
            let written = |requests: &[Request]| -> BTreeSet<_> {
                requests.iter().filter(is_file).map(|request| request.key.to_string()).collect()
            };
            let old = written(&world.store.history.lock());
            sorts.iter().flat_map(|&sort| world.stored(sort)).for_each(|key| spoil(&world, &key, true));

            let go_on = async {
                pen.write_slowly(4).await;
                read_back(&tree).await;
                fall_silent(&tree.cluster).await;
            };
            assert!(written(&world.store.requests_during(go_on).await).is_disjoint(&old));
            assert!(old.iter().all(|key| !exists(&world, key)));
            assert_served_by_levels(&tree, pen.leaf()).await;
            assert_verified(&tree).await;
        });
    }
}

#[test]
fn a_late_copy_of_the_first_manifest_brings_back_no_job_number() {
    stories(0..4, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let late = world.store.trap_next(Mishap::LandsLate, |request| request.writes(Object::RunsManifest));
        let mut pen = Pen::start(&tree, 400).await;
        fall_silent(&cluster).await;
        let old = world.stored(Object::Cells);
        spoil(&world, late.sprung().await.key.as_ref(), true);
        late.release();
        world.store.all_writes_landed().await;
        pen.write(10).await;
        fall_silent(&cluster).await;
        assert!(!old.is_empty() && old.iter().all(|key| !exists(&world, key)));
        assert_intact(&tree).await;
    });
}

#[test]
fn verify_beside_busy_builders_finds_nothing() {
    story(|world| async move {
        let cluster = rootline_sim::Cluster::start(&world, Settings::tiny(), [1, 1, 2]).await;
        let tree = Tree::create(&cluster, "main", 2).await;
        let mut pens = [pen_in(&tree, 0).await, pen_in(&tree, 1).await];
        let write = async {
            for turn in 0..60 {
                pens[turn % 2].tip = pens[1 - turn % 2].tip;
                pens[turn % 2].write(20).await;
                wait(0.3).await;
            }
        };
        let look = async {
            let mut spans = 0;
            while world.now().as_secs() < 25 {
                let found = cluster.verify("main").await.unwrap();
                assert!(found.problems.is_empty() && found.level_problems.is_empty(), "{found:?}");
                spans += found.spans;
            }
            assert!(spans > 100);
        };
        futures::join!(write, look);
    });
}

#[test]
fn verify_takes_no_row_for_lost_that_waits_for_its_builder() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let reads = hold(&world, "compact-0", |request| request.reads(Object::Cells));
        let mut pen = Pen::start(&tree, 600).await;
        pen.write_slowly(12).await;
        reads.sprung().await;
        let found = cluster.verify("main").await.unwrap();
        assert!(found.spans > 0 && found.level_problems.is_empty(), "{found:?}");
    });
}

#[test]
fn a_repair_that_dies_leaves_no_claim_and_no_file() {
    stories(0..2, |world| async move {
        let (tree, mut pen) = merged_trunk(&world).await;
        spoil(&world, &file_of_spine(&tree), true);
        let upload = world.store.trap_all(Mishap::SlowReply, |request| request.writes(Object::Cells));
        let orphan = tokio::select! {
            biased;
            orphan = upload.sprung() => orphan,
            found = tree.cluster.repair("main") => panic!("{found:?}"),
        };
        upload.release();
        pen.tip = None;
        pen.write(200).await;
        fall_silent(&tree.cluster).await;
        assert!(!exists(&world, &orphan.key));
        assert_found_and_repaired(&tree, "rows are missing").await;
        assert_intact(&tree).await;
    });
}

#[test]
fn busy_builders_let_a_slow_repair_finish() {
    stories(0..2, |world| async move {
        let (tree, mut pen) = merged_trunk(&world).await;
        let was_published = watch_publishing(&tree);
        spoil(&world, &file_of_spine(&tree), true);
        let upload = hold(&world, "verify", |request| request.writes(Object::Cells));
        let keep_busy = async {
            let upload_began = upload.sprung().await;
            pen.write_slowly(10).await;
            upload.release();
            upload_began
        };
        let (found, first) = futures::join!(tree.cluster.repair("main"), keep_busy);
        assert_eq!(found.unwrap().level_problems, [""; 0]);
        assert_intact(&tree).await;
        assert!(was_published(&first), "its first job was revoked");
    });
}

#[test]
fn two_repairs_leave_each_others_jobs_alone() {
    stories(0..2, |world| async move {
        let (tree, pen) = merged_trunk(&world).await;
        let was_published = watch_publishing(&tree);
        spoil(&world, &file_of_spine(&tree), true);
        let is_first = AtomicBool::new(true);
        let upload = world.store.trap_all(Mishap::SlowRequest, move |request| {
            request.writes(Object::Cells) && is_first.swap(false, Relaxed)
        });
        let overtake = async {
            let upload_began = upload.sprung().await;
            assert_eq!(tree.cluster.repair("main").await.unwrap().level_problems, [""; 0]);
            upload.release();
            upload_began
        };
        let (found, first) = futures::join!(tree.cluster.repair("main"), overtake);
        assert_eq!(found.unwrap().level_problems, [""; 0]);
        fall_silent(&tree.cluster).await;
        assert!(was_published(&first), "its job was revoked");
        assert_served_by_levels(&tree, pen.leaf()).await;
        assert_intact(&tree).await;
    });
}

/// The second begins while a job of the first waits for its upload and for each hedge of that.
async fn overlapping_repairs(world: &Arc<World>) -> Arc<Tree> {
    let (tree, pen) = merged_trunk(world).await;
    let was_published = watch_publishing(&tree);
    spoil(world, &file_of_spine(&tree), true);
    let first = std::sync::OnceLock::new();
    let upload = world.store.trap_all(Mishap::SlowRequest, move |request| {
        request.writes(Object::Cells) && *first.get_or_init(|| request.key.clone()) == request.key
    });
    let repair = async || assert_eq!(tree.cluster.repair("main").await.unwrap().level_problems, [""; 0]);
    let release = async {
        wait(10.0).await;
        upload.release();
    };
    futures::join!(repair(), async {
        upload.sprung().await;
        futures::join!(repair(), release);
    });
    fall_silent(&tree.cluster).await;
    assert!(was_published(&upload.sprung().await), "its job was revoked");
    assert_served_by_levels(&tree, pen.leaf()).await;
    tree
}

#[test]
fn a_repair_revokes_no_job_that_another_is_running() {
    stories(0..2, |world| async move {
        let tree = overlapping_repairs(&world).await;
        rootline_sim::workload::read_back(&tree).await;
        rootline_sim::workload::assert_verified(&tree).await;
    });
}

#[test]
fn overlapping_repairs_leave_the_count_of_files_right() {
    stories(0..2, |world| async move { assert_intact(&*overlapping_repairs(&world).await).await });
}

#[test]
fn a_merge_that_fails_on_a_damaged_table_gives_way_to_its_repair() {
    stories(0..2, |world| async move {
        let settings = Settings { damage_patience: Duration::from_secs(3600), ..Settings::tiny() };
        let (tree, mut pen) = built_trunk(&world, settings).await;
        let key = file_of_spine(&tree);
        spoil(&world, &key, false);
        // Whether the merge that is due takes that file depends on the sizes of the runs beside it.
        for rounds in 1.. {
            for _ in 0..10 {
                pen.write(200).await;
                wait(2.0).await;
            }
            let requests = world.store.requests_during(wait(5.0)).await;
            if requests.iter().any(|request| request.key.as_ref() == key) {
                break;
            }
            assert!(rounds < 5, "no job fails on it");
        }
        let found = tree.cluster.repair("main").await.unwrap();
        assert!(found.level_problems.is_empty(), "{found:?}");
        fall_silent(&tree.cluster).await;
        assert_served_by_levels(&tree, pen.leaf()).await;
        assert_intact(&tree).await;
    });
}
