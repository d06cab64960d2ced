//! The levels are derived data: missing or damaged, they cost time and never an answer, and can be repaired.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use rootline_engine::{Settings, TableSettings};
use rootline_protocol::NodeId;
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_verified, fall_silent, read_back};
use rootline_sim::world::{Mishap, Request, World};

use crate::kit::*;

const SORTS: [Object; 3] = [Object::Spans, Object::Rows, Object::LevelsManifest];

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
        let key = &world.stored(Object::LevelsManifest)[0];
        spoil(&world, key, false);
        cold_path(&tree, pen.leaf()).await;
        tree.describe("query-0").await.unwrap();

        let stall =
            world.store.trap_all(Mishap::SlowRequest, |request| request.reads(Object::LevelsManifest));
        tree.path("query-0", pen.leaf()).await.unwrap();
        stall.release();
        assert_found_and_repaired(&tree, key).await;
        fall_silent(&tree.cluster).await;
        assert_served_by_levels(&tree, pen.leaf()).await;
    });
}

#[test]
fn verify_names_a_flipped_bit_in_any_span_or_row() {
    stories(0..1, |world| async move {
        let (tree, _) = built_trunk(&world, Settings::tiny()).await;
        tree.cluster.kill("compact-0");
        for key in SORTS.map(|sort| world.stored(sort)).concat() {
            // Nothing reads the index at the start of a file of spans.
            let size = size(&world, &key);
            for at in [size / 3, size / 2, size - 1] {
                let flip = || world.store.bucket.lock().damage(&key, |bytes| bytes[at] ^= 4);
                flip();
                let found = tree.cluster.verify("main").await.unwrap().level_problems;
                assert!(found.iter().any(|line| line.contains(&key)), "{key} at {at}: {found:?}");
                flip();
            }
        }
    });
}

#[test]
fn verify_repairs_any_damaged_or_lost_file_and_leaves_the_others() {
    for (sort, is_lost) in
        [(Object::Spans, false), (Object::Spans, true), (Object::Rows, false), (Object::Rows, true)]
    {
        story(|world| async move {
            let (tree, pen) = built_trunk(&world, Settings::tiny()).await;
            let (before, key) = (world.stored(Object::Spans), world.dice.pick(&world.stored(sort)));
            spoil(&world, &key, is_lost);
            cold_path(&tree, pen.leaf()).await;
            assert_found_and_repaired(&tree, &key).await;

            // Nodes that remember the old files answer all the while.
            read_back(&tree).await;
            fall_silent(&tree.cluster).await;
            assert!(before.iter().all(|old| *old == key || exists(&world, old)));
            if sort == Object::Spans {
                let written = world.stored(sort).into_iter().filter(|new| !before.contains(new));
                let written: Vec<_> = written.map(|key| world.inspect(&key)).collect();
                assert!(written.len() <= 2, "more was built than one file held: {written:#?}");
            }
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
        let (tree, pen) = built_trunk(&world, settings).await;
        for kind in ["list of files", "file of rows"] {
            let mut keys = world.stored(Object::Rows);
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
fn a_node_that_has_met_a_damaged_span_reads_the_repaired_one() {
    stories(0..4, |world| async move {
        let (tree, pen) = built_trunk(&world, Settings::tiny()).await;
        // Only the last body of each file, so that the node keeps the sound heads.
        world.stored(Object::Spans).iter().for_each(|key| spoil(&world, key, false));
        let damaged = in_use(&tree, pen.leaf(), Object::Spans).await;
        assert_found_and_repaired(&tree, &damaged[0]).await;
        fall_silent(&tree.cluster).await;
        let mut requests = Vec::new();
        for _ in 0..2 {
            requests =
                world.store.requests_during(async { drop(tree.path("query-0", pen.leaf()).await) }).await;
        }
        assert_eq!(reads_of(&requests, Object::Spans), 0, "it still tries the damaged copy");
    });
}

pub fn mend_checksum(frame: &mut [u8]) {
    let (content, checksum) = frame.split_last_chunk_mut().unwrap();
    *checksum = crc32c::crc32c(content).to_le_bytes();
}

/// As a bug or bad memory would leave it.
#[test]
fn verify_finds_a_span_whose_checksum_fits_but_whose_events_are_not_the_blocks() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        // Too random to be compressed, and too long for a digest.
        let body: Vec<u8> = (0..300).map(|_| world.dice.roll(0..=255)).collect();
        for _ in 0..20 {
            pen.write_alike(1, None, &body).await;
            pen.write_alike(24, None, b"").await;
        }
        fall_silent(&cluster).await;
        let mut forged = BTreeSet::new();
        for request in
            cold_path(&tree, pen.leaf()).await.iter().filter(|request| request.reads(Object::Spans))
        {
            let range = request.range.clone().map(|range| range.start as usize..range.end as usize).unwrap();
            world.store.bucket.lock().damage(request.key.as_ref(), |bytes| {
                if let Some(at) = bytes[range.clone()].windows(32).position(|some| *some == body[100..132]) {
                    bytes[range.start + at] ^= 1;
                    mend_checksum(&mut bytes[range]);
                    forged.insert(request.key.to_string());
                }
            });
        }
        let found = cluster.verify("main").await.unwrap().level_problems.concat();
        assert!(!forged.is_empty() && forged.iter().all(|key| found.contains(key)), "{forged:?}: {found}");
        assert_found_and_repaired(&tree, forged.first().unwrap()).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn rows_that_a_merge_has_dropped_with_their_file_are_found_missing() {
    story(|world| async move {
        let (tree, mut pen) = built_trunk(&world, Settings::tiny()).await;
        let damaged = world.stored(Object::Rows);
        damaged.iter().for_each(|key| spoil(&world, key, false));
        while damaged.iter().all(|key| exists(&world, key)) {
            pen.write(200).await;
            fall_silent(&tree.cluster).await;
        }
        assert_found_and_repaired(&tree, "rows are missing").await;
        fall_silent(&tree.cluster).await;
        assert_served_by_levels(&tree, pen.leaf()).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn files_that_were_lost_while_the_levels_above_were_built_serve_again_once_they_are_back() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let lists = hold(&world, "compact-0", |request| request.reads(Object::Rows));
        let leaf = Pen::start(&tree, 600).await.leaf();
        lists.sprung().await;
        let lowest = world.stored(Object::Spans);
        let sound = world.store.bucket.lock().clone();
        lowest.iter().for_each(|key| spoil(&world, key, true));
        lists.release();
        fall_silent(&cluster).await;
        for key in lowest {
            let bytes = sound.get(&key).unwrap().1;
            world.store.bucket.lock().put(&key.as_str().into(), bytes, &Default::default(), 0).unwrap();
        }
        assert_served_by_levels(&tree, leaf).await;
        assert_intact(&tree).await;
    });
}

/// A path whose first block could not be read while the levels were built. The builders put its spans off, the lists
/// of those are lost, and a repair meets the damage too. It gives up, and leaves what 0.4.0's builders did.
async fn built_past_damage(world: &Arc<World>, stored_levels: [u32; 4]) -> (Arc<Tree>, NodeId) {
    let settings = Settings { merge_fan_in: 1000, full_run_files: usize::MAX, ..Settings::tiny() };
    let without_excerpts = Settings { rare_kinds_share: usize::MAX, stored_levels, ..settings };
    let (cluster, tree) = scene_with(world, [1, 1, 1], without_excerpts).await;
    let begin = hold(world, "compact-0", |request| request.writes(Object::LevelsManifest));
    let leaf = Pen::start(&tree, 600).await.leaf();
    begin.sprung().await;

    let has_only_blocks = |key: &String| !world.inspect(key).contains("page ");
    let key = world
        .stored(Object::Data)
        .into_iter()
        .filter(has_only_blocks)
        .min_by_key(|key| key[key.len() - 16..].to_owned())
        .unwrap();
    let listing = world.inspect(&key);
    let numbers_after = |words| {
        listing.split(words).skip(1).map(|rest| rest.split(' ').next().unwrap().parse::<usize>().unwrap())
    };
    let first_body: usize = numbers_after("index_end: ").chain(numbers_after(": head ")).sum();
    let flip = || world.store.bucket.lock().damage(&key, |bytes| bytes[first_body] ^= 1);
    flip();
    begin.release();
    wait(60.0).await;
    cluster.kill("compact-0");
    wait(1.0).await;
    flip();

    let lists =
        world.stored(Object::Rows).into_iter().filter(|key| world.inspect(key).contains("wait for spans"));
    lists.for_each(|key| spoil(world, &key, true));
    let first_job = hold(world, "verify", |request| request.writes(Object::LevelsManifest));
    let damage_again = async {
        first_job.sprung().await;
        flip();
        first_job.release();
    };
    let (repaired, ()) = tokio::join!(biased; cluster.repair("main"), damage_again);
    assert!(!repaired.unwrap().level_problems.is_empty());
    flip();
    cluster.restart("compact-0").await;
    fall_silent(&cluster).await;
    (tree, leaf)
}

#[test]
fn spans_whose_blocks_were_unreadable_are_built_once_those_are_put_back() {
    story(|world| async move {
        let (tree, leaf) = built_past_damage(&world, Settings::tiny().stored_levels).await;
        assert_found_and_repaired(&tree, "rows are missing").await;
        fall_silent(&tree.cluster).await;
        assert_served_by_levels(&tree, leaf).await;
        assert_intact(&tree).await;
    });
}

/// The spans above are longer than a stretch, so some of them have only their first part damaged.
#[test]
fn a_hole_that_damage_below_has_left_is_filled() {
    let holes = AtomicUsize::new(0);
    stories(0..8, |world| async {
        let world = world;
        let (tree, leaf) = built_past_damage(&world, [2, 6, 7, 8]).await;
        cold_path(&tree, leaf).await;
        let found = tree.cluster.verify("main").await.unwrap().level_problems.concat();
        let has_hole = found.contains("copies are missing");
        holes.fetch_add(has_hole.into(), Relaxed);
        assert_found_and_repaired(&tree, if has_hole { "copies are missing" } else { "rows are missing" })
            .await;
        assert_intact(&tree).await;
    });
    assert!(holes.into_inner() >= 4);
}

#[test]
fn a_damaged_list_of_waiting_nodes_is_named_and_its_spans_are_built() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let bucket = world.clone();
        let is_list = move |key: &str| exists(&bucket, key) && bucket.inspect(key).contains("wait for spans");
        let read = hold(&world, "compact-0", move |request| {
            request.reads(Object::Rows) && is_list(request.key.as_ref())
        });
        let leaf = Pen::start(&tree, 600).await.leaf();
        let list = read.sprung().await.key.to_string();

        cluster.kill("compact-0");
        read.release();
        // Nodes that wait are no damage.
        assert_verified(&tree).await;

        spoil(&world, &list, false);
        assert!(cluster.verify("main").await.unwrap().level_problems.concat().contains(&list));
        let found = cluster.repair("main").await.unwrap();
        assert!(found.level_problems.is_empty() && found.waits_for_cluster, "{found:?}");
        assert_intact(&tree).await;
        assert_served_by_levels(&tree, leaf).await;
    });
}

#[test]
fn a_damaged_manifest_stops_no_append_and_is_begun_again_by_a_repair() {
    story(|world| async move {
        let (tree, mut pen) = built_trunk(&world, Settings::tiny()).await;
        let (old, key) = (world.stored(Object::Spans), world.stored(Object::LevelsManifest).remove(0));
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
fn a_manifest_of_a_later_version_is_left_alone() {
    stories(0..1, |world| async move {
        let (tree, _) = built_trunk(&world, Settings::tiny()).await;
        let key = world.stored(Object::LevelsManifest).remove(0);
        world.store.bucket.lock().damage(&key, |bytes| {
            bytes[4] += 100;
            mend_checksum(bytes);
        });
        let found = tree.cluster.repair("main").await.unwrap();
        assert!(found.level_problems.concat().contains(&key) && exists(&world, &key), "{found:?}");
    });
}

#[test]
fn levels_that_are_deleted_come_back_by_themselves_under_new_names() {
    for sorts in [&SORTS[..], &[Object::LevelsManifest]] {
        stories(0..4, |world| async move {
            let settings = Settings { orphan_search_objects: 8, ..Settings::tiny() };
            let (tree, mut pen) = built_trunk(&world, settings).await;
            // Every node has the manifest in its memory when it goes.
            pen.write_slowly(2).await;
            tree.path("query-0", pen.leaf()).await.unwrap();
            let is_file = |request: &&Request| request.writes(Object::Spans) || request.writes(Object::Rows);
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
        let late = world.store.trap_next(Mishap::LandsLate, |request| request.writes(Object::LevelsManifest));
        let mut pen = Pen::start(&tree, 400).await;
        fall_silent(&cluster).await;
        let old = world.stored(Object::Spans);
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
fn verify_takes_no_span_for_lost_that_waits_for_its_builder() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let lists = hold(&world, "compact-0", |request| request.reads(Object::Rows));
        Pen::start(&tree, 600).await;
        lists.sprung().await;
        wait(2.0).await;
        let found = cluster.verify("main").await.unwrap();
        assert!(found.spans > 0 && found.level_problems.is_empty(), "{found:?}");
    });
}

#[test]
fn a_repair_that_dies_leaves_no_claim_and_no_file() {
    stories(0..2, |world| async move {
        let (tree, mut pen) = built_trunk(&world, Settings::tiny()).await;
        let key = in_use(&tree, pen.leaf(), Object::Spans).await.remove(0);
        spoil(&world, &key, true);
        let upload = world.store.trap_all(Mishap::SlowReply, |request| request.writes(Object::Spans));
        let orphan = tokio::select! {
            biased;
            orphan = upload.sprung() => orphan,
            found = tree.cluster.repair("main") => panic!("{found:?}"),
        };
        upload.release();
        pen.write(200).await;
        fall_silent(&tree.cluster).await;
        assert!(!exists(&world, &orphan.key));
        assert_found_and_repaired(&tree, &key).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn busy_builders_let_a_slow_repair_finish() {
    stories(0..2, |world| async move {
        let (tree, mut pen) = built_trunk(&world, Settings::tiny()).await;
        spoil(&world, &in_use(&tree, pen.leaf(), Object::Spans).await[0], true);
        let upload = hold(&world, "verify", |request| request.writes(Object::Spans));
        let keep_busy = async {
            let upload_began = upload.sprung().await;
            pen.write_slowly(10).await;
            upload.release();
            upload_began
        };
        let (found, first) = futures::join!(tree.cluster.repair("main"), keep_busy);
        assert_eq!(found.unwrap().level_problems, [""; 0]);
        assert_intact(&tree).await;
        assert!(exists(&world, &first.key), "its first job was revoked");
    });
}

#[test]
fn two_repairs_leave_each_others_jobs_alone() {
    stories(0..2, |world| async move {
        let (tree, pen) = built_trunk(&world, Settings::tiny()).await;
        spoil(&world, &in_use(&tree, pen.leaf(), Object::Spans).await[0], true);
        let is_first = AtomicBool::new(true);
        let upload = world.store.trap_all(Mishap::SlowRequest, move |request| {
            request.writes(Object::Spans) && is_first.swap(false, Relaxed)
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
        assert!(exists(&world, &first.key), "its job was revoked");
        assert_served_by_levels(&tree, pen.leaf()).await;
        assert_intact(&tree).await;
    });
}

/// The second begins while a job of the first waits for its upload and for each hedge of that.
async fn overlapping_repairs(world: &Arc<World>) -> Arc<Tree> {
    let (tree, pen) = built_trunk(world, Settings::tiny()).await;
    spoil(world, &in_use(&tree, pen.leaf(), Object::Spans).await[0], true);
    let first = std::sync::OnceLock::new();
    let upload = world.store.trap_all(Mishap::SlowRequest, move |request| {
        request.writes(Object::Spans) && *first.get_or_init(|| request.key.clone()) == request.key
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
    assert!(exists(world, &upload.sprung().await.key), "its job was revoked");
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
        // The newest is merged soonest.
        let keys = in_use(&tree, pen.leaf(), Object::Rows).await;
        let key = keys.into_iter().max_by_key(|key| key.rsplit('/').next().map(String::from)).unwrap();
        spoil(&world, &key, false);
        for _ in 0..10 {
            pen.write(200).await;
            wait(2.0).await;
        }
        let requests = world.store.requests_during(wait(5.0)).await;
        assert!(requests.iter().any(|request| request.key.as_ref() == key), "no job fails on it");
        let found = tree.cluster.repair("main").await.unwrap();
        assert!(found.level_problems.is_empty(), "{found:?}");
        fall_silent(&tree.cluster).await;
        assert_served_by_levels(&tree, pen.leaf()).await;
        assert_intact(&tree).await;
    });
}
