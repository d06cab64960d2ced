//! Tells a partition's orphans from its live files.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectMeta;
use rootline_protocol::Result;
use rustc_hash::FxHashSet;
use tokio::time::sleep;

use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::format::archive::Target;
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileKey, FileName};
use crate::jobs::{collect, list_for_orphans};
use crate::lsm::Partition;

const CHECKS_IN_FLIGHT: usize = 32;

pub async fn search(partition: Arc<Partition>) -> Result<()> {
    let (storage, trace) = (&partition.storage, Trace::default());
    let before = partition.known().manifest.clone();
    let (listed, searched_to) =
        list_for_orphans::<Manifest>(storage, partition.key.folder(), &before.searched_to).await?;
    partition.reload_manifest(&trace).await?;
    let find = || async { orphans_among(&partition, &listed, &partition.known().manifest).await };
    let orphans = partition.despite_compaction(&trace, find).await?;
    if !orphans.is_empty() {
        sleep(storage.settings.collection_grace).await;
        collect::delete(storage, orphans.iter().map(|file| file.path())).await?;
    }
    if before.may_have_packs && partition.key.number == 0 {
        collect::collect_packs(storage, partition.key.tree).await?;
    }
    if searched_to != before.searched_to || before.may_have_packs {
        let note = |manifest: &mut Manifest| {
            if !manifest.closed {
                manifest.searched_to.clone_from(&searched_to);
                manifest.may_have_packs = false;
            }
            Ok(())
        };
        partition.install_manifest(storage.store.swap(&partition.key.manifest(), note).await?);
    }
    Ok(())
}

pub async fn orphans_among(
    partition: &Partition,
    listed: &[ObjectMeta],
    manifest: &Manifest,
) -> Outcome<Vec<FileKey>> {
    let (files, archive, trace) = (&partition.files(), &manifest.archive, &Trace::default());
    let named: FxHashSet<u64> = manifest.named_files().collect();
    let is_known = |file: &FileKey| {
        manifest.jobs.accounts_for(file.name)
            || match file.name {
                FileName::Slot(number) => number >= manifest.floor && !manifest.closed,
                FileName::Data(name) => named.contains(&name),
            }
    };
    let listed =
        listed.iter().filter_map(|object| Some((files.folder.file_at(&object.location)?, object.size)));
    let unknown = listed.filter(|(file, _)| !is_known(file)).collect_vec();

    let job = |(file, _): &(FileKey, u64)| match file.name {
        FileName::Data(name) => Some((Target::Job(names::job_of(name)), None)),
        FileName::Slot(_) => None,
    };
    let jobs = archive.pointers.get(files, &unknown.iter().filter_map(job).collect_vec(), trace).await?;
    let kept = |job: u64, count: u32| (0..count as usize).map(move |number| names::data_file(job, number));
    let archived = jobs.iter().flatten().dedup().filter_map(|pointer| match pointer.target {
        Target::Job(job) => Some(kept(job, pointer.len)),
        _ => None,
    });
    let archived: FxHashSet<u64> = archived.flatten().collect();

    let check = async |(file, bytes): (FileKey, u64)| {
        let is_live = match file.name {
            FileName::Slot(_) => collect::is_fence(&files.storage, file, bytes).await?,
            FileName::Data(name) if archived.contains(&name) => true,
            FileName::Data(name) => match files.label(name).await? {
                Some(label) => {
                    archive.pointers.holds(files, name, &label).await?
                        || archive.rows.holds(files, name, &label).await?
                        || manifest.kinds.holds(files, name, &label).await?
                }
                None => false,
            },
        };
        Outcome::Ok((!is_live).then_some(file))
    };
    let checks = stream::iter(unknown.into_iter().map(check).collect_vec()).buffered(CHECKS_IN_FLIGHT);
    Ok(checks.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}
