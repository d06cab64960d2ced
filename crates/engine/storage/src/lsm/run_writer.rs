//! Writes sorted items, then sorted rows, as the files of one run.

use std::sync::Arc;

use futures::future::RemoteHandle;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use rootline_protocol::Result;

use crate::format::block::Block;
use crate::format::file::{FileWriter, Item};
use crate::format::manifest::RunFile;
use crate::format::names::{self, PartitionKey};
use crate::format::rows::Row;
use crate::format::tally::Sum;
use crate::lsm::Storage;
use crate::skiptree::Levels;

const UPLOADS_IN_FLIGHT: usize = 2;
/// The uploads and the parts of the next file. Those are put together only once an upload has ended.
pub const FILES_IN_MEMORY: usize = UPLOADS_IN_FLIGHT + 1;
/// Keeps a file's index one small read when its blocks are tiny.
const FILE_ENTRIES: usize = 4096;

pub struct RunWriter {
    /// Then it uploads nothing.
    pub is_dry_run: bool,
    storage: Arc<Storage>,
    partition: PartitionKey,
    levels: Levels,
    job: u64,
    rare_kinds_share: usize,
    file: FileWriter,
    /// Those of `file`.
    blocks: Vec<Block>,
    page: Vec<Row>,
    files: Vec<RunFile>,
    sum: Sum,
    uploads: FuturesUnordered<RemoteHandle<Result<()>>>,
}

impl RunWriter {
    pub fn new(
        storage: Arc<Storage>,
        partition: PartitionKey,
        levels: Levels,
        job: u64,
        rare_kinds_share: usize,
    ) -> Self {
        let (file, blocks, page, files, sum, uploads) = Default::default();
        RunWriter {
            is_dry_run: false,
            storage,
            partition,
            levels,
            job,
            rare_kinds_share,
            file,
            blocks,
            page,
            files,
            sum,
            uploads,
        }
    }

    pub async fn push_item(&mut self, item: Item) -> Result<()> {
        self.blocks.extend(item.clone().into_block());
        self.file.push_item(item);
        self.end_file_if_full().await
    }

    pub async fn push_rows(&mut self, mut rows: &[Row]) -> Result<()> {
        let page_rows = self.storage.settings.page_rows;
        while let Some(rest_of_page) = rows.split_off(..page_rows - self.page.len()) {
            self.page.extend_from_slice(rest_of_page);
            self.file.push_page(&self.page);
            self.page.clear();
            tokio::task::coop::consume_budget().await;
            self.end_file_if_full().await?;
        }
        self.page.extend_from_slice(rows);
        Ok(())
    }

    /// Returns the files, once all are durable, and the sum of what they hold.
    pub async fn finish(mut self) -> Result<(Vec<RunFile>, Sum)> {
        self.file.push_page(&self.page);
        if self.file.entries() > 0 {
            self.end_file().await?;
        }
        self.uploads.try_collect::<()>().await?;
        Ok((self.files, self.sum))
    }

    async fn end_file_if_full(&mut self) -> Result<()> {
        if self.file.byte_len() < self.storage.settings.file_bytes && self.file.entries() < FILE_ENTRIES {
            return Ok(());
        }
        self.end_file().await
    }

    async fn end_file(&mut self) -> Result<()> {
        if self.uploads.len() >= UPLOADS_IN_FLIGHT {
            self.uploads.next().await.transpose()?;
        }
        let (storage, mut writer) = (self.storage.clone(), std::mem::take(&mut self.file));
        let (blocks, levels) = (std::mem::take(&mut self.blocks), self.levels);
        let (work, share) = (writer.byte_len() / 8, self.rare_kinds_share);
        let excerpt_bytes = storage.settings.excerpt_bytes;
        let finish = move || {
            writer.push_excerpts(&blocks, share, excerpt_bytes, levels);
            writer.finish(None, 0)
        };
        let file = storage.runtime.compute(work, finish).await;
        let name = names::data_file(self.job, self.files.len());
        self.files.push(RunFile::of(name, &file));
        self.sum += file.index.sum;
        if self.is_dry_run {
            return Ok(());
        }
        storage.metrics.merged_bytes.inc_by(file.bytes.len() as u64);
        let path = self.partition.data(name).path();
        self.uploads.push(
            self.storage.runtime.spawn_child(async move { storage.store.upload(&path, file.bytes).await }),
        );
        Ok(())
    }
}
