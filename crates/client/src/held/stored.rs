//! What one query takes from the [`DiskCache`], and leaves there.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rootline_protocol::held::{Continued, PathTag};
use rootline_protocol::limits;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::disk::{DiskCache, Entry, PATHS_OF_A_SORT, Sort};
use super::{FIRST_WAIT, Held, Parts, bytes_of, content};

/// Paths of other filters that are offered for their keys.
const OFFERED_FOR_KEYS: usize = 2;
const GLANCE: Duration = Duration::from_millis(10);
/// For a first path that keeps arriving. The largest usual one takes that long at 10 Mbit/s.
const LONGEST_WAIT: Duration = Duration::from_secs(15);
/// Arrow could not hold a larger part.
const LARGEST_PATH_BYTES: u64 = 1 << 30;

pub(super) struct Stored {
    disk: Arc<DiskCache>,
    sort: Sort,
    /// Those of the query's own sort come first.
    pub offered: Vec<(Entry, Arc<File>)>,
    loaded: Option<Entry>,
    /// The folder has no path of this sort.
    pub is_first: bool,
    first_lock: Option<File>,
}

impl Stored {
    /// Offers the families that are not `in_memory`. Of a burst of processes, one fetches the trunk for all.
    pub async fn look(disk: &Arc<DiskCache>, sort: &Sort, in_memory: &[Arc<Held>]) -> Option<Stored> {
        let mut stored = Stored {
            disk: disk.clone(),
            sort: sort.clone(),
            offered: Vec::new(),
            loaded: None,
            is_first: true,
            first_lock: None,
        };
        let mut entries = stored.on_disk(DiskCache::list).await?;
        if in_memory.is_empty() && entries.iter().all(|entry| entry.sort != *sort) {
            match stored.on_disk(DiskCache::claim_first).await {
                Some(Ok(lock)) => stored.first_lock = Some(lock),
                Some(Err(theirs)) => {
                    wait_for(&theirs).await;
                    entries = stored.on_disk(DiskCache::list).await?;
                }
                None => {}
            }
        }
        stored.is_first = entries.iter().all(|entry| entry.sort != *sort);
        entries.retain(|entry| in_memory.iter().all(|path| path.family != entry.family));
        let (mut own, others): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| entry.sort == *sort);
        own.truncate(PATHS_OF_A_SORT.min(limits::HELD_PATHS - OFFERED_FOR_KEYS - in_memory.len()));
        let most = own.len() + OFFERED_FOR_KEYS;
        for other in others.into_iter().filter(|other| other.sort.has_keys && sort.has_keys) {
            if own.len() < most && own.iter().all(|entry| entry.family != other.family) {
                own.push(other);
            }
        }
        let open = |disk: &DiskCache, _: &Sort| {
            Ok(own.into_iter().filter_map(|entry| disk.open(&entry).ok().map(|file| (entry, file))).collect())
        };
        Some(Stored { offered: stored.on_disk(open).await?, ..stored })
    }

    /// Tells those who wait for this first path that it is arriving.
    pub fn note_progress(&self) {
        self.first_lock.iter().for_each(|lock| _ = lock.set_modified(SystemTime::now()));
    }

    /// The path that the server has confirmed, which may be of another sort. It keeps the tag under which it was offered.
    pub async fn load(&mut self, Continued { tag, renewed, .. }: Continued) -> Option<Held> {
        let place = self.offered.iter().position(|(entry, _)| entry.tag == tag)?;
        let (mut entry, file) = self.offered.swap_remove(place);
        let read = async {
            let opened = file.clone();
            let messages =
                self.on_disk(move |disk, _| content::find_messages(&opened, disk.length_of(&opened)?));
            content::decode(&file, messages.await?).await
        };
        let (parts, sum) = read.await.unzip();
        let entry = self
            .on_disk(move |disk, _| disk.confirm(&mut entry, &file, sum, renewed).map(|()| entry))
            .await?;
        let parts = parts?;
        let held =
            Held { sort: entry.sort.clone(), tag, family: entry.family, bytes: bytes_of(&parts), parts };
        self.loaded = Some(entry);
        Some(held)
    }

    /// If it `replaces` the family's other path that was loaded, that goes.
    pub async fn keep(&self, tag: PathTag, family: u64, path: &Parts, replaces: bool) -> Option<()> {
        (bytes_of(path) as u64 <= self.disk.most_bytes.min(LARGEST_PATH_BYTES)).then_some(())?;
        let _lock = match self.first_lock {
            Some(_) => None,
            None => Some(self.on_disk(DiskCache::claim_writing).await?),
        };
        let chunks = content::encode(path).await?;
        let replaced = self.loaded.clone().filter(|loaded| replaces && loaded.tag != tag);
        self.on_disk(move |disk, sort| {
            disk.write(sort, family, tag, &chunks)?;
            replaced.inspect(|entry| disk.remove(entry));
            Ok(())
        })
        .await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&DiskCache, &Sort) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let (disk, sort) = (self.disk.clone(), self.sort.clone());
        spawn_blocking(move || work(&disk, &sort)).await.ok()?.ok()
    }
}

/// Waits for the process that fetches a first path, unless that stands still. If all gave up on a slow link, each would fetch it.
async fn wait_for(lock: &File) {
    let (began, mut moved, mut seen) = (Instant::now(), Instant::now(), None);
    while matches!(lock.try_lock_shared(), Err(std::fs::TryLockError::WouldBlock))
        && moved.elapsed() < FIRST_WAIT
        && began.elapsed() < LONGEST_WAIT
    {
        sleep(GLANCE).await;
        let modified = lock.metadata().and_then(|about| about.modified()).ok();
        if std::mem::replace(&mut seen, modified) != modified {
            moved = Instant::now();
        }
    }
}
