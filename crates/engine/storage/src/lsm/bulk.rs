//! Visits the blocks of many nodes at once, with one request for those that lie close together.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Code, NodeId, Result};

use super::Partition;
use super::blocks::Location;
use crate::base::fault::Outcome;
use crate::base::wire::unframe;
use crate::base::{Budget, Trace, id};
use crate::format::contents::event_bytes;
use crate::format::file::{BlockEntry, Extent, Index};
use crate::format::names::{FileKey, FileName, job_of};
use crate::store::{self, JOB_GAP_BYTES, Stored};

const LOOKUPS_IN_FLIGHT: usize = 32;
const READS_IN_FLIGHT: usize = 64;
/// A visit may hold a block's payloads so many times.
const DECODED_COPIES: u64 = 4;

/// One block's head or body, with the wanted nodes that it holds. Each comes with the caller's own note.
pub struct Visit<'a, N> {
    pub entry: BlockEntry,
    /// From the claim of the job that wrote its file to that of its partition's newest job.
    pub age_ms: u64,
    pub frame: &'a [u8],
    pub wanted: &'a [(NodeId, N)],
}

#[derive(Clone, Copy)]
pub enum Section {
    Head,
    Body,
}

impl Section {
    fn of(self, entry: &BlockEntry) -> Extent {
        match self {
            Section::Head => entry.head,
            Section::Body => entry.body,
        }
    }

    /// What its frame expands to.
    fn decoded_bytes(self, frame: &[u8]) -> u64 {
        match self {
            Section::Head => 0,
            Section::Body => event_bytes(frame).unwrap_or(0),
        }
    }
}

pub struct Visitor<F> {
    pub section: Section,
    /// For the bytes that are read and not yet visited.
    pub buffers: Arc<Budget>,
    /// For the block that a visit is decoding.
    pub scratch: Arc<Budget>,
    /// Set when a block is passed over.
    pub has_met_damage: Arc<AtomicBool>,
    /// Runs away from the I/O threads, once for the blocks of each request.
    pub visit: F,
}

/// A block, and the positions of the wanted nodes that it holds.
type Located = (Location, Range<usize>);

impl Partition {
    /// `wanted` must be in order. Nothing is cached, and a block that is damaged is passed over.
    pub async fn visit_blocks<N, F>(
        self: Arc<Self>,
        wanted: Vec<(NodeId, N)>,
        visitor: Arc<Visitor<F>>,
    ) -> Result<()>
    where
        N: Send + Sync + 'static,
        F: Fn(&[Visit<N>]) -> Result<()> + Send + Sync + 'static,
    {
        let (wanted, section) = (Arc::new(wanted), visitor.section);
        let mut start = 0;
        // Only a block tells where the next begins, so a long stream is cut into parts that are located side by side.
        let streams = wanted.chunk_by(|a, b| id::same_stream(a.0, b.0));
        let parts =
            streams.flat_map(|stream| stream.chunks(wanted.len().div_ceil(LOOKUPS_IN_FLIGHT))).map(|part| {
                start += part.len();
                start - part.len()..start
            });
        let locate = parts.map(|positions| self.locate_sound(&wanted, positions, &visitor)).collect_vec();
        let mut blocks = stream::iter(locate).buffer_unordered(LOOKUPS_IN_FLIGHT).try_concat().await?;
        blocks.sort_unstable_by_key(|(at, held)| (at.file.name, at.entry.first_id, held.start));
        blocks.dedup_by(|(next, more), (at, held)| {
            let goes_on =
                (next.file, next.entry.first_id, more.start) == (at.file, at.entry.first_id, held.end);
            held.end = if goes_on { more.end } else { held.end };
            goes_on
        });

        let visit_together = async |blocks: &[Located]| {
            let bytes =
                section.of(&blocks[0].0.entry).through(section.of(&blocks[blocks.len() - 1].0.entry)).len;
            let _buffer = visitor.buffers.reserve(bytes.into()).await;
            let Some(frames) = visitor.unless_damaged(self.read_frames(&wanted, blocks, section).await)?
            else {
                return Ok(());
            };
            let (wanted, visitor, jobs) = (wanted.clone(), visitor.clone(), self.known().manifest.jobs.next);
            let largest = frames.iter().map(|(_, frame)| section.decoded_bytes(frame)).max().unwrap_or(0);
            let scratch = visitor.scratch.reserve(DECODED_COPIES * largest).await;
            let work = frames.iter().map(|(_, frame)| 4 * frame.len()).sum::<usize>().max(largest as usize);
            let visit = move || {
                let _scratch = scratch;
                let visits = frames.iter().map(|((at, positions), frame)| Visit {
                    entry: at.entry,
                    age_ms: match at.file.name {
                        FileName::Data(name) => jobs.saturating_sub(job_of(name)),
                        FileName::Slot(_) | FileName::Piece(..) => 0,
                    },
                    frame,
                    wanted: &wanted[positions.clone()],
                });
                (visitor.visit)(&visits.collect_vec())
            };
            self.storage.runtime.compute(work, visit).await
        };
        let requests = store::neighbours(&blocks, JOB_GAP_BYTES, |(at, _)| (at.file, section.of(&at.entry)));
        let visits = requests.map(visit_together).collect_vec();
        stream::iter(visits).buffer_unordered(READS_IN_FLIGHT).try_collect().await
    }

    /// The sound blocks of one stream that hold the nodes at these positions.
    async fn locate_sound<N, F>(
        self: &Arc<Self>,
        wanted: &[(NodeId, N)],
        mut positions: Range<usize>,
        visitor: &Visitor<F>,
    ) -> Result<Vec<Located>> {
        let (trace, mut blocks) = (Trace::default(), Vec::<Located>::new());
        while !positions.is_empty() {
            let mut next = blocks.last().and_then(|(last, _)| self.locate_in(last.file, wanted, &positions));
            if next.is_none() {
                let first = || self.locate_first(wanted, positions.clone());
                next = visitor.unless_damaged(self.despite_compaction(&trace, first).await)?.flatten();
            }
            positions.start = next.as_ref().map_or(positions.start + 1, |(_, held)| held.end);
            blocks.extend(next);
        }
        Ok(blocks)
    }

    /// A stream's next block is mostly in the same file, and then needs no search of the runs and the archive.
    fn locate_in<N>(
        &self,
        file: FileKey,
        wanted: &[(NodeId, N)],
        positions: &Range<usize>,
    ) -> Option<Located> {
        let (index, id) = (self.storage.indexes.get::<Index>(&Stored(file, 0))?, wanted[positions.start].0);
        let entry = *index.around(id).0.filter(|entry| entry.ids().contains(&id))?;
        Some(holding(Location { file, entry }, wanted, positions))
    }

    async fn locate_first<N>(
        self: &Arc<Self>,
        wanted: &[(NodeId, N)],
        positions: Range<usize>,
    ) -> Outcome<Option<Located>> {
        let location = self.locate(wanted[positions.start].0, &Trace::default()).await?;
        Ok(location.map(|at| holding(at, wanted, &positions)))
    }

    /// Blocks that a merge has moved meanwhile are located again.
    async fn read_frames<N>(
        self: &Arc<Self>,
        wanted: &[(NodeId, N)],
        blocks: &[Located],
        section: Section,
    ) -> Result<Vec<(Located, Bytes)>> {
        let first_try = Mutex::new(Some(blocks.to_vec()));
        let read = async |blocks: &[Located]| {
            let extents = blocks.iter().map(|(at, _)| section.of(&at.entry)).collect();
            let verify = |frame: Bytes| unframe(&frame).is_some().then_some(frame);
            let frames = self.storage.store.read_frames(blocks[0].0.file, extents, verify).await?;
            Outcome::Ok(blocks.iter().cloned().zip(frames).collect_vec())
        };
        let read_all = || async {
            let located = first_try.lock().take();
            let blocks = match located {
                Some(blocks) => blocks,
                None => {
                    let again = blocks.iter().map(|(_, held)| self.locate_first(wanted, held.clone()));
                    try_join_all(again).await?.into_iter().flatten().collect()
                }
            };
            let requests =
                store::neighbours(&blocks, JOB_GAP_BYTES, |(at, _)| (at.file, section.of(&at.entry)));
            Ok(try_join_all(requests.map(&read).collect_vec()).await?.concat())
        };
        self.despite_compaction(&Trace::default(), read_all).await
    }
}

impl<F> Visitor<F> {
    fn unless_damaged<T>(&self, read: Result<T>) -> Result<Option<T>> {
        match read {
            Err(error) if error.code == Code::Corrupt => {
                tracing::warn!(%error, "passing over damaged blocks");
                self.has_met_damage.store(true, Relaxed);
                Ok(None)
            }
            read => read.map(Some),
        }
    }
}

/// A block, with the first of these positions and all the next that it holds.
fn holding<N>(at: Location, wanted: &[(NodeId, N)], positions: &Range<usize>) -> Located {
    let held = wanted[positions.clone()].iter().take_while(|(id, _)| *id < at.entry.ids().end).count();
    (at, positions.start..positions.start + held)
}
