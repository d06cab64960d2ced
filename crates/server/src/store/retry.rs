//! Retries for the server's own requests to the store. The engine has its own.

use std::iter::successors;
use std::time::Duration;

use anyhow::Context;
use futures::TryFutureExt;
use rootline_protocol::Result;

const START_PAUSES: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(2));

/// Tries again after each pause, for as long as the error is retryable.
pub async fn retry<T, F: Future<Output = Result<T>>>(
    mut pauses: impl Iterator<Item = Duration>,
    attempt: impl Fn() -> F,
) -> Result<T> {
    loop {
        let pause = match attempt().await {
            Err(error) if error.is_retryable() => pauses.next().ok_or(error)?,
            outcome => return outcome,
        };
        tokio::time::sleep(pause).await;
    }
}

/// For a node that starts: tries for as long as the store is down.
pub async fn wait_for_store<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> anyhow::Result<T> {
    let logged = || {
        attempt().inspect_err(|error| {
            if error.is_retryable() {
                tracing::warn!(%error, "waiting for the object store");
            }
        })
    };
    let pauses = successors(Some(START_PAUSES.0), |&pause| Some(START_PAUSES.1.min(2 * pause)));
    retry(pauses, logged).await.context("cannot use this object store")
}
