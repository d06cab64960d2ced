//! The places and the memory that queries wait for.
//!
//! A regular expression may hold what it matches for minutes. So queries that have one get a set of their own.

use std::sync::Arc;

use super::admission::Lane;
use crate::base::{Budget, Shares};

/// Long paths mostly wait for the store. Scans mostly compute, and all others' work queues behind theirs.
const LONG_PATH_PLACES: u64 = 32;
const SCAN_PLACES: u64 = 16;
const STREAM_PLACES: u64 = 16;

pub struct Pools {
    /// For paths of very many pieces.
    pub long_paths: Arc<Lane>,
    /// For heavy work across a tree.
    pub scans: Arc<Lane>,
    /// For replies that last as long as their client reads, so that those hold up no other scan.
    pub streams: Arc<Lane>,
    /// For what is read and not used yet. Its holders may wait for `encoding`, and never the other way round.
    pub loading: Arc<Budget>,
    /// The same for streams, so that a slow client keeps nothing from paths.
    pub streaming: Arc<Budget>,
    /// For a scan's nodes, from their decoding until they are used. Its holders may wait for `encoding`.
    pub decoding: Budget,
    /// For parts, from their decoding until they are handed to the client.
    pub encoding: Budget,
    /// For the large parts of streams, which take turns. Its holders may wait for `encoding`.
    pub sending: Budget,
    /// Each stream that waits for that holds a clone.
    pub waiting_to_send: Arc<()>,
}

impl Pools {
    /// With this many percent of the memory for all such sets.
    pub fn new(shares: &Shares, part: u64) -> Arc<Self> {
        let [replies, surveys] = [shares.replies, shares.surveys]
            .map(|bytes| move |percent: u64| bytes * part / 100 * percent / 100);
        Arc::new(Pools {
            long_paths: Lane::new("long paths", replies(15), LONG_PATH_PLACES),
            scans: Lane::new("scans", replies(15), SCAN_PLACES),
            streams: Lane::new("exports and unions of paths", surveys(25), STREAM_PLACES),
            loading: Arc::new(Budget::new(replies(30))),
            streaming: Arc::new(Budget::new(surveys(10))),
            decoding: Budget::new(surveys(25)),
            encoding: Budget::new(replies(15)),
            sending: Budget::new(replies(5)),
            waiting_to_send: Arc::default(),
        })
    }
}
