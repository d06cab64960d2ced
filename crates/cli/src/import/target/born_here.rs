//! Tells the copy of a tree of this cluster from a campaign that has run elsewhere. Only the latter can show a bug's return.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::{StreamExt, stream};
use rootline_client::Client;
use rootline_protocol::NodeId;

use crate::births::{READS_IN_FLIGHT, TreeName};
use crate::import::Plan;

/// Whether this cluster has the trees in which the `sent` nodes were born. The plan's nodes get the `ids`.
/// A tree that cannot be asked counts as absent, so that no return is missed.
pub async fn are_all(client: &Client, plan: &Plan, ids: &[NodeId], sent: &Range<NodeId>) -> bool {
    let positions = (0..ids.len()).filter(|&position| sent.contains(&ids[position]));
    let trees: Option<BTreeSet<TreeName>> =
        positions.map(|position| Some(plan.true_birth(position)?.tree)).collect();
    let Some(mut unfound) = trees.filter(|trees| !trees.is_empty()) else { return false };
    let ask = async |tree: String| client.origin(&tree).await;
    let mut origins = stream::iter(client.list_trees().await.unwrap_or_default())
        .map(ask)
        .buffer_unordered(READS_IN_FLIGHT);
    while !unfound.is_empty()
        && let Some(origin) = origins.next().await
    {
        origin.into_iter().for_each(|origin| _ = unfound.remove(&origin.into()));
    }
    unfound.is_empty()
}
