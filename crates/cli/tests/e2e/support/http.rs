//! Plain HTTP calls, which share no code with the product's client.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use reqwest::RequestBuilder;
use reqwest::header::HeaderMap;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::PATIENCE;

#[derive(Clone)]
pub struct Http {
    pub url: String,
    client: reqwest::Client,
}

pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Http {
    pub fn new(url: &str) -> Http {
        let client =
            reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(PATIENCE).build().unwrap();
        Http { url: url.into(), client }
    }

    pub fn request(&self, method: &str, path: &str) -> RequestBuilder {
        self.client.request(method.parse().unwrap(), format!("{}{path}", self.url))
    }

    /// One attempt.
    pub async fn try_send(&self, request: RequestBuilder) -> reqwest::Result<Reply> {
        let response = request.send().await?;
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        Ok(Reply { status, headers, body: response.bytes().await? })
    }

    /// Repeats the request while it is overloaded or unavailable, as the contract allows any to be.
    pub async fn send(&self, request: RequestBuilder) -> Reply {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let reply = self.try_send(request.try_clone().unwrap()).await.unwrap();
            if ![429, 503].contains(&reply.status) || Instant::now() > deadline {
                return reply;
            }
            sleep(Duration::from_millis(reply.retry_after_ms())).await;
        }
    }

    /// `path` is below `/v1/trees/`.
    pub async fn call(&self, method: &str, path: &str) -> Reply {
        self.send(self.request(method, &format!("/v1/trees/{path}"))).await
    }

    pub async fn get(&self, path: &str) -> Value {
        self.call("GET", path).await.ok()
    }

    /// Creates the tree if need be, and opens a stream. A few streams then lie in different partitions.
    pub async fn open(&self, tree: &str) -> u64 {
        self.call("PUT", &format!("{tree}?partitions=8")).await.assert_ok();
        id(&self.call("POST", &format!("{tree}/streams")).await.ok()["first_id"])
    }

    pub fn append_request(&self, tree: &str, nodes: &[Value]) -> RequestBuilder {
        self.request("POST", &format!("/v1/trees/{tree}/nodes")).json(&json!({ "nodes": nodes }))
    }

    pub async fn append(&self, tree: &str, nodes: &[Value]) -> Reply {
        self.send(self.append_request(tree, nodes)).await
    }

    pub async fn seal(&self, tree: &str, first_id: u64) -> u64 {
        id(&self.call("POST", &format!("{tree}/streams/{first_id}/seal")).await.ok()["next_id"])
    }

    pub async fn path(&self, tree: &str, leaf: u64, query: &str) -> Reply {
        self.call("GET", &format!("{tree}/nodes/{leaf}/path?{query}")).await
    }

    /// A reply about nodes that were appended to the tree, as the command line writes it.
    pub async fn with_births(&self, tree: &str, mut reply: Value) -> Value {
        let origin = self.get(&format!("{tree}/incarnation")).await["origin"].take();
        for node in reply["nodes"].as_array_mut().unwrap() {
            node["birth"] = format!("{}-{:019}", origin.as_str().unwrap(), id(&node["id"])).into();
        }
        reply
    }

    /// Checks that the path is exactly these ids, with the content that [`chain`] gives them.
    pub async fn assert_path(&self, tree: &str, ids: impl IntoIterator<Item = u64>) {
        let row = |(depth, id): (usize, u64)| json!({"depth": depth, "id": id.to_string(), "events": events_of(id)});
        let expected: Vec<_> = ids.into_iter().enumerate().map(row).collect();
        let reply = self.path(tree, id(&expected.last().unwrap()["id"]), "").await.ok();
        let nodes = reply["nodes"].as_array().unwrap();
        assert_eq!(nodes.len(), expected.len());
        nodes.iter().zip(&expected).for_each(|(node, expected)| assert_eq!(node, expected));
    }
}

impl Reply {
    #[track_caller]
    pub fn assert_ok(&self) {
        assert_eq!(self.status, 200, "{}", self.text());
    }

    #[track_caller]
    pub fn ok(&self) -> Value {
        self.assert_ok();
        serde_json::from_slice(&self.body).unwrap()
    }

    /// Checks the error's whole form, and returns what is inside `error`.
    #[track_caller]
    pub fn refused(&self, status: u16, code: &str) -> Value {
        assert_eq!(self.status, status, "{:.500}", self.text());
        let error = serde_json::from_slice::<Value>(&self.body).unwrap()["error"].take();
        assert_eq!(error["code"], code, "{error}");
        assert_eq!(
            error["retryable"],
            ["sequence_gap", "parent_pending", "overloaded", "unavailable"].contains(&code)
        );
        assert!(!error["message"].as_str().unwrap().is_empty());
        error
    }

    /// Checks the form of a 429 or a 503.
    #[track_caller]
    pub fn retry_after_ms(&self) -> u64 {
        let error = if self.status == 429 {
            self.refused(429, "overloaded")
        } else {
            self.refused(503, "unavailable")
        };
        self.number("retry-after");
        error["retry_after_ms"].as_u64().unwrap()
    }

    #[track_caller]
    pub fn number(&self, header: &str) -> u64 {
        self.headers[header].to_str().unwrap().parse().unwrap()
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }
}

pub fn event(kind: &str, time: Option<i64>, body: &str) -> Value {
    json!({"kind": kind, "time": time, "body": body})
}

pub fn node(id: u64, parent: Option<u64>, events: &[Value]) -> Value {
    json!({"id": id.to_string(), "parent": parent.map(|parent| parent.to_string()), "events": events})
}

/// Each node is the parent of the next. A node's content follows from its id.
pub fn chain(ids: Range<u64>, parent: Option<u64>) -> Vec<Value> {
    let first = ids.start;
    ids.map(|id| node(id, if id == first { parent } else { Some(id - 1) }, &events_of(id))).collect()
}

fn events_of(id: u64) -> Vec<Value> {
    vec![event("log", Some((id % 1000) as i64), &format!("node {id}"))]
}

/// The ids of a reply's `nodes`.
pub fn ids_of(reply: &Value) -> Vec<u64> {
    reply["nodes"].as_array().unwrap().iter().map(|node| id(&node["id"])).collect()
}

fn id(text: &Value) -> u64 {
    text.as_str().unwrap().parse().unwrap()
}
