//! A tree as it is stored: its logs, its files and its place in the catalog.
//!
//! Each folder uses only those before it.
//!
//! | folder | job |
//! |---|---|
//! | `block_cache` | blocks in memory, by the ids that they hold |
//! | `depths` | what stays in memory of old blocks |
//! | `log` | one node's slots: how they are committed, read and fenced |
//! | `partition` | a partition's epochs in those logs: its view of them, and takeovers |
//! | `lsm` | a partition's runs, and lookups by id or row |
//! | `catalog` | trees, their lives, and snapshots |
//! | `project` | the rules and marks that a project's trees share |
//! | `jobs` | background work: requests for it, claims and collection |

pub mod block_cache;
pub mod catalog;
pub mod depths;
pub mod jobs;
pub mod log;
pub mod lsm;
pub mod partition;
pub mod project;

use rootline_engine_base::{base, format, skiptree};
use rootline_engine_cluster::{cluster, store};
