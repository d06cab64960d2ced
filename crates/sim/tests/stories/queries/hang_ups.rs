//! Work ends with its request.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use rootline_engine::{Node, Settings};
use rootline_protocol::{ExportQuery, Format, Leaves, NodeId, PathsQuery, Result};
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, Request};

use crate::kit::*;

type Call = fn(Node, NodeId) -> BoxFuture<'static, Result<()>>;

const CALLS: [Call; 6] = [
    |node, leaf| {
        async move {
            let reply = node.path("main", leaf, Default::default(), Format::Json).await?;
            reply.body.map_ok(drop).try_collect().await
        }
        .boxed()
    },
    |node, leaf| {
        let query = PathsQuery { leaves: Leaves::Ids(vec![leaf, leaf - 1]), path: Default::default() };
        async move { node.paths("main", query, Format::Json).await?.map_ok(drop).try_collect().await }.boxed()
    },
    |node, _| {
        let query = ExportQuery::Whole { under: None };
        async move { node.export("main", query, Format::Json).await?.map_ok(drop).try_collect().await }
            .boxed()
    },
    |node, _| async move { node.counts("main", Default::default()).await.map(drop) }.boxed(),
    |node, _| async move { node.search("main", Default::default()).await.map(drop) }.boxed(),
    |node, leaf| async move { node.common_ancestor("main", &[leaf, leaf - 500]).await.map(drop) }.boxed(),
];

#[test]
fn a_query_whose_client_has_left_reads_no_more() {
    story(|world| async move {
        let (tree, pen) = built_trunk(&world, Settings { most_cache_bytes: 0, ..Settings::tiny() }).await;
        world.store.faults.lock().latency_ms = 200;
        let is_read = |request: &&Request| {
            [Object::Data, Object::Spans, Object::Rows].into_iter().any(|sort| request.reads(sort))
        };
        for (number, call) in CALLS.into_iter().enumerate() {
            // The client leaves at the third read of a file.
            let reads = AtomicUsize::new(0);
            let third = world.store.trap_next(Mishap::SlowReply, move |request| {
                is_read(&request) && reads.fetch_add(1, Relaxed) == 2
            });
            tokio::select! {
                biased;
                _ = third.sprung() => third.release(),
                reply = tree.cluster.call("query-0", |node| call(node, pen.leaf())) => panic!("{number}: {reply:?}"),
            }
            // Reads that have begun are finished, since others may share them.
            wait(1.0).await;
            let later = world.store.requests_during(wait(20.0)).await;
            assert_eq!(later.iter().filter(is_read).count(), 0, "call {number}");
        }
    });
}
