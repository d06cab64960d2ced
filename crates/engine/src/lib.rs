//! Rootline's engine. The store, the network, the clock and the randomness are all passed in as an
//! [`Environment`], so the same code runs in production and in a deterministic simulation.
//!
//! Each folder uses only those before it, which `tests/layers.rs` checks against this table.
//!
//! | folder | job |
//! |---|---|
//! | `base` | ids, errors, settings, the runtime, budgets and counters |
//! | `admission` | the memory that queries share, and the fair queue for it |
//! | `skiptree` | the index: levels, towers, trails, and the plan of a descent. No I/O |
//! | `format` | the bytes of every stored object. No I/O |
//! | `store` | the object store with retries, hedging, caching and counting |
//! | `cluster` | who is alive, who does what, and messages between nodes |
//! | `block_cache` | blocks in memory, by the ids that they hold |
//! | `log` | the commit protocol: append, take over and read |
//! | `lsm` | a partition's runs, and lookups by id or row |
//! | `catalog` | trees, their lives, and snapshots |
//! | `project` | the rules and marks that a project's trees share |
//! | `jobs` | background work: requests for it, claims and collection |
//! | `levels` | the skiptree's stored levels: building and reading them |
//! | `ingest` | streams, the parent check and group commit |
//! | `compact` | merging |
//! | `query` | paths, search, keys, common ancestors and descriptions |
//! | `triage` | crashes grouped into bugs, and the table that keeps their counts |
//! | `verify` | checking a whole tree |
//! | `backup` | copying a snapshot of a tree to another bucket, and back |
//! | `retention` | pruning closed trees, and expiring idle ones |
//! | `recover` | giving up appends that the store has lost |
//! | `node` | one of each, behind the engine's public face |

mod admission;
mod backup;
mod base;
mod block_cache;
mod catalog;
mod cluster;
mod compact;
mod format;
mod ingest;
mod jobs;
mod levels;
mod log;
mod lsm;
mod node;
mod project;
mod query;
mod recover;
mod retention;
mod skiptree;
mod store;
mod triage;
mod verify;

pub use admission::{PATIENCE, Permit, Queue};
pub use backup::{
    Copied, Records, RestoreOptions, back_up, back_up_with_records, restore, restore_with_records,
};
pub use backup::{
    back_up_project, has_tree, list_backups, list_other_projects, list_trees, newest_first, restore_project,
};
pub use base::{
    Caller, Environment, Holdings, Host, Peers, Rank, Settings, TableSettings, contained, is_contained,
    may_be_refused, run_contained,
};
pub use cluster::{Address, LARGE_FORWARD_BYTES};
pub use format::inspect::inspect;
pub use format::names::{BIRTHS, WITNESSES, fits_stripe, is_in_one_stripe, stripe_of};
pub use ingest::Routed;
pub use log::LogSearch;
pub use node::Node;
pub use project::Author;
pub use query::across::Chunks;
pub use query::{Fold, PathReply};
pub use recover::{GivenUp, RECOVERIES_AT_ONCE, Recovered, check_files, recover, recover_logs};
pub use store::refuse_beside_another_release;
pub use store::{REWRITE_INTERVAL, Throttling, is_hedge, is_urgent, note_next_page};
pub use verify::{Verification, VerifyOptions, verify};
