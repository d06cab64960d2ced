//! A partition's manifest: its runs, where its log starts, and the jobs that may still publish files.

use std::ops::{Range, RangeInclusive};

use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::file::File;
use super::record::{Record, Versioned};
use super::rows::Row;
use super::tally::{Sum, Tally};

/// An absent manifest reads as the default one. Once written it is never deleted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u64,
    /// The first log slot that the runs do not hold. Only slots below it are ever collected.
    pub floor: u64,
    /// Streams numbered below this were opened before the floor.
    pub streams: u32,
    /// The tree was dropped, and everything here is garbage.
    pub closed: bool,
    /// Oldest first. Together they hold the slots below the floor, each once.
    pub runs: Vec<Run>,
    pub tally: Tally,
    pub next_job: u64,
    pub claims: Vec<Claim>,
}

impl Manifest {
    pub fn runs_in(&self, slots: &Range<u64>) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(|run| slots.contains(&run.slots.start))
    }

    /// Puts `run` in the place of the runs that hold its slots, if any do.
    pub fn replace_runs(&mut self, run: Run) {
        self.runs.retain(|old| !run.slots.contains(&old.slots.start));
        self.runs.insert(self.runs.partition_point(|old| old.slots.start < run.slots.start), run);
    }

    /// When the slot before the floor was written.
    pub fn floor_ms(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.last_ms)
    }

    pub fn is_claimed(&self, slots: &Range<u64>) -> bool {
        self.claims.iter().any(|claim| claim.slots.start < slots.end && slots.start < claim.slots.end)
    }

    pub fn claim(&mut self, slots: Range<u64>, token: u64) {
        self.claims.push(Claim { job: self.next_job, token, slots });
        self.next_job += 1;
    }

    /// Removes the claim, and says whether it was there.
    pub fn release(&mut self, claim: &Claim) -> bool {
        self.claims.extract_if(.., |held| held == claim).count() > 0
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
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| u64::from(file.bytes)).sum()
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

/// The right to publish files named after `job`. Whoever removes a claim makes its files garbage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub job: u64,
    /// Random, so that a claimant whose reply was lost can recognise its claim.
    pub token: u64,
    /// The job writes one run for these slots: from the log if they start at the floor, else from runs.
    pub slots: Range<u64>,
}

impl Record for Manifest {
    const MAGIC: [u8; 4] = *b"RLMF";
    /// Its layout is that of format 1, but a program that cannot read its files must stop here.
    const VERSION: u16 = super::LATEST;
}

impl Versioned for Manifest {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}
