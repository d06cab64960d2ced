//! The files of a view, each with its index or the way to it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use rootline_protocol::NodeId;

use super::{Slot, Storage, View};
use crate::base::fault::Outcome;
use crate::base::{Trace, id};
use crate::format::file::{Extent, Index};
use crate::format::manifest::{Run, RunFile};
use crate::format::names::FileKey;
use crate::format::rows::Row;
use crate::store::{Fetched, Stored};

/// A file to read from, with its index or the way to it.
#[derive(Clone)]
pub struct Source {
    pub file: FileKey,
    index: Result<Arc<Index>, Extent>,
    /// The whole file and its offset in its object, if it has been read. It is not verified.
    pub(super) whole: Option<(Bytes, u32)>,
}

impl View {
    pub fn slot_source(&self, slot: &Slot) -> Source {
        let whole = slot.whole.as_ref().map(|(bytes, _)| (bytes.clone(), slot.offset));
        Source { file: self.file_of(slot), index: Ok(slot.index.clone()), whole }
    }

    /// For scans, which would otherwise read its heads, bodies and rows apart.
    pub async fn whole_slot_source(&self, storage: &Storage, slot: &Slot) -> Outcome<Source> {
        let mut source = self.slot_source(slot);
        let read_ahead = slot.read_ahead.lock().take();
        source.whole = source.whole.or(read_ahead.map(|(bytes, _)| (bytes, slot.offset)));
        if source.whole.is_none() && !slot.index.blocks.is_empty() {
            let whole = |bytes| Some((bytes, slot.offset));
            source.whole = storage.store.read_frames(source.file, vec![slot.extent()], whole).await?.pop();
        }
        Ok(source)
    }

    pub fn run_source(&self, file: &RunFile) -> Source {
        Source::unread(self.key.data(file.name), file.index_end)
    }

    pub fn run_sources(&self, run: &Run) -> Vec<Source> {
        run.files.iter().map(|file| self.run_source(file)).collect()
    }

    pub fn run_sources_with_rows(&self, run: &Run, range: &RangeInclusive<Row>) -> Vec<Source> {
        let overlaps =
            |rows: &RangeInclusive<Row>| rows.start() <= range.end() && range.start() <= rows.end();
        let files = run.files.iter().filter(|file| file.rows.as_ref().is_some_and(overlaps));
        files.map(|file| self.run_source(file)).collect()
    }

    /// Every file that is not archived, oldest first.
    pub fn sources(&self) -> impl Iterator<Item = Source> {
        let runs = self.manifest.runs.iter().flat_map(|run| self.run_sources(run));
        runs.chain(self.tail.iter().map(|slot| self.slot_source(slot)))
    }

    /// For each recent run, newest first, the one file that could hold `id`'s stream's last entry up to `id`.
    pub fn run_sources_for(&self, id: NodeId) -> impl Iterator<Item = Source> {
        self.manifest.runs.iter().rev().filter_map(move |run| {
            let starts_by_id = |file: &RunFile| file.ids.as_ref().is_some_and(|ids| *ids.start() <= id);
            let file = run.files[..run.files.partition_point(starts_by_id)].last()?;
            (*file.ids.as_ref()?.end() >= id::stream_start(id)).then(|| self.run_source(file))
        })
    }
}

impl Source {
    pub(super) fn unread(file: FileKey, index_end: u32) -> Source {
        Source { file, index: Err(Extent::first(index_end)), whole: None }
    }

    pub fn cached_index(&self, storage: &Storage) -> Option<Arc<Index>> {
        self.index.clone().ok().or_else(|| storage.indexes.get(&Stored(self.file, 0)))
    }

    pub async fn index(&self, storage: &Storage, trace: &Trace) -> Outcome<Arc<Index>> {
        match self.index {
            Ok(ref index) => Ok(index.clone()),
            Err(extent) => {
                let decode = |read: Fetched| Index::decode(&read.bytes);
                storage.indexes.read(&storage.store, self.file, extent, trace, decode).await
            }
        }
    }
}
