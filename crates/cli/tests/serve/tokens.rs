//! Tokens that are limited to some trees, and token files that change.

use serde_json::{Value, json};

use super::*;

async fn status(node: &Node, method: &str, route: &str, token: &str) -> u16 {
    let request = http_client().request(method.parse().unwrap(), format!("{}{route}", node.url));
    request.bearer_auth(token).send().await.unwrap().status().as_u16()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limited_token_reaches_no_other_tree_by_any_route() {
    let store = store().await;
    let mut node =
        Node::spawn(serve(&[&store]).env("ROOTLINE_ADMIN_TOKEN", "team trees=ours,team-*\nroot")).await;
    node.started().await;
    for (tree, token) in [("ours", "team"), ("team-1", "team"), ("theirs", "root")] {
        assert_eq!(status(&node, "PUT", &format!("/v1/trees/{tree}"), token).await, 200);
    }
    assert_eq!(
        node.get("/v1/trees", "team").await.json::<Value>().await.unwrap()["trees"],
        json!(["ours", "team-1"])
    );
    assert_eq!(status(&node, "GET", "/metrics", "team").await, 403);

    let document: Value = node.get("/openapi.json", "team").await.json().await.unwrap();
    let routes =
        document["paths"].as_object().unwrap().iter().filter(|(path, _)| path.starts_with("/v1/trees/"));
    assert!(routes.clone().count() >= 10);
    for (path, methods) in routes {
        for method in methods.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            for (tree, is_ours) in
                [("team-1", true), ("theirs", false), ("%74heirs", false), ("ours2", false)]
            {
                let route = path.replace("{tree}", tree).replace(['{', '}'], "");
                assert_eq!(status(&node, &method, &route, "team").await != 403, is_ours, "{method} {route}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn token_files_are_reread_and_no_change_opens_the_node() {
    let (store, folder) = (store().await, tempfile::tempdir().unwrap());
    let save = |name: &str, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    save("read", "old");
    save("admin", "root");
    let start = async |role| {
        let words = format!(
            "serve --role {role} --listen 127.0.0.1:0 --read-token-file read --admin-token-file admin"
        );
        let mut node = Node::spawn(rootline(&words, &[&store]).current_dir(&folder)).await;
        node.started().await;
        node
    };
    let (ingest, mut query) = (start("ingest").await, start("query").await);
    let reads = async |node: &Node, token| status(node, "GET", "/v1/trees", token).await == 200;

    save("read", "new");
    save("admin", "next");
    for node in [&ingest, &query] {
        eventually("the new tokens work", async || reads(node, "new").await && reads(node, "next").await)
            .await;
        assert!(!reads(node, "old").await && !reads(node, "root").await);
    }
    assert_eq!(status(&query, "PUT", "/v1/trees/t", "next").await, 200);
    assert_eq!(status(&query, "POST", "/v1/trees/t/streams", "next").await, 200);

    save("read", "");
    eventually("the last reader is revoked", async || !reads(&query, "new").await).await;
    let restarted = start("query").await;
    assert!(reads(&restarted, "next").await && !reads(&restarted, "new").await);
    save("admin", "");
    query.logged("keeps what it read before").await;
    assert!(reads(&query, "next").await && !reads(&query, "").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_drop_leaves_a_line_with_the_name_of_its_token() {
    let store = store().await;
    let tokens = "s3cret-1 name=alice trees=a-*, b\ns3cret-2 trees=a-* name=ci@example.org\nroot";
    let mut node = Node::spawn(serve(&[&store]).env("ROOTLINE_ADMIN_TOKEN", tokens)).await;
    node.started().await;
    // More than the five lines a second that other requests may leave.
    for (number, (token, name)) in
        [("s3cret-1", "alice"), ("s3cret-2", "ci@example.org")].repeat(5).into_iter().enumerate()
    {
        let route = format!("/v1/trees/a-{number}");
        for method in ["PUT", "DELETE"] {
            assert_eq!(status(&node, method, &route, token).await, 200);
        }
        for outcome in ["requested", "done"] {
            let line = node.logged("audit").await;
            let words = [outcome, "drop", &format!("\"a-{number}\""), name];
            assert!(words.iter().all(|word| line.contains(word)) && !line.contains("s3cret"), "{line}");
        }
    }
    assert_eq!(status(&node, "DELETE", "/v1/trees/other", "s3cret-1").await, 403);
}
