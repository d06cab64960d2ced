//! A few paths do not show their nodes' other siblings. A saved node that looks like one of ours may be one of those.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_client::Client;
use rootline_protocol::{ChildrenQuery, NodeId, limits};
use rustc_hash::{FxHashMap, FxHashSet};

use super::candidates::content_hash;
use super::overlap::{ByLook, Twins};
use super::records::READS_IN_FLIGHT;
use crate::import::{Paths, Progress};

/// Asks the source whether a node of these pairs has a twin outside the paths.
pub async fn find(
    client: &Client,
    paths: &Paths,
    pairs: &[ByLook],
    progress: &Progress,
) -> Result<Option<Twins>> {
    if pairs.is_empty() {
        return Ok(None);
    }
    let (ids, mut pairs) = (&paths.plan.ids, Vec::from_iter(pairs));
    let planned = FxHashSet::from_iter(ids);
    pairs.sort_unstable_by_key(|pair| pair.parents_position);
    progress.begin("Comparing", pairs.len() as u64);
    let families = pairs.chunk_by(|a, b| a.parents_position == b.parents_position).map(|family| async move {
        anyhow::Ok((family, children(client, &paths.tree, ids[family[0].parents_position as usize]).await?))
    });
    let mut families = stream::iter(families).buffered(READS_IN_FLIGHT);
    while let Some((family, contents)) = families.try_next().await? {
        let unseen = contents.iter().filter(|(id, _)| !planned.contains(id));
        let unseen = FxHashSet::from_iter(unseen.map(|(_, content)| content));
        for pair in family {
            if contents.get(&ids[pair.position as usize]).is_some_and(|content| unseen.contains(content)) {
                return Ok(Some(Twins { positions: vec![pair.position], ids: vec![pair.id] }));
            }
        }
        progress.bar.inc(family.len() as u64);
    }
    Ok(None)
}

/// Each one's content.
async fn children(client: &Client, tree: &str, parent: NodeId) -> Result<FxHashMap<NodeId, u64>> {
    let mut query = ChildrenQuery { limit: limits::SEARCH_PAGE_NODES, ..ChildrenQuery::default() };
    let mut contents = FxHashMap::default();
    loop {
        let page = client.children(tree, parent, &query).await?;
        contents.extend(page.rows.ids.iter().copied().zip(page.rows.payloads.iter().map(content_hash)));
        query.cursor = page.cursor;
        if query.cursor.is_none() {
            return Ok(contents);
        }
    }
}
