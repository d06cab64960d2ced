//! Reads a range of a partition's index rows.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use rootline_protocol::Result;

use super::{Partition, Source};
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::format::rows::{Row, decode_page};
use crate::store::Fetched;

/// With so many, the archive's table is cheaper to ask than the runs' own files.
const MOST_ARCHIVED_RUNS: usize = 32;

impl Partition {
    /// The first `limit` rows in `range`, from the view at hand or a later one. The archive has no marks.
    pub async fn rows(
        self: &Arc<Self>,
        range: &RangeInclusive<Row>,
        limit: usize,
        trace: &Trace,
    ) -> Result<Vec<Row>> {
        self.rows_since(0, range, limit, trace).await
    }

    /// The same, but it may leave out the rows that were committed before slot `from`, so that they cost nothing.
    pub async fn rows_since(
        self: &Arc<Self>,
        from: u64,
        range: &RangeInclusive<Row>,
        limit: usize,
        trace: &Trace,
    ) -> Result<Vec<Row>> {
        let read = || async {
            let view = self.view(trace).await?;
            let archived = match from {
                0 => Vec::new(),
                _ => self.archived_runs(&view, from, MOST_ARCHIVED_RUNS, trace).await?,
            };
            let asks_table = from == 0 || archived.len() == MOST_ARCHIVED_RUNS;
            let runs = archived.iter().filter(|_| !asks_table).chain(&view.manifest.runs);
            let runs =
                runs.filter(|run| run.slots.end > from).map(|run| view.run_sources_with_rows(run, range));
            let slots = view.tail.iter().filter(|slot| slot.header.number >= from);
            let sorted = runs.chain(slots.map(|slot| vec![view.slot_source(slot)]));
            let scans = sorted.map(|files| self.scan(files, range, limit, trace.fork())).collect_vec();
            let from_table = async {
                if asks_table {
                    self.archived_rows(&view, range, limit, trace.fork()).await
                } else {
                    Ok(Vec::new())
                }
            };
            let (of_files, mut rows) = try_join(try_join_all(scans), from_table).await?;
            rows.extend(of_files.into_iter().flatten());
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
