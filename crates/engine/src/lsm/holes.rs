//! Tells the end of a log from a **hole**, where something else has deleted slots.
//!
//! Slots are written in order, so a later one shows that the missing one was there. But it may be a **stray**:
//! a write that was on its way when the store went back to an older copy.
//!
//! - It is one if the log has left its epoch behind.
//! - Otherwise it is none if it starts a longer row than one writer can leave,
//! - or if its writer had just found the log whole, and the store has not lost that writer's witness since.
//!
//! The rest count as strays too, since the store holds nothing that tells. Readers pass strays over, and writers
//! replace them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::Result;
use tokio::time::Instant;

use super::{Partition, View};
use crate::base::fault::{Fault, Outcome};
use crate::base::{Refresher, Trace};
use crate::format::file::SlotHeader;

/// The write that a restore overtakes, and the next, beside which its writer looks for the slots before.
pub const MOST_STRAYS: u64 = 2;
/// How many slots a listing looks at, past the strays of several restores.
const LISTED_SLOTS: usize = 16;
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
pub(super) struct HoleSearch {
    /// The last slot that a probe has found.
    probed: AtomicU64,
    listings: Refresher<u64>,
    /// When the log was last listed and had no hole.
    listed: Mutex<Option<Instant>>,
}

impl Partition {
    pub async fn prove_even_if_closed(self: &Arc<Self>, holes: Holes, trace: &Trace) -> Result<Arc<View>> {
        let HoleSearch { probed, listed, .. } = &self.hole_search;
        let is_due = listed.lock().is_none_or(|listed| listed.elapsed() > LISTING_INTERVAL);
        let (began, lists) = (Instant::now(), holes == Holes::RuledOut || holes == Holes::Watched && is_due);
        let (mut view, mut reached) = self.find_end(lists, trace).await?;
        let probed = probed.load(SeqCst);
        if holes != Holes::Ignored && reached.max(probed) > view.end() {
            // The slots between may have been written since the end was found.
            view = self.find_end(false, trace).await?.0;
            if !lists && probed > view.end() {
                reached = self.list_past_the_end(trace).await?;
                view = self.find_end(false, trace).await?.0;
            }
            if reached > view.end() && !view.is_closed() {
                *listed.lock() = None;
                return Err(Fault::Missing(self.key.slot(view.end()).path().into()).into());
            }
            let _raised_meanwhile = self.hole_search.probed.compare_exchange(probed, 0, SeqCst, SeqCst);
        }
        if lists {
            *listed.lock() = Some(began);
        }
        Ok(view)
    }

    pub(super) fn note_probed(&self, slot: &SlotHeader) {
        if !self.known().has_left(slot.epoch) {
            self.hole_search.probed.fetch_max(slot.number, SeqCst);
        }
    }

    /// A slot past the first that the view lacks, and which the log has surely reached. Otherwise 0.
    pub(super) async fn list_past_the_end(self: &Arc<Self>, trace: &Trace) -> Result<u64> {
        let list = |trace| self.clone().first_that_is_no_stray(trace);
        self.hole_search.listings.fresh(&self.storage.runtime, trace, list).await
    }

    async fn first_that_is_no_stray(self: Arc<Self>, trace: Trace) -> Outcome<u64> {
        let mut row = 0..0;
        for number in self.list_slots_after(self.known().end(), LISTED_SLOTS, &trace).await? {
            let read = self.read_slot(number, &trace).await?.map(|read| read.slot);
            let Some(slot) = read.filter(|slot| !self.known().has_left(slot.header.epoch)) else { continue };
            row = if row.end == number { row.start } else { number }..number + 1;
            if let Some(voucher) = slot.header.voucher
                && self.storage.witness.honours(voucher, &trace).await?
            {
                return Ok(number);
            } else if row.end - row.start > MOST_STRAYS {
                return Ok(row.start);
            }
        }
        Ok(0)
    }
}
