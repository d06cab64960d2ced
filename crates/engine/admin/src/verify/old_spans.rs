//! Holds the spans of formats 3 to 10 against the blocks, in a tree that keeps them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::Result;

use super::Verification;
use super::runs::sums;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::unframe;
use crate::base::{Trace, chunks};
use crate::catalog::Tree;
use crate::format::names::Folder;
use crate::format::span_row::{Place, SpanCopy, SpanRow};
use crate::format::tally::Sum;
use crate::lsm::table::{Files, ReadTable};
use crate::runs::span::usable;
use crate::skiptree::{IdRuns, Link};
use crate::store::{BULK_GAP_BYTES, neighbours};

const READS_IN_FLIGHT: usize = 32;
/// Copies of about this much memory share their reads of blocks.
const BATCH_BYTES: usize = 256 << 20;
/// What a node takes meanwhile.
const NODE_BYTES: usize = 40;

/// A copy, with what some rows take of it.
struct Used<'a> {
    copy: &'a SpanCopy,
    depths: Range<u32>,
    /// The last nodes of the rows that end in it.
    ends: Vec<Link>,
}

/// Gives the first damage, since any has the same remedy. Spans that runs are replacing already are not checked.
pub async fn check(tree: &Arc<Tree>, found: &mut Verification) -> Result<Option<String>> {
    if !keeps_spans(tree).await? {
        return Ok(None);
    }
    match read_all(tree, found).await {
        Err(fault) if fault.is_damage() => Ok(keeps_spans(tree).await?.then(|| fault.to_string())),
        read => Ok(read.map(|()| None)?),
    }
}

async fn keeps_spans(tree: &Tree) -> Result<bool> {
    if !tree.is_old {
        return Ok(false);
    }
    let runs = usable(tree, tree.runs_manifest.reload(&Trace::default()).await.map_err(Fault::from))?;
    Ok(tree.may_have_spans() && !runs.is_some_and(|runs| runs.sorts_history))
}

async fn read_all(tree: &Arc<Tree>, found: &mut Verification) -> Outcome<()> {
    let (folder, manifest) = (Folder::Levels(tree.id), tree.levels_manifest.reload(&Trace::default()).await?);
    let files = Files { storage: tree.storage.clone(), folder, is_lossy: false };
    let bytes = |used: &Used| {
        NODE_BYTES * used.depths.len()
            + used.copy.places().map(|place| place.extent.len as usize).sum::<usize>()
    };
    for level in &manifest.levels {
        for segment in level.table.all_segments(&files).await? {
            let rows = files.all_rows::<SpanRow>(&segment).await?;
            for batch in chunks::by_weight(&copies_of(&rows), BATCH_BYTES, bytes) {
                compare(tree, batch).await?;
            }
            found.spans += rows.len() as u64;
        }
    }
    found.files += manifest.files();
    Ok(())
}

/// Each once, in the order in which they are stored.
fn copies_of(rows: &[SpanRow]) -> Vec<Used<'_>> {
    let mut all = BTreeMap::new();
    for row in rows {
        for copy in &row.copies {
            let used =
                all.entry(copy.head).or_insert(Used { copy, depths: copy.used.clone(), ends: Vec::new() });
            used.depths = used.depths.start.min(copy.used.start)..used.depths.end.max(copy.used.end);
            used.ends.extend(Some(row.key.node).filter(|end| copy.used.contains(&end.depth)));
        }
    }
    all.into_values().collect()
}

async fn compare(tree: &Arc<Tree>, batch: &[Used<'_>]) -> Outcome<()> {
    let (folder, store) = (Folder::Levels(tree.id), &tree.storage.store);
    let read = |near: &[Place]| {
        let extents = near.iter().map(|place| place.extent).collect();
        let verify = |frame: Bytes| unframe(&frame).is_some().then_some(frame);
        store.read_frames(folder.data(near[0].file), extents, verify)
    };
    let places = batch.iter().flat_map(|used| used.copy.places()).sorted_unstable().dedup().collect_vec();
    let reads = neighbours(&places, BULK_GAP_BYTES, |place| (place.file, place.extent)).map(read);
    let frames = stream::iter(reads.collect_vec()).buffered(READS_IN_FLIGHT).try_concat().await?;
    let frame = |place| frames.get(places.binary_search(&place).ok()?);

    let damaged = |used: &Used| Fault::Damaged(folder.data(used.copy.body.file).path().into());
    let sum_up = |used: &Used| used.sum_up(frame).ok_or_else(|| damaged(used));
    let (ids, stored): (_, Vec<Sum>) = batch.iter().map(sum_up).collect::<Outcome<_>>()?;
    drop(frames);
    let of_blocks = sums::of_blocks(tree, ids).await?;
    let wrong = (0..batch.len()).find(|&at| stored[at] != of_blocks[at]);
    wrong.map_or(Ok(()), |at| Err(damaged(&batch[at])))
}

impl Used<'_> {
    /// `None` if the copy disagrees with itself or with its rows.
    fn sum_up<'a>(&self, frame: impl Fn(Place) -> Option<&'a Bytes>) -> Option<(IdRuns, Sum)> {
        let (ids, sums) = sums::check(self.copy, frame)?;
        let position = |depth: u32| depth.checked_sub(self.copy.held.start);
        let (start, end) = (position(self.depths.start)?, position(self.depths.end)?);
        let sum = Sum(sums.get(end as usize)?.0.wrapping_sub(sums.get(start as usize)?.0));
        let has = |end: &Link| position(end.depth).and_then(|at| ids.nth(at)) == Some(end.id);
        self.ends.iter().all(has).then(|| (ids.slice(start..end), sum))
    }
}
