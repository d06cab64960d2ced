//! One of several stores may go back to before some prunings, while the descriptor in another names the last pruned copy. One
//! of its **originals** is then all that has the kept nodes. So none is collected, and a recovery makes that the tree again.

use futures::future::try_join_all;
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

/// If the tree's pruned copy lacks objects: all that it was pruned from and whose collection has not begun, latest first.
#[boxed]
pub async fn needed_originals(storage: &Storage, descriptor: &Descriptor) -> Result<Vec<Incarnation>> {
    let Descriptor { state, current, retired, life, .. } = descriptor;
    let mut originals = Vec::new();
    if *state != State::Live || storage.witness.stores() == 1 {
        return Ok(originals);
    }
    for pruned in life.pruned.iter().skip(life.inherited_prunings).rev() {
        if let Some(&original) = retired.iter().find(|old| old.id == pruned.replaced)
            && !manifests(storage, original).await?.iter().any(|manifest| manifest.closed)
        {
            originals.push(original);
        }
    }
    let are_needed = !originals.is_empty()
        && (lacks_objects(storage, descriptor, *current, &originals).await?
            || !storage.store.lists(&names::findings(current.id)).await?);
    Ok(if are_needed { originals } else { Vec::new() })
}

/// Says whether an original is needed and whole, and then makes the latest such the tree, unless it is a `dry_run`.
#[boxed]
pub async fn go_back_to_original(tree: &Tree, dry_run: bool) -> Result<bool> {
    if tree.life().pruned.is_empty() {
        return Ok(false);
    }
    let found: Descriptor =
        tree.storage.store.load(&names::descriptor(&tree.name), &Trace::default()).await?;
    let Some(original) = latest_whole_original(&tree.storage, &found).await? else { return Ok(false) };
    let undo = |descriptor: &mut Descriptor| {
        let pruned = &mut descriptor.life.pruned;
        let first = pruned.iter().rposition(|pruned| pruned.replaced == original.id);
        let first = first.filter(|_| descriptor.retired.contains(&original));
        let last = first.and_then(|first| pruned.split_off(first).pop());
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

async fn latest_whole_original(storage: &Storage, descriptor: &Descriptor) -> Result<Option<Incarnation>> {
    let originals = needed_originals(storage, descriptor).await?;
    let all = [&originals[..], &[descriptor.current]].concat();
    for original in originals {
        if !lacks_objects(storage, descriptor, original, &all).await? {
            return Ok(Some(original));
        }
    }
    Ok(None)
}

fn keys(Incarnation { id, partitions }: Incarnation) -> impl Iterator<Item = PartitionKey> {
    (0..partitions).map(move |number| PartitionKey { tree: id, number })
}

async fn manifests(storage: &Storage, of: Incarnation) -> Result<Vec<Manifest>> {
    let load =
        |key: PartitionKey| async move { storage.store.load(&key.manifest(), &Trace::default()).await };
    try_join_all(keys(of).map(load)).await
}

/// Whether an original or the copy does. All have merged the same slots, so the `others` show a manifest that has gone back.
async fn lacks_objects(
    storage: &Storage,
    descriptor: &Descriptor,
    one: Incarnation,
    others: &[Incarnation],
) -> Result<bool> {
    let own = manifests(storage, one).await?;
    let mut is_behind =
        keys(descriptor.current).zip(&own).any(|(key, own)| own.floor == 0 && descriptor.is_written(key));
    for &other in others {
        let other = manifests(storage, other).await?;
        is_behind |= own.iter().zip(other).any(|(own, other)| own.floor < other.floor);
    }
    Ok(is_behind || try_join_all(keys(one).map(|key| lacks_files(storage, key))).await?.contains(&true))
}
