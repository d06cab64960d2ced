//! Decides which of a partition's data files a run reads back. That is all of them, unless it is a quick one.
//!
//! The backup keeps a list of the files that were read back sound, with the version that the listing gave each. A quick run
//! reads every file that is not on that list in its present version, and a share of the others, oldest check first.
//! The list says nothing about any snapshot, so it needs no commit. If it is lost or damaged, every file is read.

use std::sync::Arc;

use object_store::ObjectMeta;
use object_store::path::Path;
use rootline_protocol::Result;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::backup::{FileCheck, FileChecks};
use crate::format::names;
use crate::format::record::Record;
use crate::lsm::Storage;
use crate::store::Examined;

/// Every file is read again within about so many runs.
const TURNS: u64 = 32;

/// How much of what was checked before a run reads again, at least.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rereading {
    pub least_bytes: u64,
}

impl Rereading {
    /// A small backup is read whole, since that takes no time.
    pub const QUICK: Rereading = Rereading { least_bytes: 64 << 20 };
    pub const ALL: Rereading = Rereading { least_bytes: u64::MAX };

    /// For a partition that holds so many `bytes` of the tree's `total`.
    pub(super) fn share(self, bytes: u64, total: u64) -> Rereading {
        let share = (u128::from(self.least_bytes) * u128::from(bytes)).div_ceil(total.max(1).into());
        if self.least_bytes >= total { Rereading::ALL } else { Rereading { least_bytes: share as u64 } }
    }
}

pub struct Checks {
    backup: Arc<Storage>,
    path: Path,
    found: Examined<FileChecks>,
    is_closed: bool,
    /// By print, the checks that this run relies on, with their places in the list.
    trusted: FxHashMap<u64, (usize, FileCheck)>,
    began_ms: u64,
}

/// A sound file's check, and its place in the next list.
pub type Passed = (usize, FileCheck);

impl Checks {
    /// A tree that `is_closed` may be pruned, and nothing can be copied again after that. So all is read once more.
    pub async fn load(
        backup: &Arc<Storage>,
        partition: u16,
        rereading: Rereading,
        is_closed: bool,
    ) -> Result<Checks> {
        let path = names::file_checks(partition);
        let found = backup.store.examine(&path, |bytes| FileChecks::decode(&bytes)).await?;
        let earlier = found.content.as_ref().ok().filter(|earlier| earlier.is_closed || !is_closed);
        let trusted = not_due(earlier.map_or(&[], |earlier| &earlier.files), rereading);
        let trusted =
            trusted.iter().enumerate().map(|(place, &check)| (check.print, (place, check))).collect();
        let began_ms = backup.runtime.unix_ms();
        Ok(Checks { backup: backup.clone(), path, found, is_closed, trusted, began_ms })
    }

    /// `None` if it must be read.
    pub fn earlier(&self, object: &ObjectMeta) -> Option<Passed> {
        object.e_tag.as_ref().and_then(|_| self.trusted.get(&print_of(object)).copied())
    }

    /// Of the files that have `passed`, those that this run has not read.
    pub fn unread_bytes(&self, passed: &[Passed]) -> u64 {
        passed.iter().filter(|(place, _)| *place < self.trusted.len()).map(|(_, check)| check.bytes).sum()
    }

    /// For one that was listed so, and then read sound.
    pub fn passed(&self, object: &ObjectMeta) -> Passed {
        (usize::MAX, FileCheck { print: print_of(object), bytes: object.size, unix_ms: self.began_ms })
    }

    /// Replaces the list, unless another run has, and returns the time of the oldest check.
    pub async fn save(self, mut passed: Vec<Passed>) -> Result<u64> {
        passed.sort_by_key(|(place, _)| *place);
        let files = Vec::from_iter(passed.into_iter().map(|(_, check)| check));
        let oldest_ms = files.iter().map(|check| check.unix_ms).fold(self.began_ms, u64::min);
        if !files.is_empty() {
            let checks = FileChecks { is_closed: self.is_closed, files };
            self.backup.store.replace(&self.path, self.found, checks.encode()).await?;
        }
        Ok(oldest_ms)
    }

    /// After damage that the listing did not show, so that no later run trusts that file if this one cannot mend it.
    pub async fn forget(self) -> Result<()> {
        let store = &self.backup.store;
        let found = store.examine(&self.path, Some).await?;
        store.replace_unless_changed(&self.path, found, FileChecks::default().encode()).await.map(drop)
    }
}

fn not_due(files: &[FileCheck], rereading: Rereading) -> &[FileCheck] {
    let share = files.iter().map(|check| check.bytes).sum::<u64>().div_ceil(TURNS);
    let mut left = share.max(rereading.least_bytes);
    let due = files.iter().take_while(|check| {
        let is_due = left > 0;
        left = left.saturating_sub(check.bytes);
        is_due
    });
    &files[due.count()..]
}

fn print_of(ObjectMeta { location, last_modified, size, e_tag, version }: &ObjectMeta) -> u64 {
    let facts = (location.as_ref(), last_modified.timestamp_millis(), size, e_tag, version);
    xxh3_64(&postcard::to_stdvec(&facts).expect("plain data"))
}
