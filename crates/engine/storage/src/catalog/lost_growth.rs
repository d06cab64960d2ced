//! One of several stores may take a descriptor back to before a growth, while the others keep objects of the later partitions.
//! Another growth would meet those unchecked. So it is refused, and a recovery gives the tree those partitions.

use std::sync::Arc;

use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result, limits};

use super::lifecycle::change_open;
use super::{Tree, load_descriptor};
use crate::base::Trace;
use crate::format::descriptor::{Descriptor, State};
use crate::format::life::Appends;
use crate::format::names::{self, PartitionKey};
use crate::lsm::Storage;

/// Succeeds if the tree that was `seen` can grow to `wanted` partitions. A lone store goes back as a whole.
#[boxed]
pub(super) async fn rule_out(storage: &Storage, name: &str, seen: &Descriptor, wanted: u16) -> Result<()> {
    let can_grow = |tree: &Descriptor, to| {
        tree.state == State::Live && tree.life.appends == Appends::Open && tree.current.partitions < to
    };
    if storage.witness.stores() == 1 || !can_grow(seen, wanted) {
        return Ok(());
    }
    let stored = stored_below(storage, seen, wanted).await?;
    if !can_grow(seen, stored) {
        return Ok(());
    }
    // It may have grown meanwhile.
    let now = load_descriptor(&storage.store, name, &Trace::default()).await?;
    if now.current.id != seen.current.id || !can_grow(&now, stored) {
        return Ok(());
    }
    storage.logs.note_loss(name);
    let (path, last) = (names::descriptor(name), stored - 1);
    Err(Code::Corrupt.error(format!(
        "{path} has gone back to before partition {last}, of which objects are left; run `rootline recover`"
    )))
}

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

/// How many the tree needs to have each that has a folder, a record of its end, or a piece in a log.
pub async fn stored_partitions(tree: &Tree) -> Result<u16> {
    let with_objects = stored_below(&tree.storage, &tree.descriptor(), limits::PARTITIONS).await?;
    let in_logs = tree.storage.logs.starts_of_written_epochs(tree.id).await?;
    Ok(in_logs.into_keys().map(|number| number + 1).fold(with_objects, u16::max))
}

async fn stored_below(storage: &Storage, descriptor: &Descriptor, most: u16) -> Result<u16> {
    let (store, tree, known) = (&storage.store, descriptor.current.id, descriptor.current.partitions);
    let numbers = known..most.min(known + descriptor.banks.unused());
    let unknown = numbers.map(|number| PartitionKey { tree, number }).collect_vec();
    let (folder, mut found) = (names::tree_folder(tree), store.list(&names::log_ends(tree)).await?);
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
