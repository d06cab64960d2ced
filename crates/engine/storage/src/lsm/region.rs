//! A **region** is a partition's nodes in a range of slots and a range of ids.
//!
//! It names no file. Slots are committed for good and blocks keep their stamps through every merge, so a region
//! always holds the same nodes, and a scan of any length needs to hold nothing back from compaction.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Code, NodeId, Result};

use super::{FileBlocks, Partition, Slot, Source};
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::format::manifest::Run;
use crate::format::stamps::Stamp;

const RUNS_AT_ONCE: usize = 64;

#[derive(Clone)]
pub struct Region {
    pub partition: Arc<Partition>,
    pub slots: Range<u64>,
    pub ids: Range<NodeId>,
}

/// The part of a region that one file held when it was listed.
#[derive(Clone)]
pub struct RegionFile {
    pub region: Region,
    pub bytes: u64,
    source: Source,
    stamp: Stamp,
    /// Known only of a slot.
    slot: Option<Arc<Slot>>,
}

impl Region {
    pub const ALL_IDS: Range<NodeId> = 0..NodeId::MAX;

    pub fn new(partition: Arc<Partition>, slots: Range<u64>) -> Self {
        Region { partition, slots, ids: Self::ALL_IDS }
    }

    /// Divides it among its files, in the order of slots and then of ids.
    pub fn files(&self) -> BoxStream<'static, Result<RegionFile>> {
        let next = async |mut rest: Region| {
            if rest.slots.is_empty() {
                return Result::<_>::Ok(None);
            }
            // A task of its own, so that a consumer that pauses leaves no read half done.
            let runtime = rest.partition.storage.runtime.clone();
            let (files, end) = runtime.spawn_child(rest.clone().first_files()).await?;
            rest.slots.start = end;
            Ok(Some((stream::iter(files).map(Ok), rest)))
        };
        stream::try_unfold(self.clone(), next).try_flatten().boxed()
    }

    /// Returns the slot at which they end too.
    async fn first_files(self) -> Result<(Vec<RegionFile>, u64)> {
        let (partition, trace) = (&self.partition, &Trace::default());
        let mut view = partition.view(trace).await?;
        if view.manifest.floor <= self.slots.start && view.end() < self.slots.end {
            view = partition.prove(trace).await?;
        }
        if self.slots.start < view.manifest.floor {
            let runs = partition.runs_from(self.slots.start, RUNS_AT_ONCE, trace).await?;
            let follows = |end, run: &Run| (run.slots.start <= end).then_some(run.slots.end);
            let end = runs.iter().try_fold(self.slots.start, follows).filter(|&end| end > self.slots.start);
            let lacks = || Code::Corrupt.error(format!("the runs of {} have a gap", view.key.folder()));
            return Ok((runs.iter().flat_map(|run| self.in_run(run)).collect(), end.ok_or_else(lacks)?));
        }
        if view.end() < self.slots.end {
            return Err(Code::BadRequest.error("the token names appends that this tree does not have"));
        }
        let in_slot = |slot: &Arc<Slot>| RegionFile {
            region: Region { slots: slot.header.number..slot.header.number + 1, ..self.clone() },
            bytes: slot.bytes,
            source: view.slot_source(slot),
            stamp: slot.header.stamp(),
            slot: Some(slot.clone()),
        };
        let slots = view.tail.iter().filter(|slot| self.slots.contains(&slot.header.number));
        Ok((slots.map(in_slot).collect(), self.slots.end))
    }

    fn in_run(&self, run: &Run) -> Vec<RegionFile> {
        let view = self.partition.known();
        let files =
            run.files.iter().filter_map(|file| Some((file, *file.ids.as_ref()?.start()))).collect_vec();
        let in_file = |(at, &(file, first_id)): (usize, _)| {
            let end = files.get(at + 1).map_or(NodeId::MAX, |next| next.1);
            let ids = overlap(&self.ids, &(if at == 0 { 0 } else { first_id }..end))?;
            let region = Region { slots: overlap(&self.slots, &run.slots)?, ids, ..self.clone() };
            let source = view.run_source(file);
            Some(RegionFile { region, bytes: file.bytes.into(), source, stamp: run.stamp(), slot: None })
        };
        files.iter().enumerate().filter_map(in_file).collect()
    }
}

impl RegionFile {
    /// False only if it surely has no event of these kinds.
    pub fn may_have(&self, kinds: &BTreeSet<String>) -> bool {
        let tally = self.slot.as_ref().map(|slot| &slot.header.tally);
        tally.is_none_or(|tally| {
            tally.kinds_truncated || kinds.iter().any(|kind| tally.kinds.contains_key(kind))
        })
    }

    /// Its blocks: in this file, or in those that have replaced it.
    pub async fn open(self) -> Result<Vec<FileBlocks>> {
        let (region, first_try) = (self.region.clone(), Mutex::new(Some(self)));
        let open = || async {
            let listed = first_try.lock().take();
            let files = match listed {
                Some(file) => vec![file],
                None => region.files().try_collect().await?,
            };
            try_join_all(files.into_iter().map(RegionFile::read_index)).await
        };
        region.partition.despite_compaction(&Trace::default(), open).await
    }

    async fn read_index(self) -> Outcome<FileBlocks> {
        let Region { partition, slots, ids } = self.region;
        let index = self.source.index(&partition.storage, &Trace::default()).await?;
        let wanted =
            index.blocks.iter().filter_map(|entry| Some((*entry, overlap(&entry.ids(), &ids)?))).collect();
        Ok(FileBlocks {
            partition,
            file: self.source.file,
            index: Some(index),
            slots,
            stamp: self.stamp,
            wanted,
        })
    }
}

pub(super) fn overlap<T: Ord + Copy>(a: &Range<T>, b: &Range<T>) -> Option<Range<T>> {
    Some(a.start.max(b.start)..a.end.min(b.end)).filter(|both| !both.is_empty())
}
