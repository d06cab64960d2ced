//! Keeps a partition's [`View`] up to date, on demand.
//!
//! A missing slot means either "the log ends here" or "this slot was collected", and a stalled contender
//! can refill a collected slot with a fence. Both happen only below the manifest's floor. So a view is
//! **proven** by finding the log's end and *then* reading a manifest whose floor has not passed that end.
//! Slots below that floor are dropped from the view, and the others cannot have been collected yet.
//!
//! A slot that something else has deleted is a **hole**, which `holes` tells from the end.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join;
use futures::stream::FuturesOrdered;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::continuity::Continuity;
use super::lost_manifest::{self, Unwritten};
use super::slots::{Prefixes, StoredSlot};
use super::tail::Follower;
use super::{Slot, View};
use crate::base::fault::{Fault, Outcome};
use crate::base::sync::Mutex;
use crate::base::{Refresher, Trace};
use crate::format::block::Head;
use crate::format::log_end::LogEnd;
use crate::format::manifest::Manifest;
use crate::format::names::{FileName, PartitionKey};
use crate::lsm::Storage;

/// How many slots are probed at once.
const PROBE_WINDOW: std::ops::Range<u64> = 2..256;
/// A log that may have gained more slots than this is asked of its owner first.
const WORTH_A_CALL: u64 = 3;
/// About the least time between two slots, and how long a silent log still counts as busy.
const BUSY_SLOT_INTERVAL: Duration = Duration::from_millis(50);
pub(super) const BUSY_FOR: Duration = Duration::from_secs(6);

pub struct Partition {
    pub storage: Arc<Storage>,
    pub key: PartitionKey,
    /// Of its tree, whose descriptor says if a closing fence counts.
    pub tree_name: OnceLock<String>,
    state: Mutex<State>,
    /// Told of each new slot.
    pub(super) extended: Notify,
    manifest_reads: Refresher<()>,
    unwritten: Unwritten,
    log_reads: Refresher<u64>,
    pub(super) continuity: Continuity,
    pub(super) log_listings: Refresher<(u64, LogEnd)>,
    pub(super) follower: Follower,
    log_probed: Mutex<Option<Instant>>,
    /// When the last reading that has reached the log's end began.
    log_followed: Mutex<Option<Instant>>,
    /// When a lookup last sought a node in the log.
    pub(super) node_sought: Mutex<Option<Instant>>,
    pub(super) slot_prefixes: Prefixes,
}

struct State {
    view: Arc<View>,
    /// `None` until the manifest has been read once.
    manifest_read: Option<Instant>,
    renewing: bool,
}

impl Partition {
    pub fn new(storage: Arc<Storage>, key: PartitionKey) -> Arc<Self> {
        Partition::with_view(storage, Arc::new(View { key, manifest: Arc::default(), tail: Vec::new() }))
    }

    pub(super) fn with_view(storage: Arc<Storage>, view: Arc<View>) -> Arc<Self> {
        Arc::new(Partition {
            storage,
            key: view.key,
            tree_name: OnceLock::new(),
            state: Mutex::new(State { view, manifest_read: None, renewing: false }),
            extended: Notify::new(),
            manifest_reads: Refresher::default(),
            unwritten: Unwritten::default(),
            log_reads: Refresher::default(),
            continuity: Continuity::default(),
            log_listings: Refresher::default(),
            follower: Follower::default(),
            log_probed: Mutex::default(),
            log_followed: Mutex::default(),
            node_sought: Mutex::default(),
            slot_prefixes: Prefixes::default(),
        })
    }

    /// Whatever is known now, without a read.
    pub fn known(&self) -> Arc<View> {
        self.state.lock().view.clone()
    }

    /// The view at hand. Even an old one is worth trying: most of its files are still there.
    #[boxed]
    pub async fn view(self: &Arc<Self>, trace: &Trace) -> Result<Arc<View>> {
        if self.manifest_age() == Duration::MAX {
            self.load_manifest(trace).await?;
        }
        self.renew_manifest(trace);
        unless_closed(self.known())
    }

    /// Rereads the manifest in the background if it is due. Only use does this, so an idle tree costs nothing.
    pub fn renew_manifest(self: &Arc<Self>, trace: &Trace) {
        if self.manifest_age() > self.storage.settings.manifest_refresh {
            self.renew_manifest_now(trace);
        }
    }

    pub fn renew_manifest_now(self: &Arc<Self>, trace: &Trace) {
        if !std::mem::replace(&mut self.state.lock().renewing, true) {
            let (partition, trace) = (self.clone(), trace.shared());
            self.storage.runtime.spawn(async move {
                // Caches answer with no read of the log, so this is also where the loss of its end shows.
                if partition.load_manifest(&trace).await.is_ok() {
                    let _tried_again_at_the_next_use = partition.check_last_slot(&Trace::default()).await;
                }
                // Not left to the read: this may have joined one that was already past its end.
                // guard race-in-renewal (races): drop
                partition.state.lock().renewing = false;
            });
        }
    }

    /// A proven view, but for holes; the slot that was found missing; and what `beside` has found after that.
    pub(super) async fn find_end<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        beside: impl Fn(Trace) -> F,
        trace: &Trace,
    ) -> Result<(Arc<View>, u64, T)> {
        loop {
            let end = self.follow_log(trace).await?;
            let ((), reached) = try_join(self.reload_manifest(&trace.fork()), beside(trace.fork())).await?;
            let view = self.known();
            // guard floor-check-of-readers: `view.manifest.floor <= end`
            //   -> `($ || view.manifest.version > 0)`
            if view.manifest.floor <= end && (end <= view.end() || view.manifest.closed) {
                return Ok((view, end, reached));
            }
        }
    }

    /// Reads slots until one is missing, and returns its number. Proves nothing, but finds a recent node a round sooner.
    #[boxed]
    pub(super) async fn follow_log(self: &Arc<Self>, trace: &Trace) -> Result<u64> {
        self.replace_stale_manifest(trace).await?;
        self.log_reads.fresh(&self.storage.runtime, trace, |trace| self.clone().read_to_end(trace)).await
    }

    /// The floor of an old manifest would have slots read that are merged by now.
    #[boxed]
    pub(super) async fn replace_stale_manifest(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        if self.manifest_age() > 3 * self.storage.settings.manifest_refresh {
            self.load_manifest(trace).await?;
        }
        Ok(())
    }

    pub fn was_followed_within(&self, time: Duration) -> bool {
        self.log_followed.lock().is_some_and(|at| at.elapsed() < time)
    }

    /// Reads the manifest as of now.
    pub async fn reload_manifest(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        self.manifest_reads
            .fresh(&self.storage.runtime, trace, |trace| self.clone().read_manifest(trace))
            .await
    }

    /// Reads the manifest, or waits for a read that has already begun.
    #[boxed]
    async fn load_manifest(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        self.manifest_reads.any(&self.storage.runtime, trace, |trace| self.clone().read_manifest(trace)).await
    }

    fn install_manifest(self: &Arc<Self>, manifest: Manifest) {
        let mut state = self.state.lock();
        if state.manifest_read.is_none() && self.storage.witness.stores() > 1 {
            self.continuity.new_files.begin_with(&manifest);
        }
        // guard race-in-renewal: `state.manifest_read = Some(Instant::now())`
        //   -> `(state.manifest_read, state.renewing) = (Some(Instant::now()), false)`
        state.manifest_read = Some(Instant::now());
        if manifest.version > state.view.manifest.version {
            let mut view = View { key: self.key, manifest: Arc::new(manifest), tail: Vec::new() };
            state.view.tail.iter().for_each(|slot| _ = view.extend(slot));
            if view.end() > state.view.end() {
                self.watch();
            }
            state.view = Arc::new(view);
        }
    }

    /// Does what [`View::extend`] does.
    pub(super) fn install_slot(self: &Arc<Self>, slot: &Arc<Slot>) -> bool {
        let is_passed = Arc::make_mut(&mut self.state.lock().view).extend(slot);
        self.extended.notify_waiters();
        self.watch();
        is_passed
    }

    /// The same for one that was read. If the view takes it, it may keep the heads in its `start` too, with
    /// their `keys`.
    pub(super) fn take_slot(self: &Arc<Self>, slot: &Arc<Slot>, start: &Bytes, keys: &[Bytes]) -> bool {
        let view = self.known();
        if self.follows_heads() && view.epoch_before(slot.header.number) == Some(slot.header.follows()) {
            let heads = slot.index.blocks.iter().enumerate().filter_map(|(at, block)| {
                let head =
                    Head::decode_from(FileName::Slot(slot.header.number), &block.head.within(start, 0)?);
                Some(head?.with_keys(keys.get(at)))
            });
            heads.for_each(|head| self.storage.heads.insert(self.key.tree, Arc::new(head)));
        }
        drop(view);
        self.install_slot(slot)
    }

    /// Repeats `read` while it meets files that compaction has replaced. Such a file is missing, or looks
    /// damaged if it was a slot that a stalled contender has refilled with a fence. A file that fails again
    /// after the manifest was reread is live, and so really damaged.
    pub async fn despite_compaction<T, F>(self: &Arc<Self>, trace: &Trace, read: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Outcome<T>>,
    {
        let mut failed = Vec::new();
        loop {
            // guard retry-after-collection: `outcome = read().await`
            //   -> `outcome: Outcome<T> = Ok(read().await?)`
            let outcome = read().await;
            let Err(Fault::Missing(path) | Fault::Damaged(path)) = &outcome else { return Ok(outcome?) };
            if failed.contains(path) {
                return Ok(outcome?);
            }
            failed.push(path.clone());
            self.reload_manifest(trace).await?;
        }
    }

    pub fn manifest_age(&self) -> Duration {
        self.state.lock().manifest_read.map_or(Duration::MAX, |read| read.elapsed())
    }

    async fn read_manifest(self: Arc<Self>, trace: Trace) -> Outcome<()> {
        let seen = self.known();
        let manifest = lost_manifest::load(&self, &trace).await?;
        self.adopt_manifest(manifest, &seen, &trace).await
    }

    /// Takes a manifest that was read or written after the view was `seen`, unless it is of another history.
    #[boxed]
    pub async fn adopt_manifest(
        self: &Arc<Self>,
        mut manifest: Manifest,
        seen: &View,
        trace: &Trace,
    ) -> Outcome<()> {
        if !self.continues(&manifest, seen, trace).await? {
            return Err(self.storage.store.has_lost(&self.key.manifest()).into());
        } else if manifest.version == 0 {
            manifest = self.unwritten.confirm(self, trace).await?;
        }
        self.install_manifest(manifest);
        Ok(())
    }

    async fn read_to_end(self: Arc<Self>, trace: Trace) -> Outcome<u64> {
        let (began, mut window) = (Instant::now(), self.expected_slots());
        if window > WORTH_A_CALL
            && let Some(end) = self.ask_owner(&trace).await?
        {
            // guard tail-is-no-proof: `window = end.saturating_sub(self.known().end()) + 2`
            //   -> `if end == self.known().end() { return Ok(end); } window = 2`
            window = end.saturating_sub(self.known().end()) + 2;
        }
        window = window.clamp(PROBE_WINDOW.start, PROBE_WINDOW.end);
        loop {
            let view = self.known();
            if view.manifest.closed {
                return Ok(view.end());
            }
            let numbers = view.end()..view.end() + window;
            let probe =
                |number| self.storage.runtime.spawn_detached(self.clone().probe(number, trace.fork()));
            let mut probes: FuturesOrdered<_> = numbers.clone().map(probe).collect();
            // guard last-slot-of-readers: drop
            self.check_last_slot(&trace.fork()).await?;
            for number in numbers {
                let found = probes.next().await.expect("each slot has a probe")?;
                if let Some(StoredSlot { slot, start, .. }) = &found {
                    if self.take_slot(slot, start, &[]) {
                        continue;
                    }
                    self.confirm_end(&trace).await?;
                    if self.take_slot(slot, start, &[]) {
                        continue;
                    }
                }
                *self.log_followed.lock() = Some(began);
                return Ok(number);
            }
            window = PROBE_WINDOW.end.min(4 * window);
        }
    }

    async fn probe(self: Arc<Self>, number: u64, trace: Trace) -> Outcome<Option<StoredSlot>> {
        self.read_slot(number, &trace).await
    }

    /// A guess at how many slots to probe to pass the log's end.
    fn expected_slots(&self) -> u64 {
        let (view, Storage { runtime, settings, .. }) = (self.known(), &*self.storage);
        let last_ms = view.tail.last().map_or(view.manifest.floor_ms(), |last| last.header.written_ms);
        let silence = runtime.age(last_ms);
        let probed_lately =
            self.log_probed.lock().replace(Instant::now()).map_or(Duration::MAX, |at| at.elapsed());
        let unseen = silence.min(probed_lately);
        // Since the last slot that is known, it has been seen silent, or would have been merged again.
        if silence - unseen > BUSY_FOR / 3 || silence > BUSY_FOR + settings.light_merge_interval {
            return 0;
        }
        2 + unseen.div_duration_f32(settings.commit_interval.max(BUSY_SLOT_INTERVAL)) as u64
    }

    /// A node that is looking for recent nodes keeps the heads that come with a slot's index, which its next
    /// lookups are about to need. They are a tenth of the log, so others leave them.
    pub(super) fn follows_heads(&self) -> bool {
        self.node_sought.lock().is_some_and(|at| at.elapsed() < BUSY_FOR)
    }
}

pub(super) fn unless_closed(view: Arc<View>) -> Result<Arc<View>> {
    if view.is_closed() { Err(Code::UnknownTree.error("the tree was dropped")) } else { Ok(view) }
}
