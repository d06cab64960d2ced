//! Rootline's engine. The store, the network, the clock and the randomness are all passed in as an
//! [`Environment`], so the same code runs in production and in a deterministic simulation.
//!
//! The engine is nine crates. Each uses only those before it, and its `lib.rs` maps its folders.
//!
//! | crate | holds |
//! |---|---|
//! | `base` | ids, settings, the skiptree and the stored formats |
//! | `cluster` | requests to the store, and membership |
//! | `storage` | logs, LSM files, the catalog and background jobs |
//! | `cells` | how the stored levels are sorted, with no I/O |
//! | `runs` | building and reading those |
//! | `ingest` | appends and merges |
//! | `query` | paths, searches and triage |
//! | `admin` | checks, backups, pruning and repairs |
//! | `node` | this crate: one of each part, behind the engine's public face |

mod node;

use rootline_engine_admin::{backup, repair, retention, verify};
use rootline_engine_base::{admission, base, format};
use rootline_engine_cluster::{cluster, store};
use rootline_engine_ingest::{compact, ingest};
use rootline_engine_query::{query, triage};
use rootline_engine_storage::{catalog, jobs, log, lsm, project};

pub use admission::{PATIENCE, Permit, Queue};
pub use backup::{
    Copied, Records, Rereading, RestoreOptions, back_up, back_up_with_records, restore, restore_with_records,
};
pub use backup::{
    back_up_project, has_tree, list_backups, list_other_projects, list_trees, newest_first, restore_project,
};
pub use base::{
    Caller, Environment, Holdings, Host, Peers, Rank, RunSettings, Settings, TableSettings, contained,
    is_contained, may_be_refused, run_contained,
};
pub use cluster::{Address, LARGE_FORWARD_BYTES};
pub use format::names::{BIRTHS, WITNESSES, fits_stripe, is_in_one_stripe, stripe_of};
pub use ingest::Routed;
pub use node::Node;
pub use project::Author;
pub use query::across::{Chunks, Evaluate, Evaluator, Outputs, Reduce, StartReducing, Tables};
pub use query::{Fold, PathReply};
pub use repair::{
    GivenUp, RECOVERIES_AT_ONCE, Recovered, VerifyOptions, are_nodes_running, check_files, end_streams,
    forget_rollbacks, recover, recover_logs, verify,
};
pub use store::refuse_beside_another_release;
pub use store::{REWRITE_INTERVAL, Throttling, is_hedge, is_urgent, note_next_page};
pub use verify::Verification;
pub use verify::inspect::inspect;
