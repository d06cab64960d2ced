//! Checks that a node's view of a log is still of the store's history, and stops the node otherwise.
//!
//! A view takes only slots that follow its last [`Epoch`], and only manifests that agree with it. That leaves a
//! store which has lost the view's last slots and has nothing in their place, so those are looked for again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use object_store::ObjectMeta;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result, Role};
use tokio::time::{Instant, sleep};

use super::holes::MOST_STRAYS;
use super::new_files::NewFiles;
use super::{Partition, View};
use crate::base::{Refresher, Trace};
use crate::format::epoch::Epoch;
use crate::format::file::SlotKind;
use crate::format::manifest::Manifest;
use crate::format::names::{FileName, stripe_of};
use crate::store::{Attempts, WITNESSED_AFTER};

/// How long a node that reads the log trusts the last slot that it saw to be there still.
pub(super) const TRUSTED_FOR: Duration = Duration::from_secs(1);
/// Appends wait for confirmations, so one does not wait for all of the one before.
const CONFIRMATION_PATIENCE: Duration = Duration::from_millis(15);
/// In each store, a look reaches back past so many slots that may land a second time.
const MOST_TWINS: usize = 4;

pub(super) struct Continuity {
    last_slot_checked: Mutex<Option<Instant>>,
    is_watched: AtomicBool,
    confirmations: Refresher<()>,
    confirmations_in_each_store: Refresher<()>,
    pub(super) new_files: NewFiles,
    /// The unmerged slots whose write this node has sent more than once.
    unsettled: Mutex<BTreeMap<u64, Attempts>>,
}

impl Default for Continuity {
    fn default() -> Self {
        Continuity {
            last_slot_checked: Mutex::default(),
            is_watched: false.into(),
            confirmations: Refresher::with_patience(CONFIRMATION_PATIENCE),
            confirmations_in_each_store: Refresher::with_patience(CONFIRMATION_PATIENCE),
            new_files: NewFiles::default(),
            unsettled: Mutex::default(),
        }
    }
}

impl Partition {
    /// Whether the store still has the slot with this number and nonce, or has merged or dropped it.
    pub async fn still_has(self: &Arc<Self>, number: u64, nonce: u64, trace: &Trace) -> Result<bool> {
        let (store, path) = (&self.storage.store, self.key.slot(number).path());
        if self.known().manifest.floor <= number && store.slot_nonce(&path, trace).await? == Some(nonce) {
            return Ok(true);
        }
        self.reload_manifest(trace).await?;
        let manifest = &self.known().manifest;
        Ok(manifest.floor > number || manifest.closed)
    }

    /// Succeeds if the store still has these slots of the view, in the log or merged.
    #[boxed]
    pub async fn confirm_slots(self: &Arc<Self>, slots: Range<u64>, trace: &Trace) -> Result<()> {
        let nonce = |number| self.known().slot(number).map(|slot| slot.nonce);
        let confirm = async |number, trace: Trace| match nonce(number) {
            None => self.reload_manifest(&trace).await,
            // The manifest may have shown that a fence was never part of the log.
            Some(seen) if self.still_has(number, seen, &trace).await? || nonce(number) != Some(seen) => {
                Ok(())
            }
            Some(_) => Err(match self.read_slot(number, &trace).await {
                // A drop closes a log at its hole, and what nodes remember of a dropped tree does no harm.
                Ok(Some(read)) if read.slot.header.kind == SlotKind::Close => {
                    Code::UnknownTree.error("the tree was dropped")
                }
                _ => self.storage.store.has_lost(&self.key.slot(number).path()),
            }),
        };
        // One manifest speaks for all that are merged.
        let last_merged = self.known().manifest.floor.min(slots.end).saturating_sub(1);
        let checks = (slots.start.max(last_merged)..slots.end).map(|number| confirm(number, trace.fork()));
        try_join_all(checks.collect_vec()).await.map(drop)
    }

    /// The same for all earlier slots too. Of several stores each may go back alone, so a slot stands only for those
    /// in its own, and a manifest for no file in another. The last of these `slots` stands for none, since it may have
    /// landed afterwards.
    pub async fn confirm_log_through(self: &Arc<Self>, slots: Range<u64>, trace: &Trace) -> Result<()> {
        let stores = self.storage.witness.stores();
        let standing = self.slots_that_stand_for_all(slots.end.saturating_sub(1));
        let others =
            standing.into_iter().filter(|&number| number < slots.start).map(|number| number..number + 1);
        let checks = others.chain([slots.clone()]).map(|slots| self.confirm_slots(slots, trace));
        let merged =
            async { if stores > 1 { Box::pin(self.confirm_new_files(&trace.fork())).await } else { Ok(()) } };
        try_join(try_join_all(checks.collect_vec()), merged).await.map(drop)
    }

    /// Of those before `end`: in each store, the last slots back to one that cannot land a second time. To find one that
    /// can proves nothing of the earlier ones.
    fn slots_that_stand_for_all(&self, end: u64) -> Vec<u64> {
        let (stores, last_merged) =
            (self.storage.witness.stores(), self.known().manifest.floor.saturating_sub(1));
        let (unsettled, mut wanted) = (self.continuity.unsettled.lock(), vec![MOST_TWINS + 1; stores]);
        let mut standing = Vec::new();
        for number in (last_merged..end).rev() {
            let in_store = &mut wanted[stripe_of(&self.key.slot(number).path(), stores)];
            if *in_store > 0 {
                standing.push(number);
                let may_land_again = unsettled.get(&number).is_some_and(|attempts| !attempts.are_settled());
                *in_store = if may_land_again { *in_store - 1 } else { 0 };
            }
            if wanted.iter().all(|&in_store| in_store == 0) {
                break;
            }
        }
        standing
    }

    /// For a slot that this node has won, be it a commit or a fence.
    pub(super) fn note_attempts(&self, number: u64, attempts: &Attempts) {
        let floor = self.known().manifest.floor;
        let mut unsettled = self.continuity.unsettled.lock();
        unsettled.insert(number, attempts.clone());
        unsettled.retain(|&number, attempts| number >= floor && !attempts.are_settled());
    }

    /// For a node that takes a parent of this partition from its cache.
    pub async fn confirm_in_each_store(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        if self.storage.witness.stores() == 1 {
            return self.confirm_view(trace).await;
        }
        let confirm = |trace| {
            let partition = self.clone();
            async move {
                let end = partition.known().end();
                Ok(partition.confirm_log_through(end.saturating_sub(MOST_STRAYS + 1)..end, &trace).await?)
            }
        };
        self.continuity.confirmations_in_each_store.fresh(&self.storage.runtime, trace, confirm).await
    }

    /// Succeeds if the store has kept all of the view. Strays may be there although the slots before them are not.
    pub async fn confirm_view(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        let confirm = |trace| {
            let partition = self.clone();
            async move {
                let end = partition.known().end();
                Ok(partition.confirm_slots(end.saturating_sub(MOST_STRAYS + 1)..end, &trace).await?)
            }
        };
        self.continuity.confirmations.fresh(&self.storage.runtime, trace, confirm).await
    }

    /// For an owner that has won this slot. It may have been free only because a successor's fence was lost, and
    /// the store may have gone back since.
    pub async fn confirm_in_log(self: &Arc<Self>, number: u64, epoch: Epoch) -> Result<()> {
        let check = || {
            try_join(self.confirm_not_passed_over(number, epoch), self.confirm_slots_before(number + 1))
                .map_ok(drop)
        };
        self.storage.store.steadily(check).await
    }

    async fn confirm_not_passed_over(self: &Arc<Self>, number: u64, epoch: Epoch) -> Result<()> {
        let (trace, end) = (&Trace::default(), number + 1);
        let read_next = async { Ok(self.read_slot(end, trace).await?) };
        let (next, ()) = try_join(read_next, self.reload_manifest(trace)).await?;
        let is_passed_over = match next {
            Some(next) if next.slot.header.follows() != epoch.id => {
                !self.is_stray(&next.slot.header, trace).await?
            }
            _ => false,
        };
        if is_passed_over || self.epoch_before(&self.known(), end, trace).await? != Some(epoch.id) {
            return Err(Error::unavailable("the log has gone on without this owner"));
        }
        Ok(())
    }

    /// For a slot at the view's end that does not follow it. Afterwards the view's epoch is the log's.
    #[boxed]
    pub(super) async fn confirm_end(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        self.confirm_view(trace).await?;
        self.reload_manifest(trace).await
    }

    /// For a reader that is about to take the slot after the view's last for the log's end.
    #[boxed]
    pub(super) async fn check_last_slot(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        let (began, checked, view) = (Instant::now(), &self.continuity.last_slot_checked, self.known());
        if checked.lock().is_some_and(|checked| checked.elapsed() < TRUSTED_FOR) {
            return Ok(());
        }
        if !view.tail.is_empty() {
            self.confirm_slots(view.end() - 1..view.end(), trace).await?;
        }
        *checked.lock() = Some(began);
        Ok(())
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
            let confirmed = copy.confirm_view(&Trace::default()).await;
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
        self.check_fences_around(manifest, end, trace).await.map(|()| false)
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
            let Some(read) = self.read_slot(next, trace).await? else { continue };
            if !read.is_a_repairs_void() {
                return Ok(read.slot.header.epoch.before(end).or(Some(read.slot.header.epoch.follows)));
            }
            from = next + 1;
        }
    }

    /// Fails if the fences around an `end` that the `manifest` has merged do not follow one another, so that its
    /// epoch is in doubt.
    #[boxed]
    pub async fn check_fences_around(&self, manifest: &Manifest, end: u64, trace: &Trace) -> Result<()> {
        if end >= manifest.epoch.start {
            return Ok(());
        }
        let listed = self.storage.store.list(&self.key.log()).await?;
        let earlier = self.slot_numbers(&listed).into_iter().rev().filter(|&number| number < end);
        let mut before = Epoch::default();
        for number in earlier {
            if let Some(read) = self.read_slot(number, trace).await?.filter(|read| !read.is_a_repairs_void())
            {
                before = read.slot.header.epoch;
                break;
            }
        }
        // A stalled contender's fence is no part of the log, but names the epoch that is.
        let after = self.merged_epoch_before(manifest.epoch, end, trace).await?;
        if after == Some(before.id) || after == Some(before.follows) {
            return Ok(());
        }
        let last = self.key.slot(before.start).path();
        Err(Code::Corrupt.error(format!("the fence after {last} is missing; put it back")))
    }

    #[boxed]
    pub(super) async fn list_slots_from(&self, first: u64, most: usize, trace: &Trace) -> Result<Vec<u64>> {
        trace.count_read();
        let after = first.checked_sub(1).map_or(self.key.log(), |slot| self.key.slot(slot).path());
        let listed = self.storage.store.list_page(&self.key.log(), &after, most).await?;
        trace.add_rounds(1);
        Ok(self.slot_numbers(&listed))
    }

    fn slot_numbers(&self, listed: &[ObjectMeta]) -> Vec<u64> {
        let number = |path| match self.key.folder().file_at(path)?.name {
            FileName::Slot(number) => Some(number),
            FileName::Data(_) => None,
        };
        listed.iter().filter_map(|object| number(&object.location)).collect()
    }
}
