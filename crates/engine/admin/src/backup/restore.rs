//! Turns a backup into a tree. It deletes nothing, and may run beside a live cluster, a backup or another restore.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectStore;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use tokio::time::{Instant, sleep_until};

use super::claim::{
    claim_an_incarnation, confirm_claim, free_name, least_version, name_is_taken, unfinished,
};
use super::copier::{Copier, Destination, Origin};
use super::files::PARTITIONS_IN_FLIGHT;
use super::image::{Image, PartitionImage};
use super::unfinished::load_unless_lost;
use super::{Copied, MOST_SNAPSHOTS, files, no_backup, outrun, storages};
use crate::base::fault::Fault;
use crate::base::{Environment, Peers, Trace};
use crate::catalog::lifecycle::finish_drop;
use crate::catalog::{Tree, has_streams_to_end, note_name, unknown_tree};
use crate::format::descriptor::{Descriptor, Incarnation, State};
use crate::format::life::Appends;
use crate::format::manifest::Manifest;
use crate::format::names::{self, PartitionKey};
use crate::format::old::log_end::LogEnd;
use crate::format::watermark::Watermark;
use crate::jobs::nudge_from_outside;
use crate::lsm::{Storage, View};

#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// Takes the last snapshot from before the tree's pruning with this number, which counts from 1.
    pub before_pruning: Option<usize>,
    /// Succeeds also if the name has a restored copy of this very snapshot, which has not changed since.
    pub may_be_done: bool,
}

#[boxed]
pub async fn restore(environment: Environment, backups: Arc<dyn ObjectStore>, name: &str) -> Result<Copied> {
    restore_after(&environment, backups, name, RestoreOptions::default(), || ready(Ok(()))).await
}

/// Awaits `prepare` once a snapshot's files are in place, and before the tree appears.
pub async fn restore_after<F: Future<Output = Result<()>>>(
    environment: &Environment,
    backups: Arc<dyn ObjectStore>,
    name: &str,
    options: RestoreOptions,
    prepare: impl Fn() -> F,
) -> Result<Copied> {
    let [target, backup] = storages(environment, backups, name)?;
    let (mut version, mut image) = load(&backup, name, options).await?;
    let stored: Descriptor = target.store.load(&names::descriptor(name), &Trace::default()).await?;
    let published = unfinished(&target, &stored).await?;
    if published.is_some() {
        finish(&Tree::new(target.clone(), name, &stored), &*environment.peers).await?;
    }
    if published == Some(image.record(0))
        || options.may_be_done && is_unchanged_copy(&target, name, &stored, &image).await?
    {
        prepare().await?;
        return Ok(Copied { nodes: image.nodes, unix_ms: image.unix_ms, ..Copied::default() });
    }
    finish_drop(&target, name, &stored).await?;
    let vacated = (free_name(&target, name).await?.current, Instant::now());
    let mut restore =
        Restore { target, backup, vacated, archived_to: BTreeMap::new(), copied: Copied::default() };
    for _ in 0..MOST_SNAPSHOTS {
        let (tried, outcome) = (version, restore.put_back(name, image, &prepare).await);
        match outcome {
            Ok(tree) => return finish(&tree, &*environment.peers).await.map(|()| restore.copied),
            // A later backup deletes the files that it does not need.
            Err(error) if error.code == Code::Corrupt => {
                (version, image) = load(&restore.backup, name, options).await?;
                if version == tried {
                    return Err(error);
                }
            }
            Err(error) => return Err(error),
        }
    }
    Err(outrun())
}

/// The snapshot to be restored, after the version of the backup's record.
async fn load(backup: &Storage, name: &str, options: RestoreOptions) -> Result<(u64, Image)> {
    let (version, last) = load_unless_lost(backup, name).await?;
    let last = last.ok_or_else(|| no_backup(name))?;
    let Some(number) = options.before_pruning else { return Ok((version, last)) };
    let too_late = || Code::BadRequest.error(format!("{name} was not backed up there before that pruning"));
    Ok((version, last.before_pruning(number).ok_or_else(too_late)?))
}

async fn is_unchanged_copy(
    target: &Arc<Storage>,
    name: &str,
    stored: &Descriptor,
    image: &Image,
) -> Result<bool> {
    let ends = image.partitions.iter().map(PartitionImage::end).collect_vec();
    let is_copy = stored.state == State::Live
        && stored.restores.split_last() == Some((&ends, &image.descriptor.restores))
        && stored.life.pruned.len() == image.descriptor.life.pruned.len();
    if !is_copy {
        return Ok(false);
    }
    let found = snapshot(&Tree::new(target.clone(), name, stored)).await?;
    Ok(found.has_appends_of(image) && found.nodes == image.nodes)
}

/// Of a tree that is in the way of a restore.
pub async fn snapshot(tree: &Tree) -> Result<Image> {
    let taken = match Image::take(tree).await {
        Err(Fault::Missing(_)) => None,
        taken => taken?,
    };
    let mut image =
        taken.ok_or_else(|| Error::unavailable(format!("{} is changing; restore again", tree.name)))?;
    for part in &mut image.partitions {
        part.fences = files::fences(&tree.storage, part).await?;
    }
    Ok(image)
}

/// The note ends the claim. Until then, the next restore does this again.
async fn finish(tree: &Tree, peers: &dyn Peers) -> Result<()> {
    if let Err(error) = nudge_from_outside(tree, peers).await {
        tracing::warn!(%error, "no compact node could be told; they build the levels at the first append");
    }
    note_name(&tree.storage, &tree.name, tree.id).await
}

struct Restore {
    target: Arc<Storage>,
    backup: Arc<Storage>,
    /// The name's last incarnation, and when it was seen dropped.
    vacated: (Incarnation, Instant),
    /// The slot of each partition of the target below which it has the archived runs.
    archived_to: BTreeMap<PartitionKey, u64>,
    copied: Copied,
}

impl Restore {
    async fn put_back<F: Future<Output = Result<()>>>(
        &mut self,
        name: &str,
        mut image: Image,
        prepare: impl Fn() -> F,
    ) -> Result<Arc<Tree>> {
        for part in image.partitions.iter_mut().filter(|_| !image.lists_fences) {
            part.fences = files::fences(&self.backup, part).await?;
        }
        let mut descriptor = image.descriptor.clone();
        // Format 8 saved this, although more appends could follow.
        if descriptor.life.appends == Appends::Closing {
            descriptor.life.appends = Appends::Open;
        }
        descriptor.restore_as(claim_an_incarnation(&self.target, name, &image).await?);
        let written = image.partitions.iter().filter(|part| part.end() > 0 && part.manifest.version > 0);
        descriptor.note_written(&written.map(|part| part.key.number).collect());
        descriptor.restores.push(image.partitions.iter().map(PartitionImage::end).collect());
        let tree = Tree::new(self.target.clone(), name, &descriptor);

        let from = Origin { storage: self.backup.clone(), displaced: image.displaced.clone() };
        let copier = Copier::new(from, (Destination::Tree(self.target.clone()), tree.id), Vec::new());
        let outcome = self.copy(&copier, &image, &tree).await;
        let Copied { files, bytes, .. } = copier.copied();
        let (files, bytes) = (self.copied.files + files, self.copied.bytes + bytes);
        self.copied =
            Copied { nodes: image.nodes, unix_ms: image.unix_ms, files, bytes, ..Copied::default() };
        outcome?;
        // The name may have been taken during the copy.
        let found: Descriptor = self.target.store.load(&names::descriptor(name), &Trace::default()).await?;
        if found.state != State::Absent && found.current.id != tree.id {
            return Err(name_is_taken(name));
        }
        prepare().await?;
        self.publish(name, &image, &descriptor).await?;
        Ok(tree)
    }

    async fn copy(&mut self, copier: &Arc<Copier>, image: &Image, tree: &Tree) -> Result<()> {
        for part in &image.partitions {
            let slot = self.archived_to.entry(tree.key(part.key.number)).or_default();
            copier.copy_archive((part.key, &part.manifest), slot).await?;
        }
        copier.copy(files::recent(&self.backup, &image.partitions).await?).await?;
        let target = &self.target;
        let write_manifest = async |part: &PartitionImage| {
            copier.copy_fences(part.key, &part.merged_fences()).await?;
            // An older one is of the snapshot that had the claim before.
            let create = |manifest: &mut Manifest| {
                if manifest.version <= part.manifest.version && !manifest.closed {
                    manifest.clone_from(&part.manifest);
                }
                Ok(())
            };
            target.store.swap(&tree.key(part.key.number).manifest(), create).await.map(drop)
        };
        let writes = image.partitions.iter().map(write_manifest).collect_vec();
        stream::iter(writes).buffered(PARTITIONS_IN_FLIGHT).try_collect::<()>().await?;
        // A log may end in the closing fence of a drop that was lost, which only the descriptor will show.
        let prove = async |number| tree.partition(number).prove_even_if_closed(&Trace::default()).await;
        let views = try_join_all((0..tree.partition_count()).map(prove).collect_vec()).await?;
        if views.iter().any(|view| view.manifest.closed) {
            return Err(unknown_tree(&tree.name));
        }
        let parts = image.partitions.iter().zip(&views);
        let writes = parts.map(|(part, view)| write_second_records(target, part, view)).collect_vec();
        stream::iter(writes).buffered(PARTITIONS_IN_FLIGHT).try_collect::<()>().await?;
        copier.copy_findings(tree, super::generations::folder(tree.salt, image.generation)).await?;
        // A pruned tree has none.
        if image.prunings() == 0 {
            copier.copy_names((tree.salt, tree.id)).await?;
        }
        Ok(())
    }

    /// Another restore may have done so, and its tree may have been dropped again.
    async fn publish(&mut self, name: &str, image: &Image, descriptor: &Descriptor) -> Result<()> {
        let (target, path, id) = (&self.target, names::descriptor(name), descriptor.current.id);
        loop {
            let found: Descriptor = target.store.load(&path, &Trace::default()).await?;
            if found.state != State::Absent {
                let is_ours = found.state == State::Live && found.current.id == id;
                return is_ours.then_some(()).ok_or_else(|| name_is_taken(name));
            }
            let least = least_version(target, name).await?;
            let confirmed = confirm_claim(target, &found, image, id).await;
            if confirmed.is_err() && found != target.store.load(&path, &Trace::default()).await? {
                continue;
            }
            // guard restores-need-a-new-incarnation: drop
            confirmed?;
            if found.current != self.vacated.0 {
                self.vacated = (found.current, Instant::now());
            }
            // Nodes answer from a dropped incarnation for a while, and its lost ids may be given out again.
            if found.version.max(least) > 0 || id != image.descriptor.current.id {
                sleep_until(self.vacated.1 + target.settings.descriptor_lifetime).await;
            }
            let mut restored = descriptor.clone();
            if has_streams_to_end(name, &restored) {
                // guard restores-end-streams: drop
                restored.end_streams(target.runtime.random(), &found.banks);
            } else if restored.life.appends == Appends::Closed {
                // It gives out no ids, but the name's next tree goes on after its banks.
                restored.banks.pass_over(&found.banks, 0);
            }
            let replace = |stored: &mut Descriptor| {
                if *stored == found {
                    let retired = std::mem::take(&mut stored.retired);
                    *stored = Descriptor { version: stored.version.max(least), retired, ..restored.clone() };
                }
                Ok(())
            };
            target.store.swap(&path, replace).await?;
        }
    }
}

/// They show the loss of the manifest or of the log's last slots, also in a tree that is only ever read.
async fn write_second_records(target: &Storage, part: &PartitionImage, view: &View) -> Result<()> {
    let end = |stored: &mut LogEnd| {
        if stored.end < view.end() {
            (stored.end, stored.epoch) = (view.end(), view.epoch());
        }
        Ok(())
    };
    let mark = |stored: &mut Watermark| {
        if part.manifest.floor > 0 {
            stored.least = stored.least.max(part.manifest.version);
        }
        Ok(())
    };
    let (store, log_end, watermark) = (&target.store, view.key.log_end(), view.key.watermark());
    try_join(store.swap(&log_end, end), store.swap(&watermark, mark)).await.map(drop)
}
