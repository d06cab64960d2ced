//! Retries, and the choice of node. No test here bounds a time from above; a wrong choice of node
//! shows as a wrong count, or as an error once the deadline passes.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::response::IntoResponse;
use futures::{FutureExt, StreamExt, stream};
use http::StatusCode;
use rootline_client::protocol::{Code, Error, Format};
use rootline_client::{Client, EncodedBatch, Options};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::mock::{BATCH, Mock, append, patient, refuse, refusing, saved};

#[tokio::test]
async fn a_retry_is_identical_and_waits_as_long_as_it_was_told() {
    let node = Mock::answering(|seen| match seen.number {
        0 => refuse(Error { retry_after_ms: Some(300), ..Error::overloaded("busy") }),
        1 => refuse(Code::SequenceGap.error("early")),
        2 => (StatusCode::BAD_GATEWAY, [("retry-after", "1")], "<html>").into_response(),
        _ => saved(BATCH),
    })
    .await;
    assert_eq!(append(&node.client()).await, Ok(3));
    let calls = node.calls();
    assert!(
        calls.iter().all(|seen| seen.body == "batch" && seen.headers["content-type"] == "application/json")
    );
    assert!(calls[1].at - calls[0].at >= Duration::from_millis(300));
    assert!(calls[3].at - calls[2].at >= Duration::from_secs(1));
}

#[tokio::test]
async fn a_gateways_page_is_an_outage_once_the_cluster_has_answered() {
    for (status, is_outage) in [(404, true), (302, true), (421, true), (400, false), (403, false)] {
        let gateway = Mock::answering(move |seen| match seen.number {
            0 | 2 => (StatusCode::from_u16(status).unwrap(), "page not found").into_response(),
            _ => saved(BATCH),
        })
        .await;
        let client = gateway.client();
        assert!(!append(&client).await.unwrap_err().is_retryable());
        assert_eq!(append(&client).await, Ok(0));
        assert_eq!(append(&client).await.ok(), is_outage.then_some(1), "{status}");
    }
}

#[tokio::test]
async fn a_gateway_is_told_not_to_compress() {
    let gateway = Mock::agreeable().await;
    gateway.client().list_trees().await.unwrap();
    assert_eq!(gateway.calls()[0].headers["accept-encoding"], "identity");
}

#[tokio::test]
async fn batches_behind_one_that_an_overloaded_node_refused_wait_until_it_is_saved() {
    let node = Mock::answering(|seen| match u64::from(seen.body[0]) {
        _ if seen.number < 12 => refuse(Error { retry_after_ms: Some(1), ..Error::overloaded("busy") }),
        id => saved(id..id + 1),
    })
    .await;
    let client = node.client();
    let send = async |id: u8| {
        let batch =
            EncodedBatch { ids: id.into()..u64::from(id) + 1, format: Format::Json, body: vec![id].into() };
        client.append_prepared("t", &batch).await.unwrap().retries
    };
    let retries = futures::future::join_all((0..4).map(send)).await;
    // A later batch may lead until the first refusal of an earlier one has come.
    assert!(retries[0] >= 6 && node.calls()[8..13].iter().all(|seen| seen.body[0] == 0), "{retries:?}");
}

#[tokio::test]
async fn a_final_error_is_returned_as_it_came() {
    let error = || Error { parent: Some(5), ..Code::UnknownParent.error("no 5") };
    let node = Mock::answering(move |_| refuse(error())).await;
    assert_eq!(append(&node.client()).await, Err(error()));
    assert_eq!(node.calls().len(), 1);
}

#[tokio::test]
async fn retries_end_at_the_deadline() {
    let node = Mock::answering(|_| refuse(Error::overloaded("busy"))).await;
    assert_eq!(append(&node.client().with_deadline(Duration::ZERO)).await, Err(Error::overloaded("busy")));
    assert_eq!(node.calls().len(), 1);
    assert!(append(&node.client().with_deadline(Duration::from_secs(1))).await.is_err());
    assert!(node.calls().len() <= 5);

    let (_socket, url) = refusing();
    let error = append(&Client::new(&url).unwrap().with_deadline(Duration::ZERO)).await.unwrap_err();
    assert!(
        error.is_retryable() && error.message.contains(&url) && error.message.contains("refused"),
        "{error}"
    );
}

#[tokio::test]
async fn dead_frozen_and_unavailable_nodes_each_cost_one_attempt() {
    let (_socket, dead) = refusing();
    let (frozen, good) = (Mock::agreeable().await, Mock::agreeable().await);
    let cut_off = Mock::answering(|_| refuse(Error::unavailable("no store"))).await;
    frozen.freeze(true);
    let client = patient(&[&dead, &frozen.url, &cut_off.url, &good.url].map(String::as_str).join(","));
    assert_eq!(append(&client).await, Ok(3));
    assert_eq!(append(&client).await, Ok(0));
    // The fork would start at the frozen node, but knows better.
    assert_eq!(append(&client.fork()).await, Ok(1));
}

#[tokio::test]
async fn a_query_moves_from_a_frozen_node_to_one_that_answers_and_stays_at_a_slow_one() {
    let slow = Mock::start(|_| tokio::time::sleep(Duration::from_secs(1)).map(|()| saved(BATCH))).await;
    let (other, causes) = (Mock::agreeable().await, Arc::new(parking_lot::Mutex::new(Vec::new())));
    let noted = causes.clone();
    let client = Client::new(&format!("{},{}", slow.url, other.url)).unwrap();
    let client = client.on_retry(move |error, _| noted.lock().push(error.message.clone()));
    client.list_trees().await.unwrap();
    assert_eq!([slow.calls().len(), other.calls().len()], [1, 0]);

    slow.freeze(true);
    client.list_trees().await.unwrap();
    assert!(matches!(&causes.lock()[..], [cause] if cause.contains("while another does")), "{causes:?}");
}

#[tokio::test]
async fn a_slow_node_that_is_alive_is_waited_for_until_the_timeout() {
    let node = Mock::start(|seen| async move {
        tokio::time::sleep(Duration::from_secs(if seen.number == 0 { 4 } else { 3600 })).await;
        saved(BATCH)
    })
    .await;
    assert_eq!(append(&node.client()).await, Ok(0));

    let hasty =
        Options { timeout: Duration::from_millis(100), deadline: Duration::ZERO, ..Options::default() };
    let error = append(&Client::with_options(&node.url, hasty).unwrap()).await.unwrap_err();
    assert!(error.is_retryable() && error.message.contains("no reply"), "{error}");
}

#[tokio::test]
async fn a_query_is_waited_for_longer_than_an_append() {
    let node = Mock::start(|_| async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        saved(BATCH)
    })
    .await;
    let hasty =
        Options { timeout: Duration::from_millis(50), deadline: Duration::ZERO, ..Options::default() };
    assert!(Options::default().query_timeout > Duration::from_secs(120));
    assert_eq!(Client::with_options(&node.url, hasty).unwrap().list_trees().await, Ok(Vec::new()));
}

#[tokio::test]
async fn a_question_that_a_balancer_gave_to_a_frozen_node_is_answered_by_another() {
    let (frozen, sound) = (Mock::agreeable().await, Mock::agreeable().await);
    frozen.freeze(true);
    let turns = [frozen.address, sound.address].into_iter().cycle();
    let balancer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", balancer.local_addr().unwrap());
    tokio::spawn(async move {
        for address in turns {
            let mut outer = balancer.accept().await.unwrap().0;
            let mut inner = TcpStream::connect(address).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut outer, &mut inner).await });
        }
    });
    let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
    let client = Client::with_options(&url, options).unwrap();
    assert_eq!(client.list_trees().await, Ok(Vec::new()));
    assert_eq!(client.fork().list_trees().await, Ok(Vec::new()));
}

#[tokio::test]
async fn a_slow_question_outlasts_its_copies_which_carry_its_number() {
    let refused = Arc::new(Semaphore::new(0));
    let node = Mock::start(move |seen| {
        let refused = refused.clone();
        async move {
            if seen.number > 0 {
                refused.add_permits(1);
                return refuse(Error::overloaded("it is being worked on"));
            }
            drop(refused.acquire_many(2).await);
            saved(BATCH)
        }
    })
    .await;
    let options = Options {
        timeout: Duration::from_millis(500),
        deadline: Duration::from_millis(1),
        ..Options::default()
    };
    assert_eq!(Client::with_options(&node.url, options).unwrap().list_trees().await, Ok(Vec::new()));
    let numbers = Vec::from_iter(node.calls().iter().map(|seen| seen.headers["rootline-question"].clone()));
    assert!(numbers.len() > 2 && numbers.iter().all(|number| *number == numbers[0]));
}

/// Probes are answered meanwhile, as they may be by another node behind a balancer.
#[tokio::test]
async fn a_reply_that_stands_still_is_asked_for_again_and_then_waited_for() {
    let node = Mock::answering(|seen| {
        let pause = Duration::from_secs(if seen.number == 0 { 3600 } else { 4 });
        let rest = async move {
            tokio::time::sleep(pause).await;
            "[]}"
        };
        let chunks = stream::iter([r#"{"trees": "#]).chain(stream::once(rest));
        Body::from_stream(chunks.map(Ok::<_, Infallible>)).into_response()
    })
    .await;
    let options =
        Options { timeout: Duration::from_secs(2), deadline: Duration::from_secs(2), ..Options::default() };
    assert_eq!(Client::with_options(&node.url, options).unwrap().list_trees().await, Ok(Vec::new()));
}

#[tokio::test]
async fn an_append_that_is_given_up_sends_no_more() {
    const BYTES: usize = 64 << 20;
    let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = patient(&format!("http://{}", frozen.local_addr().unwrap()));
    let batch = EncodedBatch { ids: BATCH, format: Format::Json, body: vec![0; BYTES].into() };
    let under_way = async {
        let socket = frozen.accept().await.unwrap().0;
        socket.peek(&mut [0]).await.unwrap();
        socket
    };
    let mut socket = tokio::select! {
        _ = client.append_prepared("t", &batch) => panic!("nobody has answered"),
        socket = under_way => socket,
    };
    let mut arrived = Vec::new();
    let _or_reset = tokio::io::copy(&mut socket, &mut arrived).await;
    assert!(arrived.len() < BYTES / 2, "{}", arrived.len());
}

#[tokio::test]
async fn connections_that_a_firewall_has_forgotten_cost_an_append_one_short_attempt() {
    const KEPT: usize = 4;
    let (all_came, forgotten) =
        (Arc::new(tokio::sync::Barrier::new(KEPT)), Arc::new(parking_lot::Mutex::new(Vec::new())));
    let known = forgotten.clone();
    let node = Mock::start(move |seen| {
        let (all_came, is_forgotten) = (all_came.clone(), known.lock().contains(&seen.peer));
        async move {
            if seen.number < KEPT {
                all_came.wait().await;
            } else if is_forgotten {
                std::future::pending::<()>().await;
            }
            saved(BATCH)
        }
    })
    .await;
    let options = Options { timeout: Duration::from_secs(8), ..Options::default() };
    let causes = Arc::new(parking_lot::Mutex::new(Vec::new()));
    let (client, noted) = (Client::with_options(&node.url, options).unwrap(), causes.clone());
    futures::future::try_join_all((0..KEPT).map(|_| client.list_trees())).await.unwrap();
    for _ in 0..20 {
        append(&client).await.unwrap();
    }
    *forgotten.lock() = node.calls().iter().map(|seen| seen.peer).collect();
    append(&client.on_retry(move |error, _| noted.lock().push(error.message.clone()))).await.unwrap();
    let mut silences = causes.lock().clone();
    silences.retain(|cause| cause.contains("no reply"));
    assert!(silences.len() <= 1 && silences.iter().all(|cause| cause.contains("2.0s")), "{silences:?}");
}

#[tokio::test]
async fn a_query_that_has_outlasted_the_deadline_is_retried_if_its_node_falls_silent() {
    let node = Mock::start(|seen| async move {
        if seen.number == 0 {
            std::future::pending::<()>().await;
        }
        saved(BATCH)
    })
    .await;
    let (deadline, thawed) = (Duration::from_secs(6), node.clone());
    let client = patient(&node.url).with_deadline(deadline).on_retry(move |_, _| thawed.freeze(false));
    let freeze = tokio::time::sleep(deadline).map(|()| node.freeze(true));
    assert_eq!(tokio::join!(client.list_trees(), freeze).0, Ok(Vec::new()));
}
