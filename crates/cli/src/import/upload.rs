//! Sends a plan as one stream, which is named after the plan's digest.
//!
//! A node's id is the stream's first id plus its position. So every import of the same nodes, from any machine and
//! at any time, sends the same content under the same ids, which the server saves once. No other file gets that stream.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::TryStreamExt;
use futures::stream::FuturesOrdered;
use rootline_client::Client;
use rootline_protocol::{Code, Error, NodeId};

use super::twins::has_twin;
use super::{Plan, Progress};
use crate::nodes::exists;

const BATCHES_IN_FLIGHT: usize = 8;
/// Batches that share a narrow link may all be too slow for the node. So one goes first, and each that is saved within
/// this time lets one more go.
const PROMPT: Duration = Duration::from_secs(4);
/// Fewer batches are in flight where single nodes would make them more than this.
const BYTES_IN_FLIGHT: usize = 32 << 20;

pub struct Uploaded {
    /// How many of the nodes an earlier import had saved.
    pub saved_before: u32,
    /// The first key also names nodes that are not from this file.
    pub shares_keys: bool,
}

pub(super) struct Upload<'a> {
    pub client: &'a Client,
    pub tree: &'a str,
    pub plan: &'a Plan,
    pub progress: &'a Progress,
}

/// Fails with a conflict if a [copy](super::copy) of the same nodes has sealed the stream.
pub async fn upload(client: &Client, tree: &str, plan: &Plan, progress: &Progress) -> Result<Uploaded> {
    let upload = Upload { client, tree, plan, progress };
    let first_id = stream_of(client, tree, plan.digest).await?;
    let (saved, namesakes) =
        tokio::try_join!(saved_nodes(client, tree, first_id, plan.nodes), upload.nodes_with_first_key())?;
    let is_common = namesakes.is_none();
    let mut others = namesakes.unwrap_or_default();
    others.retain(|id| !(first_id..first_id + u64::from(plan.nodes)).contains(id));
    let count = others.len();
    if saved == 0 && has_twin(&upload, others).await? {
        return Ok(Uploaded { saved_before: plan.nodes, shares_keys: count > 1 });
    }
    progress.begin("Sending", plan.nodes.into());
    progress.bar.set_position(saved.into());
    upload.send(first_id, saved..plan.nodes).await?;
    Ok(Uploaded { saved_before: saved, shares_keys: is_common || count > 0 })
}

pub fn is_conflict(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &Error| error.code == Code::Conflict)
}

pub async fn has_begun(client: &Client, tree: &str, digest: u128) -> Result<bool> {
    exists(client, tree, stream_of(client, tree, digest).await?).await
}

/// The first id of the stream that is named after a plan. Creates the tree if need be.
pub(super) async fn stream_of(client: &Client, tree: &str, digest: u128) -> Result<NodeId> {
    client.create_tree(tree, None).await?;
    Ok(client.open_named_stream(tree, &format!("import-{digest:032x}")).await?)
}

/// At least this many of a stream's `nodes` are saved; another process may be adding more.
pub(super) async fn saved_nodes(client: &Client, tree: &str, first_id: NodeId, nodes: u32) -> Result<u32> {
    let holds = |count: u32| exists(client, tree, first_id + u64::from(count) - 1);
    let (mut saved, mut unsaved) = match tokio::try_join!(holds(1), holds(nodes))? {
        (_, true) => return Ok(nodes),
        (false, _) => return Ok(0),
        _ => (1, nodes),
    };
    while saved + 1 < unsaved {
        let middle = saved.midpoint(unsaved);
        *(if holds(middle).await? { &mut saved } else { &mut unsaved }) = middle;
    }
    Ok(saved)
}

impl Upload<'_> {
    /// `None` if they are more than a lookup gives.
    pub async fn nodes_with_first_key(&self) -> Result<Option<Vec<NodeId>>> {
        for batch in self.plan.batches(0, 0..self.plan.nodes)? {
            if let Some(key) = batch?.payloads.iter().find_map(|payload| payload.key()) {
                return match self.client.find_key(self.tree, key).await {
                    Err(error) if error.code == Code::TooLarge => Ok(None),
                    found => Ok(Some(found?)),
                };
            }
        }
        Ok(Some(Vec::new()))
    }

    pub async fn send(&self, first_id: NodeId, positions: Range<u32>) -> Result<()> {
        let Upload { client, tree, plan, progress } = self;
        let most = (BYTES_IN_FLIGHT / plan.largest_node.max(1)).clamp(1, BATCHES_IN_FLIGHT);
        let (mut batches, mut appends, mut at_once) =
            (plan.batches(first_id, positions)?, FuturesOrdered::new(), 1);
        loop {
            for batch in batches.by_ref().take(at_once - appends.len().min(at_once)) {
                appends.push_back(async move {
                    let (batch, sent) = (batch?, Instant::now());
                    client.append(tree, &batch).await?;
                    progress.bar.inc(batch.len() as u64);
                    anyhow::Ok(sent.elapsed())
                });
            }
            at_once = match appends.try_next().await? {
                Some(took) if took < PROMPT => most.min(at_once + 1),
                Some(took) if took > 2 * PROMPT => (at_once - 1).max(1),
                Some(_) => at_once,
                None => return Ok(()),
            };
        }
    }
}
