//! The levels that are sorted by cell are derived: `verify` names what is wrong with them, and a repair, a restore or a
//! pruning has them built again.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use rootline_engine::{RunSettings, Settings};
use rootline_engine_base::format::record::Record;
use rootline_engine_base::format::spine::SpineRow;
use rootline_engine_base::format::table::{Body, decode_file, encode_file};
use rootline_engine_cells::format::Index;
use rootline_protocol::NodeId;
use rootline_sim::Tree;
use rootline_sim::layout::{Object, partition_at};
use rootline_sim::workload::{fall_silent, read_back};
use rootline_sim::world::{Mishap, Verb, World};

use crate::cell_jobs::{assert_sorted, folder, key_of, manifest, spread, stored_nodes, zigzag};
use crate::kit::*;
use crate::repairs::{assert_found_and_repaired, mend_checksum, spoil};

/// A path through two partitions, with runs of every tier. The spine's files are named by the manifest itself.
async fn built(world: &Arc<World>) -> (Arc<Tree>, NodeId) {
    let settings = Settings { table: Settings::for_memory(0).table, ..Settings::tiny() };
    let (tree, mut pens) = spread(world, settings, [1, 1, 1]).await;
    zigzag(&tree, &mut pens, 60).await;
    fall_silent(&tree.cluster).await;
    (tree, pens[0].leaf())
}

fn bytes_of(world: &World, key: &str) -> bytes::Bytes {
    world.store.bucket.lock().get(key).unwrap().1
}

fn rows(tree: &Tree) -> Vec<SpineRow> {
    let read = |segment: &rootline_engine_base::format::table::Segment<u32>| {
        let Body::Rows { index_end } = segment.body else { panic!("the spine has a list") };
        decode_file(&bytes_of(tree.world(), &key_of(tree, segment.name)), index_end).unwrap()
    };
    manifest(tree).spine.segments().flat_map(read).collect()
}

fn cells_with_rows(tree: &Tree) -> BTreeSet<u32> {
    rows(tree).iter().map(|row| row.cell).collect()
}

fn overwrite(tree: &Tree, key: &str, bytes: &[u8]) {
    tree.world().store.bucket.lock().damage(key, |stored| *stored = bytes.to_vec());
}

async fn assert_built_again(tree: &Tree, leaf: NodeId) {
    // Nodes that remember the old files answer all the while.
    read_back(tree).await;
    fall_silent(&tree.cluster).await;
    assert_sorted(tree, leaf);
    assert_intact(tree).await;
}

#[test]
fn verify_and_inspect_name_a_flipped_bit_in_any_run_or_row() {
    stories(0..1, |world| async move {
        let (tree, _) = built(&world).await;
        tree.cluster.kill("compact-0");
        for key in [Object::Cells, Object::RunsManifest].map(|sort| world.stored(sort)).concat() {
            let (size, sound) = (bytes_of(&world, &key).len(), world.inspect(&key));
            assert!(!sound.contains("DAMAGED"), "{sound}");
            for at in [size / 3, size / 2, size - 1] {
                let flip = || world.store.bucket.lock().damage(&key, |bytes| bytes[at] ^= 4);
                flip();
                let found = tree.cluster.verify("main").await.unwrap().level_problems;
                assert!(found.iter().any(|line| line.contains(&key)), "{key} at {at}: {found:?}");
                let inspected = rootline_engine::inspect(bytes_of(&world, &key));
                assert!(inspected.is_err() || inspected.unwrap().contains("DAMAGED"), "{key} at {at}");
                flip();
            }
        }
    });
}

#[test]
fn a_repair_has_a_lost_or_damaged_run_of_the_last_tier_made_again_and_leaves_the_others() {
    for is_lost in [true, false] {
        stories(0..2, |world| async move {
            let (tree, leaf) = built(&world).await;
            let runs = manifest(&tree).runs;
            let key = key_of(&tree, world.dice.pick(&runs[0].files).number);
            assert!(runs[0].tier >= 2);
            spoil(&world, &key, is_lost);
            let windows = hold(&world, "compact-0", |request| request.writes(Object::Cells));
            assert_found_and_repaired(&tree, &key).await;
            assert_eq!(manifest(&tree).runs, runs[1..]);
            windows.release();
            assert_built_again(&tree, leaf).await;
        });
    }
}

#[test]
fn a_repair_makes_the_rows_of_a_lost_or_damaged_spine_and_keeps_the_runs() {
    for is_lost in [true, false] {
        stories(0..2, |world| async move {
            let (tree, leaf) = built(&world).await;
            let (before, cells) = (manifest(&tree), cells_with_rows(&tree));
            let key = key_of(&tree, before.spine.segments().next().unwrap().name);
            spoil(&world, &key, is_lost);
            assert_found_and_repaired(&tree, &key).await;
            assert_built_again(&tree, leaf).await;
            assert_eq!(manifest(&tree).runs, before.runs);
            assert!(cells.len() > 3 && cells_with_rows(&tree).is_superset(&cells));
        });
    }
}

/// A merge of the spine goes on without a file that it cannot read.
#[test]
fn rows_that_are_gone_without_a_trace_are_found_missing() {
    stories(0..2, |world| async move {
        let (tree, leaf) = built(&world).await;
        let (mut without, cells) = (manifest(&tree), cells_with_rows(&tree));
        without.spine = Default::default();
        overwrite(&tree, folder(&tree).manifest().as_ref(), &without.encode());
        assert_found_and_repaired(&tree, "rows are missing").await;
        assert_built_again(&tree, leaf).await;
        assert!(cells_with_rows(&tree).is_superset(&cells));
    });
}

#[test]
fn verify_finds_a_row_that_names_a_node_off_its_path() {
    stories(0..2, |world| async move {
        let (tree, leaf) = built(&world).await;
        let (mut forged, mut all) = (manifest(&tree), rows(&tree));
        all.sort_by_key(|row| row.cell);
        all.dedup_by_key(|row| row.cell);
        all.iter_mut().find(|row| row.exits.len() > 1).unwrap().exits[1].node.id = leaf;
        let name = forged.spine.segments().next().unwrap().name;
        let (segment, bytes) = encode_file(name, &all, 4, true);
        forged.spine.runs = vec![vec![segment]];
        overwrite(&tree, &key_of(&tree, name), &bytes);
        overwrite(&tree, folder(&tree).manifest().as_ref(), &forged.encode());
        assert_found_and_repaired(&tree, "not that of its cell's path").await;
        assert_built_again(&tree, leaf).await;
    });
}

/// As a bug or bad memory would leave it.
#[test]
fn verify_finds_a_page_whose_checksum_fits_but_whose_events_are_not_the_blocks() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::tiny()).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        // Too random to be compressed.
        let body: Vec<u8> = (0..300).map(|_| world.dice.roll(0..=255)).collect();
        pen.write_alike(1, None, &body).await;
        pen.write_alike(24, None, b"").await;
        fall_silent(&cluster).await;
        let mut forged = None;
        for file in manifest(&tree).files() {
            let key = key_of(&tree, file.number);
            let index = Index::decode(&file.index_at.within(&bytes_of(&world, &key), 0).unwrap()).unwrap();
            world.store.bucket.lock().damage(&key, |bytes| {
                for frame in index.pages.iter().map(|fence| fence.copy.map_or(fence.extent, |copy| copy.body))
                {
                    let page = &mut bytes[frame.start as usize..][..frame.len as usize];
                    if let Some(at) = page.windows(32).position(|some| *some == body[100..132]) {
                        page[at] ^= 1;
                        mend_checksum(page);
                        forged = Some(format!("{key} has nodes that are not"));
                    }
                }
            });
        }
        assert_found_and_repaired(&tree, &forged.unwrap()).await;
        assert_built_again(&tree, pen.leaf()).await;
    });
}

#[test]
fn a_manifest_of_a_later_version_is_left_alone() {
    stories(0..1, |world| async move {
        let (tree, _) = built(&world).await;
        let key = folder(&tree).manifest().to_string();
        world.store.bucket.lock().damage(&key, |bytes| {
            bytes[4] += 1;
            mend_checksum(bytes);
        });
        let found = tree.cluster.repair("main").await.unwrap();
        assert!(found.level_problems.concat().contains(&key) && exists(&world, &key), "{found:?}");
    });
}

#[test]
fn blocks_that_a_window_found_damaged_are_sorted_once_they_are_put_back_with_or_without_a_repair() {
    for is_repaired in [true, false] {
        stories(0..3, |world| async move {
            let settings = Settings { merge_fan_in: 1000, full_run_files: usize::MAX, ..Settings::tiny() };
            let (_, tree) = scene_with(&world, [1, 1, 1], settings).await;
            let begin = hold(&world, "compact-0", |request| request.writes(Object::RunsManifest));
            let mut pen = Pen::start(&tree, 100).await;
            begin.sprung().await;
            let has_blocks = |key: &String| world.inspect(key).contains(": head ");
            let key = world.stored(Object::Data).into_iter().find(has_blocks).unwrap();
            let sound = bytes_of(&world, &key);
            overwrite(&tree, &key, &vec![0; sound.len()]);
            begin.release();
            wait(60.0).await;
            let leaf = pen.leaf();
            pen.tip = None;
            pen.write_slowly(20).await;
            wait(10.0).await;
            let runs = manifest(&tree).runs;
            wait(60.0).await;
            assert_eq!(manifest(&tree).runs, runs, "a try that fails forgets no run");
            assert!(stored_nodes(&tree).range(..=leaf).count() < 100);

            let tries = hold(&world, "compact-0", |request| request.writes(Object::RunsManifest));
            overwrite(&tree, &key, &sound);
            if is_repaired {
                assert_found_and_repaired(&tree, "whose blocks were damaged").await;
            }
            tries.release();
            assert_built_again(&tree, leaf).await;
        });
    }
}

#[test]
fn a_run_that_a_query_finds_lost_or_damaged_is_made_again() {
    for is_lost in [true, false] {
        stories(0..2, |world| async move {
            let (tree, leaf) = built(&world).await;
            let runs = manifest(&tree).runs;
            assert!(runs[0].tier >= 2);
            runs[0].files.iter().for_each(|file| spoil(&world, &key_of(&tree, file.number), is_lost));
            cold_path(&tree, leaf).await;
            fall_silent(&tree.cluster).await;
            assert!(manifest(&tree).run(runs[0].id()).is_none());
            assert_built_again(&tree, leaf).await;
        });
    }
}

#[test]
fn no_run_is_forgotten_for_damage_that_passes_within_a_builders_patience() {
    stories(0..2, |world| async move {
        let (tree, leaf) = built(&world).await;
        let runs = manifest(&tree).runs;
        let flip = || runs[0].files.iter().for_each(|file| spoil(&world, &key_of(&tree, file.number), false));
        flip();
        cold_path(&tree, leaf).await;
        let checks = world.store.requests_during(wait(2.0)).await;
        assert!(checks.iter().any(|read| read.is_from("compact-0") && read.reads(Object::Cells)));
        flip();
        fall_silent(&tree.cluster).await;
        assert_eq!(manifest(&tree).runs, runs);
    });
}

#[test]
fn verify_beside_busy_builders_finds_nothing() {
    stories(0..3, |world| async move {
        let (tree, mut pens) = spread(&world, Settings::tiny(), [1, 1, 2]).await;
        zigzag(&tree, &mut pens, 10).await;
        let look = async {
            loop {
                let found = tree.cluster.repair("main").await.unwrap();
                assert_eq!([found.problems, found.level_problems, found.repairs].concat(), [""; 0]);
            }
        };
        tokio::select! { biased; _ = zigzag(&tree, &mut pens, 120) => {}, () = look => {} }
    });
}

/// Its blocks have been joined and archived by then. The second time, no job may hold a whole run of a partition.
#[test]
fn a_restored_tree_gets_its_runs_again() {
    for memory_bytes in [Settings::tiny().memory_bytes, 400 << 10] {
        stories(0..2, |world| async move {
            let runs = RunSettings { fan_in: 1000, ..Settings::tiny().runs };
            let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings { runs, ..Settings::tiny() }).await;
            let mut pen = Pen::open(&tree, "query-0").await;
            for _ in 0..60 {
                pen.write_alike(4, None, &[b'a'; 4000]).await;
                wait(0.1).await;
            }
            fall_silent(&cluster).await;
            let (backup, acknowledged) = back_up(&tree).await.unwrap();
            lose_the_store(&tree).await;
            assert!(world.store.bucket.lock().keys().all(|key| !key.contains("/runs/data/")));
            cluster.restore("main").await.unwrap();
            assert_eq!(backup.nodes, acknowledged.0 as u64);

            let usual = std::mem::replace(&mut cluster.settings.lock().memory_bytes, memory_bytes);
            cluster.restart("compact-0").await;
            cluster.settings.lock().memory_bytes = usual;
            fall_silent(&cluster).await;
            let largest = manifest(&tree).runs.iter().map(|run| run.appended).max().unwrap();
            assert_eq!(largest <= 20, memory_bytes < usual, "{largest} nodes of 4 KB");
            assert_sorted(&tree, pen.leaf());
            assert_intact(&tree).await;
        });
    }
}

/// A block that has lost nodes has no labels.
#[test]
fn a_pruned_tree_has_runs_with_its_kept_paths_and_no_other_node() {
    stories(0..3, |world| async move {
        let (tree, mut pens) = spread(&world, Settings::tiny(), [1, 1, 2]).await;
        let mut trunk = None;
        for step in 0..40 {
            let pen = &mut pens[step % 2];
            pen.tip = trunk;
            trunk = Some(pen.write(13).await - 3);
            pen.write_alike(17, Some("dead end"), b"all is well").await;
            wait(0.1).await;
        }
        tree.close().await;
        fall_silent(&tree.cluster).await;
        let bytes = tree.describe("query-0").await.unwrap().bytes;
        // Whoever leads the pruning has not read the runs' manifest.
        tree.cluster.restart_all().await;
        assert_eq!(tree.prune("crash").await.bytes_before, bytes);

        let (kept, stored) = (tree.model.lock().paths_to(&keep("crash").kinds), stored_nodes(&tree));
        assert!(kept.len() > 100 && stored.keys().all(|id| kept.contains(id)));
        let deepest = kept.iter().max_by_key(|&&id| tree.model.lock()[id].depth).unwrap();
        assert_sorted(&tree, *deepest);
        assert_intact(&tree).await;
    });
}

/// A replica may have a later version of one object than of the others.
#[test]
fn a_run_with_nodes_that_the_store_has_lost_changes_no_answer_and_is_found() {
    stories(0..3, |world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::tiny()).await;
        let mut pen = Pen::start(&tree, 100).await;
        fall_silent(&cluster).await;
        let (mut copy, then, kept) = (world.store.bucket.lock().clone(), tree.model.lock().now(), pen.leaf());
        pen.write_slowly(20).await;
        fall_silent(&cluster).await;
        cluster.kill_all();
        wait(1.0).await;
        for key in [Object::Cells, Object::RunsManifest].map(|sort| world.stored(sort)).concat() {
            copy.put(&key.as_str().into(), bytes_of(&world, &key), &Default::default(), 0).unwrap();
        }
        *world.store.bucket.lock() = copy;
        tree.model.lock().go_back_to(then);
        let end = |environment| async move {
            rootline_engine::end_streams(environment, &["main".into()], false).await
        };
        cluster.command("recover", end).await.unwrap();
        cluster.restart_all().await;

        let mut pen = Pen { tip: Some(kept), ..Pen::open(&tree, "query-0").await };
        pen.write_slowly(30).await;
        fall_silent(&cluster).await;
        read_back(&tree).await;
        assert_found_and_repaired(&tree, "not those of the blocks").await;
        assert_built_again(&tree, kept).await;
        let (stored, model) = (stored_nodes(&tree), tree.model.lock());
        assert!(stored.contains_key(&pen.leaf()) && stored.keys().all(|id| model.saved().contains(id)));
    });
}

/// The window has uploaded nothing when the recovery begins, and its node hears of the recovery last.
#[test]
fn no_run_stands_at_a_thinning_and_a_late_window_brings_back_no_node_that_was_given_up() {
    stories(0..3, |world| async move {
        let (tree, [mut lost, mut orphan]) = spread(&world, Settings::tiny(), [1, 1, 1]).await;
        let kept = orphan.write(10).await;
        fall_silent(&tree.cluster).await;
        let unmerged = world.store.trap_all(Mishap::Error, |request| {
            request.writes(Object::Data) && partition_at(request.key.as_ref()) == Some(0)
        });
        orphan.tip = Some(lost.write(10).await);
        let (slot, late) =
            (slot_of(&world, 0), hold(&world, "compact-0", |write| write.writes(Object::Cells)));
        orphan.write(10).await;
        late.sprung().await;
        tree.cluster.excuses_stops.store(true, std::sync::atomic::Ordering::Relaxed);
        ["ingest-0", "query-0"].into_iter().for_each(|name| tree.cluster.kill(name));
        let dark = hold(&world, "compact-0", |request| request.concerns(Object::Manifest));
        wait(1.0).await;
        world.lose(&slot);

        let recover = async { assert!(!tree.cluster.recover("main").await.unwrap().given_up.is_empty()) };
        let requests = world.store.requests_during(recover).await;
        let deletes = requests
            .iter()
            .filter(|delete| delete.verb == Verb::Delete && delete.concerns(Object::RunsManifest));
        assert!(deletes.count() >= 2, "the manifest goes before the thinning, and again at the thaw");
        [late, dark, unmerged].into_iter().for_each(|trap| trap.release());
        wait(20.0).await;
        if exists(&world, folder(&tree).manifest()) {
            assert!(stored_nodes(&tree).into_keys().all(|id| id <= kept));
        }
        tree.cluster.restart_all().await;
        fall_silent(&tree.cluster).await;
        assert_eq!(stored_nodes(&tree).into_keys().collect_vec(), Vec::from_iter(kept - 9..=kept));
    });
}
