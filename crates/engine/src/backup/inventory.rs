//! Compares what a backup's folder holds with what an image needs, a page of the listing at a time.

use std::sync::Arc;

use object_store::ObjectMeta;
use rootline_protocol::Result;
use rustc_hash::FxHashSet;

use super::files;
use super::image::PartitionImage;
use crate::format::names::{FileKey, FileName};
use crate::jobs::orphans_among;
use crate::lsm::{Partition, Storage};
use crate::store::PAGE_OBJECTS;

/// The files that no later image can need either, so another backup may be at work meanwhile. `None` if a file
/// that this one needs is missing, or has another size.
pub async fn replaced_files(backup: &Arc<Storage>, image: &PartitionImage) -> Result<Option<Vec<FileKey>>> {
    let recent: FxHashSet<_> = match files::recent(backup, std::slice::from_ref(image)).await {
        Err(fault) if fault.is_damage() => return Ok(None),
        recent => recent?.into_iter().map(|listed| listed.file).collect(),
    };
    let (manifest, files) = (&*image.manifest, Partition::new(backup.clone(), image.key).files());
    // The archive's files are too many to keep their names, so they are counted.
    let (mut slots, mut data, mut replaced) = (0, (0, 0), Vec::new());
    let folder = image.key.folder().path();
    let mut after = Some(folder.clone());
    while let Some(start) = after {
        let page = backup.store.list_page(&folder, &start, PAGE_OBJECTS).await?;
        after = page.get(PAGE_OBJECTS - 1).map(|last| last.location.clone());
        let file_of = |object: &ObjectMeta| files.folder.file_at(&object.location);
        let is_recent = |object: &ObjectMeta| file_of(object).is_some_and(|file| recent.contains(&file));
        let others: Vec<_> = page.iter().filter(|object| !is_recent(object)).cloned().collect();
        let orphans: FxHashSet<_> = orphans_among(&files, &others, manifest).await?.into_iter().collect();
        for (file, bytes) in page.iter().filter_map(|object| Some((file_of(object)?, object.size))) {
            match file.name {
                _ if orphans.contains(&file) => replaced.push(file),
                FileName::Slot(_) => slots += usize::from(recent.contains(&file)),
                FileName::Data(_) if manifest.jobs.accounts_for(file.name) => {}
                FileName::Data(_) => data = (data.0 + 1, data.1 + bytes),
            }
        }
    }
    Ok((slots == image.nonces.len() && data == manifest.stored()).then_some(replaced))
}
