//! Checks that a partition's log is whole: that the store has kept the slots that this node saw, and that
//! the first missing slot is the log's end and not a hole.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::Result;
use tokio::time::Instant;

use super::{Partition, View};
use crate::base::fault::Fault;
use crate::base::{Refresher, Trace};
use crate::format::file::SlotKind;
use crate::format::names::FileName;

/// How long a node that reads the log trusts the last slot that it saw to be there still.
pub(super) const TRUSTED_FOR: Duration = Duration::from_secs(1);
/// How many void slots a listing looks past. Each restore under a running owner may leave one.
const VOIDS: usize = 16;
/// A listing costs as much as twelve probes.
const LISTING_INTERVAL: Duration = Duration::from_secs(10);

/// How a proof treats holes.
#[derive(Clone, Copy, PartialEq)]
pub enum Holes {
    /// Lists the log unless it did so lately. Until then, several slots that vanish together look like its end.
    Watched,
    /// Lists the log.
    RuledOut,
    /// Takes a hole for the end.
    Ignored,
}

#[derive(Default)]
pub(super) struct Continuity {
    /// A slot of this number was seen in the store. Slots are written in order, so all before it were too.
    pub furthest: AtomicU64,
    listings: Refresher<()>,
    /// When the log was last listed and had no hole.
    listed: Mutex<Option<Instant>>,
    last_slot_checked: Mutex<Option<Instant>>,
}

impl Partition {
    pub async fn prove_even_if_closed(self: &Arc<Self>, holes: Holes, trace: &Trace) -> Result<Arc<View>> {
        let Continuity { furthest, listed, .. } = &self.continuity;
        let is_due = listed.lock().is_none_or(|listed| listed.elapsed() > LISTING_INTERVAL);
        let lists = holes == Holes::RuledOut || holes == Holes::Watched && is_due;
        let (began, mut view) = (Instant::now(), self.find_end(lists, trace).await?);
        let furthest = furthest.load(SeqCst);
        if furthest > view.end() && holes != Holes::Ignored {
            // The slots between may have been written since the end was found.
            view = self.find_end(false, trace).await?;
            if furthest > view.end() && !view.is_closed() {
                *listed.lock() = None;
                return Err(Fault::Missing(self.key.slot(view.end()).path().into()).into());
            }
        }
        if lists {
            *listed.lock() = Some(began);
        }
        Ok(view)
    }

    /// Whether the store still has the slot with this number and nonce, or has merged or dropped it.
    pub async fn still_has(self: &Arc<Self>, number: u64, nonce: u64, trace: &Trace) -> Result<bool> {
        let (store, path) = (&self.storage.store, self.key.slot(number).path());
        if self.known().manifest.floor <= number && store.slot_nonce(&path, trace).await? == Some(nonce) {
            return Ok(true);
        }
        // This stops the node if the manifest has gone back.
        self.reload_manifest(trace).await?;
        let manifest = &self.known().manifest;
        Ok(manifest.floor > number || manifest.closed)
    }

    /// Stops the node if the slots that follow the view's are those of another history.
    pub(super) async fn check_last_slot(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        let (began, checked) = (Instant::now(), &self.continuity.last_slot_checked);
        if checked.lock().is_some_and(|checked| checked.elapsed() < TRUSTED_FOR) {
            return Ok(());
        }
        if let Some(last) = self.known().tail.last()
            && !self.still_has(last.header.number, last.nonce, trace).await?
        {
            return Err(self.storage.store.has_lost(&self.key.slot(last.header.number).path()));
        }
        *checked.lock() = Some(began);
        Ok(())
    }

    /// Looks for a slot past the first that the view lacks.
    pub(super) async fn list_past_the_end(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        let partition = self.clone();
        let list = |trace: Trace| async move {
            let (key, end) = (partition.key, partition.known().end());
            trace.count_read();
            let listed = partition.storage.store.list_page(&key.log(), &key.slot(end).path(), VOIDS).await?;
            trace.add_rounds(1);
            let mut furthest = 0;
            for file in listed.iter().filter_map(|object| key.folder().file_at(&object.location)) {
                if let FileName::Slot(number) = file.name
                    && let Some(slot) = partition.clone().read_slot(number, trace.clone()).await?
                    && slot.header.kind != SlotKind::Void
                {
                    furthest = number;
                    break;
                }
            }
            partition.continuity.furthest.store(furthest, SeqCst);
            Ok(())
        };
        self.continuity.listings.fresh(&self.storage.runtime, trace, list).await
    }
}
