//! Gathers the hits with the least ids from a scan that finds them in no order.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use futures::future::ready;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result, Rows};

use super::hits::Hits;
use super::scan::Scan;
use super::sources::Sources;
use super::spread::Outputs;
use super::survey::Survey;

const READS_IN_FLIGHT: usize = 128;
const USUAL_HIT_BYTES: usize = 256;
/// Up to twice a page's hits are gathered before they are trimmed, and then they are copied.
const COPIES: usize = 3;

/// The memory for a page of so many hits. One that does not fit in the question's place gets spare memory, if there is plenty.
pub fn page_bytes(survey: &Survey, hits: usize) -> usize {
    let (in_place, usual) = (survey.admission.most_bytes() / 4, hits.saturating_mul(USUAL_HIT_BYTES));
    in_place + survey.spare_up_to(COPIES * usual.saturating_sub(in_place)) / COPIES
}

pub struct Least {
    scan: Arc<Scan>,
    most_rows: usize,
    most_bytes: usize,
    /// With their rows and bytes.
    state: Mutex<(Vec<Hits>, usize, usize)>,
}

impl Least {
    pub fn new(scan: &Arc<Scan>, most_rows: usize) -> Arc<Self> {
        scan.end.store(NodeId::MAX, Relaxed);
        let most_bytes = page_bytes(&scan.survey, most_rows);
        Arc::new(Least { scan: scan.clone(), most_rows, most_bytes, state: Mutex::default() })
    }

    pub async fn read(self: &Arc<Self>, sources: Sources) -> Result<()> {
        let least = self.clone();
        self.hold(self.scan.run(sources, READS_IN_FLIGHT, move |hits| ready(Ok(least.add(hits))))).await
    }

    /// Follows a scan that adds to it.
    pub async fn hold(&self, mut additions: Outputs<usize>) -> Result<()> {
        while let Some(bytes) = additions.try_next().await? {
            self.scan.survey.admission.hold(bytes).await;
        }
        Ok(())
    }

    /// Hits from this id on have been dropped.
    pub fn end(&self) -> NodeId {
        self.trim(&mut self.state.lock());
        self.scan.end.load(Relaxed)
    }

    /// All that come before [`Self::end`]. There is at least one, if any was found.
    pub fn take(&self) -> Vec<Hits> {
        std::mem::take(&mut *self.state.lock()).0
    }

    /// Returns the memory that it now holds.
    pub fn add(&self, found: Vec<Hits>) -> usize {
        self.add_before(found, NodeId::MAX)
    }

    /// The same, where hits from `end` on have been dropped.
    pub fn add_before(&self, found: Vec<Hits>, end: NodeId) -> usize {
        let mut state = self.state.lock();
        self.scan.end.fetch_min(end, Relaxed);
        for hits in found {
            (state.1, state.2) = (state.1 + hits.rows.len(), state.2 + hits.memory_bytes());
            state.0.push(hits);
        }
        if state.1 > 2 * self.most_rows || state.2 > 2 * self.most_bytes {
            self.trim(&mut state);
        }
        state.2
    }

    fn trim(&self, (all, rows, bytes): &mut (Vec<Hits>, usize, usize)) {
        let mut end = self.scan.end.load(Relaxed);
        (*rows, *bytes) = (0, 0);
        for (id, hits, row) in in_order(all) {
            if id >= end || *rows == self.most_rows || *bytes > self.most_bytes {
                end = end.min(id);
                break;
            }
            (*rows, *bytes) = (*rows + 1, *bytes + hits.row_bytes(row));
        }
        self.scan.end.store(end, Relaxed);
        all.retain_mut(|hits| {
            let kept = hits.rows.ids.partition_point(|&id| id < end);
            if 0 < kept && kept < hits.rows.len() {
                hits.retain(|row| row < kept);
            }
            kept > 0
        });
    }
}

/// Adds hits to a page of up to `limit` nodes, and returns the id of the first that does not fit.
pub fn fill(page: &mut Rows, limit: usize, all: &[Hits]) -> Option<NodeId> {
    for (id, hits, row) in in_order(all) {
        if page.len() == limit {
            return Some(id);
        }
        page.extend_from(&hits.rows, row..row + 1);
    }
    None
}

/// Each node once.
fn in_order(all: &[Hits]) -> impl Iterator<Item = (NodeId, &Hits, usize)> {
    let rows = all.iter().map(|hits| hits.rows.ids.iter().enumerate().map(move |(row, &id)| (id, hits, row)));
    rows.kmerge_by(|a, b| a.0 < b.0).dedup_by(|a, b| a.0 == b.0)
}
