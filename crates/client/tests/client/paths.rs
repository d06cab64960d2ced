//! A path is whole, or it is an error.

use std::time::Duration;

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use rootline_client::check_whole;
use rootline_client::protocol::{Format, PathQuery, PathSummary, Rows, reply};

use crate::mock::Mock;

/// The path has the depths 0 to 9, and a node's id is its depth plus 100.
const LEAF: u64 = 109;

fn rows(depths: impl IntoIterator<Item = u32>) -> Rows {
    let mut rows = Rows::default();
    for depth in depths {
        rows.depths.push(depth);
        rows.ids.push(100 + u64::from(depth));
        rows.payloads.push(Some(&depth.to_string()), []);
    }
    rows
}

fn summary(rows: u64) -> PathSummary {
    PathSummary { nodes: 10, rows, ..PathSummary::default() }
}

fn chunks(format: Format) -> Vec<Bytes> {
    let [first, second] = [0..5, 5..10].map(|depths| reply::encode_part(format, &rows(depths)));
    vec![reply::opening(format), first, reply::separator(format), second, reply::closing(format)]
}

fn respond(format: Format, body: impl Into<Body>) -> Response {
    (summary(10).to_headers(), [("content-type", format.media_type())], body.into()).into_response()
}

/// Sends the first part, and a little later breaks the transfer.
fn broken(format: Format) -> Response {
    let failure = stream::once(async {
        tokio::time::sleep(Duration::from_millis(20)).await;
        Err("the store failed")
    });
    respond(format, Body::from_stream(stream::iter(chunks(format)).take(2).map(Ok).chain(failure)))
}

#[tokio::test]
async fn replies_that_are_not_whole_are_retried() {
    let node = Mock::answering(|seen| {
        let (format, chunks) = (Format::Arrow, chunks(Format::Arrow));
        match seen.number {
            0 => broken(format),
            1 => respond(format, chunks[..4].concat()),
            2 => respond(format, [&chunks[..2], &chunks[4..]].concat().concat()),
            3 => chunks.concat().into_response(),
            _ => respond(format, chunks.concat()),
        }
    })
    .await;
    let path = node.client().path("t", LEAF, &PathQuery::default()).await.unwrap();
    assert_eq!((path.summary, path.rows), (summary(10), rows(0..10)));
    assert_eq!(node.calls().len(), 5);
    assert_eq!(node.calls()[0].line, "GET /v1/trees/t/nodes/109/path");
    let age =
        |call: usize| node.calls()[call].headers.get("rootline-age-ms")?.to_str().ok()?.parse::<u64>().ok();
    assert!(age(0).is_none() && age(1) >= Some(20) && age(4) > age(1));

    let once = node.client().with_deadline(Duration::ZERO);
    let error = once.path("t", 42, &PathQuery::default()).await.unwrap_err();
    assert!(error.is_retryable() && error.message.contains("ends with node 109"), "{error}");
}

#[tokio::test]
async fn a_node_that_freezes_in_the_middle_of_a_reply_is_left() {
    let stalling = Mock::answering(|_| {
        let start = stream::iter(chunks(Format::Arrow)).take(2).map(Ok::<_, String>);
        respond(Format::Arrow, Body::from_stream(start.chain(stream::pending())))
    })
    .await;
    let good = Mock::answering(|_| respond(Format::Arrow, chunks(Format::Arrow).concat())).await;
    let options = rootline_client::Options { timeout: Duration::MAX, ..Default::default() };
    let client =
        rootline_client::Client::with_options(&format!("{},{}", stalling.url, good.url), options).unwrap();
    let freeze = async {
        crate::mock::eventually(async || !stalling.calls().is_empty()).await;
        stalling.freeze(true);
    };
    let query = PathQuery::default();
    let (path, ()) = tokio::join!(client.path("t", LEAF, &query), freeze);
    assert_eq!(path.unwrap().rows, rows(0..10));
}

#[tokio::test]
async fn a_raw_path_is_the_bytes_that_were_sent() {
    for format in [Format::Json, Format::Arrow] {
        let node = Mock::answering(|seen| {
            let format = Format::from_accept(&seen.headers);
            if seen.number == 0 { broken(format) } else { respond(format, chunks(format).concat()) }
        })
        .await;
        let query = PathQuery::default();
        let raw = node.client().path_raw("t", LEAF, &query, format).await.unwrap();
        assert_eq!((raw.retries, raw.chunks.concat()), (1, chunks(format).concat()));
        assert_eq!(raw.decode(LEAF, &query), Ok(rows(0..10)));
        assert!(raw.decode(LEAF + 1, &query).is_err());
    }
}

/// Tries every subset of the path's depths against every narrowing.
#[test]
fn only_the_rows_that_were_asked_for_pass() {
    let bounds = [None, Some(0), Some(3), Some(9), Some(12), Some(u32::MAX)];
    for from_depth in bounds {
        for (to_depth, last) in bounds.into_iter().flat_map(|to| bounds.map(|last| (to, last))) {
            let in_range = |depth: &u32| (from_depth.unwrap_or(0)..=to_depth.unwrap_or(9)).contains(depth);
            let (mut due, most): (Vec<u32>, _) =
                ((0..10).filter(in_range).collect(), last.unwrap_or(10) as usize);
            due.drain(..due.len().saturating_sub(most));
            for subset in 0..1024 {
                let rows = rows((0..10).filter(|depth| subset >> depth & 1 == 1));
                let passes = |matching_only| {
                    let query =
                        PathQuery { matching_only, from_depth, to_depth, last, ..PathQuery::default() };
                    check_whole(&summary(rows.len() as u64), &rows, LEAF, &query).is_ok()
                };
                assert_eq!(passes(false), rows.depths == due);
                assert_eq!(passes(true), rows.depths.iter().all(in_range) && rows.len() <= most);
            }
        }
    }
}

#[test]
fn rows_out_of_order_or_miscounted_do_not_pass() {
    let matching = PathQuery { matching_only: true, ..PathQuery::default() };
    for (announced, depths) in [(2, [3, 2]), (2, [3, 3]), (3, [2, 3]), (1, [2, 3])] {
        assert!(check_whole(&summary(announced), &rows(depths), LEAF, &matching).is_err());
    }
}
