//! Runs each requested chore until it succeeds, one run of a chore at a time.
//!
//! Runs start in turn, and only as fast as the store takes their requests. Ten thousand trees with work
//! then finish one after another, where all at once each would time out and start again.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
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
    open: Arc<Mutex<BTreeMap<C, Arc<Requests>>>>,
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// Those for one chore.
#[derive(Default)]
pub struct Requests {
    /// Since the chore last looked at its work.
    count: AtomicU32,
    made: Notify,
}

impl Requests {
    pub fn make(&self) {
        self.count.fetch_add(1, SeqCst);
        self.made.notify_one();
    }

    /// For a running chore that is about to look afresh: whether it has been requested since it last did.
    pub fn take(&self) -> bool {
        self.count.swap(0, SeqCst) > 0
    }

    pub fn are_waiting(&self) -> bool {
        self.count.load(SeqCst) > 0
    }

    pub async fn until_made(&self) {
        self.until(1).await
    }

    async fn until(&self, count: u32) {
        while self.count.load(SeqCst) < count {
            self.made.notified().await;
        }
    }
}

impl<C: Clone + Debug + Ord + Send + Sync + 'static> Chores<C> {
    pub fn new(store: Store) -> Self {
        Chores { store, open: Arc::default(), turn: Arc::default() }
    }

    /// Makes sure that the chore runs to its end at least once from now on.
    pub fn request<F>(&self, chore: C, run: impl Fn(C, Arc<Requests>) -> F + Send + 'static)
    where
        F: Future<Output = Result<()>> + Send,
    {
        let mut open = self.open.lock();
        if let Some(requests) = open.get(&chore) {
            return requests.make();
        }
        let (chores, requests) =
            (self.clone(), Arc::new(Requests { count: 1.into(), ..Requests::default() }));
        open.insert(chore.clone(), requests.clone());
        drop(open);
        self.store.runtime().spawn(async move {
            let mut retries = RETRIES;
            loop {
                tokio::select! { biased; () = requests.until(URGENT_REQUESTS) => {}, () = chores.wait_for_turn() => {} }
                requests.take();
                match run(chore.clone(), requests.clone()).await {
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

    pub fn open(&self) -> Vec<C> {
        self.open.lock().keys().cloned().collect()
    }

    async fn wait_for_turn(&self) {
        // guard chores-in-turn (units): `let _turn = self.turn.lock().await;`
        //   -> `if !self.turn.try_lock().is_ok_and(|_| false) { return; }`
        let _turn = self.turn.lock().await;
        sleep(START_GAPS.start).await;
        let _starts_anyway = timeout(START_GAPS.end, self.store.until_it_has_room()).await;
    }

    fn close_unless_requested(&self, chore: &C) -> bool {
        // guard race-in-chores (races): `mut open = self.open.lock(); open[chore].count.load(SeqCst) == 0 && open`
        //   -> `is_done = self.open.lock()[chore].count.load(SeqCst) == 0; is_done && self.open.lock()`
        let mut open = self.open.lock();
        open[chore].count.load(SeqCst) == 0 && open.remove(chore).is_some()
    }
}

#[tokio::test(start_paused = true)]
async fn chores_that_are_requested_together_start_one_after_another() {
    use crate::base::{Settings, testing};

    let environment = testing::environment(Arc::new(object_store::memory::InMemory::new()), 1);
    let storage = crate::lsm::Storage::new(&environment, Settings::tiny(), rootline_protocol::Role::Compact);
    let chores = Chores::new(storage.store.clone());
    (0..100).for_each(|chore| chores.request(chore, |_, _| async { Ok(()) }));
    sleep(10 * START_GAPS.start).await;
    assert!((90..100).contains(&chores.open().len()));
    sleep(START_GAPS.end).await;
    assert!(chores.open().is_empty());
}
