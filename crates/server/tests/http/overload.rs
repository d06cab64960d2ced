//! The excess gets 429, and one caller's greed or one kind of work leaves room for the rest.

use std::time::Duration;

use arrow_ipc::CompressionType;
use arrow_ipc::reader::StreamReader;
use arrow_ipc::writer::{IpcWriteOptions, StreamWriter};
use futures::future::{join_all, select_all};
use reqwest::Method;
use rootline_engine::Settings;
use rootline_protocol::{Batch, Format, Role, encode_batch};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn five_hundred_queries_from_one_address_are_all_served() {
    let rig = Rig::with_tree(|_| {}).await;
    let first = rig.open_stream().await;
    json(rig.append(Format::Arrow, &chain(first, 500, b"x"))).await;
    // Both ends of every connection are files of this process.
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let paths = join_all((0..500).map(|depth| json(rig.get(&path_to(first + depth))))).await;
    for (depth, path) in paths.iter().enumerate() {
        assert_eq!(path["nodes"].as_array().unwrap().len(), depth + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_greedy_reader_starves_neither_other_readers_nor_writers() {
    let rig = Rig::with_tree(|limits| limits.queries = 4).await;
    let large = rig.large_path().await;
    let small = format!("{large}?kinds=");
    let greedy = join_all((0..4).map(|_| rig.stalled_reader("greedy", &large))).await;
    refused(rig.get(&small).header("rootline-caller", "greedy"), 429, "overloaded").await;
    json(rig.get(&small).header("rootline-caller", "polite")).await;
    rig.wait_for(QUERIES_HELD, 4).await;

    let _last_place = rig.stalled_reader("polite", &large).await;
    refused(rig.get(&small), 429, "overloaded").await;
    json(rig.append(Format::Json, &chain(rig.open_stream().await, 1, b"x"))).await;
    assert_eq!(rig.metric(r#"rootline_admission_refused_total{pool="queries"}"#).await, Some(2.0));

    drop(greedy);
    rig.wait_for(QUERIES_HELD, 1).await;
    json(rig.get(&small).header("rootline-caller", "greedy")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_greedy_writer_starves_neither_other_writers_nor_other_nodes() {
    let (store, mut small) = (store(), config(Role::Ingest));
    small.limits.body_bytes = 8 * MIB as u64;
    let rig = Rig::start(small, &store).await;
    let forwarder = Rig::start(config(Role::Query), &store).await;
    json(rig.request(Method::PUT, "/v1/trees/t?partitions=8")).await;
    let batch = chain(rig.open_stream().await, 1, &[b'x'; MIB / 2]);
    let append_as = |caller| rig.append(Format::Arrow, &batch).header("rootline-caller", caller);

    let greedy = rig.announce("greedy", 8 * MIB).await;
    rig.wait_for(APPENDS_HELD, 8 * MIB).await;
    refused(append_as("greedy"), 429, "overloaded").await;
    json(append_as("polite")).await;

    let _last_room = rig.announce("polite", MIB).await;
    rig.wait_for(APPENDS_HELD, 9 * MIB).await;
    refused(append_as("third"), 429, "overloaded").await;
    json(forwarder.append(Format::Arrow, &chain(forwarder.open_stream().await, 1, &[b'x'; MIB]))).await;
    json(rig.get(&path_to(batch.first_id))).await;

    drop(greedy);
    rig.wait_for(APPENDS_HELD, MIB).await;
    json(append_as("greedy")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn small_forwarded_appends_are_counted_before_they_are_read() {
    let rig = Rig::with_tree(|limits| limits.body_bytes = 4 * LEAST_CHARGE as u64).await;
    let head = "POST /v1/peer?sender=1-1-5000 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000\r\n\r\n";
    let _unread = join_all((0..4).map(|_| rig.raw(head))).await;
    rig.wait_for(APPENDS_HELD, 4 * LEAST_CHARGE).await;
    assert_eq!(read_reply(&mut rig.raw(head).await).await.0, 429);
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_that_came_early_do_not_keep_out_the_one_that_they_wait_for() {
    // The engine has room for two of these batches at a time.
    let settings = Settings { gap_wait: Duration::from_secs(600), ..Settings::for_memory(64 * MIB as u64) };
    let rig = Rig::listen(config(Role::Ingest));
    rig.server.start(vec![store()], settings).await.unwrap();
    json(rig.request(Method::PUT, "/v1/trees/t?partitions=8")).await;
    let first_id = rig.open_stream().await;
    let batch = |offset| chain(first_id + offset, 1, &vec![b'x'; 2 * MIB]);
    let mut early = Vec::new();
    for offset in 1..4 {
        early.push(tokio::spawn(rig.append(Format::Arrow, &batch(offset)).send()));
        // Decoding leaves a batch charged for its payloads and 20 bytes a node.
        rig.wait_for(APPENDS_HELD, early.len() * (batch(0).payloads.byte_len() + 20)).await;
    }
    json(rig.append(Format::Arrow, &batch(0))).await;
    assert_eq!(early.remove(0).await.unwrap().unwrap().status(), 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn while_the_cpu_is_behind_appends_are_refused_unread_and_queries_are_not() {
    let rig =
        Rig::with_tree(|limits| (limits.cpu_wait, limits.body_bytes) = (Duration::from_millis(100), 1 << 40))
            .await;
    let batch = chain(rig.open_stream().await, 1, b"x");
    json(rig.append(Format::Arrow, &batch)).await;

    // No body comes, so each takes its turn for as long as one may.
    let floods = join_all((0..400).map(|_| rig.announce("large", 64 * MIB))).await;
    let replies = floods.into_iter().map(async |mut socket| {
        let mut reply = String::new();
        while !reply.contains("CPU") {
            let Ok(byte) = socket.read_u8().await else { return std::future::pending().await };
            reply.push(byte.into());
        }
        reply
    });
    let reply = timeout(GIVE_UP, select_all(replies.map(Box::pin))).await.unwrap().0;
    assert!(reply.starts_with("HTTP/1.1 429"), "{reply}");
    json(rig.get(&path_to(batch.first_id)).header("rootline-caller", "large")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn while_the_cpu_is_behind_a_small_writer_passes_a_large_one() {
    const FLOODS: usize = 400;
    let rig = Rig::with_tree(|limits| (limits.cpu_wait, limits.body_bytes) = (10 * GIVE_UP, 1 << 40)).await;
    let batch = chain(rig.open_stream().await, 1, b"x");
    let _floods = join_all((0..FLOODS).map(|_| rig.announce("large", 64 * MIB))).await;
    let entered = async || rig.metric(APPENDS_HELD).await.unwrap() as usize / (64 * MIB);
    eventually("some have had their turn", async || entered().await >= 3).await;

    json(rig.append(Format::Arrow, &batch).header("rootline-caller", "small")).await;
    assert!(entered().await < FLOODS, "it waited for all of them");
}

fn compressed(batch: &Batch) -> Vec<u8> {
    let plain = encode_batch(Format::Arrow, batch);
    let reader = StreamReader::try_new(plain.as_slice(), None).unwrap();
    let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::ZSTD)).unwrap();
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &reader.schema(), options).unwrap();
    reader.for_each(|rows| writer.write(&rows.unwrap()).unwrap());
    writer.into_inner().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compressed_batch_is_charged_for_what_it_expands_to() {
    let rig = Rig::with_tree(|limits| limits.body_bytes = 8 * MIB as u64).await;
    let first_id = rig.open_stream().await;
    let append = |mebibytes| {
        let body = compressed(&chain(first_id, mebibytes, &[0; MIB]));
        assert!(body.len() < 20_000);
        rig.post("/v1/trees/t/nodes").header("content-type", Format::Arrow.media_type()).body(body)
    };
    let other = rig.announce("other", 6 * MIB).await;
    rig.wait_for(APPENDS_HELD, 6 * MIB).await;
    refused(append(4), 429, "overloaded").await;
    refused(append(65), 413, "too_large").await;
    drop(other);
    rig.wait_for(APPENDS_HELD, 0).await;
    json(append(4)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_writes_before_it_reads_sees_the_429_and_keeps_its_connection() {
    let rig = Rig::with_tree(|limits| limits.body_bytes = 8 * MIB as u64).await;
    let _holder = rig.announce("writer", 8 * MIB).await;
    rig.wait_for(APPENDS_HELD, 8 * MIB).await;

    let mut client = rig.announce("writer", 32 * MIB).await;
    client.write_all(&vec![b' '; 32 * MIB]).await.unwrap();
    assert_eq!(read_reply(&mut client).await.0, 429);
    client.write_all(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
    assert_eq!(read_reply(&mut client).await.0, 200);

    let head =
        "POST /v1/trees/t/nodes HTTP/1.1\r\nHost: localhost\r\nRootline-Caller: writer\r\nContent-Length: 9";
    let mut asking = rig.raw(&format!("{head}\r\nExpect: 100-continue\r\n\r\n")).await;
    assert_eq!(read_head(&mut asking).await.0, 429, "it is not told to go on");
}

/// The test has one I/O thread. Each of these classes takes milliseconds to fold.
#[tokio::test]
async fn compiling_a_regular_expression_holds_up_no_other_request() {
    let rig = Rig::with_tree(|_| {}).await;
    let (began, mut longest) = (tokio::time::Instant::now(), std::time::Duration::ZERO);
    let costly = json(rig.get(&format!("/v1/trees/t/counts?regex=(?i){}", "%5Cp%7BAny%7D".repeat(570))));
    let others = async {
        loop {
            let asked = tokio::time::Instant::now();
            json(rig.get("/v1/status")).await;
            longest = longest.max(asked.elapsed());
        }
    };
    tokio::select! { biased; _ = others => {}, _ = costly => {} }
    assert!(longest < began.elapsed() / 2 && !longest.is_zero(), "{longest:?} of {:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_exports_keep_out_neither_another_caller_nor_a_small_union() {
    let rig = Rig::with_tree(|_| {}).await;
    let root = rig.open_stream().await;
    json(rig.append(Format::Arrow, &chain(root, 1, b"x"))).await;
    rig.large_path().await;
    let export = "/v1/trees/t/export";
    let request = format!("GET {export} HTTP/1.1\r\nHost: localhost\r\nRootline-Caller: greedy\r\n\r\n");
    let mut greedy = Vec::new();
    loop {
        greedy.push(rig.raw(&request).await);
        match read_head(greedy.last_mut().unwrap()).await.0 {
            200 => assert!(greedy.len() <= 16),
            status => break assert_eq!(status, 429),
        }
    }
    let _other = rig.stalled_reader("other", export).await;
    let union = rig.post("/v1/trees/t/paths").body(format!(r#"{{"ids": ["{root}"]}}"#));
    assert_eq!(id(&json(union.header("rootline-caller", "greedy")).await["nodes"][0]["id"]), root);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_question_is_refused_only_while_the_node_works_on_that() {
    let rig = Rig::with_tree(|_| {}).await;
    let status = async |number| {
        rig.get("/v1/trees").header("rootline-question", number).send().await.unwrap().status()
    };
    // Its body never comes.
    let head =
        "POST /v1/trees/t/paths HTTP/1.1\r\nHost: localhost\r\nRootline-Question: 7\r\nContent-Length: 9";
    let first = rig.raw(&format!("{head}\r\nExpect: 100-continue\r\n\r\n")).await;
    first.peek(&mut [0]).await.unwrap();
    assert_eq!([status("7").await, status("8").await, status("8").await], [429, 200, 200]);
    drop(first);
    eventually("the copy is taken", async || status("7").await == 200).await;
}
