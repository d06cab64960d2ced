//! Deletes what a root record says is garbage, once the grace period is over, without listing.
//!
//! No later root can name such a file, so any node may delete it, and twice. The grace period only spares
//! running queries the detour: one that finds a file gone reads the root again.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{RemoteHandle, try_join_all};
use itertools::Itertools;
use rootline_protocol::Result;
use tokio::time::Instant;

use super::collect;
use crate::base::fault::Fault;
use crate::base::{Stage, Trace};
use crate::format::file::Extent;
use crate::format::jobs::{Garbage, Jobs};
use crate::format::names::{self, FILES_IN_FLIGHT, FileKey, Folder};
use crate::lsm::Storage;

pub struct Collector {
    storage: Arc<Storage>,
    folder: Folder,
    /// When the record was first seen to reach each position.
    seen: VecDeque<(Instant, u64)>,
    deleting: Option<RemoteHandle<Result<u64>>>,
    deleted: u64,
}

impl Collector {
    pub fn new(storage: Arc<Storage>, folder: Folder) -> Self {
        Collector { storage, folder, seen: VecDeque::new(), deleting: None, deleted: 0 }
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

    /// Starts on what is due.
    pub fn collect<W>(&mut self, jobs: &Jobs<W>) {
        let positions = jobs.garbage_positions();
        let start = positions.start.max(self.deleted());
        self.seen.retain(|(_, end)| *end > start);
        if self.seen.back().map_or(start, |(_, end)| *end) < positions.end {
            self.seen.push_back((Instant::now(), positions.end));
        }
        let grace = self.storage.settings.collection_grace;
        let due = self.seen.iter().take_while(|(since, _)| since.elapsed() >= grace).last();
        if self.deleting.is_none()
            && let Some(&(_, end)) = due
            && let Some(due) =
                jobs.garbage.get((start - positions.start) as usize..(end - positions.start) as usize)
        {
            let deleting = delete(self.storage.clone(), self.folder, due.to_vec());
            let deleting = self.storage.runtime.in_stage(Stage::Collection, deleting);
            self.deleting =
                Some(self.storage.runtime.spawn_child(deleting.map(move |done| done.map(|()| end))));
        }
    }
}

async fn delete(storage: Arc<Storage>, folder: Folder, garbage: Vec<Garbage>) -> Result<()> {
    let mut files = Vec::new();
    for garbage in garbage {
        match garbage {
            Garbage::Files { first, count } => {
                files.extend((first..).take(count as usize).map(|name| folder.data(name)))
            }
            Garbage::Slots { first, count } => {
                files.extend((first..).take(count as usize).map(|slot| folder.slot(slot)))
            }
            Garbage::Job(job) => {
                delete_job(&storage, folder, job, 0).await?;
                if matches!(folder, Folder::Levels(_)) {
                    delete_job(&storage, folder, job, names::FIRST_VALUE_FILE).await?;
                }
            }
        }
    }
    collect::delete(&storage, files.iter().map(|file| file.path())).await
}

/// A job numbers its files from `start`, and has only so many in flight. So a longer gap is its end.
async fn delete_job(storage: &Storage, folder: Folder, job: u64, start: usize) -> Result<()> {
    let exists = async |file: FileKey| match storage
        .store
        .read(&file.path(), Extent::first(1), &Trace::default(), |_| Some(()))
        .await
    {
        Err(Fault::Missing(_)) => Ok(None),
        Err(Fault::Other(error)) => Err(error),
        _ => Ok(Some(file)),
    };
    let mut windows = Vec::new();
    for first in (start..).step_by(FILES_IN_FLIGHT + 1) {
        let files =
            (first..=first + FILES_IN_FLIGHT).map(|number| folder.data(names::data_file(job, number)));
        let found = try_join_all(files.map(exists).collect_vec()).await?.into_iter().flatten().collect_vec();
        if found.is_empty() {
            break;
        }
        windows.push(found);
    }
    // From the end, so that an interruption leaves no gap.
    while let Some(files) = windows.pop() {
        collect::delete(storage, files.iter().map(|file| file.path())).await?;
    }
    Ok(())
}
