//! Paths, keys, search and common ancestors.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Int8Type, Int64Type, UInt32Type, UInt64Type};
use arrow_array::{
    ArrayRef, BinaryArray, DictionaryArray, Int64Array, ListArray, RecordBatch, StructArray, UInt64Array,
};
use arrow_buffer::OffsetBuffer;
use arrow_ipc::CompressionType;
use arrow_ipc::reader::StreamReader;
use arrow_ipc::writer::{IpcWriteOptions, StreamWriter};
use arrow_schema::Field;
use rootline_client::Client;
use rootline_client::protocol::{Code, Event, PathQuery};
use serde_json::{Value, json};

use crate::support::{Http, World, chain, event, eventually, ids_of, node, on_each_store};

const ARROW: &str = "application/vnd.apache.arrow.stream";

/// A chain of 100 nodes with a log event each, and a fault before that on every tenth; then a branch of 2 from depth 50.
async fn faulty_tree(http: &Http) -> (u64, u64) {
    let (trunk, branch) = (http.open("t").await, http.open("t").await);
    let mut nodes = chain(trunk..trunk + 100, None);
    for (depth, node) in nodes.iter_mut().enumerate().step_by(10) {
        let fault = event("fault", None, if depth % 20 == 0 { "disk full" } else { "link down" });
        node["events"].as_array_mut().unwrap().insert(0, fault);
    }
    http.append("t", &nodes).await.assert_ok();
    http.append("t", &chain(branch..branch + 2, Some(trunk + 50))).await.assert_ok();
    (trunk, branch)
}

#[tokio::test]
async fn json_keeps_keys_times_bytes_and_the_order_of_events() {
    on_each_store(async |world| {
        let http = world.http();
        let first = http.open("t").await;
        let binary = json!({"kind": "dump", "time": i64::MIN, "body_base64": "/wAB"});
        let mut events = [event("z", Some(i64::MAX), "é\n\0\"😀"), binary, json!({"kind": "z", "body": ""})];
        let mut nodes = [node(first, None, &events), node(first + 1, Some(first), &[])];
        nodes[1]["key"] = "a b+#".into();
        http.append("t", &nodes).await.assert_ok();
        events[2]["time"] = Value::Null;
        let expected = json!({"nodes": [
            {"depth": 0, "id": first.to_string(), "events": events},
            {"depth": 1, "id": (first + 1).to_string(), "key": "a b+#", "events": []},
        ]});
        assert_eq!(http.path("t", first + 1, "").await.ok(), expected);
    })
    .await;
}

#[tokio::test]
async fn arrow_goes_in_compressed_with_dictionaries_and_comes_out_whole() {
    on_each_store(async |world| {
        let http = world.http();
        for compression in [None, Some(CompressionType::LZ4_FRAME), Some(CompressionType::ZSTD)] {
            let first = http.open("t").await;
            let request = http.request("POST", "/v1/trees/t/nodes").header("content-type", ARROW);
            http.send(request.body(arrow_append(first, compression))).await.assert_ok();

            let request = http.request("GET", &format!("/v1/trees/t/nodes/{}/path", first + 1));
            let reply = http.send(request.header("accept", ARROW)).await;
            assert_eq!(reply.headers["content-type"], ARROW);
            let mut rows = Vec::new();
            for batch in StreamReader::try_new(&reply.body[..], None).unwrap().map(Result::unwrap) {
                for row in 0..batch.num_rows() {
                    let events = batch["events"].as_list::<i32>().value(row);
                    let events = events.as_struct();
                    rows.push((
                        batch["depth"].as_primitive::<UInt32Type>().value(row),
                        batch["id"].as_primitive::<UInt64Type>().value(row),
                        events["kind"].as_string::<i32>().value(0).to_owned(),
                        events["time"].as_primitive::<Int64Type>().iter().next().unwrap(),
                        events["body"].as_binary::<i32>().value(0).to_owned(),
                    ));
                }
            }
            assert_eq!(
                rows,
                [
                    (0, first, "log".into(), Some(5), b"boot".into()),
                    (1, first + 1, "dump".into(), None, vec![255])
                ]
            );
        }
    })
    .await;
}

/// Two nodes with an event each, and their columns in another order than the contract lists them.
fn arrow_append(first: u64, compression: Option<CompressionType>) -> Vec<u8> {
    let events = StructArray::try_from(vec![
        ("body", Arc::new(BinaryArray::from(vec![&b"boot"[..], &[255]])) as ArrayRef),
        ("kind", Arc::new(DictionaryArray::<Int8Type>::from_iter(["log", "dump"]))),
        ("time", Arc::new(Int64Array::from(vec![Some(5), None]))),
    ]);
    let events: ArrayRef = Arc::new(events.unwrap());
    let item = Arc::new(Field::new_list_field(events.data_type().clone(), true));
    let batch = RecordBatch::try_from_iter([
        (
            "events",
            Arc::new(ListArray::new(item, OffsetBuffer::from_lengths([1, 1]), events, None)) as ArrayRef,
        ),
        ("parent", Arc::new(UInt64Array::from(vec![None, Some(first)]))),
        ("id", Arc::new(UInt64Array::from(vec![first, first + 1]))),
    ]);
    let (batch, options) =
        (batch.unwrap(), IpcWriteOptions::default().try_with_compression(compression).unwrap());
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[tokio::test]
async fn a_path_is_narrowed_as_asked() {
    on_each_store(async |world| {
        let http = world.http();
        let (trunk, _) = faulty_tree(&http).await;
        let all = || (0..100).collect();
        let cases: [(&str, Vec<u64>, usize); 12] = [
            ("", all(), 110),
            ("kinds=", all(), 0),
            ("kinds=fault", all(), 10),
            ("kinds=fault,log,other", all(), 110),
            ("contains=disk+full", all(), 5),
            ("contains=Disk&nodes=matching", vec![], 0),
            ("kinds=fault&contains=link&nodes=matching", vec![10, 30, 50, 70, 90], 5),
            ("from_depth=9&to_depth=11", vec![9, 10, 11], 4),
            ("from_depth=100", vec![], 0),
            ("last=2", vec![98, 99], 2),
            ("last=1000", all(), 110),
            ("kinds=fault&nodes=matching&to_depth=60&last=2", vec![50, 60], 2),
        ];
        for (query, depths, events) in cases {
            let reply = http.path("t", trunk + 99, query).await;
            let body = reply.ok();
            let nodes = body["nodes"].as_array().unwrap();
            assert_eq!(ids_of(&body), Vec::from_iter(depths.iter().map(|depth| trunk + depth)), "{query}");
            assert!(nodes.iter().zip(&depths).all(|(node, depth)| node["depth"] == *depth), "{query}");
            assert_eq!(
                nodes.iter().map(|node| node["events"].as_array().unwrap().len()).sum::<usize>(),
                events,
                "{query}"
            );
            assert_eq!(
                (reply.number("rootline-nodes"), reply.number("rootline-rows")),
                (100, depths.len() as u64)
            );
            assert!(!reply.headers["rootline-snapshot"].is_empty());
        }
        for query in ["last=x", "from_depth=-1", "nodes=some"] {
            http.path("t", trunk, query).await.refused(400, "bad_request");
        }
        http.call("GET", "t/nodes/x/path").await.refused(400, "bad_request");
        for id in [trunk + 100, u64::MAX] {
            http.path("t", id, "").await.refused(404, "unknown_node");
        }
    })
    .await;
}

#[tokio::test]
async fn a_cold_query_reports_no_more_than_the_store_served() {
    let mut world = World::start().await;
    let first = world.http().open("t").await;
    world.http().append("t", &chain(first..first + 5000, None)).await.assert_ok();
    // Until then the owner sends the events.
    eventually("the log is merged", async || world.http().get("t").await["merge_lag_s"] == 0.0).await;
    assert_cold_cost(&mut world, first + 4999, 5000).await;
}

#[tokio::test]
async fn a_cold_query_reports_no_more_than_the_store_served_before_a_merge() {
    for is_owner_dead in [false, true] {
        let mut world = World::with(|config| (config.ingest, config.compact) = (1, 0)).await;
        let first = world.http().open("t").await;
        world.http().append("t", &chain(first..first + 5000, None)).await.assert_ok();
        if is_owner_dead {
            world.cluster.kill(world.cluster.indexes(rootline_local::Role::Ingest)[0]).await.unwrap();
        }
        assert_cold_cost(&mut world, first + 4999, if is_owner_dead { 5000 } else { 0 }).await;
    }
}

async fn assert_cold_cost(world: &mut World, leaf: u64, least_bytes: u64) {
    let cold = world.cluster.add(rootline_local::Role::Query).await.unwrap();
    let stats = async || world.store().send(world.store().request("GET", "/_stats")).await.ok();
    let before = stats().await;
    let cold = Http::new(&world.cluster.processes()[cold].url);
    let reply = cold.path("t", leaf, "").await;
    let after = stats().await;
    // A slow read is raced against a copy, and the loser may not have reached the store yet.
    let metrics = cold.send(cold.request("GET", "/metrics")).await.text();
    let raced = metrics.lines().find_map(|line| line.strip_prefix("rootline_store_hedges_total "));
    let raced: u64 = raced.unwrap().parse().unwrap();
    let served = |field: &str| after[field].as_u64().unwrap() - before[field].as_u64().unwrap();
    let [reads, bytes, rounds] =
        ["reads", "bytes", "rounds"].map(|cost| reply.number(&format!("rootline-store-{cost}")));
    assert!((1..=reads).contains(&rounds), "{rounds} rounds of {reads} reads");
    assert!(reads <= served("gets") + served("lists") + raced, "{reads} reads; {before} then {after}");
    assert!((least_bytes..=served("bytes_read")).contains(&bytes), "{bytes} bytes; {before} then {after}");
}

#[tokio::test]
async fn a_key_gives_every_node_that_has_it() {
    on_each_store(async |world| {
        let mut expected = Vec::new();
        for http in world.every_node().iter().cycle().take(5) {
            let first = http.open("t").await;
            let mut nodes = chain(first..first + 2, None);
            (nodes[0]["key"], nodes[1]["key"]) = ("e4 Qh5+".into(), "e4 Qh5+ #".into());
            http.append("t", &nodes).await.assert_ok();
            expected.push((first + 1).to_string());
            expected.sort();
            let found = world.http().get("t/keys?key=e4%20Qh5%2B%20%23").await["ids"].take();
            let mut found: Vec<String> = serde_json::from_value(found).unwrap();
            found.sort();
            assert_eq!(found, expected);
        }
        assert_eq!(world.http().get("t/keys?key=e4").await, json!({"ids": []}));
    })
    .await;
}

#[tokio::test]
async fn search_pages_through_the_matches_before_and_after_a_merge() {
    on_each_store(async |world| {
        let http = world.http();
        let (trunk, _) = faulty_tree(&http).await;
        for merged in [false, true] {
            eventually("the log is merged", async || !merged || http.get("t").await["merge_lag_s"] == 0.0).await;
            let (mut found, mut cursor) = (Vec::new(), Some(String::new()));
            while let Some(after) = cursor {
                let page = http.get(&format!("t/events?kinds=fault&contains=link&limit=2{after}")).await;
                assert!(ids_of(&page).len() <= 2);
                found.extend(page["nodes"].as_array().unwrap().clone());
                cursor = page["cursor"].as_str().map(|cursor| format!("&cursor={cursor}"));
            }
            let row = |depth: u64| json!({"depth": depth, "id": (trunk + depth).to_string(), "parent": (trunk + depth - 1).to_string(), "events": [event("fault", None, "link down")]});
            assert_eq!(found, [10, 30, 50, 70, 90].map(row));
            assert_eq!(http.get("t/events?kinds=fualt").await["unknown_kinds"], json!({"fualt": ["fault"]}));
        }
    })
    .await;
}

#[tokio::test]
async fn the_common_ancestor_is_the_deepest_shared_node() {
    on_each_store(async |world| {
        let http = world.http();
        let (trunk, branch) = faulty_tree(&http).await;
        http.append("t", &chain(branch + 2..branch + 3, None)).await.assert_ok();
        let ask = async |ids: &[u64]| {
            let ids: Vec<_> = ids.iter().map(u64::to_string).collect();
            http.call("GET", &format!("t/common-ancestor?ids={}", ids.join(","))).await
        };
        let at = |depth: u64| json!({"id": (trunk + depth).to_string(), "depth": depth});
        assert_eq!(ask(&[trunk + 99, branch + 1]).await.ok(), at(50));
        assert_eq!(ask(&[trunk + 99, branch + 1, trunk + 7]).await.ok(), at(7));
        assert_eq!(ask(&[trunk + 3, trunk + 3]).await.ok(), at(3));
        assert_eq!(ask(&[trunk + 3, branch + 2]).await.ok(), json!({"id": null, "depth": null}));
        ask(&[trunk, branch + 3]).await.refused(404, "unknown_node");
    })
    .await;
}

#[tokio::test]
async fn a_tree_is_described() {
    on_each_store(async |world| {
        let http = world.http();
        faulty_tree(&http).await;
        let tree = http.get("t").await;
        assert_eq!((&tree["nodes"], &tree["max_depth"]), (&json!(102), &json!(99)));
        assert_eq!(tree["events_by_kind"], json!({"log": 102, "fault": 10}));
        let levels: Vec<u64> = serde_json::from_value(tree["nodes_by_level"].clone()).unwrap();
        assert!(levels[0] == 102 && levels.iter().rev().is_sorted(), "{levels:?}");
        assert!(tree["files"].as_u64() > Some(0) && tree["bytes"].as_u64() > Some(0), "{tree}");
        assert!(tree["merge_lag_s"].is_number() && tree["pack_lag_s"].is_number(), "{tree}");
    })
    .await;
}

#[tokio::test]
async fn a_client_fetches_only_the_rest_of_a_path_and_gives_the_same_rows() {
    let world = World::start().await;
    let client = Client::new(world.cluster.url()).unwrap();
    let plain = client.clone().with_cache_bytes(0);
    for _ in 0..2 {
        client.create_tree("t", Some(8)).await.unwrap();
        let (writer, mut ids) = (client.writer("t").await.unwrap(), Vec::new());
        // A trunk, a short and a long branch, and a stranger.
        for (fork, nodes) in [(None, 3000), (Some(2900), 5), (Some(1000), 3000), (None, 3000)] {
            let mut parent = fork.map(|depth: usize| ids[depth]);
            for _ in 0..nodes {
                let (text, kind) = (format!("{:100}", ids.len()), ["log", "fault"][ids.len() % 2]);
                let event = Event { kind, time: None, body: text.as_bytes() };
                parent = Some(writer.append(parent, Some(&text), &[event]).await.unwrap());
                ids.extend(parent);
            }
        }
        writer.close().await.unwrap();
        for query in ["", "kinds=fault", "keys=none", "last=2990"].map(|text| PathQuery::parse(text).unwrap())
        {
            for leaf in [2999, 3004, 2999, 6004, 0, 70, 9004, 6000, 2950].map(|node| ids[node]) {
                let (path, expected) =
                    tokio::try_join!(client.path("t", leaf, &query), plain.path("t", leaf, &query)).unwrap();
                assert!(path.rows == expected.rows && path.summary.rows == expected.summary.rows);
            }
            assert_eq!(client.path("t", ids[9004] + 1, &query).await.unwrap_err().code, Code::UnknownNode);
        }
        client.drop_tree("t").await.unwrap();
    }
}
