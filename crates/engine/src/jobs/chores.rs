//! Runs each requested chore until it succeeds, one run of a chore at a time.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::{Code, Result};
use tokio::time::sleep;

use crate::base::Runtime;

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Chores<C> {
    runtime: Runtime,
    /// The chores that are running, and whether each must run again.
    running: Arc<Mutex<BTreeMap<C, bool>>>,
}

impl<C: Clone + Debug + Ord + Send + Sync + 'static> Chores<C> {
    pub fn new(runtime: Runtime) -> Self {
        Chores { runtime, running: Arc::default() }
    }

    /// Makes sure that the chore runs to its end at least once from now on.
    pub fn request<F>(&self, chore: C, run: impl Fn(C) -> F + Send + 'static)
    where
        F: Future<Output = Result<()>> + Send,
    {
        if self.running.lock().insert(chore.clone(), true).is_some() {
            return;
        }
        let chores = self.clone();
        self.runtime.spawn(async move {
            while chores.take_request(&chore) {
                while let Err(error) = run(chore.clone()).await {
                    if error.code == Code::UnknownTree {
                        break;
                    }
                    tracing::warn!(?chore, %error, "compaction will try again");
                    sleep(chores.runtime.jitter(RETRY_DELAY)).await;
                }
            }
        });
    }

    fn take_request(&self, chore: &C) -> bool {
        let mut running = self.running.lock();
        let requested = running.insert(chore.clone(), false) == Some(true);
        if !requested {
            running.remove(chore);
        }
        requested
    }
}
