//! Writes the files of one job.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::Result;
use tokio::sync::Semaphore;

use super::{Files, Row, Run};
use crate::base::TableSettings;
use crate::format::names::{self, FILES_IN_FLIGHT};
use crate::format::table::{encode_file, encode_list};

/// Numbers a job's files from zero and leaves few gaps, so that those of a revoked job can be found.
pub struct Writer {
    pub files: Files,
    pub job: u64,
    /// The node's, unless the job has to keep its files smaller.
    pub table: TableSettings,
    /// The next names.
    numbered: AtomicU64,
    values_numbered: AtomicU64,
    turns: Semaphore,
}

impl Writer {
    /// The job must have been claimed. All its files must go through this one writer.
    pub fn new(files: Files, job: u64) -> Self {
        Writer::after(files, job, 0)
    }

    /// For a job that has written its first files in another way.
    pub fn after(files: Files, job: u64, written: usize) -> Self {
        Writer {
            table: files.storage.settings.table,
            files,
            job,
            numbered: names::data_file(job, written).into(),
            values_numbered: names::data_file(job, names::FIRST_VALUE_FILE).into(),
            turns: Semaphore::new(FILES_IN_FLIGHT),
        }
    }

    /// Writes the bytes that `encode` makes for a new file's name, which is about `bytes` of work.
    pub async fn file<T: Send + 'static>(
        &self,
        bytes: usize,
        encode: impl FnOnce(u64) -> (T, Bytes) + Send + 'static,
    ) -> Result<T> {
        self.write(&self.numbered, bytes, encode).await
    }

    /// The same for a file that rows will point into, and that stays as long as its folder.
    pub async fn value_file<T: Send + 'static>(
        &self,
        bytes: usize,
        encode: impl FnOnce(u64) -> (T, Bytes) + Send + 'static,
    ) -> Result<T> {
        self.write(&self.values_numbered, bytes, encode).await
    }

    async fn write<T: Send + 'static>(
        &self,
        numbered: &AtomicU64,
        bytes: usize,
        encode: impl FnOnce(u64) -> (T, Bytes) + Send + 'static,
    ) -> Result<T> {
        let Files { storage, folder, .. } = &self.files;
        let _turn = self.turns.acquire().await;
        let name = numbered.fetch_add(1, Ordering::Relaxed);
        let (value, file) = storage.runtime.compute(bytes, move || encode(name)).await;
        storage.store.upload(&folder.data(name).path(), file).await?;
        Ok(value)
    }

    /// Writes rows, whose keys must rise, as a run for [`super::Table::add_run`].
    pub async fn run<R: Row>(&self, rows: Vec<R>) -> Result<Run<R::Key>> {
        self.long_run::<R>(self.files_of(rows, true).await?).await
    }

    #[boxed]
    pub async fn files_of<R: Row>(&self, rows: Vec<R>, has_filters: bool) -> Result<Run<R::Key>> {
        debug_assert!(rows.is_sorted_by(|a, b| a.key() < b.key()));
        let TableSettings { page_rows, file_rows, .. } = self.settings::<R>();
        let (count, rows) = (rows.len(), Arc::new(rows));
        let write = |part: Range<usize>| {
            let (rows, bytes) = (rows.clone(), size_of_val(&rows[part.clone()]));
            self.file(bytes, move |name| encode_file(name, &rows[part], page_rows, has_filters))
        };
        try_join_all(even_parts(count, file_rows).map(write)).await
    }

    /// Segments with rising keys, as one run that a root has room for.
    #[boxed]
    pub async fn long_run<R: Row>(&self, mut run: Run<R::Key>) -> Result<Run<R::Key>> {
        while run.len() > self.settings::<R>().root_segments {
            run = self.lists::<R>(run).await?;
        }
        Ok(run)
    }

    /// The fewest segments that stand for these.
    #[boxed]
    pub(super) async fn lists<R: Row>(&self, entries: Run<R::Key>) -> Result<Run<R::Key>> {
        if entries.len() <= 1 {
            return Ok(entries);
        }
        let parts = even_parts(entries.len(), self.settings::<R>().list_entries);
        let parts = parts.map(|part| entries[part].to_vec()).collect_vec();
        let write = |part: Vec<_>| self.file(size_of_val(&part[..]), move |name| encode_list(name, &part));
        try_join_all(parts.into_iter().map(write)).await
    }

    fn settings<R: Row>(&self) -> TableSettings {
        R::settings(&self.table)
    }
}

fn even_parts(count: usize, most: usize) -> impl Iterator<Item = Range<usize>> {
    let parts = count.div_ceil(most);
    (0..parts).map(move |part| count * part / parts..count * (part + 1) / parts)
}
