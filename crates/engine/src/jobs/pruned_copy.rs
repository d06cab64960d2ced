//! One of several stores may go back to before a pruning, while the descriptor in another names the pruned copy. The original
//! is then all that has the kept nodes. So it is not collected, and a recovery makes it the tree again.

use futures::future::try_join_all;
use itertools::izip;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};

use super::collect::lacks_files;
use crate::base::Trace;
use crate::catalog::{Tree, note_name};
use crate::format::descriptor::{Descriptor, Incarnation, State};
use crate::format::life::{Pruning, Step};
use crate::format::manifest::Manifest;
use crate::format::names::{self, PartitionKey};
use crate::lsm::Storage;

/// The incarnation that the tree was last pruned from, if its collection has not begun and the copy lacks objects.
#[boxed]
pub async fn needed_original(storage: &Storage, descriptor: &Descriptor) -> Result<Option<Incarnation>> {
    let Descriptor { state, current, retired, life, .. } = descriptor;
    if *state != State::Live || storage.witness.stores() == 1 {
        return Ok(None);
    }
    let last = life.pruned.iter().skip(life.inherited_prunings).next_back();
    let Some(&original) = last.and_then(|last| retired.iter().find(|old| old.id == last.replaced)) else {
        return Ok(None);
    };
    if manifests(storage, original).await?.iter().any(|manifest| manifest.closed) {
        return Ok(None);
    }
    let is_needed = lacks_objects(storage, descriptor, *current, original).await?
        || !storage.store.lists(&names::findings(current.id)).await?;
    Ok(is_needed.then_some(original))
}

/// Says whether the original is needed and whole, and then makes it the tree, unless it is a `dry_run`.
#[boxed]
pub async fn go_back_to_original(tree: &Tree, dry_run: bool) -> Result<bool> {
    if tree.life().pruned.is_empty() {
        return Ok(false);
    }
    let found: Descriptor =
        tree.storage.store.load(&names::descriptor(&tree.name), &Trace::default()).await?;
    let Some(original) = needed_original(&tree.storage, &found).await? else { return Ok(false) };
    if lacks_objects(&tree.storage, &found, original, found.current).await? {
        return Ok(false);
    }
    let undo = |descriptor: &mut Descriptor| {
        let last = descriptor.life.pruned.pop().filter(|_| descriptor.retired.contains(&original));
        let keep = last.ok_or_else(|| Error::unavailable("the tree has changed; run this again"))?.keep;
        let message = "the store has lost a part of the pruned copy; ask for the pruning again".to_owned();
        let step = Step::Failed { is_damage: false, message };
        descriptor.set_pruning(Some(Pruning { keep, is_dry_run: false, step }));
        descriptor.retired.retain(|old| old.id != original.id);
        descriptor.retired.push(descriptor.current);
        let written = keys(descriptor.current)
            .filter(|&key| descriptor.is_written(key))
            .map(|key| key.number)
            .collect();
        descriptor.current.id = original.id;
        descriptor.note_written(&written);
        Ok(())
    };
    if !dry_run {
        tree.change(undo).await?;
        note_name(&tree.storage, &tree.name, original.id).await?;
    }
    Ok(true)
}

fn keys(Incarnation { id, partitions }: Incarnation) -> impl Iterator<Item = PartitionKey> {
    (0..partitions).map(move |number| PartitionKey { tree: id, number })
}

async fn manifests(storage: &Storage, of: Incarnation) -> Result<Vec<Manifest>> {
    let load =
        |key: PartitionKey| async move { storage.store.load(&key.manifest(), &Trace::default()).await };
    try_join_all(keys(of).map(load)).await
}

/// Whether the original or the copy does. Both have merged the same slots, so the `other` shows a manifest that has gone back.
async fn lacks_objects(
    storage: &Storage,
    descriptor: &Descriptor,
    one: Incarnation,
    other: Incarnation,
) -> Result<bool> {
    let (own, others) = (manifests(storage, one).await?, manifests(storage, other).await?);
    let is_behind = izip!(keys(descriptor.current), own, others)
        .any(|(key, own, other)| own.floor < other.floor.max(descriptor.is_written(key).into()));
    Ok(is_behind || try_join_all(keys(one).map(|key| lacks_files(storage, key))).await?.contains(&true))
}
