//! An LSM tree of small sorted rows, whose whole state is one small value in a root record.
//!
//! ```text
//! young    [a......z] [a......z] [a......z]          tiered: a few small runs, merged whole
//! ripe     [a.f][g.m][n.s][t.z]                      waiting to move down, a file at a time
//! level 0  [a][b][c][d]...                           files, named by the root
//! level 1  {a-c}{d-f}{g-i}...                        lists of files, once a level has too many for the root
//! ```
//!
//! A lookup asks every run side by side: a list if the run has them, then a file's index and filter, then a
//! page. `plan` picks merges, `merge` does and publishes them, `write` makes files and `read` finds rows.
//!
//! What always holds:
//! - Rows are never changed or deleted, so it does not matter which run holds one. Those with equal keys
//!   become one where they meet.
//! - In a level, a segment **owns** the keys from its first up to the next segment's first, and the first
//!   segment also owns all before. A merge adds rows only to segments that it has claimed and that own them,
//!   so merges that share no segment can be published in any order.
//! - A list is a node of a copy-on-write B-tree, so no list and no root grows with the table.

mod merge;
mod plan;
mod read;
mod write;

use std::sync::Arc;

use itertools::Itertools;
pub use merge::Merged;
pub use write::Writer;

use super::Storage;
use crate::base::fault::Outcome;
use crate::format::names::Folder;
pub use crate::format::table::{Merge, Row, Segment, Table};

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
            Err(fault) if self.is_lossy && fault.is_damage() => Ok(T::default()),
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

    /// About how many runs wait above the levels. It stays under 24 while merges keep up. Each costs every
    /// lookup a filter and the root some bytes, so whoever adds runs should wait when it is far more.
    pub fn backlog(&self) -> usize {
        let ripe_files: u64 = self.ripe.iter().map(|segment| segment.files).sum();
        self.young.len() + (ripe_files as usize).div_ceil(plan::RIPE_FILES)
    }

    /// The part that holds the rows that were added last. Its size is bounded, and so are its filters.
    pub fn recent(&self) -> Table<R> {
        let levels = self.levels.iter().take(1).cloned().collect();
        Table { young: self.young.clone(), ripe: self.ripe.clone(), levels }
    }

    /// Each is in order, and its segments do not overlap.
    fn runs(&self) -> impl Iterator<Item = &[Segment<R::Key>]> {
        let ripe = self.ripe.chunk_by(|a, b| a.last < b.first);
        self.young.iter().map(Vec::as_slice).chain(ripe).chain(self.levels.iter().map(Vec::as_slice))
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

/// The position of the segment that owns `key`.
fn owner<K: Ord>(run: &[Segment<K>], key: &K) -> usize {
    run.partition_point(|segment| segment.first <= *key).saturating_sub(1)
}
