//! A file does not name the tree that it was exported from. But trees draw their ids at random, so a tree that has one
//! of the file's nodes under the same id is its source.

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use rootline_client::Client;
use rootline_protocol::{Code, NodeId, PathQuery, Payload, Payloads};

use super::DRAWN_IDS;
use super::records::{READS_IN_FLIGHT, Run};
use crate::exit::is_retryable;
use crate::import::Plan;
use crate::import::spill::DAMAGED;

/// The cluster's trees that have the plan's first node. There are several if one was restored under another name.
pub async fn find(client: &Client, plan: &Plan) -> Result<Vec<String>> {
    let Some(&id) = plan.ids.first().filter(|id| DRAWN_IDS.contains(id)) else { return Ok(Vec::new()) };
    let mut cursor = plan.read()?;
    let first = cursor.take()?.context(DAMAGED)?.payload;
    let ask = async |tree: String| (has(client, &tree, id, Some(first)).await, tree);
    let mut answers = stream::iter(client.list_trees().await?).map(ask).buffer_unordered(READS_IN_FLIGHT);
    let (mut trees, mut unanswered) = (Vec::new(), None);
    while let Some((answer, tree)) = answers.next().await {
        match answer {
            Ok(true) => trees.push(tree),
            Err(error) if is_retryable(&error) => unanswered = Some((error, tree)),
            // A tree that is dropped or damaged counts as one in another cluster.
            _ => {}
        }
    }
    match unanswered.filter(|_| trees.is_empty()) {
        Some((error, tree)) => Err(error.context(format!("cannot tell whether the file is from {tree}"))),
        None => Ok(trees),
    }
}

/// Whether the run's nodes came from one of the `trees` into the `target`.
pub async fn have_given(client: &Client, trees: &[String], target: &str, run: &Run) -> Result<bool> {
    let saved = match node(client, target, run.target).await {
        Err(error) if matches!(error.code, Code::UnknownNode | Code::Removed) => None,
        saved => Some(saved?),
    };
    for tree in trees {
        if has(client, tree, run.source, saved.as_ref().map(|saved| saved.get(0))).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether the plan has all the nodes of one of the `trees`.
pub async fn are_whole_in(client: &Client, trees: &[String], plan: &Plan) -> Result<bool> {
    for tree in trees {
        if client.describe_tree(tree).await?.nodes == u64::from(plan.nodes) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// `exported` may lack some of the node's events.
async fn has(client: &Client, tree: &str, id: NodeId, exported: Option<Payload<'_>>) -> Result<bool> {
    let found = match node(client, tree, id).await {
        Err(error) if error.code == Code::UnknownNode => return Ok(false),
        Err(error) if error.code == Code::Removed => None,
        found => Some(found?),
    };
    let Some((found, exported)) = found.zip(exported) else { return Ok(DRAWN_IDS.contains(&id)) };
    let mut events = found.get(0).events();
    Ok(found.get(0).key() == exported.key()
        && exported.events().all(|kept| events.any(|event| event == kept)))
}

async fn node(client: &Client, tree: &str, id: NodeId) -> rootline_protocol::Result<Payloads> {
    Ok(client.path(tree, id, &PathQuery { last: Some(1), ..PathQuery::default() }).await?.rows.payloads)
}
