//! A node that its store refuses exits or stops being ready, and a stopping node outlasts its readiness.

use std::time::Instant;

use axum::http::request::Parts;
use futures::future::join_all;

use super::mock::{Guarded, Refusal};
use super::*;

type Rule = fn(&Parts) -> Option<Refusal>;

const DENIED: Refusal = (403, "AccessDenied");

/// Each with a word of the advice.
const REFUSALS: [(Rule, &str); 9] = [
    (|_| Some((400, "ExpiredToken")), "expired"),
    (|_| Some((301, "PermanentRedirect")), "AWS_REGION"),
    (|_| Some((400, "AuthorizationHeaderMalformed")), "AWS_REGION"),
    (|head| (head.method == "DELETE").then_some(DENIED), "deleting"),
    (|head| (head.method == "PUT").then_some(DENIED), "credentials"),
    (|head| head.uri.query().map(|_| DENIED), "listing"),
    (|_| Some((404, "NoSuchBucket")), "create it first"),
    (|_| Some((400, "InvalidBucketName")), "InvalidBucketName"),
    (|_| Some((400, "<html>The plain HTTP request was sent to HTTPS port</html>")), "HTTPS port"),
];

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_node_that_is_refused_exits_with_the_cause() {
    let cases = REFUSALS.map(async |(rule, advice)| {
        let store = Guarded::start().await;
        store.refuse(rule);
        let said = failure(&mut store.serve()).await;
        assert!(said.lines().last().unwrap().contains(advice), "{said}");
    });
    join_all(cases).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_node_waits_out_a_gateways_page() {
    let pages = [
        (404, "a gateway's own page", "404"),
        (400, "<html>Back soon</html>", "check --endpoint"),
        (403, "<html></html>", "check --endpoint"),
        (405, "<html>Not Allowed</html>", "check --endpoint"),
    ];
    let cases = pages.map(async |(status, page, said)| {
        let store = Guarded::start().await;
        store.refuse(move |_| Some((status, page)));
        let mut node = Node::spawn(&mut store.serve()).await;
        node.logged(said).await;
        store.refuse(|_| None);
        eventually("it is ready", async || node.health().await == 200).await;
        node.save_path(1).await;
    });
    join_all(cases).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_node_is_not_ready_while_its_store_refuses_it_or_is_down() {
    let down: (Rule, _) = (|_| Some((500, "InternalError")), "InternalError");
    let cases = [REFUSALS[0], REFUSALS[4], down].map(async |(rule, advice)| {
        let store = Guarded::start().await;
        let mut node = Node::spawn(&mut store.serve()).await;
        node.started().await;
        assert_eq!(node.metric(r#"rootline_ready{role="ingest"}"#).await, 1);

        store.refuse(rule);
        let _asking = tokio::spawn(http_client().put(format!("{}/v1/trees/t", node.url)).send());
        assert!(node.logged("not ready").await.contains(advice));
        eventually("it is not ready", async || node.health().await == 503).await;
        assert_eq!(node.metric(r#"rootline_ready{role="ingest"}"#).await, 0);

        store.refuse(|_| None);
        eventually("it is ready again", async || node.health().await == 200).await;
        node.save_path(1).await;
    });
    join_all(cases).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_404_to_a_swap_is_an_outage_and_no_lost_race() {
    let store = Guarded::start().await;
    let mut node = Node::spawn(&mut store.serve()).await;
    node.started().await;
    node.save_path(1).await;

    let is_swap =
        |head: &Parts| head.uri.path().contains("/catalog/") && head.headers.contains_key("if-match");
    store.refuse(move |head| is_swap(head).then_some((404, "a gateway's own page")));
    let grow = http_client().put(format!("{}/v1/trees/t?partitions=20", node.url)).send().await.unwrap();
    let said = grow.text().await.unwrap();
    assert!(said.contains("does not answer") && said.contains("404"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_429_paces_no_writes_on_a_store_that_took_quick_ones_at_the_start() {
    let store = Guarded::start().await;
    let mut node = Node::spawn(&mut store.serve()).await;
    node.started().await;
    let first_write = std::sync::Mutex::new(Some((429, "TooManyRequests")));
    store.refuse(move |head| first_write.lock().unwrap().take_if(|_| head.method == "PUT"));
    node.save_path(3).await;
    assert_eq!(node.metric("rootline_store_throttled_total").await, 1);
    terminate(&node.child);
    while let Some(line) = node.log.next_line().await.unwrap() {
        assert!(!line.contains("the store limits writes"), "{line}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_404_that_names_the_object_means_that_it_is_absent() {
    let cases = ["NoSuchBucket", "ContainerNotFound", "a gateway's own page"].map(async |code| {
        let store = Guarded::start().await;
        let mut writer = Node::spawn(&mut store.serve()).await;
        writer.started().await;
        let leaf = writer.save_path(1).await;
        let mut reader = Node::spawn(&mut store.serve()).await;
        reader.started().await;

        store.refuse(move |_| Some((404, code)));
        let path = format!("/v1/trees/t/nodes/{leaf}/path");
        assert_eq!(reader.get(&path, "").await.status(), 503);
        store.refuse(|_| None);
        eventually("it answers again", async || reader.get(&path, "").await.status() == 200).await;
        assert!([writer, reader].iter_mut().all(|node| node.child.try_wait().unwrap().is_none()));
    });
    join_all(cases).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_heartbeats_and_listings_are_logged_and_counted() {
    let store = Guarded::start().await;
    let mut node = Node::spawn(&mut store.serve()).await;
    node.started().await;
    store.refuse(|_| Some(DENIED));
    assert!(node.logged("heartbeat").await.contains("AccessDenied"));
    let _asking = tokio::spawn(http_client().get(format!("{}/v1/trees", node.url)).send());
    assert!(node.logged("cannot list").await.contains("AccessDenied"));
    for name in ["rootline_failed_heartbeats_total", "rootline_failed_listings_total"] {
        assert!(node.metric(name).await > 0, "{name}");
    }
    for verb in ["get", "list", "put", "delete"] {
        assert!(node.metric(&format!(r#"rootline_store_requests_total{{verb="{verb}"}}"#)).await > 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_serves_for_its_drain_after_it_has_stopped_being_ready() {
    let store = store().await;
    let mut node =
        Node::spawn(&mut rootline("serve --role query --listen 127.0.0.1:0 --drain 4", &[&store])).await;
    node.started().await;
    let signalled = Instant::now();
    terminate(&node.child);
    node.logged("draining").await;
    assert_eq!((node.health().await, node.get("/v1/trees", "").await.status().as_u16()), (503, 200));
    assert!(timeout(GIVE_UP, node.child.wait()).await.unwrap().unwrap().success());
    assert!(signalled.elapsed() >= Duration::from_secs(4));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_engine_must_not_go_on_exits_with_the_cause() {
    let store = store().await;
    let mut node = Node::spawn(&mut serve(&[&store])).await;
    node.started().await;
    node.save_path(1).await;

    let bucket = format!("{}/bucket", store.url());
    let listing =
        http_client().get(format!("{bucket}?list-type=2")).send().await.unwrap().text().await.unwrap();
    for key in listing.split("<Key>").skip(1).filter_map(|rest| rest.split('<').next()) {
        http_client().delete(format!("{bucket}/{key}")).send().await.unwrap().error_for_status().unwrap();
    }
    let _asking = tokio::spawn(http_client().post(format!("{}/v1/trees/t/streams", node.url)).send());
    assert!(node.logged("this node must not go on").await.contains("restored"));
    assert_eq!(timeout(GIVE_UP, node.child.wait()).await.unwrap().unwrap().code(), Some(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_refusal_brings_a_credential_into_the_log() {
    const TOKEN: &str = "a-made-up-session-value";
    let quotations = [
        "SignatureDoesNotMatch</Code><Quoted>a-made-up-session-value</Quoted><Code>",
        "<html>a-made-up-session-value</html>",
    ];
    let cases = quotations.map(async |quotation| {
        let store = Guarded::start().await;
        let mut node = Node::spawn(store.serve().env("AWS_SESSION_TOKEN", TOKEN)).await;
        node.started().await;
        store.refuse(move |_| Some((403, quotation)));
        let line = node.logged("not ready").await;
        assert!(line.contains("403") && !line.contains(TOKEN), "{line}");
    });
    join_all(cases).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ingest_node_is_ready_only_with_a_roster_that_can_be_written() {
    let store = Guarded::start().await;
    let mut first = Node::spawn(&mut store.serve()).await;
    first.save_path(1).await;
    first.child.kill().await.unwrap();
    let is_write_to = |head: &Parts, key| head.method == "PUT" && head.uri.path().contains(key);
    store.refuse(move |head| is_write_to(head, "/members/roster").then_some(DENIED));
    let node = Node::spawn(&mut store.serve()).await;
    let said = async || node.get("/healthz", "").await.text().await.unwrap();
    eventually("it names the roster", async || said().await.contains("roster")).await;

    store.refuse(|_| None);
    eventually("it is ready", async || node.health().await == 200).await;
    node.save_path(1).await;
}
