//! Reads back the snapshots that a backup keeps from before prunings. The tree no longer has their files, so none can be mended.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};

use super::copier::Origin;
use super::files::{COPIES_IN_FLIGHT, data_files};
use super::generations::folder;
use super::image::Image;
use crate::base::fault::Outcome;
use crate::catalog::Tree;
use crate::format::backup::BackupRecord;
use crate::format::names;
use crate::format::soundness::if_sound;
use crate::lsm::Storage;
use crate::triage::has_findings;

#[boxed]
pub async fn check(backup: &Arc<Storage>, name: &str, kept: &[BackupRecord]) -> Result<()> {
    for image in Vec::from_iter(kept.iter().filter_map(Image::decode)) {
        match read_back(backup, name, &image).await {
            Err(damage) if damage.is_damage() => {
                return Err(Code::Corrupt.error(format!(
                    "the pruned tree is backed up, but its snapshot from before pruning {} cannot be restored: under \
                     {}, {damage}. Put that object back. To give that snapshot up, back up to another prefix",
                    image.prunings() + 1,
                    names::backup_folder(name),
                )));
            }
            read => read?,
        }
    }
    Ok(())
}

async fn read_back(backup: &Arc<Storage>, name: &str, image: &Image) -> Outcome<()> {
    let findings = names::findings(folder(image.descriptor.salt, image.generation));
    let mut paths =
        Vec::from_iter(has_findings(&Tree::new(backup.clone(), name, &image.descriptor)).then_some(findings));
    for part in &image.partitions {
        let slots = part.merged_fences().into_keys().chain(part.manifest.floor..part.end());
        paths.extend(slots.map(|number| part.key.slot(number).path()));
        paths.extend(
            data_files(backup, part.key, part.manifest.clone()).await?.iter().map(|file| file.path()),
        );
    }
    let origin = &Origin { storage: backup.clone(), displaced: image.displaced.clone() };
    let read = async |path| backup.store.examine(&origin.locate(path), if_sound).await?.content.map(drop);
    stream::iter(paths).map(read).buffer_unordered(COPIES_IN_FLIGHT).try_collect::<()>().await?;
    let salt = image.descriptor.salt;
    let names = if image.prunings() == 0 { origin.stream_names(salt).await? } else { Default::default() };
    let read = async |name: String| origin.stream_name(salt, &name).await.map(drop);
    stream::iter(names).map(read).buffer_unordered(COPIES_IN_FLIGHT).try_collect().await
}
