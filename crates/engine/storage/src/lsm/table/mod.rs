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
//! page. `format/table_merges.rs` picks merges, `merge` does and publishes them, `write` makes files and `read` finds rows.
//!
//! What always holds:
//! - Rows are never changed or deleted, so it does not matter which run holds one. Those with equal keys
//!   become one where they meet.
//! - A job has whole runs to itself, so jobs can be published in any order.
//! - A list is a node of a copy-on-write B-tree, so no list and no run's part of the root grows with the table.

mod merge;
mod ranges;
mod read;
mod write;

use std::sync::Arc;

use itertools::Itertools;
pub use merge::{MergeTable, Merged};
pub use ranges::{PAGES_A_READ, ReadRanges};
pub use read::ReadTable;
pub use write::Writer;

use super::Storage;
use crate::base::fault::Outcome;
use crate::format::names::Folder;
use crate::format::table::rows_of;
pub use crate::format::table::{Merge, Row, Run, Segment, Table};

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
