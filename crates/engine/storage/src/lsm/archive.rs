//! Finds ids, rows and runs in a partition's archive.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::try_join_all;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Result};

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

    /// The archived file with the last entry of `id`'s stream that starts at or before `id`.
    pub(super) async fn archived_source(
        &self,
        view: &View,
        id: NodeId,
        trace: &Trace,
    ) -> Outcome<Option<Source>> {
        let (start, end) = (Target::id(id), Target::id(id::stream_start(id)));
        let found =
            view.manifest.archive.pointers.first(&self.files(), start..=end, start.hash(), 1, trace).await?;
        Ok(found.first().map(|pointer| Source::unread(self.key.data(pointer.file), pointer.len)))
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
