//! Compares what a backup's folder holds with what an image needs, a page of the listing at a time.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use rootline_protocol::Result;
use rustc_hash::FxHashSet;

use super::checks::{Checks, Passed};
use super::files;
use super::image::PartitionImage;
use super::shelf::Shelf;
use crate::base::fault::Outcome;
use crate::compact::is_archived;
use crate::format::names::{FileKey, FileName};
use crate::format::soundness::if_sound;
use crate::jobs::collect::is_fence;
use crate::lsm::Partition;
use crate::store::PAGE_OBJECTS;

const CHECKS_IN_FLIGHT: usize = 128;

/// Of a folder that has all that an image needs.
pub struct Inventory {
    /// The files that no later image in this folder can need either, so another backup may be at work meanwhile.
    pub replaced: Vec<FileKey>,
    pub oldest_check_ms: u64,
    pub unread_bytes: u64,
}

impl Inventory {
    /// `None` if a file that the image needs is missing or damaged.
    pub async fn take(shelf: &Shelf, image: &PartitionImage, checks: Checks) -> Result<Option<Inventory>> {
        let mut passed = Vec::new();
        let replaced = match compare(shelf, image, &checks, &mut passed).await {
            Err(fault) if fault.is_damage() => return checks.forget().await.map(|()| None),
            replaced => replaced?,
        };
        let unread_bytes = checks.unread_bytes(&passed);
        let oldest_check_ms = checks.save(passed).await?;
        Ok(replaced.map(|replaced| Inventory { replaced, oldest_check_ms, unread_bytes }))
    }

    pub fn join(parts: Vec<Inventory>) -> Inventory {
        let oldest_check_ms = parts.iter().map(|part| part.oldest_check_ms).fold(u64::MAX, u64::min);
        let unread_bytes = parts.iter().map(|part| part.unread_bytes).sum();
        let replaced = parts.into_iter().flat_map(|part| part.replaced).collect();
        Inventory { replaced, oldest_check_ms, unread_bytes }
    }
}

enum Verdict {
    Needed,
    Replaced,
    /// A later image may need it.
    Spared,
}

async fn compare(
    shelf: &Shelf,
    image: &PartitionImage,
    checks: &Checks,
    passed: &mut Vec<Passed>,
) -> Outcome<Option<Vec<FileKey>>> {
    let backup = &shelf.storage;
    let recent = files::recent(backup, std::slice::from_ref(image)).await?;
    let recent: FxHashSet<_> = recent.into_iter().map(|listed| listed.file).collect();
    let (manifest, files) = (&*image.manifest, Partition::new(backup.clone(), image.key).files());
    // The verdict does not rest on a data file's bytes, since one that is not needed may be damaged.
    let judge = async |(file, object): (FileKey, ObjectMeta)| {
        let (bytes, earlier) = (object.size, checks.earlier(&object));
        let verdict = match file.name {
            _ if recent.contains(&file) => Verdict::Needed,
            FileName::Slot(number) if number >= manifest.floor || image.fences.contains_key(&number) => {
                Verdict::Spared
            }
            FileName::Slot(_) if is_fence(backup, file, bytes).await? => Verdict::Spared,
            FileName::Data(_) if manifest.jobs.accounts_for(file.name) => Verdict::Spared,
            FileName::Data(name) if is_archived(&manifest.archive, &files, name).await? => Verdict::Needed,
            _ => Verdict::Replaced,
        };
        if matches!(verdict, Verdict::Needed) && earlier.is_none() {
            let _place = shelf.reads.acquire().await;
            backup.store.examine(&shelf.locate(file.path()), if_sound).await?.content?;
        }
        Outcome::Ok((file, earlier.unwrap_or_else(|| checks.passed(&object)), verdict))
    };
    // The archive's files are too many to keep their names, so they are counted.
    let (mut slots, mut data, mut replaced) = (0, (0, 0), Vec::new());
    let folder = image.key.folder().path();
    let mut after = Some(folder.clone());
    while let Some(start) = after {
        let page = backup.store.list_page(&folder, &start, PAGE_OBJECTS).await?;
        after = page.get(PAGE_OBJECTS - 1).map(|last| last.location.clone());
        let found =
            page.into_iter().filter_map(|object| Some((files.folder.file_at(&object.location)?, object)));
        let mut verdicts = stream::iter(Vec::from_iter(found)).map(&judge).buffered(CHECKS_IN_FLIGHT);
        while let Some((file, check, verdict)) = verdicts.try_next().await? {
            match (verdict, file.name) {
                (Verdict::Needed, FileName::Slot(_) | FileName::Piece(..)) => slots += 1,
                (Verdict::Needed, FileName::Data(_)) => {
                    data = (data.0 + 1, data.1 + check.1.bytes);
                    passed.push(check);
                }
                (Verdict::Replaced, _) => replaced.push(file),
                (Verdict::Spared, _) => {}
            }
        }
    }
    // guard backups-are-whole: `slots == image.nonces.len() && data == manifest.stored()` -> `true`
    Ok((slots == image.nonces.len() && data == manifest.stored()).then_some(replaced))
}
