//! The top of a subtree has the depth 0 once it is imported. If that tree is then saved in a file without births, only
//! the tree's records still say that the root had a parent.

use anyhow::Result;
use rootline_client::Client;
use rootline_protocol::NodeId;
use rustc_hash::FxHashSet;
use tokio::task::block_in_place;

use super::doubts::trees_with;
use super::saved::Content;
use crate::births::{DRAWN_IDS, Records};
use crate::exit::is_retryable;
use crate::import::Plan;
use crate::import::plan::Parent;

/// Asks the tree that the file is from, if this cluster has it.
pub async fn add_recorded_tops(client: &Client, plan: &mut Plan) -> Result<()> {
    let lacks_birth = |at: usize| DRAWN_IDS.contains(&plan.ids[at]) && plan.true_birth(at).is_none();
    if !(0..plan.ids.len()).any(lacks_birth) {
        return Ok(());
    }
    let (mut roots, mut first) = (Vec::new(), None);
    block_in_place(|| {
        plan.for_each(|node| {
            let (at, is_top) = (node.position as usize, plan.tops.binary_search(&node.position).is_ok());
            if matches!(node.parent, Parent::None) && !is_top && lacks_birth(at) {
                first.get_or_insert_with(|| (plan.ids[at], Content::of(node.payload)));
                roots.push(node.position);
            }
            Ok(())
        })
    })?;
    let Some((id, content)) = first else { return Ok(()) };
    let mut tops = FxHashSet::default();
    for tree in trees_with(client, id, content).await? {
        match tops_of(client, &tree).await {
            Ok(found) => tops.extend(found),
            Err(error) if is_retryable(&error) => return Err(error),
            // A file must still be imported after its tree was dropped or damaged.
            Err(_) => {}
        }
    }
    roots.retain(|&root| tops.contains(&plan.ids[root as usize]));
    plan.tops.extend(roots);
    plan.tops.sort_unstable();
    Ok(())
}

async fn tops_of(client: &Client, tree: &str) -> Result<Vec<NodeId>> {
    let records = Records::list(client, tree, client.origin(tree).await?).await?;
    Ok(records.read_all().await?.into_iter().flat_map(|record| record.tops).collect())
}
