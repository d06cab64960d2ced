//! A query pays for what it touches, in few rounds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use rootline_engine::{Node, Settings, TableSettings};
use rootline_protocol::{EventFilter, Format, NodeId, PathQuery, PathSummary, SearchQuery};
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Request, SlowKeys, World};
use rootline_sim::{Cluster, Tree};
use xxhash_rust::xxh3::xxh3_128;

use crate::kit::*;

fn settings() -> Settings {
    Settings { small_tree_bytes: 0, ..Settings::for_memory(256 << 20) }
}

/// One batch of nodes with keys and logs that do not compress.
async fn write_keyed(pen: &mut Pen, nodes: u64) -> NodeId {
    let start = pen.tree.model.lock().next_id(pen.stream);
    for id in start..start + nodes {
        let (key, mut payload) =
            (format!("{:032x}", xxh3_128(&id.to_le_bytes())), rootline_protocol::Payloads::default());
        payload
            .push(Some(&key), [rootline_protocol::Event { kind: "log", time: None, body: key.as_bytes() }]);
        pen.tip = Some(pen.tree.model.lock().add(pen.stream, pen.tip, payload));
    }
    pen.send(start..start + nodes).await;
    pen.leaf()
}

async fn faults_to(tree: &Tree, leaf: NodeId) -> PathSummary {
    let query = PathQuery { filter: EventFilter::of_kinds(["fault"]), ..PathQuery::default() };
    tree.narrowed_path("query-0", leaf, &query, Format::Arrow).await.unwrap()
}

async fn requests_for<T>(world: &World, question: impl Future<Output = T>) -> Vec<Request> {
    let mut requests = world.store.requests_during(async { drop(question.await) }).await;
    requests.retain(|request| request.is_from("query-0"));
    requests
}

#[test]
fn an_owner_sends_a_fresh_paths_own_heads_and_keys_and_no_others() {
    story(|world| async move {
        let (_cluster, tree) = scene_with(&world, [1, 1, 0], settings()).await;
        let (mut asked, mut other) = (Pen::open(&tree, "ingest-0").await, Pen::open(&tree, "ingest-0").await);
        let received = || world.network.bytes_to.lock()["query-0"];
        let mut bytes = 0;
        for _ in 0..5 {
            write_keyed(&mut other, 4000).await;
            let (leaf, before) = (write_keyed(&mut asked, 200).await, received());
            faults_to(&tree, leaf).await;
            bytes += received() - before;
        }
        let own_keys = 5 * 200 * 16;
        assert!((own_keys..2 * own_keys).contains(&bytes), "{bytes} bytes");
    });
}

#[test]
fn an_owner_that_holds_its_log_sends_a_fresh_paths_events_too() {
    story(|world| async move {
        let settings = Settings { memory_bytes: 3 << 30, ..settings() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::open(&tree, "ingest-0").await;
        for is_frozen in [false, true] {
            for _ in 0..7 {
                write_keyed(&mut pen, 100).await;
            }
            faults_to(&tree, pen.leaf()).await;
            if is_frozen {
                cluster.pause("ingest-0");
            }
            let reads = reads_of(
                &requests_for(&world, tree.path("query-0", pen.leaf()).map(Result::unwrap)).await,
                Object::Slot,
            );
            assert!(if is_frozen { reads >= 7 } else { reads <= 2 }, "{reads} reads");
        }
    });
}

#[test]
fn the_end_of_a_fresh_path_needs_no_run_although_it_is_merged() {
    story(|world| async move {
        let merges = Duration::from_millis(500);
        let settings = Settings { light_merge_interval: merges, longest_merge_wait: merges, ..settings() };
        let (_cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::open(&tree, "ingest-0").await;
        for _ in 0..8 {
            wait(1.0).await;
            write_keyed(&mut pen, 300).await;
        }
        assert!(!world.stored(Object::Data).is_empty());
        let requests = requests_for(&world, faults_to(&tree, pen.leaf())).await;
        assert_eq!(reads_of(&requests, Object::Data), 0);

        tree.cluster.kill("ingest-0");
        tree.cluster.restart("query-0").await;
        let requests = requests_for(&world, faults_to(&tree, pen.leaf())).await;
        assert!(reads_of(&requests, Object::Data) > 0);
    });
}

#[test]
fn a_path_costs_no_more_for_partitions_that_it_does_not_touch() {
    story(|world| async move {
        let cluster = Cluster::start(&world, settings(), [2, 1, 1]).await;
        wait(2.0).await;
        let mut costs = Vec::new();
        for (name, partitions) in [("narrow", 1), ("usual", 8), ("wide", 48)] {
            let tree = Tree::create(&cluster, name, partitions).await;
            let leaf = write_keyed(&mut Pen::open(&tree, "ingest-0").await, 300).await;
            let cold = requests_for(&world, faults_to(&tree, leaf)).await;
            let steady = async {
                for _ in 0..4 {
                    wait(1.5).await;
                    faults_to(&tree, leaf).await;
                }
                wait(0.5).await;
            };
            wait(0.5).await;
            costs
                .push([cold, requests_for(&world, steady).await].map(|all| reads_of(&all, Object::Manifest)));
        }
        let [narrow, usual, wide] = costs[..] else { unreachable!() };
        assert!(wide[0] <= narrow[0] + 1 && wide[1].max(usual[1]) <= narrow[1] + 2, "{costs:?}");
    });
}

#[test]
fn a_cold_path_of_one_writer_takes_six_rounds_and_its_header_counts_them() {
    stories(0..2, |world| async move {
        let (cluster, tree) =
            scene_with(&world, [1, 1, 1], Settings { block_nodes: 256, ..settings() }).await;
        let mut pen = Pen::open(&tree, "ingest-0").await;
        for _ in 0..6 {
            write_keyed(&mut pen, 10_000).await;
        }
        fall_silent(&cluster).await;
        cluster.restart("query-0").await;
        wait(2.0).await;
        let delay = Duration::from_millis(300);
        world.store.faults.lock().latency_ms = 0;
        world.store.faults.lock().slow_keys = Some(SlowKeys { one_in: 1, salt: 0, delay });
        let began = world.now();
        let rounds = faults_to(&tree, pen.leaf()).await.cost.rounds;
        assert_eq!(rounds, (world.now() - began).div_duration_f64(delay).round() as u32);
        assert!(rounds <= 6, "{rounds} rounds");
    });
}

#[test]
fn a_snapshot_reads_each_log_once_if_that_shows_no_child_without_its_parent() {
    story(|world| async move {
        let cluster = Cluster::start(&world, settings(), [1, 1, 0]).await;
        wait(2.0).await;
        let tree = Tree::create(&cluster, "main", 2).await;
        let (mut first, mut second) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        let search = || async {
            let search = |node: Node| async move { node.search("main", SearchQuery::default()).await };
            cluster.call("query-0", search).await.unwrap()
        };
        search().await;
        second.tip = Some(first.write(5).await);
        second.write(5).await;
        wait(0.6).await;
        let reads = reads_of(&requests_for(&world, search()).await, Object::Manifest);
        assert!((2..=3).contains(&reads), "{reads} reads of two manifests");
    });
}

/// The rounds of cold paths to archived leaves, where a path changes its writer and its file every 20 nodes.
async fn rounds_in_the_archive(world: &Arc<World>, partitions: u16, table: TableSettings) -> Vec<u32> {
    let settings = Settings { log_bytes: 512, full_run_bytes: 512, recent_run_bytes: 0, table, ..settings() };
    let cluster = Cluster::start(world, settings, [1, 1, 1]).await;
    wait(2.0).await;
    let tree = Tree::create(&cluster, "main", partitions).await;
    let (mut pens, mut leaves) = (Vec::new(), Vec::new());
    for _ in 0..2 * partitions {
        pens.push(Pen::open(&tree, "ingest-0").await);
    }
    for _ in 0..300 {
        let writer = world.dice.roll(0..pens.len());
        pens[writer].tip = leaves.last().copied();
        leaves.push(write_keyed(&mut pens[writer], 20).await);
    }
    for pen in &mut pens {
        write_keyed(pen, 20).await;
    }
    fall_silent(&cluster).await;
    world.store.faults.lock().latency_ms = 0;
    let mut all = Vec::new();
    for &leaf in &leaves[280..288] {
        cluster.restart("query-0").await;
        wait(2.0).await;
        let (began, delay) = (world.now(), Duration::from_millis(300));
        world.store.faults.lock().slow_keys = Some(SlowKeys { one_in: 1, salt: 0, delay });
        faults_to(&tree, leaf).await;
        world.store.faults.lock().slow_keys = None;
        all.push((world.now() - began).div_duration_f64(delay).round() as u32);
    }
    all
}

#[test]
fn a_cold_path_in_the_archive_takes_one_round_for_each_step() {
    stories(0..2, |world| async move {
        let rounds = rounds_in_the_archive(&world, 8, settings().table).await;
        assert!(rounds.iter().all(|&rounds| rounds <= 7), "{rounds:?}");
    });
}

#[test]
fn a_cold_path_in_many_long_archives_takes_two_rounds_for_each_step() {
    stories(0..2, |world| async move {
        let paged = TableSettings { whole_file_bytes: 0, page_rows: 4, ..settings().table };
        let rounds = rounds_in_the_archive(&world, 24, paged).await;
        // With pages so small, a step often finds that one of its pointers is on the next.
        assert!(rounds.iter().all(|&rounds| rounds <= 12), "{rounds:?}");
    });
}

#[test]
fn the_ancestor_of_an_old_leaf_is_found_without_the_indexes_of_recent_runs() {
    stories(0..2, |world| async move {
        let settings = Settings { log_bytes: 512, full_run_bytes: 512, ..settings() };
        let cluster = Cluster::start(&world, settings, [1, 1, 1]).await;
        wait(2.0).await;
        let tree = Tree::create(&cluster, "main", 2).await;
        let (mut child, mut others) =
            (pen_in(&tree, 0).await, [pen_in(&tree, 1).await, pen_in(&tree, 1).await]);
        // So the parent's id lies within the range of each later run.
        others.sort_by_key(|pen| pen.stream);
        child.tip = Some(write_keyed(&mut others[1], 20).await);
        let leaf = write_keyed(&mut child, 20).await;
        for _ in 0..20 {
            wait(3.0).await;
            join_all(others.iter_mut().map(|pen| write_keyed(pen, 100))).await;
        }
        fall_silent(&cluster).await;
        lose_levels(&tree).await;
        cluster.restart("ingest-0").await;
        let mut requests = cold_path(&tree, leaf).await;
        requests.retain(|request| request.key.as_ref().contains("/1/data/"));
        let files = BTreeSet::from_iter(requests.iter().map(|request| &request.key));
        // The parent's file, and the archive's pointers. There are eight recent runs.
        assert!((2..=5).contains(&files.len()), "{files:#?}");
    });
}

/// The mean of all four query nodes' requests for a path, while 64 trees grow and each is asked at any node.
async fn requests_in_a_fleet(cluster: &Arc<Cluster>, prefix: &str, goes_home: bool) -> f64 {
    let (world, nodes) = (&cluster.world, ["query-0", "query-1", "query-2", "query-3"]);
    let start = async |number| {
        let tree = Tree::create(cluster, format!("{prefix}-{number}").leak(), 1).await;
        Pen::open(&tree, "ingest-0").await
    };
    let mut pens = join_all((0..64).map(start)).await;
    let grow_and_ask = async |pen: &mut Pen| {
        let (leaf, asked) = (write_keyed(pen, 20).await, nodes[world.dice.roll(0..nodes.len())]);
        let name = pen.tree.name;
        let find = move |node: Node| async move {
            node.home_of_path(name, leaf, &PathQuery::default(), Format::Arrow).await
        };
        let home = cluster.call(asked, find).await.unwrap().0.filter(|_| goes_home);
        pen.tree.path(home.as_deref().unwrap_or(asked), leaf).await.unwrap();
    };
    let mut requests = Vec::new();
    for _ in 0..20 {
        let round = join(join_all(pens.iter_mut().map(&grow_and_ask)), wait(1.0));
        requests.push(world.store.requests_during(round.map(drop)).await);
    }
    let of_queries = requests[10..].iter().flatten().filter(|request| request.caller.starts_with("query"));
    of_queries.count() as f64 / (10.0 * 64.0)
}

#[test]
fn a_light_tree_is_read_by_one_query_node_and_not_by_all() {
    stories(0..2, |world| async move {
        let cluster = Cluster::start(&world, Settings::for_memory(256 << 20), [1, 4, 1]).await;
        wait(2.0).await;
        let at_home = requests_in_a_fleet(&cluster, "home", true).await;
        wait(10.0).await;
        let anywhere = requests_in_a_fleet(&cluster, "any", false).await;
        assert!(at_home <= 4.0 && at_home < 0.6 * anywhere, "{at_home} requests against {anywhere}");
    });
}
