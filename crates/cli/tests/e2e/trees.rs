//! Trees come and go; nodes report on themselves; tokens guard both.

use serde_json::json;

use crate::support::{World, chain, eventually, on_each_store};

#[tokio::test]
async fn trees_are_created_once_and_listed() {
    on_each_store(async |world| {
        let (http, longest) = (world.http(), "x".repeat(63));
        let first = http.open("a-1_b").await;
        http.append("a-1_b", &chain(first..first + 1, None)).await.assert_ok();
        for http in world.every_node() {
            http.call("PUT", "a-1_b").await.assert_ok();
            http.call("PUT", &longest).await.assert_ok();
            http.assert_path("a-1_b", [first]).await;
            assert_eq!(
                http.send(http.request("GET", "/v1/trees")).await.ok(),
                json!({"trees": ["a-1_b", longest]})
            );
        }
        for name in ["Upper", "-dash", "a.b", "a%2Fb", &"x".repeat(64)] {
            http.call("PUT", name).await.refused(400, "bad_request");
        }
        for path in ["", "/nodes/1/path", "/keys?key=k", "/events", "/common-ancestor?ids=1,2"] {
            http.call("GET", &format!("absent{path}")).await.refused(404, "unknown_tree");
        }
        http.call("POST", "absent/streams").await.refused(404, "unknown_tree");
        http.call("POST", &format!("absent/streams/{first}/seal")).await.refused(404, "unknown_tree");
        http.append("absent", &chain(first..first + 1, None)).await.refused(404, "unknown_tree");
    })
    .await;
}

#[tokio::test]
async fn a_dropped_name_comes_back_empty_and_with_new_ids() {
    on_each_store(async |world| {
        let (nodes, mut used) = (world.every_node(), Vec::new());
        for (round, admin) in nodes.iter().enumerate() {
            let earlier = used.clone();
            for http in nodes.iter().cycle().take(9) {
                let first = http.open("t").await;
                assert!(!used.contains(&first), "{first} is used again in round {round}");
                http.append("t", &chain(first..first + 2, None)).await.assert_ok();
                nodes[0].assert_path("t", first..first + 2).await;
                used.push(first);
            }
            assert_eq!(admin.get("t").await["nodes"], 18);
            if let Some(&old) = earlier.last() {
                admin.append("t", &chain(old + 2..old + 3, None)).await.refused(400, "bad_request");
                eventually("the old node is gone", async || admin.path("t", old, "").await.status == 404)
                    .await;
            }
            admin.call("DELETE", "t").await.assert_ok();
            for (http, &first) in nodes.iter().cycle().zip(&used[earlier.len()..]) {
                http.append("t", &chain(first + 2..first + 3, None)).await.refused(404, "unknown_tree");
            }
        }
        for http in &nodes {
            eventually("reads stop", async || http.path("t", used[used.len() - 1], "").await.status == 404)
                .await;
            assert_eq!(http.send(http.request("GET", "/v1/trees")).await.ok(), json!({"trees": []}));
        }
    })
    .await;
}

#[tokio::test]
async fn every_node_reports_health_and_metrics() {
    let world = World::start().await;
    world.http().open("t").await;
    for process in &world.cluster.processes()[1..] {
        let http = crate::support::Http::new(&process.url);
        http.send(http.request("GET", "/healthz")).await.assert_ok();
        let metrics = http.send(http.request("GET", "/metrics")).await;
        metrics.assert_ok();
        assert!(metrics.text().contains("# TYPE rootline_"), "{}", metrics.text());
    }
}

#[tokio::test]
async fn tokens_decide_who_may_read_append_and_drop() {
    let token = |role: &str| format!("{role}-0123456789abcdef0123456789");
    let variables =
        ["READ", "APPEND", "ADMIN", "CLUSTER"].map(|role| (format!("ROOTLINE_{role}_TOKEN"), token(role)));
    let world = World::with(|config| config.node_env.extend(variables)).await;
    let (http, program) = (world.http(), world.program());
    world.write("tree.csv", "key,parent_key,kind,time,body\nroot,,log,1,boot\n");
    program.ok(&["import", "t", "tree.csv", "--token", &token("ADMIN")]).await;

    http.call("GET", "t").await.refused(401, "unauthorized");
    http.send(http.request("GET", "/v1/trees/t").bearer_auth("wrong")).await.refused(401, "unauthorized");
    let open = |role| http.request("POST", "/v1/trees/t/streams").bearer_auth(token(role));
    http.send(open("READ")).await.refused(403, "forbidden");
    http.send(open("APPEND")).await.assert_ok();

    program.fails(&["path", "t", "--key", "root"], 1, &["ROOTLINE_TOKEN"]).await;
    assert!(program.ok(&["--token", &token("READ"), "path", "t", "--key", "root"]).await.contains("boot"));
    program.fails(&["drop", "t", "--token", &token("APPEND")], 1, &["admin"]).await;
    let mut drop = program.command(&["drop", "t"]);
    assert!(drop.env("ROOTLINE_TOKEN", token("ADMIN")).output().await.unwrap().status.success());
}

#[tokio::test]
async fn a_long_listing_has_each_trees_size_and_last_write() {
    let world = crate::support::World::start().await;
    let (program, client) = (world.program(), rootline_client::Client::new(world.cluster.url()).unwrap());
    client.create_tree("empty", None).await.unwrap();
    world.write("t.csv", "key,parent_key,kind,body\na,,log,x\nb,a,log,y\n");
    program.ok(&["import", "full", "t.csv"]).await;
    let list = async || program.json(&["trees", "--long"]).await["trees"].take();
    let before = list().await;
    let created_ms = before[0]["created_ms"].as_u64().unwrap();
    assert_eq!(
        before[0],
        json!({"name": "empty", "nodes": 0, "bytes": 0, "last_write_ms": null, "created_ms": created_ms,
               "state": "open", "policy": null, "policy_held": false,
               "policy_due": false, "policy_due_s": null})
    );
    assert!(before[1]["nodes"] == 2 && before[1]["bytes"].as_u64() > Some(0), "{before}");

    crate::support::eventually("the log is merged", async || {
        client.describe_tree("full").await.unwrap().merge_lag_s == 0.0
    })
    .await;
    assert_eq!(list().await[1]["last_write_ms"], before[1]["last_write_ms"]);
    client.open_stream("full").await.unwrap();
    assert!(list().await[1]["last_write_ms"].as_u64() > before[1]["last_write_ms"].as_u64());
    assert!(program.ok(&["trees", "--long"]).await.contains("last write"));
}
