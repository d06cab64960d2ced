//! A tree's levels as runs in the object store. The crate `cells` says what a run is, and this one does the I/O.
//!
//! A tree's `runs_manifest` names them, and their files are the data files of
//! `Folder::Runs`. Each folder uses only those before it.
//!
//! | folder | job |
//! |---|---|
//! | `labels` | a tree's rules, and the labels of a stored block |
//! | `place` | the cell and the time of a node, by its block |
//! | `span` | a copy as a query holds it, which is the same for the spans of earlier formats |
//! | `read` | reads and caches indexes, routes and pages, and counts those that queries hold |
//! | `climber` | finds one path's nodes in the runs |
//! | `spine` | builds and finds the rows that list a path's cells |
//! | `write` | the jobs that make runs, and who does which |

pub mod climber;
pub mod labels;
pub mod place;
pub mod read;
pub mod span;
pub mod spine;
pub mod write;

use rootline_engine_base::{admission, base, format, skiptree};
pub use rootline_engine_cells as cells;
use rootline_engine_cluster::{cluster, store};
use rootline_engine_storage::{catalog, jobs, lsm};
