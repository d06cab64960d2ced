//! Reads the runs that a task is about.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Error, NodeId};

use crate::base::fault::Outcome;
use crate::base::wire::unframe;
use crate::base::{Trace, id};
use crate::format::block::Head;
use crate::format::manifest::Run;
use crate::format::rows::Row;
use crate::lsm::{FileBlocks, Partition, Region, RegionFile, StampedHead};

/// A task works on one file while it reads the next.
pub const FILES_IN_MEMORY: usize = 2;

/// Those that hold these merged slots.
pub async fn runs(partition: &Arc<Partition>, slots: &Range<u64>) -> Outcome<Vec<Run>> {
    let (mut runs, mut next, trace) = (Vec::new(), slots.start, &Trace::default());
    while next < slots.end {
        let run = partition.runs_from(next, 1, trace).await?.pop();
        let run = run.ok_or_else(|| Error::unavailable("a pruning is ahead of its partition"))?;
        next = run.slots.end;
        runs.push(run);
    }
    Ok(runs)
}

pub async fn rows(partition: &Partition, runs: &[Run], range: &RangeInclusive<Row>) -> Outcome<Vec<Row>> {
    let view = partition.known();
    let scan =
        |run| partition.scan(view.run_sources_with_rows(run, range), range, usize::MAX, Trace::default());
    Ok(futures::future::try_join_all(runs.iter().map(scan).collect_vec()).await?.concat())
}

pub fn files(
    partition: &Arc<Partition>,
    slots: &Range<u64>,
) -> impl Stream<Item = Outcome<FileBlocks>> + use<> {
    let opened = Region::new(partition.clone(), slots.clone())
        .files()
        .map_ok(RegionFile::open)
        .try_buffered(FILES_IN_MEMORY);
    opened.map_ok(|files| stream::iter(files).map(Ok)).try_flatten().boxed()
}

/// The wanted blocks' heads, each with its body if it `needs_body`.
pub async fn read(
    blocks: FileBlocks,
    needs_body: impl Fn(&Head) -> bool,
) -> Outcome<Vec<(StampedHead, Option<Bytes>)>> {
    let storage = blocks.partition.storage.clone();
    let (heads, mut bodies) = (blocks.heads().await?, Vec::new());
    let needed = heads
        .iter()
        .filter(|block| needs_body(&block.head))
        .map(|block| (block.file, block.entry.body))
        .collect_vec();
    for in_file in needed.chunk_by(|a, b| a.0 == b.0).collect_vec() {
        let verify = |frame: Bytes| unframe(&frame).is_some().then_some(frame);
        let extents = in_file.iter().map(|&(_, body)| body).collect();
        bodies.extend(storage.store.read_frames(in_file[0].0, extents, verify).await?);
    }
    let mut bodies = bodies.into_iter();
    let with_body = |block: StampedHead| {
        let body = if needs_body(&block.head) { bodies.next() } else { None };
        (block, body)
    };
    Ok(heads.into_iter().map(with_body).collect())
}

/// The ids that the file has of each stream.
pub fn streams(file: &FileBlocks) -> impl Iterator<Item = Range<NodeId>> {
    let streams = file.wanted.chunk_by(|a, b| id::same_stream(a.1.start, b.1.start));
    streams.map(|blocks| blocks[0].1.start..blocks[blocks.len() - 1].1.end)
}
