//! Turns at compiling regular expressions. One can take seconds, and cannot be interrupted.
//!
//! A request waits for its turn where leaving ends the wait, so only what has begun outlives its client. One
//! caller gets at most half of the turns.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::Caller;

/// As long as a refusal within 2 s allows.
const LONGEST_WAIT: Duration = Duration::from_millis(1500);

/// They stand for the process's cores.
pub static PATTERN_TURNS: LazyLock<Turns> = LazyLock::new(|| Turns::new(crate::host::cores()));

pub struct Turns {
    all: Arc<Semaphore>,
    by_caller: Mutex<HashMap<Caller, Weak<Semaphore>>>,
    for_each_caller: usize,
}

impl Turns {
    fn new(cores: usize) -> Self {
        let all = Arc::new(Semaphore::new(cores.max(2)));
        Turns { all, by_caller: Mutex::default(), for_each_caller: (cores / 2).max(1) }
    }

    pub async fn take(&self, caller: Caller) -> Result<[OwnedSemaphorePermit; 2]> {
        let take = async |turns: Arc<Semaphore>| turns.acquire_owned().await.expect("never closed");
        let both = async { [take(self.of(caller)).await, take(self.all.clone()).await] };
        let refusal = |_| Error::overloaded("this node is busy compiling other regular expressions");
        timeout(LONGEST_WAIT, both).await.map_err(refusal)
    }

    fn of(&self, caller: Caller) -> Arc<Semaphore> {
        let mut by_caller = self.by_caller.lock();
        by_caller.get(&caller).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(self.for_each_caller));
            by_caller.retain(|_, turns| turns.strong_count() > 0);
            by_caller.insert(caller, Arc::downgrade(&turns));
            turns
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_caller_waits_for_its_own_patterns_and_leaves_turns_for_others() {
    let (turns, greedy, other) = (Turns::new(4), Caller::Client(1), Caller::Client(2));
    let held = [turns.take(greedy).await.unwrap(), turns.take(greedy).await.unwrap()];
    let began = tokio::time::Instant::now();
    let (refused, granted) = tokio::join!(turns.take(greedy), turns.take(other));
    assert!(refused.unwrap_err().is_retryable() && granted.is_ok() && began.elapsed() == LONGEST_WAIT);
    drop(held);
    assert!(turns.take(greedy).await.is_ok());
}
