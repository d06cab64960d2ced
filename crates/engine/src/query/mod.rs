//! Queries.
//!
//! A path query has two halves. First `resolve` finds the path's `piece`s through the skiptree, and `plan`
//! proves them whole and cuts them into `step`s. Then the `pipeline` has each step `load`ed and made into a
//! `part` by its `recipe`, while `reply` sends the earlier ones. No size of path is too large for either half. What
//! `segments` has cached of earlier replies skips both.
//!
//! The questions `across` a tree scan a snapshot of it.
//!
//! Heavy queries of every sort pass `admission` to one of two sets of `pools`, and take the memory for their reads through `read_ahead`.
//! On a slow link scans take `link_turns`. A query's `standing` says when it is refused.

pub mod across;
mod admission;
mod allowance;
pub mod ancestor;
mod block;
pub mod describe;
pub mod keys;
pub mod kinds;
mod link_turns;
mod load;
mod matcher;
mod part;
pub mod path;
mod piece;
mod pipeline;
mod places;
mod plan;
mod pools;
mod prefetch;
mod read_ahead;
mod recall;
mod recipe;
mod reply;
mod resolve;
mod segments;
mod select;
mod span;
mod standing;
mod step;

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
pub use path::{Fold, PathReply};
use rootline_protocol::{Code, Error, EventFilter, Result};
pub use select::Selector;

use self::link_turns::LinkTurns;
use self::part::{Encoded, PartKey};
use self::pools::Pools;
use crate::base::{Budget, Flights, Overdue, Runtime, Shares};
use crate::lsm::Storage;
use crate::store::Cache;

/// Of the memory that queries wait for, those with a regular expression get this much.
const PATTERNS_PERCENT: u64 = 20;

type Spans = crate::levels::Spans<PartKey>;

/// What a node's queries share.
pub struct Queries {
    runtime: Runtime,
    spans: Spans,
    /// What replies are made of, as it is stored or as it was encoded.
    parts: Arc<Cache<PartKey>>,
    encodings: Flights<PartKey, Encoded>,
    plain: Arc<Pools>,
    with_patterns: Arc<Pools>,
    /// For parts that clients hold, and for scans that have no place yet. Nobody waits for it.
    lent: Arc<Budget>,
    /// For what is prefetched into the caches, which must keep it until it is used. Nobody waits for it.
    prefetched: Budget,
    /// How much of one reply may be in segments, which it holds outside the budgets.
    segment_bytes: usize,
    surveys: across::Surveys,
    link_turns: LinkTurns,
    deadline: Duration,
}

impl Queries {
    pub(crate) fn new(storage: &Storage, shares: &Shares) -> Arc<Self> {
        let parts = Arc::new(Cache::new(shares.parts, storage.runtime.clone()));
        Arc::new(Queries {
            runtime: storage.runtime.clone(),
            spans: Spans::new(shares.spans, parts.clone(), &storage.runtime),
            parts,
            encodings: Flights::default(),
            plain: Pools::new(shares, 100 - PATTERNS_PERCENT),
            with_patterns: Pools::new(shares, PATTERNS_PERCENT),
            lent: Arc::new(Budget::new(shares.replies * 20 / 100)),
            prefetched: Budget::new(shares.bodies.min(shares.parts)),
            segment_bytes: shares.replies as usize / 256,
            surveys: across::Surveys::new(shares.surveys),
            link_turns: LinkTurns::new(storage.store.clone()),
            deadline: storage.settings.query_deadline,
        })
    }

    /// Every query runs through this, which refuses it if there is no room or no more time for it.
    pub(crate) async fn run<'a, T>(&self, query: impl Fn() -> BoxFuture<'a, Result<T>>) -> Result<T> {
        let answer = standing::in_time(query);
        self.runtime.within(self.deadline, answer).await.map_err(|overdue| match overdue {
            Overdue::HeldUp => Error::overloaded("the query is taking too long"),
            Overdue::ByItself => Code::TooLarge.error(format!(
                "the query has had this node to itself for {} s, and needs longer; narrow it, simplify its regular expression, or ask a node with more cores",
                self.deadline.as_secs()
            )),
        })?
    }

    fn pools(&self, filter: &EventFilter) -> &Arc<Pools> {
        if filter.regex.is_some() { &self.with_patterns } else { &self.plain }
    }
}
