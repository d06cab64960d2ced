//! Gives up the files of a partition that has nothing else.

use std::sync::Arc;

use itertools::Itertools;
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::Result;
use xxhash_rust::xxh3::xxh3_64;

use crate::base::Trace;
use crate::format::epoch::Epochs;
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileName};
use crate::format::watermark::Watermark;
use crate::partition::Partition;
use crate::repair::cuts::recovery_from;
use crate::repair::mend::manifests::create_manifest;
use crate::store::PAGE_OBJECTS;

/// The data files of a partition that has nothing else, as when a merge's upload has landed in a copy of the
/// store from before the first append. A listing decides, since a store may list what it denies.
#[boxed]
pub async fn stray_files(partition: &Partition) -> Result<Vec<Path>> {
    let (storage, key, trace) = (&partition.storage, partition.key, &Trace::default());
    let folder = key.folder().path();
    let paths = storage
        .store
        .list_page(&folder, &folder, PAGE_OBJECTS)
        .await?
        .into_iter()
        .map(|object| object.location)
        .collect_vec();
    // Jobs that are numbered by the clock came with the watermark.
    let is_upload = |path: &&Path| {
        let name = key.folder().file_at(path).map(|file| file.name);
        matches!(name, Some(FileName::Data(name)) if names::is_numbered_by_clock(name))
    };
    let (uploads, others): (Vec<_>, Vec<_>) = paths.iter().partition(is_upload);
    if uploads.is_empty()
        || paths.len() == PAGE_OBJECTS
        || !others.into_iter().all(|path| *path == key.watermark() || path.prefix_matches(&key.log()))
        || storage.store.load::<Watermark>(&key.watermark(), trace).await?.least > 0
        || storage.store.lists(&key.log_end()).await?
        || partition.has_first_commit(trace).await?
        || partition.lacks_manifest(&partition.known(), trace).await?
    {
        return Ok(Vec::new());
    }
    Ok(uploads.into_iter().cloned().collect())
}

/// Gives such a partition an empty manifest. Says whether it has.
#[boxed]
pub async fn give_up_stray_files(
    partition: &Arc<Partition>,
    uploads: &[Path],
    dry_run: bool,
) -> Result<bool> {
    let (storage, key) = (&partition.storage, partition.key);
    // The collector will take them for orphans.
    for upload in uploads.iter().filter(|_| !dry_run).collect_vec() {
        let bytes = storage.store.examine(upload, Some).await?.content?;
        storage.store.upload(&key.set_aside(xxh3_64(&bytes)), bytes).await?;
    }
    let last_recovery = Some(recovery_from(&partition.known(), 0, storage.runtime.unix_ms(), 0));
    let log = Epochs { folder_end: Some(0), last_recovery, ..Epochs::default() };
    create_manifest(partition, Manifest { version: 1, log, ..Manifest::default() }, dry_run).await
}
