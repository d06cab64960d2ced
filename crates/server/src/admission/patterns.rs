//! Turns at compiling regular expressions. One can take seconds, and cannot be interrupted.
//!
//! A request waits for its turn where leaving ends the wait, so only what has begun outlives its client. One
//! caller gets at most half of the turns, and those of one origin three quarters.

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
    by_origin: Parts,
    by_name: Parts,
}

/// So many turns for each.
struct Parts {
    turns: usize,
    by_holder: Mutex<HashMap<u64, Weak<Semaphore>>>,
}

impl Turns {
    fn new(cores: usize) -> Self {
        let for_name = (cores / 2).max(1);
        let for_origin = (cores * 3 / 4).max(for_name + 1);
        let [by_origin, by_name] =
            [for_origin, for_name].map(|turns| Parts { turns, by_holder: Mutex::default() });
        Turns { all: Arc::new(Semaphore::new(cores.max(for_origin + 1))), by_origin, by_name }
    }

    pub async fn take(&self, Caller { origin, name }: Caller) -> Result<[OwnedSemaphorePermit; 3]> {
        let take = async |turns: Arc<Semaphore>| turns.acquire_owned().await.expect("never closed");
        let each = async {
            [
                take(self.by_name.of(name)).await,
                take(self.by_origin.of(origin)).await,
                take(self.all.clone()).await,
            ]
        };
        let refusal = |_| Error::overloaded("this node is busy compiling other regular expressions");
        timeout(LONGEST_WAIT, each).await.map_err(refusal)
    }
}

impl Parts {
    fn of(&self, holder: u64) -> Arc<Semaphore> {
        let mut by_holder = self.by_holder.lock();
        by_holder.get(&holder).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(self.turns));
            by_holder.retain(|_, turns| turns.strong_count() > 0);
            by_holder.insert(holder, Arc::downgrade(&turns));
            turns
        })
    }
}

#[tokio::test(start_paused = true)]
async fn an_origin_leaves_a_turn_whatever_its_names() {
    let turns = Turns::new(4);
    let held = futures::future::join_all((0..9).map(|name| turns.take(Caller::named(name)))).await;
    assert_eq!(held.iter().flatten().count(), 3);
    assert!(turns.take(Caller { origin: 1, name: 9 }).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_caller_waits_for_its_own_patterns_and_leaves_turns_for_others() {
    let (turns, greedy, other) = (Turns::new(4), Caller::named(1), Caller::named(2));
    let held = [turns.take(greedy).await.unwrap(), turns.take(greedy).await.unwrap()];
    let began = tokio::time::Instant::now();
    let (refused, granted) = tokio::join!(turns.take(greedy), turns.take(other));
    assert!(refused.unwrap_err().is_retryable() && granted.is_ok() && began.elapsed() == LONGEST_WAIT);
    drop(held);
    assert!(turns.take(greedy).await.is_ok());
}
