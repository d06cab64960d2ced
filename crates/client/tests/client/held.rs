//! A client that holds a path fetches only the rest of a related one.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use futures::future::try_join_all;
use rootline_client::Client;
use rootline_client::protocol::held::{Continued, Held, PathTag, Tags};
use rootline_client::protocol::{Format, NodeId, PathQuery, PathSummary, Rows, reply};

use crate::mock::{Mock, Seen};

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

fn respond(rows: &Rows, tags: Tags) -> Response {
    let (format, nodes) = (Format::Arrow, u64::from(rows.depths[rows.len() - 1]) + 1);
    let summary = PathSummary { nodes, rows: rows.len() as u64, ..PathSummary::default() };
    let part = |first| {
        let mut part = Rows::default();
        part.extend_from(rows, first..rows.len().min(first + 1000));
        reply::encode_part(format, &part)
    };
    let parts = Vec::from_iter((0..rows.len()).step_by(1000).map(part)).concat();
    let body = [reply::opening(format), parts.into(), reply::closing(format)].concat();
    (summary.to_headers(), tags.to_headers(), [("content-type", format.media_type())], body).into_response()
}

fn leaf_in(seen: &Seen) -> NodeId {
    seen.line.split('/').nth(5).unwrap().parse().unwrap()
}

fn tags_in(seen: &Seen) -> Vec<PathTag> {
    let tag = |held| match held {
        Held::Tagged(tag) => tag,
        Held::Leaf(leaf) => panic!("{leaf} is offered without a tag"),
    };
    Held::from_headers(&seen.headers).unwrap().into_iter().map(tag).collect()
}

/// It starts at the deepest node that it takes to be shared with a held path.
async fn node(are_related: fn(NodeId, NodeId) -> bool) -> Mock {
    Mock::answering(move |seen| {
        let leaf = leaf_in(&seen);
        let related = tags_in(&seen).into_iter().filter(|tag| are_related(tag.leaf, leaf));
        let depth = |tag: PathTag| (tag.leaf % LINEAGE).min(leaf % LINEAGE) as u32;
        let continued = related.map(|tag| Continued { tag, depth: depth(tag), renewed: tag });
        let continued = continued.max_by_key(|continued| continued.depth);
        let start = leaf - leaf % LINEAGE + continued.map_or(0, |continued| continued.depth.into());
        let own = Some(PathTag { leaf, commit: 0, end: 0, epoch: 0 });
        respond(&rows(start..leaf + 1), Tags { own, continued })
    })
    .await
}

fn in_one_lineage(a: NodeId, b: NodeId) -> bool {
    a / LINEAGE == b / LINEAGE
}

/// What a client offers from the disk depends on how long its writes have taken.
fn in_memory(node: &Mock) -> Client {
    node.client().with_disk_cache(None)
}

fn offers(node: &Mock) -> Vec<Vec<NodeId>> {
    node.calls().iter().map(|seen| tags_in(seen).iter().map(|tag| tag.leaf).collect()).collect()
}

#[tokio::test]
async fn related_paths_share_the_memory_of_their_trunk() {
    let node = node(in_one_lineage).await;
    let (client, query, mut roots) = (in_memory(&node), PathQuery::default(), Vec::new());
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
    let (client, query) = (in_memory(&node), PathQuery::default());
    try_join_all((3000..3020).map(|leaf| client.path("t", leaf, &query))).await.unwrap();
    assert_eq!(offers(&node).concat(), [3000; 19]);
}

#[tokio::test]
async fn nothing_is_offered_while_the_paths_are_unrelated() {
    let node = node(in_one_lineage).await;
    let (client, query) = (in_memory(&node), PathQuery::default());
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

#[tokio::test]
async fn only_the_path_that_the_server_confirms_is_continued_and_its_tag_is_renewed() {
    // The histories differ only in their roots' keys.
    let path_in = |history: u64, leaf| {
        let mut path = Rows { depths: vec![0], ids: vec![0], ..Rows::default() };
        path.payloads.push(Some(&history.to_string()), []);
        path.extend_from(&rows(1..leaf + 1), 0..leaf as usize);
        path
    };
    let history = Arc::new(AtomicU64::new(0));
    let served = history.clone();
    let node = Mock::answering(move |seen| {
        let (leaf, epoch, end) = (leaf_in(&seen), served.load(SeqCst), seen.number as u64);
        let continued = tags_in(&seen).into_iter().find(|tag| tag.epoch == epoch);
        let continued = continued.map(|tag| Continued { tag, depth: 5000, renewed: PathTag { end, ..tag } });
        let rest = if continued.is_some() { rows(5000..leaf + 1) } else { path_in(epoch, leaf) };
        respond(&rest, Tags { own: Some(PathTag { leaf, commit: 0, end, epoch }), continued })
    })
    .await;
    let client = in_memory(&node);
    for (epoch, leaf) in [(0, 5000), (1, 5000), (0, 5001), (1, 5001), (1, 5002)] {
        history.store(epoch, SeqCst);
        assert!(client.path("t", leaf, &PathQuery::default()).await.unwrap().rows == path_in(epoch, leaf));
    }
    assert_eq!(
        Vec::from_iter(tags_in(&node.calls()[4]).iter().map(|tag| (tag.epoch, tag.end))),
        [(1, 3), (0, 2)]
    );
}
