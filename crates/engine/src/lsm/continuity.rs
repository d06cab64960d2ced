//! Checks that a node's view of a log is still of the store's history, and stops the node otherwise.
//!
//! A view takes only slots that follow its last [`Epoch`], and only manifests that agree with it. That leaves a
//! store which has lost the view's last slots and has nothing in their place, so those are looked for again.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Code, Result, Role};
use tokio::time::{Instant, sleep};

use super::holes::MOST_STRAYS;
use super::{Partition, View};
use crate::base::Trace;
use crate::format::epoch::Epoch;
use crate::format::file::SlotKind;
use crate::format::manifest::Manifest;
use crate::format::names::FileName;
use crate::store::WITNESSED_AFTER;

/// How long a node that reads the log trusts the last slot that it saw to be there still.
pub(super) const TRUSTED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Continuity {
    last_slot_checked: Mutex<Option<Instant>>,
    is_watched: AtomicBool,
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

    /// Succeeds if the store has kept all of the view. Strays may be there although the slots before them are not.
    pub async fn confirm_view(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        let view = self.known();
        let may_be_strays = view.tail.iter().rev().take_while(|slot| slot.header.voucher.is_none());
        let last = 1 + may_be_strays.take(MOST_STRAYS as usize).count() as u64;
        self.confirm_slots(view.end().saturating_sub(last)..view.end(), trace).await
    }

    /// For a slot at the view's end that does not follow it. Afterwards the view's epoch is the log's.
    pub(super) async fn confirm_end(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        self.confirm_view(trace).await?;
        self.reload_manifest(trace).await
    }

    /// For a reader that is about to take the slot after the view's last for the log's end.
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

    /// Whether a `manifest`, read after the `view` was taken, is of the same history.
    pub(super) async fn continues(&self, manifest: &Manifest, view: &View, trace: &Trace) -> Result<bool> {
        if manifest.version < view.manifest.version {
            return Ok(false);
        }
        let ends_alike = view.epoch_before(manifest.floor.min(view.end())) == Some(manifest.epoch.id);
        // A fence after the last commit may have refilled a slot that was collected.
        let end = manifest.floor.min(view.end_of_commits());
        Ok(manifest.closed
            || end >= view.manifest.floor
                && (ends_alike
                    || view.epoch_before(end)
                        == self.merged_epoch_before(manifest.epoch, end, trace).await?))
    }

    /// The id of the epoch of the slot before `end`. `None` if the view is not that long.
    pub async fn epoch_before(&self, view: &View, end: u64, trace: &Trace) -> Result<Option<u64>> {
        match end < view.manifest.floor {
            true => self.merged_epoch_before(view.manifest.epoch, end, trace).await,
            false => Ok(view.epoch_before(end)),
        }
    }

    /// Fences stay for good, so no epoch begins between `end` and the next slot that is stored.
    async fn merged_epoch_before(&self, last: Epoch, end: u64, trace: &Trace) -> Result<Option<u64>> {
        let Some(slot) = end.checked_sub(1) else { return Ok(Some(0)) };
        if let Some(id) = last.before(end) {
            return Ok(Some(id));
        }
        loop {
            let Some(&next) = self.list_slots_after(slot, 1, trace).await?.first() else { return Ok(None) };
            if let Some(read) = self.read_slot(next, trace).await? {
                return Ok(Some(read.slot.header.follows()));
            }
        }
    }

    pub(super) async fn list_slots_after(&self, slot: u64, most: usize, trace: &Trace) -> Result<Vec<u64>> {
        trace.count_read();
        let listed = self.storage.store.list_page(&self.key.log(), &self.key.slot(slot).path(), most).await?;
        trace.add_rounds(1);
        let number = |path| match self.key.folder().file_at(path)?.name {
            FileName::Slot(number) => Some(number),
            FileName::Data(_) => None,
        };
        Ok(listed.iter().filter_map(|object| number(&object.location)).collect())
    }
}
