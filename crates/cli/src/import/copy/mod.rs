//! Copies paths from one tree into another, adding only what that lacks.
//!
//! Copies into one tree take turns, and each [records](records) where its nodes come from before it sends any:
//!
//! 1. Read the records. Wait until the last one's stream is whole, or seal it if it stands still.
//! 2. [Compare](overlap) the paths with the tree, to which no recorded copy can add now.
//! 3. Write the next record. If another copy has written it first, go to 1.
//! 4. Send what is missing. If another copy has sealed the stream, go to 1.
//!
//! So no node is chosen from a view that lacks an earlier copy's nodes, wherever that copy was stopped.
//!
//! An import compares nothing, and knows its nodes by their stream. So a copy first seals the stream that an import of the
//! same nodes would use. Such an import then gets a conflict, and goes on as a copy from its file.

mod overlap;
mod pairing;
mod paths;
mod records;

use std::time::Duration;

use anyhow::{Result, ensure};
use rootline_client::Client;
use rootline_protocol::{Code, NodeId};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use self::overlap::{Saved, find_saved};
pub use self::paths::Paths;
use self::records::{Origins, Record, Records};
use super::Progress;
use super::upload::{Upload, is_conflict, saved_nodes, stream_of};

/// How long another copy may save nothing before it is taken for stopped. It doubles with each turn that is lost, so
/// that slow copies do not stop one another for ever.
const FIRST_PATIENCE: Duration = Duration::from_secs(4);
const LONGEST_PATIENCE: Duration = Duration::from_secs(128);
const POLL: Duration = Duration::from_millis(200);

pub struct Added {
    /// The leaves' ids in the target.
    pub ids: Vec<NodeId>,
    pub nodes: u32,
    /// The first key that was added also names other nodes.
    pub shares_keys: bool,
}

pub async fn copy_into(client: &Client, tree: &str, paths: &Paths, progress: &Progress) -> Result<Added> {
    let records = Records::open(client, tree).await?;
    client.seal(tree, stream_of(client, tree, paths.plan.digest).await?).await?;
    let (mut patience, mut known_turns) = (FIRST_PATIENCE, 0);
    loop {
        let earlier = records.read().await?;
        let turn = earlier.len();
        ensure!(turn >= known_turns, "the tree {} has lost records of earlier copies", records.tree);
        if let Some((first_id, nodes)) = earlier.last().and_then(|last| last.stream) {
            settle(client, tree, first_id, nodes, patience, progress).await?;
        }
        let saved = find_saved(client, tree, paths, &Origins::of(paths.source, earlier), progress).await?;
        match add_missing(client, tree, paths, &saved, (&records, turn), progress).await {
            Err(error) if is_conflict(&error) => {
                (patience, known_turns) = (LONGEST_PATIENCE.min(patience * 2), turn + 1);
            }
            added => return added,
        }
    }
}

/// Returns once an earlier copy's stream can take no more nodes.
async fn settle(
    client: &Client,
    tree: &str,
    first_id: NodeId,
    nodes: u32,
    patience: Duration,
    progress: &Progress,
) -> Result<()> {
    progress.begin("Waiting", nodes.into());
    let (mut saved, mut since) = (0, Instant::now());
    while since.elapsed() < patience {
        match saved_nodes(client, tree, first_id, nodes).await? {
            all if all == nodes => return Ok(()),
            more if more > saved => (saved, since) = (more, Instant::now()),
            _ => {}
        }
        progress.bar.set_position(saved.into());
        sleep(POLL).await;
    }
    match client.seal(tree, first_id).await {
        // The tree was restored to a time before the stream was opened.
        Err(error) if error.code == Code::BadRequest => Ok(()),
        sealed => Ok(sealed.map(drop)?),
    }
}

/// Fails with a conflict if another copy has taken this turn, or has ended it.
async fn add_missing(
    client: &Client,
    tree: &str,
    paths: &Paths,
    saved: &[Saved],
    (records, turn): (&Records<'_>, usize),
    progress: &Progress,
) -> Result<Added> {
    let has_any = saved.iter().any(|node| node.id().is_some());
    let rest = has_any.then(|| block_in_place(|| paths.plan.without(saved.iter().map(Saved::id))));
    let rest = rest.transpose()?;
    let plan = rest.as_ref().unwrap_or(&paths.plan);
    let first_id = if plan.nodes > 0 { client.open_stream(tree).await? } else { 0 };

    let mut record = Record::new(paths.source, (plan.nodes > 0).then_some((first_id, plan.nodes)));
    let (mut ids, mut next_id) = (Vec::with_capacity(saved.len()), first_id);
    for (node, &source_id) in saved.iter().zip(&paths.ids) {
        let id = node.id().unwrap_or(next_id);
        next_id += u64::from(node.id().is_none());
        if !matches!(node, Saved::Copied(_)) {
            record.push(id, source_id);
        }
        ids.push(id);
    }
    if !record.is_empty() {
        records.write(turn, &record).await?;
    }

    let (upload, mut shares_keys) = (Upload { client, tree, plan, progress }, false);
    if plan.nodes > 0 {
        shares_keys = upload.nodes_with_first_key().await?.is_none_or(|ids| !ids.is_empty());
        progress.begin("Sending", plan.nodes.into());
        upload.send(first_id, 0..plan.nodes).await?;
    }
    let ids = paths.leaves.iter().map(|&position| ids[position as usize]).collect();
    Ok(Added { ids, nodes: plan.nodes, shares_keys })
}
