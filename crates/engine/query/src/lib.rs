//! The read path: one leaf's path, and questions across a tree.
//!
//! Each folder uses only those before it.
//!
//! | folder | job |
//! |---|---|
//! | `query` | paths, search, keys, common ancestors and descriptions |
//! | `triage` | crashes grouped into bugs, and the table that keeps their counts |

pub mod query;
pub mod triage;

use rootline_engine_base::{admission, base, format, skiptree};
use rootline_engine_cluster::{cluster, store};
use rootline_engine_runs as runs;
use rootline_engine_storage::{catalog, jobs, lsm, project};
