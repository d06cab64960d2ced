//! The write path, from a batch to merged files.
//!
//! Each folder uses only those before it.
//!
//! | folder | job |
//! |---|---|
//! | `ingest` | streams, the parent check and group commit |
//! | `compact` | merging |

pub mod compact;
pub mod ingest;

use rootline_engine_base::{admission, base, format, skiptree};
use rootline_engine_cluster::{cluster, store};
use rootline_engine_runs as runs;
use rootline_engine_storage::{catalog, depths, jobs, log, lsm};
