//! Lets a slow append outlive its request, so that a retry goes on with it instead of starting again.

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

/// With the time at which it ended.
type Attempt = Shared<BoxFuture<'static, (Result<()>, Instant)>>;

#[derive(Default)]
pub struct SlowAppends {
    /// By the batch's first id and digest.
    attempts: Mutex<BTreeMap<(NodeId, u128), Attempt>>,
}

impl SlowAppends {
    /// Once it has been slow, `append` runs to its end even if the caller leaves.
    pub async fn run(
        &self,
        runtime: &Runtime,
        batch: &Arc<Batch>,
        mut append: BoxFuture<'static, Result<()>>,
    ) -> Result<()> {
        if let Ok(outcome) = timeout(SLOW, &mut append).await {
            return outcome;
        }
        let attempt = append.map(|outcome| (outcome, Instant::now())).boxed().shared();
        runtime.spawn(attempt.clone());
        let key = key(batch);
        self.attempts.lock().insert(key, attempt.clone());
        self.take_outcome(key, attempt).await
    }

    /// The outcome of a slow attempt at this very batch. It began before the call, so it may be out of date.
    pub async fn earlier_outcome(&self, batch: &Batch) -> Option<Result<()>> {
        self.attempts.lock().range((batch.first_id, 0)..=(batch.first_id, u128::MAX)).next()?;
        let key = key(batch);
        let attempt = self.attempts.lock().get(&key)?.clone();
        Some(self.take_outcome(key, attempt).await)
    }

    pub fn forget_old(&self) {
        let is_old = |attempt: &Attempt| attempt.peek().is_some_and(|(_, ended)| ended.elapsed() > KEPT_FOR);
        self.attempts.lock().retain(|_, attempt| !is_old(attempt));
    }

    /// What settles a batch is kept: the caller's client may have left without its knowing.
    async fn take_outcome(&self, key: (NodeId, u128), attempt: Attempt) -> Result<()> {
        let (outcome, _) = attempt.await;
        if outcome.as_ref().is_err_and(|error| error.is_retryable()) {
            self.attempts.lock().remove(&key);
        }
        outcome
    }
}

fn key(batch: &Batch) -> (NodeId, u128) {
    (batch.first_id, xxh3_128(&postcard::to_stdvec(batch).expect("a batch is plain data")))
}
