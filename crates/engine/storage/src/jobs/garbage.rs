//! Deletes what a root record says is garbage, once the grace period is over, without listing.
//!
//! No later root can name such a file, so any node may delete it, and twice. The grace period spares
//! running queries the detour of reading the root again. In a partition it also outlasts a replica's lag.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::{RemoteHandle, try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::Result;
use tokio::time::Instant;

use super::Root;
use super::gate::Gate;
use super::orphans::unneeded;
use crate::base::{Stage, Trace};
use crate::format::jobs::{Garbage, HasJobs};
use crate::format::names::{self, FILES_IN_FLIGHT, FileKey, Folder};
use crate::format::record::Versioned;
use crate::lsm::Storage;
use crate::lsm::table::Files;
use crate::store::{Fetched, WITNESSED_AFTER};

const SERIES_IN_FLIGHT: usize = 8;

pub struct Collector {
    storage: Arc<Storage>,
    folder: Folder,
    seen: VecDeque<Sighting>,
    deleting: Option<RemoteHandle<Result<u64>>>,
    deleted: u64,
}

/// How long a root's garbage has waited.
pub struct Sightings(VecDeque<Sighting>);

/// When the garbage was first seen to reach a position, and in which version of the root.
struct Sighting {
    at: Instant,
    end: u64,
    version: u64,
}

impl Collector {
    pub fn new(storage: Arc<Storage>, folder: Folder) -> Self {
        Collector { storage, folder, seen: VecDeque::new(), deleting: None, deleted: 0 }
    }

    /// For a collector that ends at a failure. The store may come back as a copy too young for the witness, which
    /// gets other garbage in the places of the last. So that waits anew.
    pub fn into_sightings(mut self, failed: Instant) -> Sightings {
        self.seen.retain(|seen| seen.at + WITNESSED_AFTER < failed);
        Sightings(self.seen)
    }

    pub fn resume(&mut self, Sightings(seen): Sightings) {
        self.seen = seen;
    }

    /// The position before which all is gone.
    pub fn deleted(&mut self) -> u64 {
        if let Some(ended) = self.deleting.as_mut().and_then(|deleting| deleting.now_or_never()) {
            self.deleting = None;
            match ended {
                Ok(position) => self.deleted = position,
                Err(error) => tracing::warn!(folder = %self.folder, %error, "collection failed"),
            }
        }
        self.deleted
    }

    /// When the oldest garbage that it has seen, and not deleted, is due.
    pub fn next_due(&self) -> Option<Instant> {
        Some(self.seen.front()?.at + self.storage.grace(self.folder))
    }

    /// Starts on what is due.
    pub fn collect<T: Root>(&mut self, root: &T::Record) {
        let (jobs, start) = (root.jobs(), self.deleted());
        let positions = jobs.garbage_positions();
        let start = positions.start.max(start);
        // A root that was lost and written again counts its garbage from the start.
        // guard garbage-of-a-rebuilt-root: `seen.end <= positions.end` -> `($ || true)`
        self.seen.retain(|seen| seen.end > start && seen.end <= positions.end);
        if self.seen.back().map_or(start, |seen| seen.end) < positions.end {
            let version = *root.clone().version();
            self.seen.push_back(Sighting { at: Instant::now(), end: positions.end, version });
        }
        let grace = self.storage.grace(self.folder);
        let due = self.seen.iter().take_while(|seen| seen.at.elapsed() >= grace).last();
        if self.deleting.is_none()
            && let Some(&Sighting { end, version, .. }) = due
            && let Some(due) =
                jobs.garbage.get((start - positions.start) as usize..(end - positions.start) as usize)
        {
            let files = Files { storage: self.storage.clone(), folder: self.folder, is_lossy: false };
            let deleting = delete::<T>(files, version, due.to_vec());
            let deleting = self.storage.runtime.in_stage(Stage::Collection, deleting);
            self.deleting =
                Some(self.storage.runtime.spawn_child(deleting.map(move |done| done.map(|()| end))));
        }
    }
}

async fn delete<T: Root>(files: Files, version: u64, garbage: Vec<Garbage>) -> Result<()> {
    let (gate, folder) = (Gate::<T::Record>::new(files.storage.clone(), files.folder, version), files.folder);
    let (mut named, mut series) = (Vec::new(), Vec::new());
    for garbage in garbage {
        match garbage {
            Garbage::Files { first, count } => {
                named.extend((first..).take(count as usize).map(|name| folder.data(name)))
            }
            Garbage::Slots { first, count } => {
                named.extend((first..).take(count as usize).map(|slot| folder.slot(slot)))
            }
            Garbage::Job(job) => {
                series.push(names::data_file(job, 0));
                if matches!(folder, Folder::Runs(_)) {
                    series.push(names::data_file(job, names::FIRST_VALUE_FILE));
                }
            }
            Garbage::Attempt(_) => {}
        }
    }
    // The named files wait for no search, since a root with too much garbage forgets the oldest, which then stays.
    let named = gate.delete_files::<T>(named, |root, file| root.jobs().has_discarded(file));
    let series = stream::iter(series).map(|start| delete_series::<T>(&files, &gate, start).map_ok(drop));
    try_join(named, series.buffer_unordered(SERIES_IN_FLIGHT).try_collect::<()>()).await.map(drop)
}

/// A writer numbers its files from `start`, and has only so many in flight. So a longer gap is its end. Says whether
/// there were any.
async fn delete_series<T: Root>(files: &Files, gate: &Gate<T::Record>, start: u64) -> Result<bool> {
    let Files { storage, folder, .. } = files;
    let with_size = async |file: FileKey| {
        let size = |read: Fetched| Some(read.meta.size);
        let size = storage.store.read_start(&file.path(), 1, &Trace::default(), size).await?;
        Result::<_>::Ok(size.map(|size| (file, size)))
    };
    let mut windows = Vec::new();
    for first in (start..).step_by(FILES_IN_FLIGHT + 1) {
        let window = (first..=first + FILES_IN_FLIGHT as u64).map(|name| folder.data(name));
        let found =
            try_join_all(window.map(with_size).collect_vec()).await?.into_iter().flatten().collect_vec();
        if found.is_empty() {
            break;
        }
        windows.push(found);
    }
    let had_files = !windows.is_empty();
    // From the end, so that an interruption leaves no gap.
    while let Some(window) = windows.pop() {
        // A job of the same number, in another history of the root, may have published them.
        let dead = unneeded::<T>(files, window, &*gate.look().await?).await?;
        gate.delete_files::<T>(dead, |root, file| !T::names(root, file)).await?;
    }
    Ok(had_files)
}
