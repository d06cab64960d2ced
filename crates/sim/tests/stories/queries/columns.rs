//! The levels hold ids, keys and common kinds apart, and replies are put together from those.

use std::sync::Arc;

use rootline_engine::Settings;
use rootline_protocol::{Event, EventFilter, Format, Keys, Leaves, PathQuery, PathsQuery, Payloads};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::{fall_silent, inputs};
use rootline_sim::world::{Mishap, World};
use xxhash_rust::xxh3::xxh3_128;

use crate::kit::*;

const BATCH_NODES: u64 = 64;

fn settings() -> Settings {
    Settings {
        block_nodes: BATCH_NODES as usize,
        block_bytes: 64 << 10,
        file_bytes: 256 << 10,
        slot_bytes: 64 << 10,
        stored_levels: [6, 7, 8, 11],
        memory_bytes: 4 << 30,
        most_cache_bytes: 64 << 20,
        ..Settings::tiny()
    }
}

/// A chain whose nodes have `log` and `cover` in either order, and now and then a `fault` between them. No body
/// compresses, and one node in `key_every` has a key.
async fn trunk(world: &Arc<World>, settings: Settings, batches: u64, key_every: u64) -> (Arc<Tree>, Pen) {
    let (cluster, tree) = scene_with(world, [1, 1, 1], settings).await;
    let mut pen = Pen::open(&tree, "query-0").await;
    for start in (0..batches).map(|batch| pen.stream + batch * BATCH_NODES).collect::<Vec<_>>() {
        for id in start..start + BATCH_NODES {
            let [first, last] = if id % 3 == 0 { ["log", "cover"] } else { ["cover", "log"] };
            let kinds = [Some(first), id.is_multiple_of(97).then_some("fault"), Some(last)];
            let bodies =
                [0, 1, 2].map(|event| xxh3_128(&(3 * u128::from(id) + event).to_le_bytes()).to_le_bytes());
            let events = kinds.into_iter().zip(&bodies);
            let events = events
                .filter_map(|(kind, body)| Some(Event { kind: kind?, time: Some(id as i64 % 5), body }));
            let mut payload = Payloads::default();
            payload.push(id.is_multiple_of(key_every).then(|| format!("state-{id}")).as_deref(), events);
            pen.tip = Some(tree.model.lock().add(pen.stream, pen.tip, payload));
        }
        pen.send(start..start + BATCH_NODES).await;
        wait(0.05).await;
    }
    fall_silent(&cluster).await;
    assert!(!world.stored(Object::Spans).is_empty());
    (tree, pen)
}

fn of_kinds<const N: usize>(kinds: [&str; N]) -> PathQuery {
    PathQuery { filter: EventFilter::of_kinds(kinds), ..PathQuery::default() }
}

#[test]
fn no_question_gets_the_columns_that_were_cached_for_another() {
    for key_every in [1, 200] {
        stories(0..2, |world| async move {
            let (tree, pen) = trunk(&world, settings(), 40, key_every).await;
            let filters = [
                EventFilter::of_kinds(["log"]),
                EventFilter::of_kinds(["fault"]),
                EventFilter::default(),
                EventFilter::of_kinds(["cover", "absent"]),
                EventFilter::of_kinds(["log", "fault"]),
                EventFilter::of_kinds(["log", "cover"]),
                EventFilter::of_kinds(["log", "cover", "fault"]),
                EventFilter::of_kinds(["absent"]),
                EventFilter { from_time: Some(3), ..EventFilter::of_kinds(["log"]) },
                EventFilter { contains: Some(b"a".into()), ..EventFilter::default() },
            ];
            for filter in filters {
                for ((_, keys), up) in Keys::NAMES.into_iter().zip([0, 0, 700]).chain([(Keys::NAMES[0], 701)])
                {
                    let path = PathQuery { filter: filter.clone(), keys, ..PathQuery::default() };
                    for format in [Format::Arrow, Format::Compact] {
                        tree.narrowed_path("query-0", pen.leaf() - up, &path, format).await.unwrap();
                    }
                    let leaves = Leaves::Ids(vec![pen.leaf() - up]);
                    tree.paths(&PathsQuery { leaves, path }, Format::Arrow).await.unwrap();
                }
            }
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_common_kind_is_read_without_the_others_and_all_filters_share_the_keys() {
    stories(0..2, |world| async move {
        let (tree, pen) = trunk(&world, settings(), 200, 1).await;
        let bytes = async |query: PathQuery| {
            tree.narrowed_path("query-0", pen.leaf(), &query, Format::Arrow).await.unwrap().cost.bytes
        };
        let bodies = 16 * 200 * BATCH_NODES;
        tree.cluster.restart("query-0").await;
        bytes(of_kinds(["fault"])).await;
        let logs = bytes(of_kinds(["log"])).await;
        assert!((bodies..bodies * 7 / 4).contains(&logs), "{logs} bytes for {bodies} of bodies");
        let all = bytes(PathQuery::default()).await;
        assert!(all > bodies * 3 / 2, "{all} bytes for {bodies} of each kind");
    });
}

#[test]
fn damage_to_the_frame_of_a_kind_changes_no_path_and_is_repaired() {
    stories(0..2, |world| async move {
        let (tree, pen) = trunk(&world, settings(), 40, 1).await;
        // A file ends with a body, and that with its last kind's frame and two checksums.
        for name in world.stored(Object::Spans) {
            world.store.bucket.lock().damage(&name, |bytes| *bytes.iter_mut().nth_back(20).unwrap() ^= 1);
        }
        tree.cluster.restart("query-0").await;
        for query in [of_kinds(["log"]), of_kinds(["cover"]), PathQuery::default()] {
            tree.narrowed_path("query-0", pen.leaf(), &query, Format::Arrow).await.unwrap();
        }
        assert!(!tree.cluster.verify("main").await.unwrap().level_problems.is_empty());
        tree.cluster.repair("main").await.unwrap();
        assert_intact(&tree).await;
    });
}

#[test]
fn the_blocks_of_a_small_tree_take_one_read_for_each_file() {
    stories(0..3, |world| async move {
        let (tree, pen) = trunk(&world, Settings { small_tree_bytes: 4 << 20, ..settings() }, 32, 1).await;
        let requests = cold_path(&tree, pen.leaf()).await;
        let reads = requests.iter().filter(|read| read.is_from("query-0") && read.reads(Object::Data));
        let starts: Vec<_> = reads.map(|read| read.range.as_ref().map(|range| range.start)).collect();
        assert!(!starts.is_empty() && starts.iter().all(|&start| start == Some(0)), "{starts:?}");
    });
}

#[test]
fn paths_that_fork_from_one_long_copy_each_get_their_own_nodes_and_events() {
    stories(0..1, |world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], with_long_copies(settings())).await;
        let windows = world.store.trap_all(Mishap::Error, |request| request.writes(Object::RunsManifest));
        let mut pen = Pen::start(&tree, 1).await;
        for _ in 0..100 {
            pen.write(60).await;
        }
        wait(5.0).await;
        windows.release();
        fall_silent(&cluster).await;
        assert!(copied_nodes(&world) > 5000, "{}", copied_nodes(&world));

        let depths = [511, 512, 513, 1024, 4095, 4096, 4097, 4607, 4608, 4609];
        for depth in depths.into_iter().chain((0..20).map(|_| world.dice.roll(0..6000))) {
            let others = [0; 2].map(|_| inputs::path_query(&world.dice, depth));
            for query in
                [of_kinds(["log"]), of_kinds(["fault"]), PathQuery::default()].into_iter().chain(others)
            {
                let (leaf, format) = (pen.stream + u64::from(depth), inputs::format(&world.dice));
                tree.narrowed_path("query-0", leaf, &query, format).await.unwrap();
            }
        }
    });
}
