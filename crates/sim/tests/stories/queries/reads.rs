//! Reads are slow, many at once, or corrupt.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::Settings;
use rootline_protocol::{EventFilter, Format, NodeId, PathQuery};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::{fall_silent, read_back};
use rootline_sim::world::{Mishap, Request, StoreFaults};

use crate::kit::*;

/// Writes a path of 400 nodes, lets it be merged, and restarts `query-0` with empty caches.
async fn cold_trunk(tree: &Arc<Tree>) -> NodeId {
    let leaf = Pen::start(tree, 400).await.leaf();
    fall_silent(&tree.cluster).await;
    tree.cluster.restart("query-0").await;
    leaf
}

fn reads_a_file(request: &Request) -> bool {
    [Object::Data, Object::Spans, Object::Rows].into_iter().any(|sort| request.reads(sort))
}

#[test]
fn a_stalled_read_is_raced_by_a_second_copy() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let leaf = cold_trunk(&tree).await;
        let stall = world.store.trap_next(Mishap::SlowRequest, reads_a_file);
        let began = world.now();
        tree.path("query-0", leaf).await.unwrap();
        assert_eq!(stall.catches(), 1);
        assert!(world.now() - began < Duration::from_secs(1), "on the simulated clock");
    });
}

#[test]
fn two_hundred_cold_queries_fetch_each_range_once() {
    story(|world| async move {
        let (_, tree) =
            scene_with(&world, [1, 1, 1], Settings { memory_bytes: 2 << 30, ..Settings::tiny() }).await;
        let leaf = cold_trunk(&tree).await;
        let stampede = async {
            let paths = join_all((0..200).map(|up| tree.path("query-0", leaf - up))).await;
            assert!(paths.iter().all(Result::is_ok));
        };
        let requests = world.store.requests_during(stampede).await;
        let reads: Vec<_> =
            requests.iter().filter(|request| reads_a_file(request)).map(Request::to_string).collect();
        assert!(!reads.is_empty());
        assert_eq!(reads.len(), BTreeSet::from_iter(&reads).len(), "{reads:#?}");
    });
}

#[test]
fn a_small_cache_holds_an_index_that_takes_much_of_it() {
    story(|world| async move {
        // One file of 250 blocks, whose index is too large for an eighth of the cache.
        let settings = Settings { file_bytes: 1 << 20, most_cache_bytes: 40_000, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let leaf = Pen::start(&tree, 2000).await.leaf();
        fall_silent(&cluster).await;
        cluster.restart("query-0").await;

        let only_the_leaf = PathQuery { last: Some(1), ..PathQuery::default() };
        let look_up_far_apart = async {
            for up in (0..2000).step_by(100) {
                tree.narrowed_path("query-0", leaf - up, &only_the_leaf, Format::Json).await.unwrap();
            }
        };
        let requests = world.store.requests_during(look_up_far_apart).await;
        let reads_an_index = |request: &&Request| {
            request.reads(Object::Data) && request.range.as_ref().is_some_and(|range| range.start == 0)
        };
        assert_eq!(requests.iter().filter(reads_an_index).count(), 1);
    });
}

#[test]
fn two_hundred_queries_share_one_failure() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let leaf = cold_trunk(&tree).await;
        let failed_reads = async |queries| {
            let outage = world.store.trap_all(Mishap::Error, reads_a_file);
            let paths = join_all((0..queries).map(|_| tree.path("query-0", leaf))).await;
            assert!(paths.iter().all(|path| path.as_ref().is_err_and(|error| error.is_retryable())));
            outage.release();
            outage.catches()
        };
        let (of_one, of_many) = (failed_reads(1).await, failed_reads(200).await);
        assert!(of_many < 2 * of_one, "{of_many} reads for 200 queries, {of_one} for one");
    });
}

#[test]
fn a_corrupt_read_is_neither_served_nor_cached() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        world.store.faults.lock().rates = vec![(Mishap::CorruptRead, 0.2)];
        Pen::start(&tree, 100).await.write_slowly(10).await;
        for _ in 0..3 {
            cluster.restart("query-0").await;
            read_back(&tree).await;
        }
        world.store.faults.lock().rates.clear();
        read_back(&tree).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_query_storm_is_capped_and_does_not_starve_commits() {
    story(|world| async move {
        let mut settings = Settings { store_reads_in_flight: 4, ..Settings::tiny() };
        // The first path then caches all pointers, or the storm would wait for their two pages alone.
        settings.table.whole_file_bytes = 512;
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let leaf = cold_trunk(&tree).await;
        cluster.restart("ingest-0").await;
        let mut pen = Pen::start(&tree, 5).await;
        tree.path("ingest-0", leaf - 399).await.unwrap();

        // The storm hits the owner itself, and its reads hang.
        let hanging = hold(&world, "ingest-0", reads_a_file);
        let storm = join_all((0..50).map(|step| tree.path("ingest-0", leaf - 8 * step)));
        let append_meanwhile = async {
            wait(0.05).await;
            assert_eq!(hanging.catches(), 4);
            let began = world.now();
            pen.attempt("ingest-0", 5).await.unwrap().expect("an acknowledgement");
            assert!(world.now() - began < Duration::from_secs(1), "the commit waited for the reads");
            hanging.release();
        };
        let (paths, ()) = tokio::join!(biased; storm, append_meanwhile);
        assert!(paths.iter().all(Result::is_ok));
    });
}

/// Reading the index rows takes longer here than a page may. Each page would read them again.
#[test]
fn a_search_with_a_slow_index_still_gets_far_with_each_page() {
    story(|world| async move {
        let settings = Settings { block_nodes: 2, page_rows: 2, most_cache_bytes: 0, ..Settings::tiny() };
        let (_, tree) = scene_with(&world, [1, 1, 1], settings).await;
        cold_trunk(&tree).await;
        *world.store.faults.lock() = StoreFaults { latency_ms: 150, ..StoreFaults::default() };
        let began = world.now();
        tree.search(&EventFilter::default(), 1000).await.unwrap();
        let took = world.now() - began;
        assert!(took < Duration::from_secs(60), "{took:?} on the simulated clock");
    });
}

#[test]
fn a_trunk_that_was_sent_before_is_not_looked_up_again_and_no_answer_changes() {
    send_a_trunk_twice(1);
}

#[test]
fn nor_is_it_for_a_leaf_that_is_several_nodes_below_the_fork() {
    send_a_trunk_twice(5);
}

fn send_a_trunk_twice(own_nodes: usize) {
    story(|world| async move {
        // The cache holds the reply, but not the heads of its 1,500 blocks.
        let settings = Settings { block_nodes: 2, most_cache_bytes: 200_000, ..Settings::tiny() };
        let (_, tree) = scene_with(&world, [1, 1, 0], settings).await;
        let mut pen = Pen::start(&tree, 3004).await;
        let mut branch = Pen::open(&tree, "query-0").await;
        branch.tip = pen.tip;
        let leaves = [pen.write(own_nodes).await, branch.write(own_nodes).await];
        let only = |kind: &str| PathQuery {
            filter: EventFilter { kinds: Some([kind.into()].into()), ..EventFilter::default() },
            ..PathQuery::default()
        };
        let reads = async |leaf, query: PathQuery, format| {
            let ask = async { drop(tree.narrowed_path("query-0", leaf, &query, format).await.unwrap()) };
            world
                .store
                .requests_during(ask)
                .await
                .iter()
                .filter(|request| request.reads(Object::Slot))
                .count()
        };
        let first = reads(leaves[0], only("fault"), Format::Compact).await;
        let second = reads(leaves[1], only("fault"), Format::Compact).await;
        assert!(10 * second < first, "{first} reads, then {second}");

        reads(leaves[1], only("fault"), Format::Arrow).await;
        reads(leaves[1], only("crash"), Format::Compact).await;
        for depth in [0, 1, 700, 2047, 2990, 3004] {
            reads(leaves[0], PathQuery { to_depth: Some(depth), ..only("crash") }, Format::Compact).await;
            reads(leaves[0], PathQuery { last: Some(depth + 1), ..only("crash") }, Format::Compact).await;
        }
    });
}
