//! SQL over one snapshot of a tree, with windows along its paths.
//!
//! DataFusion parses, plans and evaluates. This crate gives it the tables, `->` and `->>`, and the windows `path` and
//! `subtree`. It knows the store only as a [`Snapshot`].
//!
//! A query gets the right rows or an error. So only a part of DataFusion is used, which a test compares with DuckDB:
//! `bind` lists the syntax and the functions, and `rewrite` the rules.
//!
//! ```text
//! text ──► statement ──► bind ──► logical plan ──► rewrite, window ──► DataFusion's operators ──► answer
//!                                                            │                   │
//!                                                 Snapshot::ancestors         tables ──► scan ──► Snapshot::read
//! ```
//!
//! A node runs each query in a child `process`, whose snapshot is the node itself.

#![cfg(feature = "datafusion")]

mod bind;
mod error;
mod hints;
mod json;
mod names;
mod process;
mod query;
mod render;
mod rewrite;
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
