//! Tells the copy of a tree of this cluster from a campaign that has run elsewhere. Only the latter can show a bug's return.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::{StreamExt, stream};
use rootline_client::Client;
use rootline_protocol::{COPIED_IDS, CopiedIds, FOREIGN_IDS, NodeId, limits};

use crate::births::{READS_IN_FLIGHT, TreeName};
use crate::import::Plan;

/// Each is an event of the record. The last takes in all further nodes, as foreign ones.
const MOST_RANGES: usize = limits::NODE_EVENTS - 1;

/// Those of the `sent` nodes that were born in another tree, with a kind that says whether this cluster has that. The
/// plan's nodes get the `ids`. A tree that the file does not name, or that cannot be asked, counts as absent, so that no
/// return is missed.
pub async fn among(
    client: &Client,
    plan: &Plan,
    ids: &[NodeId],
    sent: &Range<NodeId>,
) -> Vec<(&'static str, CopiedIds)> {
    let births = || {
        let sent = ids.iter().enumerate().filter(|(_, id)| sent.contains(id));
        let of_trees = sent.filter(|&(position, _)| !plan.goes_by_key(position));
        of_trees.map(|(position, &id)| (id, plan.true_birth(position).map(|birth| birth.tree)))
    };
    let absent = absent_of(client, births().filter_map(|(_, tree)| tree).collect()).await;
    let mut copied: Vec<(&str, CopiedIds)> = Vec::new();
    for (id, tree) in births() {
        let kind = if tree.is_none_or(|tree| absent.contains(&tree)) { FOREIGN_IDS } else { COPIED_IDS };
        match copied.last_mut() {
            Some((of_last, CopiedIds(last))) if *of_last == kind && last.end == id => last.end += 1,
            _ => copied.push((kind, CopiedIds(id..id + 1))),
        }
    }
    if copied.len() > MOST_RANGES {
        copied.truncate(MOST_RANGES);
        let (kind, CopiedIds(last)) = &mut copied[MOST_RANGES - 1];
        (*kind, last.end) = (FOREIGN_IDS, sent.end);
    }
    copied
}

async fn absent_of(client: &Client, mut unfound: BTreeSet<TreeName>) -> BTreeSet<TreeName> {
    if unfound.is_empty() {
        return unfound;
    }
    let ask = async |tree: String| client.origin(&tree).await;
    let mut origins = stream::iter(client.list_trees().await.unwrap_or_default())
        .map(ask)
        .buffer_unordered(READS_IN_FLIGHT);
    while !unfound.is_empty()
        && let Some(origin) = origins.next().await
    {
        origin.into_iter().for_each(|origin| _ = unfound.remove(&origin.into()));
    }
    unfound
}
