//! Sends a plan as one stream, or as the rest of the stream that an earlier import of it began.
//!
//! A node's id is its stream's first id plus its position, so the first id is all there is to remember, and the
//! tree remembers it: it is an id of the plan's first key. Whether a stream really holds this plan is left to the
//! server, which answers `conflict` when a saved node is sent again with other content.
//!
//! Two imports that start together both find nothing. On one machine they take turns. Otherwise each looks again
//! once its first batch is saved, so at least one sees the other, and stops.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rootline_client::Client;
use rootline_protocol::{Batch, Code, Error, NodeId};

use super::turn::Turn;
use super::{Plan, Progress};
use crate::nodes::exists;
use crate::output::count;

const BATCHES_IN_FLIGHT: usize = 8;

pub struct Uploaded {
    /// How many of the nodes an earlier import had saved.
    pub saved_before: u32,
    /// The first key also names nodes that are not from this file.
    pub shares_keys: bool,
}

/// Another import saved the same first nodes, of which there are this many, while this one did.
#[derive(Debug)]
pub struct Collision(u32);

impl fmt::Display for Collision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nodes = count(self.0.into(), "node");
        write!(f, "another import began at the same moment, and the tree has the first {nodes} twice")
    }
}

struct Upload<'a> {
    client: &'a Client,
    tree: &'a str,
    plan: &'a Plan,
    /// The plan's first batch.
    head: &'a Batch,
    progress: &'a Progress,
}

pub async fn upload(client: &Client, tree: &str, plan: &Plan, progress: &Progress) -> Result<Uploaded> {
    let head = &plan.batches(0, 0..plan.nodes)?.next().context("the plan is empty")??;
    let upload = Upload { client, tree, plan, head, progress };
    let _turn = Turn::wait(tree, head, progress).await.context("cannot look for other imports")?;

    client.create_tree(tree, None).await?;
    // This comes first because it waits for a commit, in which time the last batches of an import that
    // was killed a moment ago are committed too.
    let new_stream = client.open_stream(tree).await?;
    let (mut known, lasts) = upload.ends_of_head().await?;
    if let Some((first_id, saved)) = upload.find_own(&known, &lasts).await? {
        if saved < plan.nodes {
            upload.send_rest(first_id, saved).await?;
        }
        return Ok(Uploaded { saved_before: saved, shares_keys: known.len() > 1 });
    }

    let (head_nodes, shares_keys) = (head.len() as u32, !known.is_empty());
    progress.begin("Sending", plan.nodes.into());
    upload.send(new_stream, 0..head_nodes).await?;
    known.insert(new_stream);
    let (firsts, lasts) = upload.ends_of_head().await?;
    let twin = upload.find_own(&(&firsts - &known), &lasts).await?;
    ensure!(twin.is_none(), Collision(head_nodes));
    upload.send_rest(new_stream, head_nodes).await?;
    Ok(Uploaded { saved_before: 0, shares_keys })
}

type Ids = BTreeSet<NodeId>;

impl Upload<'_> {
    /// The nodes with the first batch's first key, and those with its last.
    async fn ends_of_head(&self) -> Result<(Ids, Ids)> {
        let find = async |node| {
            let key = self.head.payloads.get(node).key().context("a node has no key")?;
            anyhow::Ok(Ids::from_iter(self.client.find_key(self.tree, key).await?))
        };
        tokio::try_join!(find(0), find(self.head.len() - 1))
    }

    /// The longest stream that begins at one of `firsts` and holds only nodes of the plan, with its length.
    async fn find_own(&self, firsts: &Ids, lasts: &Ids) -> Result<Option<(NodeId, u32)>> {
        let mut candidates = Vec::new();
        // The first batch is saved whole or not at all, so an earlier import holds both its ends.
        for &first_id in firsts.iter().filter(|&id| lasts.contains(&(id + self.head.len() as u64 - 1))) {
            candidates.extend(self.saved_nodes(first_id).await?.map(|saved| (saved, first_id)));
        }
        candidates.sort();
        for (saved, first_id) in candidates.into_iter().rev() {
            if let Some(saved) = self.compare(first_id, saved).await? {
                return Ok(Some((first_id, saved)));
            }
        }
        Ok(None)
    }

    /// Resends what a stream holds, and gives its length if all of it matches. A stream that grows meanwhile is
    /// followed, since its writer may have another file that begins like this one.
    async fn compare(&self, first_id: NodeId, mut saved: u32) -> Result<Option<u32>> {
        let mut compared = 0;
        while compared < saved {
            self.progress.begin("Comparing", (saved - compared).into());
            match self.send(first_id, compared..saved).await {
                Err(error) if error.downcast_ref().is_some_and(is_another_file) => return Ok(None),
                sent => sent?,
            }
            let Some(now) = self.saved_nodes(first_id).await? else { return Ok(None) };
            (compared, saved) = (saved, now);
        }
        Ok(Some(saved))
    }

    /// The length of the stream that begins at `first_id`; `None` if none does, or it is longer than the plan.
    async fn saved_nodes(&self, first_id: NodeId) -> Result<Option<u32>> {
        let holds = async |count: u32| exists(self.client, self.tree, first_id + u64::from(count) - 1).await;
        let nodes = self.plan.nodes;
        let is_inside_a_stream = first_id > 0 && holds(0).await?;
        if is_inside_a_stream || holds(nodes + 1).await? {
            return Ok(None);
        }
        let (mut saved, mut unsaved) = (if holds(nodes).await? { nodes } else { 1 }, nodes + 1);
        while saved + 1 < unsaved {
            let middle = saved.midpoint(unsaved);
            *(if holds(middle).await? { &mut saved } else { &mut unsaved }) = middle;
        }
        Ok(Some(saved))
    }

    async fn send_rest(&self, first_id: NodeId, saved: u32) -> Result<()> {
        self.progress.begin("Sending", self.plan.nodes.into());
        self.progress.bar.set_position(saved.into());
        self.send(first_id, saved..self.plan.nodes).await?;
        // A longer file that starts like this one must not take it for its own unfinished import.
        self.client.seal(self.tree, first_id).await?;
        Ok(())
    }

    async fn send(&self, first_id: NodeId, positions: Range<u32>) -> Result<()> {
        let Upload { client, tree, plan, progress, .. } = self;
        let appends = stream::iter(plan.batches(first_id, positions)?).map(async |batch| {
            let batch = batch?;
            client.append(tree, &batch).await?;
            progress.bar.inc(batch.len() as u64);
            Ok(())
        });
        appends.buffered(BATCHES_IN_FLIGHT).try_collect().await
    }
}

fn is_another_file(error: &Error) -> bool {
    error.code == Code::Conflict
}
