//! Reads a range of a partition's index rows.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use rootline_protocol::Result;

use super::{Partition, Source, View};
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::format::rows::{Row, decode_page};
use crate::store::Fetched;

impl Partition {
    /// The first `limit` rows in `range`, from the view at hand or a later one. The archive has no marks.
    pub async fn rows(
        self: &Arc<Self>,
        range: &RangeInclusive<Row>,
        limit: usize,
        trace: &Trace,
    ) -> Result<Vec<Row>> {
        let read = || async {
            let view = self.view(trace).await?;
            let scans = sorted_sources(&view, range)
                .into_iter()
                .map(|files| self.scan(files, range, limit, trace.fork()));
            let (recent, mut rows) =
                try_join(try_join_all(scans), self.archived_rows(&view, range, limit, trace.fork())).await?;
            rows.extend(recent.into_iter().flatten());
            rows.sort_unstable();
            rows.truncate(limit);
            Ok(rows)
        };
        self.despite_compaction(trace, read).await
    }

    /// The first `limit` rows in `range` of files that are sorted as one.
    pub async fn scan(
        &self,
        files: Vec<Source>,
        range: &RangeInclusive<Row>,
        limit: usize,
        trace: Trace,
    ) -> Outcome<Vec<Row>> {
        let (storage, mut found) = (&self.storage, Vec::new());
        for source in files {
            let index = source.index(storage, &trace).await?;
            let pages = &index.pages[index.pages.partition_point(|page| page.last < *range.start())..];
            for page in pages.iter().take_while(|page| page.first <= *range.end()) {
                let decode = |read: Fetched| decode_page(&read.bytes);
                let rows =
                    storage.indexes.read(&storage.store, source.file, page.extent, &trace, decode).await?;
                let rows = &rows[rows.partition_point(|row| row < range.start())..];
                found.extend(rows.iter().take_while(|&row| row <= range.end()).take(limit - found.len()));
                if found.len() == limit {
                    return Ok(found);
                }
            }
        }
        Ok(found)
    }
}

/// The files that may hold rows in `range`, in lists that are each sorted as one.
fn sorted_sources(view: &View, range: &RangeInclusive<Row>) -> Vec<Vec<Source>> {
    let runs = view.manifest.runs.iter().map(|run| view.run_sources_with_rows(run, range));
    runs.chain(view.tail.iter().map(|slot| vec![view.slot_source(slot)])).collect()
}
