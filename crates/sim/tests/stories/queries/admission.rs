//! More heavy queries come than a node can serve. All times are on the simulated clock.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use rootline_engine::{Caller, Node, Settings};
use rootline_protocol::{Code, Event, EventFilter, Format, NodeId, PathQuery, Payloads, Result, SearchQuery};
use rootline_protocol::{Leaves, PathsQuery, reply};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use tokio::time::Instant;

use crate::kit::*;

/// Asks a cold, small node 40 times at once. It must finish some, refuse the others promptly, and go on
/// answering light queries.
async fn assert_sheds_load<F>(tree: &Arc<Tree>, light: NodeId, heavy: impl Fn(Node) -> F + Copy)
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let (cluster, world) = (&tree.cluster, tree.world());
    cluster.settings.lock().memory_bytes = 64 << 20;
    cluster.settings.lock().most_cache_bytes = 200_000;
    cluster.restart("query-0").await;
    tree.path("query-0", light).await.unwrap();
    let began = world.now();
    let ask = async |_| (cluster.call("query-0", heavy).await, world.now() - began);
    let bystander = async {
        wait(1.0).await;
        let ask = move |node: Node| async move {
            node.path("main", light, PathQuery::default(), Format::Json).await
        };
        cluster.call("query-0", ask).await.unwrap();
        assert!(world.now() - began < Duration::from_millis(1200));
    };
    let (outcomes, ()) = tokio::join!(biased; join_all((0..40).map(ask)), bystander);
    let refusals: Vec<_> =
        outcomes.into_iter().filter_map(|(outcome, took)| Some((outcome.err()?, took))).collect();
    assert!((1..=38).contains(&refusals.len()), "{} refusals", refusals.len());
    for (refusal, took) in refusals {
        assert!(
            refusal.code == Code::Overloaded && took < Duration::from_secs(2),
            "{refusal} after {took:?}"
        );
    }
}

#[test]
fn paths_of_very_many_blocks_are_finished_or_refused_in_time() {
    stories(0..1, |world| async move {
        let settings = Settings { block_nodes: 1, slot_bytes: 1 << 20, ..Settings::tiny() };
        let (_, tree) = scene_with(&world, [1, 1, 0], settings).await;
        let mut pen = Pen::start(&tree, 1).await;
        let (root, leaf) = (pen.leaf(), pen.write(5000).await);
        let path = move |node: Node| async move {
            let reply = node.path("main", leaf, PathQuery::default(), Format::Arrow).await?;
            reply.body.try_collect::<Vec<_>>().await.expect("what was admitted is finished");
            Ok(())
        };
        assert_sheds_load(&tree, root, path).await;
    });
}

#[test]
fn a_path_reads_few_heads_at_once_if_they_list_very_many_kinds() {
    stories(0..1, |world| async move {
        let sizes = Settings { block_nodes: 1, file_bytes: 1 << 20, slot_bytes: 1 << 20, ..Settings::tiny() };
        let settings = Settings { page_rows: 1024, table: Settings::for_memory(0).table, ..sizes };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let (mut pen, mut payload) = (Pen::start(&tree, 1).await, Payloads::default());
        let kinds = Vec::from_iter((0..400).map(|number| format!("{number:0250}")));
        payload.push(None, kinds.iter().map(|kind| Event { kind, time: None, body: b"" }));
        for _ in 0..100 {
            let start = tree.model.lock().next_id(pen.stream);
            (0..10).for_each(|_| pen.tip = Some(tree.model.lock().add(pen.stream, pen.tip, payload.clone())));
            pen.send(start..start + 10).await;
        }
        fall_silent(&cluster).await;
        lose_levels(&tree).await;
        cluster.restart("ingest-0").await;
        cluster.restart("query-0").await;

        // By then the descent knows of more blocks than it may read. Each head has 100 kB.
        let (reads, held) = (AtomicUsize::new(0), Arc::new(Mutex::new(BTreeSet::new())));
        let noted = held.clone();
        let trap = hold(&world, "query-0", move |request| {
            let is_held = request.reads(Object::Data) && reads.fetch_add(1, Relaxed) >= 500;
            noted.lock().extend(is_held.then(|| request.to_string()));
            is_held
        });
        let count = async {
            while held.lock().is_empty() {
                wait(0.01).await;
            }
            wait(0.3).await;
            trap.release();
            held.lock().len()
        };
        let query = PathQuery { filter: EventFilter::of_kinds(["crash"]), ..PathQuery::default() };
        let (reply, at_once) =
            tokio::join!(tree.narrowed_path("query-0", pen.leaf(), &query, Format::Arrow), count);
        assert!(reply.is_ok() && (2..=32).contains(&at_once), "{at_once} heads at once");
    });
}

#[test]
fn searches_that_match_nothing_are_finished_or_refused_in_time() {
    stories(0..1, |world| async move {
        let (_, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 1).await;
        let root = pen.leaf();
        pen.write_alike(200, None, &[b'x'; 50_000]).await;
        world.store.faults.lock().latency_ms = 100;
        let search = |node: Node| async move {
            let filter = EventFilter {
                kinds: None,
                contains: Some(b"nothing has this".into()),
                ..EventFilter::default()
            };
            node.search("main", SearchQuery { filter, ..SearchQuery::default() }).await.map(drop)
        };
        assert_sheds_load(&tree, root, search).await;
    });
}

#[test]
fn look_ups_of_a_very_common_key_are_finished_or_refused_in_time() {
    stories(0..1, |world| async move {
        let settings =
            Settings { block_nodes: 1024, block_bytes: 1 << 16, page_rows: 512, ..Settings::tiny() };
        let (_, tree) = scene_with(&world, [1, 1, 0], settings).await;
        let mut pen = Pen::start(&tree, 1).await;
        let root = pen.leaf();
        pen.write_alike(20_000, Some("idle"), b"").await;
        tree.find_key("query-0", "idle").await.unwrap();
        assert_sheds_load(
            &tree,
            root,
            |node: Node| async move { node.find_key("main", "idle").await.map(drop) },
        )
        .await;
    });
}

#[test]
fn the_work_on_suggestions_is_bounded_and_every_unknown_kind_is_still_listed() {
    stories(0..1, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let (mut pen, mut payload) = (Pen::open(&tree, "query-0").await, Payloads::default());
        let known: Vec<_> = (0..500).map(|number| format!("{number:0255}")).collect();
        payload.push(None, known.iter().map(|kind| Event { kind, time: None, body: b"" }));
        let id = tree.model.lock().add(pen.stream, None, payload);
        pen.send(id..id + 1).await;

        let typos: BTreeSet<_> = (0..100).map(|number| format!("x{number:0254}")).collect();
        let ask = |node: Node| async move { node.unknown_kinds("main", &typos).await };
        let unknown = cluster.call("query-0", ask).await.unwrap();
        assert_eq!(unknown.len(), 100);
        assert_eq!(unknown.values().next().unwrap()[0], known[0]);
        assert!(unknown.values().skip(5).all(Vec::is_empty));
    });
}

#[test]
fn scans_that_wait_for_a_place_hold_nothing_that_those_with_one_need() {
    stories(0..1, |world| async move {
        let settings = Settings { block_bytes: 1 << 20, page_rows: 1024, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 0], settings).await;
        let (mut pen, mut payload) = (Pen::open(&tree, "query-0").await, Payloads::default());
        let kinds: Vec<_> = (0..3000).map(|number| format!("{number:0255}")).collect();
        payload.push(None, kinds.iter().map(|kind| Event { kind, time: None, body: b"" }));
        for _ in 0..4 {
            let id = tree.model.lock().add(pen.stream, None, payload.clone());
            pen.send(id..id + 1).await;
        }
        cluster.settings.lock().memory_bytes = 64 << 20;
        cluster.restart("query-0").await;

        // They prove heavy too late for a refusal.
        let late = hold(&world, "query-0", |request| request.reads(Object::Slot));
        let search = |node: Node| async move {
            let filter = EventFilter { contains: Some(b"nothing".into()), ..EventFilter::default() };
            node.search("main", SearchQuery { filter, ..SearchQuery::default() }).await
        };
        let release = async {
            wait(2.0).await;
            late.release();
        };
        let (pages, ()) =
            tokio::join!(biased; join_all((0..12).map(|_| cluster.call("query-0", search))), release);
        pages.into_iter().for_each(|page| assert!(page.unwrap().rows.is_empty()));
    });
}

#[test]
fn large_unions_that_wait_for_their_clients_let_others_have_their_turn() {
    stories(0..1, |world| async move {
        let settings = Settings { block_nodes: 1, slot_bytes: 1 << 20, ..Settings::for_memory(256 << 20) };
        let (cluster, tree) = scene_with(&world, [1, 1, 0], settings).await;
        let leaf = Pen::start(&tree, 1).await.write_alike(36_000, None, b"").await;

        // Each takes nearly the largest answer, and is not read until all have begun.
        let (query, mut bodies) =
            (PathsQuery { leaves: Leaves::Ids(vec![leaf]), path: PathQuery::default() }, Vec::new());
        for origin in 0..4 {
            let (query, caller) = (query.clone(), Caller { origin, name: origin });
            let ask = move |node: Node| async move {
                caller.asks(Instant::now(), node.paths("main", query, Format::Arrow)).await
            };
            bodies.push(cluster.call("query-0", ask).await.unwrap());
        }
        let expected = tree.model.lock().path(leaf, &PathQuery::default());
        for body in bodies {
            let rows =
                reply::decode_chunks(Format::Arrow, body.try_collect::<Vec<_>>().await.unwrap()).unwrap();
            assert!(rows.ids == expected.ids && rows.payloads == expected.payloads);
        }
    });
}
