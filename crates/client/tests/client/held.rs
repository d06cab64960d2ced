//! A client that holds a path fetches only the rest of a related one.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use futures::future::try_join_all;
use rootline_client::protocol::{Format, NodeId, PathQuery, PathSummary, Rows, headers, reply};

use crate::mock::Mock;

/// Each lineage is a chain of so many consecutive ids.
const LINEAGE: u64 = 10_000;

fn rows(ids: Range<NodeId>) -> Rows {
    let mut rows = Rows::default();
    for id in ids {
        rows.depths.push((id % LINEAGE) as u32);
        rows.ids.push(id);
        rows.payloads.push(Some(&format!("{id:100}")), []);
    }
    rows
}

fn path_to(leaf: NodeId) -> Rows {
    rows(leaf - leaf % LINEAGE..leaf + 1)
}

fn respond(ids: Range<NodeId>) -> Response {
    let (format, nodes) = (Format::Arrow, ids.end % LINEAGE);
    let summary = PathSummary { nodes, rows: ids.end - ids.start, ..PathSummary::default() };
    let part = |first| reply::encode_part(format, &rows(first..ids.end.min(first + 1000)));
    let parts = Vec::from_iter(ids.clone().step_by(1000).map(part)).concat();
    let body = [reply::opening(format), parts.into(), reply::closing(format)].concat();
    (summary.to_headers(), [("content-type", format.media_type())], body).into_response()
}

/// It starts at the deepest node that it takes to be shared with a held path.
async fn node(are_related: fn(NodeId, NodeId) -> bool) -> Mock {
    Mock::answering(move |seen| {
        let leaf: NodeId = seen.line.split('/').nth(5).unwrap().parse().unwrap();
        let held = headers::held_leaves(&seen.headers).unwrap().into_iter();
        let shared =
            held.filter(|&held| are_related(held, leaf)).map(|held| (held % LINEAGE).min(leaf % LINEAGE));
        respond(leaf - leaf % LINEAGE + shared.max().unwrap_or(0)..leaf + 1)
    })
    .await
}

fn in_one_lineage(a: NodeId, b: NodeId) -> bool {
    a / LINEAGE == b / LINEAGE
}

fn offers(node: &Mock) -> Vec<Vec<NodeId>> {
    node.calls().iter().map(|seen| headers::held_leaves(&seen.headers).unwrap()).collect()
}

#[tokio::test]
async fn related_paths_share_the_memory_of_their_trunk() {
    let node = node(in_one_lineage).await;
    let (client, query, mut roots) = (node.client(), PathQuery::default(), Vec::new());
    for leaf in [5500, 5510, 7000, 3000, 7000] {
        roots.push(client.path_in_parts("t", leaf, &query).await.unwrap().1[0].clone());
        let path = client.path("t", leaf, &query).await.unwrap();
        assert!(path.rows == path_to(leaf) && path.summary.rows == leaf + 1);
    }
    assert!(roots.iter().all(|root| Arc::ptr_eq(root, &roots[0])));
    assert_eq!(offers(&node).concat(), [5500, 5500, 5500, 5500, 7000, 7000, 7000, 7000, 7000]);

    client.path("other", 7000, &query).await.unwrap();
    client.path("t", 7000, &PathQuery::parse("keys=none").unwrap()).await.unwrap();
    assert!(offers(&node)[10..].concat().is_empty());
}

#[tokio::test]
async fn a_burst_fetches_its_trunk_once() {
    let node = node(in_one_lineage).await;
    let (client, query) = (node.client(), PathQuery::default());
    try_join_all((3000..3020).map(|leaf| client.path("t", leaf, &query))).await.unwrap();
    assert_eq!(offers(&node).concat(), [3000; 19]);
}

#[tokio::test]
async fn nothing_is_offered_while_the_paths_are_unrelated() {
    let node = node(in_one_lineage).await;
    let (client, query) = (node.client(), PathQuery::default());
    for leaf in [0, 1, 2, 3, 4, 3, 4].map(|lineage| lineage * LINEAGE + 3000) {
        assert!(client.path("t", leaf, &query).await.unwrap().rows == path_to(leaf));
    }
    assert_eq!(Vec::from_iter(offers(&node).iter().map(Vec::len)), [0, 1, 2, 0, 0, 0, 4]);
}

#[tokio::test]
async fn a_rest_that_does_not_continue_a_held_path_is_never_returned() {
    let node = node(|_, _| true).await;
    let (client, query) = (node.client().with_deadline(Duration::ZERO), PathQuery::default());
    client.path("t", 5000, &query).await.unwrap();
    let error = client.path("t", LINEAGE + 6000, &query).await.unwrap_err();
    assert!(error.is_retryable() && error.message.contains("not whole"), "{error}");
}
