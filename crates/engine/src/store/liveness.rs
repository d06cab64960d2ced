//! The requests that decide who is alive. They have a class of their own, so that no backlog delays them.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, ready};
use futures::stream::{FuturesUnordered, pending};
use futures::{StreamExt, TryFutureExt};
use object_store::PutMode;
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Class, Request, Store};
use crate::base::Trace;
use crate::format::names::{PROBES, ROSTER, stripe_of};
use crate::format::record::{Beat, Record};
use crate::format::roster::StoredRoster;

const LONGEST_PROBE: Duration = Duration::from_secs(10);
/// Longer than the roster of several hundred nodes, since a link may spare short replies.
const LONG_PROBE_BYTES: usize = 64 << 10;
/// A trial looks at up to so many keys in a store, and tries again after so long.
const TRIAL_KEYS: usize = 8;
const NEXT_TRY: Duration = Duration::from_millis(150);
/// An upload that was given up has landed by then, if it ever does.
const LANDED_AFTER: Duration = Duration::from_secs(20);

impl Store {
    pub async fn load_roster(&self) -> Result<StoredRoster> {
        Ok(self.load_roster_with_mode().await?.0)
    }

    /// One that is damaged counts as lost, so the members write it again. But not while another object reads badly too.
    #[boxed]
    async fn load_roster_with_mode(&self) -> Result<(StoredRoster, PutMode)> {
        let path = Path::from(ROSTER);
        let load = async || self.load_with_mode(Class::Liveness, &path, &Trace::default()).await;
        match load().await {
            Err(error) if error.code == Code::Corrupt => {
                let probe = Beat(0).encode().iter().copied().cycle().take(LONG_PROBE_BYTES).collect();
                // guard probe-before-a-damaged-roster: `!= Some(true)` -> `== None`
                if self.reads_back_within(probe, LONGEST_PROBE).await != Some(true) {
                    return Err(error);
                }
                let Some(broken) = self.find_broken(&path).await? else { return load().await };
                tracing::warn!("{path} is damaged, and counts as lost");
                Ok((StoredRoster::default(), broken.unchanged))
            }
            loaded => loaded,
        }
    }

    /// Writes `next` as the version after its own, if that is still the newest. Returns the newest either way.
    pub async fn replace_roster(&self, next: StoredRoster) -> Result<StoredRoster> {
        self.supersede_roster(next.version, StoredRoster { version: next.version + 1, ..next }).await
    }

    /// Writes `next` as it is, if the store has this `version`. Returns the newest either way.
    #[boxed]
    pub async fn supersede_roster(&self, version: u64, next: StoredRoster) -> Result<StoredRoster> {
        let path = Path::from(ROSTER);
        let (found, mode) = self.load_roster_with_mode().await?;
        if found.version != version {
            return Ok(found);
        }
        let bytes = next.encode();
        let write = || self.clone().put(path.clone(), bytes.clone(), mode.clone());
        if self.write(Class::Liveness, &path, bytes.len(), write).await? {
            Ok(next)
        } else {
            self.load_roster().await
        }
    }

    /// Whether this node can write a small object and read it in `time`.
    pub async fn works_within(&self, time: Duration) -> bool {
        self.reads_back_within(Beat(0).encode(), time).await.is_some()
    }

    /// If it can, whether it has read what it wrote.
    async fn reads_back_within(&self, probe: Bytes, time: Duration) -> Option<bool> {
        let path = self.scratch_key();
        let check = async {
            let write = || self.clone().put(path.clone(), probe.clone(), PutMode::Create);
            self.write(Class::Liveness, &path, 0, write).await?;
            let read = Request::read(Class::Liveness, &path, 0);
            let found =
                self.0.traffic.run(read, || self.clone().get(path.clone(), None, Trace::default())).await?;
            Ok::<_, Error>(found.is_some_and(|found| found.bytes == probe))
        };
        let is_right = timeout(time, check).await.ok().and_then(Result::ok);
        let store = self.clone();
        self.runtime().spawn(async move { store.delete(&[path]).await });
        is_right
    }

    /// Waits until a request that is no job's stalls. Returns the bytes of the largest commit that has, or 0.
    pub async fn next_stall(&self) -> usize {
        self.0.traffic.stalls.next().await
    }

    pub fn uploads_in_flight(&self) -> u32 {
        2 * self.0.traffic.links[1].transfers() as u32
    }

    /// What it takes this node to upload `bytes` to each of its `stores`, if that is within the `limit`.
    /// It waits in no queue. Each upload is sent up to so many `times`, spread over the limit, since any one may stall.
    pub async fn time_trial(
        self,
        stores: usize,
        bytes: usize,
        limit: Duration,
        times: u32,
    ) -> Option<Duration> {
        let (began, bytes) = (Instant::now(), Bytes::from(vec![0; bytes]));
        let uploads = (0..stores).map(|stripe| self.uploads_by(began + limit, stripe, stores, &bytes, times));
        join_all(uploads).await.into_iter().all(|is_done| is_done).then(|| began.elapsed())
    }

    async fn uploads_by(
        &self,
        deadline: Instant,
        stripe: usize,
        stores: usize,
        bytes: &Bytes,
        times: u32,
    ) -> bool {
        let Ok(path) = timeout_at(deadline, self.quick_key_in(stripe, stores)).await else { return false };
        let (began, spacing) = (Instant::now(), deadline.duration_since(Instant::now()) / times);
        let upload = async |turn| {
            if turn > 0 {
                sleep(spacing * turn).await;
            }
            while self.clone().put(path.clone(), bytes.clone(), PutMode::Create).await.is_err() {
                sleep(NEXT_TRY).await;
            }
        };
        let is_done =
            timeout_at(deadline, FuturesUnordered::from_iter((0..times).map(upload)).next()).await.is_ok();
        let may_land = !is_done || began.elapsed() >= spacing;
        self.0.traffic.pacer.note_write(&path);
        let store = self.clone();
        self.runtime().spawn(async move {
            sleep(LANDED_AFTER * may_land.into()).await;
            store.delete(&[path]).await
        });
        is_done
    }

    /// The first that answers a read. Any one key may be on a busy part of the store.
    async fn quick_key_in(&self, stripe: usize, stores: usize) -> Path {
        let keys = std::iter::repeat_with(|| self.scratch_key());
        let mut keys = keys.filter(|key| stripe_of(key, stores) == stripe).take(TRIAL_KEYS);
        let mut reads = FuturesUnordered::new();
        loop {
            if let Some(key) = keys.next() {
                reads.push(self.clone().get(key.clone(), None, Trace::default()).map_ok(move |_| key));
            }
            let mut answered = reads.by_ref().filter_map(|read| ready(read.ok())).chain(pending());
            if let Ok(Some(key)) = timeout(NEXT_TRY, answered.next()).await {
                return key;
            }
        }
    }

    fn scratch_key(&self) -> Path {
        format!("{PROBES}/{:016x}", self.runtime().random()).into()
    }
}
