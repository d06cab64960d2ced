//! Gives a descriptor that has gone back the partitions that the store still has. The tree's next growth would meet them unchecked.

use std::sync::Arc;

use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::Result;

use crate::catalog::{Tree, lifecycle};
use crate::format::life::Appends;
use crate::format::names;

/// The tree with those partitions, if it lacks any. A `dry_run` keeps them in memory.
#[boxed]
pub async fn regrow(tree: &Tree, dry_run: bool) -> Result<Option<Arc<Tree>>> {
    if tree.life().appends != Appends::Open {
        return Ok(None);
    }
    let stored = stored_partitions(tree).await?;
    // It may have grown meanwhile.
    if stored <= tree.partition_count() || !tree.is_still_live().await? || stored <= tree.partition_count() {
        return Ok(None);
    } else if !dry_run {
        lifecycle::grow(tree, stored).await?;
    }
    let mut descriptor = tree.descriptor();
    descriptor.grow_to(stored);
    Ok(Some(Tree::new(tree.storage.clone(), &tree.name, &descriptor)))
}

/// How many the tree needs to have each that has a folder or a record of its end.
pub async fn stored_partitions(tree: &Tree) -> Result<u16> {
    let (store, folder, known) = (&tree.storage.store, names::tree_folder(tree.id), tree.partition_count());
    let unknown =
        Vec::from_iter((known..known + tree.descriptor().banks.unused()).map(|number| tree.key(number)));
    let mut found = store.list(&names::log_ends(tree.id)).await?;
    // One object shows that all folders before it are empty.
    let mut searched_to = folder.clone();
    for start in unknown.iter().map(|key| key.folder().path()).sorted().collect_vec() {
        if start > searched_to {
            let Some(next) = store.list_page(&folder, &start, 1).await?.pop() else { break };
            searched_to = next.location.clone();
            found.push(next);
        }
    }
    let last = unknown.iter().rfind(|key| {
        let (folder, end) = (key.folder().path(), key.log_end());
        found.iter().any(|object| object.location == end || object.location.prefix_matches(&folder))
    });
    Ok(last.map_or(known, |key| key.number + 1))
}
