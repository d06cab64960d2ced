//! What each call sends, and what it makes of the reply.

use std::collections::{BTreeSet, HashSet};
use std::time::{Duration, SystemTime};

use axum::response::IntoResponse;
use http::StatusCode;
use http::header::RETRY_AFTER;
use rootline_client::protocol::identity::{Incarnation, Receipt};
use rootline_client::protocol::{Code, CommonAncestor, Error, SearchQuery, TreeDescription};
use rootline_client::{Client, Options};

use crate::mock::{BATCH, INCARNATION, Mock, append, ok, refuse, saved, with_receipt};

#[tokio::test]
async fn each_call_speaks_the_contract() {
    let node = Mock::answering(|seen| match seen.line.as_str() {
        "PUT /v1/trees/t" | "PUT /v1/trees/t?partitions=4" => ok(""),
        "GET /v1/trees/t/incarnation" => ok(r#"{"incarnation": "0000000000000abc"}"#),
        "DELETE /v1/trees/t?incarnation=0000000000000abc" => ok(""),
        "GET /metrics" => ok("# EOF"),
        "GET /v1/trees" => ok(r#"{"trees": ["t"], "added later": 1}"#),
        "GET /v1/status" => ok(r#"{"members": [{"role": "query", "url": "u"}]}"#),
        "GET /v1/trees/t" => {
            ok(serde_json::to_string(&TreeDescription { nodes: 3, ..Default::default() }).unwrap())
        }
        "GET /v1/trees/t/status" => ok(r#"{"partitions": [], "packer": "p", "pack_lag_s": 0.5}"#),
        "POST /v1/trees/t/streams" => saved(18446744073709551000..18446744073709551000),
        "POST /v1/trees/t/streams/5/seal" => saved(5..9),
        "GET /v1/trees/t/keys?key=one" => ok(r#"{"ids": ["1"]}"#),
        "GET /v1/trees/t/keys?key=none" => ok(r#"{"ids": []}"#),
        "GET /v1/trees/t/keys?key=a%20%26b" => ok(r#"{"ids": ["1", "2"]}"#),
        "GET /v1/trees/t/common-ancestor?ids=1,2" => ok(r#"{"id": "1", "depth": 0}"#),
        "GET /v1/trees/t/common-ancestor?ids=1,3" => ok(r#"{"id": null, "depth": null}"#),
        "GET /v1/trees/t/kinds?kinds=fualt" => ok(r#"{"unknown_kinds": {"fualt": ["fault"]}}"#),
        "GET /v1/trees/t/events?limit=100" => {
            ok(r#"{"nodes": [{"depth": 1, "id": "2", "parent": "1", "events": []}], "cursor": "c"}"#)
        }
        other => refuse(Code::BadRequest.error(other)),
    })
    .await;
    let client = Client::new(&format!(" {}/ ,", node.url)).unwrap();
    client.healthy().await.unwrap();
    client.create_tree("t", None).await.unwrap();
    client.create_tree("t", Some(4)).await.unwrap();
    client.drop_tree("t").await.unwrap();
    assert_eq!(client.metrics().await.unwrap(), "# EOF");
    assert_eq!(client.list_trees().await.unwrap(), ["t"]);
    assert_eq!(client.cluster_status().await.unwrap().members[0].url, "u");
    assert_eq!(client.describe_tree("t").await.unwrap().nodes, 3);
    assert_eq!(client.tree_status("t").await.unwrap().packer.unwrap(), "p");
    assert_eq!(client.open_stream("t").await, Ok(18446744073709551000));
    assert_eq!(client.seal("t", 5).await, Ok(9));
    assert_eq!(client.find_key("t", "a &b").await.unwrap(), [1, 2]);
    for (key, found) in [("one", Ok(1)), ("none", Err(Code::UnknownNode)), ("a &b", Err(Code::Conflict))] {
        assert_eq!(client.node("t", key).await.map_err(|error| error.code), found);
    }
    assert_eq!(client.common_ancestor("t", &[1, 2]).await, Ok(Some(CommonAncestor { id: 1, depth: 0 })));
    assert_eq!(client.common_ancestor("t", &[1, 3]).await, Ok(None));
    let unknown = client.unknown_kinds("t", &BTreeSet::from(["fualt".to_owned()])).await.unwrap();
    assert_eq!(unknown["fualt"], ["fault"]);
    let page = client.search("t", &SearchQuery::default()).await.unwrap();
    assert_eq!((page.rows.ids, page.cursor), (vec![2], Some("c".to_owned())));
}

#[tokio::test]
async fn the_token_and_the_callers_name_are_sent() {
    let node = Mock::agreeable().await;
    let options =
        Options { token: Some("secret\n".to_owned()), caller: Some("me".to_owned()), ..Options::default() };
    let client = Client::with_options(&node.url, options).unwrap();
    client.fork().with_caller("other").unwrap().list_trees().await.unwrap();
    client.list_trees().await.unwrap();
    for (seen, caller) in node.calls().iter().zip(["other", "me"]) {
        assert_eq!(seen.headers["authorization"], "Bearer secret");
        assert_eq!(seen.headers["rootline-caller"], caller);
    }
}

#[tokio::test]
async fn bad_settings_and_names_are_refused_before_anything_is_sent() {
    for urls in
        ["", " , ", "127.0.0.1:1", "s3://bucket", "http://", "http://a?b", "http://u:p@a", "http://a b"]
    {
        assert_eq!(Client::new(urls).err().map(|error| error.code), Some(Code::BadRequest), "{urls}");
    }
    let node = Mock::agreeable().await;
    let options = Options { token: Some("secret\0".to_owned()), ..Options::default() };
    assert!(!Client::with_options(&node.url, options).err().unwrap().to_string().contains("secret"));
    assert!(node.client().with_caller("a\r\nb: c").is_err());
    assert_eq!(node.client().drop_tree("a/../b").await.unwrap_err().code, Code::BadRequest);
    assert_eq!(node.client().find_key("t", &"k".repeat(70_000)).await.unwrap_err().code, Code::TooLarge);
    assert!(node.calls().is_empty());
}

#[tokio::test]
async fn a_drop_whose_first_outcome_is_unknown_may_find_the_tree_gone() {
    let node = Mock::answering(|seen| match seen.number {
        0 => ok(r#"{"incarnation": "0000000000000abc"}"#),
        1 => refuse(Error::unavailable("the store's reply was lost")),
        _ => refuse(Code::UnknownTree.error("no such tree")),
    })
    .await;
    assert_eq!(node.client().drop_tree("t").await, Ok(()));
    // The retry does not look again, so it cannot name a tree that was created since.
    for attempt in &node.calls()[1..3] {
        assert_eq!(attempt.line, "DELETE /v1/trees/t?incarnation=0000000000000abc");
    }
    assert_eq!(node.client().drop_tree("t").await.unwrap_err().code, Code::UnknownTree);
}

#[tokio::test]
async fn forks_spread_over_the_urls_and_keep_one_connection_each() {
    let nodes = [Mock::agreeable().await, Mock::agreeable().await];
    let client = Client::new(&format!("{},{}", nodes[0].url, nodes[1].url)).unwrap();
    let forks: Vec<_> = (0..40).map(|_| client.fork()).collect();
    for fork in forks.iter().cycle().take(200) {
        fork.list_trees().await.unwrap();
    }
    for node in nodes {
        assert_eq!(node.calls().len(), 100);
        assert_eq!(node.calls().iter().map(|seen| seen.peer).collect::<HashSet<_>>().len(), 20);
    }
}

#[tokio::test]
async fn only_a_200_acknowledges() {
    for status in [StatusCode::ACCEPTED, StatusCode::NO_CONTENT, StatusCode::TEMPORARY_REDIRECT] {
        let gateway = Mock::answering(move |_| status.into_response()).await;
        let error = append(&gateway.client()).await.unwrap_err();
        assert!(error.message.contains(status.as_str()), "{error}");
    }
}

#[tokio::test]
async fn a_gateway_may_ask_for_a_pause_in_seconds_or_until_a_date() {
    let in_an_hour = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(3600));
    for pause in ["3600".to_owned(), in_an_hour] {
        let busy = move |_| (StatusCode::SERVICE_UNAVAILABLE, [(RETRY_AFTER, pause.clone())]).into_response();
        let gateway = Mock::answering(busy).await;
        let error = gateway.client().list_trees().await.unwrap_err();
        assert!((3_000_000..=3_600_000).contains(&error.retry_after_ms.unwrap()));
        assert_eq!(gateway.calls().len(), 1, "the pause ends after the deadline");
    }
}

#[tokio::test]
async fn a_200_acknowledges_only_with_a_receipt_for_this_tree_and_batch() {
    let receipt =
        |tree: &str, ids| with_receipt(Receipt { tree: tree.into(), incarnation: INCARNATION, ids });
    let node = Mock::answering(move |seen| match seen.number {
        0 => ok("{}"),
        1 => receipt("other", BATCH),
        2 => receipt("t", BATCH.start..BATCH.end - 1),
        _ => receipt("t", BATCH),
    })
    .await;
    assert_eq!(append(&node.client()).await, Ok(3));
}

#[tokio::test]
async fn a_writer_takes_no_receipt_from_another_tree_of_the_same_name() {
    let node = Mock::answering(|seen| match seen.number {
        0 => saved(7..7),
        _ => with_receipt(Receipt { tree: "t".into(), incarnation: Incarnation(1), ids: 7..8 }),
    })
    .await;
    let writer = node.client().with_deadline(Duration::ZERO).writer("t").await.unwrap();
    writer.append(None, None, &[]).await.unwrap();
    assert!(writer.flush().await.unwrap_err().message.contains("without a receipt"));
    assert_eq!(writer.durable_end(), 7);
    assert!(writer.seal().await.is_err());
}
