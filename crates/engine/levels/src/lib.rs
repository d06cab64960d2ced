//! The skiptree's stored levels.

pub mod levels;

use rootline_engine_base::{base, format, skiptree};
use rootline_engine_cluster::{cluster, store};
use rootline_engine_storage::{catalog, jobs, lsm};
