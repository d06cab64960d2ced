//! A partition's manifest: its archive and recent runs, where its log starts, and its jobs.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::archive::{Archive, Totals};
use super::epoch::{Epoch, Epochs};
use super::file::File;
use super::jobs::{HasJobs, Jobs};
use super::record::{Record, Versioned, framed};
use super::rows::Row;
use super::stamps::Stamp;
use super::table::{self, Merge, Table};
use super::tally::{KindCount, Sum, Tally};
use super::ties::Ties;
use super::{after_header, old};
use crate::base::Settings;
use crate::base::wire::unframe;

/// Until it is first written, it reads as the default one. It is never deleted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u64,
    /// The first log slot that the runs do not hold. Only slots below it are ever collected.
    pub floor: u64,
    /// Streams numbered below this were opened before the floor.
    pub streams: u32,
    /// The tree was dropped, and everything here is garbage.
    pub closed: bool,
    pub archive: Archive,
    /// Oldest first. Together they hold the slots from the archive's end to the floor, each once.
    pub runs: Vec<Run>,
    pub tally: Tally,
    /// Counts to add to the tally's.
    pub kinds: Table<KindCount>,
    pub jobs: Jobs<Work>,
    /// The key in the folder after which the search for orphans goes on.
    pub searched_to: String,
    /// Runs below this slot came from an earlier format, or waited for those. They hold up no append.
    pub inherited_below: u64,
    /// Runs below this slot were merged by an earlier format, which made no rows for children.
    pub unindexed_below: u64,
    /// It came from an earlier format, whose packs are still to be deleted.
    pub may_have_packs: bool,
    /// Of the slot before the floor.
    pub epoch: Epoch,
    /// Of the slots before the floor. These three follow the rest.
    #[serde(skip)]
    pub ties: Ties,
    /// The slots whose ties are still to be rebuilt. An earlier release may have dropped any.
    #[serde(skip)]
    pub untied: Range<u64>,
    #[serde(skip)]
    pub log: Epochs,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Work {
    /// Writes one run for these slots: from the log if they start at the floor or later, else from runs.
    Merge(Range<u64>),
    /// Archives the oldest run, which has these slots.
    Archive(Range<u64>),
    /// Merges in the tables.
    Pointers(Merge),
    Rows(Merge),
    Kinds(Merge),
}

impl Manifest {
    pub fn runs_in(&self, slots: &Range<u64>) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(|run| slots.contains(&run.slots.start))
    }

    /// Puts `run` in the place of the runs that hold its slots, if any do.
    pub fn replace_runs(&mut self, run: Run) {
        let replaced = self.runs.extract_if(.., |old| run.slots.contains(&old.slots.start));
        self.jobs.discard_files(replaced.flat_map(|old| old.files).map(|file| file.name));
        self.runs.insert(self.runs.partition_point(|old| old.slots.start < run.slots.start), run);
    }

    /// When the slot before the floor was written.
    pub fn floor_ms(&self) -> u64 {
        self.runs.last().map_or(self.archive.totals.last_ms, |run| run.last_ms)
    }

    pub fn is_claimed(&self, slots: &Range<u64>) -> bool {
        self.jobs.claims.iter().any(|claim| match &claim.work {
            Work::Merge(taken) | Work::Archive(taken) => taken.start < slots.end && slots.start < taken.end,
            _ => false,
        })
    }

    /// How full the manifest is of runs or of their files, in percent. Appends wait at 100.
    pub fn backlog_percent(&self, settings: &Settings) -> usize {
        let runs = &self.runs[self.runs.partition_point(|run| run.slots.end <= self.inherited_below)..];
        let files: usize = runs.iter().map(|run| run.files.len()).sum();
        let runs = runs.len().max(self.kinds.runs.len());
        (100 * runs / settings.backlog_runs).max(100 * files / settings.backlog_files)
    }

    /// The data files whose names are in the manifest itself.
    pub fn named_files(&self) -> impl Iterator<Item = u64> {
        let of_runs = self.runs.iter().flat_map(|run| &run.files).map(|file| file.name);
        of_runs.chain(self.table_segments().map(|(name, ..)| name))
    }

    /// How many data files are live, and their bytes.
    pub fn stored(&self) -> (u64, u64) {
        let of_runs = self.runs.iter().map(|run| (run.files.len() as u64, run.bytes()));
        let all = of_runs.chain(self.table_segments().map(|(_, files, bytes)| (files, bytes)));
        let Totals { files, bytes, .. } = self.archive.totals;
        all.fold((files, bytes), |total, more| (total.0 + more.0, total.1 + more.1))
    }

    /// The name, files and bytes of each.
    fn table_segments(&self) -> impl Iterator<Item = (u64, u64, u64)> {
        fn of<R: table::Row>(table: &Table<R>) -> impl Iterator<Item = (u64, u64, u64)> {
            table.segments().map(|segment| (segment.name, segment.files, segment.bytes))
        }
        of(&self.archive.pointers).chain(of(&self.archive.rows)).chain(of(&self.kinds))
    }
}

/// Files that are sorted as one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub slots: Range<u64>,
    /// When its first and last slots were written.
    pub first_ms: u64,
    pub last_ms: u64,
    pub sum: Sum,
    pub files: Vec<RunFile>,
}

impl Run {
    /// How long its log took to gather it.
    pub fn fill(&self) -> Duration {
        Duration::from_millis(self.last_ms.saturating_sub(self.first_ms))
    }

    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| u64::from(file.bytes)).sum()
    }

    /// For its blocks that have none, since an earlier format merged them.
    pub fn stamp(&self) -> Stamp {
        Stamp { slot: self.slots.start, ms: self.last_ms }
    }

    /// Whether it is merged no more, and is to be archived.
    pub fn is_full(&self, settings: &Settings) -> bool {
        self.bytes() >= settings.full_run_bytes || self.files.len() >= settings.full_run_files
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunFile {
    pub name: u64,
    pub bytes: u32,
    pub index_end: u32,
    /// The first ids of its first and last entries.
    pub ids: Option<RangeInclusive<NodeId>>,
    pub rows: Option<RangeInclusive<Row>>,
}

impl RunFile {
    pub fn of(name: u64, file: &File) -> Self {
        let (blocks, pages) = (&file.index.blocks, &file.index.pages);
        RunFile {
            name,
            bytes: file.bytes.len() as u32,
            index_end: file.prelude.index_end,
            ids: blocks.first().zip(blocks.last()).map(|(first, last)| first.first_id..=last.first_id),
            rows: pages.first().zip(pages.last()).map(|(first, last)| first.first..=last.last),
        }
    }
}

impl Record for Manifest {
    const MAGIC: [u8; 4] = *b"RLMF";
    const VERSION: u16 = 8;

    fn encode(&self) -> Bytes {
        framed(Self::MAGIC, Self::VERSION, &(self, &self.ties, &self.untied, &self.log))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let record = unframe(bytes)?;
        if after_header(record, Self::MAGIC, Self::VERSION - 1).is_some() {
            return old::manifest::decode(record);
        }
        let (manifest, ties, untied, log) =
            postcard::from_bytes(after_header(record, Self::MAGIC, Self::VERSION)?).ok()?;
        Some(Manifest { ties, untied, log, ..manifest })
    }
}

impl Versioned for Manifest {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

/// The upper half of a recovery's seal.
pub const RECOVERING: u64 = 0xffff_fffe;
/// The upper half of the id of an epoch whose merged slots a recovery has thinned.
pub const THINNED: u64 = 0xffff_fffd;

pub fn is_of_a_recovery(seal: u64) -> bool {
    seal >> 32 == RECOVERING
}

impl Manifest {
    pub fn is_frozen(&self) -> bool {
        is_of_a_recovery(self.log.seal)
    }

    /// It stays so until its next merge of the log, which waits for its thaw.
    pub fn is_thinned(&self) -> bool {
        self.epoch.id >> 32 == THINNED
    }
}

impl HasJobs for Manifest {
    type Work = Work;

    fn jobs(&self) -> &Jobs<Work> {
        &self.jobs
    }

    fn jobs_mut(&mut self) -> &mut Jobs<Work> {
        &mut self.jobs
    }
}
