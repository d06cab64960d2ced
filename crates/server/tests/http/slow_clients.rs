//! Clients that stop reading, stop sending or say nothing hold nothing for long.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rootline_protocol::{Format, encode_batch};
use tokio::io::AsyncWriteExt;

use crate::rig::*;

const PATIENCE: Duration = Duration::from_secs(2);
const HEALTH: &str = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n";

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_stops_loses_its_place_and_sees_a_broken_transfer() {
    let rig = Rig::with_tree(|limits| limits.patience = PATIENCE).await;
    let mut reader = rig.stalled_reader("reader", &rig.large_path().await).await;
    let gone =
        r#"rootline_http_requests_total{method="GET",route="/v1/trees/{tree}/nodes/{id}/path",status="499"}"#;
    rig.wait_for(gone, 1).await;
    rig.wait_for(QUERIES_HELD, 0).await;
    let rest = read_until_closed(&mut reader).await;
    assert!(rest.len() < 24 * MIB && !rest.ends_with(b"\r\n0\r\n\r\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sender_that_stops_or_trickles_loses_its_room() {
    let rig = Rig::with_tree(|limits| limits.patience = PATIENCE).await;
    let mut stopped = rig.announce("stopped", 64 * MIB).await;
    stopped.write_all(&vec![b' '; 32 * MIB]).await.unwrap();
    let mut trickling = rig.announce("trickling", 64 * MIB).await;
    let trickle = tokio::spawn(async move {
        while trickling.write_all(b" ").await.is_ok() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });

    let (status, body) = read_reply(&mut stopped).await;
    assert!(status == 503 && body.contains("stopped arriving"), "{body}");
    assert!(read_until_closed(&mut stopped).await.is_empty());
    eventually("the trickle is cut", async || trickle.is_finished()).await;
    rig.wait_for(APPENDS_HELD, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_ends_early_may_be_sent_again_and_one_that_is_badly_framed_may_not() {
    let rig = Rig::with_tree(|_| {}).await;
    for call in ["nodes", "streams"] {
        let head = format!("POST /v1/trees/t/{call} HTTP/1.1\r\nHost: localhost");
        for (rest, status) in [
            ("Content-Length: 4\r\n\r\n{", 503),
            ("Transfer-Encoding: chunked\r\n\r\n4\r\n{", 503),
            ("Transfer-Encoding: chunked\r\n\r\nno size\r\n", 400),
        ] {
            let mut sender = rig.raw(&format!("{head}\r\n{rest}")).await;
            sender.shutdown().await.unwrap();
            assert_eq!(read_reply(&mut sender).await.0, status, "{call}: {rest}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_is_cut_saves_nothing_even_if_what_came_is_a_whole_batch() {
    let rig = Rig::with_tree(|_| {}).await;
    let first_id = rig.open_stream().await;
    let body = encode_batch(Format::Json, &chain(first_id, 1, b"x"));
    let mut sender = rig.announce("writer", body.len() + 1).await;
    sender.write_all(&body).await.unwrap();
    rig.wait_for(APPENDS_HELD, LEAST_CHARGE).await;
    drop(sender);
    rig.wait_for(APPENDS_HELD, 0).await;
    refused(rig.get(&path_to(first_id)), 404, "unknown_node").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_make_way_and_a_reply_in_flight_does_not() {
    let rig = Rig::with_tree(|limits| limits.connections = 32).await;
    let mut reader = rig.stalled_reader("reader", &rig.large_path().await).await;
    let mut idle = Vec::new();
    let whole = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n";
    for sent in ["", &whole[..10], whole, &format!("{whole}GET /hea")].repeat(30) {
        let mut socket = rig.raw(sent).await;
        // A request that the server read late would make its connection one of the newest.
        if sent.starts_with(whole) {
            assert_eq!(read_reply(&mut socket).await.0, 200);
        }
        idle.push(socket);
    }
    assert_eq!(read_reply(&mut rig.raw(whole).await).await.0, 200);
    for oldest in &mut idle[..80] {
        read_until_closed(oldest).await;
    }
    assert!(rig.metric("rootline_http_connections").await.unwrap() <= 32.0);
    assert!(read_until_closed(&mut reader).await.ends_with(b"\r\n0\r\n\r\n"));
}

/// The server may read these requests in any order, so only the silent connections must go in the order of their age.
#[tokio::test(flavor = "multi_thread")]
async fn connections_make_way_amid_unread_requests_and_each_request_is_answered() {
    let rig = Rig::with_tree(|limits| limits.connections = 32).await;
    let mut reader = rig.stalled_reader("reader", &rig.large_path().await).await;
    let (mut idle, and_a_half) = (Vec::new(), format!("{HEALTH}GET /hea"));
    for sent in ["", &HEALTH[..10], HEALTH, &and_a_half].repeat(30) {
        idle.push((rig.raw(sent).await, sent.starts_with(HEALTH)));
    }
    assert_eq!(read_reply(&mut rig.raw(HEALTH).await).await.0, 200);
    for (age, (socket, has_asked)) in idle.iter_mut().enumerate() {
        if *has_asked {
            assert_eq!(read_reply(socket).await.0, 200);
        } else if age < 80 {
            read_until_closed(socket).await;
        }
    }
    let closings = FuturesUnordered::from_iter(idle.iter_mut().map(|(socket, _)| read_until_closed(socket)));
    closings.take(120 - 32).count().await;
    assert!(rig.metric("rootline_http_connections").await.unwrap() <= 32.0);
    assert!(read_until_closed(&mut reader).await.ends_with(b"\r\n0\r\n\r\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parked_connection_loses_no_byte_wherever_its_client_pauses() {
    let rig = Rig::with_tree(|_| {}).await;
    let health = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n";
    // A body that is refused unread, and that would be a request if it were taken for one.
    let head =
        format!("POST /v1/trees/UPPER/nodes HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}", health.len());
    let last = "GET /nowhere HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    let sent = format!("{health}{head}\r\n\r\n{health}{health}{last}");
    let converse = async |pause_at| {
        let (before, after) = sent.split_at(pause_at);
        let mut socket = rig.raw(before).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        socket.write_all(after.as_bytes()).await.unwrap();
        let replies = String::from_utf8(read_until_closed(&mut socket).await).unwrap();
        let statuses: Vec<_> = replies.split("HTTP/1.1 ").skip(1).map(|reply| &reply[..3]).collect();
        assert_eq!(statuses, ["200", "400", "200", "404"], "with a pause after {before:?}");
    };
    futures::future::join_all((0..sent.len()).map(converse)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_head_that_stalls_is_cut_at_once_if_it_has_no_room_and_otherwise_soon() {
    let long = format!("GET /healthz HTTP/1.1\r\nHost: localhost\r\nCookie: {}", "c".repeat(20_000));
    for (body_bytes, patience) in [(10_000, 2 * GIVE_UP), (MIB as u64, PATIENCE)] {
        let rig = Rig::with_tree(|limits| {
            (limits.unparked_connections, limits.body_bytes, limits.patience) = (0, body_bytes, patience);
        })
        .await;
        let mut short = rig.raw(&HEALTH[..20]).await;
        assert!(read_until_closed(&mut rig.raw(&long).await).await.is_empty());
        short.write_all(&HEALTH.as_bytes()[20..]).await.unwrap();
        assert_eq!(read_reply(&mut short).await.0, 200);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_and_idle_connections_together_leave_room_for_healthz() {
    let rig = Rig::with_tree(|limits| limits.connections = 64).await.without_kept_connections();
    let mut held = Vec::new();
    for _ in 0..100 {
        held.push(rig.announce("writer", 1000).await);
    }
    let refusals = r#"rootline_admission_refused_total{pool="requests"}"#;
    eventually("each upload is in or refused", async || {
        let admitted = rig.metric(APPENDS_HELD).await.unwrap() / LEAST_CHARGE as f64;
        admitted + rig.metric(refusals).await.unwrap() == 100.0
    })
    .await;
    for _ in 0..100 {
        held.push(rig.raw("").await);
    }
    assert_eq!(read_reply(&mut rig.raw(HEALTH).await).await.0, 200);
    json(rig.get("/v1/status").header("rootline-caller", "another")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_body_is_skipped_to_its_last_byte_or_else_its_connection_ends() {
    let rig = Rig::with_tree(|_| {}).await;
    let (head, body) = ("POST /v1/trees/UPPER/nodes HTTP/1.1\r\nHost: localhost", HEALTH.repeat(50_000));
    let length = format!("Content-Length: {}\r\n\r\n", body.len());
    let chunked = format!("Transfer-Encoding: chunked\r\n\r\n{:x}\r\n", body.len());
    for (framing, is_last) in
        [(format!("Connection: close\r\n{length}"), true), (length, false), (chunked, true)]
    {
        let mut socket = rig.raw(&format!("{head}\r\n{framing}{}", &body[..1000])).await;
        let (status, reply) = read_head(&mut socket).await;
        assert_eq!((status, reply.contains("connection: close")), (400, is_last));
        socket.write_all(&body.as_bytes()[1000..]).await.unwrap();
        if !is_last {
            socket
                .write_all(b"GET /nowhere HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
                .await
                .unwrap();
        }
        let rest = String::from_utf8(read_until_closed(&mut socket).await).unwrap();
        let statuses = Vec::from_iter(rest.split("HTTP/1.1 ").skip(1).map(|reply| &reply[..3]));
        assert_eq!(statuses, if is_last { vec![] } else { vec!["404"] });
    }
}
