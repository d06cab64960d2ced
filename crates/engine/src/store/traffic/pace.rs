//! Keeps writes to one name apart, on a store that takes only one a second, as Google's and R2 do.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A tenth more than the limit, since requests do not arrive as evenly as they leave.
pub const REWRITE_INTERVAL: Duration = Duration::from_millis(1100);

/// `None` while the store is not known to have the limit.
pub struct Pacer(Mutex<Option<Recent>>);

struct Recent {
    written: BTreeMap<Path, Instant>,
    pruned: Instant,
}

impl Pacer {
    pub fn new(is_limited: bool) -> Self {
        Pacer(Mutex::new(is_limited.then(Recent::new)))
    }

    /// The least time between two writes to a name.
    pub fn interval(&self) -> Duration {
        if self.0.lock().is_some() { REWRITE_INTERVAL } else { Duration::ZERO }
    }

    /// The store has refused a write as those with the limit do.
    pub fn learn_limit(&self) {
        self.0.lock().get_or_insert_with(|| {
            tracing::info!("the store limits writes, so each name is now written at most once a second");
            Recent::new()
        });
    }

    pub fn note_write(&self, path: &Path) {
        if let Some(recent) = &mut *self.0.lock() {
            recent.note(path);
        }
    }

    /// True at once if the caller may write now. Otherwise waits until it is worth asking again.
    pub async fn take_turn(&self, path: &Path) -> bool {
        let next_turn = match &mut *self.0.lock() {
            None => return true,
            Some(recent) => match recent.written.get(path) {
                Some(&last) if last.elapsed() < REWRITE_INTERVAL => last + REWRITE_INTERVAL,
                _ => {
                    recent.note(path);
                    return true;
                }
            },
        };
        sleep_until(next_turn).await;
        false
    }

    pub async fn wait_for_turn(&self, path: &Path) {
        while !self.take_turn(path).await {}
    }
}

impl Recent {
    fn new() -> Self {
        Recent { written: BTreeMap::new(), pruned: Instant::now() }
    }

    fn note(&mut self, path: &Path) {
        if self.pruned.elapsed() > REWRITE_INTERVAL {
            self.written.retain(|_, last| last.elapsed() < REWRITE_INTERVAL);
            self.pruned = Instant::now();
        }
        self.written.insert(path.clone(), Instant::now());
    }
}
