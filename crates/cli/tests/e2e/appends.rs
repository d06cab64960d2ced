//! Streams and batches.

use futures::future::join_all;
use rootline_client::{Client, WriterOptions};
use serde_json::json;

use crate::support::{World, chain, event, node, on_each_store};

#[tokio::test]
async fn any_node_takes_an_append_and_every_node_sees_it_at_once() {
    on_each_store(async |world| {
        let (nodes, mut path) = (world.every_node(), Vec::new());
        for http in nodes.iter().cycle().take(12) {
            let first = http.open("t").await;
            let reply = http.append("t", &chain(first..first + 5, path.last().copied())).await;
            reply.assert_ok();
            let route = reply.headers.get("rootline-route");
            assert!(route.is_none_or(|route| nodes.iter().any(|node| node.url == *route)), "{route:?}");
            path.extend(first..first + 3);
            for reader in &nodes {
                reader.assert_path("t", path.clone()).await;
            }
        }
    })
    .await;
}

#[tokio::test]
async fn saved_nodes_may_be_sent_again_however_they_are_cut() {
    on_each_store(async |world| {
        let http = world.http();
        let first = http.open("t").await;
        let nodes = chain(first..first + 3000, None);
        for cut in [0..1000, 0..1000, 500..501, 900..2500, 0..2500, 2499..3000, 0..3000] {
            http.append("t", &nodes[cut]).await.assert_ok();
        }
        http.assert_path("t", first..first + 3000).await;
        assert_eq!(http.get("t").await["nodes"], 3000);
    })
    .await;
}

#[tokio::test]
async fn a_saved_node_never_changes() {
    on_each_store(async |world| {
        let http = world.http();
        let first = http.open("t").await;
        let nodes = chain(first..first + 4, None);
        http.append("t", &nodes[..3]).await.assert_ok();
        let changes = [
            ("parent", json!(first.to_string())),
            ("parent", json!(null)),
            ("key", json!("late")),
            ("events", json!([])),
            ("events", json!([event("log", None, "other")])),
        ];
        for (field, value) in changes {
            let mut changed = nodes.clone();
            changed[2][field] = value;
            http.append("t", &changed).await.refused(409, "conflict");
        }
        http.assert_path("t", first..first + 3).await;
        http.path("t", first + 3, "").await.refused(404, "unknown_node");
    })
    .await;
}

#[tokio::test]
async fn of_rival_batches_exactly_one_is_saved() {
    on_each_store(async |world| {
        let nodes = world.every_node();
        let first = nodes[0].open("t").await;
        let rivals: Vec<_> =
            (0..9).map(|rival| [node(first, None, &[event("rival", Some(rival), "")])]).collect();
        let replies =
            join_all(rivals.iter().zip(nodes.iter().cycle()).map(|(batch, http)| http.append("t", batch)))
                .await;
        let saved = nodes[0].path("t", first, "").await.ok()["nodes"][0]["events"][0]["time"].take();
        for (rival, reply) in replies.iter().enumerate() {
            if saved == rival {
                reply.assert_ok();
            } else {
                reply.refused(409, "conflict");
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_batch_with_an_unknown_parent_saves_nothing() {
    on_each_store(async |world| {
        let http = world.http();
        let (first, other) = (http.open("t").await, http.open("t").await);
        http.append("t", &chain(other..other + 1, None)).await.assert_ok();
        for parent in [other + 1, first + 1, first + 9, u64::MAX] {
            let reply =
                http.append("t", &[node(first, Some(other), &[]), node(first + 1, Some(parent), &[])]).await;
            assert_eq!(reply.refused(422, "unknown_parent")["parent"], parent.to_string());
            http.path("t", first, "").await.refused(404, "unknown_node");
        }
        assert_eq!(http.seal("t", first).await, first);
    })
    .await;
}

#[tokio::test]
async fn a_batch_after_a_gap_is_refused_until_the_gap_is_filled() {
    on_each_store(async |world| {
        let http = world.http();
        let first = http.open("t").await;
        let nodes = chain(first..first + 30, None);
        http.append("t", &nodes[..10]).await.assert_ok();
        let error = http.append("t", &nodes[20..]).await.refused(409, "sequence_gap");
        assert_eq!(error["next_id"], (first + 10).to_string());
        http.path("t", first + 20, "").await.refused(404, "unknown_node");
        http.append("t", &nodes[10..20]).await.assert_ok();
        http.append("t", &nodes[20..]).await.assert_ok();
        http.assert_path("t", first..first + 30).await;
    })
    .await;
}

#[tokio::test]
async fn a_batch_may_wait_for_the_parent_that_another_writer_has_numbered() {
    on_each_store(async |world| {
        let http = world.http();
        let (giver, taker) = (http.open("t").await, http.open("t").await);
        let (parents, children) = (chain(giver..giver + 3, None), chain(taker..taker + 3, Some(giver + 2)));
        let waiting = |ms: &str| {
            let request = http.request("POST", &format!("/v1/trees/t/nodes?wait_for_parents_ms={ms}"));
            http.send(request.json(&json!({ "nodes": children })))
        };
        http.append("t", &children).await.refused(422, "unknown_parent");
        waiting("-1").await.refused(400, "bad_request");
        assert_eq!(waiting("10").await.refused(409, "parent_pending")["parent"], (giver + 2).to_string());
        let (child, parent) = tokio::join!(biased; waiting("20000"), http.append("t", &parents));
        [child, parent].iter().for_each(|reply| reply.assert_ok());
        http.assert_path("t", (giver..giver + 3).chain(taker..taker + 3)).await;
    })
    .await;
}

#[tokio::test]
async fn two_writers_pass_a_state_back_and_forth_without_waiting() {
    on_each_store(async |world| {
        let client = Client::new(world.cluster.url()).unwrap();
        client.create_tree("t", Some(8)).await.unwrap();
        let options = WriterOptions { wait_for_parents: true, ..WriterOptions::default() };
        let writer = || client.writer_with("t", options);
        let (writers, mut path) = ([writer().await.unwrap(), writer().await.unwrap()], Vec::new());
        for step in 0..24 {
            path.push(writers[step / 2 % 2].append(path.last().copied(), None, &[]).await.unwrap());
        }
        for writer in &writers {
            writer.flush().await.unwrap();
        }
        let found = world.http().path("t", path[23], "").await.ok();
        let ids = found["nodes"].as_array().unwrap().iter().map(|node| node["id"].as_str().unwrap());
        assert!(ids.eq(path.iter().map(u64::to_string)));
    })
    .await;
}

#[tokio::test]
async fn sixteen_batches_in_flight_may_arrive_in_any_order() {
    on_each_store(async |world| {
        let http = world.http();
        let first = http.open("t").await;
        let nodes = chain(first..first + 160, None);
        let replies = join_all(nodes.chunks(10).rev().map(|batch| http.append("t", batch))).await;
        // The wait for earlier batches is brief, so a slow machine may see a gap.
        for (batch, reply) in
            nodes.chunks(10).zip(replies.iter().rev()).filter(|(_, reply)| reply.status != 200)
        {
            reply.refused(409, "sequence_gap");
            http.append("t", batch).await.assert_ok();
        }
        http.assert_path("t", first..first + 160).await;
    })
    .await;
}

#[tokio::test]
async fn a_sealed_stream_keeps_what_it_has_and_takes_no_more() {
    on_each_store(async |world| {
        let http = world.http();
        let first = http.open("t").await;
        let nodes = chain(first..first + 9, None);
        http.append("t", &nodes[..5]).await.assert_ok();
        for http in world.every_node() {
            assert_eq!(http.seal("t", first).await, first + 5);
        }
        http.append("t", &nodes[..5]).await.assert_ok();
        for cut in [5..6, 3..7, 8..9] {
            http.append("t", &nodes[cut]).await.refused(409, "conflict");
        }
        let next = http.open("t").await;
        http.append("t", &chain(next..next + 1, Some(first + 4))).await.assert_ok();
        http.assert_path("t", (first..first + 5).chain([next])).await;
    })
    .await;
}

#[tokio::test]
async fn malformed_appends_are_named_and_save_nothing() {
    let world = World::start().await;
    let http = world.http();
    let first = http.open("t").await;
    let root = node(first, None, &[]);
    let cases = [
        (vec![], "nodes"),
        (vec![root.clone(), node(first + 2, None, &[])], "nodes[1]"),
        (vec![root.clone(), node(first + 1, None, &[event("a,b", None, "")])], "nodes[1]"),
        (vec![json!({"id": "seven", "parent": null, "events": []})], "seven"),
        (vec![node(first, None, &[json!({"kind": "log", "body_base64": "!"})])], "base64"),
        (vec![node(first ^ (1 << 40), None, &[])], "stream"),
    ];
    for (nodes, place) in cases {
        let error = http.append("t", &nodes).await.refused(400, "bad_request");
        assert!(error["message"].as_str().unwrap().contains(place), "{error} should name {place}");
    }
    for media_type in ["application/json", "application/vnd.apache.arrow.stream"] {
        let request = http.request("POST", "/v1/trees/t/nodes").header("content-type", media_type);
        http.send(request.body(r#"{"nodes": [{"id": "#)).await.refused(400, "bad_request");
    }
    assert_eq!(http.get("t").await["nodes"], 0);
}
