//! Overloads one node, so that the recorded clients meet its refusals.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use reqwest::header::CONTENT_TYPE;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout_at};

use crate::tokens::{Right, Tokens};

/// Together their batches are twice what a node of the default size admits.
const CALLERS: usize = 128;
const BATCH_NODES: u64 = 16_000;

/// The batches are for a tree that does not exist. So the node has to receive and decode them, but stores nothing.
pub async fn flood(url: &str, tokens: &Tokens, until: Instant) -> anyhow::Result<()> {
    let client = crate::http::plain_client()?;
    let event = json!({"kind": "flood", "time": 0, "body": "x".repeat(64)});
    let node = |id: u64| json!({"id": id.to_string(), "parent": null, "events": [event]});
    let batch = Bytes::from(json!({"nodes": Vec::from_iter((0..BATCH_NODES).map(node))}).to_string());
    let call = async |_| {
        loop {
            let append = tokens
                .sign(client.post(format!("{url}/v1/trees/chaos-flood/nodes")), Right::Append)
                .body(batch.clone());
            let _refused_one_way_or_another = append.header(CONTENT_TYPE, "application/json").send().await;
            sleep(Duration::from_millis(20)).await;
        }
    };
    let _never_ends_sooner = timeout_at(until, join_all((0..CALLERS).map(call))).await;
    Ok(())
}
