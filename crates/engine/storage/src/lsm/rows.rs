//! Reads a partition's index rows: a range of them, or those of many terms.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::Result;

use super::table::PAGES_A_READ;
use super::{Partition, Source};
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::format::file::PageEntry;
use crate::format::rows::{Row, Term, decode_page};
use crate::lsm::table::ReadRanges;
use crate::store::Fetched;

/// With so many, the archive's table is cheaper to ask than the runs' own files.
const MOST_ARCHIVED_RUNS: usize = 32;
const READS_IN_FLIGHT: usize = 128;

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

    /// The rows of these terms of keys, which are in order. It stops once it has more than `most`.
    ///
    /// A thousand terms meet many neighbouring pages, so those are read together and not cached.
    pub async fn rows_of(self: &Arc<Self>, terms: &[Term], most: usize, trace: &Trace) -> Result<Vec<Row>> {
        let (storage, Some(first), Some(last)) = (&self.storage, terms.first(), terms.last()) else {
            return Ok(Vec::new());
        };
        let range = &(first.row(0)..=last.row(u64::MAX));
        let is_wanted = |page: &PageEntry| {
            let next = terms.get(terms.partition_point(|term| *term < Term::of(&page.first)));
            next.is_some_and(|term| *term <= Term::of(&page.last))
        };
        let wanted_rows = |page: Bytes| {
            let mut rows = decode_page(&page)?;
            // Both are in order, and a page has room for few of the terms.
            let terms = &terms[terms.partition_point(|term| Some(*term) < rows.first().map(Term::of))..];
            let terms = &terms[..terms.partition_point(|term| Some(*term) <= rows.last().map(Term::of))];
            rows.retain(|row| terms.binary_search(&Term::of(row)).is_ok());
            rows.shrink_to_fit();
            Some(rows)
        };
        let (archive, sought) =
            (&self.files(), &terms.iter().map(|term| (term.rows_from(0), term.hash())).collect_vec());
        let read = || async {
            let view = &self.view(trace).await?;
            let of_runs = view.manifest.runs.iter().flat_map(|run| view.run_sources_with_rows(run, range));
            let files = of_runs.chain(view.tail.iter().map(|slot| view.slot_source(slot))).collect_vec();
            let indexes =
                try_join_all(files.iter().map(|file| file.index(storage, trace)).collect_vec()).await?;
            let mut reads = Vec::new();
            for (source, index) in files.iter().zip(&indexes) {
                for pages in index.pages.chunks(PAGES_A_READ) {
                    let extents =
                        pages.iter().filter(|page| is_wanted(page)).map(|page| page.extent).collect();
                    reads.push((source.file, extents));
                }
            }
            let in_files = stream::iter(reads).map(|(file, extents)| async move {
                Ok(storage.store.read_frames(file, extents, wanted_rows).await?.concat())
            });
            let in_archive = view.manifest.archive.rows.rows_in(archive, sought, READS_IN_FLIGHT).await?;
            let mut all = stream::select(in_files.buffer_unordered(READS_IN_FLIGHT), in_archive).boxed();
            let mut found = Vec::new();
            while found.len() <= most
                && let Some(rows) = all.try_next().await?
            {
                found.extend(rows);
            }
            Ok(found)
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
