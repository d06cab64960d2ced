//! SQL over one snapshot of a tree, with windows along its paths.
//!
//! DataFusion parses, plans and evaluates. This crate gives it the tables, `->` and `->>`, and the windows `path` and
//! `subtree`. It knows the store only as a [`Snapshot`].
//!
//! ```text
//! text ──► statement ──► logical plan ──► window ──► DataFusion's operators ──► answer
//!                                           │                 │
//!                                Snapshot::ancestors       tables ──► scan ──► Snapshot::read
//! ```
//!
//! A node runs each query in a child `process`, whose snapshot is the node itself.

#![cfg(feature = "datafusion")]

mod error;
mod hints;
mod json;
mod process;
mod query;
mod render;
mod scan;
mod snapshot;
mod statement;
mod tables;
mod window;

pub use datafusion::arrow;
pub use error::{Error, Place};
pub use process::serve_parent;
pub use query::{Answer, Limits, query, steps_of};
pub use render::render;
pub use rootline_protocol::NodeId;
pub use rootline_protocol::sql::{Column, Hints, Scan, Table, Within};
pub use scan::Steps;
pub use snapshot::{Findings, Snapshot, SnapshotError};
