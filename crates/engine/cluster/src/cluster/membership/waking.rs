//! A node that was paused may have missed a step of the cluster's time, and still own partitions. So it asks for the time
//! before it stamps a slot.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::Membership;
use crate::cluster::timing::HEARTBEAT;

/// Acknowledgements wait this long after a step, so a node that beats more often misses none.
const PAUSE: Duration = HEARTBEAT.saturating_mul(3);

impl Membership {
    /// Returns at once unless the node has been paused. It waits only briefly for the store and the members.
    pub async fn wake_up(&self) {
        if !self.has_slept() {
            return;
        }
        let _alone = self.waking.lock().await;
        if self.has_slept() {
            let known = self.state.lock().stored.clone();
            let found = timeout(2 * PAUSE, self.store.load_roster()).await.ok().and_then(Result::ok);
            let stored = found.filter(|found| found.version > known.version).unwrap_or(known);
            self.runtime().clock.catch_up(stored.written_ms.unwrap_or(0));
            self.ask_for_the_time(&stored).await;
            *self.awake.lock() = self.runtime().now_counting_sleep();
        }
    }

    /// At each beat.
    pub(super) fn stay_awake(self: &Arc<Self>) {
        if self.has_slept() {
            let membership = self.clone();
            self.runtime().spawn(async move { membership.wake_up().await });
        } else {
            *self.awake.lock() = self.runtime().now_counting_sleep();
        }
    }

    fn has_slept(&self) -> bool {
        self.runtime().now_counting_sleep() - *self.awake.lock() > PAUSE
    }
}
