//! Retries for the server's own requests to the store. The engine has its own.

use std::time::Duration;

use rootline_protocol::Result;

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
