//! Reads the partitions' marks, a run at a time.

use std::sync::Arc;

use itertools::Itertools;
use rootline_protocol::{Error, Result};

use crate::base::{Trace, id};
use crate::catalog::Tree;
use crate::format::levels::LevelsManifest;
use crate::format::rows::MARKS;
use crate::levels::read_marks;
use crate::skiptree::Link;

/// Runs of about this many bytes are put in order together.
const ROUND_BYTES: u64 = 2 << 30;
const ROUND_MARKS: usize = 1 << 22;
/// Their rows, and those of the spans between them, take about 100 MB.
const BATCH_MARKS: usize = 1 << 15;

/// The marks that the levels have taken, in batches that each need the blocks of one period.
pub struct Taken {
    tree: Arc<Tree>,
    /// Of each partition that has more.
    cursors: Vec<Cursor>,
    batches: Vec<Vec<Link>>,
}

struct Cursor {
    partition: u16,
    slot: u64,
    end: u64,
    /// When the slot before was written.
    unix_ms: u64,
}

/// Of a run, or of a slot that is in none.
struct Marks {
    anchors: Vec<Link>,
    end: u64,
    last_ms: u64,
    bytes: u64,
}

impl Taken {
    pub fn new(tree: Arc<Tree>, manifest: &LevelsManifest) -> Self {
        let cursor = |partition| Cursor { partition, slot: 0, end: manifest.cursor(partition), unix_ms: 0 };
        Taken { tree, cursors: (0..manifest.taken.len() as u16).map(cursor).collect(), batches: Vec::new() }
    }

    pub async fn next_batch(&mut self) -> Result<Option<Vec<Link>>> {
        self.cursors.retain(|cursor| cursor.slot < cursor.end);
        while self.batches.is_empty() && !self.cursors.is_empty() {
            let (mut anchors, mut bytes) = (Vec::new(), 0);
            while bytes < ROUND_BYTES
                && anchors.len() < ROUND_MARKS
                && let Some(oldest) = self.cursors.iter_mut().min_by_key(|cursor| cursor.unix_ms)
            {
                if has_slot(&self.tree, oldest.partition, oldest.slot).await? {
                    let marks = marks_at(&self.tree, oldest.partition, oldest.slot).await?;
                    (oldest.slot, oldest.unix_ms) = (marks.end, marks.last_ms);
                    bytes += marks.bytes;
                    anchors.extend(marks.anchors);
                } else {
                    // A builder has taken slots that a restore had lost.
                    oldest.end = oldest.slot;
                }
                self.cursors.retain(|cursor| cursor.slot < cursor.end);
            }
            let periods = anchors.len().div_ceil(BATCH_MARKS);
            self.batches = by_period(anchors, periods).rchunks(BATCH_MARKS).map(<[_]>::to_vec).collect_vec();
        }
        Ok(self.batches.pop())
    }
}

/// Visits every mark that is committed by now and that the `manifest` has not taken, and perhaps some more.
pub async fn visit_untaken(
    tree: &Tree,
    manifest: &LevelsManifest,
    mut visit: impl FnMut(Link),
) -> Result<()> {
    tree.is_still_live().await?;
    for view in tree.prove_all(&Trace::default()).await? {
        let mut slot = manifest.cursor(view.key.number);
        while slot < view.end() {
            let marks = marks_at(tree, view.key.number, slot).await?;
            marks.anchors.into_iter().for_each(&mut visit);
            slot = marks.end;
        }
    }
    Ok(())
}

async fn has_slot(tree: &Tree, partition: u16, slot: u64) -> Result<bool> {
    let partition = tree.partition(partition);
    Ok(slot < partition.known().end() || slot < partition.prove(&Trace::default()).await?.end())
}

/// The slot must be known to be committed.
async fn marks_at(tree: &Tree, partition: u16, slot: u64) -> Result<Marks> {
    let (partition, trace) = (tree.partition(partition), &Trace::default());
    let absent = || Error::unavailable(format!("{} has no slot {slot}", partition.key.folder()));
    let read = || async {
        let view = partition.view(trace).await?;
        let (sources, end, last_ms, bytes) = match slot.checked_sub(view.manifest.floor) {
            Some(position) => {
                let unmerged = view.tail.get(position as usize).ok_or_else(absent)?;
                (vec![view.slot_source(unmerged)], slot + 1, unmerged.header.written_ms, unmerged.bytes)
            }
            None => {
                let run = partition.runs_from(slot, 1, trace).await?.pop().ok_or_else(absent)?;
                (view.run_sources_with_rows(&run, &MARKS), run.slots.end, run.last_ms, run.bytes())
            }
        };
        Ok(Marks { anchors: read_marks(&tree.storage, sources).await?, end, last_ms, bytes })
    };
    partition.despite_compaction(trace, read).await
}

/// Orders anchors so that neighbours need the same blocks: by the part of their stream that they are in,
/// which stands for a period of time, and then by id.
fn by_period(mut anchors: Vec<Link>, periods: usize) -> Vec<Link> {
    anchors.sort_unstable_by_key(|anchor| anchor.id);
    anchors.dedup();
    let streams = anchors.chunk_by(|a, b| id::same_stream(a.id, b.id)).collect_vec();
    let part = |period: usize, stream: &[Link]| stream.len() * period / periods;
    let parts = (0..periods).cartesian_product(streams);
    parts
        .flat_map(|(period, stream)| &stream[part(period, stream)..part(period + 1, stream)])
        .copied()
        .collect()
}
