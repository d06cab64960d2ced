//! Reads the marks of a window.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Error, Result};

use super::{Built, Job};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::manifest::Run;
use crate::format::rows::{MARKS, decode_page, marked_anchor};
use crate::jobs::Crew;
use crate::levels::usable;
use crate::lsm::{Source, Storage};
use crate::skiptree::Link;

/// About the least memory that building takes for each mark.
pub const MARK_BYTES: u64 = 2 << 10;
const PARTITIONS_IN_FLIGHT: usize = 64;
const RUNS_IN_FLIGHT: usize = 8;

struct Marks {
    anchors: Vec<Link>,
    since_ms: Option<u64>,
    run_bytes: u64,
}

impl Job {
    pub async fn take_window(self, window: &[Range<u64>], crew: &Crew) -> Result<Built> {
        let read = (0..).zip(window).map(|(number, slots)| self.marks(number, slots)).collect_vec();
        let marks: Vec<_> = stream::iter(read).buffered(PARTITIONS_IN_FLIGHT).try_collect().await?;
        if marks.iter().any(Option::is_none) {
            let unread = marks
                .iter()
                .zip(window)
                .map(|(marks, slots)| if marks.is_none() { slots.clone() } else { 0..0 });
            self.built.lock().unread_slots = unread.collect();
        }
        let marks = marks.into_iter().flatten().collect_vec();
        let since_ms = marks.iter().filter_map(|marks| marks.since_ms).min();
        let run_bytes: u64 = marks.iter().map(|marks| marks.run_bytes).sum();
        let anchors = marks.into_iter().flat_map(|marks| marks.anchors).collect_vec();
        self.share_marks(anchors, run_bytes, crew).await?;
        self.finish(since_ms).await
    }

    /// A run that a merge has made of these slots and others gives its other marks too, which does no harm.
    /// `None` if one is damaged.
    async fn marks(&self, number: u16, slots: &Range<u64>) -> Result<Option<Marks>> {
        let (partition, trace) = (self.tree.partition(number), &Trace::default());
        let read = || async {
            let (view, mut next) = (partition.view(trace).await?, slots.start);
            let mut runs = Vec::new();
            while next < slots.end {
                let more = partition.runs_from(next, RUNS_IN_FLIGHT, trace).await?;
                next = more
                    .last()
                    .ok_or_else(|| Error::unavailable("a window is ahead of its partition"))?
                    .slots
                    .end;
                runs.extend(more.into_iter().filter(|run| run.slots.start < slots.end));
            }
            let files = runs.iter().flat_map(|run| view.run_sources_with_rows(run, &MARKS));
            Ok(Marks {
                anchors: read_marks(&self.tree.storage, files.collect()).await?,
                since_ms: runs.first().map(|run| run.first_ms),
                run_bytes: runs.iter().map(Run::bytes).sum(),
            })
        };
        Ok(usable(&self.tree, partition.despite_compaction(trace, read).await.map_err(Fault::from))?)
    }
}

/// With one request for each file. A wave of marks can fill hundreds of pages.
pub async fn read_marks(storage: &Arc<Storage>, files: Vec<Source>) -> Outcome<Vec<Link>> {
    let read = async |source: Source| {
        let index = source.index(storage, &Trace::default()).await?;
        let pages =
            index.pages.iter().filter(|page| page.last >= *MARKS.start() && page.first <= *MARKS.end());
        let decode = |page: Bytes| {
            Some(
                decode_page(&page)?
                    .iter()
                    .filter(|&row| MARKS.contains(row))
                    .map(marked_anchor)
                    .collect_vec(),
            )
        };
        let pages = storage.store.read_frames(source.file, pages.map(|page| page.extent).collect(), decode);
        Outcome::Ok(pages.await?.concat())
    };
    Ok(try_join_all(files.into_iter().map(&read).collect_vec()).await?.concat())
}
