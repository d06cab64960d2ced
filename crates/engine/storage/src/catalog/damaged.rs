//! Drops a tree whose descriptor is damaged or lost. The name's second record stands in for it.

use rootline_protocol::{Code, Result};
use tokio::time::sleep;

use super::unknown_tree;
use super::used_names::{load_descriptor, noted_incarnation};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::base::id::BANKS;
use crate::format::descriptor::{Descriptor, State};
use crate::format::names::{self, PartitionKey};
use crate::format::record::Record;
use crate::lsm::Storage;
use crate::store::{Examined, Store};

/// Stands for the incarnation if the second record lacks it too.
const UNKNOWN: u64 = 0;

/// The incarnation that a drop has to name, if the descriptor is damaged.
pub async fn incarnation_if_damaged(store: &Store, name: &str) -> Result<Option<u64>> {
    Ok(examine(store, name).await?.map(|(_, id)| id))
}

async fn examine(store: &Store, name: &str) -> Result<Option<(Examined<Descriptor>, u64)>> {
    let found = store.examine(&names::descriptor(name), |bytes| Descriptor::decode(&bytes)).await?;
    let is_unusable = match found.content {
        Err(Fault::Missing(_)) => match load_descriptor(store, name, &Trace::default()).await {
            Err(error) if error.code == Code::Corrupt => true,
            loaded => loaded.map(|_| false)?,
        },
        _ => matches!(found.content, Err(Fault::Damaged(_))),
    };
    if !is_unusable {
        return Ok(None);
    }
    Ok(Some((found, noted_incarnation(store, name).await?.unwrap_or(UNKNOWN))))
}

/// Step 1 of a drop. `None` if the descriptor is not damaged, or no longer.
///
/// It can close only the logs that it finds, so no node may remember the tree. None can renew a damaged descriptor, and
/// the first wait outlasts what any has of it. The second does so should only this node have failed to read it.
pub async fn give_up_if_damaged(
    storage: &Storage,
    name: &str,
    only: Option<u64>,
) -> Result<Option<Descriptor>> {
    let (store, lifetime) = (&storage.store, storage.settings.descriptor_lifetime);
    let Some(first) = incarnation_if_damaged(store, name).await? else { return Ok(None) };
    if only.is_some_and(|only| only != first) {
        return Err(unknown_tree(name));
    }
    sleep(lifetime).await;
    let Some((found, id)) = examine(store, name).await?.filter(|&(_, id)| id == first) else {
        return Ok(None);
    };
    // Versions rise more slowly than the clock, so this one is above any that a node has seen.
    let mut given_up = Descriptor { version: storage.runtime.unix_ms(), ..Descriptor::default() };
    given_up.banks.first = storage.runtime.random() as u16 % BANKS;
    if id != UNKNOWN {
        (given_up.state, given_up.current.id) = (State::Dropping, id);
        given_up.grow_to(stored_partitions(storage, id).await?);
    }
    let has_replaced = store.replace(&names::descriptor(name), found, given_up.encode()).await?;
    sleep(lifetime).await;
    Ok(has_replaced.then_some(given_up))
}

/// Enough to cover each that has an object. It lists one object of each.
async fn stored_partitions(storage: &Storage, tree: u64) -> Result<u16> {
    let folder = names::tree_folder(tree);
    let (mut after, mut count) = (folder.clone(), 1);
    while let Some(object) = storage.store.list_page(&folder, &after, 1).await?.pop()
        && let Some(Ok(number)) = object.location.parts().nth(2).map(|part| part.as_ref().parse::<u16>())
    {
        count = count.max(number.saturating_add(1));
        // This sorts after all that a partition has.
        after = PartitionKey { tree, number }.folder().path().join("z").max(object.location);
    }
    Ok(count)
}
