//! The manifest of a tree's levels, where they are runs that are cut by time and sorted by cell.
//!
//! The crate `cells` has the bytes of the files that it names.

use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::file::Extent;
use super::jobs::{HasJobs, Jobs};
use super::record::{Record, Versioned};
use super::spine::SpineRow;
use super::table::{Merge, Table};
use super::{after_header, old};
use crate::base::wire::unframe;
use crate::skiptree::Link;

/// All that it names is derived. An absent one reads as the default, and everything is then built afresh.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunsManifest {
    pub version: u64,
    /// 0 until [`Self::begin`]. Files of earlier jobs belonged to a manifest that was lost.
    pub first_job: u64,
    /// All that a query may ask, about in the order of their last seconds. None has a node of another.
    pub runs: Vec<CellRun>,
    /// The slots that need no window. Those that had nothing to store are in no run.
    pub taken: Slots,
    /// Those of them whose blocks a window found damaged, and went on without.
    pub left_out: Slots,
    pub put_off: PutOff,
    /// When the newest window began, or 0 if it has left some of its slots to the next.
    pub last_window_ms: u64,
    pub merges: Vec<Merging>,
    pub spine: Table<SpineRow>,
    /// The tops of some cells that began in the newest windows, and still wait for their rows.
    pub tops: Vec<Link>,
    pub trunks: Trunks,
    pub jobs: Jobs<Work>,
    /// The key in the folder after which the search for orphans goes on.
    pub searched_to: String,
    /// The slots that the spans of an earlier release cover, until those are deleted.
    pub history: Option<Slots>,
    /// Whether runs are to replace those spans.
    pub sorts_history: bool,
    pub failing: Failing,
}

/// The jobs that keep ending their nodes, or panicking.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Failing {
    pub jobs: Vec<Strikes>,
    /// Those of the windows that were given up. They are taken, and in no run.
    pub slots: Slots,
    /// When the last job that was given up had been claimed, or 0 if there is none.
    pub given_up_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Strikes {
    /// Of a window, the slots that all its tries have had.
    pub work: Work,
    pub count: u32,
    /// When the first of those tries was claimed.
    pub since_ms: u64,
    pub is_given_up: bool,
}

/// The files that only the spine's rows name. They stay for as long as that spine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trunks {
    /// Those of earlier jobs belonged to a spine that was forgotten.
    pub first_job: u64,
    pub files: u64,
    pub bytes: u64,
}

/// What could not be read, and is tried again with the slots that were left out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PutOff {
    /// They have no row, since a block above them is damaged.
    pub tops: Vec<Link>,
    /// Files of runs that a query could not read.
    pub files: Vec<u64>,
    /// How many tries in a row have gained nothing, and when the last one ended.
    pub tries: u32,
    pub tried_ms: u64,
}

/// Some slots of each partition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slots(pub Vec<RangeSet<u64>>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellRun {
    /// How often its nodes have been merged. A window's is 0.
    pub tier: u8,
    pub slots: Slots,
    /// The least and the greatest of its nodes' stamps, as Unix times.
    pub seconds: RangeInclusive<u64>,
    /// The nodes of its slots, of which it keeps only some.
    pub appended: u64,
    /// The cell with the most nodes, and about how many. `u64::MAX` means that the run [is final](Self::is_final).
    pub largest_cell: (u32, u64),
    /// In the order of their cells. There is at least one. Several have a cell only if it was written in parts: the first of
    /// those may end with it, the last may begin with it, and one may have it in its midst if the others have nothing else.
    pub files: Vec<CellFile>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellFile {
    /// Its name among the folder's data files. No number comes back.
    pub number: u64,
    pub cells: RangeInclusive<u32>,
    /// The index ends the file.
    pub index_at: Extent,
    pub nodes: u64,
}

/// A merge, which is cut into ranges of cells. Its inputs stay among the runs until the last of those is done.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Merging {
    /// By their [ids](CellRun::id), oldest first.
    pub inputs: Vec<u64>,
    /// The ranges of cells that are not merged yet.
    pub left: Vec<RangeInclusive<u32>>,
    pub output: Vec<CellFile>,
    /// Of the output.
    pub largest_cell: (u32, u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Work {
    /// Sorts these slots of each partition into a run.
    Window(Vec<Range<u64>>),
    /// One range of the merge of these runs.
    Merge {
        inputs: Vec<u64>,
        cells: RangeInclusive<u32>,
    },
    Spine(Merge),
    /// Adds the rows of the waiting tops with their trunks, or in a repair those that the spine has lost.
    Rows,
    /// Tries again what is left out or put off.
    Retry,
    /// A window of the history.
    History(Vec<Range<u64>>),
    DeleteSpans,
}

impl RunsManifest {
    /// As [`Jobs::begin`].
    pub fn begin(&mut self, unix_ms: u64) {
        self.jobs.begin(&mut self.version, &mut self.first_job, unix_ms);
    }

    pub fn has_begun(&self) -> bool {
        self.first_job > 0
    }

    /// The first slot of a partition that has neither a window nor spans.
    pub fn cursor(&self, partition: u16) -> u64 {
        let start = self.history.as_ref().map_or(0, |history| history.cursor(partition));
        let taken = self.taken.0.get(usize::from(partition)).and_then(|slots| slots.get(&start));
        taken.map_or(start, |slots| slots.end)
    }

    pub fn run(&self, id: u64) -> Option<&CellRun> {
        self.runs.iter().find(|run| run.id() == id)
    }

    pub fn file_count(&self) -> u64 {
        self.files().count() as u64 + self.spine.file_count() + self.trunks.files
    }

    pub fn bytes(&self) -> u64 {
        self.files().map(CellFile::bytes).sum::<u64>() + self.spine.bytes() + self.trunks.bytes
    }

    /// Of the runs, with those of unfinished merges.
    pub fn files(&self) -> impl Iterator<Item = &CellFile> {
        self.runs.iter().flat_map(|run| &run.files).chain(self.merges.iter().flat_map(|merge| &merge.output))
    }
}

impl Slots {
    pub fn of(ranges: &[Range<u64>]) -> Slots {
        let set = |slots: &Range<u64>| RangeSet::from_iter((!slots.is_empty()).then(|| slots.clone()));
        Slots(ranges.iter().map(set).collect())
    }

    /// The first slot of a partition that is not among them.
    pub fn cursor(&self, partition: u16) -> u64 {
        let first = self.0.get(usize::from(partition)).and_then(|slots| slots.get(&0));
        first.map_or(0, |slots| slots.end)
    }

    pub fn contains(&self, partition: u16, slot: u64) -> bool {
        self.0.get(usize::from(partition)).is_some_and(|slots| slots.contains(&slot))
    }

    pub fn covers(&self, other: &Slots) -> bool {
        let mut rest = other.clone();
        rest.remove(self);
        rest.0.iter().all(RangeSet::is_empty)
    }

    pub fn overlaps(&self, other: &Slots) -> bool {
        self.0.iter().zip(&other.0).any(|(own, other)| own.intersection(other).next().is_some())
    }

    pub fn insert(&mut self, partition: u16, slots: Range<u64>) {
        self.0.resize(self.0.len().max(usize::from(partition) + 1), RangeSet::new());
        self.0[usize::from(partition)].insert(slots);
    }

    pub fn add(&mut self, more: &Slots) {
        self.0.resize(self.0.len().max(more.0.len()), RangeSet::new());
        self.0.iter_mut().zip(&more.0).for_each(|(own, more)| own.extend(more.iter().cloned()));
    }

    pub fn remove(&mut self, some: &Slots) {
        for (own, some) in self.0.iter_mut().zip(&some.0) {
            some.iter().for_each(|slots| own.remove(slots.clone()));
        }
    }
}

impl CellRun {
    /// The number of its first file.
    pub fn id(&self) -> u64 {
        self.files[0].number
    }

    pub fn bytes(&self) -> u64 {
        self.files.iter().map(CellFile::bytes).sum()
    }

    /// Whether it is never merged, since its merge was given up.
    pub fn is_final(&self) -> bool {
        self.largest_cell.1 == u64::MAX
    }

    pub fn make_final(&mut self) {
        self.largest_cell.1 = u64::MAX;
    }

    pub fn allow_merging(&mut self) {
        if self.is_final() {
            self.largest_cell.1 = 0;
        }
    }

    pub fn files_of(&self, cell: u32) -> impl Iterator<Item = &CellFile> {
        let before =
            self.files[..self.files.partition_point(|file| *file.cells.start() <= cell)].iter().rev();
        let near = before
            .take_while_inclusive(move |file| file.only_cell().is_some() || *file.cells.start() == cell);
        near.filter(move |file| file.cells.contains(&cell))
    }

    /// Whether this file of it passes into the next run as it is. It has only parts of a cell that a merge has found too large,
    /// so another would gain nothing.
    pub fn passes_on(&self, file: &CellFile) -> bool {
        self.tier > 0 && file.only_cell().is_some_and(|cell| self.files_of(cell).nth(1).is_some())
    }
}

impl CellFile {
    pub fn only_cell(&self) -> Option<u32> {
        (self.cells.start() == self.cells.end()).then(|| *self.cells.start())
    }

    pub fn bytes(&self) -> u64 {
        u64::from(self.index_at.start) + u64::from(self.index_at.len)
    }
}

impl Record for RunsManifest {
    const MAGIC: [u8; 4] = *b"RLCM";
    const VERSION: u16 = 12;

    fn decode(bytes: &[u8]) -> Option<Self> {
        let record = unframe(bytes)?;
        let Some(old_fields) = after_header(record, Self::MAGIC, Self::VERSION - 1) else {
            return postcard::from_bytes(after_header(record, Self::MAGIC, Self::VERSION)?).ok();
        };
        // The merges of format 11 gave up at cells that are now written in parts.
        let mut manifest: RunsManifest = old::extended(old_fields, Failing::default())?;
        manifest.runs.iter_mut().for_each(CellRun::allow_merging);
        Some(manifest)
    }
}

impl Versioned for RunsManifest {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

impl HasJobs for RunsManifest {
    type Work = Work;

    fn jobs(&self) -> &Jobs<Work> {
        &self.jobs
    }

    fn jobs_mut(&mut self) -> &mut Jobs<Work> {
        &mut self.jobs
    }
}
