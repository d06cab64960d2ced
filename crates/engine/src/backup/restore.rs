//! Turns a backup into a tree. It deletes and replaces nothing, and may run beside a live cluster or another restore.

use std::sync::Arc;

use object_store::ObjectStore;
use rootline_protocol::{Code, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::files::{self, Copier, Side};
use super::image::Image;
use super::{Copied, storages};
use crate::base::id::mix;
use crate::base::{Environment, Trace};
use crate::catalog::Tree;
use crate::format::backup::RestoreClaim;
use crate::format::descriptor::{Descriptor, State};
use crate::format::manifest::Manifest;
use crate::format::names;
use crate::format::record::Record;
use crate::format::rows::Term;
use crate::format::stream_name::StreamName;
use crate::jobs::nudge_from_outside;
use crate::lsm::Storage;

pub async fn restore(environment: Environment, backups: Arc<dyn ObjectStore>, name: &str) -> Result<Copied> {
    let ([target, backup], trace) = (storages(&environment, backups, name)?, &Trace::default());
    let absent = || Code::UnknownTree.error(format!("there is no finished backup of {name} there"));
    let image = Image::load(&backup).await?.1.ok_or_else(absent)?;
    let path = names::descriptor(name);
    let stored: Descriptor = target.store.load(&path, trace).await?;
    if stored.state != State::Absent {
        return Err(name_is_taken(name));
    }
    // Nodes may remember later appends of an incarnation that this store has held, and its fences are there for good.
    // Each attempt comes to the same new one, and so keeps what the last has copied.
    let mut descriptor = image.descriptor.clone();
    while was_used(&target, &stored, &image, descriptor.current.id).await?
        || !claim(&target, &image, descriptor.current.id).await?
    {
        descriptor.current.id = mix(!descriptor.current.id);
    }
    let tree = Tree::new(target.clone(), name, &descriptor);

    let copier = Copier::new(backup.clone(), (Side::Tree(target.clone()), tree.id), Vec::new());
    for part in &image.partitions {
        copier.copy_archive((part.key, &part.manifest), &mut 0).await?;
        copier.copy_fences(part).await?;
    }
    copier.copy(files::recent(&backup, &image.partitions).await?).await?;
    for part in &image.partitions {
        let create = |manifest: &mut Manifest| {
            if manifest.version == 0 {
                manifest.clone_from(&part.manifest);
            }
            Ok(())
        };
        target.store.swap(&tree.key(part.key.number).manifest(), create).await?;
    }

    restore_stream_names(&backup, &tree).await?;

    publish(&target, name, &image, &descriptor).await?;
    // Otherwise they build the levels at the first append, or when a node starts.
    let _were_told = nudge_from_outside(&tree, &*environment.peers).await;
    Ok(Copied { nodes: image.nodes, unix_ms: image.unix_ms, ..copier.copied() })
}

/// Whether the incarnation is this snapshot's. One that holds what another has left is not claimed.
async fn claim(target: &Storage, image: &Image, id: u64) -> Result<bool> {
    let (folder, snapshot) = (names::tree_folder(id), Some(xxh3_64(&image.record(0).encode())));
    let is_empty = target.store.list_page(&folder, &folder, 1).await?.is_empty();
    let take = |claim: &mut RestoreClaim| {
        claim.snapshot = claim.snapshot.or(snapshot.filter(|_| is_empty));
        Ok(())
    };
    Ok(target.store.swap(&names::restore_claim(id), take).await?.snapshot == snapshot)
}

/// Whether the incarnation has been a tree that has changed, or was dropped.
async fn was_used(target: &Storage, stored: &Descriptor, image: &Image, id: u64) -> Result<bool> {
    for part in image.partitions.iter().map(|part| part.under(id)) {
        let manifest: Manifest = target.store.load(&part.key.manifest(), &Trace::default()).await?;
        let restored = Manifest { version: part.manifest.version + 1, ..Manifest::clone(&part.manifest) };
        let last = part.end().checked_sub(1).map_or(part.key.log(), |last| part.key.slot(last).path());
        if manifest.version > 0 && manifest != restored
            || !target.store.list_page(&part.key.log(), &last, 1).await?.is_empty()
        {
            return Ok(true);
        }
    }
    Ok(stored.retired.iter().any(|old| old.id == id))
}

/// Another restore of the same snapshot may have done so, and its tree may have been dropped again.
async fn publish(target: &Storage, name: &str, image: &Image, descriptor: &Descriptor) -> Result<()> {
    let (path, id) = (names::descriptor(name), descriptor.current.id);
    loop {
        let found: Descriptor = target.store.load(&path, &Trace::default()).await?;
        if found.state != State::Absent {
            let is_ours = found.state == State::Live && found.current.id == id;
            return is_ours.then_some(()).ok_or_else(|| name_is_taken(name));
        } else if was_used(target, &found, image, id).await? {
            return Err(Error::unavailable(format!(
                "{name} was restored and dropped meanwhile; restore again"
            )));
        }
        let replace = |stored: &mut Descriptor| {
            if *stored == found {
                let retired = std::mem::take(&mut stored.retired);
                *stored = Descriptor { version: stored.version, retired, ..descriptor.clone() };
            }
            Ok(())
        };
        target.store.swap(&path, replace).await?;
    }
}

/// Leaves out those whose streams were opened after the snapshot, so that these names can be used again.
async fn restore_stream_names(backup: &Storage, tree: &Tree) -> Result<()> {
    let trace = &Trace::default();
    tree.prove_all(trace).await?;
    let was_opened = async |name: StreamName| {
        let Some((first_id, number)) = name.first_id.and_then(|id| Some((id, tree.known_partition_of(id)?)))
        else {
            return Ok(false);
        };
        let opening = Term::STREAM.row(first_id);
        Ok(!tree.partition(number).rows(&(opening..=opening), 1, trace).await?.is_empty())
    };
    files::copy_names((backup, tree.salt), (&Side::Tree(tree.storage.clone()), tree.id), was_opened).await
}

fn name_is_taken(name: &str) -> Error {
    Code::Conflict
        .error(format!("this store has a tree named {name}; drop it, or restore into another prefix"))
}
