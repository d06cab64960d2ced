//! Stored objects are damaged for good.

use std::ops::Range;
use std::sync::Arc;

use rootline_engine::Settings;
use rootline_protocol::{Code, EventFilter, Format, NodeId, PathQuery, Result, Role};
use rootline_sim::Tree;
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::workload::{assert_verified, fall_silent};
use rootline_sim::world::{Request, World};

use crate::kit::*;

/// Runs `check` while every copy of one object is damaged, with `query-0`'s caches empty, and then mends it.
async fn while_damaged(tree: &Tree, key: &str, damage: impl Fn(&mut Vec<u8>), check: impl AsyncFnOnce()) {
    let bucket = &tree.world().store.bucket;
    let copies = tree.world().copies_of(key);
    let sound = bucket.lock().clone();
    copies.iter().for_each(|key| bucket.lock().damage(key, &damage));
    *tree.cluster.excuses_corrupt.lock() = true;
    tree.cluster.restart("query-0").await;
    check().await;
    copies
        .iter()
        .for_each(|key| bucket.lock().damage(key, |bytes| *bytes = sound.get(key).unwrap().1.to_vec()));
}

/// Either copy of a slot may be named.
fn without_copy(key: &str) -> &str {
    SlotKey::parse(key).and(key.split_once('/')).map_or(key, |(_, place)| place)
}

async fn assert_verify_names(tree: &Tree, key: &str) {
    let problems =
        tree.cluster.verify(tree.name).await.map_or_else(|error| vec![error.message], |found| found.problems);
    assert!(
        problems.iter().any(|problem| problem.contains(without_copy(key))),
        "{key} is not among {problems:?}"
    );
}

fn assert_corrupt<T: std::fmt::Debug>(reply: Result<T>, key: &str) {
    let error = reply.unwrap_err();
    assert!(
        error.code == Code::Corrupt && error.message.contains(without_copy(key)),
        "{error:?} does not blame {key}"
    );
}

/// A path whose first 40 nodes are in runs and whose last 10 are in the log, with no compactor left.
async fn runs_and_log(world: &Arc<World>) -> (Arc<Tree>, Pen) {
    let (cluster, tree) = scene(world, [1, 1, 1]).await;
    let mut pen = Pen::start(&tree, 40).await;
    fall_silent(&cluster).await;
    cluster.kill("compact-0");
    pen.write(5).await;
    pen.write(5).await;
    (tree, pen)
}

#[test]
fn a_flipped_bit_anywhere_is_named_by_verify_and_never_changes_a_path() {
    stories(0..2, |world| async move {
        let (tree, pen) = runs_and_log(&world).await;
        let records = [world.stored(Object::Manifest), world.stored(Object::Descriptor)].concat();
        let mut refusals = 0;
        for key in [world.stored(Object::Data), world.commits(), records].concat() {
            let size = world.store.bucket.lock().get(&key).unwrap().1.len();
            for at in (0..size).step_by(23) {
                let check = async || {
                    assert_verify_names(&tree, &key).await;
                    // The client checks a path that does come: the damage may lie in what it does not need.
                    let path = tree.path("query-0", pen.leaf()).await;
                    if path.is_err() {
                        assert_corrupt(path, &key);
                        refusals += 1;
                    }
                };
                while_damaged(&tree, &key, |bytes| bytes[at] ^= 1 << (at % 8), check).await;
            }
        }
        assert!(refusals > 20);
        assert_verified(&tree).await;
    });
}

#[test]
fn a_flipped_bit_in_one_copy_of_a_slot_fails_no_query_and_is_repaired() {
    stories(0..2, |world| async move {
        let (tree, pen) = runs_and_log(&world).await;
        tree.cluster.kill("ingest-0");
        for key in world.commits().iter().flat_map(|slot| world.copies_of(slot)) {
            let size = world.store.bucket.lock().get(&key).unwrap().1.len();
            for at in (0..size).step_by(23) {
                world.store.bucket.lock().damage(&key, |bytes| bytes[at] ^= 1 << (at % 8));
                tree.cluster.restart("query-0").await;
                tree.path("query-0", pen.leaf()).await.unwrap();
                assert_verify_names(&tree, &key).await;
                assert_eq!(tree.cluster.repair("main").await.unwrap().problems, [""; 0]);
            }
        }
    });
}

#[test]
fn a_truncated_or_missing_file_is_named_and_gives_corrupt() {
    stories(0..4, |world| async move {
        let (tree, pen) = runs_and_log(&world).await;
        let key =
            world.stored(Object::Data).into_iter().find(|key| world.inspect(key).contains("ids ")).unwrap();
        let listing = world.inspect(&key);
        let (first_id, _) = listing.split_once("ids ").and_then(|(_, ids)| ids.split_once("..")).unwrap();
        let check = async || {
            assert_verify_names(&tree, &key).await;
            assert_corrupt(tree.path("query-0", first_id.parse().unwrap()).await, &key);
            assert_corrupt(tree.search(&EventFilter::default(), 100).await, &key);
        };
        for length in [0, 10, 200] {
            while_damaged(&tree, &key, |bytes| bytes.truncate(length), check).await;
        }
        world.store.bucket.lock().delete(&key);
        tree.cluster.restart_all().await;
        check().await;
        lose_levels(&tree).await;
        assert_corrupt(tree.path("query-0", pen.leaf()).await, &key);
    });
}

#[test]
fn a_damaged_slot_is_not_the_end_of_the_log() {
    story(|world| async move {
        let (tree, mut pen) = runs_and_log(&world).await;
        let (key, leaf) = (world.commits().remove(0), pen.leaf());
        let check = async || {
            // The owner has a sound copy of the slot's start, until it restarts.
            assert_eq!(tree.path("query-0", leaf).await.unwrap().nodes, 50);
            tree.cluster.restart("ingest-0").await;
            tree.cluster.restart("query-0").await;
            assert_corrupt(tree.path("query-0", leaf).await, &key);
            assert_corrupt(pen.attempt("ingest-0", 5).await.unwrap(), &key);
        };
        while_damaged(&tree, &key, |bytes| bytes[8] ^= 1, check).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn verify_names_a_slot_that_is_missing_from_the_middle_of_the_log() {
    story(|world| async move {
        let (tree, _) = runs_and_log(&world).await;
        let key = world.commits().remove(0);
        world.lose(&key);
        assert_verify_names(&tree, &key).await;
    });
}

#[test]
fn a_hole_in_a_log_gives_corrupt_and_no_shorter_log() {
    for width in [1, 6] {
        story(|world| async move {
            let (tree, mut pen) = runs_and_log(&world).await;
            let cluster = &tree.cluster;
            cluster.add(Role::Query).await;
            tree.describe("query-1").await.unwrap();
            let seen = world.commits().len();
            pen.write_slowly(width + 1).await;
            let (hole, sound) = (&world.commits()[seen..seen + width], world.store.bucket.lock().clone());
            let lost = Vec::from_iter(hole.iter().flat_map(|key| world.copies_of(key)));
            hole.iter().for_each(|key| world.lose(key));
            *cluster.excuses_corrupt.lock() = true;

            // While the owner has the lost slots' starts, an answer may still be whole.
            let third = cluster.add(Role::Query).await;
            match tree.describe(&third).await {
                Ok(whole) => assert_eq!(whole.nodes, tree.model.lock().saved().len() as u64),
                refusal => assert_corrupt(refusal, &hole[0]),
            }
            if let Err(refusal) = tree.path(&third, pen.leaf()).await {
                assert!(
                    refusal.code == Code::Corrupt && hole.iter().any(|key| refusal.message.contains(key))
                );
            }
            cluster.restart("ingest-0").await;

            // The second has listed the log lately. Its probes show a narrow hole at once.
            if width == 1 {
                assert_corrupt(tree.describe("query-1").await, &hole[0]);
            }
            assert_corrupt(tree.path("query-1", pen.leaf()).await, &hole[0]);
            assert_corrupt(tree.describe("query-0").await, &hole[0]);
            assert_corrupt(tree.find_key("query-0", "any").await, &hole[0]);
            assert_corrupt(pen.attempt("ingest-0", 5).await.unwrap(), &hole[0]);
            assert!(lost.iter().all(|key| !exists(&world, key)), "a fence has filled the hole");
            cluster.restart("query-0").await;
            assert_corrupt(tree.describe("query-0").await, &hole[0]);

            for key in &lost {
                let bytes = sound.get(key).unwrap().1;
                world.store.bucket.lock().put(&key.as_str().into(), bytes, &Default::default(), 0).unwrap();
            }
            tree.describe("query-1").await.unwrap();
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_tree_whose_log_has_a_hole_can_be_dropped() {
    story(|world| async move {
        let (tree, _) = runs_and_log(&world).await;
        let key = world.commits().remove(0);
        world.lose(&key);
        // Its writer stops if it misses one of its last slots.
        tree.cluster.restart("ingest-0").await;
        tree.drop_tree().await;
        Pen::start(&tree.create_again(1).await, 5).await;
    });
}

/// Sibling roots. A link stores twice their place in the stream, in a byte that stands nowhere else in a small
/// block's topology.
const TRUE_ROOT: u8 = 77;
const FALSE_ROOT: u8 = 78;

/// A path of three nodes, each in a stream of its own, merged. Returns the pens of the last two.
async fn three_streams(tree: &Arc<Tree>) -> [Pen; 2] {
    let mut roots = Pen::open(tree, "query-0").await;
    for _ in 0..100 {
        roots.tip = None;
        roots.number(1);
    }
    roots.send(roots.stream..roots.stream + 100).await;
    let mut parent = roots.stream + u64::from(TRUE_ROOT);
    let mut pens = [Pen::open(tree, "query-0").await, Pen::open(tree, "query-0").await];
    for pen in &mut pens {
        let id = tree.model.lock().add(
            pen.stream,
            Some(parent),
            rootline_sim::workload::bare_batch(0, vec![None]).payloads,
        );
        pen.send(id..id + 1).await;
        (pen.tip, parent) = (Some(id), id);
    }
    fall_silent(&tree.cluster).await;
    pens
}

/// Where the head of `id`'s block is stored: a cold query for that node alone reads it last, indexes aside.
async fn head_of(tree: &Tree, id: NodeId) -> (String, Range<usize>) {
    tree.cluster.restart("query-0").await;
    let query = PathQuery { last: Some(1), ..PathQuery::default() };
    let ask = async { drop(tree.narrowed_path("query-0", id, &query, Format::Json).await.unwrap()) };
    let requests = tree.world().store.requests_during(ask).await;
    let is_index = |request: &Request| request.range.as_ref().is_some_and(|range| range.start == 0);
    let Request { key, range, .. } =
        requests.iter().rfind(|request| request.reads(Object::Data) && !is_index(request)).unwrap();
    (key.to_string(), range.clone().map(|range| range.start as usize..range.end as usize).unwrap())
}

/// Points a head's links at the false root and mends its checksum, as a bug or bad memory would.
fn forge_links(head: &mut [u8]) {
    let (content, checksum) = head.split_last_chunk_mut().unwrap();
    let end_of_the_first_id = 8 + content[8..].iter().position(|&byte| byte < 0x80).unwrap();
    let links = &mut content[end_of_the_first_id..];
    assert!(links.contains(&(2 * TRUE_ROOT)));
    links.iter_mut().filter(|byte| **byte == 2 * TRUE_ROOT).for_each(|byte| *byte = 2 * FALSE_ROOT);
    *checksum = crc32c::crc32c(content).to_le_bytes();
}

#[test]
fn a_false_link_under_a_good_checksum_gives_corrupt_and_no_path() {
    stories(0..4, |world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let [_, leaf] = three_streams(&tree).await.map(|pen| pen.leaf());
        let (key, head) = head_of(&tree, leaf).await;
        let check = async || {
            // The levels may give the true path.
            assert!(tree.path("query-0", leaf).await.err().is_none_or(|error| error.code == Code::Corrupt));
            lose_levels(&tree).await;
            assert_eq!(tree.path("query-0", leaf).await.unwrap_err().code, Code::Corrupt);
        };
        while_damaged(&tree, &key, |bytes| forge_links(&mut bytes[head.clone()]), check).await;
    });
}

#[test]
fn a_merge_whose_nodes_do_not_balance_is_not_published() {
    story(|world| async move {
        // The run must stay unarchived, and its block must have room for any next node.
        let settings = Settings { block_bytes: 8192, full_run_files: usize::MAX, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let [mut middle, _] = three_streams(&tree).await;
        let (key, head) = head_of(&tree, middle.leaf()).await;

        // Merging joins the block to the stream's next one, and the node comes out with another parent.
        let check = async || {
            middle.write(1).await;
            let mut filler = Pen::start(&tree, 10).await;
            let merging = world.store.requests_during(filler.write_slowly(40)).await;
            assert!(
                merging.iter().any(|request| request.is_from("compact-0") && request.key.as_ref() == key)
            );
            assert!(exists(&world, &key), "the input was replaced");
            assert_verify_names(&tree, &key).await;
        };
        while_damaged(&tree, &key, |bytes| forge_links(&mut bytes[head.clone()]), check).await;
        cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
        assert!(!exists(&world, &key), "the mended input is merged");
    });
}
