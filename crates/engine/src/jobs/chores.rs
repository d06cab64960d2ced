//! Runs each requested chore until it succeeds, one run of a chore at a time.
//!
//! Runs start in turn, and only as fast as the store takes their requests. Ten thousand trees with work
//! then finish one after another, where all at once each would time out and start again.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use rootline_protocol::{Code, Result};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::base::Backoff;
use crate::base::sync::Mutex;
use crate::store::Store;

const RETRIES: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(3));
/// The time between two starts. It is the longest while requests queue for the store.
const START_GAPS: std::ops::Range<Duration> = Duration::from_millis(2)..Duration::from_millis(250);
/// A chore that is requested this often while it waits has a busy writer, and starts out of turn.
const URGENT_REQUESTS: u32 = 6;

#[derive(Clone)]
pub struct Chores<C> {
    store: Store,
    /// The chores that are waiting or running.
    open: Arc<Mutex<BTreeMap<C, Open>>>,
    turn: Arc<tokio::sync::Mutex<()>>,
}

struct Open {
    /// Since its last run began.
    requests: u32,
    urgent: Arc<Notify>,
}

impl<C: Clone + Debug + Ord + Send + Sync + 'static> Chores<C> {
    pub fn new(store: Store) -> Self {
        Chores { store, open: Arc::default(), turn: Arc::default() }
    }

    /// Makes sure that the chore runs to its end at least once from now on.
    pub fn request<F>(&self, chore: C, run: impl Fn(C) -> F + Send + 'static)
    where
        F: Future<Output = Result<()>> + Send,
    {
        let mut open = self.open.lock();
        if let Some(open) = open.get_mut(&chore) {
            open.requests += 1;
            if open.requests >= URGENT_REQUESTS {
                open.urgent.notify_one();
            }
            return;
        }
        let (chores, urgent) = (self.clone(), Arc::new(Notify::new()));
        open.insert(chore.clone(), Open { requests: 1, urgent: urgent.clone() });
        drop(open);
        self.store.runtime().spawn(async move {
            let mut retries = RETRIES;
            loop {
                tokio::select! { biased; () = urgent.notified() => {}, () = chores.wait_for_turn() => {} }
                chores.open.lock().entry(chore.clone()).and_modify(|open| open.requests = 0);
                match run(chore.clone()).await {
                    Err(error) if error.code != Code::UnknownTree => {
                        tracing::warn!(?chore, %error, "compaction will try again");
                        sleep(retries.pause(chores.store.runtime())).await;
                    }
                    _ if chores.close_unless_requested(&chore) => return,
                    _ => retries = RETRIES,
                }
            }
        });
    }

    /// For a running chore that is about to look afresh: whether it has been requested since it last did.
    pub fn take_requests(&self, chore: &C) -> bool {
        self.open.lock().get_mut(chore).is_some_and(|open| std::mem::take(&mut open.requests) > 0)
    }

    async fn wait_for_turn(&self) {
        // guard chores-in-turn: `let _turn = self.turn.lock().await;`
        //   -> `if !self.turn.try_lock().is_ok_and(|_| false) { return; }`
        let _turn = self.turn.lock().await;
        sleep(START_GAPS.start).await;
        let _starts_anyway = timeout(START_GAPS.end, self.store.until_it_has_room()).await;
    }

    fn close_unless_requested(&self, chore: &C) -> bool {
        // guard race-in-chores (races): `mut open = self.open.lock(); open[chore].requests == 0 && open`
        //   -> `is_done = self.open.lock()[chore].requests == 0; is_done && self.open.lock()`
        let mut open = self.open.lock();
        open[chore].requests == 0 && open.remove(chore).is_some()
    }
}
