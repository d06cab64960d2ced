//! Each route, and the errors that the server itself makes.

use std::time::Duration;

use reqwest::Method;
use rootline_protocol::held::{PathTag, Tags};
use rootline_protocol::{Format, PathSummary, Role, reply};
use rootline_server::{Config, Tokens};
use serde_json::json;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_path_larger_than_the_node_comes_whole_and_ends_with_its_cost() {
    let (store, batch_nodes) = (store(), 6);
    let ingest = Rig::start(config(Role::Ingest), &store).await;
    json(ingest.request(Method::PUT, "/v1/trees/t?partitions=8")).await;
    // Too large for their owner to send, even when they are compressed.
    let mut body = vec![b'x'; 4 * MIB];
    body[..MIB / 2].fill_with(|| rand::random_range(b'a'..=b'z'));
    let batch = chain(ingest.open_stream().await, batch_nodes, &body);
    json(ingest.append(Format::Arrow, &batch)).await;
    let small = Rig::listen(config(Role::Query));
    small.server.start(vec![store], rootline_engine::Settings::for_memory(16 * MIB as u64)).await.unwrap();

    let route = path_to(batch.end_id() - 1);
    let mut socket = small
        .raw(&format!("GET {route} HTTP/1.1\r\nHost: localhost\r\nTE: trailers\r\nConnection: close\r\n\r\n"))
        .await;
    let (status, head) = read_head(&mut socket).await;
    assert!(status == 200 && head.contains("trailer: rootline-store-reads"), "{head}");
    let body = read_until_closed(&mut socket).await;
    let (_, trailers) = str::from_utf8(&body).unwrap().rsplit_once("\r\n0\r\n").unwrap();
    let reads = |fields: &str| {
        fields
            .lines()
            .find_map(|line| line.strip_prefix("rootline-store-reads: ")?.parse::<usize>().ok())
            .unwrap()
    };
    assert!(reads(trailers) >= reads(&head) + batch_nodes - 1, "{head}{trailers}");

    assert_eq!(json(small.get(&route)).await["nodes"].as_array().unwrap().len(), batch_nodes);
    let outline = json(small.get(&route.replace("/path", "/outline"))).await;
    assert_eq!(outline["events_by_kind"]["log"], serde_json::json!([1, 1, 1, 1, 1, 1]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_path_starts_at_the_deepest_node_that_the_caller_holds() {
    let rig = Rig::with_tree(|_| {}).await;
    let first = rig.open_stream().await;
    // Ten nodes in a line, a branch from depth 3, and another root.
    let mut batch = chain(first, 12, b"");
    batch.parents[10..].copy_from_slice(&[Some(first + 3), None]);
    json(rig.append(Format::Arrow, &batch)).await;
    let ask = |held: &str, query: &str| rig.get(&(path_to(first + 9) + query)).header("Rootline-Held", held);

    let cases: [(&[u64], _, _); 7] = [
        (&[10], "", 3..10),
        (&[10, 7, 11], "", 7..10),
        (&[9], "", 9..10),
        (&[11, 500], "", 0..10),
        (&[10], "?from_depth=5", 5..10),
        (&[7], "?to_depth=4", 4..5),
        (&[10], "?last=2", 8..10),
    ];
    for (held, query, depths) in cases {
        let held = held.iter().map(|offset| (first + offset).to_string()).collect::<Vec<_>>().join(", ");
        let reply = json(ask(&held, query)).await;
        let ids = reply["nodes"].as_array().unwrap().iter().map(|node| id(&node["id"]) - first);
        assert!(ids.eq(depths), "{held} {query}: {reply}");
    }
    assert!(refused(ask("seven", ""), 400, "bad_request").await.contains("Rootline-Held"));
    refused(ask("1,2,3,4,5,6,7,8,9", ""), 413, "too_large").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_path_continues_only_a_tag_of_its_own_history() {
    let rig = Rig::with_tree(|_| {}).await;
    let first = rig.open_stream().await;
    json(rig.append(Format::Arrow, &chain(first, 10, b""))).await;
    let ask = async |leaf, tags: &str| {
        let reply = rig.get(&path_to(leaf)).header("Rootline-Held-Tags", tags).send().await.unwrap();
        (PathSummary::from_headers(reply.headers()).unwrap().rows, Tags::from_headers(reply.headers()))
    };
    let [shallow, deep] =
        [ask(first + 3, "").await, ask(first + 7, "").await].map(|(_, tags)| tags.own.unwrap());

    let stale = [
        PathTag { commit: !deep.commit, ..deep }.to_string(),
        PathTag { epoch: !deep.epoch, ..deep }.to_string(),
        PathTag { end: u64::MAX, ..deep }.to_string(),
        PathTag { leaf: first + 500, ..deep }.to_string(),
        "of another release".to_owned(),
    ];
    let rest = async |tags: String| {
        let (rows, tags) = ask(first + 9, &tags).await;
        (rows, tags.continued.map(|continued| (continued.tag, continued.depth)))
    };
    assert_eq!(rest(format!("{shallow}, {deep}")).await, (3, Some((deep, 7))));
    for stale in stale {
        assert_eq!(rest(format!("{stale},{shallow}")).await, (7, Some((shallow, 3))), "{stale}");
        assert_eq!(rest(stale).await, (10, None));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tree_lives_its_whole_life_through_a_query_node() {
    let store = store();
    let ingest = Rig::start(config(Role::Ingest), &store).await;
    let rig = Rig::start(config(Role::Query), &store).await;
    json(rig.request(Method::PUT, "/v1/trees/t?partitions=2")).await;
    json(rig.request(Method::PUT, "/v1/trees/t")).await;
    assert_eq!(json(rig.get("/v1/trees")).await, json!({"trees": ["t"]}));

    let opened = rig.post("/v1/trees/t/streams").send().await.unwrap();
    assert_eq!(opened.headers()["rootline-route"], ingest.server.url());
    let first =
        id(&serde_json::from_slice::<serde_json::Value>(&opened.bytes().await.unwrap()).unwrap()["first_id"]);
    let [root, crash, pass, next] = [0, 1, 2, 3].map(|offset| (first + offset).to_string());
    let nodes = json!({"nodes": [
        {"id": root, "parent": null, "events": [{"kind": "log", "time": 12, "body": "boot"}]},
        {"id": crash, "parent": root, "key": "a b/c", "events": [{"kind": "fault", "time": 13, "body": "boom"}]},
        {"id": pass, "parent": root, "events": []},
    ]});
    let appended = rig.post("/v1/trees/t/nodes").body(nodes.to_string()).send().await.unwrap();
    assert_eq!(appended.status(), 200);
    assert_eq!(appended.headers()["rootline-route"], ingest.server.url());

    let fault = json!({"depth": 1, "id": crash, "key": "a b/c", "events": [{"kind": "fault", "time": 13, "body": "boom"}]});
    let path = json(rig.get(&format!("{}?kinds=fault", path_to(first + 1)))).await;
    assert_eq!(path, json!({"nodes": [{"depth": 0, "id": root, "events": []}, fault]}));
    let narrowed =
        rig.get(&format!("{}?last=1", path_to(first + 1))).header("accept", Format::Arrow.media_type());
    let narrowed = narrowed.send().await.unwrap();
    assert_eq!(narrowed.headers()["content-type"], Format::Arrow.media_type());
    let summary = PathSummary::from_headers(narrowed.headers()).unwrap();
    assert_eq!((summary.nodes, summary.rows), (2, 1));
    assert_eq!(reply::decode(Format::Arrow, narrowed.bytes().await.unwrap()).unwrap().ids, [first + 1]);

    assert_eq!(json(rig.get("/v1/trees/t/keys?key=a+b%2Fc")).await, json!({"ids": [crash]}));
    let mut found = fault;
    found["parent"] = json!(root);
    assert_eq!(json(rig.get("/v1/trees/t/events?kinds=fault")).await["nodes"], json!([found]));
    let fork = json(rig.get(&format!("/v1/trees/t/common-ancestor?ids={crash},{pass}"))).await;
    assert_eq!(fork, json!({"id": root, "depth": 0}));
    let typos = json(rig.get("/v1/trees/t/kinds?kinds=log,fualt")).await;
    assert_eq!(typos["unknown_kinds"].as_object().unwrap().len(), 1);
    assert_eq!(typos["unknown_kinds"]["fualt"][0], "fault");
    assert_eq!(json(rig.get("/v1/trees/t")).await["nodes"], 3);
    assert_eq!(json(rig.get("/v1/trees/t/status")).await["partitions"].as_array().unwrap().len(), 2);
    let members = json(rig.get("/v1/status")).await["members"].clone();
    assert!(members.as_array().unwrap().contains(&json!({"role": "ingest", "url": ingest.server.url()})));

    refused(rig.get(&path_to(first + 3)), 404, "unknown_node").await;
    refused(rig.append(Format::Json, &chain(first, 1, b"other")), 409, "conflict").await;
    assert_eq!(json(rig.post(&format!("/v1/trees/t/streams/{root}/seal"))).await, json!({"next_id": next}));
    json(rig.request(Method::DELETE, "/v1/trees/t")).await;
    refused(rig.post("/v1/trees/t/streams"), 404, "unknown_tree").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_make_no_sense_get_the_contracts_json() {
    let rig = Rig::with_tree(|_| {}).await;
    for route in ["/nothing", "/v1", "/v2/trees", "/v1/trees/t/nothing", "/v1/trees/t/"] {
        assert!(refused(rig.get(route), 404, "bad_request").await.contains("route"));
    }
    let wrong_method = rig.get("/v1/trees/t/nodes").send().await.unwrap();
    assert_eq!(wrong_method.headers()["allow"], "POST");
    check_refusal(wrong_method, 405, "bad_request").await;
    refused(rig.request(Method::PATCH, "/v1/trees/t"), 405, "bad_request").await;

    for name in ["", "Upper", "-dash", "a%2Fb", "a%00b", "%ff", "caf%C3%A9", "a.b", &"a".repeat(64)] {
        refused(rig.request(Method::PUT, &format!("/v1/trees/{name}")), 400, "bad_request").await;
        refused(rig.post(&format!("/v1/trees/{name}/streams")), 400, "bad_request").await;
    }
    json(rig.request(Method::PUT, &format!("/v1/trees/{}", "a".repeat(63)))).await;

    for (route, place) in [
        ("/v1/trees/t/nodes/x/path", "id"),
        ("/v1/trees/t/nodes/18446744073709551616/path", "id"),
        ("/v1/trees/t/nodes/1/path?kind=log", "kind"),
        ("/v1/trees/t/keys", "key"),
        ("/v1/trees/t/common-ancestor?ids=1,,2", "ids"),
    ] {
        assert!(refused(rig.get(route), 400, "bad_request").await.contains(place), "{route}");
    }
    for body in [String::new(), "{".to_owned(), format!(r#"{{"nodes": {}"#, "[".repeat(1_000_000))] {
        refused(rig.post("/v1/trees/t/nodes").body(body), 400, "bad_request").await;
    }
    let zipped = rig.post("/v1/trees/t/nodes").header("content-encoding", "gzip").body("x");
    assert!(refused(zipped, 400, "bad_request").await.contains("Content-Encoding"));

    let (status, body) =
        read_reply(&mut rig.raw(&format!("GET {} HTTP/1.0\r\n\r\n", path_to(1))).await).await;
    assert!(status == 400 && body.contains("HTTP/1.1"), "{body}");
    rig.wait_for(APPENDS_HELD, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_healthy_from_its_start_to_its_stop() {
    let rig = Rig::listen(config(Role::Ingest));
    refused(rig.get("/healthz"), 503, "unavailable").await;
    refused(rig.get("/v1/trees"), 503, "unavailable").await;
    rig.server.start(vec![store()], rootline_engine::Settings::tiny()).await.unwrap();
    assert_eq!(rig.get("/healthz").send().await.unwrap().status(), 200);

    let health = rig.get("/healthz");
    rig.server.shut_down().await.unwrap();
    assert!(health.send().await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reply_in_flight_outlives_the_shutdown() {
    let rig = Rig::with_tree(|_| {}).await;
    let mut reader = rig.stalled_reader("reader", &rig.large_path().await).await;
    let health = rig.get("/healthz");
    let stopping = tokio::spawn(rig.server.shut_down());
    eventually("it stops listening", async || health.try_clone().unwrap().send().await.is_err()).await;
    assert!(read_until_closed(&mut reader).await.ends_with(b"\r\n0\r\n\r\n"));
    stopping.await.unwrap().unwrap();
}

#[tokio::test]
async fn the_web_page_needs_no_token_and_may_load_nothing_from_elsewhere() {
    let tokens = Tokens { admin: vec!["admin".into()], ..Tokens::default() };
    let rig = Rig::listen(Config { tokens, ..config(Role::Query) });
    for (route, content_type) in [("/", "text/html"), ("/main.js", "text/javascript")] {
        let file = rig.get(route).send().await.unwrap();
        let header = |name| file.headers()[name].to_str().unwrap();
        assert_eq!(file.status(), 200);
        assert!(header("content-type").starts_with(content_type));
        let policy = header("content-security-policy");
        assert!(policy.starts_with("default-src 'none'") && !policy.contains("unsafe"));
    }
    refused(rig.get("/%2e%2e%2fCargo.toml"), 404, "bad_request").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compact_node_takes_no_clients() {
    let rig = Rig::start(config(Role::Compact), &store()).await;
    assert_eq!(rig.get("/healthz").send().await.unwrap().status(), 200);
    assert!(rig.metric("rootline_memory_resident_bytes").await.unwrap() > 1e6);
    assert!(refused(rig.get("/v1/trees"), 404, "bad_request").await.contains("compact"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_openapi_document_names_real_routes_and_has_every_schema() {
    let rig = Rig::with_tree(|_| {}).await;
    let document = json(rig.get("/openapi.json")).await;
    let mut operations = 0;
    for (path, methods) in document["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            let route = path.replace("{tree}", "other").replace("{id}", "1").replace("{first_id}", "1");
            let response = rig.request(method.to_uppercase().parse().unwrap(), &route).send().await.unwrap();
            assert_ne!(response.status(), 405);
            assert!(!response.text().await.unwrap().contains("no such route"), "{method} {path}");
            assert!(
                operation["responses"]["200"].is_object() && operation["responses"]["default"].is_object()
            );
            operations += 1;
        }
    }
    assert!(operations >= 16);
    for reference in document.to_string().split(r##""$ref":"#"##).skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer}");
    }
}

/// Only a tree that has lost appends has this series. The script `failover_needs_no_operator` finds it.
const RECOVERY_BY_TREE: &str = "rootline_tree_recovered_timestamp_seconds";
/// Only a tree whose levels have given a job up has this series. The simulation's `deadly_jobs` find it.
const GIVEN_UP_BY_TREE: &str = "rootline_tree_job_given_up_timestamp_seconds";
/// A compact node has this series only while a tree is due. The command line's tests of retention find it.
const DUE_BY_TREE: &str = "rootline_tree_due_seconds";
/// A compact node has these series only while a tree lags.
const LAGS_BY_TREE: [&str; 2] =
    ["rootline_tree_merge_lag_milliseconds", "rootline_tree_pack_lag_milliseconds"];

#[tokio::test(flavor = "multi_thread")]
async fn appends_and_lag_are_counted_by_tree_until_the_tree_is_gone() {
    let store = store();
    let start = async |role| {
        let (rig, tiny) = (Rig::listen(config(role)), rootline_engine::Settings::tiny());
        let (merge_interval, idle_after) = (Duration::from_secs(5), Duration::from_millis(500));
        let settings = rootline_engine::Settings { merge_interval, idle_after, ..tiny };
        rig.server.start(vec![store.clone()], settings).await.unwrap();
        rig
    };
    let ingest = start(Role::Ingest).await;
    json(ingest.request(Method::PUT, "/v1/trees/t?partitions=8")).await;
    let batch = chain(ingest.open_stream().await, 3, b"x");
    for _ in 0..2 {
        json(ingest.append(Format::Json, &batch)).await;
    }
    // One that had looked at the log before the first commit would look next when it merges, and never show a lag.
    let compact = start(Role::Compact).await;
    let appended = r#"rootline_tree_appended_nodes_total{tree="t"}"#;
    let lags = LAGS_BY_TREE.map(|name| format!(r#"{name}{{tree="t"}}"#));
    assert_eq!(ingest.metric(appended).await, Some(3.0));
    for lag in &lags {
        eventually("the tree lags", async || compact.metric(lag).await > Some(0.0)).await;
    }

    json(ingest.request(Method::DELETE, "/v1/trees/t")).await;
    for (node, series) in [(&ingest, appended), (&compact, &lags[0]), (&compact, &lags[1])] {
        eventually("the tree's series are gone", async || node.metric(series).await.is_none()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_alert_rules_and_the_manual_name_only_metrics_that_exist() {
    let rig = Rig::with_tree(|_| {}).await;
    json(rig.append(Format::Json, &chain(rig.open_stream().await, 1, b"x"))).await;
    let appended =
        r#"rootline_http_requests_total{method="POST",route="/v1/trees/{tree}/nodes",status="200"}"#;
    rig.wait_for(appended, 1).await;

    let metrics = rig.get("/metrics").header("accept", "application/openmetrics-text");
    let metrics = metrics.send().await.unwrap().text().await.unwrap();
    let texts = concat!(
        include_str!("../../../../deploy/alerts.yml"),
        include_str!("../../../../deploy/dashboard.json"),
        include_str!("../../../../docs/operating/operating.md")
    );
    let words = texts.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    let names: Vec<_> =
        words.filter(|word| word.starts_with("rootline_") && *word != "rootline_server").collect();
    assert!(names.len() > 10);
    for name in names.into_iter().filter(|name| {
        !LAGS_BY_TREE.contains(name) && ![RECOVERY_BY_TREE, GIVEN_UP_BY_TREE, DUE_BY_TREE].contains(name)
    }) {
        let suffixes = ["_total", "_bucket", "_info"];
        let family = suffixes.iter().find_map(|suffix| name.strip_suffix(suffix)).unwrap_or(name);
        assert!(metrics.contains(&format!("# TYPE {family} ")), "{name}");
    }
}
