//! Keeps a role's credentials in use while their source is down.
//!
//! `object_store` renews them five minutes before they expire, and fails or holds up every request until the
//! source answers.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::{CredentialProvider, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Credentials that the library has handed out last at least this long.
pub const SURELY_VALID: Duration = Duration::from_secs(4 * 60);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

type Source<T> = Arc<dyn CredentialProvider<Credential = T>>;

#[derive(Debug)]
pub struct Renewing<T> {
    source: Source<T>,
    /// With when the source last gave them.
    last: Mutex<Option<(Arc<T>, Instant)>>,
    /// When the source may be asked again. One request asks at a time.
    turn: tokio::sync::Mutex<Instant>,
}

impl<T> Renewing<T> {
    pub fn new(source: Source<T>) -> Arc<Self> {
        Arc::new(Renewing { source, last: Mutex::default(), turn: Instant::now().into() })
    }
}

#[async_trait]
impl<T: std::fmt::Debug + Send + Sync> CredentialProvider for Renewing<T> {
    type Credential = T;

    async fn get_credential(&self) -> Result<Arc<T>> {
        let last = self.last.lock().clone();
        let mut turn = match (self.turn.try_lock(), &last) {
            (Ok(turn), _) => turn,
            (Err(_), Some((last, given))) if given.elapsed() < SURELY_VALID => return Ok(last.clone()),
            (Err(_), _) => self.turn.lock().await,
        };
        if let Some((last, _)) = last.as_ref().filter(|_| Instant::now() < *turn) {
            return Ok(last.clone());
        }
        match self.source.get_credential().await {
            Ok(given) => Ok(self.last.lock().insert((given, Instant::now())).0.clone()),
            Err(error) => {
                let Some((last, _)) = last else { return Err(error) };
                tracing::warn!(%error, "cannot renew the store's credentials, so the old ones stay in use");
                *turn = Instant::now() + RETRY_PAUSE;
                Ok(last)
            }
        }
    }
}
