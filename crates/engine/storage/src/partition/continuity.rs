//! Checks that a node's view of a log is still of the store's history, and stops the node otherwise.
//!
//! A view takes only slots that follow its last [`Epoch`], and only manifests that agree with it. That leaves a
//! store which has lost the view's last slots and has nothing in their place, so those are looked for again.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, try_join};
use itertools::Itertools;
use object_store::ObjectMeta;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result, Role};
use tokio::time::{Instant, sleep};

use super::{Partition, Slot, View};
use crate::base::fault::Fault;
use crate::base::{Refresher, Trace};
use crate::format::epoch::Epoch;
use crate::format::file::SlotKind;
use crate::format::manifest::Manifest;
use crate::format::names::Place;
use crate::store::WITNESSED_AFTER;

/// How long a node that reads the log trusts the last slot that it saw to be there still.
pub(super) const TRUSTED_FOR: Duration = Duration::from_secs(1);
/// Appends wait for confirmations, so one does not wait for all of the one before.
const CONFIRMATION_PATIENCE: Duration = Duration::from_millis(15);

pub(super) struct Continuity {
    last_slot_checked: Mutex<Option<Instant>>,
    is_watched: AtomicBool,
    confirmations: Refresher<()>,
}

impl Default for Continuity {
    fn default() -> Self {
        Continuity {
            last_slot_checked: Mutex::default(),
            is_watched: false.into(),
            confirmations: Refresher::with_patience(CONFIRMATION_PATIENCE),
        }
    }
}

impl Partition {
    /// Whether the store still has the piece, if need be `with_earlier` slots of its log, or has merged or dropped them.
    #[boxed]
    pub(super) async fn still_has(
        self: &Arc<Self>,
        piece: &Slot,
        with_earlier: bool,
        trace: &Trace,
    ) -> Result<bool> {
        let (view, logs, mut lacking) = (self.known(), &self.storage.logs, piece.header.number);
        if let Some(last) = piece.file.place() {
            let earlier = OptionFuture::from(with_earlier.then(|| self.has_slots_before(last, trace.fork())));
            match try_join(logs.has_slot(last, &trace.fork()), earlier.map(Option::transpose)).await? {
                (false, _) => {}
                (true, None | Some(true)) => return Ok(true),
                // That may have held only other partitions' pieces.
                (true, Some(false)) => match self.last_lacking(&view, trace).await? {
                    Some(number) => lacking = number,
                    None => return self.refuse_if_past_the_end(piece, last, trace).await.map(|()| true),
                },
            }
        } else if self.storage.store.slot_nonce(&view.file_of(piece).path(), trace).await?
            == Some(piece.nonce)
        {
            return Ok(true);
        }
        self.reload_manifest(trace).await?;
        let manifest = &self.known().manifest;
        Ok(manifest.floor > lacking || manifest.closed)
    }

    /// A gap at which a whole record ends is the log's end, whatever it held. A slot behind it has landed in an older copy.
    #[boxed]
    async fn refuse_if_past_the_end(&self, piece: &Slot, place: Place, trace: &Trace) -> Result<()> {
        // Earlier slots may have been collected.
        let anchor =
            self.known().manifest.log.find(piece.header.epoch.id).map_or(u64::MAX, |logged| logged.anchor);
        let keys = &self.storage.logs.keys;
        let recorded = keys.recorded_from(place, trace).await?;
        let is_behind = recorded.is_whole && anchor < recorded.end && recorded.end < place.slot;
        // guard parents-past-a-logs-end: `is_behind` -> `$ && false`
        if is_behind && !keys.has(place.log.at(recorded.end), trace).await? {
            return Err(Code::Unavailable.error(format!("{} lies past the end of its log", place.path(0))));
        }
        Ok(())
    }

    /// Whether the store has the slots that stand for all before this place.
    async fn has_slots_before(&self, Place { log, slot }: Place, trace: Trace) -> Result<bool> {
        let logs = &self.storage.logs;
        let directory = match logs.reader(log).directory(slot, &trace).await {
            Err(Fault::Missing(_)) => return Ok(false),
            directory => directory?,
        };
        logs.has_slots(directory.reach, log.at(slot), &trace).await
    }

    /// The number of the view's last piece whose slot the store lacks.
    #[boxed]
    async fn last_lacking(&self, view: &View, trace: &Trace) -> Result<Option<u64>> {
        let placed = view.tail.iter().filter_map(|piece| Some((piece.header.number, piece.file.place()?)));
        for pieces in placed.collect_vec().chunk_by(|a, b| a.1.log == b.1.log).rev().collect_vec() {
            let stored = self.storage.logs.keys.slots_from(pieces[0].1, trace).await?;
            if let Some((number, _)) = pieces.iter().rfind(|(_, place)| !stored.contains(&place.slot)) {
                return Ok(Some(*number));
            }
        }
        Ok(None)
    }

    /// Succeeds if the store has kept all of the view. Its last slots may have landed in a copy that lacks earlier ones.
    pub async fn confirm_view(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        let confirm = |trace: Trace| {
            let partition = self.clone();
            async move {
                let [one, other] = [trace.fork(), trace.fork()];
                try_join(partition.confirm_last_commit(true, &one), partition.reload_manifest(&other))
                    .await?;
                Ok(())
            }
        };
        self.continuity.confirmations.fresh(&self.storage.runtime, trace, confirm).await
    }

    /// For a reader that is about to take the piece after the view's last for the end.
    #[boxed]
    pub(super) async fn check_last_slot(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        let (began, checked) = (Instant::now(), &self.continuity.last_slot_checked);
        if checked.lock().is_none_or(|checked| checked.elapsed() >= TRUSTED_FOR) {
            self.confirm_last_commit(false, trace).await?;
            *checked.lock() = Some(began);
        }
        Ok(())
    }

    async fn confirm_last_commit(self: &Arc<Self>, with_earlier: bool, trace: &Trace) -> Result<()> {
        let (view, store) = (self.known(), &self.storage.store);
        match view.tail.iter().rfind(|slot| slot.header.kind == SlotKind::Commit) {
            Some(last) if !store.ever_finds(|| self.still_has(last, with_earlier, trace)).await? => {
                Err(store.has_lost(&view.file_of(last).path()))
            }
            _ => Ok(()),
        }
    }

    /// Confirms the view once the witness covers what it has just gained. Caches answer with no read of the
    /// log, so nothing else would notice a store that loses its last few seconds.
    pub(super) fn watch(self: &Arc<Self>) {
        let membership = self.storage.membership.get().and_then(Weak::upgrade);
        let answers_clients = membership.is_some_and(|membership| membership.me.role != Role::Compact);
        if !answers_clients || self.continuity.is_watched.swap(true, SeqCst) {
            return;
        }
        let partition = self.clone();
        self.storage.runtime.spawn(async move {
            let end = partition.known().end();
            // guard watch-of-views: `WITNESSED_AFTER` -> `1000 * $`
            sleep(WITNESSED_AFTER).await;
            // On a copy, or what it learns of a busy log would keep an idle node watching for ever.
            let copy = Partition::with_view(partition.storage.clone(), partition.known());
            copy.continuity.is_watched.store(true, SeqCst);
            let (view, trace) = (copy.known(), &Trace::default());
            let is_late = |piece: &Arc<Slot>| {
                piece.header.number >= end
                    && copy.storage.runtime.age(piece.header.written_ms) < WITNESSED_AFTER / 2
            };
            let confirmed = match view.end_of_commits() > view.manifest.floor {
                // The look beside a later commit has done that.
                _ if partition.is_written_here() && view.tail.last().is_some_and(is_late) => Ok(()),
                true => copy.confirm_last_commit(false, trace).await,
                false => copy.reload_manifest(trace).await,
            };
            partition.continuity.is_watched.store(false, SeqCst);
            let is_open = confirmed.is_err_and(|error| error.is_retryable()) || partition.known().end() > end;
            if is_open && partition.storage.runtime.unless_stopped().is_ok() {
                partition.watch();
            }
        });
    }

    /// Whether a `manifest`, read after the `view` was taken, is of the same history. A lost fence that leaves it in
    /// doubt is an error.
    #[boxed]
    pub(super) async fn continues(&self, manifest: &Manifest, view: &View, trace: &Trace) -> Result<bool> {
        if manifest.version < view.manifest.version {
            // guard manifests-go-forward: `false` -> `true`
            return Ok(false);
        }
        // One that was lost, and begun again by another owner, may have come to the same version.
        // guard manifests-of-one-version: if $ && false
        if manifest.version == view.manifest.version && manifest.log != view.manifest.log {
            return Ok(false);
        }
        // guard manifests-keep-the-pieces: `< view.end_of_commits()` -> `$ && false`
        if !manifest.closed && view.under(manifest.clone()).end_of_commits() < view.end_of_commits() {
            return Ok(false);
        }
        let ends_alike = view.epoch_before(manifest.floor.min(view.end())) == Some(manifest.epoch.id);
        // A fence after the last commit may have refilled a slot that was collected.
        let end = manifest.floor.min(view.end_of_commits());
        if manifest.closed || end < view.manifest.floor {
            return Ok(manifest.closed);
        }
        // guard manifests-of-one-history: if true || $
        if ends_alike
            || view.epoch_before(end) == self.merged_epoch_before(manifest.epoch, end, trace).await?
        {
            return Ok(true);
        }
        // A lost fence may have been put back since, so only the epoch that the check itself has found counts.
        let checked = self.check_fences_around(manifest, end, trace).await?;
        // guard fences-that-come-back: `checked.is_some()` -> `$ && false`
        Ok(checked.is_some() && checked == view.epoch_before(end))
    }

    /// The id of the epoch of the slot before `end`. `None` if the view is not that long.
    pub async fn epoch_before(&self, view: &View, end: u64, trace: &Trace) -> Result<Option<u64>> {
        match end < view.manifest.floor {
            true => self.merged_epoch_before(view.manifest.epoch, end, trace).await,
            false => Ok(view.epoch_before(end)),
        }
    }

    /// Fences stay for good, so no epoch begins between `end` and the next slot that is stored.
    #[boxed]
    async fn merged_epoch_before(&self, last: Epoch, end: u64, trace: &Trace) -> Result<Option<u64>> {
        if end == 0 {
            return Ok(Some(0));
        }
        if let Some(id) = last.before(end) {
            return Ok(Some(id));
        }
        let mut from = end;
        loop {
            let next =
                self.list_slots_from(from, 1, trace).await?.into_iter().find(|&next| next < last.start);
            // The manifest has all that the last fence says, so that one may be lost.
            let Some(next) = next else { return Ok(Some(last.follows)) };
            let Some(read) = self.find_slot(next, trace).await? else { continue };
            if !read.is_a_repairs_void() {
                return Ok(read.slot.header.epoch.before(end).or(Some(read.slot.header.epoch.follows)));
            }
            from = next + 1;
        }
    }

    /// Fails if the fences around an `end` that the `manifest` has merged do not follow one another, so that its
    /// epoch is in doubt. Returns that epoch, if it has had to look.
    #[boxed]
    pub async fn check_fences_around(
        &self,
        manifest: &Manifest,
        end: u64,
        trace: &Trace,
    ) -> Result<Option<u64>> {
        if end >= manifest.epoch.start {
            return Ok(None);
        }
        let listed = self.storage.store.list(&self.key.log()).await?;
        let earlier = self.slot_numbers(&listed).into_iter().rev().filter(|&number| number < end);
        let mut before = Epoch::default();
        for number in earlier {
            if let Some(read) = self.find_slot(number, trace).await?.filter(|read| !read.is_a_repairs_void())
            {
                before = read.slot.header.epoch;
                break;
            }
        }
        // A stalled contender's fence is no part of the log, but names the epoch that is.
        let after = self.merged_epoch_before(manifest.epoch, end, trace).await?;
        if after == Some(before.id) || after == Some(before.follows) {
            return Ok(after);
        }
        let last = self.key.slot(before.start).path();
        Err(Code::Corrupt.error(format!("the fence after {last} is missing; put it back")))
    }

    #[boxed]
    pub async fn list_slots_from(&self, first: u64, most: usize, trace: &Trace) -> Result<Vec<u64>> {
        trace.count_read();
        let after = first.checked_sub(1).map_or(self.key.log(), |slot| self.key.slot(slot).path());
        let listed = self.storage.store.list_page(&self.key.log(), &after, most).await?;
        trace.add_rounds(1);
        Ok(self.slot_numbers(&listed))
    }

    fn slot_numbers(&self, listed: &[ObjectMeta]) -> Vec<u64> {
        let number = |path| self.key.folder().file_at(path)?.name.piece();
        listed.iter().filter_map(|object| number(&object.location)).collect()
    }
}
