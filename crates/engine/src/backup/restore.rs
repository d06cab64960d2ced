//! Turns a backup into a tree. It deletes nothing, and may run beside a live cluster.

use std::sync::Arc;

use object_store::ObjectStore;
use rootline_protocol::{Code, Error, Result};

use super::files::{self, Copier};
use super::image::{Image, PartitionImage};
use super::{Copied, storages};
use crate::base::id::mix;
use crate::base::{Environment, Trace};
use crate::catalog::Tree;
use crate::format::descriptor::{Descriptor, State};
use crate::format::manifest::Manifest;
use crate::format::names;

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
    while was_used(&target, &stored, &image, descriptor.current.id).await? {
        descriptor.current.id = mix(!descriptor.current.id);
    }
    let tree = Tree::new(target.clone(), name, &descriptor);

    let copier = Copier::new(backup.clone(), (target.clone(), tree.id), Vec::new());
    for part in &image.partitions {
        copier.copy_archive((part.key, &part.manifest), &mut 0).await?;
        copier.copy_fences(part).await?;
    }
    copier.copy(files::recent(&backup, &image.partitions).await?).await?;
    for part in &image.partitions {
        let create = |manifest: &mut Manifest| {
            if manifest.version == 0 {
                *manifest = restored(part, &image);
            }
            Ok(())
        };
        target.store.swap(&tree.key(part.key.number).manifest(), create).await?;
    }

    restore_stream_names(&backup, &tree).await?;

    let publish = |stored: &mut Descriptor| {
        if stored.state == State::Absent && !stored.retired.iter().any(|old| old.id == tree.id) {
            let retired = std::mem::take(&mut stored.retired);
            *stored = Descriptor { version: stored.version, retired, ..descriptor.clone() };
        }
        (stored.current.id == tree.id).then_some(()).ok_or_else(|| name_is_taken(name))
    };
    target.store.swap(&path, publish).await?;
    // Otherwise they build the levels at the first append, or when a node starts.
    let _were_told = nudge_from_outside(&tree, &*environment.peers).await;
    Ok(Copied { nodes: image.nodes, unix_ms: image.unix_ms, ..copier.copied() })
}

/// Its jobs are numbered from the snapshot's time, so its new files have other names than the original's.
fn restored(part: &PartitionImage, image: &Image) -> Manifest {
    let mut manifest = Manifest::clone(&part.manifest);
    manifest.jobs.next = manifest.jobs.next.max(image.unix_ms);
    manifest
}

/// Whether the store has anything else of this incarnation than this same restore leaves if it is cut short.
async fn was_used(target: &Storage, stored: &Descriptor, image: &Image, id: u64) -> Result<bool> {
    for part in image.partitions.iter().map(|part| part.under(id)) {
        let manifest: Manifest = target.store.load(&part.key.manifest(), &Trace::default()).await?;
        let (last, restored) = (part.end().checked_sub(1), restored(&part, image));
        let last = last.map_or(part.key.log(), |last| part.key.slot(last).path());
        if manifest.version > 0 && manifest != (Manifest { version: restored.version + 1, ..restored })
            || !target.store.list_page(&part.key.log(), &last, 1).await?.is_empty()
        {
            return Ok(true);
        }
    }
    Ok(stored.retired.iter().any(|old| old.id == id))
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
    files::copy_names((backup, tree.salt), (&tree.storage, tree.id), was_opened).await
}

fn name_is_taken(name: &str) -> Error {
    Code::Conflict
        .error(format!("this store has a tree named {name}; drop it, or restore into another prefix"))
}
