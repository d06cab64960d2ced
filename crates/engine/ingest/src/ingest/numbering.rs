//! Gives each new stream its first id.
//!
//! An owner starts at a random stream number in its partition's newest bank, and counts up to the next number
//! that is taken. Its streams all start at one random sequence number. So nothing that the store remembers
//! predicts the next id: not another tree's, and not this tree's own after it was put back to a backup.
//!
//! Each opened stream is an index row, which is how a taken number is known. Formats 1 and 2 **counted** a
//! partition's streams instead, in the bank of its own number, and began each at sequence 0.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rootline_protocol::{NodeId, Result, limits};
use tokio::sync::Mutex;

use super::pieces::{Commit, Entry, Pieces};
use crate::base::Trace;
use crate::base::id::{self, STREAMS, mix};
use crate::catalog::{Tree, lifecycle};
use crate::format::rows::Term;
use crate::lsm::Partition;

/// A stream starts below this sequence number, which leaves it all its ids.
const FIRST_SEQUENCES: u64 = 1 << 28;
const _: () = assert!(FIRST_SEQUENCES + limits::STREAM_IDS + limits::BATCH_NODES as u64 <= 1 << 32);
/// A bank is full once this many random numbers in a row are taken. At two thirds that is 1 in 17,000.
const TRIES: usize = 24;

pub struct Numbering {
    tree: Arc<Tree>,
    pub partition: Arc<Partition>,
    counted: Range<u32>,
    free: Mutex<Free>,
}

#[derive(Default)]
struct Free {
    /// From the next stream's first id to the next stream that is taken.
    ids: Range<NodeId>,
    /// The next series may have another bank.
    series: u64,
    /// Of the last opening. Until then its row is in no file.
    commit: Option<Commit>,
}

impl Numbering {
    /// Streams numbered below `counted` were opened by format 1 or 2.
    pub fn new(tree: Arc<Tree>, partition: Arc<Partition>, counted: u32) -> Self {
        Numbering { counted: tree.first_stream..counted, tree, partition, free: Mutex::default() }
    }

    /// Queues the opening of a stream, and returns its first id and its series.
    ///
    /// `seed` must be new since this node started. Owners with the same one give out ids that are close
    /// together, which keeps the links between their streams short.
    pub async fn open(&self, pieces: &Arc<Pieces>, seed: u64) -> Result<(NodeId, u64, Commit)> {
        let (mut free, series) = (self.free.lock().await, self.series());
        if free.ids.is_empty() || free.series != series {
            if let Some(commit) = free.commit.clone() {
                commit.wait().await?;
            }
            // guard random-first-ids: `mix(seed ^ self.tree.id)` -> `0 * seed`
            free.ids = self.find_free(mix(seed ^ self.tree.id)).await?;
            free.series = series;
        }
        let first_id = free.ids.start;
        free.ids.start += id::new(0, 1, 0);
        let terms = (series != 0).then_some(Term::series(series)).into_iter().chain([Term::STREAM]);
        let rows = terms.map(|term| term.row(first_id)).collect();
        let commit = pieces.push(Entry { rows, ..Entry::default() });
        free.commit = Some(commit.clone());
        Ok((first_id, series, commit))
    }

    /// Of the streams that take more nodes.
    pub fn series(&self) -> u64 {
        self.tree.series()
    }

    /// For an id of a stream whose opening is committed. `None` if the stream has ended.
    pub async fn series_of(&self, id: NodeId) -> Result<Option<u64>> {
        // guard rollbacks-end-named-streams: if $ && false
        if self.tree.may_have_names() && self.tree.has_ended_by_name(id).await? {
            return Ok(None);
        }
        let (series, trace) = (self.series(), &Trace::default());
        let rows =
            Term::series(series).row(id::stream_start(id))..=Term::series(series).row(id::stream_end(id));
        Ok((series == 0 || !self.partition.rows(&rows, 1, trace).await?.is_empty()).then_some(series))
    }

    /// The first id of the stream with `id`'s bank and number, if its opening is committed.
    pub async fn first_id(&self, id: NodeId) -> Result<Option<NodeId>> {
        if id::bank(id) == self.partition.key.number && self.counted.contains(&id::stream(id)) {
            return Ok(Some(id::stream_start(id)));
        }
        self.first_opened(id::stream_start(id)..=id::stream_end(id)).await
    }

    async fn find_free(&self, seed: u64) -> Result<Range<NodeId>> {
        let (number, sequence) = (self.partition.key.number, (mix(seed) % FIRST_SEQUENCES) as u32);
        let mut random = seed;
        loop {
            let bank = self.tree.newest_bank(number);
            let (streams, last) = (self.streams_of(bank), *id::in_bank(bank).end());
            for _ in (0..TRIES).take_while(|_| !streams.is_empty()) {
                let first_id =
                    id::new(bank, streams.start + (random % streams.len() as u64) as u32, sequence);
                let taken = self.first_opened(id::stream_start(first_id)..=last).await?;
                // guard taken-stream-numbers: `taken`
                //   -> `taken.filter(|&taken| id::same_stream(taken, first_id))`
                let free = first_id..taken.map_or(last + 1, id::stream_start);
                if !free.is_empty() {
                    return Ok(free);
                }
                random = self.tree.storage.runtime.random();
            }
            lifecycle::add_bank(&self.tree, number, bank).await?;
        }
    }

    /// The numbers that a bank may give out.
    fn streams_of(&self, bank: u16) -> Range<u32> {
        // The name's earlier trees keep their counted streams, in every bank, unless that leaves too few.
        let earlier = self.tree.first_stream.min(STREAMS / 2);
        let counted = if bank == self.partition.key.number { self.counted.end } else { 0 };
        (STREAMS - self.tree.storage.settings.bank_streams).max(earlier).max(counted)..STREAMS
    }

    async fn first_opened(&self, ids: RangeInclusive<NodeId>) -> Result<Option<NodeId>> {
        let rows = Term::STREAM.row(*ids.start())..=Term::STREAM.row(*ids.end());
        Ok(self.partition.rows(&rows, 1, &Trace::default()).await?.first().map(|&[_, _, id]| id))
    }
}
