//! A partition's pieces, which pass through one log after another. Keeps its [`View`] of them up to date, on demand.

mod continuity;
mod epochs;
mod folder;
mod follow;
mod follower;
mod for_repairs;
mod freeze;
mod lost_manifest;
mod old_log;
mod passes;
#[cfg(test)]
mod races;
mod receipts;
mod rollbacks;
mod steady;
mod storage;
mod tail;
mod view;
mod whole_pieces;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use tokio::sync::Notify;
use tokio::time::Instant;

use self::continuity::Continuity;
pub use self::epochs::{Tenure, has_moved_on};
use self::follow::{Cursor, Reached};
use self::follower::Follower;
pub use self::for_repairs::Repairs;
use self::lost_manifest::Unwritten;
pub use self::storage::Storage;
pub use self::tail::OwnEpoch;
pub use self::view::{Slot, View, last_entry_up_to};
pub use self::whole_pieces::PIECES_IN_FLIGHT;
use crate::base::fault::{Fault, Outcome};
use crate::base::metrics::tree_label;
use crate::base::sync::Mutex;
use crate::base::{Refresher, Trace};
use crate::format::block::Head;
use crate::format::file::BlockEntry;
use crate::format::manifest::Manifest;
use crate::format::names::PartitionKey;

/// How long after a lookup in the log further ones are expected.
const BUSY_FOR: Duration = Duration::from_secs(6);

pub struct Partition {
    pub storage: Arc<Storage>,
    pub key: PartitionKey,
    /// Of its tree, whose descriptor says if a closing fence counts.
    pub tree_name: OnceLock<String>,
    /// A restore has given it the slots before this one.
    pub restored_end: OnceLock<u64>,
    state: Mutex<State>,
    /// Told of each new slot and manifest.
    pub extended: Notify,
    /// Told when a takeover here has chosen its log, and has only its opening and its swap left.
    pub opening: Notify,
    /// Told when an epoch's writer has released it to this node.
    released: Notify,
    manifest_reads: Refresher<()>,
    unwritten: Unwritten,
    log_reads: Refresher<Reached>,
    listed_log_reads: Refresher<Reached>,
    cursor: Mutex<Option<Cursor>>,
    continuity: Continuity,
    follower: Follower,
    /// A recovery's seal and last beat in one, and when this node first saw those.
    frozen_since: Mutex<Option<(u64, Instant)>>,
    /// When a lookup last sought a node in the log.
    pub node_sought: Mutex<Option<Instant>>,
}

struct State {
    view: Arc<View>,
    /// `None` until the manifest has been read once.
    manifest_read: Option<Instant>,
    renewing: bool,
    /// A dry run goes by a manifest that it has not written.
    is_assumed: bool,
}

impl Partition {
    pub fn new(storage: Arc<Storage>, key: PartitionKey) -> Arc<Self> {
        Partition::with_view(storage, Arc::new(View { key, manifest: Arc::default(), tail: Vec::new() }))
    }

    fn with_view(storage: Arc<Storage>, view: Arc<View>) -> Arc<Self> {
        Arc::new(Partition {
            storage,
            key: view.key,
            tree_name: OnceLock::new(),
            restored_end: OnceLock::new(),
            state: Mutex::new(State { view, manifest_read: None, renewing: false, is_assumed: false }),
            extended: Notify::new(),
            opening: Notify::new(),
            released: Notify::new(),
            manifest_reads: Refresher::default(),
            unwritten: Unwritten::default(),
            log_reads: Refresher::default(),
            listed_log_reads: Refresher::default(),
            continuity: Continuity::default(),
            cursor: Mutex::default(),
            follower: Follower::default(),
            frozen_since: Mutex::default(),
            node_sought: Mutex::default(),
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

    /// The floor of an old manifest would have slots read that are merged by now.
    #[boxed]
    pub async fn replace_stale_manifest(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        if self.manifest_age() > self.storage.settings.manifest_lifetime() {
            self.load_manifest(trace).await?;
        }
        Ok(())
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

    fn install_manifest(self: &Arc<Self>, manifest: Manifest) -> Result<()> {
        if let Some((recovery, name)) = manifest.log.last_recovery.zip(self.tree_name.get()) {
            let gauge =
                self.storage.metrics.tree_recovered_timestamp_seconds.get_or_create(&tree_label(name));
            gauge.set(gauge.get().max(recovery.unix_ms as i64 / 1000));
        }
        // A node that recovers the tree stops for its own cut, and another has to finish.
        self.tree_name
            .get()
            .filter(|_| manifest.is_frozen())
            .inspect(|name| self.storage.logs.note_loss(name));
        let mut state = self.state.lock();
        // guard race-in-renewal: `state.manifest_read = Some(Instant::now())`
        //   -> `(state.manifest_read, state.renewing) = (Some(Instant::now()), false)`
        state.manifest_read = Some(Instant::now());
        if manifest.version > state.view.manifest.version {
            let view = state.view.under(manifest);
            // A rebuilt manifest may follow a merge that the view has learned of since the read began.
            if view.manifest.floor < state.view.manifest.floor && !view.manifest.closed {
                return Err(match view.manifest.log.rebuilt_in {
                    Some(_) => {
                        Error::unavailable(format!("{} has just been written again", self.key.manifest()))
                    }
                    None => self.storage.store.has_lost(&self.key.manifest()),
                });
            } else if view.end() > state.view.end() {
                self.watch();
            }
            state.view = Arc::new(view);
            drop(state);
            self.extended.notify_waiters();
        }
        Ok(())
    }

    /// Does what [`View::extend`] does.
    fn install_slot(self: &Arc<Self>, slot: &Arc<Slot>) -> bool {
        let is_passed = Arc::make_mut(&mut self.state.lock().view).extend(slot);
        self.extended.notify_waiters();
        self.watch();
        is_passed
    }

    /// The same for one that was read. If the view takes it, it may keep the heads in its `start` too.
    fn take_slot(self: &Arc<Self>, slot: &Arc<Slot>, start: &Bytes) -> bool {
        let view = self.known();
        if self.follows_heads() && view.epoch_before(slot.header.number) == Some(slot.header.follows()) {
            let decode =
                |block: &BlockEntry| Head::decode_from(slot.file, &block.head.within(start, slot.offset)?);
            let heads = slot.index.blocks.iter().filter_map(decode);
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
        if self.state.lock().is_assumed {
            return Ok(());
        }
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
        // guard collectors-of-lost-manifests: if $ && false
        if lost_manifest::is_begun_afresh(&manifest, &seen.manifest) {
            manifest = lost_manifest::after_a_collector(self, manifest, &seen.manifest, trace).await?;
        }
        if lost_manifest::is_rebuilt_since(&manifest, seen) {
            return self.adopt_rebuilt(manifest, seen, trace).await;
        } else if !self.continues(&manifest, seen, trace).await? {
            let (store, path) = (&self.storage.store, &self.key.manifest());
            // A recovery's cut has a later version.
            let is_older = (1..=seen.manifest.version).contains(&manifest.version);
            return Err(if is_older { store.has_older(path) } else { store.has_lost(path) }.into());
        } else if manifest.version == 0 {
            manifest = self.unwritten.confirm(self, trace).await?;
        }
        Ok(self.install_manifest(manifest)?)
    }

    /// A node that is looking for recent nodes keeps the heads that come with a slot's index, which its next
    /// lookups are about to need. They are a tenth of the log, so others leave them.
    fn follows_heads(&self) -> bool {
        self.node_sought.lock().is_some_and(|at| at.elapsed() < BUSY_FOR)
    }
}

fn unless_closed(view: Arc<View>) -> Result<Arc<View>> {
    if view.is_closed() { Err(Code::UnknownTree.error("the tree was dropped")) } else { Ok(view) }
}
