//! The contract's limits, exactly and one past.

use futures::future::join_all;
use rootline_protocol::{Batch, Event, Format, encode_batch, limits, reply};
use tokio::io::AsyncWriteExt;

use crate::rig::*;

fn lone_node<'a>(first_id: u64, key: Option<&str>, events: impl IntoIterator<Item = Event<'a>>) -> Batch {
    let mut batch = Batch { first_id, parents: vec![None], ..Batch::default() };
    batch.payloads.push(key, events);
    batch
}

#[tokio::test(flavor = "multi_thread")]
async fn each_limit_of_a_batch_holds_exactly() {
    let rig = Rig::with_tree(|_| {}).await;
    const EVENT: Event = Event { kind: "k", time: None, body: b"" };
    type BatchWith = fn(u64, usize) -> Batch;
    let limits: [(usize, BatchWith); 4] = [
        (limits::BATCH_NODES, |id, nodes| chain(id, nodes, b"")),
        (limits::BODY_BYTES, |id, bytes| chain(id, 1, &vec![b'x'; bytes])),
        (limits::NODE_EVENTS, |id, events| lone_node(id, None, vec![EVENT; events])),
        (limits::KEY_BYTES, |id, bytes| lone_node(id, Some(&"k".repeat(bytes)), [])),
    ];
    for format in [Format::Json, Format::Arrow] {
        for (limit, batch_with) in limits {
            let first_id = rig.open_stream().await;
            let message =
                refused(rig.append(format, &batch_with(first_id, limit + 1)), 413, "too_large").await;
            assert!(message.contains(&limit.to_string()), "{message}");
            refused(rig.get(&path_to(first_id)), 404, "unknown_node").await;
            let batch = batch_with(first_id, limit);
            json(rig.append(format, &batch)).await;
            assert_saved(&rig, &batch).await;
        }
    }
    let first_id = rig.open_stream().await;
    let with_kind = |bytes| {
        let event = format!(r#"{{"kind": "{}", "body": ""}}"#, "k".repeat(bytes));
        let nodes = format!(r#"{{"nodes": [{{"id": "{first_id}", "parent": null, "events": [{event}]}}]}}"#);
        rig.post("/v1/trees/t/nodes").body(nodes)
    };
    refused(with_kind(limits::KIND_BYTES + 1), 413, "too_large").await;
    json(with_kind(limits::KIND_BYTES)).await;

    let ancestor = |ids| {
        rig.get(&format!("/v1/trees/t/common-ancestor?ids={}", vec![first_id.to_string(); ids].join("%2C")))
    };
    assert_eq!(id(&json(ancestor(limits::COMMON_ANCESTOR_IDS)).await["id"]), first_id);
    refused(ancestor(limits::COMMON_ANCESTOR_IDS + 1), 413, "too_large").await;
}

async fn assert_saved(rig: &Rig, batch: &Batch) {
    let path = rig.get(&path_to(batch.end_id() - 1)).header("accept", Format::Arrow.media_type());
    let rows = reply::decode(Format::Arrow, path.send().await.unwrap().bytes().await.unwrap()).unwrap();
    assert!(rows.payloads == batch.payloads);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_batch_passes_as_base64_and_through_another_node() {
    let store = store();
    let _ingest = Rig::start(config(rootline_protocol::Role::Ingest), &store).await;
    let rig = Rig::start(config(rootline_protocol::Role::Query), &store).await;
    json(rig.request(reqwest::Method::PUT, "/v1/trees/t?partitions=8")).await;
    let first_id = rig.open_stream().await;
    let one_past = batch_of_size(first_id, limits::BATCH_BYTES + 1, 0xff);
    refused(rig.append(Format::Json, &one_past), 413, "too_large").await;
    let full = batch_of_size(first_id, limits::BATCH_BYTES, 0xff);
    json(rig.append(Format::Json, &full)).await;
    assert_saved(&rig, &full).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sixteen_full_batches_are_let_in_at_once_by_default() {
    let rig = Rig::with_tree(|_| {}).await;
    let length = limits::BATCH_BYTES + MIB;
    let _senders =
        join_all((0..limits::STREAM_BATCHES_IN_FLIGHT).map(|_| rig.announce("writer", length))).await;
    rig.wait_for(APPENDS_HELD, limits::STREAM_BATCHES_IN_FLIGHT * length).await;
    assert_eq!(read_reply(&mut rig.announce("writer", length).await).await.0, 429);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_past_the_cap_is_refused_before_it_is_sent() {
    let rig = Rig::with_tree(|_| {}).await;
    for length in [limits::REQUEST_BYTES + 1, 1 << 60] {
        let (status, body) = read_reply(&mut rig.announce("writer", length).await).await;
        assert!(status == 413 && body.contains("too_large"), "{body}");
    }
    let mut body = encode_batch(Format::Json, &chain(rig.open_stream().await, 1, b"x"));
    body.resize(limits::REQUEST_BYTES, b' ');
    json(rig.post("/v1/trees/t/nodes").body(body)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_of_unknown_length_is_charged_and_capped_as_it_comes() {
    let rig = Rig::with_tree(|_| {}).await;
    let mut sender = rig
        .raw("POST /v1/trees/t/nodes HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n")
        .await;
    let chunk = format!("{MIB:x}\r\n{}\r\n", " ".repeat(MIB));
    for _ in 0..limits::REQUEST_BYTES / MIB {
        sender.write_all(chunk.as_bytes()).await.unwrap();
    }
    rig.wait_for(APPENDS_HELD, limits::REQUEST_BYTES).await;
    sender.write_all(b"1\r\n \r\n").await.unwrap();
    assert_eq!(read_reply(&mut sender).await.0, 413);
    rig.wait_for(APPENDS_HELD, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn json_larger_than_its_pool_is_decoded_as_it_comes_and_saved_only_if_whole() {
    let rig = Rig::with_tree(|limits| limits.body_bytes = MIB as u64).await;
    let batch = chain(rig.open_stream().await, 3, "é\n".repeat(MIB / 4).as_bytes());
    let body = ["\u{feff}".as_bytes(), &encode_batch(Format::Json, &batch)].concat();

    let mut wrong = rig.announce("writer", 100 * MIB).await;
    wrong.write_all(br#"{"nodes": [{"id": 7, "parent": null}"#).await.unwrap();
    let (status, reply) = read_reply(&mut wrong).await;
    assert!(status == 400 && reply.contains("nodes[0].id"), "{reply}");

    let mut cut = rig.announce("writer", body.len() + 1).await;
    cut.write_all(&body).await.unwrap();
    rig.wait_for(APPENDS_HELD, MIB).await;
    drop(cut);
    rig.wait_for(APPENDS_HELD, 0).await;
    refused(rig.get(&path_to(batch.first_id)), 404, "unknown_node").await;

    let head = "POST /v1/trees/t/nodes HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked";
    let mut chunked = rig.raw(&format!("{head}\r\n\r\n{:x}\r\n", body.len())).await;
    chunked.write_all(&[&body, &b"\r\n0\r\n\r\n"[..]].concat()).await.unwrap();
    assert_eq!(read_reply(&mut chunked).await.0, 200);
    assert_saved(&rig, &batch).await;
    json(rig.post("/v1/trees/t/nodes").body(body)).await;
}
