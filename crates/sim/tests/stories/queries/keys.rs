//! Keys lie apart from events: they are stored once, and read only by the queries that return them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use rootline_engine::{Node, RunSettings, Settings};
use rootline_protocol::{Code, ExportQuery, reply};
use rootline_protocol::{Event, EventFilter, Format, Keys, NodeId, PathQuery, Payloads, StoreCost};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Request, World};
use xxhash_rust::xxh3::xxh3_128;

use crate::kit::*;

const BLOCK_NODES: usize = 64;
const NODES: usize = 200 * BLOCK_NODES;
const FAULT_EVERY: u64 = 97;

fn settings() -> Settings {
    Settings {
        runs: RunSettings { window_bytes: 256 << 10, merge_bytes: 1 << 20, ..Settings::tiny().runs },
        block_nodes: BLOCK_NODES,
        block_bytes: 64 << 10,
        file_bytes: 64 << 10,
        slot_bytes: 64 << 10,
        stored_levels: [6, 8, 10, 13],
        memory_bytes: 4 << 30,
        most_cache_bytes: 64 << 20,
        ..Settings::tiny()
    }
}

/// The bytes that its hex digits spell. They do not compress, so they can be found in files.
fn key(id: NodeId) -> u128 {
    xxh3_128(&id.to_le_bytes())
}

/// Appends one batch. Each node has a key and maybe a `log`, and a few a `fault`.
async fn write(tree: &Tree, pen: &mut Pen, nodes: usize, has_logs: bool) {
    let start = tree.model.lock().next_id(pen.stream);
    for id in start..start + nodes as u64 {
        let kinds =
            has_logs.then_some("log").into_iter().chain(id.is_multiple_of(FAULT_EVERY).then_some("fault"));
        let (mut payload, body) = (Payloads::default(), id.to_string());
        let events = kinds.map(|kind| Event { kind, time: None, body: body.as_bytes() });
        payload.push(Some(&format!("{:032x}", key(id))), events);
        pen.tip = Some(tree.model.lock().add(pen.stream, pen.tip, payload));
    }
    pen.send(start..start + nodes as u64).await;
}

async fn keyed_trunk(world: &Arc<World>, settings: Settings) -> (Arc<Tree>, Pen) {
    let (cluster, tree) = scene_with(world, [1, 1, 1], settings).await;
    let windows = world.store.trap_all(Mishap::Error, |request| request.writes(Object::RunsManifest));
    let mut pen = Pen::open(&tree, "query-0").await;
    for _ in 0..NODES / BLOCK_NODES {
        write(&tree, &mut pen, BLOCK_NODES, true).await;
        wait(0.05).await;
    }
    wait(5.0).await;
    windows.release();
    fall_silent(&cluster).await;
    (tree, pen)
}

/// The places of the pen's keys in these bytes, and their nodes.
fn keys_in(bytes: &[u8], pen: &Pen) -> Vec<(usize, NodeId)> {
    let nodes: BTreeMap<_, _> = (pen.stream..=pen.leaf()).map(|id| (key(id).to_be_bytes(), id)).collect();
    bytes
        .array_windows::<16>()
        .enumerate()
        .filter_map(|(at, window)| Some((at, *nodes.get(window)?)))
        .collect()
}

fn object(world: &World, name: &str) -> Vec<u8> {
    world.store.bucket.lock().get(name).unwrap().1.into()
}

fn faults(keys: Keys) -> PathQuery {
    PathQuery { filter: EventFilter::of_kinds(["fault"]), keys, ..PathQuery::default() }
}

struct Reading {
    cost: StoreCost,
    /// For each request, the nodes whose keys it got. Those in Arrow messages are not seen.
    of_spans: Vec<Vec<NodeId>>,
    of_runs: Vec<Vec<NodeId>>,
    ends_with_spans: bool,
}

async fn read_cold(tree: &Tree, pen: &Pen, query: &PathQuery) -> Reading {
    tree.cluster.restart("query-0").await;
    let (world, mut cost) = (tree.world(), StoreCost::default());
    let ask =
        async { cost = tree.narrowed_path("query-0", pen.leaf(), query, Format::Arrow).await.unwrap().cost };
    let requests = world.store.requests_during(ask).await;
    let keys = |(name, start, end): (&str, u64, u64)| {
        let bytes = object(world, name);
        keys_in(&bytes[start as usize..bytes.len().min(end as usize)], pen)
            .into_iter()
            .map(|(_, id)| id)
            .collect()
    };
    let [of_spans, of_runs] = [Object::Spans, Object::Data].map(|sort| {
        let reads = requests.iter().filter(|read| read.is_from("query-0") && read.reads(sort));
        let ranges =
            reads.filter_map(|read| read.range.as_ref().map(|at| (read.key.as_ref(), at.start, at.end)));
        BTreeSet::from_iter(ranges).into_iter().map(keys).collect()
    });
    let last = requests
        .iter()
        .rfind(|read| read.is_from("query-0") && (read.reads(Object::Spans) || read.reads(Object::Data)));
    Reading { cost, of_spans, of_runs, ends_with_spans: last.is_some_and(|read| read.reads(Object::Spans)) }
}

/// The mean of many cold paths. One may count a round more or less, by which of its reads meet another in flight.
async fn usual_rounds(tree: &Tree, pen: &Pen, query: &PathQuery) -> f64 {
    const READINGS: u32 = 160;
    let mut rounds = 0;
    for _ in 0..READINGS {
        tree.cluster.restart("query-0").await;
        rounds += tree.narrowed_path("query-0", pen.leaf(), query, Format::Arrow).await.unwrap().cost.rounds;
    }
    f64::from(rounds) / f64::from(READINGS)
}

#[test]
fn a_run_holds_each_key_once_and_as_16_bytes() {
    stories(0..2, |world| async move {
        let (tree, pen) = keyed_trunk(&world, settings()).await;
        let runs =
            world.stored(Object::Data).iter().flat_map(|name| object(&world, name)).collect::<Vec<_>>();
        assert_eq!(keys_in(&runs, &pen).len(), NODES);
        assert_intact(&tree).await;
    });
}

#[test]
fn a_path_reads_the_keys_that_it_returns_and_they_add_no_round() {
    let ends_with_spans = &AtomicBool::new(false);
    story(|world| async move {
        let (tree, pen) = keyed_trunk(&world, with_long_copies(settings())).await;
        world.store.faults.lock().latency_ms = 0;
        let none = read_cold(&tree, &pen, &faults(Keys::None)).await;
        let matching = read_cold(&tree, &pen, &faults(Keys::Matching)).await;
        let only_matches =
            read_cold(&tree, &pen, &PathQuery { matching_only: true, ..faults(Keys::All) }).await;
        let all = read_cold(&tree, &pen, &faults(Keys::All)).await;
        let all_events =
            read_cold(&tree, &pen, &PathQuery { keys: Keys::None, ..PathQuery::default() }).await;
        for Reading { of_spans, of_runs, .. } in [&none, &all_events] {
            assert_eq!([of_spans.concat(), of_runs.concat()].concat(), [0; 0]);
        }
        assert!(all.cost.bytes >= none.cost.bytes + 16 * NODES as u64);
        let is_fault = |id: &NodeId| id.is_multiple_of(FAULT_EVERY);
        assert!(matching.of_runs.iter().all(|block| block.is_empty() || block.iter().any(is_fault)));
        for Reading { of_spans, .. } in [&matching, &only_matches] {
            // In a short span even one fault is not rare, and so has no keys apart.
            let is_short = |keys: &[NodeId]| keys.len() < BLOCK_NODES && keys.iter().any(is_fault);
            assert!(!of_spans.concat().is_empty());
            assert!(of_spans.iter().all(|keys| keys.iter().all(is_fault) || is_short(keys)), "{of_spans:?}");
        }
        for Reading { of_spans, .. } in [&all, &only_matches] {
            assert!(of_spans.len() <= none.of_spans.len());
        }
        ends_with_spans.fetch_or(none.ends_with_spans, Relaxed);
        let without_keys = usual_rounds(&tree, &pen, &faults(Keys::None)).await;
        for matching_only in [false, true] {
            let query = PathQuery { matching_only, ..faults(Keys::All) };
            let rounds = usual_rounds(&tree, &pen, &query).await;
            assert!(rounds < without_keys + 0.25, "{rounds} rounds with keys and {without_keys} without");
        }
    });
    assert!(ends_with_spans.load(Relaxed), "spans' heads are in the last round of some path without keys");
}

#[test]
fn matching_keys_are_not_read_for_a_block_whose_matches_are_off_the_path() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings()).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        // Each block has a fault in its second node, on a branch of its own. Only the first has one on the path.
        for block in 0..6 {
            let start = tree.model.lock().next_id(pen.stream);
            for id in start..start + BLOCK_NODES as u64 {
                let (mut payload, is_branch) = (Payloads::default(), id == start + 1);
                let fault = (is_branch || (block, id) == (0, start)).then_some(Event {
                    kind: "fault",
                    time: None,
                    body: b"",
                });
                payload.push(
                    Some(&format!("{:032x}", key(id))),
                    fault.into_iter().chain([Event { kind: "log", time: None, body: &[b'x'; 100] }]),
                );
                let added = tree.model.lock().add(pen.stream, pen.tip, payload);
                pen.tip = if is_branch { pen.tip } else { Some(added) };
            }
            pen.send(start..start + BLOCK_NODES as u64).await;
        }
        cluster.kill("compact-0");
        wait(30.0).await;
        let keys = read_cold(&tree, &pen, &faults(Keys::Matching)).await.of_runs.concat();
        assert_eq!(keys, Vec::from_iter(pen.stream..pen.stream + BLOCK_NODES as u64));
    });
}

#[test]
fn every_choice_of_keys_is_right_from_short_and_from_long_copies() {
    for settings in [settings, || with_long_copies(settings())] {
        stories(0..2, |world| async move {
            let (tree, pen) = keyed_trunk(&world, settings()).await;
            let logs = EventFilter { contains: Some(b"77".into()), ..EventFilter::of_kinds(["log"]) };
            for filter in [EventFilter::default(), EventFilter::of_kinds(["fault"]), logs] {
                for (_, keys) in Keys::NAMES {
                    let query = PathQuery { filter: filter.clone(), keys, ..PathQuery::default() };
                    for format in [Format::Arrow, Format::Compact, Format::Json] {
                        tree.narrowed_path("query-0", pen.leaf(), &query, format).await.unwrap();
                    }
                }
            }
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn damaged_keys_of_a_span_change_no_path_and_are_repaired() {
    stories(0..2, |world| async move {
        let (tree, pen) = keyed_trunk(&world, settings()).await;
        let mut damaged = world.stored(Object::Spans);
        damaged.retain(|name| {
            let places = keys_in(&object(&world, name), &pen);
            world.store.bucket.lock().damage(name, |bytes| places.iter().for_each(|&(at, _)| bytes[at] ^= 1));
            !places.is_empty()
        });
        assert!(!damaged.is_empty());
        for (_, keys) in Keys::NAMES {
            read_cold(&tree, &pen, &faults(keys)).await;
            // Its heads are cached now.
            tree.narrowed_path("query-0", pen.leaf(), &faults(Keys::All), Format::Arrow).await.unwrap();
        }
        let found = tree.cluster.verify("main").await.unwrap().level_problems;
        assert!(damaged.iter().any(|name| found.iter().any(|line| line.contains(name))), "{found:?}");
        tree.cluster.repair("main").await.unwrap();
        assert_intact(&tree).await;
    });
}

#[test]
fn a_cached_head_finds_its_keys_in_the_block_that_a_merge_has_joined_it_to() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings()).await;
        let merges = world.store.trap_all(Mishap::Error, |request: &Request| request.writes(Object::Data));
        let mut pen = Pen::open(&tree, "query-0").await;
        for _ in 0..6 {
            write(&tree, &mut pen, 10, true).await;
        }
        tree.narrowed_path("query-0", pen.leaf(), &faults(Keys::None), Format::Json).await.unwrap();
        merges.release();
        fall_silent(&cluster).await;
        tree.narrowed_path("query-0", pen.leaf(), &faults(Keys::All), Format::Json).await.unwrap();
    });
}

#[test]
fn nodes_with_only_keys_can_be_sent_again() {
    story(|world| async move {
        let (_, tree) = scene_with(&world, [1, 1, 1], settings()).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        write(&tree, &mut pen, 40, false).await;
        pen.send(pen.stream + 3..pen.leaf()).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn fresh_keys_come_from_the_owner_only_if_they_are_wanted_and_outlast_a_merge() {
    for keys in [Keys::All, Keys::None] {
        story(|world| async move {
            let settings = Settings { idle_after: std::time::Duration::from_secs(600), ..settings() };
            let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
            let merges =
                world.store.trap_all(Mishap::Error, |request: &Request| request.writes(Object::Data));
            let mut pen = Pen::open(&tree, "ingest-0").await;
            for _ in 0..6 {
                write(&tree, &mut pen, 20, true).await;
                tree.narrowed_path("query-0", pen.leaf(), &faults(keys), Format::Json).await.unwrap();
            }
            merges.release();
            fall_silent(&cluster).await;
            let ask = async {
                drop(
                    tree.narrowed_path("query-0", pen.leaf(), &faults(Keys::All), Format::Json)
                        .await
                        .unwrap(),
                )
            };
            let requests = world.store.requests_during(ask).await;
            let reads = reads_of(&requests, Object::Data) + reads_of(&requests, Object::Slot);
            assert!(if keys == Keys::All {
                reads == 0
            } else {
                reads + reads_of(&requests, Object::Cells) > 0
            });
        });
    }
}

#[test]
fn a_key_that_many_blocks_have_takes_no_read_for_each() {
    stories(0..1, |world| async move {
        let sizes = Settings {
            block_nodes: 1,
            page_rows: 1024,
            file_bytes: 1 << 20,
            slot_bytes: 1 << 20,
            ..settings()
        };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], sizes).await;
        Pen::open(&tree, "query-0").await.write_alike(2000, Some("timeout"), b"").await;
        fall_silent(&cluster).await;
        cluster.restart("query-0").await;
        let ask = async { tree.find_key("query-0", "timeout").await.unwrap() };
        let reads = reads_of(&world.store.requests_during(ask).await, Object::Data);
        assert!(reads <= 6, "{reads} reads");
    });
}

#[test]
fn many_keys_and_ids_are_looked_up_with_fewer_reads_than_they_are_many() {
    stories(0..1, |world| async move {
        let mut sizes = Settings { page_rows: 64, ..settings() };
        (sizes.table.page_rows, sizes.table.file_rows) = (32, 512);
        let (cluster, tree) = scene_with(&world, [1, 1, 1], sizes).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        for _ in 0..NODES / BLOCK_NODES {
            write(&tree, &mut pen, BLOCK_NODES, true).await;
            wait(0.05).await;
        }
        fall_silent(&cluster).await;
        cluster.restart("query-0").await;
        write(&tree, &mut pen, BLOCK_NODES, true).await;

        // The last two are not saved.
        let asked = Vec::from_iter((pen.stream..pen.leaf()).step_by(3).chain(pen.leaf()..pen.leaf() + 3));
        let keys = Vec::from_iter(asked.iter().map(|&id| format!("{:032x}", key(id))));
        let expected =
            Vec::from_iter(asked.iter().map(|&id| Vec::from_iter((id <= pen.leaf()).then_some(id))));
        let find = cluster.call("query-0", |node| async move { node.find_keys("main", keys).await });
        let requests = world.store.requests_during(async { assert_eq!(find.await.unwrap(), expected) }).await;
        assert!(requests.len() < asked.len() / 20, "{} requests", requests.len());

        let read = async |ids: Vec<NodeId>| {
            let ask = |node: Node| async move {
                let chunks = node.export("main", ExportQuery::Nodes(ids), Format::Arrow).await?;
                reply::decode_chunks(Format::Arrow, chunks.try_collect::<Vec<_>>().await?)
            };
            cluster.call("query-0", ask).await
        };
        let (saved, rows) = (expected.concat(), read(expected.concat()).await.unwrap());
        assert_eq!(BTreeSet::from_iter(&rows.ids), BTreeSet::from_iter(&saved));
        let modelled = tree.model.lock().forest(&rows.ids, &Default::default(), &Default::default());
        assert!(rows.len() == saved.len() && rows == modelled);
        assert_eq!(read(asked).await.unwrap_err().code, Code::UnknownNode);
    });
}

#[test]
fn a_look_up_never_finds_a_child_without_its_parent() {
    for is_of_many_keys in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            let [mut first, mut second] = [pen_in(&tree, 0).await, pen_in(&tree, 1).await];
            [first.via, second.via] = ["ingest-0"; 2].map(String::from);
            cluster.restart("query-0").await;
            let slow = hold(&world, "query-0", |request| {
                request.reads(Object::Manifest)
                    && rootline_sim::layout::partition_at(request.key.as_ref()) == Some(1)
            });
            let look_up = cluster.call("query-0", move |node: Node| async move {
                match is_of_many_keys {
                    true => Ok(node.find_keys("main", vec!["k".into()]).await?.concat()),
                    false => node.find_key("main", "k").await,
                }
            });
            let (found, both) = tokio::join!(biased; look_up, async {
                slow.sprung().await;
                wait(1.0).await;
                let parent = first.write_alike(1, Some("k"), b"").await;
                second.tip = Some(parent);
                let child = second.write_alike(1, Some("k"), b"").await;
                slow.release();
                [parent, child]
            });
            let found = found.unwrap();
            assert!(found.contains(&both[0]) || found.is_empty(), "{found:?} of {both:?}");
        });
    }
}
