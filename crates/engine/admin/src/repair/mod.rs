//! Repairs a tree that the store has damaged. Readers and `verify` only detect that.
//!
//! | who | runs | may give appends up |
//! |---|---|---|
//! | a node, once a reader meets the damage | [`NodeRepairs`]: a lost manifest, and what a killed recovery has left | no |
//! | `verify --repair` | all of `mend`, the checks, and then what those find in the levels | no |
//! | `recover` | all of `mend`, and then `recover` for what is left | yes |
//!
//! So the commands may be run in either order. The remedy for a new kind of damage is a step in `mend` if it loses nothing.

mod cuts;
mod derived_runs;
mod fencing;
mod mend;
mod recover;
mod verify_command;

use std::sync::Arc;

use futures::future::BoxFuture;
use rootline_protocol::Result;

pub use self::recover::{
    GivenUp, RECOVERIES_AT_ONCE, Recovered, are_nodes_running, check_files, end_streams, forget_rollbacks,
    keep_recovering, recover, recover_logs,
};
pub use self::verify_command::{VerifyOptions, verify};
use crate::partition::{Partition, Repairs, View};

pub struct NodeRepairs;

impl Repairs for NodeRepairs {
    fn rebuild_manifest<'a>(&self, partition: &'a Partition, name: &'a str) -> BoxFuture<'a, Result<bool>> {
        mend::manifests::rebuild_manifest(partition, name)
    }

    fn thaw_abandoned<'a>(&self, partition: &'a Arc<Partition>, view: &'a View) -> BoxFuture<'a, Result<()>> {
        recover::thaw_abandoned(partition, view)
    }
}
