//! Unions, exports and followers are whole through failures, or an error.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt};
use rootline_client::protocol::{ChildrenQuery, Code, Error, Format, Leaves, NodeId, PathQuery};
use rootline_client::protocol::{PathsQuery, Rows, SearchPage, SearchQuery, reply};

use crate::mock::{Mock, ok, refuse};

/// A node's parent is half its id, so 1 is the root.
fn rows(ids: &[NodeId]) -> Rows {
    let mut rows = Rows { ids: ids.into(), ..Rows::default() };
    rows.depths.extend(ids.iter().map(|id| id.ilog2()));
    rows.parents.extend(ids.iter().map(|&id| (id > 1).then_some(id / 2)));
    rows.payloads.push_empty(ids.len());
    rows
}

fn streamed(ids: &[NodeId], has_end: bool) -> Response {
    let format = Format::Arrow;
    let chunks =
        [reply::forest_opening(format), reply::encode_part(format, &rows(ids)), reply::closing(format)];
    ([("content-type", format.media_type())], chunks[..2 + usize::from(has_end)].concat()).into_response()
}

fn page(ids: &[NodeId], cursor: Option<&str>, since: Option<&str>) -> Response {
    let (cursor, since) = (cursor.map(String::from), since.map(String::from));
    SearchPage { rows: rows(ids), cursor, since, ..SearchPage::default() }.to_json().into_response()
}

#[tokio::test]
async fn a_union_that_is_not_whole_is_retried() {
    let node = Mock::answering(|seen| match seen.number {
        0 => streamed(&[1, 2, 3, 4, 6], false),
        1 => streamed(&[1, 2, 3, 4], true),
        2 => streamed(&[1, 2, 4, 6], true),
        3 => streamed(&[1, 2, 4, 6, 3], true),
        4 => streamed(&[1, 2, 3, 4, 3, 6], true),
        _ => streamed(&[1, 3, 6, 2, 4], true),
    })
    .await;
    let query = PathsQuery { leaves: Leaves::Ids(vec![4, 6]), path: PathQuery::default() };
    assert_eq!(node.client().paths("t", &query).await, Ok(rows(&[1, 3, 6, 2, 4])));
    assert_eq!(node.calls()[0].headers["accept"], Format::Arrow.media_type());
}

#[tokio::test]
async fn an_export_reads_a_broken_part_again_and_counts_its_nodes() {
    let attempts = Arc::new(AtomicUsize::new(0));
    let node = Mock::answering(move |seen| match seen.line.rsplit('/').next().unwrap() {
        "plan" if seen.line.contains("/short/") => ok(r#"{"nodes": 5, "parts": ["a"], "since": "s"}"#),
        "plan" => ok(r#"{"nodes": 5, "parts": ["a", "b"], "since": "s"}"#),
        "keys?key=top" => ok(r#"{"ids": ["2"]}"#),
        "plan?under=2" => ok(r#"{"nodes": null, "parts": ["b"], "since": "s"}"#),
        "plan?under=9" => ok(r#"{"nodes": null, "parts": ["b"], "since": "s"}"#),
        "export?part=a" => streamed(&[3, 1], true),
        _ => streamed(&[4, 2, 5], attempts.fetch_add(1, Ordering::Relaxed) > 0),
    })
    .await;
    let client = node.client();
    let mut parts: Vec<_> = client.export("t").await.unwrap().parts().try_concat().await.unwrap();
    parts.sort_by_key(Rows::len);
    assert_eq!(parts, [rows(&[3, 1]), rows(&[4, 2, 5])]);

    let subtree = client.export_under("t", "top").await.unwrap().parts().try_concat().await.unwrap();
    assert_eq!(subtree[0].parents, [Some(2), None, Some(2)]);
    for export in [client.export("short").await, client.export_under("t", 9).await] {
        assert!(export.unwrap().parts().try_concat().await.unwrap_err().message.contains("not whole"));
    }
}

#[tokio::test]
async fn a_follower_moves_on_only_with_what_it_hands_over() {
    let node = Mock::start(async |seen| match (seen.number, seen.line.split_once("limit=100").unwrap().1) {
        (_, "&since=now") => page(&[], None, Some("s0")),
        (_, "&since=s0") => page(&[2], Some("c"), None),
        (2, _) => refuse(Error::unavailable("down")),
        (3, _) => page(&[3], None, None),
        (4, _) => std::future::pending().await,
        (_, "&cursor=c&since=s0") => page(&[3], None, Some("s1")),
        (_, "&since=s1") => page(&[], None, Some("s2")),
        (_, "&since=s2") => page(&[1], None, Some("s3")),
        _ => refuse(Code::UnknownTree.error("dropped")),
    })
    .await;
    let query = SearchQuery { since: Some(SearchQuery::NOW.into()), ..SearchQuery::default() };
    let mut follower = node.client().with_deadline(Duration::ZERO).follow("t", query).await.unwrap();
    assert_eq!(follower.query().since.as_deref(), Some("s0"));
    assert_eq!(follower.next().await.unwrap().ids, [2]);
    assert!(follower.next().await.is_err() && follower.next().await.is_err());
    tokio::select! {
        _ = follower.next() => panic!("there is no reply"),
        () = crate::mock::eventually(async || node.calls().len() == 5) => {}
    }
    let rest: Vec<_> =
        follower.into_stream().map_ok(|rows| rows.ids).map_err(|error| error.code).collect().await;
    assert_eq!(rest, [Ok(vec![3]), Ok(vec![1]), Err(Code::UnknownTree)]);
}

#[tokio::test]
async fn a_page_of_other_nodes_is_not_taken_for_children() {
    let pages: [&[NodeId]; 3] = [&[4, 6], &[5, 4], &[4, 5]];
    let node = Mock::answering(move |seen| page(pages[seen.number], None, None)).await;
    assert_eq!(node.client().children("t", 2, &ChildrenQuery::default()).await.unwrap().rows.ids, [4, 5]);
}
