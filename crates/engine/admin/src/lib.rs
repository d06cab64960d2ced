//! What operators ask for: checks, backups, pruning and repairs.
//!
//! Each folder uses only those before it.
//!
//! | folder | job |
//! |---|---|
//! | `verify` | checking a whole tree, which writes nothing |
//! | `backup` | copying a snapshot of a tree to another bucket, and back |
//! | `retention` | pruning closed trees, and expiring idle ones |
//! | `repair` | mending damage, and giving up appends that the store has lost |

pub mod backup;
pub mod repair;
pub mod retention;
pub mod verify;

use rootline_engine_base::{admission, base, format, skiptree};
use rootline_engine_cluster::{cluster, store};
use rootline_engine_ingest::compact;
use rootline_engine_query::{query, triage};
use rootline_engine_runs as runs;
use rootline_engine_storage::{catalog, jobs, log, lsm, partition, project};
