//! Lists the files of a snapshot.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectMeta;
use rootline_protocol::Result;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::image::{Elsewhere, PartitionImage};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::archive::Target;
use crate::format::manifest::{Manifest, Run};
use crate::format::names::{FileKey, FileName, PartitionKey};
use crate::format::table::{Row, Table};
use crate::jobs::collect::is_fence;
use crate::lsm::table::{Files, ReadTable};
use crate::lsm::{Partition, Storage, View};

/// Each holds a file in memory, of about 16 MiB.
pub const COPIES_IN_FLIGHT: usize = 32;
pub const PARTITIONS_IN_FLIGHT: usize = 32;
pub const RUNS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub struct Listed {
    pub file: FileKey,
    /// A slot's nonce, or a hash of what the manifest says of a file. It differs if another history wrote it.
    pub print: u64,
    pub elsewhere: Option<Elsewhere>,
}

impl Listed {
    fn data(key: PartitionKey, name: u64, facts: &impl Serialize) -> Listed {
        let print = xxh3_64(&postcard::to_stdvec(facts).expect("plain data"));
        Listed { file: key.data(name), print, elsewhere: None }
    }
}

fn of_run(key: PartitionKey, run: &Run) -> impl Iterator<Item = Listed> {
    run.files.iter().map(move |file| Listed::data(key, file.name, &(run.sum, file)))
}

/// All but the archived runs, in the order in which compaction is likely to collect them.
pub async fn recent(storage: &Arc<Storage>, partitions: &[PartitionImage]) -> Outcome<Vec<Listed>> {
    let mut ranked = Vec::new();
    for PartitionImage { key, manifest, nonces, elsewhere, .. } in partitions {
        let slots = (manifest.floor..).zip(nonces).map(|(number, &print)| Listed {
            file: key.slot(number),
            print,
            elsewhere: elsewhere.get(&number).copied(),
        });
        ranked.extend(slots.map(|slot| (0, slot)));
        let files = &Partition::new(storage.clone(), *key).files();
        let mut data = manifest.runs.iter().flat_map(|run| of_run(*key, run)).collect_vec();
        data.extend(of_table(files, *key, &manifest.archive.pointers).await?);
        data.extend(of_table(files, *key, &manifest.archive.rows).await?);
        data.extend(of_table(files, *key, &manifest.kinds).await?);
        ranked.extend((1..).zip(data.into_iter().sorted_unstable_by_key(|listed| listed.file.name).rev()));
    }
    Ok(ranked.into_iter().sorted_by_key(|(rank, _)| *rank).map(|(_, listed)| listed).collect())
}

/// Those of all runs and tables.
pub async fn data_files(
    storage: &Arc<Storage>,
    key: PartitionKey,
    manifest: Arc<Manifest>,
) -> Outcome<Vec<FileKey>> {
    let (mut all, mut slot) = (recent(storage, &[PartitionImage::merged(key, manifest.clone())]).await?, 0);
    while slot < manifest.archive.end {
        let (more, end) = archived(storage, (key, &manifest), slot, RUNS_AT_ONCE).await?;
        all.extend(more);
        slot = end;
    }
    Ok(all.into_iter().map(|listed| listed.file).collect())
}

async fn of_table<R: Row>(files: &Files, key: PartitionKey, table: &Table<R>) -> Outcome<Vec<Listed>> {
    Ok(table
        .all_segments(files)
        .await?
        .iter()
        .map(|segment| Listed::data(key, segment.name, segment))
        .collect())
}

/// The files and records of the next archived runs from the one with `slot` on, and the slot after them.
pub async fn archived(
    storage: &Arc<Storage>,
    (key, manifest): (PartitionKey, &Arc<Manifest>),
    slot: u64,
    most: usize,
) -> Outcome<(Vec<Listed>, u64)> {
    let (partition, trace) = (Partition::new(storage.clone(), key), &Trace::default());
    let runs = partition
        .archived_runs(&View { key, manifest: manifest.clone(), tail: Vec::new() }, slot, most, trace)
        .await?;
    let targets = Target::Run(slot)..=Target::Run(u64::MAX);
    let records = manifest.archive.pointers.first(&partition.files(), targets, None, most, trace).await?;
    let end = runs.last().ok_or_else(|| Fault::Damaged(key.manifest().into()))?.slots.end;
    let listed = runs
        .iter()
        .zip(records)
        .flat_map(|(run, record)| of_run(key, run).chain([Listed::data(key, record.file, run)]));
    Ok((listed.collect(), end))
}

/// The fences that `storage` has below the image's end, with their nonces.
pub async fn fences(storage: &Storage, part: &PartitionImage) -> Result<BTreeMap<u64, u64>> {
    let read = async |ObjectMeta { location, size, .. }| match part.key.folder().file_at(&location) {
        Some(file @ FileKey { name: FileName::Slot(number), .. })
            if number < part.end() && is_fence(storage, file, size).await? =>
        {
            let nonce = storage.store.slot_nonce(&location, &Trace::default()).await?;
            if nonce.is_none() {
                storage.store.confirm_absent(&location).await?;
            }
            // It may have refilled a slot of the image's that was collected.
            let nonce = nonce.filter(|&nonce| part.nonce(number).is_none_or(|own| own == nonce));
            Ok(nonce.map(|nonce| (number, nonce)))
        }
        _ => Ok(None),
    };
    let listed = stream::iter(storage.store.list(&part.key.log()).await?);
    let stored = listed.map(read).buffer_unordered(COPIES_IN_FLIGHT).try_filter_map(|fence| ready(Ok(fence)));
    let opened = part.elsewhere.iter().filter_map(|(&number, place)| match place {
        Elsewhere::InManifest(epoch, _) => Some(Ok((number, epoch.id))),
        Elsewhere::InLog(..) => None,
    });
    stored.chain(stream::iter(opened.collect_vec())).try_collect().await
}
