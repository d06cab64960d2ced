//! Finds ids, rows and runs in a partition's archive.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{try_join, try_join_all};
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Result};

use super::blocks::NEAR_HEADS_BYTES;
use super::table::Files;
use super::{Partition, Source, View};
use crate::base::fault::Outcome;
use crate::base::{Trace, id};
use crate::format::archive::{Pointer, Target};
use crate::format::file::Extent;
use crate::format::manifest::Run;
use crate::format::record::Record;
use crate::format::rows::{Row, Term};
use crate::lsm::table::ReadTable;
use crate::store::Fetched;

impl Partition {
    /// Where the partition's tables are.
    pub fn files(&self) -> Files {
        Files { storage: self.storage.clone(), folder: self.key.folder(), is_lossy: false }
    }

    /// The run that holds `slot` and those after it, archived or not, up to `most` in all. They are in slot
    /// order with no gap, from the view at hand or a later one. [`View::run_sources`] opens them.
    pub async fn runs_from(self: &Arc<Self>, slot: u64, most: usize, trace: &Trace) -> Result<Vec<Run>> {
        let read = || async {
            let view = self.view(trace).await?;
            let mut runs = self.archived_runs(&view, slot, most, trace).await?;
            let recent = view.manifest.runs.iter().skip_while(|run| run.slots.end <= slot);
            runs.extend(recent.take(most - runs.len()).cloned());
            Ok(runs)
        };
        self.despite_compaction(trace, read).await
    }

    #[boxed]
    pub async fn archived_runs(
        &self,
        view: &View,
        slot: u64,
        most: usize,
        trace: &Trace,
    ) -> Outcome<Vec<Run>> {
        let archive = &view.manifest.archive;
        if slot >= archive.end {
            return Ok(Vec::new());
        }
        let targets = Target::Run(slot)..=Target::Run(u64::MAX);
        let read = |Pointer { file, len, .. }| {
            let (path, trace) = (self.key.data(file).path(), trace.fork());
            let decode = |read: Fetched| Run::decode(&read.bytes);
            async move { self.storage.store.read(&path, Extent::first(len), &trace, decode).await }
        };
        let pointers = archive.pointers.first(&self.files(), targets, None, most, trace).await?;
        try_join_all(pointers.into_iter().map(read)).await
    }

    /// The archived file with the last entry of `id`'s stream that starts at or before `id`. If its index
    /// must be read, and the caller `wants_head`, the stream's heads in it are cached in the same round.
    pub(super) async fn archived_source(
        &self,
        view: &View,
        id: NodeId,
        wants_head: bool,
        trace: &Trace,
    ) -> Outcome<Option<Source>> {
        let (start, end) = (Target::id(id), Target::id(id::stream_start(id)));
        let found =
            view.manifest.archive.pointers.first(&self.files(), start..=end, start.hash(), 1, trace).await?;
        let Some(pointer) = found.first() else { return Ok(None) };
        let source = Source::unread(self.key.data(pointer.file), pointer.len);
        // guard heads-beside-indexes: `wants_head` -> `$ && false`
        let heads = pointer.heads.filter(|heads| wants_head && heads.len <= NEAR_HEADS_BYTES);
        if let Some(heads) = heads.filter(|_| source.cached_index(&self.storage).is_none()) {
            self.read_beside_index(source.clone(), heads, trace).await?;
        }
        Ok(Some(source))
    }

    /// Caches the sound heads in this `extent`. Whoever needs another reads it by itself, and meets any failure again.
    #[boxed]
    async fn read_beside_index(&self, source: Source, extent: Extent, trace: &Trace) -> Outcome<()> {
        let (storage, file) = (self.storage.clone(), source.file);
        let read = |trace: Trace| async move {
            let (path, for_index, for_heads) = (file.path(), trace.fork(), trace.fork());
            let heads = storage
                .store
                .read(&path, extent, &for_heads, |read| Some(read.bytes))
                .map(|read| Ok(read.ok()));
            let (index, bytes) = try_join(source.index(&storage, &for_index), heads).await?;
            Ok(bytes
                .map(|bytes| storage.cache_heads(file, &index.blocks, &bytes, extent.start))
                .unwrap_or_default())
        };
        // Another key than that of a plain read of these heads, which must fail if they do.
        self.storage
            .head_reads
            .run(&self.storage.runtime, (file, Extent::first(extent.end())), trace, read)
            .await
            .map(drop)
    }

    /// Reads the manifest, unless one is at hand, and up to so many `bytes` of what lookups in the archive start with.
    #[boxed]
    pub async fn open_archive(self: &Arc<Self>, bytes: u64, trace: &Trace) -> Outcome<()> {
        let view = if self.manifest_age() == Duration::MAX { self.view(trace).await? } else { self.known() };
        view.manifest.archive.pointers.open_up_to(&self.files(), bytes, trace).await
    }

    pub(super) async fn archived_rows(
        &self,
        view: &View,
        range: &RangeInclusive<Row>,
        limit: usize,
        trace: Trace,
    ) -> Outcome<Vec<Row>> {
        let term = Some(Term::of(range.start())).filter(|term| *term == Term::of(range.end()));
        view.manifest
            .archive
            .rows
            .first(&self.files(), range.clone(), term.map(Term::hash), limit, &trace)
            .await
    }
}
