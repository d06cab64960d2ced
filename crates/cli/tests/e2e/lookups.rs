//! `POST /keys` and `POST /export`.

use serde_json::{Value, json};

use crate::support::{World, chain, ids_of};

#[tokio::test]
async fn many_keys_and_ids_are_answered_whole_or_refused() {
    let world = World::start().await;
    let (http, first) = (world.http(), world.http().open("t").await);
    let mut nodes = chain(first..first + 3, None);
    nodes.iter_mut().zip(["twin", "", "twin"]).for_each(|(node, key)| node["key"] = key.into());
    http.append("t", &nodes).await.assert_ok();
    let post = async |call: &str, body: Value| {
        http.send(http.request("POST", &format!("/v1/trees/t/{call}")).json(&body)).await
    };
    let id = |number: u64| (first + number).to_string();

    let found = post("keys", json!({"keys": ["twin", "absent", "", "twin"]})).await.ok();
    assert_eq!(found, json!({"ids": [[id(0), id(2)], [], [id(1)], [id(0), id(2)]]}));
    assert_eq!(post("keys", json!({"keys": []})).await.ok(), json!({"ids": []}));
    let read = post("export", json!({"ids": [id(2), id(2)]})).await.ok();
    assert_eq!((ids_of(&read), &read["nodes"][0]["parent"]), (vec![first + 2], &id(1).into()));
    assert_eq!(post("export", json!({"ids": []})).await.ok(), json!({"nodes": []}));

    for unknown in [first + 3, first - 1, u64::MAX] {
        post("export", json!({"ids": [id(0), unknown.to_string()]})).await.refused(404, "unknown_node");
    }
    for (call, body) in [
        ("keys", json!({"keys": ["a"], "kinds": ["log"]})),
        ("keys", json!({"keys": "a"})),
        ("keys?key=a", json!({"keys": []})),
        ("export", json!({"ids": [7]})),
    ] {
        post(call, body).await.refused(400, "bad_request");
    }
    for (call, body) in [
        ("keys", json!({"keys": vec![""; 65_537]})),
        ("keys", json!({"keys": ["k".repeat(1025)]})),
        ("export", json!({"ids": vec![id(0); 65_537]})),
    ] {
        post(call, body).await.refused(413, "too_large");
    }
}
