//! An LSM tree of small sorted rows, whose whole state is one small value in a root record.
//!
//! ```text
//! runs      [a......z] [a......z]                  small ones, of one file
//!           [a.f][g.m][n.s][t.z]                   files, named by the root
//!           {a-m}{n-z}                             lists of files, once they are too many for the root
//! merging   {a-k}  <──  {l-z} {l-z} {l-z}          a long merge between two of its jobs: output and inputs
//! ```
//!
//! Runs of about one size form a **tier**, and become one run when they are enough. Two make a levelled table, in
//! which lookups are cheap. Eight rewrite each row once in a tier, and not five times. [`Row::settings`] chooses.
//!
//! A lookup asks every run side by side: a list if the run has them, then a file's index and filter, then a
//! page. `plan` picks merges, `merge` does and publishes them, `write` makes files and `read` finds rows.
//!
//! What always holds:
//! - Rows are never changed or deleted, so it does not matter which run holds one. Those with equal keys
//!   become one where they meet.
//! - A job has whole runs to itself, so jobs can be published in any order.
//! - A list is a node of a copy-on-write B-tree, so no list and no run's part of the root grows with the table.

mod merge;
mod plan;
mod ranges;
mod read;
mod write;

use std::sync::Arc;

use itertools::Itertools;
pub use merge::Merged;
pub use ranges::PAGES_A_READ;
pub use read::Reading;
pub use write::Writer;

use super::Storage;
use crate::base::TableSettings;
use crate::base::fault::Outcome;
use crate::format::names::Folder;
pub use crate::format::table::{Merge, Row, Run, Segment, Table};

/// The rows of so many files count as recent.
const RECENT_FILES: u64 = 8;

/// Where the files of a table are. The tables of one root share its folder.
#[derive(Clone)]
pub struct Files {
    pub storage: Arc<Storage>,
    pub folder: Folder,
    /// Missing and damaged files read as empty, and a merge drops them. Only for rows that can be built again.
    pub is_lossy: bool,
}

impl Files {
    fn forgive<T: Default>(&self, read: Outcome<T>) -> Outcome<T> {
        match read {
            Err(fault) if self.is_lossy && fault.is_unreadable() => Ok(T::default()),
            read => read,
        }
    }
}

impl<R: Row> Table<R> {
    /// Duplicates count until they meet in a merge.
    pub fn rows(&self) -> u64 {
        rows_of(self.segments())
    }

    pub fn bytes(&self) -> u64 {
        self.segments().map(|segment| segment.bytes).sum()
    }

    pub fn file_count(&self) -> u64 {
        self.segments().map(|segment| segment.files).sum()
    }

    /// The smallest runs, which as a rule hold the rows that were added last. Age does not make them more.
    pub fn recent(&self, settings: &TableSettings) -> Table<R> {
        let mut room = RECENT_FILES * settings.file_rows as u64;
        let has_room = |run: &&Run<R::Key>| {
            let had_room = room > 0;
            room = room.saturating_sub(rows_of(*run));
            had_room
        };
        let runs = self.all_runs().sorted_by_key(|run| rows_of(*run)).take_while(has_room);
        Table { runs: runs.cloned().collect(), merging: Vec::new() }
    }

    pub fn add_run(&mut self, run: Run<R::Key>) {
        self.runs.extend(Some(run).filter(|run| !run.is_empty()));
    }
}

fn rows_of<'a, K: 'a>(segments: impl IntoIterator<Item = &'a Segment<K>>) -> u64 {
    segments.into_iter().map(|segment| segment.rows).sum()
}

/// Merges rows that are in order.
fn in_order<R: Row>(runs: impl Iterator<Item = impl Iterator<Item = R>>) -> impl Iterator<Item = R> {
    runs.kmerge_by(|a, b| a.key() < b.key()).coalesce(|mut row, next| {
        if row.key() != next.key() {
            return Err((row, next));
        }
        row.absorb(&next);
        Ok(row)
    })
}

/// The position of the last segment that starts at or before `key`, or else of the first.
fn owner<K: Ord>(run: &[Segment<K>], key: &K) -> usize {
    run.partition_point(|segment| segment.first <= *key).saturating_sub(1)
}
