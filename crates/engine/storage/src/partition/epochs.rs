//! Ends a partition's epoch, and opens the next in this node's log.
//!
//! 1. **Stop** the epoch's writer. It is asked to release the epoch. If it is gone, its whole log is fenced.
//! 2. **Seal** the manifest with a fresh token.
//! 3. Look again at what step 1 has found, and meanwhile write the opening into this node's log.
//! 4. **Swap** the manifest, if it still has the seal. That decides where the epoch ends, and opens the next.
//!
//! The swap may reach an older copy of the store, where the writer was never stopped. But a copy with the seal is younger
//! than step 1, or got the seal afterwards, and then step 3 has failed. No two requests carry the same seal.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{ready, try_join, try_join_all, try_join3};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use tokio::time::{Instant, sleep, timeout};

use super::follow::Reached;
use super::{Partition, Storage, View};
use crate::base::Trace;
use crate::base::limits::{COMMAND_DEADLINE, PROMPT};
use crate::cluster::{Reply, Request};
use crate::format::epoch::{Epoch, Home, LoggedEpoch};
use crate::format::manifest::{Manifest, Work};
use crate::format::names::{LogId, PartitionKey};
use crate::format::roster::Member;
use crate::format::slot::EpochKey;
use crate::log::Writer;
use crate::store::Held;

/// A writer that is well needs a commit or two. It gets longer if it is known to be at work.
const RELEASE_PATIENCE: Duration = Duration::from_secs(2);
/// A drop's seal has these bits, so that two nodes can finish one together.
const CLOSING: u64 = u64::MAX << 32;

/// The right to add pieces to a partition. Dropping it gives that up, and the log's collector then ends the epoch.
pub struct Tenure {
    pub key: EpochKey,
    pub logged: LoggedEpoch,
    pub writer: Arc<Writer>,
}

impl Drop for Tenure {
    fn drop(&mut self) {
        self.writer.close(self.key);
    }
}

impl Tenure {
    pub fn is_held(&self) -> bool {
        self.writer.is_open(self.key)
    }
}

/// A partition to whose view no writer can add a piece.
struct Stopped {
    view: Arc<View>,
    reached: Reached,
    /// Read beside the proof of that, so that the seal waits for no read.
    manifest: Held<Manifest>,
}

/// What a write waits for.
trait Gate: Future<Output = Result<()>> + Clone + Send + Sync + 'static {}

impl<F: Future<Output = Result<()>> + Clone + Send + Sync + 'static> Gate for F {}

fn unless_damaged(fenced: Result<()>) -> Result<()> {
    fenced.or_else(|error| if error.code == Code::Corrupt { Ok(()) } else { Err(error) })
}

pub fn has_moved_on() -> Error {
    Error::unavailable("another node is taking the partition over")
}

impl Storage {
    /// A writer whose commits fail is not just slow, so it lets itself be fenced.
    pub async fn answer_release(&self, partition: PartitionKey, epoch: Option<(LogId, u64)>) -> Option<u64> {
        let is_failing = || self.store.last_failed_commit().is_some_and(|at| at.elapsed() < COMMAND_DEADLINE);
        let fails = async {
            sleep(RELEASE_PATIENCE).await;
            while !is_failing() {
                sleep(PROMPT).await;
            }
        };
        tokio::select! {
            biased;
            end = timeout(COMMAND_DEADLINE, self.logs.release(partition, epoch)) => end.ok()?,
            () = fails => None,
        }
    }
}

impl Partition {
    /// `None` if the partition is closed. `is_wanted` says that the store has the partition, and is asked before each write.
    pub async fn take_over<F: Future<Output = Result<()>>>(
        self: &Arc<Self>,
        is_wanted: impl Fn() -> F,
    ) -> Result<Option<Tenure>> {
        let (trace, _turn) = (&Trace::default(), self.storage.logs.turn_at_epochs(self.key).await);
        let _hurry = self.storage.store.hurry(self.key.manifest());
        // The first appends will need the newest nodes.
        *self.node_sought.lock() = Some(Instant::now());
        let (Stopped { view, reached, manifest }, (), ()) = try_join3(
            self.stop_writer(None),
            is_wanted(),
            self.storage.witness.confirm(Duration::ZERO, trace),
        )
        .await?;
        if view.is_closed() {
            return Ok(None);
        }
        let id = self.seal(&view, &reached, manifest).await?;
        let (key, epoch) =
            (EpochKey { partition: self.key, id }, Epoch { id, start: view.end(), follows: view.epoch().id });
        let ((writer, seat), opened_ms) = (self.storage.logs.open(key), self.storage.runtime.unix_ms());
        let logged = LoggedEpoch { epoch, opened_ms, log: writer.id, anchor: seat.slot, end: None };
        let tenure = Tenure { key, logged, writer };
        self.opening.notify_waiters();
        let opening = seat.fill(epoch.start, Bytes::new(), 0, 0, None);
        let (checks, (passed, has_passed)) =
            (try_join3(opening, self.confirm_stop(&view, &reached), is_wanted()), oneshot::channel());
        // The swap reads meanwhile, and writes afterwards.
        let has_passed = has_passed.map_err(|_| has_moved_on()).shared();
        try_join(
            checks
                .and_then(|_| ready(self.storage.runtime.unless_stopped()))
                .map_ok(|()| _ = passed.send(())),
            self.swap_epochs(&view, id, Some(logged), has_passed),
        )
        .await?;
        Ok(Some(tenure))
    }

    /// Ends the epoch with this id, if it is open.
    #[boxed]
    pub async fn end_epoch(self: &Arc<Self>, id: u64) -> Result<()> {
        let _turn = self.storage.logs.turn_at_epochs(self.key).await;
        let Stopped { view, reached, manifest } = self.stop_writer(Some(id)).await?;
        if view.is_closed() || !view.manifest.log.is_open(id) {
            return Ok(());
        }
        let seal = self.seal(&view, &reached, manifest).await?;
        self.confirm_stop(&view, &reached).await?;
        self.swap_epochs(&view, seal, None, ready(Ok(()))).await
    }

    /// Ends the slots in the partition's folder, if no takeover has. Its last owner's write may still be on its way.
    #[boxed]
    pub async fn end_old_log(self: &Arc<Self>) -> Result<()> {
        // Each such owner began with a fence.
        if self.known().manifest.log.folder_end.is_some() || self.prove(&Trace::default()).await?.end() == 0 {
            return Ok(());
        }
        let _turn = self.storage.logs.turn_at_epochs(self.key).await;
        let Stopped { view, reached, manifest } = self.stop_writer(None).await?;
        if view.is_closed() || view.manifest.log.folder_end.is_some() {
            return Ok(());
        }
        let seal = self.seal(&view, &reached, manifest).await?;
        self.confirm_stop(&view, &reached).await?;
        self.swap_epochs(&view, seal, None, ready(Ok(()))).await
    }

    /// Makes sure that no epoch opens under this seal any more.
    #[boxed]
    pub async fn break_seal(self: &Arc<Self>, seal: u64) -> Result<()> {
        let break_it = |manifest: &mut Manifest| {
            if manifest.log.seal == seal && manifest.log.find(seal).is_none() {
                manifest.log.seal = 0;
            }
            Ok(())
        };
        self.swap_manifest(break_it).await
    }

    /// For a tree that `is_dropped`: no epoch opens afterwards. The write replaces only a manifest that is younger than the drop.
    pub async fn close<F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        is_dropped: impl Fn() -> F + Sync,
    ) -> Result<()> {
        let (store, path, trace) = (&self.storage.store, self.key.manifest(), &Trace::default());
        let is_announced = |manifest: &Manifest| manifest.log.seal & CLOSING == CLOSING;
        self.reload_manifest(trace).await?;
        while !self.known().manifest.closed {
            self.storage.runtime.unless_stopped()?;
            let seen = self.known();
            let announce = |manifest: &mut Manifest| {
                if manifest.version < seen.manifest.version {
                    return Err(has_moved_on());
                } else if !manifest.closed && !is_announced(manifest) {
                    manifest.log.seal = CLOSING | self.storage.runtime.random();
                }
                Ok(())
            };
            self.unless_moved_on(store.swap_anew(&path, announce).await).await?;
            let close = |manifest: &mut Manifest| {
                manifest.closed |= is_announced(manifest);
                Ok(())
            };
            // Another node's seal may have reached an older copy of the store, so each read is followed by a look.
            // guard second-look-of-a-drop: `is_dropped()` -> `{ let _ = &is_dropped; ready(Ok(())) }`
            let closed = store.swap_if(&path, close, |_, _| is_dropped()).await?;
            match closed.version {
                // It was lost meanwhile, which alone is no rollback.
                0 => self.reload_manifest(trace).await?,
                _ => self.adopt_manifest(closed, &seen, trace).await?,
            }
        }
        Ok(())
    }

    /// For a closed partition: no commit succeeds afterwards. If it `is_damaged`, its manifest may not name its writer.
    #[boxed]
    pub async fn stop_writers(self: &Arc<Self>, is_damaged: bool) -> Result<()> {
        // guard closing-fence: `self.known().manifest.log.open()` -> `$.filter(|_| false)`
        if let Some(open) = self.known().manifest.log.open()
            && self.release(open).await.is_none()
        {
            unless_damaged(self.cursor(open, |_| {}).reader.fence().await)?;
        }
        // Another node may have closed a lost manifest, which then names no epoch although there are receipts.
        let was_lost = self.known().manifest.log.folder_end.is_none()
            && !self.list_slots_from(0, 1, &Trace::default()).await?.is_empty();
        if is_damaged || was_lost {
            let logs = self.storage.logs.keys.logs_with_slots(None).await?;
            try_join_all(logs.into_iter().map(|log| self.stop_any_epoch_in(log))).await?;
        }
        Ok(())
    }

    async fn stop_any_epoch_in(&self, log: LogId) -> Result<()> {
        let roster =
            self.storage.membership.get().and_then(Weak::upgrade).map(|membership| membership.roster());
        if let Some(writer) = roster.as_ref().and_then(|roster| roster.member(log.writer))
            && self.ask_to_release(writer, None).await.is_some()
        {
            return Ok(());
        }
        // guard drops-fence-unknown-writers: `self.storage.logs.reader(log).fence().await` -> `Ok(())`
        unless_damaged(self.storage.logs.reader(log).fence().await)
    }

    /// With `only`, it stops the writer of no other epoch.
    #[boxed]
    async fn stop_writer(self: &Arc<Self>, only: Option<u64>) -> Result<Stopped> {
        let (trace, mut own_fence) = (&Trace::default(), None);
        let is_meant = |open: &&LoggedEpoch| only.is_none_or(|only| only == open.epoch.id);
        self.reload_manifest(trace).await?;
        loop {
            let manifest = self.known().manifest.clone();
            if let Some(open) = manifest.log.open().filter(is_meant).filter(|_| !manifest.closed) {
                let mut released = self.cursor(open, |cursor| cursor.is_being_ended = true).released;
                if released.is_none() {
                    released = self.release(open).await;
                }
                let fence = match released {
                    // guard fence: `self.fence(open).await?` -> `self.cursor(open, |_| {}).reader.find_end(trace).await.map(|mut end| { end.is_fenced = true; end })?`
                    None => Some(self.fence(open).await?),
                    Some(_) => None,
                };
                let cursor = self.cursor(open, |cursor| (cursor.released, cursor.fence) = (released, fence));
                cursor.reader.note_told(released.unwrap_or(0));
                released.inspect(|_| self.released.notify_waiters());
            }
            let ((view, reached), manifest) =
                try_join(self.prove_end(trace), self.storage.store.hold(&self.key.manifest())).await?;
            let is_stopped = match reached.home {
                _ if view.is_closed() => true,
                _ if only.is_some() && view.manifest.log.open().filter(is_meant).is_none() => true,
                _ if view.end() != reached.end => false,
                _ if reached.is_over() => true,
                Home::Log(_) | Home::Nowhere => false,
                Home::Folder { .. } if view.end() == 0 || own_fence == Some(view.epoch().id) => true,
                Home::Folder { .. } => {
                    own_fence = Some(self.fence_old_log(&view).await?);
                    false
                }
            };
            if is_stopped {
                return Ok(Stopped { view, reached, manifest });
            }
            self.storage.runtime.unless_stopped()?;
        }
    }

    /// A slot before which all the epoch's pieces lie, if its writer says so.
    async fn release(&self, open: &LoggedEpoch) -> Option<u64> {
        if let Some(writer) = self.storage.logs.writer(open.log) {
            return writer.release(self.key, Some(open.epoch.id)).await;
        }
        let roster = self.storage.membership.get()?.upgrade()?.roster();
        self.ask_to_release(roster.member(open.log.writer)?, Some(open)).await
    }

    #[boxed]
    async fn ask_to_release(&self, writer: &Member, open: Option<&LoggedEpoch>) -> Option<u64> {
        let (membership, epoch) =
            (self.storage.membership.get()?.upgrade()?, open.map(|open| (open.log, open.epoch.id)));
        if *writer == membership.me {
            return self.storage.logs.release(self.key, epoch).await;
        }
        // A fence ends all the writer's partitions. Their takeovers would make more nodes late, and so more fences.
        let began = Instant::now();
        // guard late-writers-are-awaited: `membership.is_at_work(writer)` -> `$ && false`
        let is_awaited = || membership.is_at_work(writer) && began.elapsed() < COMMAND_DEADLINE;
        let ask = async {
            loop {
                let request = Request::Release { partition: self.key, epoch };
                match membership.messenger.ask(writer, request, COMMAND_DEADLINE).await {
                    Ok(Reply::Released(end)) => return end,
                    _ if is_awaited() => sleep(self.storage.runtime.jitter(PROMPT)).await,
                    _ => return None,
                }
            }
        };
        let give_up = async {
            sleep(RELEASE_PATIENCE).await;
            while is_awaited() {
                sleep(PROMPT).await;
            }
        };
        tokio::select! {
            biased;
            end = ask => end,
            () = membership.until_out(writer.id) => None,
            () = give_up => None,
        }
    }

    #[boxed]
    async fn seal(self: &Arc<Self>, view: &View, reached: &Reached, held: Held<Manifest>) -> Result<u64> {
        self.storage.runtime.unless_stopped()?;
        self.refuse_if_frozen(view).await?;
        let offered = Mutex::new(Vec::new());
        let seal = |manifest: &mut Manifest| {
            if offered.lock().contains(&manifest.log.seal) {
                return Ok(());
            } else if manifest.version < view.manifest.version
                || manifest.closed
                || manifest.is_frozen()
                || !reached.holds_under(manifest)
            {
                return Err(has_moved_on());
            }
            manifest.log.seal = self.storage.runtime.random();
            offered.lock().push(manifest.log.seal);
            Ok(())
        };
        let held = Some(held).filter(|held| held.record == *view.manifest);
        let sealed = self.storage.store.swap_anew_from(&self.key.manifest(), held, seal).await;
        let sealed = self.unless_moved_on(sealed).await?;
        let seal = sealed.log.seal;
        self.adopt_manifest(sealed, view, &Trace::default()).await?;
        Ok(seal)
    }

    /// Succeeds if the store still has all of the view, and whatever has stopped its writer.
    #[boxed]
    async fn confirm_stop(self: &Arc<Self>, view: &View, reached: &Reached) -> Result<()> {
        let trace = &Trace::default();
        let is_stopped = async {
            match reached.fence() {
                Some(fence) => self.storage.logs.reader(fence.log).has_fence(fence.slot).await,
                None if reached.is_over() => Ok(true),
                None => Ok(self.prove_end(trace).await?.1.end == view.end()),
            }
        };
        // guard second-walk: `try_join(is_stopped` -> `try_join(async { is_stopped.await.map(|_: bool| true) }`
        let (is_stopped, ()) = try_join(is_stopped, self.confirm_view(trace)).await?;
        if is_stopped { Ok(()) } else { Err(has_moved_on()) }
    }

    #[boxed]
    async fn swap_epochs(
        self: &Arc<Self>,
        view: &View,
        seal: u64,
        next: Option<LoggedEpoch>,
        first: impl Gate,
    ) -> Result<()> {
        let (end, last) = (view.end(), view.tail.last().and_then(|last| last.file.place()));
        let swap = |manifest: &mut Manifest| {
            // guard seals-of-takeovers: `manifest.log.seal != seal` -> `false`
            if manifest.log.seal != seal || manifest.closed {
                return Err(has_moved_on());
            } else if manifest.log.find(seal).is_some() {
                return Ok(());
            } else if manifest.floor > end {
                return Err(has_moved_on());
            }
            manifest.log.end_at(end, last);
            manifest.log.forget_merged(manifest.floor);
            manifest.log.unmerged.extend(next);
            self.tree_name
                .get()
                .filter(|_| next.is_some())
                .inspect(|name| manifest.log.tree.clone_from(name));
            // Such a merge has read pieces that were lost since, and whose numbers will be used again.
            manifest.jobs.revoke(|claim| matches!(&claim.work, Work::Merge(pieces) if pieces.end > end));
            Ok(())
        };
        self.swap_manifest_after(first, swap).await
    }

    async fn swap_manifest(
        self: &Arc<Self>,
        change: impl Fn(&mut Manifest) -> Result<()> + Sync,
    ) -> Result<()> {
        self.swap_manifest_after(ready(Ok(())), change).await
    }

    async fn swap_manifest_after(
        self: &Arc<Self>,
        first: impl Gate,
        change: impl Fn(&mut Manifest) -> Result<()> + Sync,
    ) -> Result<()> {
        self.storage.runtime.unless_stopped()?;
        let seen = self.known();
        let change = |manifest: &mut Manifest| {
            if manifest.version < seen.manifest.version { Err(has_moved_on()) } else { change(manifest) }
        };
        let swapped = self.storage.store.swap_if(&self.key.manifest(), change, |_, _| first.clone()).await;
        Ok(self.adopt_manifest(self.unless_moved_on(swapped).await?, &seen, &Trace::default()).await?)
    }

    /// A manifest that has gone back stops this node here.
    async fn unless_moved_on(self: &Arc<Self>, swapped: Result<Manifest>) -> Result<Manifest> {
        if swapped.as_ref().is_err_and(|error| *error == has_moved_on()) {
            self.reload_manifest(&Trace::default()).await?;
        }
        swapped
    }
}
