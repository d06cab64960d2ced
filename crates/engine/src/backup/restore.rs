//! Turns a backup into a tree. It deletes nothing, and may run beside a live cluster.

use std::sync::Arc;

use object_store::ObjectStore;
use rootline_protocol::{Code, Error, Result};

use super::files::{self, Copier};
use super::snapshot::{Cut, Snapshot};
use super::{Copied, storages};
use crate::base::{Environment, Trace};
use crate::catalog::Tree;
use crate::format::descriptor::{Descriptor, State};
use crate::format::manifest::Manifest;
use crate::format::names;
use crate::format::record::Record;
use crate::format::rows::Term;
use crate::format::stream_name::StreamName;
use crate::jobs::nudge_from_outside;
use crate::lsm::Storage;

/// The store must never have served this tree: its nodes might remember appends that the backup lacks.
pub async fn restore(environment: Environment, backups: Arc<dyn ObjectStore>, name: &str) -> Result<Copied> {
    let ([target, backup], trace) = (storages(&environment, backups, name)?, &Trace::default());
    let absent = || Code::UnknownTree.error(format!("there is no finished backup of {name} there"));
    let snapshot = Snapshot::load(&backup).await?.1.ok_or_else(absent)?;
    let path = names::descriptor(name);
    if target.store.load::<Descriptor>(&path, trace).await?.state != State::Absent {
        return Err(name_is_taken(name));
    }
    for cut in &snapshot.partitions {
        if has_another_state(&target, cut, &restored(cut, &snapshot)).await? {
            return Err(Code::Conflict.error(format!(
                "this store has held {name} before, and its nodes may remember that; restore into another prefix"
            )));
        }
    }

    let copier = Copier::new(backup.clone(), target.clone(), Vec::new());
    for cut in &snapshot.partitions {
        copier.copy_archive((cut.key, &cut.manifest), &mut 0).await?;
    }
    copier.copy(files::recent(&backup, &snapshot.partitions).await?).await?;
    for cut in &snapshot.partitions {
        let create = |manifest: &mut Manifest| {
            if manifest.version == 0 {
                *manifest = restored(cut, &snapshot);
            }
            Ok(())
        };
        target.store.swap(&cut.key.manifest(), create).await?;
    }
    let tree = Tree::new(target.clone(), name, &snapshot.descriptor);
    restore_stream_names(&backup, &tree).await?;

    let publish = |stored: &mut Descriptor| {
        if stored.state == State::Absent && !stored.retired.iter().any(|old| old.id == tree.id) {
            let retired = std::mem::take(&mut stored.retired);
            *stored = Descriptor { version: stored.version, retired, ..snapshot.descriptor.clone() };
        }
        (stored.current.id == tree.id).then_some(()).ok_or_else(|| name_is_taken(name))
    };
    target.store.swap(&path, publish).await?;
    // Otherwise they build the levels at the first append, or when a node starts.
    let _were_told = nudge_from_outside(&tree, &*environment.peers).await;
    Ok(Copied { nodes: snapshot.nodes, unix_ms: snapshot.unix_ms, ..copier.copied() })
}

/// Its jobs are numbered from the snapshot's time, so its new files have other names than the original's.
fn restored(cut: &Cut, snapshot: &Snapshot) -> Manifest {
    let mut manifest = Manifest::clone(&cut.manifest);
    manifest.jobs.next = manifest.jobs.next.max(snapshot.unix_ms);
    manifest
}

/// Than this same restore leaves if it is cut short.
async fn has_another_state(target: &Storage, cut: &Cut, restored: &Manifest) -> Result<bool> {
    let stored: Manifest = target.store.load(&cut.key.manifest(), &Trace::default()).await?;
    let last = cut.end().checked_sub(1).map_or(cut.key.log(), |last| cut.key.slot(last).path());
    let has_later_slots = !target.store.list_page(&cut.key.log(), &last, 1).await?.is_empty();
    Ok(has_later_slots
        || stored.version > 0 && stored != Manifest { version: restored.version + 1, ..restored.clone() })
}

/// Leaves out those whose streams were opened after the snapshot, so that these names can be used again.
async fn restore_stream_names(backup: &Storage, tree: &Tree) -> Result<()> {
    let trace = &Trace::default();
    tree.prove_all(trace).await?;
    let restore = async |path| {
        let name: StreamName = backup.store.load(&path, trace).await?;
        if let Some(first_id) = name.first_id
            && let Some(number) = tree.known_partition_of(first_id)
            && let opening = Term::STREAM.row(first_id)
            && !tree.partition(number).rows(&(opening..=opening), 1, trace).await?.is_empty()
        {
            tree.storage.store.upload(&path, name.encode()).await?;
        }
        Ok(())
    };
    files::for_each_name(backup, tree.id, restore).await
}

fn name_is_taken(name: &str) -> Error {
    Code::Conflict.error(format!("this store has a tree named {name}; restore into another prefix"))
}
