//! Applies changes to token files and certificates while a node runs.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use parking_lot::RwLock;
use prometheus_client::metrics::gauge::Gauge;

/// Files are compared by content, since Kubernetes replaces a secret by turning a link further up.
const INTERVAL: Duration = Duration::from_secs(1);

/// What is replaced when its files change.
pub type Live<T> = Arc<RwLock<T>>;

/// Calls `apply` whenever the files have changed and then stayed the same, so that a half-written one is
/// not used, and again for as long as it fails. `unusable` is one higher meanwhile.
///
/// It has a thread of its own, so that no request's work can hold up a revocation.
pub async fn follow(
    files: Vec<PathBuf>,
    unusable: Gauge,
    apply: impl Fn() -> anyhow::Result<()> + Send + 'static,
) {
    if files.is_empty() {
        return;
    }
    let (_following, dropped) = mpsc::channel::<()>();
    let mut watch = Watch { files, seen: None, tried: None, has_failed: false };
    std::thread::spawn(move || {
        loop {
            let had_failed = watch.has_failed;
            watch.look(&apply);
            unusable.inc_by(i64::from(watch.has_failed) - i64::from(had_failed));
            if dropped.recv_timeout(INTERVAL) != Err(RecvTimeoutError::Timeout) {
                return;
            }
        }
    });
    std::future::pending().await
}

type Contents = Vec<Option<Vec<u8>>>;

struct Watch {
    files: Vec<PathBuf>,
    seen: Option<Contents>,
    /// `None` at first, since a file may have changed right after the node read it.
    tried: Option<Contents>,
    has_failed: bool,
}

impl Watch {
    fn look(&mut self, apply: impl Fn() -> anyhow::Result<()>) {
        let now = Some(self.files.iter().map(|file| std::fs::read(file).ok()).collect());
        let is_new = now != self.tried;
        if now == self.seen && (is_new || self.has_failed) {
            let outcome = apply();
            match &outcome {
                Err(error) if is_new => tracing::error!("the node keeps what it read before: {error:#}"),
                Ok(()) if self.tried.is_some() => tracing::info!(files = ?self.files, "reread"),
                _ => {}
            }
            (self.tried, self.has_failed) = (now.clone(), outcome.is_err());
        }
        self.seen = now;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_change_that_failed_is_tried_again_although_the_files_stay_the_same() {
        let (mut watch, calls) =
            (Watch { files: Vec::new(), seen: None, tried: None, has_failed: false }, Cell::new(0));
        let fails_once = || {
            anyhow::ensure!(calls.replace(calls.get() + 1) > 0, "too many open files");
            Ok(())
        };
        (0..5).for_each(|_| watch.look(fails_once));
        assert_eq!((calls.get(), watch.has_failed), (2, false));
    }

    #[test]
    fn files_are_reread_while_requests_hold_every_thread_of_the_pool() {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().max_blocking_threads(1).enable_all().build().unwrap();
        let ((_holding, held), (applied, was_applied)) = (mpsc::channel::<()>(), mpsc::channel());
        runtime.spawn_blocking(move || held.recv());
        runtime.spawn(follow(vec!["absent".into()], Gauge::default(), move || Ok(applied.send(())?)));
        assert_eq!(was_applied.recv_timeout(30 * INTERVAL), Ok(()));
    }
}
