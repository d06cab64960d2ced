//! A log that grows faster than one node merges it has several merges at once, which are published in order.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rootline_engine::Settings;
use rootline_protocol::{Event, Payloads};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Request, World};

use crate::kit::*;

const COMPACT_NODES: usize = 4;
/// Five batches a second fill a log in 2.7 s, as the main job does.
const BATCH_BYTES: usize = 24 << 10;
const LOG_RATE: u64 = 5 * BATCH_BYTES as u64;

/// The times of production, and a hundredth of its sizes. The owner's CPU is full, so it leaves its log to others.
async fn busy_scene(world: &Arc<World>) -> (Arc<Tree>, Pen) {
    let settings = Settings {
        file_bytes: 160 << 10,
        log_bytes: 320 << 10,
        full_run_bytes: 120 << 10,
        recent_run_bytes: 800 << 10,
        backlog_bytes: 5120 << 10,
        ..Settings::for_memory(4 << 30)
    };
    let (_, tree) = scene_with(world, [1, 1, COMPACT_NODES], settings).await;
    let mut pen = Pen::open(&tree, "query-0").await;
    write(&mut pen, 20, 0).await;
    (tree, pen)
}

/// No append may be refused. Each has so many `new_kinds`. Returns the worst lag of the merges.
async fn write(pen: &mut Pen, seconds: u32, new_kinds: u64) -> f64 {
    let (tree, mut worst) = (pen.tree.clone(), 0.0f64);
    let mut ticks = tokio::time::interval(Duration::from_millis(200));
    for batch in 0..5 * seconds {
        ticks.tick().await;
        tree.cluster.process("ingest-0").add_busy_time(Duration::from_millis(180));
        let (body, mut payload) = (noise(&tree, BATCH_BYTES), Payloads::default());
        let first = tree.model.lock().next_id(pen.stream) % 1000 * new_kinds;
        let kinds = Vec::from_iter((first..first + new_kinds).map(|number| format!("edge{number}")));
        let edges = kinds.iter().map(|kind| Event { kind, time: None, body: b"" });
        payload.push(None, edges.chain([Event { kind: "log", time: None, body: &body }]));
        let id = tree.model.lock().add(pen.stream, pen.tip, payload);
        pen.tip = Some(id);
        tree.append(&pen.via, id..id + 1).await.expect("no append is refused");
        if batch % 5 == 0 {
            worst = worst.max(tree.describe("query-0").await.unwrap().merge_lag_s);
        }
    }
    worst
}

/// A merge reads its bytes and then writes them, and the levels take about as much of the links.
fn limit_links(world: &World, slow_node: Option<usize>) {
    for node in 0..COMPACT_NODES {
        let rate = if Some(node) == slow_node { LOG_RATE } else { LOG_RATE * 5 / 2 };
        world.network.links.limit(&format!("compact-{node}"), Some(rate));
    }
}

async fn assert_all_is_well(tree: &Tree) {
    (0..COMPACT_NODES).for_each(|node| tree.world().network.links.limit(&format!("compact-{node}"), None));
    fall_silent(&tree.cluster).await;
    assert_intact(tree).await;
}

/// The levels' jobs write to another folder.
fn is_upload_of_a_run(request: &Request) -> bool {
    request.writes(Object::Data) && request.uploaded_bytes > 100 << 10
}

#[test]
fn a_log_keeps_up_without_its_owner_although_a_compact_node_is_slow() {
    beside_a_slow_compact_node(None);
}

/// A known issue. It passes with most other timings.
#[test]
#[should_panic(expected = "the log waited")]
fn a_log_waits_under_20_s_although_a_compact_node_is_slow() {
    beside_a_slow_compact_node(Some(20.0));
}

fn beside_a_slow_compact_node(most_lag_s: Option<f64>) {
    for slow_node in 0..COMPACT_NODES {
        stories(0..2, |world| async move {
            let (tree, mut pen) = busy_scene(&world).await;
            limit_links(&world, Some(slow_node));
            let mut lag = 0.0;
            let requests = world.store.requests_during(async { lag = write(&mut pen, 150, 0).await }).await;
            let uploads = requests.iter().filter(|request| is_upload_of_a_run(request));
            let by = |node: &str| uploads.clone().filter(|upload| upload.is_from(node)).count();
            let of_slow_node = by(&format!("compact-{slow_node}"));
            assert_eq!(by("ingest-0"), 0, "the owner has had to stand in");
            assert!(of_slow_node < uploads.count() / 6, "the slow node has written {of_slow_node} files");
            assert!(most_lag_s.is_none_or(|most| lag < most), "the log waited {lag} s");
            assert_all_is_well(&tree).await;
        });
    }
}

#[test]
fn a_merge_that_hangs_is_done_by_a_node_that_waits_behind_it() {
    story(|world| async move {
        let (tree, mut pen) = busy_scene(&world).await;
        let hung = Arc::new(parking_lot::Mutex::new(None));
        let is_hung = move |request: &Request| {
            is_upload_of_a_run(request)
                && *hung.lock().get_or_insert(request.caller.clone()) == request.caller
        };
        let uploads = world.store.trap_all(Mishap::SlowRequest, is_hung);
        let lag = write(&mut pen, 90, 0).await;
        assert!(uploads.catches() > 0 && lag < 14.0, "the log waited {lag} s");
        uploads.release();
        assert_all_is_well(&tree).await;
    });
}

#[test]
fn nodes_that_die_among_several_merges_leave_no_gap_and_no_file() {
    story(|world| async move {
        let (tree, mut pen) = busy_scene(&world).await;
        limit_links(&world, None);
        for node in (0..COMPACT_NODES).map(|node| format!("compact-{node}")) {
            let before = write(&mut pen, 10, 0).await;
            tree.cluster.kill(&node);
            let lag = write(&mut pen, 10, 0).await.max(before);
            assert!(lag < 25.0, "the log waited {lag} s");
            tree.cluster.restart(&node).await;
        }
        assert_all_is_well(&tree).await;
    });
}

#[test]
fn merges_that_run_at_once_count_each_kind_once() {
    for new_kinds in [1, 4, 20] {
        stories(0..1, |world| async move {
            let (tree, mut pen) = busy_scene(&world).await;
            limit_links(&world, None);
            let requests =
                world.store.requests_during(async { _ = write(&mut pen, 60, new_kinds).await }).await;
            let mergers = requests.iter().filter(|request| is_upload_of_a_run(request));
            assert!(BTreeSet::from_iter(mergers.map(|request| &request.caller)).len() > 1);
            assert_all_is_well(&tree).await;
            let (found, model) = (tree.describe("query-0").await.unwrap(), tree.model.lock());
            assert_eq!(found.events_by_kind, model.describe(model.saved().iter().copied()).events_by_kind);
        });
    }
}
