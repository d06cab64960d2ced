//! Lets a slow command outlive its request, so that a retry goes on with it instead of starting again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rootline_protocol::{Batch, NodeId, Result};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_128;

use crate::base::Runtime;

/// Longer than a batch waits for earlier ones, and shorter than a client waits for its answer.
const SLOW: Duration = Duration::from_secs(3);
/// How long an outcome waits for the retry.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// The retry of an opening may go to each of the other nodes first.
const OPENING_KEPT_FOR: Duration = Duration::from_secs(600);

type Work<T> = BoxFuture<'static, Result<T>>;
/// With the time at which it ended.
type Attempt<T> = Shared<BoxFuture<'static, (Result<T>, Instant)>>;

/// The outcome of `work`, or once it has been slow, an attempt that runs to its end even if the caller leaves.
async fn unless_slow<T>(runtime: &Runtime, mut work: Work<T>) -> Result<Result<T>, Attempt<T>>
where
    T: Clone + Send + Sync + 'static,
{
    timeout(SLOW, &mut work).await.map_err(|_| {
        let attempt = work.map(|outcome| (outcome, Instant::now())).boxed().shared();
        runtime.spawn(attempt.clone());
        attempt
    })
}

fn has_ended_for<T: Clone>(attempt: &Attempt<T>, time: Duration) -> bool {
    attempt.peek().is_some_and(|(_, ended)| ended.elapsed() > time)
}

/// A command that has the same outcome however often it is sent.
#[derive(Clone, Copy)]
pub enum Change<'a> {
    Append(&'a Batch),
    /// With the stream's first id.
    Seal(NodeId),
}

/// The first id, and a batch's digest.
type Key = (NodeId, Option<u128>);

impl Change<'_> {
    fn first_id(self) -> NodeId {
        match self {
            Change::Append(batch) => batch.first_id,
            Change::Seal(first_id) => first_id,
        }
    }

    fn key(self) -> Key {
        let Change::Append(batch) = self else { return (self.first_id(), None) };
        // guard digest-of-slow-appends: `xxh3_128(` -> `0 & $`
        (batch.first_id, Some(xxh3_128(&postcard::to_stdvec(batch).expect("a batch is plain data"))))
    }
}

#[derive(Default)]
pub struct SlowChanges {
    attempts: Mutex<BTreeMap<Key, Attempt<NodeId>>>,
}

impl SlowChanges {
    pub async fn run(&self, runtime: &Runtime, change: Change<'_>, work: Work<NodeId>) -> Result<NodeId> {
        let attempt = match unless_slow(runtime, work).await {
            Ok(outcome) => return outcome,
            Err(attempt) => attempt,
        };
        let key = change.key();
        // guard slow-appends: `self.attempts.lock().insert(key, attempt.clone());` -> `if key.0 == 0 { $ }`
        self.attempts.lock().insert(key, attempt.clone());
        self.take_outcome(key, attempt).await
    }

    /// The outcome of a slow attempt at this very change. It began before the call, so it may be out of date.
    pub async fn earlier_outcome(&self, change: Change<'_>) -> Option<Result<NodeId>> {
        self.attempts
            .lock()
            .range((change.first_id(), None)..=(change.first_id(), Some(u128::MAX)))
            .next()?;
        let key = change.key();
        let attempt = self.attempts.lock().get(&key)?.clone();
        Some(self.take_outcome(key, attempt).await)
    }

    pub fn forget_old(&self) {
        self.attempts.lock().retain(|_, attempt| !has_ended_for(attempt, KEPT_FOR));
    }

    /// What settles a change is kept: the caller's client may have left without its knowing.
    async fn take_outcome(&self, key: Key, attempt: Attempt<NodeId>) -> Result<NodeId> {
        let (outcome, _) = attempt.await;
        if outcome.as_ref().is_err_and(|error| error.is_retryable()) {
            self.attempts.lock().remove(&key);
        }
        outcome
    }
}

/// With the id of its tree. A caller holds the one that it waits for.
type Opening<T> = Arc<(u64, Attempt<T>)>;

/// Any opening in a tree serves any caller, but only one.
pub struct SlowOpenings<T> {
    /// Oldest first.
    attempts: Mutex<Vec<Opening<T>>>,
}

impl<T: Clone + Send + Sync + 'static> SlowOpenings<T> {
    pub fn new() -> Self {
        SlowOpenings { attempts: Mutex::default() }
    }

    pub async fn run(&self, runtime: &Runtime, tree: u64, work: Work<T>) -> Result<T> {
        let held = match unless_slow(runtime, work).await {
            Ok(outcome) => return outcome,
            Err(attempt) => Arc::new((tree, attempt)),
        };
        self.attempts.lock().push(held.clone());
        self.take(held, async |_| Ok(true)).await.map(|opened| opened.expect("it has passed the check"))
    }

    /// Takes an opening whose caller has left, if there is one and it passes the `check`.
    pub async fn take_abandoned<F>(&self, tree: u64, check: impl FnOnce(T) -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<bool>>,
    {
        let is_free = |held: &&Opening<T>| {
            let has_failed = held.1.peek().is_some_and(|(outcome, _)| outcome.is_err());
            held.0 == tree && Arc::strong_count(held) == 1 && !has_failed
        };
        let Some(held) = self.attempts.lock().iter().find(is_free).cloned() else { return Ok(None) };
        self.take(held, check).await
    }

    pub fn forget_old(&self) {
        self.attempts.lock().retain(|held| !has_ended_for(&held.1, OPENING_KEPT_FOR));
    }

    /// A caller that leaves before the end leaves the opening to the next.
    async fn take<F>(&self, held: Opening<T>, check: impl FnOnce(T) -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<bool>>,
    {
        let outcome = match held.1.clone().await.0 {
            Ok(opened) => check(opened.clone()).await.map(|holds| holds.then_some(opened)),
            Err(error) => Err(error),
        };
        self.attempts.lock().retain(|other| !Arc::ptr_eq(other, &held));
        outcome
    }
}
