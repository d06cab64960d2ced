//! Records how far a log has come, soon after its commits. Nothing else would show the loss of its last slots.
//!
//! A store that has gone back must not be told of slots that it lacks. So an end is recorded only on top of a version
//! of the record that was written after those slots: a copy that lacks them lacks that too, and refuses the write.
//! Any writer's version will do, so a replaced owner and its successor do not hold each other up.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::{Code, Result};
use tokio::time::sleep;

use crate::base::Trace;
use crate::format::epoch::Epoch;
use crate::format::log_end::LogEnd;
use crate::jobs::Nudger;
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
    nudger: Arc<Nudger>,
    /// The log's end, for as long as a task looks after the record.
    end: Mutex<Option<u64>>,
}

impl EndRecorder {
    pub fn new(partition: Arc<Partition>, epoch: Epoch, nudger: Arc<Nudger>) -> Arc<Self> {
        Arc::new(EndRecorder { partition, epoch, nudger, end: Mutex::default() })
    }

    pub fn raise_to(self: &Arc<Self>, end: u64) {
        if self.end.lock().replace(end).is_none() {
            self.partition.storage.runtime.spawn(self.clone().keep_up());
        }
    }

    async fn keep_up(self: Arc<Self>) {
        let (mut announced, mut has_offered) = (Announced::default(), false);
        loop {
            sleep(INTERVAL).await;
            let Some(end) = *self.end.lock() else { return };
            // A manifest shows the end of a log that is all merged.
            let is_merged = end <= self.partition.known().manifest.floor;
            has_offered |= !is_merged;
            let is_done = is_merged
                || match self.record(announced).await {
                    Ok(version) => {
                        let last = std::mem::replace(&mut announced, Announced { version, end });
                        last.end == end && last.version < version
                    }
                    Err(error) => {
                        !error.is_retryable() || self.partition.storage.runtime.unless_stopped().is_err()
                    }
                };
            if is_done && self.end.lock().take_if(|latest| *latest == end).is_some() {
                break;
            }
        }
        if has_offered && announced.version <= 1 {
            self.report_if_dropped().await;
        }
    }

    /// The write that creates the record may have landed after a dropped tree was emptied.
    async fn report_if_dropped(&self) {
        let reloaded = self.partition.reload_manifest(&Trace::default()).await;
        if reloaded.is_err() || self.partition.known().is_closed() {
            self.nudger.nudge();
        }
    }

    /// Writes the record's next version, with the announced end if the store still has the version that announced it.
    async fn record(&self, Announced { version, end }: Announced) -> Result<u64> {
        let (view, storage) = (self.partition.known(), &self.partition.storage);
        let raise = |stored: &mut LogEnd| {
            // A replaced owner would take a successor's record for a stray.
            let replaces_stray = end > 0 && view.epoch() == self.epoch && view.has_left(stored.epoch);
            if stored.version >= version && (stored.end < end || replaces_stray) {
                let version = stored.version;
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
