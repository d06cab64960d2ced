//! The questions across a tree, as JSON and as Arrow.

use rootline_protocol::{Format, reply};
use serde_json::{Value, json};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_triage_over_http() {
    let rig = Rig::with_tree(|_| {}).await;
    let first = rig.open_stream().await;
    let [root, fault, crash, pass, verdict] = [0, 1, 2, 3, 4].map(|node| (first + node).to_string());
    let event = |kind, body| json!([{"kind": kind, "time": 5, "body": body}]);
    let append = |nodes: Value| json(rig.post("/v1/trees/t/nodes").body(json!({"nodes": nodes}).to_string()));
    let get = |call: String| json(rig.get(&format!("/v1/trees/t/{call}")));
    append(json!([
        {"id": root, "parent": null},
        {"id": fault, "parent": root, "events": event("fault", "kill 3")},
        {"id": crash, "parent": fault, "key": "bug", "events": event("crash", "lost")},
        {"id": pass, "parent": root, "key": "fine", "events": event("pass", "")},
    ]))
    .await;

    let counts = get("counts?kinds=crash,pass&group_by=body&preceded_by=fault&within=1".into()).await;
    let group = &counts["groups"][0];
    assert_eq!(
        (&counts["total"], &group["body"], &group["newest"]),
        (&json!(1), &json!("lost"), &json!(crash))
    );
    assert_eq!(
        get(format!("nodes/{crash}/outcomes?kinds=crash,pass")).await["forks"],
        json!([{"depth": 0, "id": root, "counts": {"crash": 1, "pass": 1}},
               {"depth": 1, "id": fault, "counts": {"crash": 1, "pass": 0}}])
    );

    let (found, plan) = (get("events?regex=^k.ll&to_time=5".into()).await, get("export/plan".into()).await);
    assert_eq!(
        found["nodes"],
        json!([{"depth": 1, "id": fault, "parent": root, "events": event("fault", "kill 3")}])
    );
    append(json!([{"id": verdict, "parent": crash, "events": event("verdict", "known")}])).await;
    let late = json!([{"depth": 3, "id": verdict, "parent": crash, "events": event("verdict", "known")}]);
    assert_eq!(get(format!("events?since={}", found["since"].as_str().unwrap())).await["nodes"], late);
    assert_eq!(get(format!("nodes/{crash}/children")).await["nodes"], late);
    assert_eq!(get(format!("export?under={verdict}")).await["nodes"], late);

    let arrow = async |request: reqwest::RequestBuilder| {
        let response = request.header("accept", Format::Compact.accepted()).send().await.unwrap();
        assert_eq!(Format::from_content_type(response.headers()), Format::Arrow);
        reply::decode(Format::Arrow, response.bytes().await.unwrap()).unwrap()
    };
    let mut exported = Vec::new();
    for part in plan["parts"].as_array().unwrap() {
        exported.extend(
            arrow(rig.get(&format!("/v1/trees/t/export?part={}", part.as_str().unwrap()))).await.parents,
        );
    }
    assert_eq!(
        (&plan["nodes"], exported),
        (&json!(4), vec![None, Some(first), Some(first + 1), Some(first)])
    );
    let paths = |body: Value| rig.post("/v1/trees/t/paths?kinds=").body(body.to_string());
    assert_eq!(arrow(paths(json!({"keys": ["bug", "fine"]}))).await.ids, Vec::from_iter(first..first + 4));

    assert!(refused(paths(json!({"keys": ["bug", "bgu"]})), 404, "unknown_node").await.contains("bgu"));
    refused(paths(json!({"ids": vec![&root; 10_001]})), 413, "too_large").await;
    refused(rig.get(&format!("/v1/trees/t/counts?under={}", first + 5)), 404, "unknown_node").await;
    refused(rig.get("/v1/trees/t/export?part=p1"), 400, "bad_request").await;
}
