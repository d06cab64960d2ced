//! Stored levels that are cut by time and sorted by cell. Nothing here does I/O.
//!
//! The crate `runs` stores and reads them. `journal/levels-by-cell.md` has the measurements, and the steps that remain.
//!
//! A path's nodes arrive over hours, among all the others. To read it in few requests, its nodes must be brought
//! together. This is done as in an LSM tree, whose sort key is a label that a node inherits from its parent.
//!
//! A **cell** is the nodes under one **top**, down to the next tops. A top is a node of level 14, or one at which ingest
//! has split a crowd. A **run** is the nodes of a range of time, sorted by cell, in one or more files.
//!
//! ```text
//! time    ------------------------------------------------------------------>
//! runs    [ 256 windows, merged twice  ][ 16 windows ][ 16 windows ][w][w][w]  blocks only
//! a path  root ..... cell a ..... top ..... cell b ..... top ..... cell c ............ leaf
//! ```
//!
//! The leaf's block gives its cell, `c`. A query reads that cell's part of each run, side by side, and likewise for
//! `b` and `a`. It reads blocks for the newest nodes, and for any that the runs lack.
//!
//! | module | job |
//! |---|---|
//! | `rules` | the numbers that ingest and the jobs go by |
//! | `label` | gives each node its cell, and splits crowds |
//! | `format` | the bytes of a sorted file |
//! | `build` | the window, which sorts blocks into a run, and the merge, which joins runs and drops dead ends |
//! | `climb` | finds a path's nodes in sorted files |
//!
//! What always holds:
//! - A file repeats committed nodes with their parents, and a climb follows only parents. So a wrong label, a missing
//!   file or a dropped node costs time, and never changes an answer.
//! - A window needs only its blocks, and a merge only its runs. So a backlog does not raise a node's cost.
//! - A job counts what it holds. It writes a cell that does not fit in **parts**, and ends a file that does not fit.

pub mod build;
pub mod climb;
pub mod format;
pub mod label;
mod rules;

use rootline_engine_base::{base, format as stored, skiptree};
pub use rules::Rules;
