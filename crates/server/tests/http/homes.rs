//! Query nodes whose caches are too small pass paths to each other.

use bytes::Bytes;
use rand::Rng;
use reqwest::Method;
use rootline_engine::Settings;
use rootline_protocol::{Event, Format, NodeId, Payloads, Role, reply};
use rootline_server::Config;

use crate::access::{admin_client, issue, tokens};
use crate::rig::*;

const PASSED_ON: &str =
    r#"rootline_http_requests_total{method="POST",route="/v1/peer/path/{tree}",status="200"}"#;
const LINEAGES: usize = 40;
const NODES: usize = 100;
const BODY_BYTES: usize = 2000;

/// An ingest node, and two query nodes that can each cache so many of the lineages.
async fn cluster(
    cached_lineages: usize,
    listen: impl Fn(Role) -> Rig,
) -> (Rig, [Rig; 2], Vec<(NodeId, Payloads)>) {
    let (store, most_cache_bytes) = (store(), (cached_lineages * NODES * BODY_BYTES) as u64);
    let start = async |role| {
        let (rig, usual) = (listen(role), Settings::for_memory(1 << 30));
        let settings = Settings {
            most_cache_bytes,
            block_bytes: 2048,
            stored_levels: [2, 4, 6, 7],
            small_tree_bytes: 0,
            ..usual
        };
        rig.server.start(vec![store.clone()], settings).await.unwrap();
        rig
    };
    let (ingest, mut lineages) = (start(Role::Ingest).await, Vec::new());
    json(ingest.request(Method::PUT, "/v1/trees/t?partitions=8")).await;
    let queries = [start(Role::Query).await, start(Role::Query).await];
    for _ in 0..LINEAGES {
        let mut batch = chain(ingest.open_stream().await, NODES as _, b"");
        batch.payloads = Payloads::default();
        for _ in 0..NODES {
            let body = Vec::from_iter(rand::rng().random_iter::<u8>().take(BODY_BYTES));
            batch.payloads.push(None, [Event { kind: "log", time: None, body: &body }]);
        }
        json(ingest.append(Format::Arrow, &batch)).await;
        lineages.push((batch.end_id() - 1, batch.payloads));
    }
    (ingest, queries, lineages)
}

fn open(role: Role) -> Rig {
    Rig::listen(config(role))
}

async fn read_all(rig: &Rig, lineages: &[(NodeId, Payloads)]) {
    for (leaf, payloads) in lineages {
        let response =
            rig.get(&path_to(*leaf)).header("accept", Format::Arrow.media_type()).send().await.unwrap();
        assert_eq!(response.headers()["rootline-rows"], NODES.to_string());
        assert_eq!(response.headers().get_all("rootline-request-id").iter().count(), 1);
        let body: Bytes = response.bytes().await.unwrap();
        assert!(reply::decode(Format::Arrow, body).unwrap().payloads == *payloads);
    }
}

async fn read_until_passed_on(entry: &Rig, home: &Rig, lineages: &[(NodeId, Payloads)]) {
    eventually("paths are passed on", async || {
        read_all(entry, lineages).await;
        home.metric(PASSED_ON).await > Some(LINEAGES as f64)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn paths_are_relayed_over_tls_with_the_cluster_token_and_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let (tls, root) = issue(folder.path());
    let guarded = |role| Rig {
        client: admin_client(Some(root.clone())),
        ..Rig::listen(Config { tokens: tokens("cluster"), tls: tls.clone(), ..config(role) })
    };
    let (_ingest, [entry, home], lineages) = cluster(LINEAGES / 4, guarded).await;
    read_until_passed_on(&entry, &home, &lineages).await;

    let before = home.metric(PASSED_ON).await;
    eventually("a reader's paths are passed on, with what it holds", async || {
        for (leaf, _) in &lineages {
            let ask = |token| entry.get(&path_to(*leaf)).bearer_auth(token).header("rootline-held", leaf - 9);
            assert_eq!(json(ask("read")).await["nodes"].as_array().unwrap().len(), 10);
            refused(ask("stale"), 401, "unauthorized").await;
        }
        home.metric(PASSED_ON).await > before
    })
    .await;
    for token in ["read", "admin"] {
        refused(home.post("/v1/peer/path/t").bearer_auth(token), 403, "forbidden").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowded_node_relays_paths_from_their_home_and_answers_itself_once_that_is_gone() {
    let (_ingest, [entry, home], lineages) = cluster(LINEAGES / 4, open).await;
    read_until_passed_on(&entry, &home, &lineages).await;
    drop(home);
    read_all(&entry, &lineages).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_holds_all_trunks_passes_nothing_on() {
    let (_ingest, [entry, other], lineages) = cluster(4 * LINEAGES, open).await;
    for _ in 0..5 {
        read_all(&entry, &lineages).await;
    }
    assert_eq!(other.metric(PASSED_ON).await, None);
}
