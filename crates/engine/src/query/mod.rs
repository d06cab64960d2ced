//! Queries. A path query has three steps: `resolve` finds the path's `piece`s through the skiptree,
//! `load` reads their events into `part`s, and `reply` sends those.
//! Nothing is sent until the first two have succeeded.

mod allowance;
pub mod ancestor;
pub mod describe;
pub mod keys;
pub mod kinds;
mod load;
mod part;
pub mod path;
mod piece;
mod reply;
mod resolve;
pub mod search;
mod select;

use std::sync::Arc;

pub use path::PathReply;

use crate::base::{Budget, Runtime, Settings, Shares};
use crate::lsm::Storage;
use crate::store::Cache;

/// What a node's queries share.
pub struct Queries {
    settings: Settings,
    runtime: Runtime,
    /// Spans' events, as stored or ready to send.
    parts: Cache<part::PartKey>,
    reply_budget: Budget,
    huge_node_budget: Budget,
}

impl Queries {
    pub(crate) fn new(storage: &Storage, shares: &Shares) -> Arc<Self> {
        Arc::new(Queries {
            settings: storage.settings.clone(),
            runtime: storage.runtime.clone(),
            parts: Cache::new(shares.parts, storage.runtime.clone()),
            reply_budget: Budget::new(shares.replies),
            huge_node_budget: Budget::new(shares.replies / 4),
        })
    }
}
