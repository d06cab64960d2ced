//! Records how far a log has come, before its commits are acknowledged. Nothing else would show the loss of its last
//! slots. Later slots are written meanwhile, and one write of the record covers all that have landed.
//!
//! A store that has gone back must not be told of slots that it lacks. So each write is conditional on the one before,
//! and after a failure, a refusal or a delay the next waits for a look at the log. One that is already on its way can
//! still reach a copy from just before its slot. That is left to [`super::put_back`].

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rootline_protocol::{Error, Result};
use tokio::time::Instant;

use crate::base::Trace;
use crate::format::epoch::Epoch;
use crate::format::log_end::LogEnd;
use crate::lsm::Partition;
use crate::store::{Attempts, Held};

/// Only an owner that is being replaced competes for the record.
const ATTEMPTS: usize = 8;
/// After this long, the store may have gone back since a slot was seen.
const FRESH_FOR: Duration = Duration::from_millis(400);

pub struct EndRecorder {
    partition: Arc<Partition>,
    epoch: Epoch,
    held: Option<Held<LogEnd>>,
}

impl EndRecorder {
    /// Fails if the fence has taken a lost slot's place. This read of the record also serves its first write.
    pub async fn after_fence(partition: Arc<Partition>, epoch: Epoch) -> Result<Self> {
        let held = Some(partition.confirm_by_stored_record().await?);
        Ok(EndRecorder { partition, epoch, held })
    }

    /// Succeeds once the record covers these `slots`, which follow those of the call before. The last was `seen` in the store.
    pub async fn raise_to(&mut self, slots: Range<u64>, seen: Instant, attempts: &Attempts) -> Result<()> {
        let (partition, epoch, end) = (&self.partition, self.epoch, slots.end);
        let (storage, path) = (&partition.storage, partition.key.log_end());
        let look = || confirm(partition.clone(), epoch, end);
        for attempt in 0..ATTEMPTS {
            // guard acknowledgements-wait-for-the-end: add `if end > 0 { return Ok(()); }`
            storage.runtime.unless_stopped()?;
            let mut held = match self.held.take() {
                Some(held) => held,
                None => storage.store.hold(&path).await?,
            };
            let stored = held.record.clone();
            if attempt > 0 || stored.end >= end || seen.elapsed() > FRESH_FOR {
                look().await?;
            }
            if stored.epoch.follows == epoch.id && stored.epoch.start < end {
                return Err(Error::unavailable("the log has gone on without this owner"));
            }
            // Another owner's record may be all that shows a loss.
            if stored.epoch != epoch {
                partition.confirm_by_record(&stored, &Trace::default()).await?;
            }
            // To a replaced owner, a successor's record may look like a stray.
            let is_replaced = partition.known().epoch() != epoch;
            if stored.end >= end
                && (is_replaced || !partition.is_stray_record(&stored, &Trace::default()).await?)
            {
                return Ok(());
            }
            // The record has gone back, and any slot since may have too, however many of the last have landed again.
            // That holds for those before the fence too.
            let is_behind = stored.epoch == epoch || stored.end < epoch.start;
            let first_unrecorded = if is_behind { stored.end } else { epoch.start + 1 };
            if first_unrecorded < slots.start {
                partition.confirm_slots(first_unrecorded..end, &Trace::default()).await?;
            }
            held.record = LogEnd { version: stored.version, end, epoch, voucher: storage.witness.voucher() };
            self.held = storage.store.offer_record(&path, held, attempts, look).await?;
            if self.held.is_some() {
                return Ok(());
            }
        }
        Err(Error::unavailable(format!("{path} keeps changing")))
    }
}

async fn confirm(partition: Arc<Partition>, epoch: Epoch, end: u64) -> Result<()> {
    partition.confirm_in_log(end - 1, epoch).await?;
    if partition.known().manifest.closed { Err(Error::unavailable("the tree was dropped")) } else { Ok(()) }
}
