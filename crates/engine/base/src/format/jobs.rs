//! What a root record keeps of its jobs: who may publish files, and which files wait to be deleted.

use std::ops::Range;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::names::{FileName, job_of};

/// At about 10 bytes each, these keep a root small when deletes fail for long. They hold half an hour of a busy partition.
const MOST_GARBAGE: usize = 8192;
const MOST_UNPUBLISHED: usize = 256;

/// `W` describes a job's work.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Jobs<W> {
    /// Files are named after their jobs, so no number may come back. See [`Self::catch_up`].
    pub next: u64,
    pub claims: Vec<Claim<W>>,
    /// Oldest first.
    pub garbage: Vec<Garbage>,
    /// How many entries have left the front of `garbage`.
    pub collected: u64,
    /// How many of those were pushed out undeleted. Only a listing finds their files.
    pub overflowed: u64,
    /// The last jobs that were never published. Any file of theirs is an orphan.
    pub unpublished: Vec<u64>,
}

/// The right to publish files named after `job`. Whoever removes a claim unpublished makes them garbage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim<W> {
    pub job: u64,
    /// Random, so that a claimant whose reply was lost can recognise its claim.
    pub token: u64,
    /// The member that runs the job.
    pub holder: u64,
    pub work: W,
}

/// Tells a claim from one of the same number in another history of its root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClaimId {
    pub job: u64,
    pub token: u64,
}

/// Files that no later root can name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Garbage {
    Files {
        first: u64,
        count: u32,
    },
    /// Log slots, none of them a fence.
    Slots {
        first: u64,
        count: u32,
    },
    /// Whatever a job wrote that will never publish.
    Job(u64),
    /// Only the spans' manifests of formats 3 to 10 have it.
    Attempt(u64),
}

impl<W> Default for Jobs<W> {
    fn default() -> Self {
        Jobs {
            next: 0,
            claims: Vec::new(),
            garbage: Vec::new(),
            collected: 0,
            overflowed: 0,
            unpublished: Vec::new(),
        }
    }
}

impl<W> Claim<W> {
    pub fn id(&self) -> ClaimId {
        ClaimId { job: self.job, token: self.token }
    }
}

impl<W> Jobs<W> {
    /// For a root of derived data, with its `version` and its `first_job`.
    ///
    /// Caches are keyed by file name, so no number may come back when a lost root is begun again. Each
    /// starts at the store's time in milliseconds, which runs faster than jobs and swaps are counted.
    ///
    /// An absent one is first only created, since a copy of that write may land after it has been lost again.
    pub fn begin(&mut self, version: &mut u64, first_job: &mut u64, unix_ms: u64) {
        // guard late-first-manifest: if false
        if *version == 0 {
            *version = 1;
        } else if *first_job == 0 {
            // guard level-job-numbers: `.max(1)` -> `.min(1)`
            let first = unix_ms.max(1);
            (*version, *first_job, self.next, self.collected) = (first, first, first, first);
        }
    }

    /// A count goes back with its root, and the store's clock does not. So no job is numbered below the time of its
    /// claim, which runs faster than jobs are counted.
    pub fn catch_up(&mut self, unix_ms: u64) {
        // guard numbers-by-the-clock: `self.next = self.next.max(unix_ms)` -> `let _ = unix_ms`
        self.next = self.next.max(unix_ms);
    }

    pub fn claim(&mut self, token: u64, holder: u64, work: W) {
        self.claims.push(Claim { job: self.next, token, holder, work });
        self.next += 1;
    }

    /// Removes the job's claim so that its files can be published, and says whether it was there.
    pub fn release(&mut self, job: u64) -> bool {
        self.claims.extract_if(.., |claim| claim.job == job).count() > 0
    }

    /// Makes garbage of a job that will never publish, unless another claim has its number.
    pub fn abandon(&mut self, id: ClaimId) {
        self.claims.retain(|claim| claim.id() != id);
        if self.claims.iter().all(|claim| claim.job != id.job) {
            self.next = self.next.max(id.job + 1);
            self.discard(Garbage::Job(id.job));
        }
    }

    pub fn revoke(&mut self, mut is_lost: impl FnMut(&Claim<W>) -> bool) {
        let revoked = self.claims.extract_if(.., |claim| is_lost(claim)).collect_vec();
        revoked.iter().for_each(|claim| self.discard(Garbage::Job(claim.job)));
    }

    /// Records data files that the root no longer names.
    pub fn discard_files(&mut self, names: impl IntoIterator<Item = u64>) {
        spans(names).for_each(|(first, count)| self.discard(Garbage::Files { first, count }));
    }

    pub fn discard_slots(&mut self, numbers: impl IntoIterator<Item = u64>) {
        spans(numbers).for_each(|(first, count)| self.discard(Garbage::Slots { first, count }));
    }

    /// Takes a slot out of the garbage. Those that follow it in its entry are left to the search for orphans.
    pub fn spare_slot(&mut self, number: u64) {
        for garbage in &mut self.garbage {
            if let Garbage::Slots { first, count } = garbage
                && (*first..*first + u64::from(*count)).contains(&number)
            {
                *count = (number - *first) as u32;
            }
        }
    }

    pub fn discard(&mut self, garbage: Garbage) {
        if let Garbage::Job(job) = garbage
            && !self.unpublished.contains(&job)
        {
            self.unpublished.drain(..self.unpublished.len().saturating_sub(MOST_UNPUBLISHED - 1));
            self.unpublished.push(job);
        }
        self.garbage.push(garbage);
        if self.garbage.len() > MOST_GARBAGE {
            self.forget_garbage_before(self.collected + 1);
            self.overflowed += 1;
        }
    }

    /// Whether the file is waiting to be deleted, or is a job's that is claimed or not numbered yet.
    pub fn accounts_for(&self, file: FileName) -> bool {
        // guard claims-protect-files: `.job == job` -> `$ && false`
        // guard files-of-later-jobs: `job >= self.next ||` -> ``
        let is_open = |job| job >= self.next || self.claims.iter().any(|claim| claim.job == job);
        matches!(file, FileName::Data(name) if is_open(job_of(name))) || self.has_discarded(file)
    }

    /// Whether the garbage names the file itself, and not only its job.
    pub fn has_discarded(&self, file: FileName) -> bool {
        self.garbage.iter().any(|garbage| match (garbage, file) {
            (&Garbage::Files { first, count }, FileName::Data(number))
            | (&Garbage::Slots { first, count }, FileName::Slot(number)) => {
                (first..first + u64::from(count)).contains(&number)
            }
            _ => false,
        })
    }

    /// Where the entries of `garbage` stand among all that there have been.
    pub fn garbage_positions(&self) -> Range<u64> {
        self.collected..self.collected + self.garbage.len() as u64
    }

    pub fn forget_garbage_before(&mut self, position: u64) {
        let deleted = position.min(self.garbage_positions().end).saturating_sub(self.collected);
        self.garbage.drain(..deleted as usize);
        self.collected += deleted;
    }
}

/// The first number and the length of each stretch of consecutive ones.
fn spans(numbers: impl IntoIterator<Item = u64>) -> impl Iterator<Item = (u64, u32)> {
    let join = |(first, count): (u64, u32), next: (u64, u32)| {
        if first + u64::from(count) == next.0 { Ok((first, count + 1)) } else { Err(((first, count), next)) }
    };
    numbers.into_iter().sorted_unstable().map(|number| (number, 1)).coalesce(join)
}

/// A record that has [`Jobs`].
pub trait HasJobs {
    type Work;

    fn jobs(&self) -> &Jobs<Self::Work>;
    fn jobs_mut(&mut self) -> &mut Jobs<Self::Work>;
}
