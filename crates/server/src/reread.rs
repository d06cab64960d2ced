//! Applies changes to token files and certificates while a node runs.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// Files are compared by content, since Kubernetes replaces a secret by turning a link further up.
const INTERVAL: Duration = Duration::from_secs(1);

/// What is replaced when its files change.
pub type Live<T> = Arc<RwLock<T>>;

/// Calls `apply` whenever the files have changed and then stayed the same, so that a half-written one is
/// not used. `unusable` is one higher while the last call has failed.
pub async fn follow(
    files: Vec<PathBuf>,
    unusable: Gauge,
    apply: impl Fn() -> anyhow::Result<()> + Send + Sync + 'static,
) {
    let mut watch = Watch { files, seen: None, applied: None, has_failed: false };
    let apply = Arc::new(apply);
    while !watch.files.is_empty() {
        let (apply, had_failed) = (apply.clone(), watch.has_failed);
        let Ok(looked) = spawn_blocking(move || watch.look(&*apply)).await else { return };
        watch = looked;
        unusable.inc_by(i64::from(watch.has_failed) - i64::from(had_failed));
        sleep(INTERVAL).await;
    }
}

type Contents = Vec<Option<Vec<u8>>>;

struct Watch {
    files: Vec<PathBuf>,
    seen: Option<Contents>,
    /// `None` at first, since a file may have changed right after the node read it.
    applied: Option<Contents>,
    has_failed: bool,
}

impl Watch {
    fn look(mut self, apply: impl Fn() -> anyhow::Result<()>) -> Self {
        let now = Some(self.files.iter().map(|file| std::fs::read(file).ok()).collect());
        if now == self.seen && now != self.applied {
            let outcome = apply();
            match &outcome {
                Err(error) => tracing::error!("the node keeps what it read before: {error:#}"),
                Ok(()) if self.applied.is_some() => tracing::info!(files = ?self.files, "reread"),
                Ok(()) => {}
            }
            (self.applied, self.has_failed) = (now.clone(), outcome.is_err());
        }
        Watch { seen: now, ..self }
    }
}
