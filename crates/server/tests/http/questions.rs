//! What a question may cost before it is admitted, and whose room it takes.

use rootline_protocol::Format;
use serde_json::json;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_pattern_is_not_compiled_for_a_caller_who_has_no_room() {
    let rig = Rig::with_tree(|limits| limits.queries = 1).await;
    let route = rig.large_path().await;
    let _stalled = rig.stalled_reader("reader", &route).await;
    // Only compiling it shows that it is malformed.
    for (caller, status, code) in [("reader", 429, "overloaded"), ("other", 400, "bad_request")] {
        let union = rig.post("/v1/trees/t/paths").body(json!({"ids": ["1"], "regex": "("}).to_string());
        let routes = [&route, "/v1/trees/t/nodes/1/outline", "/v1/trees/t/events", "/v1/trees/t/counts"];
        for request in routes.map(|route| rig.get(&format!("{route}?%72egex=("))).into_iter().chain([union]) {
            refused(request.header("rootline-caller", caller), status, code).await;
        }
    }
}

/// The node and this test share one thread, so the test would not get to ask while the node compiled on it.
#[tokio::test]
async fn a_pattern_in_a_unions_body_is_compiled_off_the_io_threads() {
    let rig = Rig::with_tree(|_| {}).await;
    let body = json!({"ids": ["1"], "regex": format!("(?i){}a", r"[\S]{0}".repeat(580))});
    let union =
        tokio::spawn(refused(rig.post("/v1/trees/t/paths").body(body.to_string()), 404, "unknown_node"));
    let mut answered_meanwhile = 0;
    while !union.is_finished() {
        answered_meanwhile += usize::from(rig.metric(QUERIES_HELD).await == Some(1.0));
    }
    union.await.unwrap();
    assert!(answered_meanwhile >= 20, "{answered_meanwhile}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_unions_body_takes_no_room_from_appends() {
    let rig = Rig::with_tree(|limits| limits.body_bytes = MIB as u64).await;
    let head = format!("POST /v1/trees/t/paths HTTP/1.1\r\nHost: localhost\r\nContent-Length: {MIB}\r\n\r\n");
    let _union = rig.raw(&head).await;
    rig.wait_for(QUERIES_HELD, 33).await;
    json(rig.append(Format::Arrow, &chain(rig.open_stream().await, 1, &[b'x'; MIB / 2]))).await;
}
