//! Paths from levels that are sorted by cell: the right answers, in few rounds, whatever is missing.

use std::collections::BTreeSet;
use std::iter::successors;
use std::sync::Arc;

use futures::future::join_all;
use itertools::Itertools;
use rootline_engine::Settings;
use rootline_engine_base::format::cell_runs::RunsManifest;
use rootline_engine_base::format::names::is_value_file;
use rootline_engine_base::format::record::Record;
use rootline_engine_base::format::spine::SpineRow;
use rootline_engine_base::format::table::{Body, decode_file, encode_file};
use rootline_protocol::{EventFilter, NodeId, PathQuery, StoreCost};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::{ask_every_question, fall_silent, inputs};
use rootline_sim::world::{Request, World};

use crate::cell_jobs::stored_nodes;
use crate::kit::*;

fn settings() -> Settings {
    Settings { stored_levels: [2, 4, 7, 9], ..Settings::tiny() }
}

/// A head takes two rounds, and the spine has no lists.
fn with_usual_tables() -> Settings {
    Settings { table: Settings::for_memory(0).table, full_run_bytes: 1 << 30, ..settings() }
}

/// With its key.
fn manifest(world: &World) -> (String, RunsManifest) {
    let key = world.stored(Object::RunsManifest).pop().expect("there are runs");
    let manifest = RunsManifest::decode(&world.store.bucket.lock().get(&key).unwrap().1).unwrap();
    (key, manifest)
}

fn key_of(world: &World, file: u64) -> String {
    let is_it = |key: &String| u64::from_str_radix(key.rsplit('/').next().unwrap(), 16) == Ok(file);
    world.stored(Object::Cells).into_iter().find(is_it).expect("the file is stored")
}

fn spine_files(world: &World) -> Vec<String> {
    manifest(world).1.spine.segments().map(|segment| key_of(world, segment.name)).collect()
}

fn spine_rows(world: &World) -> Vec<SpineRow> {
    let mut rows = Vec::new();
    for segment in manifest(world).1.spine.segments() {
        if let (Body::Rows { index_end }, key) = (&segment.body, key_of(world, segment.name)) {
            rows.extend(decode_file(&world.store.bucket.lock().get(&key).unwrap().1, *index_end).unwrap());
        }
    }
    rows
}

fn reads_runs(request: &Request) -> bool {
    request.reads(Object::Cells)
}

/// Three writers pass a trunk among them, and leave dead ends beside it. After each `pause_every` batches they rest for so
/// long that the next parent is stale. Gives the last node of each batch of the trunk.
async fn bush(
    world: &Arc<World>,
    settings: Settings,
    batches: usize,
    pause_every: usize,
) -> (Arc<Tree>, Vec<NodeId>) {
    let (cluster, tree) = scene_with(world, [1, 1, 1], settings).await;
    let (mut pens, mut trunk) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        pens.push(Pen::open(&tree, "ingest-0").await);
    }
    for batch in 1..=batches {
        let fork = trunk.last().copied();
        (pens[0].tip, pens[1].tip) = (fork, fork);
        trunk.push(pens[0].write(world.dice.roll(20..60)).await);
        pens[1].write(world.dice.roll(1..30)).await;
        pens.rotate_left(1);
        wait(if batch % pause_every == 0 { 10.0 } else { 0.2 }).await;
    }
    fall_silent(&cluster).await;
    (tree, trunk)
}

async fn cold_cost(tree: &Tree, leaf: NodeId) -> (StoreCost, Vec<Request>) {
    tree.cluster.restart("query-0").await;
    let mut cost = StoreCost::default();
    let ask = async { cost = tree.path("query-0", leaf).await.unwrap().cost };
    let mut requests = tree.world().store.requests_during(ask).await;
    requests.retain(|request| request.is_from("query-0"));
    (cost, requests)
}

async fn ask_at_random(tree: &Tree, questions: usize) {
    let (dice, saved) = (tree.dice(), tree.model.lock().saved().to_vec());
    for question in 0..questions {
        if question % 8 == 0 {
            tree.cluster.restart("query-0").await;
        }
        let leaf = dice.pick(&saved);
        let depth = tree.model.lock().node(leaf).unwrap().depth;
        tree.narrowed_path("query-0", leaf, &inputs::path_query(dice, depth), inputs::format(dice))
            .await
            .unwrap();
        tree.common_ancestor("query-0", &[leaf, dice.pick(&saved)]).await.unwrap();
    }
}

#[test]
fn every_question_has_its_answer_from_the_runs() {
    stories(0..3, |world| async move {
        let (tree, _) = bush(&world, settings(), 50, 12).await;
        let ask = async {
            ask_at_random(&tree, 60).await;
            for _ in 0..3 {
                ask_every_question(&tree).await;
            }
        };
        assert!(world.store.requests_during(ask).await.iter().any(reads_runs));
    });
}

#[test]
fn a_deep_path_reads_few_blocks_in_few_rounds_and_the_spine_saves_most_of_those() {
    stories(0..3, |world| async move {
        let (tree, trunk) = bush(&world, with_usual_tables(), 120, 40).await;
        let leaf = trunk[100];
        // The path has 500 blocks, and about 30 cells.
        let (cost, requests) = cold_cost(&tree, leaf).await;
        let blocks = reads_of(&requests, Object::Data);

        tree.cluster.kill("compact-0");
        spine_files(&world).iter().for_each(|key| world.lose(key));
        let (without, requests) = cold_cost(&tree, leaf).await;
        let heads = reads_of(&requests, Object::Data);
        assert!(blocks < 40 && 2 * blocks < heads && heads < 200, "{blocks} and {heads} reads of blocks");
        assert!(cost.rounds <= 14 && without.rounds <= 60, "{cost:?} and {without:?}");
    });
}

#[test]
fn a_path_that_was_promoted_often_comes_from_trunks_and_does_without_them() {
    stories(0..3, |world| async move {
        let (tree, trunk) = bush(&world, with_usual_tables(), 90, 2).await;
        let (leaf, is_trunk) = (trunk[85], |key: &str| {
            is_value_file(u64::from_str_radix(key.rsplit('/').next().unwrap(), 16).unwrap())
        });
        let (cost, requests) = cold_cost(&tree, leaf).await;
        assert!(requests.iter().any(|request| reads_runs(request) && is_trunk(request.key.as_ref())));

        // This node has the outlines, and meets the loss only when it comes to the events.
        tree.cluster.kill("compact-0");
        tree.cluster.restart("query-0").await;
        let bare = PathQuery { filter: EventFilter::of_kinds(["absent"]), ..PathQuery::default() };
        tree.narrowed_path("query-0", leaf, &bare, Default::default()).await.unwrap();
        world.stored(Object::Cells).iter().filter(|key| is_trunk(key)).for_each(|key| world.lose(key));
        tree.path("query-0", leaf).await.unwrap();
        let (without, others) = cold_cost(&tree, leaf).await;
        let blocks = [requests, others].map(|requests| reads_of(&requests, Object::Data));
        assert!(2 * blocks[0] < blocks[1], "{blocks:?} reads of blocks, in {cost:?} and {without:?}");
        ask_at_random(&tree, 10).await;
    });
}

/// A row ends after about 500 nodes here, and a third of the cells are too small for a window to name their tops.
#[test]
fn a_row_that_many_others_go_on_in_is_made_however_small_its_cell_is() {
    stories(0..3, |world| async move {
        let settings = Settings { stored_levels: [2, 3, 4, 9], ..with_usual_tables() };
        let (tree, trunk) = bush(&world, settings, 100, 10).await;
        let rows = spine_rows(&world).into_iter().unique_by(|row| row.cell).collect_vec();
        let ends = rows.iter().filter_map(|row| row.links.last()).sorted().dedup_with_count();
        let ends = ends.filter(|&(rows, _)| rows >= 5).map(|(_, &end)| end).collect_vec();
        let lacking = ends.iter().filter(|&&end| rows.iter().all(|row| row.top() != Some(end))).collect_vec();
        assert!(!ends.is_empty() && lacking.is_empty(), "{lacking:?} of {ends:?} have no row");
        tree.path("query-0", trunk[95]).await.unwrap();
    });
}

/// A climb reads the path's pages in each cell that the depths touch, and one cell can have a fifth of this path.
#[test]
fn the_last_nodes_of_a_path_cost_a_small_part_of_the_whole_and_others_cost_their_cells() {
    stories(0..2, |world| async move {
        let (tree, trunk) = bush(&world, settings(), 80, 1000).await;
        let whole = cold_cost(&tree, trunk[70]).await.0.bytes as f64;
        let share_from = async |first: usize| {
            tree.cluster.restart("query-0").await;
            let (from_depth, to_depth) = (Some(first as u32), Some(first as u32 + 100));
            let query = PathQuery { from_depth, to_depth, ..PathQuery::default() };
            let reply = tree.narrowed_path("query-0", trunk[70], &query, Default::default()).await;
            reply.unwrap().cost.bytes as f64 / whole
        };
        let nodes = stored_nodes(&tree);
        let upwards = successors(Some(trunk[70]), |&id| tree.model.lock().node(id).unwrap().parent);
        let mut cells = upwards.map(|id| nodes.get(&id).map(|&(cell, _)| cell)).collect_vec();
        cells.reverse();

        let last = share_from(cells.len() - 101).await;
        assert!(last < 1.0 / 3.0, "the last nodes cost {last:.2} of the whole");
        let (mut shares, mut all_cells) = (Vec::new(), 0.0);
        for first in (0..cells.len() - 101).step_by(100) {
            let touched = BTreeSet::from_iter(&cells[first..=first + 100]);
            let in_those = cells.iter().filter(|cell| touched.contains(cell)).count();
            let (share, of_cells) = (share_from(first).await, in_those as f64 / cells.len() as f64);
            assert!(share < of_cells + 0.1, "from {first}: {share:.2}, in cells of {of_cells:.2}");
            shares.push(share);
            all_cells += of_cells;
        }
        // The dice may have drawn cells that alone come to more than a fifth.
        let most = (shares.len() as f64 / 5.0).max(all_cells + shares.len() as f64 / 40.0);
        assert!(shares.iter().sum::<f64>() < most, "{shares:.2?}, in cells of {all_cells:.2} in all");
    });
}

#[test]
fn two_hundred_cold_queries_read_each_page_once() {
    stories(0..2, |world| async move {
        let settings = Settings { memory_bytes: 2 << 30, ..settings() };
        let (tree, trunk) = bush(&world, settings, 30, 1000).await;
        let alone = cold_cost(&tree, trunk[25]).await.1.iter().filter(|request| reads_runs(request)).count();
        tree.cluster.restart("query-0").await;
        let stampede = async {
            let paths = join_all((0..200).map(|up| tree.path("query-0", trunk[25] - up % 20))).await;
            assert!(paths.iter().all(Result::is_ok));
        };
        let requests = world.store.requests_during(stampede).await;
        let reads =
            Vec::from_iter(requests.iter().filter(|request| reads_runs(request)).map(Request::to_string));
        assert_eq!(reads.len(), BTreeSet::from_iter(&reads).len(), "{reads:#?}");
        assert!((1..2 * alone).contains(&reads.len()), "{} reads, and {alone} for one query", reads.len());
    });
}

#[test]
fn no_lost_file_and_no_flipped_bit_in_the_runs_changes_a_path() {
    stories(0..2, |world| async move {
        let (tree, trunk) = bush(&world, settings(), 16, 7).await;
        tree.cluster.kill("compact-0");
        for key in [Object::Cells, Object::RunsManifest].map(|sort| world.stored(sort)).concat() {
            let size = world.store.bucket.lock().get(&key).unwrap().1.len();
            for at in (0..size).step_by(size / 4).chain([size - 1]) {
                let flip = || world.store.bucket.lock().damage(&key, |bytes| bytes[at] ^= 4);
                flip();
                cold_path(&tree, trunk[15]).await;
                flip();
            }
        }
        // This node has the outlines, and meets the loss only when it comes to the events.
        tree.cluster.restart("query-0").await;
        let bare = PathQuery { filter: EventFilter::of_kinds(["absent"]), ..PathQuery::default() };
        tree.narrowed_path("query-0", trunk[15], &bare, Default::default()).await.unwrap();
        for key in &world.stored(Object::Cells) {
            world.lose(key);
            tree.path("query-0", trunk[15]).await.unwrap();
        }
        ask_at_random(&tree, 10).await;
    });
}

/// Two cells may share a hash. Here every cell has the row of another, which may be of another branch.
#[test]
fn the_row_of_another_cell_changes_no_answer() {
    stories(0..3, |world| async move {
        let (tree, trunk) = bush(&world, with_usual_tables(), 30, 4).await;
        let mut rival = Pen::open(&tree, "ingest-0").await;
        for _ in 0..20 {
            rival.write(60).await;
            wait(0.3).await;
        }
        fall_silent(&tree.cluster).await;
        tree.cluster.kill("compact-0");

        let ((key, mut manifest), rows) = (manifest(&world), spine_rows(&world));
        let cells = BTreeSet::from_iter(rows.iter().map(|row| row.cell));
        assert!(cells.len() > 5, "{} rows", cells.len());
        let forged = Vec::from_iter(cells.iter().map(|&cell| SpineRow { cell, ..world.dice.pick(&rows) }));
        let name = manifest.spine.segments().next().unwrap().name;
        let (segment, bytes) = encode_file(name, &forged, 4, true);
        (manifest.spine.runs, manifest.spine.merging) = (vec![vec![segment]], Vec::new());
        for (key, bytes) in [(key_of(&world, name), bytes), (key, manifest.encode())] {
            world.store.bucket.lock().damage(&key, |stored| *stored = bytes.to_vec());
        }

        for leaf in trunk.into_iter().chain([rival.leaf()]) {
            cold_path(&tree, leaf).await;
        }
        ask_at_random(&tree, 40).await;
    });
}
