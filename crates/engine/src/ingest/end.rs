//! Records how far a log has come, soon after its commits. Nothing else would show the loss of its last slots.
//!
//! A store that has gone back must not be told of slots that it lacks. So an end is recorded only on top of a version
//! of the record that was written after those slots: a copy that lacks them lacks that too, and refuses the write.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::{Code, Result};
use tokio::time::sleep;

use crate::format::epoch::Epoch;
use crate::format::log_end::LogEnd;
use crate::lsm::Partition;

/// Some stores take only one write a second to an object.
const INTERVAL: Duration = Duration::from_millis(1500);

/// A version of the record, and the log's end before that was written.
#[derive(Clone, Copy, Default)]
struct Announced {
    version: u64,
    end: u64,
}

pub struct EndRecorder {
    partition: Arc<Partition>,
    epoch: Epoch,
    /// The log's end, for as long as a task looks after the record.
    end: Mutex<Option<u64>>,
}

impl EndRecorder {
    pub fn new(partition: Arc<Partition>, epoch: Epoch) -> Arc<Self> {
        Arc::new(EndRecorder { partition, epoch, end: Mutex::default() })
    }

    pub fn raise_to(self: &Arc<Self>, end: u64) {
        if self.end.lock().replace(end).is_none() {
            self.partition.storage.runtime.spawn(self.clone().keep_up());
        }
    }

    async fn keep_up(self: Arc<Self>) {
        let mut announced = Announced::default();
        loop {
            sleep(INTERVAL).await;
            let Some(end) = *self.end.lock() else { return };
            // A manifest shows the end of a log that is all merged.
            let is_done = end <= self.partition.known().manifest.floor
                || match self.record(announced).await {
                    Ok(version) => {
                        let last = std::mem::replace(&mut announced, Announced { version, end });
                        last.end == end && last.version + 1 == version
                    }
                    Err(error) => {
                        !error.is_retryable() || self.partition.storage.runtime.unless_stopped().is_err()
                    }
                };
            if is_done && self.end.lock().take_if(|latest| *latest == end).is_some() {
                return;
            }
        }
    }

    /// Writes the record's next version, with the announced end if the one before is still there.
    async fn record(&self, Announced { version, end }: Announced) -> Result<u64> {
        let (view, storage) = (self.partition.known(), &self.partition.storage);
        let raise = |stored: &mut LogEnd| {
            if stored.version == version && (stored.end < end || end > 0 && view.has_left(stored.epoch)) {
                *stored = LogEnd { version, end, epoch: self.epoch, voucher: storage.witness.voucher() };
            }
        };
        let check = || {
            let partition = self.partition.clone();
            async move {
                let is_whole = partition.reaches(end).await? && !partition.known().is_closed();
                is_whole.then_some(()).ok_or_else(|| Code::Conflict.error("the log is shorter now"))
            }
        };
        storage.store.offer_record(&self.partition.key.log_end(), raise, check).await
    }
}
