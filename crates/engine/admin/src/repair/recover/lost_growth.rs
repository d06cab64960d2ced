//! An older version of a descriptor may be put back, from before a growth, while the later partitions keep their objects.
//! A recovery gives the tree those partitions again.

use std::sync::Arc;

use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Result, limits};

use crate::catalog::Tree;
use crate::catalog::lifecycle::change_open;
use crate::format::life::Appends;
use crate::format::names::{self, PartitionKey};
use crate::store::start_of;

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
        change_open(tree, |descriptor| descriptor.grow_to(stored)).await?;
    }
    let mut descriptor = tree.descriptor();
    descriptor.grow_to(stored);
    Ok(Some(Tree::new(tree.storage.clone(), &tree.name, &descriptor)))
}

/// How many the tree needs to have each that has a folder or a record of its end.
pub async fn stored_partitions(tree: &Tree) -> Result<u16> {
    let descriptor = tree.descriptor();
    let (store, tree, known) = (&tree.storage.store, descriptor.current.id, descriptor.current.partitions);
    let numbers = known..limits::PARTITIONS.min(known + descriptor.banks.unused());
    let unknown = numbers.map(|number| PartitionKey { tree, number }).collect_vec();
    let (folder, mut found) = (names::tree_folder(tree), store.list(&names::log_ends(tree)).await?);
    // One object shows that all folders before it are empty.
    let mut searched_to = folder.clone();
    for start in unknown.iter().map(|key| key.folder().path()).sorted().collect_vec() {
        if start > searched_to {
            let Some(next) = store.list_page(&folder, &start_of(&start), 1).await?.pop() else { break };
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
