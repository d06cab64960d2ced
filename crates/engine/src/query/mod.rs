//! Queries.
//!
//! A path query has two halves. First `resolve` finds the path's `piece`s through the skiptree, and `plan`
//! proves them whole and cuts them into `step`s. Then the `pipeline` has each step `load`ed and encoded as a
//! `part`, while `reply` sends the earlier ones. No size of path is too large for either half. What
//! `segments` has cached of earlier replies skips both.
//!
//! The questions `across` a tree scan a snapshot of it.
//!
//! Heavy queries of every sort pass `admission`, and take the memory for their reads through `read_ahead`.

pub mod across;
mod admission;
mod allowance;
pub mod ancestor;
mod block;
pub mod describe;
pub mod keys;
pub mod kinds;
mod load;
mod matcher;
mod part;
pub mod path;
mod piece;
mod pipeline;
mod places;
mod plan;
mod read_ahead;
mod recall;
mod reply;
mod resolve;
mod segments;
mod select;
mod span;
mod step;

use std::sync::Arc;

pub use path::PathReply;

use self::admission::Lane;
use crate::base::{Budget, Runtime, Shares};
use crate::levels::Spans;
use crate::lsm::Storage;
use crate::store::Cache;

/// Long paths mostly wait for the store. Scans mostly compute, and all others' work queues behind theirs.
const LONG_PATH_PLACES: u64 = 32;
const SCAN_PLACES: u64 = 16;

/// What a node's queries share.
pub struct Queries {
    runtime: Runtime,
    spans: Spans,
    /// Spans' events, as stored or ready to send.
    parts: Cache<part::PartKey>,
    /// For paths of very many pieces.
    long_paths: Arc<Lane>,
    /// For heavy work across a tree.
    scans: Arc<Lane>,
    /// For what is read and not used yet. Its holders may wait for `encoding`, and never the other way round.
    loading: Arc<Budget>,
    /// For parts, from their decoding until they are handed to the client.
    encoding: Budget,
    /// For parts that clients hold. Nobody waits for it.
    lent: Budget,
    /// How much of one reply may be in segments, which it holds outside the budgets.
    segment_bytes: usize,
    surveys: across::Surveys,
}

impl Queries {
    pub(crate) fn new(storage: &Storage, shares: &Shares) -> Arc<Self> {
        let percent = |percent| shares.replies * percent / 100;
        Arc::new(Queries {
            runtime: storage.runtime.clone(),
            spans: Spans::new(shares.spans, &storage.runtime),
            parts: Cache::new(shares.parts, storage.runtime.clone()),
            long_paths: Lane::new("long paths", percent(15), LONG_PATH_PLACES),
            scans: Lane::new("scans", percent(15), SCAN_PLACES),
            loading: Arc::new(Budget::new(percent(35))),
            encoding: Budget::new(percent(20)),
            lent: Budget::new(percent(15)),
            segment_bytes: shares.replies as usize / 256,
            surveys: across::Surveys::new(shares.surveys),
        })
    }
}
