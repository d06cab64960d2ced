//! The requests that decide who is alive. They have a class of their own, so that no backlog delays them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_ok;
use futures::{FutureExt, TryStreamExt};
use object_store::PutMode;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{Attempt, Class, Request, Store, is_full};
use crate::base::Trace;
use crate::base::limits::{PROMPT, percent};
use crate::base::metrics::Verb;
use crate::format::file::Extent;
use crate::format::names::{PROBES, stripe_of};
use crate::format::record::{Beat, Record};

pub(super) const LONGEST_PROBE: Duration = Duration::from_secs(10);
/// A probe tries so many keys at once, and each request has so long.
// guard several-keys: `4` -> `1`
pub const PROBE_KEYS: usize = 4;
pub const PROBE_TIME: Duration = percent(PROMPT, 150);
/// An upload that was given up has landed by then, if it ever does.
const LANDED_AFTER: Duration = Duration::from_secs(20);

/// What a probe repeats of a request that has stalled.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stall {
    pub exchange: Exchange,
    /// Which of several.
    pub store: usize,
}

/// An upload of so many bytes, and what follows it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Exchange {
    pub bytes: usize,
    pub reads: bool,
    pub lists: bool,
}

impl Exchange {
    /// The least that covers both.
    pub fn with(self, other: Exchange) -> Exchange {
        let (reads, lists) = (self.reads || other.reads, self.lists || other.lists);
        Exchange { bytes: self.bytes.max(other.bytes), reads, lists }
    }
}

impl Store {
    pub async fn takes_writes(&self) -> bool {
        self.reads_back_within(Beat(0).encode(), LONGEST_PROBE).await.is_ok()
    }

    /// A store that is full has not, nor one that answers each request by its deadline.
    pub async fn has_stalled(&self) -> bool {
        self.reads_back_within(Beat(0).encode(), 2 * LONGEST_PROBE).await.is_err_and(|error| !is_full(&error))
    }

    /// Whether this node reads what it has written, if it can do both in `time`.
    pub(super) async fn reads_back_within(&self, probe: Bytes, time: Duration) -> Result<bool> {
        let path = self.scratch_key();
        let check = async {
            let write = || self.clone().put(path.clone(), probe.clone(), PutMode::Create);
            self.write(Class::Liveness, &path, 0, write).await?;
            let read = Request::read(Class::Liveness, &path, 0);
            let found =
                self.0.traffic.run(read, || self.clone().get(path.clone(), None, Trace::default())).await?;
            Ok::<_, Error>(found.is_some_and(|found| found.bytes == probe))
        };
        let is_right =
            timeout(time, check).await.unwrap_or_else(|_| Err(Error::unavailable("the probe is late")));
        let store = self.clone();
        self.runtime().spawn(async move { store.delete(&[path]).await });
        is_right
    }

    /// One since the last call, cut to about `most_bytes`.
    pub fn take_stall(&self, most_bytes: usize) -> Option<Stall> {
        let (exchange, path) = self.0.traffic.stalled.lock().take()?;
        let bytes = exchange.bytes.min(most_bytes).next_power_of_two();
        Some(Stall { exchange: Exchange { bytes, ..exchange }, store: stripe_of(&path, self.0.stripes) })
    }

    pub fn note_cut(&self, cut: Instant) {
        *self.0.traffic.open_slot.lock() = Some(cut);
    }

    /// For the slot that was `cut` at that time.
    pub fn note_commit(&self, cut: Instant) {
        self.0.traffic.open_slot.lock().take_if(|newest| *newest <= cut);
        *self.0.traffic.last_commit.lock() = Some(Instant::now());
        if cut.elapsed() < PROMPT {
            *self.0.traffic.prompt_commit.lock() = Some(Instant::now());
        }
    }

    /// For a slot that has its first copy so long after its cut.
    pub fn note_first_copy(&self, took: Duration) {
        self.0.traffic.first_copies.lock().note(took);
    }

    pub fn usual_first_copy(&self) -> Option<Duration> {
        self.0.traffic.first_copies.lock().usual()
    }

    pub fn has_committed_all(&self) -> bool {
        self.0.traffic.open_slot.lock().is_none()
    }

    pub fn last_commit(&self) -> Option<Instant> {
        *self.0.traffic.last_commit.lock()
    }

    pub fn last_prompt_commit(&self) -> Option<Instant> {
        *self.0.traffic.prompt_commit.lock()
    }

    /// When a write that a commit waited for was last given up, or had taken most of an append's time.
    pub fn last_failed_commit(&self) -> Option<Instant> {
        *self.0.traffic.failed_commit.lock()
    }

    /// How many requests have succeeded.
    pub fn answers(&self) -> usize {
        self.0.traffic.answers.load(Relaxed)
    }

    pub fn uploads_in_flight(&self) -> usize {
        self.0.traffic.links[1].transfers()
    }

    /// Makes the exchange with a few new keys, with no queue and no retry. Returns the upload's time in the first to end.
    /// Slow keys and stalls of single requests do not delay that one, but a fault on this node's way to the store does.
    #[boxed]
    pub async fn probe(&self, stall: Stall) -> Option<Duration> {
        let Exchange { bytes, reads, lists } = stall.exchange;
        // guard probes-of-full-size: `bytes]` -> `bytes / PROBE_KEYS]`
        let content = Bytes::from(vec![0; bytes]);
        let written = Mutex::new(Vec::new());
        let try_key = async |key: Path| {
            timeout(PROBE_TIME, self.clone().get(key.clone(), None, Trace::default())).await??;
            let began = Instant::now();
            *self.0.traffic.answered.lock() = began;
            written.lock().push(key.clone());
            timeout(PROBE_TIME, self.clone().put(key.clone(), content.clone(), PutMode::Create)).await??;
            let took = began.elapsed();
            if reads {
                let whole = Some(Extent::first(bytes as u32));
                timeout(PROBE_TIME, self.clone().get(key.clone(), whole, Trace::default())).await??;
            }
            if lists {
                self.metrics().count_request(Verb::List);
                timeout(PROBE_TIME, self.0.objects.list(Some(&key)).try_next()).await??;
            }
            Attempt::Ok(took)
        };
        let keys = std::iter::repeat_with(|| self.scratch_key());
        let keys = keys.filter(|key| stripe_of(key, self.0.stripes) == stall.store % self.0.stripes);
        let took =
            select_ok(keys.take(PROBE_KEYS).map(|key| try_key(key).boxed())).await.ok().map(|(took, _)| took);
        let (store, written) = (self.clone(), written.into_inner());
        self.runtime().spawn(async move {
            sleep(LANDED_AFTER).await;
            store.delete(&written).await
        });
        took
    }

    fn scratch_key(&self) -> Path {
        format!("{PROBES}/{:016x}", self.runtime().random()).into()
    }
}
