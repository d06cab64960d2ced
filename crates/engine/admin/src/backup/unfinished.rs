//! Tells a first backup that never came to its commit from one that has lost its record.
//!
//! The first is marked before it gets any file. So files with neither the mark nor a snapshot show a loss.
//! An empty tree has no files, so a second mark says that the backup has been finished.

use rootline_protocol::{Code, Result};

use super::image::Image;
use crate::format::names::{self, BACKUP_RECORD, FINISHED_BACKUP, UNFINISHED_BACKUP};
use crate::format::record::{Beat, Record};
use crate::lsm::Storage;

/// For a backup with no snapshot.
pub async fn mark(backup: &Storage) -> Result<()> {
    backup.store.create(&UNFINISHED_BACKUP.into(), Beat(0).encode()).await.map(drop)
}

/// After each commit.
pub async fn mark_as_finished(backup: &Storage) -> Result<()> {
    if !was_finished(backup).await? {
        backup.store.create(&FINISHED_BACKUP.into(), Beat(0).encode()).await?;
    }
    if is_marked(backup).await? { backup.store.delete(&[UNFINISHED_BACKUP.into()]).await } else { Ok(()) }
}

/// As [`Image::load`], but a record that is lost is an error.
pub async fn load_unless_lost(backup: &Storage, tree: &str) -> Result<(u64, Option<Image>)> {
    let loaded = Image::load(backup).await?;
    let may_be_first = async || {
        Result::<_>::Ok(
            !was_finished(backup).await? && (!has_files(backup).await? || is_marked(backup).await?),
        )
    };
    if loaded.1.is_some() || may_be_first().await? {
        return Ok(loaded);
    }
    // The first backup may have ended meanwhile.
    Some(Image::load(backup).await?).filter(|(_, image)| image.is_some()).ok_or_else(|| {
        Code::Corrupt.error(format!(
            "the backup of {tree} has lost {}. Put back the bucket's newest version of that object, \
             or use another prefix",
            names::backup_folder(tree).join(BACKUP_RECORD)
        ))
    })
}

async fn is_marked(backup: &Storage) -> Result<bool> {
    Ok(backup.store.examine(&UNFINISHED_BACKUP.into(), Some).await?.content.is_ok())
}

async fn was_finished(backup: &Storage) -> Result<bool> {
    Ok(backup.store.examine(&FINISHED_BACKUP.into(), Some).await?.content.is_ok())
}

async fn has_files(backup: &Storage) -> Result<bool> {
    let trees = names::TREES.into();
    Ok(!backup.store.list_page(&trees, &trees, 1).await?.is_empty())
}
