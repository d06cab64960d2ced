//! SQL over one snapshot of a tree, with windows along its paths.
//!
//! DataFusion parses, plans and evaluates. This crate gives it the tables, `->` and `->>`, and the windows `path` and
//! `subtree`. It knows the store only as a [`Snapshot`].
//!
//! ```text
//! text ──► statement ──► logical plan ──► window ──► DataFusion's operators ──► answer
//!                                           │                 │
//!                                Snapshot::ancestors       tables ──► Snapshot::parts, Snapshot::read
//! ```

mod error;
mod json;
mod query;
mod snapshot;
mod statement;
mod tables;
mod window;

pub use datafusion::arrow;
pub use error::{Error, Place};
pub use query::{Answer, Limits, query};
pub use snapshot::{Column, NodeId, Part, Scan, Snapshot, SnapshotError, Table, Within};
