//! Queries.
//!
//! A `path` is sent whole. It and most other questions first `resolve` paths into `piece`s through the skiptree, or
//! `by_cell`. They then `select` from each `block`, `span` or page.
//!
//! The questions `across` a tree scan a snapshot of it.
//!
//! Queries of every sort get their memory from [`crate::admission`].

pub mod across;
mod allowance;
pub mod ancestor;
mod block;
mod by_cell;
pub mod describe;
pub mod keys;
pub mod kinds;
mod matcher;
pub mod meanings;
mod old_spans;
pub mod path;
mod piece;
mod recall;
mod resolve;
mod select;
mod span;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
pub use path::{Fold, PathReply};
use rootline_protocol::{Code, Error, EventFilter, NodeId, Result};
pub use select::Selector;
use tokio::time::Instant;

use self::path::forks::Forks;
use self::path::homes;
use self::path::light_trees::LightTrees;
use self::path::part::{Encoded, PartKey};
use self::path::segments::Popularity;
use crate::admission::{Admission, Class, Limits, in_time};
use crate::base::{Flights, Overdue, Runtime, Shares, Stage, Trace};
use crate::catalog::Tree;
use crate::lsm::Storage;
use crate::runs::read::Reader;
use crate::store::Cache;

const NARROWING: &str = "narrow it to fewer kinds, one subtree (`under`), a range of depths, a shorter `within` or a simpler regular expression";
/// The most that is read of a tree's archives before a path asks for it. It holds all pointers of about 100 million nodes.
const OPENED_BYTES: u64 = 8 << 20;
/// Decoded copies get one part in so many of the memory for parts.
const FORKS_SHARE: u64 = 20;
/// What only helps the queries that follow each other closely is dropped once none has begun for this long.
const IDLE_AFTER: Duration = Duration::from_secs(30);

type Spans = old_spans::Spans<PartKey>;

/// What a node's queries share.
pub struct Queries {
    runtime: Runtime,
    spans: Spans,
    runs: Reader<PartKey>,
    /// What replies are made of, as it is stored or as it was encoded.
    parts: Arc<Cache<PartKey>>,
    forks: Forks,
    encodings: Flights<PartKey, Encoded>,
    limits: Limits,
    pub homes: homes::Homes,
    pub light_trees: LightTrees,
    pub spreading: across::Spreading,
    popularity: Popularity,
    /// The largest segment. A reply holds one without a permit while it records it, or while its client lags.
    segment_bytes: usize,
    deadline: Duration,
    /// Each query holds a clone while it runs.
    running: Arc<()>,
    /// When the last query began, unless the node has been found idle since.
    last_began: Mutex<Option<Instant>>,
}

impl Queries {
    pub fn new(storage: &Storage, shares: &Shares) -> Arc<Self> {
        let for_forks = shares.parts / FORKS_SHARE;
        let parts = Arc::new(Cache::new(shares.parts - for_forks, storage.runtime.clone()));
        Arc::new(Queries {
            runtime: storage.runtime.clone(),
            spans: Spans::new(shares.spans, parts.clone(), &storage.runtime),
            runs: Reader::new(
                parts.clone(),
                Cache::new(shares.decoded_pages(), storage.runtime.clone()),
                shares.climbs(),
            ),
            parts,
            forks: Forks::new(for_forks, storage.runtime.clone()),
            encodings: Flights::default(),
            homes: homes::Homes::default(),
            light_trees: LightTrees::default(),
            spreading: across::Spreading::default(),
            limits: Limits::new(shares.queries, storage.runtime.cores()),
            popularity: Popularity::default(),
            segment_bytes: shares.queries as usize / 300,
            deadline: storage.settings.query_deadline,
            running: Arc::default(),
            last_began: Mutex::default(),
        })
    }

    /// Frees what is decoded, and the counts of recent paths. What was read from the store or encoded stays cached.
    pub fn forget_idle(&self) {
        let is_idle =
            |began: &mut Instant| began.elapsed() >= IDLE_AFTER && Arc::strong_count(&self.running) == 1;
        if self.last_began.lock().take_if(is_idle).is_some() {
            self.runs.forget_decoded();
            self.forks.forget();
            self.popularity.forget();
        }
    }

    /// Every query runs through this, which refuses it if there is no room or no more time for it.
    pub async fn run<'a, T>(&self, query: impl Fn() -> BoxFuture<'a, Result<T>>) -> Result<T> {
        *self.last_began.lock() = Some(Instant::now());
        let (answer, running) = (in_time(query), self.running.clone());
        let is_alone = || Arc::strong_count(&running) == 2;
        self.runtime.within(self.deadline, is_alone, answer).await.map_err(|overdue| match overdue {
            Overdue::HeldUp => Error::overloaded(format!(
                "the query is taking too long beside other work, or on a slow store. If that happens again, {NARROWING}"
            )),
            Overdue::ByItself => Code::TooLarge.error(format!(
                "the query has had this node to itself for {} s, and needs longer; {NARROWING}, or ask a node with more cores",
                self.deadline.as_secs()
            )),
        })?
    }

    /// Runs a question that may read all of a tree, on the CPU that paths leave.
    pub fn scanning<F: Future>(&self, question: F) -> impl Future<Output = F::Output> + use<F> {
        self.runtime.in_stage(Stage::Scanning, question)
    }

    /// On a node that has just met the tree, reads beside the leaf's head what its path will need next.
    fn read_ahead(self: &Arc<Self>, tree: &Arc<Tree>, leaf: NodeId, trace: &Trace) {
        // guard archives-are-opened-together: `tree.is_cold()` -> `$ && false`
        if tree.is_cold() {
            self.runtime.spawn(open_archives(tree.clone(), leaf, trace.shared()));
        }
        tree.renew_manifests(trace);
        by_cell::read_ahead(self, tree, trace);
        if tree.may_have_spans() {
            old_spans::read_ahead(tree, trace);
        }
    }

    fn admission(&self, class: Class, filter: &EventFilter) -> Admission {
        self.limits.admission(if filter.regex.is_some() { Class::Pattern } else { class })
    }
}

/// If the leaf's partition has an archive, the path's end may cross all the others'. It would meet their manifests and
/// tables one round after another. Whoever needs them meets any failure again.
async fn open_archives(tree: Arc<Tree>, leaf: NodeId, trace: Trace) -> Result<()> {
    let Some(first) = tree.known_partition_of(leaf) else { return Ok(()) };
    if tree.partition(first).view(&trace).await?.manifest.archive.end > 0 {
        let bytes = OPENED_BYTES / u64::from(tree.partition_count());
        let open = async |number, trace: Trace| tree.partition(number).open_archive(bytes, &trace).await;
        join_all(Vec::from_iter((0..tree.partition_count()).map(|number| open(number, trace.fork())))).await;
    }
    Ok(())
}
